//! Lets the input of a nested loop join evaluate a guarded expression that can fail, once for each row.
//!
//! The input evaluates it under `TRY`. The join evaluates it again only for a row on which it has failed, so it raises the
//! error only if no guard excludes the pair.

use std::sync::Arc;

use coldq_fragment::Expression;
use coldq_functions::kernels::get_kernel;
use coldq_functions::types::is_zoned;
use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::{Case, Expr, binary_expr, lit};
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, IsNotNullExpr, IsNullExpr, Literal, NotExpr, case, is_null,
};
use datafusion_proto::bytes::Serializeable;

use crate::fallibility::has_fallible_call;

/// Converts `node` to the body of a `try` call. Appends the largest parts that cannot fail to `captures`.
#[recursive::recursive]
fn convert_to_body(node: &Expression, schema: &Schema, captures: &mut Vec<Expression>) -> Option<Expr> {
    if let Some(literal) = node.downcast_ref::<Literal>() {
        return Some(lit(literal.value().clone()));
    }
    if !has_fallible_call(node, schema).ok()? {
        captures.push(Arc::clone(node));
        return Some(Expr::Column(Column::from_name((captures.len() - 1).to_string())));
    }
    let mut convert = |child: &Expression| convert_to_body(child, schema, captures);
    Some(if let Some(call) = node.downcast_ref::<ScalarFunctionExpr>() {
        call.fun().call(call.args().iter().map(convert).collect::<Option<_>>()?)
    } else if let Some(binary) = node.downcast_ref::<BinaryExpr>() {
        binary_expr(convert(binary.left())?, *binary.op(), convert(binary.right())?)
    } else if let Some(case) = node.downcast_ref::<CaseExpr>().filter(|case| case.expr().is_none()) {
        let mut convert = |child: &Expression| convert(child).map(Box::new);
        let branches = case.when_then_expr().iter().map(|(when, then)| convert(when).zip(convert(then)));
        let branches = branches.collect::<Option<_>>()?;
        Expr::Case(Case::new(None, branches, case.else_expr().map_or(Some(None), |last| convert(last).map(Some))?))
    } else if let Some(test) = node.downcast_ref::<IsNullExpr>() {
        convert(test.arg())?.is_null()
    } else if let Some(test) = node.downcast_ref::<IsNotNullExpr>() {
        convert(test.arg())?.is_not_null()
    } else {
        Expr::Not(Box::new(convert(node.downcast_ref::<NotExpr>()?.arg())?))
    })
}

fn create_try_call(body: &Expr, captures: &[Expression], return_type: DataType) -> Result<Expression> {
    let create_literal = |value| Arc::new(Literal::new(value)) as Expression;
    let body = create_literal(ScalarValue::Binary(Some(body.to_bytes()?.to_vec())));
    // The last argument of a kernel carries its return type, as a value if it has a zone.
    let create_marker = if is_zoned(&return_type) { ScalarValue::new_zero } else { ScalarValue::try_new_null };
    let arguments = [&[body], captures, &[create_literal(create_marker(&return_type)?)]].concat();
    let (kernel, field) = (Arc::clone(get_kernel("try")?), Arc::new(Field::new("try", return_type, true)));
    Ok(Arc::new(ScalarFunctionExpr::new("try", kernel, arguments, field, Arc::default())))
}

/// Returns an expression with the value of `node` that evaluates `fallback` only on the rows for which `node` fails.
/// Returns `None` if `node` has a part that a `try` call cannot hold.
pub(super) fn evaluate_tentatively(
    node: &Expression,
    schema: &Schema,
    create_fallback: impl FnOnce() -> Result<Expression>,
) -> Result<Option<Expression>> {
    let mut captures = Vec::new();
    let Some(body) = convert_to_body(node, schema, &mut captures) else { return Ok(None) };
    let value = create_try_call(&body, &captures, node.data_type(schema)?)?;
    let has_failed = is_null(create_try_call(&body.is_null(), &captures, DataType::Boolean)?)?;
    case(None, vec![(has_failed, create_fallback()?)], Some(value)).map(Some)
}
