//! Skips most pairs of a semi or anti join whose filter is one comparison between its inputs.
//!
//! If any row of a key passes `<`, `<=`, `>`, `>=` or `<>`, so does the row with the least or the greatest operand.

use coldq_fragment::{Expression, evaluate_to_array};
use datafusion::arrow::array::{Array, RecordBatch, make_comparator};
use datafusion::arrow::compute::SortOptions;
use datafusion::common::{HashMap, JoinSide, JoinType};
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::BinaryExpr;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::joins::HashJoinExec;

use super::build_side::NO_MATCH;
use super::nearest::bind_filter_operand;

/// With fewer build rows for each key, testing all pairs is as fast.
const MIN_KEY_ROW_COUNT: u32 = 64;

/// The comparison's operand on the input whose rows the join does not emit.
pub(super) struct ComparedOperand(Expression);

impl ComparedOperand {
    /// `key_offsets` has the start of each key's build rows, and then their end.
    pub fn detect(join: &HashJoinExec, key_offsets: &[u32]) -> Option<(JoinSide, Self)> {
        use Operator::{Gt, GtEq, Lt, LtEq, NotEq};
        let side = match join.join_type() {
            JoinType::LeftSemi | JoinType::LeftAnti => JoinSide::Right,
            JoinType::RightSemi | JoinType::RightAnti => JoinSide::Left,
            _ => return None,
        };
        let filter = join.filter().filter(|filter| !is_volatile(filter.expression()))?;
        let comparison = filter.expression().downcast_ref::<BinaryExpr>()?;
        let operands =
            [bind_filter_operand(comparison.left(), filter)?, bind_filter_operand(comparison.right(), filter)?];
        let is_supported = matches!(comparison.op(), Lt | LtEq | Gt | GtEq | NotEq)
            && operands[0].0 != operands[1].0
            && !comparison.left().data_type(filter.schema()).ok()?.is_nested()
            && key_offsets.windows(2).any(|bounds| bounds[1] - bounds[0] >= MIN_KEY_ROW_COUNT);
        let (_, operand) = operands.into_iter().find(|operand| is_supported && operand.0 == side)?;
        Some((side, Self(operand)))
    }

    /// Returns `key_ids` with [`NO_MATCH`] for all `rows` but the two extreme ones of each key. NULL operands
    /// are a group of their own, so that every key keeps a row.
    pub fn keep_extreme_rows(&self, rows: &RecordBatch, key_ids: &[u32]) -> Result<Vec<u32>> {
        // The operand may fail for a row that has no pair. If the row has one, the filter raises the error.
        let Ok(values) = evaluate_to_array(&self.0, rows) else { return Ok(key_ids.to_vec()) };
        let (compare_rows, nulls) =
            (make_comparator(&values, &values, SortOptions::default())?, values.logical_nulls());
        let mut extremes = HashMap::<(u32, bool), [usize; 2]>::new();
        for (row_index, &key_id) in key_ids.iter().enumerate() {
            if key_id != NO_MATCH {
                let is_null = nulls.as_ref().is_some_and(|nulls| nulls.is_null(row_index));
                let [least, greatest] = extremes.entry((key_id, is_null)).or_insert([row_index; 2]);
                if compare_rows(row_index, *least).is_lt() {
                    *least = row_index;
                } else if compare_rows(row_index, *greatest).is_gt() {
                    *greatest = row_index;
                }
            }
        }
        let mut kept_ids = vec![NO_MATCH; key_ids.len()];
        extremes.into_values().flatten().for_each(|row_index| kept_ids[row_index] = key_ids[row_index]);
        Ok(kept_ids)
    }
}
