//! Joins at horizons that are longer than a cell, such as one-minute markouts on 2,000 time slices of a day.
//!
//! Nearly every left row then has probes in several cells. Resolving them all by key would give one task a frequent
//! key's rows. Instead the cells look up each probe by itself. Each match then meets its left row in a task that is
//! chosen by the hash of that row's key and time, which joins them again.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_operators::asof::{AsofJoinExec, AsofSpecification, JoinMode, OutputColumn, Probe};
use coldq_operators::cells::{CellColumns, CellTree, RouteToCells};
use coldq_scan::FREQUENT_VALUE_FRACTION;
use datafusion::arrow::array::{ArrayRef, Int32Array, RecordBatch};
use datafusion::arrow::datatypes::Schema;
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, CaseExpr, is_not_null, lit};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::CrossJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;
use itertools::Itertools;

use super::{Join, NO_SHIFT, create_exchange_demand, estimate_byte_count};
use crate::cost::{EXPRESSION_SECONDS_PER_ROW, estimate_transfer_seconds};
use crate::distribute::Distributor;
use crate::distribute::cells::divide_routed_cells;
use crate::distribute::exchange::KEEP_ROWS;
use crate::distribute::relation::{Fragment, Relation};
use crate::row_pipeline::{ScanSource, list_columns, project_columns, substitute_all, substitute_columns};

/// This plan exchanges every left row, so the other must exchange at least this share of them.
const MIN_DEFERRED_SHARE: f64 = 0.25;
/// The stages that this plan adds.
const STAGE_COUNT: f64 = 2.0;

/// Returns one row for each row of `left` and each probe: the keys, the first probe's time and the probe's own.
fn expand_probes(specification: &AsofSpecification, left: &Plan) -> Result<Plan> {
    let probe_indices: ArrayRef = Arc::new(Int32Array::from_iter_values(0..specification.probes.len() as i32));
    let probe_indices = RecordBatch::try_from_iter([("probe_index", probe_indices)])?;
    let probe_indices = MemorySourceConfig::try_new_exec(&[vec![probe_indices.clone()]], probe_indices.schema(), None)?;
    let pairs: Plan = Arc::new(CrossJoinExec::new(probe_indices, Arc::clone(left)));
    let mut left_columns = list_columns(&pairs.schema());
    let probe_index = left_columns.remove(0);
    let lower_time = |probe: &Probe| substitute_columns(&probe.left_time, &left_columns);
    let times: Vec<Expression> = specification.probes.iter().map(lower_time).try_collect()?;
    let create_branch = |(index, time): (i32, &Expression)| {
        let is_probe: Expression = Arc::new(BinaryExpr::new(Arc::clone(&probe_index), Operator::Eq, lit(index)));
        (is_probe, Arc::clone(time))
    };
    let own_time = CaseExpr::try_new(None, (0..).zip(&times).map(create_branch).collect(), None)?;

    let mut columns = substitute_all(&specification.left_keys, &left_columns)?;
    columns.extend([Arc::clone(&times[0]), Arc::new(own_time)]);
    let columns = columns.into_iter().enumerate().map(|(index, column)| (column, format!("probe_{index}")));
    Ok(Arc::new(ProjectionExec::try_new(columns, pairs)?))
}

/// Returns the join of `probes`, from [`expand_probes`], that emits the match's columns and then the row's keys and time.
fn create_probe_join(join: &Join<'_>, probes: &Plan) -> AsofJoinExec {
    let (probe_schema, right) = (probes.schema(), join.node.get_right());
    let mut left_keys = list_columns(&probe_schema);
    let left_time = left_keys.pop().expect("the probe's time is the last column");
    left_keys.pop();
    let right_outputs = list_columns(&right.schema());
    let right_columns =
        (0..right_outputs.len()).map(|column_index| OutputColumn::Right { probe_index: 0, column_index });
    let left_columns = (0..=left_keys.len()).map(|column_index| OutputColumn::Left { column_index });
    let fields = [right.schema().fields().as_ref(), &probe_schema.fields()[..=left_keys.len()]].concat();
    let fields = fields.into_iter().map(|field| Arc::unwrap_or_clone(field).with_nullable(true)).collect_vec();
    let specification = AsofSpecification {
        probes: vec![Probe { left_time, ..join.specification.probes[0] }],
        output_columns: right_columns.chain(left_columns).collect(),
        output_schema: Arc::new(Schema::new(fields)),
        left_keys,
        right_outputs,
        ..AsofSpecification::clone(join.specification)
    };
    AsofJoinExec::new(Arc::clone(probes), Arc::clone(right), Arc::new(specification), JoinMode::Complete)
        .with_history(join.node.get_history().cloned())
}

impl Distributor {
    /// True if a frequent key would delay the stage that resolves `deferred_share` of the left rows by key.
    pub(super) fn should_separate_probes(&self, join: &Join<'_>, deferred_share: f64) -> Result<bool> {
        let (left, probes) = (join.node.get_left(), &join.specification.probes);
        let row_bytes =
            estimate_byte_count(left, 1.0) + estimate_byte_count(join.node.get_right(), probes.len() as f64);
        let seconds =
            join.left_row_count * deferred_share * (estimate_transfer_seconds(row_bytes) + join.seconds_per_left_row);
        // The left input runs twice.
        Ok(deferred_share >= MIN_DEFERRED_SHARE
            && seconds * FREQUENT_VALUE_FRACTION.max(1.0 / join.key_count)
                > STAGE_COUNT * self.cost_model.stage_latency_seconds
            && probes.iter().map(|probe| probe.is_strict).all_equal()
            && ScanSource::detect(left)?.is_some())
    }

    /// `cells` has the left rows with a probe in each cell of `router`, and the right rows.
    pub(super) fn join_separate_probes(
        &mut self,
        join: &Join<'_>,
        [left, right]: [Fragment; 2],
        router: &RouteToCells,
        subtrees: &[CellTree],
        boundary_row_count: f64,
    ) -> Result<Relation> {
        let (probes, probe_count) =
            (expand_probes(join.specification, &left.plan)?, join.specification.probes.len() as f64);
        let node = create_probe_join(join, &probes);
        let probe_join = Join {
            node: &node,
            specification: node.get_specification(),
            left_row_count: join.left_row_count * probe_count,
            seconds_per_left_row: super::SECONDS_PER_PROBE,
            ..*join
        };
        let columns: CellColumns = probe_join.get_left_columns().0;
        let filters = router.tree.build_predicates(&columns, NO_SHIFT, &probes.schema())?;
        let probe_router = RouteToCells { tree: Arc::clone(&router.tree), columns, shifts: NO_SHIFT.to_vec() };
        let pieces = Some(divide_routed_cells(&probe_router, subtrees));
        let mode = JoinMode::Cell { probe_filters: filters.into_iter().map(|filter| vec![filter]).collect(), pieces };
        let left = left.extend(probes, probe_count, probe_count * EXPRESSION_SECONDS_PER_ROW, &[]);
        let matches = self.join_cells(&probe_join, [left, right], mode, boundary_row_count, 0.0)?;

        let right_schema = join.node.get_right().schema();
        let mut right_columns = list_columns(&node.schema());
        let match_keys = right_columns.split_off(right_schema.fields().len());
        // Scanned cells have a shifted column as their time, so it is NULL in exactly the probes without a match.
        let right_time = &join.specification.right_time;
        let matches = matches.map_fragments(|fragment| {
            let plan = FilterExec::try_new(is_not_null(Arc::clone(right_time))?, Arc::clone(&fragment.plan))?;
            Ok(fragment.extend_in_place(Arc::new(plan), 1.0, 0.0))
        })?;
        let left = self.distribute(join.node.get_left(), create_exchange_demand(join.node.get_left()))?;
        let byte_count = left.get_byte_count() + matches.get_byte_count();
        let task_count =
            self.cost_model.choose_consumer_count(byte_count, join.left_row_count * join.seconds_per_left_row);
        let mut left_keys = join.specification.left_keys.clone();
        left_keys.push(Arc::clone(&join.specification.probes[0].left_time));
        let left = self.partition_by_hash(left, &left_keys, task_count, KEEP_ROWS)?;
        let matches = self.partition_by_hash(matches, &match_keys, task_count, KEEP_ROWS)?;
        let plan = project_columns(Arc::clone(&matches.plan), &right_columns, &right_schema)?;
        Ok(self.join_partitions(join, [left, matches.extend(plan, 1.0, 0.0, &[])], JoinMode::Complete, None)?.into())
    }
}
