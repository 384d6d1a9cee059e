//! Replays a Delta Lake log with Delta Kernel, which refuses the reader features that it does not know.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use arrow::datatypes::DataType as ArrowType;
use coldq_aws::ObjectLocation;
use coldq_catalog::{FieldType, Snapshot, SnapshotField, SnapshotFile, SnapshotRequest, TableFormat};
use delta_kernel::engine::arrow_conversion::TryFromKernel;
use delta_kernel::log_segment::LogSegment;
use delta_kernel::scan::StatsOptions;
use delta_kernel::scan::state::ScanFile;
use delta_kernel::schema::{DataType, PrimitiveType, StructType};
use delta_kernel::table_features::ColumnMappingMode;
use delta_kernel::{Engine, SnapshotRef};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use percent_encoding::percent_decode_str;
use roaring::RoaringTreemap;
use tokio::task::spawn_blocking;
use url::Url;

use crate::deleted_rows::DeletedRowEncoder;
use crate::delta_engine::LogEngine;
use crate::{CONCURRENT_READ_COUNT, check_other_logs, parse_location};

pub async fn read_snapshot(request: &Arc<SnapshotRequest>) -> Result<Snapshot> {
    let engine: Arc<dyn Engine> = Arc::new(LogEngine::new(request));
    let (snapshot, scan_files) = spawn_blocking({
        let (engine, request) = (Arc::clone(&engine), Arc::clone(request));
        move || replay_log(engine.as_ref(), &request)
    })
    .await??;
    let configuration = snapshot.table_configuration();
    check_other_logs(request, &list_derived_formats(configuration.metadata().configuration()))?;
    let fields = convert_fields(&snapshot.schema(), configuration.column_mapping_mode())?;
    let partition_fields =
        fields.iter().filter(|field| configuration.logical_partition_columns().contains(&field.name)).collect_vec();
    let mut files = Vec::new();
    for ScanFile { path, partition_values, .. } in &scan_files {
        let path = percent_decode_str(path).decode_utf8()?;
        let is_absolute = path
            .split('/')
            .next()
            .is_some_and(|first| first.is_empty() || first.ends_with(':') && !first.contains('='));
        let location = if is_absolute { parse_location(&path)? } else { request.log.root.join(&path) };
        // The protocol reads an empty value as NULL, whatever the type.
        let get_constant = |field: &&SnapshotField| {
            let value = partition_values.get(&field.stored_names[0]).filter(|value| !value.is_empty());
            (field.name.clone(), value.map(|value| value.clone().into_bytes()))
        };
        let constants = partition_fields.iter().map(get_constant).collect();
        files.push((location, SnapshotFile { constants, ..SnapshotFile::default() }));
    }

    let vectors = scan_files.into_iter().map(|file| file.dv_info).enumerate().filter(|(_, vector)| vector.has_vector());
    let reads = futures::stream::iter(vectors.collect_vec()).map(|(file_index, vector)| {
        let (engine, root) = (Arc::clone(&engine), snapshot.table_root().clone());
        spawn_blocking(move || {
            let rows = vector.get_row_indexes(engine.as_ref(), &root)?;
            anyhow::Ok((file_index, rows.into_iter().flatten().collect::<RoaringTreemap>()))
        })
    });
    let (mut reads, mut encoder) = (reads.buffer_unordered(CONCURRENT_READ_COUNT), DeletedRowEncoder::default());
    while let Some((file_index, rows)) = reads.try_next().await?.transpose()? {
        encoder.set_deleted_rows(&mut files[file_index].1, rows)?;
    }
    Ok(Snapshot::new(request, Some(snapshot.version().try_into()?), fields, files)?)
}

/// Returns the formats whose logs UniForm generates, some time after each commit.
fn list_derived_formats(properties: &HashMap<String, String>) -> Vec<TableFormat> {
    let names = properties.get("delta.universalFormat.enabledFormats").into_iter().flat_map(|names| names.split(','));
    let parse_format = |name: &str| {
        [TableFormat::Iceberg, TableFormat::Hudi]
            .into_iter()
            .find(|format| format.to_string().eq_ignore_ascii_case(name.trim()))
    };
    names.filter_map(parse_format).collect()
}

fn create_url(root: &ObjectLocation) -> Result<Url> {
    let mut url = Url::parse(&format!("s3://{}/", root.bucket))?;
    url.path_segments_mut().expect("the URL has a host").pop_if_empty().extend(root.key.split('/'));
    Ok(url)
}

/// Blocks the thread.
fn replay_log(engine: &dyn Engine, request: &SnapshotRequest) -> Result<(SnapshotRef, Vec<ScanFile>)> {
    let mut builder = delta_kernel::Snapshot::builder_for(create_url(&request.log.root)?);
    if let Some(version) = request.snapshot_id {
        builder = builder.at_version(version.try_into().with_context(|| format!("version {version} is negative"))?);
    }
    let prefix = request.snapshot_id.map(|version| format!("for version {version}: ")).unwrap_or_default();
    let snapshot = builder.build(engine).map_err(|error| anyhow!("{prefix}{error}"))?;
    check_is_complete(snapshot.log_segment())?;
    let scan =
        Arc::clone(&snapshot).scan_builder().with_stats(StatsOptions::none()).without_row_transforms().build()?;
    let mut files = Vec::new();
    for metadata in scan.scan_metadata(engine)? {
        files = metadata?.visit_scan_files(files, Vec::push)?;
    }
    Ok((snapshot, files))
}

/// The kernel checks only for gaps between the commits of `segment`.
fn check_is_complete(segment: &LogSegment) -> Result<()> {
    let (commits, version) = (&segment.listed.ascending_commit_files, segment.end_version);
    ensure!(
        segment.checkpoint_version.is_some() || commits.first().is_some_and(|commit| commit.version == 0),
        "version {version} cannot be reconstructed: the log has neither commit 0 nor a complete checkpoint up to that \
         version"
    );
    if let Some(commit) = commits.iter().find(|commit| commit.location.size == 0) {
        bail!("version {version} cannot be reconstructed: the commit `{}` has 0 bytes", commit.filename);
    }
    Ok(())
}

fn convert_fields(fields: &StructType, mode: ColumnMappingMode) -> Result<Vec<SnapshotField>> {
    let mut converted = Vec::new();
    for field in fields.fields() {
        converted.push(SnapshotField {
            name: field.name().clone(),
            id: field.column_mapping_id().filter(|_| mode == ColumnMappingMode::Id).map(i32::try_from).transpose()?,
            stored_names: vec![field.physical_name(mode).to_owned()],
            is_case_sensitive: false,
            field_type: convert_type(field.name(), field.data_type(), mode)?,
        });
    }
    Ok(converted)
}

fn convert_type(name: &str, data_type: &DataType, mode: ColumnMappingMode) -> Result<FieldType> {
    let convert_child = |child| convert_type(name, child, mode);
    Ok(match data_type {
        DataType::Struct(fields) => FieldType::Struct(convert_fields(fields, mode)?),
        DataType::Array(array) => FieldType::List(Box::new(convert_child(array.element_type())?)),
        DataType::Map(map) => {
            FieldType::Map(Box::new([convert_child(map.key_type())?, convert_child(map.value_type())?]))
        }
        DataType::Variant(_)
        | DataType::Primitive(PrimitiveType::IntervalYearMonth | PrimitiveType::IntervalDayTime) => {
            bail!("column `{name}` has the unsupported type {data_type}")
        }
        DataType::Primitive(PrimitiveType::Void) => FieldType::Primitive(ArrowType::Int32),
        DataType::Primitive(_) => FieldType::Primitive(ArrowType::try_from_kernel(data_type)?),
    })
}
