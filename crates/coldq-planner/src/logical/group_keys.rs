//! Keeps DataFusion from dropping `GROUP BY` keys.
//!
//! Its projection rule drops an unused key that other keys determine. But DataFusion 56 records that a key of an
//! aggregation's input determines all of its output, also where a join has repeated that key. The rule then merges
//! distinct groups, so it must see no functional dependencies.

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{FunctionalDependencies, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, Projection};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

/// Runs directly before `OptimizeProjections`, which also removes the projections that this rule adds.
#[derive(Debug)]
pub(super) struct KeepGroupKeys;

impl OptimizerRule for KeepGroupKeys {
    fn name(&self) -> &str {
        "keep_group_keys"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, _config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        match plan {
            LogicalPlan::Aggregate(mut aggregate) if !aggregate.input.schema().functional_dependencies().is_empty() => {
                let schema = (**aggregate.input.schema())
                    .clone()
                    .with_functional_dependencies(FunctionalDependencies::empty())?;
                let columns = schema.columns().into_iter().map(Expr::Column).collect();
                aggregate.input = Arc::new(LogicalPlan::Projection(Projection::try_new_with_schema(
                    columns,
                    aggregate.input,
                    Arc::new(schema),
                )?));
                Ok(Transformed::yes(LogicalPlan::Aggregate(aggregate)))
            }
            other => Ok(Transformed::no(other)),
        }
    }
}
