//! The end of an invocation: commits a failure, and leaves no scratch behind.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use coldq_aws::{CloudError, CloudErrorKind, ObjectSummary};
use coldq_protocol::{FailureKind, Outcome, QueryFailure, ResultManifest};
use futures::TryFutureExt;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::context::{Worker, WorkerEnd};
use crate::RuntimeError;
use crate::client_lease::SINGLE_WORKER_CLEANUP_AGE;
use crate::diagnosis::DIAGNOSIS_TIMEOUT;
use crate::outcome::read_outcome;
use crate::plan::{Phase, Reply, Role};
use crate::platform::limit_duration;
use crate::result_files::delete_unnamed_files;
use crate::scratch::{delete_locations, delete_scratch};

/// Bounds each step if the store does not answer. `gc` completes what is left.
const STEP_TIMEOUT: Duration = Duration::from_secs(20);
/// A diagnosis, the commit, and the delay until other workers see the outcome.
const FAILURE_CLAIM_DURATION: Duration = Duration::from_millis(1500);
const ABANDONED_WRITE_TIMEOUT: Duration = Duration::from_secs(1);
/// From the outcome until a worker stops waiting for its PUTs. The poll's response and the deletion take the rest of 2 s.
const MAX_EXIT_DELAY: Duration = Duration::from_millis(1450);
/// The wait for the claim of the deletion starts at most this late. A coordinator polls that much sooner than a worker.
const MAX_CLAIM_WAIT_DELAY: Duration = Duration::from_millis(500);
/// A worker waits this long for its unanswered PUTs, while the query runs. It is the store client's response timeout.
const LATE_WRITE_TIMEOUT: Duration = Duration::from_secs(8);
/// A PUT can take effect after its writer has crashed or dropped it. The deletion waits for most of those.
const LATE_WRITE_DELAY: Duration = Duration::from_millis(400);
/// After a failure, workers write until their next poll for the outcome. The deletion follows this much later.
const LAST_WRITE_MARGIN: Duration = Duration::from_millis(200);
/// Of the time until an expired worker's `exit_deadline`. The rest is left for the deletion of its claim.
const MAX_CALL_FRACTION: f64 = 0.75;

/// Returns `None` after logging why the step did not finish.
async fn run_step<T>(name: &str, step: impl Future<Output = Result<T, RuntimeError>>) -> Option<T> {
    let result = limit_duration(STEP_TIMEOUT, step).await;
    result.inspect_err(|error| tracing::warn!(%error, "cannot {name}")).ok()
}

impl Worker {
    pub async fn shut_down(&self, end: WorkerEnd) -> Result<Reply, CloudError> {
        Ok(match end {
            WorkerEnd::WorkDone => {
                run_step("record the worker's exit", self.exit_running_query()).await;
                Reply { is_superseded: self.is_superseded(), ..Reply::default() }
            }
            WorkerEnd::PieceComputed(piece) => {
                run_step("record the helper's exit", self.exit_running_query()).await;
                Reply { piece, ..Reply::default() }
            }
            WorkerEnd::TaskCommitted { is_contended } => {
                run_step("record the task's exit", self.exit_running_query()).await;
                Reply { is_task_committed: true, is_contended, ..Reply::default() }
            }
            WorkerEnd::Promoted { .. } => {
                timeout(ABANDONED_WRITE_TIMEOUT, self.write_heartbeat(None)).await.ok();
                run_step("record the watchdog's exit", self.exit_running_query()).await;
                Reply::default()
            }
            WorkerEnd::Expired { exit_deadline } => {
                let max_duration = exit_deadline.saturating_duration_since(Instant::now()).min(STEP_TIMEOUT);
                let call_deadline = Instant::now() + max_duration.mul_f64(MAX_CALL_FRACTION);
                let result = tokio::select! {
                    biased;
                    result = limit_duration(max_duration, self.enqueue_replacement(call_deadline)) => result,
                    () = self.wait_for_query_end() => return Ok(self.exit_ended_query(None).await),
                };
                match result {
                    // Perhaps no supervisor is left, but the launcher repeats a failed `Event`.
                    Err(error) if self.is_event && (self.role == Role::Watchdog || self.is_coordinator()) => {
                        return Err(error);
                    }
                    Err(error) => tracing::warn!(%error, "cannot invoke the replacement"),
                    Ok(()) => {}
                }
                Reply { needs_replacement: true, ..Reply::default() }
            }
            WorkerEnd::Disconnected(error) if self.query.call_log.is_unrecorded() && !self.is_event => {
                Reply { unrecorded_error: Some(error.to_string()), ..Reply::default() }
            }
            WorkerEnd::Disconnected(error) => return Err(error),
            WorkerEnd::ClockCorrected(_) => Reply::default(),
            WorkerEnd::OutcomeSeen => self.exit_ended_query(None).await,
            WorkerEnd::OutcomeCommitted(outcome) => self.exit_ended_query(Some(*outcome)).await,
            WorkerEnd::TimedOut => {
                self.fail_query(self.query.describe_timeout(self.children.get_last_launch_error())).await?
            }
            WorkerEnd::Failed(failure) => self.fail_query(failure).await?,
        })
    }

    async fn wait_for_query_end(&self) {
        loop {
            sleep(self.query.get_outcome_poll_interval()).await;
            if matches!(self.query.check_has_ended().await, Ok(true)) {
                return;
            }
        }
    }

    /// The response may reach nobody, since the client may have gone and the parent reaches its time limit first.
    async fn enqueue_replacement(&self, deadline: Instant) -> Result<(), CloudError> {
        match self.role {
            Role::Helper { .. } | Role::Task(_) => Ok(()),
            Role::Worker if self.must_exit() => Ok(()),
            role => self.query.enqueue_worker(self.index, self.generation + 1, role, None, deadline).await.map(drop),
        }
    }

    async fn fail_query(&self, failure: QueryFailure) -> Result<Reply, CloudError> {
        if self.role == Role::Worker {
            let (key, sample) = self.sample_usage(self.query.plan.phases.get_last_phase().get_last_task());
            self.query.own_ledger.lock().insert_sample(key, sample);
        }
        let commit_failure = async {
            if failure.kind != FailureKind::CostLimit && self.wait_for_other_failure().await? {
                Ok(None)
            } else {
                self.query.commit_failure(failure).await.map(Some)
            }
        };
        match limit_duration(STEP_TIMEOUT, commit_failure).await {
            Ok(committed) => {
                let own_outcome = committed.filter(|committed| committed.is_own).map(|committed| committed.outcome);
                Ok(self.exit_ended_query(own_outcome).await)
            }
            // If the workers' role lacks a permission, only a failed invocation can carry the cause to the client.
            Err(RuntimeError::Cloud(error)) if error.kind == CloudErrorKind::Rejected => Err(error),
            Err(error) => {
                tracing::warn!(%error, "cannot commit the failure");
                Ok(Reply::default())
            }
        }
    }

    /// Returns true if the query has ended. If all tasks fail, one worker diagnoses the query while the others wait.
    async fn wait_for_other_failure(&self) -> Result<bool, CloudError> {
        let (query, location) = (&self.query, self.query.plan.locate_failure_claim());
        if query.plan.worker_count == 1 || query.diagnosis.initialized() {
            return query.check_has_ended().await;
        }
        // Nothing polls for the outcome meanwhile.
        let claim = timeout(query.get_outcome_poll_interval(), query.scratch.create_claim(&location, Bytes::new()));
        let (claim, has_ended) = futures::join!(query.ended.run_until_cancelled(claim), query.check_has_ended());
        // The claim only saves requests, so an unanswered one is granted.
        let Some(Ok(is_claimed)) = claim else { return query.check_has_ended().await };
        let (mut has_ended, expiry_time) =
            (has_ended?, Instant::now() + query.platform.add_jitter(FAILURE_CLAIM_DURATION));
        while !is_claimed && !has_ended && Instant::now() < expiry_time {
            sleep(DIAGNOSIS_TIMEOUT).await;
            has_ended = query.check_has_ended().await?;
        }
        Ok(has_ended)
    }

    async fn exit_running_query(&self) -> Result<(), RuntimeError> {
        tokio::select! {
            biased;
            result = self.finish_last_writes() => result?,
            () = self.wait_for_query_end() => return self.delete_late_writes(Instant::now()).await,
        }
        if self.query.scratch.has_unconfirmed_writes() && self.query.check_has_ended().await? {
            self.query.scratch.delete_unconfirmed_writes().await?;
        }
        Ok(())
    }

    async fn finish_last_writes(&self) -> Result<(), CloudError> {
        let scratch = &self.query.scratch;
        timeout(ABANDONED_WRITE_TIMEOUT, scratch.finish_abandoned_writes()).await.ok();
        // A worker without any heartbeat would be taken for one that has not started.
        let has_heartbeat = self.has_twin() || self.has_heartbeat.load(Ordering::Relaxed);
        // One that waits for a write would be taken for a silent one.
        let needs_heartbeat = !has_heartbeat
            || self.query.plan.needs_last_heartbeat(self.index, self.generation)
            || self.query.plan.phases.list_phases().any(Phase::has_waves)
            || scratch.poll_abandoned_writes();
        let is_recorded_helper = matches!(self.role, Role::Helper { .. }) && self.secondary_id.get().is_some();
        if self.role == Role::Worker && !self.is_superseded() && needs_heartbeat || is_recorded_helper {
            self.write_heartbeat(None).await?;
        }
        timeout(LATE_WRITE_TIMEOUT, scratch.finish_all_writes()).await.ok();
        Ok(())
    }

    /// Deletes the writes that the deletion of all scratch may miss, once the store has answered them. A prompt exit
    /// takes precedence. `ended_at` is when this worker learned of the outcome.
    async fn delete_late_writes(&self, ended_at: Instant) -> Result<(), RuntimeError> {
        let scratch = &self.query.scratch;
        let remaining_time = MAX_EXIT_DELAY.saturating_sub(self.query.get_outcome_poll_interval());
        timeout_at(ended_at + remaining_time.min(ABANDONED_WRITE_TIMEOUT), scratch.finish_all_writes()).await.ok();
        Ok(scratch.delete_unconfirmed_writes().await?)
    }

    /// `own_outcome` is set if this worker committed the outcome.
    async fn exit_ended_query(&self, own_outcome: Option<Outcome>) -> Reply {
        let (query, plan, ended_at) = (&self.query, &self.query.plan, Instant::now());
        // The committer's response reaches the client sooner if it leaves the deletion to another coordinator.
        // A replacement does not, because the others may have been lost with its predecessor and still look alive.
        let is_coordinator_left =
            self.generation == 0 && self.roots.as_ref().is_some_and(|roots| roots.is_coordinator_running());
        let has_scratch = plan.worker_count > 1
            || self.generation > 0
            || plan.blob_layout.is_stored()
            || query.scratch.has_written()
            || query.get_age() > SINGLE_WORKER_CLEANUP_AGE;
        let deletes_scratch =
            has_scratch && if own_outcome.is_some() { !is_coordinator_left } else { self.is_coordinator() };
        let delete_all = async { if deletes_scratch { self.delete_query_garbage().await } else { Ok(()) } };
        let abandoned_count = query.scratch.count_abandoned_writes();
        futures::join!(
            run_step("delete late writes", self.delete_late_writes(ended_at)),
            run_step("delete unused result files", self.delete_own_result_files(own_outcome.as_ref())),
            run_step("delete scratch", delete_all),
        );
        // The claim of the deletion is a write too.
        if query.scratch.count_abandoned_writes() > abandoned_count {
            let start_time = Instant::now().min(ended_at + MAX_CLAIM_WAIT_DELAY);
            run_step("delete a late claim", self.delete_late_writes(start_time)).await;
        }
        Reply { outcome: own_outcome.filter(is_small), ..Reply::default() }
    }

    /// A losing attempt may write its files after the result directory was cleaned, and a query of one worker has no cleanup.
    async fn delete_own_result_files(&self, own_outcome: Option<&Outcome>) -> Result<(), RuntimeError> {
        let (platform, plan, keys) = (&self.query.platform, &self.query.plan, self.result_keys.lock().clone());
        if keys.is_empty() {
            return Ok(());
        }
        let outcome = match own_outcome {
            Some(outcome) => Some(outcome.clone()),
            None => read_outcome(platform, &plan.deployment, plan.query_id).await?,
        };
        let outcome = outcome.ok_or(RuntimeError::UnknownQuery(plan.query_id))?;
        let files = keys.into_iter().map(|key| ObjectSummary { key, ..ObjectSummary::default() }).collect();
        self.try_delete_result_files(&outcome, files).await
    }

    /// A role that any analyst can direct may delete no result file, so it leaves those of lost attempts to `gc`.
    async fn try_delete_result_files(&self, outcome: &Outcome, files: Vec<ObjectSummary>) -> Result<(), RuntimeError> {
        let (platform, plan) = (&self.query.platform, &self.query.plan);
        match delete_unnamed_files(platform, &plan.deployment, plan.query_id, outcome, files).await {
            Err(error) if !error.is_access_denied() => Err(error.into()),
            _ => Ok(()),
        }
    }

    async fn delete_query_garbage(&self) -> Result<(), RuntimeError> {
        let (platform, plan, started_at) = (&self.query.platform, &self.query.plan, Instant::now());
        // The claim only saves requests, so an unanswered one is granted.
        let claim = async {
            let location = plan.locate_cleanup_claim();
            let claim = timeout(ABANDONED_WRITE_TIMEOUT, self.query.scratch.acquire_key(&location));
            Ok(plan.worker_count == 1 || claim.await.unwrap_or(true))
        };
        let (is_claimed, (), outcome) = futures::try_join!(
            claim,
            delete_locations(platform, plan.list_running_signals()).err_into(),
            read_outcome(platform, &plan.deployment, plan.query_id),
        )?;
        if !is_claimed {
            return Ok(());
        }
        let outcome = outcome.ok_or(RuntimeError::UnknownQuery(plan.query_id))?;
        let delete_result_files = async {
            let files = platform.list_objects(&plan.deployment.locate_result_file(plan.query_id, "")).await?;
            self.try_delete_result_files(&outcome, files).await
        };
        let write_duration = match &outcome.result {
            _ if plan.worker_count == 1 => Duration::ZERO,
            Ok(_) => LATE_WRITE_DELAY,
            Err(_) => self.query.get_outcome_poll_interval() + LAST_WRITE_MARGIN,
        };
        let delete_all_scratch = async {
            sleep_until(started_at + write_duration).await;
            Ok(delete_scratch(platform, plan).await?)
        };
        futures::try_join!(delete_result_files, delete_all_scratch).map(drop)
    }
}

/// A response may have 6 MB. Inline result parts have at most 2 MiB, and other entries about 300 bytes.
fn is_small(outcome: &Outcome) -> bool {
    let count_entries = |manifest: &ResultManifest| manifest.parts.len() + manifest.schema.len() / 200;
    outcome.statistics.attempts.len() + outcome.result.as_ref().map_or(0, count_entries) < 4000
}
