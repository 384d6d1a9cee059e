//! Decides which reads fill the page cache.
//!
//! A scan of an archive reads each byte once. Fresh pages for those bytes cost as much CPU time as the rest of the
//! store's work, and evict what is read again. So a large range is cached only at its second read. See
//! `journal/store-network-cost.md`.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU64, Ordering};

use super::BlockRange;

/// Below this size, a direct read saves nothing.
const MIN_DIRECT_READ_SIZE: u32 = 128 << 10;
/// Ranges of up to 1 MiB, so about the page cache of a small machine.
const REMEMBERED_RANGE_COUNT: usize = 4096;
/// The same on all architectures, from Linux 6.5 on.
const CACHESTAT_SYSCALL: libc::c_long = 451;

/// The hashes of recently read ranges. A new one replaces another at random.
pub struct RecentRanges {
    hashes: Vec<AtomicU64>,
    hasher: RandomState,
}

impl RecentRanges {
    pub fn new() -> Self {
        Self { hashes: Vec::from_iter((0..REMEMBERED_RANGE_COUNT).map(|_| 0.into())), hasher: RandomState::new() }
    }

    /// Returns whether `range` was recorded recently.
    pub fn record_read(&self, range: BlockRange) -> bool {
        let hash = self.hasher.hash_one((range.block.id, range.offset));
        self.hashes[hash as usize % REMEMBERED_RANGE_COUNT].swap(hash, Ordering::Relaxed) == hash
    }
}

/// Returns whether `range` is large and most of it is not cached. Unlike `RWF_NOWAIT`, this starts no read.
pub fn is_direct_read_cheaper(file: &File, range: BlockRange) -> bool {
    // A `struct cachestat_range`, and a `struct cachestat`, which starts with the number of cached pages.
    let (file_range, mut counts) = ([range.offset, range.size].map(u64::from), [0_u64; 5]);
    range.size >= MIN_DIRECT_READ_SIZE
        // SAFETY: the arrays have the layouts of those structures.
        && unsafe { libc::syscall(CACHESTAT_SYSCALL, file.as_raw_fd(), file_range.as_ptr(), counts.as_mut_ptr(), 0) } == 0
        && 2 * counts[0] * 4096 < range.size.into()
}
