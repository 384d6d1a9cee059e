//! The model of real-size queries and machines. Every run also checks its answer.

use coldq_runtime::Policy;
use coldq_simulation::{Cluster, Division, QueryModel, Scenario, ScenarioRun, StageModel, list_scenarios, run_seeds};

fn create_scenario(profile_name: &'static str, stages: &[StageModel]) -> Scenario {
    Scenario {
        name: "test",
        measured_seconds: "",
        cluster: Cluster { machine_count: 10, ..Cluster::TWO_CORES_240 },
        profile_name,
        query: QueryModel::new(stages),
        timeout_seconds: 120,
        traffic: None,
    }
}

fn run_scenario(scenario: &Scenario, seed: u64) -> ScenarioRun {
    let run = scenario.run_seed(seed, &Policy::default()).unwrap();
    assert_eq!(run.queries[0].error, None, "seed={seed}");
    run
}

#[test]
fn every_scenario_has_a_valid_graph() {
    for scenario in list_scenarios() {
        for query in scenario.traffic.iter().map(|traffic| &traffic.heavy_query).chain([&scenario.query]) {
            assert_eq!(query.build_workload().graph.validate_stages(), Ok(()), "scenario={}", scenario.name);
        }
    }
}

#[test]
fn transfers_use_the_cores_of_the_machines() {
    let mut scenario = create_scenario("fault-free", &[StageModel::new_scan(40, 8e9, 20.0)]);
    let (seconds, roofline_seconds) =
        (run_scenario(&scenario, 0).duration_seconds, scenario.compute_roofline_seconds());
    scenario.cluster.network_costs.seconds_per_read_byte = 0.0;
    let free_seconds = run_scenario(&scenario, 0).duration_seconds;

    assert!(
        (roofline_seconds..2.0 * roofline_seconds).contains(&seconds),
        "{seconds} s, roofline {roofline_seconds} s"
    );
    assert!(free_seconds < seconds / 2.0, "{free_seconds} s with free bytes, and {seconds} s without");
}

#[test]
fn decisions_size_stages_from_the_represented_bytes() {
    let count_last_tasks = |output_bytes: f64| {
        let scan = StageModel::new_scan(40, 1e9, 20.0).with_output(output_bytes / 10.0, output_bytes);
        let stages = [
            StageModel { output_estimate_factor: 1e6 / output_bytes, ..scan },
            StageModel::new_consumer("aggregate", &[0], 2, 1.0),
        ];
        run_scenario(&create_scenario("fault-free", &stages), 0).queries[0].stages.values().next_back().unwrap().len()
    };
    let task_counts = [1e6, 2e9].map(count_last_tasks);
    assert!(task_counts[0] <= 16 && task_counts[1] > 32, "task_counts={task_counts:?}");
}

#[test]
fn answers_survive_faults_and_splits_and_repeat_exactly() {
    for division in [Division::Resumes, Division::Repeats] {
        let scan = StageModel::new_scan(16, 1e9, 40.0).with_output(10e6, 0.1e9);
        let stages = [
            StageModel { division, large_task_factors: &[6.0], frequent_key_fraction: 0.3, ..scan },
            StageModel::new_consumer("aggregate", &[0], 8, 4.0),
        ];
        let scenario = create_scenario("chaos", &stages);
        let runs = run_seeds(0..4, |seed| run_scenario(&scenario, seed));

        assert!(runs.iter().any(|run| run.counters.returned_piece_count > 0), "division={division:?}");
        assert!(runs.iter().any(|run| run.counters.crash_count > 0), "division={division:?}");
        assert_eq!(run_scenario(&scenario, 0), runs[0]);
    }
}

/// Each stage's last wave has more lagging tasks than the query has permits. A slow worker needs 50 s for its task.
#[test]
fn shuffle_in_waves_does_not_wait_for_its_slow_workers() {
    let scenario = list_scenarios().into_iter().find(|scenario| scenario.name == "waves-240").unwrap();
    let policy = Policy { max_running_task_count: Some(480), ..Policy::default() };

    let run = scenario.run_seed(0, &policy).unwrap().queries.remove(0);

    assert_eq!(run.error, None);
    assert!(run.latency_seconds < 65.0, "latency_seconds={}", run.latency_seconds);
}
