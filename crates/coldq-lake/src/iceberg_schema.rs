//! Converts Iceberg's schemas and values.

use anyhow::{Context, Result, bail, ensure};
use arrow::datatypes::TimeUnit::{Microsecond, Nanosecond};
use arrow::datatypes::{DataType, Decimal128Type, DecimalType};
use arrow::temporal_conversions::MICROSECONDS_IN_DAY;
use chrono::{DateTime, Utc};
use coldq_catalog::{FieldType, SnapshotField};
use iceberg::spec::{
    Literal, MappedField, NameMapping, PrimitiveLiteral, PrimitiveType, Schema, StructType, TableMetadata, Type,
};
use serde_json::Value;
use std::collections::HashMap;

const NAME_MAPPING_PROPERTY: &str = "schema.name-mapping.default";

/// For each field ID, its names in files without IDs.
type StoredNames = HashMap<i32, Vec<String>>;

pub fn convert_schema(schema: &Schema, metadata: &TableMetadata) -> Result<Vec<SnapshotField>> {
    let mut names = StoredNames::new();
    if let Some(mapping) = metadata.properties().get(NAME_MAPPING_PROPERTY) {
        mapping.parse::<NameMapping>()?.fields().iter().for_each(|field| collect_names(field, &mut names));
    }
    convert_fields(schema.as_struct(), &names, false)
}

fn collect_names(field: &MappedField, names: &mut StoredNames) {
    names.extend(field.field_id().map(|id| (id, field.names().to_vec())));
    field.fields().iter().for_each(|child| collect_names(child, names));
}

fn convert_fields(fields: &StructType, names: &StoredNames, is_nested: bool) -> Result<Vec<SnapshotField>> {
    let mut converted = Vec::new();
    for field in fields.fields() {
        let name = field.name.clone();
        ensure!(
            !is_nested || field.initial_default.is_none(),
            "the initial default of the nested field `{name}` is not supported"
        );
        let field_type = convert_type(&name, &field.field_type, names)?;
        let stored_names = names.get(&field.id).cloned().unwrap_or_default();
        converted.push(SnapshotField { name, id: Some(field.id), stored_names, is_case_sensitive: true, field_type });
    }
    Ok(converted)
}

fn convert_type(name: &str, field_type: &Type, names: &StoredNames) -> Result<FieldType> {
    let convert_child = |child| convert_type(name, child, names);
    Ok(match field_type {
        Type::Struct(fields) => FieldType::Struct(convert_fields(fields, names, true)?),
        Type::List(list) => FieldType::List(Box::new(convert_child(&list.element_field.field_type)?)),
        Type::Map(map) => FieldType::Map(Box::new([
            convert_child(&map.key_field.field_type)?,
            convert_child(&map.value_field.field_type)?,
        ])),
        Type::Variant(_) => bail!("column `{name}` has the unsupported type variant"),
        Type::Primitive(primitive) => FieldType::Primitive(match *primitive {
            PrimitiveType::Boolean => DataType::Boolean,
            PrimitiveType::Int => DataType::Int32,
            PrimitiveType::Long => DataType::Int64,
            PrimitiveType::Float => DataType::Float32,
            PrimitiveType::Double => DataType::Float64,
            PrimitiveType::Decimal { precision, scale } => {
                DataType::Decimal128(precision.try_into()?, scale.try_into()?)
            }
            PrimitiveType::Date => DataType::Date32,
            PrimitiveType::Time => DataType::Time64(Microsecond),
            PrimitiveType::Timestamp => DataType::Timestamp(Microsecond, None),
            PrimitiveType::Timestamptz => DataType::Timestamp(Microsecond, Some("UTC".into())),
            PrimitiveType::TimestampNs => DataType::Timestamp(Nanosecond, None),
            PrimitiveType::TimestamptzNs => DataType::Timestamp(Nanosecond, Some("UTC".into())),
            PrimitiveType::String | PrimitiveType::Uuid => DataType::Utf8,
            PrimitiveType::Fixed(_) | PrimitiveType::Binary => DataType::Binary,
        }),
    })
}

/// Returns the text that casts to `value`.
pub fn format_literal(value: &Literal, value_type: &Type) -> Result<Vec<u8>> {
    let Literal::Primitive(literal) = value else { return format_as_json(value, value_type) };
    Ok(match (literal, value_type.as_primitive_type()) {
        // Iceberg's JSON has hexadecimal bytes, and no NaN or infinity.
        (PrimitiveLiteral::Binary(bytes), _) => bytes.clone(),
        (PrimitiveLiteral::Float(number), _) => f64::from(number.0).to_string().into(),
        (PrimitiveLiteral::Double(number), _) => number.to_string().into(),
        // The Iceberg crate panics on a value out of range, and on a fraction of a second before 1970.
        (&PrimitiveLiteral::Int(count), Some(PrimitiveType::Date)) => {
            convert_microseconds(i64::from(count).saturating_mul(MICROSECONDS_IN_DAY))?.date_naive().to_string().into()
        }
        (&PrimitiveLiteral::Long(count), Some(PrimitiveType::Timestamp)) => {
            convert_microseconds(count)?.naive_utc().to_string().into()
        }
        (&PrimitiveLiteral::Long(count), Some(PrimitiveType::Timestamptz)) => {
            convert_microseconds(count)?.to_rfc3339().into()
        }
        (&PrimitiveLiteral::Long(count), Some(PrimitiveType::TimestamptzNs)) => {
            DateTime::from_timestamp_nanos(count).to_rfc3339().into()
        }
        (&PrimitiveLiteral::Int128(number), Some(&PrimitiveType::Decimal { precision, scale })) => {
            Decimal128Type::format_decimal(number, precision.try_into()?, scale.try_into()?).into()
        }
        _ => format_as_json(value, value_type)?,
    })
}

fn convert_microseconds(count: i64) -> Result<DateTime<Utc>> {
    DateTime::from_timestamp_micros(count)
        .with_context(|| format!("a partition value or default of {count} microseconds since 1970 is out of range"))
}

fn format_as_json(value: &Literal, value_type: &Type) -> Result<Vec<u8>> {
    Ok(match value.clone().try_into_json(value_type)? {
        Value::String(text) => text.into(),
        json => json.to_string().into(),
    })
}
