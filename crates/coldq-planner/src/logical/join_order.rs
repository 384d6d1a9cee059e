//! Orders inner joins greedily: it always joins the two connected inputs whose result is estimated to be smallest.
//!
//! Keys that are equated with each other form a class. All keys of a class are assumed to draw from the values in the
//! smallest of their tables, which exposes a many-to-many join of two large tables on a key of a small one.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinConstraint, JoinType, NullEquality, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, Join, LogicalPlan, MaterializedCtePlan, Operator, Projection};
use itertools::Itertools;

use super::row_estimate::{OTHER_SELECTIVITY, RowEstimate, RowEstimator};

/// A set of a join's inputs, one bit for each.
type InputSet = u128;

pub(super) fn order_joins(plan: LogicalPlan) -> Result<LogicalPlan> {
    rewrite_plan(plan, &mut RowEstimator::default())
}

#[recursive::recursive]
fn rewrite_plan(plan: LogicalPlan, estimator: &mut RowEstimator) -> Result<LogicalPlan> {
    if let LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(table)) = &plan {
        let body = rewrite_plan((**table.body()).clone(), estimator)?;
        estimator.record_materialized_table(table.id().as_u64(), &body);
        let continuation = rewrite_plan((**table.continuation()).clone(), estimator)?;
        return Ok(LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(
            table.with_new_inputs(body.into(), continuation.into()),
        )));
    }
    let mut graph = JoinGraph::default();
    graph.add_plan(&plan, estimator)?;
    if !(3..=InputSet::BITS as usize).contains(&graph.inputs.len()) {
        return plan.map_children(|child| rewrite_plan(child, estimator).map(Transformed::yes)).data();
    }
    graph.inputs = graph.inputs.into_iter().map(|input| rewrite_plan(input, estimator)).try_collect()?;
    let columns = plan.schema().columns().into_iter().map(Expr::Column).collect();
    Projection::try_new(columns, Arc::new(graph.build_plan(estimator)?)).map(LogicalPlan::Projection)
}

fn list_conditions(join: &Join) -> Vec<Expr> {
    let equalities = join.on.iter().map(|(left, right)| left.clone().eq(right.clone()));
    equalities.chain(join.filter.iter().flat_map(split_conjunction).cloned()).collect()
}

pub(super) fn create_join(
    left: LogicalPlan,
    right: LogicalPlan,
    join_type: JoinType,
    conditions: Vec<Expr>,
) -> Result<LogicalPlan> {
    let (left, right, filter) = (Arc::new(left), Arc::new(right), conjunction(conditions));
    Join::try_new(left, right, vec![], filter, join_type, JoinConstraint::On, NullEquality::NullEqualsNothing, false)
        .map(LogicalPlan::Join)
}

#[derive(Default)]
struct JoinGraph {
    inputs: Vec<LogicalPlan>,
    conditions: Vec<Expr>,
}

/// Keys that the conditions equate, each with the index of the input that it reads.
struct KeyClass {
    keys: Vec<(usize, Expr)>,
    domain_size: f64,
}

impl KeyClass {
    fn find_key(&self, inputs: InputSet) -> Option<&Expr> {
        self.keys.iter().find(|(input, _)| inputs >> input & 1 == 1).map(|(_, key)| key)
    }

    /// If so, one equality at each join equates all keys below it.
    fn has_one_key_per_input(&self) -> bool {
        self.keys.iter().unique().map(|(input, _)| input).all_unique()
    }

    fn contains(&self, expr: &Expr) -> bool {
        self.keys.iter().any(|(_, key)| key == expr)
    }
}

struct Subtree {
    plan: LogicalPlan,
    inputs: InputSet,
    row_count: f64,
}

fn split_equality(condition: &Expr) -> Option<[&Expr; 2]> {
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => Some([left, right]),
        _ => None,
    }
}

/// Whether a condition that reads `read_inputs` belongs to the join of `left` and `right`.
fn is_connecting(read_inputs: InputSet, left: &Subtree, right: &Subtree) -> bool {
    read_inputs & !(left.inputs | right.inputs) == 0
        && read_inputs & left.inputs != 0
        && read_inputs & right.inputs != 0
}

impl JoinGraph {
    #[recursive::recursive]
    fn add_plan(&mut self, plan: &LogicalPlan, estimator: &RowEstimator) -> Result<()> {
        match plan {
            LogicalPlan::Join(join)
                if join.null_equality == NullEquality::NullEqualsNothing
                    && !join.filter.as_ref().is_some_and(Expr::is_volatile) =>
            {
                match join.join_type {
                    JoinType::Inner => {
                        self.add_plan(&join.left, estimator)?;
                        self.conditions.extend(list_conditions(join));
                        return self.add_plan(&join.right, estimator);
                    }
                    JoinType::LeftSemi if self.add_semi_join(join, estimator)? => return Ok(()),
                    _ => {}
                }
            }
            _ => {}
        }
        self.inputs.push(plan.clone());
        Ok(())
    }

    /// Moves a semi join with a smaller right side down to the one input that it filters, if there is one.
    fn add_semi_join(&mut self, join: &Join, estimator: &RowEstimator) -> Result<bool> {
        let mut left = Self::default();
        left.add_plan(&join.left, estimator)?;
        let conditions = list_conditions(join);
        if !(2..=InputSet::BITS as usize).contains(&left.inputs.len()) {
            return Ok(false);
        }
        let filtered_inputs = conditions.iter().fold(0, |inputs, condition| inputs | left.find_inputs(condition));
        let Some(input) = left
            .inputs
            .get_mut(filtered_inputs.trailing_zeros() as usize)
            .filter(|_| filtered_inputs.is_power_of_two())
        else {
            return Ok(false);
        };
        if estimator.estimate_plan(&join.right).row_count >= estimator.estimate_plan(input).row_count {
            return Ok(false);
        }
        *input = create_join(input.clone(), (*join.right).clone(), JoinType::LeftSemi, conditions)?;
        self.inputs.append(&mut left.inputs);
        self.conditions.append(&mut left.conditions);
        Ok(true)
    }

    fn find_inputs(&self, expr: &Expr) -> InputSet {
        let columns = expr.column_refs();
        let is_read = |input: &LogicalPlan| columns.iter().any(|column| input.schema().is_column_from_schema(column));
        self.inputs.iter().positions(is_read).fold(0, |inputs, index| inputs | 1 << index)
    }

    fn find_key_classes(&self, estimates: &[RowEstimate]) -> Vec<KeyClass> {
        let mut classes: Vec<KeyClass> = Vec::new();
        for keys in self.conditions.iter().filter_map(split_equality) {
            let inputs = keys.map(|key| self.find_inputs(key));
            if !inputs.iter().all(|inputs| inputs.is_power_of_two()) {
                continue;
            }
            let mut members = (inputs.iter().zip(keys))
                .map(|(inputs, key)| (inputs.trailing_zeros() as usize, key.clone()))
                .collect_vec();
            members.extend(
                classes.extract_if(.., |class| keys.iter().any(|key| class.contains(key))).flat_map(|class| class.keys),
            );
            let get_table_size = |(input, _): &&(usize, Expr)| estimates[*input].unfiltered_row_count;
            let smallest =
                members.iter().min_by(|first, second| get_table_size(first).total_cmp(&get_table_size(second)));
            let domain_size = smallest.map_or(1.0, |(input, key)| estimates[*input].get_domain_size(key));
            classes.push(KeyClass { keys: members, domain_size });
        }
        classes
    }

    fn build_plan(self, estimator: &RowEstimator) -> Result<LogicalPlan> {
        let estimates = self.inputs.iter().map(|input| estimator.estimate_plan(input)).collect_vec();
        let classes = self.find_key_classes(&estimates);
        let find_class = |condition: &Expr| {
            let keys = split_equality(condition)?;
            classes.iter().position(|class| keys.iter().all(|key| class.contains(key)))
        };
        let mut conditions = self
            .conditions
            .iter()
            .map(|condition| (self.find_inputs(condition), find_class(condition), condition.clone()))
            .filter(|(inputs, class, _)| {
                inputs.is_power_of_two() || class.is_none_or(|class| !classes[class].has_one_key_per_input())
            })
            .collect_vec();
        let create_leaf =
            |(index, plan): (usize, _)| Subtree { plan, inputs: 1 << index, row_count: estimates[index].row_count };
        let mut subtrees = self.inputs.into_iter().enumerate().map(create_leaf).collect_vec();
        while subtrees.len() > 1 {
            let rank_pair = |(left_index, right_index): (usize, usize)| {
                let (left, right) = (&subtrees[left_index], &subtrees[right_index]);
                let other_count = conditions
                    .iter()
                    .filter(|(inputs, class, _)| class.is_none() && is_connecting(*inputs, left, right))
                    .count();
                let key_count = count_key_values(&classes, &estimates, left, right);
                let row_count = left.row_count * right.row_count / key_count.unwrap_or(1.0)
                    * OTHER_SELECTIVITY.powi(other_count as i32);
                (key_count.is_none() && other_count == 0, row_count.max(1.0), left_index, right_index)
            };
            let candidates =
                (0..subtrees.len()).flat_map(|right| (0..right).map(move |left| (left, right))).map(rank_pair);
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
                Some(class.find_key(left.inputs)?.clone().eq(class.find_key(right.inputs)?.clone()))
            });
            let join_conditions =
                implied.collect_vec().into_iter().chain(ready.into_iter().map(|(.., condition)| condition));
            subtrees.push(Subtree {
                plan: create_join(left.plan, right.plan, JoinType::Inner, join_conditions.collect())?,
                inputs,
                row_count,
            });
        }
        Ok(subtrees.remove(0).plan)
    }
}

/// Returns the number of values of the combined key that joins two subtrees, or `None` if they share no key.
fn count_key_values(classes: &[KeyClass], estimates: &[RowEstimate], left: &Subtree, right: &Subtree) -> Option<f64> {
    let shared = classes
        .iter()
        .filter(|class| class.find_key(left.inputs).and(class.find_key(right.inputs)).is_some())
        .collect_vec();
    let product = shared.iter().map(|class| class.domain_size).reduce(|product, size| product * size)?;
    // A composite key within one input has no more values than that input has rows.
    let has_all_keys =
        |index: &usize| shared.iter().all(|class| class.find_key((left.inputs | right.inputs) & 1 << index).is_some());
    Some(
        (0..estimates.len())
            .filter(has_all_keys)
            .map(|index| estimates[index].unfiltered_row_count.max(1.0))
            .fold(product, f64::min),
    )
}
