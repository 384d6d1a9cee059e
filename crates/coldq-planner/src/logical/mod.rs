//! The rules that optimize a bound logical plan.
//!
//! Only some of DataFusion's rules run. The binder has already done the work of its analyzer and its subquery rules,
//! and rules that move or remove sorts would hide orderings that the distributed planner has to keep.

mod asof_key_filters;
mod asof_lowering;
mod constant_lists;
mod disjunctions;
mod filter_pushdown;
mod group_keys;
mod join_keys;
mod limit_pushdown;
mod local_time_bounds;
mod materialized_tables;
mod row_order;
mod simplification;
mod substituted_types;
mod window_bounds;

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::common_subexpr_eliminate::CommonSubexprEliminate;
use datafusion::optimizer::eliminate_filter::EliminateFilter;
use datafusion::optimizer::eliminate_limit::EliminateLimit;
use datafusion::optimizer::optimize_projections::OptimizeProjections;
use datafusion::optimizer::propagate_empty_relation::PropagateEmptyRelation;
use datafusion::optimizer::{Optimizer, OptimizerRule};

use asof_key_filters::InferAsofKeyFilters;
pub(crate) use asof_lowering::AsofJoinPlanner;
use asof_lowering::lower_asof_joins;
use constant_lists::join_constant_lists;
use disjunctions::order_disjunctions;
use filter_pushdown::{EliminateFilteredOuterJoin, PushDownSafeFilters};
use group_keys::KeepGroupKeys;
use join_keys::{ExtractJoinKeys, add_mixed_equality_keys};
use limit_pushdown::PushDownSafeLimits;
use local_time_bounds::AddLocalTimeBounds;
use materialized_tables::{filter_bodies, prune_bodies};
use row_order::{add_window_sorts, limit_scans, remove_unobservable_tie_breakers, remove_unused_element_indices};
use simplification::SimplifySafeExpressions;
pub use substituted_types::TYPE_RULES;
pub(crate) use substituted_types::apply_substituted_types;

pub(crate) fn optimize_logical_plan(plan: LogicalPlan, session: &SessionState) -> Result<LogicalPlan> {
    let filter_rules: Vec<Arc<dyn OptimizerRule + Send + Sync>> = vec![
        Arc::new(SimplifySafeExpressions),
        Arc::new(ExtractJoinKeys),
        Arc::new(EliminateFilter::new()),
        Arc::new(EliminateLimit::new()),
        Arc::new(PropagateEmptyRelation::new()),
        Arc::new(EliminateFilteredOuterJoin),
        Arc::new(PushDownSafeLimits),
        Arc::new(PushDownSafeFilters),
        Arc::new(window_bounds::PushDownWindowBounds),
        Arc::new(InferAsofKeyFilters),
    ];
    let column_rules: Vec<Arc<dyn OptimizerRule + Send + Sync>> = vec![
        Arc::new(AddLocalTimeBounds),
        Arc::new(ExtractJoinKeys),
        Arc::new(KeepGroupKeys),
        Arc::new(OptimizeProjections::new()),
        Arc::new(CommonSubexprEliminate::new()),
    ];
    let (filter_optimizer, column_optimizer) =
        (Optimizer::with_rules(filter_rules), Optimizer::with_rules(column_rules));
    let push_down_filters = |plan| filter_optimizer.optimize(plan, session, |_, _| {});
    let prune_columns = |plan| column_optimizer.optimize(plan, session, |_, _| {});
    let plan = filter_bodies(push_down_filters(order_disjunctions(join_constant_lists(plan)?)?)?, push_down_filters)?;
    let prune_plan = |plan| prune_bodies(prune_columns(plan)?, prune_columns);
    let plan = remove_unused_element_indices(prune_plan(limit_scans(plan)?)?)?
        .transform_data(remove_unobservable_tie_breakers)?;
    let plan = if plan.transformed { prune_plan(plan.data)? } else { plan.data };
    lower_asof_joins(add_window_sorts(add_mixed_equality_keys(plan)?)?)
}
