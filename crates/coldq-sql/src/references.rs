//! Finds the names that a statement reads, and the shared views and macros that it can reach through them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use datafusion::common::Result;
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Query, SetExpr, TableFactor, Visit,
    Visitor,
};

use crate::definitions::get_name;
use crate::file_tables::{FileSource, FileTable};
use crate::overloads::aggregate::is_aggregate;
use crate::parser::{PIVOT_MARKER, SAMPLE_MARKER, parse_statements};
use crate::table_name::TableName;

/// Names are in ASCII lowercase. Those of common table expressions are left out.
#[derive(Debug, Clone, Default)]
pub struct References {
    /// Each [`TableName::shared_name`].
    pub table_names: BTreeSet<String>,
    /// Each [`TableName::temporary_name`].
    pub temporary_names: BTreeSet<String>,
    pub(crate) function_names: BTreeSet<String>,
    /// The arguments of `getvariable`. `None` stands for one that is not a literal.
    pub(crate) variable_names: BTreeSet<Option<String>>,
    /// By table name.
    pub file_sources: BTreeMap<String, FileSource>,
    /// True if a `PIVOT` key has no list of values, so that its input is evaluated by two queries.
    pub(crate) has_open_pivot: bool,
    /// True if two evaluations may differ: through a sample, `random()`, a limit, ties or the order of a float sum.
    pub(crate) may_vary: bool,
}

/// The `WITH` clause of a query that encloses the visited node.
struct CommonTableScope {
    /// Each name with the address of its query.
    tables: Vec<(String, *const Query)>,
    /// A table is in scope after its own query.
    visible_count: usize,
}

#[derive(Default)]
struct ReferenceVisitor {
    references: References,
    scopes: Vec<CommonTableScope>,
}

impl ReferenceVisitor {
    fn add_table(&mut self, name: TableName) {
        let mut common_tables = self.scopes.iter().flat_map(|scope| &scope.tables[..scope.visible_count]);
        if name.is_qualified || !common_tables.any(|(other, _)| other.eq_ignore_ascii_case(&name.shared_name)) {
            self.references.table_names.insert(name.shared_name.to_ascii_lowercase());
            self.references.temporary_names.extend(name.temporary_name.map(|name| name.to_ascii_lowercase()));
        }
    }

    fn add_call(&mut self, call: &Function) {
        let name = get_name(&call.name);
        let arguments = if let FunctionArguments::List(list) = &call.args { &list.args[..] } else { &[] };
        let mut values = arguments.iter().map(|argument| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
            _ => None,
        });
        match name.as_str() {
            "getvariable" => {
                let text = match values.next().flatten() {
                    Some(Expr::Value(literal)) => literal.value.clone().into_string(),
                    _ => None,
                };
                self.references.variable_names.insert(text.map(|text| text.to_ascii_lowercase()));
            }
            PIVOT_MARKER => {
                self.references.has_open_pivot |= values.any(|key| !matches!(key, Some(Expr::InList { .. })))
            }
            SAMPLE_MARKER | "random" => self.references.may_vary = true,
            _ => self.references.may_vary |= call.over.is_some() || is_aggregate(&name),
        }
        self.references.function_names.insert(name);
    }
}

impl Visitor for ReferenceVisitor {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let tables = query.with.iter().flat_map(|with| &with.cte_tables);
        let tables = tables.map(|table| (table.alias.name.value.clone(), std::ptr::from_ref(&*table.query))).collect();
        self.scopes.push(CommonTableScope { tables, visible_count: 0 });
        self.references.may_vary |= query.limit_clause.is_some()
            || query.fetch.is_some()
            || matches!(&*query.body, SetExpr::Select(select) if matches!(select.distinct, Some(Distinct::On(_))));
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        self.scopes.pop();
        if let Some(scope) = self.scopes.last_mut()
            && scope.tables.get(scope.visible_count).is_some_and(|(_, address)| std::ptr::eq(*address, query))
        {
            scope.visible_count += 1;
        }
        ControlFlow::Continue(())
    }

    /// Binding reports an invalid reference.
    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        match factor {
            TableFactor::Table { name, args: None, .. } => self.add_table(TableName::from_path(name)),
            TableFactor::Table { name, .. } | TableFactor::Function { name, .. } => {
                self.references.function_names.insert(get_name(name));
            }
            _ => {}
        }
        self.references.may_vary |=
            matches!(factor, TableFactor::Table { sample: Some(_), .. } | TableFactor::Derived { sample: Some(_), .. });
        let table = FileTable::from_factor(factor).ok().flatten();
        self.references.file_sources.extend(table.map(|table| (table.source.table_name.clone(), table.source)));
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        if let Expr::Function(call) = expr {
            self.add_call(call);
        }
        ControlFlow::Continue(())
    }
}

impl References {
    pub fn from_sql(sql: &str) -> Result<Self> {
        Ok(Self::from_node(&parse_statements(sql)?))
    }

    pub(crate) fn from_node(node: &impl Visit) -> Self {
        let mut visitor = ReferenceVisitor::default();
        let _ = node.visit(&mut visitor);
        visitor.references
    }

    pub fn add_references(&mut self, other: Self) {
        self.table_names.extend(other.table_names);
        self.temporary_names.extend(other.temporary_names);
        self.function_names.extend(other.function_names);
        self.variable_names.extend(other.variable_names);
        self.file_sources.extend(other.file_sources);
        self.has_open_pivot |= other.has_open_pivot;
        self.may_vary |= other.may_vary;
    }

    /// Returns true if the statement lists the columns of all tables and views, and so depends on each.
    pub(crate) fn lists_columns(&self) -> bool {
        self.table_names.iter().any(|name| name.ends_with("information_schema.columns"))
    }

    /// Returns the tables and files that `other` lacks.
    pub fn subtract_tables(mut self, other: &Self) -> Self {
        self.table_names.retain(|name| !other.table_names.contains(name));
        self.temporary_names.retain(|name| !other.temporary_names.contains(name));
        self.file_sources.retain(|name, _| !other.file_sources.contains_key(name));
        self
    }

    /// Returns the statements of the reachable `views` and `macros`, each after those that it reads, and their references.
    pub fn select_definitions(
        &self,
        mut views: BTreeMap<String, String>,
        mut macros: BTreeMap<String, String>,
    ) -> Result<(Vec<String>, Self)> {
        let (mut statements, mut all_references) = Default::default();
        let mut references = self.clone();
        if self.lists_columns() {
            references.table_names.extend(views.keys().cloned());
        }
        references.move_definitions(&mut views, &mut macros, &mut statements, &mut all_references)?;
        Ok((statements, all_references))
    }

    fn move_definitions(
        &self,
        views: &mut BTreeMap<String, String>,
        macros: &mut BTreeMap<String, String>,
        statements: &mut Vec<String>,
        all_references: &mut Self,
    ) -> Result<()> {
        for name in self.table_names.union(&self.function_names) {
            let view = if self.table_names.contains(name) { views.remove(name) } else { None };
            let called_macro = if self.function_names.contains(name) { macros.remove(name) } else { None };
            for statement in view.into_iter().chain(called_macro) {
                let references = Self::from_sql(&statement)?;
                references.move_definitions(views, macros, statements, all_references)?;
                all_references.add_references(references);
                statements.push(statement);
            }
        }
        Ok(())
    }
}
