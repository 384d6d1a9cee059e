//! Turns a bound query into stages of tasks. [`plan_query`] lists the passes.

mod columns;
mod cost;
mod distribute;
mod elasticity;
mod estimate;
mod explain;
mod fallibility;
mod join_columns;
mod logical;
mod physical;
mod query;
mod row_pipeline;
mod sql_text;
mod stages;
mod statistics;
mod time_bounds;
mod value_sources;

pub use coldq_protocol::cost::{CostModel, MAX_WORKER_COUNT};
pub use coldq_protocol::schedule::MAX_EXCHANGE_LEVEL_COUNT;
pub use distribute::partitioning::{CellPlacement, FragmentInspector, Partitioning, SortColumn};
pub use estimate::{LowEstimate, QueryEstimate};
pub use logical::TYPE_RULES;
pub use query::{DistributedPlan, PlanOptions, plan_query, plan_query_into, plan_single_partition};
