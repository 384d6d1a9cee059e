//! The names and checksums of result files, and the deletion of those that no outcome names.

use std::collections::BTreeSet;

use bytes::Bytes;
use coldq_aws::{CloudError, ObjectSummary};
use coldq_encoding::ResultFile;
use coldq_protocol::{Deployment, Outcome, QueryId, ResultPart};

use crate::Platform;

/// Holds the schema of a result without rows, for readers that need a file.
pub const EMPTY_FILE_NAME: &str = "empty.parquet";

const COPY_SEPARATOR: &str = ".copy-";

pub fn describe_result_file(file_name: String, file: &ResultFile, is_inline: bool) -> ResultPart {
    ResultPart {
        file_name,
        row_count: file.row_count,
        byte_count: file.bytes.len() as u64,
        checksum: crc32fast::hash(&file.bytes),
        digest: Some(blake3::hash(&file.bytes).to_string()),
        etag: None,
        inline_body: if is_inline { file.bytes.clone() } else { Bytes::new() },
    }
}

/// Fails with both checksums unless `file_bytes` are those that `part` describes.
pub fn verify_result_file(part: &ResultPart, file_bytes: &[u8]) -> Result<(), String> {
    let (actual, expected) = match &part.digest {
        Some(digest) => (blake3::hash(file_bytes).to_string(), digest.clone()),
        None => (format!("{:08x}", crc32fast::hash(file_bytes)), format!("{:08x}", part.checksum)),
    };
    if actual == expected { Ok(()) } else { Err(format!("it has checksum={actual}, expected {expected}")) }
}

/// Returns another name for the file `name`, which is kept and deleted with that file.
pub fn format_copy_name(name: &str, copy_id: u64) -> String {
    format!("{name}{COPY_SEPARATOR}{copy_id:016x}.parquet")
}

fn get_original_name(name: &str) -> &str {
    name.split_once(COPY_SEPARATOR).map_or(name, |(original_name, _)| original_name)
}

/// Returns true for `RANDOM-N.parquet`. A user may keep other files beside them.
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
    files.retain(|file| file.key.strip_prefix(&directory).map(get_original_name).is_some_and(is_unnamed));
    let keys: Vec<String> = files.iter().map(|file| file.key.clone()).collect();
    platform.delete_objects(&deployment.root.bucket, &keys).await?;
    Ok(files)
}
