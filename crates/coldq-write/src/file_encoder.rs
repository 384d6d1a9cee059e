//! Cuts a stream of rows into Parquet files, at a size limit and wherever the partition values change.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::partition;
use arrow::datatypes::{DataType, Schema};
use bytes::Bytes;
use coldq_catalog::NULL_DIRECTORY_VALUE;
use coldq_encoding::{ExchangeError, FileSchema};
use coldq_functions::kernels::evaluate_kernel;
use datafusion::common::{exec_datafusion_err, exec_err};
use datafusion::error::{DataFusionError, Result};
use datafusion::logical_expr::ColumnarValue;
use itertools::Itertools;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::file::metadata::{KeyValue, SortingColumn};
use parquet::file::properties::WriterProperties;
use parquet::schema::types::ColumnPath;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use crate::FileSink;
use crate::parquet_writer::{ParquetWriter, has_only_short_strings};

/// Leaves room for the footer and the page index in a file of 64 MiB.
const MAX_FILE_DATA_BYTES: usize = 63 << 20;
/// Rows that do not fit into a file are split until they are at most this large.
const MIN_SPLIT_BYTES: usize = 1 << 20;
/// Refuses a partition key with a value for nearly every row, whose requests would cost more than the scan.
const MAX_TASK_FILE_COUNT: usize = 30_000;
/// Identifies the error at that limit.
pub const FILE_COUNT_ADVICE: &str = "partition by fewer values";
/// Its value differs for each statement, and so does the ETag of a file with the same rows. A failed `COPY` relies on that.
const WRITE_ID_KEY: &str = "coldq.write_id";
const ESCAPED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');

pub(crate) struct EncodedFile {
    pub bytes: Bytes,
    pub partition_path: String,
}

pub(crate) struct FileEncoder {
    partition_indices: Vec<usize>,
    stored_indices: Vec<usize>,
    schema: FileSchema,
    properties: WriterProperties,
    open_file: Option<(ParquetWriter, String)>,
    file_count: usize,
}

/// The library's defaults give row groups of 2^20 rows, and a page index with pages of 20,000 rows.
fn create_properties(schema: &FileSchema, sink: &FileSink) -> WriterProperties {
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_key_value_metadata(Some(vec![create_write_id_entry(&sink.directory)]));
    for field in schema.arrow_schema.fields() {
        let path = ColumnPath::new(vec![field.name().clone()]);
        if matches!(field.data_type(), DataType::Timestamp(..)) {
            properties = properties.set_column_dictionary_enabled(path.clone(), false);
        }
        // Integers use this encoding once their dictionary is full.
        if matches!(field.data_type(), DataType::Timestamp(..) | DataType::Int64) {
            properties = properties.set_column_encoding(path, Encoding::DELTA_BINARY_PACKED);
        }
    }
    let leaves = &schema.parquet_schema;
    let declare_order = |name: &String| {
        let leaf_index = leaves.columns().iter().position(|leaf| leaf.path().parts() == std::slice::from_ref(name))?;
        Some(SortingColumn { column_idx: leaf_index as i32, descending: false, nulls_first: false })
    };
    let order = sink.sort_columns.iter().map_while(declare_order).collect_vec();
    properties.set_sorting_columns((!order.is_empty()).then_some(order)).build()
}

/// Returns the text of a partition directory for the first value of `values`, which is that of a cast to `VARCHAR`.
fn format_partition_value(values: &ArrayRef) -> Result<String> {
    let value = ColumnarValue::Array(values.slice(0, 1));
    let texts = evaluate_kernel("cast", &[value], &DataType::Utf8View)?.into_array(1)?;
    Ok(match texts.as_string_view().iter().flatten().next() {
        None => NULL_DIRECTORY_VALUE.to_owned(),
        Some(NULL_DIRECTORY_VALUE) => utf8_percent_encode(NULL_DIRECTORY_VALUE, NON_ALPHANUMERIC).to_string(),
        Some(text) => utf8_percent_encode(text, ESCAPED_CHARACTERS).to_string(),
    })
}

/// Returns the unencoded size of `array`. Arrow's own measure includes all elements of a sliced list.
fn count_slice_bytes(array: &dyn Array) -> Result<usize> {
    let count_elements = |offsets: &[i32], elements: &dyn Array| -> Result<usize> {
        let (start, end) = (offsets[0] as usize, offsets[offsets.len() - 1] as usize);
        Ok(size_of_val(offsets) + count_slice_bytes(&elements.slice(start, end - start))?)
    };
    match array.data_type() {
        DataType::List(_) => count_elements(array.as_list::<i32>().offsets(), array.as_list::<i32>().values()),
        DataType::Map(..) => count_elements(array.as_map().offsets(), array.as_map().entries()),
        // Only short strings remain views.
        DataType::Utf8View => Ok(array.len() * size_of::<u128>()),
        DataType::Struct(_) => array.as_struct().columns().iter().map(|field| count_slice_bytes(field)).sum(),
        _ => Ok(array.to_data().get_slice_memory_size()?),
    }
}

fn convert_error(error: ExchangeError) -> DataFusionError {
    exec_datafusion_err!("{error}")
}

impl FileEncoder {
    pub fn new(sink: &FileSink, schema: &Schema) -> Result<Self> {
        let (partition_indices, stored_indices) = sink.resolve_columns(schema)?;
        let schema =
            FileSchema::new(&schema.project(&stored_indices)?, &sink.text_leaf_indices).map_err(convert_error)?;
        let properties = create_properties(&schema, sink);
        Ok(Self { partition_indices, stored_indices, schema, properties, open_file: None, file_count: 0 })
    }

    fn create_writer(&self) -> Result<ParquetWriter> {
        let options = ArrowWriterOptions::new()
            .with_properties(self.properties.clone())
            .with_parquet_schema(self.schema.parquet_schema.clone());
        Ok(ParquetWriter::new(Arc::clone(&self.schema.arrow_schema), options)?)
    }

    /// Is [`FileSchema::convert_rows`], except that columns of short strings remain views.
    fn convert_columns(&self, rows: &RecordBatch) -> Result<Vec<ArrayRef>> {
        let convert_column = |(column_index, column): (usize, &ArrayRef)| {
            let is_text = *self.schema.arrow_schema.field(column_index).data_type() == DataType::Utf8;
            if is_text && has_only_short_strings(column) {
                Ok(Arc::clone(column))
            } else {
                self.schema.convert_column(column, column_index).map_err(convert_error)
            }
        };
        rows.columns().iter().enumerate().map(convert_column).collect()
    }

    /// Returns `name=value/` for each partition column of the first row.
    fn format_partition_path(&self, rows: &RecordBatch) -> Result<String> {
        let format_directory = |&index: &usize| {
            let name = utf8_percent_encode(rows.schema_ref().field(index).name(), ESCAPED_CHARACTERS);
            Ok(format!("{name}={}/", format_partition_value(rows.column(index))?))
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
            if self.open_file.as_ref().is_some_and(|(_, open_path)| *open_path != partition_path) {
                files.extend(self.finish_file()?);
            }
            let rows = self.convert_columns(&rows.project(&self.stored_indices)?)?;
            self.write_rows(&rows, &partition_path, &mut files)?;
        }
        Ok(files)
    }

    /// Appends the files that become full to `files`.
    fn write_rows(&mut self, columns: &[ArrayRef], partition_path: &str, files: &mut Vec<EncodedFile>) -> Result<()> {
        let byte_count = columns.iter().map(|column| count_slice_bytes(column)).sum::<Result<usize>>()?;
        let file_bytes = self.open_file.as_ref().map_or(0, |(writer, _)| writer.estimate_bytes());
        if file_bytes + byte_count > MAX_FILE_DATA_BYTES {
            let (row_count, middle) = (columns[0].len(), columns[0].len() / 2);
            if byte_count > MIN_SPLIT_BYTES && row_count > 1 {
                let slice_rows =
                    |offset, length| columns.iter().map(|column| column.slice(offset, length)).collect_vec();
                self.write_rows(&slice_rows(0, middle), partition_path, files)?;
                return self.write_rows(&slice_rows(middle, row_count - middle), partition_path, files);
            }
            files.extend(self.finish_file()?);
        }
        let mut writer = match self.open_file.take() {
            Some((writer, _)) => writer,
            None => self.create_writer()?,
        };
        writer.write_rows(columns)?;
        self.open_file = Some((writer, partition_path.to_owned()));
        Ok(())
    }

    pub fn finish_file(&mut self) -> Result<Option<EncodedFile>> {
        let Some((writer, partition_path)) = self.open_file.take() else { return Ok(None) };
        self.file_count += 1;
        if self.file_count > MAX_TASK_FILE_COUNT {
            return exec_err!("a task would write more than {MAX_TASK_FILE_COUNT} files; {FILE_COUNT_ADVICE}");
        }
        Ok(Some(EncodedFile { bytes: writer.finish_file()?, partition_path }))
    }

    /// Returns a file that holds only the schema.
    pub fn encode_empty_file(&self) -> Result<EncodedFile> {
        Ok(EncodedFile { bytes: self.create_writer()?.finish_file()?, partition_path: String::new() })
    }
}

/// Returns the entry that every file of the write to `directory` has in its footer.
pub(crate) fn create_write_id_entry(directory: &coldq_aws::ObjectLocation) -> KeyValue {
    KeyValue::new(WRITE_ID_KEY.to_owned(), directory.key.split_terminator('/').next_back().map(str::to_owned))
}
