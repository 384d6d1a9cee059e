//! Writes a plan node's parameters with the names and operators of SQL.

use coldq_fragment::{Expression, Plan};
use coldq_functions::types::format_type;
use datafusion::arrow::util::display::array_value_to_string;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::error::Result;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, InListExpr, Literal};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::displayable;
use itertools::Itertools;

const MAX_LISTED_VALUE_COUNT: usize = 10;
const OPERATORS: [(&str, &str); 5] =
    [("add", "+"), ("subtract", "-"), ("multiply", "*"), ("divide", "/"), ("modulo", "%")];

/// Returns the node's line of `EXPLAIN`.
pub(crate) fn describe_node(node: &Plan) -> Result<String> {
    let mut replacements = Vec::new();
    node.apply_expressions(&mut |expression| {
        replacements.extend(create_replacement(expression));
        Ok(TreeNodeRecursion::Continue)
    })?;
    if let Some(aggregate) = node.downcast_ref::<AggregateExec>() {
        for (call, filter) in std::iter::zip(aggregate.aggr_expr(), aggregate.filter_expr()) {
            let filter = filter.iter().map(|filter| format!(" FILTER (WHERE {})", format_expression(filter))).join("");
            let arguments = call.expressions().iter().map(format_expression).join(", ");
            let text = format!("{}({arguments}){filter}", call.fun().name());
            replacements.extend(call.human_display().map(|display| (display.to_owned(), text)));
        }
    }
    for schema in node.children().into_iter().chain([node]).map(|plan| plan.schema()) {
        for (index, field) in schema.fields().iter().enumerate() {
            let texts = [format!("{}@{index}", field.name()), field.name().clone()];
            replacements.extend(texts.map(|text| (text, get_sql_name(field.name()).to_owned())));
        }
    }
    Ok(replace_texts(displayable(node.as_ref()).one_line().to_string().trim_end(), replacements))
}

fn create_replacement(expression: &Expression) -> Option<(String, String)> {
    (!expression.is::<Literal>()).then(|| (expression.to_string(), format_expression(expression)))
}

/// Longer texts come first, since they may contain shorter ones.
fn replace_texts(text: &str, replacements: Vec<(String, String)>) -> String {
    let replacements = replacements.into_iter().unique().sorted_by_key(|(old, _)| std::cmp::Reverse(old.len()));
    replacements.fold(text.to_owned(), |text, (old, new)| text.replace(&old, &new))
}

/// The binder makes a column's name unique with a suffix such as `#12`.
fn get_sql_name(name: &str) -> &str {
    name.rsplit_once('#').filter(|(_, suffix)| suffix.parse::<u32>().is_ok()).map_or(name, |(name, _)| name)
}

fn format_literal(value: &ScalarValue) -> String {
    let text =
        value.to_array().ok().filter(|_| !value.is_null()).and_then(|array| array_value_to_string(&array, 0).ok());
    match text {
        Some(text) if value.data_type().is_numeric() || matches!(value, ScalarValue::Boolean(_)) => text,
        Some(text) => format!("'{}'", text.replace('\'', "''")),
        None => "NULL".to_owned(),
    }
}

pub(crate) fn format_expression(expression: &Expression) -> String {
    if let Some(column) = expression.downcast_ref::<Column>() {
        get_sql_name(column.name()).to_owned()
    } else if let Some(literal) = expression.downcast_ref::<Literal>() {
        format_literal(literal.value())
    } else if let Some(binary) = expression.downcast_ref::<BinaryExpr>() {
        let format_operand = |operand: &Expression| match operand.downcast_ref::<BinaryExpr>() {
            Some(inner) if inner.op().precedence() < binary.op().precedence() => {
                format!("({})", format_expression(operand))
            }
            _ => format_expression(operand),
        };
        format!("{} {} {}", format_operand(binary.left()), binary.op(), format_operand(binary.right()))
    } else if let Some(list) = expression.downcast_ref::<InListExpr>() {
        let values = list.list().iter().take(MAX_LISTED_VALUE_COUNT).map(format_expression);
        let rest =
            (list.len() > MAX_LISTED_VALUE_COUNT).then(|| format!("{} more", list.len() - MAX_LISTED_VALUE_COUNT));
        let operator = if list.negated() { "NOT IN" } else { "IN" };
        format!("{} {operator} ({})", format_expression(list.expr()), values.chain(rest).format(", "))
    } else if let Some(call) = expression.downcast_ref::<ScalarFunctionExpr>() {
        // The last argument only carries the return type.
        let arguments = call.args().iter().dropping_back(1).map(format_expression).collect_vec();
        match (call.name(), OPERATORS.iter().find(|(name, _)| *name == call.name()), &arguments[..]) {
            (_, Some((_, operator)), [left, right]) => format!("({left} {operator} {right})"),
            ("add_duration", _, [time, duration]) => match duration.strip_prefix('-') {
                Some(duration) => format!("{time} - {duration}"),
                None => format!("{time} + {duration}"),
            },
            ("cast" | "monotonic_cast" | "relabel", _, [value, ..]) => {
                format!("{value}::{}", format_type(call.return_type()))
            }
            (name, ..) => format!("{name}({})", arguments.join(", ")),
        }
    } else {
        replace_texts(
            &expression.to_string(),
            expression.children().into_iter().filter_map(create_replacement).collect(),
        )
    }
}
