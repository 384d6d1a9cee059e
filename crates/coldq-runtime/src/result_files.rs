//! Deletes the result files of attempts that lost their commit.

use std::collections::BTreeSet;

use coldq_aws::{CloudError, ObjectSummary};
use coldq_protocol::{Deployment, Outcome, QueryId};

use crate::Platform;

/// Holds the schema of a result without rows, for readers that need a file.
pub const EMPTY_FILE_NAME: &str = "empty.parquet";

/// Deletes those of a query's `files` that its outcome does not name, and returns them.
pub async fn delete_unnamed_files(
    platform: &Platform,
    deployment: &Deployment,
    query_id: QueryId,
    outcome: &Outcome,
    mut files: Vec<ObjectSummary>,
) -> Result<Vec<ObjectSummary>, CloudError> {
    let parts = outcome.result.iter().flat_map(|manifest| &manifest.parts);
    let file_names = parts.map(|part| part.file_name.as_str()).chain([EMPTY_FILE_NAME]);
    let named_keys: BTreeSet<String> =
        file_names.map(|name| deployment.locate_result_file(query_id, name).key).collect();
    files.retain(|file| !named_keys.contains(&file.key));
    let keys: Vec<String> = files.iter().map(|file| file.key.clone()).collect();
    platform.delete_objects(&deployment.root.bucket, &keys).await?;
    Ok(files)
}
