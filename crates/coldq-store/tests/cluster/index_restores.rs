//! An index that is wrong about a file's holder or a key's group, after a restore or a late command, loses and hides nothing.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use coldq_aws::{ObjectLocation, ObjectStore};
use coldq_store::Redundancy;

use crate::support::samples::{BLOCK_COUNT, copy_directory, verify_samples, write_samples};
use crate::support::*;

const INDEX_NODES: [Node; 3] = [Node::Index(0), Node::Index(1), Node::Index(2)];
const SHORT_TIMERS: &[&str] = &["--repair-delay-seconds=1", "--upload-timeout-seconds=4"];

/// Stops the index, copies the directory `name` of each node to or from `backup_path`, and starts the index.
fn copy_index(cluster: &mut Cluster, backup_path: &Path, name: &str, is_restore: bool) -> Result<()> {
    INDEX_NODES.into_iter().try_for_each(|node| cluster.kill_node(node))?;
    for node in INDEX_NODES {
        let mut paths = [cluster.get_data_directory(node).join(name), backup_path.join(format!("{node:?}/{name}"))];
        if is_restore {
            fs::remove_dir_all(&paths[0])?;
            paths.reverse();
        }
        copy_directory(&paths[0], &paths[1])?;
    }
    INDEX_NODES.into_iter().try_for_each(|node| cluster.start_node(node))
}

/// Returns once `store_index` has swept the epochs of all files that it had before.
async fn wait_for_sweep(cluster: &Cluster, store_index: usize, block_paths: &[PathBuf]) -> Result<()> {
    let directory = cluster.get_data_directory(Node::Store(store_index)).join("blocks");
    let mut garbage_paths = Vec::new();
    for path in block_paths {
        // The first ten digits of a file's name are its group and its epoch.
        let name = format!("{:0<32.10}", path.file_name().unwrap().to_string_lossy());
        garbage_paths.push(directory.join(path.parent().unwrap().file_name().unwrap()).join(name));
    }
    garbage_paths.iter().try_for_each(|path| fs::write(path, "garbage"))?;
    wait_until("the epochs are swept", async || Ok(!garbage_paths.iter().any(|path| path.exists()))).await
}

#[tokio::test]
async fn restore_keeps_the_objects_whose_files_have_moved_since_the_backup() -> Result<()> {
    let options = ClusterOptions { store_count: 4, arguments: SHORT_TIMERS, ..Default::default() };
    let (mut cluster, backup) = (Cluster::start(options).await?, tempfile::tempdir()?);
    write_samples(&cluster, 0, "samples").await?;
    let block_paths = Vec::from_iter((0..4).flat_map(|store_index| cluster.list_block_files(store_index)));
    copy_index(&mut cluster, backup.path(), "", false)?;
    cluster.wait_until_healthy().await?;
    for lost_index in 0..2 {
        cluster.destroy_node(Node::Store(lost_index))?;
        let has_all_copies = async || Ok(cluster.count_block_files(lost_index + 1..4) >= 2 * BLOCK_COUNT);
        wait_until("the other nodes have two copies", has_all_copies).await?;
    }

    copy_index(&mut cluster, backup.path(), "", true)?;
    (0..2).try_for_each(|store_index| cluster.start_node(Node::Store(store_index)))?;

    for store_index in 2..4 {
        wait_for_sweep(&cluster, store_index, &block_paths).await?;
    }
    wait_until("all samples are readable", async || Ok(verify_samples(&cluster, 2, "samples").await.is_ok())).await?;
    wait_until("each block has two files", async || Ok(cluster.count_block_files(0..4) == 2 * BLOCK_COUNT)).await
}

#[tokio::test]
async fn move_that_commits_after_a_sweep_of_its_new_holder_loses_no_single_copy() -> Result<()> {
    let options =
        ClusterOptions { store_count: 2, arguments: SHORT_TIMERS, supports_partitions: true, ..Default::default() };
    let mut cluster = Cluster::start(options).await?;
    let (buckets, location) = (["single".to_owned()], ObjectLocation::new("single", "key"));
    retry_request(|| cluster.admin.create_buckets(&buckets, Redundancy::SingleCopy)).await?;
    cluster.wait_until_none_is_avoided().await?;
    write_object(&cluster.create_client(0), &location, 100_000).await?;
    let block_paths = cluster.list_block_files(0);
    cluster.network.cut_links(|source, target| {
        [source, target].contains(&Node::Store(0)) && INDEX_NODES.iter().any(|node| [source, target].contains(node))
    });
    wait_until("the block is adopted", async || Ok(cluster.count_block_files(1..2) == 1)).await?;
    cluster.kill_node(Node::Store(0))?;
    let is_readable = async |cluster: &Cluster| verify_object(&cluster.create_client(1), &location, 100_000).await;
    wait_until("the move is committed", async || Ok(is_readable(&cluster).await.is_ok())).await?;

    // This is the state after a sweep that preceded the commit.
    cluster.list_block_files(1).into_iter().try_for_each(fs::remove_file)?;
    cluster.network.cut_links(|_, _| false);
    cluster.start_node(Node::Store(0))?;

    wait_for_sweep(&cluster, 0, &block_paths).await?;
    wait_until("the object is readable", async || Ok(is_readable(&cluster).await.is_ok())).await
}

#[tokio::test]
async fn index_of_another_cloud_sweeps_none_of_this_clouds_blocks() -> Result<()> {
    let create_options = || ClusterOptions { store_count: 1, arguments: SHORT_TIMERS, ..Default::default() };
    let foreign_backup = tempfile::tempdir()?;
    copy_index(&mut Cluster::start(create_options()).await?, foreign_backup.path(), "", false)?;
    let mut cluster = Cluster::start(create_options()).await?;
    let marker_directory = cluster.get_data_directory(Node::Store(0)).join("founded-groups");
    let has_markers = async || Ok((0..3).all(|group| marker_directory.join(group.to_string()).exists()));
    wait_until("all groups are recorded", has_markers).await?;
    let read_marker_id = |group: u8| {
        let marker = fs::read_to_string(marker_directory.join(group.to_string())).unwrap_or_default();
        marker.split(',').next().map(str::to_owned)
    };
    let read_marker_ids = || [0, 1, 2].map(read_marker_id);
    let own_ids = read_marker_ids();

    for prefix in ["first", "second"] {
        write_samples(&cluster, 0, prefix).await?;
        let own_backup = tempfile::tempdir()?;
        copy_index(&mut cluster, own_backup.path(), "", false)?;
        copy_index(&mut cluster, foreign_backup.path(), "", true)?;
        cluster.wait_until_healthy().await?;
        // Several epochs end, and each is followed by a sweep.
        tokio::time::sleep(Duration::from_secs(20)).await;
        copy_index(&mut cluster, own_backup.path(), "", true)?;
        cluster.wait_until_healthy().await?;
        verify_samples(&cluster, 0, prefix).await?;
        let has_own_markers = async || Ok(read_marker_ids() == own_ids);
        wait_until("the node has met its own index again", has_own_markers).await?;
    }
    verify_samples(&cluster, 0, "first").await
}

#[tokio::test]
async fn index_of_another_cloud_sweeps_no_blocks_of_a_disk_with_the_previous_releases_markers() -> Result<()> {
    let create_options = || ClusterOptions { store_count: 1, arguments: SHORT_TIMERS, ..Default::default() };
    let (foreign_backup, own_backup) = (tempfile::tempdir()?, tempfile::tempdir()?);
    copy_index(&mut Cluster::start(create_options()).await?, foreign_backup.path(), "", false)?;
    let mut cluster = Cluster::start(create_options()).await?;
    write_samples(&cluster, 0, "samples").await?;
    cluster.kill_node(Node::Store(0))?;
    let marker_directory = cluster.get_data_directory(Node::Store(0)).join("founded-groups");
    (0..3).try_for_each(|group| fs::write(marker_directory.join(group.to_string()), ""))?;
    copy_index(&mut cluster, own_backup.path(), "", false)?;

    copy_index(&mut cluster, foreign_backup.path(), "", true)?;
    cluster.start_node(Node::Store(0))?;
    cluster.wait_until_healthy().await?;
    // Several epochs end, and each is followed by a sweep.
    tokio::time::sleep(Duration::from_secs(20)).await;
    copy_index(&mut cluster, own_backup.path(), "", true)?;
    cluster.wait_until_healthy().await?;

    verify_samples(&cluster, 0, "samples").await
}

#[tokio::test]
async fn sweeps_continue_after_a_founding_marker_is_damaged() -> Result<()> {
    let cluster =
        Cluster::start(ClusterOptions { store_count: 1, arguments: SHORT_TIMERS, ..Default::default() }).await?;
    let marker_directory = cluster.get_data_directory(Node::Store(0)).join("founded-groups");
    let marker_paths = [0, 1, 2].map(|group| marker_directory.join(group.to_string()));
    wait_until("all groups are recorded", async || Ok(marker_paths.iter().all(|path| path.exists()))).await?;

    marker_paths.iter().try_for_each(|path| fs::write(path, "damaged"))?;

    let is_rewritten = |path: &PathBuf| fs::read(path).is_ok_and(|bytes| bytes != b"damaged");
    wait_until("the markers are rewritten", async || Ok(marker_paths.iter().all(is_rewritten))).await?;
    write_samples(&cluster, 0, "samples").await?;
    wait_for_sweep(&cluster, 0, &cluster.list_block_files(0)).await
}

#[tokio::test]
async fn listing_shows_all_readable_keys_after_one_group_has_returned_to_an_earlier_time() -> Result<()> {
    let options = ClusterOptions { store_count: 1, ..Default::default() };
    let (mut cluster, backup) = (Cluster::start(options).await?, tempfile::tempdir()?);
    let (client, keys) = (cluster.create_client(0), Vec::from_iter((0..30).map(|index| format!("{index}/day/key"))));
    copy_index(&mut cluster, backup.path(), "group-0", false)?;
    cluster.wait_until_healthy().await?;
    for key in &keys {
        write_object(&client, &locate_key(key), 1).await?;
    }

    copy_index(&mut cluster, backup.path(), "group-0", true)?;

    cluster.wait_until_healthy().await?;
    let mut readable_count = 0;
    for key in &keys {
        let is_readable = verify_object(&client, &locate_key(key), 1).await.is_ok();
        let listing = client.list_objects(&locate_key(key.trim_end_matches("day/key"))).await?;
        assert_eq!(listing.len(), usize::from(is_readable), "key={key}");
        readable_count += usize::from(is_readable);
    }
    assert!((1..keys.len()).contains(&readable_count), "readable_count={readable_count}");
    Ok(())
}

#[tokio::test]
async fn only_replica_refuses_to_start_without_its_log() -> Result<()> {
    let mut cluster = Cluster::start(ClusterOptions { index_count: 1, store_count: 1, ..Default::default() }).await?;
    write_samples(&cluster, 0, "samples").await?;
    cluster.kill_node(Node::Index(0))?;
    let (log_path, backup) = (cluster.get_data_directory(Node::Index(0)).join("group-0/log"), tempfile::tempdir()?);
    copy_directory(&log_path, backup.path())?;

    for (keeps_directory, message) in [(false, "is missing"), (true, "lacks acknowledged writes")] {
        let _ = fs::remove_dir_all(&log_path);
        keeps_directory.then(|| fs::create_dir(&log_path)).transpose()?;
        cluster.start_node(Node::Index(0))?;
        wait_until("the node names the cause", async || Ok(cluster.read_log(Node::Index(0)).contains(message))).await?;
        let _ = cluster.kill_node(Node::Index(0));
    }

    copy_directory(backup.path(), &log_path)?;
    cluster.start_node(Node::Index(0))?;
    verify_samples(&cluster, 0, "samples").await
}
