//! `coldq cloud up`: a whole cluster on this machine's loopback address.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Context, ensure};
use coldq_profile::{ClusterSecret, Profile};
use serde::{Deserialize, Serialize};

use crate::directory::CloudDirectory;
use crate::layout::{CloudOptions, Layout};
use crate::running_cloud::RunningCloud;

const SETTINGS_FILE: &str = "cloud.json";
const SETTINGS_VERSION: u32 = 1;
const DEFAULT_CLUSTER_SIZE: u16 = 3;
/// Below the ephemeral range, so that no outgoing connection takes the port of a node that is down.
const PORT_RANGE: Range<u16> = 10_000..32_000;

#[derive(Debug, Clone, clap::Args)]
pub struct UpArgs {
    /// Number of store nodes and of launcher nodes [default: that of the previous run, or 3].
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub nodes: Option<u16>,
    /// Start no store, and use this S3 endpoint. It must accept the key in loader.env and have the buckets.
    #[arg(long, value_name = "URL")]
    pub external_store: Option<String>,
    #[command(flatten)]
    pub options: CloudOptions,
}

/// What stays equal across restarts.
#[derive(Serialize, Deserialize)]
struct Settings {
    version: u32,
    s3_port: u16,
    lambda_port: u16,
    index_ports: Vec<u16>,
    store_ports: Vec<u16>,
    launcher_ports: Vec<u16>,
}

/// Starts the nodes as `cloud node` commands of the current executable, and returns once they are ready.
pub async fn start_local_cloud(args: &UpArgs) -> anyhow::Result<RunningCloud> {
    Profile::load(&args.options.profile)?;
    let directory = CloudDirectory::open(&args.options.directory)?;
    let (settings, port_reservations) = read_or_create_settings(&directory, args.nodes)?;
    let secret_file = directory.path.join("cluster-secret");
    ClusterSecret::read_or_create_file(&secret_file)?;
    let format_peers = |ports: &[u16]| ports.iter().map(|port| format!("{}:{port}", Ipv4Addr::LOCALHOST)).collect();
    let index_node_count = if args.external_store.is_some() { 0 } else { settings.index_ports.len() };
    let layout = Layout {
        index_peers: format_peers(&settings.index_ports),
        store_peers: format_peers(&settings.store_ports),
        launcher_peers: format_peers(&settings.launcher_ports),
        local_index_nodes: (0..index_node_count).collect(),
        local_worker_nodes: (0..settings.launcher_ports.len()).collect(),
        gateway_count: 0,
        preferred_node_index: 0,
        bind_address: Ipv4Addr::LOCALHOST.into(),
        s3_port: settings.s3_port,
        lambda_port: settings.lambda_port,
        secret_file,
        external_store_endpoint: args.external_store.clone(),
        keep_paths_active: false,
    };
    let mut cloud = RunningCloud::start(directory, &layout, &args.options).await?;
    cloud.port_reservations = port_reservations;
    Ok(cloud)
}

fn read_or_create_settings(
    directory: &CloudDirectory,
    node_count: Option<u16>,
) -> anyhow::Result<(Settings, Vec<UdpSocket>)> {
    let path = directory.path.join(SETTINGS_FILE);
    if !path.exists() {
        let (settings, port_reservations) = choose_ports(node_count.unwrap_or(DEFAULT_CLUSTER_SIZE).into())?;
        directory.write_file(SETTINGS_FILE, &serde_json::to_string_pretty(&settings)?)?;
        return Ok((settings, port_reservations));
    }
    let read_settings = || {
        let document: serde_json::Value = serde_json::from_slice(&std::fs::read(&path)?)?;
        let version = &document["version"];
        ensure!(*version == SETTINGS_VERSION, "format version is {version}, expected {SETTINGS_VERSION}");
        Ok(serde_json::from_value::<Settings>(document)?)
    };
    let settings = read_settings().with_context(|| format!("cannot read `{}`", path.display()))?;
    let stored_count = settings.store_ports.len();
    ensure!(
        node_count.is_none_or(|node_count| usize::from(node_count) == stored_count),
        "`{}` holds the data of {stored_count} nodes: pass --nodes {stored_count}, or another --directory",
        directory.path.display()
    );
    let ports = [settings.index_ports.as_slice(), &settings.store_ports, &settings.launcher_ports].concat();
    Ok((settings, ports.into_iter().filter_map(reserve_port).collect()))
}

/// Keeps other clouds from choosing a TCP port while its node is not listening, by holding the UDP port of that number.
fn reserve_port(port: u16) -> Option<UdpSocket> {
    UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok()
}

fn choose_ports(node_count: usize) -> anyhow::Result<(Settings, Vec<UdpSocket>)> {
    let first_port = rand::random_range(PORT_RANGE);
    let mut reservations = Vec::new();
    let mut free_ports = (first_port..PORT_RANGE.end).chain(PORT_RANGE.start..first_port).filter_map(|port| {
        let reservation = reserve_port(port)?;
        TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
        reservations.push(reservation);
        Some(port)
    });
    let mut take_ports = |count| {
        let ports = (0..count).map(|_| free_ports.next()).collect::<Option<Vec<_>>>();
        ports.with_context(|| format!("too few free loopback ports in {PORT_RANGE:?}"))
    };
    let settings = Settings {
        version: SETTINGS_VERSION,
        s3_port: take_ports(1)?[0],
        lambda_port: take_ports(1)?[0],
        index_ports: take_ports(if node_count == 1 { 1 } else { 3 })?,
        store_ports: take_ports(node_count)?,
        launcher_ports: take_ports(node_count)?,
    };
    Ok((settings, reservations))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn clouds_that_have_not_started_yet_get_disjoint_ports() {
        // Without reservations, 40 random runs of 21 ports out of 22,000 would overlap in three of four trials.
        let clouds: Vec<_> = (0..40).map(|_| choose_ports(8).unwrap()).collect();
        let list_ports = |settings: &Settings| {
            let endpoint_ports = [settings.s3_port, settings.lambda_port];
            [&endpoint_ports[..], &settings.index_ports, &settings.store_ports, &settings.launcher_ports].concat()
        };
        let distinct_ports: HashSet<_> = clouds.iter().flat_map(|(settings, _)| list_ports(settings)).collect();
        assert_eq!(distinct_ports.len(), 40 * 21);
    }
}
