//! What `CREATE` and `SET VARIABLE` define.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::sql::sqlparser::tokenizer::Token;
use itertools::Itertools;

use super::is_table_macro;
use crate::text::{quote_name, tokenize_sql};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ObjectKind {
    Variable,
    Macro,
    Table,
    View,
    MaterializedView,
}

impl ObjectKind {
    pub fn is_relation(self) -> bool {
        matches!(self, Self::Table | Self::View)
    }
}

impl std::fmt::Display for ObjectKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::MaterializedView => formatter.write_str("materialized view"),
            _ => formatter.write_str(&format!("{self:?}").to_lowercase()),
        }
    }
}

/// What `CREATE` does if the name exists.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ConflictAction {
    Fail,
    Replace,
    Skip,
}

#[derive(Debug, Clone)]
pub struct Definition {
    pub kind: ObjectKind,
    pub name: String,
    /// See [`crate::TableName::attached_key`].
    pub attached_key: Option<String>,
    pub on_conflict: ConflictAction,
    /// `None` without `TEMP` or `PERSISTENT`.
    pub is_temporary: Option<bool>,
    /// A statement that defines the name before a query. For a table or a variable, its query or expression until that is
    /// evaluated.
    pub sql: String,
    /// The name and value of the parameter that holds an evaluated variable.
    pub parameter: Option<(String, ScalarValue)>,
    /// The entry of an evaluated table or variable in [`crate::SessionDefinitions::narrow_types`].
    pub narrow_types: Option<(String, Vec<DataType>)>,
    /// Set for a materialized view, whose `sql` is that of a plain one.
    pub partition_column: Option<String>,
}

impl Definition {
    /// Tables and views share their names.
    pub fn has_name(&self, kind: ObjectKind, name: &str) -> bool {
        self.name.eq_ignore_ascii_case(name) && (self.kind == kind || self.kind.is_relation() && kind.is_relation())
    }

    /// A scalar macro and a table macro do not conflict.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.has_name(other.kind, &other.name)
            && (self.kind != ObjectKind::Macro || is_table_macro(&self.sql) == is_table_macro(&other.sql))
    }

    /// Returns true if the definition holds only for its text when a query follows it there.
    pub(crate) fn can_precede_query(&self) -> bool {
        self.is_temporary.unwrap_or(self.kind == ObjectKind::Macro)
    }

    /// Returns true for a table, and for a variable that is not a literal.
    pub fn needs_query(&self) -> bool {
        let is_literal = || {
            let tokens = tokenize_sql(&self.sql).into_iter().flatten().map(|located| located.token).collect_vec();
            matches!(tokens[..], [Token::Number(..) | Token::SingleQuotedString(_)])
        };
        self.kind == ObjectKind::Table || (self.kind == ObjectKind::Variable && !is_literal())
    }

    /// The values would be missing when a later statement evaluates the definition.
    pub fn refuse_parameters(&self) -> Result<()> {
        if tokenize_sql(&self.sql)?.iter().any(|located| matches!(located.token, Token::Placeholder(_))) {
            return plan_err!("{} `{}` outlasts this text, so it cannot have bound parameters", self.kind, self.name);
        }
        Ok(())
    }

    /// Returns a query whose planning checks the definition.
    pub fn create_check_query(&self) -> String {
        if self.kind.is_relation() { format!("DESCRIBE {}", quote_name(&self.name)) } else { "SELECT 1".into() }
    }
}
