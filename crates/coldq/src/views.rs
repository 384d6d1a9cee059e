//! The materialized views in `coldq table refresh` and `coldq table list`.

use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Args;
use coldq_catalog::{DatasetVersion, Materialization};
use coldq_client::{Connection, DEFAULT_MAX_COST_DOLLARS, QueryOptions, ViewRefresher, format_materialized_view};

use crate::query::parse_dollars;
use crate::terminal::{InterruptListener, create_watcher, print_line, print_message};

const DEFAULT_STEP_TIMEOUT: Duration = Duration::from_mins(10);

#[derive(Args)]
pub struct ViewCostLimits {
    /// The cost limit of each query that computes partitions of a materialized view.
    #[arg(long = "max-cost", value_name = "DOLLARS", env = "COLDQ_MAX_COST")]
    #[arg(default_value_t = DEFAULT_MAX_COST_DOLLARS, value_parser = parse_dollars)]
    max_cost_dollars: f64,
    /// The cost limit of all those queries together. A later run continues with the partitions that are left.
    #[arg(long = "max-total-cost", value_name = "DOLLARS", value_parser = parse_dollars)]
    max_total_cost_dollars: Option<f64>,
}

#[derive(Default)]
pub struct RefreshedViews {
    pub version_number: Option<u64>,
    /// The name and the error of each view that may still miss partitions.
    pub failures: Vec<(String, String)>,
}

/// A `timeout` covers the whole command, which began at `start_time`.
pub async fn refresh_views(
    connection: &Connection,
    names: &[String],
    limits: &ViewCostLimits,
    (start_time, timeout): (Instant, Option<Duration>),
    listener: &InterruptListener,
) -> Result<RefreshedViews> {
    let mut refreshed = RefreshedViews::default();
    if names.is_empty() {
        return Ok(refreshed);
    }
    let options = QueryOptions {
        timeout: timeout.unwrap_or(DEFAULT_STEP_TIMEOUT),
        start_time: timeout.map(|_| start_time),
        max_cost_dollars: limits.max_cost_dollars,
        ..QueryOptions::default()
    };
    let (watcher, remaining_dollars) =
        (&create_watcher(listener.get_interrupt()), limits.max_total_cost_dollars.unwrap_or(f64::INFINITY));
    let mut refresher = ViewRefresher { connection, options, remaining_dollars, watcher };
    for name in names {
        match refresher.refresh_view(name, |step| print_message(&step.describe_summary())).await {
            Ok(number) => refreshed.version_number = Some(number),
            Err(error) if error.is_cancellation() => {
                return Err(anyhow::Error::from(error).context(format!("cannot refresh `{name}`")));
            }
            Err(error) if error.is_over_cost_limit() && refresher.remaining_dollars < limits.max_cost_dollars => {
                let cause = format!("{}; raise --max-total-cost", error.format_without_cost_hint());
                refreshed.failures.push((name.clone(), cause));
            }
            Err(error) => refreshed.failures.push((name.clone(), error.to_string())),
        }
    }
    Ok(refreshed)
}

pub async fn print_materialized_views(connection: &Connection, version: &DatasetVersion) -> Result<()> {
    let describe_view = async |name: &String| match connection.describe_partitions(version, name).await {
        Ok(status) => status,
        Err(error) => format!("error: {error}").replace(char::is_control, " "),
    };
    let statuses = futures::future::join_all(version.materializations.keys().map(describe_view)).await;
    for ((name, Materialization { partition_column, time_zone }), status) in
        version.materializations.iter().zip(statuses)
    {
        let definition = format_materialized_view(&version.views[name], partition_column);
        let sql = format!("SET TimeZone = '{time_zone}'; {definition}").replace('\n', "\n\t\t");
        print_line(&format!("{name}\tmaterialized view, {status}\t{sql}"))?;
    }
    Ok(())
}
