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
    let filter = std::env::var("RUST_LOG").unwrap_or_else(|_| "coldq_store=info".to_owned());
    tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).with_ansi(false).init();
    match Command::parse() {
        Command::Index(args) => run_index_node(args).await,
        Command::StaleIndex(args) => run_index_node(NodeArgs { inject_stale_reads: true, ..args }).await,
        Command::Store(args) => run_store_node(args).await,
    }
}
