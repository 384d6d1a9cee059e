//! Goes around store nodes that fail or are late.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};

use super::BlockNode;
use crate::error::{StoreError, StoreResult};
use crate::health::Route;
use crate::topology::NodeIndex;

/// Decides when a request is late. The threshold follows the recent latency, because a fixed one would double the
/// traffic of a node whose own link is saturated.
pub struct LatencyTracker {
    min_threshold: Duration,
    mean_latency_us: AtomicU64,
}

impl LatencyTracker {
    pub fn new(min_threshold: Duration) -> Self {
        Self { min_threshold, mean_latency_us: 0.into() }
    }

    pub fn get_mean_latency(&self) -> Duration {
        Duration::from_micros(self.mean_latency_us.load(Ordering::Relaxed))
    }

    pub fn get_late_threshold(&self) -> Duration {
        (3 * self.get_mean_latency()).clamp(self.min_threshold, 8 * self.min_threshold)
    }

    pub fn record_latency(&self, latency: Duration) {
        let mean_us = self.mean_latency_us.load(Ordering::Relaxed);
        let latency_us = latency.min(2 * self.get_late_threshold()).as_micros() as u64;
        self.mean_latency_us.store((15 * mean_us + latency_us) / 16, Ordering::Relaxed);
    }
}

pub struct HedgePolicy {
    pub latency: LatencyTracker,
    pub timeout: Duration,
}

impl HedgePolicy {
    pub fn for_reads() -> Self {
        Self { latency: LatencyTracker::new(Duration::from_millis(250)), timeout: Duration::from_secs(15) }
    }

    pub fn for_writes() -> Self {
        Self { latency: LatencyTracker::new(Duration::from_millis(750)), timeout: Duration::from_secs(30) }
    }
}

impl BlockNode {
    /// Runs `attempt` on `required_count` of the `candidates`, and on one more whenever an attempt fails or all are
    /// late. Returns the first `required_count` results.
    pub(super) async fn run_hedged<T, F: Future<Output = StoreResult<T>>>(
        &self,
        policy: &HedgePolicy,
        candidates: impl IntoIterator<Item = NodeIndex>,
        required_count: usize,
        attempt: impl Fn(NodeIndex) -> F,
    ) -> StoreResult<Vec<(NodeIndex, T)>> {
        let mut candidates = candidates.into_iter();
        let deadline = Instant::now() + policy.timeout;
        let (mut attempts, mut pending_nodes, mut results) = (FuturesUnordered::new(), Vec::new(), Vec::new());
        let mut last_error = StoreError::Unavailable("too few store nodes are available for the block".to_owned());
        let (mut start_count, mut is_late) = (required_count, false);
        while results.len() < required_count {
            let now = Instant::now();
            for node in candidates.by_ref().take(start_count) {
                let future = attempt(node);
                attempts.push(async move { (node, now, future.await) });
                pending_nodes.push(node);
                if is_late {
                    self.counters.blocks.lock().hedge_count += 1;
                }
            }
            start_count = 1;
            let late_time = deadline.min(now + policy.latency.get_late_threshold());
            let result = tokio::select! {
                biased;
                result = attempts.next() => Ok(result),
                _ = timeout_at(late_time, self.wait_for_new_failure(&pending_nodes)) => Err(()),
            };
            is_late = result.is_err();
            match result {
                Ok(None) => return Err(last_error),
                Ok(Some((node, start_time, result))) => {
                    pending_nodes.retain(|&pending_node| pending_node != node);
                    match result {
                        Ok(output) => {
                            policy.latency.record_latency(start_time.elapsed());
                            results.push((node, output));
                            start_count = 0;
                        }
                        Err(error) => {
                            if matches!(error, StoreError::Unavailable(_)) {
                                self.health.start_probing(node);
                            }
                            last_error = error;
                        }
                    }
                }
                Err(()) if Instant::now() >= deadline => {
                    let message = format!("store nodes {pending_nodes:?} did not reply in {:?}", policy.timeout);
                    return Err(StoreError::Unavailable(message));
                }
                Err(()) => pending_nodes.iter().for_each(|&node| self.health.start_probing(node)),
            }
        }
        Ok(results)
    }

    /// Returns when more of `nodes` are down than at the call.
    async fn wait_for_new_failure(&self, nodes: &[NodeIndex]) {
        let count_failures = || nodes.iter().filter(|&&node| self.health.get_route(node) == Route::Down).count();
        let initial_count = count_failures();
        self.health.wait_for_routes(|| count_failures() > initial_count).await;
    }
}
