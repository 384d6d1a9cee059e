//! The command-line arguments and the start of a node process.

use std::sync::Arc;

use anyhow::Context;
use coldq_profile::{ClusterSecret, CommonNodeArgs, PeerCycle, Profile, bind_listener};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::net::{TcpListener, UdpSocket};

use crate::data_directory::DataDirectory;
use crate::rpc::{Identity, enlarge_receive_window};
use crate::topology::{NodeIndex, Role, Topology};

#[derive(Debug, Clone, clap::Args)]
pub struct NodeArgs {
    #[command(flatten)]
    pub common: CommonNodeArgs,
    /// HOST:PORT of every index node, in the same order on all nodes
    #[arg(long, required = true, value_delimiter = ',')]
    pub index_peers: Vec<String>,
    /// HOST:PORT of every store node, in the same order on all nodes
    #[arg(long, required = true, value_delimiter = ',')]
    pub store_peers: Vec<String>,
    /// Refuse new data when the disk has less free space
    #[arg(long, default_value_t = 256)]
    pub min_free_mib: u64,
    /// Seconds that a store node may be impaired before its blocks are moved to other nodes
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..1_000_000))]
    pub repair_delay_seconds: u64,
    /// Seconds that one PUT may take. Blocks of an interrupted PUT are reclaimed within three times this
    #[arg(long, default_value_t = 900, value_parser = clap::value_parser!(u32).range(1..1_000_000))]
    pub upload_timeout_seconds: u32,
    /// Rate at which the node reads and verifies its stored data in the background
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..))]
    pub scrub_mib_per_second: u32,
    /// Makes an index node answer reads without confirming that it still leads, which the linearizability tests must
    /// detect. It cannot be set from the command line.
    #[arg(skip)]
    pub inject_stale_reads: bool,
}

/// What both roles need to start.
pub struct NodeContext {
    pub args: NodeArgs,
    pub identity: Identity,
    pub topology: Arc<Topology>,
    pub profile: Profile,
    pub directory: Arc<DataDirectory>,
    pub descriptor_limit: u64,
}

/// Runs an index node until it fails. Killing the process is the normal way to stop it.
pub async fn run_index_node(args: NodeArgs) -> anyhow::Result<()> {
    let (context, listener) = prepare_node(Role::Index, args).await?;
    crate::index::serve_index(context, listener).await
}

/// Runs a store node until it fails. Killing the process is the normal way to stop it.
pub async fn run_store_node(args: NodeArgs) -> anyhow::Result<()> {
    let (context, listener) = prepare_node(Role::Store, args).await?;
    crate::gateway::serve_store(context, listener).await
}

async fn prepare_node(role: Role, args: NodeArgs) -> anyhow::Result<(NodeContext, TcpListener)> {
    let common = &args.common;
    let topology = Topology::new(&args.index_peers, &args.store_peers, &ClusterSecret::read_file(&common.secret_file)?);
    topology.validate()?;
    let profile = Profile::load(&common.profile)?;
    let bind_address = common.find_listen_address(topology.get_addresses(role))?;
    let identity = topology.get_identity(role, common.node_index);
    let directory = DataDirectory::open(&common.data_directory, identity, args.min_free_mib.saturating_mul(1 << 20))
        .with_context(|| format!("cannot use data directory `{}`", common.data_directory.display()))?;
    let (_, descriptor_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, descriptor_limit, descriptor_limit)?;
    let listener = bind_listener(bind_address).with_context(|| format!("cannot listen on {bind_address}"))?;
    enlarge_receive_window(&listener)?;
    if common.keep_paths_active {
        let socket = UdpSocket::bind(bind_address).await.with_context(|| format!("cannot bind UDP {bind_address}"))?;
        tokio::spawn(refresh_paths(socket, topology.clone(), common.node_index));
    }
    Ok((NodeContext { args, identity, topology, profile, directory: Arc::new(directory), descriptor_limit }, listener))
}

/// Sends an empty datagram to every peer in turn. The socket is never read: it is bound so that
/// the peers' datagrams cause no ICMP replies, and the kernel drops them when its buffer is full.
async fn refresh_paths(socket: UdpSocket, topology: Arc<Topology>, node_index: NodeIndex) {
    let addresses = [topology.get_addresses(Role::Store), topology.get_addresses(Role::Index)].concat();
    let mut resolved_addresses = vec![None; addresses.len()];
    let mut cycle = PeerCycle::new(addresses.len(), node_index);
    loop {
        let peer_index = cycle.wait_for_next_peer().await;
        let resolved_address = &mut resolved_addresses[peer_index];
        if resolved_address.is_none() {
            let candidates = tokio::net::lookup_host(&addresses[peer_index]).await;
            *resolved_address = candidates.ok().and_then(|mut candidates| candidates.next());
        }
        if let Some(address) = *resolved_address {
            let _ = socket.send_to(&[], address).await;
        }
    }
}
