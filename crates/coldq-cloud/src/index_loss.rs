//! `coldq cloud accept-index-loss`: ends an outage that lost index nodes cause.

use std::io::Write;
use std::path::PathBuf;

use coldq_profile::ClusterSecret;
use coldq_store::StoreAdmin;

#[derive(Debug, clap::Args)]
pub(crate) struct AcceptIndexLossArgs {
    /// HOST:PORT of every index node, including the lost ones, in the order of the nodes' own --index-peers.
    #[arg(long, value_delimiter = ',', required = true)]
    index_peers: Vec<String>,
    /// File with the cluster secret.
    #[arg(long)]
    secret_file: PathBuf,
}

pub(crate) async fn accept_index_loss(args: &AcceptIndexLossArgs) -> anyhow::Result<()> {
    let admin = StoreAdmin::new(&args.index_peers, &[], &ClusterSecret::read_file(&args.secret_file)?);
    let message = match &admin.accept_index_loss().await?[..] {
        [] => "Every index group has a leader. Nothing was changed.".to_owned(),
        groups => format!("Index groups {groups:?} continue from their most recent reachable replicas."),
    };
    Ok(writeln!(std::io::stdout(), "{message}")?)
}
