//! A worker's state, as one object that it overwrites.
//!
//! A supervisor reads all its children's states with one LIST: the ETag changes with every write, and the object's size
//! encodes the state. The body holds the worker's usage, for progress and cost limits.

use std::time::Duration;

use bytes::Bytes;
use coldq_aws::{CloudError, ObjectLocation};
use coldq_protocol::Usage;
use serde::{Deserialize, Serialize};

use crate::query::Query;

/// Exceeds the longest encoding of a [`HeartbeatBody`].
const BODY_LENGTH: u64 = 96;
/// The second heartbeat is the first that shows a slow worker.
pub const FIRST_INTERVAL: Duration = Duration::from_millis(300);
const MAX_INTERVAL: Duration = Duration::from_secs(10);
const MAX_NARROW_WORKER_COUNT: u32 = 1000;
const MIN_PEER_CPU_PERCENT: u8 = 40;
/// These keep a heartbeat under 1,600 bytes.
const PERCENT_STEP: u8 = 4;
const PERCENT_CODE_COUNT: u64 = 2 + 100 / PERCENT_STEP as u64;
const TIME_CODE_COUNT: u64 = 27;

/// How fast a worker advances.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Pace {
    /// The highest share of a CPU that the worker has had while it had work.
    pub cpu_percent: Option<u8>,
    /// True if it lately waited for cores that other processes used. A backup would only add to their load.
    pub is_contended: bool,
    /// Predicted for a task that a split backup could shorten. Zero once that task has been computed.
    pub remaining_time: Option<Duration>,
}

impl Pace {
    /// Returns true if the share is under a third of the peers'. If theirs is low too, the work is not CPU-bound, and
    /// another worker would be no faster.
    pub fn is_slower(self, peer_percent: Option<u8>) -> bool {
        let is_below = |(own, peer): (u8, u8)| peer >= MIN_PEER_CPU_PERCENT && own < peer / 3;
        !self.is_contended && self.cpu_percent.zip(peer_percent).is_some_and(is_below)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WorkerState {
    /// A supervisor has claimed the launch of this generation.
    Claimed,
    /// The worker has exited, and needs no replacement.
    Finished,
    Running(Pace),
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct HeartbeatBody {
    pub usage: Usage,
    pub written_unix_ms: u64,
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
        WorkerState::Running(pace) => {
            let percent_code = pace.cpu_percent.map_or(0, |percent| 1 + u64::from(percent / PERCENT_STEP));
            let is_covered = |time, code: &u64| decode_remaining_time(*code) <= Some(time);
            let time_code =
                pace.remaining_time.and_then(|time| (1..TIME_CODE_COUNT).rfind(|code| is_covered(time, code)));
            2 + u64::from(pace.is_contended) + 2 * (percent_code + PERCENT_CODE_COUNT * time_code.unwrap_or(0))
        }
    };
    let mut bytes = postcard::to_stdvec(body).expect("a heartbeat is serializable");
    bytes.resize((BODY_LENGTH + code) as usize, 0);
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

fn decode_state(object_size: u64) -> Option<WorkerState> {
    Some(match object_size.checked_sub(BODY_LENGTH)? {
        0 => WorkerState::Claimed,
        1 => WorkerState::Finished,
        code => WorkerState::Running(Pace {
            cpu_percent: ((code / 2 - 1) % PERCENT_CODE_COUNT)
                .checked_sub(1)
                .map(|step_count| step_count as u8 * PERCENT_STEP),
            remaining_time: decode_remaining_time((code / 2 - 1) / PERCENT_CODE_COUNT),
            is_contended: code % 2 == 1,
        }),
    })
}

impl Query {
    /// The interval grows with the query's age, so that noticing a lost worker delays any query by a similar fraction.
    /// A wide query has longer intervals: 8 s then take 9 heartbeats from each worker.
    pub fn get_heartbeat_interval(&self) -> Duration {
        self.compute_heartbeat_interval(self.get_age())
    }

    pub fn compute_heartbeat_interval(&self, query_age: Duration) -> Duration {
        let is_wide = self.plan.worker_count > MAX_NARROW_WORKER_COUNT;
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
        let name_start = prefix.key.len();
        prefix.key.extend(worker_index.map(|index| format!("{index}.")));
        let heartbeats = self.platform.list_objects(&prefix).await?.into_iter().filter_map(|object| {
            let (worker_index, generation) = object.key.get(name_start..)?.split_once('.')?;
            Some(Heartbeat {
                worker_index: worker_index.parse().ok()?,
                generation: generation.parse().ok()?,
                state: decode_state(object.size)?,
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
        Ok(object.and_then(|object| decode_state(object.object_size).zip(postcard::from_bytes(&object.body).ok())))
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
        let paces = percents.flat_map(|percent| times.clone().map(move |time| (percent, time))).flat_map(
            |(percent, remaining_time)| {
                [false, true].map(|is_contended| Pace { cpu_percent: percent, is_contended, remaining_time })
            },
        );
        for state in paces.map(WorkerState::Running).chain([WorkerState::Claimed, WorkerState::Finished]) {
            assert_eq!(decode_state(encode_heartbeat(state, &HeartbeatBody::default()).len() as u64), Some(state));
        }
    }

    #[test]
    fn worker_on_an_overloaded_machine_is_not_slow() {
        let pace = Pace { cpu_percent: Some(10), ..Pace::default() };
        assert!(pace.is_slower(Some(90)));
        assert!(!Pace { is_contended: true, ..pace }.is_slower(Some(90)));
    }
}
