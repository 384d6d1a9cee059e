//! The stored form of a table's record. [`super::version_format`] says how to add a field.

use std::collections::BTreeMap;

use arrow::datatypes::{DataType, Field, Schema};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use prost::Message;

use crate::manifests::manifest::ManifestStorage;
use crate::{
    CatalogError, ManifestRecord, PositionGaps, Result, SnapshotRecord, StoredPartitions, TableColumn, TableFormat,
    TableRecord, TableSettings,
};

/// The stored value of a format is its index.
const TABLE_FORMATS: [TableFormat; 3] = [TableFormat::DeltaLake, TableFormat::Iceberg, TableFormat::Hudi];

#[derive(Clone, PartialEq, Message)]
pub(super) struct TableMessage {
    #[prost(string, tag = 1)]
    url: String,
    #[prost(message, repeated, tag = 2)]
    columns: Vec<ColumnMessage>,
    #[prost(bytes = "bytes", repeated, tag = 3)]
    layouts: Vec<Bytes>,
    #[prost(uint64, repeated, tag = 4)]
    sort_hint: Vec<u64>,
    #[prost(uint64, tag = 5)]
    byte_count: u64,
    #[prost(message, repeated, tag = 6)]
    manifests: Vec<ManifestMessage>,
    #[prost(bytes = "bytes", repeated, tag = 7)]
    manifest_statistics: Vec<Bytes>,
    #[prost(message, optional, tag = 8)]
    snapshot: Option<SnapshotMessage>,
    #[prost(message, optional, tag = 9)]
    settings: Option<TableSettings>,
    #[prost(uint64, tag = 10)]
    deleted_row_count: u64,
    #[prost(btree_map = "uint64, uint64", tag = 14)]
    position_gaps: BTreeMap<u64, u64>,
    /// JSON.
    #[prost(bytes = "bytes", optional, tag = 15)]
    upgrade: Option<Bytes>,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct ColumnMessage {
    #[prost(string, tag = 1)]
    name: String,
    /// An Arrow IPC stream with one field.
    #[prost(bytes = "bytes", tag = 2)]
    data_type: Bytes,
    #[prost(bool, tag = 3)]
    is_partition: bool,
    #[prost(uint64, optional, tag = 4)]
    distinct_count_hint: Option<u64>,
    #[prost(bool, tag = 5)]
    is_declared: bool,
}

#[derive(Clone, PartialEq, Message)]
struct ManifestMessage {
    #[prost(uint64, tag = 1)]
    file_count: u64,
    #[prost(uint64, tag = 2)]
    row_group_count: u64,
    #[prost(uint64, tag = 3)]
    row_count: u64,
    #[prost(string, optional, tag = 4)]
    url: Option<String>,
    /// Used if there is no `url`.
    #[prost(bytes = "bytes", tag = 5)]
    inline_contents: Bytes,
    #[prost(uint64, repeated, tag = 6)]
    section_lengths: Vec<u64>,
}

#[derive(Clone, PartialEq, Message)]
struct SnapshotMessage {
    #[prost(uint32, tag = 1)]
    format_index: u32,
    #[prost(int64, optional, tag = 2)]
    id: Option<i64>,
    #[prost(bool, tag = 3)]
    is_pinned: bool,
    #[prost(fixed64, tag = 4)]
    schema_hash: u64,
    #[prost(uint64, tag = 5)]
    deleted_row_count: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct PartitionsMessage {
    /// Postcard: the segments, and the hash for which they are complete.
    #[prost(bytes = "bytes", tag = 1)]
    fingerprints: Bytes,
    #[prost(uint64, tag = 2)]
    column_index: u64,
    #[prost(message, optional, tag = 3)]
    table: Option<TableMessage>,
}

fn encode_format<T: PartialEq>(formats: &[T], format: &T) -> u32 {
    formats.iter().position(|other| other == format).expect("every format is listed") as u32
}

fn decode_format<T: Copy>(formats: &[T], format_index: u32) -> Result<T> {
    let create_error = || CatalogError::CorruptRecord(format!("format_index={format_index} is unknown"));
    formats.get(format_index as usize).copied().ok_or_else(create_error)
}

fn encode_type(data_type: DataType) -> Result<Bytes> {
    let schema = Schema::new(vec![Field::new("", data_type, true)]);
    Ok(StreamWriter::try_new(Vec::new(), &schema)?.into_inner()?.into())
}

fn decode_type(bytes: &[u8]) -> Result<DataType> {
    Ok(StreamReader::try_new(bytes, None)?.schema().field_with_name("")?.data_type().clone())
}

// Each record is destructured, so that a field without a stored form does not compile.

impl TableMessage {
    pub fn from_record(record: &TableRecord) -> Result<Self> {
        let TableRecord {
            url,
            columns,
            layouts,
            sort_hint,
            byte_count,
            deleted_row_count,
            position_gaps,
            manifests,
            manifest_statistics,
            snapshot,
            upgrade,
            settings,
        } = record.clone();
        Ok(Self {
            url: url.to_string(),
            columns: columns.into_iter().map(ColumnMessage::from_record).collect::<Result<_>>()?,
            layouts,
            sort_hint: sort_hint.into_iter().map(|index| index as u64).collect(),
            byte_count,
            deleted_row_count,
            position_gaps: position_gaps.0.into_iter().collect(),
            manifests: manifests.into_iter().map(ManifestMessage::from_record).collect(),
            manifest_statistics,
            snapshot: snapshot.map(SnapshotMessage::from_record),
            settings: (settings != TableSettings::default()).then_some(settings),
            upgrade: (upgrade != Default::default()).then(|| coldq_protocol::encode_record(&upgrade)),
        })
    }

    pub fn into_record(self) -> Result<TableRecord> {
        let upgrade = self.upgrade.as_deref().map(coldq_protocol::decode_record).transpose();
        Ok(TableRecord {
            url: self.url.parse().map_err(CatalogError::CorruptRecord)?,
            columns: self.columns.into_iter().map(ColumnMessage::into_record).collect::<Result<_>>()?,
            layouts: self.layouts,
            sort_hint: self.sort_hint.into_iter().map(|index| index as usize).collect(),
            byte_count: self.byte_count,
            deleted_row_count: self.deleted_row_count,
            position_gaps: PositionGaps(self.position_gaps.into_iter().collect()),
            manifests: self.manifests.into_iter().map(ManifestMessage::into_record).collect::<Result<_>>()?,
            manifest_statistics: self.manifest_statistics,
            snapshot: self.snapshot.map(SnapshotMessage::into_record).transpose()?,
            settings: self.settings.unwrap_or_default(),
            upgrade: upgrade.map_err(|error| CatalogError::CorruptRecord(error.to_string()))?.unwrap_or_default(),
        })
    }
}

impl PartitionsMessage {
    pub fn from_record(record: &StoredPartitions) -> Result<Self> {
        let StoredPartitions { segments, complete_hash, column_index, table } = record;
        Ok(Self {
            fingerprints: postcard::to_stdvec(&(segments, complete_hash))?.into(),
            column_index: *column_index as u64,
            table: table.as_deref().map(TableMessage::from_record).transpose()?,
        })
    }

    pub fn into_record(self) -> Result<StoredPartitions> {
        let (segments, complete_hash) = postcard::from_bytes(&self.fingerprints)?;
        let table = self.table.map(TableMessage::into_record).transpose()?.map(Into::into);
        Ok(StoredPartitions { segments, complete_hash, column_index: self.column_index as usize, table })
    }
}

impl ColumnMessage {
    pub fn from_record(record: TableColumn) -> Result<Self> {
        let TableColumn { name, data_type, is_partition, distinct_count_hint, is_declared } = record;
        Ok(Self { name, data_type: encode_type(data_type)?, is_partition, distinct_count_hint, is_declared })
    }

    pub fn into_record(self) -> Result<TableColumn> {
        let Self { name, data_type, is_partition, distinct_count_hint, is_declared } = self;
        Ok(TableColumn { name, data_type: decode_type(&data_type)?, is_partition, distinct_count_hint, is_declared })
    }
}

impl ManifestMessage {
    fn from_record(record: ManifestRecord) -> Self {
        let ManifestRecord {
            file_count,
            row_group_count,
            row_count,
            storage,
            section_lengths,
            legacy: _,
            catalog_root: _,
        } = record;
        let (url, inline_contents) = match storage {
            ManifestStorage::Inline(contents) => (None, contents),
            ManifestStorage::Object(location) => (Some(location.to_string()), Bytes::new()),
        };
        Self { file_count, row_group_count, row_count, url, inline_contents, section_lengths }
    }

    fn into_record(self) -> Result<ManifestRecord> {
        let Self { file_count, row_group_count, row_count, url, inline_contents, section_lengths } = self;
        let storage = match url {
            None => ManifestStorage::Inline(inline_contents),
            Some(url) => ManifestStorage::Object(url.parse().map_err(CatalogError::CorruptRecord)?),
        };
        Ok(ManifestRecord {
            file_count,
            row_group_count,
            row_count,
            storage,
            section_lengths,
            legacy: None,
            catalog_root: None,
        })
    }
}

impl SnapshotMessage {
    fn from_record(record: SnapshotRecord) -> Self {
        let SnapshotRecord { format, id, is_pinned, schema_hash, deleted_row_count } = record;
        Self { format_index: encode_format(&TABLE_FORMATS, &format), id, is_pinned, schema_hash, deleted_row_count }
    }

    fn into_record(self) -> Result<SnapshotRecord> {
        let Self { format_index, id, is_pinned, schema_hash, deleted_row_count } = self;
        Ok(SnapshotRecord {
            format: decode_format(&TABLE_FORMATS, format_index)?,
            id,
            is_pinned,
            schema_hash,
            deleted_row_count,
        })
    }
}
