//! Estimates the pairs of an equi-join whose keys repeat in both inputs.

use coldq_fragment::{Expression, Plan};
use coldq_scan::FREQUENT_VALUE_FRACTION;
use datafusion::common::Statistics;
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNode;
use datafusion::error::Result;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_plan::joins::HashJoinExec;

use super::CardinalityEstimator;
use super::cardinality::count_distinct_values;
use crate::distribute::join::MIN_ROWS_PER_SKEWED_KEY;
use crate::row_pipeline::RowPipeline;

/// Keys count as repeated if the join has this many pairs for each row of its larger input.
const MIN_PAIRS_PER_ROW: f64 = 4.0;
/// Fewer pairs are listed in milliseconds, and small row groups make even unique keys seem to repeat.
const MIN_PAIR_COUNT: f64 = 1e6;
/// The kernels that map a range of values to one bucket.
const BUCKET_KERNELS: &[&str] = &["date_trunc", "floor_divide", "monotonic_divide", "time_bucket"];

impl CardinalityEstimator {
    /// Returns a high estimate of the pairs of `node`, or `None` unless it is a hash join with repeated keys in both inputs.
    pub fn estimate_many_to_many_pairs(&mut self, node: &Plan) -> Result<Option<f64>> {
        let Some(join) = node.downcast_ref::<HashJoinExec>() else { return Ok(None) };
        let row_counts = [self.estimate_row_count(join.left())?, self.estimate_row_count(join.right())?];
        let (mut pair_count, mut bucket_counts, mut is_skewed) = (self.estimate_row_count(node)?, Vec::new(), true);
        for (left_key, right_key) in join.on() {
            let sides = [(left_key, join.left()), (right_key, join.right())];
            let [left_count, right_count] = sides.map(|(key, input)| self.estimate_bucket_count(key, input));
            if let Some((left_count, right_count)) = left_count?.zip(right_count?) {
                bucket_counts.push(left_count.max(right_count));
                continue;
            }
            for ((key, input), row_count) in std::iter::zip(sides, row_counts) {
                let value_count = self.estimate_distinct_count(std::slice::from_ref(key), input)?;
                is_skewed &= value_count * MIN_ROWS_PER_SKEWED_KEY <= row_count;
            }
        }
        // Statistics do not show skew. In a join on a symbol and a time bucket, the most frequent symbol has most pairs.
        if is_skewed && !bucket_counts.is_empty() {
            let bucket_pair_count = row_counts[0] * row_counts[1] / bucket_counts.iter().product::<f64>();
            pair_count = pair_count.max(FREQUENT_VALUE_FRACTION * bucket_pair_count);
        }
        let min_pair_count = MIN_PAIR_COUNT.max(MIN_PAIRS_PER_ROW * row_counts[0].max(row_counts[1]));
        Ok((pair_count >= min_pair_count).then_some(pair_count))
    }

    /// Returns the distinct values of `key`, or `None` unless it calls one of [`BUCKET_KERNELS`] on the rows of `input`. A stored
    /// bucket or a group key may be unique. Without statistics, an integer is assumed to number the rows, as in a generated
    /// series, and any other column to put all rows in one bucket.
    fn estimate_bucket_count(&mut self, key: &Expression, input: &Plan) -> Result<Option<f64>> {
        let pipeline = RowPipeline::decompose(input)?;
        let key = pipeline.lower_expression(key)?;
        let is_bucket = |node: &Expression| {
            Ok(node.downcast_ref::<ScalarFunctionExpr>().is_some_and(|call| BUCKET_KERNELS.contains(&call.name())))
        };
        if !key.exists(is_bucket)? {
            return Ok(None);
        }
        let (schema, row_count) = (pipeline.source.schema(), self.estimate_row_count(&pipeline.source)?);
        let mut statistics = Statistics::clone(&*self.estimate_statistics(&pipeline.source)?);
        for (column, field) in std::iter::zip(&mut statistics.column_statistics, schema.fields()) {
            if field.data_type().is_integer() && column.min_value.get_value().is_none() {
                [column.min_value, column.max_value] =
                    [0, row_count as i64].map(|bound| Precision::Inexact(bound.into()));
            }
        }
        Ok(Some(count_distinct_values(&key, &schema, &statistics).unwrap_or(1.0)))
    }
}
