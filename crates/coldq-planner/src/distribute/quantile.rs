//! Shrinks the states of exact quantiles whose groups are too large for one task.
//!
//! Each task commits the runs of its groups, and a summary of them. The merged summaries bracket each quantile, and only
//! the values inside the brackets then go to the group's task. See [`QuantileBrackets`].

use std::sync::Arc;

use coldq_fragment::{Operator, Routing};
use coldq_functions::AggregateId;
use coldq_operators::capture::{CaptureColumns, ReadCapturedColumns};
use coldq_operators::hash_aggregate::QuantileBrackets;
use coldq_protocol::Distribution;
use datafusion::error::Result;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};

use crate::cost::{EXPRESSION_SECONDS_PER_ROW, MAX_TASK_INPUT_BYTES, estimate_transfer_seconds};
use crate::distribute::aggregate::{AggregateSize, SORT_SECONDS_PER_VALUE, VALUE_BYTES, create_aggregate};
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::{Distributor, RequiredProperties};

/// Every task receives the brackets of all groups.
const MAX_GROUP_COUNT: f64 = 300_000.0;
/// Merging the summaries, gathering the brackets and collapsing the runs, in stage latencies. See journal/critical-paths.md.
const EXTRA_STAGE_COUNT: f64 = 8.0;

/// Returns an aggregate with the groups of `aggregate` that merges the summaries of `steps`.
fn create_summary_merger(aggregate: &AggregateExec, steps: &QuantileBrackets) -> Result<AggregateExec> {
    let functions = steps.list_summary_functions()?;
    let (group_by, filters, input) =
        (aggregate.group_expr().clone(), vec![None; functions.len()], Arc::clone(aggregate.input()));
    AggregateExec::try_new(AggregateMode::Single, group_by, functions, filters, input, aggregate.input_schema())
}

impl Distributor {
    /// Returns true if one task would take longer over the values of the largest group than bracketing takes.
    pub fn should_bracket_quantiles(&self, input: &Relation, size: &AggregateSize) -> bool {
        let (row_count, largest_value_count) =
            (input.get_row_count(), size.count_largest_group(AggregateId::Quantiles, input));
        let saved_value_count = largest_value_count - row_count / f64::from(input.get_task_count());
        let saved_seconds = saved_value_count * (estimate_transfer_seconds(VALUE_BYTES) + SORT_SECONDS_PER_VALUE);
        size.group_count <= MAX_GROUP_COUNT.min(row_count / 16.0)
            && (saved_seconds > EXTRA_STAGE_COUNT * self.cost_model.stage_latency_seconds
                || largest_value_count * VALUE_BYTES > MAX_TASK_INPUT_BYTES)
    }

    /// Returns `states`, the partial states of `aggregate` over `row_count` rows, with collapsed runs.
    pub fn collapse_runs(
        &mut self,
        aggregate: &AggregateExec,
        states: Relation,
        row_count: f64,
        size: &AggregateSize,
    ) -> Result<Relation> {
        let key_count = aggregate.group_expr().num_group_exprs();
        let steps = QuantileBrackets::try_new(aggregate.aggr_expr(), key_count, states.get_schema())?;
        let (merger, summary_columns) = (create_summary_merger(aggregate, &steps)?, steps.list_summary_columns()?);
        // A collapsed run has about as many values as a summary, and each has a count.
        let summary_bytes =
            2.0 * VALUE_BYTES * steps.get_call_count() as f64 * (row_count / states.get_row_count().max(1.0)).sqrt();
        let add_summary_bytes = |fragment: Fragment| Fragment {
            byte_count: fragment.byte_count + summary_bytes * fragment.row_count,
            ..fragment
        };

        let (mut runs, mut summaries) = (Vec::new(), Vec::new());
        for mut fragment in states.fragments {
            fragment.plan = CaptureColumns::new(summary_columns.clone()).into_plan(vec![fragment.plan])?;
            fragment.work_seconds += fragment.byte_count / VALUE_BYTES * SORT_SECONDS_PER_VALUE;
            let reader = ReadCapturedColumns {
                schema: create_aggregate(&merger, AggregateMode::Partial, merger.input())?.schema(),
            };
            let (summary_plan, run_count) = (reader.into_plan(vec![Arc::clone(&fragment.plan)])?, fragment.row_count);
            summaries.push(add_summary_bytes(self.stages.create_side_output(&mut fragment, summary_plan, run_count)));
            // The work of collapsing follows from the committed bytes, which no estimate predicts.
            runs.push(
                self.stages.add_output(fragment, Routing::SINGLE_PARTITION).read_rows(Distribution::Unpartitioned)?,
            );
        }
        let (runs, summaries) = (Relation { fragments: runs }, Relation { fragments: summaries });

        let histograms = self.merge_partial_states(&merger, summaries, size, RequiredProperties::unordered(0.0))?;
        let plan = steps.compute_brackets(Arc::clone(&histograms.plan))?;
        let brackets = histograms.extend(plan, 1.0, EXPRESSION_SECONDS_PER_ROW, &[]);
        let brackets = self.broadcast(brackets.into(), runs.get_task_count())?;

        runs.map_fragments(|fragment| {
            let plan = steps.collapse_runs(Arc::clone(&brackets), Arc::clone(&fragment.plan))?;
            Ok(add_summary_bytes(fragment.extend(plan, 1.0, EXPRESSION_SECONDS_PER_ROW, &[])))
        })
    }
}
