//! An index replica from another history replaces and hides no confirmed write.
//!
//! `COLDQ_TEST_SEED_COUNT=N` runs N random sequences instead of one.

use std::collections::BTreeSet;
use std::fs;

use anyhow::{Context, Result, ensure};
use coldq_aws::ObjectStore;
use nix::sys::signal::Signal;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use crate::support::samples::copy_directory;
use crate::support::*;

const NODES: [Node; 3] = [Node::Index(0), Node::Index(1), Node::Index(2)];
/// Enough to write to every group.
const DIRECTORY_COUNT: usize = 12;

/// A cluster, and the keys that it must hold.
struct Store {
    cluster: Cluster,
    expected_keys: BTreeSet<String>,
}

struct Backup {
    directory: TempDir,
    keys: BTreeSet<String>,
}

impl Store {
    async fn start(backup: Option<&Backup>) -> Result<Self> {
        let directory = TempDir::new()?;
        backup.map(|backup| copy_directory(backup.directory.path(), directory.path())).transpose()?;
        let options = ClusterOptions { store_count: 1, ..Default::default() };
        let expected_keys = backup.map(|backup| backup.keys.clone()).unwrap_or_default();
        Ok(Self { cluster: Cluster::start_in_directory(directory, options).await?, expected_keys })
    }

    async fn write_keys(&mut self, name: &str) -> Result<()> {
        let client = self.cluster.create_client(0);
        for key in (0..DIRECTORY_COUNT).map(|index| format!("{index}/{name}")) {
            write_object(&client, &locate_key(&key), 1).await?;
            self.expected_keys.insert(key);
        }
        Ok(())
    }

    /// Returns when `nodes[0]` knows that writes of every group are committed. A pause makes it part of every quorum.
    async fn write_keys_to_node(&mut self, name: &str, nodes: [Node; 3]) -> Result<()> {
        self.write_keys(&format!("first-{name}")).await?;
        self.cluster.signal_node(nodes[1], Signal::SIGSTOP)?;
        self.write_keys(&format!("second-{name}")).await?;
        self.cluster.signal_node(nodes[1], Signal::SIGCONT)
    }

    fn count_discards(&self, node: Node) -> usize {
        self.cluster.read_log(node).matches("both peers have another history").count()
    }

    async fn verify_keys(&self) -> Result<()> {
        self.cluster.wait_until_healthy().await?;
        let objects = self.cluster.create_client(0).list_objects(&locate_key("")).await?;
        let keys = BTreeSet::from_iter(objects.into_iter().map(|object| object.key));
        let wrong_keys = Vec::from_iter(keys.symmetric_difference(&self.expected_keys));
        ensure!(wrong_keys.is_empty(), "these keys are missing or unexpected: {wrong_keys:?}");
        Ok(())
    }

    /// Copies the paused index nodes, which then continue in their term.
    fn create_backup(&self) -> Result<Backup> {
        let directory = TempDir::new()?;
        NODES.into_iter().try_for_each(|node| self.cluster.signal_node(node, Signal::SIGSTOP))?;
        for node in NODES {
            self.cluster.wait_until_stopped(node)?;
            copy_directory(&self.cluster.get_data_directory(node), &directory.path().join(format!("{node:?}")))?;
        }
        NODES.into_iter().try_for_each(|node| self.cluster.signal_node(node, Signal::SIGCONT))?;
        Ok(Backup { directory, keys: self.expected_keys.clone() })
    }

    /// Restarts `restarted_nodes`, the first `restored_count` of them with their directories from `backup`.
    fn restore_nodes(&mut self, restarted_nodes: &[Node], restored_count: usize, backup: &Backup) -> Result<()> {
        restarted_nodes.iter().try_for_each(|&node| self.cluster.kill_node(node))?;
        for &node in &restarted_nodes[..restored_count] {
            let directory = self.cluster.get_data_directory(node);
            fs::remove_dir_all(&directory)?;
            copy_directory(&backup.directory.path().join(format!("{node:?}")), &directory)?;
        }
        restarted_nodes.iter().try_for_each(|&node| self.cluster.start_node(node))
    }

    /// Restarts all index nodes, each with its directory from the backup at its index.
    fn restore_from_backups(&mut self, backups: [&Backup; 3]) -> Result<()> {
        for (node, backup) in NODES.into_iter().zip(backups) {
            self.cluster.destroy_node(node)?;
            copy_directory(&backup.directory.path().join(format!("{node:?}")), &self.cluster.get_data_directory(node))?;
        }
        NODES.into_iter().try_for_each(|node| self.cluster.start_node(node))
    }

    /// Returns when the store node has a record of every earlier leader that has committed an entry.
    async fn record_leaders_again(&mut self) -> Result<()> {
        let (nodes, mut directory) = (self.cluster.list_nodes(), self.cluster.get_data_directory(Node::Store(0)));
        directory.push("index-terms");
        nodes.iter().try_for_each(|&node| self.cluster.kill_node(node))?;
        directory.exists().then(|| fs::remove_dir_all(&directory)).transpose()?;
        nodes.iter().try_for_each(|&node| self.cluster.start_node(node))?;
        wait_until("each group's leaders are recorded", async || {
            Ok((0..NODES.len()).all(|group| directory.join(group.to_string()).exists()))
        })
        .await
    }

    async fn has_reported_conflict(&self) -> bool {
        let waits = self.cluster.admin.get_status().await.index_recovery_waits;
        waits.iter().any(|text| text.contains("has different histories"))
    }
}

/// Starts `backup` as another cluster, or a new one, and returns its backup after some writes.
async fn create_fork(backup: Option<&Backup>, name: &str) -> Result<Backup> {
    let mut fork = Store::start(backup).await?;
    fork.write_keys(&format!("fork-{name}")).await?;
    fork.create_backup()
}

#[derive(Debug, Clone, Copy)]
enum Step {
    Fork,
    RestoreAllNodes,
    RestoreNodeOfRunningCluster,
    RestoreNodeOfStoppedCluster,
    AcceptLoss,
}

async fn run_step(store: &mut Store, backups: &mut Vec<Backup>, step: Step, rng: &mut SmallRng) -> Result<()> {
    let (backup, name, mut nodes) = (backups.choose(rng).unwrap(), backups.len().to_string(), NODES);
    nodes.shuffle(rng);
    match step {
        Step::Fork => backups.push(create_fork(Some(backup), &name).await?),
        Step::RestoreAllNodes => {
            store.restore_nodes(&nodes, 3, backup)?;
            store.expected_keys = backup.keys.clone();
        }
        Step::RestoreNodeOfRunningCluster => store.restore_nodes(&nodes[..1], 1, backup)?,
        Step::RestoreNodeOfStoppedCluster => {
            // The second writes tell the followers that the first are committed.
            store.write_keys(&format!("first-{name}")).await?;
            store.write_keys(&format!("second-{name}")).await?;
            store.restore_nodes(&nodes, 1, backup)?;
            let is_ready = async || store.cluster.admin.get_status().await.unready_index_nodes.is_empty();
            wait_until("the start ends", async || Ok(is_ready().await || store.has_reported_conflict().await)).await?;
            // One of the other replicas lagged behind those writes.
            if store.has_reported_conflict().await {
                store.cluster.destroy_node(nodes[0])?;
                store.cluster.start_node(nodes[0])?;
            }
        }
        Step::AcceptLoss => {
            store.write_keys_to_node(&format!("abandoned-{name}"), nodes).await?;
            let expected_count = store.count_discards(nodes[0]) + NODES.len();
            store.cluster.signal_node(nodes[0], Signal::SIGSTOP)?;
            store.restore_nodes(&nodes[1..], 2, backup)?;
            store.expected_keys = backup.keys.clone();
            ensure!(store.cluster.admin.accept_index_loss().await? == [0, 1, 2]);
            store.write_keys(&format!("accepted-{name}")).await?;
            if rng.random() {
                store.cluster.signal_node(nodes[0], Signal::SIGCONT)?;
            } else {
                store.restore_nodes(&nodes[..1], 0, backup)?;
            }
            wait_until("the node is discarded", async || Ok(store.count_discards(nodes[0]) == expected_count)).await?;
        }
    }
    store.verify_keys().await?;
    store.write_keys(&name).await?;
    backups.push(store.create_backup()?);
    Ok(())
}

#[tokio::test]
async fn random_backups_forks_and_restores_keep_exactly_the_confirmed_writes() -> Result<()> {
    for seed in 0..get_seed_count()? {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut store = Store::start(None).await?;
        let mut backups = vec![store.create_backup()?, create_fork(None, "earlier").await?];
        let mut steps = [Step::Fork, Step::RestoreAllNodes, Step::AcceptLoss].repeat(2);
        steps.extend([Step::RestoreNodeOfRunningCluster, Step::RestoreNodeOfStoppedCluster].repeat(3));
        steps.shuffle(rng);
        for (index, &step) in steps.iter().enumerate() {
            let result = run_step(&mut store, &mut backups, step, rng).await;
            result.with_context(|| format!("seed={seed}, steps={:?}", &steps[..=index]))?;
        }
        store.verify_keys().await?;
    }
    Ok(())
}

/// The fork's log extends those of the running nodes, so no entry conflicts.
#[tokio::test]
async fn fork_of_an_idle_running_cluster_is_discarded() -> Result<()> {
    let mut store = Store::start(None).await?;
    store.write_keys("confirmed").await?;
    let fork = create_fork(Some(&store.create_backup()?), "abandoned").await?;

    store.restore_nodes(&NODES[..1], 1, &fork)?;

    store.verify_keys().await?;
    assert_eq!(store.count_discards(NODES[0]), 3);
    Ok(())
}

#[tokio::test]
async fn two_directories_of_a_fork_do_not_outvote_the_third_in_a_stopped_cluster() -> Result<()> {
    let mut store = Store::start(None).await?;
    let mut fork = Store::start(Some(&store.create_backup()?)).await?;
    fork.write_keys_to_node("abandoned", NODES).await?;
    fork.write_keys_to_node("also-abandoned", [1, 0, 2].map(Node::Index)).await?;
    let live_nodes = [2, 1, 0].map(Node::Index);
    store.write_keys_to_node("confirmed", live_nodes).await?;

    store.restore_nodes(&NODES, 2, &fork.create_backup()?)?;

    let is_decided = async || Ok(store.has_reported_conflict().await || store.count_discards(NODES[2]) > 0);
    wait_until("the histories are compared", is_decided).await?;
    assert_eq!(store.count_discards(NODES[2]), 0);
    NODES[..2].iter().try_for_each(|&node| store.cluster.destroy_node(node))?;
    NODES[..2].iter().try_for_each(|&node| store.cluster.start_node(node))?;
    store.cluster.admin.accept_index_loss().await?;
    store.verify_keys().await
}

/// Returns a stopped and restarted cluster whose first index node has the directory of a fork, and the fork's keys.
async fn start_idle_cluster_with_fork() -> Result<(Store, BTreeSet<String>)> {
    let mut store = Store::start(None).await?;
    store.write_keys("confirmed").await?;
    let backup = store.create_backup()?;
    store.record_leaders_again().await?;
    let mut fork = Store::start(Some(&backup)).await?;
    fork.write_keys_to_node("fork", NODES).await?;
    let fork_backup = fork.create_backup()?;
    store.restore_from_backups([&fork_backup, &backup, &backup])?;
    let list_waits = async || store.cluster.admin.get_status().await.index_recovery_waits;
    let is_reported = |waits: &[String], group| {
        waits.iter().any(|text| text.contains(&format!("index group {group} may have two histories")))
    };
    wait_until("all groups report the fork", async || {
        let waits = list_waits().await;
        Ok((0..NODES.len()).all(|group| is_reported(&waits, group)))
    })
    .await?;
    Ok((store, fork.expected_keys))
}

/// The index's disks equal those of one history in which one replica lagged and another has an old copy.
#[tokio::test]
async fn fork_of_an_idle_stopped_cluster_is_not_followed() -> Result<()> {
    let (mut store, _) = start_idle_cluster_with_fork().await?;

    store.cluster.destroy_node(NODES[0])?;
    store.cluster.start_node(NODES[0])?;

    store.verify_keys().await
}

#[tokio::test]
async fn fork_of_an_idle_stopped_cluster_is_followed_at_the_operators_request() -> Result<()> {
    let (mut store, fork_keys) = start_idle_cluster_with_fork().await?;

    assert_eq!(store.cluster.admin.accept_index_loss().await?, [0, 1, 2]);

    store.expected_keys = fork_keys;
    store.verify_keys().await
}

#[tokio::test]
async fn stopped_cluster_follows_its_own_leader_that_only_one_replica_knows() -> Result<()> {
    let mut store = Store::start(None).await?;
    let backup = store.create_backup()?;
    store.restore_nodes(&NODES, 0, &backup)?;
    store.cluster.wait_until_healthy().await?;
    store.write_keys_to_node("confirmed", NODES).await?;
    let new_backup = store.create_backup()?;
    store.record_leaders_again().await?;

    store.restore_from_backups([&new_backup, &backup, &backup])?;

    store.verify_keys().await
}

#[tokio::test]
async fn two_histories_without_a_majority_wait_for_the_operators_choice() -> Result<()> {
    let mut store = Store::start(None).await?;
    let backup = store.create_backup()?;
    store.write_keys_to_node("confirmed", [2, 1, 0].map(Node::Index)).await?;
    let fork = create_fork(Some(&backup), "abandoned").await?;
    // Node 1 gets a copy that both histories extend.
    let [old_path, fork_path] = [&backup, &fork].map(|source| source.directory.path().join("Index(1)"));
    fs::remove_dir_all(&fork_path)?;
    copy_directory(&old_path, &fork_path)?;

    store.restore_nodes(&NODES, 2, &fork)?;

    wait_until("the conflict is reported", async || Ok(store.has_reported_conflict().await)).await?;
    let [fork_address, address] = [NODES[0], NODES[2]].map(|node| store.cluster.get_address(node));
    let expected_text = format!("different histories on {fork_address} and {address}");
    let (client, location) = (store.cluster.create_client(0), locate_key(""));
    let (listing, acceptance) = tokio::join!(client.list_objects(&location), store.cluster.admin.accept_index_loss());
    for message in [listing.unwrap_err().message, format!("{:#}", acceptance.unwrap_err())] {
        assert!(message.contains(&expected_text), "{message}");
    }
    store.cluster.destroy_node(NODES[0])?;
    store.cluster.start_node(NODES[0])?;
    store.verify_keys().await
}

#[tokio::test]
async fn empty_index_is_not_founded_while_a_store_node_holds_blocks() -> Result<()> {
    let (mut store, location) = (Store::start(None).await?, locate_key("key"));
    let client = store.cluster.create_client(0);
    write_object(&client, &location, 100_000).await?;
    let (backup, empty_backup) = (store.create_backup()?, Backup { directory: TempDir::new()?, keys: BTreeSet::new() });

    store.restore_nodes(&NODES, 3, &empty_backup)?;

    let error = client.list_objects(&locate_key("")).await.unwrap_err();
    assert!(error.message.contains("has lost all its replicas"), "{error}");
    store.restore_nodes(&NODES, 3, &backup)?;
    store.cluster.wait_until_healthy().await?;
    verify_object(&client, &location, 100_000).await?;
    store.restore_nodes(&NODES, 3, &empty_backup)?;
    assert_eq!(store.cluster.admin.accept_index_loss().await?, [0, 1, 2]);
    store.cluster.wait_until_healthy().await
}

#[tokio::test]
async fn empty_index_is_not_founded_again_after_it_held_only_small_objects() -> Result<()> {
    let (mut store, store_node) = (Store::start(None).await?, Node::Store(0));
    store.write_keys("confirmed").await?;
    let (backup, empty_backup) = (store.create_backup()?, Backup { directory: TempDir::new()?, keys: BTreeSet::new() });
    let marker_directory = store.cluster.get_data_directory(store_node).join("founded-groups");
    wait_until("all groups are recorded", async || Ok(list_files(&marker_directory).len() == NODES.len())).await?;
    store.cluster.kill_node(store_node)?;

    store.restore_nodes(&NODES, 3, &empty_backup)?;

    store.cluster.start_node(store_node)?;
    let has_reported_loss = async || {
        let waits = store.cluster.admin.get_status().await.index_recovery_waits;
        Ok(waits.iter().any(|text| text.contains("has lost all its replicas")))
    };
    wait_until("the loss is reported", has_reported_loss).await?;
    store.restore_nodes(&NODES, 3, &backup)?;
    store.verify_keys().await
}
