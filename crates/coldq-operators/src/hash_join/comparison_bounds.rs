//! Skips the probe rows that fail one comparison of a join's filter with all build rows of their key.
//!
//! Those are the rows that fail it with both the least and the greatest operand of that key.

use std::sync::Arc;

use coldq_fragment::{Expression, evaluate_to_array};
use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array, make_comparator};
use datafusion::arrow::compute::{SortOptions, or, take};
use datafusion::common::JoinSide;
use datafusion::error::Result;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_plan::joins::utils::JoinFilter;

use super::build_side::NO_MATCH;
use super::extremes::{bind_comparison, has_frequent_key};

pub(super) struct ComparisonBounds {
    /// Reads the build operand from column 0, and the probe operand from column 1.
    comparison: Expression,
    probe_operand: Expression,
    /// The least and the greatest build operand of each key, or NULL if it has none.
    bounds: [ArrayRef; 2],
}

impl ComparisonBounds {
    /// Key `i` has the build rows `row_indices[offsets[i]..offsets[i + 1]]`.
    pub fn list_for_filter(
        filter: &JoinFilter,
        build_rows: &RecordBatch,
        offsets: &[u32],
        row_indices: &[u32],
    ) -> Result<Vec<Self>> {
        let mut comparisons = Vec::new();
        for conjunct in split_conjunction(filter.expression()) {
            let Some(mut operands) = bind_comparison(conjunct, filter).filter(|_| has_frequent_key(offsets)) else {
                continue;
            };
            let create_column =
                |side| Arc::new(Column::new("operand", usize::from(side == JoinSide::Right))) as Expression;
            let comparison = Arc::clone(conjunct)
                .with_new_children(operands.iter().map(|operand| create_column(operand.0)).collect())?;
            operands.sort_by_key(|(side, _)| *side == JoinSide::Right);
            let [(_, build_operand), (_, probe_operand)] = operands;
            // The row for which an operand fails may have no pair. If it has one, the filter raises the error.
            let Ok(values) = evaluate_to_array(&build_operand, build_rows) else { continue };
            let (comparator, nulls) =
                (make_comparator(&values, &values, SortOptions::default())?, values.logical_nulls());
            let compare_rows = |left: &u32, right: &u32| comparator(*left as usize, *right as usize);
            let is_valid = |row: &u32| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(*row as usize));
            let key_rows = offsets
                .windows(2)
                .map(|range| row_indices[range[0] as usize..range[1] as usize].iter().copied().filter(is_valid));
            let least: UInt32Array = key_rows.clone().map(|rows| rows.min_by(compare_rows)).collect();
            let greatest: UInt32Array = key_rows.map(|rows| rows.max_by(compare_rows)).collect();
            let bounds = [take(&values, &least, None)?, take(&values, &greatest, None)?];
            comparisons.push(Self { comparison, probe_operand, bounds });
        }
        Ok(comparisons)
    }

    /// Sets `key_ids` to [`NO_MATCH`] for the rows of `batch` that no pair can pass.
    pub fn skip_failing_rows(&self, batch: &RecordBatch, key_ids: &mut [u32]) -> Result<()> {
        let Ok(values) = evaluate_to_array(&self.probe_operand, batch) else { return Ok(()) };
        let indices = UInt32Array::from_iter_values(key_ids.iter().map(|&id| if id == NO_MATCH { 0 } else { id }));
        let compare_with = |bounds: &ArrayRef| -> Result<ArrayRef> {
            let operands = [("operand", take(bounds, &indices, None)?), ("operand", Arc::clone(&values))];
            evaluate_to_array(&self.comparison, &RecordBatch::try_from_iter(operands)?)
        };
        let may_pass = or(compare_with(&self.bounds[0])?.as_boolean(), compare_with(&self.bounds[1])?.as_boolean())?;
        for (key_id, _) in std::iter::zip(key_ids, &may_pass).filter(|(_, may_pass)| *may_pass != Some(true)) {
            *key_id = NO_MATCH;
        }
        Ok(())
    }
}
