//! A replica's background work: recovery, membership, leader placement, checkpoints, compaction, epochs and scrubs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, EmptyNode, RaftMetrics};
use tokio::time::{Instant, sleep, timeout};

use super::disk_space::SpaceLevel;
use super::epochs::EpochTimer;
use super::raft_log::RETAINED_SEGMENT_COUNT;
use super::raft_network::STATUS_TIMEOUT;
use super::replica::Replica;
use super::{RaftId, RaftTypes, get_node_index};
use crate::node::NodeArgs;
use crate::scrub::{SCRUB_PASS_INTERVAL, ScrubRate};

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);
const LATE_SYNC_THRESHOLD: Duration = Duration::from_millis(150);
const LEADER_TASK_TIMEOUT: Duration = Duration::from_secs(5);
const RECLAMATION_INTERVAL: Duration = Duration::from_secs(2);
/// Measurements and compactions take at most a fifth of the time.
const RECLAMATION_IDLE_RATIO: u32 = 4;
const MIN_COMPACTION_GAIN_BYTES: u64 = 4 << 20;

/// Runs until the replica's storage fails.
pub async fn maintain_replica(replica: &Replica, args: &NodeArgs) -> anyhow::Result<()> {
    let lead_group = async {
        replica.recover_replica().await?;
        let (mut was_leader, mut epoch_timer) = (false, EpochTimer::new(args.upload_timeout_seconds));
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            if std::mem::replace(&mut was_leader, replica.raft.is_leader()) != was_leader {
                tracing::info!(nodes = ?replica.nodes, is_leader = was_leader, "this node's role in a group changed");
            }
            epoch_timer.observe_epoch(replica).await?;
            if was_leader {
                let result = timeout(LEADER_TASK_TIMEOUT, run_leader_tasks(replica, &epoch_timer)).await;
                if let Ok(Err(error)) = result {
                    tracing::info!("a task of the group leader failed and will be repeated: {error:#}");
                }
            }
        }
    };
    let result = tokio::select! {
        result = lead_group => result,
        never = replica.monitor_leadership() => match never {},
        never = replica.complete_directory_rows() => match never {},
        result = replica.verify_returning_peers() => match result? {},
        never = replica.record_leaders() => match never {},
        never = replica.pause_while_full() => match never {},
        result = maintain_storage(replica) => result,
        result = reclaim_scarce_space(replica) => result,
        result = scrub_periodically(replica, args.scrub_mib_per_second) => result,
    };
    // Once Raft has stopped, its error is the cause of the others.
    get_metrics(replica).running_state?;
    result
}

async fn scrub_periodically(replica: &Replica, mib_per_second: u32) -> anyhow::Result<()> {
    loop {
        sleep(SCRUB_PASS_INTERVAL).await;
        let rate = ScrubRate::new(mib_per_second);
        replica.state_machine.scrub_file(&rate).await?;
        replica.log.scrub_segments(&rate).await?;
    }
}

fn get_metrics(replica: &Replica) -> RaftMetrics<RaftTypes> {
    replica.raft.metrics().borrow_watched().clone()
}

async fn maintain_storage(replica: &Replica) -> anyhow::Result<()> {
    let mut checkpoint_time = Instant::now();
    loop {
        sleep(MAINTENANCE_INTERVAL).await;
        let metrics = get_metrics(replica);
        metrics.running_state?;
        replica.rate_limiter.drop_idle_buckets();
        replica.drop_idle_snapshot_transfer();
        if replica.log.take_max_sync_duration() > LATE_SYNC_THRESHOLD {
            replica.network.slowness.lock().record_delay(None, Instant::now());
        }
        let purge_index = replica.log.find_purge_index(RETAINED_SEGMENT_COUNT);
        let blocks_purge = purge_index > metrics.snapshot.map(|log_id| log_id.index);
        if metrics.last_applied > metrics.snapshot && (blocks_purge || checkpoint_time.elapsed() > CHECKPOINT_INTERVAL)
        {
            checkpoint_time = Instant::now();
            replica.raft.trigger().snapshot().await?;
        }
        if let Some(purge_index) = purge_index {
            replica.raft.trigger().purge_log(purge_index).await?;
        }
    }
}

/// Frees the space of deleted rows and of the retained log, while the disk is nearly full.
async fn reclaim_scarce_space(replica: &Replica) -> anyhow::Result<()> {
    let (mut measured_log_id, mut purge_index) = (None, None);
    // The unused bytes that the last compaction could not free.
    let mut residual_bytes = 0;
    loop {
        sleep(RECLAMATION_INTERVAL).await;
        // The index is from the previous iteration, so that only a follower that lags by seconds needs a snapshot.
        let previous_purge_index = std::mem::replace(&mut purge_index, replica.log.find_purge_index(1));
        if !replica.disk_space.is_scarce() {
            continue;
        }
        if let Some(index) = previous_purge_index {
            replica.raft.trigger().purge_log(index).await?;
        }
        let (state_machine, start_time) = (&replica.state_machine, Instant::now());
        let applied_id = state_machine.get_last_applied_id();
        if applied_id == measured_log_id {
            continue;
        }
        let unused_bytes = state_machine.measure_unused_bytes().await?;
        if unused_bytes < residual_bytes + MIN_COMPACTION_GAIN_BYTES {
            (measured_log_id, residual_bytes) = (applied_id, residual_bytes.min(unused_bytes));
        } else if state_machine.compact_file().await? {
            // Rows that were deleted meanwhile would count as a residue.
            let remaining_bytes = state_machine.measure_unused_bytes().await?;
            let is_unchanged = state_machine.get_last_applied_id() == applied_id;
            (measured_log_id, residual_bytes) = (applied_id, if is_unchanged { remaining_bytes } else { 0 });
            tracing::info!(replica.group, unused_bytes, remaining_bytes, "compacted in {:.1?}", start_time.elapsed());
        }
        sleep(RECLAMATION_IDLE_RATIO * start_time.elapsed()).await;
    }
}

async fn run_leader_tasks(replica: &Replica, epoch_timer: &EpochTimer) -> anyhow::Result<()> {
    epoch_timer.advance_epoch_if_due(replica).await?;
    replace_obsolete_members(replica).await?;
    transfer_to_preferred_leader(replica).await
}

/// Replaces a member whose node now has another Raft ID. The new ID is a learner until it has caught up.
async fn replace_obsolete_members(replica: &Replica) -> anyhow::Result<()> {
    let stored_membership = get_metrics(replica).membership_config;
    let membership = stored_membership.membership();
    if let [_, new_voters] = &membership.get_joint_config()[..] {
        // An earlier leader failed in the middle of a change.
        replica.raft.change_membership(ChangeMembers::ReplaceAllVoters(new_voters.clone()), false).await?;
        return Ok(());
    }
    let obsolete_ids = std::mem::take(&mut *replica.network.obsolete_ids.lock());
    for node in obsolete_ids.into_keys() {
        let new_id = replica.network.fetch_status(node, STATUS_TIMEOUT).await?.raft_id;
        let is_replaced = |id: &RaftId| get_node_index(*id) == node && *id != new_id;
        let replaced_learners: BTreeSet<RaftId> = membership.non_write_voter_ids().filter(is_replaced).collect();
        if !replaced_learners.is_empty() {
            replica.raft.change_membership(ChangeMembers::RemoveNodes(replaced_learners), false).await?;
        }
        if membership.get_node(&new_id).is_none() {
            tracing::warn!("index node {node} has lost its data, and rejoins as a learner");
            let new_nodes = BTreeMap::from([(new_id, EmptyNode {})]);
            replica.raft.change_membership(ChangeMembers::AddNodes(new_nodes), false).await?;
        } else if membership.voter_ids().any(|id| is_replaced(&id)) && is_caught_up(replica, new_id).await {
            let voters = membership.voter_ids().filter(|id| !is_replaced(id)).chain([new_id]).collect();
            replica.raft.change_membership(ChangeMembers::ReplaceAllVoters(voters), false).await?;
            return Ok(());
        }
    }
    Ok(())
}

/// Returns whether `follower` is responsive and promptly reaches the present end of the leader's log.
async fn is_caught_up(replica: &Replica, follower: RaftId) -> bool {
    let last_log_id = replica.log.get_last_log_id();
    let has_replicated = |metrics: &RaftMetrics<RaftTypes>| {
        metrics.replication.as_ref().and_then(|progress| progress.get(&follower)) >= Some(&last_log_id)
    };
    let status = replica.network.fetch_status(get_node_index(follower), STATUS_TIMEOUT).await;
    status.is_ok_and(|status| status.raft_id == follower && status.last_log_id.is_some())
        && replica.raft.wait(Some(STATUS_TIMEOUT)).metrics(has_replicated, "follower catches up").await.is_ok()
}

/// Returns a follower that should lead instead. The group's first node is preferred, so that every node leads one
/// group. Any node is preferred to a slow one, and to one with a lower space level.
async fn find_better_leader(replica: &Replica) -> Option<RaftId> {
    let (is_slow, space_level) = (replica.is_slow(), replica.disk_space.get_level());
    let is_unfit = is_slow || space_level < SpaceLevel::Sufficient;
    for &node in if is_unfit { &replica.nodes[..] } else { &replica.nodes[..1] } {
        if node != get_node_index(*replica.raft.node_id())
            && let Ok(status) = replica.network.fetch_status(node, STATUS_TIMEOUT).await
            && status.is_voting
            && !status.is_slow
            && status.unreachable_leader.is_none()
            && (is_slow || (status.space_level, node == replica.nodes[0]) > (space_level, false))
            && is_caught_up(replica, status.raft_id).await
        {
            return Some(status.raft_id);
        }
    }
    None
}

async fn transfer_to_preferred_leader(replica: &Replica) -> anyhow::Result<()> {
    let Some(preferred_id) = find_better_leader(replica).await else { return Ok(()) };
    let _gate = timeout(STATUS_TIMEOUT, replica.proposal_gate.write()).await?;
    if is_caught_up(replica, preferred_id).await {
        replica.raft.trigger().transfer_leader(preferred_id).await?;
        replica.raft.wait(Some(STATUS_TIMEOUT)).current_leader(preferred_id, "leadership is transferred").await?;
    }
    Ok(())
}
