//! Workers exit within 2 s of the outcome although the store answers neither a PUT nor its hedges.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coldq_runtime::QueryHandle;
use coldq_simulation::{Shape, TaskFailure, World};
use tokio::time::sleep;

use crate::{build_workload, create_builder, run_with_seeds};

async fn check_prompt_exit(world: &World, handle: &QueryHandle) -> Result<()> {
    world.wait_until_idle().await;
    let exit_time = world.list_workers().iter().map(|worker| worker.exited_at).max().context("no worker")?;
    let delay = exit_time - world.get_outcome_time(handle.get_record().query_id).context("no outcome")?;
    let locations = world.list_scratch_objects();
    ensure!(delay < Duration::from_secs(2) && locations.is_empty(), "delay={delay:?}, locations={locations:?}");
    Ok(())
}

fn check_exit_delay(kind: &'static str, is_cancelled: bool) {
    let workload = build_workload(Shape::Aggregate, 12, if is_cancelled { 600.0 } else { 2.0 });
    run_with_seeds("fault-free", 8, async |world| {
        let request = world.create_request(Duration::from_secs(100));
        let handle = world.start_client().submit_query(request, &workload.graph).await?;
        sleep(Duration::from_millis(1500)).await;
        world.change_faults(|faults| faults.stalled_write_kind = Some(kind));
        let outcome = if is_cancelled { handle.cancel_query().await? } else { handle.wait_for_outcome().await? };
        ensure!(outcome.result.is_err() == is_cancelled);
        check_prompt_exit(&world, &handle).await
    });
}

#[test]
fn stalled_last_heartbeat_delays_no_exit() {
    check_exit_delay("heartbeat", false);
}

#[test]
fn stalled_claim_of_the_deletion_delays_no_exit() {
    check_exit_delay("cleanup", false);
    check_exit_delay("cleanup", true);
}

#[test]
fn stalled_claim_of_a_failure_delays_neither_the_error_nor_an_exit() {
    for worker_count in [4, 16, 200] {
        let mut builder = create_builder(0.1);
        builder.failure = Some(TaskFailure::Deterministic);
        let workload = builder.build_shape(Shape::Aggregate, worker_count, 2);
        run_with_seeds("fault-free", 8, async |world| {
            world.change_faults(|faults| faults.stalled_write_kind = Some("failure"));
            let request = world.create_request(Duration::from_secs(100));
            let handle = world.start_client().submit_query(request, &workload.graph).await?;
            let failure = handle.wait_for_outcome().await?.result.err().context("the query succeeded")?;
            let duration = world.started_at.elapsed();
            ensure!(failure.message == "integer overflow", "failure={failure}");
            ensure!(duration < Duration::from_secs(2), "worker_count={worker_count}, duration={duration:?}");
            check_prompt_exit(&world, &handle).await
        });
    }
}
