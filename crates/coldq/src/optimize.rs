//! `coldq table optimize`.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::Args;
use coldq_catalog::TableOrder;
use coldq_client::{
    Connection, DEFAULT_MAX_COST_DOLLARS, OptimizeStep, QueryOptions, TableOptimizer, WrittenStep, format_count,
};

use crate::query::{parse_dollars, parse_timeout};
use crate::terminal::{InterruptListener, create_watcher, print_line, print_message, print_version};

#[derive(Args)]
pub struct OptimizeArgs {
    name: String,
    /// Columns whose values get their own files. Each value of the first is one step. A timestamp stands for its UTC date
    #[arg(long = "partition-by", value_name = "COLUMNS", value_delimiter = ',', requires = "sort_columns")]
    partition_columns: Vec<String>,
    /// The order within a partition. Rows that tie keep their order [default: the table's last --partition-by and --sort-by]
    #[arg(long = "sort-by", value_name = "COLUMNS", value_delimiter = ',')]
    sort_columns: Vec<String>,
    /// Print the estimate of each step, and launch nothing
    #[arg(long)]
    dry_run: bool,
    /// The workers of each step. Steps then run one at a time [default: sized from the work]
    #[arg(long = "workers", value_name = "N")]
    worker_count: Option<u32>,
    /// The time allowed for each step
    #[arg(long, default_value = "10m", value_parser = parse_timeout)]
    timeout: Duration,
    /// The cost limit of each step
    #[arg(long = "max-cost", value_name = "DOLLARS", env = "COLDQ_MAX_COST")]
    #[arg(default_value_t = DEFAULT_MAX_COST_DOLLARS, value_parser = parse_dollars)]
    max_cost_dollars: f64,
    /// The cost limit of all steps together. A later run continues with the steps that are left
    #[arg(long = "max-total-cost", value_name = "DOLLARS", value_parser = parse_dollars)]
    max_total_cost_dollars: Option<f64>,
}

pub async fn run_optimize_command(connection: &Connection, args: OptimizeArgs) -> Result<()> {
    let listener = InterruptListener::start()?;
    let watcher = create_watcher(listener.get_interrupt());
    let mut options =
        QueryOptions { timeout: args.timeout, max_cost_dollars: args.max_cost_dollars, ..QueryOptions::default() };
    options.plan.worker_count = args.worker_count;
    let order = TableOrder { partition_columns: args.partition_columns, sort_columns: args.sort_columns };
    let order = (!order.sort_columns.is_empty()).then_some(order);
    let remaining_dollars = Cell::new(args.max_total_cost_dollars.unwrap_or(f64::INFINITY));
    let optimizer = TableOptimizer {
        connection,
        table_name: &args.name,
        order,
        options,
        remaining_dollars,
        watcher: &watcher,
        committer: Default::default(),
        conflict: Default::default(),
    };
    let (estimated_dollars, committed_version, committed_count) = (Cell::new(0.0), Cell::new(None), Cell::new(0));
    let print_estimate = async |step: OptimizeStep| {
        estimated_dollars.update(|dollars| dollars + step.statement.estimate_cost_dollars());
        print_line(&format!("{}: {}", step.label, step.statement.describe_estimate()))
    };
    let write_step = async |step: OptimizeStep| {
        let (label, is_total_binding) = (step.label.clone(), optimizer.remaining_dollars.get() < args.max_cost_dollars);
        match optimizer.write_step(step).await {
            Err(error) if is_total_binding && error.is_over_cost_limit() => {
                let cause = error.format_without_cost_hint();
                bail!("{label} exceeds what is left of --max-total-cost: {cause}; raise --max-total-cost");
            }
            // Other steps have lowered `remaining_dollars`, so either limit may have stopped it.
            Err(error) if optimizer.remaining_dollars.get() < args.max_cost_dollars && error.is_over_cost_limit() => {
                bail!("{label}: {}; raise --max-cost and --max-total-cost", error.format_without_cost_hint());
            }
            result => Ok((label, result?)),
        }
    };
    let commit_step = async |(label, step): (String, WrittenStep)| {
        let Some(change) = optimizer.commit_step(step).await? else {
            print_message(&format!("{label}: discarded, since another statement has changed its sources"));
            return Ok(());
        };
        print_message(&format!("{label}: {}", change.describe_summary()));
        committed_count.update(|count| count + 1);
        committed_version.update(|number| change.dataset_version.max(number));
        Ok(())
    };
    let step_count = match args.dry_run {
        true => optimizer.visit_steps(print_estimate, async |()| Ok(())).await,
        false => optimizer.visit_steps(write_step, commit_step).await,
    };
    let step_count = match step_count {
        Ok(count) => optimizer.check_conflicts().await.map(|()| count).map_err(anyhow::Error::from),
        Err(error) => Err(error),
    };
    // The error describes only its own step.
    let step_count = step_count.map_err(|error| match committed_count.get() {
        0 => error,
        count => {
            error.context(format!("the table keeps {}, but another step failed", format_count(count, "finished step")))
        }
    })?;
    let (estimated_dollars, mut committed_version) = (estimated_dollars.get(), committed_version.get());
    if committed_version.is_none() && !args.dry_run {
        committed_version = Some(optimizer.store_order().await?);
    }
    drop(watcher);
    let steps = format_count(step_count as u64, "step");
    let Some(version_number) = committed_version else {
        return print_line(&format!("{steps}, ${estimated_dollars:.4}"));
    };
    print_message(&format!("`{}` is in order after {steps}", args.name));
    print_version(version_number);
    Ok(())
}
