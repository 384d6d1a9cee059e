//! `hash`, with DuckDB's values, so that `hash(id) % 100 = 0` selects the same sample.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, UInt64Array};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int32Type, Int64Type};
use datafusion::common::{Result, not_impl_err};

use super::{Evaluate, canonicalize_nan, relabel_array};
use crate::types::{MAX_NARROW_PRECISION, format_type};

const MULTIPLIER: u64 = 0xD6E8_FEB8_6659_FD93;
const NULL_HASH: u64 = 0xBF58_476D_1CE4_E5B9;
/// DuckDB holds a decimal of up to this precision in 32 bits or fewer.
const MAX_SHORT_PRECISION: u8 = 9;

pub(super) const KERNELS: &[(&str, Evaluate)] = &[("hash", |arguments| {
    let mut hashes = hash_values(&arguments.get_array(0)?)?;
    for index in 1..arguments.get_count() {
        let pairs = hashes.iter_mut().zip(hash_values(&arguments.get_array(index)?)?);
        pairs.for_each(|(hash, next_hash)| *hash = mix_once(*hash) ^ next_hash);
    }
    Ok(Arc::new(UInt64Array::from(hashes)))
})];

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
