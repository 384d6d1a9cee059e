//! Overload may slow a query down, but must neither multiply its workers nor defeat its cost limit.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use coldq_protocol::{FailureKind, Outcome};
use coldq_runtime::{Policy, QueryRequest};
use coldq_simulation::{Shape, World, measure_query};

use crate::{build_workload, run_with_seeds};

const WORKER_COUNT: u32 = 140;

/// Ten workers share each core, and a store request then takes seconds.
fn congest_machines(world: &World, delay_ms: u64) {
    world.limit_machines(WORKER_COUNT as usize / 20, 1.0);
    world.change_faults(|faults| faults.congestion_delay = Duration::from_millis(delay_ms));
}

/// Runs a query that cannot finish, and waits for its last worker.
async fn run_endless_query(world: &Arc<World>, cost_limit_dollars: Option<f64>, is_detached: bool) -> Result<Outcome> {
    let request = QueryRequest { cost_limit_dollars, is_detached, ..world.create_request(Duration::from_secs(300)) };
    let graph = build_workload(Shape::Aggregate, WORKER_COUNT, 600.0).graph;
    let mut handle = world.start_client().submit_query(request, &graph).await?;
    if is_detached {
        let query_id = handle.get_record().query_id;
        drop(handle);
        world.wait_until_idle().await;
        handle = world.start_client().open_query(query_id).await?;
    }
    let outcome = handle.wait_for_outcome().await?;
    world.wait_until_idle().await;
    Ok(outcome)
}

#[test]
fn congestion_does_not_multiply_workers() {
    let workload = build_workload(Shape::Aggregate, WORKER_COUNT, 3.0);
    // At the longer delay, many requests time out, so some workers exit as in an outage and are replaced.
    for (delay_ms, max_invocation_count) in [(150, WORKER_COUNT * 3 / 2), (400, WORKER_COUNT * 5 / 2)] {
        run_with_seeds("standard", 2, async |world| {
            congest_machines(&world, delay_ms);
            let counters = measure_query(&world, &workload, Policy::default(), false).await?.counters;
            ensure!(counters.usage.invocation_count < max_invocation_count.into(), "counters={counters:?}");
            ensure!(counters.max_running_worker_count < WORKER_COUNT * 5 / 4, "counters={counters:?}");
            Ok(())
        });
    }
}

#[test]
fn invocations_are_bounded_if_every_worker_looks_lost() {
    run_with_seeds("fault-free", 2, async |world| {
        world.change_faults(|faults| faults.are_heartbeats_lost = true);
        run_endless_query(&world, None, false).await?;
        let counters = world.get_counters();
        let worker_count = u64::from(WORKER_COUNT);
        ensure!(
            (worker_count..=worker_count * 5 / 4 + 61).contains(&counters.replacement_count),
            "counters={counters:?}"
        );
        ensure!(counters.usage.invocation_count == worker_count + counters.replacement_count, "counters={counters:?}");
        Ok(())
    });
}

#[test]
fn cost_limit_holds_while_heartbeats_are_late_or_lost() {
    for (are_heartbeats_lost, limit_dollars) in [(false, 0.2), (false, 0.5), (true, 0.1), (true, 0.3)] {
        for is_detached in [false, true] {
            run_with_seeds("standard", 2, async |world| {
                congest_machines(&world, if are_heartbeats_lost { 0 } else { 400 });
                // A detached query is submitted once a coordinator has stored a heartbeat.
                let lose_heartbeats = async {
                    tokio::time::sleep(Duration::from_secs(is_detached.into())).await;
                    world.change_faults(|faults| faults.are_heartbeats_lost = are_heartbeats_lost);
                };
                let ((), outcome) =
                    futures::join!(lose_heartbeats, run_endless_query(&world, Some(limit_dollars), is_detached));
                let (result, ratio) =
                    (outcome?.result, world.get_counters().usage.compute_cost_dollars() / limit_dollars);
                ensure!(result.is_err_and(|failure| failure.kind == FailureKind::CostLimit));
                ensure!(
                    (0.8..1.4).contains(&ratio),
                    "ratio={ratio}, limit_dollars={limit_dollars}, is_detached={is_detached}"
                );
                Ok(())
            });
        }
    }
}
