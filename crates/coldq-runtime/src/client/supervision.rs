//! Waits for one query's outcome, and meanwhile supervises the roots of its launch tree.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldq_aws::{CloudError, CloudErrorKind, GetOutput, ObjectLocation};
use coldq_protocol::{FailureKind, Outcome, QueryFailure, Usage};
use futures::future::{BoxFuture, OptionFuture, Shared};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::progress::CommitCounts;
use crate::RuntimeError;
use crate::client_lease::SINGLE_WORKER_CLEANUP_AGE;
use crate::failure_detector::{START_TIMEOUT, compute_congestion_margin};
use crate::outcome::{CommittedOutcome, complete_outcome, read_outcome};
use crate::query::Query;
use crate::scratch::delete_scratch;
use crate::supervisor::{LaunchMode, SupervisionEnd, Supervisor};

/// A look-up's outcome arrives in a response. Polls before the median cold start would only add to its cost.
pub const FIRST_POLL_AGE: Duration = Duration::from_millis(250);
const POLL_INTERVALS: Range<Duration> = Duration::from_millis(12)..Duration::from_millis(500);
/// The interval is the query's age divided by this.
const POLL_COUNT_PER_AGE: u32 = 80;
const MAX_CONCURRENT_POLL_COUNT: usize = 3;
/// Concurrent polls share the client's link, so each asks for at most 5 ms of it.
const POLL_BYTES: u64 = 256 << 10;
/// A larger outcome holds rows, whose download has its own timeout. This takes 0.5 s at the lowest supported rate.
const MAX_SMALL_OUTCOME_BYTES: u64 = 16 << 10;
/// How long before the deadline the client stops waiting for the store.
const DEADLINE_MARGIN: Duration = Duration::from_millis(100);
/// The time allowed for committing a failure if the deadline does not bound it.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
/// A client that is later than this after the deadline was suspended, and so gets `COMMIT_TIMEOUT` to find the outcome.
const MAX_TIMER_LATENESS: Duration = Duration::from_millis(250);
/// The time allowed for launching the roots of a detached query once a coordinator runs.
const LAUNCH_TIMEOUT: Duration = Duration::from_secs(3);
/// Coordinators delete scratch too, if any is running.
const DELETION_TIMEOUT: Duration = Duration::from_millis(300);
/// The time allowed for the client's own unanswered writes and their deletion, unless the query has failed.
const LATE_WRITE_TIMEOUT: Duration = Duration::from_secs(2);

pub fn compute_poll_interval(query_age: Duration) -> Duration {
    (query_age / POLL_COUNT_PER_AGE).clamp(POLL_INTERVALS.start, POLL_INTERVALS.end)
}

async fn wait_until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(POLL_INTERVALS.start).await;
    }
}

pub(super) struct SupervisedQuery {
    pub(super) query: Arc<Query>,
    pub(super) commit_counts: Mutex<CommitCounts>,
    supervisor: Arc<Supervisor>,
    supervision: Shared<BoxFuture<'static, SupervisionEnd>>,
    supervision_stop: CancellationToken,
    launch_task: Mutex<Option<AbortOnDropHandle<SupervisionEnd>>>,
    lease_task: Mutex<Option<AbortOnDropHandle<()>>>,
    outcome: Mutex<Option<Outcome>>,
    /// False for a query that was opened after its timeout was due.
    is_bound_by_deadline: bool,
}

impl SupervisedQuery {
    fn new(query: Arc<Query>, worker_indices: Range<u32>, mode: LaunchMode) -> Self {
        let supervisor = Arc::new(Supervisor::new(query.clone(), None, worker_indices, mode));
        let (owned_supervisor, supervision_stop) = (supervisor.clone(), CancellationToken::new());
        let stopped = supervision_stop.clone().cancelled_owned();
        let supervise_children = async move {
            tokio::select! {
                biased;
                () = stopped => SupervisionEnd::ChildrenDone,
                end = owned_supervisor.supervise_children() => end,
            }
        };
        let is_bound_by_deadline =
            matches!(mode, LaunchMode::LaunchAll) || query.platform.get_unix_ms() < query.plan.get_timeout_unix_ms();
        Self {
            is_bound_by_deadline,
            query,
            commit_counts: Mutex::default(),
            supervisor,
            supervision: supervise_children.boxed().shared(),
            supervision_stop,
            launch_task: Mutex::default(),
            lease_task: Mutex::default(),
            outcome: Mutex::default(),
        }
    }

    /// Starts to invoke the roots `worker_indices` in the background.
    pub fn launch(query: Arc<Query>, worker_indices: Range<u32>) -> Self {
        query.is_lease_holder.store(true, Ordering::Relaxed);
        let handle = Self::new(query, worker_indices, LaunchMode::LaunchAll);
        *handle.launch_task.lock() = Some(AbortOnDropHandle::new(tokio::spawn(handle.supervision.clone())));
        let (query, supervisor) = (handle.query.clone(), handle.supervisor.clone());
        let hold_lease = async move {
            let has_scratch = wait_until(|| {
                query.plan.worker_count > 1
                    || supervisor.is_coordinator_running()
                    || query.get_age() > SINGLE_WORKER_CLEANUP_AGE * 2
            });
            if query.ended.run_until_cancelled(has_scratch).await.is_some() {
                futures::join!(query.renew_client_lease(), query.hold_ticket());
            }
        };
        *handle.lease_task.lock() = Some(AbortOnDropHandle::new(tokio::spawn(hold_lease)));
        handle
    }

    /// Supervises the roots only while the caller waits for the outcome.
    pub fn attach(query: Arc<Query>) -> Self {
        let roots = query.plan.list_children(None);
        Self::new(query, roots, LaunchMode::READER)
    }

    /// Returns the stored outcome by the query's deadline, or an error that says that it is unknown.
    pub async fn wait_for_outcome(&self) -> Result<Outcome, RuntimeError> {
        if let Some(outcome) = self.outcome.lock().clone() {
            return Ok(outcome);
        }
        let watch_workers = async {
            match self.supervision.clone().await {
                SupervisionEnd::OutcomeReceived(outcome) => Ok(*outcome),
                SupervisionEnd::Failed(failure) => Err(failure),
                SupervisionEnd::ChildrenDone => std::future::pending().await,
            }
        };
        let result = tokio::select! {
            biased;
            result = watch_workers => result,
            outcome = self.poll_outcome() => Ok(outcome?),
            failure = self.query.wait_for_cost_limit(None, false, Usage::default) => Err(failure),
            () = self.query.wait_for_timeout() => {
                Err(self.query.describe_timeout(self.supervisor.get_last_launch_error()))
            }
        };
        match result {
            Ok(outcome) => Ok(self.record_outcome(outcome).await),
            Err(failure) => match self.retry_failure_commit(failure, &CancellationToken::new()).await {
                Err(RuntimeError::Cloud(cause) | RuntimeError::OutcomeUnknown { cause, .. })
                    if cause.is_access_denied() && !self.query.is_lease_holder.load(Ordering::Relaxed) =>
                {
                    self.wait_for_other_outcome().await
                }
                result => result,
            },
        }
    }

    /// For a reader that may not commit a failure. The query's own processes can do so until the deadline.
    async fn wait_for_other_outcome(&self) -> Result<Outcome, RuntimeError> {
        let (platform, plan) = (&self.query.platform, &self.query.plan);
        let outcome = match timeout(platform.get_time_until(plan.deadline_unix_ms), self.poll_outcome()).await {
            Ok(outcome) => Some(outcome?),
            Err(_) => read_outcome(platform, &plan.deployment, plan.query_id).await?,
        };
        let outcome = outcome.ok_or_else(|| RuntimeError::TimeoutNotStored(self.query.describe_timeout(None)))?;
        Ok(self.record_outcome(outcome).await)
    }

    /// Repeats [`Self::commit_failure`] after retryable errors, until the timeout or an interruption.
    pub async fn retry_failure_commit(
        &self,
        failure: QueryFailure,
        interrupt: &CancellationToken,
    ) -> Result<Outcome, RuntimeError> {
        let mut is_repeated = false;
        loop {
            let result = match self.commit_failure(failure.clone()).await {
                // The PUT of an earlier call may still take effect.
                Err(RuntimeError::Cloud(cause)) if is_repeated && !cause.is_retryable() => {
                    return Err(RuntimeError::OutcomeUnknown { query_id: self.query.plan.query_id, cause });
                }
                result => result,
            };
            is_repeated = true;
            let is_overdue = self.query.platform.get_unix_ms() >= self.query.plan.get_timeout_unix_ms();
            let is_retryable =
                matches!(&result, Err(RuntimeError::OutcomeUnknown { cause, .. }) if cause.is_retryable());
            if is_overdue || interrupt.is_cancelled() || !is_retryable {
                return result;
            }
            sleep(POLL_INTERVALS.start).await;
        }
    }

    /// Waits until one of the coordinators, which `self` has launched, runs and so can end the query alone. The other
    /// roots are launched only then, so that none holds the concurrency slot for which a coordinator waits.
    ///
    /// Returns the outcome if the query has ended, and fails if that is a timeout or a failure of the launch.
    pub async fn complete_detached_launch(self) -> Result<Option<Outcome>, RuntimeError> {
        let (query, plan) = (&self.query, &self.query.plan);
        let launch_other_roots = async {
            wait_until(|| self.supervisor.is_coordinator_running()).await;
            let indices = plan.count_coordinators()..plan.list_children(None).end;
            let others = Supervisor::new(query.clone(), None, indices, LaunchMode::LaunchAll);
            // The coordinators launch any root that this does not.
            tokio::select! {
                biased;
                () = others.supervise_children().then(|_| std::future::pending()) => {}
                () = wait_until(|| !self.supervisor.is_child_starting() && !others.is_child_starting()) => {}
                () = sleep(LAUNCH_TIMEOUT) => {}
            }
            // If this fails, the coordinators invoke it once the lease has expired. It is not repeated here, since a call
            // that has failed may have started a watchdog.
            timeout(LAUNCH_TIMEOUT * 2 + START_TIMEOUT, query.enqueue_watchdog(0)).await.ok();
        };
        let outcome = tokio::select! {
            biased;
            outcome = self.wait_for_outcome() => Some(outcome?),
            () = launch_other_roots => None,
        };
        timeout(self.limit_to_deadline(LATE_WRITE_TIMEOUT), self.release_lease()).await.ok();
        match outcome {
            Some(Outcome { result: Err(failure), .. })
                if failure.kind == FailureKind::Timeout
                    || matches!(self.supervision.peek(), Some(SupervisionEnd::Failed(_))) =>
            {
                Err(failure.into())
            }
            outcome => Ok(outcome),
        }
    }

    /// Leaves no write in flight, since a short query can end and delete its scratch while the client exits.
    async fn release_lease(&self) -> Result<(), CloudError> {
        let lease_task = self.lease_task.lock().take();
        OptionFuture::from(lease_task.inspect(AbortOnDropHandle::abort)).await;
        let scratch = &self.query.scratch;
        scratch.finish_all_writes().await;
        if scratch.has_unconfirmed_writes() && self.query.check_has_ended().await? {
            scratch.delete_unconfirmed_writes().await?;
        }
        Ok(())
    }

    /// A poll that starts just after the commit is faster than the commit's PUT and the committer's response.
    async fn poll_outcome(&self) -> Result<Outcome, RuntimeError> {
        let query = &self.query;
        if query.plan.is_only_worker_raced() {
            // The loser of the race may respond first, without the outcome.
            timeout(FIRST_POLL_AGE.saturating_sub(query.get_age()), self.supervision.clone()).await.ok();
        }
        let ticks = stream::unfold(Duration::ZERO, |delay| async move {
            sleep(delay).await;
            let congestion_interval = (compute_congestion_margin(&query.platform) / 4).min(POLL_INTERVALS.end);
            Some(((), compute_poll_interval(query.get_age()).max(congestion_interval)))
        });
        // Without the box, the compiler cannot prove that a caller in another crate has a `Send` future.
        let mut polls = ticks.map(|()| self.find_outcome_head()).buffer_unordered(MAX_CONCURRENT_POLL_COUNT).boxed();
        loop {
            let result = match polls.next().await.expect("the ticks do not end") {
                Ok(Some(head)) => complete_outcome(&query.platform, &self.locate_outcome(), head).await.map(Some),
                result => result.map(|_| None).map_err(RuntimeError::from),
            };
            match result {
                Ok(Some(outcome)) => return Ok(outcome),
                Ok(None) => {}
                Err(RuntimeError::Cloud(error)) if error.is_retryable() => {}
                Err(error) => return Err(error),
            }
        }
    }

    async fn find_outcome_head(&self) -> Result<Option<GetOutput>, CloudError> {
        self.query.scratch.poll_abandoned_writes();
        let finished_write_count = self.query.scratch.count_finished_writes();
        let head = self.query.platform.find_object(&self.locate_outcome(), Some(0..POLL_BYTES)).await?;
        if head.is_none() {
            self.query.scratch.confirm_writes(finished_write_count);
        }
        Ok(head)
    }

    fn locate_outcome(&self) -> ObjectLocation {
        self.query.plan.deployment.locate_outcome(self.query.plan.query_id)
    }

    /// Proposes a failure, and returns the stored outcome.
    pub async fn commit_failure(&self, failure: QueryFailure) -> Result<Outcome, RuntimeError> {
        if let Some(outcome) = self.outcome.lock().clone() {
            return Ok(outcome);
        }
        let (query, plan) = (&self.query, &self.query.plan);
        let commit_timeout = self.get_commit_timeout();
        let reason = failure.message.clone();
        let describe_unknown = |mut cause: CloudError| {
            cause.message = format!("{reason}, and committing that failed: {cause}");
            RuntimeError::OutcomeUnknown { query_id: plan.query_id, cause }
        };
        let wait_for_commit_timeout = async {
            sleep(commit_timeout).await;
            if commit_timeout < COMMIT_TIMEOUT && self.is_late() {
                sleep(COMMIT_TIMEOUT).await;
                return COMMIT_TIMEOUT;
            }
            commit_timeout
        };
        let is_timeout = failure.kind == FailureKind::Timeout;
        let read_stored_outcome = async || {
            let outcome = read_outcome(&query.platform, &plan.deployment, plan.query_id).await?;
            let outcome = outcome.ok_or(RuntimeError::UnknownQuery(plan.query_id))?;
            // A failure may be this client's, whose scratch then nobody else deletes.
            Ok(CommittedOutcome { is_own: outcome.result.is_err(), outcome })
        };
        // The coordinators commit the timeout too, and may get a response sooner. Returns `None` for a large outcome.
        let find_other_outcome = async {
            loop {
                sleep(commit_timeout / 8).await;
                match query.platform.find_object(&self.locate_outcome(), Some(0..1)).await {
                    Ok(Some(head)) if head.object_size > MAX_SMALL_OUTCOME_BYTES => return None,
                    Ok(Some(_)) => return Some(read_stored_outcome().await),
                    _ => {}
                }
            }
        };
        let committed = tokio::select! {
            biased;
            committed = query.commit_failure(failure) => committed,
            committed = find_other_outcome, if is_timeout => match committed {
                Some(committed) => committed,
                None => Ok(read_stored_outcome().await?),
            },
            duration = wait_for_commit_timeout => {
                Err(CloudError::new(CloudErrorKind::Transient, format!("no response within {duration:.1?}")).into())
            }
        };
        let committed = committed.map_err(|error| match error {
            RuntimeError::Cloud(cause) if cause.is_retryable() || cause.may_be_stored => describe_unknown(cause),
            error => error,
        })?;
        if committed.is_own {
            timeout(self.limit_cleanup(DELETION_TIMEOUT), delete_scratch(&query.platform, plan)).await.ok();
        }
        Ok(self.record_outcome(committed.outcome).await)
    }

    pub fn get_commit_timeout(&self) -> Duration {
        if self.is_late() { COMMIT_TIMEOUT } else { self.limit_to_deadline(COMMIT_TIMEOUT) }
    }

    /// Returns true if a suspension of this process has already made it miss the deadline.
    fn is_late(&self) -> bool {
        self.query.platform.get_time_since(self.query.plan.deadline_unix_ms) > MAX_TIMER_LATENESS
    }

    /// Shortens `duration` so that a client that has waited for the query returns by its deadline.
    fn limit_to_deadline(&self, duration: Duration) -> Duration {
        if !self.is_bound_by_deadline {
            return duration;
        }
        self.query
            .platform
            .get_time_until(self.query.plan.deadline_unix_ms)
            .saturating_sub(DEADLINE_MARGIN)
            .min(duration)
    }

    /// Leaves most of the time until the deadline to the exit of the process, which is slow on a busy machine.
    fn limit_cleanup(&self, duration: Duration) -> Duration {
        self.limit_to_deadline(duration * 3) / 3
    }

    async fn record_outcome(&self, outcome: Outcome) -> Outcome {
        self.launch_task.lock().take();
        self.query.ended.cancel();
        let lease_task = OptionFuture::from(self.lease_task.lock().take());
        let delete_writes = async {
            // The supervisor's claims in flight enter the write log when it stops.
            self.supervision_stop.cancel();
            futures::join!(self.supervision.clone(), lease_task);
            self.query.scratch.finish_all_writes().await;
            self.query.scratch.delete_unconfirmed_writes().await
        };
        let duration = if outcome.result.is_ok() { LATE_WRITE_TIMEOUT } else { DELETION_TIMEOUT };
        timeout(self.limit_cleanup(duration), delete_writes).await.ok();
        self.outcome.lock().insert(outcome).clone()
    }
}
