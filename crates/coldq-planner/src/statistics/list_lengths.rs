//! Estimates the lengths of unnested lists. Row counts assume one element where the query does not show the length.

use coldq_fragment::{Expression, Plan};
use coldq_functions::row_order::ELEMENT_INDEX_PREFIX;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::CrossJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::unnest::UnnestExec;

use crate::row_pipeline::RowPipeline;
use crate::time_bounds::get_integer_literal;

/// Assumed for a list whose length the query does not show.
const UNKNOWN_LIST_LENGTH: f64 = 10_000.0;

/// Returns a high estimate of the factor by which lists of unknown length, unnested at the top of `plan`, multiply its rows.
#[recursive::recursive]
pub(crate) fn estimate_unnest_factor(plan: &Plan) -> Result<f64> {
    let source = RowPipeline::decompose(plan)?.source;
    // A pipeline ends at a projection or filter with a volatile or large expression.
    if source.is::<CrossJoinExec>() || source.is::<ProjectionExec>() || source.is::<FilterExec>() {
        return source.children().into_iter().map(estimate_unnest_factor).product();
    }
    let Some(unnest) = source.downcast_ref::<UnnestExec>() else { return Ok(1.0) };
    let factor = estimate_list_length(unnest, UNKNOWN_LIST_LENGTH)? / estimate_list_length(unnest, 1.0)?;
    Ok(factor * estimate_unnest_factor(unnest.input())?)
}

/// Returns the rows that `unnest` emits for each input row, at least 1.
pub(super) fn estimate_list_length(unnest: &UnnestExec, unknown_length: f64) -> Result<f64> {
    let (schema, columns) = (unnest.input().schema(), RowPipeline::decompose(unnest.input())?.columns);
    let lengths = unnest
        .list_column_indices()
        .iter()
        .map(|list| list.index_in_input_schema)
        .filter(|&index| !schema.field(index).name().starts_with(ELEMENT_INDEX_PREFIX))
        .map(|index| find_list_length(&columns[index]).unwrap_or(unknown_length));
    Ok(lengths.fold(1.0, f64::max))
}

fn find_list_length(list: &Expression) -> Option<f64> {
    if let Some(ScalarValue::List(lists)) = list.downcast_ref::<Literal>().map(Literal::value) {
        return Some(f64::from(lists.value_length(0)));
    }
    let call = list.downcast_ref::<ScalarFunctionExpr>()?;
    match (call.name(), call.args()) {
        ("list_value", [elements @ .., _]) => Some(elements.len() as f64),
        ("series", [start, stop, step, ..]) => {
            let [start, stop, step] = [start, stop, step].map(|value| get_integer_literal(value, &DataType::Int64));
            Some((stop? as f64 - start? as f64) / step.filter(|&step| step != 0)? as f64)
        }
        _ => None,
    }
}
