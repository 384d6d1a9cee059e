//! The rows that a cell passes to the stage that resolves its deferred left rows.
//!
//! The join node and its side output nodes share one run of the join. A side output is complete even if the join's
//! consumer stops early or has not started, because reading it first runs the join to its end.

use std::collections::VecDeque;
use std::fmt;
use std::sync::{Arc, OnceLock};

use coldq_fragment::{Expression, Plan, create_plan_properties};
use datafusion::common::internal_err;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::stream::Fuse;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::chunk::JoinedChunk;
use super::exec::ChunkStream;
use super::{AsofJoinExec, Deferral, JoinMode};
use crate::batch_buffer::BatchBuffer;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SideOutput {
    /// The left rows that the cell could not resolve.
    DeferredRows,
    /// The right rows of the cell that a deferred row of any cell can match: those of the next two outputs.
    CandidateRows,
    /// The matches of the probes in the cell whose left rows are deferred, by this cell or another.
    MatchedRows,
    /// The latest right row of each key, and perhaps others.
    LatestRows,
}

#[derive(Default)]
pub(super) struct SharedRun {
    run: OnceLock<Arc<Mutex<Run>>>,
    has_reader: OnceLock<()>,
}

struct Run {
    chunks: Fuse<ChunkStream>,
    /// Chunks that a side output has joined before the join's consumer started.
    unread_chunks: VecDeque<JoinedChunk>,
    deferred_rows: BatchBuffer,
    /// The matches of all chunks, their latest rows, and then the rows that a chunk did not index.
    candidate_rows: Vec<BatchBuffer>,
}

impl Run {
    async fn join_next_chunk(&mut self) -> Result<Option<JoinedChunk>> {
        let Some(mut chunk) = self.chunks.try_next().await? else { return Ok(None) };
        chunk.collect_deferred_rows()?.into_iter().try_for_each(|batch| self.deferred_rows.push_batch(batch))?;
        self.candidate_rows[0].push_batch(chunk.collect_deferred_matches()?)?;
        self.candidate_rows[1].push_batch(chunk.collect_latest_rows()?)?;
        self.candidate_rows.extend(chunk.unindexed_rows.take());
        Ok(Some(chunk))
    }
}

impl SharedRun {
    fn start_run(&self, join: &AsofJoinExec, context: Arc<TaskContext>) -> Result<Arc<Mutex<Run>>> {
        if let Some(run) = self.run.get() {
            return Ok(Arc::clone(run));
        }
        let run = Run {
            deferred_rows: BatchBuffer::new(join.get_left().schema(), &context),
            candidate_rows: [(); 2].map(|()| BatchBuffer::new(join.get_right().schema(), &context)).into(),
            chunks: join.join_chunks(context)?.fuse(),
            unread_chunks: VecDeque::new(),
        };
        Ok(Arc::clone(self.run.get_or_init(|| Arc::new(Mutex::new(run)))))
    }

    pub fn read_chunks(&self, join: &AsofJoinExec, context: Arc<TaskContext>) -> Result<ChunkStream> {
        if self.has_reader.set(()).is_err() {
            return internal_err!("the cell of an ASOF join was executed twice in one task");
        }
        let read_chunk = |shared: Arc<Mutex<Run>>| async move {
            let mut run = shared.lock().await;
            let chunk = match run.unread_chunks.pop_front() {
                Some(chunk) => Some(chunk),
                None => run.join_next_chunk().await?,
            };
            drop(run);
            Ok(chunk.map(|chunk| (chunk, shared)))
        };
        Ok(futures::stream::try_unfold(self.start_run(join, context)?, read_chunk).boxed())
    }
}

impl fmt::Debug for SharedRun {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SharedRun").finish_non_exhaustive()
    }
}

/// Emits a side output of its child, an [`AsofJoinExec`] in [`JoinMode::Cell`]. It must not run concurrently with the
/// child's other consumer.
#[derive(Debug)]
pub struct AsofSideOutputExec {
    join: Plan,
    pub(super) output: SideOutput,
    properties: Arc<PlanProperties>,
}

fn get_cell_join(plan: &Plan) -> Result<&AsofJoinExec> {
    match plan.downcast_ref::<AsofJoinExec>() {
        Some(join) if matches!(join.get_mode(), JoinMode::Cell { .. }) => Ok(join),
        _ => internal_err!("the child of an ASOF side output is {}, expected the cell of a join", plan.name()),
    }
}

impl AsofSideOutputExec {
    pub fn try_new(join: Plan, output: SideOutput) -> Result<Self> {
        let schema = match output {
            SideOutput::DeferredRows => get_cell_join(&join)?.get_left().schema(),
            _ => get_cell_join(&join)?.get_right().schema(),
        };
        Ok(Self { join, output, properties: create_plan_properties(schema) })
    }
}

impl DisplayAs for AsofSideOutputExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "AsofSideOutputExec: {:?}", self.output)
    }
}

impl ExecutionPlan for AsofSideOutputExec {
    fn name(&self) -> &str {
        Self::static_name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.join]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Expression) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(Self::try_new(Arc::clone(&children[0]), self.output)?))
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let join = get_cell_join(&self.join)?;
        let shared = join.shared_run.start_run(join, context)?;
        // A later join of the cell reads all rows for its own side outputs, even if its consumer has stopped.
        let may_be_read =
            join.shared_run.has_reader.get().is_none() || join.get_specification().deferral == Deferral::Never;
        let output = self.output;
        let finish_run = async move {
            let mut run = shared.lock().await;
            while let Some(chunk) = run.join_next_chunk().await? {
                run.unread_chunks.extend(may_be_read.then_some(chunk));
            }
            let buffers = match output {
                SideOutput::DeferredRows => std::slice::from_ref(&run.deferred_rows),
                SideOutput::CandidateRows => &run.candidate_rows,
                SideOutput::MatchedRows => &run.candidate_rows[..1],
                SideOutput::LatestRows => &run.candidate_rows[1..],
            };
            Result::<_>::Ok(
                futures::stream::iter(buffers.iter().map(BatchBuffer::read_batches).collect::<Vec<_>>()).flatten(),
            )
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), futures::stream::once(finish_run).try_flatten())))
    }
}
