//! Nodes that reach only some of their peers, or reach them slowly.

use std::time::Duration;

use anyhow::Result;
use coldq_aws::ObjectLocation;
use coldq_profile::{Impairment, NodeState, probe_node};
use coldq_store::Redundancy;
use tokio::time::sleep;

use crate::support::samples::*;
use crate::support::*;

async fn start_cluster(store_count: usize, arguments: &'static [&'static str]) -> Result<Cluster> {
    Cluster::start(ClusterOptions { store_count, supports_partitions: true, arguments, ..Default::default() }).await
}

async fn wait_for_state(cluster: &Cluster, node: Node, expected_state: NodeState) -> Result<()> {
    let has_state = async || Ok(probe_node(cluster.get_address(node)).await.state == expected_state);
    wait_until(&format!("{node:?} is {expected_state:?}"), has_state).await
}

/// Reads the latest change of that route in the node's log. Earlier ones may stem from the start of the cluster.
fn has_route(cluster: &Cluster, store_index: usize, peer_index: usize, expected_route: &str) -> bool {
    let log = cluster.read_log(Node::Store(store_index));
    let change = log.rsplit_once(&format!("store node {peer_index} is now "));
    change.is_some_and(|(_, route)| route.starts_with(expected_route))
}

#[tokio::test]
async fn partly_cut_off_node_is_named_read_through_relays_emptied_and_taken_back() -> Result<()> {
    let mut cluster = start_cluster(12, &["--repair-delay-seconds=10"]).await?;
    let single_copy = ObjectLocation::new("single", "key");
    let buckets = [single_copy.bucket.clone()];
    retry_request(|| cluster.admin.create_buckets(&buckets, Redundancy::SingleCopy)).await?;
    write_object(&cluster.create_client(0), &single_copy, 5 << 20).await?;
    write_samples(&cluster, 0, "before").await?;
    let file_count = cluster.count_block_files([0]);

    // Only the bytes that node 0 sends are lost.
    cluster.network.cut_links(|sender, receiver| sender == Node::Store(0) && receiver >= Node::Store(6));

    for store_index in [7, 0, 1] {
        verify_object(&cluster.create_client(store_index), &single_copy, 5 << 20).await?;
        verify_samples(&cluster, store_index, "before").await?;
    }
    assert_eq!(cluster.wait_for_impaired_nodes(&[Node::Store(0)]).await?, [Impairment::PartlyCutOff]);
    wait_for_state(&cluster, Node::Store(0), NodeState::Impaired).await?;
    assert!(cluster.admin.get_status().await.blocks.relayed_bytes >= 5 << 20);
    // The node does not yet know all its broken links.
    write_samples(&cluster, 0, "early").await?;
    let has_relay = |peer| has_route(&cluster, 0, peer, "Relayed");
    wait_until("the node has found all its broken links", async || Ok((6..12).all(has_relay))).await?;
    write_samples(&cluster, 0, "during").await?;
    assert_eq!(cluster.count_block_files([0]), file_count);
    wait_until("the node's files have moved", async || {
        let counts = cluster.admin.get_status().await.blocks;
        Ok(counts.repaired_block_count >= file_count as u64 && counts.pending_repair_count == 0)
    })
    .await?;
    cluster.network.isolate_nodes(&[]);
    cluster.wait_until_none_is_avoided().await?;
    write_samples(&cluster, 7, "after").await?;
    assert!(cluster.count_block_files([0]) > file_count);
    cluster.destroy_node(Node::Store(0))?;
    verify_object(&cluster.create_client(7), &single_copy, 5 << 20).await?;
    verify_samples(&cluster, 7, "early").await?;
    verify_samples(&cluster, 7, "during").await
}

#[tokio::test]
async fn observer_that_reaches_no_peer_gets_only_itself_named() -> Result<()> {
    let cluster = start_cluster(4, &["--repair-delay-seconds=1"]).await?;

    cluster.network.cut_links(|sender, receiver| matches!(sender, Node::Store(_)) && receiver == Node::Store(2));

    cluster.wait_for_impaired_nodes(&[Node::Store(2)]).await?;
    let has_accused_all = async || Ok([0, 1, 3].into_iter().all(|peer| has_route(&cluster, 2, peer, "Down")));
    wait_until("the node has lost all its peers", has_accused_all).await?;
    write_samples(&cluster, 0, "samples").await?;
    assert_eq!(cluster.wait_for_impaired_nodes(&[Node::Store(2)]).await?, [Impairment::PartlyCutOff]);
    assert_eq!([0, 1, 2, 3].map(|index| cluster.count_block_files([index]) > 0), [true, true, false, true]);
    assert_eq!(cluster.admin.get_status().await.blocks.repaired_block_count, 0);
    Ok(())
}

#[tokio::test]
async fn slow_node_is_named_and_taken_back() -> Result<()> {
    let cluster = start_cluster(8, &[]).await?;

    cluster
        .network
        .delay_links(|sender, _| Some(Duration::from_millis(if sender == Node::Store(3) { 300 } else { 0 })));

    assert_eq!(cluster.wait_for_impaired_nodes(&[Node::Store(3)]).await?, [Impairment::Slow]);
    cluster.network.isolate_nodes(&[]);
    cluster.wait_until_none_is_avoided().await
}

#[tokio::test]
async fn slow_node_is_named_after_a_stall_of_all_links() -> Result<()> {
    let cluster = start_cluster(8, &[]).await?;
    sleep(Duration::from_millis(600)).await;

    cluster
        .network
        .delay_links(|sender, _| Some(Duration::from_millis(if sender == Node::Store(3) { 300 } else { 0 })));
    std::thread::sleep(Duration::from_millis(2300));

    assert_eq!(cluster.wait_for_impaired_nodes(&[Node::Store(3)]).await?, [Impairment::Slow]);
    Ok(())
}

#[tokio::test]
async fn gateway_reaches_index_leaders_through_a_follower_and_is_unavailable_without_one() -> Result<()> {
    let cluster = start_cluster(3, &[]).await?;
    write_samples(&cluster, 0, "before").await?;

    cluster.network.cut_links(|sender, receiver| sender == Node::Store(0) && receiver <= Node::Index(1));

    verify_samples(&cluster, 0, "before").await?;
    write_samples(&cluster, 0, "during").await?;
    verify_samples(&cluster, 1, "during").await?;
    cluster.network.isolate_nodes(&[Node::Store(0)]);
    wait_for_state(&cluster, Node::Store(0), NodeState::Unavailable).await?;
    cluster.network.isolate_nodes(&[]);
    wait_for_state(&cluster, Node::Store(0), NodeState::Ready).await
}

#[tokio::test]
async fn slow_index_node_is_named_and_gives_up_its_group_until_it_recovers() -> Result<()> {
    let cluster = start_cluster(1, &[]).await?;
    let node = Node::Index(0);
    let has_role = |is_leader: bool| {
        let log = cluster.read_log(node);
        Ok(log
            .lines()
            .rfind(|line| line.contains("nodes=[0, 1, 2]"))
            .is_some_and(|line| line.ends_with(&is_leader.to_string())))
    };
    wait_until("the node leads", async || has_role(true)).await?;

    cluster.network.delay_links(move |sender, _| {
        let is_retransmitted = sender == node && rand::random_bool(0.2);
        Some(Duration::from_millis(if is_retransmitted { 200 } else { 0 }))
    });

    wait_until("the node is named and does not lead", async || {
        Ok(cluster.admin.get_status().await.slow_index_nodes.contains(cluster.get_address(node)) && has_role(false)?)
    })
    .await?;
    cluster.network.isolate_nodes(&[]);
    wait_until("the node leads again", async || has_role(true)).await
}
