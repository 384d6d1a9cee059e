//! Result files: ordinary Parquet, with the result's exact schema and a format version in the footer.

use std::io::Write;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::column::writer::ColumnCloseResult;
use parquet::file::metadata::{KeyValue, ParquetMetaDataReader};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::ColumnPath;

use crate::error::{ExchangeError, Result};
use crate::result_types::{convert_batch, get_storage_schema};

const FORMAT_VERSION: u8 = 1;
const VERSION_KEY: &str = "coldq.result_version";
const SCHEMA_KEY: &str = "coldq.result_schema";
/// The client fetches and decodes whole files, several at a time. At 50 MiB/s, this is 160 ms for the first rows.
const TARGET_FILE_BYTES: usize = 8 << 20;
/// Bounds the decoded size of a file whose rows compress very well.
const MAX_FILE_ROW_COUNT: u64 = 1 << 20;
const BATCH_ROW_COUNT: usize = 8192;

/// Writes batches of a result's schema as one Parquet file.
pub struct ResultParquetWriter<W: Write + Send> {
    storage_schema: SchemaRef,
    writer: ArrowWriter<W>,
}

impl<W: Write + Send> ResultParquetWriter<W> {
    pub fn new(output: W, schema: &SchemaRef) -> Result<Self> {
        if schema.fields().is_empty() {
            return Err(ArrowError::SchemaError("a result needs at least one column".into()).into());
        }
        let storage_schema = get_storage_schema(schema);
        let encoded_schema = hex::encode(StreamWriter::try_new(Vec::new(), schema)?.into_inner()?);
        let mut properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_key_value_metadata(Some(vec![
                KeyValue::new(VERSION_KEY.into(), FORMAT_VERSION.to_string()),
                KeyValue::new(SCHEMA_KEY.into(), encoded_schema),
            ]));
        for field in storage_schema.fields() {
            if matches!(field.data_type(), DataType::Timestamp(..)) {
                let path = ColumnPath::new(vec![field.name().clone()]);
                properties = properties
                    .set_column_dictionary_enabled(path.clone(), false)
                    .set_column_encoding(path, Encoding::DELTA_BINARY_PACKED);
            }
        }
        let writer = ArrowWriter::try_new(output, storage_schema.clone(), Some(properties.build()))?;
        Ok(Self { storage_schema, writer })
    }

    pub fn write_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        Ok(self.writer.write(&convert_batch(batch, &self.storage_schema)?)?)
    }

    /// Writes the footer and returns the output.
    pub fn finish(self) -> Result<W> {
        Ok(self.writer.into_inner()?)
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
    open_file: Option<ResultParquetWriter<Vec<u8>>>,
    open_row_count: u64,
}

impl ResultFileWriter {
    pub fn new(schema: SchemaRef) -> Self {
        Self { schema, open_file: None, open_row_count: 0 }
    }

    /// Returns the files that this batch completed, in row order.
    pub fn write_batch(&mut self, batch: &RecordBatch) -> Result<Vec<ResultFile>> {
        let mut files = Vec::new();
        for offset in (0..batch.num_rows()).step_by(BATCH_ROW_COUNT) {
            let rows = batch.slice(offset, BATCH_ROW_COUNT.min(batch.num_rows() - offset));
            let file = match &mut self.open_file {
                Some(file) => file,
                None => self.open_file.insert(ResultParquetWriter::new(Vec::new(), &self.schema)?),
            };
            file.write_batch(&rows)?;
            self.open_row_count += rows.num_rows() as u64;
            if file.estimate_file_bytes() >= TARGET_FILE_BYTES || self.open_row_count >= MAX_FILE_ROW_COUNT {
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
    writer: SerializedFileWriter<W>,
}

impl<W: Write + Send> ResultFileJoiner<W> {
    pub fn new(output: W, schema: &SchemaRef) -> Result<Self> {
        Ok(Self { writer: ResultParquetWriter::new(output, schema)?.writer.into_serialized_writer()?.0 })
    }

    /// Gives the output the Parquet schema and the key-value metadata of `file_bytes`, and appends its rows.
    pub fn from_first_file(output: W, file_bytes: &Bytes) -> Result<Self> {
        let footer = ParquetMetaDataReader::new().parse_and_finish(file_bytes)?;
        let metadata = footer.file_metadata();
        let properties = WriterProperties::builder().set_key_value_metadata(metadata.key_value_metadata().cloned());
        let schema = metadata.schema_descr().root_schema_ptr();
        let mut joiner = Self { writer: SerializedFileWriter::new(output, schema, properties.build().into())? };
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
        }
        Ok(())
    }

    /// Writes the footer and returns the output.
    pub fn finish(self) -> Result<W> {
        Ok(self.writer.into_inner()?)
    }
}

/// Iterates over the batches of a result file, in the result's own schema.
pub struct ResultFileReader {
    schema: SchemaRef,
    reader: ParquetRecordBatchReader,
}

impl ResultFileReader {
    pub fn new(file_bytes: Bytes) -> Result<Self> {
        let builder = ParquetRecordBatchReaderBuilder::try_new(file_bytes)?;
        let get_footer_value = |key: &str| {
            let entries = builder.metadata().file_metadata().key_value_metadata();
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
