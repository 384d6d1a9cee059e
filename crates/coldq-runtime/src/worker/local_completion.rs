//! Runs all remaining stages on one coordinator, if their committed inputs turn out to be small.
//!
//! Each further stage costs a commit, its discovery and a read, however few its rows.
//!
//! Invariant: the outcome is computed from one consistent set of outputs. A stage before the suffix is read only from its
//! commits. A stage of the suffix is read only from this invocation's own attempts, which nothing else reads. The
//! planned workers continue meanwhile, and the outcome key decides between the two.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldq_protocol::schedule::MAX_PREFETCHED_BYTES;
use coldq_protocol::{AttemptKind, Piece, TaskError};
use futures::channel::mpsc::unbounded;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use tokio::time::timeout;

use super::attempt::{AttemptOutput, PieceOutput};
use super::context::Worker;
use super::memory_sharing::MAX_REPLACED_GENERATION;
use super::readiness::FoundCommit;
use crate::commit_object::{SliceRecord, decode_commit};
use crate::error::classify_cloud_error;
use crate::plan::{Plan, TaskId};

/// What one worker may take on for each stage that it saves, which is worth about 90 ms.
const MAX_BYTES_PER_SAVED_STAGE: u64 = 1 << 20;
const MAX_TASK_COUNT_PER_SAVED_STAGE: u32 = 32;
const MAX_SECONDS_PER_SAVED_STAGE: f64 = 0.07;
/// Small inputs can need a longer computation than estimated, which is then left to the planned workers.
const TIMEOUT_PER_SAVED_STAGE: Duration = Duration::from_millis(150);
const MAX_SAVED_STAGE_COUNT: u32 = 4;
const MAX_PRODUCER_COUNT: u32 = 128;

/// The record of each slice of each output, by task.
pub type LocalOutputs = BTreeMap<TaskId, Vec<Vec<SliceRecord>>>;

/// The stages from `first_stage_index` on, which scan nothing.
struct StageSuffix {
    first_stage_index: u32,
    final_task: TaskId,
    /// The earlier stages that they read.
    producer_stage_indices: BTreeSet<u32>,
    /// The stages on their longest path, less the one that remains.
    saved_stage_count: u32,
    /// True if each has one task, so that the planned workers would be no faster however large the inputs are.
    is_sequential: bool,
}

/// Returns the suffixes whose tasks are few enough for one worker.
fn list_stage_suffixes(plan: &Plan) -> Vec<StageSuffix> {
    let mut suffixes = Vec::new();
    let (mut producer_stage_indices, mut task_count, mut saved_stage_count) = (BTreeSet::new(), 0, 0);
    let (phase, mut is_sequential) = (plan.phases.get_last_phase(), true);
    let mut path_lengths = vec![0; plan.list_stages().count()];
    for (stage_index, stage) in (phase.first_stage_index..path_lengths.len() as u32).zip(&phase.stages).rev() {
        if stage.task_count == 0 {
            continue;
        }
        if plan.has_parameters(stage) || stage.inputs.is_empty() {
            break;
        }
        let path_length = path_lengths[stage_index as usize];
        for input in &stage.inputs {
            let producer_path_length = &mut path_lengths[input.stage_index as usize];
            *producer_path_length = u32::max(*producer_path_length, path_length + 1);
            producer_stage_indices.insert(input.stage_index);
        }
        producer_stage_indices.remove(&stage_index);
        task_count += stage.task_count;
        saved_stage_count = path_length.clamp(saved_stage_count, MAX_SAVED_STAGE_COUNT);
        is_sequential &= stage.task_count == 1;
        // A decision has read the small commits of earlier phases.
        let producer_count: u32 = producer_stage_indices
            .range(phase.first_stage_index..)
            .map(|&index| plan.get_stage(index).task_count)
            .sum();
        if task_count <= saved_stage_count * MAX_TASK_COUNT_PER_SAVED_STAGE && producer_count <= MAX_PRODUCER_COUNT {
            let producer_stage_indices = producer_stage_indices.clone();
            suffixes.push(StageSuffix {
                first_stage_index: stage_index,
                final_task: phase.get_last_task(),
                producer_stage_indices,
                saved_stage_count,
                is_sequential,
            });
        }
    }
    suffixes
}

impl StageSuffix {
    /// Returns the most bytes of commits for which one worker is faster than the planned ones. The planner's estimate
    /// of the work is taken to shrink with its estimate of the bytes.
    fn compute_max_bytes(&self, plan: &Plan) -> u64 {
        if self.is_sequential {
            return MAX_PREFETCHED_BYTES;
        }
        let stages = plan.list_stages().skip(self.first_stage_index as usize);
        let estimated_seconds: f64 =
            stages.map(|(_, stage)| stage.estimated_task_seconds * f64::from(stage.task_count)).sum();
        let outputs = self.producer_stage_indices.iter().flat_map(|&index| &plan.get_stage(index).outputs);
        let estimated_bytes: f64 = outputs.map(|output| output.estimated_size.byte_count as f64).sum();
        let max_bytes = MAX_BYTES_PER_SAVED_STAGE * u64::from(self.saved_stage_count);
        let affordable_fraction = MAX_SECONDS_PER_SAVED_STAGE * f64::from(self.saved_stage_count) / estimated_seconds;
        if affordable_fraction >= 1.0 {
            max_bytes
        } else {
            max_bytes.min((estimated_bytes * affordable_fraction) as u64)
        }
    }
}

impl Worker {
    /// Ends the invocation if it commits the outcome. Errors are left to the planned attempts, which meet them too.
    pub async fn complete_query_locally(self: &Arc<Self>) -> Infallible {
        let plan = &self.query.plan;
        while plan.get_final_task().is_none() {
            self.commits.wait_for_commit(plan.phases.get_last_phase().get_last_task()).await;
        }
        // Worker 0 has the most tasks of its own.
        let is_racing = plan.policy.races_final_task && (self.index > 0 || plan.worker_count == 1);
        // A later generation is not replaced if these attempts exhaust its memory.
        if is_racing && self.generation <= MAX_REPLACED_GENERATION {
            let log_error = |error| tracing::debug!(%error, "cannot complete the query locally");
            join_all(
                list_stage_suffixes(plan).iter().map(|suffix| self.run_stage_suffix(suffix).unwrap_or_else(log_error)),
            )
            .await;
        }
        pending().await
    }

    async fn run_stage_suffix(self: &Arc<Self>, suffix: &StageSuffix) -> Result<(), TaskError> {
        let plan = &self.query.plan;
        if let Some(&index) = suffix.producer_stage_indices.iter().rfind(|&&index| plan.get_stage(index).task_count > 0)
        {
            self.commits.wait_for_any_commit(index).await;
        }
        let Some(outputs) = self.read_small_commits(suffix).await? else { return Ok(()) };
        let _steal_guard = self.steal_lock.lock().await;
        let computation =
            timeout(TIMEOUT_PER_SAVED_STAGE * suffix.saved_stage_count, self.compute_stages(suffix, outputs));
        let Ok(output) = computation.await else { return Ok(()) };
        tracing::debug!(suffix.first_stage_index, "completed the query locally");
        self.commit_task(suffix.final_task, output?).await
    }

    /// Waits for all producers of `suffix`. Returns `None` as soon as their outputs are known to be too large.
    async fn read_small_commits(&self, suffix: &StageSuffix) -> Result<Option<LocalOutputs>, TaskError> {
        let (sender, receiver) = unbounded();
        let polls = suffix
            .producer_stage_indices
            .iter()
            .map(|&index| self.poll_stage_commits(suffix.final_task, index, sender.clone()));
        let polls = try_join_all(polls.collect::<Vec<_>>()).map_err(classify_cloud_error);
        drop(sender);
        let mut remaining_bytes = Some(suffix.compute_max_bytes(&self.query.plan));
        let reads = receiver.map(|(task, commit): (TaskId, FoundCommit)| {
            remaining_bytes = remaining_bytes.and_then(|byte_count| byte_count.checked_sub(commit.size));
            let is_small = remaining_bytes.is_some();
            async move { Ok((task, if is_small { self.read_whole_commit(task, commit).await? } else { None })) }
        });
        let mut reads = reads.buffer_unordered(MAX_PRODUCER_COUNT as usize);
        let collect_outputs = async {
            let mut outputs = LocalOutputs::new();
            while let Some((task, records)) = reads.try_next().await? {
                let Some(records) = records else { return Ok(None) };
                outputs.insert(task, records);
            }
            Ok(Some(outputs))
        };
        // A failed poll closes the channel too, so it must be seen first.
        tokio::select! {
            biased;
            Err(error) = polls => Err(error),
            outputs = collect_outputs => outputs,
        }
    }

    /// Returns `None` if the commit refers to segments, which only large output does.
    async fn read_whole_commit(
        &self,
        task: TaskId,
        commit: FoundCommit,
    ) -> Result<Option<Vec<Vec<SliceRecord>>>, TaskError> {
        let location = self.query.plan.locate_commit(task);
        let object: Bytes = match commit.is_head_complete() {
            true => commit.head,
            false => self.query.platform.read_object(&location, None).await.map_err(classify_cloud_error)?.body,
        };
        let outputs = decode_commit(self.query.plan.get_stage(task.stage_index), &object)
            .map_err(|error| TaskError::Transient(format!("{location} is corrupt: {error}")))?;
        Ok(outputs.iter().flatten().all(|record| record.header.extents.is_empty()).then_some(outputs))
    }

    /// Returns the output of the final task.
    async fn compute_stages(
        self: &Arc<Self>,
        suffix: &StageSuffix,
        outputs: LocalOutputs,
    ) -> Result<AttemptOutput, TaskError> {
        let plan = &self.query.plan;
        let compute_task = |task, outputs: &Arc<LocalOutputs>| {
            self.compute_attempt(task, Piece::WHOLE_TASK, AttemptKind::Planned, Some(outputs.clone()))
                .map_ok(PieceOutput::finish_task)
        };
        self.memory_sharing.record_speculative_attempt();
        let mut outputs = Arc::new(outputs);
        for stage_index in suffix.first_stage_index..suffix.final_task.stage_index {
            let tasks =
                (0..plan.get_stage(stage_index).task_count).map(|task_index| TaskId { stage_index, task_index });
            let attempts = try_join_all(tasks.clone().map(|task| compute_task(task, &outputs))).await?;
            let records = tasks.zip(attempts).map(|(task, attempt)| (task, attempt.into_records(plan, task)));
            Arc::make_mut(&mut outputs).extend(records);
        }
        compute_task(suffix.final_task, &outputs).await
    }
}
