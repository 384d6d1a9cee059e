//! `BEGIN`, `COMMIT` and `ROLLBACK`. [`PrivateVersion`] makes transactions serializable.
//!
//! Invariants: a transaction commits only if each of its statements has succeeded. None of its writes is reported as
//! committed before that. A statement joins only a transaction that its own text or its own caller has begun.
//! A transaction changes one catalog, and reads one snapshot of each other, which its commit does not validate.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::ThreadId;
use std::time::Duration;

use coldq_aws::ObjectLocation;
use coldq_catalog::{PrivateVersion, ReadSet};
use coldq_sql::{Command, ObjectKind};
use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;

use super::temporary::TemporaryDefinitions;
use super::{Commands, Session, StatementContext};
use crate::write::PendingWrite;
use crate::{Change, ClientError, Connection, QueryOptions, QueryWatcher, Result};

/// For the reports and deletions of a rollback that no statement has requested. It has no other effect to wait for.
const ROLLBACK_TIMEOUT: Duration = Duration::from_secs(2);

type DefinitionEdit = Box<dyn Fn(&mut TemporaryDefinitions) + Send>;

/// What takes effect, or is reported, at the end of a transaction.
#[derive(Default)]
struct TransactionLog {
    statements: Vec<String>,
    writes: Vec<PendingWrite>,
    definition_edits: Vec<DefinitionEdit>,
}

#[derive(Default)]
pub(crate) struct Transaction {
    /// By the URL of their catalog.
    versions: Mutex<BTreeMap<ObjectLocation, Arc<PrivateVersion>>>,
    written_catalog_url: OnceLock<ObjectLocation>,
    log: Mutex<TransactionLog>,
    /// See [`QueryOptions::caller`].
    owner: Option<ThreadId>,
    /// True unless the text that has begun it must end it.
    spans_texts: bool,
    /// A text sets it at its start and clears it at its success, so that dropping its future fails the transaction too.
    has_unfinished_text: AtomicBool,
    has_failed: AtomicBool,
    has_ended: AtomicBool,
}

fn create_refusal<T>(message: &str) -> Result<T> {
    Err(ClientError::Planning(message.to_owned()))
}

impl StatementContext<'_> {
    /// Call it before a change of a catalog. Fails if an open transaction changes another.
    pub(super) fn claim_written_catalog(&self) -> Result<()> {
        let url = self.connection.get_catalog_url();
        let transaction = self.connection.transaction.as_ref();
        match transaction.map(|transaction| transaction.written_catalog_url.get_or_init(|| url.clone())) {
            Some(other) if other != url => create_refusal(&format!(
                "a transaction writes to one catalog, so it cannot change `{url}` after `{other}`; use two transactions"
            )),
            _ => Ok(()),
        }
    }
}

impl Transaction {
    pub fn get_version(&self, catalog_url: &ObjectLocation) -> Arc<PrivateVersion> {
        self.versions.lock().entry(catalog_url.clone()).or_default().clone()
    }

    fn copy_snapshots(&self) -> BTreeMap<ObjectLocation, Arc<PrivateVersion>> {
        self.versions.lock().iter().map(|(url, version)| (url.clone(), Arc::new(version.copy_snapshot()))).collect()
    }

    pub fn add_write(&self, write: PendingWrite) {
        self.log.lock().writes.push(write);
    }

    fn add_definition_edit(&self, edit: impl Fn(&mut TemporaryDefinitions) + Send + 'static) {
        self.log.lock().definition_edits.push(Box::new(edit));
    }

    pub(super) fn apply_definition_edits(&self, definitions: &mut TemporaryDefinitions) {
        self.log.lock().definition_edits.iter().for_each(|edit| edit(definitions));
    }

    /// Fails if `command` cannot run in the transaction. Otherwise records the name that it looks up outside its queries.
    pub(super) fn admit_command(
        &self,
        statement: &str,
        command: &Command,
        context: &StatementContext<'_>,
    ) -> Result<()> {
        let (kind, name) = match command {
            Command::Begin | Command::Commit | Command::Rollback => return Ok(()),
            _ if self.has_failed.load(Ordering::SeqCst) => {
                return create_refusal("the transaction has failed, so no statement runs until ROLLBACK");
            }
            _ if context.options.dataset_version.is_some() => {
                return create_refusal("a statement with a dataset_version cannot run in a transaction");
            }
            Command::CopyTo(_) => {
                return create_refusal("COPY cannot run in a transaction, because ROLLBACK could not undo it");
            }
            Command::Refresh(_) => {
                return create_refusal(
                    "REFRESH cannot run in a transaction; the view has the transaction's rows without it",
                );
            }
            Command::Attach(_) | Command::Detach { .. } => {
                return create_refusal("ATTACH and DETACH cannot run in a transaction; run them before BEGIN");
            }
            Command::Query | Command::Setting => return Ok(()),
            Command::Create(definition) if definition.is_temporary == Some(true) => return Ok(()),
            Command::Create(definition) => (definition.kind, &definition.name),
            Command::Drop { kind, name, .. } => (*kind, &name.shared_name),
            Command::Delete(delete) => (ObjectKind::Table, &delete.table_name.shared_name),
            Command::Insert(name, _) => (ObjectKind::Table, &name.shared_name),
        };
        let mut reads = ReadSet::default();
        let names = if kind == ObjectKind::Macro { &mut reads.macro_names } else { &mut reads.relation_names };
        names.insert(name.to_ascii_lowercase());
        context.connection.record_reads(reads);
        self.log.lock().statements.push(statement.trim().to_owned());
        Ok(())
    }

    pub(super) fn start_text(&self) {
        if self.has_unfinished_text.swap(true, Ordering::SeqCst) {
            self.mark_failed();
        }
    }

    pub(super) fn mark_failed(&self) {
        self.has_failed.store(true, Ordering::SeqCst);
    }
}

/// Fails unless `commands` begin and end transactions alternately. Only a lone `BEGIN` may leave a new one open.
pub(super) fn check_transaction_bounds(commands: &Commands<'_>, mut is_open: bool) -> Result<()> {
    let mut has_begin = false;
    for (_, command) in commands {
        match command {
            Command::Begin if is_open => return create_refusal("BEGIN cannot run in a transaction"),
            Command::Begin => (is_open, has_begin) = (true, true),
            Command::Commit | Command::Rollback if !is_open => {
                return create_refusal("no transaction is open; without BEGIN, each statement commits by itself");
            }
            Command::Commit | Command::Rollback => is_open = false,
            _ => {}
        }
    }
    if is_open && has_begin && commands.len() > 1 {
        return Err(ClientError::UnfinishedTransaction);
    }
    Ok(())
}

impl Session {
    /// Fails if another caller has an open transaction. A statement might be meant to join it, or to commit by itself.
    pub(super) fn find_transaction(&self, caller: Option<ThreadId>) -> Result<Option<Arc<Transaction>>> {
        match self.transaction.lock().clone() {
            Some(transaction) if transaction.owner != caller => Err(ClientError::ForeignTransaction),
            transaction => Ok(transaction),
        }
    }

    /// Returns a connection that sees the open transaction, if `caller` has begun it.
    pub(super) fn get_caller_connection(&self, caller: Option<ThreadId>) -> Connection {
        self.connection.clone().with_transaction(self.find_transaction(caller).ok().flatten())
    }

    /// Fails if another caller has an open transaction.
    pub fn has_transaction(&self, caller: Option<ThreadId>) -> Result<bool> {
        Ok(self.find_transaction(caller)?.is_some())
    }

    /// For an error or interruption outside [`Self::run_text`]. Has no effect unless `caller` has an open transaction.
    pub fn fail_transaction(&self, caller: Option<ThreadId>) {
        if let Ok(Some(transaction)) = self.find_transaction(caller) {
            transaction.mark_failed();
        }
    }

    /// Rolls back the open transaction of any caller, and returns whether there was one.
    pub async fn discard_transaction(&self) -> bool {
        let watcher = &QueryWatcher::default();
        let Some(transaction) = self.transaction.lock().clone() else { return false };
        let options = QueryOptions { timeout: ROLLBACK_TIMEOUT, ..QueryOptions::default() };
        let mut context = self.create_context(options, watcher, Some(transaction));
        self.end_transaction(&mut context, false).await.is_ok()
    }

    /// Applies `edit` to the session's definitions, at the commit of any transaction. As in DuckDB, a variable is set at once.
    pub(super) fn keep_definition_edit(
        &self,
        context: &StatementContext<'_>,
        kind: ObjectKind,
        edit: impl Fn(&mut TemporaryDefinitions) + Send + 'static,
    ) {
        match &context.connection.transaction {
            Some(transaction) if kind != ObjectKind::Variable => transaction.add_definition_edit(edit),
            _ => edit(&mut self.definitions.lock()),
        }
    }

    /// Applies `edit` at once, and also after the edits that an open transaction has made so far.
    pub(super) fn edit_all_definitions(&self, edit: impl Fn(&mut TemporaryDefinitions) + Send + 'static) {
        edit(&mut self.definitions.lock());
        if let Some(transaction) = &*self.transaction.lock() {
            transaction.add_definition_edit(edit);
        }
    }

    /// Sends no request. The transaction starts with the snapshot and the reads of the definitions before it.
    pub(super) fn begin_transaction(&self, context: &mut StatementContext<'_>) -> Result<Change> {
        let (owner, spans_texts) = (context.options.caller, context.has_one_statement);
        let versions = context.definition_snapshot.as_ref().map(|snapshot| snapshot.copy_snapshots());
        let versions = Mutex::new(versions.unwrap_or_default());
        let transaction = Arc::new(Transaction { versions, owner, spans_texts, ..Transaction::default() });
        if !spans_texts {
            context.definitions_at_begin = Some(context.definitions.clone());
        } else if !self.keeps_transactions {
            return Err(ClientError::UnfinishedTransaction);
        } else if !Arc::ptr_eq(self.transaction.lock().get_or_insert_with(|| transaction.clone()), &transaction) {
            return Err(ClientError::ForeignTransaction);
        }
        context.connection.transaction = Some(transaction);
        Ok(Change::default())
    }

    /// Commits or rolls back the transaction of `context`, and reports its writes. It has ended even after an error.
    pub(super) async fn end_transaction(&self, context: &mut StatementContext<'_>, is_commit: bool) -> Result<Change> {
        let transaction = context.connection.transaction.take().expect("the text's transaction bounds are checked");
        self.transaction.lock().take_if(|open| Arc::ptr_eq(open, &transaction));
        if transaction.has_ended.swap(true, Ordering::SeqCst) {
            return create_refusal("the transaction was ended by another call meanwhile");
        }
        let TransactionLog { statements, mut writes, definition_edits } = std::mem::take(&mut *transaction.log.lock());
        let statement = format!("BEGIN; {}; COMMIT", statements.join("; "));
        let url = transaction.written_catalog_url.get().unwrap_or(&self.connection.catalog_url);
        let connection = context.connection.with_only_catalog(url.clone()).with_new_meter().with_statement(&statement);
        let deadline = context.options.create_deadline(context.watcher);
        let commit = if transaction.has_failed.load(Ordering::SeqCst) {
            Err(ClientError::FailedTransaction)
        } else if is_commit {
            let directories = writes.iter().map(|write| write.directory.clone()).collect_vec();
            let catalog = connection.get_catalog().with_deadline(deadline.clone());
            catalog.commit_private_version(&transaction.get_version(url), &directories).await.map_err(ClientError::from)
        } else {
            Err(ClientError::RolledBack)
        };
        if commit.is_ok() {
            let mut definitions = self.definitions.lock();
            definition_edits.into_iter().for_each(|edit| edit(&mut definitions));
        } else if let Some(earlier) = context.definitions_at_begin.take() {
            context.edit_definitions(|definitions| definitions.restore_objects(earlier));
        }
        if let Some(write) = writes.last_mut() {
            write.commit_cost_dollars += connection.get_usage().compute_cost_dollars();
        }
        let reports = writes.iter().map(|write| connection.report_write(write, commit.as_ref().copied(), &deadline));
        join_all(reports.collect_vec()).await;
        match commit {
            Ok(Some(number)) => Ok(Change::new("committed the transaction".into()).with_dataset_version(number)),
            Ok(None) => Ok(Change::new("ended the transaction, which changed no shared object".into())),
            Err(error) if is_commit => Err(error),
            Err(_) => Ok(Change::new("rolled back the transaction".into())),
        }
    }

    /// After an error, a transaction that the text has begun is rolled back, and any other fails.
    pub(super) async fn finish_text(&self, context: &mut StatementContext<'_>, has_succeeded: bool) {
        let Some(transaction) = &context.connection.transaction else { return };
        if has_succeeded {
            return transaction.has_unfinished_text.store(false, Ordering::SeqCst);
        }
        transaction.mark_failed();
        // The failed statement may have used up its timeout.
        context.options.start_time = None;
        context.options.timeout = ROLLBACK_TIMEOUT;
        if !transaction.spans_texts
            && let Ok(change) = self.end_transaction(context, false).await
        {
            context.watcher.on_change.iter().for_each(|on_change| on_change(&change));
        }
    }
}
