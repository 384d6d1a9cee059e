//! Tasks that are divided on their own measured rate. Every run also checks its answer.

use coldq_protocol::cost::CostModel;
use coldq_runtime::Policy;
use coldq_simulation::{Cluster, Division, QueryModel, Scenario, ScenarioRun, StageModel};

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
