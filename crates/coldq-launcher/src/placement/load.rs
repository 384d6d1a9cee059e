//! Tracks this machine's load and reports it to the schedulers that watch it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use coldq_profile::NodeState;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use super::scheduler::RESERVATION_TIMEOUT;
use super::speed::{CpuTicks, SpeedMeter};
use crate::health::HealthMonitor;

/// A machine accepts workers while it has this much memory available.
const MEMORY_FLOOR_BYTES: u64 = 384 << 20;
const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// An unchanged load is reported after this time, which lets an unused scheduler stop watching.
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LoadVersion {
    incarnation: u64,
    change_count: u64,
    has_capacity: bool,
    is_impaired: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct LoadReport {
    pub version: LoadVersion,
    pub worker_count: usize,
    pub core_count: usize,
    /// See [`SpeedMeter::estimate_start_duration`].
    pub start_duration: Option<Duration>,
    pub has_capacity: bool,
    pub is_impaired: bool,
    /// Reservations that have become workers since the previous report.
    pub used_reservation_ids: Vec<u64>,
}

#[derive(Default)]
struct Load {
    change_count: u64,
    worker_count: usize,
    used_reservations: VecDeque<UsedReservation>,
}

struct UsedReservation {
    reservation_id: u64,
    change_count: u64,
    expiry_time: Instant,
}

pub(crate) struct LoadTracker {
    incarnation: u64,
    core_count: usize,
    health: Arc<HealthMonitor>,
    load: watch::Sender<Load>,
    /// The last check of the memory floor and its result.
    memory_check: Mutex<Option<(Instant, bool)>>,
    /// `None` if other nodes run on the same machine. Their measurements would differ only by noise.
    speed: Option<Mutex<SpeedMeter>>,
}

/// Counts as one worker until it is dropped.
pub(crate) struct WorkerSlot(Arc<LoadTracker>);

impl WorkerSlot {
    /// Returns the node's workers per core, including this one.
    pub fn get_node_load(&self) -> f64 {
        self.0.load.borrow().worker_count as f64 / self.0.core_count as f64
    }

    /// `cpu_time` is that of a new process until it asked for its first event.
    pub fn record_start(&self, cpu_time: Duration) {
        self.0.speed.iter().for_each(|speed| speed.lock().record_start(cpu_time));
    }
}

impl Drop for WorkerSlot {
    fn drop(&mut self) {
        self.0.load.send_modify(|load| {
            load.change_count += 1;
            load.worker_count -= 1;
        });
    }
}

impl LoadTracker {
    pub fn new(incarnation: u64, health: Arc<HealthMonitor>, is_machine_shared: bool) -> std::io::Result<Arc<Self>> {
        let core_count = std::thread::available_parallelism()?.get();
        Ok(Arc::new(Self {
            incarnation,
            core_count,
            health,
            load: watch::Sender::default(),
            memory_check: Mutex::default(),
            speed: (!is_machine_shared).then(Mutex::default),
        }))
    }

    /// Turns a reservation into a worker, unless the machine is out of memory.
    pub fn acquire_slot(self: &Arc<Self>, reservation_id: u64) -> Option<WorkerSlot> {
        if !self.has_capacity() {
            return None;
        }
        let now = Instant::now();
        self.load.send_modify(|load| {
            load.change_count += 1;
            load.worker_count += 1;
            while load.used_reservations.pop_front_if(|reservation| reservation.expiry_time < now).is_some() {}
            let (change_count, expiry_time) = (load.change_count, now + RESERVATION_TIMEOUT);
            load.used_reservations.push_back(UsedReservation { reservation_id, change_count, expiry_time });
        });
        Some(WorkerSlot(self.clone()))
    }

    /// Returns the load once its version differs from `known_version`, or after `MAX_REPORT_INTERVAL`.
    pub async fn wait_for_change(&self, known_version: Option<LoadVersion>) -> LoadReport {
        let deadline = Instant::now() + MAX_REPORT_INTERVAL;
        let known_change_count = known_version
            .filter(|version| version.incarnation == self.incarnation)
            .map_or(0, |version| version.change_count);
        let mut receiver = self.load.subscribe();
        loop {
            let report = self.build_report(known_change_count);
            if known_version != Some(report.version) || Instant::now() >= deadline {
                return report;
            }
            // The timeout makes a change of the available memory or of the health visible.
            let _ = tokio::time::timeout(5 * MEMORY_POLL_INTERVAL, receiver.changed()).await;
        }
    }

    fn build_report(&self, known_change_count: u64) -> LoadReport {
        let has_capacity = self.has_capacity();
        let is_impaired = self.health.get_state() != NodeState::Ready;
        let load = self.load.borrow();
        let new_reservations =
            load.used_reservations.iter().rev().take_while(|reservation| reservation.change_count > known_change_count);
        LoadReport {
            version: LoadVersion {
                incarnation: self.incarnation,
                change_count: load.change_count,
                has_capacity,
                is_impaired,
            },
            worker_count: load.worker_count,
            core_count: self.core_count,
            start_duration: self.speed.as_ref().and_then(|speed| speed.lock().estimate_start_duration()),
            has_capacity,
            is_impaired,
            used_reservation_ids: new_reservations.map(|reservation| reservation.reservation_id).collect(),
        }
    }

    fn has_capacity(&self) -> bool {
        let mut memory_check = self.memory_check.lock();
        match *memory_check {
            Some((check_time, has_capacity)) if check_time.elapsed() < MEMORY_POLL_INTERVAL => has_capacity,
            _ => {
                let has_capacity = read_available_memory_bytes().is_some_and(|bytes| bytes >= MEMORY_FLOOR_BYTES);
                if let Some(speed) = &self.speed
                    && let Some(ticks) = CpuTicks::read()
                {
                    speed.lock().record_ticks(ticks);
                }
                *memory_check = Some((Instant::now(), has_capacity));
                has_capacity
            }
        }
    }
}

fn read_available_memory_bytes() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/meminfo").ok()?;
    let kibibytes: u64 = text.split_once("MemAvailable:")?.1.split_whitespace().next()?.parse().ok()?;
    Some(kibibytes * 1024)
}
