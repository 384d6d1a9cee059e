//! Distributes `UNION ALL` and materialized common table expressions.

use std::sync::Arc;

use coldq_fragment::{Operator, Plan, Relabel, Routing};
use coldq_protocol::Distribution;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::materialized_cte::{MaterializedCteExec, MaterializedCteScanExec};

use crate::cost::EXPRESSION_SECONDS_PER_ROW;
use crate::distribute::partitioning::Partitioning;
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::{Distributor, RequiredProperties};
use crate::stages::CommittedOutput;

impl Distributor {
    pub fn distribute_union(&mut self, node: &Plan, required: RequiredProperties) -> Result<Relation> {
        let child_properties = RequiredProperties::unordered(required.seconds_per_row);
        let branches: Vec<Relation> =
            node.children().into_iter().map(|child| self.distribute(child, child_properties)).collect::<Result<_>>()?;
        let are_all_single_tasks = branches.iter().all(Relation::is_single_task);
        let relation = Relation { fragments: branches.into_iter().flat_map(|branch| branch.fragments).collect() };
        let work_seconds: f64 = relation.fragments.iter().map(|fragment| fragment.work_seconds).sum();
        let reads_table = |fragment: &&Fragment| fragment.is_splittable;
        // One task would wait for the store once for each scan, one after the other.
        let scan_count = relation.fragments.iter().filter(reads_table).count();
        if are_all_single_tasks && scan_count <= 4 && work_seconds <= self.cost_model.stage_latency_seconds {
            return Ok(self.combine_fragments(node, relation.fragments, EXPRESSION_SECONDS_PER_ROW)?.into());
        }
        relation.map_fragments(|fragment| {
            relabel_fragment(Fragment { partitioning: Partitioning::Unknown, ..fragment }, node.schema())
        })
    }

    /// Commits the rows of the expression once, so that all its readers see the same ones.
    pub fn distribute_materialized_cte(&mut self, node: &Plan, required: RequiredProperties) -> Result<Relation> {
        let cte = node.downcast_ref::<MaterializedCteExec>().expect("the caller checked the type");
        let body = self.distribute(cte.body(), RequiredProperties::unordered(0.0))?;
        let outputs =
            body.fragments.into_iter().map(|fragment| self.stages.add_output(fragment, Routing::SINGLE_PARTITION));
        self.materialized_outputs.insert(cte.buffer().id(), outputs.collect());
        self.distribute(node.children()[1], required)
    }

    pub fn read_materialized_cte(&self, scan: &MaterializedCteScanExec) -> Result<Relation> {
        let outputs = self
            .materialized_outputs
            .get(&scan.id())
            .ok_or_else(|| internal_datafusion_err!("common table expression id={} is not materialized", scan.id()))?;
        let read_output = |output: &CommittedOutput| match output.fragment.partitioning {
            Partitioning::Unknown => output.read_rows(Distribution::Unpartitioned),
            _ => output.read_aligned(),
        };
        let fragments = outputs.iter().map(|output| relabel_fragment(read_output(output)?, scan.schema()));
        Ok(Relation { fragments: fragments.collect::<Result<_>>()? })
    }
}

/// Gives the columns of `fragment` the names and nullability of `schema`.
pub(crate) fn relabel_fragment(fragment: Fragment, schema: SchemaRef) -> Result<Fragment> {
    if fragment.plan.schema() == schema {
        return Ok(fragment);
    }
    let plan = Relabel { schema }.into_plan(vec![Arc::clone(&fragment.plan)])?;
    Ok(fragment.extend_in_place(plan, 1.0, 0.0))
}
