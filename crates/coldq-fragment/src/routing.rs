//! Chooses the partition of an output that each row is written to.

use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::buffer::ScalarBuffer;
use datafusion::arrow::datatypes::{Schema, UInt32Type};
use datafusion::common::hash_utils::create_hashes;
use datafusion::error::Result;
use datafusion::physical_plan::repartition::REPARTITION_RANDOM_STATE;
use serde::{Deserialize, Serialize};

use crate::{DecodeContext, EncodeContext, Expression, evaluate_expressions};

/// Maps a row to its partition.
#[derive(Debug, Clone)]
pub enum Partitioner {
    /// Rows with equal keys get equal partitions. The keys must be deterministic, because every level of an exchange
    /// evaluates them again.
    Hash(Vec<Expression>),
    /// The index of a `UInt32` column without nulls that holds the partition. Each partition has a task of its own.
    Column(usize),
    /// The same, but one task may read any range of adjacent partitions.
    Range(usize),
}

#[derive(Debug, Clone)]
pub struct Routing {
    pub partitioner: Partitioner,
    pub partition_count: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RoutingRecord {
    hash_keys: Vec<Vec<u8>>,
    column_index: Option<usize>,
}

impl Routing {
    /// Writes all rows to one partition.
    pub const SINGLE_PARTITION: Self = Self { partitioner: Partitioner::Hash(Vec::new()), partition_count: 1 };

    pub(crate) fn encode(&self, context: &EncodeContext<'_>) -> Result<RoutingRecord> {
        let (hash_keys, column_index) = match &self.partitioner {
            Partitioner::Hash(keys) => (context.encode_expressions(keys)?, None),
            Partitioner::Column(column_index) | Partitioner::Range(column_index) => (Vec::new(), Some(*column_index)),
        };
        Ok(RoutingRecord { hash_keys, column_index })
    }

    /// Returns each row's partition, or `None` if there is only one.
    pub fn compute_partitions(&self, batch: &RecordBatch) -> Result<Option<ScalarBuffer<u32>>> {
        if self.partition_count == 1 {
            return Ok(None);
        }
        Ok(Some(match &self.partitioner {
            Partitioner::Column(column_index) | Partitioner::Range(column_index) => {
                batch.column(*column_index).as_primitive::<UInt32Type>().values().clone()
            }
            Partitioner::Hash(keys) => {
                let key_arrays = evaluate_expressions(keys, batch)?;
                let mut hashes = vec![0; batch.num_rows()];
                create_hashes(&key_arrays, REPARTITION_RANDOM_STATE.random_state(), &mut hashes)?;
                hashes.iter().map(|&hash| reduce_hash(hash, self.partition_count)).collect()
            }
        }))
    }
}

impl RoutingRecord {
    pub(crate) fn decode(&self, schema: &Schema, partition_count: u32, context: &DecodeContext<'_>) -> Result<Routing> {
        let partitioner = match self.column_index {
            Some(column_index) => Partitioner::Column(column_index),
            None => Partitioner::Hash(context.decode_expressions(&self.hash_keys, schema)?),
        };
        Ok(Routing { partitioner, partition_count })
    }
}

/// Maps `hash` to `0..partition_count`. The multiplication mixes all bits into the high ones, which select the
/// partition, so the hash tables of the consumer stay evenly filled.
fn reduce_hash(hash: u64, partition_count: u32) -> u32 {
    let mixed = (hash ^ (hash >> 32)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    (((mixed >> 32) * u64::from(partition_count)) >> 32) as u32
}
