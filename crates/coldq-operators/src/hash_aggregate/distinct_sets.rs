//! Counts the distinct values of a group that exceed one task, or its memory.
//!
//! Each state is split into one row for each *bucket* of its values. With the bucket as a further key, the states are
//! merged, and each set is replaced by its size. Buckets share no value, so merging those states gives the count.
//! A mode is divided in the same way, and keeps the most frequent value of each bucket.

use std::ops::Range;
use std::sync::Arc;

use coldq_fragment::{BatchStream, DecodeContext, EncodeContext, Operator, Plan, decode_record, encode_record};
use coldq_functions::kernels::list::{build_lists, iterate_ranges, trim_lists};
use coldq_functions::sort_by_group;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array, new_null_array};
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
    let mut hashes = vec![0; values.len()];
    create_hashes(&[blocks], &RandomState::with_seed(HASH_SEED + u64::from(is_local)), &mut hashes)?;
    let select_bucket =
        |hash: u64| (((hash.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) * u64::from(bucket_count)) >> 32) as u32;
    Ok(hashes.into_iter().map(select_bucket).collect())
}

/// Splits states by bucket, which becomes the first column. Only the first row of a state keeps its other columns.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SplitSets {
    key_count: usize,
    set_columns: Vec<Range<usize>>,
    bucket_count: u32,
    /// Set where a task divides its own sets, which may be one bucket of an exchange.
    is_local: bool,
}

impl SplitSets {
    /// Splits the states of `aggregate`, which merges states.
    pub fn try_new(aggregate: &AggregateExec, bucket_count: u32) -> Result<Self> {
        Ok(Self::from_merge(&Aggregation::try_new(aggregate)?, bucket_count, false))
    }

    fn from_merge(merge: &Aggregation, bucket_count: u32, is_local: bool) -> Self {
        Self { key_count: merge.keys.len(), set_columns: merge.set_columns.clone(), bucket_count, is_local }
    }

    fn split_batch(&self, states: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
        let sets: Vec<_> =
            self.set_columns.iter().map(|columns| trim_lists(states.column(columns.start))).try_collect()?;
        let sets = sets.iter().map(|lists| lists.as_list::<i32>()).collect_vec();
        let buckets: Vec<_> = sets.iter().map(|lists| assign_buckets(lists.values(), self)).try_collect()?;
        let ranges = sets.iter().map(|lists| iterate_ranges(lists).collect_vec()).collect_vec();
        let (mut source_rows, mut row_buckets) = (Vec::new(), Vec::new());
        // For each bucket its latest output row, and for each set the output row of each value.
        let (mut bucket_rows, mut value_rows) = (vec![None; self.bucket_count as usize], vec![Vec::new(); sets.len()]);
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
        let source_rows = UInt32Array::from(source_rows);
        let mut columns: Vec<ArrayRef> = vec![Arc::new(UInt32Array::from(row_buckets))];
        for (column_index, column) in states.columns().iter().enumerate() {
            columns.push(match self.set_columns.iter().position(|columns| columns.contains(&column_index)) {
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
        let aggregate = get_specialized_node(&children[0]).and_then(|node| node.downcast_ref::<AggregateExec>());
        let aggregate = aggregate
            .ok_or_else(|| internal_datafusion_err!("the child of {} is {}", Self::NAME, children[0].name()))?;
        let states = aggregate.input().execute(0, Arc::clone(&context))?.boxed();
        count_sets(Aggregation::try_new(aggregate)?, states, schema, context)
    }

    fn encode(&self, _: &EncodeContext<'_>) -> Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn decode(_: &[u8], _: &[Plan], _: &DecodeContext<'_>) -> Result<Self> {
        Ok(Self)
    }
}

fn count_sets(
    merge: Aggregation,
    states: BatchStream,
    schema: SchemaRef,
    context: Arc<TaskContext>,
) -> Result<BatchStream> {
    let output =
        Output { kind: OutputKind::CountedStates, ..describe_states(&merge, context.session_config().batch_size()) };
    let drop_bucket = move |states: Result<RecordBatch>| {
        Ok(RecordBatch::try_new(Arc::clone(&schema), states?.columns()[1..].to_vec())?)
    };
    Ok(finish_groups(Aggregator::try_new(Arc::new(merge), states, &context)?, output, 0, context)
        .map(drop_bucket)
        .boxed())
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
        SplitSets::from_merge(merge, BUCKET_COUNT, true).split_states(states, Arc::clone(&bucket_merge.state_schema));
    count_sets(bucket_merge, states, Arc::clone(&merge.state_schema), context)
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
