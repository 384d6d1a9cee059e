//! The block files of one node.
//!
//! A file holds the block's bytes and then one CRC-32 per 16 KiB chunk, so a ranged read fetches and verifies only the
//! chunks that it overlaps. The checksums are seeded with the block ID, which also exposes a misplaced file.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use coldq_profile::{sync_parent_directory, write_file_atomically};
use nix::fcntl::{FcntlArg, OFlag, PosixFadviseAdvice, fcntl, posix_fadvise};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::BlockRange;
use super::page_cache::{RecentRanges, is_direct_read_cheaper};
use crate::data_directory::{DataDirectory, create_directory, is_out_of_space, open_file};
use crate::error::{StoreError, StoreResult};
use crate::object::{Block, BlockId};
use crate::topology::GroupIndex;

/// Has a file for each index group that this node has seen working. See [`BlockDisk::record_index`].
const FOUNDED_GROUPS_DIRECTORY: &str = "founded-groups";
/// Exists once each group that has blocks of an earlier release has a marker.
const MARKER_UPGRADE_FILE: &str = "founded-groups.upgraded";
/// Has a directory for each index group, with an empty file for the term of each of its leaders.
const INDEX_TERMS_DIRECTORY: &str = "index-terms";
const CHUNK_SIZE: usize = 16 << 10;
const CHECKSUM_SIZE: usize = 4;
/// Below this size, direct I/O saves nothing.
const MIN_DIRECT_SIZE: usize = 256 << 10;
/// A write of 2 MiB makes Linux allocate a huge page, which a virtual machine must often get back from its host. That
/// costs seven times the CPU of the whole write; see `journal/store-data-path.md`.
const MAX_BUFFERED_WRITE_SIZE: usize = 512 << 10;
const DIRECT_ALIGNMENT: usize = 4096;
/// Holds 1 MiB and the checksums of a block, so that those need no write of their own.
const DIRECT_BUFFER_SIZE: usize = (1 << 20) + DIRECT_ALIGNMENT;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteMode {
    /// A new block that will be read from this node.
    Cached,
    /// A shard, a further copy, or bulk data. It bypasses the page cache, which saves most of the CPU of a write.
    Uncached,
    /// Atomically creates or replaces a copy of a block that the index refers to.
    Repair,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReadMode {
    /// Fails instead of waiting for the disk.
    CachedOnly,
    Buffered,
    /// Only the checksums pass the page cache.
    Direct,
}

pub struct BlockDisk {
    directory: Arc<DataDirectory>,
    /// These files stay until they are replaced, because their other chunks may be the only intact ones.
    corrupt_blocks: Mutex<HashSet<BlockId>>,
    unattributed_blocks: Mutex<HashMap<GroupIndex, Vec<BlockId>>>,
    /// Some file systems, such as tmpfs, refuse `RWF_NOWAIT`.
    supports_nowait: AtomicBool,
    recent_ranges: RecentRanges,
}

/// Returns the index's ID, and the result of [`BlockDisk::record_index`] for it.
fn decode_marker(bytes: &[u8]) -> Option<(String, u32)> {
    serde_json::from_slice(bytes).ok()
}

impl BlockDisk {
    pub fn open(directory: Arc<DataDirectory>, group_count: GroupIndex) -> io::Result<Self> {
        let disk = Self {
            directory,
            corrupt_blocks: Mutex::default(),
            unattributed_blocks: Mutex::default(),
            supports_nowait: true.into(),
            recent_ranges: RecentRanges::new(),
        };
        (0..group_count).try_for_each(|group| create_directory(&disk.get_group_path(group)))?;
        create_directory(&disk.get_incoming_path())?;
        disk.create_marker_directory(group_count)?;
        fs::read_dir(disk.get_incoming_path())?.try_for_each(|entry| fs::remove_file(entry?.path()))?;
        for group in 0..group_count {
            if fs::read(disk.get_founding_marker_path(group)).is_ok_and(|bytes| decode_marker(&bytes).is_none()) {
                disk.unattributed_blocks.lock().insert(group, Vec::from_iter(disk.list_blocks(group)?));
            }
        }
        Ok(disk)
    }

    /// Gives an empty marker to each group that an earlier release has left with blocks and without one. The directory
    /// does not show that there is none, since a release may have created it and then reached no index.
    fn create_marker_directory(&self, group_count: GroupIndex) -> io::Result<()> {
        let path = self.directory.path.join(FOUNDED_GROUPS_DIRECTORY);
        let upgrade_path = self.directory.path.join(MARKER_UPGRADE_FILE);
        if path.try_exists()? && upgrade_path.try_exists()? {
            return Ok(());
        }
        create_directory(&path)?;
        for group in 0..group_count {
            if !self.has_founding_marker(group)? && !self.list_blocks(group)?.is_empty() {
                open_file(&self.get_founding_marker_path(group))?;
            }
        }
        File::open(&path)?.sync_all()?;
        match open_file(&upgrade_path) {
            // The markers are complete, and the next start checks them again.
            Err(error) if is_out_of_space(&error) => Ok(()),
            result => result.and_then(|_| sync_parent_directory(&upgrade_path)),
        }
    }

    fn get_incoming_path(&self) -> PathBuf {
        self.directory.path.join("incoming")
    }

    fn get_group_path(&self, group: GroupIndex) -> PathBuf {
        self.directory.path.join(format!("blocks/{group}"))
    }

    fn get_block_path(&self, id: BlockId) -> PathBuf {
        self.directory.path.join(format!("blocks/{}/{id}", id.group))
    }

    fn get_founding_marker_path(&self, group: GroupIndex) -> PathBuf {
        self.directory.path.join(format!("{FOUNDED_GROUPS_DIRECTORY}/{group}"))
    }

    pub fn has_founding_marker(&self, group: GroupIndex) -> io::Result<bool> {
        self.get_founding_marker_path(group).try_exists()
    }

    /// Returns the files that the disk had at its start, while the marker is damaged, or is the empty one of an
    /// earlier release. Later ones belong to the present index, whichever that is.
    pub fn list_unattributed_blocks(&self, group: GroupIndex) -> Vec<BlockId> {
        self.unattributed_blocks.lock().get(&group).cloned().unwrap_or_default()
    }

    /// Notes that `group` works with `index_id`. Returns the last epoch of the files that this disk had when that index
    /// replaced another, or 0. The first index that it meets owns its files, unless it `may_be_foreign`.
    pub fn record_index(&self, group: GroupIndex, index_id: &str, may_be_foreign: bool) -> io::Result<u32> {
        let path = self.get_founding_marker_path(group);
        let bytes = if path.try_exists()? { fs::read(&path)? } else { Vec::new() };
        let epoch = match decode_marker(&bytes) {
            Some((recorded_id, epoch)) if recorded_id == index_id => return Ok(epoch),
            // The marker is new, damaged, or the empty one of an earlier build.
            None if !may_be_foreign => 0,
            _ => {
                tracing::warn!(
                    "index group {group} may be another cloud's, so the earlier blocks that it lacks are kept"
                );
                self.list_blocks(group)?.iter().map(|id| id.epoch).max().unwrap_or(0)
            }
        };
        write_file_atomically(&path, &serde_json::to_vec(&(index_id, epoch))?)?;
        self.unattributed_blocks.lock().remove(&group);
        Ok(epoch)
    }

    fn get_index_terms_path(&self, group: GroupIndex) -> PathBuf {
        self.directory.path.join(format!("{INDEX_TERMS_DIRECTORY}/{group}"))
    }

    pub fn record_index_terms(&self, group: GroupIndex, terms: &[u64]) -> io::Result<()> {
        let directory = self.get_index_terms_path(group);
        create_directory(&directory)?;
        terms.iter().try_for_each(|term| open_file(&directory.join(term.to_string())).map(drop))?;
        File::open(directory)?.sync_all()
    }

    /// Returns `None` if no term of `group` was recorded.
    pub fn has_index_term(&self, group: GroupIndex, term: u64) -> io::Result<Option<bool>> {
        let directory = self.get_index_terms_path(group);
        directory.try_exists()?.then(|| directory.join(term.to_string()).try_exists()).transpose()
    }

    fn create_temporary_file(&self) -> io::Result<NamedTempFile> {
        let create_file = |path: &Path| File::create_new(path);
        tempfile::Builder::new().make_in(self.get_incoming_path(), create_file)
    }

    /// Opens the block directories, and writes, syncs and reads a small file.
    pub fn probe_disk(&self, group_count: GroupIndex) -> StoreResult<()> {
        self.has_blocks(group_count)?;
        let (file, data) = (self.create_temporary_file()?, rand::random::<[u8; 32]>());
        let block = Block { id: BlockId::generate(0, 0), size: data.len() as u32 };
        write_file(file.as_file(), [&data, &Vec::from_iter(compute_checksums(block.id, &data).flatten())], false)?;
        let _ = posix_fadvise(file.as_file(), 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
        read_verified_range(file.as_file(), BlockRange::new(block, &(0..block.size)), ReadMode::Buffered)?;
        Ok(())
    }

    pub fn write_block(&self, id: BlockId, data: &[u8], mode: WriteMode) -> StoreResult<()> {
        self.directory.write_within_reserve(data.len() as u64, || self.write_block_file(id, data, mode))
    }

    fn write_block_file(&self, id: BlockId, data: &[u8], mode: WriteMode) -> StoreResult<()> {
        let checksums: Vec<u8> = compute_checksums(id, data).flatten().collect();
        let path = self.get_block_path(id);
        let is_direct = mode != WriteMode::Cached && data.len() >= MIN_DIRECT_SIZE;
        // Nothing refers to a new block yet, so a crash can leave only garbage. An existing file may be a committed
        // copy, or belong to a late attempt of the same hedged write, and is therefore never truncated or removed.
        match (mode != WriteMode::Repair).then(|| File::create_new(&path)) {
            Some(Ok(file)) => write_file(&file, [data, &checksums], is_direct)?,
            Some(Err(error)) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error.into()),
            _ => {
                let file = self.create_temporary_file()?;
                write_file(file.as_file(), [data, &checksums], is_direct)?;
                file.persist(&path).map_err(io::Error::from)?;
                self.corrupt_blocks.lock().remove(&id);
            }
        }
        Ok(sync_parent_directory(&path)?)
    }

    /// Returns `None` instead of waiting for the disk, and on any error. An async task can call this directly, which
    /// saves the two thread wake-ups of a blocking read.
    pub fn try_read_cached_range(&self, range: BlockRange) -> Option<Bytes> {
        if !self.supports_nowait.load(Ordering::Relaxed) {
            return None;
        }
        let file =
            File::open(self.get_block_path(range.block.id)).ok().filter(|file| !is_direct_read_cheaper(file, range))?;
        let result = read_verified_range(&file, range, ReadMode::CachedOnly);
        if result.as_ref().is_err_and(|error| error.raw_os_error() == Some(libc::EOPNOTSUPP)) {
            self.supports_nowait.store(false, Ordering::Relaxed);
        }
        result.ok()
    }

    pub fn read_range(&self, range: BlockRange) -> StoreResult<Bytes> {
        self.read_file(range, |file| is_direct_read_cheaper(file, range) && !self.recent_ranges.record_read(range))
    }

    fn read_file(&self, range: BlockRange, is_direct: impl FnOnce(&File) -> bool) -> StoreResult<Bytes> {
        let id = range.block.id;
        let file = File::open(self.get_block_path(id)).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => StoreError::MissingBlock(id.to_string()),
            _ => error.into(),
        })?;
        // Some file systems refuse a direct read, so only a buffered one decides that the block is corrupt.
        if is_direct(&file) {
            if let Ok(bytes) = read_verified_range(&file, range, ReadMode::Direct) {
                return Ok(bytes);
            }
            fcntl(&file, FcntlArg::F_SETFL(OFlag::empty())).map_err(io::Error::from)?;
        }
        read_verified_range(&file, range, ReadMode::Buffered).map_err(|error| {
            tracing::warn!("block {id} is corrupt: {error}");
            self.corrupt_blocks.lock().insert(id);
            StoreError::CorruptBlock(id.to_string())
        })
    }

    /// Verifies the disk's bytes, not those in the page cache. A block that was not cached is not left there.
    pub fn verify_block(&self, block: Block) -> StoreResult<()> {
        let range = BlockRange { block, offset: 0, size: block.size };
        let evict_block = || {
            if let Ok(file) = File::open(self.get_block_path(block.id)) {
                let _ = posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
            }
        };
        let was_cached = self.try_read_cached_range(range).is_some();
        evict_block();
        self.read_file(range, |_| !was_cached)?;
        if !was_cached {
            evict_block();
        }
        Ok(())
    }

    pub fn delete_block(&self, id: BlockId) -> io::Result<()> {
        self.corrupt_blocks.lock().remove(&id);
        match fs::remove_file(self.get_block_path(id)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    pub fn is_known_corrupt(&self, id: BlockId) -> bool {
        self.corrupt_blocks.lock().contains(&id)
    }

    pub fn has_block(&self, id: BlockId) -> bool {
        self.get_block_path(id).exists()
    }

    pub fn has_blocks(&self, group_count: GroupIndex) -> StoreResult<bool> {
        let has_file = |group| Ok(fs::read_dir(self.get_group_path(group))?.next().transpose()?.is_some());
        Ok((0..group_count).map(has_file).collect::<io::Result<Vec<_>>>()?.contains(&true))
    }

    pub fn list_blocks(&self, group: GroupIndex) -> io::Result<HashSet<BlockId>> {
        let mut ids = HashSet::new();
        for entry in fs::read_dir(self.get_group_path(group))? {
            let name_bytes = hex::decode(entry?.file_name().as_encoded_bytes()).unwrap_or_default();
            ids.extend(BlockId::from_bytes(&name_bytes));
        }
        Ok(ids)
    }
}

/// Writes and syncs a new file, and empties it after a failure. A direct write pads it with up to 4 KiB.
fn write_file(mut file: &File, slices: [&[u8]; 2], is_direct: bool) -> io::Result<()> {
    // Some file systems refuse `O_DIRECT`.
    let result = if is_direct && fcntl(file, FcntlArg::F_SETFL(OFlag::O_DIRECT)).is_ok() {
        write_aligned(file, slices[0].chain(slices[1]))
    } else {
        let mut chunks = slices.iter().flat_map(|slice| slice.chunks(MAX_BUFFERED_WRITE_SIZE));
        chunks.try_for_each(|chunk| file.write_all(chunk))
    };
    result.and_then(|()| file.sync_data()).inspect_err(|_| drop(file.set_len(0)))
}

fn write_aligned(mut file: &File, mut content: io::Chain<&[u8], &[u8]>) -> io::Result<()> {
    let mut allocation = vec![0; DIRECT_BUFFER_SIZE + DIRECT_ALIGNMENT];
    let start = allocation.as_ptr().align_offset(DIRECT_ALIGNMENT);
    let buffer = &mut allocation[start..start + DIRECT_BUFFER_SIZE];
    loop {
        let (first_slice, second_slice) = content.get_ref();
        let size = (first_slice.len() + second_slice.len()).min(DIRECT_BUFFER_SIZE);
        if size == 0 {
            return Ok(());
        }
        content.read_exact(&mut buffer[..size])?;
        file.write_all(&buffer[..size.next_multiple_of(DIRECT_ALIGNMENT)])?;
    }
}

fn compute_checksums(id: BlockId, data: &[u8]) -> impl Iterator<Item = [u8; CHECKSUM_SIZE]> {
    let mut seeded_hasher = crc32fast::Hasher::new();
    seeded_hasher.update(&id.to_bytes());
    data.chunks(CHUNK_SIZE).map(move |chunk| {
        let mut hasher = seeded_hasher.clone();
        hasher.update(chunk);
        hasher.finalize().to_le_bytes()
    })
}

fn read_verified_range(file: &File, range: BlockRange, mode: ReadMode) -> io::Result<Bytes> {
    let (block_size, offset, size) = (range.block.size as usize, range.offset as usize, range.size as usize);
    let (first_chunk, end_chunk) = (offset / CHUNK_SIZE, (offset + size).div_ceil(CHUNK_SIZE));
    let start = first_chunk * CHUNK_SIZE;
    // Read-ahead made a scan of some columns fetch a third more bytes; see `journal/store-data-path.md`.
    let _ = posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM);
    let flags = if mode == ReadMode::CachedOnly { libc::RWF_NOWAIT } else { 0 };
    let checksums = read_bytes(
        file,
        block_size + first_chunk * CHECKSUM_SIZE,
        (end_chunk - first_chunk) * CHECKSUM_SIZE,
        1,
        flags,
    )?;
    let alignment = if mode == ReadMode::Direct {
        fcntl(file, FcntlArg::F_SETFL(OFlag::O_DIRECT))?;
        DIRECT_ALIGNMENT
    } else {
        1
    };
    let data = read_bytes(file, start, (end_chunk * CHUNK_SIZE).min(block_size) - start, alignment, flags)?;
    if !compute_checksums(range.block.id, &data).flatten().eq(checksums) {
        return Err(io::Error::other(format!("checksum mismatch in the {size} bytes at offset {offset}")));
    }
    Ok(data.slice(offset - start..offset - start + size))
}

/// Like `read_exact_at`, with `preadv2` flags and without first filling the buffer with zeros. The address and the
/// length of the buffer are multiples of `alignment`.
fn read_bytes(file: &File, offset: usize, size: usize, alignment: usize, flags: libc::c_int) -> io::Result<Bytes> {
    let aligned_size = size.next_multiple_of(alignment);
    let mut buffer = Vec::<u8>::with_capacity(aligned_size + alignment - 1);
    let start = buffer.as_ptr().align_offset(alignment);
    buffer.resize(start, 0);
    while buffer.len() < start + size {
        let length = buffer.len() - start;
        let destination =
            libc::iovec { iov_base: buffer.spare_capacity_mut().as_mut_ptr().cast(), iov_len: aligned_size - length };
        // SAFETY: the spare capacity has at least `aligned_size - length` bytes.
        let result = unsafe { libc::preadv2(file.as_raw_fd(), &destination, 1, (offset + length) as i64, flags) };
        match usize::try_from(result) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            // SAFETY: `preadv2` has initialized `byte_count` bytes after the buffer's end.
            Ok(byte_count) => unsafe { buffer.set_len(start + length + byte_count) },
            Err(_) => return Err(io::Error::last_os_error()),
        }
    }
    Ok(Bytes::from(buffer).slice(start..start + size))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rpc::Identity;
    use crate::topology::Role;

    #[test]
    fn block_that_is_written_after_the_upgrade_does_not_show_the_owner_of_earlier_ones() -> anyhow::Result<()> {
        let (path, identity) = (tempfile::tempdir()?, Identity { role: Role::Store, node_index: 0, group_count: 1 });
        let directory = Arc::new(DataDirectory::open(path.path(), identity, 0)?);
        let (old_disk, old_id) = (BlockDisk::open(directory.clone(), 1)?, BlockId::generate(0, 7));
        old_disk.write_block(old_id, b"old", WriteMode::Cached)?;
        fs::write(old_disk.get_founding_marker_path(0), "")?;

        let disk = BlockDisk::open(directory, 1)?;
        disk.write_block(BlockId::generate(0, 9), b"new", WriteMode::Cached)?;

        assert_eq!(disk.list_unattributed_blocks(0), [old_id]);
        Ok(())
    }

    #[test]
    fn blocks_have_no_owner_without_the_marker_directory_or_with_a_damaged_marker() -> anyhow::Result<()> {
        let (path, identity) = (tempfile::tempdir()?, Identity { role: Role::Store, node_index: 0, group_count: 2 });
        let directory = Arc::new(DataDirectory::open(path.path(), identity, 0)?);
        let (open_disk, id) = (|| BlockDisk::open(directory.clone(), 2), BlockId::generate(0, 7));
        open_disk()?.write_block(id, b"block", WriteMode::Cached)?;
        assert_eq!(open_disk()?.list_unattributed_blocks(0), [], "a new disk's blocks belong to its first index");

        fs::remove_dir(path.path().join(FOUNDED_GROUPS_DIRECTORY))?;
        // The second start follows one that has reached no index.
        for _ in 0..2 {
            assert_eq!(open_disk()?.list_unattributed_blocks(0), [id]);
        }
        assert!(!open_disk()?.has_founding_marker(1)?);
        assert_eq!(open_disk()?.record_index(0, "index", false)?, 0);
        assert_eq!(open_disk()?.list_unattributed_blocks(0), []);

        fs::write(open_disk()?.get_founding_marker_path(0), "damaged")?;
        assert_eq!(open_disk()?.list_unattributed_blocks(0), [id]);
        Ok(())
    }

    #[test]
    fn blocks_have_no_owner_if_an_earlier_release_left_the_marker_directory_empty() -> anyhow::Result<()> {
        let (path, identity) = (tempfile::tempdir()?, Identity { role: Role::Store, node_index: 0, group_count: 2 });
        let directory = Arc::new(DataDirectory::open(path.path(), identity, 0)?);
        let ids = [BlockId::generate(0, 7), BlockId::generate(1, 7)];
        for id in ids {
            fs::create_dir_all(path.path().join(format!("blocks/{}", id.group)))?;
            fs::write(path.path().join(format!("blocks/{}/{id}", id.group)), "block")?;
        }
        fs::create_dir(path.path().join(FOUNDED_GROUPS_DIRECTORY))?;
        fs::write(path.path().join(FOUNDED_GROUPS_DIRECTORY).join("1"), r#"["index",0]"#)?;

        for _ in 0..2 {
            let disk = BlockDisk::open(directory.clone(), 2)?;
            assert_eq!(disk.list_unattributed_blocks(0), [ids[0]]);
            assert_eq!(disk.list_unattributed_blocks(1), []);
        }
        Ok(())
    }

    #[test]
    fn every_read_mode_returns_the_range_and_detects_a_flipped_bit() -> anyhow::Result<()> {
        let data = Vec::from_iter((0..700_001).map(|_| rand::random::<u8>()));
        let block = Block { id: BlockId::generate(0, 0), size: data.len() as u32 };
        let checksums = Vec::from_iter(compute_checksums(block.id, &data).flatten());
        let mut corrupt_data = data.clone();
        corrupt_data[699_999] ^= 1;
        for (content, is_padded) in [(&data, false), (&data, true), (&corrupt_data, false)] {
            let file = NamedTempFile::new()?;
            write_file(file.as_file(), [content, &checksums], is_padded)?;
            for mode in [ReadMode::Buffered, ReadMode::Direct] {
                for range in [0..700_001, 1..700_000, 300_001..700_001, 699_999..700_000] {
                    let result = read_verified_range(&file.reopen()?, BlockRange::new(block, &range), mode);

                    let expected_bytes = (*content == data).then(|| &data[range.start as usize..range.end as usize]);
                    assert!(result.as_deref().ok() == expected_bytes, "range={range:?}, is_padded={is_padded}");
                }
            }
        }
        Ok(())
    }
}
