//! Removes a subquery's references to its outer query, following Neumann and Kemper, "Unnesting Arbitrary Queries".
//!
//! The subquery is evaluated for all values of the referenced columns at once, and carries those values as extra key
//! columns. A key comes from the subquery's own rows where a filter equates the two, and otherwise from the domain:
//! the distinct values in the outer rows.

use std::sync::Arc;

use datafusion::arrow::datatypes::Schema;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, HashMap, JoinType, Result, ScalarValue, internal_err, not_impl_err};
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::utils::{split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    Aggregate, AsOfJoin, AsOfMatch, BinaryExpr, Expr, ExprSchemable, FetchType, GroupingSet, Join, Limit, LogicalPlan,
    MaterializedCteId, MaterializedCtePlan, MaterializedCteScan, Operator, Projection, RecursiveQuery, SkipType, Sort,
    Union, Window, lit, when,
};
use itertools::Itertools;

use super::asof_condition::create_null_safe_keys;
use super::random::{RandomSubquery, create_random_call};
use super::recursion::{
    create_work_table_scan, is_work_table_scan, keeps_work_table_order, may_start_in_recursive_term, reads_work_table,
    rename_repeated_scans,
};
use super::sharing::{attach_shared_body, get_scanned_id};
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
        let mut decorrelator = Decorrelator::new(self, &mut left, &right);
        if decorrelator.depends_on_outer_row(&right) {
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
        let plan = LogicalPlan::Aggregate(aggregate.clone());
        let mut decorrelator = Decorrelator::new(self, outer, &plan);
        let columns = decorrelator.choose_key_columns(&plan)?;
        let groups = decorrelator.group_by_keys(aggregate, &columns)?;
        let conditions = groups.create_conditions(|outer| Expr::Column(outer.clone()));
        Ok((groups.plan, conditions, list_defaults(aggregate)?))
    }
}

fn list_defaults(aggregate: &Aggregate) -> Result<Defaults> {
    let mut defaults = Vec::new();
    let results = aggregate.schema.columns().into_iter().skip(aggregate.group_expr_len()?);
    for (call, column) in aggregate.aggr_expr.iter().zip(results) {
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
    random_subquery: Option<RandomSubquery>,
    /// Within a recursive term: each plan that reads the stored rows of one iteration, and its replacement.
    iteration_scans: Vec<(LogicalPlan, KeyedPlan)>,
}

/// Returns the columns of `plan`, each replaced by its entry in `defaults` if it has one.
fn fill_defaults(plan: &LogicalPlan, defaults: &Defaults) -> Vec<Expr> {
    let fill_default = |result: Expr| match defaults.iter().find(|(candidate, _)| *candidate == result) {
        Some((_, filled)) => filled.clone().alias(result.qualified_name().1),
        None => result,
    };
    plan::list_columns(plan).into_iter().map(fill_default).collect()
}

fn replace_window_input(window: &Window, input: LogicalPlan) -> Result<LogicalPlan> {
    Window::try_new(window.window_expr.clone(), Arc::new(input)).map(LogicalPlan::Window)
}

impl<'a, 'b> Decorrelator<'a, 'b> {
    fn new(binder: &'b mut Binder<'a>, outer: &'b mut LogicalPlan, subquery: &LogicalPlan) -> Self {
        Self {
            random_subquery: binder.find_random_subquery(subquery, outer),
            binder,
            outer,
            iteration_scans: Vec::new(),
        }
    }

    /// An entry of `iteration_scans` counts as a reference to each of its keys.
    fn list_references(&self, plan: &LogicalPlan) -> Vec<Column> {
        let scans = self.iteration_scans.iter().filter(|(scan, _)| plan::list_nodes(plan).contains(&scan));
        let scanned_columns = scans.flat_map(|(_, keyed)| &keyed.keys).map(|(outer, _)| outer.clone());
        let references = plan::list_outer_references(plan).into_iter();
        references.filter(|column| plan::has_column(self.outer, column)).chain(scanned_columns).unique().collect()
    }

    /// Returns the identifier of the outer rows if `plan` draws random values for each of them.
    fn find_row_identifier(&self, plan: &LogicalPlan) -> Option<Column> {
        let subquery = self.random_subquery.as_ref().filter(|subquery| self.binder.draws_random_values(plan, subquery));
        subquery.map(|subquery| subquery.row_identifier.clone())
    }

    /// Returns the outer columns for whose values `plan` must be evaluated.
    fn list_dependencies(&self, plan: &LogicalPlan) -> Vec<Column> {
        self.list_references(plan).into_iter().chain(self.find_row_identifier(plan)).unique().collect()
    }

    fn depends_on_outer_row(&self, plan: &LogicalPlan) -> bool {
        !self.list_dependencies(plan).is_empty()
    }

    /// Returns the dependencies of `plan`, and adds the row identifier to the outer rows if it is among them.
    ///
    /// A random identifier needs the outer rows materialized. A recursive term instead numbers its rows in the order of the
    /// references, which gives each copy of the plan the same set of keys.
    fn choose_key_columns(&mut self, plan: &LogicalPlan) -> Result<Vec<Column>> {
        if let Some(identifier) = self.find_row_identifier(plan).filter(|column| !plan::has_column(self.outer, column))
        {
            // An alias can make one subquery join two plans. The tables that it has for the first have other identifiers.
            self.binder.decorrelated_tables.retain(|_, table| table.get_key(&identifier).is_none());
            *self.outer = if reads_work_table(self.outer) {
                let order = self.list_references(plan).into_iter().map(|column| Expr::Column(column).sort(true, false));
                let call = create_row_number(Vec::new(), order.collect()).alias(identifier.name);
                LogicalPlan::Window(Window::try_new(vec![call], Arc::new(self.outer.clone()))?)
            } else {
                plan::extend(self.outer.clone(), vec![create_random_call().alias(identifier.name)])?
            };
        }
        Ok(self.list_dependencies(plan))
    }

    /// Returns a shared plan below the outer rows that has the same values of `columns`. Each of several subqueries would
    /// otherwise materialize the outer rows again, with the results of all earlier ones.
    fn find_shared_values(&self, columns: &[Column]) -> Option<&LogicalPlan> {
        let mut rows = &*self.outer;
        while columns.iter().all(|column| plan::has_column(rows, column)) {
            rows = match rows {
                LogicalPlan::Join(join) if join.join_type == JoinType::Left => &join.left,
                LogicalPlan::Projection(projection) => {
                    let is_copy = |expr: &Expr| matches!(expr, Expr::Alias(alias) if alias.expr.try_as_col().is_some());
                    if get_scanned_id(&projection.input).is_some_and(|id| self.binder.find_shared_body(id).is_some()) {
                        return projection.expr.iter().all(is_copy).then_some(rows);
                    }
                    let is_kept =
                        |column: &Column| projection.expr.iter().any(|expr| expr.try_as_col() == Some(column));
                    columns.iter().all(is_kept).then_some(&*projection.input)?
                }
                _ => return None,
            };
        }
        None
    }

    fn create_domain(&mut self, columns: &[Column]) -> Result<KeyedPlan> {
        let rows = match self.find_shared_values(columns) {
            Some(rows) => rows.clone(),
            None => {
                *self.outer = self.binder.share_plan("outer", self.outer.clone())?;
                self.outer.clone()
            }
        };
        self.binder.charge_expansion(&rows)?;
        let keys = columns.iter().map(|column| (column.clone(), self.binder.create_column(&column.name))).collect_vec();
        let values = plan::project(rows, keys.iter().map(|(outer, key)| Expr::Column(outer.clone()).alias(&key.name)))?;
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
        if let Some((_, keyed)) = self.iteration_scans.iter().find(|(scan, _)| scan == plan) {
            return self.rename_keys(keyed.clone(), plan);
        }
        match plan {
            LogicalPlan::Filter(filter) => self.add_keys_to_filter(&filter.input, &filter.predicate, columns),
            LogicalPlan::Projection(projection) => {
                let input = self.add_keys(&projection.input, columns)?;
                let outputs = [input.substitute_all(&projection.expr)?, input.list_keys()].concat();
                input.map_plan(|input| plan::project(input, outputs))
            }
            LogicalPlan::Aggregate(aggregate) => self.add_keys_to_aggregate(aggregate, columns),
            // These row numbers only record the order of the iterations, which a sort by the keys would lose.
            LogicalPlan::Window(window) if let LogicalPlan::RecursiveQuery(query) = &*window.input => {
                self.add_keys_to_recursion(query, columns)?.map_plan(|rows| replace_window_input(window, rows))
            }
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
                self.add_keys_to_shared_plan(table.id(), table.name(), table.body(), columns)
            }
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan))
                if let Some(body) = self.binder.find_shared_body(scan.id()).cloned() =>
            {
                self.add_keys_to_shared_plan(scan.id(), scan.name(), &body, columns)
            }
            LogicalPlan::AsOfJoin(join) => self.add_keys_to_asof_join(join, columns),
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

    /// Gives new names to the keys of `keyed`, which replaces `original`, so that two of its copies can be joined.
    fn rename_keys(&mut self, mut keyed: KeyedPlan, original: &LogicalPlan) -> Result<KeyedPlan> {
        let mut outputs = plan::list_columns(original);
        for (outer, key) in &mut keyed.keys {
            let copy = self.binder.create_column(&outer.name);
            outputs.push(std::mem::replace(key, Expr::Column(copy.clone())).alias(copy.name));
        }
        keyed.map_plan(|rows| plan::project(rows, outputs))
    }

    /// One recursion iterates for all values of `columns` at once.
    fn add_keys_to_recursion(&mut self, query: &RecursiveQuery, columns: &[Column]) -> Result<KeyedPlan> {
        // A key without initial rows could not be told from one whose recursion has ended.
        if may_start_in_recursive_term(query) {
            return not_impl_err!(
                "random() in a recursive table of a correlated subquery, if its initial query may be empty \
                and its term may give rows without previous ones"
            );
        }
        let key_names = columns.iter().map(|column| self.binder.create_column(&column.name).name).collect_vec();
        let create_keyed_plan = |plan: LogicalPlan| {
            let keys = plan::list_columns(&plan).split_off(query.schema.fields().len());
            KeyedPlan { plan, keys: columns.iter().cloned().zip(keys).collect(), has_null_keys: true }
        };
        let initial = self.add_keys_to_term(&query.static_term, columns, &key_names, None)?;
        let fields = initial.schema().fields().iter().map(|field| field.as_ref().clone().with_nullable(true));
        let schema = Schema::new(fields.collect_vec());
        let work_table = create_keyed_plan(create_work_table_scan(&query.name, schema.clone())?);
        let scan_count = self.iteration_scans.len();
        for node in plan::list_nodes(&query.recursive_term) {
            if let LogicalPlan::Window(window) = node
                && is_work_table_scan(&window.input, &query.name)
            {
                let keyed = work_table.clone().map_plan(|scan| replace_window_input(window, scan))?;
                self.iteration_scans.push((node.clone(), keyed));
            }
        }
        let step = self.add_keys_to_term(&query.recursive_term, columns, &key_names, Some(&work_table))?;
        self.iteration_scans.truncate(scan_count);
        let step = Arc::new(rename_repeated_scans(step, &query.name)?);
        let keyed = RecursiveQuery::try_new(query.name.clone(), Arc::new(initial), step, query.is_distinct)?;
        let schema = Arc::new(schema.try_into()?);
        Ok(create_keyed_plan(LogicalPlan::RecursiveQuery(RecursiveQuery { schema, ..keyed })))
    }

    /// Appends the values of `columns` to an input of a recursive union, as `key_names`. The initial `term` has no `work_table`.
    #[recursive::recursive]
    fn add_keys_to_term(
        &mut self,
        term: &LogicalPlan,
        columns: &[Column],
        key_names: &[String],
        work_table: Option<&KeyedPlan>,
    ) -> Result<LogicalPlan> {
        if let LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(table)) = term {
            let create_scan = |id, body: &LogicalPlan| {
                let scan = MaterializedCteScan::new(id, table.name(), Arc::clone(body.schema()));
                LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan))
            };
            let (id, mut keyed) = (MaterializedCteId::next(), self.add_keys(table.body(), columns)?);
            keyed = self.rename_keys(keyed, table.body())?;
            let body = keyed.plan;
            keyed.plan = create_scan(id, &body);
            let scans = plan::list_nodes(term).into_iter().filter(|node| get_scanned_id(node) == Some(table.id()));
            self.iteration_scans.extend(scans.map(|scan| (scan.clone(), keyed.clone())));
            let term = self.add_keys_to_term(table.continuation(), columns, key_names, work_table)?;
            return attach_shared_body(term, id, table.name().to_owned(), body);
        }
        let LogicalPlan::Projection(projection) = term else {
            return internal_err!("the term of a recursive table ends with `{}`", term.display());
        };
        let sort = if let LogicalPlan::Sort(sort) = &*projection.input { Some(sort) } else { None };
        let keyed = self.add_keys(sort.map_or(&projection.input, |sort| &sort.input), columns)?;
        let get_key = |outer: &Column| keyed.get_key(outer).expect("each of `columns` has a key");
        let mut rows = keyed.plan.clone();
        // An aggregate, a union or an outer join also gives rows for a key whose recursion has ended.
        if let Some(work_table) = work_table.filter(|_| !keeps_work_table_order(term)) {
            let previous = self.rename_keys(work_table.clone(), &plan::create_single_row())?;
            rows = plan::join(rows, previous.plan.clone(), JoinType::LeftSemi, previous.create_conditions(get_key))?;
        }
        if let Some(sort) = sort {
            rows = LogicalPlan::Sort(Sort { input: Arc::new(rows), ..sort.clone() });
        }
        let keys = columns.iter().zip(key_names).map(|(outer, name)| get_key(outer).alias(name));
        plan::project(rows, projection.expr.iter().cloned().chain(keys))
    }

    fn add_keys_to_shared_plan(
        &mut self,
        id: MaterializedCteId,
        name: &str,
        body: &LogicalPlan,
        columns: &[Column],
    ) -> Result<KeyedPlan> {
        let references = self.list_dependencies(body);
        let keyed = match self.binder.decorrelated_tables.get(&id).cloned() {
            Some(keyed) => keyed,
            None => self.add_keys(body, &references)?.map_plan(|rows| self.binder.share_plan(name, rows))?,
        };
        self.binder.decorrelated_tables.insert(id, keyed.clone());
        let keyed = self.rename_keys(keyed, body)?;
        let other_columns = columns.iter().filter(|column| !references.contains(column)).cloned().collect_vec();
        if other_columns.is_empty() {
            return Ok(keyed);
        }
        let mut domain = self.create_domain(&other_columns)?;
        domain.keys.extend(keyed.keys);
        domain.map_plan(|domain| plan::join(domain, keyed.plan, JoinType::Inner, []))
    }

    fn add_keys_to_filter(&mut self, input: &LogicalPlan, predicate: &Expr, columns: &[Column]) -> Result<KeyedPlan> {
        let (references_below, reads_uuids) = (self.list_references(input), self.binder.reads_uuids);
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
        let input = self.add_keys(&aggregate.input, columns)?;
        let keys = match aggregate.group_expr.as_slice() {
            // Leading keys take the highest bits of the grouping ID, so the other keys keep theirs.
            [Expr::GroupingSet(GroupingSet::GroupingSets(sets))] => {
                let sets = sets.iter().map(|set| [&input.list_keys()[..], set].concat());
                vec![Expr::GroupingSet(GroupingSet::GroupingSets(sets.collect()))]
            }
            keys => [keys, &input.list_keys()].concat(),
        };
        let calls = input.substitute_all(&aggregate.aggr_expr)?;
        input.map_plan(|input| plan::aggregate(input, keys, calls))
    }

    /// A grouping set without keys has a row even for an outer value without input rows.
    fn add_keys_to_aggregate(&mut self, aggregate: &Aggregate, columns: &[Column]) -> Result<KeyedPlan> {
        let groups = self.group_by_keys(aggregate, columns)?;
        let empty_set_count = match aggregate.group_expr.as_slice() {
            [Expr::GroupingSet(GroupingSet::GroupingSets(sets))] => sets.iter().filter(|set| set.is_empty()).count(),
            keys => usize::from(keys.is_empty()),
        };
        if empty_set_count == 0 {
            return Ok(groups);
        }
        let domain = self.create_domain(columns)?;
        let conditions = groups.create_conditions(|outer| domain.get_key(outer).expect("both have the same keys"));
        let mut rows = plan::join(domain.plan.clone(), groups.plan, JoinType::Left, conditions)?;
        let mut defaults = list_defaults(aggregate)?;
        if !aggregate.group_expr.is_empty() {
            let id = Expr::Column(Column::from_name(Aggregate::INTERNAL_GROUPING_ID));
            // The ID follows the keys, and has a set bit for each of them.
            let total_id = ScalarValue::from(u64::MAX >> (65 - aggregate.group_expr_len()?));
            let total_id = lit(total_id.cast_to(&id.get_type(rows.schema())?)?);
            defaults.push((id.clone(), when(id.clone().is_null(), total_id).otherwise(id.clone())?));
            if empty_set_count > 1 {
                let sets = plan::create_numbers(&self.binder.create_column("set"), empty_set_count)?;
                rows = plan::join(rows, sets, JoinType::Left, [id.is_null()])?;
            }
        }
        let outputs = [fill_defaults(&LogicalPlan::Aggregate(aggregate.clone()), &defaults), domain.list_keys()];
        Ok(KeyedPlan { plan: plan::project(rows, outputs.concat())?, ..domain })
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
            JoinType::Full => return self.add_keys_to_full_join(join, columns),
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
        let other_columns = match self.find_row_identifier(other) {
            Some(_) => columns.to_vec(),
            None => self.list_references(other),
        };
        let other = self.add_keys(other, &other_columns)?;
        let mut conditions =
            other.create_conditions(|outer| kept.get_key(outer).expect("`columns` has every reference"));
        conditions.extend(kept.substitute_all(join.filter.as_slice())?);
        kept.map_plan(|kept| plan::join(kept, other.plan, join_type, conditions))
    }

    /// Each outer value has the unmatched rows of both inputs, so both get all keys.
    fn add_keys_to_full_join(&mut self, join: &Join, columns: &[Column]) -> Result<KeyedPlan> {
        let (left, right) = (self.add_keys(&join.left, columns)?, self.add_keys(&join.right, columns)?);
        let get_left_key = |outer: &Column| left.get_key(outer).expect("both have the same keys");
        let conditions = [right.create_conditions(get_left_key), left.substitute_all(join.filter.as_slice())?].concat();
        let (mut keys, mut definitions) = (Vec::new(), Vec::new());
        for (outer, right_key) in &right.keys {
            let (left_key, key) = (get_left_key(outer), self.binder.create_column(&outer.name));
            definitions.push(when(left_key.clone().is_null(), right_key.clone()).otherwise(left_key)?.alias(&key.name));
            keys.push((outer.clone(), Expr::Column(key)));
        }
        let plan = plan::extend(plan::join(left.plan, right.plan, JoinType::Full, conditions)?, definitions)?;
        Ok(KeyedPlan { plan, keys, has_null_keys: left.has_null_keys || right.has_null_keys })
    }

    fn add_keys_to_asof_join(&mut self, join: &AsOfJoin, columns: &[Column]) -> Result<KeyedPlan> {
        let mut right_operands = join.on.iter().map(|(_, key)| key).chain([&join.match_condition.right]);
        let is_right_keyed = self.depends_on_outer_row(&join.right) || right_operands.any(Expr::contains_outer);
        let left = self.add_keys(&join.left, columns)?;
        let right = self.add_keys(&join.right, if is_right_keyed { columns } else { &[] })?;
        let mut keys = Vec::new();
        for (left_key, right_key) in &join.on {
            keys.push((left.substitute(left_key)?, right.substitute(right_key)?));
        }
        for (outer, right_key) in &right.keys {
            let left_key = left.get_key(outer).expect("both have the same keys");
            // The optimizer makes `IS NULL` of a key without NULLs a constant, which an ASOF join refuses as a key.
            if left_key.nullable(left.plan.schema())? && right_key.nullable(right.plan.schema())? {
                keys.extend(create_null_safe_keys(left_key, right_key.clone(), left.plan.schema())?);
            } else {
                keys.push((left_key, right_key.clone()));
            }
        }
        let AsOfMatch { left: left_time, op, right: right_time } = &*join.match_condition;
        let inequality = AsOfMatch::new(left.substitute(left_time)?, *op, right.substitute(right_time)?);
        left.map_plan(|left| {
            AsOfJoin::try_new(Arc::new(left), Arc::new(right.plan), keys, inequality, join.join_constraint)
                .map(LogicalPlan::AsOfJoin)
        })
    }
}
