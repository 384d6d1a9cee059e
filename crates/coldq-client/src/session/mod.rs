//! Runs texts of statements, and keeps temporary definitions between them.

mod attachments;
mod definition_reads;
pub(crate) mod description;
mod macros;
mod materialized_views;
pub(crate) mod shared;
mod temporary;
pub(crate) mod transaction;

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::ThreadId;
use std::time::Instant;

use coldq_aws::draw_system_random;
use coldq_encoding::{SubstitutedType, encode_parameter, get_substituted_types};
use coldq_functions::types::format_type;
use coldq_sql::{
    Command, ConflictAction, Definition, ObjectKind, References, TextScope, check_parameter_count, number_parameters,
    parse_setting, quote_name, split_statements,
};
use datafusion::arrow::array::AsArray;
use datafusion::common::{DataFusionError, ScalarValue};
use futures::{TryFutureExt, TryStreamExt};
use itertools::Itertools;
use parking_lot::Mutex;

use self::macros::{drops_table_macro, has_macro};
use self::temporary::{TemporaryDefinitions, TemporaryObject};
use self::transaction::{Transaction, check_transaction_bounds};
use crate::attached_catalogs::AttachedCatalogs;
use crate::query_context::VARIABLE_PARAMETER_PREFIX;
use crate::stored_order::preserve_row_order;
use crate::{
    Change, ClientError, Connection, LocalTable, PreparedStatement, QueryOptions, QueryWatcher, Result, StatementOutput,
};

/// The statements of a text that have not run yet, each with its text.
type Commands<'a> = VecDeque<(&'a str, Command)>;

pub struct Session {
    connection: Connection,
    definitions: Mutex<TemporaryDefinitions>,
    attached_catalogs: Mutex<AttachedCatalogs>,
    /// The last `SET TimeZone`, which overrides the options' zone.
    time_zone: Mutex<Option<String>>,
    /// The last `SET preserve_insertion_order`.
    preserves_insertion_order: Mutex<Option<bool>>,
    /// True if the session ends with its first text, so that keeping a temporary definition would have no effect.
    has_one_text: bool,
    /// True if the options' local tables hide the temporary relations of earlier texts.
    has_local_table_precedence: bool,
    /// True if a transaction may stay open between texts.
    keeps_transactions: bool,
    /// The open transaction of a lone `BEGIN`. Any other belongs to its text alone.
    transaction: Mutex<Option<Arc<Transaction>>>,
    is_closed: AtomicBool,
}

/// What a statement needs to run its queries.
pub(crate) struct StatementContext<'a> {
    pub connection: Connection,
    pub options: QueryOptions,
    pub watcher: &'a QueryWatcher,
    definitions: TemporaryDefinitions,
    /// The settings and definitions that directly precede the text's last statement, and are evaluated with it.
    local_statements: Vec<&'a str>,
    /// What `definitions` becomes if the transaction is rolled back.
    definitions_at_begin: Option<TemporaryDefinitions>,
    /// The versions that the temporary tables and variables since the text's last write share. It is never committed.
    /// It is `None` if there are none. A transaction uses a copy instead, so this one remains after `ROLLBACK`.
    pub definition_snapshot: Option<Arc<Transaction>>,
    has_one_statement: bool,
    /// False if `ATTACH` and `DETACH` hold only for the text.
    keeps_attachments: bool,
}

impl StatementContext<'_> {
    /// The session's definitions are in `options`.
    pub fn prepend_definitions(&self, query: &str) -> String {
        self.local_statements.iter().chain([&query]).join(";")
    }

    /// Keeps `options` in agreement with `definitions`.
    fn edit_definitions(&mut self, edit: impl FnOnce(&mut TemporaryDefinitions)) {
        edit(&mut self.definitions);
        self.options.sql.named_parameters.extend(self.definitions.iterate_parameters());
        self.options.sql.session = self.definitions.collect_statements();
        self.options.local_tables = self.definitions.list_local_tables();
    }

    /// Gives the next statement its own timeout. Fails after an interruption, so that nothing later in the text runs.
    fn start_statement(&mut self, start_time: Instant) -> Result<()> {
        self.options.start_time = Some(start_time);
        Ok(self.options.create_deadline(self.watcher).check_can_continue()?)
    }

    pub fn has_temporary_relation(&self, name: &str) -> bool {
        let is_defined = |statement: &&str| matches!(Command::parse_statement(statement), Ok(Command::Create(definition)) if definition.has_name(ObjectKind::Table, name));
        self.definitions.find_object(ObjectKind::Table, name).is_some() || self.local_statements.iter().any(is_defined)
    }

    /// Returns true if the last of `commands` has a query with which the others can be planned, instead of running first.
    async fn can_inline_definitions(&self, commands: &Commands<'_>, is_estimate: bool) -> Result<bool> {
        let leading_commands = || commands.range(..commands.len() - 1);
        let query = commands.back().and_then(|(statement, command)| command.get_query(statement));
        let Some(query) = query.filter(|_| leading_commands().all(|(_, command)| command.can_precede_query())) else {
            return Ok(false);
        };
        let sql = leading_commands().map(|(statement, _)| *statement).chain([query]).join(";");
        let scope = TextScope::new(&sql, &self.options.sql.session)?;
        let version = match scope.depends_on_catalog() {
            true => {
                let versions = self.connection.pin_versions(self.options.dataset_version, None);
                self.options.create_deadline(self.watcher).run_step(versions).await?.merge_catalogs().version
            }
            false => Default::default(),
        };
        Ok(scope.can_inline_definitions(&version.views, &version.macros, is_estimate)?)
    }

    /// Computes the value now, since later statements may change what its expression reads.
    async fn evaluate_variable(&mut self, variable: &mut Definition) -> Result<()> {
        let mut inputs = None;
        if variable.needs_query() {
            // A result has the type INTEGER for an untyped NULL.
            let query = format!("SELECT v, typeof(v) = typeof(NULL) FROM (SELECT ({}\n) AS v)", variable.sql);
            let statement = self.prepare_definition(&query, &self.options.clone()).await?;
            inputs = Some(statement.get_snapshot().clone());
            let mut statement = statement.resolve_pivots(self.watcher).await?;
            let narrow_types = statement.narrow_types.take();
            let result = statement.run_query(self.watcher).await?;
            if result.count_rows() > 1 {
                let message =
                    format!("the expression of variable `{}` has {} rows", variable.name, result.count_rows());
                return Err(ClientError::Planning(message));
            }
            let (deadline, mut batches) = (self.options.create_deadline(self.watcher), result.read_batches()?.1);
            let batch = deadline.run_step(batches.try_next().err_into::<ClientError>()).await?;
            let value = match batch.filter(|batch| result.count_rows() == 1 && !batch.column(1).as_boolean().value(0)) {
                Some(batch) => {
                    let values = encode_parameter(result.get_schema()?.field(0), batch.column(0));
                    ScalarValue::try_from_array(&values.map_err(DataFusionError::from)?, 0)?
                }
                None => ScalarValue::Null,
            };
            let name = format!("{VARIABLE_PARAMETER_PREFIX}{:x}", draw_system_random::<u64>());
            let substituted_types = get_substituted_types(result.get_schema()?.field(0)).into_iter();
            let zoned_mask: String = substituted_types
                .map(|leaf| if leaf == Some(SubstitutedType::ZonedTime) { '1' } else { '0' })
                .collect();
            // An integer parameter gets the narrowest type, as a literal does.
            variable.sql = if value.data_type().is_integer() {
                format!("${name}::{}", format_type(&value.data_type()))
            } else if zoned_mask.contains('1') && !value.is_null() {
                format!("\"#zoned_times\"(${name}, '{zoned_mask}', '{}')", variable.name.replace('\'', "''"))
            } else {
                format!("${name}")
            };
            variable.narrow_types =
                narrow_types.filter(|_| value != ScalarValue::Null).map(|types| (name.clone(), types));
            variable.parameter = Some((name, value));
        }
        variable.sql = format!("SET VARIABLE {} = {}", quote_name(&variable.name), variable.sql);
        inputs.iter().for_each(|inputs| self.record_definition_reads(&variable.sql, inputs));
        Ok(())
    }

    async fn prepare_query(&self, query: &str) -> Result<PreparedStatement> {
        self.get_reading_connection()
            .prepare_statement(&self.prepend_definitions(query), &self.options, self.watcher)
            .await
    }
}

/// Returns the outcome of the statement if it ends because the name exists.
pub(crate) fn resolve_conflict(definition: &Definition, name_exists: bool) -> Result<Option<Change>> {
    let message = format!("`{}` exists already", definition.name);
    match definition.on_conflict {
        ConflictAction::Fail if name_exists => Err(ClientError::Planning(format!("{message}; use CREATE OR REPLACE"))),
        ConflictAction::Skip if name_exists => Ok(Some(Change::new(message))),
        _ => Ok(None),
    }
}

/// Lets each statement of `sql` keep the numbers of its positional parameters if it runs alone.
fn number_text_parameters<'a>(sql: &'a str, options: &mut QueryOptions) -> Result<Cow<'a, str>> {
    let value_count = options.sql.positional_parameters.len();
    if value_count == 0 || split_statements(sql).len() < 2 {
        return Ok(sql.into());
    }
    check_parameter_count(sql, value_count)?;
    options.sql.allows_unused_parameters = true;
    Ok(number_parameters(sql).into())
}

/// Returns at least one statement.
fn parse_text(sql: &str) -> Result<Commands<'_>> {
    let statements = split_statements(sql.trim_start_matches('\u{feff}'));
    if statements.is_empty() {
        return Err(ClientError::Planning("the SQL text has no statement".into()));
    }
    statements.into_iter().map(|statement| Ok((statement, Command::parse_statement(statement)?))).collect()
}

impl Session {
    pub fn new(connection: Connection) -> Self {
        Self {
            connection,
            definitions: Mutex::default(),
            attached_catalogs: Mutex::default(),
            time_zone: Mutex::default(),
            preserves_insertion_order: Mutex::default(),
            has_one_text: false,
            has_local_table_precedence: false,
            keeps_transactions: false,
            transaction: Mutex::default(),
            is_closed: AtomicBool::new(false),
        }
    }

    /// In such a session, a `CREATE MACRO` that no query follows is persistent.
    pub fn for_one_text(connection: Connection) -> Self {
        Self { has_one_text: true, ..Self::new(connection) }
    }

    /// For a client that passes local tables with single calls. They then hide the temporary relations of earlier calls.
    pub fn with_local_table_precedence(self) -> Self {
        Self { has_local_table_precedence: true, ..self }
    }

    /// For a session with one user. A lone `BEGIN` then opens a transaction for the following texts.
    pub fn with_open_transactions(self) -> Self {
        Self { keeps_transactions: true, ..self }
    }

    /// Later statements read `table` until it is dropped or replaced. It replaces any temporary relation of its name.
    pub fn register_table(&self, table: LocalTable) {
        self.edit_all_definitions(move |definitions| definitions.register_table(table.clone()));
    }

    /// Makes later texts fail. Call it before the transaction is discarded, so that no text of it commits by itself.
    pub fn mark_closed(&self) {
        self.is_closed.store(true, Ordering::SeqCst);
    }

    pub fn get_connection(&self) -> &Connection {
        &self.connection
    }

    /// Includes the changes of the open transaction, if `caller` has begun it.
    pub fn list_temporary_relations(&self, caller: Option<ThreadId>) -> Vec<String> {
        let mut definitions = self.definitions.lock().clone();
        if let Ok(Some(transaction)) = self.find_transaction(caller) {
            transaction.apply_definition_edits(&mut definitions);
        }
        definitions.list_relation_names()
    }

    pub fn clear_definitions(&self) {
        self.edit_all_definitions(|definitions| *definitions = TemporaryDefinitions::default());
    }

    pub fn clear_time_zone(&self) {
        *self.time_zone.lock() = None;
    }

    fn create_context<'a>(
        &'a self,
        mut options: QueryOptions,
        watcher: &'a QueryWatcher,
        transaction: Option<Arc<Transaction>>,
    ) -> StatementContext<'a> {
        if let Some(time_zone) = self.time_zone.lock().clone().filter(|_| !options.has_own_time_zone) {
            options.sql.time_zone = time_zone;
        }
        options.preserves_insertion_order =
            self.preserves_insertion_order.lock().unwrap_or(options.preserves_insertion_order);
        let (tables, mut definitions) = (std::mem::take(&mut options.local_tables), self.definitions.lock().clone());
        let mut definitions_at_begin = None;
        if let Some(transaction) = &transaction {
            definitions_at_begin
                .insert(definitions.clone())
                .pass_tables(tables.clone(), self.has_local_table_precedence);
            transaction.apply_definition_edits(&mut definitions);
        }
        let mut context = StatementContext {
            connection: self.connection.clone().with_transaction(transaction),
            options,
            watcher,
            definitions,
            local_statements: Vec::new(),
            definitions_at_begin,
            definition_snapshot: None,
            has_one_statement: false,
            keeps_attachments: true,
        };
        context.connection.read_log = Some(Arc::default());
        context.connection.attached_catalogs = self.attached_catalogs.lock().clone();
        context.edit_definitions(|definitions| definitions.pass_tables(tables, self.has_local_table_precedence));
        context
    }

    /// Plans the only query of `sql`, to estimate or detach it. Of a statement that writes, only the query is planned.
    ///
    /// Unless `options.is_detached`, nothing is launched.
    pub async fn prepare_text(
        &self,
        sql: &str,
        options: &QueryOptions,
        watcher: &QueryWatcher,
    ) -> Result<PreparedStatement> {
        if let Some(transaction) = self.find_transaction(options.caller)? {
            transaction.mark_failed();
            return Err(ClientError::Planning("a query cannot be estimated or detached in a transaction".into()));
        }
        let (is_detached, mut options) = (options.is_detached, QueryOptions { is_detached: false, ..options.clone() });
        let sql = number_text_parameters(sql, &mut options)?;
        let commands = parse_text(&sql)?;
        let (statement, command) = &commands[commands.len() - 1];
        let is_attachment = |command: &Command| matches!(command, Command::Attach(_) | Command::Detach { .. });
        let mut leading_commands = commands.iter().rev().skip(1);
        let is_supported = leading_commands.all(|(_, command)| command.can_precede_query() || is_attachment(command))
            && (!is_detached || matches!(command, Command::Query));
        let Some(query) = command.get_query(statement).filter(|_| is_supported).map(str::to_owned) else {
            let message = "only one query, after any temporary definitions, can be estimated or detached";
            return Err(ClientError::Planning(message.into()));
        };
        let is_stored = !matches!(command, Command::Query);
        let mut context = self.create_context(options, watcher, None);
        context.keeps_attachments = false;
        let (_, mut command) = self.run_leading_statements(&mut context, commands, !is_detached).await?;
        context.select_written_catalog(&mut command)?;
        if let Command::Delete(delete) = command {
            return Ok(context.prepare_deletion(&delete, Default::default()).await?.statement);
        }
        context.options.sql.preserves_row_order = is_stored && context.options.preserves_insertion_order;
        context.options.is_detached = is_detached;
        context.prepare_query(&query).await
    }

    /// Runs the statements in order up to the first error, and returns the last one's output. Only that may be a query.
    pub async fn run_text(&self, sql: &str, options: &QueryOptions, watcher: &QueryWatcher) -> Result<StatementOutput> {
        let transaction = self.find_transaction(options.caller)?.inspect(|transaction| transaction.start_text());
        if self.is_closed.load(Ordering::SeqCst) {
            return Err(ClientError::Planning("the connection is closed".into()));
        }
        let mut options = options.clone();
        let sql = number_text_parameters(sql, &mut options)?;
        let commands = parse_text(&sql)?;
        check_transaction_bounds(&commands, transaction.is_some())?;
        let query_count = commands.iter().filter_map(|(text, command)| command.get_query(text)).count();
        if commands.iter().rev().skip(1).any(|(_, command)| matches!(command, Command::Query)) {
            let message =
                "the SQL text has several queries, or a statement after its query; `coldq shell < FILE` runs a script";
            return Err(ClientError::Planning(message.into()));
        } else if query_count > 1 && !options.sql.positional_parameters.is_empty() {
            return Err(ClientError::Planning(
                "a text with several writes or queries takes only named parameters".into(),
            ));
        }
        let mut context = self.create_context(options, watcher, transaction);
        context.has_one_statement = commands.len() == 1;
        let output = match self.run_leading_statements(&mut context, commands, false).await {
            Ok((statement, command)) => Box::pin(self.run_command(&mut context, statement, command, true)).await,
            Err(error) => Err(error),
        };
        self.finish_text(&mut context, output.is_ok()).await;
        output
    }

    /// Returns the last of `commands`. Each other one has run, or is in `context.local_statements`.
    async fn run_leading_statements<'a>(
        &self,
        context: &mut StatementContext<'a>,
        mut commands: Commands<'a>,
        is_estimate: bool,
    ) -> Result<(&'a str, Command)> {
        context.start_statement(context.options.start_time.unwrap_or_else(Instant::now))?;
        // One user's session keeps what precedes a write, unless a definition needs this text's parameter values.
        let needs_parameters = |(_, command): &(&str, Command)| {
            matches!(command, Command::Create(definition) if matches!(definition.kind, ObjectKind::Macro | ObjectKind::View)
                && definition.refuse_parameters().is_err())
        };
        let keeps_definitions = self.keeps_transactions
            && !is_estimate
            && !matches!(commands.back(), Some((_, Command::Query)))
            && !commands.iter().any(needs_parameters);
        // A kept definition is never inlined as well, since a second evaluation may have other rows.
        while commands.len() > 1
            && (keeps_definitions || !context.can_inline_definitions(&commands, is_estimate).await?)
        {
            let (statement, command) = commands.pop_front().expect("the length is checked");
            if let Command::Create(definition @ Definition { kind, name, .. }) = &command
                && is_estimate
                && definition.needs_query()
            {
                return Err(ClientError::Planning(format!(
                    "the text cannot be estimated, because the temporary {kind} `{name}` must be evaluated before its query"
                )));
            }
            let outlasts_text =
                keeps_definitions || commands.iter().all(|(text, command)| command.get_query(text).is_none());
            let output = Box::pin(self.run_command(context, statement, command, outlasts_text)).await?;
            // Later statements must read the text's own writes.
            if matches!(output, StatementOutput::Change(Change { dataset_version: Some(_), .. })) {
                context.definition_snapshot = None;
            }
            context.start_statement(Instant::now())?;
        }
        let last_command = commands.pop_back().expect("the text has a statement");
        for (statement, _) in commands.iter().filter(|(_, command)| matches!(command, Command::Setting)) {
            if let Some(value) = parse_setting(statement)?.preserves_insertion_order {
                context.options.preserves_insertion_order = value;
            }
        }
        context.local_statements = commands.into_iter().map(|(statement, _)| statement).collect();
        Ok(last_command)
    }

    /// `outlasts_text` is false if a query follows in the text, to which a setting or a temporary definition is limited.
    async fn run_command(
        &self,
        context: &mut StatementContext<'_>,
        statement: &str,
        mut command: Command,
        outlasts_text: bool,
    ) -> Result<StatementOutput> {
        context.connection = context.connection.clone().with_statement(statement);
        context.select_written_catalog(&mut command)?;
        if let Some(transaction) = &context.connection.transaction {
            transaction.admit_command(statement, &command, context)?;
        }
        let is_transactional = !matches!(
            command,
            Command::Begin | Command::Setting | Command::Create(Definition { kind: ObjectKind::Variable, .. })
        );
        let mut change = match command {
            Command::Begin => self.begin_transaction(context)?,
            Command::Commit => self.end_transaction(context, true).await?,
            Command::Rollback => self.end_transaction(context, false).await?,
            Command::Query => return context.prepare_query(statement).await?.run_statement(context.watcher).await,
            Command::Setting => {
                let setting = parse_setting(statement)?;
                if let Some(value) = setting.preserves_insertion_order {
                    context.options.preserves_insertion_order = value;
                    if outlasts_text {
                        *self.preserves_insertion_order.lock() = Some(value);
                    }
                }
                if let Some(time_zone) = setting.time_zone {
                    context.options.sql.time_zone = time_zone.to_owned();
                    if outlasts_text {
                        *self.time_zone.lock() = Some(time_zone.to_owned());
                    }
                }
                Change::default()
            }
            Command::Create(definition) => self.create_object(context, definition, outlasts_text).await?,
            Command::Drop { kind, name, may_be_missing, requires_table_macro } => {
                let find_object = |name: String| Some((context.definitions.find_object(kind, &name)?, name));
                let macros = &context.options.sql.session.macros;
                let has_required_kind = |name: &String| {
                    !requires_table_macro
                        || macros.get(&name.to_ascii_lowercase()).is_some_and(|entry| has_macro(entry, true))
                };
                match name.temporary_name.filter(has_required_kind).and_then(find_object) {
                    Some((object, name)) => {
                        self.drop_temporary_object(context, object, kind, &name, requires_table_macro)?
                    }
                    None => {
                        context.claim_written_catalog()?;
                        context
                            .drop_shared_object(kind, &name.shared_name, may_be_missing, requires_table_macro)
                            .await?
                    }
                }
            }
            Command::Insert(name, insert) => {
                if let Some(name) = name.temporary_name.filter(|name| context.has_temporary_relation(name)) {
                    return Err(ClientError::Planning(format!(
                        "cannot insert into the temporary or local table `{name}`; use CREATE OR REPLACE TEMP TABLE"
                    )));
                }
                context.claim_written_catalog()?;
                context.insert_rows(insert).await?
            }
            Command::Delete(delete) => {
                context.claim_written_catalog()?;
                context.delete_rows(&delete).await?
            }
            Command::Attach(attach) => self.attach_catalog(context, attach).await?,
            Command::Detach { name, may_be_missing } => self.detach_catalog(context, &name, may_be_missing)?,
            Command::CopyTo(copy) => context.copy_rows(copy).await?,
            Command::Refresh(name) => context.refresh_view(&name.shared_name).await?,
        };
        if let Some(name) = context.connection.written_catalog_name.take() {
            change.description += &format!(" in catalog `{name}`");
        }
        if is_transactional && context.connection.transaction.is_some() {
            (change.dataset_version, change.is_pending) = (None, true);
        }
        context.watcher.on_change.iter().for_each(|on_change| on_change(&change));
        Ok(StatementOutput::Change(change))
    }

    fn drop_temporary_object(
        &self,
        context: &mut StatementContext<'_>,
        object: TemporaryObject,
        kind: ObjectKind,
        name: &str,
        requires_table_macro: bool,
    ) -> Result<Change> {
        let entry = context.options.sql.session.macros.get(&name.to_ascii_lowercase());
        let is_table_macro = entry.is_some_and(|entry| drops_table_macro(entry, requires_table_macro));
        let key = name.to_owned();
        let remove_object = move |definitions: &mut TemporaryDefinitions| match object {
            TemporaryObject::Defined(ObjectKind::Macro) => definitions.remove_macro(&key, is_table_macro),
            TemporaryObject::Registered => definitions.remove_registered_table(&key),
            _ => definitions.remove_definition(kind, &key),
        };
        let cause = match object {
            TemporaryObject::Defined(actual_kind) if actual_kind != kind => format!("a temporary {actual_kind}"),
            TemporaryObject::Passed => "a local table that this statement was given".to_owned(),
            _ => {
                context.edit_definitions(&remove_object);
                self.keep_definition_edit(context, kind, remove_object);
                return Ok(Change::new(format!("dropped temporary {kind} `{name}`")));
            }
        };
        Err(ClientError::Planning(format!(
            "cannot drop {kind} `{name}`, which is {cause}; `memory.{name}` names a shared {kind}"
        )))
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
        let is_temporary = definition.is_temporary.unwrap_or(kind == ObjectKind::Macro && has_reader);
        if !is_temporary {
            context.claim_written_catalog()?;
        }
        match is_temporary {
            false if kind == ObjectKind::Table => return context.create_table(&definition).await,
            false if let Some(column) = &definition.partition_column => {
                return context.create_materialized_view(&definition, column).await;
            }
            false => return context.create_shared_definition(&definition).await,
            true if !has_reader => {
                let message =
                    format!("no query follows the temporary {kind} `{name}`; `coldq shell` keeps it for later ones");
                return Err(ClientError::Planning(message));
            }
            true => {}
        }
        if let Some(change) = resolve_conflict(&definition, context.definitions.has_conflict(&definition))? {
            return Ok(change);
        }
        if kind == ObjectKind::View
            && matches!(context.definitions.find_object(kind, &name), Some(TemporaryObject::Defined(ObjectKind::Table)))
            && References::from_sql(&definition.sql)?.temporary_names.contains(&name.to_ascii_lowercase())
        {
            let message = format!("view `{name}` cannot replace the temporary table that it reads");
            return Err(ClientError::Planning(message));
        }
        let mut change = Change::new(format!("created temporary {kind} `{name}`"));
        if definition.is_temporary.is_none() {
            change.description += "; CREATE PERSISTENT MACRO shares one";
        }
        if kind == ObjectKind::Table {
            let mut options = preserve_row_order(&context.options);
            options.sql.keeps_untyped_nulls = true;
            let statement = context.prepare_definition(&definition.sql, &options).await?;
            let inputs = statement.get_snapshot().clone();
            let mut statement = statement.resolve_pivots(context.watcher).await?;
            let narrow_types = statement.narrow_types.take();
            let result = statement.run_stored_query(context.watcher, &mut Vec::new()).await?;
            definition.narrow_types = narrow_types.map(|types| (result.get_table_name(), types));
            definition.sql = format!("CREATE TEMP TABLE {} AS FROM {}", quote_name(&name), result.get_table_name());
            context.record_definition_reads(&definition.sql, &inputs);
            (change.row_count, change.result) = (Some(result.count_rows()), Some(result));
        } else if kind == ObjectKind::Variable {
            context.evaluate_variable(&mut definition).await?;
        }
        context.edit_definitions(|definitions| definitions.insert_definition(definition.clone()));
        if matches!(kind, ObjectKind::Macro | ObjectKind::View) {
            if outlasts_text {
                definition.refuse_parameters()?;
            }
            context.prepare_query(&definition.create_check_query()).await?.discard_statement().await;
        }
        if outlasts_text {
            self.keep_definition_edit(context, kind, move |definitions| {
                definitions.insert_definition(definition.clone())
            });
        }
        Ok(change)
    }
}
