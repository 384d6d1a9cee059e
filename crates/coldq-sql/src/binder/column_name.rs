//! The name that DuckDB gives a select item without an alias.

use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr, FunctionArg, FunctionArgExpr, UnaryOperator};
use itertools::Itertools;

use super::function_call::split_function_name;

/// Function names that DuckDB quotes because they are keywords.
const QUOTED_FUNCTIONS: &[&str] = &[
    "day", "first", "hour", "if", "last", "left", "minute", "mode", "month", "nullif", "quarter", "replace", "right",
    "second", "week", "year",
];

fn join_names<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> String {
    exprs.into_iter().map(get_column_name).join(", ")
}

#[recursive::recursive]
pub(super) fn get_column_name(expr: &Expr) -> String {
    let name = get_column_name;
    let prefix_not = |is_negated: bool| if is_negated { "NOT " } else { "" };
    match expr {
        Expr::Identifier(identifier) => identifier.value.clone(),
        Expr::Nested(inner) => name(inner),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr: operand } if !matches!(**operand, Expr::Value(_)) => {
            format!("(-({}))", name(operand))
        }
        Expr::UnaryOp { op: UnaryOperator::Not, expr: operand } => format!("(NOT {})", name(operand)),
        Expr::BinaryOp { left, op: BinaryOperator::NotEq, right } => format!("({} != {})", name(left), name(right)),
        Expr::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => {
            let (mut first, mut operands) = (expr, Vec::new());
            while let Expr::BinaryOp { left, op: inner_op, right } = first
                && inner_op == op
            {
                operands.push(name(right));
                first = left;
            }
            format!("({} {op} {})", name(first), operands.iter().rev().join(&format!(" {op} ")))
        }
        Expr::BinaryOp { left, op, right } => format!("({} {op} {})", name(left), name(right)),
        Expr::IsNull(value) => format!("({} IS NULL)", name(value)),
        Expr::IsNotNull(value) => format!("({} IS NOT NULL)", name(value)),
        Expr::IsDistinctFrom(left, right) => format!("({} IS DISTINCT FROM {})", name(left), name(right)),
        Expr::IsNotDistinctFrom(left, right) => format!("({} IS NOT DISTINCT FROM {})", name(left), name(right)),
        Expr::Between { expr: value, negated, low, high } => {
            let condition = format!("({} BETWEEN {} AND {})", name(value), name(low), name(high));
            if *negated { format!("(NOT {condition})") } else { condition }
        }
        Expr::InList { expr: value, list, negated } => {
            format!("({} {}IN ({}))", name(value), prefix_not(*negated), join_names(list))
        }
        Expr::Like { negated, expr: text, pattern, .. } | Expr::ILike { negated, expr: text, pattern, .. } => {
            let (prefix, suffix) =
                (if *negated { "!" } else { "" }, if matches!(expr, Expr::ILike { .. }) { "*" } else { "" });
            format!("({} {prefix}~~{suffix} {})", name(text), name(pattern))
        }
        Expr::Tuple(fields) => format!("\"row\"({})", join_names(fields)),
        Expr::Trim { trim_where: None, trim_what: None, expr: text, trim_characters: None } => {
            format!("\"trim\"({})", name(text))
        }
        Expr::Interval(ast::Interval { value, leading_field: Some(unit), .. }) => {
            let unit = unit.to_string().to_lowercase();
            let (unit, count) = (unit.trim_end_matches('s'), format!("CAST({} AS DOUBLE)", name(value)));
            match unit {
                "second" | "millisecond" => format!("to_{unit}s({count})"),
                "hour" | "minute" | "microsecond" => format!("to_{unit}s(CAST(trunc({count}) AS BIGINT))"),
                _ => format!("to_{unit}s(CAST(trunc({count}) AS INTEGER))"),
            }
        }
        Expr::Cast { kind, expr: value, data_type, .. } => {
            let prefix = if *kind == ast::CastKind::TryCast { "TRY_" } else { "" };
            format!("{prefix}CAST({} AS {})", name(value), get_type_name(data_type))
        }
        Expr::TypedString(literal) => format!("CAST({} AS {})", literal.value, get_type_name(&literal.data_type)),
        Expr::Interval(interval) => format!("CAST({} AS INTERVAL)", interval.value),
        Expr::Extract { field, expr: value, .. } => format!("date_part('{field}', {})", name(value)),
        Expr::Substring { expr: text, substring_from, substring_for, shorthand, .. } => {
            let start = substring_from.as_deref().map_or_else(|| "1".to_owned(), name);
            let arguments = [name(text), start].into_iter().chain(substring_for.as_deref().map(name)).join(", ");
            format!("{}({arguments})", if *shorthand { "substr" } else { "\"substring\"" })
        }
        Expr::Floor { expr: value, .. } => format!("floor({})", name(value)),
        Expr::Ceil { expr: value, .. } => format!("ceil({})", name(value)),
        Expr::AtTimeZone { timestamp, time_zone } => format!("timezone({}, {})", name(time_zone), name(timestamp)),
        Expr::Array(array) => format!("list_value({})", join_names(&array.elem)),
        Expr::Case { operand, conditions, else_result, .. } => {
            let name_condition = |condition| match operand {
                Some(operand) => format!("({} = {})", name(operand), name(condition)),
                None => name(condition),
            };
            let mut branches = conditions
                .iter()
                .map(|when| format!(" WHEN ({}) THEN ({})", name_condition(&when.condition), name(&when.result)));
            format!(
                "CASE {} ELSE {} END",
                branches.join(""),
                else_result.as_deref().map_or_else(|| "NULL".to_owned(), name)
            )
        }
        Expr::Function(function) => get_call_name(function),
        _ => expr.to_string(),
    }
}

/// DuckDB normalizes the types that are keywords of its grammar, and echoes the others.
fn get_type_name(data_type: &ast::DataType) -> String {
    match data_type {
        ast::DataType::Real => "FLOAT".to_owned(),
        ast::DataType::DoublePrecision => "DOUBLE".to_owned(),
        ast::DataType::Int(_) => "INTEGER".to_owned(),
        ast::DataType::Timestamp(_, ast::TimezoneInfo::Tz) => "TIMESTAMPTZ".to_owned(),
        ast::DataType::Decimal(digits) | ast::DataType::Numeric(digits) => {
            format!("DECIMAL{digits}").replace(',', ", ")
        }
        _ => data_type.to_string(),
    }
}

fn get_call_name(function: &ast::Function) -> String {
    let ast::FunctionArguments::List(list) = &function.args else { return function.to_string() };
    let format_argument = |argument: &FunctionArg| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(get_column_name(value)),
        FunctionArg::Unnamed(FunctionArgExpr::Wildcard) => None,
        other => Some(other.to_string()),
    };
    let arguments = list.args.iter().filter_map(format_argument).join(", ");
    let name = match split_function_name(&function.name).0 {
        name if name == "count" && arguments.is_empty() && function.over.is_none() => "count_star".to_owned(),
        name if name == "coalesce" || name == "ifnull" => "COALESCE".to_owned(),
        name if QUOTED_FUNCTIONS.contains(&name.as_str()) => format!("\"{name}\""),
        name => name,
    };
    let distinct = list.duplicate_treatment.map(|treatment| format!("{treatment} ")).unwrap_or_default();
    let clauses = list.clauses.iter().map(|clause| format!(" {clause}")).join("");
    let filter = function.filter.iter().map(|filter| format!(" FILTER (WHERE {})", get_column_name(filter))).join("");
    let window = function.over.iter().map(|window| format!(" OVER {window}")).join("");
    format!("{name}({distinct}{arguments}{clauses}){filter}{window}")
}
