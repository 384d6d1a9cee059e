//! A store node's observations of its own disk.
//!
//! An operation counts as late while it still runs, because one on a hung disk never ends. An error of one file does
//! not say that the disk has failed, so it only triggers a probe of the disk.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::throughput::ThroughputMeter;
use crate::error::{StoreError, StoreResult};

const LATE_THRESHOLD: Duration = Duration::from_millis(250);
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(10);
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// In steps of `MIN_PROBE_INTERVAL`, so that a pause of the process uses up only one.
const PROBE_TIMEOUT_STEP_COUNT: usize = 10;
/// A failed disk is used again after this many successful probes in a row.
const RECOVERY_PROBE_COUNT: usize = 10;

pub struct DiskHealth {
    throughput: ThroughputMeter,
    next_operation_id: AtomicU64,
    /// Of the running operations, by ID.
    start_times: Mutex<BTreeMap<u64, Instant>>,
    has_late_operation: AtomicBool,
    has_failed: AtomicBool,
    probe_signal: Notify,
}

impl DiskHealth {
    pub fn new() -> Self {
        Self {
            throughput: ThroughputMeter::new(),
            next_operation_id: 0.into(),
            start_times: Mutex::default(),
            has_late_operation: false.into(),
            has_failed: false.into(),
            probe_signal: Notify::new(),
        }
    }

    /// Runs the blocking `operation`, and returns its result and whether it was late.
    pub(super) fn observe_operation<T>(
        &self,
        byte_count: usize,
        operation: impl FnOnce() -> StoreResult<T>,
    ) -> (StoreResult<T>, bool) {
        let (id, start_time) = (self.next_operation_id.fetch_add(1, Ordering::Relaxed), Instant::now());
        self.start_times.lock().insert(id, start_time);
        let result = operation();
        self.start_times.lock().remove(&id);
        match &result {
            Ok(_) => drop(self.throughput.add_bytes(byte_count)),
            Err(StoreError::DiskFull) => {}
            Err(_) => self.probe_signal.notify_one(),
        }
        let is_late = self.is_late(start_time);
        self.has_late_operation.fetch_or(is_late, Ordering::Relaxed);
        (result, is_late)
    }

    fn is_late(&self, start_time: Instant) -> bool {
        start_time.elapsed() > LATE_THRESHOLD && !self.throughput.is_busy()
    }

    /// Returns whether an operation was late since the previous call, or is late now.
    pub(super) fn take_lateness(&self) -> bool {
        let oldest_start_time = self.start_times.lock().first_key_value().map(|(_, &start_time)| start_time);
        self.has_late_operation.swap(false, Ordering::Relaxed)
            || oldest_start_time.is_some_and(|time| self.is_late(time))
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::Relaxed)
    }

    /// Runs `probe_disk` periodically, and sooner after an error. The disk has failed if a probe fails or hangs.
    pub async fn probe_periodically<F: Future<Output = StoreResult<()>>>(&self, probe_disk: impl Fn() -> F) {
        let mut missing_success_count = 0_usize;
        loop {
            sleep(MIN_PROBE_INTERVAL).await;
            if missing_success_count == 0 {
                let _ = timeout(IDLE_PROBE_INTERVAL, self.probe_signal.notified()).await;
            }
            let (mut probe, mut step_count) = (pin!(probe_disk()), 0);
            let result = loop {
                match timeout(MIN_PROBE_INTERVAL, &mut probe).await {
                    Ok(result) => break result,
                    Err(_) => step_count += 1,
                }
                if step_count >= PROBE_TIMEOUT_STEP_COUNT && !self.throughput.is_busy() {
                    self.record_failure(&format!("it did not answer in {step_count} s"));
                    missing_success_count = RECOVERY_PROBE_COUNT;
                }
            };
            match result {
                Ok(()) | Err(StoreError::DiskFull) => missing_success_count = missing_success_count.saturating_sub(1),
                Err(error) => {
                    self.record_failure(&error.to_string());
                    missing_success_count = RECOVERY_PROBE_COUNT;
                }
            }
            self.has_failed.store(missing_success_count > 0, Ordering::Relaxed);
        }
    }

    fn record_failure(&self, cause: &str) {
        if !self.has_failed.swap(true, Ordering::Relaxed) {
            tracing::warn!("the disk of this node has failed: {cause}");
        }
    }
}
