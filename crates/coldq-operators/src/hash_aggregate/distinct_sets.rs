//! Counts the distinct values of a group that exceed one task, or its memory.
//!
//! Each state is split into one row for each *bucket* of its values. With the bucket as a further key, the states are
//! merged, and each set is replaced by its size. Buckets share no value, so merging those states gives the count.
//! A mode is divided in the same way, and keeps the most frequent value of each bucket.
//!
//! Invariant: two values of a group are equal exactly if their buckets and their *remainders* are. The remainder of a
//! 64-bit value lacks the bits that follow from its bucket, which the exchange then need not carry.

use std::ops::Range;
use std::sync::Arc;

use coldq_fragment::{
    BatchStream, DecodeContext, EncodeContext, Operator, Plan, decode_record, encode_record, relabel_batch,
};
use coldq_functions::kernels::list::{build_lists, iterate_ranges, trim_lists};
use coldq_functions::kernels::relabel_array;
use coldq_functions::{map_values, sort_by_group};
use datafusion::arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array, new_null_array};
use datafusion::arrow::compute::{cast, take};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Field, Int64Type, Schema, SchemaRef};
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::aggregates::AggregateExec;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::groups::{Aggregation, Output, OutputKind};
use super::input::specialize_input;
use super::{Aggregator, describe_states, finish_groups};
use crate::batch_buffer::BatchBuffer;
use crate::specialize::get_specialized_node;

/// Integers that differ only in these low bits share a bucket. The prices of one symbol then need few rows.
const ADJACENT_BIT_COUNT: u32 = 14;
const HASH_SEED: u64 = 0xB0C7;

fn assign_buckets(values: &ArrayRef, &SplitSets { bucket_count, is_local, .. }: &SplitSets) -> Result<Vec<u32>> {
    let blocks: ArrayRef = match values.data_type() {
        _ if is_local => Arc::clone(values),
        DataType::Decimal128(..) => Arc::new(
            values.as_primitive::<Decimal128Type>().unary::<_, Int64Type>(|value| (value >> ADJACENT_BIT_COUNT) as i64),
        ),
        DataType::Int32 | DataType::Int64 | DataType::Date32 | DataType::Timestamp(..) => {
            let integers = cast(values, &DataType::Int64)?;
            Arc::new(integers.as_primitive::<Int64Type>().unary::<_, Int64Type>(|value| value >> ADJACENT_BIT_COUNT))
        }
        _ => Arc::clone(values),
    };
    hash_rows(&[blocks], values.len(), HASH_SEED + u64::from(is_local), bucket_count)
}

fn reduce_hash(hash: u64, bucket_count: u32) -> u32 {
    (((hash.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) * u64::from(bucket_count)) >> 32) as u32
}

fn hash_rows(columns: &[ArrayRef], row_count: usize, seed: u64, bucket_count: u32) -> Result<Vec<u32>> {
    let mut hashes = vec![0; row_count];
    create_hashes(columns, &RandomState::with_seed(seed), &mut hashes)?;
    Ok(hashes.into_iter().map(|hash| reduce_hash(hash, bucket_count)).collect())
}

/// Cuts a 64-bit value into its low `ADJACENT_BIT_COUNT` bits, as many middle bits as a bucket has, and its high bits.
/// The bucket is the middle bits XOR a hash of the high bits, so the other two parts are a remainder.
#[derive(Clone, Copy)]
struct WordSplitter {
    /// A power of 2.
    bucket_count: u32,
    /// The bits to invert in a word whose highest bit is clear, and in one where it is set, to order it as unsigned.
    inverted_bits: [u64; 2],
}

impl WordSplitter {
    fn try_new(data_type: &DataType, bucket_count: u32) -> Option<Self> {
        let inverted_bits = match data_type {
            DataType::UInt64 => [0; 2],
            DataType::Int64 | DataType::Timestamp(..) => [1 << 63; 2],
            DataType::Float64 => [1 << 63, u64::MAX],
            _ => return None,
        };
        // Two leading zeros keep the remainder of a double from being -0.0 or a NaN.
        (bucket_count >= 4).then_some(Self { bucket_count, inverted_bits })
    }

    /// Returns the bucket and the remainder. Within a bucket, remainders have the order of their values.
    #[inline(always)]
    fn split_word(self, word: i64) -> (u32, i64) {
        let word = word as u64 ^ if word < 0 { self.inverted_bits[1] } else { self.inverted_bits[0] };
        let high_bits = word >> (ADJACENT_BIT_COUNT + self.bucket_count.trailing_zeros());
        let middle_bits = (word >> ADJACENT_BIT_COUNT) as u32 & (self.bucket_count - 1);
        let remainder = high_bits << ADJACENT_BIT_COUNT | word & ((1 << ADJACENT_BIT_COUNT) - 1);
        (middle_bits ^ reduce_hash(high_bits, self.bucket_count), remainder as i64)
    }
}

/// Splits states by bucket. Only the first row of a state keeps its other columns.
///
/// The new first column is a partition. The buckets of a group have evenly spaced ones, so that equal ranges of
/// partitions get equal shares of it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SplitSets {
    key_count: usize,
    set_columns: Vec<Range<usize>>,
    /// A power of 2, like the next field, and at most that.
    bucket_count: u32,
    partition_count: u32,
    /// Set where a task divides its own sets, which may be one bucket of an exchange.
    is_local: bool,
}

impl SplitSets {
    /// Splits the states of `aggregate`, which merges states.
    pub fn try_new(aggregate: &AggregateExec, bucket_count: u32, partition_count: u32) -> Result<Self> {
        assert!(bucket_count.is_power_of_two() && partition_count.is_multiple_of(bucket_count));
        Ok(Self {
            partition_count,
            is_local: false,
            ..Self::create_local(&Aggregation::try_new(aggregate)?, bucket_count)
        })
    }

    fn create_local(merge: &Aggregation, bucket_count: u32) -> Self {
        let (key_count, set_columns) = (merge.keys.len(), merge.set_columns.clone());
        Self { key_count, set_columns, bucket_count, partition_count: bucket_count, is_local: true }
    }

    /// Returns the `values` of the set with `columns` as words, if their remainders can replace them. A mode needs its values.
    fn read_words(&self, columns: &Range<usize>, values: &ArrayRef) -> Result<Option<(WordSplitter, Int64Array)>> {
        let splitter = WordSplitter::try_new(values.data_type(), self.bucket_count);
        let Some(splitter) = splitter.filter(|_| !self.is_local && columns.len() == 1) else { return Ok(None) };
        Ok(Some((splitter, relabel_array(values, &DataType::Int64)?.as_primitive().clone())))
    }

    fn split_batch(&self, states: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
        let sets: Vec<_> =
            self.set_columns.iter().map(|columns| trim_lists(states.column(columns.start))).try_collect()?;
        let sets = sets.iter().map(|lists| lists.as_list::<i32>()).collect_vec();
        let (mut set_words, mut buckets) = (Vec::new(), Vec::new());
        for (columns, lists) in std::iter::zip(&self.set_columns, &sets) {
            let words = self.read_words(columns, lists.values())?;
            buckets.push(match &words {
                &Some((splitter, ref words)) => {
                    map_values(words.values(), |word| (splitter.split_word(word).0, true)).0
                }
                None => assign_buckets(lists.values(), self)?,
            });
            set_words.push(words);
        }
        let ranges = sets.iter().map(|lists| iterate_ranges(lists).collect_vec()).collect_vec();
        let (mut source_rows, mut row_buckets) = (Vec::new(), Vec::new());
        // For each bucket its latest output row, and for each set the output row of each value.
        let mut bucket_rows = vec![None; self.bucket_count as usize];
        let mut value_rows = buckets.iter().map(|buckets| Vec::with_capacity(buckets.len())).collect_vec();
        for row in 0..states.num_rows() {
            let first_row = row_buckets.len() as u32;
            for (ranges, buckets, value_rows) in itertools::izip!(&ranges, &buckets, &mut value_rows) {
                for index in ranges[row].clone() {
                    let bucket_row = &mut bucket_rows[buckets[index] as usize];
                    if *bucket_row < Some(first_row) {
                        *bucket_row = Some(row_buckets.len() as u32);
                        row_buckets.push(buckets[index]);
                    }
                    value_rows.extend(*bucket_row);
                }
            }
            row_buckets.resize(row_buckets.len().max(first_row as usize + 1), 0);
            source_rows.resize(row_buckets.len(), row as u32);
        }
        let keep_first_row =
            |(index, &row): (usize, &u32)| (index == 0 || source_rows[index - 1] != row).then_some(row);
        let first_rows: UInt32Array = source_rows.iter().enumerate().map(keep_first_row).collect();
        let offsets =
            hash_rows(&states.columns()[..self.key_count], states.num_rows(), HASH_SEED, self.partition_count)?;
        let stride = self.partition_count / self.bucket_count;
        let select_partition = |(bucket, &row): (u32, &u32)| (bucket * stride) ^ offsets[row as usize];
        let partitions = UInt32Array::from_iter_values(row_buckets.into_iter().zip(&source_rows).map(select_partition));
        let source_rows = UInt32Array::from(source_rows);
        let mut columns: Vec<ArrayRef> = vec![Arc::new(partitions)];
        for (column_index, column) in states.columns().iter().enumerate() {
            columns.push(match self.set_columns.iter().position(|columns| columns.contains(&column_index)) {
                Some(set_index) if let Some((splitter, words)) = &set_words[set_index] => {
                    let words = ranges[set_index].iter().flat_map(|range| &words.values()[range.clone()]);
                    let remainders = words.map(|&word| splitter.split_word(word).1);
                    let (remainders, lengths) = sort_by_group(&value_rows[set_index], remainders, source_rows.len());
                    let remainders: ArrayRef = Arc::new(Int64Array::from(remainders));
                    build_lists(relabel_array(&remainders, sets[set_index].values().data_type())?, lengths, None)?
                }
                Some(set_index) => {
                    let lists = column.as_list::<i32>();
                    let (indices, lengths) = sort_by_group(
                        &value_rows[set_index],
                        iterate_ranges(lists).flatten().map(|index| index as u32),
                        source_rows.len(),
                    );
                    build_lists(take(lists.values(), &UInt32Array::from(indices), None)?, lengths, None)?
                }
                None => take(column, if column_index < self.key_count { &source_rows } else { &first_rows }, None)?,
            });
        }
        Ok(RecordBatch::try_new(Arc::clone(schema), columns)?)
    }

    fn split_states(self, states: BatchStream, schema: SchemaRef) -> BatchStream {
        states.map(move |states| self.split_batch(&states?, &schema)).boxed()
    }
}

impl Operator for SplitSets {
    const NAME: &'static str = "SplitSetsExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        let mut fields = vec![Field::new("bucket", DataType::UInt32, true)];
        fields.extend(children[0].schema().fields().iter().map(|field| (**field).clone().with_nullable(true)));
        Ok(Arc::new(Schema::new(fields)))
    }

    fn describe_parameters(&self) -> String {
        format!("bucket_count={}", self.bucket_count)
    }

    fn execute(&self, children: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        Ok(self.clone().split_states(children[0].execute(0, context)?.boxed(), schema))
    }

    fn encode(&self, _: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(self)
    }

    fn decode(bytes: &[u8], _: &[Plan], _: &DecodeContext<'_>) -> Result<Self> {
        decode_record(bytes)
    }
}

/// Runs its child, an aggregate that merges all states of some buckets. Replaces each set by its size, and drops the
/// bucket.
#[derive(Debug, Clone)]
pub struct CountSets;

impl Operator for CountSets {
    const NAME: &'static str = "CountSetsExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(Arc::new(Schema::new(children[0].schema().fields()[1..].to_vec())))
    }

    fn execute(&self, children: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let aggregate = find_aggregate(&children[0], Self::NAME)?;
        let states = aggregate.input().execute(0, Arc::clone(&context))?.boxed();
        count_buckets(Aggregation::try_new(aggregate)?, states, schema, context)
    }

    fn encode(&self, _: &EncodeContext<'_>) -> Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn decode(_: &[u8], _: &[Plan], _: &DecodeContext<'_>) -> Result<Self> {
        Ok(Self)
    }
}

/// Runs its child, a partial aggregate, and replaces the sets of some distinct counts by their sizes. No other task or
/// piece may have a row with the group and the value of one of their elements.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CountDisjointSets {
    pub function_indices: Vec<usize>,
}

impl Operator for CountDisjointSets {
    const NAME: &'static str = "CountDisjointSetsExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        let schema = children[0].schema();
        let fields = schema.fields().iter().map(|field| (**field).clone().with_nullable(true));
        Ok(Arc::new(Schema::new(fields.collect_vec())))
    }

    fn describe_parameters(&self) -> String {
        format!("function_indices={:?}", self.function_indices)
    }

    fn execute(&self, children: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let aggregate = find_aggregate(&children[0], Self::NAME)?;
        let rows = specialize_input(aggregate)?.execute(0, Arc::clone(&context))?.boxed();
        let states =
            count_sets(Aggregation::try_new(aggregate)?.limit_counted_sets(&self.function_indices)?, rows, context)?;
        Ok(states.map(move |states| relabel_batch(states?, &schema)).boxed())
    }

    fn encode(&self, _: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(self)
    }

    fn decode(bytes: &[u8], _: &[Plan], _: &DecodeContext<'_>) -> Result<Self> {
        decode_record(bytes)
    }
}

fn find_aggregate<'a>(child: &'a Plan, parent_name: &str) -> Result<&'a AggregateExec> {
    let aggregate = get_specialized_node(child).unwrap_or(child).downcast_ref();
    aggregate.ok_or_else(|| internal_datafusion_err!("the child of {parent_name} is {}", child.name()))
}

fn count_sets(aggregation: Aggregation, input: BatchStream, context: Arc<TaskContext>) -> Result<BatchStream> {
    let states = describe_states(&aggregation, context.session_config().batch_size());
    let output = Output { kind: OutputKind::CountedStates, ..states };
    Ok(finish_groups(Aggregator::try_new(Arc::new(aggregation), input, &context)?, output, 0, context))
}

fn count_buckets(
    merge: Aggregation,
    states: BatchStream,
    schema: SchemaRef,
    context: Arc<TaskContext>,
) -> Result<BatchStream> {
    let drop_bucket = move |states: Result<RecordBatch>| {
        Ok(RecordBatch::try_new(Arc::clone(&schema), states?.columns()[1..].to_vec())?)
    };
    Ok(count_sets(merge, states, context)?.map(drop_bucket).boxed())
}

/// Replaces the sets in `states`, which are all states of their groups, by counts. It spills buckets if it must.
pub(super) fn count_sets_in_buckets(
    merge: &Aggregation,
    states: BatchStream,
    context: Arc<TaskContext>,
) -> Result<BatchStream> {
    const BUCKET_COUNT: u32 = 256;
    let mut bucket_merge = merge.create_merge(Some((0, &DataType::UInt32)))?;
    bucket_merge.can_shrink_states = false;
    let states =
        SplitSets::create_local(merge, BUCKET_COUNT).split_states(states, Arc::clone(&bucket_merge.state_schema));
    count_buckets(bucket_merge, states, Arc::clone(&merge.state_schema), context)
}

/// Like [`count_sets_in_buckets`], but the states of the other functions, which may be large too, follow unmerged.
pub(super) async fn count_sets_alone(
    merge: &Aggregation,
    mut states: BatchStream,
    context: Arc<TaskContext>,
) -> Result<BatchStream> {
    let [mut sets, mut others] = [(); 2].map(|()| BatchBuffer::new(Arc::clone(&merge.state_schema), &context));
    while let Some(batch) = states.try_next().await? {
        for (buffer, keeps_sets) in [(&mut sets, true), (&mut others, false)] {
            let mut columns = batch.columns().to_vec();
            for (index, column) in columns.iter_mut().enumerate().skip(merge.keys.len()) {
                if merge.set_columns.iter().any(|columns| columns.contains(&index)) != keeps_sets {
                    *column = new_null_array(column.data_type(), column.len());
                }
            }
            buffer.push_batch(RecordBatch::try_new(Arc::clone(&merge.state_schema), columns)?)?;
        }
    }
    let states = count_sets_in_buckets(merge, sets.read_batches(), context)?.chain(others.read_batches());
    Ok(states.inspect(move |_| _ = (&sets, &others)).boxed())
}
