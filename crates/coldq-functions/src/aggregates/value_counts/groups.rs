//! A multiset for each group, and its conversions from and to arrays.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::EmitTo;

use super::keys::Key;
use super::multiset::Multiset;
use crate::aggregates::{has_long_runs, iterate_runs, select_rows};
use crate::kernels::list::{build_lists, iterate_ranges};
use crate::kernels::value_runs::iterate_counts;
use crate::sort_by_group;

/// With at most this many groups, rows go directly to their sets.
const MAX_DIRECT_GROUP_COUNT: usize = 256;
const MAX_PENDING_BYTES: usize = 2 << 20;
/// The sets of this many groups are prefetched at once. With other work between them, few misses would overlap.
const PREFETCHED_GROUP_COUNT: usize = 64;
/// A shorter run of one of many groups is added like rows.
const MIN_DIRECT_RUN_LENGTH: usize = 32;

/// The methods that add values return false, and add none, if one does not fit the type of the keys.
pub(super) trait GroupValues: Send + Sync {
    fn resize_groups(&mut self, group_count: usize);

    fn add_rows(&mut self, values: &ArrayRef, groups: &[usize], filter: Option<&BooleanArray>) -> Result<bool>;

    /// The values of these runs need be neither sorted nor distinct.
    fn add_runs(&mut self, values: &ArrayRef, counts: Option<&ArrayRef>, groups: &[usize]) -> Result<bool>;

    /// Returns the lists of values and of counts. Without `has_counts` the latter are empty, and the former may be unsorted
    /// and repeat values.
    fn emit_runs(&mut self, emit_to: EmitTo, has_counts: bool) -> Result<[ArrayRef; 2]>;

    fn emit_distinct_counts(&mut self, emit_to: EmitTo) -> Vec<i64>;

    /// Given a group's value count, `list_ranks` appends ascending ranks. Returns the values at those ranks.
    fn emit_ranked_values(
        &mut self,
        emit_to: EmitTo,
        list_ranks: &mut dyn FnMut(usize, &mut Vec<usize>),
    ) -> Result<ArrayRef>;

    fn get_memory_size(&self) -> usize;
}

pub(super) struct Multisets<K> {
    sets: Vec<Multiset<K>>,
    set_bytes: usize,
    /// Rows that have not reached their sets, as parallel lists. Appending to many sets in turn misses the cache, and a
    /// small group that is emitted from here never allocates.
    pending_keys: Vec<K>,
    pending_groups: Vec<u32>,
    value_type: DataType,
}

impl<K: Key> Multisets<K> {
    pub fn new(value_type: &DataType) -> Self {
        Self {
            sets: Vec::new(),
            set_bytes: 0,
            pending_keys: Vec::new(),
            pending_groups: Vec::new(),
            value_type: value_type.clone(),
        }
    }

    #[inline(never)]
    fn update_set(&mut self, group: usize, update: impl FnOnce(&mut Multiset<K>)) {
        let set = &mut self.sets[group];
        self.set_bytes -= set.get_memory_size();
        update(set);
        self.set_bytes += set.get_memory_size();
    }

    #[inline(always)]
    fn push_key(&mut self, group: usize, key: &K) {
        if !self.sets[group].push_key(key) {
            self.update_set(group, |set| set.extend_keys(std::slice::from_ref(key)));
        }
    }

    /// Returns the pending keys in the order of their groups, and the number for each group.
    fn take_pending_keys(&mut self) -> (Vec<K>, Vec<usize>) {
        let sorted = sort_by_group(&self.pending_groups, self.pending_keys.drain(..), self.sets.len());
        self.pending_groups.clear();
        sorted
    }

    fn flush_pending_keys(&mut self) {
        let ((keys, lengths), mut offset) = (self.take_pending_keys(), 0);
        for (first_group, lengths) in (0..).step_by(PREFETCHED_GROUP_COUNT).zip(lengths.chunks(PREFETCHED_GROUP_COUNT))
        {
            let groups = (first_group..).zip(lengths).filter(|&(_, &length)| length > 0);
            groups.clone().for_each(|(group, &length)| self.sets[group].prefetch_capacity(length));
            for (group, &length) in groups {
                self.update_set(group, |set| set.extend_keys(&keys[offset..offset + length]));
                offset += length;
            }
        }
    }

    fn limit_pending_keys(&mut self) {
        let key_bytes = size_of::<K>() + self.pending_keys.last().map_or(0, Key::get_heap_size);
        if self.pending_keys.len() >= self.sets.len().max(MAX_PENDING_BYTES / key_bytes) {
            self.flush_pending_keys();
        }
    }

    /// Calls `emit` with each set and its pending keys.
    fn emit_sets(&mut self, emit_to: EmitTo, mut emit: impl FnMut(Multiset<K>, &mut Vec<K>)) {
        if emit_to != EmitTo::All {
            self.flush_pending_keys();
        }
        let (keys, lengths) = self.take_pending_keys();
        let (mut keys, mut buffer) = (keys.into_iter(), Vec::new());
        for (set, length) in std::iter::zip(emit_to.take_needed(&mut self.sets), lengths) {
            buffer.clear();
            buffer.extend(keys.by_ref().take(length));
            emit(set, &mut buffer);
        }
        self.set_bytes = self.sets.iter().map(Multiset::get_memory_size).sum();
    }
}

/// Sorts `keys[start..]`, and removes its repeated values.
fn sort_distinct_keys<K: Key>(keys: &mut Vec<K>, start: usize) {
    let run = &mut keys[start..];
    K::sort_keys(run);
    let Some(mut last_index) = run.windows(2).position(|pair| pair[0] == pair[1]) else { return };
    // Without a branch, whose outcome would be random if some values repeat.
    for index in last_index + 1..run.len() {
        last_index += usize::from(run[index] != run[last_index]);
        run[last_index] = std::mem::take(&mut run[index]);
    }
    keys.truncate(start + last_index + 1);
}

impl<K: Key> GroupValues for Multisets<K> {
    fn resize_groups(&mut self, group_count: usize) {
        self.sets.resize_with(group_count, Multiset::new);
    }

    fn add_rows(&mut self, values: &ArrayRef, groups: &[usize], filter: Option<&BooleanArray>) -> Result<bool> {
        let Some(keys) = K::encode_values(values)? else { return Ok(false) };
        let keys = keys.as_ref();
        match (select_rows(std::slice::from_ref(values), filter), self.sets.len() <= MAX_DIRECT_GROUP_COUNT) {
            (None, _) if has_long_runs(groups) => iterate_runs(groups)
                .for_each(|run| self.update_set(groups[run.start], |set| set.extend_keys(&keys[run]))),
            (None, true) => groups.iter().zip(keys).for_each(|(&group, key)| self.push_key(group, key)),
            (Some(selection), true) => selection.valid_indices().for_each(|row| self.push_key(groups[row], &keys[row])),
            (None, false) => {
                self.pending_keys.extend_from_slice(keys);
                self.pending_groups.extend(groups.iter().map(|&group| group as u32));
            }
            (Some(selection), false) => {
                self.pending_keys.extend(selection.valid_indices().map(|row| keys[row].clone()));
                self.pending_groups.extend(selection.valid_indices().map(|row| groups[row] as u32));
            }
        }
        self.limit_pending_keys();
        Ok(true)
    }

    fn add_runs(&mut self, values: &ArrayRef, counts: Option<&ArrayRef>, groups: &[usize]) -> Result<bool> {
        let Some(keys) = K::encode_values(values.as_list::<i32>().values())? else { return Ok(false) };
        let counts =
            counts.into_iter().flat_map(|counts| iterate_counts(counts.as_list())).chain(std::iter::repeat(&[][..]));
        for (&group, range, counts) in itertools::izip!(groups, iterate_ranges(values.as_list()), counts) {
            let (counted_keys, single_keys) = keys.as_ref()[range].split_at(counts.len());
            if counts.is_empty()
                && single_keys.len() < MIN_DIRECT_RUN_LENGTH
                && self.sets.len() > MAX_DIRECT_GROUP_COUNT
            {
                self.pending_keys.extend_from_slice(single_keys);
                self.pending_groups.resize(self.pending_keys.len(), group as u32);
                continue;
            }
            self.update_set(group, |set| {
                for (key, &count) in std::iter::zip(counted_keys, counts) {
                    match count {
                        1 if set.push_key(key) => {}
                        1 => set.extend_keys(std::slice::from_ref(key)),
                        _ => set.add_count(key, count as usize),
                    }
                }
                set.extend_keys(single_keys);
            });
        }
        self.limit_pending_keys();
        Ok(true)
    }

    fn emit_runs(&mut self, emit_to: EmitTo, has_counts: bool) -> Result<[ArrayRef; 2]> {
        let capacity = self.pending_keys.len() + self.sets.iter().map(Multiset::count_stored_values).sum::<usize>();
        let (mut keys, mut counts) =
            (Vec::with_capacity(capacity), Vec::with_capacity(if has_counts { capacity } else { 0 }));
        let (mut key_lengths, mut count_lengths) = (Vec::new(), Vec::new());
        self.emit_sets(emit_to, |set, buffer| {
            let (key_start, count_start) = (keys.len(), counts.len());
            keys.append(buffer);
            if has_counts {
                set.sort_values(&mut keys, key_start, &mut counts);
                let last_index = counts[count_start..].iter().rposition(|&count| count > 1);
                counts.truncate(count_start + last_index.map_or(0, |index| index + 1));
            } else {
                let should_sort = K::IS_CHEAP_TO_SORT || !set.has_mostly_unique_values();
                set.append_values(&mut keys);
                if should_sort {
                    sort_distinct_keys(&mut keys, key_start);
                }
            }
            key_lengths.push(keys.len() - key_start);
            count_lengths.push(counts.len() - count_start);
        });
        keys.shrink_to_fit();
        counts.shrink_to_fit();
        Ok([
            build_lists(K::decode_keys(keys, &self.value_type)?, key_lengths, None)?,
            build_lists(Arc::new(Int64Array::from(counts)), count_lengths, None)?,
        ])
    }

    fn emit_distinct_counts(&mut self, emit_to: EmitTo) -> Vec<i64> {
        let mut counts = Vec::with_capacity(self.sets.len());
        self.emit_sets(emit_to, |set, buffer| counts.push(set.count_distinct_values(buffer) as i64));
        counts
    }

    fn emit_ranked_values(
        &mut self,
        emit_to: EmitTo,
        list_ranks: &mut dyn FnMut(usize, &mut Vec<usize>),
    ) -> Result<ArrayRef> {
        let (mut selected, mut ranks) = (Vec::new(), Vec::new());
        self.emit_sets(emit_to, |set, buffer| {
            ranks.clear();
            list_ranks(set.get_value_count() + buffer.len(), &mut ranks);
            set.select_ranks(buffer, &ranks, &mut selected);
        });
        K::decode_keys(selected, &self.value_type)
    }

    fn get_memory_size(&self) -> usize {
        // The caller allows for one copy of the values. A run also has their counts.
        self.sets.capacity() * size_of::<Multiset<K>>()
            + self.set_bytes * 3 / 2
            + self.pending_keys.capacity() * (size_of::<K>() + size_of::<u32>())
    }
}
