//! Tests of the Raft log and the state machine without a network.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use openraft::storage::{RaftLogStorage, RaftLogStorageExt, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::type_config::alias::{EntryOf, LeaderIdOf};
use openraft::{Entry, EntryPayload, RaftLogReader, RaftSnapshotBuilder, StorageError, Vote};
use redb::StorageBackend;
use tempfile::TempDir;

use super::RaftTypes;
use super::commands::apply_proposal;
use super::damage::DamageSignal;
use super::history::Term;
use super::protocol::{Command, Proposal, StoredBody, WriteCondition};
use super::raft_log::{RaftLog, SYNCED_POSITION_FILE};
use super::rows::{ROWS, ReadRows};
use super::state_machine::StateMachine;
use super::verified_file::VerifiedFile;
use crate::error::StoreError;
use crate::object::{Block, BlockId, Content, LocatedBlock, ObjectName};
use crate::scrub::ScrubRate;

fn open_log(directory: &Path) -> std::io::Result<RaftLog> {
    RaftLog::open(directory, DamageSignal::default(), Arc::default())
}

/// The conformance suite needs this.
impl From<u64> for Term {
    fn from(term: u64) -> Self {
        Self(term)
    }
}

struct TemporaryStorage;

impl StoreBuilder<RaftTypes, RaftLog, StateMachine, TempDir> for TemporaryStorage {
    async fn build(&self) -> Result<(TempDir, RaftLog, StateMachine), StorageError<RaftTypes>> {
        let directory = TempDir::new().unwrap();
        let log = open_log(&directory.path().join("log")).unwrap();
        let state_machine =
            StateMachine::open(&directory.path().join("state"), &DamageSignal::default(), Arc::default()).unwrap();
        Ok((directory, log, state_machine))
    }
}

#[tokio::test]
async fn storage_passes_the_openraft_suite() {
    Suite::test_all(TemporaryStorage).await.unwrap();
}

#[test]
fn database_file_is_absent_until_it_has_its_magic_number() {
    for _ in 0..5 {
        let directory = TempDir::new().unwrap();
        let path = directory.path().join("state");
        fs::write(path.with_extension("new"), [0; 4096]).unwrap();
        std::thread::scope(|scope| {
            let creation =
                scope.spawn(|| drop(StateMachine::open(&path, &DamageSignal::default(), Arc::default()).unwrap()));
            while !creation.is_finished() {
                if let Ok(file) = fs::File::open(&path) {
                    let mut magic_number = [0; 4];
                    assert_eq!(file.read_at(&mut magic_number, 0).unwrap(), 4);
                    assert_eq!(&magic_number, b"redb");
                }
                std::thread::yield_now();
            }
        });
        assert!(!path.with_extension("new").exists());
    }
}

fn create_entry(term: u64, index: u64, size: usize) -> EntryOf<RaftTypes> {
    let command = Arc::new(Command::DeleteBucket { bucket: "x".repeat(size) });
    let log_id = openraft::LogId::new(LeaderIdOf::<RaftTypes> { term: Term(term), node_id: 0 }, index);
    Entry { log_id, payload: EntryPayload::Normal(Proposal { time_ms: index, command }) }
}

fn list_segments(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<PathBuf> = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| !path.ends_with(SYNCED_POSITION_FILE));
    paths.sort();
    paths
}

async fn read_terms_and_indexes(log: &mut RaftLog) -> Vec<(u64, u64)> {
    let entries = log.try_get_log_entries(..).await.unwrap();
    entries.iter().map(|entry| (entry.log_id.leader_id.term.0, entry.log_id.index)).collect()
}

#[tokio::test]
async fn reopened_log_keeps_its_vote_truncation_and_purge_across_segments() -> anyhow::Result<()> {
    let directory = TempDir::new()?;
    let mut log = open_log(directory.path())?;
    log.save_vote(&Vote::new(Term(7), 1)).await?;
    for index in 0..30 {
        log.blocking_append([create_entry(1, index, 1 << 20)]).await?;
    }
    let first_segment = list_segments(directory.path()).remove(0);
    log.truncate_after(Some(create_entry(1, 20, 0).log_id)).await?;
    log.blocking_append([create_entry(2, 21, 10)]).await?;
    log.purge(create_entry(1, 17, 0).log_id).await?;
    log.blocking_append([create_entry(2, 22, 10)]).await?;

    let mut log = open_log(directory.path())?;

    assert_eq!(read_terms_and_indexes(&mut log).await, [(1, 18), (1, 19), (1, 20), (2, 21), (2, 22)]);
    assert_eq!(log.get_vote(), Some(Vote::new(Term(7), 1)));
    assert!(!first_segment.exists());
    Ok(())
}

#[tokio::test]
async fn torn_record_is_dropped_wherever_it_was_cut() -> anyhow::Result<()> {
    let directory = TempDir::new()?;
    let mut log = open_log(directory.path())?;
    log.blocking_append([create_entry(1, 0, 10)]).await?;
    let path = &list_segments(directory.path())[0];
    let position_path = directory.path().join(SYNCED_POSITION_FILE);
    let (intact_size, synced_position) = (fs::read(path)?.len(), fs::read(&position_path)?);
    log.blocking_append([create_entry(1, 1, 10)]).await?;
    let content = fs::read(path)?;

    for size in intact_size..content.len() {
        fs::write(path, [&content[..size], &[0; 5]].concat())?;
        fs::write(&position_path, &synced_position)?;
        open_log(directory.path())?.blocking_append([create_entry(2, 1, 3)]).await?;

        let entries = read_terms_and_indexes(&mut open_log(directory.path())?).await;

        assert_eq!(entries, [(1, 0), (2, 1)], "size={size}");
    }
    Ok(())
}

#[tokio::test]
async fn damage_to_any_synced_byte_of_the_log_is_reported_and_nothing_is_truncated() -> anyhow::Result<()> {
    let directory = TempDir::new()?;
    let mut running_log = open_log(directory.path())?;
    running_log.blocking_append([create_entry(1, 0, 10), create_entry(1, 1, 10)]).await?;
    running_log.save_vote(&Vote::new(Term(7), 1)).await?;
    running_log.stop_writer().await;
    let path = &list_segments(directory.path())[0];
    let (content, rate) = (fs::read(path)?, ScrubRate::new(1000));
    running_log.scrub_segments(&rate).await?;

    for offset in 0..content.len() {
        let mut flipped_content = content.clone();
        flipped_content[offset] ^= 1;
        for damaged_content in [&content[..offset], &flipped_content] {
            fs::write(path, damaged_content)?;
            let damage = DamageSignal::default();

            assert!(RaftLog::open(directory.path(), damage.clone(), Arc::default()).is_err(), "offset={offset}");

            assert!(damage.get_cause().is_some());
            assert_eq!(fs::read(path)?, damaged_content);
        }
        assert!(running_log.scrub_segments(&rate).await.is_err(), "offset={offset}");
    }
    Ok(())
}

#[tokio::test]
async fn missing_log_segment_is_reported() -> anyhow::Result<()> {
    let directory = TempDir::new()?;
    let mut log = open_log(directory.path())?;
    for index in 0..18 {
        log.blocking_append([create_entry(1, index, 1 << 20)]).await?;
    }
    log.stop_writer().await;

    for path in &list_segments(directory.path())[..3] {
        fs::rename(path, path.with_extension("moved"))?;
        assert!(open_log(directory.path()).is_err(), "path={path:?}");
        fs::rename(path.with_extension("moved"), path)?;
    }

    Ok(open_log(directory.path()).map(drop)?)
}

#[tokio::test]
async fn database_with_any_flipped_bit_is_reported_or_has_its_rows() -> anyhow::Result<()> {
    let directory = TempDir::new()?;
    let (path, copy_path) = (directory.path().join("state"), directory.path().join("copy"));
    let mut state_machine = StateMachine::open(&path, &DamageSignal::default(), Arc::default())?;
    let command = Arc::new(Command::CreateBucket { bucket: "bucket".to_owned(), redundancy: Default::default() });
    let entry = Entry { payload: EntryPayload::Normal(Proposal { time_ms: 1, command }), ..create_entry(1, 0, 0) };
    state_machine.apply(futures::stream::iter([Ok((entry, None))])).await?;
    // Either of the database's two commit slots then has the rows.
    state_machine.build_snapshot().await?;
    state_machine.build_snapshot().await?;
    let read_rows = async |state_machine: &StateMachine| {
        let mut rows = Vec::new();
        let result = state_machine.get_view().await.scan_rows(&[], &[], |key, value| {
            rows.push([key.to_vec(), value.to_vec()]);
            Ok(std::ops::ControlFlow::<()>::Continue(()))
        });
        result.map(|_| rows)
    };
    let (mut content, expected_rows, mut reported_count) = (fs::read(&path)?, read_rows(&state_machine).await?, 0);
    let used_offsets = (320..content.len()).filter(|&offset| ![0, 0xFF].contains(&content[offset]));
    let offsets: Vec<_> = (0..320).chain(used_offsets.step_by(13)).collect();

    for offset in offsets {
        content[offset] ^= 1;
        fs::write(&copy_path, &content)?;
        content[offset] ^= 1;
        let damage = DamageSignal::default();
        match StateMachine::open(&copy_path, &damage, Arc::default()) {
            Ok(copy) => assert_eq!(read_rows(&copy).await?, expected_rows, "offset={offset}"),
            Err(error) => assert!(damage.get_cause().is_some(), "offset={offset}: {error}"),
        }
        reported_count += usize::from(damage.get_cause().is_some());
    }

    assert!(reported_count > 0 && !expected_rows.is_empty());
    Ok(())
}

#[test]
fn page_that_changes_while_the_database_is_open_cannot_be_read() -> anyhow::Result<()> {
    let (raw_file, damage) = (tempfile::NamedTempFile::new()?, DamageSignal::default());
    fs::write(&raw_file, [1; 8192])?;
    let file = VerifiedFile::open(raw_file.path(), damage.clone(), Arc::default())?;
    file.write(0, &[2; 320])?;
    file.write(8192, &[3; 8192])?;
    file.read(0, &mut [0; 16384])?;
    assert!(file.scrub_chunk(0)?);

    // One page that was in the file when it was opened, and one that was written later.
    for offset in [4096, 12288] {
        raw_file.as_file().write_all_at(&[0], offset + 100)?;
        assert!(file.read(offset, &mut [0; 4096]).is_err(), "offset={offset}");
    }

    assert!(file.scrub_chunk(0).is_err());
    assert!(damage.get_cause().is_some_and(|cause| cause.starts_with("page 1 ")));
    Ok(())
}

#[test]
fn block_from_a_closed_epoch_is_refused_even_if_the_clock_runs_backward() -> anyhow::Result<()> {
    let database = redb::Database::builder().create_with_backend(redb::backends::InMemoryBackend::new())?;
    let transaction = database.begin_write()?;
    let mut rows = transaction.open_table(ROWS)?;
    let bucket = "bucket".to_owned();
    let command = Arc::new(Command::CreateBucket { bucket: bucket.clone(), redundancy: Default::default() });
    apply_proposal(&mut rows, &Proposal { time_ms: 1_000_000, command })??;
    let epoch = rows.read_epochs()?.current;
    let mut results = Vec::new();

    for _ in 0..3 {
        let block = LocatedBlock { block: Block { id: BlockId::generate(0, epoch), size: 1 }, nodes: vec![0] };
        let put = Command::PutObject {
            name: ObjectName { bucket: bucket.clone(), key: "key".to_owned() },
            body: StoredBody { size: 1, digest: [0; 16], content: Content::Blocks(vec![block]) },
            headers: Default::default(),
            condition: WriteCondition::default(),
        };
        results.push(apply_proposal(&mut rows, &Proposal { time_ms: 0, command: Arc::new(put) })?.err());
        let command = Arc::new(Command::AdvanceEpoch { max_upload_age_ms: 1 });
        apply_proposal(&mut rows, &Proposal { time_ms: 0, command })??;
    }

    assert_eq!(results, [None, None, Some(StoreError::UploadExpired)]);
    Ok(())
}
