//! Derives the format of files from the options and from samples of their text.

mod columns;
mod layout;
mod numbers;
mod totals;

use std::sync::Arc;

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use arrow::array::{Array, ArrayRef, StringArray};
use arrow::datatypes::DataType;
use coldq_functions::kernels::TimestampFormat;
use coldq_functions::kernels::calendar::Zone;
use coldq_functions::types::{DATE, TIMESTAMP, TIMESTAMP_NS, UTC, VARCHAR};
use itertools::Itertools;

use self::columns::parse_column;
pub(crate) use self::columns::{convert_inferred_texts, find_literal_offset};
use self::layout::infer_layout;
use self::numbers::NumberFormat;
use self::totals::{check_group_sums, check_totals, has_total_label};
pub(crate) use self::totals::{describe_total, find_total_label};
use crate::conversion::{ColumnBlock, parse_formatted_texts};
use crate::format::{Column, Format, Layout, Notation};
use crate::records::Record;
use crate::rows::{RowSplitter, Rows};
use crate::text::{LineError, TextReader, add_preceding_lines, count_line_ends};
use crate::{ColumnTypes, CsvOptions};

/// The first lines of a file, after those that are skipped.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sample<'a> {
    file_name: &'a str,
    text: &'a str,
    skipped_line_count: u64,
    is_complete: bool,
}

impl<'a> Sample<'a> {
    pub fn new(file_name: &'a str, reader: &'a TextReader) -> Self {
        let (text, skipped_line_count) = (reader.get_lines(), reader.consumed_line_count);
        Self { file_name, text, skipped_line_count, is_complete: reader.is_finished }
    }

    /// Adds the file's name and the skipped lines to an error in the text.
    pub fn locate_error(&self, error: impl Into<Error>) -> Error {
        add_preceding_lines(error.into(), self.skipped_line_count).context(format!("cannot read `{}`", self.file_name))
    }

    pub fn split_rows(&self, layout: &Layout) -> Result<Rows<'a>> {
        let rows = RowSplitter::new(layout, true, true).split_block(layout, self.text, self.is_complete);
        rows.map_err(|error| self.locate_error(error))
    }
}

/// Fails if the lines of `sample` cannot be split into rows of one length. Its values are not examined.
pub(crate) fn check_structure(options: &CsvOptions, sample: Sample<'_>) -> Result<()> {
    let layout = infer_layout(options, &sample, &[sample]).map_err(|error| sample.locate_error(error))?;
    sample.split_rows(&layout).map(drop)
}

pub(crate) fn infer_format(options: &CsvOptions, samples: &[Sample<'_>]) -> Result<Format> {
    ensure!(options.columns.is_none() || options.types.is_none(), "read_csv takes only one of `columns` and `types`");
    for format in options.date_format.iter().chain(&options.timestamp_format) {
        TimestampFormat::parse(format)?;
    }
    let first_sample =
        samples.iter().find_or_first(|sample| !sample.text.trim().is_empty()).copied().unwrap_or_default();
    let layout = infer_layout(options, &first_sample, samples).map_err(|error| first_sample.locate_error(error))?;
    let format = match &options.columns {
        None => infer_columns(options, layout, samples)?,
        Some(columns) => {
            let columns = columns
                .iter()
                .enumerate()
                .map(|(index, (name, data_type))| declare_column(options, name, data_type, index));
            Format { layout, columns: columns.collect() }
        }
    };
    if options.has_header.is_none() && has_ambiguous_first_line(&format, &first_sample)? {
        let error = anyhow!("its first line may be a header or a row; pass `header = true` or `header = false`");
        return Err(first_sample.locate_error(error));
    }
    Ok(format)
}

/// A header has no value of a column's type, other than text. A row has such a value, and no field that its type refuses.
fn has_ambiguous_first_line(format: &Format, sample: &Sample<'_>) -> Result<bool> {
    let layout = &format.layout;
    let rows = sample.split_first_record(layout).map_err(|error| sample.locate_error(error))?;
    if rows.list_records().len() == 0 {
        return Ok(false);
    }
    let zone = Zone::parse(UTC)?;
    let convert_field = |column: &Column| ColumnBlock { layout, column, rows: &rows }.convert_fields(&zone);
    let has_value = |column: &Column| {
        // A name such as `t` or `inf` is also a `BOOLEAN` or a `DOUBLE`.
        let is_word = layout.header.as_ref().is_some_and(|names| !names[column.field_index].contains(char::is_numeric));
        column.data_type != VARCHAR && !is_word && convert_field(column).is_ok_and(|values| values.null_count() == 0)
    };
    let has_values = format.columns.iter().any(has_value);
    Ok(match layout.header {
        Some(_) => has_values,
        None => !has_values || format.columns.iter().any(|column| convert_field(column).is_err()),
    })
}

fn declare_column(options: &CsvOptions, name: &str, data_type: &DataType, field_index: usize) -> Column {
    let format = match data_type {
        DataType::Date32 => options.date_format.clone(),
        DataType::Timestamp(..) => options.timestamp_format.clone(),
        _ => None,
    };
    let notation = format.map_or(Notation::Declared, Notation::Formatted);
    Column { name: name.to_owned(), data_type: data_type.clone(), field_index, notation }
}

/// Returns the type that the option `types` gives to each of `names`.
fn list_declared_types<'a>(options: &'a CsvOptions, names: &[String]) -> Result<Vec<Option<&'a DataType>>> {
    let mut declared_types = vec![None; names.len()];
    match &options.types {
        None => {}
        Some(ColumnTypes::ByIndex(types)) => {
            ensure!(
                types.len() <= names.len(),
                "`types` has {} types, but there are {} columns",
                types.len(),
                names.len()
            );
            declared_types.splice(..types.len(), types.iter().map(Some));
        }
        Some(ColumnTypes::ByName(types)) => {
            for (name, data_type) in types {
                let Some(index) = names.iter().position(|other| other.eq_ignore_ascii_case(name)) else {
                    bail!("`types` names the column `{name}`, but the columns are: {}", names.join(", "));
                };
                declared_types[index] = Some(data_type);
            }
        }
    }
    Ok(declared_types)
}

/// Parses `texts` with `dateformat` or `timestampformat`, if one of them matches all.
fn parse_with_named_formats(options: &CsvOptions, texts: &StringArray) -> Result<Option<(ArrayRef, Notation)>> {
    let get_timestamp_type = |format: &str| if format.contains("%n") { TIMESTAMP_NS } else { TIMESTAMP };
    let dates = options.date_format.iter().map(|format| (format, DATE));
    for (format, data_type) in
        dates.chain(options.timestamp_format.iter().map(|format| (format, get_timestamp_type(format))))
    {
        let values = parse_formatted_texts(texts, format, &data_type)?;
        if values.null_count() == texts.null_count() && texts.null_count() < texts.len() {
            return Ok(Some((values, Notation::Formatted(format.clone()))));
        }
    }
    Ok(None)
}

/// Refuses a row of totals among `rows`, whose columns have `texts` and `values`.
fn check_for_totals(rows: &Rows<'_>, texts: &[StringArray], values: &[ArrayRef]) -> Result<(), LineError> {
    let count_lines = |(offset, line_number): &mut (usize, u64), record: Record<'_>| {
        *line_number +=
            count_line_ends(&record.text.as_bytes()[std::mem::replace(offset, record.get_offset())..*offset]);
        Some(*line_number)
    };
    let line_numbers = rows.list_records().scan((0, 1), count_lines).collect_vec();
    check_totals(texts, &line_numbers)?;
    check_group_sums(values, &line_numbers)
}

/// Returns the indices of the fields that have a value in `sample`.
pub(crate) fn list_filled_fields(layout: &Layout, sample: Sample<'_>) -> Result<Vec<usize>> {
    let rows = sample.split_rows(layout)?;
    let has_value = |&index: &usize| {
        let texts = layout.collect_texts(rows.list_records().map(|record| record.get_field(index)));
        texts.null_count() < texts.len()
    };
    Ok((0..layout.field_count).filter(has_value).collect())
}

/// `samples` is not empty.
fn infer_columns(options: &CsvOptions, mut layout: Layout, samples: &[Sample<'_>]) -> Result<Format> {
    let sample_rows: Vec<_> = samples.iter().map(|sample| sample.split_rows(&layout)).try_collect()?;
    let list_fields =
        |index| sample_rows.iter().flat_map(Rows::list_records).map(move |record| record.get_field(index));
    let all_texts = (0..layout.field_count).map(|index| layout.collect_texts(list_fields(index))).collect_vec();
    let get_name = |index: usize| match &layout.header {
        Some(names) if names[index].is_empty() => format!("column{index}"),
        Some(names) => names[index].clone(),
        None => format!("column{index:00$}", (layout.field_count - 1).to_string().len()),
    };
    let names = (0..layout.field_count).map(get_name).collect_vec();
    let declared_types = list_declared_types(options, &names).map_err(|error| samples[0].locate_error(error))?;
    if layout.header.as_ref().is_some_and(|names| names[0].is_empty())
        && all_texts[0].null_count() == all_texts[0].len()
    {
        layout.unnamed_field_indices.push(0);
    }
    let column_count = layout.field_count - layout.unnamed_field_indices.len();
    if let Some(limit) = options.max_column_count.filter(|&limit| column_count > limit) {
        return Err(samples[0].locate_error(anyhow!("it has {column_count} columns, and the limit is {limit}")));
    }
    let number_format = NumberFormat::new(&all_texts, layout.delimiter.into());
    let infer_column = |field_index: usize| -> Result<(Column, ArrayRef)> {
        let (name, texts) = (&names[field_index], &all_texts[field_index]);
        if let Some(data_type) = declared_types[field_index] {
            return Ok((declare_column(options, name, data_type, field_index), Arc::new(texts.clone())));
        }
        let parsed = match parse_with_named_formats(options, texts)? {
            None => parse_column(texts, &number_format).with_context(|| format!("column `{name}`"))?,
            parsed => parsed,
        };
        // An inferred order of day and month could contradict the named one.
        let named_formats = options.date_format.iter().chain(&options.timestamp_format).join("` or `");
        if !named_formats.is_empty() && matches!(parsed, Some((_, Notation::RegionalDate { .. }))) {
            bail!("column `{name}` has dates that are not in the format `{named_formats}`");
        }
        let (data_type, values, notation) = match parsed {
            Some((values, notation)) => (values.data_type().clone(), values, notation),
            None => (VARCHAR, Arc::new(texts.clone()) as _, Notation::Standard),
        };
        Ok((Column { name: name.clone(), data_type, field_index, notation }, values))
    };
    let named_indices = (0..layout.field_count).filter(|index| !layout.unnamed_field_indices.contains(index));
    let inferred: Result<(Vec<_>, Vec<_>)> = named_indices.map(infer_column).collect();
    let (columns, all_values) = inferred.map_err(|error| samples[0].locate_error(error))?;
    if columns.is_empty() {
        return Err(samples[0].locate_error(anyhow!("its first line names no column")));
    }
    let mut start = 0;
    for (sample, rows) in samples.iter().zip(&sample_rows) {
        let row_count = rows.list_records().len();
        let texts = all_texts.iter().map(|texts| texts.slice(start, row_count)).collect_vec();
        let values = all_values.iter().map(|values| values.slice(start, row_count)).collect_vec();
        check_for_totals(rows, &texts, &values).map_err(|error| sample.locate_error(error))?;
        start += row_count;
    }
    layout.refuses_total_row = !all_texts.iter().any(has_total_label);
    // In a single column, or among columns of text, the names may be data.
    layout.skips_repeated_headers = columns.len() > 1 && columns.iter().any(|column| column.data_type != VARCHAR);
    Ok(Format { layout, columns })
}
