//! The index: keys, inline bodies and block locations, sharded by directory over Raft groups.
//!
//! All operations on a key go to the leader of its group. A write is one log entry, and its condition is evaluated when
//! the entry is applied. A read is answered from the leader's state while a quorum has recently confirmed its
//! leadership.

mod admission;
mod bucket_fences;
pub mod client;
mod commands;
mod damage;
pub mod deadline;
mod directory_rows;
mod disk_space;
mod epochs;
mod founding;
mod history;
mod history_verification;
mod hot_ranges;
mod leader_records;
mod leadership;
mod loss_acceptance;
mod maintenance;
mod proposals;
pub mod protocol;
mod queries;
mod raft_log;
mod raft_network;
mod rate_limiter;
mod recovery;
mod relay;
mod replica;
mod replica_host;
mod rows;
mod snapshot_transfer;
mod state_machine;
#[cfg(test)]
mod storage_tests;
mod verified_file;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use coldq_profile::{accept_connection, spawn_essential_task};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

pub use self::bucket_fences::FENCE_RETENTION;
use self::client::IndexClient;
use self::disk_space::DiskSpace;
use self::protocol::{IndexRequest, Operation, Proposal, WriteOutcome};
use self::queries::{PlacementHints, answer_query};
pub use self::replica::READ_LEASE;
use self::replica_host::ReplicaHost;
use crate::error::{StoreError, StoreResult};
use crate::node::NodeContext;
use crate::rpc::{Peer, Reply, Server, Service};
use crate::topology::{GroupIndex, NodeIndex, Role};

openraft::declare_raft_types!(
    pub RaftTypes: D = Proposal, R = StoreResult<WriteOutcome>, Node = openraft::EmptyNode, Term = history::Term
);

/// The node index in the low 16 bits, and above them a random number that is drawn when the replica's directory is
/// created. A replica that lost its disk is thus a new member, and cannot break the promises of the old one.
type RaftId = u64;

fn generate_raft_id(node_index: NodeIndex) -> RaftId {
    rand::random::<u64>() << NodeIndex::BITS | u64::from(node_index)
}

fn get_node_index(raft_id: RaftId) -> NodeIndex {
    raft_id as NodeIndex
}

struct IndexService {
    replicas: HashMap<GroupIndex, Arc<ReplicaHost>>,
    hints: PlacementHints,
    relay_peers: Vec<Peer>,
}

impl Service for IndexService {
    type Request = IndexRequest;

    async fn handle_request(self: Arc<Self>, request: IndexRequest, _: Bytes, reply: Reply) {
        let Some(replica) = self.replicas.get(&request.group).map(|host| host.get_replica()) else {
            return reply.send::<()>(Err(StoreError::NotLeader));
        };
        if request.is_relayed {
            return Box::pin(relay::relay_request(&replica, &self.relay_peers, request, reply)).await;
        }
        let charge = request.charge.as_ref();
        let has_complete_directory_rows = replica.has_complete_directory_rows.load(Ordering::SeqCst);
        match request.operation {
            Operation::Read(query) => match replica.prepare_read(charge).await {
                Ok(view) => answer_query(&replica, &view, &self.hints, has_complete_directory_rows, query, reply),
                Err(error) => reply.send::<()>(Err(error)),
            },
            Operation::Write(command, deadline) => reply.send(replica.propose_command(command, charge, deadline).await),
            Operation::SetBucketFence { token, bucket } => reply.send(replica.set_bucket_fence(token, bucket).await),
            // Boxed, because its future is large and every request would pay for moving it.
            Operation::Raft(request) => Box::pin(replica.handle_raft_request(*request, reply)).await,
        }
    }
}

pub async fn serve_index(context: NodeContext, listener: TcpListener) -> anyhow::Result<()> {
    let context = Arc::new(context);
    let disk_space = DiskSpace::start_measuring(context.directory.clone())?;
    let mut replicas = HashMap::new();
    let mut maintenance_tasks = JoinSet::new();
    for group in 0..context.topology.get_group_count() {
        if context.topology.get_replicas(group).contains(&context.identity.node_index) {
            let host = ReplicaHost::open(&context, group, &disk_space).await.with_context(|| {
                format!("cannot open index group {group} in `{}`", context.directory.path.display())
            })?;
            replicas.insert(group, host.clone());
            let context = context.clone();
            maintenance_tasks
                .spawn(async move { host.run_replica(&context).await.context(format!("index group {group} failed")) });
        }
    }
    let index = Arc::new(IndexClient::new(context.topology.clone(), Duration::ZERO));
    spawn_essential_task(index.clone().refresh_routes());
    let hints = PlacementHints::new(index);
    let service = Arc::new(IndexService { replicas, hints, relay_peers: context.topology.create_peers(Role::Index) });
    let server = Server::new(service, context.identity, context.topology.secret.clone());
    loop {
        tokio::select! {
            stream = accept_connection(&listener) => drop(tokio::spawn(server.clone().serve_connection(stream))),
            Some(result) = maintenance_tasks.join_next() => return result?,
        }
    }
}
