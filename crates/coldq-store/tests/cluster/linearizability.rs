//! Histories of concurrent clients while nodes fail. `COLDQ_TEST_SEED_COUNT=N` runs N seeds instead of one.

use std::time::Duration;

use anyhow::{Result, ensure};
use coldq_store_check::{RecorderOptions, Report, check_history, record_history};
use nix::sys::signal::Signal;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::support::{Cluster, ClusterOptions, Node, get_seed_count, locate_key, wait_until};

#[derive(Debug, Clone, Copy)]
enum Fault {
    Kill,
    Pause,
    Partition,
    /// The first node reaches only the other index nodes and one store node.
    PartialPartition,
    EmptyDisk,
    KillAll,
}

async fn count_successful_puts(cluster: &Cluster) -> u64 {
    let requests = cluster.admin.get_status().await.requests;
    requests.put_count - requests.server_error_count.min(requests.put_count)
}

async fn wait_for_progress(cluster: &Cluster) -> Result<()> {
    let start_count = count_successful_puts(cluster).await;
    wait_until("100 more PUTs are served", async || Ok(count_successful_puts(cluster).await >= start_count + 100)).await
}

/// Unless all nodes are down, the store must serve writes while the fault lasts.
async fn inject_fault(cluster: &mut Cluster, fault: Fault, nodes: &[Node], rng: &mut StdRng) -> Result<()> {
    let nodes = if matches!(fault, Fault::KillAll) { cluster.list_nodes() } else { nodes.to_vec() };
    for &node in &nodes {
        match fault {
            Fault::Kill | Fault::KillAll => cluster.kill_node(node)?,
            Fault::EmptyDisk => cluster.destroy_node(node)?,
            Fault::Pause => cluster.signal_node(node, Signal::SIGSTOP)?,
            Fault::Partition => cluster.network.isolate_nodes(&nodes),
            Fault::PartialPartition => {
                let index_node = nodes[0];
                cluster.network.cut_links(move |sender, receiver| sender == index_node && receiver > Node::Store(0));
            }
        }
    }
    sleep(Duration::from_millis(rng.random_range(0..2000))).await;
    if !matches!(fault, Fault::KillAll) {
        wait_for_progress(cluster).await?;
    }
    for &node in &nodes {
        match fault {
            Fault::Kill | Fault::KillAll | Fault::EmptyDisk => cluster.start_node(node)?,
            Fault::Pause => cluster.signal_node(node, Signal::SIGCONT)?,
            Fault::Partition | Fault::PartialPartition => cluster.network.isolate_nodes(&[]),
        }
    }
    cluster.wait_until_healthy().await?;
    wait_for_progress(cluster).await
}

/// Injects `fault` into an index node and a store node together, and then into the next index node alone.
async fn check_under_fault(fault: Fault, seed: u64) -> Result<Report> {
    let supports_partitions = matches!(fault, Fault::Partition | Fault::PartialPartition);
    let mut cluster = Cluster::start(ClusterOptions { supports_partitions, ..Default::default() }).await?;
    let endpoints: Vec<_> = (0..3).map(|store_index| cluster.create_client(store_index)).collect();
    let options = RecorderOptions { prefix: locate_key("history/"), client_count: 16, seed };
    let stop = CancellationToken::new();
    let inject_faults = async {
        let _stop_on_return = stop.clone().drop_guard();
        let mut rng = StdRng::seed_from_u64(seed);
        let (index_node, store_node) = (rng.random_range(0..3), rng.random_range(0..3));
        wait_for_progress(&cluster).await?;
        inject_fault(&mut cluster, fault, &[Node::Index(index_node), Node::Store(store_node)], &mut rng).await?;
        inject_fault(&mut cluster, fault, &[Node::Index((index_node + 1) % 3)], &mut rng).await
    };
    let (history, fault_result) = tokio::join!(record_history(&endpoints, &options, stop.clone()), inject_faults);
    fault_result?;
    Ok(check_history(&history))
}

/// Every history must pass the check, and one of each seed must contain a failed request.
async fn assert_linearizable(fault: Fault) -> Result<()> {
    // The gateways bypass a partial partition, so it fails only about three writes, and sometimes none.
    let max_history_count = if matches!(fault, Fault::PartialPartition) { 4 } else { 1 };
    for seed in 0..get_seed_count()? {
        let mut has_failed_request = false;
        for _ in 0..max_history_count {
            let report = check_under_fault(fault, seed).await?;
            println!("fault={fault:?}, seed={seed}: {report:?}");
            ensure!(report.is_passed(), "the history of seed={seed} failed the check");
            has_failed_request = report.failed_request_count > 0;
            if has_failed_request {
                break;
            }
        }
        ensure!(has_failed_request, "the faults of seed={seed} failed no request");
    }
    Ok(())
}

#[tokio::test]
async fn history_is_linearizable_when_nodes_are_killed() -> Result<()> {
    assert_linearizable(Fault::Kill).await
}

#[tokio::test]
async fn history_is_linearizable_when_nodes_are_paused() -> Result<()> {
    assert_linearizable(Fault::Pause).await
}

#[tokio::test]
async fn history_is_linearizable_when_nodes_are_partitioned() -> Result<()> {
    assert_linearizable(Fault::Partition).await
}

#[tokio::test]
async fn history_is_linearizable_when_gateways_cannot_reach_a_leader() -> Result<()> {
    assert_linearizable(Fault::PartialPartition).await
}

#[tokio::test]
async fn history_is_linearizable_when_nodes_return_with_empty_disks() -> Result<()> {
    assert_linearizable(Fault::EmptyDisk).await
}

#[tokio::test]
async fn history_is_linearizable_when_all_nodes_are_killed_at_once() -> Result<()> {
    assert_linearizable(Fault::KillAll).await
}

/// The bug shows only if a client of the isolated leader reads a key after the new leader has changed it.
#[tokio::test]
async fn check_detects_a_leader_that_answers_without_a_quorum() -> Result<()> {
    let options = ClusterOptions { supports_partitions: true, index_subcommand: "stale-index", ..Default::default() };
    let cluster = Cluster::start(options).await?;
    let endpoints: Vec<_> = (0..3).map(|store_index| cluster.create_client(store_index)).collect();
    let mut seed = 0;
    wait_until("the check reports a violation", async || {
        seed += 1;
        let options = RecorderOptions { prefix: locate_key(format!("{seed}/")), client_count: 48, seed };
        let stop = CancellationToken::new();
        let partition_cluster = async {
            sleep(Duration::from_millis(500)).await;
            cluster.network.isolate_nodes(&[Node::Index(seed as usize % 3), Node::Store(0)]);
            sleep(Duration::from_secs(5)).await;
            cluster.network.isolate_nodes(&[]);
            stop.cancel();
        };
        let (history, ()) = tokio::join!(record_history(&endpoints, &options, stop.clone()), partition_cluster);
        let violations = check_history(&history).violations;
        println!("seed={seed}: {violations:?}");
        Ok(!violations.is_empty())
    })
    .await
}
