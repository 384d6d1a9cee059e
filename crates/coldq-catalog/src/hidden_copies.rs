//! Refuses a file under a hidden symbol, such as `_SAVED/`, that equals a file of the table outside that name.

use std::collections::{HashMap, HashSet};
use std::hash::Hash;
use std::ops::Range;

use coldq_aws::{ObjectLocation, ObjectStore, ObjectSummary, StorageClass};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use crate::hidden_names::{HiddenName, classify_hidden_name};
use crate::listing::KeyMatcher;
use crate::table_builder::{CONCURRENT_MANIFEST_COUNT, read_indexes};
use crate::{CatalogError, DataFile, FileIndex, Result, TableRecord};

/// One of the user's files whose rows are in the table.
pub(crate) struct ComparedFile {
    pub key: String,
    pub etag: String,
    pub size: u64,
    /// Set for an original of `table optimize`, which no manifest has, if its write recorded one.
    pub index_hash: Option<u64>,
    /// Set for an original that may have no rows, because catalog format 2 did not record its row count.
    pub uncounted_object: Option<ObjectSummary>,
}

/// Skips written files, and those without rows, which are equal for all symbols.
pub(crate) fn list_compared_files<'a>(files: impl IntoIterator<Item = &'a DataFile>) -> Vec<ComparedFile> {
    let files = files.into_iter().filter(|file| !file.is_written() && file.row_count > 0);
    let convert_file = |file: &DataFile| ComparedFile {
        key: file.key.clone(),
        etag: file.etag.clone(),
        size: file.size,
        index_hash: None,
        uncounted_object: None,
    };
    files.map(convert_file).collect()
}

/// Returns the byte range of each component of `key` that is a hidden symbol, with its `/`.
fn locate_hidden_symbols(key: &str) -> impl Iterator<Item = Range<usize>> {
    let names = key.split_inclusive('/');
    let ranges = names.scan(0, |end, name| Some(std::mem::replace(end, *end + name.len())..*end));
    ranges.filter(|range| classify_hidden_name(&key[range.clone()]) == Some(HiddenName::Symbol))
}

/// A file with the identity of `other_key`, which is outside the hidden symbol at byte `name_start` of the file's key.
struct Duplicate<'a> {
    file: &'a ComparedFile,
    name_start: usize,
    other_key: &'a str,
}

fn find_duplicates<'a, Identity: Hash + Eq>(
    files: impl Iterator<Item = &'a ComparedFile> + Clone,
    get_identity: impl Fn(&'a ComparedFile) -> Identity,
) -> Vec<Duplicate<'a>> {
    let keys = files.clone().map(|file| (get_identity(file), file.key.as_str()));
    let key_ranges = keys.into_grouping_map().minmax();
    let mut duplicates = Vec::new();
    for file in files {
        for Range { start: name_start, end } in locate_hidden_symbols(&file.key) {
            let mut keys = key_ranges[&get_identity(file)].into_option().into_iter().flat_map(<[_; 2]>::from);
            let other_key = keys.find(|key| !key.starts_with(&file.key[..end]));
            duplicates.extend(other_key.map(|other_key| Duplicate { file, name_start, other_key }));
        }
    }
    duplicates
}

/// Without the bounds of every column, files with different rows may have equal indexes.
fn has_all_bounds(index: &FileIndex) -> bool {
    index.row_groups.iter().all(|row_group| {
        row_group.columns.iter().all(|entry| entry.minimum.is_some() || entry.null_count == Some(row_group.row_count))
    })
}

impl TableRecord {
    /// Fails if one of the table's `files` or `originals` has the ETag, or the size and index, of a file outside a hidden
    /// symbol that one of `urls` does not name. Reads the manifests only if such a file has the size of another.
    pub(crate) async fn refuse_hidden_copies(
        &self,
        store: &dyn ObjectStore,
        urls: &[ObjectLocation],
        files: &[ComparedFile],
        originals: &[ComparedFile],
    ) -> Result<()> {
        let sizes: HashSet<u64> = find_duplicates(files.iter().chain(originals), |file| file.size)
            .iter()
            .map(|duplicate| duplicate.file.size)
            .collect();
        if sizes.is_empty() {
            return Ok(());
        }
        // Encryption with KMS, or another part size, gives a copy another ETag.
        let mut index_hashes = HashMap::new();
        let reads = self.manifests.iter().map(|manifest| manifest.read_file_indexes(store)).collect_vec();
        let mut reads = futures::stream::iter(reads).buffer_unordered(CONCURRENT_MANIFEST_COUNT);
        while let Some(indexes) = reads.try_next().await? {
            for (file, encoded_index) in indexes.into_iter().filter(|(file, _)| sizes.contains(&file.size)) {
                if has_all_bounds(&postcard::from_bytes(&encoded_index)?) {
                    index_hashes.insert(file.etag, xxh3_64(&encoded_index));
                }
            }
        }
        // The index of an original may lack bounds, unless it equals one that has them.
        let bounded_hashes: HashSet<u64> = index_hashes.values().copied().collect();
        let original_hashes = originals.iter().filter_map(|file| Some((file.etag.clone(), file.index_hash?)));
        index_hashes.extend(original_hashes.filter(|(_, hash)| bounded_hashes.contains(hash)));
        let duplicates = find_duplicates(files.iter().chain(originals), |file| {
            (file.size, index_hashes.get(&file.etag).ok_or(&file.etag))
        });
        let is_ambiguous = |Duplicate { file, name_start, .. }: &&Duplicate<'_>| {
            urls.iter().any(|url| KeyMatcher::new(url, Some(&file.key)).matches_by_wildcard(&file.key, *name_start))
        };
        let duplicates = duplicates.iter().filter(is_ambiguous).collect_vec();
        let uncounted_objects = (duplicates.iter().filter_map(|duplicate| duplicate.file.uncounted_object.clone()))
            .filter(|object| object.storage_class != StorageClass::Archived)
            .unique_by(|object| object.etag.clone())
            .collect_vec();
        let counted_files = read_indexes(store, &self.url, uncounted_objects).await?;
        let empty_etags: HashSet<&String> = counted_files
            .iter()
            .filter(|indexed| indexed.file.row_count == 0)
            .map(|indexed| &indexed.file.etag)
            .collect();
        match duplicates.into_iter().find(|duplicate| !empty_etags.contains(&duplicate.file.etag)) {
            Some(Duplicate { file, other_key, .. }) => {
                Err(CatalogError::HiddenCopy { key: file.key.clone(), other_key: (*other_key).to_owned() })
            }
            None => Ok(()),
        }
    }
}
