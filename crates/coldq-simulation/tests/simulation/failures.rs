//! Queries that must end in an explicit error by their deadline.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use coldq_protocol::{FailureKind, QueryFailure};
use coldq_runtime::{QueryRequest, RuntimeError};
use coldq_simulation::{Shape, TaskFailure, Workload, World, check_result, check_store_after_gc};
use tokio::time::{Instant, sleep};

use crate::{build_workload, create_builder, run_with_seeds};

const TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the stored failure, and when the client had it.
async fn expect_failure(
    world: &Arc<World>,
    workload: &Workload,
    request: QueryRequest,
) -> Result<(QueryFailure, Duration)> {
    let handle = world.start_client().submit_query(request, &workload.graph).await?;
    let outcome = handle.wait_for_outcome().await?;
    let duration = world.started_at.elapsed();
    check_result(world, workload, handle.get_record().query_id, &outcome).await?;
    check_store_after_gc(world).await?;
    match outcome.result {
        Ok(_) => bail!("the query succeeded"),
        Err(failure) => Ok((failure, duration)),
    }
}

fn build_failing_workload(failure: TaskFailure) -> Workload {
    let mut builder = create_builder(0.1);
    builder.failure = Some(failure);
    builder.build_shape(Shape::Shuffle, 16, 2)
}

#[test]
fn deterministic_error_is_reported_at_once() {
    let workload = build_failing_workload(TaskFailure::Deterministic);
    for (failure, duration) in run_with_seeds("fault-free", 10, async |world| {
        expect_failure(&world, &workload, world.create_request(TIMEOUT)).await
    }) {
        assert_eq!(failure, QueryFailure::new(FailureKind::Error, "integer overflow"));
        assert!(duration < Duration::from_millis(1500), "duration={duration:?}");
    }
}

#[test]
fn task_that_fails_on_every_attempt_fails_the_query_with_its_cause() {
    let workload = build_failing_workload(TaskFailure::Transient(1.0));
    for (failure, _) in run_with_seeds("standard", 10, async |world| {
        expect_failure(&world, &workload, world.create_request(TIMEOUT)).await
    }) {
        assert!(failure.message.ends_with("failed 9 times: connection reset"), "failure={failure}");
    }
}

#[test]
fn worker_that_always_crashes_fails_the_query() {
    let mut profile = coldq_profile::Profile::load("fault-free").unwrap();
    (profile.launcher.faults.crash_probability, profile.launcher.faults.crash_window_seconds) = (1.0, 0.2);
    let workload = build_workload(Shape::Aggregate, 4, 0.3);
    let (failure, _) = coldq_simulation::run_simulation(profile, 0, async |world| {
        expect_failure(&world, &workload, world.create_request(TIMEOUT)).await.unwrap()
    });
    assert!(
        failure.message.ends_with("failed 8 times; the last error was: the worker was killed"),
        "failure={failure}"
    );
}

#[test]
fn slice_that_stays_corrupt_fails_the_query_and_is_named() {
    let mut builder = create_builder(0.1);
    builder.padding_length = 10_000;
    let workload = builder.build_shape(Shape::Aggregate, 16, 1);
    for (failure, _) in run_with_seeds("fault-free", 5, async |world| {
        world.change_faults(|faults| faults.corruption_probability = 1.0);
        expect_failure(&world, &workload, world.create_request(TIMEOUT)).await
    }) {
        assert!(failure.message.contains("corrupt") && failure.message.contains(".commit.0."), "failure={failure}");
    }
}

#[test]
fn timeout_is_reported_before_the_deadline() {
    let (workload, timeout) = (build_workload(Shape::Shuffle, 16, 100.0), Duration::from_secs(10));
    for (failure, duration) in run_with_seeds("chaos", 20, async |world| {
        expect_failure(&world, &workload, world.create_request(timeout)).await
    }) {
        assert_eq!(failure.kind, FailureKind::Timeout);
        assert!(duration < timeout, "duration={duration:?}");
    }
}

#[test]
fn gc_commits_the_timeout_of_a_query_whose_workers_never_started() {
    let workload = build_workload(Shape::Aggregate, 200, 1.0);
    run_with_seeds("standard", 1, async |world| {
        world.change_faults(|faults| faults.is_launcher_unreachable = true);
        let client = world.start_client();
        drop(client.submit_query(world.create_request(TIMEOUT), &workload.graph).await?);
        ensure!(client.collect_garbage().await?.deleted_object_count == 0, "gc touched a running query");
        sleep(TIMEOUT).await;
        let report = client.collect_garbage().await?;
        ensure!(report.timed_out_query_count == 1 && world.list_scratch_objects().is_empty(), "report={report:?}");
        let outcome = client.list_history(1).await?.remove(0).outcome;
        ensure!(
            outcome.is_some_and(|outcome| outcome.result.is_err_and(|failure| failure.kind == FailureKind::Timeout))
        );
        Ok(())
    });
}

#[test]
fn query_above_its_cost_limit_is_stopped() {
    let (workload, limit_dollars) = (build_workload(Shape::Aggregate, 200, 100.0), 0.05);
    run_with_seeds("standard", 3, async |world| {
        let request = QueryRequest { cost_limit_dollars: Some(limit_dollars), ..world.create_request(TIMEOUT) };
        let (failure, _) = expect_failure(&world, &workload, request).await?;
        let cost_dollars = world.get_counters().usage.compute_cost_dollars();
        ensure!(failure.kind == FailureKind::CostLimit, "failure={failure}");
        ensure!((limit_dollars..limit_dollars * 1.4).contains(&cost_dollars), "cost_dollars={cost_dollars}");
        Ok(())
    });
}

#[test]
fn cancellation_stops_all_workers_within_two_seconds() {
    let workload = build_workload(Shape::Shuffle, 400, 30.0);
    run_with_seeds("fault-free", 8, async |world| {
        let handle = world.start_client().submit_query(world.create_request(TIMEOUT), &workload.graph).await?;
        sleep(world.draw_duration(0.1, 3.0)).await;
        let cancelled_at = Instant::now();
        let outcome = handle.cancel_query().await?;
        ensure!(outcome.result.is_err_and(|failure| failure.kind == FailureKind::Cancelled));
        tokio::time::sleep_until(cancelled_at + Duration::from_secs(2)).await;
        ensure!(world.get_counters().running_worker_count == 0, "workers still run");
        ensure!(world.list_scratch_objects().is_empty(), "scratch remains: {:?}", world.list_scratch_objects());
        Ok(())
    });
}

#[test]
fn unreachable_launcher_is_reported_promptly() {
    let workload = build_workload(Shape::Aggregate, 4, 0.1);
    for (failure, duration) in run_with_seeds("standard", 3, async |world| {
        world.change_faults(|faults| faults.is_launcher_unreachable = true);
        expect_failure(&world, &workload, world.create_request(TIMEOUT)).await
    }) {
        assert_eq!(failure.message, "cannot launch a worker: the simulated launcher is unreachable");
        assert!(duration < Duration::from_secs(5), "duration={duration:?}");
    }
}

#[test]
fn outcome_is_unknown_while_the_store_is_unreachable() {
    let (workload, timeout) = (build_workload(Shape::Aggregate, 4, 2.0), Duration::from_secs(10));
    run_with_seeds("standard", 5, async |world| {
        let handle = world.start_client().submit_query(world.create_request(timeout), &workload.graph).await?;
        world.change_faults(|faults| faults.is_store_unreachable = true);
        let result = handle.wait_for_outcome().await;
        ensure!(matches!(result, Err(RuntimeError::OutcomeUnknown { .. })), "result={result:?}");
        ensure!(world.started_at.elapsed() < timeout);
        Ok(())
    });
}

#[test]
fn cost_limit_is_committed_after_a_long_outage_of_the_store() {
    let workload = build_workload(Shape::Aggregate, 40, 100.0);
    run_with_seeds("fault-free", 3, async |world| {
        let request = QueryRequest { cost_limit_dollars: Some(0.01), ..world.create_request(TIMEOUT) };
        let handle = world.start_client().submit_query(request, &workload.graph).await?;
        let cause_outage = async {
            sleep(Duration::from_secs(1)).await;
            world.change_faults(|faults| faults.is_store_unreachable = true);
            sleep(Duration::from_secs(28)).await;
            world.change_faults(|faults| faults.is_store_unreachable = false);
        };
        let result = tokio::join!(handle.wait_for_outcome(), cause_outage).0?.result;
        ensure!(result.as_ref().is_err_and(|failure| failure.kind == FailureKind::CostLimit), "result={result:?}");
        Ok(())
    });
}

/// Makes the store unreachable while a query runs, and returns how many workers run `delay` later.
async fn count_workers_after_outage(world: &Arc<World>, timeout: Duration, delay: Duration) -> Result<u32> {
    let workload = build_workload(Shape::Aggregate, 16, 100.0);
    let _handle = world.start_client().submit_query(world.create_request(timeout), &workload.graph).await?;
    sleep(Duration::from_secs(2)).await;
    ensure!(world.get_counters().running_worker_count >= 16);
    world.change_faults(|faults| faults.is_store_unreachable = true);
    sleep(delay).await;
    Ok(world.get_counters().running_worker_count)
}

#[test]
fn workers_exit_soon_after_the_deadline_while_the_store_is_unreachable() {
    let worker_counts = run_with_seeds("fault-free", 4, async |world| {
        count_workers_after_outage(&world, Duration::from_secs(5), Duration::from_millis(6100)).await
    });
    assert_eq!(worker_counts, [0; 4]);
}

#[test]
fn workers_exit_before_the_deadline_during_a_long_store_outage() {
    for (delay_seconds, expected_count) in [(9, 16), (12, 3), (32, 0)] {
        let worker_counts = run_with_seeds("fault-free", 2, async |world| {
            count_workers_after_outage(&world, Duration::from_secs(600), Duration::from_secs(delay_seconds)).await
        });
        assert_eq!(worker_counts, [expected_count; 2], "delay_seconds={delay_seconds}");
    }
}

#[test]
fn detached_query_that_gets_no_worker_reports_its_timeout() {
    let mut profile = coldq_profile::Profile::load("fault-free").unwrap();
    profile.launcher.account_concurrency = 0;
    let (workload, timeout) = (build_workload(Shape::Aggregate, 4, 0.1), Duration::from_secs(10));
    coldq_simulation::run_simulation(profile, 0, async |world| {
        let request = QueryRequest { is_detached: true, ..world.create_request(timeout) };
        let error = world.start_client().submit_query(request, &workload.graph).await.err();
        assert!(
            matches!(&error, Some(RuntimeError::Failed(failure)) if failure.kind == FailureKind::Timeout),
            "error={error:?}"
        );
        assert!(world.started_at.elapsed() < timeout);
    });
}

#[test]
fn reader_whose_listings_are_rejected_does_not_fail_the_query() {
    let workload = build_workload(Shape::Aggregate, 4, 3.0);
    run_with_seeds("fault-free", 2, async |world| {
        let request = QueryRequest { is_detached: true, ..world.create_request(Duration::from_secs(60)) };
        let query_id = world.start_client().submit_query(request, &workload.graph).await?.get_record().query_id;
        let reader = world.start_client().open_query(query_id).await?;
        ensure!(world.get_outcome_time(query_id).is_none(), "the query ended before the fault");
        world.change_faults(|faults| faults.are_client_lists_rejected = true);
        Ok(reader.wait_for_outcome().await?.result.map(drop)?)
    });
}
