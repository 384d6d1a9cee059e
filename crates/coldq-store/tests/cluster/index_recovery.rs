//! The index keeps acknowledged writes when replicas return with old or damaged files.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use coldq_aws::{GetOptions, ObjectStore};
use coldq_store::Redundancy;
use nix::sys::signal::Signal;

use crate::support::samples::*;
use crate::support::*;

/// Returns a cluster in which only the paused `current_node` has the samples `new`, and all have the samples `old`.
async fn start_with_one_current_replica(nodes: [Node; 3], options: ClusterOptions) -> Result<Cluster> {
    let [current_node, restored_node, lagging_node] = nodes;
    let mut cluster = Cluster::start(options).await?;
    let backup_directory = tempfile::tempdir()?;
    write_samples(&cluster, 0, "old").await?;
    cluster.kill_node(restored_node)?;
    copy_directory(&cluster.get_data_directory(restored_node), backup_directory.path())?;
    // A write to every group brings `lagging_node` up to date.
    let buckets = ["other".to_owned()];
    retry_request(|| cluster.admin.create_buckets(&buckets, Redundancy::default())).await?;
    cluster.start_node(restored_node)?;
    cluster.wait_until_healthy().await?;
    cluster.kill_node(lagging_node)?;
    write_samples(&cluster, 0, "new").await?;
    cluster.destroy_node(restored_node)?;
    copy_directory(backup_directory.path(), &cluster.get_data_directory(restored_node))?;
    cluster.signal_node(current_node, Signal::SIGSTOP)?;
    cluster.start_node(restored_node)?;
    cluster.start_node(lagging_node)?;
    Ok(cluster)
}

/// Each node is the preferred leader of one group, so the three groups cover three assignments of the roles.
#[tokio::test]
async fn restored_and_lagging_replicas_wait_for_the_current_one() -> Result<()> {
    let check_assignment = async |nodes: [Node; 3]| {
        let cluster = start_with_one_current_replica(nodes, ClusterOptions::default()).await?;
        let expected_text = format!("waits for {}", cluster.get_address(nodes[0]));

        let result = cluster.create_client(0).get_object(&list_samples("new")[1].0, GetOptions::default()).await;

        let error = result.expect_err("no replica may answer");
        assert!(error.message.contains(&expected_text), "{error}");
        let waits = cluster.admin.get_status().await.index_recovery_waits;
        assert_eq!(waits.iter().filter(|text| text.contains(&expected_text)).count(), 6, "{waits:?}");
        assert!(cluster.read_log(nodes[1]).contains("accept-index-loss"));
        cluster.signal_node(nodes[0], Signal::SIGCONT)?;
        cluster.wait_until_healthy().await?;
        verify_samples(&cluster, 0, "new").await?;
        write_samples(&cluster, 0, "later").await
    };
    tokio::try_join!(check_assignment([0, 1, 2].map(Node::Index)), check_assignment([0, 2, 1].map(Node::Index)))
        .map(drop)
}

#[tokio::test]
async fn replica_that_returns_after_an_accepted_loss_is_rebuilt() -> Result<()> {
    let mut cluster = start_with_one_current_replica([0, 1, 2].map(Node::Index), ClusterOptions::default()).await?;

    assert_eq!(cluster.admin.accept_index_loss().await?, [0, 1, 2]);

    write_samples(&cluster, 0, "later").await?;
    cluster.signal_node(Node::Index(0), Signal::SIGCONT)?;
    let is_discarded = async || Ok(cluster.read_log(Node::Index(0)).contains("conflicts with the applied entry"));
    wait_until("the returning replica is discarded", is_discarded).await?;
    cluster.wait_until_healthy().await?;
    assert!(cluster.admin.accept_index_loss().await?.is_empty());
    cluster.destroy_node(Node::Index(1))?;
    verify_samples(&cluster, 1, "old").await?;
    verify_samples(&cluster, 1, "later").await?;
    assert_eq!(cluster.create_client(1).list_objects(&locate_key("")).await?.len(), 2 * list_samples("").len());
    write_samples(&cluster, 0, "new").await?;
    verify_samples(&cluster, 1, "new").await
}

/// The returning node's own logs still name it as a voter.
#[tokio::test]
async fn replica_that_returns_after_an_accepted_loss_is_unready_until_its_peers_count_it() -> Result<()> {
    let (node, options) = (Node::Index(0), ClusterOptions { supports_partitions: true, ..Default::default() });
    let mut cluster = start_with_one_current_replica([0, 1, 2].map(Node::Index), options).await?;
    assert_eq!(cluster.admin.accept_index_loss().await?, [0, 1, 2]);
    write_samples(&cluster, 0, "later").await?;
    cluster.network.isolate_nodes(&[node]);

    cluster.signal_node(node, Signal::SIGCONT)?;

    assert!(cluster.admin.get_status().await.unready_index_nodes.contains(cluster.get_address(node)));
    cluster.network.isolate_nodes(&[]);
    cluster.wait_until_healthy().await?;
    cluster.destroy_node(Node::Index(2))?;
    verify_samples(&cluster, 1, "later").await
}

#[tokio::test]
async fn group_with_two_empty_replicas_restarts_only_at_the_operators_request() -> Result<()> {
    let mut cluster = Cluster::start(ClusterOptions::default()).await?;
    cluster.destroy_node(Node::Index(0))?;
    write_samples(&cluster, 0, "samples").await?;
    cluster.destroy_node(Node::Index(1))?;
    cluster.start_node(Node::Index(0))?;
    cluster.start_node(Node::Index(1))?;
    let is_stopped = async || Ok(cluster.admin.get_status().await.unavailable_index_groups.len() == 3);
    wait_until("the last leader's leases have expired", is_stopped).await?;
    let error = cluster.create_client(0).list_objects(&locate_key("")).await.unwrap_err();
    assert!(error.message.contains("has lost its replica"), "{error}");

    assert_eq!(cluster.admin.accept_index_loss().await?, [0, 1, 2]);

    cluster.wait_until_healthy().await?;
    cluster.destroy_node(Node::Index(2))?;
    verify_samples(&cluster, 0, "samples").await
}

#[tokio::test]
async fn group_that_has_lost_all_replicas_waits_for_the_operator_and_then_lists_the_other_groups() -> Result<()> {
    let mut cluster = Cluster::start(ClusterOptions { index_count: 5, ..Default::default() }).await?;
    let client = cluster.create_client(0);
    let locations = Vec::from_iter((0..40).map(|index| locate_key(format!("{index}/nested/key"))));
    for location in &locations {
        write_object(&client, location, 1).await?;
    }

    (0..3).try_for_each(|node_index| cluster.destroy_node(Node::Index(node_index)))?;
    (0..3).try_for_each(|node_index| cluster.start_node(Node::Index(node_index)))?;

    let is_reported = async || Ok(cluster.read_log(Node::Index(0)).contains("group 0 has lost all its replicas"));
    wait_until("the loss is reported", is_reported).await?;
    assert!(cluster.admin.accept_index_loss().await?.contains(&0));
    cluster.wait_until_healthy().await?;
    let buckets = [BUCKET.to_owned()];
    retry_request(|| cluster.admin.create_buckets(&buckets, Default::default())).await?;
    for (index, location) in locations.iter().enumerate() {
        let is_stored = verify_object(&client, location, 1).await.is_ok();
        assert!(!is_stored || client.list_objects(&locate_key(format!("{index}/"))).await?.len() == 1, "{location}");
    }
    Ok(())
}

#[tokio::test]
async fn group_that_has_lost_all_replicas_waits_for_stopped_nodes_and_their_unapplied_entries() -> Result<()> {
    let mut cluster = Cluster::start(ClusterOptions { index_count: 5, ..Default::default() }).await?;
    let client = cluster.create_client(0);
    for index in 0..20 {
        write_object(&client, &locate_key(format!("{index}/key")), 1).await?;
    }

    (3..5).try_for_each(|node_index| cluster.kill_node(Node::Index(node_index)))?;
    (0..3).try_for_each(|node_index| cluster.destroy_node(Node::Index(node_index)))?;
    // The log then has the only record of the objects, as it does before their first checkpoint.
    let intact_files = [3, 4].map(|node_index| list_files(&cluster.get_data_directory(Node::Index(node_index))));
    intact_files.iter().flatten().filter(|path| path.ends_with("state.redb")).try_for_each(fs::remove_file)?;

    for (node_indexes, expected_warning) in [(0..3, "group 0 is empty, and waits"), (3..5, "group 0 has lost all")] {
        node_indexes.into_iter().try_for_each(|node_index| cluster.start_node(Node::Index(node_index)))?;
        let is_reported = async || Ok(cluster.read_log(Node::Index(0)).contains(expected_warning));
        wait_until(expected_warning, is_reported).await?;
    }
    assert!(cluster.admin.accept_index_loss().await?.contains(&0));
    Ok(())
}

/// Returns the path and offset of each body of `size` bytes in the files `file_name` below `directory`.
fn locate_bodies(directory: &Path, file_name: &str, size: usize) -> Result<Vec<(PathBuf, usize)>> {
    let (body, mut locations) = (create_body(size), Vec::new());
    for path in list_files(directory).into_iter().filter(|path| path.ends_with(file_name)) {
        let content = fs::read(&path)?;
        let offsets = (0..content.len()).filter(|&offset| content[offset..].starts_with(&body));
        locations.extend(offsets.map(|offset| (path.clone(), offset)));
    }
    Ok(locations)
}

/// A checkpoint writes its pages before it commits them, and damage to uncommitted pages has no effect. The samples'
/// checkpoint is committed once the same files have the pages of a later one.
async fn wait_for_committed_checkpoint(cluster: &Cluster, node: Node) -> Result<()> {
    const MARKER_SIZE: usize = 100;
    let (directory, client) = (cluster.get_data_directory(node), cluster.create_client(0));
    let find_bodies = |size| locate_bodies(&directory, "state.redb", size);
    wait_until("a checkpoint writes the samples", async || Ok(find_bodies(1000)?.len() >= 4)).await?;
    for index in 0..20 {
        write_object(&client, &locate_key(format!("markers/{index}/key")), MARKER_SIZE).await?;
    }
    wait_until("a later checkpoint writes the markers", async || {
        let markers = find_bodies(MARKER_SIZE)?;
        Ok(find_bodies(1000)?.iter().all(|(path, _)| markers.iter().any(|(marker_path, _)| marker_path == path)))
    })
    .await
}

#[tokio::test]
async fn replica_with_a_flipped_bit_is_rebuilt_from_its_peers() -> Result<()> {
    let mut cluster = Cluster::start(ClusterOptions::default()).await?;
    write_samples(&cluster, 0, "samples").await?;
    wait_for_committed_checkpoint(&cluster, Node::Index(0)).await?;

    for (node_index, file_name, is_restarted) in
        [(0, "state.redb", true), (1, "000000000000", true), (2, "state.redb", false)]
    {
        let node = Node::Index(node_index);
        let directory = cluster.get_data_directory(node);
        let find_bodies = || locate_bodies(&directory, file_name, 1000);
        wait_until("the file has the inline bodies", async || Ok(find_bodies()?.len() >= 4)).await?;
        if is_restarted {
            cluster.kill_node(node)?;
        }
        find_bodies()?.iter().try_for_each(|(path, offset)| flip_bit(path, offset + 500))?;
        if is_restarted {
            cluster.start_node(node)?;
        }

        verify_samples(&cluster, 0, "samples").await?;

        wait_until("the damage is found", async || Ok(cluster.read_log(node).contains("rebuilt from its peers")))
            .await?;
        cluster.wait_until_healthy().await?;
    }
    verify_samples(&cluster, 0, "samples").await
}

#[tokio::test]
async fn only_replica_refuses_to_start_with_damaged_files_and_keeps_them() -> Result<()> {
    let mut cluster = Cluster::start(ClusterOptions { index_count: 1, store_count: 1, ..Default::default() }).await?;
    write_samples(&cluster, 0, "samples").await?;
    cluster.kill_node(Node::Index(0))?;
    let path = cluster.get_data_directory(Node::Index(0)).join("group-0/log/000000000000");
    flip_bit(&path, 500)?;

    let output = cluster.create_command(Node::Index(0)).output()?;

    let stderr = String::from_utf8(output.stderr)?;
    assert!(!output.status.success() && stderr.contains("is damaged at offset"), "{stderr}");
    flip_bit(&path, 500)?;
    cluster.start_node(Node::Index(0))?;
    verify_samples(&cluster, 0, "samples").await
}
