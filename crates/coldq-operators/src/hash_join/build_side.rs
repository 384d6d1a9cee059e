//! The rows of a build side in memory, indexed by their keys.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef};
use datafusion::common::NullEquality;
use datafusion::error::Result;

use super::key_set::RankedBitmap;
use crate::key_table::KeyTable;

/// The identifier of a key that matches no build row.
pub(super) const NO_MATCH: u32 = u32::MAX;

/// Maps keys to consecutive identifiers.
pub(super) struct KeyIndex {
    keys: Keys,
    null_equality: NullEquality,
}

enum Keys {
    Dense(Arc<RankedBitmap>),
    Hashed(KeyTable),
}

fn narrow_ids(key_ids: Vec<usize>) -> Vec<u32> {
    // `MISSING_KEY_ID` becomes `NO_MATCH`.
    key_ids.into_iter().map(|key_id| key_id as u32).collect()
}

impl KeyIndex {
    /// Also returns the identifier of each row.
    pub fn build(columns: &[ArrayRef], null_equality: NullEquality) -> Result<(Self, Vec<u32>)> {
        let has_null_key = |column: &ArrayRef| null_equality == NullEquality::NullEqualsNull && column.null_count() > 0;
        let (keys, key_ids) = match columns {
            [column]
                if !has_null_key(column)
                    && let Some(bitmap) = RankedBitmap::try_new(column) =>
            {
                let key_ids = bitmap.find_ranks(column);
                (Keys::Dense(Arc::new(bitmap)), key_ids)
            }
            _ => {
                let data_types: Vec<_> = columns.iter().map(|column| column.data_type().clone()).collect();
                let (mut table, mut key_ids) = (KeyTable::try_new(&data_types)?, Vec::new());
                table.reserve_keys(columns[0].len());
                table.insert_keys(columns, &mut key_ids)?;
                (Keys::Hashed(table), narrow_ids(key_ids))
            }
        };
        let index = Self { keys, null_equality };
        let key_ids = index.mask_nulls(columns, key_ids);
        Ok((index, key_ids))
    }

    pub fn get_key_count(&self) -> usize {
        match &self.keys {
            Keys::Dense(bitmap) => bitmap.get_key_count(),
            Keys::Hashed(table) => table.get_key_count(),
        }
    }

    /// Returns the set of the only key column, if the index is one.
    pub fn get_bitmap(&self) -> Option<&Arc<RankedBitmap>> {
        match &self.keys {
            Keys::Dense(bitmap) => Some(bitmap),
            Keys::Hashed(_) => None,
        }
    }

    /// Returns the identifier of each row, or [`NO_MATCH`].
    pub fn find_key_ids(&mut self, columns: &[ArrayRef]) -> Result<Vec<u32>> {
        let key_ids = match &mut self.keys {
            Keys::Dense(bitmap) => bitmap.find_ranks(&columns[0]),
            Keys::Hashed(table) => {
                let mut key_ids = Vec::new();
                table.find_keys(columns, &mut key_ids)?;
                narrow_ids(key_ids)
            }
        };
        Ok(self.mask_nulls(columns, key_ids))
    }

    fn mask_nulls(&self, columns: &[ArrayRef], mut key_ids: Vec<u32>) -> Vec<u32> {
        if self.null_equality == NullEquality::NullEqualsNothing || self.get_bitmap().is_some() {
            for nulls in columns.iter().filter_map(|column| column.logical_nulls()) {
                (!nulls.inner()).set_indices().for_each(|row_index| key_ids[row_index] = NO_MATCH);
            }
        }
        key_ids
    }
}

/// The build rows of each key.
pub(super) enum RowsByKey {
    /// Key `i` has row `i`.
    Identity,
    /// Each key has the row at its index.
    Unique(Vec<u32>),
    /// Key `i` has `row_indices[offsets[i]..offsets[i + 1]]`.
    Repeated { offsets: Vec<u32>, row_indices: Vec<u32> },
}

impl RowsByKey {
    pub fn new(key_ids: &[u32], key_count: usize) -> Self {
        if (0..).zip(key_ids).all(|(row_index, &key_id)| key_id == row_index) {
            return Self::Identity;
        }
        let list_rows = || (0..key_ids.len() as u32).zip(key_ids).filter(|(_, key_id)| **key_id != NO_MATCH);
        let mut offsets = vec![0; key_count + 1];
        list_rows().for_each(|(_, &key_id)| offsets[key_id as usize] += 1);
        if offsets.iter().all(|&row_count| row_count <= 1) {
            list_rows().for_each(|(row_index, &key_id)| offsets[key_id as usize] = row_index);
            return Self::Unique(offsets);
        }
        (1..=key_count).for_each(|key_id| offsets[key_id] += offsets[key_id - 1]);
        let mut row_indices = vec![0; offsets[key_count] as usize];
        for (row_index, &key_id) in list_rows().rev() {
            offsets[key_id as usize] -= 1;
            row_indices[offsets[key_id as usize] as usize] = row_index;
        }
        Self::Repeated { offsets, row_indices }
    }
}
