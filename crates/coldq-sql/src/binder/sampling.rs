//! `USING SAMPLE`, and limits whose row count depends on the data.

use coldq_functions::types::{DOUBLE, VARCHAR};
use datafusion::common::{Result, not_impl_err, plan_err};
use datafusion::logical_expr::{LogicalPlan, Operator};
use datafusion::sql::sqlparser::ast;

use super::function_call::find_marked_arguments;
use super::row_order::RowOrder;
use super::scope::Scope;
use super::{Binder, Relation, plan};
use crate::overloads::Typed;

use crate::parser::{PERCENT_MARKER, SAMPLE_MARKER};

impl Binder<'_> {
    /// Applies the call that the parser has made from `USING SAMPLE`.
    pub(super) fn sample_relation(&mut self, mut relation: Relation, call: &ast::Expr) -> Result<Relation> {
        let Some(&[size, method, seed]) = find_marked_arguments(call, SAMPLE_MARKER).as_deref() else {
            return not_impl_err!("SORT BY");
        };
        let mut scope = Scope::new(self, Vec::new());
        let method = scope.bind_expr(method)?.require_text("the sampling method")?.to_lowercase();
        let random = match scope.bind_expr(seed)? {
            seed if seed.is_null_literal() => scope.resolver.call_function("random", &[])?,
            seed => scope.draw_from_row(&relation, seed)?,
        };
        let fraction = scope.bind_fraction(size)?;
        let mut definitions = Vec::new();
        let random = self.define_column(&random, "random", &mut definitions);
        relation.plan = plan::extend(relation.plan, definitions)?;
        let order = RowOrder::from_values([random.clone()]);
        relation.plan = match (method.as_str(), fraction) {
            ("" | "system" | "bernoulli", Some(fraction)) => {
                plan::filter(relation.plan, [random.compare_with(Operator::Lt, fraction)])?
            }
            ("reservoir", Some(fraction)) => {
                let (scope, shuffled) = (Scope::new(self, Vec::new()), Relation { order, ..relation.clone() });
                scope.limit_by_position(shuffled, "round(size * count(*) OVER ())", fraction, 0)?.plan
            }
            ("" | "reservoir", None) => {
                plan::limit(self.sort_plan(relation.plan, &order)?, None, self.bind_row_count(Some(size))?)
            }
            _ => return plan_err!("sampling method `{method}` does not exist or needs a percentage"),
        };
        Ok(relation)
    }

    /// Keeps `fraction` of the rows, rounded down, after the first `skipped_count`.
    pub(super) fn limit_to_fraction(
        &mut self,
        relation: Relation,
        fraction: Typed,
        skipped_count: i64,
    ) -> Result<Relation> {
        let scope = Scope::new(self, Vec::new());
        scope.limit_by_position(relation, "floor(size * count(*) OVER ())", fraction, skipped_count)
    }

    /// Keeps as many rows as `subquery` gives, or all if it gives NULL, after the first `skipped_count`.
    pub(super) fn limit_to_subquery(
        &mut self,
        relation: Relation,
        subquery: &ast::Expr,
        skipped_count: i64,
    ) -> Result<Relation> {
        let mut scope = Scope::new(self, Vec::new());
        let row_count = scope.bind_expr(subquery)?;
        scope.limit_by_position(relation, "coalesce(size::BIGINT, row_number() OVER ())", row_count, skipped_count)
    }
}

impl Scope<'_, '_> {
    /// Returns a fraction that depends only on `seed` and the row's position in its table, and so is the same in every run.
    fn draw_from_row(&mut self, relation: &Relation, seed: Typed) -> Result<Typed> {
        let is_table = match &relation.plan {
            LogicalPlan::Projection(projection) => {
                matches!(*projection.input, LogicalPlan::TableScan(_))
                    && projection.expr.starts_with(&plan::list_columns(&projection.input))
            }
            other => matches!(other, LogicalPlan::TableScan(_)),
        };
        if !is_table {
            return not_impl_err!("a sample with a seed of a join or subquery; sample one table with TABLESAMPLE");
        }
        let hash_value = |value: &Typed| {
            self.resolver
                .call_function("hash", std::slice::from_ref(value))
                .or_else(|_| self.resolver.cast(value, &VARCHAR))
        };
        // Only a table in memory has no order. Its rows are identified by their values.
        let positions = relation.order.keys.iter().map(|key| &key.value);
        let values = relation.columns.iter().map(|column| &column.value).filter(|_| relation.order.keys.is_empty());
        let values = positions.chain(values).map(hash_value);
        let row_hash =
            self.resolver.call_function("hash", &[Ok(seed)].into_iter().chain(values).collect::<Result<Vec<_>>>()?)?;
        self.bind_built_in("(hash(h) >> 11) / 2 ^ 53", &["h"], &[row_hash])
    }

    /// `row_count` is an SQL expression that reads `size`.
    fn limit_by_position(
        mut self,
        relation: Relation,
        row_count: &str,
        size: Typed,
        skipped_count: i64,
    ) -> Result<Relation> {
        let condition = format!("row_number() OVER () - {skipped_count} BETWEEN 1 AND {row_count}");
        self.input_order.clone_from(&relation.order);
        let condition = self.bind_built_in(&condition, &["size"], &[size])?;
        let numbered_rows = self.plan_windows(relation.plan)?;
        Ok(Relation { plan: self.plan_filter(numbered_rows, condition.expr, "LIMIT")?, ..relation })
    }

    /// Returns `size` as a fraction if it is a percentage.
    pub fn bind_fraction(&mut self, size: &ast::Expr) -> Result<Option<Typed>> {
        let Some(&[percentage]) = find_marked_arguments(size, PERCENT_MARKER).as_deref() else { return Ok(None) };
        let value = self.resolver.cast(&self.bind_expr(percentage)?, &DOUBLE)?.require_constant("a percentage")?;
        match f64::try_from(value) {
            Ok(value @ 0.0..=100.0) => Ok(Some(Typed::from_value(value / 100.0))),
            _ => plan_err!("a percentage must be between 0 and 100, but is {percentage}"),
        }
    }
}
