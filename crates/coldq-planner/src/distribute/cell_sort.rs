//! Reads the input of a sort in cells that ascend by its leading keys. Each task then sorts only its own rows.

use std::sync::Arc;

use coldq_operators::cells::{CellColumns, ShiftRange};
use datafusion::arrow::datatypes::DataType;
use datafusion::error::Result;
use datafusion::physical_plan::sorts::sort::SortExec;

use crate::cost::SORT_SECONDS_PER_ROW;
use crate::distribute::cells::{
    CellScan, CellSource, PieceRows, SAMPLING_STAGE_COUNT, build_ordered_cells, choose_cell_key,
};
use crate::distribute::partitioning::CellPlacement;
use crate::distribute::relation::{Relation, list_sort_columns};
use crate::distribute::{Distributor, RequiredOrder, RequiredProperties};

impl Distributor {
    /// Returns `None` unless `sort` is by a time, or by a key and a time, and the files of its table are in a similar order.
    pub fn scan_sort_input_in_cells(
        &mut self,
        sort: &SortExec,
        required: RequiredProperties,
    ) -> Result<Option<Relation>> {
        let (input, keys) = (sort.input(), Vec::from_iter(sort.expr().iter().map(|key| Arc::clone(&key.expr))));
        let [low_row_count, _] = self.estimator.estimate_row_range(input)?;
        // Few rows reach the client sooner from one task than from many.
        if required.order != RequiredOrder::AcrossTasks
            || self.cost_model.choose_task_count(low_row_count * SORT_SECONDS_PER_ROW) == 1
        {
            return Ok(None);
        }
        let Some(source) = CellSource::detect(input)? else { return Ok(None) };
        let sort_seconds =
            self.estimator.estimate_row_count(input)? * (SORT_SECONDS_PER_ROW + required.seconds_per_row);
        let task_count = self.choose_cell_count(&[&source], sort_seconds);
        let has_key = choose_cell_key(&source.table, &keys[..1]).is_some();
        for (key_count, time) in keys.iter().enumerate().take(1 + usize::from(has_key)) {
            let columns = CellColumns { key: keys[..key_count].first().cloned(), time: Arc::clone(time) };
            let Some(scan) = CellScan::detect_computed_time(input, &columns)? else { continue };
            // Cells cannot divide the rows of one time.
            let is_divisible = matches!(time.data_type(&input.schema())?, DataType::Timestamp(..));
            if !is_divisible || (key_count > 0 && !scan.extents.is_sorted_by_key) || scan.is_scattered(task_count)? {
                continue;
            }
            let tree = Arc::new(build_ordered_cells(&scan.extents, scan.limit_cell_count(task_count))?);
            let placement = scan.describe_placement(&tree, &columns);
            let order = placement.as_ref().map(CellPlacement::find_order).unwrap_or_default();
            if !order.is_empty()
                && list_sort_columns(sort.expr()).starts_with(&order)
                && scan.is_clustered(&tree)?
                && scan.is_cheaper_in_place(&tree, &[ShiftRange::NONE], SAMPLING_STAGE_COUNT)?
                && scan.select_rows_outside_cells()?.is_none()
            {
                let mut rows = self.scan_cells(&scan, &tree, &[ShiftRange::NONE], PieceRows::Whole)?;
                rows.declare_cells(placement);
                return Ok(Some(rows.into()));
            }
        }
        Ok(None)
    }
}
