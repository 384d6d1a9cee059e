//! Lists the files of an Iceberg snapshot from its manifests.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use coldq_aws::GetOptions;
use coldq_catalog::{CatalogError, Snapshot, SnapshotFile, SnapshotRequest, TableLog};
use futures::{StreamExt, TryStreamExt};
use iceberg::spec::{
    DataContentType, DataFile, DataFileFormat, Manifest, ManifestFile, ManifestMetadata, Schema, StructType, Transform,
    Type,
};
use itertools::Itertools;
use tokio::task::spawn_blocking;

use crate::deleted_rows::DeletedRowEncoder;
use crate::iceberg_deletes::DeleteIndex;
use crate::iceberg_manifest_list::read_manifest_list;
use crate::iceberg_metadata::{IcebergTable, parse_manifest};
use crate::iceberg_schema::{convert_schema, format_literal};
use crate::{CONCURRENT_READ_COUNT, check_other_logs};

pub async fn read_snapshot(request: &SnapshotRequest) -> Result<Snapshot> {
    check_other_logs(request, &[])?;
    let table = &IcebergTable::open(request).await?;
    let metadata = &table.metadata;
    // A schema change creates no snapshot, so the current schema may be newer than that of the current snapshot.
    let (snapshot, schema) = match request.snapshot_id {
        None => (metadata.current_snapshot(), metadata.current_schema().clone()),
        Some(id) => {
            let snapshot = metadata.snapshot_by_id(id).with_context(|| format!("it has no snapshot {id}"))?;
            (Some(snapshot), snapshot.schema(metadata)?)
        }
    };
    let fields = convert_schema(&schema, metadata)?;
    let Some(snapshot) = snapshot else { return Ok(Snapshot::new(request, None, fields, Vec::new())?) };
    ensure!(snapshot.encryption_key_id().is_none(), "table encryption is not supported");
    let list = read_manifest_list(&request.log, table, snapshot).await?;
    let read_manifest = |listed: ManifestFile| async move {
        let partitions = metadata.partition_spec_by_id(listed.partition_spec_id).map(|spec| spec.fields());
        // Writers escape such a name in a manifest, and the Iceberg crate then fails to find the field.
        if let Some(partition) = partitions.into_iter().flatten().find(|partition| !is_avro_name(&partition.name)) {
            bail!("the partition field `{}` is not supported, because its name is not valid in Avro", partition.name);
        }
        let bytes = table.read_file(&listed.manifest_path, GetOptions::default()).await?;
        let byte_count = bytes.len();
        let manifest = spawn_blocking(move || parse_manifest(&bytes)).await?.map_err(|error| {
            anyhow!("the manifest `{}` is invalid, or has an unsupported encoding: {error}", listed.manifest_path)
        })?;
        check_is_complete(&request.log, &manifest, byte_count, &listed)?;
        anyhow::Ok((manifest, listed.sequence_number))
    };
    let live_manifests =
        list.consume_entries().into_iter().filter(|listed| listed.has_added_files() || listed.has_existing_files());
    let mut manifests =
        futures::stream::iter(live_manifests.map(read_manifest).collect_vec()).buffer_unordered(CONCURRENT_READ_COUNT);

    let (mut files, mut deletes) = (Vec::new(), DeleteIndex::default());
    while let Some((manifest, inherited_sequence_number)) = manifests.try_next().await? {
        for entry in manifest.entries().iter().filter(|entry| entry.is_alive()) {
            let (file, path) = (entry.data_file(), entry.file_path());
            let sequence_number = entry.sequence_number().unwrap_or(inherited_sequence_number);
            if file.content_type() != DataContentType::Data {
                deletes.add_delete_file(file.clone(), sequence_number);
                continue;
            }
            let format = file.file_format();
            ensure!(format == DataFileFormat::Parquet, "{format} data files, such as `{path}`, are not supported");
            deletes.add_data_file(path, files.len(), sequence_number);
            let constants = list_constants(file, manifest.metadata(), &schema)?;
            let nested_constants = list_nested_constants(file, manifest.metadata(), &schema)?;
            files.push((
                table.locate_file(path)?,
                SnapshotFile { constants, nested_constants, ..SnapshotFile::default() },
            ));
        }
    }
    let mut encoder = DeletedRowEncoder::default();
    for (file_index, rows) in deletes.read_deleted_rows(table).await? {
        encoder.set_deleted_rows(&mut files[file_index].1, rows)?;
    }
    Ok(Snapshot::new(request, Some(snapshot.snapshot_id()), fields, files)?)
}

/// The length alone does not show a truncation, because tools that rewrite a copied table's paths leave it outdated.
fn check_is_complete(log: &TableLog, manifest: &Manifest, byte_count: usize, listed: &ManifestFile) -> Result<()> {
    let file_count = manifest.entries().iter().filter(|entry| entry.is_alive()).count() as u64;
    let has_all_files = (listed.added_files_count.zip(listed.existing_files_count))
        .is_some_and(|(added_count, existing_count)| file_count >= u64::from(added_count) + u64::from(existing_count));
    ensure!(
        has_all_files || byte_count as i64 >= listed.manifest_length,
        CatalogError::IncompleteSnapshot {
            log: log.clone(),
            cause: format!(
                "the manifest `{}` is truncated: it has {byte_count} bytes, but manifest_length={}",
                listed.manifest_path, listed.manifest_length
            )
        }
    );
    Ok(())
}

fn is_avro_name(name: &str) -> bool {
    !name.starts_with(char::is_numeric) && name.chars().all(|character| character.is_alphanumeric() || character == '_')
}

/// Returns the values of the columns that `file` may lack: that of an identity partition, or else the initial default.
fn list_constants(
    file: &DataFile,
    manifest: &ManifestMetadata,
    schema: &Schema,
) -> Result<Vec<(String, Option<Vec<u8>>)>> {
    let mut constants = BTreeMap::new();
    for field in schema.as_struct().fields() {
        if let Some(value) = &field.initial_default {
            constants.insert(field.name.clone(), Some(format_literal(value, &field.field_type)?));
        }
    }
    for (partition, value) in manifest.partition_spec().fields().iter().zip(file.partition().iter()) {
        if partition.transform == Transform::Identity
            && let Some(field) = schema.as_struct().field_by_id(partition.source_id)
        {
            // The value has the type that the column had when the manifest was written.
            let value_type = &manifest.schema().field_by_id(field.id).unwrap_or(field).field_type;
            constants.insert(field.name.clone(), value.map(|value| format_literal(value, value_type)).transpose()?);
        }
    }
    Ok(constants.into_iter().collect())
}

/// Returns the paths and the identity partition values of struct fields, apart from NULL.
fn list_nested_constants(
    file: &DataFile,
    manifest: &ManifestMetadata,
    schema: &Schema,
) -> Result<Vec<(Vec<String>, Vec<u8>)>> {
    let mut constants = Vec::new();
    for (partition, value) in manifest.partition_spec().fields().iter().zip(file.partition().iter()) {
        if partition.transform == Transform::Identity
            && let Some((value, field)) = value.zip(manifest.schema().field_by_id(partition.source_id))
            && let Some(path) = find_field_path(schema.as_struct(), field.id).filter(|path| path.len() > 1)
        {
            constants.push((path, format_literal(value, &field.field_type)?));
        }
    }
    Ok(constants)
}

fn find_field_path(fields: &StructType, id: i32) -> Option<Vec<String>> {
    fields.fields().iter().find_map(|field| match field.field_type.as_ref() {
        _ if field.id == id => Some(vec![field.name.clone()]),
        Type::Struct(children) => Some([vec![field.name.clone()], find_field_path(children, id)?].concat()),
        _ => None,
    })
}
