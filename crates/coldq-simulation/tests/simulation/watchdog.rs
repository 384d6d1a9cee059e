//! A query without a client resumes after the loss of all its workers.

use std::time::Duration;

use anyhow::ensure;
use coldq_aws::CloudErrorKind;
use coldq_profile::Profile;
use coldq_runtime::{Policy, QueryRequest};
use coldq_simulation::{Shape, Workload, check_result, check_store_after_gc, measure_query, run_simulation};
use tokio::time::sleep;

use crate::launches::{build_long_workload, fail_invocations};
use crate::{build_workload, run_with_seeds};

#[derive(Debug, Clone, Copy)]
struct Case {
    is_detached: bool,
    concurrency: u32,
    /// From the submission until the client is killed, and from then until all workers are.
    client_seconds: u64,
    worker_seconds: u64,
    outage_seconds: u64,
    time_limit_seconds: f64,
    timeout_seconds: u64,
}

const DETACHED: Case = Case {
    is_detached: true,
    concurrency: 100,
    client_seconds: 0,
    worker_seconds: 2,
    outage_seconds: 0,
    time_limit_seconds: 900.0,
    timeout_seconds: 200,
};

/// Invoke fails for `outage_seconds` instead of the loss of the workers, if that is not 0.
fn check_resumption(workload: &Workload, case: Case, seed: u64) {
    let mut profile = Profile::load("fault-free").unwrap();
    profile.launcher.account_concurrency = case.concurrency;
    profile.launcher.worker.timeout_seconds = case.time_limit_seconds;
    let result = run_simulation(profile, seed, async |world| {
        let request = world.create_request(Duration::from_secs(case.timeout_seconds));
        let request = QueryRequest { is_detached: case.is_detached, ..request };
        let handle = world.start_client().submit_query(request, &workload.graph).await?;
        let query_id = handle.get_record().query_id;
        if case.client_seconds > 0 {
            sleep(Duration::from_secs(case.client_seconds)).await;
        }
        drop(handle);
        sleep(Duration::from_secs(case.worker_seconds)).await;
        match case.outage_seconds {
            0 => world.kill_workers(0..u64::MAX),
            seconds => fail_invocations(&world, CloudErrorKind::Transient, Duration::from_secs(seconds)).await,
        }
        world.wait_until_idle().await;
        ensure!(world.get_outcome_time(query_id).is_some(), "no process resumed the query");
        let outcome = world.start_client().open_query(query_id).await?.wait_for_outcome().await?;
        outcome.result.as_ref().map_err(Clone::clone)?;
        check_result(&world, workload, query_id, &outcome).await?;
        check_store_after_gc(&world).await
    });
    result.unwrap_or_else(|error| panic!("{case:?}, seed={seed}: {error:#}"));
}

#[test]
fn query_of_a_killed_client_survives_the_loss_of_all_workers() {
    check_resumption(&build_workload(Shape::Aggregate, 2, 4.0), Case { is_detached: false, ..DETACHED }, 0);
    // A lease lasts for at most 11 s, and is read every 3 s.
    for (worker_count, client_seconds, worker_seconds) in [(1, 1, 7), (1, 5, 7), (8, 5, 7), (8, 60, 15), (8, 65, 15)] {
        let case = Case { is_detached: false, client_seconds, worker_seconds, timeout_seconds: 600, ..DETACHED };
        (0..4).for_each(|seed| check_resumption(&build_long_workload(worker_count), case, seed));
    }
}

#[test]
fn throttled_detached_query_survives_the_loss_of_all_workers() {
    let workload = build_workload(Shape::Aggregate, 2, 4.0);
    for concurrency in [1, 2, 3] {
        (0..4).for_each(|seed| check_resumption(&workload, Case { concurrency, ..DETACHED }, seed));
    }
}

#[test]
fn query_resumes_if_all_processes_reach_the_time_limit_during_launcher_errors() {
    let workload = build_long_workload(8);
    // The later outages meet replacements, which are events, and the longest outlasts a repetition of the watchdog.
    for (worker_seconds, outage_seconds) in [(10, 13), (10, 100), (30, 13), (30, 100)] {
        for is_detached in [false, true] {
            let case = Case {
                is_detached,
                client_seconds: 1,
                worker_seconds,
                outage_seconds,
                time_limit_seconds: 20.0,
                timeout_seconds: 600,
                ..DETACHED
            };
            (0..2).for_each(|seed| check_resumption(&workload, case, seed));
        }
    }
}

#[test]
fn watchdog_that_finishes_a_query_deletes_its_scratch() {
    let workload = build_workload(Shape::Aggregate, 8, 4.0);
    for kill_ms in (2000..4000).step_by(100) {
        run_with_seeds("fault-free", 2, async |world| {
            let request = QueryRequest { is_detached: true, ..world.create_request(Duration::from_secs(200)) };
            let query_id = world.start_client().submit_query(request, &workload.graph).await?.get_record().query_id;
            sleep(Duration::from_millis(kill_ms)).await;
            world.kill_workers(0..u64::MAX);
            sleep(Duration::from_secs(5)).await;
            // The scratch of a committer that is killed is left to `gc`.
            let was_committed = world.get_outcome_time(query_id).is_some();
            world.wait_until_idle().await;
            let objects = world.list_scratch_objects();
            ensure!(was_committed || objects.is_empty(), "kill_ms={kill_ms}, objects={objects:?}");
            Ok(())
        });
    }
}

#[test]
fn query_with_a_client_has_no_watchdog() {
    for (profile_name, worker_count) in [("standard", 1), ("standard", 8), ("throttled", 40)] {
        let workload = build_workload(Shape::Aggregate, worker_count, 20.0);
        run_with_seeds(profile_name, 8, async |world| {
            measure_query(&world, &workload, Policy::default(), false).await?;
            ensure!(!world.list_workers().iter().any(|worker| worker.is_watchdog));
            Ok(())
        });
    }
}

#[test]
fn client_lease_is_deleted_whenever_the_query_ends() {
    for task_ms in (500..4000).step_by(20) {
        let workload = build_workload(Shape::Scan, 1, f64::from(task_ms) / 1e3);
        run_with_seeds("fault-free", 2, async |world| {
            measure_query(&world, &workload, Policy::default(), false).await?;
            let locations = world.list_scratch_objects();
            ensure!(!locations.iter().any(|location| location.key.ends_with(".client")), "task_ms={task_ms}");
            Ok(())
        });
    }
}

#[test]
fn query_without_a_client_outlasts_a_store_that_throttles_every_request() {
    let workload = build_workload(Shape::Aggregate, 8, 10.0);
    run_with_seeds("fault-free", 3, async |world| {
        let request = QueryRequest { is_detached: true, ..world.create_request(Duration::from_secs(600)) };
        let query_id = world.start_client().submit_query(request, &workload.graph).await?.get_record().query_id;
        sleep(Duration::from_secs(2)).await;
        world.change_faults(|faults| faults.is_store_throttling = true);
        sleep(Duration::from_secs(400)).await;
        world.change_faults(|faults| faults.is_store_throttling = false);
        world.wait_until_idle().await;
        ensure!(world.get_outcome_time(query_id).is_some(), "no process resumed the query");
        Ok(world.start_client().open_query(query_id).await?.wait_for_outcome().await?.result.map(drop)?)
    });
}

#[test]
fn reader_that_may_not_invoke_does_not_fail_the_query() {
    let workload = build_workload(Shape::Aggregate, 4, 4.0);
    run_with_seeds("fault-free", 3, async |world| {
        let request = QueryRequest { is_detached: true, ..world.create_request(Duration::from_secs(600)) };
        let query_id = world.start_client().submit_query(request, &workload.graph).await?.get_record().query_id;
        sleep(Duration::from_secs(2)).await;
        world.kill_workers(0..u64::MAX);
        // Only the reader runs until the launcher repeats the watchdog.
        let deny_calls = fail_invocations(&world, CloudErrorKind::Rejected, Duration::from_secs(50));
        let handle = world.start_client().open_query(query_id).await?;
        Ok(futures::join!(deny_calls, handle.wait_for_outcome()).1?.result.map(drop)?)
    });
}

#[test]
fn detaching_client_stops_invoking_its_watchdog_after_ambiguous_failures() {
    let workload = build_workload(Shape::Aggregate, 2, 60.0);
    run_with_seeds("fault-free", 4, async |world| {
        world.change_faults(|faults| faults.client_event_response_delay = Duration::from_millis(3500));
        let request = QueryRequest { is_detached: true, ..world.create_request(Duration::from_secs(600)) };
        let handle = world.start_client().submit_query(request, &workload.graph).await?;
        let launch_duration = world.started_at.elapsed();
        ensure!(launch_duration < Duration::from_secs(6), "launch_duration={launch_duration:?}");
        handle.wait_for_outcome().await?.result?;
        world.wait_until_idle().await;
        let watchdog_count = world.list_workers().iter().filter(|worker| worker.is_watchdog).count();
        ensure!(watchdog_count == 1, "watchdog_count={watchdog_count}");
        Ok(())
    });
}

#[test]
fn roots_that_a_killed_client_has_not_launched_start_promptly() {
    let workload = build_workload(Shape::Aggregate, 40, 30.0);
    run_with_seeds("fault-free", 4, async |world| {
        world.change_faults(|faults| faults.invoke_hold = Some((30, world.started_at + Duration::from_millis(500))));
        let request = world.create_request(Duration::from_secs(600));
        let handle = world.start_client().submit_query(request, &workload.graph).await?;
        tokio::time::sleep_until(world.started_at + Duration::from_millis(400)).await;
        drop(handle);
        world.wait_until_idle().await;
        let workers = world.list_workers();
        let start_times = (30..40).map(|index| {
            let invocations = workers.iter().filter(|worker| worker.worker_index == index);
            invocations.map(|worker| worker.started_at - world.started_at).min().unwrap_or(Duration::MAX)
        });
        let start_times = Vec::from_iter(start_times);
        let expected_times = Duration::from_secs(1)..Duration::from_secs(5);
        ensure!(start_times.iter().all(|time| expected_times.contains(time)), "start_times={start_times:?}");
        Ok(())
    });
}
