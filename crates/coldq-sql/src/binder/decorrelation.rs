//! Removes a subquery's references to its outer query, following Neumann and Kemper, "Unnesting Arbitrary Queries".
//!
//! The subquery is evaluated for all values of the referenced columns at once, and carries those values as extra key
//! columns. A key comes from the subquery's own rows where a filter equates the two, and otherwise from the domain:
//! the distinct values in the outer rows.

use std::sync::Arc;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, HashMap, JoinType, Result, not_impl_err};
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::utils::{split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, ExprSchemable, FetchType, GroupingSet, Join, Limit, LogicalPlan, MaterializedCte,
    MaterializedCtePlan, Operator, Projection, SkipType, Union, Window, lit, when,
};
use itertools::Itertools;

use super::random::create_random_call;
use super::recursion::reads_work_table;
use super::window::create_row_number;
use super::{Binder, plan};
use crate::overloads::Typed;

/// The expression nodes that inlining one projection may duplicate. Nested ones could otherwise grow exponentially.
const MAX_REPEATED_NODE_COUNT: usize = 2000;

/// Turns references to the columns of `outer` into plain columns, for use above a join with `outer`.
pub(super) fn resolve_outer_references(expr: Expr, outer: &LogicalPlan) -> Result<Expr> {
    plan::replace_subexpressions(expr, |node| match node {
        Expr::OuterReferenceColumn(_, column) if plan::has_column(outer, column) => Some(Expr::Column(column.clone())),
        _ => None,
    })
}

/// Returns the nodes of all but one copy of each definition in `projection` that `exprs` read.
fn count_repeated_nodes(projection: &Projection, exprs: &[Expr]) -> Result<usize> {
    let (mut reference_counts, mut node_count) = (HashMap::new(), 0);
    exprs.iter().for_each(|expr| expr.add_column_ref_counts(&mut reference_counts));
    for (column, reference_count) in reference_counts {
        let Some(index) = projection.schema.maybe_index_of_column(column) else { continue };
        projection.expr[index].apply(|node| {
            node_count += if matches!(node, Expr::Alias(_) | Expr::Column(_)) { 0 } else { reference_count - 1 };
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    Ok(node_count)
}

/// Removes the projections on top of `plan`, and rewrites `exprs` to read what was below them.
pub(super) fn inline_projections(mut plan: LogicalPlan, exprs: &mut [Expr]) -> Result<LogicalPlan> {
    while let LogicalPlan::Projection(projection) = &plan
        && !projection.expr.iter().any(Expr::is_volatile)
        && count_repeated_nodes(projection, exprs)? <= MAX_REPEATED_NODE_COUNT
    {
        let find_definition = |node: &Expr| {
            let index = projection.schema.maybe_index_of_column(node.try_as_col()?)?;
            Some(projection.expr[index].clone().unalias())
        };
        for expr in exprs.iter_mut() {
            *expr = plan::replace_subexpressions(std::mem::take(expr), find_definition)?;
        }
        plan = (*projection.input).clone();
    }
    Ok(plan)
}

/// A plan without references to the outer query.
#[derive(Clone)]
pub(super) struct KeyedPlan {
    plan: LogicalPlan,
    /// Each outer column, and the column of `plan` that holds its value.
    keys: Vec<(Column, Expr)>,
    /// False if every key came from an equality, and so is never NULL.
    has_null_keys: bool,
}

impl KeyedPlan {
    fn get_key(&self, outer_column: &Column) -> Option<Expr> {
        self.keys.iter().find(|(outer, _)| outer == outer_column).map(|(_, key)| key.clone())
    }

    fn list_keys(&self) -> Vec<Expr> {
        self.keys.iter().map(|(_, key)| key.clone()).collect()
    }

    fn substitute(&self, expr: &Expr) -> Result<Expr> {
        plan::replace_subexpressions(expr.clone(), |node| match node {
            Expr::OuterReferenceColumn(_, column) => self.get_key(column),
            _ => None,
        })
    }

    fn substitute_all(&self, exprs: &[Expr]) -> Result<Vec<Expr>> {
        exprs.iter().map(|expr| self.substitute(expr)).collect()
    }

    fn map_plan(self, transform: impl FnOnce(LogicalPlan) -> Result<LogicalPlan>) -> Result<Self> {
        Ok(Self { plan: transform(self.plan)?, ..self })
    }

    /// Returns the conditions that match each key with the value that `get_value` gives for its outer column.
    fn create_conditions(&self, get_value: impl Fn(&Column) -> Expr) -> Vec<Expr> {
        let compare = if self.has_null_keys { plan::match_with_nulls } else { Expr::eq };
        self.keys.iter().map(|(outer, key)| compare(get_value(outer), key.clone())).collect()
    }
}

/// Each result of an aggregation whose value for no rows is not NULL, and the expression that supplies that value.
type Defaults = Vec<(Expr, Expr)>;

impl Binder<'_> {
    /// Joins two plans, of which `right` may refer to the columns of `left`.
    pub(super) fn join_laterally(
        &mut self,
        mut left: LogicalPlan,
        mut right: LogicalPlan,
        join_type: JoinType,
        mut conditions: Vec<Expr>,
    ) -> Result<LogicalPlan> {
        let mut decorrelator = Decorrelator { binder: self, outer: &mut left };
        if !decorrelator.list_references(&right).is_empty() {
            if matches!(join_type, JoinType::Right | JoinType::Full) {
                return not_impl_err!("a lateral reference from the right input of a {join_type} join");
            }
            match &right {
                LogicalPlan::Filter(filter) if !decorrelator.depends_on_outer_row(&filter.input) => {
                    conditions.push(filter.predicate.clone());
                    right = (*filter.input).clone();
                }
                _ => {
                    let columns = decorrelator.choose_key_columns(&right)?;
                    let keyed = decorrelator.add_keys(&right, &columns)?;
                    conditions.extend(keyed.create_conditions(|outer| Expr::Column(outer.clone())));
                    right = keyed.plan;
                }
            }
        }
        let conditions = conditions.into_iter().map(|condition| resolve_outer_references(condition, &left));
        let conditions = conditions.collect::<Result<Vec<_>>>()?;
        plan::join(left, right, join_type, conditions)
    }

    /// Returns `aggregate` grouped by its references to `outer`, and the conditions of a left join with it.
    pub(super) fn decorrelate_scalar_aggregate(
        &mut self,
        outer: &mut LogicalPlan,
        aggregate: &Aggregate,
    ) -> Result<(LogicalPlan, Vec<Expr>, Defaults)> {
        let mut decorrelator = Decorrelator { binder: self, outer };
        let columns = decorrelator.choose_key_columns(&LogicalPlan::Aggregate(aggregate.clone()))?;
        let groups = decorrelator.group_by_keys(aggregate, &columns)?;
        let conditions = groups.create_conditions(|outer| Expr::Column(outer.clone()));
        Ok((groups.plan, conditions, list_defaults(aggregate)?))
    }
}

fn list_defaults(aggregate: &Aggregate) -> Result<Defaults> {
    let mut defaults = Vec::new();
    for (call, column) in aggregate.aggr_expr.iter().zip(aggregate.schema.columns()) {
        let Expr::AggregateFunction(function) = call.clone().unalias() else { continue };
        let default = function.func.default_value(&call.get_type(aggregate.input.schema())?)?;
        if !default.is_null() {
            let result = Expr::Column(column);
            defaults.push((result.clone(), when(result.clone().is_not_null(), result).otherwise(lit(default))?));
        }
    }
    Ok(defaults)
}

struct Decorrelator<'a, 'b> {
    binder: &'b mut Binder<'a>,
    outer: &'b mut LogicalPlan,
}

impl Decorrelator<'_, '_> {
    fn list_references(&self, plan: &LogicalPlan) -> Vec<Column> {
        plan::list_outer_references(plan).into_iter().filter(|column| plan::has_column(self.outer, column)).collect()
    }

    fn depends_on_outer_row(&self, plan: &LogicalPlan) -> bool {
        !self.list_references(plan).is_empty() || self.binder.has_correlated_random_column(plan)
    }

    /// Returns the references of `plan`. If it draws random values, outer rows with equal values must not share them, so
    /// a random identifier of each outer row is a key too. That needs the outer rows materialized, which a recursive term
    /// cannot do.
    fn choose_key_columns(&mut self, plan: &LogicalPlan) -> Result<Vec<Column>> {
        let mut columns = self.list_references(plan);
        if !columns.is_empty() && self.binder.has_correlated_random_column(plan) && !reads_work_table(self.outer) {
            let identifier = self.binder.create_column("row_identifier");
            *self.outer = plan::extend(self.outer.clone(), vec![create_random_call().alias(&identifier.name)])?;
            columns.push(identifier);
        }
        Ok(columns)
    }

    fn create_domain(&mut self, columns: &[Column]) -> Result<KeyedPlan> {
        *self.outer = self.binder.share_plan("outer", self.outer.clone())?;
        self.binder.charge_expansion(self.outer)?;
        let keys = columns.iter().map(|column| (column.clone(), self.binder.create_column(&column.name))).collect_vec();
        let values = plan::project(
            self.outer.clone(),
            keys.iter().map(|(outer, key)| Expr::Column(outer.clone()).alias(&key.name)),
        )?;
        let keys = keys.into_iter().map(|(outer, key)| (outer, Expr::Column(key))).collect();
        let domain = KeyedPlan { plan: values, keys, has_null_keys: true };
        let key_columns = domain.list_keys();
        domain.map_plan(|values| plan::aggregate(values, key_columns, Vec::new()))
    }

    /// Rewrites `plan` to produce its rows for every value of `columns`, which include all that it refers to.
    #[recursive::recursive]
    fn add_keys(&mut self, plan: &LogicalPlan, columns: &[Column]) -> Result<KeyedPlan> {
        if columns.is_empty() {
            return Ok(KeyedPlan { plan: plan.clone(), keys: Vec::new(), has_null_keys: false });
        }
        if !self.depends_on_outer_row(plan) {
            return self
                .create_domain(columns)?
                .map_plan(|domain| plan::join(domain, plan.clone(), JoinType::Inner, []));
        }
        match plan {
            LogicalPlan::Filter(filter) => self.add_keys_to_filter(&filter.input, &filter.predicate, columns),
            LogicalPlan::Projection(projection) => {
                let input = self.add_keys(&projection.input, columns)?;
                let outputs = [input.substitute_all(&projection.expr)?, input.list_keys()].concat();
                input.map_plan(|input| plan::project(input, outputs))
            }
            LogicalPlan::Aggregate(aggregate) if aggregate.group_expr.is_empty() => {
                let groups = self.group_by_keys(aggregate, columns)?;
                let domain = self.create_domain(columns)?;
                let conditions =
                    groups.create_conditions(|outer| domain.get_key(outer).expect("both have the same keys"));
                let defaults = list_defaults(aggregate)?;
                let fill_default = |result: Expr| match defaults.iter().find(|(candidate, _)| *candidate == result) {
                    Some((_, filled)) => filled.clone().alias(result.qualified_name().1),
                    None => result,
                };
                let outputs =
                    plan::list_columns(plan).into_iter().map(fill_default).chain(domain.list_keys()).collect_vec();
                domain.map_plan(|domain| {
                    plan::project(plan::join(domain, groups.plan, JoinType::Left, conditions)?, outputs)
                })
            }
            LogicalPlan::Aggregate(aggregate) => self.group_by_keys(aggregate, columns),
            LogicalPlan::Window(window) => {
                let input = self.add_keys(&window.input, columns)?;
                let partition_by_keys = |call: Expr| {
                    plan::replace_subexpressions(call, |node| {
                        let Expr::WindowFunction(function) = node else { return None };
                        let mut function = function.clone();
                        function.params.partition_by.extend(input.list_keys());
                        Some(Expr::WindowFunction(function))
                    })
                };
                let calls =
                    input.substitute_all(&window.window_expr)?.into_iter().map(partition_by_keys).try_collect()?;
                input.map_plan(|input| Window::try_new(calls, Arc::new(input)).map(LogicalPlan::Window))
            }
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(table)) => {
                self.add_keys_to_shared_plan(table, columns)
            }
            LogicalPlan::Limit(limit) => self.add_keys_to_limit(limit, columns),
            LogicalPlan::Join(join) => self.add_keys_to_join(join, columns),
            LogicalPlan::Union(union) => {
                let keys = columns
                    .iter()
                    .map(|column| (column.clone(), self.binder.create_column(&column.name)))
                    .collect_vec();
                let mut inputs = Vec::new();
                for input in &union.inputs {
                    let keyed = self.add_keys(input, columns)?;
                    let renamed_keys = keys
                        .iter()
                        .filter_map(|(outer, key)| Some(keyed.get_key(outer)?.alias(&key.name)))
                        .collect_vec();
                    inputs.push(Arc::new(plan::project(
                        keyed.plan,
                        plan::list_columns(input).into_iter().chain(renamed_keys),
                    )?));
                }
                let keys = keys.into_iter().map(|(outer, key)| (outer, Expr::Column(key))).collect();
                Ok(KeyedPlan { plan: LogicalPlan::Union(Union::try_new(inputs)?), keys, has_null_keys: true })
            }
            LogicalPlan::Unnest(unnest) => self
                .add_keys(&unnest.input, columns)?
                .map_plan(|input| unnest_with_options(input, unnest.exec_columns.clone(), unnest.options.clone())),
            _ => not_impl_err!("a reference to the outer query from within `{}`", plan.display()),
        }
    }

    fn add_keys_to_shared_plan(&mut self, table: &MaterializedCte, columns: &[Column]) -> Result<KeyedPlan> {
        let (body, references) = (table.body(), self.list_references(table.body()));
        if !self.binder.decorrelated_tables.contains_key(&table.id()) {
            let keyed =
                self.add_keys(body, &references)?.map_plan(|rows| self.binder.share_plan(table.name(), rows))?;
            self.binder.decorrelated_tables.insert(table.id(), keyed);
        }
        let (mut keyed, mut outputs) = (self.binder.decorrelated_tables[&table.id()].clone(), plan::list_columns(body));
        for (outer, key) in &mut keyed.keys {
            let copy = self.binder.create_column(&outer.name);
            outputs.push(std::mem::replace(key, Expr::Column(copy.clone())).alias(copy.name));
        }
        keyed.plan = plan::project(keyed.plan, outputs)?;
        let other_columns = columns.iter().filter(|column| !references.contains(column)).cloned().collect_vec();
        if other_columns.is_empty() {
            return Ok(keyed);
        }
        let mut domain = self.create_domain(&other_columns)?;
        domain.keys.extend(keyed.keys);
        domain.map_plan(|domain| plan::join(domain, keyed.plan, JoinType::Inner, []))
    }

    fn add_keys_to_filter(&mut self, input: &LogicalPlan, predicate: &Expr, columns: &[Column]) -> Result<KeyedPlan> {
        let (references_below, reads_uuids) = (self.list_references(input), self.binder.options.reads_uuids);
        let find_equal_value = |column: &Column| {
            let is_reference = |expr: &Expr| matches!(expr, Expr::OuterReferenceColumn(_, other) if other == column);
            split_conjunction(predicate).into_iter().find_map(|conjunct| {
                let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = conjunct else { return None };
                let value = [(left, right), (right, left)].into_iter().find(|(side, _)| is_reference(side))?.1;
                // Text that equals a UUID need not have its spelling, and so cannot stand for it.
                let may_differ =
                    reads_uuids && value.get_type(input.schema()).is_ok_and(|data_type| data_type.is_string());
                (!value.contains_outer() && !value.is_volatile() && !references_below.contains(column) && !may_differ)
                    .then_some((conjunct, value))
            })
        };
        // If one column needs the domain, all use it: their equalities then limit the join with it.
        let needs_domain =
            references_below.is_empty() && columns.iter().any(|column| find_equal_value(column).is_none());
        let find_equal_value = |column: &Column| find_equal_value(column).filter(|_| !needs_domain);
        let remaining_columns =
            columns.iter().filter(|column| find_equal_value(column).is_none()).cloned().collect_vec();
        let mut keyed = self.add_keys(input, &remaining_columns)?;
        let (mut conjuncts, mut definitions) = (split_conjunction_owned(predicate.clone()), Vec::new());
        for column in columns {
            let Some((equality, value)) = find_equal_value(column) else { continue };
            let key = self.binder.create_column(&column.name);
            // A window may be partitioned by the key, and a sort tells -0.0 from 0.0.
            let mut value = Typed::new((**value).clone(), value.get_type(input.schema())?);
            if value.data_type.is_floating() {
                value = self.binder.resolver.get_sort_key(&value)?;
            }
            definitions.push(value.expr.alias(&key.name));
            conjuncts.retain(|conjunct| conjunct != equality);
            conjuncts.push(Expr::Column(key.clone()).is_not_null());
            keyed.keys.push((column.clone(), Expr::Column(key)));
        }
        let conjuncts = keyed.substitute_all(&conjuncts)?;
        keyed.map_plan(|input| plan::filter(plan::extend(input, definitions)?, conjuncts))
    }

    fn group_by_keys(&mut self, aggregate: &Aggregate, columns: &[Column]) -> Result<KeyedPlan> {
        if let [Expr::GroupingSet(GroupingSet::GroupingSets(_))] = aggregate.group_expr.as_slice() {
            return not_impl_err!("grouping sets in a correlated subquery");
        }
        let input = self.add_keys(&aggregate.input, columns)?;
        let (keys, calls) =
            ([&aggregate.group_expr[..], &input.list_keys()].concat(), input.substitute_all(&aggregate.aggr_expr)?);
        input.map_plan(|input| plan::aggregate(input, keys, calls))
    }

    fn add_keys_to_limit(&mut self, limit: &Limit, columns: &[Column]) -> Result<KeyedPlan> {
        let (SkipType::Literal(skip), FetchType::Literal(fetch)) = (limit.get_skip_type()?, limit.get_fetch_type()?)
        else {
            unreachable!("the binder evaluates LIMIT and OFFSET")
        };
        let (input, order) = match &*limit.input {
            LogicalPlan::Sort(sort) => (&sort.input, sort.expr.clone()),
            _ => (&limit.input, Vec::new()),
        };
        let input = self.add_keys(input, columns)?;
        let position = self.binder.create_column("position");
        let window = create_row_number(input.list_keys(), order).alias(&position.name);
        let position = Expr::Column(position);
        let last_position = fetch.map(|fetch| position.clone().lt_eq(lit((skip + fetch) as u64)));
        let bounds = last_position.into_iter().chain((skip > 0).then(|| position.gt(lit(skip as u64))));
        input.map_plan(|input| {
            plan::filter(LogicalPlan::Window(Window::try_new(vec![window], Arc::new(input))?), bounds)
        })
    }

    fn add_keys_to_join(&mut self, join: &Join, columns: &[Column]) -> Result<KeyedPlan> {
        let is_correlated = |input: &LogicalPlan| self.depends_on_outer_row(input);
        let (mut kept, mut other, mut join_type) = (&*join.left, &*join.right, join.join_type);
        match join_type {
            JoinType::Full => return not_impl_err!("a reference to the outer query from within a FULL JOIN"),
            JoinType::Right => (kept, other, join_type) = (other, kept, JoinType::Left),
            JoinType::Inner if !is_correlated(kept) && !is_correlated(other) => {
                let product = plan::join(kept.clone(), other.clone(), join_type, [])?;
                return self.add_keys_to_filter(
                    &product,
                    join.filter.as_ref().expect("only the condition is correlated"),
                    columns,
                );
            }
            JoinType::Inner if !is_correlated(kept) => (kept, other) = (other, kept),
            _ => {}
        }
        let kept = self.add_keys(kept, columns)?;
        let other_columns = if self.binder.has_correlated_random_column(other) {
            columns.to_vec()
        } else {
            self.list_references(other)
        };
        let other = self.add_keys(other, &other_columns)?;
        let mut conditions =
            other.create_conditions(|outer| kept.get_key(outer).expect("`columns` has every reference"));
        conditions.extend(kept.substitute_all(join.filter.as_slice())?);
        kept.map_plan(|kept| plan::join(kept, other.plan, join_type, conditions))
    }
}
