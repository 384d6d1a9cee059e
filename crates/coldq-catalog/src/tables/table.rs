//! The record of one table in a dataset version.

use arrow::datatypes::{DataType, Field, Schema};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use coldq_aws::ObjectLocation;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::upgrade::UpgradeState;
use crate::{CatalogError, Containers, ManifestRecord, PositionGaps, Result, SnapshotRecord, TableOrder};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableColumn {
    pub name: String,
    #[serde(serialize_with = "serialize_type", deserialize_with = "deserialize_type")]
    pub data_type: DataType,
    /// True if a `name=value` directory, where a file has one, overrides the file's column of that name.
    pub is_partition: bool,
    pub distinct_count_hint: Option<u64>,
    /// True if the user chose `data_type`, and so accepts that it rounds values.
    pub is_declared: bool,
}

impl TableColumn {
    pub fn new(name: impl Into<String>, data_type: DataType) -> Self {
        Self { name: name.into(), data_type, is_partition: false, distinct_count_hint: None, is_declared: false }
    }

    /// Returns `prefix`, with as many `#` appended as make it differ from the names of `columns` in any letter case.
    pub fn create_unused_name(columns: &[Self], prefix: &str) -> String {
        let mut name = prefix.to_owned();
        while columns.iter().any(|column| column.name.eq_ignore_ascii_case(&name)) {
            name.push('#');
        }
        name
    }
}

pub(crate) fn find_column<'a>(columns: &'a [TableColumn], name: &str) -> Option<&'a TableColumn> {
    columns.iter().find(|column| column.name.eq_ignore_ascii_case(name))
}

/// Arrow IPC is the stable encoding of a type.
fn serialize_type<S: Serializer>(data_type: &DataType, serializer: S) -> Result<S::Ok, S::Error> {
    let field = Field::new("", data_type.clone(), true);
    let schema = Schema::new(vec![field]);
    let mut writer = StreamWriter::try_new(Vec::new(), &schema).map_err(serde::ser::Error::custom)?;
    writer.flush().map_err(serde::ser::Error::custom)?;
    serializer.serialize_bytes(writer.get_ref())
}

fn deserialize_type<'de, D: Deserializer<'de>>(deserializer: D) -> Result<DataType, D::Error> {
    let bytes = Bytes::deserialize(deserializer)?;
    let reader = StreamReader::try_new(&bytes[..], None).map_err(serde::de::Error::custom)?;
    Ok(reader.schema().field(0).data_type().clone())
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TableRecord {
    /// The files were found under this location.
    pub url: ObjectLocation,
    pub columns: Vec<TableColumn>,
    /// The distinct results of [`crate::FileLayout::encode`]. See also [`Self::keep_substituted_types`].
    pub layouts: Vec<Bytes>,
    /// The columns by which each file's rows are declared, or appear, to ascend. Nothing has checked it.
    pub sort_hint: Vec<usize>,
    pub byte_count: u64,
    /// The rows in the scan list's bitmaps, unless `snapshot` counts them.
    pub(crate) deleted_row_count: u64,
    pub position_gaps: PositionGaps,
    /// The scan list.
    pub manifests: Vec<ManifestRecord>,
    /// For each column, its encoded statistics per manifest.
    pub(crate) manifest_statistics: Vec<Bytes>,
    /// Set if a Delta Lake or Iceberg log names the files.
    pub snapshot: Option<SnapshotRecord>,
    pub(crate) upgrade: UpgradeState,
    pub settings: TableSettings,
}

/// The fields of a table's record that only writers use.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct TableSettings {
    /// The chunks of the table's [`crate::TableState`].
    #[prost(string, repeated, tag = "1")]
    pub(crate) state_names: Vec<String>,
    /// The order that `table optimize` was last given.
    #[prost(message, optional, tag = "2")]
    pub order: Option<TableOrder>,
    /// True if `table add` was given `--missing-files drop`.
    #[prost(bool, tag = "3")]
    pub drops_missing_files: bool,
    /// See [`crate::SnapshotSelection::has_plain_files`].
    #[prost(bool, tag = "4")]
    pub has_plain_files: bool,
    /// True if a `DELETE` has ever changed the table.
    #[prost(bool, tag = "8")]
    pub(crate) has_deletions: bool,
    /// The last `--day-column`.
    #[prost(string, optional, tag = "9")]
    pub(crate) day_column: Option<String>,
    /// The columns to which no file gave a type at the last refresh.
    #[prost(string, repeated, tag = "5")]
    pub(crate) untyped_columns: Vec<String>,
}

impl TableRecord {
    /// Returns true if only the files differ. Each `CREATE TABLE` gives its table a new URL.
    pub fn is_same_table(&self, other: &Self) -> bool {
        self.url.join("") == other.url.join("") && self.list_column_types() == other.list_column_types()
    }

    pub fn check_is_writable(&self) -> Result<()> {
        if self.snapshot.is_some() {
            return Err(CatalogError::ReadOnlyTable(self.url.clone()));
        }
        Ok(())
    }

    pub fn get_row_count(&self) -> u64 {
        let stored_count: u64 = self.manifests.iter().map(|manifest| manifest.row_count).sum();
        stored_count.saturating_sub(self.count_deleted_rows())
    }

    fn count_deleted_rows(&self) -> u64 {
        self.snapshot.map_or(self.deleted_row_count, |snapshot| snapshot.deleted_row_count)
    }

    /// Returns true if a file of the scan list has a bitmap.
    pub fn has_deleted_rows(&self) -> bool {
        self.count_deleted_rows() > 0
    }

    pub fn list_column_types(&self) -> Vec<(String, DataType)> {
        self.columns.iter().map(|column| (column.name.clone(), column.data_type.clone())).collect()
    }

    pub fn get_file_count(&self) -> u64 {
        self.manifests.iter().map(|manifest| manifest.file_count).sum()
    }

    /// Returns one container for each manifest.
    pub fn describe_manifests(&self, column_indices: &[usize]) -> Result<Containers> {
        let row_counts = self.manifests.iter().map(|manifest| manifest.row_count).collect();
        Containers::decode_columns(row_counts, column_indices.iter().map(|&index| &self.manifest_statistics[index]))
    }
}
