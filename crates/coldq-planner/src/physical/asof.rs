//! Rewrites ASOF joins before they are distributed.
//!
//! 1. A right input that reads one table becomes a bare scan. Its projection moves into the join, which
//!    evaluates it only for matched rows.
//! 2. A chain of joins to the same rows at shifted times becomes one join with several probes. If the left rows are few,
//!    their times may be any. Probes may look up different values of a further key, such as the venue. A
//!    filter that selects one value becomes such a key.
//! 3. The right scan loses the rows that are too late for every left row, and its history becomes a third child.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_operators::asof::{AsofJoinExec, AsofSpecification, Direction, JoinMode, OutputColumn, Probe};
use coldq_operators::cells::create_time_literal;
use coldq_scan::{TableScanExec, UnitedScan};
use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, IsNotNullExpr, Literal};
use datafusion::physical_expr::utils::{collect_columns, reassign_expr_columns};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use itertools::Itertools;

use crate::columns::{create_column, get_column_index};
use crate::cost::estimate_row_bytes;
use crate::distribute::cells::choose_cell_key;
use crate::distribute::join_filter::is_filter_key_type;
use crate::row_pipeline::{RowPipeline, ScanSource, list_columns, project_columns, substitute_all, substitute_columns};
use crate::statistics::CardinalityEstimator;
use crate::time_bounds::{TimeBounds, find_time_bounds, list_split_bounds, shift_bounds, split_shift, unite_bounds};

/// A history that is smaller than this share of the other rows is read with them.
const MIN_HISTORY_SHARE: f64 = 0.25;
/// With more left keys than this, most pages of the right scan have one, and a filter only costs time.
const MAX_FILTER_KEY_COUNT: f64 = 4096.0;
/// Every task of a second scan would take longer than receiving and indexing this much of the left input.
const MAX_BROADCAST_LEFT_BYTES: f64 = 32e6;
const MIN_RIGHT_ROWS_PER_BROADCAST_ROW: f64 = 20.0;
/// A further key slows the join, so scans with different filters are united only if that reads this fraction of their rows.
const MAX_UNITED_ROW_FRACTION: f64 = 0.75;

pub(crate) fn rewrite_asof_joins(plan: Plan) -> Result<Plan> {
    let rewrite_all = |plan: Plan, rewrite: fn(&AsofJoinExec) -> Result<Option<Plan>>| -> Result<Plan> {
        let rewrite_node = |node: Plan| {
            let rewritten = node.downcast_ref::<AsofJoinExec>().map(rewrite).transpose()?.flatten();
            Ok(rewritten.map_or(Transformed::no(node), Transformed::yes))
        };
        Ok(plan.transform_up(rewrite_node)?.data)
    };
    [absorb_right_projection, fuse_with_left_join, restrict_right_times].into_iter().try_fold(plan, rewrite_all)
}

fn create_join(left: &Plan, right: TableScanExec, specification: AsofSpecification) -> AsofJoinExec {
    AsofJoinExec::new(Arc::clone(left), Arc::new(right), Arc::new(specification), JoinMode::Complete)
}

pub(crate) fn get_right_scan(join: &AsofJoinExec) -> Option<&TableScanExec> {
    join.get_right().downcast_ref::<TableScanExec>().filter(|scan| scan.get_limit().is_none())
}

pub(crate) fn map_right_expressions(
    specification: &AsofSpecification,
    map: impl Fn(&Expression) -> Result<Expression>,
) -> Result<AsofSpecification> {
    Ok(AsofSpecification {
        right_keys: specification.right_keys.iter().map(&map).collect::<Result<_>>()?,
        probed_right_keys: specification.probed_right_keys.iter().map(&map).collect::<Result<_>>()?,
        right_time: map(&specification.right_time)?,
        tie_breakers: specification
            .tie_breakers
            .iter()
            .map(|key| Ok(PhysicalSortExpr::new(map(&key.expr)?, key.options)))
            .collect::<Result<_>>()?,
        right_outputs: specification.right_outputs.iter().map(&map).collect::<Result<_>>()?,
        ..specification.clone()
    })
}

fn absorb_right_projection(join: &AsofJoinExec) -> Result<Option<Plan>> {
    let Some(source) = ScanSource::detect(join.get_right())? else { return Ok(None) };
    let right_keys = &join.get_specification().right_keys;
    let key_count = CardinalityEstimator::default().estimate_distinct_count(right_keys, join.get_right())?;
    let specification = AsofSpecification {
        scan_key_index: choose_cell_key(&source, right_keys),
        key_filter_limit: (key_count / 2.0).min(MAX_FILTER_KEY_COUNT) as usize,
        ..map_right_expressions(join.get_specification(), |expression| substitute_columns(expression, &source.columns))?
    };
    Ok(Some(Arc::new(create_join(join.get_left(), source.scan, specification))))
}

/// Rewrites an expression on the output of `join` as one on its left input, if it reads only left columns.
fn lower_to_left_input(expression: &Expression, join: &AsofJoinExec) -> Result<Option<Expression>> {
    let output_columns = &join.get_specification().output_columns;
    let mut columns = list_columns(&join.schema());
    for column in collect_columns(expression) {
        let OutputColumn::Left { column_index } = output_columns[column.index()] else { return Ok(None) };
        columns[column.index()] = create_column(&join.get_left().schema(), column_index);
    }
    substitute_columns(expression, &columns).map(Some)
}

/// Cells can serve the probes of a join only if this holds for their `times`.
pub(crate) fn are_shifts_of_one_time<'a>(
    times: impl IntoIterator<Item = &'a Expression>,
    schema: &Schema,
) -> Result<bool> {
    let columns = list_columns(schema);
    let base_times = times.into_iter().map(|time| substitute_columns(&split_shift(time, schema).0, &columns));
    base_times.process_results(|mut times| times.all_equal())
}

/// True if `time`, a shift of a time that is computed for each row of `input` anyway, may be evaluated before `filters`.
///
/// It overflows only near the limit of its type. Without bounds, that is ruled out just for a timestamp whose filters are the
/// match tests of inner joins.
pub(crate) fn can_shift_before_filters(time: &Expression, input: &Plan, filters: &[Expression]) -> Result<bool> {
    let (base, shift) = split_shift(time, &input.schema());
    if shift == 0 || filters.is_empty() {
        return Ok(true);
    }
    let ((first, last), time_type) = (find_time_bounds(&base, input)?, time.data_type(&input.schema())?);
    let bound = if shift < 0 { first } else { last };
    Ok(match bound.unsigned_abs() < i64::MAX as u64 {
        true => bound.checked_add(shift).is_some_and(|time| {
            time.unsigned_abs() < i64::MAX as u64 && create_time_literal(time, &time_type).is_some()
        }),
        false => time_type.is_temporal() && filters.iter().all(|filter| filter.is::<IsNotNullExpr>()),
    })
}

fn can_broadcast_left_input(join: &AsofJoinExec) -> Result<bool> {
    let mut estimator = CardinalityEstimator::default();
    let [_, row_count] = estimator.estimate_row_range(join.get_left())?;
    Ok(row_count * estimate_row_bytes(&join.get_left().schema()) <= MAX_BROADCAST_LEFT_BYTES
        && row_count * MIN_RIGHT_ROWS_PER_BROADCAST_ROW <= estimator.estimate_row_count(join.get_right())?)
}

/// Adds `probe` to `specification`. Its left keys are compared with `right_keys`, and include the shared ones. Returns
/// `None` unless the join has those right keys, and the key of its cells stays shared.
fn add_probe(specification: &AsofSpecification, probe: Probe, right_keys: &[Expression]) -> Option<AsofSpecification> {
    let all_right_keys = specification.list_all_right_keys();
    let key_indices: Vec<usize> = match *right_keys == *all_right_keys {
        true => (0..right_keys.len()).collect(),
        false => {
            all_right_keys.iter().map(|key| right_keys.iter().position(|other| other == key)).collect::<Option<_>>()?
        }
    };
    let added_keys = key_indices.iter().map(|&index| Arc::clone(&probe.left_keys[index])).collect_vec();
    let left_keys = specification
        .probes
        .iter()
        .map(|probe| specification.list_all_left_keys(probe))
        .chain([added_keys.clone()])
        .collect_vec();
    let (shared_indices, probed_indices): (Vec<_>, Vec<_>) =
        (0..all_right_keys.len()).partition(|&index| left_keys.iter().map(|keys| &keys[index]).all_equal());
    let scan_key_index = shared_indices.iter().position(|&index| Some(index) == specification.scan_key_index);
    // A computed key could fail on a row that a filter between the joins drops.
    let is_infallible = |&index: &usize| added_keys[index].is::<Column>() || added_keys[index].is::<Literal>();
    let is_compatible = key_indices.iter().copied().sorted().eq(0..right_keys.len())
        && (probed_indices.is_empty() || (scan_key_index.is_some() && probed_indices.iter().all(is_infallible)));
    let select_keys =
        |keys: &[Expression], indices: &[usize]| indices.iter().map(|&index| Arc::clone(&keys[index])).collect();
    let probes = specification.probes.iter().cloned().chain([probe]).zip(&left_keys);
    is_compatible.then(|| AsofSpecification {
        left_keys: select_keys(&added_keys, &shared_indices),
        right_keys: select_keys(&all_right_keys, &shared_indices),
        probed_right_keys: select_keys(&all_right_keys, &probed_indices),
        probes: probes.map(|(probe, keys)| Probe { left_keys: select_keys(keys, &probed_indices), ..probe }).collect(),
        scan_key_index,
        ..specification.clone()
    })
}

/// Makes the right `key` select the matches that the filter `key IN (values)` selects, so that a scan may emit other rows too.
fn replace_filter_by_key(
    mut specification: AsofSpecification,
    key: &Expression,
    values: &[Expression],
) -> Option<AsofSpecification> {
    if let Some(index) = specification.list_all_right_keys().iter().position(|other| other == key) {
        let is_listed = |probe: &Probe| values.contains(&specification.list_all_left_keys(probe)[index]);
        return specification.probes.iter().all(is_listed).then_some(specification);
    }
    specification.left_keys.push(Arc::clone(values.iter().exactly_one().ok()?));
    specification.right_keys.push(Arc::clone(key));
    Some(specification)
}

/// Returns one scan that serves both `joins` instead of their `scans`, and their specifications on it.
fn share_right_scan(
    joins: [&AsofJoinExec; 2],
    scans: [&TableScanExec; 2],
) -> Result<Option<(TableScanExec, [AsofSpecification; 2])>> {
    let rebind_joins = |scan: &TableScanExec| -> Result<_> {
        let rebind = |expression: &Expression| reassign_expr_columns(Arc::clone(expression), &scan.schema());
        let [lower, upper] = joins.map(|join| map_right_expressions(join.get_specification(), rebind));
        Ok([lower?, upper?])
    };
    if let Some(scan) = scans[0].merge_columns(scans[1])? {
        return rebind_joins(&scan).map(|specifications| Some((scan, specifications)));
    }
    let Some(UnitedScan { scan, column_name, value_lists }) = scans[0].unite_value_lists(scans[1])? else {
        return Ok(None);
    };
    let key = create_column(&scan.schema(), scan.schema().index_of(&column_name)?);
    let separate_row_count = (scans[0].get_row_count() + scans[1].get_row_count()) as f64;
    if !is_filter_key_type(&key.data_type(&scan.schema())?)
        || scan.get_row_count() as f64 > MAX_UNITED_ROW_FRACTION * separate_row_count
    {
        return Ok(None);
    }
    let [lower, upper] = rebind_joins(&scan)?;
    let specifications =
        replace_filter_by_key(lower, &key, &value_lists[0]).zip(replace_filter_by_key(upper, &key, &value_lists[1]));
    Ok(specifications.map(|specifications| (scan, specifications.into())))
}

fn fuse_with_left_join(upper: &AsofJoinExec) -> Result<Option<Plan>> {
    let pipeline = RowPipeline::decompose(upper.get_left())?;
    let Some(lower) = pipeline.source.downcast_ref::<AsofJoinExec>() else { return Ok(None) };
    let (Some(lower_scan), Some(upper_scan)) = (get_right_scan(lower), get_right_scan(upper)) else { return Ok(None) };
    let Some((scan, [mut fused, added])) = share_right_scan([lower, upper], [lower_scan, upper_scan])? else {
        return Ok(None);
    };

    let lower_expression =
        |expression: &Expression| lower_to_left_input(&pipeline.lower_expression(expression)?, lower);
    let left_keys: Option<Vec<Expression>> = added.left_keys.iter().map(lower_expression).collect::<Result<_>>()?;
    let Some(left_keys) = left_keys else { return Ok(None) };
    let Some(left_time) = lower_expression(&added.probes[0].left_time)? else { return Ok(None) };
    let left_schema = lower.get_left().schema();
    let left_columns = list_columns(&left_schema);
    let has_shifted_times = are_shifts_of_one_time([&left_time, &fused.probes[0].left_time], &left_schema)?;
    // Any other filter might guard the computation of the time.
    let tests_only_matches = pipeline.filters.iter().all(|filter| filter.is::<IsNotNullExpr>());
    // Each field is named, so that a new one must be compared or shown not to affect the matches.
    let AsofSpecification {
        right_keys,
        right_time,
        tie_breakers,
        direction,
        left_keys: _,
        probed_right_keys: _,
        probes: _,
        right_outputs: _,
        output_columns: _,
        output_schema: _,
        scan_key_index: _,
        key_filter_limit: _,
        is_left_larger: _,
        deferral: _,
    } = &added;
    let is_compatible = (right_time, tie_breakers, direction)
        == (&fused.right_time, &fused.tie_breakers, &fused.direction)
        && match has_shifted_times {
            true => can_shift_before_filters(&left_time, lower.get_left(), &pipeline.filters)?,
            false => tests_only_matches && can_broadcast_left_input(lower)?,
        };
    // Equal columns must also have equal names.
    fused.left_keys = substitute_all(&fused.left_keys, &left_columns)?;
    let (probe_index, probe) = (fused.probes.len(), Probe { left_keys, left_time, ..added.probes[0] });
    let Some(mut fused) = add_probe(&fused, probe, right_keys).filter(|_| is_compatible) else { return Ok(None) };

    let mut fields = fused.output_schema.fields().to_vec();
    let mut columns = Vec::new();
    for (column, field) in added.output_columns.iter().zip(added.output_schema.fields()) {
        let column_index = match *column {
            OutputColumn::Left { column_index } => {
                columns.push(Arc::clone(&pipeline.columns[column_index]));
                continue;
            }
            OutputColumn::Right { column_index, .. } => column_index,
        };
        let output = &added.right_outputs[column_index];
        let column_index = fused.right_outputs.iter().position(|existing| existing == output).unwrap_or_else(|| {
            fused.right_outputs.push(Arc::clone(output));
            fused.right_outputs.len() - 1
        });
        fused.output_columns.push(OutputColumn::Right { probe_index, column_index });
        fields.push(Arc::new(Field::new(
            format!("probe_{probe_index}_column_{}", fields.len()),
            field.data_type().clone(),
            true,
        )));
        columns.push(create_column(&Schema::new(fields.clone()), fields.len() - 1));
    }
    fused.output_schema = Arc::new(Schema::new(fields));
    let mut plan: Plan = Arc::new(create_join(lower.get_left(), scan, fused));
    for filter in &pipeline.filters {
        plan = Arc::new(FilterExec::try_new(Arc::clone(filter), plan)?);
    }
    project_columns(plan, &columns, &added.output_schema).map(Some)
}

fn restrict_right_times(join: &AsofJoinExec) -> Result<Option<Plan>> {
    let Some(scan) = get_right_scan(join) else { return Ok(None) };
    let specification = join.get_specification();
    let (time, right_shift) = split_shift(&specification.right_time, &scan.schema());
    let Some(time_index) = get_column_index(&time) else { return Ok(None) };
    let probe_bounds = specification.probes.iter().map(|probe| find_time_bounds(&probe.left_time, join.get_left()));
    let left_bounds = unite_bounds(probe_bounds.collect::<Result<Vec<_>>>()?).expect("a join has a probe");
    let (first_time, last_time) = shift_bounds(left_bounds, -right_shift);

    let is_backward = specification.direction == Direction::Backward;
    let reachable = match is_backward {
        true => filter_times(scan, &time, Operator::LtEq, last_time)?,
        false => filter_times(scan, &time, Operator::GtEq, first_time)?,
    };
    // A filter that removes no split would only cost a look at the page indexes.
    let scan = reachable
        .filter(|reachable| reachable.get_splits().len() < scan.get_splits().len())
        .unwrap_or_else(|| scan.clone());

    let split_bounds = list_split_bounds(&scan, time_index)?.unwrap_or_default();
    let is_history = |bounds: &TimeBounds| if is_backward { bounds.1 < first_time } else { bounds.0 > last_time };
    let history_splits = || split_bounds.iter().zip(scan.get_splits()).filter(|(bounds, _)| is_history(bounds));
    let history_row_count: u64 = history_splits().map(|(_, split)| split.row_count).sum();
    let is_worth_separating =
        history_row_count as f64 >= MIN_HISTORY_SHARE * (scan.get_row_count() - history_row_count) as f64;
    let history_bounds = unite_bounds(history_splits().map(|(&bounds, _)| bounds)).filter(|_| is_worth_separating);
    let parts =
        history_bounds.map(|bounds| divide_scan(&scan, &time, specification.direction, bounds)).transpose()?.flatten();
    let (recent, history) = parts.map_or((scan, None), |(recent, history)| (recent, Some(Arc::new(history) as Plan)));
    Ok(Some(Arc::new(
        create_join(join.get_left(), recent, AsofSpecification::clone(specification)).with_history(history),
    )))
}

/// Returns `scan` with the filter `time operator bound`, or `None` if `bound` is unknown or outside the time's type.
pub(crate) fn filter_times(
    scan: &TableScanExec,
    time: &Expression,
    operator: Operator,
    bound: i64,
) -> Result<Option<TableScanExec>> {
    let literal =
        create_time_literal(bound, &time.data_type(&scan.schema())?).filter(|_| bound != i64::MIN && bound != i64::MAX);
    let create_filter = |literal| Arc::new(BinaryExpr::new(Arc::clone(time), operator, literal)) as Expression;
    literal.map(|literal| scan.with_filter(&create_filter(literal))).transpose()
}

/// Divides `scan` into the rows whose column `time` is nearer than all of `bounds`, and the others.
pub(crate) fn divide_scan(
    scan: &TableScanExec,
    time: &Expression,
    direction: Direction,
    bounds: TimeBounds,
) -> Result<Option<(TableScanExec, TableScanExec)>> {
    let (nearer, farther, bound) = match direction {
        Direction::Backward => (Operator::Gt, Operator::LtEq, bounds.1),
        Direction::Forward => (Operator::Lt, Operator::GtEq, bounds.0),
    };
    Ok(filter_times(scan, time, nearer, bound)?.zip(filter_times(scan, time, farther, bound)?))
}
