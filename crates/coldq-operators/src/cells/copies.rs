//! Labels rows for cells that several tasks share.

use std::sync::Arc;

use coldq_fragment::{BatchStream, DecodeContext, EncodeContext, Operator, Plan, decode_record, encode_record};
use datafusion::arrow::array::{AsArray, RecordBatch, UInt32Array};
use datafusion::arrow::compute::take_arrays;
use datafusion::arrow::datatypes::{SchemaRef, UInt32Type};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

/// Emits each row once for every task of the cell in its last column, which then holds the task.
#[derive(Debug, Clone)]
pub struct CopyToTasks {
    /// Cell `i` has the tasks `first_tasks[i]..first_tasks[i + 1]`, which may be none.
    pub first_tasks: Arc<[u32]>,
}

impl CopyToTasks {
    fn copy_rows(&self, batch: RecordBatch, batch_size: usize) -> impl Iterator<Item = Result<RecordBatch>> + use<> {
        let (first_tasks, cell_column) = (Arc::clone(&self.first_tasks), batch.num_columns() - 1);
        let cells = batch.column(cell_column).as_primitive::<UInt32Type>().values().to_vec();
        let mut copies = (0_u32..).zip(cells).flat_map(move |(row_index, cell)| {
            (first_tasks[cell as usize]..first_tasks[cell as usize + 1]).map(move |task| (row_index, task))
        });
        let chunks = std::iter::repeat_with(move || copies.by_ref().take(batch_size).collect_vec());
        chunks.take_while(|chunk| !chunk.is_empty()).map(move |chunk| {
            let (row_indices, tasks): (Vec<u32>, Vec<u32>) = chunk.into_iter().unzip();
            let mut columns = take_arrays(&batch.columns()[..cell_column], &UInt32Array::from(row_indices), None)?;
            columns.push(Arc::new(UInt32Array::from(tasks)));
            Ok(RecordBatch::try_new(batch.schema(), columns)?)
        })
    }
}

impl Operator for CopyToTasks {
    const NAME: &'static str = "CopyToTasksExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(children[0].schema())
    }

    fn describe_parameters(&self) -> String {
        format!("task_count={}", self.first_tasks[self.first_tasks.len() - 1])
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let (operator, batch_size) = (self.clone(), context.session_config().batch_size());
        let copy_rows = move |batch| stream::iter(operator.copy_rows(batch, batch_size));
        Ok(children[0].execute(0, context)?.map_ok(copy_rows).try_flatten().boxed())
    }

    fn encode(&self, _: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&self.first_tasks)
    }

    fn decode(bytes: &[u8], _: &[Plan], _: &DecodeContext<'_>) -> Result<Self> {
        Ok(Self { first_tasks: decode_record(bytes)? })
    }
}
