//! Decides from late replies when a node is slow, and for how long it is then excluded from work.

use std::time::Duration;

use tokio::time::Instant;

use crate::topology::NodeIndex;

/// The score rises by at most one per interval, so that a single stall does not make a node slow.
const SCORE_INTERVAL: Duration = Duration::from_millis(400);
const SCORE_DECAY_SECONDS: f64 = 15.0;
pub const MIN_SLOW_SCORE: f64 = 5.0;
/// A slow node looks healthy while it gets no work, so it is taken back after a period that doubles with each relapse.
const MIN_EXCLUSION_PERIOD: Duration = Duration::from_secs(10);
const MAX_EXCLUSION_PERIOD: Duration = Duration::from_secs(320);

#[derive(Clone)]
pub struct SlownessTracker {
    /// As of `score_time`.
    score: f64,
    score_time: Instant,
    last_peer: Option<NodeIndex>,
    exclusion_end_time: Instant,
    exclusion_period: Duration,
}

impl SlownessTracker {
    pub fn new(now: Instant) -> Self {
        Self { score: 0.0, score_time: now, last_peer: None, exclusion_end_time: now, exclusion_period: Duration::ZERO }
    }

    pub fn get_score(&self, now: Instant) -> f64 {
        self.score * (-(now - self.score_time).as_secs_f64() / SCORE_DECAY_SECONDS).exp()
    }

    /// Records a delay between the node and `peer`, or within the node. A peer does not count twice in a row, so it
    /// cannot raise the score alone.
    pub fn record_delay(&mut self, peer: Option<NodeIndex>, now: Instant) {
        if (peer.is_none() || peer != self.last_peer) && now - self.score_time >= SCORE_INTERVAL {
            (self.score, self.score_time, self.last_peer) = (self.get_score(now) + 1.0, now, peer);
        }
    }

    pub fn is_excluded(&self, now: Instant) -> bool {
        self.exclusion_end_time > now
    }

    /// Returns whether an exclusion starts, which requires `min_score`.
    pub fn try_start_exclusion(&mut self, min_score: f64, now: Instant) -> bool {
        if self.is_excluded(now) || self.get_score(now) < min_score {
            return false;
        }
        let is_relapse = now - self.exclusion_end_time < MAX_EXCLUSION_PERIOD;
        let period = if is_relapse { 2 * self.exclusion_period } else { Duration::ZERO };
        self.exclusion_period = period.clamp(MIN_EXCLUSION_PERIOD, MAX_EXCLUSION_PERIOD);
        self.exclusion_end_time = now + self.exclusion_period;
        true
    }
}
