//! Sorts input that is in order except for nearby rows, such as ticks that tie on their time.
//!
//! Each batch is sorted by itself, in the cache, and merged with the batch before it if the two overlap. Nothing is
//! concatenated or gathered across the whole input.

use std::collections::VecDeque;

use datafusion::arrow::array::{RecordBatch, UInt32Array};
use datafusion::arrow::compute::{concat_batches, take_record_batch};
use datafusion::error::Result;
use datafusion::physical_expr::PhysicalSortExpr;

use crate::sort::packed::sort_row_indices;

fn sort_batch(batch: &RecordBatch, keys: &[PhysicalSortExpr]) -> Result<RecordBatch> {
    let row_indices = sort_row_indices(batch, keys)?;
    Ok(if row_indices.is_sorted() { batch.clone() } else { take_record_batch(batch, &UInt32Array::from(row_indices))? })
}

/// Returns true if row `row_index` of `earlier` may stay before the first row of `later`.
fn is_before_batch(
    earlier: &RecordBatch,
    row_index: usize,
    later: &RecordBatch,
    keys: &[PhysicalSortExpr],
) -> Result<bool> {
    let rows = concat_batches(earlier.schema_ref(), &[earlier.slice(row_index, 1), later.slice(0, 1)])?;
    Ok(sort_row_indices(&rows, keys)?.is_sorted())
}

/// Sorts `batches` and returns true, or stops at the first row that is far from its position. Either way, rows that tie
/// keep their order.
pub(crate) fn sort_within_batches(batches: &mut VecDeque<RecordBatch>, keys: &[PhysicalSortExpr]) -> Result<bool> {
    batches.retain(|batch| batch.num_rows() > 0);
    for index in 0..batches.len() {
        batches[index] = sort_batch(&batches[index], keys)?;
        let Some(previous_index) = index.checked_sub(1) else { continue };
        let (previous, batch) = (&batches[previous_index], &batches[index]);
        let previous_count = previous.num_rows();
        if is_before_batch(previous, previous_count - 1, batch, keys)? {
            continue;
        }
        // The previous batch's first row then stays first, so the batches before it stay in order.
        if !is_before_batch(previous, previous_count * 3 / 4, batch, keys)? {
            return Ok(false);
        }
        let merged = sort_batch(&concat_batches(batch.schema_ref(), [previous, batch])?, keys)?;
        batches[previous_index] = merged.slice(0, previous_count);
        batches[index] = merged.slice(previous_count, merged.num_rows() - previous_count);
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::arrow::array::{ArrayRef, Int64Array};
    use datafusion::physical_expr::expressions::Column;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn nearby_disorder_is_sorted_and_any_input_keeps_the_order_of_its_ties() -> Result<()> {
        let keys = [PhysicalSortExpr::new_default(Arc::new(Column::new("key", 0)))];
        for (seed, displacement) in (0..60).zip([1, 3, 30, 1000].into_iter().cycle()) {
            let mut random = StdRng::seed_from_u64(seed);
            let values =
                Int64Array::from_iter_values((0..1000).map(|index| index / 2 + random.random_range(0..displacement)));
            let ids = Int64Array::from_iter_values(0..1000);
            let rows = RecordBatch::try_from_iter([("key", Arc::new(values) as ArrayRef), ("id", Arc::new(ids))])?;
            let mut batches: VecDeque<RecordBatch> =
                (0..1000).step_by(50).map(|offset| rows.slice(offset, 50)).collect();

            let is_sorted = sort_within_batches(&mut batches, &keys)?;

            let result = concat_batches(rows.schema_ref(), &batches)?;
            assert_eq!(is_sorted, displacement <= 3, "seed={seed}");
            assert_eq!(
                if is_sorted { result } else { sort_batch(&result, &keys)? },
                sort_batch(&rows, &keys)?,
                "seed={seed}"
            );
        }
        Ok(())
    }
}
