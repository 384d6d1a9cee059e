//! Decodes a version record of format 1, 2 or 3. It corrects what the record alone shows to be wrong.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::DataType;
use bytes::Bytes;
use coldq_encoding::replace_leaf_types;
use itertools::Itertools;
use parquet::basic::{ConvertedType, LogicalType, Type as PhysicalType};
use parquet::schema::types::ColumnDescPtr;

use super::manifests::remove_bounds;
use super::records::{self, ManifestFormat, Table, TableAttributes, Version, VersionAttributes};
use super::{Origin, UpgradeState};
use crate::columns::column_types::merge_types;
use crate::columns::substituted_types::{is_uuid, list_stored_leaves};
use crate::encoding::{decode_record, get_decompressed_length};
use crate::manifests::manifest::ManifestStorage;
use crate::tables::table_builder::decode_layouts;
use crate::{
    Catalog, CatalogError, ColumnStatistics, DatasetVersion, FileColumn, FileLayout, ManifestRecord, Result,
    SnapshotRecord, TableColumn, TableRecord, decode_arrays, encode_arrays,
};

/// Formats 1 and 2 may hold gigabytes of unreferenced strings in the statistics of one column.
const MAX_STATISTICS_BYTES: u64 = 64 << 20;
/// Format 1 trusted the bounds of Polars and Arrow2, and did not record a file's writer. Both name the schema like this.
const POLARS_SCHEMA_NAME: &str = "root";
/// With these field IDs, format 3 marked the nested `BLOB`s of written files that it read as UUIDs.
const UUID_BLOB_FIELD_IDS: [i32; 2] = [i32::MIN, i32::MIN + 2];

impl Catalog {
    pub(crate) fn decode_legacy_version(&self, format: u32, record: &[u8]) -> Result<DatasetVersion> {
        let (version, mut attributes) = match format {
            1 => {
                let (number, time, id, tables): records::VersionHeader<records::Format1Table> = decode_record(record)?;
                let header = (number, time, id, tables.into_iter().map(|(name, table)| (name, table.into())).collect());
                (Version { header, views: BTreeMap::new(), macros: BTreeMap::new() }, VersionAttributes::default())
            }
            2 => (decode_record(record)?, VersionAttributes::default()),
            _ => {
                let (version, json): (Version, Bytes) = decode_record(record)?;
                let attributes = coldq_protocol::decode_record(&json);
                (version, attributes.map_err(|error| CatalogError::CorruptRecord(error.to_string()))?)
            }
        };
        let (number, created_unix_ms, _, tables) = version.header;
        let decode_table = |(name, table): (String, Table)| {
            let attributes = attributes.tables.remove(&name).unwrap_or_default();
            let record = self.decode_legacy_table(format, &name, table, attributes)?;
            Ok((name, Arc::new(record)))
        };
        Ok(DatasetVersion {
            number,
            created_unix_ms,
            // Any such version may have committed a listing of any table.
            listing_numbers: tables.keys().map(|name| (name.to_ascii_lowercase(), number)).collect(),
            tables: tables.into_iter().map(decode_table).collect::<Result<_>>()?,
            views: restore_definition_keys(version.views),
            macros: restore_definition_keys(version.macros),
            ..DatasetVersion::default()
        })
    }

    fn decode_legacy_table(
        &self,
        format: u32,
        name: &str,
        table: Table,
        attributes: TableAttributes,
    ) -> Result<TableRecord> {
        // Every command that changes a table builds its last manifest again.
        let listing_format = match table.manifests.last() {
            Some((_, ManifestFormat::Version1 { .. })) => 1,
            Some((_, ManifestFormat::Version3)) if !attributes.has_unchecked_names => 3,
            _ => 2,
        };
        let may_have_url_columns = format == 2 && listing_format == 2 || attributes.requires_refresh;
        let catalog_keys = match may_have_url_columns && table.snapshot.is_none() {
            true => list_catalog_keys(&table)?.into_iter().chain([self.root.key.clone()]).collect(),
            false => Vec::new(),
        };
        let layouts = decode_layouts(&table.layouts)?;
        let mut record = TableRecord {
            url: table.url,
            columns: table.columns.into_iter().map_into().collect(),
            layouts: table.layouts,
            sort_hint: table.sort_hint,
            byte_count: table.byte_count,
            deleted_row_count: 0,
            position_gaps: Default::default(),
            manifests: table.manifests.into_iter().map(|(manifest, _)| decode_manifest(manifest)).collect(),
            manifest_statistics: table.manifest_statistics,
            snapshot: table.snapshot.map(
                |records::Snapshot { format, id, is_pinned, schema_hash, deleted_row_count }| SnapshotRecord {
                    format,
                    id,
                    is_pinned,
                    schema_hash,
                    deleted_row_count,
                },
            ),
            settings: Default::default(),
            upgrade: UpgradeState {
                outdated_format: (listing_format < 3).then_some(listing_format),
                ..UpgradeState::default()
            },
        };
        record.columns = record.columns.iter().map(|column| correct_nested_type(&record, column, &layouts)).collect();

        let is_unbounded = |layout: &FileLayout| {
            listing_format == 1 && layout.schema.name() == POLARS_SCHEMA_NAME
                || !attributes.has_checked_categoricals && has_fastparquet_schema(layout)
        };
        let unbounded_layouts = layouts.iter().positions(is_unbounded).collect_vec();
        let unbounded_columns = record.columns.iter().positions(|column| {
            // A nested column has no bounds, but their nulls have its uncorrected type.
            column.data_type.is_nested()
                || listing_format == 2 && has_converted_bounds(&record, column, &layouts)
                || unbounded_layouts.iter().any(|&index| layouts[index].find_column(&column.name).is_some())
        });
        let url_columns =
            record.columns.iter().filter(|column| catalog_keys.iter().any(|key| column.is_in_directory(key)));
        let origin = Origin {
            table_name: name.to_owned(),
            absent_columns: attributes.absent_columns.into_iter().map_into().collect(),
            listing_format,
            unbounded_columns: unbounded_columns.collect(),
            unbounded_layouts: unbounded_layouts.iter().map(|&index| index as u32).collect(),
            url_columns: url_columns.map(|column| column.name.to_ascii_lowercase()).collect(),
            deleted_originals: attributes.deleted_originals,
            restored_originals: attributes.restored_originals,
            is_accepted: false,
        };
        for (index, (bytes, column)) in record.manifest_statistics.iter_mut().zip(&record.columns).enumerate() {
            let mut statistics = if get_decompressed_length(bytes) > Some(MAX_STATISTICS_BYTES) {
                ColumnStatistics::create_unknown(&column.data_type, record.manifests.len())
            } else if origin.unbounded_columns.contains(&index) {
                ColumnStatistics::from_arrays(&decode_arrays(bytes)?)
            } else {
                continue;
            };
            remove_bounds(&mut statistics, &column.data_type)?;
            *bytes = encode_arrays(statistics.to_arrays())?.into();
        }
        record.upgrade.origin = Some(origin);
        record.upgrade.original_layouts = attributes.original_layouts.unwrap_or_default();
        Ok(record)
    }
}

fn decode_manifest(manifest: records::Manifest) -> ManifestRecord {
    let records::Manifest { file_count, row_group_count, row_count, storage, section_lengths } = manifest;
    let storage = match storage {
        records::ManifestStorage::Inline(bytes) => ManifestStorage::Inline(bytes),
        records::ManifestStorage::Object(location) => ManifestStorage::Object(location),
    };
    ManifestRecord {
        file_count,
        row_group_count,
        row_count,
        storage,
        section_lengths,
        legacy: None,
        catalog_root: None,
    }
}

/// Returns keys under the root that the catalog had when `table` was written.
fn list_catalog_keys(table: &Table) -> Result<Vec<String>> {
    let list_keys = |(manifest, _): &(records::Manifest, _)| match &manifest.storage {
        records::ManifestStorage::Object(location) => Ok(vec![location.key.clone()]),
        records::ManifestStorage::Inline(bytes) => {
            let section = manifest.section_lengths.first().and_then(|&length| bytes.get(..length as usize));
            let files: Vec<records::File> = decode_record(section.unwrap_or_default())?;
            Ok(files
                .into_iter()
                .map(crate::DataFile::from)
                .filter(|file| file.is_written())
                .map(|file| file.key)
                .collect())
        }
    };
    table.manifests.iter().map(list_keys).flatten_ok().collect()
}

/// Formats 1 and 2 gave a nested UUID or enum the type `BLOB`. It is text, unless a written file stores such a `BLOB`.
fn correct_nested_type(record: &TableRecord, column: &TableColumn, layouts: &[FileLayout]) -> TableColumn {
    if !column.data_type.is_nested() || column.is_declared && !record.is_declared_implicitly(column) {
        return column.clone();
    }
    let is_marked = |leaf: &ColumnDescPtr| {
        let info = leaf.self_type().get_basic_info();
        info.has_id() && UUID_BLOB_FIELD_IDS.contains(&info.id())
    };
    let mut stored_leaves = list_stored_leaves(column, layouts).into_iter();
    let data_type = replace_leaf_types(&column.data_type, |leaf_type| match stored_leaves.next().unwrap_or_default() {
        leaves if leaves.iter().any(is_marked) => DataType::BinaryView,
        leaves if leaf_type.is_binary() && !leaves.is_empty() && leaves.iter().all(is_uuid_or_enum) => {
            DataType::Utf8View
        }
        _ => leaf_type.clone(),
    });
    TableColumn { data_type, ..column.clone() }
}

pub(super) fn is_uuid_or_enum(leaf: &ColumnDescPtr) -> bool {
    is_uuid(leaf) || leaf.converted_type() == ConvertedType::ENUM
}

/// Format 2 rounded the bounds of a column whose declared type is narrower than a file's, and converted the offset of a
/// directory's time to UTC.
fn has_converted_bounds(record: &TableRecord, column: &TableColumn, layouts: &[FileLayout]) -> bool {
    let is_narrowed = |file_column: &FileColumn| match (&file_column.sql_type, &column.data_type) {
        (DataType::Timestamp(file_unit, _), DataType::Timestamp(unit, _)) => file_unit > unit,
        (file_type, declared_type) => merge_types(file_type, declared_type).as_ref() != Some(declared_type),
    };
    let mut file_columns = layouts.iter().filter_map(|layout| Some(&layout.columns[layout.find_column(&column.name)?]));
    let is_directory_time = column.is_partition && column.data_type.is_temporal() && record.snapshot.is_none();
    column.is_declared && (is_directory_time || file_columns.any(is_narrowed))
}

/// Returns true if fastparquet, whose bounds of categoricals formats 1 and 2 trusted, may have written a file with
/// `layout`. That writer gives each number a `type_length`. Unlike pyarrow, which names its root `schema` too, it gives
/// text only a converted type. Its bounds of text were never used.
fn has_fastparquet_schema(layout: &FileLayout) -> bool {
    let is_time = |column: &FileColumn| column.stored_type.is_temporal();
    let is_number = |column: &FileColumn| column.stored_type.is_numeric() || column.stored_type == DataType::Boolean;
    let has_width =
        |leaf: &ColumnDescPtr| leaf.physical_type() != PhysicalType::FIXED_LEN_BYTE_ARRAY && leaf.type_length() > 0;
    let has_string_type = |leaf: &ColumnDescPtr| leaf.logical_type_ref() == Some(&LogicalType::String);
    let has_only_times = !layout.columns.iter().any(is_number)
        && layout.columns.iter().any(is_time)
        && !layout.schema.columns().iter().any(has_string_type);
    layout.schema.name() == "schema" && (has_only_times || layout.schema.columns().iter().any(has_width))
}

/// The keys of format 2 are in Unicode lowercase, but names match without regard to the case of ASCII letters only.
fn restore_definition_keys(statements: BTreeMap<String, String>) -> BTreeMap<String, String> {
    let restore_key = |(key, statement): (String, String)| {
        (parse_definition_name(&statement).map_or(key, |name| name.to_ascii_lowercase()), statement)
    };
    statements.into_iter().map(restore_key).collect()
}

/// Returns the first quoted identifier of a view's or macro's statement, which is its name.
fn parse_definition_name(statement: &str) -> Option<String> {
    let (mut name, mut rest) = (String::new(), statement.split_once('"')?.1);
    loop {
        let (part, tail) = rest.split_once('"')?;
        name += part;
        let Some(tail) = tail.strip_prefix('"') else { return Some(name) };
        name.push('"');
        rest = tail;
    }
}

#[cfg(test)]
mod tests {
    use coldq_aws::{InMemoryStore, ObjectLocation};

    use super::*;

    /// The header of a Zstandard frame with 5 GiB of content.
    const OVERSIZED_FRAME: [u8; 13] = [0x28, 0xB5, 0x2F, 0xFD, 0xE0, 0, 0, 0, 0x40, 1, 0, 0, 0];

    #[test]
    fn oversized_statistics_become_unknown() -> Result<()> {
        let url = ObjectLocation::new("bucket", "t/");
        let column = postcard::to_stdvec(&TableColumn::new("symbol", DataType::Utf8View))?;
        let storage = records::ManifestStorage::Object(url.clone());
        let manifest =
            records::Manifest { file_count: 1, row_group_count: 1, row_count: 1, storage, section_lengths: Vec::new() };
        let table = Table {
            url: url.clone(),
            columns: vec![postcard::from_bytes(&column)?],
            layouts: Vec::new(),
            sort_hint: Vec::new(),
            byte_count: 0,
            manifests: vec![(manifest, ManifestFormat::Version2)],
            manifest_statistics: vec![OVERSIZED_FRAME.to_vec().into()],
            snapshot: None,
        };
        let catalog = Catalog::new(Arc::new(InMemoryStore::new()), &url);
        let record = catalog.decode_legacy_table(2, "t", table, TableAttributes::default())?;
        assert_eq!(record.describe_manifests(&[0])?.columns[0].minimums.null_count(), 1);
        Ok(())
    }
}
