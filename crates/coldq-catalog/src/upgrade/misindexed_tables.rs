//! Finds the columns that format 1 or 2 may have indexed wrongly. A refresh corrects them, or says why it cannot.

use std::collections::HashSet;

use coldq_aws::{ObjectLocation, list_objects_concurrently};
use itertools::Itertools;

use super::{ALL_ROWS, Origin, Refusals};
use crate::columns::substituted_types::list_stored_leaves;
use crate::listing::objects::{KeyMatcher, find_literal_prefix, has_parquet_extension, list_candidate_files};
use crate::listing::table_formats::{find_enclosing_logs, find_logs};
use crate::tables::table_builder::decode_layouts;
use crate::{
    Catalog, CatalogError, DataFile, FileIndex, ResolveSnapshot, Result, SnapshotSelection, TableFormat, TableRecord,
};

pub(super) const URL_CAUSE: &str = "written files took the value of a directory of COLDQ_URL";

/// Returns true if the hidden names of `key` are like `.SPX` or `_day=1`. Format 3 indexed those too, and both stay readable.
fn has_hidden_symbol(key: &str) -> bool {
    let is_symbol = |name: &str| name.contains('=') || !name.trim_end_matches(".parquet").contains(char::is_lowercase);
    key.split('/').filter(|name| name.starts_with(['.', '_'])).map(is_symbol).all_equal_value() == Ok(true)
}

/// Describes one of `files` that a listing of `url` now refuses for its name. Each has a key, and an ETag if it is known
/// to have rows: all empty files may have the same.
pub(super) fn find_hidden_file(url: &ObjectLocation, files: Vec<(&String, Option<&String>)>) -> Option<String> {
    let reveal_key = |key: &str| key.split('/').map(|name| name.trim_start_matches(['.', '_'])).join("/");
    let get_identifiers = |(key, etag): &(&String, Option<&String>)| etag.cloned().into_iter().chain([reveal_key(key)]);
    let repeated: HashSet<String> = files.iter().flat_map(get_identifiers).duplicates().collect();
    let checked_files = files
        .iter()
        .filter(|file| !has_hidden_symbol(file.0) || get_identifiers(file).any(|id| repeated.contains(&id)));
    let matcher = KeyMatcher::new(url, files.first().map(|(key, _)| key.as_str()));
    matcher.check_keys(checked_files.map(|(key, _)| key.as_str())).err().map(|error| error.to_string())
}

impl Catalog {
    /// Covers all but what [`Self::check_log`] does.
    pub(super) async fn find_misindexed_columns(&self, record: &TableRecord, origin: &Origin) -> Result<Refusals> {
        if origin.listing_format == 3 || record.is_created() || record.snapshot.is_some() {
            return Ok(Refusals::new());
        }
        let url_columns = origin.url_columns.iter().map(|name| (name.clone(), URL_CAUSE.to_owned()));
        let mut files = self.load_files(record, &[]).await?.table.file_lists.concat();
        files.retain(|file| !file.is_written() && file.row_count > 0);
        let cause = self.find_refused_file(record, origin, &files).await?;
        Ok(url_columns
            .chain(self.find_mistyped_columns(record, &files).await?)
            .chain(cause.map(|cause| (ALL_ROWS.to_owned(), cause)))
            .collect())
    }

    /// Returns the refusals of a Delta Lake or Iceberg table.
    pub(super) async fn check_log(&self, record: &TableRecord, resolve_snapshot: ResolveSnapshot) -> Result<Refusals> {
        let Some(snapshot) = record.snapshot.filter(|_| record.upgrade.outdated_format.is_some()) else {
            return Ok(Refusals::new());
        };
        if snapshot.format == TableFormat::Iceberg {
            return self.find_mismapped_columns(record).await;
        }
        let cause = self.find_omitted_delta_file(record, snapshot.get_selection(), resolve_snapshot).await?;
        Ok(Refusals::from_iter(cause.map(|cause| (ALL_ROWS.to_owned(), cause))))
    }

    /// Both formats took files that a listing now refuses for their names, and format 1 those that a log has replaced.
    async fn find_refused_file(
        &self,
        record: &TableRecord,
        origin: &Origin,
        files: &[DataFile],
    ) -> Result<Option<String>> {
        let writes = match self.read_legacy_writes(record).await {
            Err(CatalogError::WriteRecordMissing(_)) => Vec::new(),
            writes => writes?,
        };
        let originals = writes.iter().flat_map(|write| write.record.replaced_files.keys()).map(|key| (key, None));
        let versions =
            files.iter().map(|file| (&file.key, Some(&file.etag))).chain(originals).unique_by(|(key, _)| *key);
        if let Some(cause) = find_hidden_file(&record.url, versions.collect()) {
            return Ok(Some(cause));
        } else if origin.listing_format > 1 {
            return Ok(None);
        }
        let (store, prefix) = (self.store.as_ref(), find_literal_prefix(&record.url).unwrap_or(record.url.join("")));
        let (objects, mut logs) = futures::try_join!(
            async { Ok(list_objects_concurrently(store, &prefix).await?) },
            find_enclosing_logs(store, &prefix)
        )?;
        logs.extend(find_logs(store, &prefix.bucket, &objects).await?);
        let log = logs.into_iter().find(|log| files.iter().any(|file| file.key.starts_with(&log.root.key)));
        Ok(log.map(|log| CatalogError::LoggedFiles(log).to_string()))
    }

    /// Format 2 replayed a Delta Lake log that lacked its first commits, or that another format had superseded.
    async fn find_omitted_delta_file(
        &self,
        record: &TableRecord,
        selection: SnapshotSelection,
        resolve_snapshot: ResolveSnapshot,
    ) -> Result<Option<String>> {
        let error = match list_candidate_files(&self.store, &record.url, selection, false, resolve_snapshot).await {
            Err(error @ (CatalogError::UnreadableSnapshot { .. } | CatalogError::LogNotFound { .. })) => error,
            result => return result.map(|_| None),
        };
        let files = self.load_files(record, &[]).await?.table.file_lists.into_iter().flatten();
        let keys: HashSet<String> = files.map(|file| file.key).collect();
        let is_omitted = |key: &str| has_parquet_extension(key) && !key.contains("_delta_log/") && !keys.contains(key);
        let objects = list_objects_concurrently(self.store.as_ref(), &record.url.join("")).await?;
        let omitted_object = objects.iter().find(|object| is_omitted(&object.key));
        Ok(omitted_object
            .map(|object| format!("it omitted `{}`, and the log does not confirm that: {error}", object.key)))
    }

    /// Format 2 ignored the case of Iceberg's name mapping, and the partition value of a struct field that a file lacks.
    async fn find_mismapped_columns(&self, record: &TableRecord) -> Result<Refusals> {
        let (layouts, mut refusals) = (decode_layouts(&record.layouts)?, Refusals::new());
        let mut stored_layouts = HashSet::new();
        for (file, encoded_index) in self.read_legacy_indexes(record).await? {
            stored_layouts.insert((file.layout_index, postcard::from_bytes::<FileIndex>(&encoded_index)?.layout));
        }
        for (layout_index, stored_layout) in stored_layouts {
            let (renamed, stored) = (&layouts[layout_index as usize], decode_layouts(&[stored_layout])?.remove(0));
            for (renamed_leaf, leaf) in renamed.schema.columns().iter().zip(stored.schema.columns()) {
                if !leaf.self_type().get_basic_info().has_id() && leaf.path() != renamed_leaf.path() {
                    let cause = format!("it may have applied the name mapping of `{}` wrongly", leaf.path().string());
                    refusals.insert(renamed_leaf.path().parts()[0].to_ascii_lowercase(), cause);
                }
            }
            for column in record.columns.iter().filter(|column| column.data_type.is_nested()) {
                if list_stored_leaves(column, std::slice::from_ref(renamed)).iter().any(Vec::is_empty) {
                    let cause = "a file lacks one of its fields, which may have a partition value";
                    refusals.insert(column.name.to_ascii_lowercase(), cause.to_owned());
                }
            }
        }
        Ok(refusals)
    }
}
