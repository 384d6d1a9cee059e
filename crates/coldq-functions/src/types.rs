//! DuckDB's types as Arrow types, and the rules that combine them.
//!
//! Every SQL type has exactly one Arrow representation. `HUGEINT` is `Decimal128(38, 0)`; to tell them apart,
//! `DECIMAL(38, 0)` is narrowed to precision 37.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, Fields, IntervalUnit, TimeUnit};
use datafusion::common::{Result, plan_err};
use itertools::Itertools;

pub const VARCHAR: DataType = DataType::Utf8View;
pub const BIGINT: DataType = DataType::Int64;
pub const DOUBLE: DataType = DataType::Float64;
pub const BOOLEAN: DataType = DataType::Boolean;
pub const HUGEINT: DataType = DataType::Decimal128(38, 0);
pub const DATE: DataType = DataType::Date32;
pub const TIME: DataType = DataType::Time64(TimeUnit::Microsecond);
pub const TIME_NS: DataType = DataType::Time64(TimeUnit::Nanosecond);
pub const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);
pub const TIMESTAMP_NS: DataType = DataType::Timestamp(TimeUnit::Nanosecond, None);
pub const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
pub const MAX_DECIMAL_PRECISION: u8 = 38;
/// The largest precision whose values fit an `i64`.
pub const MAX_NARROW_PRECISION: u8 = 18;
pub const UTC: &str = "UTC";

pub fn create_zoned_type(unit: TimeUnit) -> DataType {
    DataType::Timestamp(unit, Some(UTC.into()))
}

pub fn create_decimal_type(precision: u8, scale: u8) -> DataType {
    let max_precision = if scale == 0 { MAX_DECIMAL_PRECISION - 1 } else { MAX_DECIMAL_PRECISION };
    DataType::Decimal128(precision.clamp(1, max_precision), scale as i8)
}

pub fn create_list_type(element_type: DataType) -> DataType {
    DataType::new_list(element_type, true)
}

pub fn create_struct_type(fields: impl IntoIterator<Item = (String, DataType)>) -> DataType {
    DataType::Struct(fields.into_iter().map(|(name, data_type)| Field::new(name, data_type, true)).collect())
}

pub fn create_map_type(key_type: DataType, value_type: DataType) -> DataType {
    let (keys, values) = (Field::new("key", key_type, false), Field::new("value", value_type, true));
    Field::new_map("", "entries", keys, values, false, true).data_type().clone()
}

/// A tuple is a struct with the field names that DuckDB exports for it.
pub fn get_tuple_field_name(index: usize) -> String {
    format!("element{}", index + 1)
}

pub fn is_tuple(fields: &Fields) -> bool {
    fields.iter().enumerate().all(|(index, field)| *field.name() == get_tuple_field_name(index))
}

pub fn has_interval(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(field)
        | DataType::LargeList(field)
        | DataType::FixedSizeList(field, _)
        | DataType::Map(field, _) => has_interval(field.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| has_interval(field.data_type())),
        other => *other == INTERVAL,
    }
}

/// Whether `data_type` is a map, or a struct with a map among its fields at any depth.
pub fn has_map_field(data_type: &DataType) -> bool {
    match data_type {
        DataType::Struct(fields) => fields.iter().any(|field| has_map_field(field.data_type())),
        other => matches!(other, DataType::Map(..)),
    }
}

pub fn get_element_type(data_type: &DataType) -> Result<DataType> {
    match data_type {
        DataType::List(field) => Ok(field.data_type().clone()),
        _ => plan_err!("expected a list, found {}", format_type(data_type)),
    }
}

pub fn is_integer(data_type: &DataType) -> bool {
    data_type.is_integer() || *data_type == HUGEINT
}

pub fn is_zoned(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(_, Some(_)))
}

/// Returns the precision and scale of the narrowest decimal that holds every value of an integer or decimal type.
pub fn get_decimal_shape(data_type: &DataType) -> Option<(u8, u8)> {
    Some(match data_type {
        DataType::Int8 | DataType::UInt8 => (3, 0),
        DataType::Int16 | DataType::UInt16 => (5, 0),
        DataType::Int32 | DataType::UInt32 => (10, 0),
        DataType::Int64 => (19, 0),
        DataType::UInt64 => (20, 0),
        DataType::Decimal128(precision, scale) => (*precision, *scale as u8),
        _ => return None,
    })
}

/// Returns the number of ticks in a second for a timestamp or time type.
pub fn get_ticks_per_second(data_type: &DataType) -> i64 {
    match data_type {
        DataType::Timestamp(TimeUnit::Nanosecond, _) | DataType::Time64(TimeUnit::Nanosecond) => 1_000_000_000,
        _ => 1_000_000,
    }
}

/// Maps any Arrow type to the representation of its SQL type.
pub fn normalize_type(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Utf8 | DataType::LargeUtf8 => VARCHAR,
        DataType::Binary | DataType::LargeBinary | DataType::FixedSizeBinary(_) => DataType::BinaryView,
        DataType::Float16 => DataType::Float32,
        DataType::Date64 => DATE,
        DataType::Time32(_) => TIME,
        DataType::Duration(_) | DataType::Interval(_) => INTERVAL,
        DataType::Decimal32(precision, scale) | DataType::Decimal64(precision, scale) => {
            DataType::Decimal128(*precision, *scale)
        }
        DataType::Decimal256(precision, scale) if *precision <= MAX_DECIMAL_PRECISION => {
            DataType::Decimal128(*precision, *scale)
        }
        DataType::Decimal256(..) => DOUBLE,
        DataType::Timestamp(unit, zone) => {
            DataType::Timestamp((*unit).max(TimeUnit::Microsecond), zone.as_ref().map(|_| UTC.into()))
        }
        DataType::Dictionary(_, value_type) => normalize_type(value_type),
        DataType::List(field) | DataType::LargeList(field) | DataType::FixedSizeList(field, _) => {
            create_list_type(normalize_type(field.data_type()))
        }
        DataType::Struct(fields) => {
            create_struct_type(fields.iter().map(|field| (field.name().clone(), normalize_type(field.data_type()))))
        }
        other => other.clone(),
    }
}

/// Returns the type to which both types convert implicitly.
pub fn find_common_type(left: &DataType, right: &DataType) -> Option<DataType> {
    use DataType::{Boolean, Date32, Float32, Float64, List, Null, Struct, Time64, Timestamp};
    Some(match (left, right) {
        _ if left == right => left.clone(),
        (Null, other) | (other, Null) => other.clone(),
        (Boolean, other) | (other, Boolean) if other.is_numeric() => other.clone(),
        (Float64, other) | (other, Float64) if other.is_numeric() => Float64,
        (Float32, other) | (other, Float32) if other.is_numeric() => Float32,
        _ if is_integer(left) && is_integer(right) => find_common_integer_type(left, right),
        _ if left.is_numeric() && right.is_numeric() => {
            let (left_precision, left_scale) = get_decimal_shape(left)?;
            let (right_precision, right_scale) = get_decimal_shape(right)?;
            let scale = left_scale.max(right_scale);
            create_decimal_type((left_precision - left_scale).max(right_precision - right_scale) + scale, scale)
        }
        (Date32, other @ Timestamp(..)) | (other @ Timestamp(..), Date32) => other.clone(),
        (Timestamp(left_unit, left_zone), Timestamp(right_unit, right_zone)) => {
            Timestamp((*left_unit).max(*right_unit), left_zone.clone().or_else(|| right_zone.clone()))
        }
        (Time64(_), Time64(_)) => TIME_NS,
        (List(left), List(right)) => create_list_type(find_common_type(left.data_type(), right.data_type())?),
        (DataType::Map(left, _), DataType::Map(right, _)) => {
            let Struct(fields) = find_common_type(left.data_type(), right.data_type())? else { return None };
            create_map_type(fields[0].data_type().clone(), fields[1].data_type().clone())
        }
        (Struct(left), Struct(right)) if left.len() == right.len() => {
            let combine_field = |left: &Arc<Field>| {
                let right = right.iter().find(|right| left.name().eq_ignore_ascii_case(right.name()))?;
                Some(Field::new(left.name(), find_common_type(left.data_type(), right.data_type())?, true))
            };
            Struct(left.iter().map(combine_field).collect::<Option<Fields>>()?)
        }
        _ => return None,
    })
}

/// Returns the type of a result that may be either type, as in `CASE` or `UNION`. Where two decimals together need more
/// than 38 digits, DuckDB drops fractional ones.
pub fn find_result_type(left: &DataType, right: &DataType) -> Option<DataType> {
    let count_whole_digits = |data_type: &DataType| match data_type {
        DataType::Decimal128(37, 0) => Some(MAX_DECIMAL_PRECISION),
        DataType::Decimal128(precision, scale) if *data_type != HUGEINT => Some(precision - *scale as u8),
        _ => None,
    };
    match (find_common_type(left, right)?, count_whole_digits(left).zip(count_whole_digits(right))) {
        (DataType::Decimal128(precision, scale), Some((left_count, right_count))) => {
            Some(create_decimal_type(precision, (scale as u8).min(MAX_DECIMAL_PRECISION - left_count.max(right_count))))
        }
        (common, _) => Some(common),
    }
}

fn find_common_integer_type(left: &DataType, right: &DataType) -> DataType {
    let get_width = |data_type: &DataType| data_type.primitive_width().unwrap_or_default();
    if left.is_unsigned_integer() == right.is_unsigned_integer() {
        return if get_width(left) > get_width(right) { left } else { right }.clone();
    }
    let get_signed_width = |data_type: &DataType| get_width(data_type) << u8::from(data_type.is_unsigned_integer());
    match get_signed_width(left).max(get_signed_width(right)) {
        2 => DataType::Int16,
        4 => DataType::Int32,
        8 => BIGINT,
        _ => HUGEINT,
    }
}

/// Returns DuckDB's name of a type.
pub fn format_type(data_type: &DataType) -> String {
    let name = match data_type {
        DataType::Null => "\"NULL\"",
        DataType::Boolean => "BOOLEAN",
        DataType::Int8 => "TINYINT",
        DataType::Int16 => "SMALLINT",
        DataType::Int32 => "INTEGER",
        DataType::Int64 => "BIGINT",
        DataType::UInt8 => "UTINYINT",
        DataType::UInt16 => "USMALLINT",
        DataType::UInt32 => "UINTEGER",
        DataType::UInt64 => "UBIGINT",
        DataType::Decimal128(38, 0) => "HUGEINT",
        DataType::Float32 => "FLOAT",
        DataType::Float64 => "DOUBLE",
        DataType::Utf8View => "VARCHAR",
        DataType::BinaryView => "BLOB",
        DataType::Date32 => "DATE",
        DataType::Time64(TimeUnit::Nanosecond) => "TIME_NS",
        DataType::Time64(_) => "TIME",
        DataType::Timestamp(TimeUnit::Nanosecond, None) => "TIMESTAMP_NS",
        DataType::Timestamp(TimeUnit::Nanosecond, Some(_)) => "TIMESTAMPTZ_NS",
        DataType::Timestamp(_, None) => "TIMESTAMP",
        DataType::Timestamp(_, Some(_)) => "TIMESTAMP WITH TIME ZONE",
        DataType::Interval(_) => "INTERVAL",
        DataType::Decimal128(precision, scale) => return format!("DECIMAL({precision},{scale})"),
        DataType::List(field) => return format!("{}[]", format_type(field.data_type())),
        DataType::Struct(fields) if is_tuple(fields) => {
            return format!("TUPLE({})", fields.iter().map(|field| format_type(field.data_type())).join(", "));
        }
        DataType::Struct(fields) => {
            let quote_name =
                |name: &str| match name.chars().all(|character| character.is_alphanumeric() || character == '_') {
                    true => name.to_owned(),
                    false => format!("\"{}\"", name.replace('"', "\"\"")),
                };
            let mut fields =
                fields.iter().map(|field| format!("{} {}", quote_name(field.name()), format_type(field.data_type())));
            return format!("STRUCT({})", fields.join(", "));
        }
        DataType::Map(entries, _) if let DataType::Struct(fields) = entries.data_type() => {
            return format!("MAP({})", fields.iter().map(|field| format_type(field.data_type())).join(", "));
        }
        other => return other.to_string(),
    };
    name.to_owned()
}

/// If `text` is `name(..)`, returns the parts between the commas that are outside quotes and further parentheses.
pub fn split_type_parameters<'t>(text: &'t str, name: &str) -> Option<Vec<&'t str>> {
    let (_, parameters) = text.strip_suffix(')')?.split_once('(').filter(|(own, _)| own.eq_ignore_ascii_case(name))?;
    let (mut depth, mut is_quoted) = (0, false);
    let parameters = parameters.split(|character| {
        is_quoted ^= character == '"';
        depth += if is_quoted { 0 } else { i32::from(character == '(') - i32::from(character == ')') };
        character == ',' && depth == 0 && !is_quoted
    });
    Some(parameters.map(str::trim).collect())
}

/// Splits a parameter of `STRUCT(..)` into its name and the text of its type.
pub fn split_field(field: &str) -> Result<(String, &str)> {
    let mut is_quoted = false;
    let ends_name = |character| {
        is_quoted ^= character == '"';
        character == ' ' && !is_quoted
    };
    let Some((name, type_text)) = field.split_once(ends_name) else {
        return plan_err!("each field of a STRUCT needs a name and a type, but one is `{field}`");
    };
    let unquoted_name = name.strip_prefix('"').and_then(|name| name.strip_suffix('"'));
    Ok((unquoted_name.unwrap_or(name).replace("\"\"", "\""), type_text))
}

/// Resolves a type name such as `DECIMAL(18,4)`, `int[]` or `TIMESTAMP WITH TIME ZONE`.
pub fn parse_type(text: &str) -> Result<DataType> {
    // An array of a fixed length is a list.
    if let Some((element_text, _)) = text.strip_suffix(']').and_then(|text| text.rsplit_once('[')) {
        return Ok(create_list_type(parse_type(element_text)?));
    }
    if let Some(fields) = split_type_parameters(text, "struct") {
        let parse_field = |field| split_field(field).and_then(|(name, type_text)| Ok((name, parse_type(type_text)?)));
        return Ok(create_struct_type(fields.into_iter().map(parse_field).collect::<Result<Vec<_>>>()?));
    }
    if let Some([key_text, value_text]) = split_type_parameters(text, "map").as_deref() {
        return Ok(create_map_type(parse_type(key_text)?, parse_type(value_text)?));
    }
    let lowercase_text = text.to_lowercase();
    let (name, modifiers) = lowercase_text.trim_end_matches(')').split_once('(').unwrap_or((&lowercase_text, ""));
    Ok(match (name, modifiers) {
        ("boolean" | "bool" | "logical", "") => BOOLEAN,
        ("tinyint" | "int1", "") => DataType::Int8,
        ("smallint" | "int2" | "int16" | "short", "") => DataType::Int16,
        ("integer" | "int" | "int4" | "int32" | "signed", "") => DataType::Int32,
        ("bigint" | "int8" | "int64" | "long", "") => BIGINT,
        ("hugeint" | "int128", "") => HUGEINT,
        ("utinyint" | "uint8", "") => DataType::UInt8,
        ("usmallint" | "uint16", "") => DataType::UInt16,
        ("uinteger" | "uint32", "") => DataType::UInt32,
        ("ubigint" | "uint64", "") => DataType::UInt64,
        ("float" | "float4" | "real", "") => DataType::Float32,
        ("double" | "float8" | "double precision", "") => DOUBLE,
        ("decimal" | "numeric" | "dec", "") => DataType::Decimal128(18, 3),
        ("decimal" | "numeric" | "dec", _) => {
            let (precision, scale) = modifiers.split_once(',').unwrap_or((modifiers, "0"));
            match (precision.trim().parse(), scale.trim().parse()) {
                (Ok(precision @ 1..=MAX_DECIMAL_PRECISION), Ok(scale)) if scale <= precision => {
                    create_decimal_type(precision, scale)
                }
                _ => return plan_err!("type {text} needs a precision from 1 to 38 and a scale of at most that"),
            }
        }
        ("varchar" | "text" | "string" | "char" | "bpchar" | "character varying" | "character" | "nvarchar", _) => {
            VARCHAR
        }
        ("blob" | "bytea" | "binary" | "varbinary", "") => DataType::BinaryView,
        ("date", "") => DATE,
        ("time" | "time without time zone", "") => TIME,
        ("time_ns", "") => TIME_NS,
        ("timestamp" | "datetime" | "timestamp_us" | "timestamp without time zone", "") | ("timestamp", "6") => {
            TIMESTAMP
        }
        ("timestamp_ns", "") | ("timestamp", "9") => TIMESTAMP_NS,
        ("timestamptz" | "timestamp with time zone", "") => create_zoned_type(TimeUnit::Microsecond),
        ("timestamptz_ns", "") => create_zoned_type(TimeUnit::Nanosecond),
        ("interval", "") => INTERVAL,
        _ => return plan_err!("type {text} is not supported"),
    })
}
