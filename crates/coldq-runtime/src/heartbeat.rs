//! A worker's state, as one object that it overwrites.
//!
//! A supervisor reads all its children's states with one LIST: the ETag changes with every write, and the object's size
//! encodes the state. The body serves progress displays, the cost limit and the diagnosis of a failure.

use std::time::Duration;

use bytes::Bytes;
use coldq_aws::{CloudError, ObjectLocation};
use coldq_protocol::Usage;
use serde::{Deserialize, Serialize};

use crate::plan::TaskId;
use crate::query::Query;

/// The second heartbeat is the first that shows a slow worker.
pub const FIRST_INTERVAL: Duration = Duration::from_millis(300);
const MAX_INTERVAL: Duration = Duration::from_secs(10);
const MAX_NARROW_WORKER_COUNT: u32 = 1000;
/// These keep a heartbeat under 3 kB.
const PERCENT_STEP: u8 = 4;
const PERCENT_CODE_COUNT: u64 = 2 + 100 / PERCENT_STEP as u64;
const TIME_CODE_COUNT: u64 = 27;
/// The object's size modulo this is the code of the state.
const STATE_CODE_COUNT: u64 = 2 + 3 * PERCENT_CODE_COUNT * TIME_CODE_COUNT;

/// How fast a worker advances.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct WorkerProgress {
    /// The highest share of a CPU that the worker has had while it had work.
    pub cpu_percent: Option<u8>,
    /// True if it lately waited for cores that other processes used. A backup would only add to their load.
    pub is_contended: bool,
    /// True if it lately did nothing but wait for a store request. It excludes `is_contended`.
    pub is_stalled: bool,
    /// Predicted for a task that a split backup could shorten. Zero once that task has been computed.
    pub remaining_time: Option<Duration>,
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
    /// Since the start of the query.
    pub worker_start_ms: u32,
    /// The task and the start of the latest attempt that is running.
    pub attempt: Option<(TaskId, u32)>,
    /// The description and the age of the oldest store request.
    pub pending_request: Option<(String, Duration)>,
    pub last_error: Option<String>,
}

/// What a LIST shows of a heartbeat.
#[derive(Debug, Clone)]
pub struct Heartbeat {
    pub worker_index: u32,
    pub generation: u32,
    pub state: WorkerState,
    pub etag: String,
    pub modified_unix_ms: u64,
}

pub fn encode_heartbeat(state: WorkerState, body: &HeartbeatBody) -> Bytes {
    let code = match state {
        WorkerState::Claimed => 0,
        WorkerState::Finished => 1,
        WorkerState::Running(progress) => {
            let percent_code = progress.cpu_percent.map_or(0, |percent| 1 + u64::from(percent / PERCENT_STEP));
            let is_covered = |time, code: &u64| decode_remaining_time(*code) <= Some(time);
            let time_code =
                progress.remaining_time.and_then(|time| (1..TIME_CODE_COUNT).rfind(|code| is_covered(time, code)));
            let condition_code = if progress.is_stalled { 2 } else { u64::from(progress.is_contended) };
            2 + condition_code + 3 * (percent_code + PERCENT_CODE_COUNT * time_code.unwrap_or(0))
        }
    };
    let mut bytes = postcard::to_stdvec(body).expect("a heartbeat is serializable");
    let size = (bytes.len() as u64).saturating_sub(code).next_multiple_of(STATE_CODE_COUNT) + code;
    bytes.resize(size as usize, 0);
    bytes.into()
}

/// Times rise in steps of a third of an octave, from 0.4 s to 100 s.
fn decode_remaining_time(code: u64) -> Option<Duration> {
    match code {
        1 => Some(Duration::ZERO),
        2..TIME_CODE_COUNT => Some(Duration::from_secs_f64(0.4 * ((code - 2) as f64 / 3.0).exp2())),
        _ => None,
    }
}

fn decode_state(object_size: u64) -> WorkerState {
    let code = match object_size % STATE_CODE_COUNT {
        0 => return WorkerState::Claimed,
        1 => return WorkerState::Finished,
        code => code - 2,
    };
    WorkerState::Running(WorkerProgress {
        cpu_percent: (code / 3 % PERCENT_CODE_COUNT).checked_sub(1).map(|step_count| step_count as u8 * PERCENT_STEP),
        remaining_time: decode_remaining_time(code / 3 / PERCENT_CODE_COUNT),
        is_contended: code % 3 == 1,
        is_stalled: code % 3 == 2,
    })
}

impl Query {
    /// The interval grows with the query's age, so that noticing a lost worker delays any query by a similar fraction.
    /// A wide query has longer intervals: 8 s then take 9 heartbeats from each worker.
    pub fn get_heartbeat_interval(&self) -> Duration {
        self.compute_heartbeat_interval(self.get_age())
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
        let object = self.platform.find_object(&self.locate_heartbeat(worker_index, generation), None).await?;
        Ok(object.and_then(|object| Some((decode_state(object.object_size), postcard::from_bytes(&object.body).ok()?))))
    }

    /// Decides from one observation, with a margin for S3's timestamps, which are in whole seconds.
    pub fn is_heartbeat_recent(&self, written_unix_ms: u64) -> bool {
        let max_age = self.get_heartbeat_interval() * 2 + Duration::from_secs(1);
        self.platform.get_time_since(written_unix_ms) < max_age
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn object_size_encodes_every_state() {
        let percents = (0..=100).step_by(PERCENT_STEP.into()).map(Some).chain([None]);
        let times = (0..TIME_CODE_COUNT).map(decode_remaining_time);
        let progresses = percents.flat_map(|percent| times.clone().map(move |time| (percent, time))).flat_map(
            |(percent, remaining_time)| {
                [(false, false), (true, false), (false, true)].map(|(is_contended, is_stalled)| WorkerProgress {
                    cpu_percent: percent,
                    is_contended,
                    is_stalled,
                    remaining_time,
                })
            },
        );
        for state in progresses.map(WorkerState::Running).chain([WorkerState::Claimed, WorkerState::Finished]) {
            assert_eq!(decode_state(encode_heartbeat(state, &HeartbeatBody::default()).len() as u64), state);
        }
    }
}
