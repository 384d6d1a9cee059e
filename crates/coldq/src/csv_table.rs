//! Reads CSV text as a table, and refuses a layout that has two plausible readings.

use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{Array, RecordBatch, StringArray, StringBuilder};
use itertools::Itertools;
use regex::Regex;

use crate::csv_columns::{compile_pattern, is_typed_value, map_texts, parse_column};
use crate::csv_numbers::NumberFormat;
use crate::csv_records::{Record, RecordReader};

const DELIMITERS: [char; 4] = [',', ';', '\t', '|'];
const DELIMITER_ADVICE: &str = "or name the delimiter in a first line such as `sep=,`";

static TOTAL_LABEL: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"(?i:(grand |sub-?)?totals?|sum:) ?:?|Sum"));
static QUALIFIED_TOTAL_LABEL: LazyLock<Regex> = LazyLock::new(|| compile_pattern("(?i)(grand |sub-?)totals? ?:?"));
static GROUP_TOTAL_LABEL: LazyLock<Regex> = LazyLock::new(|| compile_pattern("(?i).+ total"));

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

/// A name such as `Total` may be data. So it is a label only before empty fields, beside a field that no other row
/// leaves empty, or if it occurs once in its column, beside a number in the first or the last complete row.
fn check_totals(columns: &[StringArray], line_numbers: &[usize]) -> Result<()> {
    let is_complete = |&row_index: &usize| {
        columns.iter().all(|column| column.is_valid(row_index) || column.null_count() == column.len())
    };
    let last_complete_index = (0..line_numbers.len()).rfind(is_complete);
    for (column_index, column) in columns.iter().enumerate() {
        let is_label = |text: Option<&str>| {
            text.is_some_and(|text| TOTAL_LABEL.is_match(text) || GROUP_TOTAL_LABEL.is_match(text))
        };
        let row_indices = column.iter().positions(is_label).collect_vec();
        let has_own_empty_field = columns.iter().any(|other| {
            other.null_count() == row_indices.len()
                && other.null_count() < other.len()
                && row_indices.iter().all(|&row_index| other.is_null(row_index))
        });
        let label_count =
            row_indices.iter().filter(|&&row_index| TOTAL_LABEL.is_match(column.value(row_index))).count();
        for &row_index in &row_indices {
            let is_empty = |column: &StringArray| column.is_null(row_index);
            let is_number = |column: &StringArray| {
                !is_empty(column) && column.value(row_index).contains(|character: char| character.is_ascii_digit())
            };
            let is_sparse = columns[..column_index].iter().all(is_empty) && columns.iter().any(is_empty);
            let is_outermost =
                row_index == 0 || row_index + 1 == column.len() || Some(row_index) == last_complete_index;
            let (label, has_number) = (column.value(row_index), columns.iter().any(is_number));
            let is_total = TOTAL_LABEL.is_match(label) && (is_sparse || label_count == 1 && is_outermost && has_number);
            ensure!(
                !(is_total || has_number && (has_own_empty_field || QUALIFIED_TOTAL_LABEL.is_match(label))),
                "line {} is a row of totals, to judge by `{label}`; delete it, or use a Parquet file if it is data",
                line_numbers[row_index]
            );
        }
    }
    Ok(())
}

pub fn parse_csv(text: &str) -> Result<RecordBatch> {
    // Excel reads and writes a first line such as `sep=;`.
    let (mut records, delimiter) = match text.as_bytes() {
        &[b's', b'e', b'p', b'=', delimiter, b'\n', ..] => {
            (RecordReader::new(&text["sep=;\n".len()..], delimiter.into(), 2), delimiter.into())
        }
        _ => detect_delimiter(text).map(|delimiter| (RecordReader::new(text, delimiter, 1), delimiter))?,
    };
    let header = records.next().context("it is empty")??;
    let names = header.fields.iter().map(|field| field.text.trim()).collect_vec();
    if let Some(name) = names.iter().find(|name| is_typed_value(name)) {
        bail!("its first line has the value `{name}`, but must name the columns");
    }
    let (mut builders, mut line_numbers) = (names.iter().map(|_| StringBuilder::new()).collect_vec(), Vec::new());
    for record in records {
        let Record { line_number, fields } = record?;
        let is_complete =
            fields.len() >= names.len() && fields[names.len()..].iter().all(|field| field.text.is_empty());
        ensure!(is_complete, "line {line_number} has {} fields, but the first has {}", fields.len(), names.len());
        for (builder, field) in builders.iter_mut().zip(&fields) {
            builder.append_option(Some(&field.text).filter(|text| !text.is_empty()));
        }
        line_numbers.push(line_number);
    }
    let all_texts = builders.iter_mut().map(StringBuilder::finish).collect_vec();
    // Spreadsheets pad and quote the numbers of accounting formats.
    let trim_texts = |texts: &StringArray| {
        let is_trimmed = texts.iter().flatten().all(|text| text.trim().len() == text.len());
        if is_trimmed { texts.clone() } else { map_texts(texts, |text| text.trim().to_owned()) }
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
    Ok(RecordBatch::try_from_iter_with_nullable(columns)?)
}
