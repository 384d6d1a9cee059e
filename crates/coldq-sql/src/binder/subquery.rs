//! Subqueries in expressions, planned as joins.
//!
//! `EXISTS` and `IN` as a whole conjunct of a filter become semi and anti joins. Everything else becomes a scalar
//! aggregate that is joined to the outer rows. No join needs to know about NULLs beyond its keys, so all of them can
//! be partitioned.

use std::ops::ControlFlow;

use coldq_functions::types::BOOLEAN;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, JoinType, Result, not_impl_err, plan_err};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{Expr, LogicalPlan, Operator, lit};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;

use super::aggregation::Grouping;
use super::decorrelation::{inline_projections, resolve_outer_references};
use super::function_call::BoundCall;
use super::random::{define_random_columns, reads_random_column, restore_random_calls};
use super::row_order::RowOrder;
use super::scope::{Scope, convert_to_outer_reference, reads_any};
use super::{OuterScope, Relation, ScopeColumn, check_count, is_same_name, plan};
use crate::overloads::Typed;

const MAX_SUBQUERY_COUNT: usize = 200;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Kind {
    Scalar,
    Exists,
    /// `operands operator ANY (subquery)`.
    Any(Operator),
}

#[derive(Debug, Clone)]
pub(super) struct Subquery {
    kind: Kind,
    relation: Relation,
    /// The values of the outer query that are compared with the subquery's rows.
    operands: Vec<Typed>,
    /// The outer aggregates, select items and macro arguments that the subquery reads, and the outer columns that stand for them.
    arguments: Vec<(Column, Typed)>,
}

impl Subquery {
    /// Returns the expressions of the outer query that the subquery depends on.
    pub fn iterate_inputs(&self) -> impl Iterator<Item = &Typed> {
        self.operands.iter().chain(self.arguments.iter().map(|(_, value)| value))
    }

    pub fn iterate_inputs_mut(&mut self) -> impl Iterator<Item = &mut Typed> {
        self.operands.iter_mut().chain(self.arguments.iter_mut().map(|(_, value)| value))
    }

    /// Whether the subquery or one of its inputs reads a column of `rows`.
    fn reads_rows(&self, rows: &LogicalPlan) -> bool {
        let references = plan::list_outer_references(&self.relation.plan);
        let operand_columns = self.iterate_inputs().flat_map(|operand| operand.expr.column_refs());
        references.iter().chain(operand_columns).any(|column| plan::has_column(rows, column))
    }

    fn list_values(&self) -> Vec<Typed> {
        self.relation.columns.iter().map(|column| column.value.clone()).collect()
    }
}

/// Whether `query` has `name` as an unqualified identifier.
fn has_identifier(query: &ast::Query, name: &str) -> bool {
    let find_name = |expr: &ast::Expr| match expr {
        ast::Expr::Identifier(identifier) if is_same_name(&identifier.value, name) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    ast::visit_expressions(query, find_name).is_break()
}

fn test_any_null(fields: &[Typed]) -> Expr {
    fields.iter().map(|field| field.expr.clone().is_null()).fold(lit(false), Expr::or)
}

impl Scope<'_, '_> {
    pub fn bind_scalar_subquery(&mut self, query: &ast::Query) -> Result<Typed> {
        let subquery = self.bind_subquery(Kind::Scalar, query, Vec::new())?;
        self.register_subquery(subquery)
    }

    /// Returns the value in the one row and column of `relation`.
    pub fn read_single_value(&mut self, relation: Relation) -> Result<Typed> {
        self.register_subquery(Subquery { kind: Kind::Scalar, relation, operands: Vec::new(), arguments: Vec::new() })
    }

    /// `ARRAY(query)`.
    pub fn bind_list_subquery(&mut self, query: &ast::Query) -> Result<Typed> {
        let subquery = self.bind_subquery(Kind::Scalar, query, Vec::new())?;
        let rows = subquery.relation;
        let mut scope = Scope::new(self.binder, Vec::new());
        scope.input_order = rows.order;
        let list = scope.register_aggregate(BoundCall::new(
            "list",
            rows.columns.into_iter().map(|column| column.value).collect(),
        ))?;
        let (plan, _) = scope.plan_aggregation(rows.plan, &Grouping::from_keys(Vec::new()))?;
        let relation = Relation { plan, columns: vec![ScopeColumn::new("list", list)], order: RowOrder::default() };
        let list = self.register_subquery(Subquery { relation, ..subquery })?;
        self.resolver.coalesce(&[list, self.resolver.create_list(&[])?])
    }

    pub fn bind_exists_subquery(&mut self, query: &ast::Query) -> Result<Typed> {
        let subquery = self.bind_subquery(Kind::Exists, query, Vec::new())?;
        self.register_subquery(subquery)
    }

    pub fn bind_any_subquery(&mut self, operand: &ast::Expr, operator: Operator, query: &ast::Query) -> Result<Typed> {
        let operands = self.bind_row(operand)?;
        let mut subquery = self.bind_subquery(Kind::Any(operator), query, operands)?;
        if subquery.operands.len() > 1 && !matches!(operator, Operator::Eq | Operator::NotEq) {
            self.pack_rows(&mut subquery)?;
        }
        let is_tuple = |item: &ast::SelectItem| matches!(item, ast::SelectItem::UnnamedExpr(ast::Expr::Tuple(_)));
        let selects_tuple = query.body.as_select().is_some_and(|select| select.projection.iter().all(is_tuple));
        if let ([tuple], [_, _, ..], Operator::Eq) = (&subquery.relation.columns[..], &subquery.operands[..], operator)
            && selects_tuple
        {
            // Inside a tuple, NULL equals NULL.
            let fields = self.resolver.list_fields(&tuple.value)?.into_iter();
            subquery.relation.columns = fields.map(|(name, value)| ScopeColumn::new(name, value)).collect();
            subquery.relation = self.binder.rename_columns(subquery.relation)?;
            subquery.kind = Kind::Any(Operator::IsNotDistinctFrom);
        }
        self.register_subquery(subquery)
    }

    /// Makes one tuple of the operands and one of the subquery's columns. In their order, NULL is above every value.
    fn pack_rows(&mut self, subquery: &mut Subquery) -> Result<()> {
        let mut values = subquery.list_values();
        if let [tuple] = values.as_slice() {
            values = self.resolver.list_fields(tuple)?.into_iter().map(|(_, value)| value).collect();
        }
        if values.len() != subquery.operands.len() {
            return plan_err!("a subquery returns {} columns, expected {}", values.len(), subquery.operands.len());
        }
        for (operand, value) in subquery.operands.iter_mut().zip(&mut values) {
            let common = self.resolver.find_comparison_type([&*operand, &*value])?;
            (*operand, *value) = (self.resolver.cast(operand, &common)?, self.resolver.cast(value, &common)?);
        }
        subquery.operands = vec![self.resolver.call_function("row", &subquery.operands)?];
        subquery.relation.columns = vec![ScopeColumn::new("row", self.resolver.call_function("row", &values)?)];
        subquery.relation = self.binder.rename_columns(subquery.relation.clone())?;
        Ok(())
    }

    fn has_aggregate_window_or_unnest(&self, expr: &Expr) -> bool {
        self.has_aggregate(expr) || self.has_window(expr) || reads_any(expr, &self.unnested_lists)
    }

    /// Returns the select items whose aliases the subquery `query` may read. The row of a table hides an alias.
    fn list_visible_aliases(&self, query: &ast::Query) -> Vec<ScopeColumn> {
        let is_hidden = |item: &ScopeColumn| {
            let mut outer_columns =
                self.binder.outer_scopes.iter().flat_map(|scope| scope.columns.iter().chain(&scope.aliases));
            self.columns.iter().any(|column| column.belongs_to(&item.name))
                || (self.prefers_outer_columns && outer_columns.any(|column| is_same_name(&column.name, &item.name)))
                || (self.is_before_aggregation && self.has_aggregate_window_or_unnest(&item.value.expr))
        };
        let items = self.items.iter().rev().filter(|item| item.is_alias && has_identifier(query, &item.name));
        items.unique_by(|item| item.name.to_ascii_lowercase()).filter(|item| !is_hidden(item)).cloned().collect()
    }

    /// The parameters of enclosing macros hide this scope's columns.
    fn bind_subquery(&mut self, kind: Kind, query: &ast::Query, operands: Vec<Typed>) -> Result<Subquery> {
        let parameters = self.parameters.iter().rev().unique_by(|parameter| parameter.name.to_ascii_lowercase());
        let mut parameters =
            parameters.map(|parameter| ScopeColumn { is_parameter: true, ..parameter.clone() }).collect_vec();
        let (mut aliases, mut arguments) = (self.list_visible_aliases(query), Vec::new());
        let column_parameters = parameters.iter_mut().filter(|parameter| parameter.value.expr.any_column_refs());
        for input in column_parameters.chain(&mut aliases) {
            let column = self.binder.create_column(&input.name);
            let value = Typed::from_column(column.clone(), input.value.data_type.clone());
            arguments.push((column, std::mem::replace(&mut input.value, value)));
        }
        let scope = OuterScope { columns: self.columns.clone(), aliases, aggregates: Some(Vec::new()) };
        let (relation, scope) = self
            .binder
            .bind_in_scope(scope, |binder| binder.bind_correlated(&parameters, |binder| binder.bind_query(query)))?;
        arguments.extend(self.register_subquery_aggregates(scope)?);
        arguments.retain(|(column, _)| plan::list_outer_references(&relation.plan).contains(column));
        Ok(Subquery { kind, relation, operands, arguments })
    }

    fn register_subquery(&mut self, subquery: Subquery) -> Result<Typed> {
        let (kind, relation, operands) = (subquery.kind, &subquery.relation, &subquery.operands);
        check_count("subqueries in one SELECT", self.subqueries.len() + 1, MAX_SUBQUERY_COUNT)?;
        let (expected_count, actual_count) = (operands.len().max(1), relation.columns.len());
        if kind != Kind::Exists && actual_count != expected_count {
            return plan_err!("a subquery returns {actual_count} columns, expected {expected_count}");
        }
        let data_type = if kind == Kind::Scalar { relation.columns[0].value.data_type.clone() } else { BOOLEAN };
        if data_type == DataType::Null {
            return Typed::create_null(&data_type);
        }
        let column = self.binder.create_column("subquery");
        self.subqueries.push((column.clone(), subquery));
        Ok(Typed::from_column(column, data_type))
    }

    /// Joins `input` with the subqueries of `expr`, and checks that it then has every column that `expr` reads.
    pub fn prepare_input(&mut self, mut input: LogicalPlan, expr: &Expr, clause: &str) -> Result<LogicalPlan> {
        for (column, subquery) in self.list_subqueries(expr) {
            if !plan::has_column(&input, &column) {
                input = self.join_subquery(input, &column, subquery, clause)?;
            }
        }
        let input = define_random_columns(input, expr)?;
        self.check_columns(&input, expr, clause)?;
        Ok(input)
    }

    pub fn has_subquery_on_both_inputs(&self, condition: &Expr, inputs: [&LogicalPlan; 2]) -> bool {
        self.list_subqueries(condition).iter().any(|(_, subquery)| inputs.iter().all(|rows| subquery.reads_rows(rows)))
    }

    /// Joins each subquery of a join's `condition` to the input whose columns it reads.
    pub fn prepare_join_inputs(
        &mut self,
        mut left: LogicalPlan,
        mut right: LogicalPlan,
        condition: &Expr,
    ) -> Result<(LogicalPlan, LogicalPlan)> {
        for (column, subquery) in self.list_subqueries(condition) {
            match [&left, &right].map(|side| subquery.reads_rows(side)) {
                [true, true] => return not_impl_err!("a subquery in ON that reads both inputs of an ASOF JOIN"),
                [_, false] => left = self.join_subquery(left, &column, subquery, "ON")?,
                [_, true] => right = self.join_subquery(right, &column, subquery, "ON")?,
            }
        }
        if self.has_aggregate_window_or_unnest(condition) {
            return plan_err!("ON cannot contain an aggregate, a window function or unnest");
        }
        Ok((left, right))
    }

    /// Whether `expr` reads a column of the input rows, directly or through a subquery.
    pub fn reads_input_row(&self, expr: &Expr) -> bool {
        restore_random_calls(expr).column_refs().into_iter().any(|column| {
            let Some((_, subquery)) = self.subqueries.iter().find(|(result, _)| result == column) else { return true };
            let references = plan::list_outer_references(&subquery.relation.plan);
            let is_referenced =
                |input: &ScopeColumn| input.value.expr.column_refs().into_iter().any(|own| references.contains(own));
            self.iterate_inputs().any(is_referenced)
                || subquery.iterate_inputs().any(|input| self.reads_input_row(&input.expr))
        })
    }

    fn list_subqueries(&self, expr: &Expr) -> Vec<(Column, Subquery)> {
        let columns = expr.column_refs();
        self.subqueries.iter().filter(|(column, _)| columns.contains(column)).cloned().collect()
    }

    pub fn plan_filter(&mut self, input: LogicalPlan, condition: Expr, clause: &str) -> Result<LogicalPlan> {
        // Correlated conjuncts go on top, where decorrelation finds them first.
        let (mut late_conjuncts, early_conjuncts): (Vec<Expr>, Vec<Expr>) =
            split_conjunction_owned(condition).into_iter().partition(|conjunct| {
                conjunct.contains_outer() || reads_any(conjunct, &self.subqueries) || reads_random_column(conjunct)
            });
        early_conjuncts.iter().try_for_each(|conjunct| self.check_columns(&input, conjunct, clause))?;
        let mut plan = plan::filter(input, early_conjuncts)?;
        // Decorrelation copies `plan`, which must be materialized once it has a random column.
        late_conjuncts.sort_by_key(|conjunct| reads_random_column(conjunct) && !reads_any(conjunct, &self.subqueries));
        let mut remaining_conjuncts = Vec::new();
        for conjunct in late_conjuncts {
            let (tested, is_negated) =
                if let Expr::Not(operand) = &conjunct { (&**operand, true) } else { (&conjunct, false) };
            let subquery = self.subqueries.iter().find(|(column, _)| tested.try_as_col() == Some(column));
            match subquery.map(|(_, subquery)| subquery.clone()) {
                Some(subquery) if self.is_semi_join(&subquery) => {
                    plan = self.join_existence(plan, subquery, is_negated, clause)?
                }
                _ => {
                    plan = self.prepare_input(plan, &conjunct, clause)?;
                    remaining_conjuncts.push(conjunct);
                }
            }
        }
        plan::filter(plan, remaining_conjuncts)
    }

    /// Whether a semi or anti join on the subquery would have an equality to partition by, or at least a condition.
    fn is_semi_join(&self, subquery: &Subquery) -> bool {
        match subquery.kind {
            Kind::Scalar => false,
            Kind::Exists => !plan::list_outer_references(&subquery.relation.plan).is_empty(),
            Kind::Any(operator) => matches!(operator, Operator::Eq | Operator::IsNotDistinctFrom),
        }
    }

    /// Checks the subquery's references to `input`, and turns its operands into columns of `input`.
    fn prepare_operands(
        &mut self,
        mut input: LogicalPlan,
        subquery: &mut Subquery,
        clause: &str,
    ) -> Result<LogicalPlan> {
        for column in plan::list_outer_references(&subquery.relation.plan) {
            if self.columns.iter().any(|own| own.value.expr.column_refs().contains(&column)) {
                self.check_columns(&input, &Expr::Column(column), clause)?;
            }
        }
        let (mut definitions, values) = (Vec::new(), subquery.list_values());
        for (column, value) in &subquery.arguments {
            input = self.prepare_input(input, &value.expr, clause)?;
            if !plan::has_column(&input, column) {
                definitions.push(value.expr.clone().alias(&column.name));
            }
        }
        for (operand, value) in subquery.operands.iter_mut().zip(&values) {
            input = self.prepare_input(input, &operand.expr, clause)?;
            let common =
                self.resolver.find_comparison_type([&*operand, value]).unwrap_or_else(|_| operand.data_type.clone());
            *operand = self.binder.define_column(&self.resolver.cast(operand, &common)?, "operand", &mut definitions);
        }
        plan::extend(input, definitions)
    }

    fn join_existence(
        &mut self,
        input: LogicalPlan,
        mut subquery: Subquery,
        is_negated: bool,
        clause: &str,
    ) -> Result<LogicalPlan> {
        let mut input = self.prepare_operands(input, &mut subquery, clause)?;
        let mut conditions = Vec::new();
        if let Kind::Any(operator) = subquery.kind {
            let condition = self.compare_rows(&subquery.operands, operator, &subquery.list_values())?;
            let is_negated = is_negated && operator == Operator::Eq;
            if is_negated && subquery.operands.len() > 1 {
                subquery.relation.plan = self.binder.share_plan("subquery", subquery.relation.plan)?;
                input = self.drop_unknown_tuples(input, &subquery, &condition)?;
            } else if is_negated {
                let has_unknown = self.binder.create_column("has_unknown");
                subquery.relation.plan = self.binder.share_plan("subquery", subquery.relation.plan)?;
                input = self.join_unknown_test(input, &subquery, &has_unknown)?;
                input = plan::filter(input, [!Expr::Column(has_unknown)])?;
            }
            conditions.push(condition);
        }
        let rows = inline_projections(subquery.relation.plan, &mut conditions)?;
        self.binder.join_laterally(
            input,
            rows,
            if is_negated { JoinType::LeftAnti } else { JoinType::LeftSemi },
            conditions,
        )
    }

    /// Drops the rows of `input` for which `comparison` with some row of the subquery is NULL. Only a pair with a NULL
    /// field can give that, so the other pairs are not compared.
    fn drop_unknown_tuples(
        &mut self,
        mut input: LogicalPlan,
        subquery: &Subquery,
        comparison: &Expr,
    ) -> Result<LogicalPlan> {
        let [is_operand_partial, is_value_partial] =
            [&subquery.operands, &subquery.list_values()].map(|fields| test_any_null(fields));
        // The equality is a join key, on which complete operands find only the few partial values.
        for condition in [is_value_partial.clone(), is_operand_partial.eq(!is_value_partial)] {
            self.binder.charge_expansion(&subquery.relation.plan)?;
            let mut conditions = vec![condition, comparison.clone().is_null()];
            let rows = inline_projections(subquery.relation.plan.clone(), &mut conditions)?;
            input = self.binder.join_laterally(input, rows, JoinType::LeftAnti, conditions)?;
        }
        Ok(input)
    }

    /// Adds the value of `subquery` to `input` as `column`.
    fn join_subquery(
        &mut self,
        input: LogicalPlan,
        column: &Column,
        mut subquery: Subquery,
        clause: &str,
    ) -> Result<LogicalPlan> {
        let input = self.prepare_operands(input, &mut subquery, clause)?;
        let (resolver, values, rows) = (self.resolver, subquery.list_values(), subquery.relation.plan.clone());
        match subquery.kind {
            Kind::Scalar => {
                let mut value = [values[0].expr.clone()];
                let source = inline_projections(rows.clone(), &mut value)?;
                if matches!(&source, LogicalPlan::Aggregate(aggregate) if aggregate.group_expr.is_empty()) {
                    return self.join_scalar_aggregate(input, source, std::mem::take(&mut value[0]), column);
                }
                let (summary, [count, first]) = self.summarize(rows, [("count", None), ("first", Some(&values[0]))])?;
                let message = Typed::from_text("a subquery used as a value returned more than one row");
                let failure = (count.expr.gt(lit(1_i64)), resolver.call_function("error", &[message])?);
                self.join_scalar_aggregate(
                    input,
                    summary,
                    resolver.create_case(vec![failure], Some(first))?.expr,
                    column,
                )
            }
            Kind::Exists if plan::list_outer_references(&rows).is_empty() => {
                self.join_nonempty_test(input, plan::limit(rows, None, Some(1)), column)
            }
            Kind::Exists => self.join_nonempty_test(input, rows, column),
            Kind::Any(operator) => {
                subquery.relation.plan = self.binder.share_plan("subquery", rows)?;
                self.join_any(input, &subquery, operator, column)
            }
        }
    }

    /// `ANY` is true if a comparison is true, else NULL if one is NULL, else false.
    fn join_any(
        &mut self,
        input: LogicalPlan,
        subquery: &Subquery,
        operator: Operator,
        column: &Column,
    ) -> Result<LogicalPlan> {
        let (values, rows) = (subquery.list_values(), subquery.relation.plan.clone());
        let operands = subquery.operands.iter().map(convert_to_outer_reference).collect::<Result<Vec<_>>>()?;
        self.binder.charge_expansion(&rows)?;
        let comparison = self.compare_rows(&operands, operator, &values)?;
        let [has_match, has_unknown] = ["has_match", "has_unknown"].map(|hint| self.binder.create_column(hint));
        let mut plan = if operator != Operator::Eq && operands.len() == 1 {
            // Only the extremes can decide an inequality.
            let (summary, extremes) =
                self.summarize(rows.clone(), [("min", Some(&values[0])), ("max", Some(&values[0]))])?;
            let [minimum, maximum] = extremes.map(|extreme| self.compare_rows(&operands, operator, &[extreme]));
            self.join_scalar_aggregate(input, summary, minimum?.or(maximum?).is_true(), &has_match)?
        } else {
            self.join_nonempty_test(input, plan::filter(rows.clone(), [comparison.clone()])?, &has_match)?
        };
        plan = match operands.len() {
            1 => self.join_unknown_test(plan, subquery, &has_unknown)?,
            _ => {
                // Only a pair with a NULL field can give NULL, so one side of each join has few rows.
                let mut tests = Vec::new();
                for fields in [&values, &operands] {
                    self.binder.charge_expansion(&rows)?;
                    let pairs = plan::filter(rows.clone(), [test_any_null(fields), comparison.clone().is_null()])?;
                    let test = self.binder.create_column("has_unknown");
                    plan = self.join_nonempty_test(plan, pairs, &test)?;
                    tests.push(Expr::Column(test));
                }
                plan::extend(plan, vec![tests.into_iter().fold(lit(false), Expr::or).alias(&has_unknown.name)])?
            }
        };
        let branches = vec![
            (Expr::Column(has_match), Typed::from_value(true)),
            (!Expr::Column(has_unknown), Typed::from_value(false)),
        ];
        plan::extend(plan, vec![self.resolver.create_case(branches, None)?.expr.alias(&column.name)])
    }

    fn join_nonempty_test(&mut self, input: LogicalPlan, rows: LogicalPlan, column: &Column) -> Result<LogicalPlan> {
        let (summary, [count]) = self.summarize(rows, [("count", None)])?;
        self.join_scalar_aggregate(input, summary, count.expr.gt(lit(0_i64)), column)
    }

    /// Adds whether comparing the one operand with some row of the subquery gives NULL.
    fn join_unknown_test(&mut self, input: LogicalPlan, subquery: &Subquery, column: &Column) -> Result<LogicalPlan> {
        // This is the second copy of the subquery's plan, so nesting doubles the size.
        self.binder.charge_expansion(&subquery.relation.plan)?;
        let counts = [("count", None), ("count", Some(&subquery.relation.columns[0].value))];
        let (summary, [row_count, value_count]) = self.summarize(subquery.relation.plan.clone(), counts)?;
        let is_operand_null = convert_to_outer_reference(&subquery.operands[0])?.expr.is_null();
        let has_unknown =
            row_count.expr.clone().gt(value_count.expr).or(row_count.expr.gt(lit(0_i64)).and(is_operand_null));
        self.join_scalar_aggregate(input, summary, has_unknown, column)
    }

    /// Aggregates all of `rows` into one row.
    fn summarize<const N: usize>(
        &mut self,
        rows: LogicalPlan,
        calls: [(&str, Option<&Typed>); N],
    ) -> Result<(LogicalPlan, [Typed; N])> {
        let mut scope = Scope::new(self.binder, Vec::new());
        let results = calls.map(|(name, argument)| {
            scope.register_aggregate(BoundCall::new(name, argument.into_iter().cloned().collect()))
        });
        let results = results.into_iter().collect::<Result<Vec<_>>>()?;
        let (summary, _) = scope.plan_aggregation(rows, &Grouping::from_keys(Vec::new()))?;
        Ok((summary, results.try_into().expect("each call has one result")))
    }

    /// Adds `value`, an expression over the one row of `summary`, to `input` as `column`.
    fn join_scalar_aggregate(
        &mut self,
        mut input: LogicalPlan,
        summary: LogicalPlan,
        value: Expr,
        column: &Column,
    ) -> Result<LogicalPlan> {
        let LogicalPlan::Aggregate(aggregate) = &summary else { unreachable!("a summary is an aggregate") };
        let is_correlated = plan::list_outer_references(&summary).iter().any(|outer| plan::has_column(&input, outer))
            || self.binder.find_random_subquery(&summary, &input).is_some();
        if !is_correlated && !value.contains_outer() {
            return plan::join(input, plan::project(summary, [value.alias(&column.name)])?, JoinType::Inner, []);
        }
        let mut value = resolve_outer_references(value, &input)?;
        if !is_correlated {
            let outputs = plan::list_columns(&input);
            let joined = plan::join(input, summary, JoinType::Inner, [])?;
            return plan::project(joined, outputs.into_iter().chain([value.alias(&column.name)]));
        }
        let (groups, conditions, defaults) = self.binder.decorrelate_scalar_aggregate(&mut input, aggregate)?;
        value = plan::replace_subexpressions(value, |node| {
            defaults.iter().find(|(result, _)| result == node).map(|(_, filled)| filled.clone())
        })?;
        let outputs = plan::list_columns(&input);
        let joined = plan::join(input, groups, JoinType::Left, conditions)?;
        plan::project(joined, outputs.into_iter().chain([value.alias(&column.name)]))
    }
}
