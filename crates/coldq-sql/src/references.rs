//! Finds the names that a statement reads, and the shared views and macros that it can reach through them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast::BinaryOperator::{PGRegexIMatch, PGRegexMatch, PGRegexNotIMatch, PGRegexNotMatch};
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, ObjectName, Query, Select, SetExpr,
    Statement, TableFactor, TrimWhereField, Visit, Visitor, visit_expressions,
};

use crate::definitions::get_name;
use crate::file_tables::{FileSource, FileTable};
use crate::overloads::aggregate::is_aggregate;
use crate::parser::{PIVOT_MARKER, SAMPLE_MARKER, parse_statements};
use crate::table_name::TableName;

/// Names are in ASCII lowercase. Those of common table expressions are left out.
#[derive(Debug, Clone, Default)]
pub struct References {
    /// Each [`TableName::shared_name`] and [`TableName::attached_key`].
    pub table_names: BTreeSet<String>,
    /// Each [`TableName::temporary_name`].
    pub temporary_names: BTreeSet<String>,
    pub function_names: BTreeSet<String>,
    /// The arguments of `getvariable`. `None` stands for one that is not a literal.
    pub(crate) variable_names: BTreeSet<Option<String>>,
    /// By table name.
    pub file_sources: BTreeMap<String, FileSource>,
    /// True if a `PIVOT` key has no list of values, so that its input is evaluated by two queries.
    pub(crate) has_open_pivot: bool,
    /// True if two evaluations may differ: through a sample, `random()`, a limit, ties or the order of a float sum.
    pub(crate) may_vary: bool,
    /// True if the node contains a query. For a variable, that is a subquery.
    pub(crate) has_query: bool,
    /// True if `getvariable` is where a constant may be required: in a `LIMIT`, a call, a window, a subscript or a pattern.
    /// Also if it is a list that each row searches. One that is not a constant would be copied for each row.
    pub(crate) needs_constant_variable: bool,
    pub(crate) has_show_tables: bool,
}

fn reads_variable(node: &impl Visit) -> bool {
    let find_call = |expr: &Expr| match expr {
        Expr::Function(call) if get_name(&call.name) == "getvariable" => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    visit_expressions(node, find_call).is_break()
}

/// Returns the name of a function that has a syntax node of its own. A macro of that name replaces it.
fn get_keyword_function_name(expr: &Expr) -> Option<&'static str> {
    Some(match expr {
        Expr::Ceil { .. } => "ceil",
        Expr::Floor { .. } => "floor",
        Expr::Overlay { .. } => "overlay",
        Expr::Position { .. } => "position",
        Expr::Substring { shorthand: true, .. } => "substr",
        Expr::Substring { .. } => "substring",
        Expr::Trim { trim_where: Some(TrimWhereField::Leading), .. } => "ltrim",
        Expr::Trim { trim_where: Some(TrimWhereField::Trailing), .. } => "rtrim",
        Expr::Trim { .. } => "trim",
        _ => return None,
    })
}

/// The `WITH` clause of a query that encloses the visited node.
struct CommonTableScope {
    /// Each name with the address of its query.
    tables: Vec<(String, *const Query)>,
    /// A table is in scope after its own query.
    visible_count: usize,
    is_recursive: bool,
}

#[derive(Default)]
struct ReferenceVisitor {
    references: References,
    scopes: Vec<CommonTableScope>,
    /// See [`list_table_paths`].
    table_paths: Vec<(ObjectName, bool)>,
}

/// Returns each reference of `sql` to a table or view, and whether it may instead name an enclosing recursive table.
pub(crate) fn list_table_paths(sql: &str) -> Result<Vec<(ObjectName, bool)>> {
    let mut visitor = ReferenceVisitor::default();
    let _ = parse_statements(sql)?.visit(&mut visitor);
    Ok(visitor.table_paths)
}

impl ReferenceVisitor {
    fn add_table(&mut self, path: &ObjectName) {
        let name = TableName::from_path(path);
        let mut common_tables = self.scopes.iter().flat_map(|scope| &scope.tables[..scope.visible_count]);
        if name.is_qualified || !common_tables.any(|(other, _)| other.eq_ignore_ascii_case(&name.shared_name)) {
            let mut recursive_tables =
                self.scopes.iter().filter(|scope| scope.is_recursive).flat_map(|scope| &scope.tables);
            let has_same_name = recursive_tables.any(|(other, _)| other.eq_ignore_ascii_case(&name.shared_name));
            self.table_paths.push((path.clone(), has_same_name && !name.is_qualified));
            self.references.table_names.insert(name.shared_name.to_ascii_lowercase());
            self.references.table_names.extend(name.attached_key.map(|key| key.to_ascii_lowercase()));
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
        self.references.needs_constant_variable |= reads_variable(&call.args) || reads_variable(&call.over);
        self.references.function_names.insert(name);
    }
}

impl Visitor for ReferenceVisitor {
    type Break = ();

    fn pre_visit_statement(&mut self, statement: &Statement) -> ControlFlow<()> {
        self.references.has_show_tables |= matches!(statement, Statement::ShowTables { .. });
        ControlFlow::Continue(())
    }

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let tables = query.with.iter().flat_map(|with| &with.cte_tables);
        let tables = tables.map(|table| (table.alias.name.value.clone(), std::ptr::from_ref(&*table.query))).collect();
        let is_recursive = query.with.as_ref().is_some_and(|with| with.recursive);
        self.scopes.push(CommonTableScope { tables, visible_count: 0, is_recursive });
        self.references.has_query = true;
        self.references.needs_constant_variable |= reads_variable(&query.limit_clause) || reads_variable(&query.fetch);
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
            TableFactor::Table { name, args: None, .. } => self.add_table(name),
            TableFactor::Table { name, .. } | TableFactor::Function { name, .. } => {
                self.references.needs_constant_variable |= reads_variable(factor);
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

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        self.references.needs_constant_variable |=
            reads_variable(&select.named_window) || reads_variable(&select.sort_by);
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        match expr {
            Expr::Function(call) => self.add_call(call),
            Expr::CompoundFieldAccess { .. } => self.references.needs_constant_variable |= reads_variable(expr),
            Expr::InUnnest { array_expr: operand, .. }
            | Expr::SimilarTo { pattern: operand, .. }
            | Expr::BinaryOp {
                op: PGRegexMatch | PGRegexNotMatch | PGRegexIMatch | PGRegexNotIMatch,
                right: operand,
                ..
            } => self.references.needs_constant_variable |= reads_variable(operand),
            Expr::AnyOp { right: list, .. } | Expr::AllOp { right: list, .. }
                if !matches!(**list, Expr::Subquery(_)) =>
            {
                self.references.needs_constant_variable |= reads_variable(list)
            }
            _ => {}
        }
        self.references.function_names.extend(get_keyword_function_name(expr).map(str::to_owned));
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
        self.has_query |= other.has_query;
        self.has_show_tables |= other.has_show_tables;
        self.needs_constant_variable |= other.needs_constant_variable;
    }

    /// Returns true if the statement lists the columns of all tables and views, and so depends on each.
    pub(crate) fn lists_columns(&self) -> bool {
        self.table_names.iter().any(|name| name.ends_with("information_schema.columns"))
    }

    /// Returns true if the statement reads any view of `information_schema`.
    pub(crate) fn lists_tables(&self) -> bool {
        self.lists_columns() || self.table_names.iter().any(|name| name.ends_with("information_schema.tables"))
    }

    /// Returns true if the result can change with a table or view that the statement does not name.
    pub fn has_listing(&self) -> bool {
        self.has_show_tables || self.lists_tables()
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
        let mut definitions = Vec::new();
        self.move_definitions(&mut views, &mut macros, &mut definitions, false)?;
        if self.lists_columns() || definitions.iter().any(|definition| definition.references.lists_columns()) {
            let listed_views = Self { table_names: views.keys().cloned().collect(), ..Self::default() };
            listed_views.move_definitions(&mut views, &mut macros, &mut definitions, true)?;
        }
        let mut all_references = Self::default();
        definitions.iter().for_each(|definition| all_references.add_references(definition.references.clone()));
        Ok((order_statements(definitions), all_references))
    }

    /// An earlier release may have stored a statement that no longer parses. With `skips_invalid`, it is omitted.
    fn move_definitions(
        &self,
        views: &mut BTreeMap<String, String>,
        macros: &mut BTreeMap<String, String>,
        definitions: &mut Vec<SelectedDefinition>,
        skips_invalid: bool,
    ) -> Result<()> {
        for name in self.table_names.union(&self.function_names) {
            let view = if self.table_names.contains(name) { views.remove(name) } else { None };
            let called_macro = if self.function_names.contains(name) { macros.remove(name) } else { None };
            for (kind, statement) in [("view", view), ("macro", called_macro)] {
                let Some(statement) = statement else { continue };
                let references = match Self::from_sql(&statement) {
                    Ok(references) => references,
                    Err(_) if skips_invalid => continue,
                    Err(error) => return plan_err!("in {kind} `{name}`: {}", error.find_root().message()),
                };
                references.move_definitions(views, macros, definitions, skips_invalid)?;
                definitions.push(SelectedDefinition { name: name.clone(), statement, references });
            }
        }
        Ok(())
    }
}

#[derive(Debug)]
pub(crate) struct SelectedDefinition {
    pub name: String,
    pub statement: String,
    pub references: References,
}

/// Each of `definitions` follows those that it reads. Those that reach `information_schema.columns` move to the end,
/// because it has the columns of only the views that are bound already.
pub(crate) fn order_statements(definitions: Vec<SelectedDefinition>) -> Vec<String> {
    let (mut statements, mut listing_statements, mut listing_names) = (Vec::new(), Vec::new(), BTreeSet::new());
    for SelectedDefinition { name, statement, references } in definitions {
        let input_names = [&references.table_names, &references.temporary_names, &references.function_names];
        if references.lists_columns() || input_names.iter().any(|names| !names.is_disjoint(&listing_names)) {
            listing_names.insert(name);
            listing_statements.push(statement);
        } else {
            statements.push(statement);
        }
    }
    [statements, listing_statements].concat()
}
