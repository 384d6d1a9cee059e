//! Turns one column of a row group's rows into pages.

use bytes::Bytes;
use coldq_pages::{ColumnChunk, PageEncoder, PageSummary, find_bounds};
use parquet::column::page::CompressedPage;
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::Result;
use parquet::schema::types::ColumnDescPtr;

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
pub struct PageBuffers {
    encoder: PageEncoder,
    integers: Vec<i64>,
    codes: Vec<u32>,
}

impl PageBuffers {
    pub fn new() -> Result<Self> {
        Ok(Self { encoder: PageEncoder::new()?, integers: Vec::new(), codes: Vec::new() })
    }
}

pub struct ColumnEncoder<'a, Row> {
    column: &'a Column<'a, Row>,
    /// Its bounds are values or codes.
    chunk: ColumnChunk<i64>,
    /// The codes of the dictionary page, in order of first appearance.
    dictionary_codes: Vec<u32>,
    entry_by_code: Vec<DictionaryEntry>,
}

impl<'a, Row> ColumnEncoder<'a, Row> {
    pub fn new(column: &'a Column<'a, Row>) -> Self {
        Self { column, chunk: ColumnChunk::default(), dictionary_codes: Vec::new(), entry_by_code: Vec::new() }
    }

    pub fn append_page(&mut self, rows: &[Row], buffers: &mut PageBuffers) -> Result<()> {
        let PageBuffers { encoder, integers, codes } = buffers;
        let summary = match &self.column.values {
            ColumnValues::Deltas(read_integers) => {
                integers.clear();
                read_integers(rows, integers);
                encoder.start_page(rows.len(), None::<std::iter::Empty<bool>>);
                encoder.append_deltas(integers);
                PageSummary { null_count: 0, bounds: find_bounds(integers), string_byte_count: None }
            }
            ColumnValues::Dictionary { read_codes, strings } => {
                codes.clear();
                read_codes(rows, codes);
                let mut bounds = find_bounds(codes);
                let has_nulls = bounds.is_some_and(|(_, max_code)| max_code == NULL_CODE);
                encoder.start_page(rows.len(), has_nulls.then(|| codes.iter().map(|&code| code != NULL_CODE)));
                if has_nulls {
                    codes.retain(|&code| code != NULL_CODE);
                    bounds = find_bounds(codes);
                }
                let string_byte_count = self.encode_codes(codes, bounds, encoder);
                PageSummary {
                    null_count: rows.len() - codes.len(),
                    bounds: bounds.map(|(min_code, max_code)| (min_code.into(), max_code.into())),
                    string_byte_count: strings.map(|_| string_byte_count),
                }
            }
        };
        self.chunk.append_page(encoder, summary)
    }

    /// Appends the dictionary indices of `codes` to the page, and returns the total length of their strings.
    fn encode_codes(&mut self, codes: &mut [u32], bounds: Option<(u32, u32)>, encoder: &mut PageEncoder) -> i64 {
        let value_count = codes.len();
        let is_constant = bounds.is_some_and(|(min_code, max_code)| min_code == max_code);
        let codes = if is_constant { &mut codes[..1] } else { codes };
        let strings = self.get_strings().unwrap_or_default();
        let code_count = bounds.map_or(0, |(_, max_code)| max_code as usize + 1);
        self.entry_by_code.resize(self.entry_by_code.len().max(code_count), DictionaryEntry::UNASSIGNED);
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
        encoder.append_indices(codes, value_count, self.dictionary_codes.len());
        if is_constant { string_byte_count * value_count as i64 } else { string_byte_count }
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

    fn encode_dictionary_page(&self, encoder: &mut PageEncoder) -> Result<CompressedPage> {
        let mut bytes = Vec::new();
        for &code in &self.dictionary_codes {
            let value = self.encode_value(code.into());
            if self.get_strings().is_some() {
                bytes.extend((value.len() as u32).to_le_bytes());
            }
            bytes.extend(value);
        }
        encoder.compress_dictionary(&bytes, self.dictionary_codes.len())
    }

    /// See [`ColumnChunk::finish_chunk`].
    pub fn finish_chunk(
        mut self,
        descriptor: ColumnDescPtr,
        buffers: &mut PageBuffers,
    ) -> Result<(Bytes, ColumnCloseResult)> {
        let has_dictionary = matches!(self.column.values, ColumnValues::Dictionary { .. });
        let dictionary = has_dictionary.then(|| self.encode_dictionary_page(&mut buffers.encoder)).transpose()?;
        std::mem::take(&mut self.chunk).finish_chunk(descriptor, dictionary, |value| self.encode_value(value))
    }
}
