//! Known issues. Each test states the promised behavior, and is expected to fail with the message that it names. Remove
//! `should_panic` when the issue is fixed. A control without the trigger runs first, and fails with another message.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use coldq_aws::CloudErrorKind;
use coldq_profile::Profile;
use coldq_runtime::QueryRequest;
use coldq_simulation::{Shape, World, run_simulation};
use tokio::time::sleep;

use crate::costs::measure_stop_ratio;
use crate::launches::run_with_cost_limit;
use crate::watchdog_calls::{count_watchdogs, submit_detached_query};
use crate::{build_workload, run_with_seeds};

const TIMEOUT: Duration = Duration::from_secs(20);

fn create_profile(change: impl FnOnce(&mut Profile)) -> Profile {
    let mut profile = Profile::load("fault-free").unwrap();
    change(&mut profile);
    profile
}

fn simulate<T>(profile: Profile, test: impl AsyncFnOnce(Arc<World>) -> Result<T>) -> T {
    run_simulation(profile, 0, test).unwrap()
}

/// Loses the client and, after 2 s, all workers of a query of 4 s. Returns true if the query succeeds nevertheless.
fn survives_loss_of_workers(is_detached: bool, concurrency: u32, timeout: Duration) -> bool {
    let workload = build_workload(Shape::Aggregate, 2, 4.0);
    simulate(create_profile(|profile| profile.launcher.account_concurrency = concurrency), async |world| {
        let request = QueryRequest { is_detached, ..world.create_request(timeout) };
        let query_id = world.start_client().submit_query(request, &workload.graph).await?.get_record().query_id;
        sleep(Duration::from_secs(2)).await;
        world.kill_workers(0..u64::MAX);
        sleep(timeout).await;
        Ok(world.start_client().open_query(query_id).await?.wait_for_outcome().await?.result.is_ok())
    })
}

/// Known issue: Lambda repeats a lost watchdog only after a minute.
#[test]
#[should_panic(expected = "the query timed out without a worker")]
fn detached_query_with_a_short_timeout_survives_the_loss_of_its_watchdog() {
    assert!(survives_loss_of_workers(true, 100, TIMEOUT * 10), "control");
    assert!(survives_loss_of_workers(true, 100, TIMEOUT), "the query timed out without a worker");
}

/// Known issue: the coordinators invoke a watchdog only once the client's lease has expired.
#[test]
#[should_panic(expected = "the query timed out without a worker")]
fn query_survives_the_simultaneous_loss_of_its_client_and_all_workers() {
    let workload = build_workload(Shape::Aggregate, 2, 20.0);
    let check_succeeds = |loss_delay| {
        simulate(create_profile(|_| {}), async |world| {
            let handle = world.start_client().submit_query(world.create_request(TIMEOUT * 10), &workload.graph).await?;
            let query_id = handle.get_record().query_id;
            sleep(Duration::from_secs(2)).await;
            drop(handle);
            sleep(loss_delay).await;
            world.kill_workers(0..u64::MAX);
            sleep(TIMEOUT * 10).await;
            Ok(world.start_client().open_query(query_id).await?.wait_for_outcome().await?.result.is_ok())
        })
    };
    assert!(check_succeeds(Duration::from_secs(7)), "control");
    assert!(check_succeeds(Duration::ZERO), "the query timed out without a worker");
}

/// Known issue: from outside, a worker that has crashed is the same as one whose heartbeats are lost.
#[test]
#[should_panic(expected = "the query was stopped early")]
fn cost_limit_does_not_count_workers_that_crashed_unseen() {
    let measure_ratio = |crash_count: u64| {
        measure_stop_ratio(create_profile(|_| {}), 250.0, 0.03, async |world| {
            sleep(Duration::from_secs(5)).await;
            world.change_faults(|faults| faults.invoke_error = Some(CloudErrorKind::Transient));
            world.kill_workers(3..3 + crash_count);
        })
    };
    assert!(measure_ratio(0).unwrap() >= 0.95, "control");
    assert!(measure_ratio(37).unwrap() >= 0.95, "the query was stopped early");
}

/// Known issue: no worker learns that the launcher refuses the calls of another query.
#[test]
#[should_panic(expected = "the second query got no slot")]
fn query_gets_a_share_of_a_concurrency_limit() {
    let [long_workload, short_workload] = [100.0, 0.1].map(|seconds| build_workload(Shape::Aggregate, 8, seconds));
    let check_succeeds = |concurrency| {
        simulate(create_profile(|profile| profile.launcher.account_concurrency = concurrency), async |world| {
            let client = world.start_client();
            let _first = client.submit_query(world.create_request(TIMEOUT * 10), &long_workload.graph).await?;
            sleep(Duration::from_secs(5)).await;
            let second = client.submit_query(world.create_request(TIMEOUT), &short_workload.graph).await?;
            Ok(second.wait_for_outcome().await?.result.is_ok())
        })
    };
    assert!(check_succeeds(9), "control");
    assert!(check_succeeds(8), "the second query got no slot");
}

/// A worker that waited for it would not exit within 2 s of the outcome. `late_writes.rs` has the control, of 900 ms.
#[test]
#[should_panic(expected = "delay_ms=5000, locations=")]
fn write_that_is_five_seconds_late_leaves_no_scratch() {
    crate::late_writes::check_late_writes("commit", 5000, &build_workload(Shape::Shuffle, 25, 0.1), false);
}

/// Known issue: the launcher has accepted no `Event` that it could repeat.
#[test]
#[should_panic(expected = "the query timed out without a worker")]
fn query_survives_launcher_errors_from_its_launch_until_the_time_limit() {
    let workload = crate::launches::build_long_workload(8);
    let check_succeeds = |outage_delay| {
        simulate(create_profile(|profile| profile.launcher.worker.timeout_seconds = 20.0), async |world| {
            let request = QueryRequest { is_detached: true, ..world.create_request(TIMEOUT * 30) };
            let fail_invocations = async {
                sleep(outage_delay).await;
                crate::launches::fail_invocations(&world, CloudErrorKind::Transient, TIMEOUT).await;
            };
            let submit = async {
                anyhow::Ok(world.start_client().submit_query(request, &workload.graph).await?.get_record().query_id)
            };
            let query_id = futures::join!(fail_invocations, submit).1?;
            sleep(TIMEOUT * 30).await;
            Ok(world.start_client().open_query(query_id).await?.wait_for_outcome().await?.result.is_ok())
        })
    };
    assert!(check_succeeds(Duration::from_secs(5)), "control");
    assert!(check_succeeds(Duration::from_millis(200)), "the query timed out without a worker");
}

/// Known issue: a watchdog that waits in the launcher's queue has no heartbeat, so its call is repeated.
#[test]
#[should_panic(expected = "the query had several watchdogs")]
fn lost_responses_start_one_watchdog_under_a_concurrency_limit() {
    let measure_watchdog_count = |concurrency| {
        simulate(create_profile(|profile| profile.launcher.account_concurrency = concurrency), async |world| {
            world.change_faults(|faults| faults.are_event_responses_lost = true);
            submit_detached_query(&world).await?;
            Ok(count_watchdogs(&world).await)
        })
    };
    assert_eq!(measure_watchdog_count(100), 1, "control");
    assert_eq!(measure_watchdog_count(2), 1, "the query had several watchdogs");
}

/// Known issue: on machines whose requests time out, a census overestimates the cost.
#[test]
#[should_panic(expected = "the query was stopped early")]
fn cost_limit_on_overloaded_machines_stops_a_query_above_80_percent() {
    let workload = build_workload(Shape::Aggregate, 60, 600.0);
    let measure_ratios = |delay_ms| {
        run_with_seeds("standard", 6, async |world| {
            world.limit_machines(3, 1.0);
            world.change_faults(|faults| faults.congestion_delay = Duration::from_millis(delay_ms));
            Ok(run_with_cost_limit(&world, &workload, 0.18, false).await?.1)
        })
    };
    let (control_ratios, ratios) = (measure_ratios(200), measure_ratios(800));
    assert!(control_ratios.iter().all(|&ratio| ratio >= 0.8), "control: {control_ratios:?}");
    assert!(ratios.iter().all(|&ratio| ratio >= 0.65), "the known issue has become worse: {ratios:?}");
    assert!(ratios.iter().all(|&ratio| ratio >= 0.8), "the query was stopped early: {ratios:?}");
}

/// Known issue: no API removes an `Event` from the launcher's queue, and a throttled query needs one there to survive the
/// loss of its workers.
#[test]
#[should_panic(expected = "a watchdog started late")]
fn no_watchdog_starts_long_after_a_query_that_held_every_slot() {
    let measure_start_delay = |concurrency, task_seconds| {
        let workload = build_workload(Shape::Aggregate, 2, task_seconds);
        simulate(create_profile(|profile| profile.launcher.account_concurrency = concurrency), async |world| {
            let request = QueryRequest { is_detached: true, ..world.create_request(TIMEOUT * 10) };
            world.start_client().submit_query(request, &workload.graph).await?.wait_for_outcome().await?.result?;
            let end_time = tokio::time::Instant::now();
            world.wait_until_idle().await;
            Ok(world.list_workers().iter().map(|worker| worker.started_at - end_time).max())
        })
    };
    // The launcher's pause between two retries doubles, and is 16 s when this query ends.
    assert_eq!(measure_start_delay(100, 8.0), Some(Duration::ZERO), "control");
    assert!(measure_start_delay(1, 8.0) < Some(Duration::from_secs(5)), "a watchdog started late");
}

/// Known issue: a census of a throttled query takes a worker whose first heartbeat is late for a refused call.
#[test]
#[should_panic(expected = "the query was stopped late")]
fn cost_limit_of_a_throttled_detached_query_holds_on_overloaded_machines() {
    let workload = build_workload(Shape::Aggregate, 140, 600.0);
    let measure_excess_seconds = |delay_ms, seed| {
        let mut profile = Profile::load("standard").unwrap();
        profile.launcher.account_concurrency = 120;
        let run = run_simulation(profile, seed, async |world| {
            world.limit_machines(7, 1.0);
            world.change_faults(|faults| faults.congestion_delay = Duration::from_millis(delay_ms));
            let (ratio, counters) = (run_with_cost_limit(&world, &workload, 0.2, true).await?.1, world.get_counters());
            anyhow::Ok(
                (1.0 - 1.0 / ratio) * counters.usage.worker_seconds / f64::from(counters.max_running_worker_count),
            )
        });
        run.unwrap()
    };
    assert!(measure_excess_seconds(0, 0) <= 10.0, "control");
    assert!((0..8).all(|seed| measure_excess_seconds(400, seed) <= 10.0), "the query was stopped late");
}

#[test]
#[should_panic(expected = "the overdue query was resumed")]
fn overdue_query_of_a_client_with_a_fast_clock_is_not_resumed() {
    let workload = build_workload(Shape::Aggregate, 2, 0.5);
    let is_timed_out = |skew: Duration| {
        simulate(create_profile(|_| {}), async |world| {
            let client = world.start_skewed_client(skew.as_millis() as i64);
            let mut request = world.create_request(Duration::from_secs(25));
            request.started_at += skew;
            client.list_history(1).await?;
            world.change_faults(|faults| faults.invoke_error = Some(CloudErrorKind::Throttled));
            let query_id = client.submit_query(request, &workload.graph).await?.get_record().query_id;
            sleep(Duration::from_secs(41)).await;
            world.change_faults(|faults| faults.invoke_error = None);
            let result = world.start_client().open_query(query_id).await?.wait_for_outcome().await?.result;
            Ok(result.is_err_and(|failure| failure.kind == coldq_protocol::FailureKind::Timeout))
        })
    };
    assert!(is_timed_out(Duration::ZERO), "control");
    assert!(is_timed_out(Duration::from_secs(40)), "the overdue query was resumed");
}

/// Known issue: the last census precedes most heartbeats, and no process counts the others' requests at the timeout.
#[test]
#[should_panic(expected = "the reported cost is too low")]
fn query_with_a_very_short_timeout_reports_two_thirds_of_its_cost() {
    let workload = build_workload(Shape::Aggregate, 4, 100.0);
    let measure_mean_ratio = |timeout_seconds| {
        let ratios = run_with_seeds("standard", 8, async |world| {
            let request = world.create_request(Duration::from_secs(timeout_seconds));
            let outcome = world.start_client().submit_query(request, &workload.graph).await?.wait_for_outcome().await?;
            world.wait_until_idle().await;
            Ok(outcome.statistics.cost_dollars / world.get_counters().usage.compute_cost_dollars())
        });
        ratios.iter().sum::<f64>() / ratios.len() as f64
    };
    assert!(measure_mean_ratio(8) >= 2.0 / 3.0, "control");
    assert!(measure_mean_ratio(1) >= 2.0 / 3.0, "the reported cost is too low");
}
