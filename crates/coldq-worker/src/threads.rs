//! Keeps computation on one thread and network I/O on another.

use std::fs::DirEntry;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldq_aws::{CloudError, GetOptions, GetOutput, ListPage, ObjectLocation, ObjectStore, PutMode};
use coldq_protocol::{TaskError, TaskExecutor, TaskIo, TaskMetrics, TaskRequest};
use coldq_runtime::Stopwatch;
use tokio::runtime::Handle;
use tokio::task::JoinError;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::allocator::enable_block_cache;
use crate::memory_monitor::MemoryMonitor;

/// Deeply nested plans and expressions are evaluated recursively. Only the pages in use take memory.
const COMPUTE_STACK_BYTES: usize = 64 << 20;
/// How long a cancelled attempt may take to reach a yield point. The wait is billed.
const CANCELLATION_TIMEOUT: Duration = Duration::from_millis(50);

/// Runs the tasks of `executor` on a thread of their own.
pub(crate) struct ComputeThread {
    executor: Arc<dyn TaskExecutor>,
    runtime: Handle,
    monitor: MemoryMonitor,
    /// Runs while the thread is not parked.
    active_time: Stopwatch,
}

impl ComputeThread {
    /// Cancels `halted` once the tasks exhaust `memory_megabytes`.
    pub fn start(
        executor: impl TaskExecutor + 'static,
        memory_megabytes: u32,
        halted: CancellationToken,
    ) -> anyhow::Result<Self> {
        let (active_time, interval) = (Stopwatch::default(), Arc::new(Mutex::new(None)));
        let create_hook = |is_active: bool| {
            let (active_time, interval) = (active_time.clone(), Arc::clone(&interval));
            move || *interval.lock().expect("a hook does not panic") = is_active.then(|| active_time.start_interval())
        };
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime =
            builder.on_thread_park(create_hook(false)).on_thread_unpark(create_hook(true)).enable_time().build()?;
        let handle = runtime.handle().clone();
        let thread = std::thread::Builder::new().name("compute".to_owned()).stack_size(COMPUTE_STACK_BYTES);
        let (id_sender, id_receiver) = std::sync::mpsc::channel();
        thread.spawn(move || {
            enable_block_cache((memory_megabytes as usize) << 20);
            id_sender.send(nix::unistd::gettid()).ok();
            runtime.block_on(std::future::pending::<()>());
        })?;
        Ok(Self {
            executor: Arc::new(executor),
            runtime: handle,
            active_time,
            monitor: MemoryMonitor::start(id_receiver.recv()?, memory_megabytes, halted)?,
        })
    }

    /// Fails if a cancelled attempt keeps computing. It would resume in the next invocation, and block that one's tasks.
    pub async fn wait_until_idle(&self) -> anyhow::Result<()> {
        let started_at = Instant::now();
        while self.runtime.metrics().num_alive_tasks() > 0 {
            anyhow::ensure!(
                started_at.elapsed() < CANCELLATION_TIMEOUT,
                "a cancelled attempt did not stop within {CANCELLATION_TIMEOUT:?}"
            );
            sleep(Duration::from_millis(1)).await;
        }
        anyhow::ensure!(!self.is_halted(), "the compute thread was halted");
        Ok(())
    }
}

#[async_trait]
impl TaskExecutor for ComputeThread {
    async fn execute_task(&self, request: TaskRequest, io: Arc<dyn TaskIo>) -> Result<TaskMetrics, TaskError> {
        let (executor, monitor_token) = (Arc::clone(&self.executor), self.monitor.register_attempt());
        let attempt = AbortOnDropHandle::new(self.runtime.spawn(async move {
            let _monitor_token = monitor_token;
            let metrics = executor.execute_task(request, Arc::clone(&io)).await?;
            io.close_outputs().map(|()| metrics)
        }));
        tokio::select! {
            biased;
            result = attempt => result.map_err(|error| TaskError::Deterministic(format!("internal error: {error}")))?,
            () = self.monitor.halted.cancelled() => Err(TaskError::ResourcesExhausted(format!(
                "a task needs more than the {} MB of memory that a worker has, for values that cannot spill: the rows \
                 of a window frame, the list of one group, or long values in one batch",
                self.monitor.memory_megabytes
            ))),
        }
    }

    fn get_active_time(&self) -> Duration {
        self.active_time.get_total()
    }

    fn is_halted(&self) -> bool {
        self.monitor.halted.is_cancelled()
    }
}

/// Returns the total time that this process's threads have waited for a core, or zero if the kernel does not count it.
pub(crate) fn read_run_queue_time() -> Duration {
    let read_thread_time = |thread: DirEntry| {
        let statistics = std::fs::read_to_string(thread.path().join("schedstat")).ok()?;
        statistics.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
    };
    std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten().filter_map(read_thread_time).sum()
}

/// Runs each request on the main thread, whichever thread awaits it.
#[derive(Debug)]
pub(crate) struct MainThreadStore {
    store: Arc<dyn ObjectStore>,
    runtime: Handle,
    /// Drops all requests, whose callers then never resume.
    halted: CancellationToken,
}

impl MainThreadStore {
    pub fn new(store: Arc<dyn ObjectStore>, runtime: Handle, halted: CancellationToken) -> Self {
        Self { store, runtime, halted }
    }

    async fn run_request<T: Send + 'static>(&self, request: impl Future<Output = T> + Send + 'static) -> T {
        let request = self.halted.clone().run_until_cancelled_owned(request);
        let result = AbortOnDropHandle::new(self.runtime.spawn(request)).await;
        match result.map_err(JoinError::try_into_panic) {
            Ok(Some(response)) => response,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The caller is halted or the main runtime has shut down, so the process is exiting.
            Ok(None) | Err(Err(_)) => std::future::pending().await,
        }
    }
}

#[async_trait]
impl ObjectStore for MainThreadStore {
    async fn get_object(&self, location: &ObjectLocation, options: GetOptions) -> Result<GetOutput, CloudError> {
        let (store, location) = (Arc::clone(&self.store), location.clone());
        self.run_request(async move { store.get_object(&location, options).await }).await
    }

    async fn put_object(
        &self,
        location: &ObjectLocation,
        chunks: Vec<Bytes>,
        mode: PutMode,
    ) -> Result<String, CloudError> {
        let (store, location) = (Arc::clone(&self.store), location.clone());
        self.run_request(async move { store.put_object(&location, chunks, mode).await }).await
    }

    async fn list_page(
        &self,
        prefix: &ObjectLocation,
        start_after: Option<&str>,
        max_key_count: usize,
    ) -> Result<ListPage, CloudError> {
        let (store, prefix, start_after) = (Arc::clone(&self.store), prefix.clone(), start_after.map(str::to_owned));
        self.run_request(async move { store.list_page(&prefix, start_after.as_deref(), max_key_count).await }).await
    }

    async fn delete_objects(&self, bucket: &str, keys: &[String]) -> Result<(), CloudError> {
        let (store, bucket, keys) = (Arc::clone(&self.store), bucket.to_owned(), keys.to_vec());
        self.run_request(async move { store.delete_objects(&bucket, &keys).await }).await
    }
}
