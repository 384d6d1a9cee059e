//! Lists the pairs of a join whose consumer, an ASOF join, needs only each left row's nearest right rows.
//!
//! The binder says so with a call of `nearest_hint` in the filter. Further pairs are harmless, so the rows of a key may
//! be divided among tasks and passes. Each left row tests the right rows from its own time on, in rounds of doubling
//! length, until one passes the filter.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use coldq_fragment::{Expression, evaluate_to_array};
use coldq_functions::{KernelId, parse_call};
use datafusion::arrow::array::{Array, RecordBatch};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinSide, JoinType, ScalarValue};
use datafusion::error::Result;
use datafusion::physical_expr::expressions::{Column, Literal};
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::joins::utils::JoinFilter;
use itertools::Itertools;

use super::build_side::NO_MATCH;
use crate::key_interner::mask_null_rows;
use crate::time_encoding::{EncodedTime, WideTime, fits_in_i64};
use crate::time_index::TimeIndex;

/// The inequality of the ASOF join. Each time is an expression on its own input.
pub struct NearestHint {
    left_time: Expression,
    right_time: Expression,
    is_forward: bool,
    is_strict: bool,
    /// True if the ASOF join's right rows are the build side, as a search requires.
    pub has_right_build_side: bool,
}

/// If `operand` of `filter` reads one side, returns that side and the operand on that side's schema.
pub fn bind_filter_operand(operand: &Expression, filter: &JoinFilter) -> Option<(JoinSide, Expression)> {
    let find_source = |column: &Column| &filter.column_indices()[column.index()];
    let side = collect_columns(operand).iter().map(|column| find_source(column).side).all_equal_value().ok()?;
    let bind_column = |expression: Expression| {
        let bound =
            expression.downcast_ref::<Column>().map(|column| Column::new(column.name(), find_source(column).index));
        Ok(bound.map_or(Transformed::no(expression), |column| Transformed::yes(Arc::new(column) as _)))
    };
    Some((side, Arc::clone(operand).transform_up(bind_column).ok()?.data))
}

fn find_hint_arguments(filter: &JoinFilter) -> Option<&[Expression]> {
    let mut calls = split_conjunction(filter.expression()).into_iter().filter_map(parse_call);
    calls.find(|(kernel, _)| *kernel == KernelId::NearestHint).map(|(_, arguments)| arguments)
}

impl NearestHint {
    /// True also if the join of `filter` cannot use the hint.
    pub fn is_in_filter(filter: &JoinFilter) -> bool {
        find_hint_arguments(filter).is_some()
    }

    pub fn detect(join: &HashJoinExec) -> Option<Self> {
        let filter = join.filter()?;
        let [left_time, right_time, is_forward, is_strict] = find_hint_arguments(filter)? else { return None };
        let is_true = |flag: &Expression| {
            flag.downcast_ref::<Literal>().is_some_and(|flag| *flag.value() == ScalarValue::Boolean(Some(true)))
        };
        let has_equal_types =
            left_time.data_type(filter.schema()).ok()? == right_time.data_type(filter.schema()).ok()?;
        let (left_side, left_time) = bind_filter_operand(left_time, filter)?;
        let (right_side, right_time) = bind_filter_operand(right_time, filter)?;
        let has_right_build_side = right_side == JoinSide::Left;
        let outer_type = if has_right_build_side { JoinType::Right } else { JoinType::Left };
        let is_supported = [JoinType::Inner, outer_type].contains(join.join_type());
        let (is_forward, is_strict) = (is_true(is_forward), is_true(is_strict));
        let hint = Self { left_time, right_time, is_forward, is_strict, has_right_build_side };
        (is_supported && has_equal_types && left_side != right_side).then_some(hint)
    }
}

/// Takes a probe batch and its key identifiers. Returns for each row the positions that satisfy the inequality.
type RangeFinder = Box<dyn Fn(&RecordBatch, &[u32]) -> Result<Vec<Range<u32>>> + Send + Sync>;

struct RowSearch {
    probe_index: u32,
    untested_positions: Range<u32>,
    /// The current round tests the positions from this one on.
    round_start: u32,
}

pub(super) struct NearestSearch {
    /// The build row at each position. The rows of a key are adjacent, and the nearest is the last.
    row_indices: Vec<u32>,
    /// For each build row, the first position that has its key and time.
    tie_starts: Vec<u32>,
    find_ranges: RangeFinder,
    current_round: VecDeque<RowSearch>,
    next_round: Vec<RowSearch>,
    next_round_length: u32,
    /// For each probe row, the entry of `tie_starts` for its nearest pairs that passed the filter, or [`NO_MATCH`].
    matched_ties: Vec<u32>,
}

impl NearestSearch {
    pub fn try_new(hint: NearestHint, build_rows: &RecordBatch, key_ids: &[u32], key_count: usize) -> Result<Self> {
        match fits_in_i64(&hint.right_time.data_type(build_rows.schema_ref())?) {
            true => Self::index_rows::<i64>(hint, build_rows, key_ids.to_vec(), key_count),
            false => Self::index_rows::<WideTime>(hint, build_rows, key_ids.to_vec(), key_count),
        }
    }

    fn index_rows<T: EncodedTime>(
        hint: NearestHint,
        build_rows: &RecordBatch,
        mut key_ids: Vec<u32>,
        key_count: usize,
    ) -> Result<Self> {
        let time_array = evaluate_to_array(&hint.right_time, build_rows)?;
        mask_null_rows(&mut key_ids, time_array.logical_nulls().as_ref());
        let index = TimeIndex::new(&key_ids, &T::encode_array(&time_array, hint.is_forward)?, key_count);
        let (mut tie_starts, mut position) = (key_ids, 0);
        for ties in index.iterate_keys().flat_map(|entries| entries.chunk_by(|left, right| left.0 == right.0)) {
            ties.iter().for_each(|&(_, row_index)| tie_starts[row_index as usize] = position);
            position += ties.len() as u32;
        }
        let row_indices = index.entries.iter().map(|&(_, row_index)| row_index).collect();
        let find_ranges = move |batch: &RecordBatch, key_ids: &[u32]| {
            let (time_array, mut key_ids) = (evaluate_to_array(&hint.left_time, batch)?, key_ids.to_vec());
            mask_null_rows(&mut key_ids, time_array.logical_nulls().as_ref());
            let find_range = |(key_id, time): (u32, T)| {
                if key_id == NO_MATCH {
                    return 0..0;
                }
                let (start, end) = (index.key_offsets[key_id as usize], index.key_offsets[key_id as usize + 1]);
                let entries = &index.entries[start as usize..end as usize];
                let count = entries.partition_point(|entry| entry.0 < time || (!hint.is_strict && entry.0 == time));
                start..start + count as u32
            };
            Ok(std::iter::zip(key_ids, T::encode_array(&time_array, hint.is_forward)?).map(find_range).collect())
        };
        Ok(Self {
            row_indices,
            tie_starts,
            find_ranges: Box::new(find_ranges),
            current_round: VecDeque::new(),
            next_round: Vec::new(),
            next_round_length: 1,
            matched_ties: Vec::new(),
        })
    }

    pub fn start_batch(&mut self, batch: &RecordBatch, key_ids: &[u32]) -> Result<()> {
        let ranges = (0..).zip((self.find_ranges)(batch, key_ids)?).filter(|(_, positions)| !positions.is_empty());
        let create_search =
            |(probe_index, untested_positions)| RowSearch { probe_index, untested_positions, round_start: 0 };
        self.next_round = ranges.map(create_search).collect();
        (self.next_round_length, self.matched_ties) = (1, vec![NO_MATCH; key_ids.len()]);
        Ok(())
    }

    pub fn is_batch_finished(&self) -> bool {
        self.current_round.is_empty() && self.next_round.is_empty()
    }

    /// Returns the build and probe indices of at most `batch_size` pairs, with each probe row's nearest pair first.
    pub fn list_pairs(&mut self, batch_size: usize) -> (Vec<u32>, Vec<u32>) {
        if self.current_round.is_empty() {
            self.start_round();
        }
        let (mut build_indices, mut probe_indices) = (Vec::new(), Vec::new());
        while build_indices.len() < batch_size
            && let Some(mut search) = self.current_round.pop_front()
        {
            let end = search.untested_positions.end;
            let start = search.round_start.max(end.saturating_sub((batch_size - build_indices.len()) as u32));
            build_indices.extend(self.row_indices[start as usize..end as usize].iter().rev());
            probe_indices.resize(build_indices.len(), search.probe_index);
            search.untested_positions.end = start;
            if start > search.round_start {
                self.current_round.push_front(search);
            } else if !search.untested_positions.is_empty() {
                self.next_round.push(search);
            }
        }
        (build_indices, probe_indices)
    }

    /// A round has all rows of each time that it reaches, because only the ASOF join can break their tie.
    fn start_round(&mut self) {
        for search in self.next_round.drain(..) {
            if self.matched_ties[search.probe_index as usize] == NO_MATCH {
                let Range { start, end } = search.untested_positions;
                let farthest_row = self.row_indices[start.max(end.saturating_sub(self.next_round_length)) as usize];
                self.current_round
                    .push_back(RowSearch { round_start: self.tie_starts[farthest_row as usize], ..search });
            }
        }
        self.next_round_length = self.next_round_length.saturating_mul(2);
    }

    /// Takes each pair that passed the filter, in order. Returns false if its probe row has a nearer one.
    pub fn record_match(&mut self, build_index: u32, probe_index: u32) -> bool {
        let (tie_start, matched_tie) =
            (self.tie_starts[build_index as usize], &mut self.matched_ties[probe_index as usize]);
        if *matched_tie == NO_MATCH {
            *matched_tie = tie_start;
        }
        *matched_tie == tie_start
    }
}
