//! The only grammar of the statements that define or write something.
//!
//! Invariant: a statement has the same kind and name when the session runs it and when it is planned with a query.
//! The queries, expressions and parameter lists inside it stay text, which [`crate::parser`] reads.

mod attach;
mod definition;
mod delete;

use coldq_aws::ObjectLocation;
use datafusion::common::{DataFusionError, Result, not_impl_err, plan_datafusion_err, plan_err};
use datafusion::sql::sqlparser::tokenizer::Token;
use itertools::Itertools;

pub use self::attach::Attach;
pub use self::definition::{ConflictAction, Definition, ObjectKind};
use crate::parser::{LocatedToken, scan_tokens};
use crate::text::{quote_name, tokenize_sql};
use crate::{InsertColumns, TableName};

/// No write would enforce these, so accepting them would change a table's rows.
const COLUMN_OPTIONS: &str =
    "AS, CHECK, COLLATE, CONSTRAINT, DEFAULT, FOREIGN KEY, NOT NULL, PRIMARY KEY, REFERENCES, UNIQUE, USING";
/// Such a column would be stored as a `TIMESTAMP`, and not round its values.
const ROUNDING_TYPES: [&str; 4] = ["TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP ( 0 )", "TIMESTAMP ( 3 )"];

#[derive(Debug)]
pub struct Insert {
    pub table_name: String,
    pub columns: InsertColumns,
    pub query: String,
}

#[derive(Debug)]
pub struct Delete {
    pub table_name: TableName,
    /// Selects the rows to delete from its first table.
    pub query: String,
}

#[derive(Debug)]
pub struct CopyTo {
    pub query: String,
    pub url: ObjectLocation,
    pub partition_columns: Vec<String>,
    pub writes_partition_columns: bool,
    pub may_append: bool,
}

#[derive(Debug)]
pub enum Command {
    /// Anything else, which the SQL front end runs or refuses.
    Query,
    Setting,
    Begin,
    Commit,
    Rollback,
    Create(Definition),
    Drop {
        kind: ObjectKind,
        name: TableName,
        may_be_missing: bool,
        /// True for `DROP MACRO TABLE`, which ignores a scalar macro.
        requires_table_macro: bool,
    },
    Insert(TableName, Insert),
    Delete(Delete),
    CopyTo(CopyTo),
    Refresh(TableName),
    Attach(Attach),
    Detach {
        name: String,
        may_be_missing: bool,
    },
}

impl Command {
    pub fn parse_statement(sql: &str) -> Result<Self> {
        Ok(Self::parse_tokens(sql, &tokenize_sql(sql)?)?.0)
    }

    /// `tokens` are those of the last statement of `sql`. Also returns those of a definition's body: its parameters,
    /// columns, expression or query.
    pub(crate) fn parse_tokens<'a>(sql: &'a str, tokens: &'a [LocatedToken]) -> Result<(Self, &'a [LocatedToken])> {
        let mut parser = CommandParser { sql, tokens };
        Ok((Self::parse_with(&mut parser)?, parser.tokens))
    }

    fn parse_with(parser: &mut CommandParser) -> Result<Self> {
        if parser.accept_words("set variable") {
            let (kind, name, on_conflict) = (ObjectKind::Variable, parser.parse_name()?, ConflictAction::Replace);
            if !parser.accept_words("to") {
                parser.expect_words("=")?;
            }
            Ok(Self::Create(Definition {
                kind,
                name,
                attached_key: None,
                on_conflict,
                is_temporary: Some(true),
                sql: parser.get_remaining_text(),
                parameter: None,
                narrow_types: None,
                partition_column: None,
            }))
        } else if ["set", "install", "load"].iter().any(|word| parser.accept_words(word)) {
            Ok(Self::Setting)
        } else if let Some(command) = parser.accept_transaction_command() {
            parser.expect_end().map(|()| command)
        } else if parser.accept_words("create") {
            parser.parse_create().map(Self::Create)
        } else if parser.accept_words("drop") {
            let requires_table_macro = parser.accept_words("macro table");
            let kind = if requires_table_macro { ObjectKind::Macro } else { parser.parse_kind()? };
            let may_be_missing = parser.accept_words("if exists");
            let name = TableName::from_parts(&parser.parse_path()?);
            parser.expect_end().map(|()| Self::Drop { kind, name, may_be_missing, requires_table_macro })
        } else if parser.accept_words("insert") {
            parser.parse_insert()
        } else if parser.accept_words("refresh") {
            parser.expect_words("materialized view")?;
            let name = TableName::from_parts(&parser.parse_path()?);
            parser.expect_end().map(|()| Self::Refresh(name))
        } else if parser.accept_words("attach") {
            parser.parse_attach().map(Self::Attach)
        } else if parser.accept_words("detach") {
            parser.parse_detach()
        } else if parser.accept_words("copy") {
            parser.parse_copy().map(Self::CopyTo)
        } else if let Some(with_clause) = parser.accept_delete() {
            parser.parse_delete(with_clause).map(Self::Delete)
        } else {
            Ok(Self::Query)
        }
    }

    /// Returns true if the statement holds only for its text when a query follows it there.
    pub fn can_precede_query(&self) -> bool {
        match self {
            Self::Create(definition) => definition.can_precede_query(),
            _ => matches!(self, Self::Setting),
        }
    }

    /// Returns the query that the command runs on workers. `statement` is the command's text.
    pub fn get_query<'a>(&'a self, statement: &'a str) -> Option<&'a str> {
        match self {
            Self::Query => Some(statement),
            Self::Create(definition) if definition.kind == ObjectKind::Table && !self.can_precede_query() => {
                Some(&definition.sql)
            }
            Self::Insert(_, insert) => Some(&insert.query),
            Self::Delete(delete) => Some(&delete.query),
            Self::CopyTo(copy) => Some(&copy.query),
            _ => None,
        }
    }
}

/// Takes a `CREATE MACRO` statement. It is not parsed, so that one with syntax of an earlier release can be dropped.
pub fn is_table_macro(sql: &str) -> bool {
    let tokens = scan_tokens(sql).0;
    let Some(opening_index) = tokens.iter().position(|next| next.token == Token::LParen) else { return false };
    let tokens = &tokens[opening_index + 1..];
    let closing_index = find_closing_parenthesis(tokens);
    closing_index.is_some_and(|index| CommandParser { sql, tokens: &tokens[index + 1..] }.accept_words("as table"))
}

/// Returns the index of the `)` that matches a `(` before `tokens`.
pub(crate) fn find_closing_parenthesis(tokens: &[LocatedToken]) -> Option<usize> {
    let mut depth = 1;
    tokens.iter().position(|next| {
        depth += i32::from(next.token == Token::LParen) - i32::from(next.token == Token::RParen);
        depth == 0
    })
}

/// Returns the `CREATE MATERIALIZED VIEW` statement of the stored `sql`.
pub fn format_materialized_view(sql: &str, partition_column: &str) -> String {
    let tokens = scan_tokens(sql).0;
    let query_token = tokens.iter().find(|next| next.token.to_string() == "AS");
    let (head, query) = sql.split_at(query_token.map_or(0, |next| next.byte_offset));
    format!(
        "{}PARTITION BY {} {query}",
        head.replacen("TEMP view", "MATERIALIZED VIEW", 1),
        quote_name(partition_column)
    )
}

struct CommandParser<'a> {
    sql: &'a str,
    /// Those that are not consumed yet.
    tokens: &'a [LocatedToken],
}

impl CommandParser<'_> {
    /// Consumes `words`, which are keywords or punctuation between spaces, if they all come next.
    fn accept_words(&mut self, words: &str) -> bool {
        let mut rest = self.tokens.iter();
        let is_next = |word| rest.next().is_some_and(|next| next.token.to_string().eq_ignore_ascii_case(word));
        let is_accepted = words.split(' ').all(is_next);
        if is_accepted {
            self.tokens = rest.as_slice();
        }
        is_accepted
    }

    /// Removes `words` if the statement ends with them.
    fn accept_last_words(&mut self, words: &str) -> bool {
        let (rest, last) = self.tokens.split_at(self.tokens.len().saturating_sub(words.split(' ').count()));
        let is_accepted = CommandParser { tokens: last, ..*self }.accept_words(words);
        if is_accepted {
            (self.sql, self.tokens) = (&self.sql[..last[0].byte_offset], rest);
        }
        is_accepted
    }

    fn create_error(&self, expected: &str) -> DataFusionError {
        let found = self.tokens.first().map_or("the end of the statement".into(), |next| format!("`{}`", next.token));
        plan_datafusion_err!("syntax error: expected {expected}, found {found}")
    }

    fn expect_words(&mut self, words: &str) -> Result<()> {
        if self.accept_words(words) { Ok(()) } else { Err(self.create_error(&format!("`{}`", words.to_uppercase()))) }
    }

    fn expect_end(&self) -> Result<()> {
        if self.tokens.is_empty() { Ok(()) } else { Err(self.create_error("the end of the statement")) }
    }

    fn get_byte_offset(&self) -> usize {
        self.tokens.first().map_or(self.sql.len(), |next| next.byte_offset)
    }

    fn get_remaining_text(&self) -> String {
        self.sql[self.get_byte_offset()..].to_owned()
    }

    fn parse_name(&mut self) -> Result<String> {
        let name = self.tokens.first().and_then(LocatedToken::get_name).filter(|name| !name.is_empty());
        let name = name.ok_or_else(|| self.create_error("a name"))?;
        self.tokens = &self.tokens[1..];
        Ok(name.to_owned())
    }

    /// Returns the parts of a possibly qualified name.
    fn parse_path(&mut self) -> Result<Vec<String>> {
        let mut parts = vec![self.parse_name()?];
        while self.accept_words(".") {
            parts.push(self.parse_name()?);
        }
        Ok(parts)
    }

    /// Returns the name under which `CREATE` stores the object. A query with the written name reads that object.
    fn parse_new_name(&mut self, kind: ObjectKind, is_temporary: bool) -> Result<String> {
        let parts = self.parse_path()?;
        let TableName { shared_name, temporary_name, .. } = TableName::from_parts(&parts);
        let refuse = |cause| plan_err!("cannot create {kind} `{}`: {cause}", parts.join("."));
        let name = match temporary_name {
            Some(name) if is_temporary => name,
            Some(name) if name != shared_name => return refuse("`temp.` names a temporary object; use CREATE TEMP"),
            None if is_temporary => return refuse("`memory.` names a shared object, and TEMP creates a temporary one"),
            _ => shared_name,
        };
        if kind == ObjectKind::Macro && parts.last() != Some(&name) {
            return refuse("the only schema of a macro is `main`");
        }
        Ok(name)
    }

    fn parse_names(&mut self) -> Result<Vec<String>> {
        let is_list = self.accept_words("(");
        let mut names = vec![self.parse_name()?];
        while is_list && !self.accept_words(")") {
            self.expect_words(",")?;
            names.push(self.parse_name()?);
        }
        Ok(names)
    }

    fn parse_kind(&mut self) -> Result<ObjectKind> {
        use ObjectKind::{Macro, MaterializedView, Table, View};
        let kinds = [
            ("table", Table),
            ("view", View),
            ("materialized view", MaterializedView),
            ("macro table", Macro),
            ("macro", Macro),
            ("function", Macro),
        ];
        let kind = kinds.into_iter().find(|(words, _)| self.accept_words(words));
        Ok(kind.ok_or_else(|| self.create_error("TABLE, VIEW, MATERIALIZED VIEW or MACRO"))?.1)
    }

    fn accept_transaction_command(&mut self) -> Option<Command> {
        use Command::{Begin, Commit, Rollback};
        let commands = [
            ("begin", Begin),
            ("start", Begin),
            ("commit", Commit),
            ("end", Commit),
            ("rollback", Rollback),
            ("abort", Rollback),
        ];
        let (_, command) = commands.into_iter().find(|(word, _)| self.accept_words(word))?;
        if !self.accept_words("transaction") {
            self.accept_words("work");
        }
        Some(command)
    }

    fn parse_create(&mut self) -> Result<Definition> {
        let mut on_conflict =
            if self.accept_words("or replace") { ConflictAction::Replace } else { ConflictAction::Fail };
        let lifetimes = [("temp", true), ("temporary", true), ("persistent", false)];
        let is_temporary = lifetimes.into_iter().find_map(|(word, value)| self.accept_words(word).then_some(value));
        let kind = self.parse_kind()?;
        if on_conflict == ConflictAction::Fail && self.accept_words("if not exists") {
            on_conflict = ConflictAction::Skip;
        }
        let attached_key = TableName::from_parts(&CommandParser { ..*self }.parse_path()?).attached_key;
        let name = self.parse_new_name(kind, is_temporary == Some(true))?;
        // Earlier releases accepted the clause here too, and stored it in the view's statement.
        if kind == ObjectKind::View && self.accept_words("if not exists") && on_conflict == ConflictAction::Fail {
            on_conflict = ConflictAction::Skip;
        }
        let mut partition_column = None;
        let sql = match kind {
            ObjectKind::MaterializedView if is_temporary == Some(true) => {
                return plan_err!("a materialized view cannot be temporary; use CREATE TEMP TABLE");
            }
            ObjectKind::MaterializedView => {
                let has_columns = self.tokens.first().is_some_and(|next| next.token == Token::LParen);
                let columns = has_columns.then(|| self.parse_names()).transpose()?;
                let columns =
                    columns.map(|names| format!("({}) ", names.iter().map(|name| quote_name(name)).join(", ")));
                self.expect_words("partition by")?;
                let names = self.parse_names()?.into_iter().exactly_one();
                partition_column = Some(names.map_err(|_| plan_datafusion_err!("PARTITION BY takes one column"))?);
                self.expect_words("as")?;
                let query = self.get_remaining_text();
                format!("CREATE TEMP view {} {}AS {}", quote_name(&name), columns.unwrap_or_default(), query.trim_end())
            }
            ObjectKind::Table if self.accept_words("as") => {
                if self.accept_last_words("with no data") {
                    return not_impl_err!("WITH NO DATA; LIMIT 0 gives a table without rows");
                }
                self.accept_last_words("with data");
                self.get_remaining_text()
            }
            ObjectKind::Table if self.accept_words("(") => self.parse_column_list()?,
            ObjectKind::Table => return Err(self.create_error("a list of columns, or `AS` and a query")),
            _ => format!("CREATE TEMP {kind} {} {}", quote_name(&name), self.get_remaining_text().trim_end()),
        };
        Ok(Definition {
            kind,
            name,
            attached_key,
            on_conflict,
            is_temporary,
            sql,
            parameter: None,
            narrow_types: None,
            partition_column,
        })
    }

    /// Returns the text of a column's type. The SQL front end checks it.
    fn parse_column_type(&mut self) -> Result<String> {
        if let Some(name) = ROUNDING_TYPES.into_iter().find(|name| self.accept_words(name)) {
            return plan_err!("a column cannot have the type {name}; use TIMESTAMP");
        }
        let (start, mut depth) = (self.get_byte_offset(), 0);
        while let Some((LocatedToken { token, .. }, rest)) = self.tokens.split_first() {
            if depth == 0 {
                self.refuse_column_option()?;
                if matches!(token, Token::Comma | Token::RParen) || token.to_string().eq_ignore_ascii_case("null") {
                    break;
                }
            }
            depth += i32::from(*token == Token::LParen) - i32::from(*token == Token::RParen);
            self.tokens = rest;
        }
        let text = &self.sql[start..self.get_byte_offset()];
        if text.is_empty() { Err(self.create_error("the column's type")) } else { Ok(text.to_owned()) }
    }

    fn refuse_column_option(&mut self) -> Result<()> {
        match COLUMN_OPTIONS.split(", ").find(|words| self.accept_words(words)) {
            Some(words) => plan_err!("{words} is not supported in CREATE TABLE: a column has only a name and a type"),
            None => Ok(()),
        }
    }

    /// Returns a query that has the listed columns and no rows.
    fn parse_column_list(&mut self) -> Result<String> {
        let (mut columns, mut names) = (Vec::new(), std::collections::HashSet::new());
        while columns.is_empty() || !self.accept_words(")") {
            self.refuse_column_option()?;
            let name = quote_name(&self.parse_name()?);
            if !names.insert(name.to_ascii_lowercase()) {
                return plan_err!("CREATE TABLE lists the column {name} twice");
            }
            columns.push(format!("CAST(NULL AS {}) AS {name}", self.parse_column_type()?));
            self.accept_words("null");
            self.refuse_column_option()?;
            if !self.accept_words(",") {
                self.expect_words(")")?;
                break;
            }
        }
        self.expect_end().map(|()| format!("SELECT {} LIMIT 0", columns.join(", ")))
    }

    fn parse_insert(&mut self) -> Result<Command> {
        self.expect_words("into")?;
        let name = TableName::from_parts(&self.parse_path()?);
        self.accept_words("by position");
        let is_by_name = self.accept_words("by name");
        // Parentheses hold the columns, or else the query.
        let query_tokens = self.tokens;
        let names =
            query_tokens.first().filter(|next| next.token == Token::LParen).and_then(|_| self.parse_names().ok());
        let columns = match names.filter(|_| !is_by_name) {
            Some(names) => InsertColumns::Listed(names),
            None => {
                self.tokens = query_tokens;
                if is_by_name { InsertColumns::ByName } else { InsertColumns::ByPosition }
            }
        };
        let insert = Insert { table_name: name.shared_name.clone(), columns, query: self.get_remaining_text() };
        Ok(Command::Insert(name, insert))
    }

    fn parse_copy_source(&mut self) -> Result<String> {
        if !self.accept_words("(") {
            return Ok(format!("FROM {}", self.parse_path()?.iter().map(|part| quote_name(part)).join(".")));
        }
        let closing_index = find_closing_parenthesis(self.tokens);
        let start = self.get_byte_offset();
        self.tokens = &self.tokens[closing_index.unwrap_or(self.tokens.len())..];
        let query = self.sql[start..self.get_byte_offset()].to_owned();
        self.expect_words(")").map(|()| query)
    }

    fn parse_flag(&mut self) -> bool {
        let values = [("true", true), ("1", true), ("false", false), ("0", false)];
        values.into_iter().find(|(word, _)| self.accept_words(word)).is_none_or(|(_, value)| value)
    }

    fn parse_copy(&mut self) -> Result<CopyTo> {
        let refuse = |message: String| plan_datafusion_err!("cannot run COPY: {message}");
        let query = self.parse_copy_source()?;
        self.expect_words("to")?;
        let url = self.parse_name()?.parse::<ObjectLocation>();
        let url = url.map_err(|cause| refuse(format!("{cause}; --output writes a local file")))?;
        let mut format = url.key.rsplit_once('.').map(|(_, extension)| extension.to_lowercase());
        format.take_if(|extension| !["csv", "tsv", "json", "jsonl", "ndjson", "gz"].contains(&extension.as_str()));
        let mut copy =
            CopyTo { query, url, partition_columns: Vec::new(), writes_partition_columns: false, may_append: false };
        self.accept_words("with");
        let has_options = self.accept_words("(");
        while has_options && !self.accept_words(")") {
            match self.parse_name()?.to_uppercase().as_str() {
                "FORMAT" => format = Some(self.parse_name()?.to_lowercase()),
                "PARTITION_BY" => copy.partition_columns = self.parse_names()?,
                "WRITE_PARTITION_COLUMNS" => copy.writes_partition_columns = self.parse_flag(),
                "APPEND" => copy.may_append = self.parse_flag(),
                "COMPRESSION" if self.parse_name()?.eq_ignore_ascii_case("zstd") => {}
                option => {
                    return Err(refuse(format!(
                        "this use of the option {option} is not supported; the options are FORMAT parquet, COMPRESSION \
                         zstd, PARTITION_BY, WRITE_PARTITION_COLUMNS and APPEND. No file is ever overwritten"
                    )));
                }
            }
            self.accept_words(",");
        }
        match format.filter(|format| format != "parquet") {
            Some(format) => {
                Err(refuse(format!("workers write Parquet, not `{format}`; --output writes other formats")))
            }
            None => self.expect_end().map(|()| copy),
        }
    }
}
