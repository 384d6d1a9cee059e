//! Cuts a stream of rows into Parquet files, at a size limit and wherever the partition values change.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::partition;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use bytes::Bytes;
use coldq_catalog::NULL_DIRECTORY_VALUE;
use coldq_encoding::{convert_batch, get_storage_schema};
use datafusion::common::exec_err;
use datafusion::error::Result;
use itertools::Itertools;
use parquet::arrow::{ArrowSchemaConverter, ArrowWriter};
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::file::metadata::SortingColumn;
use parquet::file::properties::WriterProperties;
use parquet::schema::types::ColumnPath;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use crate::FileSink;

const TARGET_FILE_BYTES: usize = 64 << 20;
/// Refuses a partition key with a value for nearly every row, whose requests would cost more than the scan.
const MAX_TASK_FILE_COUNT: usize = 30_000;
const ESCAPED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');

pub(crate) struct EncodedFile {
    pub bytes: Bytes,
    pub partition_path: String,
}

pub(crate) struct FileEncoder {
    partition_indices: Vec<usize>,
    stored_indices: Vec<usize>,
    storage_schema: SchemaRef,
    properties: WriterProperties,
    open_file: Option<(ArrowWriter<Vec<u8>>, String)>,
    file_count: usize,
}

/// The library's defaults give row groups of 2^20 rows, and a page index with pages of 20,000 rows.
fn create_properties(schema: &Schema, sort_columns: &[String]) -> Result<WriterProperties> {
    let mut properties = WriterProperties::builder().set_compression(Compression::ZSTD(ZstdLevel::default()));
    for field in schema.fields() {
        let path = ColumnPath::new(vec![field.name().clone()]);
        if matches!(field.data_type(), DataType::Timestamp(..)) {
            properties = properties.set_column_dictionary_enabled(path.clone(), false);
        }
        // Integers use this encoding once their dictionary is full.
        if matches!(field.data_type(), DataType::Timestamp(..) | DataType::Int64) {
            properties = properties.set_column_encoding(path, Encoding::DELTA_BINARY_PACKED);
        }
    }
    let leaves = ArrowSchemaConverter::new().convert(schema)?;
    let declare_order = |name: &String| {
        let leaf_index = leaves.columns().iter().position(|leaf| leaf.path().parts() == std::slice::from_ref(name))?;
        Some(SortingColumn { column_idx: leaf_index as i32, descending: false, nulls_first: false })
    };
    let order = sort_columns.iter().map_while(declare_order).collect_vec();
    Ok(properties.set_sorting_columns((!order.is_empty()).then_some(order)).build())
}

impl FileEncoder {
    pub fn new(sink: &FileSink, schema: &Schema) -> Result<Self> {
        let (partition_indices, stored_indices) = sink.resolve_columns(schema)?;
        let storage_schema = get_storage_schema(&schema.project(&stored_indices)?);
        let properties = create_properties(&storage_schema, &sink.sort_columns)?;
        Ok(Self { partition_indices, stored_indices, storage_schema, properties, open_file: None, file_count: 0 })
    }

    fn create_writer(&self) -> Result<ArrowWriter<Vec<u8>>> {
        Ok(ArrowWriter::try_new(Vec::new(), Arc::clone(&self.storage_schema), Some(self.properties.clone()))?)
    }

    /// Returns `name=value/` for each partition column of the first row.
    fn format_partition_path(&self, rows: &RecordBatch) -> Result<String> {
        let format_directory = |&index: &usize| {
            let options = FormatOptions::new().with_null(NULL_DIRECTORY_VALUE).with_display_error(false);
            let value = ArrayFormatter::try_new(rows.column(index), &options)?.value(0).try_to_string()?;
            let [name, value] = [rows.schema_ref().field(index).name(), &value]
                .map(|text| utf8_percent_encode(text, ESCAPED_CHARACTERS));
            Ok(format!("{name}={value}/"))
        };
        self.partition_indices.iter().map(format_directory).collect()
    }

    /// Returns the files that `batch` completed, in row order.
    pub fn write_batch(&mut self, batch: &RecordBatch) -> Result<Vec<EncodedFile>> {
        let keys: Vec<ArrayRef> = self.partition_indices.iter().map(|&index| Arc::clone(batch.column(index))).collect();
        let ranges = if keys.is_empty() {
            std::iter::once(0..batch.num_rows()).collect_vec()
        } else {
            partition(&keys)?.ranges()
        };
        let mut files = Vec::new();
        for range in ranges.into_iter().filter(|range| !range.is_empty()) {
            let rows = batch.slice(range.start, range.len());
            let partition_path = self.format_partition_path(&rows)?;
            if let Some((writer, open_path)) = &self.open_file
                && (*open_path != partition_path
                    || writer.bytes_written() + writer.in_progress_size() >= TARGET_FILE_BYTES)
            {
                files.extend(self.finish_file()?);
            }
            let (mut writer, _) = match self.open_file.take() {
                Some(open_file) => open_file,
                None => (self.create_writer()?, String::new()),
            };
            writer.write(&convert_batch(&rows.project(&self.stored_indices)?, &self.storage_schema)?)?;
            self.open_file = Some((writer, partition_path));
        }
        Ok(files)
    }

    pub fn finish_file(&mut self) -> Result<Option<EncodedFile>> {
        let Some((writer, partition_path)) = self.open_file.take() else { return Ok(None) };
        self.file_count += 1;
        if self.file_count > MAX_TASK_FILE_COUNT {
            return exec_err!("a task would write more than {MAX_TASK_FILE_COUNT} files; partition by fewer values");
        }
        Ok(Some(EncodedFile { bytes: writer.into_inner()?.into(), partition_path }))
    }

    /// Returns a file that holds only the schema.
    pub fn encode_empty_file(&self) -> Result<EncodedFile> {
        Ok(EncodedFile { bytes: self.create_writer()?.into_inner()?.into(), partition_path: String::new() })
    }
}
