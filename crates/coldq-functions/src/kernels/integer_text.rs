//! The decimal text of integers, computed eight digits at a time.

use datafusion::arrow::array::{Array, ByteView, Int64Array, MAX_INLINE_VIEW_LEN, StringViewArray};
use datafusion::arrow::buffer::Buffer;

/// A long text is at the end of a slot of three words.
const SLOT_BYTES: u32 = 24;
/// The offsets of this many slots fit a view.
const MAX_SLOT_COUNT: usize = 1 << 24;

/// The four digits of each number, the first in the lowest byte.
static DIGITS: [u32; 10_000] = {
    let (mut table, mut value) = ([0; 10_000], 0);
    while value < 10_000 {
        table[value as usize] = (value / 1000) | (value / 100 % 10) << 8 | (value / 10 % 10) << 16 | (value % 10) << 24;
        value += 1;
    }
    table
};
const ZEROS: u64 = u64::from_le_bytes([b'0'; 8]);

/// Returns the eight ASCII digits of `value`, the first in the lowest byte.
#[inline(always)]
pub(super) fn format_digits(value: u32) -> u64 {
    ZEROS | u64::from(DIGITS[value as usize / 10_000]) | u64::from(DIGITS[value as usize % 10_000]) << 32
}

pub(super) fn format_integers(integers: &Int64Array) -> StringViewArray {
    const WORD_LIMIT: u64 = 100_000_000;
    let (mut views, mut buffers) = (Vec::with_capacity(integers.len()), Vec::<Buffer>::new());
    for values in integers.values().chunks(MAX_SLOT_COUNT) {
        let mut slots: Vec<[u64; 3]> = Vec::with_capacity(values.len());
        // Neighboring times and IDs share all but their last eight digits.
        let (mut upper_value, mut upper_length, mut high, mut middle) = (0, 0, ZEROS, ZEROS);
        views.extend(values.iter().map(|&value| {
            let magnitude = value.unsigned_abs();
            if magnitude.wrapping_sub(upper_value) >= WORD_LIMIT {
                let quotient = magnitude / WORD_LIMIT;
                (upper_value, upper_length) =
                    (quotient * WORD_LIMIT, quotient.checked_ilog10().map_or(0, |exponent| exponent + 9));
                (high, middle) =
                    (format_digits((quotient / WORD_LIMIT) as u32), format_digits((quotient % WORD_LIMIT) as u32));
            }
            let low = format_digits((magnitude - upper_value) as u32);
            let length = upper_length.max(8 - ((low ^ ZEROS) | 1 << 56).trailing_zeros() / 8) + u32::from(value < 0);
            // The sign replaces a leading zero.
            let sign = u128::from(value < 0) * u128::from(b'0' - b'-');
            if length <= MAX_INLINE_VIEW_LEN {
                let text = (u128::from(low) << 64 | u128::from(middle)) >> (8 * (16 - length));
                return (text - sign) << 32 | u128::from(length);
            }
            let padding = SLOT_BYTES - length;
            let start = (u128::from(middle) << 64 | u128::from(high)) - (sign << (8 * padding));
            let offset = SLOT_BYTES * slots.len() as u32 + padding;
            slots.push([start as u64, (start >> 64) as u64, low].map(u64::to_le));
            ByteView { length, prefix: (start >> (8 * padding)) as u32, buffer_index: buffers.len() as u32, offset }
                .as_u128()
        }));
        buffers.extend((!slots.is_empty()).then(|| slots.into_flattened().into()));
    }
    // SAFETY: each view is inline or points into `buffers`, and holds ASCII characters.
    unsafe { StringViewArray::new_unchecked(views.into(), buffers.into(), integers.nulls().cloned()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_text_equals_that_of_the_standard_library() {
        let near_powers = (0..19).flat_map(|exponent| 10_i64.pow(exponent) - 2..10_i64.pow(exponent) + 2);
        let magnitudes = near_powers.chain((0..10_000).map(|value| value * 1_0001_0001_0001)).chain([i64::MAX]);
        let integers = Int64Array::from_iter_values(magnitudes.flat_map(|value| [value, -value, !value]));

        let texts = format_integers(&integers);

        texts.to_data().validate_full().unwrap();
        assert_eq!(texts, StringViewArray::from_iter_values(integers.values().iter().map(i64::to_string)));
    }
}
