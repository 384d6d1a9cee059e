//! Physical operators for ASOF joins, band joins and windows, and faster aggregates, hash joins and sorts.
//!
//! No operator here requires sorted input. Each detects the order that it receives and uses it.

pub mod asof;
pub mod band;
mod batch_buffer;
mod batches;
mod buffer_rows;
pub mod capture;
pub mod cells;
mod early_scans;
mod expressions;
mod filter;
pub mod hash_aggregate;
mod hash_join;
pub mod join_bloom_filter;
mod key_interner;
mod key_table;
mod nested_loop;
pub mod recursive_union;
mod sort;
mod specialize;
mod spill;
mod spill_files;
mod spilled_partitions;
mod time_encoding;
mod time_index;
pub mod window;

use coldq_fragment::{NodeCodec, OperatorCodec};
use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use datafusion::arrow::datatypes::DataType;
use datafusion::error::Result;

pub use crate::buffer_rows::BufferRows;
pub use crate::hash_join::{NearestHint, bind_filter_operand};
pub use crate::specialize::{SPECIALIZER, specialize_node};
pub use crate::spill_files::{SpillDisk, is_spill_limit_error};
pub use crate::time_encoding::fits_in_i64;

/// The codecs of the scans, of the file writer and of this crate's nodes.
pub const NODE_CODECS: &[&dyn NodeCodec] = &[
    &coldq_scan::TableScanCodec,
    OperatorCodec::<coldq_csv::CsvScan>::INSTANCE,
    OperatorCodec::<coldq_write::WriteFiles>::INSTANCE,
    OperatorCodec::<coldq_scan::ListSplits>::INSTANCE,
    OperatorCodec::<coldq_scan::ScanListedSplits>::INSTANCE,
    OperatorCodec::<coldq_scan::SelectUncoveredRows>::INSTANCE,
    OperatorCodec::<coldq_scan::SummarizeDomain>::INSTANCE,
    &asof::AsofJoinCodec,
    &asof::AsofSideOutputCodec,
    &cells::SelectPieceCodec,
    OperatorCodec::<BufferRows>::INSTANCE,
    OperatorCodec::<asof::HistoryScan>::INSTANCE,
    OperatorCodec::<asof::ShareRightScan>::INSTANCE,
    OperatorCodec::<band::BandAggregate>::INSTANCE,
    OperatorCodec::<band::BandJoin>::INSTANCE,
    OperatorCodec::<band::ReadCellOutput>::INSTANCE,
    OperatorCodec::<band::RouteBands>::INSTANCE,
    OperatorCodec::<capture::CaptureColumns>::INSTANCE,
    OperatorCodec::<capture::ReadCapturedColumns>::INSTANCE,
    OperatorCodec::<cells::CopyToTasks>::INSTANCE,
    OperatorCodec::<cells::DivideCells>::INSTANCE,
    OperatorCodec::<cells::RouteToCells>::INSTANCE,
    OperatorCodec::<cells::RouteIntervalsToCells>::INSTANCE,
    OperatorCodec::<cells::SelectCell>::INSTANCE,
    OperatorCodec::<hash_aggregate::CountDisjointSets>::INSTANCE,
    OperatorCodec::<hash_aggregate::CountSets>::INSTANCE,
    OperatorCodec::<hash_aggregate::SplitSets>::INSTANCE,
    OperatorCodec::<join_bloom_filter::ApplyBloomFilter>::INSTANCE,
    OperatorCodec::<join_bloom_filter::BuildBloomFilter>::INSTANCE,
    OperatorCodec::<join_bloom_filter::CaptureKeyHashes>::INSTANCE,
    OperatorCodec::<join_bloom_filter::ReadKeyHashes>::INSTANCE,
    OperatorCodec::<recursive_union::RecursionInput>::INSTANCE,
    OperatorCodec::<recursive_union::RecursiveUnion>::INSTANCE,
    OperatorCodec::<window::AppendTaskIndex>::INSTANCE,
    OperatorCodec::<window::KeepTopRows>::INSTANCE,
    OperatorCodec::<window::MergeStates>::INSTANCE,
    OperatorCodec::<window::ReadBoundaryRows>::INSTANCE,
    OperatorCodec::<window::ResumeWindows>::INSTANCE,
    OperatorCodec::<window::SplitBoundaryRows>::INSTANCE,
    OperatorCodec::<window::SummarizeParts>::INSTANCE,
];

/// Returns the bytes of the rows of `batch`. Buffers that many batches share, such as a Parquet dictionary page or an
/// exchange slice, are not counted once for each batch.
fn get_slice_memory_size(batch: &RecordBatch) -> Result<usize> {
    let get_column_size = |column: &ArrayRef| {
        Ok(match column.data_type() {
            // Summing the lengths would read every view.
            DataType::Utf8View if column.as_string_view().data_buffers().is_empty() => 16 * column.len(),
            DataType::Utf8View => 16 * column.len() + column.as_string_view().total_buffer_bytes_used(),
            DataType::BinaryView => 16 * column.len() + column.as_binary_view().total_buffer_bytes_used(),
            DataType::Dictionary(..) => column.as_any_dictionary().keys().to_data().get_slice_memory_size()?,
            _ => column.to_data().get_slice_memory_size()?,
        })
    };
    batch.columns().iter().map(get_column_size).sum()
}
