//! Runs a node's replica of one group, and replaces it by an empty one when its files are damaged.
//!
//! The empty replica has a new Raft ID, so it rejoins like a node that lost its disk. The damaged files are kept beside
//! it until the next replacement. A replica that fails for lack of disk space is opened again, as after a restart.

use std::fs;
use std::io;
use std::sync::Arc;

use anyhow::ensure;
use coldq_profile::sync_parent_directory;
use parking_lot::RwLock;
use tokio::time::sleep;

use super::damage::DamageSignal;
use super::disk_space::{DiskSpace, SPACE_RETRY_INTERVAL};
use super::maintenance::maintain_replica;
use super::replica::{DISCARDED_EXTENSION, Replica, get_replica_directory};
use crate::node::NodeContext;
use crate::topology::GroupIndex;

pub struct ReplicaHost(RwLock<Arc<Replica>>);

impl ReplicaHost {
    pub async fn open(
        context: &NodeContext,
        group: GroupIndex,
        disk_space: &Arc<DiskSpace>,
    ) -> anyhow::Result<Arc<Self>> {
        Ok(Arc::new(Self(RwLock::new(open_replica(context, group, disk_space, None).await?))))
    }

    pub fn get_replica(&self) -> Arc<Replica> {
        self.0.read().clone()
    }

    /// Runs until a failure that neither new files nor free space would cure, such as an I/O error of a write.
    pub async fn run_replica(&self, context: &NodeContext) -> anyhow::Result<()> {
        loop {
            let replica = self.get_replica();
            let result = tokio::select! {
                result = maintain_replica(&replica, &context.args) => result,
                () = replica.damage.wait_for_damage() => Ok(()),
            };
            let damage_cause = replica.damage.get_cause();
            match result {
                _ if damage_cause.is_some() => {}
                Err(error) if is_caused_by_full_disk(&error) => {
                    tracing::warn!("index group {} is opened again after: {error:#}", replica.group);
                    replica.disk_space.release_space();
                }
                result => return result,
            }
            let _ = replica.raft.shutdown().await;
            replica.log.stop_writer().await;
            replica.state_machine.stop_writes().await;
            let new_replica = open_replica(context, replica.group, &replica.disk_space, damage_cause).await?;
            *self.0.write() = new_replica;
        }
    }
}

/// Raft keeps only the text of a storage error.
fn is_caused_by_full_disk(error: &anyhow::Error) -> bool {
    let message = format!("{error:#}");
    [libc::ENOSPC, libc::EDQUOT].iter().any(|&code| message.contains(&io::Error::from_raw_os_error(code).to_string()))
}

/// Discards the files first if they have a `damage_cause`. Waits while the disk is too full.
async fn open_replica(
    context: &NodeContext,
    group: GroupIndex,
    disk_space: &Arc<DiskSpace>,
    damage_cause: Option<&str>,
) -> anyhow::Result<Arc<Replica>> {
    let (mut damage_cause, mut is_discarded) = (damage_cause.map(str::to_owned), false);
    loop {
        let damage = DamageSignal::default();
        let open_files = async {
            if let Some(cause) = &damage_cause {
                discard_files(context, group, cause)?;
                (damage_cause, is_discarded) = (None, true);
            }
            Replica::open(context, group, damage.clone(), disk_space).await
        };
        match (open_files.await, damage.get_cause()) {
            (Err(error), _) if is_caused_by_full_disk(&error) => {
                disk_space.release_space();
                sleep(SPACE_RETRY_INTERVAL).await;
            }
            (Err(_), Some(cause)) if !is_discarded => damage_cause = Some(cause.to_owned()),
            (result, _) => return result,
        }
    }
}

fn discard_files(context: &NodeContext, group: GroupIndex, cause: &str) -> anyhow::Result<()> {
    ensure!(context.topology.get_replicas(group).len() > 1, "{cause}, and the group has no other replica");
    let directory = get_replica_directory(context, group);
    let discarded_directory = directory.with_extension(DISCARDED_EXTENSION);
    tracing::warn!(
        "{cause}; this replica of index group {group} moves to `{}`, and is rebuilt from its peers",
        discarded_directory.display()
    );
    // An earlier call may have failed after its rename.
    if directory.try_exists()? {
        if discarded_directory.try_exists()? {
            fs::remove_dir_all(&discarded_directory)?;
        }
        fs::rename(&directory, discarded_directory)?;
    }
    Ok(sync_parent_directory(&directory)?)
}
