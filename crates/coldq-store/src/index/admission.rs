//! Decides which writes a group accepts while its disks fill up.
//!
//! A write needs a quorum, so the group has the space level of its best quorum. One full disk among three is thus one
//! failed replica: it passes the leadership on, and stops taking entries before the disk is exhausted.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tokio::time::sleep;

use super::disk_space::SpaceLevel;
use super::protocol::{Command, StoredBody};
use super::raft_network::{ReplicaStatus, STATUS_TIMEOUT};
use super::replica::Replica;
use super::rows::{ObjectRecord, ReadRows, encode_object_key};
use crate::error::{StoreError, StoreResult};
use crate::object::Content;

/// Clients commit a decision, such as a query's outcome or the expiry of versions, before they delete what it makes
/// obsolete. So a body of up to this size may use the reserve, if its write is conditional or replaces an object.
const MAX_RESERVE_BODY_SIZE: u64 = 16 << 10;
const LATE_FOLLOWER_TIMEOUT: Duration = Duration::from_secs(3);
const PAUSE_CHECK_INTERVAL: Duration = Duration::from_millis(200);

impl Replica {
    pub async fn check_group_space(&self, command: &Command) -> StoreResult<()> {
        let is_admitted = match (command, self.get_group_space_level()) {
            (_, SpaceLevel::Sufficient) => true,
            (
                Command::PutObject {
                    name,
                    body: StoredBody { size: ..=MAX_RESERVE_BODY_SIZE, content: Content::Inline(_), .. },
                    condition,
                    ..
                },
                SpaceLevel::Low,
            ) => {
                let (view, key) = (self.state_machine.get_view().await, encode_object_key(&name.bucket, &name.key));
                condition.must_be_absent || view.read_row::<ObjectRecord>(&key)?.is_some()
            }
            (Command::PutObject { .. } | Command::PutPart { .. } | Command::CreateUpload { .. }, _) => false,
            _ => true,
        };
        if is_admitted || Box::pin(self.has_space_with_late_follower()).await {
            Ok(())
        } else {
            Err(StoreError::DiskFull)
        }
    }

    fn list_space_levels(&self) -> Vec<SpaceLevel> {
        let mut levels = self.network.list_peer_space_levels();
        levels.push(self.disk_space.get_level());
        levels.sort_unstable();
        levels
    }

    fn get_group_space_level(&self) -> SpaceLevel {
        let levels = self.list_space_levels();
        levels[levels.len().saturating_sub(self.nodes.len() / 2 + 1)]
    }

    /// A follower that is late has no current report, and may complete a quorum that has space.
    async fn has_space_with_late_follower(&self) -> bool {
        let levels = self.list_space_levels();
        if levels.len() == self.nodes.len() || !levels.contains(&SpaceLevel::Sufficient) {
            // The follower may have reported since the first check.
            return self.get_group_space_level() == SpaceLevel::Sufficient;
        }
        let calls = self.list_peers().into_iter().map(|node| self.network.fetch_status(node, LATE_FOLLOWER_TIMEOUT));
        let statuses = join_all(calls).await.into_iter().flatten().chain([self.get_status()]);
        let has_space = |status: &ReplicaStatus| !status.is_learner && status.space_level == SpaceLevel::Sufficient;
        statuses.filter(has_space).count() > self.nodes.len() / 2
    }

    /// Pauses the replica while its space is critical and its peers are a quorum that has space.
    pub async fn pause_while_full(&self) -> Infallible {
        loop {
            let mut is_paused = false;
            if self.disk_space.get_level() == SpaceLevel::Critical && !self.raft.is_leader() {
                let calls = self.list_peers().into_iter().map(|node| self.network.fetch_status(node, STATUS_TIMEOUT));
                is_paused = try_join_all(calls).await.is_ok_and(|statuses| {
                    let peers = statuses.iter().filter(|status| status.is_voting && !status.is_disk_stalled);
                    peers.filter(|status| status.space_level > SpaceLevel::Critical).count() > self.nodes.len() / 2
                });
            }
            self.is_paused.store(is_paused, Ordering::Relaxed);
            sleep(PAUSE_CHECK_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::sync::Arc;

    use coldq_profile::{ClusterSecret, CommonNodeArgs, Profile};
    use futures::FutureExt;
    use tempfile::TempDir;
    use tokio::task::unconstrained;
    use tokio::time::Instant;

    use super::*;
    use crate::data_directory::DataDirectory;
    use crate::index::damage::DamageSignal;
    use crate::index::protocol::WriteCondition;
    use crate::node::{NodeArgs, NodeContext};
    use crate::object::ObjectName;
    use crate::topology::{Role, Topology};

    /// Opens the replica of node 0, whose disk has space.
    async fn open_replica(directory: &TempDir, index_peers: Vec<String>) -> anyhow::Result<Arc<Replica>> {
        let store_peers = vec![index_peers[0].clone()];
        let topology = Topology::new(&index_peers, &store_peers, &ClusterSecret::from_text("the secret of the test"));
        let identity = topology.get_identity(Role::Index, 0);
        let common = CommonNodeArgs {
            node_index: 0,
            data_directory: directory.path().join("node"),
            secret_file: directory.path().join("secret"),
            profile: "zero-latency".to_owned(),
            seed: 0,
            bind_address: [127, 0, 0, 1].into(),
            keep_paths_active: false,
        };
        let (profile, directory) =
            (Profile::load(&common.profile)?, Arc::new(DataDirectory::open(&common.data_directory, identity, 0)?));
        let args = NodeArgs {
            common,
            index_peers,
            store_peers,
            min_free_mib: 0,
            repair_delay_seconds: 30,
            upload_timeout_seconds: 900,
            scrub_mib_per_second: 2,
            inject_stale_reads: false,
        };
        let context = NodeContext { args, identity, topology, profile, directory, descriptor_limit: 1024 };
        Replica::open(&context, 0, DamageSignal::default(), &Arc::default()).await
    }

    /// The paused clock keeps node 1's report current. Node 2 has none, and no peer ever answers.
    #[tokio::test(start_paused = true)]
    async fn only_a_write_that_would_be_refused_waits_for_a_late_follower() -> anyhow::Result<()> {
        let (directory, listeners) = (TempDir::new()?, [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap()));
        let addresses = listeners.iter().map(|listener| listener.local_addr().unwrap().to_string());
        let replica = open_replica(&directory, addresses.collect()).await?;
        let create_put = |must_be_absent| Command::PutObject {
            name: ObjectName { bucket: "bucket".to_owned(), key: "key".to_owned() },
            body: StoredBody { size: 1, digest: [0; 16], content: Content::Inline(vec![0].into()) },
            headers: Default::default(),
            condition: WriteCondition { must_be_absent, ..WriteCondition::default() },
        };
        let deletion = Command::DeleteObjects { bucket: "bucket".to_owned(), keys: Vec::new() };
        let check_at_once = |level, command: &Command| {
            replica.network.peer_space_levels.lock().insert(1, (level, Instant::now()));
            unconstrained(replica.check_group_space(command)).now_or_never().map(|result| result.is_ok())
        };

        assert_eq!(check_at_once(SpaceLevel::Low, &create_put(false)), None, "control");
        assert_eq!(check_at_once(SpaceLevel::Low, &create_put(true)), Some(true));
        assert_eq!(check_at_once(SpaceLevel::Low, &deletion), Some(true));
        assert_eq!(check_at_once(SpaceLevel::Critical, &deletion), Some(true));
        Ok(())
    }
}
