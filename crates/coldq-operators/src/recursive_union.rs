//! Runs `WITH RECURSIVE` in one task.
//!
//! The first child is the recursive term, whose leaves are [`RecursionInput`]. The second gives the initial rows. The
//! others are parts of the recursive term. Those that do not depend on the iteration are read only once. Those whose
//! leaves are [`RecursionInput`] too are read before each iteration, in order, so that their readers see the same random rows.

use std::sync::Arc;

use coldq_fragment::{
    BatchStream, DecodeContext, EncodeContext, Operator, Plan, decode_record, encode_record, relabel_batch,
};
use datafusion::arrow::array::{RecordBatch, UInt32Array};
use datafusion::arrow::compute::take_record_batch;
use datafusion::arrow::datatypes::{FieldRef, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{exec_err, internal_err, resources_err};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use crate::batches::{coalesce_batches, compact_batch};
use crate::get_slice_memory_size;
use crate::key_table::{KeyTable, find_first_rows};
use crate::spill::{MemoryBudget, StreamSource};

/// Stops a recursion without an end before the query's deadline does.
const MAX_ITERATION_COUNT: usize = 1_000_000;

#[derive(Debug, Clone)]
pub struct RecursiveUnion {
    /// If true, an iteration keeps only the rows that no earlier one has given.
    pub is_distinct: bool,
    /// Is 0 unless each iteration of an enclosing union evaluates this one, and then exceeds that union's `depth`.
    pub depth: usize,
}

/// Stands for the rows of the previous iteration if `index` is 0, and otherwise for child `1 + index` of the union.
#[derive(Debug, Clone)]
pub struct RecursionInput {
    /// That of its union.
    pub depth: usize,
    pub index: usize,
    pub schema: SchemaRef,
}

/// Whether `plan` has a [`RecursionInput`] of the enclosing union at `depth`.
pub fn reads_recursion_input(plan: &Plan, depth: usize) -> bool {
    RecursionInput::find_in(plan).is_some_and(|input| input.depth == depth)
        || (RecursiveUnion::find_in(plan).is_none_or(|union| union.depth > depth)
            && plan.children().into_iter().any(|child| reads_recursion_input(child, depth)))
}

impl Operator for RecursiveUnion {
    const NAME: &'static str = "RecursiveUnionExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        let fields = children[1].schema().fields().clone();
        let fields: Vec<_> = fields.iter().map(|field| field.as_ref().clone().with_nullable(true)).collect();
        Ok(Arc::new(Schema::new(fields)))
    }

    fn describe_parameters(&self) -> String {
        format!("is_distinct={}", self.is_distinct)
    }

    fn execute(&self, children: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let data_types: Vec<_> = schema.fields().iter().map(|field| field.data_type().clone()).collect();
        let batch_size = context.session_config().batch_size();
        let (mut iterated_inputs, fixed_inputs): (Vec<_>, Vec<_>) =
            children[1..].iter().cloned().enumerate().partition(|(_, input)| reads_recursion_input(input, self.depth));
        iterated_inputs.push((0, Arc::clone(&children[0])));
        let mut recursion = Recursion {
            depth: self.depth,
            iterated_inputs,
            schema: Arc::clone(&schema),
            inputs: vec![Vec::new(); children.len() - 1],
            input_byte_counts: vec![0; children.len() - 1],
            seen_rows: self.is_distinct.then(|| KeyTable::try_new(&data_types)).transpose()?,
            iteration_count: 0,
            budget: MemoryBudget::new(Self::NAME, &context),
            context,
        };
        let batches = async move {
            for (index, input) in fixed_inputs {
                recursion.read_input(index, &input).await?;
            }
            let initial_rows = recursion.replay_input(0);
            let later_rows = stream::try_unfold(recursion, async |mut recursion| {
                Ok(recursion.run_iteration().await?.then(|| (recursion.replay_input(0), recursion))) as Result<_>
            });
            Ok(initial_rows.chain(later_rows.try_flatten()))
        };
        // Small batches are merged only up to a fraction of the usual size, so that a LIMIT ends the recursion soon.
        Ok(coalesce_batches(batches.try_flatten_stream().boxed(), schema, batch_size / 8))
    }

    fn encode(&self, _: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&(self.is_distinct, self.depth))
    }

    fn decode(bytes: &[u8], _: &[Plan], _: &DecodeContext<'_>) -> Result<Self> {
        let (is_distinct, depth) = decode_record(bytes)?;
        Ok(Self { is_distinct, depth })
    }
}

impl Operator for RecursionInput {
    const NAME: &'static str = "RecursionInputExec";

    fn get_schema(&self, _: &[Plan]) -> Result<SchemaRef> {
        Ok(Arc::clone(&self.schema))
    }

    fn describe_parameters(&self) -> String {
        format!("index={}", self.index)
    }

    fn execute(&self, _: &[Plan], _: SchemaRef, _: Arc<TaskContext>) -> Result<BatchStream> {
        internal_err!("{} with index={} is not below a recursive union", Self::NAME, self.index)
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&(self.depth, self.index, context.encode_schema(&self.schema)?))
    }

    fn decode(bytes: &[u8], _: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        let (depth, index, schema): (usize, usize, Vec<u8>) = decode_record(bytes)?;
        Ok(Self { depth, index, schema: context.decode_schema(&schema)? })
    }
}

struct Recursion {
    depth: usize,
    /// The index and plan of each input that an iteration replaces. The last is the recursive term.
    iterated_inputs: Vec<(usize, Plan)>,
    schema: SchemaRef,
    /// The rows of each [`RecursionInput`].
    inputs: Vec<Vec<RecordBatch>>,
    input_byte_counts: Vec<usize>,
    seen_rows: Option<KeyTable>,
    iteration_count: usize,
    budget: MemoryBudget,
    context: Arc<TaskContext>,
}

impl Recursion {
    fn replay_input(&self, index: usize) -> BatchStream {
        stream::iter(self.inputs[index].clone()).map(Ok).boxed()
    }

    /// Replaces the rows of an input by those of `plan`.
    async fn read_input(&mut self, index: usize, plan: &Plan) -> Result<()> {
        let mut batches = plan.execute(0, Arc::clone(&self.context))?;
        self.inputs[index].clear();
        // The plan may still hold the rows that it replaces.
        let previous_byte_count = std::mem::take(&mut self.input_byte_counts[index]);
        while let Some(batch) = batches.try_next().await? {
            let batch = compact_batch(if index == 0 { self.select_new_rows(batch)? } else { batch })?;
            self.input_byte_counts[index] += get_slice_memory_size(&batch)?;
            self.inputs[index].extend((batch.num_rows() > 0).then_some(batch));
            let key_byte_count = self.seen_rows.as_ref().map_or(0, KeyTable::get_memory_size);
            let byte_count = self.input_byte_counts.iter().sum::<usize>() + previous_byte_count + key_byte_count;
            if !self.budget.try_resize(byte_count) {
                return resources_err!("WITH RECURSIVE needs more than {byte_count} bytes in one worker");
            }
        }
        Ok(())
    }

    fn select_new_rows(&mut self, batch: RecordBatch) -> Result<RecordBatch> {
        let batch = relabel_batch(batch, &self.schema)?;
        let Some(seen_rows) = self.seen_rows.as_mut().filter(|_| batch.num_rows() > 0) else { return Ok(batch) };
        let (first_new_id, mut key_ids) = (seen_rows.get_key_count(), Vec::new());
        seen_rows.insert_keys(batch.columns(), &mut key_ids)?;
        Ok(take_record_batch(&batch, &UInt32Array::from(find_first_rows(&key_ids, first_new_id)))?)
    }

    /// Returns false if the previous iteration gave no rows. As in DuckDB, the first runs even without initial rows.
    async fn run_iteration(&mut self) -> Result<bool> {
        if self.iteration_count > 0 && self.inputs[0].is_empty() {
            return Ok(false);
        }
        self.iteration_count += 1;
        if self.iteration_count > MAX_ITERATION_COUNT {
            return exec_err!("WITH RECURSIVE exceeds the limit of {MAX_ITERATION_COUNT} iterations");
        }
        // No input of an iteration ever waits, so nothing else would let the task be cancelled.
        tokio::task::coop::consume_budget().await;
        for (index, plan) in self.iterated_inputs.clone() {
            let plan = self.bind_inputs(plan)?;
            self.read_input(index, &plan).await?;
        }
        Ok(true)
    }

    /// Replaces each of this union's [`RecursionInput`]s in `plan` by its current rows.
    fn bind_inputs(&self, plan: Plan) -> Result<Plan> {
        let bind_input = |node: Plan| {
            let input = RecursionInput::find_in(&node).filter(|input| input.depth == self.depth);
            let Some(RecursionInput { index, schema, .. }) = input.cloned() else {
                return Ok(Transformed::no(node));
            };
            // The recursive term may read only some columns of the previous iteration.
            let find_column = |(position, field): (usize, &FieldRef)| match index {
                0 => self.schema.index_of(field.name()),
                _ => Ok(position),
            };
            let columns = schema.fields().iter().enumerate().map(find_column).collect::<Result<Vec<_>, _>>()?;
            let batches = self.replay_input(index).map(move |batch| relabel_batch(batch?.project(&columns)?, &schema));
            StreamSource::create_plan(batches.boxed(), node.schema()).map(Transformed::yes)
        };
        reset_plan_states(plan.transform_up(bind_input)?.data)
    }
}
