//! The command-line arguments that every kind of node takes.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;

/// Shorter than the half minute after which some overlay networks drop an idle path.
const PATH_REFRESH_PERIOD: Duration = Duration::from_secs(24);
/// A wake-up costs an idle node more than a packet does.
const MAX_TICKS_PER_PERIOD: usize = 96;

#[derive(Debug, Clone, clap::Args)]
pub struct CommonNodeArgs {
    /// This node's position in the peer list of its role, from 0
    #[arg(long)]
    pub node_index: u16,
    /// Holds this node's files
    #[arg(long)]
    pub data_directory: PathBuf,
    /// File with the secret that all nodes of the cluster share
    #[arg(long)]
    pub secret_file: PathBuf,
    /// Name of a built-in profile, or path of a profile file
    #[arg(long, default_value = "standard")]
    pub profile: String,
    /// Seed of the injected latencies and faults
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Address to listen on. The port is that of this node's entry in the peer list
    #[arg(long, default_value = "127.0.0.1")]
    pub bind_address: IpAddr,
    /// Connect to all peers in advance and keep the paths to them active, for networks on which a first packet is slow
    // Off by default: with 1,000 peers it costs 42 packets a second each way and 2,000 connections per node, and
    // ordinary networks gain little. Turn it on for overlay networks of more than 256 machines, and for measurements
    // that must not include connecting. See journal/store-data-path.md.
    #[arg(long)]
    pub keep_paths_active: bool,
}

impl CommonNodeArgs {
    /// Returns the address to listen on. `peers` are the `HOST:PORT` addresses of all nodes of this role.
    pub fn find_listen_address(&self, peers: &[String]) -> anyhow::Result<SocketAddr> {
        let node_index = self.node_index;
        let address = (peers.get(usize::from(node_index)))
            .with_context(|| format!("--node-index is {node_index}, but the peer list has {} entries", peers.len()))?;
        let port = (address.rsplit_once(':').and_then(|(_, port)| port.parse().ok()))
            .with_context(|| format!("peer address `{address}` is not of the form HOST:PORT"))?;
        Ok(SocketAddr::new(self.bind_address, port))
    }
}

/// Visits each of `peer_count` peers every 24 s, a few at a time. Different nodes start at different peers.
pub struct PeerCycle {
    ticker: tokio::time::Interval,
    peer_count: usize,
    peers_per_tick: usize,
    /// Not reduced modulo `peer_count`.
    position: usize,
}

impl PeerCycle {
    pub fn new(peer_count: usize, node_index: u16) -> Self {
        let peers_per_tick = peer_count.div_ceil(MAX_TICKS_PER_PERIOD);
        let ticker = tokio::time::interval(PATH_REFRESH_PERIOD * peers_per_tick as u32 / peer_count as u32);
        Self { ticker, peer_count, peers_per_tick, position: node_index.into() }
    }

    /// Returns the index of the next peer when it is due.
    pub async fn wait_for_next_peer(&mut self) -> usize {
        if self.position.is_multiple_of(self.peers_per_tick) {
            self.ticker.tick().await;
        }
        self.position += 1;
        self.position % self.peer_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn every_peer_is_visited_once_per_period() {
        for peer_count in [2, 97, 1013] {
            let mut cycle = PeerCycle::new(peer_count, 1);
            let mut visit_counts = vec![0; peer_count];
            let start_time = tokio::time::Instant::now();

            for _ in 0..10 * peer_count {
                visit_counts[cycle.wait_for_next_peer().await] += 1;
            }

            assert_eq!(visit_counts, vec![10; peer_count]);
            let period_count = start_time.elapsed().div_duration_f64(PATH_REFRESH_PERIOD);
            assert!((9.4..=10.1).contains(&period_count), "period_count={period_count}");
        }
    }
}
