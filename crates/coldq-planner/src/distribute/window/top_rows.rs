//! Plans `QUALIFY row_number() OVER (..) <= n` and `x = max(x) OVER (..)`: each task drops the rows that its own rows
//! already outrank.

use std::sync::Arc;

use coldq_fragment::{Expression, Operator as _, Plan, replace_children};
use coldq_functions::AggregateId;
use coldq_functions::KernelId;
use coldq_operators::window::{KeepTopRows, WindowCall, get_window_expressions};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, InListExpr, Literal};
use datafusion::physical_expr::{ScalarFunctionExpr, split_conjunction};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::sorts::sort::SortExec;

use crate::columns::{get_column_index, get_column_indices};
use crate::cost::AGGREGATE_SECONDS_PER_ROW;
use crate::distribute::cells::replace_descendant;
use crate::distribute::relation::Relation;
use crate::distribute::scan::find_clustering;
use crate::distribute::{Distributor, RequiredProperties};
use crate::row_pipeline::{RowPipeline, ScanSource, list_columns, substitute_all, substitute_columns};
use crate::statistics::CardinalityEstimator;

/// Each key holds this many values, whatever its number of rows.
const MAX_RANK_LIMIT: i64 = 1000;
/// Bounds the values that one batch of new keys adds.
const MAX_KEYLESS_RANK_LIMIT: i64 = 100_000;
/// The top rows must be at most this share of all rows, or dropping the others costs more than it saves.
const MAX_KEPT_SHARE: f64 = 0.25;
/// Exchanging and sorting this many rows takes about as long as the stages of a first scan.
const MAX_INTERLEAVED_ROW_COUNT: u64 = 30_000_000;

pub(crate) fn rewrite_rank_filters(plan: Plan) -> Result<Plan> {
    let rewrite_node = |node: Plan| Ok(add_top_rows(&node)?.map_or(Transformed::no(node), Transformed::yes));
    Ok(plan.transform_up(rewrite_node)?.data)
}

fn get_integer(expression: &Expression) -> Option<i64> {
    let value = expression.downcast_ref::<Literal>()?.value();
    i64::try_from(Some(value).filter(|value| value.data_type().is_integer())?.cast_to(&DataType::Int64).ok()?).ok()
}

/// Returns the column whose value `predicate` bounds from above, and that bound.
fn find_upper_bound(predicate: &Expression) -> Option<(usize, i64)> {
    let (operand, bound) = match predicate.downcast_ref::<InListExpr>().filter(|list| !list.negated()) {
        Some(list) => {
            (list.expr(), list.list().iter().map(get_integer).collect::<Option<Vec<_>>>()?.into_iter().max()?)
        }
        None => {
            let binary = predicate.downcast_ref::<BinaryExpr>()?;
            let (operand, operator, literal) = match get_integer(binary.right()) {
                Some(literal) => (binary.left(), *binary.op(), literal),
                None => (binary.right(), binary.op().swap()?, get_integer(binary.left())?),
            };
            match operator {
                Operator::Eq | Operator::LtEq => (operand, literal),
                Operator::Lt => (operand, literal.checked_sub(1)?),
                _ => return None,
            }
        }
    };
    // The binder converts each rank to a `BIGINT`.
    let conversion = operand.downcast_ref::<ScalarFunctionExpr>().filter(|function| {
        KernelId::identify_function(function.fun()) == Some(KernelId::MonotonicCast)
            && *function.return_type() == DataType::Int64
    });
    Some((get_column_index(conversion.map_or(operand, |function| &function.args()[0]))?, bound))
}

/// Returns the first order key and the greatest rank that `filters` keep, if all `windows` are ranks.
fn find_rank_limit(
    windows: &[Arc<dyn WindowExpr>],
    filters: &[Expression],
    input_column_count: usize,
) -> Option<(PhysicalSortExpr, i64)> {
    // A rank depends only on the rows before it.
    let is_rank = |call: &_| matches!(call, WindowCall::RowNumber | WindowCall::Rank | WindowCall::DenseRank);
    let calls: Vec<_> =
        windows.iter().map(|window| WindowCall::parse(window.as_ref()).filter(is_rank)).collect::<Option<_>>()?;
    let get_rank_limit = |(column_index, bound): (usize, i64)| {
        let call = calls.get(column_index.checked_sub(input_column_count)?)?;
        (bound <= 1 || !matches!(call, WindowCall::DenseRank)).then_some(bound.max(1))
    };
    let bounds = filters.iter().flat_map(split_conjunction).filter_map(find_upper_bound);
    windows[0].order_by().first().cloned().zip(bounds.filter_map(get_rank_limit).min())
}

/// Returns the order in which `filters` keep only rows of rank 1, if they compare a value with its partition's extreme.
fn find_extreme_order(
    windows: &[Arc<dyn WindowExpr>],
    filters: &[Expression],
    input_schema: &Schema,
) -> Option<PhysicalSortExpr> {
    let [window] = windows else { return None };
    let WindowCall::Aggregate { aggregate, filter: None } = WindowCall::parse(window.as_ref())? else { return None };
    let function = AggregateId::identify_function(aggregate.fun())?;
    let value = substitute_columns(aggregate.expressions().first()?, &list_columns(input_schema)).ok()?;
    let selects_extreme = |conjunct: &Expression| {
        let equality = conjunct.downcast_ref::<BinaryExpr>().filter(|binary| *binary.op() == Operator::Eq);
        let mut pairs =
            equality.into_iter().flat_map(|binary| [(binary.left(), binary.right()), (binary.right(), binary.left())]);
        pairs.any(|(own, extreme)| **own == *value && get_column_index(extreme) == Some(input_schema.fields().len()))
    };
    let frame = window.get_window_frame();
    let is_selected = matches!(function, AggregateId::Min | AggregateId::Max)
        && frame.start_bound.is_unbounded()
        && frame.end_bound.is_unbounded()
        && filters.iter().flat_map(split_conjunction).any(selects_extreme);
    is_selected.then(|| PhysicalSortExpr::new(value, SortOptions::new(function == AggregateId::Max, false)))
}

/// True if `input` is a large table that is not sorted by one of `keys`. Each task then has a short period of a key, in
/// which many rows tie at the extreme, so that finding the extremes by a first scan moves far fewer rows.
fn has_keys_in_many_tasks(input: &Plan, keys: &[Expression]) -> Result<bool> {
    let Some(ScanSource { scan, columns }) = ScanSource::detect(input)? else { return Ok(false) };
    let key_columns = get_column_indices(&substitute_all(keys, &columns)?);
    let is_clustered = find_clustering(&scan).is_some_and(|clustering| key_columns.contains(&clustering.column_index));
    Ok(!keys.is_empty() && !is_clustered && scan.get_row_count() > MAX_INTERLEAVED_ROW_COUNT)
}

fn add_top_rows(node: &Plan) -> Result<Option<Plan>> {
    if !node.is::<FilterExec>() {
        return Ok(None);
    }
    let RowPipeline { source, filters, .. } = RowPipeline::decompose(node)?;
    let Some(windows) = get_window_expressions(&source) else { return Ok(None) };
    let Some(sort) = source.children()[0].downcast_ref::<SortExec>() else { return Ok(None) };
    let (input, keys) = (sort.input(), windows[0].partition_by());
    let (order_key, rank_limit) = match find_rank_limit(windows, &filters, input.schema().fields().len()) {
        Some(limit) => limit,
        None => match find_extreme_order(windows, &filters, &input.schema()) {
            Some(order_key) if !has_keys_in_many_tasks(input, keys)? => (order_key, 1),
            _ => return Ok(None),
        },
    };

    let mut estimator = CardinalityEstimator::default();
    let is_suitable = sort.fetch().is_none()
        && KeepTopRows::find_in(input).is_none()
        && rank_limit <= if keys.is_empty() { MAX_KEYLESS_RANK_LIMIT } else { MAX_RANK_LIMIT }
        && KeepTopRows::is_order_type(&order_key.expr.data_type(&input.schema())?)
        && !keys.iter().chain([&order_key.expr]).any(is_volatile)
        && estimator.estimate_distinct_count(keys, input)? * rank_limit as f64
            <= MAX_KEPT_SHARE * estimator.estimate_row_count(input)?;
    if !is_suitable {
        return Ok(None);
    }
    let operator = KeepTopRows { keys: keys.to_vec(), order_key, rank_limit: rank_limit as usize };
    let sort = replace_children(source.children()[0], vec![operator.into_plan(vec![Arc::clone(input)])?])?;
    replace_descendant(node, &source, replace_children(&source, vec![sort])?).map(Some)
}

impl Distributor {
    pub fn distribute_top_rows(&mut self, node: &Plan, operator: &KeepTopRows) -> Result<Relation> {
        let child = node.children()[0];
        let top_row_count = self.estimator.estimate_distinct_count(&operator.keys, child)? * operator.rank_limit as f64;
        let key_columns = get_column_indices(&operator.keys);
        self.distribute(child, RequiredProperties::unordered(AGGREGATE_SECONDS_PER_ROW))?.map_fragments(|fragment| {
            let task_count = f64::from(fragment.task_count);
            let clustering = fragment.clustering.filter(|clustering| key_columns.contains(&clustering.column_index));
            let copy_count = clustering.map_or(task_count, |clustering| task_count.min(clustering.run_count as f64));
            let row_count = top_row_count * copy_count + task_count * operator.rank_limit as f64;
            let row_fraction = (row_count / fragment.row_count.max(1.0)).min(1.0);
            let plan = replace_children(node, vec![Arc::clone(&fragment.plan)])?;
            Ok(fragment.extend_in_place(plan, row_fraction, AGGREGATE_SECONDS_PER_ROW))
        })
    }
}
