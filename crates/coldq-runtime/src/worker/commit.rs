//! Commits the output of an attempt.
//!
//! Invariant: each task has at most one committed attempt. An attempt first writes every object that its output refers
//! to, under names that no other attempt uses, and then creates the task's commit key with `If-None-Match: *`. Attempts
//! may differ in their bytes, so a worker reuses output from memory only if the key holds its own attempt.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use coldq_protocol::ipc_schema::encode_schema;
use coldq_protocol::{Outcome, ResultManifest, TaskError};
use tokio::time::{Instant, sleep};

use super::attempt::AttemptOutput;
use super::context::{Worker, WorkerEnd};
use super::readiness::FoundCommit;
use crate::commit_object::{COMMITTER_LENGTH, Committer, SliceRecord, encode_commit};
use crate::error::classify_cloud_error;
use crate::final_usage::compute_success_usage;
use crate::plan::{InputSource, Role, TaskId};
use crate::report::Report;
use crate::usage_ledger::{EXIT_USAGE, InvocationKey, UsageSample};

/// The first check of whether an attempt that takes longer than its peers has been overtaken.
const MIN_OVERTAKEN_CHECK_DELAY: Duration = Duration::from_secs(1);
/// A helper often loses its race. These checks add 5% to its price.
const HELPER_CHECK_INTERVAL: Duration = Duration::from_millis(250);

impl Worker {
    /// Returns this invocation's usage so far.
    pub fn sample_usage(&self, task: TaskId) -> (InvocationKey, UsageSample) {
        let (worker_index, generation, start_ms) = (self.index, self.generation, self.start_timeline_ms);
        let usage = self.measure_usage();
        // Until the claim is decided, the losing twin has also got this far, and sends its commit too.
        let estimate_twin_usage = || usage.add_scaled(&EXIT_USAGE, 1.0);
        let twin_usage = self.has_twin().then(|| self.twin_usage.get().copied().unwrap_or_else(estimate_twin_usage));
        let usage =
            usage.add_scaled(&self.estimate_helper_usage(), 1.0).add_scaled(&self.task_calls.estimate_usage(), 1.0);
        let recorded_helper_usage = self.estimate_recorded_helper_usage();
        let sample =
            UsageSample { time_ms: self.query.get_timeline_ms(), usage, twin_usage, recorded_helper_usage, task };
        (InvocationKey { worker_index, generation, start_ms }, sample)
    }

    /// `task` is the one whose output carries `report`.
    fn add_usage_to_report(&self, task: TaskId, report: &mut Report) {
        let (key, sample) = self.sample_usage(task);
        // The usage of a task call returns in its response, and counts as its parent's.
        if !matches!(self.role, Role::Task(_)) {
            report.ledger.insert_sample(key, sample);
        }
        report.ledger.is_launch_throttled |= self.query.is_launch_throttled.load(Ordering::Relaxed);
    }

    pub async fn commit_task(&self, task: TaskId, mut output: AttemptOutput) -> Result<(), TaskError> {
        let plan = &self.query.plan;
        if Some(task) == plan.get_final_task() {
            return self.commit_result(task, output.outputs, output.report).await;
        }
        self.add_usage_to_report(task, &mut output.report);
        let (own_tasks, task_ms) = (plan.list_tasks(self.index), output.task_ms);
        let outputs = output.into_records(plan, task);
        let committer = Committer {
            attempt_id: self.query.platform.draw_random_bits(),
            worker_index: self.index,
            generation: self.generation,
        };
        let chunks = encode_commit(plan.get_stage(task.stage_index), committer, &outputs);
        let own_size = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        let location = plan.locate_commit(task);
        self.has_sent_commit.store(true, Ordering::Relaxed);
        if self.is_own_task(task) {
            *self.committing_task.lock() = Some(task);
            self.commit_notify.notify_one();
        }
        let stored = self.query.scratch.create_object(&location, chunks, Some(0..COMMITTER_LENGTH)).await;
        let (winner, size) = match stored.map_err(classify_cloud_error)? {
            None => (committer, own_size),
            Some(stored) => {
                let winner = Committer::decode(&stored.body);
                (
                    winner.map_err(|error| TaskError::Transient(format!("{location} is corrupt: {error}")))?,
                    stored.object_size,
                )
            }
        };
        tracing::debug!(?task, is_won = winner == committer, task_ms, "sent a commit");
        if winner == committer {
            self.cache_own_slices(task, &own_tasks, &outputs);
        } else if self.is_own_task(task) && winner.worker_index == self.index {
            // A twin may win a commit before it learns that it must exit.
            // A parent shares its index and generation with the invocations of its tasks.
            let is_shared = self.has_twin() || plan.get_phase(task.stage_index).has_waves();
            if winner.generation >= self.generation + u32::from(is_shared) {
                self.mark_superseded();
            }
        }
        self.record_own_commit(task, size);
        Ok(())
    }

    fn is_own_task(&self, task: TaskId) -> bool {
        self.query.plan.get_owner(task) == self.index
    }

    fn record_own_commit(&self, task: TaskId, size: u64) {
        let commit = FoundCommit { size, modified_unix_ms: self.query.platform.get_unix_ms(), head: Bytes::new() };
        self.commits.insert_commits([(task, commit)]);
    }

    fn cache_own_slices(&self, task: TaskId, own_tasks: &[TaskId], outputs: &[Vec<SliceRecord>]) {
        let sources = own_tasks.iter().flat_map(|&consumer| self.query.plan.list_inputs(consumer));
        let is_of_task = |source: &InputSource| {
            source.stage_index == task.stage_index && source.producers.contains(&task.task_index)
        };
        for source in sources.filter(is_of_task) {
            self.own_slices.insert_records(&source, task, &outputs[source.output_index as usize]);
        }
    }

    /// The final task's commit is the query's outcome.
    async fn commit_result(
        &self,
        task: TaskId,
        outputs: Vec<Vec<SliceRecord>>,
        mut report: Report,
    ) -> Result<(), TaskError> {
        let plan = &self.query.plan;
        let (mut ledger, (key, sample)) = (std::mem::take(&mut report.ledger), self.sample_usage(task));
        ledger.is_launch_throttled |= self.query.is_launch_throttled.load(Ordering::Relaxed);
        let parts = outputs.into_iter().flatten().flat_map(|record| record.header.result_parts).collect();
        let result_stage = &plan.graph.stages[plan.graph.stages.len() - 1];
        let schema = encode_schema(&result_stage.outputs[0].schema)
            .map_err(|error| TaskError::Deterministic(error.to_string()))?;
        let usage = compute_success_usage(&self.query, ledger, key, sample).await;
        let outcome = Outcome {
            finished_unix_ms: self.query.platform.get_unix_ms(),
            result: Ok(ResultManifest { schema, parts }),
            statistics: report.convert_to_statistics(plan, usage),
        };
        let committed =
            self.query.commit_outcome(outcome).await.map_err(|error| TaskError::Transient(error.to_string()))?;
        let end = if committed.is_own {
            WorkerEnd::OutcomeCommitted(Box::new(committed.outcome))
        } else {
            WorkerEnd::OutcomeSeen
        };
        match self.terminate_worker(end).await {}
    }

    /// Returns if another attempt commits the task. It looks at once if `may_be_committed`, and again whenever the own
    /// attempt has taken twice as long. A helper looks more often.
    pub async fn wait_for_other_commit(&self, task: TaskId, may_be_committed: bool) {
        // Other polls find the outcome and the decisions.
        if self.query.plan.phases.list_phases().any(|phase| phase.get_last_task() == task) {
            return self.commits.wait_for_commit(task).await;
        }
        let poll_commit = async {
            let started_at = Instant::now();
            if !may_be_committed {
                sleep(self.get_typical_duration(task.stage_index) * 2 + MIN_OVERTAKEN_CHECK_DELAY).await;
            }
            while !self.probe_committer(task).await {
                sleep(match self.role {
                    Role::Helper { .. } => HELPER_CHECK_INTERVAL + started_at.elapsed() / 16,
                    _ => started_at.elapsed().max(MIN_OVERTAKEN_CHECK_DELAY),
                })
                .await;
            }
        };
        tokio::select! {
            biased;
            () = self.commits.wait_for_commit(task) => {}
            () = poll_commit => {}
        }
    }

    /// Returns true if the task is committed.
    pub async fn probe_committer(&self, task: TaskId) -> bool {
        let location = self.query.plan.locate_commit(task);
        let Ok(Some(stored)) = self.query.platform.find_object(&location, Some(0..COMMITTER_LENGTH)).await else {
            return false;
        };
        // The same generation does not count: this may be the launcher's retry of a worker that committed and crashed.
        let winner = Committer::decode(&stored.body);
        if winner.is_ok_and(|winner| winner.worker_index == self.index && winner.generation > self.generation) {
            self.mark_superseded();
        }
        self.record_own_commit(task, stored.object_size);
        true
    }
}
