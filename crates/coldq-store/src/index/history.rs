//! Tells whether the replicas of a group belong to one history.
//!
//! Raft assumes that a group has one history. A backup that is started, a restore and an accepted loss each fork it,
//! and Raft would then continue whichever branch has the highest term.
//!
//! Invariant: a log ID names the same entry, with the same predecessors, in every history, because each election draws
//! a random [`Term`]. So the first log ID of each leader describes a whole log, including its purged part. Within one
//! history, a log that can win an election against a committed entry contains that entry. A log that does not is
//! therefore from another history.

use std::fmt;

use openraft::type_config::alias::{LeaderIdOf, LogIdOf};
use openraft::vote::RaftTerm;
use serde::{Deserialize, Serialize};

use super::RaftTypes;

type LogId = LogIdOf<RaftTypes>;

/// Two histories draw the same next term with a probability of 2^-32, and a `u64` lasts for 2^33 elections.
pub const MAX_TERM_INCREMENT: u64 = 1 << 32;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term(pub u64);

impl RaftTerm for Term {
    fn next(&self) -> Self {
        Self(self.0.strict_add(rand::random_range(1..=MAX_TERM_INCREMENT)))
    }

    fn as_u64(&self) -> Option<u64> {
        Some(self.0)
    }
}

impl fmt::Display for Term {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The summary of one replica's log.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct History {
    /// The first entry of each leader, in ascending order. A directory of format version 1 or 2 has no record of the
    /// entries that it purged.
    pub first_ids: Vec<LogId>,
    pub last_id: Option<LogId>,
    /// The last entry that is not known to be the blank one with which a leader starts.
    pub last_write_id: Option<LogId>,
    /// The last entry that the replica has applied, in this run or an earlier one.
    pub committed_id: Option<LogId>,
    pub voted_leader_id: Option<LeaderIdOf<RaftTypes>>,
    /// The replica has caught up with a group since its start, so it has forgotten no entry and no vote.
    pub is_current: bool,
}

impl History {
    /// An entry before `first_ids` counts as contained unless its term is too high.
    pub fn contains_entry(&self, log_id: Option<LogId>) -> bool {
        let Some(log_id) = log_id else { return true };
        self.last_id.is_some_and(|last_id| log_id.index <= last_id.index)
            && match self.first_ids.partition_point(|first_id| first_id.index <= log_id.index) {
                0 => log_id.leader_id <= self.first_ids[0].leader_id,
                count => log_id.leader_id == self.first_ids[count - 1].leader_id,
            }
    }

    /// Returns whether this log lacks `log_id`, and would win an election against a log that ends with it.
    fn would_replace_entry(&self, log_id: Option<LogId>) -> bool {
        self.last_id >= log_id && !self.contains_entry(log_id)
    }

    /// Returns whether this log would replace an entry that two `peers` hold.
    pub fn would_replace_common_entry(&self, peers: &[&Self]) -> bool {
        matches!(peers, [first, second] if self.would_replace_entry(first.find_last_common_id(second)))
    }

    fn find_last_common_id(&self, other: &Self) -> Option<LogId> {
        let find_last_id = |source: &Self, target: &Self| {
            let last_ids = source.first_ids.windows(2).map(|ids| LogId::new(ids[0].leader_id, ids[1].index - 1));
            last_ids.chain(source.last_id).rfind(|&log_id| target.contains_entry(Some(log_id)))
        };
        find_last_id(self, other).max(find_last_id(other, self))
    }

    /// Returns whether two `peers` prove that they share a history to which this replica does not belong. They must have
    /// been read after `self`.
    pub fn is_foreign(&self, peers: &[&Self]) -> bool {
        let &[first, second] = peers else { return false };
        // Two directories that were just started outvote no replica: they may as well be the foreign ones.
        if has_conflict(peers) || (!first.is_current && !second.is_current) {
            return false;
        }
        let is_conflicting = has_conflict(&[self, first, second]);
        if first.is_current && second.is_current {
            // Every commit and every election needs one of the peers. That also exposes a fork of an idle group, whose
            // log only extends theirs.
            let leader_id = self.last_id.map(|log_id| log_id.leader_id);
            return is_conflicting
                || peers.iter().all(|peer| !peer.contains_entry(self.committed_id))
                || peers.iter().all(|peer| peer.voted_leader_id < leader_id);
        }
        is_conflicting && peers.iter().all(|peer| !self.contains_entry(peer.committed_id))
    }
}

/// Returns whether Raft could replace an entry that one of `histories` has applied, or that two of them hold.
pub fn has_conflict(histories: &[&History]) -> bool {
    histories.iter().enumerate().any(|(index, history)| {
        let common_ids = histories[..index].iter().map(|other| history.find_last_common_id(other));
        common_ids.chain([history.committed_id]).any(|id| histories.iter().any(|other| other.would_replace_entry(id)))
    })
}

/// Returns the index of a replica that conflicts only by blank entries, as leaders that fail before their first commit leave
/// them. Both others hold all its writes, so discarding it loses none, whichever history it is from. All replicas get
/// the same result if they pass `histories` in the same order.
pub fn find_replica_with_obsolete_blanks(histories: &[&History]) -> Option<usize> {
    let list_peers = |index: usize| [&histories[..index], &histories[index + 1..]].concat();
    let do_peers_contain = |index: usize, log_id| list_peers(index).iter().all(|peer| peer.contains_entry(log_id));
    let minority =
        (0..histories.len()).find(|&index| histories[index].would_replace_common_entry(&list_peers(index)))?;
    // Two current replicas elect a leader, which ends the conflict.
    if histories.iter().filter(|history| history.is_current).count() >= 2
        || !do_peers_contain(minority, histories[minority].committed_id)
    {
        return None;
    }
    [minority].into_iter().chain(0..histories.len()).find(|&index| {
        let History { last_write_id, committed_id, .. } = *histories[index];
        do_peers_contain(index, last_write_id.max(committed_id)) && !has_conflict(&list_peers(index))
    })
}

/// Returns the index of a starting replica whose last write is from a leader that neither peer has seen, and that leader.
/// A leader writes only once a peer holds its first entry, so a peer has an old disk, or the replica is from a fork.
pub fn find_leader_of_one_replica(histories: &[&History]) -> Option<(usize, LeaderIdOf<RaftTypes>)> {
    histories.iter().enumerate().filter(|(_, history)| !history.is_current).find_map(|(index, history)| {
        let leader_id = history.last_write_id?.leader_id;
        let peers = [&histories[..index], &histories[index + 1..]].concat();
        let has_seen_leader = |peer: &&History| {
            peer.last_id.is_some_and(|log_id| log_id.leader_id >= leader_id) || peer.voted_leader_id == Some(leader_id)
        };
        // Beside two empty replicas, the group is being founded, or waits for the operator anyway.
        let has_peer_log = peers.iter().any(|peer| peer.last_id.is_some());
        (has_peer_log && !peers.iter().any(has_seen_leader)).then_some((index, leader_id))
    })
}

#[cfg(test)]
mod tests;
