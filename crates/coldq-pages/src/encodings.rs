//! Parquet's `DELTA_BINARY_PACKED` and RLE/bit-packing hybrid encodings, for one whole page at a time.

/// These are the sizes that the `parquet` crate uses for 64-bit columns.
const DELTA_BLOCK_SIZE: usize = 256;
const MINIBLOCK_SIZE: usize = 64;
const MINIBLOCK_COUNT: usize = DELTA_BLOCK_SIZE / MINIBLOCK_SIZE;
/// The hybrid encoding packs values in groups of this size.
const GROUP_SIZE: usize = 8;
/// The longest bit-packed run whose header is one byte.
const MAX_PACKED_RUN_SIZE: usize = 63 * GROUP_SIZE;
/// A value and the up to 7 bits before it in its first byte must fit in one 64-bit store.
const MAX_WORD_BIT_WIDTH: u32 = 56;

pub(crate) fn encode_deltas(values: &[i64], output: &mut Vec<u8>) {
    for number in [DELTA_BLOCK_SIZE, MINIBLOCK_COUNT, values.len()] {
        append_varint(number as u64, output);
    }
    append_signed_varint(values.first().copied().unwrap_or(0), output);
    for (previous_values, values) in
        values.chunks(DELTA_BLOCK_SIZE).zip(values.get(1..).unwrap_or_default().chunks(DELTA_BLOCK_SIZE))
    {
        let mut deltas = [0; DELTA_BLOCK_SIZE];
        for (delta, (value, previous_value)) in deltas.iter_mut().zip(values.iter().zip(previous_values)) {
            *delta = value.wrapping_sub(*previous_value);
        }
        let min_delta = deltas[..values.len()].iter().copied().fold(i64::MAX, i64::min);
        deltas[values.len()..].fill(min_delta);
        append_signed_varint(min_delta, output);
        let widths_offset = output.len();
        output.extend([0; MINIBLOCK_COUNT]);
        for (miniblock_index, miniblock) in deltas.as_chunks::<MINIBLOCK_SIZE>().0.iter().enumerate() {
            let offsets = miniblock.map(|delta| delta.wrapping_sub(min_delta) as u64);
            let bit_width = compute_bit_width(offsets.iter().fold(0, |bits, offset| bits | offset));
            output[widths_offset + miniblock_index] = bit_width as u8;
            pack_bits(&offsets, bit_width, output);
        }
    }
}

/// Writes runs of at least `GROUP_SIZE` equal values with their length, and packs the rest.
pub(crate) fn encode_runs(mut values: &[u32], bit_width: u32, output: &mut Vec<u8>) {
    let is_constant = |group: &[u32; GROUP_SIZE]| *group == [group[0]; GROUP_SIZE];
    while let Some(&first_value) = values.first() {
        let (groups, _) = values.as_chunks::<GROUP_SIZE>();
        let packed_groups = groups.iter().take(MAX_PACKED_RUN_SIZE / GROUP_SIZE);
        let packed_group_count = packed_groups.take_while(|group| !is_constant(group)).count();
        let mut run_size = packed_group_count * GROUP_SIZE;
        if packed_group_count > 0 {
            append_varint((packed_group_count as u64) << 1 | 1, output);
            pack_bits(&values[..run_size], bit_width, output);
        } else {
            run_size = groups.iter().take_while(|group| **group == [first_value; GROUP_SIZE]).count() * GROUP_SIZE;
            run_size += values[run_size..].iter().take_while(|&&value| value == first_value).count();
            encode_run(first_value, run_size, bit_width, output);
        }
        values = &values[run_size..];
    }
}

pub(crate) fn encode_run(value: u32, run_size: usize, bit_width: u32, output: &mut Vec<u8>) {
    append_varint((run_size as u64) << 1, output);
    output.extend(value.to_le_bytes().into_iter().take(bit_width.div_ceil(8) as usize));
}

pub(crate) fn compute_bit_width(max_value: u64) -> u32 {
    u64::BITS - max_value.leading_zeros()
}

/// Returns the minimum and the maximum.
pub fn find_bounds<T: Ord + Copy>(values: &[T]) -> Option<(T, T)> {
    let first = *values.first()?;
    Some(values.iter().fold((first, first), |(minimum, maximum), &value| (minimum.min(value), maximum.max(value))))
}

/// The length of `values` must be a multiple of `GROUP_SIZE`, so that they end at a byte boundary.
fn pack_bits<T: Into<u64> + Copy>(values: &[T], bit_width: u32, output: &mut Vec<u8>) {
    let start = output.len();
    let end = start + values.len() / GROUP_SIZE * bit_width as usize;
    output.resize(end + size_of::<u128>(), 0);
    let (groups, _) = values.as_chunks::<GROUP_SIZE>();
    match bit_width {
        0 => {}
        1..=7 => pack_words::<T, 8>(groups, bit_width, &mut output[start..]),
        8..=14 => pack_words::<T, 4>(groups, bit_width, &mut output[start..]),
        15..=28 => pack_words::<T, 2>(groups, bit_width, &mut output[start..]),
        29..=MAX_WORD_BIT_WIDTH => pack_words::<T, 1>(groups, bit_width, &mut output[start..]),
        _ => pack_wide_values(values, bit_width, &mut output[start..]),
    }
    output.truncate(end);
}

/// Joins `VALUES_PER_WORD` values before each store.
fn pack_words<T: Into<u64> + Copy, const VALUES_PER_WORD: usize>(
    groups: &[[T; GROUP_SIZE]],
    bit_width: u32,
    output: &mut [u8],
) {
    let (mut pending_bits, mut pending_bit_count, mut offset) = (0u64, 0, 0);
    for values in groups.as_flattened().as_chunks::<VALUES_PER_WORD>().0 {
        let word = values.iter().rev().fold(0, |word, &value| word << bit_width | value.into());
        pending_bits |= word << pending_bit_count;
        pending_bit_count += bit_width * VALUES_PER_WORD as u32;
        output[offset..offset + 8].copy_from_slice(&pending_bits.to_le_bytes());
        offset += pending_bit_count as usize / 8;
        pending_bits >>= pending_bit_count & !7;
        pending_bit_count %= 8;
    }
}

#[cold]
fn pack_wide_values<T: Into<u64> + Copy>(values: &[T], bit_width: u32, output: &mut [u8]) {
    for (index, &value) in values.iter().enumerate() {
        let bit_offset = index * bit_width as usize;
        let bytes = &mut output[bit_offset / 8..][..size_of::<u128>()];
        let bits = u128::from(bytes[0]) | u128::from(value.into()) << (bit_offset % 8);
        bytes.copy_from_slice(&bits.to_le_bytes());
    }
}

fn append_varint(mut number: u64, output: &mut Vec<u8>) {
    while number >= 0x80 {
        output.push(number as u8 | 0x80);
        number >>= 7;
    }
    output.push(number as u8);
}

fn append_signed_varint(number: i64, output: &mut Vec<u8>) {
    append_varint((number << 1 ^ number >> 63) as u64, output);
}
