//! The state that all parts of one invocation share.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::pending;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use coldq_aws::CloudError;
use coldq_protocol::{Outcome, QueryFailure, TaskExecutor, Usage};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::activity::RunningAttempts;
use super::forecast::PredictedEnd;
use super::helper_calls::HelperCalls;
use super::memory_sharing::MemorySharing;
use super::own_slices::OwnSlices;
use super::readiness::KnownCommits;
use super::scope::Scope;
use super::stopwatch::Stopwatch;
use super::waves::TaskCalls;
use crate::plan::{Invocation, Phase, Role, TaskId};
use crate::platform::{MAX_UNNOTICED_SKEW_MS, find_median};
use crate::query::Query;
use crate::supervisor::{LaunchMode, Supervisor};
use crate::{Platform, RuntimeError};

/// An invocation that starts this long after its call may be a duplicate or a retry.
const STALE_PAYLOAD_AGE: Duration = Duration::from_millis(1200);

/// Why an invocation stops.
pub enum WorkerEnd {
    WorkDone,
    /// See [`crate::plan::Reply::piece`].
    PieceComputed(Bytes),
    /// See [`crate::plan::Reply::is_task_committed`].
    TaskCommitted {
        is_contended: bool,
    },
    /// Another process committed the outcome.
    OutcomeSeen,
    OutcomeCommitted(Box<Outcome>),
    /// The failure has yet to be committed.
    Failed(QueryFailure),
    TimedOut,
    /// The function's time limit is near, and a replacement must continue. The invocation must end by `exit_deadline`.
    Expired {
        exit_deadline: Instant,
    },
    /// A watchdog has claimed this generation of a coordinator, and continues as that.
    Promoted {
        worker_index: u32,
        generation: u32,
    },
    /// The store does not answer, or the executor has halted, so the invocation fails and is replaced.
    Disconnected(CloudError),
    /// This machine's clock is not the query's, so the invocation starts again on this platform.
    ClockCorrected(Box<Platform>),
}

pub struct Worker {
    pub query: Arc<Query>,
    pub executor: Arc<dyn TaskExecutor>,
    pub scope: Scope,
    pub index: u32,
    pub generation: u32,
    pub role: Role,
    /// From the call until the start of this invocation.
    pub start_delay: Duration,
    pub is_payload_stale: bool,
    pub issued_unix_ms: u64,
    /// Cancelled once the clock agrees with that of the caller or of the store. Until then it ends no query.
    pub clock_verified: CancellationToken,
    /// See [`Invocation::is_event`].
    pub is_event: bool,
    /// See [`crate::heartbeat::Heartbeat::secondary_id`].
    pub secondary_id: OnceLock<u32>,
    pub start_timeline_ms: u32,
    /// If this is the launcher's retry of an `Event`: the `start_timeline_ms` of the run whose heartbeat has expired.
    pub lost_start_ms: OnceLock<u32>,
    pub children: Supervisor,
    /// Set for a coordinator, which stands in for a client that has gone.
    pub roots: Option<Supervisor>,
    pub commits: KnownCommits,
    /// The latest own task whose commit was sent. Each change notifies `commit_notify`.
    pub committing_task: Mutex<Option<TaskId>>,
    pub commit_notify: Notify,
    /// True once it has sent the commit of any task, whether planned, queued or stolen.
    pub has_sent_commit: AtomicBool,
    pub own_slices: OwnSlices,
    /// Of the latest own task that can be split.
    pub predicted_end: Mutex<PredictedEnd>,
    /// See [`Self::check_are_peers_slow`].
    pub are_peers_slow: AtomicBool,
    pub helpers: HelperCalls,
    pub task_calls: TaskCalls,
    pub running_attempts: RunningAttempts,
    /// Runs while an executor does, and while one waits for a producer.
    pub execution_time: Stopwatch,
    pub wait_time: Stopwatch,

    /// Held while a stolen task runs, which bounds memory to that of two attempts.
    pub steal_lock: tokio::sync::Mutex<()>,
    pub memory_sharing: MemorySharing,
    /// `None` until a heartbeat check finds a lost worker. Then the number of healthy ones that were found since the last.
    pub healthy_owner_count: Mutex<Option<u32>>,
    pub has_heartbeat: AtomicBool,
    pub was_last_heartbeat_fast: AtomicBool,
    /// The keys of the result files that this worker's attempts have uploaded.
    pub result_keys: Mutex<Vec<String>>,
    is_superseded: AtomicBool,
    task_durations_ms: Mutex<BTreeMap<u32, Vec<u32>>>,
    pub started_at: Instant,
    /// What this invocation had used by the time at which it would have exited as the losing twin.
    pub twin_usage: OnceLock<Usage>,
    initial_usage: Usage,
    end: Mutex<Option<WorkerEnd>>,
    end_notify: Notify,
}

impl Worker {
    pub fn new(
        invocation: Invocation,
        platform: Platform,
        executor: Arc<dyn TaskExecutor>,
        scope: Scope,
    ) -> Result<Self, RuntimeError> {
        let Invocation { worker_index: index, generation, role, issued_unix_ms, is_event, shared, .. } = invocation;
        let start_delay = platform.get_time_since(issued_unix_ms);
        let is_payload_stale = start_delay > STALE_PAYLOAD_AGE;
        let clock_verified = CancellationToken::new();
        let is_plausible = !is_payload_stale && platform.get_unix_ms() + MAX_UNNOTICED_SKEW_MS >= issued_unix_ms;
        if is_plausible || platform.get_clock_offset_ms() != 0 {
            clock_verified.cancel();
        }
        let query = Arc::new(Query::new(platform, shared.decode_plan()?, shared, Some(index)));
        let mode = match generation {
            0 if is_payload_stale => LaunchMode::LaunchMissing,
            0 => LaunchMode::LaunchAll,
            _ => LaunchMode::ReplaceMissing,
        };
        let is_coordinator = index < query.plan.count_coordinators() && role == Role::Worker;
        let standby_mode = LaunchMode::for_standby(index);
        let other_roots = query.plan.list_children(None).filter(|&root_index| root_index != index);
        Ok(Self {
            executor,
            scope,
            index,
            generation,
            role,
            start_delay,
            is_payload_stale,
            issued_unix_ms,
            clock_verified,
            is_event,
            secondary_id: OnceLock::new(),
            lost_start_ms: OnceLock::new(),
            start_timeline_ms: query.get_timeline_ms(),
            children: Supervisor::new(query.clone(), Some(index), query.plan.list_children(Some(index)), mode),
            roots: is_coordinator.then(|| Supervisor::new(query.clone(), None, other_roots, standby_mode)),
            commits: KnownCommits::default(),
            committing_task: Mutex::default(),
            commit_notify: Notify::new(),
            has_sent_commit: AtomicBool::new(false),
            own_slices: OwnSlices::default(),
            predicted_end: Mutex::default(),
            are_peers_slow: AtomicBool::new(false),
            helpers: HelperCalls::default(),
            task_calls: TaskCalls::default(),
            running_attempts: RunningAttempts::default(),
            execution_time: Stopwatch::default(),
            wait_time: Stopwatch::default(),

            steal_lock: tokio::sync::Mutex::default(),
            memory_sharing: MemorySharing::default(),
            healthy_owner_count: Mutex::default(),
            has_heartbeat: AtomicBool::new(false),
            was_last_heartbeat_fast: AtomicBool::new(false),
            result_keys: Mutex::default(),
            is_superseded: AtomicBool::new(false),
            task_durations_ms: Mutex::default(),
            started_at: Instant::now(),
            twin_usage: OnceLock::new(),
            initial_usage: query.platform.measure_usage(),
            end: Mutex::default(),
            end_notify: Notify::new(),
            query,
        })
    }

    /// Returns true for the standby coordinators, which stay until the outcome exists.
    pub fn is_coordinator(&self) -> bool {
        self.roots.is_some()
    }

    pub fn measure_usage(&self) -> Usage {
        let usage = self.query.platform.measure_usage().add_scaled(&self.initial_usage, -1.0);
        Usage { worker_seconds: self.started_at.elapsed().as_secs_f64(), invocation_count: 1, ..usage }
    }

    /// Returns true if the first heartbeat decides whether this invocation or another one continues as this worker.
    pub fn has_twin(&self) -> bool {
        let plan = &self.query.plan;
        plan.is_launch_raced && plan.worker_count > 1 && self.generation == 0 && !self.is_payload_stale
    }

    /// Returns true if this invocation waits for the decision of `phase`.
    pub fn is_resident(&self, phase: &Phase) -> bool {
        phase.is_resident(self.index) && !self.must_exit()
    }

    /// Returns true if another invocation continues as this worker. A query needs its coordinators, so they all continue.
    pub fn must_exit(&self) -> bool {
        self.is_superseded() && !self.is_coordinator()
    }

    pub fn is_superseded(&self) -> bool {
        self.is_superseded.load(Ordering::Relaxed)
    }

    pub fn mark_secondary(&self) {
        self.secondary_id.get_or_init(|| self.query.platform.draw_random_bits() as u32);
    }

    pub fn mark_superseded(&self) {
        self.is_superseded.store(true, Ordering::Relaxed);
    }

    pub fn record_task_duration(&self, stage_index: u32, task_ms: u32) {
        self.task_durations_ms.lock().entry(stage_index).or_default().push(task_ms);
    }

    /// Returns the median duration of the stage's committed attempts that this worker has seen, or else the estimate.
    pub fn get_typical_duration(&self, stage_index: u32) -> Duration {
        let median_ms =
            self.task_durations_ms.lock().get(&stage_index).and_then(|durations| find_median(durations).copied());
        let estimate = self.query.plan.get_stage(stage_index).get_estimated_duration();
        median_ms.map_or(estimate, |median_ms| Duration::from_millis(median_ms.into()))
    }

    /// Stops the invocation, which drops the caller.
    pub async fn terminate_worker(&self, end: WorkerEnd) -> Infallible {
        self.end.lock().get_or_insert(end);
        self.end_notify.notify_one();
        pending().await
    }

    pub async fn wait_for_end(&self) -> WorkerEnd {
        self.end_notify.notified().await;
        self.end.lock().take().expect("the end is set before the notification")
    }
}
