//! How the tasks of a wide stage find their producers' commits.

use std::time::Duration;

use anyhow::ensure;
use coldq_runtime::Policy;
use coldq_simulation::{Shape, Workload, check_result, measure_query};

use crate::{create_builder, run_with_seeds};

const TASK_COUNT: u64 = 150;

fn build_direct_shuffle() -> Workload {
    let mut builder = create_builder(2.0);
    builder.duration_spread = 0.5;
    builder.build_shape(Shape::Shuffle, TASK_COUNT as u32, 1)
}

#[test]
fn tasks_of_a_wide_stage_list_no_shards() {
    let workload = build_direct_shuffle();
    for run in
        run_with_seeds("fault-free", 2, async |world| measure_query(&world, &workload, Policy::default(), false).await)
    {
        let counts = &run.counters.request_counts;
        // One round of the tasks' own LISTs would take 5 for each.
        assert!(counts["GET list"] >= TASK_COUNT / 2 && counts["LIST commit"] < 5 * TASK_COUNT, "counts={counts:?}");
        assert_eq!(run.leaked_object_count, 0);
    }
}

#[test]
fn tasks_list_the_shards_once_no_coordinator_publishes() {
    let workload = build_direct_shuffle();
    run_with_seeds("fault-free", 2, async |world| {
        let request = world.create_request(Duration::from_secs(300));
        let handle = world.start_client().submit_query(request, &workload.graph).await?;
        let query_id = handle.get_record().query_id;
        let count_requests = |name| world.get_counters().request_counts.get(name).copied().unwrap_or(0);
        while count_requests("PUT list") == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        drop(handle);
        world.kill_workers(0..3);
        let earlier_list_count = count_requests("LIST commit");
        world.wait_until_idle().await;
        ensure!(count_requests("LIST commit") > earlier_list_count + TASK_COUNT / 2);
        ensure!(count_requests("PUT commit") >= 2 * TASK_COUNT - 3, "the other workers left tasks uncommitted");
        let outcome = world.start_client().open_query(query_id).await?.wait_for_outcome().await?;
        outcome.result.as_ref().map_err(Clone::clone)?;
        check_result(&world, &workload, query_id, &outcome).await
    });
}
