//! The free space of an index node's disk, which other nodes and programs may share.
//!
//! New data stops at `--min-free-mib`, so that the space below is left for the writes that free space. Another program can
//! take that too. The node therefore holds preallocated files, and deletes one whenever a write finds no space. After the
//! last, the write waits, which to the group is a stalled disk.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use nix::fcntl::{FallocateFlags, fallocate};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::data_directory::{DataDirectory, is_out_of_space, open_file};

/// Small objects can take about 1 GB/s of a disk that three replicas share.
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(100);
pub const SPACE_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const PREALLOCATED_FILE_COUNT: usize = 16;
/// Together the files take a hundredth of the disk, but 4 to 32 MiB.
const PREALLOCATED_DISK_DIVISOR: u64 = 100;
const PREALLOCATED_BYTES: (u64, u64) = (4 << 20, 32 << 20);
/// The files are allocated only while this much is free, so that they take no space that a write is waiting for.
const MIN_FREE_BYTES_FOR_PREALLOCATION: u64 = 64 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SpaceLevel {
    /// Below a quarter of `--min-free-mib`.
    Critical,
    /// Below `--min-free-mib`.
    Low,
    Sufficient,
}

/// The default has no preallocated files, and is never measured.
#[derive(Debug, Default)]
pub struct DiskSpace {
    min_free_bytes: u64,
    free_bytes: AtomicU64,
    /// The total size of the files while all exist.
    pub preallocated_bytes: Option<u64>,
    preallocated_paths: Mutex<Vec<PathBuf>>,
    /// A write has found no space, and the files have not been allocated again.
    is_exhausted: AtomicBool,
}

impl DiskSpace {
    pub fn start_measuring(directory: Arc<DataDirectory>) -> io::Result<Arc<Self>> {
        let file_directory = directory.path.join("preallocated");
        let paths = (0..PREALLOCATED_FILE_COUNT).map(|index| file_directory.join(index.to_string()));
        let statistics = nix::sys::statvfs::statvfs(&directory.path)?;
        let total_bytes = (statistics.blocks() * statistics.fragment_size() / PREALLOCATED_DISK_DIVISOR)
            .clamp(PREALLOCATED_BYTES.0, PREALLOCATED_BYTES.1);
        let (paths, min_free_bytes) = (Vec::from_iter(paths), directory.min_free_bytes);
        let space = Self { min_free_bytes, preallocated_bytes: Some(total_bytes), ..Self::default() };
        space.preallocated_paths.lock().extend(paths.iter().filter(|path| path.exists()).cloned());
        space.free_bytes.store(directory.read_free_bytes()?, Ordering::Relaxed);
        let (space, mut is_preallocated) = (Arc::new(space), false);
        let shared = space.clone();
        std::thread::Builder::new().name("disk-space".to_owned()).spawn(move || {
            loop {
                let free_bytes = directory.read_free_bytes().unwrap_or_default();
                shared.free_bytes.store(free_bytes, Ordering::Relaxed);
                if free_bytes >= MIN_FREE_BYTES_FOR_PREALLOCATION
                    && (shared.is_exhausted.swap(false, Ordering::Relaxed) || !is_preallocated)
                {
                    is_preallocated = true;
                    if let Err(error) = shared.preallocate_files(&file_directory, &paths, total_bytes) {
                        tracing::warn!("cannot preallocate space for deletions on a full disk: {error}");
                    }
                }
                std::thread::sleep(MEASUREMENT_INTERVAL);
            }
        })?;
        Ok(space)
    }

    /// The files keep a size of 0, so a backup does not copy their space.
    fn preallocate_files(&self, directory: &Path, paths: &[PathBuf], total_bytes: u64) -> io::Result<()> {
        fs::create_dir_all(directory)?;
        let file_bytes = total_bytes / paths.len() as u64;
        for path in paths {
            fallocate(open_file(path)?, FallocateFlags::FALLOC_FL_KEEP_SIZE, 0, file_bytes as i64)?;
            let mut preallocated_paths = self.preallocated_paths.lock();
            if !preallocated_paths.contains(path) {
                preallocated_paths.push(path.clone());
            }
        }
        Ok(())
    }

    pub fn get_free_bytes(&self) -> u64 {
        self.free_bytes.load(Ordering::Relaxed)
    }

    pub fn get_level(&self) -> SpaceLevel {
        match self.get_free_bytes() {
            free_bytes if free_bytes < self.min_free_bytes / 4 => SpaceLevel::Critical,
            free_bytes if free_bytes < self.min_free_bytes => SpaceLevel::Low,
            _ => SpaceLevel::Sufficient,
        }
    }

    /// Also holds somewhat above `--min-free-mib`, where a store node on the same disk already refuses blocks.
    pub fn is_scarce(&self) -> bool {
        self.get_free_bytes() < self.min_free_bytes.saturating_add(self.min_free_bytes / 4)
    }

    /// Deletes a preallocated file. Returns false if none is left.
    pub fn release_space(&self) -> bool {
        if !self.is_exhausted.swap(true, Ordering::Relaxed) {
            tracing::warn!("the disk is full; writes use the node's preallocated space, and then wait for free space");
        }
        let path = self.preallocated_paths.lock().pop();
        path.map(fs::remove_file).is_some()
    }

    /// Repeats the idempotent `write` until it finds space. It must not be a sync, whose failure may drop the data.
    pub fn retry_write<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        loop {
            match write() {
                Err(error) if is_out_of_space(&error) => {
                    if !self.release_space() {
                        std::thread::sleep(SPACE_RETRY_INTERVAL);
                    }
                }
                result => return result,
            }
        }
    }
}
