//! What a worker does besides its tasks: it polls for the outcome, writes heartbeats and enforces the cost limit.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use bytes::Bytes;
use coldq_aws::CloudError;
use coldq_protocol::{FailureKind, QueryFailure};
use tokio::time::{Instant, sleep, sleep_until};

use super::context::{Worker, WorkerEnd};
use crate::error::convert_to_failure;
use crate::heartbeat::{FIRST_INTERVAL, HeartbeatBody, Pace, WorkerState, encode_heartbeat};
use crate::plan::Role;
use crate::usage_estimate::estimate_usage;

/// Finishers poll more often, because the other workers learn of the outcome only after they do.
const FINISHER_OUTCOME_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A query with one worker usually ends before this, and then leaves no scratch to delete.
const LONE_WORKER_HEARTBEAT_DELAY: Duration = Duration::from_secs(1);
/// The loser of a claim exits about this long after its PUT has returned, when it has checked for the outcome.
const LOST_CLAIM_DELAY: Duration = Duration::from_millis(35);
/// A shorter sample of the CPU share says more about request latency than about the machine.
const MIN_CPU_SAMPLE_DURATION: Duration = Duration::from_millis(200);
const COST_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// An estimate costs 32 GETs, so it starts only when the limit is near: if all workers used this many times as much as
/// this one, the query would exceed it.
const COST_CHECK_MARGIN: f64 = 4.0;

/// Cumulative times.
struct CpuSample {
    /// While a task had work.
    busy_time: Duration,
    cpu_seconds: f64,
    run_queue_time: Duration,
}

impl Worker {
    pub async fn run_background_checks(&self) -> WorkerEnd {
        let checks = futures::try_join!(self.poll_outcome(), self.write_heartbeats(), self.enforce_cost_limit());
        let Err(error) = checks;
        WorkerEnd::Failed(convert_to_failure(error))
    }

    async fn poll_outcome(&self) -> Result<Infallible, CloudError> {
        let interval =
            if self.roots.is_some() { FINISHER_OUTCOME_POLL_INTERVAL } else { self.query.get_outcome_poll_interval() };
        loop {
            let next_poll_at = Instant::now() + interval;
            self.query.check_has_ended().await?;
            sleep_until(next_poll_at).await;
        }
    }

    pub async fn write_heartbeat(&self, state: WorkerState) -> Result<(), CloudError> {
        let location = self.query.locate_heartbeat(self.index, self.generation);
        self.query.scratch.write_object(&location, vec![self.encode_own_heartbeat(state)]).await
    }

    fn encode_own_heartbeat(&self, state: WorkerState) -> Bytes {
        let body = HeartbeatBody { usage: self.measure_usage(), written_unix_ms: self.query.platform.get_unix_ms() };
        encode_heartbeat(state, &body)
    }

    /// Creates the first heartbeat, and ends the invocation if its twin has done so before.
    async fn claim_worker(&self) -> Result<(), CloudError> {
        let location = self.query.locate_heartbeat(self.index, self.generation);
        let heartbeat = self.encode_own_heartbeat(WorkerState::Running(Pace::default()));
        if !self.query.scratch.claim_object(&location, heartbeat).await? {
            self.mark_superseded();
            match self.terminate_worker(WorkerEnd::WorkDone).await {}
        }
        Ok(())
    }

    async fn write_heartbeats(&self) -> Result<Infallible, CloudError> {
        if matches!(self.role, Role::Piece { .. }) {
            return pending().await;
        }
        let (mut first_interval, mut pace, mut sampled) = (Some(FIRST_INTERVAL), Pace::default(), self.sample_cpu());
        if self.query.plan.worker_count == 1 {
            sleep(LONE_WORKER_HEARTBEAT_DELAY).await;
        } else if self.has_twin() {
            let next_write_at = Instant::now() + first_interval.take().unwrap_or_default();
            self.claim_worker().await?;
            sleep(LOST_CLAIM_DELAY).await;
            self.twin_usage.get_or_init(|| self.measure_usage());
            sleep_until(next_write_at).await;
        }
        loop {
            let next_write_at = Instant::now() + first_interval.take().unwrap_or(self.query.get_heartbeat_interval());
            let sample = self.sample_cpu();
            let busy_time = sample.busy_time.saturating_sub(sampled.busy_time);
            if busy_time >= MIN_CPU_SAMPLE_DURATION {
                let cpu_fraction = (sample.cpu_seconds - sampled.cpu_seconds) / busy_time.as_secs_f64();
                pace.cpu_percent = pace.cpu_percent.max(Some((cpu_fraction * 100.0).min(100.0) as u8));
                pace.is_contended = sample.run_queue_time.saturating_sub(sampled.run_queue_time) > busy_time / 2;
                sampled = sample;
            }
            // A backup would be throttled too, and would take requests from the other tasks.
            let is_throttled = self.measure_usage().throttled_request_count > 0;
            pace.remaining_time =
                self.forecast.lock().predict_remaining_time().filter(|time| time.is_zero() || !is_throttled);
            *self.query.pace.lock() = pace;
            self.write_heartbeat(WorkerState::Running(pace)).await?;
            sleep_until(next_write_at).await;
        }
    }

    fn sample_cpu(&self) -> CpuSample {
        CpuSample {
            busy_time: self.execution_time.get_total().saturating_sub(self.wait_time.get_total()),
            cpu_seconds: self.measure_usage().cpu_seconds,
            run_queue_time: (self.query.platform.run_queue_meter)(),
        }
    }

    async fn enforce_cost_limit(&self) -> Result<Infallible, CloudError> {
        let plan = &self.query.plan;
        let Some(limit_dollars) = plan.cost_limit_dollars.filter(|_| self.roots.is_some()) else {
            return pending().await;
        };
        loop {
            sleep(COST_CHECK_INTERVAL).await;
            let own_dollars = self.measure_usage().compute_cost_dollars();
            if own_dollars * f64::from(plan.worker_count) * COST_CHECK_MARGIN < limit_dollars {
                continue;
            }
            let dollars = estimate_usage(&self.query).await?.usage.compute_cost_dollars().max(own_dollars);
            if dollars > limit_dollars {
                let message =
                    format!("the query was stopped at a cost of ${dollars:.6}, above its limit of ${limit_dollars}");
                return Ok(self
                    .terminate_worker(WorkerEnd::Failed(QueryFailure::new(FailureKind::CostLimit, message)))
                    .await);
            }
        }
    }
}
