//! One simulated client or worker: its link, its CPU and its rate of invocations.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use coldq_aws::{Cloud, RequestMeter, StoreClock, wrap_store};
use coldq_profile::{MAX_UNQUEUED_BYTES, MIB, TokenBucket};
use coldq_runtime::Platform;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

use crate::World;
use crate::bugs::BugInjector;

/// The CPU clock advances in steps of this size.
const CPU_QUANTUM: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub struct Machine {
    cores: Semaphore,
    /// Any work takes this multiple of its CPU time.
    slow_factor: f64,
    /// Each task that waits for a core holds a reference.
    run_queue: Arc<()>,
}

impl Machine {
    pub fn new(core_count: usize, slow_factor: f64) -> Self {
        Self { slow_factor, cores: Semaphore::new(core_count), run_queue: Arc::default() }
    }

    async fn acquire_core(&self) -> SemaphorePermit<'_> {
        let _queue_entry = self.run_queue.clone();
        self.cores.acquire().await.expect("the semaphore is never closed")
    }
}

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
    /// No store request is answered earlier.
    connected_at: Instant,
    pub store_clock: Arc<StoreClock>,
    slow_factor: f64,
    resources: Arc<Resources>,
}

struct Resources {
    /// Downloads, then uploads.
    links: Option<[Mutex<TokenBucket>; 2]>,
    invocations: Option<Mutex<TokenBucket>>,
    cpu: tokio::sync::Mutex<()>,
    cpu_time: Mutex<Duration>,
    machine: Option<Arc<Machine>>,
    run_queue_time: Mutex<Duration>,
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
        let resources = Resources {
            links,
            invocations,
            cpu: tokio::sync::Mutex::default(),
            cpu_time: Mutex::default(),
            machine,
            run_queue_time: Mutex::default(),
        };
        let clock_skew_ms = world.lock_state().faults.worker_clock_skew_ms;
        Self {
            world,
            is_client,
            client_seed: 0,
            clock_skew_ms,
            is_partitioned: false,
            is_read_only: false,
            connected_at: Instant::now(),
            store_clock: Arc::default(),
            slow_factor,
            resources: Arc::new(resources),
        }
    }

    /// Uses the same retries, hedging and metering as a real process.
    pub fn create_platform(&self, seed: u64) -> Platform {
        let meter = Arc::new(RequestMeter::default());
        let store = wrap_store(Arc::new(self.clone()), meter.clone(), seed);
        let bug = self.world.lock_state().faults.injected_bug;
        let store = bug.map_or(store.clone(), |bug| Arc::new(BugInjector::new(store, bug)));
        let cloud = Cloud { store, invoker: Arc::new(self.clone()), meter, store_clock: self.store_clock.clone() };
        let (resources, process) = (self.resources.clone(), self.clone());
        let platform = Platform::new(&cloud).with_cpu_meter(move || *resources.cpu_time.lock());
        let resources = self.resources.clone();
        let platform = platform.with_run_queue_meter(move || *resources.run_queue_time.lock());
        platform.with_clock_and_seed(Arc::new(move || process.get_unix_ms()), seed)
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
        let queue_length =
            self.resources.machine.as_ref().map_or(0, |machine| Arc::strong_count(&machine.run_queue) - 1);
        let mean_seconds = self.world.lock_state().faults.congestion_delay.as_secs_f64() * queue_length as f64;
        let congestion_delay = (mean_seconds > 0.0).then(|| self.world.draw_duration(0.0, 2.0 * mean_seconds));
        self.connected_at - Instant::now() + congestion_delay.unwrap_or_default()
    }

    pub fn reserve_invocation(&self) -> Duration {
        self.resources.invocations.as_ref().map_or(Duration::ZERO, |bucket| bucket.lock().reserve(1.0, Instant::now()))
    }

    pub async fn consume_cpu_time(&self, cpu_time: Duration) {
        let mut cpu_time =
            self.resources.machine.as_ref().map_or(cpu_time, |machine| cpu_time.mul_f64(machine.slow_factor));
        while !cpu_time.is_zero() {
            let quantum = cpu_time.min(CPU_QUANTUM);
            let _cpu = self.resources.cpu.lock().await;
            let queued_at = Instant::now();
            let _core = OptionFuture::from(self.resources.machine.as_ref().map(|machine| machine.acquire_core())).await;
            *self.resources.run_queue_time.lock() += queued_at.elapsed();
            sleep(quantum.mul_f64(self.slow_factor)).await;
            *self.resources.cpu_time.lock() += quantum;
            self.world.lock_state().counters.usage.cpu_seconds += quantum.as_secs_f64();
            cpu_time -= quantum;
        }
    }
}
