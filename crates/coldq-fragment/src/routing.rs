//! Chooses the slice of an output that each row is written to.

use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::datatypes::{Schema, UInt32Type};
use datafusion::common::hash_utils::create_hashes;
use datafusion::error::Result;
use datafusion::physical_plan::repartition::REPARTITION_RANDOM_STATE;
use serde::{Deserialize, Serialize};

use crate::{DecodeContext, EncodeContext, Expression, evaluate_expressions};

/// Maps a row to the task that finally consumes it.
#[derive(Debug, Clone)]
pub enum Partitioner {
    /// Rows with equal keys get equal partitions. The keys must be deterministic, because every level of an exchange
    /// evaluates them again.
    Hash(Vec<Expression>),
    /// The index of a `UInt32` column without nulls that holds the partition.
    Column(usize),
}

/// One level of an exchange: `slice_index = partition / partitions_per_slice % slice_count`.
#[derive(Debug, Clone)]
pub struct Routing {
    pub partitioner: Partitioner,
    pub partition_count: u32,
    pub partitions_per_slice: u32,
    pub slice_count: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RoutingRecord {
    hash_keys: Vec<Vec<u8>>,
    column_index: Option<usize>,
    partition_count: u32,
    partitions_per_slice: u32,
    slice_count: u32,
}

impl Routing {
    /// Writes all rows to one slice.
    pub const SINGLE_SLICE: Self = Self {
        partitioner: Partitioner::Hash(Vec::new()),
        partition_count: 1,
        partitions_per_slice: 1,
        slice_count: 1,
    };

    pub fn create_router(&self) -> Router<'_> {
        let get_slice_index = |partition| partition / self.partitions_per_slice % self.slice_count;
        Router { routing: self, slice_indices: (0..self.partition_count).map(get_slice_index).collect() }
    }

    pub(crate) fn encode(&self, context: &EncodeContext<'_>) -> Result<RoutingRecord> {
        let (hash_keys, column_index) = match &self.partitioner {
            Partitioner::Hash(keys) => (context.encode_expressions(keys)?, None),
            Partitioner::Column(column_index) => (Vec::new(), Some(*column_index)),
        };
        let Self { partition_count, partitions_per_slice, slice_count, .. } = *self;
        Ok(RoutingRecord { hash_keys, column_index, partition_count, partitions_per_slice, slice_count })
    }
}

/// Applies a [`Routing`] to the batches of one output.
pub struct Router<'a> {
    routing: &'a Routing,
    /// By partition. A table look-up replaces two divisions per row.
    slice_indices: Vec<u32>,
}

impl Router<'_> {
    /// Returns each row's slice index, or `None` if there is only one slice.
    pub fn compute_slice_indices(&self, batch: &RecordBatch) -> Result<Option<Vec<u32>>> {
        if self.routing.slice_count == 1 {
            return Ok(None);
        }
        Ok(Some(match &self.routing.partitioner {
            Partitioner::Column(column_index) => {
                let partitions = batch.column(*column_index).as_primitive::<UInt32Type>().values();
                partitions.iter().map(|&partition| self.slice_indices[partition as usize]).collect()
            }
            Partitioner::Hash(keys) => {
                let key_arrays = evaluate_expressions(keys, batch)?;
                let mut hashes = vec![0; batch.num_rows()];
                create_hashes(&key_arrays, REPARTITION_RANDOM_STATE.random_state(), &mut hashes)?;
                hashes.iter().map(|&hash| self.slice_indices[reduce_hash(hash, self.routing.partition_count)]).collect()
            }
        }))
    }
}

impl RoutingRecord {
    pub(crate) fn decode(&self, schema: &Schema, context: &DecodeContext<'_>) -> Result<Routing> {
        let partitioner = match self.column_index {
            Some(column_index) => Partitioner::Column(column_index),
            None => Partitioner::Hash(context.decode_expressions(&self.hash_keys, schema)?),
        };
        let Self { partition_count, partitions_per_slice, slice_count, .. } = *self;
        Ok(Routing { partitioner, partition_count, partitions_per_slice, slice_count })
    }
}

/// Maps `hash` to `0..partition_count`. The multiplication mixes all bits into the high ones, which select the
/// partition, so the hash tables of the consumer stay evenly filled.
fn reduce_hash(hash: u64, partition_count: u32) -> usize {
    let mixed = (hash ^ (hash >> 32)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    (((mixed >> 32) * u64::from(partition_count)) >> 32) as usize
}
