//! How long each operator takes on one worker.

pub(crate) use coldq_protocol::cost::{
    EXCHANGE_COMPRESSION_RATIO, LINK_BYTES_PER_SECOND, MAX_TASK_INPUT_BYTES, estimate_transfer_seconds,
};
use datafusion::arrow::datatypes::{DataType, Schema};

pub(crate) const DECODE_SECONDS_PER_VALUE: f64 = 3e-9;
pub(crate) const EXPRESSION_SECONDS_PER_ROW: f64 = 4e-9;
pub(crate) const AGGREGATE_SECONDS_PER_ROW: f64 = 20e-9;
pub(crate) const MERGE_SECONDS_PER_ROW: f64 = 80e-9;
pub(crate) const JOIN_BUILD_SECONDS_PER_ROW: f64 = 50e-9;
pub(crate) const JOIN_PROBE_SECONDS_PER_ROW: f64 = 25e-9;
pub(crate) const PAIR_SECONDS: f64 = 3e-9;
pub(crate) const SORT_SECONDS_PER_ROW: f64 = 150e-9;

pub(crate) fn estimate_row_bytes(schema: &Schema) -> f64 {
    let estimate_value_bytes = |data_type: &DataType| match data_type {
        DataType::Boolean | DataType::Null => 1,
        data_type if data_type.is_nested() => 64,
        data_type => data_type.primitive_width().unwrap_or(20),
    };
    schema.fields().iter().map(|field| estimate_value_bytes(field.data_type())).sum::<usize>().max(1) as f64
}
