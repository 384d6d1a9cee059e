//! The database file, with a checksum for every page that is read.
//!
//! redb stores a checksum of each page, but verifies it only in an integrity check, which runs when the file is opened.
//! From then on this backend keeps a CRC-32 of each page in memory. Unlike a checksum per row, that also covers the
//! keys and branches that a search passes, whose damage would make a row appear absent.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard, RwLock};
use redb::{BackendError, StorageBackend};

use super::damage::DamageSignal;
use super::disk_space::DiskSpace;
use crate::data_directory::open_file;

/// redb reads and writes whole pages, except in its header, whose checksum it always verifies.
const PAGE_SIZE: usize = 4096;
pub const SCRUB_CHUNK_BYTES: usize = 256 << 10;

#[derive(Debug, Clone)]
pub struct VerifiedFile(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    path: PathBuf,
    file: File,
    /// `None` for a page that has not been written whole.
    checksums: RwLock<Vec<Option<u32>>>,
    /// Keeps a scrub from reading a page between its write and the update of its checksum. It holds true once writes
    /// are refused.
    write_lock: Mutex<bool>,
    damage: DamageSignal,
    disk_space: Arc<DiskSpace>,
}

impl VerifiedFile {
    pub fn open(path: &Path, damage: DamageSignal, disk_space: Arc<DiskSpace>) -> io::Result<Self> {
        let file = open_file(path)?;
        let mut checksums = Vec::new();
        while let Some(chunk) = read_chunk(&file, (checksums.len() * PAGE_SIZE) as u64)? {
            checksums.extend(chunk.chunks(PAGE_SIZE).map(compute_checksum));
        }
        let checksums = RwLock::new(checksums);
        Ok(Self(Arc::new(Shared {
            path: path.to_owned(),
            file,
            checksums,
            write_lock: Mutex::new(false),
            damage,
            disk_space,
        })))
    }

    /// Refuses all later writes, including that of the database's drop, so that the file can be opened again.
    pub fn stop_writes(&self) {
        *self.0.write_lock.lock() = true;
    }

    pub fn read_allocated_bytes(&self) -> io::Result<u64> {
        Ok(self.0.file.metadata()?.blocks() * 512)
    }

    /// Returns with the `write_lock`.
    fn change_file(&self, change: impl Fn(&File) -> io::Result<()>) -> io::Result<MutexGuard<'_, bool>> {
        self.0.disk_space.retry_write(|| {
            let is_stopped = self.0.write_lock.lock();
            if *is_stopped {
                return Err(io::Error::other(format!("`{}` is closed", self.0.path.display())));
            }
            change(&self.0.file).map(|()| is_stopped)
        })
    }

    /// Verifies the `SCRUB_CHUNK_BYTES` at `offset`. Returns false at the end of the file.
    pub fn scrub_chunk(&self, offset: u64) -> io::Result<bool> {
        let _write_guard = self.0.write_lock.lock();
        let Some(chunk) = read_chunk(&self.0.file, offset)? else { return Ok(false) };
        self.verify_pages(offset, &chunk).map(|()| true)
    }

    fn verify_pages(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let first_page = (offset as usize).div_ceil(PAGE_SIZE);
        let aligned_bytes = bytes.get(first_page * PAGE_SIZE - offset as usize..).unwrap_or_default();
        for (page, page_index) in aligned_bytes.chunks_exact(PAGE_SIZE).zip(first_page..) {
            let expected_checksum = self.0.checksums.read().get(page_index).copied().flatten();
            if expected_checksum.is_some() && expected_checksum != compute_checksum(page) {
                let cause = format!("page {page_index} of `{}` fails its checksum", self.0.path.display());
                return Err(self.0.damage.report_damage(cause));
            }
        }
        Ok(())
    }
}

fn compute_checksum(page: &[u8]) -> Option<u32> {
    (page.len() == PAGE_SIZE).then(|| crc32fast::hash(page))
}

fn read_chunk(file: &File, offset: u64) -> io::Result<Option<Vec<u8>>> {
    let mut chunk = vec![0; SCRUB_CHUNK_BYTES.min(file.metadata()?.len().saturating_sub(offset) as usize)];
    file.read_exact_at(&mut chunk, offset)?;
    Ok(Some(chunk).filter(|chunk| !chunk.is_empty()))
}

/// The node's lock on its directory makes the lock methods unnecessary.
impl StorageBackend for VerifiedFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.file.metadata()?.len())
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> Result<(), BackendError> {
        self.0.file.read_exact_at(output, offset).map_err(|error| {
            self.0.damage.report_damage(format!("cannot read `{}` at offset {offset}: {error}", self.0.path.display()))
        })?;
        Ok(self.verify_pages(offset, output)?)
    }

    fn set_len(&self, size: u64) -> Result<(), BackendError> {
        let _write_guard = self.change_file(|file| file.set_len(size))?;
        self.0.checksums.write().truncate(size as usize / PAGE_SIZE);
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.0.file.sync_data()?)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        let write_bytes = |file: &File| {
            // A write that finds no space may have changed some of its pages.
            file.write_all_at(bytes, offset).inspect_err(|_| {
                let (mut checksums, offset) = (self.0.checksums.write(), offset as usize);
                let pages = checksums.iter_mut().take((offset + bytes.len()).div_ceil(PAGE_SIZE));
                pages.skip(offset / PAGE_SIZE).for_each(|checksum| *checksum = None);
            })
        };
        let _write_guard = self.change_file(write_bytes)?;
        let offset = offset as usize;
        let mut checksums = self.0.checksums.write();
        for page_index in offset / PAGE_SIZE..(offset + bytes.len()).div_ceil(PAGE_SIZE) {
            if checksums.len() <= page_index {
                checksums.resize(page_index + 1, None);
            }
            let page = (page_index * PAGE_SIZE).checked_sub(offset).and_then(|start| bytes[start..].get(..PAGE_SIZE));
            checksums[page_index] = page.and_then(compute_checksum);
        }
        Ok(())
    }
}
