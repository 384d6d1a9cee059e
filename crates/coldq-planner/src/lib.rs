//! Cuts a query plan into stages of tasks.
//!
//! The input is a single-partition physical plan. [`distribute`] walks it and decides for each node which tasks run it
//! and which exchanges it needs; [`stages`] collects the resulting fragments and encodes them.

mod aggregate;
mod asof;
mod cardinality;
mod cell_aggregate;
mod cell_join;
mod cells;
mod columns;
mod cost;
mod distribute;
mod estimate;
mod exchange;
mod exchange_levels;
mod explain;
mod join;
mod join_inputs;
mod quantile;
mod query;
mod recursion;
mod relation;
mod row_pipeline;
mod scan;
mod self_join;
mod sort;
mod stages;
mod time_bounds;
mod top_rows;
mod union;
mod window;

pub use cost::MAX_WORKER_COUNT;
pub use estimate::QueryEstimate;
pub use exchange_levels::MAX_EXCHANGE_LEVEL_COUNT;
pub use query::{DistributedPlan, PlanOptions, plan_stages};
