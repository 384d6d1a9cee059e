//! Goes around store nodes that fail or are late.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

use super::BlockNode;
use crate::error::{StoreError, StoreResult};
use crate::topology::NodeIndex;

const SUSPICION_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const SUSPICION_PERIOD: Duration = Duration::from_secs(3);

/// Remembers which nodes recently failed or were late, here or according to the index.
pub struct PeerHealth {
    origin: Instant,
    suspect_until_ms: Vec<AtomicU64>,
}

impl PeerHealth {
    pub fn new(node_count: usize) -> Self {
        Self { origin: Instant::now(), suspect_until_ms: (0..node_count).map(|_| AtomicU64::new(0)).collect() }
    }

    pub fn mark_suspects(&self, nodes: &[NodeIndex]) {
        for until_ms in nodes.iter().filter_map(|&node| self.suspect_until_ms.get(usize::from(node))) {
            until_ms.store((self.origin.elapsed() + SUSPICION_PERIOD).as_millis() as u64, Ordering::Relaxed);
        }
    }

    fn is_suspect(&self, node: NodeIndex, now: Instant) -> bool {
        let now_ms = (now - self.origin).as_millis() as u64;
        self.suspect_until_ms.get(usize::from(node)).is_none_or(|until_ms| until_ms.load(Ordering::Relaxed) > now_ms)
    }
}

/// Decides when an attempt is late. The threshold follows the recent latency, because a fixed one would double the
/// traffic of a node whose own link is saturated.
pub struct HedgePolicy {
    min_delay: Duration,
    timeout: Duration,
    mean_latency_us: AtomicU64,
}

impl HedgePolicy {
    pub fn for_reads() -> Self {
        Self { min_delay: Duration::from_millis(250), timeout: Duration::from_secs(15), mean_latency_us: 0.into() }
    }

    pub fn for_writes() -> Self {
        Self { min_delay: Duration::from_millis(750), timeout: Duration::from_secs(30), mean_latency_us: 0.into() }
    }

    fn get_delay(&self) -> Duration {
        let mean_latency = Duration::from_micros(self.mean_latency_us.load(Ordering::Relaxed));
        (3 * mean_latency).clamp(self.min_delay, 8 * self.min_delay)
    }

    fn record_latency(&self, latency: Duration) {
        let mean_us = self.mean_latency_us.load(Ordering::Relaxed);
        let latency_us = latency.min(2 * self.get_delay()).as_micros() as u64;
        self.mean_latency_us.store((15 * mean_us + latency_us) / 16, Ordering::Relaxed);
    }
}

impl BlockNode {
    /// Runs `attempt` on `required_count` of the `candidates`, and on one more whenever an attempt fails or all are
    /// late. Returns the first `required_count` results.
    pub(super) async fn run_hedged<T, F: Future<Output = StoreResult<T>>>(
        &self,
        policy: &HedgePolicy,
        mut candidates: Vec<NodeIndex>,
        required_count: usize,
        attempt: impl Fn(NodeIndex) -> F,
    ) -> StoreResult<Vec<(NodeIndex, T)>> {
        let start_time = Instant::now();
        // The keys are cached, because other threads change them during the sort.
        candidates.sort_by_cached_key(|&node| self.health.is_suspect(node, start_time));
        let mut candidates = candidates.into_iter();
        let deadline = start_time + policy.timeout;
        let (mut attempts, mut pending_nodes, mut results) = (FuturesUnordered::new(), Vec::new(), Vec::new());
        let mut last_error = StoreError::Unavailable("the block has no location".to_owned());
        let mut start_count = required_count;
        while results.len() < required_count {
            let now = Instant::now();
            for node in candidates.by_ref().take(start_count) {
                let future = attempt(node);
                attempts.push(async move { (node, now, future.await) });
                pending_nodes.push(node);
            }
            start_count = 1;
            let result = tokio::select! {
                biased;
                result = attempts.next() => Ok(result),
                () = self.wait_until_late(&pending_nodes, now, deadline.min(now + policy.get_delay())) => Err(()),
            };
            match result {
                Ok(None) => return Err(last_error),
                Ok(Some((node, start_time, result))) => {
                    pending_nodes.retain(|&pending_node| pending_node != node);
                    match result {
                        Ok(output) => {
                            policy.record_latency(start_time.elapsed());
                            results.push((node, output));
                            start_count = 0;
                        }
                        Err(error) => {
                            if matches!(error, StoreError::Unavailable(_)) {
                                self.health.mark_suspects(&[node]);
                            }
                            last_error = error;
                        }
                    }
                }
                Err(()) if Instant::now() >= deadline => {
                    let message = format!("store nodes {pending_nodes:?} did not reply in {:?}", policy.timeout);
                    return Err(StoreError::Unavailable(message));
                }
                Err(()) => {
                    self.health.mark_suspects(&pending_nodes);
                    self.counters.blocks.lock().hedge_count += u64::from(candidates.len() > 0);
                }
            }
        }
        Ok(results)
    }

    /// Returns at `late_time`, or earlier if one of `nodes` becomes suspect.
    async fn wait_until_late(&self, nodes: &[NodeIndex], start_time: Instant, late_time: Instant) {
        let count_suspects = |now| nodes.iter().filter(|&&node| self.health.is_suspect(node, now)).count();
        let (mut now, initial_count) = (start_time, count_suspects(start_time));
        while now < late_time && count_suspects(now) <= initial_count {
            sleep_until(late_time.min(now + SUSPICION_CHECK_INTERVAL)).await;
            now = Instant::now();
        }
    }
}
