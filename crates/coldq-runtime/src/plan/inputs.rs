//! Which commits a task reads, and which tasks read a commit.

use std::ops::Range;

use coldq_protocol::cost::MAX_WORKER_COUNT;
use coldq_protocol::schedule::{MAX_NARROW_TASK_COUNT, ScheduledInput, StageKind};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{Phase, Plan, StagePlan, TaskId};

/// The commits of one stage that a worker had seen at `created_unix_ms`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CommitList {
    pub stage_index: u32,
    /// For each task, the size of its commit, which locates its slices.
    pub sizes: Vec<Option<u64>>,
    pub created_unix_ms: u64,
}

impl CommitList {
    pub fn count_missing_commits(&self) -> u32 {
        self.sizes.iter().filter(|size| size.is_none()).count() as u32
    }
}

impl StagePlan {
    /// With at most this many producers missing, a task polls each with a GET. Twelve cost as much as one LIST.
    pub fn get_max_probed_count(&self) -> usize {
        match self.task_count {
            ..=16 => 12,
            17..=128 => 6,
            _ => 3,
        }
    }

    /// Returns true if the stage has more tasks than any wave. No list then holds all its commits, and a census reads
    /// only a sample of them.
    pub fn exceeds_any_wave(&self) -> bool {
        self.task_count > MAX_WORKER_COUNT
    }
}

/// The slices that one input of one task reads.
#[derive(Debug, Clone)]
pub struct InputSource {
    pub consumer: TaskId,
    pub input_index: u32,
    pub stage_index: u32,
    pub output_index: u32,
    /// In ascending order.
    pub producers: Vec<u32>,
    pub slices: Range<u32>,
}

impl InputSource {
    pub fn get_producer(&self, task_index: u32) -> TaskId {
        TaskId { stage_index: self.stage_index, task_index }
    }
}

impl Plan {
    /// Returns true if the tasks of `reader` find the producers of `input` in a published [`CommitList`].
    pub fn reads_commit_list(&self, reader: &StagePlan, input: &ScheduledInput) -> bool {
        reader.task_count > MAX_NARROW_TASK_COUNT
            && input.get_read(0).producers.len() > reader.get_max_probed_count()
            && !self.get_stage(input.stage_index).exceeds_any_wave()
    }

    pub fn list_inputs(&self, consumer: TaskId) -> Vec<InputSource> {
        let inputs = (0..).zip(&self.get_stage(consumer.stage_index).inputs).map(|(input_index, input)| {
            let (stage_index, output_index) = (input.stage_index, input.output_index);
            let output = &self.get_stage(stage_index).outputs[output_index as usize];
            let producers = input.list_producers(consumer.task_index).collect();
            let slices = output.locate_slices(input.get_read(consumer.task_index));
            InputSource { consumer, input_index, stage_index, output_index, producers, slices }
        });
        inputs.collect()
    }

    /// Returns the stages whose lists `phase` is the first to read, unless it has them complete.
    pub fn list_published_stages<'a>(&'a self, phase: &'a Phase) -> impl Iterator<Item = u32> + 'a {
        let reads = self.list_stages().flat_map(|(reader_index, reader)| {
            let inputs = reader.inputs.iter().filter(|input| self.reads_commit_list(reader, input));
            inputs.map(move |input| (reader_index, input.stage_index))
        });
        let reader_indices = phase.first_stage_index..phase.get_last_task().stage_index;
        reads.unique_by(|read| read.1).filter_map(move |(reader_index, stage_index)| {
            let is_complete = |list: &CommitList| list.stage_index == stage_index && list.count_missing_commits() == 0;
            (reader_indices.contains(&reader_index) && !phase.commit_lists.iter().any(is_complete))
                .then_some(stage_index)
        })
    }

    /// Returns the index of a worker that reads `source` among all readers of its first producer, and their count.
    pub fn rank_reader(&self, source: &InputSource, worker_index: u32) -> (u32, u32) {
        if self.phases.list_phases().any(|phase| phase.is_last_task_raced && phase.get_last_task() == source.consumer) {
            let is_coordinator = worker_index < self.count_coordinators();
            let reader_count = if is_coordinator { self.count_coordinators() } else { self.count_workers() };
            return (worker_index % reader_count, reader_count);
        }
        let stage = self.get_stage(source.consumer.stage_index);
        let (input, producer_index) = (&stage.inputs[source.input_index as usize], source.producers.first());
        let readers = (0..stage.task_count)
            .filter(|&index| producer_index.is_none_or(|&producer| input.reads_producer(index, producer)));
        (readers.clone().filter(|&index| index < source.consumer.task_index).count() as u32, readers.count() as u32)
    }

    /// Returns the output that carries the statistics of a stage's tasks: one that a stage without a condition reads,
    /// if there is one.
    pub fn choose_report_output(&self, stage_index: u32) -> u32 {
        let StageKind::Program { graph_index } = self.get_stage(stage_index).kind else { return 0 };
        let inputs = self.graph.stages.iter().flat_map(|stage| stage.inputs.iter().map(move |input| (stage, input)));
        let inputs = inputs.filter(|(_, input)| input.stage_index == graph_index);
        inputs.min_by_key(|(stage, _)| !stage.conditions.is_empty()).map_or(0, |(_, input)| input.output_index)
    }

    /// Returns the one task, and its input, that passes on the statistics in a slice, so that the final task counts them
    /// once. It belongs to the first stage that reads the slice, so later phases do not change it.
    pub fn find_report_reader(&self, producer: TaskId, output_index: u32, slice_index: u32) -> Option<(TaskId, u32)> {
        let output = &self.get_stage(producer.stage_index).outputs[output_index as usize];
        self.list_stages().filter(|(_, stage)| !stage.is_decision()).find_map(|(stage_index, stage)| {
            let (input_index, input) = (0..)
                .zip(&stage.inputs)
                .find(|(_, input)| (input.stage_index, input.output_index) == (producer.stage_index, output_index))?;
            // Each producer starts at another task, which spreads the reports of a broadcast.
            let mut task_indices =
                (0..stage.task_count).map(|offset| (producer.task_index + offset) % stage.task_count);
            let task_index = task_indices.find(|&index| {
                input.reads_producer(index, producer.task_index)
                    && output.locate_slices(input.get_read(index)).contains(&slice_index)
            })?;
            Some((TaskId { stage_index, task_index }, input_index))
        })
    }
}
