//! Refusals, rate limits and behavior under many readers.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use coldq_aws::{CloudErrorKind, GetOptions, ObjectStore, PutMode};
use coldq_profile::{ClusterSecret, get_builtin_profile_text};
use coldq_store::StoreAdmin;
use futures::future::{join_all, try_join_all};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::support::*;

fn create_small_options() -> ClusterOptions {
    ClusterOptions { index_count: 1, store_count: 1, ..Default::default() }
}

#[tokio::test]
async fn peer_without_the_secret_is_refused() -> Result<()> {
    let cluster = Cluster::start(create_small_options()).await?;
    let [index_peers, store_peers] =
        [Node::Index(0), Node::Store(0)].map(|node| [cluster.get_address(node).to_owned()]);
    let unauthorized_admin = StoreAdmin::new(&index_peers, &store_peers, &ClusterSecret::from_text("another secret"));

    let status = unauthorized_admin.get_status().await;

    assert_eq!((status.unreachable_store_nodes, status.unavailable_index_groups), (store_peers.to_vec(), vec![0]));
    // A peer that ignores the node's proof and sends a wrong one of its own is disconnected.
    for (role, address) in [(0, &index_peers[0]), (1, &store_peers[0])] {
        let mut stream = TcpStream::connect(address).await?;
        stream.write_all(&[&b"\xC0qs\x09"[..], &[role, 0, 0, 1], &[0; 16 + 32]].concat()).await?;
        assert_eq!(stream.read_to_end(&mut Vec::new()).await?, 16 + 32, "expected only a nonce and a proof");
    }
    Ok(())
}

#[tokio::test]
async fn data_directory_in_use_of_another_node_or_of_an_unknown_version_is_refused() -> Result<()> {
    let mut cluster = Cluster::start(create_small_options()).await?;
    let node = Node::Store(0);
    let record_path = cluster.get_data_directory(node).join("store-node.json");
    let record = fs::read_to_string(&record_path)?;
    let assert_refused = |cluster: &Cluster, expected_message: &str| {
        let output = cluster.create_command(node).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected_message), "{message}");
    };

    assert_refused(&cluster, "another process uses it");
    cluster.kill_node(node)?;
    fs::write(&record_path, record.replace("\"node_index\":0", "\"node_index\":5"))?;
    assert_refused(&cluster, "belongs to store node 5");
    fs::write(&record_path, record.replace("\"format_version\":3", "\"format_version\":99"))?;
    assert_refused(&cluster, "format_version=99");
    Ok(())
}

/// Sends 40 writes to each of two prefixes through three gateways, with a burst of 20 and hardly any refill.
async fn count_admitted_writes(scope: &str) -> Result<u64> {
    let profile_file = tempfile::NamedTempFile::new()?;
    let limit = format!(
        "\n[store.rate_limit]\nscope = \"{scope}\"\nwrites_per_second = 0.001\nreads_per_second = 1\nburst_seconds = 20000\n"
    );
    fs::write(&profile_file, get_builtin_profile_text("zero-latency").unwrap().to_owned() + &limit)?;
    let profile = profile_file.path().display().to_string();
    let cluster = Cluster::start(ClusterOptions { profile, ..Default::default() }).await?;
    let clients = &[0, 1, 2].map(|store_index| cluster.create_client(store_index));
    let write_key = |index: usize| async move {
        let (location, size) = (locate_key(format!("{}/{index}", index % 2)), if index < 40 { 10 } else { 70_000 });
        clients[index % 3].put_object(&location, vec![create_body(size)], PutMode::Create).await
    };

    let results = join_all((0..80).map(write_key)).await;

    let status = cluster.admin.get_status().await;
    let throttled_results =
        results.iter().filter(|result| result.as_ref().is_err_and(|error| error.kind == CloudErrorKind::Throttled));
    assert_eq!(status.requests.throttled_count, throttled_results.count() as u64);
    assert_eq!(status.requests.throttled_count + status.object_counts[BUCKET], status.requests.put_count);
    Ok(status.object_counts[BUCKET])
}

#[tokio::test]
async fn rate_limit_holds_across_gateways() -> Result<()> {
    assert_eq!(count_admitted_writes("prefix").await?, 40);
    assert_eq!(count_admitted_writes("bucket").await?, 20);
    Ok(())
}

#[tokio::test]
async fn hot_object_is_served_by_the_gateways_instead_of_the_disk() -> Result<()> {
    const SIZE: usize = 1 << 20;
    let cluster = Cluster::start(ClusterOptions { index_count: 1, store_count: 12, ..Default::default() }).await?;
    let location = locate_key("hot");
    write_object(&cluster.create_client(0), &location, SIZE).await?;
    let is_without_copy = |store_index: &usize| cluster.count_block_files([*store_index]) == 0;
    let clients: Vec<_> =
        (0..12).filter(is_without_copy).map(|store_index| cluster.create_client(store_index)).collect();

    for _ in 0..20 {
        try_join_all(clients.iter().map(|client| verify_object(client, &location, SIZE))).await?;
    }

    let disk_read_count = cluster.admin.get_status().await.blocks.disk_bytes_read / SIZE as u64;
    assert!(disk_read_count < 100, "200 GETs caused disk_read_count={disk_read_count}");
    Ok(())
}

#[tokio::test]
async fn ranges_across_chunks_pieces_and_blocks_return_the_right_bytes() -> Result<()> {
    const SIZE: u64 = (9 << 20) + 17;
    let cluster = Cluster::start(ClusterOptions { index_count: 1, ..Default::default() }).await?;
    let (client, location, body) = (cluster.create_client(1), locate_key("key"), create_body(SIZE as usize));
    write_object(&cluster.create_client(0), &location, SIZE as usize).await?;
    let boundaries = [1, 16 << 10, 1 << 20, 4 << 20, SIZE - 1];
    let positions: Vec<u64> = boundaries.iter().flat_map(|&boundary| boundary - 1..=boundary + 1).collect();

    for (&start, &end) in positions.iter().flat_map(|start| positions.iter().map(move |end| (start, end))) {
        if start < end {
            let output = client.get_object(&location, GetOptions::from_range(start..end)).await?;
            assert!(output.body == body[start as usize..end as usize], "start={start}, end={end}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn stalled_clients_do_not_halt_the_others() -> Result<()> {
    const SIZE: usize = 16 << 20;
    let cluster = Cluster::start(create_small_options()).await?;
    let (client, location) = (cluster.create_client(0), locate_key("key"));
    write_object(&client, &location, SIZE).await?;
    // Together these need more than the gateway's budgets for downloads and uploads.
    let mut stalled_streams = Vec::new();
    for (method, count, size) in [("GET", 160, 0), ("PUT", 30, SIZE)] {
        for _ in 0..count {
            let mut stream = TcpStream::connect(cluster.get_address(Node::Store(0))).await?;
            stream.write_all(cluster.create_request_head(LOADER_KEY, method, &location, size)?.as_bytes()).await?;
            stream.write_all(&vec![0; size.min(1000)]).await?;
            stalled_streams.push(stream);
        }
    }
    let has_started_all = async || {
        let requests = cluster.admin.get_status().await.requests;
        Ok(requests.get_count >= 160 && requests.put_count > 30)
    };
    wait_until("the stalled requests have started", has_started_all).await?;
    tokio::time::sleep(Duration::from_secs(1)).await;

    write_object(&client, &locate_key("other"), SIZE + 1).await?;

    verify_object(&client, &locate_key("other"), SIZE + 1).await
}
