//! Reads CSV text as a table, and refuses a layout that has two plausible readings.

use std::sync::Arc;

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use arrow::array::{Array, RecordBatch, StringArray, StringBuilder};
use itertools::Itertools;

use crate::csv_columns::{is_typed_value, map_texts, parse_column};
use crate::csv_numbers::NumberFormat;
use crate::csv_records::{Field, Record, RecordReader};
use crate::csv_totals::{check_group_sums, check_totals};

const DELIMITERS: [char; 4] = [',', ';', '\t', '|'];
const DELIMITER_ADVICE: &str = "or name the delimiter in a first line such as `sep=,`";

/// Returns the delimiter that gives the first record the most fields.
fn detect_delimiter(text: &str) -> Result<char> {
    let count_fields =
        |delimiter| RecordReader::new(text, delimiter, 1).map(|record| record.map_or(0, |record| record.fields.len()));
    let delimiter = DELIMITERS.into_iter().rev().max_by_key(|&delimiter| count_fields(delimiter).next());
    let delimiter = delimiter.expect("there are delimiters");
    let column_count = count_fields(delimiter).next().unwrap_or_default();
    for other in DELIMITERS.into_iter().filter(|&other| other != delimiter) {
        if column_count == 1 {
            let split_count = count_fields(other).filter(|&field_count| field_count > 1).count();
            ensure!(
                split_count == 0 || split_count * 2 < count_fields(delimiter).count() - 1,
                "its first line has one field, but the others have {other:?} between theirs; delete any title above \
                 the names, {DELIMITER_ADVICE}"
            );
        } else {
            ensure!(
                column_count == 0 || !count_fields(other).all(|field_count| field_count == column_count),
                "both {delimiter:?} and {other:?} split its lines into {column_count} fields; quote the fields, \
                 {DELIMITER_ADVICE}"
            );
        }
    }
    Ok(delimiter)
}

/// Returns `fields` as column names. A concatenated file has a byte order mark before each header,
/// which keeps the first name's quotes in its text.
fn list_names<'a>(fields: &'a [Field<'_>]) -> impl Iterator<Item = &'a str> + Clone {
    let get_name = |text: &'a str| text.strip_prefix('\u{feff}').map_or(text, |text| text.trim_matches('"')).trim();
    fields.iter().map(move |field| get_name(&field.text))
}

/// Whether `fields` are the column `names`, in any order and, if there are several, in any case.
fn is_header(fields: &[Field<'_>], names: &[&str]) -> bool {
    let is_equal =
        |text: &str, name: &str| if names.len() > 1 { text.eq_ignore_ascii_case(name) } else { text == name };
    list_names(fields).all(|text| names.iter().any(|name| is_equal(text, name)))
        && names.iter().all(|name| list_names(fields).any(|text| is_equal(text, name)))
}

fn describe_repeated_header(line_number: usize) -> Error {
    anyhow!(
        "line {line_number} repeats the column names; delete it if the rows below have the same order of columns, or \
         rename a column in the first line if it is data"
    )
}

pub fn parse_csv(text: &str) -> Result<RecordBatch> {
    // Excel reads and writes a first line such as `sep=;`.
    let (mut records, delimiter) = match text.as_bytes() {
        &[b's', b'e', b'p', b'=', delimiter, b'\n' | b'\r', ..] if delimiter != b'\r' => {
            (RecordReader::new(&text["sep=;".len()..], delimiter.into(), 1), delimiter.into())
        }
        _ => detect_delimiter(text).map(|delimiter| (RecordReader::new(text, delimiter, 1), delimiter))?,
    };
    let header = records.next().context("it is empty")??;
    let names = header.fields.iter().map(|field| field.text.trim()).collect_vec();
    if let Some(name) = names.iter().find(|name| is_typed_value(name)) {
        bail!("its first line has the value `{name}`, but must name the columns");
    }
    let (mut builders, mut line_numbers) = (names.iter().map(|_| StringBuilder::new()).collect_vec(), Vec::new());
    let mut repeated_header_line = None;
    for record in records {
        let Record { line_number, fields } = record?;
        let is_complete =
            fields.len() >= names.len() && fields[names.len()..].iter().all(|field| field.text.is_empty());
        ensure!(is_complete, "line {line_number} has {} fields, but the first has {}", fields.len(), names.len());
        let fields = &fields[..names.len()];
        if is_header(fields, &names) {
            ensure!(list_names(fields).eq(names.iter().copied()), describe_repeated_header(line_number));
            repeated_header_line.get_or_insert(line_number);
            continue;
        }
        for (builder, field) in builders.iter_mut().zip(fields) {
            builder.append_option(Some(&field.text).filter(|text| !text.is_empty()));
        }
        line_numbers.push(line_number);
    }
    let all_texts = builders.iter_mut().map(StringBuilder::finish).collect_vec();
    // Spreadsheets pad and quote the numbers of accounting formats, and some regions write the minus as U+2212.
    let trim_texts = |texts: &StringArray| {
        let is_trimmed = texts.iter().flatten().all(|text| text.trim().len() == text.len());
        let has_minus_sign = str::from_utf8(texts.value_data()).is_ok_and(|text| text.contains('−'));
        if is_trimmed && !has_minus_sign {
            texts.clone()
        } else {
            map_texts(texts, |text| text.trim().replace('−', "-"))
        }
    };
    let trimmed_texts = all_texts.iter().map(trim_texts).collect_vec();
    check_totals(&trimmed_texts, &line_numbers)?;
    let number_format = NumberFormat::new(&trimmed_texts, delimiter);
    let mut columns = Vec::new();
    for (index, (name, texts, trimmed)) in itertools::izip!(names, all_texts, &trimmed_texts).enumerate() {
        if !name.is_empty() || texts.null_count() < texts.len() {
            // pandas writes its index as a first column without a name.
            ensure!(
                index == 0 || !name.is_empty(),
                "its first line does not name column {}; delete any title above the names",
                index + 1
            );
            let name = if name.is_empty() { format!("column{index}") } else { name.to_owned() };
            let values = parse_column(trimmed, &number_format).with_context(|| format!("column `{name}`"))?;
            columns.push((name, values.unwrap_or_else(|| Arc::new(texts)), true));
        }
    }
    let batch = RecordBatch::try_from_iter_with_nullable(columns)?;
    // In a single column, or among columns of text, the names may be data.
    if let Some(line_number) = repeated_header_line
        && (batch.num_columns() == 1 || batch.columns().iter().all(|column| column.data_type().is_string()))
    {
        return Err(describe_repeated_header(line_number));
    }
    check_group_sums(&batch, &line_numbers)?;
    Ok(batch)
}
