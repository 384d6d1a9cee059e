//! Evaluates a costly function once for each distinct value of a batch.

use datafusion::arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::{ArrowNativeType, DataType, IntervalMonthDayNanoType, IntervalUnit};
use datafusion::error::Result;

const SLOT_COUNT: usize = 8192;
/// A smaller batch does not repay clearing the slots.
const MIN_ROW_COUNT: usize = 64;
/// If this many first rows all differ, the others probably do too.
const MAX_UNIQUE_ROW_COUNT: usize = 512;
const SAMPLE_ROW_COUNT: usize = 2048;

/// Groups of rows with equal values.
pub struct DistinctRows {
    /// The first row of each group.
    first_rows: UInt32Array,
    group_indices: UInt32Array,
}

impl DistinctRows {
    /// Groups rows by `keys`. Returns `None` if there are more than half as many groups as rows, or as slots.
    pub fn find(keys: impl ExactSizeIterator<Item = u128>) -> Option<Self> {
        let row_count = Some(keys.len()).filter(|&row_count| row_count >= MIN_ROW_COUNT)?;
        let max_group_count = row_count.min(SLOT_COUNT) / 2;
        let mut slots = [u16::MAX; SLOT_COUNT];
        let (mut group_keys, mut first_rows, mut group_indices) = (Vec::new(), Vec::new(), vec![0; row_count]);
        for ((row_index, key), group_index) in (0..).zip(keys).zip(&mut group_indices) {
            let product =
                u128::from(key as u64 ^ 0x243F_6A88_85A3_08D3) * u128::from((key >> 64) as u64 ^ 0x9E37_79B9_7F4A_7C15);
            let mut slot_index = ((product >> 64) as u64 ^ product as u64) as usize % SLOT_COUNT;
            while group_keys.get(usize::from(slots[slot_index])).is_some_and(|other_key| *other_key != key) {
                slot_index = (slot_index + 1) % SLOT_COUNT;
            }
            if slots[slot_index] == u16::MAX {
                if group_keys.len() == max_group_count
                    || [group_keys.len(), row_index as usize] == [MAX_UNIQUE_ROW_COUNT; 2]
                {
                    return None;
                }
                slots[slot_index] = group_keys.len() as u16;
                group_keys.push(key);
                first_rows.push(row_index);
            }
            *group_index = slots[slot_index].into();
        }
        Some(Self { first_rows: first_rows.into(), group_indices: group_indices.into() })
    }

    /// Groups rows that are equal in all of `columns`, which must be strings or have a fixed width.
    pub fn find_in_columns<'a>(columns: impl IntoIterator<Item = &'a ArrayRef>) -> Option<Self> {
        let columns = Vec::from_iter(columns);
        // One column of unique values would waste the work on all others.
        let is_unique = |column: &&ArrayRef| {
            column.len() > SAMPLE_ROW_COUNT && Self::find_in_column(&column.slice(0, SAMPLE_ROW_COUNT)).is_none()
        };
        if columns.iter().skip(1).any(is_unique) {
            return None;
        }
        let mut columns = columns.into_iter();
        let first_groups = Self::find_in_column(columns.next()?)?;
        columns.try_fold(first_groups, |groups, column| {
            let column_groups = Self::find_in_column(column)?;
            let pairs = std::iter::zip(groups.group_indices.values(), column_groups.group_indices.values());
            Self::find(pairs.map(|(&first, &second)| u128::from(first) << 32 | u128::from(second)))
        })
    }

    /// Strings are compared by their views, which are equal for equal short strings and for one entry of a dictionary.
    fn find_in_column(column: &ArrayRef) -> Option<Self> {
        fn find_in_buffer<T: ArrowNativeType + Into<u128>>(column: &ArrayRef) -> Option<DistinctRows> {
            let data = column.to_data();
            let keys = data.buffer::<T>(0)[..data.len()].iter().map(|&value| value.into());
            match column.nulls() {
                // No view, and no narrower value, has all bits set.
                Some(nulls) => {
                    DistinctRows::find(keys.zip(nulls).map(|(key, is_valid)| if is_valid { key } else { u128::MAX }))
                }
                None => DistinctRows::find(keys),
            }
        }
        match column.data_type() {
            DataType::Utf8View => find_in_buffer::<u128>(column),
            DataType::Decimal128(..) if column.null_count() == 0 => find_in_buffer::<u128>(column),
            DataType::Interval(IntervalUnit::MonthDayNano) if column.null_count() == 0 => {
                Self::find(column.as_primitive::<IntervalMonthDayNanoType>().values().iter().map(|interval| {
                    let days = u64::from(interval.months as u32) << 32 | u64::from(interval.days as u32);
                    u128::from(days) << 64 | u128::from(interval.nanoseconds as u64)
                }))
            }
            other => match other.primitive_width()? {
                4 => find_in_buffer::<u32>(column),
                8 => find_in_buffer::<u64>(column),
                _ => None,
            },
        }
    }

    pub fn get_group_count(&self) -> usize {
        self.first_rows.len()
    }

    /// Returns one row of `column` for each group.
    pub fn select_groups(&self, column: &ArrayRef) -> Result<ArrayRef> {
        Ok(take(column, &self.first_rows, None)?)
    }

    /// Returns the result of each row's group.
    pub fn expand_results(&self, results: &ArrayRef) -> Result<ArrayRef> {
        Ok(take(results, &self.group_indices, None)?)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::arrow::array::Int64Array;
    use datafusion::arrow::compute::cast;

    use super::*;

    #[test]
    fn the_groups_reproduce_every_column() -> Result<()> {
        let create_column = |modulus: i64, data_type: DataType| {
            let values: Int64Array = (0..3000).map(|index| (index % 13 != 0).then_some(index % modulus - 1)).collect();
            cast(&values, &data_type).unwrap().slice(5, 2900)
        };
        let columns = [
            create_column(3, DataType::Int32),
            create_column(4, DataType::Utf8View),
            create_column(5, DataType::Float64),
        ];
        let rows = DistinctRows::find_in_columns(&columns).unwrap();
        assert!(rows.get_group_count() < 300, "group_count={}", rows.get_group_count());
        for column in &columns {
            assert_eq!(&rows.expand_results(&rows.select_groups(column)?)?, column);
        }
        let unique_values: ArrayRef = Arc::new(Int64Array::from_iter_values(0..3000));
        assert!(DistinctRows::find_in_columns([&unique_values]).is_none());
        Ok(())
    }
}
