//! Pruned Parquet scans with parallel ranged reads.
//!
//! On the client, [`ParquetTable`] prunes manifests, files and row groups, and plans a [`TableScanExec`] over the
//! remaining [`Split`]s. On a worker, `read` prunes pages and fetches bytes ahead of `decode`.

mod codec;
mod computed_bounds;
mod cyclic_ranges;
mod decode;
mod definition;
mod early_start;
mod estimates;
mod exec;
mod join_filter;
mod join_keys;
mod local_time_ranges;
mod matched_files;
mod partition_ranges;
mod planning;
mod provider;
mod pruning;
mod read;
mod runtime_filter;
mod sort_advice;
mod split;
mod time_buckets;
mod top_rows;
mod value_lists;
mod virtual_columns;

pub use codec::TableScanCodec;
pub use coldq_catalog::{ColumnStatistics as ColumnBounds, ColumnSubstitution};
pub use estimates::{Assumption, FREQUENT_VALUE_FRACTION, LOW_SELECTIVITY};
pub use exec::{TableScanExec, TaskAssignment};
pub use join_filter::{
    JoinFilter, KeyTimes, ListSplits, ScanListedSplits, SearchWindow, SelectUncoveredRows, SummarizeDomain, TimeBound,
    merge_ranges,
};
pub use join_keys::JoinKeys;
pub use provider::{DeferManifestReads, ParquetTable, open_tables};
pub use pruning::is_nondecreasing;
pub use read::{RowGroupSummary, TaskScans};
pub use runtime_filter::RuntimeFilter;
pub use sort_advice::SortAdvice;
pub use split::{ScanFile, Split, divide_splits};
pub use top_rows::TopRows;
pub use value_lists::UnitedScan;

/// Wraps `error` so that the worker reports it as transient or deterministic.
fn convert_error(error: coldq_catalog::CatalogError) -> datafusion::error::DataFusionError {
    coldq_fragment::wrap_task_error(error.into())
}
