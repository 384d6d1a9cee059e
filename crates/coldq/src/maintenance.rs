//! `coldq history`, `coldq cancel` and `coldq gc`.

use std::time::Duration;

use anyhow::{Result, bail};
use arrow::array::AsArray;
use arrow::compute::kernels::cast_utils::string_to_timestamp_nanos;
use arrow::datatypes::Float64Type;
use clap::Args;
use coldq_client::{Connection, ExpiryReport, HistoryFilter, QueryId, format_bytes, format_count};
use coldq_protocol::FailureKind;

use crate::output::OutputArgs;
use crate::terminal::print_message;
use crate::versions::CatalogArgs;

pub const DEFAULT_HISTORY_LENGTH: usize = 20;

#[derive(Debug, Args)]
pub struct HistoryArgs {
    /// Number of queries to list [default: 20, or all with --since or --by-user]
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    /// List only this user's queries
    #[arg(long, value_name = "NAME")]
    user: Option<String>,
    /// List the queries from this date or time on, which is UTC unless it has an offset
    #[arg(long = "since", value_name = "TIME", value_parser = parse_unix_ms)]
    since_unix_ms: Option<u64>,
    /// List the queries before this date or time
    #[arg(long = "before", value_name = "TIME", value_parser = parse_unix_ms)]
    before_unix_ms: Option<u64>,
    /// Print each user's number of queries and their cost, instead of the queries
    #[arg(long = "by-user")]
    sums_by_user: bool,
    #[command(flatten)]
    output: OutputArgs,
}

fn parse_unix_ms(text: &str) -> Result<u64> {
    Ok(string_to_timestamp_nanos(text)?.max(0) as u64 / 1_000_000)
}

pub async fn run_history_command(mut args: HistoryArgs) -> Result<()> {
    args.output.max_row_count.get_or_insert(u64::MAX);
    args.output.check_output()?;
    let default_limit =
        if args.sums_by_user || args.since_unix_ms.is_some() { usize::MAX } else { DEFAULT_HISTORY_LENGTH };
    let filter = HistoryFilter {
        max_query_count: args.limit.unwrap_or(default_limit),
        user: args.user,
        start_unix_ms: args.since_unix_ms.unwrap_or(0)..args.before_unix_ms.unwrap_or(u64::MAX),
    };
    let connection = Connection::from_environment()?;
    let history = match args.sums_by_user {
        true => connection.sum_costs_by_user(filter).await?,
        false => connection.read_history(filter).await?,
    };
    let total_dollars = arrow::compute::sum(history["cost_dollars"].as_primitive::<Float64Type>()).unwrap_or(0.0);
    args.output.write_batch(history.clone()).await?;
    print_message(&format!("{} listed, ${total_dollars:.4} in total", history.num_rows()));
    Ok(())
}

pub async fn run_cancel_command(query_id: QueryId) -> Result<()> {
    match Connection::from_environment()?.cancel_query(query_id).await?.result {
        Err(failure) if failure.kind == FailureKind::Cancelled => {
            print_message(&format!("query {query_id} is cancelled"))
        }
        Err(failure) if failure.kind != FailureKind::Deleted => bail!("query {query_id} had already failed: {failure}"),
        _ => bail!("query {query_id} had already succeeded"),
    }
    Ok(())
}

pub async fn run_gc_command(
    catalog: CatalogArgs,
    result_retention: Option<Duration>,
    version_retention: Option<Duration>,
) -> Result<()> {
    let connection = catalog.open_connection().await?;
    if let Some(retention) = result_retention {
        print_message(&format!("deleted {}", format_count(connection.delete_old_results(retention).await?, "result")));
    }
    if let Some(retention) = version_retention {
        let ExpiryReport { version_count, deleted_files: files, backup_lease, denied_url } =
            connection.expire_versions(retention).await?;
        if let Some(lease) = backup_lease {
            print_message(&format!("a backup holds the lease `{lease}`, so a later run deletes the expired files"));
        } else if let Some(url) = denied_url {
            print_message(&format!(
                "listing `{}` is denied, so a backup may hold a lease there, and files stay for seven days after their \
                 versions expire; allow s3:ListBucket for that prefix to delete them now",
                url.join("catalog/retained/")
            ));
        }
        print_message(&format!(
            "expired {} and deleted {} ({})",
            format_count(version_count, "dataset version"),
            format_count(files.len() as u64, "written file"),
            format_bytes(files.iter().map(|file| file.size).sum()),
        ));
    }
    let report = connection.collect_garbage().await?;
    report.read_errors.iter().for_each(|error| print_message(&format!("warning: skipped a query or write: {error}")));
    print_message(&format!(
        "deleted {} ({}) and committed {}",
        format_count(report.deleted_object_count, "object"),
        format_bytes(report.deleted_byte_count),
        format_count(report.timed_out_query_count, "overdue timeout"),
    ));
    Ok(())
}
