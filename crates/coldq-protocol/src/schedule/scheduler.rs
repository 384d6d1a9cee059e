//! Schedules the stages of one phase, in the order of the graph.

use itertools::Itertools;

use super::observations::Observations;
use super::partition_ranges::{PartitionRange, balance_partitions, divide_by_weight, divide_evenly};
use super::sizing::{Source, StageSize};
use super::slices::merge_slices;
use super::timing::{
    MAX_NARROW_TASK_COUNT, MIN_RESIDENT_COUNT, are_sizes_known, count_staying_workers, is_launch_early,
};
use super::{InputRead, ScheduledInput, ScheduledOutput, ScheduledStage, StageKind};
use crate::cost::MAX_FAN_IN;
use crate::{Distribution, SizeCondition, Stage, StageGraph, StageInput};

/// A function's time limit. It also keeps a wild estimate convertible to a duration.
const MAX_TASK_SECONDS: f64 = 900.0;

/// Returns the stages of the phase that follows `earlier_stages`, or `None` if more commits must be observed first. That
/// is never so for the first phase, nor once all earlier stages are committed. The graph must be valid.
pub fn schedule_phase(
    graph: &StageGraph,
    earlier_stages: &[&ScheduledStage],
    observations: &Observations,
) -> Option<Vec<ScheduledStage>> {
    Scheduler {
        graph,
        earlier_stages,
        observations,
        defers_stages: true,
        stages: Vec::new(),
        resident_count: MIN_RESIDENT_COUNT,
    }
    .schedule_stages()
}

/// Returns all stages as one phase: what the query runs if every estimate is right.
pub fn schedule_from_estimates(graph: &StageGraph) -> Vec<ScheduledStage> {
    let observations = &Observations::default();
    let scheduler = Scheduler {
        graph,
        earlier_stages: &[],
        observations,
        defers_stages: false,
        stages: Vec::new(),
        resident_count: MIN_RESIDENT_COUNT,
    };
    scheduler.schedule_stages().unwrap_or_default()
}

struct Scheduler<'a> {
    graph: &'a StageGraph,
    earlier_stages: &'a [&'a ScheduledStage],
    observations: &'a Observations,
    defers_stages: bool,
    /// Of this phase.
    stages: Vec<ScheduledStage>,
    /// The workers that should stay for the stages that were deferred so far.
    resident_count: u32,
}

impl<'a> Scheduler<'a> {
    fn list_stages(&self) -> impl Iterator<Item = (u32, &ScheduledStage)> {
        (0..).zip(self.earlier_stages.iter().copied().chain(&self.stages))
    }

    fn find_stage(&self, graph_index: u32) -> Option<(u32, &ScheduledStage)> {
        self.list_stages().find(|(_, stage)| stage.kind == StageKind::Program { graph_index })
    }

    fn schedule_stages(mut self) -> Option<Vec<ScheduledStage>> {
        let mut deferred_stages = Vec::new();
        for (graph_index, stage) in (0..).zip(&self.graph.stages) {
            if self.find_stage(graph_index).is_none() {
                match self.schedule_stage(graph_index) {
                    Some(scheduled) => self.stages.push(scheduled),
                    None => deferred_stages.push(stage),
                }
            }
        }
        // An aligned consumer is as wide as its producer, whatever its other inputs turn out to be.
        for input in deferred_stages.iter().flat_map(|stage| stage.list_inputs(Distribution::Aligned)) {
            if let Some(source) = self.find_source(input).filter(|source| !source.is_complete()) {
                self.keep_workers(&source, source.producer_count);
            }
        }
        if self.stages.is_empty() && !self.should_release_workers() {
            return None;
        }
        merge_slices(self.graph, &mut self.stages, self.earlier_stages.len() as u32, &deferred_stages);
        if !deferred_stages.is_empty() {
            self.stages.push(self.create_decision(&deferred_stages));
        } else if self.stages.last()?.task_count > 1 {
            let inputs = self.list_stages().last().map(watch_stage).into_iter().collect();
            self.stages.push(ScheduledStage::new(StageKind::Manifest, 1, inputs));
        }
        Some(self.stages)
    }

    fn keep_workers(&mut self, source: &Source<'_>, consumer_count: u32) {
        self.resident_count = self.resident_count.max(count_staying_workers(source, consumer_count, self.observations));
    }

    /// Returns true if a phase without tasks is worth committing, because most workers wait for its decision in vain. One
    /// such phase never follows another. In a narrow query it would save less than it delays the real decision.
    fn should_release_workers(&self) -> bool {
        let [.., previous, decision] = self.earlier_stages else { return false };
        !previous.is_decision()
            && self.earlier_stages.iter().any(|stage| stage.task_count > MAX_NARROW_TASK_COUNT)
            && matches!(decision.kind, StageKind::Decision { resident_count, .. } if resident_count >= 2 * self.resident_count)
    }

    fn create_decision(&self, deferred_stages: &[&Stage]) -> ScheduledStage {
        let graph_indices = deferred_stages.iter().flat_map(|stage| {
            let producer_indices = stage.inputs.iter().map(|input| input.stage_index);
            producer_indices.chain(stage.conditions.iter().map(|condition| condition.stage_index))
        });
        let measured_stage_indices =
            graph_indices.filter_map(|index| Some(self.find_stage(index)?.0)).unique().collect();
        let inputs = self.list_stages().filter(|(_, stage)| !stage.outputs.is_empty()).map(watch_stage).collect();
        ScheduledStage::new(
            StageKind::Decision { measured_stage_indices, resident_count: self.resident_count },
            1,
            inputs,
        )
    }

    /// Appends the relays of a stage and returns the stage, or returns `None` if it is left to a later phase.
    fn schedule_stage(&mut self, graph_index: u32) -> Option<ScheduledStage> {
        let (stage, kind) = (self.graph.get_stage(graph_index), StageKind::Program { graph_index });
        // The result stage ends the query, so no stage may follow it.
        if self.graph.is_result_stage(&kind) && (0..graph_index).any(|index| self.find_stage(index).is_none()) {
            return None;
        }
        let mut verdicts = stage.conditions.iter().map(|&condition| self.evaluate_condition(condition));
        if !verdicts.find(|&verdict| verdict != Some(true)).unwrap_or(Some(true))? {
            return Some(ScheduledStage {
                outputs: create_outputs(stage, 0.0),
                ..ScheduledStage::new(kind, 0, Vec::new())
            });
        }
        let sources: Vec<Source<'a>> =
            stage.inputs.iter().map(|input| self.find_source(input)).collect::<Option<_>>()?;
        let size = StageSize::predict(stage, &sources);
        let ranges = self.choose_ranges(stage, &sources, &size);
        let get_input_ranges = |source: &Source<'_>| match stage.is_elastic {
            true => ranges.clone(),
            false => create_equal_ranges(source.output.partition_count, stage.task_count),
        };
        let choose_levels = |source: &Source<'_>| match self.find_connected_input(stage, source.input) {
            Some(_) => Vec::new(),
            None => source.choose_relay_levels(self.graph, &get_input_ranges(source)),
        };
        let levels = sources.iter().map(choose_levels).collect_vec();
        let task_count: u32 = ranges.iter().map(|range| range.task_count).sum();
        let relay_task_count = levels.iter().flatten().map(|level| level.reader_count).max();
        if self.defers_stages && self.should_defer(stage, &sources, &size, task_count, relay_task_count) {
            let (source, _) = self.find_last_source(&sources)?;
            self.keep_workers(source, task_count.max(relay_task_count.unwrap_or(0)));
            return None;
        }
        let range_indices = (0..).zip(&ranges).flat_map(|(index, range)| vec![index; range.task_count as usize]);
        let mut scheduled = ScheduledStage {
            range_ends: ranges.iter().map(|range| range.partitions.end).filter(|_| stage.is_elastic).collect(),
            range_indices: range_indices.collect(),
            outputs: create_outputs(stage, size.output_factor),
            is_splittable: stage.is_splittable,
            estimated_task_seconds: (size.work_seconds / f64::from(task_count)).min(MAX_TASK_SECONDS),
            ..ScheduledStage::new(kind, task_count, Vec::new())
        };
        for (source, levels) in sources.iter().zip(levels) {
            let input = match source.input.distribution {
                _ if let Some(input) = self.find_connected_input(stage, source.input) => input.clone(),
                Distribution::Partitioned => source.connect_partitions(
                    &get_input_ranges(source),
                    &levels,
                    &mut self.stages,
                    self.earlier_stages.len() as u32,
                ),
                _ => self.connect_whole_outputs(source, &scheduled),
            };
            scheduled.inputs.push(input);
        }
        remove_unneeded_tasks(&mut scheduled, &sources);
        Some(scheduled)
    }

    /// Returns the reads of an earlier stage whose tasks get the same partitions of `input`. Its relays serve both.
    fn find_connected_input(&self, stage: &Stage, input: &StageInput) -> Option<&ScheduledInput> {
        if stage.is_elastic || input.distribution != Distribution::Partitioned {
            return None;
        }
        (0..).zip(&self.graph.stages).find_map(|(graph_index, other)| {
            let input_index = other.inputs.iter().position(|other_input| other_input == input)?;
            let (_, scheduled) = self.find_stage(graph_index)?;
            let has_same_tasks = !other.is_elastic && [other.task_count, scheduled.task_count] == [stage.task_count; 2];
            has_same_tasks.then(|| &scheduled.inputs[input_index])
        })
    }

    /// Returns `None` until the commits prove the answer.
    fn evaluate_condition(&self, condition: SizeCondition) -> Option<bool> {
        let input = StageInput::new(condition.stage_index, condition.output_index, Distribution::Broadcast);
        let source = self.find_source(&input)?;
        let size = if self.defers_stages { source.observed.size } else { source.estimated_size };
        let is_within = size.byte_count <= condition.max_bytes;
        (source.is_complete() || !is_within || !self.defers_stages).then_some(is_within == condition.is_within)
    }

    /// Returns `None` if the producer is not scheduled.
    fn find_source<'b>(&self, input: &'b StageInput) -> Option<Source<'b>>
    where
        'a: 'b,
    {
        let (stage_index, producer) = self.find_stage(input.stage_index)?;
        let output = &producer.outputs[input.output_index as usize];
        Some(Source {
            input,
            output: self.graph.get_output(input),
            stage_index,
            producer_count: producer.task_count,
            commit_count: self.observations.count_commits(stage_index),
            partitions_per_slice: output.partitions_per_slice,
            estimated_size: output.estimated_size,
            observed: self.observations.get_output(stage_index, input.output_index),
        })
    }

    /// Returns at least one range. If no input is partitioned, only their count matters.
    fn choose_ranges(&self, stage: &Stage, sources: &[Source<'_>], size: &StageSize) -> Vec<PartitionRange> {
        let partitioned_input = stage.list_inputs(Distribution::Partitioned).next();
        let partition_count = partitioned_input.map_or(0, |input| self.graph.get_output(input).partition_count);
        let create_equal_ranges = |count| create_equal_ranges(partition_count, count);
        if !stage.is_elastic {
            return create_equal_ranges(stage.task_count);
        }
        if let Some(input) = stage.list_inputs(Distribution::Aligned).next() {
            let ends = self.find_stage(input.stage_index).map_or(&[][..], |(_, stage)| &stage.range_ends);
            let ranges = std::iter::once(&0)
                .chain(ends)
                .tuple_windows()
                .map(|(&start, &end)| PartitionRange { partitions: start..end, task_count: 1 });
            return if ends.is_empty() { create_equal_ranges(1) } else { ranges.collect() };
        }
        if self.earlier_stages.is_empty() {
            return create_equal_ranges(stage.task_count);
        }
        let task_count = size.choose_task_count(self.graph.cost_model);
        if partition_count > 0 {
            return balance_partitions(sources, partition_count, task_count);
        }
        let divided_sources = sources.iter().filter(|source| source.is_divided_among_tasks());
        let producer_count = divided_sources.map(|source| source.producer_count).fold(1, u32::max);
        create_equal_ranges(task_count.clamp(producer_count.div_ceil(MAX_FAN_IN), producer_count))
    }

    fn should_defer(
        &self,
        stage: &Stage,
        sources: &[Source<'_>],
        size: &StageSize,
        task_count: u32,
        relay_task_count: Option<u32>,
    ) -> bool {
        if sources.iter().any(|source| source.input.is_required && !source.is_complete()) && task_count > 1 {
            return true;
        }
        let is_aligned = stage.list_inputs(Distribution::Aligned).next().is_some();
        let task_count = task_count.max(relay_task_count.unwrap_or(0));
        let depends_on_sizes =
            stage.is_elastic && !is_aligned || relay_task_count.is_some() && self.graph.exchange_level_count.is_none();
        if depends_on_sizes && !are_sizes_known(sources, size, stage.task_count, task_count, self.observations) {
            return true;
        }
        let wait_seconds = self.find_last_source(sources).map_or(0.0, |(_, seconds)| seconds);
        is_launch_early(self.graph.cost_model, task_count, wait_seconds)
    }

    /// Returns the source that will be nearly committed last, and the time until then.
    fn find_last_source<'b>(&self, sources: &'b [Source<'b>]) -> Option<(&'b Source<'b>, f64)> {
        let stages = self.list_stages().map(|(_, stage)| stage);
        let remaining_seconds = self.observations.predict_remaining_seconds(self.graph.cost_model, stages);
        let waits = sources
            .iter()
            .filter(|source| !source.is_complete())
            .map(|source| (source, remaining_seconds[source.stage_index as usize]));
        waits.max_by(|left, right| left.1.total_cmp(&right.1).then(left.0.producer_count.cmp(&right.0.producer_count)))
    }

    /// Connects an input that is not partitioned.
    fn connect_whole_outputs(&self, source: &Source<'_>, consumer: &ScheduledStage) -> ScheduledInput {
        let partitions = 0..source.output.partition_count;
        let groups = match (source.input.distribution, self.find_stage(source.input.stage_index)) {
            (Distribution::Aligned, Some((_, producer))) => {
                let indices = (0..producer.task_count).map(|index| producer.get_range_index(index)).collect_vec();
                let count_before = |range_index: u32| indices.partition_point(|&index| index < range_index) as u32;
                consumer.range_indices.iter().map(|&index| count_before(index)..count_before(index + 1)).collect()
            }
            (Distribution::Unpartitioned, _) => {
                divide_by_weight(&source.predict_producer_rows(&partitions), consumer.task_count)
            }
            _ => divide_evenly(0..source.producer_count, 1).collect(),
        };
        let reads = groups.into_iter().map(|producers| InputRead { producers, partitions: partitions.clone() });
        ScheduledInput::new(source.stage_index, source.input.output_index, reads.collect())
    }
}

fn create_equal_ranges(partition_count: u32, range_count: u32) -> Vec<PartitionRange> {
    divide_evenly(0..partition_count, range_count)
        .map(|partitions| PartitionRange { partitions, task_count: 1 })
        .collect()
}

fn create_outputs(stage: &Stage, size_factor: f64) -> Vec<ScheduledOutput> {
    let outputs = stage.outputs.iter();
    outputs
        .map(|output| ScheduledOutput::new(output.partition_count, output.estimated_size.scale_by(size_factor)))
        .collect()
}

/// Returns the input of a single task that waits for every commit of a stage.
fn watch_stage((stage_index, stage): (u32, &ScheduledStage)) -> ScheduledInput {
    ScheduledInput::new(stage_index, 0, vec![InputRead { producers: 0..stage.task_count, partitions: 0..1 }])
}

/// Removes the tasks for which a required input has no row. The first task stays: it reads the statistics of producers
/// without rows.
fn remove_unneeded_tasks(stage: &mut ScheduledStage, sources: &[Source<'_>]) {
    let has_rows = |task_index: u32, source: &Source<'_>, input: &ScheduledInput| match source.input.distribution {
        Distribution::Partitioned => {
            let mut partitions = input.get_read(task_index).partitions.clone();
            let slice_row_counts = &source.observed.slice_row_counts;
            partitions.any(|index| slice_row_counts.get((index / source.partitions_per_slice) as usize) > Some(&0))
        }
        _ => input.list_producers(task_index).any(|index| source.observed.producers[&index].row_count > 0),
    };
    let required_inputs =
        sources.iter().zip(&stage.inputs).filter(|(source, _)| source.input.is_required && source.is_complete());
    let is_needed =
        |&index: &u32| index == 0 || required_inputs.clone().all(|(source, input)| has_rows(index, source, input));
    let task_indices = (0..stage.task_count).filter(is_needed).collect_vec();
    for input in stage.inputs.iter_mut().filter(|input| input.reads.len() > 1) {
        input.reads = task_indices.iter().map(|&index| input.get_read(index).clone()).collect();
    }
    stage.range_indices = task_indices.iter().map(|&index| stage.get_range_index(index)).collect();
    stage.task_count = task_indices.len() as u32;
    if stage.range_indices.iter().copied().eq(0..stage.task_count) {
        stage.range_indices.clear();
    }
}
