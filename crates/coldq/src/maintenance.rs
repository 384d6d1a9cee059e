//! `coldq history`, `coldq cancel` and `coldq gc`.

use anyhow::{Result, bail};
use clap::Args;
use coldq_client::{Connection, QueryId, format_bytes, format_count};
use coldq_protocol::FailureKind;

use crate::output::OutputArgs;

#[derive(Debug, Args)]
pub struct HistoryArgs {
    /// Number of queries to list
    #[arg(long, default_value_t = 20, value_name = "N")]
    limit: usize,
    #[command(flatten)]
    output: OutputArgs,
}

pub async fn run_history_command(mut args: HistoryArgs) -> Result<()> {
    args.output.max_row_count.get_or_insert(u64::MAX);
    args.output.check_output()?;
    args.output.write_batch(Connection::from_environment()?.read_history(args.limit).await?).await
}

pub async fn run_cancel_command(query_id: QueryId) -> Result<()> {
    match Connection::from_environment()?.cancel_query(query_id).await?.result {
        Err(failure) if failure.kind == FailureKind::Cancelled => eprintln!("query {query_id} is cancelled"),
        Err(failure) => bail!("query {query_id} had already failed: {failure}"),
        Ok(_) => bail!("query {query_id} had already succeeded"),
    }
    Ok(())
}

pub async fn run_gc_command() -> Result<()> {
    let report = Connection::from_environment()?.collect_garbage().await?;
    report.read_errors.iter().for_each(|error| eprintln!("warning: skipped a query: {error}"));
    eprintln!(
        "deleted {} ({}) and committed {}",
        format_count(report.deleted_object_count, "object"),
        format_bytes(report.deleted_byte_count),
        format_count(report.timed_out_query_count, "overdue timeout"),
    );
    Ok(())
}
