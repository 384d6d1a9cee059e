//! A Bloom filter of the keys of one input of a partitioned join, which the other input applies before its exchange.
//!
//! A key's hash has a *segment* and a *fingerprint*. The tasks of the small input send their hashes to the task of the
//! segment, which builds a bitmap for it. Every task of the large input reads all bitmaps.
//!
//! Invariant: a row passes if the small input has a row with equal keys. Keys are hashed as for an exchange.

use std::collections::BTreeMap;
use std::sync::Arc;

use coldq_fragment::{
    BatchStream, DecodeContext, EncodeContext, Expression, Operator, Plan, decode_record, encode_record,
    evaluate_expressions,
};
use datafusion::arrow::array::{ArrayRef, AsArray, BinaryArray, BooleanArray, Int64Array, RecordBatch, UInt32Array};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::{DataType, Field, Int64Type, Schema, SchemaRef, UInt32Type};
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::spill::MemoryBudget;

/// With 32 bits of fingerprint, a billion keys use one in a thousand of the hashes.
pub const SEGMENT_COUNT: u32 = 256;
const HASH_SEED: u64 = 0xB100;
const BITS_PER_MASK: i32 = 3;
/// Passes all keys. It replaces the bitmap of a segment that has too many.
const FULL_BITMAP: [u64; 1] = [u64::MAX];
const MAX_BITS_PER_KEY: u32 = 16;
/// The size of all bitmaps, which each task of the large input holds.
const MAX_FILTER_BYTES: f64 = 200e6;
/// Fewer hashes are not worth sorting before the input ends.
const MIN_COMPACTED_COUNT: usize = 1 << 22;

fn hash_keys(keys: &[Expression], batch: &RecordBatch) -> Result<Vec<u64>> {
    let mut hashes = vec![0; batch.num_rows()];
    create_hashes(&evaluate_expressions(keys, batch)?, &RandomState::with_seed(HASH_SEED), &mut hashes)?;
    let shift = u32::BITS - SEGMENT_COUNT.trailing_zeros();
    hashes.iter_mut().for_each(|hash| *hash = (*hash ^ *hash >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> shift);
    Ok(hashes)
}

fn get_segment(hash: u64) -> u32 {
    (hash >> u32::BITS) as u32
}

/// Returns the index of the word of `hash` in a bitmap of `word_count` words, and its bits in that word.
#[inline(always)]
fn locate_hash(hash: u64, word_count: usize) -> (usize, u64) {
    let fingerprint = u64::from(hash as u32);
    let bits = fingerprint.wrapping_mul(0x2545_F491_4F6C_DD1D);
    let mask = 1 << (bits >> 58) | 1 << (bits >> 52 & 63) | 1 << (bits >> 46 & 63);
    (((fingerprint * word_count as u64) >> u32::BITS) as usize, mask)
}

/// Drops repeated hashes whenever their number has doubled, so that a frequent key takes no memory.
#[derive(Debug, Default)]
struct HashCollector {
    hashes: Vec<u64>,
    distinct_count: usize,
}

impl HashCollector {
    fn add_hashes(&mut self, hashes: impl Iterator<Item = u64>) {
        self.hashes.extend(hashes);
        if self.hashes.len() >= MIN_COMPACTED_COUNT.max(2 * self.distinct_count) {
            self.compact_hashes();
        }
    }

    fn compact_hashes(&mut self) {
        self.hashes.sort_unstable();
        self.hashes.dedup();
        self.distinct_count = self.hashes.len();
    }

    fn get_memory_size(&self) -> usize {
        self.hashes.capacity() * size_of::<u64>()
    }

    fn into_sorted_hashes(mut self) -> Vec<u64> {
        self.compact_hashes();
        self.hashes
    }
}

fn create_schema(fields: [(&str, DataType); 2]) -> SchemaRef {
    Arc::new(Schema::new(Vec::from(fields.map(|(name, data_type)| Field::new(name, data_type, false)))))
}

fn decode_keys(bytes: &[u8], input: &Plan, context: &DecodeContext<'_>) -> Result<Vec<Expression>> {
    context.decode_expressions(&decode_record::<Vec<Vec<u8>>>(bytes)?, &input.schema())
}

/// Emits its input, and keeps the hashes of its keys for [`ReadKeyHashes`].
#[derive(Debug, Clone)]
pub struct CaptureKeyHashes {
    keys: Vec<Expression>,
    collector: Arc<Mutex<HashCollector>>,
}

impl CaptureKeyHashes {
    pub fn new(keys: Vec<Expression>) -> Self {
        Self { keys, collector: Arc::default() }
    }
}

impl Operator for CaptureKeyHashes {
    const NAME: &'static str = "CaptureKeyHashesExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(children[0].schema())
    }

    fn describe_parameters(&self) -> String {
        self.keys.iter().join(", ")
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let Self { keys, collector } = self.clone();
        let capture_batch = move |batch: Result<RecordBatch>| {
            let batch = batch?;
            let hashes = hash_keys(&keys, &batch)?;
            collector.lock().add_hashes(hashes.into_iter());
            Ok(batch)
        };
        Ok(children[0].execute(0, context)?.map(capture_batch).boxed())
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&context.encode_expressions(&self.keys)?)
    }

    fn decode(bytes: &[u8], children: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        Ok(Self::new(decode_keys(bytes, &children[0], context)?))
    }
}

/// A side output with each distinct hash, and the task that builds its segment. The hashes ascend, so that an exchange
/// stores only their gaps. Its child is a [`CaptureKeyHashes`] that an earlier output has run to its end.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ReadKeyHashes {
    pub builder_count: u32,
}

impl Operator for ReadKeyHashes {
    const NAME: &'static str = "ReadKeyHashesExec";

    fn get_schema(&self, _: &[Plan]) -> Result<SchemaRef> {
        Ok(create_schema([("hash", DataType::Int64), ("builder_index", DataType::UInt32)]))
    }

    fn execute(&self, children: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let capture = CaptureKeyHashes::find_in(&children[0])
            .ok_or_else(|| internal_datafusion_err!("the child of {} is {}", Self::NAME, children[0].name()))?;
        let hashes = std::mem::take(&mut *capture.collector.lock()).into_sorted_hashes();
        let (batch_size, builder_count) = (context.session_config().batch_size(), self.builder_count);
        let offsets = (0..hashes.len()).step_by(batch_size);
        let create_batch = move |offset: usize| {
            let hashes = hashes[offset..].iter().take(batch_size);
            let select_builder = |&hash: &u64| get_segment(hash) * builder_count / SEGMENT_COUNT;
            let builders = UInt32Array::from_iter_values(hashes.clone().map(select_builder));
            let hashes = Int64Array::from_iter_values(hashes.map(|&hash| hash as i64));
            Ok(RecordBatch::try_new(Arc::clone(&schema), vec![Arc::new(hashes), Arc::new(builders)])?)
        };
        Ok(stream::iter(offsets.map(create_batch)).boxed())
    }

    fn encode(&self, _: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(self)
    }

    fn decode(bytes: &[u8], _: &[Plan], _: &DecodeContext<'_>) -> Result<Self> {
        decode_record(bytes)
    }
}

/// Emits a bitmap for each segment in its input, which has all hashes of those segments.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct BuildBloomFilter {
    /// Reading this many bytes of bitmaps costs a task of the large input as much as exchanging all its rows.
    pub break_even_bytes: f64,
}

impl BuildBloomFilter {
    /// Returns the size of the best filter for `key_count` keys, and the fraction of the other keys that it passes.
    /// The size is zero if no filter repays its reads.
    pub fn choose_filter_size(self, key_count: f64) -> (f64, f64) {
        let describe_filter = |bits_per_key: f64| {
            let set_fraction = 1.0 - (-f64::from(BITS_PER_MASK) / bits_per_key).exp();
            (key_count * bits_per_key / 8.0, set_fraction.powi(BITS_PER_MASK))
        };
        let compute_cost = |(byte_count, pass_fraction): (f64, f64)| byte_count + pass_fraction * self.break_even_bytes;
        let filters = (1..=MAX_BITS_PER_KEY).map(f64::from).map(describe_filter);
        let choose_cheaper = |best, other| if compute_cost(other) < compute_cost(best) { other } else { best };
        filters.filter(|filter| filter.0 <= MAX_FILTER_BYTES).fold((0.0, 1.0), choose_cheaper)
    }

    /// `hashes` are the distinct ones of a segment.
    fn build_bitmap(self, hashes: &[u64]) -> Vec<u64> {
        let (byte_count, _) = self.choose_filter_size(hashes.len() as f64 * f64::from(SEGMENT_COUNT));
        if byte_count == 0.0 {
            return FULL_BITMAP.into();
        }
        let mut words = vec![0_u64; (byte_count / f64::from(SEGMENT_COUNT) / 8.0).ceil() as usize];
        for &hash in hashes {
            let (word_index, mask) = locate_hash(hash, words.len());
            words[word_index] |= mask;
        }
        words
    }
}

impl Operator for BuildBloomFilter {
    const NAME: &'static str = "BuildBloomFilterExec";

    fn get_schema(&self, _: &[Plan]) -> Result<SchemaRef> {
        Ok(create_schema([("segment", DataType::UInt32), ("bitmap", DataType::Binary)]))
    }

    fn execute(&self, children: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let mut budget = MemoryBudget::new(Self::NAME, &context);
        let (operator, mut input) = (*self, children[0].execute(0, context)?);
        let batches = async move {
            // `None` for a segment whose hashes exceeded the memory.
            let mut collectors = BTreeMap::new();
            while let Some(batch) = input.try_next().await? {
                let hashes = batch.column(0).as_primitive::<Int64Type>().values();
                for run in hashes.chunk_by(|&left, &right| get_segment(left as u64) == get_segment(right as u64)) {
                    let segment = get_segment(run[0] as u64);
                    if let Some(collector) = collectors.entry(segment).or_insert_with(|| Some(HashCollector::default()))
                    {
                        collector.add_hashes(run.iter().map(|&hash| hash as u64));
                    }
                }
                while !budget.try_resize(collectors.values().flatten().map(HashCollector::get_memory_size).sum())
                    && let Some(collector) = collectors.values_mut().find(|collector| collector.is_some())
                {
                    *collector = None;
                }
            }
            let create_batch = move |(segment, collector): (u32, Option<HashCollector>)| {
                let hashes = collector.map(HashCollector::into_sorted_hashes);
                let words = hashes.map_or_else(|| FULL_BITMAP.into(), |hashes| operator.build_bitmap(&hashes));
                let bitmap =
                    BinaryArray::from_iter_values([words.into_iter().flat_map(u64::to_le_bytes).collect_vec()]);
                let columns: Vec<ArrayRef> = vec![Arc::new(UInt32Array::from(vec![segment])), Arc::new(bitmap)];
                Ok(RecordBatch::try_new(Arc::clone(&schema), columns)?)
            };
            Result::<_>::Ok(stream::iter(collectors.into_iter().map(create_batch)))
        };
        Ok(batches.try_flatten_stream().boxed())
    }

    fn encode(&self, _: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(self)
    }

    fn decode(bytes: &[u8], _: &[Plan], _: &DecodeContext<'_>) -> Result<Self> {
        decode_record(bytes)
    }
}

/// Keeps the rows of its first child whose keys may be in the filter, which is its second child.
#[derive(Debug, Clone)]
pub struct ApplyBloomFilter {
    pub keys: Vec<Expression>,
}

/// Returns the bitmap of each segment. One that does not fit `budget` passes all keys.
async fn read_bitmaps(mut input: BatchStream, budget: &mut MemoryBudget) -> Result<Vec<Vec<u64>>> {
    let (mut bitmaps, mut byte_count) = (vec![None; SEGMENT_COUNT as usize], 0);
    while let Some(batch) = input.try_next().await? {
        let segments = batch.column(0).as_primitive::<UInt32Type>().values();
        for (&segment, bytes) in segments.iter().zip(batch.column(1).as_binary::<i32>().iter().flatten()) {
            let words: Vec<u64> = match budget.try_resize(byte_count + bytes.len()) {
                true => bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect(),
                false => FULL_BITMAP.into(),
            };
            byte_count += size_of_val(&words[..]);
            if bitmaps[segment as usize].replace(words).is_some() {
                return Err(internal_datafusion_err!("segment={segment} of a Bloom filter has two bitmaps"));
            }
        }
    }
    Ok(bitmaps.into_iter().map(|words| words.unwrap_or_else(|| vec![0])).collect())
}

impl Operator for ApplyBloomFilter {
    const NAME: &'static str = "ApplyBloomFilterExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(children[0].schema())
    }

    fn describe_parameters(&self) -> String {
        self.keys.iter().join(", ")
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let (keys, mut budget) = (self.keys.clone(), MemoryBudget::new(Self::NAME, &context));
        // A scan starts its first requests when it is executed.
        let (rows, filter) = (children[0].execute(0, Arc::clone(&context))?, children[1].execute(0, context)?);
        let batches = async move {
            let bitmaps = read_bitmaps(filter.boxed(), &mut budget).await?;
            let filter_batch = move |batch: Result<RecordBatch>| {
                let (batch, _budget) = (batch?, &budget);
                // Without a branch, the loads of many rows overlap.
                let mut hashes = hash_keys(&keys, &batch)?;
                for hash in &mut hashes {
                    let words = &bitmaps[get_segment(*hash) as usize];
                    let (word_index, mask) = locate_hash(*hash, words.len());
                    *hash = mask & !words[word_index];
                }
                let passing = BooleanBuffer::collect_bool(hashes.len(), |row_index| hashes[row_index] == 0);
                Ok(filter_record_batch(&batch, &BooleanArray::new(passing, None))?)
            };
            Result::<_>::Ok(rows.map(filter_batch))
        };
        Ok(batches.try_flatten_stream().boxed())
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&context.encode_expressions(&self.keys)?)
    }

    fn decode(bytes: &[u8], children: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        Ok(Self { keys: decode_keys(bytes, &children[0], context)? })
    }
}
