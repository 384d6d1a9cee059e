//! Comparisons of rows such as `(a, b) < (c, d)`, in lexicographic order.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, not_impl_err, plan_err};
use datafusion::logical_expr::{Expr, Operator};
use itertools::Itertools;

use super::scope::Scope;
use crate::overloads::Typed;

/// A shorter list is a disjunction, which prunes by each tuple as a whole.
const MIN_HASHED_TUPLE_COUNT: usize = 33;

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

    /// DuckDB tests the equality of a tuple field as text if one of its values is text, so `(3, 1) = ('03', 1)` is
    /// false. Refuses `tuples` unless comparing the converted values, by which scans prune, gives the same result.
    pub fn check_text_fields(&self, tuples: &[&[Typed]]) -> Result<()> {
        let field_count = tuples.first().map(|tuple| tuple.len()).filter(|&count| count > 1);
        for index in 0..field_count.unwrap_or(0) {
            let values = tuples.iter().filter_map(|tuple| tuple.get(index)).filter(|value| !value.is_constant_null());
            let (texts, others): (Vec<_>, Vec<_>) = values.partition(|value| value.data_type.is_string());
            let Some(data_type) = others.first().map(|value| &value.data_type) else { continue };
            let has_one_text_form = !data_type.is_floating()
                && others.iter().all(|value| {
                    value.data_type == *data_type || (value.data_type.is_integer() && data_type.is_integer())
                });
            let is_canonical = |text: &Typed| {
                let printed =
                    self.resolver.cast(text, data_type).and_then(|value| self.resolver.cast(&value, &text.data_type));
                text.is_constant() && printed.is_ok_and(|printed| printed.expr.as_literal() == text.expr.as_literal())
            };
            if !texts.iter().all(|text| has_one_text_form && is_canonical(text)) {
                return not_impl_err!(
                    "text beside another type in field {} of compared tuples, which can compare as text or as values; \
                     cast the field's values to one type",
                    index + 1
                );
            }
        }
        Ok(())
    }

    /// Binds `row IN (tuples)` as one hash lookup, after a list for each field by which scans prune. Returns `None`
    /// unless `tuples` are many non-null constants, of types whose equality is that of their bytes.
    pub fn test_constant_tuples(&self, row: &[Typed], tuples: &[Vec<Typed>]) -> Option<Typed> {
        if tuples.len() < MIN_HASHED_TUPLE_COUNT || tuples.iter().any(|tuple| tuple.len() != row.len()) {
            return None;
        }
        let (resolver, mut conditions) = (self.resolver, Vec::new());
        let (mut row, mut tuples) = (row.to_vec(), tuples.to_vec());
        for (index, field) in row.iter_mut().enumerate() {
            let common =
                resolver.find_comparison_type(tuples.iter().map(|tuple| &tuple[index]).chain([&*field])).ok()?;
            if !(common.is_string()
                || common.is_integer()
                || matches!(common, DataType::Date32 | DataType::Timestamp(..)))
            {
                return None;
            }
            for tuple in &mut tuples {
                tuple[index] = resolver.cast(&tuple[index], &common).ok()?;
                tuple[index].expr.as_literal().filter(|constant| !constant.is_null())?;
            }
            let values = tuples.iter().map(|tuple| &tuple[index]).unique_by(|value| &value.expr).cloned().collect_vec();
            conditions.push(resolver.test_membership(field, &values, false).ok()?.expr);
            conditions.push(field.expr.clone().is_not_null());
            *field = resolver.cast(field, &common).ok()?;
        }
        let pack_fields = |fields: &Vec<Typed>| resolver.call_function("row", fields).ok();
        let candidates: Vec<Typed> = tuples.iter().map(pack_fields).collect::<Option<_>>()?;
        conditions.push(resolver.test_membership(&pack_fields(&row)?, &candidates, false).ok()?.expr);
        conditions.into_iter().reduce(Expr::and).map(Typed::from_predicate)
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
