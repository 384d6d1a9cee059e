//! Maps sort keys to integers, so that most comparisons need no row format.

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::{ArrowNativeType, DataType, Decimal128Type, Float64Type};
use datafusion::common::float_semantics::normalize_float;

/// Returns an integer for each of `keys`. If one key precedes another, its integer is at most the other's, and equal keys
/// get equal integers. Keys of some types all get 0.
pub fn compute_key_prefixes(keys: &ArrayRef, options: SortOptions) -> Vec<i64> {
    use DataType::*;
    let mask = -i64::from(options.descending);
    let mut prefixes = match keys.data_type() {
        Int8 => widen_integers::<i8>(keys, mask),
        Int16 => widen_integers::<i16>(keys, mask),
        Int32 | Date32 => widen_integers::<i32>(keys, mask),
        UInt32 => widen_integers::<u32>(keys, mask),
        Int64 | Timestamp(..) | Time64(_) => widen_integers::<i64>(keys, mask),
        Decimal128(..) => {
            let saturate = |&value: &i128| i64::try_from(value).unwrap_or((value >> 127) as i64 ^ i64::MAX) ^ mask;
            keys.as_primitive::<Decimal128Type>().values().iter().map(saturate).collect()
        }
        Float64 => {
            let get_bits = |&value: &f64| normalize_float(value).to_bits() as i64;
            let bits = keys.as_primitive::<Float64Type>().values().iter().map(get_bits);
            bits.map(|bits| bits ^ (bits >> 63 & i64::MAX) ^ mask).collect()
        }
        Utf8View => {
            let strings = keys.as_string_view();
            let read_prefix = |(row_index, &view): (usize, &u128)| {
                // A string of up to 12 bytes is in its view, followed by zeros.
                let bytes = match view as u32 {
                    ..=12 => ((view >> 32) as u64).to_le_bytes(),
                    _ => *strings.value(row_index).as_bytes().first_chunk().expect("the string has over 12 bytes"),
                };
                i64::from_be_bytes(bytes) ^ i64::MIN ^ mask
            };
            strings.views().iter().enumerate().map(read_prefix).collect()
        }
        _ => return vec![0; keys.len()],
    };
    if let Some(nulls) = keys.nulls() {
        let null_prefix = if options.nulls_first { i64::MIN } else { i64::MAX };
        (!nulls.inner()).set_indices().for_each(|row_index| prefixes[row_index] = null_prefix);
    }
    prefixes
}

fn widen_integers<T: ArrowNativeType + Into<i64>>(keys: &ArrayRef, mask: i64) -> Vec<i64> {
    keys.to_data().buffer::<T>(0)[..keys.len()].iter().map(|&value| value.into() ^ mask).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::arrow::array::{Decimal128Array, Float64Array, Int32Array, StringViewArray, make_comparator};
    use datafusion::common::float_semantics::normalize_floats;

    use super::*;

    #[test]
    fn prefixes_never_contradict_the_order_of_keys() {
        let strings = ["", "\0", "a", "a\0", "abcdefgh", "abcdefghi", "abcdefgi-and-more", "b-over-twelve-bytes", "é"];
        let floats = [f64::NEG_INFINITY, -1.5, -0.0, 0.0, 1e-300, f64::INFINITY, f64::NAN];
        let columns: [ArrayRef; 4] = [
            Arc::new(Int32Array::from(vec![Some(9), Some(i32::MIN), None, Some(-1), Some(i32::MAX)]).slice(1, 4)),
            Arc::new(Decimal128Array::from(vec![Some(-1 << 70), Some(-1 << 63), Some(5), None, Some(1 << 63)])),
            Arc::new(Float64Array::from_iter(floats.map(Some).into_iter().chain([None]))),
            Arc::new(StringViewArray::from_iter(strings.map(Some).into_iter().chain([None]))),
        ];
        for (keys, flags) in columns.iter().flat_map(|keys| (0..4).map(move |flags| (keys, flags))) {
            let options = SortOptions::new(flags & 1 == 1, flags & 2 == 2);
            let (prefixes, normalized) = (compute_key_prefixes(keys, options), normalize_floats(keys));
            let compare_keys = make_comparator(&normalized, &normalized, options).unwrap();
            assert!(prefixes.iter().any(|&prefix| prefix != prefixes[0]));
            for (left, right) in (0..keys.len()).flat_map(|left| (0..keys.len()).map(move |right| (left, right))) {
                let is_consistent = compare_keys(left, right).is_gt() || prefixes[left] <= prefixes[right];
                assert!(is_consistent, "left={left}, right={right}, {options:?}, {keys:?}");
            }
        }
    }
}
