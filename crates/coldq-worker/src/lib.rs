//! The function that Lambda runs: it serves invocations and computes their tasks.
//!
//! A worker has three threads. The main one runs the commit protocol and all network I/O. Another one runs plans, so
//! that a long computation delays neither a request nor the reaction to a cancellation. The third samples the memory.

mod allocator;
mod executor;
mod memory_monitor;
mod threads;

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

pub use allocator::CachingAllocator;
use anyhow::Context;
use coldq_aws::{Cloud, CloudConfig};
use coldq_protocol::{ProgramVersion, VERSION_REQUEST};
use coldq_runtime::{Platform, run_invocation};
pub use executor::PlanExecutor;
use futures::TryFutureExt;
use lambda_runtime::tower::util::AndThenLayer;
use lambda_runtime::{LambdaEvent, service_fn};
use nix::sys::resource::{Resource, getrlimit};
use nix::sys::statvfs::statvfs;
use nix::time::ClockId;
use serde_json::value::RawValue;
use threads::{ComputeThread, MainThreadStore, read_run_queue_time};
use tokio_util::sync::CancellationToken;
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

    reset_spill_directory()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let cloud = Cloud::new(&CloudConfig::from_function_environment()?);
    let create_store = |halted| Arc::new(MainThreadStore::new(cloud.store.clone(), runtime.handle().clone(), halted));
    // The downloads of a halted task would take the memory that is left for reporting its failure.
    let halted = CancellationToken::new();
    let (task_store, store) = (create_store(halted.clone()), create_store(CancellationToken::new()));
    let executor = PlanExecutor::new(task_store, memory_limit_bytes)?.with_disk_size(read_disk_size()?);
    let executor = Arc::new(ComputeThread::start(executor, memory_megabytes, halted)?);
    let platform = Platform::new(&Cloud { store, ..cloud })
        .with_cpu_meter(|| ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from))
        .with_memory_size(memory_bytes)
        .with_run_queue_meter(read_run_queue_time);

    let handle_event = |event: LambdaEvent<Box<RawValue>>| {
        let (platform, executor) = (platform.clone(), executor.clone());
        async move {
            if event.payload.get() == VERSION_REQUEST {
                return Ok(serde_json::value::to_raw_value(&ProgramVersion::get_current())?);
            }
            let time_limit = event.context.deadline().duration_since(SystemTime::now()).unwrap_or_default();
            let response = run_invocation(event.payload.get().as_bytes(), time_limit, platform, executor).await?;
            Ok::<Box<RawValue>, lambda_runtime::Error>(serde_json::from_slice(&response)?)
        }
    };
    // This runs after the response is sent.
    let check_idle = |()| executor.wait_until_idle().map_err(restart_process);
    let function = lambda_runtime::Runtime::new(service_fn(handle_event)).layer(AndThenLayer::new(check_idle));
    runtime.block_on(function.run()).map_err(anyhow::Error::from_boxed)
}

/// Replaces the process image, which ends the compute thread and frees its memory. It returns only if that fails.
///
/// An invocation lasts until the process asks for its next event. Lambda would count an exit before that as a failure,
/// and could repeat an `Event`.
fn restart_process(cause: anyhow::Error) -> lambda_runtime::Error {
    tracing::warn!("{cause}, so the process restarts");
    let execute_program = |path| Command::new(path).args(std::env::args_os().skip(1)).exec();
    let (Ok(error) | Err(error)) = std::env::current_exe().map(execute_program);
    format!("cannot restart the process: {error}").into()
}

/// Lambda gives the temporary directory a file system of its own. The launcher limits the size of a file instead.
fn read_disk_size() -> anyhow::Result<u64> {
    let file_system = statvfs(&std::env::temp_dir()).context("cannot read the size of the temporary directory")?;
    Ok((file_system.blocks() * file_system.fragment_size()).min(getrlimit(Resource::RLIMIT_FSIZE)?.0))
}

/// Lambda keeps the temporary directory when it restarts a killed process, whose spill files would use up the disk.
fn reset_spill_directory() -> anyhow::Result<()> {
    let directory = std::env::temp_dir().join("coldq-spill");
    std::fs::remove_dir_all(&directory).ok();
    std::fs::create_dir(&directory).with_context(|| format!("cannot create `{}`", directory.display()))?;
    tempfile::env::override_temp_dir(&directory).ok().context("the temporary directory was already set")
}
