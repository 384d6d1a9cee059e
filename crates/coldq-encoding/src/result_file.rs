//! Result files: ordinary Parquet, with the result's exact schema and a format version in the footer.

use std::io::Write;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::arrow::{ARROW_SCHEMA_META_KEY, ArrowWriter, encode_arrow_schema, parquet_to_arrow_schema};
use parquet::basic::{Compression, Encoding, LogicalType, ZstdLevel};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::ParquetError;
use parquet::file::metadata::{KeyValue, ParquetMetaDataReader};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{ColumnPath, SchemaDescriptor};

use crate::error::{ExchangeError, Result};
use crate::leaves::find_plain_layout;
use crate::{FileSchema, convert_batch, finish_parquet_file, get_storage_schema, has_unchecked_uuids, list_leaf_types};

const FORMAT_VERSION: u8 = 1;
const VERSION_KEY: &str = "coldq.result_version";
const SCHEMA_KEY: &str = "coldq.result_schema";
/// The client fetches and decodes whole files, several at a time. At 50 MiB/s, this is 160 ms for the first rows.
const TARGET_FILE_BYTES: usize = 8 << 20;
/// Bounds the decoded size of a file whose rows compress very well.
const MAX_FILE_ROW_COUNT: u64 = 1 << 20;
const BATCH_ROW_COUNT: usize = 8192;

fn has_uuid_leaf(schema: &SchemaDescriptor) -> bool {
    schema.columns().iter().any(|leaf| leaf.logical_type_ref() == Some(&LogicalType::Uuid))
}

/// Returns the schema of a file that stores each UUID as text.
fn create_text_schema(schema: &Schema) -> Result<FileSchema> {
    let leaf_count =
        get_storage_schema(schema).fields().iter().flat_map(|field| list_leaf_types(field.data_type())).count();
    FileSchema::new(schema, &Vec::from_iter(0..leaf_count))
}

fn drain_buffer(buffer: &mut Vec<u8>, output: &mut impl Write) -> Result<()> {
    Ok(output.write_all(&std::mem::take(buffer)).map_err(ParquetError::from)?)
}

/// Writes batches of a result's schema as one Parquet file.
pub struct ResultParquetWriter<W: Write + Send> {
    schema: FileSchema,
    writer: ArrowWriter<Vec<u8>>,
    output: W,
}

impl<W: Write + Send> ResultParquetWriter<W> {
    pub fn new(output: W, schema: &SchemaRef) -> Result<Self> {
        Self::with_file_schema(output, schema, FileSchema::new(schema, &[])?)
    }

    fn with_file_schema(output: W, schema: &SchemaRef, file_schema: FileSchema) -> Result<Self> {
        if schema.fields().is_empty() {
            return Err(ArrowError::SchemaError("a result needs at least one column".into()).into());
        }
        let encoded_schema = hex::encode(StreamWriter::try_new(Vec::new(), schema)?.into_inner()?);
        let mut properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_key_value_metadata(Some(vec![
                KeyValue::new(VERSION_KEY.into(), FORMAT_VERSION.to_string()),
                KeyValue::new(SCHEMA_KEY.into(), encoded_schema),
            ]));
        for field in file_schema.arrow_schema.fields() {
            if matches!(field.data_type(), DataType::Timestamp(..)) {
                let path = ColumnPath::new(vec![field.name().clone()]);
                properties = properties
                    .set_column_dictionary_enabled(path.clone(), false)
                    .set_column_encoding(path, Encoding::DELTA_BINARY_PACKED);
            }
        }
        // An embedded Arrow schema would make its readers take a UUID for 16 bytes.
        let options = ArrowWriterOptions::new()
            .with_properties(properties.build())
            .with_parquet_schema(file_schema.parquet_schema.clone())
            .with_skip_arrow_metadata(has_uuid_leaf(&file_schema.parquet_schema));
        let writer = ArrowWriter::try_new_with_options(Vec::new(), file_schema.arrow_schema.clone(), options)?;
        Ok(Self { schema: file_schema, writer, output })
    }

    /// Writes no row if it fails with [`ExchangeError::InvalidUuid`].
    pub fn write_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        self.writer.write(&self.schema.convert_rows(batch)?)?;
        drain_buffer(self.writer.inner_mut(), &mut self.output)
    }

    fn into_joiner(self) -> Result<ResultFileJoiner<W>> {
        Ok(ResultFileJoiner { writer: self.writer.into_serialized_writer()?.0, output: self.output })
    }

    /// Writes the footer and returns the output.
    pub fn finish(self) -> Result<W> {
        self.into_joiner()?.finish()
    }

    fn estimate_file_bytes(&self) -> usize {
        self.writer.bytes_written() + self.writer.in_progress_size()
    }
}

#[derive(Debug, Clone)]
pub struct ResultFile {
    pub bytes: Bytes,
    pub row_count: u64,
}

/// Cuts a stream of batches into files of bounded size.
pub struct ResultFileWriter {
    schema: SchemaRef,
    /// True if a UUID column may have other text, as `coalesce(id, note)` can, or has had some, or may be in a list of a
    /// rare layout.
    stores_uuids_as_text: bool,
    open_file: Option<ResultParquetWriter<Vec<u8>>>,
    open_row_count: u64,
}

impl ResultFileWriter {
    pub fn new(schema: SchemaRef) -> Self {
        let stores_uuids_as_text = (get_storage_schema(&schema).flattened_fields().iter())
            .any(|field| find_plain_layout(field.data_type()).is_some())
            || schema.fields().iter().any(|field| has_unchecked_uuids(field));
        Self { schema, stores_uuids_as_text, open_file: None, open_row_count: 0 }
    }

    /// Returns true if the file is full.
    fn append_rows(&mut self, rows: &RecordBatch) -> Result<bool> {
        let file = match &mut self.open_file {
            Some(file) => file,
            None if self.stores_uuids_as_text => {
                let file_schema = create_text_schema(&self.schema)?;
                self.open_file.insert(ResultParquetWriter::with_file_schema(Vec::new(), &self.schema, file_schema)?)
            }
            None => self.open_file.insert(ResultParquetWriter::new(Vec::new(), &self.schema)?),
        };
        file.write_batch(rows)?;
        self.open_row_count += rows.num_rows() as u64;
        Ok(file.estimate_file_bytes() >= TARGET_FILE_BYTES || self.open_row_count >= MAX_FILE_ROW_COUNT)
    }

    /// Returns the files that this batch completed, in row order.
    pub fn write_batch(&mut self, batch: &RecordBatch) -> Result<Vec<ResultFile>> {
        let mut files = Vec::new();
        for offset in (0..batch.num_rows()).step_by(BATCH_ROW_COUNT) {
            let rows = batch.slice(offset, BATCH_ROW_COUNT.min(batch.num_rows() - offset));
            let is_full = match self.append_rows(&rows) {
                Err(ExchangeError::InvalidUuid { .. }) => {
                    files.extend(self.finish()?.filter(|file| file.row_count > 0));
                    self.stores_uuids_as_text = true;
                    self.append_rows(&rows)?
                }
                result => result?,
            };
            if is_full {
                files.extend(self.finish()?);
            }
        }
        Ok(files)
    }

    /// Returns the last file, or `None` if no rows are left.
    pub fn finish(&mut self) -> Result<Option<ResultFile>> {
        let row_count = std::mem::take(&mut self.open_row_count);
        self.open_file.take().map(|file| Ok(ResultFile { bytes: file.finish()?.into(), row_count })).transpose()
    }

    /// Returns a file without rows, which still records the schema.
    pub fn encode_empty_file(schema: &SchemaRef) -> Result<ResultFile> {
        Ok(ResultFile { bytes: ResultParquetWriter::new(Vec::new(), schema)?.finish()?.into(), row_count: 0 })
    }
}

/// Joins the files of one result into a single Parquet file by copying their row groups, without decoding them.
pub struct ResultFileJoiner<W: Write + Send> {
    writer: SerializedFileWriter<Vec<u8>>,
    output: W,
}

impl<W: Write + Send> ResultFileJoiner<W> {
    pub fn new(output: W, schema: &SchemaRef) -> Result<Self> {
        ResultParquetWriter::new(output, schema)?.into_joiner()
    }

    /// Gives the output the Parquet schema and the key-value metadata of `file_bytes`, and appends its rows.
    pub fn from_first_file(output: W, file_bytes: &Bytes) -> Result<Self> {
        let footer = ParquetMetaDataReader::new().parse_and_finish(file_bytes)?;
        let metadata = footer.file_metadata();
        let properties = WriterProperties::builder().set_key_value_metadata(metadata.key_value_metadata().cloned());
        let schema = metadata.schema_descr().root_schema_ptr();
        let mut joiner =
            Self { writer: SerializedFileWriter::new(Vec::new(), schema, properties.build().into())?, output };
        joiner.append_file(file_bytes)?;
        Ok(joiner)
    }

    pub fn append_file(&mut self, file_bytes: &Bytes) -> Result<()> {
        for row_group in ParquetMetaDataReader::new().parse_and_finish(file_bytes)?.row_groups() {
            let mut row_group_writer = self.writer.next_row_group()?;
            for column in row_group.columns() {
                let chunk = ColumnCloseResult {
                    bytes_written: column.compressed_size() as u64,
                    rows_written: row_group.num_rows() as u64,
                    metadata: column.clone(),
                    bloom_filter: None,
                    column_index: None,
                    offset_index: None,
                };
                row_group_writer.append_column(file_bytes, chunk)?;
            }
            row_group_writer.close()?;
            drain_buffer(self.writer.inner_mut(), &mut self.output)?;
        }
        Ok(())
    }

    /// Writes the footer and returns the output.
    pub fn finish(mut self) -> Result<W> {
        drain_buffer(&mut finish_parquet_file(self.writer)?, &mut self.output)?;
        Ok(self.output)
    }
}

/// Iterates over the batches of a result file, in the result's own schema.
pub struct ResultFileReader {
    schema: SchemaRef,
    reader: ParquetRecordBatchReader,
}

impl ResultFileReader {
    pub fn new(file_bytes: Bytes) -> Result<Self> {
        let mut footer = ArrowReaderMetadata::load(&file_bytes, ArrowReaderOptions::new())?;
        let get_footer_value = |key: &str| {
            let entries = footer.metadata().file_metadata().key_value_metadata();
            let value = entries.and_then(|entries| entries.iter().find(|entry| entry.key == key)?.value.clone());
            value.ok_or_else(|| ExchangeError::Corrupt(format!("a result file's footer has no `{key}`")))
        };
        let actual_version = get_footer_value(VERSION_KEY)?;
        if actual_version != FORMAT_VERSION.to_string() {
            return Err(ExchangeError::UnknownVersion { actual_version, expected_version: FORMAT_VERSION });
        }
        let encoded_schema = hex::decode(get_footer_value(SCHEMA_KEY)?)
            .map_err(|error| ExchangeError::Corrupt(format!("`{SCHEMA_KEY}` is not hexadecimal: {error}")))?;
        let schema = StreamReader::try_new(encoded_schema.as_slice(), None)?.schema();
        if has_uuid_leaf(footer.parquet_schema()) {
            let omitted_schema = encode_arrow_schema(&FileSchema::new(&schema, &[])?.arrow_schema);
            let entries = vec![KeyValue::new(ARROW_SCHEMA_META_KEY.into(), omitted_schema)];
            let arrow_schema = parquet_to_arrow_schema(footer.parquet_schema(), Some(&entries))?;
            let options = ArrowReaderOptions::new().with_schema(arrow_schema.into());
            footer = ArrowReaderMetadata::try_new(footer.metadata().clone(), options)?;
        }
        let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(file_bytes, footer);
        Ok(Self { schema, reader: builder.with_batch_size(BATCH_ROW_COUNT).build()? })
    }

    pub fn get_schema(&self) -> SchemaRef {
        self.schema.clone()
    }
}

impl Iterator for ResultFileReader {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        let stored_batch = self.reader.next()?;
        Some(stored_batch.and_then(|batch| convert_batch(&batch, &self.schema)).map_err(ExchangeError::from))
    }
}
