//! Gives each task of a scan its own row groups, or its own ranges of CSV files.

use std::sync::Arc;

use coldq_csv::CsvScan;
use coldq_fragment::{ExchangeInput, Operator, Plan};
use coldq_operators::asof::AsofJoinExec;
use coldq_protocol::Distribution;
use coldq_protocol::cost::CostModel;
use coldq_scan::{SortAdvice, TableScanExec};
use datafusion::arrow::array::make_comparator;
use datafusion::arrow::compute::SortOptions;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::physical_plan::ExecutionPlan;

use crate::cost::{DECODE_SECONDS_PER_VALUE, LINK_BYTES_PER_SECOND};
use crate::distribute::relation::{Clustering, Fragment, Relation};
use crate::distribute::{Distributor, RequiredProperties};

/// A worker starts with a burst allowance, so a short scan runs faster than the sustained link.
const SCAN_BYTES_PER_SECOND: f64 = 3.0 * LINK_BYTES_PER_SECOND;
/// A task that reads more outlasts its burst allowance, and then mostly waits for its link.
const MAX_TASK_SCAN_BYTES: f64 = 400e6;
/// The size in memory of the rows that a task sends to an exchange. It holds them encoded until it commits.
const MAX_TASK_OUTPUT_BYTES: f64 = 1e9;
/// The share of each small file or row group in the latency of overlapping requests.
const SECONDS_PER_SPLIT: f64 = 0.002;

/// A task usually finds this many rows in its first row group, so more tasks would only add launches.
const MAX_SMALL_LIMIT: usize = 10_000;
/// The time of a task under a small limit if its filter matches nothing.
const MAX_LIMIT_TASK_SECONDS: f64 = 10.0;
const MIN_LIMIT_TASK_COUNT: u32 = 16;

fn has_small_limit(scan: &TableScanExec) -> bool {
    scan.get_limit().is_some_and(|limit| limit <= MAX_SMALL_LIMIT)
}

pub(crate) fn estimate_scan_seconds(scan: &TableScanExec) -> f64 {
    let column_count = scan.schema().fields().len() as f64 + 1.0;
    scan.get_byte_count() as f64 / SCAN_BYTES_PER_SECOND
        + scan.get_row_count() as f64 * column_count * DECODE_SECONDS_PER_VALUE
}

/// Returns a low estimate of the fraction of the rows that the join filters of `scan` pass.
pub(crate) fn estimate_filter_selectivity(scan: &TableScanExec) -> f64 {
    scan.list_join_filters().iter().map(|filter| filter.low_selectivity).product()
}

/// A scan that may skip most of its splits gets no waves for them, whose tasks would have nothing to read.
fn estimate_min_scanned_bytes(scan: &TableScanExec) -> u64 {
    let selectivity = estimate_filter_selectivity(scan);
    if scan.may_stop_early() { 0 } else { (scan.get_byte_count() as f64 * selectivity) as u64 }
}

/// Returns true if the tasks of `rows` differ only in their shares of one table, so that any number of them is right.
fn has_free_width(rows: &Fragment) -> Result<bool> {
    let (mut scan_count, mut has_divided_input) = (0, false);
    rows.plan.apply(|node| {
        if let Some(scan) = node.downcast_ref::<TableScanExec>() {
            scan_count += u32::from(scan.is_balanced() && scan.list_join_filters().is_empty());
            has_divided_input |= !scan.is_balanced() && !scan.is_replicated();
        } else if let Some(input) = ExchangeInput::find_in(node) {
            has_divided_input |=
                input.get_sources().iter().any(|source| source.distribution != Distribution::Broadcast);
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(rows.is_splittable && rows.stage_index.is_none() && scan_count == 1 && !has_divided_input)
}

/// Fetching overlaps parsing.
fn estimate_csv_scan_seconds(scan: &CsvScan) -> f64 {
    scan.estimate_cpu_seconds().max(scan.get_byte_count() as f64 / LINK_BYTES_PER_SECOND)
}

fn estimate_request_seconds(scan: &TableScanExec) -> f64 {
    scan.get_splits().len() as f64 * SECONDS_PER_SPLIT
}

/// Describes the column by which the files appear to be sorted, if `scan` emits it.
pub(crate) fn find_clustering(scan: &TableScanExec) -> Option<Clustering> {
    let column_index = scan.schema().index_of(scan.get_sort_hint().first()?).ok()?;
    let minimums = &scan.get_bounds(column_index)?.minimums;
    let compare_splits = make_comparator(minimums, minimums, SortOptions::default()).ok()?;
    let descent_count = (1..minimums.len()).filter(|&index| compare_splits(index, index - 1).is_lt()).count();
    Some(Clustering { column_index, run_count: descent_count + 1 })
}

#[derive(Debug)]
pub(crate) struct ScanSummary {
    pub byte_count: u64,
    /// The part of `byte_count` under a small limit, of which the tasks may read next to nothing.
    pub limited_byte_count: u64,
    pub retrieval_dollars: f64,
    pub largest_scan_seconds: f64,
    /// That of the largest scan that has one.
    pub sort_advice: Option<SortAdvice>,
}

pub(crate) fn summarize_scans(plan: &Plan) -> Result<ScanSummary> {
    let mut summary = ScanSummary {
        byte_count: 0,
        limited_byte_count: 0,
        retrieval_dollars: 0.0,
        largest_scan_seconds: 0.0,
        sort_advice: None,
    };
    // The history of an ASOF join is read only as far as a key needs it.
    let mut histories: Vec<&Plan> = Vec::new();
    plan.apply(|node| {
        histories.extend(node.downcast_ref::<AsofJoinExec>().and_then(AsofJoinExec::get_history));
        if histories.iter().any(|history| Arc::ptr_eq(history, node)) {
            return Ok(TreeNodeRecursion::Jump);
        }
        if let Some(scan) = node.downcast_ref::<TableScanExec>() {
            summary.byte_count += scan.get_byte_count();
            summary.limited_byte_count += if has_small_limit(scan) { scan.get_byte_count() } else { 0 };
            summary.retrieval_dollars += scan.estimate_retrieval_dollars();
            summary.largest_scan_seconds = summary.largest_scan_seconds.max(estimate_scan_seconds(scan));
            let advices = summary.sort_advice.take().into_iter().chain(scan.find_sort_advice());
            summary.sort_advice = advices.max_by_key(|advice| advice.byte_count);
        } else if let Some(scan) = CsvScan::find_in(node) {
            let limited_scan = scan.estimate_limited_scan();
            let scan = limited_scan.as_ref().map_or(scan, |(_, scan)| scan);
            summary.byte_count += scan.get_byte_count();
            summary.retrieval_dollars += scan.estimate_retrieval_dollars();
            summary.largest_scan_seconds = summary.largest_scan_seconds.max(estimate_csv_scan_seconds(scan));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(summary)
}

impl Distributor {
    /// Returns the count of the tasks that read `scans` and then compute for `later_seconds`.
    pub fn choose_scan_task_count(&self, scans: &[&TableScanExec], later_seconds: f64) -> u32 {
        let scan_seconds = scans.iter().map(|scan| estimate_scan_seconds(scan));
        let request_seconds = scans.iter().map(|scan| estimate_request_seconds(scan));
        let work_seconds = scan_seconds.clone().chain(request_seconds).sum::<f64>() + later_seconds;
        let byte_count = scans.iter().map(|scan| estimate_min_scanned_bytes(scan)).sum();
        self.choose_reader_count(scan_seconds.fold(0.0, f64::max), work_seconds)
            .max(self.count_bounded_readers(byte_count))
    }

    pub fn count_bounded_readers(&self, byte_count: u64) -> u32 {
        self.cost_model.count_bounded_tasks(byte_count as f64 / MAX_TASK_SCAN_BYTES)
    }

    /// Gives a scan more tasks if each would send more to an exchange than a worker can buffer.
    pub fn bound_output_size(&self, rows: Fragment) -> Result<Fragment> {
        let task_count = self.cost_model.count_bounded_tasks(rows.byte_count / MAX_TASK_OUTPUT_BYTES);
        let is_widened = task_count > rows.task_count && has_free_width(&rows)?;
        Ok(if is_widened { Fragment { task_count, ..rows } } else { rows })
    }

    /// `work_seconds` includes `scan_seconds`, the time of the tasks' largest scan.
    fn choose_reader_count(&self, scan_seconds: f64, work_seconds: f64) -> u32 {
        let Some(widest_seconds) = self.widest_scan_seconds else {
            return self.cost_model.choose_task_count(work_seconds);
        };
        // Other scans get tasks in proportion to the widest one, and no fewer than by default.
        let max_task_count = self.cost_model.get_wave_width();
        let share = (scan_seconds / widest_seconds).min(1.0);
        let default_count = CostModel { max_task_count, ..CostModel::DEFAULT }.choose_task_count(work_seconds);
        default_count.max((share * f64::from(max_task_count)).round() as u32)
    }

    pub fn distribute_csv_scan(&self, node: &Plan, scan: &CsvScan, required: RequiredProperties) -> Relation {
        let limited_scan = scan.estimate_limited_scan();
        let scan = limited_scan.as_ref().map_or(scan, |(_, scan)| scan);
        let (row_count, scan_seconds, unit_count) =
            (scan.estimate_row_count(), estimate_csv_scan_seconds(scan), scan.count_units());
        let work_seconds = scan_seconds + unit_count as f64 * SECONDS_PER_SPLIT;
        let task_count = self
            .choose_reader_count(scan_seconds, work_seconds + row_count * required.seconds_per_row)
            .max(self.count_bounded_readers(scan.get_byte_count()));
        let max_task_count = limited_scan.as_ref().map_or(unit_count as u32, |&(task_count, _)| task_count);
        Fragment {
            work_seconds,
            order: Vec::from_iter(scan.find_order()),
            is_splittable: true,
            ..Fragment::new(Arc::clone(node), task_count.min(max_task_count).max(1), row_count)
        }
        .into()
    }

    pub fn distribute_scan(&mut self, node: &Plan, required: RequiredProperties) -> Result<Relation> {
        let scan = node.downcast_ref::<TableScanExec>().expect("the caller checked the type");
        let row_count = self.estimator.estimate_row_count(node)?;
        let work_seconds = estimate_scan_seconds(scan) + estimate_request_seconds(scan);
        let mut task_count = self.choose_scan_task_count(&[scan], row_count * required.seconds_per_row);
        if self.widest_scan_seconds.is_none() && has_small_limit(scan) {
            let worst_case_task_count = (work_seconds / MAX_LIMIT_TASK_SECONDS).ceil() as u32;
            task_count = task_count.min(worst_case_task_count.max(MIN_LIMIT_TASK_COUNT));
        }
        Ok(Fragment {
            work_seconds,
            clustering: find_clustering(scan),
            is_splittable: true,
            ..Fragment::new(Arc::clone(node), task_count, row_count)
        }
        .into())
    }
}
