//! A hash join whose build side may exceed memory.
//!
//! DataFusion's hash join fails when its build side does not fit. Here the build side is buffered first. If it is too
//! large, both inputs are partitioned to disk by a hash of their keys, and each pair of partitions is joined separately.
//! A partition that is still too large, because of a frequent key, is joined in several passes. No order is kept.

mod build_side;
mod comparison_bounds;
mod existence;
mod extremes;
mod frequent_key;
mod key_filter;
mod key_set;
mod nearest;
mod passes;
mod probe;
mod runtime_filters;
mod shared_input;

use std::sync::Arc;

use coldq_fragment::{BatchStream, Operator, Plan, replace_children};
use coldq_scan::TableScanExec;
use datafusion::common::JoinType;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::limit::LocalLimitExec;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use self::frequent_key::{find_dominant_partition, split_off_partition};
use self::key_filter::KeyFilter;
pub use self::nearest::{NearestHint, bind_filter_operand};
use self::probe::BuildInput;
use self::runtime_filters::RuntimeFilters;
pub(crate) use self::runtime_filters::replace_source_scan;
use self::shared_input::{SharedInput, find_pipeline_leaf, read_shared_input, replace_leaf};
use crate::spill::{BufferedInput, MAX_SPILL_DEPTH, StreamSource, buffer_input, get_memory_share};
use crate::spilled_partitions::{SpilledPartition, choose_next_depth, spill_partitions};

const HASH_TABLE_BYTES_PER_ROW: usize = 48;
/// The share of the pool for a build partition that is joined while the operators of the probe side still run.
const DOMINANT_MEMORY_DIVISOR: usize = 8;

pub(crate) fn is_supported(node: &Plan) -> bool {
    // For NOT IN, one NULL key affects the rows of every partition.
    node.downcast_ref::<HashJoinExec>()
        .is_some_and(|join| !join.null_aware && !matches!(join.join_type(), JoinType::LeftMark | JoinType::RightMark))
}

pub(crate) fn run_join(node: Plan, context: Arc<TaskContext>) -> BatchStream {
    let Some((fetch, unlimited)) = node.fetch().zip(node.with_fetch(None)) else {
        return run_at_depth(node, 0, context);
    };
    let batches = run_at_depth(unlimited, 0, Arc::clone(&context));
    let limit_rows = async move {
        LocalLimitExec::new(StreamSource::create_plan(batches, node.schema())?, fetch).execute(0, context)
    };
    limit_rows.try_flatten_stream().boxed()
}

fn get_hash_join(node: &Plan) -> &HashJoinExec {
    node.downcast_ref().expect("is_supported checked the type")
}

/// Buffers the build side. Returns it with a copy of `node` whose probe side has started, or skips rows without a match.
async fn read_build_side(node: &Plan, context: &Arc<TaskContext>) -> Result<(Plan, BufferedInput)> {
    let join = get_hash_join(node);
    let key_filter = KeyFilter::detect(join);
    let mut probe = Arc::clone(join.right());
    if key_filter.is_none() && find_pipeline_leaf(&probe).is_some_and(|leaf| leaf.is::<TableScanExec>()) {
        // A scan starts its first requests when it is executed.
        probe = StreamSource::create_plan_like(probe.execute(0, Arc::clone(context))?.boxed(), &probe)?;
    }
    let build_input = buffer_input(join.left(), HASH_TABLE_BYTES_PER_ROW, context).await?;
    if let (Some(key_filter), BufferedInput::Complete(build_batches, _)) = (key_filter, &build_input) {
        probe = key_filter.filter_probe(&probe, build_batches)?;
    }
    Ok((replace_children(node, vec![Arc::clone(join.left()), probe])?, build_input))
}

fn run_at_depth(node: Plan, depth: u64, context: Arc<TaskContext>) -> BatchStream {
    let batches = async move {
        if NearestHint::detect(get_hash_join(&node)).is_some_and(|hint| !hint.has_right_build_side) {
            return run_swapped(&node, |swapped| run_at_depth(swapped, depth, Arc::clone(&context)), &context);
        }
        let (node, has_probe_keys) = match read_shared_input(&node, depth, &context).await? {
            SharedInput::Join { node, has_same_keys } => (node, has_same_keys),
            SharedInput::Partitions(partitions) => return Ok(join_shared_partitions(node, partitions, depth, context)),
        };
        let (runtime_filters, probe) = RuntimeFilters::attach(get_hash_join(&node))?;
        let node = replace_children(&node, vec![Arc::clone(get_hash_join(&node).left()), probe])?;
        let (node, build_input) = read_build_side(&node, &context).await?;
        match build_input {
            BufferedInput::Complete(batches, budget) => {
                let input = BuildInput { batches, budget, has_probe_keys, pass: None };
                probe::join_in_memory(get_hash_join(&node), input, &runtime_filters, context)
            }
            BufferedInput::TooLarge(batches) if depth == MAX_SPILL_DEPTH => {
                passes::join_in_passes(node, batches, context).await
            }
            BufferedInput::TooLarge(batches) => join_large_inputs(node, batches, depth, context).await,
        }
    };
    batches.try_flatten_stream().boxed()
}

fn replace_inputs(join: &Plan, children: Vec<Plan>) -> Result<Plan> {
    // Without the reset, every copy of the join would share the hash table of the first partition.
    replace_children(join, children)?.reset_state()
}

/// Joins each partition of the input of a self-join with itself.
fn join_shared_partitions(
    node: Plan,
    partitions: Vec<SpilledPartition>,
    depth: u64,
    context: Arc<TaskContext>,
) -> BatchStream {
    let byte_count = partitions.iter().map(|partition| partition.byte_count).sum();
    let join_partition = move |partition: SpilledPartition| -> Result<BatchStream> {
        let (depth, leaf) = (choose_next_depth(depth, &partition, byte_count), partition.into_plan(Vec::new())?);
        let children = node.children().into_iter().map(|side| replace_leaf(side, Arc::clone(&leaf)));
        Ok(run_at_depth(replace_inputs(&node, children.collect::<Result<_>>()?)?, depth, Arc::clone(&context)))
    };
    stream::iter(partitions).map(join_partition).try_flatten().boxed()
}

/// Returns the rows of the hash join `node`, from `run_join` of a join with the opposite sides.
fn run_swapped(
    node: &Plan,
    run_join: impl FnOnce(Plan) -> BatchStream,
    context: &Arc<TaskContext>,
) -> Result<BatchStream> {
    let plan = get_hash_join(node).swap_inputs(PartitionMode::CollectLeft)?;
    if plan.is::<HashJoinExec>() {
        return Ok(run_join(plan));
    }
    // The swapped join is below a projection that restores the column order.
    let swapped_join = plan.children()[0];
    let source = StreamSource::create_plan(run_join(Arc::clone(swapped_join)), swapped_join.schema())?;
    Ok(replace_children(&plan, vec![source])?.execute(0, Arc::clone(context))?.boxed())
}

/// Joins on disk, with a frequent key of `build_batches` on the probe side, where its rows need not spill.
async fn join_large_inputs(
    node: Plan,
    build_batches: BatchStream,
    depth: u64,
    context: Arc<TaskContext>,
) -> Result<BatchStream> {
    let join = get_hash_join(&node);
    let build_keys = Vec::from_iter(join.on().iter().map(|(key, _)| Arc::clone(key)));
    let (build_batches, dominant) = find_dominant_partition(build_batches, &build_keys, depth).await?;
    // The swapped join runs one input while the other is unfinished, so neither may have operators that hold memory.
    if dominant.is_none() || depth > 0 || node.children().into_iter().any(|child| find_pipeline_leaf(child).is_none()) {
        return join_on_disk(node, build_batches, depth, context).await;
    }
    let build = StreamSource::create_plan(build_batches, join.left().schema())?;
    let run_join = |swapped: Plan| {
        let context = Arc::clone(&context);
        let batches = async move {
            let build_batches = swapped.children()[0].execute(0, Arc::clone(&context))?.boxed();
            join_on_disk(swapped, build_batches, depth, context).await
        };
        batches.try_flatten_stream().boxed()
    };
    run_swapped(&replace_inputs(&node, vec![build, Arc::clone(join.right())])?, run_join, &context)
}

async fn join_on_disk(
    node: Plan,
    build_batches: BatchStream,
    depth: u64,
    context: Arc<TaskContext>,
) -> Result<BatchStream> {
    let join = get_hash_join(&node);
    let (build_schema, probe_schema) = (join.left().schema(), join.right().schema());
    let (build_keys, probe_keys): (Vec<_>, Vec<_>) = join.on().iter().cloned().unzip();
    let build_partitions =
        spill_partitions(build_batches, Arc::clone(&build_schema), &build_keys, depth, &context).await?;
    let probe_batches = join.right().execute(0, Arc::clone(&context))?.boxed();
    let (probe_batches, dominant) = find_dominant_partition(probe_batches, &probe_keys, depth).await?;
    let max_build_bytes = get_memory_share(&context, DOMINANT_MEMORY_DIVISOR);
    let Some(dominant) = dominant.filter(|&index| build_partitions[index as usize].byte_count <= max_build_bytes)
    else {
        let probe_partitions = spill_partitions(probe_batches, probe_schema, &probe_keys, depth, &context).await?;
        let partitions = std::iter::zip(build_partitions, probe_partitions).collect();
        return Ok(join_spilled_partitions(node, partitions, depth, context));
    };

    let (dominant_rows, other_rows) = split_off_partition(probe_batches, probe_keys.clone(), depth, dominant);
    let build = build_partitions[dominant as usize].clone().into_plan(Vec::new())?;
    let probe = StreamSource::create_plan(dominant_rows, Arc::clone(&probe_schema))?;
    let dominant_output = run_at_depth(replace_inputs(&node, vec![build, probe])?, depth + 1, Arc::clone(&context));
    let other_output = async move {
        let probe_partitions = spill_partitions(other_rows, probe_schema, &probe_keys, depth, &context).await?;
        let mut partitions: Vec<_> = std::iter::zip(build_partitions, probe_partitions).collect();
        partitions.remove(dominant as usize);
        Result::<_>::Ok(join_spilled_partitions(node, partitions, depth, context))
    };
    Ok(stream::select(dominant_output, other_output.try_flatten_stream()).boxed())
}

/// Joins each pair of a build partition and a probe partition.
fn join_spilled_partitions(
    node: Plan,
    partitions: Vec<(SpilledPartition, SpilledPartition)>,
    depth: u64,
    context: Arc<TaskContext>,
) -> BatchStream {
    let build_byte_count: usize = partitions.iter().map(|(build, _)| build.byte_count).sum();
    let join_partitions = move |(build, probe): (SpilledPartition, SpilledPartition)| -> Result<BatchStream> {
        let plan =
            replace_inputs(&node, vec![build.clone().into_plan(Vec::new())?, probe.clone().into_plan(Vec::new())?])?;
        let depth = choose_next_depth(depth, &build, build_byte_count);
        let run_join = |join| run_at_depth(join, depth, Arc::clone(&context));
        if probe.byte_count < build.byte_count { run_swapped(&plan, run_join, &context) } else { Ok(run_join(plan)) }
    };
    stream::iter(partitions).map(join_partitions).try_flatten().boxed()
}
