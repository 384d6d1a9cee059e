//! Calls of the kernels that evaluate an expression of their own.

use coldq_functions::types::{BIGINT, create_list_type, get_element_type};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result, ScalarValue, plan_err};
use datafusion::logical_expr::Expr;
use datafusion_proto::bytes::Serializeable;

use super::Typed;
use super::markers::is_marked_constant;
use super::typed::find_null_result;

/// A nested comprehension copies its condition, so the size can double at each level.
const MAX_BODY_BYTES: usize = 1 << 20;

/// Calls a kernel of `coldq_functions::kernels::lambda`. Every column in `body` other than `parameters` is captured,
/// and so is each constant that the planner must see.
pub(crate) fn call_with_body(
    kernel: &str,
    body: &Typed,
    parameters: &[Typed],
    arguments: &[Typed],
    result: DataType,
) -> Result<Typed> {
    call_with_captures(kernel, body, parameters, &[], arguments, result)
}

/// Also captures the subexpressions in `shared_values`, which are then evaluated once for each row and not each element.
pub(crate) fn call_with_captures(
    kernel: &str,
    body: &Typed,
    parameters: &[Typed],
    shared_values: &[&Expr],
    arguments: &[Typed],
    result: DataType,
) -> Result<Typed> {
    let mut inputs: Vec<Expr> = parameters.iter().map(|parameter| parameter.expr.clone()).collect();
    let number_input = |node: Expr| {
        // A kernel cannot capture a column of untyped NULLs.
        if let Some(null) = find_null_result(&node) {
            return Ok(Transformed::yes(null.clone()));
        }
        let is_column = matches!(node, Expr::Column(_) | Expr::OuterReferenceColumn(..));
        if !is_column && !is_marked_constant(&node) && !shared_values.contains(&&node) {
            return Ok(Transformed::no(node));
        }
        let index = inputs.iter().position(|input| *input == node).unwrap_or_else(|| {
            inputs.push(node);
            inputs.len() - 1
        });
        Ok(Transformed::yes(Expr::Column(Column::from_name(index.to_string()))))
    };
    if body.expr.is_volatile() {
        return plan_err!("a lambda or TRY cannot call error");
    }
    let bytes = body.expr.clone().transform_down(number_input)?.data.to_bytes()?;
    if bytes.len() > MAX_BODY_BYTES {
        return plan_err!("the body of a lambda exceeds the limit of {MAX_BODY_BYTES} bytes");
    }
    // The kernel reads the types of the captures from their values.
    let captures = inputs.split_off(parameters.len()).into_iter().map(|expr| Typed::new(expr, DataType::Null));
    Typed::from_value(ScalarValue::Binary(Some(bytes.to_vec()))).apply(
        kernel,
        arguments.iter().cloned().chain(captures),
        result,
    )
}

pub(crate) fn transform_list(list: &Typed, body: &Typed, parameters: &[Typed]) -> Result<Typed> {
    call_with_body(
        "list_transform",
        body,
        parameters,
        std::slice::from_ref(list),
        create_list_type(body.data_type.clone()),
    )
}

/// Returns the parameters, an element of `list` and its position, for a body that captures nothing.
pub(super) fn create_element(list: &Typed) -> Result<[Typed; 2]> {
    let parameters = [("element", get_element_type(&list.data_type)?), ("position", BIGINT)];
    Ok(parameters.map(|(name, data_type)| Typed::from_column(Column::from_name(name), data_type)))
}

/// Applies `transform`, which must read nothing but its argument, to each element of `list`.
pub(super) fn map_elements(list: &Typed, transform: impl FnOnce(&Typed) -> Result<Typed>) -> Result<Typed> {
    let parameters = create_element(list)?;
    transform_list(list, &transform(&parameters[0])?, &parameters)
}
