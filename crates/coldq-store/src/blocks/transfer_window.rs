//! Bounds the bytes that a node has in flight, so that an overload waits in the node and not in the network.
//!
//! TCP's windows are per connection, and a node has one to each of 1,000 peers. Together they fill the queue of a
//! saturated link for seconds. A connection that is seldom used does not expect that delay, and sends its packets again
//! after 200 ms. Pings and index calls wait in the same queue. See `journal/store-network-cost.md`.

use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, timeout};

use crate::health::ThroughputMeter;

/// The window holds the bytes that recently passed in this time, so it grows while transfers are faster than this.
const TARGET_LATENCY: Duration = Duration::from_millis(100);
/// A late transfer leaves the window, so that slow or silent peers cannot halt the transfers with other peers. The
/// threshold follows the median latency, which those peers do not change, but this node's own link does.
const LATE_THRESHOLD_PER_MEDIAN: u32 = 2;
const MIN_LATE_THRESHOLD: Duration = Duration::from_millis(250);
const MAX_LATE_THRESHOLD: Duration = Duration::from_secs(1);
/// Each transfer moves the estimate of the median by this factor.
const MEDIAN_STEP_FACTOR: f64 = 1.25;
/// A call's packets and wake-ups cost as much as this many bytes.
const CALL_OVERHEAD_BYTES: usize = 48 << 10;

pub struct TransferWindow {
    min_size: usize,
    in_flight_bytes: AtomicUsize,
    throughput: ThroughputMeter,
    late_threshold: parking_lot::Mutex<Duration>,
    /// Admits transfers in order. Only its holder waits for `release_signal`.
    queue: Mutex<()>,
    release_signal: Notify,
}

struct WindowPermit<'a> {
    window: &'a TransferWindow,
    size: usize,
}

impl Drop for WindowPermit<'_> {
    fn drop(&mut self) {
        self.window.in_flight_bytes.fetch_sub(self.size, Ordering::Relaxed);
        self.window.release_signal.notify_one();
    }
}

impl TransferWindow {
    pub fn new(min_size: usize) -> Self {
        Self {
            min_size,
            in_flight_bytes: 0.into(),
            throughput: ThroughputMeter::new(),
            late_threshold: MIN_LATE_THRESHOLD.into(),
            queue: Mutex::new(()),
            release_signal: Notify::new(),
        }
    }

    /// Starts `transfer`, which moves `byte_count` bytes, once the window has room. Also returns how long that took.
    pub async fn run_transfer<T>(&self, byte_count: usize, transfer: impl Future<Output = T>) -> (T, Duration) {
        let (start_time, size) = (Instant::now(), byte_count + CALL_OVERHEAD_BYTES);
        let permit = self.acquire_permit(size).await;
        let (queue_time, mut transfer) = (start_time.elapsed(), pin!(transfer));
        let late_threshold = *self.late_threshold.lock();
        let result = timeout(late_threshold, &mut transfer).await;
        self.record_latency(start_time.elapsed() - queue_time);
        drop(permit);
        let output = match result {
            Ok(output) => output,
            Err(_) => transfer.await,
        };
        self.throughput.add_bytes(size);
        (output, queue_time)
    }

    /// The last transfer that is admitted may exceed the window.
    async fn acquire_permit(&self, size: usize) -> WindowPermit<'_> {
        let _queue_guard = self.queue.lock().await;
        while self.in_flight_bytes.load(Ordering::Relaxed) >= self.get_size() {
            self.release_signal.notified().await;
        }
        self.in_flight_bytes.fetch_add(size, Ordering::Relaxed);
        WindowPermit { window: self, size }
    }

    fn record_latency(&self, latency: Duration) {
        let mut threshold = self.late_threshold.lock();
        let is_above_median = LATE_THRESHOLD_PER_MEDIAN * latency > *threshold;
        let factor = if is_above_median { MEDIAN_STEP_FACTOR } else { MEDIAN_STEP_FACTOR.recip() };
        *threshold = threshold.mul_f64(factor).clamp(MIN_LATE_THRESHOLD, MAX_LATE_THRESHOLD);
    }

    fn get_size(&self) -> usize {
        self.min_size.max((self.throughput.add_bytes(0) * TARGET_LATENCY.as_secs_f64()) as usize)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const MIB: usize = 1 << 20;

    /// Runs 1,000 transfers of 1 MiB at once, and returns the largest number that were in flight, and the total time.
    async fn measure_transfers(transfer: impl AsyncFn(usize)) -> (usize, Duration) {
        let (window, start_time) = (TransferWindow::new(4 * MIB), Instant::now());
        let (count, max_count) = (AtomicUsize::new(0), AtomicUsize::new(0));
        let run_counted = async |index| {
            max_count.fetch_max(count.fetch_add(1, Ordering::Relaxed) + 1, Ordering::Relaxed);
            transfer(index).await;
            count.fetch_sub(1, Ordering::Relaxed);
        };
        join_all((0..1000).map(|index| window.run_transfer(MIB, run_counted(index)))).await;
        (max_count.into_inner(), start_time.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn saturated_link_stays_busy_with_a_short_queue() {
        for (transfer_ms, max_expected_count) in [(40, 4), (120, 8)] {
            let link = Mutex::new(());

            let (max_count, duration) = measure_transfers(async |_| {
                let _link_guard = link.lock().await;
                sleep(Duration::from_millis(transfer_ms)).await;
            })
            .await;

            assert!(max_count <= max_expected_count, "max_count={max_count}, transfer_ms={transfer_ms}");
            assert_eq!(duration, Duration::from_secs(transfer_ms));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn window_grows_on_a_link_with_spare_capacity() {
        let (max_count, _) = measure_transfers(async |_| sleep(Duration::from_millis(10)).await).await;

        assert!(max_count > 100, "max_count={max_count}");
    }

    #[tokio::test(start_paused = true)]
    async fn silent_peers_do_not_halt_other_transfers() {
        let silence = Duration::from_secs(15);

        let (_, duration) = measure_transfers(async |index| sleep(silence * u32::from(index < 8)).await).await;

        assert!(duration < silence + MAX_LATE_THRESHOLD, "duration={duration:?}");
    }
}
