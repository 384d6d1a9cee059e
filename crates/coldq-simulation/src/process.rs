//! One simulated client or worker: its link, its CPU and its rate of invocations.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use coldq_aws::{Cloud, ObjectStore, RequestMeter, StoreClock, wrap_store};
use coldq_profile::{MAX_UNQUEUED_BYTES, MIB, TokenBucket};
use coldq_protocol::TaskExecutor;
use coldq_runtime::Platform;
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::World;
use crate::bugs::BugInjector;
use crate::executor::ToyExecutor;
use crate::machine::Outage;
use crate::machine::Transfer;
use crate::processor::{Processor, Thread};
use crate::scaled::{CommitPadder, ScaledExecutor, scale_summary};

/// The CPU time of a worker outside its tasks and requests, and that of the launcher for one invocation.
const WORKER_START_SECONDS: f64 = 0.015;
const LAUNCH_SECONDS: f64 = 0.012;

#[derive(Clone)]
pub struct Process {
    pub world: Arc<World>,
    pub is_client: bool,
    /// See [`crate::WorkerRecord::client_seed`].
    pub client_seed: u64,
    /// The process's time minus the true time.
    clock_skew_ms: i64,
    pub is_partitioned: bool,
    /// Every PUT times out.
    pub is_read_only: bool,
    /// Every PUT of a commit times out.
    pub are_commits_stalled: bool,
    /// No store request is answered earlier.
    connected_at: Instant,
    pub store_clock: Arc<StoreClock>,
    slow_factor: f64,
    pub processor: Arc<Processor>,
    /// Those of its machine.
    pub outages: Option<watch::Receiver<Outage>>,
    resources: Arc<Resources>,
}

struct Resources {
    /// Downloads, then uploads.
    links: Option<[Mutex<TokenBucket>; 2]>,
    invocations: Option<Mutex<TokenBucket>>,
}

impl fmt::Debug for Process {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Process").field("is_client", &self.is_client).finish_non_exhaustive()
    }
}

impl Process {
    pub fn new_client(world: Arc<World>, clock_skew_ms: i64) -> Self {
        Self { clock_skew_ms, ..Self::new(world, true, 1.0) }
    }

    pub fn new_worker(world: Arc<World>, slow_factor: f64) -> Self {
        let probability = world.lock_state().faults.partition_probability;
        let is_partitioned = probability > 0.0 && world.draw_bool(probability);
        let probability = world.lock_state().faults.slow_connection_probability;
        let is_connection_slow = probability > 0.0 && world.draw_bool(probability);
        let connection_delay = if is_connection_slow { world.draw_duration(1.0, 4.0) } else { Duration::ZERO };
        Self { is_partitioned, connected_at: Instant::now() + connection_delay, ..Self::new(world, false, slow_factor) }
    }

    fn new(world: Arc<World>, is_client: bool, slow_factor: f64) -> Self {
        let create_bucket = |rate, capacity| Mutex::new(TokenBucket::new(rate, capacity, Instant::now()));
        let links = world.profile.store.bandwidth.as_ref().map(|limits| {
            let (rate, burst) = match is_client {
                true => (limits.client_mib_per_second, 0.0),
                false => (limits.worker_mib_per_second / slow_factor, limits.worker_burst_mib / slow_factor),
            };
            [(); 2].map(|()| create_bucket(rate * MIB, burst * MIB))
        });
        let invocations = world.profile.launcher.invoke_rate.as_ref().map(|limits| {
            create_bucket(if is_client { limits.client_calls_per_second } else { limits.worker_calls_per_second }, 1.0)
        });
        // A machine's references count its workers.
        let machine = world
            .lock_state()
            .faults
            .machines
            .iter()
            .min_by_key(|machine| Arc::strong_count(machine))
            .filter(|_| !is_client)
            .cloned();
        let resources = Resources { links, invocations };
        let outages = machine.as_ref().map(|machine| machine.outages.subscribe());
        let processor = Arc::new(Processor::new(world.clone(), machine, slow_factor));
        let clock_skew_ms = world.lock_state().faults.worker_clock_skew_ms;
        Self {
            world,
            is_client,
            client_seed: 0,
            clock_skew_ms,
            is_partitioned: false,
            is_read_only: false,
            are_commits_stalled: false,
            connected_at: Instant::now(),
            store_clock: Arc::default(),
            slow_factor,
            processor,
            outages,
            resources: Arc::new(resources),
        }
    }

    /// Uses the same retries, hedging and metering as a real process.
    pub fn create_platform(&self, seed: u64) -> (Platform, Arc<dyn TaskExecutor>) {
        let meter = Arc::new(RequestMeter::default());
        let store = wrap_store(Arc::new(self.clone()), meter.clone(), seed);
        let bug = self.world.lock_state().faults.injected_bug;
        let store = bug.map_or(store.clone(), |bug| Arc::new(BugInjector::new(store, bug)));
        let (store, executor): (Arc<dyn ObjectStore>, Arc<dyn TaskExecutor>) = match self.world.get_network_costs() {
            None => (store.clone(), Arc::new(ToyExecutor::new(self.clone(), store))),
            Some(_) => {
                let store = Arc::new(CommitPadder::new(store));
                (store.clone(), Arc::new(ScaledExecutor { process: self.clone(), store }))
            }
        };
        let cloud = Cloud { store, invoker: Arc::new(self.clone()), meter, store_clock: self.store_clock.clone() };
        let (processor, process) = (self.processor.clone(), self.clone());
        let platform = Platform::new(&cloud).with_cpu_meter(move || *processor.cpu_time.lock());
        let processor = self.processor.clone();
        let platform = platform.with_run_queue_meter(move || *processor.run_queue_time.lock());
        let platform = platform.with_summary_scaler(scale_summary);
        (platform.with_clock_and_seed(Arc::new(move || process.get_unix_ms()), seed), executor)
    }

    pub fn is_slow(&self) -> bool {
        self.slow_factor > 1.0
    }

    pub async fn charge_process_start(&self) {
        if let Some((machine, _)) = self.processor.machine.as_ref().zip(self.world.get_network_costs()) {
            sleep(machine.reserve_network_time(LAUNCH_SECONDS, true)).await;
            self.processor.run_step(Thread::Main, WORKER_START_SECONDS).await;
        }
    }

    /// On a saturated machine, this delays heartbeats and polls by the wait for a core.
    pub async fn charge_request(&self) {
        if let Some(costs) = self.world.get_network_costs() {
            self.processor.run_step(Thread::Main, costs.worker_seconds_per_request).await;
        }
    }

    /// Returns the time until this process's machine and the one that has the object have both served `transfer`.
    pub fn reserve_network_time(&self, transfer: Transfer) -> Duration {
        let state = &mut *self.world.lock_state();
        let Some(costs) = state.network_costs else { return Duration::ZERO };
        // The store avoids a slow node by using another copy.
        let candidates = [(); 2].map(|()| state.faults.machines.choose(&mut state.rng));
        let server = candidates.into_iter().flatten().min_by_key(|machine| machine.measure_network_work().1);
        let machines = self.processor.machine.iter().chain(server);
        let (cpu_seconds, is_small) = (costs.compute_cpu_seconds(transfer), transfer.byte_count <= MAX_UNQUEUED_BYTES);
        let delay = machines.map(|machine| machine.reserve_network_time(cpu_seconds / 2.0, is_small)).max();
        // Small requests are not served in order, so their waits are distributed exponentially.
        delay.unwrap_or_default().mul_f64(if is_small { -(1.0 - state.rng.random::<f64>()).ln() } else { 1.0 })
    }

    pub fn get_unix_ms(&self) -> u64 {
        self.world.convert_to_unix_ms(Instant::now()).saturating_add_signed(self.clock_skew_ms)
    }

    pub async fn transfer_bytes(&self, byte_count: usize, is_upload: bool) {
        if let Some((links, limits)) = self.resources.links.as_ref().zip(self.world.profile.store.bandwidth.as_ref()) {
            let link_delay = links[usize::from(is_upload)].lock().reserve(byte_count as f64, Instant::now());
            let link_delay = if byte_count > MAX_UNQUEUED_BYTES { link_delay } else { Duration::ZERO };
            let seconds = byte_count as f64 / (limits.connection_mib_per_second * MIB) * self.slow_factor;
            // Tokio rounds a timer up to 1 ms.
            let delay = link_delay.max(Duration::from_secs_f64(seconds));
            if delay >= Duration::from_micros(500) {
                sleep(delay).await;
            }
        }
    }

    /// Returns what a slow connection and congestion add to the latency of one store request.
    pub fn draw_network_delay(&self) -> Duration {
        let queue_length = self.processor.machine.as_ref().map_or(0, |machine| machine.count_waiting_tasks());
        let mean_seconds = self.world.lock_state().faults.congestion_delay.as_secs_f64() * queue_length as f64;
        let congestion_delay = (mean_seconds > 0.0).then(|| self.world.draw_duration(0.0, 2.0 * mean_seconds));
        let faults = &self.world.lock_state().faults;
        let request_delay = if self.is_client { faults.client_request_delay } else { faults.request_delay };
        self.connected_at - Instant::now() + congestion_delay.unwrap_or_default() + request_delay
    }

    pub fn reserve_invocation(&self) -> Duration {
        self.resources.invocations.as_ref().map_or(Duration::ZERO, |bucket| bucket.lock().reserve(1.0, Instant::now()))
    }
}
