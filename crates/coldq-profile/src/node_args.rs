//! The command-line arguments that every kind of node takes.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;

/// Shorter than the half minute after which some overlay networks drop an idle path.
const PATH_REFRESH_PERIOD: Duration = Duration::from_secs(24);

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

/// Visits each of `peer_count` peers every 24 s, spread evenly. Different nodes start at different peers.
pub struct PeerCycle {
    ticker: tokio::time::Interval,
    peer_count: usize,
    peer_index: usize,
}

impl PeerCycle {
    pub fn new(peer_count: usize, node_index: u16) -> Self {
        let ticker = tokio::time::interval(PATH_REFRESH_PERIOD / peer_count as u32);
        Self { ticker, peer_count, peer_index: node_index.into() }
    }

    /// Returns the index of the next peer when it is due.
    pub async fn wait_for_next_peer(&mut self) -> usize {
        self.ticker.tick().await;
        self.peer_index = (self.peer_index + 1) % self.peer_count;
        self.peer_index
    }
}
