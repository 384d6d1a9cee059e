//! Pushes the keys of a small build side into the scan of the probe side, which then skips pages without them.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan, evaluate_expressions};
use coldq_scan::TableScanExec;
use datafusion::arrow::array::{Array, RecordBatch};
use datafusion::common::{NullEquality, ScalarValue};
use datafusion::error::Result;
use datafusion::physical_expr::expressions::{Column, in_list, lit};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::HashJoinExec;
use itertools::Itertools;

use super::runtime_filters::{drops_unmatched_probe_rows, find_source_column};
use super::shared_input::replace_leaf;

/// More keys rarely leave a page out, and the test of each row repeats the join's own work.
const MAX_BUILD_ROW_COUNT: usize = 1024;

/// A join key that is the first sort column of the probe side's table.
pub(super) struct KeyFilter {
    build_key: Expression,
    scan: TableScanExec,
    column_index: usize,
}

/// Follows an output column of `plan` through filters and projections to a scan without a limit.
fn find_scan_column(plan: &Plan, column_index: usize) -> Option<(&TableScanExec, usize)> {
    if let Some(scan) = plan.downcast_ref::<TableScanExec>() {
        return scan.get_limit().is_none().then_some((scan, column_index));
    }
    let (_, input_index) = find_source_column(plan, column_index).filter(|_| plan.children().len() == 1)?;
    find_scan_column(plan.children()[0], input_index)
}

impl KeyFilter {
    pub fn detect(join: &HashJoinExec) -> Option<Self> {
        if !drops_unmatched_probe_rows(join) || join.null_equality() == NullEquality::NullEqualsNull {
            return None;
        }
        join.on().iter().find_map(|(build_key, probe_key)| {
            let (scan, column_index) = find_scan_column(join.right(), probe_key.downcast_ref::<Column>()?.index())?;
            let field = scan.schema().field(column_index).clone();
            let data_type = field.data_type();
            let is_useful = scan.get_sort_hint().first() == Some(&field.name().as_str())
                && (data_type.is_string() || data_type.is_integer() || data_type.is_temporal())
                && build_key.data_type(&join.left().schema()).ok()? == *data_type;
            is_useful.then(|| Self { build_key: Arc::clone(build_key), scan: scan.clone(), column_index })
        })
    }

    /// Returns a plan with those rows of `probe` that may match `build_batches`, and possibly others.
    pub fn filter_probe(&self, probe: &Plan, build_batches: &[RecordBatch]) -> Result<Plan> {
        if build_batches.iter().map(RecordBatch::num_rows).sum::<usize>() > MAX_BUILD_ROW_COUNT {
            return Ok(Arc::clone(probe));
        }
        let mut keys = Vec::new();
        for batch in build_batches {
            let column = evaluate_expressions([&self.build_key], batch)?.remove(0);
            for row_index in (0..column.len()).filter(|&row_index| column.is_valid(row_index)) {
                keys.push(ScalarValue::try_from_array(&column, row_index)?);
            }
        }
        let schema = self.scan.schema();
        let column = Arc::new(Column::new(schema.field(self.column_index).name(), self.column_index));
        let filter = match keys.is_empty() {
            true => lit(false),
            false => in_list(column, keys.into_iter().unique().map(lit).collect(), &false, &schema)?,
        };
        replace_leaf(probe, Arc::new(self.scan.with_filter(&filter)?))
    }
}
