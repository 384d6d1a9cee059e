//! Finds the partitions of a materialized view that may read each file of a table, by the rules that prune a scan.

use std::sync::Arc;

use coldq_catalog::{Catalog, Containers, InputFiles, NULL_VALUE, PartitionRange, VALUE_RANGE, read_partition_values};
use coldq_fragment::Expression;
use datafusion::catalog::TableProvider;
use datafusion::common::DFSchema;
use datafusion::error::Result;
use datafusion::execution::SessionStateBuilder;
use datafusion::logical_expr::{ColumnarValue, Expr};
use itertools::Itertools;

use crate::pruning::Evaluator;
use crate::{ParquetTable, convert_error};

/// Returns for each container ranges with all values of `key`.
fn compute_partition_ranges(key: &Expression, containers: &Containers) -> Result<Vec<Vec<PartitionRange>>> {
    let (evaluator, count) = (Evaluator::new(containers), containers.get_container_count());
    let null_range = NULL_VALUE..NULL_VALUE + 1;
    let mut file_ranges = vec![vec![VALUE_RANGE, null_range.clone()]; count];
    if let Some(ranges) = evaluator.compute_ranges(key) {
        let read_bounds =
            |bounds: ColumnarValue| read_partition_values(&bounds.into_array(count)?).map_err(convert_error);
        let bounds = std::iter::zip(read_bounds(ranges.minimums)?, read_bounds(ranges.maximums)?);
        for (index, (minimum, maximum)) in bounds.enumerate() {
            let values = minimum.unwrap_or(VALUE_RANGE.start)..maximum.map_or(VALUE_RANGE.end, |maximum| maximum + 1);
            // Inverted bounds say nothing.
            let values =
                ranges.may_be_value.value(index).then_some(if values.is_empty() { VALUE_RANGE } else { values });
            file_ranges[index] =
                values.into_iter().chain(ranges.may_be_null.value(index).then(|| null_range.clone())).collect();
        }
    } else if let Some((is_constant, values)) = evaluator.compute_constants(key) {
        for (index, value) in is_constant.set_indices().zip(read_partition_values(&values).map_err(convert_error)?) {
            file_ranges[index] = vec![value.map_or(null_range.clone(), |value| value..value + 1)];
        }
    }
    Ok(file_ranges)
}

impl ParquetTable {
    /// `key` gives the partition that a row can affect, from columns without a qualifier. With `None` it can affect any.
    pub async fn load_input_files(&self, catalog: &Catalog, key: Option<&Expr>) -> Result<InputFiles> {
        let (schema, columns) = (self.schema(), key.iter().flat_map(|key| key.column_refs()));
        let column_indices: Vec<usize> = columns.map(|column| schema.index_of(&column.name)).try_collect()?;
        let files = catalog.load_files(&self.record, &column_indices).await.map_err(convert_error)?;
        let ranges = match key {
            Some(key) => {
                let key_schema = DFSchema::try_from(schema.project(&column_indices)?)?;
                let key = SessionStateBuilder::new().build().create_physical_expr(key.clone(), &key_schema)?;
                compute_partition_ranges(&key, &files.statistics)?.into_iter().map(Some).collect()
            }
            None => vec![None; files.statistics.get_container_count()],
        };
        Ok(InputFiles {
            table: Arc::clone(&self.record),
            files: files.iterate_files().cloned().zip_eq(ranges).collect(),
        })
    }
}
