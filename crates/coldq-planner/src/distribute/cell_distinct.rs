//! Counts distinct values in place, if the files cluster those values, as they do times.
//!
//! Invariant: a group and a value of a *disjoint* count decide a row's cell. No two cells then share an element of that
//! count's sets, and each sends only their sizes. The other functions of the aggregate have ordinary partial states.

use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Plan};
use coldq_functions::AggregateId;
use coldq_operators::cells::{CellColumns, ShiftRange};
use coldq_operators::hash_aggregate::CountDisjointSets;
use datafusion::error::Result;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use itertools::Itertools;

use crate::columns::create_column;
use crate::cost::MAX_TASK_INPUT_BYTES;
use crate::distribute::Distributor;
use crate::distribute::aggregate::{VALUE_BYTES, create_aggregate};
use crate::distribute::cell_aggregate::{GroupCells, Groups};
use crate::distribute::cells::{CellScan, CellSource, MAX_ROWS_PER_GROUP, PieceRows, build_subdivided_cells};
use crate::distribute::join_inputs::{has_deterministic_filter, scan_keys, select_columns};
use crate::distribute::relation::Fragment;
use crate::row_pipeline::{ScanSource, list_columns, project_columns, substitute_all};

/// What a set holds for a value that has no 64-bit key, such as a tuple.
const WIDE_VALUE_BYTES: f64 = 56.0;

/// A `count(DISTINCT ..)` of an aggregate.
#[derive(Clone)]
struct DistinctCount {
    function_index: usize,
    /// The keys of the aggregate, then the counted value or the fields of its tuple.
    keys: Vec<Expression>,
    /// True if the sets have nearly as many elements as there are rows.
    is_large: bool,
    /// True if the counted value alone has that many, so that another scan surely costs less than their exchange.
    is_nearly_unique: bool,
    value_bytes: f64,
}

/// One scan of the input of an aggregate, in cells in which the sets of some distinct counts are disjoint.
pub(crate) struct DistinctScan {
    pub rows: Fragment,
    /// The functions that this scan computes, in ascending order.
    function_indices: Vec<usize>,
    /// Those of them whose sets are disjoint.
    pub disjoint_indices: Vec<usize>,
}

fn find_arguments<'a>(expression: &'a Expression, name: &str) -> Option<&'a [Expression]> {
    let call = expression.downcast_ref::<ScalarFunctionExpr>().filter(|call| call.name() == name)?;
    // The last argument of a kernel gives its result type.
    Some(call.args().split_last()?.1)
}

/// Returns expressions that are equal in any two rows with equal `value`.
fn list_fields(value: &Expression) -> Vec<Expression> {
    let tuple =
        find_arguments(value, "nested_key").and_then(|arguments| find_arguments(arguments.first()?, "struct_pack"));
    tuple.map_or_else(|| vec![Arc::clone(value)], <[Expression]>::to_vec)
}

/// Returns true if `expression` is one of `keys`, or a function of them.
fn is_determined_by(expression: &Expression, keys: &[Expression]) -> bool {
    let is_function = expression.is::<ScalarFunctionExpr>() && !is_volatile(expression);
    expression.is::<Literal>()
        || keys.contains(expression)
        || (is_function && expression.children().into_iter().all(|child| is_determined_by(child, keys)))
}

impl DistinctCount {
    fn is_disjoint_in(&self, CellColumns { key, time }: &CellColumns, source: &CellSource) -> Result<bool> {
        // The scan shows which time a bucket is computed from.
        let definitions = &source.table.columns;
        let keys = substitute_all(&self.keys, definitions)?;
        let columns = substitute_all(&Vec::from_iter(key.iter().chain([time]).cloned()), definitions)?;
        Ok(columns.iter().all(|column| is_determined_by(column, &keys)))
    }
}

/// Returns the rows of `source`, the input of `aggregate`, with NULL in the columns that only other functions than
/// those at `function_indices` read.
fn scan_used_columns(aggregate: &AggregateExec, source: &ScanSource, function_indices: &[usize]) -> Result<Plan> {
    let list_arguments = |&index: &usize| {
        let function = &aggregate.aggr_expr()[index];
        let sort_keys = function.order_bys().iter().map(|key| Arc::clone(&key.expr));
        function.expressions().into_iter().chain(sort_keys).chain(aggregate.filter_expr()[index].clone())
    };
    let expressions = function_indices.iter().flat_map(list_arguments).chain(aggregate.group_expr().input_exprs());
    let used_indices = expressions.flat_map(|value| collect_columns(&value)).map(|column| column.index()).collect_vec();
    let schema = aggregate.input().schema();
    let columns =
        select_columns(&schema, |index| used_indices.contains(&index).then(|| create_column(&schema, index)))?;
    let rows = scan_keys(source, &columns)?;
    project_columns(Arc::clone(&rows), &list_columns(&rows.schema()), &schema)
}

impl DistinctScan {
    /// Returns `aggregate` with only the functions of this scan.
    pub fn select_functions(&self, aggregate: &AggregateExec) -> Result<AggregateExec> {
        let select_function =
            |&index: &usize| (Arc::clone(&aggregate.aggr_expr()[index]), aggregate.filter_expr()[index].clone());
        let (functions, filters) = self.function_indices.iter().map(select_function).unzip();
        let (group_by, input) = (aggregate.group_expr().clone(), Arc::clone(aggregate.input()));
        AggregateExec::try_new(AggregateMode::Single, group_by, functions, filters, input, aggregate.input_schema())
    }

    /// Returns states of all functions of `aggregate`, from the partial aggregate of [`Self::select_functions`].
    pub fn count_disjoint_sets(&self, aggregate: &AggregateExec, partial_aggregate: Plan) -> Result<Plan> {
        let function_indices = self.function_indices.iter().positions(|index| self.disjoint_indices.contains(index));
        let counter = CountDisjointSets { function_indices: function_indices.collect() };
        let states = counter.clone().into_plan(vec![partial_aggregate])?;
        let schema = counter.get_schema(&[create_aggregate(aggregate, AggregateMode::Partial, aggregate.input())?])?;
        let mut are_computed = vec![true; aggregate.group_expr().num_group_exprs()];
        for (index, function) in aggregate.aggr_expr().iter().enumerate() {
            are_computed.extend(vec![self.function_indices.contains(&index); function.state_fields()?.len()]);
        }
        let columns = select_columns(&schema, |index| {
            let source_index = are_computed[..index].iter().filter(|&&is_computed| is_computed).count();
            are_computed[index].then(|| create_column(&states.schema(), source_index))
        })?;
        project_columns(states, &columns, &schema)
    }
}

impl Distributor {
    /// Returns the input of `aggregate` in cells for its large distinct counts, or no scan if there are no such cells.
    /// Counts that need other cells get further scans, of only their columns.
    pub fn scan_distinct_cells(
        &mut self,
        aggregate: &AggregateExec,
        seconds_per_row: f64,
    ) -> Result<Vec<DistinctScan>> {
        let table = ScanSource::detect(aggregate.input())?.filter(|source| has_deterministic_filter(&source.scan));
        let choices = self.choose_distinct_cells(aggregate, seconds_per_row, table.is_some())?;
        let later_indices = choices.iter().skip(1).flat_map(|(_, indices)| indices.clone()).collect_vec();
        let mut scans = Vec::new();
        for (GroupCells { mut scan, columns, tree }, disjoint_indices) in choices {
            let function_indices = match scans.is_empty() {
                true => (0..aggregate.aggr_expr().len()).filter(|index| !later_indices.contains(index)).collect(),
                false => disjoint_indices.clone(),
            };
            if let Some(table) = table.as_ref().filter(|_| !later_indices.is_empty()) {
                let input = scan_used_columns(aggregate, table, &function_indices)?;
                let Some(narrow_scan) = CellScan::detect_computed_time(&input, &columns)? else {
                    return Ok(Vec::new());
                };
                scan = narrow_scan.narrow_key_bounds()?;
            }
            // A piece has whole subcells, whose sets are disjoint too.
            let (tree, subtrees) = build_subdivided_cells(&[&scan.extents], tree.get_cell_count())?;
            let rows = self.scan_cells(&scan, &tree, &[ShiftRange::NONE], PieceRows::Subcells(&subtrees))?;
            scans.push(DistinctScan {
                rows: Fragment { is_splittable: true, ..rows },
                function_indices,
                disjoint_indices,
            });
        }
        Ok(scans)
    }

    /// Returns cells, each with the functions whose sets are disjoint in them. No function is listed twice.
    fn choose_distinct_cells(
        &mut self,
        aggregate: &AggregateExec,
        seconds_per_row: f64,
        is_repeatable: bool,
    ) -> Result<Vec<(GroupCells, Vec<usize>)>> {
        let mut counts = self.list_distinct_counts(aggregate)?;
        let (input, mut all_cells) = (aggregate.input(), Vec::new());
        if !counts.iter().any(|count| count.is_large) || aggregate.group_expr().has_grouping_set() {
            return Ok(all_cells);
        }
        let Some(source) = CellSource::detect(input)? else { return Ok(all_cells) };
        let row_count = self.estimator.estimate_row_count(input)?;
        let task_count = self.choose_cell_count(&[&source], row_count * seconds_per_row);
        // The cells of a time bucket also serve the counts of finer times, so the fewest values come first.
        let candidates = counts.iter().filter(|count| count.is_large && task_count > 1).cloned().collect_vec();
        for candidate in candidates {
            let is_counted = counts.iter().all(|count| count.function_index != candidate.function_index);
            if is_counted || !(all_cells.is_empty() || (is_repeatable && candidate.is_nearly_unique)) {
                continue;
            }
            let byte_count = row_count * candidate.value_bytes;
            let task_count = task_count.max(self.cost_model.count_bounded_tasks(byte_count / MAX_TASK_INPUT_BYTES));
            let groups = Groups { input, keys: &candidate.keys, has_small_groups: true, allows_key_ranges: false };
            let Some(cells) = self.choose_group_cells(groups, &source, task_count)? else { continue };
            let mut function_indices = Vec::new();
            for count in std::mem::take(&mut counts) {
                match count.is_disjoint_in(&cells.columns, &source)? {
                    true => function_indices.push(count.function_index),
                    false => counts.push(count),
                }
            }
            function_indices.sort_unstable();
            all_cells.extend((!function_indices.is_empty()).then_some((cells, function_indices)));
        }
        Ok(all_cells)
    }

    /// Returns the counts in ascending order of the values that they count.
    fn list_distinct_counts(&mut self, aggregate: &AggregateExec) -> Result<Vec<DistinctCount>> {
        let (input, mut counts) = (aggregate.input(), Vec::new());
        let row_count = self.estimator.estimate_row_count(input)?;
        for (function_index, function) in aggregate.aggr_expr().iter().enumerate() {
            if AggregateId::identify_function(function.fun()) != Some(AggregateId::CountDistinct) {
                continue;
            }
            let value = function.expressions().remove(0);
            let fields = list_fields(&value);
            let value_count = self.estimator.estimate_distinct_count(&fields, input)?;
            let keys = [aggregate.group_expr().input_exprs(), fields].concat();
            let is_large = self.estimator.estimate_distinct_count(&keys, input)? * MAX_ROWS_PER_GROUP >= row_count;
            let is_wide = value.data_type(&input.schema())?.primitive_width().is_none();
            let value_bytes = if is_wide { WIDE_VALUE_BYTES } else { VALUE_BYTES };
            let is_nearly_unique = value_count * MAX_ROWS_PER_GROUP >= row_count;
            counts.push((value_count, DistinctCount { function_index, keys, is_large, is_nearly_unique, value_bytes }));
        }
        counts.sort_by(|left, right| left.0.total_cmp(&right.0));
        Ok(counts.into_iter().map(|(_, count)| count).collect())
    }
}
