//! Deletes the written files that no dataset version names or can ever name.
//!
//! Invariant: no file is deleted on the word of a write's record, which a copy from another catalog may have replaced.
//! The record only selects candidates, and the versions decide.
//!
//! A file that the writer's record omits is a candidate at once. All files of a directory are candidates after a day.
//!
//! A write whose client was lost after it stored the record needs more care, because a paused client may still commit. Garbage collection marks the directory as abandoned, commits
//! an unchanged version, and looks at the versions again. A writer looks for the mark after it loads the version that
//! it extends. So it either sees the mark, or commits before the unchanged version.

use std::collections::BTreeMap;
use std::time::Duration;

use coldq_aws::{CloudErrorKind, GetOptions, ObjectLocation, ObjectSummary, PutMode, StoreClock};
use futures::StreamExt;
use itertools::Itertools;

use crate::tables::write_record::CONCURRENT_RECORD_COUNT;
use crate::versions::named_files::{MissingManifests, NamedFiles};
use crate::versions::written_paths::is_written_file;
use crate::{Catalog, CatalogError, Result, WriteRecord};

const ABANDONED_MARKER_NAME: &str = "abandoned";
/// The longest timeout of a statement.
const ABANDONED_WRITE_AGE: Duration = Duration::from_hours(24);

/// The files that are deleted unless a version names them.
#[derive(Default)]
struct Candidates {
    /// Those of the attempts that lost.
    omitted_files: Vec<ObjectSummary>,
    /// The other files of each old write directory. All stay if a version names one.
    old_writes: BTreeMap<ObjectLocation, Vec<ObjectSummary>>,
}

impl Candidates {
    fn is_empty(&self) -> bool {
        self.omitted_files.is_empty() && self.old_writes.is_empty()
    }
}

impl Catalog {
    /// Call it after loading a version, and before committing a successor that names the files of `directory`.
    pub async fn check_write_is_live(&self, directory: &ObjectLocation) -> Result<()> {
        match self.store.get_object(&directory.join(ABANDONED_MARKER_NAME), GetOptions::default()).await {
            Ok(_) => Err(CatalogError::WriteExpired(directory.clone())),
            Err(error) if error.kind == CloudErrorKind::NotFound => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Deletes the files of attempts that lost and of writes whose client was lost. Returns them, and an error for
    /// each write that was skipped.
    ///
    /// `replaced_number` is awaited only if no version names some write. It yields a version that a copy has replaced after
    /// its commit was confirmed, if there is one. Such writes are then kept, because they may be the only copy of its rows.
    pub async fn collect_garbage<E: From<CatalogError>>(
        &self,
        clock: &StoreClock,
        replaced_number: impl Future<Output = Result<Option<u64>, E>>,
    ) -> Result<(Vec<ObjectSummary>, Vec<String>), E> {
        let (mut candidates, mut read_errors) = self.list_candidates(clock).await?;
        self.remove_named_candidates(&mut candidates).await?;
        let mut deleted_files = std::mem::take(&mut candidates.omitted_files);
        self.delete_files(&deleted_files).await?;
        if !candidates.is_empty()
            && let Some(number) = replaced_number.await?
        {
            read_errors.extend(candidates.old_writes.keys().map(|directory| {
                format!(
                    "no dataset version names `{directory}`, but it may hold the rows of version {number}, which a copy \
                     or restore has replaced; save the rows that you need, and delete that directory"
                )
            }));
        } else {
            deleted_files.extend(self.delete_uncommitted_writes(candidates).await?);
        }
        Ok((deleted_files, read_errors))
    }

    /// Also returns an error for each write whose record is damaged.
    async fn list_candidates(&self, clock: &StoreClock) -> Result<(Candidates, Vec<String>)> {
        let objects = self.store.list_objects(&self.locate_writes()).await?;
        let files = objects.into_iter().filter(|object| is_written_file(&object.key)).filter_map(|object| {
            Some((self.find_write_directory(&ObjectLocation::new(&self.root.bucket, &object.key))?, object))
        });
        let read_record = async |(directory, files): (ObjectLocation, Vec<ObjectSummary>)| {
            (self.read_write_record(&directory).await, directory, files)
        };
        let reads = files.into_group_map().into_iter().map(read_record).collect_vec();
        let mut reads = futures::stream::iter(reads).buffer_unordered(CONCURRENT_RECORD_COUNT);
        let (mut candidates, mut read_errors) = (Candidates::default(), Vec::new());
        while let Some((record, directory, mut files)) = reads.next().await {
            let urls = match record {
                Err(error @ CatalogError::CorruptRecord(_)) => {
                    read_errors.push(error.to_string());
                    continue;
                }
                record => record?.unwrap_or_default().file_urls,
            };
            let is_old = files.iter().all(|file| clock.has_reached_age(file.modified_unix_ms, ABANDONED_WRITE_AGE));
            let is_omitted = |file: &mut ObjectSummary| !urls.is_empty() && !urls.contains(&self.format_url(file));
            candidates.omitted_files.extend(files.extract_if(.., is_omitted));
            if is_old && !files.is_empty() {
                candidates.old_writes.insert(directory, files);
            }
        }
        Ok((candidates, read_errors))
    }

    async fn remove_named_candidates(&self, candidates: &mut Candidates) -> Result<()> {
        if candidates.is_empty() {
            return Ok(());
        }
        let (first_number, latest) = (self.list_markers().await?[0], self.load_latest_version().await?);
        // It usually names all of them, which saves reading the history.
        let versions = futures::stream::iter([Ok(latest)]);
        let files = self.find_named_files(versions, &NamedFiles::default(), MissingManifests::Skip).await?;
        self.remove_named_files(candidates, &files);
        if !candidates.is_empty() {
            self.remove_named_files(candidates, &self.find_live_files(first_number).await?);
        }
        Ok(())
    }

    async fn delete_uncommitted_writes(&self, mut candidates: Candidates) -> Result<Vec<ObjectSummary>> {
        let mut may_commit = false;
        for directory in candidates.old_writes.keys() {
            // An empty record that is stored already may have replaced the writer's.
            if self.read_write_record(directory).await?.is_some()
                || !self.create_write_record(directory, &WriteRecord::default()).await?.file_urls.is_empty()
            {
                self.store.put_object(&directory.join(ABANDONED_MARKER_NAME), Vec::new(), PutMode::Overwrite).await?;
                may_commit = true;
            }
        }
        if may_commit {
            self.commit_unchanged_version(self.load_latest_version().await?).await?;
            self.remove_named_candidates(&mut candidates).await?;
        }
        let files = candidates.old_writes.into_values().concat();
        self.delete_files(&files).await?;
        Ok(files)
    }

    fn remove_named_files(&self, candidates: &mut Candidates, files: &NamedFiles) {
        let directories = self.list_write_directories(files);
        candidates.omitted_files.retain(|file| !files.sizes.contains_key(&file.key));
        candidates.old_writes.retain(|directory, _| !directories.contains(directory));
    }
}
