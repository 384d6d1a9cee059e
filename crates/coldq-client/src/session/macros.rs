//! A scalar macro and a table macro may have the same name. Their statements then share one entry of the catalog or the session.

use coldq_sql::{is_table_macro, split_statements};
use itertools::Itertools;

/// Returns true if `entry` defines a table macro, or with a false `is_table` a scalar one.
pub(super) fn has_macro(entry: &str, is_table: bool) -> bool {
    split_statements(entry).into_iter().any(|statement| is_table_macro(statement) == is_table)
}

/// Returns `entry` without its macro of one kind, or `None` if nothing remains.
pub(super) fn remove_macro(entry: &str, is_table: bool) -> Option<String> {
    let mut statements = split_statements(entry).into_iter();
    statements.find(|statement| is_table_macro(statement) != is_table).map(|statement| statement.trim().to_owned())
}

/// Returns `entry` with `statement` in place of any macro of its kind.
pub(super) fn replace_macro(entry: Option<&String>, statement: &str) -> String {
    let other = entry.and_then(|entry| remove_macro(entry, is_table_macro(statement)));
    // A statement may end with a comment.
    other.as_deref().into_iter().chain([statement]).join("\n;")
}

/// Returns whether `DROP MACRO` removes the table macro of `entry`. As in DuckDB, the scalar macro goes first.
pub(super) fn drops_table_macro(entry: &str, requires_table_macro: bool) -> bool {
    requires_table_macro || !has_macro(entry, false)
}
