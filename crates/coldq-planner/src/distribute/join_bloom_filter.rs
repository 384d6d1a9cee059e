//! Filters the large input of a partitioned join by the keys of the small one, before it is exchanged.
//!
//! The large input then waits for the small one and one more stage, and each of its tasks reads the whole filter.
//! See [`coldq_operators::join_bloom_filter`].

use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Routing};
use coldq_operators::join_bloom_filter::{
    ApplyBloomFilter, BuildBloomFilter, CaptureKeyHashes, ReadKeyHashes, SEGMENT_COUNT,
};
use coldq_protocol::Distribution;
use datafusion::error::Result;

use crate::cost::{EXCHANGE_COMPRESSION_RATIO, EXPRESSION_SECONDS_PER_ROW, estimate_transfer_seconds};
use crate::distribute::Distributor;
use crate::distribute::join::Join;
use crate::distribute::join_inputs::tests_only_keys;
use crate::distribute::relation::{Fragment, Relation};

/// An exchanged byte is written, stored and read. It costs the cluster this many times a byte that is only read.
const EXCHANGE_COST_FACTOR: f64 = 3.0;
/// Sending and receiving the rows that a filter drops must take each task this many stage latencies.
const MIN_SAVED_STAGE_COUNT: f64 = 3.0;
/// A filter is planned if at most this fraction of the rows is expected to pass.
const MAX_PASS_FRACTION: f64 = 0.5;
/// The same if no key is nearly unique. Such keys are correlated, and the frequent values are those that match.
const MAX_REPEATED_KEY_FRACTION: f64 = 0.02;
const MAX_ROWS_PER_UNIQUE_KEY: f64 = 16.0;
/// Every task of the large input makes a request for each.
const MAX_BUILDER_COUNT: u32 = 32;
const HASH_BYTES: f64 = 8.0;
const SECONDS_PER_HASH: f64 = 8.0 * EXPRESSION_SECONDS_PER_ROW;

/// The estimates of a filter that is worth building.
#[derive(Clone, Copy)]
pub(crate) struct BloomFilterPlan {
    builder: BuildBloomFilter,
    byte_count: f64,
    pub pass_fraction: f64,
}

/// The side outputs that will have the hashes of the small input.
pub(crate) struct KeyHashes {
    hashes: Relation,
    builder_count: u32,
}

impl Distributor {
    /// Returns `None` unless filtering `large_rows`, the rows of `large_side`, saves much more than it costs.
    pub fn plan_bloom_filter(
        &mut self,
        join: &Join<'_>,
        large_side: usize,
        large_rows: &Relation,
    ) -> Result<Option<BloomFilterPlan>> {
        // A stage that exists already may be one that the small input waits for.
        if !join.columns.drops_unmatched_rows(large_side)
            || large_rows.fragments.iter().any(|fragment| fragment.stage_index.is_some())
        {
            return Ok(None);
        }
        let (children, small_side) = (join.node.children(), 1 - large_side);
        let key_count = self.estimator.estimate_distinct_count(&join.keys[small_side], children[small_side])?;
        let match_fraction =
            key_count / self.estimator.estimate_distinct_count(&join.keys[large_side], children[large_side])?;
        let mut has_unique_key = false;
        for key in join.keys[large_side].chunks(1) {
            // Prices repeat, although few do within one row group.
            let data_type = key[0].data_type(&children[large_side].schema())?;
            has_unique_key |= !(data_type.is_floating() || data_type.is_decimal())
                && self.estimator.estimate_distinct_count(key, children[large_side])? * MAX_ROWS_PER_UNIQUE_KEY
                    >= large_rows.get_row_count();
        }
        // If the join only tests for a key, each task drops the repeated ones anyway.
        if !has_unique_key && (match_fraction > MAX_REPEATED_KEY_FRACTION || tests_only_keys(join, large_side)) {
            return Ok(None);
        }
        let task_bytes = large_rows.get_byte_count() / f64::from(large_rows.get_task_count());
        let builder =
            BuildBloomFilter { break_even_bytes: EXCHANGE_COST_FACTOR * EXCHANGE_COMPRESSION_RATIO * task_bytes };
        let (byte_count, false_fraction) = builder.choose_filter_size(key_count);
        let pass_fraction = match_fraction + (1.0 - match_fraction).max(0.0) * false_fraction;
        let saved_seconds = 2.0 * estimate_transfer_seconds(task_bytes) * (1.0 - pass_fraction);
        let is_worthwhile = pass_fraction <= MAX_PASS_FRACTION
            && saved_seconds >= MIN_SAVED_STAGE_COUNT * self.cost_model.stage_latency_seconds;
        Ok(is_worthwhile.then_some(BloomFilterPlan { builder, byte_count, pass_fraction }))
    }

    /// Returns `rows`, which must be committed before the hashes of their `keys` are used, and those hashes.
    pub fn capture_key_hashes(&mut self, rows: Relation, keys: &[Expression]) -> Result<(Relation, KeyHashes)> {
        let hash_count = rows.get_high_row_count();
        let builder_count =
            self.cost_model.choose_consumer_count(HASH_BYTES * hash_count, SECONDS_PER_HASH * hash_count);
        let reader = ReadKeyHashes { builder_count: builder_count.min(MAX_BUILDER_COUNT) };
        let mut fragments = Vec::new();
        let rows = rows.map_fragments(|fragment| {
            let capture = CaptureKeyHashes::new(keys.to_vec()).into_plan(vec![Arc::clone(&fragment.plan)])?;
            let hashes = reader.into_plan(vec![Arc::clone(&capture)])?;
            let mut fragment = self.bound_output_size(fragment)?.extend_in_place(capture, 1.0, SECONDS_PER_HASH);
            let row_count = fragment.row_count;
            let hashes = self.stages.create_side_output(&mut fragment, hashes, row_count);
            fragments.push(Fragment { byte_count: HASH_BYTES * row_count, ..hashes });
            Ok(fragment)
        })?;
        Ok((rows, KeyHashes { hashes: Relation { fragments }, builder_count: reader.builder_count }))
    }

    /// Returns those of `rows` whose `keys` may have one of `hashes`.
    pub fn apply_bloom_filter(
        &mut self,
        BloomFilterPlan { builder, byte_count, pass_fraction }: BloomFilterPlan,
        KeyHashes { hashes, builder_count }: KeyHashes,
        rows: Relation,
        keys: &[Expression],
    ) -> Result<Relation> {
        let hashes = self.partition_by_last_column(hashes, builder_count)?;
        let (plan, row_fraction) =
            (builder.into_plan(vec![Arc::clone(&hashes.plan)])?, 1.0 / hashes.row_count.max(1.0));
        let bitmaps = hashes.extend(plan, row_fraction * f64::from(SEGMENT_COUNT), SECONDS_PER_HASH, &[]);
        // Bitmaps cannot be compressed, and are too large to be gathered first.
        let bitmaps = Fragment { byte_count: byte_count / EXCHANGE_COMPRESSION_RATIO, ..bitmaps };
        let bitmaps = self.stages.add_output(bitmaps, Routing::SINGLE_PARTITION).read_rows(Distribution::Broadcast)?;
        rows.map_fragments(|mut fragment| {
            let children = vec![Arc::clone(&fragment.plan), Arc::clone(&bitmaps.plan)];
            let plan = ApplyBloomFilter { keys: keys.to_vec() }.into_plan(children)?;
            fragment.work_seconds += estimate_transfer_seconds(bitmaps.byte_count) * f64::from(fragment.task_count);
            Ok(fragment.extend_in_place(plan, pass_fraction, SECONDS_PER_HASH / 2.0))
        })
    }
}
