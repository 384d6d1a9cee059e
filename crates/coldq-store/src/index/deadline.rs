//! Lets a leader refuse a command that was delayed after the checks on which it is based.
//!
//! A gateway reads the leader's clock, makes its checks, and sends the reading back with the command. Only that leader
//! evaluates the reading, so the clocks of different machines are never compared.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::error::{StoreError, StoreResult};

/// A reading of a [`LeaderClock`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct LeaderTime {
    clock_id: u64,
    term: u64,
    elapsed: Duration,
}

/// The leader that issued `start_time` must receive the command within `timeout` of it, and in the same term.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Deadline {
    pub start_time: LeaderTime,
    pub timeout: Duration,
}

/// A replica's monotonic clock.
pub struct LeaderClock {
    id: u64,
    origin: Instant,
}

impl LeaderClock {
    pub fn start() -> Self {
        Self { id: rand::random(), origin: Instant::now() }
    }

    pub fn read_time(&self, term: u64) -> LeaderTime {
        LeaderTime { clock_id: self.id, term, elapsed: self.origin.elapsed() }
    }

    /// Returns the deadline's `start_time`, unless the deadline has passed.
    pub fn check_deadline(&self, Deadline { start_time, timeout }: Deadline, term: u64) -> StoreResult<Instant> {
        let is_own_reading = (start_time.clock_id, start_time.term) == (self.id, term);
        let is_met = is_own_reading && self.origin.elapsed() <= start_time.elapsed + timeout;
        is_met.then(|| self.origin + start_time.elapsed).ok_or(StoreError::DeadlineExceeded)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn deadline_is_met_only_before_its_timeout_on_the_same_clock_and_term() {
        let (clock, timeout) = (LeaderClock::start(), Duration::from_secs(4));
        tokio::time::advance(10 * timeout).await;
        let (deadline, start_time) = (Deadline { start_time: clock.read_time(7), timeout }, Instant::now());

        tokio::time::advance(timeout).await;
        assert_eq!(clock.check_deadline(deadline, 7), Ok(start_time));
        assert_eq!(clock.check_deadline(deadline, 8), Err(StoreError::DeadlineExceeded));
        assert_eq!(LeaderClock::start().check_deadline(deadline, 7), Err(StoreError::DeadlineExceeded));

        tokio::time::advance(Duration::from_millis(1)).await;
        assert_eq!(clock.check_deadline(deadline, 7), Err(StoreError::DeadlineExceeded));
    }
}
