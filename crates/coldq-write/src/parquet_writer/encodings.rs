//! Parquet's encodings of integers.

/// The unit of bit packing.
const GROUP_LENGTH: usize = 8;
/// A shorter run would not repay its header and that of the next bit-packed run.
const MIN_RUN_GROUP_COUNT: usize = 3;
const MINIBLOCK_LENGTH: usize = 64;
const MINIBLOCK_COUNT: usize = 4;

fn write_varint(mut value: u64, output: &mut Vec<u8>) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

fn write_zigzag(value: i64, output: &mut Vec<u8>) {
    write_varint(((value << 1) ^ (value >> 63)) as u64, output);
}

/// Appends `values`, each below `2^bit_width`, and then zeros up to `padded_count` values, a multiple of 8.
fn pack_bits(values: impl Iterator<Item = u64>, bit_width: u32, padded_count: usize, output: &mut Vec<u8>) {
    let (start, byte_count) = (output.len(), padded_count / 8 * bit_width as usize);
    output.resize(start + byte_count + 8, 0);
    let (bytes, mut offset, mut word, mut used_bit_count) = (&mut output[start..], 0, 0_u64, 0);
    for value in values {
        word |= value << used_bit_count;
        used_bit_count += bit_width;
        if used_bit_count >= 64 {
            bytes[offset..offset + 8].copy_from_slice(&word.to_le_bytes());
            (offset, used_bit_count) = (offset + 8, used_bit_count - 64);
            word = value.unbounded_shr(bit_width - used_bit_count);
        }
    }
    bytes[offset..offset + 8].copy_from_slice(&word.to_le_bytes());
    output.truncate(start + byte_count);
}

/// Appends a run of the `RLE` encoding.
pub(super) fn encode_run(value: u32, count: usize, bit_width: u32, output: &mut Vec<u8>) {
    write_varint((count as u64) << 1, output);
    output.extend_from_slice(&value.to_le_bytes()[..bit_width.div_ceil(8) as usize]);
}

/// Appends `values` in the `RLE` encoding, which alternates runs of one value and bit-packed groups.
pub(super) fn encode_hybrid(values: &[u32], bit_width: u32, output: &mut Vec<u8>) {
    let pack_groups = |values: &[u32], output: &mut Vec<u8>| {
        if !values.is_empty() {
            let group_count = values.len().div_ceil(GROUP_LENGTH);
            write_varint((group_count as u64) << 1 | 1, output);
            pack_bits(values.iter().map(|&value| value.into()), bit_width, group_count * GROUP_LENGTH, output);
        }
    };
    let groups = values.as_chunks::<GROUP_LENGTH>().0;
    let (mut encoded_count, mut group_index) = (0, 0);
    while let Some(&[first, ..]) = groups.get(group_index) {
        let run_group_count = groups[group_index..].iter().take_while(|group| **group == [first; GROUP_LENGTH]).count();
        if run_group_count >= MIN_RUN_GROUP_COUNT {
            pack_groups(&values[encoded_count..group_index * GROUP_LENGTH], output);
            encode_run(first, run_group_count * GROUP_LENGTH, bit_width, output);
            encoded_count = (group_index + run_group_count) * GROUP_LENGTH;
        }
        group_index += run_group_count.max(1);
    }
    pack_groups(&values[encoded_count..], output);
}

/// Appends `values` in the `DELTA_BINARY_PACKED` encoding.
pub(super) fn encode_deltas(values: &[i64], output: &mut Vec<u8>) {
    const BLOCK_LENGTH: usize = MINIBLOCK_COUNT * MINIBLOCK_LENGTH;
    [BLOCK_LENGTH, MINIBLOCK_COUNT, values.len()].into_iter().for_each(|count| write_varint(count as u64, output));
    write_zigzag(values.first().copied().unwrap_or(0), output);
    let mut deltas = Vec::with_capacity(BLOCK_LENGTH);
    for start in (1..values.len()).step_by(BLOCK_LENGTH) {
        let block = &values[start..values.len().min(start + BLOCK_LENGTH)];
        deltas.clear();
        deltas
            .extend(std::iter::zip(block, &values[start - 1..]).map(|(value, previous)| value.wrapping_sub(*previous)));
        let min_delta = deltas.iter().copied().fold(i64::MAX, i64::min);
        write_zigzag(min_delta, output);
        let width_offset = output.len();
        output.extend([0; MINIBLOCK_COUNT]);
        for (index, miniblock) in deltas.chunks(MINIBLOCK_LENGTH).enumerate() {
            let offsets = miniblock.iter().map(|delta| delta.wrapping_sub(min_delta) as u64);
            let bit_width = u64::BITS - offsets.clone().fold(0, |bits, offset| bits | offset).leading_zeros();
            output[width_offset + index] = bit_width as u8;
            pack_bits(offsets, bit_width, MINIBLOCK_LENGTH, output);
        }
    }
}
