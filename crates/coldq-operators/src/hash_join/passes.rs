//! Joins each chunk of a build side that fits in memory with all probe rows.

use std::collections::VecDeque;
use std::sync::Arc;

use coldq_fragment::{BatchStream, Plan, replace_children};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::probe::{BuildInput, join_in_memory};
use super::runtime_filters::RuntimeFilters;
use super::{HASH_TABLE_BYTES_PER_ROW, get_hash_join};
use crate::batch_buffer::BatchBuffer;
use crate::get_slice_memory_size;
use crate::spill::{MemoryBudget, StreamSource};

pub(super) struct Pass {
    /// For each probe batch, in the order in which they come next, its rows with a match in an earlier pass.
    earlier_matches: Arc<Mutex<VecDeque<BooleanBuffer>>>,
    is_first: bool,
    is_last: bool,
}

impl Pass {
    /// Records the matches of the next probe batch. The last pass returns those of all passes.
    pub fn combine_matches(&self, mut is_matched: BooleanBuffer) -> Option<BooleanBuffer> {
        let mut earlier_matches = self.earlier_matches.lock();
        if !self.is_first {
            is_matched |= &earlier_matches.pop_front().expect("every pass has the same batches");
        }
        earlier_matches.push_back(is_matched.clone());
        self.is_last.then_some(is_matched)
    }
}

pub(super) async fn join_in_passes(
    node: Plan,
    build_batches: BatchStream,
    context: Arc<TaskContext>,
) -> Result<BatchStream> {
    let probe_rows =
        BatchBuffer::collect_batches(node.children()[1].execute(0, Arc::clone(&context))?, &context).await?;
    let earlier_matches = Arc::<Mutex<_>>::default();
    let chunks = stream::try_unfold((Some(build_batches), Arc::clone(&context)), async |(remaining, context)| {
        let Some(mut remaining) = remaining else { return Result::<_>::Ok(None) };
        let (mut batches, mut budget, mut byte_count) = (Vec::new(), MemoryBudget::new("HashJoinExec", &context), 0);
        while let Some(batch) = remaining.try_next().await? {
            byte_count += 2 * get_slice_memory_size(&batch)? + HASH_TABLE_BYTES_PER_ROW * batch.num_rows();
            batches.push(batch);
            if !budget.try_resize(byte_count) {
                return Ok(Some(((batches, budget, false), (Some(remaining), context))));
            }
        }
        Ok(Some(((batches, budget, true), (None, context))))
    });
    let join_chunk = move |(index, chunk): (usize, Result<_>)| {
        let (batches, budget, is_last) = chunk?;
        let pass = Some(Pass { earlier_matches: Arc::clone(&earlier_matches), is_first: index == 0, is_last });
        let probe = StreamSource::create_plan(probe_rows.read_batches(), node.children()[1].schema())?;
        let join = replace_children(&node, vec![Arc::clone(node.children()[0]), probe])?;
        let input = BuildInput { batches, budget, has_probe_keys: false, pass };
        join_in_memory(get_hash_join(&join), input, &RuntimeFilters::default(), Arc::clone(&context))
    };
    Ok(chunks.enumerate().map(join_chunk).try_flatten().boxed())
}
