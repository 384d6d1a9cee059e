//! DataFusion's configuration, for planning and for execution.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::execution::TaskContext;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::functions_window::all_default_window_functions;
use datafusion::prelude::SessionConfig;

use crate::aggregates::list_aggregates;
use crate::kernels::list_kernels;

/// Creates the context in which a worker decodes and runs plan fragments.
pub fn create_task_context(config: SessionConfig, runtime: Arc<RuntimeEnv>, time_zone: &str) -> Arc<TaskContext> {
    Arc::new(TaskContext::new(
        None,
        String::new(),
        configure_session(config, time_zone),
        list_kernels().map(|function| (function.name().to_owned(), Arc::clone(function))).collect(),
        HashMap::new(),
        list_aggregates().map(|function| (function.name().to_owned(), Arc::clone(function))).collect(),
        [
            all_default_window_functions(),
            crate::RunningFunction::ALL.map(|(_, function)| function.create_function().into()).to_vec(),
            vec![
                crate::create_variable_lead().into(),
                crate::create_variable_nth_value().into(),
                crate::create_excluding_aggregate().into(),
                crate::create_calendar_frame().into(),
            ],
        ]
        .concat()
        .into_iter()
        .map(|function| (function.name().to_owned(), function))
        .collect(),
        runtime,
    ))
}

/// Restricts plans to one partition, and to operators that share no state, so that they can be cut anywhere.
pub fn configure_session(mut config: SessionConfig, time_zone: &str) -> SessionConfig {
    let options = config.options_mut();
    options.execution.target_partitions = 1;
    // The check compares nullability, which DataFusion derives differently for logical and physical expressions.
    options.execution.skip_physical_aggregate_schema_check = true;
    options.execution.time_zone = time_zone.parse().ok();
    let optimizer = &mut options.optimizer;
    optimizer.enable_round_robin_repartition = false;
    optimizer.repartition_aggregations = false;
    optimizer.repartition_file_scans = false;
    optimizer.repartition_joins = false;
    optimizer.repartition_sorts = false;
    optimizer.repartition_windows = false;
    optimizer.enable_dynamic_filter_pushdown = false;
    optimizer.enable_aggregate_dynamic_filter_pushdown = false;
    optimizer.enable_join_dynamic_filter_pushdown = false;
    optimizer.enable_topk_dynamic_filter_pushdown = false;
    optimizer.enable_physical_uncorrelated_scalar_subquery = false;
    config
}
