//! Values as keys that are equal and ordered as the values are.

use std::hash::BuildHasher;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, Int64Array, StringViewArray, UInt64Array, new_empty_array,
};
use datafusion::arrow::buffer::ScalarBuffer;
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{
    DataType, Decimal128Type, Float64Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, UInt64Type,
};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use foldhash::quality::FixedState;
use itertools::Itertools;
use smallvec::SmallVec;

use super::call_kernel;
use crate::counting_sort::count_distinct_integers;
use crate::kernels::relabel_array;
use crate::types::{HUGEINT, INTERVAL};
use crate::{map_values, sort_integers};

pub(super) trait Key: Clone + Default + Ord + Send + Sync + 'static {
    type Keys: AsRef<[Self]>;

    /// Whether sorting a partial set, to drop its duplicates, costs less than exchanging them.
    const IS_CHEAP_TO_SORT: bool;

    /// Returns a key for every slot, or `None` if a value does not fit this type.
    fn encode_values(values: &ArrayRef) -> Result<Option<Self::Keys>>;

    fn decode_keys(keys: Vec<Self>, data_type: &DataType) -> Result<ArrayRef>;

    fn compute_hash(&self) -> u64;

    /// The stable sort merges the parts that are sorted already, such as states.
    fn sort_keys(keys: &mut [Self]) {
        keys.sort();
    }

    /// May reorder `keys`.
    fn count_distinct_keys(keys: &mut [Self]) -> usize;

    fn get_heap_size(&self) -> usize {
        0
    }
}

/// The last byte of a string's key is its length.
const MAX_STRING_LENGTH: u32 = 7;

/// Converts between a key and the bits of a double, in both directions.
fn flip_negative_double(bits: i64) -> i64 {
    bits ^ ((bits >> 63) & i64::MAX)
}

impl Key for i64 {
    type Keys = ScalarBuffer<i64>;

    const IS_CHEAP_TO_SORT: bool = true;

    fn encode_values(values: &ArrayRef) -> Result<Option<Self::Keys>> {
        let (keys, is_exact) = match values.data_type() {
            DataType::Float32 | DataType::Float64 => {
                let doubles = cast(values, &DataType::Float64)?;
                map_values(doubles.as_primitive::<Float64Type>().values(), |value| {
                    (flip_negative_double(value.to_bits() as i64), true)
                })
            }
            DataType::Decimal128(..) => map_values(values.as_primitive::<Decimal128Type>().values(), |value| {
                (value as i64, i128::from(value as i64) == value)
            }),
            DataType::Utf8View => map_values(values.as_string_view().views(), |view| {
                let (length, bytes) = (view as u32, (view >> 32) as i64);
                ((bytes.swap_bytes() | i64::from(length)) ^ i64::MIN, length <= MAX_STRING_LENGTH)
            }),
            DataType::Interval(_) => map_values(values.as_primitive::<IntervalMonthDayNanoType>().values(), |value| {
                (value.nanoseconds, value.months | value.days == 0)
            }),
            DataType::UInt64 => {
                map_values(values.as_primitive::<UInt64Type>().values(), |value| (value as i64 ^ i64::MIN, true))
            }
            other if other.is_primitive() || *other == DataType::Boolean => {
                return Ok(Some(cast(values, &DataType::Int64)?.as_primitive::<Int64Type>().values().clone()));
            }
            _ => return Ok(None),
        };
        Ok(is_exact.then(|| keys.into()))
    }

    fn decode_keys(keys: Vec<Self>, data_type: &DataType) -> Result<ArrayRef> {
        if *data_type == DataType::UInt64 {
            let values: Vec<u64> = keys.into_iter().map(|key| (key ^ i64::MIN) as u64).collect();
            return Ok(Arc::new(UInt64Array::from(values)));
        }
        let keys = Int64Array::from(keys);
        Ok(match data_type {
            DataType::Float32 | DataType::Float64 => {
                cast(&keys.unary::<_, Float64Type>(|key| f64::from_bits(flip_negative_double(key) as u64)), data_type)?
            }
            DataType::Decimal128(..) => {
                relabel_array(&(Arc::new(keys.unary::<_, Decimal128Type>(i128::from)) as ArrayRef), data_type)?
            }
            DataType::Utf8View => {
                let create_view = |&key: &i64| {
                    u128::from(key as u8) | u128::from(((key ^ i64::MIN) as u64 & !0xFF).swap_bytes()) << 32
                };
                Arc::new(StringViewArray::try_new(keys.values().iter().map(create_view).collect(), Vec::new(), None)?)
            }
            DataType::Interval(_) => {
                Arc::new(keys.unary::<_, IntervalMonthDayNanoType>(|key| IntervalMonthDayNano::new(0, 0, key)))
            }
            _ if keys.is_empty() => new_empty_array(data_type),
            _ => cast(&keys, data_type)?,
        })
    }

    fn sort_keys(keys: &mut [Self]) {
        sort_integers(keys);
    }

    fn count_distinct_keys(keys: &mut [Self]) -> usize {
        count_distinct_integers(keys)
    }

    #[inline(always)]
    fn compute_hash(&self) -> u64 {
        let product = u128::from(*self as u64) * 0x9E37_79B9_7F4A_7C15;
        ((product as u64) ^ (product >> 64) as u64).rotate_left(24)
    }
}

/// Any value, as bytes. Without `IS_ORDERED` the keys are in an arbitrary order, in which they compare faster.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct WideKey<const IS_ORDERED: bool> {
    /// The first bytes, or without `IS_ORDERED` the hash of all.
    prefix: u64,
    bytes: SmallVec<[u8; 36]>,
}

impl<const IS_ORDERED: bool> WideKey<IS_ORDERED> {
    fn from_bytes(bytes: &[u8]) -> Self {
        let prefix = match IS_ORDERED {
            true => u64::from_be_bytes(std::array::from_fn(|index| bytes.get(index).copied().unwrap_or(0))),
            false => FixedState::default().hash_one(bytes),
        };
        Self { prefix, bytes: SmallVec::from_slice(bytes) }
    }
}

/// `SmallVec` would clone byte by byte.
impl<const IS_ORDERED: bool> Clone for WideKey<IS_ORDERED> {
    fn clone(&self) -> Self {
        Self { prefix: self.prefix, bytes: SmallVec::from_slice(&self.bytes) }
    }
}

/// An interval is ordered by its length, which precedes it.
fn create_converter(data_type: &DataType) -> Result<RowConverter> {
    let types = (*data_type == INTERVAL).then_some(HUGEINT).into_iter().chain([data_type.clone()]);
    Ok(RowConverter::new(types.map(SortField::new).collect())?)
}

impl<const IS_ORDERED: bool> Key for WideKey<IS_ORDERED> {
    type Keys = Vec<Self>;

    const IS_CHEAP_TO_SORT: bool = false;

    fn encode_values(values: &ArrayRef) -> Result<Option<Self::Keys>> {
        if values.data_type().is_string() || values.data_type().is_binary() {
            return Ok(Some(
                cast(values, &DataType::BinaryView)?.as_binary_view().bytes_iter().map(Self::from_bytes).collect(),
            ));
        }
        let mut columns = vec![Arc::clone(values)];
        if *values.data_type() == INTERVAL {
            columns.insert(0, call_kernel("interval_nanoseconds", [Arc::clone(values)], &HUGEINT)?);
        }
        let rows = create_converter(values.data_type())?.convert_columns(&columns)?;
        Ok(Some(rows.iter().map(|row| Self::from_bytes(row.data())).collect()))
    }

    fn decode_keys(keys: Vec<Self>, data_type: &DataType) -> Result<ArrayRef> {
        let keys = keys.iter().map(|key| &key.bytes[..]);
        if data_type.is_string() || data_type.is_binary() {
            return Ok(cast(&BinaryViewArray::from_iter_values(keys), data_type)?);
        }
        let converter = create_converter(data_type)?;
        let parser = converter.parser();
        Ok(converter.convert_rows(keys.map(|key| parser.parse(key)))?.pop().expect("a row has a column"))
    }

    fn count_distinct_keys(keys: &mut [Self]) -> usize {
        let mut hashes = keys.iter().map(|key| (key.compute_hash(), key)).collect_vec();
        hashes.sort_unstable_by_key(|&(hash, _)| hash);
        hashes.chunk_by_mut(|left, right| left.0 == right.0).for_each(<[_]>::sort_unstable);
        hashes.into_iter().dedup().count()
    }

    fn compute_hash(&self) -> u64 {
        if IS_ORDERED { FixedState::default().hash_one(&self.bytes[..]) } else { self.prefix }
    }

    fn get_heap_size(&self) -> usize {
        if self.bytes.spilled() { self.bytes.len() } else { 0 }
    }
}
