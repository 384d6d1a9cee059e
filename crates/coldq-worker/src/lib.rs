//! The function that Lambda runs: it serves invocations and computes their tasks.
//!
//! A worker has two threads. The main one runs the commit protocol and all network I/O. The other one runs plans, so
//! that a long computation delays neither a request nor the reaction to a cancellation.

mod executor;
mod threads;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use coldq_aws::Cloud;
use coldq_protocol::Usage;
use coldq_runtime::{Platform, run_invocation};
pub use executor::PlanExecutor;
use lambda_runtime::{LambdaEvent, service_fn};
use nix::time::ClockId;
use serde_json::value::RawValue;
use threads::{ComputeThread, MainThreadStore, read_run_queue_time};
use tracing_subscriber::filter::{EnvFilter, LevelFilter};

/// Memory that does not shrink with the function: the runtime, decoded pages and freed blocks that the allocator keeps.
const FIXED_MEMORY_BYTES: usize = 96_000_000;
/// The share of the remaining memory that operators may reserve. Scan and exchange buffers take the rest.
const OPERATOR_MEMORY_FRACTION: f64 = 0.635;

/// Serves the Lambda Runtime API until the platform ends the process.
pub fn run_worker() -> anyhow::Result<()> {
    let memory_megabytes: u32 = std::env::var("AWS_LAMBDA_FUNCTION_MEMORY_SIZE")
        .context("AWS_LAMBDA_FUNCTION_MEMORY_SIZE is not set: only a function platform can start `coldq worker`")?
        .parse()
        .context("AWS_LAMBDA_FUNCTION_MEMORY_SIZE is not a number of MB")?;
    let memory_bytes = memory_megabytes as usize * 1_000_000;
    let memory_limit_bytes =
        (memory_bytes.saturating_sub(FIXED_MEMORY_BYTES) as f64 * OPERATOR_MEMORY_FRACTION) as usize;

    let log_filter = EnvFilter::builder().with_default_directive(LevelFilter::WARN.into()).from_env_lossy();
    tracing_subscriber::fmt().with_env_filter(log_filter).with_writer(std::io::stderr).with_ansi(false).init();

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let cloud = Cloud::from_environment()?;
    let store = Arc::new(MainThreadStore::new(cloud.store, runtime.handle().clone()));
    let executor = Arc::new(ComputeThread::start(PlanExecutor::new(store.clone(), memory_limit_bytes)?)?);
    let read_usage = move || {
        let cpu_time = ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from);
        Usage { cpu_seconds: cpu_time.as_secs_f64(), ..cloud.meter.get_counts().into() }
    };
    let platform = Platform::new(store, cloud.invoker, Arc::new(read_usage))
        .with_memory_size(memory_bytes)
        .with_run_queue_meter(read_run_queue_time);

    let handle_event = |event: LambdaEvent<Box<RawValue>>| {
        let (platform, executor) = (platform.clone(), executor.clone());
        async move {
            let response = run_invocation(event.payload.get().as_bytes(), platform, executor).await?;
            Ok::<Box<RawValue>, lambda_runtime::Error>(serde_json::from_slice(&response)?)
        }
    };
    runtime.block_on(lambda_runtime::run(service_fn(handle_event))).map_err(anyhow::Error::from_boxed)
}
