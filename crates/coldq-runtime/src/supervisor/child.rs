//! What a supervisor knows about its children, and which of them are stragglers.
//!
//! Every threshold is relative to the child's siblings, so that a slowdown of all workers replaces none.

use std::time::Duration;

use itertools::Itertools;
use tokio::time::Instant;

use crate::failure_detector::{
    HEARTBEAT_MARGIN, MAX_LATENESS, Observation, START_TIMEOUT, Tolerance, Verdict, classify_worker,
};
use crate::heartbeat::{FIRST_INTERVAL, Heartbeat, MAX_RENEWAL_INTERVAL, MIN_LEASE, WorkerProgress, WorkerState};
use crate::platform::find_median;

/// Added to every timeout once half of the peers wait for a core. An overloaded machine delays both a worker and its
/// requests, and may do so before that worker can report it. A few workers wait also on an idle cluster.
const CONTENTION_MARGIN: Duration = Duration::from_millis(700);

/// Between a supervisor's clock and the store's timestamps, which are in whole seconds.
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(5);
/// A heartbeat may be this many times as late as earlier ones were.
const LATENESS_FACTOR: u32 = 4;
/// A first heartbeat that comes later than this after the invocation is late by the difference.
const MAX_PROMPT_START_DELAY: Duration = Duration::from_millis(900);
/// Limits the lateness of a first heartbeat as evidence of a queue at the store, since it includes the launcher's delay.
const MAX_START_LATENESS: Duration = Duration::from_secs(1);
/// A late heartbeat is evidence of a queue for this long, plus twice its lateness.
const LATE_ARRIVAL_WINDOW: Duration = Duration::from_secs(10);
/// By how much each heartbeat of a healthy worker can follow its schedule.
const SCHEDULE_DRIFT: Duration = Duration::from_millis(20);
/// Of the shortest lease. A heartbeat that is seen later than this after it was due is not dated back to that time.
const MAX_LIST_DELAY_FRACTION: f64 = 0.75;
/// If many children are silent at once, the cause is more likely the store or the launcher, and timeouts grow by this.
const COMMON_CAUSE_TIMEOUT_FACTOR: u32 = 8;
/// A broken call explains a late heartbeat better than overload does.
const MAX_BROKEN_CALL_MARGIN: Duration = Duration::from_secs(2);
/// A task that is slow on this many workers in a row is slow by itself.
const MAX_SLOW_GENERATION: u32 = 3;
/// An object that this many workers in a row cannot read is unreadable for all.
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
    /// True while a call of this process to the latest generation is open.
    pub is_response_awaited: bool,
    /// True if that call failed while the worker ran, as when its machine or a launcher node is lost.
    pub is_call_broken: bool,
    /// True while the supervisor draws a permit for it, or looks for its last commit.
    pub has_pending_request: bool,
    /// True if the supervisor has looked for that commit since the latest heartbeat.
    pub is_exit_checked: bool,
    start_delay: Option<Duration>,
    /// The greatest lateness of a recent heartbeat of any generation, and when that one was seen.
    late_arrival: Option<(Duration, Instant)>,
    /// True if `late_arrival` is of a first heartbeat. The next heartbeat then replaces it.
    is_late_arrival_a_start: bool,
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
            is_response_awaited: false,
            is_call_broken: false,
            has_pending_request: false,
            is_exit_checked: false,
            start_delay: None,
            late_arrival: None,
            is_late_arrival_a_start: false,
            progress: WorkerProgress::default(),
        }
    }

    pub fn start_generation(&mut self, generation: u32) {
        (self.generation, self.progress, self.is_response_awaited) = (generation, WorkerProgress::default(), false);
        (self.phase, self.is_call_broken) = (Phase::Starting { since: Instant::now() }, false);
    }

    pub fn is_running(&self) -> bool {
        matches!(self.phase, Phase::Running { .. })
    }

    /// Returns the time until a missing heartbeat could mean a failure.
    pub fn get_time_until_due(&self) -> Duration {
        match self.phase {
            Phase::Starting { .. } => Duration::ZERO,
            Phase::Running { due_at, .. } => {
                // A lease that is renewed early is dated from the LIST that finds it.
                (due_at + HEARTBEAT_MARGIN - Instant::now()).min(MIN_LEASE.max(self.progress.lease.get_duration() / 2))
            }
            Phase::Refused | Phase::Done => Duration::MAX,
        }
    }

    pub fn is_overdue(&self, time: Instant, margin: Duration) -> bool {
        matches!(self.phase, Phase::Running { due_at, .. } if time > due_at + HEARTBEAT_MARGIN + margin)
    }

    pub fn is_done(&self) -> bool {
        matches!(self.phase, Phase::Done)
    }

    /// Returns by how much the awaited heartbeat is late at `time`.
    fn measure_lateness(&self, time: Instant) -> Duration {
        match self.phase {
            Phase::Starting { since } => time - (since + MAX_PROMPT_START_DELAY),
            Phase::Running { due_at, .. } => time - due_at,
            Phase::Refused | Phase::Done => Duration::ZERO,
        }
    }

    fn get_recent_lateness(&self) -> Duration {
        let late_arrival =
            self.late_arrival.filter(|&(lateness, seen_at)| seen_at.elapsed() < LATE_ARRIVAL_WINDOW + lateness * 2);
        late_arrival.map_or(Duration::ZERO, |(lateness, _)| lateness)
    }

    /// `age` is by the store's timestamp. `list_period` is the time since the previous LIST returned.
    pub fn observe_heartbeat(&mut self, heartbeat: Heartbeat, age: Duration, list_period: Duration) {
        let is_claim = heartbeat.state == WorkerState::Claimed;
        if self.is_done() || heartbeat.generation < self.generation || is_claim && matches!(self.phase, Phase::Refused)
        {
            return;
        }
        // A supervisor that starts late finds claims and heartbeats of workers that have long been silent.
        let first_seen_at =
            Instant::now().checked_sub(age.saturating_sub(MAX_CLOCK_ERROR)).unwrap_or_else(Instant::now);
        if heartbeat.generation > self.generation {
            self.start_generation(heartbeat.generation);
            if is_claim {
                self.phase = Phase::Starting { since: first_seen_at };
            }
        }
        match (&self.phase, heartbeat.state) {
            (_, WorkerState::Claimed) => {}
            (_, WorkerState::Finished) => self.phase = Phase::Done,
            (Phase::Running { etag, .. }, _) if *etag == heartbeat.etag => {}
            (phase, WorkerState::Running(progress)) => {
                let mut written_at = Instant::now();
                let lateness = self.measure_lateness(written_at).saturating_sub(list_period);
                let is_start = matches!(phase, Phase::Starting { .. });
                let lateness = if is_start { lateness.min(MAX_START_LATENESS) } else { lateness };
                if self.is_late_arrival_a_start || lateness > self.get_recent_lateness() {
                    (self.late_arrival, self.is_late_arrival_a_start) = (Some((lateness, written_at)), is_start);
                }
                match phase {
                    Phase::Starting { since } => {
                        self.start_delay = Some(since.elapsed().saturating_sub(FIRST_INTERVAL));
                        written_at = first_seen_at;
                    }
                    Phase::Running { due_at, .. } => {
                        // A worker keeps to its schedule, so the delay until this LIST does not postpone its next heartbeat.
                        // After a delay near the interval, this heartbeat can be a later one than that which was due.
                        if due_at.elapsed() < MIN_LEASE.mul_f64(MAX_LIST_DELAY_FRACTION) {
                            written_at -= due_at.elapsed().saturating_sub(SCHEDULE_DRIFT).min(list_period);
                        }
                    }
                    Phase::Refused | Phase::Done => {}
                }
                self.is_exit_checked = false;
                self.progress = progress;
                self.phase =
                    Phase::Running { etag: heartbeat.etag, due_at: written_at + progress.lease.get_duration() };
            }
        }
    }
}

/// The conditions under which the children's heartbeats were listed.
pub struct ListConditions {
    pub listed_at: Instant,
    /// Added to every timeout.
    pub extra_margin: Duration,
    /// The same, but a common cause does not multiply it.
    pub standby_delay: Duration,
    pub own_progress: WorkerProgress,
    /// True if the process that had to launch the children is known to have gone, which explains why many have not started.
    pub is_caller_lost: bool,
    /// True if another process receives the children's responses, and so sees their crashes.
    pub is_standby: bool,
}

/// Returns the indices of the children that should be replaced, each with true if overload cannot explain its state.
pub fn find_stragglers(children: &[Child], conditions: &ListConditions) -> Vec<(usize, bool)> {
    let start_delay = find_median(children.iter().filter_map(|child| child.start_delay)).unwrap_or_default();
    // A queue at some nodes of the store delays only a minority, whose heartbeats do arrive.
    let recent_latenesses = children.iter().map(Child::get_recent_lateness);
    let queue_lateness = recent_latenesses.sorted().nth_back(1 + children.len() / 16).unwrap_or_default();
    let running_progresses = children.iter().filter(|child| child.is_running()).map(|child| child.progress);
    let flags = running_progresses.chain([conditions.own_progress]).map(|progress| progress.is_contended).collect_vec();
    let is_contended = 2 * flags.iter().filter(|&&flag| flag).count() >= flags.len();
    let margin = (queue_lateness * LATENESS_FACTOR).max(CONTENTION_MARGIN * is_contended.into());
    let classify_child = |child: &Child, timeout_factor| {
        let mut tolerance = Tolerance { margin: conditions.extra_margin + margin, timeout_factor };
        let observation = match child.phase {
            Phase::Starting { since } => {
                tolerance.margin += (start_delay * 3 + FIRST_INTERVAL).saturating_sub(START_TIMEOUT);
                tolerance.timeout_factor <<= child.generation.saturating_sub(1).min(3);
                let delay = conditions.listed_at - (since + conditions.standby_delay);
                // As for a running child, no margin or factor excuses more lateness than this.
                if delay > start_delay + MAX_LATENESS {
                    return Verdict::Silent;
                }
                Observation::Starting { delay }
            }
            Phase::Running { mut due_at, .. } => {
                if child.is_call_broken {
                    // The rest of a longer lease is a margin too.
                    due_at -= child.progress.lease.get_duration().saturating_sub(MAX_RENEWAL_INTERVAL);
                    tolerance = Tolerance { margin: tolerance.margin.min(MAX_BROKEN_CALL_MARGIN), timeout_factor: 1 };
                }
                let lateness = conditions.listed_at - (due_at + conditions.standby_delay);
                Observation::Running { lateness, progress: child.progress }
            }
            Phase::Refused | Phase::Done => return Verdict::Healthy,
        };
        classify_worker(observation, tolerance)
    };
    // Timeouts expire one after another, so the children that are late without being silent yet count too.
    let is_late =
        |child: &&Child| child.measure_lateness(conditions.listed_at) > HEARTBEAT_MARGIN + conditions.standby_delay;
    let timeout_factor =
        if children.iter().filter(is_late).count() > 1 + children.len() / 8 { COMMON_CAUSE_TIMEOUT_FACTOR } else { 1 };
    let speeds = children
        .iter()
        .map(|child| child.progress)
        .chain([conditions.own_progress])
        .filter_map(|progress| progress.is_fast);
    let are_peers_fast = find_median(speeds.map(|is_fast| !is_fast)) == Some(false);
    let is_slow = |child: &Child| are_peers_fast && child.is_running() && child.progress.is_fast == Some(false);
    let is_unlaunched = |child: &Child| {
        conditions.is_caller_lost && child.generation == 0 && matches!(child.phase, Phase::Starting { .. })
    };
    let get_timeout_factor = |child: &Child| if is_unlaunched(child) { 1 } else { timeout_factor };
    let is_straggler = |child: &Child| match classify_child(child, get_timeout_factor(child)) {
        _ if child.has_pending_request => false,
        Verdict::Healthy => is_slow(child) && child.generation < MAX_SLOW_GENERATION,
        Verdict::Silent => true,
        Verdict::Stalled => child.generation < MAX_STALLED_GENERATION,
    };
    let is_certain = |child: &Child| {
        let may_have_crashed = !child.is_response_awaited && !conditions.is_standby && !child.progress.is_stalled;
        is_unlaunched(child)
            || child.is_call_broken && !child.progress.is_stalled
            || may_have_crashed && conditions.extra_margin < CONTENTION_MARGIN && queue_lateness < HEARTBEAT_MARGIN
            || is_slow(child)
            || child.measure_lateness(conditions.listed_at) > MAX_LATENESS + conditions.extra_margin + margin
    };
    children.iter().positions(is_straggler).map(|index| (index, is_certain(&children[index]))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::heartbeat::Lease;

    #[tokio::test(start_paused = true)]
    async fn late_launch_does_not_delay_the_detection_of_silent_children() {
        let lease = Lease::round_down(Duration::from_millis(2400));
        let interval = lease.get_duration();
        for (launch_seconds, heartbeat_count, silence_seconds) in [(10, 2, 4), (25, 2, 4), (25, 1, 13)] {
            let mut children = Vec::from_iter((0..8).map(|worker_index| Child::new(worker_index, Instant::now())));
            tokio::time::sleep(Duration::from_secs(launch_seconds)).await;
            for heartbeat_index in 0..heartbeat_count {
                tokio::time::sleep(interval * heartbeat_index).await;
                for child in &mut children {
                    let heartbeat = Heartbeat {
                        worker_index: child.worker_index,
                        generation: 0,
                        secondary_id: None,
                        is_task_call: false,
                        state: WorkerState::Running(WorkerProgress { lease, ..WorkerProgress::default() }),
                        etag: heartbeat_index.to_string(),
                        modified_unix_ms: 0,
                    };
                    child.observe_heartbeat(heartbeat, Duration::ZERO, Duration::ZERO);
                }
            }
            tokio::time::sleep(Duration::from_secs(silence_seconds)).await;
            let conditions = ListConditions {
                listed_at: Instant::now(),
                extra_margin: Duration::ZERO,
                standby_delay: Duration::ZERO,
                own_progress: WorkerProgress::default(),
                is_caller_lost: false,
                is_standby: true,
            };
            let straggler_count = find_stragglers(&children, &conditions).len();
            assert_eq!(straggler_count, 8, "launch_seconds={launch_seconds}, heartbeat_count={heartbeat_count}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn heartbeat_that_follows_an_unseen_one_is_not_dated_back() {
        let (interval, mut child) = (MIN_LEASE, Child::new(0, Instant::now()));
        // The second LIST is slow, and returns the third heartbeat just after it was written.
        for (etag, list_period) in [("first", Duration::ZERO), ("third", interval * 2)] {
            tokio::time::sleep(list_period).await;
            let state = WorkerState::Running(WorkerProgress::default());
            let heartbeat = Heartbeat {
                worker_index: 0,
                generation: 0,
                secondary_id: None,
                is_task_call: false,
                state,
                etag: etag.into(),
                modified_unix_ms: 0,
            };
            child.observe_heartbeat(heartbeat, Duration::ZERO, list_period);
        }
        assert!(!child.is_overdue(Instant::now() + interval, Duration::ZERO));
    }

    #[test]
    fn low_cpu_share_needs_no_permit_only_beside_fast_peers() {
        let now = Instant::now();
        let create_progress = |is_fast| WorkerProgress { is_fast, ..WorkerProgress::default() };
        for (is_fast, is_peer_fast, lateness_seconds, expected_stragglers) in [
            (Some(false), true, 0, vec![(0, true)]),
            (None, true, 0, vec![]),
            (Some(false), false, 0, vec![]),
            (Some(false), false, 1, vec![(0, false)]),
        ] {
            let phase = Phase::Running { etag: String::new(), due_at: now };
            let child = Child { phase, progress: create_progress(is_fast), ..Child::new(0, now) };
            let conditions = ListConditions {
                listed_at: now + Duration::from_secs(lateness_seconds),
                extra_margin: Duration::ZERO,
                standby_delay: Duration::ZERO,
                own_progress: create_progress(Some(is_peer_fast)),
                is_caller_lost: false,
                is_standby: true,
            };
            assert_eq!(find_stragglers(&[child], &conditions), expected_stragglers);
        }
    }

    #[test]
    fn late_heartbeat_is_tolerated_longer_if_half_of_the_peers_wait_for_a_core() {
        let now = Instant::now();
        let create_child = |due_at, is_contended| Child {
            phase: Phase::Running { etag: String::new(), due_at },
            progress: WorkerProgress { is_contended, ..WorkerProgress::default() },
            ..Child::new(0, now)
        };
        for (lateness_ms, contended_count, expected_indices) in
            [(500, 0, vec![(0, false)]), (500, 1, vec![(0, false)]), (500, 2, vec![]), (900, 2, vec![(0, false)])]
        {
            let listed_at = now + Duration::from_millis(lateness_ms);
            let conditions = ListConditions {
                listed_at,
                extra_margin: Duration::ZERO,
                standby_delay: Duration::ZERO,
                own_progress: WorkerProgress::default(),
                is_caller_lost: false,
                is_standby: true,
            };
            let children = [
                create_child(now, false),
                create_child(listed_at, contended_count > 0),
                create_child(listed_at, contended_count > 1),
            ];
            assert_eq!(find_stragglers(&children, &conditions), expected_indices, "lateness_ms={lateness_ms}");
        }
    }
}
