//! Chooses which parts of a history to read for the keys that lack a match, nearest first.
//!
//! The search opens splits in growing groups. Each becomes units, which list the keys that they may have: by key bounds,
//! or exactly by their dictionaries. Rounds then read each key's nearest units. Invariant: a unit is dropped for a key
//! only once it is read, or the key has a row that is nearer than all of the unit's.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::Range;

use coldq_functions::kernels::infinity::shift_time_bound;
use coldq_scan::{RowGroupSummary, Split, TableScanExec};
use datafusion::arrow::array::{Array, ArrayRef};
use datafusion::arrow::row::Rows;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use futures::TryStreamExt;
use itertools::Itertools;

use super::history::SplitBounds;
use super::{DictionaryProbe, Direction, HistoryScan};
use crate::cells::convert_keys;
use crate::key_table::KeyTable;
use crate::time_encoding::EncodedTime;

/// The units that the first round reads for each key. A frequent key's last row is in one of two row groups.
const FIRST_UNIT_QUOTA: usize = 2;
/// The splits whose dictionaries are read first: the last of each of several files that are written at the same time.
const FIRST_PROBED_SPLIT_COUNT: usize = 16;
/// Each round and each group of splits takes two round trips, so both grow quickly.
const GROWTH_FACTOR: usize = 4;
const MAX_PROBED_SPLIT_COUNT: usize = 1024;
/// Bounds the memory for the keys of open units.
const MAX_OPEN_PAIR_COUNT: usize = 4 << 20;
/// The nearest rows of a row group that is probably in time order, this part of it, are a unit of their own.
const TAIL_DIVISOR: u64 = 8;

/// Rows to read for some keys.
pub(super) struct HistoryRead {
    pub split: Split,
    pub key_indices: Vec<u32>,
    /// No row is nearer.
    nearest_time: i64,
    /// A guess of the nearest row's time.
    expected_time: i64,
}

pub(super) struct HistorySearch<'a> {
    scan: &'a TableScanExec,
    probe: Option<DictionaryProbe>,
    direction: Direction,
    /// `None` if no key is a column of the scan.
    keys: Option<SearchKeys>,
    key_count: usize,
    /// Nearest first, like `units`.
    unopened_splits: VecDeque<(&'a Split, &'a SplitBounds)>,
    units: Vec<HistoryRead>,
    split_quota: usize,
    unit_quota: usize,
}

/// The values that the keys have in one column of the scan. With several key columns, keys can share a value.
struct SearchKeys {
    rows: Rows,
    table: KeyTable,
    /// For each value in `table`, its keys.
    value_keys: Vec<Vec<u32>>,
}

impl SearchKeys {
    fn try_new(values: &ArrayRef) -> Result<Self> {
        let (mut table, mut value_ids) = (KeyTable::try_new(std::slice::from_ref(values.data_type()))?, Vec::new());
        table.insert_keys(std::slice::from_ref(values), &mut value_ids)?;
        let mut value_keys = vec![Vec::new(); table.get_key_count()];
        (0..).zip(value_ids).for_each(|(key_index, value_id)| value_keys[value_id].push(key_index));
        Ok(Self { rows: convert_keys(values)?, table, value_keys })
    }

    fn get_value(&self, key_index: u32) -> &[u8] {
        self.rows.row(key_index as usize).data()
    }

    /// Returns the part of `sorted_keys` that is within `bounds`.
    fn find_keys_within(&self, sorted_keys: &[u32], bounds: &SplitBounds) -> Range<usize> {
        let [minimum, maximum] = bounds.keys.each_ref().map(Option::as_deref);
        let start = sorted_keys.partition_point(|&key| minimum.is_some_and(|minimum| self.get_value(key) < minimum));
        let end = sorted_keys.partition_point(|&key| maximum.is_none_or(|maximum| self.get_value(key) <= maximum));
        start..end.max(start)
    }

    fn find_keys_with_values(&mut self, values: ArrayRef) -> Result<Vec<u32>> {
        let mut value_ids = Vec::new();
        self.table.find_keys(&[values], &mut value_ids)?;
        Ok(value_ids.into_iter().filter_map(|value_id| self.value_keys.get(value_id)).flatten().copied().collect())
    }
}

impl<'a> HistorySearch<'a> {
    /// `key_values` has each key's value in the join's scan key, if there is one.
    pub fn try_new(
        history: &'a HistoryScan,
        scan: &'a TableScanExec,
        direction: Direction,
        key_values: Option<&ArrayRef>,
        key_count: usize,
    ) -> Result<Self> {
        let splits = scan.get_splits().iter().zip(history.get_split_bounds(scan.get_splits().len())?);
        Ok(Self {
            scan,
            probe: history.probe,
            direction,
            keys: key_values.map(SearchKeys::try_new).transpose()?,
            key_count,
            unopened_splits: splits.sorted_by_key(|(_, bounds)| Reverse(bounds.nearest_time)).collect(),
            units: Vec::new(),
            split_quota: if history.probe.is_some() { FIRST_PROBED_SPLIT_COUNT } else { usize::MAX },
            unit_quota: FIRST_UNIT_QUOTA,
        })
    }

    /// Returns the units to read next, or none if the search is complete. `best_times` has the time of each key's best
    /// row so far.
    pub async fn plan_next_reads(
        &mut self,
        best_times: &[Option<i64>],
        context: &TaskContext,
    ) -> Result<Vec<HistoryRead>> {
        loop {
            let round = self.take_nearest_units(best_times);
            if !round.is_empty() || self.unopened_splits.is_empty() {
                return Ok(round);
            }
            self.open_splits(best_times, context).await?;
        }
    }

    fn take_nearest_units(&mut self, best_times: &[Option<i64>]) -> Vec<HistoryRead> {
        let (mut round, mut unit_counts) = (Vec::new(), vec![0; self.key_count]);
        for unit in &mut self.units {
            // A row with an equal time can still win by its position.
            unit.key_indices.retain(|&key_index| best_times[key_index as usize] <= Some(unit.nearest_time));
            // A unit is read once, for all its keys.
            if unit.key_indices.iter().any(|&key_index| unit_counts[key_index as usize] < self.unit_quota) {
                unit.key_indices.iter().for_each(|&key_index| unit_counts[key_index as usize] += 1);
                round.push(HistoryRead {
                    split: unit.split.clone(),
                    key_indices: std::mem::take(&mut unit.key_indices),
                    ..*unit
                });
            }
        }
        self.units.retain(|unit| !unit.key_indices.is_empty());
        self.unit_quota = self.unit_quota.saturating_mul(GROWTH_FACTOR);
        round
    }

    /// Replaces the units, which must all be read or dropped, by those of the next splits that some key needs.
    async fn open_splits(&mut self, best_times: &[Option<i64>], context: &TaskContext) -> Result<()> {
        let nearest_time = self.unopened_splits.front().map(|(_, bounds)| bounds.nearest_time);
        let mut open_keys =
            (0..self.key_count as u32).filter(|&key| best_times[key as usize] <= nearest_time).collect_vec();
        if let Some(keys) = &self.keys {
            open_keys.sort_unstable_by_key(|&key_index| keys.get_value(key_index));
        }
        let mut pair_count = 0;
        while self.units.len() < self.split_quota
            && pair_count < MAX_OPEN_PAIR_COUNT
            && let Some((split, bounds)) = self.unopened_splits.pop_front()
        {
            let range = self.keys.as_ref().map_or(0..open_keys.len(), |keys| keys.find_keys_within(&open_keys, bounds));
            pair_count += range.len();
            let (key_indices, nearest_time) = (open_keys[range].to_vec(), bounds.nearest_time);
            if key_indices.iter().any(|&key_index| best_times[key_index as usize] <= Some(nearest_time)) {
                self.units.push(HistoryRead {
                    split: split.clone(),
                    key_indices,
                    nearest_time,
                    expected_time: nearest_time,
                });
            }
        }
        self.unit_quota = FIRST_UNIT_QUOTA;
        if let Some(probe) = self.probe {
            self.split_quota = MAX_PROBED_SPLIT_COUNT.min(GROWTH_FACTOR * self.split_quota);
            self.probe_units(probe, best_times, context).await?;
        }
        Ok(())
    }

    /// Replaces each unit by two for each of its row groups, with only the keys that their dictionaries have.
    async fn probe_units(
        &mut self,
        probe: DictionaryProbe,
        best_times: &[Option<i64>],
        context: &TaskContext,
    ) -> Result<()> {
        let get_position = |split: &Split| split.file.first_position + split.first_row;
        let sources =
            std::mem::take(&mut self.units).into_iter().sorted_by_key(|unit| get_position(&unit.split)).collect_vec();
        let splits = sources.iter().map(|unit| unit.split.clone()).collect_vec();
        let mut summaries = self.scan.summarize_row_groups(&splits, [probe.key_column, probe.time_column], context)?;
        while let Some(RowGroupSummary { split, values, bounds }) = summaries.try_next().await? {
            let source =
                &sources[sources.partition_point(|unit| get_position(&unit.split) <= get_position(&split)) - 1];
            let is_forward = self.direction == Direction::Forward;
            let encode_bound = |is_upper: bool| -> Result<Option<i64>> {
                let bound = &bounds[usize::from(is_upper)];
                let time = shift_time_bound(i64::encode_array(bound, false)?[0], probe.time_shift, is_upper);
                let time = bound.is_valid(0).then_some(time);
                Ok(time.map(|time| if is_forward { !time } else { time }))
            };
            let nearest_time = encode_bound(!is_forward)?.unwrap_or(i64::MAX).min(source.nearest_time);
            let farthest_time = encode_bound(is_forward)?.unwrap_or(i64::MAX).min(nearest_time);
            let mut key_indices = match self.keys.as_mut().zip(values) {
                Some((keys, values)) => keys.find_keys_with_values(values)?,
                None => source.key_indices.clone(),
            };
            key_indices.retain(|&key_index| best_times[key_index as usize] <= Some(nearest_time));

            let (row_count, tail_count) = (split.row_count, split.row_count / TAIL_DIVISOR);
            let (tail_rows, other_rows) = match is_forward {
                true => (0..tail_count, tail_count..row_count),
                false => (row_count - tail_count..row_count, 0..row_count - tail_count),
            };
            // The other rows come after the tails of all row groups of about the same period.
            for (rows, expected_time) in [(tail_rows, nearest_time), (other_rows, farthest_time.midpoint(nearest_time))]
            {
                if !rows.is_empty() && !key_indices.is_empty() {
                    let (split, key_indices) = (split.slice_rows(rows), key_indices.clone());
                    self.units.push(HistoryRead { split, key_indices, nearest_time, expected_time });
                }
            }
        }
        self.units.sort_by_key(|unit| Reverse(unit.expected_time));
        Ok(())
    }
}
