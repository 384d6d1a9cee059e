//! Replicates a small scan into each task of a join, or exchanges only the distinct keys of the large input.

use std::collections::HashSet;
use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Plan};
use coldq_scan::TableScanExec;
use datafusion::arrow::datatypes::{Field, FieldRef, Schema};
use datafusion::common::{JoinSide, JoinType, ScalarValue};
use datafusion::datasource::source::DataSourceExec;
use datafusion::error::Result;
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_expr::utils::{collect_columns, reassign_expr_columns};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use itertools::Itertools;

use crate::columns::{create_column, get_column_index};
use crate::cost::{AGGREGATE_SECONDS_PER_ROW, estimate_row_bytes};
use crate::distribute::Distributor;
use crate::distribute::join::Join;
use crate::distribute::relation::Fragment;
use crate::distribute::shared_rows::SharedRows;
use crate::row_pipeline::{RowPipeline, ScanSource, list_columns, project_columns, substitute_all};

/// A task fetches and decodes this much in a small part of the time that it would wait for a stage.
const MAX_REPLICATED_BYTES: u64 = 1 << 20;
const MAX_REPLICATED_ROW_COUNT: u64 = 200_000;
/// Each task makes a request for each split, to one prefix.
const MAX_REPLICATED_SPLIT_COUNT: usize = 2;
/// Grouping an input by the join keys pays if each key has this many rows.
const MIN_ROWS_PER_KEY: f64 = 16.0;

pub(crate) fn has_deterministic_filter(scan: &TableScanExec) -> bool {
    !scan.get_filter().is_some_and(|filter| is_volatile(&filter))
}

fn is_within_replication_limit(scan: &TableScanExec) -> bool {
    scan.get_byte_count() <= MAX_REPLICATED_BYTES
        && scan.get_row_count() <= MAX_REPLICATED_ROW_COUNT
        && scan.get_splits().len() <= MAX_REPLICATED_SPLIT_COUNT
}

/// Returns a plan with which each task computes or reads all rows of `plan` itself, if they are few and deterministic.
pub(crate) fn replicate_plan(plan: &Plan) -> Result<Option<Plan>> {
    if let Some(reader) = SharedRows::find_broadcast_plan(plan) {
        return Ok(Some(reader));
    }
    if let Some(ScanSource { scan, columns }) = ScanSource::detect(plan)? {
        let is_replicable = is_within_replication_limit(&scan) && has_deterministic_filter(&scan);
        let replicate_scan = || project_columns(Arc::new(scan.with_replicated_splits()), &columns, &plan.schema());
        return is_replicable.then(replicate_scan).transpose();
    }
    // The rows of `VALUES` are part of the program.
    let source = RowPipeline::decompose(plan)?.source;
    let is_constant = source.is::<DataSourceExec>() || source.is::<EmptyExec>();
    Ok((is_constant && source.output_partitioning().partition_count() == 1).then(|| Arc::clone(plan)))
}

pub(crate) fn create_schema(keys: &[Expression], input_schema: &Schema) -> Result<Schema> {
    let create_field = |(index, key): (usize, &Expression)| {
        Ok(Field::new(format!("column#{index}"), key.data_type(input_schema)?, true))
    };
    Ok(Schema::new(keys.iter().enumerate().map(create_field).collect::<Result<Vec<_>>>()?))
}

/// Returns the distinct values of `keys` in `input`.
fn select_distinct_keys(input: &Plan, keys: &[Expression]) -> Result<Plan> {
    let schema = create_schema(keys, &input.schema())?;
    let names = schema.fields().iter().map(|field| field.name().clone());
    let group_by = PhysicalGroupBy::new_single(keys.iter().cloned().zip(names).collect());
    let mode = AggregateMode::Single;
    Ok(Arc::new(AggregateExec::try_new(mode, group_by, Vec::new(), Vec::new(), Arc::clone(input), input.schema())?))
}

/// Returns the values of `keys`, which are expressions on the output of `source`, from a scan of only their columns.
pub(crate) fn scan_keys(source: &ScanSource, keys: &[Expression]) -> Result<Plan> {
    let keys = substitute_all(keys, &source.columns)?;
    let indices = keys.iter().flat_map(collect_columns).map(|column| column.index()).sorted().dedup().collect_vec();
    let scan: Plan = Arc::new(source.scan.select_output_columns(&indices));
    let keys = keys.into_iter().map(|key| reassign_expr_columns(key, &scan.schema())).collect::<Result<Vec<_>>>()?;
    let schema = create_schema(&keys, &scan.schema())?;
    project_columns(scan, &keys, &schema)
}

/// Returns true if `join` only tests whether `side` has a key.
pub(crate) fn tests_only_keys(join: &Join<'_>, side: usize) -> bool {
    let emits_pairs = join.columns.join_type == JoinType::Inner || join.columns.join_type.is_outer();
    let has_only_keys = join.node.downcast_ref::<HashJoinExec>().is_some_and(|join| join.filter().is_none())
        && join.keys[side].iter().all(|key| get_column_index(key).is_some());
    !emits_pairs && has_only_keys && join.can_broadcast(side)
}

/// Drops most repeated rows of `side` before an exchange, if `join` only tests whether that side has a key.
pub(crate) fn remove_repeated_rows(join: &Join<'_>, side: usize, fragment: Fragment) -> Result<Fragment> {
    if !tests_only_keys(join, side) || fragment.task_count == 1 {
        return Ok(fragment);
    }
    let schema = fragment.plan.schema();
    let names = schema.fields().iter().map(|field| field.name().clone());
    let group_by = PhysicalGroupBy::new_single(list_columns(&schema).into_iter().zip(names).collect());
    let plan = AggregateExec::try_new(
        AggregateMode::Partial,
        group_by,
        Vec::new(),
        Vec::new(),
        Arc::clone(&fragment.plan),
        schema,
    )?;
    Ok(fragment.extend_in_place(Arc::new(plan), 1.0, AGGREGATE_SECONDS_PER_ROW))
}

/// Replaces the columns of `side` that `join` does not read by NULL, which an exchange stores in no space. Such a
/// column remains where a key has been computed from it.
pub(crate) fn clear_unused_columns(join: &Join<'_>, side: usize, fragment: Fragment) -> Result<Fragment> {
    let Some(node) = join.node.downcast_ref::<HashJoinExec>() else { return Ok(fragment) };
    let keys = node.on().iter().flat_map(|(left, right)| collect_columns([left, right][side]));
    let filter_columns = node.filter().into_iter().flat_map(JoinFilter::column_indices);
    let filter_columns = filter_columns.filter(|column| column.side == [JoinSide::Left, JoinSide::Right][side]);
    let outputs = join.columns.sources.iter().flatten().filter(|source| source.0 == side).map(|source| source.1);
    let used_indices: HashSet<usize> =
        keys.map(|column| column.index()).chain(filter_columns.map(|column| column.index)).chain(outputs).collect();
    let schema = fragment.plan.schema();
    if used_indices.len() == schema.fields().len() {
        return Ok(fragment);
    }
    let sources = Vec::from_iter((0..schema.fields().len()).map(|index| used_indices.get(&index).copied()));
    let columns = select_columns(&schema, |index| Some(create_column(&schema, sources[index]?)))?;
    let plan = project_columns(Arc::clone(&fragment.plan), &columns, &schema)?;
    let byte_count = fragment.row_count * estimate_row_bytes(&schema.project(&Vec::from_iter(used_indices))?);
    Ok(Fragment { byte_count, ..fragment.extend(plan, 1.0, 0.0, &sources) })
}

/// Returns an expression for each field of `schema`: the one that `find_column` gives, or else NULL.
pub(crate) fn select_columns(
    schema: &Schema,
    find_column: impl Fn(usize) -> Option<Expression>,
) -> Result<Vec<Expression>> {
    let select_column = |(index, field): (usize, &FieldRef)| {
        find_column(index).map_or_else(|| ScalarValue::try_new_null(field.data_type()).map(lit), Ok)
    };
    schema.fields().iter().enumerate().map(select_column).collect()
}

/// Returns a join like `join`, of `join_type`, between `inputs` on `keys`.
fn create_join(
    join: &HashJoinExec,
    join_type: JoinType,
    [left, right]: [Plan; 2],
    [left_keys, right_keys]: [Vec<Expression>; 2],
    projection: Option<Vec<usize>>,
) -> Result<Plan> {
    let keys = left_keys.into_iter().zip(right_keys).collect();
    let (mode, null_equality) = (PartitionMode::CollectLeft, join.null_equality());
    Ok(Arc::new(HashJoinExec::try_new(left, right, keys, None, &join_type, projection, mode, null_equality, false)?))
}

fn replace_side<T: Clone>(pair: &[T; 2], side: usize, value: T) -> [T; 2] {
    let mut pair = pair.clone();
    pair[side] = value;
    pair
}

impl Distributor {
    /// Rewrites a join that preserves its small side, and so cannot broadcast it, to exchange only the distinct keys of
    /// its large side.
    pub fn reduce_large_side(&mut self, join: &Join<'_>, small_side: usize) -> Result<Option<Plan>> {
        let large_side = 1 - small_side;
        let Some(node) = join.node.downcast_ref::<HashJoinExec>() else { return Ok(None) };
        let inputs = [Arc::clone(node.left()), Arc::clone(node.right())];
        let (large_input, large_keys) = (&inputs[large_side], &join.keys[large_side]);
        let has_only_keys = node.filter().is_none() && large_keys.len() == node.on().len() && node.fetch().is_none();
        if !has_only_keys || join.can_broadcast(small_side) || !join.can_broadcast(large_side) {
            return Ok(None);
        }
        let row_count = self.estimator.estimate_row_count(large_input)?;
        let byte_count = row_count * estimate_row_bytes(&large_input.schema());
        if self.estimator.estimate_distinct_count(large_keys, large_input)? * MIN_ROWS_PER_KEY > row_count
            || self.cost_model.choose_consumer_count(byte_count, 0.0) == 1
        {
            return Ok(None);
        }
        let projection = node.projection.as_deref().map(<[usize]>::to_vec);
        let join_distinct_keys = |join_type, distinct_keys: Plan, projection| {
            let keys = replace_side(&join.keys, large_side, list_columns(&distinct_keys.schema()));
            create_join(node, join_type, replace_side(&inputs, large_side, distinct_keys), keys, projection)
        };
        let anti_join_type = match node.join_type() {
            JoinType::Left => JoinType::LeftAnti,
            JoinType::Right => JoinType::RightAnti,
            &join_type => {
                let distinct_keys = select_distinct_keys(large_input, large_keys)?;
                return join_distinct_keys(join_type, distinct_keys, projection).map(Some);
            }
        };

        // An outer join becomes an inner join and the padded rows without a match. That reads both inputs twice.
        let source = ScanSource::detect(large_input)?.filter(|source| has_deterministic_filter(&source.scan));
        let is_repeatable =
            SharedRows::find_in(&inputs[small_side]).is_some() || replicate_plan(&inputs[small_side])?.is_some();
        let Some(source) = source.filter(|_| is_repeatable) else { return Ok(None) };
        let keys = scan_keys(&source, large_keys)?;
        let distinct_keys = select_distinct_keys(&keys, &list_columns(&keys.schema()))?;
        let unmatched_rows = join_distinct_keys(anti_join_type, distinct_keys, None)?;
        let no_rows: Plan = Arc::new(EmptyExec::new(large_input.schema()));
        let padding_inputs = replace_side(&replace_side(&inputs, small_side, unmatched_rows), large_side, no_rows);
        let padded_rows = create_join(node, *node.join_type(), padding_inputs, join.keys.clone(), projection.clone())?;
        let matched_rows = create_join(node, JoinType::Inner, inputs.clone(), join.keys.clone(), projection)?;
        UnionExec::try_new(vec![matched_rows, padded_rows]).map(Some)
    }
}
