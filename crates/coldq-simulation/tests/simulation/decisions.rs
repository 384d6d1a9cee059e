//! Queries whose later stages are scheduled from committed sizes.

use std::time::Duration;

use anyhow::ensure;
use coldq_protocol::QueryStatistics;
use coldq_runtime::Policy;
use coldq_simulation::{Measurement, Shape, Workload, check_result, check_store_after_gc, measure_query};
use futures::future::try_join_all;

use crate::{create_builder, run_with_seeds};

const TIMEOUT: Duration = Duration::from_secs(300);

/// A scan of 150 tasks of 2 s, an elastic stage with 150 times `task_seconds` of work, and one task that gathers.
fn build_shuffle(task_seconds: f64, size_error_exponent: i32) -> Workload {
    let mut builder = create_builder(2.0);
    builder.size_error_exponent = size_error_exponent;
    builder.add_scan(150, 200);
    builder.cpu_seconds = task_seconds;
    builder.add_elastic_exchange(150);
    builder.cpu_seconds = 0.01;
    builder.add_direct_exchange(1);
    builder.build_workload()
}

fn measure_workload(profile_name: &str, seed_count: u64, workload: &Workload) -> Vec<Measurement> {
    run_with_seeds(profile_name, seed_count, async |world| {
        measure_query(&world, workload, Policy::default(), false).await
    })
}

fn get_elastic_task_count(statistics: &QueryStatistics) -> u32 {
    statistics.stages.iter().find(|stage| stage.label == "stage 1").expect("the stage has run").task_count
}

#[test]
fn stage_that_was_overestimated_a_million_times_gets_no_worker() {
    let workload = build_shuffle(1e-4, 6);
    assert!(workload.graph.stages[1].task_count > 1000);
    for run in measure_workload("fault-free", 3, &workload) {
        assert_eq!((get_elastic_task_count(&run.statistics), run.counters.usage.invocation_count), (1, 150));
        let usage = run.counters.usage;
        assert!(usage.worker_seconds < 1.4 * usage.cpu_seconds, "usage={usage:?}");
    }
}

#[test]
fn underestimated_stage_becomes_wide() {
    let mut builder = create_builder(0.1);
    (builder.size_error_exponent, builder.padding_length) = (-4, 2000);
    builder.add_scan(40, 2000);
    builder.add_elastic_exchange(40);
    let workload = builder.build_workload();
    assert_eq!(workload.graph.stages[1].task_count, 2);
    for run in measure_workload("fault-free", 1, &workload) {
        assert!(get_elastic_task_count(&run.statistics) >= 8, "stages={:?}", run.statistics.stages);
    }
}

#[test]
fn workers_of_a_wide_stage_start_only_when_its_input_is_nearly_committed() {
    let mut builder = create_builder(20.0);
    builder.add_scan(20, 2000);
    builder.cpu_seconds = 1.0;
    builder.add_direct_exchange(200);
    for run in measure_workload("fault-free", 2, &builder.build_workload()) {
        // Launched with the scan, the 200 workers would be billed 7 times the CPU time.
        let usage = run.counters.usage;
        assert!(usage.worker_seconds < 2.5 * usage.cpu_seconds, "usage={usage:?}");
    }
}

#[test]
fn statistics_count_each_task_of_every_phase_once_under_chaos() {
    let workload = build_shuffle(1.0, 0);
    let policy = Policy { max_resident_count: 32, ..Policy::default() };
    for run in run_with_seeds("chaos", 6, async |world| measure_query(&world, &workload, policy.clone(), false).await) {
        assert!(
            run.counters.crash_count > 0 && get_elastic_task_count(&run.statistics) > policy.max_resident_count,
            "run={run:?}"
        );
        assert_eq!(run.statistics.bytes_scanned, workload.row_count * 16);
        assert!(run.statistics.stages.iter().all(|stage| stage.reported_task_count == stage.task_count), "run={run:?}");
    }
}

#[test]
fn query_finishes_after_the_loss_of_its_client_and_of_the_deciding_workers() {
    let workload = build_shuffle(1.0, 0);
    run_with_seeds("fault-free", 12, async |world| {
        let handle = world.start_client().submit_query(world.create_request(TIMEOUT), &workload.graph).await?;
        let query_id = handle.get_record().query_id;
        // The decision is committed after about 2.7 s.
        tokio::time::sleep(world.draw_duration(2.0, 3.2)).await;
        drop(handle);
        let killed_count = if world.draw_bool(0.5) { 2 } else { 3 };
        world.kill_workers(0..killed_count);
        world.wait_until_idle().await;
        ensure!(world.get_counters().crash_count >= killed_count);
        // Without any coordinator, the next client launches one.
        ensure!(
            killed_count == 3 || world.get_outcome_time(query_id).is_some(),
            "the workers left the query unfinished"
        );
        let outcome = world.start_client().open_query(query_id).await?.wait_for_outcome().await?;
        outcome.result.as_ref().map_err(Clone::clone)?;
        check_result(&world, &workload, query_id, &outcome).await?;
        check_store_after_gc(&world).await
    });
}

#[test]
fn four_adaptive_queries_finish_with_20_concurrent_workers() {
    let workload = create_builder(0.5).build_shape(Shape::ElasticShuffle, 200, 2);
    run_with_seeds("throttled", 2, async |world| {
        let queries = (0..4).map(async |_| {
            let handle = world.start_client().submit_query(world.create_request(TIMEOUT), &workload.graph).await?;
            let outcome = handle.wait_for_outcome().await?;
            outcome.result.as_ref().map_err(Clone::clone)?;
            check_result(&world, &workload, handle.get_record().query_id, &outcome).await
        });
        try_join_all(queries).await.map(drop)
    });
}

#[test]
fn small_query_takes_no_decision() {
    for run in measure_workload("fault-free", 3, &create_builder(0.2).build_shape(Shape::ElasticShuffle, 12, 2)) {
        assert!(!run.counters.request_counts.keys().any(|name| name.ends_with("decision")), "run={run:?}");
    }
}
