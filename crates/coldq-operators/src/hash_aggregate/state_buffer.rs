//! Holds the states of a final aggregate in memory, and separates those that need no merging.
//!
//! If keys are nearly unique, or the input is clustered by them, most groups have only one state. The hashes alone show
//! which ones, so their keys are neither copied nor looked up.

use std::sync::Arc;

use coldq_encoding::{EncodedSlice, ExchangeError, SliceBuffer, decode_slice};
use datafusion::arrow::array::{BooleanArray, RecordBatch};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::error::Result;
use itertools::Itertools;

use super::partitions::{PARTITION_COUNT, PartitionSorter, select_partition};
use crate::batches::{compact_batch, concatenate_batches};
use crate::get_slice_memory_size;
use crate::spilled_partitions::convert_encoding_error;

/// Differs from the seeds of the exchange and of the spilled partitions.
const HASH_SEED: u64 = 0x5EED;
/// With fewer groups for each state, too few states are alone to repay finding them.
const MIN_FILTERED_GROUP_FRACTION: f64 = 0.6;
/// A bitmap, and then the Bloom filter, each take about 1% of the unique hashes for repeated ones.
const BITMAP_BITS_PER_HASH: usize = 32;
const HASHES_PER_FILTER_WORD: usize = 4;

/// A Bloom filter with three bits of one word for each hash.
struct HashFilter(Vec<u64>);

impl HashFilter {
    #[inline(always)]
    fn locate_hash(&self, hash: u32) -> (usize, u64) {
        let bits = hash.wrapping_mul(0x9E37_79B9);
        ((hash as usize * self.0.len()) >> 32, 1 << (bits >> 26) | 1 << (bits >> 20 & 63) | 1 << (bits >> 14 & 63))
    }

    fn from_hashes(hashes: &[u32]) -> Self {
        let mut filter = Self(vec![0; hashes.len() / HASHES_PER_FILTER_WORD + 1]);
        for &hash in hashes {
            let (index, mask) = filter.locate_hash(hash);
            filter.0[index] |= mask;
        }
        filter
    }

    fn test_hashes(&self, hashes: &[u32]) -> BooleanBuffer {
        BooleanBuffer::collect_bool(hashes.len(), |row| {
            let (index, mask) = self.locate_hash(hashes[row]);
            self.0[index] & mask == mask
        })
    }
}

enum StoredRows {
    Plain(RecordBatch),
    /// As in an exchange, which typically takes a sixth of the memory.
    Encoded(EncodedSlice),
}

impl StoredRows {
    /// Returns the size of the encoded rows.
    fn encode_rows(&mut self, schema: &SchemaRef) -> Result<usize, ExchangeError> {
        match self {
            Self::Encoded(slice) => Ok(slice.bytes.len()),
            Self::Plain(rows) => {
                let mut buffer = SliceBuffer::new(Arc::clone(schema), 1);
                buffer.append(rows.clone(), None)?;
                let EncodedSlice { bytes, row_count } = buffer.encode_slices()?.remove(0);
                // The copy has no spare capacity.
                *self = Self::Encoded(EncodedSlice { bytes: bytes.to_vec().into(), row_count });
                Ok(bytes.len())
            }
        }
    }

    fn into_batch(self, schema: &SchemaRef) -> Result<RecordBatch> {
        match self {
            Self::Plain(rows) => Ok(rows),
            Self::Encoded(slice) => concatenate_batches(
                Arc::clone(schema),
                decode_slice(Arc::clone(schema), slice.bytes).map_err(convert_encoding_error)?,
            ),
        }
    }
}

struct HashedBatch {
    rows: StoredRows,
    hashes: Vec<u32>,
}

/// Some groups, with all their states. The states of a group keep their order.
pub(super) enum GroupStates {
    /// Each row has its own key.
    Unique(RecordBatch),
    Unmerged(RecordBatch),
}

pub(super) struct StateBuffer {
    schema: SchemaRef,
    key_count: usize,
    batches: Vec<HashedBatch>,
    /// A second copy of the hashes, in parts that can be compared within the cache.
    hashes_by_partition: Box<[Vec<u32>; PARTITION_COUNT]>,
    row_count: usize,
    plain_bytes: usize,
    /// Set once the rows are encoded.
    encoded_bytes: Option<usize>,
}

impl StateBuffer {
    /// The keys are the first `key_count` columns of `schema`.
    pub fn new(schema: SchemaRef, key_count: usize) -> Self {
        let hashes_by_partition = Box::new([const { Vec::new() }; PARTITION_COUNT]);
        Self {
            schema,
            key_count,
            batches: Vec::new(),
            hashes_by_partition,
            row_count: 0,
            plain_bytes: 0,
            encoded_bytes: None,
        }
    }

    pub fn get_memory_size(&self) -> usize {
        self.encoded_bytes.unwrap_or(self.plain_bytes) + 2 * size_of::<u32>() * self.row_count
    }

    pub fn is_encoded(&self) -> bool {
        self.encoded_bytes.is_some()
    }

    /// Encodes these and all further states, if most are alone. Only the others must then be decoded at the same time.
    pub fn encode_unique_states(&mut self) -> Result<()> {
        if self.estimate_group_fraction() >= MIN_FILTERED_GROUP_FRACTION {
            let sizes = self.batches.iter_mut().map(|batch| batch.rows.encode_rows(&self.schema));
            self.encoded_bytes = Some(sizes.sum::<Result<_, _>>().map_err(convert_encoding_error)?);
        }
        Ok(())
    }

    /// Returns about the most bytes of states that [`Self::into_groups`] collects for merging.
    pub fn estimate_unmerged_bytes(&self) -> usize {
        let row_count =
            self.list_repeated_hashes().map_or(self.row_count, |hashes| self.row_count.min(2 * hashes.len()));
        self.plain_bytes.div_ceil(self.row_count.max(1)) * row_count
    }

    pub fn push_batch(&mut self, batch: RecordBatch) -> Result<()> {
        let mut hashes = vec![0; batch.num_rows()];
        create_hashes(&batch.columns()[..self.key_count], &RandomState::with_seed(HASH_SEED), &mut hashes)?;
        let hashes = hashes.iter().map(|hash| (hash.wrapping_mul(0xD6E8_FEB8_6659_FD93) >> 32) as u32).collect_vec();
        hashes.iter().for_each(|&hash| self.hashes_by_partition[usize::from(select_partition(hash))].push(hash));
        self.row_count += batch.num_rows();
        self.plain_bytes += get_slice_memory_size(&batch)?;
        let mut rows = StoredRows::Plain(compact_batch(batch)?);
        if let Some(encoded_bytes) = &mut self.encoded_bytes {
            *encoded_bytes += rows.encode_rows(&self.schema).map_err(convert_encoding_error)?;
        }
        self.batches.push(HashedBatch { rows, hashes });
        Ok(())
    }

    /// Returns the groups for each state in one partition.
    pub fn estimate_group_fraction(&self) -> f64 {
        let sample = &self.hashes_by_partition[0];
        (sample.iter().sorted_unstable().dedup().count() + 1) as f64 / (sample.len() + 1) as f64
    }

    /// Returns each hash that equals an earlier one, and a few others. Returns `None` if they are too many.
    fn list_repeated_hashes(&self) -> Option<Vec<u32>> {
        if self.estimate_group_fraction() < MIN_FILTERED_GROUP_FRACTION {
            return None;
        }
        let mut repeated_hashes = Vec::new();
        for hashes in &*self.hashes_by_partition {
            let mut bitmap = vec![0_u64; (hashes.len() * BITMAP_BITS_PER_HASH / 64).next_power_of_two()];
            let index_mask = bitmap.len() - 1;
            repeated_hashes.extend(hashes.iter().filter(|&&hash| {
                let word = &mut bitmap[(hash as usize / 64) & index_mask];
                std::mem::replace(word, *word | 1 << (hash % 64)) == *word
            }));
        }
        Some(repeated_hashes)
    }

    /// Returns parts that share no key.
    pub fn into_groups(self) -> impl Iterator<Item = Result<GroupStates>> {
        let filter = self.list_repeated_hashes().map(|hashes| HashFilter::from_hashes(&hashes));
        let (mut sorter, mut batches) =
            (Some(PartitionSorter::new(Arc::clone(&self.schema))), self.batches.into_iter());
        let mut list_next_parts = move || -> Result<Option<Box<dyn Iterator<Item = Result<GroupStates>> + Send>>> {
            let (Some(HashedBatch { rows, hashes }), Some(open_sorter)) = (batches.next(), &mut sorter) else {
                let Some(sorter) = sorter.take() else { return Ok(None) };
                return Ok(Some(Box::new(sorter.into_partitions()?.map_ok(GroupStates::Unmerged))));
            };
            let rows = rows.into_batch(&self.schema)?;
            let Some(filter) = &filter else {
                open_sorter.push_batch(rows, hashes)?;
                return Ok(Some(Box::new(std::iter::empty())));
            };
            let is_repeated = filter.test_hashes(&hashes);
            let select_rows = |is_selected| filter_record_batch(&rows, &BooleanArray::new(is_selected, None));
            open_sorter
                .push_batch(select_rows(is_repeated.clone())?, is_repeated.set_indices().map(|row| hashes[row]))?;
            Ok(Some(Box::new(std::iter::once(Ok(GroupStates::Unique(select_rows(!&is_repeated)?))))))
        };
        std::iter::from_fn(move || list_next_parts().transpose()).flatten_ok().map(Result::flatten)
    }

    pub fn into_batches(self) -> impl Iterator<Item = Result<RecordBatch>> {
        self.batches.into_iter().map(move |batch| batch.rows.into_batch(&self.schema))
    }
}
