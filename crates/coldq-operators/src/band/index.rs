//! The index of the build side's intervals.

use std::collections::HashMap;
use std::ops::Range;

use coldq_fragment::{Expression, evaluate_to_array};
use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch, new_null_array};
use datafusion::arrow::compute::concat;
use datafusion::error::{DataFusionError, Result};
use itertools::Itertools;

use super::BandSide;
use super::string_prefix::StringPrefix;
use crate::key_interner::{KeyInterner, NULL_KEY_ID, mask_null_rows};
use crate::time_encoding::EncodedTime;
use crate::time_index::{TimeIndex, search_from};

const BLOCK_BITS: usize = 5;
/// See [`Candidates::stop_at_first_matches`].
const ROUND_GROWTH_FACTOR: usize = 4;
/// Bounds are evaluated for this many rows at a time, because computed strings are outside the memory budget.
const SLICE_ROW_COUNT: usize = 8192;

/// The encoding of the ends of intervals.
pub(super) trait EncodedBound: EncodedTime {
    /// The peak bytes for each build row while the index is built.
    const BYTES_PER_ROW: usize = 9 * size_of::<Self>();

    /// Returns `None` if the sum is below every value. A sum above every value is the maximum.
    fn add_offset(&self, offset: i64) -> Option<Self>;

    fn encode_bounds(array: &ArrayRef, _: &StringPrefix) -> Result<Vec<Self>> {
        Self::encode_array(array, false)
    }
}

impl EncodedBound for i64 {
    fn add_offset(&self, offset: i64) -> Option<Self> {
        self.checked_add(offset).or((offset > 0).then_some(Self::MAX))
    }
}

impl EncodedBound for i128 {
    fn add_offset(&self, offset: i64) -> Option<Self> {
        self.checked_add(offset.into()).or((offset > 0).then_some(Self::MAX))
    }

    fn encode_bounds(array: &ArrayRef, prefix: &StringPrefix) -> Result<Vec<Self>> {
        match array.as_string_view_opt() {
            Some(strings) => Ok(strings.iter().map(|string| prefix.encode_string(string.unwrap_or(""))).collect()),
            None => Self::encode_array(array, false),
        }
    }
}

/// The keys and closed intervals of a batch. A row that can match nothing has [`NULL_KEY_ID`].
struct Intervals<T> {
    key_ids: Vec<u32>,
    lower_bounds: Vec<T>,
    upper_bounds: Vec<T>,
    errors: KeyErrors,
}

/// By key, the first error of a bound. It fails the join only if both inputs have that key, as in a hash join.
type KeyErrors = HashMap<u32, DataFusionError>;

/// Evaluates `bound`, and finds the keys for which it fails by bisection. Some of their rows are NULL.
fn evaluate_or_defer(
    bound: &Expression,
    batch: &RecordBatch,
    key_ids: &[u32],
    errors: &mut KeyErrors,
) -> Result<ArrayRef> {
    match evaluate_to_array(bound, batch) {
        Err(error) if key_ids.iter().all_equal() => {
            if let Some(&key_id) = key_ids.first().filter(|&&key_id| key_id != NULL_KEY_ID) {
                errors.entry(key_id).or_insert(error);
            }
            Ok(new_null_array(&bound.data_type(batch.schema_ref())?, key_ids.len()))
        }
        Err(_) => {
            let (first_ids, last_ids) = key_ids.split_at(key_ids.len() / 2);
            let first = evaluate_or_defer(bound, &batch.slice(0, first_ids.len()), first_ids, errors)?;
            let last = evaluate_or_defer(bound, &batch.slice(first_ids.len(), last_ids.len()), last_ids, errors)?;
            Ok(concat(&[&first, &last])?)
        }
        array => array,
    }
}

impl<T: EncodedBound> Intervals<T> {
    fn evaluate(side: &BandSide, batch: &RecordBatch, mut key_ids: Vec<u32>, prefix: &StringPrefix) -> Result<Self> {
        let mut errors = KeyErrors::new();
        let mut evaluate_bound = |expression| -> Result<Vec<T>> {
            let mut bounds = Vec::with_capacity(key_ids.len());
            for key_ids in key_ids.chunks_mut(SLICE_ROW_COUNT) {
                let rows = batch.slice(bounds.len(), key_ids.len());
                let array = evaluate_or_defer(expression, &rows, key_ids, &mut errors)?;
                mask_null_rows(key_ids, array.logical_nulls().as_ref());
                bounds.extend(T::encode_bounds(&array, prefix)?);
            }
            Ok(bounds)
        };
        let (lower_bounds, mut upper_bounds) = (evaluate_bound(&side.lower_bound)?, evaluate_bound(&side.upper_bound)?);
        for (bound, key_id) in upper_bounds.iter_mut().zip(&mut key_ids).filter(|_| side.upper_offset != 0) {
            match bound.add_offset(side.upper_offset) {
                Some(sum) => *bound = sum,
                None => *key_id = NULL_KEY_ID,
            }
        }
        Ok(Self { key_ids, lower_bounds, upper_bounds, errors })
    }
}

struct Entry<T> {
    lower_bound: T,
    upper_bound: T,
    /// The greatest upper bound of the key's entries up to this one.
    running_upper_bound: T,
    row_index: u32,
}

pub(super) struct IntervalIndex<T> {
    interner: KeyInterner,
    entries: Vec<Entry<T>>,
    /// Level `i` has the greatest upper bound in each block of `2^(BLOCK_BITS * (i + 1))` entries.
    block_maximums: Vec<Vec<T>>,
    key_offsets: Vec<u32>,
    /// For each key, the candidates of its previous probe row, relative to the key's first entry.
    hints: Vec<(u32, u32)>,
    prefix: StringPrefix,
    errors: KeyErrors,
    /// The build rows of the entries from `i` up to `matched_ends[i]` all have a match. Empty until one is skipped.
    matched_ends: Vec<u32>,
}

/// The candidates of a probe batch that have not been emitted.
pub(super) struct Candidates<T> {
    /// A probe row, its lower bound and its entries, for each row that has any. The next row is last.
    rows: Vec<(u32, T, Range<u32>)>,
    /// The rows that have given `row_pair_limit` pairs in this round, with their remaining entries.
    postponed_rows: Vec<(u32, T, Range<u32>)>,
    row_pair_limit: usize,
}

impl<T> Candidates<T> {
    /// For a join that needs only one match of each probe row. The rows then give their pairs in rounds of growing size, and
    /// `take_pairs` drops the matched ones between the rounds.
    pub fn stop_at_first_matches(&mut self) {
        self.row_pair_limit = 1;
    }
}

impl<T: EncodedBound> IntervalIndex<T> {
    pub fn try_new(side: &BandSide, rows: &RecordBatch) -> Result<Self> {
        let mut interner = KeyInterner::try_new(&side.keys, rows.schema_ref())?;
        let prefix = StringPrefix::sample_bounds(side, rows)?;
        let intervals = Intervals::<T>::evaluate(side, rows, interner.intern_keys(&side.keys, rows)?, &prefix)?;
        let index = TimeIndex::new(&intervals.key_ids, &intervals.lower_bounds, interner.get_key_count());
        let mut entries = Vec::with_capacity(index.entries.len());
        for key_entries in index.iterate_keys() {
            let mut running_upper_bound = None;
            entries.extend(key_entries.iter().map(|&(ref lower_bound, row_index)| {
                let upper_bound = &intervals.upper_bounds[row_index as usize];
                let maximum = running_upper_bound.map_or(upper_bound, |bound| upper_bound.max(bound));
                running_upper_bound = Some(maximum);
                let [lower_bound, upper_bound, running_upper_bound] = [lower_bound, upper_bound, maximum].map(T::clone);
                Entry { lower_bound, upper_bound, running_upper_bound, row_index }
            }));
        }
        let find_maximum = |block: &[Entry<T>]| block.iter().map(|entry| &entry.upper_bound).max().cloned();
        let first_level: Vec<T> = entries.chunks(1 << BLOCK_BITS).filter_map(find_maximum).collect();
        let merge_blocks = |level: &Vec<T>| {
            (level.len() > 1)
                .then(|| level.chunks(1 << BLOCK_BITS).filter_map(|block| block.iter().max().cloned()).collect())
        };
        let block_maximums = std::iter::successors(Some(first_level), merge_blocks).collect();
        Ok(Self {
            block_maximums,
            hints: vec![(0, 0); interner.get_key_count()],
            interner,
            entries,
            key_offsets: index.key_offsets,
            prefix,
            errors: intervals.errors,
            matched_ends: Vec::new(),
        })
    }

    pub fn find_candidates(&mut self, side: &BandSide, batch: &RecordBatch) -> Result<Candidates<T>> {
        let intervals =
            Intervals::<T>::evaluate(side, batch, self.interner.find_keys(&side.keys, batch)?, &self.prefix)?;
        if let Some((_, error)) = intervals.errors.into_iter().min_by_key(|&(key_id, _)| key_id) {
            return Err(error);
        }
        if !self.errors.is_empty()
            && let Some(error) = intervals.key_ids.iter().find_map(|key_id| self.errors.remove(key_id))
        {
            return Err(error);
        }
        let mut rows = Vec::new();
        for (row_index, &key_id) in intervals.key_ids.iter().enumerate() {
            let Some(hint) = self.hints.get_mut(key_id as usize) else { continue };
            let offset = self.key_offsets[key_id as usize];
            let entries = &self.entries[offset as usize..self.key_offsets[key_id as usize + 1] as usize];
            let (lower_bound, upper_bound) =
                (intervals.lower_bounds[row_index].clone(), intervals.upper_bounds[row_index].clone());
            hint.0 = search_from(entries, hint.0 as usize, |entry| entry.running_upper_bound < lower_bound) as u32;
            hint.1 = search_from(entries, hint.1 as usize, |entry| entry.lower_bound <= upper_bound) as u32;
            if hint.0 < hint.1 {
                rows.push((row_index as u32, lower_bound, offset + hint.0..offset + hint.1));
            }
        }
        rows.reverse();
        Ok(Candidates { rows, postponed_rows: Vec::new(), row_pair_limit: usize::MAX })
    }

    /// Returns the first entry from `start` on whose build row has no match, in amortized logarithmic time.
    fn skip_matched_entries(&mut self, start: usize, is_matched: &[bool]) -> usize {
        let mut end = start;
        while self.entries.get(end).is_some_and(|entry| is_matched[entry.row_index as usize]) {
            self.matched_ends.resize(self.entries.len(), 0);
            end = (end + 1).max(self.matched_ends[end] as usize);
        }
        let mut index = start;
        while index < end {
            index = (index + 1).max(std::mem::replace(&mut self.matched_ends[index], end as u32) as usize);
        }
        end
    }

    /// Removes candidates until about `pair_limit` of them overlap, and returns the build and probe rows of those.
    /// Returns `None` if there are no candidates. A join that needs only one match of each build row passes
    /// `is_build_matched`, and gets no more pairs of those rows.
    pub fn take_pairs(
        &mut self,
        candidates: &mut Candidates<T>,
        is_probe_matched: &[bool],
        is_build_matched: Option<&[bool]>,
        pair_limit: usize,
    ) -> Option<(Vec<u32>, Vec<u32>)> {
        if candidates.rows.is_empty() && !candidates.postponed_rows.is_empty() {
            let postponed_rows = candidates.postponed_rows.drain(..).rev();
            candidates.rows.extend(postponed_rows.filter(|(row_index, ..)| !is_probe_matched[*row_index as usize]));
            candidates.row_pair_limit = pair_limit.min(candidates.row_pair_limit * ROUND_GROWTH_FACTOR);
        }
        candidates.rows.last()?;
        // The index of the current row's first pair.
        let mut row_start = 0;
        let [mut build_indices, mut probe_indices] =
            [(); 2].map(|()| Vec::with_capacity(pair_limit + (1 << BLOCK_BITS)));
        while let Some((row_index, lower_bound, range)) = candidates.rows.last_mut() {
            let mut start = range.start as usize;
            if let Some(is_matched) = is_build_matched {
                start = self.skip_matched_entries(start, is_matched);
                if start >= range.end as usize {
                    candidates.rows.pop();
                    row_start = build_indices.len();
                    continue;
                }
            }
            let is_excluded =
                |&(level, maximums): &(usize, &Vec<T>)| maximums[start >> (BLOCK_BITS * level)] < *lower_bound;
            let excluded_level_count = (1..).zip(&self.block_maximums).take_while(is_excluded).count();
            let mut end =
                (start + 1).next_multiple_of(1 << (BLOCK_BITS * excluded_level_count.max(1))).min(range.end as usize);
            if excluded_level_count == 0 {
                let pair_count = build_indices.len() - row_start;
                end = end.min(start.saturating_add(candidates.row_pair_limit - pair_count));
                let entries = self.entries[start..end].iter().filter(|entry| entry.upper_bound >= *lower_bound);
                let row_indices = entries.map(|entry| entry.row_index);
                match is_build_matched {
                    Some(is_matched) => build_indices.extend(row_indices.filter(|&index| !is_matched[index as usize])),
                    None => build_indices.extend(row_indices),
                }
                probe_indices.resize(build_indices.len(), *row_index);
            }
            range.start = end as u32;
            if range.start == range.end {
                candidates.rows.pop();
                row_start = build_indices.len();
            } else if build_indices.len() - row_start >= candidates.row_pair_limit {
                candidates.postponed_rows.extend(candidates.rows.pop());
                row_start = build_indices.len();
            }
            if build_indices.len() >= pair_limit {
                break;
            }
        }
        Some((build_indices, probe_indices))
    }
}
