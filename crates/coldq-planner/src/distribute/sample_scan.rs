//! Samples sort keys from a second scan of only their columns. Any samples give a right result.

use std::sync::Arc;

use coldq_fragment::{Operator, ReadSamples, SampleKeys};
use coldq_scan::{Split, TaskAssignment};
use datafusion::error::Result;
use datafusion::physical_expr::PhysicalSortExpr;
use itertools::Itertools;

use crate::cost::estimate_transfer_seconds;
use crate::distribute::join_inputs::scan_keys;
use crate::distribute::relation::Fragment;
use crate::distribute::scan::summarize_scans;
use crate::row_pipeline::{ScanSource, list_columns};

/// A range has at least this many of the sampled row groups. If each has only one key, and their order is random, the
/// size of a range then deviates from the mean by 25%.
const MIN_ROW_GROUPS_PER_RANGE: u64 = 16;

/// Returns how many adjacent row groups of `splits` one sampled row group may stand for.
fn choose_stride(splits: &[Split], range_count: u32) -> usize {
    let row_count: u64 = splits.iter().map(|split| split.row_count).sum();
    let group_sizes = splits.iter().map(|split| split.row_count / split.estimate_row_group_count().max(1));
    (row_count / (group_sizes.fold(1, u64::max) * MIN_ROW_GROUPS_PER_RANGE * u64::from(range_count))).max(1) as usize
}

/// Returns the middle quarter of one in every `stride` row groups. The boundaries within a whole file are estimates, so
/// more of its rows would often take a second row group.
fn select_row_groups(splits: &[Split], stride: usize) -> Vec<Split> {
    let row_groups =
        splits.iter().flat_map(|split| (0..split.estimate_row_group_count()).map(move |index| (split, index)));
    let select_rows = |(run_index, run): (u32, &[(&Split, u64)])| {
        // A fixed offset could select the same part of every file.
        let (split, index) = run[(run_index.wrapping_mul(0x9E37_79B9) as usize * run.len()) >> 32];
        let eighth_count = 8 * split.estimate_row_group_count();
        let [start, end] = [3, 5].map(|eighth_index| split.row_count * (8 * index + eighth_index));
        split.slice_rows(start / eighth_count..end.div_ceil(eighth_count))
    };
    (0..).zip(row_groups.collect_vec().chunks(stride)).map(select_rows).collect()
}

/// Returns `sample_count` samples of `keys` for each task of `fragment`, enough for `range_count` ranges. Returns
/// `None` if that costs more than committing the rows of `fragment` and reading them again.
pub(super) fn sample_from_scan(
    fragment: &Fragment,
    keys: &[PhysicalSortExpr],
    sample_count: u32,
    range_count: u32,
) -> Result<Option<Fragment>> {
    let Some(mut source) = ScanSource::detect(&fragment.plan)? else { return Ok(None) };
    let expressions = keys.iter().map(|key| Arc::clone(&key.expr)).collect_vec();
    let stride = choose_stride(source.scan.get_splits(), range_count);
    let work_seconds = summarize_scans(&scan_keys(&source, &expressions)?)?.largest_scan_seconds / stride as f64;
    if fragment.stage_index.is_some() || work_seconds > 2.0 * estimate_transfer_seconds(fragment.byte_count) {
        return Ok(None);
    }
    let mut task_count = fragment.task_count;
    if stride > 1 {
        let splits = select_row_groups(source.scan.get_splits(), stride);
        let parts = splits.chunks(splits.len().div_ceil(task_count as usize));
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
