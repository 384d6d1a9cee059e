//! Limits on requests, workers and cost, and the accuracy of the reported figures.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;
use coldq_runtime::{Policy, QueryRequest};
use coldq_simulation::{Shape, check_result, measure_query};

use crate::{build_workload, create_builder, run_with_seeds};

#[test]
fn exchange_of_2000_workers_stays_within_its_budget() {
    let workload = build_workload(Shape::Shuffle, 2000, 2.0);
    for run in
        run_with_seeds("standard", 1, async |world| measure_query(&world, &workload, Policy::default(), false).await)
    {
        let request_count: u64 = run.counters.request_counts.values().sum();
        assert!(request_count <= 250_000, "request_count={request_count}");
        assert!(run.counters.client_invocation_count < 300, "counters={:?}", run.counters);
        assert!(run.max_exit_delay < Duration::from_secs(2), "max_exit_delay={:?}", run.max_exit_delay);
        assert_eq!(run.leaked_object_count, 0);
    }
}

#[test]
fn broadcast_to_2000_workers_is_not_throttled() {
    let workload = build_workload(Shape::Broadcast, 2000, 0.2);
    for run in
        run_with_seeds("fault-free", 1, async |world| measure_query(&world, &workload, Policy::default(), false).await)
    {
        assert_eq!(run.counters.usage.throttled_request_count, 0);
    }
}

#[test]
fn one_task_writes_only_its_record_and_its_outcome() {
    let workload = build_workload(Shape::Scan, 1, 0.05);
    for run in
        run_with_seeds("fault-free", 20, async |world| measure_query(&world, &workload, Policy::default(), false).await)
    {
        let writes = run.counters.request_counts.keys().filter(|name| name.starts_with("PUT"));
        assert_eq!(writes.collect::<Vec<_>>(), ["PUT outcomes", "PUT queries"]);
    }
}

#[test]
fn second_invocation_of_a_worker_exits_before_it_computes_much() {
    let workload = build_workload(Shape::Aggregate, 8, 2.0);
    for run in
        run_with_seeds("fault-free", 20, async |world| measure_query(&world, &workload, Policy::default(), false).await)
    {
        assert_eq!(run.counters.usage.invocation_count, 16);
        assert!(run.counters.usage.worker_seconds < 8.0 * 3.0, "usage={:?}", run.counters.usage);
    }
}

/// Returns the number of workers that ran the tasks of the exchange's last level, in each of 20 runs.
fn count_last_level_workers(task_seconds: f64) -> Vec<usize> {
    let workload = build_workload(Shape::Shuffle, 9, task_seconds);
    run_with_seeds("fault-free", 20, async |world| {
        let request = QueryRequest { records_timeline: true, ..world.create_request(Duration::from_secs(60)) };
        let handle = world.start_client().submit_query(request, &workload.graph).await?;
        let outcome = handle.wait_for_outcome().await?;
        check_result(&world, &workload, handle.get_record().query_id, &outcome).await?;
        let attempts = outcome.statistics.attempts.iter().filter(|attempt| attempt.stage_index == 2);
        Ok(BTreeSet::from_iter(attempts.map(|attempt| attempt.worker_index)).len())
    })
}

#[test]
fn one_coordinator_runs_the_remaining_stages_only_if_they_are_cheap() {
    assert_eq!(count_last_level_workers(0.001), [1; 20]);
    assert_eq!(count_last_level_workers(1.0), [9; 20]);
}

#[test]
fn slowdown_of_all_workers_launches_no_backups() {
    let mut builder = create_builder(10.0);
    builder.underestimate_factor = 50.0;
    let workload = builder.build_shape(Shape::Shuffle, 256, 2);
    for run in
        run_with_seeds("fault-free", 2, async |world| measure_query(&world, &workload, Policy::default(), false).await)
    {
        assert!(run.counters.usage.invocation_count <= 260, "counters={:?}", run.counters);
        assert!(run.counters.attempt_count <= 800, "counters={:?}", run.counters);
    }
}

#[test]
fn extreme_slowdown_of_all_processors_launches_no_backups() {
    let workload = build_workload(Shape::Shuffle, 256, 0.2);
    let mut profile = coldq_profile::Profile::load("fault-free").unwrap();
    (profile.launcher.faults.slow_probability, profile.launcher.faults.slow_factor) = (1.0, 50.0);
    for seed in 0..1 {
        let run = coldq_simulation::run_simulation(profile.clone(), seed, async |world| {
            measure_query(&world, &workload, Policy::default(), false).await.unwrap()
        });
        assert!(run.counters.usage.invocation_count <= 260, "counters={:?}", run.counters);
        assert!(run.counters.attempt_count <= 800, "counters={:?}", run.counters);
    }
}

#[test]
fn large_task_among_small_ones_is_not_run_again() {
    let mut builder = create_builder(0.05);
    builder.skew_seconds = 10.0;
    builder.add_scan(16, 8);
    builder.skew_seconds = 0.0;
    builder.add_direct_exchange(16);
    let workload = builder.build_workload();
    for run in
        run_with_seeds("fault-free", 10, async |world| measure_query(&world, &workload, Policy::default(), false).await)
    {
        assert!(
            run.counters.usage.cpu_seconds < 14.0,
            "cpu_seconds={}, of which 11.6 are needed",
            run.counters.usage.cpu_seconds
        );
    }
}

#[test]
fn reported_cost_is_within_a_tenth_of_the_metered_cost() {
    let cases =
        [(Shape::Scan, 1, 0.05), (Shape::Aggregate, 32, 0.3), (Shape::Scan, 8, 2.0), (Shape::Shuffle, 400, 1.0)];
    for (shape, worker_count, cpu_seconds) in cases {
        let workload = build_workload(shape, worker_count, cpu_seconds);
        let runs = run_with_seeds("standard", (400 / u64::from(worker_count)).max(4), async |world| {
            measure_query(&world, &workload, Policy::default(), false).await
        });
        let reported_dollars: f64 = runs.iter().map(|run| run.statistics.cost_dollars).sum();
        let ratio = reported_dollars / runs.iter().map(|run| run.counters.usage.compute_cost_dollars()).sum::<f64>();
        assert!((0.9..1.1).contains(&ratio), "shape={shape:?}, worker_count={worker_count}, ratio={ratio}");
        // Whether the second invocation of a look-up sends its PUT is not known in time, and is a quarter of the cost.
        let ratios = runs.iter().map(|run| run.statistics.cost_dollars / run.counters.usage.compute_cost_dollars());
        let accurate_count = ratios.filter(|ratio| (0.9..1.1).contains(ratio)).count();
        assert!(
            worker_count == 1 || accurate_count * 4 >= runs.len() * 3,
            "shape={shape:?}, worker_count={worker_count}, accurate_count={accurate_count} of {}",
            runs.len()
        );
    }
}

#[test]
fn statistics_count_each_task_once_under_chaos() {
    let workload = build_workload(Shape::Shuffle, 36, 1.0);
    run_with_seeds("chaos", 20, async |world| {
        let request = QueryRequest { records_timeline: true, ..world.create_request(Duration::from_secs(300)) };
        let statistics =
            world.start_client().submit_query(request, &workload.graph).await?.wait_for_outcome().await?.statistics;
        ensure!(statistics.bytes_scanned == workload.row_count * 16, "bytes_scanned={}", statistics.bytes_scanned);
        for stage in statistics.stages.iter().filter(|stage| stage.label != "decision") {
            ensure!(
                stage.reported_task_count == stage.task_count && stage.output_row_count == workload.row_count,
                "{stage:?}"
            );
        }
        ensure!(statistics.attempts.len() > 3 * 36, "the timeline has {} attempts", statistics.attempts.len());
        Ok(())
    });
}

#[test]
fn progress_shows_commits_workers_and_cost() {
    let workload = build_workload(Shape::Shuffle, 64, 4.0);
    run_with_seeds("fault-free", 1, async |world| {
        let handle =
            world.start_client().submit_query(world.create_request(Duration::from_secs(60)), &workload.graph).await?;
        tokio::time::sleep(Duration::from_secs(8)).await;
        // A stage is listed once its inputs are known to have commits.
        handle.read_progress().await?;
        let progress = handle.read_progress().await?;
        let committed_counts: Vec<u32> = progress.stages.iter().map(|stage| stage.committed_count).collect();
        let expected_counts = [64, 1, progress.stages[2].task_count, 0, 0];
        ensure!(committed_counts == expected_counts && progress.running_worker_count == 64, "progress={progress:?}");
        ensure!((400.0..520.0).contains(&progress.usage.worker_seconds), "progress={progress:?}");
        Ok(())
    });
}

#[test]
fn tasks_of_slow_machines_move_to_idle_ones() {
    let workload = build_workload(Shape::Aggregate, 64, 2.5);
    let [without_splits, with_splits] = [1, Policy::default().max_piece_count].map(|max_piece_count| {
        let runs = run_with_seeds("fault-free", 4, async |world| {
            world.limit_machines(16, 3.0);
            measure_query(&world, &workload, Policy { max_piece_count, ..Policy::default() }, false).await
        });
        runs.iter().map(|run| run.latency).sum::<Duration>()
    });
    assert!(with_splits < without_splits.mul_f64(0.85), "{with_splits:?} against {without_splits:?}");
}

#[test]
fn splits_do_not_slow_a_query_down_on_saturated_machines() {
    let workload = build_workload(Shape::Aggregate, 75, 2.0);
    let [without_splits, with_splits] = [1, Policy::default().max_piece_count].map(|max_piece_count| {
        let runs = run_with_seeds("fault-free", 8, async |world| {
            world.limit_machines(16, 1.0);
            world.change_faults(|faults| faults.are_scans_unstoppable = true);
            measure_query(&world, &workload, Policy { max_piece_count, ..Policy::default() }, false).await
        });
        assert!(runs.iter().all(|run| run.counters.piece_count < 75));
        runs.iter().map(|run| run.latency).sum::<Duration>()
    });
    assert!(with_splits < without_splits.mul_f64(1.03), "{with_splits:?} against {without_splits:?}");
}
