//! Tasks that are divided on their own measured rate. Every run also checks its answer.

use std::time::Duration;

use anyhow::ensure;
use coldq_aws::CloudErrorKind;
use coldq_protocol::FailureKind;
use coldq_protocol::cost::CostModel;
use coldq_runtime::{Policy, QueryRequest};
use coldq_simulation::{
    Cluster, Division, QueryModel, Scenario, ScenarioRun, Shape, StageModel, Workload, measure_query,
};
use tokio::time::sleep;

use crate::launches::fail_invocations;
use crate::{create_builder, run_with_seeds};

fn run_query(machine_count: usize, query: QueryModel) -> ScenarioRun {
    let scenario = Scenario {
        name: "test",
        measured_seconds: "",
        cluster: Cluster { machine_count: machine_count as _, ..Cluster::TWO_CORES_240 },
        profile_name: "fault-free",
        query,
        timeout_seconds: 120,
        traffic: None,
    };
    let run = scenario.run_seed(0, &Policy::default()).unwrap();
    assert_eq!(run.queries[0].error, None);
    run
}

#[test]
fn equally_long_tasks_are_divided() {
    for (division, task_count) in [(Division::Resumes, 2), (Division::Resumes, 6), (Division::Repeats, 6)] {
        let scan = StageModel::new_scan(task_count, 50e6, 12.0 * f64::from(task_count));
        let run = run_query(60, QueryModel::new([StageModel { division, cpu_estimate_factor: 0.02, ..scan }]));
        assert!(run.duration_seconds < 5.0, "division={division:?}, task_count={task_count}: {}", run.duration_seconds);
    }
}

#[test]
fn piece_is_divided_again() {
    let scan = StageModel { cpu_estimate_factor: 0.001, ..StageModel::new_scan(2, 50e6, 300.0) };
    let run = run_query(200, QueryModel::new([scan]));
    // Sixteen pieces would take 9 s each.
    assert!(run.counters.returned_piece_count > 32 && run.duration_seconds < 9.0, "{} s", run.duration_seconds);
}

#[test]
fn consumer_is_divided_by_partition_range() {
    let scan = StageModel::new_scan(4, 50e6, 1.0).with_output(1e6, 10e6);
    let window = StageModel { cpu_estimate_factor: 0.001, ..StageModel::new_consumer("window", &[0], 2, 40.0) };
    let run = run_query(60, QueryModel::new([scan, window]));
    assert!(run.counters.returned_piece_count > 8 && run.duration_seconds < 8.0, "{} s", run.duration_seconds);
}

#[test]
fn wait_that_all_tasks_share_divides_few() {
    // Each task needs 0.5 CPU s, and waits for several seconds for cores that the network uses.
    let run = run_query(8, QueryModel::new([StageModel::new_scan(100, 10e9, 50.0)]));
    assert!(run.counters.helper_count < 25, "helper_count={}", run.counters.helper_count);
}

#[test]
fn pieces_count_toward_the_limit_of_workers() {
    let query = QueryModel::new([StageModel { cpu_estimate_factor: 0.02, ..StageModel::new_scan(2, 50e6, 20.0) }]);
    let run = run_query(60, QueryModel { cost_model: CostModel { max_task_count: 2, ..CostModel::DEFAULT }, ..query });
    assert!(run.counters.helper_count <= 2, "helper_count={}", run.counters.helper_count);
}

/// Returns a query whose `task_count` scan tasks each take `task_seconds`, and were planned for 0.2 s.
fn build_underestimated_scan(task_count: u32, task_seconds: f64) -> Workload {
    let mut builder = create_builder(task_seconds);
    builder.underestimate_factor = task_seconds / 0.2;
    builder.build_shape(Shape::Scan, task_count, 1)
}

#[test]
fn reported_cost_includes_helpers() {
    for (task_count, task_seconds) in [(2, 4.0), (4, 12.0), (2, 200.0), (16, 30.0)] {
        let workload = build_underestimated_scan(task_count, task_seconds);
        let runs = run_with_seeds("fault-free", 3, async |world| {
            let request = world.create_request(Duration::from_secs(60));
            let outcome = world.start_client().submit_query(request, &workload.graph).await?.wait_for_outcome().await?;
            let seconds = world.started_at.elapsed().as_secs_f64();
            world.wait_until_idle().await;
            let counters = world.get_counters();
            ensure!(outcome.result.is_ok() && counters.returned_piece_count > 1, "counters={counters:?}");
            Ok((seconds, outcome.statistics.cost_dollars / counters.usage.compute_cost_dollars()))
        });
        assert!(
            runs.iter().all(|&(seconds, ratio)| seconds < task_seconds && (0.9..1.1).contains(&ratio)),
            "task_count={task_count}, task_seconds={task_seconds}: {runs:?}"
        );
    }
}

#[test]
fn cost_limit_counts_nested_helpers_and_those_whose_response_is_lost() {
    let workload = build_underestimated_scan(2, 40_000.0);
    for (limit_dollars, are_responses_lost) in [(0.01, false), (0.05, false), (0.3, false), (0.05, true)] {
        let ratios = run_with_seeds("fault-free", 2, async |world| {
            world.change_faults(|faults| faults.are_invoke_responses_lost = are_responses_lost);
            let request = QueryRequest {
                cost_limit_dollars: Some(limit_dollars),
                ..world.create_request(Duration::from_secs(600))
            };
            let outcome = world.start_client().submit_query(request, &workload.graph).await?.wait_for_outcome().await?;
            world.wait_until_idle().await;
            ensure!(outcome.result.is_err_and(|failure| failure.kind == FailureKind::CostLimit));
            let counters = world.get_counters();
            ensure!(limit_dollars < 0.3 || counters.helper_count > 100, "counters={counters:?}");
            Ok(counters.usage.compute_cost_dollars() / limit_dollars)
        });
        assert!(
            ratios.iter().all(|ratio| (0.8..1.2).contains(ratio)),
            "limit_dollars={limit_dollars}, are_responses_lost={are_responses_lost}: {ratios:?}"
        );
    }
}

#[test]
fn helpers_are_called_again_after_launcher_errors() {
    let workload = build_underestimated_scan(2, 60.0);
    for kind in [CloudErrorKind::Transient, CloudErrorKind::Throttled, CloudErrorKind::Unreachable] {
        for are_scans_unstoppable in [false, true] {
            run_with_seeds("fault-free", 4, async |world| {
                world.change_faults(|faults| faults.are_scans_unstoppable = are_scans_unstoppable);
                let inject_outage = async {
                    sleep(Duration::from_millis(200)).await;
                    fail_invocations(&world, kind, Duration::from_secs(8)).await;
                };
                let run = futures::join!(measure_query(&world, &workload, Policy::default(), false), inject_outage).0?;
                ensure!(run.latency < Duration::from_secs(25), "kind={kind:?}, latency={:?}", run.latency);
                Ok(())
            });
        }
    }
}
