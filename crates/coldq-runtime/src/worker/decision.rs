//! Runs a decision task, and follows the decisions that other workers commit.
//!
//! Attempts observe different commits, and so propose different phases. The first to create the decision's key wins, and
//! every worker continues with the stored phase.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use coldq_protocol::TaskError;
use coldq_protocol::schedule::{MAX_PREFETCHED_BYTES, Observations, OutputSummary};
use futures::channel::mpsc::unbounded;
use futures::future::try_join_all;
use futures::{StreamExt, TryFutureExt};
use itertools::Itertools;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::attempt::TaskMode;
use super::context::Worker;
use super::readiness::FoundCommit;
use crate::commit_object::{decode_summaries, get_summaries_end};
use crate::error::classify_cloud_error;
use crate::heartbeat::{Heartbeat, WorkerState};
use crate::plan::{Phase, TaskId, encode_blob};

const MAX_CONCURRENT_READ_COUNT: usize = 128;
/// Scheduling takes up to a few ms, and is repeated for each batch of commits.
const MAX_BATCH_COMMIT_COUNT: usize = 4096;
/// The least time between two proposals, for each worker. It leaves the CPU to the coordinator's own task.
const PROPOSAL_INTERVAL_PER_WORKER: Duration = Duration::from_micros(15);
/// A launcher that is still computing pauses this long between polls, or for a twentieth of the query's age.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(150);
/// A resident worker polls for a decision at this interval, plus a hundredth of the query's age.
const DECISION_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Keeps the polls of one decision below 2,500 a second.
const POLL_INTERVAL_PER_RESIDENT: Duration = Duration::from_micros(400);
/// An idle launcher checks the coordinators' heartbeats at this interval, or at a quarter of the query's age.
/// Other resident workers do so a quarter as often.
const COORDINATOR_CHECK_INTERVAL: Duration = Duration::from_millis(1500);

impl Worker {
    /// Reads the summaries of the stages in `measured_stage_indices`.
    pub async fn attempt_decision(
        self: &Arc<Self>,
        task: TaskId,
        measured_stage_indices: &[u32],
    ) -> Result<(), TaskError> {
        let (plan, (sender, receiver)) = (&self.query.plan, unbounded());
        let sources = plan.list_inputs(task);
        let watches = sources.iter().map(|source| (source, sender.clone())).map(async |(source, sender)| {
            // No task of a stage commits before its inputs have.
            for input in &plan.get_stage(source.stage_index).inputs {
                if plan.get_stage(input.stage_index).task_count > 0 {
                    self.commits.wait_for_any_commit(input.stage_index).await;
                }
            }
            self.watch_commits(source, None, sender).await
        });
        let watches = try_join_all(watches.collect_vec());
        drop(sender);
        let reads = receiver.map(async |(producer, commit): (TaskId, FoundCommit)| {
            let is_measured = measured_stage_indices.contains(&producer.stage_index)
                && plan.graph.is_task_sampled(plan.get_stage(producer.stage_index), producer.task_index);
            Ok((producer, if is_measured { self.read_summaries(producer, commit).await? } else { Vec::new() }))
        });
        let mut batches =
            reads.buffer_unordered(MAX_CONCURRENT_READ_COUNT).ready_chunks(MAX_BATCH_COMMIT_COUNT).boxed();
        let propose_phase = async {
            let mut observations = Observations::default();
            let phases_with_tasks = plan.phases.list_phases().filter(|phase| phase.stages.len() > 1);
            let scheduled_unix_ms = phases_with_tasks.map(|phase| phase.scheduled_unix_ms).fold(0, u64::max);
            let mut next_proposal_at = Instant::now();
            while let Some(mut batch) = batches.next().await {
                while let Ok(Some(later_batch)) = timeout_at(next_proposal_at, batches.next()).await {
                    batch.extend(later_batch);
                }
                for result in batch {
                    let (producer, summaries) = result?;
                    observations.record_commit(producer.stage_index, producer.task_index, &summaries);
                }
                observations.elapsed_seconds = self.query.platform.get_time_since(scheduled_unix_ms).as_secs_f64();
                let now_unix_ms = self.query.platform.get_unix_ms();
                if let Some(phase) = plan.propose_phase(task.stage_index + 1, &observations, now_unix_ms) {
                    return Ok(phase);
                }
                next_proposal_at = Instant::now() + PROPOSAL_INTERVAL_PER_WORKER * plan.get_width();
            }
            Err(TaskError::Deterministic(format!("internal error: stage {} has nothing to decide", task.stage_index)))
        };
        // A failed watch closes the channel too, so it must be seen first.
        let phase = tokio::select! {
            biased;
            Err(error) = watches => return Err(error),
            phase = propose_phase => phase?,
        };
        self.commit_decision(task, phase).await
    }

    /// Reads a small commit whole, and keeps it for the tasks that the decision may give to this worker.
    async fn read_summaries(&self, producer: TaskId, mut commit: FoundCommit) -> Result<Vec<OutputSummary>, TaskError> {
        let (stage, location) =
            (self.query.plan.get_stage(producer.stage_index), self.query.plan.locate_commit(producer));
        let is_small = commit.size * u64::from(stage.task_count) <= MAX_PREFETCHED_BYTES;
        let length = if is_small { commit.size } else { get_summaries_end(stage) };
        if (commit.head.len() as u64) < length {
            commit.head =
                self.query.platform.read_object(&location, Some(0..length)).map_err(classify_cloud_error).await?.body;
            self.commits.replace_head(producer, commit.head.clone());
        }
        let mut summaries = decode_summaries(stage, &commit.head)
            .map_err(|error| TaskError::Transient(format!("{location} is corrupt: {error}")))?;
        for (output, summary) in self.query.plan.graph.describe_outputs(&stage.kind).iter().zip(&mut summaries) {
            (self.query.platform.scale_summary)(output, summary);
        }
        Ok(summaries)
    }

    async fn commit_decision(&self, task: TaskId, mut phase: Phase) -> Result<(), TaskError> {
        let inputs = phase.stages.iter().filter(|stage| !stage.is_decision()).flat_map(|stage| &stage.inputs);
        let stage_indices = inputs.map(|input| input.stage_index).filter(|&index| index < task.stage_index);
        let stage_indices = stage_indices.filter(|&index| !self.query.plan.get_stage(index).exceeds_any_wave());
        phase.commit_lists = stage_indices.unique().map(|index| self.create_commit_list(index)).collect();
        tracing::debug!(task_counts = ?phase.stages.iter().map(|stage| stage.task_count).collect_vec(), "proposing a phase");
        let location = self.query.plan.locate_commit(task);
        let stored = self.query.scratch.create_object(&location, vec![encode_blob(&phase)], None).await;
        match stored.map_err(classify_cloud_error)? {
            Some(stored) => self.query.insert_decision(&location, &stored.body)?,
            None => self.query.plan.phases.insert_phase(phase),
        }
        self.record_decision(task);
        Ok(())
    }

    fn record_decision(&self, task: TaskId) {
        let commit = FoundCommit { size: 0, modified_unix_ms: self.query.platform.get_unix_ms(), head: Bytes::new() };
        self.commits.insert_commits([(task, commit)]);
    }

    /// Returns the output of the decision of `phase`, or `None` if that cannot give tasks to this worker.
    pub async fn wait_for_next_phase(&self, phase: &Phase) -> Result<Option<&Phase>, TaskError> {
        let (decision, is_launcher) = (phase.get_last_task(), phase.is_next_launcher(self.index));
        while phase.is_inheritable(self.index) && !self.must_exit() {
            if let Some(next_phase) = self.query.plan.phases.find_next_phase(decision) {
                self.record_decision(decision);
                return Ok(Some(next_phase));
            }
            let poll_decision = async {
                // Only a launcher has anything to do with the next phase before its current task ends.
                let busy_poll_at = Instant::now() + BUSY_POLL_INTERVAL.max(self.query.get_age() / 20);
                while self.execution_time.is_running() && !(is_launcher && Instant::now() >= busy_poll_at) {
                    sleep(DECISION_POLL_INTERVAL * 2).await;
                }
                let result = self.query.read_decision(decision).await;
                if !matches!(result, Ok(true)) {
                    let poller_count = if is_launcher { 0 } else { phase.resident_count };
                    let interval =
                        DECISION_POLL_INTERVAL + self.query.get_age() / 100 + POLL_INTERVAL_PER_RESIDENT * poller_count;
                    sleep(self.query.platform.add_jitter(interval)).await;
                }
                result
            };
            tokio::select! {
                biased;
                () = self.commits.wait_for_commit(decision) => {}
                result = poll_decision => if let Err(error @ TaskError::Deterministic(_)) = result {
                    return Err(error);
                },
            }
        }
        Ok(None)
    }

    /// Lets any other resident worker attempt `decision` if the coordinators are lost or workers are scarce.
    /// It then runs missing producers, where it would otherwise hold a concurrency slot for which they wait.
    pub async fn back_up_decision(self: &Arc<Self>, decision: TaskId) {
        let phase = self.query.plan.get_phase(decision.stage_index);
        let factor = if phase.is_next_launcher(self.index) { 1 } else { 4 };
        while self.is_resident(phase) {
            let interval =
                self.query.platform.add_jitter(COORDINATOR_CHECK_INTERVAL.max(self.query.get_age() / 4) * factor);
            if timeout(interval, self.commits.wait_for_commit(decision)).await.is_ok() {
                return;
            }
            let (query, heartbeats) = (&self.query, self.query.list_heartbeats(None, None).await.unwrap_or_default());
            let is_running_coordinator = |heartbeat: &Heartbeat| {
                heartbeat.worker_index < query.plan.count_coordinators()
                    && matches!(heartbeat.state, WorkerState::Running(progress) if query.is_heartbeat_recent(progress, heartbeat.modified_unix_ms))
            };
            let started_workers = heartbeats.iter().filter(|heartbeat| heartbeat.state != WorkerState::Claimed);
            let started_count = started_workers.map(|heartbeat| heartbeat.worker_index).unique().count();
            if !heartbeats.iter().any(is_running_coordinator)
                || started_count < query.plan.list_children(None).len()
                || query.is_launch_throttled.load(Ordering::Relaxed)
            {
                return self.run_task(decision, TaskMode::Stolen).await;
            }
        }
    }
}
