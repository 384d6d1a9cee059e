//! A worker's state, as one object that it overwrites.
//!
//! A heartbeat is a lease: it says how soon the next one will be stored, and observers only test whether it has expired.
//! A supervisor reads all its children's states with one LIST: the ETag changes with every write, and the object's size
//! encodes the state. The body serves progress displays, the cost limit and the diagnosis of a failure.

use std::time::Duration;

use bytes::Bytes;
use coldq_aws::{CloudError, ObjectLocation};
use coldq_protocol::Usage;
use serde::{Deserialize, Serialize};

use crate::call_log::CallSummary;
use crate::plan::{SECONDARY_GROUP, TASK_GROUP, TaskId};
use crate::query::Query;
use crate::scratch::NONCE_LENGTH;

/// The first heartbeat is written this long after the start, when it can show a slow worker.
pub const FIRST_INTERVAL: Duration = Duration::from_millis(300);
/// A worker exits if one heartbeat takes this long to store, which bounds the time that it can run unobserved.
pub const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(32);
pub const MAX_FAST_WRITE_DURATION: Duration = Duration::from_millis(250);
/// Every lease is this times a power of two. Renewing it adds 29% to a worker's price.
pub const MIN_LEASE: Duration = Duration::from_millis(600);
/// The limit for a healthy worker whose task has no predicted end.
pub const MAX_UNPREDICTED_LEASE: Duration = Duration::from_millis(2400);
pub const MAX_RENEWAL_INTERVAL: Duration = Duration::from_millis(9600);
/// Between the heartbeats of a task call whose parent was replaced. They are then the only record of its duration.
pub const ORPHAN_INTERVAL: Duration = Duration::from_millis(1200);
/// The longest lease is twice [`MAX_RENEWAL_INTERVAL`].
const MAX_LEASE_EXPONENT: u8 = 5;
const FLAG_CODE_COUNT: u64 = 16 * 3;
const LEASE_CODE_COUNT: u64 = MAX_LEASE_EXPONENT as u64 + 1;
/// The object's size modulo this is the code of the state.
const STATE_CODE_COUNT: u64 = 1 + FLAG_CODE_COUNT * LEASE_CODE_COUNT;

/// The longest time from one heartbeat to the next.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lease {
    exponent: u8,
}

impl Lease {
    /// Returns the longest lease within `max_duration`, or else the shortest.
    pub fn round_down(max_duration: Duration) -> Self {
        Self { exponent: (max_duration.div_duration_f64(MIN_LEASE).log2() as u8).min(MAX_LEASE_EXPONENT) }
    }

    pub fn get_duration(self) -> Duration {
        MIN_LEASE * (1 << self.exponent)
    }
}

/// What a LIST shows of a running worker.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct WorkerProgress {
    pub lease: Lease,
    /// True if it lately waited for cores that other processes used.
    pub is_contended: bool,
    /// True if it lately neither computed nor moved data, although it had work.
    pub is_stalled: bool,
    pub is_watchdog: bool,
    /// `Some(true)` once it has had most of a core, and `Some(false)` if it has had work but never much of one.
    pub is_fast: Option<bool>,
    /// True if it lately was ready to compute, but neither ran nor waited for a core.
    pub is_slow: bool,
}

pub const WATCHDOG_PROGRESS: WorkerProgress = WorkerProgress {
    lease: Lease { exponent: 3 },
    is_contended: false,
    is_stalled: false,
    is_watchdog: true,
    is_fast: None,
    is_slow: false,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WorkerState {
    /// A supervisor has claimed the launch of this generation.
    Claimed,
    /// The worker has exited, and needs no replacement.
    Finished,
    Running(WorkerProgress),
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct HeartbeatBody {
    pub usage: Usage,
    pub written_unix_ms: u64,
    pub running_helper_count: u32,
    /// The helpers that must have a heartbeat by now. `usage` has the start of each, also if its call is only pending.
    pub due_helper_count: u32,
    pub is_launch_throttled: bool,
    /// Since the start of the query.
    pub worker_start_ms: u32,
    /// The task and the start of each attempt that is running.
    pub attempts: Vec<(TaskId, u32)>,
    /// The description and the age of the oldest store request.
    pub pending_request: Option<(String, Duration)>,
    pub last_error: Option<String>,
    /// True if the previous heartbeat was stored within [`MAX_FAST_WRITE_DURATION`] by the worker's monotonic clock.
    pub was_last_write_fast: bool,
    /// See [`crate::call_log::CallLog::get_unrecorded_callee_unix_ms`].
    pub unrecorded_unix_ms: Option<u64>,
    pub calls: CallSummary,
}

/// What a LIST shows of a heartbeat.
#[derive(Debug, Clone)]
pub struct Heartbeat {
    pub worker_index: u32,
    pub generation: u32,
    /// Set for a watchdog, a helper, and an invocation whose worker and generation another one has too. Only the census reads
    /// their heartbeats.
    pub secondary_id: Option<u32>,
    /// True for a task call of the worker, which has a `secondary_id` too. Its usage lacks its own duration, which the
    /// worker records.
    pub is_task_call: bool,
    pub state: WorkerState,
    pub etag: String,
    pub modified_unix_ms: u64,
}

/// `progress` is `None` for a worker that has finished.
pub fn encode_heartbeat(progress: Option<WorkerProgress>, body: &HeartbeatBody) -> Bytes {
    let code = match progress {
        None => 0,
        Some(progress) => {
            let flags = u64::from(progress.is_contended)
                + 2 * u64::from(progress.is_watchdog)
                + 4 * u64::from(progress.is_stalled)
                + 8 * u64::from(progress.is_slow)
                + 16 * progress.is_fast.map_or(0, |is_fast| 1 + u64::from(is_fast));
            1 + flags + FLAG_CODE_COUNT * u64::from(progress.lease.exponent)
        }
    };
    let mut bytes = postcard::to_stdvec(body).expect("a heartbeat is serializable");
    let size = (bytes.len() as u64).saturating_sub(code).next_multiple_of(STATE_CODE_COUNT) + code;
    bytes.resize(size as usize, 0);
    bytes.into()
}

fn decode_state(object_size: u64) -> WorkerState {
    let (code, flags) = match object_size % STATE_CODE_COUNT {
        _ if object_size == NONCE_LENGTH as u64 => return WorkerState::Claimed,
        0 => return WorkerState::Finished,
        code => ((code - 1) / FLAG_CODE_COUNT, (code - 1) % FLAG_CODE_COUNT),
    };
    WorkerState::Running(WorkerProgress {
        lease: Lease { exponent: code as u8 },
        is_contended: flags & 1 != 0,
        is_watchdog: flags & 2 != 0,
        is_stalled: flags & 4 != 0,
        is_slow: flags & 8 != 0,
        is_fast: (flags >= 16).then_some(flags >= 32),
    })
}

/// Returns the lease of a task without a predicted end, so that noticing its loss takes a fraction of its age.
pub fn compute_heartbeat_interval(task_age: Duration) -> Duration {
    Lease::round_down((task_age * 2 / 3).min(MAX_UNPREDICTED_LEASE)).get_duration()
}

impl Query {
    /// Returns the interval of a task that is as old as the query.
    pub fn get_heartbeat_interval(&self) -> Duration {
        compute_heartbeat_interval(self.get_age())
    }

    pub fn locate_heartbeat(&self, worker_index: u32, generation: u32) -> ObjectLocation {
        let mut location = self.plan.locate_heartbeats(self.plan.find_parent(worker_index));
        location.key = format!("{}{worker_index}.{generation}", location.key);
        location
    }

    /// Lists all generations of the children of `parent_index`, or only of the child `worker_index`.
    pub async fn list_heartbeats(
        &self,
        parent_index: Option<u32>,
        worker_index: Option<u32>,
    ) -> Result<Vec<Heartbeat>, CloudError> {
        let mut prefix = self.plan.locate_heartbeats(parent_index);
        prefix.key.extend(worker_index.map(|index| format!("{index}.")));
        self.list_heartbeats_under(&prefix).await
    }

    pub async fn list_heartbeats_under(&self, prefix: &ObjectLocation) -> Result<Vec<Heartbeat>, CloudError> {
        let heartbeats = self.platform.list_objects(prefix).await?.into_iter().filter_map(|object| {
            let mut numbers = object.key.rsplit('.').map(|number| number.parse().ok());
            let group = object.key.rsplit('.').nth(3);
            let is_task_call = group == Some(TASK_GROUP);
            Some(Heartbeat {
                generation: numbers.next()??,
                worker_index: numbers.next()??,
                secondary_id: numbers.next()?.filter(|_| is_task_call || group == Some(SECONDARY_GROUP)),
                is_task_call,
                state: decode_state(object.size),
                modified_unix_ms: object.modified_unix_ms,
                etag: object.etag,
            })
        });
        Ok(heartbeats.collect())
    }

    pub async fn list_worker_heartbeats(&self, worker_index: u32) -> Result<Vec<Heartbeat>, CloudError> {
        self.list_heartbeats(self.plan.find_parent(worker_index), Some(worker_index)).await
    }

    pub async fn read_heartbeat(
        &self,
        worker_index: u32,
        generation: u32,
    ) -> Result<Option<(WorkerState, HeartbeatBody)>, CloudError> {
        self.read_heartbeat_at(&self.locate_heartbeat(worker_index, generation)).await
    }

    pub async fn read_listed_heartbeat(
        &self,
        heartbeat: &Heartbeat,
    ) -> Result<Option<(WorkerState, HeartbeatBody)>, CloudError> {
        let &Heartbeat { worker_index, generation, secondary_id, .. } = heartbeat;
        match secondary_id {
            Some(id) if heartbeat.is_task_call => {
                self.read_heartbeat_at(&self.plan.locate_task_heartbeat(id, worker_index, generation)).await
            }
            Some(id) => {
                self.read_heartbeat_at(&self.plan.locate_secondary_heartbeat(id, worker_index, generation)).await
            }
            None => self.read_heartbeat(worker_index, generation).await,
        }
    }

    pub async fn read_heartbeat_at(
        &self,
        location: &ObjectLocation,
    ) -> Result<Option<(WorkerState, HeartbeatBody)>, CloudError> {
        let object = self.platform.find_object(location, None).await?;
        Ok(object.and_then(|object| Some((decode_state(object.object_size), postcard::from_bytes(&object.body).ok()?))))
    }

    /// Returns `None` unless the heartbeat shows that its worker runs.
    pub fn find_recent_progress(&self, heartbeat: &Heartbeat) -> Option<WorkerProgress> {
        let WorkerState::Running(progress) = heartbeat.state else { return None };
        self.is_heartbeat_recent(progress, heartbeat.modified_unix_ms).then_some(progress)
    }

    /// Decides from one observation, with a margin for S3's timestamps, which are in whole seconds.
    pub fn is_heartbeat_recent(&self, progress: WorkerProgress, written_unix_ms: u64) -> bool {
        let max_age = progress.lease.get_duration() + FIRST_INTERVAL + Duration::from_secs(1);
        self.platform.get_time_since(written_unix_ms) < max_age
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn object_size_encodes_every_state() {
        for code in 0..STATE_CODE_COUNT {
            let progress = match decode_state(STATE_CODE_COUNT + code) {
                WorkerState::Running(progress) => Some(progress),
                WorkerState::Claimed | WorkerState::Finished => None,
            };
            let size = encode_heartbeat(progress, &HeartbeatBody::default()).len() as u64;
            assert_eq!(size % STATE_CODE_COUNT, code);
        }
    }
}
