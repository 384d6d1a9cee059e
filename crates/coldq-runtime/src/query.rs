//! One process's handle on one query. The client and the workers share it.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use coldq_aws::{CloudError, CloudErrorKind, InvocationType, InvokeOutput, ObjectLocation};
use coldq_protocol::{TaskError, encode_invocation};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use crate::Platform;
use crate::call_log::CallLog;
use crate::diagnosis::Diagnosis;
use crate::error::classify_cloud_error;
use crate::failure_detector::START_TIMEOUT;
use crate::heartbeat::{WATCHDOG_PROGRESS, WorkerProgress, WorkerState};
use crate::launch_limit::UsedPermits;
use crate::plan::{Invocation, Plan, Role, SharedPayload, TaskId, decode_blob, encode_blob};
use crate::platform::limit_duration;
use crate::scratch::{ScratchWriter, delete_locations};
use crate::usage_ledger::UsageLedger;
use crate::worker_census::WorkerCensus;

/// For the LIST that follows a failed call of a watchdog.
const WATCHDOG_LIST_TIMEOUT: Duration = Duration::from_secs(1);
/// One check in this many reads the outcome key, in case no process was left to delete the running signal.
const DIRECT_CHECK_PERIOD: u32 = 8;
const MIN_OUTCOME_POLL_INTERVAL: Duration = Duration::from_millis(700);
const MAX_OUTCOME_POLL_INTERVAL: Duration = Duration::from_secs(1);
const OUTCOME_POLL_INTERVAL_PER_WORKER: Duration = Duration::from_micros(500);
/// With a payload's blobs, and in base64, this is three quarters of the limit for an `Event`.
const MAX_INLINE_PLAN_BYTES: usize = 256 << 10;

pub struct Query {
    pub platform: Platform,
    pub plan: Plan,
    pub payload: SharedPayload,
    pub scratch: ScratchWriter,
    /// Cancelled once this process knows that the outcome exists.
    pub ended: CancellationToken,
    /// Set once the launcher has refused a call of this process for lack of capacity.
    pub is_launch_throttled: AtomicBool,
    pub call_log: CallLog,
    /// Set in the client that has launched the query.
    pub is_lease_holder: AtomicBool,
    /// Set once a coordinator has found that the client's lease has expired.
    pub is_client_lost: AtomicBool,
    /// The usage of this invocation when it failed.
    pub own_ledger: Mutex<UsageLedger>,
    /// What this process's latest heartbeat says.
    pub progress: Mutex<WorkerProgress>,
    pub diagnosis: tokio::sync::OnceCell<Diagnosis>,
    /// With the time at which it was taken.
    pub last_census: Mutex<Option<(WorkerCensus, Instant)>>,
    pub used_permits: UsedPermits,
    /// The function's, in a worker.
    pub time_limit: OnceLock<Duration>,
    /// The number of phases in the latest encoding of the plan, and that encoding.
    encoded_plan: Mutex<(usize, Bytes)>,
    /// The number of phases in the latest plan that is known to be in the scratch. It is locked during an upload.
    stored_phase_count: tokio::sync::Mutex<usize>,
    running_signal: Option<ObjectLocation>,
    has_seen_running_signal: AtomicBool,
    check_count: AtomicU32,
}

impl Query {
    /// `worker_index` is `None` for a client.
    pub fn new(platform: Platform, plan: Plan, payload: SharedPayload, worker_index: Option<u32>) -> Self {
        let platform = platform.with_new_request_counts();
        // Coordinators delete the signals, so they must read the outcome key itself.
        let signal_index = worker_index.filter(|&index| index >= plan.count_coordinators());
        let signals = plan.list_running_signals();
        let running_signal = signal_index.and_then(|index| (index as usize).checked_rem(signals.len()));
        Self {
            scratch: ScratchWriter::new(platform.clone()),
            running_signal: running_signal.map(|index| signals[index].clone()),
            encoded_plan: Mutex::new((plan.phases.list_phases().count(), payload.plan.clone())),
            stored_phase_count: Default::default(),
            platform,
            plan,
            payload,
            ended: CancellationToken::new(),
            is_launch_throttled: AtomicBool::new(false),
            call_log: CallLog::default(),
            is_lease_holder: AtomicBool::new(false),
            is_client_lost: AtomicBool::new(false),
            own_ledger: Mutex::default(),
            progress: Mutex::default(),
            diagnosis: Default::default(),
            last_census: Mutex::default(),
            used_permits: UsedPermits::default(),
            time_limit: OnceLock::new(),
            has_seen_running_signal: AtomicBool::new(false),
            check_count: AtomicU32::new(0),
        }
    }

    /// Returns the time since the launch.
    pub fn get_age(&self) -> Duration {
        self.convert_to_age(self.platform.get_unix_ms())
    }

    pub fn convert_to_age(&self, unix_ms: u64) -> Duration {
        Duration::from_millis(unix_ms.saturating_sub(self.plan.launched_unix_ms))
    }

    /// Returns the time since the start of the query, as timelines record it.
    pub fn get_timeline_ms(&self) -> u32 {
        self.platform.get_time_since(self.plan.started_unix_ms).as_millis() as u32
    }

    /// Returns how often a worker other than a coordinator checks for the outcome. A wide query has a request budget.
    pub fn get_outcome_poll_interval(&self) -> Duration {
        (OUTCOME_POLL_INTERVAL_PER_WORKER * self.plan.peak_worker_count)
            .clamp(MIN_OUTCOME_POLL_INTERVAL, MAX_OUTCOME_POLL_INTERVAL)
    }

    /// Asks the store whether the outcome exists. Scratch deletion starts only after the answer has changed to true.
    pub async fn check_has_ended(&self) -> Result<bool, CloudError> {
        if self.ended.is_cancelled() {
            return Ok(true);
        }
        let finished_write_count = self.scratch.count_finished_writes();
        let has_ended = self.read_end_state().await?;
        if has_ended {
            self.ended.cancel();
        } else {
            self.scratch.confirm_writes(finished_write_count);
        }
        Ok(has_ended)
    }

    async fn read_end_state(&self) -> Result<bool, CloudError> {
        let is_direct =
            self.check_count.fetch_add(1, Ordering::Relaxed) % DIRECT_CHECK_PERIOD == DIRECT_CHECK_PERIOD - 1;
        if let Some(signal) = self.running_signal.as_ref().filter(|_| !is_direct) {
            let had_seen_signal = self.has_seen_running_signal.load(Ordering::Relaxed);
            if self.platform.find_object(signal, None).await?.is_some() {
                self.has_seen_running_signal.store(true, Ordering::Relaxed);
                return Ok(false);
            }
            // A signal that was never seen may not have been written yet.
            if had_seen_signal {
                return Ok(true);
            }
        }
        let outcome_location = self.plan.deployment.locate_outcome(self.plan.query_id);
        Ok(self.platform.find_object(&outcome_location, Some(0..1)).await?.is_some())
    }

    /// Appends the phase that the key of a decision holds.
    pub fn insert_decision(&self, location: &ObjectLocation, stored: &[u8]) -> Result<(), TaskError> {
        let phase =
            decode_blob(stored).map_err(|error| TaskError::Transient(format!("{location} is corrupt: {error}")))?;
        self.plan.phases.insert_phase(phase);
        Ok(())
    }

    /// Returns false if `decision` is not committed.
    pub async fn read_decision(&self, decision: TaskId) -> Result<bool, TaskError> {
        let location = self.plan.locate_commit(decision);
        let stored = self.platform.find_object(&location, None).await.map_err(classify_cloud_error)?;
        Ok(stored.map(|stored| self.insert_decision(&location, &stored.body)).transpose()?.is_some())
    }

    /// Reads the decisions that this process does not know yet, up to the first that it cannot read.
    pub async fn update_plan(&self) {
        while self.plan.get_final_task().is_none()
            && matches!(self.read_decision(self.plan.phases.get_last_phase().get_last_task()).await, Ok(true))
        {}
    }

    /// Also returns the number of its phases.
    fn encode_plan(&self) -> (usize, Bytes) {
        let (phase_count, mut encoded_plan) = (self.plan.phases.list_phases().count(), self.encoded_plan.lock());
        if encoded_plan.0 < phase_count {
            *encoded_plan = (phase_count, encode_blob(&self.plan));
        }
        encoded_plan.clone()
    }

    /// Records that this process has read its plan from the scratch. Call it before any invocation.
    pub fn record_stored_plan(&self) {
        *self.stored_phase_count.try_lock().expect("no upload has started") = self.plan.phases.list_phases().count();
    }

    /// Returns the plan for a payload. If it is too large, it is stored, and the result has only its location.
    pub async fn prepare_plan(&self) -> Result<(Bytes, Option<ObjectLocation>), CloudError> {
        let (phase_count, plan) = self.encode_plan();
        if plan.len() <= MAX_INLINE_PLAN_BYTES {
            return Ok((plan, None));
        }
        let mut stored_phase_count = self.stored_phase_count.lock().await;
        if *stored_phase_count < phase_count {
            self.scratch.write_object(&self.plan.locate_plan(phase_count), vec![plan]).await?;
            *stored_phase_count = phase_count;
        }
        Ok((Bytes::new(), Some(self.plan.locate_plan(*stored_phase_count))))
    }

    /// Waits for the worker's response. Each function has its own concurrency limit, so `refusal_count`, the number of
    /// earlier calls that failed, selects another one.
    pub async fn invoke_worker(
        &self,
        worker_index: u32,
        generation: u32,
        role: Role,
        refusal_count: u32,
    ) -> Result<InvokeOutput, CloudError> {
        self.send_invocation(worker_index, generation, role, refusal_count, InvocationType::RequestResponse).await
    }

    /// Invokes a worker as an `Event`, which outlives the caller, unless another process has claimed that call. The
    /// launcher retries it for minutes after a refusal, also once the query has ended.
    ///
    /// If the launcher has not accepted the call by `deadline`, the claim is deleted, so that another process can make it.
    /// After ambiguous failures, the last call of a watchdog follows `last_call_time`. Returns true if this process has
    /// made the call.
    pub async fn enqueue_worker(
        &self,
        worker_index: u32,
        generation: u32,
        role: Role,
        last_call_time: Option<Instant>,
        deadline: Instant,
    ) -> Result<bool, CloudError> {
        let claim_location = match role {
            Role::Watchdog => self.plan.locate_watchdog_claim(generation),
            _ => self.locate_heartbeat(worker_index, generation),
        };
        let is_claimed = self.scratch.acquire_key(&claim_location).await;
        if self.check_has_ended().await? {
            return self.scratch.delete_unconfirmed_writes().await.map(|()| false);
        } else if !is_claimed {
            return Ok(false);
        }
        let duration = deadline.saturating_duration_since(Instant::now());
        // A call that fails in this way may have been accepted, and a second watchdog would run until the query ends.
        let is_ambiguous = |result: &Result<(), CloudError>| {
            role == Role::Watchdog && result.as_ref().is_err_and(|error| error.kind == CloudErrorKind::Transient)
        };
        // An expiring watchdog has only a third of `duration` after `deadline`, also for the deletion of its claim.
        let list_timeout = WATCHDOG_LIST_TIMEOUT.min(duration / 6);
        let send_event = || async {
            let result = self.send_invocation(worker_index, generation, role, 0, InvocationType::Event).await.map(drop);
            if is_ambiguous(&result) {
                sleep(START_TIMEOUT.min(duration / 2)).await;
                // The wait after an earlier call could last until `deadline`.
                if let Some(call_time) = last_call_time.filter(|&time| time < Instant::now() + START_TIMEOUT) {
                    sleep_until(call_time).await;
                }
                if self.check_watchdog_has_started(generation, list_timeout).await {
                    return Ok(());
                }
            }
            result
        };
        // A client's `retry_timeout` is shorter than `duration`.
        let platform = self.platform.with_retry_timeout(Duration::MAX);
        let result = limit_duration(duration, platform.retry_request(send_event)).await;
        if is_ambiguous(&result) && self.check_watchdog_has_started(generation, list_timeout).await {
            return Ok(true);
        } else if result.is_err() {
            delete_locations(&self.platform, vec![claim_location]).await?;
        }
        result.map(|()| true)
    }

    /// Returns true if a watchdog of at least `generation` has a heartbeat, and false if the LIST fails.
    pub async fn check_watchdog_has_started(&self, generation: u32, list_timeout: Duration) -> bool {
        let prefix = self.plan.locate_secondary_heartbeats();
        let heartbeats = timeout(list_timeout, self.list_heartbeats_under(&prefix)).await;
        heartbeats.into_iter().flatten().flatten().any(|heartbeat| {
            heartbeat.generation >= generation && heartbeat.state == WorkerState::Running(WATCHDOG_PROGRESS)
        })
    }

    async fn send_invocation(
        &self,
        worker_index: u32,
        generation: u32,
        role: Role,
        refusal_count: u32,
        invocation_type: InvocationType,
    ) -> Result<InvokeOutput, CloudError> {
        let blobs = self.plan.select_blobs(&self.payload.blobs, worker_index, role);
        // An error of the store must not look like a refusal, or like a call that may have started a worker.
        let (plan, plan_location) = self.prepare_plan().await.map_err(|error| match error.is_retryable() {
            true => CloudError::new(CloudErrorKind::Conflict, error.message),
            false => error,
        })?;
        let shared = SharedPayload { plan, blobs };
        let (issued_unix_ms, is_event) = (self.platform.get_unix_ms(), invocation_type == InvocationType::Event);
        let invocation = Invocation { worker_index, generation, role, issued_unix_ms, is_event, plan_location, shared };
        let payload = encode_invocation(&invocation);
        let piece_index =
            if let Role::Helper { piece, .. } = role { piece.list_cuts().map(|cut| cut.index).sum() } else { 0 };
        // An environment serves one function. With the same choice in every query, a worker finds the one that its
        // predecessor has left warm.
        let first_index = if let Role::Task(call) = role { call.task.task_index } else { worker_index };
        let function_index = first_index + generation + piece_index + refusal_count;
        let function_name =
            self.plan.deployment.format_function_name(self.plan.query_id.get_function_set(), function_index);
        self.platform.invoker.invoke_function(&function_name, invocation_type, payload).await
    }
}
