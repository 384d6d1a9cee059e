//! Plans `left ASOF [LEFT] JOIN right`.

use std::sync::Arc;

use coldq_functions::row_order::{ASOF_RANK_PREFIX, attach_tie_breakers};
use coldq_functions::types::DOUBLE;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{JoinConstraint, JoinType, Result, ScalarValue, not_impl_err};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    AsOfJoin, AsOfMatch, Expr, ExprSchemable, LogicalPlan, Operator, SortExpr, Window, binary_expr, lit, when,
};
use itertools::Itertools;

use super::asof_condition::{AsofCondition, create_null_safe_keys, parse_unequal_columns};
use super::row_order::RowOrder;
use super::window::{create_lag, create_ranking};
use super::{Binder, plan};
use crate::overloads::Typed;

/// Few of the codes in a column usually occur with one key.
const MAX_CODE_COUNT: usize = 256;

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
        let filter = conjunction(residual_filters);
        let can_search =
            filter.as_ref().is_some_and(|filter| can_search_by_time([&left, &right], &keys, &inequality, filter));
        // The values that the filter reads determine the right time, so they can be ordered by it.
        let reads_time =
            filter.as_ref().is_some_and(|filter| inequality.right.column_refs().is_subset(&filter.column_refs()));
        let mut unequal_columns = filter
            .as_ref()
            .and_then(|filter| parse_unequal_columns(filter, left.schema()))
            .filter(|[_, value]| can_search && !reads_time && has_many_values(value, &right));
        // The right time is null in exactly the unmatched rows only if it is a column: `coalesce(ts, 0)` is not.
        let mut right = self.replace_by_columns(plan::filter(right, right_filters)?, [&mut inequality.right])?;
        let (right_time, is_forward) =
            (inequality.right.clone(), matches!(inequality.op, Operator::Lt | Operator::LtEq));
        let mut search_order = (can_search && reads_time).then(|| inequality.clone());
        inequality.right = attach_tie_breakers(right_time.clone(), tie_breakers.clone());

        let mut nearest_first = [right_time.clone().sort(is_forward, false)]
            .into_iter()
            .chain(tie_breakers.into_iter().map(|key| if is_forward { key } else { key.reverse() }))
            .collect_vec();

        let mut candidate_columns = None;
        if let Some(mut filter) = filter {
            if let Some([_, value]) = &mut unequal_columns
                && let data_type = value.get_type(right.schema())?
                && data_type.is_floating()
            {
                // The search would take a run of 0.0 and -0.0 for as many changes.
                let (original, zero) = (value.clone(), lit(ScalarValue::new_zero(&data_type)?));
                *value = when(original.clone().eq(zero.clone()), zero).otherwise(original.clone())?;
                right = self.replace_by_columns(right, [&mut *value])?;
                filter = plan::replace_subexpressions(filter, |node| (*node == original).then(|| value.clone()))?;
            }
            right = self.share_plan("asof", right)?;
            let mut searched_rows = right.clone();
            if let Some([left_value, right_value]) = unequal_columns {
                searched_rows = self.keep_value_changes(searched_rows, &keys, right_value, &nearest_first)?;
                // A NULL differs from no value, so its search would test every row.
                let left_time = when(left_value.is_not_null(), inequality.left.clone()).end()?;
                search_order = Some(AsOfMatch::new(left_time, inequality.op, right_time.clone()));
            }
            let (candidates, columns) =
                self.join_candidates(left, &searched_rows, &mut keys, filter, search_order, join_type)?;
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
        nearest_first.extend(candidate_columns.into_iter().map(|column| column.sort(true, false)));
        self.keep_first_matches(matches, left_order, nearest_first)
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

    /// Keeps the farthest row of each run of right rows with equal `keys` and an equal `value`, without NULLs. The nearest of
    /// those rows whose value differs from a left one has the value of the match, and is one of the two nearest.
    fn keep_value_changes(
        &mut self,
        right: LogicalPlan,
        keys: &[(Expr, Expr)],
        mut value: Expr,
        nearest_first: &[SortExpr],
    ) -> Result<LogicalPlan> {
        let mut partition_by = keys.iter().map(|(_, key)| key.clone()).unique().collect_vec();
        let mut order = nearest_first.iter().map(SortExpr::reverse).collect_vec();
        let sort_keys = order.iter_mut().map(|key| &mut key.expr);
        let is_present = [value.clone().is_not_null(), nearest_first[0].expr.clone().is_not_null()];
        // The candidates are compared by their bits.
        let data_type = value.get_type(right.schema())?;
        if data_type.is_floating() {
            value = self.resolver.cast(&Typed::new(value, data_type), &DOUBLE)?.read_bits()?.expr;
        }
        let columns = partition_by.iter_mut().chain(sort_keys).chain([&mut value]);
        let rows = self.replace_by_columns(plan::filter(right, is_present)?, columns)?;
        let mut time = order.remove(0);
        time.expr = attach_tie_breakers(time.expr, order);
        let previous = self.create_column("previous");
        let call = create_lag(value.clone(), partition_by, vec![time]).alias(&previous.name);
        let window = LogicalPlan::Window(Window::try_new(vec![call], Arc::new(rows))?);
        plan::filter(window, [binary_expr(value, Operator::IsDistinctFrom, Expr::Column(previous))])
    }

    /// Repeats each left row for each distinct combination of right values with which it passes `filter`, and adds those
    /// values to `keys`. Returns the rows and the columns of the values. The nearest of a row's matches is its result.
    ///
    /// With `search_order`, the ASOF join's inequality, a left row needs only the combinations with the nearest time.
    fn join_candidates(
        &mut self,
        mut left: LogicalPlan,
        right: &LogicalPlan,
        keys: &mut Vec<(Expr, Expr)>,
        mut filter: Expr,
        search_order: Option<AsOfMatch>,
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
        let right_time = search_order.as_ref().map(|order| &order.right);
        let values = keys.iter().map(|(_, key)| key).chain(&right_columns).chain(right_time).unique();
        let copies = values.map(|value| (value.clone(), self.create_column("candidate"))).collect_vec();
        let find_copy = |value: &Expr| {
            copies.iter().find(|(original, _)| original == value).map(|(_, copy)| Expr::Column(copy.clone()))
        };
        let rows = plan::project(right.clone(), copies.iter().map(|(value, copy)| value.clone().alias(&copy.name)))?;
        let columns = plan::list_columns(&rows);
        let is_present = self.create_column("is_present");
        let (mut right_definitions, mut hints) = (vec![lit(true).alias(&is_present.name)], Vec::new());
        if let Some(order) = search_order {
            // The optimizer copies a condition on a key to the other key, and from there into the joins of an input.
            // The hints are valid only for this join, so they read columns that nothing else does.
            let [left_time, right_time] = ["left_time", "right_time"].map(|name| self.create_column(name));
            right_definitions.push(find_copy(&order.right).expect("the time has a copy").alias(&right_time.name));
            left = plan::extend(left, vec![order.left.alias(&left_time.name)])?;
            let order = AsOfMatch::new(Expr::Column(left_time), order.op, Expr::Column(right_time));
            hints = create_search_hints(order, &left, keys.is_empty())?;
        }
        let conditions = keys.iter().map(|(left_key, right_key)| left_key.clone().eq(right_key.clone()));
        let conditions = conditions.chain([filter]).chain(hints);
        let conditions: Vec<_> =
            conditions.map(|condition| plan::replace_subexpressions(condition, find_copy)).try_collect()?;
        let rows = plan::aggregate(rows, columns.clone(), Vec::new())?;
        let candidates = plan::join(left, plan::extend(rows, right_definitions)?, join_type, conditions)?;
        for column in right_columns {
            let copy = find_copy(&column).expect("each right column has a copy");
            keys.extend(create_null_safe_keys(copy, column, candidates.schema())?);
        }
        // A left row without a candidate has NULL values, but must not match the right rows that have them too.
        if let Some((left_key, _)) = keys.last_mut().filter(|_| join_type == JoinType::Left) {
            *left_key = when(Expr::Column(is_present), left_key.clone()).end()?;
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
        let rank = self.create_column(ASOF_RANK_PREFIX);
        let partition_by = left_keys.into_iter().map(|key| key.expr).collect();
        let window =
            Window::try_new(vec![create_ranking("rank", partition_by, order).alias(&rank.name)], Arc::new(input))?;
        plan::filter(LogicalPlan::Window(window), [Expr::Column(rank).lt_eq(lit(1_u64))])
    }
}

/// True if `value` may have too many distinct values in `rows` to try each, which takes quadratic time. A float or a decimal
/// always may, because statistics can underestimate the count by any factor. An integer is taken for a code without them.
fn has_many_values(value: &Expr, rows: &LogicalPlan) -> bool {
    value.get_type(rows.schema()).is_ok_and(|data_type| match data_type.is_integer() {
        true => estimate_stored_values(value, rows).is_some_and(|count| count > MAX_CODE_COUNT),
        false => data_type.is_numeric(),
    })
}

/// Returns a low estimate of the distinct values of a table's column that `value` copies, if the table has statistics.
#[recursive::recursive]
fn estimate_stored_values(value: &Expr, rows: &LogicalPlan) -> Option<usize> {
    let column = match value {
        Expr::Alias(alias) => return estimate_stored_values(&alias.expr, rows),
        Expr::Cast(cast) => return estimate_stored_values(&cast.expr, rows),
        _ => value.try_as_col()?,
    };
    let index = rows.schema().maybe_index_of_column(column)?;
    match rows {
        LogicalPlan::Projection(projection) => estimate_stored_values(&projection.expr[index], &projection.input),
        LogicalPlan::TableScan(scan) if scan.projection.is_none() => {
            let statistics = source_as_provider(&scan.source).ok()?.statistics()?;
            statistics.column_statistics.get(index)?.distinct_count.get_value().copied()
        }
        _ => rows.inputs().into_iter().find_map(|input| estimate_stored_values(value, input)),
    }
}

/// True if a join may omit all but the nearest pairs that pass `filter`.
fn can_search_by_time(inputs: [&LogicalPlan; 2], keys: &[(Expr, Expr)], inequality: &AsOfMatch, filter: &Expr) -> bool {
    let keys = keys.iter().flat_map(|(left_key, right_key)| [left_key, right_key]);
    let mut expressions = keys.chain([&inequality.left, &inequality.right, filter]);
    // Decorrelation might move a condition above the join, where it would reject the nearest candidate too late.
    !expressions.any(|expression| expression.is_volatile() || expression.contains_outer())
        && inputs.into_iter().all(|input| plan::list_outer_references(input).is_empty())
}

/// Returns conditions that are always true, and let a hash join omit all but the nearest pairs of each left row.
fn create_search_hints(order: AsOfMatch, left: &LogicalPlan, needs_key: bool) -> Result<Vec<Expr>> {
    let time_type = order.left.get_type(left.schema())?;
    let times = [order.left, order.right].map(|time| Typed::new(time, time_type.clone()));
    let (is_forward, is_strict) =
        (matches!(order.op, Operator::Lt | Operator::LtEq), matches!(order.op, Operator::Lt | Operator::Gt));
    let flags = [is_forward, is_strict].map(|flag| Typed::new(lit(flag), DataType::Boolean));
    let create_hint = |arguments: &[Typed]| {
        Typed::call_unevaluated("nearest_hint", arguments.iter().cloned(), DataType::Boolean).map(|hint| hint.expr)
    };
    let mut hints = vec![create_hint(&[&times[..], &flags].concat())?];
    if needs_key {
        hints.push(create_hint(&times[..1])?.eq(create_hint(&times[1..])?));
    }
    Ok(hints)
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
