//! The variables, macros, views and temporary tables of a shell.
//!
//! Workers keep no state, so the definitions precede each statement that needs them. A temporary table is a saved
//! result. A variable is evaluated again with each statement, so nothing that it reads may be replaced.

use anyhow::{Result, bail, ensure};
use datafusion::sql::sqlparser::ast::Ident;
use datafusion::sql::sqlparser::dialect::DuckDbDialect;
use datafusion::sql::sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer};
use itertools::Itertools;

use super::editing::is_whitespace;

/// In the order in which definitions precede a statement.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum DefinitionKind {
    Variable,
    Macro,
    Table,
    View,
}

#[derive(Debug, Clone)]
pub struct Definition {
    pub kind: DefinitionKind,
    /// In lowercase.
    name: String,
    /// The whole statement. For a table it is the query, until `bind_result`.
    pub sql: String,
    may_replace: bool,
    /// Set by `IF NOT EXISTS`.
    is_optional: bool,
}

fn tokenize_words(sql: &str) -> Vec<TokenWithSpan> {
    let mut tokens = Tokenizer::new(&DuckDbDialect {}, sql).tokenize_with_location().unwrap_or_default();
    tokens.retain(|token| !is_whitespace(&token.token));
    tokens
}

/// Returns an identifier or a string literal in lowercase, and other tokens as an empty string.
fn get_name(token: &TokenWithSpan) -> String {
    match &token.token {
        Token::Word(word) => word.value.to_lowercase(),
        Token::SingleQuotedString(text) => text.to_lowercase(),
        _ => String::new(),
    }
}

/// Also quotes a plain name, which may be a keyword.
fn quote_name(name: &str) -> Ident {
    Ident::with_quote('"', name)
}

fn list_names(sql: &str) -> Vec<String> {
    tokenize_words(sql).iter().map(get_name).collect()
}

fn get_text_from(sql: &str, location: Location) -> String {
    let lines = sql.split_inclusive('\n').skip(location.line as usize - 1);
    lines.flat_map(str::chars).skip(location.column as usize - 1).collect()
}

/// Returns the name in `DROP TABLE name` or `DROP VIEW name`, and whether the statement has `IF EXISTS`.
pub fn parse_drop_statement(statement: &str) -> Option<(String, bool)> {
    match list_names(statement).iter().map(String::as_str).collect_vec()[..] {
        ["drop", "table" | "view", name] => Some((name.to_owned(), false)),
        ["drop", "table" | "view", "if", "exists", name] => Some((name.to_owned(), true)),
        _ => None,
    }
}

impl Definition {
    pub fn parse_statement(statement: &str) -> Option<Self> {
        let tokens = tokenize_words(statement);
        let names = tokens.iter().map(get_name).collect_vec();
        let mut words = names.iter().map(String::as_str).collect_vec();
        let is_optional = matches!(words[..], ["create", _, "table" | "view", "if", "not", "exists", ..]);
        if is_optional {
            words.drain(3..6);
        }
        let (may_replace, words) = match &words[..] {
            ["set", rest @ ..] | ["create", "or", "replace", rest @ ..] => (true, rest),
            ["create", rest @ ..] => (false, rest),
            _ => return None,
        };
        let (kind, name, sql) = match words {
            ["variable", name, ..] => (DefinitionKind::Variable, name, statement.to_owned()),
            ["macro", name, ..] | ["temp" | "temporary", "macro", name, ..] => {
                (DefinitionKind::Macro, name, statement.to_owned())
            }
            ["temp" | "temporary", "view", name, "as", ..] => (DefinitionKind::View, name, statement.to_owned()),
            ["temp" | "temporary", "table", name, "as", query @ ..] => {
                let first_token = tokens.get(tokens.len() - query.len())?;
                (DefinitionKind::Table, name, get_text_from(statement, first_token.span.start))
            }
            _ => return None,
        };
        Some(Self { kind, name: (*name).to_owned(), sql, may_replace, is_optional })
    }

    /// Makes a table read the saved result of its query.
    pub fn bind_result(&mut self, result_table_name: &str) {
        self.sql = format!("CREATE TEMP VIEW {} AS FROM {result_table_name}", quote_name(&self.name));
    }

    fn is_relation(&self) -> bool {
        self.kind >= DefinitionKind::Table
    }

    fn has_same_name(&self, other: &Self) -> bool {
        self.name == other.name && (self.kind == other.kind || self.is_relation() && other.is_relation())
    }

    /// Errs on the side of true: any identifier or string that equals the name counts.
    fn is_read_by_variable(&self, variable: &Self) -> bool {
        variable.kind == DefinitionKind::Variable && list_names(&variable.sql).iter().skip(3).contains(&self.name)
    }
}

/// Sorted by kind, and then by the time of the first definition.
#[derive(Debug, Clone, Default)]
pub struct Definitions(Vec<Definition>);

impl Definitions {
    pub fn is_redundant(&self, definition: &Definition) -> bool {
        definition.is_optional && self.0.iter().any(|other| other.has_same_name(definition))
    }

    /// Returns a copy in which `definition` replaces any of its name.
    pub fn with_definition(&self, definition: Definition) -> Result<Self> {
        let name = &definition.name;
        if let Some(table) = self.0.iter().find(|other| other.is_relation() && other.is_read_by_variable(&definition)) {
            bail!("variable `{name}` must not read the temporary table or view `{}`", table.name);
        }
        let mut definitions = self.0.clone();
        match self.0.iter().position(|other| other.has_same_name(&definition)) {
            Some(index) => {
                ensure!(definition.may_replace, "`{name}` exists already; use CREATE OR REPLACE");
                if let Some(reader) =
                    self.0.iter().chain([&definition]).find(|other| definition.is_read_by_variable(other))
                {
                    bail!("`{name}` cannot be replaced, because variable `{}` reads it; see .reset", reader.name);
                }
                definitions[index] = definition;
            }
            None => definitions.push(definition),
        }
        definitions.sort_by_key(|definition| definition.kind);
        Ok(Self(definitions))
    }

    /// Returns false if there is no such table or view.
    pub fn remove_relation(&mut self, name: &str) -> bool {
        self.0.extract_if(.., |definition| definition.is_relation() && definition.name == name).count() > 0
    }

    pub fn list_relation_names(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter(|definition| definition.is_relation()).map(|definition| definition.name.as_str())
    }

    /// Leaves out the tables and views that `sql` cannot reach, since opening a saved result takes several requests.
    pub fn prepend_to_statement(&self, sql: &str) -> String {
        let macros = self.0.iter().filter(|definition| definition.kind == DefinitionKind::Macro);
        let mut names =
            macros.map(|definition| definition.sql.as_str()).chain([sql]).flat_map(list_names).collect_vec();
        let mut statements = vec![sql];
        for definition in self.0.iter().rev() {
            if !definition.is_relation() || names.contains(&definition.name) {
                names.extend(list_names(&definition.sql));
                statements.push(&definition.sql);
            }
        }
        statements.iter().rev().map(|statement| statement.trim()).join("\n;")
    }

    /// Returns a statement whose planning checks `definition`.
    pub fn create_check_statement(&self, definition: &Definition) -> String {
        let source =
            if definition.is_relation() { format!(" FROM {}", quote_name(&definition.name)) } else { String::new() };
        self.prepend_to_statement(&format!("SELECT 1{source}"))
    }
}
