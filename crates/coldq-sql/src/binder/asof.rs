//! Plans `left ASOF [LEFT] JOIN right`.

use std::sync::Arc;

use coldq_functions::row_order::attach_tie_breakers;
use coldq_functions::types::DOUBLE;
use datafusion::common::{JoinConstraint, JoinType, Result, not_impl_err};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{AsOfJoin, Expr, ExprSchemable, LogicalPlan, Operator, SortExpr, Window, lit, when};
use itertools::Itertools;

use super::asof_condition::{AsofCondition, create_null_safe_keys};
use super::row_order::RowOrder;
use super::window::create_ranking;
use super::{Binder, plan};
use crate::overloads::Typed;

impl Binder<'_> {
    /// The output has the columns of both inputs.
    pub(super) fn plan_asof_join(
        &mut self,
        (mut left, left_order): (LogicalPlan, &RowOrder),
        (right, right_order): (LogicalPlan, &RowOrder),
        condition: Expr,
        join_type: JoinType,
    ) -> Result<LogicalPlan> {
        if !matches!(join_type, JoinType::Inner | JoinType::Left) {
            return not_impl_err!("ASOF {join_type} JOIN; only ASOF JOIN and ASOF LEFT JOIN are supported");
        }
        let AsofCondition { mut keys, mut inequality, left_filters, right_filters, tolerances, residual_filters } =
            AsofCondition::parse(condition, left.schema())?;
        match conjunction(left_filters) {
            Some(filter) if join_type == JoinType::Inner => left = plan::filter(left, [filter])?,
            Some(filter) => inequality.left = when(filter, inequality.left).end()?,
            None => {}
        }
        let equal_keys = Vec::from_iter(keys.iter().map(|(_, key)| key).chain([&inequality.right]));
        let tie_breakers = right_order.list_tie_breakers(self.resolver, &equal_keys)?;
        // The right time is null in exactly the unmatched rows only if it is a column: `coalesce(ts, 0)` is not.
        let mut right = self.replace_by_columns(plan::filter(right, right_filters)?, [&mut inequality.right])?;
        let (right_time, is_forward) =
            (inequality.right.clone(), matches!(inequality.op, Operator::Lt | Operator::LtEq));
        inequality.right = attach_tie_breakers(right_time.clone(), tie_breakers.clone());

        let mut candidate_columns = None;
        if let Some(filter) = conjunction(residual_filters) {
            right = self.share_plan("asof", right)?;
            let (candidates, columns) = self.join_candidates(left, &right, &mut keys, filter, join_type)?;
            (left, candidate_columns) = (candidates, Some(columns));
        }
        let join = AsOfJoin::try_new(Arc::new(left), Arc::new(right), keys, inequality, JoinConstraint::On)?;
        let is_matched = tolerances.iter().cloned().fold(right_time.clone().is_not_null(), Expr::and);
        let matches = match join_type {
            JoinType::Inner => plan::filter(LogicalPlan::AsOfJoin(join), [is_matched])?,
            _ if tolerances.is_empty() => LogicalPlan::AsOfJoin(join),
            _ => clear_unmatched_rows(join, &is_matched)?,
        };
        let Some(candidate_columns) = candidate_columns else { return Ok(matches) };
        let nearest_first = [right_time.sort(is_forward, false)]
            .into_iter()
            .chain(tie_breakers.into_iter().map(|key| if is_forward { key } else { key.reverse() }))
            .chain(candidate_columns.into_iter().map(|column| column.sort(true, false)));
        self.keep_first_matches(matches, left_order, nearest_first.collect())
    }

    /// Replaces each of `expressions` by a column of the result, which extends `input`.
    fn replace_by_columns<'e>(
        &mut self,
        input: LogicalPlan,
        expressions: impl IntoIterator<Item = &'e mut Expr>,
    ) -> Result<LogicalPlan> {
        let mut definitions = Vec::new();
        for expression in expressions {
            let value = Typed::new(expression.clone(), expression.get_type(input.schema())?);
            *expression = self.define_column(&value, "key", &mut definitions).expr;
        }
        plan::extend(input, definitions)
    }

    /// Repeats each left row for each distinct combination of right values with which it passes `filter`, and adds those
    /// values to `keys`. Returns the rows and the columns of the values. The nearest of a row's matches is its result.
    fn join_candidates(
        &mut self,
        left: LogicalPlan,
        right: &LogicalPlan,
        keys: &mut Vec<(Expr, Expr)>,
        mut filter: Expr,
        join_type: JoinType,
    ) -> Result<(LogicalPlan, Vec<Expr>)> {
        if filter.is_volatile() {
            return not_impl_err!("random() in a part of an ASOF JOIN condition that reads both inputs");
        }
        let right_columns = filter.column_refs().into_iter().filter(|column| plan::has_column(right, column));
        let mut right_columns = right_columns.sorted().cloned().map(Expr::Column).collect_vec();
        // Floats are compared by their bits, because `filter` may tell -0.0 from 0.0.
        for column in &mut right_columns {
            let value = Typed::new(column.clone(), column.get_type(right.schema())?);
            if value.data_type.is_floating() {
                let bits = self.resolver.cast(&value, &DOUBLE)?.read_bits()?;
                let restored = self.resolver.cast(&bits.apply("identity", [], DOUBLE)?, &value.data_type)?.expr;
                filter = plan::replace_subexpressions(filter, |node| (node == column).then(|| restored.clone()))?;
                *column = bits.expr;
            }
        }
        let values = keys.iter().map(|(_, key)| key).chain(&right_columns).unique();
        let copies = values.map(|value| (value.clone(), self.create_column("candidate"))).collect_vec();
        let find_copy = |value: &Expr| {
            copies.iter().find(|(original, _)| original == value).map(|(_, copy)| Expr::Column(copy.clone()))
        };
        let rows = plan::project(right.clone(), copies.iter().map(|(value, copy)| value.clone().alias(&copy.name)))?;
        let columns = plan::list_columns(&rows);
        let conditions =
            keys.iter().map(|(left_key, right_key)| left_key.clone().eq(right_key.clone())).chain([filter]);
        let conditions: Vec<_> =
            conditions.map(|condition| plan::replace_subexpressions(condition, find_copy)).try_collect()?;
        let candidates = plan::join(left, plan::aggregate(rows, columns.clone(), Vec::new())?, join_type, conditions)?;
        for column in right_columns {
            let copy = find_copy(&column).expect("each right column has a copy");
            keys.extend(create_null_safe_keys(copy, column, candidates.schema())?);
        }
        Ok((candidates, columns))
    }

    /// Keeps the first of each left row's `matches` in `order`. Equal left rows tie, so each keeps its own.
    fn keep_first_matches(
        &mut self,
        matches: LogicalPlan,
        left_order: &RowOrder,
        mut order: Vec<SortExpr>,
    ) -> Result<LogicalPlan> {
        let mut left_keys = left_order.list_tie_breakers(self.resolver, &[])?;
        let input =
            self.replace_by_columns(matches, left_keys.iter_mut().chain(&mut order).map(|key| &mut key.expr))?;
        let (rank, partition_by) = (self.create_column("rank"), left_keys.into_iter().map(|key| key.expr).collect());
        let window =
            Window::try_new(vec![create_ranking("rank", partition_by, order).alias(&rank.name)], Arc::new(input))?;
        plan::filter(LogicalPlan::Window(window), [Expr::Column(rank).lt_eq(lit(1_u64))])
    }
}

/// Sets the right columns to NULL in the rows that fail `is_matched`.
fn clear_unmatched_rows(join: AsOfJoin, is_matched: &Expr) -> Result<LogicalPlan> {
    let mut outputs = plan::list_columns(&join.left);
    for column in join.right.schema().columns() {
        let value = when(is_matched.clone(), Expr::Column(column.clone())).end()?;
        outputs.push(value.alias_qualified(column.relation, column.name));
    }
    plan::project(LogicalPlan::AsOfJoin(join), outputs)
}
