//! The state that all simulated processes share: the clock, the random numbers, the store and the counters.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use coldq_aws::{CloudErrorKind, InMemoryStore, ObjectLocation};
use coldq_profile::{Profile, TokenBucket};
use coldq_protocol::{Deployment, Piece, QueryId, TaskRequest, Usage};
use coldq_runtime::{QueryClient, QueryRequest};
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::InjectedBug;
use crate::executor::Program;
use crate::machine::{Machine, NetworkCosts};
use crate::process::Process;

const START_UNIX_MS: u64 = 1_800_000_000_000;

/// Faults that no profile describes. They can change while a query runs.
#[derive(Debug, Clone, Default)]
pub struct Faults {
    /// A conditional PUT gets 409, and stores nothing.
    pub conflict_probability: f64,
    /// One bit of a GET's body from a scratch bucket is flipped.
    pub corruption_probability: f64,
    /// A worker's machine reaches only some of its peers: its GETs of half of the commits time out.
    pub partition_probability: f64,
    /// Every worker that runs at this time is killed.
    pub kill_time: Option<Instant>,
    /// The invocations of the worker with this index that run at this time are paused.
    pub worker_pause: Option<(u64, Instant)>,
    /// Workers share these. If there is none, every worker has a core of its own.
    pub machines: Vec<Arc<Machine>>,
    /// Each task that waits for a core adds this to the mean latency of the store requests from its machine, as if its
    /// reads filled the machine's link.
    pub congestion_delay: Duration,
    /// Added to the latency of every store request of a worker.
    pub request_delay: Duration,
    /// The caller of a worker that is killed gets a transient error instead of a response, as when a launcher node dies.
    pub are_calls_of_killed_workers_broken: bool,
    /// The launcher receives a call up to this long after it was sent, so concurrent calls overtake each other.
    pub max_call_arrival_delay: Duration,
    /// A worker's store requests get no response during its first 1 to 4 s, as on a new network path.
    pub slow_connection_probability: f64,
    /// Every PUT of a heartbeat, other than the claim of a generation, times out, and stores nothing.
    pub are_heartbeats_lost: bool,
    /// `are_heartbeats_lost` applies only to the workers from this index on.
    pub first_silent_worker_index: u32,
    /// `are_heartbeats_lost` applies only to the PUTs that overwrite a key, so a planned worker stores its first heartbeat.
    pub is_first_heartbeat_stored: bool,
    /// The launcher accepts a client's `Event` at once, and responds after this time.
    pub client_event_response_delay: Duration,
    /// The launcher accepts every `Event`, and closes the connection instead of responding.
    pub are_event_responses_lost: bool,
    /// Every `Event` call fails with this error, and queues nothing.
    pub event_error: Option<CloudErrorKind>,
    /// Every PUT of a scratch key of this kind, such as `cleanup`, times out, and stores nothing.
    pub stalled_write_kind: Option<&'static str>,
    /// Every LIST of a client is rejected.
    pub are_client_lists_rejected: bool,
    /// Every DELETE is rejected.
    pub are_deletions_rejected: bool,
    /// Returns the share of a worker's memory that an attempt holds while it computes. Above 100 in total, the worker's
    /// executor halts.
    pub get_memory_percent: Option<fn(&Program, &TaskRequest) -> u32>,
    /// Every PUT of a worker from this index on times out, and stores nothing.
    pub first_read_only_worker_index: Option<u64>,
    /// The first PUT of each scratch key of this kind, such as `claim`, takes effect and is answered after this time.
    pub late_write: Option<(&'static str, Duration)>,
    /// The first generation of this worker is as slow as the profile's slow workers.
    pub slow_worker_index: Option<u64>,
    /// So many further replacements and helpers of that worker are slow too, apart from helpers of the first stage.
    pub slow_backup_count: u32,
    /// The profile's `slow_probability` applies only to the first generation of each worker.
    pub are_replacements_fast: bool,
    /// The time of a new worker minus the true time.
    pub worker_clock_skew_ms: i64,
    /// The time in the `Date` headers that clients get, minus the true time.
    pub client_date_skew_ms: i64,
    /// The timestamps of objects, which the store's index sets, minus the true time.
    pub timestamp_skew_ms: i64,
    /// Added to the latency of every store request of a client.
    pub client_request_delay: Duration,
    /// No request of a client reaches the store.
    pub are_clients_disconnected: bool,
    /// The PUTs of commits time out, and store nothing, in so many of the next task calls.
    pub stalled_task_call_count: u32,
    /// [`World::kill_workers`] spares the task calls of a parent.
    pub are_task_calls_spared: bool,
    /// A scan first reads a table file, whose GETs get 503 until this time.
    pub table_throttling_end_time: Option<Instant>,
    /// No scan can stop early, as in an ASOF join.
    pub are_scans_unstoppable: bool,
    pub is_store_unreachable: bool,
    /// Every request gets 503.
    pub is_store_throttling: bool,
    pub is_launcher_unreachable: bool,
    /// Every Invoke fails with this error, and starts no worker.
    pub invoke_error: Option<CloudErrorKind>,
    /// Every call of a worker with at least this index waits until this time.
    pub invoke_hold: Option<(u64, Instant)>,
    /// Every `RequestResponse` call fails at once, although its worker starts.
    pub are_invoke_responses_lost: bool,
    /// Every `RequestResponse` call of the worker with index `i` gets 429 if bit `i % 64` is set, except for coordinators.
    pub refused_worker_mask: u64,
    /// The number of functions that refuse every call. They are the first that are called.
    pub saturated_function_count: usize,
    pub injected_bug: Option<InjectedBug>,
}

#[derive(Debug, Clone, Default, PartialEq)]
pub struct Counters {
    /// What would be billed, for clients and workers.
    pub usage: Usage,
    /// By operation and kind of object, such as `GET commit`. Throttled requests count too.
    pub request_counts: BTreeMap<String, u64>,
    pub client_invocation_count: u64,
    pub max_payload_bytes: usize,
    pub replacement_count: u64,
    pub helper_count: u64,
    /// Invocations that ran one task for a parent.
    pub task_call_count: u64,
    /// Helpers whose response had their piece.
    pub returned_piece_count: u64,
    pub refused_invocation_count: u64,
    pub crash_count: u64,
    pub pause_count: u64,
    pub duplicate_count: u64,
    /// Executors that [`Faults::get_memory_percent`] has halted.
    pub halt_count: u64,
    pub store_error_count: u64,
    /// See [`Faults::late_write`].
    pub late_write_count: u64,
    pub running_worker_count: u32,
    pub max_running_worker_count: u32,
    /// Running workers, and invocations that the launcher has yet to start.
    pub pending_invocation_count: u32,
    /// Store requests that have yet to take effect. Their senders may have exited.
    pub pending_request_count: u32,
    pub attempt_count: u64,
    pub piece_count: u64,
    /// Pieces that continue a stopped scan.
    pub resumed_piece_count: u64,
}

#[derive(Debug, Clone)]
pub struct WorkerRecord {
    /// Identifies the client whose call has led to this invocation.
    pub client_seed: u64,
    pub worker_index: u64,
    /// When the launcher received the call.
    pub called_at: Instant,
    /// How often the launcher's queue found no slot for this `Event`.
    pub refusal_count: u32,
    /// What the response reports, if the worker sent one.
    pub usage: Option<Usage>,
    pub started_at: Instant,
    pub exited_at: Instant,
    pub is_paused: bool,
    pub is_slow: bool,
    pub is_watchdog: bool,
    pub is_helper: bool,
    /// The stage of a helper's task.
    pub helped_stage_index: Option<u64>,
    /// True for the platform's second run of one call.
    pub is_duplicate: bool,
}

pub(crate) struct State {
    pub rng: StdRng,
    pub faults: Faults,
    /// If set, requests and process starts use the cores of [`Faults::machines`], and workers run scaled workloads.
    pub network_costs: Option<NetworkCosts>,
    pub counters: Counters,
    pub workers: Vec<WorkerRecord>,
    pub saturated_functions: BTreeSet<String>,
    /// When the last paused worker resumes.
    pub pause_end_time: Instant,
    /// The keys that [`Faults::late_write`] has delayed.
    pub late_locations: BTreeSet<ObjectLocation>,
    pub modified_times: BTreeMap<ObjectLocation, Instant>,
    /// By prefix or function name, and whether the limit is for writes.
    pub rate_limits: BTreeMap<(String, bool), TokenBucket>,
}

pub struct World {
    pub profile: Profile,
    pub deployment: Deployment,
    pub objects: InMemoryStore,
    pub started_at: Instant,
    /// Sends the indices of workers whose running invocations must crash.
    pub(crate) kill_signal: watch::Sender<Range<u64>>,
    state: Mutex<State>,
}

/// Runs `simulate` on a new world under a paused clock.
pub fn run_simulation<T>(profile: Profile, seed: u64, simulate: impl AsyncFnOnce(Arc<World>) -> T) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.expect("a runtime without I/O needs no resources").block_on(async {
        let state = State {
            rng: StdRng::seed_from_u64(seed),
            faults: Faults::default(),
            network_costs: None,
            counters: Counters::default(),
            workers: Vec::new(),
            saturated_functions: BTreeSet::new(),
            pause_end_time: Instant::now(),
            late_locations: BTreeSet::new(),
            modified_times: BTreeMap::new(),
            rate_limits: BTreeMap::new(),
        };
        let deployment = Deployment::new(ObjectLocation::new("coldq", "simulation"));
        let (objects, started_at, state) = (InMemoryStore::new(), Instant::now(), Mutex::new(state));
        simulate(Arc::new(World {
            profile,
            deployment,
            objects,
            started_at,
            kill_signal: watch::Sender::new(0..0),
            state,
        }))
        .await
    })
}

impl World {
    pub(crate) fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    pub(crate) fn get_network_costs(&self) -> Option<NetworkCosts> {
        self.lock_state().network_costs
    }

    pub(crate) fn record_attempt(&self, piece: Piece) {
        let counters = &mut self.lock_state().counters;
        counters.attempt_count += 1;
        counters.piece_count += u64::from(piece != Piece::WHOLE_TASK);
        counters.resumed_piece_count += u64::from(piece.list_row_cuts().any(|(first_position, _)| first_position > 0));
    }

    pub fn convert_to_unix_ms(&self, time: Instant) -> u64 {
        START_UNIX_MS + (time - self.started_at).as_millis() as u64
    }

    pub fn draw_bool(&self, probability: f64) -> bool {
        self.lock_state().rng.random_bool(probability)
    }

    pub fn draw_duration(&self, min_seconds: f64, max_seconds: f64) -> Duration {
        Duration::from_secs_f64(self.lock_state().rng.random_range(min_seconds..=max_seconds))
    }

    pub fn draw_seed(&self) -> u64 {
        self.lock_state().rng.random()
    }

    pub fn change_faults(&self, change: impl FnOnce(&mut Faults)) {
        change(&mut self.lock_state().faults);
    }

    pub fn kill_workers(&self, worker_indices: Range<u64>) {
        self.kill_signal.send_replace(worker_indices);
    }

    /// Makes all later workers share `machine_count` machines of two cores. They are 1 to `max_slow_factor` times slower
    /// than a core of one's own.
    pub fn limit_machines(&self, machine_count: usize, max_slow_factor: f64) {
        let slow_factors = (0..machine_count).map(|index| max_slow_factor.powf(index as f64 / machine_count as f64));
        self.lock_state().faults.machines = slow_factors.map(|factor| Arc::new(Machine::new(2, factor))).collect();
    }

    pub fn get_counters(&self) -> Counters {
        self.lock_state().counters.clone()
    }

    /// Returns the workers that have exited.
    pub fn list_workers(&self) -> Vec<WorkerRecord> {
        self.lock_state().workers.clone()
    }

    pub fn list_scratch_objects(&self) -> Vec<ObjectLocation> {
        let mut locations = self.objects.list_locations();
        locations.retain(|location| location.bucket != self.deployment.root.bucket);
        locations
    }

    /// Returns the keys that [`Faults::late_write`] has delayed.
    pub fn list_late_locations(&self) -> BTreeSet<ObjectLocation> {
        self.lock_state().late_locations.clone()
    }

    pub fn get_outcome_time(&self, query_id: QueryId) -> Option<Instant> {
        self.lock_state().modified_times.get(&self.deployment.locate_outcome(query_id)).copied()
    }

    /// Starts a client process. Dropping it and its handles kills it.
    pub fn start_client(self: &Arc<Self>) -> QueryClient {
        self.start_skewed_client(0)
    }

    /// Starts a client whose clock is ahead by `clock_skew_ms`.
    pub fn start_skewed_client(self: &Arc<Self>, clock_skew_ms: i64) -> QueryClient {
        let mut process = Process::new_client(self.clone(), clock_skew_ms);
        process.client_seed = self.draw_seed();
        let (platform, _) = process.create_platform(process.client_seed);
        QueryClient::new(platform, self.deployment.clone())
    }

    pub fn create_request(&self, timeout: Duration) -> QueryRequest {
        let started_at = SystemTime::UNIX_EPOCH + Duration::from_millis(self.convert_to_unix_ms(Instant::now()));
        QueryRequest { started_at, ..QueryRequest::new("simulated", timeout) }
    }

    /// Returns once no worker runs, no retry or duplicate is due, and every request has taken effect.
    pub async fn wait_until_idle(&self) {
        let is_busy = |counters: &Counters| counters.pending_invocation_count + counters.pending_request_count > 0;
        while is_busy(&self.lock_state().counters) {
            sleep(Duration::from_millis(500)).await;
        }
    }
}
