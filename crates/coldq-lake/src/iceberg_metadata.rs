//! Reads the metadata file of an Iceberg table, and locates the files that it names.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use apache_avro::types::Value as AvroValue;
use apache_avro::{Schema as AvroSchema, from_avro_datum, to_avro_datum};
use bytes::Bytes;
use coldq_aws::{GetOptions, ObjectLocation};
use coldq_catalog::SnapshotRequest;
use flate2::read::GzDecoder;
use iceberg::spec::{Manifest, TableMetadata};
use serde_json::Value;

use crate::iceberg_versions::{HIGHEST_VERSION_PATTERN, read_current_metadata};
use crate::parse_location;

const AVRO_MAGIC: &[u8] = b"Obj\x01";
const AVRO_NANOSECONDS: [(&str, &str); 1] = [("timestamp-nanos", "timestamp-micros")];
const ICEBERG_NANOSECONDS: [(&str, &str); 2] = [("timestamp_ns", "timestamp"), ("timestamptz_ns", "timestamptz")];
const GZIP_MAGIC: [u8; 2] = [0x1F, 0x8B];
const METADATA_PATH_PROPERTY: &str = "write.metadata.path";

pub struct IcebergTable<'a> {
    request: &'a SnapshotRequest,
    pub metadata: TableMetadata,
    /// The table's directory, if its metadata is in a subdirectory with a custom name. Only that one was listed.
    unlisted_root: Option<ObjectLocation>,
}

impl<'a> IcebergTable<'a> {
    pub async fn open(request: &'a SnapshotRequest) -> Result<Self> {
        let root = &request.log.root;
        let key = request.metadata_key.clone().unwrap_or_else(|| root.join("metadata/").key + HIGHEST_VERSION_PATTERN);
        let (location, mut json) = match key.strip_suffix(HIGHEST_VERSION_PATTERN) {
            Some(directory) => read_current_metadata(request, &ObjectLocation::new(&root.bucket, directory)).await?,
            None => {
                let location = ObjectLocation::new(&root.bucket, key);
                (location.clone(), read_metadata(request, &location).await?)
            }
        };
        remove_void_partitions(&mut json);
        let metadata = serde_json::from_value(json).map_err(|error| {
            anyhow!("`{location}` is invalid, or has an unsupported format version or column type: {error}")
        })?;
        Ok(Self { request, unlisted_root: find_unlisted_root(&metadata, root), metadata })
    }

    /// Paths are absolute, so those of a copied table name the original. The copy's own file is preferred.
    pub fn locate_file(&self, path: &str) -> Result<ObjectLocation> {
        let copy = get_relative_path(&self.metadata, path).and_then(|path| match &self.unlisted_root {
            Some(root) => Some(root.join(path)),
            None => Some(self.request.log.root.join(path)).filter(|copy| self.request.find_object(copy).is_some()),
        });
        copy.map_or_else(|| parse_location(path), Ok)
    }

    pub async fn read_file(&self, path: &str, options: GetOptions) -> Result<Bytes> {
        Ok(self.request.store.get_object(&self.locate_file(path)?, options).await?.body)
    }
}

pub async fn read_metadata(request: &SnapshotRequest, location: &ObjectLocation) -> Result<Value> {
    let body = request.store.get_object(location, GetOptions::default()).await?.body;
    let json = if body.starts_with(&GZIP_MAGIC) {
        serde_json::from_reader(std::io::BufReader::new(GzDecoder::new(&body[..])))
    } else {
        serde_json::from_slice(&body)
    };
    json.map_err(|error| anyhow!("`{location}` is invalid: {error}"))
}

fn get_relative_path<'a>(metadata: &TableMetadata, path: &'a str) -> Option<&'a str> {
    path.strip_prefix(metadata.location().trim_end_matches('/'))?.strip_prefix('/')
}

fn find_unlisted_root(metadata: &TableMetadata, listed_root: &ObjectLocation) -> Option<ObjectLocation> {
    let directory = get_relative_path(metadata, metadata.properties().get(METADATA_PATH_PROPERTY)?)?;
    let directory = directory.trim_end_matches('/');
    let key = listed_root.key.strip_suffix('/')?.strip_suffix(directory)?;
    (key.is_empty() || key.ends_with('/')).then(|| ObjectLocation::new(&listed_root.bucket, key))
}

/// Format version 1 keeps a removed partition field as a `void` transform, and the Iceberg crate rejects that once its
/// column is dropped. A manifest has its own copy of its partition fields.
fn remove_void_partitions(metadata: &mut Value) {
    let specs = metadata.get_mut("partition-specs").and_then(Value::as_array_mut).into_iter().flatten();
    for fields in specs.filter_map(|spec| spec.get_mut("fields")?.as_array_mut()) {
        fields.retain(|field| !is_void_partition(field));
    }
}

fn is_void_partition(field: &Value) -> bool {
    field["transform"] == "void"
}

/// Replaces each type name of `replacements` in a schema of Iceberg or Avro.
fn replace_type_names(schema: &mut Value, replacements: &[(&str, &str)]) {
    match schema {
        Value::Array(items) => items.iter_mut().for_each(|item| replace_type_names(item, replacements)),
        Value::Object(entries) => {
            for (key, value) in entries {
                match replacements.iter().find(|(name, _)| value == name) {
                    Some(&(_, name)) if ["type", "logicalType"].contains(&key.as_str()) => *value = name.into(),
                    _ => replace_type_names(value, replacements),
                }
            }
        }
        _ => {}
    }
}

/// Applies `edit_json` to the entry `name` of an Avro header, and returns the previous value if that changes it.
fn edit_header(header: &mut AvroValue, name: &str, edit_json: impl Fn(&mut Value)) -> Option<Value> {
    let AvroValue::Map(entries) = header else { return None };
    let AvroValue::Bytes(bytes) = entries.get_mut(name)? else { return None };
    let previous: Value = serde_json::from_slice(bytes).ok()?;
    let mut json = previous.clone();
    edit_json(&mut json);
    (json != previous).then(|| {
        *bytes = json.to_string().into();
        previous
    })
}

/// Edits the Avro header for the Iceberg crate, which rejects a `void` partition field with a column's name, and
/// partition values in nanoseconds. Those are decoded as the same count of microseconds, and then get their type back.
pub fn parse_manifest(bytes: &[u8]) -> Result<Manifest> {
    let header_schema = AvroSchema::map(AvroSchema::Bytes);
    let mut rest = bytes.strip_prefix(AVRO_MAGIC).context("it is not an Avro file")?;
    let mut header = from_avro_datum(&header_schema, &mut rest, None)?;
    let previous_spec = edit_header(&mut header, "partition-spec", |spec| {
        spec.as_array_mut().into_iter().for_each(|fields| fields.retain(|field| !is_void_partition(field)));
    });
    let previous_schema = edit_header(&mut header, "avro.schema", |json| replace_type_names(json, &AVRO_NANOSECONDS))
        .and_then(|_| edit_header(&mut header, "schema", |json| replace_type_names(json, &ICEBERG_NANOSECONDS)));
    if previous_spec.is_none() && previous_schema.is_none() {
        return Ok(Manifest::parse_avro(bytes)?);
    }
    let manifest = Manifest::parse_avro(&[AVRO_MAGIC, &to_avro_datum(&header_schema, header)?, rest].concat())?;
    let Some(schema) = previous_schema else { return Ok(manifest) };
    let (entries, mut metadata) = manifest.into_parts();
    metadata.schema = Arc::new(serde_json::from_value(schema)?);
    Ok(Manifest::new(metadata, entries.into_iter().map(Arc::unwrap_or_clone).collect()))
}
