//! `hash`, with DuckDB's values, so that `hash(id) % 100 = 0` selects the same sample.

use std::sync::Arc;

use coldq_encoding::parse_uuid;
use datafusion::arrow::array::{ArrayRef, AsArray, UInt64Array};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{
    DataType, Decimal128Type, Float64Type, Int32Type, Int64Type, Time64MicrosecondType, TimeUnit,
};
use datafusion::common::{Result, not_impl_err};

use super::{Evaluate, canonicalize_nan, relabel_array};
use crate::types::{MAX_NARROW_PRECISION, format_type};

const MULTIPLIER: u64 = 0xD6E8_FEB8_6659_FD93;
const NULL_HASH: u64 = 0xBF58_476D_1CE4_E5B9;
/// DuckDB holds a decimal of up to this precision in 32 bits or fewer.
const MAX_SHORT_PRECISION: u8 = 9;

/// The offset `+00` as DuckDB encodes it, in seconds. It hashes the time plus this, above 24 bits with this.
const ENCODED_UTC_OFFSET: i64 = 16 * 3600 - 1;

pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("hash", |arguments| combine_hashes(arguments.get_arrays()?.iter().map(hash_values))),
    // The first argument has `1` for each other one that is a UUID or a zoned time, and otherwise `0`.
    ("hash_substitutes", |arguments| {
        let hash_argument = |(index, flag): (usize, char)| {
            let values = arguments.get_array(index + 1)?;
            if flag == '1' { hash_substitutes(&values) } else { hash_values(&values) }
        };
        combine_hashes(arguments.get_constant_string(0)?.chars().enumerate().map(hash_argument))
    }),
];

fn combine_hashes(mut columns: impl Iterator<Item = Result<Vec<u64>>>) -> Result<ArrayRef> {
    let mut hashes = columns.next().transpose()?.unwrap_or_default();
    for column in columns {
        hashes.iter_mut().zip(column?).for_each(|(hash, next_hash)| *hash = mix_once(*hash) ^ next_hash);
    }
    Ok(Arc::new(UInt64Array::from(hashes)))
}

/// DuckDB holds a UUID as an integer of 128 bits with an inverted sign, and a zoned time as microseconds and an offset.
fn hash_substitutes(values: &ArrayRef) -> Result<Vec<u64>> {
    if let Some(texts) = values.as_string_view_opt() {
        let hash_text = |text: &str| match parse_uuid(text).map(|bytes| u128::from_be_bytes(bytes) ^ 1 << 127) {
            Some(number) => hash_word(number as u64) ^ hash_word((number >> 64) as u64),
            None => hash_word(fold_bytes(text.as_bytes())),
        };
        return Ok(texts.iter().map(|text| text.map_or(NULL_HASH, hash_text)).collect());
    }
    let times = cast(values, &DataType::Time64(TimeUnit::Microsecond))?;
    let hash_time = |microseconds: i64| {
        hash_word(((microseconds + ENCODED_UTC_OFFSET * 1_000_000) << 24 | ENCODED_UTC_OFFSET) as u64)
    };
    Ok(times.as_primitive::<Time64MicrosecondType>().iter().map(|time| time.map_or(NULL_HASH, hash_time)).collect())
}

fn mix_once(word: u64) -> u64 {
    (word ^ word >> 32).wrapping_mul(MULTIPLIER)
}

fn hash_word(word: u64) -> u64 {
    let mixed = mix_once(mix_once(word));
    mixed ^ mixed >> 32
}

fn fold_bytes(bytes: &[u8]) -> u64 {
    let add_chunk = |state: u64, chunk: &[u8]| {
        (state ^ chunk.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))).wrapping_mul(MULTIPLIER)
    };
    bytes.chunks(8).fold(0xE17A_1465 ^ (bytes.len() as u64).wrapping_mul(0xC6A4_A793_5BD1_E995), add_chunk)
}

fn hash_values(values: &ArrayRef) -> Result<Vec<u64>> {
    fn hash_each<T>(values: impl IntoIterator<Item = Option<T>>, get_word: impl Fn(T) -> u64) -> Vec<u64> {
        values.into_iter().map(|value| value.map_or(NULL_HASH, |value| hash_word(get_word(value)))).collect()
    }
    Ok(match values.data_type() {
        DataType::Utf8View => hash_each(values.as_string_view(), |text| fold_bytes(text.as_bytes())),
        DataType::Float64 => {
            hash_each(values.as_primitive::<Float64Type>(), |value| canonicalize_nan(value + 0.0).to_bits())
        }
        DataType::Decimal128(precision @ ..=MAX_NARROW_PRECISION, _) => {
            let mask = if *precision <= MAX_SHORT_PRECISION { u32::MAX.into() } else { u64::MAX };
            hash_each(values.as_primitive::<Decimal128Type>(), |value| value as u64 & mask)
        }
        DataType::Int64 | DataType::UInt64 | DataType::Timestamp(..) | DataType::Time64(_) => {
            hash_each(relabel_array(values, &DataType::Int64)?.as_primitive::<Int64Type>(), |value| value as u64)
        }
        DataType::Int32 | DataType::UInt32 | DataType::Date32 => {
            hash_each(relabel_array(values, &DataType::Int32)?.as_primitive::<Int32Type>(), |value| {
                (value as u32).into()
            })
        }
        small if small.is_integer() || matches!(small, DataType::Boolean | DataType::Null) => {
            return hash_values(&cast(values, &DataType::Int32)?);
        }
        other => return not_impl_err!("hash of a value of type {}", format_type(other)),
    })
}
