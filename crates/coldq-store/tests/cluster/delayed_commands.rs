//! A command that the network or a paused gateway delays neither destroys an object nor undoes a deletion.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Result;
use coldq_aws::ObjectLocation;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::support::network::Segment;
use crate::support::*;

const BLOCK_SIZE: usize = 4 << 20;
/// The encodings of commands start with the variants of `Operation` and `Command`, and the length of the bucket's name.
const PUT_OBJECT_PREFIX: &[u8] = b"\x01\x03\x04test";

async fn start_cluster(store_count: usize) -> Result<Cluster> {
    let cluster =
        Cluster::start(ClusterOptions { store_count, supports_partitions: true, ..Default::default() }).await?;
    cluster.wait_until_none_is_avoided().await?;
    Ok(cluster)
}

fn has_command(segment: &Segment, store_index: usize, prefix: &[u8]) -> bool {
    // After a byte with the continuation bit, the match would start inside a varint, such as a fence's random token.
    let is_command = |window: &[u8]| window[0] < 0x80 && &window[1..] == prefix;
    segment.sender == Node::Store(store_index)
        && matches!(segment.receiver, Node::Index(_))
        && segment.bytes.windows(1 + prefix.len()).any(is_command)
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
    let cluster = start_cluster(3).await?;
    let client = cluster.create_client(1);
    write_object(&client, &locate_key("key"), 10).await?;
    let stream = start_put_with_blocked_commit(&cluster).await?;

    // Exceeds the commit's first deadline.
    sleep(Duration::from_millis(4500)).await;
    cluster.network.block_segments(|_| false);

    assert_eq!(read_status(stream).await?, 200);
    verify_object(&client, &locate_key("key"), BLOCK_SIZE).await
}
