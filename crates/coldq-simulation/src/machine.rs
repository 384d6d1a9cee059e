//! A machine whose cores are shared by its workers, and by the network and the stand-ins, which have priority.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::{Instant, sleep};

/// The share of the cores that the store's probes used at saturation. Workers get the rest.
const MAX_NETWORK_FRACTION: f64 = 0.86;
/// Tokio rounds a timer up to this.
pub const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// The CPU time that the network and the store spend on a request. Its machine and a random one each pay half.
#[derive(Debug, Clone, Copy)]
pub struct NetworkCosts {
    pub seconds_per_read_byte: f64,
    pub seconds_per_written_byte: f64,
    pub seconds_per_read: f64,
    pub seconds_per_write: f64,
    /// The sender pays this besides, on a core for which it has to wait.
    pub worker_seconds_per_request: f64,
}

#[derive(Debug, Clone, Copy)]
pub struct Transfer {
    pub is_write: bool,
    pub byte_count: usize,
    pub request_count: usize,
}

impl NetworkCosts {
    pub fn compute_cpu_seconds(&self, Transfer { is_write, byte_count, request_count }: Transfer) -> f64 {
        let (seconds_per_byte, seconds_per_request) = match is_write {
            true => (self.seconds_per_written_byte, self.seconds_per_write),
            false => (self.seconds_per_read_byte, self.seconds_per_read),
        };
        byte_count as f64 * seconds_per_byte + request_count as f64 * seconds_per_request
    }
}

#[derive(Debug)]
struct NetworkQueue {
    empty_at: Instant,
    /// Small requests overtake large ones, as on a multiplexed connection.
    small_requests_end_at: Instant,
    /// Of all work so far, including the queued part.
    total_duration: Duration,
}

/// The machine's workers do nothing for `duration`. Then they continue, or their callers learn that they are lost.
#[derive(Debug, Clone, Copy, Default)]
pub struct Outage {
    pub duration: Duration,
    pub is_permanent: bool,
}

#[derive(Debug)]
pub struct Machine {
    core_count: usize,
    cores: Semaphore,
    /// Any work takes this multiple of its CPU time.
    pub slow_factor: f64,
    /// Each task that waits for a core holds a reference.
    run_queue: Arc<()>,
    network: Mutex<NetworkQueue>,
    pub outages: watch::Sender<Outage>,
}

impl Machine {
    pub fn new(core_count: usize, slow_factor: f64) -> Self {
        let now = Instant::now();
        let network = NetworkQueue { empty_at: now, small_requests_end_at: now, total_duration: Duration::ZERO };
        let cores = Semaphore::new(core_count);
        let (run_queue, outages) = Default::default();
        Self { core_count, cores, slow_factor, run_queue, network: Mutex::new(network), outages }
    }

    pub async fn acquire_core(&self) -> SemaphorePermit<'_> {
        let _queue_entry = self.run_queue.clone();
        self.cores.acquire().await.expect("the semaphore is never closed")
    }

    pub fn count_waiting_tasks(&self) -> usize {
        Arc::strong_count(&self.run_queue) - 1
    }

    /// Queues work of the network, and returns the time until it is done. It cannot be cancelled.
    pub fn reserve_network_time(&self, cpu_seconds: f64, is_small: bool) -> Duration {
        let capacity = self.core_count as f64 * MAX_NETWORK_FRACTION / self.slow_factor;
        let (duration, now) = (Duration::from_secs_f64(cpu_seconds / capacity), Instant::now());
        let queue = &mut *self.network.lock();
        queue.total_duration += duration;
        queue.empty_at = queue.empty_at.max(now) + duration;
        if !is_small {
            return queue.empty_at - now;
        }
        queue.small_requests_end_at = queue.small_requests_end_at.max(now) + duration;
        queue.small_requests_end_at - now
    }

    /// Returns the durations of the network's finished work and of its queued work.
    pub fn measure_network_work(&self) -> (Duration, Duration) {
        let queue = self.network.lock();
        let backlog = queue.empty_at - Instant::now();
        (queue.total_duration - backlog, backlog)
    }

    /// Computes for `cpu_time` on an acquired core. The network uses the idle cores first, and then preempts the others.
    pub async fn run_on_core(&self, mut cpu_time: Duration) {
        loop {
            let idle_count = self.cores.available_permits() as f64;
            let compute_speed = |busy_fraction: f64| {
                let network_core_count = busy_fraction * MAX_NETWORK_FRACTION * self.core_count as f64;
                1.0 - (network_core_count - idle_count).max(0.0) / (self.core_count as f64 - idle_count)
            };
            let ((initial_busy_time, backlog), started_at) = (self.measure_network_work(), Instant::now());
            sleep(cpu_time.max(backlog.min(cpu_time.div_f64(compute_speed(1.0))))).await;
            let (busy_time, elapsed) = (self.measure_network_work().0 - initial_busy_time, started_at.elapsed());
            cpu_time = cpu_time.saturating_sub(elapsed.mul_f64(compute_speed(busy_time.div_duration_f64(elapsed))));
            if cpu_time < TIMER_RESOLUTION / 2 {
                return;
            }
        }
    }
}
