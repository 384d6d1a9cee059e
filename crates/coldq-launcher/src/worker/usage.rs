//! Measures a worker's memory and temporary disk from outside.

use std::collections::HashMap;
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use nix::unistd::Pid;

/// Returns the resident anonymous memory (`RssAnon`), which excludes the executable's shared pages.
pub(super) fn read_memory_bytes(pid: Pid) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{pid}/statm")).ok()?;
    let mut page_counts = text.split(' ').skip(1).map(|field| field.parse::<u64>().ok());
    let (resident_count, shared_count) = (page_counts.next()??, page_counts.next()??);
    // SAFETY: the call takes no pointers.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64;
    Some(resident_count.saturating_sub(shared_count) * page_bytes)
}

/// Returns the disk space of the files under `directory` and of the deleted files that the process has open.
pub(super) fn measure_temporary_disk_bytes(pid: Pid, directory: &Path, limit_bytes: u64) -> u64 {
    let mut bytes_by_inode = HashMap::new();
    let mut add_file = |metadata: Metadata| bytes_by_inode.insert(metadata.ino(), metadata.blocks() * 512);
    let mut directories = vec![directory.to_owned()];
    while let Some(directory) = directories.pop() {
        for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
            match entry.metadata() {
                Ok(metadata) if metadata.is_dir() => directories.push(entry.path()),
                Ok(metadata) => _ = add_file(metadata),
                Err(_) => {}
            }
        }
    }
    // Listing up to 1,024 descriptors is costly, and needless until the process has written more than the limit.
    if read_written_bytes(pid).is_some_and(|written_bytes| written_bytes > limit_bytes) {
        let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        for metadata in descriptors.filter_map(|entry| fs::metadata(entry.path()).ok()) {
            if metadata.is_file() && metadata.nlink() == 0 {
                add_file(metadata);
            }
        }
    }
    bytes_by_inode.values().sum()
}

/// Returns the free space of the file system that holds `directory`.
pub(super) fn read_free_disk_bytes(directory: &Path) -> Option<u64> {
    let statistics = nix::sys::statvfs::statvfs(directory).ok()?;
    Some(statistics.blocks_available() * statistics.fragment_size())
}

fn read_written_bytes(pid: Pid) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{pid}/io")).ok()?;
    text.lines().find_map(|line| line.strip_prefix("wchar: "))?.parse().ok()
}
