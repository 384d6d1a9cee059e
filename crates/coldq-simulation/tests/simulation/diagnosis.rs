//! Stalled workers, and what a failed query reports.

use std::time::Duration;

use anyhow::{Context, ensure};
use coldq_protocol::AttemptKind;
use coldq_runtime::{Policy, QueryRequest};
use coldq_simulation::{Shape, measure_query};

use crate::{build_workload, run_with_seeds};

#[test]
fn worker_that_sends_heartbeats_but_cannot_read_is_replaced() {
    let workload = build_workload(Shape::Shuffle, 64, 1.0);
    let runs = run_with_seeds("fault-free", 20, async |world| {
        world.change_faults(|faults| faults.partition_probability = 1.0 / 16.0);
        measure_query(&world, &workload, Policy::default(), false).await
    });
    let latencies: Vec<Duration> = runs.iter().map(|run| run.latency).collect();
    assert!(latencies.iter().all(|&latency| latency < Duration::from_secs(12)), "latencies={latencies:?}");
    assert!(runs.iter().any(|run| run.statistics.backup_count > 0));
}

#[test]
fn timeout_names_the_stage_the_object_and_the_error_and_keeps_the_statistics() {
    let workload = build_workload(Shape::Shuffle, 16, 0.5);
    run_with_seeds("fault-free", 5, async |world| {
        world.change_faults(|faults| faults.partition_probability = 1.0);
        let request = QueryRequest { records_timeline: true, ..world.create_request(Duration::from_secs(15)) };
        let outcome = world.start_client().submit_query(request, &workload.graph).await?.wait_for_outcome().await?;
        let message = outcome.result.err().context("the query succeeded")?.message;
        for expected_text in ["stage 1 (relay) had committed 0 of 16 tasks", "for GET s3://", "no response within 8s"] {
            ensure!(message.contains(expected_text), "message={message}");
        }
        let statistics = outcome.statistics;
        // A coordinator that commits the timeout can read only half of the commits.
        let task_count = statistics.stages[0].reported_task_count as usize;
        ensure!(
            [8, 16].contains(&task_count) && statistics.bytes_scanned == task_count as u64 * 8 * 16,
            "statistics={statistics:?}"
        );
        let count_attempts = |stage_index, is_unfinished| {
            let attempts = statistics.attempts.iter().filter(|attempt| attempt.stage_index == stage_index);
            attempts.filter(|attempt| (attempt.kind == AttemptKind::Unfinished) == is_unfinished).count()
        };
        ensure!(count_attempts(0, false) == task_count && count_attempts(1, true) >= 16, "statistics={statistics:?}");
        Ok(())
    });
}
