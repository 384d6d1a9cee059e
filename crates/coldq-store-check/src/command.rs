//! The command that checks a running store.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use coldq_aws::{CloudConfig, ObjectLocation, S3Client};
use tokio_util::sync::CancellationToken;

use crate::{RecorderOptions, check_history, record_history};

#[derive(Debug, clap::Args)]
pub struct CheckStoreArgs {
    /// S3 endpoints, as URLs or HOST:PORT. The credentials and the region come from the AWS variables
    #[arg(long, required = true, value_delimiter = ',')]
    endpoints: Vec<String>,
    /// Created if it does not exist. Each run writes under a new prefix, and leaves its objects
    #[arg(long, default_value = "linearizability-check")]
    bucket: String,
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..=256))]
    clients: u16,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Save the history to this JSON file
    #[arg(long)]
    history: Option<PathBuf>,
}

/// Prints the report as JSON, and fails unless the check passed.
pub async fn run_check_store(args: CheckStoreArgs) -> anyhow::Result<()> {
    let endpoints =
        args.endpoints.iter().map(|endpoint| create_client(endpoint)).collect::<anyhow::Result<Vec<_>>>()?;
    endpoints[0].create_bucket(&args.bucket).await?;
    let prefix = ObjectLocation::new(&args.bucket, format!("run-{:016x}/", rand::random::<u64>()));
    let options = RecorderOptions { prefix, client_count: args.clients.into(), seed: args.seed };
    let stop = CancellationToken::new();
    let stop_later = async {
        tokio::time::sleep(args.duration).await;
        stop.cancel();
    };
    let (history, ()) = tokio::join!(record_history(&endpoints, &options, stop.clone()), stop_later);
    if let Some(path) = &args.history {
        std::fs::write(path, serde_json::to_vec(&history)?)
            .with_context(|| format!("cannot write `{}`", path.display()))?;
    }
    let report = check_history(&history);
    println!("{}", serde_json::to_string_pretty(&report)?);
    ensure!(report.is_passed(), "the history of seed {} under {} failed the check", args.seed, options.prefix);
    Ok(())
}

fn create_client(endpoint: &str) -> anyhow::Result<S3Client> {
    let url = if endpoint.contains("://") { endpoint.to_owned() } else { format!("http://{endpoint}") };
    let get_variable =
        |name: &str| if name == "AWS_ENDPOINT_URL_S3" { Some(url.clone()) } else { std::env::var(name).ok() };
    Ok(S3Client::new(&CloudConfig::from_variables(&get_variable)?))
}
