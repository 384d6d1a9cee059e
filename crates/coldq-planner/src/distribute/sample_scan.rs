//! Samples sort keys from a second scan of only their columns. Any samples give a right result.

use std::sync::Arc;

use coldq_fragment::{Operator, ReadSamples, SampleKeys};
use coldq_scan::{Split, TaskAssignment};
use datafusion::error::Result;
use datafusion::physical_expr::PhysicalSortExpr;
use itertools::Itertools;

use crate::cost::estimate_transfer_seconds;
use crate::distribute::Distributor;
use crate::distribute::join_inputs::scan_keys;
use crate::distribute::relation::Fragment;
use crate::distribute::scan::summarize_scans;
use crate::row_pipeline::{ScanSource, list_columns};

/// A range has at least this many of the sampled splits. If each split has only one key, and their order is random, the
/// size of a range then deviates from the mean by 25%.
const MIN_SPLITS_PER_RANGE: u64 = 16;

/// Returns one of every few adjacent `splits`, or all if there are not enough for `range_count` ranges.
fn select_splits(splits: &[Split], range_count: u32) -> Vec<Split> {
    let row_counts = splits.iter().map(|split| split.row_count);
    let max_row_count = row_counts.clone().fold(1, u64::max);
    let stride = row_counts.sum::<u64>() / (max_row_count * MIN_SPLITS_PER_RANGE * u64::from(range_count));
    // A fixed offset could select the same part of every file.
    let select_split = |(group_index, group): (u32, &[Split])| {
        group[(group_index.wrapping_mul(0x9E37_79B9) as usize * group.len()) >> 32].clone()
    };
    (0..).zip(splits.chunks(stride.max(1) as usize)).map(select_split).collect()
}

impl Distributor {
    /// Returns `sample_count` samples of `keys` for each task of `fragment`, enough for `range_count` ranges. Returns
    /// `None` if that costs more than committing the rows of `fragment` and reading them again.
    pub(super) fn sample_from_scan(
        &self,
        fragment: &Fragment,
        keys: &[PhysicalSortExpr],
        sample_count: u32,
        range_count: u32,
    ) -> Result<Option<Fragment>> {
        let Some(mut source) = ScanSource::detect(&fragment.plan)? else { return Ok(None) };
        let expressions = keys.iter().map(|key| Arc::clone(&key.expr)).collect_vec();
        let splits = select_splits(source.scan.get_splits(), range_count);
        let is_reduced = splits.len() < source.scan.get_splits().len();
        let fraction = if is_reduced { splits.len() as f64 / source.scan.get_splits().len() as f64 } else { 1.0 };
        let work_seconds = fraction * summarize_scans(&scan_keys(&source, &expressions)?)?.largest_scan_seconds;
        if fragment.stage_index.is_some() || work_seconds > 2.0 * estimate_transfer_seconds(fragment.byte_count) {
            return Ok(None);
        }
        let mut task_count = fragment.task_count;
        if is_reduced {
            let max_task_count = self.cost_model.choose_task_count(fraction * fragment.work_seconds).min(task_count);
            let parts = splits.chunks(splits.len().div_ceil(max_task_count as usize));
            task_count = parts.len() as u32;
            let assignments = parts.map(|splits| TaskAssignment { splits: splits.to_vec(), filter: None });
            source.scan = source.scan.with_task_assignments(assignments.collect());
        }
        let (key_scan, row_count) = (scan_keys(&source, &expressions)?, sample_count * fragment.task_count);
        let keys = std::iter::zip(list_columns(&key_scan.schema()), keys);
        let keys = keys.map(|(column, key)| PhysicalSortExpr::new(column, key.options)).collect();
        let sampler = SampleKeys::new(keys, row_count.div_ceil(task_count) as usize).into_plan(vec![key_scan])?;
        let plan = ReadSamples { is_side_output: false }.into_plan(vec![sampler])?;
        let samples = Fragment::new(plan, task_count, f64::from(row_count));
        Ok(Some(Fragment { work_seconds, is_splittable: fragment.is_splittable, ..samples }))
    }
}
