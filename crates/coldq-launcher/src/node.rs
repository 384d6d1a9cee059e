//! One launcher node: its arguments, its listener and the routing of peer calls.

use std::sync::Arc;

use anyhow::{Context, ensure};
use coldq_profile::{
    ClusterSecret, CommonNodeArgs, NodeState, Profile, accept_connection, bind_listener, format_local_endpoint,
};
use futures::future::BoxFuture;
use tokio::net::TcpStream;

use crate::front::{Dispatcher, EventQueue, InvokeApi};
use crate::health::HealthMonitor;
use crate::http_server::serve_http;
use crate::peer::{
    PEER_PREAMBLE, Peer, PeerRequest, Refusal, ReplyFuture, encode_reply, keep_connections_open, serve_peer,
};
use crate::placement::{LoadTracker, Scheduler, Shard};
use crate::status::Recorder;
use crate::worker::Executor;

#[derive(Debug, Clone, clap::Args)]
pub struct LauncherArgs {
    #[command(flatten)]
    pub common: CommonNodeArgs,
    /// HOST:PORT of every launcher node, in the same order on all of them.
    #[arg(long, value_delimiter = ',', required = true)]
    pub launcher_peers: Vec<String>,
    /// The number of nodes at the end of --launcher-peers that accept calls but run no workers.
    #[arg(long, default_value_t = 0)]
    pub gateway_count: usize,
    /// S3 endpoints, starting with the store node on this machine. A worker gets the first one that works.
    #[arg(long, value_delimiter = ',', required = true)]
    pub store_endpoints: Vec<String>,
    /// Give every worker the loader's key instead of its own, for a store that knows only that key.
    #[arg(long)]
    pub share_loader_key: bool,
    /// The value of COLDQ_URL that workers get.
    #[arg(long)]
    pub coldq_url: String,
    /// Path and arguments of the executable that every invocation runs.
    #[arg(last = true, required = true)]
    pub worker_command: Vec<String>,
}

/// Supplies the store's part of the status document, so that clients can read it without the cluster secret.
pub type StoreStatusSource = Box<dyn Fn() -> BoxFuture<'static, serde_json::Value> + Send + Sync>;

/// What the parts of a node share.
pub(crate) struct NodeContext {
    pub node_index: usize,
    /// The nodes from this index on run no workers.
    pub worker_node_count: usize,
    /// Distinguishes this process from earlier ones with the same index.
    pub incarnation: u64,
    pub profile: Profile,
    pub secret: ClusterSecret,
    pub peers: Arc<[Arc<Peer>]>,
    pub health: Arc<HealthMonitor>,
    pub recorder: Recorder,
}

struct Node {
    context: Arc<NodeContext>,
    invoke_api: InvokeApi,
    events: Arc<EventQueue>,
    scheduler: Arc<Scheduler>,
    load: Arc<LoadTracker>,
    executor: Arc<Executor>,
}

/// Runs a launcher node. It returns only if it cannot start, and may be killed at any time.
pub async fn run_launcher_node(args: LauncherArgs, get_store_status: StoreStatusSource) -> anyhow::Result<()> {
    let common = &args.common;
    let worker_node_count = args.launcher_peers.len().saturating_sub(args.gateway_count);
    ensure!(worker_node_count > 0, "--gateway-count is {}, which leaves no node for workers", args.gateway_count);
    let bind_address = common.find_listen_address(&args.launcher_peers)?;
    let listener = bind_listener(bind_address).with_context(|| format!("cannot listen on {bind_address}"))?;

    let secret = ClusterSecret::read_file(&common.secret_file)?;
    let peers: Arc<[_]> =
        args.launcher_peers.iter().map(|address| Peer::new(address.clone(), secret.clone())).collect();
    let context = Arc::new(NodeContext {
        node_index: common.node_index.into(),
        worker_node_count,
        incarnation: rand::random(),
        profile: Profile::load(&common.profile)?,
        health: HealthMonitor::start(common.node_index, peers.clone(), &args.store_endpoints),
        peers,
        secret,
        recorder: Recorder::default(),
    });
    if common.keep_paths_active {
        tokio::spawn(keep_connections_open(context.peers.clone(), common.node_index));
    }
    let executor = Executor::start(context.clone(), &args, format_local_endpoint(bind_address))?;
    let dispatcher = Dispatcher::new(context.clone());
    let events = EventQueue::open(context.clone(), dispatcher.clone(), &common.data_directory.join("events"))?;
    let hosts = Vec::from_iter(args.launcher_peers.iter().map(|address| address.rsplit_once(':').unzip().0));
    let is_machine_shared =
        bind_address.ip().is_loopback() || hosts.iter().filter(|&&host| host == hosts[context.node_index]).count() > 1;
    let shard = Shard::from_node_index(context.node_index, worker_node_count);
    let node = Arc::new(Node {
        invoke_api: InvokeApi::new(context.clone(), dispatcher, events.clone(), common.seed, get_store_status),
        events,
        scheduler: Scheduler::new(shard, &context.profile.launcher, context.peers.clone()),
        load: LoadTracker::new(context.incarnation, context.health.clone(), is_machine_shared)?,
        executor,
        context,
    });
    loop {
        tokio::spawn(node.clone().serve_connection(accept_connection(&listener).await));
    }
}

impl Node {
    async fn serve_connection(self: Arc<Self>, stream: TcpStream) {
        let mut first_byte = [0];
        match stream.peek(&mut first_byte).await {
            Ok(1) if first_byte[0] == PEER_PREAMBLE[0] => {
                let node = self.clone();
                let handle_request = move |request| node.handle_peer_request(request);
                if let Err(error) = serve_peer(stream, &self.context.secret, handle_request).await {
                    tracing::debug!("peer connection failed: {error:#}");
                }
            }
            Ok(1) => serve_http(stream, |request| self.invoke_api.handle_request(request)).await,
            _ => {}
        }
    }

    fn handle_peer_request(&self, request: PeerRequest) -> Result<ReplyFuture, Refusal> {
        Ok(match request {
            PeerRequest::Ping => encode_reply(async {}),
            // An impaired scheduler may see only a part of its shard.
            PeerRequest::Place(request)
                if !request.accepts_impaired_nodes && self.context.health.get_state() != NodeState::Ready =>
            {
                return Err(Refusal);
            }
            PeerRequest::Place(request) => encode_reply(self.scheduler.clone().place_worker(request)),
            PeerRequest::GetShardLoad => encode_reply(self.scheduler.clone().get_shard_load()),
            PeerRequest::WatchLoad(known_version) => {
                let load = self.load.clone();
                encode_reply(async move { load.wait_for_change(known_version).await })
            }
            PeerRequest::Execute(request) => {
                let slot = self.load.acquire_slot(request.reservation_id).ok_or(Refusal)?;
                encode_reply(self.executor.clone().execute_invocation(request, slot))
            }
            PeerRequest::HoldEvent(event) => encode_reply(self.events.hold_backup(event)?),
            PeerRequest::AwaitEvent { incarnation, request_id } if incarnation == self.context.incarnation => {
                encode_reply(self.events.wait_for_completion(request_id))
            }
            PeerRequest::AwaitEvent { .. } => return Err(Refusal),
            PeerRequest::GetStatus { records_since_unix_ms } => {
                let state = self.context.health.get_state();
                encode_reply(std::future::ready(self.context.recorder.get_status(state, records_since_unix_ms)))
            }
        })
    }
}
