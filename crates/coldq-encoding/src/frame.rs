//! Frames: the unit in which a slice is verified and decoded.
//!
//! A frame is a header of four little-endian fields (CRC-32 of the rest of the frame: 4 bytes, payload length: 4,
//! row count: 4, format version: 1), followed by its columns. Frames are independent, so slices concatenate.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Field, SchemaBuilder, SchemaRef, UInt32Type};
use arrow::error::ArrowError;
use bytes::{Buf, Bytes, BytesMut};

use crate::column::{decode_column, encode_column};
use crate::error::{ExchangeError, Result};
use crate::wire::WireReader;

const FORMAT_VERSION: u8 = 4;
const CHECKSUM_LENGTH: usize = 4;
const HEADER_LENGTH: usize = 13;
/// Only a frame with a single row is larger.
const MAX_PAYLOAD_LENGTH: usize = 4 << 20;

/// Appends `batch` as one frame, or as several if its encoding exceeds `MAX_PAYLOAD_LENGTH`.
pub fn encode_frames(batch: &RecordBatch, output: &mut Vec<u8>) -> Result<()> {
    let (start, row_count) = (output.len(), batch.num_rows());
    output.resize(start + HEADER_LENGTH, 0);
    batch.columns().iter().try_for_each(|column| encode_column(column, output))?;
    let payload_length = output.len() - start - HEADER_LENGTH;
    if payload_length > MAX_PAYLOAD_LENGTH && row_count > 1 {
        output.truncate(start);
        let part_row_count = row_count.div_ceil(2 * payload_length.div_ceil(MAX_PAYLOAD_LENGTH));
        return (0..row_count).step_by(part_row_count).try_for_each(|offset| {
            encode_frames(&batch.slice(offset, part_row_count.min(row_count - offset)), output)
        });
    }
    let payload_length = u32::try_from(payload_length)
        .map_err(|_| ArrowError::InvalidArgumentError(format!("a row of {payload_length} bytes exceeds 4 GiB")))?;
    let frame = &mut output[start..];
    frame[4..8].copy_from_slice(&payload_length.to_le_bytes());
    frame[8..12].copy_from_slice(&(row_count as u32).to_le_bytes());
    frame[12] = FORMAT_VERSION;
    let checksum = crc32fast::hash(&frame[CHECKSUM_LENGTH..]);
    frame[..CHECKSUM_LENGTH].copy_from_slice(&checksum.to_le_bytes());
    Ok(())
}

/// Returns the schema of shared frames, whose rows ascend by their last column.
pub(crate) fn append_slice_field(schema: &SchemaRef) -> SchemaRef {
    let mut builder = SchemaBuilder::from(schema.as_ref());
    builder.push(Field::new("slice_index", DataType::UInt32, false));
    Arc::new(builder.finish())
}

/// Decodes a slice from chunks that may be cut anywhere. A batch is returned only after its checksum matched.
#[derive(Debug)]
pub struct SliceDecoder {
    schema: SchemaRef,
    /// Set for shared frames: the slices whose rows are kept.
    slices: Option<Range<u32>>,
    unread_bytes: Bytes,
    decoded_row_count: u64,
}

impl SliceDecoder {
    pub fn new(schema: SchemaRef) -> Self {
        Self { schema, slices: None, unread_bytes: Bytes::new(), decoded_row_count: 0 }
    }

    /// Decodes the rows of `slices` from frames that all slices of an output share.
    pub fn new_shared(schema: SchemaRef, slices: Range<u32>) -> Self {
        Self { slices: Some(slices), ..Self::new(schema) }
    }

    pub fn push_chunk(&mut self, chunk: Bytes) {
        if self.unread_bytes.is_empty() {
            self.unread_bytes = chunk;
        } else {
            let mut joined = BytesMut::from(std::mem::take(&mut self.unread_bytes));
            joined.extend_from_slice(&chunk);
            self.unread_bytes = joined.freeze();
        }
    }

    /// Returns `None` if the chunks pushed so far hold no further complete frame.
    pub fn decode_next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let Some(mut header) = self.unread_bytes.get(..HEADER_LENGTH) else {
            return Ok(None);
        };
        let (expected_checksum, payload_length) = (header.get_u32_le(), header.get_u32_le() as usize);
        let (row_count, version) = (header.get_u32_le() as usize, header.get_u8());
        let Some(frame) = self.unread_bytes.get(..HEADER_LENGTH + payload_length) else {
            return Ok(None);
        };
        let checksum = crc32fast::hash(&frame[CHECKSUM_LENGTH..]);
        if checksum != expected_checksum {
            let message = format!("a frame has checksum={checksum:08x}, expected {expected_checksum:08x}");
            return Err(ExchangeError::Corrupt(message));
        }
        if version != FORMAT_VERSION {
            let actual_version = version.to_string();
            return Err(ExchangeError::UnknownVersion { actual_version, expected_version: FORMAT_VERSION });
        }
        let mut reader = WireReader { remaining: &frame[HEADER_LENGTH..] };
        let columns = self.schema.fields().iter().map(|field| decode_column(&mut reader, field.data_type(), row_count));
        let columns = columns.collect::<Result<_>>()?;
        let mut rows = 0..row_count;
        if let Some(slices) = &self.slices {
            let slice_indices = decode_column(&mut reader, &DataType::UInt32, row_count)?;
            let slice_indices = slice_indices.as_primitive::<UInt32Type>().values();
            let find_start = |slice_index| slice_indices.partition_point(|&index| index < slice_index);
            rows = find_start(slices.start)..find_start(slices.end);
        }
        if !reader.remaining.is_empty() {
            let message = format!("a frame has {} bytes after its last column", reader.remaining.len());
            return Err(ExchangeError::Corrupt(message));
        }
        self.unread_bytes.advance(HEADER_LENGTH + payload_length);
        self.decoded_row_count += rows.len() as u64;
        let options = RecordBatchOptions::new().with_row_count(Some(row_count));
        let batch = RecordBatch::try_new_with_options(self.schema.clone(), columns, &options)?;
        Ok(Some(if rows.len() == row_count { batch } else { batch.slice(rows.start, rows.len()) }))
    }

    pub fn get_decoded_row_count(&self) -> u64 {
        self.decoded_row_count
    }

    /// Verifies that the input ended on a frame boundary. Call it after `decode_next_batch` returned `None`.
    pub fn finish(&self) -> Result<()> {
        match self.unread_bytes.len() {
            0 => Ok(()),
            length => Err(ExchangeError::Corrupt(format!("a slice ends with an incomplete frame of {length} bytes"))),
        }
    }
}

/// Decodes a complete slice.
pub fn decode_slice(schema: SchemaRef, bytes: Bytes) -> Result<Vec<RecordBatch>> {
    let mut decoder = SliceDecoder::new(schema);
    decoder.push_chunk(bytes);
    let batches = std::iter::from_fn(|| decoder.decode_next_batch().transpose()).collect::<Result<_>>()?;
    decoder.finish()?;
    Ok(batches)
}
