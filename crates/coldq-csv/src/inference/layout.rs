//! Finds the delimiter and the header, and refuses a layout that has two plausible readings.

use anyhow::{Context, Result, bail, ensure};
use coldq_functions::types::VARCHAR;
use itertools::Itertools;

use super::Sample;
use super::columns::is_typed_value;
use crate::CsvOptions;
use crate::format::Layout;
use crate::records::{Record, RecordReader};
use crate::rows::{Rows, is_header, list_names, parse_delimiter_line};
use crate::text::{LineError, measure_line};

const DELIMITERS: [u8; 4] = *b",;\t|";
const SURPLUS_SAMPLE_ROW_COUNT: usize = 100;
const DELIMITER_ADVICE: &str = "or name the delimiter in a first line such as `sep=,` or with `delim` of read_csv";

impl<'a> Sample<'a> {
    /// Maps the records that are not blank. The first error is the last item.
    fn map_records<T>(
        &self,
        delimiter: u8,
        map_record: impl Fn(Record<'_>) -> T,
    ) -> impl Iterator<Item = Result<T, LineError>> {
        let start = parse_delimiter_line(self.text).map_or(0, |_| measure_line(self.text.as_bytes()));
        let (mut reader, mut offsets) = (RecordReader::new(self.text, start, delimiter, self.is_complete), Vec::new());
        let read_record = move || {
            loop {
                offsets.clear();
                match reader
                    .read_record(&mut offsets)
                    .map(|is_read| is_read.then_some(Record { text: self.text, offsets: &offsets }))
                {
                    Ok(Some(record)) if record.is_blank() => {}
                    result => return result.map(|record| record.map(&map_record)).transpose(),
                }
            }
        };
        std::iter::from_fn(read_record).take_while_inclusive(Result::is_ok)
    }

    /// Returns the first record that is not blank, whether it is a header or a row, unless it is the trailer.
    pub(super) fn split_first_record(&self, layout: &Layout) -> Result<Rows<'a>, LineError> {
        let copy_offsets = |record: Record<'_>| {
            let is_trailer = layout.trailer.as_ref().is_some_and(|trailer| record.get_text().starts_with(trailer));
            record.offsets.get(..=layout.field_count).filter(|_| !is_trailer).unwrap_or_default().to_vec()
        };
        let offsets = self.map_records(layout.delimiter, copy_offsets).next().transpose()?;
        Ok(Rows::from_offsets(self.text, offsets.unwrap_or_default(), layout.field_count))
    }

    /// Returns the delimiter that gives the first record the most fields.
    fn detect_delimiter(&self) -> Result<u8> {
        let count_fields =
            |delimiter| self.map_records(delimiter, |record| record.count_fields()).map(Result::unwrap_or_default);
        let delimiter = DELIMITERS.into_iter().rev().max_by_key(|&delimiter| count_fields(delimiter).next());
        let delimiter = delimiter.expect("there are delimiters");
        let column_count = count_fields(delimiter).next().unwrap_or_default();
        for other in DELIMITERS.into_iter().filter(|&other| other != delimiter) {
            let [character, other_character] = [delimiter, other].map(char::from);
            if column_count == 1 {
                let split_count = count_fields(other).filter(|&field_count| field_count > 1).count();
                ensure!(
                    split_count == 0 || split_count * 2 < count_fields(delimiter).count() - 1,
                    "its first line has one field, but the others have {other_character:?} between theirs; delete any \
                     title above the names or `skip` it, {DELIMITER_ADVICE}"
                );
            } else {
                ensure!(
                    column_count == 0 || !count_fields(other).all(|field_count| field_count == column_count),
                    "both {character:?} and {other_character:?} split its lines into {column_count} fields; quote the \
                     fields, {DELIMITER_ADVICE}"
                );
            }
        }
        Ok(delimiter)
    }
}

/// Where `options` has columns and does not say whether there is a header, a first line with other names is no header.
pub(super) fn infer_layout(options: &CsvOptions, sample: &Sample<'_>, samples: &[Sample<'_>]) -> Result<Layout> {
    let named_delimiter = options.delimiter.or(parse_delimiter_line(sample.text));
    let delimiter = named_delimiter.map_or_else(|| sample.detect_delimiter(), Ok)?;
    let declared_names = options.columns.iter().flatten().map(|(name, _)| name.clone()).collect_vec();
    let mut records = sample.map_records(delimiter, |record| (list_names(record), is_header(record, &declared_names)));
    let first_record = records.next().transpose()?;
    let (field_count, header) = if options.columns.is_none() {
        let (names, _) = first_record.context("it is empty")?;
        let is_value = |name: &&String| is_typed_value(name) || !name.is_empty() && options.null_strings.contains(name);
        if let (None, Some(name)) = (options.has_header, names.iter().find(is_value)) {
            bail!("its first line has the value `{name}`, but must name the columns, unless read_csv gets `header`");
        }
        (names.len(), options.has_header.unwrap_or(true).then_some(names))
    } else if options.has_header.unwrap_or(matches!(first_record, Some((_, true)))) {
        let (mut names, has_declared_names) = first_record.context("it is empty")?;
        ensure!(
            !has_declared_names
                || names.iter().zip(&declared_names).all(|(name, other)| name.eq_ignore_ascii_case(other)),
            "`columns` must have the order of its first line: {}",
            names.join(", ")
        );
        names.truncate(declared_names.len());
        (declared_names.len(), Some(names))
    } else {
        (declared_names.len(), None)
    };
    let is_inferred = options.columns.is_none();
    // pandas writes its index as a first column without a name.
    let unnamed_indices = header.iter().flatten().positions(String::is_empty).filter(|&index| is_inferred && index > 0);
    let declared_types = || options.columns.iter().flatten().map(|(_, data_type)| data_type);
    let has_declared_values = declared_types().any(|data_type| *data_type != VARCHAR);
    // Among columns of text, `header = false` is the only way to read a row that has the columns' names.
    let has_only_rows = options.has_header == Some(false) && !has_declared_values;
    let repeated_names = if has_only_rows { Vec::new() } else { header.as_ref().unwrap_or(&declared_names).clone() };
    let number_indices = declared_types().positions(|data_type| data_type.is_numeric() && header.is_none());
    let count_surplus_fields = |sample: &Sample<'_>| {
        let counts = sample.map_records(delimiter, |record| {
            let is_trailer = options.trailer.as_ref().is_some_and(|trailer| record.get_text().starts_with(trailer));
            let surplus_count = record.count_fields().checked_sub(field_count)?;
            let is_names = is_header(Record { offsets: &record.offsets[..=field_count], ..record }, &repeated_names);
            (!is_trailer && !is_names && record.has_empty_surplus(field_count)).then_some(surplus_count)
        });
        counts.take(SURPLUS_SAMPLE_ROW_COUNT).flatten().flatten().min()
    };
    Ok(Layout {
        delimiter,
        field_count,
        surplus_field_count: samples.iter().filter_map(count_surplus_fields).min().unwrap_or(0),
        repeated_names,
        number_field_indices: number_indices.collect(),
        skipped_line_count: options.skipped_line_count,
        unnamed_field_indices: unnamed_indices.collect(),
        header,
        trailer: options.trailer.clone(),
        null_strings: options.null_strings.clone(),
        drops_padding: options.drops_padding,
        skips_repeated_headers: is_inferred || has_declared_values,
        refuses_total_row: false,
    })
}
