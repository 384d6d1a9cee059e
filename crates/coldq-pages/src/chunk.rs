//! The pages, statistics and page index of one column in one row group.

use bytes::Bytes;
use itertools::Itertools;
use parquet::basic::{BoundaryOrder, Compression, Encoding, Type, ZstdLevel};
use parquet::column::page::{CompressedPage, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::Result;
use parquet::file::metadata::{ColumnChunkMetaData, ColumnIndexBuilder, OffsetIndexBuilder, PageEncodingStats};
use parquet::file::statistics::{Statistics, ValueStatistics};
use parquet::file::writer::{SerializedPageWriter, TrackedWrite};
use parquet::schema::types::ColumnDescPtr;

use crate::{PageEncoder, PageSummary, find_bounds};

const MAX_PAGE_HEADER_BYTES: usize = 64;

/// `Value` compares like the column's values, whose physical type is `INT32`, `INT64` or `BYTE_ARRAY`.
pub struct ColumnChunk<Value> {
    pages: Vec<CompressedPage>,
    summaries: Vec<PageSummary<Value>>,
    compressed_bytes: usize,
}

impl<Value> Default for ColumnChunk<Value> {
    fn default() -> Self {
        Self { pages: Vec::new(), summaries: Vec::new(), compressed_bytes: 0 }
    }
}

fn create_statistics(physical_type: Type, bounds: Option<[Vec<u8>; 2]>, null_count: u64) -> Statistics {
    fn decode_bounds<T>(bounds: Option<[Vec<u8>; 2]>, null_count: u64, decode: fn(Vec<u8>) -> T) -> ValueStatistics<T> {
        let (minimum, maximum) = bounds.map(|bounds| bounds.map(decode).into()).unzip();
        ValueStatistics::new(minimum, maximum, None, Some(null_count), false)
    }
    fn convert_to_array<const LENGTH: usize>(bytes: Vec<u8>) -> [u8; LENGTH] {
        bytes.try_into().expect("a bound has the size of its physical type")
    }
    match physical_type {
        Type::INT32 => Statistics::Int32(
            decode_bounds(bounds, null_count, |bytes| i32::from_le_bytes(convert_to_array(bytes)))
                .with_backwards_compatible_min_max(true),
        ),
        Type::INT64 => Statistics::Int64(
            decode_bounds(bounds, null_count, |bytes| i64::from_le_bytes(convert_to_array(bytes)))
                .with_backwards_compatible_min_max(true),
        ),
        _ => Statistics::ByteArray(decode_bounds(bounds, null_count, Into::into)),
    }
}

impl<Value: Ord + Copy> ColumnChunk<Value> {
    /// Ends the open page of `encoder`.
    pub fn append_page(&mut self, encoder: &mut PageEncoder, summary: PageSummary<Value>) -> Result<()> {
        let page = encoder.finish_data_page()?;
        self.compressed_bytes += page.compressed_size();
        self.pages.push(page);
        self.summaries.push(summary);
        Ok(())
    }

    /// Leaves out the headers.
    pub fn get_compressed_bytes(&self) -> usize {
        self.compressed_bytes
    }

    fn index_bounds(&self, physical_type: Type, encode_bound: impl Fn(Value) -> Vec<u8>) -> ColumnIndexBuilder {
        let mut index = ColumnIndexBuilder::new(physical_type);
        for PageSummary { null_count, bounds, .. } in &self.summaries {
            let [minimum, maximum] =
                bounds.map_or_else(Default::default, |bounds| <[Value; 2]>::from(bounds).map(&encode_bound));
            index.append(bounds.is_none(), minimum, maximum, *null_count as i64, None);
        }
        let bounds = self.summaries.iter().filter_map(|page| page.bounds);
        index.set_boundary_order(
            if bounds.clone().is_sorted_by(|left, right| left.0 <= right.0 && left.1 <= right.1) {
                BoundaryOrder::ASCENDING
            } else if bounds.is_sorted_by(|left, right| left.0 >= right.0 && left.1 >= right.1) {
                BoundaryOrder::DESCENDING
            } else {
                BoundaryOrder::UNORDERED
            },
        );
        index
    }

    /// Returns the bytes of the chunk, which must have a page, and its metadata with offsets from their start.
    /// `encode_bound` returns a value in the `PLAIN` encoding, without the length of a string.
    pub fn finish_chunk(
        self,
        descriptor: ColumnDescPtr,
        dictionary: Option<CompressedPage>,
        encode_bound: impl Fn(Value) -> Vec<u8>,
    ) -> Result<(Bytes, ColumnCloseResult)> {
        let column_index = self.index_bounds(descriptor.physical_type(), &encode_bound).build()?;
        let bounds = self.summaries.iter().filter_map(|page| page.bounds).flat_map(<[Value; 2]>::from).collect_vec();
        let bounds = find_bounds(&bounds).map(|bounds| <[Value; 2]>::from(bounds).map(encode_bound));
        let null_count = self.summaries.iter().map(|page| page.null_count as u64).sum();
        let statistics = create_statistics(descriptor.physical_type(), bounds, null_count);
        let all_pages = || dictionary.iter().chain(&self.pages);
        let page_counts = all_pages().map(|page| (page.page_type(), page.encoding())).dedup_with_count();
        let page_counts = page_counts
            .map(|(count, (page_type, encoding))| PageEncodingStats { page_type, encoding, count: count as i32 })
            .collect_vec();

        let capacity = all_pages().map(|page| page.compressed_size() + MAX_PAGE_HEADER_BYTES).sum();
        let mut output = TrackedWrite::new(Vec::with_capacity(capacity));
        let (mut writer, mut offset_index) = (SerializedPageWriter::new(&mut output), OffsetIndexBuilder::new());
        let dictionary = dictionary.map(|page| writer.write_page(page)).transpose()?;
        let (mut row_count, mut uncompressed_bytes) = (0, dictionary.as_ref().map_or(0, |page| page.uncompressed_size));
        for (page, summary) in std::iter::zip(self.pages, &self.summaries) {
            let written = writer.write_page(page)?;
            uncompressed_bytes += written.uncompressed_size;
            row_count += u64::from(written.num_values);
            offset_index.append_offset_and_size(written.offset as i64, written.compressed_size as i32);
            offset_index.append_row_count(written.num_values.into());
            offset_index.append_unencoded_byte_array_data_bytes(summary.string_byte_count);
        }
        let (bytes, offset_index) = (output.into_inner()?, offset_index.build());
        let metadata = ColumnChunkMetaData::builder(descriptor)
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_encodings(page_counts.iter().map(|pages| pages.encoding).chain([Encoding::RLE]).collect())
            .set_page_encoding_stats(page_counts)
            .set_total_compressed_size(bytes.len() as i64)
            .set_total_uncompressed_size(uncompressed_bytes as i64)
            .set_unencoded_byte_array_data_bytes(self.summaries.iter().map(|page| page.string_byte_count).sum())
            .set_num_values(row_count as i64)
            .set_dictionary_page_offset(dictionary.map(|_| 0))
            .set_data_page_offset(offset_index.page_locations[0].offset)
            .set_statistics(statistics)
            .build()?;
        let description = ColumnCloseResult {
            bytes_written: bytes.len() as u64,
            rows_written: row_count,
            metadata,
            bloom_filter: None,
            column_index: Some(column_index),
            offset_index: Some(offset_index),
        };
        Ok((bytes.into(), description))
    }
}
