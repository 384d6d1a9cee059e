//! Extraction of join keys from join conditions.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{NullEquality, Result};
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::extract_equijoin_predicate::ExtractEquijoinPredicate;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

/// DataFusion's `ExtractEquijoinPredicate`, except on a join whose keys come from `IS NOT DISTINCT FROM`.
///
/// `null_equality` applies to all keys of a join. A key from `a = b` that is added to such a join would match NULL
/// with NULL, so that condition stays in the join's filter.
#[derive(Debug)]
pub(super) struct ExtractJoinKeys;

impl OptimizerRule for ExtractJoinKeys {
    fn name(&self) -> &'static str {
        "extract_join_keys"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        match &plan {
            LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => Ok(Transformed::no(plan)),
            _ => ExtractEquijoinPredicate::new().rewrite(plan, config),
        }
    }
}
