//! DataFusion's filter pushdown, kept from two moves that change results.
//!
//! It takes a condition without columns for a condition on the group keys. Below an aggregation that has a row even for
//! no input, a false one then fails to remove that row; and a volatile one, such as `random() < 0.1`, samples the input
//! rows instead of the groups.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan};
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

#[derive(Debug)]
pub(super) struct PushDownSafeFilters;

impl OptimizerRule for PushDownSafeFilters {
    fn name(&self) -> &str {
        "push_down_safe_filters"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let (mut input, mut conjuncts) = (&plan, Vec::new());
        while let LogicalPlan::Filter(filter) = input {
            conjuncts.extend(split_conjunction(&filter.predicate));
            input = &filter.input;
        }
        if let LogicalPlan::Aggregate(aggregate) = input
            && matches!(aggregate.group_expr.as_slice(), [] | [Expr::GroupingSet(_)])
        {
            return Ok(Transformed::no(plan));
        }
        if matches!(input, LogicalPlan::TableScan(_)) || !conjuncts.iter().any(|conjunct| conjunct.is_volatile()) {
            return PushDownFilter::new().rewrite(plan, config);
        }
        // The volatile conjuncts stay, and the traversal goes on to the others below them.
        let (volatile, stable): (Vec<Expr>, Vec<Expr>) = conjuncts.into_iter().cloned().partition(Expr::is_volatile);
        let add_filter = |input, predicate| Filter::try_new(predicate, Arc::new(input)).map(LogicalPlan::Filter);
        [stable, volatile].into_iter().filter_map(conjunction).try_fold(input.clone(), add_filter).map(Transformed::yes)
    }
}
