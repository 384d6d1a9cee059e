//! Gives every operator one input partition.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};

#[derive(Debug)]
pub(super) struct SatisfyRequirements;

impl PhysicalOptimizerRule for SatisfyRequirements {
    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _config: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        plan.transform_up(|node| satisfy_requirements(node).map(Transformed::yes)).data()
    }

    fn name(&self) -> &str {
        "satisfy_requirements"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn satisfy_requirements(node: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let is_partitioned = node.output_partitioning().partition_count() > 1;
    Ok(if is_partitioned { Arc::new(CoalescePartitionsExec::new(node)) } else { node })
}
