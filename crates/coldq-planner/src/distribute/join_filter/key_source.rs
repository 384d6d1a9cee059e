//! Filters a join's input by a small table from which the other input, through earlier joins, has its keys.
//!
//! In `events JOIN trades ASOF JOIN quotes`, the events prune the quotes, however many trades they match. The small
//! table is read a second time for its domain, so nothing waits for the earlier joins.

use coldq_fragment::{Expression, Plan};
use coldq_scan::{KeyTimes, TableScanExec};
use datafusion::common::tree_node::TreeNode;
use datafusion::datasource::source::DataSourceExec;
use datafusion::error::Result;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::materialized_cte::MaterializedCteScanExec;
use itertools::Itertools;

use super::MatchCondition;
use crate::distribute::join_inputs::has_deterministic_filter;
use crate::distribute::{Distributor, RequiredProperties};
use crate::value_sources::list_value_sources;

/// Whether two reads of `leaf` give the same rows.
fn is_repeatable(leaf: &Plan) -> bool {
    match leaf.downcast_ref::<TableScanExec>() {
        Some(scan) => scan.get_limit().is_none() && has_deterministic_filter(scan),
        None => leaf.is::<DataSourceExec>() || leaf.is::<MaterializedCteScanExec>(),
    }
}

fn has_join_filters(plan: &Plan) -> Result<bool> {
    plan.exists(|node| {
        Ok(node.downcast_ref::<TableScanExec>().is_some_and(|scan| !scan.list_join_filters().is_empty()))
    })
}

/// Returns each leaf of `other` that has all values of `condition`, with the condition on that leaf.
fn list_leaf_conditions(other: &Plan, condition: &MatchCondition) -> Vec<(Plan, MatchCondition)> {
    let [range] = &condition.source.ranges[..] else { return Vec::new() };
    let [first, last] = range.each_ref().map(|bound| bound.clone().map(|bound| bound.0));
    let values = [condition.source.key.clone(), first, last];
    let lower_condition = |(leaf, leaf_values): (Plan, Vec<Option<Expression>>)| {
        let is_complete = leaf_values.iter().flatten().count() == values.iter().flatten().count();
        // The leaf has rows that the joins drop, for which a computed value may fail.
        let is_infallible = leaf_values.iter().flatten().all(|value| value.is::<Column>());
        let bounds = [0, 1].map(|end| leaf_values[1 + end].clone().zip(range[end].as_ref().map(|bound| bound.1)));
        let source = KeyTimes { key: leaf_values[0].clone(), ranges: vec![bounds] };
        (is_complete && is_infallible && is_repeatable(&leaf))
            .then(|| (leaf, MatchCondition { source, ..condition.clone() }))
    };
    list_value_sources(other, &values).into_iter().filter_map(lower_condition).collect_vec()
}

impl Distributor {
    /// Returns `input` with a filter by one of `conditions`, whose sources are expressions on `other`.
    pub fn filter_by_key_source(
        &mut self,
        input: &Plan,
        other: &Plan,
        conditions: &[MatchCondition],
    ) -> Result<Option<Plan>> {
        // A filtered join passes here again.
        if has_join_filters(input)? || !other.exists(|node| Ok(node.children().len() > 1))? {
            return Ok(None);
        }
        let mut candidates = Vec::new();
        for (leaf, condition) in conditions.iter().flat_map(|condition| list_leaf_conditions(other, condition)) {
            if !has_join_filters(&leaf)?
                && let Some(filtered) = self.mark_scans(input, &leaf, &condition, f64::INFINITY)?
            {
                candidates.push((leaf, condition, filtered));
            }
        }
        let best =
            candidates.into_iter().rev().max_by(|left, right| left.2.saved_seconds.total_cmp(&right.2.saved_seconds));
        let Some((leaf, condition, filtered)) = best else { return Ok(None) };
        let rows = self.distribute(&leaf, RequiredProperties::unordered(0.0))?;
        self.commit_domain(&filtered, rows, condition.source, None)?;
        Ok(Some(filtered.plan))
    }
}
