//! A command that the network or a paused gateway delays neither destroys an object nor undoes a deletion.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use coldq_aws::ObjectLocation;
use coldq_store::Redundancy;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::support::network::Segment;
use crate::support::*;

const BLOCK_SIZE: usize = 4 << 20;
/// The encodings of commands start with the variants of `Operation` and `Command`, and the length of the bucket's name.
const CREATE_BUCKET_PREFIX: &[u8] = b"\x01\x00\x05other";
const DELETE_BUCKET_PREFIX: &[u8] = b"\x01\x01\x05other";
const PUT_OBJECT_PREFIX: &[u8] = b"\x01\x03\x04test";
const FENCE_LIFETIME: Duration = Duration::from_secs(10);

async fn start_cluster(store_count: usize) -> Result<Cluster> {
    let cluster =
        Cluster::start(ClusterOptions { store_count, supports_partitions: true, ..Default::default() }).await?;
    cluster.wait_until_none_is_avoided().await?;
    Ok(cluster)
}

fn count_commands(segment: &Segment, store_index: usize, prefix: &[u8]) -> usize {
    if segment.sender != Node::Store(store_index) || !matches!(segment.receiver, Node::Index(_)) {
        return 0;
    }
    // After a byte with the continuation bit, the match would start inside a varint, such as a fence's random token.
    let is_command = |window: &[u8]| window[0] < 0x80 && &window[1..] == prefix;
    segment.bytes.windows(1 + prefix.len()).filter(|window| is_command(window)).count()
}

fn has_command(segment: &Segment, store_index: usize, prefix: &[u8]) -> bool {
    count_commands(segment, store_index, prefix) > 0
}

async fn send_request(
    cluster: &Cluster,
    store_index: usize,
    method: &str,
    location: &ObjectLocation,
    body: &[u8],
) -> Result<TcpStream> {
    let mut stream = TcpStream::connect(cluster.get_address(Node::Store(store_index))).await?;
    stream.write_all(cluster.create_request_head(LOADER_KEY, method, location, body.len())?.as_bytes()).await?;
    stream.write_all(body).await?;
    Ok(stream)
}

async fn read_status(stream: TcpStream) -> Result<u16> {
    let mut status_line = String::new();
    BufReader::new(stream).read_line(&mut status_line).await?;
    Ok(status_line.split(' ').nth(1).unwrap_or_default().parse()?)
}

async fn send_bucket_request(cluster: &Cluster, store_index: usize, method: &str) -> Result<TcpStream> {
    send_request(cluster, store_index, method, &ObjectLocation::new("other", ""), b"").await
}

/// Repeats a request to the bucket `other` while it fails, as it may while a group changes its leader.
async fn run_bucket_request(cluster: &Cluster, store_index: usize, method: &str) -> Result<u16> {
    let mut status = 0;
    wait_until("the bucket request gets no server error", async || {
        status = read_status(send_bucket_request(cluster, store_index, method).await?).await?;
        Ok(status < 500)
    })
    .await?;
    Ok(status)
}

/// Sends a PUT of one block to store node 0, and returns once the network withholds its commit.
async fn start_put_with_blocked_commit(cluster: &Cluster) -> Result<TcpStream> {
    let commit_count = Arc::new(AtomicUsize::new(0));
    let counter = commit_count.clone();
    cluster.network.block_segments(move |segment| {
        let is_commit = has_command(segment, 0, PUT_OBJECT_PREFIX);
        counter.fetch_add(is_commit.into(), Ordering::SeqCst);
        is_commit
    });
    let stream = send_request(cluster, 0, "PUT", &locate_key("key"), &create_body(BLOCK_SIZE)).await?;
    wait_until("the commit is sent", async || Ok(commit_count.load(Ordering::SeqCst) > 0)).await?;
    Ok(stream)
}

#[tokio::test]
async fn delayed_commit_of_a_lost_block_keeps_the_previous_object() -> Result<()> {
    let mut cluster = start_cluster(12).await?;
    let client = cluster.create_client(1);
    write_object(&client, &locate_key("key"), 10).await?;
    let stream = start_put_with_blocked_commit(&cluster).await?;

    for node in (2..12).map(Node::Store) {
        cluster.destroy_node(node)?;
        cluster.start_node(node)?;
        cluster.wait_until_healthy().await?;
    }
    assert_eq!(read_status(stream).await?, 500);
    cluster.network.block_segments(|_| false);
    // A refused commit has no effect that the test could wait for.
    sleep(Duration::from_secs(2)).await;

    verify_object(&client, &locate_key("key"), 10).await
}

#[tokio::test]
async fn delayed_commit_of_an_intact_block_succeeds() -> Result<()> {
    for index_count in [1, 3] {
        let cluster =
            Cluster::start(ClusterOptions { index_count, supports_partitions: true, ..Default::default() }).await?;
        cluster.wait_until_none_is_avoided().await?;
        let count_resignations = || -> usize {
            (0..index_count).map(|index| cluster.read_log(Node::Index(index)).matches("is_leader=false").count()).sum()
        };
        let (client, initial_count) = (cluster.create_client(1), count_resignations());
        write_object(&client, &locate_key("key"), 10).await?;
        let stream = start_put_with_blocked_commit(&cluster).await?;

        // Exceeds the commit's first deadline.
        sleep(Duration::from_millis(4500)).await;
        cluster.network.block_segments(|_| false);

        let status = read_status(stream).await?;
        if (index_count, status) == (3, 500) {
            // Only an unplanned change of leader makes the commit's outcome unknown.
            wait_until("a change of leader is logged", async || Ok(count_resignations() > initial_count)).await?;
            let verify_body = async |size| verify_object(&client, &locate_key("key"), size).await;
            retry_request(|| async { verify_body(10).await.or(verify_body(BLOCK_SIZE).await) }).await?;
        } else {
            assert_eq!(status, 200, "index_count={index_count}");
            verify_object(&client, &locate_key("key"), BLOCK_SIZE).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn delayed_completion_does_not_recreate_a_deleted_bucket() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    assert_eq!(run_bucket_request(&cluster, 2, "PUT").await?, 200);
    // Store node 1 deletes the record of one group. Store node 0 then tries to restore it.
    let (deletion_count, creation_count) = (AtomicUsize::new(0), Arc::new(AtomicUsize::new(0)));
    let counter = creation_count.clone();
    cluster.network.block_segments(move |segment| {
        let is_creation = has_command(segment, 0, CREATE_BUCKET_PREFIX);
        counter.fetch_add(is_creation.into(), Ordering::SeqCst);
        is_creation
            || (has_command(segment, 1, DELETE_BUCKET_PREFIX) && deletion_count.fetch_add(1, Ordering::SeqCst) > 0)
    });
    let _interrupted_deletion = send_bucket_request(&cluster, 1, "DELETE").await?;
    wait_until("the completion starts", async || Ok(creation_count.load(Ordering::SeqCst) > 0)).await?;
    cluster.kill_node(Node::Store(1))?;
    // The completion starts at least 2 s after the deletion, whose fences must expire.
    sleep(FENCE_LIFETIME - Duration::from_secs(2)).await;

    assert!(matches!(run_bucket_request(&cluster, 2, "DELETE").await?, 204 | 404));
    cluster.network.block_segments(|segment| segment.sender == Node::Store(1));
    // Suffices for another completion.
    sleep(Duration::from_secs(6)).await;

    assert_eq!(run_bucket_request(&cluster, 2, "HEAD").await?, 404);
    Ok(())
}

#[tokio::test]
async fn bucket_creation_that_fails_after_a_command_gets_status_500() -> Result<()> {
    let cluster = start_cluster(3).await?;
    let creation_count = AtomicUsize::new(0);
    cluster.network.block_segments(move |segment| {
        let previous_count =
            creation_count.fetch_add(has_command(segment, 1, CREATE_BUCKET_PREFIX).into(), Ordering::SeqCst);
        segment.sender == Node::Store(1) && previous_count > 0
    });

    assert_eq!(read_status(send_bucket_request(&cluster, 1, "PUT").await?).await?, 500);

    wait_until("the bucket is completed", async || Ok(run_bucket_request(&cluster, 2, "HEAD").await? == 200)).await?;
    // Store node 1 is now cut off before it can send a command.
    assert_eq!(read_status(send_bucket_request(&cluster, 1, "PUT").await?).await?, 503);
    Ok(())
}

#[tokio::test]
async fn deletion_is_not_confirmed_if_a_new_leader_has_restored_a_record() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    assert_eq!(run_bucket_request(&cluster, 1, "PUT").await?, 200);
    let (deletion_count, creation_count) = (AtomicUsize::new(0), Arc::new(AtomicUsize::new(0)));
    let root_leader = Arc::new(OnceLock::new());
    let (counter, blocked_receiver) = (creation_count.clone(), root_leader.clone());
    cluster.network.block_segments(move |segment| {
        counter.fetch_add(count_commands(segment, 0, CREATE_BUCKET_PREFIX), Ordering::SeqCst);
        let count = count_commands(segment, 1, DELETE_BUCKET_PREFIX);
        // The root group's record is the last of three to be deleted.
        let is_root_deletion = count > 0 && deletion_count.fetch_add(count, Ordering::SeqCst) >= 2;
        if is_root_deletion {
            blocked_receiver.get_or_init(|| segment.receiver);
        }
        is_root_deletion
    });
    let deletion = tokio::spawn(read_status(send_bucket_request(&cluster, 1, "DELETE").await?));
    // An unplanned leader change makes the deletion fail earlier.
    wait_until("the root deletion is sent", async || Ok(root_leader.get().is_some() || deletion.is_finished())).await?;
    // Each index node leads one group, whose fence is lost with the node.
    cluster.kill_node(Node::Index(usize::from(root_leader.get() == Some(&Node::Index(0)))))?;
    wait_until("the completion is sent to both other groups", async || {
        Ok(creation_count.load(Ordering::SeqCst) >= 2 || deletion.is_finished())
    })
    .await?;
    cluster.network.block_segments(|_| false);

    let deletion_status = deletion.await??;
    // Suffices for another completion.
    sleep(Duration::from_secs(6)).await;
    let head_status = run_bucket_request(&cluster, 2, "HEAD").await?;

    assert!(
        matches!((deletion_status, head_status), (204, 404) | (500, _) | (503, 200)),
        "DELETE got status {deletion_status}, and a later HEAD got {head_status}"
    );
    Ok(())
}

#[tokio::test]
async fn partial_bucket_is_completed_while_the_first_store_node_has_no_index() -> Result<()> {
    let cluster = start_cluster(3).await?;
    // A leader that has just lost its group refuses the only command that passes, and then no record exists.
    wait_until("a creation leaves a partial bucket", async || {
        let creation_count = AtomicUsize::new(0);
        cluster.network.block_segments(move |segment| {
            let previous_count =
                creation_count.fetch_add(has_command(segment, 2, CREATE_BUCKET_PREFIX).into(), Ordering::SeqCst);
            let is_cut_off =
                segment.sender == Node::Store(0) || (segment.sender == Node::Store(2) && previous_count > 0);
            is_cut_off && matches!(segment.receiver, Node::Index(_))
        });
        let status = read_status(send_bucket_request(&cluster, 2, "PUT").await?).await?;
        let has_record = cluster.admin.get_status().await.object_counts.contains_key("other");
        assert!(status == 500 || !has_record, "status={status}");
        Ok(has_record)
    })
    .await?;

    wait_until("the bucket is completed", async || Ok(run_bucket_request(&cluster, 1, "HEAD").await? == 200)).await
}

#[tokio::test]
async fn single_copy_upload_is_not_committed_to_a_recreated_bucket_with_two_copies() -> Result<()> {
    let cluster = start_cluster(3).await?;
    let (location, body, buckets) =
        (ObjectLocation::new("other", "key"), create_body(BLOCK_SIZE + 1), ["other".into()]);
    // Only an upload above 2 s reads its bucket again before its first commit.
    for delay in [Duration::ZERO, Duration::from_secs(3)] {
        retry_request(|| cluster.admin.create_buckets(&buckets, Redundancy::SingleCopy)).await?;
        let mut stream = TcpStream::connect(cluster.get_address(Node::Store(0))).await?;
        stream.write_all(cluster.create_request_head(LOADER_KEY, "PUT", &location, body.len())?.as_bytes()).await?;
        stream.write_all(&body[..BLOCK_SIZE]).await?;
        wait_until("the first block is stored", async || Ok(cluster.count_block_files(0..3) > 0)).await?;
        assert!(matches!(run_bucket_request(&cluster, 1, "DELETE").await?, 204 | 404));
        assert_eq!(run_bucket_request(&cluster, 1, "PUT").await?, 200);
        sleep(delay).await;

        stream.write_all(&body[BLOCK_SIZE..]).await?;

        assert_eq!(read_status(stream).await?, 503, "delay={delay:?}");
        wait_until("the blocks are deleted", async || Ok(cluster.count_block_files(0..3) == 0)).await?;
        assert!(matches!(run_bucket_request(&cluster, 1, "DELETE").await?, 204 | 404));
    }
    Ok(())
}
