//! Ends a scan once a `LIMIT` in dataset order above a join has enough rows. All later rows of the scan sort after those.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use coldq_fragment::{BatchStream, Operator, Plan};
use coldq_functions::row_order::VirtualColumn;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::ExecutionPlan;
use futures::StreamExt;

use crate::hash_join::replace_source_scan;

#[derive(Debug, Clone, Default)]
pub(crate) struct EarlyStop {
    is_stopped: Arc<AtomicBool>,
}

impl EarlyStop {
    /// Returns `plan` with this operator above the scan whose position is `key`, if there is one.
    pub(super) fn attach_to_scan(&self, plan: &Plan, key: &PhysicalSortExpr) -> Result<Plan> {
        let Some(column) = key.expr.downcast_ref::<Column>().filter(|_| !key.options.descending) else {
            return Ok(Arc::clone(plan));
        };
        let replacement = replace_source_scan(plan, column.index(), &mut |scan, column_index| {
            let is_ascending = scan.schema().field(column_index).name() == VirtualColumn::Position.get_field_name()
                && scan.get_splits().is_sorted_by_key(|split| split.file.first_position + split.first_row);
            let scan = Arc::new(scan.clone());
            if is_ascending { self.clone().into_plan(vec![scan]) } else { Ok(scan) }
        });
        Ok(replacement?.unwrap_or_else(|| Arc::clone(plan)))
    }

    pub(super) fn stop_scan(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }
}

impl Operator for EarlyStop {
    const NAME: &'static str = "EarlyStopExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(children[0].schema())
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let (mut batches, is_stopped) = (children[0].execute(0, context)?, Arc::clone(&self.is_stopped));
        let batches = futures::stream::poll_fn(move |task| match is_stopped.load(Ordering::Relaxed) {
            true => None.into(),
            false => batches.poll_next_unpin(task),
        });
        Ok(batches.boxed())
    }
}
