//! A group's state machine: a redb database that is made durable at checkpoints.
//!
//! The Raft log provides durability between checkpoints. A checkpoint is what Raft calls a snapshot: the log is purged
//! only up to it, and after a crash the database reverts to it and the log is applied again.
//!
//! The last applied log ID is also noted in a separate file, so that a restarted replica knows which entries after the
//! checkpoint were committed. That file is not synced: it may lag, but is never ahead.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use coldq_profile::sync_parent_directory;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{EntryOf, LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, RaftSnapshotBuilder, Snapshot, SnapshotMeta, StoredMembership};
use parking_lot::{Mutex, RwLock};
use redb::{Database, DatabaseError, Durability, ReadOnlyTable, ReadableDatabase, StorageBackend, StorageError};

use super::RaftTypes;
use super::commands::apply_proposal;
use super::damage::DamageSignal;
use super::history::{History, Term};
use super::protocol::WriteOutcome;
use super::raft_log::{decode_record, encode_record};
use super::rows::*;
use super::verified_file::{SCRUB_CHUNK_BYTES, VerifiedFile};
use crate::data_directory::{open_file, run_blocking};
use crate::error::StoreResult;
use crate::scrub::ScrubRate;

/// A node has three groups.
const CACHE_BYTES: usize = 24 << 20;
const MAX_ENTRIES_PER_TRANSACTION: usize = 512;
/// In format versions 1 and 2, only an accepted loss led to such a term.
const FORMAT_2_LOSS_TERM: Term = Term(1 << 32);

pub type RowView = ReadOnlyTable<&'static [u8], &'static [u8]>;
type AppliedState = (Option<LogIdOf<RaftTypes>>, StoredMembershipOf<RaftTypes>);

pub enum SnapshotData {
    Local(Arc<RowView>),
    /// An unlinked file of rows in the format of [`encode_snapshot_row`].
    Received(File),
}

#[derive(Clone)]
pub struct StateMachine(Arc<Shared>);

struct Shared {
    /// The rows as of the last transaction. Sharing one view saves each query the cost of opening its own.
    view: RwLock<Arc<RowView>>,
    last_applied_id: Mutex<Option<LogIdOf<RaftTypes>>>,
    /// Locked from the start of a transaction until its view is published, so that views never go back in time.
    database: Mutex<Database>,
    transaction_start_time: Mutex<Option<Instant>>,
    file: VerifiedFile,
    applied_id_file: File,
    /// The content of `applied_id_file` when it was opened.
    previously_applied_id: Option<LogIdOf<RaftTypes>>,
}

impl StateMachine {
    pub fn open(path: &Path, damage: &DamageSignal) -> anyhow::Result<Self> {
        let file = VerifiedFile::open(path, damage.clone())?;
        let mut builder = Database::builder();
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
        let database = builder.create_with_backend(file.clone()).map_err(|error| match error {
            DatabaseError::Storage(StorageError::Io(error)) if error.raw_os_error().is_some() => error,
            error => damage.report_damage(format!("`{}` is damaged: {error}", path.display())),
        })?;
        let ((), view) = run_transaction(&database, true, upgrade_rows)?;
        let (last_applied_id, _) = read_applied_state(&*view)?;
        let applied_id_file = open_file(&get_applied_id_path(path))?;
        let previously_applied_id = read_noted_applied_id(path)?;
        sync_parent_directory(path)?;
        let (view, last_applied_id) = (RwLock::new(view), Mutex::new(last_applied_id));
        let (database, transaction_start_time) = (Mutex::new(database), Mutex::default());
        Ok(Self(Arc::new(Shared {
            view,
            last_applied_id,
            database,
            transaction_start_time,
            file,
            applied_id_file,
            previously_applied_id,
        })))
    }

    /// Returns the last entry that an earlier run is known to have applied.
    pub fn get_previously_applied_id(&self) -> Option<LogIdOf<RaftTypes>> {
        self.0.previously_applied_id
    }

    /// Returns the history of the applied entries.
    pub fn summarize_entries(&self) -> io::Result<History> {
        let view = self.get_view();
        let (first_ids, last_id) = (view.collect_rows(HISTORY_TAG, &[], usize::MAX)?, read_applied_state(&*view)?.0);
        Ok(History { first_ids, last_id, committed_id: last_id, ..History::default() })
    }

    pub fn get_last_applied_id(&self) -> Option<LogIdOf<RaftTypes>> {
        *self.0.last_applied_id.lock()
    }

    /// Returns `None` unless a transaction is running.
    pub fn get_transaction_start_time(&self) -> Option<Instant> {
        *self.0.transaction_start_time.lock()
    }

    pub async fn scrub_file(&self, rate: &ScrubRate) -> io::Result<()> {
        for offset in (0..).step_by(SCRUB_CHUNK_BYTES) {
            let file = self.0.file.clone();
            if !run_blocking(move || file.scrub_chunk(offset)).await? {
                break;
            }
            rate.wait_after_read(SCRUB_CHUNK_BYTES).await;
        }
        Ok(())
    }

    pub fn get_view(&self) -> Arc<RowView> {
        self.0.view.read().clone()
    }

    async fn update_rows<T: Send + 'static>(
        &self,
        is_durable: bool,
        update: impl FnOnce(&mut WritableRows) -> io::Result<T> + Send + 'static,
    ) -> io::Result<(T, Arc<RowView>)> {
        let shared = self.0.clone();
        run_blocking(move || {
            let database = shared.database.lock();
            *shared.transaction_start_time.lock() = Some(Instant::now());
            let (output, view) = run_transaction(&database, is_durable, update).map_err(io::Error::other)?;
            let (applied_id, _) = read_applied_state(&*view)?;
            if applied_id > shared.previously_applied_id {
                shared.applied_id_file.write_all_at(&encode_record(&applied_id, Vec::new())?, 0)?;
            }
            *shared.transaction_start_time.lock() = None;
            *shared.last_applied_id.lock() = applied_id;
            let _old_view = std::mem::replace(&mut *shared.view.write(), view.clone());
            Ok((output, view))
        })
        .await
    }
}

pub fn get_applied_id_path(database_path: &Path) -> PathBuf {
    database_path.with_extension("applied-id")
}

/// Returns the last entry that an earlier run is known to have applied, without opening the database.
pub fn read_noted_applied_id(database_path: &Path) -> io::Result<Option<LogIdOf<RaftTypes>>> {
    match fs::read(get_applied_id_path(database_path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        bytes => Ok(decode_record(&bytes?).and_then(|(applied_id, _)| applied_id)),
    }
}

fn run_transaction<T>(
    database: &Database,
    is_durable: bool,
    update: impl FnOnce(&mut WritableRows) -> io::Result<T>,
) -> anyhow::Result<(T, Arc<RowView>)> {
    let mut transaction = database.begin_write()?;
    transaction.set_durability(if is_durable { Durability::Immediate } else { Durability::None })?;
    // Spares a restarted node a scan of the whole file.
    transaction.set_quick_repair(is_durable);
    let output = update(&mut transaction.open_table(ROWS)?)?;
    transaction.commit()?;
    Ok((output, Arc::new(database.begin_read()?.open_table(ROWS)?)))
}

fn read_applied_state(rows: &impl ReadRows) -> io::Result<AppliedState> {
    Ok(rows.read_row(APPLIED_STATE_KEY)?.unwrap_or_default())
}

/// Adds the rows that format versions 1 and 2 lack.
fn upgrade_rows(rows: &mut WritableRows) -> io::Result<()> {
    if let (Some(applied_id), _) = read_applied_state(rows)?
        && rows.collect_rows::<LogIdOf<RaftTypes>>(HISTORY_TAG, &[], 1)?.is_empty()
    {
        rows.write_row(&encode_history_key(applied_id.index), &applied_id)?;
        if applied_id.leader_id.term >= FORMAT_2_LOSS_TERM {
            rows.write_row(ACCEPTED_LOSS_KEY, &())?;
        }
        let mut narrow_blocks = Vec::new();
        rows.scan_rows(INVENTORY_TAG, &[], |_, value| {
            let located = rows.read_location(decode_row(value)?)?;
            narrow_blocks.extend(located.is_narrow().then_some(located.block));
            Ok(ControlFlow::<()>::Continue(()))
        })?;
        narrow_blocks.iter().try_for_each(|block| rows.write_row(&encode_narrow_key(block.id), block))?;
    }
    Ok(())
}

fn apply_entries(
    rows: &mut WritableRows,
    entries: Vec<EntryOf<RaftTypes>>,
) -> io::Result<Vec<StoreResult<WriteOutcome>>> {
    let (mut last_log_id, mut membership) = read_applied_state(rows)?;
    let mut results = Vec::with_capacity(entries.len());
    for entry in entries {
        let leader_id = entry.log_id.leader_id;
        if last_log_id.replace(entry.log_id).is_none_or(|previous_id| previous_id.leader_id != leader_id) {
            rows.write_row(&encode_history_key(entry.log_id.index), &entry.log_id)?;
            // An elected leader starts with a blank entry, and the founding membership has term 0.
            if matches!(entry.payload, EntryPayload::Membership(_)) && leader_id.term > Term(0) {
                rows.write_row(ACCEPTED_LOSS_KEY, &())?;
            }
        }
        results.push(match entry.payload {
            EntryPayload::Normal(proposal) => apply_proposal(rows, &proposal)?,
            EntryPayload::Membership(new_membership) => {
                membership = StoredMembership::new(last_log_id, new_membership);
                Ok(WriteOutcome::default())
            }
            EntryPayload::Blank => Ok(WriteOutcome::default()),
        });
    }
    rows.write_row(APPLIED_STATE_KEY, &(last_log_id, membership))?;
    Ok(results)
}

fn create_snapshot(view: Arc<RowView>) -> io::Result<SnapshotOf<RaftTypes, SnapshotData>> {
    let (last_log_id, last_membership) = read_applied_state(&*view)?;
    Ok(Snapshot { meta: SnapshotMeta { last_log_id, last_membership }, snapshot: SnapshotData::Local(view) })
}

pub fn encode_snapshot_row(output: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    for field in [key, value] {
        output.extend_from_slice(&(field.len() as u32).to_le_bytes());
        output.extend_from_slice(field);
        output.extend_from_slice(&crc32fast::hash(field).to_le_bytes());
    }
}

fn replace_rows(rows: &mut WritableRows, snapshot: SnapshotData) -> io::Result<()> {
    rows.retain(|_, _| false).map_err(io::Error::other)?;
    let mut reader = match snapshot {
        SnapshotData::Received(file) => BufReader::new(file),
        SnapshotData::Local(view) => {
            let copy_row = |key: &[u8], value: &[u8]| rows.write_raw_row(key, value).map(ControlFlow::<()>::Continue);
            return view.scan_rows(&[], &[], copy_row).map(drop);
        }
    };
    let (mut key, mut value) = (Vec::new(), Vec::new());
    while !reader.fill_buf()?.is_empty() {
        for field in [&mut key, &mut value] {
            let (mut size, mut checksum) = ([0; 4], [0; 4]);
            reader.read_exact(&mut size)?;
            field.resize(u32::from_le_bytes(size) as usize, 0);
            reader.read_exact(field)?;
            reader.read_exact(&mut checksum)?;
            if crc32fast::hash(field).to_le_bytes() != checksum {
                return Err(io::Error::other("a row of the received snapshot fails its checksum"));
            }
        }
        rows.write_raw_row(&key, &value)?;
    }
    Ok(())
}

impl RaftStateMachine<RaftTypes> for StateMachine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<AppliedState> {
        read_applied_state(&*self.get_view())
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<RaftTypes>>> + Unpin + Send,
    {
        let mut batches = entries.try_chunks(MAX_ENTRIES_PER_TRANSACTION);
        while let Some(batch) = batches.try_next().await.map_err(|error| error.1)? {
            let (entries, responders): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
            let (results, _) = self.update_rows(false, |rows| apply_entries(rows, entries)).await?;
            for (responder, result) in responders.into_iter().zip(results) {
                if let Some(responder) = responder {
                    responder.send(result);
                }
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<RaftTypes>, snapshot: SnapshotData) -> io::Result<()> {
        self.update_rows(true, |rows| replace_rows(rows, snapshot)).await.map(drop)
    }

    /// Returns the present state, which includes that of the last checkpoint.
    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<RaftTypes, SnapshotData>>> {
        Ok(Some(create_snapshot(self.get_view())?).filter(|snapshot| snapshot.meta.last_log_id.is_some()))
    }
}

impl RaftSnapshotBuilder<RaftTypes> for StateMachine {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<RaftTypes, SnapshotData>> {
        // Writes most of the changed pages out while entries can still be applied.
        let shared = self.0.clone();
        run_blocking(move || shared.file.sync_data()).await.map_err(io::Error::other)?;
        create_snapshot(self.update_rows(true, |_| Ok(())).await?.1)
    }
}
