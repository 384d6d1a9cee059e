//! DuckDB's SQL dialect on DataFusion.
//!
//! Invariant: a statement gives the values that DuckDB gives, or an explicit error. [`plan_sql`] runs in the client
//! and returns a single-partition physical plan; [`create_task_context`] runs in workers and resolves the functions
//! that such a plan names.

mod aggregates;
pub mod asof;
mod binder;
mod definitions;
mod file_tables;
mod functions;
mod kernels;
mod optimizer;
mod parser;
mod session;
mod statement;
mod types;

pub use aggregates::get_aggregate;
pub use file_tables::list_file_urls;
pub use kernels::get_kernel;
pub use session::create_task_context;
pub use statement::{PlannedQuery, PlannedStatement, SqlOptions, Tables, plan_sql};
