//! Temporary files that have a descriptor only while they are written or read.
//!
//! DataFusion's stay open until they are deleted. Rows that compress well take thousands of files before they fill the
//! disk, and Lambda allows 1,024 descriptors.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use datafusion::error::Result;
use datafusion::execution::disk_manager::DiskManagerBuilder;
use datafusion::execution::{SpillFile, SpillWriter, TempFileFactory};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tempfile::{NamedTempFile, TempPath};
use tokio_util::io::ReaderStream;

/// A merge reads all its runs at once, each through a descriptor.
const MAX_MERGED_RUN_COUNT: usize = 512;
const READ_BUFFER_BYTES: usize = 128 << 10;

/// Returns true if a write beyond [`SpillDisk::get_max_bytes`] caused `error`.
pub fn is_spill_limit_error(error: &(dyn std::error::Error + 'static)) -> bool {
    let mut causes = std::iter::successors(Some(error), |cause| cause.source());
    causes.any(|cause| {
        cause.downcast_ref::<std::io::Error>().is_some_and(|cause| cause.kind() == ErrorKind::QuotaExceeded)
    })
}

/// Creates the temporary files of a worker, and limits their total size. Clones share the count and the limit.
///
/// Operators find it as an extension of their session's configuration.
#[derive(Clone)]
pub struct SpillDisk {
    used_bytes: Arc<AtomicU64>,
    max_bytes: Arc<AtomicU64>,
}

impl SpillDisk {
    pub fn new(max_bytes: u64) -> Self {
        Self { used_bytes: Arc::default(), max_bytes: Arc::new(max_bytes.into()) }
    }

    pub fn configure_disk_manager(&self) -> DiskManagerBuilder {
        DiskManagerBuilder::default()
            .with_temp_file_factory(Arc::new(self.clone()))
            .with_max_spill_merge_fan_in(MAX_MERGED_RUN_COUNT)
    }

    pub fn get_max_bytes(&self) -> u64 {
        self.max_bytes.load(Ordering::Relaxed)
    }

    pub fn set_max_bytes(&self, max_bytes: u64) {
        self.max_bytes.store(max_bytes, Ordering::Relaxed);
    }

    pub(crate) fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }
}

impl TempFileFactory for SpillDisk {
    fn create_temp_file(&self, _: &str) -> Result<Arc<dyn SpillFile>> {
        let path = NamedTempFile::new()?.into_temp_path();
        let reservation = DiskReservation { disk: self.clone(), byte_count: AtomicU64::new(0) };
        Ok(Arc::new(ClosedFile { path, reservation: Arc::new(reservation) }))
    }
}

/// The bytes of one file.
struct DiskReservation {
    disk: SpillDisk,
    byte_count: AtomicU64,
}

impl DiskReservation {
    fn try_grow(&self, byte_count: u64) -> std::io::Result<()> {
        let add_bytes = |used_bytes| Some(used_bytes + byte_count).filter(|&total| total <= self.disk.get_max_bytes());
        let update = self.disk.used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_bytes);
        update.map_err(|_| std::io::Error::from(ErrorKind::QuotaExceeded))?;
        self.byte_count.fetch_add(byte_count, Ordering::Relaxed);
        Ok(())
    }
}

impl Drop for DiskReservation {
    fn drop(&mut self) {
        self.disk.used_bytes.fetch_sub(*self.byte_count.get_mut(), Ordering::Relaxed);
    }
}

/// Dropping it deletes the file.
struct ClosedFile {
    path: TempPath,
    reservation: Arc<DiskReservation>,
}

impl SpillFile for ClosedFile {
    fn path(&self) -> Option<&Path> {
        Some(&self.path)
    }

    fn size(&self) -> Option<u64> {
        Some(self.reservation.byte_count.load(Ordering::Relaxed))
    }

    fn read_stream(&self) -> Result<BoxStream<'static, Result<Bytes>>> {
        let file = stream::once(tokio::fs::File::open(self.path.to_path_buf()));
        Ok(file.map_ok(|file| ReaderStream::with_capacity(file, READ_BUFFER_BYTES)).try_flatten().err_into().boxed())
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        let file = File::options().append(true).open(&self.path)?;
        Ok(Box::new(FileWriter { file, reservation: Arc::clone(&self.reservation) }))
    }
}

struct FileWriter {
    file: File,
    reservation: Arc<DiskReservation>,
}

impl Write for FileWriter {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.reservation.try_grow(bytes.len() as u64)?;
        self.file.write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        self.file.flush()
    }
}

impl SpillWriter for FileWriter {
    fn finish(&mut self) -> Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn files_share_the_limit_until_they_are_dropped() -> Result<()> {
        let disk = SpillDisk::new(10);
        let (first, second) = (disk.create_temp_file("")?, disk.create_temp_file("")?);
        let first_path = first.path().expect("the file is local").to_owned();
        first.open_writer()?.write_all(b"123456")?;

        let error = second.open_writer()?.write_all(b"abcde").expect_err("11 bytes exceed the limit");
        assert_eq!((is_spill_limit_error(&error), disk.get_used_bytes()), (true, 6));

        drop(first);
        second.open_writer()?.write_all(b"abcde")?;
        assert!(!first_path.exists());
        assert_eq!((second.size(), disk.get_used_bytes()), (Some(5), 5));
        assert_eq!(second.read_stream()?.try_collect::<Vec<_>>().await?.concat(), b"abcde");
        Ok(())
    }
}
