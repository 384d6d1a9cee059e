//! The bytes of one page.

use bytes::Bytes;
use parquet::basic::{Encoding, ZstdLevel};
use parquet::column::page::{CompressedPage, Page};
use parquet::errors::Result;
use zstd::bulk::Compressor;

use crate::encodings::{compute_bit_width, encode_deltas, encode_run, encode_runs};

/// What the page index says about a data page.
pub struct PageSummary<Value> {
    pub null_count: usize,
    /// The least and the greatest value. `None` if all rows are NULL.
    pub bounds: Option<(Value, Value)>,
    /// The total length of the strings, if the writer counts it.
    pub string_byte_count: Option<i64>,
}

/// Holds the open page. All columns of a file share one.
pub struct PageEncoder {
    compressor: Compressor<'static>,
    bytes: Vec<u8>,
    row_count: usize,
    encoding: Encoding,
}

impl PageEncoder {
    pub fn new() -> Result<Self> {
        let compressor = Compressor::new(ZstdLevel::default().compression_level())?;
        Ok(Self { compressor, bytes: Vec::new(), row_count: 0, encoding: Encoding::PLAIN })
    }

    /// Writes the definition levels. `validity` may be `None` if no row is NULL. One `append_` call must follow, with the
    /// values that are not NULL.
    pub fn start_page(&mut self, row_count: usize, validity: Option<impl Iterator<Item = bool>>) {
        self.row_count = row_count;
        self.bytes.clear();
        self.bytes.extend(0u32.to_le_bytes());
        match validity {
            Some(validity) => encode_runs(&Vec::from_iter(validity.map(u32::from)), 1, &mut self.bytes),
            None => encode_run(1, row_count, 1, &mut self.bytes),
        }
        let level_byte_count = self.bytes.len() as u32 - 4;
        self.bytes[..4].copy_from_slice(&level_byte_count.to_le_bytes());
    }

    pub fn append_deltas(&mut self, values: &[i64]) {
        self.encoding = Encoding::DELTA_BINARY_PACKED;
        encode_deltas(values, &mut self.bytes);
    }

    /// `encode_values` appends them in the `PLAIN` encoding.
    pub fn append_plain_values(&mut self, encode_values: impl FnOnce(&mut Vec<u8>)) {
        self.encoding = Encoding::PLAIN;
        encode_values(&mut self.bytes);
    }

    /// `indices` has `value_count` indices into a dictionary, or one that all values share.
    pub fn append_indices(&mut self, indices: &[u32], value_count: usize, dictionary_length: usize) {
        self.encoding = Encoding::RLE_DICTIONARY;
        let bit_width = compute_bit_width(dictionary_length.saturating_sub(1) as u64);
        self.bytes.push(bit_width as u8);
        match indices {
            [index] => encode_run(*index, value_count, bit_width, &mut self.bytes),
            _ => encode_runs(indices, bit_width, &mut self.bytes),
        }
    }

    fn compress_bytes(compressor: &mut Compressor<'_>, bytes: &[u8]) -> Result<Bytes> {
        Ok(compressor.compress(bytes)?.into_boxed_slice().into())
    }

    pub(crate) fn finish_data_page(&mut self) -> Result<CompressedPage> {
        let page = Page::DataPage {
            buf: Self::compress_bytes(&mut self.compressor, &self.bytes)?,
            num_values: self.row_count as u32,
            encoding: self.encoding,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        Ok(CompressedPage::new(page, self.bytes.len()))
    }

    /// `bytes` has `value_count` values in the `PLAIN` encoding.
    pub fn compress_dictionary(&mut self, bytes: &[u8], value_count: usize) -> Result<CompressedPage> {
        let (buf, num_values) = (Self::compress_bytes(&mut self.compressor, bytes)?, value_count as u32);
        let page = Page::DictionaryPage { buf, num_values, encoding: Encoding::PLAIN, is_sorted: false };
        Ok(CompressedPage::new(page, bytes.len()))
    }
}
