//! Columns that no file stores.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use parquet::errors::Result;

use super::values::EncodedValues;
use super::{ColumnDecoder, ColumnValues, Dictionary, RowMask};

/// Repeats a partition value, or null for a column that the file lacks.
pub(crate) struct ConstantDecoder {
    dictionary: Arc<Dictionary>,
}

impl ConstantDecoder {
    pub fn new(value: ArrayRef) -> Self {
        Self { dictionary: Arc::new(Dictionary::new(value)) }
    }
}

impl ColumnDecoder for ConstantDecoder {
    fn decode_rows(&mut self, rows: Range<usize>, mask: Option<&RowMask>) -> Result<ColumnValues> {
        let row_count = mask.map_or(rows.len(), RowMask::get_selected_count);
        Ok(ColumnValues::Encoded(EncodedValues::repeat_index(Arc::clone(&self.dictionary), 0, row_count)?))
    }
}

pub(crate) struct RowNumberDecoder {
    /// The value in the row group's first row.
    pub first_number: i64,
}

impl ColumnDecoder for RowNumberDecoder {
    fn decode_rows(&mut self, rows: Range<usize>, mask: Option<&RowMask>) -> Result<ColumnValues> {
        let start = self.first_number + rows.start as i64;
        let numbers: Vec<i64> = match mask {
            Some(mask) => mask.get_indices().iter().map(|&index| start + i64::from(index)).collect(),
            None => (0..rows.len()).map(|index| start + index as i64).collect(),
        };
        Ok(ColumnValues::Plain(Arc::new(Int64Array::from(numbers))))
    }
}
