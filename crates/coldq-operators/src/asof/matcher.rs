//! Finds the best right row of every left time, for right rows in any order.
//!
//! Times are encoded so that every join is `left >= right`. The sorted left times of a key divide the time axis into
//! intervals, with one slot for each and a last slot for the times after all of them. A right row competes only in the
//! slot of its interval. A left time matches the best row of its slot, or else the match of the slot before it.

use std::ops::Range;

use coldq_functions::prefetch_value;
use datafusion::arrow::array::RecordBatch;
use datafusion::error::Result;

use super::row_store::{RowReference, RowStore};
use crate::time_encoding::EncodedTime;
use crate::time_index::{TimeIndex, compute_key_offsets, has_interleaved_keys, search_from};

pub(super) const NO_MATCH: u32 = u32::MAX;

/// Right batches are kept whole until they have this many rows, so that a row that is soon replaced is never copied.
const PENDING_ROW_LIMIT: usize = 32 * 1024;
/// Rows of interleaved keys are grouped by key once there are this many. Offering them one by one would miss the cache
/// for most rows; in groups, the slots of a key are visited in sequence.
const INTERLEAVED_ROW_LIMIT: usize = 256 * 1024;
/// The slots of up to this many keys stay in the cache, so their rows are grouped as soon as other rows are compacted.
const CACHED_KEY_COUNT: usize = 1024;
/// The slots of this many keys are prefetched at once. With other work between them, few misses would overlap.
const PREFETCHED_KEY_COUNT: usize = 64;
/// A key with more slots than this does not fit in the cache, so its rows are offered in time order.
const CACHED_SLOT_COUNT: u32 = 16 * 1024;
const ORDER_SAMPLE_SIZE: usize = 16;

/// True if the times of evenly spaced `rows` ascend or descend.
fn is_roughly_monotonic<T: Ord>(rows: &[(T, i64, RowReference)]) -> bool {
    let times = rows.iter().step_by(1 + rows.len() / ORDER_SAMPLE_SIZE).map(|row| &row.0);
    times.clone().is_sorted() || times.rev().is_sorted()
}

/// Compares two rows, each given by its time, its priority and its reference.
#[inline(always)]
fn is_better<T: Ord>(row: (&T, i64, RowReference), other: (&T, i64, RowReference), store: &mut RowStore) -> bool {
    (row.0, row.1) > (other.0, other.1) || ((row.1, row.0) == (other.1, other.0) && store.wins_tie(row.2, other.2))
}

struct Slot<T> {
    left_time: T,
    /// `best_time` and `best_priority` are arbitrary while `best_row` is `NONE`.
    best_time: T,
    best_priority: i64,
    best_row: RowReference,
}

impl<T: EncodedTime> Slot<T> {
    fn new(left_time: T) -> Self {
        Self { left_time, best_time: T::get_maximum(), best_priority: 0, best_row: RowReference::NONE }
    }
}

/// The slots `first..=last` of one key. `cursor` is the slot of the key's previous right row.
#[derive(Clone, Copy)]
struct KeySlots {
    first: u32,
    last: u32,
    cursor: u32,
}

/// The encoded columns of one right batch.
struct RightRows<T> {
    key_ids: Vec<u32>,
    times: Vec<T>,
    priorities: Vec<i64>,
}

impl<T> RightRows<T> {
    /// Returns each row's time, priority and reference.
    fn iterate_rows(&self, batch_index: u32, rows: Range<usize>) -> impl Iterator<Item = (&T, i64, RowReference)> {
        let values =
            self.times[rows.clone()].iter().zip(&self.priorities[rows.clone()]).zip(rows.start as u32..rows.end as u32);
        values.map(move |((time, &priority), row_index)| (time, priority, RowReference { batch_index, row_index }))
    }
}

pub(super) struct Matches {
    pub right_rows: RecordBatch,
    /// For each left entry, an index into `right_rows`, or [`NO_MATCH`].
    pub entry_matches: Vec<u32>,
    /// The index into `right_rows` of each key's latest row.
    pub latest_rows: Vec<u32>,
}

pub(super) struct Matcher<T> {
    keys: Vec<KeySlots>,
    slots: Vec<Slot<T>>,
    /// The left entry of each slot. It is arbitrary for the last slot of a key.
    slot_entries: Vec<u32>,
    entry_count: usize,
    store: RowStore,
    /// The batches of `store` from this index on are pending: they have not been compacted.
    first_pending_batch: u32,
    pending_byte_limit: usize,
    /// The slots whose best row is in a pending batch.
    pending_slots: Vec<u32>,
    /// Pending batches that have not been offered, with their indices in `store`.
    interleaved_batches: Vec<(u32, RightRows<T>)>,
    /// Reused for grouping them by key.
    grouped_rows: Vec<(T, i64, RowReference)>,
    /// The number of keys in the last group of interleaved rows.
    recent_key_count: usize,
}

impl<T: EncodedTime> Matcher<T> {
    /// Indexes the left entries `(key_ids[i], times[i])`. An entry with `NULL_KEY_ID` matches nothing.
    pub fn new(key_ids: &[u32], times: &[T], key_count: usize, store: RowStore, pending_byte_limit: usize) -> Self {
        let index = TimeIndex::new(key_ids, times, key_count);
        let slot_count = index.entries.len() + key_count;
        let (mut slots, mut slot_entries) = (Vec::with_capacity(slot_count), Vec::with_capacity(slot_count));
        let mut keys = Vec::with_capacity(key_count);
        for entries in index.iterate_keys() {
            let first = slots.len() as u32;
            keys.push(KeySlots { first, last: first + entries.len() as u32, cursor: first });
            slots.extend(entries.iter().map(|(time, _)| time.clone()).chain([T::get_maximum()]).map(Slot::new));
            slot_entries.extend(entries.iter().map(|&(_, entry_index)| entry_index).chain([0]));
        }
        Self {
            keys,
            slots,
            slot_entries,
            entry_count: key_ids.len(),
            store,
            first_pending_batch: 0,
            pending_byte_limit,
            pending_slots: Vec::new(),
            interleaved_batches: Vec::new(),
            grouped_rows: Vec::new(),
            recent_key_count: 0,
        }
    }

    pub fn get_store(&self) -> &RowStore {
        &self.store
    }

    pub fn get_memory_size(&self) -> usize {
        size_of_val(self.keys.as_slice())
            + self.slots.capacity() * size_of::<Slot<T>>()
            + size_of_val(self.slot_entries.as_slice())
            + size_of_val(self.grouped_rows.as_slice())
            + self.store.measure_batches_from(0).1
    }

    /// Returns the identifier and the earliest left entry of each key whose earliest entry has no match yet.
    pub fn list_unmatched_keys(&self) -> Vec<(u32, u32)> {
        let is_unmatched = |key: &KeySlots| key.first < key.last && self.slots[key.first as usize].best_row.is_none();
        let keys = (0..).zip(&self.keys).filter(|(_, key)| is_unmatched(key));
        keys.map(|(key_id, key)| (key_id, self.slot_entries[key.first as usize])).collect()
    }

    /// Returns the time of the match of the earliest left entry of `key_id`.
    pub fn get_first_match_time(&self, key_id: u32) -> Option<&T> {
        let slot = &self.slots[self.keys[key_id as usize].first as usize];
        (!slot.best_row.is_none()).then_some(&slot.best_time)
    }

    /// Offers the rows of `batch` to their slots. Every key identifier must be below `key_count`, or `NULL_KEY_ID`.
    pub fn add_right_batch(
        &mut self,
        batch: RecordBatch,
        key_ids: Vec<u32>,
        times: Vec<T>,
        key_count: usize,
    ) -> Result<()> {
        while self.keys.len() < key_count {
            let slot_index = self.slots.len() as u32;
            self.keys.push(KeySlots { first: slot_index, last: slot_index, cursor: slot_index });
            self.slots.push(Slot::new(T::get_maximum()));
        }
        let batch_index = self.store.get_batches().len() as u32;
        self.store.push_batch(batch)?;
        let rows = RightRows { key_ids, times, priorities: self.store.compute_priorities(batch_index as usize) };
        if has_interleaved_keys(&rows.key_ids) {
            self.interleaved_batches.push((batch_index, rows));
        } else {
            let mut start = 0;
            for run in rows.key_ids.chunk_by(|left, right| left == right) {
                self.offer_run(run[0], rows.iterate_rows(batch_index, start..start + run.len()));
                start += run.len();
            }
        }
        let is_cached = self.interleaved_batches.is_empty() || self.recent_key_count <= CACHED_KEY_COUNT;
        let row_limit = if is_cached { PENDING_ROW_LIMIT } else { INTERLEAVED_ROW_LIMIT };
        let (row_count, byte_count) = self.store.measure_batches_from(self.first_pending_batch as usize);
        if row_count >= row_limit || byte_count >= self.pending_byte_limit {
            self.offer_interleaved_rows();
            self.compact_pending_rows()?;
        }
        Ok(())
    }

    /// Must be called after the last right batch, before the matches are read.
    pub fn offer_interleaved_rows(&mut self) {
        let batches = std::mem::take(&mut self.interleaved_batches);
        let iterate_rows = || {
            batches.iter().map(|(batch_index, rows)| {
                rows.key_ids.iter().zip(rows.iterate_rows(*batch_index, 0..rows.times.len()))
            })
        };
        // With more keys than rows, grouping would cost more than it saves.
        if self.keys.len() > batches.iter().map(|(_, rows)| rows.key_ids.len()).sum() {
            self.recent_key_count = self.keys.len();
            return iterate_rows().flatten().for_each(|(&key_id, row)| self.offer_run(key_id, [row].into_iter()));
        }
        let mut offsets = compute_key_offsets(batches.iter().flat_map(|(_, rows)| &rows.key_ids), self.keys.len());
        let recent_keys: Vec<u32> =
            (0..).zip(offsets.windows(2)).filter(|(_, pair)| pair[0] < pair[1]).map(|(key_id, _)| key_id).collect();
        self.recent_key_count = recent_keys.len();
        let mut grouped_rows = std::mem::take(&mut self.grouped_rows);
        grouped_rows.resize(offsets.pop().unwrap_or(0) as usize, (T::get_maximum(), 0, RowReference::NONE));
        let (next_offsets, targets) = (&mut offsets[..], &mut grouped_rows[..]);
        for rows in iterate_rows() {
            for (&key_id, (time, priority, row)) in rows {
                if let Some(offset) = next_offsets.get_mut(key_id as usize) {
                    let target = &mut targets[*offset as usize];
                    // Stores miss the cache one after the other, but prefetches overlap.
                    prefetch_value(target);
                    *target = (time.clone(), priority, row);
                    *offset += 1;
                }
            }
        }
        let mut start = 0;
        for key_ids in recent_keys.chunks(PREFETCHED_KEY_COUNT) {
            self.prefetch_slots(key_ids);
            for &key_id in key_ids {
                let (key, end) = (self.keys[key_id as usize], offsets[key_id as usize] as usize);
                let rows = &mut grouped_rows[start..end];
                if key.last - key.first > CACHED_SLOT_COUNT && !is_roughly_monotonic(rows) {
                    rows.sort_by(|left, right| left.0.cmp(&right.0));
                }
                self.offer_run(key_id, rows.iter().map(|(time, priority, row)| (time, *priority, *row)));
                start = end;
            }
        }
        self.grouped_rows = grouped_rows;
    }

    /// Starts to load the slots around the cursors of `key_ids`.
    fn prefetch_slots(&self, key_ids: &[u32]) {
        for offset in [-1, 1, 3] {
            for key in key_ids.iter().map(|&key_id| &self.keys[key_id as usize]) {
                prefetch_value(&self.slots[key.cursor.saturating_add_signed(offset).min(key.last) as usize]);
            }
        }
    }

    /// Offers rows with one key. Of consecutive rows in the interval of one slot, only the best reaches the slot.
    #[inline(always)]
    fn offer_run<'a>(&mut self, key_id: u32, mut rows: impl Iterator<Item = (&'a T, i64, RowReference)>) {
        let Some(key) = self.keys.get_mut(key_id as usize) else { return };
        let slots = &mut self.slots[key.first as usize..=key.last as usize];
        let mut cursor = (key.cursor - key.first) as usize;
        let mut next_row = rows.next();
        while let Some(mut best) = next_row.take() {
            cursor = search_from(slots, cursor, |slot| slot.left_time < *best.0);
            let (lower_bound, upper_bound) =
                (cursor.checked_sub(1).map(|index| &slots[index].left_time), &slots[cursor].left_time);
            for row in rows.by_ref() {
                if row.0 > upper_bound || lower_bound.is_some_and(|bound| row.0 <= bound) {
                    next_row = Some(row);
                    break;
                }
                if is_better(row, best, &mut self.store) {
                    best = row;
                }
            }
            let slot = &mut slots[cursor];
            if slot.best_row.is_none()
                || is_better(best, (&slot.best_time, slot.best_priority, slot.best_row), &mut self.store)
            {
                if slot.best_row.is_none() || slot.best_row.batch_index < self.first_pending_batch {
                    self.pending_slots.push(key.first + cursor as u32);
                }
                slot.best_time.clone_from(best.0);
                (slot.best_priority, slot.best_row) = (best.1, best.2);
            }
        }
        key.cursor = key.first + cursor as u32;
    }

    fn compact_pending_rows(&mut self) -> Result<()> {
        let slot_indices = std::mem::take(&mut self.pending_slots);
        self.compact_rows(self.first_pending_batch, &slot_indices)?;
        let (row_count, byte_count) = self.store.measure_batches_from(0);
        if row_count > self.slots.len() * 3 / 2
            && (row_count > PENDING_ROW_LIMIT || byte_count > self.pending_byte_limit)
        {
            self.compact_all_rows()?;
        }
        Ok(())
    }

    fn compact_all_rows(&mut self) -> Result<RecordBatch> {
        let has_row = |&slot_index: &u32| !self.slots[slot_index as usize].best_row.is_none();
        let slot_indices: Vec<u32> = (0..self.slots.len() as u32).filter(has_row).collect();
        self.compact_rows(0, &slot_indices)
    }

    /// Replaces the batches from `batch_index` on with the best rows of `slot_indices`.
    fn compact_rows(&mut self, batch_index: u32, slot_indices: &[u32]) -> Result<RecordBatch> {
        let rows = slot_indices.iter().map(|&slot_index| self.slots[slot_index as usize].best_row);
        let compacted = self.store.compact_rows(batch_index as usize, rows)?;
        for (row_index, &slot_index) in slot_indices.iter().enumerate() {
            self.slots[slot_index as usize].best_row = RowReference { batch_index, row_index: row_index as u32 };
        }
        self.first_pending_batch = batch_index + 1;
        Ok(compacted)
    }

    pub fn finish_matching(mut self) -> Result<Matches> {
        let right_rows = self.compact_all_rows()?;
        let mut entry_matches = vec![NO_MATCH; self.entry_count];
        let mut latest_rows = Vec::new();
        for key in &self.keys {
            let mut latest_row = NO_MATCH;
            for slot_index in key.first as usize..=key.last as usize {
                let best_row = self.slots[slot_index].best_row;
                latest_row = if best_row.is_none() { latest_row } else { best_row.row_index };
                if slot_index < key.last as usize {
                    entry_matches[self.slot_entries[slot_index] as usize] = latest_row;
                }
            }
            latest_rows.extend((latest_row != NO_MATCH).then_some(latest_row));
        }
        Ok(Matches { right_rows, entry_matches, latest_rows })
    }
}
