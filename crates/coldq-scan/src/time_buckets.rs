//! Skips the timestamps of a row group that lies within one time bucket. They are most of the bytes of a tick.
//!
//! Invariant: a column is replaced by a constant only where no open conjunct reads it, and each expression that reads the
//! scan's output has the same value for every time within the row group's bounds.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, UInt64Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::cast;
use arrow::compute::kernels::cmp::eq;
use arrow::datatypes::{DataType, Int64Type};
use coldq_catalog::{ColumnStatistics, Containers};
use coldq_fragment::Expression;
use coldq_functions::kernels::calendar::SECONDS_PER_DAY;
use coldq_functions::types::get_ticks_per_second;
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column};
use itertools::izip;
use serde::{Deserialize, Serialize};

use crate::TableScanExec;
use crate::definition::ScanDefinition;
use crate::pruning::{Evaluator, select_true_rows};

/// The whole seconds that contain a row group's times, none of which is NULL. They are shorter to send than its bounds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SecondRange {
    first_second: i64,
    second_count: u32,
}

fn is_timestamp(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(..))
}

/// Returns the range of the first timestamp column in each container, if it is known and at most a day long.
pub(crate) fn list_second_ranges(containers: &Containers) -> Vec<Option<SecondRange>> {
    let list_ranges = || {
        let column = containers.columns.iter().find(|column| is_timestamp(column.minimums.data_type()))?;
        let ticks_per_second = get_ticks_per_second(column.minimums.data_type());
        let minimums = cast(&column.minimums, &DataType::Int64).ok()?;
        let maximums = cast(&column.maximums, &DataType::Int64).ok()?;
        let create_range = |(minimum, maximum, null_count): (Option<i64>, Option<i64>, Option<u64>)| {
            let [first, last] = [minimum?, maximum?].map(|ticks| ticks.div_euclid(ticks_per_second));
            let is_finite = first.abs().max(last.abs()) < i64::MAX / ticks_per_second - 1;
            (null_count == Some(0) && is_finite && (0..SECONDS_PER_DAY).contains(&(last - first)))
                .then(|| SecondRange { first_second: first, second_count: (last - first + 1) as u32 })
        };
        let bounds =
            izip!(minimums.as_primitive::<Int64Type>(), maximums.as_primitive::<Int64Type>(), &column.null_counts);
        Some(bounds.map(create_range).collect())
    };
    list_ranges().unwrap_or_else(|| vec![None; containers.get_container_count()])
}

impl TableScanExec {
    /// Returns a scan whose rows are right only as the input of `readers`. They read the output columns by index.
    pub fn with_only_readers(&self, readers: Vec<Expression>) -> Self {
        let mut scan = self.clone();
        Arc::make_mut(&mut scan.definition).only_readers = Some(readers);
        scan
    }
}

impl ScanDefinition {
    /// Returns the index of the column that a [`SecondRange`] describes.
    pub fn find_time_column(&self) -> Option<usize> {
        self.columns.iter().position(|column| is_timestamp(&column.data_type))
    }

    /// Returns, for each of `ranges`, an array with one time that can replace all others in the output, if there is one.
    pub fn choose_constant_times(&self, ranges: &[Option<SecondRange>]) -> Result<Vec<Option<ArrayRef>>> {
        let time_index = self.find_time_column().filter(|index| self.projection.contains(index));
        let (Some(readers), Some(time_index), None) = (&self.only_readers, time_index, &self.top_rows) else {
            return Ok(vec![None; ranges.len()]);
        };
        let data_type = &self.columns[time_index].data_type;
        let ticks_per_second = get_ticks_per_second(data_type);
        let create_bounds = |get_ticks: &dyn Fn(SecondRange) -> i64| {
            cast(&Int64Array::from_iter(ranges.iter().map(|range| range.map(get_ticks))), data_type)
        };
        let times = ColumnStatistics {
            minimums: create_bounds(&|range| range.first_second * ticks_per_second)?,
            maximums: create_bounds(&|range| {
                (range.first_second + i64::from(range.second_count)) * ticks_per_second - 1
            })?,
            null_counts: UInt64Array::from_value(0, ranges.len()),
            ..ColumnStatistics::create_unknown(data_type, ranges.len())
        };
        let describe_column = |&index: &usize| match index == time_index {
            true => times.clone(),
            false => ColumnStatistics::create_unknown(&self.columns[index].data_type, ranges.len()),
        };
        let containers = Containers {
            row_counts: vec![1; ranges.len()],
            columns: self.projection.iter().map(describe_column).collect(),
        };
        let (evaluator, is_time) = (Evaluator::new(&containers), |index: usize| self.projection[index] == time_index);
        let is_replaceable = evaluator.find_independent_containers(readers.iter(), &is_time);
        let get_time = |index| {
            (is_replaceable.value(index) && times.minimums.is_valid(index)).then(|| times.minimums.slice(index, 1))
        };
        Ok((0..ranges.len()).map(get_time).collect())
    }
}

impl Evaluator<'_> {
    /// Returns the containers in which no value of `expressions` depends on the columns that `is_time` selects.
    fn find_independent_containers<'a>(
        &self,
        expressions: impl Iterator<Item = &'a Expression>,
        is_time: &dyn Fn(usize) -> bool,
    ) -> BooleanBuffer {
        let test_expression = |expression: &Expression| {
            if let Some(column) = expression.downcast_ref::<Column>() {
                return self.fill_bits(!is_time(column.index()));
            }
            let is_independent = self.find_independent_containers(expression.children().into_iter(), is_time);
            let is_constant = is_independent.has_false().then(|| self.find_constant_containers(expression)).flatten();
            is_constant.map_or_else(|| is_independent.clone(), |is_constant| &is_constant | &is_independent)
        };
        expressions.fold(self.fill_bits(true), |all, expression| &all & &test_expression(expression))
    }

    fn find_constant_containers(&self, expression: &Expression) -> Option<BooleanBuffer> {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        if expression
            .downcast_ref()
            .is_some_and(|test: &BinaryExpr| matches!(test.op(), Eq | NotEq | Lt | LtEq | Gt | GtEq))
        {
            let outcomes = self.evaluate_predicate(expression);
            return Some(&(&outcomes.may_be_true ^ &outcomes.may_be_false) & &!&outcomes.may_be_null);
        }
        let ranges = self.compute_ranges(expression)?;
        let container_count = ranges.may_be_null.len();
        let (minimums, maximums) =
            (ranges.minimums.into_array(container_count).ok()?, ranges.maximums.into_array(container_count).ok()?);
        let is_equal: ArrayRef = Arc::new(eq(&minimums, &maximums).ok()?);
        Some(&select_true_rows(&is_equal) & &!&ranges.may_be_null)
    }
}
