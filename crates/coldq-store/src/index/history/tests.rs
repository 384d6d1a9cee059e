//! Compares the verdicts with a model of Raft that keeps whole logs.

use openraft::vote::RaftLeaderId;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::*;

#[derive(Clone, Default)]
struct ModelReplica {
    log: Vec<LogId>,
    committed_count: usize,
    vote: Option<LeaderIdOf<RaftTypes>>,
}

impl ModelReplica {
    fn summarize_log(&self, is_current: bool) -> History {
        let mut first_ids = self.log.clone();
        first_ids.dedup_by_key(|log_id| log_id.leader_id);
        let committed_id = self.log[..self.committed_count].last().copied();
        let last_id = self.log.last().copied();
        History { first_ids, last_id, last_write_id: last_id, committed_id, voted_leader_id: self.vote, is_current }
    }
}

#[derive(Clone, Default)]
struct ModelGroup {
    replicas: [ModelReplica; 3],
    leader_index: Option<usize>,
}

impl ModelGroup {
    /// May elect a leader. The leader appends an entry, and replicates its log to none, one or both of its followers.
    fn run_step(&mut self, rng: &mut SmallRng) {
        let mut indexes = [0, 1, 2];
        indexes.shuffle(rng);
        if self.leader_index.is_none() || rng.random_bool(0.4) {
            let voters = &mut indexes[..2];
            voters.sort_by_key(|&index| self.replicas[index].log.last().copied());
            let highest_vote = self.replicas.iter().filter_map(|replica| replica.vote).max();
            let term = highest_vote.map_or(0, |vote| vote.term.0) + rng.random_range(1..=MAX_TERM_INCREMENT);
            let vote = LeaderIdOf::<RaftTypes>::new(Term(term), voters[1] as u64);
            voters.iter().for_each(|&index| self.replicas[index].vote = Some(vote));
            self.leader_index = Some(voters[1]);
        }
        let leader_index = self.leader_index.unwrap();
        let (leader, follower_count) = (&mut self.replicas[leader_index], rng.random_range(0..=2));
        leader.log.push(LogId::new(leader.vote.unwrap(), leader.log.len() as u64));
        if follower_count > 0 {
            leader.committed_count = leader.log.len();
        }
        let leader = leader.clone();
        for &index in indexes.iter().filter(|&&index| index != leader_index).take(follower_count) {
            let source = if rng.random() { &leader } else { &self.replicas[index] };
            self.replicas[index] = ModelReplica { committed_count: source.committed_count, ..leader.clone() };
        }
    }

    /// Returns the state after each step.
    fn run_steps(mut self, rng: &mut SmallRng) -> Vec<Self> {
        let step_count = rng.random_range(1..8);
        let run_step = |_| {
            self.run_step(rng);
            self.clone()
        };
        (0..step_count).map(run_step).collect()
    }
}

fn list_foreign_indexes(histories: &[History; 3]) -> Vec<usize> {
    let list_peers = |index: usize| [1, 2].map(|offset| &histories[(index + offset) % 3]);
    (0..3).filter(|&index| histories[index].is_foreign(&list_peers(index))).collect()
}

#[test]
fn old_copies_of_one_history_never_conflict() {
    for seed in 0..5000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let states = ModelGroup::default().run_steps(rng);

        let histories = [0, 1, 2].map(|index| match rng.random_range(0..4) {
            0 => History::default(),
            1 => states.choose(rng).unwrap().replicas[index].summarize_log(false),
            _ => states.last().unwrap().replicas[index].summarize_log(rng.random()),
        });

        assert!(!has_conflict(&histories.each_ref()), "seed={seed}");
        assert_eq!(list_foreign_indexes(&histories), [0; 0], "seed={seed}");
    }
}

#[test]
fn replica_of_a_fork_replaces_no_committed_entry() {
    let (mut discard_count, mut wait_count) = (0, 0);
    for seed in 0..20_000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let states = [vec![ModelGroup::default()], ModelGroup::default().run_steps(rng)].concat();
        let backup = ModelGroup { leader_index: None, ..states.choose(rng).unwrap().clone() };
        let mut replicas = states.last().unwrap().replicas.clone();
        replicas[0] = backup.run_steps(rng).pop().unwrap().replicas[0].clone();
        let histories = [0, 1, 2].map(|index| replicas[index].summarize_log(index > 0 && rng.random()));

        match list_foreign_indexes(&histories)[..] {
            [0] => discard_count += 1,
            [] if has_conflict(&histories.each_ref()) => wait_count += 1,
            [] => {
                for (candidate, voter) in [(0, 1), (0, 2)].map(|(left, right)| (&replicas[left], &replicas[right])) {
                    let keeps_entries =
                        |peer: &ModelReplica| candidate.log.starts_with(&peer.log[..peer.committed_count]);
                    assert!(candidate.log.last() < voter.log.last() || keeps_entries(voter), "seed={seed}");
                }
                // A running pair can commit more entries in its term, which the fork must not outrank.
                let fork_leader_id = histories[0].last_id.map(|log_id| log_id.leader_id);
                let is_running = histories[1].is_current && histories[2].is_current;
                assert!(!is_running || fork_leader_id <= replicas[1].vote.max(replicas[2].vote), "seed={seed}");
            }
            ref indexes => panic!("replicas {indexes:?} are discarded, seed={seed}"),
        }
    }
    assert!(discard_count > wait_count && wait_count > 0, "discard_count={discard_count}, wait_count={wait_count}");
}

/// Two leaders that crash in mid-replication leave the same logs as a fork: see journal/store-index-histories.md.
#[test]
fn entry_that_two_replicas_hold_and_none_has_applied_discards_no_starting_replica() {
    let histories = [&[1, 2, 4][..], &[1, 2], &[1, 3]].map(|terms| {
        let create_id = |(&term, index)| LogId::new(LeaderIdOf::<RaftTypes>::new(Term(term), 0), index);
        ModelReplica { log: terms.iter().zip(0..).map(create_id).collect(), committed_count: 1, vote: None }
            .summarize_log(false)
    });

    assert!(has_conflict(&histories.each_ref()));
    assert_eq!(list_foreign_indexes(&histories), [0; 0]);
}

fn summarize_terms(terms: &[u64], write_count: usize, committed_count: usize) -> History {
    let create_id = |(&term, index)| LogId::new(LeaderIdOf::<RaftTypes>::new(Term(term), 0), index);
    let log = Vec::from_iter(terms.iter().zip(0..).map(create_id));
    let last_write_id = log[..write_count].last().copied();
    History { last_write_id, ..ModelReplica { log, committed_count, vote: None }.summarize_log(false) }
}

fn list_obsolete_indexes(histories: &[History; 3]) -> Vec<usize> {
    Vec::from_iter(find_replica_with_obsolete_blanks(&histories.each_ref()))
}

#[test]
fn replica_is_discarded_for_its_blank_entries_only_if_both_peers_have_its_writes_and_commits() {
    for (write_count, committed_count, expected_indexes) in [(2, 2, &[2][..]), (3, 2, &[]), (4, 2, &[]), (2, 3, &[])] {
        let histories = [
            summarize_terms(&[1, 1, 1, 1, 3], 4, 2),
            summarize_terms(&[1, 1, 1], 3, 2),
            summarize_terms(&[1, 1, 2, 4], write_count, committed_count),
        ];

        assert!(has_conflict(&histories.each_ref()));
        assert_eq!(list_obsolete_indexes(&histories), expected_indexes, "{write_count}, {committed_count}");
    }
}

/// Leaders replicate any prefix of their logs, and append writes only after their blank entry is committed.
#[test]
fn every_conflict_within_one_history_discards_one_replica_and_no_write() {
    let mut conflict_count = 0;
    for seed in 0..200_000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut replicas: [ModelReplica; 3] = Default::default();
        for term in 1..8 {
            replicas.shuffle(rng);
            replicas[..2].sort_by_key(|replica| std::cmp::Reverse(replica.log.last().copied()));
            let [leader, followers @ ..] = &mut replicas;
            let leader_id = LeaderIdOf::<RaftTypes>::new(Term(term), 0);
            for _ in 0..rng.random_range(1..4) {
                if leader.log.last().is_none_or(|log_id| log_id.leader_id != leader_id)
                    || leader.log[..leader.committed_count].last().is_some_and(|log_id| log_id.leader_id == leader_id)
                {
                    leader.log.push(LogId::new(leader_id, leader.log.len() as u64));
                }
                let follower = &mut followers[rng.random_range(0..2)];
                let prefix = &leader.log[..leader.log.len().saturating_sub(rng.random_range(0..3))];
                if !follower.log.starts_with(prefix) {
                    follower.log = prefix.to_vec();
                }
                if prefix.last().is_some_and(|log_id| log_id.leader_id == leader_id) {
                    leader.committed_count = leader.committed_count.max(prefix.len());
                }
            }
            let histories = replicas.each_ref().map(|replica| {
                let last_write = replica.log.windows(2).rfind(|ids| ids[0].leader_id == ids[1].leader_id);
                History { last_write_id: last_write.map(|ids| ids[1]), ..replica.summarize_log(false) }
            });

            let is_conflicting = has_conflict(&histories.each_ref());

            conflict_count += usize::from(is_conflicting);
            assert_eq!(
                list_obsolete_indexes(&histories).len(),
                usize::from(is_conflicting),
                "seed={seed}, {histories:?}"
            );
            for index in list_obsolete_indexes(&histories) {
                let mut writes = replicas[index].log.windows(2).filter(|ids| ids[0].leader_id == ids[1].leader_id);
                assert!(writes.all(|ids| replicas.iter().all(|peer| peer.log.contains(&ids[1]))), "seed={seed}");
            }
        }
    }
    assert!(conflict_count > 0);
}

#[test]
fn leader_of_one_replica_counts_only_if_it_has_written() {
    let create_id = |term, index| LogId::new(LeaderIdOf::<RaftTypes>::new(Term(term), 0), index);
    let peer = History { last_id: Some(create_id(1, 5)), ..History::default() };
    for (last_write_id, expected_index) in [(create_id(1, 5), None), (create_id(2, 7), Some(0))] {
        let last_id = Some(create_id(2, 7));
        let history = History { last_id, committed_id: last_id, last_write_id: Some(last_write_id), ..peer.clone() };
        assert_eq!(find_leader_of_one_replica(&[&history, &peer, &peer]).map(|(index, _)| index), expected_index);
    }
}
