//! The object at a task's commit key. A consumer that knows only its size reads a slice with one ranged GET.
//!
//! ```text
//! committer | slots of each secondary output | slots of the primary output | overflow | padding
//! ```
//!
//! Each slice has one slot. The slots of a secondary output have a stride that follows from the plan. The producer
//! picks the primary output's stride to fit its slices, and pads the object until `size % 256` is that stride's code. A
//! LIST therefore tells consumers both which tasks have committed and where their slices are. A slot holds the slice's
//! record, or the position in the overflow area of a record that is longer than the stride.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use coldq_protocol::ResultPart;
use serde::{Deserialize, Serialize};

use crate::plan::{StagePlan, TaskId};
use crate::report::Report;

pub const COMMITTER_LENGTH: u64 = 20;
/// A checksum, the overflow offset (0 if the record is in the slot), the header length and the data length.
const SLOT_PREFIX_LENGTH: u64 = 24;
const CODE_COUNT: u64 = 256;
/// The bytes that one more GET is worth, besides half of the mean slice.
const REQUEST_COST_BYTES: u64 = 64 << 10;
const SECONDARY_STRIDES: Range<u64> = 256..64 << 10;
static ZEROS: [u8; 64 << 10] = [0; _];

/// The attempt that created a commit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Committer {
    pub attempt_id: u64,
    pub worker_index: u32,
    pub generation: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentId {
    pub attempt_id: u64,
    pub index: u32,
}

/// Whole frames of one slice, in an object that was written before the commit.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Extent {
    pub segment: SegmentId,
    pub range: Range<u64>,
    pub row_count: u64,
}

/// A task's statistics, addressed to one input of one consumer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AddressedReport {
    pub consumer: TaskId,
    pub input_index: u32,
    pub report: Report,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct SliceHeader {
    /// Rows in [`SliceRecord::data`].
    pub row_count: u64,
    pub extents: Vec<Extent>,
    /// The result stage writes these instead of frames.
    pub result_parts: Vec<ResultPart>,
    /// How long the attempt ran. Consumers compare its peers with it.
    pub task_ms: u32,
    pub report: Option<Box<AddressedReport>>,
}

/// Everything that one task sends to one slice.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct SliceRecord {
    pub header: SliceHeader,
    /// Concatenated, these are whole frames.
    pub data: Vec<Bytes>,
}

/// The first bytes of a slot.
#[derive(Debug, Clone, Copy)]
pub struct SlotPrefix {
    checksum: u32,
    overflow_offset: u64,
    header_length: u32,
    data_length: u64,
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct CorruptCommit(&'static str);

/// Strides rise in steps of an eighth of an octave, from 32 bytes.
fn decode_stride(code: u64) -> u64 {
    (8 + code % 8) << (code / 8 + 2)
}

/// Returns the output indices in the order of their slots. The last is the primary output.
fn order_outputs(stage: &StagePlan) -> Vec<usize> {
    let mut indices: Vec<usize> = (0..stage.outputs.len()).collect();
    indices.sort_by_key(|&index| (stage.outputs[index].estimated_bytes, stage.outputs[index].slice_count));
    indices
}

fn get_secondary_stride(stage: &StagePlan, output_index: usize) -> u64 {
    let output = &stage.outputs[output_index];
    let slice_bytes = output.estimated_bytes / u64::from(stage.task_count) / u64::from(output.slice_count);
    slice_bytes.saturating_mul(2).clamp(SECONDARY_STRIDES.start, SECONDARY_STRIDES.end)
}

/// Returns the code of the stride that wastes the least in padding and in second requests.
fn choose_stride_code(slot_lengths: &[u64]) -> u64 {
    let request_cost = REQUEST_COST_BYTES + slot_lengths.iter().sum::<u64>() / slot_lengths.len() as u64 / 2;
    let max_length = slot_lengths.iter().copied().max().unwrap_or(0);
    let compute_waste = |stride: u64| -> u64 {
        slot_lengths.iter().map(|&length| stride.checked_sub(length).unwrap_or(stride + request_cost)).sum()
    };
    let codes = (0..CODE_COUNT).take_while(|&code| code == 0 || decode_stride(code - 1) < max_length);
    codes.min_by_key(|&code| compute_waste(decode_stride(code))).unwrap_or(0)
}

/// Returns the bytes to read for a slice, in an object of `object_size` bytes.
pub fn locate_slot(stage: &StagePlan, object_size: u64, output_index: u32, slice_index: u32) -> Range<u64> {
    let order = order_outputs(stage);
    let position = order.iter().position(|&index| index == output_index as usize).expect("the plan was validated");
    let get_length = |&index: &usize| get_secondary_stride(stage, index) * u64::from(stage.outputs[index].slice_count);
    let stride = if position + 1 == order.len() {
        decode_stride(object_size % CODE_COUNT)
    } else {
        get_secondary_stride(stage, output_index as usize)
    };
    let start =
        COMMITTER_LENGTH + order[..position].iter().map(get_length).sum::<u64>() + stride * u64::from(slice_index);
    start..object_size.min(start + stride)
}

#[derive(Default)]
struct ChunkList {
    chunks: Vec<Bytes>,
    length: u64,
}

impl ChunkList {
    fn push_chunk(&mut self, chunk: Bytes) {
        self.length += chunk.len() as u64;
        self.chunks.extend((!chunk.is_empty()).then_some(chunk));
    }

    fn pad_to(&mut self, length: u64) {
        while self.length < length {
            self.push_chunk(Bytes::from_static(&ZEROS[..ZEROS.len().min((length - self.length) as usize)]));
        }
    }
}

/// Returns the object's chunks. `outputs` has one record for each slice of each output. Slice data is not copied.
pub fn encode_commit(stage: &StagePlan, committer: Committer, outputs: &[Vec<SliceRecord>]) -> Vec<Bytes> {
    let encode_slots = |output_index: usize| -> Vec<(SlotPrefix, Bytes, &SliceRecord)> {
        let slots = outputs[output_index].iter().map(|record| {
            let header = Bytes::from(postcard::to_stdvec(&record.header).expect("a header is serializable"));
            let data_length = record.data.iter().map(|chunk| chunk.len() as u64).sum();
            let checksum = compute_checksum(&header, data_length);
            (
                SlotPrefix { checksum, overflow_offset: 0, header_length: header.len() as u32, data_length },
                header,
                record,
            )
        });
        slots.collect()
    };
    let order = order_outputs(stage);
    let (&primary_index, secondary_indices) = order.split_last().expect("a committed stage has an output");
    let primary_slots = encode_slots(primary_index);
    let lengths: Vec<u64> = primary_slots.iter().map(|slot| SLOT_PREFIX_LENGTH + slot.0.get_record_length()).collect();
    let code = choose_stride_code(&lengths);
    let regions = secondary_indices.iter().map(|&index| (get_secondary_stride(stage, index), encode_slots(index)));
    let regions: Vec<_> = regions.chain([(decode_stride(code), primary_slots)]).collect();
    let overflow_start =
        COMMITTER_LENGTH + regions.iter().map(|(stride, slots)| stride * slots.len() as u64).sum::<u64>();

    let (mut object, mut overflow) = (ChunkList::default(), ChunkList::default());
    object.push_chunk(committer.encode());
    let mut slot_start = object.length;
    for (stride, slots) in regions {
        for (mut prefix, header, record) in slots {
            let is_in_slot = SLOT_PREFIX_LENGTH + prefix.get_record_length() <= stride;
            prefix.overflow_offset = if is_in_slot { 0 } else { overflow_start + overflow.length };
            object.pad_to(slot_start);
            object.push_chunk(prefix.encode());
            let target = if is_in_slot { &mut object } else { &mut overflow };
            std::iter::once(header).chain(record.data.iter().cloned()).for_each(|chunk| target.push_chunk(chunk));
            slot_start += stride;
        }
    }
    for chunk in overflow.chunks {
        object.pad_to(overflow_start);
        object.push_chunk(chunk);
    }
    object.pad_to(object.length + (code + CODE_COUNT - object.length % CODE_COUNT) % CODE_COUNT);
    object.chunks
}

/// Returns one record for each slice of each output of a whole object. Slice data is not copied.
pub fn decode_commit(stage: &StagePlan, object: &Bytes) -> Result<Vec<Vec<SliceRecord>>, CorruptCommit> {
    let size = object.len() as u64;
    let read_range = |range: Range<u64>| vec![object.slice(range.start.min(range.end) as usize..range.end as usize)];
    let decode_slice = |output_index, slice_index| {
        let mut slot = read_range(locate_slot(stage, size, output_index, slice_index));
        let prefix = SlotPrefix::take_from(&mut slot)?;
        prefix.decode_record(prefix.locate_overflow(size)?.map_or(slot, read_range))
    };
    let outputs = (0..).zip(&stage.outputs);
    outputs.map(|(index, output)| (0..output.slice_count).map(|slice| decode_slice(index, slice)).collect()).collect()
}

/// Frames have checksums of their own.
fn compute_checksum(header: &[u8], data_length: u64) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&data_length.to_le_bytes());
    hasher.update(header);
    hasher.finalize()
}

impl Committer {
    fn encode(&self) -> Bytes {
        let mut bytes = Vec::new();
        bytes.put_u64_le(self.attempt_id);
        bytes.put_u32_le(self.worker_index);
        bytes.put_u32_le(self.generation);
        bytes.put_u32_le(crc32fast::hash(&bytes));
        bytes.into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, CorruptCommit> {
        let bytes = bytes.get(..COMMITTER_LENGTH as usize).ok_or(CorruptCommit("the committer is truncated"))?;
        let mut fields = bytes;
        let committer = Self {
            attempt_id: fields.get_u64_le(),
            worker_index: fields.get_u32_le(),
            generation: fields.get_u32_le(),
        };
        if committer.encode() == bytes {
            Ok(committer)
        } else {
            Err(CorruptCommit("the committer has a wrong checksum"))
        }
    }
}

impl SlotPrefix {
    fn get_record_length(&self) -> u64 {
        u64::from(self.header_length).saturating_add(self.data_length)
    }

    fn encode(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(SLOT_PREFIX_LENGTH as usize);
        bytes.put_u32_le(self.checksum);
        bytes.put_u64_le(self.overflow_offset);
        bytes.put_u32_le(self.header_length);
        bytes.put_u64_le(self.data_length);
        bytes.into()
    }

    /// Removes the prefix from the front of a slot.
    pub fn take_from(slot: &mut [Bytes]) -> Result<Self, CorruptCommit> {
        let mut bytes = take_front(slot, SLOT_PREFIX_LENGTH)?;
        Ok(Self {
            checksum: bytes.get_u32_le(),
            overflow_offset: bytes.get_u64_le(),
            header_length: bytes.get_u32_le(),
            data_length: bytes.get_u64_le(),
        })
    }

    /// Returns the record's byte range if it is not in the slot.
    pub fn locate_overflow(&self, object_size: u64) -> Result<Option<Range<u64>>, CorruptCommit> {
        let range = self.overflow_offset..self.overflow_offset.saturating_add(self.get_record_length());
        if range.end > object_size {
            return Err(CorruptCommit("a record ends after the object"));
        }
        Ok((self.overflow_offset > 0).then_some(range))
    }

    /// Decodes the record at the front of `chunks`.
    pub fn decode_record(&self, mut chunks: Vec<Bytes>) -> Result<SliceRecord, CorruptCommit> {
        let header = take_front(&mut chunks, self.header_length.into())?;
        if compute_checksum(&header, self.data_length) != self.checksum {
            return Err(CorruptCommit("a slice header has a wrong checksum"));
        }
        let header = postcard::from_bytes(&header).map_err(|_| CorruptCommit("a slice header is invalid"))?;
        Ok(SliceRecord { header, data: split_front(&mut chunks, self.data_length)? })
    }
}

fn split_front(chunks: &mut [Bytes], length: u64) -> Result<Vec<Bytes>, CorruptCommit> {
    let mut remaining_length = length as usize;
    let mut front = Vec::new();
    for chunk in chunks.iter_mut() {
        let part = chunk.split_to(remaining_length.min(chunk.len()));
        remaining_length -= part.len();
        front.extend((!part.is_empty()).then_some(part));
    }
    if remaining_length == 0 { Ok(front) } else { Err(CorruptCommit("a slot is truncated")) }
}

fn take_front(chunks: &mut [Bytes], length: u64) -> Result<Bytes, CorruptCommit> {
    let mut front = split_front(chunks, length)?;
    Ok(if front.len() == 1 { front.remove(0) } else { front.concat().into() })
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::plan::create_test_stage;

    const COMMITTER: Committer = Committer { attempt_id: 7, worker_index: 3, generation: 1 };

    /// Encodes slices of the given lengths, and checks that each is read back. Returns the object's size and the number
    /// of slices that needed a second read.
    fn round_trip_slices(lengths: &[Vec<usize>]) -> (u64, usize) {
        let stage = create_test_stage(1, &[], &Vec::from_iter(lengths.iter().map(|lengths| lengths.len() as u32)));
        let create_record = |(index, &length): (usize, &usize)| SliceRecord {
            header: SliceHeader { row_count: length as u64, ..SliceHeader::default() },
            data: vec![vec![index as u8 ^ length as u8; length].into()],
        };
        let outputs: Vec<Vec<_>> =
            lengths.iter().map(|lengths| lengths.iter().enumerate().map(create_record).collect()).collect();
        let object = Bytes::from(encode_commit(&stage, COMMITTER, &outputs).concat());
        assert_eq!(Committer::decode(&object).unwrap(), COMMITTER);
        let (size, mut overflow_count) = (object.len() as u64, 0);
        let read_range = |range: Range<u64>| vec![object.slice(range.start as usize..range.end as usize)];
        for (output_index, records) in (0..).zip(&outputs) {
            for (slice_index, expected) in (0..).zip(records) {
                let mut chunks = read_range(locate_slot(&stage, size, output_index, slice_index));
                let prefix = SlotPrefix::take_from(&mut chunks).unwrap();
                if let Some(range) = prefix.locate_overflow(size).unwrap() {
                    (chunks, overflow_count) = (read_range(range), overflow_count + 1);
                }
                let actual = prefix.decode_record(chunks).unwrap();
                assert_eq!(
                    (actual.header.row_count, actual.data.concat()),
                    (expected.header.row_count, expected.data.concat())
                );
            }
        }
        (size, overflow_count)
    }

    #[test]
    fn random_layouts_round_trip() {
        let rng = &mut SmallRng::seed_from_u64(1);
        for _ in 0..300 {
            let draw_length = |rng: &mut SmallRng| rng.random_range(0..1usize << 18) >> rng.random_range(0..19);
            let draw_output = |rng: &mut SmallRng| (0..rng.random_range(1..8)).map(|_| draw_length(rng)).collect();
            round_trip_slices(&(0..rng.random_range(1..4)).map(|_| draw_output(rng)).collect::<Vec<_>>());
        }
    }

    #[test]
    fn even_slices_take_one_read_each_and_little_padding() {
        let rng = &mut SmallRng::seed_from_u64(1);
        for mean_length in [10_000, 100_000, 900_000] {
            let lengths: Vec<usize> = (0..45).map(|_| mean_length * rng.random_range(97..=103) / 100).collect();
            let (size, overflow_count) = round_trip_slices(std::slice::from_ref(&lengths));
            assert!(overflow_count <= 4, "mean_length={mean_length}, overflow_count={overflow_count}");
            assert!(
                (size as f64) < lengths.iter().sum::<usize>() as f64 * 1.16,
                "mean_length={mean_length}, size={size}"
            );
        }
    }

    #[test]
    fn one_large_slice_overflows_without_padding_the_others() {
        let (size, overflow_count) = round_trip_slices(&[[vec![1000; 44], vec![4_000_000]].concat()]);
        assert_eq!(overflow_count, 1);
        assert!(size < 4_100_000, "size={size}");
    }

    #[test]
    fn damaged_committer_is_refused() {
        let mut bytes = COMMITTER.encode().to_vec();
        bytes[0] ^= 1;
        assert!(Committer::decode(&bytes).is_err());
    }
}
