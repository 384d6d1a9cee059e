//! Reads a whole CSV file of the client's machine.

use std::fs::File;
use std::io::BufReader;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use arrow::array::RecordBatch;
use arrow::compute::cast;
use arrow::datatypes::DataType;
use coldq_functions::kernels::calendar::Zone;
use coldq_functions::types::{UTC, VARCHAR};
use futures::FutureExt;
use futures::io::AllowStdIo;
use itertools::Itertools;

use crate::conversion::ColumnBlock;
use crate::format::{Column, Format};
use crate::inference::{Sample, infer_format};
use crate::text::TextReader;
use crate::{Compression, CsvOptions};

const MAX_TEXT_BYTES: usize = 512 << 20;

fn read_text(path: &Path) -> Result<TextReader> {
    let (compression, _) = Compression::from_file_name(&path.to_string_lossy());
    let mut reader = TextReader::new(AllowStdIo::new(BufReader::new(File::open(path)?)), compression, 0);
    reader.fill_text(MAX_TEXT_BYTES).now_or_never().expect("a blocking source is always ready")?;
    ensure!(
        reader.is_finished && reader.get_lines().len() <= MAX_TEXT_BYTES,
        "it is longer than {MAX_TEXT_BYTES} bytes; upload it and name its URL"
    );
    Ok(reader)
}

/// Infers the types from all rows.
pub fn read_local_csv(path: &Path, max_column_count: usize) -> Result<RecordBatch> {
    let file_name = path.to_string_lossy();
    let reader = read_text(path).with_context(|| format!("cannot read `{file_name}`"))?;
    let sample = Sample::new(&file_name, &reader);
    let options = CsvOptions { drops_padding: true, max_column_count: Some(max_column_count), ..CsvOptions::default() };
    let Format { layout, columns } = infer_format(&options, &[sample])?;
    let (rows, zone) = (sample.split_rows(&layout)?, Zone::parse(UTC)?);
    let convert_column = |column: &Column| -> Result<_> {
        let values = ColumnBlock { layout: &layout, column, rows: &rows }.convert_fields(&zone)?;
        // A view takes 16 bytes even for one character, which counts toward the size limit of a local table.
        let values = if column.data_type == VARCHAR { cast(&values, &DataType::Utf8)? } else { values };
        Ok((column.name.clone(), values, true))
    };
    let columns: Vec<_> =
        columns.iter().map(convert_column).try_collect().map_err(|error| sample.locate_error(error))?;
    Ok(RecordBatch::try_from_iter_with_nullable(columns)?)
}
