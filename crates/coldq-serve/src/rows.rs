//! The rows behind a ticket.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use arrow_flight::FlightData;
use arrow_flight::encode::FlightDataEncoderBuilder;
use arrow_flight::error::FlightError;
use coldq_client::{QueryResult, StatementOutput};
use coldq_encoding::{convert_batch, get_portable_schema};
use futures::future::{BoxFuture, Shared};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use tokio_util::sync::CancellationToken;

use crate::statements::{Result, convert_error, create_internal_error};

/// A quarter of gRPC's default limit of a received message. Only a single row may exceed it.
const MAX_MESSAGE_BYTES: usize = 1 << 20;

/// Returns the bytes of the rows of `array`, which has a portable type, and not those of the array that it is a slice of.
fn count_bytes(array: &dyn Array) -> usize {
    let count_list_bytes = |offsets: &[i32], values: &dyn Array| {
        let (start, end) = (offsets[0] as usize, offsets[array.len()] as usize);
        size_of_val(offsets) + count_bytes(&values.slice(start, end - start))
    };
    match array.data_type() {
        DataType::List(_) => count_list_bytes(array.as_list().value_offsets(), array.as_list::<i32>().values()),
        DataType::Map(..) => count_list_bytes(array.as_map().value_offsets(), array.as_map().entries()),
        DataType::Struct(_) => array.as_struct().columns().iter().map(|column| count_bytes(column)).sum(),
        _ => array.to_data().get_slice_memory_size().unwrap_or_else(|_| array.get_buffer_memory_size()),
    }
}

/// The encoder's own split assumes that all rows have the same size.
fn split_batch(batch: RecordBatch) -> Vec<RecordBatch> {
    let (row_count, middle_index) = (batch.num_rows(), batch.num_rows() / 2);
    if row_count <= 1 || batch.columns().iter().map(|column| count_bytes(column)).sum::<usize>() <= MAX_MESSAGE_BYTES {
        return vec![batch];
    }
    let halves = [batch.slice(0, middle_index), batch.slice(middle_index, row_count - middle_index)];
    halves.into_iter().flat_map(split_batch).collect()
}

/// Returns the schema for clients. JDBC's `ResultSetMetaData` takes a decimal's scale from the metadata, or else as 0.
pub fn describe_columns(schema: &Schema) -> SchemaRef {
    let describe_column = |field: &FieldRef| match *field.data_type() {
        DataType::Decimal128(precision, scale) => Field::clone(field).with_metadata([
            ("ARROW:FLIGHT:SQL:PRECISION".to_owned(), precision.to_string()),
            ("ARROW:FLIGHT:SQL:SCALE".to_owned(), scale.to_string()),
        ]),
        _ => Field::clone(field),
    };
    Schema::new(Vec::from_iter(get_portable_schema(schema).fields().iter().map(describe_column))).into()
}

#[derive(Clone)]
pub enum Rows {
    Query {
        schema: SchemaRef,
        result: Shared<BoxFuture<'static, Result<Arc<QueryResult>>>>,
        interrupt: CancellationToken,
    },
    Local(RecordBatch),
}

impl Rows {
    pub fn from_running_query(
        schema: SchemaRef,
        output: BoxFuture<'static, Result<StatementOutput>>,
        interrupt: CancellationToken,
    ) -> Self {
        let result = output.map(|output| match output? {
            StatementOutput::Rows(result) => Ok(Arc::new(result)),
            _ => Err(create_internal_error("a planned query has returned no rows")),
        });
        Self::Query { schema, result: result.boxed().shared(), interrupt }
    }

    pub fn from_ended_statement(output: StatementOutput) -> Result<Self> {
        match output {
            StatementOutput::Rows(_) => Err(create_internal_error("a query has returned rows without a plan")),
            StatementOutput::Change(_) => Ok(Self::Local(RecordBatch::new_empty(Schema::empty().into()))),
            StatementOutput::Explanation { text, .. } => {
                let lines: ArrayRef = Arc::new(StringArray::from_iter_values(text.lines().collect::<Vec<_>>()));
                RecordBatch::try_from_iter([("plan", lines)]).map(Self::Local).map_err(create_internal_error)
            }
        }
    }

    pub fn get_schema(&self) -> SchemaRef {
        match self {
            Self::Query { schema, .. } => schema.clone(),
            Self::Local(batch) => batch.schema(),
        }
    }

    /// Dropping the stream cancels a query that still runs.
    pub fn encode_batches(self) -> BoxStream<'static, Result<FlightData>> {
        let encoder =
            FlightDataEncoderBuilder::new().with_schema(self.get_schema()).with_max_flight_data_size(usize::MAX);
        let batches = match self {
            Self::Local(batch) => stream::iter([Ok(batch)]).boxed(),
            Self::Query { schema, result, interrupt } => {
                let guard = interrupt.drop_guard();
                let read_batches = async move {
                    let _guard = guard;
                    let batches = result.await?.read_batches().map_err(convert_error)?.1;
                    Result::<_>::Ok(batches.map(move |batch| {
                        let batch = batch.map_err(|error| convert_error(error.into()))?;
                        convert_batch(&batch, &schema).map_err(create_internal_error)
                    }))
                };
                read_batches.try_flatten_stream().boxed()
            }
        };
        let batches = batches.map_ok(|batch| stream::iter(split_batch(batch)).map(Result::<_>::Ok)).try_flatten();
        encoder.build(batches.err_into::<FlightError>()).err_into().boxed()
    }
}
