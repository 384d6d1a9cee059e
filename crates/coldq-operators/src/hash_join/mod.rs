//! A hash join whose build side may exceed memory.
//!
//! DataFusion's hash join fails when its build side does not fit. Here the build side is buffered first. If it is too
//! large, both inputs are partitioned to disk by a hash of their keys, and each pair of partitions is joined separately.

mod build_side;
mod key_filter;
mod key_set;
mod probe;
mod runtime_filters;
mod shared_input;

use std::sync::Arc;

use coldq_fragment::{BatchStream, Plan, replace_children};
use coldq_scan::TableScanExec;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use self::key_filter::KeyFilter;
use self::probe::BuildInput;
use self::runtime_filters::RuntimeFilters;
pub(crate) use self::runtime_filters::replace_source_scan;
use self::shared_input::{buffer_shared_input, find_pipeline_leaf};
use crate::spill::{BufferedInput, MAX_SPILL_DEPTH, SpilledPartition, StreamSource, buffer_input, spill_partitions};

const HASH_TABLE_BYTES_PER_ROW: usize = 48;

pub(crate) fn is_supported(node: &Plan) -> bool {
    // For NOT IN, one NULL key affects the rows of every partition.
    node.downcast_ref::<HashJoinExec>().is_some_and(|join| !join.null_aware)
}

pub(crate) fn run_join(node: Plan, context: Arc<TaskContext>) -> BatchStream {
    run_at_depth(node, 0, context)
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
        let (node, has_probe_keys) = buffer_shared_input(node, &context).await?;
        let (runtime_filters, probe) = RuntimeFilters::attach(get_hash_join(&node))?;
        let node = replace_children(&node, vec![Arc::clone(get_hash_join(&node).left()), probe])?;
        let (node, build_input) = read_build_side(&node, &context).await?;
        let join = get_hash_join(&node);
        let build_batches = match build_input {
            BufferedInput::Complete(batches, budget) if probe::is_supported(join) => {
                return probe::join_in_memory(
                    join,
                    BuildInput { batches, budget, has_probe_keys },
                    &runtime_filters,
                    context,
                );
            }
            BufferedInput::Complete(batches, _) => stream::iter(batches).map(Ok).boxed(),
            BufferedInput::TooLarge(batches) if depth == MAX_SPILL_DEPTH => batches,
            BufferedInput::TooLarge(batches) => return join_on_disk(node, batches, depth, context).await,
        };
        let children = vec![StreamSource::create_plan(build_batches, join.left().schema())?, Arc::clone(join.right())];
        Ok(replace_children(&node, children)?.execute(0, context)?.boxed())
    };
    batches.try_flatten_stream().boxed()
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
    let probe_partitions =
        spill_partitions(probe_batches, Arc::clone(&probe_schema), &probe_keys, depth, &context).await?;

    let join_partitions = move |(build, probe): (SpilledPartition, SpilledPartition)| -> Result<BatchStream> {
        let children = vec![
            StreamSource::create_plan(build.batches, Arc::clone(&build_schema))?,
            StreamSource::create_plan(probe.batches, Arc::clone(&probe_schema))?,
        ];
        // Without the reset, every copy of the join would share the hash table of the first partition.
        let mut plan = replace_children(&node, children)?.reset_state()?;
        if probe.byte_count < build.byte_count {
            plan = get_hash_join(&plan).swap_inputs(PartitionMode::CollectLeft)?;
        }
        if plan.is::<HashJoinExec>() {
            return Ok(run_at_depth(plan, depth + 1, Arc::clone(&context)));
        }
        // The swapped join is below a projection that restores the column order.
        let swapped_join = plan.children()[0];
        let batches = run_at_depth(Arc::clone(swapped_join), depth + 1, Arc::clone(&context));
        let source = StreamSource::create_plan(batches, swapped_join.schema())?;
        Ok(replace_children(&plan, vec![source])?.execute(0, Arc::clone(&context))?.boxed())
    };
    Ok(stream::iter(std::iter::zip(build_partitions, probe_partitions)).map(join_partitions).try_flatten().boxed())
}
