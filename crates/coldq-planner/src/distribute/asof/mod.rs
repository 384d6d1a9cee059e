//! Distributes ASOF joins. The strategies, in order of preference:
//!
//! | Strategy | When | What crosses an exchange |
//! |---|---|---|
//! | Chain | several joins look up one input's rows at shifts of one time | as for a reduced right input or scanned cells, once |
//! | One task | both inputs are small | nothing |
//! | Broadcast right | the right input is small | the right rows |
//! | Reduce right | the left input is small | the left rows and their matches |
//! | Left cells | the left input is a far larger table, and most of its rows would be deferred | the right rows |
//! | Scanned cells | the right input is a table with useful statistics | rows at cell boundaries, perhaps the left rows |
//! | Kept cells | a window has left the right rows in cells | the left rows; the right rows are committed in place |
//! | Sampled cells | a frequent key would overload its hash partition | both inputs |
//! | Hash partitions | otherwise | both inputs |

mod chain;
mod history;
mod horizons;
mod large_left;
mod shared_scans;
mod small_left;

use std::sync::Arc;

use self::horizons::{DeferredSizes, Periods};
use self::small_left::JoinGroup;
use crate::columns::get_column_index;
use crate::cost::{MAX_TASK_INPUT_BYTES, estimate_row_bytes, estimate_transfer_seconds};
use crate::distribute::cells::{
    CellScan, CellSource, PieceRows, SAMPLING_STAGE_COUNT, build_subdivided_cells, choose_cell_key,
    divide_routed_cells, estimate_key_share,
};
use crate::distribute::exchange::KEEP_ROWS;
use crate::distribute::partitioning::CellPlacement;
use crate::distribute::preferred_keys::PreferredKeys;
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::scan::estimate_filter_selectivity;
use crate::distribute::{Distributor, RequiredProperties};
use crate::physical::asof::get_right_scan;
use crate::row_pipeline::ScanSource;
use crate::time_bounds::split_shift;
use coldq_fragment::{Expression, Plan, RangeTies};
use coldq_operators::asof::{AsofJoinExec, AsofSideOutputExec, AsofSpecification, JoinMode, OutputColumn, SideOutput};
use coldq_operators::cells::{CellColumns, CellTree, RouteToCells, ShiftRange};
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::BinaryExpr;
use datafusion::physical_plan::empty::EmptyExec;
use itertools::Itertools;

const SECONDS_PER_PROBE: f64 = 60e-9;
/// Applies if the left rows are few, so that their index stays in the cache.
const SECONDS_PER_RIGHT_ROW: f64 = 6e-9;
/// What a large index adds for each probe, and for each right row of files that are sorted by the key or are not.
const INDEX_SECONDS_PER_PROBE: f64 = 200e-9;
const INDEX_SECONDS_PER_SORTED_ROW: f64 = 12e-9;
const INDEX_SECONDS_PER_INTERLEAVED_ROW: f64 = 40e-9;
/// Overstates the time to match one candidate row, so that the resolving stage, which is on the critical path, is wide.
const SECONDS_PER_CANDIDATE: f64 = 800e-9;
/// With this many, a key with many left rows most likely has right rows in each of its cells.
const MIN_RIGHT_ROWS_PER_LEFT_ROW: f64 = 2.0;
const NO_SHIFT: &[ShiftRange] = &[ShiftRange::NONE];

/// A join with the estimates that every strategy uses.
struct Join<'a> {
    node: &'a AsofJoinExec,
    specification: &'a Arc<AsofSpecification>,
    left_row_count: f64,
    right_row_count: f64,
    key_count: f64,
    /// The time for a left row in the join and in the later operators of its task.
    seconds_per_left_row: f64,
    /// Those of the join's parent, on the left input.
    preferred_keys: PreferredKeys,
}

impl Join<'_> {
    fn create_plan(&self, left: &Plan, right: &Plan, mode: JoinMode) -> AsofJoinExec {
        AsofJoinExec::new(Arc::clone(left), Arc::clone(right), Arc::clone(self.specification), mode)
    }

    fn create_empty_right(&self) -> Plan {
        Arc::new(EmptyExec::new(self.node.get_right().schema()))
    }

    fn estimate_compute_seconds(&self) -> f64 {
        self.left_row_count * self.seconds_per_left_row + self.right_row_count * SECONDS_PER_RIGHT_ROW
    }

    /// Returns the time that indexing the left rows adds in the cells of `scan`, the right input.
    fn estimate_index_seconds(&self, scan: &CellScan) -> f64 {
        let seconds_per_right_row = match scan.extents.is_sorted_by_key {
            _ if self.specification.is_left_larger => return 0.0,
            true => INDEX_SECONDS_PER_SORTED_ROW,
            false => INDEX_SECONDS_PER_INTERLEAVED_ROW,
        };
        let probe_count = self.left_row_count * self.specification.probes.len() as f64;
        probe_count * INDEX_SECONDS_PER_PROBE + self.right_row_count * seconds_per_right_row
    }

    /// Replaces the plan of `left` by `plan`, which joins it to some right rows.
    fn extend_left(&self, left: Fragment, plan: AsofJoinExec) -> Fragment {
        left.extend(Arc::new(plan), 1.0, self.get_probe_seconds(), &list_left_sources(self.specification))
    }

    /// Joins task `i` of `left` to task `i` of `right`.
    fn join_fragments(&self, [left, right]: [Fragment; 2], mode: JoinMode, history: Option<Plan>) -> Fragment {
        let plan = self.create_plan(&left.plan, &right.plan, mode).with_history(history);
        let mut fragment = self.extend_left(left, plan);
        fragment.work_seconds += right.work_seconds + right.row_count * SECONDS_PER_RIGHT_ROW;
        fragment
    }

    /// Describes the cells of the output, if it has the columns by which `router` places the left rows.
    fn describe_placement(&self, router: &RouteToCells) -> Option<CellPlacement> {
        let find_output = |expression: &Expression| {
            let column = OutputColumn::Left { column_index: get_column_index(expression)? };
            self.specification.output_columns.iter().position(|other| *other == column)
        };
        let key_column = match &router.columns.key {
            Some(key) => Some(find_output(key)?),
            None => None,
        };
        let (tree, time_column) = (Arc::clone(&router.tree), find_output(&router.columns.time)?);
        Some(CellPlacement { tree, key_column, time_columns: vec![time_column], shift: router.shifts[0].first })
    }

    /// Returns the estimated number of pairs of a key and a cell of `tree` that has right rows of it.
    fn count_boundary_rows(&self, tree: &CellTree) -> f64 {
        (self.key_count * tree.count_cells_per_key()).min(self.right_row_count) + f64::from(tree.get_cell_count())
    }

    /// True if the deferred rows should stay in their hash partitions by the left `keys`, because the parent groups by those.
    /// Otherwise several tasks may share a key with many left rows and few right ones, which has nearly all of them deferred.
    fn should_keep_partitions(&self, keys: &[Expression]) -> bool {
        let is_preferred =
            |key| get_column_index(key).is_some_and(|index| self.preferred_keys.iterate_columns().contains(&index));
        keys.iter().all(is_preferred) && self.right_row_count >= MIN_RIGHT_ROWS_PER_LEFT_ROW * self.left_row_count
    }

    fn get_probe_seconds(&self) -> f64 {
        self.specification.probes.len() as f64 * SECONDS_PER_PROBE
    }

    fn get_right_columns(&self) -> CellColumns {
        let key = self.specification.scan_key_index.map(|index| Arc::clone(&self.specification.right_keys[index]));
        CellColumns { key, time: Arc::clone(&self.specification.right_time) }
    }

    /// Returns the left key, the time of which all probes are shifts, and those shifts.
    fn get_left_columns(&self) -> (CellColumns, Vec<ShiftRange>) {
        let schema = self.node.get_left().schema();
        let (mut times, shifts): (Vec<Expression>, Vec<i64>) =
            self.specification.probes.iter().map(|probe| split_shift(&probe.left_time, &schema)).unzip();
        let key = self.specification.scan_key_index.map(|index| Arc::clone(&self.specification.left_keys[index]));
        (CellColumns { key, time: times.swap_remove(0) }, shifts.into_iter().map(ShiftRange::from_shift).collect())
    }
}

/// Left rows that are not joined yet, and right rows that include all their matches outside the history.
struct Unresolved {
    left: Relation,
    right: Relation,
}

/// Returns, for each output column, the left column that it copies.
fn list_left_sources(specification: &AsofSpecification) -> Vec<Option<usize>> {
    let get_source = |column: &OutputColumn| {
        if let OutputColumn::Left { column_index } = *column { Some(column_index) } else { None }
    };
    specification.output_columns.iter().map(get_source).collect()
}

fn estimate_byte_count(plan: &Plan, row_count: f64) -> f64 {
    row_count * estimate_row_bytes(&plan.schema())
}

fn create_exchange_properties(plan: &Plan) -> RequiredProperties {
    RequiredProperties::unordered(estimate_transfer_seconds(estimate_byte_count(plan, 1.0)))
}

impl Distributor {
    pub fn distribute_asof_join(&mut self, node: &AsofJoinExec, required: RequiredProperties) -> Result<Relation> {
        if let Some(relation) = self.join_chain_in_cells(node, required)? {
            return Ok(relation);
        }
        let (left, right) = (node.get_left(), node.get_right());
        let sources = [CellSource::detect(left)?, CellSource::detect(right)?];
        let scan_key_index =
            sources[1].as_ref().and_then(|source| choose_cell_key(&source.table, &node.get_specification().right_keys));
        let specification = &self.complete_specification(node, scan_key_index)?;
        let preferred_keys = required.preferred_keys.map_to_input(&list_left_sources(specification));
        let join = self.describe_asof_join(node, specification, RequiredProperties { preferred_keys, ..required })?;
        let left_byte_count = estimate_byte_count(left, join.left_row_count);
        let right_byte_count = estimate_byte_count(right, join.right_row_count);
        let task_count = self.choose_asof_task_count(&join, &sources, join.estimate_compute_seconds());

        if task_count > 1 && self.is_right_input_small(&join, task_count)? && node.get_history().is_none() {
            return self.broadcast_right_input(&join);
        }
        let join_few_rows = &|distributor: &mut Self, rows: &_, max_row_count| {
            distributor.reduce_right_input(&join, rows, max_row_count)
        };
        let group = JoinGroup { last_node: node, joins: std::slice::from_ref(&join), join_few_rows };
        if task_count > 1
            && let Some(relation) = self.join_small_left_input(&group, required)?
        {
            return Ok(relation);
        }
        if task_count > 1
            && let Some(source) = &sources[0]
            && let Some(relation) = self.join_large_left_input(&join, source)?
        {
            return Ok(relation);
        }
        if task_count > 1
            && let Some(scan) = CellScan::detect_computed_time(right, &join.get_right_columns())?
        {
            let left_scan = CellScan::detect_computed_time(left, &join.get_left_columns().0)?
                .filter(|left| 4.0 * left.get_row_count() >= scan.get_row_count());
            let extents: Vec<_> = left_scan.iter().chain([&scan]).map(|scan| &scan.extents).collect();
            let seconds = join.estimate_compute_seconds() + join.estimate_index_seconds(&scan);
            let task_count = self.choose_asof_task_count(&join, &sources, seconds);
            let full_count = join.count_cells_for_memory(&scan, task_count);
            // Most cells of a scan that a join prunes are empty, so those do not call for further waves.
            let selectivity = estimate_filter_selectivity(&scan.source.table.scan);
            let one_wave_count =
                full_count.min(f64::from(self.cost_model.get_wave_width()) * self.cost_model.task_size_factor);
            let cell_count =
                self.cost_model.count_bounded_tasks(one_wave_count.max(full_count * selectivity)).max(task_count);
            let (tree, subtrees) = build_subdivided_cells(&extents, scan.limit_cell_count(cell_count))?;
            // Sampled cells support one probe only.
            if specification.probes.len() > 1 || scan.is_cheaper_in_place(&tree, NO_SHIFT, SAMPLING_STAGE_COUNT)? {
                return self.join_in_scanned_cells(&join, &scan, Arc::new(tree), &subtrees);
            }
        }

        let left_rows = match ScanSource::detect(left)?.filter(|_| task_count == 1) {
            Some(_) => self.scan_in_one_task(left)?,
            None => self.distribute(left, create_exchange_properties(left))?,
        };
        let right_rows = match get_right_scan(node).filter(|_| task_count == 1) {
            Some(_) => self.scan_in_one_task(right)?,
            None => self.distribute(right, create_exchange_properties(right))?,
        };
        let rows = Unresolved { left: left_rows, right: right_rows };
        let seconds = estimate_transfer_seconds(left_byte_count + right_byte_count) + join.estimate_compute_seconds();
        if let Some(router) = rows.right.fragments[0].find_cells(&specification.right_keys, &specification.right_time)
            && specification.probes.len() == 1
            && router.tree.get_cell_count() > 1
            && 2 * router.tree.get_cell_count()
                >= self.cost_model.choose_consumer_count(left_byte_count, join.estimate_compute_seconds())
            && join.count_boundary_rows(&router.tree) <= join.right_row_count / 2.0
        {
            self.join_in_right_cells(&join, rows, &router)
        } else if specification.probes.len() == 1
            && self.are_cells_cheaper(
                seconds,
                estimate_key_share(join.right_row_count, join.key_count),
                task_count,
                SAMPLING_STAGE_COUNT,
            )
        {
            self.join_in_sampled_cells(&join, rows, task_count)
        } else {
            self.resolve_rows(&join, rows, task_count)
        }
    }

    /// Returns the specification of `node` with the choices that depend on statistics.
    fn complete_specification(
        &mut self,
        node: &AsofJoinExec,
        scan_key_index: Option<usize>,
    ) -> Result<Arc<AsofSpecification>> {
        let is_left_larger = self.estimator.estimate_row_count(node.get_left())?
            >= self.estimator.estimate_row_count(node.get_right())?;
        Ok(Arc::new(AsofSpecification {
            is_left_larger,
            scan_key_index,
            ..AsofSpecification::clone(node.get_specification())
        }))
    }

    /// The preferred keys of `required` are columns of the left input.
    fn describe_asof_join<'a>(
        &mut self,
        node: &'a AsofJoinExec,
        specification: &'a Arc<AsofSpecification>,
        required: RequiredProperties,
    ) -> Result<Join<'a>> {
        Ok(Join {
            node,
            specification,
            left_row_count: self.estimator.estimate_row_count(node.get_left())?,
            right_row_count: self.estimator.estimate_row_count(node.get_right())?,
            key_count: self
                .estimator
                .estimate_distinct_count(&specification.list_all_right_keys(), node.get_right())?,
            seconds_per_left_row: specification.probes.len() as f64 * SECONDS_PER_PROBE + required.seconds_per_row,
            preferred_keys: required.preferred_keys,
        })
    }

    /// True if sending the right rows to `task_count` tasks takes less time than joining the left rows.
    fn is_right_input_small(&mut self, join: &Join<'_>, task_count: u32) -> Result<bool> {
        let [_, max_row_count] = self.estimator.estimate_row_range(join.node.get_right())?;
        let max_byte_count = estimate_byte_count(join.node.get_right(), max_row_count);
        let broadcast_seconds = estimate_transfer_seconds(max_byte_count) * f64::from(task_count);
        Ok(max_byte_count <= MAX_TASK_INPUT_BYTES / 3.0
            && broadcast_seconds <= join.left_row_count * join.seconds_per_left_row)
    }

    fn choose_asof_task_count(&self, join: &Join<'_>, sources: &[Option<CellSource>; 2], compute_seconds: f64) -> u32 {
        let left_byte_count = estimate_byte_count(join.node.get_left(), join.left_row_count);
        match sources {
            [_, None] => {
                let right_byte_count = estimate_byte_count(join.node.get_right(), join.right_row_count);
                self.cost_model.choose_consumer_count(left_byte_count + right_byte_count, compute_seconds)
            }
            [Some(left), Some(right)] => self.choose_cell_count(&[left, right], compute_seconds),
            [None, Some(right)] => {
                self.choose_cell_count(&[right], estimate_transfer_seconds(left_byte_count) + compute_seconds)
            }
        }
    }

    fn scan_in_one_task(&mut self, plan: &Plan) -> Result<Relation> {
        let mut fragment = self.distribute(plan, RequiredProperties::unordered(0.0))?.fragments.remove(0);
        fragment.task_count = 1;
        Ok(fragment.into())
    }

    fn broadcast_right_input(&mut self, join: &Join<'_>) -> Result<Relation> {
        let left = self.distribute(join.node.get_left(), RequiredProperties::unordered(join.seconds_per_left_row))?;
        let right = self.distribute(join.node.get_right(), create_exchange_properties(join.node.get_right()))?;
        let right = self.broadcast(right, left.get_task_count())?;
        left.map_fragments(|left| {
            let plan = join.create_plan(&left.plan, &right, JoinMode::Complete);
            Ok(join.extend_left(left, plan))
        })
    }

    fn join_in_scanned_cells(
        &mut self,
        join: &Join<'_>,
        scan: &CellScan,
        tree: Arc<CellTree>,
        subtrees: &[CellTree],
    ) -> Result<Relation> {
        let (columns, shifts) = join.get_left_columns();
        let left_router = RouteToCells { tree: Arc::clone(&tree), columns, shifts };
        let right_router =
            RouteToCells { tree: Arc::clone(&tree), columns: join.get_right_columns(), shifts: NO_SHIFT.to_vec() };
        let pieces = PieceRows::Subcells(subtrees);
        let (left, left_scan) = self.place_in_cells(join.node.get_left(), &left_router, pieces, 1)?;
        let (right, right_scan) =
            self.place_in_cells(join.node.get_right(), &right_router, pieces, SAMPLING_STAGE_COUNT)?;
        let is_splittable = left_scan.is_some() || right_scan.is_some();

        let boundary_row_count = join.count_boundary_rows(&tree);
        let sizes = DeferredSizes { shifted_row_count: join.count_shifted_rows(scan, &tree)[0], boundary_row_count };
        let pieces = Some(divide_routed_cells(&left_router, subtrees));
        let mode = JoinMode::Cell { probe_filters: build_probe_filters(&left_router, &left.plan)?, pieces };
        let mut cells = join.join_fragments([Fragment { is_splittable, ..left }, right], mode, None);
        cells.work_seconds += join.estimate_index_seconds(scan);
        let periods = self.choose_periods(join, scan, &tree, &sizes);
        let mut relation = self.resolve_deferred_rows(join, cells, &sizes, periods)?;

        self.add_rows_outside_cells(&mut relation, left_scan, std::slice::from_ref(join), &left_router)?;
        Ok(relation)
    }

    /// Completes `relation`, the rows of the last of `joins`, if its cells have read `left_scan` in place.
    fn add_rows_outside_cells(
        &mut self,
        relation: &mut Relation,
        left_scan: Option<CellScan>,
        joins: &[Join<'_>],
        left_router: &RouteToCells,
    ) -> Result<()> {
        let Some(scan) = left_scan else { return Ok(()) };
        let outside_rows = self.scan_rows_outside_cells(&scan)?;
        if outside_rows.is_empty() {
            relation.fragments[0].declare_cells(joins.last().and_then(|join| join.describe_placement(left_router)));
        }
        let append_nulls = |rows: Fragment, join: &Join<'_>| {
            let plan = join.create_plan(&rows.plan, &join.create_empty_right(), JoinMode::Complete);
            join.extend_left(rows, plan)
        };
        relation.fragments.extend(outside_rows.into_iter().map(|rows| joins.iter().fold(rows, append_nulls)));
        Ok(())
    }

    /// Sends the left rows to the cells in which an operator has left the right rows. `router` describes those.
    fn join_in_right_cells(&mut self, join: &Join<'_>, rows: Unresolved, router: &RouteToCells) -> Result<Relation> {
        let specification = join.specification;
        let key_index = specification.right_keys.iter().position(|key| Some(key) == router.columns.key.as_ref());
        let key = key_index.map(|index| Arc::clone(&specification.left_keys[index]));
        let columns = CellColumns { key, time: Arc::clone(&specification.probes[0].left_time) };
        let left = self.route_relation(rows.left, &RouteToCells { columns, ..router.clone() })?;
        let right = self.complete_cells(rows.right, router, false)?;
        self.join_exchanged_cells(join, [left, right], join.count_boundary_rows(&router.tree))
    }

    fn join_in_sampled_cells(&mut self, join: &Join<'_>, rows: Unresolved, task_count: u32) -> Result<Relation> {
        let specification = join.specification;
        let create_ordering = |keys: &[Expression], time: &Expression| {
            keys.iter().chain([time]).cloned().map(PhysicalSortExpr::new_default).collect()
        };
        let inputs = vec![
            (rows.left, create_ordering(&specification.left_keys, &specification.probes[0].left_time)),
            (rows.right, create_ordering(&specification.right_keys, &specification.right_time)),
        ];
        let cells = self
            .partition_by_range(inputs, task_count, RangeTies::Together)?
            .try_into()
            .expect("there is one fragment for each input");
        self.join_exchanged_cells(join, cells, join.key_count + f64::from(task_count))
    }

    /// `cells` has each left row of a join with one probe in the cell of that probe.
    fn join_exchanged_cells(
        &mut self,
        join: &Join<'_>,
        cells: [Fragment; 2],
        boundary_row_count: f64,
    ) -> Result<Relation> {
        let mode = JoinMode::Cell { probe_filters: Arc::default(), pieces: None };
        let sizes = DeferredSizes { shifted_row_count: 0.0, boundary_row_count };
        self.resolve_deferred_rows(join, join.join_fragments(cells, mode, None), &sizes, None)
    }

    /// Returns the rows that `cells` join, and then those that they defer, which are resolved in `periods` or by key.
    fn resolve_deferred_rows(
        &mut self,
        join: &Join<'_>,
        mut cells: Fragment,
        sizes: &DeferredSizes,
        periods: Option<Periods>,
    ) -> Result<Relation> {
        let mut relation = if let Some(periods) = periods {
            self.resolve_in_periods(join, &mut cells, periods, sizes)?
        } else {
            let &DeferredSizes { shifted_row_count, boundary_row_count } = sizes;
            let deferred_count = (shifted_row_count + boundary_row_count / 4.0).min(join.left_row_count);
            let candidate_count = shifted_row_count * join.specification.probes.len() as f64 + boundary_row_count;
            let rows = self.create_side_outputs(&mut cells, deferred_count, candidate_count)?;
            let task_count = self.choose_resolver_count(join, &rows);
            self.resolve_rows(join, rows, task_count)?
        };
        relation.fragments.insert(0, cells);
        Ok(relation)
    }

    fn create_side_outputs(
        &mut self,
        cells: &mut Fragment,
        deferred_count: f64,
        candidate_count: f64,
    ) -> Result<Unresolved> {
        Ok(Unresolved {
            left: self.create_side_output(cells, SideOutput::DeferredRows, deferred_count)?.into(),
            right: self.create_side_output(cells, SideOutput::CandidateRows, candidate_count)?.into(),
        })
    }

    fn create_side_output(&mut self, cells: &mut Fragment, output: SideOutput, row_count: f64) -> Result<Fragment> {
        let plan = Arc::new(AsofSideOutputExec::try_new(Arc::clone(&cells.plan), output)?);
        Ok(self.stages.create_side_output(cells, plan, row_count))
    }

    fn choose_resolver_count(&self, join: &Join<'_>, rows: &Unresolved) -> u32 {
        let byte_count = rows.left.get_byte_count() + rows.right.get_byte_count();
        let seconds =
            rows.left.get_row_count() * join.seconds_per_left_row + rows.right.get_row_count() * SECONDS_PER_CANDIDATE;
        let task_count = self.cost_model.choose_consumer_count(byte_count, seconds);
        self.choose_elastic_width(task_count.min(join.key_count as u32), &[&rows.left, &rows.right])
    }

    /// Joins `rows` in `task_count` partitions by key, or more if the join has a history.
    fn resolve_rows(&mut self, join: &Join<'_>, rows: Unresolved, task_count: u32) -> Result<Relation> {
        if let Some(history) = join.node.get_history() {
            return self.resolve_with_history(join, rows, task_count, history);
        }
        let is_deferred = rows.left.fragments[0].is_side_output;
        let [left, right] = self.partition_by_keys(join, rows, task_count)?;
        let should_share = is_deferred && !join.should_keep_partitions(&join.specification.left_keys);
        let left = if should_share { left.share_partitions()? } else { left };
        Ok(self.join_partitions(join, [left, right], JoinMode::Complete, None)?.into())
    }

    fn partition_by_keys(&mut self, join: &Join<'_>, rows: Unresolved, task_count: u32) -> Result<[Fragment; 2]> {
        let task_count = if join.specification.left_keys.is_empty() { 1 } else { task_count };
        Ok([
            self.partition_by_hash(rows.left, &join.specification.left_keys, task_count, KEEP_ROWS)?,
            self.partition_by_hash(rows.right, &join.specification.right_keys, task_count, KEEP_ROWS)?,
        ])
    }

    /// Joins two inputs that an exchange has partitioned alike.
    fn join_partitions(
        &mut self,
        join: &Join<'_>,
        [mut left, mut right]: [Fragment; 2],
        mode: JoinMode,
        history: Option<Plan>,
    ) -> Result<Fragment> {
        // The side output of a single cell cannot be read by the same stage that produces it.
        for input in [&mut left, &mut right].into_iter().filter(|input| input.stage_index.is_some()) {
            *input = self.merge_fragments(input.clone().into())?;
        }
        Ok(Fragment { is_splittable: false, ..join.join_fragments([left, right], mode, history) })
    }
}

/// Returns the `probe_filters` of [`JoinMode::Cell`].
fn build_probe_filters(router: &RouteToCells, left: &Plan) -> Result<Arc<[Vec<Expression>]>> {
    if router.shifts.len() == 1 {
        return Ok(Arc::default());
    }
    let mut task_filters = vec![Vec::new(); router.tree.get_cell_count() as usize];
    for shift in &router.shifts {
        for (filters, filter) in
            task_filters.iter_mut().zip(router.tree.build_predicates(&router.columns, &[*shift], &left.schema())?)
        {
            filters.push(match filters.is_empty() {
                true => Arc::new(BinaryExpr::new(filter, Operator::Or, router.columns.build_null_predicate())),
                false => filter,
            });
        }
    }
    Ok(task_filters.into())
}
