//! Estimates the size of a scan's output, from which the optimizer orders joins and the planner sizes stages.

use std::collections::HashMap;

use arrow::array::{Array, AsArray, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use coldq_catalog::{ColumnStatistics, Containers, TableColumn};
use coldq_fragment::Expression;
use datafusion::common::stats::Precision;
use datafusion::common::{ScalarValue, Statistics};
use datafusion::logical_expr::{ColumnarValue, Operator};
use datafusion::physical_expr::expressions::{BinaryExpr, InListExpr, IsNotNullExpr, LikeExpr, NotExpr};
use datafusion::physical_expr::utils::collect_columns;
use itertools::Itertools;

use crate::Split;
use crate::definition::ScanDefinition;
use crate::join_filter::JoinFilter;
use crate::pruning::{Evaluator, get_literal};

const DEFAULT_SELECTIVITY: f64 = 0.3;
const LIKE_SELECTIVITY: f64 = 0.1;
const MIN_RANGE_SELECTIVITY: f64 = 1e-4;
const DEFAULT_DISTINCT_COUNT: f64 = 1000.0;
/// Estimates are computed from at most this many splits.
const MAX_SAMPLE_SIZE: usize = 2000;
/// The maxima of fewer containers say little about the values below them.
const MIN_MAXIMUM_COUNT: usize = 20;
const VIEW_BYTES: usize = 16;

/// The share of the rows that the most frequent value of a column is assumed to have.
pub const FREQUENT_VALUE_FRACTION: f64 = 0.1;
/// Assumed, in a low estimate, for a condition that statistics say nothing about.
pub const LOW_SELECTIVITY: f64 = 1e-4;

/// What an estimate assumes where statistics do not show how values are distributed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Assumption {
    /// Filters select outliers.
    Low,
    /// Values are uniform.
    #[default]
    Expected,
    /// Filters select frequent values.
    High,
}

fn convert_to_floats(values: &ColumnarValue, length: usize) -> Option<Float64Array> {
    let mut array = values.to_array(length).ok()?;
    if array.data_type().is_temporal() {
        array = cast(&array, &DataType::Int64).ok()?;
    }
    let floats = cast(&array, &DataType::Float64).ok().filter(|_| array.data_type().is_numeric())?;
    Some(floats.as_primitive().clone())
}

struct Estimator<'a> {
    columns: &'a [TableColumn],
    containers: &'a Containers,
    assumption: Assumption,
}

impl Estimator<'_> {
    fn fill_estimates(&self, selectivity: f64) -> Vec<f64> {
        vec![selectivity; self.containers.get_container_count()]
    }

    /// Returns each container's minimum and maximum, where they are finite numbers.
    fn list_numeric_ranges(&self, expression: &Expression) -> Vec<Option<(f64, f64)>> {
        let count = self.containers.get_container_count();
        let list_ranges = || {
            let ranges = Evaluator::new(self.containers).compute_ranges(expression)?;
            let (minimums, maximums) =
                (convert_to_floats(&ranges.minimums, count)?, convert_to_floats(&ranges.maximums, count)?);
            let pairs = minimums.iter().zip(&maximums).map(|(minimum, maximum)| minimum.zip(maximum));
            Some(pairs.map(|pair| pair.filter(|(minimum, maximum)| (maximum - minimum).is_finite())).collect())
        };
        list_ranges().unwrap_or_else(|| vec![None; count])
    }

    fn estimate_equality(&self, operand: &Expression, value_count: usize) -> Vec<f64> {
        let column = collect_columns(operand).iter().next().map(|column| &self.columns[column.index()]);
        let hint = column.and_then(|column| column.distinct_count_hint).map(|count| count as f64);
        let is_integer =
            column.is_some_and(|column| column.data_type.is_integer() || column.data_type == DataType::Date32);
        let estimate_container = |(range, &row_count): (Option<(f64, f64)>, &u64)| {
            let range_length = range.filter(|_| is_integer).map(|(minimum, maximum)| maximum - minimum + 1.0);
            let distinct_count =
                hint.into_iter().chain(range_length).reduce(f64::min).unwrap_or(DEFAULT_DISTINCT_COUNT);
            (value_count as f64 / distinct_count.min(row_count as f64).max(1.0)).min(1.0)
        };
        self.list_numeric_ranges(operand).into_iter().zip(&self.containers.row_counts).map(estimate_container).collect()
    }

    /// Returns a low estimate of the fraction of the values above `limit`, from the maxima of the containers' `ranges`.
    ///
    /// If nine in ten containers of `n` rows have a value of at least `x`, then `ln(10) / n` of the values are that large.
    /// Between `limit` and `x`, values are assumed to be no sparser than between `x` and the largest maximum.
    fn estimate_tail_fraction(&self, ranges: &[Option<(f64, f64)>], limit: f64) -> f64 {
        let maxima = ranges.iter().flatten().map(|range| range.1).sorted_by(f64::total_cmp).collect_vec();
        if maxima.len() < MIN_MAXIMUM_COUNT || maxima[maxima.len() / 10] < limit {
            return 0.0;
        }
        let (decile, largest) = (maxima[maxima.len() / 10], maxima[maxima.len() - 1]);
        let factor = if decile < largest { (largest - limit) / (largest - decile) } else { 1.0 };
        let mean_row_count = self.containers.row_counts.iter().sum::<u64>() as f64 / ranges.len() as f64;
        factor * std::f64::consts::LN_10 / mean_row_count
    }

    /// Returns the operand and the estimates of a comparison such as `operand < literal` on uniform values.
    fn estimate_range<'e>(&self, expression: &'e Expression) -> Option<(&'e Expression, Vec<f64>)> {
        let binary = expression.downcast_ref::<BinaryExpr>()?;
        let (operand, operator, literal) = match get_literal(binary.right()) {
            Some(literal) => (binary.left(), *binary.op(), literal),
            None => (binary.right(), binary.op().swap()?, get_literal(binary.left())?),
        };
        let is_upper_limit = match operator {
            Operator::Lt | Operator::LtEq => true,
            Operator::Gt | Operator::GtEq => false,
            _ => return None,
        };
        let limit = convert_to_floats(&ColumnarValue::Scalar(literal.clone()), 1)?.iter().next()??;
        let has_long_tail = self.assumption == Assumption::Low && !is_upper_limit && literal.data_type().is_numeric();
        let ranges = self.list_numeric_ranges(operand);
        let min_tail_fraction = if has_long_tail { self.estimate_tail_fraction(&ranges, limit) } else { 0.0 };
        let estimate_container = |range: Option<(f64, f64)>| match range {
            // Sizes and prices follow a power law.
            Some((minimum, maximum)) if has_long_tail && (minimum.max(1.0)..maximum).contains(&limit) => {
                (minimum.max(1.0) / limit).max(min_tail_fraction).min((maximum - limit) / (maximum - minimum))
            }
            Some((minimum, maximum)) if minimum < maximum && limit.is_finite() => {
                let fraction_below = ((limit - minimum) / (maximum - minimum)).clamp(0.0, 1.0);
                (if is_upper_limit { fraction_below } else { 1.0 - fraction_below }).max(MIN_RANGE_SELECTIVITY)
            }
            _ if self.assumption == Assumption::Low => LOW_SELECTIVITY,
            _ => 2.0 * DEFAULT_SELECTIVITY,
        };
        Some((operand, ranges.into_iter().map(estimate_container).collect()))
    }

    fn estimate_predicate(&self, expression: &Expression) -> Vec<f64> {
        let complement_if = |is_negated: bool, estimates: Vec<f64>| {
            estimates.into_iter().map(|estimate| if is_negated { 1.0 - estimate.min(0.9) } else { estimate }).collect()
        };
        if let Some((_, estimates)) = self.estimate_range(expression) {
            estimates
        } else if let Some(filter) = expression.downcast_ref::<JoinFilter>() {
            self.fill_estimates(if self.assumption == Assumption::Low { filter.low_selectivity } else { 1.0 })
        } else if let Some(binary) = expression.downcast_ref::<BinaryExpr>() {
            let (left, right) = (binary.left(), binary.right());
            let combine_sides = |combine: fn(f64, f64) -> f64| {
                let sides = self.estimate_predicate(left).into_iter().zip(self.estimate_predicate(right));
                sides.map(|(left, right)| combine(left, right)).collect()
            };
            match binary.op() {
                Operator::And => combine_sides(|left, right| left * right),
                Operator::Or => combine_sides(|left, right| left + right - left * right),
                operator @ (Operator::Eq | Operator::NotEq | Operator::IsDistinctFrom) => {
                    let operand = if get_literal(left).is_some() { right } else { left };
                    complement_if(*operator != Operator::Eq, self.estimate_equality(operand, 1))
                }
                _ if self.assumption == Assumption::Low => self.fill_estimates(LOW_SELECTIVITY),
                _ => self.fill_estimates(DEFAULT_SELECTIVITY),
            }
        } else if let Some(in_list) = expression.downcast_ref::<InListExpr>() {
            complement_if(in_list.negated(), self.estimate_equality(in_list.expr(), in_list.len()))
        } else if let Some(like) = expression.downcast_ref::<LikeExpr>() {
            complement_if(like.negated(), self.fill_estimates(LIKE_SELECTIVITY))
        } else if let Some(not) = expression.downcast_ref::<NotExpr>() {
            complement_if(true, self.estimate_predicate(not.arg()))
        } else {
            self.fill_estimates(if expression.is::<IsNotNullExpr>() { 0.9 } else { DEFAULT_SELECTIVITY })
        }
    }
}

/// Returns the fraction of the rows of `splits` that pass the filter. `containers` has one row for each split.
fn estimate_selectivity(
    definition: &ScanDefinition,
    splits: &[&Split],
    containers: &Containers,
    assumption: Assumption,
) -> f64 {
    let estimator = Estimator { columns: &definition.columns, containers, assumption };
    let mut factors: Vec<Vec<f64>> = Vec::new();
    let mut range_factor_indices: HashMap<&Expression, usize> = HashMap::new();
    for (conjunct_index, conjunct) in definition.conjuncts.iter().enumerate() {
        let range = estimator.estimate_range(&conjunct.expression);
        let operand = range.as_ref().map(|(operand, _)| *operand);
        let mut estimates = range.map_or_else(|| estimator.estimate_predicate(&conjunct.expression), |range| range.1);
        for (estimate, _) in
            estimates.iter_mut().zip(splits).filter(|(_, split)| split.satisfied.contains(conjunct_index))
        {
            *estimate = 1.0;
        }
        if assumption == Assumption::High && operand.is_none() {
            estimates.iter_mut().for_each(|estimate| *estimate = estimate.max(FREQUENT_VALUE_FRACTION));
        }
        match operand.map(|operand| *range_factor_indices.entry(operand).or_insert(factors.len())) {
            // The two limits of one range exclude disjoint rows, so they are not independent.
            Some(factor_index) if factor_index < factors.len() => {
                for (previous, estimate) in factors[factor_index].iter_mut().zip(estimates) {
                    *previous = (*previous + estimate - 1.0).max(MIN_RANGE_SELECTIVITY);
                }
            }
            _ => factors.push(estimates),
        }
    }
    let estimate_split = |(index, split): (usize, &&Split)| {
        split.row_count as f64 * factors.iter().map(|estimates| estimates[index]).product::<f64>()
    };
    let row_count: u64 = splits.iter().map(|split| split.row_count).sum();
    splits.iter().enumerate().map(estimate_split).sum::<f64>() / row_count.max(1) as f64
}

/// Returns the bytes that one value occupies in memory.
fn estimate_value_bytes(data_type: &DataType, compressed_bytes_per_row: f64) -> f64 {
    match data_type.primitive_width() {
        Some(width) => width as f64,
        None if *data_type == DataType::Boolean => 0.125,
        // Short strings are inside their views, and compress to a few bytes.
        None => VIEW_BYTES as f64 + (3.0 * compressed_bytes_per_row - 6.0).max(0.0),
    }
}

fn describe_column(
    column: &TableColumn,
    summary: &ColumnStatistics,
    sampled_row_count: f64,
    row_count: f64,
) -> datafusion::common::ColumnStatistics {
    let get_bound = |bounds| match ScalarValue::try_from_array(bounds, 0) {
        Ok(value) if !value.is_null() && !column.data_type.is_floating() => Precision::Inexact(value),
        _ => Precision::Absent,
    };
    let convert_count =
        |count: Option<f64>| count.map_or(Precision::Absent, |count| Precision::Inexact(count as usize));
    let null_fraction = summary.null_counts.iter().next().flatten().map(|count| count as f64 / sampled_row_count);
    let value_bytes = estimate_value_bytes(&column.data_type, summary.byte_counts.value(0) as f64 / sampled_row_count);
    datafusion::common::ColumnStatistics {
        null_count: convert_count(null_fraction.map(|fraction| fraction * row_count)),
        min_value: get_bound(&summary.minimums),
        max_value: get_bound(&summary.maximums),
        sum_value: Precision::Absent,
        distinct_count: convert_count(column.distinct_count_hint.map(|count| row_count.min(count as f64))),
        byte_size: convert_count(Some(value_bytes * row_count)),
    }
}

/// Every figure is inexact, so that the optimizer never answers a query from it.
pub(crate) fn estimate_statistics(
    definition: &ScanDefinition,
    splits: &[Split],
    containers: &Containers,
    assumption: Assumption,
) -> datafusion::error::Result<Statistics> {
    let sample: Vec<&Split> = splits.iter().step_by(splits.len().div_ceil(MAX_SAMPLE_SIZE).max(1)).collect();
    let containers =
        containers.take_containers(&sample.iter().map(|split| split.bounds_index as u32).collect::<Vec<_>>())?;
    let scanned_row_count: u64 = splits.iter().map(|split| split.row_count).sum();
    let row_count =
        (scanned_row_count as f64 * estimate_selectivity(definition, &sample, &containers, assumption)).ceil();
    let row_count = definition.limit.map_or(row_count, |limit| row_count.min(limit as f64));
    let summary = containers.merge_all()?;
    let sampled_row_count = summary.row_counts[0].max(1) as f64;
    let column_statistics: Vec<_> = (definition.projection.iter())
        .map(|&index| {
            describe_column(&definition.columns[index], &summary.columns[index], sampled_row_count, row_count)
        })
        .collect();
    let byte_count = column_statistics.iter().filter_map(|column| column.byte_size.get_value()).sum();
    Ok(Statistics {
        num_rows: Precision::Inexact(row_count as usize),
        total_byte_size: Precision::Inexact(byte_count),
        column_statistics,
    })
}
