//! The names that an expression can use, and the work that binding it leaves for the plan.

use std::sync::Arc;

use datafusion::arrow::datatypes::Field;
use datafusion::common::{Column, Result, plan_err};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;

use super::expression::ConstantFolding;
use super::grouping_keys::ComputedKey;
use super::plan::{has_column, replace_subexpressions};
use super::row_order::RowOrder;
use super::subquery::Subquery;
use super::suggestion::describe_candidates;
use super::{Binder, ScopeColumn, is_same_name};
use crate::overloads::aggregate::PrimitiveCall;
use crate::overloads::{Resolver, Typed};

/// Binds the expressions of one `SELECT`, or of one join condition.
///
/// An aggregate, window, subquery or `unnest` is bound as a new column. Its definition waits in the scope until the
/// plan reaches the step that computes it.
pub(super) struct Scope<'a, 'b> {
    pub binder: &'b mut Binder<'a>,
    pub resolver: &'a Resolver,
    pub columns: Vec<ScopeColumn>,
    /// The select items bound so far.
    pub items: Vec<ScopeColumn>,
    /// The parameters of the enclosing lambdas and macros, innermost last.
    pub parameters: Vec<ScopeColumn>,
    pub input_order: RowOrder,
    pub named_windows: &'b [ast::NamedWindowDefinition],
    /// Set while a select item hides an input column of the same name, unless that column is one of these keys.
    pub keys_before_items: Option<Vec<Expr>>,
    /// Set in `WHERE` and `GROUP BY`, whose subqueries do not see the aliases of aggregates, windows and `unnest`.
    pub is_before_aggregation: bool,
    /// Set in `GROUP BY` and `QUALIFY`, in whose subqueries a column of an enclosing query hides an alias.
    pub prefers_outer_columns: bool,
    /// The keys of several grouping sets that are no input columns. It is empty inside an aggregate.
    pub computed_keys: Vec<ComputedKey>,
    /// The columns of all keys of those grouping sets.
    pub key_columns: Vec<Column>,
    /// The index of each select item that is such a key, and the key's column.
    pub key_items: Vec<(usize, Expr)>,
    /// Set inside the SQL definition of a built-in function, which neither macros nor grouping keys may change.
    pub is_in_built_in_function: bool,
    /// The column that `COLUMNS(...)` currently stands for.
    pub expanded_column: Option<Typed>,
    pub constant_folding: ConstantFolding,
    /// A condition that restricts every aggregate, for `PIVOT`.
    pub aggregate_filter: Option<Expr>,
    pub aggregates: Vec<(Column, PrimitiveCall)>,
    /// The arguments of each `grouping(...)` call.
    pub groupings: Vec<(Column, Vec<Expr>)>,
    pub windows: Vec<(Column, Expr)>,
    pub random_columns: Vec<Column>,
    pub subqueries: Vec<(Column, Subquery)>,
    pub unnested_lists: Vec<(Column, Expr)>,
}

/// Returns the name of the catalog in `catalog.main.table`, where `main` is the shared catalog and not the schema.
pub(super) fn resolve_catalog_name(catalog: &ast::Ident) -> &str {
    if is_same_name(&catalog.value, "main") { "memory" } else { &catalog.value }
}

impl<'a, 'b> Scope<'a, 'b> {
    pub fn new(binder: &'b mut Binder<'a>, columns: Vec<ScopeColumn>) -> Self {
        Self {
            resolver: binder.resolver,
            binder,
            columns,
            items: Vec::new(),
            parameters: Vec::new(),
            input_order: RowOrder::default(),
            named_windows: &[],
            keys_before_items: None,
            is_before_aggregation: false,
            prefers_outer_columns: false,
            computed_keys: Vec::new(),
            key_columns: Vec::new(),
            key_items: Vec::new(),
            is_in_built_in_function: false,
            expanded_column: None,
            constant_folding: ConstantFolding::Eager,
            aggregate_filter: None,
            aggregates: Vec::new(),
            groupings: Vec::new(),
            windows: Vec::new(),
            random_columns: Vec::new(),
            subqueries: Vec::new(),
            unnested_lists: Vec::new(),
        }
    }

    /// Returns the last select item with the alias `name`, or else the only one that has that name from a column.
    pub fn find_item(&self, name: &str) -> Option<Typed> {
        let items = self.items.iter().filter(|item| is_same_name(&item.name, name));
        let aliased = items.clone().rfind(|item| item.is_alias).map(|item| &item.value);
        // An input column hides the struct field of its name.
        let columns = self.columns.iter().filter(|column| is_same_name(&column.name, name));
        let is_visible =
            |value: &&Typed| columns.clone().next().is_none() || columns.clone().any(|column| column.value == **value);
        aliased.or_else(|| items.map(|item| &item.value).filter(is_visible).all_equal_value().ok()).cloned()
    }

    /// Resolves `column`, `table.column` or `column.field`, each followed by any further struct fields.
    pub fn resolve_path(&self, path: &[ast::Ident]) -> Result<Option<Typed>> {
        let (value, fields) = match path {
            [name, fields @ ..]
                if let Some(parameter) =
                    self.parameters.iter().rfind(|parameter| is_same_name(&parameter.name, &name.value)) =>
            {
                (parameter.value.clone(), fields)
            }
            [catalog, schema, table, name, fields @ ..]
                if is_same_name(&schema.value, "main")
                    && let catalog_name = resolve_catalog_name(catalog)
                    && let Some(value) =
                        self.resolve_name(Some(&format!("{catalog_name}.{}", table.value)), &name.value)? =>
            {
                (value, fields)
            }
            [catalog, table, name, fields @ ..]
                if let Some(value) =
                    self.resolve_name(Some(&format!("{}.{}", catalog.value, table.value)), &name.value)? =>
            {
                (value, fields)
            }
            [table, name, fields @ ..] if let Some(value) = self.resolve_name(Some(&table.value), &name.value)? => {
                (value, fields)
            }
            [name, fields @ ..] if let Some(value) = self.resolve_name(None, &name.value)? => (value, fields),
            [table] => return self.resolve_row(&table.value),
            _ => return Ok(None),
        };
        let extract_field = |value: Typed, field: &ast::Ident| {
            self.replace_computed_key(None, self.resolver.extract_element(&value, &Typed::from_text(&field.value))?)
        };
        fields.iter().try_fold(value, extract_field).map(Some)
    }

    /// Returns the argument of the macro whose body has this subquery, if `name` is one of its parameters.
    pub fn find_outer_parameter(&self, name: &str) -> Result<Option<Typed>> {
        let mut is_hidden = false;
        for columns in self.binder.outer_scopes.iter().map(|scope| &scope.columns).chain([&self.columns]).rev() {
            match columns.iter().find(|column| is_same_name(&column.name, name)) {
                Some(parameter) if parameter.is_parameter && is_hidden => {
                    return plan_err!(
                        "`{name}` is both a parameter of a macro and a column of its subquery; rename the parameter"
                    );
                }
                Some(parameter) if parameter.is_parameter => {
                    return convert_to_outer_reference(&parameter.value).map(Some);
                }
                column => is_hidden |= column.is_some(),
            }
        }
        Ok(None)
    }

    fn resolve_name(&self, table_name: Option<&str>, name: &str) -> Result<Option<Typed>> {
        if table_name.is_none()
            && let Some(argument) = self.find_outer_parameter(name)?
        {
            return Ok(Some(argument));
        }
        let item = if table_name.is_none() { self.find_item(name) } else { None };
        match (find_value(&self.columns, table_name, name)?, item, &self.keys_before_items) {
            (Some(column), Some(item), Some(keys)) if !keys.contains(&column.expr) => return Ok(Some(item)),
            (Some(column), ..) => return Ok(Some(column)),
            (None, Some(item), _) => return Ok(Some(Typed { is_adaptable: false, ..item })),
            (None, None, _) => {}
        }
        // The row of a table hides an alias of an enclosing query.
        let may_be_alias = table_name.is_none() && !self.columns.iter().any(|column| column.belongs_to(name));
        for scope in self.binder.outer_scopes.iter().rev() {
            let alias = scope.aliases.iter().find(|alias| may_be_alias && is_same_name(&alias.name, name));
            let alias = alias.map(|alias| Typed { is_adaptable: false, ..alias.value.clone() });
            if let Some(value) = find_value(&scope.columns, table_name, name)?.or(alias) {
                return convert_to_outer_reference(&value).map(Some);
            }
        }
        Ok(None)
    }

    /// Resolves a table's name to its row as a struct.
    fn resolve_row(&self, table_name: &str) -> Result<Option<Typed>> {
        let columns = self.columns.iter().filter(|column| column.belongs_to(table_name));
        let fields = columns.map(|column| (column.name.clone(), column.value.clone())).collect_vec();
        (!fields.is_empty()).then(|| self.resolver.create_struct(fields)).transpose()
    }

    pub fn require_path(&self, path: &[ast::Ident]) -> Result<Typed> {
        match self.resolve_path(path)? {
            Some(value) => Ok(value),
            None => {
                let names = self.columns.iter().chain(&self.items).map(|column| &column.name);
                let candidates = describe_candidates(&path[path.len() - 1].value, "columns", names);
                plan_err!("column `{}` does not exist{candidates}", path.iter().map(|part| &part.value).join("."))
            }
        }
    }

    /// Returns the input columns, with the virtual ones.
    pub fn iterate_inputs(&self) -> impl Iterator<Item = &ScopeColumn> {
        self.columns.iter().flat_map(|column| [column].into_iter().chain(&column.virtual_columns))
    }

    pub fn has_aggregate(&self, expr: &Expr) -> bool {
        reads_any(expr, &self.aggregates)
            || reads_any(expr, &self.groupings)
            || self.test_operands(expr, Self::has_aggregate)
    }

    pub fn has_window(&self, expr: &Expr) -> bool {
        reads_any(expr, &self.windows) || self.test_operands(expr, Self::has_window)
    }

    /// Tests the values that the subqueries in `expr` are compared with.
    fn test_operands(&self, expr: &Expr, test: fn(&Self, &Expr) -> bool) -> bool {
        let columns = expr.column_refs();
        let subqueries = self.subqueries.iter().filter(|(column, _)| columns.contains(column));
        subqueries.flat_map(|(_, subquery)| subquery.iterate_inputs()).any(|operand| test(self, &operand.expr))
    }

    /// Checks that `plan` has every column that `expr` reads.
    pub fn check_columns(&self, plan: &LogicalPlan, expr: &Expr, clause: &str) -> Result<()> {
        let Some(column) = expr.column_refs().into_iter().filter(|column| !has_column(plan, column)).min() else {
            return Ok(());
        };
        let missing = Expr::Column(column.clone());
        if self.has_aggregate(&missing) {
            plan_err!("{clause} cannot contain an aggregate")
        } else if self.has_window(&missing) {
            plan_err!("{clause} cannot contain a window function")
        } else if reads_any(&missing, &self.unnested_lists) {
            plan_err!("{clause} cannot contain unnest")
        } else if let Some(input) = self.iterate_inputs().find(|input| input.value.expr.column_refs().contains(column))
        {
            plan_err!("column `{}` must appear in GROUP BY or be used in an aggregate function", input.name)
        } else {
            plan_err!("{clause} cannot contain this subquery")
        }
    }
}

pub(super) fn reads_any<T>(expr: &Expr, definitions: &[(Column, T)]) -> bool {
    let columns = expr.column_refs();
    definitions.iter().any(|(column, _)| columns.contains(column))
}

pub(super) fn find_column<'c>(
    columns: &'c [ScopeColumn],
    table_name: Option<&str>,
    name: &str,
) -> Result<Option<&'c ScopeColumn>> {
    let is_match = |column: &&ScopeColumn| {
        [&column.name].into_iter().chain(&column.second_name).any(|own_name| is_same_name(own_name, name))
            && table_name.map_or(!column.needs_qualifier, |table| column.belongs_to(table))
    };
    match columns.iter().filter(is_match).at_most_one() {
        Ok(column) => Ok(column),
        Err(matches) => {
            let tables = matches.filter_map(|column| column.table_name.as_deref()).join(", ");
            plan_err!("column `{name}` is ambiguous; qualify it with a table name ({tables})")
        }
    }
}

/// The value of each virtual column in a materialized view.
pub(super) const REFUSED_COLUMN: &str = "#refused";

/// Returns the stored column `name`, or else the virtual one.
fn find_value(columns: &[ScopeColumn], table_name: Option<&str>, name: &str) -> Result<Option<Typed>> {
    if let Some(column) = find_column(columns, table_name, name)? {
        return Ok(Some(column.value.clone()));
    }
    let virtual_columns = columns.iter().flat_map(|first| {
        first.virtual_columns.iter().map(|column| ScopeColumn {
            table_name: first.table_name.clone(),
            catalog_name: first.catalog_name.clone(),
            ..column.clone()
        })
    });
    match find_column(&virtual_columns.collect_vec(), table_name, name)?.map(|column| column.value.clone()) {
        Some(value) if value.expr.try_as_col().is_some_and(|column| column.name == REFUSED_COLUMN) => {
            plan_err!("a materialized view cannot depend on the virtual column `{name}`")
        }
        value => Ok(value),
    }
}

/// Returns `value` as a subquery sees it.
pub(super) fn convert_to_outer_reference(value: &Typed) -> Result<Typed> {
    let expr = replace_subexpressions(value.expr.clone(), |expr| {
        let column = expr.try_as_col()?;
        Some(Expr::OuterReferenceColumn(
            Arc::new(Field::new(&column.name, value.data_type.clone(), true)),
            column.clone(),
        ))
    })?;
    Ok(Typed { expr, ..value.clone() })
}
