//! The scheduler's choices for one exchange, followed row by row.

use std::sync::Arc;

use arrow::datatypes::Schema;
use bytes::Bytes;
use coldq_protocol::schedule::{
    Observations, OutputSummary, ScheduledStage, StageKind, schedule_from_estimates, schedule_phase,
};
use coldq_protocol::{DataSize, Distribution, SizeCondition, Stage, StageGraph, StageInput, StageOutput};
use itertools::{Itertools, iproduct};

/// A producer, a partition and a row count.
type Rows = (u32, u32, u64);

const ROW_BYTES: u64 = 10;

fn create_graph(producer_count: u32, consumer_count: u32, partition_count: u32) -> StageGraph {
    let create_outputs = |partition_count| {
        let (schema, estimated_size) = (Arc::new(Schema::empty()), DataSize { row_count: 1000, byte_count: 10_000 });
        vec![StageOutput { schema, partition_count, estimated_size, relay_program: Some(Bytes::new()) }]
    };
    let producer = Stage { task_count: producer_count, outputs: create_outputs(partition_count), ..Stage::default() };
    let consumer = Stage {
        task_count: consumer_count,
        is_elastic: partition_count > consumer_count,
        inputs: vec![StageInput::new(0, 0, Distribution::Partitioned)],
        outputs: create_outputs(1),
        ..Stage::default()
    };
    StageGraph { stages: vec![producer, consumer], ..StageGraph::default() }
}

/// Returns the rows of each producer. `count_rows` takes a producer and a partition.
fn create_rows(graph: &StageGraph, count_rows: impl Fn(u32, u32) -> u64) -> Vec<Vec<Rows>> {
    let list_rows = |producer| {
        let rows = (0..graph.stages[0].outputs[0].partition_count)
            .map(|partition| (producer, partition, count_rows(producer, partition)));
        rows.filter(|rows| rows.2 > 0).collect()
    };
    (0..graph.stages[0].task_count).map(list_rows).collect()
}

/// Returns the stages of all phases, and the number of commits after which the last was decided.
fn decide_stages(graph: &StageGraph, rows: &[Vec<Rows>]) -> (Vec<ScheduledStage>, u32) {
    let mut observations = Observations::default();
    let mut stages = schedule_phase(graph, &[], &observations).unwrap();
    let output = stages[0].outputs[0].clone();
    for (task_index, rows) in (0..).zip(rows) {
        let mut slice_sizes = vec![DataSize::default(); output.slice_count as usize];
        for &(_, partition, row_count) in rows {
            let size = &mut slice_sizes[output.find_slice(task_index, partition).unwrap() as usize];
            (size.row_count, size.byte_count) = (size.row_count + row_count, size.byte_count + row_count * ROW_BYTES);
        }
        let largest_partition = rows.iter().map(|rows| (rows.1, rows.2)).max_by_key(|pair| pair.1).unwrap_or_default();
        observations.record_commit(0, task_index, &[OutputSummary { slice_sizes, largest_partition }]);
        if let Some(phase) = schedule_phase(graph, &stages.iter().collect_vec(), &observations) {
            stages.extend(phase);
        }
        if !stages.last().unwrap().is_decision() {
            return (stages, task_index + 1);
        }
    }
    panic!("all commits together did not allow a decision");
}

/// Returns the rows of each consumer, after checking that each row arrives once.
fn deliver_rows(stages: &[ScheduledStage], rows: &[Vec<Rows>]) -> Vec<Vec<Rows>> {
    let mut task_rows = rows.to_vec();
    for stage in stages.iter().skip(1).filter(|stage| !stage.outputs.is_empty()) {
        let input = &stage.inputs[0];
        let output = &stages[input.stage_index as usize].outputs[0];
        let read_rows = |task_index| {
            let slices = &output.locate_slices(input.get_read(task_index));
            let read_producer = |index: u32| {
                task_rows[index as usize]
                    .iter()
                    .copied()
                    .filter(move |rows| slices.contains(&output.find_slice(index, rows.1).unwrap()))
            };
            input.list_producers(task_index).flat_map(read_producer).collect()
        };
        task_rows = (0..stage.task_count).map(read_rows).collect();
    }
    assert!(task_rows.iter().flatten().sorted_unstable().eq(rows.iter().flatten()));
    task_rows
}

/// Also returns false if the partitions do not ascend with the task index.
fn has_each_partition_in_one_task(task_rows: &[Vec<Rows>]) -> bool {
    task_rows
        .iter()
        .flat_map(|rows| rows.iter().map(|rows| rows.1).sorted_unstable().dedup())
        .is_sorted_by(|left, right| left < right)
}

/// Returns the largest task's share of all rows.
fn compute_max_share(task_rows: &[Vec<Rows>]) -> f64 {
    let row_counts = task_rows.iter().map(|rows| rows.iter().map(|rows| rows.2).sum::<u64>());
    row_counts.clone().max().unwrap() as f64 / row_counts.sum::<u64>() as f64
}

fn find_consumer(stages: &[ScheduledStage]) -> &ScheduledStage {
    stages.iter().find(|stage| stage.kind == StageKind::Program { graph_index: 1 }).unwrap()
}

fn count_relays(stages: &[ScheduledStage]) -> usize {
    stages.iter().filter(|stage| matches!(stage.kind, StageKind::Relay { .. })).count()
}

#[test]
fn every_row_reaches_its_consumer_exactly_once() {
    let task_counts = [1, 2, 3, 5, 7, 8, 10, 17, 26, 28, 64, 65, 101];
    for (producer_count, consumer_count, level_count) in iproduct!(task_counts, task_counts, 1..=3) {
        let graph = StageGraph {
            exchange_level_count: Some(level_count),
            ..create_graph(producer_count, consumer_count, consumer_count)
        };
        let stages = schedule_from_estimates(&graph);
        let description = format!("{producer_count} x {consumer_count} in {level_count} levels");
        assert!(
            producer_count * consumer_count == 1 || count_relays(&stages) + 1 == level_count as usize,
            "{description}"
        );
        assert!(stages.iter().all(|stage| stage.task_count <= producer_count.max(consumer_count)), "{description}");
        for (consumer_index, rows) in (0..).zip(deliver_rows(&stages, &create_rows(&graph, |_, _| 1))) {
            assert!(rows.iter().all(|rows| rows.1 == consumer_index), "{description}");
        }
    }
}

#[test]
fn width_and_levels_follow_the_committed_size() {
    let mut graph = create_graph(100, 2, 4096);
    graph.cost_model.max_task_count = 600;
    for (row_count, task_counts, relay_count, commit_count) in
        [(0, 1..=1, 0, 100), (20, 4..=16, 0, 90), (1000, 33..=64, 0, 50), (100_000, 500..=600, 1, 50)]
    {
        let rows = create_rows(&graph, |_, _| row_count);
        let (stages, actual_commit_count) = decide_stages(&graph, &rows);
        let task_rows = deliver_rows(&stages, &rows);
        assert!(task_counts.contains(&task_rows.len()), "row_count={row_count}, task_count={}", task_rows.len());
        assert_eq!((count_relays(&stages), actual_commit_count), (relay_count, commit_count), "row_count={row_count}");
        assert!(has_each_partition_in_one_task(&task_rows) && stages.iter().all(|stage| stage.task_count <= 600));
    }
}

#[test]
fn frequent_key_gets_several_tasks_only_if_its_input_is_divisible() {
    for (row_count, is_divisible) in iproduct!([1000, 30_000], [false, true]) {
        let mut graph = create_graph(100, 2, 4096);
        graph.stages[1].inputs[0].is_divisible = is_divisible;
        let rows = create_rows(&graph, |_, partition| row_count * if partition == 777 { 1024 } else { 1 });
        let task_rows = deliver_rows(&decide_stages(&graph, &rows).0, &rows);
        let max_share = compute_max_share(&task_rows);
        assert_eq!(
            (has_each_partition_in_one_task(&task_rows), max_share < 0.06),
            (!is_divisible, is_divisible),
            "row_count={row_count}, max_share={max_share}"
        );
    }
}

#[test]
fn task_without_required_rows_is_not_run_and_empty_slices_are_not_read() {
    let mut graph = create_graph(100, 900, 900);
    graph.stages[1].inputs[0].is_required = true;
    let rows = create_rows(&graph, |producer, partition| u64::from(producer >= 90 && partition == 9 * producer));
    let (stages, commit_count) = decide_stages(&graph, &rows);
    assert_eq!((deliver_rows(&stages, &rows).len(), commit_count), (11, 100));
    for (task_index, producer) in (1..).zip(90..100) {
        assert_eq!(find_consumer(&stages).get_range_index(task_index), 9 * producer);
        assert_eq!(find_consumer(&stages).inputs[0].list_producers(task_index).collect_vec(), [producer]);
    }
}

#[test]
fn condition_is_decided_as_soon_as_the_commits_prove_it() {
    for (max_row_count, expected_task_count, expected_commit_count) in [(10, 4, 10), (9, 0, 10), (2, 0, 3)] {
        let mut graph = create_graph(10, 4, 4);
        graph
            .stages
            .push(Stage { inputs: vec![StageInput::new(1, 0, Distribution::Broadcast)], ..graph.stages[1].clone() });
        let max_bytes = max_row_count * ROW_BYTES;
        graph.stages[1].conditions =
            vec![SizeCondition { stage_index: 0, output_index: 0, max_bytes, is_within: true }];
        let (stages, commit_count) =
            decide_stages(&graph, &create_rows(&graph, |_, partition| u64::from(partition == 0)));
        assert_eq!((find_consumer(&stages).task_count, commit_count), (expected_task_count, expected_commit_count));
    }
}

#[test]
fn narrow_stage_waits_for_more_commits_if_they_are_empty_or_contradict_the_estimate() {
    for (estimated_task_count, empty_count, expected_commit_count) in [(2, 0, 50), (64, 0, 90), (2, 20, 100)] {
        let graph = create_graph(100, estimated_task_count, 4096);
        let rows = create_rows(&graph, |producer, partition| u64::from(producer >= empty_count && partition < 10));
        let (stages, commit_count) = decide_stages(&graph, &rows);
        assert_eq!((deliver_rows(&stages, &rows).len(), commit_count), (1, expected_commit_count));
    }
}

#[test]
fn relay_writes_one_slice_for_each_consumer() {
    let mut graph = create_graph(100, 2, 4096);
    graph.cost_model.max_task_count = 600;
    let (stages, _) = decide_stages(&graph, &create_rows(&graph, |_, _| 100_000));
    let (consumer, input) = (find_consumer(&stages), &find_consumer(&stages).inputs[0]);
    let output = &stages[input.stage_index as usize].outputs[0];
    assert_eq!(count_relays(&stages), 1);
    assert!((0..consumer.task_count).all(|task_index| output.locate_slices(input.get_read(task_index)).len() == 1));
}

#[test]
fn stages_that_read_the_same_partitions_share_a_relay() {
    for (task_count, relay_count) in [(100, 1), (50, 2)] {
        let mut graph = StageGraph { exchange_level_count: Some(2), ..create_graph(100, 100, 100) };
        graph.stages.push(Stage { task_count, ..graph.stages[1].clone() });
        assert_eq!(count_relays(&schedule_from_estimates(&graph)), relay_count);
    }
}

#[test]
fn clustered_key_ranges_need_no_relay() {
    let mut graph = create_graph(500, 1000, 2000);
    (graph.stages[1].inputs[0].has_key_ranges, graph.cost_model.max_task_count) = (true, 1000);
    graph.stages[1].inputs[0].is_required = true;
    let rows = create_rows(&graph, |producer, partition| if partition / 4 == producer { 10_000_000 } else { 0 });
    let (stages, _) = decide_stages(&graph, &rows);
    assert_eq!((deliver_rows(&stages, &rows).len(), count_relays(&stages)), (1000, 0));
}
