//! Measures how long a repeated request has been getting 507, so that neither a short shortage of space ends it, nor
//! the time that other errors took.

use std::time::Duration;

use tokio::time::Instant;

use crate::CloudError;

/// Outlasts the deletion of an ended query's scratch. The query then fails, which frees its own.
const FULL_STORE_TIMEOUT: Duration = Duration::from_secs(10);
/// The most that one 507 counts, since its attempt may include the store client's retries of 503s. The stand-in store
/// takes up to 3 s for a 507, and the delay before an attempt is about 1 s at most.
const MAX_ATTEMPT_DURATION: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub struct FullStoreTimer {
    last_error_time: Option<Instant>,
    duration: Duration,
}

impl FullStoreTimer {
    /// Counts the time since the previous error if `error` is a 507.
    pub(crate) fn record_error(&mut self, error: &CloudError) {
        if let Some(previous_time) = self.last_error_time.replace(Instant::now()).filter(|_| error.is_store_full()) {
            self.duration += previous_time.elapsed().min(MAX_ATTEMPT_DURATION);
        }
    }

    pub(crate) fn get_duration(&self) -> Duration {
        self.duration
    }

    /// Takes the error of each attempt, and makes a 507 final once those have taken [`FULL_STORE_TIMEOUT`].
    pub fn reject_if_store_stays_full(&mut self, error: CloudError) -> CloudError {
        self.record_error(&error);
        if self.duration >= FULL_STORE_TIMEOUT { error.reject_if_store_full() } else { error }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pacing::RateScope;
    use crate::retry::Retrier;
    use crate::{CloudErrorKind, CreationState, ObjectLocation, RetryPolicy};

    fn create_error(status_code: u16) -> CloudError {
        CloudError { status_code: Some(status_code), ..CloudError::new(CloudErrorKind::Transient, "scripted") }
    }

    /// `get_status` maps the elapsed seconds and the attempt's index to the status. Returns the result and the seconds
    /// of a repeated PUT, and then those of a conditional one.
    async fn run_puts(get_status: impl Fn(u64, u32) -> u16) -> [(Result<(), CloudErrorKind>, u64); 2] {
        let (start_time, attempt_count) = (std::cell::Cell::new(Instant::now()), std::cell::Cell::new(0));
        let send_put = async || {
            let attempt_index = attempt_count.replace(attempt_count.get() + 1);
            match get_status(start_time.get().elapsed().as_secs(), attempt_index) {
                200 => Ok(String::new()),
                status_code => Err(create_error(status_code)),
            }
        };
        let finish_put = |result: Result<(), CloudError>| {
            attempt_count.set(0);
            (result.map_err(|error| error.kind), start_time.replace(Instant::now()).elapsed().as_secs())
        };
        let scope = RateScope::new(&ObjectLocation::new("bucket", "key"), true);
        let result = Retrier::new(RetryPolicy::default(), 0).run(scope, CloudError::is_retryable, send_put).await;
        let repeated = finish_put(result.map(drop));
        let send_get = async || Err(CloudError::new(CloudErrorKind::NotFound, "scripted"));
        let result = CreationState::default().create_with_requests(send_put, send_get, |_, _| true).await;
        [repeated, finish_put(result.map(drop))]
    }

    #[tokio::test(start_paused = true)]
    async fn store_that_stays_full_rejects_a_put_after_10_to_15_seconds() {
        let rejection = Err(CloudErrorKind::Rejected);
        assert_eq!(run_puts(|_, _| 507).await, [(rejection, 14), (rejection, 10)]);
    }

    #[tokio::test(start_paused = true)]
    async fn time_of_other_errors_does_not_count_as_that_of_507s() {
        let get_status = |seconds, _| match seconds {
            0 | 13..18 => 507,
            1..13 => 500,
            _ => 200,
        };
        assert_eq!(run_puts(get_status).await.map(|(result, _)| result), [Ok(()); 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn other_errors_between_507s_do_not_restart_their_time() {
        for (result, seconds) in run_puts(|_, index| if index % 3 == 0 { 500 } else { 507 }).await {
            assert!(result == Err(CloudErrorKind::Rejected) && seconds < 30, "result={result:?}, seconds={seconds}");
        }
    }
}
