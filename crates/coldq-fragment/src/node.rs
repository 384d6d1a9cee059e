//! Functions that every custom plan node needs.

use std::sync::Arc;

use coldq_protocol::TaskError;
use datafusion::arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::error::{DataFusionError, Result};
use datafusion::physical_expr::EquivalenceProperties;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::{
    ChildrenPropertiesMode, ExecutionPlanProperties, Partitioning, PlanProperties, ReplaceChildrenOptions,
};

use crate::{Expression, Operator, Plan, Relabel};

/// Returns the properties of a bounded node with one partition and no ordering.
pub fn create_plan_properties(schema: SchemaRef) -> Arc<PlanProperties> {
    Arc::new(PlanProperties::new(
        EquivalenceProperties::new(schema),
        Partitioning::UnknownPartitioning(1),
        EmissionType::Incremental,
        Boundedness::Bounded,
    ))
}

/// Returns a copy of `node` over `children`, with recomputed properties.
///
/// A join declares no ordering. DataFusion would derive one from its inputs' orderings, which is false if probe rows tie
/// or the join spills, so those are hidden from it.
pub fn replace_children(node: &Plan, mut children: Vec<Plan>) -> Result<Plan> {
    if node.is::<HashJoinExec>() || node.is::<NestedLoopJoinExec>() || node.is::<CrossJoinExec>() {
        for child in children.iter_mut().filter(|child| child.output_ordering().is_some()) {
            *child = Relabel { schema: child.schema() }.into_plan(vec![Arc::clone(child)])?;
        }
    }
    Arc::clone(node).replace_children(children, ReplaceChildrenOptions::new(ChildrenPropertiesMode::Recompute))
}

/// Carries `error` through DataFusion's operators so that [`classify_error`] recovers it.
pub fn wrap_task_error(error: TaskError) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

/// Returns the [`TaskError`] that caused `error`. Any other failure of a plan is deterministic.
pub fn classify_error(error: &DataFusionError) -> TaskError {
    let mut causes = std::iter::successors(Some(error as &dyn std::error::Error), |cause| cause.source());
    match causes.find_map(|cause| cause.downcast_ref::<TaskError>()) {
        Some(task_error) => task_error.clone(),
        None => match error.find_root() {
            DataFusionError::ResourcesExhausted(message) => TaskError::ResourcesExhausted(message.clone()),
            root => TaskError::Deterministic(root.strip_backtrace()),
        },
    }
}

/// Gives the columns of `batch` the names and nullability of `schema`.
pub fn relabel_batch(batch: RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    if Arc::ptr_eq(batch.schema_ref(), schema) {
        return Ok(batch);
    }
    let (_, columns, row_count) = batch.into_parts();
    let options = RecordBatchOptions::new().with_row_count(Some(row_count)).with_match_field_names(false);
    Ok(RecordBatch::try_new_with_options(Arc::clone(schema), columns, &options)?)
}

/// Evaluates `expression` to an array with one value for each row of `batch`.
pub fn evaluate_to_array(expression: &Expression, batch: &RecordBatch) -> Result<ArrayRef> {
    expression.evaluate(batch)?.into_array(batch.num_rows())
}

/// Evaluates each of `expressions` to an array with one value for each row of `batch`.
pub fn evaluate_expressions<'a>(
    expressions: impl IntoIterator<Item = &'a Expression>,
    batch: &RecordBatch,
) -> Result<Vec<ArrayRef>> {
    expressions.into_iter().map(|expression| evaluate_to_array(expression, batch)).collect()
}
