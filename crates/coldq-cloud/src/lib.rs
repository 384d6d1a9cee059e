//! `coldq cloud`: starts, inspects and measures a cluster of stand-ins.

mod conformance;
mod directory;
mod failover;
mod index_loss;
mod join;
mod layout;
mod local;
mod node;
mod processes;
mod running_cloud;
mod status;

use std::io::Write;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};

pub use crate::layout::CloudOptions;
pub use crate::local::{UpArgs, start_local_cloud};
pub use crate::running_cloud::{Environment, RunningCloud};

#[derive(Debug, clap::Args)]
pub struct CloudArgs {
    #[command(subcommand)]
    command: Box<CloudCommand>,
}

#[derive(Debug, clap::Subcommand)]
enum CloudCommand {
    /// Run a store and a launcher on this machine until SIGINT or SIGTERM.
    Up(UpArgs),
    /// Run this machine's part of a cluster of many machines until SIGINT or SIGTERM.
    Join(join::JoinArgs),
    /// Print the counters of the running cloud that the environment variables name.
    Status(status::StatusArgs),
    /// Restart the index groups that wait for lost index nodes. Writes that only those nodes hold are lost.
    AcceptIndexLoss(index_loss::AcceptIndexLossArgs),
    /// Start a temporary cloud, measure each figure of its profile from outside, and compare.
    Conformance(conformance::ConformanceArgs),
    /// Record concurrent requests to a running store, and check that they are linearizable.
    CheckStore(coldq_store_check::CheckStoreArgs),
    /// The worker that `conformance` runs.
    #[command(hide = true)]
    Probe,
    /// Print a built-in profile, as a starting point for a profile file.
    Profile {
        #[arg(value_parser = coldq_profile::PROFILE_NAMES)]
        name: String,
    },
    /// Run one node. `up` and `join` start these commands.
    #[command(subcommand)]
    Node(node::NodeCommand),
}

pub fn run_cloud_command(args: CloudArgs) -> anyhow::Result<()> {
    match *args.command {
        CloudCommand::Up(args) => run_server(None, serve_until_signal(start_local_cloud(&args))),
        CloudCommand::Join(args) => run_server(None, serve_until_signal(join::join_cluster(&args))),
        CloudCommand::Status(args) => tokio::runtime::Runtime::new()?.block_on(status::print_status(&args)),
        CloudCommand::AcceptIndexLoss(args) => run_server(Some(1), index_loss::accept_index_loss(&args)),
        CloudCommand::Conformance(args) => run_server(None, conformance::check_conformance(&args)),
        CloudCommand::CheckStore(args) => run_server(Some(2), coldq_store_check::run_check_store(args)),
        CloudCommand::Probe => conformance::run_probe_worker(),
        CloudCommand::Profile { name } => {
            print!("{}", coldq_profile::get_builtin_profile_text(&name).unwrap_or_default());
            Ok(())
        }
        CloudCommand::Node(command) => run_server(command.get_max_thread_count(), command.run_node()),
    }
}

/// Sets up logging, the descriptor limit and a runtime for a process that serves many connections.
fn run_server(max_thread_count: Option<usize>, server: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let _log_guard = coldq_profile::start_logging("warn,s3s=off,openraft=error")?;
    let (_, descriptor_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, descriptor_limit, descriptor_limit)?;
    let thread_count = std::thread::available_parallelism()?.get().min(max_thread_count.unwrap_or(usize::MAX));
    // A pool of one thread would still hand every accepted connection from the main thread to that one.
    let mut builder = if thread_count == 1 { Builder::new_current_thread() } else { Builder::new_multi_thread() };
    builder.worker_threads(thread_count).enable_all().build()?.block_on(server)
}

async fn serve_until_signal(start: impl Future<Output = anyhow::Result<RunningCloud>>) -> anyhow::Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut stop_signal = futures::future::select(Box::pin(interrupt.recv()), Box::pin(terminate.recv()));
    let cloud = tokio::select! {
        cloud = start => cloud?,
        _ = &mut stop_signal => return Ok(()),
    };
    let environment_path = cloud.get_environment_path();
    // A full disk under the log must not stop the cloud.
    let _ =
        writeln!(std::io::stderr(), "The cloud is ready. To use it:  set -a; . {}; set +a", environment_path.display());
    stop_signal.await;
    cloud.stop_cloud().await
}
