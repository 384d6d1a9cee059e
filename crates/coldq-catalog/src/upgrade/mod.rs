//! Reads and converts catalog formats 1 to 3. No other module knows them.
//!
//! Decoding gives each table a record with its stored scan list, and takes no request. The first command that changes a
//! table converts it: [`conversion`] derives its base files, parts and remembered files.
//!
//! Invariant: a column that formats 1 and 2 may have misread is never scanned, until a refresh has read the originals
//! again or the user has accepted the stored values. Only metadata decides which columns those are.

mod conversion;
mod decoding;
mod first_refresh;
mod manifests;
mod misindexed_tables;
mod misread_columns;
mod mistyped_columns;
mod records;
mod writes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::DataType;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use self::first_refresh::UNKNOWN_SIZE;
pub(crate) use self::manifests::LegacyManifest;
use crate::{Catalog, CatalogError, DatasetVersion, ResolveSnapshot, Result, TableColumn, TableRecord};

/// Why each column may be wrong, by its name in lowercase.
type Refusals = BTreeMap<String, String>;

/// The key in [`Refusals`] that refuses every scan, because the table may have the wrong files. It names no column.
const ALL_ROWS: &str = "ALL ROWS";

/// What a table has inherited from an earlier format. The default is nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct UpgradeState {
    /// Set until the table is converted.
    origin: Option<Origin>,
    /// The layouts that show the UUIDs and zoned times of originals. Format 2 copied those as text and plain times.
    pub original_layouts: Vec<Bytes>,
    /// The format, 1 or 2, that indexed the table's files, until a refresh reads them again.
    outdated_format: Option<u32>,
    /// These are refused until that refresh.
    outdated_columns: Refusals,
    /// Until that refresh, the key of each original that the conversion retired without a record of its deletion,
    /// with any size from a manifest of format 2. Its rows may be in another file.
    retired_originals: BTreeMap<String, Option<u64>>,
    /// Until that refresh, true if format 2 may have listed the table's files after one of those was deleted.
    has_missing_originals: bool,
    /// These are refused until the user accepts their stored values.
    unverified_columns: Refusals,
    /// The lowercase names of the columns in which a written base file has UUIDs as text. They are refused as `BLOB`s.
    uuid_text_columns: BTreeSet<String>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Origin {
    table_name: String,
    /// Columns with a declared type that no file has at present.
    absent_columns: Vec<TableColumn>,
    /// The format of the release that last listed the table's files, or created the table.
    listing_format: u32,
    /// The indices of the columns whose stored bounds may be wrong.
    unbounded_columns: Vec<usize>,
    /// The indices of the layouts whose files may have been indexed with wrong bounds.
    unbounded_layouts: Vec<u32>,
    /// The columns in which written files took a `name=value` directory of the catalog's URL for their value.
    url_columns: Vec<String>,
    /// See [`records::TableAttributes`].
    deleted_originals: Option<String>,
    restored_originals: Option<String>,
    /// True if the user has accepted the stored values.
    is_accepted: bool,
}

impl UpgradeState {
    pub fn needs_conversion(&self) -> bool {
        self.origin.is_some()
    }

    pub fn has_outdated_index(&self) -> bool {
        self.outdated_format.is_some()
    }

    /// Returns true if every column is marked as declared, although the user has declared none.
    pub fn has_implicit_declarations(&self) -> bool {
        self.outdated_format == Some(1)
    }

    fn accept_stored_values(&mut self) {
        (self.outdated_columns, self.unverified_columns, self.uuid_text_columns) = Default::default();
        self.origin.iter_mut().for_each(|origin| origin.is_accepted = true);
    }
}

impl TableRecord {
    /// Fails if a scan of `columns` may give wrong values. Call [`Catalog::open_table`] first.
    pub fn check_columns(&self, table_name: &str, columns: &[TableColumn]) -> Result<()> {
        let UpgradeState { outdated_columns, unverified_columns, uuid_text_columns, .. } = &self.upgrade;
        let table = table_name.to_owned();
        if let Some(cause) = outdated_columns.get(ALL_ROWS) {
            return Err(CatalogError::OutdatedValues { table, subject: "the files".into(), cause: cause.clone() });
        }
        if let Some(cause) = unverified_columns.get(ALL_ROWS) {
            return Err(CatalogError::UnverifiedValues { table, subject: "the files".into(), cause: cause.clone() });
        }
        for column in columns {
            let name = column.name.to_ascii_lowercase();
            let has_uuid_text = column.data_type == DataType::BinaryView && uuid_text_columns.contains(&name);
            let uuid_cause = has_uuid_text.then(|| misread_columns::UUID_CAUSE.to_owned());
            if let Some(cause) = unverified_columns.get(&name).cloned().or(uuid_cause) {
                return Err(CatalogError::UnverifiedValues {
                    table,
                    subject: format!("column `{}`", column.name),
                    cause,
                });
            } else if let Some(cause) = outdated_columns.get(&name).cloned() {
                return Err(CatalogError::OutdatedValues {
                    table,
                    subject: format!("column `{}`", column.name),
                    cause,
                });
            }
        }
        Ok(())
    }
}

impl Catalog {
    /// Prepares `record` for a query. Only a table that is not yet converted takes requests.
    pub async fn open_table(
        &self,
        record: &mut Arc<TableRecord>,
        version_number: u64,
        accepts_stored_values: bool,
        resolve_snapshot: ResolveSnapshot,
    ) -> Result<()> {
        let mut upgrade = record.upgrade.clone();
        if let Some(origin) = &record.upgrade.origin {
            upgrade.outdated_columns = self.find_misindexed_columns(record, origin).await?;
            upgrade.outdated_columns.extend(self.check_log(record, resolve_snapshot).await?);
            if misread_columns::may_have_misread_columns(record, origin)?
                && let history = self.read_format_2_history((&origin.table_name, record), version_number).await?
                && history.has_evidence()
            {
                let writes = self.read_legacy_writes(record).await?;
                upgrade.original_layouts.extend(history.list_original_layouts(origin, &writes));
                for write in &writes {
                    upgrade.outdated_columns.extend(history.find_misread_columns(record, write)?);
                }
            }
        }
        if accepts_stored_values || upgrade.origin.as_ref().is_some_and(|origin| origin.is_accepted) {
            upgrade.accept_stored_values();
        }
        if upgrade != record.upgrade {
            Arc::make_mut(record).upgrade = upgrade;
        }
        Ok(())
    }

    /// Commits a version in which the table `name` is read as it is stored, and returns its number. Returns `None` if
    /// no column of the table can be refused.
    pub async fn accept_stored_values(&self, name: &str) -> Result<Option<u64>> {
        let edit_version = async |mut version: DatasetVersion| {
            let table = version.find_table_mut(name).ok_or_else(|| CatalogError::TableNotFound(name.to_owned()))?;
            let previous_state = table.upgrade.clone();
            Arc::make_mut(table).upgrade.accept_stored_values();
            Ok((table.upgrade != previous_state).then_some(version))
        };
        self.update_version(self.load_version(None).await?, edit_version).await
    }
}
