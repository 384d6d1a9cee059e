//! States an equi-join as a band of width zero, so that an aggregate over it need not list the pairs.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_operators::cells::is_cell_time_type;
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::JoinSide;
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::conjunction;
use datafusion::physical_expr::expressions::{BinaryExpr, CastExpr, is_null};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter};
use itertools::Itertools;

use crate::row_pipeline::{list_columns, substitute_columns};

/// If `node` is a hash join without a filter, returns it with the filter `left <= right AND left >= right` on one key.
///
/// All keys stay, so the filter holds for every pair, and the inputs can be partitioned as before.
pub(super) fn add_zero_width_band(node: &Plan) -> Result<Option<Plan>> {
    let Some(join) = node.downcast_ref::<HashJoinExec>().filter(|join| join.filter().is_none()) else {
        return Ok(None);
    };
    if join.on().iter().any(|(left, right)| is_volatile(left) || is_volatile(right)) {
        return Ok(None);
    }
    let (left_schema, right_schema) = (join.left().schema(), join.right().schema());
    // Cells divide a table by the band's values, which works best for a timestamp.
    let rank_key = |key: &Expression| {
        let data_type = key.data_type(&left_schema).ok().filter(is_cell_time_type)?;
        Some((matches!(data_type, DataType::Timestamp(..)), data_type.is_temporal()))
    };
    let Some((left_key, right_key)) = join.on().iter().max_by_key(|(key, _)| rank_key(key)) else { return Ok(None) };
    // For a key of another type, any integer that the key determines serves as the band's value.
    let convert_key = |key: &Expression| -> Result<Expression> {
        Ok(match rank_key(left_key) {
            Some(_) => Arc::clone(key),
            None => Arc::new(CastExpr::new(is_null(Arc::clone(key))?, DataType::Int64, None)),
        })
    };
    let schema = Schema::new(left_schema.fields().iter().chain(right_schema.fields()).cloned().collect_vec());
    let right_columns = list_columns(&schema).split_off(left_schema.fields().len());
    let (left, right) = (convert_key(left_key)?, substitute_columns(&convert_key(right_key)?, &right_columns)?);
    let bounds = [Operator::LtEq, Operator::GtEq]
        .map(|operator| Arc::new(BinaryExpr::new(Arc::clone(&left), operator, Arc::clone(&right))) as Expression);
    let list_indices = |side, schema: &Schema| (0..schema.fields().len()).map(move |index| ColumnIndex { side, index });
    let indices = list_indices(JoinSide::Left, &left_schema).chain(list_indices(JoinSide::Right, &right_schema));
    let filter = JoinFilter::new(conjunction(bounds), indices.collect(), Arc::new(schema));
    Ok(Some(Arc::new(join.builder().with_filter(Some(filter)).build()?)))
}
