//! Evaluates some of DataFusion's expressions in a faster way.
//!
//! A worker wraps such an expression as it decodes it. If the faster way fails, the wrapped expression decides whether
//! that is an error, and evaluates all further batches.

mod case;

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use coldq_fragment::{Expression, evaluate_to_array};
use coldq_functions::DistinctRows;
use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::{DataType, FieldRef, Schema};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, LikeExpr, Literal};

use crate::key_table::is_constant;

type Evaluate = fn(&Expression, &RecordBatch) -> Result<ArrayRef>;

#[derive(Debug)]
struct SpecializedExpression {
    original: Expression,
    evaluate: Evaluate,
    has_failed: AtomicBool,
}

/// Returns an expression with the values of `expression`.
pub(crate) fn specialize_expression(expression: Expression, schema: &Schema) -> Result<Expression> {
    let specialize_node = |node: Expression| {
        let evaluate: Evaluate = if case::is_supported(&node, schema) {
            case::evaluate_case
        } else if node.downcast_ref::<LikeExpr>().is_some_and(|like| like.pattern().is::<Literal>()) {
            evaluate_like
        } else {
            return Ok(Transformed::no(node));
        };
        Ok(Transformed::yes(wrap_expression(node, evaluate)))
    };
    Ok(expression.transform_down(specialize_node)?.data)
}

/// Returns an expression with the values of `predicate`, in which a string comparison is evaluated once for a batch whose
/// strings are all equal. That hides the comparison from any operator that inspects it.
pub(crate) fn specialize_comparisons(predicate: Expression, schema: &Schema) -> Result<Expression> {
    let specialize_node = |node: Expression| {
        let is_string = |operand: &Expression| operand.data_type(schema).is_ok_and(|data_type| data_type.is_string());
        let is_supported = node.downcast_ref::<BinaryExpr>().is_some_and(|binary| {
            binary.left().is::<Column>() && binary.right().is::<Literal>() && is_string(binary.left())
        });
        Ok(if is_supported { Transformed::yes(wrap_expression(node, compare_strings)) } else { Transformed::no(node) })
    };
    Ok(predicate.transform_up(specialize_node)?.data)
}

fn compare_strings(comparison: &Expression, batch: &RecordBatch) -> Result<ArrayRef> {
    if is_constant(&evaluate_to_array(comparison.children()[0], batch)?) {
        let result = ScalarValue::try_from_array(&evaluate_to_array(comparison, &batch.slice(0, 1))?, 0)?;
        return result.to_array_of_size(batch.num_rows());
    }
    evaluate_to_array(comparison, batch)
}

/// Undoes [`specialize_expression`] for the root of `expression`.
pub(crate) fn get_original_expression(expression: &Expression) -> &Expression {
    expression.downcast_ref::<SpecializedExpression>().map_or(expression, |specialized| &specialized.original)
}

fn wrap_expression(original: Expression, evaluate: Evaluate) -> Expression {
    Arc::new(SpecializedExpression { original, evaluate, has_failed: AtomicBool::new(false) })
}

fn evaluate_like(expression: &Expression, batch: &RecordBatch) -> Result<ArrayRef> {
    let like = expression.downcast_ref::<LikeExpr>().expect("specialize_expression checked the type");
    let children = vec![Arc::new(Column::new("text", 0)) as Expression, Arc::clone(like.pattern())];
    let like_on_texts = Arc::clone(expression).with_new_children(children)?;
    let match_texts = |texts| evaluate_to_array(&like_on_texts, &RecordBatch::try_from_iter([("text", texts)])?);
    let texts = evaluate_to_array(like.expr(), batch)?;
    match DistinctRows::find_in_columns([&texts]) {
        Some(rows) => rows.expand_results(&match_texts(rows.select_groups(&texts)?)?),
        None => match_texts(texts),
    }
}

impl PhysicalExpr for SpecializedExpression {
    fn data_type(&self, schema: &Schema) -> Result<DataType> {
        self.original.data_type(schema)
    }

    fn nullable(&self, schema: &Schema) -> Result<bool> {
        self.original.nullable(schema)
    }

    fn return_field(&self, schema: &Schema) -> Result<FieldRef> {
        self.original.return_field(schema)
    }

    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        if !self.has_failed.load(Ordering::Relaxed) {
            match (self.evaluate)(&self.original, batch) {
                Ok(values) => return Ok(ColumnarValue::Array(values)),
                Err(_) => self.has_failed.store(true, Ordering::Relaxed),
            }
        }
        self.original.evaluate(batch)
    }

    fn children(&self) -> Vec<&Expression> {
        self.original.children()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Expression>) -> Result<Expression> {
        Ok(wrap_expression(Arc::clone(&self.original).with_new_children(children)?, self.evaluate))
    }

    fn fmt_sql(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.original.fmt_sql(formatter)
    }
}

impl fmt::Display for SpecializedExpression {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.original, formatter)
    }
}

impl PartialEq for SpecializedExpression {
    fn eq(&self, other: &Self) -> bool {
        *self.original == *other.original
    }
}

impl Eq for SpecializedExpression {}

impl Hash for SpecializedExpression {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.original.hash(hasher);
    }
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::{Int64Array, StringViewArray};
    use datafusion::common::DFSchema;
    use datafusion::prelude::{SessionContext, cast, col, lit, when};

    use super::*;

    #[test]
    fn specialized_expressions_give_the_original_values() -> Result<()> {
        let numbers: Int64Array = (0..1000).map(|index| (index % 11 != 0).then_some(index * 7 % 13 - 3)).collect();
        let texts: StringViewArray =
            numbers.iter().map(|number| Some("ab".repeat(number?.unsigned_abs() as usize))).collect();
        let batch = RecordBatch::try_from_iter([("x", Arc::new(numbers) as ArrayRef), ("s", Arc::new(texts))])?;
        let schema = DFSchema::try_from(batch.schema())?;
        let (x, zero, null) = (|| col("x"), || lit(0_i64), || lit(ScalarValue::Int64(None)));
        let text = |text: &str| lit(ScalarValue::Utf8View(Some(text.to_owned())));
        let decimal = |value| cast(value, DataType::Decimal128(12, 4));
        for expression in [
            when(x().gt(lit(5_i64)), x() * x()).when(x().lt(zero()), null()).otherwise(x())?,
            when(x().is_not_null(), x()).otherwise(zero())?,
            when(x().gt(lit(99_i64)), x()).otherwise(lit(7_i64))?,
            when(x().gt(zero()), decimal(x())).otherwise(decimal(zero() - x()))?,
            when(x().not_eq(zero()), lit(100_i64) / x()).otherwise(null())?,
            when(x().lt(zero()), text("a string that is not inline"))
                .when(x().eq(zero()), text(""))
                .otherwise(text("b"))?,
            col("s").like(text("%bab_")),
            col("s").not_ilike(text("ABAB%")),
        ] {
            let original = SessionContext::new().create_physical_expr(expression, &schema)?;
            let specialized = specialize_expression(Arc::clone(&original), &batch.schema())?;
            assert!(specialized.is::<SpecializedExpression>(), "{original}");
            for rows in [batch.slice(0, 0), batch.slice(1, 1), batch.slice(3, 990), batch.clone()] {
                assert_eq!(
                    &evaluate_to_array(&specialized, &rows)?,
                    &evaluate_to_array(&original, &rows)?,
                    "{original}"
                );
            }
        }
        Ok(())
    }
}
