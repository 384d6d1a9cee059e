//! Commits an input once, so that several stages can read it, and its size can choose between two plans.

use std::sync::Arc;

use coldq_fragment::{BatchStream, Operator, Plan, Routing};
use coldq_protocol::{Distribution, SizeCondition};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::internal_err;
use datafusion::error::Result;
use datafusion::execution::TaskContext;

use crate::cost::{EXCHANGE_COMPRESSION_RATIO, estimate_row_bytes, estimate_transfer_seconds};
use crate::distribute::partitioning::Partitioning;
use crate::distribute::relation::Relation;
use crate::distribute::{Distributor, RequiredProperties};
use crate::stages::CommittedOutput;

/// The committed rows of its child, which remains only for estimates.
#[derive(Debug, Clone)]
pub(crate) struct SharedRows(pub CommittedOutput);

impl SharedRows {
    /// Returns the same rows, with the estimates of an alternative that runs only if they are at most `max_row_count`.
    pub fn limit_estimates(mut self, max_row_count: f64) -> Self {
        let fragment = &mut self.0.fragment;
        let factor = (max_row_count / fragment.row_count).min(1.0);
        (fragment.row_count, fragment.byte_count) = (factor * fragment.row_count, factor * fragment.byte_count);
        self.0.max_row_count = max_row_count;
        self
    }

    /// Returns the plan that gives each task all rows of `node`, if those are committed for a broadcast.
    pub fn find_broadcast_plan(node: &Plan) -> Option<Plan> {
        Self::find_in(node)?.0.broadcast_plan.clone()
    }

    pub fn read_rows(&self) -> Result<Relation> {
        Ok(self.0.read_rows(Distribution::Unpartitioned)?.into())
    }
}

impl Operator for SharedRows {
    const NAME: &'static str = "SharedRowsExec";

    fn get_schema(&self, _: &[Plan]) -> Result<SchemaRef> {
        Ok(self.0.fragment.plan.schema())
    }

    fn execute(&self, _: &[Plan], _: SchemaRef, _: Arc<TaskContext>) -> Result<BatchStream> {
        internal_err!("{} exists only during planning", Self::NAME)
    }
}

impl Distributor {
    pub fn commit_relation(&mut self, mut relation: Relation) -> Result<SharedRows> {
        let fragment =
            if relation.fragments.len() == 1 { relation.fragments.remove(0) } else { self.merge_fragments(relation)? };
        Ok(SharedRows(self.stages.add_output(fragment, Routing::SINGLE_PARTITION)))
    }

    pub fn commit_plan(&mut self, plan: &Plan) -> Result<SharedRows> {
        if let Some(shared) = SharedRows::find_in(plan) {
            return Ok(shared.clone());
        }
        let relation = self.distribute(
            plan,
            RequiredProperties::unordered(estimate_transfer_seconds(estimate_row_bytes(&plan.schema()))),
        )?;
        self.commit_relation(relation)
    }

    /// Returns a plan with the rows of `plan` that may be distributed several times.
    pub fn share_rows(&mut self, plan: &Plan) -> Result<Plan> {
        self.commit_plan(plan)?.into_plan(vec![Arc::clone(plan)])
    }

    /// Each level of alternatives doubles the planning, so they nest only inside those of a measured input.
    pub fn can_plan_alternatives(&self) -> bool {
        self.stages.conditions.len() <= self.measured_input_count
    }

    /// Unites the results of `plan_alternative` with `is_small` true and false. Only the stages of one will run: of the
    /// first if `input` turns out to have at most about `max_bytes` in memory.
    pub fn plan_alternatives(
        &mut self,
        input: &SharedRows,
        max_bytes: f64,
        mut plan_alternative: impl FnMut(&mut Self, bool) -> Result<Relation>,
    ) -> Result<Relation> {
        let CommittedOutput { stage_index, output_index, .. } = input.0;
        let (max_bytes, mut fragments) = ((max_bytes * EXCHANGE_COMPRESSION_RATIO) as u64, Vec::new());
        for is_within in [true, false] {
            self.stages.conditions.push(SizeCondition { stage_index, output_index, max_bytes, is_within });
            for mut fragment in plan_alternative(self, is_within)?.fragments {
                self.stages.open_stage(&mut fragment);
                fragment.partitioning = Partitioning::Unknown;
                fragments.push(fragment);
            }
            self.stages.conditions.pop();
        }
        Ok(Relation { fragments })
    }
}
