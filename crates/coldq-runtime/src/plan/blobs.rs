//! Programs and task parameters. Each is one compressed blob, which travels in payloads or is read from scratch.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Parts upload in parallel, and spread the workers' reads over several prefixes.
const TARGET_PART_BYTES: u64 = 1 << 20;
/// Their lengths add up to 8 kB to every payload. Two scans of one wave each have fewer.
const MAX_LISTED_BLOB_COUNT: usize = 4096;
const BLOBS_PER_INDEXED_PART: u32 = 1024;
/// The start and the end of a blob, and their checksum.
const INDEX_ENTRY_BYTES: u64 = 20;

/// Compressed blobs by index.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Blobs(pub BTreeMap<u32, Bytes>);

/// The position of each blob in the stored parts.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub enum BlobLayout {
    /// Every payload carries every blob, and nothing is stored.
    #[default]
    Inline,
    /// The length of each blob.
    Listed(Vec<u32>),
    /// Each part has `BLOBS_PER_INDEXED_PART` blobs, and starts with an index entry for each. That costs a second GET,
    /// and keeps the plan's size constant.
    Indexed,
}

/// A part index, and a byte range in that part.
pub enum BlobPosition {
    Blob(u32, Range<u64>),
    /// Of the input of [`decode_index_entry`].
    IndexEntry(u32, Range<u64>),
}

/// Returns the part index and the byte range of each blob.
fn list_positions(lengths: &[u32]) -> impl Iterator<Item = (u32, Range<u64>)> {
    lengths.iter().scan((0, 0), |(part_index, offset), &length| {
        if *offset >= TARGET_PART_BYTES {
            (*part_index, *offset) = (*part_index + 1, 0);
        }
        let start = std::mem::replace(offset, *offset + u64::from(length));
        Some((*part_index, start..*offset))
    })
}

fn encode_index_entry(range: &Range<u64>) -> Vec<u8> {
    let bounds = [range.start, range.end].map(u64::to_le_bytes).concat();
    [&bounds[..], &crc32fast::hash(&bounds).to_le_bytes()].concat()
}

/// Returns the byte range of a blob, or `None` if `entry` is damaged.
pub fn decode_index_entry(entry: &[u8]) -> Option<Range<u64>> {
    let ([start, end], _) = entry.as_chunks() else { return None };
    Some(u64::from_le_bytes(*start)..u64::from_le_bytes(*end)).filter(|range| encode_index_entry(range) == entry)
}

fn create_indexed_part(blobs: &[Bytes]) -> Vec<Bytes> {
    let entries = blobs.iter().scan(INDEX_ENTRY_BYTES * blobs.len() as u64, |offset, blob| {
        Some(encode_index_entry(&(std::mem::replace(offset, *offset + blob.len() as u64)..*offset)))
    });
    std::iter::once(Bytes::from_iter(entries.flatten())).chain(blobs.iter().cloned()).collect()
}

impl BlobLayout {
    /// Also returns the chunks of each part.
    pub fn split_into_parts(blobs: &Blobs) -> (Self, Vec<Vec<Bytes>>) {
        let blobs = Vec::from_iter(blobs.0.values().cloned());
        if blobs.len() > MAX_LISTED_BLOB_COUNT {
            return (Self::Indexed, blobs.chunks(BLOBS_PER_INDEXED_PART as usize).map(create_indexed_part).collect());
        }
        let (lengths, mut parts) = (Vec::from_iter(blobs.iter().map(|blob| blob.len() as u32)), Vec::new());
        for ((part_index, _), blob) in list_positions(&lengths).zip(blobs) {
            parts.resize(part_index as usize + 1, Vec::new());
            parts[part_index as usize].push(blob);
        }
        (Self::Listed(lengths), parts)
    }

    pub fn is_stored(&self) -> bool {
        !matches!(self, Self::Inline)
    }

    pub fn find_position(&self, blob_index: u32) -> Option<BlobPosition> {
        match self {
            Self::Inline => None,
            Self::Listed(lengths) => {
                list_positions(lengths).nth(blob_index as usize).map(|(index, range)| BlobPosition::Blob(index, range))
            }
            Self::Indexed => {
                let start = u64::from(blob_index % BLOBS_PER_INDEXED_PART) * INDEX_ENTRY_BYTES;
                Some(BlobPosition::IndexEntry(blob_index / BLOBS_PER_INDEXED_PART, start..start + INDEX_ENTRY_BYTES))
            }
        }
    }
}

/// Compresses with a checksum, so that a damaged read is noticed.
pub struct BlobCompressor(zstd::bulk::Compressor<'static>);

impl BlobCompressor {
    pub fn new() -> Self {
        let mut compressor = zstd::bulk::Compressor::new(1).expect("level 1 is valid");
        compressor.include_checksum(true).expect("the checksum flag is valid");
        Self(compressor)
    }

    pub fn compress_blob(&mut self, bytes: &[u8]) -> Bytes {
        self.0.compress(bytes).expect("the output has capacity for the worst case").into()
    }
}

pub fn encode_blob(value: &impl Serialize) -> Bytes {
    BlobCompressor::new().compress_blob(&postcard::to_stdvec(value).expect("plans are serializable"))
}

pub fn decode_blob<T: DeserializeOwned>(blob: &[u8]) -> std::io::Result<T> {
    postcard::from_bytes(&decompress_blob(blob)?).map_err(std::io::Error::other)
}

pub fn decompress_blob(blob: &[u8]) -> std::io::Result<Bytes> {
    zstd::decode_all(blob).map(Bytes::from)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_blob_is_found_in_its_part() {
        for blob_count in [1, MAX_LISTED_BLOB_COUNT as u32, 5000] {
            let create_blob = |index: u32| Bytes::from(index.to_string().repeat(index as usize % 200));
            let blobs = Blobs((0..blob_count).map(|index| (index, create_blob(index))).collect());
            let (layout, parts) = BlobLayout::split_into_parts(&blobs);
            let parts = Vec::from_iter(parts.iter().map(|chunks| chunks.concat()));
            let read_range =
                |index: u32, range: Range<u64>| &parts[index as usize][range.start as usize..range.end as usize];
            for (&blob_index, expected_blob) in &blobs.0 {
                let blob = match layout.find_position(blob_index).unwrap() {
                    BlobPosition::Blob(index, range) => read_range(index, range),
                    BlobPosition::IndexEntry(index, range) => {
                        read_range(index, decode_index_entry(read_range(index, range)).unwrap())
                    }
                };
                assert_eq!(blob, expected_blob, "blob_index={blob_index}, blob_count={blob_count}");
            }
        }
    }

    #[test]
    fn damaged_index_entry_is_rejected() {
        for byte_index in 0..INDEX_ENTRY_BYTES as usize {
            let mut entry = encode_index_entry(&(40..90));
            entry[byte_index] ^= 1;
            assert_eq!(decode_index_entry(&entry), None, "byte_index={byte_index}");
        }
    }
}
