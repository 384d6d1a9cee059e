//! Runs a chain of ASOF joins in the same cells, if they all look up one table's rows at the same key and time.
//!
//! Such joins may differ in their right tables, filters, further keys and directions. Each join but the last passes on its
//! unmatched rows too. The last defers every row that any join has not matched, and one stage resolves those for all joins.
//!
//! Invariant: a match within the row's cell is final. Any other is the latest row of its key in another cell.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_operators::asof::{AsofJoinExec, AsofSpecification, Deferral, JoinMode, OutputColumn, Probe, SideOutput};
use coldq_operators::cells::{CellTree, RouteToCells};
use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::error::Result;
use datafusion::physical_expr::expressions::{CaseExpr, is_null};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use itertools::Itertools;

use super::small_left::MIN_REDUCTION_RATIO;
use super::{Join, NO_SHIFT, SECONDS_PER_PROBE, Unresolved};
use crate::columns::{create_column, get_column_index};
use crate::distribute::cells::{CellScan, PieceRows, SAMPLING_STAGE_COUNT, build_subdivided_cells, choose_cell_key};
use crate::distribute::exchange::KEEP_ROWS;
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::{Distributor, RequiredProperties};
use crate::physical::asof::get_right_scan;
use crate::row_pipeline::{
    RowPipeline, ScanSource, can_substitute, list_columns, project_columns, substitute_all, substitute_columns,
};

/// A task holds the left rows and the matches of two joins at once.
const MEMORY_FACTOR: f64 = 2.0;

/// Joins that each append their right outputs, and then the time of their match, to the columns of the previous one.
struct Chain {
    joins: Vec<Arc<AsofJoinExec>>,
    /// The filters and the projection that give the original rows from those of the last join.
    filters: Vec<Expression>,
    columns: Vec<Expression>,
}

impl Chain {
    /// Returns `None` unless `node` and the joins below it have their keys and one time from a table.
    #[recursive::recursive]
    fn detect(node: &AsofJoinExec) -> Result<Option<Self>> {
        let (specification, right) = (node.get_specification(), node.get_right());
        let ([probe], Some(_), None) = (&specification.probes[..], get_right_scan(node), node.get_history()) else {
            return Ok(None);
        };
        let pipeline = RowPipeline::decompose(node.get_left())?;
        let (mut joins, filters, left_columns) = if let Some(lower) = pipeline.source.downcast_ref() {
            let Some(Self { joins, filters, columns }) = Self::detect(lower)? else { return Ok(None) };
            let filters = [filters, substitute_all(&pipeline.filters, &columns)?].concat();
            (joins, filters, substitute_all(&pipeline.columns, &columns)?)
        } else if ScanSource::detect(node.get_left())?.is_some() {
            (Vec::new(), Vec::new(), list_columns(&node.get_left().schema()))
        } else {
            return Ok(None);
        };
        let left = joins.last().map_or_else(|| Arc::clone(node.get_left()), |join| Arc::clone(join) as Plan);
        let table_column_count = joins.first().map_or(&left, |join| join.get_left()).schema().fields().len();
        let left_keys = substitute_all(&specification.left_keys, &left_columns)?;
        let left_time = substitute_columns(&probe.left_time, &left_columns)?;
        // A computed key could fail on a row that a filter between the joins drops.
        let is_compatible =
            left_keys.iter().all(|key| get_column_index(key).is_some_and(|index| index < table_column_count))
                && joins.iter().all(|join| *join.get_specification().probes[0].left_time == *left_time)
                && collect_columns(&left_time).iter().all(|column| column.index() < table_column_count)
                && left_columns.iter().chain(&filters).chain([&left_time]).all(can_substitute);
        if !is_compatible {
            return Ok(None);
        }

        let specification = AsofSpecification {
            left_keys,
            probes: vec![Probe { left_time, ..*probe }],
            right_outputs: specification.right_outputs.iter().chain([&specification.right_time]).cloned().collect(),
            ..AsofSpecification::clone(specification)
        };
        let join = append_matches(&left, right, &specification)?;
        let lower_column = |column: &OutputColumn| match *column {
            OutputColumn::Left { column_index } => Arc::clone(&left_columns[column_index]),
            OutputColumn::Right { column_index, .. } => {
                create_column(&join.schema(), left.schema().fields().len() + column_index)
            }
        };
        let columns = specification.output_columns.iter().map(lower_column).collect();
        joins.push(Arc::new(join));
        Ok(Some(Self { joins, filters, columns }))
    }

    /// Returns the left keys that all joins have.
    fn list_shared_keys(&self) -> Vec<Expression> {
        let is_shared =
            |key: &&Expression| self.joins.iter().all(|join| join.get_specification().left_keys.contains(key));
        self.joins[0].get_specification().left_keys.iter().filter(is_shared).cloned().collect()
    }

    /// `rows` have the columns of the last join. `schema` is that of the original one.
    fn finish_rows(&self, rows: Fragment, schema: &Schema) -> Result<Fragment> {
        let add_filter =
            |plan, filter: &Expression| Result::<Plan>::Ok(Arc::new(FilterExec::try_new(Arc::clone(filter), plan)?));
        let plan =
            project_columns(self.filters.iter().try_fold(Arc::clone(&rows.plan), add_filter)?, &self.columns, schema)?;
        Ok(rows.extend(plan, 1.0, 0.0, &self.columns.iter().map(get_column_index).collect_vec()))
    }
}

/// Returns a complete join like `specification` that emits all columns of `left`, and then all right outputs.
fn append_matches(left: &Plan, right: &Plan, specification: &AsofSpecification) -> Result<AsofJoinExec> {
    let mut fields = left.schema().fields().to_vec();
    let mut output_columns = (0..fields.len()).map(|column_index| OutputColumn::Left { column_index }).collect_vec();
    for (column_index, output) in specification.right_outputs.iter().enumerate() {
        fields.push(Arc::new(Field::new(format!("match#{}", fields.len()), output.data_type(&right.schema())?, true)));
        output_columns.push(OutputColumn::Right { probe_index: 0, column_index });
    }
    let specification =
        AsofSpecification { output_columns, output_schema: Arc::new(Schema::new(fields)), ..specification.clone() };
    Ok(AsofJoinExec::new(Arc::clone(left), Arc::clone(right), Arc::new(specification), JoinMode::Complete))
}

/// Returns the index of the key that `specification` compares with `left_key`.
fn find_key_index(specification: &AsofSpecification, left_key: &Expression) -> usize {
    specification.left_keys.iter().position(|key| key == left_key).expect("all joins have the shared keys")
}

fn list_right_keys(specification: &AsofSpecification, left_keys: &[Expression]) -> Vec<Expression> {
    left_keys.iter().map(|key| Arc::clone(&specification.right_keys[find_key_index(specification, key)])).collect()
}

/// Returns the column that is NULL in the rows that `join` has not matched.
fn get_match_time_index(join: &Join<'_>) -> usize {
    join.specification.output_columns.len() - 1
}

/// Replaces the columns of `join` in the `rows` that it has not matched by their matches in `latest_rows`.
fn fill_missing_matches(join: &Join<'_>, rows: Fragment, latest_rows: &Fragment) -> Result<Fragment> {
    let (schema, first_index) = (rows.plan.schema(), join.node.get_left().schema().fields().len());
    let plan: Plan = Arc::new(append_matches(&rows.plan, &latest_rows.plan, join.specification)?);
    let mut columns = list_columns(&plan.schema());
    let matches = columns.split_off(schema.fields().len());
    let is_unmatched = is_null(Arc::clone(&columns[get_match_time_index(join)]))?;
    for (column, value) in std::iter::zip(&mut columns[first_index..], matches) {
        *column =
            Arc::new(CaseExpr::try_new(None, vec![(Arc::clone(&is_unmatched), value)], Some(Arc::clone(column)))?);
    }
    let source_columns = columns.iter().map(get_column_index).collect_vec();
    let mut rows = rows.extend(project_columns(plan, &columns, &schema)?, 1.0, SECONDS_PER_PROBE, &source_columns);
    rows.work_seconds += latest_rows.work_seconds;
    Ok(rows)
}

impl Distributor {
    /// Returns `None` unless `node` ends a chain of joins between large tables, whose cells can be scanned in place.
    pub(super) fn join_chain_in_cells(
        &mut self,
        node: &AsofJoinExec,
        required: RequiredProperties,
    ) -> Result<Option<Relation>> {
        let Some(chain) = Chain::detect(node)?.filter(|chain| chain.joins.len() > 1) else { return Ok(None) };
        let (shared_keys, first) = (chain.list_shared_keys(), &chain.joins[0]);
        let Some(table) = ScanSource::detect(first.get_right())? else { return Ok(None) };
        let Some(key_index) = choose_cell_key(&table, &list_right_keys(first.get_specification(), &shared_keys)) else {
            return Ok(None);
        };
        let preferred_keys =
            required.preferred_keys.map_to_input(&chain.columns.iter().map(get_column_index).collect_vec());
        let mut specifications = Vec::new();
        for node in &chain.joins {
            let key_index = find_key_index(node.get_specification(), &shared_keys[key_index]);
            specifications.push(self.complete_specification(node, Some(key_index))?);
        }
        let (mut joins, mut scans) = (Vec::new(), Vec::new());
        let [low_left_count, _] = self.estimator.estimate_row_range(first.get_left())?;
        for (node, specification) in std::iter::zip(&chain.joins, &specifications) {
            let seconds_per_row = required.seconds_per_row / chain.joins.len() as f64;
            let join = self.describe_asof_join(
                node,
                specification,
                RequiredProperties { seconds_per_row, preferred_keys, ..required },
            )?;
            let Some(scan) = CellScan::detect_computed_time(node.get_right(), &join.get_right_columns())? else {
                return Ok(None);
            };
            // Few left rows prune the right scans instead.
            if low_left_count * MIN_REDUCTION_RATIO < join.right_row_count {
                return Ok(None);
            }
            joins.push(join);
            scans.push(scan);
        }
        let Some((tree, subtrees)) = self.choose_chain_cells(&joins, &scans)? else { return Ok(None) };
        let relation = self.run_chain(&joins, &shared_keys, Arc::new(tree), &subtrees)?;
        relation.map_fragments(|rows| chain.finish_rows(rows, &node.schema())).map(Some)
    }

    /// Returns the cells and their subcells, unless a join is better done in another way. `scans` are the right inputs.
    fn choose_chain_cells(
        &mut self,
        joins: &[Join<'_>],
        scans: &[CellScan],
    ) -> Result<Option<(CellTree, Vec<CellTree>)>> {
        let left_scan = CellScan::detect_computed_time(joins[0].node.get_left(), &joins[0].get_left_columns().0)?;
        let estimate_seconds =
            |(join, scan): (&Join<'_>, _)| join.estimate_compute_seconds() + join.estimate_index_seconds(scan);
        let sources = left_scan.iter().chain(scans).map(|scan| &scan.source).collect_vec();
        let task_count = self.choose_cell_count(&sources, std::iter::zip(joins, scans).map(estimate_seconds).sum());
        for join in joins {
            if task_count == 1 || self.is_right_input_small(join, task_count)? {
                return Ok(None);
            }
        }
        let memory_counts =
            std::iter::zip(joins, scans).map(|(join, scan)| join.count_cells_for_memory(scan, task_count));
        let cell_count =
            self.cost_model.count_bounded_tasks(MEMORY_FACTOR * memory_counts.fold(0.0, f64::max)).max(task_count);
        let largest = scans.iter().max_by(|left, right| left.get_row_count().total_cmp(&right.get_row_count()));
        let largest = largest.expect("a chain has a join");
        let is_large = |scan: &&CellScan| 4.0 * scan.get_row_count() >= largest.get_row_count();
        let extents = left_scan.iter().chain(scans).filter(is_large).map(|scan| &scan.extents).collect_vec();
        let (tree, subtrees) = build_subdivided_cells(&extents, largest.limit_cell_count(cell_count))?;
        // A single cell would resolve its own side outputs.
        let is_suitable =
            tree.get_cell_count() > 1 && largest.is_cheaper_in_place(&tree, NO_SHIFT, SAMPLING_STAGE_COUNT)?;
        Ok(is_suitable.then_some((tree, subtrees)))
    }

    /// Returns the rows of the last of `joins`.
    fn run_chain(
        &mut self,
        joins: &[Join<'_>],
        shared_keys: &[Expression],
        tree: Arc<CellTree>,
        subtrees: &[CellTree],
    ) -> Result<Relation> {
        let (last, earlier_joins) = joins.split_last().expect("a chain has a join");
        let ((columns, shifts), pieces) = (last.get_left_columns(), PieceRows::Subcells(subtrees));
        let left_router = RouteToCells { tree: Arc::clone(&tree), columns, shifts };
        let (mut cells, left_scan) = self.place_in_cells(joins[0].node.get_left(), &left_router, pieces, 1)?;
        cells.is_splittable = true;
        let mut candidates = Vec::new();
        for (index, join) in joins.iter().enumerate() {
            let router =
                RouteToCells { tree: Arc::clone(&tree), columns: join.get_right_columns(), shifts: NO_SHIFT.to_vec() };
            let (right, scan) = self.place_in_cells(join.node.get_right(), &router, pieces, SAMPLING_STAGE_COUNT)?;
            let (deferral, output) = match index < earlier_joins.len() {
                true => (Deferral::Never, SideOutput::LatestRows),
                false => {
                    let required_columns = earlier_joins.iter().map(get_match_time_index).collect();
                    (Deferral::Unmatched { required_columns }, SideOutput::CandidateRows)
                }
            };
            let specification =
                &Arc::new(AsofSpecification { deferral, ..AsofSpecification::clone(join.specification) });
            let mode = JoinMode::Cell { probe_filters: Arc::default(), pieces: None };
            cells = Join { specification, ..*join }.join_fragments([cells, right], mode, None);
            cells.work_seconds += scan.map_or(0.0, |scan| join.estimate_index_seconds(&scan));
            candidates.push(self.create_side_output(&mut cells, output, join.count_boundary_rows(&tree))?);
        }
        let deferred_count = (candidates.iter().map(|rows| rows.row_count).sum::<f64>() / 4.0).min(last.left_row_count);
        let deferred = self.create_side_output(&mut cells, SideOutput::DeferredRows, deferred_count)?;
        let rows = Unresolved { left: deferred.into(), right: Relation { fragments: candidates } };
        let mut relation = Relation { fragments: vec![cells, self.resolve_chain(joins, shared_keys, rows)?] };
        self.add_rows_outside_cells(&mut relation, left_scan, joins, &left_router)?;
        Ok(relation)
    }

    /// `rows.right` has one fragment for each of `joins`, so their columns differ.
    fn resolve_chain(&mut self, joins: &[Join<'_>], shared_keys: &[Expression], rows: Unresolved) -> Result<Fragment> {
        let (last, earlier_joins) = joins.split_last().expect("a chain has a join");
        let task_count = self.choose_resolver_count(last, &rows);
        let left = self.partition_by_hash(rows.left, shared_keys, task_count, KEEP_ROWS)?;
        let should_keep_partitions = joins.iter().all(|join| join.should_keep_partitions(shared_keys));
        let left = if should_keep_partitions { left } else { left.share_partitions()? };
        let mut candidates = Vec::new();
        for (join, rows) in std::iter::zip(joins, rows.right.fragments) {
            let keys = list_right_keys(join.specification, shared_keys);
            candidates.push(self.partition_by_hash(rows.into(), &keys, task_count, KEEP_ROWS)?);
        }
        let right = candidates.pop().expect("there are candidates for each join");
        let rows = last.join_fragments([left, right], JoinMode::Complete, None);
        std::iter::zip(earlier_joins, &candidates)
            .try_fold(rows, |rows, (join, latest_rows)| fill_missing_matches(join, rows, latest_rows))
    }
}
