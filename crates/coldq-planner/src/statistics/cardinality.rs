//! Estimates row counts and distinct counts, from which joins get their order and stages their widths.
//!
//! An estimate that is too low overloads a few tasks, and one that is too high only launches idle ones. So joins and
//! aggregates, where DataFusion's estimates can be far too low, use pessimistic rules here.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use coldq_csv::CsvScan;
use coldq_fragment::{Expression, Operator, Plan};
use coldq_functions::AggregateId;
use coldq_operators::NearestHint;
use coldq_operators::window::KeepTopRows;
use coldq_scan::{Assumption, FREQUENT_VALUE_FRACTION, LOW_SELECTIVITY, TableScanExec};
use datafusion::arrow::array::{Int64Array, RecordBatch};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{ColumnStatistics, JoinType, ScalarValue, Statistics};
use datafusion::datasource::source::DataSourceExec;
use datafusion::error::Result;
use datafusion::logical_expr::Operator as Comparison;
use datafusion::physical_expr::expressions::{BinaryExpr, CaseExpr, Column, IsNotNullExpr, IsNullExpr, Literal};
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::statistics::StatisticsArgs;
use datafusion::physical_plan::unnest::UnnestExec;

use crate::columns::get_column_index;
use crate::distribute::aggregate::find_raw_aggregate;
use crate::distribute::shared_rows::SharedRows;
use crate::join_columns::JoinColumns;
use crate::physical::band::{BandAggregation, detect_band_join};
use crate::row_pipeline::substitute_columns;
use crate::statistics::key_origins::lower_keys;
use crate::statistics::list_lengths::estimate_list_length;
use crate::time_bounds::get_integer_literal;

/// Assumed for a leaf without statistics, such as a generated series.
const UNKNOWN_ROW_COUNT: f64 = 1000.0;
/// Assumed for each row of the larger input of a band join.
const BAND_MATCHES_PER_ROW: f64 = 4.0;
/// The number of values at which an expression is evaluated to count its distinct results.
const PROBE_COUNT: usize = 256;

#[derive(Debug, Default)]
pub(crate) struct CardinalityEstimator {
    /// Keyed by the address of the node, which the entry keeps alive.
    statistics_by_node: HashMap<(usize, Assumption), (Plan, Arc<Statistics>)>,
    /// The results of [`Self::count_values_in_children`], for nodes in `statistics_by_node`.
    distinct_counts: HashMap<(usize, Assumption, Vec<Expression>), f64>,
    assumption: Assumption,
}

fn get_row_count(statistics: &Statistics) -> Option<f64> {
    statistics.num_rows.get_value().map(|&row_count| row_count as f64)
}

impl CardinalityEstimator {
    pub fn estimate_row_count(&mut self, node: &Plan) -> Result<f64> {
        Ok(get_row_count(&*self.estimate_statistics(node)?).unwrap_or(UNKNOWN_ROW_COUNT))
    }

    pub fn estimate_under<T>(
        &mut self,
        assumption: Assumption,
        estimate: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let previous_assumption = std::mem::replace(&mut self.assumption, assumption);
        let result = estimate(self);
        self.assumption = previous_assumption;
        result
    }

    /// Returns a low and a high estimate. Neither is a bound.
    pub fn estimate_row_range(&mut self, node: &Plan) -> Result<[f64; 2]> {
        let [low, high] = [Assumption::Low, Assumption::High]
            .map(|assumption| self.estimate_under(assumption, |estimator| estimator.estimate_row_count(node)));
        Ok([low?, high?])
    }

    /// Returns the high estimate of the rows of `node`, divided by the expected one.
    pub fn estimate_growth_factor(&mut self, node: &Plan) -> Result<f64> {
        let high_row_count = self.estimate_under(Assumption::High, |estimator| estimator.estimate_row_count(node))?;
        Ok((high_row_count / self.estimate_row_count(node)?.max(1.0)).max(1.0))
    }

    /// Returns the rows of the largest table below `node`, or its own if they are more. A key has no more values.
    #[recursive::recursive]
    pub fn estimate_unfiltered_row_count(&mut self, node: &Plan) -> Result<f64> {
        let table = node.downcast_ref::<TableScanExec>().and_then(TableScanExec::get_table);
        let table_row_count = table.map_or(1.0, |table| table.get_record().get_row_count() as f64);
        let row_count = self.estimate_row_count(node)?.max(table_row_count);
        let add_child = |row_count: f64, child| Ok(row_count.max(self.estimate_unfiltered_row_count(child)?));
        node.children().into_iter().try_fold(row_count, add_child)
    }

    /// Returns the rows of `node` for each row of `child`.
    pub fn estimate_row_fraction(&mut self, node: &Plan, child: &Plan) -> Result<f64> {
        Ok(self.estimate_row_count(node)? / self.estimate_row_count(child)?.max(1.0))
    }

    /// Returns the number of distinct values of `keys`, which are evaluated on the rows of `input`.
    pub fn estimate_distinct_count(&mut self, keys: &[Expression], input: &Plan) -> Result<f64> {
        let statistics = self.estimate_statistics(input)?;
        let row_count = self.estimate_row_count(input)?;
        let count_values = |key| count_distinct_values(key, &input.schema(), &statistics).unwrap_or(row_count);
        let count = keys.iter().map(count_values).product::<f64>().min(row_count);
        let origin_count = if keys.len() > 1 { self.count_values_in_children(keys, input)? } else { count };
        Ok(count.min(origin_count).max(1.0))
    }

    /// Bounds the distinct values of `keys` by those in the children that they come from. Columns of a dimension table, or
    /// of an aggregate's result, have no more combinations above a join than that input has rows.
    #[recursive::recursive]
    fn count_values_in_children(&mut self, keys: &[Expression], node: &Plan) -> Result<f64> {
        let cache_key = (Arc::as_ptr(node).addr(), self.assumption, keys.to_vec());
        if let Some(&count) = self.distinct_counts.get(&cache_key) {
            return Ok(count);
        }
        let mut count = f64::INFINITY;
        for child_keys in lower_keys(keys, node)? {
            let pairs = std::iter::zip(child_keys, node.children());
            count = count
                .min(pairs.map(|(keys, child)| self.estimate_distinct_count(&keys, child)).product::<Result<_>>()?);
        }
        self.distinct_counts.insert(cache_key, count);
        Ok(count)
    }

    /// Returns the number of tasks beyond which hash partitioning by `keys` leaves most of them empty.
    pub fn estimate_useful_task_count(&mut self, keys: &[Expression], input: &Plan) -> Result<u32> {
        let distinct_count = self.estimate_distinct_count(keys, input)?;
        // With few keys, more tasks than keys avoid collisions.
        Ok(if distinct_count <= 1.0 { 1 } else { (4.0 * distinct_count) as u32 })
    }

    pub fn estimate_statistics(&mut self, node: &Plan) -> Result<Arc<Statistics>> {
        let cache_key = (Arc::as_ptr(node).addr(), self.assumption);
        if let Some((_, statistics)) = self.statistics_by_node.get(&cache_key) {
            return Ok(Arc::clone(statistics));
        }
        let inputs: Vec<_> =
            node.children().into_iter().map(|child| self.estimate_statistics(child)).collect::<Result<_>>()?;
        // DataFusion's interval analysis fails on some valid predicates.
        let mut statistics = node
            .statistics_from_inputs(&inputs, &StatisticsArgs::new())
            .map_or_else(|_| Statistics::new_unknown(&node.schema()), Arc::unwrap_or_clone);
        let input_row_counts: Vec<f64> =
            inputs.iter().map(|input| get_row_count(input).unwrap_or(UNKNOWN_ROW_COUNT)).collect();
        let mut row_count = get_row_count(&statistics).or(input_row_counts.iter().copied().reduce(f64::max));

        if let Some(join) = JoinColumns::detect(node) {
            let copy_column = |source: Option<(usize, usize)>| {
                let (side, index) = source?;
                let column = inputs[side].column_statistics[index].clone();
                Some(if join.is_preserved(1 - side) { column.with_null_count(Precision::Absent) } else { column })
            };
            statistics.column_statistics =
                join.sources.iter().map(|&source| copy_column(source).unwrap_or_default()).collect();
        }
        let has_assumption = self.assumption != Assumption::Expected;
        if let Some(scan) = node.downcast_ref::<TableScanExec>().filter(|_| has_assumption) {
            row_count = Some(scan.estimate_row_count(self.assumption)?);
        } else if let Some(scan) = CsvScan::find_in(node) {
            row_count = Some(scan.estimate_row_count());
        } else if let Some(filter) = node.downcast_ref::<FilterExec>()
            && self.assumption != Assumption::High
            && let Some(null_count) = count_selected_nulls(filter.predicate(), &inputs[0])
        {
            row_count = Some(input_row_counts[0].min(null_count.max(1) as f64));
        } else if let Some(filter) = node.downcast_ref::<FilterExec>().filter(|_| has_assumption) {
            let selectivity =
                if self.assumption == Assumption::Low { estimate_low_selectivity(filter.predicate()) } else { 1.0 };
            row_count = Some(input_row_counts[0] * selectivity);
        } else if let Some(SharedRows(output)) = SharedRows::find_in(node) {
            row_count = Some(input_row_counts[0].min(output.max_row_count));
            statistics.column_statistics.clone_from(&inputs[0].column_statistics);
        } else if let Some(projection) = node.downcast_ref::<ProjectionExec>() {
            for (column, expression) in std::iter::zip(&mut statistics.column_statistics, projection.expr()) {
                let distinct_count = count_distinct_values(&expression.expr, &projection.input().schema(), &inputs[0]);
                column.distinct_count =
                    distinct_count.map_or(Precision::Absent, |count| Precision::Inexact(count as usize));
            }
        } else if let Some(unnest) = node.downcast_ref::<UnnestExec>() {
            row_count = Some(input_row_counts[0] * estimate_list_length(unnest, 1.0)?);
        } else if node.is::<DataSourceExec>() {
            for column in &mut statistics.column_statistics {
                column.distinct_count = statistics.num_rows.to_inexact();
            }
        } else if let Some(aggregate) = find_raw_aggregate(node) {
            let group_by = aggregate.group_expr();
            let keys = group_by.input_exprs();
            let mut group_count = 0.0;
            for null_flags in group_by.groups() {
                let set_keys: Vec<_> =
                    std::iter::zip(&keys, null_flags).filter(|key| !key.1).map(|key| Arc::clone(key.0)).collect();
                group_count += self.estimate_distinct_count(&set_keys, aggregate.input())?;
            }
            for (column, key) in std::iter::zip(&mut statistics.column_statistics, keys) {
                column.distinct_count =
                    Precision::Inexact(self.estimate_distinct_count(&[key], aggregate.input())? as usize);
            }
            // `n` different counts need `n * (n - 1) / 2` rows.
            let max_count = (2.0 * self.estimate_row_count(aggregate.input())?).sqrt();
            let results = statistics.column_statistics.iter_mut().skip(group_by.num_group_exprs());
            for (column, function) in results.zip(aggregate.aggr_expr()) {
                let count = match AggregateId::identify_function(function.fun()) {
                    Some(AggregateId::Count) => max_count,
                    Some(AggregateId::CountDistinct) => {
                        self.estimate_distinct_count(&function.expressions(), aggregate.input())?.min(max_count)
                    }
                    _ => continue,
                };
                column.distinct_count = Precision::Inexact(count as usize + 1);
            }
            for band in BandAggregation::list_choices(aggregate)? {
                group_count = group_count.min(self.estimate_row_count(&band.get_inputs(&band.join)[0])?);
            }
            row_count = Some(group_count.max(1.0));
        } else if let Some(operator) = KeepTopRows::find_in(node) {
            let key_count = self.estimate_distinct_count(&operator.keys, node.children()[0])?;
            statistics.column_statistics.clone_from(&inputs[0].column_statistics);
            row_count = Some(key_count * operator.rank_limit as f64);
        } else if detect_band_join(node)?.is_some() {
            row_count = Some(input_row_counts[0].max(input_row_counts[1]) * BAND_MATCHES_PER_ROW);
        } else if let Some(hint) = node.downcast_ref().and_then(NearestHint::detect) {
            row_count = Some(input_row_counts[usize::from(hint.has_right_build_side)]);
        } else if let Some(join) = node.downcast_ref::<HashJoinExec>() {
            let (left_keys, right_keys): (Vec<_>, Vec<_>) = join.on().iter().cloned().unzip();
            let key_counts = [
                self.estimate_distinct_count(&left_keys, join.left())?,
                self.estimate_distinct_count(&right_keys, join.right())?,
            ];
            let key_count = key_counts[0].max(key_counts[1]);
            let [left_row_count, right_row_count] = [input_row_counts[0], input_row_counts[1]];
            // Where distinct counts are unknown, assume that each row of the larger input has one match.
            let has_known_keys = key_count < left_row_count.max(right_row_count);
            let mut pair_count = if has_known_keys { left_row_count * right_row_count / key_count } else { key_count };
            if self.assumption == Assumption::High && has_known_keys {
                // The keys of the smaller input may include the most frequent one of the larger.
                let (small_side, large_side) = if left_row_count <= right_row_count { (0, 1) } else { (1, 0) };
                let repeated_row_count = input_row_counts[large_side] - key_counts[large_side];
                let rows_per_key = input_row_counts[small_side] / key_counts[small_side];
                pair_count = pair_count.max(FREQUENT_VALUE_FRACTION * repeated_row_count * rows_per_key);
            } else if let Some(filter) = join.filter().filter(|_| self.assumption == Assumption::Low) {
                pair_count *= estimate_low_selectivity(filter.expression());
            }
            row_count = Some(count_join_rows(*join.join_type(), left_row_count, right_row_count, pair_count));
        } else if let Some(join) = node.downcast_ref::<NestedLoopJoinExec>() {
            let pair_count =
                (input_row_counts[0] * input_row_counts[1] / 10.0).max(input_row_counts[0].max(input_row_counts[1]));
            row_count = Some(count_join_rows(*join.join_type(), input_row_counts[0], input_row_counts[1], pair_count));
        }

        let row_count = row_count.unwrap_or(UNKNOWN_ROW_COUNT).min(node.fetch().map_or(1e15, |fetch| fetch as f64));
        statistics.num_rows = Precision::Inexact(row_count.ceil() as usize);
        let statistics = Arc::new(statistics);
        self.statistics_by_node.insert(cache_key, (Arc::clone(node), Arc::clone(&statistics)));
        Ok(statistics)
    }
}

/// For a condition on computed values. Counts are assumed to follow a power law, and ranks to be limited already.
fn estimate_low_selectivity(predicate: &Expression) -> f64 {
    let estimate_conjunct = |conjunct: &Expression| {
        let comparison = conjunct.downcast_ref::<BinaryExpr>();
        match comparison.map(|binary| (*binary.op(), get_integer_literal(binary.right(), &DataType::Int64))) {
            Some((Comparison::Gt | Comparison::GtEq, Some(limit))) => 1.0 / limit.max(1) as f64,
            Some((Comparison::NotEq, _) | (_, Some(_))) => 1.0,
            _ if conjunct.is::<IsNotNullExpr>() => 1.0,
            _ => LOW_SELECTIVITY,
        }
    };
    split_conjunction(predicate).into_iter().map(estimate_conjunct).product::<f64>().max(LOW_SELECTIVITY)
}

/// Returns the NULLs in the columns of a predicate such as `a IS NULL OR b IS NULL`, if they are known.
fn count_selected_nulls(predicate: &Expression, statistics: &Statistics) -> Option<usize> {
    let binary = predicate.downcast_ref::<BinaryExpr>();
    if binary.is_some_and(|binary| *binary.op() == Comparison::Or) {
        return predicate.children().into_iter().map(|child| count_selected_nulls(child, statistics)).sum();
    }
    let column_index = get_column_index(predicate.downcast_ref::<IsNullExpr>()?.arg())?;
    statistics.column_statistics.get(column_index)?.null_count.get_value().copied()
}

fn count_join_rows(join_type: JoinType, left_row_count: f64, right_row_count: f64, pair_count: f64) -> f64 {
    match join_type {
        JoinType::Inner => pair_count,
        JoinType::Left => pair_count.max(left_row_count),
        JoinType::Right => pair_count.max(right_row_count),
        JoinType::Full => pair_count.max(left_row_count + right_row_count),
        JoinType::LeftSemi => pair_count.min(left_row_count),
        JoinType::RightSemi => pair_count.min(right_row_count),
        JoinType::LeftAnti | JoinType::LeftMark => left_row_count,
        JoinType::RightAnti | JoinType::RightMark => right_row_count,
    }
}

/// Returns an upper estimate of the distinct values of `expression`, if the statistics give one.
pub(super) fn count_distinct_values(expression: &Expression, schema: &Schema, statistics: &Statistics) -> Option<f64> {
    if let Some(column_index) = get_column_index(expression) {
        return count_column_values(statistics.column_statistics.get(column_index)?);
    }
    if expression.data_type(schema).ok()? == DataType::Boolean {
        return Some(3.0);
    }
    if is_volatile(expression) {
        return None;
    }
    if let Some(case) = expression.downcast_ref::<CaseExpr>() {
        let results = case.when_then_expr().iter().map(|(_, result)| result).chain(case.else_expr());
        if let Some(count) =
            results.map(|result| count_distinct_values(result, schema, statistics)).sum::<Option<f64>>()
        {
            return Some(count + 1.0);
        }
    }
    let column_indices: Vec<usize> = collect_columns(expression).iter().map(|column| column.index()).collect();
    let count_input_values = |&index: &usize| count_column_values(statistics.column_statistics.get(index)?);
    let input_value_count: Option<f64> = column_indices.iter().map(count_input_values).product();
    let probed_value_count = match column_indices[..] {
        [index] => probe_distinct_values(expression, schema, index, statistics.column_statistics.get(index)?),
        _ => None,
    };
    [input_value_count, probed_value_count].into_iter().flatten().reduce(f64::min)
}

fn count_column_values(column: &ColumnStatistics) -> Option<f64> {
    let range_size = get_integer_range(column).map(|(minimum, maximum)| maximum as f64 - minimum as f64 + 1.0);
    [column.distinct_count.get_value().map(|&count| count as f64), range_size].into_iter().flatten().reduce(f64::min)
}

/// Returns the bounds of an integer, date or timestamp column.
fn get_integer_range(column: &ColumnStatistics) -> Option<(i64, i64)> {
    let convert_bound = |bound: &Precision<ScalarValue>| {
        let bound =
            bound.get_value().filter(|bound| bound.data_type().is_integer() || bound.data_type().is_temporal())?;
        i64::try_from(bound.cast_to(&DataType::Int64).ok()?).ok()
    };
    Some((convert_bound(&column.min_value)?, convert_bound(&column.max_value)?))
        .filter(|(minimum, maximum)| minimum <= maximum)
}

/// Counts the results of `expression`, such as a time bucket, at evenly spaced values of its only column. While nearly
/// all results differ, it narrows the range and scales the count.
fn probe_distinct_values(
    expression: &Expression,
    schema: &Schema,
    column_index: usize,
    column: &ColumnStatistics,
) -> Option<f64> {
    // A string or a list can grow with the probed value, as in `repeat('a', id)`.
    let may_grow = |node: &Expression| {
        let is_variable_number = |child: &&Expression| {
            !child.is::<Literal>() && child.data_type(schema).is_ok_and(|data_type| data_type.is_numeric())
        };
        let data_type = node.data_type(schema)?;
        let is_text = data_type.is_string() || data_type.is_binary();
        Ok(data_type.is_nested() || (is_text && node.children().iter().skip(1).any(is_variable_number)))
    };
    let (minimum, maximum) = get_integer_range(column).filter(|_| matches!(expression.exists(may_grow), Ok(false)))?;
    let value: Expression = Arc::new(Column::new("value", 0));
    let expression = substitute_columns(expression, &vec![value; column_index + 1]).ok()?;
    // The last scale makes all probed values equal.
    for scale in (0..=16).map(|exponent| 16_f64.powi(exponent)) {
        let step = (maximum as f64 - minimum as f64) / scale / (PROBE_COUNT - 1) as f64;
        let values = Int64Array::from_iter_values(
            (0..PROBE_COUNT).map(|index| minimum.saturating_add((index as f64 * step) as i64)),
        );
        let values = cast(&values, schema.field(column_index).data_type()).ok()?;
        let batch = RecordBatch::try_from_iter_with_nullable([("value", values, true)]).ok()?;
        let results = expression.evaluate(&batch).ok()?.into_array(PROBE_COUNT).ok()?;
        let results: HashSet<_> =
            (0..PROBE_COUNT).map(|index| ScalarValue::try_from_array(&results, index).ok()).collect();
        if results.len() < PROBE_COUNT / 2 {
            return Some(results.len() as f64 * scale);
        }
    }
    None
}
