//! An expression together with its type.

use coldq_functions::kernels::{evaluate_kernel, get_kernel, is_foldable};
use coldq_functions::types::{BOOLEAN, is_zoned};
use datafusion::arrow::array::AsArray;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, Result, ScalarValue, plan_err};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{ColumnarValue, Expr, Operator, binary_expr, lit, when};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use itertools::Itertools;

#[derive(Debug, Clone, PartialEq)]
pub(crate) struct Typed {
    pub expr: Expr,
    pub data_type: DataType,
    /// A string or integer literal, which takes the type of what it is combined with where it can.
    pub is_adaptable: bool,
}

/// Returns the literal that `expr` equals, if [`Typed::create_null_result`] has made it read columns.
pub(super) fn find_null_result(expr: &Expr) -> Option<&Expr> {
    let Expr::Case(case) = expr else { return None };
    let null = case.else_expr.as_deref().filter(|result| result.as_literal().is_some_and(ScalarValue::is_null))?;
    matches!(&case.when_then_expr[..], [(_, result)] if **result == *null).then_some(null)
}

impl Typed {
    pub fn new(expr: Expr, data_type: DataType) -> Self {
        Self { expr, data_type, is_adaptable: false }
    }

    pub fn from_column(column: Column, data_type: DataType) -> Self {
        Self::new(Expr::Column(column), data_type)
    }

    pub fn from_predicate(expr: Expr) -> Self {
        Self::new(expr, BOOLEAN)
    }

    pub fn from_value(value: impl Into<ScalarValue>) -> Self {
        let value = value.into();
        let data_type = value.data_type();
        Self::new(lit(value), data_type)
    }

    pub fn from_text(text: impl Into<String>) -> Self {
        Self::from_value(ScalarValue::Utf8View(Some(text.into())))
    }

    pub fn create_null(data_type: &DataType) -> Result<Self> {
        Ok(Self::from_value(ScalarValue::try_new_null(data_type)?))
    }

    /// Returns the result of an operation that is always NULL. It still reads the columns of `operands`, since the
    /// binder finds aggregates, grouping keys and the sides of a join condition by their columns.
    pub fn create_null_result(operands: &[Self], data_type: &DataType) -> Result<Self> {
        let null = Self::create_null(data_type)?;
        let variables = operands.iter().filter(|operand| !operand.is_constant());
        let Some(condition) = variables.map(|operand| operand.expr.clone().is_null()).reduce(Expr::and) else {
            return Ok(null);
        };
        Ok(Self::new(when(condition, null.expr.clone()).otherwise(null.expr)?, null.data_type))
    }

    pub fn into_adaptable(self) -> Self {
        Self { is_adaptable: true, ..self }
    }

    /// Calls a kernel, or evaluates it now if every argument is a literal.
    pub fn call_kernel(name: &str, arguments: impl IntoIterator<Item = Self>, return_type: DataType) -> Result<Self> {
        let arguments = arguments.into_iter().collect_vec();
        let literals: Option<Vec<_>> = arguments.iter().map(|argument| argument.expr.as_literal()).collect();
        if let Some(literals) = literals.filter(|literals| is_foldable(name, literals)) {
            let values = literals.into_iter().cloned().map(ColumnarValue::Scalar).collect_vec();
            if let ColumnarValue::Scalar(value) = evaluate_kernel(name, &values, &return_type)? {
                return Ok(Self::from_value(value));
            }
        }
        Self::call_unevaluated(name, arguments, return_type)
    }

    /// Calls a kernel, and leaves literal arguments to the planner.
    pub fn call_unevaluated(
        name: &str,
        arguments: impl IntoIterator<Item = Self>,
        return_type: DataType,
    ) -> Result<Self> {
        let mut arguments: Vec<Expr> = arguments.into_iter().map(|argument| argument.expr).collect();
        // DataFusion's literals are equal whatever their time zone, so a zoned type is marked by a value instead.
        let marker = if is_zoned(&return_type) {
            ScalarValue::new_zero(&return_type)?
        } else {
            ScalarValue::try_new_null(&return_type)?
        };
        arguments.push(lit(marker));
        Ok(Self::new(get_kernel(name)?.call(arguments), return_type))
    }

    /// Calls a kernel with `self` as its first argument.
    pub fn apply(&self, name: &str, rest: impl IntoIterator<Item = Self>, return_type: DataType) -> Result<Self> {
        Self::call_kernel(name, [self.clone()].into_iter().chain(rest), return_type)
    }

    /// Reads the bits of a 64-bit value as a `BIGINT`, which need not keep the order.
    pub fn read_bits(&self) -> Result<Self> {
        self.apply("identity", [], DataType::Int64)
    }

    /// Reads the same bits as another type, with the same order.
    pub fn relabel(&self, data_type: DataType) -> Result<Self> {
        if self.data_type == data_type { Ok(self.clone()) } else { self.apply("relabel", [], data_type) }
    }

    /// Returns the days of a date, or the ticks of a time or timestamp, for arithmetic. Fails for an infinite value.
    pub fn read_ticks(&self) -> Result<Self> {
        self.apply(
            "finite_ticks",
            [],
            if self.data_type == DataType::Date32 { DataType::Int32 } else { DataType::Int64 },
        )
    }

    /// Returns the elements of a literal list, apart from NULLs.
    pub fn list_constant_elements(&self) -> Option<Vec<Self>> {
        let ScalarValue::List(list) = self.expr.as_literal().filter(|list| !list.is_null())? else { return None };
        let elements = list.value(0);
        let elements = (0..elements.len()).map(|index| ScalarValue::try_from_array(&elements, index));
        elements.filter_ok(|element| !element.is_null()).map_ok(Self::from_value).try_collect().ok()
    }

    /// Compares with a value of the same type.
    pub fn compare_with(&self, operator: Operator, other: Self) -> Expr {
        binary_expr(self.expr.clone(), operator, other.expr)
    }

    pub fn is_null_literal(&self) -> bool {
        self.expr.as_literal().is_some_and(ScalarValue::is_null)
    }

    pub fn is_constant(&self) -> bool {
        !self.expr.any_column_refs() && !self.expr.contains_outer() && !self.expr.is_volatile()
    }

    pub fn is_constant_null(&self) -> bool {
        self.is_constant() && self.require_constant("an operand").is_ok_and(|value| value.is_null())
    }

    pub fn is_text_literal(&self) -> bool {
        self.is_adaptable && self.data_type.is_string()
    }

    /// Returns the value of a constant expression. `purpose` names it in the error.
    pub fn require_constant(&self, purpose: &str) -> Result<ScalarValue> {
        if let Some(value) = self.expr.as_literal() {
            return Ok(value.clone());
        }
        if self.expr.column_refs().is_empty()
            && let Expr::Literal(value, _) =
                ExprSimplifier::new(SimplifyContext::default()).simplify(self.expr.clone())?
        {
            return Ok(value);
        }
        plan_err!("{purpose} must be a constant")
    }

    /// Returns the strings of a constant list, which must not be empty.
    pub fn require_texts(&self, purpose: &str) -> Result<Vec<String>> {
        let texts = match self.require_constant(purpose)? {
            ScalarValue::List(list) => list
                .value(0)
                .as_string_view_opt()
                .and_then(|texts| texts.iter().map(|text| text.map(str::to_owned)).collect::<Option<Vec<_>>>()),
            _ => None,
        };
        texts.filter(|texts| !texts.is_empty()).map_or_else(|| plan_err!("{purpose} must be a list of strings"), Ok)
    }

    pub fn require_text(&self, purpose: &str) -> Result<String> {
        match self.require_constant(purpose)? {
            ScalarValue::Utf8View(Some(text)) => Ok(text),
            _ => plan_err!("{purpose} must be a string"),
        }
    }
}
