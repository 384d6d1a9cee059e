//! The names that a text reads as tables, which the caller opens before it plans.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion::common::Result;
use datafusion::sql::sqlparser::ast::visit_relations;

use crate::parser::parse_statements;

/// Returns the names in lowercase and without qualifiers. Those of common table expressions are among them.
pub fn list_table_names(sql: &str) -> Result<BTreeSet<String>> {
    let mut names = BTreeSet::new();
    let _ = visit_relations(&parse_statements(sql)?, |path| {
        names.extend(path.0.last().and_then(|part| part.as_ident()).map(|name| name.value.to_lowercase()));
        ControlFlow::<()>::Continue(())
    });
    Ok(names)
}
