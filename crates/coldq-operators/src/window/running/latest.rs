//! Running functions of the latest row of each key, such as the best bid of all venues.
//!
//! The arguments are a payload, a value and a key. A state lists the arguments of the latest rows, in their order.
//! Each key is a leaf of a tournament tree, so a row takes logarithmic time in the number of keys and nothing is subtracted.

use std::cell::Cell;
use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, ListArray, PrimitiveArray, UInt32Array};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::compute::{concat, take, take_arrays};
use datafusion::arrow::datatypes::{ArrowPrimitiveType, Decimal128Type, Field, Float64Type};
use datafusion::error::Result;
use itertools::Itertools;

use super::reductions::{add_exactly, add_floats, check_overflow};
use super::selection::create_struct_array;
use super::{KernelInput, KernelOutput};
use crate::key_table::KeyTable;
use crate::time_encoding::{EncodedTime, WideTime, fits_in_i64};
use crate::window::kernels::{NO_ROW, build_indices};

const PAYLOAD: usize = 0;
const VALUE: usize = 1;
const KEY: usize = 2;

/// Returns the identifier of each of `keys`, and the number of identifiers.
fn identify_keys(keys: &ArrayRef) -> Result<(Vec<usize>, usize)> {
    let (mut table, mut key_ids) = (KeyTable::try_new(&[keys.data_type().clone()])?, Vec::new());
    if !keys.is_empty() {
        table.insert_keys(std::slice::from_ref(keys), &mut key_ids)?;
    }
    Ok((key_ids, table.get_key_count()))
}

/// Returns integers of which the best of `values` has the least.
fn rank_values(values: &ArrayRef, is_max: bool) -> Result<Vec<i64>> {
    if fits_in_i64(values.data_type()) {
        return i64::encode_array(values, is_max);
    }
    let values = WideTime::encode_array(values, is_max)?;
    let sorted_values = values.iter().sorted_unstable().collect_vec();
    Ok(values.iter().map(|value| sorted_values.partition_point(|other| *other < value) as i64).collect())
}

fn create_states(columns: &[ArrayRef], entries: Vec<u32>, lengths: Vec<usize>) -> Result<ArrayRef> {
    let entries = create_struct_array(take_arrays(columns, &UInt32Array::from(entries), None)?, None)?;
    let field = Arc::new(Field::new_list_field(entries.data_type().clone(), true));
    Ok(Arc::new(ListArray::try_new(field, OffsetBuffer::from_lengths(lengths), entries, None)?))
}

/// The rows of a batch, and then those of its seeds.
struct Entries<'a> {
    input: KernelInput<'a>,
    columns: Vec<ArrayRef>,
}

impl Entries<'_> {
    fn get_seed_entries(&self, partition_index: usize) -> Range<usize> {
        let Some(seeds) = self.input.seeds.filter(|seeds| seeds.is_valid(partition_index)) else { return 0..0 };
        let (offsets, row_count) = (seeds.as_list::<i32>().value_offsets(), self.input.selected_rows.len());
        row_count + offsets[partition_index] as usize..row_count + offsets[partition_index + 1] as usize
    }

    /// Returns `finish` of the merged leaves of the latest entries after each row, and the states. `merge` must commute.
    fn reduce_entries<N: Copy, R: Clone>(
        &self,
        identity: N,
        create_leaf: impl Fn(usize) -> N,
        merge: impl Fn(N, N) -> N,
        finish: impl Fn(N) -> R,
    ) -> Result<(Vec<R>, ArrayRef)> {
        let (key_ids, key_count) = identify_keys(&self.columns[KEY])?;
        let (value_nulls, selected_rows) = (self.columns[VALUE].logical_nulls(), self.input.selected_rows);
        let (mut results, mut state_entries, mut state_lengths) =
            (Vec::with_capacity(selected_rows.len()), Vec::new(), Vec::new());
        let (mut leaf_indices, mut latest_entries) = (vec![0; key_count], vec![NO_ROW; key_count]);
        let (mut partition_keys, mut tree) = (Vec::new(), Vec::new());
        for (partition_index, rows) in self.input.partitions.iter().enumerate() {
            let seed_entries = self.get_seed_entries(partition_index);
            seed_entries.clone().chain(rows.clone().filter(|&row| selected_rows.value(row))).for_each(|entry| {
                if std::mem::replace(&mut latest_entries[key_ids[entry]], entry as u32) == NO_ROW {
                    leaf_indices[key_ids[entry]] = partition_keys.len();
                    partition_keys.push(key_ids[entry]);
                }
            });
            let leaf_count = partition_keys.len().next_power_of_two();
            tree.clear();
            tree.resize(2 * leaf_count, identity);
            let mut add_entry = |entry: usize| {
                let has_value = value_nulls.as_ref().is_none_or(|nulls| nulls.is_valid(entry));
                let mut node = if has_value { create_leaf(entry) } else { identity };
                let mut index = leaf_count + leaf_indices[key_ids[entry]];
                while index > 1 {
                    tree[index] = node;
                    (node, index) = (merge(node, tree[index ^ 1]), index / 2);
                }
                node
            };
            let mut root = seed_entries.fold(identity, |_, entry| add_entry(entry));
            results.extend(rows.clone().map(|row| {
                if selected_rows.value(row) {
                    root = add_entry(row);
                }
                finish(root)
            }));
            let state_start = state_entries.len();
            state_lengths.push(partition_keys.len());
            state_entries.extend(partition_keys.drain(..).map(|id| std::mem::replace(&mut latest_entries[id], NO_ROW)));
            state_entries[state_start..].sort_unstable_by_key(|&entry| ((entry as usize) < selected_rows.len(), entry));
        }
        self.input.fill_peers(&mut results);
        Ok((results, create_states(&self.columns, state_entries, state_lengths)?))
    }

    /// Sums the payloads of the entries with the least rank. `add` also returns whether it overflowed.
    fn sum_best_payloads<T: ArrowPrimitiveType>(
        &self,
        ranks: &[i64],
        add: impl Fn(T::Native, T::Native) -> (T::Native, bool),
    ) -> Result<KernelOutput> {
        let (payloads, has_overflowed) = (self.columns[PAYLOAD].as_primitive::<T>(), Cell::new(false));
        let create_leaf = |entry| (i128::from(ranks[entry]), payloads.is_valid(entry).then(|| payloads.value(entry)));
        let merge = |left: (i128, Option<_>), right: (i128, Option<_>)| match (left.0.cmp(&right.0), left.1, right.1) {
            (Ordering::Less, ..) | (Ordering::Equal, _, None) => left,
            (Ordering::Greater, ..) | (Ordering::Equal, None, _) => right,
            (Ordering::Equal, Some(left_sum), Some(right_sum)) => {
                let (sum, is_overflow) = add(left_sum, right_sum);
                has_overflowed.set(has_overflowed.get() | is_overflow);
                (left.0, Some(sum))
            }
        };
        let (sums, states) = self.reduce_entries((i128::MAX, None), create_leaf, merge, |root| root.1)?;
        check_overflow(has_overflowed.get(), payloads.data_type())?;
        let results = Arc::new(PrimitiveArray::<T>::from_iter(sums).with_data_type(payloads.data_type().clone()));
        Ok(KernelOutput { results, states })
    }
}

/// Has no branch, which prices would mispredict.
fn select_minimum<N: Ord + Copy>(left: N, right: N) -> N {
    std::hint::select_unpredictable(left < right, left, right)
}

pub(super) fn reduce_latest_rows(input: KernelInput<'_>, is_max: bool, is_sum: bool) -> Result<KernelOutput> {
    let mut columns = input.arguments.to_vec();
    if let Some(seeds) = input.seeds {
        for (column, seed_column) in columns.iter_mut().zip(seeds.as_list::<i32>().values().as_struct().columns()) {
            *column = concat(&[column, seed_column])?;
        }
    }
    let (ranks, entries) = (rank_values(&columns[VALUE], is_max)?, Entries { input, columns });
    if is_sum {
        return match input.result_type.is_floating() {
            true => entries.sum_best_payloads::<Float64Type>(&ranks, add_floats),
            false => entries.sum_best_payloads::<Decimal128Type>(&ranks, add_exactly),
        };
    }
    // A node has the rank, then a bit that lets a seed win a tie, and then the entry. The identity ends in `NO_ROW`.
    let row_count = input.selected_rows.len();
    let encode_entry = |entry: usize| u64::from(entry < row_count) << 32 | entry as u64;
    let (least, greatest) =
        ranks.iter().fold((i64::MAX, i64::MIN), |(least, greatest), &rank| (least.min(rank), greatest.max(rank)));
    let (best_entries, states) = if greatest.abs_diff(least) < 1 << 31 {
        let create_leaf = |entry: usize| ((ranks[entry] - least) as u64) << 33 | encode_entry(entry);
        entries.reduce_entries(u64::MAX, create_leaf, select_minimum, |root| root as u32)?
    } else {
        let create_leaf = |entry: usize| i128::from(ranks[entry]) << 64 | i128::from(encode_entry(entry));
        entries.reduce_entries(i128::MAX, create_leaf, select_minimum, |root| root as u32)?
    };
    Ok(KernelOutput { results: take(&entries.columns[PAYLOAD], &build_indices(best_entries), None)?, states })
}

pub(super) fn merge_states(states: &ArrayRef, partitions: &[Range<usize>]) -> Result<ArrayRef> {
    let (offsets, entries) = (states.as_list::<i32>().value_offsets(), states.as_list::<i32>().values().as_struct());
    let (key_ids, key_count) = identify_keys(entries.column(KEY))?;
    let (mut latest_entries, mut state_entries, mut state_lengths) = (vec![NO_ROW; key_count], Vec::new(), Vec::new());
    for rows in partitions {
        let mut merged_entries = Vec::new();
        for row in rows.clone() {
            state_lengths.push(merged_entries.len());
            state_entries.extend_from_slice(&merged_entries);
            for entry in offsets[row] as u32..offsets[row + 1] as u32 {
                latest_entries[key_ids[entry as usize]] = entry;
                merged_entries.push(entry);
            }
            merged_entries.retain(|&entry| latest_entries[key_ids[entry as usize]] == entry);
        }
    }
    create_states(entries.columns(), state_entries, state_lengths)
}
