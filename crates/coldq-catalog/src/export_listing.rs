//! Keeps a listing from showing only a part of a `COPY`.
//!
//! A listing is not a snapshot. One that spans an export can miss its marker, its placeholders and some of its files.
//! The marker and all keys exist before the first file is published, so a listing that starts after that shows them.

use std::collections::{HashMap, HashSet};

use coldq_aws::{CloudError, CloudErrorKind, ObjectLocation, ObjectStore, ObjectSummary, list_objects_concurrently};
use futures::future::{try_join, try_join_all};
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

/// Returns the directories that can be the destination of an export with the file `key`, each with its final slash.
fn iterate_destinations(key: &str) -> impl Iterator<Item = &str> {
    let get_parent_length = |path: &str| path.rfind('/').map_or(0, |index| index + 1);
    std::iter::successors(Some(&key[..get_parent_length(key)]), move |directory| {
        let path = directory.strip_suffix('/')?;
        let (parent, name) = path.split_at(get_parent_length(path));
        name.contains('=').then_some(parent)
    })
}

/// Lists the markers that a listing of `prefix` omits, in the possible destinations of the exported `keys`.
async fn list_enclosing_markers(
    store: &dyn ObjectStore,
    prefix: &ObjectLocation,
    keys: &[&str],
) -> Result<Vec<ObjectSummary>> {
    let directories = keys.iter().flat_map(|key| iterate_destinations(key)).unique();
    let locate_markers =
        |directory: &str| ObjectLocation::new(&prefix.bucket, format!("{directory}{EXPORT_MARKER_STEM}"));
    let list_markers = |location: ObjectLocation| async move {
        match store.list_objects(&location).await {
            // A policy may allow listing only `prefix`.
            Err(error) if error.kind == CloudErrorKind::Rejected && error.message.contains("403 AccessDenied") => {
                Ok(Vec::new())
            }
            markers => markers,
        }
    };
    let locations = directories.map(locate_markers).filter(|location| !location.key.starts_with(&prefix.key));
    Ok(try_join_all(locations.map(list_markers).collect_vec()).await?.concat())
}

/// Fails if one of `markers` is that of an export with one of `keys`. A failed export deletes its published files, but
/// `table optimize` would have copied their rows.
fn refuse_unconfirmed_files<'a>(
    bucket: &str,
    keys: &[&str],
    markers: impl Iterator<Item = &'a ObjectSummary>,
) -> Result<()> {
    let markers: HashMap<&str, Vec<&str>> =
        markers.filter_map(|object| object.key.rsplit_once(EXPORT_MARKER_STEM)).into_group_map();
    for key in keys {
        // Only the marker of an `APPEND` has the stem. Any other export began in an empty directory.
        let is_own = |suffix: &&&str| {
            **suffix == ".parquet" || parse_export_stem(key).is_some_and(|stem| **suffix == format!("_{stem}.parquet"))
        };
        for directory in iterate_destinations(key) {
            if let Some(suffix) = markers.get(directory).into_iter().flatten().find(is_own) {
                let marker = ObjectLocation::new(bucket, format!("{directory}{EXPORT_MARKER_STEM}{suffix}"));
                let message = format!(
                    "`{key}` belongs to a COPY that has not finished; if it was killed, `{marker}` names the files to delete"
                );
                return Err(CloudError::new(CloudErrorKind::Rejected, message).into());
            }
        }
    }
    Ok(())
}

/// Adds the missing files of each export that has a matching file in `first_listing`, and any marker. A placeholder that
/// has been replaced since proves nothing about the other keys, so it keeps its ETag, which fails the read. So does a
/// marker that matches. Any other marker of such an export fails the listing.
pub(crate) async fn list_whole_exports(
    store: &dyn ObjectStore,
    prefix: &ObjectLocation,
    first_listing: Vec<ObjectSummary>,
    is_match: impl Fn(&str) -> bool,
) -> Result<Vec<ObjectSummary>> {
    let get_stem =
        |object: &ObjectSummary| Some(parse_export_stem(&object.key).filter(|_| is_match(&object.key))?.to_owned());
    let exported_files = first_listing.iter().filter(|object| get_stem(object).is_some());
    let exported_keys = exported_files.map(|object| object.key.as_str()).collect_vec();
    if exported_keys.is_empty() {
        return Ok(first_listing);
    }
    let second_listing = async { Ok(list_objects_concurrently(store, prefix).await?) };
    let (second_listing, enclosing_markers) =
        try_join(second_listing, list_enclosing_markers(store, prefix, &exported_keys)).await?;
    let unmatched_objects = second_listing.iter().filter(|object| !is_match(&object.key));
    refuse_unconfirmed_files(&prefix.bucket, &exported_keys, unmatched_objects.chain(&enclosing_markers))?;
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
