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

/// Runs a detached query of 40 tasks, and returns its metered cost over the cost limit, or `None` if it has succeeded.
fn measure_stop_ratio(
    profile: Profile,
    task_seconds: f64,
    limit_dollars: f64,
    inject_fault: impl AsyncFn(&World),
) -> Option<f64> {
    let workload = build_workload(Shape::Aggregate, 40, task_seconds);
    simulate(profile, async |world| {
        let query = run_with_cost_limit(&world, &workload, limit_dollars, true);
        let (is_ok, ratio) = futures::join!(inject_fault(&world), query).1?;
        Ok((!is_ok).then_some(ratio))
    })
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

/// Known issue: a helper writes no heartbeat at first, so its worker cannot tell a pending call from a running helper.
#[test]
#[should_panic(expected = "the query was stopped early")]
fn cost_limit_does_not_count_pending_helpers() {
    let measure_ratio = |hold_seconds| {
        let profile = create_profile(|profile| {
            (profile.launcher.faults.slow_probability, profile.launcher.faults.slow_factor) = (0.2, 2.0)
        });
        measure_stop_ratio(profile, 30.0, 0.06, async |world| {
            while world.get_counters().running_worker_count < 40 {
                sleep(Duration::from_millis(10)).await;
            }
            let end_time = world.started_at + Duration::from_secs(hold_seconds);
            world.change_faults(|faults| faults.invoke_hold = Some((0, end_time)));
        })
    };
    // Without the trigger, the query costs about 87% of its limit.
    assert_eq!(measure_ratio(0), None, "control");
    assert!(measure_ratio(200).is_none_or(|ratio| ratio >= 0.95), "the query was stopped early");
}

/// Known issue: the response is the only evidence of such a worker, and a client that has detached does not receive it.
#[test]
#[should_panic(expected = "the query was stopped late")]
fn cost_limit_of_a_throttled_detached_query_counts_workers_without_a_heartbeat() {
    let measure_ratio = |concurrency| {
        let profile = create_profile(|profile| profile.launcher.account_concurrency = concurrency);
        measure_stop_ratio(profile, 250.0, 0.025, async |world| {
            world.change_faults(|faults| faults.first_read_only_worker_index = Some(3));
        })
    };
    assert!(measure_ratio(1000).unwrap() < 1.4, "control");
    assert!(measure_ratio(35).unwrap() < 1.4, "the query was stopped late");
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

/// Known issue: only its ticket names the inputs of a waiting query, and that expires.
#[test]
#[should_panic(expected = "gc has deleted the input of a paused client")]
fn garbage_collection_keeps_the_inputs_of_a_waiting_query_whose_client_pauses() {
    let [long_workload, short_workload] = [30.0, 0.1].map(|seconds| build_workload(Shape::Aggregate, 32, seconds));
    let count_deleted_results = |pause_seconds| {
        simulate(create_profile(|_| {}), async |world| {
            let create_request = || QueryRequest { joins_queue: true, ..world.create_request(TIMEOUT * 3) };
            let policy = coldq_runtime::Policy { max_contended_query_count: 1, ..Default::default() };
            let client = world.start_client().with_policy(policy);
            let input = client.submit_query(create_request(), &short_workload.graph).await?;
            input.wait_for_outcome().await?;
            world.wait_until_idle().await;
            drop(client.submit_query(create_request(), &long_workload.graph).await?);
            let request = QueryRequest { input_query_ids: vec![input.get_record().query_id], ..create_request() };
            let mut submission = std::pin::pin!(client.submit_query(request, &short_workload.graph));
            assert!(tokio::time::timeout(Duration::from_millis(500), &mut submission).await.is_err(), "control");
            sleep(Duration::from_secs(pause_seconds)).await;
            client.collect_garbage().await?;
            Ok(client.delete_old_results(Duration::ZERO).await?)
        })
    };
    assert_eq!(count_deleted_results(1), 0, "control");
    assert_eq!(count_deleted_results(8), 0, "gc has deleted the input of a paused client");
}
