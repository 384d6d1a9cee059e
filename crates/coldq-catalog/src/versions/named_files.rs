//! Finds the written files that dataset versions name.

use std::collections::{HashMap, HashSet};
use std::pin::pin;

use coldq_aws::{CloudErrorKind, ObjectLocation, ObjectSummary};
use futures::{Stream, StreamExt, TryStreamExt};
use itertools::Itertools;

use crate::manifests::manifest::{ManifestStorage, compute_object_name};
use crate::tables::table_builder::CONCURRENT_MANIFEST_COUNT;
use crate::versions::version::CONCURRENT_VERSION_COUNT;
use crate::{Catalog, CatalogError, DatasetVersion, Granularity, ManifestRecord, Result};

/// An object or a part of a version record that names files.
enum FileList {
    Manifest(ManifestRecord),
    /// The name of a chunk of a table's state, which has the sources of its parts. It is never deleted.
    StateChunk(String),
}

impl FileList {
    fn get_name(&self) -> String {
        match self {
            Self::Manifest(ManifestRecord { storage: ManifestStorage::Inline(bytes), .. }) => {
                compute_object_name(bytes)
            }
            Self::Manifest(ManifestRecord { storage: ManifestStorage::Object(location), .. }) => location.key.clone(),
            Self::StateChunk(name) => name.clone(),
        }
    }
}

/// Garbage collection keeps exactly the written files of these lists.
fn iterate_file_lists(version: &DatasetVersion) -> impl Iterator<Item = FileList> {
    let view_tables = version.stored_partitions.values().filter_map(|stored| stored.table.as_ref());
    version.tables.values().chain(view_tables).flat_map(|table| {
        let chunks = table.settings.state_names.iter().cloned().map(FileList::StateChunk);
        table.manifests.iter().cloned().map(FileList::Manifest).chain(chunks)
    })
}

#[derive(Default)]
pub(super) struct NamedFiles {
    /// The size of each file, by key.
    pub sizes: HashMap<String, u64>,
    /// The keys of the stored manifests that name one of those files.
    pub manifest_keys: Vec<String>,
    /// The keys of the stored manifests that were read, and the hashes of the inline ones.
    visited_manifests: HashSet<String>,
}

/// How a scan treats a manifest that does not exist.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum MissingManifests {
    Fail,
    /// For expired versions, whose manifests are deleted after their files.
    Skip,
}

impl Catalog {
    async fn list_written_files(&self, list: &FileList) -> Result<Vec<ObjectSummary>> {
        match list {
            FileList::Manifest(manifest) => {
                let files = manifest.read_contents(self.store.as_ref(), Granularity::File, &[]).await?.files;
                Ok(self.select_written_files(files.iter().map(|file| (file.key.as_str(), file.size))))
            }
            FileList::StateChunk(name) => self.list_written_sources(name).await,
        }
    }

    pub(super) fn list_write_directories(&self, files: &NamedFiles) -> HashSet<ObjectLocation> {
        let locations = files.sizes.keys().map(|key| ObjectLocation::new(&self.root.bucket, key));
        locations.filter_map(|location| self.find_write_directory(&location)).collect()
    }

    /// Returns the files that `versions` name, apart from the `excluded` ones.
    pub(super) async fn find_named_files(
        &self,
        versions: impl Stream<Item = Result<DatasetVersion>>,
        excluded: &NamedFiles,
        missing_manifests: MissingManifests,
    ) -> Result<NamedFiles> {
        let NamedFiles { mut sizes, mut manifest_keys, mut visited_manifests } = NamedFiles::default();
        let mut is_new = |list: &FileList| {
            let name = list.get_name();
            !excluded.visited_manifests.contains(&name) && visited_manifests.insert(name)
        };
        let manifests = versions.map(|version| {
            let version = version?;
            version.check_fields_are_known()?;
            let manifests = iterate_file_lists(&version).filter(&mut is_new).map(Ok).collect_vec();
            Ok::<_, CatalogError>(futures::stream::iter(manifests))
        });
        let reads = manifests.try_flatten().map_ok(|manifest| async move {
            match self.list_written_files(&manifest).await {
                Err(CatalogError::Store(error))
                    if error.kind == CloudErrorKind::NotFound && missing_manifests == MissingManifests::Skip =>
                {
                    Ok((Vec::new(), manifest))
                }
                files => files.map(|files| (files, manifest)),
            }
        });
        {
            let mut reads = pin!(reads.try_buffer_unordered(CONCURRENT_MANIFEST_COUNT));
            while let Some((mut files, list)) = reads.try_next().await? {
                files.retain(|file| !excluded.sizes.contains_key(&file.key));
                if let FileList::Manifest(ManifestRecord { storage: ManifestStorage::Object(location), .. }) = list
                    && !files.is_empty()
                {
                    manifest_keys.push(location.key);
                }
                sizes.extend(files.into_iter().map(|file| (file.key, file.size)));
            }
        }
        Ok(NamedFiles { sizes, manifest_keys, visited_manifests })
    }

    /// Returns true if the next record names a write that version `number` has added. A write belongs to one history, so
    /// that proves its descent without a hash.
    pub(super) async fn is_continued_by_successor(&self, number: u64) -> Result<bool> {
        let list_directories = async |number: u64| {
            let versions = self.stream_expired_versions(number..number + 1);
            let files = self.find_named_files(versions, &NamedFiles::default(), MissingManifests::Skip).await?;
            Ok::<_, CatalogError>(self.list_write_directories(&files))
        };
        let (earlier, current, later) =
            futures::try_join!(list_directories(number - 1), list_directories(number), list_directories(number + 1))?;
        Ok(current.difference(&earlier).any(|directory| later.contains(directory)))
    }

    /// Returns the files of the unexpired versions, and of the expired ones from `first_number` on.
    pub(super) async fn find_live_files(&self, first_number: u64) -> Result<NamedFiles> {
        loop {
            let latest = self.load_latest_version().await?;
            let first_retained_number = self.find_first_retained_number(&latest).await?;
            let versions = self.stream_history(latest, first_retained_number, CONCURRENT_VERSION_COUNT);
            let mut files = match self.find_named_files(versions, &NamedFiles::default(), MissingManifests::Fail).await
            {
                // A concurrent run has deleted a manifest, some of whose files a newer version may name.
                Err(CatalogError::Store(error))
                    if error.kind == CloudErrorKind::NotFound && self.is_expired(first_retained_number).await? =>
                {
                    continue;
                }
                files => files?,
            };
            let versions = self.stream_expired_versions(first_number..first_retained_number);
            let expired_files = self.find_named_files(versions, &files, MissingManifests::Skip).await?;
            files.sizes.extend(expired_files.sizes);
            return Ok(files);
        }
    }
}
