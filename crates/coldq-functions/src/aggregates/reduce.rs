//! Accumulators for aggregates whose state has a fixed size.

use std::fmt::Debug;

use datafusion::arrow::array::{ArrayRef, BooleanArray};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};

use super::{convert_rows_to_states, convert_to_scalars, has_long_runs, iterate_runs, prefetch_states, select_rows};

/// An associative operation on states. The default state is its identity. Rows with a NULL argument are skipped.
pub(super) trait Reducer: Debug + Send + Sync + 'static {
    type State: Copy + Debug + Default + Send + Sync;

    /// Returns the function that gives the state of one input row.
    fn read_inputs(arrays: &[ArrayRef]) -> impl Fn(usize) -> Self::State;

    fn read_states(arrays: &[ArrayRef]) -> impl Fn(usize) -> Self::State;

    fn merge(left: Self::State, right: Self::State) -> Self::State;

    /// Like [`Self::merge`], for a `row` that is not the identity.
    #[inline(always)]
    fn add_row(state: &mut Self::State, row: Self::State) {
        *state = Self::merge(*state, row);
    }

    /// Reduces the states of consecutive rows.
    fn reduce_rows(rows: impl Iterator<Item = Self::State>) -> Self::State {
        rows.fold(Self::State::default(), Self::merge)
    }

    /// Writes an identity state with a NULL, so that readers skip it.
    fn write_states(states: &[Self::State], return_type: &DataType) -> Result<Vec<ArrayRef>>;

    fn finish_state(state: Self::State, return_type: &DataType) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&Self::finish_states(&[state], return_type)?, 0)
    }

    /// By default the result is the last column of the state.
    fn finish_states(states: &[Self::State], return_type: &DataType) -> Result<ArrayRef> {
        Ok(Self::write_states(states, return_type)?.pop().expect("a state has at least one column"))
    }
}

pub(super) struct GroupedReduction<R: Reducer> {
    states: Vec<R::State>,
    return_type: DataType,
}

impl<R: Reducer> GroupedReduction<R> {
    pub fn new(return_type: &DataType) -> Self {
        Self { states: Vec::new(), return_type: return_type.clone() }
    }

    fn accumulate(&mut self, read: impl Fn(usize) -> R::State, groups: &[usize], selection: Option<NullBuffer>) {
        let states = &mut self.states[..];
        prefetch_states(states, groups);
        let mut add = |group: usize, state| R::add_row(&mut states[group], state);
        if let Some(selection) = selection {
            return selection.valid_indices().for_each(|row| add(groups[row], read(row)));
        }
        if !has_long_runs(groups) {
            return groups.iter().enumerate().for_each(|(row, &group)| add(group, read(row)));
        }
        for run in iterate_runs(groups) {
            add(groups[run.start], R::reduce_rows(run.map(&read)));
        }
    }
}

impl<R: Reducer> GroupsAccumulator for GroupedReduction<R> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        group_indices: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.states.resize(group_count, R::State::default());
        self.accumulate(R::read_inputs(values), group_indices, select_rows(values, filter));
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], group_indices: &[usize], group_count: usize) -> Result<()> {
        self.states.resize(group_count, R::State::default());
        self.accumulate(R::read_states(states), group_indices, select_rows(states, None));
        Ok(())
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        R::write_states(&emit_to.take_needed(&mut self.states), &self.return_type)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        R::finish_states(&emit_to.take_needed(&mut self.states), &self.return_type)
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        convert_rows_to_states(Self::new(&self.return_type), values, filter)
    }

    fn size(&self) -> usize {
        self.states.capacity() * size_of::<R::State>()
    }
}

/// Reduces one group. As a sliding window it is a queue of two stacks, so that retracting a row costs amortized
/// constant time and, unlike subtraction, leaves no rounding error, infinity or NaN behind.
#[derive(Debug)]
pub(super) struct SingleReduction<R: Reducer> {
    /// The reduction of the rows that were added since `older_suffixes` was last filled.
    newer_total: R::State,
    /// The states of those rows, oldest first. `None` unless the window slides.
    newer_rows: Option<Vec<R::State>>,
    /// For each older row, the reduction of it and all later older rows. The oldest row is last.
    older_suffixes: Vec<R::State>,
    return_type: DataType,
}

impl<R: Reducer> SingleReduction<R> {
    pub fn new(return_type: &DataType, is_sliding: bool) -> Self {
        Self {
            newer_total: R::State::default(),
            newer_rows: is_sliding.then(Vec::new),
            older_suffixes: Vec::new(),
            return_type: return_type.clone(),
        }
    }

    fn accumulate(&mut self, read: impl Fn(usize) -> R::State, arrays: &[ArrayRef]) {
        let (selection, rows) = (select_rows(arrays, None), 0..arrays[0].len());
        self.newer_total = match &selection {
            Some(selection) => selection.valid_indices().map(&read).fold(self.newer_total, R::merge),
            None => R::merge(self.newer_total, R::reduce_rows(rows.clone().map(&read))),
        };
        if let Some(newer_rows) = &mut self.newer_rows {
            let is_selected = |row| selection.as_ref().is_none_or(|selection| selection.is_valid(row));
            newer_rows.extend(rows.map(|row| if is_selected(row) { read(row) } else { R::State::default() }));
        }
    }

    fn get_total(&self) -> R::State {
        self.older_suffixes.last().map_or(self.newer_total, |&older| R::merge(older, self.newer_total))
    }
}

impl<R: Reducer> Accumulator for SingleReduction<R> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.accumulate(R::read_inputs(values), values);
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.accumulate(R::read_states(states), states);
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for _ in 0..values[0].len() {
            if self.older_suffixes.is_empty() {
                let mut suffix = R::State::default();
                for state in self.newer_rows.iter_mut().flat_map(|rows| rows.drain(..).rev()) {
                    suffix = R::merge(state, suffix);
                    self.older_suffixes.push(suffix);
                }
                self.newer_total = R::State::default();
            }
            self.older_suffixes.pop();
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        self.newer_rows.is_some()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        convert_to_scalars(&R::write_states(&[self.get_total()], &self.return_type)?)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        R::finish_state(self.get_total(), &self.return_type)
    }

    fn size(&self) -> usize {
        let row_count = self.newer_rows.as_ref().map_or(0, Vec::capacity) + self.older_suffixes.capacity();
        size_of::<Self>() + row_count * size_of::<R::State>()
    }
}
