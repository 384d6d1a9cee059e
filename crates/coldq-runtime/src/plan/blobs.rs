//! Programs and task parameters. Each is one compressed blob, which travels in payloads or is read from scratch.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Parts upload in parallel, and spread the workers' reads over several prefixes.
const TARGET_PART_BYTES: u64 = 1 << 20;

/// Compressed blobs by index.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Blobs(pub BTreeMap<u32, Bytes>);

/// The position of each blob in the stored parts.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct BlobLayout {
    /// Empty if every payload carries every blob, and nothing is stored.
    lengths: Vec<u32>,
}

impl BlobLayout {
    pub fn new(blobs: &Blobs) -> Self {
        Self { lengths: blobs.0.values().map(|blob| blob.len() as u32).collect() }
    }

    pub fn is_stored(&self) -> bool {
        !self.lengths.is_empty()
    }

    /// Returns each blob's part index and byte range.
    pub fn list_positions(&self) -> impl Iterator<Item = (u32, Range<u64>)> {
        self.lengths.iter().scan((0, 0), |(part_index, offset), &length| {
            if *offset >= TARGET_PART_BYTES {
                (*part_index, *offset) = (*part_index + 1, 0);
            }
            let start = std::mem::replace(offset, *offset + u64::from(length));
            Some((*part_index, start..*offset))
        })
    }

    /// Returns the chunks of each part.
    pub fn split_into_parts(&self, blobs: &Blobs) -> Vec<Vec<Bytes>> {
        let mut parts = Vec::new();
        for ((part_index, _), blob) in self.list_positions().zip(blobs.0.values()) {
            parts.resize(part_index as usize + 1, Vec::new());
            parts[part_index as usize].push(blob.clone());
        }
        parts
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
