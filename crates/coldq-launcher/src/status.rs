//! Counters and per-execution records.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use coldq_profile::{NodeState, Profile};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::InvocationType;
use crate::peer::{Peer, PeerRequest};

/// Each node keeps the records of this many finished executions, about 10 MB.
const MAX_RECORD_COUNT: usize = 50_000;

/// Declares `Counters` and its field-wise sum from one list of fields.
macro_rules! declare_counters {
    ($($(#[$attribute:meta])* $name:ident: $type:ty,)*) => {
        /// Totals since each node's start.
        #[derive(Debug, Clone, Default, Serialize, Deserialize)]
        pub struct Counters {
            $($(#[$attribute])* pub $name: $type,)*
        }

        impl Counters {
            fn add_counters(&mut self, other: &Self) {
                $(self.$name += other.$name;)*
            }
        }
    };
}

declare_counters! {
    /// Worker processes that exist now.
    running_worker_count: u64,
    /// Accepted Invoke calls.
    invocation_count: u64,
    /// Accepted calls signed with a client's or the loader's key.
    client_invocation_count: u64,
    /// Accepted calls signed with a worker's key.
    worker_invocation_count: u64,
    /// Worker processes started, including duplicates and retries.
    execution_count: u64,
    /// Accepted `Event` calls that are waiting or running.
    pending_event_count: u64,
    /// Refusals with 429 and postponements of an `Event`.
    throttle_count: u64,
    retry_count: u64,
    /// `Event` calls that failed in every attempt, expired, or had a damaged file.
    discarded_event_count: u64,
    slow_worker_count: u64,
    duplicate_count: u64,
    crash_count: u64,
    pause_count: u64,
    /// Workers killed for exceeding the memory, temporary disk or time limit.
    limit_kill_count: u64,
    /// Of the workers that have exited.
    worker_cpu_seconds: f64,
    /// Configured memory times duration, of the workers that have exited.
    worker_gb_seconds: f64,
}

/// Why a worker process ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExitCause {
    /// It posted a response.
    Success,
    /// It posted an error.
    FunctionError,
    /// It exited, or was killed from outside, without posting either.
    UnexpectedExit,
    /// Its front abandoned this machine before the worker received its event.
    Cancelled,
    InjectedCrash,
    MemoryLimit,
    TemporaryDiskLimit,
    Timeout,
}

/// One worker process.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct InvocationRecord {
    pub request_id: String,
    pub function_name: String,
    pub invocation_type: InvocationType,
    pub is_invoked_by_worker: bool,
    pub node_index: usize,
    pub pid: i32,
    pub spawn_unix_ms: u64,
    /// When the cold start ended and the worker received its event.
    pub start_unix_ms: Option<u64>,
    pub exit_unix_ms: Option<u64>,
    pub exit_cause: Option<ExitCause>,
    pub is_slow: bool,
    pub is_duplicate: bool,
    pub is_retry: bool,
    pub is_paused: bool,
    pub is_crashed: bool,
    pub cpu_seconds: f64,
    /// The highest sample of the resident anonymous memory.
    pub peak_memory_bytes: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct NodeStatus {
    state: NodeState,
    counters: Counters,
    records: Vec<InvocationRecord>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NodeSummary {
    pub address: String,
    pub running_worker_count: u64,
    pub execution_count: u64,
}

/// The sum over the launcher nodes that answered.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct LauncherStatus {
    #[serde(flatten)]
    pub counters: Counters,
    pub launcher_nodes: Vec<NodeSummary>,
    pub unreachable_launcher_nodes: Vec<String>,
    /// These get workers only if no other node has capacity.
    #[serde(default)]
    pub impaired_launcher_nodes: Vec<String>,
    /// In order of spawn time. Present only if requested.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub invocations: Option<Vec<InvocationRecord>>,
}

/// The document served at [`crate::STATUS_PATH`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub profile: Profile,
    pub launcher: LauncherStatus,
    pub store: serde_json::Value,
}

#[derive(Default)]
struct Statistics {
    counters: Counters,
    running_records: BTreeMap<i32, InvocationRecord>,
    finished_records: VecDeque<InvocationRecord>,
}

/// This node's counters and records.
#[derive(Clone, Default)]
pub(crate) struct Recorder(Arc<Mutex<Statistics>>);

impl Recorder {
    pub fn update_counters(&self, update: impl FnOnce(&mut Counters)) {
        update(&mut self.0.lock().counters);
    }

    pub fn record_spawn(&self, record: &InvocationRecord) {
        let Statistics { counters, running_records, .. } = &mut *self.0.lock();
        counters.running_worker_count += 1;
        counters.execution_count += 1;
        counters.slow_worker_count += u64::from(record.is_slow);
        counters.duplicate_count += u64::from(record.is_duplicate);
        counters.retry_count += u64::from(record.is_retry);
        running_records.insert(record.pid, record.clone());
    }

    pub fn record_progress(&self, record: &InvocationRecord) {
        self.0.lock().running_records.insert(record.pid, record.clone());
    }

    pub fn record_exit(&self, record: InvocationRecord, gb_seconds: f64) {
        let Statistics { counters, running_records, finished_records } = &mut *self.0.lock();
        counters.running_worker_count -= 1;
        counters.crash_count += u64::from(record.is_crashed);
        counters.limit_kill_count += u64::from(matches!(
            record.exit_cause,
            Some(ExitCause::MemoryLimit | ExitCause::TemporaryDiskLimit | ExitCause::Timeout)
        ));
        counters.worker_cpu_seconds += record.cpu_seconds;
        counters.worker_gb_seconds += gb_seconds;
        running_records.remove(&record.pid);
        if finished_records.len() == MAX_RECORD_COUNT {
            finished_records.pop_front();
        }
        finished_records.push_back(record);
    }

    /// Includes the records of the workers spawned at or after `records_since_unix_ms`, if it is given.
    pub fn get_status(&self, state: NodeState, records_since_unix_ms: Option<u64>) -> NodeStatus {
        let statistics = self.0.lock();
        let records = records_since_unix_ms.map(|since_unix_ms| {
            let records = statistics.finished_records.iter().chain(statistics.running_records.values());
            records.filter(|record| record.spawn_unix_ms >= since_unix_ms).cloned().collect()
        });
        NodeStatus { state, counters: statistics.counters.clone(), records: records.unwrap_or_default() }
    }
}

pub(crate) async fn collect_status(peers: &[Arc<Peer>], records_since_unix_ms: Option<u64>) -> LauncherStatus {
    let call_node = async |peer: Arc<Peer>| {
        (peer.call_peer::<NodeStatus>(&PeerRequest::GetStatus { records_since_unix_ms }).await, peer)
    };
    let mut status = LauncherStatus::default();
    let mut all_records = Vec::new();
    for (reply, peer) in join_all(peers.iter().cloned().map(call_node)).await {
        let address = peer.address.clone();
        let Ok(NodeStatus { state, counters, records }) = reply else {
            status.unreachable_launcher_nodes.push(address);
            continue;
        };
        status.impaired_launcher_nodes.extend((state != NodeState::Ready).then(|| address.clone()));
        status.counters.add_counters(&counters);
        let Counters { running_worker_count, execution_count, .. } = counters;
        status.launcher_nodes.push(NodeSummary { address, running_worker_count, execution_count });
        all_records.extend(records);
    }
    all_records.sort_by_key(|record| record.spawn_unix_ms);
    status.invocations = records_since_unix_ms.map(|_| all_records);
    status
}
