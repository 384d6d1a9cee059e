//! A frame to `UNBOUNDED FOLLOWING` is a running frame over the rows in reverse order, which needs no rows in memory.

use std::sync::Arc;

use coldq_fragment::BatchStream;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::window::{PlainAggregateWindowExpr, StandardWindowExpr};
use datafusion::physical_plan::WindowExpr;
use futures::TryStreamExt;

use super::WindowCall;
use crate::batches::concatenate_batches;

/// The aggregates whose results do not depend on the order of a frame's rows, apart from rounding.
const COMMUTATIVE_AGGREGATES: [&str; 12] = [
    "bit_and",
    "bit_or",
    "bit_xor",
    "co_moment",
    "count",
    "fourth_moment",
    "fsum",
    "max",
    "min",
    "product",
    "sum",
    "third_moment",
];

/// Returns a function with a running frame that has the results of `window` if the rows are reversed, if there is one.
pub(super) fn reverse_window(window: &dyn WindowExpr) -> Option<Arc<dyn WindowExpr>> {
    let reversed = match WindowCall::parse(window) {
        Some(WindowCall::Aggregate { aggregate, filter }) => {
            COMMUTATIVE_AGGREGATES.contains(&aggregate.fun().name()).then_some(())?;
            let order_by: Vec<_> = window.order_by().iter().map(PhysicalSortExpr::reverse).collect();
            let (aggregate, frame) = (Arc::new(aggregate.clone()), Arc::new(window.get_window_frame().reverse()));
            Arc::new(PlainAggregateWindowExpr::new(aggregate, window.partition_by(), &order_by, frame, filter.cloned()))
        }
        _ => window.as_any().downcast_ref::<StandardWindowExpr>()?.get_reverse_expr()?,
    };
    (reversed.get_window_frame().start_bound.is_unbounded() && reversed.uses_bounded_memory()).then_some(reversed)
}

/// Reads any number of rows at a time from a stream.
pub(super) struct RowReader {
    batches: BatchStream,
    /// The rows before those of `batches`.
    unread_rows: RecordBatch,
}

impl RowReader {
    pub fn new(batches: BatchStream, schema: SchemaRef) -> Self {
        Self { batches, unread_rows: RecordBatch::new_empty(schema) }
    }

    pub async fn read_rows(&mut self, row_count: usize) -> Result<RecordBatch> {
        let (mut parts, mut missing_count) = (Vec::new(), row_count);
        while missing_count > self.unread_rows.num_rows() {
            missing_count -= self.unread_rows.num_rows();
            let batch = self.batches.try_next().await?;
            let batch = batch.ok_or_else(|| internal_datafusion_err!("{missing_count} window results are missing"))?;
            parts.push(std::mem::replace(&mut self.unread_rows, batch));
        }
        parts.push(self.unread_rows.slice(0, missing_count));
        self.unread_rows = self.unread_rows.slice(missing_count, self.unread_rows.num_rows() - missing_count);
        concatenate_batches(self.unread_rows.schema(), parts.into_iter().filter(|part| part.num_rows() > 0))
    }
}
