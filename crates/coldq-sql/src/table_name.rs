//! What a possibly qualified name of a table or view can refer to.
//!
//! Invariant: queries, writes, definitions and `DROP` all resolve a name through [`TableName`]. A common table expression
//! comes first, then a temporary table or view, then a local table, and last a stored object. Only ASCII letters match
//! without regard to case, as in DuckDB.

use datafusion::sql::sqlparser::ast::ObjectName;
use itertools::Itertools;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TableName {
    /// The parts joined with dots, without the leading `memory` and `main`.
    pub shared_name: String,
    /// The name of a temporary or local table. It is `None` after `memory.`, the database of the shared objects.
    pub temporary_name: Option<String>,
    /// Set if the first part may name an attached catalog: that in ASCII lowercase, a dot, and the name in the catalog.
    pub attached_key: Option<String>,
    /// A qualified name never refers to a common table expression.
    pub is_qualified: bool,
}

impl TableName {
    pub fn from_parts(parts: &[impl AsRef<str>]) -> Self {
        let parts = parts.iter().map(AsRef::as_ref).collect_vec();
        let is_qualifier =
            |index: usize, name: &str| index + 1 < parts.len() && parts[index].eq_ignore_ascii_case(name);
        let join_from = |start: usize| {
            let indices = start..parts.len();
            let indices = indices.skip_while(|&index| is_qualifier(index, "memory") || is_qualifier(index, "main"));
            indices.map(|index| parts[index]).join(".")
        };
        let has_catalog = parts.len() > 1
            && !parts[0].contains('.')
            && !["main", "memory", "temp"].iter().any(|name| is_qualifier(0, name));
        Self {
            attached_key: has_catalog.then(|| format!("{}.{}", parts[0].to_ascii_lowercase(), join_from(1))),
            shared_name: join_from(0),
            temporary_name: (!is_qualifier(0, "memory")).then(|| join_from(is_qualifier(0, "temp").into())),
            is_qualified: parts.len() > 1,
        }
    }

    pub(crate) fn from_path(path: &ObjectName) -> Self {
        Self::from_parts(&path.0.iter().filter_map(|part| Some(&part.as_ident()?.value)).collect_vec())
    }
}
