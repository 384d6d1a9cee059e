//! Limits the repetitions of reads that timed out, because an overloaded store may still be serving their first attempts.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// A read that fails after this long has timed out.
pub(crate) const MIN_TIMEOUT_DURATION: Duration = Duration::from_secs(5);
const MAX_TOKEN_COUNT: f64 = 16.0;
/// Keeps probing a store that answers nothing.
const TOKENS_PER_SECOND: f64 = 2.0;
/// A prompt response shows that the store has recovered, and so funds a whole repetition.
const MAX_PROMPT_DURATION: Duration = Duration::from_secs(1);
const TOKENS_PER_SLOW_RESPONSE: f64 = 0.1;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug)]
pub(crate) struct RetryBudget {
    /// The token count at that time.
    state: Mutex<(f64, Instant)>,
}

impl RetryBudget {
    pub fn new() -> Self {
        Self { state: Mutex::new((MAX_TOKEN_COUNT, Instant::now())) }
    }

    pub fn record_response(&self, duration: Duration) {
        self.adjust_tokens(if duration <= MAX_PROMPT_DURATION { 1.0 } else { TOKENS_PER_SLOW_RESPONSE });
    }

    /// Waiting reads race for each token. In a queue, one that its caller has stopped polling would block the rest.
    pub async fn acquire_token(&self) {
        while !self.adjust_tokens(-1.0) {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns false, and changes nothing, if the count would become negative.
    fn adjust_tokens(&self, amount: f64) -> bool {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let token_count = MAX_TOKEN_COUNT.min(state.0 + (now - state.1).as_secs_f64() * TOKENS_PER_SECOND) + amount;
        if token_count >= 0.0 {
            *state = (token_count, now);
        }
        token_count >= 0.0
    }
}
