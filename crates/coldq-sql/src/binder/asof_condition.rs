//! Divides the `ON` condition of an ASOF join into keys, the inequality and filters.

use std::cmp::Ordering;

use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{AsOfMatch, BinaryExpr, Expr, ExprSchemable, Operator, binary_expr, lit, when};
use itertools::Itertools;

use super::plan::replace_subexpressions;

/// Which inputs an expression reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Side {
    Neither,
    Left,
    Right,
    Both,
}

fn find_side(expression: &Expr, left_schema: &DFSchema) -> Side {
    let columns = expression.column_refs();
    match columns.iter().filter(|column| left_schema.is_column_from_schema(column)).count() {
        _ if columns.is_empty() => Side::Neither,
        0 => Side::Right,
        left_count if left_count == columns.len() => Side::Left,
        _ => Side::Both,
    }
}

#[derive(Default)]
struct Conditions {
    keys: Vec<(Expr, Expr)>,
    inequalities: Vec<AsOfMatch>,
    left_filters: Vec<Expr>,
    right_filters: Vec<Expr>,
    two_sided_filters: Vec<Expr>,
}

impl Conditions {
    fn add_conjunct(&mut self, conjunct: Expr, left_schema: &DFSchema) -> Result<()> {
        match find_side(&conjunct, left_schema) {
            Side::Neither | Side::Left => self.left_filters.push(conjunct),
            Side::Right => self.right_filters.push(conjunct),
            Side::Both => match orient_comparison(&conjunct, left_schema) {
                Some((left, Operator::Eq, right)) => self.keys.push((left, right)),
                Some((left, Operator::IsNotDistinctFrom, right)) => {
                    self.keys.extend(create_null_safe_keys(left, right, left_schema)?);
                }
                Some((left, operator @ (Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq), right)) => {
                    self.inequalities.push(AsOfMatch::new(left, operator, right));
                }
                _ => self.two_sided_filters.push(conjunct),
            },
        }
        Ok(())
    }
}

/// Returns `conjunct` as `left operator right`, if each operand reads one input.
fn orient_comparison(conjunct: &Expr, left_schema: &DFSchema) -> Option<(Expr, Operator, Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = conjunct else { return None };
    match (find_side(left, left_schema), find_side(right, left_schema)) {
        (Side::Left, Side::Right) => Some((*left.clone(), *op, *right.clone())),
        (Side::Right, Side::Left) => Some((*right.clone(), op.swap()?, *left.clone())),
        _ => None,
    }
}

/// If `filter` is `<>` between a left and a right column, apart from their casts to a common type, returns those columns.
pub(super) fn parse_unequal_columns(filter: &Expr, left_schema: &DFSchema) -> Option<[Expr; 2]> {
    fn find_column(operand: Expr) -> Option<Expr> {
        match operand {
            Expr::Column(_) => Some(operand),
            Expr::ScalarFunction(mut call) if call.name() == "monotonic_cast" => find_column(call.args.swap_remove(0)),
            _ => None,
        }
    }
    let (left, Operator::NotEq, right) = orient_comparison(filter, left_schema)? else { return None };
    Some([find_column(left)?, find_column(right)?])
}

/// True if the nearest right row satisfies `conjunct` whenever a farther one does, as with an upper bound on the distance
/// between the two times. Testing the match then gives the same result as testing before the match.
fn is_tolerance(conjunct: &Expr, inequality: &AsOfMatch, left_schema: &DFSchema) -> bool {
    let (lower, upper, is_strict) = match conjunct {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Lt | Operator::LtEq), right }) => {
            (left, right, *op == Operator::Lt)
        }
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Gt | Operator::GtEq), right }) => {
            (right, left, *op == Operator::Gt)
        }
        _ => return false,
    };
    match [lower, upper].map(|operand| find_trend(operand, inequality, left_schema)) {
        [Some(lower), Some(upper)] if lower.sign >= 0 && upper.sign <= 0 => true,
        // The lower bound of `BETWEEN 0 AND ..` holds for every row.
        [Some(lower), Some(upper)] => {
            !is_strict && lower.starts_at_zero && upper.starts_at_zero && lower.sign <= 0 && upper.sign >= 0
        }
        _ => false,
    }
}

/// How a value changes as the right time moves away from the left time.
#[derive(Clone, Copy)]
struct Trend {
    /// 1 if it never decreases, -1 if it never increases, and 0 if it is constant.
    sign: i8,
    /// True if it is zero for equal times.
    starts_at_zero: bool,
}

/// Returns `None` unless `expression` is known to be monotonic.
fn find_trend(expression: &Expr, inequality: &AsOfMatch, left_schema: &DFSchema) -> Option<Trend> {
    let compare_to_zero = |operand: &Expr| {
        let value = operand.as_literal()?;
        value.partial_cmp(&ScalarValue::new_zero(&value.data_type()).ok()?)
    };
    if *expression == inequality.right {
        let sign = if matches!(inequality.op, Operator::Gt | Operator::GtEq) { -1 } else { 1 };
        return Some(Trend { sign, starts_at_zero: false });
    }
    if matches!(find_side(expression, left_schema), Side::Neither | Side::Left) {
        let starts_at_zero = compare_to_zero(expression) == Some(Ordering::Equal);
        return (!expression.is_volatile()).then_some(Trend { sign: 0, starts_at_zero });
    }
    let Expr::ScalarFunction(call) = expression else { return None };
    let find_operand_trend = |operand| find_trend(operand, inequality, left_schema);
    match (call.name(), call.args.as_slice()) {
        (
            "monotonic_cast"
            | "relabel"
            | "finite_ticks"
            | "interval_nanoseconds"
            | "interval_seconds"
            | "instant_seconds"
            | "round",
            [operand, constants @ ..],
        ) if !constants.iter().any(Expr::any_column_refs) => find_operand_trend(operand),
        ("multiply" | "divide" | "floor_divide" | "monotonic_divide", [operand, factor, ..])
            if compare_to_zero(factor)?.is_gt() =>
        {
            find_operand_trend(operand)
        }
        ("add", [operand, shift, ..]) if find_operand_trend(shift)?.sign == 0 => {
            Some(Trend { starts_at_zero: false, ..find_operand_trend(operand)? })
        }
        ("subtract" | "subtract_dates" | "subtract_timestamps", [minuend, subtrahend, ..])
        | ("date_diff", [subtrahend, minuend, ..]) => {
            let signs = [find_operand_trend(minuend)?.sign, -find_operand_trend(subtrahend)?.sign];
            let equate_times = |operand: &Expr| {
                replace_subexpressions(operand.clone(), |node| {
                    (*node == inequality.right).then(|| inequality.left.clone())
                })
                .ok()
            };
            let starts_at_zero = equate_times(minuend)? == equate_times(subtrahend)?;
            (signs[0] * signs[1] >= 0).then_some(Trend { sign: (signs[0] + signs[1]).signum(), starts_at_zero })
        }
        ("abs", [operand, ..]) => {
            find_operand_trend(operand).filter(|trend| trend.starts_at_zero).map(|trend| Trend { sign: 1, ..trend })
        }
        _ => None,
    }
}

/// The `ON` condition of an ASOF join.
pub(super) struct AsofCondition {
    pub keys: Vec<(Expr, Expr)>,
    pub inequality: AsOfMatch,
    pub left_filters: Vec<Expr>,
    pub right_filters: Vec<Expr>,
    /// The conditions on both inputs that may be tested after the match.
    pub tolerances: Vec<Expr>,
    /// The other conditions on both inputs.
    pub residual_filters: Vec<Expr>,
}

impl AsofCondition {
    /// The operands of each comparison in `condition` must have equal types.
    pub fn parse(condition: Expr, left_schema: &DFSchema) -> Result<Self> {
        let mut conditions = Conditions::default();
        for conjunct in split_conjunction_owned(condition) {
            conditions.add_conjunct(conjunct, left_schema)?;
        }
        let Conditions { keys, mut inequalities, left_filters, right_filters, mut two_sided_filters } = conditions;
        // A tolerance such as `q.ts BETWEEN t.ts - x AND t.ts` repeats the inequality.
        if let Some(repeated) = inequalities.iter().duplicates().next().cloned() {
            let others = inequalities.into_iter().filter(|other| *other != repeated);
            two_sided_filters.extend(others.map(|other| binary_expr(other.left, other.op, other.right)));
            inequalities = vec![repeated];
        }
        let inequality = match <[AsOfMatch; 1]>::try_from(inequalities) {
            Ok([inequality]) => inequality,
            Err(inequalities) => {
                let count = inequalities.len();
                return plan_err!(
                    "an ASOF JOIN needs exactly one inequality between its inputs, but its condition has {count}"
                );
            }
        };

        let (tolerances, residual_filters) =
            two_sided_filters.into_iter().partition(|filter| is_tolerance(filter, &inequality, left_schema));
        Ok(Self { keys, inequality, left_filters, right_filters, tolerances, residual_filters })
    }
}

/// Returns keys that are never NULL, and are equal where `left IS NOT DISTINCT FROM right`.
pub(super) fn create_null_safe_keys(left: Expr, right: Expr, left_schema: &DFSchema) -> Result<[(Expr, Expr); 2]> {
    let key_type = left.get_type(left_schema)?;
    // `new_default` panics for a map.
    if coldq_functions::types::has_map_field(&key_type) {
        return plan_err!("a MAP cannot be a key of this ASOF JOIN");
    }
    let substitute = lit(ScalarValue::new_default(&key_type)?);
    let replace_null = |key: &Expr| when(key.clone().is_null(), substitute.clone()).otherwise(key.clone());
    Ok([(replace_null(&left)?, replace_null(&right)?), (left.is_null(), right.is_null())])
}
