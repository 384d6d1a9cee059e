//! Starts the scans of an input that an operator will read whole, but only after its other input.

use coldq_fragment::Plan;
use coldq_scan::TableScanExec;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::aggregates::AggregateExec;

/// Leaves out the scans below operators that may stop early, or may execute another version of the scan.
pub(crate) fn start_scans(plan: &Plan, context: &TaskContext) -> Result<()> {
    if let Some(scan) = plan.downcast_ref::<TableScanExec>() {
        return scan.start_early(context);
    }
    match plan.children()[..] {
        [child] if plan.fetch().is_none() && !plan.is::<AggregateExec>() => start_scans(child, context),
        _ => Ok(()),
    }
}
