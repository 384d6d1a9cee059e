//! Sorts a single column of numbers or times as 64-bit integers, without row indices and without a gather.

use std::sync::Arc;

use coldq_fragment::{BatchStream, Plan};
use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, Int32Array, Int64Array, RecordBatch, make_array,
};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Int64Type, SchemaRef};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::{StreamExt, TryStreamExt, stream};

use crate::spill::{MemoryBudget, StreamSource};

pub(crate) enum ValueSort {
    Sorted(BatchStream),
    /// The sort's input, which is of another kind, has a NULL or a wide decimal, or exceeds memory.
    Unsorted(Plan),
}

fn encode_values(column: &ArrayRef) -> Result<Option<Vec<i64>>> {
    Ok(match column.as_primitive_opt::<Decimal128Type>().map(Decimal128Array::values) {
        _ if column.null_count() > 0 => None,
        Some(decimals) if decimals.iter().any(|&value| i64::try_from(value).is_err()) => None,
        Some(decimals) => Some(decimals.iter().map(|&value| value as i64).collect()),
        None => Some(cast(column, &DataType::Int64)?.as_primitive::<Int64Type>().values().to_vec()),
    })
}

fn decode_values(values: &[i64], schema: &SchemaRef) -> Result<RecordBatch> {
    let column: ArrayRef = match schema.field(0).data_type() {
        data_type @ DataType::Decimal128(..) => {
            let decimals = Decimal128Array::from_iter_values(values.iter().map(|&value| value.into()));
            Arc::new(decimals.with_data_type(data_type.clone()))
        }
        DataType::Int32 => Arc::new(Int32Array::from_iter_values(values.iter().map(|&value| value as i32))),
        data_type => make_array(
            Int64Array::from(values.to_vec()).into_data().into_builder().data_type(data_type.clone()).build()?,
        ),
    };
    Ok(RecordBatch::try_new(Arc::clone(schema), vec![column])?)
}

pub(crate) async fn sort_values(sort: &SortExec, context: &Arc<TaskContext>) -> Result<ValueSort> {
    use DataType::{Decimal128, Int32, Int64, Timestamp};
    let (schema, key) = (sort.schema(), sort.expr().first());
    let is_one_column = matches!(&schema.fields()[..], [field] if matches!(field.data_type(), Int32 | Int64 | Timestamp(..) | Decimal128(..)));
    if !is_one_column || !key.expr.is::<Column>() {
        return Ok(ValueSort::Unsorted(Arc::clone(sort.input())));
    }
    let mut budget = MemoryBudget::new(sort.name(), context);
    let mut input = sort.input().execute(0, Arc::clone(context))?;
    let (mut chunks, mut value_count) = (Vec::<Vec<i64>>::new(), 0);
    while let Some(batch) = input.try_next().await? {
        value_count += batch.num_rows();
        let Some(values) = encode_values(batch.column(0))?.filter(|_| budget.try_resize(16 * value_count)) else {
            let earlier_batches = stream::iter(chunks).map(move |values| decode_values(&values, &schema));
            let batches = earlier_batches.chain(stream::iter([Ok(batch)])).chain(input).boxed();
            return Ok(ValueSort::Unsorted(StreamSource::create_plan_like(batches, sort.input())?));
        };
        chunks.push(values);
    }
    let mut values = Vec::with_capacity(value_count);
    chunks.into_iter().for_each(|chunk| values.extend(chunk));
    budget.try_resize(8 * value_count);
    values.sort_unstable();
    if key.options.descending {
        values.reverse();
    }
    let batch_size = context.session_config().batch_size();
    let decode_batch = move |offset: usize| {
        let _reserved_until_the_end = &budget;
        decode_values(&values[offset..value_count.min(offset + batch_size)], &schema)
    };
    Ok(ValueSort::Sorted(stream::iter((0..value_count).step_by(batch_size).map(decode_batch)).boxed()))
}
