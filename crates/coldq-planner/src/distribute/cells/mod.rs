//! Brings the rows of a plan into the tasks of their cells: by scanning each cell in place, or through an exchange.

mod builder;
mod interpolation;
mod source;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Plan};
use coldq_operators::cells::{CellColumns, CellTree, Extents, RouteToCells, SelectPiece, ShiftRange, Subcells};
use coldq_protocol::cost::{CostModel, SLICE_READ_SECONDS};
use coldq_scan::{FREQUENT_VALUE_FRACTION, TableScanExec, TaskAssignment};
use datafusion::arrow::array::{Array, AsArray, make_comparator};
use datafusion::arrow::compute::{SortOptions, cast};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::error::Result;
use datafusion::logical_expr::Operator as BinaryOperator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::union::UnionExec;
use itertools::Itertools;

pub(crate) use self::builder::{build_cell_tree, build_ordered_cells, build_subdivided_cells};
pub(crate) use self::source::{CellSource, MAX_ROWS_PER_GROUP, replace_descendant};
use crate::columns::get_column_index;
use crate::cost::{EXPRESSION_SECONDS_PER_ROW, estimate_row_bytes, estimate_transfer_seconds};
use crate::distribute::join_filter::{count_distinct_bounds, is_sorted_by};
use crate::distribute::partitioning::CellPlacement;
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::scan::{estimate_scan_seconds, find_clustering};
use crate::distribute::{Distributor, RequiredProperties};
use crate::row_pipeline::{ScanSource, substitute_columns};
use crate::time_bounds::{TimeBounds, get_integer_literal, list_computed_bounds, shift_bounds, split_shift};

/// What opening a split costs beyond its selected rows if its page index narrows them: the pages at both ends.
const PAGE_OVERHEAD_ROW_COUNT: f64 = 50_000.0;
/// Rows that several tasks read load the network of all tasks, which the estimate of one scan leaves out.
const WASTED_TIME_WEIGHT: f64 = 3.0;
/// The stages that sampled cells take beyond scanned cells.
pub(crate) const SAMPLING_STAGE_COUNT: u32 = 3;
/// What each further stage of cells adds to the work: samples, boundary rows and uneven sizes.
const WORK_SHARE_PER_STAGE: f64 = 0.2;
/// If time slices would open more splits than this in all, a tree of a few cells is tried first.
const MAX_UNTESTED_OPEN_COUNT: f64 = 100_000.0;
const PILOT_CELL_COUNT: u32 = 8;
const ROUTING_SECONDS_PER_ROW: f64 = 10.0 * EXPRESSION_SECONDS_PER_ROW;

/// Returns the index of the one of `keys` by which cells of `source` should be cut: the column by which the files are
/// sorted, a function of it that has bounds, or another column. Floats are left out, because their equality differs from
/// their order.
pub(crate) fn choose_cell_key(source: &ScanSource, keys: &[Expression]) -> Option<usize> {
    let (schema, sort_hint) = (source.scan.schema(), source.scan.get_sort_hint());
    let rank_key = |(key_index, key): (usize, &Expression)| {
        let key = substitute_columns(key, &source.columns).ok().filter(source::is_determined_by_scan)?;
        let (column_index, data_type) = (find_leading_column(&key)?, key.data_type(&schema).ok()?);
        let field = schema.field(column_index);
        let is_ordered = !data_type.is_floating()
            && !data_type.is_nested()
            && !matches!(data_type, DataType::Interval(_) | DataType::Null);
        let sort_index = sort_hint.iter().position(|name| name == field.name()).unwrap_or(usize::MAX);
        let (is_sorted, is_computed) = (is_sort_key(&source.scan, column_index), get_column_index(&key).is_none());
        let is_useful = !is_computed
            || (is_sorted && !field.data_type().is_temporal() && source.scan.compute_bounds(&key).is_some());
        (is_ordered && is_useful).then_some((!is_sorted, sort_index, is_computed, key_index))
    };
    keys.iter().enumerate().filter_map(rank_key).min().map(|(.., key_index)| key_index)
}

/// The sort hint names only the first ascending column, which may be a row number. A constant column does not count.
fn is_sort_key(scan: &TableScanExec, column_index: usize) -> bool {
    let (schema, sort_hint) = (scan.schema(), scan.get_sort_hint());
    let field = schema.field(column_index);
    sort_hint.first() == Some(&field.name().as_str())
        || (!field.data_type().is_temporal()
            && is_sorted_by(scan, column_index)
            && count_distinct_bounds(scan, column_index) > (scan.get_splits().len() as f64).sqrt())
}

/// Returns the splits whose maximum of a column is the minimum of the next split.
fn list_continued_splits(scan: &TableScanExec, column_index: usize) -> Option<Vec<usize>> {
    let bounds = scan.get_bounds(column_index)?;
    let compare_bounds = make_comparator(&bounds.maximums, &bounds.minimums, SortOptions::default()).ok()?;
    Some((1..bounds.minimums.len()).positions(|index| compare_bounds(index - 1, index).is_eq()).collect())
}

/// Returns the first column that `expression` reads.
fn find_leading_column(expression: &Expression) -> Option<usize> {
    get_column_index(expression).or_else(|| expression.children().into_iter().find_map(find_leading_column))
}

fn has_file_splits(scan: &TableScanExec, column_index: usize) -> bool {
    scan.get_bounds(column_index).is_some_and(|bounds| bounds.chunks.null_count() > 0)
}

/// Whether most files start about where the previous one ends, as those of a recorded feed do. Their row groups then
/// have short periods too, even if the rows are not exactly in order.
fn are_periods_consecutive(periods: &[TimeBounds]) -> bool {
    let is_continued =
        |[earlier, later]: &&[TimeBounds; 2]| earlier.1.abs_diff(later.0) < earlier.1.abs_diff(earlier.0) / 20;
    2 * periods.array_windows().filter(is_continued).count() >= periods.len()
}

/// If the splits are whole files, workers prune their row groups, which serves the same purpose.
fn may_have_page_bounds(scan: &TableScanExec, column_index: usize) -> bool {
    has_file_splits(scan, column_index)
        || scan.get_splits().iter().all(|split| scan.has_page_bounds(split, column_index))
}

/// Whether two timestamps span nearly the same period in every split, as the times of sending and of receiving do. If the
/// files are sorted by one, the pages of the other are then probably narrow too.
fn have_similar_bounds(scan: &TableScanExec, column_index: usize, other_index: usize) -> bool {
    let list_bounds = |index: usize| {
        let bounds =
            scan.get_bounds(index).filter(|bounds| matches!(bounds.minimums.data_type(), DataType::Timestamp(..)))?;
        let [minimums, maximums] = [&bounds.minimums, &bounds.maximums].map(|ends| cast(ends, &DataType::Int64).ok());
        let (minimums, maximums) = (minimums?, maximums?);
        let pairs = std::iter::zip(minimums.as_primitive::<Int64Type>(), maximums.as_primitive::<Int64Type>());
        pairs.map(|(minimum, maximum)| minimum.zip(maximum)).collect::<Option<Vec<_>>>()
    };
    list_bounds(column_index).zip(list_bounds(other_index)).is_some_and(|(bounds, other_bounds)| {
        std::iter::zip(bounds, other_bounds)
            .all(|(own, other)| own.0.abs_diff(other.0).max(own.1.abs_diff(other.1)) <= other.1.abs_diff(other.0) / 20)
    })
}

/// A scan whose statistics describe the key and the time of its rows.
#[derive(Debug, Clone)]
pub(crate) struct CellScan {
    pub source: CellSource,
    /// Expressions on the scan. A row's time is that value plus `shift`.
    pub scan_columns: CellColumns,
    pub shift: i64,
    /// One entry for each split, with `shift` applied.
    pub extents: Extents,
    has_page_pruning: bool,
}

impl CellScan {
    /// Returns `None` unless `plan` reads one table, the key is a column of it, and the time is a shifted column
    /// or a constant.
    pub fn detect(plan: &Plan, columns: &CellColumns) -> Result<Option<Self>> {
        let scan = Self::detect_computed_time(plan, columns)?;
        let is_constant = get_integer_literal(&columns.time, &DataType::Int64).is_some();
        Ok(scan.filter(|scan| is_constant || get_column_index(&scan.scan_columns.time).is_some()))
    }

    /// Like [`Self::detect`], but the time may also be a function that keeps the order of a column, such as a bucket.
    pub fn detect_computed_time(plan: &Plan, columns: &CellColumns) -> Result<Option<Self>> {
        let Some(source) = CellSource::detect(plan)? else { return Ok(None) };
        let ScanSource { scan, columns: definitions } = &source.table;
        let key = columns.key.as_ref().map(|key| substitute_columns(key, definitions)).transpose()?;
        let (time, shift) = split_shift(&substitute_columns(&columns.time, definitions)?, &scan.schema());
        if !key.iter().chain([&time]).all(source::is_determined_by_scan) {
            return Ok(None);
        }
        let (time_index, time_bounds) = match get_integer_literal(&columns.time, &DataType::Int64) {
            Some(constant) => (None, vec![(constant, constant); scan.get_splits().len()]),
            None => match list_computed_bounds(scan, &time)? {
                Some((time_index, time_bounds)) => (Some(time_index), time_bounds),
                None => return Ok(None),
            },
        };
        let key_bounds = key.as_ref().and_then(|key| scan.compute_bounds(key));
        if key.is_some() && key_bounds.is_none() {
            return Ok(None);
        }
        let key_index = key.as_ref().and_then(find_leading_column);
        let is_sort_column =
            |index: usize| scan.get_sort_hint().first() == Some(&scan.schema().field(index).name().as_str());
        let sorted_index = key_index.filter(|&index| is_sort_key(scan, index));
        let is_computed = key.as_ref().and_then(get_column_index).is_none();
        let extents = Extents {
            is_sorted_by_key: sorted_index.is_some(),
            continued_indices: sorted_index
                .filter(|_| is_computed)
                .and_then(|index| list_continued_splits(scan, index))
                .unwrap_or_default(),
            key_bounds,
            time_bounds: time_bounds.into_iter().map(|bounds| shift_bounds(bounds, shift)).collect(),
            row_counts: scan.get_splits().iter().map(|split| split.row_count as f64).collect(),
        };
        let has_page_pruning = key_index.into_iter().chain(time_index).any(|index| {
            let is_ordered = is_sort_column(index)
                || (0..scan.schema().fields().len())
                    .any(|other_index| is_sort_column(other_index) && have_similar_bounds(scan, index, other_index));
            is_ordered && may_have_page_bounds(scan, index)
        }) || time_index
            .is_some_and(|index| has_file_splits(scan, index) && are_periods_consecutive(&extents.time_bounds));
        let scan_columns = CellColumns { key, time };
        Ok(Some(Self { source, scan_columns, shift, extents, has_page_pruning }))
    }

    /// If the scan's filter has `key = constant`, makes that the bounds of the key, so that cells are cut only by time.
    pub fn narrow_key_bounds(mut self) -> Result<Self> {
        let key = self.scan_columns.key.as_ref().and_then(|key| key.downcast_ref::<Column>());
        let (Some(key), Some(filter)) = (key, self.source.table.scan.get_filter()) else { return Ok(self) };
        let find_constant = |conjunct: &Expression| {
            let equality = conjunct.downcast_ref::<BinaryExpr>().filter(|binary| *binary.op() == BinaryOperator::Eq)?;
            let constant = equality.right().downcast_ref::<Literal>()?.value();
            (equality.left().downcast_ref::<Column>()?.name() == key.name()).then(|| constant.clone())
        };
        if let Some(constant) = split_conjunction(&filter).into_iter().find_map(find_constant)
            && let Some(bounds) = &mut self.extents.key_bounds
            && *bounds.0.data_type() == constant.data_type()
        {
            let keys = constant.to_array_of_size(bounds.0.len())?;
            *bounds = (Arc::clone(&keys), keys);
        }
        Ok(self)
    }

    pub fn get_row_count(&self) -> f64 {
        self.source.table.scan.get_row_count() as f64
    }

    /// Describes the cells of `tree` on the source's output. `None` if the key or the time of `columns` is computed.
    pub fn describe_placement(&self, tree: &Arc<CellTree>, columns: &CellColumns) -> Option<CellPlacement> {
        let key_column = columns.key.as_ref().and_then(get_column_index);
        let time_column = get_column_index(&columns.time).filter(|_| key_column.is_some() == columns.key.is_some())?;
        let ScanSource { scan, columns: definitions } = &self.source.table;
        let time = (Arc::clone(&self.scan_columns.time), self.shift);
        let copies = definitions.iter().positions(|definition| split_shift(definition, &scan.schema()) == time);
        let time_columns = [time_column].into_iter().chain(copies).unique().collect();
        Some(CellPlacement { tree: Arc::clone(tree), key_column, time_columns, shift: 0 })
    }

    /// Returns true if the cells read their rows sooner in place than through an exchange of `stage_count` stages.
    pub fn is_cheaper_in_place(&self, tree: &CellTree, shifts: &[ShiftRange], stage_count: u32) -> Result<bool> {
        let cell_row_count = self.get_row_count() / f64::from(tree.get_cell_count());
        let transfer_seconds =
            estimate_transfer_seconds(cell_row_count * estimate_row_bytes(&self.source.plan.schema()));
        let exchange_seconds = transfer_seconds + f64::from(stage_count) * CostModel::DEFAULT.stage_latency_seconds;
        // An exchange would also send a row to the cell of each of several shifts.
        let cells = tree.assign_extents(&self.extents, &shifts[..1])?;
        let [mean_seconds, max_seconds] = self.estimate_wasted_seconds(&cells);
        // Each further cell that opens a split reads its page index, and a range of each column.
        let reopened_count = cells.iter().map(Vec::len).sum::<usize>().saturating_sub(self.extents.row_counts.len());
        let request_count = reopened_count * (self.source.table.scan.schema().fields().len() + 1);
        let request_seconds = request_count as f64 * SLICE_READ_SECONDS / cells.len() as f64;
        Ok(max_seconds.max(WASTED_TIME_WEIGHT * mean_seconds + request_seconds) <= exchange_seconds)
    }

    /// Returns the mean and the longest time that a cell spends on scanning the rows of others. `cells` lists their splits.
    pub fn estimate_wasted_seconds(&self, cells: &[Vec<usize>]) -> [f64; 2] {
        let count_opened_rows = |&index: &usize| match self.has_page_pruning {
            true => self.extents.row_counts[index].min(PAGE_OVERHEAD_ROW_COUNT),
            false => self.extents.row_counts[index],
        };
        let row_counts = cells.iter().map(|indices| indices.iter().map(count_opened_rows).sum::<f64>());
        let cell_count = cells.len() as f64;
        let own_row_count = if self.has_page_pruning { 0.0 } else { self.get_row_count() / cell_count };
        let seconds_per_row = estimate_scan_seconds(&self.source.table.scan) / self.get_row_count().max(1.0);
        [row_counts.clone().sum::<f64>() / cell_count, row_counts.fold(0.0, f64::max)]
            .map(|row_count| (row_count - own_row_count) * seconds_per_row)
    }

    /// Returns at most `task_count`. Cells that are smaller than a split, or than its pages, would all read the same rows.
    pub fn limit_cell_count(&self, task_count: u32) -> u32 {
        let page_range_count = if self.has_page_pruning { self.get_row_count() / PAGE_OVERHEAD_ROW_COUNT } else { 0.0 };
        task_count.min(page_range_count.max(self.extents.row_counts.len() as f64) as u32).max(1)
    }

    /// Returns true if so many of `cell_count` cells would open each split that even planning them would take long.
    pub fn is_scattered(&self, cell_count: u32) -> Result<bool> {
        if self.extents.is_sorted_by_key
            || self.count_overlapping_splits() * f64::from(cell_count) < MAX_UNTESTED_OPEN_COUNT
        {
            return Ok(false);
        }
        let tree = build_cell_tree(&[&self.extents], PILOT_CELL_COUNT)?;
        Ok(self.count_opened_splits(&tree, ShiftRange::NONE)? > 2 * self.extents.row_counts.len()
            && !self.has_page_pruning)
    }

    pub fn count_opened_splits(&self, tree: &CellTree, shifts: ShiftRange) -> Result<usize> {
        Ok(tree.assign_extents(&self.extents, &[shifts])?.iter().map(Vec::len).sum())
    }

    /// Returns false if most cells would open most splits, because the files are in no useful order.
    pub fn is_clustered(&self, tree: &CellTree) -> Result<bool> {
        Ok(3 * self.count_opened_splits(tree, ShiftRange::NONE)?
            <= 2 * self.extents.row_counts.len() * tree.get_cell_count() as usize
            || self.has_page_pruning)
    }

    /// Returns the mean number of splits that cover one time.
    pub fn count_overlapping_splits(&self) -> f64 {
        let durations = self.extents.time_bounds.iter().map(|(first, last)| last.abs_diff(*first) as f64 + 1.0);
        durations.sum::<f64>() / self.list_covered_durations().iter().sum::<f64>().max(1.0)
    }

    /// Returns the lengths of the periods that the splits cover without a gap.
    fn list_covered_durations(&self) -> Vec<f64> {
        let periods = self.extents.time_bounds.iter().copied().sorted_unstable();
        let periods =
            periods.coalesce(
                |left, right| if right.0 <= left.1 { Ok((left.0, left.1.max(right.1))) } else { Err((left, right)) },
            );
        periods.map(|(first, last)| last.abs_diff(first) as f64 + 1.0).collect()
    }

    /// Returns the mean number of cell boundaries in a period of `duration` that has rows of a key with `cell_count` cells.
    pub fn count_cells_in_span(&self, cell_count: f64, duration: u64) -> f64 {
        let durations = self.list_covered_durations();
        let inner_boundary_count = (cell_count - durations.len() as f64).max(0.0);
        duration as f64 * inner_boundary_count / durations.iter().sum::<f64>().max(1.0)
    }

    /// Returns the rows with a null key or time, unless statistics prove that there are none.
    pub fn select_rows_outside_cells(&self) -> Result<Option<TableScanExec>> {
        let scan = self.source.table.scan.with_filter(&self.scan_columns.build_null_predicate())?;
        Ok((!scan.get_splits().is_empty()).then_some(scan))
    }

    /// Assigns the splits of each of `cells` to the subcells of its subtree.
    fn divide_cells(
        &self,
        shifts: &[ShiftRange],
        subtrees: &[CellTree],
        cells: &[Vec<usize>],
    ) -> Result<Arc<[Subcells]>> {
        let splits = self.source.table.scan.get_splits();
        let divide_cell = |(tree, indices): (&CellTree, &Vec<usize>)| {
            let mut split_masks = indices
                .iter()
                .map(|&index| (splits[index].file.first_position + splits[index].first_row, 0))
                .collect_vec();
            for (subcell_index, members) in
                tree.assign_extents(&self.extents.take_extents(indices)?, shifts)?.iter().enumerate()
            {
                members.iter().for_each(|&member| split_masks[member].1 |= 1 << subcell_index);
            }
            Ok(Subcells { tree: tree.clone(), split_masks })
        };
        std::iter::zip(subtrees, cells).map(divide_cell).collect()
    }
}

/// Returns the share of the most frequent of `key_count` keys in `row_count` rows.
pub(crate) fn estimate_key_share(row_count: f64, key_count: f64) -> f64 {
    if 100.0 * key_count <= row_count { FREQUENT_VALUE_FRACTION.max(1.0 / key_count) } else { 1.0 / key_count }
}

/// Returns the operator that divides rows which `router` has sent to their cells.
pub(crate) fn divide_routed_cells(router: &RouteToCells, subtrees: &[CellTree]) -> SelectPiece {
    let subcells = subtrees.iter().map(|tree| Subcells { tree: tree.clone(), split_masks: Vec::new() }).collect();
    SelectPiece { subcells, columns: router.columns.clone(), shifts: router.shifts.clone() }
}

/// Repeats each of `rows` for each of its cells, whose index becomes the last column.
pub(crate) fn label_rows(rows: Fragment, router: &RouteToCells) -> Result<Fragment> {
    let plan = router.clone().into_plan(vec![Arc::clone(&rows.plan)])?;
    Ok(rows.extend_in_place(plan, 1.0, ROUTING_SECONDS_PER_ROW))
}

/// The rows of a cell that one piece of a split attempt reads.
#[derive(Debug, Clone, Copy)]
pub(crate) enum PieceRows<'a> {
    /// Some of the scanned rows.
    Divided,
    Whole,
    /// Those of some subcells. There is a tree for each cell.
    Subcells(&'a [CellTree]),
}

impl Distributor {
    /// Returns a fragment whose task `i` scans the rows that have a shifted time in cell `i`, and perhaps more if
    /// `shifts` has a range. It leaves out the rows with a null key or time.
    pub fn scan_cells(
        &mut self,
        input: &CellScan,
        tree: &CellTree,
        shifts: &[ShiftRange],
        piece_rows: PieceRows<'_>,
    ) -> Result<Fragment> {
        let scan = &input.source.table.scan;
        let add_shift =
            |range: &ShiftRange| ShiftRange { first: range.first + input.shift, last: range.last + input.shift };
        let scan_shifts: Vec<ShiftRange> = shifts.iter().map(add_shift).collect();
        let filters = tree.build_predicates(&input.scan_columns, &scan_shifts, &scan.schema())?;
        let create_assignment = |(split_indices, filter): (&Vec<usize>, Expression)| TaskAssignment {
            splits: split_indices.iter().map(|&index| scan.get_splits()[index].clone()).collect(),
            filter: Some(filter),
        };
        let cells = tree.assign_extents(&input.extents, shifts)?;
        let cell_scan = scan.with_task_assignments(cells.iter().zip(filters).map(create_assignment).collect());
        let rows: Plan = match piece_rows {
            PieceRows::Divided => Arc::new(cell_scan),
            PieceRows::Whole => Arc::new(cell_scan.with_undivided_pieces()),
            PieceRows::Subcells(subtrees) => {
                let subcells = input.divide_cells(shifts, subtrees, &cells)?;
                SelectPiece { subcells, columns: input.scan_columns.clone(), shifts: scan_shifts }
                    .into_plan(vec![Arc::new(cell_scan.with_undivided_pieces())])?
            }
        };
        let row_count = self.estimator.estimate_row_count(&input.source.plan)?;
        let fragment = Fragment::new(input.source.create_cell_plan(rows)?, tree.get_cell_count(), row_count);
        let source_columns: Vec<_> = input.source.table.columns.iter().map(get_column_index).collect();
        let clustering = find_clustering(scan).and_then(|clustering| clustering.map_column(&source_columns));
        Ok(Fragment {
            work_seconds: estimate_scan_seconds(scan) + input.source.compute_seconds,
            clustering,
            ..fragment
        })
    }

    /// Returns the rows that [`Self::scan_cells`] leaves out, unless statistics prove that there are none.
    pub fn scan_rows_outside_cells(&mut self, input: &CellScan) -> Result<Vec<Fragment>> {
        let Some(scan) = input.select_rows_outside_cells()? else { return Ok(Vec::new()) };
        Ok(self.distribute(&input.source.replace_scan(Arc::new(scan))?, RequiredProperties::unordered(0.0))?.fragments)
    }

    /// Sends each row of `plan` to the cells of its shifted times. A row with a null key or time goes to one cell.
    fn route_to_cells(&mut self, plan: &Plan, router: &RouteToCells) -> Result<Fragment> {
        let seconds_per_row = ROUTING_SECONDS_PER_ROW + estimate_transfer_seconds(estimate_row_bytes(&plan.schema()));
        let relation = self.distribute(plan, RequiredProperties::unordered(seconds_per_row))?;
        self.route_relation(relation, router)
    }

    pub fn route_relation(&mut self, relation: Relation, router: &RouteToCells) -> Result<Fragment> {
        let labelled_relation = relation.map_fragments(|fragment| label_rows(fragment, router))?;
        self.partition_by_last_column(labelled_relation, router.tree.get_cell_count())
    }

    /// Leaves the rows of the first fragment of `relation` in their cells, and sends the others to theirs. The rows are
    /// committed if there are such others, or if `is_read_twice`.
    pub fn complete_cells(
        &mut self,
        mut relation: Relation,
        router: &RouteToCells,
        is_read_twice: bool,
    ) -> Result<Fragment> {
        let cells = relation.fragments.remove(0);
        if relation.fragments.is_empty() && cells.stage_index.is_none() && !is_read_twice {
            return Ok(Fragment { is_splittable: false, ..cells });
        }
        let mut rows = self.merge_fragments(cells.into())?;
        if !relation.fragments.is_empty() {
            let late_rows = self.route_relation(relation, router)?;
            let union = UnionExec::try_new(vec![rows.plan, late_rows.plan])?;
            rows.plan = Arc::new(CoalescePartitionsExec::new(union));
        }
        Ok(rows)
    }

    /// Returns true if cells that take `stage_count` more stages finish `seconds` of work sooner than hash partitions, in
    /// which one key has `key_share` of the rows.
    pub fn are_cells_cheaper(&self, seconds: f64, key_share: f64, task_count: u32, stage_count: u32) -> bool {
        let largest_share = key_share + (1.0 - key_share) / f64::from(task_count);
        let stage_seconds = f64::from(stage_count) * self.cost_model.stage_latency_seconds;
        let cell_seconds = (1.0 + WORK_SHARE_PER_STAGE * f64::from(stage_count)) * seconds / f64::from(task_count);
        task_count > 1 && seconds * largest_share > cell_seconds + stage_seconds
    }

    /// Puts the rows of `plan` into their cells: in place, unless an exchange of `stage_count` stages is cheaper.
    /// Returns the scan too if it is read in place, and so lacks the rows with a null key or time.
    pub fn place_in_cells(
        &mut self,
        plan: &Plan,
        router: &RouteToCells,
        piece_rows: PieceRows<'_>,
        stage_count: u32,
    ) -> Result<(Fragment, Option<CellScan>)> {
        self.place_scan_in_cells(
            plan,
            CellScan::detect_computed_time(plan, &router.columns)?,
            router,
            piece_rows,
            stage_count,
        )
    }

    /// Like [`Self::place_in_cells`], for a `plan` that reads `scan`.
    pub fn place_scan_in_cells(
        &mut self,
        plan: &Plan,
        scan: Option<CellScan>,
        router: &RouteToCells,
        piece_rows: PieceRows<'_>,
        stage_count: u32,
    ) -> Result<(Fragment, Option<CellScan>)> {
        match scan {
            Some(scan) if scan.is_cheaper_in_place(&router.tree, &router.shifts, stage_count)? => {
                Ok((self.scan_cells(&scan, &router.tree, &router.shifts, piece_rows)?, Some(scan)))
            }
            _ => {
                let mut rows = self.route_to_cells(plan, router)?;
                if let PieceRows::Subcells(subtrees) = piece_rows {
                    rows.plan = divide_routed_cells(router, subtrees).into_plan(vec![rows.plan])?;
                }
                Ok((rows, None))
            }
        }
    }
}
