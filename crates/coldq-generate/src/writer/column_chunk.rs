//! The pages, statistics and page index of one column in one row group.

use bytes::Bytes;
use parquet::basic::{BoundaryOrder, Compression, Encoding, PageType, Type, ZstdLevel};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::file::metadata::{ColumnChunkMetaData, ColumnIndexBuilder, OffsetIndexBuilder, PageEncodingStats};
use parquet::file::statistics::Statistics;
use parquet::file::writer::{SerializedPageWriter, TrackedWrite};
use parquet::schema::types::ColumnDescPtr;
use zstd::bulk::Compressor;

use super::value_encoding::{compute_bit_width, encode_deltas, encode_run, encode_runs, find_bounds};
use super::{Column, ColumnValues, NULL_CODE};

#[derive(Clone, Copy)]
struct DictionaryEntry {
    index: u32,
    /// 0 for an integer.
    string_length: u32,
}

impl DictionaryEntry {
    const UNASSIGNED: Self = Self { index: u32::MAX, string_length: 0 };
}

/// The buffers that all columns of a file share.
pub struct PageEncoder {
    compressor: Compressor<'static>,
    integers: Vec<i64>,
    codes: Vec<u32>,
    page: Vec<u8>,
}

impl PageEncoder {
    pub fn new() -> std::io::Result<Self> {
        let compressor = Compressor::new(ZstdLevel::default().compression_level())?;
        Ok(Self { compressor, integers: Vec::new(), codes: Vec::new(), page: Vec::new() })
    }

    /// Starts a page with the definition levels, preceded by their size.
    fn start_page(page: &mut Vec<u8>, row_count: usize, codes_with_nulls: Option<&[u32]>) {
        page.clear();
        page.extend(0u32.to_le_bytes());
        match codes_with_nulls {
            Some(codes) => encode_runs(&Vec::from_iter(codes.iter().map(|&code| (code != NULL_CODE).into())), 1, page),
            None => encode_run(1, row_count, 1, page),
        }
        let levels_size = page.len() as u32 - 4;
        page[..4].copy_from_slice(&levels_size.to_le_bytes());
    }

    fn compress_page(&mut self, create_page: impl FnOnce(Bytes) -> Page) -> std::io::Result<CompressedPage> {
        Ok(CompressedPage::new(create_page(self.compressor.compress(&self.page)?.into()), self.page.len()))
    }
}

struct DataPage {
    page: CompressedPage,
    null_count: usize,
    /// The least and the greatest value or code. `None` if all rows are NULL.
    bounds: Option<(i64, i64)>,
    string_byte_count: i64,
}

pub struct ColumnChunk<'a, Row> {
    column: &'a Column<'a, Row>,
    pages: Vec<DataPage>,
    /// The codes of the dictionary page, in order of first appearance.
    dictionary_codes: Vec<u32>,
    entry_by_code: Vec<DictionaryEntry>,
}

impl<'a, Row> ColumnChunk<'a, Row> {
    pub fn new(column: &'a Column<'a, Row>) -> Self {
        Self { column, pages: Vec::new(), dictionary_codes: Vec::new(), entry_by_code: Vec::new() }
    }

    pub fn append_page(&mut self, rows: &[Row], encoder: &mut PageEncoder) -> std::io::Result<()> {
        let PageEncoder { integers, codes, page, .. } = encoder;
        let (mut null_count, mut string_byte_count) = (0, 0);
        let bounds = match &self.column.values {
            ColumnValues::Deltas(read_integers) => {
                integers.clear();
                read_integers(rows, integers);
                PageEncoder::start_page(page, rows.len(), None);
                encode_deltas(integers, page);
                Some(find_bounds(integers))
            }
            ColumnValues::Dictionary { read_codes, .. } => {
                codes.clear();
                read_codes(rows, codes);
                let mut bounds = find_bounds(codes);
                let has_nulls = bounds.1 == NULL_CODE;
                PageEncoder::start_page(page, rows.len(), has_nulls.then_some(codes));
                if has_nulls {
                    codes.retain(|&code| code != NULL_CODE);
                    null_count = rows.len() - codes.len();
                    bounds.1 = codes.iter().copied().max().unwrap_or_default();
                }
                string_byte_count = self.encode_codes(codes, bounds, page);
                (!codes.is_empty()).then_some((bounds.0.into(), bounds.1.into()))
            }
        };
        let page = encoder.compress_page(|buf| Page::DataPage {
            buf,
            num_values: rows.len() as u32,
            encoding: self.get_data_encoding(),
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        })?;
        self.pages.push(DataPage { page, null_count, bounds, string_byte_count });
        Ok(())
    }

    /// Appends the dictionary indexes of `codes` to `page`, and returns the total length of their strings.
    fn encode_codes(&mut self, codes: &mut [u32], (min_code, max_code): (u32, u32), page: &mut Vec<u8>) -> i64 {
        let row_count = codes.len();
        let is_constant = min_code == max_code;
        let codes = if is_constant { &mut codes[..1] } else { codes };
        let strings = self.get_strings().unwrap_or_default();
        self.entry_by_code.resize(self.entry_by_code.len().max(max_code as usize + 1), DictionaryEntry::UNASSIGNED);
        let (entry_by_code, mut string_byte_count) = (&mut self.entry_by_code[..], 0);
        for code in &mut *codes {
            let entry = &mut entry_by_code[*code as usize];
            if entry.index == DictionaryEntry::UNASSIGNED.index {
                std::hint::cold_path();
                let string_length = strings.get(*code as usize).map_or(0, |string| string.len() as u32);
                *entry = DictionaryEntry { index: self.dictionary_codes.len() as u32, string_length };
                self.dictionary_codes.push(*code);
            }
            string_byte_count += i64::from(entry.string_length);
            *code = entry.index;
        }
        let bit_width = compute_bit_width(self.dictionary_codes.len().saturating_sub(1) as u64);
        page.push(bit_width as u8);
        if is_constant {
            encode_run(codes[0], row_count, bit_width, page);
            return string_byte_count * row_count as i64;
        }
        encode_runs(codes, bit_width, page);
        string_byte_count
    }

    fn get_data_encoding(&self) -> Encoding {
        match self.column.values {
            ColumnValues::Deltas(_) => Encoding::DELTA_BINARY_PACKED,
            ColumnValues::Dictionary { .. } => Encoding::RLE_DICTIONARY,
        }
    }

    fn get_strings(&self) -> Option<&'a [&'a str]> {
        match self.column.values {
            ColumnValues::Deltas(_) => None,
            ColumnValues::Dictionary { strings, .. } => strings,
        }
    }

    /// Returns a value or code as it appears in statistics.
    fn encode_value(&self, value: i64) -> Vec<u8> {
        match (&self.column.values, self.get_strings()) {
            (_, Some(strings)) => strings[value as usize].into(),
            (ColumnValues::Deltas(_), None) => value.to_le_bytes().into(),
            (ColumnValues::Dictionary { .. }, None) => (value as i32).to_le_bytes().into(),
        }
    }

    fn encode_dictionary_page(&self, encoder: &mut PageEncoder) -> std::io::Result<CompressedPage> {
        encoder.page.clear();
        for &code in &self.dictionary_codes {
            let value = self.encode_value(code.into());
            if self.get_strings().is_some() {
                encoder.page.extend((value.len() as u32).to_le_bytes());
            }
            encoder.page.extend(value);
        }
        let num_values = self.dictionary_codes.len() as u32;
        encoder.compress_page(|buf| Page::DictionaryPage {
            buf,
            num_values,
            encoding: Encoding::PLAIN,
            is_sorted: false,
        })
    }

    fn compute_statistics(&self, physical_type: Type) -> Statistics {
        let page_bounds = || self.pages.iter().filter_map(|page| page.bounds);
        let (min, max) = (page_bounds().map(|(min, _)| min).min(), page_bounds().map(|(_, max)| max).max());
        let null_count = Some(self.pages.iter().map(|page| page.null_count as u64).sum());
        match physical_type {
            Type::INT64 => Statistics::int64(min, max, None, null_count, false),
            Type::INT32 => {
                Statistics::int32(min.map(|min| min as i32), max.map(|max| max as i32), None, null_count, false)
            }
            _ => {
                let [min, max] = [min, max].map(|code| Some(self.encode_value(code?).into()));
                Statistics::byte_array(min, max, None, null_count, false)
            }
        }
    }

    fn build_column_index(&self, physical_type: Type) -> ColumnIndexBuilder {
        let mut builder = ColumnIndexBuilder::new(physical_type);
        for page in &self.pages {
            let (min, max) = page.bounds.map(|(min, max)| (self.encode_value(min), self.encode_value(max))).unzip();
            builder.append(
                min.is_none(),
                min.unwrap_or_default(),
                max.unwrap_or_default(),
                page.null_count as i64,
                None,
            );
        }
        let page_bounds = self.pages.iter().filter_map(|page| page.bounds);
        if page_bounds.is_sorted_by(|left, right| left.0 <= right.0 && left.1 <= right.1) {
            builder.set_boundary_order(BoundaryOrder::ASCENDING);
        }
        builder
    }

    /// Returns the bytes of the chunk, and its metadata with offsets from their start.
    pub fn close_chunk(
        mut self,
        descriptor: ColumnDescPtr,
        encoder: &mut PageEncoder,
    ) -> parquet::errors::Result<(Bytes, ColumnCloseResult)> {
        let (data_encoding, has_strings) = (self.get_data_encoding(), self.get_strings().is_some());
        let column_index = self.build_column_index(descriptor.physical_type()).build()?;
        let mut metadata = ColumnChunkMetaData::builder(descriptor.clone())
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_statistics(self.compute_statistics(descriptor.physical_type()))
            .set_unencoded_byte_array_data_bytes(
                has_strings.then(|| self.pages.iter().map(|page| page.string_byte_count).sum()),
            );
        let pages = std::mem::take(&mut self.pages);
        let capacity = pages.iter().map(|page| page.page.compressed_size() + 64).sum();
        let mut sink = TrackedWrite::new(Vec::with_capacity(capacity));
        let mut page_writer = SerializedPageWriter::new(&mut sink);
        let mut page_counts = vec![(PageType::DATA_PAGE, data_encoding, pages.len())];
        let (mut uncompressed_size, mut row_count) = (0, 0);
        if data_encoding == Encoding::RLE_DICTIONARY {
            let written_page = page_writer.write_page(self.encode_dictionary_page(encoder)?)?;
            uncompressed_size += written_page.uncompressed_size;
            page_counts.insert(0, (PageType::DICTIONARY_PAGE, Encoding::PLAIN, 1));
            metadata =
                metadata.set_dictionary_page_offset(Some(0)).set_data_page_offset(written_page.compressed_size as i64);
        }
        let mut offset_index = OffsetIndexBuilder::new();
        for DataPage { page, string_byte_count, .. } in pages {
            let written_page = page_writer.write_page(page)?;
            uncompressed_size += written_page.uncompressed_size;
            row_count += u64::from(written_page.num_values);
            offset_index.append_row_count(written_page.num_values.into());
            offset_index.append_offset_and_size(written_page.offset as i64, written_page.compressed_size as i32);
            offset_index.append_unencoded_byte_array_data_bytes(has_strings.then_some(string_byte_count));
        }
        let bytes = Bytes::from(sink.into_inner()?);
        let encodings = page_counts.iter().map(|&(_, encoding, _)| encoding).chain([Encoding::RLE]).collect();
        let create_stats =
            |(page_type, encoding, count)| PageEncodingStats { page_type, encoding, count: count as i32 };
        let metadata = metadata
            .set_encodings(encodings)
            .set_page_encoding_stats(page_counts.into_iter().map(create_stats).collect())
            .set_num_values(row_count as i64)
            .set_total_compressed_size(bytes.len() as i64)
            .set_total_uncompressed_size(uncompressed_size as i64);
        let result = ColumnCloseResult {
            bytes_written: bytes.len() as u64,
            rows_written: row_count,
            metadata: metadata.build()?,
            bloom_filter: None,
            column_index: Some(column_index),
            offset_index: Some(offset_index.build()),
        };
        Ok((bytes, result))
    }
}
