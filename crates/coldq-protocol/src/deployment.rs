//! The buckets, keys and functions of one installation.
//!
//! | Location | Contents |
//! |---|---|
//! | `COLDQ_URL/queries/ID` | The query's record |
//! | `COLDQ_URL/outcomes/ID` | The result manifest, the failure or the cancellation |
//! | `COLDQ_URL/results/ID/RANDOM-N.parquet` | Result files |
//! | `BUCKET-scratch-NN/KEY/scratch/ID.NAME` | Everything that is deleted after the outcome exists |

use coldq_aws::ObjectLocation;
use serde::{Deserialize, Serialize};

use crate::{FunctionSet, QueryId};

pub const SCRATCH_BUCKET_COUNT: u32 = 64;
pub const FUNCTION_COUNT: u32 = 16;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deployment {
    /// `COLDQ_URL`.
    pub root: ObjectLocation,
    /// 1 to [`SCRATCH_BUCKET_COUNT`].
    pub scratch_bucket_count: u32,
    /// `COLDQ_INSTALLATION`, with which the functions' names start.
    pub installation_name: String,
}

impl Deployment {
    pub fn new(root: ObjectLocation) -> Self {
        Self { root, scratch_bucket_count: SCRATCH_BUCKET_COUNT, installation_name: "coldq".to_owned() }
    }

    pub fn format_function_name(&self, function_set: FunctionSet, function_index: u32) -> String {
        let set_name = match function_set {
            FunctionSet::Shared => "worker",
            FunctionSet::Writer => "writer",
        };
        format!("{}-{set_name}-{}", self.installation_name, function_index % FUNCTION_COUNT)
    }

    pub fn format_scratch_bucket_prefix(&self) -> String {
        format!("{}-scratch-", self.root.bucket)
    }

    /// Returns one prefix of the scratch pool. All queries share it: names in it contain no `/`.
    pub fn locate_scratch_prefix(&self, bucket_index: u32) -> ObjectLocation {
        let bucket = format!("{}{:02}", self.format_scratch_bucket_prefix(), bucket_index % self.scratch_bucket_count);
        ObjectLocation::new(bucket, &self.root.key).join("scratch/")
    }

    pub fn locate_record_prefix(&self) -> ObjectLocation {
        self.root.join("queries/")
    }

    pub fn locate_record(&self, query_id: QueryId) -> ObjectLocation {
        self.locate_record_prefix().join(&query_id.to_string())
    }

    pub fn locate_outcome_prefix(&self) -> ObjectLocation {
        self.root.join("outcomes/")
    }

    pub fn locate_outcome(&self, query_id: QueryId) -> ObjectLocation {
        self.locate_outcome_prefix().join(&query_id.to_string())
    }

    pub fn locate_write_outcome(&self, query_id: QueryId) -> ObjectLocation {
        self.locate_outcome_prefix().join(&format!("{query_id}.commit"))
    }

    pub fn locate_rerun_decision(&self, query_id: QueryId) -> ObjectLocation {
        self.locate_outcome_prefix().join(&format!("{query_id}.rerun"))
    }

    pub fn locate_result_prefix(&self) -> ObjectLocation {
        self.root.join("results/")
    }

    pub fn locate_result_file(&self, query_id: QueryId, file_name: &str) -> ObjectLocation {
        self.locate_result_prefix().join(&format!("{query_id}/{file_name}"))
    }
}
