//! The scheduler of one shard.
//!
//! A machine's load is its reported workers plus the reservations that it has not yet reported as used. A report
//! replaces reservations by workers atomically, so no worker is missed or counted twice.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use coldq_profile::{LauncherProfile, TokenBucket, spawn_essential_task};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::load::LoadReport;
use super::{Placement, PlacementRequest, Shard, ThrottleReason};
use crate::front::FUNCTION_COUNT;
use crate::peer::{Peer, PeerRequest};

/// A reservation whose front died is released after this time.
pub(super) const RESERVATION_TIMEOUT: Duration = Duration::from_secs(5);
/// A scheduler stops watching its members after this time without a request, so an idle cluster is silent.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long requests wait for the first reports after an idle period.
const FIRST_REPORT_TIMEOUT: Duration = Duration::from_millis(250);
/// Batches the reports of one member, except near the concurrency limit, where a late report causes a refusal.
const REPORT_INTERVAL: Duration = Duration::from_millis(25);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(250);
/// How long a machine gets no workers after it did not accept one.
const EXCLUSION_DURATION: Duration = Duration::from_millis(500);
/// A machine reports a new worker within milliseconds. One that has not after this time is probably down, and gets
/// workers only if no other can, long before its connection times out.
const OVERDUE_REPORT_AGE: Duration = Duration::from_millis(400);

/// The share of its cores that a machine is taken to spend on the store's traffic, whatever workers it has.
const BACKGROUND_LOAD: f64 = 0.35;

enum MemberStatus {
    Unwatched,
    AwaitingReport { deadline: Instant },
    Unreachable,
    Reported(LoadReport),
}

struct Member {
    node_index: usize,
    status: MemberStatus,
    /// IDs and expiry times, oldest first.
    reservations: VecDeque<(u64, Instant)>,
    exclusion_end_time: Instant,
    /// When the first reservation since the last report was made.
    unreported_time: Option<Instant>,
}

impl Member {
    fn count_workers(&self) -> usize {
        let reported_count = if let MemberStatus::Reported(report) = &self.status { report.worker_count } else { 0 };
        reported_count + self.reservations.len()
    }

    fn get_start_duration(&self) -> Option<Duration> {
        let MemberStatus::Reported(report) = &self.status else { return None };
        report.start_duration
    }

    /// Returns `None` if the machine cannot accept a worker.
    fn get_core_count(&self) -> Option<usize> {
        let MemberStatus::Reported(report) = &self.status else { return None };
        report.has_capacity.then_some(report.core_count)
    }
}

/// The placement logic, free of I/O.
struct ShardState {
    members: Vec<Member>,
    concurrency_limit: usize,
    /// One per function; empty if the profile has no scaling limit.
    scaling_buckets: Vec<TokenBucket>,
    /// Where the search starts, so that ties rotate over the machines.
    next_member_index: usize,
    last_request_time: Instant,
}

impl ShardState {
    fn new(shard: Shard, profile: &LauncherProfile, now: Instant) -> Self {
        let create_member = |node_index| Member {
            node_index,
            status: MemberStatus::Unwatched,
            reservations: VecDeque::new(),
            exclusion_end_time: now,
            unreported_time: None,
        };
        let scaling_buckets = profile.scaling.map(|limit| {
            let capacity = shard.get_share(limit.burst_count as usize) as f64;
            vec![TokenBucket::new(limit.refill_per_second * shard.get_fraction(), capacity, now); FUNCTION_COUNT]
        });
        Self {
            members: shard.list_members().map(create_member).collect(),
            concurrency_limit: shard.get_share(profile.account_concurrency as usize),
            scaling_buckets: scaling_buckets.unwrap_or_default(),
            next_member_index: 0,
            last_request_time: now,
        }
    }

    fn count_workers(&self) -> usize {
        self.members.iter().map(Member::count_workers).sum()
    }

    /// Returns the workers per core after one more placement: infinity if no machine can accept it.
    fn get_shard_load(&self) -> f64 {
        let core_count: usize = self.members.iter().filter_map(Member::get_core_count).sum();
        (self.count_workers() + 1) as f64 / core_count as f64
    }

    fn place_worker(&mut self, request: &PlacementRequest, now: Instant) -> Result<Placement, ThrottleReason> {
        for member in &mut self.members {
            while member.reservations.pop_front_if(|(_, expiry_time)| *expiry_time <= now).is_some() {}
            if let Some(failed) = request.failed_placements.last().filter(|last| last.node_index == member.node_index) {
                member.reservations.retain(|(reservation_id, _)| *reservation_id != failed.reservation_id);
                member.exclusion_end_time = now + EXCLUSION_DURATION;
            }
        }
        if self.count_workers() >= self.concurrency_limit {
            return Err(ThrottleReason::Concurrency);
        }
        let member_index = self.find_least_loaded_member(request, now).ok_or(ThrottleReason::NoCapacity)?;
        if self.scaling_buckets.get_mut(request.function_index).is_some_and(|bucket| !bucket.try_take(1.0, now)) {
            return Err(ThrottleReason::Scaling);
        }
        self.next_member_index = member_index + 1;
        let member = &mut self.members[member_index];
        let reservation_id = rand::random();
        member.reservations.push_back((reservation_id, now + RESERVATION_TIMEOUT));
        member.unreported_time.get_or_insert(now);
        Ok(Placement { node_index: member.node_index, reservation_id })
    }

    fn find_least_loaded_member(&self, request: &PlacementRequest, now: Instant) -> Option<usize> {
        let member_count = self.members.len();
        let mut start_durations = Vec::from_iter(self.members.iter().filter_map(Member::get_start_duration));
        start_durations.sort();
        let median_duration = start_durations.get(start_durations.len() / 2);
        let candidates = (0..member_count).filter_map(|offset| {
            let member_index = (self.next_member_index + offset) % member_count;
            let member = &self.members[member_index];
            let has_failed = request.failed_placements.iter().any(|failed| failed.node_index == member.node_index);
            let is_impaired = matches!(&member.status, MemberStatus::Reported(report) if report.is_impaired)
                || request.avoided_nodes.contains(&member.node_index);
            let is_excluded =
                has_failed || member.exclusion_end_time > now || (is_impaired && !request.accepts_impaired_nodes);
            let core_count = member.get_core_count().filter(|_| !is_excluded)?;
            let is_overdue = member.unreported_time.is_some_and(|time| now - time > OVERDUE_REPORT_AGE);
            let durations = member.get_start_duration().zip(median_duration);
            let slowness = durations.map_or(1.0, |(duration, &median)| duration.div_duration_f64(median));
            let load = (member.count_workers() + 1) as f64 / core_count as f64;
            Some((is_overdue, (load + BACKGROUND_LOAD) * slowness, member_index))
        });
        let best = candidates.min_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)));
        best.map(|(_, _, member_index)| member_index)
    }

    fn apply_report(&mut self, member_index: usize, report: LoadReport) {
        let member = &mut self.members[member_index];
        member.reservations.retain(|(reservation_id, _)| !report.used_reservation_ids.contains(reservation_id));
        member.status = MemberStatus::Reported(report);
        member.unreported_time = None;
    }
}

pub(crate) struct Scheduler {
    peers: Arc<[Arc<Peer>]>,
    state: Mutex<ShardState>,
    member_changed: Notify,
}

impl Scheduler {
    pub fn new(shard: Shard, profile: &LauncherProfile, peers: Arc<[Arc<Peer>]>) -> Arc<Self> {
        let state = Mutex::new(ShardState::new(shard, profile, Instant::now()));
        Arc::new(Self { peers, state, member_changed: Notify::new() })
    }

    pub async fn place_worker(self: Arc<Self>, request: PlacementRequest) -> Result<Placement, ThrottleReason> {
        self.wait_for_first_reports().await;
        self.state.lock().place_worker(&request, Instant::now())
    }

    /// Returns the shard's workers per core.
    pub async fn get_shard_load(self: Arc<Self>) -> f64 {
        self.wait_for_first_reports().await;
        self.state.lock().get_shard_load()
    }

    async fn wait_for_first_reports(self: &Arc<Self>) {
        loop {
            let member_changed = self.member_changed.notified();
            let deadline = {
                let (mut state, now) = (self.state.lock(), Instant::now());
                match self.watch_members(&mut state, now) {
                    Some(deadline) if deadline > now => deadline,
                    // A late report is no reason to refuse. Its call either succeeds or times out.
                    Some(_) if state.get_shard_load().is_infinite() => now + FIRST_REPORT_TIMEOUT,
                    _ => return,
                }
            };
            let _ = tokio::time::timeout_at(deadline, member_changed).await;
        }
    }

    /// Starts the missing watches. Returns until when first reports are awaited, if any are outstanding.
    fn watch_members(self: &Arc<Self>, state: &mut ShardState, now: Instant) -> Option<Instant> {
        state.last_request_time = now;
        let mut latest_deadline = None;
        for (member_index, member) in state.members.iter_mut().enumerate() {
            if matches!(member.status, MemberStatus::Unwatched) {
                member.status = MemberStatus::AwaitingReport { deadline: now + FIRST_REPORT_TIMEOUT };
                spawn_essential_task(self.clone().watch_member(member_index, self.peers[member.node_index].clone()));
            }
            if let MemberStatus::AwaitingReport { deadline } = member.status {
                latest_deadline = latest_deadline.max(Some(deadline));
            }
        }
        latest_deadline
    }

    async fn watch_member(self: Arc<Self>, member_index: usize, peer: Arc<Peer>) {
        let mut known_version = None;
        loop {
            let reply = peer.call_peer::<LoadReport>(&PeerRequest::WatchLoad(known_version)).await;
            known_version = reply.as_ref().ok().map(|report| report.version);
            let delay = {
                let mut state = self.state.lock();
                if state.last_request_time.elapsed() > IDLE_TIMEOUT {
                    state.members[member_index].status = MemberStatus::Unwatched;
                    return;
                }
                match reply {
                    Ok(report) => {
                        state.apply_report(member_index, report);
                        (state.count_workers() < state.concurrency_limit / 2).then_some(REPORT_INTERVAL)
                    }
                    Err(_) => {
                        let member = &mut state.members[member_index];
                        member.status = MemberStatus::Unreachable;
                        member.reservations.clear();
                        Some(RECONNECT_INTERVAL)
                    }
                }
            };
            self.member_changed.notify_waiters();
            if let Some(delay) = delay {
                tokio::time::sleep(delay).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use coldq_profile::Profile;

    use super::*;
    use crate::placement::LoadVersion;

    fn build_report(worker_count: usize, core_count: usize, used_reservation_ids: Vec<u64>) -> LoadReport {
        LoadReport {
            version: LoadVersion::default(),
            worker_count,
            core_count,
            start_duration: None,
            has_capacity: true,
            is_impaired: false,
            used_reservation_ids,
        }
    }

    /// Returns a shard whose machines have one core and no workers.
    fn create_shard(shard: Shard, profile_name: &str, now: Instant) -> ShardState {
        let mut state = ShardState::new(shard, &Profile::load(profile_name).unwrap().launcher, now);
        for member_index in 0..state.members.len() {
            state.apply_report(member_index, build_report(0, 1, Vec::new()));
        }
        state
    }

    fn place_workers(
        state: &mut ShardState,
        request_count: usize,
        function_index: usize,
        now: Instant,
    ) -> Vec<Placement> {
        let request = PlacementRequest { function_index, ..Default::default() };
        (0..request_count).filter_map(|_| state.place_worker(&request, now).ok()).collect()
    }

    #[test]
    fn placement_equalizes_workers_per_core() {
        let now = Instant::now();
        let mut state = create_shard(Shard::from_node_index(0, 3), "standard", now);
        state.apply_report(0, build_report(9, 1, Vec::new()));
        state.apply_report(1, build_report(0, 4, Vec::new()));

        place_workers(&mut state, 51, 0, now);

        assert_eq!(state.members.iter().map(Member::count_workers).collect::<Vec<_>>(), [10, 40, 10]);
    }

    #[test]
    fn fast_machines_get_workers_first_and_slow_ones_get_fewer() {
        let now = Instant::now();
        let mut state = create_shard(Shard::from_node_index(0, 3), "standard", now);
        for (member_index, start_ms) in [24, 8, 7].into_iter().enumerate() {
            let start_duration = Some(Duration::from_millis(start_ms));
            state.apply_report(member_index, LoadReport { start_duration, ..build_report(0, 2, Vec::new()) });
        }

        let node_indices =
            Vec::from_iter(place_workers(&mut state, 4, 0, now).iter().map(|placement| placement.node_index));
        place_workers(&mut state, 26, 0, now);

        assert_eq!(node_indices, [2, 1, 2, 1]);
        assert_eq!(state.members.iter().map(Member::count_workers).collect::<Vec<_>>(), [3, 13, 14]);
    }

    #[test]
    fn unreachable_full_and_failed_machines_get_no_workers() {
        let now = Instant::now();
        let mut state = create_shard(Shard::from_node_index(0, 3), "standard", now);
        state.members[0].status = MemberStatus::Unreachable;
        state.apply_report(1, LoadReport { has_capacity: false, ..build_report(0, 1, Vec::new()) });
        let failed_placements = place_workers(&mut state, 1, 0, now);
        assert_eq!(failed_placements[0].node_index, 2);

        let verdict = state.place_worker(&PlacementRequest { failed_placements, ..Default::default() }, now);

        assert_eq!((verdict.unwrap_err(), state.count_workers()), (ThrottleReason::NoCapacity, 0));
        assert_eq!(place_workers(&mut state, 1, 0, now + EXCLUSION_DURATION).len(), 1);
    }

    #[test]
    fn impaired_and_avoided_machines_get_workers_only_if_the_front_accepts_them() {
        let now = Instant::now();
        let mut state = create_shard(Shard::from_node_index(0, 2), "standard", now);
        state.apply_report(0, LoadReport { is_impaired: true, ..build_report(0, 1, Vec::new()) });
        let request = PlacementRequest { avoided_nodes: vec![1], ..Default::default() };

        assert_eq!(state.place_worker(&request, now).unwrap_err(), ThrottleReason::NoCapacity);

        let other_placements = place_workers(&mut state, 3, 0, now);
        assert_eq!(Vec::from_iter(other_placements.iter().map(|placement| placement.node_index)), [1; 3]);
        let request = PlacementRequest { accepts_impaired_nodes: true, ..request };
        assert_eq!(state.place_worker(&request, now).unwrap().node_index, 0);
    }

    #[test]
    fn machine_that_does_not_report_its_workers_is_chosen_last() {
        let now = Instant::now();
        let mut state = create_shard(Shard::from_node_index(0, 2), "standard", now);
        let placements = place_workers(&mut state, 2, 0, now);
        state.apply_report(1, build_report(5, 1, vec![placements[1].reservation_id]));
        let later = now + 2 * OVERDUE_REPORT_AGE;

        assert_eq!(place_workers(&mut state, 1, 0, later)[0].node_index, 1);
        state.apply_report(0, build_report(1, 1, vec![placements[0].reservation_id]));
        assert_eq!(place_workers(&mut state, 1, 0, later)[0].node_index, 0);
    }

    #[test]
    fn a_worker_counts_once_from_its_reservation_to_its_exit() {
        let now = Instant::now();
        let mut state = create_shard(Shard::from_node_index(0, 1), "throttled", now);
        let placements = place_workers(&mut state, 30, 0, now);
        assert_eq!(placements.len(), 20);

        let used_ids = placements[..15].iter().map(|placement| placement.reservation_id).collect();
        state.apply_report(0, build_report(12, 1, used_ids));

        assert_eq!(place_workers(&mut state, 30, 0, now).len(), 3, "three workers have exited");
        assert_eq!(place_workers(&mut state, 30, 0, now + RESERVATION_TIMEOUT).len(), 8, "eight reservations expired");
    }

    #[test]
    fn limits_hold_over_all_shards_of_a_large_cluster() {
        let now = Instant::now();
        let create_shards = |profile_name| -> Vec<_> {
            Shard::from_node_index(0, 976)
                .list_all_from_self()
                .map(|shard| create_shard(shard, profile_name, now))
                .collect()
        };
        let count_placements = |shards: &mut [ShardState], function_index, now| -> usize {
            shards.iter_mut().map(|state| place_workers(state, 100, function_index, now).len()).sum()
        };
        assert_eq!(count_placements(&mut create_shards("throttled"), 0, now), 20);
        let mut shards = create_shards("standard");
        assert_eq!(count_placements(&mut shards, 0, now), 1000);
        assert_eq!(count_placements(&mut shards, 1, now), 1000);
        let refilled_count = count_placements(&mut shards, 0, now + Duration::from_secs(4));
        assert!((400 - shards.len()..=400).contains(&refilled_count), "refilled_count={refilled_count}");
    }
}
