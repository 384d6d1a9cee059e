//! Encodes one chunk of a flat, optional column, a page at a time. The library serializes the headers and the indexes.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, BooleanBufferBuilder};
use bytes::Bytes;
use foldhash::fast::RandomState;
use itertools::Itertools;
use parquet::basic::{BoundaryOrder, Compression, Encoding, PageType, ZstdLevel};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::Result;
use parquet::file::metadata::{ColumnChunkMetaData, ColumnIndexBuilder, OffsetIndexBuilder, PageEncodingStats};
use parquet::file::properties::{
    DEFAULT_DATA_PAGE_ROW_COUNT_LIMIT, DEFAULT_DICTIONARY_PAGE_SIZE_LIMIT, WriterProperties,
};
use parquet::file::writer::{SerializedPageWriter, TrackedWrite};
use parquet::schema::types::ColumnDescPtr;
use zstd::bulk::Compressor;

use super::encodings::{encode_hybrid, encode_run};
use super::values::PhysicalValue;

pub(super) trait EncodeChunk: Send {
    fn write_values(&mut self, array: &dyn Array, compressor: &mut Compressor<'_>) -> Result<()>;
    /// Overestimates the open page and the dictionary.
    fn estimate_bytes(&self) -> usize;
    /// The chunk must have a row.
    fn finish_chunk(self: Box<Self>, compressor: &mut Compressor<'_>) -> Result<(Bytes, ColumnCloseResult)>;
}

struct Dictionary<T> {
    indices: HashMap<T, u32, RandomState>,
    /// In the `PLAIN` encoding.
    bytes: Vec<u8>,
}

impl<T: PhysicalValue> Dictionary<T> {
    #[inline]
    fn intern_value(&mut self, value: T) -> u32 {
        match self.indices.get(&value) {
            Some(&index) => index,
            None => self.add_value(value),
        }
    }

    #[cold]
    fn add_value(&mut self, value: T) -> u32 {
        let index = self.indices.len() as u32;
        self.indices.insert(value, index);
        value.encode_plain(&mut self.bytes);
        index
    }

    /// Appends the indices of `values`, and returns the bounds of those.
    fn encode_indices(&mut self, values: &[T], output: &mut Vec<u8>) -> Option<(T, T)> {
        let first = values.first().copied();
        let constant = first.filter(|first| values.iter().all(|value| value == first));
        let distinct_values = constant.as_ref().map_or(values, std::slice::from_ref);
        let indices = distinct_values.iter().map(|&value| self.intern_value(value)).collect_vec();
        let bit_width = usize::BITS - (self.indices.len().max(2) - 1).leading_zeros();
        output.push(bit_width as u8);
        match constant {
            Some(_) => encode_run(indices[0], values.len(), bit_width, output),
            None => encode_hybrid(&indices, bit_width, output),
        }
        find_bounds(distinct_values)
    }
}

fn find_bounds<T: PhysicalValue>(values: &[T]) -> Option<(T, T)> {
    let first = *values.first()?;
    Some(values.iter().fold((first, first), |(minimum, maximum), &value| (minimum.min(value), maximum.max(value))))
}

struct DataPage<T> {
    page: CompressedPage,
    null_count: usize,
    /// `None` if all rows are NULL.
    bounds: Option<(T, T)>,
}

pub(super) struct ChunkEncoder<T> {
    descriptor: ColumnDescPtr,
    dictionary: Option<Dictionary<T>>,
    /// Applies without a dictionary, and once that is full.
    uses_deltas: bool,
    /// Those of the open page that are not NULL.
    values: Vec<T>,
    /// Has a bit for each row of the open page.
    validity: BooleanBufferBuilder,
    pages: Vec<DataPage<T>>,
    page_bytes: usize,
}

impl<T: PhysicalValue> ChunkEncoder<T> {
    pub fn create_boxed(descriptor: ColumnDescPtr, properties: &WriterProperties) -> Box<dyn EncodeChunk> {
        let create_dictionary = || Dictionary::<T> { indices: HashMap::default(), bytes: Vec::new() };
        Box::new(Self {
            dictionary: properties.dictionary_enabled(descriptor.path()).then(create_dictionary),
            uses_deltas: properties.encoding(descriptor.path()) == Some(Encoding::DELTA_BINARY_PACKED),
            descriptor,
            values: Vec::new(),
            validity: BooleanBufferBuilder::new(0),
            pages: Vec::new(),
            page_bytes: 0,
        })
    }

    /// Returns the definition levels of the open page, after their length.
    fn encode_levels(&self) -> Vec<u8> {
        let mut bytes = vec![0; 4];
        if self.values.len() == self.validity.len() {
            encode_run(1, self.values.len(), 1, &mut bytes);
        } else {
            encode_hybrid(&self.validity.finish_cloned().iter().map(u32::from).collect_vec(), 1, &mut bytes);
        }
        let level_bytes = bytes.len() as u32 - 4;
        bytes[..4].copy_from_slice(&level_bytes.to_le_bytes());
        bytes
    }

    fn finish_page(&mut self, compressor: &mut Compressor<'_>) -> Result<()> {
        let (mut bytes, row_count) = (self.encode_levels(), self.validity.len());
        let has_capacity =
            |dictionary: &&mut Dictionary<T>| dictionary.bytes.len() < DEFAULT_DICTIONARY_PAGE_SIZE_LIMIT;
        let (encoding, bounds) = if let Some(dictionary) = self.dictionary.as_mut().filter(has_capacity) {
            (Encoding::RLE_DICTIONARY, dictionary.encode_indices(&self.values, &mut bytes))
        } else if let Some(encode_deltas) = T::ENCODE_DELTAS.filter(|_| self.uses_deltas) {
            encode_deltas(&self.values, &mut bytes);
            (Encoding::DELTA_BINARY_PACKED, find_bounds(&self.values))
        } else {
            self.values.iter().for_each(|value| value.encode_plain(&mut bytes));
            (Encoding::PLAIN, find_bounds(&self.values))
        };
        let page = Page::DataPage {
            buf: compress_page(&bytes, compressor)?,
            num_values: row_count as u32,
            encoding,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        let page = CompressedPage::new(page, bytes.len());
        self.page_bytes += page.compressed_size();
        self.pages.push(DataPage { page, null_count: row_count - self.values.len(), bounds });
        self.values.clear();
        self.validity.truncate(0);
        Ok(())
    }

    fn index_bounds(&self) -> ColumnIndexBuilder {
        let mut index = ColumnIndexBuilder::new(self.descriptor.physical_type());
        let encode_bound = |bound: T| {
            let mut bytes = Vec::new();
            bound.encode_plain(&mut bytes);
            bytes.split_off(T::LENGTH_BYTES)
        };
        for DataPage { null_count, bounds, .. } in &self.pages {
            let [minimum, maximum] =
                bounds.map_or_else(Default::default, |bounds| <[T; 2]>::from(bounds).map(encode_bound));
            index.append(bounds.is_none(), minimum, maximum, *null_count as i64, None);
        }
        let bounds = self.pages.iter().filter_map(|page| page.bounds);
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
}

fn compress_page(bytes: &[u8], compressor: &mut Compressor<'_>) -> Result<Bytes> {
    Ok(compressor.compress(bytes)?.into_boxed_slice().into())
}

impl<T: PhysicalValue> EncodeChunk for ChunkEncoder<T> {
    fn write_values(&mut self, array: &dyn Array, compressor: &mut Compressor<'_>) -> Result<()> {
        let mut offset = 0;
        while offset < array.len() {
            let row_count = (array.len() - offset).min(DEFAULT_DATA_PAGE_ROW_COUNT_LIMIT - self.validity.len());
            let (rows, start) = (array.slice(offset, row_count), self.values.len());
            T::append_values(&rows, &mut self.values);
            if let Some(nulls) = rows.nulls().filter(|nulls| nulls.null_count() > 0) {
                let values = &mut self.values[start..];
                nulls.valid_indices().enumerate().for_each(|(index, row_index)| values[index] = values[row_index]);
                self.values.truncate(start + row_count - nulls.null_count());
                self.validity.append_buffer(nulls.inner());
            } else {
                self.validity.append_n(row_count, true);
            }
            if self.validity.len() == DEFAULT_DATA_PAGE_ROW_COUNT_LIMIT {
                self.finish_page(compressor)?;
            }
            offset += row_count;
        }
        Ok(())
    }

    fn estimate_bytes(&self) -> usize {
        let dictionary_bytes = self.dictionary.as_ref().map_or(0, |dictionary| dictionary.bytes.len());
        self.page_bytes + dictionary_bytes + self.values.len() * (size_of::<T>() + size_of::<u32>())
    }

    fn finish_chunk(mut self: Box<Self>, compressor: &mut Compressor<'_>) -> Result<(Bytes, ColumnCloseResult)> {
        if !self.validity.is_empty() {
            self.finish_page(compressor)?;
        }
        let column_index = self.index_bounds().build()?;
        let bounds = self.pages.iter().filter_map(|page| page.bounds).flat_map(<[T; 2]>::from).collect_vec();
        let statistics =
            T::describe_chunk(find_bounds(&bounds), self.pages.iter().map(|page| page.null_count as u64).sum());

        let mut pages = Vec::new();
        if let Some(Dictionary { indices, bytes }) = &self.dictionary {
            let (buf, num_values) = (compress_page(bytes, compressor)?, indices.len() as u32);
            let page = Page::DictionaryPage { buf, num_values, encoding: Encoding::PLAIN, is_sorted: false };
            pages.push(CompressedPage::new(page, bytes.len()));
        }
        pages.extend(self.pages.into_iter().map(|data| data.page));
        let page_counts = pages.iter().map(|page| (page.page_type(), page.encoding())).dedup_with_count();
        let page_counts = page_counts
            .map(|(count, (page_type, encoding))| PageEncodingStats { page_type, encoding, count: count as i32 })
            .collect_vec();

        let (mut output, mut offset_index) = (TrackedWrite::new(Vec::new()), OffsetIndexBuilder::new());
        let (mut writer, mut row_count, mut uncompressed_bytes) = (SerializedPageWriter::new(&mut output), 0, 0);
        for page in pages {
            let written = writer.write_page(page)?;
            uncompressed_bytes += written.uncompressed_size as i64;
            if written.page_type == PageType::DATA_PAGE {
                offset_index.append_offset_and_size(written.offset as i64, written.compressed_size as i32);
                offset_index.append_row_count(written.num_values.into());
                row_count += u64::from(written.num_values);
            }
        }
        let (bytes, offset_index) = (output.into_inner()?, offset_index.build());
        let metadata = ColumnChunkMetaData::builder(Arc::clone(&self.descriptor))
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_encodings(page_counts.iter().map(|pages| pages.encoding).chain([Encoding::RLE]).collect())
            .set_page_encoding_stats(page_counts)
            .set_total_compressed_size(bytes.len() as i64)
            .set_total_uncompressed_size(uncompressed_bytes)
            .set_num_values(row_count as i64)
            .set_dictionary_page_offset(self.dictionary.is_some().then_some(0))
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
