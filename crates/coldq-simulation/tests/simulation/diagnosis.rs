//! Stalled workers, and what a failed query reports.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coldq_profile::LatencyQuantiles;
use coldq_protocol::{AttemptKind, FailureKind, Outcome};
use coldq_runtime::{Policy, QueryRequest};
use coldq_simulation::{Shape, World, measure_query};
use tokio::time::sleep;

use crate::overload::{create_profile, simulate};
use crate::{build_workload, create_builder, run_with_seeds};

const TIMEOUT: Duration = Duration::from_secs(20);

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

fn create_constant_latency(ms: f64) -> Option<LatencyQuantiles> {
    Some(LatencyQuantiles { min: ms, p50: ms, p95: ms, p99: ms, p99_9: ms, p99_99: ms, p99_999: ms, max: ms })
}

/// Runs a query whose scan tasks commit, and whose last task computes until the timeout.
async fn run_until_timeout(world: &Arc<World>, task_count: u32) -> Result<(String, Outcome)> {
    let mut builder = create_builder(0.1);
    builder.add_scan(task_count, 8);
    builder.cpu_seconds = 1000.0;
    builder.add_direct_exchange(1);
    let (request, graph) =
        (QueryRequest { records_timeline: true, ..world.create_request(TIMEOUT) }, builder.build_workload().graph);
    let handle = world.start_client().submit_query(request, &graph).await?;
    let query_id = handle.get_record().query_id;
    if task_count > 20 {
        // The client stays until it has invoked all roots. The workers then commit the timeout.
        sleep(Duration::from_millis(task_count.into()) * 4).await;
    }
    drop(handle);
    sleep(TIMEOUT * 2).await;
    let outcome = world.start_client().open_query(query_id).await?.wait_for_outcome().await?;
    let failure = outcome.result.clone().err().context("the query succeeded")?;
    ensure!(failure.kind == FailureKind::Timeout, "failure={failure}");
    Ok((failure.message, outcome))
}

#[test]
fn timeout_names_the_stage_if_listings_are_slow() {
    let get_message = |latency_ms| {
        let profile = create_profile(|profile| profile.store.write_latency_ms = create_constant_latency(latency_ms));
        simulate(profile, async |world| run_until_timeout(&world, 4).await).0
    };
    assert!(get_message(40.0).contains("had committed 0 of 1 tasks"), "control");
    assert!(get_message(700.0).contains("had committed 0 of 1 tasks"), "the timeout names no stage");
}

#[test]
fn timeline_of_a_timeout_has_every_committed_task() {
    let count_recorded_tasks = |task_count| {
        let (_, outcome) = simulate(create_profile(|_| {}), async |world| run_until_timeout(&world, task_count).await);
        let attempts = outcome.statistics.attempts.iter();
        attempts.filter(|attempt| attempt.stage_index == 0 && attempt.kind != AttemptKind::Unfinished).count()
    };
    assert!(count_recorded_tasks(20) >= 20, "control");
    let task_count = count_recorded_tasks(300);
    assert!(task_count >= 300, "the timeline omits committed tasks: task_count={task_count}");
}

#[test]
fn timeout_does_not_name_an_error_that_a_retry_has_hidden() {
    let get_message = |is_store_unreachable| {
        simulate(create_profile(|_| {}), async |world| {
            let interrupt_store = async {
                sleep(Duration::from_secs(2)).await;
                world.change_faults(|faults| faults.is_store_unreachable = is_store_unreachable);
                sleep(Duration::from_millis(300)).await;
                world.change_faults(|faults| faults.is_store_unreachable = false);
            };
            Ok(futures::join!(interrupt_store, run_until_timeout(&world, 4)).1?.0)
        })
    };
    assert!(!get_message(false).contains("last error"), "control");
    let message = get_message(true);
    assert!(!message.contains("last error"), "the timeout names an unrelated error: {message}");
}

#[test]
fn short_timeout_on_a_slow_store_is_known_by_the_deadline() {
    let graph = build_workload(Shape::Aggregate, 4, 100.0).graph;
    for (timeout_seconds, read_ms) in [(1, 100.0), (1, 150.0), (1, 300.0), (2, 300.0), (4, 400.0)] {
        let profile = create_profile(|profile| {
            profile.store.read_latency_ms = create_constant_latency(read_ms);
            profile.store.write_latency_ms = create_constant_latency(read_ms * 3.0);
        });
        simulate(profile, async |world| {
            let timeout = Duration::from_secs(timeout_seconds);
            let (client, request) = (world.start_client(), world.create_request(timeout));
            // A real client reads the catalog first.
            ensure!(client.open_query(coldq_protocol::QueryId::new(0, 0)).await.is_err());
            let run_query =
                async { anyhow::Ok(client.submit_query(request, &graph).await?.wait_for_outcome().await?.result?) };
            let message = run_query.await.err().context("the query succeeded")?.to_string();
            ensure!(
                message.starts_with("the query did not finish") && world.started_at.elapsed() < timeout,
                "timeout={timeout:?}, read_ms={read_ms}: {message}"
            );
            Ok(())
        });
    }
}
