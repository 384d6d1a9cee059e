//! Range partitioning from samples.
//!
//! [`SampleKeys`] samples each producer's sort keys, [`SelectBoundaries`] turns all samples into boundaries, and
//! [`AssignRanges`] labels each row with its range. The boundaries depend on the set of committed samples only, not
//! on their order, so every task that computes them gets the same ones.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array, UInt64Array};
use datafusion::arrow::compute::{SortOptions, concat_batches, take_arrays, take_record_batch};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef, UInt64Type};
use datafusion::arrow::row::{OwnedRow, RowConverter, Rows, SortField};
use datafusion::common::float_semantics::normalize_floats;
use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_plan::collect;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    BatchStream, DecodeContext, EncodeContext, Operator, Plan, compute_key_prefixes, decode_record, encode_record,
    evaluate_expressions,
};

/// The keys' `descending` and `nulls_first` flags.
type KeyOptions = Vec<(bool, bool)>;

fn get_key_options(keys: &[PhysicalSortExpr]) -> KeyOptions {
    keys.iter().map(|key| (key.options.descending, key.options.nulls_first)).collect()
}

pub type EncodedSortKeys = (Vec<Vec<u8>>, KeyOptions);

pub fn encode_sort_keys(keys: &[PhysicalSortExpr], context: &EncodeContext<'_>) -> Result<EncodedSortKeys> {
    let expressions = keys.iter().map(|key| context.encode_expression(&key.expr)).collect::<Result<_>>()?;
    Ok((expressions, get_key_options(keys)))
}

pub fn decode_sort_keys(
    (expressions, options): EncodedSortKeys,
    input: &Plan,
    context: &DecodeContext<'_>,
) -> Result<Vec<PhysicalSortExpr>> {
    let keys = std::iter::zip(context.decode_expressions(&expressions, &input.schema())?, options);
    Ok(keys
        .map(|(key, (descending, nulls_first))| PhysicalSortExpr::new(key, SortOptions { descending, nulls_first }))
        .collect())
}

/// Creates the converter for the first `options.len()` columns of `schema`.
fn create_converter(schema: &Schema, options: &KeyOptions) -> Result<RowConverter> {
    let fields = std::iter::zip(schema.fields(), options).map(|(field, &(descending, nulls_first))| {
        SortField::new_with_options(field.data_type().clone(), SortOptions { descending, nulls_first })
    });
    Ok(RowConverter::new(fields.collect())?)
}

/// Converts keys to comparable rows. -0.0 and 0.0 are equal keys, so they must fall into one range.
fn convert_keys(converter: &RowConverter, keys: &[ArrayRef]) -> Result<Rows> {
    Ok(converter.convert_columns(&keys.iter().map(normalize_floats).collect::<Vec<_>>())?)
}

/// Returns the schema of samples: the keys, then the number of rows that each sample stands for.
fn create_sample_schema(keys: &[PhysicalSortExpr], input_schema: &Schema) -> Result<SchemaRef> {
    let key_fields = keys
        .iter()
        .enumerate()
        .map(|(key_index, key)| Ok(Field::new(format!("key_{key_index}"), key.expr.data_type(input_schema)?, true)));
    let fields = key_fields.chain([Ok(Field::new("weight", DataType::UInt64, false))]);
    Ok(Arc::new(Schema::new(fields.collect::<Result<Vec<_>>>()?)))
}

/// Passes its input through, and keeps the keys of about `sample_count` to `2 * sample_count` rows from all its parts.
#[derive(Debug, Clone)]
pub struct SampleKeys {
    keys: Vec<PhysicalSortExpr>,
    sample_count: usize,
    sample: Arc<Mutex<Sample>>,
}

#[derive(Debug)]
struct Sample {
    rows: Vec<OwnedRow>,
    converter: Option<RowConverter>,
    /// The mean distance between sampled rows, a power of two.
    stride: usize,
    /// The number of rows to skip before the next sample.
    skip_count: usize,
    random_state: u64,
}

impl Sample {
    /// Returns the distance to the next sampled row. A constant one would find only one value of a key such as `i % 16`.
    fn draw_distance(&mut self) -> usize {
        // A linear congruential generator, so that all attempts draw the same sequence.
        self.random_state = self.random_state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        let max_deviation = self.stride / 2;
        self.stride - max_deviation + (self.random_state >> 32) as usize % (2 * max_deviation + 1)
    }
}

impl SampleKeys {
    pub fn new(keys: Vec<PhysicalSortExpr>, sample_count: usize) -> Self {
        let sample = Sample { rows: Vec::new(), converter: None, stride: 1, skip_count: 0, random_state: 1 };
        Self { keys, sample_count, sample: Arc::new(Mutex::new(sample)) }
    }

    fn sample_batch(&self, batch: &RecordBatch) -> Result<()> {
        let sample = &mut *self.sample.lock();
        while sample.rows.len() + batch.num_rows() / sample.stride > 2 * self.sample_count {
            sample.rows = std::mem::take(&mut sample.rows).into_iter().step_by(2).collect();
            sample.stride *= 2;
        }
        let mut row_indices = Vec::new();
        while sample.skip_count < batch.num_rows() {
            row_indices.push(sample.skip_count as u32);
            sample.skip_count += sample.draw_distance();
        }
        sample.skip_count -= batch.num_rows();
        let row_indices = UInt32Array::from(row_indices);
        if row_indices.is_empty() {
            return Ok(());
        }
        let keys = evaluate_expressions(self.keys.iter().map(|key| &key.expr), batch)?;
        let keys = take_arrays(&keys, &row_indices, None)?;
        let converter = match &mut sample.converter {
            Some(converter) => converter,
            converter => converter.insert(create_converter(
                &*create_sample_schema(&self.keys, batch.schema_ref())?,
                &get_key_options(&self.keys),
            )?),
        };
        sample.rows.extend(converter.convert_columns(&keys)?.iter().map(|row| row.owned()));
        Ok(())
    }
}

impl Operator for SampleKeys {
    const NAME: &'static str = "SampleKeysExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(children[0].schema())
    }

    fn describe_parameters(&self) -> String {
        format!("sample_count={}", self.sample_count)
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let sampler = self.clone();
        let sample_batch = move |batch: Result<RecordBatch>| {
            let batch = batch?;
            sampler.sample_batch(&batch)?;
            Ok(batch)
        };
        Ok(children[0].execute(0, context)?.map(sample_batch).boxed())
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&(encode_sort_keys(&self.keys, context)?, self.sample_count))
    }

    fn decode(bytes: &[u8], children: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        let (keys, sample_count) = decode_record(bytes)?;
        Ok(Self::new(decode_sort_keys(keys, &children[0], context)?, sample_count))
    }
}

/// Emits the samples of its child, a [`SampleKeys`] node.
#[derive(Debug, Clone)]
pub struct ReadSamples {
    /// True if another output has run the child to its end. Otherwise this node runs it, and discards its rows.
    pub is_side_output: bool,
}

fn find_sampler(children: &[Plan]) -> Result<&SampleKeys> {
    SampleKeys::find_in(&children[0]).ok_or_else(|| internal_datafusion_err!("ReadSamplesExec needs a SampleKeysExec"))
}

impl Operator for ReadSamples {
    const NAME: &'static str = "ReadSamplesExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        create_sample_schema(&find_sampler(children)?.keys, &children[0].schema())
    }

    fn describe_parameters(&self) -> String {
        String::new()
    }

    fn execute(&self, children: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let sample = Arc::clone(&find_sampler(children)?.sample);
        let mut rows =
            if self.is_side_output { stream::empty().boxed() } else { children[0].execute(0, context)?.boxed() };
        let samples = async move {
            while rows.try_next().await?.is_some() {}
            let sample = sample.lock();
            let Some(converter) = &sample.converter else { return Ok(RecordBatch::new_empty(schema)) };
            let mut columns = converter.convert_rows(sample.rows.iter().map(OwnedRow::row))?;
            columns.push(Arc::new(UInt64Array::from_value(sample.stride as u64, sample.rows.len())));
            Ok(RecordBatch::try_new(schema, columns)?)
        };
        Ok(stream::once(samples).boxed())
    }

    fn encode(&self, _: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&self.is_side_output)
    }

    fn decode(bytes: &[u8], _: &[Plan], _: &DecodeContext<'_>) -> Result<Self> {
        Ok(Self { is_side_output: decode_record(bytes)? })
    }
}

/// Emits the `range_count - 1` weighted quantiles of the samples that it reads, or nothing if there are no samples.
#[derive(Debug, Clone)]
pub struct SelectBoundaries {
    key_options: KeyOptions,
    range_count: u32,
}

impl SelectBoundaries {
    pub fn new(keys: &[PhysicalSortExpr], range_count: u32) -> Self {
        Self { key_options: get_key_options(keys), range_count }
    }

    fn select_rows(&self, samples: &RecordBatch) -> Result<RecordBatch> {
        let key_count = self.key_options.len();
        let converter = create_converter(samples.schema_ref(), &self.key_options)?;
        let rows = convert_keys(&converter, &samples.columns()[..key_count])?;
        let mut row_indices: Vec<usize> = (0..samples.num_rows()).collect();
        row_indices.sort_unstable_by_key(|&row_index| rows.row(row_index));

        let weights = samples.column(key_count).as_primitive::<UInt64Type>().values();
        let total_weight = u128::from(weights.iter().sum::<u64>());
        let mut cumulative_weight = 0;
        let mut boundary_indices = Vec::new();
        for row_index in row_indices {
            cumulative_weight += u128::from(weights[row_index]);
            let boundary_count = (cumulative_weight * u128::from(self.range_count) - 1) / total_weight;
            boundary_indices.resize(boundary_count as usize, row_index as u32);
        }
        Ok(take_record_batch(samples, &UInt32Array::from(boundary_indices))?)
    }
}

impl Operator for SelectBoundaries {
    const NAME: &'static str = "SelectBoundariesExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(children[0].schema())
    }

    fn describe_parameters(&self) -> String {
        format!("range_count={}", self.range_count)
    }

    fn execute(&self, children: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let (selector, input) = (self.clone(), Arc::clone(&children[0]));
        let boundaries =
            async move { selector.select_rows(&concat_batches(&schema, &collect(input, context).await?)?) };
        Ok(stream::once(boundaries).boxed())
    }

    fn encode(&self, _: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&(&self.key_options, self.range_count))
    }

    fn decode(bytes: &[u8], _: &[Plan], _: &DecodeContext<'_>) -> Result<Self> {
        let (key_options, range_count) = decode_record(bytes)?;
        Ok(Self { key_options, range_count })
    }
}

/// Appends a `UInt32` column to the rows of its first child: the number of boundaries, read from its second child,
/// that are at most the row's key.
#[derive(Debug, Clone)]
pub struct AssignRanges {
    pub keys: Vec<PhysicalSortExpr>,
    pub ties: RangeTies,
}

/// What becomes of the rows whose key equals boundaries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RangeTies {
    Together,
    /// They take turns among all adjoining ranges. The concatenation of the sorted ranges is still sorted, and a frequent
    /// key does not overload one task.
    Spread,
    /// They are spread, and a `UInt32` column precedes the range: twice the number of boundaries below the row's key, plus
    /// one if the key equals a boundary.
    Labeled,
}

struct RangeIndex {
    converter: RowConverter,
    boundaries: Vec<OwnedRow>,
    /// Those of the boundaries' first keys, and then `i64::MAX`.
    prefixes: Vec<i64>,
    /// For each of `prefixes`, the number of boundaries whose prefix is at most that one.
    prefix_ends: Vec<usize>,
}

impl AssignRanges {
    fn assign_batch(&self, index: &RangeIndex, batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
        let keys = evaluate_expressions(self.keys.iter().map(|key| &key.expr), batch)?;
        // The prefix of the first key decides, unless a boundary has the same one.
        let (mut tied_rows, mut tied_count) = (vec![0; batch.num_rows()], 0);
        let find_range = |(row_index, prefix): (u32, i64)| {
            let range = index.prefixes.partition_point(|&boundary| boundary < prefix);
            tied_rows[tied_count] = row_index;
            tied_count += usize::from(index.prefixes[range] == prefix);
            range as u32
        };
        let mut ranges: Vec<u32> =
            (0..).zip(compute_key_prefixes(&keys[0], self.keys[0].options)).map(find_range).collect();
        tied_rows.truncate(tied_count);
        let tied_rows = UInt32Array::from(tied_rows);
        let rows = convert_keys(&index.converter, &take_arrays(&keys, &tied_rows, None)?)?;
        let boundaries = &index.boundaries;
        let mut labels: Option<Vec<u32>> =
            (self.ties == RangeTies::Labeled).then(|| ranges.iter().map(|range| 2 * range).collect());
        for (&row_index, row) in std::iter::zip(tied_rows.values(), &rows) {
            let (row_index, start) = (row_index as usize, ranges[row_index as usize] as usize);
            let candidates = &boundaries[start..index.prefix_ends[start]];
            let mut range = start + candidates.partition_point(|boundary| boundary.row() <= row);
            let mut label = 2 * range;
            if self.ties != RangeTies::Together && range > start && boundaries[range - 1].row() == row {
                let first_range = start + candidates.partition_point(|boundary| boundary.row() < row);
                range = first_range + row_index % (range - first_range + 1);
                label = 2 * first_range + 1;
            }
            ranges[row_index] = range as u32;
            labels.iter_mut().for_each(|labels| labels[row_index] = label as u32);
        }
        let mut columns = batch.columns().to_vec();
        columns
            .extend(labels.into_iter().chain([ranges]).map(|values| Arc::new(UInt32Array::from(values)) as ArrayRef));
        Ok(RecordBatch::try_new(Arc::clone(schema), columns)?)
    }

    async fn read_boundaries(&self, input: Plan, context: Arc<TaskContext>) -> Result<RangeIndex> {
        let converter = create_converter(&input.schema(), &get_key_options(&self.keys))?;
        let (mut boundaries, mut prefixes) = (Vec::new(), vec![i64::MAX]);
        for batch in collect(input, context).await? {
            boundaries
                .extend(convert_keys(&converter, &batch.columns()[..self.keys.len()])?.iter().map(|row| row.owned()));
            prefixes.extend(compute_key_prefixes(batch.column(0), self.keys[0].options));
        }
        boundaries.sort_unstable();
        prefixes.sort_unstable();
        let find_end = |prefix: &i64| prefixes[..boundaries.len()].partition_point(|other| other <= prefix);
        Ok(RangeIndex { prefix_ends: prefixes.iter().map(find_end).collect(), converter, boundaries, prefixes })
    }
}

impl Operator for AssignRanges {
    const NAME: &'static str = "AssignRangesExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        let mut fields = children[0].schema().fields().to_vec();
        let names = (self.ties == RangeTies::Labeled).then_some("range_label").into_iter().chain(["range_index"]);
        fields.extend(names.map(|name| Arc::new(Field::new(name, DataType::UInt32, false))));
        Ok(Arc::new(Schema::new(fields)))
    }

    fn describe_parameters(&self) -> String {
        self.keys.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
    }

    fn execute(&self, children: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let (assigner, input, boundaries) = (self.clone(), Arc::clone(&children[0]), Arc::clone(&children[1]));
        let batches = async move {
            let index = assigner.read_boundaries(boundaries, Arc::clone(&context)).await?;
            Ok(input.execute(0, context)?.map(move |batch| assigner.assign_batch(&index, &batch?, &schema)))
        };
        Ok(batches.try_flatten_stream().boxed())
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&(encode_sort_keys(&self.keys, context)?, self.ties))
    }

    fn decode(bytes: &[u8], children: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        let (keys, ties) = decode_record(bytes)?;
        Ok(Self { keys: decode_sort_keys(keys, &children[0], context)?, ties })
    }
}
