//! A query resumes when the launcher does, and needs no client to pass the function's time limit.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use coldq_aws::CloudErrorKind;
use coldq_profile::Profile;
use coldq_protocol::FailureKind;
use coldq_runtime::{Policy, QueryRequest};
use coldq_simulation::{Shape, Workload, World, check_result, check_store_after_gc, measure_query, run_simulation};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use crate::{build_workload, create_builder, run_with_seeds};

pub async fn fail_invocations(world: &World, kind: CloudErrorKind, duration: Duration) {
    world.change_faults(|faults| faults.invoke_error = Some(kind));
    sleep(duration).await;
    world.change_faults(|faults| faults.invoke_error = None);
}

#[test]
fn query_resumes_after_launcher_errors() {
    for kind in [CloudErrorKind::Transient, CloudErrorKind::Conflict] {
        for (worker_count, outage_seconds, is_detached) in [(1, 14, false), (8, 120, false), (8, 14, true)] {
            let (workload, outage) =
                (build_workload(Shape::Aggregate, worker_count, 0.5), Duration::from_secs(outage_seconds));
            run_with_seeds("fault-free", 3, async |world| {
                let query = measure_query(&world, &workload, Policy::default(), is_detached);
                let ((), run) = futures::join!(fail_invocations(&world, kind, outage), query);
                let run = run?;
                ensure!(run.latency < outage + Duration::from_secs(8), "kind={kind:?}, latency={:?}", run.latency);
                ensure!(run.counters.usage.invocation_count <= u64::from(worker_count) * 2, "run={run:?}");
                Ok(())
            });
        }
    }
}

#[test]
fn workers_that_are_lost_during_and_after_launcher_errors_are_replaced() {
    let workload = build_workload(Shape::Aggregate, 8, 10.0);
    run_with_seeds("fault-free", 3, async |world| {
        let inject_faults = async {
            for _ in 0..3 {
                sleep(Duration::from_secs(6)).await;
                world.kill_workers(0..u64::MAX);
                fail_invocations(&world, CloudErrorKind::Transient, Duration::from_secs(30)).await;
            }
        };
        futures::join!(inject_faults, measure_query(&world, &workload, Policy::default(), false)).1.map(drop)
    });
}

#[test]
fn failed_calls_that_start_their_workers_are_not_repeated() {
    let workload = build_workload(Shape::Aggregate, 40, 30.0);
    run_with_seeds("fault-free", 3, async |world| {
        world.change_faults(|faults| faults.are_invoke_responses_lost = true);
        let counters = measure_query(&world, &workload, Policy::default(), false).await?.counters;
        ensure!(counters.usage.invocation_count <= 2 * 40, "counters={counters:?}");
        Ok(())
    });
}

#[test]
fn refused_worker_is_invoked_on_another_function() {
    let workload = build_workload(Shape::Scan, 1, 0.1);
    for saturated_function_count in [1, 15] {
        run_with_seeds("fault-free", 3, async |world| {
            world.change_faults(|faults| faults.saturated_function_count = saturated_function_count);
            let latency = measure_query(&world, &workload, Policy::default(), false).await?.latency;
            ensure!(latency < Duration::from_secs(10), "latency={latency:?}");
            Ok(())
        });
    }
}

/// Returns 41 consecutive stages of 4 s.
pub fn build_long_workload(worker_count: u32) -> Workload {
    let mut builder = create_builder(4.0);
    builder.add_scan(worker_count, 8);
    (0..40).for_each(|_| builder.add_direct_exchange(worker_count));
    builder.build_workload()
}

/// Runs a query whose client exits after the launch, and kills all workers after `kill_delay`.
async fn run_without_client(
    world: Arc<World>,
    workload: &Workload,
    is_detached: bool,
    kill_delay: Option<Duration>,
) -> Result<()> {
    let request = QueryRequest { is_detached, ..world.create_request(Duration::from_secs(600)) };
    let handle = world.start_client().submit_query(request, &workload.graph).await?;
    let query_id = handle.get_record().query_id;
    sleep(Duration::from_secs(2)).await;
    drop(handle);
    if let Some(delay) = kill_delay {
        sleep(delay).await;
        world.kill_workers(0..u64::MAX);
    }
    world.wait_until_idle().await;
    ensure!(world.get_outcome_time(query_id).is_some(), "the workers left the query unfinished");
    let outcome = world.start_client().open_query(query_id).await?.wait_for_outcome().await?;
    outcome.result.as_ref().map_err(Clone::clone)?;
    check_result(&world, workload, query_id, &outcome).await?;
    check_store_after_gc(&world).await
}

fn create_profile(time_limit_seconds: f64) -> Profile {
    let mut profile = Profile::load("fault-free").unwrap();
    profile.launcher.worker.timeout_seconds = time_limit_seconds;
    profile
}

#[test]
fn query_without_a_client_outlasts_a_short_time_limit() {
    for (worker_count, is_detached, concurrency) in [(1, false, 9), (1, true, 1), (4, false, 99), (4, true, 99)] {
        let (workload, mut profile) = (build_long_workload(worker_count), create_profile(30.0));
        profile.launcher.account_concurrency = concurrency;
        run_simulation(profile, 0, async |world| run_without_client(world, &workload, is_detached, None).await)
            .unwrap_or_else(|error| panic!("worker_count={worker_count}, is_detached={is_detached}: {error}"));
    }
}

#[test]
fn detached_query_survives_the_loss_of_all_workers_after_the_time_limit() {
    let (workload, kill_delay) = (build_long_workload(4), Some(Duration::from_secs(70)));
    run_simulation(create_profile(30.0), 0, async |world| run_without_client(world, &workload, true, kill_delay).await)
        .unwrap();
}

#[test]
fn history_commits_the_timeout_of_a_query_that_has_lost_all_processes() {
    let (workload, timeout) = (build_workload(Shape::Aggregate, 4, 100.0), Duration::from_secs(20));
    run_with_seeds("fault-free", 1, async |world| {
        let handle = world.start_client().submit_query(world.create_request(timeout), &workload.graph).await?;
        let query_id = handle.get_record().query_id;
        sleep(Duration::from_secs(1)).await;
        drop(handle);
        world.kill_workers(0..u64::MAX);
        ensure!(world.start_client().list_history(1).await?[0].outcome.is_none());
        sleep(timeout).await;
        let outcome = world.start_client().list_history(1).await?.remove(0).outcome;
        let kind = outcome.and_then(|outcome| outcome.result.err()).map(|failure| failure.kind);
        ensure!(kind == Some(FailureKind::Timeout) && world.get_outcome_time(query_id).is_some(), "kind={kind:?}");
        Ok(())
    });
}

#[test]
fn cost_limit_does_not_count_refused_workers() {
    let (limit_dollars, workload) = (0.02, build_workload(Shape::Aggregate, 40, 600.0));
    run_with_seeds("throttled", 4, async |world| {
        let request = world.create_request(Duration::from_secs(300));
        let request = QueryRequest { cost_limit_dollars: Some(limit_dollars), ..request };
        let outcome = world.start_client().submit_query(request, &workload.graph).await?.wait_for_outcome().await?;
        ensure!(outcome.result.is_err_and(|failure| failure.kind == FailureKind::CostLimit));
        world.wait_until_idle().await;
        let ratio = world.get_counters().usage.compute_cost_dollars() / limit_dollars;
        ensure!((0.8..1.4).contains(&ratio), "ratio={ratio}");
        Ok(())
    });
}

/// Returns true if the query succeeded, and its metered cost divided by `limit_dollars`.
pub async fn run_with_cost_limit(
    world: &Arc<World>,
    workload: &Workload,
    limit_dollars: f64,
    is_detached: bool,
) -> Result<(bool, f64)> {
    let request = world.create_request(Duration::from_secs(300));
    let request = QueryRequest { cost_limit_dollars: Some(limit_dollars), is_detached, ..request };
    let mut handle = world.start_client().submit_query(request, &workload.graph).await?;
    if is_detached {
        let query_id = handle.get_record().query_id;
        drop(handle);
        world.wait_until_idle().await;
        handle = world.start_client().open_query(query_id).await?;
    }
    let result = handle.wait_for_outcome().await?.result;
    ensure!(result.as_ref().err().is_none_or(|failure| failure.kind == FailureKind::CostLimit), "result={result:?}");
    world.wait_until_idle().await;
    Ok((result.is_ok(), world.get_counters().usage.compute_cost_dollars() / limit_dollars))
}

#[test]
fn cost_limit_counts_workers_that_never_store_a_heartbeat() {
    check_cost_limit_with_lost_heartbeats(false);
}

#[test]
fn cost_limit_counts_workers_that_store_only_their_first_heartbeat() {
    check_cost_limit_with_lost_heartbeats(true);
}

fn check_cost_limit_with_lost_heartbeats(is_first_heartbeat_stored: bool) {
    let workload = build_workload(Shape::Aggregate, 34, 600.0);
    run_with_seeds("fault-free", 3, async |world| {
        world.change_faults(|faults| faults.is_first_heartbeat_stored = is_first_heartbeat_stored);
        world.change_faults(|faults| (faults.are_heartbeats_lost, faults.first_silent_worker_index) = (true, 3));
        let (_, ratio) = run_with_cost_limit(&world, &workload, 0.025, false).await?;
        ensure!((0.8..1.4).contains(&ratio), "ratio={ratio}");
        Ok(())
    });
}

#[test]
fn cost_limit_of_a_detached_query_does_not_count_refused_workers() {
    let workload = build_workload(Shape::Aggregate, 40, 600.0);
    run_with_seeds("throttled", 4, async |world| {
        let (_, ratio) = run_with_cost_limit(&world, &workload, 0.02, true).await?;
        ensure!((0.8..1.4).contains(&ratio), "ratio={ratio}");
        Ok(())
    });
}

#[test]
fn cost_limit_does_not_take_clock_skew_for_slow_requests() {
    let workload = build_workload(Shape::Aggregate, 8, 600.0);
    run_with_seeds("fault-free", 3, async |world| {
        world.change_faults(|faults| faults.worker_clock_skew_ms = -3000);
        let (_, ratio) = run_with_cost_limit(&world, &workload, 0.008, false).await?;
        ensure!((0.8..1.4).contains(&ratio), "ratio={ratio}");
        Ok(())
    });
}

#[test]
fn expiring_worker_exits_during_launcher_errors() {
    let workload = build_long_workload(1);
    // The worker expires at 73.6 s.
    for (cancellation_seconds, max_exit_seconds) in [(75, 77.0), (100, 80.0)] {
        run_simulation(create_profile(80.0), 0, async |world| {
            let request = world.create_request(Duration::from_secs(600));
            let handle = world.start_client().submit_query(request, &workload.graph).await?;
            sleep(Duration::from_secs(5)).await;
            world.change_faults(|faults| faults.invoke_error = Some(CloudErrorKind::Transient));
            sleep(Duration::from_secs(cancellation_seconds - 5)).await;
            handle.cancel_query().await?;
            world.wait_until_idle().await;
            let workers = world.list_workers();
            let seconds = workers.iter().map(|worker| (worker.exited_at - worker.started_at).as_secs_f64());
            let seconds = seconds.fold(0.0, f64::max);
            ensure!((73.0..max_exit_seconds).contains(&seconds), "seconds={seconds}");
            Ok(())
        })
        .unwrap();
    }
}

#[test]
fn cost_limit_counts_both_invocations_of_a_raced_worker() {
    let mut builder = create_builder(100.0);
    builder.underestimate_factor = 10_000.0;
    builder.add_scan(1, 8);
    let workload = builder.build_workload();
    run_with_seeds("fault-free", 3, async |world| {
        let (_, ratio) = run_with_cost_limit(&world, &workload, 0.002, false).await?;
        let invocation_count = world.get_counters().usage.invocation_count;
        ensure!(
            invocation_count == 2 && (0.8..1.4).contains(&ratio),
            "ratio={ratio}, invocation_count={invocation_count}"
        );
        Ok(())
    });
}

#[test]
fn detached_query_whose_launch_is_denied_fails_its_submission() {
    let workload = build_workload(Shape::Aggregate, 4, 0.5);
    run_with_seeds("fault-free", 3, async |world| {
        world.change_faults(|faults| faults.invoke_error = Some(CloudErrorKind::Rejected));
        let request = QueryRequest { is_detached: true, ..world.create_request(Duration::from_secs(60)) };
        let error = world.start_client().submit_query(request, &workload.graph).await.err();
        ensure!(error.as_ref().is_some_and(|error| error.to_string().contains("cannot launch")), "error={error:?}");
        Ok(())
    });
}

#[test]
fn call_that_times_out_during_a_suspension_of_the_client_is_repeated() {
    let (workload, suspension) = (build_workload(Shape::Aggregate, 4, 0.5), Duration::from_secs(4));
    run_with_seeds("fault-free", 3, async |world| {
        world.change_faults(|faults| faults.invoke_hold = Some((0, world.started_at + suspension)));
        let fail_calls = fail_invocations(&world, CloudErrorKind::Unreachable, suspension + Duration::from_millis(10));
        futures::join!(fail_calls, measure_query(&world, &workload, Policy::default(), false)).1.map(drop)
    });
}

#[test]
fn plan_that_exceeds_the_payload_limits_is_read_from_the_scratch() {
    let mut workload = build_workload(Shape::ElasticShuffle, 4, 8.0);
    // Hexadecimal text compresses to half, which is above both limits.
    let mut rng = SmallRng::seed_from_u64(0);
    workload.graph.stages[0].label = (0..900_000).map(|_| format!("{:016x}", rng.random::<u64>())).collect();
    run_with_seeds("fault-free", 1, async |world| {
        run_without_client(world.clone(), &workload, true, Some(Duration::from_secs(5))).await?;
        let (counters, has_watchdog) =
            (world.get_counters(), world.list_workers().iter().any(|worker| worker.is_watchdog));
        ensure!(
            has_watchdog && counters.crash_count > 0 && counters.max_payload_bytes < 100_000,
            "counters={counters:?}"
        );
        Ok(())
    });
}
