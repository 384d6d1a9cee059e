//! Comparisons of rows such as `(a, b) < (c, d)`, in lexicographic order.

use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::{Expr, Operator};

use super::scope::Scope;
use crate::overloads::Typed;

type FieldComparison<'a> = &'a dyn Fn(&Typed, Operator, &Typed) -> Result<Expr>;

fn compare_fields(left: &[Typed], operator: Operator, right: &[Typed], compare: FieldComparison) -> Result<Expr> {
    if left.len() != right.len() {
        return plan_err!("cannot compare a row of {} values with a row of {}", left.len(), right.len());
    }
    let compare_first = |operator| compare(&left[0], operator, &right[0]);
    if left.len() == 1 {
        return compare_first(operator);
    }
    let rest = compare_fields(&left[1..], operator, &right[1..], compare)?;
    Ok(match operator {
        Operator::Eq | Operator::IsNotDistinctFrom => compare_first(operator)?.and(rest),
        Operator::NotEq | Operator::IsDistinctFrom => compare_first(operator)?.or(rest),
        Operator::Lt | Operator::LtEq => compare_first(Operator::Lt)?.or(compare_first(Operator::Eq)?.and(rest)),
        _ => compare_first(Operator::Gt)?.or(compare_first(Operator::Eq)?.and(rest)),
    })
}

impl Scope<'_, '_> {
    /// Compares with the rows of a subquery: a NULL field that could decide the result makes it NULL.
    pub fn compare_rows(&self, left: &[Typed], operator: Operator, right: &[Typed]) -> Result<Expr> {
        compare_fields(left, operator, right, &|left, operator, right| {
            Ok(self.resolver.compare(left, operator, right)?.expr)
        })
    }

    /// Compares two values or two tuples. Tuples are structs, in which NULL equals NULL and is above every value.
    pub fn compare_tuples(&self, left: &[Typed], operator: Operator, right: &[Typed]) -> Result<Expr> {
        if left.len() == 1 {
            return self.compare_rows(left, operator, right);
        }
        compare_fields(left, operator, right, &|left, operator, right| self.compare_nulls_last(left, operator, right))
    }

    fn compare_nulls_last(&self, left: &Typed, operator: Operator, right: &Typed) -> Result<Expr> {
        let compare = |operator| self.resolver.compare(left, operator, right).map(|result| result.expr);
        let is_null = |value: &Typed| value.expr.clone().is_null();
        Ok(match operator {
            // Scans prune by `=`, but not by `IS NOT DISTINCT FROM`.
            Operator::Eq if right.expr.as_literal().is_some_and(|constant| !constant.is_null()) => {
                compare(operator)?.and(!is_null(left))
            }
            Operator::Eq | Operator::IsNotDistinctFrom => compare(Operator::IsNotDistinctFrom)?,
            Operator::NotEq | Operator::IsDistinctFrom => compare(Operator::IsDistinctFrom)?,
            Operator::Lt => compare(operator)?.or(is_null(right)).and(!is_null(left)),
            Operator::Gt => compare(operator)?.or(is_null(left)).and(!is_null(right)),
            Operator::LtEq => compare(operator)?.and(!is_null(left)).or(is_null(right)),
            _ => compare(operator)?.and(!is_null(right)).or(is_null(left)),
        })
    }
}
