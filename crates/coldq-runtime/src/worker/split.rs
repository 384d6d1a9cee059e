//! Gives the remaining rows of a lagging task to helpers.
//!
//! The worker stops its scan, and invokes one helper for each piece of the rows that it has not reached. A helper returns
//! its output in its response. If the scan cannot stop, the pieces cover the whole task and race the worker.
//!
//! Invariant: the commit holds each row once. Only this attempt knows where its scan stopped, it takes one output for
//! each piece, and nothing else ever reads a piece.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldq_aws::CloudErrorKind;
use coldq_protocol::{AttemptKind, Piece, TaskError, Usage, decode_record};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep_until, timeout};

use super::attempt::AttemptOutput;
use super::context::{Worker, WorkerEnd};
use super::forecast::{Forecast, SharedForecast};
use super::split_policy::SplitPlan;
use crate::error::convert_to_failure;
use crate::launch_limit::{HELPERS_PER_PERMIT, PermitKind};
use crate::plan::{Reply, Role, TaskId, decode_blob, encode_blob};
use crate::worker_census::START_DELAY;

/// After this multiple of the time that three quarters of the pieces took, a second helper and the worker compute a missing one.
const OVERDUE_FACTOR: f64 = 1.4;

/// One invocation of a helper, whose usage counts as its worker's.
pub struct HelperCall {
    started_at: Instant,
    /// When the worker stopped waiting for the response.
    abandoned_at: Option<Instant>,
    usage: Option<Usage>,
}

/// Marks all calls as abandoned when it is dropped.
struct CallGuard<'a>(&'a Worker);

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        self.0.helpers.lock().iter_mut().for_each(|call| _ = call.abandoned_at.get_or_insert_with(Instant::now));
    }
}

impl Worker {
    pub async fn compute_splittable_attempt(
        self: &Arc<Self>,
        task: TaskId,
        kind: AttemptKind,
    ) -> Result<AttemptOutput, TaskError> {
        let forecast = SharedForecast::default();
        if kind != AttemptKind::Stolen {
            *self.forecast.lock() = forecast.clone();
        }
        let mut attempt = pin!(self.compute_forecast_attempt(task, Piece::WHOLE_TASK, kind, None, forecast.clone()));
        let plan = tokio::select! {
            biased;
            output = &mut attempt => return output,
            plan = self.wait_until_lagging(task, kind, &forecast) => plan,
        };
        let stop_position = match std::mem::replace(&mut *forecast.lock(), Forecast::Split) {
            Forecast::Running(history) => history.meter.stop_scan(),
            _ => None,
        };
        let _calls = CallGuard(self);
        let pieces = self.compute_pieces(task, stop_position.unwrap_or(0), plan).boxed();
        let output = if stop_position.is_some() {
            let (own_output, pieces) = futures::try_join!(attempt, pieces)?;
            merge_outputs(task, std::iter::once(own_output).chain(pieces))
        } else {
            tokio::select! {
                biased;
                output = attempt => output?,
                pieces = pieces => merge_outputs(task, pieces?),
            }
        };
        *forecast.lock() = Forecast::Finished { end_age: self.query.get_age() };
        Ok(output)
    }

    /// Returns the outputs in the order of their rows.
    async fn compute_pieces(
        self: &Arc<Self>,
        task: TaskId,
        first_position: u64,
        SplitPlan { piece_count: count, duration }: SplitPlan,
    ) -> Result<Vec<AttemptOutput>, TaskError> {
        let (started_at, quorum_duration, local_lock) =
            (Instant::now(), SetOnce::<Duration>::new(), tokio::sync::Mutex::new(()));
        let wait_until_overdue =
            async || sleep_until(started_at + quorum_duration.wait().await.mul_f64(OVERDUE_FACTOR)).await;
        let permits = Vec::from_iter(
            (0..count.div_ceil(HELPERS_PER_PERMIT)).map(|_| self.query.acquire_permit(PermitKind::Helpers).shared()),
        );
        let invoke_helper =
            async |piece: Piece| match permits[(piece.index / HELPERS_PER_PERMIT) as usize].clone().await {
                true => self.invoke_helper(task, piece).await,
                false => None,
            };
        let compute_piece = async |index| {
            let (piece, has_failed) = (Piece { first_position, index, count }, SetOnce::new());
            let first_call = invoke_helper(piece).inspect(|_| _ = has_failed.set(()));
            let second_call = wait_until_overdue().then(|()| invoke_helper(piece));
            let compute_locally = async {
                futures::future::select(pin!(has_failed.wait()), pin!(timeout(duration * 2, wait_until_overdue())))
                    .await;
                let _one_at_a_time = local_lock.lock().await;
                self.memory_sharing.record_speculative_attempt();
                self.compute_attempt(task, piece, AttemptKind::Piece, None).await
            };
            tokio::select! {
                biased;
                Some(output) = first_call => Ok((index, output)),
                Some(output) = second_call => Ok((index, output)),
                output = compute_locally => output.map(|output| (index, output)),
            }
        };
        let mut pieces: FuturesUnordered<_> = (0..count).map(&compute_piece).collect();
        let mut outputs = Vec::new();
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
    async fn invoke_helper(&self, task: TaskId, piece: Piece) -> Option<AttemptOutput> {
        if self.query.is_launch_throttled.load(Ordering::Relaxed) {
            return None;
        }
        let call_index = {
            let mut calls = self.helpers.lock();
            calls.push(HelperCall { started_at: Instant::now(), abandoned_at: None, usage: None });
            calls.len() - 1
        };
        let reply = match self.query.invoke_worker(self.index, self.generation, Role::Helper { task, piece }, 0).await {
            Ok(response) => decode_record::<Reply>(&response.payload).ok(),
            Err(error) => {
                self.query.is_launch_throttled.fetch_or(error.kind == CloudErrorKind::Throttled, Ordering::Relaxed);
                error.is_without_effect().then(Reply::default)
            }
        };
        let call = &mut self.helpers.lock()[call_index];
        (call.abandoned_at, call.usage) = (Some(Instant::now()), reply.as_ref().map(|reply| reply.usage));
        decode_blob(&reply?.piece).ok()
    }

    pub fn count_running_helpers(&self) -> u32 {
        self.helpers.lock().iter().filter(|call| call.abandoned_at.is_none()).count() as u32
    }

    pub fn estimate_helper_usage(&self) -> Usage {
        let estimate_usage = |call: &HelperCall| {
            let duration = call.abandoned_at.unwrap_or_else(Instant::now) - (call.started_at + START_DELAY);
            Usage { worker_seconds: duration.as_secs_f64(), invocation_count: 1, ..Usage::default() }
        };
        let calls = self.helpers.lock();
        Usage::sum_scaled(&Vec::from_iter(
            calls.iter().map(|call| (call.usage.unwrap_or_else(|| estimate_usage(call)), 1.0)),
        ))
    }

    /// A transient error is left to the task's worker, which repeats the piece.
    pub async fn run_helper(self: &Arc<Self>, task: TaskId, piece: Piece) -> WorkerEnd {
        tokio::select! {
            biased;
            () = self.wait_for_other_commit(task, true) => WorkerEnd::WorkDone,
            result = self.compute_attempt(task, piece, AttemptKind::Piece, None) => match result {
                Ok(output) => WorkerEnd::PieceComputed(encode_blob(&output)),
                Err(TaskError::Transient(_)) => WorkerEnd::WorkDone,
                Err(error) => WorkerEnd::Failed(convert_to_failure(error)),
            },
        }
    }
}

fn merge_outputs(task: TaskId, outputs: impl IntoIterator<Item = AttemptOutput>) -> AttemptOutput {
    let merged = outputs.into_iter().reduce(|mut merged, piece| {
        for (target, record) in merged.outputs.iter_mut().flatten().zip(piece.outputs.into_iter().flatten()) {
            target.append_record(record);
        }
        merged.report.merge_report(piece.report);
        merged.task_ms += piece.task_ms;
        merged
    });
    let mut merged = merged.expect("a split has at least one piece");
    merged.report.count_as_one_backup(task.stage_index);
    merged
}
