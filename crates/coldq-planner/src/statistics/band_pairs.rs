//! Recognizes the bands with so few pairs that listing them costs less than a band aggregate.

use coldq_fragment::{Expression, Plan};
use coldq_operators::band::BandSpecification;
use coldq_operators::window::{WindowCall, get_window_expressions};
use coldq_scan::FREQUENT_VALUE_FRACTION;
use datafusion::error::Result;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::WindowExpr;

use super::CardinalityEstimator;
use crate::columns::{get_column_index, get_column_indices};
use crate::row_pipeline::{RowPipeline, substitute_all};
use crate::time_bounds::find_time_bounds;

/// True if the intervals of `right` each reach from a row to its neighbor with the same keys, as `lead(ts)` does.
pub(crate) fn has_disjoint_intervals(specification: &BandSpecification, right: &Plan) -> Result<bool> {
    let Some(bounds) = &specification.right_bounds else { return Ok(false) };
    let pipeline = RowPipeline::decompose(right)?;
    let Some(windows) = get_window_expressions(&pipeline.source) else { return Ok(false) };
    let key_indices = get_column_indices(&substitute_all(&specification.right_keys, &pipeline.columns)?);
    let is_key = |key: &Expression| get_column_index(key).is_some_and(|index| key_indices.contains(&index));
    let is_neighbor = |window: &dyn WindowExpr| {
        matches!(WindowCall::parse(window), Some(WindowCall::Shift { offset: -1 | 1, .. }))
            && window.partition_by().iter().all(is_key)
    };
    let first_index = pipeline.source.children()[0].schema().fields().len();
    for bound in &bounds.0 {
        let columns = collect_columns(&pipeline.lower_expression(&bound.value)?);
        let mut window_indices = columns.iter().filter_map(|column| column.index().checked_sub(first_index));
        if window_indices.any(|index| is_neighbor(&*windows[index])) {
            return Ok(true);
        }
    }
    Ok(false)
}

impl CardinalityEstimator {
    /// Returns a high estimate of the rows of `right` in a band of `width`, or infinity if its times have no bounds.
    pub fn estimate_rows_per_band(
        &mut self,
        specification: &BandSpecification,
        right: &Plan,
        width: u64,
    ) -> Result<f64> {
        let (first, last) = find_time_bounds(&specification.right_time, right)?;
        if first.unsigned_abs().max(last.unsigned_abs()) >= i64::MAX as u64 {
            return Ok(f64::INFINITY);
        }
        let [_, row_count] = self.estimate_row_range(right)?;
        let key_count = self.estimate_distinct_count(&specification.right_keys, right)?;
        let time_fraction = ((width as f64 + 1.0) / (last.abs_diff(first) as f64 + 1.0)).min(1.0);
        Ok(row_count * time_fraction * FREQUENT_VALUE_FRACTION.max(1.0 / key_count))
    }
}
