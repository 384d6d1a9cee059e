//! Starts this machine's nodes and public endpoints, waits until the cluster works, and writes the ready files.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::{SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use coldq_aws::{CloudConfig, ObjectLocation, ObjectStore, S3Client};
use coldq_profile::{AccessKey, ClusterSecret, NodeState, REGION, bind_listener, format_local_endpoint, probe_node};
use coldq_protocol::Deployment;
use coldq_store::{Redundancy, StoreAdmin};
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::directory::{CloudDirectory, ENVIRONMENT_FILE, LOADER_ENVIRONMENT_FILE, NODES_FILE};
use crate::failover::FailoverProxy;
use crate::layout::{COLDQ_URL, CloudOptions, Layout, MAX_BACKEND_COUNT, NodeDescription, Role};
use crate::processes::NodeProcesses;

/// A closed S3 connection costs a retry, but a closed Lambda connection loses the outcome of a running worker.
const LAMBDA_CLOSE_DELAY: Duration = Duration::from_secs(2);
/// Covers the start of the other machines of a large cluster.
const READY_TIMEOUT: Duration = Duration::from_secs(600);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// The variables of an `env` file.
#[derive(Clone)]
pub struct Environment(pub BTreeMap<&'static str, String>);

impl Environment {
    pub fn build_config(&self) -> anyhow::Result<CloudConfig> {
        Ok(CloudConfig::from_variables(&|name| self.0.get(name).cloned())?)
    }

    pub(crate) fn with_key(&self, secret: &ClusterSecret, key: AccessKey) -> Self {
        let (mut variables, credentials) = (self.0.clone(), secret.derive_credentials(key));
        variables.insert("AWS_ACCESS_KEY_ID", credentials.access_key_id);
        variables.insert("AWS_SECRET_ACCESS_KEY", credentials.secret_access_key);
        Self(variables)
    }

    fn format_file(&self) -> String {
        self.0.iter().map(|(name, value)| format!("{name}={value}\n")).collect()
    }
}

#[derive(Serialize)]
struct NodeEntry<'a> {
    pid: u32,
    #[serde(flatten)]
    description: &'a NodeDescription,
}

/// Everything stops when this value is dropped or this process dies. The endpoints run on the caller's runtime.
pub struct RunningCloud {
    pub client_environment: Environment,
    /// Has a key without bandwidth and invoke limits.
    pub loader_environment: Environment,
    pub(crate) nodes: Vec<NodeDescription>,
    pub(crate) secret: ClusterSecret,
    pub(crate) processes: NodeProcesses,
    /// Held only to keep other local clouds off this cloud's ports.
    pub(crate) port_reservations: Vec<UdpSocket>,
    proxies: JoinSet<Infallible>,
    directory: CloudDirectory,
}

impl RunningCloud {
    pub(crate) async fn start(
        directory: CloudDirectory,
        layout: &Layout,
        options: &CloudOptions,
    ) -> anyhow::Result<Self> {
        directory.remove_ready_files()?;
        let secret = ClusterSecret::read_file(&layout.secret_file)?;
        let mut proxies = JoinSet::new();
        let s3_endpoint = match &layout.external_store_endpoint {
            Some(endpoint) => endpoint.clone(),
            None => start_proxy(&mut proxies, layout, Role::Store)?,
        };
        let lambda_endpoint = start_proxy(&mut proxies, layout, Role::Launcher)?;
        let environment = Environment(BTreeMap::from([
            ("AWS_REGION", REGION.to_owned()),
            ("AWS_ENDPOINT_URL_S3", s3_endpoint),
            ("AWS_ENDPOINT_URL_LAMBDA", lambda_endpoint),
            ("COLDQ_URL", COLDQ_URL.to_owned()),
        ]));
        let loader_environment = environment.with_key(&secret, AccessKey::LOADER);
        let client_key = if layout.external_store_endpoint.is_some() { AccessKey::LOADER } else { AccessKey::CLIENT };
        let client_environment = environment.with_key(&secret, client_key);
        let loader_config = loader_environment.build_config()?;

        let nodes = layout.describe_local_nodes(options, &directory.path)?;
        let mut processes = NodeProcesses::spawn_nodes(&nodes)?;
        tokio::select! {
            result = wait_until_ready(layout, &nodes, &secret, &loader_config) => result?,
            description = processes.wait_for_exit() => bail!("{description}"),
        }
        let entries: Vec<_> =
            processes.pids.iter().zip(&nodes).map(|(&pid, description)| NodeEntry { pid, description }).collect();
        directory.write_file(NODES_FILE, &serde_json::to_string_pretty(&entries)?)?;
        directory.write_file(LOADER_ENVIRONMENT_FILE, &loader_environment.format_file())?;
        directory.write_file(ENVIRONMENT_FILE, &client_environment.format_file())?;
        Ok(Self {
            client_environment,
            loader_environment,
            nodes,
            secret,
            processes,
            port_reservations: Vec::new(),
            proxies,
            directory,
        })
    }

    pub fn get_environment_path(&self) -> PathBuf {
        self.directory.path.join(ENVIRONMENT_FILE)
    }

    /// Returns when the nodes have exited. Their data stays in the directory.
    pub async fn stop_cloud(mut self) -> anyhow::Result<()> {
        self.proxies.shutdown().await;
        self.processes.kill_nodes().await;
        self.directory.remove_ready_files()
    }
}

/// Returns the URL of this machine's public endpoint for the store nodes or the launcher nodes.
fn start_proxy(proxies: &mut JoinSet<Infallible>, layout: &Layout, role: Role) -> anyhow::Result<String> {
    let (port, peers, close_delay) = match role {
        Role::Launcher => (layout.lambda_port, &layout.launcher_peers, LAMBDA_CLOSE_DELAY),
        Role::Store | Role::Index => (layout.s3_port, &layout.store_peers, Duration::ZERO),
    };
    let address = SocketAddr::new(layout.bind_address, port);
    let listener = bind_listener(address).with_context(|| format!("cannot listen on {address}"))?;
    let backend_count = peers.len().min(MAX_BACKEND_COUNT);
    let backends = peers.iter().cycle().skip(layout.preferred_node_index).take(backend_count).cloned().collect();
    let proxy = FailoverProxy::new(backends, layout.local_worker_nodes.len().min(backend_count), close_delay);
    proxies.spawn(proxy.serve_endpoint(listener, address));
    Ok(format_local_endpoint(address))
}

async fn wait_until_ready(
    layout: &Layout,
    nodes: &[NodeDescription],
    secret: &ClusterSecret,
    loader_config: &CloudConfig,
) -> anyhow::Result<()> {
    wait_for_state(nodes, NodeState::Unavailable).await?;
    if layout.external_store_endpoint.is_some() {
        return Ok(());
    }
    let admin = StoreAdmin::new(&layout.index_peers, &layout.store_peers, secret);
    if layout.local_worker_nodes.len() == layout.store_peers.len() {
        retry_until_success(async || admin.wait_until_ready(PROGRESS_INTERVAL).await).await?;
        wait_for_state(nodes, NodeState::Ready).await?;
    }
    // The first machine creates the last bucket after the others, so every machine needs to check only that one.
    let buckets = list_bucket_names()?;
    let last_index = buckets.len() - 1;
    if layout.local_worker_nodes.contains(&0) {
        for (buckets, redundancy) in [
            (&buckets[..1], Redundancy::default()),
            (&buckets[1..last_index], Redundancy::TwoCopies),
            (&buckets[last_index..], Redundancy::TwoCopies),
        ] {
            retry_until_success(async || admin.create_buckets(buckets, redundancy).await).await?;
        }
    }
    let (s3_client, last_bucket) = (S3Client::new(loader_config), ObjectLocation::new(&buckets[last_index], ""));
    retry_until_success(async || Ok(s3_client.list_page(&last_bucket, None, 1).await.map(drop)?)).await
}

async fn wait_for_state(nodes: &[NodeDescription], min_state: NodeState) -> anyhow::Result<()> {
    for node in nodes.iter().filter(|node| node.role != Role::Index) {
        retry_until_success(async || {
            let state = probe_node(node.endpoint.trim_start_matches("http://")).await.state;
            (state >= min_state).then_some(()).with_context(|| format!("{} is in the state {state:?}", node.endpoint))
        })
        .await?;
    }
    Ok(())
}

/// Returns the bucket of the catalog and the results, and then the scratch buckets.
pub(crate) fn list_bucket_names() -> anyhow::Result<Vec<String>> {
    let deployment = Deployment::new(COLDQ_URL.parse().map_err(anyhow::Error::msg)?);
    let scratch_buckets =
        (0..deployment.scratch_bucket_count).map(|index| deployment.locate_scratch_prefix(index).bucket);
    Ok(std::iter::once(deployment.root.bucket.clone()).chain(scratch_buckets).collect())
}

async fn retry_until_success(check: impl AsyncFn() -> anyhow::Result<()>) -> anyhow::Result<()> {
    let start_time = Instant::now();
    let mut next_progress_time = start_time + PROGRESS_INTERVAL;
    while let Err(error) = check().await {
        if start_time.elapsed() > READY_TIMEOUT {
            return Err(error.context(format!("the cloud is not ready after {READY_TIMEOUT:?}")));
        }
        if Instant::now() > next_progress_time {
            next_progress_time += PROGRESS_INTERVAL;
            tracing::warn!("waiting for the cloud: {error:#}");
        }
        tokio::time::sleep((start_time.elapsed() / 8).clamp(Duration::from_millis(10), Duration::from_secs(1))).await;
    }
    Ok(())
}
