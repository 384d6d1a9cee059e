//! Runs DataFusion's joins without keys on smaller batches if an input has long lists, which they copy for each pair.
//!
//! A scalar subquery that returns a list is such an input.

use std::sync::Arc;

use coldq_fragment::{BatchStream, Plan, replace_children};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::joins::{CrossJoinExec, NestedLoopJoinExec};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use crate::batches::{limit_taken_rows, split_into_batches};
use crate::spill::StreamSource;

fn has_nested_column(plan: &Plan) -> bool {
    plan.schema().fields().iter().any(|field| field.data_type().is_nested())
}

pub(crate) fn is_supported(node: &Plan) -> bool {
    (node.is::<CrossJoinExec>() || node.is::<NestedLoopJoinExec>())
        && node.children().into_iter().any(has_nested_column)
}

pub(crate) fn run_join(node: Plan, context: Arc<TaskContext>) -> BatchStream {
    let batches = async move {
        let (mut batch_size, mut inputs) = (context.session_config().batch_size(), Vec::new());
        for child in node.children() {
            let batches = child.execute(0, Arc::clone(&context))?;
            let mut batches = batches.try_filter(|batch| std::future::ready(batch.num_rows() > 0));
            let first_batch = if has_nested_column(child) { batches.try_next().await? } else { None };
            batch_size = first_batch.iter().try_fold(batch_size, |size, batch| limit_taken_rows(batch, size))?;
            inputs.push(stream::iter(first_batch).map(Ok).chain(batches));
        }
        let create_child = |(batches, child): (_, &Plan)| {
            let batches = TryStreamExt::map_ok(batches, move |rows| split_into_batches(rows, batch_size));
            StreamSource::create_plan_like(batches.try_flatten().boxed(), child)
        };
        let children = std::iter::zip(inputs, node.children()).map(create_child).collect::<Result<_>>()?;
        // The expressions of a decoded plan need no function registry.
        let config = context.session_config().clone().with_batch_size(batch_size);
        let context = TaskContext::default().with_session_config(config).with_runtime(context.runtime_env());
        replace_children(&node, children)?.reset_state()?.execute(0, Arc::new(context))
    };
    batches.try_flatten_stream().boxed()
}
