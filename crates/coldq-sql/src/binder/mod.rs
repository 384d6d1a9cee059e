//! Binds a parsed query: resolves names and types, and builds a logical plan that needs no further analysis.
//!
//! Invariants of the plan:
//! - Every column has a name of its own (`price#7`), or belongs to a scan with a qualifier of its own. SQL names live
//!   only in [`ScopeColumn`], so they may repeat and match without regard to case.
//! - Every operand already has the type that its operator needs.
//! - There are no subquery expressions: each has become a join.

mod aggregation;
mod asof;
mod asof_condition;
mod calendar_frame;
mod column_name;
mod decorrelation;
mod delete;
mod description;
mod distinct_keys;
mod expression;
mod from;
mod function_call;
mod grouping_keys;
mod information_schema;
mod insert;
mod key_columns;
mod lambda;
mod literal;
mod macros;
mod materialized_views;
mod outer_aggregates;
mod outer_join;
mod partition_keys;
mod pivot;
mod plan;
mod query;
mod random;
mod recursion;
mod redundant_aggregates;
mod row_comparison;
mod row_order;
mod running_window;
mod sampling;
mod scope;
mod select;
mod select_list;
mod series;
mod set_operation;
mod shared_views;
mod sharing;
mod subquery;
mod suggestion;
mod table_lookup;
mod value_counts;
mod window;
mod window_exclusion;
mod window_frame;

use std::collections::{HashMap, HashSet};

use datafusion::common::{Column, Result, plan_err};
use datafusion::logical_expr::{Expr, LogicalPlan, MaterializedCteId};
use datafusion::sql::sqlparser::ast;

pub use self::recursion::REPEATED_WORK_TABLE_SUFFIX;
use self::row_order::RowOrder;
use crate::definitions::Definitions;
use crate::overloads::{Resolver, Typed};
use crate::{SqlOptions, Tables};

/// The most plan nodes that references to common table expressions may add. A chain of them that each read the
/// previous one twice doubles the plan at every step.
const MAX_EXPANDED_PLAN_SIZE: usize = 20_000;

/// The most keys of one `ORDER BY` or `GROUP BY`.
const MAX_KEY_COUNT: usize = 1000;

/// Refuses a list that is long enough to make planning slow, since several steps take quadratic time.
fn check_count(description: &str, count: usize, max_count: usize) -> Result<()> {
    if count > max_count {
        return plan_err!("the query exceeds the limit of {max_count} {description}");
    }
    Ok(())
}

#[derive(Debug, Clone)]
struct ScopeColumn {
    table_name: Option<String>,
    /// Set on the columns of a stored table or view without an alias. `catalog.table.name` reaches them too.
    catalog_name: Option<String>,
    name: String,
    value: Typed,
    /// Set on the two inputs of a `USING` column: only `table.name` and `table.*` reach them.
    needs_qualifier: bool,
    /// The column of `range(3) r` is named `r`, and can also be read as `range`.
    second_name: Option<String>,
    /// Set on the first column of a table: `rowid` and the other columns that `*` leaves out.
    virtual_columns: Vec<ScopeColumn>,
    /// Set on a select item that `AS` names.
    is_alias: bool,
    /// Set on the parameter of a macro, as a subquery in its body sees it.
    is_parameter: bool,
}

impl ScopeColumn {
    fn new(name: impl Into<String>, value: Typed) -> Self {
        Self {
            table_name: None,
            catalog_name: None,
            name: name.into(),
            value,
            needs_qualifier: false,
            second_name: None,
            virtual_columns: Vec::new(),
            is_alias: false,
            is_parameter: false,
        }
    }

    fn belongs_to(&self, table_name: &str) -> bool {
        let Some(own_name) = &self.table_name else { return false };
        let qualified_name = table_name.split_once('.').zip(self.catalog_name.as_ref());
        is_same_name(own_name, table_name)
            || qualified_name.is_some_and(|((catalog_name, name), own_catalog_name)| {
                // Every catalog has the schema `main`.
                (is_same_name(catalog_name, "main") || is_same_name(catalog_name, own_catalog_name))
                    && is_same_name(name, own_name)
            })
    }
}

fn is_same_name(left: &str, right: &str) -> bool {
    left.eq_ignore_ascii_case(right)
}

/// A plan with the SQL names of its columns.
#[derive(Debug, Clone)]
struct Relation {
    plan: LogicalPlan,
    columns: Vec<ScopeColumn>,
    order: RowOrder,
}

pub(crate) struct Binder<'a> {
    resolver: &'a Resolver,
    tables: &'a Tables,
    options: &'a SqlOptions,
    definitions: &'a Definitions,
    /// See [`SqlOptions::reads_uuids`]. The query of a materialized view has its own.
    reads_uuids: bool,
    name_count: usize,
    expanded_node_count: usize,
    /// The number of macros and lambdas that enclose the expression being bound.
    expansion_depth: usize,
    /// The common table expressions in scope, innermost last.
    common_tables: Vec<(String, Relation)>,
    /// True if `information_schema.columns` has been bound.
    has_listed_columns: bool,
    /// The `common_tables` of an earlier pass over the definitions. They give the columns of views that are not bound yet.
    listed_definitions: Vec<(String, Relation)>,
    /// The name and error of each shared view that cannot be bound. Only a statement that reads it fails.
    view_errors: Vec<(String, String)>,
    materialized_tables: Vec<(MaterializedCteId, String, LogicalPlan)>,
    /// The shared plans with random values that belong to a view or a `NOT MATERIALIZED` table.
    per_reference_ids: HashSet<MaterializedCteId>,
    /// The rewritten body of each shared plan that had outer references.
    decorrelated_tables: HashMap<MaterializedCteId, decorrelation::KeyedPlan>,
    /// The one row of each variable that has been read and is not a constant.
    variables: HashMap<String, Relation>,
    /// The column of each `random()` so far, except in variables, which are evaluated once.
    random_columns: Vec<Column>,
    random_subqueries: Vec<random::RandomSubquery>,
    /// The number of `PIVOT` keys so far that have no list of values in the text.
    open_pivot_count: usize,
    /// The query for the values of the first such key that `options` has none for. Binding stops there.
    pivot_value_query: Option<Relation>,
    /// The enclosing queries, innermost last.
    outer_scopes: Vec<OuterScope>,
}

/// A query, as its subqueries see it.
struct OuterScope {
    columns: Vec<ScopeColumn>,
    /// The earlier select items that `AS` names. `columns` hide them.
    aliases: Vec<ScopeColumn>,
    /// The aggregates of `columns` that the subquery calls. It is `None` where they are not allowed, as in a lateral join.
    aggregates: Option<Vec<outer_aggregates::OuterAggregate>>,
}

/// A query's plan, whose columns are those of the result.
pub(crate) struct BoundQuery {
    pub plan: LogicalPlan,
    pub column_names: Vec<String>,
    /// True if this is not the statement's query, but the one for the values of a `PIVOT` key in it.
    pub is_for_pivot_values: bool,
}

impl<'a> Binder<'a> {
    pub fn new(
        resolver: &'a Resolver,
        tables: &'a Tables,
        options: &'a SqlOptions,
        definitions: &'a Definitions,
    ) -> Self {
        Self {
            resolver,
            tables,
            options,
            definitions,
            reads_uuids: options.reads_uuids,
            name_count: 0,
            expanded_node_count: 0,
            expansion_depth: 0,
            common_tables: Vec::new(),
            has_listed_columns: false,
            listed_definitions: Vec::new(),
            view_errors: Vec::new(),
            materialized_tables: Vec::new(),
            per_reference_ids: HashSet::new(),
            decorrelated_tables: HashMap::new(),
            variables: HashMap::new(),
            random_columns: Vec::new(),
            random_subqueries: Vec::new(),
            open_pivot_count: 0,
            pivot_value_query: None,
            outer_scopes: Vec::new(),
        }
    }

    pub fn bind_statement(mut self, query: &ast::Query) -> Result<BoundQuery> {
        let result = self.bind_after_definitions(query);
        let is_for_pivot_values = self.pivot_value_query.is_some();
        let relation = self.pivot_value_query.take().map_or(result, Ok)?;
        self.inspect_added_times(&relation, 0)?;
        let is_sorted = relation.order.requested_key_count > 0
            || (self.options.preserves_row_order && !row_order::is_streamed_in_order(&relation.plan));
        let relation = if is_sorted { self.sort_result(relation)? } else { relation };
        let mut outputs = Vec::new();
        for column in &relation.columns {
            let is_kept = self.options.keeps_untyped_nulls && column.value.data_type.is_null();
            let value = if is_kept { column.value.clone() } else { self.resolver.prepare_result(&column.value)? };
            outputs.push(value.expr.alias(self.create_column(&column.name).name));
        }
        Ok(BoundQuery {
            plan: self.attach_shared_bodies(plan::project(relation.plan, outputs)?)?,
            is_for_pivot_values,
            column_names: relation.columns.into_iter().map(|column| column.name).collect(),
        })
    }

    /// Returns a column that no plan has yet. `hint` makes plans readable.
    fn create_column(&mut self, hint: &str) -> Column {
        self.name_count += 1;
        let stem = hint
            .split(|character: char| !character.is_alphanumeric() && character != '_')
            .find(|word| !word.is_empty());
        Column::from_name(format!("{}#{}", stem.unwrap_or_default(), self.name_count))
    }

    /// Returns `value` as a column. If it is not one, its definition is added to `definitions`, unless already there.
    fn define_column(&mut self, value: &Typed, hint: &str, definitions: &mut Vec<Expr>) -> Typed {
        let column = value.expr.try_as_col().cloned().or_else(|| find_definition(&value.expr, definitions));
        let column = column.unwrap_or_else(|| {
            let column = self.create_column(hint);
            definitions.push(value.expr.clone().alias(&column.name));
            column
        });
        Typed::from_column(column, value.data_type.clone())
    }

    /// Binds with `columns` visible as those of an enclosing query.
    fn bind_correlated(
        &mut self,
        columns: &[ScopeColumn],
        bind: impl FnOnce(&mut Self) -> Result<Relation>,
    ) -> Result<Relation> {
        self.bind_in_scope(OuterScope { columns: columns.to_vec(), aliases: Vec::new(), aggregates: None }, bind)
            .map(|(relation, _)| relation)
    }

    /// Also returns `scope`, with the aggregates that `bind` has added.
    fn bind_in_scope(
        &mut self,
        scope: OuterScope,
        bind: impl FnOnce(&mut Self) -> Result<Relation>,
    ) -> Result<(Relation, OuterScope)> {
        let random_column_count = self.random_columns.len();
        self.outer_scopes.push(scope);
        let result = bind(self);
        let scope = self.outer_scopes.pop();
        let relation = result?;
        self.register_random_subquery(&relation.plan, random_column_count);
        Ok((relation, scope.expect("`bind` keeps the scopes if it succeeds")))
    }

    fn charge_expansion(&mut self, plan: &LogicalPlan) -> Result<()> {
        self.charge_operators(plan::list_nodes(plan).len())
    }

    fn charge_operators(&mut self, operator_count: usize) -> Result<()> {
        self.expanded_node_count += operator_count;
        check_count("operators", self.expanded_node_count, MAX_EXPANDED_PLAN_SIZE)
    }
}

/// Returns the column of the one of `definitions` that always has the value of `expr`.
fn find_definition(expr: &Expr, definitions: &[Expr]) -> Option<Column> {
    definitions.iter().find_map(|definition| match definition {
        Expr::Alias(alias) if *alias.expr == *expr && !expr.is_volatile() && expr.any_column_refs() => {
            Some(Column::from_name(&alias.name))
        }
        _ => None,
    })
}
