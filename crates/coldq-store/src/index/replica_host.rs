//! Runs a node's replica of one group, and replaces it by an empty one when its files are damaged.
//!
//! The empty replica has a new Raft ID, so it rejoins like a node that lost its disk. The damaged files are kept beside
//! it until the next replacement.

use std::fs;
use std::sync::Arc;

use anyhow::ensure;
use coldq_profile::sync_parent_directory;
use parking_lot::RwLock;

use super::damage::DamageSignal;
use super::maintenance::maintain_replica;
use super::replica::{DISCARDED_EXTENSION, Replica, get_replica_directory};
use crate::node::NodeContext;
use crate::topology::GroupIndex;

pub struct ReplicaHost(RwLock<Arc<Replica>>);

impl ReplicaHost {
    pub async fn open(context: &NodeContext, group: GroupIndex) -> anyhow::Result<Arc<Self>> {
        let damage = DamageSignal::default();
        let replica = match (Replica::open(context, group, damage.clone()).await, damage.get_cause()) {
            (Err(_), Some(cause)) => replace_files(context, group, cause).await?,
            (result, _) => result?,
        };
        Ok(Arc::new(Self(RwLock::new(replica))))
    }

    pub fn get_replica(&self) -> Arc<Replica> {
        self.0.read().clone()
    }

    /// Runs until a failure that new files would not cure, such as a disk that refuses writes.
    pub async fn run_replica(&self, context: &NodeContext) -> anyhow::Result<()> {
        loop {
            let replica = self.get_replica();
            let result = tokio::select! {
                result = maintain_replica(&replica, &context.args) => result,
                () = replica.damage.wait_for_damage() => Ok(()),
            };
            let Some(cause) = replica.damage.get_cause() else { return result };
            let _ = replica.raft.shutdown().await;
            replica.log.stop_writer().await;
            let new_replica = replace_files(context, replica.group, cause).await?;
            *self.0.write() = new_replica;
        }
    }
}

async fn replace_files(context: &NodeContext, group: GroupIndex, cause: &str) -> anyhow::Result<Arc<Replica>> {
    ensure!(context.topology.get_replicas(group).len() > 1, "{cause}, and the group has no other replica");
    let directory = get_replica_directory(context, group);
    let discarded_directory = directory.with_extension(DISCARDED_EXTENSION);
    tracing::warn!(
        "{cause}; this replica of index group {group} moves to `{}`, and is rebuilt from its peers",
        discarded_directory.display()
    );
    if discarded_directory.try_exists()? {
        fs::remove_dir_all(&discarded_directory)?;
    }
    fs::rename(&directory, discarded_directory)?;
    sync_parent_directory(&directory)?;
    Replica::open(context, group, DamageSignal::default()).await
}
