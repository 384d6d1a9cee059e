//! Holds the right rows that are currently the best match of a slot.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, DynComparator, RecordBatch, RecordBatchOptions};
use datafusion::arrow::compute::interleave;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::HashMap;
use datafusion::error::Result;

use super::AsofSpecification;
use super::ties::TieBreakers;
use crate::batches::release_unused_buffers;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct RowReference {
    pub batch_index: u32,
    pub row_index: u32,
}

impl RowReference {
    pub const NONE: Self = Self { batch_index: u32::MAX, row_index: 0 };

    pub fn is_none(self) -> bool {
        self.batch_index == u32::MAX
    }
}

pub(super) struct RowStore {
    specification: Arc<AsofSpecification>,
    schema: SchemaRef,
    batches: Vec<RecordBatch>,
    tie_breakers: Vec<TieBreakers>,
    /// By the indices of two batches.
    tie_comparators: HashMap<[u32; 2], DynComparator>,
    /// Entry `i` is the row count and the byte count of `batches[..i]`.
    prefix_sizes: Vec<(usize, usize)>,
}

impl RowStore {
    pub fn new(specification: Arc<AsofSpecification>, schema: SchemaRef) -> Self {
        Self {
            specification,
            schema,
            tie_breakers: Vec::new(),
            tie_comparators: HashMap::new(),
            batches: Vec::new(),
            prefix_sizes: vec![(0, 0)],
        }
    }

    pub fn get_batches(&self) -> &[RecordBatch] {
        &self.batches
    }

    pub fn compute_mean_row_bytes(&self) -> usize {
        let (row_count, byte_count) = self.measure_batches_from(0);
        byte_count / row_count.max(1)
    }

    /// Returns the number of rows and of bytes in the batches from `first_batch_index` on.
    pub fn measure_batches_from(&self, first_batch_index: usize) -> (usize, usize) {
        let (first, end) = (self.prefix_sizes[first_batch_index], self.prefix_sizes[self.batches.len()]);
        (end.0 - first.0, end.1 - first.1)
    }

    pub fn push_batch(&mut self, batch: RecordBatch) -> Result<()> {
        let (row_count, byte_count) = self.prefix_sizes[self.batches.len()];
        self.prefix_sizes.push((row_count + batch.num_rows(), byte_count + crate::get_slice_memory_size(&batch)?));
        self.tie_breakers.push(TieBreakers::evaluate(&self.specification, &batch)?);
        self.batches.push(batch);
        Ok(())
    }

    pub fn compute_priorities(&self, batch_index: usize) -> Vec<i64> {
        self.tie_breakers[batch_index].compute_priorities(self.batches[batch_index].num_rows())
    }

    /// True if `row` beats `other`, which has the same time and priority.
    #[cold]
    pub fn wins_tie(&mut self, row: RowReference, other: RowReference) -> bool {
        let [keys, other_keys] = [row, other].map(|row| &self.tie_breakers[row.batch_index as usize]);
        let entry = self.tie_comparators.entry([row.batch_index, other.batch_index]);
        entry.or_insert_with(|| keys.create_comparator(other_keys))(row.row_index as usize, other.row_index as usize)
            .is_gt()
    }

    /// Replaces the batches from `first_batch_index` on with one batch of `rows`, which must all be in those batches.
    pub fn compact_rows(
        &mut self,
        first_batch_index: usize,
        rows: impl Iterator<Item = RowReference>,
    ) -> Result<RecordBatch> {
        let indices: Vec<(usize, usize)> =
            rows.map(|row| (row.batch_index as usize - first_batch_index, row.row_index as usize)).collect();
        let sources = self.batches.split_off(first_batch_index);
        self.tie_breakers.truncate(first_batch_index);
        self.tie_comparators.clear();
        self.prefix_sizes.truncate(first_batch_index + 1);
        let compacted = if indices.is_empty() {
            RecordBatch::new_empty(Arc::clone(&self.schema))
        } else {
            // Each column's memory is free for the next one.
            let mut sources: Vec<_> = sources.into_iter().map(|batch| batch.into_parts().1.into_iter()).collect();
            let gather_column = |_| {
                let arrays: Vec<ArrayRef> = sources.iter_mut().filter_map(Iterator::next).collect();
                Ok(release_unused_buffers(interleave(&Vec::from_iter(arrays.iter().map(AsRef::as_ref)), &indices)?))
            };
            let columns = self.schema.fields().iter().map(gather_column).collect::<Result<_>>()?;
            let options = RecordBatchOptions::new().with_row_count(Some(indices.len()));
            RecordBatch::try_new_with_options(Arc::clone(&self.schema), columns, &options)?
        };
        self.push_batch(compacted.clone())?;
        Ok(compacted)
    }
}
