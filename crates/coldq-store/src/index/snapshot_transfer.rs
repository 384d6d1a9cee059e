//! The rows of a snapshot on their way from the leader's database to a follower's.
//!
//! A follower that lags has most of the rows already. It stores only the keys of those, and changes only the rows that
//! differ. So it needs free space for what it has missed, and not for further copies of its state.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use nix::fcntl::{FallocateFlags, fallocate};
use redb::ReadableTable;

use super::rows::{ReadRows, WritableRows, WriteRows};
use super::state_machine::{RowView, SnapshotData};

/// The space of the installed rows is freed in steps of this size.
const RELEASE_STEP_BYTES: u64 = 1 << 20;
const CHANGED_ROW_TAG: u8 = 0;
const UNCHANGED_ROW_TAG: u8 = 1;

pub struct ReceivedRows {
    /// Unlinked. Each row is a tag, its key and, if it differs from that in `base_view`, its value.
    file: File,
    file_size: u64,
    base_view: Arc<RowView>,
}

impl ReceivedRows {
    pub fn create(directory: &Path, base_view: Arc<RowView>) -> io::Result<Self> {
        Ok(Self { file: tempfile::tempfile_in(directory)?, file_size: 0, base_view })
    }

    pub fn get_file_size(&self) -> u64 {
        self.file_size
    }

    /// `chunk` has rows in the format of [`encode_snapshot_row`].
    pub fn append_chunk(&mut self, mut chunk: &[u8]) -> io::Result<()> {
        let (mut output, mut key, mut value) = (Vec::new(), Vec::new(), Vec::new());
        while !chunk.is_empty() {
            read_field(&mut chunk, &mut key)?;
            read_field(&mut chunk, &mut value)?;
            if self.base_view.get(&*key).map_err(io::Error::other)?.is_some_and(|row| row.value() == value) {
                output.push(UNCHANGED_ROW_TAG);
                encode_field(&mut output, &key);
            } else {
                output.push(CHANGED_ROW_TAG);
                encode_snapshot_row(&mut output, &key, &value);
            }
        }
        self.file.write_all_at(&output, self.file_size)?;
        self.file_size += output.len() as u64;
        Ok(())
    }

    fn consume_rows(self, mut visit_row: impl FnMut(&[u8], &[u8]) -> io::Result<()>) -> io::Result<()> {
        let mut reader = BufReader::new(&self.file).take(self.file_size);
        let (mut key, mut value, mut released_size) = (Vec::new(), Vec::new(), 0);
        while let Some(&tag) = reader.fill_buf()?.first() {
            reader.consume(1);
            read_field(&mut reader, &mut key)?;
            if tag == CHANGED_ROW_TAG {
                read_field(&mut reader, &mut value)?;
                visit_row(&key, &value)?;
            } else {
                let row = self.base_view.get(&*key).map_err(io::Error::other)?.filter(|_| tag == UNCHANGED_ROW_TAG);
                visit_row(&key, row.ok_or_else(create_checksum_error)?.value())?;
            }
            while released_size + RELEASE_STEP_BYTES <= self.file_size - reader.limit() {
                let flags = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
                // Without support for holes, the space is freed with the file.
                let _ = fallocate(&self.file, flags, released_size as i64, RELEASE_STEP_BYTES as i64);
                released_size += RELEASE_STEP_BYTES;
            }
        }
        Ok(())
    }
}

pub fn encode_snapshot_row(output: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    encode_field(output, key);
    encode_field(output, value);
}

fn encode_field(output: &mut Vec<u8>, field: &[u8]) {
    output.extend_from_slice(&(field.len() as u32).to_le_bytes());
    output.extend_from_slice(field);
    output.extend_from_slice(&crc32fast::hash(field).to_le_bytes());
}

fn read_field(reader: &mut impl Read, field: &mut Vec<u8>) -> io::Result<()> {
    let (mut size, mut checksum) = ([0; 4], [0; 4]);
    reader.read_exact(&mut size)?;
    field.resize(u32::from_le_bytes(size) as usize, 0);
    reader.read_exact(field)?;
    reader.read_exact(&mut checksum)?;
    if crc32fast::hash(field).to_le_bytes() == checksum { Ok(()) } else { Err(create_checksum_error()) }
}

fn create_checksum_error() -> io::Error {
    io::Error::other("a row of the received snapshot fails its checksum")
}

/// Makes `rows`, which must equal `old_view`, equal to `snapshot`.
pub fn replace_rows(rows: &mut WritableRows, old_view: &RowView, snapshot: SnapshotData) -> io::Result<()> {
    let mut old_rows = old_view.iter().map_err(io::Error::other)?;
    let mut read_old_row = || old_rows.next().transpose().map_err(io::Error::other);
    let mut old_row = read_old_row()?;
    // The snapshot's keys ascend, and `None` follows the last.
    let mut merge_row = |new_row: Option<(&[u8], &[u8])>| {
        while let Some((key, value)) = old_row.take_if(|(key, _)| new_row.is_none_or(|row| key.value() <= row.0)) {
            old_row = read_old_row()?;
            match new_row {
                Some(row) if row == (key.value(), value.value()) => return Ok(()),
                Some((new_key, _)) if new_key == key.value() => break,
                _ => rows.delete_row(key.value())?,
            }
        }
        new_row.map_or(Ok(()), |(key, value)| rows.write_raw_row(key, value))
    };
    match snapshot {
        SnapshotData::Received(received) => received.consume_rows(|key, value| merge_row(Some((key, value))))?,
        SnapshotData::Local(view) => {
            view.scan_rows(&[], &[], |key, value| merge_row(Some((key, value))).map(ControlFlow::<()>::Continue))?;
        }
    }
    merge_row(None)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use redb::ReadableDatabase;

    use super::*;
    use crate::index::rows::ROWS;

    /// The follower may apply entries between the start of the transfer and the installation.
    #[test]
    fn installed_rows_equal_the_snapshot_whatever_the_follower_had() -> anyhow::Result<()> {
        for seed in 0..200 {
            let (mut rng, directory) = (SmallRng::seed_from_u64(seed), tempfile::tempdir()?);
            let [base_rows, old_rows, expected_rows] = [(); 3].map(|()| {
                let row_count = rng.random_range(0..60);
                let create_row = |_| (vec![rng.random_range(0..40_u8)], vec![7_u8; 50_000 * rng.random_range(0..3)]);
                BTreeMap::from_iter((0..row_count).map(create_row))
            });
            let database = redb::Database::builder().create_with_backend(redb::backends::InMemoryBackend::new())?;
            let set_rows = |rows: &BTreeMap<Vec<u8>, Vec<u8>>| {
                let transaction = database.begin_write()?;
                transaction.delete_table(ROWS)?;
                let mut table = transaction.open_table(ROWS)?;
                rows.iter().try_for_each(|(key, value)| table.write_raw_row(key, value))?;
                drop(table);
                transaction.commit()?;
                anyhow::Ok(Arc::new(database.begin_read()?.open_table(ROWS)?))
            };
            let mut received = ReceivedRows::create(directory.path(), set_rows(&base_rows)?)?;
            for (key, value) in &expected_rows {
                let mut chunk = Vec::new();
                encode_snapshot_row(&mut chunk, key, value);
                received.append_chunk(&chunk)?;
            }
            let (old_view, transaction) = (set_rows(&old_rows)?, database.begin_write()?);
            let mut rows = transaction.open_table(ROWS)?;

            replace_rows(&mut rows, &old_view, SnapshotData::Received(received))?;

            let mut actual_rows = BTreeMap::new();
            rows.scan_rows(&[], &[], |key, value| {
                actual_rows.insert(key.to_vec(), value.to_vec());
                Ok(ControlFlow::<()>::Continue(()))
            })?;
            assert!(actual_rows == expected_rows, "seed={seed}");
        }
        Ok(())
    }
}
