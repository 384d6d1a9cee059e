//! Writes one Parquet file in memory.
//!
//! Integers, times, narrow decimals and short strings have their own encoder, since the library's took a quarter of a
//! sort's CPU time: see `journal/sort-cpu-time.md`. The library writes all other columns, and the footer.
//!
//! Invariant: the values, the statistics and the page bounds are those that the library's writer would give, with the footer
//! of [`finish_parquet_file`].

mod chunk_encoder;
#[cfg(test)]
mod tests;
mod values;

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, SchemaRef};
use bytes::Bytes;
use coldq_encoding::finish_parquet_file;
use coldq_pages::PageEncoder;
use itertools::{Itertools, izip};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::{ArrowColumnWriter, ArrowRowGroupWriterFactory, ArrowWriterOptions, compute_leaves};
use parquet::basic::Type as PhysicalType;
use parquet::errors::Result;
use parquet::file::properties::DEFAULT_MAX_ROW_GROUP_ROW_COUNT;
use parquet::file::writer::SerializedFileWriter;

use self::chunk_encoder::{ChunkEncoder, EncodeChunk};
use self::values::ShortString;

enum ColumnWriter {
    Flat(Box<dyn EncodeChunk>),
    /// One for each leaf.
    Library(Vec<ArrowColumnWriter>),
}

pub(crate) struct ParquetWriter {
    schema: SchemaRef,
    file: SerializedFileWriter<Vec<u8>>,
    library_factory: ArrowRowGroupWriterFactory,
    page_encoder: PageEncoder,
    /// For each column, whether it was ever given as `Utf8`.
    has_long_strings: Vec<bool>,
    /// Those of the open row group, if `row_count` is not 0.
    columns: Vec<ColumnWriter>,
    row_count: usize,
}

/// Returns true if [`ParquetWriter`] takes `array` for a `Utf8` column without a conversion.
pub(crate) fn has_only_short_strings(array: &dyn Array) -> bool {
    let strings = array.as_string_view_opt();
    strings.is_some_and(|strings| strings.data_buffers().is_empty() || strings.total_buffer_bytes_used() == 0)
}

impl ParquetWriter {
    /// Every field of `schema` is nullable, and `options` have the default level of Zstandard.
    pub fn new(schema: SchemaRef, options: ArrowWriterOptions) -> Result<Self> {
        let writer = ArrowWriter::try_new_with_options(Vec::new(), Arc::clone(&schema), options)?;
        let (file, library_factory) = writer.into_serialized_writer()?;
        let page_encoder = PageEncoder::new()?;
        let has_long_strings = vec![false; schema.fields().len()];
        Ok(Self { schema, file, library_factory, page_encoder, has_long_strings, columns: Vec::new(), row_count: 0 })
    }

    fn create_column_writers(&self) -> Result<Vec<ColumnWriter>> {
        use DataType::{Date32, Decimal128, Int32, Int64, Timestamp, Utf8};
        let (leaves, properties) = (self.file.schema_descr(), self.file.properties());
        let writers = self.library_factory.create_column_writers(self.file.flushed_row_groups().len())?;
        let writers =
            writers.into_iter().enumerate().chunk_by(|(leaf_index, _)| leaves.get_column_root_idx(*leaf_index));
        let choose_writer = |(column_index, writers)| {
            let (leaf_indices, writers): (Vec<usize>, _) = Iterator::unzip(writers);
            let leaf = leaves.column(leaf_indices[0]);
            ColumnWriter::Flat(match (self.schema.field(column_index).data_type(), leaf.physical_type()) {
                (Int32 | Date32 | Decimal128(..), PhysicalType::INT32) => {
                    ChunkEncoder::<i32>::create_boxed(leaf, properties)
                }
                (Int64 | Timestamp(..) | Decimal128(..), PhysicalType::INT64) => {
                    ChunkEncoder::<i64>::create_boxed(leaf, properties)
                }
                (Utf8, _) if !self.has_long_strings[column_index] => {
                    ChunkEncoder::<ShortString>::create_boxed(leaf, properties)
                }
                _ => return ColumnWriter::Library(writers),
            })
        };
        Ok(writers.into_iter().map(choose_writer).collect())
    }

    /// `arrays` have the types of the schema, or satisfy [`has_only_short_strings`].
    pub fn write_rows(&mut self, arrays: &[ArrayRef]) -> Result<()> {
        for (column_index, array) in arrays.iter().enumerate() {
            // A chunk has one encoder, so a column's first long string ends the row group.
            if *array.data_type() == DataType::Utf8
                && !std::mem::replace(&mut self.has_long_strings[column_index], true)
            {
                self.finish_row_group()?;
            }
        }
        let mut offset = 0;
        while offset < arrays[0].len() {
            if self.row_count == 0 {
                self.columns = self.create_column_writers()?;
            }
            let row_count = (arrays[0].len() - offset).min(DEFAULT_MAX_ROW_GROUP_ROW_COUNT - self.row_count);
            for (column, field, array) in izip!(&mut self.columns, self.schema.fields(), arrays) {
                let array = array.slice(offset, row_count);
                match column {
                    ColumnWriter::Flat(encoder) => encoder.write_values(&array, &mut self.page_encoder)?,
                    ColumnWriter::Library(writers) => {
                        let mut leaves = writers.iter_mut().zip_eq(compute_leaves(field, &array)?);
                        leaves.try_for_each(|(writer, leaf)| writer.write(&leaf))?;
                    }
                }
            }
            (offset, self.row_count) = (offset + row_count, self.row_count + row_count);
            if self.row_count == DEFAULT_MAX_ROW_GROUP_ROW_COUNT {
                self.finish_row_group()?;
            }
        }
        Ok(())
    }

    /// Leaves out the footer and the page index.
    pub fn estimate_bytes(&self) -> usize {
        let estimate_column = |column: &ColumnWriter| match column {
            ColumnWriter::Flat(encoder) => encoder.estimate_bytes(),
            ColumnWriter::Library(writers) => writers.iter().map(ArrowColumnWriter::get_estimated_total_bytes).sum(),
        };
        self.file.bytes_written() + self.columns.iter().map(estimate_column).sum::<usize>()
    }

    fn finish_row_group(&mut self) -> Result<()> {
        if std::mem::take(&mut self.row_count) == 0 {
            return Ok(());
        }
        let mut row_group = self.file.next_row_group()?;
        for column in std::mem::take(&mut self.columns) {
            match column {
                ColumnWriter::Flat(encoder) => {
                    let (bytes, description) = encoder.finish_chunk(&mut self.page_encoder)?;
                    row_group.append_column(&bytes, description)?;
                }
                ColumnWriter::Library(writers) => {
                    writers.into_iter().try_for_each(|writer| writer.close()?.append_to_row_group(&mut row_group))?;
                }
            }
        }
        row_group.close().map(drop)
    }

    pub fn finish_file(mut self) -> Result<Bytes> {
        self.finish_row_group()?;
        Ok(finish_parquet_file(self.file)?.into())
    }
}
