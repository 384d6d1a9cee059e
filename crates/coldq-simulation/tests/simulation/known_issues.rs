//! Known issues. Each test states the promised behavior, and is expected to fail with the message that it names. Remove
//! `should_panic` when the issue is fixed. A control without the trigger runs first, and fails with another message.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use coldq_profile::Profile;
use coldq_runtime::QueryRequest;
use coldq_simulation::{Shape, World, run_simulation};
use tokio::time::sleep;

use crate::build_workload;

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
                crate::launches::fail_invocations(&world, coldq_aws::CloudErrorKind::Transient, TIMEOUT).await;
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
