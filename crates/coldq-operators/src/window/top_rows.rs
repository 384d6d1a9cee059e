//! Drops rows that cannot be among the first of their partition, before a ranking window sorts them.

use std::sync::Arc;

use coldq_fragment::{
    BatchStream, DecodeContext, EncodeContext, Expression, Operator, Plan, decode_record, encode_record,
    evaluate_expressions, evaluate_to_array,
};
use datafusion::arrow::array::{RecordBatch, UInt32Array};
use datafusion::arrow::buffer::ScalarBuffer;
use datafusion::arrow::compute::{SortOptions, take_record_batch};
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalSortExpr;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use crate::batches::{coalesce_batches, compact_batch};
use crate::get_slice_memory_size;
use crate::key_table::KeyTable;
use crate::spill::{MemoryBudget, get_memory_share};
use crate::time_encoding::{encode_sort_key, fits_in_i64};

/// Rows are filtered only once this many more have arrived, so that a row that is soon displaced is never copied.
const PENDING_ROW_LIMIT: usize = 128 * 1024;
/// The sort above needs the rest of the memory.
const MEMORY_DIVISOR: usize = 6;

/// Emits every row that fewer than `rank_limit` rows with equal `keys` precede in `order_key`, and perhaps others.
#[derive(Debug, Clone)]
pub struct KeepTopRows {
    pub keys: Vec<Expression>,
    pub order_key: PhysicalSortExpr,
    /// At least 1.
    pub rank_limit: usize,
}

struct CandidateBatch {
    rows: RecordBatch,
    key_ids: Vec<usize>,
    values: ScalarBuffer<i64>,
}

/// The best values of each key so far, and the rows that may have them.
#[derive(Default)]
struct Candidates {
    /// `None` before the first batch, and if there are no keys.
    table: Option<KeyTable>,
    /// For each key, a max-heap of `rank_limit` values that is initially full of `i64::MAX`.
    heaps: Vec<i64>,
    batches: Vec<CandidateBatch>,
    row_count: usize,
    byte_count: usize,
    /// `row_count` after the last filtering.
    kept_row_count: usize,
}

/// Replaces the greatest value of `heap` by a smaller one.
fn replace_maximum(heap: &mut [i64], value: i64) {
    let (mut parent, mut child) = (0, 1);
    while child < heap.len() {
        child += usize::from(child + 1 < heap.len() && heap[child + 1] > heap[child]);
        if heap[child] <= value {
            break;
        }
        heap[parent] = heap[child];
        (parent, child) = (child, 2 * child + 1);
    }
    heap[parent] = value;
}

impl Candidates {
    fn add_batch(&mut self, operator: &KeepTopRows, rows: RecordBatch) -> Result<()> {
        let (keys, mut key_ids) = (evaluate_expressions(&operator.keys, &rows)?, Vec::new());
        if self.table.is_none() && !keys.is_empty() {
            self.table = Some(KeyTable::try_new(&keys.iter().map(|key| key.data_type().clone()).collect_vec())?);
        }
        match &mut self.table {
            Some(table) => table.insert_keys(&keys, &mut key_ids)?,
            None => key_ids.resize(rows.num_rows(), 0),
        }
        let PhysicalSortExpr { expr: order_key, options } = &operator.order_key;
        let values = encode_sort_key(&evaluate_to_array(order_key, &rows)?, *options)?
            .ok_or_else(|| internal_datafusion_err!("{} cannot order by {order_key}", KeepTopRows::NAME))?;

        let limit = operator.rank_limit;
        self.heaps.resize(limit * self.table.as_ref().map_or(1, KeyTable::get_key_count), i64::MAX);
        let offer_row = |(&key_id, &value): (&usize, &i64)| {
            if value < self.heaps[key_id * limit] {
                replace_maximum(&mut self.heaps[key_id * limit..][..limit], value);
            }
        };
        // In the order of improving values, every row would enter its heap.
        let (offered_rows, step) = (std::iter::zip(&key_ids, values.iter()), 1 + values.len() / 16);
        let improvement_count = values.windows(2).step_by(step).filter(|pair| pair[1] < pair[0]).count();
        if improvement_count > 8 {
            offered_rows.rev().for_each(offer_row)
        } else {
            offered_rows.for_each(offer_row)
        }
        self.push_batch(CandidateBatch { rows, key_ids, values })
    }

    fn push_batch(&mut self, batch: CandidateBatch) -> Result<()> {
        self.row_count += batch.rows.num_rows();
        self.byte_count += get_slice_memory_size(&batch.rows)? + 16 * batch.rows.num_rows();
        self.batches.extend((batch.rows.num_rows() > 0).then_some(batch));
        Ok(())
    }

    fn drop_displaced_rows(&mut self, rank_limit: usize) -> Result<()> {
        (self.row_count, self.byte_count) = (0, 0);
        for mut batch in std::mem::take(&mut self.batches) {
            let is_kept = |(&key_id, &value): (&usize, &i64)| value <= self.heaps[key_id * rank_limit];
            let kept_rows = std::iter::zip(&batch.key_ids, batch.values.iter()).positions(is_kept).collect_vec();
            if kept_rows.len() < batch.rows.num_rows() {
                let indices = UInt32Array::from_iter_values(kept_rows.iter().map(|&row_index| row_index as u32));
                batch = CandidateBatch {
                    rows: compact_batch(take_record_batch(&batch.rows, &indices)?)?,
                    key_ids: kept_rows.iter().map(|&row_index| batch.key_ids[row_index]).collect(),
                    values: kept_rows.iter().map(|&row_index| batch.values[row_index]).collect(),
                };
            }
            self.push_batch(batch)?;
        }
        self.kept_row_count = self.row_count;
        Ok(())
    }

    fn get_memory_size(&self) -> usize {
        self.byte_count + size_of_val(self.heaps.as_slice()) + self.table.as_ref().map_or(0, KeyTable::get_memory_size)
    }
}

impl KeepTopRows {
    pub fn is_order_type(data_type: &DataType) -> bool {
        fits_in_i64(data_type)
    }

    /// Returns the candidates among the next rows of `input`, and whether more rows may follow.
    async fn read_candidates(
        &self,
        input: &mut BatchStream,
        context: &TaskContext,
    ) -> Result<(Vec<RecordBatch>, bool)> {
        let (mut candidates, mut budget) = (Candidates::default(), MemoryBudget::new(Self::NAME, context));
        let (byte_limit, mut has_more_rows) = (get_memory_share(context, MEMORY_DIVISOR), true);
        let mut has_memory = true;
        while has_more_rows && has_memory {
            match input.try_next().await? {
                Some(batch) => candidates.add_batch(self, batch)?,
                None => has_more_rows = false,
            }
            has_memory = candidates.get_memory_size() <= byte_limit && budget.try_resize(candidates.get_memory_size());
            if !has_more_rows || !has_memory || candidates.row_count > PENDING_ROW_LIMIT + 2 * candidates.kept_row_count
            {
                candidates.drop_displaced_rows(self.rank_limit)?;
            }
        }
        Ok((candidates.batches.into_iter().map(|batch| batch.rows).collect(), has_more_rows))
    }
}

impl Operator for KeepTopRows {
    const NAME: &'static str = "KeepTopRowsExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(children[0].schema())
    }

    fn describe_parameters(&self) -> String {
        format!("keys=[{}], order={}, rank_limit={}", self.keys.iter().format(", "), self.order_key, self.rank_limit)
    }

    fn execute(&self, children: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let (input, batch_size) =
            (children[0].execute(0, Arc::clone(&context))?, context.session_config().batch_size());
        let read_candidates = async |state: Option<(Self, BatchStream, Arc<TaskContext>)>| {
            let Some((operator, mut input, context)) = state else { return Result::<_>::Ok(None) };
            let (batches, has_more_rows) = operator.read_candidates(&mut input, &context).await?;
            Ok(Some((stream::iter(batches).map(Ok), has_more_rows.then_some((operator, input, context)))))
        };
        let batches = stream::try_unfold(Some((self.clone(), input.boxed(), context)), read_candidates);
        Ok(coalesce_batches(batches.try_flatten().boxed(), schema, batch_size))
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        let (keys, order_key) =
            (context.encode_expressions(&self.keys)?, context.encode_expression(&self.order_key.expr)?);
        let SortOptions { descending, nulls_first } = self.order_key.options;
        encode_record(&(keys, order_key, descending, nulls_first, self.rank_limit))
    }

    fn decode(bytes: &[u8], children: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        let (keys, order_key, descending, nulls_first, rank_limit): (Vec<Vec<u8>>, Vec<u8>, _, _, _) =
            decode_record(bytes)?;
        let (schema, options) = (children[0].schema(), SortOptions { descending, nulls_first });
        let order_key = PhysicalSortExpr::new(context.decode_expression(&order_key, &schema)?, options);
        Ok(Self { keys: context.decode_expressions(&keys, &schema)?, order_key, rank_limit })
    }
}
