//! A query gets one watchdog, although the launcher's response is lost or late.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use coldq_aws::CloudErrorKind;
use coldq_runtime::QueryRequest;
use coldq_simulation::{Shape, World};
use tokio::time::sleep;

use crate::overload::{create_profile, simulate};
use crate::{build_workload, run_with_seeds};

/// Submits a query of two workers and 60 s, and then lets its client exit.
pub async fn submit_detached_query(world: &Arc<World>) -> Result<()> {
    let request = QueryRequest { is_detached: true, ..world.create_request(Duration::from_secs(600)) };
    world.start_client().submit_query(request, &build_workload(Shape::Aggregate, 2, 60.0).graph).await?;
    Ok(())
}

pub async fn count_watchdogs(world: &World) -> usize {
    world.wait_until_idle().await;
    world.list_workers().iter().filter(|worker| worker.is_watchdog).count()
}

#[test]
fn lost_or_late_responses_start_one_watchdog() {
    for (are_responses_lost, delay_ms) in [(true, 0), (true, 2000), (false, 3500), (false, 8000)] {
        run_with_seeds("fault-free", 8, async |world| {
            world.change_faults(|faults| {
                faults.are_event_responses_lost = are_responses_lost;
                faults.client_event_response_delay = Duration::from_millis(delay_ms);
            });
            submit_detached_query(&world).await?;
            let (count, locations) = (count_watchdogs(&world).await, world.list_scratch_objects());
            ensure!(count == 1 && locations.is_empty(), "watchdog_count={count}, locations={locations:?}");
            Ok(())
        });
    }
}

#[test]
fn detached_query_that_ends_during_its_watchdog_call_leaves_no_scratch() {
    for event_error in [None, Some(CloudErrorKind::Transient), Some(CloudErrorKind::Throttled)] {
        for task_ms in (0..9000).step_by(100) {
            let workload = build_workload(Shape::Aggregate, 4, f64::from(task_ms) / 1e3);
            run_with_seeds("fault-free", 2, async |world| {
                world.change_faults(|faults| faults.event_error = event_error);
                let request = QueryRequest { is_detached: true, ..world.create_request(Duration::from_secs(600)) };
                world.start_client().submit_query(request, &workload.graph).await?;
                world.wait_until_idle().await;
                let locations = world.list_scratch_objects();
                ensure!(locations.is_empty(), "event_error={event_error:?}, task_ms={task_ms}: {locations:?}");
                Ok(())
            });
        }
    }
}

#[test]
fn calls_that_fail_for_a_limited_time_start_one_watchdog() {
    for outage_ms in [500, 1500, 3000, 4000, 20_000] {
        run_with_seeds("fault-free", 8, async |world| {
            world.change_faults(|faults| faults.event_error = Some(CloudErrorKind::Transient));
            let end_outage = async {
                sleep(Duration::from_millis(outage_ms)).await;
                world.change_faults(|faults| faults.event_error = None);
            };
            futures::join!(submit_detached_query(&world), end_outage).0?;
            let watchdog_count = count_watchdogs(&world).await;
            ensure!(watchdog_count == 1, "outage_ms={outage_ms}, watchdog_count={watchdog_count}");
            Ok(())
        });
    }
}

#[test]
fn detaching_client_starts_the_watchdog_after_an_outage_of_up_to_3_seconds() {
    for are_responses_lost in [false, true] {
        for outage_ms in (200..=3000).step_by(400) {
            run_with_seeds("fault-free", 16, async |world| {
                world.change_faults(|faults| {
                    faults.event_error = Some(CloudErrorKind::Transient);
                    faults.are_event_responses_lost = are_responses_lost;
                });
                let end_outage = async {
                    while !world.list_scratch_objects().iter().any(|location| location.key.contains(".watchdog.")) {
                        sleep(Duration::from_millis(1)).await;
                    }
                    sleep(Duration::from_millis(outage_ms)).await;
                    world.change_faults(|faults| faults.event_error = None);
                };
                futures::join!(submit_detached_query(&world), end_outage).0?;
                if !are_responses_lost {
                    // No coordinator can start the watchdog instead of the client.
                    world.change_faults(|faults| faults.event_error = Some(CloudErrorKind::Throttled));
                }
                let count = count_watchdogs(&world).await;
                ensure!(count == 1, "outage_ms={outage_ms}, are_responses_lost={are_responses_lost}, count={count}");
                Ok(())
            });
        }
    }
}

#[test]
fn client_that_is_killed_after_its_claim_is_followed_by_a_watchdog() {
    let measure_watchdog_count = |is_killed: bool| {
        simulate(create_profile(|_| {}), async |world| {
            let wait_for_claim = async {
                while !world.list_scratch_objects().iter().any(|location| location.key.contains(".watchdog.")) {
                    sleep(Duration::from_millis(1)).await;
                }
            };
            tokio::select! {
                biased;
                () = wait_for_claim, if is_killed => {}
                result = submit_detached_query(&world) => result?,
            }
            Ok(count_watchdogs(&world).await)
        })
    };
    assert_eq!(measure_watchdog_count(false), 1, "control");
    assert_eq!(measure_watchdog_count(true), 1);
}
