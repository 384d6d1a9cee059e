//! The rows of a batch that pass a filter.

use std::cell::OnceCell;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, PrimitiveArray, StringViewArray, UInt32Array, downcast_primitive_array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::compute::{filter, take};
use arrow::datatypes::{ArrowNativeType, ArrowPrimitiveType, DataType};
use arrow::error::ArrowError;

/// For each byte, the indices of its set bits, followed by zeros.
pub(super) static SET_BIT_INDICES: [[u32; 8]; 256] = {
    let mut table = [[0; 8]; 256];
    let mut position = 0;
    while position < 256 * 8 {
        let (byte, bit) = (position / 8, position % 8);
        if byte >> bit & 1 == 1 {
            table[byte][(byte & ((1_usize << bit) - 1)).count_ones() as usize] = bit as u32;
        }
        position += 1;
    }
    table
};

/// # Safety
/// Every index must be less than the length of `values`.
pub(super) unsafe fn gather_unchecked<T: Copy>(values: &[T], indices: &[u32]) -> Vec<T> {
    // SAFETY: guaranteed by the caller.
    indices.iter().map(|&index| unsafe { *values.get_unchecked(index as usize) }).collect()
}

/// Takes the rows at `indices`. `nulls` must be their validity.
///
/// # Safety
/// Every index must be less than the length of `array`.
pub(super) unsafe fn gather_array(
    array: &ArrayRef,
    indices: &ScalarBuffer<u32>,
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef, ArrowError> {
    // SAFETY: the caller guarantees the indices, and a copied view is as valid as its original.
    unsafe {
        Ok(downcast_primitive_array!(
            array => {
                let values = gather_unchecked(array.values(), indices).into();
                Arc::new(replace_values(array, values, nulls))
            }
            DataType::Utf8View => {
                let array = array.as_string_view();
                let views = gather_unchecked(array.views(), indices).into();
                Arc::new(StringViewArray::new_unchecked(views, array.data_buffers().clone(), nulls))
            }
            _ => take(array, &UInt32Array::new(indices.clone(), None), None)?,
        ))
    }
}

fn replace_values<T: ArrowPrimitiveType>(
    array: &PrimitiveArray<T>,
    values: ScalarBuffer<T::Native>,
    nulls: Option<NullBuffer>,
) -> PrimitiveArray<T> {
    PrimitiveArray::new(values, nulls).with_data_type(array.data_type().clone())
}

#[derive(Debug, Clone)]
pub(crate) struct RowMask {
    bits: BooleanBuffer,
    selected_count: usize,
    /// Computed once, and used for every column.
    indices: OnceCell<ScalarBuffer<u32>>,
}

impl RowMask {
    pub fn new(bits: BooleanBuffer) -> Self {
        Self { selected_count: bits.count_set_bits(), bits, indices: OnceCell::new() }
    }

    pub fn get_selected_count(&self) -> usize {
        self.selected_count
    }

    /// Returns true if finding each selected row costs less than decoding all rows.
    pub fn is_sparse(&self) -> bool {
        self.selected_count * 128 < self.bits.len()
    }

    /// Returns the ascending indices of the selected rows.
    pub fn get_indices(&self) -> &ScalarBuffer<u32> {
        self.indices.get_or_init(|| {
            let mut indices = Vec::with_capacity(self.selected_count + 8);
            if self.selected_count * 8 < self.bits.len() {
                indices.extend(self.bits.set_indices_u32());
                return indices.into();
            }
            // Writing 8 candidates for each byte and keeping the selected ones has no unpredictable branch.
            let bytes = self.bits.bit_chunks().iter_padded().flat_map(u64::to_le_bytes);
            bytes.enumerate().for_each(|(byte_index, byte)| {
                let end = indices.len() + byte.count_ones() as usize;
                indices.extend(SET_BIT_INDICES[usize::from(byte)].map(|bit| 8 * byte_index as u32 + bit));
                indices.truncate(end);
            });
            indices.into()
        })
    }

    /// `passing` has one bit for each selected row.
    pub fn narrow_selection(&self, passing: &Self) -> Self {
        let indices = passing.gather_values(self.get_indices());
        let mut words = vec![0_u64; self.bits.len().div_ceil(64)];
        indices.iter().for_each(|&index| words[index as usize / 64] |= 1 << (index % 64));
        let bits = BooleanBuffer::new(words.into(), 0, self.bits.len());
        Self { bits, selected_count: indices.len(), indices: OnceCell::from(ScalarBuffer::from(indices)) }
    }

    /// Runs of at least 256 rows on average are copied faster whole than row by row.
    fn has_long_runs(&self) -> bool {
        self.selected_count * 256 > self.bits.len() * 255
    }

    pub fn gather_values<T: ArrowNativeType>(&self, values: &[T]) -> Vec<T> {
        assert_eq!(values.len(), self.bits.len());
        #[cfg(target_arch = "x86_64")]
        if matches!(size_of::<T>(), 4 | 8)
            && self.selected_count * 4 > values.len()
            && is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("popcnt")
        {
            // SAFETY: the processor has both features.
            return unsafe { super::avx2::compact_values(values, &self.bits) };
        }
        if !self.has_long_runs() {
            // SAFETY: the indices are those of `bits`, which is as long as `values`.
            return unsafe { gather_unchecked(values, self.get_indices()) };
        }
        let mut gathered = Vec::with_capacity(self.selected_count);
        self.bits.set_slices().for_each(|(start, end)| gathered.extend_from_slice(&values[start..end]));
        gathered
    }

    pub fn gather_bits(&self, bits: &BooleanBuffer) -> BooleanBuffer {
        let indices = self.get_indices();
        BooleanBuffer::collect_bool(indices.len(), |index| bits.value(indices[index] as usize))
    }

    pub fn filter_array(&self, array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
        if self.has_long_runs() {
            filter(array, &BooleanArray::new(self.bits.clone(), None))
        } else {
            assert_eq!(array.len(), self.bits.len());
            let nulls = array.nulls().map(|nulls| NullBuffer::new(self.gather_bits(nulls.inner())));
            // SAFETY: the indices are those of `bits`, which is as long as `array`.
            unsafe { gather_array(array, self.get_indices(), nulls) }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mask_at_any_offset_selects_values_of_each_width() {
        for (length, offset, modulus) in itertools::iproduct!(0..70, [0, 3], [1, 2, 7, 1000]) {
            let bits =
                BooleanBuffer::collect_bool(100, |index| index * index % 13 % modulus != 1).slice(offset, length);
            let (mask, expected) = (RowMask::new(bits.clone()), Vec::from_iter(bits.set_indices_u32()));
            assert_eq!(mask.gather_values(&Vec::from_iter(0..length as u32)), expected);
            assert!(
                mask.gather_values(&Vec::from_iter(0..length as u64))
                    .into_iter()
                    .eq(expected.into_iter().map(u64::from))
            );
        }
    }
}
