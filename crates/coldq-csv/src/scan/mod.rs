//! The plan node that reads CSV files.
//!
//! Invariant: each task emits its rows in the order of file and line, and they precede the rows of all later tasks. A row's
//! position has its file's index and its byte offset in that file's text, so it does not depend on the division into tasks.

mod reader;

use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::datatypes::SchemaRef;
use coldq_aws::ObjectStore;
use coldq_fragment::{
    BatchStream, DecodeContext, EncodeContext, Operator, Plan, ScanCounters, create_plan_properties, decode_record,
    encode_record, wrap_task_error,
};
use coldq_functions::kernels::calendar::Zone;
use coldq_functions::row_order::VirtualColumn;
use coldq_functions::types::UTC;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::col;
use datafusion::physical_expr::{EquivalenceProperties, PhysicalSortExpr};
use datafusion::physical_plan::PlanProperties;
use itertools::Itertools;

use self::reader::{CHUNK_BYTES, REQUEST_COUNT, read_batches};
use crate::Compression;
use crate::files::refuse_archived_files;
use crate::format::{Column, Format, Layout, Notation};
use crate::ranges::{FileRange, TextStatistics, divide_ranges};

// See journal/csv-scans.md.
const SPLIT_SECONDS_PER_BYTE: f64 = 2e-9;
const DECOMPRESSION_SECONDS_PER_BYTE: f64 = 2e-9;
const CONVERSION_SECONDS_PER_VALUE: f64 = 8e-9;

/// Under a limit, the scan has at most this many tasks if the rows take at most this many requests of each.
const MAX_LIMIT_TASK_COUNT: usize = 16;
const MAX_LIMIT_REQUEST_COUNT: usize = 64;

#[derive(Debug, Clone)]
pub struct CsvScan {
    pub(crate) schema: SchemaRef,
    /// Has the columns of `schema` that are not virtual, in their order.
    pub(crate) format: Arc<Format>,
    /// On the client those of all tasks, and on a worker its own.
    pub(crate) ranges: Arc<[FileRange]>,
    /// The plan above the scan stops each task after this many rows. Only the client's estimates read it.
    pub(crate) limit: Option<usize>,
    pub(crate) statistics: TextStatistics,
    pub(crate) store: Arc<dyn ObjectStore>,
    pub(crate) counters: Arc<ScanCounters>,
}

#[derive(serde::Serialize, serde::Deserialize)]
struct EncodedScan {
    schema: Vec<u8>,
    layout: Layout,
    /// The field index and the notation of each column that is not virtual.
    columns: Vec<(usize, Notation)>,
    statistics: TextStatistics,
    range_slot: u32,
}

impl CsvScan {
    pub fn get_byte_count(&self) -> u64 {
        self.ranges.iter().map(FileRange::count_bytes).sum()
    }

    /// Returns the number of parts into which the files can be divided.
    pub fn count_units(&self) -> usize {
        self.ranges.iter().map(|range| range.list_units().len()).sum()
    }

    pub fn estimate_row_count(&self) -> f64 {
        let text_bytes: f64 = self.ranges.iter().map(|range| range.estimate_text_bytes(self.statistics)).sum();
        (text_bytes / self.statistics.bytes_per_row).max(1.0)
    }

    pub fn estimate_cpu_seconds(&self) -> f64 {
        let estimate_text_seconds = |range: &FileRange| {
            let is_compressed = range.file.compression != Compression::None;
            range.estimate_text_bytes(self.statistics)
                * (SPLIT_SECONDS_PER_BYTE + f64::from(is_compressed) * DECOMPRESSION_SECONDS_PER_BYTE)
        };
        self.ranges.iter().map(estimate_text_seconds).sum::<f64>()
            + self.estimate_row_count() * self.format.columns.len() as f64 * CONVERSION_SECONDS_PER_VALUE
    }

    pub fn estimate_retrieval_dollars(&self) -> f64 {
        let estimate_dollars = |range: &FileRange| {
            range
                .file
                .storage_class
                .compute_retrieval_dollars(range.count_bytes().div_ceil(CHUNK_BYTES), range.count_bytes())
        };
        self.ranges.iter().map(estimate_dollars).sum()
    }

    /// Under a small limit, returns the number of tasks, and a scan of the bytes that they are expected to fetch.
    pub fn estimate_limited_scan(&self) -> Option<(u32, Self)> {
        let (text_bytes, statistics) = (self.limit? as f64 * self.statistics.bytes_per_row, self.statistics);
        let task_count = self.count_units().min(MAX_LIMIT_TASK_COUNT) as u32;
        let mut fetched_ranges = Vec::new();
        for task_ranges in divide_ranges(&self.ranges, task_count, statistics) {
            // A task is `REQUEST_COUNT` requests ahead of its rows.
            let (mut missing_bytes, mut request_count, mut spare_count) = (text_bytes, 0, REQUEST_COUNT);
            for chunk in task_ranges.iter().flat_map(|range| range.list_chunks(CHUNK_BYTES)) {
                if missing_bytes > 0.0 {
                    missing_bytes -= chunk.estimate_text_bytes(statistics);
                    request_count += 1;
                } else if spare_count > 0 {
                    spare_count -= 1;
                } else {
                    break;
                }
                if request_count > MAX_LIMIT_REQUEST_COUNT {
                    return None;
                }
                fetched_ranges.push(chunk);
            }
        }
        Some((task_count, Self { ranges: fetched_ranges.into(), limit: None, ..self.clone() }))
    }

    pub fn refuse_archived_files(&self) -> Result<()> {
        let files = self.ranges.iter().map(|range| range.file.as_ref());
        refuse_archived_files(files).map_err(|error| wrap_task_error(error.into()))
    }

    /// Returns the column by which the rows strictly ascend, within and across tasks, if the scan emits it.
    pub fn find_order(&self) -> Option<(usize, SortOptions)> {
        let column_index = self.schema.index_of(VirtualColumn::Position.get_field_name()).ok()?;
        Some((column_index, SortOptions { descending: false, nulls_first: false }))
    }
}

impl Operator for CsvScan {
    const NAME: &'static str = "CsvScanExec";

    fn get_schema(&self, _: &[Plan]) -> Result<SchemaRef> {
        Ok(Arc::clone(&self.schema))
    }

    fn get_properties(&self, _: &[Plan]) -> Result<Arc<PlanProperties>> {
        let mut properties = EquivalenceProperties::new(Arc::clone(&self.schema));
        if let Some((column_index, options)) = self.find_order() {
            let position = col(self.schema.field(column_index).name(), &self.schema)?;
            properties.add_ordering([PhysicalSortExpr::new(position, options)]);
        }
        Ok(Arc::new(
            Arc::unwrap_or_clone(create_plan_properties(Arc::clone(&self.schema))).with_eq_properties(properties),
        ))
    }

    fn describe_parameters(&self) -> String {
        let names = self.schema.fields().iter().map(|field| field.name()).join(", ");
        let first_url = self.ranges.first().map(|range| range.file.location.to_string()).unwrap_or_default();
        format!("{first_url}, files={}, bytes={}, columns=[{names}]", self.ranges.len(), self.get_byte_count())
    }

    fn execute(&self, _: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let zone_name = context.session_config().options().execution.time_zone.as_ref().map(ToString::to_string);
        Ok(read_batches(self.clone(), Zone::parse(zone_name.as_deref().unwrap_or(UTC))?))
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        let parts = divide_ranges(&self.ranges, context.get_task_count(), self.statistics);
        let parameters = parts.iter().map(|ranges| encode_record(ranges).map(Into::into)).try_collect()?;
        encode_record(&EncodedScan {
            schema: context.encode_schema(&self.schema)?,
            layout: self.format.layout.clone(),
            columns: self.format.columns.iter().map(|column| (column.field_index, column.notation.clone())).collect(),
            statistics: self.statistics,
            range_slot: context.add_task_parameters(parameters)?,
        })
    }

    fn decode(bytes: &[u8], _: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        let EncodedScan { schema, layout, columns, statistics, range_slot } = decode_record(bytes)?;
        let schema = context.decode_schema(&schema)?;
        let fields = schema.fields().iter().filter(|field| VirtualColumn::from_field_name(field.name()).is_none());
        let columns = fields.zip(columns).map(|(field, (field_index, notation))| Column {
            name: field.name().clone(),
            data_type: field.data_type().clone(),
            field_index,
            notation,
        });
        let task_ranges: Vec<FileRange> = decode_record(context.get_task_parameter(range_slot)?)?;
        // This scan cannot be stopped, so the pieces of its task have all rows.
        let piece = context.environment.piece.get_piece();
        let ranges = piece.list_row_cuts().fold(task_ranges, |ranges, (_, cut)| {
            divide_ranges(&ranges, cut.count, statistics).swap_remove(cut.index as usize)
        });
        Ok(Self {
            format: Arc::new(Format { layout, columns: columns.collect() }),
            schema,
            ranges: ranges.into(),
            limit: None,
            statistics,
            store: Arc::clone(&context.environment.store),
            counters: Arc::clone(&context.environment.scan_counters),
        })
    }
}
