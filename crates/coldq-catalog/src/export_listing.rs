//! Keeps a listing from showing only a part of a `COPY`.
//!
//! A listing is not a snapshot. One that spans an export can miss its marker, its placeholders and some of its files.
//! The marker and all keys exist before the first file is published, so a listing that starts after that shows them.

use std::collections::HashSet;

use coldq_aws::{ObjectLocation, ObjectStore, ObjectSummary, list_objects_concurrently};
use itertools::Itertools;

use crate::Result;

/// Starts the name of the object that makes readers fail until an export is confirmed.
pub const EXPORT_MARKER_STEM: &str = "coldq_incomplete_export";

/// Returns `data_TIME_RANDOM` of a file named `data_TIME_RANDOM_INDEX.parquet`, which all files of one export share.
fn parse_export_stem(key: &str) -> Option<&str> {
    let (stem, index) = key.rsplit('/').next()?.strip_suffix(".parquet")?.rsplit_once('_')?;
    let (time, random) = stem.strip_prefix("data_")?.split_once('_')?;
    let is_export = time.parse::<u64>().is_ok() && random.len() == 8 && index.parse::<u64>().is_ok();
    is_export.then_some(stem)
}

/// Adds the missing files of each export that has a matching file in `first_listing`, and any marker. A placeholder that
/// has been replaced since proves nothing about the other keys, so it keeps its ETag, which fails the read.
pub(crate) async fn list_whole_exports(
    store: &dyn ObjectStore,
    prefix: &ObjectLocation,
    first_listing: Vec<ObjectSummary>,
    is_match: impl Fn(&str) -> bool,
) -> Result<Vec<ObjectSummary>> {
    let get_stem =
        |object: &ObjectSummary| Some(parse_export_stem(&object.key).filter(|_| is_match(&object.key))?.to_owned());
    if !first_listing.iter().any(|object| get_stem(object).is_some()) {
        return Ok(first_listing);
    }
    let second_listing = list_objects_concurrently(store, prefix).await?;
    let is_unchanged = |object: &&ObjectSummary| {
        let index = first_listing.binary_search_by_key(&&object.key, |other| &other.key);
        index.is_ok_and(|index| first_listing[index].etag == object.etag)
    };
    let whole_stems: HashSet<_> = second_listing.iter().filter(is_unchanged).filter_map(get_stem).collect();
    let is_added = |object: &ObjectSummary| {
        get_stem(object).is_some_and(|stem| whole_stems.contains(&stem))
            || object.key.rsplit('/').next().is_some_and(|name| name.starts_with(EXPORT_MARKER_STEM))
    };
    let objects =
        second_listing.into_iter().filter(is_added).merge_by(first_listing, |left, right| left.key <= right.key);
    Ok(objects.dedup_by(|left, right| left.key == right.key).collect())
}
