//! When one consumer acts on which of its missing producers.
//!
//! The consumers of a producer act in the order of their ranks, so that usually only one does.

use std::collections::BTreeMap;
use std::time::Duration;

use coldq_protocol::cost::MAX_WORKER_COUNT;
use tokio::time::Instant;

use super::readiness::GroupProgress;

pub const CHECK_INTERVAL: Duration = Duration::from_millis(40);
/// A claim, a commit and its discovery.
pub const STEAL_OVERHEAD: Duration = Duration::from_millis(250);
/// The first check of a producer's heartbeat follows this delay after the last commit. Later ones back off.
pub const HEARTBEAT_CHECK_DELAY: Duration = Duration::from_millis(1000);
const MAX_HEARTBEAT_CHECK_DELAY: Duration = Duration::from_secs(8);
/// After finding a lost worker, a consumer checks heartbeats at short intervals until it has found this many healthy ones in a
/// row.
const MAX_HEALTHY_OWNER_COUNT: u32 = 6;
/// A task longer than this finishes sooner on new workers, which its supervisor launches.
const MAX_SHORT_TASK_DURATION: Duration = Duration::from_millis(600);
/// The least time by which a producer must trail 70% of its peers to be overdue.
const MIN_OVERDUE_DELAY: Duration = Duration::from_millis(80);

/// One consumer's attempts to take over one task.
#[derive(Default)]
pub struct StealState {
    not_before: Option<Instant>,
    /// Claims below this index have expired, or will have when the state is due again.
    pub claim_index: u32,
}

impl StealState {
    pub fn is_due(&self) -> bool {
        self.not_before.is_none_or(|not_before| Instant::now() >= not_before)
    }

    pub fn postpone_steal(&mut self, delay: Duration) {
        self.not_before = Some(Instant::now() + delay);
    }
}

/// The index of one consumer among all readers of a group of producers.
pub struct ReaderRank {
    pub reader_index: u32,
    pub reader_count: u32,
}

impl ReaderRank {
    /// Every producer has another first reader, which is not the worker of the same index.
    fn get_rank(&self, producer_index: u32) -> u32 {
        (self.reader_index + self.reader_count - (producer_index + 1) % self.reader_count) % self.reader_count
    }

    /// One reader acts at once, two after one step, four after two steps, and so on.
    fn count_delay_steps(&self, producer_index: u32) -> u32 {
        (self.get_rank(producer_index) + 1).ilog2()
    }
}

/// The missing producer that the consumer is most responsible for.
pub struct Candidate {
    pub task_index: u32,
    /// A short task that is later than its peers' spread explains, and that no worker is known to have stolen.
    pub is_overdue: bool,
    /// Its worker's heartbeat should be read.
    pub is_heartbeat_check_due: bool,
    pub check_interval: Duration,
}

pub struct StealSchedule {
    rank: ReaderRank,
    states: BTreeMap<u32, StealState>,
    heartbeat_checked_at: Instant,
    heartbeat_check_delay: Duration,
}

/// Returns `None` until 70% of the producers have committed.
fn compute_overdue_time(progress: &GroupProgress, typical_duration: Duration) -> Option<Instant> {
    let group_size = progress.found_times.len() + progress.missing.len();
    let quorum_time = *progress.found_times.get((group_size * 7 / 10).checked_sub(1)?)?;
    let spread = quorum_time - progress.found_times[group_size / 5];
    Some(quorum_time + MIN_OVERDUE_DELAY.max(spread / 2).max(typical_duration / 4))
}

impl StealSchedule {
    pub fn new(rank: ReaderRank) -> Self {
        Self {
            rank,
            states: BTreeMap::new(),
            heartbeat_checked_at: Instant::now(),
            heartbeat_check_delay: HEARTBEAT_CHECK_DELAY,
        }
    }

    pub fn get_state(&mut self, task_index: u32) -> &mut StealState {
        self.states.entry(task_index).or_default()
    }

    pub fn record_healthy_owner(&mut self, task_index: u32) {
        self.heartbeat_checked_at = Instant::now();
        self.heartbeat_check_delay = (self.heartbeat_check_delay * 3 / 2).min(MAX_HEARTBEAT_CHECK_DELAY);
        self.get_state(task_index).postpone_steal(STEAL_OVERHEAD);
    }

    /// `healthy_owner_count` is [`super::context::Worker::healthy_owner_count`].
    pub fn choose_candidate(
        &self,
        progress: &GroupProgress,
        typical_duration: Duration,
        healthy_owner_count: Option<u32>,
        is_stealable: impl Fn(u32) -> bool,
    ) -> Option<Candidate> {
        let is_due = |index: &u32| is_stealable(*index) && self.states.get(index).is_none_or(StealState::is_due);
        let task_index = progress
            .missing
            .iter()
            .copied()
            .filter(is_due)
            .take(MAX_WORKER_COUNT as usize)
            .min_by_key(|&index| self.rank.get_rank(index))?;
        let step_count = self.rank.count_delay_steps(task_index);
        let overdue_time = compute_overdue_time(progress, typical_duration);
        let is_overdue = typical_duration <= MAX_SHORT_TASK_DURATION
            && self.states.get(&task_index).is_none_or(|state| state.claim_index == 0)
            && overdue_time
                .is_some_and(|time| Instant::now() >= time + (typical_duration + STEAL_OVERHEAD) * step_count);
        // A few workers that steal commit steadily, which must not hide that most of the group is missing.
        let is_mostly_missing = overdue_time.is_none()
            && progress.started_at.elapsed()
                >= (typical_duration + HEARTBEAT_CHECK_DELAY * (1 + step_count.min(2))) * 2;
        let is_stalled = progress.get_last_change().elapsed() >= HEARTBEAT_CHECK_DELAY * (1 + step_count);
        let is_heartbeat_check_due = match healthy_owner_count.filter(|&count| count < MAX_HEALTHY_OWNER_COUNT) {
            // Where one worker is lost, many may be: the launcher may be refusing them all.
            Some(count) => self.heartbeat_checked_at.elapsed() >= CHECK_INTERVAL * count * count,
            None => {
                self.heartbeat_checked_at.elapsed() >= self.heartbeat_check_delay && (is_mostly_missing || is_stalled)
            }
        };
        Some(Candidate {
            task_index,
            is_overdue,
            is_heartbeat_check_due,
            check_interval: CHECK_INTERVAL * (1 + step_count),
        })
    }
}
