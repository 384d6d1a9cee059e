//! Running functions that return the value of one row: `first_value`, `last_value`, `min`, `max` and `arg_max`.
//!
//! A candidate is the index of a partition's seed, or the number of partitions plus the index of a row.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, StructArray, UInt32Array, make_array, new_null_array,
};
use datafusion::arrow::buffer::{Buffer, NullBuffer};
use datafusion::arrow::compute::{concat, interleave, take};
use datafusion::arrow::datatypes::{ArrowNativeType, Field};
use datafusion::error::Result;
use itertools::Itertools;

use super::call::{Selection, SelectionKey};
use super::{KernelInput, KernelOutput};
use crate::window::aggregates::encode_extreme_keys;
use crate::window::kernels::{NO_ROW, build_indices};

pub(super) fn create_struct_array(columns: Vec<ArrayRef>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    let create_field =
        |(index, column): (usize, &ArrayRef)| Field::new(format!("state_{index}"), column.data_type().clone(), true);
    Ok(Arc::new(StructArray::try_new(columns.iter().enumerate().map(create_field).collect(), columns, nulls)?))
}

fn gather_values<T: ArrowNativeType>(seeds: &ArrayData, values: &ArrayData, candidates: &[u32]) -> Buffer {
    let (seed_count, seeds, values) = (seeds.len(), seeds.buffer::<T>(0), values.buffer::<T>(0));
    let get_value = |index: usize| *values.get(index.wrapping_sub(seed_count)).unwrap_or_else(|| &seeds[index]);
    Buffer::from_vec(candidates.iter().map(|&candidate| get_value(candidate as usize)).collect())
}

impl Selection {
    /// `columns` has the arguments, or the fields of states.
    fn encode_keys(self, columns: &[ArrayRef]) -> Result<Vec<i64>> {
        match self.key {
            SelectionKey::Constant => Ok(vec![0; columns[0].len()]),
            SelectionKey::Value => encode_extreme_keys(&columns[0], false),
            SelectionKey::SecondArgument => encode_extreme_keys(&columns[1], false),
        }
    }

    fn is_replaced(self, earlier_key: i64, later_key: i64) -> bool {
        (later_key < earlier_key) != self.is_max
    }

    fn list_state_columns(self, states: &ArrayRef) -> Vec<ArrayRef> {
        if self.is_result_state() { vec![Arc::clone(states)] } else { states.as_struct().columns().to_vec() }
    }

    /// Returns the candidate that is selected after each row.
    fn select_candidates(self, input: KernelInput<'_>, seeds: &[ArrayRef]) -> Result<Vec<u32>> {
        let (mut candidates, first_candidate) = (vec![0; input.selected_rows.len()], input.partitions.len() as u32);
        input.selected_rows.set_indices_u32().for_each(|row| candidates[row as usize] = first_candidate + row);
        if self.key != SelectionKey::Constant || !self.is_max {
            let (keys, seed_keys) = (self.encode_keys(input.arguments)?, self.encode_keys(seeds)?);
            let mut rows = input.selected_rows.set_indices().peekable();
            for (index, partition) in input.partitions.iter().enumerate() {
                let mut best_key = input.has_seed(index).then_some(seed_keys[index]);
                while let Some(row) = rows.next_if(|&row| row < partition.end) {
                    match best_key.is_none_or(|best_key| self.is_replaced(best_key, keys[row])) {
                        true => best_key = Some(keys[row]),
                        false => candidates[row] = 0,
                    }
                }
            }
        }
        for (mut selected, rows) in (0..).zip(input.partitions) {
            for candidate in &mut candidates[rows.clone()] {
                selected = u32::max(selected, *candidate);
                *candidate = selected;
            }
        }
        Ok(candidates)
    }

    pub(super) fn select_values(self, input: KernelInput<'_>) -> Result<KernelOutput> {
        let (values, seed_count) = (&input.arguments[0], input.partitions.len());
        let seeds = match input.seeds {
            Some(seeds) => self.list_state_columns(seeds),
            None => input.arguments.iter().map(|column| new_null_array(column.data_type(), seed_count)).collect(),
        };
        let mut candidates = self.select_candidates(input, &seeds)?;
        input.fill_peers(&mut candidates);

        let locate = |index: usize| index.checked_sub(seed_count).map_or((0, index), |row| (1, row));
        let locations = input.partitions.iter().map(|rows| locate(candidates[rows.end - 1] as usize)).collect_vec();
        let gather_states = |(seeds, rows): (&ArrayRef, &ArrayRef)| interleave(&[seeds, rows], &locations);
        let mut states: Vec<_> = std::iter::zip(&seeds, input.arguments).map(gather_states).try_collect()?;
        let has_states = locations.iter().map(|&(source, index)| source == 1 || input.has_seed(index));
        let states = match self.is_result_state() {
            true => states.swap_remove(0),
            false => create_struct_array(states, Some(has_states.collect()))?,
        };

        let gather = match values.data_type().primitive_width() {
            _ if !self.skips_null_values && (values.null_count() > 0 || has_null_value(input, &seeds[0])) => None,
            Some(4) => Some(gather_values::<u32> as fn(&ArrayData, &ArrayData, &[u32]) -> Buffer),
            Some(8) if crate::fits_in_i64(values.data_type()) => Some(gather_values::<u64> as _),
            Some(16) if values.data_type().is_decimal() => Some(gather_values::<i128> as _),
            _ => None,
        };
        let Some(gather) = gather else {
            let results = take(&concat(&[&seeds[0], values])?, &UInt32Array::from(candidates), None)?;
            return Ok(KernelOutput { results, states });
        };
        let results = ArrayData::builder(values.data_type().clone())
            .len(candidates.len())
            .add_buffer(gather(&seeds[0].to_data(), &values.to_data(), &candidates))
            .nulls(input.find_empty_frames(|index| input.has_seed(index)));
        Ok(KernelOutput { results: make_array(results.build()?), states })
    }

    pub(super) fn merge_states(self, states: &ArrayRef, partitions: &[Range<usize>]) -> Result<ArrayRef> {
        let (keys, mut selected_rows) = (self.encode_keys(&self.list_state_columns(states))?, Vec::new());
        for rows in partitions {
            let mut best_row = NO_ROW;
            for row in rows.clone() {
                selected_rows.push(best_row);
                if states.is_valid(row) && (best_row == NO_ROW || self.is_replaced(keys[best_row as usize], keys[row]))
                {
                    best_row = row as u32;
                }
            }
        }
        Ok(take(states, &build_indices(selected_rows), None)?)
    }
}

/// True if a seed has selected a row whose value is NULL.
fn has_null_value(input: KernelInput<'_>, seed_values: &ArrayRef) -> bool {
    (0..seed_values.len()).any(|index| input.has_seed(index) && seed_values.is_null(index))
}
