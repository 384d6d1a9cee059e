//! The files of a table in one version, and the records that follow from adding or replacing some of them.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use arrow::array::make_comparator;
use arrow::compute::SortOptions;
use arrow::datatypes::Schema;
use coldq_aws::{ObjectLocation, ObjectSummary};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;

use crate::add_tables::store_manifests;
use crate::manifest::ManifestFormat;
use crate::table_builder::{CONCURRENT_MANIFEST_COUNT, IndexSource, PreviousTable, TableBuilder};
use crate::{
    Catalog, CatalogError, Containers, DataFile, Granularity, IndexedFile, Result, SchemaOptions, TableRecord,
    WriteRecord,
};

pub struct TableFiles<'a> {
    catalog: &'a Catalog,
    pub(crate) table: PreviousTable<'a>,
    /// One container for each file, with the columns that were requested.
    pub statistics: Containers,
    writes: BTreeMap<ObjectLocation, WriteRecord>,
}

/// A written file that stays in a table whose URL is listed again.
pub(crate) struct RetainedFile {
    /// The key at which its rows stand in dataset order. Inserted rows have none, and come last.
    pub order_key: Option<String>,
    pub file: IndexedFile,
}

/// A write of `table optimize`, and one of its originals that has been deleted.
pub(crate) struct OrphanedCopy {
    deleted_key: String,
    write: WriteRecord,
}

impl Catalog {
    /// Builds a table of only the written `files`.
    pub async fn build_written_table(
        &self,
        directory: ObjectLocation,
        files: Vec<IndexedFile>,
        schema: &Schema,
    ) -> Result<Arc<TableRecord>> {
        let options = SchemaOptions::for_own_files(schema);
        let mut record = TableBuilder::new(directory, files, &options)?.build_record(self.store.as_ref()).await?;
        store_manifests(self, &mut record).await?;
        Ok(Arc::new(record))
    }

    /// Fails if one of `added_keys` may hold rows of one of `copies`. Rewriting a directory deletes its files and adds
    /// others with the same rows.
    pub(crate) async fn check_added_files(
        &self,
        record: &TableRecord,
        added_keys: &[String],
        copies: &[OrphanedCopy],
    ) -> Result<()> {
        if added_keys.is_empty() || copies.is_empty() {
            return Ok(());
        }
        let find_partition_column = |copy: &OrphanedCopy| {
            let name = copy.write.order.as_ref()?.partition_columns.first()?;
            record.columns.iter().position(|column| column.name == *name)
        };
        let column_indices = copies.iter().filter_map(find_partition_column).unique().collect_vec();
        let (file_lists, statistics) = self.read_file_lists(record, &column_indices).await?;
        let added_keys: HashSet<&String> = added_keys.iter().collect();
        let added_files = file_lists
            .iter()
            .flatten()
            .enumerate()
            .filter(|(_, file)| file.row_count > 0 && added_keys.contains(&file.key))
            .collect_vec();
        for copy @ OrphanedCopy { deleted_key, write } in copies {
            let column = column_indices.iter().position(|&index| Some(index) == find_partition_column(copy));
            let column = column.map(|index| &statistics.columns[index]);
            let compare = column
                .map(|column| make_comparator(&column.maximums, &column.minimums, SortOptions::default()))
                .transpose()?;
            // An unknown minimum sorts first.
            let is_before = |left: usize, right: usize| {
                column
                    .zip(compare.as_ref())
                    .is_some_and(|(column, compare)| column.maximums.is_valid(left) && compare(left, right).is_lt())
            };
            let copies = file_lists.iter().flatten().positions(|file| write.file_urls.contains(&file.key));
            let mut pairs = copies.cartesian_product(&added_files);
            if let Some((_, (_, file))) =
                pairs.find(|&(copy, &(added, _))| !is_before(copy, added) && !is_before(added, copy))
            {
                return Err(CatalogError::OriginalReplaced {
                    deleted_key: deleted_key.clone(),
                    added_key: file.key.clone(),
                });
            }
        }
        Ok(())
    }

    /// Returns the files of each manifest, and one container for each file.
    async fn read_file_lists(
        &self,
        record: &TableRecord,
        column_indices: &[usize],
    ) -> Result<(Vec<Vec<DataFile>>, Containers)> {
        let manifests = record.manifests.iter();
        let reads =
            manifests.map(|manifest| manifest.read_contents(self.store.as_ref(), Granularity::File, column_indices));
        let contents = futures::stream::iter(reads.collect_vec()).buffered(CONCURRENT_MANIFEST_COUNT);
        let (file_lists, statistics): (Vec<Vec<DataFile>>, Vec<_>) =
            contents.map_ok(|contents| (contents.files, contents.containers)).try_collect().await?;
        Ok((file_lists, Containers::concatenate(&statistics)?))
    }

    pub async fn load_files<'a>(&'a self, record: &'a TableRecord, column_indices: &[usize]) -> Result<TableFiles<'a>> {
        let (file_lists, statistics) = self.read_file_lists(record, column_indices).await?;
        let directories =
            file_lists.iter().flatten().filter_map(|file| self.find_write_directory(&file.key.parse().ok()?)).collect();
        Ok(TableFiles {
            catalog: self,
            writes: self.read_write_records(directories).await?,
            statistics,
            table: PreviousTable { record, file_lists },
        })
    }
}

impl TableFiles<'_> {
    /// Returns the files in dataset order.
    pub fn iterate_files(&self) -> impl Iterator<Item = &DataFile> {
        self.table.file_lists.iter().flatten()
    }

    /// Returns the record of the write that made `file`, unless it is one of the user's own.
    pub fn find_write(&self, file: &DataFile) -> Option<&WriteRecord> {
        self.writes.get(&self.catalog.find_write_directory(&file.key.parse().ok()?)?)
    }

    fn reuse_file(&self, file: &DataFile) -> IndexedFile {
        let layout = self.table.record.layouts[file.layout_index as usize].clone();
        IndexedFile { file: file.clone(), layout, index: IndexSource::PreviousManifest }
    }

    async fn build_record(&self, files: Vec<IndexedFile>) -> Result<TableRecord> {
        let record = self.table.record;
        record.check_is_writable()?;
        let mut builder = TableBuilder::with_columns(record.url.clone(), files, &record.columns)?;
        builder.reuse_manifests(self.catalog.store.as_ref(), &self.table).await?;
        builder.build_record(self.catalog.store.as_ref()).await
    }

    /// Returns a table of the files with `keys` and of all columns. Nothing is stored.
    pub async fn select_files(&self, keys: &HashSet<String>) -> Result<TableRecord> {
        let files =
            self.iterate_files().filter(|file| keys.contains(&file.key)).map(|file| self.reuse_file(file)).collect();
        self.build_record(files).await
    }

    /// Returns the table with `new_files` at the position of the first of `replaced_keys`, or else at its end.
    pub async fn replace_files(
        &self,
        replaced_keys: &HashSet<String>,
        new_files: &[IndexedFile],
    ) -> Result<Arc<TableRecord>> {
        let is_replaced = |file: &DataFile| replaced_keys.contains(&file.key);
        let mut files =
            self.iterate_files().filter(|file| !is_replaced(file)).map(|file| self.reuse_file(file)).collect_vec();
        let index = self.iterate_files().position(is_replaced).unwrap_or(files.len());
        files.splice(index..index, new_files.iter().cloned());
        let mut record = self.build_record(files).await?;
        store_manifests(self.catalog, &mut record).await?;
        Ok(Arc::new(record))
    }

    /// Removes the objects that written files replace from a new listing, and returns those files.
    ///
    /// A copy outlives its originals. If one of them has changed, the copy is dropped and the originals return.
    pub(crate) fn retain_written_files(
        &self,
        objects: &mut Vec<ObjectSummary>,
    ) -> Result<(Vec<RetainedFile>, Vec<OrphanedCopy>)> {
        let etags: HashMap<&String, &String> = objects.iter().map(|object| (&object.key, &object.etag)).collect();
        let (mut replaced_keys, mut valid_urls) = (HashSet::<&String>::new(), HashSet::<&String>::new());
        let mut orphaned_copies = Vec::new();
        for write in self.writes.values() {
            let deleted_key = write.replaced_files.keys().find(|key| !etags.contains_key(key)).cloned();
            let mut originals = write.replaced_files.iter();
            match originals.find(|(key, etag)| etags.get(key).is_some_and(|listed_etag| listed_etag != etag)) {
                None => {
                    replaced_keys.extend(write.replaced_files.keys());
                    valid_urls.extend(&write.file_urls);
                    orphaned_copies
                        .extend(deleted_key.map(|deleted_key| OrphanedCopy { deleted_key, write: write.clone() }));
                }
                Some(_) if !write.has_inserted_rows && deleted_key.is_none() => {}
                Some((key, _)) => {
                    return Err(CatalogError::OriginalChanged(ObjectLocation::new(&self.table.record.url.bucket, key)));
                }
            }
        }
        objects.retain(|object| !replaced_keys.contains(&object.key));
        let retain_file = |file: &DataFile| RetainedFile {
            order_key: self.find_write(file).and_then(|write| write.replaced_files.keys().next().cloned()),
            file: self.reuse_file(file),
        };
        Ok((
            self.iterate_files().filter(|file| valid_urls.contains(&file.key)).map(retain_file).collect(),
            orphaned_copies,
        ))
    }
}

impl TableRecord {
    /// Returns true if only the files differ. Each `CREATE TABLE` gives its table a new URL.
    pub fn is_same_table(&self, other: &Self) -> bool {
        self.url.join("") == other.url.join("") && self.list_column_types() == other.list_column_types()
    }

    /// A manifest of format 1 lacks what a new manifest needs to know about the same files.
    pub fn check_is_writable(&self) -> Result<()> {
        match self.manifests[0].format {
            ManifestFormat::Version1 { .. } => Err(CatalogError::RefreshRequired(self.url.clone())),
            _ if self.snapshot.is_some() => Err(CatalogError::ReadOnlyTable(self.url.clone())),
            _ => Ok(()),
        }
    }
}
