//! Runs stage graphs in one process and compares their results with those of the undivided plans.

mod aggregates;
mod asof;
mod cells;
mod dialect;
mod graph_runner;
mod join_inputs;
mod operators;
mod plan_shapes;
mod planning_limits;
mod quantiles;
mod test_database;
mod ticks;
mod top_rows;
