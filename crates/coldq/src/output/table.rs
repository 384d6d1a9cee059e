//! A table for people. The leading rows set the column widths, so that any number of rows streams.

use std::ops::Range;

use anyhow::Result;
use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use coldq_client::format_count;
use console::{Alignment, measure_text_width, pad_str};
use futures::TryStreamExt;
use itertools::Itertools;

use super::text_types::{NestedStrings, convert_for_text};
use super::{BatchStream, Sink};
use crate::terminal::escape_control_characters;

const MEASURED_ROW_COUNT: usize = 1000;
/// Text is cut to fit a terminal, but not below this width. Numbers and times are never cut.
const MIN_CUT_WIDTH: usize = 24;

#[derive(Debug, Clone, Copy)]
pub struct TableLimits {
    pub max_row_count: u64,
    pub max_line_width: Option<usize>,
}

struct ColumnLayout {
    width: usize,
    alignment: Alignment,
    is_cut: bool,
}

pub async fn write_table(
    schema: &Schema,
    mut batches: BatchStream,
    row_count: u64,
    limits: TableLimits,
    sink: Sink<'_>,
) -> Result<()> {
    let header = schema.fields().iter().map(|field| escape_control_characters(field.name(), &[])).collect_vec();
    let mut remaining_row_count = row_count.min(limits.max_row_count) as usize;
    let mut read_rows = async || {
        let mut rows = Vec::new();
        while remaining_row_count > 0 && rows.len() < MEASURED_ROW_COUNT {
            let Some(batch) = batches.try_next().await? else { break };
            let batch = batch.slice(0, batch.num_rows().min(remaining_row_count));
            remaining_row_count -= batch.num_rows();
            rows.extend(format_cells(&convert_for_text(&batch, NestedStrings::Quoted)?)?);
        }
        anyhow::Ok(rows)
    };
    let mut rows = read_rows().await?;
    let layouts = lay_out_columns(schema, &header, &rows, limits.max_line_width);
    // Each group of columns repeats the rows, so they must all be in memory.
    let has_all_rows = rows.len() as u64 == row_count.min(limits.max_row_count);
    for columns in group_columns(&layouts, limits.max_line_width.filter(|_| has_all_rows)) {
        let layouts = &layouts[columns.clone()];
        write_rule(layouts, ["┌", "┬", "┐"], sink)?;
        write_row(layouts, &header[columns.clone()], sink)?;
        write_rule(layouts, ["├", "┼", "┤"], sink)?;
        while !rows.is_empty() {
            rows.iter().try_for_each(|row| write_row(layouts, &row[columns.clone()], sink))?;
            if has_all_rows {
                break;
            }
            rows = read_rows().await?;
        }
        write_rule(layouts, ["└", "┴", "┘"], sink)?;
    }
    if row_count > limits.max_row_count {
        writeln!(sink, "the first {} of {}; see --max-rows", limits.max_row_count, format_count(row_count, "row"))?;
    }
    Ok(())
}

fn format_cells(batch: &RecordBatch) -> Result<Vec<Vec<String>>> {
    let options = FormatOptions::new()
        .with_null("NULL")
        .with_timestamp_format(Some("%F %T%.f"))
        .with_timestamp_tz_format(Some("%F %T%.f%:z"));
    let formatters: Vec<_> =
        batch.columns().iter().map(|column| ArrayFormatter::try_new(column, &options)).try_collect()?;
    let format_row = |row_index| {
        formatters
            .iter()
            .map(|formatter| Ok(escape_control_characters(&formatter.value(row_index).try_to_string()?, &[])))
            .collect()
    };
    (0..batch.num_rows()).map(format_row).collect()
}

fn lay_out_columns(
    schema: &Schema,
    header: &[String],
    rows: &[Vec<String>],
    max_line_width: Option<usize>,
) -> Vec<ColumnLayout> {
    let measure_column = |index: usize| {
        let cells = rows.iter().map(|row| &row[index]).chain([&header[index]]);
        let alignment = if schema.field(index).data_type().is_numeric() { Alignment::Right } else { Alignment::Left };
        ColumnLayout { width: cells.map(|cell| measure_text_width(cell)).max().unwrap_or(0), alignment, is_cut: false }
    };
    let mut layouts = (0..header.len()).map(measure_column).collect_vec();
    for _ in max_line_width.unwrap_or(usize::MAX)..measure_line_width(&layouts) {
        let text_layouts = std::iter::zip(&mut layouts, schema.fields())
            .filter(|(layout, field)| !field.data_type().is_primitive() && layout.width > MIN_CUT_WIDTH);
        let Some((widest, _)) = text_layouts.max_by_key(|(layout, _)| layout.width) else { break };
        widest.width -= 1;
        widest.is_cut = true;
    }
    layouts
}

fn measure_line_width(layouts: &[ColumnLayout]) -> usize {
    1 + layouts.iter().map(|layout| layout.width + 3).sum::<usize>()
}

/// Splits the columns into consecutive groups, each of which fits in `max_line_width` or has one column.
fn group_columns(layouts: &[ColumnLayout], max_line_width: Option<usize>) -> Vec<Range<usize>> {
    let (mut groups, mut start) = (Vec::new(), 0);
    for index in 1..layouts.len() {
        if max_line_width.is_some_and(|max_width| measure_line_width(&layouts[start..=index]) > max_width) {
            groups.push(start..index);
            start = index;
        }
    }
    groups.push(start..layouts.len());
    groups
}

fn write_rule(layouts: &[ColumnLayout], [left, middle, right]: [&str; 3], sink: Sink) -> std::io::Result<()> {
    writeln!(sink, "{left}{}{right}", layouts.iter().map(|layout| "─".repeat(layout.width + 2)).format(middle))
}

fn write_row(layouts: &[ColumnLayout], cells: &[String], sink: Sink) -> std::io::Result<()> {
    let cells = std::iter::zip(cells, layouts).map(|(cell, layout)| {
        let is_cut = layout.is_cut && measure_text_width(cell) > layout.width;
        pad_str(cell, layout.width, layout.alignment, is_cut.then_some("…"))
    });
    writeln!(sink, "│ {} │", cells.format(" │ "))
}
