//! Builds and commits the record of a view's stored partitions.

use std::sync::Arc;

use arrow::datatypes::Schema;
use coldq_aws::ObjectLocation;
use itertools::Itertools;

use super::{NULL_VALUE, PartitionRange, PartitionStates, StoredPartitions, read_partition_values};
use crate::{
    Catalog, CatalogError, DataFile, DatasetVersion, IndexedFile, Result, TableFiles, TableRecord, TableState,
};

impl TableFiles<'_> {
    /// Takes stored files with the statistics of their partition column. Returns each with its partition.
    fn list_partitioned_files(&self) -> Result<Vec<(i128, &DataFile)>> {
        let values = read_partition_values(&self.statistics.columns[0].minimums)?;
        Ok(values.into_iter().map(|value| value.unwrap_or(NULL_VALUE)).zip(self.iterate_files()).collect())
    }

    async fn store_partition_table(&self, files: Vec<IndexedFile>) -> Result<Option<Arc<TableRecord>>> {
        if files.is_empty() {
            return Ok(None);
        }
        let mut record = self.build_record(files).await?;
        self.catalog.store_manifests(&mut record).await?;
        Ok(Some(Arc::new(record)))
    }
}

impl Catalog {
    /// Returns the number of valid partitions that have rows.
    pub async fn count_stored_partitions(&self, stored: &StoredPartitions, states: &PartitionStates) -> Result<usize> {
        let Some(table) = &stored.table else { return Ok(0) };
        let files = self.load_files(table, &[stored.column_index]).await?;
        let values = files.list_partitioned_files()?.into_iter().map(|(value, _)| value);
        Ok(values.dedup().filter(|&value| states.is_valid(value)).count())
    }

    /// Returns the partitions of `stored` that are valid in `states`, together with `computed`.
    pub async fn merge_partitions(
        &self,
        stored: &StoredPartitions,
        states: &PartitionStates,
        computed: Option<ComputedPartitions<'_>>,
    ) -> Result<StoredPartitions> {
        let range = computed.as_ref().map_or(0..0, |computed| computed.range.clone());
        let column_index = computed.as_ref().map_or(stored.column_index, |computed| computed.partition_column_index);
        let new_files = computed.iter().flat_map(|computed| computed.files);
        let new_files = new_files.filter(|indexed| indexed.file.row_count > 0).cloned().collect_vec();
        let has_new_files = !new_files.is_empty();
        // A valid partition was computed with the present definitions, and so has the columns of the new ones.
        let table = match (stored.table.as_ref().filter(|_| states.has_valid_partition()), computed) {
            (Some(table), _) => {
                let files = self.load_files(table, &[stored.column_index]).await?;
                let mut valid_files = files.list_partitioned_files()?;
                valid_files.retain(|(value, _)| states.is_valid(*value));
                let index = valid_files.partition_point(|(value, _)| *value < range.start);
                let mut scan_list = valid_files.into_iter().map(|(_, file)| files.reuse_file(file)).collect_vec();
                scan_list.splice(index..index, new_files);
                match has_new_files || scan_list.len() < files.iterate_files().count() {
                    true => files.store_partition_table(scan_list).await?,
                    // An equal record saves the commit.
                    false => Some(Arc::clone(table)),
                }
            }
            (None, Some(computed)) if has_new_files => {
                Some(self.build_written_table(computed.directory.clone(), new_files, computed.schema).await?)
            }
            _ => None,
        };
        Ok(StoredPartitions { column_index, table, ..states.describe_partitions(&range) })
    }

    /// Returns `stored` with the ETags that a copy of the catalog has given its files, and without the segments that
    /// have a missing or damaged file.
    pub async fn repair_partitions(&self, stored: &StoredPartitions) -> Result<StoredPartitions> {
        let mut repaired = stored.clone();
        let Some(table) = &stored.table else { return Ok(repaired) };
        let column_indices = [stored.column_index];
        let (files, objects) =
            futures::try_join!(self.load_files(table, &column_indices), self.list_written_objects())?;
        let changes = files.find_written_changes(&TableState::default(), &objects).await?;
        if changes.is_empty() {
            return Ok(repaired);
        }
        let mut scan_list = files.list_partitioned_files()?;
        for (value, _) in scan_list.iter().filter(|(_, file)| changes.get(&file.key) == Some(&None)) {
            repaired.segments.retain(|segment| !segment.range.contains(value));
            repaired.complete_hash = None;
        }
        scan_list.retain(|(value, _)| repaired.segments.iter().any(|segment| segment.range.contains(value)));
        let pin_file = |(_, file): (_, &DataFile)| {
            let etag = changes.get(&file.key).cloned().flatten().unwrap_or_else(|| file.etag.clone());
            files.reuse_file(&DataFile { etag, ..file.clone() })
        };
        repaired.table = files.store_partition_table(scan_list.into_iter().map(pin_file).collect()).await?;
        Ok(repaired)
    }

    /// Commits `stored` for view `name`, and returns the version's number. `directory` has its new files.
    ///
    /// Returns `None` if the view or its partitions have changed since `base`. The commit does not depend on the view's
    /// inputs: a partition that they have invalidated meanwhile is never read.
    pub async fn commit_partitions(
        &self,
        base: &DatasetVersion,
        name: &str,
        stored: StoredPartitions,
        directory: Option<&ObjectLocation>,
    ) -> Result<Option<u64>> {
        let stored = &Arc::new(stored);
        let edit_version = |mut version: DatasetVersion| async move {
            if version.views.get(name) != base.views.get(name)
                || version.materializations.get(name) != base.materializations.get(name)
                || version.stored_partitions.get(name) != base.stored_partitions.get(name)
            {
                return Ok::<_, CatalogError>(None);
            }
            if let Some(directory) = directory {
                self.check_write_is_live(directory).await?;
            }
            version.stored_partitions.insert(name.to_owned(), Arc::clone(stored));
            Ok(Some(version))
        };
        self.update_version(base.clone(), edit_version).await
    }

    /// Commits the definition and the stored partitions that view `name` has in `source`.
    pub(crate) async fn restore_view(&self, base: DatasetVersion, source: &DatasetVersion, name: &str) -> Result<u64> {
        let stored = match source.stored_partitions.get(name) {
            Some(stored) => self.repair_partitions(stored).await?,
            None => StoredPartitions::default(),
        };
        let (stored, base) = (&Arc::new(stored), &base);
        let edit_version = |mut version: DatasetVersion| async move {
            source.check_fields_are_known()?;
            let (number, first_number) = (source.number, version.first_retained_number);
            if number < first_number {
                return Err(CatalogError::VersionExpired { number, first_number });
            } else if version.find_table(name).is_some()
                || version.views.contains_key(name) && !version.materializations.contains_key(name)
            {
                return Err(CatalogError::NameOfOtherRelation(name.to_owned()));
            } else if version.views.get(name) != base.views.get(name)
                || version.materializations.get(name) != base.materializations.get(name)
            {
                return Err(CatalogError::TableChangedDuringRestore(name.to_owned()));
            }
            version.views.insert(name.to_owned(), source.views[name].clone());
            version.materializations.insert(name.to_owned(), source.materializations[name].clone());
            version.stored_partitions.insert(name.to_owned(), Arc::clone(stored));
            Ok(Some(version))
        };
        Ok(self.update_version(base.clone(), edit_version).await?.expect("the edit returns a version or an error"))
    }
}

/// The output of one query of a refresh.
pub struct ComputedPartitions<'a> {
    /// A result of [`PartitionStates::choose_step`], or the start of one.
    pub range: PartitionRange,
    /// Each has one partition, and those ascend.
    pub files: &'a [IndexedFile],
    pub directory: &'a ObjectLocation,
    pub schema: &'a Schema,
    pub partition_column_index: usize,
}
