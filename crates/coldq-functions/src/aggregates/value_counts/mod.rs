//! The aggregates that depend only on how often each value occurs. They ignore NULLs, and take no nested values.
//!
//! | Call | Result | State |
//! |---|---|---|
//! | `quantiles(value, fractions, are_discrete)` | A list with one value for each fraction | A run |
//! | `mad(value)`, `histogram(value)` | As in SQL | A run |
//! | `count_distinct(value)` | As in SQL | The distinct values, and the number of those that no other state has |
//!
//! `crate::kernels::value_runs` describes a run.

mod count_table;
mod groups;
mod keys;
pub(super) mod mode;
mod multiset;

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray, Float64Array, Int64Array, UInt32Array};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, ColumnarValue, EmitTo, GroupsAccumulator};
use itertools::Itertools;

use self::groups::{GroupValues, Multisets};
use self::keys::WideKey;
use super::{Definition, OneGroup, convert_rows_to_states, get_constant};
use crate::kernels::evaluate_kernel;
use crate::kernels::list::{build_lists, trim_lists};
use crate::kernels::list_statistics::get_discrete_rank;
use crate::types::{BIGINT, create_list_type, create_map_type};

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Statistic {
    DistinctCount,
    Histogram,
    MedianAbsoluteDeviation,
    Quantiles,
}

impl Definition for Statistic {
    fn get_return_type(&self, argument_types: &[DataType]) -> DataType {
        let value_type = argument_types[0].clone();
        match self {
            Self::DistinctCount => BIGINT,
            Self::Histogram => create_map_type(value_type, DataType::UInt64),
            Self::MedianAbsoluteDeviation => value_type,
            Self::Quantiles => create_list_type(value_type),
        }
    }

    fn get_state_types(&self, argument_types: &[DataType]) -> Vec<DataType> {
        let count_type = if *self == Self::DistinctCount { BIGINT } else { create_list_type(BIGINT) };
        vec![create_list_type(argument_types[0].clone()), count_type]
    }

    fn get_empty_result(&self) -> Option<ScalarValue> {
        (*self == Self::DistinctCount).then(|| 0_i64.into())
    }

    fn create_grouped(&self, call: &AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        let get_list =
            |index: usize| Result::<_>::Ok(get_constant(&call.exprs[index])?.to_array()?.as_list::<i32>().value(0));
        let quantiles = match self {
            Self::Quantiles => {
                let (fractions, flags) = (get_list(1)?, get_list(2)?);
                let pairs =
                    std::iter::zip(fractions.as_primitive::<Float64Type>().values(), flags.as_boolean().values());
                pairs.map(|(&fraction, is_discrete)| Quantile { fraction, is_discrete }).collect()
            }
            _ => vec![Quantile { fraction: 0.5, is_discrete: false }],
        };
        Ok(Box::new(ValueCounts::new(*self, call.expr_fields[0].data_type(), quantiles)))
    }

    fn create_single(&self, call: &AccumulatorArgs, _is_sliding: bool) -> Result<Box<dyn Accumulator>> {
        OneGroup::create(self.create_grouped(call)?, call)
    }
}

#[derive(Debug, Clone, Copy)]
struct Quantile {
    fraction: f64,
    is_discrete: bool,
}

impl Quantile {
    /// Returns a rank, or a position between two ranks.
    fn compute_position(self, value_count: usize) -> Option<f64> {
        match self.is_discrete {
            true => Some(get_discrete_rank(value_count, self.fraction)? as f64),
            false => Some(value_count.checked_sub(1)? as f64 * self.fraction),
        }
    }
}

fn call_kernel<const N: usize>(name: &str, arguments: [ArrayRef; N], return_type: &DataType) -> Result<ArrayRef> {
    let row_count = arguments[0].len();
    evaluate_kernel(name, &arguments.map(ColumnarValue::Array), return_type)?.into_array(row_count)
}

struct ValueCounts {
    statistic: Statistic,
    quantiles: Vec<Quantile>,
    value_type: DataType,
    /// Has 64-bit keys until a value does not fit one.
    values: Box<dyn GroupValues>,
    /// For each group of a distinct count, the number of values that have been counted and dropped.
    finished_counts: Vec<i64>,
}

impl ValueCounts {
    fn new(statistic: Statistic, value_type: &DataType, quantiles: Vec<Quantile>) -> Self {
        let values = Box::new(Multisets::<i64>::new(value_type));
        Self { statistic, quantiles, value_type: value_type.clone(), values, finished_counts: Vec::new() }
    }

    fn create_empty_copy(&self) -> Self {
        Self::new(self.statistic, &self.value_type, self.quantiles.clone())
    }

    fn add_values(&mut self, group_count: usize, add: impl Fn(&mut dyn GroupValues) -> Result<bool>) -> Result<()> {
        self.values.resize_groups(group_count);
        if self.statistic == Statistic::DistinctCount {
            self.finished_counts.resize(group_count, 0);
        }
        while !add(&mut *self.values)? {
            let [values, counts] = self.values.emit_runs(EmitTo::All, true)?;
            self.values = match self.statistic {
                Statistic::DistinctCount => Box::new(Multisets::<WideKey<false>>::new(&self.value_type)),
                _ => Box::new(Multisets::<WideKey<true>>::new(&self.value_type)),
            };
            self.values.resize_groups(group_count);
            self.values.add_runs(&values, Some(&counts), &(0..group_count).collect_vec())?;
        }
        Ok(())
    }

    /// Returns the quantiles of one group after those of another. They are NULL for a group without values.
    fn emit_quantiles(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        // Each quantile becomes a list of its one or two neighboring values, with the fraction between them.
        let (mut indices, mut lengths, mut fractions, mut selected_count) = (Vec::new(), Vec::new(), Vec::new(), 0);
        let selected = self.values.emit_ranked_values(emit_to, &mut |value_count, ranks| {
            let positions = self.quantiles.iter().map(|quantile| quantile.compute_position(value_count));
            let list_neighbors = |position: Option<f64>| {
                position.map_or(0..0, |position| position as usize..position.ceil() as usize + 1)
            };
            ranks.extend(positions.clone().flat_map(list_neighbors));
            ranks.sort_unstable();
            for position in positions {
                let find_index = |rank| (selected_count + ranks.partition_point(|&other| other < rank)) as u32;
                indices.extend(list_neighbors(position).map(find_index));
                lengths.push(list_neighbors(position).len());
                fractions.push(position.map_or(0.0, f64::fract));
            }
            selected_count += ranks.len();
        })?;
        let neighbors = build_lists(take(&selected, &UInt32Array::from(indices), None)?, lengths, None)?;
        call_kernel("list_quantile_cont", [neighbors, Arc::new(Float64Array::from(fractions))], &self.value_type)
    }

    fn emit_median_deviations(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let [lists, counts] = self.values.emit_runs(emit_to, true)?;
        let compute_medians = |lists: ArrayRef| {
            let (mut accumulator, groups) = (self.create_empty_copy(), (0..lists.len()).collect_vec());
            accumulator.merge_batch(&[lists, Arc::clone(&counts)], &groups, groups.len())?;
            accumulator.emit_quantiles(EmitTo::All)
        };
        let (values, lengths) =
            (lists.as_list::<i32>().values(), lists.as_list::<i32>().offsets().lengths().collect_vec());
        let groups = (0..).zip(&lengths).flat_map(|(group, &length)| std::iter::repeat_n(group, length));
        let medians = take(&compute_medians(Arc::clone(&lists))?, &UInt32Array::from_iter_values(groups), None)?;
        let differences = call_kernel("subtract", [Arc::clone(values), medians], &self.value_type)?;
        compute_medians(build_lists(call_kernel("abs", [differences], &self.value_type)?, lengths, None)?)
    }
}

impl GroupsAccumulator for ValueCounts {
    fn update_batch(
        &mut self,
        arguments: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.add_values(group_count, |values| values.add_rows(&arguments[0], groups, filter))
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        let (lists, finished_counts) = (trim_lists(&states[0])?, states[1].as_primitive_opt::<Int64Type>());
        let counts = finished_counts.is_none().then_some(&states[1]);
        self.add_values(group_count, |values| values.add_runs(&lists, counts, groups))?;
        for (&group, count) in std::iter::zip(groups, finished_counts.into_iter().flatten()) {
            self.finished_counts[group] += count.unwrap_or(0);
        }
        Ok(())
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let has_counts = self.statistic != Statistic::DistinctCount;
        let [values, mut counts] = self.values.emit_runs(emit_to, has_counts)?;
        if !has_counts {
            counts = Arc::new(Int64Array::from(emit_to.take_needed(&mut self.finished_counts)));
        }
        Ok(vec![values, counts])
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        match self.statistic {
            Statistic::DistinctCount => {
                let counts = std::iter::zip(
                    self.values.emit_distinct_counts(emit_to),
                    emit_to.take_needed(&mut self.finished_counts),
                );
                Ok(Arc::new(Int64Array::from_iter_values(counts.map(|(open, finished)| open + finished))))
            }
            Statistic::Histogram => {
                let map_type = self.statistic.get_return_type(std::slice::from_ref(&self.value_type));
                call_kernel("run_histogram", self.values.emit_runs(emit_to, true)?, &map_type)
            }
            Statistic::MedianAbsoluteDeviation => self.emit_median_deviations(emit_to),
            Statistic::Quantiles => {
                let (quantiles, length) = (self.emit_quantiles(emit_to)?, self.quantiles.len());
                let nulls: NullBuffer =
                    (0..quantiles.len()).step_by(length).map(|index| quantiles.is_valid(index)).collect();
                build_lists(quantiles, vec![length; nulls.len()], Some(nulls))
            }
        }
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        convert_rows_to_states(self.create_empty_copy(), values, filter)
    }

    fn size(&self) -> usize {
        self.values.get_memory_size() + self.finished_counts.capacity() * size_of::<i64>()
    }
}
