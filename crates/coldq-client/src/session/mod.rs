//! Runs texts of statements, and keeps temporary definitions between them.

pub(crate) mod command;
mod shared;
mod temporary;
pub(crate) mod text;

use std::collections::HashSet;

use coldq_functions::types::format_type;
use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::tokenizer::Token;
use futures::TryStreamExt;
use itertools::Itertools;
use parking_lot::Mutex;

use self::command::{Command, ConflictAction, Definition, ObjectKind};
use self::temporary::TemporaryDefinitions;
use self::text::{list_names, quote_name, split_statements, tokenize_sql};
use crate::{Change, ClientError, Connection, PreparedStatement, QueryOptions, QueryWatcher, Result, StatementOutput};

pub struct Session {
    connection: Connection,
    definitions: Mutex<TemporaryDefinitions>,
    /// The last `SET TimeZone`, which overrides the options' zone.
    time_zone: Mutex<Option<String>>,
    /// True if the session ends with its first text, so that keeping a temporary definition would have no effect.
    has_one_text: bool,
}

/// What a statement needs to run its queries.
pub(crate) struct StatementContext<'a> {
    pub connection: &'a Connection,
    pub options: QueryOptions,
    pub watcher: &'a QueryWatcher,
    definitions: TemporaryDefinitions,
    /// The settings and definitions that directly precede the text's last statement, and are evaluated with it.
    local_statements: Vec<&'a str>,
}

impl StatementContext<'_> {
    pub fn prepend_definitions(&self, query: &str) -> String {
        self.definitions.prepend_to_statement(&self.local_statements.iter().chain([&query]).join(";"))
    }

    pub fn has_temporary_relation(&self, name: &str) -> bool {
        let is_defined = |statement: &&str| matches!(Command::parse_statement(statement), Ok(Command::Create(definition)) if definition.has_name(ObjectKind::Table, name));
        self.definitions.find_index(ObjectKind::Table, name).is_some()
            || self.local_statements.iter().any(is_defined)
            || self.options.local_tables.iter().any(|table| table.name.eq_ignore_ascii_case(name))
    }

    /// Returns the index from which `commands` can be evaluated together with the query that follows them. That needs
    /// each to be a setting, or to define a name that nothing before it has or reads.
    fn find_first_local_statement(&self, commands: &[(&str, Command)]) -> usize {
        let (mut earlier_names, mut first_index) = (HashSet::new(), 0);
        for (index, (statement, command)) in commands.iter().enumerate() {
            let reuses_name = matches!(command, Command::Create(Definition { kind, name, .. })
                if earlier_names.contains(&name.to_lowercase()) || self.definitions.find_index(*kind, name).is_some());
            if reuses_name || !command.can_precede_query() {
                first_index = index + 1;
            }
            earlier_names.extend(list_names(statement));
        }
        first_index
    }

    /// Computes the value now, since later statements may change what its expression reads.
    async fn evaluate_variable(&mut self, variable: &mut Definition) -> Result<()> {
        let tokens = tokenize_sql(&variable.sql)?.into_iter().map(|located| located.token).collect_vec();
        if !matches!(tokens[..], [Token::Number(..) | Token::SingleQuotedString(_)]) {
            let result =
                self.prepare_query(&format!("SELECT ({}\n)", variable.sql)).await?.run_query(self.watcher).await?;
            let batch = result.read_batches()?.1.try_next().await?.expect("the query has one row");
            let (name, value) =
                (format!("variable_{:x}", rand::random::<u64>()), ScalarValue::try_from_array(batch.column(0), 0)?);
            // An integer parameter gets the narrowest type, as a literal does.
            variable.sql = if value.data_type().is_integer() {
                format!("${name}::{}", format_type(&value.data_type()))
            } else {
                format!("${name}")
            };
            self.options.sql.named_parameters.insert(name.clone(), value.clone());
            variable.parameter = Some((name, value));
        }
        variable.sql = format!("SET VARIABLE {} = {}", quote_name(&variable.name), variable.sql);
        Ok(())
    }

    async fn prepare_query(&self, query: &str) -> Result<PreparedStatement> {
        self.connection.prepare_statement(&self.prepend_definitions(query), &self.options, self.watcher).await
    }
}

impl Command {
    /// Returns true if the statement holds only for its text when a query follows it there.
    fn can_precede_query(&self) -> bool {
        match self {
            Self::Create(definition) => definition.is_temporary.unwrap_or(definition.kind == ObjectKind::Macro),
            _ => matches!(self, Self::Setting),
        }
    }

    /// Returns the query that the command runs on workers. `statement` is the command's text.
    fn get_query<'a>(&'a self, statement: &'a str) -> Option<&'a str> {
        match self {
            Self::Query => Some(statement),
            Self::Create(definition) if definition.kind == ObjectKind::Table && !self.can_precede_query() => {
                Some(&definition.sql)
            }
            Self::Insert(_, insert) => Some(&insert.query),
            Self::CopyTo(copy) => Some(&copy.query),
            _ => None,
        }
    }
}

impl Definition {
    /// Returns the outcome of the statement if it ends because the name exists.
    pub fn resolve_conflict(&self, name_exists: bool) -> Result<Option<Change>> {
        let message = format!("`{}` exists already", self.name);
        match self.on_conflict {
            ConflictAction::Fail if name_exists => {
                Err(ClientError::Planning(format!("{message}; use CREATE OR REPLACE")))
            }
            ConflictAction::Skip if name_exists => Ok(Some(Change::new(message))),
            _ => Ok(None),
        }
    }

    /// The values would be missing when a later statement evaluates the definition.
    fn refuse_parameters(&self) -> Result<()> {
        if tokenize_sql(&self.sql)?.iter().any(|located| matches!(located.token, Token::Placeholder(_))) {
            return Err(ClientError::Planning(format!(
                "{} `{}` outlasts this text, so it cannot have bound parameters",
                self.kind, self.name
            )));
        }
        Ok(())
    }

    /// Returns a query whose planning checks the definition.
    fn create_check_query(&self) -> String {
        if self.kind.is_relation() { format!("DESCRIBE {}", quote_name(&self.name)) } else { "SELECT 1".into() }
    }
}

fn parse_text(sql: &str) -> Result<Vec<(&str, Command)>> {
    let statements = split_statements(sql.trim_start_matches('\u{feff}'));
    if statements.is_empty() {
        return Err(ClientError::Planning("the SQL text has no statement".into()));
    }
    statements.into_iter().map(|statement| Ok((statement, Command::parse_statement(statement)?))).collect()
}

impl Session {
    pub fn new(connection: Connection) -> Self {
        Self { connection, definitions: Mutex::default(), time_zone: Mutex::default(), has_one_text: false }
    }

    /// In such a session, a `CREATE MACRO` that no query follows is persistent.
    pub fn for_one_text(connection: Connection) -> Self {
        Self { has_one_text: true, ..Self::new(connection) }
    }

    pub fn get_connection(&self) -> &Connection {
        &self.connection
    }

    pub fn list_temporary_relations(&self) -> Vec<String> {
        self.definitions.lock().list_relation_names()
    }

    pub fn clear_definitions(&self) {
        *self.definitions.lock() = TemporaryDefinitions::default();
    }

    pub fn clear_time_zone(&self) {
        *self.time_zone.lock() = None;
    }

    fn create_context<'a>(&'a self, options: &QueryOptions, watcher: &'a QueryWatcher) -> StatementContext<'a> {
        let (mut options, definitions) = (options.clone(), self.definitions.lock().clone());
        options.sql.named_parameters.extend(definitions.iterate_parameters());
        if let Some(time_zone) = self.time_zone.lock().clone().filter(|_| !options.has_own_time_zone) {
            options.sql.time_zone = time_zone;
        }
        StatementContext { connection: &self.connection, options, watcher, definitions, local_statements: Vec::new() }
    }

    /// Plans the only query of `sql`, to estimate or detach it. Of a statement that writes, only the query is planned.
    pub async fn prepare_text(
        &self,
        sql: &str,
        options: &QueryOptions,
        watcher: &QueryWatcher,
    ) -> Result<PreparedStatement> {
        let mut commands = parse_text(sql)?;
        let (statement, command) = commands.pop().expect("the text has a statement");
        let is_supported = commands.iter().all(|(_, command)| command.can_precede_query())
            && (!options.is_detached || matches!(command, Command::Query));
        let Some(query) = command.get_query(statement).filter(|_| is_supported) else {
            let message = "only one query, after any temporary definitions, can be estimated or detached";
            return Err(ClientError::Planning(message.into()));
        };
        let local_statements = commands.into_iter().map(|(statement, _)| statement).collect();
        StatementContext { local_statements, ..self.create_context(options, watcher) }.prepare_query(query).await
    }

    /// Runs the statements in order up to the first error, and returns the last one's output. Only that may be a query.
    pub async fn run_text(&self, sql: &str, options: &QueryOptions, watcher: &QueryWatcher) -> Result<StatementOutput> {
        let commands = parse_text(sql)?;
        let query_indices =
            commands.iter().positions(|(text, command)| command.get_query(text).is_some()).collect_vec();
        if commands.iter().rev().skip(1).any(|(_, command)| matches!(command, Command::Query)) {
            let message = "the SQL text has several queries; `coldq shell < FILE` runs a script";
            return Err(ClientError::Planning(message.into()));
        } else if query_indices.len() > 1 && !options.sql.positional_parameters.is_empty() {
            return Err(ClientError::Planning(
                "a text with several writes or queries takes only named parameters".into(),
            ));
        }
        let (mut context, mut last_change) = (self.create_context(options, watcher), Change::default());
        let first_local_index = context.find_first_local_statement(&commands[..commands.len() - 1]);
        for (index, (statement, command)) in commands.into_iter().enumerate() {
            let outlasts_text = query_indices.last() <= Some(&index);
            if !outlasts_text && index >= first_local_index {
                context.local_statements.push(statement);
                continue;
            }
            last_change = match command {
                Command::Query => return context.prepare_query(statement).await?.run_statement(watcher).await,
                Command::Setting => {
                    // The SQL front end accepts a setting only before a query.
                    context.options.sql.time_zone =
                        context.prepare_query(&format!("{statement}\n;SELECT 1")).await?.time_zone;
                    if outlasts_text {
                        *self.time_zone.lock() = Some(context.options.sql.time_zone.clone());
                    }
                    Change::default()
                }
                Command::Create(definition) => self.create_object(&mut context, definition, outlasts_text).await?,
                Command::Drop { kind, name, may_be_missing } => match &name.temporary_name {
                    Some(name) if context.definitions.remove_definition(kind, name) => {
                        self.definitions.lock().remove_definition(kind, name);
                        Change::new(format!("dropped temporary {kind} `{name}`"))
                    }
                    _ => context.drop_shared_object(kind, &name.shared_name, may_be_missing).await?,
                },
                Command::Insert(name, insert) => {
                    if let Some(name) = name.temporary_name.filter(|name| context.has_temporary_relation(name)) {
                        return Err(ClientError::Planning(format!(
                            "cannot insert into the temporary or local table `{name}`; use CREATE OR REPLACE TEMP TABLE"
                        )));
                    }
                    context.insert_rows(insert).await?
                }
                Command::CopyTo(copy) => context.copy_rows(copy).await?,
            };
        }
        Ok(StatementOutput::Change(last_change))
    }

    /// A failure leaves the earlier definitions as they were.
    async fn create_object(
        &self,
        context: &mut StatementContext<'_>,
        mut definition: Definition,
        outlasts_text: bool,
    ) -> Result<Change> {
        let (kind, name) = (definition.kind, definition.name.clone());
        let has_reader = !(self.has_one_text && outlasts_text);
        match definition.is_temporary.unwrap_or(kind == ObjectKind::Macro && has_reader) {
            false if kind == ObjectKind::Table => return context.create_table(&definition).await,
            false => return context.create_shared_definition(&definition).await,
            true if !has_reader => {
                let message =
                    format!("no query follows the temporary {kind} `{name}`; `coldq shell` keeps it for later ones");
                return Err(ClientError::Planning(message));
            }
            true => {}
        }
        if let Some(change) = definition.resolve_conflict(context.definitions.find_index(kind, &name).is_some())? {
            return Ok(change);
        }
        let mut change = Change::new(format!("created temporary {kind} `{name}`"));
        if definition.is_temporary.is_none() {
            change.description += "; CREATE PERSISTENT MACRO shares one";
        }
        if kind == ObjectKind::Table {
            let result = context.prepare_query(&definition.sql).await?.run_query(context.watcher).await?;
            definition.sql = format!("CREATE TEMP VIEW {} AS FROM {}", quote_name(&name), result.get_table_name());
            (change.row_count, change.result) = (Some(result.count_rows()), Some(result));
        } else if kind == ObjectKind::Variable {
            context.evaluate_variable(&mut definition).await?;
        }
        context.definitions.insert_definition(definition.clone());
        if matches!(kind, ObjectKind::Macro | ObjectKind::View) {
            definition.refuse_parameters()?;
            context.prepare_query(&definition.create_check_query()).await?.discard_statement().await;
        }
        if outlasts_text {
            self.definitions.lock().insert_definition(definition);
        }
        Ok(change)
    }
}
