//! Orders inner joins greedily: it always joins the two connected inputs whose result is estimated to be smallest.
//!
//! Keys that are equated with each other form a class. All keys of a class are assumed to draw from the values in the
//! smallest of their tables, which exposes a many-to-many join of two large tables on a key of a small one.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinType, Result};
use datafusion::config::ConfigOptions;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use itertools::Itertools;

use super::join_graph::{Condition, InputSet, JoinGraph, Subtree};
use super::key_reduction::reduce_aggregation_inputs;
use crate::statistics::CardinalityEstimator;

/// Assumed for a condition other than the equality of two keys.
const OTHER_SELECTIVITY: f64 = 0.3;

#[derive(Debug)]
pub(super) struct OrderJoins;

impl PhysicalOptimizerRule for OrderJoins {
    fn optimize(&self, plan: Plan, _config: &ConfigOptions) -> Result<Plan> {
        let estimator = &mut CardinalityEstimator::default();
        order_joins(reduce_aggregation_inputs(plan, estimator)?, estimator)
    }

    fn name(&self) -> &str {
        "order_joins"
    }

    /// A column becomes nullable or not with the joins below it.
    fn schema_check(&self) -> bool {
        false
    }
}

#[recursive::recursive]
fn order_joins(plan: Plan, estimator: &mut CardinalityEstimator) -> Result<Plan> {
    let mut graph = JoinGraph::default();
    let outputs = graph.add_plan(&plan, &[], estimator)?;
    if !(3..=InputSet::BITS as usize).contains(&graph.inputs.len()) {
        return plan.map_children(|child| order_joins(child, estimator).map(Transformed::yes)).data();
    }
    for input in &mut graph.inputs {
        input.plan = order_joins(Arc::clone(&input.plan), estimator)?;
    }
    join_inputs(&graph, &outputs, estimator)?.project_columns(&outputs, &plan.schema())
}

/// Keys that the conditions equate, each with the index of the input that it reads.
struct KeyClass {
    keys: Vec<(usize, Expression)>,
    domain_size: f64,
}

impl KeyClass {
    fn find_key(&self, inputs: InputSet) -> Option<&Expression> {
        self.keys.iter().find(|(input, _)| inputs >> input & 1 == 1).map(|(_, key)| key)
    }

    /// If so, one equality at each join equates all keys below it.
    fn has_one_key_per_input(&self) -> bool {
        self.keys.iter().unique().map(|(input, _)| input).all_unique()
    }

    fn contains(&self, expression: &Expression) -> bool {
        self.keys.iter().any(|(_, key)| key == expression)
    }
}

/// `table_sizes` has the unfiltered rows of each input.
fn find_key_classes(
    graph: &JoinGraph,
    table_sizes: &[f64],
    estimator: &mut CardinalityEstimator,
) -> Result<Vec<KeyClass>> {
    let mut classes: Vec<KeyClass> = Vec::new();
    for condition in &graph.conditions {
        let Condition::Keys(keys) = condition else { continue };
        let inputs = keys.each_ref().map(|key| graph.find_inputs(std::slice::from_ref(key)));
        if !inputs.iter().all(|inputs| inputs.is_power_of_two()) {
            continue;
        }
        let mut members =
            inputs.map(|inputs| inputs.trailing_zeros() as usize).into_iter().zip(keys.clone()).collect_vec();
        members.extend(
            classes.extract_if(.., |class| keys.iter().any(|key| class.contains(key))).flat_map(|class| class.keys),
        );
        classes.push(KeyClass { keys: members, domain_size: 1.0 });
    }
    for KeyClass { keys, domain_size } in &mut classes {
        for (index, key) in &*keys {
            let input = &graph.inputs[*index];
            *domain_size =
                estimator.estimate_distinct_count(&[input.localize_expression(key)?], &input.plan)?.max(*domain_size);
        }
        *domain_size = keys.iter().map(|(index, _)| table_sizes[*index]).fold(*domain_size, f64::min);
    }
    Ok(classes)
}

struct JoinedInputs {
    subtree: Subtree,
    inputs: InputSet,
    row_count: f64,
}

/// Whether a condition that reads `read_inputs` belongs to the join of `left` and `right`.
fn is_connecting(read_inputs: InputSet, left: &JoinedInputs, right: &JoinedInputs) -> bool {
    read_inputs & !(left.inputs | right.inputs) == 0
        && read_inputs & left.inputs != 0
        && read_inputs & right.inputs != 0
}

fn join_inputs(graph: &JoinGraph, outputs: &[Expression], estimator: &mut CardinalityEstimator) -> Result<Subtree> {
    let (mut table_sizes, mut subtrees) = (Vec::new(), Vec::new());
    for (index, input) in graph.inputs.iter().enumerate() {
        let row_count = estimator.estimate_row_count(&input.plan)?.max(1.0);
        table_sizes.push(estimator.estimate_unfiltered_row_count(&input.plan)?.max(1.0));
        subtrees.push(JoinedInputs { subtree: input.clone(), inputs: 1 << index, row_count });
    }
    let classes = find_key_classes(graph, &table_sizes, estimator)?;
    let find_class = |condition: &Condition| {
        let Condition::Keys(keys) = condition else { return None };
        classes.iter().position(|class| keys.iter().all(|key| class.contains(key)))
    };
    let mut conditions = graph
        .conditions
        .iter()
        .map(|condition| (graph.find_inputs(condition.list_expressions()), find_class(condition), condition.clone()))
        .filter(|(inputs, class, _)| {
            inputs.is_power_of_two() || class.is_none_or(|class| !classes[class].has_one_key_per_input())
        })
        .collect_vec();
    while subtrees.len() > 1 {
        let rank_pair = |(left_index, right_index): (usize, usize)| {
            let (left, right) = (&subtrees[left_index], &subtrees[right_index]);
            let other_count = conditions
                .iter()
                .filter(|(inputs, class, _)| class.is_none() && is_connecting(*inputs, left, right))
                .count();
            let key_count = count_key_values(&classes, &table_sizes, left.inputs, right.inputs);
            let row_count = left.row_count * right.row_count / key_count.unwrap_or(1.0)
                * OTHER_SELECTIVITY.powi(other_count as i32);
            (key_count.is_none() && other_count == 0, row_count.max(1.0), left_index, right_index)
        };
        let candidates = (0..subtrees.len()).flat_map(|right| (0..right).map(move |left| (left, right))).map(rank_pair);
        let best = candidates.min_by(|first, second| first.0.cmp(&second.0).then(first.1.total_cmp(&second.1)));
        let (_, row_count, left_index, right_index) = best.expect("two subtrees make a pair");
        let mut pair = [subtrees.remove(right_index), subtrees.remove(left_index)];
        pair.sort_by(|first, second| first.row_count.total_cmp(&second.row_count));
        let [left, right] = pair;
        let inputs = left.inputs | right.inputs;
        let ready = conditions.extract_if(.., |(read_inputs, ..)| *read_inputs & !inputs == 0).collect_vec();
        let unstated_classes = classes.iter().enumerate().filter(|(index, _)| {
            !ready
                .iter()
                .any(|(read_inputs, class, _)| *class == Some(*index) && is_connecting(*read_inputs, &left, &right))
        });
        let implied = unstated_classes.filter_map(|(_, class)| {
            Some(Condition::Keys([class.find_key(left.inputs)?, class.find_key(right.inputs)?].map(Arc::clone)))
        });
        let join_conditions =
            implied.chain(ready.iter().map(|(.., condition)| graph.orient_keys(condition, left.inputs)));
        let subtree = left.subtree.join_with(&right.subtree, JoinType::Inner, &join_conditions.collect_vec())?;
        let open_keys = classes.iter().filter(|class| class.find_key(!inputs).is_some()).flat_map(|class| &class.keys);
        let open_conditions = conditions.iter().flat_map(|(.., condition)| condition.list_expressions());
        let subtree =
            subtree.keep_columns(outputs.iter().chain(open_keys.map(|(_, key)| key)).chain(open_conditions))?;
        subtrees.push(JoinedInputs { subtree, inputs, row_count });
    }
    Ok(subtrees.remove(0).subtree)
}

/// Returns the number of values of the combined key that joins two sets of inputs, or `None` if they share no key.
fn count_key_values(classes: &[KeyClass], table_sizes: &[f64], left: InputSet, right: InputSet) -> Option<f64> {
    let shared = classes.iter().filter(|class| class.find_key(left).and(class.find_key(right)).is_some()).collect_vec();
    let product = shared.iter().map(|class| class.domain_size).reduce(|product, size| product * size)?;
    // A composite key within one input has no more values than that input has rows.
    let has_all_keys = |index: &usize| shared.iter().all(|class| class.find_key((left | right) & 1 << index).is_some());
    Some((0..table_sizes.len()).filter(has_all_keys).map(|index| table_sizes[index]).fold(product, f64::min))
}
