//! Evaluates a costly function once for each distinct value of a batch.

use datafusion::arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use datafusion::arrow::compute::take;
use datafusion::error::Result;

const SLOT_BITS: u32 = 12;
/// A smaller batch does not repay clearing the slots.
const MIN_ROW_COUNT: usize = 64;

/// The key of each row, which is equal only for rows with the same result.
pub struct DistinctRows {
    /// The first row of each group. A key may have several groups.
    first_rows: UInt32Array,
    group_indices: UInt32Array,
}

impl DistinctRows {
    /// Groups rows by `keys`. Returns `None` if there are more than half as many groups as rows.
    pub fn find(keys: impl ExactSizeIterator<Item = u128>) -> Option<Self> {
        let row_count = Some(keys.len()).filter(|&row_count| row_count >= MIN_ROW_COUNT)?;
        // A key replaces any other in its slot, so that a look-up is one comparison.
        let mut slots = [u32::MAX; 1 << SLOT_BITS];
        let (mut group_keys, mut first_rows, mut group_indices) = (Vec::new(), Vec::new(), vec![0; row_count]);
        for ((row_index, key), group_index) in (0..).zip(keys).zip(&mut group_indices) {
            let hash = (key as u64 ^ ((key >> 64) as u64).rotate_left(23)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
            let slot = &mut slots[(hash >> (64 - SLOT_BITS)) as usize];
            if group_keys.get(*slot as usize) != Some(&key) {
                if group_keys.len() == row_count / 2 {
                    return None;
                }
                *slot = group_keys.len() as u32;
                group_keys.push(key);
                first_rows.push(row_index);
            }
            *group_index = *slot;
        }
        Some(Self { first_rows: first_rows.into(), group_indices: group_indices.into() })
    }

    /// Groups strings by their views, which are equal for equal short strings and for one entry of a dictionary.
    pub fn find_strings(column: &ArrayRef) -> Option<Self> {
        let views = column.as_string_view_opt()?.views().iter().copied();
        match column.nulls() {
            Some(nulls) => Self::find(views.zip(nulls).map(|(view, is_valid)| if is_valid { view } else { u128::MAX })),
            None => Self::find(views),
        }
    }

    /// Calls `function` with one row of `column` for each group, and returns its result for every row.
    pub fn map_groups(
        &self,
        column: &ArrayRef,
        function: impl FnOnce(ArrayRef) -> Result<ArrayRef>,
    ) -> Result<ArrayRef> {
        Ok(take(&function(take(column, &self.first_rows, None)?)?, &self.group_indices, None)?)
    }
}
