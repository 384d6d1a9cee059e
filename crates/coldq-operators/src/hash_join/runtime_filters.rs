//! Tests each key column of the probe side against the build side's values while it is scanned, so that the scan does
//! not decode the other columns of rows without a match.

use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Plan, Relabel, replace_children};
use coldq_scan::{RuntimeFilter, TableScanExec};
use datafusion::arrow::array::{Array, ArrayRef};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::common::{JoinSide, JoinType};
use datafusion::error::Result;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::joins::utils::build_join_schema;
use datafusion::physical_plan::projection::ProjectionExec;
use itertools::Itertools;

use super::key_set::{BloomFilter, RankedBitmap, has_words};
use crate::sort::early_stop::EarlyStop;
use crate::specialize::Specialized;

/// With fewer scanned rows for each build row, creating a set costs more than it can save.
const MIN_SCANNED_ROWS_PER_BUILD_ROW: u64 = 3;

struct KeyColumnFilter {
    key_index: usize,
    filter: RuntimeFilter,
    scanned_row_count: u64,
}

#[derive(Default)]
pub(super) struct RuntimeFilters(Vec<KeyColumnFilter>);

pub(super) fn drops_unmatched_probe_rows(join: &HashJoinExec) -> bool {
    use JoinType::{Inner, Left, LeftAnti, LeftSemi, RightSemi};
    matches!(join.join_type(), Inner | Left | LeftSemi | LeftAnti | RightSemi)
}

/// Returns the child of `node` and its column that an output column copies, if removing rows of that child removes
/// only output rows with their values.
pub(super) fn find_source_column(node: &Plan, column_index: usize) -> Option<(usize, usize)> {
    if node.fetch().is_some() {
        None
    } else if let Some(projection) = node.downcast_ref::<ProjectionExec>() {
        Some((0, projection.expr()[column_index].expr.downcast_ref::<Column>()?.index()))
    } else if let Some(filter) = node.downcast_ref::<FilterExec>() {
        Some((0, filter.projection().as_ref().map_or(column_index, |projection| projection[column_index])))
    } else if let Some(join) = node.downcast_ref::<HashJoinExec>() {
        use JoinType::{Inner, Left, LeftAnti, LeftSemi, Right, RightAnti, RightSemi};
        let (_, columns) = build_join_schema(&join.left().schema(), &join.right().schema(), join.join_type());
        let column = &columns[join.projection.as_ref().map_or(column_index, |projection| projection[column_index])];
        match (column.side, join.join_type()) {
            _ if join.null_aware => None,
            (JoinSide::Left, Inner | Left | LeftSemi | LeftAnti) => Some((0, column.index)),
            (JoinSide::Right, Inner | Right | RightSemi | RightAnti) => Some((1, column.index)),
            _ => None,
        }
    } else {
        let is_transparent = node.is::<CooperativeExec>()
            || Relabel::find_in(node).is_some()
            || Specialized::find_in(node).is_some()
            || EarlyStop::find_in(node).is_some();
        is_transparent.then_some((0, column_index))
    }
}

/// Replaces the scan without a limit that a column of `plan` comes from. `replace` gets the column's index in the scan.
pub(crate) fn replace_source_scan(
    plan: &Plan,
    column_index: usize,
    replace: &mut dyn FnMut(&TableScanExec, usize) -> Result<Plan>,
) -> Result<Option<Plan>> {
    if let Some(scan) = plan.downcast_ref::<TableScanExec>().filter(|scan| scan.get_limit().is_none()) {
        return replace(scan, column_index).map(Some);
    }
    let Some((child_index, column_index)) = find_source_column(plan, column_index) else { return Ok(None) };
    let mut children = plan.children().into_iter().cloned().collect_vec();
    let Some(child) = replace_source_scan(&children[child_index], column_index, replace)? else { return Ok(None) };
    children[child_index] = child;
    replace_children(plan, children).map(Some)
}

impl RuntimeFilters {
    /// Returns the filters, which pass all rows until [`Self::set_keys`], and the probe side of `join` with them.
    pub fn attach(join: &HashJoinExec) -> Result<(Self, Plan)> {
        let (mut filters, mut probe) = (Self::default(), Arc::clone(join.right()));
        let schema = probe.schema();
        let columns = join.on().iter().enumerate().filter_map(|(key_index, (build_key, probe_key))| {
            let column_index = probe_key.downcast_ref::<Column>()?.index();
            let data_type = schema.field(column_index).data_type();
            let is_testable = has_words(data_type) && build_key.data_type(&join.left().schema()).ok()? == *data_type;
            // Wide numbers usually have the most distinct values, and so reject the most rows.
            is_testable.then_some((std::cmp::Reverse(data_type.primitive_width()), key_index, column_index))
        });
        for (_, key_index, column_index) in columns.filter(|_| drops_unmatched_probe_rows(join)).sorted() {
            probe = filters.filter_column(&probe, column_index, key_index)?.unwrap_or(probe);
        }
        Ok((filters, probe))
    }

    /// Returns `None` unless the column comes from a scan without a limit.
    fn filter_column(&mut self, plan: &Plan, column_index: usize, key_index: usize) -> Result<Option<Plan>> {
        replace_source_scan(plan, column_index, &mut |scan, column_index| {
            let column = Column::new(scan.schema().field(column_index).name(), column_index);
            let filter = RuntimeFilter::new(Arc::new(column));
            let filtered_scan = scan.with_filter(&(Arc::new(filter.clone()) as Expression))?;
            self.0.push(KeyColumnFilter { key_index, filter, scanned_row_count: scan.get_row_count() });
            Ok(Arc::new(filtered_scan))
        })
    }

    /// `bitmap` is the set of the only key column, if there is one already.
    pub fn set_keys(&self, keys: &[ArrayRef], bitmap: Option<&Arc<RankedBitmap>>) {
        for KeyColumnFilter { key_index, filter, scanned_row_count } in &self.0 {
            let key = &keys[*key_index];
            if bitmap.is_none() && *scanned_row_count < MIN_SCANNED_ROWS_PER_BUILD_ROW * key.len() as u64 {
                continue;
            }
            if let Some(bitmap) = bitmap.cloned().or_else(|| RankedBitmap::try_new(key).map(Arc::new)) {
                filter.set_test(move |column| pass_nulls(bitmap.test_rows(column), column));
            } else {
                let set = BloomFilter::new(key);
                filter.set_test(move |column| pass_nulls(set.test_rows(column), column));
            }
        }
    }
}

/// The join decides whether NULL matches.
fn pass_nulls(passing: BooleanBuffer, column: &ArrayRef) -> BooleanBuffer {
    match column.nulls() {
        Some(nulls) => &passing | &!nulls.inner(),
        None => passing,
    }
}
