//! Gets one output for each piece of a division, from helpers or from the worker itself.
//!
//! A failed call is repeated with backoff until the piece has an output, since the worker may be the slowest process
//! that can compute it. An overdue call gets a backup. Permits bound both: see [`crate::launch_limit`].

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldq_aws::CloudErrorKind;
use coldq_protocol::{AttemptKind, Piece, TaskError, Usage, decode_record};
use futures::future::select;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use tokio::sync::{Mutex, SetOnce};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::attempt::PieceOutput;
use super::context::Worker;
use super::split::DropGuard;
use super::split_policy::SplitPlan;
use crate::launch_limit::HELPERS_PER_PERMIT;
use crate::plan::{Reply, Role, TaskId, decode_blob};

/// The time from a piece's latest call until each backup, as a multiple of the time that three quarters of the pieces took.
const OVERDUE_FACTORS: [f64; 2] = [1.4, 2.1];
/// A helper that has not responded after this multiple of its predicted duration is probably stalled.
const EXPIRY_FACTOR: f64 = 3.5;
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(8);

pub struct PieceCalls<'a> {
    worker: &'a Arc<Worker>,
    task: TaskId,
    plan: SplitPlan,
    started_at: Instant,
    /// The time until three quarters of the pieces had an output.
    quorum_duration: SetOnce<Duration>,
    /// How many further calls the permits that were drawn for repetitions allow.
    spare_call_count: Mutex<u32>,
}

impl<'a> PieceCalls<'a> {
    pub fn new(worker: &'a Arc<Worker>, task: TaskId, plan: SplitPlan) -> Self {
        let (quorum_duration, spare_call_count) = Default::default();
        Self { worker, task, plan, started_at: Instant::now(), quorum_duration, spare_call_count }
    }

    fn get_predicted_duration(&self) -> Duration {
        Duration::from_secs_f64(self.plan.seconds)
    }

    /// Returns the outputs in the order of `pieces`. If `local_lock` is set, the worker also computes the pieces whose
    /// helpers fail or are overdue, each while it holds that lock.
    pub async fn compute_pieces(
        &self,
        pieces: &[Piece],
        local_lock: Option<&Mutex<()>>,
    ) -> Result<Vec<PieceOutput>, TaskError> {
        let compute_piece = async |index: usize| {
            let (piece, has_failed) = (pieces[index], SetOnce::new());
            let call_helpers = async {
                if index as u32 >= self.plan.helper_count {
                    has_failed.set(()).ok();
                    return pending().await;
                }
                self.call_helpers(piece, &has_failed).await
            };
            let compute_locally = async {
                let Some(local_lock) = local_lock else { return pending().await };
                let overdue = self.wait_until_overdue(self.started_at, OVERDUE_FACTORS[0]);
                select(pin!(has_failed.wait()), pin!(timeout(self.get_predicted_duration() * 2, overdue))).await;
                let _one_at_a_time = local_lock.lock().await;
                self.worker.memory_sharing.record_speculative_attempt();
                self.worker.compute_attempt(self.task, piece, AttemptKind::Piece, None).await
            };
            tokio::select! {
                biased;
                output = call_helpers => Ok((index, output)),
                output = compute_locally => output.map(|output| (index, output)),
            }
        };
        let (mut computations, mut outputs) =
            (FuturesUnordered::from_iter((0..pieces.len()).map(&compute_piece)), Vec::new());
        if pieces.len() == 1 {
            self.quorum_duration.set(self.get_predicted_duration()).ok();
        }
        while let Some(output) = computations.try_next().await? {
            outputs.push(output);
            if outputs.len() >= pieces.len() * 3 / 4 {
                self.quorum_duration.set(self.started_at.elapsed()).ok();
            }
        }
        outputs.sort_by_key(|&(index, _)| index);
        Ok(outputs.into_iter().map(|(_, output)| output).collect())
    }

    async fn wait_until_overdue(&self, called_at: Instant, factor: f64) {
        sleep_until(called_at + self.quorum_duration.wait().await.mul_f64(factor)).await;
    }

    /// Returns the first output of any helper. Sets `has_failed` once no call is open.
    async fn call_helpers(&self, piece: Piece, has_failed: &SetOnce<()>) -> PieceOutput {
        let mut calls = FuturesUnordered::from_iter((0..self.plan.copy_count).map(|_| self.call_helper(piece, false)));
        let (mut called_at, mut backup_count, mut retry_delay) = (Instant::now(), 0, Duration::ZERO);
        loop {
            let wait_until_overdue = async {
                let Some(&factor) = OVERDUE_FACTORS.get(backup_count) else { return pending().await };
                self.wait_until_overdue(called_at, factor).await;
            };
            let needs_permit = tokio::select! {
                biased;
                output = calls.next() => match output {
                    Some(Some(output)) => return output,
                    Some(None) => continue,
                    None => {
                        has_failed.set(()).ok();
                        sleep(self.worker.query.platform.add_jitter(retry_delay)).await;
                        retry_delay = (retry_delay * 2).clamp(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY);
                        true
                    }
                },
                () = wait_until_overdue => {
                    backup_count += 1;
                    // At most a quarter of the pieces get here, so each permit includes one such call.
                    backup_count > 1
                }
            };
            called_at = Instant::now();
            calls.push(self.call_helper(piece, needs_permit));
        }
    }

    async fn acquire_spare_call(&self) -> bool {
        let mut count = self.spare_call_count.lock().await;
        if *count == 0 {
            *count = self.worker.acquire_helpers(HELPERS_PER_PERMIT, self.plan.has_local_cause).await;
        }
        count.checked_sub(1).map(|remaining_count| *count = remaining_count).is_some()
    }

    /// Returns `None` if the helper may not be invoked, is refused or fails.
    async fn call_helper(&self, piece: Piece, needs_permit: bool) -> Option<PieceOutput> {
        let Self { worker, task, plan, .. } = *self;
        // Helpers that overload has caused would only take the slots of other tasks.
        let is_throttled = worker.query.is_launch_throttled.load(Ordering::Relaxed) && !plan.has_local_cause;
        if is_throttled || needs_permit && !self.acquire_spare_call().await {
            return None;
        }
        let call_index =
            worker.helpers.record_call(Instant::now() + self.get_predicted_duration().mul_f64(EXPIRY_FACTOR));
        let _call = DropGuard(|| worker.helpers.close_call(call_index));
        let role = Role::Helper { task, piece, max_duration: plan.max_copy_duration };
        let reply = match worker.query.invoke_worker(worker.index, worker.generation, role, 0).await {
            Ok(response) => decode_record::<Reply>(&response.payload).ok()?,
            Err(error) => {
                worker.query.is_launch_throttled.fetch_or(error.kind == CloudErrorKind::Throttled, Ordering::Relaxed);
                worker.helpers.record_lost_response(call_index);
                if !error.is_without_effect() {
                    return None;
                }
                *self.spare_call_count.lock().await += 1;
                Reply::default()
            }
        };
        let (output, nested_usage) = decode_blob::<(PieceOutput, Usage)>(&reply.piece).ok().unzip();
        worker.helpers.record_usage(call_index, reply.usage, nested_usage.unwrap_or_default());
        output
    }
}
