//! Runs a filter whose rows may be long. DataFusion merges its output up to a row count, whatever the bytes.

use std::sync::Arc;

use coldq_fragment::{BatchStream, Plan, evaluate_to_array};
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::cast::as_boolean_array;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::filter::FilterExec;
use futures::{StreamExt, TryStreamExt, stream};

use crate::batches::coalesce_batches;

pub(crate) fn is_supported(node: &Plan) -> bool {
    let may_be_long = |data_type: &DataType| !data_type.is_primitive() && *data_type != DataType::Boolean;
    node.is::<FilterExec>()
        && node.fetch().is_none()
        && node.schema().fields().iter().any(|field| may_be_long(field.data_type()))
}

pub(crate) fn run_filter(node: Plan, context: Arc<TaskContext>) -> BatchStream {
    let (schema, batch_size) = (node.schema(), context.session_config().batch_size());
    let batches = stream::iter([node.children()[0].execute(0, context)]).try_flatten();
    let select_rows = move |batch: Result<RecordBatch>| {
        let (filter, batch) = (node.downcast_ref::<FilterExec>().expect("is_supported checked the type"), batch?);
        let mask = evaluate_to_array(filter.predicate(), &batch)?;
        let batch = match filter.projection() {
            Some(indices) => batch.project(indices)?,
            None => batch,
        };
        Ok(filter_record_batch(&batch, as_boolean_array(&mask)?)?)
    };
    coalesce_batches(batches.map(select_rows).boxed(), schema, batch_size)
}
