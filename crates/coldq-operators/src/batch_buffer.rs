//! A sequence of batches that can be read several times, and that moves to temporary files as it grows.

use std::sync::Arc;

use coldq_fragment::BatchStream;
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions, UInt32Array};
use datafusion::arrow::compute::take_arrays;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, SpillFile, TaskContext};
use datafusion::physical_plan::SpillManager;
use futures::{StreamExt, TryStreamExt, stream};

use crate::batches::compact_batch;
use crate::spill::{adapt_compression, create_spill_manager, get_memory_share};
use crate::{SpillDisk, get_slice_memory_size};

/// A task has up to three buffers beside its operators' own memory.
const MEMORY_DIVISOR: usize = 12;

pub(crate) struct BatchBuffer {
    manager: SpillManager,
    disk: Option<Arc<SpillDisk>>,
    /// Their rows precede those of `batches`.
    files: Vec<Arc<dyn SpillFile>>,
    batches: Vec<RecordBatch>,
    reservation: MemoryReservation,
    max_bytes: usize,
}

impl BatchBuffer {
    pub fn new(schema: SchemaRef, context: &TaskContext) -> Self {
        Self {
            manager: create_spill_manager(schema, context),
            disk: context.session_config().get_extension(),
            files: Vec::new(),
            batches: Vec::new(),
            reservation: MemoryConsumer::new("BatchBuffer").register(context.memory_pool()),
            max_bytes: get_memory_share(context, MEMORY_DIVISOR),
        }
    }

    pub async fn collect_batches(mut batches: SendableRecordBatchStream, context: &TaskContext) -> Result<Self> {
        let mut buffer = Self::new(batches.schema(), context);
        while let Some(batch) = batches.try_next().await? {
            buffer.push_batch(batch)?;
        }
        Ok(buffer)
    }

    pub fn push_batch(&mut self, batch: RecordBatch) -> Result<()> {
        let byte_count = self.reservation.size() + get_slice_memory_size(&batch)?;
        self.batches.extend((batch.num_rows() > 0).then(|| compact_batch(batch)).transpose()?);
        if byte_count > self.max_bytes || self.reservation.try_resize(byte_count).is_err() {
            let batches = std::mem::take(&mut self.batches);
            let manager = adapt_compression(&self.manager, self.disk.as_deref());
            self.files.extend(manager.spill_record_batch_and_finish(&batches, "buffering rows")?);
            self.reservation.free();
        }
        Ok(())
    }

    /// Returns the batches that have rows, in the order in which they were pushed.
    pub fn read_batches(&self) -> BatchStream {
        let manager = self.manager.clone();
        let files =
            stream::iter(self.files.clone()).map(move |file| manager.read_spill_as_stream_unbuffered(file, None));
        files.try_flatten().chain(stream::iter(self.batches.clone()).map(Ok)).boxed()
    }

    /// Returns all rows from the last to the first. It holds one file's rows at a time.
    pub fn read_reversed_rows(&self) -> BatchStream {
        let manager = self.manager.clone();
        let read_file = move |file| {
            let batches = manager.read_spill_as_stream_unbuffered(file, None);
            async { batches?.try_collect::<Vec<_>>().await }
        };
        let files = stream::iter(self.files.clone().into_iter().rev()).then(read_file);
        let parts = stream::iter([Ok(self.batches.clone())]).chain(files);
        parts.map_ok(|batches| stream::iter(batches.into_iter().rev().map(reverse_rows))).try_flatten().boxed()
    }
}

fn reverse_rows(batch: RecordBatch) -> Result<RecordBatch> {
    let (schema, columns, row_count) = batch.into_parts();
    let columns = take_arrays(&columns, &UInt32Array::from_iter_values((0..row_count as u32).rev()), None)?;
    Ok(RecordBatch::try_new_with_options(schema, columns, &RecordBatchOptions::new().with_row_count(Some(row_count)))?)
}
