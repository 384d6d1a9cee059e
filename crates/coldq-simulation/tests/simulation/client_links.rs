//! A client's slow or broken link to the store neither hides a query nor ends it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coldq_protocol::{FailureKind, QueryId};
use coldq_runtime::{QueryRequest, RuntimeError};
use coldq_simulation::{Faults, Shape, Workload, World, check_result};
use tokio::time::sleep;

use crate::{build_workload, create_builder, run_with_seeds};

const TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the ID that an interrupted client reports, which has reached the launcher but not the store.
async fn submit_without_store(world: &Arc<World>, request: QueryRequest, workload: &Workload) -> Result<QueryId> {
    world.change_faults(|faults| faults.are_clients_disconnected = true);
    request.interrupt.cancel();
    let error = world.start_client().submit_query(request, &workload.graph).await.err();
    world.change_faults(|faults| faults.are_clients_disconnected = false);
    match error {
        Some(RuntimeError::OutcomeUnknown { query_id, .. }) => Ok(query_id),
        error => anyhow::bail!("error={error:?}"),
    }
}

#[test]
fn query_without_a_record_can_be_read_and_cancelled() {
    for (worker_count, is_cancelled) in [(1, false), (1, true), (8, false), (8, true)] {
        let workload = build_workload(Shape::Aggregate, worker_count, 20.0);
        run_with_seeds("fault-free", 2, async |world| {
            let query_id = submit_without_store(&world, world.create_request(TIMEOUT), &workload).await?;
            ensure!(world.get_counters().running_worker_count > 0);
            let client = world.start_client();
            if is_cancelled {
                let failure = client.cancel_query(query_id).await?.result.err().context("the query succeeded")?;
                sleep(Duration::from_secs(2)).await;
                ensure!(failure.kind == FailureKind::Cancelled && world.get_counters().running_worker_count == 0);
            } else {
                let outcome = client.open_query(query_id).await?.wait_for_outcome().await?;
                outcome.result.as_ref().map_err(Clone::clone)?;
                check_result(&world, &workload, query_id, &outcome).await?;
            }
            let history = client.list_history(10).await?;
            ensure!(matches!(&history[..], [entry] if entry.record.query_id == query_id && entry.outcome.is_some()));
            Ok(())
        });
    }
}

#[test]
fn write_or_detached_query_starts_no_worker_without_its_record() {
    let workload = build_workload(Shape::Aggregate, 4, 1.0);
    for (is_write, is_detached) in [(true, false), (false, true)] {
        run_with_seeds("fault-free", 1, async |world| {
            let request = QueryRequest { is_write, is_detached, ..world.create_request(TIMEOUT) };
            let query_id = submit_without_store(&world, request, &workload).await?;
            let error = world.start_client().cancel_query(query_id).await.err();
            ensure!(matches!(error, Some(RuntimeError::UnknownQuery(_))), "error={error:?}");
            ensure!(world.get_counters().client_invocation_count == 0 && world.get_outcome_time(query_id).is_none());
            Ok(())
        });
    }
}

#[test]
fn history_pages_list_each_query_once_with_or_without_a_record() {
    let workload = build_workload(Shape::Scan, 1, 0.01);
    run_with_seeds("fault-free", 1, async |world| {
        let (client, mut expected_ids) = (world.start_client(), Vec::new());
        for index in 0..12 {
            let request = world.create_request(TIMEOUT);
            let query_id = match index % 4 {
                0 => client.submit_query(request, &workload.graph).await?.get_record().query_id,
                _ => submit_without_store(&world, request, &workload).await?,
            };
            expected_ids.insert(0, query_id);
            world.wait_until_idle().await;
        }
        for count in 1..=13 {
            let query_ids = Vec::from_iter(client.list_history(count).await?.iter().map(|entry| entry.record.query_id));
            ensure!(query_ids == expected_ids[..count.min(12)], "count={count}, query_ids={query_ids:?}");
        }
        Ok(())
    });
}

#[test]
fn outage_does_not_stop_a_query_below_its_cost_limit() {
    // 40 workers scan for a moment, and one computes on. That costs under $0.008, and 13 s of all workers $0.017.
    let mut builder = create_builder(0.1);
    builder.add_scan(40, 8);
    builder.cpu_seconds = 25.0;
    builder.add_direct_exchange(1);
    let workload = builder.build_workload();
    let changes: [fn(&mut Faults, bool); 3] = [
        |faults, is_active| faults.are_clients_disconnected = is_active,
        |faults, is_active| faults.are_client_lists_rejected = is_active,
        |faults, is_active| faults.is_store_unreachable = is_active,
    ];
    for (index, change_faults) in changes.into_iter().enumerate() {
        run_with_seeds("fault-free", 4, async |world| {
            let request = QueryRequest {
                cost_limit_dollars: Some(0.016),
                is_detached: true,
                ..world.create_request(TIMEOUT * 2)
            };
            let query_id = world.start_client().submit_query(request, &workload.graph).await?.get_record().query_id;
            let handle = world.start_client().open_query(query_id).await?;
            let inject_outage = async {
                sleep(Duration::from_millis(700)).await;
                world.change_faults(|faults| change_faults(faults, true));
                sleep(Duration::from_secs(13)).await;
                world.change_faults(|faults| change_faults(faults, false));
            };
            let result = futures::join!(handle.wait_for_outcome(), inject_outage).0?.result;
            result.map(drop).with_context(|| format!("index={index}"))
        });
    }
}
