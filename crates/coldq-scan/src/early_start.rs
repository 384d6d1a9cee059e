//! Lets a scan fetch its first bytes while its task still reads another input.
//!
//! A task would otherwise wait for a round of requests at each of its scans in turn, and start them only after its
//! producers have committed. See `journal/early-scans.md`.

use std::sync::atomic::{AtomicBool, Ordering};

use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use parking_lot::Mutex;

use crate::TableScanExec;
use crate::read::{MAX_SHORT_SCAN_BYTES, read_splits};

/// The rows of the scan's first execution. A copy of the scan may read other rows, so it does not share them.
#[derive(Default)]
pub(crate) struct StartedBatches {
    batches: Mutex<Option<SendableRecordBatchStream>>,
    /// Set by the first execution or early start. An operator that shares the scan's rows executes it only once.
    has_started: AtomicBool,
}

impl Clone for StartedBatches {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl StartedBatches {
    pub fn take_batches(&self) -> Option<SendableRecordBatchStream> {
        self.has_started.store(true, Ordering::Relaxed);
        self.batches.lock().take()
    }
}

impl TableScanExec {
    /// Sends the first requests of the first execution. Two fifths of the read-ahead stay free for other scans.
    pub fn start_early(&self, context: &TaskContext) -> Result<()> {
        let StartedBatches { batches, has_started } = &self.started_batches;
        if has_started.swap(true, Ordering::Relaxed) || self.planning.is_some() || self.definition.limit.is_some() {
            return Ok(());
        }
        let (read_context, byte_count) =
            (self.create_read_context(context)?, self.get_byte_count().min(MAX_SHORT_SCAN_BYTES));
        let earlier_count = self.get_counters().early_bytes.fetch_add(byte_count, Ordering::Relaxed);
        if earlier_count + byte_count <= read_context.max_buffered_bytes * 3 / 5 {
            *batches.lock() = Some(read_splits(read_context, &self.splits, self.cursor.clone())?);
        }
        Ok(())
    }
}
