//! The stored partitions of materialized views.
//!
//! Invariant: a stored partition has the rows that the view's query gives for the inputs that its fingerprint hashes. A
//! query uses it exactly if those are the inputs at its own version, and computes it otherwise. So no change of a table
//! has to know of a view, and storing, replacing or dropping any partitions changes no answer.

mod fingerprints;
mod partitions;
mod storage;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::fingerprints::{InputFiles, ViewContext};
pub use self::partitions::{NULL_VALUE, PartitionRange, PartitionStates, VALUE_RANGE, read_partition_values};
pub use self::storage::ComputedPartitions;
use crate::TableRecord;

/// What the definition of a materialized view has besides its statement in [`crate::DatasetVersion::views`].
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct Materialization {
    #[prost(string, tag = "1")]
    pub partition_column: String,
    #[prost(string, tag = "2")]
    pub time_zone: String,
}

/// Adjacent partitions with the same inputs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub range: PartitionRange,
    pub fingerprint: u128,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct StoredPartitions {
    /// Disjoint and ascending.
    pub(crate) segments: Vec<Segment>,
    /// A result of [`ViewContext::hash_records`] for which no partition is missing. It saves reading the manifests.
    pub(crate) complete_hash: Option<u128>,
    /// The index of the partition column in `table`.
    pub(crate) column_index: usize,
    /// The rows of `segments`, unless they have none. Each file has one partition, and those ascend.
    pub table: Option<Arc<TableRecord>>,
}
