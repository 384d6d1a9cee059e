//! A node's directory: its lock, its format version and durable file operations.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, ensure};
use coldq_profile::{sync_parent_directory, write_file_atomically};
use serde::{Deserialize, Serialize};

use crate::error::{StoreError, StoreResult};
use crate::rpc::Identity;

/// Version 2 added erasure-coded blocks, whose shards a node of version 1 would delete as garbage. Version 3
/// added the rows of Raft histories and narrow blocks, which a node of version 2 would not maintain.
const FORMAT_VERSION: u32 = 3;

#[derive(Serialize, Deserialize)]
struct DirectoryRecord<I> {
    format_version: u32,
    #[serde(flatten)]
    identity: I,
}

pub struct DataDirectory {
    pub path: PathBuf,
    pub min_free_bytes: u64,
    /// The size of the files that are being written.
    claimed_bytes: AtomicU64,
    _lock: File,
}

impl DataDirectory {
    /// Creates or opens the directory. A directory of another node is refused, because this node would take its
    /// blocks for garbage.
    pub fn open(path: &Path, identity: Identity, min_free_bytes: u64) -> anyhow::Result<Self> {
        create_directory(path)?;
        let lock = File::open(path)?;
        lock.try_lock().context("another process uses it")?;
        let record_path = path.join("store-node.json");
        let current_record = serde_json::to_vec(&DirectoryRecord { format_version: FORMAT_VERSION, identity })?;
        if !record_path.try_exists()? {
            write_file_atomically(&record_path, &current_record)?;
        }
        let record: DirectoryRecord<serde_json::Value> =
            serde_json::from_slice(&fs::read(&record_path)?).context("store-node.json cannot be parsed")?;
        ensure!(
            (1..=FORMAT_VERSION).contains(&record.format_version),
            "it has format_version={}, expected 1 to {FORMAT_VERSION}",
            record.format_version
        );
        let stored_identity: Identity = serde_json::from_value(record.identity)?;
        ensure!(stored_identity == identity, "it belongs to {stored_identity}, expected {identity}");
        if record.format_version < FORMAT_VERSION {
            write_file_atomically(&record_path, &current_record)?;
        }
        Ok(Self { path: path.to_owned(), min_free_bytes, claimed_bytes: 0.into(), _lock: lock })
    }

    pub fn read_free_bytes(&self) -> io::Result<u64> {
        let statistics = nix::sys::statvfs::statvfs(&self.path)?;
        Ok(statistics.blocks_available() * statistics.fragment_size())
    }

    /// Runs `write`, unless its `byte_count` and those of the running writes would leave less than `min_free_bytes`.
    pub fn write_within_reserve(&self, byte_count: u64, write: impl FnOnce() -> StoreResult<()>) -> StoreResult<()> {
        let claimed_bytes = self.claimed_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count;
        let result = match self.read_free_bytes() {
            Ok(free_bytes) if free_bytes.saturating_sub(claimed_bytes) < self.min_free_bytes => {
                Err(StoreError::DiskFull)
            }
            Ok(_) => write(),
            Err(error) => Err(error.into()),
        };
        self.claimed_bytes.fetch_sub(byte_count, Ordering::Relaxed);
        result
    }
}

pub fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Creates `path` and its ancestors durably.
pub fn create_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing_paths: Vec<&Path> = path.ancestors().take_while(|ancestor| !ancestor.exists()).collect();
    fs::create_dir_all(&path)?;
    missing_paths.into_iter().try_for_each(sync_parent_directory)
}

/// Opens `path` for reading and writing, and creates it if it is missing.
pub fn open_file(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

/// Runs file operations on the blocking thread pool.
pub async fn run_blocking<T: Send + 'static>(operation: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(operation).await.map_err(|error| error.try_into_panic()) {
        Ok(output) => output,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down and is about to drop this task.
        Err(Err(_)) => std::future::pending().await,
    }
}
