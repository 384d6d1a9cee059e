//! Runs a chain of ASOF joins in the same cells, if they all look up one input's rows by one key, at shifts of one time.
//!
//! Such joins may differ in their right tables, filters, further keys and directions. Each reads the right rows of the cell
//! at its own shift. Each join but the last passes on its unmatched rows too. The last defers every row that any join has
//! not matched, and one stage resolves those for all joins.
//!
//! If the input has few rows, all joins search their right tables for those at the same time instead.
//!
//! Invariant: a match within the row's cell is final. Any other is the latest row of its key in another cell.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_operators::asof::{AsofJoinExec, AsofSpecification, Deferral, JoinMode, OutputColumn, Probe, SideOutput};
use coldq_operators::cells::{CellTree, RouteToCells, ShiftRange};
use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::error::Result;
use datafusion::physical_expr::expressions::{CaseExpr, Literal, is_null};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use itertools::Itertools;

use super::small_left::JoinGroup;
use super::{Join, SECONDS_PER_PROBE, Unresolved};
use crate::columns::{create_column, get_column_index};
use crate::distribute::cells::{CellScan, PieceRows, SAMPLING_STAGE_COUNT, build_subdivided_cells, choose_cell_key};
use crate::distribute::exchange::KEEP_ROWS;
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::{Distributor, RequiredProperties};
use crate::physical::asof::{are_shifts_of_one_time, can_shift_before_filters, get_right_scan};
use crate::row_pipeline::{
    RowPipeline, ScanSource, can_substitute, list_columns, project_columns, substitute_all, substitute_columns,
};

/// A task holds the left rows and the matches of two joins at once.
const MEMORY_FACTOR: f64 = 2.0;

/// Joins that each append the right outputs of every probe, and then its match's time, to the columns of the previous one.
struct Chain {
    joins: Vec<Arc<AsofJoinExec>>,
    /// The filters and the projection that give the original rows from those of the last join.
    filters: Vec<Expression>,
    columns: Vec<Expression>,
}

impl Chain {
    /// Returns the longest chain that ends with `node`, or `None` if it cannot be in one.
    #[recursive::recursive]
    fn detect(node: &AsofJoinExec) -> Result<Option<Self>> {
        if get_right_scan(node).is_none() || node.get_history().is_some() {
            return Ok(None);
        }
        let pipeline = RowPipeline::decompose(node.get_left())?;
        if let Some(lower) = pipeline.source.downcast_ref()
            && let Some(Self { joins, filters, columns }) = Self::detect(lower)?
        {
            let filters = [filters, substitute_all(&pipeline.filters, &columns)?].concat();
            let chain = Self { joins, filters, columns: substitute_all(&pipeline.columns, &columns)? };
            if let Some(chain) = chain.append_join(node)? {
                return Ok(Some(chain));
            }
        }
        Self { joins: Vec::new(), filters: Vec::new(), columns: list_columns(&node.get_left().schema()) }
            .append_join(node)
    }

    /// The chain's rows are the left input of `node`. Returns `None` unless its keys and times are from the chain's input.
    fn append_join(self, node: &AsofJoinExec) -> Result<Option<Self>> {
        let (Self { mut joins, filters, columns: left_columns }, specification) = (self, node.get_specification());
        let left = joins.last().map_or_else(|| Arc::clone(node.get_left()), |join| Arc::clone(join) as Plan);
        let input = joins.first().map_or(&left, |join| join.get_left());
        let input_column_count = input.schema().fields().len();
        let lower_probe = |probe: &Probe| {
            let left_keys = substitute_all(&probe.left_keys, &left_columns)?;
            Ok(Probe { left_keys, left_time: substitute_columns(&probe.left_time, &left_columns)?, ..*probe })
        };
        let specification = AsofSpecification {
            left_keys: substitute_all(&specification.left_keys, &left_columns)?,
            probes: specification.probes.iter().map(lower_probe).collect::<Result<_>>()?,
            right_outputs: specification.right_outputs.iter().chain([&specification.right_time]).cloned().collect(),
            ..AsofSpecification::clone(specification)
        };
        let left_time = &specification.probes[0].left_time;
        let first_time = joins.first().map(|join| &join.get_specification().probes[0].left_time);
        // A computed key could fail on a row that a filter between the joins drops.
        let is_input_column = |key: &Expression| get_column_index(key).is_some_and(|index| index < input_column_count);
        let is_probe_compatible = |probe: &Probe| {
            *probe.left_time == **left_time
                && probe.left_keys.iter().all(|key| key.is::<Literal>() || is_input_column(key))
        };
        let is_compatible = specification.left_keys.iter().all(is_input_column)
            && specification.probes.iter().all(is_probe_compatible)
            && collect_columns(left_time).iter().all(|column| column.index() < input_column_count)
            && are_shifts_of_one_time(first_time.into_iter().chain([left_time]), &left.schema())?
            && left_columns.iter().chain(&filters).chain([left_time]).all(can_substitute)
            && can_shift_before_filters(left_time, input, &filters)?;
        if !is_compatible {
            return Ok(None);
        }

        let join = append_matches(&left, node.get_right(), &specification)?;
        let lower_column = |column: &OutputColumn| match *column {
            OutputColumn::Left { column_index } => Arc::clone(&left_columns[column_index]),
            OutputColumn::Right { probe_index, column_index } => {
                let offset = probe_index * specification.right_outputs.len() + column_index;
                create_column(&join.schema(), left.schema().fields().len() + offset)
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

/// Returns a complete join like `specification` that emits all columns of `left`, and then all right outputs of each probe.
fn append_matches(left: &Plan, right: &Plan, specification: &AsofSpecification) -> Result<AsofJoinExec> {
    let mut fields = left.schema().fields().to_vec();
    let mut output_columns = (0..fields.len()).map(|column_index| OutputColumn::Left { column_index }).collect_vec();
    let outputs = specification.right_outputs.iter().enumerate();
    for (probe_index, (column_index, output)) in (0..specification.probes.len()).cartesian_product(outputs) {
        fields.push(Arc::new(Field::new(format!("match#{}", fields.len()), output.data_type(&right.schema())?, true)));
        output_columns.push(OutputColumn::Right { probe_index, column_index });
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

/// Returns, for each probe of `join`, the column that is NULL in the rows that it has not matched.
fn list_match_time_indices(join: &Join<'_>) -> Vec<usize> {
    let (first_index, output_count) =
        (join.node.get_left().schema().fields().len(), join.specification.right_outputs.len());
    (1..=join.specification.probes.len()).map(|probe_count| first_index + probe_count * output_count - 1).collect()
}

/// Returns the shift of the cells' time, which is the left time of the join with the most right rows, and the shift that
/// turns each join's right time into it.
fn list_cell_shifts(joins: &[Join<'_>]) -> (ShiftRange, Vec<ShiftRange>) {
    let get_shift = |join: &Join<'_>| join.get_left_columns().1[0].first;
    let largest = joins.iter().max_by(|left, right| left.right_row_count.total_cmp(&right.right_row_count));
    let cell_shift = get_shift(largest.expect("a chain has a join"));
    (
        ShiftRange::from_shift(cell_shift),
        joins.iter().map(|join| ShiftRange::from_shift(cell_shift - get_shift(join))).collect(),
    )
}

/// Replaces the columns of `join` in the `rows` that it has not matched by their matches in `latest_rows`.
fn fill_missing_matches(join: &Join<'_>, rows: Fragment, latest_rows: &Fragment) -> Result<Fragment> {
    let (schema, first_index) = (rows.plan.schema(), join.node.get_left().schema().fields().len());
    let plan: Plan = Arc::new(append_matches(&rows.plan, &latest_rows.plan, join.specification)?);
    let mut columns = list_columns(&plan.schema());
    let matches = columns.split_off(schema.fields().len());
    let (time_indices, output_count) = (list_match_time_indices(join), join.specification.right_outputs.len());
    for (offset, (column, value)) in std::iter::zip(&mut columns[first_index..], matches).enumerate() {
        let is_unmatched = is_null(create_column(&schema, time_indices[offset / output_count]))?;
        *column = Arc::new(CaseExpr::try_new(None, vec![(is_unmatched, value)], Some(Arc::clone(column)))?);
    }
    let source_columns = columns.iter().map(get_column_index).collect_vec();
    let mut rows = rows.extend(project_columns(plan, &columns, &schema)?, 1.0, SECONDS_PER_PROBE, &source_columns);
    rows.work_seconds += latest_rows.work_seconds;
    Ok(rows)
}

impl Distributor {
    /// Returns `None` unless `node` ends a chain of joins to large tables, and has few left rows or can scan cells in place.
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
            joins.push(join);
            scans.push(scan);
        }
        let left_scan = CellScan::detect_computed_time(first.get_left(), &joins[0].get_left_columns().0)?;
        let estimate_seconds =
            |(join, scan): (&Join<'_>, _)| join.estimate_compute_seconds() + join.estimate_index_seconds(scan);
        let sources = left_scan.iter().chain(&scans).map(|scan| &scan.source).collect_vec();
        let task_count = self.choose_cell_count(&sources, std::iter::zip(&joins, &scans).map(estimate_seconds).sum());
        for join in &joins {
            if task_count == 1 || self.is_right_input_small(join, task_count)? {
                return Ok(None);
            }
        }
        let finish_rows = |relation: Relation| relation.map_fragments(|rows| chain.finish_rows(rows, &node.schema()));
        let separate_join =
            |join: &Join<'_>| append_matches(first.get_left(), join.node.get_right(), join.specification);
        let separate_nodes: Vec<_> = joins.iter().map(separate_join).try_collect()?;
        let separate_joins =
            std::iter::zip(&joins, &separate_nodes).map(|(join, node)| Join { node, ..*join }).collect_vec();
        let join_few_rows = &|distributor: &mut Self, rows: &_, max_row_count| {
            let searches = separate_joins
                .iter()
                .map(|join| distributor.search_right_input(join, rows, max_row_count))
                .try_collect()?;
            finish_rows(distributor.join_search_results(&joins, &shared_keys, searches)?.into())
        };
        let group = JoinGroup { last_node: node, joins: &separate_joins, join_few_rows };
        if let Some(relation) = self.join_small_left_input(&group, required)? {
            return Ok(Some(relation));
        }
        let Some((tree, subtrees)) = self.choose_chain_cells(&joins, left_scan.as_ref(), &scans, task_count)? else {
            return Ok(None);
        };
        finish_rows(self.run_chain(&joins, &shared_keys, Arc::new(tree), &subtrees)?).map(Some)
    }

    /// Returns the rows of the last of `joins`. `searches` has the result of [`Self::search_right_input`] for each.
    fn join_search_results(
        &mut self,
        joins: &[Join<'_>],
        shared_keys: &[Expression],
        searches: Vec<(Unresolved, u32)>,
    ) -> Result<Fragment> {
        let task_count = searches.iter().map(|(_, task_count)| *task_count).max().unwrap_or(1);
        let mut rows = self.partition_by_hash(searches[0].0.left.clone(), shared_keys, task_count, KEEP_ROWS)?;
        for (join, (Unresolved { right, .. }, _)) in std::iter::zip(joins, searches) {
            let keys = list_right_keys(join.specification, shared_keys);
            let right = self.partition_by_hash(right, &keys, task_count, KEEP_ROWS)?;
            rows = self.join_partitions(join, [rows, right], JoinMode::Complete, None)?;
        }
        Ok(rows)
    }

    /// Returns the cells and their subcells, unless the right inputs, `scans`, should not be read in place.
    fn choose_chain_cells(
        &self,
        joins: &[Join<'_>],
        left_scan: Option<&CellScan>,
        scans: &[CellScan],
        task_count: u32,
    ) -> Result<Option<(CellTree, Vec<CellTree>)>> {
        let memory_counts =
            std::iter::zip(joins, scans).map(|(join, scan)| join.count_cells_for_memory(scan, task_count));
        let cell_count =
            self.cost_model.count_bounded_tasks(MEMORY_FACTOR * memory_counts.fold(0.0, f64::max)).max(task_count);
        let largest = scans.iter().max_by(|left, right| left.get_row_count().total_cmp(&right.get_row_count()));
        let largest = largest.expect("a chain has a join");
        let is_large = |scan: &&CellScan| 4.0 * scan.get_row_count() >= largest.get_row_count();
        let extents = left_scan.into_iter().chain(scans).filter(is_large).map(|scan| &scan.extents).collect_vec();
        let (tree, subtrees) = build_subdivided_cells(&extents, largest.limit_cell_count(cell_count))?;
        // A single cell would resolve its own side outputs.
        let mut is_suitable = tree.get_cell_count() > 1;
        for (scan, shift) in std::iter::zip(scans, list_cell_shifts(joins).1).filter(|(scan, _)| is_large(scan)) {
            is_suitable = is_suitable && scan.is_cheaper_in_place(&tree, &[shift], SAMPLING_STAGE_COUNT)?;
        }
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
        let ((left_shift, right_shifts), pieces) = (list_cell_shifts(joins), PieceRows::Subcells(subtrees));
        let left_router =
            RouteToCells { tree: Arc::clone(&tree), columns: last.get_left_columns().0, shifts: vec![left_shift] };
        let (mut cells, left_scan) = self.place_in_cells(joins[0].node.get_left(), &left_router, pieces, 1)?;
        cells.is_splittable = true;
        let mut candidates = Vec::new();
        let right_inputs = self.place_right_inputs(joins, &mut cells, &tree, &right_shifts, pieces)?;
        for (index, (join, right)) in std::iter::zip(joins, right_inputs).enumerate() {
            let (deferral, output) = match index < earlier_joins.len() {
                true => (Deferral::Never, SideOutput::LatestRows),
                false => {
                    let required_columns = earlier_joins.iter().flat_map(list_match_time_indices).collect();
                    (Deferral::Unmatched { required_columns }, SideOutput::CandidateRows)
                }
            };
            let specification =
                &Arc::new(AsofSpecification { deferral, ..AsofSpecification::clone(join.specification) });
            let mode = JoinMode::Cell { probe_filters: Arc::default(), pieces: None };
            cells = Join { specification, ..*join }.join_fragments([cells, right], mode, None);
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
