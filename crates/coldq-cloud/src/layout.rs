//! Which nodes form a cluster, which of them run on this machine, and their command lines.

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::Context;
use coldq_profile::format_local_endpoint;
use serde::Serialize;

/// The location of the catalog and the results.
pub(crate) const COLDQ_URL: &str = "s3://coldq/";

/// The nodes that an endpoint, or a launcher node's workers, can fail over between.
pub(crate) const MAX_BACKEND_COUNT: usize = 8;

/// The options that `up` and `join` share.
#[derive(Debug, Clone, clap::Args)]
pub struct CloudOptions {
    /// Holds the nodes' data and logs, and receives nodes.json, env and loader.env.
    #[arg(long)]
    pub directory: PathBuf,
    /// standard, fault-free, zero-latency, chaos, throttled, reused, single-partition, aws-default, or the path of a profile file.
    #[arg(long, default_value = "standard")]
    pub profile: String,
    /// Seed of the injected latencies and faults.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Path and arguments of the executable that every invocation runs [default: coldq worker].
    #[arg(last = true)]
    pub worker_command: Vec<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Role {
    Index,
    Store,
    Launcher,
}

impl Role {
    fn get_name(self) -> &'static str {
        match self {
            Self::Index => "index",
            Self::Store => "store",
            Self::Launcher => "launcher",
        }
    }
}

/// A node of this machine. With its `pid`, it is an entry of `nodes.json`.
#[derive(Debug, Clone, Serialize)]
pub(crate) struct NodeDescription {
    pub role: Role,
    pub endpoint: String,
    pub data_directory: PathBuf,
    pub log_file: PathBuf,
    pub command: Vec<String>,
}

pub(crate) struct Layout {
    /// `HOST:PORT` lists. Store node `i` and launcher node `i` share a machine.
    pub index_peers: Vec<String>,
    pub store_peers: Vec<String>,
    pub launcher_peers: Vec<String>,
    /// Positions in `index_peers` of this machine's index nodes.
    pub local_index_nodes: Vec<usize>,
    /// Positions in `launcher_peers` of this machine's store and launcher nodes.
    pub local_worker_nodes: Vec<usize>,
    /// The number of launcher nodes, at the end of the list, that run no workers.
    pub gateway_count: usize,
    /// Where this machine's public endpoints start their search for a live node.
    pub preferred_node_index: usize,
    pub bind_address: IpAddr,
    pub s3_port: u16,
    pub lambda_port: u16,
    pub secret_file: PathBuf,
    /// Replaces the index and store nodes.
    pub external_store_endpoint: Option<String>,
    pub keep_paths_active: bool,
}

impl Layout {
    /// `directory` must be absolute: the commands work from any working directory.
    pub fn describe_local_nodes(
        &self,
        options: &CloudOptions,
        directory: &Path,
    ) -> anyhow::Result<Vec<NodeDescription>> {
        let mut nodes: Vec<_> = self.local_index_nodes.iter().map(|&node_index| (Role::Index, node_index)).collect();
        for &node_index in &self.local_worker_nodes {
            nodes.extend(self.external_store_endpoint.is_none().then_some((Role::Store, node_index)));
            nodes.push((Role::Launcher, node_index));
        }
        nodes.into_iter().map(|(role, node_index)| self.describe_node(role, node_index, options, directory)).collect()
    }

    fn describe_node(
        &self,
        role: Role,
        node_index: usize,
        options: &CloudOptions,
        directory: &Path,
    ) -> anyhow::Result<NodeDescription> {
        let name = format!("{}-{node_index}", role.get_name());
        let data_directory = directory.join(&name);
        let executable = format_path(&std::env::current_exe()?)?;
        let profile = match coldq_profile::get_builtin_profile_text(&options.profile) {
            Some(_) => options.profile.clone(),
            None => format_path(Path::new(&options.profile))?,
        };
        let mut flags = vec![
            ("--node-index", node_index.to_string()),
            ("--data-directory", format_path(&data_directory)?),
            ("--secret-file", format_path(&self.secret_file)?),
            ("--profile", profile),
            ("--seed", options.seed.to_string()),
            ("--bind-address", self.bind_address.to_string()),
        ];
        if self.external_store_endpoint.is_none() {
            flags
                .extend([("--index-peers", self.index_peers.join(",")), ("--store-peers", self.store_peers.join(","))]);
        }
        let mut trailing_arguments = Vec::from_iter(self.keep_paths_active.then(|| "--keep-paths-active".to_owned()));
        if role == Role::Launcher {
            let store_endpoints = match &self.external_store_endpoint {
                Some(endpoint) => endpoint.clone(),
                None => self.list_store_endpoints(node_index)?.join(","),
            };
            flags.extend([
                ("--launcher-peers", self.launcher_peers.join(",")),
                ("--gateway-count", self.gateway_count.to_string()),
                ("--store-endpoints", store_endpoints),
                ("--coldq-url", COLDQ_URL.to_owned()),
            ]);
            trailing_arguments.extend(self.external_store_endpoint.as_ref().map(|_| "--share-loader-key".to_owned()));
            trailing_arguments.push("--".to_owned());
            match options.worker_command.split_first() {
                Some((worker_executable, arguments)) => {
                    trailing_arguments.push(format_path(Path::new(worker_executable))?);
                    trailing_arguments.extend_from_slice(arguments);
                }
                None => trailing_arguments.extend([executable.clone(), "worker".to_owned()]),
            }
        }
        let mut command = vec![executable, "cloud".to_owned(), "node".to_owned(), role.get_name().to_owned()];
        command.extend(flags.into_iter().flat_map(|(name, value)| [name.to_owned(), value]));
        command.extend(trailing_arguments);
        let peers = match role {
            Role::Index => &self.index_peers,
            Role::Store => &self.store_peers,
            Role::Launcher => &self.launcher_peers,
        };
        let (endpoint, log_file) =
            (format!("http://{}", peers[node_index]), directory.join(format!("logs/{name}.log")));
        Ok(NodeDescription { role, endpoint, data_directory, log_file, command })
    }

    /// Returns the endpoint of store node `node_index`, which is on this machine, and then its successors.
    fn list_store_endpoints(&self, node_index: usize) -> anyhow::Result<Vec<String>> {
        let other_peers = self.store_peers[node_index + 1..].iter().chain(&self.store_peers[..node_index]);
        let mut endpoints = vec![self.get_local_endpoint(&self.store_peers[node_index])?];
        endpoints.extend(other_peers.take(MAX_BACKEND_COUNT - 1).map(|peer| format!("http://{peer}")));
        Ok(endpoints)
    }

    fn get_local_endpoint(&self, peer: &str) -> anyhow::Result<String> {
        let (_, port) = peer.rsplit_once(':').with_context(|| format!("peer `{peer}` has no port"))?;
        Ok(format_local_endpoint(SocketAddr::new(self.bind_address, port.parse()?)))
    }
}

/// Returns the absolute form of `path`, for `nodes.json`.
pub(crate) fn format_path(path: &Path) -> anyhow::Result<String> {
    let text = std::path::absolute(path)?.to_str().map(str::to_owned);
    text.with_context(|| format!("path `{}` is not valid UTF-8", path.display()))
}
