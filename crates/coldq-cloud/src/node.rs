//! `coldq cloud node`: runs one node of either service.

use std::sync::Arc;

use coldq_launcher::{LauncherArgs, run_launcher_node};
use coldq_profile::ClusterSecret;
use coldq_store::{NodeArgs, StoreAdmin, run_index_node, run_store_node};
use futures::FutureExt;

#[derive(Debug, clap::Subcommand)]
pub(crate) enum NodeCommand {
    /// A replica of the store's key index.
    Index(NodeArgs),
    /// An S3 gateway and block server.
    Store(NodeArgs),
    /// A Lambda endpoint that runs workers.
    Launcher {
        #[command(flatten)]
        args: LauncherArgs,
        /// The store's index nodes, for `coldq cloud status`.
        #[arg(long, value_delimiter = ',')]
        index_peers: Vec<String>,
        /// The store nodes, for `coldq cloud status`.
        #[arg(long, value_delimiter = ',')]
        store_peers: Vec<String>,
    },
}

impl NodeCommand {
    /// Several nodes may share a large machine, where a thread per core and node only adds wake-ups.
    pub fn get_max_thread_count(&self) -> Option<usize> {
        Some(if matches!(self, Self::Launcher { .. }) { 2 } else { 8 })
    }

    pub async fn run_node(self) -> anyhow::Result<()> {
        match self {
            Self::Index(args) => run_index_node(args).await,
            Self::Store(args) => run_store_node(args).await,
            Self::Launcher { args, index_peers, store_peers } => {
                let secret = ClusterSecret::read_file(&args.common.secret_file)?;
                let admin =
                    (!store_peers.is_empty()).then(|| Arc::new(StoreAdmin::new(&index_peers, &store_peers, &secret)));
                run_launcher_node(args, Box::new(move || get_store_status(admin.clone()).boxed())).await
            }
        }
    }
}

async fn get_store_status(admin: Option<Arc<StoreAdmin>>) -> serde_json::Value {
    match admin {
        Some(admin) => serde_json::json!(admin.get_status().await),
        None => serde_json::Value::Null,
    }
}
