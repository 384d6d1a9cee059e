//! Decodes the leaves that the Parquet crate's Arrow reader would misread, at any depth of a column.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, IntervalMonthDayNanoArray, StringViewArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, IntervalMonthDayNano};
use coldq_catalog::{is_inserted_uuid_blob, is_uuid_blob};
use coldq_encoding::{format_uuid, format_uuids, parse_uuid};
use parquet::basic::{ConvertedType, LogicalType, Type as PhysicalType};
use parquet::errors::{ParquetError, Result};
use parquet::schema::types::{ColumnDescriptor, Type, TypePtr};

use super::physical::Int96Decoder;

pub(super) enum LeafConversion {
    Int96(Int96Decoder),
    Interval,
    Uuid,
    UuidBlob { may_be_text: bool },
    Unchanged,
}

/// Makes the reader return the bytes of an `INT96`, which it lets overflow, and of an interval, whose months it drops.
/// Both have 12 bytes, and the plain encoding of a fixed-length byte array.
pub(super) fn choose_read_type(leaf: &TypePtr) -> Result<TypePtr> {
    let info = leaf.get_basic_info();
    if leaf.get_physical_type() != PhysicalType::INT96 && info.converted_type() != ConvertedType::INTERVAL {
        return Ok(Arc::clone(leaf));
    }
    let builder = Type::primitive_type_builder(leaf.name(), PhysicalType::FIXED_LEN_BYTE_ARRAY);
    Ok(Arc::new(builder.with_repetition(info.repetition()).with_length(Int96Decoder::VALUE_BYTES as i32).build()?))
}

fn decode_interval(bytes: &[u8]) -> IntervalMonthDayNano {
    let get_field = |index: usize| u32::from_le_bytes(bytes.as_chunks().0[index]);
    IntervalMonthDayNano::new(get_field(0) as i32, get_field(1) as i32, i64::from(get_field(2)) * 1_000_000)
}

/// Returns true if `bytes` has the variant and one of the versions of a standard UUID, which no ASCII text has.
fn is_standard_uuid(bytes: &[u8]) -> bool {
    bytes.len() == 16 && bytes[8] >> 6 == 0b10 && (1..=8).contains(&(bytes[6] >> 4))
}

/// An `INSERT` may have stored a UUID's text, or any other bytes.
fn format_uuid_blob(bytes: &[u8], may_be_text: bool) -> Result<String> {
    // A few in a million random UUIDs are printable UTF-8.
    let text = str::from_utf8(bytes).ok().filter(|_| !is_standard_uuid(bytes));
    if let Some(text) = text.filter(|text| may_be_text && text.len() == 16 && !text.contains(char::is_control)) {
        return Err(ParquetError::General(format!(
            "'{text}' was written as a BLOB, and may be text or the 16 bytes of a UUID; declare that field a BLOB with \
             `coldq table refresh --type`"
        )));
    }
    let uuid = <[u8; 16]>::try_from(bytes).ok().or_else(|| parse_uuid(text?));
    let text = uuid.map(|uuid| format_uuid(&uuid)).or_else(|| text.map(str::to_owned));
    Ok(text.unwrap_or_else(|| bytes.escape_ascii().to_string()))
}

impl LeafConversion {
    /// `target_type` is the type of `leaf` in the table, or `Null` if the table lacks it. If `is_format_2`, an `INT96` wraps
    /// around and a flat UUID is text even in a `BLOB`, as in the copies of catalog format 2.
    pub fn new(leaf: &ColumnDescriptor, target_type: &DataType, allows_rounding: bool, is_format_2: bool) -> Self {
        let is_flat = leaf.path().parts().len() == 1 && leaf.max_rep_level() == 0;
        match (leaf.physical_type(), leaf.converted_type(), leaf.logical_type_ref()) {
            (PhysicalType::INT96, ..) if !target_type.is_null() => {
                let mut decoder = Int96Decoder::new(target_type, allows_rounding);
                decoder.allows_wrapping = is_format_2;
                Self::Int96(decoder)
            }
            (_, ConvertedType::INTERVAL, _) => Self::Interval,
            (.., Some(LogicalType::Uuid)) if target_type.is_string() || is_format_2 && is_flat => Self::Uuid,
            _ if is_uuid_blob(leaf) && target_type.is_string() => {
                Self::UuidBlob { may_be_text: is_inserted_uuid_blob(leaf) }
            }
            _ => Self::Unchanged,
        }
    }

    /// `array` was read as the result of [`choose_read_type`].
    pub fn convert_array(&self, array: &ArrayRef) -> Result<ArrayRef> {
        Ok(match self {
            Self::Int96(decoder) => {
                let values = array.as_fixed_size_binary().iter();
                let ticks = values.map(|bytes| bytes.map(|bytes| decoder.decode_value(bytes)).transpose());
                cast(&ticks.collect::<Result<Int64Array>>()?, &DataType::Timestamp(decoder.get_unit(), None))?
            }
            Self::Interval => {
                let intervals = array.as_fixed_size_binary().iter().map(|bytes| bytes.map(decode_interval));
                Arc::new(intervals.collect::<IntervalMonthDayNanoArray>())
            }
            Self::Uuid => format_uuids(array),
            Self::UuidBlob { may_be_text } => {
                let blobs = cast(array, &DataType::Binary)?;
                let texts = blobs
                    .as_binary::<i32>()
                    .iter()
                    .map(|bytes| bytes.map(|bytes| format_uuid_blob(bytes, *may_be_text)).transpose());
                Arc::new(texts.collect::<Result<StringViewArray>>()?)
            }
            Self::Unchanged => Arc::clone(array),
        })
    }
}
