//! What the temporary tables and variables of one text have read from the catalogs.
//!
//! Invariant: an entry lasts as long as its text, whatever statements follow. It differs from a later version exactly in
//! the objects that another client has changed since the read, because the text's own commits are applied to it.

use std::collections::{BTreeMap, BTreeSet};

use coldq_aws::ObjectLocation;
use itertools::Itertools;
use parking_lot::Mutex;

use crate::versions::private_version::iterate_changed_keys;
use crate::{Catalog, DatasetVersion, ReadSet};

#[derive(Debug)]
struct LogEntry {
    catalog_root: ObjectLocation,
    expected_version: DatasetVersion,
    reads: ReadSet,
    /// The evaluated statements of the definitions that depend on `reads`, directly or through another definition.
    definitions: BTreeSet<String>,
}

#[derive(Debug, Default)]
pub struct ReadLog(Mutex<Vec<LogEntry>>);

/// Applies the changes from `old` to `new` to those values of `target` that equal the old ones.
fn advance_values<T: Clone + PartialEq>(
    old: &BTreeMap<String, T>,
    new: &BTreeMap<String, T>,
    target: &mut BTreeMap<String, T>,
) {
    for key in iterate_changed_keys(old, new) {
        if target.get(key) == old.get(key) {
            target.remove(key);
            target.extend(new.get(key).map(|value| (key.clone(), value.clone())));
        }
    }
}

impl LogEntry {
    fn is_input_of(&self, used_definitions: &[String]) -> bool {
        used_definitions.iter().any(|definition| self.definitions.contains(definition))
    }
}

impl ReadLog {
    /// Records that `definition` was computed from `used_definitions`, and from the reads of each catalog in `inputs`.
    pub fn record_definition(
        &self,
        definition: &str,
        used_definitions: &[String],
        inputs: impl IntoIterator<Item = (ObjectLocation, DatasetVersion, ReadSet)>,
    ) {
        let mut entries = self.0.lock();
        for entry in entries.iter_mut().filter(|entry| entry.is_input_of(used_definitions)) {
            entry.definitions.insert(definition.to_owned());
        }
        entries.extend(inputs.into_iter().map(|(catalog_root, expected_version, reads)| LogEntry {
            catalog_root,
            expected_version,
            reads,
            definitions: [definition.to_owned()].into(),
        }));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// `version` is the successor of `base` that the text has committed.
    pub(super) fn record_commit(&self, catalog_root: &ObjectLocation, base: &DatasetVersion, version: &DatasetVersion) {
        for entry in self.0.lock().iter_mut().filter(|entry| entry.catalog_root == *catalog_root) {
            let expected = &mut entry.expected_version;
            advance_values(&base.tables, &version.tables, &mut expected.tables);
            advance_values(&base.views, &version.views, &mut expected.views);
            advance_values(&base.materializations, &version.materializations, &mut expected.materializations);
            advance_values(&base.macros, &version.macros, &mut expected.macros);
        }
    }
}

impl Catalog {
    /// Checks a statement that removes rows of `table_name` in `version`. No other client may have changed that table
    /// since any definition read it, nor any input of `used_definitions`. The error describes a changed object.
    ///
    /// Returns the checked names, which must stay as in `version` until the statement is committed.
    pub fn check_logged_reads(
        &self,
        version: &DatasetVersion,
        table_name: &str,
        used_definitions: &[String],
    ) -> Result<ReadSet, String> {
        let (mut checked_reads, key) = (ReadSet::default(), table_name.to_ascii_lowercase());
        // A transaction's own changes are not committed yet.
        let version = self.private_version.as_ref().and_then(|private| private.get_snapshot()).unwrap_or(version);
        let Some(log) = &self.read_log else { return Ok(checked_reads) };
        for entry in log.0.lock().iter().filter(|entry| entry.catalog_root == self.root) {
            let reads = if entry.is_input_of(used_definitions) {
                entry.reads.clone()
            } else {
                ReadSet {
                    relation_names: entry.reads.relation_names.get(&key).cloned().into_iter().collect(),
                    ..ReadSet::default()
                }
            };
            reads.find_conflict(&entry.expected_version, version).map_or(Ok(()), Err)?;
            checked_reads.add_reads(reads);
        }
        self.private_version.iter().for_each(|private| private.record_reads(checked_reads.clone()));
        Ok(checked_reads)
    }

    /// Describes an input of `used_definitions` in another catalog that another client has changed, if there is one.
    /// No commit spans two catalogs, so a change after this call goes unnoticed.
    pub async fn find_external_conflict(&self, used_definitions: &[String]) -> crate::Result<Option<String>> {
        let Some(log) = &self.read_log else { return Ok(None) };
        let is_external = |entry: &&LogEntry| entry.catalog_root != self.root && entry.is_input_of(used_definitions);
        let roots =
            log.0.lock().iter().filter(is_external).map(|entry| entry.catalog_root.clone()).dedup().collect_vec();
        for root in roots {
            let catalog = Self { root, private_version: None, ..self.clone() };
            let version = catalog.load_version(None).await?;
            let conflict = (log.0.lock().iter().filter(is_external))
                .filter(|entry| entry.catalog_root == catalog.root)
                .find_map(|entry| entry.reads.find_conflict(&entry.expected_version, &version));
            if conflict.is_some() {
                return Ok(conflict);
            }
        }
        Ok(None)
    }
}
