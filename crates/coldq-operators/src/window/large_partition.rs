//! Window functions over one partition that exceeds memory.
//!
//! DataFusion's window nodes do not serve here. `WindowAggExec` holds its whole input, and `BoundedWindowAggExec`
//! concatenates the rows that it retains with each new batch, which keeps every string buffer of the partition alive.

use std::sync::Arc;

use coldq_fragment::{BatchStream, Expression, Plan, evaluate_to_array};
use coldq_functions::AggregateId;
use datafusion::arrow::array::{ArrayRef, RecordBatch, new_empty_array};
use datafusion::arrow::compute::concat;
use datafusion::arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::{ScalarValue, resources_datafusion_err, resources_err};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::logical_expr::window_state::{PartitionBatchState, WindowAggState};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::window::{
    PartitionBatches, PartitionWindowAggStates, SlidingAggregateWindowExpr, WindowEvalContext,
};
use datafusion::physical_plan::WindowExpr;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::aggregates::parse_quantiles;
use super::first_pass::FirstPass;
use super::offset_past_nulls::OffsetPastNulls;
use super::partitions::{Partitions, WORKING_BYTES_PER_ROW};
use super::range_overflow::widen_range_key;
use super::reversed_frames::{RowReader, reverse_window};
use super::row_copies::{copy_batch, copy_batch_suffix, copy_suffix};
use super::{WindowCall, compute_windows, get_window_expressions};
use crate::batch_buffer::BatchBuffer;
use crate::batches::{concatenate_batches, limit_taken_rows, split_into_batches};
use crate::spill::get_memory_share;
use crate::{fits_in_i64, get_slice_memory_size};

/// What even the smallest worker has outside its memory pool.
pub(super) const MIN_COLLECTED_BYTES: usize = 16 << 20;
/// The share of the pool's size for the values that `lag` or `lead` skips. Each batch copies them twice.
const NEIGHBOR_MEMORY_DIVISOR: usize = 5;
/// Each step copies and scans the retained rows. It adds at least their size divided by this, so the total time is linear.
const STEP_SIZE_DIVISOR: usize = 16;
/// A short frame is evaluated even if one batch of long values exceeds the limits.
const MAX_UNCHECKED_FRAME_BYTES: usize = 4 << 20;
/// What a worker has for data besides one and a half times its pool.
const FIXED_FREE_BYTES: usize = 48 << 20;
/// The estimated state of a sliding exact sum, variance or quantile for each row of its frame.
const SLIDING_STATE_BYTES: usize = 24;
/// The size of a string's view, which is assumed for any value without a fixed width.
const VIEW_BYTES: usize = 16;

/// Returns the output of the window node `node` for `batches`, which are the rows of one partition.
pub(super) async fn compute_large_partition(
    node: Plan,
    mut batches: BatchStream,
    context: Arc<TaskContext>,
) -> Result<BatchStream> {
    let (windows, schema) = (get_windows(&node), node.children()[0].schema());
    let mut first_passes =
        windows.iter().map(|window| FirstPass::try_new(window.as_ref())).collect::<Result<Vec<_>>>()?;
    let max_neighbor_bytes = get_memory_share(&context, NEIGHBOR_MEMORY_DIVISOR).max(MIN_COLLECTED_BYTES);
    let create_offset = |window: &Arc<dyn WindowExpr>| OffsetPastNulls::try_new(window.as_ref(), max_neighbor_bytes);
    let mut offsets = windows.iter().map(create_offset).collect::<Result<Vec<_>>>()?;
    let unbounded_indices: Vec<usize> = itertools::izip!(windows, &first_passes, &offsets)
        .positions(|(window, pass, offset)| pass.is_none() && offset.is_none() && !window.uses_bounded_memory())
        .collect();
    let mut reversed_windows = Vec::new();
    if !unbounded_indices.is_empty() {
        let max_bytes = get_memory_share(&context, 1).max(MIN_COLLECTED_BYTES);
        let unbounded_windows = || unbounded_indices.iter().map(|&index| windows[index].as_ref());
        let reversible_windows: Option<Vec<_>> =
            unbounded_windows().map(|window| reverse_window(window, &schema)).collect();
        // Without the alternative of a reverse pass, a partition that might fit is tried.
        let counts_scalars = reversible_windows.is_some() && !unbounded_windows().all(has_kernel);
        let row_bytes = WORKING_BYTES_PER_ROW + usize::from(counts_scalars) * 2 * size_of::<ScalarValue>();
        let (first_batches, is_complete) = collect_partition(&mut batches, row_bytes, max_bytes).await?;
        if is_complete {
            let output = compute_whole_partition(&node, concatenate_batches(schema, first_batches)?)?;
            return Ok(split_into_batches(output, context.session_config().batch_size()));
        }
        reversed_windows = reversible_windows.ok_or_else(|| {
            resources_datafusion_err!(
                "a window function needs its whole partition in memory, but one exceeds {max_bytes} bytes"
            )
        })?;
        batches = stream::iter(first_batches).map(Ok).chain(batches).boxed();
    }
    let mut reversed_results = None;
    if !reversed_windows.is_empty()
        || first_passes.iter().any(Option::is_some)
        || offsets.iter().flatten().any(OffsetPastNulls::reads_ahead)
    {
        let mut buffer = BatchBuffer::new(Arc::clone(&schema), &context);
        while let Some(batch) = batches.try_next().await? {
            if batch.num_rows() == 0 {
                continue;
            }
            first_passes.iter_mut().flatten().try_for_each(|pass| pass.add_rows(&batch))?;
            buffer.push_batch(batch)?;
        }
        offsets.iter_mut().flatten().for_each(|function| function.set_partition(buffer.read_batches()));
        batches = buffer.read_batches();
        if !reversed_windows.is_empty() {
            reversed_results = Some(compute_in_reverse(&reversed_windows, &buffer, &schema, &context).await?);
        }
    }
    let create_state = |(index, (pass, offset)): (usize, (Option<FirstPass<'_>>, _))| {
        let field = windows[index].field()?;
        Ok(match pass {
            Some(FirstPass::Total { mut accumulator, .. }) => FunctionState::Constant(accumulator.evaluate()?),
            Some(FirstPass::Edge { result, .. }) => {
                FunctionState::Constant(result.unwrap_or(field.data_type().try_into()?))
            }
            None if let Some(function) = offset => FunctionState::Offset(function, new_empty_array(field.data_type())),
            None if let Ok(column_index) = unbounded_indices.binary_search(&index) => {
                FunctionState::Reversed { column_index }
            }
            None if let Some(WindowCall::Shift { value, offset, default, .. }) =
                WindowCall::parse(windows[index].as_ref()) =>
            {
                let default =
                    default.map_or_else(|| field.data_type().try_into(), |value| value.cast_to(field.data_type()))?;
                FunctionState::Shift { value: Arc::clone(value), offset: offset as isize, default }
            }
            None => FunctionState::Incremental(PartitionWindowAggStates::default()),
        })
    };
    let states = std::iter::zip(first_passes, offsets).enumerate().map(create_state).collect::<Result<_>>()?;
    let evaluator = Evaluator::new(windows, states, schema, node.schema(), context);
    Ok(Evaluator { reversed_results, ..evaluator }.evaluate_partition(batches))
}

/// Returns the first batches, and whether they are all. The pool may be full, so `max_bytes` is memory outside it.
async fn collect_partition(
    batches: &mut BatchStream,
    working_bytes_per_row: usize,
    max_bytes: usize,
) -> Result<(Vec<RecordBatch>, bool)> {
    let (mut partition, mut byte_count) = (Vec::new(), 0);
    while let Some(batch) = batches.try_next().await? {
        byte_count += get_slice_memory_size(&batch)? + working_bytes_per_row * batch.num_rows();
        partition.push(batch);
        if byte_count > max_bytes {
            return Ok((partition, false));
        }
    }
    Ok((partition, true))
}

/// False if DataFusion evaluates a long frame of `window`, with a scalar and a state for each row.
pub(super) fn has_kernel(window: &dyn WindowExpr) -> bool {
    match WindowCall::parse(window) {
        Some(WindowCall::Aggregate { aggregate, .. }) => match AggregateId::identify_function(aggregate.fun()) {
            Some(AggregateId::Min | AggregateId::Max) => fits_in_i64(aggregate.field().data_type()),
            Some(AggregateId::Collect) => is_quantile(aggregate) && aggregate.field().data_type().is_primitive(),
            function => matches!(function, Some(AggregateId::Count | AggregateId::Sum | AggregateId::CoMoment)),
        },
        _ => true,
    }
}

pub(super) fn is_quantile(call: &AggregateFunctionExpr) -> bool {
    // The type of the values does not decide this.
    AggregateId::identify_function(call.fun()) == Some(AggregateId::Collect)
        && parse_quantiles(&call.expressions(), &DataType::Null).is_some()
}

fn compute_whole_partition(node: &Plan, rows: RecordBatch) -> Result<RecordBatch> {
    let own_rows = 0..rows.num_rows();
    let ranges = vec![own_rows.clone()];
    compute_windows(node, &Partitions { rows, ranges, own_rows, is_continued: false, is_closed: true })
}

/// Evaluates `windows` from the last row of `partition` to the first. Returns a column for each, in the original order.
async fn compute_in_reverse(
    windows: &[Arc<dyn WindowExpr>],
    partition: &BatchBuffer,
    input_schema: &SchemaRef,
    context: &Arc<TaskContext>,
) -> Result<RowReader> {
    let result_fields = windows.iter().map(|window| window.field()).collect::<Result<Vec<_>>>()?;
    let output_schema = Arc::new(Schema::new([input_schema.fields(), &result_fields[..]].concat()));
    let result_indices = Vec::from_iter(input_schema.fields().len()..output_schema.fields().len());
    let result_schema = Arc::new(Schema::new(result_fields));
    let states = windows.iter().map(|_| FunctionState::Incremental(PartitionWindowAggStates::default())).collect();
    let evaluator = Evaluator::new(windows, states, Arc::clone(input_schema), output_schema, Arc::clone(context));
    let mut outputs = evaluator.evaluate_partition(partition.read_reversed_rows());
    let mut results = BatchBuffer::new(Arc::clone(&result_schema), context);
    while let Some(output) = outputs.try_next().await? {
        results.push_batch(copy_batch(output.project(&result_indices)?)?)?;
    }
    Ok(RowReader::new(results.read_reversed_rows(), result_schema))
}

/// Returns `value` for the `row_count` rows from `start` on, and `default` for those of them that are outside `rows`.
fn evaluate_shifted_rows(
    value: &Expression,
    default: &ScalarValue,
    rows: &RecordBatch,
    start: isize,
    row_count: usize,
) -> Result<ArrayRef> {
    let leading_count = row_count.min(start.min(0).unsigned_abs());
    let start = rows.num_rows().min(start.max(0).unsigned_abs());
    let value_count = (row_count - leading_count).min(rows.num_rows() - start);
    let values = match value_count {
        0 => default.to_array_of_size(0)?,
        _ => evaluate_to_array(value, &rows.slice(start, value_count))?,
    };
    let trailing_count = row_count - leading_count - value_count;
    Ok(concat(&[&default.to_array_of_size(leading_count)?, &values, &default.to_array_of_size(trailing_count)?])?)
}

pub(super) fn get_windows(node: &Plan) -> &[Arc<dyn WindowExpr>] {
    get_window_expressions(node).expect("is_supported checked the type")
}

/// Returns the bytes for each row of the arguments and the keys that DataFusion computes for `window`.
fn estimate_argument_width(window: &dyn WindowExpr, schema: &Schema) -> Result<usize> {
    let keys = window.order_by().iter().map(|key| Arc::clone(&key.expr));
    let arguments = window.expressions().into_iter().chain(keys).filter(|argument| !argument.is::<Column>());
    let widths = arguments.map(|argument| match argument.data_type(schema)? {
        DataType::Boolean => Ok(0),
        data_type => Ok(data_type.primitive_width().unwrap_or(VIEW_BYTES)),
    });
    widths.sum()
}

fn has_state_for_each_row(window: &dyn WindowExpr) -> bool {
    let sliding = window.as_any().downcast_ref::<SlidingAggregateWindowExpr>();
    let function = sliding.and_then(|sliding| AggregateId::identify_function(sliding.get_aggregate_expr().fun()));
    match function {
        // The state of a floating-point sum is smaller than `SLIDING_STATE_BYTES`.
        Some(AggregateId::Sum) => window.field().is_ok_and(|field| !field.data_type().is_floating()),
        Some(AggregateId::Collect) => sliding.is_some_and(|sliding| is_quantile(sliding.get_aggregate_expr())),
        function => matches!(function, Some(AggregateId::CoMoment)),
    }
}

enum FunctionState {
    /// The function, and its results that were not returned yet.
    Offset(OffsetPastNulls, ArrayRef),
    Constant(ScalarValue),
    /// `lag` or `lead`. DataFusion would hold a scalar for each of the last `offset` rows.
    Shift {
        value: Expression,
        offset: isize,
        default: ScalarValue,
    },
    /// The results are a column of [`Evaluator::reversed_results`].
    Reversed {
        column_index: usize,
    },
    /// DataFusion's state for the one partition.
    Incremental(PartitionWindowAggStates),
}

/// Evaluates the functions in steps, and retains only the rows that a later frame includes.
struct Evaluator {
    output_schema: SchemaRef,
    /// The functions, after [`widen_range_key`].
    windows: Vec<Arc<dyn WindowExpr>>,
    states: Vec<FunctionState>,
    /// The results of [`compute_in_reverse`] that were not returned yet.
    reversed_results: Option<RowReader>,
    rows: RecordBatch,
    /// The leading `rows` whose results were returned.
    emitted_row_count: usize,
    /// All rows so far, by which DataFusion detects new input.
    received_row_count: usize,
    context: Arc<TaskContext>,
}

impl Evaluator {
    fn new(
        windows: &[Arc<dyn WindowExpr>],
        states: Vec<FunctionState>,
        input_schema: SchemaRef,
        output_schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Self {
        let widen_key = |window: &Arc<dyn WindowExpr>| widen_range_key(window.as_ref()).unwrap_or(Arc::clone(window));
        Self {
            output_schema,
            windows: windows.iter().map(widen_key).collect(),
            states,
            reversed_results: None,
            rows: RecordBatch::new_empty(input_schema),
            emitted_row_count: 0,
            received_row_count: 0,
            context,
        }
    }

    fn evaluate_partition(self, batches: BatchStream) -> BatchStream {
        let outputs = stream::try_unfold(Some((self, batches)), |state| async move {
            let Some((mut evaluator, mut batches)) = state else { return Result::<_>::Ok(None) };
            let (new_batches, is_end) = evaluator.read_step(&mut batches).await?;
            Ok(Some((evaluator.add_rows(new_batches, is_end).await?, (!is_end).then_some((evaluator, batches)))))
        });
        outputs.try_flatten().boxed()
    }

    /// Returns the most rows that `lag` reads before the current one, and that `lead` reads after it.
    fn get_shift_extents(&self) -> [usize; 2] {
        self.states.iter().fold([0, 0], |[before_count, after_count], state| match *state {
            FunctionState::Shift { offset: offset @ ..0, .. } => [before_count.max(offset.unsigned_abs()), after_count],
            FunctionState::Shift { offset, .. } => [before_count, after_count.max(offset.unsigned_abs())],
            _ => [before_count, after_count],
        })
    }

    fn iterate_incremental_states(&mut self) -> impl Iterator<Item = &mut WindowAggState> {
        let states = self.states.iter_mut().filter_map(|state| match state {
            FunctionState::Incremental(states) => states.values_mut().next(),
            _ => None,
        });
        states.map(|state| &mut state.state)
    }

    /// Returns the batches of the next step, and whether they end the partition.
    async fn read_step(&mut self, input: &mut BatchStream) -> Result<(Vec<RecordBatch>, bool)> {
        let retained_bytes = get_slice_memory_size(&self.rows)?;
        let (mut batches, mut new_bytes) = (Vec::new(), 0);
        let is_end = loop {
            let Some(batch) = input.try_next().await? else { break true };
            new_bytes += get_slice_memory_size(&batch)?;
            batches.push(batch);
            if new_bytes >= retained_bytes / STEP_SIZE_DIVISOR {
                break false;
            }
        };
        let row_count = self.rows.num_rows() + batches.iter().map(RecordBatch::num_rows).sum::<usize>();
        if retained_bytes > MAX_UNCHECKED_FRAME_BYTES {
            self.check_memory(row_count, retained_bytes + new_bytes)?;
        }
        Ok((batches, is_end))
    }

    /// Fails if a step over `row_count` rows of `byte_count` bytes exceeds the worker's memory. The pool may be full, so
    /// the step reserves none of it.
    fn check_memory(&self, row_count: usize, byte_count: usize) -> Result<()> {
        let is_incremental = |(_, state): &(_, &FunctionState)| matches!(state, FunctionState::Incremental(_));
        let windows = std::iter::zip(&self.windows, &self.states).filter(is_incremental).map(|(window, _)| window);
        let mut argument_width = 0;
        for window in windows.clone() {
            argument_width = argument_width.max(estimate_argument_width(window.as_ref(), self.rows.schema_ref())?);
        }
        let state_count = windows.clone().filter(|window| has_state_for_each_row(window.as_ref())).count();
        let working_bytes = row_count * (argument_width + state_count * SLIDING_STATE_BYTES);
        // DataFusion collects the results of all pending rows as scalars.
        let result_bytes = windows.count().min(1) * (row_count - self.emitted_row_count) * size_of::<ScalarValue>();
        let pool_bytes = get_memory_share(&self.context, 1);
        let worker_bytes = pool_bytes.saturating_add(pool_bytes / 2 + FIXED_FREE_BYTES);
        // Every step allocates these again, and the allocator keeps the freed blocks, so they get a lower limit. They
        // include only one column of the rows, because a step concatenates one at a time and shares string buffers.
        // Only frames with a large state reach that limit at a size that would also exhaust the worker.
        let allocated_bytes = working_bytes + row_count * size_of::<i64>();
        if (state_count > 0 && allocated_bytes > pool_bytes) || byte_count + working_bytes + result_bytes > worker_bytes
        {
            return resources_err!(
                "a window function needs its whole frame in memory, but {row_count} rows do not fit"
            );
        }
        Ok(())
    }

    /// Returns the rows whose results are now final.
    async fn add_rows(&mut self, batches: Vec<RecordBatch>, is_end: bool) -> Result<BatchStream> {
        for state in &mut self.states {
            if let FunctionState::Offset(function, results) = state {
                let mut parts = vec![Arc::clone(results)];
                for batch in &batches {
                    parts.push(function.evaluate_batch(batch).await?);
                }
                *results = concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?;
            }
        }
        self.received_row_count += batches.iter().map(RecordBatch::num_rows).sum::<usize>();
        let schema = self.rows.schema();
        let retained_rows = std::mem::replace(&mut self.rows, RecordBatch::new_empty(Arc::clone(&schema)));
        let rows = concatenate_batches(schema, [retained_rows].into_iter().chain(batches))?;
        let mut partition = PartitionBatchState::new_with_batch(rows.clone());
        (partition.n_rows_received, partition.is_end) = (self.received_row_count, is_end);
        let partitions = PartitionBatches::from_iter([(Vec::new(), partition)]);
        for (window, state) in std::iter::zip(&self.windows, &mut self.states) {
            if let FunctionState::Incremental(states) = state {
                window.evaluate_stateful(&partitions, states, &WindowEvalContext::default())?;
            }
        }

        let [lag_count, lead_count] = self.get_shift_extents();
        let pending_count =
            (rows.num_rows() - self.emitted_row_count).saturating_sub(if is_end { 0 } else { lead_count });
        let row_count =
            self.iterate_incremental_states().map(|state| state.out_col.len()).fold(pending_count, Ord::min);
        let mut columns = rows.slice(self.emitted_row_count, row_count).columns().to_vec();
        let reversed_columns = match &mut self.reversed_results {
            Some(results) => results.read_rows(row_count).await?.columns().to_vec(),
            None => Vec::new(),
        };
        for state in &mut self.states {
            columns.push(match state {
                FunctionState::Offset(_, results) => {
                    std::mem::replace(results, copy_suffix(results, row_count)?).slice(0, row_count)
                }
                FunctionState::Constant(value) => value.to_array_of_size(row_count)?,
                FunctionState::Shift { value, offset, default } => {
                    evaluate_shifted_rows(value, default, &rows, self.emitted_row_count as isize + *offset, row_count)?
                }
                FunctionState::Reversed { column_index } => Arc::clone(&reversed_columns[*column_index]),
                FunctionState::Incremental(states) => states[0].state.out_col.slice(0, row_count),
            });
        }

        let emitted_count = self.emitted_row_count + row_count;
        let frame_starts = self.iterate_incremental_states().map(|state| state.window_frame_range.start);
        let pruned_count = frame_starts.fold(emitted_count.saturating_sub(lag_count), Ord::min);
        for state in self.iterate_incremental_states() {
            state.out_col = copy_suffix(&state.out_col, row_count)?;
            state.prune_state(pruned_count);
        }
        self.rows = copy_batch_suffix(&rows, pruned_count)?;
        self.emitted_row_count = emitted_count - pruned_count;
        let output = RecordBatch::try_new(Arc::clone(&self.output_schema), columns)?;
        split_output(output, rows.num_rows(), &self.context)
    }
}

/// Returns `output`, which is a slice of `source_row_count` rows, in batches.
pub(super) fn split_output(output: RecordBatch, source_row_count: usize, context: &TaskContext) -> Result<BatchStream> {
    let batch_size = context.session_config().batch_size();
    if output.num_rows() * 3 / 2 >= source_row_count {
        return Ok(split_into_batches(output, batch_size));
    }
    // A slice keeps all source rows alive, but an operator that buffers it reserves only the slice's size.
    let batch_size = limit_taken_rows(&output, batch_size)?;
    Ok(split_into_batches(output, batch_size).map(|batch| copy_batch(batch?)).boxed())
}
