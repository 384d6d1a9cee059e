//! A group's Raft log: append-only segment files, written and synced by one thread.
//!
//! Votes, truncations and purges are records like entries, so replaying the segments in order restores everything. Each
//! record has a size and a CRC-32. The thread writes all records that are waiting with one `fdatasync`.
//!
//! A power loss can persist any subset of the pages of that write, so the records alone cannot tell a torn write from
//! damage. After each sync the thread therefore notes the end of the log in a separate file. That file is not synced:
//! it may lag, but is never ahead. An invalid record before the noted position is damage, and one after it is dropped.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::ops::{Bound, RangeBounds};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use coldq_profile::sync_parent_directory;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::alias::{EntryOf, LogIdOf, VoteOf};
use openraft::{EntryPayload, LogState, RaftLogReader};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::RaftTypes;
use super::damage::DamageSignal;
use super::disk_space::DiskSpace;
use super::history::History;
use crate::data_directory::{create_directory, open_file, run_blocking};
use crate::scrub::ScrubRate;

const SEGMENT_BYTES: u64 = 8 << 20;
/// A follower that lags by more segments gets a snapshot.
pub const RETAINED_SEGMENT_COUNT: usize = 4;
const CACHE_BYTES: usize = 4 << 20;
const MAX_READ_BYTES: usize = 2 << 20;
const RECORD_HEADER_SIZE: usize = 8;
pub const SYNCED_POSITION_FILE: &str = "synced-position";

type Entry = EntryOf<RaftTypes>;
type LogId = LogIdOf<RaftTypes>;
type Vote = VoteOf<RaftTypes>;

#[derive(Serialize, Deserialize)]
enum Record {
    Entry(Arc<Entry>),
    Vote(Vote),
    TruncateFrom(u64),
    Purge(LogId),
}

/// A segment number and an offset.
type Position = (u64, u64);

struct Segment {
    number: u64,
    path: PathBuf,
    file: Arc<File>,
    size: u64,
    max_entry_index: u64,
}

struct Slot {
    log_id: LogId,
    file: Arc<File>,
    offset: u64,
    size: u32,
    is_blank: bool,
    /// Present at least until the record is in the file.
    entry: Option<Arc<Entry>>,
}

#[derive(Default)]
struct State {
    vote: Option<Vote>,
    purged: Option<LogId>,
    slots: VecDeque<Slot>,
    segments: VecDeque<Segment>,
    /// Created in advance by the writer thread, because creating a file can wait for the disk.
    next_segment: Option<Segment>,
    /// The slots from this position on have their entry in memory.
    first_cached_position: usize,
    cached_bytes: usize,
    unwritten_bytes: usize,
    synced_position: Position,
    max_sync_duration: Duration,
    /// Set while the writer thread uses the disk.
    write_start_time: Option<Instant>,
}

struct PendingWrite {
    file: Arc<File>,
    segment_number: u64,
    offset: u64,
    bytes: Vec<u8>,
    on_durable: Box<dyn FnOnce(io::Result<()>) + Send>,
}

#[derive(Clone)]
pub struct RaftLog {
    directory: PathBuf,
    state: Arc<Mutex<State>>,
    writer: Arc<Mutex<Option<Writer>>>,
    damage: DamageSignal,
}

struct Writer {
    writes: mpsc::Sender<PendingWrite>,
    thread: JoinHandle<()>,
}

impl RaftLog {
    pub fn open(directory: &Path, damage: DamageSignal, disk_space: Arc<DiskSpace>) -> io::Result<Self> {
        create_directory(directory)?;
        let mut numbers: Vec<u64> = Vec::new();
        for entry in fs::read_dir(directory)? {
            numbers.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
        }
        numbers.sort_unstable();
        let position_path = directory.join(SYNCED_POSITION_FILE);
        let position_file = open_file(&position_path)?;
        let (synced_position, _) = decode_record(&fs::read(position_path)?).unwrap_or_default();
        let mut state = State { synced_position, ..State::default() };
        let (mut valid_position, mut is_torn) = (Position::default(), false);
        for number in numbers {
            state.segments.push_back(Segment::open(directory, number)?);
            let content = fs::read(&state.get_last_segment().path)?;
            if content.is_empty() {
                continue;
            }
            if is_torn {
                return Err(report_invalid_record(&damage, directory, valid_position));
            }
            is_torn = !state.replay_segment(&content);
            valid_position = (number, state.get_last_segment().size);
        }
        if valid_position < synced_position {
            return Err(report_invalid_record(&damage, directory, valid_position));
        }
        let mut expected_indexes = state.slots.iter().zip(state.purged.map_or(0, |log_id| log_id.index + 1)..);
        if let Some((_, index)) = expected_indexes.find(|(slot, index)| slot.log_id.index != *index) {
            return Err(damage.report_damage(format!("the Raft log `{}` lacks entry {index}", directory.display())));
        }
        if is_torn {
            tracing::warn!("dropped an incomplete write from the end of the Raft log `{}`", directory.display());
        }
        for segment in &state.segments {
            segment.file.set_len(segment.size)?;
            segment.file.sync_data()?;
        }
        let (writes, write_receiver) = mpsc::channel();
        let log = Self {
            directory: directory.to_owned(),
            state: Arc::new(Mutex::new(state)),
            writer: Arc::default(),
            damage,
        };
        let (state, directory) = (log.state.clone(), log.directory.clone());
        let thread = std::thread::Builder::new()
            .name("raft-log".to_owned())
            .spawn(move || write_records(&write_receiver, &state, &directory, &position_file, &disk_space))?;
        *log.writer.lock() = Some(Writer { writes, thread });
        Ok(log)
    }

    /// Returns when the log no longer changes its directory.
    pub async fn stop_writer(&self) {
        let writer = self.writer.lock().take();
        if let Some(Writer { writes, thread }) = writer {
            drop(writes);
            let _ = run_blocking(move || thread.join()).await;
        }
    }

    /// Verifies the synced records, which are otherwise read only after a restart.
    pub async fn scrub_segments(&self, rate: &ScrubRate) -> io::Result<()> {
        let synced_parts: Vec<_> = {
            let state = self.state.lock();
            let segments = state.segments.iter().filter(|segment| segment.number <= state.synced_position.0);
            segments
                .map(|segment| (segment.file.clone(), state.synced_position.min((segment.number, segment.size))))
                .collect()
        };
        for (file, (number, size)) in synced_parts {
            let find_valid_size = move || {
                let (mut content, mut offset) = (vec![0; size as usize], 0);
                // Bytes that cannot be read stay zero, which no record is.
                let _ = file.read_exact_at(&mut content, 0);
                while let Some((_, record_size)) = decode_record::<Record>(&content[offset..]) {
                    offset += record_size;
                }
                offset as u64
            };
            let valid_size = run_blocking(find_valid_size).await;
            if valid_size < size {
                return Err(report_invalid_record(&self.damage, &self.directory, (number, valid_size)));
            }
            rate.wait_after_read(size as usize).await;
        }
        Ok(())
    }

    /// Returns the duration of the longest write since the previous call.
    pub fn take_max_sync_duration(&self) -> Duration {
        std::mem::take(&mut self.state.lock().max_sync_duration)
    }

    pub fn get_write_start_time(&self) -> Option<Instant> {
        self.state.lock().write_start_time
    }

    pub fn get_purged_log_id(&self) -> Option<LogId> {
        self.state.lock().purged
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.state.lock().get_last_log_id()
    }

    pub fn get_vote(&self) -> Option<Vote> {
        self.state.lock().vote
    }

    /// Returns the history from the last purged entry on, without knowledge of commits.
    pub fn summarize_entries(&self) -> History {
        let state = self.state.lock();
        let (mut first_ids, mut position) = (Vec::from_iter(state.purged), 0);
        while let Some(&Slot { log_id, .. }) = state.slots.get(position) {
            first_ids.push(log_id);
            position = state.slots.partition_point(|slot| slot.log_id.leader_id <= log_id.leader_id);
        }
        let (last_id, voted_leader_id) = (state.get_last_log_id(), state.vote.map(|vote| vote.leader_id));
        let last_write_id = state.slots.iter().rfind(|slot| !slot.is_blank).map(|slot| slot.log_id).or(state.purged);
        History { first_ids, last_id, last_write_id, voted_leader_id, ..History::default() }
    }

    /// Returns the index up to which the log must be purged to drop the segments beyond `retained_count`.
    pub fn find_purge_index(&self, retained_count: usize) -> Option<u64> {
        let state = self.state.lock();
        state.segments.iter().rev().skip(retained_count).map(|segment| segment.max_entry_index).max()
    }

    fn append_records(
        &self,
        records: impl IntoIterator<Item = Record>,
        on_durable: impl FnOnce(io::Result<()>) + Send + 'static,
    ) -> io::Result<()> {
        let mut state = self.state.lock();
        let mut leading_records = Vec::new();
        if state.segments.back().is_none_or(|segment| segment.size >= SEGMENT_BYTES) {
            let number = state.get_next_number();
            let prepared_segment = state.next_segment.take().filter(|segment| segment.number == number);
            let segment = prepared_segment.map_or_else(|| Segment::open(&self.directory, number), Ok)?;
            state.segments.push_back(segment);
        }
        let segment = state.get_last_segment();
        let (file, segment_number, offset) = (segment.file.clone(), segment.number, segment.size);
        if offset == 0 {
            // Repeats the records that would be lost with the older segments.
            leading_records.extend(state.vote.map(Record::Vote));
            leading_records.extend(state.purged.map(Record::Purge));
        }
        let mut bytes = Vec::new();
        for record in leading_records.into_iter().chain(records) {
            let start = bytes.len();
            bytes = encode_record(&record, bytes)?;
            state.apply_record(record, bytes.len() - start);
        }
        state.unwritten_bytes += bytes.len();
        let write = PendingWrite { file, segment_number, offset, bytes, on_durable: Box::new(on_durable) };
        let result = self.writer.lock().as_ref().and_then(|writer| writer.writes.send(write).ok());
        result.ok_or_else(|| io::Error::other("the Raft log writer has stopped"))
    }

    async fn append_durably(&self, record: Record) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.append_records([record], |result| drop(sender.send(result)))?;
        receiver.await.map_err(io::Error::other)?
    }

    async fn read_entries(&self, start: u64, end: u64, max_bytes: usize) -> io::Result<Vec<Entry>> {
        let (mut stored_records, mut cached_entries) = (Vec::new(), Vec::new());
        {
            let state = self.state.lock();
            let start = state.find_position(start);
            let mut byte_count = 0;
            for slot in state.slots.range(start..state.find_position(end).max(start)) {
                match &slot.entry {
                    Some(entry) => cached_entries.push(Entry::clone(entry)),
                    None => stored_records.push((slot.file.clone(), slot.offset, slot.size)),
                }
                byte_count += slot.size as usize;
                if byte_count >= max_bytes {
                    break;
                }
            }
        }
        if stored_records.is_empty() {
            return Ok(cached_entries);
        }
        let log = self.clone();
        let read_entry = move |(file, offset, size): (Arc<File>, u64, u32)| {
            let mut bytes = vec![0; size as usize];
            file.read_exact_at(&mut bytes, offset)?;
            match decode_record(&bytes) {
                Some((Record::Entry(entry), _)) => Ok(Arc::unwrap_or_clone(entry)),
                _ => Err(log
                    .damage
                    .report_damage(format!("the Raft log `{}` has a damaged entry", log.directory.display()))),
            }
        };
        run_blocking(move || {
            stored_records.into_iter().map(read_entry).chain(cached_entries.into_iter().map(Ok)).collect()
        })
        .await
    }
}

impl Segment {
    fn open(directory: &Path, number: u64) -> io::Result<Self> {
        let path = directory.join(format!("{number:012}"));
        let file = Arc::new(open_file(&path)?);
        Ok(Self { number, path, file, size: 0, max_entry_index: 0 })
    }
}

impl State {
    fn get_last_log_id(&self) -> Option<LogId> {
        self.slots.back().map(|slot| slot.log_id).or(self.purged)
    }

    fn get_next_number(&self) -> u64 {
        self.segments.back().map_or(0, |segment| segment.number + 1)
    }

    fn get_last_segment(&mut self) -> &mut Segment {
        self.segments.back_mut().expect("a segment is opened before its first record")
    }

    /// Returns whether all of `content` is valid.
    fn replay_segment(&mut self, mut content: &[u8]) -> bool {
        while let Some((record, size)) = decode_record(content) {
            self.apply_record(record, size);
            self.evict_entries();
            content = &content[size..];
        }
        content.is_empty()
    }

    /// Returns the position of the first slot whose index is at least `index`.
    fn find_position(&self, index: u64) -> usize {
        let first_index = self.slots.front().map_or(0, |slot| slot.log_id.index);
        index.saturating_sub(first_index).min(self.slots.len() as u64) as usize
    }

    /// Accounts for a record of `size` bytes at the end of the last segment.
    fn apply_record(&mut self, record: Record, size: usize) {
        let segment = self.get_last_segment();
        let offset = segment.size;
        segment.size += size as u64;
        let count_cached_bytes = |slot: Slot| slot.entry.map_or(0, |_| slot.size as usize);
        match record {
            Record::Entry(entry) => {
                segment.max_entry_index = segment.max_entry_index.max(entry.log_id.index);
                let file = segment.file.clone();
                self.slots.push_back(Slot {
                    log_id: entry.log_id,
                    file,
                    offset,
                    size: size as u32,
                    is_blank: matches!(entry.payload, EntryPayload::Blank),
                    entry: Some(entry),
                });
                self.cached_bytes += size;
            }
            Record::Vote(vote) => self.vote = Some(vote),
            Record::TruncateFrom(index) => {
                let position = self.find_position(index);
                self.cached_bytes -= self.slots.drain(position..).map(count_cached_bytes).sum::<usize>();
                self.first_cached_position = self.first_cached_position.min(position);
            }
            Record::Purge(log_id) => {
                let position = self.find_position(log_id.index + 1);
                self.cached_bytes -= self.slots.drain(..position).map(count_cached_bytes).sum::<usize>();
                self.first_cached_position = self.first_cached_position.saturating_sub(position);
                self.purged = Some(log_id);
            }
        }
    }

    /// The unwritten entries are the newest, so keeping `unwritten_bytes` of entries keeps all of them.
    fn evict_entries(&mut self) {
        while self.cached_bytes > CACHE_BYTES + self.unwritten_bytes {
            let slot = &mut self.slots[self.first_cached_position];
            slot.entry = None;
            self.cached_bytes -= slot.size as usize;
            self.first_cached_position += 1;
        }
    }
}

fn report_invalid_record(damage: &DamageSignal, directory: &Path, (number, offset): Position) -> io::Error {
    let directory = directory.display();
    damage.report_damage(format!("the Raft log `{directory}` is damaged at offset {offset} of segment {number}"))
}

pub fn encode_record(record: &impl Serialize, mut output: Vec<u8>) -> io::Result<Vec<u8>> {
    let start = output.len();
    output.resize(start + RECORD_HEADER_SIZE, 0);
    let mut output = postcard::to_io(record, output).map_err(io::Error::other)?;
    let (header, body) = output[start..].split_at_mut(RECORD_HEADER_SIZE);
    header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
    header[4..].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    Ok(output)
}

/// Returns the record at the start of `bytes` and its size, if it is valid.
pub fn decode_record<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, usize)> {
    let (size, bytes) = bytes.split_first_chunk()?;
    let (checksum, bytes) = bytes.split_first_chunk()?;
    let body = bytes.get(..u32::from_le_bytes(*size) as usize)?;
    if crc32fast::hash(body) != u32::from_le_bytes(*checksum) {
        return None;
    }
    Some((postcard::from_bytes(body).ok()?, RECORD_HEADER_SIZE + body.len()))
}

/// Stops at the first error, because a later record must never be durable without the earlier ones.
fn write_records(
    receiver: &mpsc::Receiver<PendingWrite>,
    state: &Mutex<State>,
    directory: &Path,
    position_file: &File,
    disk_space: &DiskSpace,
) {
    let write_bytes = |file: &File, bytes: &[u8], offset| disk_space.retry_write(|| file.write_all_at(bytes, offset));
    while let Ok(first_write) = receiver.recv() {
        let writes: Vec<PendingWrite> = std::iter::once(first_write).chain(receiver.try_iter()).collect();
        let start_time = *state.lock().write_start_time.insert(Instant::now());
        let result = writes.chunk_by(|left, right| Arc::ptr_eq(&left.file, &right.file)).try_for_each(|writes| {
            writes.iter().try_for_each(|write| write_bytes(&write.file, &write.bytes, write.offset))?;
            writes[0].file.sync_data()?;
            if writes[0].offset == 0 { File::open(directory)?.sync_all() } else { Ok(()) }
        });
        let last_write = &writes[writes.len() - 1];
        let synced_position = (last_write.segment_number, last_write.offset + last_write.bytes.len() as u64);
        let result = result.and_then(|()| write_bytes(position_file, &encode_record(&synced_position, Vec::new())?, 0));
        if let Err(error) = result {
            let create_error = || io::Error::new(error.kind(), error.to_string());
            writes.into_iter().for_each(|write| (write.on_durable)(Err(create_error())));
            return;
        }
        let byte_count: usize = writes.iter().map(|write| write.bytes.len()).sum();
        writes.into_iter().for_each(|write| (write.on_durable)(Ok(())));
        let missing_number = {
            let mut state = state.lock();
            state.unwritten_bytes -= byte_count;
            state.synced_position = synced_position;
            state.max_sync_duration = state.max_sync_duration.max(start_time.elapsed());
            state.evict_entries();
            let needs_next = state.next_segment.is_none() && state.get_last_segment().size > SEGMENT_BYTES / 4;
            needs_next.then(|| state.get_next_number())
        };
        if let Some(number) = missing_number {
            let next_segment = Segment::open(directory, number).ok();
            state.lock().next_segment = next_segment;
        }
        state.lock().write_start_time = None;
    }
}

impl RaftLogReader<RaftTypes> for RaftLog {
    async fn try_get_log_entries<R: RangeBounds<u64> + Send>(&mut self, range: R) -> io::Result<Vec<Entry>> {
        let start = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index + 1,
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&index) => index.saturating_add(1),
            Bound::Excluded(&index) => index,
            Bound::Unbounded => u64::MAX,
        };
        self.read_entries(start, end, usize::MAX).await
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        self.read_entries(start, end, MAX_READ_BYTES).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_vote())
    }
}

impl RaftLogStorage<RaftTypes> for RaftLog {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<RaftTypes>> {
        let last_log_id = self.get_last_log_id();
        Ok(LogState { last_purged_log_id: self.state.lock().purged, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.append_durably(Record::Vote(*vote)).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<RaftTypes>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let records = entries.into_iter().map(|entry| Record::Entry(Arc::new(entry)));
        self.append_records(records, |result| callback.io_completed(result))
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.append_durably(Record::TruncateFrom(last_log_id.map_or(0, |log_id| log_id.index + 1))).await
    }

    /// Returns at once, because Raft sends no heartbeats while it waits. A crash can only undo the purge.
    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        let obsolete_segments: Vec<Segment> = {
            let mut state = self.state.lock();
            let old_segments = state.segments.range(..state.segments.len().saturating_sub(1));
            let obsolete_count = old_segments.take_while(|segment| segment.max_entry_index <= log_id.index).count();
            state.segments.drain(..obsolete_count).collect()
        };

        self.append_records([Record::Purge(log_id)], move |result| {
            // Oldest first and one at a time, so that a crash leaves no gap between segments.
            let delete_segment =
                |Segment { path, .. }| fs::remove_file(&path).and_then(|()| sync_parent_directory(&path));
            if let Err(error) = result.and_then(|()| obsolete_segments.into_iter().try_for_each(delete_segment)) {
                tracing::warn!("cannot delete purged Raft log segments: {error}");
            }
        })
    }
}
