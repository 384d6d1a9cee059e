//! DataFusion's simplification of expressions, kept from making a key or a time of an ASOF join constant.
//!
//! DataFusion rejects such a join when a later rule rebuilds it. `key IS NULL` is constant for a column that is not nullable.

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::simplify_expressions::SimplifyExpressions;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

#[derive(Debug)]
pub(super) struct SimplifySafeExpressions;

impl OptimizerRule for SimplifySafeExpressions {
    fn name(&self) -> &str {
        "simplify_expressions"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let LogicalPlan::AsOfJoin(original) = &plan else { return SimplifyExpressions::new().rewrite(plan, config) };
        let original = original.clone();
        let mut result = SimplifyExpressions::new().rewrite(plan, config)?;
        if let LogicalPlan::AsOfJoin(join) = &mut result.data {
            for (keys, original_keys) in std::iter::zip(&mut join.on, original.on) {
                restore_constant_operand(&mut keys.0, original_keys.0);
                restore_constant_operand(&mut keys.1, original_keys.1);
            }
            restore_constant_operand(&mut join.match_condition.left, original.match_condition.left);
            restore_constant_operand(&mut join.match_condition.right, original.match_condition.right);
        }
        Ok(result)
    }
}

fn restore_constant_operand(simplified: &mut Expr, original: Expr) {
    if !simplified.any_column_refs() {
        *simplified = original;
    }
}
