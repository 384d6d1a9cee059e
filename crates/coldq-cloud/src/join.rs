//! `coldq cloud join`: one machine's part of a cluster that is given as a host list.

use std::collections::HashSet;
use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use coldq_profile::Profile;

use crate::directory::CloudDirectory;
use crate::layout::{CloudOptions, Layout};
use crate::running_cloud::RunningCloud;

#[derive(Debug, clap::Args)]
pub(crate) struct JoinArgs {
    /// The machines that run a store node and a launcher node, in the same order on every machine.
    #[arg(long, value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    /// The machines that run an index node. They need not be in --hosts [default: the first three of --hosts].
    #[arg(long, value_delimiter = ',')]
    index_hosts: Vec<String>,
    /// Further machines that run a store node and a launcher node, but no workers. A client on one of them does not
    /// share its endpoints with workers.
    #[arg(long, value_delimiter = ',')]
    gateway_hosts: Vec<String>,
    /// This machine, as the lists name it. Without it, the machine is a client and only gets the public endpoints.
    #[arg(long)]
    host: Option<String>,
    /// File with the cluster secret: the same text of at least 16 bytes on every machine.
    #[arg(long)]
    secret_file: PathBuf,
    /// The first of five ports: index node, store node, launcher node, S3 endpoint, Lambda endpoint.
    #[arg(long, default_value_t = 9400, value_parser = clap::value_parser!(u16).range(1..=65531))]
    base_port: u16,
    /// The address to listen on [default: that of --host, or loopback for a client].
    #[arg(long)]
    bind_address: Option<IpAddr>,
    /// Connect to all peers in advance, and send each a packet regularly. It avoids the delay of seconds that some
    /// large overlay networks add to the first packet on an idle path. It is off because it costs CPU on an idle cluster.
    // Turn it on for overlay networks of more than 256 machines. See journal/store-data-path.md.
    #[arg(long)]
    keep_paths_active: bool,
    #[command(flatten)]
    options: CloudOptions,
}

pub(crate) async fn join_cluster(args: &JoinArgs) -> anyhow::Result<RunningCloud> {
    Profile::load(&args.options.profile)?;
    let mut hosts = normalize_hosts(&args.hosts, "--hosts")?;
    ensure!(!hosts.is_empty(), "--hosts is empty");
    let mut index_hosts = normalize_hosts(&args.index_hosts, "--index-hosts")?;
    if index_hosts.is_empty() {
        index_hosts = hosts.iter().copied().take(3).collect();
    }
    let gateway_hosts = normalize_hosts(&args.gateway_hosts, "--gateway-hosts")?;
    for host in &gateway_hosts {
        ensure!(!hosts.contains(host), "`{host}` is in both --hosts and --gateway-hosts");
    }
    hosts.extend(&gateway_hosts);
    let own_host = args.host.as_deref().map(str::trim);
    let find_own_position = |hosts: &[&str]| hosts.iter().position(|&host| Some(host) == own_host);
    let (index_position, worker_position) = (find_own_position(&index_hosts), find_own_position(&hosts));
    if let Some(host) = own_host {
        ensure!(
            index_position.or(worker_position).is_some(),
            "--host {host} is not in --hosts, --index-hosts or --gateway-hosts"
        );
    }
    let bind_address = match args.bind_address {
        Some(address) => address,
        None => resolve_host(own_host.unwrap_or("127.0.0.1")).await?,
    };
    let format_peers = |hosts: &[&str], port_offset| {
        hosts.iter().map(|host| format!("{host}:{}", args.base_port + port_offset)).collect()
    };
    let layout = Layout {
        index_peers: format_peers(&index_hosts, 0),
        store_peers: format_peers(&hosts, 1),
        launcher_peers: format_peers(&hosts, 2),
        local_index_nodes: index_position.into_iter().collect(),
        local_worker_nodes: worker_position.into_iter().collect(),
        gateway_count: gateway_hosts.len(),
        preferred_node_index: worker_position.unwrap_or_else(|| rand::random_range(0..hosts.len())),
        bind_address,
        s3_port: args.base_port + 3,
        lambda_port: args.base_port + 4,
        secret_file: args.secret_file.clone(),
        external_store_endpoint: None,
        keep_paths_active: args.keep_paths_active,
    };
    RunningCloud::start(CloudDirectory::open(&args.options.directory)?, &layout, &args.options).await
}

/// Drops white space and empty entries, such as the one after a trailing comma.
fn normalize_hosts<'a>(hosts: &'a [String], option_name: &str) -> anyhow::Result<Vec<&'a str>> {
    let hosts: Vec<_> = hosts.iter().map(|host| host.trim()).filter(|host| !host.is_empty()).collect();
    let mut seen_hosts = HashSet::new();
    for host in &hosts {
        ensure!(!host.contains(':'), "{option_name} entry `{host}` must be a name or an IPv4 address, without a port");
        ensure!(seen_hosts.insert(host), "{option_name} lists `{host}` twice");
    }
    Ok(hosts)
}

async fn resolve_host(host: &str) -> anyhow::Result<IpAddr> {
    let addresses =
        tokio::net::lookup_host((host, 0)).await.with_context(|| format!("cannot resolve --host {host}"))?;
    addresses.map(|address| address.ip()).min().with_context(|| format!("--host {host} has no address"))
}
