//! Invents keys between the bounds of an extent, where a cut by key has no statistics to go by.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringViewArray, new_empty_array};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::error::Result;
use itertools::Itertools;

/// The characters after the bounds' common prefix that are interpolated.
const DIGIT_COUNT: usize = 4;

/// Returns keys that divide the range of extent `i` into about `part_counts[i]` equal parts. Only integers and strings
/// have any. A key outside its range, which other than ASCII bounds can cause, is still a valid cut.
pub(super) fn interpolate_keys(minimums: &ArrayRef, maximums: &ArrayRef, part_counts: &[u32]) -> Result<ArrayRef> {
    let divide_range = |first: i64, last: i64, part_count: u32| {
        let (first, length) = (i128::from(first), i128::from(last) - i128::from(first));
        (1..part_count).map(move |index| (first + length * i128::from(index) / i128::from(part_count)) as i64)
    };
    if minimums.data_type().is_signed_integer() {
        let [first_keys, last_keys] = [cast(minimums, &DataType::Int64)?, cast(maximums, &DataType::Int64)?];
        let ranges = first_keys.as_primitive::<Int64Type>().iter().zip(last_keys.as_primitive::<Int64Type>());
        let keys =
            ranges.zip(part_counts).filter_map(|((first, last), &count)| Some(divide_range(first?, last?, count)));
        return Ok(cast(&Int64Array::from_iter_values(keys.flatten()), minimums.data_type())?);
    }
    let (Some(minimums), Some(maximums)) = (minimums.as_string_view_opt(), maximums.as_string_view_opt()) else {
        return Ok(new_empty_array(minimums.data_type()));
    };
    let mut is_used = [false; 128];
    for byte in minimums.iter().chain(maximums).flatten().flat_map(str::bytes).filter(u8::is_ascii) {
        is_used[usize::from(byte)] = true;
    }
    // A string is a number whose digits are the characters that occur in any bound.
    let alphabet = (0..128).filter(|&byte: &u8| is_used[usize::from(byte)]).collect_vec();
    let base = alphabet.len() as i64;
    let parse_number = |text: &str| {
        let digits = text.bytes().map(|byte| (alphabet.partition_point(|&other| other < byte) as i64).min(base - 1));
        digits.chain(std::iter::repeat(0)).take(DIGIT_COUNT).fold(0, |number, digit| number * base + digit)
    };
    let mut keys = Vec::new();
    for ((first, last), &part_count) in minimums.iter().zip(maximums).zip(part_counts) {
        let Some((first, last)) = first.zip(last).filter(|(first, last)| first < last && base > 1) else { continue };
        let common_characters = first.chars().zip(last.chars()).take_while(|(left, right)| left == right);
        let (prefix, suffix) = first.split_at(common_characters.map(|(character, _)| character.len_utf8()).sum());
        for number in divide_range(parse_number(suffix), parse_number(&last[prefix.len()..]), part_count) {
            let digits = (0..DIGIT_COUNT as u32)
                .rev()
                .map(|power| char::from(alphabet[(number / base.pow(power) % base) as usize]));
            keys.push(prefix.chars().chain(digits).collect::<String>());
        }
    }
    Ok(Arc::new(StringViewArray::from_iter_values(keys)))
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::Int16Array;

    use super::*;

    #[test]
    fn keys_are_evenly_spaced_between_known_bounds() -> Result<()> {
        let minimums: ArrayRef = Arc::new(StringViewArray::from(vec![Some("é0123"), None, Some("56789")]));
        let maximums: ArrayRef = Arc::new(StringViewArray::from(vec![Some("é4123"), Some("9"), Some("56789")]));
        let keys = interpolate_keys(&minimums, &maximums, &[4, 4, 4])?;
        assert_eq!(keys.as_string_view(), &StringViewArray::from(vec!["é1123", "é2123", "é3123"]));

        let [minimums, maximums] = [-30_000, 30_000].map(|bound| Arc::new(Int16Array::from(vec![bound])) as ArrayRef);
        assert_eq!(
            interpolate_keys(&minimums, &maximums, &[3])?.as_primitive(),
            &Int16Array::from(vec![-10_000, 10_000])
        );
        Ok(())
    }
}
