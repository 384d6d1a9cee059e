//! Refuses the rows of totals that spreadsheets add to a CSV file.

use std::sync::LazyLock;

use arrow::array::{Array, ArrayRef, AsArray, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use itertools::Itertools;
use regex::Regex;

use super::columns::compile_pattern;
use crate::records::Record;
use crate::text::LineError;

static TOTAL_LABEL: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"(?i:(grand |sub-?)?totals?|sum:) ?:?|Sum"));
static QUALIFIED_TOTAL_LABEL: LazyLock<Regex> = LazyLock::new(|| compile_pattern("(?i)(grand |sub-?)totals? ?:?"));
static GROUP_TOTAL_LABEL: LazyLock<Regex> = LazyLock::new(|| compile_pattern("(?i).+ total"));
static TEXT_WITH_TOTAL: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"(?is)((sub)?totals?|sum)\b.*|.*\b((sub)?totals?|sum)\W*"));
const RELATIVE_TOLERANCE: f64 = 1e-9;

pub fn describe_total(label: &str) -> String {
    format!(
        "is a row of totals, to judge by `{label}`; delete it, or if it is data, use a Parquet file or `columns` of read_csv"
    )
}

pub fn has_total_label(texts: &StringArray) -> bool {
    texts.iter().flatten().any(|text| TOTAL_LABEL.is_match(text))
}

/// Returns the label of a `record` that starts with a word such as `Total`, and has a number.
pub fn find_total_label(record: Record<'_>) -> Option<String> {
    let texts = || record.list_fields().map(|field| field.decode_text(true));
    let label = texts().find(|text| !text.is_empty()).filter(|text| TOTAL_LABEL.is_match(text))?;
    texts().any(|text| text.contains(|character: char| character.is_ascii_digit())).then(|| label.into_owned())
}

/// A name such as `Total` may be data. So it is a label only before just numbers and empty fields,
/// beside a field that no other row leaves empty, or if it occurs once in its column, beside a number in the first or the
/// last row, or the last complete one. A column that is always empty counts for nothing.
pub fn check_totals(columns: &[StringArray], line_numbers: &[u64]) -> Result<(), LineError> {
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
            let is_number = |column: &StringArray| {
                column.is_valid(row_index)
                    && column.value(row_index).contains(|character: char| character.is_ascii_digit())
            };
            let is_outermost =
                row_index == 0 || row_index + 1 == column.len() || Some(row_index) == last_complete_index;
            let (label, has_number) = (column.value(row_index), columns.iter().any(is_number));
            let text_count = columns.iter().filter(|other| other.is_valid(row_index) && !is_number(other)).count();
            let is_first_value = columns[..column_index].iter().all(|other| other.is_null(row_index));
            let is_sparse = is_first_value && text_count == 1 && !is_complete(&row_index);
            let is_total = TOTAL_LABEL.is_match(label)
                && (is_sparse || has_own_empty_field || label_count == 1 && is_outermost && has_number);
            if is_total || has_number && (has_own_empty_field || QUALIFIED_TOTAL_LABEL.is_match(label)) {
                return Err(LineError { line_number: line_numbers[row_index], predicate: describe_total(label) });
            }
        }
    }
    Ok(())
}

/// Whether each of `rows` with a label has the sum of the other rows since the previous label, or since the start.
fn has_group_sums(rows: impl Iterator<Item = (f64, bool)>) -> bool {
    let (mut group_sum, mut total_sum, mut addend_count, mut max_addend_count) = (0.0, 0.0, 0, 0);
    for (value, has_label) in rows {
        if has_label {
            let is_equal = |sum: f64| (sum - value).abs() <= RELATIVE_TOLERANCE * value.abs();
            if !is_equal(group_sum) && !is_equal(total_sum) {
                return false;
            }
            max_addend_count = max_addend_count.max(addend_count);
            (group_sum, addend_count) = (0.0, 0);
        } else {
            (group_sum, total_sum) = (group_sum + value, total_sum + value);
            addend_count += usize::from(value != 0.0);
        }
    }
    // A value that merely repeats is no evidence.
    max_addend_count > 1
}

/// Refuses the rows whose text starts or ends with a word such as `total`, if they have the sums of the rows above them,
/// or if several have the sums of the rows below them.
pub fn check_group_sums(columns: &[ArrayRef], line_numbers: &[u64]) -> Result<(), LineError> {
    for texts in columns.iter().filter_map(|column| column.as_string_opt::<i32>()) {
        let has_labels = texts.iter().map(|text| text.is_some_and(|text| TEXT_WITH_TOTAL.is_match(text))).collect_vec();
        let Some(row_index) = has_labels.iter().position(|&has_label| has_label) else { continue };
        let has_several_labels = has_labels[row_index + 1..].contains(&true);
        for column in columns.iter().filter(|column| column.data_type().is_numeric()) {
            let numbers = cast(column, &DataType::Float64).expect("numbers can be cast to DOUBLE");
            let values = numbers.as_primitive::<Float64Type>().iter().map(Option::unwrap_or_default).collect_vec();
            // Of the row numbers 1, 2 and 3, the last is also a sum.
            let is_row_number = values.iter().tuple_windows().all(|(previous, next)| (next - previous).abs() == 1.0);
            let rows = values.into_iter().zip(has_labels.iter().copied());
            if !is_row_number && (has_group_sums(rows.clone()) || has_several_labels && has_group_sums(rows.rev())) {
                return Err(LineError {
                    line_number: line_numbers[row_index],
                    predicate: describe_total(texts.value(row_index)),
                });
            }
        }
    }
    Ok(())
}
