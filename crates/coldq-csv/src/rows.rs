//! Separates the rows of a file from its header, its trailer and its blank lines, and checks their field counts.

use itertools::Itertools;

use crate::format::Layout;
use crate::inference::{describe_total, find_total_label};
use crate::records::{Field, Record, RecordReader, trim_spaces};
use crate::text::{BYTE_ORDER_MARK, LineError, measure_line};

const MAX_EXCERPT_LENGTH: usize = 200;

/// The rows of one block of text.
pub(crate) struct Rows<'a> {
    text: &'a str,
    /// The concatenated [`Record::offsets`].
    offsets: Vec<u32>,
    field_count: usize,
    pub has_quotes: bool,
    /// The text after it belongs to a record that continues in the next block.
    pub consumed_length: usize,
}

impl<'a> Rows<'a> {
    pub fn from_offsets(text: &'a str, offsets: Vec<u32>, field_count: usize) -> Self {
        Self { text, offsets, field_count, has_quotes: true, consumed_length: 0 }
    }

    #[inline]
    pub fn list_records(&self) -> impl ExactSizeIterator<Item = Record<'_>> + DoubleEndedIterator + Clone {
        self.offsets.chunks_exact(self.field_count + 1).map(|offsets| Record { text: self.text, offsets })
    }
}

/// Returns the start of `text` for an error message.
pub(crate) fn format_excerpt(text: &str) -> String {
    let end = text.floor_char_boundary(MAX_EXCERPT_LENGTH);
    let escape_control = |next: char| if next.is_control() { next.escape_default().to_string() } else { next.into() };
    format!("`{}{}`", text[..end].chars().map(escape_control).join(""), if end < text.len() { "..." } else { "" })
}

fn format_record(record: Record<'_>) -> String {
    format_excerpt(record.get_text())
}

/// Returns the delimiter of a first line such as `sep=;`, which Excel reads and writes.
pub(crate) fn parse_delimiter_line(text: &str) -> Option<u8> {
    match text.strip_prefix("sep=")?.as_bytes() {
        &[delimiter, b'\n' | b'\r', ..] if !b"\"\r\n".contains(&delimiter) => Some(delimiter),
        _ => None,
    }
}

/// A concatenated file has a byte order mark before each header, which keeps the first name's quotes in its text.
fn trim_name(text: &str) -> &str {
    trim_spaces(text.strip_prefix(BYTE_ORDER_MARK).map_or(text, |text| text.trim_matches('"')))
}

pub(crate) fn list_names(record: Record<'_>) -> Vec<String> {
    record.list_fields().map(|field| trim_name(&field.decode_text(true)).to_owned()).collect()
}

/// Whether `record` has the column `names`, in any order and, if there are several, in any case.
pub(crate) fn is_header(record: Record<'_>, names: &[String]) -> bool {
    let is_equal =
        |text: &str, name: &str| if names.len() > 1 { text.eq_ignore_ascii_case(name) } else { text == name };
    let is_name = |field: Field<'_>| {
        let text = field.decode_text(true);
        let text = trim_name(&text);
        names.iter().any(|name| is_equal(text, name))
    };
    record.list_fields().all(is_name) && {
        let texts = list_names(record);
        names.iter().all(|name| texts.iter().any(|text| is_equal(text, name)))
    }
}

/// Reads the consecutive blocks of one range of a file.
pub(crate) struct RowSplitter {
    is_at_file_start: bool,
    expects_header: bool,
    /// True if the range ends where the file does.
    has_file_end: bool,
    has_read_trailer: bool,
    expects_first_record: bool,
    /// See [`find_total_label`]. It is that of the last row so far.
    total_label: Option<String>,
}

impl RowSplitter {
    pub fn new(layout: &Layout, has_file_start: bool, has_file_end: bool) -> Self {
        Self {
            is_at_file_start: has_file_start,
            expects_header: has_file_start && layout.header.is_some(),
            has_file_end,
            has_read_trailer: false,
            expects_first_record: has_file_start,
            total_label: None,
        }
    }

    /// `text` has complete lines.
    pub fn split_block<'a>(
        &mut self,
        layout: &Layout,
        text: &'a str,
        is_last_block: bool,
    ) -> Result<Rows<'a>, LineError> {
        // A file without text has no rows that a header could name.
        if self.is_at_file_start && is_last_block && text.is_empty() && layout.skipped_line_count == 0 {
            self.expects_header = false;
        }
        let has_delimiter_line =
            std::mem::take(&mut self.is_at_file_start) && parse_delimiter_line(text) == Some(layout.delimiter);
        let start = if has_delimiter_line { measure_line(text.as_bytes()) } else { 0 };
        let mut reader = RecordReader::new(text, start, layout.delimiter, is_last_block);
        let mut offsets = Vec::with_capacity(text.len() / 3);
        while !self.has_read_trailer {
            let (rest, initial_length) = (&text[reader.offset..], offsets.len());
            if layout.trailer.as_ref().is_some_and(|trailer| rest.starts_with(trailer)) {
                reader.offset += measure_line(rest.as_bytes());
                self.has_read_trailer = true;
            } else if reader.read_record(&mut offsets)? {
                let is_row = self.check_record(layout, Record { text, offsets: &offsets[initial_length..] })?;
                offsets.truncate(initial_length + if is_row { layout.field_count + 1 } else { 0 });
            } else {
                break;
            }
        }
        let consumed_length = if self.has_read_trailer { text.len() } else { reader.offset };
        let rows =
            Rows { text, offsets, field_count: layout.field_count, has_quotes: reader.has_quotes, consumed_length };
        if layout.refuses_total_row
            && let Some(record) = rows.list_records().rfind(|record| !record.is_blank())
        {
            self.total_label = find_total_label(record);
        }
        self.check_end(layout, text, reader.offset, is_last_block)?;
        Ok(rows)
    }

    /// `offset` follows the last record of `text`, or the trailer.
    fn check_end(&self, layout: &Layout, text: &str, offset: usize, is_last_block: bool) -> Result<(), LineError> {
        let (rest, trailer) = (text[offset..].trim_start(), layout.trailer.as_deref().unwrap_or_default());
        let (offset, predicate) = if self.has_read_trailer && !(rest.is_empty() && self.has_file_end) {
            (text.len() - rest.len(), format!("follows a line that starts with the trailer `{trailer}`"))
        } else if is_last_block && self.expects_header {
            (offset, "must name the columns, but the file ends there".to_owned())
        } else if is_last_block && self.has_file_end && layout.trailer.is_some() && !self.has_read_trailer {
            let predicate =
                format!("is the last, but does not start with the trailer `{trailer}`; the file may be truncated");
            (text.trim_end().len(), predicate)
        } else if let Some(label) = self.total_label.as_ref().filter(|_| is_last_block && self.has_file_end) {
            (text.trim_end().len(), describe_total(label))
        } else {
            return Ok(());
        };
        Err(LineError::new(text, offset, predicate))
    }

    /// Returns true if `record` is a row, which has at least `layout.field_count` fields.
    #[inline]
    fn check_record(&mut self, layout: &Layout, record: Record<'_>) -> Result<bool, LineError> {
        let (field_count, expected_count) = (record.count_fields(), layout.field_count);
        let is_skipped = match layout.drops_padding || self.expects_header {
            true => record.is_blank(),
            false => field_count == 1 && expected_count > 1 && record.is_blank(),
        };
        if is_skipped {
            return Ok(false);
        }
        let is_empty = |index: usize| record.get_field(index).decode_text(true).is_empty();
        let describe_field_count = |expected_count: usize| {
            record.create_error(format!(
                "has {field_count} fields instead of {expected_count}: {}",
                format_record(record)
            ))
        };
        if field_count < expected_count || !record.has_empty_surplus(expected_count) {
            return Err(describe_field_count(expected_count));
        }
        let record = Record { offsets: &record.offsets[..=expected_count], ..record };
        if self.check_header(layout, record)? {
            return Ok(false);
        }
        // An unquoted delimiter in a value leaves the surplus field empty too, if the row's last value is.
        if field_count != expected_count + layout.surplus_field_count && !record.is_blank() {
            return Err(describe_field_count(expected_count + layout.surplus_field_count));
        }
        match layout.unnamed_field_indices.iter().find(|&&index| !is_empty(index)) {
            Some(index) => Err(record.create_error(format!(
                "has {}, but the first line does not name column {}; delete any title above the names",
                format_excerpt(record.get_field(*index).get_raw_text()),
                index + 1
            ))),
            None => Ok(true),
        }
    }

    /// Returns true if `record` is a header. The check is the same whichever columns the statement reads.
    #[inline]
    fn check_header(&mut self, layout: &Layout, record: Record<'_>) -> Result<bool, LineError> {
        let names = &layout.repeated_names;
        let is_word = |&index: &usize| {
            let text = record.get_field(index).decode_text(true);
            text.starts_with(char::is_alphabetic) && !layout.is_null_string(&text) && text.parse::<f64>().is_err()
        };
        let is_first_record = std::mem::take(&mut self.expects_first_record);
        let predicate = if std::mem::take(&mut self.expects_header) {
            if list_names(record) == *names {
                return Ok(true);
            }
            let expected_names = format_excerpt(&names.join(&char::from(layout.delimiter).to_string()));
            format!("has the names {}, but the first file has {expected_names}", format_record(record))
        } else if is_header(record, names) {
            let is_equal = |(text, name): (&String, &String)| match layout.header {
                Some(_) => text == name,
                None => text.eq_ignore_ascii_case(name),
            };
            if layout.skips_repeated_headers && list_names(record).iter().zip(names).all(is_equal) {
                return Ok(true);
            }
            "repeats the column names; delete it if the rows below have the same order of columns, or rename a column \
             in the first line if it is data"
                .to_owned()
        } else if is_first_record
            && !layout.number_field_indices.is_empty()
            && layout.number_field_indices.iter().all(is_word)
        {
            format!(
                "has words in place of all numbers: {}; if it is a header, give `columns` its names",
                format_record(record)
            )
        } else {
            return Ok(false);
        };
        Err(record.create_error(predicate))
    }
}
