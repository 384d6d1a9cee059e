//! Reads a right input once for several joins that cannot be probes of one, such as a backward and a forward join.
//!
//! Invariant: the output includes every match of each join, and each key's latest row in that join's direction. A join
//! therefore has the same outputs on these rows as on the whole right input.

use std::sync::Arc;

use coldq_fragment::{BatchStream, DecodeContext, EncodeContext, Operator, Plan};
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{internal_datafusion_err, resources_err};
use datafusion::error::{DataFusionError, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use futures::channel::mpsc;
use futures::future::{try_join, try_join_all};
use futures::{SinkExt, StreamExt, TryFutureExt, TryStreamExt};
use itertools::Itertools;
use tokio::sync::OnceCell;

use super::joiner::ChunkJoiner;
use super::{AsofJoinExec, INDEX_BYTES_PER_LOCAL_PROBE, INDEX_BYTES_PER_PROBE};
use crate::batch_buffer::BatchBuffer;
use crate::batches::split_into_batches;
use crate::get_slice_memory_size;
use crate::spill::{StreamSource, get_memory_share};

/// The left rows and the indexes of all joins take at most this fraction of the memory pool.
const INDEX_MEMORY_DIVISOR: usize = 3;

/// Emits the right rows that its children need. Those are ASOF joins on 64-bit times with the same two repeatable inputs.
/// If they exceed memory together, every execution reads the whole right input instead.
#[derive(Clone, Default)]
pub struct ShareRightScan(Arc<OnceCell<Option<BatchBuffer>>>);

impl std::fmt::Debug for ShareRightScan {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

fn get_join(node: &Plan) -> Result<&AsofJoinExec> {
    node.downcast_ref()
        .ok_or_else(|| internal_datafusion_err!("a child of {} is {}", ShareRightScan::NAME, node.name()))
}

/// Returns a joiner for each of `joins`, with all left rows.
async fn index_left_rows(joins: &[&AsofJoinExec], context: &Arc<TaskContext>) -> Result<Vec<ChunkJoiner<i64>>> {
    let probe_count: usize = joins.iter().map(|join| join.get_specification().probes.len()).sum();
    let reservation = MemoryConsumer::new(ShareRightScan::NAME).register(context.memory_pool());
    let (mut left_stream, mut batches, mut index_bytes) =
        (joins[0].get_left().execute(0, Arc::clone(context))?, Vec::new(), 0);
    while let Some(batch) = left_stream.try_next().await? {
        reservation.try_grow(get_slice_memory_size(&batch)?)?;
        index_bytes += batch.num_rows() * probe_count * (INDEX_BYTES_PER_PROBE + INDEX_BYTES_PER_LOCAL_PROBE);
        if reservation.size() + index_bytes > get_memory_share(context, INDEX_MEMORY_DIVISOR) {
            return resources_err!("the indexes of {} ASOF joins need over {index_bytes} bytes", joins.len());
        }
        batches.push(batch);
    }
    let create_joiner = |join: &&AsofJoinExec| {
        let (specification, schema) = (Arc::clone(join.get_specification()), join.get_right().schema());
        // The first reservation covers the batches, which all joiners share.
        ChunkJoiner::try_new(
            specification,
            &[],
            batches.clone(),
            schema,
            reservation.split(reservation.size()),
            Arc::clone(context),
        )
    };
    joins.iter().map(create_joiner).collect()
}

async fn collect_needed_rows(joins: &[&AsofJoinExec], context: &Arc<TaskContext>) -> Result<BatchBuffer> {
    crate::early_scans::start_scans(joins[0].get_right(), context)?;
    let (right, mut joiners) = (joins[0].get_right(), index_left_rows(joins, context).await?);
    let (mut senders, receivers): (Vec<_>, Vec<_>) = joins.iter().map(|_| mpsc::channel::<RecordBatch>(0)).unzip();
    let send_batches = async move {
        let mut batches = right.execute(0, Arc::clone(context))?;
        while let Some(batch) = batches.try_next().await? {
            for sender in &mut senders {
                sender
                    .feed(batch.clone())
                    .await
                    .map_err(|_| internal_datafusion_err!("an ASOF join stopped reading its right rows"))?;
            }
        }
        Ok(())
    };
    let mut searches = Vec::new();
    for (joiner, receiver) in std::iter::zip(&mut joiners, receivers) {
        let rows = StreamSource::create_plan(receiver.map(Ok).boxed(), right.schema())?;
        searches.push(async move {
            match joiner.add_cell_rows(&rows).await? {
                Some(_) => resources_err!("the matches of an ASOF join exceed its share of memory"),
                None => Ok(()),
            }
        });
    }
    try_join(try_join_all(searches), send_batches).await?;
    let mut needed_rows = BatchBuffer::new(right.schema(), context);
    for joiner in joiners {
        let chunk = joiner.finish_chunk()?;
        needed_rows.push_batch(chunk.collect_matched_rows()?)?;
        needed_rows.push_batch(chunk.collect_latest_rows()?)?;
        let mut unindexed_batches =
            futures::stream::iter(chunk.unindexed_rows.as_ref().map(BatchBuffer::read_batches)).flatten();
        while let Some(batch) = unindexed_batches.try_next().await? {
            needed_rows.push_batch(batch)?;
        }
    }
    Ok(needed_rows)
}

impl Operator for ShareRightScan {
    const NAME: &'static str = "ShareRightScanExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(get_join(&children[0])?.get_right().schema())
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let (result, children) = (Arc::clone(&self.0), children.to_vec());
        let batches = async move {
            let joins: Vec<_> = children.iter().map(get_join).try_collect()?;
            let collect_rows = || async {
                match collect_needed_rows(&joins, &context).await {
                    Err(error) if matches!(error.find_root(), DataFusionError::ResourcesExhausted(_)) => Ok(None),
                    rows => rows.map(Some),
                }
            };
            let batch_size = context.session_config().batch_size();
            Ok(match result.get_or_try_init(collect_rows).await? {
                Some(rows) => {
                    rows.read_batches().map_ok(move |rows| split_into_batches(rows, batch_size)).try_flatten().boxed()
                }
                None => joins[0].get_right().execute(0, Arc::clone(&context))?.boxed(),
            })
        };
        Ok(batches.try_flatten_stream().boxed())
    }

    fn encode(&self, _: &EncodeContext<'_>) -> Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn decode(_: &[u8], _: &[Plan], _: &DecodeContext<'_>) -> Result<Self> {
        Ok(Self::default())
    }
}
