//! Quantiles of sliding window frames, in logarithmic time for each row.

use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, Float64Array, Int64Array};
use datafusion::arrow::compute::{SortOptions, cast, concat};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::ColumnarValue;

use super::list::{build_lists, normalize_values};
use super::list_statistics::get_discrete_rank;
use super::{evaluate_kernel, relabel_array};
use crate::ordered_multiset::OrderedMultiset;
use crate::types::get_element_type;

/// The selected values of this many frames stay in the cache until they are interpolated.
const BLOCK_FRAME_COUNT: usize = 4096;

/// A lossless encoding of values that has their order.
trait OrderKey: Ord + Clone + Debug + Send + Sync + 'static {
    /// The key of a null row is arbitrary.
    fn encode_values(values: &ArrayRef) -> Result<Vec<Self>>;

    fn decode_values(keys: Vec<Self>, data_type: &DataType) -> Result<ArrayRef>;
}

/// Converts the bits of a float to an integer in its total order, and back.
fn flip_negative_bits(bits: i64) -> i64 {
    bits ^ (bits >> 63) & i64::MAX
}

impl OrderKey for i64 {
    fn encode_values(values: &ArrayRef) -> Result<Vec<Self>> {
        if values.data_type().is_floating() {
            let floats = cast(values, &DataType::Float64)?;
            let floats = floats.as_primitive::<Float64Type>().values();
            return Ok(floats.iter().map(|value| flip_negative_bits(value.to_bits() as i64)).collect());
        }
        Ok(cast(values, &DataType::Int64)?.as_primitive::<Int64Type>().values().to_vec())
    }

    fn decode_values(keys: Vec<Self>, data_type: &DataType) -> Result<ArrayRef> {
        if data_type.is_floating() {
            let floats = keys.into_iter().map(|key| f64::from_bits(flip_negative_bits(key) as u64));
            return Ok(cast(&Float64Array::from_iter_values(floats), data_type)?);
        }
        let integers: ArrayRef = Arc::new(Int64Array::from(keys));
        match data_type.primitive_width() {
            Some(8) => relabel_array(&integers, data_type),
            _ => Ok(cast(&integers, data_type)?),
        }
    }
}

impl OrderKey for i128 {
    fn encode_values(values: &ArrayRef) -> Result<Vec<Self>> {
        Ok(values.as_primitive::<Decimal128Type>().values().to_vec())
    }

    fn decode_values(keys: Vec<Self>, data_type: &DataType) -> Result<ArrayRef> {
        Ok(Arc::new(Decimal128Array::from(keys).with_data_type(data_type.clone())))
    }
}

/// Equal values of some types have several representations, so their normalized form precedes them in a row.
fn list_row_fields(data_type: &DataType) -> Vec<SortField> {
    let field_count = if data_type.is_nested() || matches!(data_type, DataType::Interval(_)) { 2 } else { 1 };
    vec![SortField::new_with_options(data_type.clone(), SortOptions::new(false, false)); field_count]
}

/// Arrow's row format.
impl OrderKey for Arc<[u8]> {
    fn encode_values(values: &ArrayRef) -> Result<Vec<Self>> {
        let fields = list_row_fields(values.data_type());
        let columns = &[normalize_values(values)?, Arc::clone(values)][2 - fields.len()..];
        Ok(RowConverter::new(fields)?.convert_columns(columns)?.iter().map(|row| row.data().into()).collect())
    }

    fn decode_values(keys: Vec<Self>, data_type: &DataType) -> Result<ArrayRef> {
        let converter = RowConverter::new(list_row_fields(data_type))?;
        let parser = converter.parser();
        Ok(converter.convert_rows(keys.iter().map(|key| parser.parse(key)))?.pop().expect("a row has a field"))
    }
}

/// The rows of `rows` that are not in `excluded_rows`, and `restored_row`, which is in both.
#[derive(Debug, Clone, Default)]
pub struct QuantileFrame {
    pub rows: Range<usize>,
    /// Lies within `rows`.
    pub excluded_rows: Range<usize>,
    pub restored_row: Option<usize>,
}

impl From<Range<usize>> for QuantileFrame {
    fn from(rows: Range<usize>) -> Self {
        Self { excluded_rows: rows.end..rows.end, rows, restored_row: None }
    }
}

impl QuantileFrame {
    /// Ignores those of `excluded_rows` and `restored_row` that are outside `rows`.
    pub fn exclude_rows(rows: Range<usize>, excluded_rows: Range<usize>, restored_row: Option<usize>) -> Self {
        let end = rows.end.max(rows.start);
        let excluded_rows = excluded_rows.start.clamp(rows.start, end)..excluded_rows.end.clamp(rows.start, end);
        Self { restored_row: restored_row.filter(|row| rows.contains(row)), rows: rows.start..end, excluded_rows }
    }

    /// Returns the rows before the excluded ones, and those after them.
    pub(crate) fn list_runs(&self) -> [Range<usize>; 2] {
        [self.rows.start..self.excluded_rows.start, self.excluded_rows.end..self.rows.end]
    }
}

/// The values of a window frame, and the quantiles that a call of `collect` computes from them.
pub trait SlidingQuantiles: Debug + Send + Sync {
    /// Skips NULLs.
    fn insert_values(&mut self, values: &ArrayRef) -> Result<()>;

    /// `values` must have been inserted.
    fn remove_values(&mut self, values: &ArrayRef) -> Result<()>;

    fn compute_result(&mut self) -> Result<ScalarValue>;

    /// Returns the result for each of `frames` of `values`, whose bounds must not decrease. Only the rows that pass
    /// `is_valid` count. No value may have been inserted.
    fn compute_frame_results(
        &mut self,
        values: &ArrayRef,
        is_valid: &dyn Fn(usize) -> bool,
        frames: &mut dyn Iterator<Item = QuantileFrame>,
    ) -> Result<ArrayRef>;
}

/// `constants` are the arguments of a `collect` call after its values. Returns `None` unless the call is a quantile of all values.
pub fn create_sliding_quantiles(value_type: &DataType, constants: &[ScalarValue]) -> Option<Box<dyn SlidingQuantiles>> {
    let [_, ScalarValue::Boolean(Some(false)), kernel_name, fractions, result] = constants else { return None };
    let kernel_name = kernel_name.try_as_str()?.filter(|name| name.starts_with("list_quantile_"))?.to_owned();
    let (fractions, is_list) = match fractions {
        ScalarValue::List(list) => (list.value(0).as_primitive_opt::<Float64Type>()?.values().to_vec(), true),
        ScalarValue::Float64(fraction) => (vec![(*fraction)?], false),
        _ => return None,
    };
    let quantile_type = if is_list { get_element_type(&result.data_type()).ok()? } else { result.data_type() };
    let is_discrete = kernel_name.ends_with("disc");
    let call =
        QuantileCall { kernel_name, is_discrete, fractions, is_list, value_type: value_type.clone(), quantile_type };
    use DataType::*;
    Some(match value_type {
        Int8 | Int16 | Int32 | Int64 | UInt8 | UInt16 | UInt32 | Float32 | Float64 | Date32 | Time64(_)
        | Timestamp(..) => Box::new(FrameValues::<i64>::new(call)),
        Decimal128(..) => Box::new(FrameValues::<i128>::new(call)),
        _ => Box::new(FrameValues::<Arc<[u8]>>::new(call)),
    })
}

#[derive(Debug)]
struct QuantileCall {
    kernel_name: String,
    is_discrete: bool,
    fractions: Vec<f64>,
    /// True if the result is a list with one quantile for each fraction.
    is_list: bool,
    value_type: DataType,
    quantile_type: DataType,
}

/// For some frames and each fraction, the one or two values around the quantile, of which it is the quantile at a weight.
#[derive(Debug, Clone, PartialEq)]
struct Neighbors<K> {
    keys: Vec<K>,
    lengths: Vec<usize>,
    weights: Vec<f64>,
    /// By frame.
    has_values: Vec<bool>,
}

impl<K: OrderKey> Neighbors<K> {
    fn new() -> Self {
        Self { keys: Vec::new(), lengths: Vec::new(), weights: Vec::new(), has_values: Vec::new() }
    }

    /// Returns one result for each frame.
    fn interpolate_quantiles(self, call: &QuantileCall) -> Result<ArrayRef> {
        let Self { keys, lengths, weights, has_values } = self;
        let (list_count, lists) =
            (weights.len(), build_lists(K::decode_values(keys, &call.value_type)?, lengths, None)?);
        let arguments = [lists, Arc::new(Float64Array::from(weights))].map(ColumnarValue::Array);
        let quantiles = evaluate_kernel(&call.kernel_name, &arguments, &call.quantile_type)?.into_array(list_count)?;
        match call.is_list {
            true => build_lists(quantiles, vec![call.fractions.len(); has_values.len()], Some(has_values.into())),
            false => Ok(quantiles),
        }
    }
}

#[derive(Debug)]
struct FrameValues<K> {
    call: QuantileCall,
    members: OrderedMultiset<K>,
    member_count: usize,
    /// The last two distinct results. A median of repeated values alternates between two weights.
    recent_results: Vec<(Neighbors<K>, ScalarValue)>,
}

impl<K: OrderKey> FrameValues<K> {
    fn new(call: QuantileCall) -> Self {
        Self { call, members: OrderedMultiset::new(), member_count: 0, recent_results: Vec::new() }
    }

    fn insert_key(&mut self, key: &K) {
        self.members.insert_member(key);
        self.member_count += 1;
    }

    fn remove_key(&mut self, key: &K) {
        self.members.remove_member(key);
        self.member_count -= 1;
    }

    fn apply_to_keys(&mut self, values: &ArrayRef, apply: fn(&mut Self, &K)) -> Result<()> {
        let nulls = values.logical_nulls();
        for (row_index, key) in K::encode_values(values)?.iter().enumerate() {
            if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row_index)) {
                apply(self, key);
            }
        }
        Ok(())
    }

    fn append_neighbors(&self, neighbors: &mut Neighbors<K>) {
        for &fraction in &self.call.fractions {
            let position = self.member_count.saturating_sub(1) as f64 * fraction;
            let (rank, weight) = match self.call.is_discrete {
                true => (get_discrete_rank(self.member_count, fraction), 0.0),
                false => ((self.member_count > 0).then_some(position as usize), position - (position as usize) as f64),
            };
            let earlier_count = neighbors.keys.len();
            if let Some(rank) = rank {
                let (key, equal_count) = self.members.select_member(rank);
                neighbors.keys.push(key.clone());
                if weight > 0.0 {
                    neighbors
                        .keys
                        .push(if equal_count > 0 { key } else { self.members.select_member(rank + 1).0 }.clone());
                }
            }
            neighbors.lengths.push(neighbors.keys.len() - earlier_count);
            neighbors.weights.push(weight);
        }
        neighbors.has_values.push(self.member_count > 0);
    }
}

impl<K: OrderKey> SlidingQuantiles for FrameValues<K> {
    fn insert_values(&mut self, values: &ArrayRef) -> Result<()> {
        self.apply_to_keys(values, Self::insert_key)
    }

    fn remove_values(&mut self, values: &ArrayRef) -> Result<()> {
        self.apply_to_keys(values, Self::remove_key)
    }

    fn compute_result(&mut self) -> Result<ScalarValue> {
        let mut neighbors = Neighbors::new();
        self.append_neighbors(&mut neighbors);
        if let Some((_, result)) = self.recent_results.iter().find(|(other, _)| *other == neighbors) {
            return Ok(result.clone());
        }
        let result = ScalarValue::try_from_array(&neighbors.clone().interpolate_quantiles(&self.call)?, 0)?;
        self.recent_results.truncate(1);
        self.recent_results.insert(0, (neighbors, result.clone()));
        Ok(result)
    }

    fn compute_frame_results(
        &mut self,
        values: &ArrayRef,
        is_valid: &dyn Fn(usize) -> bool,
        frames: &mut dyn Iterator<Item = QuantileFrame>,
    ) -> Result<ArrayRef> {
        let (keys, mut previous) = (K::encode_values(values)?, QuantileFrame::default());
        let (mut neighbors, mut results) = (Neighbors::new(), Vec::new());
        for frame in frames {
            for (old, new) in previous.list_runs().into_iter().zip(frame.list_runs()) {
                (old.start..old.end.min(new.start))
                    .filter(|&row| is_valid(row))
                    .for_each(|row| self.remove_key(&keys[row]));
                (new.start.max(old.end)..new.end)
                    .filter(|&row| is_valid(row))
                    .for_each(|row| self.insert_key(&keys[row]));
            }
            previous.restored_row.into_iter().filter(|&row| is_valid(row)).for_each(|row| self.remove_key(&keys[row]));
            frame.restored_row.into_iter().filter(|&row| is_valid(row)).for_each(|row| self.insert_key(&keys[row]));
            if neighbors.has_values.len() == BLOCK_FRAME_COUNT {
                results.push(std::mem::replace(&mut neighbors, Neighbors::new()).interpolate_quantiles(&self.call)?);
            }
            self.append_neighbors(&mut neighbors);
            previous = frame;
        }
        results.push(neighbors.interpolate_quantiles(&self.call)?);
        Ok(concat(&results.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
    }
}
