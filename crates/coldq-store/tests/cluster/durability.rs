//! Acknowledged objects survive lost nodes and damaged disks, and deleted ones free their space.

use std::fs;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::time::Duration;

use anyhow::Result;
use coldq_aws::{CloudErrorKind, GetOptions, ObjectLocation, ObjectStore, PutMode};
use coldq_store::Redundancy;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use nix::sys::resource::{Resource, setrlimit};
use nix::sys::signal::{SigHandler, Signal, signal};
use tokio::time::sleep;

use crate::support::samples::*;
use crate::support::*;

#[tokio::test]
async fn objects_survive_the_replacement_of_every_node_in_turn() -> Result<()> {
    let mut cluster = Cluster::start(ClusterOptions::default()).await?;
    write_samples(&cluster, 0, "samples").await?;
    assert!(cluster.count_block_files(0..3) >= 2 * BLOCK_COUNT);
    // The third copy of a hedged write is deleted after the PUT's response.
    wait_until("no excess copy exists", async || Ok(cluster.count_block_files(0..3) == 2 * BLOCK_COUNT)).await?;

    for node_index in 0..3 {
        let nodes = [Node::Index(node_index), Node::Store(node_index)];
        nodes.iter().try_for_each(|&node| cluster.destroy_node(node))?;
        verify_samples(&cluster, (node_index + 1) % 3, "samples").await?;
        nodes.iter().try_for_each(|&node| cluster.start_node(node))?;
        cluster.wait_until_healthy().await?;
        wait_until("all copies exist", async || Ok(cluster.count_block_files(0..3) == 2 * BLOCK_COUNT)).await?;
    }

    verify_samples(&cluster, 2, "samples").await
}

#[tokio::test]
async fn index_node_catches_up_from_a_snapshot_after_the_log_is_purged() -> Result<()> {
    let mut cluster = Cluster::start(ClusterOptions::default()).await?;
    let client = &cluster.create_client(0);
    let objects: Vec<_> = (0..1000).map(|index| (locate_key(format!("{index:04}")), 60_000 + index)).collect();
    cluster.kill_node(Node::Index(1))?;
    let writes = futures::stream::iter(&objects).map(|(location, size)| write_object(client, location, *size));
    writes.buffer_unordered(16).try_collect::<Vec<_>>().await?;
    let has_purged = |node| {
        let has_first_segment =
            |group| cluster.get_data_directory(node).join(format!("group-{group}/log/000000000000")).exists();
        !(0..3).all(has_first_segment)
    };
    wait_until("the log is purged", async || Ok(has_purged(Node::Index(0)) && has_purged(Node::Index(2)))).await?;

    // The lagging node and then two empty ones get snapshots, so in the end no replica has seen the original entries.
    cluster.start_node(Node::Index(1))?;
    for node in [Node::Index(0), Node::Index(2)] {
        cluster.wait_until_healthy().await?;
        cluster.destroy_node(node)?;
        cluster.start_node(node)?;
    }
    cluster.wait_until_healthy().await?;

    for (location, size) in &objects {
        verify_object(client, location, *size).await?;
    }
    assert_eq!(cluster.admin.get_status().await.object_counts[BUCKET], 1000);
    Ok(())
}

#[tokio::test]
async fn nodes_with_old_copies_of_their_disks_lose_nothing() -> Result<()> {
    let mut cluster = Cluster::start(ClusterOptions::default()).await?;
    let restored_nodes = [Node::Index(0), Node::Store(0)];
    let backup_directory = tempfile::tempdir()?;
    let get_backup_path = |node| backup_directory.path().join(format!("{node:?}"));
    write_samples(&cluster, 0, "old").await?;
    for node in restored_nodes {
        cluster.kill_node(node)?;
        copy_directory(&cluster.get_data_directory(node), &get_backup_path(node))?;
        cluster.start_node(node)?;
    }
    cluster.wait_until_healthy().await?;
    // Only index node 2 will know the new objects, and nodes 0 and 1 together would be a quorum.
    cluster.kill_node(Node::Index(1))?;
    write_samples(&cluster, 0, "new").await?;

    for node in restored_nodes {
        cluster.destroy_node(node)?;
        copy_directory(&get_backup_path(node), &cluster.get_data_directory(node))?;
        cluster.start_node(node)?;
    }
    cluster.start_node(Node::Index(1))?;
    cluster.wait_until_healthy().await?;
    wait_until("all copies exist", async || Ok(cluster.count_block_files(0..3) == 4 * BLOCK_COUNT)).await?;
    cluster.destroy_node(Node::Index(2))?;
    cluster.destroy_node(Node::Store(2))?;

    verify_samples(&cluster, 0, "old").await?;
    verify_samples(&cluster, 0, "new").await
}

#[tokio::test]
async fn excess_copies_of_hedged_writes_are_deleted_after_their_gateways_machine_restarts() -> Result<()> {
    let mut cluster = Cluster::start(ClusterOptions::default()).await?;
    cluster.signal_node(Node::Store(1), Signal::SIGSTOP)?;
    write_samples(&cluster, 0, "samples").await?;
    cluster.signal_node(Node::Store(1), Signal::SIGCONT)?;

    for node in [Node::Index(0), Node::Store(0)] {
        cluster.kill_node(node)?;
        cluster.start_node(node)?;
    }

    wait_until("no excess copy exists", async || Ok(cluster.count_block_files(0..3) == 2 * BLOCK_COUNT)).await?;
    verify_samples(&cluster, 2, "samples").await
}

#[tokio::test]
async fn blocks_of_a_lost_node_are_copied_to_the_others() -> Result<()> {
    let options = ClusterOptions { store_count: 4, arguments: &["--repair-delay-seconds=1"], ..Default::default() };
    let mut cluster = Cluster::start(options).await?;
    write_samples(&cluster, 0, "samples").await?;

    for lost_index in 0..2 {
        cluster.destroy_node(Node::Store(lost_index))?;
        let has_all_copies = async || Ok(cluster.count_block_files(lost_index + 1..4) >= 2 * BLOCK_COUNT);
        wait_until("the other nodes have two copies", has_all_copies).await?;
    }

    // A copy is on disk a moment before the index records it.
    wait_until("all samples are readable", async || Ok(verify_samples(&cluster, 2, "samples").await.is_ok())).await
}

#[tokio::test]
async fn reads_and_writes_go_around_a_paused_store_node() -> Result<()> {
    let cluster = Cluster::start(ClusterOptions::default()).await?;
    write_samples(&cluster, 0, "before").await?;

    cluster.signal_node(Node::Store(1), Signal::SIGSTOP)?;

    verify_samples(&cluster, 2, "before").await?;
    write_samples(&cluster, 0, "after").await?;
    verify_samples(&cluster, 2, "after").await?;
    assert!(cluster.admin.get_status().await.blocks.hedge_count > 0);
    Ok(())
}

#[tokio::test]
async fn corrupt_block_is_read_from_the_other_copy_and_repaired() -> Result<()> {
    let cluster = Cluster::start(ClusterOptions::default()).await?;
    let (client, location) = (cluster.create_client(0), locate_key("key"));
    write_object(&client, &location, 9 << 20).await?;
    // The receiving node has the second copies, and the others have those that are read first.
    let paths = [cluster.list_block_files(1), cluster.list_block_files(2)].concat();
    let read_files = || paths.iter().map(fs::read).collect::<Result<Vec<_>, _>>();
    let intact_files = read_files()?;
    let open_file = |index: usize| fs::File::options().write(true).open(&paths[index]);
    open_file(0)?.write_all_at(&[!intact_files[0][700_000]], 700_000)?;
    open_file(1)?.set_len(1000)?;
    fs::copy(&paths[0], &paths[2])?;

    verify_object(&client, &location, 9 << 20).await?;

    assert!(cluster.admin.get_status().await.blocks.corrupt_read_count >= 3);
    let is_repaired =
        async || Ok(read_files()?.iter().zip(&intact_files).all(|(file, intact)| file.starts_with(intact)));
    wait_until("the files are repaired", is_repaired).await
}

#[tokio::test]
async fn corrupt_copies_that_nobody_reads_are_repaired() -> Result<()> {
    let mut cluster = Cluster::start(ClusterOptions::default()).await?;
    write_samples(&cluster, 0, "samples").await?;

    cluster.list_block_files(0).iter().try_for_each(|path| flip_bit(path, 50_000))?;

    let is_repaired = async || Ok(cluster.admin.get_status().await.blocks.repaired_block_count == BLOCK_COUNT as u64);
    wait_until("all copies are repaired", is_repaired).await?;
    cluster.destroy_node(Node::Store(1))?;
    cluster.destroy_node(Node::Store(2))?;
    verify_samples(&cluster, 0, "samples").await
}

#[tokio::test]
async fn single_copy_bucket_keeps_blocks_on_the_receiving_node_and_reports_its_corruption() -> Result<()> {
    let cluster = Cluster::start(ClusterOptions::default()).await?;
    let (client, location) = (cluster.create_client(0), ObjectLocation::new("single", "key"));
    let buckets = [location.bucket.clone()];
    retry_request(|| cluster.admin.create_buckets(&buckets, Redundancy::SingleCopy)).await?;

    write_object(&client, &location, 12 << 20).await?;

    assert_eq!([0, 1, 2].map(|index| cluster.count_block_files([index])), [3, 0, 0]);
    verify_object(&cluster.create_client(1), &location, 12 << 20).await?;
    let error = cluster.admin.create_buckets(&buckets, Redundancy::default()).await.unwrap_err();
    assert!(format!("{error:#}").contains("single copy"), "{error:#}");
    for path in cluster.list_block_files(0) {
        fs::File::options().write(true).open(path)?.write_all_at(&[0; 64], 0)?;
    }
    let error = client.get_object(&location, GetOptions::default()).await.unwrap_err();
    assert!(error.message.contains("corrupt"), "{error}");
    let intact_range = GetOptions::from_range(20_000..21_000);
    assert_eq!(client.get_object(&location, intact_range).await?.body, create_body(12 << 20)[20_000..21_000]);
    Ok(())
}

#[tokio::test]
async fn full_disk_is_avoided_and_then_gives_an_error_without_a_partial_object() -> Result<()> {
    let mut cluster = Cluster::start(ClusterOptions::default()).await?;
    let (client, location) = (cluster.create_client(0), locate_key("key"));
    let mut full_node = cluster.create_command(Node::Store(1));
    full_node.arg("--min-free-mib=1000000000000");
    // This node's writes fail in the middle of a block, as they do when the disk fills up.
    let mut filling_node = cluster.create_command(Node::Store(2));
    // SAFETY: both calls are async-signal-safe.
    unsafe {
        filling_node.pre_exec(|| {
            signal(Signal::SIGXFSZ, SigHandler::SigIgn)?;
            Ok(setrlimit(Resource::RLIMIT_FSIZE, 1 << 20, 1 << 20)?)
        })
    };
    for (node, command) in [(Node::Store(1), full_node), (Node::Store(2), filling_node)] {
        cluster.kill_node(node)?;
        cluster.start_command(node, command)?;
    }
    cluster.wait_until_healthy().await?;
    write_object(&client, &location, 500_000).await?;

    let error = write_object(&client, &location, 9 << 20).await.unwrap_err();

    assert!(error.message.contains("disk is full") || error.message.contains("File too large"), "{error}");
    verify_object(&client, &location, 500_000).await?;
    wait_until("only the old blocks remain", async || Ok(cluster.count_block_files(0..3) == 2)).await?;
    Ok(())
}

#[tokio::test]
async fn full_index_disk_refuses_new_objects_and_allows_deletion() -> Result<()> {
    let mut cluster = Cluster::start(ClusterOptions { index_count: 1, store_count: 1, ..Default::default() }).await?;
    let (client, location) = (cluster.create_client(0), locate_key("key"));
    write_object(&client, &location, 10).await?;
    cluster.kill_node(Node::Index(0))?;
    let mut command = cluster.create_command(Node::Index(0));
    command.arg("--min-free-mib=1000000000000");
    cluster.start_command(Node::Index(0), command)?;

    let error = write_object(&client, &location, 20).await.unwrap_err();

    assert!(error.message.contains("disk is full"), "{error}");
    verify_object(&client, &location, 10).await?;
    Ok(client.delete_objects(BUCKET, &[location.key]).await?)
}

async fn start_cluster_with_full_node(full_node: Node) -> Result<Cluster> {
    let mut cluster = Cluster::start(ClusterOptions::default()).await?;
    cluster.kill_node(full_node)?;
    let mut command = cluster.create_command(full_node);
    command.arg("--min-free-mib=1000000000000");
    cluster.start_command(full_node, command)?;
    wait_until("the node pauses in all its groups", async || {
        let waits = cluster.admin.get_status().await.index_recovery_waits;
        Ok(waits.iter().filter(|text| text.contains("has a full disk")).count() == 3)
    })
    .await?;
    Ok(cluster)
}

#[tokio::test]
async fn write_waits_for_a_late_follower_beside_a_full_index_node() -> Result<()> {
    let (cluster, late_node) = (start_cluster_with_full_node(Node::Index(0)).await?, Node::Index(1));
    let client = cluster.create_client(0);
    let locations = Vec::from_iter((0..24).map(|index| locate_key(format!("{index}/key"))));
    cluster.signal_node(late_node, Signal::SIGSTOP)?;
    // The leaders' last report of its free space expires.
    sleep(Duration::from_millis(1200)).await;

    let resume_node = async {
        sleep(Duration::from_secs(1)).await;
        cluster.signal_node(late_node, Signal::SIGCONT)
    };
    let writes = try_join_all(locations.iter().map(|location| write_object(&client, location, 10)));
    let (write_result, resume_result) = tokio::join!(writes, resume_node);

    write_result?;
    resume_result
}

#[tokio::test]
async fn one_full_index_node_of_three_stops_no_write_and_catches_up_once_it_has_space() -> Result<()> {
    let full_node = Node::Index(0);
    let mut cluster = start_cluster_with_full_node(full_node).await?;
    let client = cluster.create_client(0);
    let locations = Vec::from_iter((0..24).map(|index| locate_key(format!("{index}/key"))));

    for location in &locations {
        write_object(&client, location, 60_000).await?;
    }

    cluster.kill_node(full_node)?;
    cluster.start_node(full_node)?;
    cluster.wait_until_healthy().await?;
    cluster.destroy_node(Node::Index(1))?;
    for location in &locations {
        wait_until("the object is readable", async || Ok(verify_object(&client, location, 60_000).await.is_ok()))
            .await?;
    }
    Ok(())
}

#[tokio::test]
async fn deleted_replaced_and_refused_data_frees_its_space() -> Result<()> {
    let cluster = Cluster::start(ClusterOptions::default()).await?;
    let client = cluster.create_client(0);
    let (kept, deleted) = (locate_key("kept"), locate_key("deleted"));
    write_object(&client, &kept, 9 << 20).await?;
    write_object(&client, &deleted, 9 << 20).await?;

    write_object(&client, &kept, 100_000).await?;
    client.delete_objects(BUCKET, &[deleted.key]).await?;
    let error = client.put_object(&kept, vec![create_body(9 << 20)], PutMode::Create).await.unwrap_err();

    assert_eq!(error.kind, CloudErrorKind::PreconditionFailed);
    wait_until("one block remains", async || Ok(cluster.count_block_files(0..3) == 2)).await?;
    verify_object(&client, &kept, 100_000).await
}

#[tokio::test]
async fn sweep_deletes_blocks_whose_deletion_was_lost_and_keeps_the_others() -> Result<()> {
    let mut cluster =
        Cluster::start(ClusterOptions { arguments: &["--upload-timeout-seconds=4"], ..Default::default() }).await?;
    write_samples(&cluster, 0, "kept").await?;
    write_samples(&cluster, 0, "deleted").await?;
    let keys: Vec<String> = list_samples("deleted").into_iter().map(|(location, _)| location.key).collect();

    cluster.create_client(0).delete_objects(BUCKET, &keys).await?;
    cluster.kill_node(Node::Store(0))?;
    cluster.start_node(Node::Store(0))?;

    wait_until("the garbage is gone", async || Ok(cluster.count_block_files(0..3) <= 2 * BLOCK_COUNT)).await?;
    assert!(cluster.admin.get_status().await.blocks.swept_block_count > 0);
    verify_samples(&cluster, 1, "kept").await
}
