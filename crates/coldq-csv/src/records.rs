//! Splits CSV text into fields.
//!
//! `simd-csv` splits the records. Like the `csv` crate, it reports no misplaced or unclosed quote, and silently joins
//! fields or lines there. So its record is used only if every quote is the first or last byte of a quoted field. From the
//! first other record on, the text is read field by field.

use std::borrow::Cow;
use std::ops::Range;

use memchr::{memchr, memchr_iter};
use simd_csv::{ZeroCopyReader, ZeroCopyReaderBuilder};

use crate::text::{BYTE_ORDER_MARK, LineError, count_lone_carriage_returns};

/// The text between two delimiters, with its spaces and quotes.
#[derive(Clone, Copy)]
pub(crate) struct Field<'a>(&'a str);

#[inline(always)]
pub(crate) fn trim_spaces(text: &str) -> &str {
    let is_visible = |byte: Option<&u8>| byte.is_none_or(u8::is_ascii_graphic);
    if is_visible(text.as_bytes().first()) && is_visible(text.as_bytes().last()) { text } else { text.trim() }
}

impl<'a> Field<'a> {
    /// Returns the text between the quotes, with doubled quotes, if the field is quoted.
    #[inline(always)]
    fn get_quoted_text(self) -> Option<&'a str> {
        if self.0.as_bytes().first().is_none_or(|&byte| byte != b'"' && byte.is_ascii_graphic()) {
            return None;
        }
        trim_spaces(self.0).strip_prefix('"')?.strip_suffix('"')
    }

    #[inline(always)]
    pub fn get_raw_text(self) -> &'a str {
        self.0
    }

    /// `is_trimmed` applies only to a field without quotes.
    #[inline(always)]
    pub fn decode_text(self, is_trimmed: bool) -> Cow<'a, str> {
        match self.get_quoted_text() {
            Some(text) if text.contains('"') => text.replace("\"\"", "\"").into(),
            Some(text) => text.into(),
            None if is_trimmed => trim_spaces(self.0).into(),
            None => self.0.into(),
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Record<'a> {
    pub text: &'a str,
    /// The offset of each field in `text`, and then that at which a further field would start.
    pub offsets: &'a [u32],
}

impl<'a> Record<'a> {
    pub fn count_fields(self) -> usize {
        self.offsets.len() - 1
    }

    pub fn get_offset(self) -> usize {
        self.offsets[0] as usize
    }

    pub fn get_text(self) -> &'a str {
        &self.text[self.get_offset()..self.offsets[self.count_fields()] as usize - 1]
    }

    #[inline(always)]
    pub fn get_field_range(self, index: usize) -> Range<usize> {
        self.offsets[index] as usize..self.offsets[index + 1] as usize - 1
    }

    #[inline(always)]
    pub fn get_field(self, index: usize) -> Field<'a> {
        Field(&self.text[self.get_field_range(index)])
    }

    pub fn list_fields(self) -> impl Iterator<Item = Field<'a>> + Clone {
        (0..self.count_fields()).map(move |index| self.get_field(index))
    }

    /// Whether it has only delimiters and spaces, as spreadsheets save their formatted empty rows.
    pub fn is_blank(self) -> bool {
        self.list_fields().all(|field| trim_spaces(field.0).is_empty())
    }

    /// Whether the fields after the first `field_count` are empty.
    #[inline]
    pub fn has_empty_surplus(self, field_count: usize) -> bool {
        (field_count..self.count_fields()).all(|index| self.get_field(index).decode_text(true).is_empty())
    }

    pub fn create_error(self, predicate: impl Into<String>) -> LineError {
        LineError::new(self.text, self.get_offset(), predicate)
    }
}

pub(crate) struct RecordReader<'a> {
    /// Complete lines, of under 4 GiB.
    text: &'a str,
    delimiter: u8,
    /// False if a quoted field may continue after `text`.
    is_last_block: bool,
    /// The start of the next record.
    pub offset: usize,
    library_reader: Option<ZeroCopyReader<&'a [u8]>>,
    pub has_quotes: bool,
}

impl<'a> RecordReader<'a> {
    pub fn new(text: &'a str, offset: usize, delimiter: u8, is_last_block: bool) -> Self {
        let bytes = &text.as_bytes()[offset..];
        // The library drops a byte order mark, and does not end a line at a lone CR.
        let is_supported = !text[offset..].starts_with(BYTE_ORDER_MARK) && count_lone_carriage_returns(bytes) == 0;
        let library_reader = is_supported.then(|| {
            ZeroCopyReaderBuilder::new().delimiter(delimiter).flexible(true).has_headers(false).from_reader(bytes)
        });
        Self { text, delimiter, is_last_block, offset, library_reader, has_quotes: memchr(b'"', bytes).is_some() }
    }

    /// Appends the [`Record::offsets`] of the next record, or returns false. An empty line has one field.
    #[inline]
    pub fn read_record(&mut self, offsets: &mut Vec<u32>) -> Result<bool, LineError> {
        let (bytes, initial_length) = (self.text.as_bytes(), offsets.len());
        let Some(first_byte) = bytes.get(self.offset) else { return Ok(false) };
        offsets.push(self.offset as u32);
        // The library skips empty lines.
        let is_split = !matches!(first_byte, b'\n' | b'\r') && self.split_with_library(offsets);
        if !is_split && !self.split_by_field(offsets)? {
            offsets.truncate(initial_length);
            return Ok(false);
        }
        let end = offsets[offsets.len() - 1] as usize - 1;
        self.offset = bytes.len().min(end + 1 + usize::from(bytes[end..].starts_with(b"\r\n")));
        Ok(true)
    }

    #[inline]
    fn split_with_library(&mut self, offsets: &mut Vec<u32>) -> bool {
        let is_quoted = |field: &&[u8]| matches!(field, [b'"', .., b'"']);
        if let Some(Ok(Some(record))) = self.library_reader.as_mut().map(ZeroCopyReader::read_byte_record)
            && (!self.has_quotes
                || memchr_iter(b'"', record.as_slice()).count() == 2 * record.iter().filter(is_quoted).count())
        {
            let mut offset = self.offset;
            offsets.extend((0..record.len()).map(|index| {
                offset += record.get(index).unwrap_or_default().len() + 1;
                offset as u32
            }));
            return true;
        }
        self.library_reader = None;
        false
    }

    /// Returns false if the record continues in the next block.
    fn split_by_field(&self, offsets: &mut Vec<u32>) -> Result<bool, LineError> {
        let mut start = self.offset;
        loop {
            let Some(end) = self.find_field_end(start)? else { return Ok(false) };
            start = end + 1;
            offsets.push(start as u32);
            if self.text.as_bytes().get(end) != Some(&self.delimiter) {
                return Ok(true);
            }
        }
    }

    fn is_terminator(&self, character: char) -> bool {
        character == char::from(self.delimiter) || matches!(character, '\n' | '\r')
    }

    fn skip_spaces(&self, offset: usize) -> usize {
        let is_space = |character: char| character.is_whitespace() && !self.is_terminator(character);
        self.text.len() - self.text[offset..].trim_start_matches(is_space).len()
    }

    /// Returns the offset of the delimiter or line end after the field at `start`.
    fn find_field_end(&self, start: usize) -> Result<Option<usize>, LineError> {
        let (bytes, start) = (self.text.as_bytes(), self.skip_spaces(start));
        if bytes.get(start) != Some(&b'"') {
            return Ok(Some(
                start + bytes[start..].iter().take_while(|&&byte| !self.is_terminator(byte.into())).count(),
            ));
        }
        let Some(length) = find_closing_quote(&bytes[start + 1..]) else {
            let create_error = || LineError::new(self.text, start, "has a `\"` without its closing quote");
            return if self.is_last_block { Err(create_error()) } else { Ok(None) };
        };
        let end = self.skip_spaces(start + length + 2);
        if bytes.get(end).is_some_and(|&byte| !self.is_terminator(byte.into())) {
            let predicate =
                "has a field with text after its closing quote; quote the whole field, and double each `\"` in it";
            return Err(LineError::new(self.text, start, predicate));
        }
        Ok(Some(end))
    }
}

/// Returns the index of the first quote that is not doubled. `bytes` starts inside a quoted field.
pub(crate) fn find_closing_quote(bytes: &[u8]) -> Option<usize> {
    let mut index = 0;
    loop {
        index += memchr(b'"', &bytes[index..])?;
        if bytes.get(index + 1) != Some(&b'"') {
            return Some(index);
        }
        index += 2;
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn read_records(mut reader: RecordReader<'_>) -> (Vec<u32>, Result<usize, LineError>) {
        let mut offsets = Vec::new();
        loop {
            match reader.read_record(&mut offsets) {
                Ok(true) => {}
                result => return (offsets, result.map(|_| reader.offset)),
            }
        }
    }

    #[test]
    fn library_and_field_reader_split_random_text_alike() {
        let tokens =
            ["a", "0123456789", ",", ",", ",", "\n", "\n", "\r\n", "\r", "\"", "\"b,\r\n\"", "\"\"", " ", "\u{feff}"];
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..200_000 {
            let text: String = (0..random.random_range(0..12)).map(|_| *tokens.choose(&mut random).unwrap()).collect();
            let is_last_block = !text.ends_with('\n') || random.random();
            let create_reader = || RecordReader::new(&text, 0, b',', is_last_block);

            let expected = read_records(RecordReader { library_reader: None, ..create_reader() });

            assert_eq!(read_records(create_reader()), expected, "{text:?}");
        }
    }
}
