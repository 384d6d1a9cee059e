//! What must hold during and after every simulated query.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use coldq_protocol::{Outcome, QueryId, encode_record};
use futures::TryStreamExt;
use tokio::time::{Instant, sleep};

use crate::executor::convert_to_rows;
use crate::{Workload, World};

/// Covers the detection of a lost worker, and then the expiry of the claims of its task.
const MAX_STALL_DURATION: Duration = Duration::from_secs(40);
const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The liveness invariant: while any worker runs, some task is computed. Returns only if it is violated, as when a
/// heartbeat protects a task that no worker runs. A crash or a pause restarts the measurement.
pub async fn check_liveness(world: &World) -> anyhow::Error {
    let (mut previous_counts, mut active_at) = (None, Instant::now());
    loop {
        sleep(STALL_CHECK_INTERVAL).await;
        let state = world.lock_state();
        let (counters, worker_count) = (&state.counters, state.counters.running_worker_count);
        let counts = Some((counters.usage.cpu_seconds, counters.attempt_count, counters.crash_count));
        if std::mem::replace(&mut previous_counts, counts) != counts || worker_count == 0 {
            active_at = Instant::now();
        }
        if active_at.max(state.pause_end_time).elapsed() > MAX_STALL_DURATION {
            let start_time = active_at - world.started_at;
            return anyhow!("deadlock: no task was computed after {start_time:?}, with worker_count={worker_count}");
        }
    }
}

/// Checks, from a new client, that `outcome` is the stored one and that its result is right.
pub async fn check_result(world: &Arc<World>, workload: &Workload, query_id: QueryId, outcome: &Outcome) -> Result<()> {
    ensure!(world.get_outcome_time(query_id).is_some(), "the client reported an outcome that is not stored");
    let client = world.start_client();
    let stored_outcome = client.open_query(query_id).await?.wait_for_outcome().await?;
    ensure!(
        encode_record(&stored_outcome.result) == encode_record(&outcome.result),
        "the client and the store disagree"
    );
    let Ok(manifest) = &outcome.result else {
        return Ok(());
    };
    let batches: Vec<_> = client.read_result(query_id, manifest)?.1.try_collect().await.context("unreadable result")?;
    let mut rows = convert_to_rows(&batches);
    ensure!(!workload.is_sorted || rows.is_sorted_by_key(|row| (row.2, row.0)), "wrong answer: rows are out of order");
    rows.sort_unstable();
    let (row_count, expected_row_count) = (rows.len(), workload.row_count);
    let has_each_id_once = rows.iter().map(|row| row.0).eq(0..expected_row_count);
    ensure!(
        has_each_id_once,
        "wrong answer: IDs are lost or repeated; row_count={row_count}, expected {expected_row_count}"
    );
    ensure!(rows.iter().all(|row| row.1 == rows[0].1), "wrong answer: tasks read different attempts of a broadcast");
    ensure!(manifest.count_rows() == expected_row_count, "the manifest has row_count={}", manifest.count_rows());
    Ok(())
}

/// Waits for the last retry, runs `gc`, and checks that only records, outcomes and named result files remain.
pub async fn check_store_after_gc(world: &Arc<World>) -> Result<()> {
    world.wait_until_idle().await;
    let client = world.start_client();
    client.collect_garbage().await?;
    let mut expected_locations = BTreeSet::new();
    for entry in client.list_history(usize::MAX).await? {
        let (query_id, deployment) = (entry.record.query_id, &world.deployment);
        expected_locations.extend([deployment.locate_record(query_id), deployment.locate_outcome(query_id)]);
        let parts = entry.outcome.iter().flat_map(|outcome| &outcome.result).flat_map(|manifest| &manifest.parts);
        let files = parts.filter(|part| part.inline_body.is_empty());
        expected_locations.extend(files.map(|part| deployment.locate_result_file(query_id, &part.file_name)));
    }
    let locations = BTreeSet::from_iter(world.objects.list_locations());
    let differences: Vec<_> = locations.symmetric_difference(&expected_locations).collect();
    ensure!(differences.is_empty(), "objects are missing or left over after gc: {differences:?}");
    Ok(())
}
