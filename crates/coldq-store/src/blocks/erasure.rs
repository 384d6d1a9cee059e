//! The files that make up a block, and the Reed-Solomon code between them.
//!
//! The number of a block's nodes determines its layout. On up to four nodes each file is a copy. On more, the first
//! nodes hold consecutive parts of the block and the last three hold parity, so a range is read from the one file that
//! contains it. The code works on each 64 bytes separately, so a range can also be reconstructed alone.

use std::ops::Range;

use bytes::Bytes;
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

use crate::error::{StoreError, StoreResult};
use crate::object::{Block, LocatedBlock};
use crate::topology::NodeIndex;

pub const PARITY_SHARD_COUNT: usize = 3;
/// With the parity, 1.375 times the data.
pub const MAX_DATA_SHARD_COUNT: usize = 8;
/// A smaller shard would cost more for its request than for its bytes, so a block under 2 MiB has fewer.
const MIN_SHARD_SIZE: usize = 256 << 10;
const ALIGNMENT: u32 = 64;
/// The encoder's copies of this much of every shard stay in the CPU's cache.
const ENCODING_SLICE_SIZE: usize = 32 << 10;

pub fn count_data_shards(block_size: usize) -> usize {
    (block_size / MIN_SHARD_SIZE).clamp(1, MAX_DATA_SHARD_COUNT)
}

/// Returns the number of files of a coded block that is written while enough nodes are healthy.
pub fn count_files(block_size: usize) -> usize {
    count_data_shards(block_size) + PARITY_SHARD_COUNT
}

impl Block {
    /// Returns the block that replaces this one if it is narrow. None of their files share an ID.
    pub fn get_successor(mut self) -> Self {
        self.id.nonce[10] ^= 0x80;
        self
    }

    /// Returns the files of [`Self::get_successor`], by position.
    pub fn list_successor_files(self) -> Vec<Self> {
        let successor = LocatedBlock { block: self.get_successor(), nodes: vec![0; count_files(self.size as usize)] };
        (0..successor.nodes.len()).map(|position| successor.get_shard(position)).collect()
    }
}

impl LocatedBlock {
    /// Returns whether the block has the parity of a coded one, and fewer data shards than its size allows.
    pub fn is_narrow(&self) -> bool {
        (1 + PARITY_SHARD_COUNT..count_files(self.block.size as usize)).contains(&self.nodes.len())
    }

    /// Returns the number of files that suffice to read the block.
    pub fn get_data_shard_count(&self) -> usize {
        self.nodes.len().saturating_sub(PARITY_SHARD_COUNT).max(1)
    }

    /// Returns the file on `nodes[position]`. Each shard has its own ID, so that none can be taken for another.
    pub fn get_shard(&self, position: usize) -> Block {
        let (mut shard, data_shard_count) = (self.block, self.get_data_shard_count());
        if data_shard_count > 1 {
            shard.id.nonce[10] ^= position as u8 + 1;
            shard.size = shard.size.div_ceil(data_shard_count as u32).next_multiple_of(ALIGNMENT);
        }
        shard
    }

    pub fn find_position(&self, node: NodeIndex) -> StoreResult<usize> {
        let position = self.nodes.iter().position(|&holder| holder == node);
        position.ok_or_else(|| StoreError::Storage(format!("block {} is not on store node {node}", self.block.id)))
    }

    /// Returns the content of each shard of the coded block whose bytes are `data`.
    pub fn encode_shards(&self, data: &Bytes) -> StoreResult<Vec<Bytes>> {
        let (data_shard_count, shard_size) = (self.get_data_shard_count(), self.get_shard(0).size as usize);
        let get_data_shard = |position: usize| {
            let shard = data.slice(data.len().min(position * shard_size)..data.len().min((position + 1) * shard_size));
            if shard.len() == shard_size {
                shard
            } else {
                [&shard[..], &vec![0; shard_size - shard.len()]].concat().into()
            }
        };
        let mut shards: Vec<Bytes> = (0..data_shard_count).map(get_data_shard).collect();
        shards.extend(compute_parity(&shards)?);
        Ok(shards)
    }

    /// Returns a range of the shard at `position`, given the same aligned range of `get_data_shard_count` others.
    pub fn reconstruct_shard(&self, position: usize, other_shards: &[(usize, Bytes)]) -> StoreResult<Bytes> {
        let data_shard_count = self.get_data_shard_count();
        let mut decoder = ReedSolomonDecoder::new(data_shard_count, PARITY_SHARD_COUNT, other_shards[0].1.len())?;
        let mut data_shards = vec![&[][..]; data_shard_count];
        for (position, shard) in other_shards {
            match position.checked_sub(data_shard_count) {
                Some(parity_index) => decoder.add_recovery_shard(parity_index, shard)?,
                None => {
                    decoder.add_original_shard(*position, shard)?;
                    data_shards[*position] = shard;
                }
            }
        }
        let restored_shards = decoder.decode()?;
        restored_shards.restored_original_iter().for_each(|(position, shard)| data_shards[position] = shard);
        Ok(match position.checked_sub(data_shard_count) {
            Some(parity_index) => compute_parity(&data_shards)?[parity_index].clone(),
            None => Bytes::copy_from_slice(data_shards[position]),
        })
    }
}

/// Widens a range of a shard to one that can be reconstructed.
pub fn align_range(range: &Range<u32>) -> Range<u32> {
    range.start / ALIGNMENT * ALIGNMENT..range.end.next_multiple_of(ALIGNMENT)
}

fn compute_parity(data_shards: &[impl AsRef<[u8]>]) -> StoreResult<[Bytes; PARITY_SHARD_COUNT]> {
    let shard_size = data_shards[0].as_ref().len();
    let mut parity_shards = [(); PARITY_SHARD_COUNT].map(|()| Vec::with_capacity(shard_size));
    let mut encoder = ReedSolomonEncoder::new(data_shards.len(), PARITY_SHARD_COUNT, ENCODING_SLICE_SIZE)?;
    for start in (0..shard_size).step_by(ENCODING_SLICE_SIZE) {
        let end = shard_size.min(start + ENCODING_SLICE_SIZE);
        encoder.reset(data_shards.len(), PARITY_SHARD_COUNT, end - start)?;
        data_shards.iter().try_for_each(|shard| encoder.add_original_shard(&shard.as_ref()[start..end]))?;
        for (shard, slice) in parity_shards.iter_mut().zip(encoder.encode()?.recovery_iter()) {
            shard.extend_from_slice(slice);
        }
    }
    Ok(parity_shards.map(Bytes::from))
}

impl From<reed_solomon_simd::Error> for StoreError {
    fn from(error: reed_solomon_simd::Error) -> Self {
        Self::Storage(format!("erasure coding failed: {error}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::object::BlockId;

    fn encode_block(size: u32, node_count: NodeIndex) -> (LocatedBlock, Bytes, Vec<Bytes>) {
        let located =
            LocatedBlock { block: Block { id: BlockId::generate(0, 1), size }, nodes: (0..node_count).collect() };
        let data: Bytes = (0..size).map(|index| (index.wrapping_mul(2_654_435_761) >> 24) as u8).collect();
        let shards = located.encode_shards(&data).unwrap();
        (located, data, shards)
    }

    #[test]
    fn range_of_any_shard_is_reconstructed_without_any_three_shards() {
        for (size, node_count) in [(1, 11), (1000, 5), (300_001, 8), (300_001, 11)] {
            let (located, data, shards) = encode_block(size, node_count);
            assert!(shards.concat().starts_with(&data));
            let shard_size = located.get_shard(0).size;
            let range = align_range(&(shard_size.saturating_sub(5000)..shard_size - 1));
            let get_range =
                |position: usize| (position, shards[position].slice(range.start as usize..range.end as usize));
            for lost_mask in (0..1_u32 << node_count).filter(|mask| mask.count_ones() == 3) {
                let (lost_shards, other_shards): (Vec<_>, Vec<_>) =
                    (0..shards.len()).map(get_range).partition(|(position, _)| lost_mask >> position & 1 == 1);
                for (position, expected_bytes) in lost_shards {
                    let bytes = located.reconstruct_shard(position, &other_shards).unwrap();
                    assert!(bytes == expected_bytes, "size={size}, lost_mask={lost_mask:b}, position={position}");
                }
            }
        }
    }

    /// Stored parity must stay decodable by later versions of the library.
    #[test]
    fn parity_keeps_its_stored_format() {
        let (_, _, shards) = encode_block(300_001, 11);
        assert_eq!(crc32fast::hash(&shards.concat()), 2_735_724_363);
    }
}
