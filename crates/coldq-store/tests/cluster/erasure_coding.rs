//! On a large cluster, objects survive any three lost store nodes within 1.4 times their size.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use coldq_aws::GetOptions;
use coldq_aws::ObjectStore;
use nix::sys::signal::Signal;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::support::samples::*;
use crate::support::*;

const SIZE: usize = 40_000_003;
const TWO_BLOCK_SIZE: usize = 32 << 20;
const COPIED_BLOCK_SIZE: usize = 4 << 20;

#[tokio::test]
async fn objects_survive_three_lost_nodes_and_a_fourth_gives_an_error() -> Result<()> {
    let mut cluster = Cluster::start(ClusterOptions { store_count: 12, ..Default::default() }).await?;
    let (client, location) = (cluster.create_client(0), locate_key("large"));
    write_object(&client, &location, SIZE).await?;
    let paths = (0..12).flat_map(|store_index| cluster.list_block_files(store_index));
    let stored_bytes = paths.map(|path| Ok(fs::metadata(path)?.len())).sum::<Result<u64>>()?;
    assert!(stored_bytes as f64 <= 1.4 * SIZE as f64, "stored_bytes={stored_bytes}");
    // These nodes hold a shard of each of the three blocks.
    let holders: Vec<_> = (1..12).filter(|&index| cluster.count_block_files([index]) == 3).map(Node::Store).collect();
    write_samples(&cluster, 0, "before").await?;

    holders[..3].iter().try_for_each(|&node| cluster.destroy_node(node))?;

    verify_object(&client, &location, SIZE).await?;
    verify_samples(&cluster, 0, "before").await?;
    cluster.wait_for_impaired_nodes(&holders[..3]).await?;
    write_samples(&cluster, 0, "after").await?;
    holders[3..6].iter().try_for_each(|&node| cluster.destroy_node(node))?;
    verify_samples(&cluster, 0, "after").await?;
    assert!(client.get_object(&location, GetOptions::default()).await.is_err());
    Ok(())
}

#[tokio::test]
async fn ranged_read_touches_only_its_own_bytes_unless_a_node_is_paused() -> Result<()> {
    let cluster = Cluster::start(ClusterOptions { store_count: 12, ..Default::default() }).await?;
    let (client, location, body) = (cluster.create_client(0), locate_key("large"), create_body(SIZE));
    write_object(&client, &location, SIZE).await?;
    let read_in_ranges = async || {
        for range in (0..SIZE).step_by(700_001).map(|start| start..SIZE.min(start + 700_001)) {
            let options = GetOptions::from_range(range.start as u64..range.end as u64);
            assert!(client.get_object(&location, options).await?.body == body[range.clone()], "range={range:?}");
        }
        anyhow::Ok(cluster.admin.get_status().await.blocks)
    };

    let counts = read_in_ranges().await?;

    // A busy machine can make a read late, and each hedge reads at most the same range of ten other shards.
    assert!(counts.disk_bytes_read <= SIZE as u64 + counts.hedge_count * 7_010_000, "{counts:?}");
    assert!(counts.reconstructed_bytes <= counts.hedge_count * 700_001, "{counts:?}");
    (1..4).try_for_each(|store_index| cluster.signal_node(Node::Store(store_index), Signal::SIGSTOP))?;
    assert!(read_in_ranges().await?.reconstructed_bytes > counts.reconstructed_bytes);
    Ok(())
}

#[tokio::test]
async fn lost_and_corrupt_shards_are_rebuilt_and_deleted_with_their_object() -> Result<()> {
    let arguments = &["--repair-delay-seconds=2", "--upload-timeout-seconds=10"];
    let mut cluster = Cluster::start(ClusterOptions { store_count: 13, arguments, ..Default::default() }).await?;
    write_samples(&cluster, 0, "samples").await?;
    // Each of four directories has a block in four copies and one in eleven shards.
    let file_count = 4 * (4 + 11);
    let intact_files: Vec<_> =
        cluster.list_block_files(1).into_iter().map(|path| (fs::read(&path).unwrap(), path)).collect();

    intact_files.iter().try_for_each(|(_, path)| flip_bit(path, 50_000))?;
    cluster.destroy_node(Node::Store(2))?;
    cluster.start_node(Node::Store(2))?;
    cluster.destroy_node(Node::Store(12))?;

    wait_until("all files are rebuilt", async || {
        let is_intact =
            |(content, path): &(Vec<u8>, _)| fs::read(path).is_ok_and(|file| file[50_000] == content[50_000]);
        Ok(intact_files.iter().all(is_intact)
            && cluster.count_block_files(0..12) == file_count
            && cluster.admin.get_status().await.blocks.pending_repair_count == 0)
    })
    .await?;
    (9..12).try_for_each(|store_index| cluster.destroy_node(Node::Store(store_index)))?;
    verify_samples(&cluster, 0, "samples").await?;
    let keys: Vec<_> = list_samples("samples").into_iter().map(|(location, _)| location.key).collect();
    cluster.create_client(0).delete_objects(BUCKET, &keys).await?;
    wait_until("all files are deleted", async || Ok(cluster.count_block_files(0..9) == 0)).await
}

/// Uploads two blocks, and replaces the disks of `disk_count` holders of the first before the second. Returns the status line.
async fn replace_disks_during_upload(cluster: &mut Cluster, key: &str, disk_count: usize) -> Result<String> {
    let (body, location) = (create_body(TWO_BLOCK_SIZE), locate_key(key));
    let mut stream = BufReader::new(TcpStream::connect(cluster.get_address(Node::Store(0))).await?);
    stream.write_all(cluster.create_request_head(LOADER_KEY, "PUT", &location, body.len())?.as_bytes()).await?;
    stream.write_all(&body[..TWO_BLOCK_SIZE / 2]).await?;
    wait_until("the first block is stored", async || Ok(cluster.count_block_files(0..12) >= 11)).await?;
    let holders = Vec::from_iter((1..12).filter(|&index| cluster.count_block_files([index]) > 0).map(Node::Store));
    for &node in &holders[..disk_count] {
        // Outlasts the write's reply, and the first reconciliation of the previous node.
        tokio::time::sleep(Duration::from_secs(2)).await;
        cluster.destroy_node(node)?;
        cluster.start_node(node)?;
        cluster.wait_until_healthy().await?;
    }
    cluster.wait_until_none_is_avoided().await?;
    tokio::time::sleep(Duration::from_secs(6)).await;
    stream.write_all(&body[TWO_BLOCK_SIZE / 2..]).await?;
    let mut status_line = String::new();
    stream.read_line(&mut status_line).await?;
    Ok(status_line)
}

#[tokio::test]
async fn upload_fails_if_its_first_block_is_lost_before_its_end() -> Result<()> {
    let mut cluster = Cluster::start(ClusterOptions { store_count: 12, ..Default::default() }).await?;
    let client = cluster.create_client(0);
    write_object(&client, &locate_key("key"), 10).await?;

    let status_line = replace_disks_during_upload(&mut cluster, "key", 5).await?;

    assert!(status_line.contains(" 503 "), "{status_line}");
    verify_object(&client, &locate_key("key"), 10).await
}

#[tokio::test]
async fn files_that_are_lost_during_an_upload_are_rebuilt_after_it() -> Result<()> {
    let mut cluster = Cluster::start(ClusterOptions { store_count: 12, ..Default::default() }).await?;

    let status_line = replace_disks_during_upload(&mut cluster, "key", 2).await?;

    assert!(status_line.contains(" 200 "), "{status_line}");
    // One of the two nodes may have had only the file of a hedged write.
    wait_until("the files are rebuilt", async || {
        Ok(cluster.admin.get_status().await.blocks.repaired_block_count > 0 && cluster.count_block_files(0..12) >= 22)
    })
    .await?;
    verify_object(&cluster.create_client(0), &locate_key("key"), TWO_BLOCK_SIZE).await
}

/// The replaced disk gets no other file, so its scrub does not ask the index for its inventory.
#[tokio::test]
async fn copy_that_is_lost_during_an_upload_is_restored_without_a_scrub() -> Result<()> {
    let mut cluster = Cluster::start(ClusterOptions::default()).await?;
    cluster.wait_until_none_is_avoided().await?;
    let (body, location) = (create_body(2 * COPIED_BLOCK_SIZE), locate_key("key"));
    let mut stream = BufReader::new(TcpStream::connect(cluster.get_address(Node::Store(0))).await?);
    stream.write_all(cluster.create_request_head(LOADER_KEY, "PUT", &location, body.len())?.as_bytes()).await?;
    stream.write_all(&body[..COPIED_BLOCK_SIZE]).await?;
    wait_until("the first block is stored", async || Ok(cluster.count_block_files(0..3) >= 2)).await?;
    let holder = Node::Store(if cluster.count_block_files([1]) > 0 { 1 } else { 2 });
    // Outlasts the write's reply.
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.destroy_node(holder)?;
    cluster.start_node(holder)?;
    cluster.wait_until_healthy().await?;
    cluster.wait_until_none_is_avoided().await?;
    // Outlasts the holder's first reconciliation.
    tokio::time::sleep(Duration::from_secs(6)).await;

    stream.write_all(&body[COPIED_BLOCK_SIZE..]).await?;

    let mut status_line = String::new();
    stream.read_line(&mut status_line).await?;
    assert!(status_line.contains(" 200 "), "{status_line}");
    wait_until("both blocks have two copies", async || Ok(cluster.count_block_files(0..3) >= 4)).await?;
    verify_object(&cluster.create_client(0), &location, body.len()).await
}

#[tokio::test]
async fn upload_succeeds_if_three_of_twelve_nodes_pause_before_its_block_is_placed() -> Result<()> {
    let mut cluster = Cluster::start(ClusterOptions { store_count: 12, ..Default::default() }).await?;
    cluster.wait_until_none_is_avoided().await?;
    let (body, location) = (create_body(COPIED_BLOCK_SIZE), locate_key("key"));
    write_object(&cluster.create_client(0), &location, 10).await?;
    let mut stream = BufReader::new(TcpStream::connect(cluster.get_address(Node::Store(0))).await?);
    stream.write_all(cluster.create_request_head(LOADER_KEY, "PUT", &location, body.len())?.as_bytes()).await?;
    stream.write_all(&body[..body.len() - 1]).await?;

    (1..4).try_for_each(|store_index| cluster.signal_node(Node::Store(store_index), Signal::SIGSTOP))?;
    stream.write_all(&body[body.len() - 1..]).await?;

    let mut status_line = String::new();
    stream.read_line(&mut status_line).await?;
    assert!(status_line.contains(" 200 "), "{status_line}");
    // The block still survives three further losses.
    (4..7).try_for_each(|store_index| cluster.destroy_node(Node::Store(store_index)))?;
    verify_object(&cluster.create_client(0), &location, body.len()).await
}

#[tokio::test]
async fn upload_succeeds_if_three_of_twelve_nodes_die_before_its_block_is_placed() -> Result<()> {
    let mut cluster = Cluster::start(ClusterOptions { store_count: 12, ..Default::default() }).await?;
    cluster.wait_until_none_is_avoided().await?;
    let (body, location) = (create_body(COPIED_BLOCK_SIZE), locate_key("key"));
    let mut stream = BufReader::new(TcpStream::connect(cluster.get_address(Node::Store(0))).await?);
    stream.write_all(cluster.create_request_head(LOADER_KEY, "PUT", &location, body.len())?.as_bytes()).await?;
    stream.write_all(&body[..body.len() - 1]).await?;

    // Node 0 does not ping these, so it learns of them only from its writes or from the next list of impaired nodes.
    [4, 8, 11].into_iter().try_for_each(|store_index| cluster.kill_node(Node::Store(store_index)))?;
    stream.write_all(&body[body.len() - 1..]).await?;

    let mut status_line = String::new();
    stream.read_line(&mut status_line).await?;
    assert!(status_line.contains(" 200 "), "{status_line}");
    (1..4).try_for_each(|store_index| cluster.destroy_node(Node::Store(store_index)))?;
    verify_object(&cluster.create_client(0), &location, body.len()).await
}
