//! Runs stage graphs in one process and compares their results with those of the undivided plans.

mod aggregates;
mod asof;
mod band_aggregates;
mod cells;
mod declared_partitioning;
mod declared_properties;
mod dialect;
mod elastic_stages;
mod graph_runner;
mod hash_joins;
mod join_filters;
mod join_inputs;
mod operators;
mod plan_shapes;
mod planning_limits;
mod quantiles;
mod reduced_exchanges;
mod row_order;
mod shared_stages;
mod test_database;
mod ticks;
mod top_rows;
