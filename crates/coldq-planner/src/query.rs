//! Plans the stages of one query.

use std::sync::Arc;

use coldq_encoding::{attach_substituted_types, mark_unchecked_uuids};
use coldq_fragment::{Operator, Plan, Routing};
use coldq_protocol::StageGraph;
use coldq_protocol::cost::{CostModel, MAX_WORKER_COUNT};
use coldq_protocol::schedule::MAX_EXCHANGE_LEVEL_COUNT;
use coldq_sql::PlannedQuery;
use coldq_write::{FileSink, WriteFiles};
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::plan_err;
use datafusion::error::Result;

use crate::cost::{estimate_row_bytes, estimate_transfer_seconds};
use crate::distribute::exchange::KEEP_ROWS;
use crate::distribute::join_filter::restrict_join_times;
use crate::distribute::partitioning::FragmentInspector;
use crate::distribute::scan::summarize_scans;
use crate::distribute::union::relabel_fragment;
use crate::distribute::window::rewrite_rank_filters;
use crate::distribute::{Distributor, RequiredOrder, RequiredProperties};
use crate::estimate::{QueryEstimate, estimate_query};
use crate::explain::describe_stages;
use crate::logical::{apply_substituted_types, optimize_logical_plan};
use crate::physical::asof::rewrite_asof_joins;
use crate::physical::matched_files::remove_matched_files;
use crate::physical::{create_physical_plan, create_session_state};
use crate::stages::FinishedStages;

/// The rewrites of the single-partition plan, in order.
const PHYSICAL_PASSES: &[fn(Plan) -> Result<Plan>] = &[restrict_join_times, rewrite_asof_joins, rewrite_rank_filters];

#[derive(Debug, Clone, Copy, Default)]
pub struct PlanOptions {
    /// The task count of the largest scan, unless its tasks would be too large, and the most running tasks of any stage.
    pub worker_count: Option<u32>,
    /// The levels of every exchange. By default they are chosen by cost.
    pub exchange_levels: Option<u32>,
    pub cost_model: CostModel,
    /// True if the final sort gets its width from the measured size of its input, however small the estimate is.
    pub measures_sort_input: bool,
    /// Is applied to the fragments of every distributed node.
    pub inspect_fragment: Option<FragmentInspector>,
}

#[derive(Debug)]
pub struct DistributedPlan {
    pub estimate: QueryEstimate,
    /// Of the rows that the query returns or writes.
    pub row_schema: SchemaRef,
    /// The query of a `DELETE` selects every row of these files, and its result leaves them out.
    pub matched_file_keys: Vec<String>,
    pub sort_advice: Option<coldq_scan::SortAdvice>,
    stages: FinishedStages,
}

impl DistributedPlan {
    pub fn get_graph(&self) -> &StageGraph {
        &self.stages.graph
    }

    /// Returns the text of `EXPLAIN`: each stage's width, outputs and operators.
    pub fn describe_stages(&self) -> Result<String> {
        describe_stages(&self.stages)
    }
}

/// Returns a plan of DataFusion's operators that computes `query` in one process.
pub async fn plan_single_partition(query: &PlannedQuery) -> Result<Plan> {
    Ok(plan_operators(query, None).await?.0)
}

/// Also returns the result's schema, with its substituted types.
async fn plan_operators(query: &PlannedQuery, sink: Option<&FileSink>) -> Result<(Plan, Schema)> {
    let session = create_session_state(&query.time_zone);
    let table_types = sink.and_then(|sink| sink.substituted_types.as_deref());
    let (plan, substituted_types, unchecked_flags) = apply_substituted_types(query, table_types)?;
    let plan = create_physical_plan(&optimize_logical_plan(plan, &session)?, &session).await?;
    let schema = plan.schema();
    let fields = itertools::izip!(&query.column_names, schema.fields(), &substituted_types)
        .map(|(name, field, types)| attach_substituted_types(Field::new(name, field.data_type().clone(), true), types))
        .zip(unchecked_flags)
        .map(|(field, is_unchecked)| if is_unchecked && sink.is_none() { mark_unchecked_uuids(field) } else { field });
    Ok((plan, Schema::new(fields.collect::<Vec<_>>())))
}

pub async fn plan_query(query: &PlannedQuery, options: &PlanOptions) -> Result<DistributedPlan> {
    plan_query_into(query, options, None).await
}

/// With a `sink`, the last stage writes the rows as files, and the result describes those.
pub async fn plan_query_into(
    query: &PlannedQuery,
    options: &PlanOptions,
    sink: Option<FileSink>,
) -> Result<DistributedPlan> {
    for (name, value, maximum) in [
        ("workers", options.worker_count, MAX_WORKER_COUNT),
        ("exchange levels", options.exchange_levels, MAX_EXCHANGE_LEVEL_COUNT),
    ] {
        if let Some(value) = value.filter(|value| !(1..=maximum).contains(value)) {
            return plan_err!("the number of {name} must be between 1 and {maximum}, not {value}");
        }
    }
    let (plan, row_schema) = plan_operators(query, sink.as_ref()).await?;
    let (plan, matched_file_keys) = remove_matched_files(plan)?;
    let plan = PHYSICAL_PASSES.iter().try_fold(plan, |plan, run_pass| run_pass(plan))?;
    let scans = summarize_scans(&plan)?;
    let worker_count = options.worker_count.unwrap_or(options.cost_model.worker_count);
    let cost_model = CostModel { worker_count, ..options.cost_model };
    let widest_scan_seconds = options.worker_count.map(|_| scans.largest_scan_seconds).filter(|&seconds| seconds > 0.0);
    let mut distributor = Distributor::new(cost_model, widest_scan_seconds, options.inspect_fragment);
    distributor.measures_sort_input = options.measures_sort_input;
    distributor.max_scan_task_count = distributor.count_bounded_readers(scans.byte_count);

    let schema = plan.schema();
    let seconds_per_row = estimate_transfer_seconds(estimate_row_bytes(&schema));
    let mut relation = distributor.distribute(
        &plan,
        RequiredProperties { order: RequiredOrder::AcrossTasks, ..RequiredProperties::unordered(seconds_per_row) },
    )?;
    // The result stage has one output.
    let fragment = if relation.get_only_fragment().is_some_and(|fragment| fragment.stage_index.is_none()) {
        relation.fragments.remove(0)
    } else if cost_model.choose_consumer_count(relation.get_byte_count(), 0.0) == 1 {
        let fragment = distributor.gather(relation, KEEP_ROWS)?;
        if fragment.stage_index.is_some() { distributor.merge_fragments(fragment.into())? } else { fragment }
    } else {
        distributor.merge_fragments(relation)?
    };
    let fields = std::iter::zip(row_schema.fields(), schema.fields())
        .map(|(row_field, field)| Field::clone(row_field).with_data_type(field.data_type().clone()));
    let row_schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
    let mut fragment = relabel_fragment(fragment, Arc::clone(&row_schema))?;
    if let Some(sink) = sink {
        let plan = WriteFiles::new(sink).into_plan(vec![Arc::clone(&fragment.plan)])?;
        fragment = fragment.extend(plan, 0.0, seconds_per_row, &[None]);
    }
    let result = distributor.stages.add_output(fragment, Routing::SINGLE_PARTITION);

    distributor.connect_filtered_scans()?;
    let mut stages = distributor.stages.finish(result.stage_index, &query.time_zone)?;
    (stages.graph.cost_model, stages.graph.exchange_level_count) = (cost_model, options.exchange_levels);
    stages.graph.max_running_task_count = options.worker_count;
    let estimate = estimate_query(&stages, &scans);
    Ok(DistributedPlan { row_schema, matched_file_keys, estimate, sort_advice: scans.sort_advice, stages })
}
