//! Gives the work of a lagging attempt to helpers.
//!
//! The worker invokes one helper for each piece. A helper stores large output under its own attempt ID, returns the rest
//! in its response, and may divide its piece in the same way. If the attempt's scan can stop, the pieces have the rows
//! that it has not reached. Otherwise they cover all its work, and race it.
//!
//! Invariant: the commit holds each row once. Only this attempt knows its pieces and where its scan stopped, it takes one
//! output for each piece, and nothing else ever reads a piece.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldq_aws::CloudErrorKind;
use coldq_protocol::schedule::StageKind;
use coldq_protocol::{AttemptKind, Piece, TaskError, Usage, decode_record};
use futures::future::select;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::attempt::{Attempt, AttemptOutput, PieceOutput};
use super::context::{Worker, WorkerEnd};
use super::forecast::PredictedEnd;
use super::split_policy::SplitPlan;
use crate::plan::{Reply, Role, TaskId, decode_blob, encode_blob};

/// After this multiple of the time that three quarters of the pieces took, a second helper and the worker compute a missing one.
const OVERDUE_FACTOR: f64 = 1.4;

/// A worker whose own attempt still runs calls a third helper instead, after this multiple of that time.
const LAST_CALL_FACTOR: f64 = 2.5;

/// Calls its function when it is dropped.
struct DropGuard<F: FnMut()>(F);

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
        let outputs = Box::pin(async {
            let helper_count = match forced_plan {
                Some(_) => self.acquire_helpers(split.piece_count, true).await,
                None => split.helper_count,
            };
            self.compute_pieces(task, &pieces, SplitPlan { helper_count, ..split }, is_raced).await
        });
        drop(attempt);
        if stop_position.is_some() {
            let (own_output, outputs) = futures::try_join!(own_output, outputs)?;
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
                SplitPlan { piece_count: 2 + draw_number(2), helper_count: 0, seconds: 1.0, has_local_cause: true },
            )
        })
    }

    /// Returns the outputs in the order of `pieces`. Unless the own attempt
    /// `is_raced`, the worker computes those that no helper returns.
    async fn compute_pieces(
        self: &Arc<Self>,
        task: TaskId,
        pieces: &[Piece],
        SplitPlan { helper_count, seconds, has_local_cause, .. }: SplitPlan,
        is_raced: bool,
    ) -> Result<Vec<PieceOutput>, TaskError> {
        let (count, duration) = (pieces.len() as u32, Duration::from_secs_f64(seconds));
        let (started_at, quorum_duration, local_lock) =
            (Instant::now(), SetOnce::<Duration>::new(), tokio::sync::Mutex::new(()));
        let wait_until_overdue = async |factor: f64| {
            sleep_until(started_at + quorum_duration.wait().await.mul_f64(OVERDUE_FACTOR * factor)).await;
        };
        let compute_piece = async |index: u32| {
            let (piece, has_failed) = (pieces[index as usize], SetOnce::new());
            let invoke_helper = async || {
                if index < helper_count {
                    self.invoke_helper(task, piece, started_at + duration.mul_f64(OVERDUE_FACTOR * LAST_CALL_FACTOR))
                        .await
                } else {
                    None
                }
            };
            let first_call = invoke_helper().inspect(|_| _ = has_failed.set(()));
            let second_call = wait_until_overdue(1.0).then(|()| invoke_helper());
            let replace_helper = async {
                if is_raced {
                    select(pin!(has_failed.wait()), pin!(wait_until_overdue(LAST_CALL_FACTOR))).await;
                    let may_invoke = !self.query.is_launch_throttled.load(Ordering::Relaxed)
                        && self.acquire_helpers(1, has_local_cause).await > 0;
                    if may_invoke && let Some(output) = invoke_helper().await {
                        return Ok(output);
                    }
                    return pending().await;
                }
                select(pin!(has_failed.wait()), pin!(timeout(duration * 2, wait_until_overdue(1.0)))).await;
                let _one_at_a_time = local_lock.lock().await;
                self.memory_sharing.record_speculative_attempt();
                self.compute_attempt(task, piece, AttemptKind::Piece, None).await
            };
            tokio::select! {
                biased;
                Some(output) = first_call => Ok((index, output)),
                Some(output) = second_call => Ok((index, output)),
                output = replace_helper => output.map(|output| (index, output)),
            }
        };
        let mut pieces: FuturesUnordered<_> = (0..count).map(&compute_piece).collect();
        let mut outputs = Vec::new();
        if count == 1 {
            quorum_duration.set(duration).ok();
        }
        while let Some(output) = pieces.try_next().await? {
            outputs.push(output);
            if outputs.len() as u32 >= count * 3 / 4 {
                quorum_duration.set(started_at.elapsed()).ok();
            }
        }
        outputs.sort_by_key(|&(index, _)| index);
        Ok(outputs.into_iter().map(|(_, output)| output).collect())
    }

    /// Returns `None` if the helper is refused or fails.
    async fn invoke_helper(&self, task: TaskId, piece: Piece, expires_at: Instant) -> Option<PieceOutput> {
        if self.query.is_launch_throttled.load(Ordering::Relaxed) {
            return None;
        }
        let call_index = self.helpers.record_call(expires_at);
        let _call = DropGuard(|| self.helpers.close_call(call_index));
        let reply = match self.query.invoke_worker(self.index, self.generation, Role::Helper { task, piece }, 0).await {
            Ok(response) => decode_record::<Reply>(&response.payload).ok(),
            Err(error) => {
                self.query.is_launch_throttled.fetch_or(error.kind == CloudErrorKind::Throttled, Ordering::Relaxed);
                self.helpers.record_lost_response(call_index);
                error.is_without_effect().then(Reply::default)
            }
        }?;
        let (output, nested_usage) = decode_blob::<(PieceOutput, Usage)>(&reply.piece).ok().unzip();
        self.helpers.record_usage(call_index, reply.usage, nested_usage.unwrap_or_default());
        output
    }

    /// A transient error is left to the task's worker, which repeats the piece.
    pub async fn run_helper(self: &Arc<Self>, task: TaskId, piece: Piece) -> WorkerEnd {
        tokio::select! {
            biased;
            () = self.wait_for_other_commit(task, true) => WorkerEnd::WorkDone,
            result = self.compute_divisible_piece(task, piece, AttemptKind::Piece) => match result {
                Ok(output) => WorkerEnd::PieceComputed(encode_blob(&(output, self.estimate_helper_usage()))),
                Err(TaskError::Transient(_)) => WorkerEnd::WorkDone,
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
