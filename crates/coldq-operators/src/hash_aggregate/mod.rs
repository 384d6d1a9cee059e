//! Aggregation by hashing.
//!
//! A table grows while its old groups receive rows and memory suffices. Otherwise a partial aggregate emits its states
//! and starts a new table, or passes rows through for a while if grouping did not reduce them. A final aggregate
//! partitions those states by key, in memory or else on disk, and merges each partition separately. In memory, the
//! only state of a group needs neither.

mod brackets;
mod distinct_sets;
mod equality_filters;
mod grouping_sets;
mod groups;
mod growth;
mod input;
mod partitions;
mod state_buffer;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use coldq_fragment::{BatchStream, Plan, replace_children};
use datafusion::arrow::array::RecordBatch;
use datafusion::common::resources_err;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode, AggregateOutputMode};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;

pub use self::brackets::QuantileBrackets;
pub use self::distinct_sets::{CountDisjointSets, CountSets, SplitSets};
use self::groups::{Aggregation, Groups, Output, OutputKind, collects_values};
use self::growth::GrowthMonitor;
use self::state_buffer::{GroupStates, StateBuffer};
use crate::spill::{MAX_SPILL_DEPTH, MemoryBudget, StreamSource, get_memory_share};
use crate::spilled_partitions::spill_partitions;

/// If a table is emitted with more groups than this for each row, the next rows pass through.
const BYPASS_GROUP_FRACTION: f64 = 0.8;
/// The rows that pass through before grouping is tried again, for each row of that table.
const BYPASS_ROW_FACTOR: usize = 30;
/// States that collect values are emitted at this size, so that the next ones reuse their memory.
const MAX_LIST_BYTES: usize = 24 << 20;
/// With shorter lists, repeating the keys and the counted values would cost more.
const MIN_BYTES_PER_LIST: usize = 32 << 10;
/// A larger partition has many states of one key, so its size says nothing about its groups.
const MAX_RESERVED_GROUP_COUNT: usize = 1 << 17;

pub(crate) fn is_supported(node: &Plan) -> bool {
    node.downcast_ref::<AggregateExec>().is_some_and(|aggregate| {
        let group_by = aggregate.group_expr();
        // Without keys, DataFusion copies every column for each filter and every collected value several times.
        let is_faster = match group_by.is_true_no_grouping() {
            true => {
                aggregate.filter_expr().iter().any(Option::is_some)
                    || aggregate.aggr_expr().iter().any(|function| collects_values(function))
            }
            false => !group_by.expr().is_empty(),
        };
        let has_raw_input = aggregate.mode().input_mode() == AggregateInputMode::Raw;
        is_faster && (has_raw_input || !group_by.has_grouping_set()) && node.output_ordering().is_none()
    })
}

pub(crate) fn run_aggregate(node: Plan, context: Arc<TaskContext>) -> BatchStream {
    let batches = async move {
        let aggregate = node.downcast_ref::<AggregateExec>().expect("is_supported checked the type");
        let mut input = input::specialize_input(aggregate)?.execute(0, Arc::clone(&context))?.boxed();
        let first_batch = loop {
            match input.try_next().await? {
                Some(batch) if batch.num_rows() == 0 => {}
                Some(batch) => break batch,
                None => {
                    // A grouping set without keys has a row even then.
                    let no_rows = StreamSource::create_plan_like(stream::empty().boxed(), aggregate.input())?;
                    return Ok(replace_children(&node, vec![no_rows])?.execute(0, context)?.boxed());
                }
            }
        };
        let mut input = stream::iter([Ok(first_batch)]).chain(input).boxed();
        let mut aggregation = Aggregation::try_new(aggregate)?;
        let (group_by, batch_size) = (aggregate.group_expr(), context.session_config().batch_size());
        if group_by.has_grouping_set() {
            let key_count = group_by.expr().len();
            let merge = aggregation.create_merge(Some((key_count, node.schema().field(key_count).data_type())))?;
            let output = describe_states(&aggregation, batch_size);
            let states = Aggregator::try_new(Arc::new(aggregation), input, &context)?.into_state_stream(output, None);
            input = grouping_sets::expand_states(states, group_by, &merge.keys, Arc::clone(&merge.state_schema));
            aggregation = merge;
        }
        let is_final = aggregate.mode().output_mode() == AggregateOutputMode::Final;
        let output = Output {
            kind: if is_final { OutputKind::Results } else { OutputKind::States },
            schema: node.schema(),
            batch_size,
        };
        let aggregator = Aggregator::try_new(Arc::new(aggregation), input, &context)?;
        Ok::<_, datafusion::error::DataFusionError>(match is_final {
            true => finish_groups(aggregator, output, 0, context),
            false => aggregator.into_state_stream(output, None),
        })
    };
    batches.try_flatten_stream().boxed()
}

/// Drops `batches` and `budget` after the last batch, even if the reader keeps the iterator.
fn hold_until_end<T>(batches: impl Iterator<Item = T>, budget: MemoryBudget) -> impl Iterator<Item = T> {
    std::iter::once(batches.inspect(move |_| _ = &budget)).flatten()
}

fn describe_states(aggregation: &Aggregation, batch_size: usize) -> Output {
    Output { kind: OutputKind::States, schema: Arc::clone(&aggregation.state_schema), batch_size }
}

/// Emits each group once. `depth` counts the times that the input has been spilled.
fn finish_groups(mut aggregator: Aggregator, output: Output, depth: u64, context: Arc<TaskContext>) -> BatchStream {
    let batches = async move {
        let progress = aggregator.consume_input(false).await?;
        if progress == Progress::Finished {
            return aggregator.into_group_stream(&output);
        }
        let has_long_lists = aggregator.has_long_lists();
        // A few large groups may have shared a partition by chance.
        let max_depth = MAX_SPILL_DEPTH * if aggregator.groups.get_group_count() > 1 { 2 } else { 1 };
        let merge = Arc::new(aggregator.aggregation.create_merge(None)?);
        let state_output = describe_states(&merge, output.batch_size);
        let mut states = aggregator.into_state_stream(state_output.clone(), Some(progress)).fuse().boxed();
        if progress == Progress::Outgrown {
            let mut budget = MemoryBudget::new("partitions of an aggregate", &context);
            let (buffer, can_merge) = buffer_states(&mut states, &merge, &state_output, &mut budget).await?;
            if can_merge {
                return Ok(stream::iter(hold_until_end(merge_buffer(buffer, merge, output), budget)).boxed());
            }
            states = stream::iter(buffer.into_batches()).chain(states).boxed();
        }
        // Few groups that exceed the memory, or a spilled partition that does, suggest a large group.
        if merge.can_shrink_states && (has_long_lists || depth > 0 || merge.keys.is_empty()) {
            if matches!(output.kind, OutputKind::CountedStates) {
                // A bucket has only some runs of a quantile, so it must not collapse them. A later stage merges all.
                return distinct_sets::count_sets_alone(&merge, states, context).await;
            }
            let states = shrink_states(&merge, states, &context).await?;
            let mut merge = merge.create_merge(None)?;
            merge.can_shrink_states = false;
            return Ok(finish_groups(Aggregator::try_new(Arc::new(merge), states, &context)?, output, depth, context));
        }
        if depth >= max_depth || merge.keys.is_empty() {
            return finish_large_group(states, &merge, &output, &context).await;
        }
        let partitions = spill_partitions(states, state_output.schema, &merge.keys, depth, &context).await?;
        let merges = stream::iter(partitions).map(move |partition| -> Result<_> {
            let aggregator = Aggregator::try_new(Arc::clone(&merge), partition.read_batches(), &context)?;
            Ok(finish_groups(aggregator, output.clone(), depth + 1, Arc::clone(&context)))
        });
        Ok(merges.try_flatten().boxed())
    };
    batches.try_flatten_stream().boxed()
}

/// Merges `states` that no partitioning can divide. The pool has refused them, so they use the worker's memory outside it.
async fn finish_large_group(
    mut states: BatchStream,
    merge: &Arc<Aggregation>,
    output: &Output,
    context: &TaskContext,
) -> Result<BatchStream> {
    // The size of the groups includes a copy of their states.
    let max_bytes = get_memory_share(context, 1).saturating_mul(2);
    let mut groups = Groups::try_new(merge, 0)?;
    while let Some(batch) = states.try_next().await? {
        groups.consume_batch(&batch)?;
        if groups.get_memory_size() > max_bytes {
            return resources_err!("the aggregate state of one group exceeds a worker's memory");
        }
    }
    drop(states);
    Ok(stream::iter(groups.into_batches(output)?).boxed())
}

/// Drops the values that the results do not need from `states`, which are all states of their groups.
async fn shrink_states(
    merge: &Aggregation,
    mut states: BatchStream,
    context: &Arc<TaskContext>,
) -> Result<BatchStream> {
    let brackets =
        QuantileBrackets::try_new(merge.list_functions(), merge.keys.len(), Arc::clone(&merge.state_schema))?;
    if brackets.get_call_count() > 0 {
        states = brackets.collapse_on_disk(states, Arc::clone(context)).await?;
    }
    if !merge.set_columns.is_empty() {
        states = distinct_sets::count_sets_in_buckets(merge, states, Arc::clone(context))?;
    }
    Ok(states)
}

/// Reads `states` while they fit `budget`, and returns whether it read all and can merge them.
async fn buffer_states(
    states: &mut BatchStream,
    merge: &Arc<Aggregation>,
    output: &Output,
    budget: &mut MemoryBudget,
) -> Result<(StateBuffer, bool)> {
    let create_buffer = || StateBuffer::new(Arc::clone(&output.schema), merge.keys.len());
    let (mut buffer, mut compacted_bytes) = (create_buffer(), 0);
    // The rest is for the compacted states, or for merging one partition. That copies its collected values three
    // times, and one group may have nearly all of them.
    let add_spare_bytes = |byte_count: usize| if merge.collects_values() { 3 * byte_count } else { byte_count * 3 / 2 };
    while let Some(batch) = states.try_next().await? {
        buffer.push_batch(batch)?;
        if !budget.try_resize(add_spare_bytes(buffer.get_memory_size())) && !merge.collects_values() {
            buffer.encode_unique_states()?;
        }
        if budget.try_resize(add_spare_bytes(buffer.get_memory_size())) {
            continue;
        }
        let is_reducible = !buffer.is_encoded() && 3.0 * buffer.estimate_group_fraction() <= 1.0;
        if !is_reducible || buffer.get_memory_size() < 2 * compacted_bytes {
            return Ok((buffer, false));
        }
        for batch in merge_buffer(std::mem::replace(&mut buffer, create_buffer()), Arc::clone(merge), output.clone()) {
            buffer.push_batch(batch?)?;
        }
        compacted_bytes = buffer.get_memory_size();
    }
    let can_merge = !buffer.is_encoded()
        || budget.try_resize(buffer.get_memory_size() + add_spare_bytes(buffer.estimate_unmerged_bytes()));
    Ok((buffer, can_merge))
}

fn merge_states(states: &RecordBatch, merge: &Arc<Aggregation>, output: &Output) -> Result<Groups> {
    let mut groups = Groups::try_new(merge, states.num_rows().min(MAX_RESERVED_GROUP_COUNT))?;
    for offset in (0..states.num_rows()).step_by(output.batch_size) {
        groups.consume_batch(&states.slice(offset, output.batch_size.min(states.num_rows() - offset)))?;
    }
    Ok(groups)
}

fn merge_buffer(
    buffer: StateBuffer,
    merge: Arc<Aggregation>,
    output: Output,
) -> impl Iterator<Item = Result<RecordBatch>> {
    let merge_part = move |states: Result<GroupStates>| match states? {
        GroupStates::Unique(states) => Groups::from_unique_states(&merge, &states)?.into_batches(&output),
        GroupStates::Unmerged(states) => merge_states(&states, &merge, &output)?.into_batches(&output),
    };
    let has_rows = |(GroupStates::Unique(states) | GroupStates::Unmerged(states)): &GroupStates| states.num_rows() > 0;
    buffer.into_groups().filter_ok(has_rows).map(merge_part).flatten_ok().map(Result::flatten)
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Progress {
    Finished,
    OutOfMemory,
    /// The groups exceed the cache, and emitting them early loses little.
    Outgrown,
}

struct Aggregator {
    aggregation: Arc<Aggregation>,
    input: BatchStream,
    groups: Groups,
    /// The rows in `groups`.
    row_count: usize,
    /// The rows that will pass through before `groups` gets the next.
    bypass_row_count: usize,
    budget: MemoryBudget,
}

impl Aggregator {
    fn try_new(aggregation: Arc<Aggregation>, input: BatchStream, context: &TaskContext) -> Result<Self> {
        Ok(Self {
            groups: Groups::try_new(&aggregation, 0)?,
            aggregation,
            input: input.fuse().boxed(),
            row_count: 0,
            bypass_row_count: 0,
            budget: MemoryBudget::new("AggregateExec", context),
        })
    }

    async fn consume_input(&mut self, emits_states: bool) -> Result<Progress> {
        let mut monitor = GrowthMonitor::default();
        while let Some(batch) = self.input.try_next().await? {
            self.groups.consume_batch(&batch)?;
            self.row_count += batch.num_rows();
            let byte_count = self.groups.get_memory_size();
            if !self.budget.try_resize(byte_count) {
                return Ok(Progress::OutOfMemory);
            }
            if emits_states && byte_count > MAX_LIST_BYTES && self.has_long_lists() {
                return Ok(Progress::Outgrown);
            }
            if !monitor.should_keep_table(self.groups.get_group_indices(), self.groups.get_group_count()) {
                return Ok(Progress::Outgrown);
            }
        }
        Ok(Progress::Finished)
    }

    fn has_long_lists(&self) -> bool {
        self.groups.get_memory_size() > MIN_BYTES_PER_LIST * self.groups.get_group_count()
            && self.aggregation.collects_values()
    }

    fn into_group_stream(self, output: &Output) -> Result<BatchStream> {
        // Without keys, the accumulators of a table that has no rows have no group.
        if self.row_count == 0 {
            return Ok(stream::empty().boxed());
        }
        // The keys and the emitted columns stay in memory until the last batch.
        let mut budget = self.budget;
        budget.release_bytes(self.groups.get_memory_size() / 2);
        Ok(stream::iter(hold_until_end(self.groups.into_batches(output)?, budget)).boxed())
    }

    /// Emits states, in which a group may appear several times. `progress` is that of a call of
    /// [`Self::consume_input`] whose groups have not been emitted.
    fn into_state_stream(self, output: Output, progress: Option<Progress>) -> BatchStream {
        let emit_next_states = move |state: Option<(Self, Option<Progress>)>| {
            let output = output.clone();
            async move {
                let Some((mut aggregator, progress)) = state else { return Result::<_>::Ok(None) };
                if aggregator.bypass_row_count > 0 {
                    let Some(batch) = aggregator.input.try_next().await? else { return Ok(None) };
                    aggregator.bypass_row_count = aggregator.bypass_row_count.saturating_sub(batch.num_rows());
                    let states = aggregator.groups.convert_to_states(batch, &output.schema);
                    return Ok(Some((stream::iter([states]).boxed(), Some((aggregator, None)))));
                }
                let progress = match progress {
                    Some(progress) => progress,
                    None => aggregator.consume_input(true).await?,
                };
                if progress == Progress::Finished {
                    return Ok(Some((aggregator.into_group_stream(&output)?, None)));
                }
                let (group_count, row_count) = (aggregator.groups.get_group_count(), aggregator.row_count);
                // One large group among the others would get a list for each row, which no summary shrinks.
                if group_count as f64 > BYPASS_GROUP_FRACTION * row_count as f64
                    && !aggregator.aggregation.collects_values()
                {
                    aggregator.bypass_row_count = BYPASS_ROW_FACTOR * row_count;
                }
                aggregator.row_count = 0;
                let expected_count = if progress == Progress::Outgrown { group_count } else { 0 };
                let next_groups =
                    Groups::try_new(&aggregator.aggregation, expected_count.min(MAX_RESERVED_GROUP_COUNT))?;
                let states = std::mem::replace(&mut aggregator.groups, next_groups).into_batches(&output)?;
                Ok(Some((stream::iter(states).boxed(), Some((aggregator, None)))))
            }
        };
        stream::try_unfold(Some((self, progress)), emit_next_states).try_flatten().boxed()
    }
}
