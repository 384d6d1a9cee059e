//! Compact sets of the values of one key column: an exact bitmap for integers in a narrow range, and a Bloom filter.

use coldq_functions::map_values;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, MAX_INLINE_VIEW_LEN};
use datafusion::arrow::buffer::{BooleanBuffer, ScalarBuffer};
use datafusion::arrow::datatypes::{ArrowNativeType, DECIMAL64_MAX_PRECISION, DataType, Decimal128Type};

/// A bitmap with its ranks takes 1.5 bits for each value of the range: at most 24 bytes for each row, or 768 KiB.
const MAX_RANGE_PER_ROW: u64 = 128;
const MAX_SMALL_RANGE: u64 = 1 << 22;
/// With three bits of one word for each key, about 2% of the absent keys pass.
const BLOOM_BITS_PER_KEY: usize = 12;

/// Whether [`read_words`] gives different words for different values of the type.
fn has_exact_words(data_type: &DataType) -> bool {
    match data_type {
        DataType::Decimal128(precision, _) => *precision <= DECIMAL64_MAX_PRECISION,
        _ => !data_type.is_floating() && data_type.primitive_width().is_some_and(|width| width <= 8),
    }
}

pub(super) fn has_words(data_type: &DataType) -> bool {
    has_exact_words(data_type) || matches!(data_type, DataType::Utf8View | DataType::Decimal128(..))
}

/// Returns a word for each row, which is equal for equal values and arbitrary for NULL. The type must have words.
fn read_words(column: &ArrayRef) -> ScalarBuffer<i64> {
    fn widen_values<T: ArrowNativeType + Into<i64>>(column: &ArrayRef) -> ScalarBuffer<i64> {
        column.to_data().buffer::<T>(0)[..column.len()].iter().map(|&value| value.into()).collect()
    }
    // The view of a long string holds its length and first bytes, and then its address.
    let fold_view = |&view: &u128| {
        let last_bytes = if view as u32 <= MAX_INLINE_VIEW_LEN { (view >> 64) as i64 } else { 0 };
        view as i64 ^ last_bytes.wrapping_mul(0x2545_F491_4F6C_DD1D)
    };
    match column.data_type().primitive_width() {
        Some(1) => widen_values::<i8>(column),
        Some(2) => widen_values::<i16>(column),
        Some(4) => widen_values::<i32>(column),
        Some(8) => {
            let data = column.to_data();
            ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len())
        }
        Some(_) => column.as_primitive::<Decimal128Type>().values().iter().map(|&value| value as i64).collect(),
        None => column.as_string_view().views().iter().map(fold_view).collect(),
    }
}

fn test_words(column: &ArrayRef, test: impl Fn(i64) -> bool) -> BooleanBuffer {
    let (mut flags, _) = map_values(&read_words(column), |word| (u8::from(test(word)), true));
    flags.resize(flags.len().next_multiple_of(8), 0);
    // The product gathers the lowest bit of each byte in its highest byte.
    let pack_flags = |&flags: &[u8; 8]| (u64::from_le_bytes(flags).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
    BooleanBuffer::new(flags.as_chunks().0.iter().map(pack_flags).collect::<Vec<_>>().into(), 0, column.len())
}

fn read_valid_words(column: &ArrayRef) -> ScalarBuffer<i64> {
    let words = read_words(column);
    match column.nulls() {
        Some(nulls) => nulls.valid_indices().map(|row_index| words[row_index]).collect(),
        None => words,
    }
}

/// Numbers the distinct values of a column in ascending order, without hashing or comparing keys.
pub(super) struct RankedBitmap {
    minimum: i64,
    /// The last word is zero, and stands for all values outside the range.
    words: Vec<u64>,
    /// The number of bits that are set in all earlier words.
    ranks: Vec<u32>,
}

impl RankedBitmap {
    /// Returns `None` unless the values are integers in a narrow range.
    pub fn try_new(column: &ArrayRef) -> Option<Self> {
        let values = has_exact_words(column.data_type()).then(|| read_valid_words(column))?;
        let widen_range = |(minimum, maximum): (i64, i64), &value: &i64| (minimum.min(value), maximum.max(value));
        let (minimum, maximum) = values.iter().fold((*values.first()?, values[0]), widen_range);
        if maximum.abs_diff(minimum) > MAX_SMALL_RANGE.max(MAX_RANGE_PER_ROW * values.len() as u64) {
            return None;
        }
        let mut words = vec![0_u64; maximum.abs_diff(minimum) as usize / 64 + 2];
        for offset in values.iter().map(|value| value.abs_diff(minimum)) {
            words[offset as usize / 64] |= 1 << (offset % 64);
        }
        let ranks = words.iter().scan(0, |rank, word| Some(std::mem::replace(rank, *rank + word.count_ones())));
        Some(Self { minimum, ranks: ranks.collect(), words })
    }

    pub fn get_key_count(&self) -> usize {
        self.ranks[self.ranks.len() - 1] as usize
    }

    /// Returns the index of the word of `value`, and that word shifted to have the bit of `value` as its highest.
    #[inline(always)]
    fn locate_value(&self, value: i64) -> (usize, u64) {
        let offset = value.wrapping_sub(self.minimum) as u64;
        let word_index = ((offset / 64) as usize).min(self.words.len() - 1);
        (word_index, self.words[word_index] << (63 - offset % 64))
    }

    /// Returns the number of each row's value, or `u32::MAX` if it is absent. That of a NULL is arbitrary.
    pub fn find_ranks(&self, column: &ArrayRef) -> Vec<u32> {
        let find_rank = |value: i64| {
            let (word_index, bits) = self.locate_value(value);
            let is_present = (bits >> 63) as u32;
            ((self.ranks[word_index] + bits.count_ones()).wrapping_sub(1) | is_present.wrapping_sub(1), true)
        };
        map_values(&read_words(column), find_rank).0
    }

    pub fn test_rows(&self, column: &ArrayRef) -> BooleanBuffer {
        test_words(column, |value| self.locate_value(value).1 >> 63 == 1)
    }
}

pub(super) struct BloomFilter {
    words: Vec<u64>,
}

impl BloomFilter {
    /// The type of `column` must have words.
    pub fn new(column: &ArrayRef) -> Self {
        let mut filter = Self { words: vec![0; (column.len() * BLOOM_BITS_PER_KEY / 64).max(1024)] };
        for &value in &read_valid_words(column) {
            let (word_index, mask) = filter.locate_value(value);
            filter.words[word_index] |= mask;
        }
        filter
    }

    #[inline(always)]
    fn locate_value(&self, value: i64) -> (usize, u64) {
        let product = u128::from(value as u64) * 0x9E37_79B9_7F4A_7C15;
        let hash = (product >> 64) as u64 ^ product as u64;
        let word_index = ((hash >> 32) * self.words.len() as u64) >> 32;
        (word_index as usize, 1 << (hash & 63) | 1 << (hash >> 6 & 63) | 1 << (hash >> 12 & 63))
    }

    /// Returns true for each row whose value is in the set, and for a few others.
    pub fn test_rows(&self, column: &ArrayRef) -> BooleanBuffer {
        test_words(column, |value| {
            let (word_index, mask) = self.locate_value(value);
            self.words[word_index] & mask == mask
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::arrow::array::{Int64Array, StringViewArray};
    use datafusion::arrow::compute::cast;

    use super::*;

    #[test]
    fn a_bitmap_numbers_its_values_in_order_and_finds_no_others() {
        for data_type in [DataType::Int16, DataType::Int32, DataType::Int64, DataType::Decimal128(12, 0)] {
            let create_column = |values: Vec<Option<i64>>| cast(&Int64Array::from(values), &data_type).unwrap();
            let keys = create_column(vec![Some(9999), Some(60), None, Some(-4), Some(59), Some(60), Some(187)]);
            let bitmap = RankedBitmap::try_new(&keys.slice(1, 6)).unwrap();
            let probes = create_column([-5, -4, 0, 59, 60, 187, 188, 251, 9999, -9999].map(Some).into());

            let absent = u32::MAX;
            assert_eq!(bitmap.get_key_count(), 4);
            assert_eq!(bitmap.find_ranks(&probes), [absent, 0, absent, 1, 2, 3, absent, absent, absent, absent]);
            assert_eq!(bitmap.test_rows(&probes).set_indices().collect::<Vec<_>>(), [1, 3, 4, 5]);
        }
    }

    #[test]
    fn a_bitmap_handles_the_extremes_of_the_type() {
        let create_column = |values: &[i64]| Arc::new(Int64Array::from(values.to_vec())) as ArrayRef;
        assert!(RankedBitmap::try_new(&create_column(&[i64::MIN, i64::MAX])).is_none());
        let bitmap = RankedBitmap::try_new(&create_column(&[i64::MAX - 1, i64::MAX])).unwrap();
        assert_eq!(bitmap.find_ranks(&create_column(&[i64::MIN, i64::MAX, -1])), [u32::MAX, 1, u32::MAX]);
    }

    #[test]
    fn a_bloom_filter_passes_its_values_and_few_others() {
        let create_column = |range: std::ops::Range<usize>| -> ArrayRef {
            Arc::new(StringViewArray::from_iter_values(range.map(|index| format!("{index:<0$}", index % 20))))
        };
        let filter = BloomFilter::new(&create_column(0..5000));
        assert_eq!(filter.test_rows(&create_column(100..5000)).count_set_bits(), 4900);
        let absent: ArrayRef = Arc::new(StringViewArray::from_iter_values((0..5000).map(|index| format!("x{index}"))));
        assert!(filter.test_rows(&absent).count_set_bits() < 250);
    }
}
