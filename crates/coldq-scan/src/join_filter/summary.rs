//! Reduces the rows of a join's input to a domain of bounded size.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, Int64Array, RecordBatch, new_null_array};
use arrow::compute::filter_record_batch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::row::{RowConverter, SortField};
use coldq_fragment::{
    BatchStream, DecodeContext, EncodeContext, Expression, Operator, Plan, decode_record, encode_record,
    evaluate_to_array,
};
use coldq_functions::kernels::infinity::shift_time_bound;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use super::domain::{JoinDomain, TimeRange, convert_times, get_range, merge_ranges};

/// Every task of the scan reads the domain, which this keeps below 1 MB.
const MAX_RANGE_COUNT: usize = 32_768;

/// A time plus a shift, or `None` for an infinite bound.
pub type TimeBound<E = Expression> = Option<(E, i64)>;

/// The key of a row's matches, and ranges of which one has their time.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct KeyTimes<E = Expression> {
    pub key: Option<E>,
    pub ranges: Vec<[TimeBound<E>; 2]>,
}

impl<E> KeyTimes<E> {
    fn map_expressions<T>(&self, map: impl Fn(&E) -> Result<T>) -> Result<KeyTimes<T>> {
        let map_bound = |bound: &TimeBound<E>| {
            bound.as_ref().map(|(time, shift)| Result::<_>::Ok((map(time)?, *shift))).transpose()
        };
        let ranges = self.ranges.iter().map(|[first, last]| Ok([map_bound(first)?, map_bound(last)?]));
        Ok(KeyTimes { key: self.key.as_ref().map(&map).transpose()?, ranges: ranges.collect::<Result<_>>()? })
    }
}

impl KeyTimes {
    fn evaluate_keys(&self, batch: &RecordBatch) -> Result<Option<ArrayRef>> {
        self.key.as_ref().map(|key| evaluate_to_array(key, batch)).transpose()
    }

    fn evaluate_ranges(&self, batch: &RecordBatch) -> Result<Vec<[Int64Array; 2]>> {
        let evaluate_bound = |bound: &TimeBound, infinity: i64| -> Result<Int64Array> {
            let Some((time, shift)) = bound else { return Ok(Int64Array::from_value(infinity, batch.num_rows())) };
            Ok(convert_times(&evaluate_to_array(time, batch)?)?
                .unary(|time| shift_time_bound(time, *shift, infinity > 0)))
        };
        self.ranges
            .iter()
            .map(|[first, last]| Ok([evaluate_bound(first, i64::MIN)?, evaluate_bound(last, i64::MAX)?]))
            .collect()
    }
}

/// Shortens the ranges that are infinite at one end, for a search that probably ends near the other.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct SearchWindow {
    pub max_length: i64,
    /// The limit for the sum of all lengths.
    pub max_total_length: i64,
    /// More windows would touch so much of the table that the ranges stay infinite.
    pub max_window_count: usize,
}

/// Emits rows of a key and an inclusive range that cover all keys and ranges of its input. A null key stands for any.
#[derive(Debug, Clone)]
pub struct SummarizeDomain {
    values: KeyTimes,
    options: SummaryOptions,
    /// Several outputs of one task must see the same domain, which may depend on the order of the input.
    result: Arc<OnceCell<RecordBatch>>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct SummaryOptions {
    max_key_count: usize,
    window: Option<SearchWindow>,
    /// True if the input consists of domains. Otherwise a null key has no match.
    is_merging: bool,
}

impl SummarizeDomain {
    /// With more than `max_key_count` keys, the domain allows any key.
    pub fn new(values: KeyTimes, max_key_count: usize, window: Option<SearchWindow>) -> Self {
        let options = SummaryOptions { max_key_count: max_key_count.min(MAX_RANGE_COUNT), window, is_merging: false };
        Self { values, options, result: Arc::default() }
    }

    /// Returns the operator that unites several outputs of this one.
    pub fn create_merger(&self) -> Self {
        let get_column = |name, index| Arc::new(Column::new(name, index)) as Expression;
        let ranges = vec![[Some((get_column("first_time", 1), 0)), Some((get_column("last_time", 2), 0))]];
        let options = SummaryOptions { is_merging: true, window: None, ..self.options };
        Self { values: KeyTimes { key: Some(get_column("key", 0)), ranges }, options, result: Arc::default() }
    }

    async fn summarize_input(&self, input: Plan, schema: SchemaRef, context: Arc<TaskContext>) -> Result<RecordBatch> {
        let key_type = schema.field(0).data_type();
        let converter = RowConverter::new(vec![SortField::new(key_type.clone())])?;
        let mut builder = DomainBuilder { has_keys: self.values.key.is_some(), ..DomainBuilder::default() };
        let mut batches = input.execute(0, context)?;
        while let Some(batch) = batches.try_next().await? {
            let keys = self.values.evaluate_keys(&batch)?;
            if self.options.is_merging && keys.as_ref().is_some_and(|keys| keys.null_count() > 0) {
                builder.discard_keys();
            }
            let key_rows = builder.has_keys.then(|| converter.convert_columns(keys.as_slice())).transpose()?;
            for [firsts, lasts] in self.values.evaluate_ranges(&batch)? {
                for (index, (first, last)) in firsts.iter().zip(&lasts).enumerate() {
                    let has_key = self.options.is_merging || keys.as_ref().is_none_or(|keys| keys.is_valid(index));
                    if let Some(range) = first.zip(last).filter(|(first, last)| has_key && first <= last) {
                        builder.add_range(key_rows.as_ref().map_or(&[], |rows| rows.row(index).data()), range);
                    }
                }
            }
            if builder.ranges_by_key.len() > self.options.max_key_count {
                builder.discard_keys();
            }
        }
        if let Some(window) = self.options.window {
            builder.apply_window(window);
        }
        builder.compact_ranges();
        let entries = builder
            .ranges_by_key
            .iter()
            .flat_map(|(key, ranges)| ranges.iter().map(move |range| (key, range.0, range.1)));
        let ((keys, firsts, lasts), parser): ((Vec<_>, Vec<_>, Vec<_>), _) = (entries.multiunzip(), converter.parser());
        let keys = match builder.has_keys {
            true => converter.convert_rows(keys.iter().map(|key| parser.parse(key)))?.remove(0),
            false => new_null_array(key_type, keys.len()),
        };
        Ok(RecordBatch::try_new(
            schema,
            vec![keys, Arc::new(Int64Array::from(firsts)), Arc::new(Int64Array::from(lasts))],
        )?)
    }
}

#[derive(Default)]
struct DomainBuilder {
    /// Keys are in Arrow's row format, or empty unless `has_keys`.
    ranges_by_key: HashMap<Vec<u8>, Vec<TimeRange>>,
    has_keys: bool,
    added_range_count: usize,
}

impl DomainBuilder {
    fn add_range(&mut self, key: &[u8], range: TimeRange) {
        match self.ranges_by_key.get_mut(key) {
            Some(ranges) if ranges.last() == Some(&range) => return,
            Some(ranges) => ranges.push(range),
            None => self.ranges_by_key.extend([(key.to_vec(), vec![range])]),
        }
        self.added_range_count += 1;
        if self.added_range_count.is_multiple_of(4 * MAX_RANGE_COUNT) {
            self.compact_ranges();
        }
    }

    fn discard_keys(&mut self) {
        let ranges = std::mem::take(&mut self.ranges_by_key).into_values().concat();
        (self.ranges_by_key, self.has_keys) = (HashMap::from([(Vec::new(), ranges)]), false);
    }

    /// Merges overlapping ranges. If too many remain, each key gets one range that spans its own.
    fn compact_ranges(&mut self) {
        self.ranges_by_key.values_mut().for_each(|ranges| *ranges = merge_ranges(ranges.drain(..)));
        if self.ranges_by_key.values().map(Vec::len).sum::<usize>() > MAX_RANGE_COUNT {
            self.ranges_by_key
                .values_mut()
                .for_each(|ranges| *ranges = vec![(ranges[0].0, ranges[ranges.len() - 1].1)]);
        }
    }

    fn apply_window(&mut self, window: SearchWindow) {
        if !(1..=window.max_window_count.min(MAX_RANGE_COUNT)).contains(&self.added_range_count) {
            return;
        }
        let length = window.max_length.min(window.max_total_length / self.added_range_count as i64);
        for range in self.ranges_by_key.values_mut().flatten() {
            *range = match *range {
                (i64::MIN, last) => (last.saturating_sub(length), last),
                (first, _) => (first, first.saturating_add(length)),
            };
        }
    }
}

impl Operator for SummarizeDomain {
    const NAME: &'static str = "SummarizeDomainExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        let key_type =
            self.values.key.as_ref().map_or(Ok(DataType::Int64), |key| key.data_type(&children[0].schema()))?;
        let [first, last] = ["first_time", "last_time"].map(|name| Field::new(name, DataType::Int64, false));
        Ok(Arc::new(Schema::new(vec![Field::new("key", key_type, true), first, last])))
    }

    fn describe_parameters(&self) -> String {
        let times = self.values.ranges.iter().flatten().flatten().map(|(time, _)| time).dedup();
        let window =
            self.options.window.map(|window| format!(", max_window={}", window.max_length)).unwrap_or_default();
        format!("key=[{}], times=[{}]{window}", self.values.key.iter().format(""), times.format(", "))
    }

    fn execute(&self, children: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let (operator, input) = (self.clone(), Arc::clone(&children[0]));
        let batch = async move {
            operator.result.get_or_try_init(|| operator.summarize_input(input, schema, context)).await.cloned()
        };
        Ok(stream::once(batch).boxed())
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&(self.values.map_expressions(|value| context.encode_expression(value))?, self.options))
    }

    fn decode(bytes: &[u8], children: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        let (values, options): (KeyTimes<Vec<u8>>, _) = decode_record(bytes)?;
        let values = values.map_expressions(|bytes| context.decode_expression(bytes, &children[0].schema()))?;
        Ok(Self { values, options, result: Arc::default() })
    }
}

/// Keeps the rows of its first child that have a range which the domain in its second child does not cover. A null
/// bound counts as infinite.
#[derive(Debug, Clone)]
pub struct SelectUncoveredRows(pub KeyTimes);

impl Operator for SelectUncoveredRows {
    const NAME: &'static str = "SelectUncoveredRowsExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(children[0].schema())
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let (values, batches) = (self.0.clone(), children[0].execute(0, Arc::clone(&context))?);
        let select_rows = move |domain: JoinDomain| {
            batches.map(move |batch| {
                let batch = batch?;
                let compare = domain.create_comparator(values.evaluate_keys(&batch)?.as_ref())?;
                let ranges = values.evaluate_ranges(&batch)?;
                let is_uncovered = |index| {
                    ranges.iter().any(|times| !domain.covers_range(compare.as_ref(), index, get_range(times, index)))
                };
                Ok(filter_record_batch(
                    &batch,
                    &BooleanArray::from((0..batch.num_rows()).map(is_uncovered).collect_vec()),
                )?)
            })
        };
        Ok(JoinDomain::read_rows(Arc::clone(&children[1]), context).map_ok(select_rows).try_flatten_stream().boxed())
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&self.0.map_expressions(|value| context.encode_expression(value))?)
    }

    fn decode(bytes: &[u8], children: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        let values: KeyTimes<Vec<u8>> = decode_record(bytes)?;
        values.map_expressions(|bytes| context.decode_expression(bytes, &children[0].schema())).map(Self)
    }
}
