//! The dataset version that only one transaction sees, and its commit.
//!
//! Invariant: a transaction's changes are committed only as the successor of a version in which everything that it has
//! read or changed is as in its snapshot. So it has the effect of running alone at its commit. One without changes has
//! the effect of running alone at its snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use coldq_aws::ObjectLocation;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::tables::write_record::CONCURRENT_RECORD_COUNT;
use crate::{Catalog, CatalogError, DatasetVersion, Result};

/// The names that statements have looked up in a version, whether they exist or not. They are in ASCII lowercase.
#[derive(Debug, Clone, Default)]
pub struct ReadSet {
    /// Tables and views.
    pub relation_names: BTreeSet<String>,
    pub macro_names: BTreeSet<String>,
    /// True if a statement has listed the relations or their columns.
    pub has_listing: bool,
}

pub(super) fn iterate_changed_keys<'a, T: PartialEq>(
    old: &'a BTreeMap<String, T>,
    new: &'a BTreeMap<String, T>,
) -> impl Iterator<Item = &'a String> {
    old.keys().merge(new.keys()).dedup().filter(|key| old.get(*key) != new.get(*key))
}

fn copy_changes<T: Clone + PartialEq>(
    old: &BTreeMap<String, T>,
    new: &BTreeMap<String, T>,
    target: &mut BTreeMap<String, T>,
) {
    for key in iterate_changed_keys(old, new) {
        target.remove(key);
        target.extend(new.get(key).map(|value| (key.clone(), value.clone())));
    }
}

impl ReadSet {
    pub(super) fn from_changes(old: &DatasetVersion, new: &DatasetVersion) -> Self {
        let names = iterate_changed_keys(&old.tables, &new.tables).chain(iterate_changed_keys(&old.views, &new.views));
        let names = names.chain(iterate_changed_keys(&old.materializations, &new.materializations));
        Self {
            relation_names: names.map(|name| name.to_ascii_lowercase()).collect(),
            macro_names: iterate_changed_keys(&old.macros, &new.macros).cloned().collect(),
            has_listing: false,
        }
    }

    pub fn add_reads(&mut self, other: Self) {
        self.relation_names.extend(other.relation_names);
        self.macro_names.extend(other.macro_names);
        self.has_listing |= other.has_listing;
    }

    /// Describes an object that a reader of this set would find changed in `new`.
    pub fn find_conflict(&self, old: &DatasetVersion, new: &DatasetVersion) -> Option<String> {
        let is_table_read = |name: &&String| {
            let tables = old.find_table(name).zip(new.find_table(name));
            self.relation_names.contains(&name.to_ascii_lowercase())
                || self.has_listing && !tables.is_some_and(|(old_table, new_table)| old_table.is_same_table(new_table))
        };
        let find_definition = |old, new, names: &BTreeSet<String>| {
            iterate_changed_keys(old, new).find(|name| self.has_listing || names.contains(*name))
        };
        let is_view_read = |name: &&String| self.has_listing || self.relation_names.contains(*name);
        let conflicts = [
            ("table", iterate_changed_keys(&old.tables, &new.tables).find(is_table_read)),
            ("view", find_definition(&old.views, &new.views, &self.relation_names)),
            ("view", iterate_changed_keys(&old.materializations, &new.materializations).find(is_view_read)),
            ("macro", find_definition(&old.macros, &new.macros, &self.macro_names)),
        ];
        conflicts.into_iter().find_map(|(kind, name)| Some(format!("{kind} `{}`", name?)))
    }
}

#[derive(Debug, Default)]
pub struct PrivateVersion {
    /// The latest version at the first use, so that `BEGIN` cannot fail and leave later statements outside.
    snapshot: OnceCell<DatasetVersion>,
    /// It has the number of `snapshot`.
    edited_version: Mutex<Option<DatasetVersion>>,
    reads: Mutex<ReadSet>,
}

impl PrivateVersion {
    pub fn record_reads(&self, new_reads: ReadSet) {
        self.reads.lock().add_reads(new_reads);
    }

    /// Returns a version with the same snapshot and reads, and no changes.
    pub fn copy_snapshot(&self) -> Self {
        let reads = self.reads.lock().clone().into();
        Self { snapshot: self.snapshot.clone(), edited_version: Mutex::default(), reads }
    }

    /// Returns `None` before the first use.
    pub fn get_snapshot(&self) -> Option<&DatasetVersion> {
        self.snapshot.get()
    }

    pub(super) async fn load_version(&self, catalog: &Catalog) -> Result<DatasetVersion> {
        let snapshot = self.snapshot.get_or_try_init(|| catalog.load_latest_version()).await?;
        Ok(self.edited_version.lock().as_ref().unwrap_or(snapshot).clone())
    }

    pub(super) fn replace_version(&self, version: DatasetVersion) -> u64 {
        self.edited_version.lock().insert(version).number
    }
}

impl Catalog {
    /// With a `private_version`, that is the latest one for `load_version`, and `update_version` changes only it.
    pub fn with_private_version(self, private_version: Option<Arc<PrivateVersion>>) -> Self {
        Self { private_version, ..self }
    }

    /// Commits the changes of `private`, whose new files are in `directories`. Returns `None` if it has no change.
    pub async fn commit_private_version(
        &self,
        private: &PrivateVersion,
        directories: &[ObjectLocation],
    ) -> Result<Option<u64>> {
        assert!(self.private_version.is_none(), "a transaction is committed to the shared catalog");
        let edited_version = private.edited_version.lock().take();
        let Some((snapshot, edited)) = private.snapshot.get().zip(edited_version.as_ref()) else { return Ok(None) };
        let changes = ReadSet::from_changes(snapshot, edited);
        if changes.relation_names.is_empty() && changes.macro_names.is_empty() {
            return Ok(None);
        }
        private.record_reads(changes);
        let reads = &private.reads.lock().clone();
        let edit_version = |mut version: DatasetVersion| async move {
            if let Some(object) = reads.find_conflict(snapshot, &version) {
                return Err(CatalogError::TransactionConflict(object));
            }
            let checks = directories.iter().map(|directory| self.check_write_is_live(directory)).collect_vec();
            futures::stream::iter(checks).buffer_unordered(CONCURRENT_RECORD_COUNT).try_collect::<()>().await?;
            copy_changes(&snapshot.tables, &edited.tables, &mut version.tables);
            copy_changes(&snapshot.views, &edited.views, &mut version.views);
            copy_changes(&snapshot.materializations, &edited.materializations, &mut version.materializations);
            copy_changes(&snapshot.macros, &edited.macros, &mut version.macros);
            Ok(Some(version))
        };
        self.update_version(self.load_version(None).await?, edit_version).await
    }
}
