//! Blocks that were written during an outage get their usual size, and stay readable whatever happens meanwhile.

use std::fs;
use std::ops::Range;

use anyhow::Result;
use coldq_aws::ObjectStore;
use nix::sys::signal::Signal;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::support::samples::copy_directory;
use crate::support::*;

/// Three blocks, and more than the socket buffers and prefetches of a download hold.
const SIZE: usize = 40_000_003;
const ABSENT_INDEXES: Range<usize> = 4..12;

/// Returns a cluster of 12 store nodes, of which only four run, with an object in four copies.
async fn start_with_narrow_object() -> Result<Cluster> {
    let arguments = &["--repair-delay-seconds=2", "--upload-timeout-seconds=10"];
    let mut cluster = Cluster::start(ClusterOptions { store_count: 12, arguments, ..Default::default() }).await?;
    write_narrow_object(&mut cluster, SIZE).await?;
    Ok(cluster)
}

async fn write_narrow_object(cluster: &mut Cluster, size: usize) -> Result<()> {
    let absent_nodes = Vec::from_iter(ABSENT_INDEXES.map(Node::Store));
    absent_nodes.iter().try_for_each(|&node| cluster.kill_node(node))?;
    cluster.wait_for_impaired_nodes(&absent_nodes).await?;
    write_object(&cluster.create_client(0), &locate_key("key"), size).await?;
    assert!(count_stored_bytes(cluster) >= 4 * size);
    Ok(())
}

fn start_store_nodes(cluster: &mut Cluster, mut store_indexes: Range<usize>) -> Result<()> {
    store_indexes.try_for_each(|store_index| cluster.start_node(Node::Store(store_index)))
}

fn count_stored_bytes(cluster: &Cluster) -> usize {
    let paths = (0..12).flat_map(|store_index| cluster.list_block_files(store_index));
    paths.flat_map(fs::metadata).map(|metadata| metadata.len() as usize).sum()
}

async fn wait_until_recoded(cluster: &Cluster) -> Result<()> {
    wait_until("the object has its usual size", async || Ok(count_stored_bytes(cluster) <= SIZE * 14 / 10)).await
}

#[tokio::test]
async fn download_continues_after_its_blocks_are_replaced_and_an_old_holder_pauses() -> Result<()> {
    let mut cluster = start_with_narrow_object().await?;
    let mut stream = BufReader::new(TcpStream::connect(cluster.get_address(Node::Store(0))).await?);
    stream.write_all(cluster.create_request_head(LOADER_KEY, "GET", &locate_key("key"), 0)?.as_bytes()).await?;
    while stream.read_line(&mut String::new()).await? > 2 {}

    start_store_nodes(&mut cluster, ABSENT_INDEXES)?;
    wait_until_recoded(&cluster).await?;
    cluster.signal_node(Node::Store(1), Signal::SIGSTOP)?;

    let mut body = vec![0; SIZE];
    tokio::time::timeout(TIMEOUT, stream.read_exact(&mut body)).await??;
    assert!(body == create_body(SIZE));
    (1..4).try_for_each(|store_index| cluster.destroy_node(Node::Store(store_index)))?;
    verify_object(&cluster.create_client(0), &locate_key("key"), SIZE).await?;
    cluster.create_client(0).delete_objects(BUCKET, &["key".to_owned()]).await?;
    wait_until("all files are deleted", async || Ok(cluster.count_block_files(0..12) == 0)).await
}

#[tokio::test]
async fn index_that_is_restored_to_before_the_recoding_finds_the_new_files_after_a_sweep() -> Result<()> {
    let (mut cluster, backup) = (start_with_narrow_object().await?, tempfile::tempdir()?);
    let copy_index_directories = |cluster: &mut Cluster, is_restore: bool| {
        (0..3).try_for_each(|node_index| cluster.kill_node(Node::Index(node_index)))?;
        for node in (0..3).map(Node::Index) {
            let mut paths = [cluster.get_data_directory(node), backup.path().join(format!("{node:?}"))];
            if is_restore {
                fs::remove_dir_all(&paths[0])?;
                paths.reverse();
            }
            copy_directory(&paths[0], &paths[1])?;
        }
        (0..3).try_for_each(|node_index| cluster.start_node(Node::Index(node_index)))
    };
    copy_index_directories(&mut cluster, false)?;
    // An unreferenced file with the group and the epoch of the object's blocks, which are the first ten digits.
    let block_path = cluster.list_block_files(0).remove(0);
    let garbage_path =
        block_path.with_file_name(format!("{:0<32.10}", block_path.file_name().unwrap().to_string_lossy()));
    start_store_nodes(&mut cluster, ABSENT_INDEXES)?;
    wait_until_recoded(&cluster).await?;
    // Ten nodes are too few to recode the blocks again.
    (10..12).try_for_each(|store_index| cluster.kill_node(Node::Store(store_index)))?;

    copy_index_directories(&mut cluster, true)?;

    fs::write(&garbage_path, "garbage")?;
    wait_until("the epoch is swept", async || Ok(!garbage_path.exists())).await?;
    verify_object(&cluster.create_client(0), &locate_key("key"), SIZE).await?;
    start_store_nodes(&mut cluster, 10..12)?;
    let is_readable = async || Ok(verify_object(&cluster.create_client(0), &locate_key("key"), SIZE).await.is_ok());
    wait_until("the object is readable", is_readable).await
}

#[tokio::test]
async fn object_survives_the_loss_of_the_new_files_of_an_unfinished_recoding() -> Result<()> {
    let mut cluster = start_with_narrow_object().await?;
    // Two full disks leave room for only ten of a block's eleven new files.
    for node in (4..6).map(Node::Store) {
        let mut command = cluster.create_command(node);
        command.arg(format!("--min-free-mib={}", u32::MAX));
        cluster.start_command(node, command)?;
    }
    start_store_nodes(&mut cluster, 6..12)?;
    let has_new_file = |store_index| cluster.count_block_files([store_index]) > 0;
    wait_until("six nodes have a file of the first block", async || Ok((6..12).all(has_new_file))).await?;

    ABSENT_INDEXES.map(Node::Store).try_for_each(|node| cluster.destroy_node(node))?;

    verify_object(&cluster.create_client(0), &locate_key("key"), SIZE).await?;
    start_store_nodes(&mut cluster, ABSENT_INDEXES)?;
    wait_until_recoded(&cluster).await?;
    verify_object(&cluster.create_client(0), &locate_key("key"), SIZE).await
}

/// No repair can restore those files, because the successor has fewer than eight.
#[tokio::test]
async fn object_survives_the_loss_of_confirmed_new_files_while_the_others_are_delayed() -> Result<()> {
    let (size, wiped_indexes, arguments) = (2_500_003, 4..9, &["--repair-delay-seconds=4"]);
    let options = ClusterOptions { store_count: 12, arguments, supports_partitions: true, ..Default::default() };
    let mut cluster = Cluster::start(options).await?;
    write_narrow_object(&mut cluster, size).await?;
    let wiped_nodes = Vec::from_iter(wiped_indexes.clone().map(Node::Store));
    cluster.network.block_segments(move |segment| {
        // Unlike the padding of a probe, a shard of the random body has every byte value.
        let is_file =
            matches!(segment.receiver, Node::Store(_)) && (0..=u8::MAX).all(|byte| segment.bytes.contains(&byte));
        is_file && segment.receiver == segment.server && !wiped_nodes.contains(&segment.receiver)
    });
    start_store_nodes(&mut cluster, ABSENT_INDEXES)?;
    wait_until("four new files exist", async || Ok(cluster.count_block_files(wiped_indexes.clone()) >= 4)).await?;

    wiped_indexes.clone().map(Node::Store).try_for_each(|node| cluster.destroy_node(node))?;
    start_store_nodes(&mut cluster, wiped_indexes)?;
    cluster.network.block_segments(|_| false);

    wait_until("the narrow block is freed", async || Ok(count_stored_bytes(&cluster) < 3 * size)).await?;
    verify_object(&cluster.create_client(0), &locate_key("key"), size).await
}
