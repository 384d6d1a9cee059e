//! Reads a Parquet footer, validates it, and keeps what planning and scanning need.

use std::ops::Range;

use bytes::Bytes;
use parquet::basic::{ColumnOrder, CompressionCodec, Encoding, SortOrder, Type as PhysicalType};
use parquet::errors::ParquetError;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{ColumnChunkMetaData, FooterTail, ParquetMetaData, RowGroupMetaData};
use serde::{Deserialize, Serialize};

use crate::footers::footer_repair::decode_footer;
use crate::footers::writer_defects::{has_invalid_bounds, include_dictionary_headers};
use crate::{CatalogError, FileColumn, FileLayout, ObjectReader, RangePolicy, RawBounds, Result, merge_ranges};

const MAGIC_BYTE_COUNT: u64 = 4;
const FOOTER_PREFETCH_BYTES: u64 = 64 << 10;
/// A longer bound is dropped: it would enlarge the manifest and hardly ever prune.
const MAX_BOUND_BYTES: usize = 256;

const CODECS: [CompressionCodec; 7] = [
    CompressionCodec::UNCOMPRESSED,
    CompressionCodec::SNAPPY,
    CompressionCodec::GZIP,
    CompressionCodec::BROTLI,
    CompressionCodec::LZ4,
    CompressionCodec::ZSTD,
    CompressionCodec::LZ4_RAW,
];

/// Everything that a worker needs to read one column chunk without the footer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ChunkLocation {
    pub offset: u64,
    pub length: u64,
    codec_index: u8,
    /// The offset and length of the chunk's page locations.
    pub offset_index: Option<(u64, u32)>,
    /// The offset and length of the chunk's page bounds, if their order is known.
    pub column_index: Option<(u64, u32)>,
}

impl ChunkLocation {
    pub fn get_byte_range(&self) -> Range<u64> {
        self.offset..self.offset + self.length
    }

    pub fn get_codec(&self) -> CompressionCodec {
        CODECS[usize::from(self.codec_index)]
    }
}

/// One top-level column in one row group. Bounds are in Parquet's plain encoding.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ColumnEntry {
    /// One for each leaf.
    pub chunks: Vec<ChunkLocation>,
    pub minimum: Option<Vec<u8>>,
    pub maximum: Option<Vec<u8>>,
    pub null_count: Option<u64>,
    pub nan_count: Option<u64>,
    pub distinct_count_hint: Option<u64>,
}

impl ColumnEntry {
    pub fn get_bounds(&self) -> RawBounds<'_> {
        RawBounds { minimum: self.minimum.as_deref(), maximum: self.maximum.as_deref(), nan_count: self.nan_count }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RowGroupEntry {
    pub row_count: u64,
    /// In the order of the layout's columns.
    pub columns: Vec<ColumnEntry>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FileIndex {
    /// See [`FileLayout::encode`].
    pub layout: Bytes,
    /// Includes the length field and the magic bytes.
    pub footer_length: u64,
    /// The ascending prefix of the first row group's declared order.
    pub declared_sort_columns: Vec<String>,
    /// Row groups without rows are omitted.
    pub row_groups: Vec<RowGroupEntry>,
}

impl FileIndex {
    pub fn get_row_count(&self) -> u64 {
        self.row_groups.iter().map(|row_group| row_group.row_count).sum()
    }
}

/// Takes one request if `footer_length` is known or the footer is small, and two otherwise.
pub async fn read_footer(reader: ObjectReader<'_>, footer_length: Option<u64>) -> Result<(FileIndex, ParquetMetaData)> {
    let ObjectReader { location, size, .. } = reader;
    let create_error = |cause: ParquetError| CatalogError::corrupt_file(location, cause);
    if size < MAGIC_BYTE_COUNT + FOOTER_SIZE as u64 {
        return Err(CatalogError::corrupt_file(location, format!("it has only {size} bytes")));
    }
    let fetch_suffix = async |length: u64| {
        let range = size.saturating_sub(length)..size;
        let fetched = reader.fetch_ranges(merge_ranges(vec![range.clone()], RangePolicy::METADATA));
        Ok::<_, CatalogError>(fetched.await?.get_bytes(range).expect("the range was fetched"))
    };
    let mut suffix = fetch_suffix(footer_length.unwrap_or(FOOTER_PREFETCH_BYTES)).await?;
    let tail = FooterTail::try_from(&suffix[suffix.len() - FOOTER_SIZE..]).map_err(create_error)?;
    if tail.is_encrypted_footer() {
        return Err(CatalogError::corrupt_file(location, "its footer is encrypted"));
    }
    let footer_length = tail.metadata_length() + FOOTER_SIZE;
    if footer_length as u64 > size - MAGIC_BYTE_COUNT {
        return Err(CatalogError::corrupt_file(location, format!("footer_length={footer_length} exceeds size={size}")));
    }
    if footer_length > suffix.len() {
        suffix = fetch_suffix(footer_length as u64).await?;
    }
    let footer = &suffix[suffix.len() - footer_length..suffix.len() - FOOTER_SIZE];
    let metadata = decode_footer(footer).map_err(create_error)?;
    Ok((index_metadata(&metadata, footer_length as u64, size - footer_length as u64).map_err(create_error)?, metadata))
}

fn index_metadata(metadata: &ParquetMetaData, footer_length: u64, data_end: u64) -> Result<FileIndex, ParquetError> {
    let layout = FileLayout::new(metadata.file_metadata().schema_descr_ptr())?;
    let mut row_groups = Vec::new();
    for row_group in metadata.row_groups().iter().filter(|row_group| row_group.num_rows() != 0) {
        let index_column = |column| index_column(metadata, row_group, column, data_end);
        let columns = layout.columns.iter().map(index_column).collect::<Result<_, _>>()?;
        row_groups.push(RowGroupEntry { row_count: row_group.num_rows().try_into()?, columns });
    }
    include_dictionary_headers(metadata.file_metadata().created_by().unwrap_or_default(), &mut row_groups, data_end);
    let sorting_columns = metadata.row_groups().first().and_then(RowGroupMetaData::sorting_columns);
    let declared_sort_columns = (sorting_columns.into_iter().flatten())
        .take_while(|sorting| !sorting.descending)
        .map_while(|sorting| {
            layout.columns.iter().find(|column| column.leaf_indices.start as i32 == sorting.column_idx)
        })
        .map(|column| column.name.clone())
        .collect();
    Ok(FileIndex { layout: layout.encode()?, footer_length, declared_sort_columns, row_groups })
}

fn index_column(
    metadata: &ParquetMetaData,
    row_group: &RowGroupMetaData,
    column: &FileColumn,
    data_end: u64,
) -> Result<ColumnEntry, ParquetError> {
    let leaves = &row_group.columns()[column.leaf_indices.clone()];
    let chunks = leaves.iter().map(|chunk| locate_chunk(chunk, data_end)).collect::<Result<_, _>>()?;
    let mut entry = ColumnEntry { chunks, ..Default::default() };
    let Some(leaf) = &column.flat_leaf else {
        entry.chunks.iter_mut().for_each(|chunk| chunk.column_index = None);
        return Ok(entry);
    };
    let (chunk, row_count) = (&leaves[0], row_group.num_rows());
    if chunk.num_values() != row_count {
        let message = format!("column `{}` has {} values in {row_count} rows", column.name, chunk.num_values());
        return Err(ParquetError::General(message));
    }
    // For the deprecated bounds, a writer compared bytes and unsigned integers as signed values.
    let is_integer_or_float = !matches!(
        leaf.physical_type(),
        PhysicalType::BYTE_ARRAY | PhysicalType::FIXED_LEN_BYTE_ARRAY | PhysicalType::INT96
    );
    let is_signed = is_integer_or_float && leaf.sort_order() != SortOrder::UNSIGNED;
    let writer = metadata.file_metadata().created_by().unwrap_or_default();
    let is_order_known = !has_invalid_bounds(writer, chunk, &column.stored_type)
        && metadata.file_metadata().column_order(column.leaf_indices.start) != ColumnOrder::UNKNOWN;
    if !is_order_known {
        entry.chunks[0].column_index = None;
    }
    if let Some(statistics) = chunk.statistics() {
        if is_order_known && (is_signed || !statistics.is_min_max_deprecated()) {
            let copy_bound = |bound: &[u8]| (bound.len() <= MAX_BOUND_BYTES).then(|| bound.to_vec());
            entry.minimum = statistics.min_bytes_opt().and_then(copy_bound);
            entry.maximum = statistics.max_bytes_opt().and_then(copy_bound);
        }
        entry.null_count = statistics.null_count_opt().filter(|&count| count <= row_count as u64);
        entry.nan_count = statistics.nan_count_opt();
        entry.distinct_count_hint = statistics.distinct_count_opt().filter(|&count| count > 0);
    }
    if leaf.max_def_level() == 0 {
        entry.null_count = Some(0);
    }
    entry.distinct_count_hint = entry.distinct_count_hint.or_else(|| estimate_dictionary_length(chunk));
    Ok(entry)
}

pub fn is_dictionary_encoding(encoding: Encoding) -> bool {
    matches!(encoding, Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY)
}

/// Estimates the entries of a chunk's dictionary page from its compressed size. Returns `None` if the dictionary has
/// overflowed, so that later pages hold their values.
fn estimate_dictionary_length(chunk: &ColumnChunkMetaData) -> Option<u64> {
    const PAGE_HEADER_BYTES: u64 = 14;
    let dictionary_offset = chunk.dictionary_page_offset().filter(|&offset| offset > 0)?;
    if chunk.page_encoding_stats_mask().is_some_and(|encodings| !encodings.encodings().all(is_dictionary_encoding)) {
        return None;
    }
    let page_bytes = u64::try_from(chunk.data_page_offset().checked_sub(dictionary_offset)?).ok()?;
    let entry_bytes = if chunk.column_type() == PhysicalType::INT32 { 4 } else { 8 };
    let compression_ratio = if chunk.compression_codec() == CompressionCodec::UNCOMPRESSED { 1 } else { 2 };
    Some((page_bytes.saturating_sub(PAGE_HEADER_BYTES) / (entry_bytes / compression_ratio)).max(1))
}

fn locate_chunk(chunk: &ColumnChunkMetaData, data_end: u64) -> Result<ChunkLocation, ParquetError> {
    let create_error = |cause: String| ParquetError::General(format!("column {} {cause}", chunk.column_path()));
    if let Some(path) = chunk.file_path().filter(|path| !path.is_empty()) {
        return Err(create_error(format!("is stored in another file, `{path}`")));
    }
    let codec = chunk.compression_codec();
    let codec_index = CODECS.iter().position(|supported| *supported == codec);
    let codec_index = codec_index.ok_or_else(|| create_error(format!("uses the unsupported codec {codec:?}")))? as u8;
    // Some writers store 0 for an absent dictionary page.
    let offset = (chunk.dictionary_page_offset().filter(|&offset| offset > 0))
        .map_or(chunk.data_page_offset(), |offset| offset.min(chunk.data_page_offset()));
    let check_range = |offset: i64, length: i64| {
        let (offset, length) = (u64::try_from(offset).ok()?, u64::try_from(length).ok()?);
        (offset >= MAGIC_BYTE_COUNT && length > 0 && offset + length <= data_end).then_some((offset, length))
    };
    let (offset, length) = check_range(offset, chunk.compressed_size()).ok_or_else(|| {
        create_error(format!(
            "has {} bytes at offset {offset}, but the data ends at {data_end}",
            chunk.compressed_size()
        ))
    })?;
    let locate_index = |offset: Option<i64>, length: Option<i32>| {
        check_range(offset?, length?.into()).map(|(offset, length)| (offset, length as u32))
    };
    Ok(ChunkLocation {
        offset,
        length,
        codec_index,
        offset_index: locate_index(chunk.offset_index_offset(), chunk.offset_index_length()),
        column_index: locate_index(chunk.column_index_offset(), chunk.column_index_length()),
    })
}
