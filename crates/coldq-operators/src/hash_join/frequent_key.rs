//! Keeps the probe rows of a frequent key off the disk, which they might exceed however many tasks share the join.
//!
//! If the first probe rows fall mostly into one partition, its rows are joined as they arrive, while the others spill.

use coldq_fragment::{BatchStream, Expression};
use datafusion::arrow::array::{BooleanArray, RecordBatch};
use datafusion::arrow::compute::{filter_record_batch, not};
use datafusion::error::Result;
use futures::channel::mpsc::channel;
use futures::{SinkExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use crate::batches::compact_batch;
use crate::get_slice_memory_size;
use crate::spilled_partitions::assign_partitions;

const SAMPLE_BYTES: usize = 4 << 20;

/// Returns `batches` again, and the partition of most of their first rows, unless those are all rows.
pub(super) async fn find_dominant_partition(
    mut batches: BatchStream,
    keys: &[Expression],
    depth: u64,
) -> Result<(BatchStream, Option<u32>)> {
    let (mut sample, mut partitions, mut byte_count) = (Vec::new(), Vec::new(), 0);
    while byte_count < SAMPLE_BYTES {
        let Some(batch) = batches.try_next().await? else { return Ok((stream::iter(sample).boxed(), None)) };
        byte_count += get_slice_memory_size(&batch)?;
        partitions.extend(assign_partitions(&batch, keys, depth)?);
        sample.push(compact_batch(batch));
    }
    let dominant = partitions.iter().copied().counts().into_iter().find(|&(_, count)| 2 * count > partitions.len());
    Ok((stream::iter(sample).chain(batches).boxed(), dominant.map(|(partition, _)| partition)))
}

/// Returns the rows of `partition`, and the other rows. The first stream advances only while the second one is polled.
pub(super) fn split_off_partition(
    batches: BatchStream,
    keys: Vec<Expression>,
    depth: u64,
    partition: u32,
) -> (BatchStream, BatchStream) {
    let (sender, receiver) = channel(0);
    let split_batch = move |batch: Result<RecordBatch>| -> Result<_> {
        let batch = batch?;
        let partitions = assign_partitions(&batch, &keys, depth)?;
        let is_selected: BooleanArray = partitions.iter().map(|&index| Some(index == partition)).collect();
        Ok((filter_record_batch(&batch, &is_selected)?, filter_record_batch(&batch, &not(&is_selected)?)?))
    };
    let other_rows = stream::try_unfold((batches.map(split_batch), sender), |(mut batches, mut sender)| async move {
        let Some((selected_rows, other_rows)) = batches.try_next().await? else { return Ok(None) };
        // A join that has dropped its probe input needs no more rows.
        sender.send(selected_rows).await.ok();
        Ok(Some((other_rows, (batches, sender))))
    });
    (receiver.map(Ok).boxed(), other_rows.boxed())
}
