//! Deletes the result files of attempts that lost their commit.

use std::collections::BTreeSet;

use coldq_aws::{CloudError, ObjectSummary};
use coldq_protocol::{Deployment, Outcome, QueryId};

use crate::Platform;

/// Holds the schema of a result without rows, for readers that need a file.
pub const EMPTY_FILE_NAME: &str = "empty.parquet";

/// Returns true for `ATTEMPT-N.parquet`. A user may keep other files beside them.
fn is_attempt_file(name: &str) -> bool {
    let numbers = name.strip_suffix(".parquet").and_then(|stem| stem.split_once('-'));
    numbers.is_some_and(|(attempt_id, index)| {
        attempt_id.len() == 16 && u64::from_str_radix(attempt_id, 16).is_ok() && index.parse::<u32>().is_ok()
    })
}

/// Deletes those of a query's `files` that its outcome does not name, and returns them.
pub async fn delete_unnamed_files(
    platform: &Platform,
    deployment: &Deployment,
    query_id: QueryId,
    outcome: &Outcome,
    mut files: Vec<ObjectSummary>,
) -> Result<Vec<ObjectSummary>, CloudError> {
    let parts = outcome.result.iter().flat_map(|manifest| &manifest.parts);
    let file_names: BTreeSet<&str> = parts.map(|part| part.file_name.as_str()).collect();
    let directory = deployment.locate_result_file(query_id, "").key;
    let is_unnamed = |name: &str| match name {
        EMPTY_FILE_NAME => outcome.result.is_err(),
        _ => is_attempt_file(name) && !file_names.contains(name),
    };
    files.retain(|file| file.key.strip_prefix(&directory).is_some_and(is_unnamed));
    let keys: Vec<String> = files.iter().map(|file| file.key.clone()).collect();
    platform.delete_objects(&deployment.root.bucket, &keys).await?;
    Ok(files)
}
