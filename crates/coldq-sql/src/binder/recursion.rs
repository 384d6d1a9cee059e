//! `WITH RECURSIVE`.

use std::sync::Arc;

use coldq_functions::types::has_interval;
use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinType, Result, TableReference, not_impl_err, plan_err};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{
    Expr, LogicalPlan, LogicalPlanBuilder, MaterializedCteId, MaterializedCtePlan, RecursiveQuery, Window,
};
use datafusion::sql::sqlparser::ast::{self, SetExpr, SetOperator, SetQuantifier};

use super::row_order::RowOrder;
use super::sharing::get_scanned_id;
use super::window::create_row_number;
use super::{Binder, Relation, ScopeColumn, plan};
use crate::overloads::Typed;

/// Whether `plan` reads the previous iteration of a recursive table that is not defined inside it.
pub(super) fn reads_work_table(plan: &LogicalPlan) -> bool {
    let nodes = plan::list_nodes(plan);
    let is_defined =
        |name: &str| nodes.iter().any(|node| matches!(node, LogicalPlan::RecursiveQuery(query) if query.name == name));
    nodes.iter().any(|node| {
        matches!(node, LogicalPlan::TableScan(scan)
            if scan.table_name.schema() == Some(WORK_SCHEMA)
                && !is_defined(scan.table_name.table()))
    })
}

/// Whether `plan` only filters and projects the numbered rows of the previous iteration.
pub(super) fn keeps_work_table_order(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) => keeps_work_table_order(plan.inputs()[0]),
        LogicalPlan::Window(window) => window.input.inputs().is_empty() && reads_work_table(&window.input),
        _ => false,
    }
}

/// Whether `query` may have no initial rows, and its recursive term may give rows even then.
pub(super) fn may_start_in_recursive_term(query: &RecursiveQuery) -> bool {
    !is_never_empty(&query.static_term) && !needs_previous_rows(&query.recursive_term, &query.name, &[])
}

#[recursive::recursive]
fn is_never_empty(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::EmptyRelation(relation) => relation.produce_one_row,
        LogicalPlan::Values(values) => !values.values.is_empty(),
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.is_empty(),
        LogicalPlan::Projection(_) | LogicalPlan::Sort(_) | LogicalPlan::Window(_) | LogicalPlan::Union(_) => {
            plan.inputs().into_iter().any(is_never_empty)
        }
        _ => false,
    }
}

/// Whether `plan` is certain to be empty if the work table `name` and the shared tables with `table_ids` are.
#[recursive::recursive]
fn needs_previous_rows(plan: &LogicalPlan, name: &str, table_ids: &[MaterializedCteId]) -> bool {
    let needs_rows = |input: &LogicalPlan| needs_previous_rows(input, name, table_ids);
    match plan {
        LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(table)) => {
            let new_id = needs_rows(table.body()).then(|| table.id());
            needs_previous_rows(table.continuation(), name, &[table_ids, new_id.as_slice()].concat())
        }
        LogicalPlan::Aggregate(aggregate) => {
            !matches!(aggregate.group_expr[..], [] | [Expr::GroupingSet(_)]) && needs_rows(&aggregate.input)
        }
        LogicalPlan::Join(join) => match join.join_type {
            JoinType::Inner | JoinType::LeftSemi => needs_rows(&join.left) || needs_rows(&join.right),
            JoinType::Left | JoinType::LeftAnti | JoinType::LeftMark => needs_rows(&join.left),
            JoinType::Right => needs_rows(&join.right),
            _ => needs_rows(&join.left) && needs_rows(&join.right),
        },
        LogicalPlan::AsOfJoin(join) => needs_rows(&join.left),
        LogicalPlan::Projection(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Window(_)
        | LogicalPlan::Unnest(_)
        | LogicalPlan::Union(_) => plan.inputs().into_iter().all(needs_rows),
        _ => is_work_table_scan(plan, name) || get_scanned_id(plan).is_some_and(|id| table_ids.contains(&id)),
    }
}

/// Qualifies the names of work tables. No other scan has a schema.
const WORK_SCHEMA: &str = "work";

/// Ends the name of a work table in each scan of a recursive term but the first.
pub const REPEATED_WORK_TABLE_SUFFIX: &str = " repeated";

impl Binder<'_> {
    /// Binds a common table expression whose query reads its own name. The first input of its union fixes the types.
    pub(super) fn bind_recursive_table(&mut self, alias: &ast::TableAlias, query: &ast::Query) -> Result<Relation> {
        let name = &alias.name.value;
        let SetExpr::SetOperation { left, op: SetOperator::Union, set_quantifier, right } = &*query.body else {
            return self.bind_query(query)?.apply_alias(Some(alias));
        };
        let is_distinct = *set_quantifier != SetQuantifier::All;
        let is_by_name = !matches!(set_quantifier, SetQuantifier::All | SetQuantifier::Distinct | SetQuantifier::None);
        if is_by_name || query.order_by.is_some() || query.limit_clause.is_some() || query.fetch.is_some() {
            return plan_err!("the union of recursive table `{name}` cannot have BY NAME, ORDER BY or LIMIT");
        }
        let common_table_count = self.common_tables.len();
        self.bind_common_tables(query, left)?;
        let initial = self.bind_query_body(left)?.apply_alias(Some(alias))?;
        let mut columns = Vec::new();
        for column in &initial.columns {
            let value = Typed::from_column(self.create_column(&column.name), column.value.data_type.clone());
            columns.push(ScopeColumn { value, ..column.clone() });
        }
        if is_distinct && columns.iter().any(|column| has_interval(&column.value.data_type)) {
            return not_impl_err!("an interval in a recursive UNION without ALL");
        }
        let work_table_name = self.create_column("recursion").name;
        let work_table = self.number_rows(scan_work_table(&work_table_name, &columns)?)?;
        self.common_tables.push((name.clone(), work_table));
        let (table_count, random_column_count) = (self.materialized_tables.len(), self.random_columns.len());
        let step = self.bind_query_body(right)?.apply_alias(None)?;
        self.common_tables.truncate(common_table_count);
        if step.columns.len() != columns.len() {
            let (initial_count, step_count) = (columns.len(), step.columns.len());
            return plan_err!("the inputs of recursive table `{name}` have {initial_count} and {step_count} columns");
        }
        let project_term = |term: Relation| {
            let cast_value = |(source, target): (&ScopeColumn, &ScopeColumn)| {
                Ok(self.resolver.cast(&source.value, &target.value.data_type)?.expr.alias(get_field_name(target)))
            };
            let outputs = term.columns.iter().zip(&columns).map(cast_value).collect::<Result<Vec<_>>>()?;
            let is_sorted = term.order.requested_key_count == 0 && keeps_work_table_order(&term.plan);
            let rows = if is_sorted { term.plan } else { self.sort_plan(term.plan, &term.order)? };
            plan::project(rows, outputs)
        };
        let (step, initial) = (project_term(step)?, project_term(initial)?);
        let step = self.attach_iteration_tables(step, table_count, random_column_count)?;
        let step = Arc::new(rename_repeated_scans(step, &work_table_name)?);
        let query = RecursiveQuery::try_new(work_table_name, Arc::new(initial), step, is_distinct)?;
        // A column of the initial rows may be NULL in later ones.
        let schema = Arc::new(create_schema(&columns).try_into()?);
        let plan = LogicalPlan::RecursiveQuery(RecursiveQuery { schema, ..query });
        if !plan::list_outer_references(&plan).is_empty() {
            return not_impl_err!("a correlated reference from inside recursive table `{name}`");
        }
        self.number_rows(Relation { plan, columns, order: RowOrder::default() })
    }

    /// Orders the rows as they are produced. One task iterates, and both terms are sorted, so that is reproducible.
    fn number_rows(&mut self, Relation { plan, columns, .. }: Relation) -> Result<Relation> {
        let row_number = self.create_column("row_number");
        let window =
            Window::try_new(vec![create_row_number(Vec::new(), Vec::new()).alias(&row_number.name)], Arc::new(plan))?;
        let order = RowOrder::from_values([Typed::from_column(row_number, DataType::UInt64)]);
        Ok(Relation { plan: LogicalPlan::Window(window), columns, order })
    }
}

/// DataFusion refuses a term that scans its work table twice, so the later scans get [`REPEATED_WORK_TABLE_SUFFIX`].
pub(super) fn rename_repeated_scans(term: LogicalPlan, name: &str) -> Result<LogicalPlan> {
    let (table_name, mut is_first) = (TableReference::partial(WORK_SCHEMA, name), true);
    let rename_scan = |node: LogicalPlan| match node {
        LogicalPlan::TableScan(mut scan) if scan.table_name == table_name && !std::mem::take(&mut is_first) => {
            let table = CteWorkTable::new(&format!("{name}{REPEATED_WORK_TABLE_SUFFIX}"), scan.source.schema());
            scan.source = provider_as_source(Arc::new(table));
            Ok(Transformed::yes(LogicalPlan::TableScan(scan)))
        }
        other => Ok(Transformed::no(other)),
    };
    term.transform_up(rename_scan).data()
}

fn get_field_name(column: &ScopeColumn) -> &str {
    &column.value.expr.try_as_col().expect("a recursive table has plain columns").name
}

fn create_schema(columns: &[ScopeColumn]) -> Schema {
    let create_field = |column: &ScopeColumn| Field::new(get_field_name(column), column.value.data_type.clone(), true);
    Schema::new(columns.iter().map(create_field).collect::<Vec<_>>())
}

pub(super) fn is_work_table_scan(node: &LogicalPlan, name: &str) -> bool {
    matches!(node, LogicalPlan::TableScan(scan) if scan.table_name == TableReference::partial(WORK_SCHEMA, name))
}

pub(super) fn create_work_table_scan(name: &str, schema: Schema) -> Result<LogicalPlan> {
    let source = provider_as_source(Arc::new(CteWorkTable::new(name, Arc::new(schema))));
    LogicalPlanBuilder::scan(TableReference::partial(WORK_SCHEMA, name), source, None)?.build()
}

fn scan_work_table(name: &str, columns: &[ScopeColumn]) -> Result<Relation> {
    let plan = create_work_table_scan(name, create_schema(columns))?;
    let qualify_column = |(column, expr): (&ScopeColumn, _)| ScopeColumn {
        value: Typed::new(expr, column.value.data_type.clone()),
        ..column.clone()
    };
    let columns = columns.iter().zip(plan::list_columns(&plan)).map(qualify_column).collect();
    Ok(Relation { plan, columns, order: RowOrder::default() })
}
