//! Cells for an equi-join on a time bucket, such as that of quotes with the bars of their minute.
//!
//! Buckets are too few to balance the cells, so the large input is cut by its exact time. A row of the small input is
//! copied to every cell that has a part of its bucket.

use std::sync::Arc;

use coldq_fragment::{Expression, evaluate_to_array};
use coldq_operators::cells::{CellColumns, CellTree, Cut, RouteToCells, ShiftRange};
use datafusion::arrow::array::{Array, AsArray, Int64Array, RecordBatch};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::error::Result;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::ExecutionPlan;

use crate::columns::{create_column, get_column_index};
use crate::distribute::cells::{CellScan, build_cell_tree};
use crate::row_pipeline::substitute_columns;
use crate::time_bounds::{list_computed_bounds, list_split_bounds};

/// The bucket that holds a cut is on both of its sides.
const BUCKET_SHIFTS: ShiftRange = ShiftRange { first: -1, last: 0 };

pub(crate) struct BucketCells {
    /// The large input, and its cells, by the column from which its bucket is computed.
    pub scan: CellScan,
    pub tree: CellTree,
    /// Sends the small input to those cells.
    pub router: RouteToCells,
}

impl BucketCells {
    /// Returns `None` unless the time of `buckets` is computed, and the files let each task read its cell in place.
    pub fn detect(buckets: &CellScan, small_columns: CellColumns, task_count: u32) -> Result<Option<Self>> {
        let (table, bucket) = (&buckets.source.table.scan, &buckets.scan_columns.time);
        // A group of the large input may have rows on both sides of a cut.
        if buckets.source.has_groups || get_column_index(bucket).is_some() {
            return Ok(None);
        }
        let Some((column_index, _)) = list_computed_bounds(table, bucket)? else { return Ok(None) };
        let Some(time_bounds) = list_split_bounds(table, column_index)? else { return Ok(None) };
        let mut scan = buckets.clone();
        scan.scan_columns.time = create_column(&table.schema(), column_index);
        (scan.shift, scan.extents.time_bounds) = (0, time_bounds);
        if scan.is_scattered(task_count)? {
            return Ok(None);
        }
        let tree = build_cell_tree(&[&scan.extents], scan.limit_cell_count(task_count))?;
        if !scan.is_clustered(&tree)? || !scan.is_cheaper_in_place(&tree, &[ShiftRange::NONE], 1)? {
            return Ok(None);
        }
        let Some(bucket_tree) = map_cuts_to_buckets(&tree, buckets, column_index) else { return Ok(None) };
        let router = RouteToCells { tree: Arc::new(bucket_tree), columns: small_columns, shifts: vec![BUCKET_SHIFTS] };
        Ok(Some(Self { scan, tree, router }))
    }
}

/// Replaces the time of each cut by its bucket. Returns `None` if a cut has no bucket, or if NULL has one.
fn map_cuts_to_buckets(tree: &CellTree, buckets: &CellScan, column_index: usize) -> Option<CellTree> {
    let schema = buckets.source.table.scan.schema();
    let time: Expression = Arc::new(Column::new("time", 0));
    let bucket = substitute_columns(&buckets.scan_columns.time, &vec![time; schema.fields().len()]).ok()?;
    let mut tree = tree.clone();
    let cut_times = tree.nodes.0.iter_mut().map(|(Cut::Time(time) | Cut::Key(_, time), _)| time);
    let cut_times = Vec::from_iter(cut_times.filter(|time| **time != i64::MIN));
    let times: Int64Array = cut_times.iter().map(|time| Some(**time)).chain([None]).collect();
    let times = cast(&times, schema.field(column_index).data_type()).ok()?;
    let batch = RecordBatch::try_from_iter([("time", times)]).ok()?;
    let results = cast(&evaluate_to_array(&bucket, &batch).ok()?, &DataType::Int64).ok()?;
    let is_null_kept = results.is_null(cut_times.len());
    for (time, result) in std::iter::zip(cut_times, results.as_primitive::<Int64Type>()) {
        *time = result?.checked_add(buckets.shift).filter(|&bucket| bucket > i64::MIN)?;
    }
    is_null_kept.then_some(tree)
}
