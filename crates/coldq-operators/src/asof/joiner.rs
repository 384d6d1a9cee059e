//! Joins one chunk of left rows, which is held in memory, to a stream of right rows.

use std::sync::Arc;

use coldq_fragment::{BatchStream, Expression, Operator, Plan, evaluate_to_array};
use coldq_scan::{TableScanExec, TaskAssignment};
use datafusion::arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch, UInt32Array};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::{filter_record_batch, interleave, take};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::logical_expr;
use datafusion::physical_expr::conjunction_opt;
use datafusion::physical_expr::expressions::{BinaryExpr, InListExpr};
use datafusion::physical_plan::ExecutionPlan;
use futures::{StreamExt, TryStreamExt, stream};

use super::chunk::{JoinedChunk, LeftBatch, LeftEntries};
use super::history_search::{HistoryRead, HistorySearch};
use super::matcher::Matcher;
use super::row_store::RowStore;
use super::{AsofSpecification, Direction, HistoryScan};
use crate::batch_buffer::BatchBuffer;
use crate::cells::create_time_literal;
use crate::key_interner::{KeyInterner, NULL_KEY_ID, mask_null_rows};
use crate::spill::get_memory_share;
use crate::time_encoding::EncodedTime;

/// A key with its latest row takes about 256 bytes, and the keys may take a quarter of the memory pool.
const MEMORY_BYTES_PER_KEY: usize = 1024;
/// The share of the memory pool for right batches that have not been compacted.
const PENDING_MEMORY_DIVISOR: usize = 8;
/// The parts of a history that are read at the same time.
const CONCURRENT_UNIT_COUNT: usize = 16;

/// The matched right rows are copied once more when the chunk is finished.
const MATCH_MEMORY_DIVISOR: usize = 3;
/// A filter with more keys takes much memory, and rejects few pages.
const MAX_FILTER_KEY_COUNT: usize = 16 * 1024;

/// Says that the matches of a chunk exceed memory. It has the right rows that the chunk's left rows can still match.
pub(super) type Overflow = Option<BatchStream>;

pub(super) struct ChunkJoiner<T> {
    specification: Arc<AsofSpecification>,
    left_batches: Vec<LeftBatch>,
    interner: KeyInterner,
    matcher: Matcher<T>,
    /// Set in a cell, which also needs the right rows of keys that have no left rows.
    unindexed_rows: Option<BatchBuffer>,
    left_key_count: usize,
    left_byte_count: usize,
    reservation: MemoryReservation,
    context: Arc<TaskContext>,
}

impl<T: EncodedTime> ChunkJoiner<T> {
    /// `probe_filters` is empty, or selects for each probe the rows to look up. `reservation` covers `batches`.
    pub fn try_new(
        specification: Arc<AsofSpecification>,
        probe_filters: &[Expression],
        batches: Vec<RecordBatch>,
        right_schema: SchemaRef,
        reservation: MemoryReservation,
        context: Arc<TaskContext>,
    ) -> Result<Self> {
        let mut interner = KeyInterner::try_new(&specification.list_all_right_keys(), &right_schema)?;
        let entry_count = specification.probes.len() * batches.iter().map(RecordBatch::num_rows).sum::<usize>();
        let (mut entries, mut left_batches) = (LeftEntries::<T>::with_capacity(entry_count), Vec::new());
        for rows in batches {
            let intern_keys = |keys: &[Expression], rows: &RecordBatch| interner.intern_keys(keys, rows);
            left_batches.push(entries.append_batch(&specification, probe_filters, rows, intern_keys)?);
        }
        let matcher = Matcher::new(
            &entries.key_ids,
            &entries.times,
            interner.get_key_count(),
            RowStore::new(Arc::clone(&specification), right_schema),
            get_memory_share(&context, PENDING_MEMORY_DIVISOR),
        );
        Ok(Self {
            specification,
            left_batches,
            left_key_count: interner.get_key_count(),
            interner,
            matcher,
            unindexed_rows: None,
            left_byte_count: reservation.size(),
            reservation,
            context,
        })
    }

    /// Adds all rows of a cell, also those of keys that have no left rows.
    pub async fn add_cell_rows(&mut self, plan: &Plan) -> Result<Overflow> {
        self.unindexed_rows = Some(BatchBuffer::new(plan.schema(), &self.context));
        self.add_right_rows(plan.as_ref()).await
    }

    async fn add_right_rows(&mut self, plan: &dyn ExecutionPlan) -> Result<Overflow> {
        let batches = plan.execute(0, Arc::clone(&self.context))?;
        self.add_right_batches(batches.boxed()).await
    }

    async fn add_right_batches(&mut self, mut batches: BatchStream) -> Result<Overflow> {
        let key_limit = get_memory_share(&self.context, MEMORY_BYTES_PER_KEY);
        let max_match_bytes = get_memory_share(&self.context, MATCH_MEMORY_DIVISOR);
        let specification = &self.specification;
        let is_reversed = specification.direction == Direction::Forward;
        let right_keys = specification.list_all_right_keys();
        while let Some(batch) = batches.try_next().await? {
            let time_array = evaluate_to_array(&specification.right_time, &batch)?;
            let key_count = self.interner.get_key_count();
            let should_add_keys = self.unindexed_rows.is_some()
                && key_count < key_limit
                && (key_count - self.left_key_count) * self.matcher.get_store().compute_mean_row_bytes()
                    < max_match_bytes / 4;
            let mut key_ids = match should_add_keys {
                true => self.interner.intern_keys(&right_keys, &batch)?,
                false => self.interner.find_keys(&right_keys, &batch)?,
            };
            if let Some(unindexed_rows) = self.unindexed_rows.as_mut().filter(|_| !should_add_keys) {
                let is_unindexed =
                    BooleanBuffer::collect_bool(key_ids.len(), |row_index| key_ids[row_index] == NULL_KEY_ID);
                unindexed_rows.push_batch(filter_record_batch(&batch, &BooleanArray::new(is_unindexed, None))?)?;
            }
            mask_null_rows(&mut key_ids, time_array.logical_nulls().as_ref());
            let times = T::encode_array(&time_array, is_reversed)?;
            self.matcher.add_right_batch(batch, key_ids, times, self.interner.get_key_count())?;
            let index_byte_count = self.matcher.get_memory_size() + self.interner.get_memory_size();
            let result = self.reservation.try_resize(self.left_byte_count + index_byte_count);
            let store = self.matcher.get_store();
            let has_large_matches = store.measure_batches_from(0).1 > max_match_bytes;
            let should_shrink_chunk = match &self.left_batches[..] {
                [] => false,
                [batch] => has_large_matches && batch.rows.num_rows() > 1,
                _ => has_large_matches || result.is_err(),
            };
            if should_shrink_chunk {
                let unindexed_batches =
                    stream::iter(self.unindexed_rows.as_ref().map(BatchBuffer::read_batches)).flatten();
                return Ok(Some(
                    stream::iter(store.get_batches().to_vec()).map(Ok).chain(unindexed_batches).chain(batches).boxed(),
                ));
            }
            result?;
        }
        self.matcher.offer_interleaved_rows();
        Ok(None)
    }

    /// Adds the right rows that a left row can match. If few keys have left rows, a scan reads only those.
    pub async fn add_rows_of_left_keys(&mut self, plan: &Plan) -> Result<Overflow> {
        let keys = self.matcher.list_unmatched_keys();
        if keys.is_empty() {
            return Ok(None);
        }
        if let Some(scan) =
            plan.downcast_ref::<TableScanExec>().filter(|_| keys.len() <= self.specification.key_filter_limit)
            && let Some(filter) = self.build_key_filter(self.gather_scan_keys(&keys)?, scan)?
        {
            return self.add_right_rows(&scan.with_filter(&filter)?).await;
        }
        self.add_right_rows(plan.as_ref()).await
    }

    /// Adds the rows of `history` that a left row without a match so far can match.
    pub async fn add_history_rows(&mut self, history: &Plan) -> Result<Overflow> {
        let keys = self.matcher.list_unmatched_keys();
        if keys.is_empty() {
            return Ok(None);
        }
        let scan = history.children().first().and_then(|&child| child.downcast_ref::<TableScanExec>());
        let (Some(bounds), Some(scan)) = (HistoryScan::find_in(history), scan) else {
            return self.add_right_rows(history.as_ref()).await;
        };
        let key_values = self.gather_scan_keys(&keys)?;
        let (specification, context) = (Arc::clone(&self.specification), Arc::clone(&self.context));
        let mut search =
            HistorySearch::try_new(bounds, scan, specification.direction, key_values.as_ref(), keys.len())?;
        loop {
            let get_best_time = |&(key_id, _): &(u32, u32)| self.matcher.get_first_match_time(key_id)?.to_i64();
            let best_times: Vec<Option<i64>> = keys.iter().map(get_best_time).collect();
            let units = search.plan_next_reads(&best_times, &context).await?;
            if units.is_empty() {
                return Ok(None);
            }
            let create_assignment = |unit: HistoryRead| {
                let farthest_time = unit.key_indices.iter().map(|&index| best_times[index as usize]).min().flatten();
                let key_indices = UInt32Array::from(unit.key_indices);
                let values = key_values.as_ref().map(|values| take(values, &key_indices, None)).transpose()?;
                let filters = [self.build_key_filter(values, scan)?, self.build_time_filter(farthest_time, scan)?];
                Ok(TaskAssignment { splits: vec![unit.split], filter: conjunction_opt(filters.into_iter().flatten()) })
            };
            let assignments = units.into_iter().map(create_assignment).collect::<Result<Vec<_>>>()?;
            let (scan, context) = (scan.clone(), Arc::clone(&context));
            let read_unit = move |assignment| scan.select_assignment(&assignment)?.execute(0, Arc::clone(&context));
            let batches = stream::iter(assignments).map(read_unit).try_flatten_unordered(CONCURRENT_UNIT_COUNT);
            if let Some(rows) = self.add_right_batches(batches.boxed()).await? {
                return Ok(Some(rows));
            }
        }
    }

    /// Returns the predicate that a right row is at least as near as the encoded `time`.
    fn build_time_filter(&self, time: Option<i64>, scan: &TableScanExec) -> Result<Option<Expression>> {
        let Some(time) = time else { return Ok(None) };
        let (operator, time) = match self.specification.direction {
            Direction::Backward => (logical_expr::Operator::GtEq, time),
            Direction::Forward => (logical_expr::Operator::LtEq, !time),
        };
        let right_time = Arc::clone(&self.specification.right_time);
        let bound = create_time_literal(time, &right_time.data_type(&scan.schema())?);
        Ok(bound.map(|bound| Arc::new(BinaryExpr::new(right_time, operator, bound)) as Expression))
    }

    /// Returns the value of the scan key at each `(key identifier, entry)`, unless the join has no scan key.
    fn gather_scan_keys(&self, keys: &[(u32, u32)]) -> Result<Option<ArrayRef>> {
        let Some(key_index) = self.specification.scan_key_index else { return Ok(None) };
        let evaluate_key = |batch: &LeftBatch| evaluate_to_array(&self.specification.left_keys[key_index], &batch.rows);
        let arrays = self.left_batches.iter().map(evaluate_key).collect::<Result<Vec<_>>>()?;
        let locate_entry = |&(_, entry_index): &(u32, u32)| {
            let batch_index = self.left_batches.partition_point(|batch| batch.first_entry <= entry_index as usize) - 1;
            let batch = &self.left_batches[batch_index];
            (batch_index, (entry_index as usize - batch.first_entry) % batch.rows.num_rows())
        };
        let indices: Vec<(usize, usize)> = keys.iter().map(locate_entry).collect();
        Ok(Some(interleave(&arrays.iter().map(AsRef::as_ref).collect::<Vec<_>>(), &indices)?))
    }

    fn build_key_filter(&self, values: Option<ArrayRef>, scan: &TableScanExec) -> Result<Option<Expression>> {
        let Some((key_index, values)) =
            self.specification.scan_key_index.zip(values.filter(|values| values.len() <= MAX_FILTER_KEY_COUNT))
        else {
            return Ok(None);
        };
        let key = Arc::clone(&self.specification.right_keys[key_index]);
        Ok(Some(Arc::new(InListExpr::try_new_from_array(key, values, false, &scan.schema())?)))
    }

    pub fn into_left_batches(self) -> Vec<RecordBatch> {
        self.left_batches.into_iter().map(|batch| batch.rows).collect()
    }

    pub fn finish_chunk(self) -> Result<JoinedChunk> {
        let Self { specification, left_batches, matcher, unindexed_rows, left_byte_count, reservation, .. } = self;
        let matches = matcher.finish_matching()?;
        let match_byte_count =
            matches.right_rows.get_array_memory_size() + size_of_val(matches.entry_matches.as_slice());
        reservation.try_resize(left_byte_count + match_byte_count)?;
        Ok(JoinedChunk {
            specification,
            left_batches,
            matches,
            unindexed_rows,
            right_columns: None,
            _reservation: Arc::new(reservation),
        })
    }
}
