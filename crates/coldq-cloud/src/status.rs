//! `coldq cloud status`: the counters of both stand-ins, read through the Lambda endpoint.

use std::io::Write;

use anyhow::Context;
use coldq_aws::{CloudConfig, LambdaClient};
use coldq_launcher::{ClusterStatus, LauncherStatus, STATUS_PATH};
use coldq_profile::Prices;
use coldq_store::{RequestCounts, StoreStatus};
use serde::Serialize;
use serde_json::Value;

#[derive(Debug, clap::Args)]
pub(crate) struct StatusArgs {
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
    /// Add a record of each worker process.
    #[arg(long, requires = "json")]
    invocations: bool,
    /// Only the records of the workers that were spawned at or after this time.
    #[arg(long, requires = "invocations", default_value_t = 0)]
    since_unix_ms: u64,
}

#[derive(Serialize)]
struct StatusReport {
    profile: String,
    cost_dollars: f64,
    launcher_cost_dollars: f64,
    store_cost_dollars: f64,
    #[serde(flatten)]
    launcher: LauncherStatus,
    /// `None` with an external store.
    store: Option<StoreStatus>,
}

pub(crate) async fn fetch_status(
    client: &LambdaClient,
    records_since_unix_ms: Option<u64>,
) -> anyhow::Result<ClusterStatus> {
    let query = records_since_unix_ms.map(|time| format!("?invocations_since={time}")).unwrap_or_default();
    let document = client.get_document(&format!("{STATUS_PATH}{query}")).await?;
    serde_json::from_slice(&document).context("the Lambda endpoint did not return a status document")
}

pub(crate) async fn print_status(args: &StatusArgs) -> anyhow::Result<()> {
    let client = LambdaClient::new(&CloudConfig::from_environment()?);
    let ClusterStatus { profile, launcher, store } =
        fetch_status(&client, args.invocations.then_some(args.since_unix_ms)).await?;
    let launcher_cost_dollars = launcher.counters.worker_gb_seconds * profile.prices.dollars_per_gb_second
        + launcher.counters.execution_count as f64 * profile.prices.dollars_per_million_invocations / 1e6;
    let store: Option<StoreStatus> = serde_json::from_value(store).context("the store's status is malformed")?;
    let store_cost_dollars = store.as_ref().map_or(0.0, |store| compute_store_cost_dollars(store, &profile.prices));
    let cost_dollars = launcher_cost_dollars + store_cost_dollars;
    let report = StatusReport {
        profile: profile.name,
        cost_dollars,
        launcher_cost_dollars,
        store_cost_dollars,
        launcher,
        store,
    };
    let mut output = std::io::stdout().lock();
    if args.json {
        return Ok(writeln!(output, "{}", serde_json::to_string_pretty(&report)?)?);
    }
    Ok(write_scalars(&mut output, "", &serde_json::to_value(report)?)?)
}

fn compute_store_cost_dollars(store: &StoreStatus, prices: &Prices) -> f64 {
    let RequestCounts { get_count, head_count, put_count, list_count, .. } = store.requests;
    let read_dollars = (get_count + head_count) as f64 * prices.dollars_per_million_get_or_head / 1e6;
    read_dollars + (put_count + list_count) as f64 * prices.dollars_per_million_put_or_list / 1e6
}

/// Writes the numbers and names of `value`, and the lists of names, one per line.
fn write_scalars(output: &mut impl Write, path: &str, value: &Value) -> std::io::Result<()> {
    match value {
        Value::Object(fields) => fields.iter().try_for_each(|(name, field)| {
            write_scalars(output, format!("{path}.{name}").trim_start_matches('.'), field)
        }),
        Value::Array(items) if !items.iter().all(Value::is_string) => Ok(()),
        _ => writeln!(output, "{path:<48} {value}"),
    }
}
