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
        let target = &mut sorted[*offset as usize];
        // Stores miss the cache one after the other, but prefetches overlap.
        crate::prefetch_value(target);
        *target = value;
        *offset += 1;
    }
    (sorted, lengths)
}

/// Sorts by radix: from the lowest digit if the values span few bits, as prices do, and else from the highest.
pub fn sort_integers(values: &mut [i64]) {
    const MIN_RADIX_LENGTH: usize = 256;
    if values.len() < MIN_RADIX_LENGTH {
        return values.sort_unstable();
    }
    let run_count = 1 + values.windows(2).filter(|pair| pair[0] > pair[1]).count();
    if run_count > 4 {
        let (minimum, maximum) = find_bounds(values);
        if let Ok(range) = u32::try_from(maximum.abs_diff(minimum)) {
            let offsets = values.iter().map(|value| (value - minimum) as u32).collect();
            let offsets = sort_by_radix(offsets, u32::BITS - range.leading_zeros());
            return std::iter::zip(values, offsets).for_each(|(value, offset)| *value = minimum + i64::from(offset));
        }
        return sort_by_leading_bits(values, &mut vec![0; values.len()], &mut Vec::new());
    }
    // The stable sort merges the parts that are sorted already.
    values.sort()
}

fn find_bounds(values: &[i64]) -> (i64, i64) {
    values.iter().fold((i64::MAX, i64::MIN), |(minimum, maximum), &value| (minimum.min(value), maximum.max(value)))
}

/// Distributes `values` over equal parts of their range, and sorts each part. `scratch` has their length.
fn sort_by_leading_bits(values: &mut [i64], scratch: &mut [i64], positions: &mut Vec<u32>) {
    /// Up to this many values stay in the cache, and get a part each. More get 256 parts.
    const MAX_CACHED_LENGTH: usize = 1 << 14;
    const MAX_INSERTION_LENGTH: u32 = 24;
    let (minimum, maximum) = find_bounds(values);
    let Some(highest_bit) = maximum.abs_diff(minimum).checked_ilog2() else { return };
    let digit_bit_count = if values.len() > MAX_CACHED_LENGTH { 8 } else { values.len().ilog2() + 2 };
    let shift = (highest_bit + 1).saturating_sub(digit_bit_count);
    let get_part = |value: i64| (value.wrapping_sub(minimum) as u64 >> shift) as usize;
    positions.clear();
    positions.resize(get_part(maximum) + 1, 0);
    values.iter().for_each(|&value| positions[get_part(value)] += 1);
    let (mut end, mut long_parts) = (0, Vec::new());
    for position in &mut *positions {
        let length = std::mem::replace(position, end);
        end += length;
        if length > MAX_INSERTION_LENGTH {
            long_parts.push(*position as usize..end as usize);
        }
    }
    scratch.copy_from_slice(values);
    for &value in &*scratch {
        let position = &mut positions[get_part(value)];
        values[*position as usize] = value;
        *position += 1;
    }
    for part in long_parts {
        match part.len() {
            ..256 => values[part].sort_unstable(),
            length => sort_by_leading_bits(&mut values[part], &mut scratch[..length], positions),
        }
    }
    for mut index in 1..values.len() {
        while index > 0 && values[index - 1] > values[index] {
            values.swap(index - 1, index);
            index -= 1;
        }
    }
}

/// Hashes `values` if their table fits the cache, and else sorts them.
pub(crate) fn count_distinct_integers(values: &mut [i64]) -> usize {
    const MIN_HASHED_LENGTH: usize = 12;
    if values.len() < MIN_HASHED_LENGTH {
        let is_new =
            |index: usize| values[..index].iter().fold(true, |is_new, &other| is_new & (other != values[index]));
        return (0..values.len()).map(|index| usize::from(is_new(index))).sum();
    }
    if values.len() > usize::from(u16::MAX) {
        sort_integers(values);
        return values.len() - values.windows(2).filter(|pair| pair[0] == pair[1]).count();
    }
    // A slot has the index of a value, or one beyond them all.
    let mut slots = vec![u16::MAX; (8 * values.len()).next_power_of_two()];
    let (shift, mask, mut count) = (u64::BITS - slots.len().ilog2(), slots.len() - 1, 0);
    for (index, &value) in values.iter().enumerate() {
        let hash = (value as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let mut slot_index = ((hash ^ hash >> 32).wrapping_mul(0xD6E8_FEB8_6659_FD93) >> shift) as usize;
        while values[usize::from(slots[slot_index]).min(index)] != value {
            slot_index = (slot_index + 1) & mask;
        }
        count += usize::from(std::mem::replace(&mut slots[slot_index], index as u16) == u16::MAX);
    }
    count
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
    fn skewed_and_repeated_integers_are_sorted_and_counted() {
        let mut random = StdRng::seed_from_u64(1);
        for (length, max_shift) in itertools::iproduct!([0, 1, 11, 12, 300, 20_000, 65_535, 100_000], [1, 40, 64]) {
            let draw_value = |_| random.random::<i64>() >> random.random_range(0..max_shift) >> 1 << (max_shift % 2);
            let mut values = Vec::from_iter((0..length).map(draw_value));
            values.copy_within(..length / 3, length / 2);
            let mut expected_values = values.clone();
            expected_values.sort_unstable();
            assert_eq!(count_distinct_integers(&mut values.clone()), expected_values.chunk_by(i64::eq).count());
            sort_integers(&mut values);
            assert_eq!(values, expected_values);
        }
    }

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
