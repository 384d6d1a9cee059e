//! Encodes one chunk of a flat, optional column, a page at a time.

use std::collections::HashMap;

use arrow::array::{Array, BooleanBufferBuilder};
use bytes::Bytes;
use coldq_pages::{ColumnChunk, PageEncoder, PageSummary, find_bounds};
use foldhash::fast::RandomState;
use itertools::Itertools;
use parquet::basic::Encoding;
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::Result;
use parquet::file::properties::{
    DEFAULT_DATA_PAGE_ROW_COUNT_LIMIT, DEFAULT_DICTIONARY_PAGE_SIZE_LIMIT, WriterProperties,
};
use parquet::schema::types::ColumnDescPtr;

use super::values::PhysicalValue;

pub(super) trait EncodeChunk: Send {
    fn write_values(&mut self, array: &dyn Array, encoder: &mut PageEncoder) -> Result<()>;
    /// Overestimates the open page and the dictionary.
    fn estimate_bytes(&self) -> usize;
    /// The chunk must have a row.
    fn finish_chunk(self: Box<Self>, encoder: &mut PageEncoder) -> Result<(Bytes, ColumnCloseResult)>;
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
    fn encode_indices(&mut self, values: &[T], encoder: &mut PageEncoder) -> Option<(T, T)> {
        let first = values.first().copied();
        let constant = first.filter(|first| values.iter().all(|value| value == first));
        let distinct_values = constant.as_ref().map_or(values, std::slice::from_ref);
        let indices = distinct_values.iter().map(|&value| self.intern_value(value)).collect_vec();
        encoder.append_indices(&indices, values.len(), self.indices.len());
        find_bounds(distinct_values)
    }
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
    chunk: ColumnChunk<T>,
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
            chunk: ColumnChunk::default(),
        })
    }

    fn finish_page(&mut self, encoder: &mut PageEncoder) -> Result<()> {
        let validity = self.validity.finish();
        let null_count = validity.len() - self.values.len();
        encoder.start_page(validity.len(), (null_count > 0).then(|| validity.iter()));
        let has_capacity =
            |dictionary: &&mut Dictionary<T>| dictionary.bytes.len() < DEFAULT_DICTIONARY_PAGE_SIZE_LIMIT;
        let bounds = if let Some(dictionary) = self.dictionary.as_mut().filter(has_capacity) {
            dictionary.encode_indices(&self.values, encoder)
        } else {
            match T::ENCODE_DELTAS.filter(|_| self.uses_deltas) {
                Some(encode_deltas) => encode_deltas(encoder, &self.values),
                None => {
                    encoder.append_plain_values(|bytes| self.values.iter().for_each(|value| value.encode_plain(bytes)))
                }
            }
            find_bounds(&self.values)
        };
        self.values.clear();
        self.chunk.append_page(encoder, PageSummary { null_count, bounds, string_byte_count: None })
    }
}

impl<T: PhysicalValue> EncodeChunk for ChunkEncoder<T> {
    fn write_values(&mut self, array: &dyn Array, encoder: &mut PageEncoder) -> Result<()> {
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
                self.finish_page(encoder)?;
            }
            offset += row_count;
        }
        Ok(())
    }

    fn estimate_bytes(&self) -> usize {
        let dictionary_bytes = self.dictionary.as_ref().map_or(0, |dictionary| dictionary.bytes.len());
        self.chunk.get_compressed_bytes() + dictionary_bytes + self.values.len() * (size_of::<T>() + size_of::<u32>())
    }

    fn finish_chunk(mut self: Box<Self>, encoder: &mut PageEncoder) -> Result<(Bytes, ColumnCloseResult)> {
        if !self.validity.is_empty() {
            self.finish_page(encoder)?;
        }
        let compress_dictionary = |Dictionary { indices, bytes }| encoder.compress_dictionary(&bytes, indices.len());
        let encode_bound = |bound: T| {
            let mut bytes = Vec::new();
            bound.encode_plain(&mut bytes);
            bytes.split_off(T::LENGTH_BYTES)
        };
        self.chunk.finish_chunk(self.descriptor, self.dictionary.map(compress_dictionary).transpose()?, encode_bound)
    }
}
