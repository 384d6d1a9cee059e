//! Faults that let heartbeats and other small messages pass.

use anyhow::Result;
use coldq_profile::{NodeState, probe_node};

use crate::support::samples::*;
use crate::support::*;

const MTU: usize = 1400;

async fn start_cluster() -> Result<Cluster> {
    let cluster = Cluster::start(ClusterOptions { supports_partitions: true, ..Default::default() }).await?;
    write_samples(&cluster, 1, "before").await?;
    Ok(cluster)
}

async fn verify_availability(cluster: &Cluster, store_index: usize) -> Result<()> {
    wait_until("all groups accept writes", async || Ok(write_samples(cluster, store_index, "during").await.is_ok()))
        .await?;
    retry_request(|| verify_samples(cluster, store_index, "before")).await
}

async fn wait_until_unavailable(cluster: &Cluster, node: Node) -> Result<()> {
    let is_unavailable = async || Ok(probe_node(cluster.get_address(node)).await.state == NodeState::Unavailable);
    wait_until(&format!("{node:?} is unavailable"), is_unavailable).await
}

#[tokio::test]
async fn leader_that_accepts_no_connections_resigns() -> Result<()> {
    let cluster = start_cluster().await?;

    cluster.network.block_segments(|segment| segment.server == Node::Index(0));

    verify_availability(&cluster, 1).await
}

#[tokio::test]
async fn host_that_loses_large_packets_is_named_and_bypassed() -> Result<()> {
    let cluster = start_cluster().await?;
    let is_on_host = |node| matches!(node, Node::Index(0) | Node::Store(0));

    cluster.network.block_segments(move |segment| {
        segment.size > MTU && is_on_host(segment.sender) != is_on_host(segment.receiver)
    });

    cluster.wait_for_impaired_nodes(&[Node::Store(0)]).await?;
    wait_until_unavailable(&cluster, Node::Store(0)).await?;
    verify_availability(&cluster, 1).await?;
    wait_until("the index node is named", async || {
        Ok(cluster.admin.get_status().await.unready_index_nodes.contains(cluster.get_address(Node::Index(0))))
    })
    .await?;
    cluster.network.isolate_nodes(&[]);
    cluster.wait_until_healthy().await?;
    verify_availability(&cluster, 0).await
}

#[tokio::test]
async fn store_node_that_reaches_only_the_index_is_unavailable() -> Result<()> {
    let cluster = start_cluster().await?;

    cluster.network.cut_links(|sender, receiver| matches!(sender, Node::Store(_)) && receiver == Node::Store(0));

    wait_until_unavailable(&cluster, Node::Store(0)).await
}
