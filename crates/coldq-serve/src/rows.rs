//! The rows behind a ticket.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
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
        let encoder = FlightDataEncoderBuilder::new().with_schema(self.get_schema());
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
        encoder.build(batches.err_into::<FlightError>()).err_into().boxed()
    }
}
