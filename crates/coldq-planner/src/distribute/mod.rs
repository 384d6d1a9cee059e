//! Turns a single-partition physical plan into fragments and stages.
//!
//! Invariant: the tasks of the relation that [`Distributor::distribute`] returns together emit exactly the rows of the
//! node. Only the node types named there are split. Any other node runs in one task, on all rows of its children.

pub(crate) mod aggregate;
mod asof;
mod band_aggregate;
mod band_cells;
mod bucket_join;
mod cell_aggregate;
mod cell_broadcast;
mod cell_distinct;
mod cell_join;
mod cell_sort;
pub(crate) mod cells;
pub(crate) mod exchange;
pub(crate) mod join;
mod join_bloom_filter;
pub(crate) mod join_filter;
mod join_inputs;
pub(crate) mod lineage;
mod measured_inputs;
pub(crate) mod partitioning;
mod preferred_keys;
mod quantile;
mod recursion;
pub(crate) mod relation;
mod sample_scan;
pub(crate) mod scan;
mod self_join;
pub(crate) mod shared_rows;
mod sort;
pub(crate) mod top_rows;
pub(crate) mod union;
pub(crate) mod window;

use std::collections::HashMap;
use std::sync::Arc;

use coldq_csv::CsvScan;
use coldq_fragment::{Operator, Plan, replace_children};
use coldq_operators::asof::AsofJoinExec;
use coldq_operators::window::{KeepTopRows, get_window_expressions};
use coldq_protocol::cost::CostModel;
use coldq_scan::TableScanExec;
use datafusion::error::Result;
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::buffer::BufferExec;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::materialized_cte::{MaterializedCteExec, MaterializedCteScanExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::unnest::UnnestExec;

use crate::columns::get_column_index;
use crate::cost::EXPRESSION_SECONDS_PER_ROW;
use crate::distribute::exchange::KEEP_ROWS;
use crate::distribute::partitioning::{FragmentInspector, Partitioning};
use crate::distribute::preferred_keys::PreferredKeys;
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::shared_rows::SharedRows;
use crate::distribute::sort::add_required_sorts;
use crate::stages::{CommittedOutput, StageBuilder};
use crate::statistics::CardinalityEstimator;
use crate::time_bounds::split_shift;

/// How the rows of a node must be ordered, if the node has an order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum RequiredOrder {
    Any,
    /// The concatenation of the tasks of one fragment has the node's order.
    AcrossTasks,
    /// One task has all rows, in the node's order.
    SingleTask,
}

/// What a node's parent needs from it.
#[derive(Debug, Clone, Copy)]
pub(crate) struct RequiredProperties {
    pub order: RequiredOrder,
    /// The time that later operators in the same tasks spend on each row. It widens the stage.
    pub seconds_per_row: f64,
    pub preferred_keys: PreferredKeys,
    /// The first columns by which a later operator sorts the rows. Like `preferred_keys`, they never change a result.
    pub sort_prefix: [Option<usize>; 4],
}

impl RequiredProperties {
    pub const fn unordered(seconds_per_row: f64) -> Self {
        Self { order: RequiredOrder::Any, seconds_per_row, preferred_keys: PreferredKeys::NONE, sort_prefix: [None; 4] }
    }

    pub const SINGLE_TASK_ORDER: Self = Self { order: RequiredOrder::SingleTask, ..Self::unordered(0.0) };
}

#[derive(Debug)]
pub(crate) struct Distributor {
    pub cost_model: CostModel,
    /// If the user has chosen a width, the time of the scan that gets a task for each worker.
    widest_scan_seconds: Option<f64>,
    /// See [`crate::PlanOptions::measures_sort_input`].
    pub measures_sort_input: bool,
    /// The tasks that all scans of the query need together to stay within their size bound.
    pub max_scan_task_count: u32,
    pub stages: StageBuilder,
    pub estimator: CardinalityEstimator,
    /// The rows of each materialized common table expression, by ID.
    pub materialized_outputs: HashMap<u64, Vec<CommittedOutput>>,
    /// The domain of each join filter, by ID.
    domains: HashMap<usize, CommittedOutput>,
    join_filter_count: usize,
    /// How many of the current conditions are those of [`Self::distribute_by_input_size`].
    measured_input_count: usize,
    inspect_fragment: Option<FragmentInspector>,
}

impl Distributor {
    pub fn new(
        cost_model: CostModel,
        widest_scan_seconds: Option<f64>,
        inspect_fragment: Option<FragmentInspector>,
    ) -> Self {
        Self {
            cost_model,
            widest_scan_seconds,
            measures_sort_input: false,
            max_scan_task_count: 1,
            stages: StageBuilder::default(),
            estimator: CardinalityEstimator::default(),
            materialized_outputs: HashMap::new(),
            domains: HashMap::new(),
            join_filter_count: 0,
            measured_input_count: 0,
            inspect_fragment,
        }
    }

    pub fn distribute(&mut self, node: &Plan, required: RequiredProperties) -> Result<Relation> {
        let mut relation = match self.distribute_by_input_size(node, required)? {
            Some(relation) => relation,
            None => self.distribute_with_limit(node, required)?,
        };
        let growth_factor = self.estimator.estimate_growth_factor(node)?;
        relation.fragments.iter_mut().for_each(|fragment| fragment.growth_factor = growth_factor);
        let Some(inspect_fragment) = self.inspect_fragment else { return Ok(relation) };
        relation.map_fragments(|rows| {
            Ok(Fragment { plan: inspect_fragment(rows.plan, &rows.partitioning, &rows.order), ..rows })
        })
    }

    fn distribute_with_limit(&mut self, node: &Plan, required: RequiredProperties) -> Result<Relation> {
        if let Some(sort) = node.downcast_ref::<SortExec>() {
            return self.distribute_sort(sort, required);
        }
        let skip = node.downcast_ref::<GlobalLimitExec>().map_or(0, GlobalLimitExec::skip);
        if skip == 0 && node.fetch().is_none() {
            return self.distribute_without_limit(node, required);
        }
        // Each task applies the node's own limit to its rows, which is not enough.
        let relation = self.distribute_without_limit(node, RequiredProperties::SINGLE_TASK_ORDER)?;
        self.apply_limit(relation, skip, node.fetch())
    }

    fn distribute_without_limit(&mut self, node: &Plan, required: RequiredProperties) -> Result<Relation> {
        if node.is::<TableScanExec>() {
            self.distribute_scan(node, required)
        } else if let Some(scan) = CsvScan::find_in(node) {
            Ok(self.distribute_csv_scan(node, scan, required))
        } else if node.is::<ProjectionExec>() || node.is::<FilterExec>() || node.is::<UnnestExec>() {
            self.distribute_row_operator(node, required)
        } else if node.is::<CoalescePartitionsExec>()
            || node.is::<CooperativeExec>()
            || node.is::<BufferExec>()
            || node.is::<GlobalLimitExec>()
            || node.is::<LocalLimitExec>()
        {
            self.distribute(node.children()[0], required)
        } else if node.is::<AggregateExec>() {
            self.distribute_aggregate(node, required)
        } else if node.is::<HashJoinExec>() || node.is::<NestedLoopJoinExec>() || node.is::<CrossJoinExec>() {
            self.distribute_join(node, required)
        } else if get_window_expressions(node).is_some() {
            self.distribute_window(node, required)
        } else if let Some(operator) = KeepTopRows::find_in(node) {
            self.distribute_top_rows(node, operator)
        } else if let Some(join) = node.downcast_ref::<AsofJoinExec>() {
            self.distribute_asof_join(join, required)
        } else if let Some(query) = node.downcast_ref::<RecursiveQueryExec>() {
            self.distribute_recursion(query)
        } else if let Some(shared) = SharedRows::find_in(node) {
            shared.read_rows()
        } else if node.is::<UnionExec>() {
            self.distribute_union(node, required)
        } else if node.is::<MaterializedCteExec>() {
            self.distribute_materialized_cte(node, required)
        } else if let Some(scan) = node.downcast_ref::<MaterializedCteScanExec>() {
            self.read_materialized_cte(scan)
        } else {
            self.run_in_one_task(node)
        }
    }

    /// Distributes a node that computes its output from each input row separately, in order.
    fn distribute_row_operator(&mut self, node: &Plan, required: RequiredProperties) -> Result<Relation> {
        let child = node.children()[0];
        let (source_columns, expression_count) = if let Some(projection) = node.downcast_ref::<ProjectionExec>() {
            let columns: Vec<_> = projection.expr().iter().map(|column| get_column_index(&column.expr)).collect();
            let computed_column_count = columns.iter().filter(|column| column.is_none()).count();
            (columns, computed_column_count)
        } else if let Some(filter) = node.downcast_ref::<FilterExec>() {
            (list_projected_columns(filter.projection().as_deref(), node), 1)
        } else {
            (Vec::new(), node.schema().fields().len())
        };
        let seconds_per_row = expression_count as f64 * EXPRESSION_SECONDS_PER_ROW;
        let row_fraction = self.estimator.estimate_row_fraction(node, child)?;
        let child_properties = RequiredProperties {
            seconds_per_row: seconds_per_row + row_fraction * required.seconds_per_row,
            preferred_keys: required.preferred_keys.map_to_input(&source_columns),
            sort_prefix: required.sort_prefix.map(|index| *source_columns.get(index?)?),
            ..required
        };
        self.distribute(child, child_properties)?.map_fragments(|fragment| {
            let plan = replace_children(node, vec![Arc::clone(&fragment.plan)])?;
            let cells =
                fragment.partitioning.get_cells().and_then(|cells| cells.map_columns(&list_relabeled_columns(node)));
            let fragment = fragment.extend(plan, row_fraction, seconds_per_row, &source_columns);
            Ok(Fragment { partitioning: cells.map_or(fragment.partitioning, Partitioning::Cells), ..fragment })
        })
    }

    /// Runs `node` in one task, on all rows of its children.
    pub fn run_in_one_task(&mut self, node: &Plan) -> Result<Relation> {
        let mut inputs = Vec::new();
        for child in node.children() {
            let relation = self.distribute(child, RequiredProperties::SINGLE_TASK_ORDER)?;
            inputs.push(self.gather(relation, KEEP_ROWS)?);
        }
        Ok(self.combine_fragments(node, inputs, EXPRESSION_SECONDS_PER_ROW)?.into())
    }

    /// Runs `node` over `inputs`, one for each child, which have equal task counts: task `i` gets task `i` of each.
    pub fn combine_fragments(&mut self, node: &Plan, inputs: Vec<Fragment>, seconds_per_row: f64) -> Result<Fragment> {
        let task_count = inputs.first().map_or(1, |input| input.task_count);
        let mut stage_index = None;
        let mut work_seconds = 0.0;
        let mut children = Vec::new();
        for mut input in inputs {
            // One task cannot belong to two stages.
            if input.stage_index.is_some() && stage_index.is_some() {
                input = self.merge_fragments(input.into())?;
            }
            stage_index = stage_index.or(input.stage_index);
            work_seconds += input.work_seconds + input.row_count * seconds_per_row;
            children.push(input.plan);
        }
        let mut plan = if children.is_empty() {
            Arc::clone(node)
        } else {
            replace_children(node, add_required_sorts(node, children)?)?
        };
        if plan.output_partitioning().partition_count() > 1 {
            plan = Arc::new(CoalescePartitionsExec::new(plan));
        }
        let row_count = self.estimator.estimate_row_count(node)?;
        Ok(Fragment { work_seconds, stage_index, ..Fragment::new(plan, task_count, row_count) })
    }
}

/// If `node` is a projection, returns the input column whose values or ticks each output column has. A `RANGE` frame orders
/// by a timestamp's ticks.
fn list_relabeled_columns(node: &Plan) -> Vec<Option<usize>> {
    let columns = node.downcast_ref::<ProjectionExec>().into_iter().flat_map(ProjectionExec::expr);
    let times = columns.map(|column| split_shift(&column.expr, &node.children()[0].schema()));
    times.map(|(base, shift)| get_column_index(&base).filter(|_| shift == 0)).collect()
}

/// Returns the input column of each output column of `node`, which has an embedded `projection`.
pub(crate) fn list_projected_columns(projection: Option<&[usize]>, node: &Plan) -> Vec<Option<usize>> {
    match projection {
        Some(projection) => projection.iter().copied().map(Some).collect(),
        None => (0..node.schema().fields().len()).map(Some).collect(),
    }
}
