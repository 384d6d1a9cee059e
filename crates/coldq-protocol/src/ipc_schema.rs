//! A schema as an Arrow IPC stream without batches, and a serde adapter for that encoding.

use arrow::datatypes::{Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serializer};

pub fn encode_schema(schema: &Schema) -> Result<Bytes, ArrowError> {
    StreamWriter::try_new(Vec::new(), schema)?.into_inner().map(Bytes::from)
}

pub fn decode_schema(bytes: &[u8]) -> Result<SchemaRef, ArrowError> {
    Ok(StreamReader::try_new(bytes, None)?.schema())
}

pub(crate) fn serialize<S: Serializer>(schema: &SchemaRef, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&encode_schema(schema).map_err(serde::ser::Error::custom)?)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<SchemaRef, D::Error> {
    decode_schema(&Bytes::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}
