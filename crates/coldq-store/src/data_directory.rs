//! A node's directory: its lock, its format version and durable file operations.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use coldq_profile::{sync_parent_directory, write_file_atomically};
use serde::{Deserialize, Serialize};

use crate::error::{StoreError, StoreResult};
use crate::rpc::Identity;

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct DirectoryRecord<I> {
    format_version: u32,
    #[serde(flatten)]
    identity: I,
}

pub struct DataDirectory {
    pub path: PathBuf,
    min_free_bytes: u64,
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
        if !record_path.try_exists()? {
            let record = DirectoryRecord { format_version: FORMAT_VERSION, identity };
            write_file_atomically(&record_path, &serde_json::to_vec(&record)?)?;
        }
        let record: DirectoryRecord<serde_json::Value> =
            serde_json::from_slice(&fs::read(&record_path)?).context("store-node.json cannot be parsed")?;
        ensure!(
            record.format_version == FORMAT_VERSION,
            "it has format_version={}, expected {FORMAT_VERSION}",
            record.format_version
        );
        let stored_identity: Identity = serde_json::from_value(record.identity)?;
        ensure!(stored_identity == identity, "it belongs to {stored_identity}, expected {identity}");
        Ok(Self { path: path.to_owned(), min_free_bytes, _lock: lock })
    }

    pub fn check_free_space(&self) -> StoreResult<()> {
        let statistics = nix::sys::statvfs::statvfs(&self.path).map_err(io::Error::from)?;
        let free_bytes = statistics.blocks_available() * statistics.fragment_size();
        if free_bytes < self.min_free_bytes { Err(StoreError::DiskFull) } else { Ok(()) }
    }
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
