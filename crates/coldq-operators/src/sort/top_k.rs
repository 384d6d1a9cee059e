//! `ORDER BY .. LIMIT`: keeps the rows that precede the last of the best rows so far, and sorts those now and then.
//!
//! Nearly every row is rejected by comparing one integer, the prefix of its first key. If the best rows exceed memory,
//! the input is sorted on disk.

use std::sync::Arc;

use coldq_fragment::{BatchStream, Plan, compute_key_prefixes, evaluate_expressions};
use datafusion::arrow::array::{ArrayRef, RecordBatch, UInt32Array, make_comparator};
use datafusion::arrow::compute::take_record_batch;
use datafusion::common::float_semantics::normalize_floats;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use crate::batches::{compact_batch, concatenate_batches, split_into_batches};
use crate::get_slice_memory_size;
use crate::sort::early_stop::EarlyStop;
use crate::sort::external::sort_externally;
use crate::sort::packed::sort_row_indices;
use crate::spill::MemoryBudget;

pub(crate) fn is_supported(node: &Plan) -> bool {
    // A row's keys are evaluated several times, and DataFusion stops early on ordered input.
    node.downcast_ref::<SortExec>().is_some_and(|sort| {
        sort.fetch().is_some_and(|fetch| fetch > 0)
            && !sort.expr().iter().any(|key| is_volatile(&key.expr))
            && sort.input().output_ordering().is_none()
    })
}

pub(crate) fn run_top_k(node: Plan, context: Arc<TaskContext>) -> BatchStream {
    let batches = async move {
        let sort = node.downcast_ref::<SortExec>().expect("is_supported checked the type");
        let (keys, fetch) = (sort.expr(), sort.fetch().expect("is_supported checked the limit"));
        let select_best_rows = |batches: Vec<RecordBatch>| {
            let rows = concatenate_batches(node.schema(), batches)?;
            let mut row_indices = sort_row_indices(&rows, keys)?;
            row_indices.truncate(fetch);
            compact_batch(take_record_batch(&rows, &UInt32Array::from(row_indices))?)
        };
        let mut budget = MemoryBudget::new("TopK", &context);
        let early_stop = EarlyStop::default();
        let mut input = early_stop.attach_to_scan(sort.input(), keys.first())?.execute(0, Arc::clone(&context))?;
        let (mut candidates, mut candidate_count, mut candidate_bytes) = (Vec::new(), 0, 0);
        let mut bound: Option<Vec<ArrayRef>> = None;
        while let Some(mut batch) = input.try_next().await? {
            if let Some(bound) = &bound {
                batch = select_preceding_rows(&batch, keys, bound, fetch)?;
            }
            if batch.num_rows() == 0 {
                continue;
            }
            candidate_count += batch.num_rows();
            if candidate_count >= fetch {
                early_stop.stop_scan();
            }
            candidate_bytes += get_slice_memory_size(&batch)?;
            candidates.push(compact_batch(batch)?);
            if candidate_count >= fetch.saturating_add(fetch / 2) {
                let best_rows = select_best_rows(candidates)?;
                bound = Some(evaluate_keys(keys, &best_rows.slice(fetch - 1, 1))?);
                (candidate_count, candidate_bytes) = (fetch, get_slice_memory_size(&best_rows)?);
                candidates = vec![best_rows];
            }
            // Selecting the best rows copies them twice, and takes a word for each key and for the row's index.
            if !budget.try_resize(3 * candidate_bytes + 8 * (keys.len() + 1) * candidate_count) {
                drop(budget);
                let batches = stream::iter(candidates).map(Ok).chain(input).boxed();
                return sort_externally(batches, node.schema(), keys, Some(fetch), &context).await;
            }
        }
        Ok(split_into_batches(select_best_rows(candidates)?, context.session_config().batch_size()))
    };
    batches.try_flatten_stream().boxed()
}

fn evaluate_keys(keys: &[PhysicalSortExpr], rows: &RecordBatch) -> Result<Vec<ArrayRef>> {
    Ok(evaluate_expressions(keys.iter().map(|key| &key.expr), rows)?.iter().map(normalize_floats).collect())
}

/// Returns the rows of `batch` whose `keys` precede those in the one row of `bound`, and may be among its first `fetch`.
fn select_preceding_rows(
    batch: &RecordBatch,
    keys: &[PhysicalSortExpr],
    bound: &[ArrayRef],
    fetch: usize,
) -> Result<RecordBatch> {
    let max_prefix = compute_key_prefixes(&bound[0], keys[0].options)[0];
    let prefixes = compute_key_prefixes(&evaluate_keys(&keys[..1], batch)?[0], keys[0].options);
    if prefixes.iter().fold(true, |is_beyond, &prefix| is_beyond & (prefix > max_prefix)) {
        return Ok(batch.slice(0, 0));
    }
    let comparators = itertools::izip!(evaluate_keys(keys, batch)?, bound, keys)
        .map(|(values, bound, key)| make_comparator(&values, bound, key.options))
        .collect::<Result<Vec<_>, _>>()?;
    let precedes_bound = |&row_index: &usize| match prefixes[row_index] {
        prefix if prefix == max_prefix => {
            let mut orderings = comparators.iter().map(|compare| compare(row_index, 0));
            orderings.find(|ordering| ordering.is_ne()).is_some_and(|ordering| ordering.is_lt())
        }
        prefix => prefix < max_prefix,
    };
    let mut row_indices: Vec<usize> = (0..batch.num_rows()).filter(precedes_bound).collect();
    // Input in the opposite order beats every bound.
    if row_indices.len() > fetch {
        let mut best_prefixes: Vec<i64> = row_indices.iter().map(|&row_index| prefixes[row_index]).collect();
        let last_prefix = *best_prefixes.select_nth_unstable(fetch - 1).1;
        row_indices.retain(|&row_index| prefixes[row_index] <= last_prefix);
    }
    let row_indices = row_indices.into_iter().map(|row_index| row_index as u32);
    Ok(take_record_batch(batch, &UInt32Array::from_iter_values(row_indices))?)
}
