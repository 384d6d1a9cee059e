//! Writes rows as Parquet, with the encodings, page sizes, statistics and page index of the `parquet` crate's writer.
//!
//! A row holds small codes instead of strings, so a dictionary is an array and a page's bounds are integer comparisons,
//! where the crate's column writers hash and compare every value. See `journal/tick-generator.md`.

mod column_encoder;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use coldq_encoding::finish_parquet_file;
use parquet::arrow::ArrowSchemaConverter;
use parquet::errors::Result;
use parquet::file::metadata::SortingColumn;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;

use self::column_encoder::{ColumnEncoder, PageBuffers};

/// The code of a NULL in a dictionary column.
pub const NULL_CODE: u32 = u32::MAX;
const PAGE_ROW_COUNT: usize = 20_480;

/// Appends one value for each row.
type ReadValues<Row, Value> = Box<dyn Fn(&[Row], &mut Vec<Value>)>;

enum ColumnValues<'a, Row> {
    Deltas(ReadValues<Row, i64>),
    /// A code is an index into `strings`, or else the value itself.
    Dictionary {
        read_codes: ReadValues<Row, u32>,
        strings: Option<&'a [&'a str]>,
    },
}

/// Every column is declared nullable, as pyarrow, DuckDB and Spark do by default.
pub struct Column<'a, Row> {
    field: Field,
    values: ColumnValues<'a, Row>,
}

impl<'a, Row> Column<'a, Row> {
    /// A delta-encoded column. `data_type` must be stored as `INT64`.
    pub fn from_integers(name: &str, data_type: DataType, get_value: impl Fn(&Row) -> i64 + 'static) -> Self {
        Self { field: Field::new(name, data_type, true), values: ColumnValues::Deltas(create_reader(get_value)) }
    }

    /// A dictionary-encoded `INT32` column. Its dictionary takes memory in proportion to the greatest value.
    pub fn from_small_integers(name: &str, get_value: impl Fn(&Row) -> u32 + 'static) -> Self {
        let values = ColumnValues::Dictionary { read_codes: create_reader(get_value), strings: None };
        Self { field: Field::new(name, DataType::Int32, true), values }
    }

    /// A dictionary-encoded column of `sorted_strings[get_code(row)]`.
    pub fn from_strings(name: &str, sorted_strings: &'a [&'a str], get_code: impl Fn(&Row) -> u32 + 'static) -> Self {
        assert!(sorted_strings.is_sorted(), "the strings of column `{name}` are not sorted");
        let values = ColumnValues::Dictionary { read_codes: create_reader(get_code), strings: Some(sorted_strings) };
        Self { field: Field::new(name, DataType::Utf8, true), values }
    }
}

fn create_reader<Row, Value>(get_value: impl Fn(&Row) -> Value + 'static) -> ReadValues<Row, Value> {
    Box::new(move |rows, values| values.extend(rows.iter().map(&get_value)))
}

pub struct RowWriter<'a, Row> {
    columns: &'a [Column<'a, Row>],
    file_writer: SerializedFileWriter<Vec<u8>>,
    buffers: PageBuffers,
    chunks: Vec<ColumnEncoder<'a, Row>>,
    max_row_group_row_count: usize,
    row_group_row_count: usize,
}

impl<'a, Row> RowWriter<'a, Row> {
    pub fn new(
        output: Vec<u8>,
        columns: &'a [Column<'a, Row>],
        sort_columns: &[&str],
        max_row_group_row_count: usize,
    ) -> Result<Self> {
        let schema = Schema::new(Vec::from_iter(columns.iter().map(|column| column.field.clone())));
        let create_sorting_column = |name: &&str| {
            Ok(SortingColumn { column_idx: schema.index_of(name)? as i32, descending: false, nulls_first: false })
        };
        let properties = WriterProperties::builder()
            .set_created_by(concat!("coldq-generate version ", env!("CARGO_PKG_VERSION")).to_owned())
            .set_sorting_columns(Some(sort_columns.iter().map(create_sorting_column).collect::<Result<_>>()?));
        let parquet_schema = ArrowSchemaConverter::new().convert(&schema)?.root_schema_ptr();
        Ok(Self {
            columns,
            file_writer: SerializedFileWriter::new(output, parquet_schema, Arc::new(properties.build()))?,
            buffers: PageBuffers::new()?,
            chunks: columns.iter().map(ColumnEncoder::new).collect(),
            max_row_group_row_count,
            row_group_row_count: 0,
        })
    }

    /// Removes and writes as many leading `rows` as fill whole pages.
    pub fn write_full_pages(&mut self, rows: &mut Vec<Row>) -> Result<()> {
        let mut written_count = 0;
        loop {
            let page_row_count = PAGE_ROW_COUNT.min(self.max_row_group_row_count - self.row_group_row_count);
            let Some(page_rows) = rows.get(written_count..written_count + page_row_count) else { break };
            self.write_page(page_rows)?;
            written_count += page_row_count;
        }
        rows.drain(..written_count);
        Ok(())
    }

    /// Writes `last_rows` and the footer. Returns the file and its row count.
    pub fn finish_file(mut self, mut last_rows: Vec<Row>) -> Result<(Vec<u8>, u64)> {
        self.write_full_pages(&mut last_rows)?;
        if !last_rows.is_empty() {
            self.write_page(&last_rows)?;
        }
        if self.row_group_row_count > 0 {
            self.write_row_group()?;
        }
        let row_count = self.file_writer.flushed_row_groups().iter().map(|group| group.num_rows() as u64).sum();
        Ok((finish_parquet_file(self.file_writer)?, row_count))
    }

    fn write_page(&mut self, rows: &[Row]) -> Result<()> {
        self.chunks.iter_mut().try_for_each(|chunk| chunk.append_page(rows, &mut self.buffers))?;
        self.row_group_row_count += rows.len();
        if self.row_group_row_count == self.max_row_group_row_count {
            self.write_row_group()?;
        }
        Ok(())
    }

    fn write_row_group(&mut self) -> Result<()> {
        let descriptors = self.file_writer.schema_descr().columns().to_vec();
        let chunks = std::mem::replace(&mut self.chunks, self.columns.iter().map(ColumnEncoder::new).collect());
        let mut row_group_writer = self.file_writer.next_row_group()?;
        for (chunk, descriptor) in chunks.into_iter().zip(descriptors) {
            let (bytes, metadata) = chunk.finish_chunk(descriptor, &mut self.buffers)?;
            row_group_writer.append_column(&bytes, metadata)?;
        }
        self.row_group_row_count = 0;
        row_group_writer.close().map(drop)
    }
}
