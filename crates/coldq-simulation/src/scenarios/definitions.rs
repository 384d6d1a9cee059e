//! The scenarios. Each comment gives the measured figures, and all other sizes are assumptions.

use coldq_protocol::cost::CostModel;

use super::{Cluster, Scenario, Traffic};
use crate::scaled::{Division, QueryModel, StageModel};

const GB: f64 = 1e9;

pub fn list_scenarios() -> Vec<Scenario> {
    let create = |name, measured_seconds, cluster, query| Scenario {
        name,
        measured_seconds,
        cluster,
        profile_name: "standard",
        query,
        timeout_seconds: 120,
        traffic: None,
    };
    let on_240 = |name, measured_seconds, query| create(name, measured_seconds, Cluster::TWO_CORES_240, query);
    let on_six_cores = |name, measured_seconds, query| Scenario {
        profile_name: "fault-free",
        ..create(name, measured_seconds, Cluster::SIX_CORES, query)
    };
    let in_waves = |name, query| Scenario { timeout_seconds: 1800, ..create(name, "", Cluster::FAILING_984, query) };
    let beside_analysts = |name, measured_seconds, heavy_analyst_count| Scenario {
        timeout_seconds: 60,
        traffic: Some(create_traffic(heavy_analyst_count)),
        ..create(name, measured_seconds, Cluster::SIX_CORES, QueryModel::new([StageModel::new_scan(1, 1e6, 0.01)]))
    };
    let starved = |name, timeout_seconds| Scenario {
        profile_name: "chaos",
        timeout_seconds,
        traffic: Some(Traffic { account_concurrency: 10_000, ..create_traffic(8) }),
        ..create(name, "", Cluster::SIX_STORE_QUEUES, QueryModel::new([StageModel::new_scan(2, 20e6, 0.1)]))
    };
    vec![
        on_240("a-deferred-rows", "38", model_deferred_rows()),
        on_240("a-distinct-count", "45, 51", model_distinct_count()),
        on_240("a-large-cells", "over 44", model_large_cells()),
        on_240("b-long-tasks", "17", model_long_tasks()),
        on_240("c-window-in-one-task", "9", model_window_in_one_task()),
        on_240("c-final-fan-in", "", model_final_fan_in()),
        on_240("d-overestimated-join", "9 to 19", model_overestimated_join()),
        on_240("e-two-levels", "39", model_large_join()),
        on_240("f-short-tasks", "", model_short_tasks()),
        on_240("g-start", "3.3", model_aggregate(300, 10.0 * GB, 110.0, Division::Resumes)),
        create("tail-sorted", "3.5", Cluster::UNEVEN_240, model_aggregate(210, 13.0 * GB, 130.0, Division::Repeats)),
        create("tail-arrival", "6.9", Cluster::UNEVEN_240, model_aggregate(240, 52.0 * GB, 420.0, Division::Repeats)),
        create("tail-scan", "7.1", Cluster::UNEVEN_240, model_aggregate(360, 131.0 * GB, 440.0, Division::Resumes)),
        create("tail-chain", "11.1", Cluster::UNEVEN_240, model_join_chain()),
        create("scan-984", "28.6", Cluster::ONE_CORE_984, model_aggregate(2000, 478.0 * GB, 3915.0, Division::Resumes)),
        create("asof-984", "38.0", Cluster::ONE_CORE_984, model_aggregate(1803, 268.0 * GB, 5253.0, Division::Repeats)),
        create("shuffle-984", "over 60", Cluster::ONE_CORE_984, model_large_shuffle()),
        Scenario { timeout_seconds: 300, ..create("waves-240", "40; 109", Cluster::UNEVEN_240, model_text_count()) },
        in_waves("waves-scan-8k", model_aggregate(8000, 2e3 * GB, 16e3, Division::Resumes)),
        in_waves("waves-scan-20k", model_aggregate(20_000, 2e3 * GB, 16e3, Division::Resumes)),
        in_waves("waves-scan-100k", model_aggregate(100_000, 10e3 * GB, 80e3, Division::Resumes)),
        in_waves("waves-shuffle-20k", model_shuffle_in_waves(20_000)),
        Scenario { profile_name: "aws-default", ..on_240("quota-1000", "", model_large_join()) },
        create(
            "asof-48",
            "7.2 to 7.6",
            Cluster::TWO_CORES_48,
            model_aggregate(150, 14.5 * GB, 146.0, Division::Repeats),
        ),
        on_six_cores("six-cores-aggregate", "11.9", QueryModel::new([create_tiny_scan()])),
        on_six_cores("six-cores-shuffle", "28.5, 38.8", model_tiny_shuffle()),
        Scenario {
            cluster: Cluster::SIX_STORE_QUEUES,
            ..on_six_cores("false-replacements", "28.5, 38.8", model_tiny_shuffle())
        },
        beside_analysts("lookups-alone", "0.60 / 0.79", 0),
        beside_analysts("lookups-4-heavy", "1.4-4.1 / 5-12", 4),
        beside_analysts("lookups-40-heavy", "48 / 59", 40),
        Scenario {
            cluster: Cluster { cores_per_machine: 24, ..Cluster::SIX_CORES },
            traffic: Some(Traffic {
                heavy_query: model_aggregate(48, 0.2 * GB, 55.0, Division::Resumes),
                ..create_traffic(40)
            }),
            ..beside_analysts("lookups-40-long", "45 / 57", 40)
        },
        starved("starved-two-tasks", 60),
        starved("starved-1s-timeout", 1),
    ]
}

/// Markouts defer 380 million rows. Of the 104 tasks that resolve them, the median uses 1.1 CPU s and the last 25.2.
fn model_deferred_rows() -> QueryModel {
    let scan = StageModel::new_scan(1000, 100.0 * GB, 1500.0).with_output(380e6, 5.0 * GB);
    QueryModel::new([
        StageModel { division: Division::Repeats, frequent_key_fraction: 0.175, ..scan },
        StageModel { is_elastic: false, ..StageModel::new_consumer("resolve", &[0], 104, 139.0) },
    ])
}

/// 6 billion values on 2,000 workers. The final stage's median task uses 0.2 CPU s, and its last 30.6.
fn model_distinct_count() -> QueryModel {
    let distinct = StageModel::new_consumer("distinct", &[0], 2000, 1500.0).with_output(100e6, GB);
    QueryModel::new([
        StageModel::new_scan(2000, 30.0 * GB, 2000.0).with_output(6e9, 42.0 * GB),
        StageModel { frequent_key_fraction: 0.6, ..distinct },
        StageModel::new_consumer("count", &[1], 100, 50.0),
    ])
}

/// The median cell ends at 3.4 s, one reads 1.7 GB, and two do not end within 44 s.
fn model_large_cells() -> QueryModel {
    let scan = StageModel::new_scan(400, 35.0 * GB, 600.0);
    QueryModel::new([StageModel { division: Division::Impossible, large_task_factors: &[25.0, 45.0, 45.0], ..scan }])
}

/// 17 tasks of 11 to 15 CPU s.
fn model_long_tasks() -> QueryModel {
    let scan = StageModel::new_scan(17, 0.2 * GB, 220.0);
    QueryModel::new([StageModel { division: Division::Repeats, cpu_estimate_factor: 0.02, ..scan }])
}

/// A window above a join that multiplies rows takes 7 s in one task.
fn model_window_in_one_task() -> QueryModel {
    let scan = StageModel::new_scan(60, 2.0 * GB, 30.0).with_output(10e6, 0.1 * GB);
    QueryModel::new([
        StageModel { output_estimate_factor: 0.01, ..scan },
        StageModel { cpu_estimate_factor: 0.01, ..StageModel::new_consumer("window", &[0], 1, 7.0) },
    ])
}

/// A final aggregate reads 1.4 GB of commits for 135,000 rows, and uses 11.9 CPU s.
fn model_final_fan_in() -> QueryModel {
    let scan = StageModel::new_scan(1000, 30.0 * GB, 500.0).with_output(135e3, 1.4 * GB);
    QueryModel::new([
        StageModel { output_estimate_factor: 0.01, ..scan },
        StageModel { cpu_estimate_factor: 0.01, ..StageModel::new_consumer("aggregate", &[0], 1, 11.9) },
    ])
}

/// 81 million rows pass through relays to 2,000 tasks of under 50 ms, to be joined with 647.
fn model_overestimated_join() -> QueryModel {
    let large_input = StageModel::new_scan(1000, 30.0 * GB, 400.0).with_output(81e6, GB);
    let small_input = StageModel::new_scan(60, 2.0 * GB, 20.0).with_output(647.0, 20e3);
    let join = StageModel::new_consumer("join", &[0, 1], 2000, 40.0);
    QueryModel::new([
        StageModel { output_estimate_factor: 70.0, ..large_input },
        StageModel { output_estimate_factor: 1e5, ..small_input },
        StageModel { is_elastic: false, cpu_estimate_factor: 70.0, ..join },
    ])
}

/// An equi-join of all trades and quotes in arrival order exchanges 142 GB in two levels.
fn model_large_join() -> QueryModel {
    QueryModel::new([
        StageModel::new_scan(1500, 95.0 * GB, 1700.0).with_output(6e9, 66.0 * GB),
        StageModel::new_scan(150, 6.0 * GB, 100.0).with_output(353e6, 5.0 * GB),
        StageModel::new_consumer("join", &[0, 1], 1500, 1100.0),
    ])
}

/// Scan tasks of 0.4 s, and relays of 0.1 s. The last tenth of such a stage takes a median of 1.2 to 1.4 s.
fn model_short_tasks() -> QueryModel {
    QueryModel::new([
        StageModel::new_scan(450, 6.0 * GB, 90.0).with_output(100e6, GB),
        StageModel { is_elastic: false, ..StageModel::new_consumer("aggregate", &[0], 450, 45.0) },
    ])
}

/// Three ASOF joins in sequence, each of which scans the quotes.
fn model_join_chain() -> QueryModel {
    let join = StageModel { division: Division::Repeats, ..StageModel::new_scan(150, 12.0 * GB, 90.0) };
    let read_stage = |stage_index| StageModel { input_indices: vec![stage_index], ..join.clone() };
    QueryModel::new([
        join.clone().with_output(1e6, 0.02 * GB),
        read_stage(0).with_output(1e6, 0.02 * GB),
        read_stage(1),
    ])
}

/// A scan or a join of sorted files, and an aggregate by symbol.
fn model_aggregate(task_count: u32, scanned_bytes: f64, cpu_seconds: f64, division: Division) -> QueryModel {
    let row_count = 500.0 * f64::from(task_count);
    let scan = StageModel::new_scan(task_count, scanned_bytes, cpu_seconds).with_output(row_count, 16.0 * row_count);
    QueryModel::new([StageModel { division, ..scan }])
}

/// 11.6 billion rows, each with 660 ns of CPU time and 7.1 exchanged bytes. The final stage has 1,400 tasks.
fn model_large_shuffle() -> QueryModel {
    let distinct = StageModel::new_consumer("distinct", &[0], 1400, 4700.0);
    QueryModel::new([
        StageModel::new_scan(2000, 46.0 * GB, 2450.0).with_output(11.6e9, 82.0 * GB),
        StageModel { cpu_estimate_factor: 0.44, ..distinct },
    ])
}

/// A distinct count of 11.5 billion texts. It was measured in one wave, and with a `max_running_task_count` of 480.
fn model_text_count() -> QueryModel {
    QueryModel::new([
        StageModel::new_scan(960, 55.0 * GB, 3000.0).with_output(11.5e9, 68.0 * GB),
        StageModel { is_elastic: false, ..StageModel::new_consumer("distinct", &[0], 960, 3000.0) },
    ])
}

/// The rows of [`model_large_shuffle`], with 5.8 million in each task.
fn model_shuffle_in_waves(task_count: u32) -> QueryModel {
    let factor = f64::from(task_count) / 2000.0;
    QueryModel::new([
        StageModel::new_scan(task_count, factor * 46.0 * GB, factor * 2450.0)
            .with_output(factor * 11.6e9, factor * 82.0 * GB),
        StageModel::new_consumer("distinct", &[0], task_count * 7 / 10, factor * 4700.0),
    ])
}

/// 1,000 workers with 2,000 rows each.
fn create_tiny_scan() -> StageModel {
    StageModel::new_scan(1000, 20e6, 8.0)
}

/// Without any fault, it made 522 and 709 replacements, in 2,530 and 2,725 invocations.
fn model_tiny_shuffle() -> QueryModel {
    let distinct = StageModel { is_elastic: false, ..StageModel::new_consumer("distinct", &[0], 1000, 5.0) };
    let stages = [create_tiny_scan().with_output(2e6, 14e6), distinct];
    QueryModel { exchange_level_count: Some(2), ..QueryModel::new(stages) }
}

/// Four look-ups a second, and joins with `--workers 48` that take 2.1 s alone, under a limit of 24 workers.
fn create_traffic(heavy_analyst_count: u32) -> Traffic {
    let heavy_query = QueryModel {
        cost_model: CostModel { max_task_count: 48, ..CostModel::DEFAULT },
        ..QueryModel::new([
            StageModel::new_scan(48, 0.2 * GB, 5.0).with_output(24e6, 0.15 * GB),
            StageModel::new_consumer("join", &[0], 48, 3.0),
        ])
    };
    Traffic { duration_seconds: 20.0, arrival_count: 80, heavy_query, heavy_analyst_count, account_concurrency: 24 }
}
