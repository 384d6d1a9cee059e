//! A worker's state, as one object that it overwrites.
//!
//! A supervisor reads all its children's states with one LIST: the ETag changes with every write, and the object's size
//! encodes the state. The body serves progress displays, the cost limit and the diagnosis of a failure.

use std::time::Duration;

use bytes::Bytes;
use coldq_aws::{CloudError, ObjectLocation};
use coldq_protocol::Usage;
use serde::{Deserialize, Serialize};

use crate::call_log::CallSummary;
use crate::plan::{SECONDARY_GROUP, TaskId};
use crate::query::Query;
use crate::scratch::NONCE_LENGTH;

/// The first heartbeat is written this long after the start, when it can show a slow worker.
pub const FIRST_INTERVAL: Duration = Duration::from_millis(300);
const MAX_INTERVAL: Duration = Duration::from_secs(10);
/// A worker exits if one heartbeat takes this long to store, which bounds the time that it can run unobserved.
pub const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(32);
pub const MAX_FAST_WRITE_DURATION: Duration = Duration::from_millis(250);
/// A heartbeat announces the next one after this multiple of the interval.
pub const INTERVAL_FACTORS: [u32; 4] = [1, 2, 4, 8];
const MAX_NARROW_WORKER_COUNT: u32 = 1000;
/// A CPU share is rounded down to one of these, which are half an octave apart.
const CPU_PERCENTS: [u8; 8] = [0, 10, 14, 20, 28, 40, 56, 80];
const PERCENT_CODE_COUNT: u64 = 1 + CPU_PERCENTS.len() as u64;
/// Ages are rounded to steps of 6%, from 0.8 s to 20 minutes. Together the codes keep a heartbeat under 11 kB.
const MIN_END_SECONDS: f64 = 0.8;
const TIME_CODES_PER_OCTAVE: f64 = 12.0;
const TIME_CODE_COUNT: u64 = 128;
/// The contention flag and the interval, or else the stalled state.
const CONDITION_CODE_COUNT: u64 = STALLED_CODE + 1;
const STALLED_CODE: u64 = 2 * INTERVAL_FACTORS.len() as u64;
/// The object's size modulo this is the code of the state.
const STATE_CODE_COUNT: u64 = 1 + CONDITION_CODE_COUNT * PERCENT_CODE_COUNT * TIME_CODE_COUNT;

/// How fast a worker advances.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct WorkerProgress {
    /// The highest share of a CPU that the worker has had while it had work.
    pub cpu_percent: Option<u8>,
    /// True if it lately waited for cores that other processes used. A replacement would only add to their load.
    pub is_contended: bool,
    /// True if it lately neither computed nor moved data, although it had work. The contention and the interval are then not stored.
    pub is_stalled: bool,
    /// An index into [`INTERVAL_FACTORS`].
    pub interval_index: u8,
    /// The age of the query at which its latest splittable task was computed, or is predicted to be.
    pub end_age: Option<Duration>,
}

/// Identifies a watchdog's heartbeat: a worker announces this interval only with an `end_age`.
pub const WATCHDOG_PROGRESS: WorkerProgress =
    WorkerProgress { cpu_percent: None, is_contended: false, is_stalled: false, interval_index: 2, end_age: None };

impl WorkerProgress {
    /// Returns the longest time until the next heartbeat.
    pub fn scale_interval(self, interval: Duration) -> Duration {
        interval * INTERVAL_FACTORS[usize::from(self.interval_index)]
    }
}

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
    /// Set for a watchdog, and for an invocation whose worker and generation another one has too. Only the census reads
    /// their heartbeats.
    pub secondary_id: Option<u32>,
    pub state: WorkerState,
    pub etag: String,
    pub modified_unix_ms: u64,
}

/// `progress` is `None` for a worker that has finished.
pub fn encode_heartbeat(progress: Option<WorkerProgress>, body: &HeartbeatBody) -> Bytes {
    let code = match progress {
        None => 0,
        Some(progress) => {
            let percent_code = CPU_PERCENTS.partition_point(|&percent| Some(percent) <= progress.cpu_percent) as u64;
            let time_code = progress.end_age.map_or(0, |age| {
                let step_count = (age.as_secs_f64() / MIN_END_SECONDS).log2() * TIME_CODES_PER_OCTAVE;
                (1 + step_count.round() as u64).min(TIME_CODE_COUNT - 1)
            });
            let flags = u64::from(progress.is_contended) + 2 * u64::from(progress.interval_index);
            let condition_code = if progress.is_stalled { STALLED_CODE } else { flags };
            1 + condition_code + CONDITION_CODE_COUNT * (percent_code + PERCENT_CODE_COUNT * time_code)
        }
    };
    let mut bytes = postcard::to_stdvec(body).expect("a heartbeat is serializable");
    let size = (bytes.len() as u64).saturating_sub(code).next_multiple_of(STATE_CODE_COUNT) + code;
    bytes.resize(size as usize, 0);
    bytes.into()
}

fn decode_end_age(code: u64) -> Option<Duration> {
    Some(Duration::from_secs_f64(MIN_END_SECONDS * (code.checked_sub(1)? as f64 / TIME_CODES_PER_OCTAVE).exp2()))
}

fn decode_state(object_size: u64) -> WorkerState {
    let (code, condition_code) = match object_size % STATE_CODE_COUNT {
        _ if object_size == NONCE_LENGTH as u64 => return WorkerState::Claimed,
        0 => return WorkerState::Finished,
        code => ((code - 1) / CONDITION_CODE_COUNT, (code - 1) % CONDITION_CODE_COUNT),
    };
    WorkerState::Running(WorkerProgress {
        cpu_percent: (code % PERCENT_CODE_COUNT).checked_sub(1).map(|index| CPU_PERCENTS[index as usize]),
        end_age: decode_end_age(code / PERCENT_CODE_COUNT),
        is_contended: condition_code & 1 != 0,
        interval_index: (condition_code % STALLED_CODE / 2) as u8,
        is_stalled: condition_code == STALLED_CODE,
    })
}

impl Query {
    /// The interval grows with the query's age, so that noticing a lost worker delays any query by a similar fraction.
    /// A wide query has longer intervals, because it has a request budget.
    pub fn get_heartbeat_interval(&self) -> Duration {
        self.compute_heartbeat_interval(self.get_age())
    }

    pub fn find_heartbeat_interval(&self, unix_ms: u64) -> Duration {
        self.compute_heartbeat_interval(self.convert_to_age(unix_ms))
    }

    pub fn compute_heartbeat_interval(&self, query_age: Duration) -> Duration {
        let is_wide = self.plan.peak_worker_count > MAX_NARROW_WORKER_COUNT;
        let (divisor, min_interval) = if is_wide { (4, FIRST_INTERVAL * 2) } else { (6, FIRST_INTERVAL) };
        (query_age / divisor).clamp(min_interval, MAX_INTERVAL)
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
            Some(Heartbeat {
                generation: numbers.next()??,
                worker_index: numbers.next()??,
                secondary_id: numbers.next()?.filter(|_| object.key.rsplit('.').nth(3) == Some(SECONDARY_GROUP)),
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
            Some(id) => {
                self.read_heartbeat_at(&self.plan.locate_secondary_heartbeat(id, worker_index, generation)).await
            }
            None => self.read_heartbeat(worker_index, generation).await,
        }
    }

    async fn read_heartbeat_at(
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
        let interval = self.find_heartbeat_interval(written_unix_ms + 1000);
        let max_age = progress.scale_interval(interval) + interval + Duration::from_secs(1);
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
