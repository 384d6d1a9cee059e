//! What a worker does besides its tasks: it polls for the outcome, writes heartbeats and enforces the cost limit.

use std::convert::Infallible;
use std::future::pending;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldq_aws::CloudError;
use coldq_protocol::Usage;
use futures::FutureExt;
use tokio::time::{Instant, sleep, sleep_until};

use super::activity::ActivityMonitor;
use super::context::{Worker, WorkerEnd};
use super::registration::{COST_CHECK_INTERVAL, RecordedUsage};
use crate::error::convert_to_failure;
use crate::heartbeat::{FIRST_INTERVAL, HEARTBEAT_TIMEOUT, MAX_FAST_WRITE_DURATION, WorkerProgress, encode_heartbeat};
use crate::plan::Role;
use crate::platform::limit_duration;

/// Coordinators poll more often, because the other workers learn of the outcome only after they do.
const COORDINATOR_OUTCOME_POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_POLL_PAUSE: Duration = Duration::from_secs(1);
/// A query with one worker usually ends before this, and then leaves no scratch to delete.
const SINGLE_WORKER_HEARTBEAT_DELAY: Duration = Duration::from_secs(1);
/// The loser of a claim exits about this long after its PUT has returned, when it has checked for the outcome.
const LOST_CLAIM_DELAY: Duration = Duration::from_millis(35);

impl Worker {
    pub async fn run_background_checks(&self) -> WorkerEnd {
        self.query.platform.request_meter.read_limiter.reset_limit(self.query.plan.peak_worker_count);
        let checks = futures::future::try_join(self.poll_outcome(), self.write_heartbeats());
        let cost_limit = self.query.wait_for_cost_limit(Some(self.index), self.generation > 0, || self.measure_usage());
        WorkerEnd::Failed(tokio::select! {
            biased;
            Err(error) = checks => convert_to_failure(error),
            failure = cost_limit, if self.is_coordinator() => failure,
            error = self.wait_for_unrecorded_cost_limit(), if !self.is_coordinator() => {
                return WorkerEnd::Disconnected(error);
            }
            error = self.wait_for_unobserved_cost(), if !self.is_coordinator() => return WorkerEnd::Disconnected(error),
            never = self.watch_peer_speeds() => match never {},
            never = self.query.replace_lost_client().then(|()| pending()), if self.is_coordinator() => never,
        })
    }

    async fn poll_outcome(&self) -> Result<Infallible, CloudError> {
        let interval = if self.is_coordinator() {
            COORDINATOR_OUTCOME_POLL_INTERVAL
        } else {
            self.query.get_outcome_poll_interval()
        };
        loop {
            let started_at = Instant::now();
            self.query.check_has_ended().await?;
            // Polls of an overloaded store leave it half of the time.
            sleep_until(started_at + interval.max(started_at.elapsed() + started_at.elapsed().min(MAX_POLL_PAUSE)))
                .await;
        }
    }

    /// `progress` is `None` for the last heartbeat.
    pub async fn write_heartbeat(&self, progress: Option<WorkerProgress>) -> Result<(), CloudError> {
        let location = match self.secondary_id.get() {
            Some(&id) => self.query.plan.locate_secondary_heartbeat(id, self.index, self.generation),
            None => self.query.locate_heartbeat(self.index, self.generation),
        };
        self.has_heartbeat.store(true, Ordering::Relaxed);
        self.query
            .scratch
            .write_object(&location, vec![encode_heartbeat(progress, &self.create_heartbeat_body())])
            .await
    }

    /// Creates the first heartbeat, and ends the invocation if its twin has done so before.
    async fn claim_worker(&self) -> Result<(), CloudError> {
        if !self.claim_heartbeat(WorkerProgress::default()).await? {
            self.mark_superseded();
            match self.terminate_worker(WorkerEnd::WorkDone).await {}
        }
        Ok(())
    }

    async fn write_heartbeats(&self) -> Result<Infallible, CloudError> {
        if let Role::Helper { .. } = self.role {
            return Ok(self.write_helper_heartbeats().await);
        } else if self.role != Role::Worker {
            return pending().await;
        }
        self.query.call_log.start_registration();
        let (mut due_at, mut monitor) = (Instant::now() + FIRST_INTERVAL, ActivityMonitor::new(self));
        if self.query.plan.worker_count == 1 {
            sleep(SINGLE_WORKER_HEARTBEAT_DELAY).await;
        } else if self.has_twin() {
            self.claim_worker().await?;
            let write_request_count = self.measure_usage().write_request_count;
            sleep(LOST_CLAIM_DELAY).await;
            self.twin_usage.get_or_init(|| Usage { write_request_count, ..self.measure_usage() });
        } else if self.is_coordinator() {
            // A detaching client waits for it.
            due_at = Instant::now();
        }
        sleep_until(due_at).await;
        let (mut was_lagging, mut latency, mut recorded) = (false, Duration::ZERO, RecordedUsage::default());
        loop {
            let measured_at = Instant::now();
            let (progress, interval) = monitor.measure_progress(self, latency);
            *self.query.progress.lock() = progress;
            let is_lagging = progress.is_stalled || progress.is_fast == Some(false);
            if measured_at >= due_at || is_lagging != was_lagging || self.is_record_outdated(&recorded) {
                recorded = self.sample_recorded_usage();
                (was_lagging, due_at) = (is_lagging, measured_at + interval);
                match limit_duration(HEARTBEAT_TIMEOUT, self.register_or_write_heartbeat(progress)).await {
                    Err(error) if error.is_retryable() => {
                        return Ok(self.terminate_worker(WorkerEnd::Disconnected(error)).await);
                    }
                    result => result?,
                }
                latency = measured_at.elapsed();
                self.was_last_heartbeat_fast.store(latency < MAX_FAST_WRITE_DURATION, Ordering::Relaxed);
            }
            // A measurement shortly before the renewal would leave the next one too short a sample.
            let check_at = Instant::now() + COST_CHECK_INTERVAL.max(latency);
            sleep_until(if check_at + FIRST_INTERVAL < due_at { check_at } else { due_at }).await;
        }
    }
}
