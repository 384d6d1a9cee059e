//! `lag` and `lead` with `IGNORE NULLS` over a partition that exceeds memory. A result may come from any distance.

use std::sync::Arc;

use coldq_fragment::{BatchStream, Expression, evaluate_to_array};
use datafusion::arrow::array::{Array, ArrayRef, RecordBatch, new_empty_array};
use datafusion::arrow::compute::concat;
use datafusion::common::{ScalarValue, resources_err};
use datafusion::error::Result;
use datafusion::physical_plan::WindowExpr;
use futures::{StreamExt, TryStreamExt, stream};

use super::WindowCall;
use super::first_pass::take_edge;
use super::kernels::shift_values;

pub(super) struct OffsetPastNulls {
    value: Expression,
    offset: i64,
    default: Option<ScalarValue>,
    /// The nearest values that are not NULL: before the next batch for `lag`, and from its start for `lead`.
    neighbors: ArrayRef,
    max_neighbor_bytes: usize,
    /// The rows of the partition after those of `neighbors`.
    later_batches: BatchStream,
}

impl OffsetPastNulls {
    /// Returns `None` for any other function.
    pub fn try_new(window: &dyn WindowExpr, max_neighbor_bytes: usize) -> Result<Option<Self>> {
        let Some(WindowCall::Shift { value, offset, default, ignores_nulls: true }) = WindowCall::parse(window) else {
            return Ok(None);
        };
        Ok(Some(Self {
            value: Arc::clone(value),
            offset,
            default: default.cloned(),
            neighbors: new_empty_array(window.field()?.data_type()),
            max_neighbor_bytes,
            later_batches: stream::empty().boxed(),
        }))
    }

    /// If true, the function needs [`Self::set_partition`].
    pub fn reads_ahead(&self) -> bool {
        self.offset > 0
    }

    pub fn set_partition(&mut self, batches: BatchStream) {
        self.later_batches = batches;
    }

    /// Takes the batches of the partition in order.
    pub async fn evaluate_batch(&mut self, batch: &RecordBatch) -> Result<ArrayRef> {
        let (values, distance) = (evaluate_to_array(&self.value, batch)?, self.offset.unsigned_abs() as usize);
        let (values, first_row) = if self.reads_ahead() {
            let own_count = values.len() - values.logical_null_count();
            self.read_neighbors(own_count + distance).await?;
            self.neighbors = take_edge(&self.neighbors, self.neighbors.len().saturating_sub(own_count), true, false)?;
            (concat(&[&values, &self.neighbors.slice(0, distance.min(self.neighbors.len()))])?, 0)
        } else {
            let (values, first_row) = (concat(&[&self.neighbors, &values])?, self.neighbors.len());
            self.neighbors = take_edge(&values, distance, true, true)?;
            self.check_size(self.neighbors.get_array_memory_size())?;
            (values, first_row)
        };
        let partition = 0..values.len();
        let results = shift_values(&values, &[partition], self.offset, self.default.as_ref(), true)?;
        take_edge(&results.slice(first_row, batch.num_rows()), batch.num_rows(), false, false)
    }

    /// Extends `neighbors` to at least `count` values, or to the end of the partition.
    async fn read_neighbors(&mut self, count: usize) -> Result<()> {
        let (mut parts, mut value_count) = (vec![Arc::clone(&self.neighbors)], self.neighbors.len());
        let mut byte_count = self.neighbors.get_array_memory_size();
        while value_count < count
            && let Some(batch) = self.later_batches.try_next().await?
        {
            self.check_size(byte_count)?;
            let values = take_edge(&evaluate_to_array(&self.value, &batch)?, usize::MAX, false, true)?;
            (value_count, byte_count) = (value_count + values.len(), byte_count + values.get_array_memory_size());
            parts.extend((!values.is_empty()).then_some(values));
        }
        self.neighbors = concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref)))?;
        Ok(())
    }

    fn check_size(&self, byte_count: usize) -> Result<()> {
        if byte_count > self.max_neighbor_bytes {
            let (distance, max_bytes) = (self.offset.abs(), self.max_neighbor_bytes);
            return resources_err!(
                "lag or lead with IGNORE NULLS needs {distance} values in memory, which exceed {max_bytes} bytes"
            );
        }
        Ok(())
    }
}
