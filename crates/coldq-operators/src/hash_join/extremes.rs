//! Skips most pairs of a semi or anti join whose filter is one comparison between its inputs.
//!
//! If any row of a key passes `<`, `<=`, `>`, `>=` or `<>`, so does the row with the least or the greatest operand.

use coldq_fragment::{Expression, evaluate_to_array};
use datafusion::arrow::array::{Array, BooleanArray, RecordBatch, make_comparator};
use datafusion::arrow::compute::{SortOptions, filter_record_batch};
use datafusion::common::{HashMap, JoinSide, JoinType};
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::BinaryExpr;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::joins::utils::JoinFilter;

use super::build_side::NO_MATCH;
use super::nearest::bind_filter_operand;
use crate::batches::{compact_batch, concatenate_batches};

/// With fewer build rows for each key, testing all pairs is as fast.
const MIN_KEY_ROW_COUNT: u32 = 64;

/// `key_offsets` has the start of each key's build rows, and then their end.
pub(super) fn has_frequent_key(key_offsets: &[u32]) -> bool {
    key_offsets.windows(2).any(|bounds| bounds[1] - bounds[0] >= MIN_KEY_ROW_COUNT)
}

/// If `condition` of `filter` is such a comparison, returns each operand on the schema of its side.
pub(super) fn bind_comparison(condition: &Expression, filter: &JoinFilter) -> Option<[(JoinSide, Expression); 2]> {
    use Operator::{Gt, GtEq, Lt, LtEq, NotEq};
    let comparison = condition.downcast_ref::<BinaryExpr>().filter(|_| !is_volatile(condition))?;
    let operands = [bind_filter_operand(comparison.left(), filter)?, bind_filter_operand(comparison.right(), filter)?];
    let is_supported = matches!(comparison.op(), Lt | LtEq | Gt | GtEq | NotEq)
        && operands[0].0 != operands[1].0
        && !comparison.left().data_type(filter.schema()).ok()?.is_nested();
    is_supported.then_some(operands)
}

/// The comparison's operand on the input whose rows the join does not emit.
pub(super) struct ComparedOperand(Expression);

impl ComparedOperand {
    /// `key_offsets` has the start of each key's build rows, and then their end.
    pub fn detect(join: &HashJoinExec, key_offsets: &[u32]) -> Option<(JoinSide, Self)> {
        Self::find_in_filter(join).filter(|_| has_frequent_key(key_offsets))
    }

    fn find_in_filter(join: &HashJoinExec) -> Option<(JoinSide, Self)> {
        let side = match join.join_type() {
            JoinType::LeftSemi | JoinType::LeftAnti => JoinSide::Right,
            JoinType::RightSemi | JoinType::RightAnti => JoinSide::Left,
            _ => return None,
        };
        let filter = join.filter()?;
        let (_, operand) =
            bind_comparison(filter.expression(), filter)?.into_iter().find(|operand| operand.0 == side)?;
        Some((side, Self(operand)))
    }

    /// Returns `key_ids` with [`NO_MATCH`] for all `rows` but the two extreme ones of each key. NULL operands
    /// are a group of their own, so that every key keeps a row.
    ///
    /// Returns `None` if the operand fails, perhaps for a row that has no pair. If it has one, the filter raises the error.
    pub fn keep_extreme_rows(&self, rows: &RecordBatch, key_ids: &[u32]) -> Result<Option<Vec<u32>>> {
        let Ok(values) = evaluate_to_array(&self.0, rows) else { return Ok(None) };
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
        Ok(Some(kept_ids))
    }
}

/// The extreme probe rows of the frequent keys so far. A join that emits build rows tests them after its last batch,
/// and whenever its batch count has doubled, so that it can skip the keys whose build rows all have a match.
pub(super) struct ExtremeProbeRows {
    operand: ComparedOperand,
    /// False also once all build rows of the key have a match.
    are_keys_frequent: Vec<bool>,
    batches: Vec<RecordBatch>,
    /// One for each row of `batches`.
    key_ids: Vec<u32>,
    max_row_count: usize,
    batch_count: usize,
    /// The value of `batch_count` at the last call of `remove_matched_keys`.
    tested_batch_count: usize,
}

impl ExtremeProbeRows {
    pub fn new(operand: ComparedOperand, key_offsets: &[u32]) -> Self {
        let are_keys_frequent =
            key_offsets.windows(2).map(|bounds| bounds[1] - bounds[0] >= MIN_KEY_ROW_COUNT).collect();
        Self {
            operand,
            are_keys_frequent,
            batches: Vec::new(),
            key_ids: Vec::new(),
            max_row_count: 0,
            batch_count: 0,
            tested_batch_count: 0,
        }
    }

    /// Sets `key_ids` to [`NO_MATCH`] for the rows of `batch` that need no pairs now.
    pub fn defer_rows(&mut self, batch: &RecordBatch, key_ids: &mut [u32]) -> Result<()> {
        let is_frequent = |key_id: u32| self.are_keys_frequent.get(key_id as usize) == Some(&true);
        let frequent_ids = Vec::from_iter(key_ids.iter().copied().filter(|&key_id| is_frequent(key_id)));
        if frequent_ids.is_empty() {
            return Ok(());
        }
        let is_selected = BooleanArray::from_iter(key_ids.iter().map(|&key_id| Some(is_frequent(key_id))));
        let frequent_rows = filter_record_batch(batch, &is_selected)?;
        let Some(kept_ids) = self.operand.keep_extreme_rows(&frequent_rows, &frequent_ids)? else { return Ok(()) };
        key_ids.iter_mut().filter(|key_id| is_frequent(**key_id)).for_each(|key_id| *key_id = NO_MATCH);
        self.push_rows(&frequent_rows, kept_ids)?;
        self.batch_count += 1;
        if self.key_ids.len() > self.max_row_count
            && let Some((rows, key_ids)) = self.take_rows()?
        {
            self.push_rows(&rows, self.operand.keep_extreme_rows(&rows, &key_ids)?.unwrap_or(key_ids))?;
            self.max_row_count = 2 * self.key_ids.len();
        }
        Ok(())
    }

    fn push_rows(&mut self, rows: &RecordBatch, key_ids: Vec<u32>) -> Result<()> {
        let is_kept = BooleanArray::from_iter(key_ids.iter().map(|&key_id| Some(key_id != NO_MATCH)));
        if is_kept.true_count() > 0 {
            self.batches.push(compact_batch(filter_record_batch(rows, &is_kept)?)?);
            self.key_ids.extend(key_ids.into_iter().filter(|&key_id| key_id != NO_MATCH));
        }
        Ok(())
    }

    /// True if the caller should test the result of `take_rows`, and then call `remove_matched_keys`.
    pub fn is_test_due(&self) -> bool {
        self.batch_count > 2 * self.tested_batch_count
    }

    /// Stops deferring the rows of the keys whose build rows all have a match.
    pub fn remove_matched_keys(&mut self, build_key_ids: &[u32], are_build_rows_matched: &[bool]) {
        let mut are_keys_frequent = vec![false; self.are_keys_frequent.len()];
        for (&key_id, &is_matched) in std::iter::zip(build_key_ids, are_build_rows_matched) {
            if !is_matched && key_id != NO_MATCH {
                are_keys_frequent[key_id as usize] = self.are_keys_frequent[key_id as usize];
            }
        }
        (self.are_keys_frequent, self.tested_batch_count) = (are_keys_frequent, self.batch_count);
    }

    /// Removes the rows, and returns them with their key identifiers, unless there are none.
    pub fn take_rows(&mut self) -> Result<Option<(RecordBatch, Vec<u32>)>> {
        let Some(schema) = self.batches.first().map(RecordBatch::schema) else { return Ok(None) };
        Ok(Some((concatenate_batches(schema, self.batches.drain(..))?, std::mem::take(&mut self.key_ids))))
    }
}
