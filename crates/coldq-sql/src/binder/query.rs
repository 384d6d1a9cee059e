//! Queries: common table expressions, `VALUES`, sorting and limits.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::{DFSchema, Result, not_impl_err, plan_err};
use datafusion::logical_expr::{EmptyRelation, Expr, LogicalPlan, MaterializedCteId, Values, lit};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;

use super::function_call::split_function_name;
use super::row_order::RowOrder;
use super::scope::Scope;
use super::sharing::calls_random;
use super::{Binder, Relation, ScopeColumn, check_count, is_same_name, plan};
use crate::overloads::{Typed, has_marked_constant};
use crate::parser::NOT_MATERIALIZED_MARKER;

const MAX_COMPUTED_ROW_COUNT: usize = 200;

pub(super) fn count_references(query: &impl ast::Visit, table_name: &str) -> usize {
    let mut reference_count = 0;
    let _ = ast::visit_relations(query, |name| {
        reference_count += usize::from(is_same_name(&split_function_name(name).0, table_name));
        ControlFlow::<()>::Continue(())
    });
    reference_count
}

/// Returns the query of a `WITH` table if the parser has marked `definition` as `NOT MATERIALIZED`.
fn unwrap_not_materialized(definition: &ast::Query) -> Option<&ast::Query> {
    let ast::SetExpr::Query(query) = &*definition.body else { return None };
    (definition.with.as_ref()?.cte_tables.first()?.alias.name.value == NOT_MATERIALIZED_MARKER).then_some(query)
}

/// Whether all references to `table` of the clause `with` share one evaluation of its random values.
fn is_evaluated_once(table: &ast::Cte, with: &ast::With) -> bool {
    let is_recursive = with.recursive && count_references(&table.query, &table.alias.name.value) > 0;
    !is_recursive && unwrap_not_materialized(&table.query).is_none()
}

/// Whether `body` reads `table_name` in a `FROM` clause that is bound and evaluated once for each evaluation of `body`.
#[recursive::recursive]
fn reads_table_directly(body: &ast::SetExpr, table_name: &str) -> bool {
    let is_reader = |factor: &ast::TableFactor| match factor {
        ast::TableFactor::Table { name, args: None, .. } => is_same_name(&split_function_name(name).0, table_name),
        _ => false,
    };
    let select = match body {
        ast::SetExpr::Select(select) => select,
        ast::SetExpr::Query(query) => return reads_table_directly(&query.body, table_name),
        ast::SetExpr::SetOperation { left, right, .. } => {
            return reads_table_directly(left, table_name) || reads_table_directly(right, table_name);
        }
        _ => return false,
    };
    // A later derived table may be lateral without the keyword.
    if let Some(ast::TableFactor::Derived { subquery, .. }) = select.from.first().map(|item| &item.relation)
        && reads_table_directly(&subquery.body, table_name)
    {
        return true;
    }
    select.from.iter().any(|item| is_reader(&item.relation) || item.joins.iter().any(|join| is_reader(&join.relation)))
}

pub(super) fn has_subquery(node: &impl ast::Visit) -> bool {
    struct QueryFinder;
    impl ast::Visitor for QueryFinder {
        type Break = ();

        fn pre_visit_query(&mut self, _query: &ast::Query) -> ControlFlow<()> {
            ControlFlow::Break(())
        }
    }
    node.visit(&mut QueryFinder).is_break()
}

impl Binder<'_> {
    #[recursive::recursive]
    pub(super) fn bind_query(&mut self, query: &ast::Query) -> Result<Relation> {
        let (common_table_count, operand_count) =
            (self.common_tables.len(), self.resolver.added_times.operand_count.get());
        self.bind_common_tables(query, &query.body)?;
        let relation = match (&*query.body, &query.order_by) {
            (ast::SetExpr::Select(select), order_by) => self.bind_select(select, order_by.as_ref())?,
            (body, None) => self.bind_query_body(body)?,
            (body, Some(order_by)) => {
                self.bind_query_body(body).and_then(|relation| self.order_relation(relation, order_by))?
            }
        };
        self.common_tables.truncate(common_table_count);
        self.inspect_added_times(&relation, operand_count)?;
        self.limit_relation(relation, query)
    }

    /// `operand_count` is that of the statement before `relation` was bound. Each query is inspected, since the final plan
    /// lacks one that `DESCRIBE` or `information_schema` only describes.
    pub(super) fn inspect_added_times(&self, relation: &Relation, operand_count: usize) -> Result<()> {
        let added_times = &self.resolver.added_times;
        if added_times.operand_count.get() > operand_count {
            let values = relation.columns.iter().map(|column| &column.value);
            let values = values.chain(relation.order.keys.iter().map(|key| &key.value));
            let outputs = values.enumerate().map(|(index, value)| value.expr.clone().alias(index.to_string()));
            let plan = self.attach_shared_bodies(plan::project(relation.plan.clone(), outputs)?)?;
            added_times.inspect_plan(&self.options.type_rules, plan);
        }
        Ok(())
    }

    #[recursive::recursive]
    pub(super) fn bind_query_body(&mut self, body: &ast::SetExpr) -> Result<Relation> {
        match body {
            ast::SetExpr::Select(select) => self.bind_select(select, None),
            ast::SetExpr::Query(query) => self.bind_query(query),
            ast::SetExpr::SetOperation { .. } => self.bind_set_operation(body),
            ast::SetExpr::Values(values) => self.bind_values(values),
            _ => not_impl_err!("`{body}`; only queries are supported"),
        }
    }

    /// Adds the tables of the `WITH` clause of `query` to the scope. `body` is its body without a recursive term.
    pub(super) fn bind_common_tables(&mut self, query: &ast::Query, body: &ast::SetExpr) -> Result<()> {
        let Some(with) = &query.with else { return Ok(()) };
        with.cte_tables.iter().try_for_each(|ast::Cte { alias, query: marked_definition, .. }| {
            let inlined_definition = unwrap_not_materialized(marked_definition);
            let definition = inlined_definition.unwrap_or(marked_definition);
            let (name, previous_id) = (&alias.name.value, MaterializedCteId::next());
            let own_reference_count = if with.recursive { count_references(definition, name) } else { 0 };
            let relation = match own_reference_count {
                0 => self.bind_query(definition)?.apply_alias(Some(alias))?,
                _ => self.bind_recursive_table(alias, definition)?,
            };
            // One reference in the text may be bound or evaluated many times, as under `COLUMNS` or in a recursive term.
            // A direct reference in a subquery is not, and sharing would keep its correlated filters from being join keys.
            let is_derived_table = !self.outer_scopes.is_empty()
                && with
                    .cte_tables
                    .iter()
                    .filter(|table| is_evaluated_once(table, with))
                    .map(|table| &*table.query.body)
                    .chain([body])
                    .any(|reader| reads_table_directly(reader, name));
            let is_shared = !is_derived_table && calls_random(&relation.plan);
            let read_count = if is_shared { 2 } else { 1 };
            self.define_table(name, relation, read_count * (count_references(query, name) - own_reference_count))?;
            if inlined_definition.is_some() {
                self.mark_per_reference_tables(previous_id);
            }
            Ok(())
        })
    }

    pub(super) fn define_table(&mut self, name: &str, mut relation: Relation, reference_count: usize) -> Result<()> {
        if reference_count > 1 {
            relation = self.rename_columns(relation)?;
            relation.plan = self.share_plan(name, relation.plan)?;
        }
        self.common_tables.push((name.to_owned(), relation));
        Ok(())
    }

    /// Gives every column of the plan a new name, so that it can be joined with another copy of itself.
    pub(super) fn rename_columns(&mut self, mut relation: Relation) -> Result<Relation> {
        let mut outputs = Vec::new();
        let named_values = relation.columns.iter_mut().map(|column| (column.name.as_str(), &mut column.value));
        let mut renamed_values: Vec<(Expr, Typed)> = Vec::new();
        for (hint, value) in named_values.chain(relation.order.keys.iter_mut().map(|key| ("key", &mut key.value))) {
            if !renamed_values.iter().any(|(original, _)| *original == value.expr) {
                let column = self.create_column(hint);
                outputs.push(value.expr.clone().alias(&column.name));
                renamed_values.push((value.expr.clone(), Typed::from_column(column, value.data_type.clone())));
            }
            *value = renamed_values
                .iter()
                .find(|(original, _)| *original == value.expr)
                .expect("it was just added")
                .1
                .clone();
        }
        Ok(Relation { plan: plan::project(relation.plan, outputs)?, ..relation })
    }

    fn bind_values(&mut self, values: &ast::Values) -> Result<Relation> {
        // Binding a subquery twice would take exponential time in nested ones.
        if has_subquery(values) {
            return self.unite_rows(values);
        }
        let mut scope = Scope::new(self, Vec::new());
        let rows = values.rows.iter().map(|row| scope.bind_all(&row.content)).collect::<Result<Vec<_>>>()?;
        if !rows.iter().flatten().all(Typed::is_constant) {
            return self.unite_rows(values);
        }
        let types = self.find_column_types(&rows)?;
        let cast_row = |row: &Vec<Typed>| {
            row.iter()
                .zip(&types)
                .map(|(value, data_type)| self.resolver.cast(value, data_type))
                .collect::<Result<Vec<_>>>()
        };
        let rows = rows.iter().map(cast_row).collect::<Result<Vec<_>>>()?;
        self.create_constant_relation((0..types.len()).map(|index| format!("col{index}")).zip(types).collect(), &rows)
    }

    fn find_column_types(&self, rows: &[Vec<Typed>]) -> Result<Vec<DataType>> {
        if !rows.iter().map(Vec::len).all_equal() {
            return plan_err!("the rows of VALUES have different lengths");
        }
        (0..rows[0].len()).map(|index| self.resolver.find_common_type(rows.iter().map(|row| &row[index]))).collect()
    }

    /// Binds `VALUES` whose entries read an outer query or a subquery, as a union of single rows.
    fn unite_rows(&mut self, values: &ast::Values) -> Result<Relation> {
        check_count("rows of VALUES that are not constant", values.rows.len(), MAX_COMPUTED_ROW_COUNT)?;
        let (mut rows, mut entry_rows) = (Vec::new(), Vec::new());
        for row in &values.rows {
            let mut scope = Scope::new(self, Vec::new());
            let entries = scope.bind_all(&row.content)?;
            let create_item = |(index, value): (usize, &Typed)| ScopeColumn::new(format!("col{index}"), value.clone());
            scope.items = entries.iter().enumerate().map(create_item).collect();
            rows.push(scope.finish_select(plan::create_single_row(), None, Default::default())?);
            entry_rows.push(entries);
        }
        // Literals adapt to the other entries, which they do not in a union.
        for (index, data_type) in self.find_column_types(&entry_rows)?.iter().enumerate() {
            for row in &mut rows {
                row.columns[index].value = self.resolver.cast(&row.columns[index].value, data_type)?;
            }
        }
        self.unite(rows, false)
    }

    pub(super) fn create_constant_relation(
        &mut self,
        columns: Vec<(String, DataType)>,
        rows: &[Vec<Typed>],
    ) -> Result<Relation> {
        let evaluate_entry = |value: &Typed| match has_marked_constant(&value.expr) {
            true => Ok(value.expr.clone()),
            false => value.require_constant("an entry of VALUES").map(lit),
        };
        let evaluate_row = |row: &Vec<Typed>| row.iter().map(evaluate_entry).collect();
        let mut values = rows.iter().map(evaluate_row).collect::<Result<Vec<Vec<Expr>>>>()?;
        (0_i64..).zip(&mut values).for_each(|(row_index, row)| row.push(lit(row_index)));
        let (mut fields, mut scope_columns) = (Vec::new(), Vec::new());
        for (name, data_type) in columns.into_iter().chain([("row_index".to_owned(), DataType::Int64)]) {
            let column = self.create_column(&name);
            fields.push(Field::new(&column.name, data_type.clone(), true));
            scope_columns.push(ScopeColumn::new(name, Typed::from_column(column, data_type)));
        }
        let schema = Arc::new(DFSchema::try_from(Schema::new(fields))?);
        let plan = match values.is_empty() {
            true => LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: false, schema }),
            false => LogicalPlan::Values(Values { schema, values }),
        };
        let order = RowOrder::from_values(scope_columns.pop().map(|row_index| row_index.value));
        Ok(Relation { plan, columns: scope_columns, order })
    }

    fn limit_relation(&mut self, relation: Relation, query: &ast::Query) -> Result<Relation> {
        let (limit, offset) = match &query.limit_clause {
            None => (None, None),
            Some(ast::LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                (limit.as_ref(), offset.as_ref().map(|offset| &offset.value))
            }
            Some(clause) => return not_impl_err!("{clause}"),
        };
        if let Some(limit) = limit
            && let Some(fraction) = Scope::new(self, Vec::new()).bind_fraction(limit)?
        {
            let skipped_count = self.bind_row_count(offset)?.unwrap_or(0);
            return self.limit_to_fraction(relation, fraction, skipped_count);
        }
        if let Some(row_count @ ast::Expr::Subquery(_)) = limit {
            let skipped_count = self.bind_row_count(offset)?.unwrap_or(0);
            return self.limit_to_subquery(relation, row_count, skipped_count);
        }
        let mut row_count = self.bind_row_count(limit)?;
        if let Some(fetch) = &query.fetch {
            if fetch.with_ties || fetch.percent {
                return not_impl_err!("{fetch}");
            }
            row_count = if fetch.quantity.is_some() { self.bind_row_count(fetch.quantity.as_ref())? } else { Some(1) };
        }
        let skipped_count = self.bind_row_count(offset)?;
        if row_count.is_none() && skipped_count.is_none() {
            return Ok(relation);
        }
        Ok(Relation {
            plan: plan::limit(self.sort_plan(relation.plan, &relation.order)?, skipped_count, row_count),
            ..relation
        })
    }

    pub(super) fn bind_row_count(&mut self, expr: Option<&ast::Expr>) -> Result<Option<i64>> {
        let count = Scope::new(self, Vec::new()).bind_all(expr)?.pop().filter(|count| !count.is_null_literal());
        match count.map(|count| self.resolver.require_integer(&count, "LIMIT or OFFSET")).transpose()? {
            Some(count @ ..0) => plan_err!("LIMIT and OFFSET must not be negative, but one is {count}"),
            count => Ok(count),
        }
    }
}
