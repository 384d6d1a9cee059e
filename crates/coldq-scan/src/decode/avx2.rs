//! Unpacks bit-packed groups, and drops filtered values, with AVX2.
//!
//! A byte shuffle moves the bytes of each value into its lane, and a shift and a mask cut the value out. The shuffles
//! and shifts come from tables, so a change of width, which is frequent in delta encoding, mispredicts no branch.
//! Each unpacking function appends a prefix of the requested values, and leaves wide values and the end of a page to its caller.

use std::arch::x86_64::*;

use arrow::buffer::BooleanBuffer;
use arrow::datatypes::ArrowNativeType;

use super::bit_packing::{GROUP_LENGTH, RunningSum};
use super::mask::SET_BIT_INDICES;

/// A shuffle cannot cross a half of a vector, so each half is loaded by itself.
const HALF_BYTES: usize = 16;
/// A value starts at up to 7 bits into its first byte, and must fit its lane.
const MAX_NARROW_WIDTH: usize = 32 - 7;
const MAX_WIDE_WIDTH: usize = 64 - 7;

/// Where the values of one vector are in their group.
#[derive(Clone, Copy)]
#[repr(C, align(32))]
struct LaneLayout {
    shuffle: [u8; 32],
    shifts: [u8; 32],
    masks: [u8; 32],
    half_offsets: [usize; 2],
}

const fn compute_layout(width: usize, lane_bytes: usize, first_value_index: usize) -> LaneLayout {
    let mut layout = LaneLayout { shuffle: [0; 32], shifts: [0; 32], masks: [0; 32], half_offsets: [0; 2] };
    let mut byte_index = 0;
    while byte_index < 32 {
        let (half_index, byte_in_lane) = (byte_index / HALF_BYTES, byte_index % lane_bytes);
        let first_bit = (first_value_index + byte_index / lane_bytes) * width;
        if byte_index % HALF_BYTES == 0 {
            layout.half_offsets[half_index] = first_bit / 8;
        }
        layout.shuffle[byte_index] = (first_bit / 8 - layout.half_offsets[half_index] + byte_in_lane) as u8;
        layout.shifts[byte_index] = if byte_in_lane == 0 { (first_bit % 8) as u8 } else { 0 };
        layout.masks[byte_index] = ((1_u64 << width) - 1).to_le_bytes()[byte_in_lane];
        byte_index += 1;
    }
    layout
}

/// Returns the layout for each width below `N`.
const fn compute_layouts<const N: usize>(lane_bytes: usize, first_value_index: usize) -> [LaneLayout; N] {
    let mut layouts = [compute_layout(0, lane_bytes, first_value_index); N];
    let mut width = 1;
    while width < N {
        layouts[width] = compute_layout(width, lane_bytes, first_value_index);
        width += 1;
    }
    layouts
}

static NARROW_LAYOUTS: [LaneLayout; MAX_NARROW_WIDTH + 1] = compute_layouts(4, 0);
/// For the first and the last four values of a group.
static WIDE_LAYOUTS: [[LaneLayout; MAX_WIDE_WIDTH + 1]; 2] = [compute_layouts(8, 0), compute_layouts(8, 4)];

#[inline]
#[target_feature(enable = "avx2")]
fn load_vector(bytes: &[u8; 32]) -> __m256i {
    // SAFETY: the load is unaligned and covers exactly `bytes`.
    unsafe { _mm256_loadu_si256(bytes.as_ptr().cast()) }
}

/// Returns the bytes of each value in its lane.
///
/// # Safety
/// `group` must be readable for the layout's width plus `HALF_BYTES` bytes.
#[inline]
#[target_feature(enable = "avx2")]
unsafe fn load_lanes(group: *const u8, layout: &LaneLayout) -> __m256i {
    let [low_offset, high_offset] = layout.half_offsets;
    // SAFETY: a half starts within its group, which has as many bytes as a value has bits.
    let halves = unsafe { _mm256_loadu2_m128i(group.add(high_offset).cast(), group.add(low_offset).cast()) };
    _mm256_shuffle_epi8(halves, load_vector(&layout.shuffle))
}

/// Returns how many of the first `group_count` groups `load_lanes` may read.
#[inline]
fn count_loadable_groups(bytes: &[u8], width: usize, group_count: usize) -> usize {
    if group_count * width + HALF_BYTES <= bytes.len() {
        return group_count;
    }
    bytes.len().saturating_sub(HALF_BYTES) / width.max(1)
}

#[target_feature(enable = "avx2")]
pub(super) fn unpack_values(bytes: &[u8], width: usize, count: usize, output: &mut Vec<u32>) {
    let Some(layout) = NARROW_LAYOUTS.get(width).copied() else { return };
    let group_count = count_loadable_groups(bytes, width, count.div_ceil(GROUP_LENGTH));
    output.reserve(group_count * GROUP_LENGTH);
    let groups = output.spare_capacity_mut().as_chunks_mut::<GROUP_LENGTH>().0;
    for (group_index, group) in groups[..group_count].iter_mut().enumerate() {
        // SAFETY: `count_loadable_groups` has checked the range.
        let lanes = unsafe { load_lanes(bytes.as_ptr().add(group_index * width), &layout) };
        let values =
            _mm256_and_si256(_mm256_srlv_epi32(lanes, load_vector(&layout.shifts)), load_vector(&layout.masks));
        // SAFETY: the store is unaligned and covers exactly `group`.
        unsafe { _mm256_storeu_si256(group.as_mut_ptr().cast(), values) };
    }
    // SAFETY: the loop has initialized `group_count` groups of the reserved capacity.
    unsafe { output.set_len(output.len() + count.min(group_count * GROUP_LENGTH)) };
}

#[target_feature(enable = "avx2")]
pub(super) fn unpack_sums(bytes: &[u8], width: usize, count: usize, state: &mut RunningSum, output: &mut Vec<i64>) {
    if width > MAX_WIDE_WIDTH {
        return;
    }
    let layouts = [WIDE_LAYOUTS[0][width], WIDE_LAYOUTS[1][width]];
    let group_count = count_loadable_groups(bytes, width, count / GROUP_LENGTH);
    output.reserve(group_count * GROUP_LENGTH);
    let groups = output.spare_capacity_mut().as_chunks_mut::<GROUP_LENGTH>().0;
    let (mut base, min_delta) = (_mm256_set1_epi64x(state.sum), _mm256_set1_epi64x(state.min_delta));
    for (group_index, group) in groups[..group_count].iter_mut().enumerate() {
        for (slots, layout) in group.as_chunks_mut::<4>().0.iter_mut().zip(&layouts) {
            // SAFETY: `count_loadable_groups` has checked the range.
            let lanes = unsafe { load_lanes(bytes.as_ptr().add(group_index * width), layout) };
            let shifted = _mm256_srlv_epi64(lanes, load_vector(&layout.shifts));
            let deltas = _mm256_add_epi64(_mm256_and_si256(shifted, load_vector(&layout.masks)), min_delta);
            // [a, b, c, d] becomes [a, a+b, c, c+d], and then [a, a+b, a+b+c, a+b+c+d].
            let pairs = _mm256_add_epi64(deltas, _mm256_slli_si256::<8>(deltas));
            let low_total = _mm256_blend_epi32::<0x0F>(_mm256_permute4x64_epi64::<0x55>(pairs), _mm256_setzero_si256());
            let sums = _mm256_add_epi64(pairs, low_total);
            // SAFETY: the store is unaligned and covers exactly `slots`.
            unsafe { _mm256_storeu_si256(slots.as_mut_ptr().cast(), _mm256_add_epi64(base, sums)) };
            base = _mm256_add_epi64(base, _mm256_permute4x64_epi64::<0xFF>(sums));
        }
    }
    state.sum = _mm256_extract_epi64::<0>(base);
    // SAFETY: the loop has initialized `group_count` groups of the reserved capacity.
    unsafe { output.set_len(output.len() + group_count * GROUP_LENGTH) };
}

/// Returns the `values`, of 4 or 8 bytes each, whose `bits` are set. A permutation moves them to the front of each vector.
#[target_feature(enable = "avx2,popcnt")]
pub(super) fn compact_values<T: ArrowNativeType>(values: &[T], bits: &BooleanBuffer) -> Vec<T> {
    /// Doubles each bit of a nibble, since a value of 8 bytes has two lanes.
    const LANE_PAIRS: [u8; 16] = [0, 3, 12, 15, 48, 51, 60, 63, 192, 195, 204, 207, 240, 243, 252, 255];
    assert!(matches!(size_of::<T>(), 4 | 8));
    let (mut output, mut lane_count) = (Vec::<T>::with_capacity(values.len()), 0);
    let (groups, last_values) = values.as_chunks::<GROUP_LENGTH>();
    let target = output.as_mut_ptr().cast::<u32>();
    for (group, &byte) in groups.iter().zip(bits.sliced().iter()) {
        for vector_index in 0..size_of::<T>() / 4 {
            let lanes =
                if size_of::<T>() == 4 { byte } else { LANE_PAIRS[usize::from(byte >> (4 * vector_index)) % 16] };
            // SAFETY: the load lies in `group`, and the store at no greater offset in an equally long allocation.
            unsafe {
                let vector = _mm256_loadu_si256(group.as_ptr().cast::<__m256i>().add(vector_index));
                let permutation = _mm256_loadu_si256(SET_BIT_INDICES[usize::from(lanes)].as_ptr().cast());
                _mm256_storeu_si256(target.add(lane_count).cast(), _mm256_permutevar8x32_epi32(vector, permutation));
            }
            lane_count += lanes.count_ones() as usize;
        }
    }
    // SAFETY: the loop has initialized `lane_count` lanes with whole values.
    unsafe { output.set_len(lane_count * 4 / size_of::<T>()) };
    let last_indices = values.len() - last_values.len()..values.len();
    output.extend(last_indices.filter(|&index| bits.value(index)).map(|index| values[index]));
    output
}
