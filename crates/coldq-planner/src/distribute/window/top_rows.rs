//! Plans `QUALIFY row_number() OVER (..) <= n`: each task drops the rows that its own rows already outrank.

use std::sync::Arc;

use coldq_fragment::{Expression, Operator as _, Plan, replace_children};
use coldq_functions::KernelId;
use coldq_operators::window::{KeepTopRows, WindowCall, get_window_expressions};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, InListExpr, Literal};
use datafusion::physical_expr::{ScalarFunctionExpr, split_conjunction};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::sorts::sort::SortExec;

use crate::columns::get_column_index;
use crate::cost::AGGREGATE_SECONDS_PER_ROW;
use crate::distribute::cells::replace_descendant;
use crate::distribute::relation::Relation;
use crate::distribute::{Demand, Distributor};
use crate::row_pipeline::RowPipeline;
use crate::statistics::CardinalityEstimator;

/// Each key holds this many values, whatever its number of rows.
const MAX_RANK_LIMIT: i64 = 1000;
/// Bounds the values that one batch of new keys adds.
const MAX_KEYLESS_RANK_LIMIT: i64 = 100_000;
/// The top rows must be at most this share of all rows, or dropping the others costs more than it saves.
const MAX_KEPT_SHARE: f64 = 0.25;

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

fn add_top_rows(node: &Plan) -> Result<Option<Plan>> {
    if !node.is::<FilterExec>() {
        return Ok(None);
    }
    let RowPipeline { source, filters, .. } = RowPipeline::decompose(node)?;
    let Some(windows) = get_window_expressions(&source) else { return Ok(None) };
    let Some(sort) = source.children()[0].downcast_ref::<SortExec>() else { return Ok(None) };
    let (input, keys, ordering) = (sort.input(), windows[0].partition_by(), windows[0].order_by());
    // A rank depends only on the rows before it.
    let list_calls = windows.iter().map(|window| {
        let is_rank = |call: &_| matches!(call, WindowCall::RowNumber | WindowCall::Rank | WindowCall::DenseRank);
        WindowCall::parse(window.as_ref())
            .filter(|call| is_rank(call) && window.partition_by() == keys && window.order_by() == ordering)
    });
    let (Some(calls), Some(order_key)) = (list_calls.collect::<Option<Vec<_>>>(), ordering.first()) else {
        return Ok(None);
    };
    let get_rank_limit = |(column_index, bound): (usize, i64)| {
        let call = calls.get(column_index.checked_sub(input.schema().fields().len())?)?;
        (bound <= 1 || !matches!(call, WindowCall::DenseRank)).then_some(bound.max(1))
    };
    let bounds = filters.iter().flat_map(split_conjunction).filter_map(find_upper_bound);
    let Some(rank_limit) = bounds.filter_map(get_rank_limit).min() else { return Ok(None) };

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
    let operator = KeepTopRows { keys: keys.to_vec(), order_key: order_key.clone(), rank_limit: rank_limit as usize };
    let sort = replace_children(source.children()[0], vec![operator.into_plan(vec![Arc::clone(input)])?])?;
    replace_descendant(node, &source, replace_children(&source, vec![sort])?).map(Some)
}

impl Distributor {
    pub fn distribute_top_rows(&mut self, node: &Plan, operator: &KeepTopRows) -> Result<Relation> {
        let child = node.children()[0];
        let top_row_count = self.estimator.estimate_distinct_count(&operator.keys, child)? * operator.rank_limit as f64;
        self.distribute(child, Demand::unordered(AGGREGATE_SECONDS_PER_ROW))?.map_fragments(|fragment| {
            let row_fraction = (top_row_count * f64::from(fragment.task_count) / fragment.row_count.max(1.0)).min(1.0);
            let plan = replace_children(node, vec![Arc::clone(&fragment.plan)])?;
            Ok(fragment.extend_in_place(plan, row_fraction, AGGREGATE_SECONDS_PER_ROW))
        })
    }
}
