//! Tells a scan that only its first rows in some order are used: by a top-k, or by `min` and `max`.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_functions::AggregateId;
use coldq_scan::TopRows;
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::error::Result;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateMode;
use datafusion::physical_plan::placeholder_row::PlaceholderRowExec;

use crate::distribute::aggregate::{counts_all_rows, create_aggregate, find_raw_aggregate};
use crate::row_pipeline::{ScanSource, list_columns, project_columns, substitute_columns};

/// With a larger limit, the threshold rejects too few rows of a task to pay for its upkeep.
const MAX_TOP_ROW_COUNT: usize = 20_000;

/// Returns `key` over the scan of `source`, if a comparison can test it against a threshold.
pub(crate) fn lower_key(
    source: &ScanSource,
    key: &Expression,
    options: SortOptions,
    count: usize,
) -> Result<Option<TopRows>> {
    let key = substitute_columns(key, &source.columns)?;
    let data_type = key.data_type(&source.scan.schema())?;
    let is_comparable = data_type.is_numeric()
        || data_type == DataType::Utf8View
        || (data_type.is_temporal() && !matches!(data_type, DataType::Interval(_)));
    Ok((is_comparable && !is_volatile(&key)).then(|| TopRows { key: PhysicalSortExpr::new(key, options), count }))
}

/// Returns a plan with at least the first `count` rows of `input`, in any order whose first key is `key`.
pub(crate) fn limit_scan_to_top_rows(input: &Plan, key: &PhysicalSortExpr, count: usize) -> Result<Plan> {
    if count <= MAX_TOP_ROW_COUNT
        && let Some(source) = ScanSource::detect(input)?
        && let Some(top_rows) = lower_key(&source, &key.expr, key.options, count)?
    {
        return project_columns(Arc::new(source.scan.with_top_rows(top_rows)?), &source.columns, &input.schema());
    }
    Ok(Arc::clone(input))
}

/// Rewrites an aggregate without keys that has only `min`, `max` and counts that the catalog knows. It counts nothing,
/// and reads only the splits that may hold an extreme. Returns `None` unless that saves rows.
pub(crate) fn answer_aggregate_from_statistics(node: &Plan) -> Result<Option<Plan>> {
    let Some(aggregate) = find_raw_aggregate(node) else { return Ok(None) };
    if !aggregate.group_expr().is_true_no_grouping() || aggregate.filter_expr().iter().any(Option::is_some) {
        return Ok(None);
    }
    let Some(source) = ScanSource::detect(aggregate.input())? else { return Ok(None) };
    let (mut columns, mut extremes) = (list_columns(&node.schema()), Vec::new());
    for (column, function) in columns.iter_mut().zip(aggregate.aggr_expr()) {
        if let (Some(extreme @ (AggregateId::Min | AggregateId::Max)), [argument]) =
            (AggregateId::identify_function(function.fun()), &function.expressions()[..])
        {
            let options = SortOptions { descending: extreme == AggregateId::Max, nulls_first: false };
            let Some(top_rows) = lower_key(&source, argument, options, 1)? else { return Ok(None) };
            extremes.push(top_rows);
        } else if let Some(row_count) = source.scan.get_exact_output_row_count().filter(|_| counts_all_rows(function)) {
            *column = lit(row_count as i64);
        } else {
            return Ok(None);
        }
    }
    let input: Plan = if extremes.is_empty() {
        Arc::new(PlaceholderRowExec::new(Arc::new(Schema::empty())))
    } else {
        let scan = source.scan.keep_extreme_rows(&extremes)?;
        if scan.get_row_count() == source.scan.get_row_count() {
            return Ok(None);
        }
        let rows = project_columns(Arc::new(scan), &source.columns, &aggregate.input().schema())?;
        create_aggregate(aggregate, AggregateMode::Single, &rows)?
    };
    project_columns(input, &columns, &node.schema()).map(Some)
}
