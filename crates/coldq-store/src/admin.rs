//! Control of a running store over the peer protocol, which the profile's delays, limits and faults do not affect.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use coldq_profile::{ClusterSecret, ImpairedNodes, Impairment};
use futures::TryFutureExt;
use futures::future::{join_all, try_join_all};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use crate::blocks::BlockRequest;
use crate::counters::{BlockCounts, NodeCounts, RequestCounts, RequestCountsByClass};
use crate::gateway::buckets::create_bucket;
use crate::health::HEALTH_GROUP;
use crate::index::READ_LEASE;
use crate::index::client::IndexClient;
use crate::index::protocol::{BucketRecord, Query};
use crate::object::Redundancy;
use crate::rpc::Peer;
use crate::topology::{GroupIndex, Role, Topology};

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// For a store node that missed the previous status request. A large cluster always has some.
const REPEATED_STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// Totals of the reachable nodes, each since its last start.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct StoreStatus {
    pub requests: RequestCounts,
    pub requests_by_key_class: RequestCountsByClass,
    pub blocks: BlockCounts,
    /// By bucket.
    pub object_counts: BTreeMap<String, u64>,
    /// These did not answer the status request.
    pub unreachable_store_nodes: Vec<String>,
    /// By address, according to their peers.
    pub impaired_store_nodes: BTreeMap<String, Impairment>,
    /// Unreachable, still catching up, not a voter according to a peer, or unable to reach a leader.
    pub unready_index_nodes: BTreeSet<String>,
    /// These leave their groups to other leaders.
    pub slow_index_nodes: BTreeSet<String>,
    /// Names the peers that each restarted replica waits for.
    pub index_recovery_waits: Vec<String>,
    /// Their objects are missing from `object_counts`.
    pub unavailable_index_groups: Vec<u8>,
}

pub struct StoreAdmin {
    index: IndexClient,
    store_peers: Vec<Peer>,
    /// By store node.
    has_missed_status: Vec<AtomicBool>,
}

impl StoreAdmin {
    pub fn new(index_peers: &[String], store_peers: &[String], secret: &ClusterSecret) -> Self {
        let topology = Topology::new(index_peers, store_peers, secret);
        Self {
            has_missed_status: store_peers.iter().map(|_| false.into()).collect(),
            store_peers: topology.create_peers(Role::Store),
            index: IndexClient::new(topology, Duration::ZERO),
        }
    }

    /// Waits until every index group has a leader and every store node answers.
    pub async fn wait_until_ready(&self, timeout: Duration) -> anyhow::Result<()> {
        self.index.topology.validate()?;
        let deadline = Instant::now() + timeout;
        for peer in &self.store_peers {
            let ping = || peer.call::<bool>(&BlockRequest::Ping, 0).map_ok(drop);
            let result = retry_until(deadline, ping).await;
            result.with_context(|| format!("store node {} is not ready after {timeout:?}", peer.address))?;
        }
        for group in 0..self.index.topology.get_group_count() {
            let confirm_leader = || self.index.run_query::<()>(group, None, Query::ConfirmLeader);
            let result = retry_until(deadline, confirm_leader).await;
            result.with_context(|| format!("index group {group} has no leader after {timeout:?}"))?;
        }
        Ok(())
    }

    /// Creates the buckets that do not exist.
    pub async fn create_buckets(&self, buckets: &[String], redundancy: Redundancy) -> anyhow::Result<()> {
        let create_checked_bucket = |bucket: String| async move {
            ensure!(s3s::path::check_bucket_name(&bucket), "`{bucket}` is not a valid bucket name");
            let result = create_bucket(&self.index, &bucket, redundancy).await;
            result.with_context(|| format!("cannot create bucket `{bucket}`"))
        };
        try_join_all(buckets.iter().cloned().map(create_checked_bucket)).await.map(drop)
    }

    /// Restarts every index group that has no leader from its most recent reachable replica, and returns those groups.
    /// Acknowledged writes that only the other replicas hold are lost.
    pub async fn accept_index_loss(&self) -> anyhow::Result<Vec<u8>> {
        // A leader that has just lost its quorum answers until its lease ends.
        sleep(READ_LEASE).await;
        let restart_group = |group| async move {
            let result = self.index.restart_leaderless_group(group).await;
            anyhow::Ok(result.with_context(|| format!("cannot restart index group {group}"))?.then_some(group))
        };
        let results = join_all((0..self.index.topology.get_group_count()).map(restart_group)).await;
        results.into_iter().filter_map(Result::transpose).collect()
    }

    pub async fn get_status(&self) -> StoreStatus {
        let fetch_counts = |peer_index: usize| async move {
            let has_missed = &self.has_missed_status[peer_index];
            let timeout = if has_missed.load(Ordering::Relaxed) { REPEATED_STATUS_TIMEOUT } else { STATUS_TIMEOUT };
            let call = self.store_peers[peer_index].call_idempotent::<NodeCounts>(&BlockRequest::GetCounts);
            let reply = tokio::time::timeout(timeout, call).await;
            has_missed.store(reply.is_err(), Ordering::Relaxed);
            reply.ok().and_then(Result::ok)
        };
        let fetch_buckets = |group| self.query_status::<Vec<(String, BucketRecord)>>(group, Query::ListBuckets);
        let groups = 0..self.index.topology.get_group_count();
        let (node_counts, replica_statuses, group_buckets, impaired_nodes) = tokio::join!(
            join_all((0..self.store_peers.len()).map(fetch_counts)),
            join_all(groups.clone().map(|group| self.index.fetch_replica_statuses(group))),
            join_all(groups.map(fetch_buckets)),
            self.query_status::<ImpairedNodes>(HEALTH_GROUP, Query::AssessHealth(None)),
        );
        let mut status = StoreStatus::default();
        for (node, impairment) in impaired_nodes.into_iter().flatten() {
            let peer = self.store_peers.get(usize::from(node));
            status.impaired_store_nodes.extend(peer.map(|peer| (peer.address.clone(), impairment)));
        }
        for replicas in &replica_statuses {
            let group = Vec::from_iter(replicas.iter().filter_map(|(_, replica)| replica.as_ref()));
            for (node, replica) in replicas {
                let address = &self.index.topology.get_addresses(Role::Index)[usize::from(*node)];
                if !replica.as_ref().is_some_and(|replica| {
                    replica.is_voting && replica.unreachable_leader.is_none() && replica.is_counted_by_peers(&group)
                }) {
                    status.unready_index_nodes.insert(address.clone());
                }
                if replica.as_ref().is_some_and(|replica| replica.is_slow) {
                    status.slow_index_nodes.insert(address.clone());
                }
                status
                    .index_recovery_waits
                    .extend(replica.iter().filter_map(|replica| replica.wait_description.clone()));
            }
        }
        for (peer, counts) in self.store_peers.iter().zip(node_counts) {
            let Some(NodeCounts { requests, blocks }) = counts else {
                status.unreachable_store_nodes.push(peer.address.clone());
                continue;
            };
            [requests.loader, requests.client, requests.worker]
                .into_iter()
                .for_each(|counts| status.requests += counts);
            status.requests_by_key_class += requests;
            status.blocks += blocks;
        }
        for (buckets, group) in group_buckets.into_iter().zip(0..) {
            status.unavailable_index_groups.extend(buckets.is_none().then_some(group));
            for (bucket, record) in buckets.into_iter().flatten() {
                *status.object_counts.entry(bucket).or_default() += record.object_count;
            }
        }
        status
    }

    async fn query_status<T: DeserializeOwned>(&self, group: GroupIndex, query: Query) -> Option<T> {
        tokio::time::timeout(STATUS_TIMEOUT, self.index.run_query(group, None, query)).await.ok()?.ok()
    }
}

async fn retry_until<E, F>(deadline: Instant, attempt: impl Fn() -> F) -> anyhow::Result<()>
where
    E: Into<anyhow::Error>,
    F: Future<Output = Result<(), E>>,
{
    let mut last_error = anyhow::anyhow!("no reply");
    while Instant::now() < deadline {
        match timeout_at(deadline, attempt()).await {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(error)) => last_error = error.into(),
            Err(_) => break,
        }
        sleep(Duration::from_millis(20)).await;
    }
    Err(last_error)
}
