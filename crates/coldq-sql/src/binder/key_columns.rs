//! Rewrites an expression over the input of an aggregation to read its output.
//!
//! Binding hides some keys: it encodes the body of a lambda, moves `NOT` into `LIKE`, and flattens deep `coalesce` calls.

use coldq_functions::kernels::decode_body;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::expr::{Case, Like, ScalarFunction};
use itertools::Itertools;

use super::plan;
use super::random::find_same_expression;
use crate::overloads::lambda::call_with_body;
use crate::overloads::{Typed, flatten_coalesce};

/// Maps each key expression to its column in the output of the aggregation.
#[derive(Default)]
pub(super) struct KeyColumns(pub Vec<(Expr, Expr)>);

impl KeyColumns {
    pub fn find_column(&self, expr: &Expr) -> Option<Expr> {
        find_same_expression(self.0.iter().map(|(key, _)| key), expr).map(|index| self.0[index].1.clone())
    }

    pub fn replace_keys(&self, expr: Expr) -> Result<Expr> {
        self.replace_keys_at_depth(expr, 0)
    }

    /// `depth` is the number of lambdas that enclose `expr`.
    #[recursive::recursive]
    fn replace_keys_at_depth(&self, expr: Expr, depth: usize) -> Result<Expr> {
        let replace_node = |node: Expr| {
            let replacement = match &node {
                // A literal inside a call is no reference to a key that happens to equal it.
                Expr::Literal(..) => None,
                _ if let Some(column) = self.find_column(&node) => Some(column),
                Expr::Like(like) => {
                    self.find_column(&Expr::Like(Like { negated: !like.negated, ..like.clone() })).map(|key| !key)
                }
                Expr::Case(_) => self.replace_coalesced_keys(&node, depth)?,
                Expr::ScalarFunction(call) => self.replace_keys_in_body(call, depth)?,
                _ => None,
            };
            Ok(match replacement {
                Some(replacement) => Transformed::new(replacement, true, TreeNodeRecursion::Jump),
                None => Transformed::no(node),
            })
        };
        expr.transform_down(replace_node).data()
    }

    /// Replaces the operands of a `coalesce` key where they follow each other among the direct operands of `node`.
    fn replace_coalesced_keys(&self, node: &Expr, depth: usize) -> Result<Option<Expr>> {
        let (Expr::Case(case), operands) = (node, flatten_coalesce(node)) else { return Ok(None) };
        if operands.len() != case.when_then_expr.len() + 1 {
            return Ok(None);
        }
        let keys = self.0.iter().map(|(key, column)| (flatten_coalesce(key), column));
        let keys = keys.filter(|(key, _)| key.len() > 1).collect_vec();
        let (mut rest, mut replaced) = (&operands[..], Vec::new());
        while let Some(&first) = rest.first() {
            let key = keys.iter().filter(|(key, _)| rest.starts_with(key)).max_by_key(|(key, _)| key.len());
            replaced.push(key.map_or(first, |(_, column)| column));
            rest = &rest[key.map_or(1, |(key, _)| key.len())..];
        }
        if replaced.len() == operands.len() {
            return Ok(None);
        }
        let replace_operand = |operand: &Expr| self.replace_keys_at_depth(operand.clone(), depth).map(Box::new);
        let mut operands: Vec<_> = replaced.into_iter().map(replace_operand).try_collect()?;
        let last = operands.pop().expect("a key was found");
        let branches = operands.into_iter().map(|operand| (Box::new(Expr::IsNotNull(operand.clone())), operand));
        let branches = branches.collect_vec();
        Ok(Some(if branches.is_empty() { *last } else { Expr::Case(Case::new(None, branches, Some(last))) }))
    }

    /// Returns `None` unless `call` has a body that computes a key.
    fn replace_keys_in_body(&self, call: &ScalarFunction, depth: usize) -> Result<Option<Expr>> {
        let (parameter_count, first_capture) = match call.name() {
            _ if self.0.iter().all(|(key, _)| key.try_as_col().is_some()) => return Ok(None),
            "list_transform" => (2, 2),
            "list_reduce" => (3, 4),
            "try" => (0, 1),
            _ => return Ok(None),
        };
        let [Expr::Literal(body, _), .., Expr::Literal(result, _)] = &call.args[..] else { return Ok(None) };
        // Only `result` needs its type.
        let wrap_expr = |expr| Typed::new(expr, DataType::Null);
        let create_parameter =
            |index| wrap_expr(Expr::Column(Column::from_name(format!("#parameter {depth} {index}"))));
        let parameters = (0..parameter_count).map(create_parameter).collect_vec();
        let inputs = parameters
            .iter()
            .map(|parameter| &parameter.expr)
            .chain(&call.args[first_capture..])
            .cloned()
            .collect_vec();
        let body = decode_body(body)?;
        let restore_inputs = |inputs: &[Expr]| {
            let find_input = |node: &Expr| Some(inputs[node.try_as_col()?.name.parse::<usize>().ok()?].clone());
            plan::replace_subexpressions(body.clone(), find_input)
        };
        let replaced_inputs: Vec<_> =
            inputs.iter().map(|input| self.replace_keys_at_depth(input.clone(), depth)).try_collect()?;
        let body_with_replaced_inputs = restore_inputs(&replaced_inputs)?;
        let body = self.replace_keys_at_depth(restore_inputs(&inputs)?, depth + 1)?;
        if body == body_with_replaced_inputs {
            return Ok(None);
        }
        let arguments =
            call.args[1..first_capture].iter().map(|argument| self.replace_keys_at_depth(argument.clone(), depth));
        let arguments: Vec<_> = arguments.map_ok(wrap_expr).try_collect()?;
        Ok(Some(call_with_body(call.name(), &wrap_expr(body), &parameters, &arguments, result.data_type())?.expr))
    }
}
