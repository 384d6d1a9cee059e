//! Turns a long list of tuples, or a long chain such as `(symbol = 'A' AND ts BETWEEN ..) OR ..`, into a semi join with
//! a `VALUES` list. The join takes constant time for each row, and prunes scans by each tuple as a whole.
//!
//! Invariant: only a conjunct of a filter is replaced, where NULL and false are alike, and no constant is NULL.

use std::sync::Arc;

use datafusion::arrow::array::Array;
use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, JoinConstraint, JoinType, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, split_binary, split_conjunction};
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, Filter, Join, LogicalPlan, Operator, Values, binary_expr, ident, lit,
};
use itertools::Itertools;

use super::join_keys::has_fallible_call;
use crate::distribute::join_filter::is_filter_key_type;

/// A shorter chain costs less in the scan than a join does.
const MIN_TERM_COUNT: usize = 33;
/// A term with several `IN` lists stands for their product.
const MAX_ROW_COUNT: usize = 1 << 20;

/// `operand operator value`, for any of `values`.
struct Comparison<'a> {
    operand: &'a Expr,
    operator: Operator,
    values: Vec<ScalarValue>,
}

/// A row of the input passes if each comparison holds for its constant in one of `rows`.
struct ConstantList {
    comparisons: Vec<(Expr, Operator)>,
    rows: Vec<Vec<ScalarValue>>,
}

fn parse_comparison(condition: &Expr) -> Option<Comparison<'_>> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq};
    let (operand, operator, values) = match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Eq | Lt | LtEq | Gt | GtEq), right }) => {
            match left.as_literal() {
                Some(_) => (&**right, op.swap()?, std::slice::from_ref(&**left)),
                None => (&**left, *op, std::slice::from_ref(&**right)),
            }
        }
        Expr::InList(list) if !list.negated => (&*list.expr, Eq, &list.list[..]),
        _ => return None,
    };
    let values = values.iter().map(|value| value.as_literal().cloned()).collect::<Option<_>>()?;
    Some(Comparison { operand, operator, values })
}

/// Returns the comparisons of which `term` is the conjunction.
fn parse_term(term: &Expr) -> Option<Vec<Comparison<'_>>> {
    let conjuncts = split_conjunction(term);
    let comparisons = conjuncts.iter().copied().filter_map(parse_comparison).collect_vec();
    // The binder adds this test to the comparison of a tuple's field.
    let is_implied = |conjunct: &&&Expr| match conjunct {
        Expr::Not(test) => comparisons.iter().any(|comparison| **test == comparison.operand.clone().is_null()),
        _ => false,
    };
    (comparisons.len() + conjuncts.iter().filter(is_implied).count() == conjuncts.len()).then_some(comparisons)
}

/// Requires that all terms make the same comparisons, in any order.
fn parse_disjunction(condition: &Expr) -> Option<ConstantList> {
    let terms = Some(split_binary(condition, Operator::Or)).filter(|terms| terms.len() >= MIN_TERM_COUNT)?;
    let describe_comparison = |comparison: Comparison<'_>| (comparison.operand.clone(), comparison.operator);
    let comparisons = parse_term(terms[0])?.into_iter().map(describe_comparison).collect_vec();
    let mut rows = Vec::new();
    for term in terms {
        let mut term = parse_term(term).filter(|term| term.len() == comparisons.len())?;
        let take_values = |(operand, operator): &(Expr, Operator)| {
            let index = term.iter().position(|other| other.operand == operand && other.operator == *operator)?;
            Some(term.swap_remove(index).values)
        };
        let lists = comparisons.iter().map(take_values).collect::<Option<Vec<_>>>()?;
        let row_count = lists.iter().map(Vec::len).fold(1, usize::saturating_mul);
        if rows.len().saturating_add(row_count) > MAX_ROW_COUNT {
            return None;
        }
        rows.extend(lists.into_iter().multi_cartesian_product());
    }
    Some(ConstantList { comparisons, rows })
}

/// Returns the arguments of a call of the kernel `name`, without the marker of its result type.
fn get_arguments<'a>(expr: &'a Expr, name: &str) -> Option<&'a [Expr]> {
    let Expr::ScalarFunction(call) = expr else { return None };
    call.args.split_last().filter(|_| call.name() == name).map(|(_, arguments)| arguments)
}

/// Recognizes the binder's form of `(a, b) IN (..)` for many tuples.
fn parse_tuples(condition: &Expr) -> Option<ConstantList> {
    let Expr::InList(list) = condition else { return None };
    if list.negated || list.list.len() < MIN_TERM_COUNT {
        return None;
    }
    let fields = get_arguments(get_arguments(&list.expr, "nested_key")?.first()?, "struct_pack")?;
    let parse_tuple = |tuple: &Expr| {
        let ScalarValue::Struct(tuple) = get_arguments(tuple, "nested_key")?.first()?.as_literal()? else {
            return None;
        };
        let values = tuple.columns().iter().map(|column| ScalarValue::try_from_array(column, 0).ok());
        values.collect::<Option<Vec<_>>>().filter(|values| values.len() == fields.len() && tuple.is_valid(0))
    };
    let comparisons = fields.iter().map(|field| (field.clone(), Operator::Eq)).collect();
    Some(ConstantList { comparisons, rows: list.list.iter().map(parse_tuple).collect::<Option<_>>()? })
}

impl ConstantList {
    /// Returns the type of each comparison, if a hash join or a band join can make them all.
    fn list_types(&self, schema: &DFSchema) -> Option<Vec<DataType>> {
        let get_type = |(index, (operand, _)): (usize, &(Expr, Operator))| {
            let is_usable =
                operand.any_column_refs() && !operand.is_volatile() && !has_fallible_call(operand, schema).ok()?;
            let data_type =
                operand.get_type(schema).ok().filter(|data_type| is_usable && is_filter_key_type(data_type))?;
            self.rows
                .iter()
                .all(|row| !row[index].is_null() && row[index].data_type() == data_type)
                .then_some(data_type)
        };
        let is_lower_bound = |operator: &Operator| matches!(operator, Operator::Gt | Operator::GtEq);
        let is_joinable = match &self.comparisons[..] {
            // The optimizer makes a list of equalities with one operand.
            [] | [_] => false,
            all if all.iter().any(|(_, operator)| *operator == Operator::Eq) => true,
            [first, second] => first.0 == second.0 && is_lower_bound(&first.1) != is_lower_bound(&second.1),
            _ => false,
        };
        is_joinable.then(|| self.comparisons.iter().enumerate().map(get_type).collect())?
    }

    /// Returns a list of each key's values. Unlike the join, those move below other operators and to their other inputs.
    fn list_key_filters(&self) -> Vec<Expr> {
        let keys = self.comparisons.iter().enumerate().filter(|(_, (_, operator))| *operator == Operator::Eq);
        let list_values = |index: usize| self.rows.iter().map(|row| &row[index]).unique().cloned().map(lit).collect();
        keys.map(|(index, (key, _))| key.clone().in_list(list_values(index), false)).collect()
    }

    fn create_join(self, input: LogicalPlan, types: Vec<DataType>) -> Result<LogicalPlan> {
        let get_name = |index: usize| format!("__coldq_constant_{index}");
        let fields =
            types.into_iter().enumerate().map(|(index, data_type)| Field::new(get_name(index), data_type, true));
        let schema = Arc::new(DFSchema::try_from(Schema::new(fields.collect_vec()))?);
        let values = self.rows.into_iter().map(|row| row.into_iter().map(lit).collect()).collect();
        let constants = Arc::new(LogicalPlan::Values(Values { schema, values }));
        let compare_column = |(index, (operand, operator))| binary_expr(operand, operator, ident(get_name(index)));
        let condition = conjunction(self.comparisons.into_iter().enumerate().map(compare_column));
        let (join_type, null_equality) = (JoinType::LeftSemi, NullEquality::NullEqualsNothing);
        Join::try_new(
            Arc::new(input),
            constants,
            Vec::new(),
            condition,
            join_type,
            JoinConstraint::On,
            null_equality,
            false,
        )
        .map(LogicalPlan::Join)
    }
}

fn rewrite_filter(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Filter(filter) = &plan else { return Ok(Transformed::no(plan)) };
    let (mut conditions, mut lists) = (Vec::new(), Vec::new());
    for conjunct in split_conjunction(&filter.predicate) {
        let (disjunction, tuples) = (parse_disjunction(conjunct), parse_tuples(conjunct));
        // The binder has already added those of tuples.
        let key_filters = disjunction.as_ref().map(ConstantList::list_key_filters).unwrap_or_default();
        match disjunction.or(tuples).and_then(|list| Some((list.list_types(filter.input.schema())?, list))) {
            Some(list) => {
                lists.push(list);
                conditions.extend(key_filters);
            }
            None => conditions.push(conjunct.clone()),
        }
    }
    if lists.is_empty() {
        return Ok(Transformed::no(plan));
    }
    let input = match conjunction(conditions) {
        Some(condition) => LogicalPlan::Filter(Filter::try_new(condition, Arc::clone(&filter.input))?),
        None => LogicalPlan::clone(&filter.input),
    };
    lists.into_iter().try_fold(input, |input, (types, list)| list.create_join(input, types)).map(Transformed::yes)
}

pub(super) fn join_constant_lists(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up(rewrite_filter).data()
}
