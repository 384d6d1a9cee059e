//! Creates and rewrites the single-partition physical plan.

pub(crate) mod asof;
pub(crate) mod band;
mod join_graph;
mod join_order;
mod key_reduction;
mod manifest_reads;
pub(crate) mod matched_files;
mod projection_pushdown;
mod requirements;

use std::sync::Arc;

use coldq_fragment::Plan;
use coldq_functions::aggregates::list_aggregates;
use coldq_functions::configure_session;
use coldq_scan::DeferManifestReads;
use datafusion::error::Result;
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::combine_partial_final_agg::CombinePartialFinalAggregate;
use datafusion::physical_optimizer::limit_pushdown::LimitPushdown;
use datafusion::physical_planner::{DefaultPhysicalPlanner, PhysicalPlanner};
use datafusion::prelude::SessionConfig;

use self::join_order::OrderJoins;
use self::manifest_reads::read_needed_manifests;
use self::projection_pushdown::PushDownSafeProjections;
use self::requirements::SatisfyRequirements;
use crate::logical::AsofJoinPlanner;

pub(crate) fn create_session_state(time_zone: &str) -> SessionState {
    SessionStateBuilder::new()
        .with_config(configure_session(SessionConfig::new(), time_zone).with_extension(Arc::new(DeferManifestReads)))
        .with_aggregate_functions(list_aggregates().cloned().collect())
        .with_physical_optimizer_rules(vec![
            Arc::new(SatisfyRequirements),
            Arc::new(CombinePartialFinalAggregate::new()),
        ])
        .build()
}

/// Also prunes each table's files and row groups, which reads the catalog.
pub(crate) async fn create_physical_plan(plan: &LogicalPlan, session: &SessionState) -> Result<Plan> {
    let planner = DefaultPhysicalPlanner::with_extension_planners(vec![Arc::new(AsofJoinPlanner)]);
    let plan = read_needed_manifests(planner.create_physical_plan(plan, session).await?).await?;
    let rules: [&dyn PhysicalOptimizerRule; 3] = [&OrderJoins, &LimitPushdown::new(), &PushDownSafeProjections];
    rules.into_iter().try_fold(plan, |plan, rule| rule.optimize(plan, session.config_options()))
}
