//! Comparisons and conditionals. They use DataFusion's own expressions, which its optimizer and the scans understand.

use coldq_functions::types::{
    BOOLEAN, HUGEINT, TIMESTAMP, TIMESTAMP_NS, VARCHAR, format_type, get_decimal_shape, is_zoned,
};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::Case;
use datafusion::logical_expr::{Expr, Operator, SortExpr, binary_expr, lit};

use super::aggregate::SortKey;
use super::markers::keep_added_times;
use super::{Arithmetic, Resolver, Typed};

/// An operand appears twice in the result of `coalesce`, so each level of nested calls doubles its size.
const MAX_COALESCE_DEPTH: usize = 6;

/// Returns the operands of `expr` if it is the result of `coalesce`.
fn list_coalesced_operands(expr: &Expr) -> Option<Vec<&Expr>> {
    let Expr::Case(Case { expr: None, when_then_expr: branches, else_expr: Some(last) }) = expr else {
        return None;
    };
    let is_coalesce =
        branches.iter().all(|(condition, result)| matches!(&**condition, Expr::IsNotNull(tested) if tested == result));
    is_coalesce.then(|| branches.iter().map(|(_, result)| &**result).chain([&**last]).collect())
}

/// Returns the number of levels of directly nested `coalesce` calls in `expr`.
fn measure_coalesce_depth(expr: &Expr) -> usize {
    list_coalesced_operands(expr)
        .into_iter()
        .flatten()
        .map(|operand| 1 + measure_coalesce_depth(operand))
        .max()
        .unwrap_or(0)
}

/// Replaces a `coalesce` call by its operands, recursively.
pub(crate) fn flatten_coalesce(expr: &Expr) -> Vec<&Expr> {
    list_coalesced_operands(expr)
        .map_or_else(|| vec![expr], |operands| operands.into_iter().flat_map(flatten_coalesce).collect())
}

impl Resolver {
    pub fn compare(&self, left: &Typed, operator: Operator, right: &Typed) -> Result<Typed> {
        let [left, right] = <[Expr; 2]>::try_from(self.align_operands(&[left.clone(), right.clone()])?)
            .expect("aligning keeps the number of operands");
        Ok(Typed::from_predicate(binary_expr(left, operator, right)))
    }

    pub fn test_membership(&self, value: &Typed, candidates: &[Typed], is_negated: bool) -> Result<Typed> {
        let mut operands = self.align_operands(&[std::slice::from_ref(value), candidates].concat())?;
        Ok(Typed::from_predicate(operands.remove(0).in_list(operands, is_negated)))
    }

    /// Casts `bounds`, as those of `BETWEEN`, so that each is compared with `value` in the common type of all.
    pub fn unify_bounds(&self, value: &Typed, bounds: Vec<&mut Typed>) -> Result<()> {
        let Ok(common) = self.find_comparison_type(bounds.iter().map(|bound| &**bound).chain([value])) else {
            return Ok(());
        };
        for bound in bounds {
            if self.find_comparison_type([value, bound])? != common {
                *bound = self.cast(bound, &common)?;
            }
        }
        Ok(())
    }

    /// Gives the operands of a comparison one type. Where that changes no result, constants take the type of the one
    /// other operand, so that a column is compared without a cast.
    fn align_operands(&self, operands: &[Typed]) -> Result<Vec<Expr>> {
        let common = self.find_comparison_type(operands).or_else(|error| {
            self.find_comparison_type(operands.iter().filter(|operand| operand.data_type != VARCHAR)).map_err(|_| error)
        })?;
        let mut common = if common == DataType::Null { BOOLEAN } else { common };
        let mut variables = operands.iter().filter(|operand| operand.expr.as_literal().is_none());
        if let (Some(variable), None) = (variables.next(), variables.next())
            && self.is_lossless_cast(&variable.data_type, &common)
        {
            let narrow_constant = |operand: &Typed, target: &DataType| {
                if operand.expr.as_literal().is_none() {
                    return Some(operand.expr.clone());
                }
                let widened = self.cast(operand, &common).ok()?;
                let narrowed = self.cast(&widened, target).ok()?;
                (self.cast(&narrowed, &common).ok()? == widened).then_some(narrowed.expr)
            };
            if let Some(narrowed) =
                operands.iter().map(|operand| narrow_constant(operand, &variable.data_type)).collect()
            {
                return Ok(narrowed);
            }
            // A date such as 9999-12-31 is no `TIMESTAMP_NS`.
            if (&variable.data_type, &common) == (&DataType::Date32, &TIMESTAMP_NS)
                && operands.iter().all(|operand| narrow_constant(operand, &TIMESTAMP).is_some())
            {
                common = TIMESTAMP;
            }
        }
        operands.iter().map(|operand| Ok(self.get_comparison_key(&self.cast(operand, &common)?)?.expr)).collect()
    }

    /// Whether the cast maps different values to different values, in the same order.
    fn is_lossless_cast(&self, source: &DataType, target: &DataType) -> bool {
        match (source, target) {
            _ if source == target => false,
            (DataType::Float32, DataType::Float64) | (DataType::Date32, DataType::Timestamp(..)) => true,
            (DataType::Timestamp(..), DataType::Timestamp(..)) => {
                is_zoned(source) == is_zoned(target) || self.time_zone == coldq_functions::types::UTC
            }
            _ => get_decimal_shape(source).is_some() && get_decimal_shape(target).is_some(),
        }
    }

    /// Returns a value that Arrow compares as DuckDB compares `value`: 24 hours equal one day, and `[1, NULL]` is above
    /// `[1, 2]`.
    pub fn get_comparison_key(&self, value: &Typed) -> Result<Typed> {
        match &value.data_type {
            DataType::Interval(_) => value.apply("interval_nanoseconds", [], HUGEINT),
            // The planner may have to normalize the UUIDs in a literal.
            nested if nested.is_nested() => Typed::call_unevaluated("nested_key", [value.clone()], DataType::Binary),
            _ => Ok(value.clone()),
        }
    }

    /// Like [`Self::get_comparison_key`], for sorts, in which Arrow also tells -0.0 from 0.0.
    pub fn get_sort_key(&self, value: &Typed) -> Result<Typed> {
        if value.data_type.is_floating() {
            return self.calculate(
                value,
                Arithmetic::Add,
                &Typed::from_value(ScalarValue::new_zero(&value.data_type)?),
            );
        }
        self.get_comparison_key(value)
    }

    pub fn create_sort_expr(&self, key: &SortKey) -> Result<SortExpr> {
        Ok(SortExpr::new(self.get_sort_key(&key.value)?.expr, !key.options.descending, key.options.nulls_first))
    }

    /// `value = ANY (list)`, which is NULL where only a NULL element could match.
    pub fn test_list_membership(&self, value: &Typed, list: &Typed) -> Result<Typed> {
        if list.data_type == DataType::Null {
            return Ok(Typed::from_value(false));
        }
        let call_on_list = |name| self.call_function(name, std::slice::from_ref(list)).map(|result| result.expr);
        let (length, count) = (call_on_list("list_length")?, call_on_list("list_count")?);
        let is_found = self.call_function("list_contains", &[list.clone(), value.clone()])?.expr;
        if length == count && list.list_constant_elements().is_some_and(|elements| !elements.is_empty()) {
            return Ok(Typed::from_predicate(is_found));
        }
        let is_absent =
            length.clone().gt(lit(0_i64)).is_not_true().or(length.eq(count).and(value.expr.clone().is_not_null()));
        self.create_case(vec![(is_found, Typed::from_value(true)), (is_absent, Typed::from_value(false))], None)
    }

    pub fn create_case(&self, branches: Vec<(Expr, Typed)>, otherwise: Option<Typed>) -> Result<Typed> {
        let data_type = self.find_common_type(branches.iter().map(|(_, result)| result).chain(&otherwise))?;
        let cast_result = |result: &Typed| self.cast(result, &data_type).map(|result| Box::new(result.expr));
        let branches = branches.into_iter().map(|(condition, result)| Ok((Box::new(condition), cast_result(&result)?)));
        let branches = branches.collect::<Result<Vec<_>>>()?;
        // Without an ELSE, DataFusion simplifies an unreachable result to a NULL that has no type.
        let otherwise = cast_result(&otherwise.map_or_else(|| Typed::create_null(&data_type), Ok)?)?;
        let may_fail =
            || branches.iter().map(|(_, result)| result).chain([&otherwise]).any(|result| result.is_volatile());
        if branches.is_empty() || (data_type == DataType::Null && !may_fail()) {
            return Ok(Typed::new(*otherwise, data_type));
        }
        Ok(Typed::new(Expr::Case(Case::new(None, branches, Some(otherwise))), data_type))
    }

    /// `CASE` or `if` of the SQL text. As in DuckDB, the fields of a struct have the order of `otherwise`.
    pub fn create_written_case(&self, mut branches: Vec<(Expr, Typed)>, otherwise: Option<Typed>) -> Result<Typed> {
        if let Some(otherwise) = otherwise.as_ref().filter(|otherwise| otherwise.data_type.is_nested()) {
            let data_type =
                self.find_common_type([otherwise].into_iter().chain(branches.iter().map(|(_, result)| result)))?;
            for (_, result) in &mut branches {
                *result = self.cast(result, &data_type)?;
            }
        }
        self.create_case(branches, otherwise)
    }

    /// Returns `value` where `condition` holds, and NULL elsewhere.
    pub fn keep_if(&self, condition: Expr, value: Typed) -> Result<Typed> {
        self.create_case(vec![(condition, value)], None)
    }

    /// Up to `MAX_COALESCE_DEPTH`, each of `values` remains a subexpression, so that it can match a grouping key.
    pub fn coalesce(&self, values: &[Typed]) -> Result<Typed> {
        match values.iter().any(|value| measure_coalesce_depth(&value.expr) >= MAX_COALESCE_DEPTH) {
            true => self.create_flat_coalesce(values),
            false => self.create_coalesce(values),
        }
    }

    /// `coalesce`, in which a nested call of the same type contributes its operands.
    pub fn create_flat_coalesce(&self, values: &[Typed]) -> Result<Typed> {
        match values.iter().all(|value| value.data_type == values[0].data_type) {
            true => {
                let operands = values.iter().flat_map(|value| flatten_coalesce(&value.expr));
                let operands = operands.map(|operand| Typed::new(operand.clone(), values[0].data_type.clone()));
                self.create_coalesce(&operands.collect::<Vec<_>>())
            }
            false => self.create_coalesce(values),
        }
    }

    fn create_coalesce(&self, values: &[Typed]) -> Result<Typed> {
        let branches = values[..values.len() - 1].iter().map(|value| (value.expr.clone().is_not_null(), value.clone()));
        self.create_case(branches.collect(), values.last().cloned())
    }

    pub(super) fn call_conditional_function(&self, name: &str, arguments: &[Typed]) -> Result<Option<Typed>> {
        Ok(Some(match (name, arguments) {
            ("coalesce", [_, ..]) | ("ifnull", [_, _]) => self.coalesce(arguments)?,
            ("nullif", [value, other]) => {
                let is_equal = self.compare(value, Operator::Eq, other)?.expr;
                self.create_case(vec![(is_equal, Typed::create_null(&DataType::Null)?)], Some(value.clone()))?
            }
            ("if", [condition, value, otherwise]) => self.create_written_case(
                vec![(self.cast(condition, &BOOLEAN)?.expr, value.clone())],
                Some(otherwise.clone()),
            )?,
            ("greatest" | "least", [_, ..]) => {
                let values = self.unify(arguments)?;
                let data_type = values[0].data_type.clone();
                if data_type == DataType::Null {
                    return Typed::create_null_result(&values, &data_type).map(Some);
                }
                Typed::call_kernel(name, values, data_type)?
            }
            ("typeof", [value]) => keep_added_times(Typed::from_text(format_type(&value.data_type)), value)?,
            ("error", [message]) => self.coerce_to_text(message)?.apply("error", [], DataType::Null)?,
            _ => return Ok(None),
        }))
    }
}
