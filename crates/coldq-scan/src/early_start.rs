//! Lets a scan fetch its first bytes while its task still reads another input.
//!
//! A task would otherwise wait for a round of requests at each of its scans in turn, and start them only after its
//! producers have committed. See `journal/early-scans.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use parking_lot::Mutex;

use crate::TableScanExec;
use crate::read::{MAX_SHORT_SCAN_BYTES, read_splits};

/// The rows of the scan's next execution. A copy of the scan may read other rows, so it does not share them.
#[derive(Default)]
pub(crate) struct StartedBatches(Mutex<Option<SendableRecordBatchStream>>);

impl Clone for StartedBatches {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl StartedBatches {
    pub fn take_batches(&self) -> Option<SendableRecordBatchStream> {
        self.0.lock().take()
    }
}

impl TableScanExec {
    /// Sends the first requests of the next execution. Two fifths of the read-ahead stay free for other scans.
    pub fn start_early(&self, context: &TaskContext) -> Result<()> {
        let mut started_batches = self.started_batches.0.lock();
        if started_batches.is_some() || self.planning.is_some() || self.definition.limit.is_some() {
            return Ok(());
        }
        let (read_context, byte_count) =
            (self.create_read_context(context)?, self.get_byte_count().min(MAX_SHORT_SCAN_BYTES));
        let earlier_count = self.get_counters().early_bytes.fetch_add(byte_count, Ordering::Relaxed);
        if earlier_count + byte_count <= read_context.max_buffered_bytes * 3 / 5 {
            *started_batches = Some(read_splits(read_context, &self.splits, self.cursor.as_ref().map(Arc::clone))?);
        }
        Ok(())
    }
}
