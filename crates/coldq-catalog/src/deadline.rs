//! The timeout and the interruption that cover one whole statement.

use std::time::{Duration, Instant};

use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{CatalogError, Result};

/// The end of the timeout that is reserved for final steps. A query times out earlier still.
const MAX_RESERVED_TIME: Duration = Duration::from_millis(400);
const RESERVED_TIMEOUT_FRACTION: f64 = 0.2;
/// The time allowed for a final step after an interruption, or after a suspension of the process past the deadline.
const GRACE_PERIOD: Duration = Duration::from_secs(2);
/// A timer that is later than this shows that the process was suspended.
const MAX_TIMER_LATENESS: Duration = Duration::from_millis(250);

#[derive(Debug, Clone)]
pub struct Deadline {
    pub start_time: Instant,
    pub timeout: Duration,
    pub interrupt: CancellationToken,
}

impl Deadline {
    /// Starts now, and cannot be interrupted.
    pub fn from_timeout(timeout: Duration) -> Self {
        Self { start_time: Instant::now(), timeout, interrupt: CancellationToken::new() }
    }

    fn get_remaining_step_time(&self) -> Duration {
        let reserved_time = self.timeout.mul_f64(RESERVED_TIMEOUT_FRACTION).min(MAX_RESERVED_TIME);
        self.timeout.saturating_sub(self.start_time.elapsed() + reserved_time)
    }

    /// Fails if the statement must not start another step.
    pub fn check_can_continue(&self) -> Result<()> {
        if self.interrupt.is_cancelled() {
            Err(CatalogError::Interrupted)
        } else if self.get_remaining_step_time().is_zero() {
            Err(CatalogError::TimedOut(self.timeout))
        } else {
            Ok(())
        }
    }

    /// Runs a step without a visible effect, and drops it at an interruption or shortly before the deadline.
    pub async fn run_step<T, E: From<CatalogError>>(&self, step: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        self.check_can_continue()?;
        tokio::select! {
            biased;
            result = step => result,
            () = self.interrupt.cancelled() => Err(CatalogError::Interrupted.into()),
            () = sleep(self.get_remaining_step_time()) => Err(CatalogError::TimedOut(self.timeout).into()),
        }
    }

    /// Runs a commit or a cleanup, which an interruption does not end at once. Returns `None` if it was dropped.
    pub async fn run_final_step<T>(&self, step: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            output = step => Some(output),
            () = self.wait_for_expiry() => None,
        }
    }

    /// Returns at the deadline, or a grace period after an interruption.
    pub async fn wait_for_expiry(&self) {
        let wait_for_deadline = async {
            sleep(self.timeout.saturating_sub(self.start_time.elapsed())).await;
            if self.start_time.elapsed().saturating_sub(self.timeout) > MAX_TIMER_LATENESS {
                sleep(GRACE_PERIOD).await;
            }
        };
        tokio::select! {
            () = wait_for_deadline => {}
            () = async { self.interrupt.cancelled().await; sleep(GRACE_PERIOD).await } => {}
        }
    }
}
