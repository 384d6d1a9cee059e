//! Runs DataFusion's aggregate, filter, join, sort and window nodes with this crate's implementations.
//!
//! The planner and `EXPLAIN` see DataFusion's nodes. A worker wraps each one as it decodes it: the wrapped node supplies
//! the parameters, the children and the plan properties, and serves the cases that the implementation leaves to it.

use std::sync::Arc;

use coldq_fragment::{BatchStream, Operator, Plan, Specializer};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::PlanProperties;

use crate::expressions::specialize_expression;
use crate::sort::{packed, top_k};
use crate::{filter, hash_aggregate, hash_join, nested_loop, window};

#[derive(Debug, Clone)]
pub(crate) struct Specialized {
    run_node: fn(Plan, Arc<TaskContext>) -> BatchStream,
}

pub const SPECIALIZER: Specializer = Specializer { specialize_node, specialize_expression };

/// Returns a node with the rows of `node`.
pub fn specialize_node(node: Plan) -> Result<Plan> {
    let run_node = if hash_aggregate::is_supported(&node) {
        hash_aggregate::run_aggregate
    } else if hash_join::is_supported(&node) {
        hash_join::run_join
    } else if nested_loop::is_supported(&node) {
        nested_loop::run_join
    } else if filter::is_supported(&node) {
        filter::run_filter
    } else if packed::is_supported(&node) {
        packed::run_sort
    } else if top_k::is_supported(&node) {
        top_k::run_top_k
    } else if window::is_supported(&node) {
        window::run_window
    } else {
        return Ok(node);
    };
    Specialized { run_node }.into_plan(vec![node])
}

/// Returns the node that `plan` runs, if [`specialize_node`] has wrapped one.
pub(crate) fn get_specialized_node(plan: &Plan) -> Option<&Plan> {
    Specialized::find_in(plan).map(|_| plan.children()[0])
}

impl Operator for Specialized {
    const NAME: &'static str = "SpecializedExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(children[0].schema())
    }

    fn get_properties(&self, children: &[Plan]) -> Result<Arc<PlanProperties>> {
        Ok(Arc::clone(children[0].properties()))
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        Ok((self.run_node)(Arc::clone(&children[0]), context))
    }
}
