//! Refuses the Delta Lake and Iceberg tables that format 2 may have indexed wrongly, which only their logs show.

use std::sync::Arc;

use bytes::Bytes;
use coldq_aws::ObjectStore;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;

use crate::copy_sources::find_column;
use crate::listing::list_candidate_files;
use crate::manifest::ManifestFormat;
use crate::snapshot_schema::{depends_on_case, is_stored_path};
use crate::table_builder::{CONCURRENT_MANIFEST_COUNT, decode_layouts};
use crate::table_formats::is_iceberg_metadata;
use crate::{
    CatalogError, FileIndex, FileLayout, ResolveSnapshot, Result, Snapshot, TableFormat, TableRecord, locate_file,
};

/// Returns true if `key` names one Iceberg metadata file, which pins its snapshot.
fn is_single_metadata_file(key: &str) -> bool {
    key.rsplit('/').next().is_some_and(|name| is_iceberg_metadata(name) && !name.contains(['*', '?', '[']))
}

impl TableRecord {
    /// Format 2 took a snapshot from an outdated or incomplete log, which a refresh refuses. Only a table of that format
    /// takes requests: those of a refresh, apart from the footers.
    pub async fn check_snapshot(&self, store: &Arc<dyn ObjectStore>, resolve_snapshot: ResolveSnapshot) -> Result<()> {
        let has_format_2 = self.manifests.iter().any(|manifest| manifest.format == ManifestFormat::Version2);
        let Some(record) = self.snapshot.filter(|_| has_format_2) else { return Ok(()) };
        let selection = record.get_selection();
        let snapshot = match list_candidate_files(store, &self.url, selection, false, resolve_snapshot).await {
            // A table stays readable after its log, or its pinned snapshot, has expired.
            Err(CatalogError::LogNotFound { .. }) => None,
            Err(CatalogError::UnreadableSnapshot { log, .. }) if let Some(id) = selection.id => {
                if record.format == TableFormat::DeltaLake
                    && let Some(file) = self.find_omitted_file(store.as_ref(), &log, id).await?
                {
                    return Err(log.create_error(format!(
                        "an earlier release may have indexed {record} without its first commits, and so without the \
                         rows of `{file}`, which no remaining commit adds. Run `coldq table add` for another version, \
                         or move that file away if version {id} does not have it"
                    )));
                }
                None
            }
            Err(CatalogError::UnreadableSnapshot { .. }) if is_single_metadata_file(&self.url.key) => None,
            Err(CatalogError::UnreadableSnapshot { log, cause }) => {
                return Err(log.create_error(format!(
                    "an earlier release indexed {record}, which may not have been the current one: {cause}. To read it \
                     anyway, run `coldq table add` with `--snapshot`"
                )));
            }
            candidates => candidates?.snapshot,
        };
        if record.format == TableFormat::Iceberg && self.has_misread_columns(store.as_ref(), snapshot.as_ref()).await? {
            return Err(CatalogError::RefreshRequired(self.url.clone()));
        }
        Ok(())
    }

    /// Returns true if the stored `layout` has no field IDs, and has a column's name in another case.
    fn has_name_in_other_case(&self, layout: &[u8]) -> bool {
        let differs_in_case = |name: &str| find_column(&self.columns, name).is_some_and(|column| column.name != name);
        FileLayout::decode(layout).is_ok_and(|layout| {
            let mut nodes = layout.schema.root_schema().get_fields().iter();
            nodes.any(|node| !node.get_basic_info().has_id() && differs_in_case(node.name()))
        })
    }

    /// Format 2 ignored the case of a name mapping, and the partition value of a struct field that a file lacks.
    async fn has_misread_columns(&self, store: &dyn ObjectStore, snapshot: Option<&Snapshot>) -> Result<bool> {
        if snapshot.is_some_and(|snapshot| {
            snapshot.fields.iter().all(|field| field.stored_names.is_empty())
                && snapshot.files.values().all(|logged| logged.nested_constants.is_empty())
        }) {
            return Ok(false);
        }
        let is_misread = |layout: &Bytes| match snapshot {
            Some(snapshot) => depends_on_case(layout, &snapshot.fields),
            None => self.has_name_in_other_case(layout),
        };
        let layouts = decode_layouts(&self.layouts)?;
        let reads = self.manifests.iter().map(|manifest| manifest.read_file_indexes(store)).collect_vec();
        let mut reads = futures::stream::iter(reads).buffer_unordered(CONCURRENT_MANIFEST_COUNT);
        while let Some(files) = reads.try_next().await? {
            let mut stored_layouts = Vec::new();
            for (file, encoded_index) in files {
                let logged =
                    snapshot.and_then(|snapshot| snapshot.files.get(&locate_file(&self.url.bucket, &file.key)));
                let mut constants = logged.into_iter().flat_map(|logged| &logged.nested_constants);
                if constants.any(|(path, _)| !is_stored_path(&layouts[file.layout_index as usize], path)) {
                    return Ok(true);
                }
                stored_layouts.push(postcard::from_bytes::<FileIndex>(&encoded_index)?.layout);
            }
            if stored_layouts.iter().unique().any(is_misread) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
