//! Writes a client's Parquet file with the types of an export.

use std::io::Write;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use datafusion::error::Result;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::WriterProperties;

use crate::file_schema::FileSchema;

/// Stores UUIDs and zoned times in Parquet's own types, where a result file has text and plain times.
pub struct LocalFileWriter<W: Write + Send> {
    schema: FileSchema,
    writer: ArrowWriter<W>,
}

impl<W: Write + Send> LocalFileWriter<W> {
    pub fn new(output: W, row_schema: &Schema) -> Result<Self> {
        let schema = FileSchema::new(row_schema, &[])?;
        let properties = WriterProperties::builder().set_compression(Compression::ZSTD(ZstdLevel::default())).build();
        // An embedded Arrow schema would make its readers take a UUID for 16 bytes.
        let options = ArrowWriterOptions::new()
            .with_properties(properties)
            .with_parquet_schema(schema.parquet_schema.clone())
            .with_skip_arrow_metadata(true);
        let writer = ArrowWriter::try_new_with_options(output, Arc::clone(&schema.arrow_schema), options)?;
        Ok(Self { schema, writer })
    }

    pub fn write_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        Ok(self.writer.write(&self.schema.convert_rows(batch)?)?)
    }

    /// Writes the footer and returns the output.
    pub fn finish(self) -> Result<W> {
        Ok(self.writer.into_inner()?)
    }
}
