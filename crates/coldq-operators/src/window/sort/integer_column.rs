//! Converts between a column and up to three sequences of integers, which are close together if its values are.

use std::sync::Arc;

use coldq_functions::{map_values, map_vectorized, run_vectorized};
use datafusion::arrow::array::{Array, ArrayData, ArrayRef, AsArray, BooleanArray, StringViewArray, make_array};
use datafusion::arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, ScalarBuffer};
use datafusion::arrow::datatypes::{ArrowNativeType, DataType};
use datafusion::error::Result;

/// A view of a longer string refers to a buffer.
const MAX_INLINE_BYTES: u32 = 12;
/// The low word of a string has this many of its bytes, above one byte for its length.
const LOW_STRING_BYTES: u32 = 7;
const HIGH_STRING_SHIFT: u32 = 32 + 8 * LOW_STRING_BYTES;

/// `None` stands for zeros.
pub(super) struct IntegerColumn {
    pub low_words: ScalarBuffer<i64>,
    /// The rest of each 16-byte value, if that is more than the sign of its low word or the padding of a string.
    pub high_words: Option<ScalarBuffer<i64>>,
    /// 1 for a NULL.
    pub null_flags: Option<ScalarBuffer<i64>>,
}

fn expand_bits(bits: &BooleanBuffer) -> ScalarBuffer<i64> {
    let mut values = vec![0; bits.len().next_multiple_of(64)];
    for (block, word) in std::iter::zip(values.as_chunks_mut::<64>().0, bits.bit_chunks().iter_padded()) {
        run_vectorized(move || (0..64).for_each(|index| block[index] = (word >> index & 1) as i64));
    }
    values.truncate(bits.len());
    values.into()
}

fn widen_values<T: ArrowNativeType + Into<i64>>(data: &ArrayData) -> ScalarBuffer<i64> {
    map_vectorized(&data.buffer::<T>(0)[..data.len()], T::into).into()
}

impl IntegerColumn {
    /// Returns `None` if `column` is nested, or has values of more than 16 bytes.
    pub fn encode_array(column: &ArrayRef) -> Option<Self> {
        let data = column.to_data();
        let mut high_words = None;
        let low_words = match (column.data_type(), column.data_type().primitive_width()) {
            (DataType::Boolean, _) => expand_bits(column.as_boolean().values()),
            (DataType::Utf8View, _) => {
                let views = column.as_string_view().views();
                let encode_view =
                    |view: u128| (((view >> 32) as i64) << 8 | view as i64 & 0xFF, view as u32 <= LOW_STRING_BYTES);
                let (low_words, are_short) = map_values(views, encode_view);
                if !are_short {
                    let (words, are_inline) =
                        map_values(views, |view| ((view >> HIGH_STRING_SHIFT) as i64, view as u32 <= MAX_INLINE_BYTES));
                    high_words = Some(are_inline.then_some(words)?.into());
                }
                low_words.into()
            }
            (_, Some(1)) => widen_values::<i8>(&data),
            (_, Some(2)) => widen_values::<i16>(&data),
            (_, Some(4)) => widen_values::<i32>(&data),
            (_, Some(8)) => ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len()),
            (_, Some(16)) => {
                let words = ScalarBuffer::<i64>::new(data.buffers()[0].clone(), 2 * data.offset(), 2 * data.len());
                let pairs = words.as_chunks::<2>().0;
                let (low_words, are_narrow) = map_values(pairs, |[low, high]| (low, high == low >> 63));
                high_words = (!are_narrow).then(|| map_vectorized(pairs, |[low, high]| high ^ low >> 63).into());
                low_words.into()
            }
            _ => return None,
        };
        let null_flags =
            column.nulls().filter(|nulls| nulls.null_count() > 0).map(|nulls| expand_bits(&!nulls.inner()));
        Some(Self { low_words, high_words, null_flags })
    }

    /// Applies `select` to each sequence.
    pub fn select_rows(&self, select: impl Fn(&ScalarBuffer<i64>) -> ScalarBuffer<i64>) -> Self {
        Self {
            low_words: select(&self.low_words),
            high_words: self.high_words.as_ref().map(&select),
            null_flags: self.null_flags.as_ref().map(&select),
        }
    }

    /// Each row must be one that [`Self::encode_array`] gave for `data_type`, or all zeros.
    pub fn decode_array(self, data_type: &DataType) -> Result<ArrayRef> {
        let (Self { low_words, high_words, null_flags }, row_count) = (&self, self.low_words.len());
        let find_rows = |flags: &[i64], flag| BooleanBuffer::collect_bool(flags.len(), |index| flags[index] == flag);
        let nulls = null_flags.as_ref().map(|flags| NullBuffer::new(find_rows(flags, 0)));
        let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
        let add_high_words = |mut values: Vec<u128>, shift: u32| {
            for (value, &word) in std::iter::zip(&mut values, high_words.as_deref().unwrap_or_default()) {
                *value ^= u128::from(word as u64) << shift;
            }
            values
        };
        let values: Buffer = match (data_type, data_type.primitive_width()) {
            (DataType::Boolean, _) => return Ok(Arc::new(BooleanArray::new(find_rows(low_words, 1), nulls))),
            (DataType::Utf8View, _) => {
                let views =
                    map_vectorized(low_words, |word| u128::from(word as u64 >> 8) << 32 | u128::from(word as u8));
                let views = add_high_words(views, HIGH_STRING_SHIFT).into();
                // SAFETY: each view is zero, or an inline view that `encode_array` read from a valid array.
                return Ok(Arc::new(unsafe { StringViewArray::new_unchecked(views, Vec::new().into(), nulls) }));
            }
            (_, Some(1)) => map_vectorized(low_words, |word| word as i8).into(),
            (_, Some(2)) => map_vectorized(low_words, |word| word as i16).into(),
            (_, Some(4)) => map_vectorized(low_words, |word| word as i32).into(),
            (_, Some(8)) => low_words.inner().clone(),
            _ => add_high_words(map_vectorized(low_words, |word| i128::from(word) as u128), 64).into(),
        };
        Ok(make_array(ArrayData::builder(data_type.clone()).len(row_count).add_buffer(values).nulls(nulls).build()?))
    }
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::{Decimal128Array, Int64Array, IntervalMonthDayNanoArray};
    use datafusion::arrow::compute::cast;
    use datafusion::arrow::datatypes::IntervalMonthDayNano;

    use super::*;

    #[test]
    fn a_decoded_slice_equals_the_encoded_one() -> Result<()> {
        use DataType::*;
        let create_integer = |index: i64| (index % 7 != 3).then_some((index - 70) << (index % 58));
        let integers: Int64Array = (0..150).map(create_integer).collect();
        let data_types = [Boolean, Int8, UInt16, Int32, UInt32, UInt64, Float32, Float64, Decimal128(18, 0)];
        let mut columns: Vec<ArrayRef> =
            data_types.iter().map(|data_type| cast(&integers, data_type)).collect::<Result<_, _>>()?;
        columns.push(Arc::new(integers.unary(|value| i128::from(value) << 50)) as Arc<Decimal128Array>);
        let create_interval = |value: i64| IntervalMonthDayNano::new(value as i32 % 3, value as i32 % 5, value);
        columns.push(Arc::new(integers.unary(create_interval)) as Arc<IntervalMonthDayNanoArray>);
        for max_length in [7, 12] {
            let create_string =
                |value: i64| &"a\0éééééé"[..[0, 1, 2, 6, 8, 12][value.rem_euclid(6) as usize].min(max_length & !1)];
            columns.push(Arc::new(integers.iter().map(|value| value.map(create_string)).collect::<StringViewArray>()));
        }
        for (column, (offset, length)) in itertools::iproduct!(columns, [(0, 150), (5, 70), (4, 1)]) {
            let slice = column.slice(offset, length);
            assert_eq!(&IntegerColumn::encode_array(&slice).unwrap().decode_array(slice.data_type())?, &slice);
        }
        Ok(())
    }

    #[test]
    fn a_string_that_is_not_inline_has_no_encoding() {
        let strings: ArrayRef = Arc::new(StringViewArray::from(vec!["a", "thirteen byte"]));
        assert!(IntegerColumn::encode_array(&strings).is_none());
    }
}
