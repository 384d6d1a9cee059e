//! Sorts that count instead of comparing.

/// Returns `values` in the order of their `groups`, and the size of each group. The sort is stable.
pub fn sort_by_group<T: Clone + Default>(
    groups: &[u32],
    values: impl IntoIterator<Item = T>,
    group_count: usize,
) -> (Vec<T>, Vec<usize>) {
    let mut lengths = vec![0; group_count];
    groups.iter().for_each(|&group| lengths[group as usize] += 1);
    let mut offsets: Vec<u32> =
        lengths.iter().scan(0, |end, &length| Some(std::mem::replace(end, *end + length as u32))).collect();
    let mut sorted = vec![T::default(); groups.len()];
    for (&group, value) in std::iter::zip(groups, values) {
        let offset = &mut offsets[group as usize];
        sorted[*offset as usize] = value;
        *offset += 1;
    }
    (sorted, lengths)
}

/// Sorts by radix if the values span few bits, as prices and durations do.
pub fn sort_integers(values: &mut [i64]) {
    const MIN_RADIX_LENGTH: usize = 256;
    const MIN_MERGED_RUN_LENGTH: usize = 32;
    let run_count = 1 + values.windows(2).filter(|pair| pair[0] > pair[1]).count();
    if values.len() >= MIN_RADIX_LENGTH && run_count > 4 {
        let extend_range = |(minimum, maximum): (i64, i64), &value: &i64| (minimum.min(value), maximum.max(value));
        let (minimum, maximum) = values.iter().fold((i64::MAX, i64::MIN), extend_range);
        if let Ok(range) = u32::try_from(maximum.abs_diff(minimum)) {
            let offsets = values.iter().map(|value| (value - minimum) as u32).collect();
            let offsets = sort_by_radix(offsets, u32::BITS - range.leading_zeros());
            return std::iter::zip(values, offsets).for_each(|(value, offset)| *value = minimum + i64::from(offset));
        }
    }
    // The stable sort merges the parts that are sorted already.
    if run_count * MIN_MERGED_RUN_LENGTH <= values.len() { values.sort() } else { values.sort_unstable() }
}

fn sort_by_radix(mut values: Vec<u32>, bit_count: u32) -> Vec<u32> {
    /// The positions, and one cache line for each, stay in the cache.
    const MAX_DIGIT_BIT_COUNT: u32 = 11;
    let pass_count = bit_count.div_ceil(MAX_DIGIT_BIT_COUNT.min(values.len().ilog2()));
    let (digit_bit_count, mut sorted) = (bit_count.div_ceil(pass_count), vec![0; values.len()]);
    for shift in (0..bit_count).step_by(digit_bit_count as usize) {
        let (mut positions, mut start) = (vec![0; 1 << digit_bit_count], 0);
        let mask = positions.len() - 1;
        values.iter().for_each(|value| positions[(value >> shift) as usize & mask] += 1);
        positions.iter_mut().for_each(|position| start += std::mem::replace(position, start));
        for &value in &values {
            let position = &mut positions[(value >> shift) as usize & mask];
            sorted[*position] = value;
            *position += 1;
        }
        std::mem::swap(&mut values, &mut sorted);
    }
    values
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn integers_of_any_range_are_sorted() {
        let mut random = StdRng::seed_from_u64(1);
        for (length, bit_count, minimum) in itertools::iproduct!([0, 255, 300, 5000], 0..63, [i64::MIN, -7, 1 << 61]) {
            let mut values = Vec::from_iter((0..length).map(|_| minimum + random.random_range(0..1_i64 << bit_count)));
            let mut expected_values = values.clone();
            expected_values.sort_unstable();
            sort_integers(&mut values);
            assert_eq!(values, expected_values);
        }
    }
}
