//! Keeps a listing from showing only a part of a `COPY`.
//!
//! A listing is not a snapshot. One that spans an export can miss its marker, its placeholders and some of its files.
//! The marker and all keys exist before the first file is published, so a listing that starts after that shows them.

use std::collections::HashSet;

use coldq_aws::{ObjectLocation, ObjectStore, ObjectSummary, list_objects_concurrently};
use itertools::Itertools;

use crate::Result;

/// Returns `data_TIME_RANDOM` of a file named `data_TIME_RANDOM_INDEX.parquet`, which all files of one export share.
fn parse_export_stem(key: &str) -> Option<&str> {
    let (stem, index) = key.rsplit('/').next()?.strip_suffix(".parquet")?.rsplit_once('_')?;
    let (time, random) = stem.strip_prefix("data_")?.split_once('_')?;
    let is_export = time.parse::<u64>().is_ok() && random.len() == 8 && index.parse::<u64>().is_ok();
    is_export.then_some(stem)
}

/// Lists `prefix` again if `first_listing` has matching files of an export. An export is taken from the second listing if
/// the first had one of its objects already. Any other keeps its objects of the first: none, or ETags that fail a read.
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
    let is_uncertain = |object: &ObjectSummary| get_stem(object).is_some_and(|stem| !whole_stems.contains(&stem));
    let certain_objects = second_listing.into_iter().filter(|object| !is_uncertain(object));
    let uncertain_objects = first_listing.into_iter().filter(is_uncertain);
    Ok(certain_objects.merge_by(uncertain_objects, |left, right| left.key < right.key).collect())
}
