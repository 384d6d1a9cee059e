//! Distributes sorts, top-k and limits.

use std::sync::Arc;

use coldq_fragment::Plan;
use coldq_fragment::RangeTies;
use coldq_operators::window::get_window_expressions;
use coldq_protocol::schedule::MAX_UNMEASURED_TASK_COUNT;
use datafusion::error::Result;
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;

use crate::cost::{AGGREGATE_SECONDS_PER_ROW, SORT_SECONDS_PER_ROW, estimate_row_bytes, estimate_transfer_seconds};
use crate::distribute::exchange::KEEP_ROWS;
use crate::distribute::relation::{Fragment, Relation, list_sort_columns};
use crate::distribute::top_rows::limit_scan_to_top_rows;
use crate::distribute::{Distributor, RequiredOrder, RequiredProperties};
use crate::statistics::estimate_unnest_factor;

/// A sort of this many rows has over [`MAX_UNMEASURED_TASK_COUNT`] tasks, so it gets its width from their measured size.
const ASSUMED_ROW_COUNT: f64 = 50e6;
/// Fewer unnested rows fit on the disk of one task, and are not worth the stages that measure them.
const MIN_MEASURED_ROW_COUNT: f64 = 5e6;
/// An aggregate's width follows from its partial states, and so does not suggest that it has more groups than estimated.
const MAX_GATHERED_GROUP_COUNT: f64 = 500e3;

impl Distributor {
    pub fn distribute_sort(&mut self, sort: &SortExec, required: RequiredProperties) -> Result<Relation> {
        let ordering = sort.expr();
        if let Some(fetch) = sort.fetch() {
            let keep_first_rows = |fragment: Fragment| {
                let plan =
                    Arc::new(SortExec::new(ordering.clone(), Arc::clone(&fragment.plan)).with_fetch(Some(fetch)));
                Ok(limit_fragment(fragment, plan, fetch, AGGREGATE_SECONDS_PER_ROW))
            };
            let input = limit_scan_to_top_rows(sort.input(), ordering.first(), fetch)?;
            let relation = self.distribute(&input, RequiredProperties::unordered(AGGREGATE_SECONDS_PER_ROW))?;
            // Each level would draw new values of a volatile key, which favors the rows of small tasks.
            if relation.is_single_task() || has_volatile_key(ordering) {
                return Ok(keep_first_rows(self.gather(relation, KEEP_ROWS)?)?.into());
            }
            return Ok(
                keep_first_rows(self.gather(relation.map_fragments(keep_first_rows)?, &keep_first_rows)?)?.into()
            );
        }
        if required.order == RequiredOrder::Any {
            // A parent that needs an order sorts its input after it has partitioned it.
            return self.distribute(sort.input(), required);
        }

        let transfer_seconds = estimate_transfer_seconds(estimate_row_bytes(&sort.input().schema()));
        let relation = match self.scan_sort_input_in_cells(sort, required)? {
            Some(relation) => relation,
            None => {
                let columns = list_sort_columns(ordering);
                let sort_prefix = std::array::from_fn(|index| Some(columns.get(index)?.0));
                self.distribute(
                    sort.input(),
                    RequiredProperties { sort_prefix, ..RequiredProperties::unordered(transfer_seconds) },
                )?
            }
        };
        let sort_each_task = |fragment: Fragment| {
            let plan = add_sort(Arc::clone(&fragment.plan), ordering.clone())?;
            Ok(Fragment { is_splittable: false, ..fragment.extend_in_place(plan, 1.0, SORT_SECONDS_PER_ROW) })
        };
        // A stage with a side output cannot be the result stage.
        let can_be_result = required.order == RequiredOrder::AcrossTasks && relation.fragments[0].stage_index.is_none();
        if can_be_result && relation.are_tasks_ordered_by(ordering) {
            return relation.map_fragments(sort_each_task);
        }
        let may_partition = required.order == RequiredOrder::AcrossTasks && !has_volatile_key(ordering);
        let is_measured = may_partition && (self.measures_sort_input || may_unnest_many_rows(&relation, sort.input())?);
        let relation = if is_measured { raise_estimates(relation)? } else { relation };
        let sort_seconds = relation.get_row_count() * (SORT_SECONDS_PER_ROW + required.seconds_per_row);
        let task_count = self.cost_model.choose_consumer_count(relation.get_byte_count(), sort_seconds);
        // Range partitioning takes two more stages than a sort in one task. After a wide stage, a decision merges
        // them if the rows are few.
        let has_few_groups =
            !is_measured && self.estimator.estimate_max_rows_per_key(&[], sort.input())? <= MAX_GATHERED_GROUP_COUNT;
        let may_be_large = (relation.get_task_count() > MAX_UNMEASURED_TASK_COUNT && !has_few_groups)
            || self.is_size_uncertain(&relation);
        let task_count = if may_be_large { self.choose_elastic_width(task_count, &[&relation]) } else { task_count };
        let is_worth_partitioning =
            task_count > 1 && (may_be_large || sort_seconds > 2.0 * self.cost_model.stage_latency_seconds);
        let fragment = if may_partition && is_worth_partitioning {
            self.partition_by_range(vec![(relation, ordering.to_vec())], task_count, RangeTies::Spread)?.remove(0)
        } else {
            self.gather(relation, KEEP_ROWS)?
        };
        Ok(sort_each_task(fragment)?.into())
    }

    /// Keeps `fetch` rows after the first `skip`. An ordered `relation` is in one task already.
    pub fn apply_limit(&mut self, mut relation: Relation, skip: usize, fetch: Option<usize>) -> Result<Relation> {
        let add_limit = |fragment: Fragment, skip: usize, fetch: Option<usize>| {
            let plan = Arc::new(GlobalLimitExec::new(Arc::clone(&fragment.plan), skip, fetch));
            limit_fragment(fragment, plan, fetch.unwrap_or(usize::MAX), 0.0)
        };
        let keep_enough_rows = |fragment| Ok(add_limit(fragment, 0, fetch.map(|fetch| fetch.saturating_add(skip))));
        if !relation.is_single_task() {
            relation = relation.map_fragments(keep_enough_rows)?;
        }
        Ok(add_limit(self.gather(relation, &keep_enough_rows)?, skip, fetch).into())
    }
}

fn has_volatile_key(ordering: &LexOrdering) -> bool {
    ordering.iter().any(|key| is_volatile(&key.expr))
}

/// `relation` has the rows of `plan`.
fn may_unnest_many_rows(relation: &Relation, plan: &Plan) -> Result<bool> {
    let unnest_factor = estimate_unnest_factor(plan)?;
    Ok(unnest_factor > 1.0 && relation.get_row_count().max(1.0) * unnest_factor >= MIN_MEASURED_ROW_COUNT)
}

/// Raises the estimates of `relation`, so that its sort does not exceed the disk of one task.
fn raise_estimates(relation: Relation) -> Result<Relation> {
    let factor = (ASSUMED_ROW_COUNT / relation.get_row_count().max(1.0)).max(1.0);
    relation.map_fragments(|rows| {
        Ok(Fragment { row_count: rows.row_count * factor, byte_count: rows.byte_count * factor, ..rows })
    })
}

/// Extends `fragment` by `plan`, which keeps at most `fetch` rows in each task.
fn limit_fragment(fragment: Fragment, plan: Plan, fetch: usize, seconds_per_row: f64) -> Fragment {
    let row_fraction = (fetch as f64 * f64::from(fragment.task_count) / fragment.row_count.max(1.0)).min(1.0);
    fragment.extend_in_place(plan, row_fraction, seconds_per_row)
}

/// Sorts `input`, unless it is known to have `ordering`.
pub(crate) fn add_sort(input: Plan, ordering: LexOrdering) -> Result<Plan> {
    if input.equivalence_properties().ordering_satisfy(ordering.clone())? {
        return Ok(input);
    }
    Ok(Arc::new(SortExec::new(ordering, input)))
}

/// Returns the sort below `node`, if that is a window. It has the window's keys, and then their tie breakers.
pub(crate) fn find_window_sort(node: &Plan) -> Option<&SortExec> {
    get_window_expressions(node)?;
    node.children()[0].downcast_ref::<SortExec>().filter(|sort| sort.fetch().is_none())
}

/// Gives `children` the orderings that `node` requires of its own children.
pub(crate) fn add_required_sorts(node: &Plan, children: Vec<Plan>) -> Result<Vec<Plan>> {
    if let Some(sort) = find_window_sort(node) {
        return children.into_iter().map(|child| add_sort(child, sort.expr().clone())).collect();
    }
    std::iter::zip(children, node.required_input_ordering())
        .map(|(child, requirements)| match requirements {
            Some(requirements) => add_sort(child, requirements.into_single().into()),
            None => Ok(child),
        })
        .collect()
}
