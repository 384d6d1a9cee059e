//! Attempts that exhaust the memory of a worker's process together, or that fit in no worker.

use std::time::Duration;

use anyhow::{Context, ensure};
use coldq_aws::CloudErrorKind;
use coldq_protocol::Piece;
use coldq_runtime::Policy;
use coldq_simulation::{Shape, measure_query};

use crate::overload::{create_profile, simulate};
use crate::{build_workload, create_builder, run_with_seeds};

#[test]
fn speculative_attempts_that_halt_their_worker_do_not_fail_the_query() {
    let mut builder = create_builder(0.1);
    builder.add_scan(2, 8);
    builder.cpu_seconds = 0.02;
    builder.add_direct_exchange(2);
    builder.add_direct_exchange(1);
    let workload = builder.build_workload();
    let halt_counts = run_with_seeds("fault-free", 20, async |world| {
        // A coordinator that races the last two stages runs both tasks after the scan at once.
        world.change_faults(|faults| {
            faults.get_memory_percent = Some(|program, _| if program.input_roles.is_empty() { 0 } else { 60 })
        });
        Ok(measure_query(&world, &workload, Policy::default(), false).await?.counters.halt_count)
    });
    assert!(halt_counts.iter().filter(|&&count| count > 0).count() >= 10, "halt_counts={halt_counts:?}");
}

#[test]
fn stolen_task_that_fits_in_no_worker_fails_the_query_after_two_replacements() {
    let workload = build_workload(Shape::Aggregate, 4, 0.1);
    simulate(create_profile(|profile| profile.launcher.account_concurrency = 1), async |world| {
        // Only worker 0 gets the slot, and it runs the tasks of the others.
        world.change_faults(|faults| {
            faults.invoke_hold = Some((1, world.started_at + Duration::from_secs(500)));
            faults.get_memory_percent = Some(|_, request| if request.task_index == 3 { 101 } else { 0 });
        });
        let request = world.create_request(Duration::from_secs(400));
        let outcome = world.start_client().submit_query(request, &workload.graph).await?.wait_for_outcome().await?;
        let failure = outcome.result.err().context("the query succeeded")?;
        let (message, halt_count) = (failure.message, world.get_counters().halt_count);
        ensure!(message.starts_with("Resources exhausted") && halt_count == 3, "halt_count={halt_count}: {message}");
        Ok(())
    });
}

#[test]
fn worker_that_runs_every_producer_keeps_at_most_16_mib_of_their_outputs() {
    let mut builder = create_builder(0.1);
    builder.padding_length = 1 << 20;
    builder.add_scan(8, 3);
    builder.add_scan(8, 3);
    builder.padding_length = 0;
    builder.add_direct_exchange(1);
    let workload = builder.build_workload();
    simulate(create_profile(|profile| profile.launcher.account_concurrency = 1), async |world| {
        world.change_faults(|faults| faults.invoke_hold = Some((1, world.started_at + Duration::from_secs(500))));
        measure_query(&world, &workload, Policy::default(), false).await?;
        // The consumer reads from the store what the worker has not kept.
        let usage = world.list_workers()[0].usage.context("worker 0 sent no response")?;
        ensure!(usage.bytes_read >= (48 - 16) << 20, "usage={usage:?}");
        Ok(())
    });
}

#[test]
fn division_does_not_exhaust_the_memory_in_which_the_whole_task_fits() {
    let mut builder = create_builder(20.0);
    builder.underestimate_factor = 100.0;
    let workload = builder.build_shape(Shape::Scan, 2, 1);
    // Either every helper call fails, or the pieces of a race need more memory than the task.
    for is_raced in [false, true] {
        run_with_seeds("fault-free", 4, async |world| {
            let inject_faults = async {
                world.change_faults(|faults| {
                    faults.are_scans_unstoppable = is_raced;
                    faults.get_memory_percent = Some(match is_raced {
                        true => |_, request| if request.piece == Piece::WHOLE_TASK { 60 } else { 101 },
                        false => |_, _| 60,
                    });
                });
                tokio::time::sleep(Duration::from_millis(200)).await;
                world.change_faults(|faults| faults.invoke_error = (!is_raced).then_some(CloudErrorKind::Transient));
            };
            let counters =
                futures::join!(inject_faults, measure_query(&world, &workload, Policy::default(), false)).1?.counters;
            ensure!(counters.piece_count > 0 && (counters.halt_count > 0) == is_raced, "counters={counters:?}");
            Ok(())
        });
    }
}
