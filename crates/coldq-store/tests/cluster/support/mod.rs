//! Starts clusters of node processes and injects faults into them.

pub mod network;
pub mod samples;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use aws_credential_types::Credentials;
use aws_sigv4::http_request::{PayloadChecksumKind, SignableBody, SignableRequest, SigningSettings, sign};
use aws_sigv4::sign::v4::SigningParams;
use bytes::Bytes;
use coldq_aws::{CloudConfig, CloudError, GetOptions, ObjectLocation, ObjectStore, PutMode, S3Client};
use coldq_profile::{AccessKey, ClusterSecret, Impairment, KeyClass, REGION, probe_node};
use coldq_store::{Redundancy, StoreAdmin};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tokio::net::TcpSocket;
use tokio::time::{Instant, sleep};

use self::network::Network;

pub const BUCKET: &str = "test";
/// Long, because the tests assert no speed and may share a small machine.
pub const TIMEOUT: Duration = Duration::from_secs(120);
const SECRET: &str = "the secret of the test cluster";
pub const LOADER_KEY: AccessKey = AccessKey { class: KeyClass::Loader, number: 0 };

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Node {
    Index(usize),
    Store(usize),
}

pub struct ClusterOptions {
    pub index_count: usize,
    pub store_count: usize,
    pub profile: String,
    /// Routes the traffic between nodes through proxies.
    pub supports_partitions: bool,
    pub index_subcommand: &'static str,
    pub arguments: &'static [&'static str],
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            index_count: 3,
            store_count: 3,
            profile: "zero-latency".to_owned(),
            supports_partitions: false,
            index_subcommand: "index",
            arguments: &[],
        }
    }
}

struct NodeProcess {
    /// Bound but not listening, which keeps the port reserved while the node is down.
    _reservation: TcpSocket,
    address: String,
    arguments: Vec<String>,
    child: Option<Child>,
}

pub struct Cluster {
    pub admin: StoreAdmin,
    pub network: Network,
    processes: BTreeMap<Node, NodeProcess>,
    directory: TempDir,
}

impl Cluster {
    /// Starts all nodes and creates [`BUCKET`].
    pub async fn start(options: ClusterOptions) -> Result<Self> {
        Self::start_in_directory(TempDir::new()?, options).await
    }

    pub async fn start_in_directory(directory: TempDir, options: ClusterOptions) -> Result<Self> {
        fs::write(directory.path().join("secret"), SECRET)?;
        let mut processes = BTreeMap::new();
        for node in (0..options.index_count).map(Node::Index).chain((0..options.store_count).map(Node::Store)) {
            let socket = TcpSocket::new_v4()?;
            socket.set_reuseaddr(true)?;
            socket.bind("127.0.0.1:0".parse()?)?;
            let address = socket.local_addr()?.to_string();
            processes.insert(node, NodeProcess { _reservation: socket, address, arguments: Vec::new(), child: None });
        }
        let addresses: Vec<String> = processes.values().map(|process| process.address.clone()).collect();
        let (index_peers, store_peers) = addresses.split_at(options.index_count);
        let admin = StoreAdmin::new(index_peers, store_peers, &ClusterSecret::from_text(SECRET));
        let mut cluster = Self { admin, network: Network::new(), processes, directory };
        for node in cluster.list_nodes() {
            cluster.get_process(node).arguments = cluster.create_arguments(node, &options).await?;
            cluster.start_node(node)?;
        }
        cluster.wait_until_healthy().await?;
        let buckets = [BUCKET.to_owned()];
        retry_request(|| cluster.admin.create_buckets(&buckets, Redundancy::default())).await?;
        Ok(cluster)
    }

    async fn create_arguments(&mut self, node: Node, options: &ClusterOptions) -> Result<Vec<String>> {
        let mut addresses = Vec::new();
        for (&target, process) in &self.processes {
            addresses.push(if options.supports_partitions && target != node {
                self.network.add_link(node, target, &process.address).await?
            } else {
                process.address.clone()
            });
        }
        let (index_peers, store_peers) = addresses.split_at(options.index_count);
        let (subcommand, node_index) = match node {
            Node::Index(node_index) => (options.index_subcommand, node_index),
            Node::Store(node_index) => ("store", node_index),
        };
        let mut arguments = vec![
            subcommand.to_owned(),
            format!("--node-index={node_index}"),
            format!("--index-peers={}", index_peers.join(",")),
            format!("--store-peers={}", store_peers.join(",")),
            format!("--data-directory={}", self.get_data_directory(node).display()),
            format!("--secret-file={}", self.directory.path().join("secret").display()),
            format!("--profile={}", options.profile),
        ];
        arguments.extend(options.arguments.iter().map(|&argument| argument.to_owned()));
        Ok(arguments)
    }

    fn get_process(&mut self, node: Node) -> &mut NodeProcess {
        self.processes.get_mut(&node).expect("the node is in the cluster")
    }

    pub fn list_nodes(&self) -> Vec<Node> {
        self.processes.keys().copied().collect()
    }

    pub fn get_address(&self, node: Node) -> &str {
        &self.processes[&node].address
    }

    pub fn get_data_directory(&self, node: Node) -> PathBuf {
        self.directory.path().join(format!("{node:?}"))
    }

    pub fn read_log(&self, node: Node) -> String {
        fs::read_to_string(self.get_data_directory(node).with_extension("log")).unwrap_or_default()
    }

    pub fn get_process_id(&self, node: Node) -> u32 {
        self.processes[&node].child.as_ref().expect("the node is running").id()
    }

    pub fn create_command(&self, node: Node) -> Command {
        // The node dies with the test's thread, also if the test is killed. `pre_exec` would fork this process, which
        // stalls the proxies of all tests.
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig=KILL", "--", env!("CARGO_BIN_EXE_coldq-store-node")]);
        command.args(&self.processes[&node].arguments);
        command.env("TOKIO_WORKER_THREADS", std::env::var("TOKIO_WORKER_THREADS").as_deref().unwrap_or("2"));
        command
    }

    pub fn start_node(&mut self, node: Node) -> Result<()> {
        self.start_command(node, self.create_command(node))
    }

    pub fn start_command(&mut self, node: Node, mut command: Command) -> Result<()> {
        let log =
            File::options().create(true).append(true).open(self.get_data_directory(node).with_extension("log"))?;
        self.get_process(node).child = Some(command.stderr(log).spawn()?);
        Ok(())
    }

    /// Fails if the node has exited by itself.
    pub fn kill_node(&mut self, node: Node) -> Result<()> {
        let mut child = self.get_process(node).child.take().context("the node is not running")?;
        if let Some(status) = child.try_wait()? {
            bail!("{node:?} exited with {status}");
        }
        child.kill()?;
        Ok(child.wait().map(drop)?)
    }

    /// Kills the node and empties its disk.
    pub fn destroy_node(&mut self, node: Node) -> Result<()> {
        self.kill_node(node)?;
        Ok(fs::remove_dir_all(self.get_data_directory(node))?)
    }

    pub fn signal_node(&self, node: Node, signal: Signal) -> Result<()> {
        Ok(kill(Pid::from_raw(self.get_process_id(node) as i32), signal)?)
    }

    /// Waits until a `SIGSTOP` has stopped all threads of `node`.
    pub fn wait_until_stopped(&self, node: Node) -> Result<()> {
        Ok(waitpid(Pid::from_raw(self.get_process_id(node) as i32), Some(WaitPidFlag::WUNTRACED)).map(drop)?)
    }

    /// Waits until every node answers and every index node votes. The store must tolerate the next fault from then on,
    /// although store nodes may still avoid a peer that has returned.
    pub async fn wait_until_healthy(&self) -> Result<()> {
        self.admin.wait_until_ready(TIMEOUT).await?;
        wait_until("all index nodes vote", async || Ok(self.admin.get_status().await.unready_index_nodes.is_empty()))
            .await
    }

    /// Waits until every store node knows that none is impaired.
    pub async fn wait_until_none_is_avoided(&self) -> Result<()> {
        for node in self.list_nodes().into_iter().filter(|node| matches!(node, Node::Store(_))) {
            wait_until("no store node is impaired", async || {
                let health = probe_node(self.get_address(node)).await;
                Ok(health.state.is_serving() && health.impaired_nodes.is_empty())
            })
            .await?;
        }
        Ok(())
    }

    /// Waits until the status names exactly `nodes` for the injected faults alone, and returns their impairments.
    pub async fn wait_for_impaired_nodes(&self, nodes: &[Node]) -> Result<Vec<Impairment>> {
        let mut impairments = Vec::new();
        wait_until(&format!("the impaired nodes are {nodes:?}"), async || {
            let named_nodes = self.admin.get_status().await.impaired_store_nodes;
            impairments = nodes.iter().filter_map(|&node| named_nodes.get(self.get_address(node)).copied()).collect();
            let has_named_all = impairments.len() == nodes.len() && named_nodes.len() == nodes.len();
            Ok(has_named_all && !self.network.has_stalled_recently())
        })
        .await?;
        Ok(impairments)
    }

    pub fn create_client(&self, store_index: usize) -> S3Client {
        let credentials = ClusterSecret::from_text(SECRET).derive_credentials(LOADER_KEY);
        let get_variable = |name: &str| match name {
            "AWS_ACCESS_KEY_ID" => Some(credentials.access_key_id.clone()),
            "AWS_SECRET_ACCESS_KEY" => Some(credentials.secret_access_key.clone()),
            "AWS_REGION" => Some(REGION.to_owned()),
            "AWS_ENDPOINT_URL" => Some(format!("http://{}", self.get_address(Node::Store(store_index)))),
            _ => None,
        };
        S3Client::new(&CloudConfig::from_variables(&get_variable).expect("all variables are set"))
    }

    /// Returns the signed head of a request, for a test that controls the socket itself.
    pub fn create_request_head(
        &self,
        key: AccessKey,
        method: &str,
        location: &ObjectLocation,
        body_size: usize,
    ) -> Result<String> {
        let keys = ClusterSecret::from_text(SECRET).derive_credentials(key);
        let identity = Credentials::new(keys.access_key_id, keys.secret_access_key, None, None, "test").into();
        let mut settings = SigningSettings::default();
        settings.payload_checksum_kind = PayloadChecksumKind::XAmzSha256;
        let parameters = SigningParams::builder().identity(&identity).region(REGION).name("s3").settings(settings);
        let parameters = parameters.time(std::time::SystemTime::now()).build()?.into();
        let path = format!("/{}/{}", location.bucket, location.key);
        let request = SignableRequest::new(
            method,
            format!("http://store{path}"),
            std::iter::empty(),
            SignableBody::UnsignedPayload,
        )?;
        let signature = sign(request, &parameters)?;
        let headers: String =
            signature.output().headers().map(|(name, value)| format!("{name}: {value}\r\n")).collect();
        Ok(format!("{method} {path} HTTP/1.1\r\nhost: store\r\ncontent-length: {body_size}\r\n{headers}\r\n"))
    }

    pub fn list_block_files(&self, store_index: usize) -> Vec<PathBuf> {
        list_files(&self.get_data_directory(Node::Store(store_index)).join("blocks"))
    }

    pub fn count_block_files(&self, store_indexes: impl IntoIterator<Item = usize>) -> usize {
        store_indexes.into_iter().map(|store_index| self.list_block_files(store_index).len()).sum()
    }
}

impl Drop for Cluster {
    /// Prints the nodes' logs, which the test runner shows if the test failed.
    fn drop(&mut self) {
        for node in self.list_nodes() {
            let _ = self.kill_node(node);
            // A node that resumes after a pause logs every connection that has timed out meanwhile.
            let log = self.read_log(node);
            let lines = log.lines().filter(|line| !line.contains("refused a peer: early eof"));
            lines.take(100).for_each(|line| eprintln!("{node:?}: {line}"));
        }
    }
}

pub fn get_seed_count() -> Result<u64> {
    Ok(std::env::var("COLDQ_TEST_SEED_COUNT").map_or(Ok(1), |count| count.parse())?)
}

pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

pub async fn wait_until(description: &str, mut is_met: impl AsyncFnMut() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + TIMEOUT;
    while !is_met().await? {
        ensure!(Instant::now() < deadline, "timed out after {TIMEOUT:?} waiting until {description}");
        sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}

/// Repeats an idempotent request, which may fail while a group changes its leader.
pub async fn retry_request<T, E, F: Future<Output = Result<T, E>>>(request: impl Fn() -> F) -> Result<T, E> {
    for _ in 0..4 {
        if let Ok(output) = request().await {
            return Ok(output);
        }
    }
    request().await
}

pub fn locate_key(key: impl Into<String>) -> ObjectLocation {
    ObjectLocation::new(BUCKET, key)
}

/// Returns bytes that depend on `size`.
pub fn create_body(size: usize) -> Bytes {
    let mut body = vec![0_u8; size];
    SmallRng::seed_from_u64(size as u64).fill(&mut body[..]);
    body.into()
}

pub async fn write_object(client: &S3Client, location: &ObjectLocation, size: usize) -> Result<String, CloudError> {
    retry_request(|| client.put_object(location, vec![create_body(size)], PutMode::Overwrite)).await
}

/// Fails unless the first attempt returns what [`write_object`] wrote.
pub async fn verify_object(client: &S3Client, location: &ObjectLocation, size: usize) -> Result<()> {
    let body = client.get_object(location, GetOptions::default()).await?.body;
    ensure!(body == create_body(size), "{location} has {} bytes that differ from the {size} written", body.len());
    Ok(())
}
