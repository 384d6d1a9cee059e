//! The object at a task's commit key. A consumer that knows only its size reads adjacent slices with one ranged GET.
//!
//! ```text
//! committer | summaries | slots of each secondary output | slots of the primary output | overflow | padding
//! ```
//!
//! Each slice has one slot. The slots of a secondary output have a stride that follows from the plan. The producer
//! picks the primary output's stride to fit its slices, and pads the object until `size % 256` is that stride's code. A
//! LIST therefore tells consumers both which tasks have committed and where their slices are. A slot holds the slice's
//! record, or the position in the overflow area of a record that is longer than the stride. An output with several
//! slices has one more slot, for frames that they share. The summaries hold the size of each slice, for decisions.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use coldq_protocol::schedule::{OutputSummary, ScheduledOutput, ScheduledStage};
use coldq_protocol::{DataSize, ResultPart};
use serde::{Deserialize, Serialize};

use crate::report::Report;

pub const COMMITTER_LENGTH: u64 = 20;
/// A checksum, the overflow offset (0 if the record is in the slot), the header length and the data length.
const SLOT_PREFIX_LENGTH: u64 = 24;
const CODE_COUNT: u64 = 256;
/// The bytes that one more GET is worth, besides half of the mean slice.
const REQUEST_COST_BYTES: u64 = 64 << 10;
const MIN_SECONDARY_STRIDE: u64 = 256;
/// Bounds the padding of a secondary output whose size was overestimated.
const MAX_SECONDARY_SLOT_BYTES: u64 = 16 << 10;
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

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct SliceHeader {
    /// Rows in [`SliceRecord::data`].
    pub row_count: u64,
    /// Rows of this slice in the output's shared record.
    pub shared_row_count: u64,
    pub extents: Vec<Extent>,
    /// The result stage writes these instead of frames.
    pub result_parts: Vec<ResultPart>,
    /// How long the attempt ran. Consumers compare its peers with it.
    pub task_ms: u32,
    /// One slice of a commit carries it.
    pub report: Option<Box<Report>>,
}

/// Everything that one task sends to one slice.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct SliceRecord {
    pub header: SliceHeader,
    /// Concatenated, these are whole frames.
    pub data: Vec<Bytes>,
    /// The partition with the most rows, and their count. A commit stores only the largest of each output.
    pub largest_partition: (u32, u64),
}

impl SliceRecord {
    /// Appends the rows that a later piece of the same task has for this slice.
    pub fn append_record(&mut self, Self { header, data, largest_partition: (partition, row_count) }: Self) {
        self.header.row_count += header.row_count;
        self.header.shared_row_count += header.shared_row_count;
        self.header.extents.extend(header.extents);
        self.header.result_parts.extend(header.result_parts);
        self.data.extend(data);
        if partition == self.largest_partition.0 {
            self.largest_partition.1 += row_count;
        } else if row_count > self.largest_partition.1 {
            self.largest_partition = (partition, row_count);
        }
    }
}

/// Returns the number of an output's records: one for each slice, and then the shared one.
pub fn count_records(output: &ScheduledOutput) -> u32 {
    output.slice_count + u32::from(output.slice_count > 1)
}

pub fn summarize_output(output: &ScheduledOutput, records: &[SliceRecord]) -> OutputSummary {
    let (records, shared_records) = records.split_at(output.slice_count as usize);
    let count_bytes = |record: &SliceRecord| record.data.iter().map(|chunk| chunk.len() as u64).sum::<u64>();
    let shared_bytes: u64 = shared_records.iter().map(count_bytes).sum();
    let shared_row_count = records.iter().map(|record| record.header.shared_row_count).sum::<u64>().max(1);
    let measure_slice = |record: &SliceRecord| {
        let header = &record.header;
        let byte_count = count_bytes(record) + shared_bytes * header.shared_row_count / shared_row_count;
        let extent_sizes = header.extents.iter().map(|Extent { range, row_count, .. }| DataSize {
            row_count: *row_count,
            byte_count: range.end - range.start,
        });
        extent_sizes.chain([DataSize { row_count: header.row_count + header.shared_row_count, byte_count }]).sum()
    };
    let largest_partition = records.iter().map(|record| record.largest_partition).max_by_key(|partition| partition.1);
    OutputSummary {
        slice_sizes: records.iter().map(measure_slice).collect(),
        largest_partition: largest_partition.unwrap_or_default(),
    }
}

/// Returns the offset of the first slot. A summary has a pair of 32-bit counts for its largest partition and for each
/// slice, and a checksum follows the last one.
pub fn get_summaries_end(stage: &ScheduledStage) -> u64 {
    COMMITTER_LENGTH + stage.outputs.iter().map(|output| 8 * (1 + u64::from(output.slice_count))).sum::<u64>() + 4
}

fn encode_summaries(stage: &ScheduledStage, outputs: &[Vec<SliceRecord>]) -> Bytes {
    let mut bytes = Vec::new();
    for (output, records) in stage.outputs.iter().zip(outputs) {
        let OutputSummary { slice_sizes, largest_partition: (partition, row_count) } =
            summarize_output(output, records);
        let slice_counts = slice_sizes.iter().flat_map(|size| [size.row_count, size.byte_count]);
        for count in [partition.into(), row_count].into_iter().chain(slice_counts) {
            bytes.put_u32_le(count.try_into().unwrap_or(u32::MAX));
        }
    }
    bytes.put_u32_le(crc32fast::hash(&bytes));
    bytes.into()
}

/// `head` is the start of the object.
pub fn decode_summaries(stage: &ScheduledStage, head: &[u8]) -> Result<Vec<OutputSummary>, CorruptCommit> {
    let bytes = head.get(COMMITTER_LENGTH as usize..get_summaries_end(stage) as usize);
    let (mut counts, &checksum) =
        bytes.and_then(<[u8]>::split_last_chunk).ok_or(CorruptCommit("the summaries are truncated"))?;
    if crc32fast::hash(counts) != u32::from_le_bytes(checksum) {
        return Err(CorruptCommit("the summaries have a wrong checksum"));
    }
    let decode_summary = |output: &ScheduledOutput| {
        let largest_partition = (counts.get_u32_le(), counts.get_u32_le().into());
        let decode_size =
            |_| DataSize { row_count: counts.get_u32_le().into(), byte_count: counts.get_u32_le().into() };
        OutputSummary { largest_partition, slice_sizes: (0..output.slice_count).map(decode_size).collect() }
    };
    Ok(stage.outputs.iter().map(decode_summary).collect())
}

/// The first bytes of a slot.
#[derive(Debug, Clone, Copy)]
struct SlotPrefix {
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
fn order_outputs(stage: &ScheduledStage) -> Vec<usize> {
    let mut indices: Vec<usize> = (0..stage.outputs.len()).collect();
    indices.sort_by_key(|&index| (stage.outputs[index].estimated_size.byte_count, stage.outputs[index].slice_count));
    indices
}

fn get_secondary_stride(stage: &ScheduledStage, output_index: usize) -> u64 {
    let output = &stage.outputs[output_index];
    let slice_bytes = output.estimated_size.byte_count / u64::from(stage.task_count) / u64::from(output.slice_count);
    let max_stride = MAX_SECONDARY_SLOT_BYTES / u64::from(output.slice_count);
    slice_bytes.saturating_mul(2).max(MIN_SECONDARY_STRIDE).min(max_stride).max(decode_stride(0))
}

/// Returns the code of the stride that wastes the least in padding and in second requests. Padding at most doubles the
/// slots, because a consumer of several slices reads it too.
fn choose_stride_code(slot_lengths: &[u64]) -> u64 {
    let mean_length = slot_lengths.iter().sum::<u64>() / slot_lengths.len() as u64;
    let request_cost = REQUEST_COST_BYTES + mean_length / 2;
    let max_length = slot_lengths.iter().copied().max().unwrap_or(0).min(2 * mean_length);
    let compute_waste = |stride: u64| -> u64 {
        slot_lengths.iter().map(|&length| stride.checked_sub(length).unwrap_or(stride + request_cost)).sum()
    };
    let codes = (0..CODE_COUNT).take_while(|&code| code == 0 || decode_stride(code - 1) < max_length);
    codes.min_by_key(|&code| compute_waste(decode_stride(code))).unwrap_or(0)
}

/// Adjacent slots of one output.
pub struct Slots {
    /// The bytes to read.
    pub range: Range<u64>,
    record_indices: Range<u32>,
    stride: u64,
    object_size: u64,
}

/// Records with their indices.
pub type IndexedRecords = Vec<(u32, SliceRecord)>;

/// The records of some slots that are in the overflow area, where they are adjacent too.
#[derive(Default)]
pub struct Overflow {
    /// The bytes to read. Empty if every record is in its slot.
    pub range: Range<u64>,
    prefixes: Vec<(u32, SlotPrefix)>,
}

impl Slots {
    pub fn locate(stage: &ScheduledStage, object_size: u64, output_index: u32, record_indices: Range<u32>) -> Self {
        let order = order_outputs(stage);
        let position = order.iter().position(|&index| index == output_index as usize).expect("the plan was validated");
        let get_length =
            |&index: &usize| get_secondary_stride(stage, index) * u64::from(count_records(&stage.outputs[index]));
        let stride = if position + 1 == order.len() {
            decode_stride(object_size % CODE_COUNT)
        } else {
            get_secondary_stride(stage, output_index as usize)
        };
        let start = get_summaries_end(stage) + order[..position].iter().map(get_length).sum::<u64>();
        let get_offset = |record_index: u32| object_size.min(start + stride * u64::from(record_index));
        Self {
            range: get_offset(record_indices.start)..get_offset(record_indices.end),
            record_indices,
            stride,
            object_size,
        }
    }

    /// `chunks` are the bytes of `range`.
    pub fn decode_records(&self, chunks: Vec<Bytes>) -> Result<(IndexedRecords, Overflow), CorruptCommit> {
        let (mut chunks, mut records, mut overflow) = (VecDeque::from(chunks), Vec::new(), Overflow::default());
        let mut padding_length = 0;
        for record_index in self.record_indices.clone() {
            split_front(&mut chunks, padding_length)?;
            let prefix = SlotPrefix::take_from(&mut chunks)?;
            padding_length = self.stride - SLOT_PREFIX_LENGTH;
            if prefix.overflow_offset == 0 {
                records.push((record_index, prefix.take_record(&mut chunks)?));
                padding_length = padding_length.saturating_sub(prefix.get_record_length());
                continue;
            }
            if overflow.prefixes.is_empty() {
                overflow.range = prefix.overflow_offset..prefix.overflow_offset;
            }
            overflow.range.end = overflow.range.end.saturating_add(prefix.get_record_length());
            overflow.prefixes.push((record_index, prefix));
        }
        if overflow.range.end > self.object_size {
            return Err(CorruptCommit("a record ends after the object"));
        }
        Ok((records, overflow))
    }
}

impl Overflow {
    /// `chunks` are the bytes of `range`.
    pub fn decode_records(&self, chunks: Vec<Bytes>) -> Result<IndexedRecords, CorruptCommit> {
        let mut chunks = VecDeque::from(chunks);
        self.prefixes.iter().map(|(index, prefix)| Ok((*index, prefix.take_record(&mut chunks)?))).collect()
    }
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

/// Returns the object's chunks. `outputs` has the records of each output. Slice data is not copied.
pub fn encode_commit(stage: &ScheduledStage, committer: Committer, outputs: &[Vec<SliceRecord>]) -> Vec<Bytes> {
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
    let code = choose_stride_code(&lengths[..stage.outputs[primary_index].slice_count as usize]);
    let regions = secondary_indices.iter().map(|&index| (get_secondary_stride(stage, index), encode_slots(index)));
    let regions: Vec<_> = regions.chain([(decode_stride(code), primary_slots)]).collect();
    let overflow_start =
        get_summaries_end(stage) + regions.iter().map(|(stride, slots)| stride * slots.len() as u64).sum::<u64>();

    let (mut object, mut overflow) = (ChunkList::default(), ChunkList::default());
    object.push_chunk(committer.encode());
    object.push_chunk(encode_summaries(stage, outputs));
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

/// Returns the records of each output of a whole object. Slice data is not copied.
pub fn decode_commit(stage: &ScheduledStage, object: &Bytes) -> Result<Vec<Vec<SliceRecord>>, CorruptCommit> {
    let read_range = |range: &Range<u64>| vec![object.slice(range.start as usize..range.end as usize)];
    let decode_output = |(output_index, output)| {
        let slots = Slots::locate(stage, object.len() as u64, output_index, 0..count_records(output));
        let (mut records, overflow) = slots.decode_records(read_range(&slots.range))?;
        records.extend(overflow.decode_records(read_range(&overflow.range))?);
        records.sort_by_key(|(record_index, _)| *record_index);
        Ok(records.into_iter().map(|(_, record)| record).collect())
    };
    (0..).zip(&stage.outputs).map(decode_output).collect()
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
    fn take_from(slot: &mut VecDeque<Bytes>) -> Result<Self, CorruptCommit> {
        let mut bytes = take_front(slot, SLOT_PREFIX_LENGTH)?;
        Ok(Self {
            checksum: bytes.get_u32_le(),
            overflow_offset: bytes.get_u64_le(),
            header_length: bytes.get_u32_le(),
            data_length: bytes.get_u64_le(),
        })
    }

    /// Removes the record from the front of `chunks`.
    fn take_record(&self, chunks: &mut VecDeque<Bytes>) -> Result<SliceRecord, CorruptCommit> {
        let header = take_front(chunks, self.header_length.into())?;
        if compute_checksum(&header, self.data_length) != self.checksum {
            return Err(CorruptCommit("a slice header has a wrong checksum"));
        }
        let header = postcard::from_bytes(&header).map_err(|_| CorruptCommit("a slice header is invalid"))?;
        Ok(SliceRecord { header, data: split_front(chunks, self.data_length)?, ..SliceRecord::default() })
    }
}

fn split_front(chunks: &mut VecDeque<Bytes>, length: u64) -> Result<Vec<Bytes>, CorruptCommit> {
    let (mut front, mut remaining_length) = (Vec::new(), length as usize);
    while remaining_length > 0 {
        let chunk = chunks.front_mut().ok_or(CorruptCommit("a slot is truncated"))?;
        let part = chunk.split_to(remaining_length.min(chunk.len()));
        remaining_length -= part.len();
        front.push(part);
        if chunk.is_empty() {
            chunks.pop_front();
        }
    }
    Ok(front)
}

fn take_front(chunks: &mut VecDeque<Bytes>, length: u64) -> Result<Bytes, CorruptCommit> {
    let mut front = split_front(chunks, length)?;
    Ok(if front.len() == 1 { front.remove(0) } else { front.concat().into() })
}

#[cfg(test)]
mod tests {
    use coldq_protocol::schedule::StageKind;
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const COMMITTER: Committer = Committer { attempt_id: 7, worker_index: 3, generation: 1 };

    /// Encodes slices of the given lengths, and checks that each is read back. Returns the object's size and the number
    /// of slices that needed a second read.
    fn round_trip_slices(lengths: &[Vec<usize>]) -> (u64, usize) {
        let mut stage = ScheduledStage::new(StageKind::Program { graph_index: 0 }, 1, Vec::new());
        stage
            .outputs
            .extend(lengths.iter().map(|lengths| ScheduledOutput::new(lengths.len() as u32, DataSize::default())));
        let create_record = |(index, &length): (usize, &usize)| SliceRecord {
            header: SliceHeader { row_count: length as u64, ..SliceHeader::default() },
            data: vec![vec![index as u8 ^ length as u8; length].into()],
            ..SliceRecord::default()
        };
        let mut outputs: Vec<Vec<_>> =
            lengths.iter().map(|lengths| lengths.iter().enumerate().map(create_record).collect()).collect();
        for (records, output) in outputs.iter_mut().zip(&stage.outputs) {
            records.resize(count_records(output) as usize, SliceRecord::default());
        }
        let object = Bytes::from(encode_commit(&stage, COMMITTER, &outputs).concat());
        assert_eq!(Committer::decode(&object).unwrap(), COMMITTER);
        let (size, mut overflow_count) = (object.len() as u64, 0);
        let read_range = |range: &Range<u64>| vec![object.slice(range.start as usize..range.end as usize)];
        let summaries = decode_summaries(&stage, &object).unwrap();
        for (output_index, (lengths, summary)) in lengths.iter().zip(summaries).enumerate() {
            assert!(summary.slice_sizes.iter().map(|size| size.byte_count as usize).eq(lengths.iter().copied()));
            let slice_count = lengths.len() as u32;
            let suffixes = (2..=slice_count).map(|count| slice_count - count..slice_count);
            for slices in (0..slice_count).map(|index| index..index + 1).chain(suffixes) {
                let slots = Slots::locate(&stage, size, output_index as u32, slices.clone());
                let (mut records, overflow) = slots.decode_records(read_range(&slots.range)).unwrap();
                overflow_count += usize::from(slices.len() == 1 && records.is_empty());
                records.extend(overflow.decode_records(read_range(&overflow.range)).unwrap());
                assert_eq!(records.len(), slices.len());
                for (slice_index, actual) in records {
                    let expected = &outputs[output_index][slice_index as usize];
                    assert_eq!(actual.header.row_count, expected.header.row_count);
                    assert!(actual.data.concat() == expected.data.concat(), "slices={slices:?}");
                }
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
