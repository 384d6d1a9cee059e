//! What a supervisor knows about its children, and which of them are stragglers.
//!
//! Every threshold is relative to the child's siblings, so that a slowdown of all workers replaces none.

use std::cmp::Reverse;
use std::time::Duration;

use tokio::time::Instant;

use crate::failure_detector::{Observation, START_TIMEOUT, Tolerance, Verdict, classify_worker};
use crate::heartbeat::{Heartbeat, WorkerProgress, WorkerState};
use crate::platform::find_median;

/// Added to every timeout once a peer waits for a core. An overloaded machine delays both a worker and its requests,
/// and may do so before that worker can report it.
const CONTENTION_MARGIN: Duration = Duration::from_millis(700);

/// What a split backup takes besides its pieces: a claim, the slowest of their cold starts, and the merge.
const BACKUP_OVERHEAD: Duration = Duration::from_millis(700);

/// If many children are silent at once, the cause is more likely the store or the launcher, and timeouts grow by this.
const COMMON_CAUSE_TIMEOUT_FACTOR: u32 = 8;
/// A task that is slow on this many workers in a row is slow by itself.
const MAX_SLOW_GENERATION: u32 = 3;
/// The same for an object that no worker can read. A broken machine looks idle, and so attracts replacements.
const MAX_STALLED_GENERATION: u32 = 6;

#[derive(Debug, Clone)]
pub enum Phase {
    /// Invoked by this or another process, without a heartbeat yet. `since` is when the call was due to be served.
    Starting {
        since: Instant,
    },
    /// The launcher did not accept the call, which is being repeated.
    Refused,
    Running {
        etag: String,
        /// When the next heartbeat should have been written.
        due_at: Instant,
    },
    Done,
}

#[derive(Debug, Clone)]
pub struct Child {
    pub worker_index: u32,
    /// The latest generation. Earlier ones may still run, but no parent waits for them.
    pub generation: u32,
    pub phase: Phase,
    pub refusal_count: u32,
    pub crash_count: u32,
    start_delay: Option<Duration>,
    /// The most by which a heartbeat has exceeded its interval.
    max_lateness: Duration,
    progress: WorkerProgress,
}

impl Child {
    pub fn new(worker_index: u32, since: Instant) -> Self {
        Self {
            worker_index,
            generation: 0,
            phase: Phase::Starting { since },
            refusal_count: 0,
            crash_count: 0,
            start_delay: None,
            max_lateness: Duration::ZERO,
            progress: WorkerProgress::default(),
        }
    }

    pub fn start_generation(&mut self, generation: u32) {
        (self.generation, self.progress) = (generation, WorkerProgress::default());
        self.phase = Phase::Starting { since: Instant::now() };
    }

    pub fn is_running(&self) -> bool {
        matches!(self.phase, Phase::Running { .. })
    }

    pub fn is_done(&self) -> bool {
        matches!(self.phase, Phase::Done)
    }

    /// `list_period` is the time since the previous LIST returned.
    pub fn observe_heartbeat(&mut self, heartbeat: Heartbeat, heartbeat_interval: Duration, list_period: Duration) {
        let is_claim = heartbeat.state == WorkerState::Claimed;
        if self.is_done() || heartbeat.generation < self.generation || is_claim && matches!(self.phase, Phase::Refused)
        {
            return;
        }
        if heartbeat.generation > self.generation {
            self.start_generation(heartbeat.generation);
        }
        match (&self.phase, heartbeat.state) {
            (_, WorkerState::Claimed) => {}
            (_, WorkerState::Finished) => self.phase = Phase::Done,
            (Phase::Running { etag, .. }, _) if *etag == heartbeat.etag => {}
            (phase, WorkerState::Running(progress)) => {
                match phase {
                    Phase::Starting { since } => self.start_delay = Some(since.elapsed()),
                    Phase::Running { due_at, .. } => {
                        self.max_lateness = self.max_lateness.max(due_at.elapsed().saturating_sub(list_period));
                    }
                    Phase::Refused | Phase::Done => {}
                }
                self.progress =
                    WorkerProgress { cpu_percent: self.progress.cpu_percent.max(progress.cpu_percent), ..progress };
                self.phase = Phase::Running { etag: heartbeat.etag, due_at: Instant::now() + heartbeat_interval };
            }
        }
    }
}

/// The conditions under which the children's heartbeats were listed.
pub struct ListConditions {
    pub listed_at: Instant,
    /// Added to every timeout.
    pub extra_margin: Duration,
    pub own_progress: WorkerProgress,
    /// The pieces of a split backup, or `None` if the launcher would refuse them.
    pub piece_count: Option<u32>,
    /// The time since the first workers started.
    pub running_time: Duration,
}

/// Returns the child_indices of the children that a split backup would overtake, the latest first.
///
/// Two thirds of the peers must be near their end, so that the backup gets capacity that would otherwise be idle.
fn find_lagging_children(children: &[Child], observation: &ListConditions) -> Vec<usize> {
    let get_remaining_time = |child: &Child| match child.phase {
        Phase::Done => Some(Duration::ZERO),
        _ => child.progress.remaining_time,
    };
    // An unknown time sorts last.
    let times = children.iter().map(get_remaining_time).map(|time| time.unwrap_or(Duration::MAX));
    let mut times: Vec<Duration> = times.chain(observation.own_progress.remaining_time).collect();
    times.sort_unstable();
    // Of three workers, two may lag.
    let peer_index = if times.len() <= 3 { 0 } else { times.len() * 2 / 3 - 1 };
    let peer_time = times.get(peer_index).copied().filter(|&time| time < Duration::MAX);
    let Some((peer_time, piece_count)) = peer_time.zip(observation.piece_count) else { return Vec::new() };
    let backup_time = BACKUP_OVERHEAD + (observation.running_time + peer_time) / piece_count;
    // The margin covers the error of both predictions, and the age of the heartbeat.
    let max_time = peer_time * 2 + backup_time * 3 / 2;
    let is_lagging = |child: &Child| {
        child.is_running() && child.generation < MAX_SLOW_GENERATION && get_remaining_time(child) > Some(max_time)
    };
    let mut child_indices: Vec<usize> =
        (0..children.len()).filter(|&child_index| is_lagging(&children[child_index])).collect();
    child_indices.sort_by_key(|&child_index| Reverse(get_remaining_time(&children[child_index])));
    child_indices
}

/// Returns the child_indices of the children that should be replaced.
pub fn find_stragglers(children: &[Child], observation: &ListConditions) -> Vec<usize> {
    let start_delay = find_median(children.iter().filter_map(|child| child.start_delay)).unwrap_or_default();
    let lateness = find_median(children.iter().filter(|child| child.is_running()).map(|child| child.max_lateness));
    let is_contended = observation.own_progress.is_contended
        || children.iter().any(|child| child.progress.is_contended && child.is_running());
    let margin =
        observation.extra_margin + (lateness.unwrap_or_default() * 4).max(CONTENTION_MARGIN * is_contended.into());
    // The supervisor counts as a peer, and the upper median is used, so that an only child can be slow too.
    let cpu_percents =
        children.iter().filter_map(|child| child.progress.cpu_percent).chain(observation.own_progress.cpu_percent);
    let median_cpu_percent = find_median(cpu_percents.map(Reverse)).map(|median| median.0);

    let classify_child = |child: &Child, timeout_factor| {
        let mut tolerance = Tolerance { margin, timeout_factor, peer_cpu_percent: median_cpu_percent };
        let observed = match child.phase {
            Phase::Starting { since } => {
                tolerance.margin += (start_delay * 3).saturating_sub(START_TIMEOUT);
                tolerance.timeout_factor <<= child.generation.saturating_sub(1).min(3);
                Observation::Starting { delay: observation.listed_at - since }
            }
            Phase::Running { due_at, .. } => {
                Observation::Running { lateness: observation.listed_at - due_at, progress: child.progress }
            }
            Phase::Refused | Phase::Done => return Verdict::Healthy,
        };
        classify_worker(observed, tolerance)
    };
    let silent_count = children.iter().filter(|child| classify_child(child, 1) == Verdict::Silent).count();
    let timeout_factor = if silent_count > 1 + children.len() / 8 { COMMON_CAUSE_TIMEOUT_FACTOR } else { 1 };
    let is_straggler = |child: &Child| match classify_child(child, timeout_factor) {
        Verdict::Healthy => false,
        Verdict::Silent => true,
        Verdict::Stalled => child.generation < MAX_STALLED_GENERATION,
        Verdict::Slow => child.generation < MAX_SLOW_GENERATION,
    };
    let lagging_indices = find_lagging_children(children, observation).into_iter();
    let child_indices = (0..children.len()).filter(|&child_index| is_straggler(&children[child_index]));
    child_indices.chain(lagging_indices.filter(|&child_index| !is_straggler(&children[child_index]))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_heartbeat_is_tolerated_longer_if_a_sibling_waits_for_a_core() {
        let now = Instant::now();
        let create_child = |due_at, is_contended| Child {
            phase: Phase::Running { etag: String::new(), due_at },
            progress: WorkerProgress { is_contended, ..WorkerProgress::default() },
            ..Child::new(0, now)
        };
        for (lateness_ms, is_contended, expected_indices) in
            [(500, false, vec![0]), (500, true, vec![]), (900, true, vec![0])]
        {
            let listed_at = now + Duration::from_millis(lateness_ms);
            let observation = ListConditions {
                listed_at,
                extra_margin: Duration::ZERO,
                own_progress: WorkerProgress::default(),
                piece_count: None,
                running_time: Duration::ZERO,
            };
            let children = [create_child(now, false), create_child(listed_at, is_contended)];
            assert_eq!(find_stragglers(&children, &observation), expected_indices, "lateness_ms={lateness_ms}");
        }
    }
}
