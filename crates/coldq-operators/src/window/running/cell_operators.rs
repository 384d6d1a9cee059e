//! The three steps of running functions across cells: summarize each cell's part of a partition, merge the states of
//! the earlier parts, and resume from them.

use std::sync::Arc;

use coldq_fragment::{
    BatchStream, DecodeContext, EncodeContext, Expression, Operator, Plan, decode_record, encode_record,
    evaluate_expressions,
};
use datafusion::arrow::array::{RecordBatch, UInt32Array};
use datafusion::arrow::compute::{take, take_record_batch};
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::{internal_datafusion_err, internal_err};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;

use super::{RunningKind, RunningWindows};
use crate::batches::{coalesce_batches, compact_batch, concatenate_batches};
use crate::get_slice_memory_size;
use crate::key_table::{KeyTable, MISSING_KEY_ID};
use crate::spill::MemoryBudget;
use crate::window::partitions::{Chunk, KeyedBatch, KeyedBatchStream, LargePartitions, read_partitions};
use crate::window::{get_partition_keys, read_keyed_batches, split_keyed_batches};

/// Returns the window node in `plan`, which decoding may have wrapped, and its partition keys.
fn find_window_node(plan: &Plan) -> Result<(&Plan, &[Expression])> {
    let mut nodes = std::iter::successors(Some(plan), |node| node.children().into_iter().exactly_one().ok());
    let window = nodes.find_map(|node| Some((node, get_partition_keys(node)?)));
    window.ok_or_else(|| internal_datafusion_err!("{} is no window", plan.name()))
}

/// Emits the last row of each partition of its child, a window node that has only running functions.
#[derive(Debug, Clone)]
pub struct SummarizeParts {
    /// By function, whether its state replaces its result.
    pub emits_states: Vec<bool>,
}

impl SummarizeParts {
    fn summarize_batch(&self, windows: &mut RunningWindows, batch: KeyedBatch) -> Result<RecordBatch> {
        let last_rows = UInt32Array::from_iter_values(batch.list_partitions().iter().map(|rows| rows.end as u32 - 1));
        let evaluated = windows.evaluate_batch(batch, &[])?;
        let (schema, mut columns, _) = take_record_batch(&evaluated.batch.rows, &last_rows)?.into_parts();
        let results = &mut columns[schema.fields().len() - self.emits_states.len()..];
        for (column, states, &emits_state) in itertools::izip!(results, evaluated.states, &self.emits_states) {
            if let Some(states) = states.filter(|_| emits_state) {
                *column = states;
            }
        }
        let fields = std::iter::zip(schema.fields(), &columns)
            .map(|(field, column)| Field::new(field.name(), column.data_type().clone(), true));
        compact_batch(RecordBatch::try_new(Arc::new(Schema::new(fields.collect_vec())), columns)?)
    }
}

impl Operator for SummarizeParts {
    const NAME: &'static str = "SummarizePartsExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        let (node, _) = find_window_node(&children[0])?;
        let rows = RecordBatch::new_empty(node.children()[0].schema());
        let batch = KeyedBatch { rows, starts: Vec::new(), is_closed: true };
        Ok(self.summarize_batch(&mut RunningWindows::new(node), batch)?.schema())
    }

    fn execute(&self, children: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let (operator, batch_size) = (self.clone(), context.session_config().batch_size());
        let mut windows = RunningWindows::new(find_window_node(&children[0])?.0);
        let (batches, mut open_part) = (windows.read_input(context)?, None);
        let process_batch = move |batch: Option<Result<KeyedBatch>>| {
            let mut closed_parts = Vec::from_iter(open_part.take());
            if let Some(batch) = batch.transpose()? {
                closed_parts.retain(|_| batch.starts.first() == Some(&0));
                let parts = operator.summarize_batch(&mut windows, batch)?;
                open_part = Some(parts.slice(parts.num_rows() - 1, 1));
                closed_parts.push(parts.slice(0, parts.num_rows() - 1));
            }
            Result::<_>::Ok(stream::iter(closed_parts).map(Ok))
        };
        let parts = batches.map(Some).chain(stream::iter([None])).map(process_batch).try_flatten();
        Ok(coalesce_batches(parts.boxed(), schema, batch_size))
    }

    fn encode(&self, _: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&self.emits_states)
    }

    fn decode(bytes: &[u8], _: &[Plan], _: &DecodeContext<'_>) -> Result<Self> {
        Ok(Self { emits_states: decode_record(bytes)? })
    }
}

/// Replaces states by the merged states of the earlier rows with equal keys. The input has such rows together.
#[derive(Debug, Clone)]
pub struct MergeStates {
    /// The keys are the leading columns.
    pub key_count: usize,
    pub state_columns: Vec<(usize, RunningKind)>,
}

impl MergeStates {
    async fn merge_chunk(self, chunk: Chunk, schema: SchemaRef) -> Result<RecordBatch> {
        let (rows, partitions) = match chunk {
            Chunk::Partitions(partitions) => (partitions.rows, partitions.ranges),
            // A partition has only one row for each cell.
            Chunk::TooLarge(batches) => {
                let rows = concatenate_batches(Arc::clone(&schema), batches.try_collect::<Vec<_>>().await?)?;
                let partitions = std::iter::once(0..rows.num_rows()).collect();
                (rows, partitions)
            }
        };
        let mut columns = rows.into_parts().1;
        for (index, kind) in &self.state_columns {
            columns[*index] = kind.merge_earlier_states(&columns[*index], &partitions)?;
        }
        Ok(RecordBatch::try_new(schema, columns)?)
    }
}

impl Operator for MergeStates {
    const NAME: &'static str = "MergeStatesExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(children[0].schema())
    }

    fn execute(&self, children: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let create_key = |index| Arc::new(Column::new(schema.field(index).name(), index)) as Expression;
        let keys = (0..self.key_count).map(create_key).collect_vec();
        let batches = read_keyed_batches(&children[0], &keys, Arc::clone(&context));
        let (operator, chunks) =
            (self.clone(), read_partitions(batches, Arc::clone(&schema), LargePartitions::Streamed(None), &context));
        Ok(chunks.and_then(move |chunk| operator.clone().merge_chunk(chunk, Arc::clone(&schema))).boxed())
    }

    fn encode(&self, _: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&(self.key_count, &self.state_columns))
    }

    fn decode(bytes: &[u8], _: &[Plan], _: &DecodeContext<'_>) -> Result<Self> {
        let (key_count, state_columns) = decode_record(bytes)?;
        Ok(Self { key_count, state_columns })
    }
}

/// Runs its first child, a window node, from the states in its second child. That has one row for each partition,
/// which begins with the partition's keys.
#[derive(Debug, Clone)]
pub struct ResumeWindows {
    /// By function, the column of the second child that has its initial state.
    pub seed_columns: Vec<Option<usize>>,
    /// The columns of the second child that are appended to each row.
    pub appended_columns: Vec<usize>,
}

struct SummaryTable {
    rows: RecordBatch,
    keys: Vec<Expression>,
    /// `None` if there are no keys.
    key_table: Option<KeyTable>,
    _budget: MemoryBudget,
}

impl SummaryTable {
    async fn load(summaries: Plan, keys: Vec<Expression>, context: &Arc<TaskContext>) -> Result<Self> {
        let batches: Vec<_> = summaries.execute(0, Arc::clone(context))?.try_collect().await?;
        let (rows, mut key_table) = (concatenate_batches(summaries.schema(), batches)?, None);
        if !keys.is_empty() && rows.num_rows() > 0 {
            let columns = &rows.columns()[..keys.len()];
            let table = KeyTable::try_new(&columns.iter().map(|column| column.data_type().clone()).collect_vec())?;
            key_table.insert(table).insert_keys(columns, &mut Vec::new())?;
        }
        let mut budget = MemoryBudget::new(ResumeWindows::NAME, context);
        budget.try_resize(get_slice_memory_size(&rows)? + key_table.as_ref().map_or(0, KeyTable::get_memory_size));
        Ok(Self { rows, keys, key_table, _budget: budget })
    }

    /// Returns the row of each partition of `batch`.
    fn find_rows(&mut self, batch: &KeyedBatch) -> Result<UInt32Array> {
        let first_rows = UInt32Array::from_iter_values(batch.list_partitions().iter().map(|rows| rows.start as u32));
        let mut key_ids = vec![0; first_rows.len()];
        if let Some(table) = &mut self.key_table {
            let keys = evaluate_expressions(&self.keys, &take_record_batch(&batch.rows, &first_rows)?)?;
            table.find_keys(&keys, &mut key_ids)?;
        }
        if key_ids.contains(&MISSING_KEY_ID) || self.rows.num_rows() == 0 {
            return internal_err!("a window partition has no summary");
        }
        Ok(UInt32Array::from_iter_values(key_ids.into_iter().map(|key_id| key_id as u32)))
    }
}

impl ResumeWindows {
    pub(in crate::window) fn compute_batches(&self, children: &[Plan], context: Arc<TaskContext>) -> KeyedBatchStream {
        let (operator, children) = (self.clone(), children.to_vec());
        let batches = async move {
            let (schema, (node, keys)) = (operator.get_schema(&children)?, find_window_node(&children[0])?);
            crate::early_scans::start_scans(&children[0], &context)?;
            let table =
                Arc::new(Mutex::new(SummaryTable::load(Arc::clone(&children[1]), keys.to_vec(), &context).await?));
            let seed_table = Arc::clone(&table);
            let find_seeds = move |batch: &KeyedBatch| {
                let table = &mut seed_table.lock();
                let rows = table.find_rows(batch)?;
                let take_seeds = |index: usize| take(table.rows.column(index), &rows, None);
                Ok(operator.seed_columns.iter().map(|index| index.map(take_seeds).transpose()).try_collect()?)
            };
            let append_columns = move |batch: Result<KeyedBatch>| {
                let (batch, table, mut rows) = (batch?, &mut table.lock(), Vec::new());
                if operator.appended_columns.is_empty() {
                    return Ok(batch);
                }
                for (partition, &row) in std::iter::zip(batch.list_partitions(), table.find_rows(&batch)?.values()) {
                    rows.resize(partition.end, row);
                }
                let values =
                    take_record_batch(&table.rows.project(&operator.appended_columns)?, &UInt32Array::from(rows))?;
                let rows =
                    RecordBatch::try_new(Arc::clone(&schema), [batch.rows.columns(), values.columns()].concat())?;
                Ok(KeyedBatch { rows, ..batch })
            };
            Result::<_>::Ok(RunningWindows::new(node).compute_batches(find_seeds, context).map(append_columns))
        };
        batches.try_flatten_stream().boxed()
    }
}

impl Operator for ResumeWindows {
    const NAME: &'static str = "ResumeWindowsExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        let appended = children[1].schema().project(&self.appended_columns)?;
        Ok(Arc::new(Schema::new([&children[0].schema().fields()[..], appended.fields()].concat())))
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        Ok(split_keyed_batches(self.compute_batches(children, Arc::clone(&context)), &context))
    }

    fn encode(&self, _: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&(&self.seed_columns, &self.appended_columns))
    }

    fn decode(bytes: &[u8], _: &[Plan], _: &DecodeContext<'_>) -> Result<Self> {
        let (seed_columns, appended_columns) = decode_record(bytes)?;
        Ok(Self { seed_columns, appended_columns })
    }
}
