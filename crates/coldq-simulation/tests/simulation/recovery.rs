//! Queries that must end in the right answer.

use std::time::Duration;

use anyhow::ensure;
use coldq_runtime::{Policy, QueryRequest};
use coldq_simulation::{Shape, check_result, check_store_after_gc, measure_query};
use futures::future::try_join_all;

use crate::{build_workload, create_builder, run_with_seeds};

const TIMEOUT: Duration = Duration::from_secs(300);

#[test]
fn four_queries_of_200_workers_finish_with_20_concurrent_workers() {
    let workload = build_workload(Shape::Shuffle, 200, 0.5);
    run_with_seeds("throttled", 4, async |world| {
        let queries = (0..4).map(async |_| {
            let handle = world.start_client().submit_query(world.create_request(TIMEOUT), &workload.graph).await?;
            let outcome = handle.wait_for_outcome().await?;
            outcome.result.as_ref().map_err(Clone::clone)?;
            check_result(&world, &workload, handle.get_record().query_id, &outcome).await
        });
        try_join_all(queries).await?;
        ensure!(world.get_counters().refused_invocation_count > 0);
        check_store_after_gc(&world).await
    });
}

#[test]
fn query_of_200_workers_finishes_under_chaos() {
    let workload = build_workload(Shape::Shuffle, 200, 1.0);
    let measurements =
        run_with_seeds("chaos", 8, async |world| measure_query(&world, &workload, Policy::default(), false).await);
    assert!(measurements.iter().all(|run| run.counters.crash_count > 0 && run.statistics.backup_count > 0));
}

#[test]
fn query_finishes_without_any_client() {
    let workload = build_workload(Shape::Shuffle, 150, 0.5);
    run_with_seeds("standard", 20, async |world| {
        let request = QueryRequest { is_detached: world.draw_bool(0.5), ..world.create_request(TIMEOUT) };
        // A client that is not detached is killed midway through its invocations.
        let query_id = world.start_client().submit_query(request, &workload.graph).await?.get_record().query_id;
        tokio::time::sleep(Duration::from_secs(30)).await;
        world.wait_until_idle().await;
        let counters = world.get_counters();
        let has_lost_all_workers = counters.crash_count == counters.usage.invocation_count;
        let was_committed = world.get_outcome_time(query_id).is_some();
        let outcome = world.start_client().open_query(query_id).await?.wait_for_outcome().await?;
        outcome.result.as_ref().map_err(Clone::clone)?;
        ensure!(was_committed || has_lost_all_workers, "the workers left the query unfinished");
        check_result(&world, &workload, query_id, &outcome).await
    });
}

#[test]
fn detached_query_survives_the_loss_of_all_workers() {
    for shape in [Shape::Aggregate, Shape::ElasticShuffle] {
        let workload = build_workload(shape, 20, 8.0);
        run_with_seeds("standard", 10, async |world| {
            let request = QueryRequest { is_detached: true, ..world.create_request(TIMEOUT) };
            let query_id = world.start_client().submit_query(request, &workload.graph).await?.get_record().query_id;
            tokio::time::sleep(Duration::from_secs(2)).await;
            world.kill_workers(0..u64::MAX);
            world.wait_until_idle().await;
            ensure!(world.get_outcome_time(query_id).is_some(), "the workers left the query unfinished");
            let outcome = world.start_client().open_query(query_id).await?.wait_for_outcome().await?;
            outcome.result.as_ref().map_err(Clone::clone)?;
            check_result(&world, &workload, query_id, &outcome).await
        });
    }
}

#[test]
fn query_finishes_with_every_speed_mechanism_off() {
    let workload = build_workload(Shape::Shuffle, 16, 1.0);
    let policy = Policy {
        replaces_stragglers: false,
        max_piece_count: 1,
        divides_early: false,
        forces_division: false,
        steals_overdue_tasks: false,
        races_final_task: false,
        invokes_twins: false,
        max_resident_count: 0,
        max_running_task_count: None,
        max_contended_query_count: 0,
    };
    let measurements =
        run_with_seeds("chaos", 40, async |world| measure_query(&world, &workload, policy.clone(), false).await);
    assert!(measurements.iter().any(|run| run.statistics.backup_count > 0));
}

#[test]
fn worker_at_half_speed_gives_its_remaining_rows_to_helpers() {
    let workload = build_workload(Shape::Aggregate, 40, 8.0);
    let mut profile = coldq_profile::Profile::load("fault-free").unwrap();
    (profile.launcher.faults.slow_probability, profile.launcher.faults.slow_factor) = (0.1, 2.0);
    for seed in 0..5 {
        let run = coldq_simulation::run_simulation(profile.clone(), seed, async |world| {
            measure_query(&world, &workload, Policy::default(), false).await.unwrap()
        });
        // A slow worker would take at least 14.4 s.
        assert!(run.statistics.backup_count > 0 && run.latency < Duration::from_secs(14), "seed={seed}, run={run:?}");
        assert!(run.compute_tail_ratio() < 1.2, "seed={seed}, tail_ratio={}", run.compute_tail_ratio());
        assert_eq!(run.counters.resumed_piece_count, run.counters.piece_count, "seed={seed}");
    }
}

#[test]
fn output_beyond_the_buffer_limits_streams() {
    let mut builder = create_builder(0.0);
    builder.padding_length = 4096;
    builder.add_scan(1, 80_000);
    builder.add_direct_exchange(1);
    let workload = builder.build_workload();
    let [run] = &run_with_seeds("fault-free", 1, async |world| {
        measure_query(&world, &workload, Policy::default(), false).await
    })[..] else {
        panic!("expected one run")
    };
    assert!(run.statistics.bytes_exchanged > 300 << 20);
    assert!(run.counters.request_counts["PUT segment"] > 10 && run.counters.request_counts["PUT results"] > 10);
}

#[test]
fn retry_after_the_end_launches_no_subtree_and_leaves_nothing() {
    let workload = build_workload(Shape::Aggregate, 400, 0.05);
    let mut profile = coldq_profile::Profile::load("fault-free").unwrap();
    (profile.launcher.faults.duplicate_probability, profile.launcher.faults.duplicate_window_seconds) = (1.0, 1e5);
    let run = coldq_simulation::run_simulation(profile, 0, async |world| {
        measure_query(&world, &workload, Policy::default(), false).await.unwrap()
    });
    assert_eq!(run.counters.duplicate_count, 400);
    assert_eq!(run.counters.usage.invocation_count, 800);
    assert_eq!(run.leaked_object_count, 0);
}

#[test]
fn detached_query_finishes_while_attached_clients_take_every_slot() {
    let (attached_workload, workload) =
        (build_workload(Shape::Shuffle, 30, 0.5), build_workload(Shape::Aggregate, 3, 0.1));
    let timeout = Duration::from_secs(60);
    run_with_seeds("throttled", 12, async |world| {
        let run_attached_client = async |_| -> anyhow::Result<()> {
            loop {
                let request = world.create_request(TIMEOUT);
                world.start_client().submit_query(request, &attached_workload.graph).await?.wait_for_outcome().await?;
            }
        };
        let run_detached_query = async {
            tokio::time::sleep(Duration::from_secs(5)).await;
            let request = QueryRequest { is_detached: true, ..world.create_request(timeout) };
            let query_id = world.start_client().submit_query(request, &workload.graph).await?.get_record().query_id;
            tokio::time::sleep(timeout).await;
            let outcome = world.start_client().open_query(query_id).await?.wait_for_outcome().await?;
            outcome.result.as_ref().map_err(Clone::clone)?;
            check_result(&world, &workload, query_id, &outcome).await
        };
        tokio::select! {
            biased;
            result = run_detached_query => result,
            result = try_join_all((0..6).map(run_attached_client)) => result.map(drop),
        }
    });
}
