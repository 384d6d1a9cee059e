//! Recognizes the logs in which Spark's streaming sink and Databricks name the files that a job has committed.
//!
//! Both write each file at its final key, so those of a failed attempt stay beside those of its retry.

use std::collections::HashMap;

use coldq_aws::{ObjectLocation, ObjectSummary};

use crate::{CatalogError, Result};

pub(super) const JOB_ENTRY_PREFIXES: [&str; 3] = ["_spark_metadata/", "_started_", "_committed_"];

/// Returns the directory whose log has the entry `key`. It is empty or ends with `/`.
fn find_logged_directory(key: &str) -> Option<&str> {
    JOB_ENTRY_PREFIXES.iter().find_map(|prefix| {
        let (directory, name) = key.rsplit_once(prefix)?;
        let is_entry = name.trim_end_matches(".compact").parse::<u64>().is_ok();
        (is_entry && (directory.is_empty() || directory.ends_with('/'))).then_some(directory)
    })
}

/// Fails if `listing` has a log of a directory that contains one of `files`.
pub(super) fn refuse_job_outputs<'a>(
    bucket: &str,
    listing: impl Iterator<Item = &'a ObjectSummary>,
    files: &[ObjectSummary],
) -> Result<()> {
    let entry_keys: HashMap<_, _> =
        listing.filter_map(|object| Some((find_logged_directory(&object.key)?, &object.key))).collect();
    let directories = files
        .iter()
        .flat_map(|file| std::iter::once("").chain(file.key.match_indices('/').map(|(index, _)| &file.key[..=index])));
    match directories.filter_map(|directory| entry_keys.get(directory)).min() {
        Some(key) => Err(CatalogError::UnreadJobLog(ObjectLocation::new(bucket, *key))),
        None => Ok(()),
    }
}
