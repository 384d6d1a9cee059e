//! A consumer that waits for a producer runs that producer itself.
//!
//! This is what makes every query finish, with any number of workers and without a supervisor: a live worker waits only
//! for tasks of earlier stages, and takes over those whose worker has no recent heartbeat. It is also the fastest
//! backup of a short task, because it needs no cold start. A claim, which expires, keeps other consumers from repeating
//! the work.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use coldq_aws::ObjectLocation;
use coldq_protocol::TaskError;
use futures::FutureExt;
use futures::channel::mpsc::unbounded;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::attempt::TaskMode;
use super::context::{Worker, WorkerEnd};
use super::readiness::{GroupProgress, compute_list_interval};
use super::steal_schedule::{
    CHECK_INTERVAL, HEARTBEAT_CHECK_DELAY, ReaderRank, STEAL_OVERHEAD, StealSchedule, StealState,
};
use super::stopwatch::Stopwatch;
use crate::error::classify_cloud_error;
use crate::failure_detector::{
    Observation, Tolerance, Verdict, classify_worker, compute_congestion_margin, compute_overload_margin,
};
use crate::heartbeat::{Heartbeat, WorkerState};
use crate::plan::{InputSource, Role, TaskId};

/// Allows for the whole seconds of S3's timestamps, and lets the parent act first.
const OBSERVATION_MARGIN: Duration = Duration::from_millis(1400);
/// In a wider query, so many consumers lose claims that their reads would add up.
const MAX_EAGER_WORKER_COUNT: u32 = 128;
const MIN_CLAIM_DURATION: Duration = Duration::from_millis(1000);

impl Worker {
    pub async fn steal_overdue_producers(
        self: &Arc<Self>,
        source: &InputSource,
        progress: &Mutex<GroupProgress>,
        idle_time: Option<&Stopwatch>,
    ) -> Result<Infallible, TaskError> {
        // The first poll has returned by then, and has often found every producer.
        sleep(CHECK_INTERVAL * 2).await;
        let (reader_index, reader_count) = self.query.plan.rank_reader(source, self.index);
        let mut schedule = StealSchedule::new(ReaderRank { reader_index, reader_count });
        let is_stealable = |task_index| {
            let task = source.get_producer(task_index);
            !self.is_running_own_task(task) && self.commits.get_commit_time(task).is_none()
        };
        loop {
            let (typical_duration, healthy_count) =
                (self.get_typical_duration(source.stage_index), *self.healthy_owner_count.lock());
            let candidate = schedule.choose_candidate(&progress.lock(), typical_duration, healthy_count, is_stealable);
            let check_interval = candidate.as_ref().map_or(CHECK_INTERVAL, |candidate| candidate.check_interval);
            if let Some(candidate) = candidate.filter(|_| idle_time.is_none_or(Stopwatch::is_running)) {
                let (task, state) =
                    (source.get_producer(candidate.task_index), schedule.get_state(candidate.task_index));
                // A task that waits in its parent's queue is late by design.
                let has_waves =
                    matches!(self.role, Role::Task(_)) || self.query.plan.get_phase(task.stage_index).has_waves();
                let is_overdue = candidate.is_overdue && self.query.plan.policy.steals_overdue_tasks && !has_waves;
                if is_overdue && self.steal_overdue_task(task, state, typical_duration).await? {
                    continue;
                }
                if candidate.is_heartbeat_check_due {
                    if self.is_owner_lost(task).await? {
                        self.steal_task(task, state).await?;
                        continue;
                    }
                    schedule.record_healthy_owner(candidate.task_index);
                }
            }
            let wait_duration = progress.lock().started_at.elapsed();
            sleep(check_interval + wait_duration / 50).await;
        }
    }

    /// A worker's next task starts while the commit of its previous one is in flight.
    fn is_running_own_task(&self, task: TaskId) -> bool {
        self.role == Role::Worker && self.query.plan.get_owner(task) == self.index
    }

    /// Steals a task whose inputs were committed longer ago than its peers took. Returns false if it is not that late.
    async fn steal_overdue_task(
        self: &Arc<Self>,
        task: TaskId,
        state: &mut StealState,
        typical_duration: Duration,
    ) -> Result<bool, TaskError> {
        let poll_interval = compute_list_interval(self.query.plan.get_stage(task.stage_index).task_count);
        let expected_duration = poll_interval + typical_duration * 3 / 2 + STEAL_OVERHEAD;
        let ready_unix_ms = self.find_ready_time(task).await.map_err(classify_cloud_error)?;
        let ready_duration = ready_unix_ms.map_or(Duration::ZERO, |time| self.query.platform.get_time_since(time));
        if ready_duration < expected_duration {
            state.postpone_steal(expected_duration - ready_duration);
            return Ok(false);
        }
        // If the task takes this long here too, it is larger than its peers, and its own worker is ahead.
        if timeout(expected_duration * 2, self.claim_and_run_task(task, state)).await.is_err() {
            state.claim_index += 1;
        }
        Ok(true)
    }

    pub(super) async fn is_owner_lost(&self, task: TaskId) -> Result<bool, TaskError> {
        let query = &self.query;
        let (owner_index, listed_at) = (query.plan.get_owner(task), Instant::now());
        let heartbeats = query.list_worker_heartbeats(owner_index).await.map_err(classify_cloud_error)?;
        let margin = OBSERVATION_MARGIN
            + compute_overload_margin(listed_at.elapsed()).max(compute_congestion_margin(&query.platform));
        let tolerance = Tolerance { margin, timeout_factor: 1 };
        let observe_heartbeat = |heartbeat: &Heartbeat| {
            let age = query.platform.get_time_since(heartbeat.modified_unix_ms);
            match heartbeat.state {
                WorkerState::Claimed => Some(Observation::Starting { delay: age }),
                WorkerState::Running(progress) => {
                    Some(Observation::Running { lateness: age.saturating_sub(progress.lease.get_duration()), progress })
                }
                WorkerState::Finished => None,
            }
        };
        let is_launch_pending = heartbeats.is_empty() && !query.is_launch_throttled.load(Ordering::Relaxed);
        let delay = query.platform.get_time_since(query.plan.get_invocation_unix_ms(owner_index));
        let launch = is_launch_pending.then_some(Observation::Starting { delay });
        let mut observations = heartbeats.iter().filter_map(observe_heartbeat).chain(launch);
        let is_lost = observations.all(|observation| classify_worker(observation, tolerance) != Verdict::Healthy);
        let mut healthy_owner_count = self.healthy_owner_count.lock();
        *healthy_owner_count = if is_lost { Some(0) } else { healthy_owner_count.map(|count| count + 1) };
        Ok(is_lost)
    }

    /// Waits for the task's inputs, which may steal further tasks, and then runs it unless another worker does.
    pub(super) async fn steal_task(self: &Arc<Self>, task: TaskId, state: &mut StealState) -> Result<(), TaskError> {
        let sources = self.query.plan.list_inputs(task);
        let watches = sources.iter().map(|source| self.watch_commits(source, None, unbounded().0));
        tokio::select! {
            biased;
            () = self.commits.wait_for_commit(task) => return Ok(()),
            result = try_join_all(watches) => result?,
        };
        self.claim_and_run_task(task, state).await;
        Ok(())
    }

    /// The task's inputs are committed, so it never waits for another steal while it holds the lock.
    async fn claim_and_run_task(self: &Arc<Self>, task: TaskId, state: &mut StealState) {
        let _steal_guard = self.steal_lock.lock().await;
        let location = self.query.plan.locate_claim(task, state.claim_index);
        tracing::debug!(?task, claim_index = state.claim_index, "stealing a task");
        let body = Bytes::copy_from_slice(&self.query.platform.get_unix_ms().to_le_bytes());
        let claim = self.query.scratch.create_claim(&location, body).shared();
        // The backup of a straggler starts while its claim is in flight.
        let is_eager =
            self.query.plan.count_workers() <= MAX_EAGER_WORKER_COUNT && self.healthy_owner_count.lock().is_none();
        let run_task = async {
            if !is_eager && !claim.clone().await {
                return pending().await;
            }
            Box::pin(self.run_task(task, TaskMode::Stolen)).await;
        };
        tokio::select! {
            biased;
            () = run_task => {}
            false = claim.clone() => {
                let claim_duration = MIN_CLAIM_DURATION + self.get_typical_duration(task.stage_index) * 2;
                let claim_age = self.read_claim_age(&location).await.unwrap_or_default();
                state.postpone_steal((claim_duration * (1 << state.claim_index.min(3))).saturating_sub(claim_age));
                state.claim_index += 1;
            }
        }
    }

    /// A replacement meets the claims of earlier generations, and may reach its time limit if it waits for each anew.
    async fn read_claim_age(&self, location: &ObjectLocation) -> Option<Duration> {
        if self.generation == 0 {
            return None;
        }
        let stored = self.query.platform.find_object(location, None).await.ok()??;
        Some(self.query.platform.get_time_since(u64::from_le_bytes(stored.body[..].try_into().ok()?)))
    }

    /// Runs the final task if its worker is lost. The outcome ends the invocation.
    pub async fn watch_final_task(self: &Arc<Self>, task: TaskId) -> Infallible {
        let mut state = StealState::default();
        loop {
            sleep(HEARTBEAT_CHECK_DELAY * self.index.max(1)).await;
            let steal_if_lost = async {
                if state.is_due() && self.is_owner_lost(task).await? {
                    self.steal_task(task, &mut state).await
                } else {
                    Ok(())
                }
            };
            self.terminate_on_error(steal_if_lost.await).await;
        }
    }

    pub async fn terminate_on_error(&self, result: Result<(), TaskError>) {
        if let Err(error) = result {
            match self.terminate_worker(WorkerEnd::Failed(error.into())).await {}
        }
    }
}
