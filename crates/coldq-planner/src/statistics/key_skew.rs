//! Bounds the rows of the most frequent key by the aggregate that produced them.

use coldq_fragment::{Expression, Plan};
use coldq_operators::window::get_window_expressions;
use datafusion::error::Result;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::sorts::sort::SortExec;

use super::CardinalityEstimator;
use crate::columns::{create_column, get_column_indices};
use crate::distribute::aggregate::find_raw_aggregate;
use crate::row_pipeline::{RowPipeline, substitute_all};

/// Assumed for a function of decimal columns. Statistics rarely count their values, and the prices of one key are few.
const MAX_DECIMALS_PER_KEY: f64 = 100_000.0;

impl CardinalityEstimator {
    /// Returns the most rows of `node` with one value of `keys`, or infinity unless the rows are groups.
    #[recursive::recursive]
    pub fn estimate_max_rows_per_key(&mut self, keys: &[Expression], node: &Plan) -> Result<f64> {
        let RowPipeline { source, columns, .. } = RowPipeline::decompose(node)?;
        let mut key_indices = get_column_indices(&substitute_all(keys, &columns)?);
        if let Some(aggregate) = find_raw_aggregate(&source) {
            return self.estimate_max_groups_per_key(aggregate, &key_indices);
        }
        if !source.is::<SortExec>() && get_window_expressions(&source).is_none() {
            return Ok(f64::INFINITY);
        }
        let (child, schema) = (source.children()[0], source.children()[0].schema());
        key_indices.retain(|&index| index < schema.fields().len());
        let keys = Vec::from_iter(key_indices.into_iter().map(|index| create_column(&schema, index)));
        self.estimate_max_rows_per_key(&keys, child)
    }

    /// Returns the most groups of `aggregate` that agree on the keys at `key_indices`.
    pub fn estimate_max_groups_per_key(&mut self, aggregate: &AggregateExec, key_indices: &[usize]) -> Result<f64> {
        if aggregate.group_expr().has_grouping_set() {
            return Ok(f64::INFINITY);
        }
        let keys = aggregate.group_expr().input_exprs().into_iter().enumerate();
        let other_keys = Vec::from_iter(keys.filter(|(index, _)| !key_indices.contains(index)).map(|(_, key)| key));
        let (input, pipeline) = (aggregate.input(), RowPipeline::decompose(aggregate.input())?);
        let schema = pipeline.source.schema();
        let mut max_count = 1.0;
        for key in &other_keys {
            let columns = collect_columns(&pipeline.lower_expression(key)?);
            let is_price = !key_indices.is_empty()
                && columns.iter().all(|column| schema.field(column.index()).data_type().is_decimal());
            let count = self.estimate_distinct_count(std::slice::from_ref(key), input)?;
            max_count *= if is_price { count.min(MAX_DECIMALS_PER_KEY) } else { count };
        }
        Ok(self.estimate_distinct_count(&other_keys, input)?.min(max_count))
    }
}
