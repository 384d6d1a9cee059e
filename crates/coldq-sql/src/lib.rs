//! DuckDB's SQL dialect on DataFusion.
//!
//! Invariant: a statement gives the values that DuckDB gives, or an explicit error. [`plan_sql`] runs in the client
//! and returns a logical plan, which `coldq-planner` optimizes.

mod attached_catalogs;
mod binder;
mod command;
mod csv_options;
mod definitions;
mod file_tables;
mod file_urls;
mod materialized_views;
mod naive_timestamps;
mod overloads;
mod parser;
mod references;
mod session;
mod statement;
mod table_name;
mod text;
mod type_rules;

pub use attached_catalogs::{AttachedNames, MergedCatalogs, check_catalog_name, format_stored_view};
pub use binder::REPEATED_WORK_TABLE_SUFFIX;
pub use command::{
    Attach, Command, ConflictAction, CopyTo, Definition, Delete, Insert, ObjectKind, format_materialized_view,
    is_table_macro,
};
pub use definitions::{Setting, parse_setting};
pub use file_tables::{FileSource, FooterView, find_time_zone};
pub use file_urls::FileUrls;
pub use materialized_views::{MaterializedView, PartitionSource, ViewAnalysis, ViewInput};
pub use parser::{list_positional_parameters, number_parameters};
pub use references::References;
pub use session::{Dependencies, SessionDefinitions, TextScope};
pub use statement::{
    DeleteTarget, InsertColumns, InsertTarget, PlannedQuery, PlannedStatement, SharedDefinitions, SqlOptions, Tables,
    check_parameter_count, plan_sql,
};
pub use table_name::TableName;
pub use text::{is_complete_sql, quote_name, split_statements, trim_leading_comments};
pub use type_rules::{LeafMasks, ResolvedPlan, TypeRules};
