//! Runs one node without the rest of `coldq`, for this crate's process tests and benchmarks.

use clap::Parser;
use coldq_store::{NodeArgs, run_index_node, run_store_node};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
enum Command {
    Index(NodeArgs),
    /// An index node with a deliberate bug: it answers reads after it has lost its quorum
    StaleIndex(NodeArgs),
    Store(NodeArgs),
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let _log_guard = coldq_profile::start_logging("coldq_store=info")?;
    match Command::parse() {
        Command::Index(args) => run_index_node(args).await,
        Command::StaleIndex(args) => run_index_node(NodeArgs { inject_stale_reads: true, ..args }).await,
        Command::Store(args) => run_store_node(args).await,
    }
}
