//! Gives the work of a lagging attempt to helpers.
//!
//! The worker invokes one helper for each piece. A helper stores large output under its own attempt ID, returns the rest
//! in its response, and may divide its piece in the same way. If the attempt's scan can stop, the pieces have the rows
//! that it has not reached. Otherwise they cover all its work, and race it.
//!
//! Invariant: the commit holds each row once. Only this attempt knows its pieces and where its scan stopped, it takes one
//! output for each piece, and nothing else ever reads a piece.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use coldq_protocol::schedule::StageKind;
use coldq_protocol::{AttemptKind, Piece, TaskError};
use futures::FutureExt;
use tokio::time::sleep;

use super::attempt::{Attempt, AttemptOutput, PieceOutput};
use super::context::{Worker, WorkerEnd};
use super::forecast::PredictedEnd;
use super::piece_calls::PieceCalls;
use super::split_policy::SplitPlan;
use crate::plan::{TaskId, encode_blob};

/// Calls its function when it is dropped.
pub struct DropGuard<F: FnMut()>(pub F);

impl<F: FnMut()> Drop for DropGuard<F> {
    fn drop(&mut self) {
        self.0();
    }
}

impl Worker {
    pub async fn compute_whole_task(
        self: &Arc<Self>,
        task: TaskId,
        kind: AttemptKind,
    ) -> Result<AttemptOutput, TaskError> {
        Ok(self.compute_divisible_piece(task, Piece::WHOLE_TASK, kind).await?.finish_task())
    }

    fn may_divide(&self, &Attempt { task, piece, kind, .. }: &Attempt) -> bool {
        let plan = &self.query.plan;
        // The coordinators that race the owner are its backups already.
        let is_racing = kind == AttemptKind::Planned && plan.get_owner(task) != self.index;
        plan.policy.max_piece_count > 1
            // Short helpers write no heartbeat, so their duplicates and lost responses would be much of such a query's cost.
            && (plan.list_stages().any(|(_, stage)| stage.task_count > 1) || plan.policy.forces_division)
            && piece.can_add_cut()
            && !is_racing
            && plan.get_stage(task.stage_index).kind != StageKind::Manifest
    }

    async fn compute_divisible_piece(
        self: &Arc<Self>,
        task: TaskId,
        piece: Piece,
        kind: AttemptKind,
    ) -> Result<PieceOutput, TaskError> {
        let (plan, attempt) = (&self.query.plan, self.create_attempt(task, piece, kind, None)?);
        let mut own_output = self.run_attempt(attempt.clone()).boxed();
        if !self.may_divide(&attempt) {
            return own_output.await;
        }
        let predicted_end = PredictedEnd::default();
        if kind != AttemptKind::Stolen {
            *self.predicted_end.lock() = predicted_end.clone();
        }
        let forced_plan = self.draw_forced_plan(&attempt);
        let wait_for_plan = async {
            let _reset = DropGuard(|| *predicted_end.lock() = None);
            match forced_plan {
                Some((delay, split)) => {
                    sleep(delay).await;
                    split
                }
                None => self.wait_until_lagging(&attempt, &predicted_end).await,
            }
        };
        let (split, is_running) = tokio::select! {
            biased;
            output = &mut own_output => match forced_plan {
                Some((_, split)) if output.is_ok() => (split, false),
                _ => return output,
            },
            split = wait_for_plan => (split, true),
        };
        let meter = attempt.meter.get().filter(|_| is_running && plan.get_stage(task.stage_index).is_splittable);
        let stop_position = meter.and_then(|meter| meter.stop_scan());
        let pieces = attempt.divide_work(plan, split.piece_count, stop_position.unwrap_or(0));
        let is_raced = stop_position.is_none() && forced_plan.is_none();
        // A piece that ran beside the own attempt could exhaust the memory in which the whole task fits.
        let local_lock = tokio::sync::Mutex::new(());
        let outputs = Box::pin(async {
            let helper_count = match forced_plan {
                Some(_) => self.acquire_helpers(split.piece_count, true).await,
                None => split.helper_count,
            };
            let calls = PieceCalls::new(self, task, SplitPlan { helper_count, ..split });
            calls.compute_pieces(&pieces, (!is_raced).then_some(&local_lock)).await
        });
        drop(attempt);
        if stop_position.is_some() {
            let own_guard = local_lock.lock().await;
            let (own_output, outputs) = futures::try_join!(own_output.inspect(|_| drop(own_guard)), outputs)?;
            return Ok(merge_outputs(task, std::iter::once(own_output).chain(outputs)));
        }
        if !is_raced {
            own_output = pending().boxed();
        }
        tokio::select! {
            biased;
            output = own_output => output,
            outputs = outputs => Ok(merge_outputs(task, outputs?)),
        }
    }

    /// Returns a delay and a plan if [`crate::Policy::forces_division`] applies to `attempt`.
    fn draw_forced_plan(&self, attempt: &Attempt) -> Option<(Duration, SplitPlan)> {
        let (plan, draw_number) =
            (&self.query.plan, |count: u32| self.query.platform.draw_random_bits() as u32 % count);
        let is_forced = plan.policy.forces_division
            && draw_number(attempt.piece.estimate_piece_count().pow(2)) == 0
            && attempt.divide_work(plan, 2, 0).len() > 1;
        is_forced.then(|| {
            (
                Duration::from_millis(1 << draw_number(10)),
                SplitPlan { has_local_cause: true, ..SplitPlan::new(2 + draw_number(2), 1.0) },
            )
        })
    }

    /// A transient error or a lack of resources is left to the task's worker, whose own attempt may need less.
    pub async fn run_helper(self: &Arc<Self>, task: TaskId, piece: Piece) -> WorkerEnd {
        tokio::select! {
            biased;
            () = self.wait_for_other_commit(task, true) => WorkerEnd::WorkDone,
            result = self.compute_divisible_piece(task, piece, AttemptKind::Piece) => match result {
                Ok(output) => WorkerEnd::PieceComputed(encode_blob(&(output, self.estimate_helper_usage()))),
                Err(TaskError::Transient(_) | TaskError::ResourcesExhausted(_)) => WorkerEnd::WorkDone,
                Err(error) => WorkerEnd::Failed(error.into()),
            },
        }
    }
}

fn merge_outputs(task: TaskId, outputs: impl IntoIterator<Item = PieceOutput>) -> PieceOutput {
    let merged = outputs.into_iter().reduce(|mut merged, PieceOutput { output, input_reports }| {
        for (target, record) in merged.output.outputs.iter_mut().flatten().zip(output.outputs.into_iter().flatten()) {
            target.append_record(record);
        }
        merged.output.report.merge_report(output.report);
        merged.output.task_ms += output.task_ms;
        merged.input_reports.extend(input_reports);
        merged
    });
    let mut merged = merged.expect("a division has at least one piece");
    merged.output.report.count_as_one_backup(task.stage_index);
    merged
}
