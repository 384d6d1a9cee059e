//! Runs a query whose rows are stored. Later queries observe their order, as in `first` or `rowid`.
//!
//! The sort that gives this order is sized from estimates, so that small writes stay in one task. If the estimates were
//! too low and a worker's resources are exhausted, the query runs again with the next [`SortStrategy`].

use std::time::Instant;

use crate::{ClientError, QueryOptions, Result};

const UNSORTED_WARNING: &str =
    " (warning: the rows are stored in an unspecified order, because sorting them exceeded the workers' resources)";

#[derive(Clone, Copy, PartialEq, Eq)]
enum SortStrategy {
    Estimated,
    /// The scheduler chooses the sort's width from the measured size of its input.
    Measured,
    /// Only an `ORDER BY` sorts.
    Omitted,
}

pub(crate) struct StoredRows<T> {
    pub output: T,
    /// The cost of the runs that failed.
    pub failed_run_dollars: f64,
    /// A suffix for the statement's description. Empty if the rows have the order of their query.
    pub warning: &'static str,
}

/// `run_query` must have no effect if it fails. All its calls share the timeout and the cost limit of `options`.
pub(crate) async fn store_rows_in_order<T, F: Future<Output = Result<T>>>(
    options: &QueryOptions,
    run_query: impl Fn(QueryOptions) -> F,
) -> Result<StoredRows<T>> {
    let start_time = options.start_time.or_else(|| Some(Instant::now()));
    let (mut strategy, mut failed_run_dollars) = (SortStrategy::Estimated, 0.0);
    loop {
        let max_cost_dollars = (options.max_cost_dollars - failed_run_dollars).max(0.0);
        let mut options = QueryOptions { start_time, max_cost_dollars, ..options.clone() };
        options.sql.preserves_row_order = strategy != SortStrategy::Omitted;
        options.plan.measures_sort_input = strategy == SortStrategy::Measured;
        strategy = match run_query(options).await {
            Ok(output) => {
                let warning = if strategy == SortStrategy::Omitted { UNSORTED_WARNING } else { "" };
                return Ok(StoredRows { output, failed_run_dollars, warning });
            }
            Err(ClientError::Failed { report, failure })
                if strategy != SortStrategy::Omitted && failure.message.contains("Resources exhausted") =>
            {
                failed_run_dollars += report.statistics.cost_dollars;
                if strategy == SortStrategy::Estimated { SortStrategy::Measured } else { SortStrategy::Omitted }
            }
            Err(ClientError::CostLimit { .. }) if strategy == SortStrategy::Measured => SortStrategy::Omitted,
            Err(error) => return Err(error),
        };
    }
}
