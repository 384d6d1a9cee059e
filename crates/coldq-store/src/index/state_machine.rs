//! A group's state machine: a redb database that is made durable at checkpoints.
//!
//! The Raft log provides durability between checkpoints. A checkpoint is what Raft calls a snapshot: the log is purged
//! only up to it, and after a crash the database reverts to it and the log is applied again.
//!
//! The last applied log ID is also noted in a separate file, so that a restarted replica knows which entries after the
//! checkpoint were committed. That file is not synced: it may lag, but is never ahead.

use std::fs::{self, File};
use std::io;
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use coldq_profile::sync_parent_directory;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{EntryOf, LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, RaftSnapshotBuilder, Snapshot, SnapshotMeta, StoredMembership};
use parking_lot::Mutex;
use redb::{
    CompactionError, CompactionMode, Database, DatabaseError, Durability, ReadOnlyTable, ReadableDatabase,
    ReadableTableMetadata, StorageBackend, StorageError,
};
use tokio::sync::watch;

use super::RaftTypes;
use super::commands::apply_proposal;
use super::damage::DamageSignal;
use super::disk_space::DiskSpace;
use super::history::{History, Term};
use super::protocol::WriteOutcome;
use super::raft_log::{decode_record, encode_record};
use super::rows::*;
use super::snapshot_transfer::{ReceivedRows, replace_rows};
use super::verified_file::{SCRUB_CHUNK_BYTES, VerifiedFile};
use crate::data_directory::{open_file, run_blocking};
use crate::error::StoreResult;
use crate::scrub::ScrubRate;

/// A node has three groups.
const CACHE_BYTES: usize = 24 << 20;
const MAX_ENTRIES_PER_TRANSACTION: usize = 512;
/// A compaction waits this long for the running queries.
const VIEW_RELEASE_TIMEOUT: Duration = Duration::from_millis(200);
/// In format versions 1 and 2, only an accepted loss led to such a term.
const FORMAT_2_LOSS_TERM: Term = Term(1 << 32);

pub type RowView = ReadOnlyTable<&'static [u8], &'static [u8]>;
type AppliedState = (Option<LogIdOf<RaftTypes>>, StoredMembershipOf<RaftTypes>);

pub enum SnapshotData {
    Local(Arc<RowView>),
    Received(ReceivedRows),
}

#[derive(Clone)]
pub struct StateMachine(Arc<Shared>);

struct Shared {
    /// The rows as of the last transaction. Sharing one view saves each query the cost of opening its own.
    /// `None` during a compaction, which allows no reader.
    view: watch::Sender<Option<Arc<RowView>>>,
    last_applied_id: Mutex<Option<LogIdOf<RaftTypes>>>,
    /// Locked from the start of a transaction until its view is published, so that views never go back in time.
    database: Mutex<Database>,
    transaction_start_time: Mutex<Option<Instant>>,
    file: VerifiedFile,
    disk_space: Arc<DiskSpace>,
    applied_id_file: File,
    /// The content of `applied_id_file` when it was opened.
    previously_applied_id: Option<LogIdOf<RaftTypes>>,
}

impl StateMachine {
    pub fn open(path: &Path, damage: &DamageSignal, disk_space: Arc<DiskSpace>) -> anyhow::Result<Self> {
        let open_backend = |path: &Path| VerifiedFile::open(path, damage.clone(), disk_space.clone());
        if !path.try_exists()? {
            create_database(path, open_backend)?;
        }
        let file = open_backend(path)?;
        let mut builder = Database::builder();
        // Unwritten pages take up to half of the cache. On a full disk, the next checkpoint writes them to the
        // preallocated space, and must leave some for deletions. So the cache is smaller on a disk under 3,200 MiB.
        let cache_bytes =
            disk_space.preallocated_bytes.map_or(CACHE_BYTES, |bytes| CACHE_BYTES.min(bytes as usize / 4 * 3));
        builder.set_cache_size(cache_bytes).set_check_integrity_on_open(true);
        let database = builder.create_with_backend(file.clone()).map_err(|error| match error {
            DatabaseError::Storage(StorageError::Io(error)) if error.raw_os_error().is_some() => error,
            error => damage.report_damage(format!("`{}` is damaged: {error}", path.display())),
        })?;
        let ((), view) = run_transaction(&database, true, upgrade_rows)?;
        let (last_applied_id, _) = read_applied_state(&*view)?;
        let applied_id_file = open_file(&get_applied_id_path(path))?;
        let previously_applied_id = read_noted_applied_id(path)?;
        sync_parent_directory(path)?;
        let (view, last_applied_id) = (watch::Sender::new(Some(view)), Mutex::new(last_applied_id));
        let (database, transaction_start_time) = (Mutex::new(database), Mutex::default());
        Ok(Self(Arc::new(Shared {
            view,
            last_applied_id,
            database,
            transaction_start_time,
            file,
            disk_space,
            applied_id_file,
            previously_applied_id,
        })))
    }

    /// Returns the last entry that an earlier run is known to have applied.
    pub fn get_previously_applied_id(&self) -> Option<LogIdOf<RaftTypes>> {
        self.0.previously_applied_id
    }

    /// Returns the history of the applied entries.
    pub async fn summarize_entries(&self) -> io::Result<History> {
        let view = self.get_view().await;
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

    pub async fn get_view(&self) -> Arc<RowView> {
        if let Some(view) = self.0.view.borrow().clone() {
            return view;
        }
        let view = self.0.view.subscribe().wait_for(Option::is_some).await.ok().and_then(|view| view.clone());
        view.expect("the state machine holds the sender")
    }

    /// Returns when the state machine no longer changes its files.
    pub async fn stop_writes(&self) {
        let shared = self.0.clone();
        run_blocking(move || {
            shared.file.stop_writes();
            drop(shared.database.lock());
        })
        .await;
    }

    /// Returns the disk space of the file's pages that hold no rows. It reads all other pages.
    pub async fn measure_unused_bytes(&self) -> io::Result<u64> {
        let (view, file) = (self.get_view().await, self.0.file.clone());
        run_blocking(move || {
            let statistics = view.stats().map_err(io::Error::other)?;
            let used_bytes = statistics.stored_bytes() + statistics.metadata_bytes() + statistics.fragmented_bytes();
            Ok(file.read_allocated_bytes()?.saturating_sub(used_bytes))
        })
        .await
    }

    /// Returns the unused pages to the file system, while reads and writes wait. Returns false if a view is in use.
    pub async fn compact_file(&self) -> io::Result<bool> {
        let shared = self.0.clone();
        run_blocking(move || {
            let (mut database, start_time) = (shared.database.lock(), Instant::now());
            *shared.transaction_start_time.lock() = Some(start_time);
            shared.view.send_replace(None);
            let is_compacted = loop {
                match database.compact(CompactionMode::Balanced) {
                    Err(CompactionError::TransactionInProgress) if start_time.elapsed() < VIEW_RELEASE_TIMEOUT => {
                        std::thread::sleep(VIEW_RELEASE_TIMEOUT / 100);
                    }
                    Err(CompactionError::TransactionInProgress) => break false,
                    result => break result.map(|_| true).map_err(io::Error::other)?,
                }
            };
            // A compaction stores no state for a quick repair.
            shared.commit_update(&database, is_compacted, |_| Ok(())).map(|_| is_compacted)
        })
        .await
    }

    async fn update_rows<T: Send + 'static>(
        &self,
        is_durable: bool,
        update: impl FnOnce(&mut WritableRows) -> io::Result<T> + Send + 'static,
    ) -> io::Result<(T, Arc<RowView>)> {
        let shared = self.0.clone();
        run_blocking(move || shared.commit_update(&shared.database.lock(), is_durable, update)).await
    }
}

impl Shared {
    fn commit_update<T>(
        &self,
        database: &Database,
        is_durable: bool,
        update: impl FnOnce(&mut WritableRows) -> io::Result<T>,
    ) -> io::Result<(T, Arc<RowView>)> {
        *self.transaction_start_time.lock() = Some(Instant::now());
        let (output, view) = run_transaction(database, is_durable, update).map_err(io::Error::other)?;
        let (applied_id, _) = read_applied_state(&*view)?;
        if applied_id > self.previously_applied_id {
            let record = encode_record(&applied_id, Vec::new())?;
            self.disk_space.retry_write(|| self.applied_id_file.write_all_at(&record, 0))?;
        }
        *self.transaction_start_time.lock() = None;
        *self.last_applied_id.lock() = applied_id;
        self.view.send_replace(Some(view.clone()));
        Ok((output, view))
    }
}

/// Creates an empty database under another name, and renames it. redb writes the magic number last, so a crash would
/// leave a file at `path` that looks damaged.
fn create_database(path: &Path, open_backend: impl FnOnce(&Path) -> io::Result<VerifiedFile>) -> anyhow::Result<()> {
    let temporary_path = path.with_extension("new");
    if temporary_path.try_exists()? {
        fs::remove_file(&temporary_path)?;
    }
    drop(Database::builder().create_with_backend(open_backend(&temporary_path)?)?);
    Ok(fs::rename(temporary_path, path)?)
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

impl RaftStateMachine<RaftTypes> for StateMachine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<AppliedState> {
        read_applied_state(&*self.get_view().await)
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
        let shared = self.0.clone();
        let replace_current_rows = move |rows: &mut WritableRows| {
            let old_view = shared.view.borrow().clone().ok_or_else(|| io::Error::other("a compaction has failed"))?;
            replace_rows(rows, &old_view, snapshot)
        };
        self.update_rows(true, replace_current_rows).await.map(drop)
    }

    /// Returns the present state, which includes that of the last checkpoint.
    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<RaftTypes, SnapshotData>>> {
        Ok(Some(create_snapshot(self.get_view().await)?).filter(|snapshot| snapshot.meta.last_log_id.is_some()))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn checkpoint_leaves_a_part_of_the_preallocated_space() -> anyhow::Result<()> {
        let (directory, preallocated_bytes) = (tempfile::tempdir()?, 4 << 20);
        let mut disk_space = DiskSpace::default();
        disk_space.preallocated_bytes = Some(preallocated_bytes);
        let state = StateMachine::open(&directory.path().join("state"), &DamageSignal::default(), disk_space.into())?;
        for index in 0..200_u32 {
            let insert_row = move |rows: &mut WritableRows| {
                let (key, value) = (format!("~test{index}"), vec![1_u8; 60_000]);
                rows.insert(key.as_bytes(), value.as_slice()).map(drop).map_err(io::Error::other)
            };
            state.update_rows(false, insert_row).await?;
        }
        let earlier_bytes = state.0.file.read_allocated_bytes()?;

        state.update_rows(true, |_| Ok(())).await?;

        let added_bytes = state.0.file.read_allocated_bytes()? - earlier_bytes;
        assert!(added_bytes < preallocated_bytes * 3 / 4, "added_bytes={added_bytes}");
        Ok(())
    }
}
