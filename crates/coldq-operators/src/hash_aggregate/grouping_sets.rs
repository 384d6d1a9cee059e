//! Computes grouping sets from the states of the groups of all keys, so that each row is accumulated once.

use std::sync::Arc;

use coldq_fragment::{BatchStream, Expression};
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::error::Result;
use datafusion::physical_plan::aggregates::{PhysicalGroupBy, evaluate_group_by};
use futures::{StreamExt, TryStreamExt, stream};

/// Copies each of `states` once for each set of `group_by`, with NULL for the keys that the set lacks and with the set's
/// identifier after the keys. `key_columns` are the keys in `states`.
pub(super) fn expand_states(
    states: BatchStream,
    group_by: &PhysicalGroupBy,
    key_columns: &[Expression],
    schema: SchemaRef,
) -> BatchStream {
    let key_count = group_by.expr().len();
    let keys =
        std::iter::zip(key_columns, group_by.expr()).map(|(column, (_, name))| (Arc::clone(column), name.clone()));
    let group_by =
        PhysicalGroupBy::new(keys.collect(), group_by.null_expr().to_vec(), group_by.groups().to_vec(), true);
    let expand_batch = move |states: Result<RecordBatch>| -> Result<_> {
        let (states, schema) = (states?, Arc::clone(&schema));
        Ok(stream::iter(evaluate_group_by(&group_by, &states)?).map(move |mut columns| {
            columns.extend_from_slice(&states.columns()[key_count..]);
            Ok(RecordBatch::try_new(Arc::clone(&schema), columns)?)
        }))
    };
    states.map(expand_batch).try_flatten().boxed()
}
