//! Moves a condition on the partition column of a materialized view down to the scans.
//!
//! Invariant: the restricted plan has exactly those rows of the original whose key is in the given ranges, in their
//! order. It reads only such rows from each scan that has a key, and it is empty if those scans are. Every other scan
//! is read whole. A node without a rule here is not entered.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use coldq_catalog::PartitionRange;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{JoinType, Result, plan_datafusion_err, plan_err};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, ExprSchemable, GroupingSet, LogicalPlan, MaterializedCteId, Operator, Window,
};
use itertools::Itertools;

use super::materialized_views::test_partitions;
use super::sharing::get_scanned_id;
use super::{Binder, plan};
use crate::ViewInput;

#[derive(Clone)]
pub(super) struct RestrictedPlan {
    pub plan: LogicalPlan,
    pub inputs: Vec<ViewInput>,
}

pub(super) struct PartitionRestrictor<'b, 'a> {
    binder: &'b mut Binder<'a>,
    key_type: &'b DataType,
    /// `None` stands for all partitions.
    ranges: Option<&'b [PartitionRange]>,
    /// The restricted copy of each shared plan, for each key that it is read with.
    shared_copies: HashMap<(MaterializedCteId, Expr), RestrictedPlan>,
}

fn reads_only(expr: &Expr, plan: &LogicalPlan) -> bool {
    expr.column_refs().into_iter().all(|column| plan::has_column(plan, column))
}

/// Replaces each column of `plan` in `expr` by the one of `definitions` with its index.
fn substitute_columns(expr: &Expr, plan: &LogicalPlan, definitions: &[Expr]) -> Result<Expr> {
    let find_definition = |node: &Expr| definitions.get(plan.schema().maybe_index_of_column(node.try_as_col()?)?);
    plan::replace_subexpressions(expr.clone(), |node| Some(find_definition(node)?.clone().unalias()))
}

/// Inlines the projections at the top of `plan`, so that two columns with one definition give equal results.
fn expand_definitions(expr: &Expr, mut plan: &LogicalPlan) -> Result<Expr> {
    let mut expr = expr.clone();
    loop {
        match plan {
            LogicalPlan::Projection(projection) => expr = substitute_columns(&expr, plan, &projection.expr)?,
            LogicalPlan::Filter(_) | LogicalPlan::Sort(_) | LogicalPlan::Window(_) => {}
            _ => return Ok(expr),
        }
        plan = plan.inputs()[0];
    }
}

/// If `key` is a function of the first expressions of `pairs`, which read `plan`, returns that function of the second.
fn translate_key(key: &Expr, plan: &LogicalPlan, pairs: impl IntoIterator<Item = (Expr, Expr)>) -> Option<Expr> {
    use DataType::{Date32, Timestamp};
    // A function can distinguish equal values of other types, such as the two zeros.
    let is_exact = |data_type: DataType| {
        data_type.is_integer() || data_type.is_string() || matches!(data_type, Date32 | Timestamp(..))
    };
    let pairs = pairs.into_iter().filter(|(source, _)| source.get_type(plan.schema()).is_ok_and(is_exact));
    let pairs = pairs.filter_map(|(source, target)| Some((expand_definitions(&source, plan).ok()?, target)));
    let (pairs, has_other_column) =
        (pairs.filter(|(source, _)| source.any_column_refs()).collect_vec(), Cell::new(false));
    let translate_node = |node: &Expr| {
        let target = pairs.iter().find(|(source, _)| source == node).map(|(_, target)| target.clone());
        has_other_column.update(|is_set| is_set || target.is_none() && matches!(node, Expr::Column(_)));
        target
    };
    let translated = plan::replace_subexpressions(expand_definitions(key, plan).ok()?, translate_node).ok()?;
    (!has_other_column.get()).then_some(translated)
}

/// Returns true if rows of `plan` that are equal in `expressions` are equal in `key`.
fn determines_key<'e>(expressions: impl IntoIterator<Item = &'e Expr>, key: &Expr, plan: &LogicalPlan) -> bool {
    translate_key(key, plan, expressions.into_iter().map(|expr| (expr.clone(), expr.clone()))).is_some()
}

/// Returns `key` as a function of the input.
fn find_group_key(aggregate: &Aggregate, plan: &LogicalPlan, key: &Expr) -> Result<Expr> {
    let (outputs, common_keys) = match &aggregate.group_expr[..] {
        [Expr::GroupingSet(grouping @ GroupingSet::GroupingSets(sets))] => {
            let outputs = grouping.distinct_expr().into_iter().cloned().collect_vec();
            (outputs.clone(), outputs.into_iter().filter(|expr| sets.iter().all(|set| set.contains(expr))).collect())
        }
        [Expr::GroupingSet(_)] => Default::default(),
        keys => (keys.to_vec(), keys.to_vec()),
    };
    let is_output = |column| plan.schema().maybe_index_of_column(column).is_some_and(|index| index < outputs.len());
    let input_key = substitute_columns(key, plan, &outputs)?;
    if !key.column_refs().into_iter().all(is_output) || !determines_key(&common_keys, &input_key, &aggregate.input) {
        return plan_err!("an aggregate or DISTINCT combines rows of several; add the column to its GROUP BY");
    }
    Ok(input_key)
}

fn check_window(Window { window_expr, input, .. }: &Window, key: &Expr) -> Result<()> {
    let crosses_partitions = |node: &Expr| {
        Ok(matches!(node, Expr::WindowFunction(call) if !determines_key(&call.params.partition_by, key, input)))
    };
    if !reads_only(key, input) || window_expr.iter().any(|call| !matches!(call.exists(crosses_partitions), Ok(false))) {
        return plan_err!("a window combines rows of several; add the column to its PARTITION BY");
    }
    Ok(())
}

fn list_equalities(condition: &Expr) -> impl Iterator<Item = (Expr, Expr)> {
    split_conjunction(condition).into_iter().filter_map(|conjunct| match conjunct {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq | Operator::IsNotDistinctFrom, right }) => {
            Some(((**left).clone(), (**right).clone()))
        }
        _ => None,
    })
}

fn replace_inputs(plan: &LogicalPlan, restricted_inputs: Vec<RestrictedPlan>) -> Result<RestrictedPlan> {
    let (plans, inputs): (Vec<_>, Vec<_>) =
        restricted_inputs.into_iter().map(|input| (input.plan, input.inputs)).unzip();
    let mut plans = plans.into_iter();
    let plan =
        plan.clone().map_children(|_| Ok(Transformed::yes(plans.next().expect("each input has a plan")))).data()?;
    Ok(RestrictedPlan { plan, inputs: inputs.concat() })
}

impl<'b, 'a> PartitionRestrictor<'b, 'a> {
    pub fn new(binder: &'b mut Binder<'a>, key_type: &'b DataType, ranges: Option<&'b [PartitionRange]>) -> Self {
        Self { binder, key_type, ranges, shared_copies: HashMap::new() }
    }

    /// `key` reads the columns of `plan`. The rows of `plan` that do not satisfy `equalities` are discarded later.
    #[recursive::recursive]
    pub fn restrict_plan(
        &mut self,
        plan: &LogicalPlan,
        key: &Expr,
        equalities: &[(Expr, Expr)],
    ) -> Result<RestrictedPlan> {
        const UNKNOWN_SOURCE: &str = "the column's value must come from the rows of a table";
        if !key.any_column_refs() {
            return plan_err!("{UNKNOWN_SOURCE}");
        } else if let Some(id) = get_scanned_id(plan) {
            return self.restrict_shared_plan(id, key);
        }
        let inputs = match plan {
            LogicalPlan::TableScan(scan) => {
                let condition = self.ranges.map(|ranges| test_partitions(key, self.key_type, ranges)).transpose()?;
                let input =
                    ViewInput { table: source_as_provider(&scan.source)?, key: Some(unnormalize_col(key.clone())) };
                return Ok(RestrictedPlan { plan: plan::filter(plan.clone(), condition)?, inputs: vec![input] });
            }
            LogicalPlan::EmptyRelation(_) => Vec::new(),
            LogicalPlan::Projection(projection) => {
                vec![self.restrict_plan(&projection.input, &substitute_columns(key, plan, &projection.expr)?, &[])?]
            }
            LogicalPlan::Filter(filter) => {
                let equalities = list_equalities(&filter.predicate).chain(equalities.iter().cloned()).collect_vec();
                vec![self.restrict_plan(&filter.input, key, &equalities)?]
            }
            LogicalPlan::Sort(sort) if sort.fetch.is_none() => vec![self.restrict_plan(&sort.input, key, &[])?],
            LogicalPlan::Unnest(unnest)
                if unnest.exec_columns.iter().all(|column| !key.column_refs().contains(column)) =>
            {
                vec![self.restrict_plan(&unnest.input, key, &[])?]
            }
            LogicalPlan::Aggregate(aggregate) => {
                vec![self.restrict_plan(&aggregate.input, &find_group_key(aggregate, plan, key)?, &[])?]
            }
            LogicalPlan::Window(window) => {
                check_window(window, key)?;
                vec![self.restrict_plan(&window.input, key, &[])?]
            }
            LogicalPlan::Union(union) => {
                let restrict_input = |input: &LogicalPlan| {
                    self.restrict_plan(input, &substitute_columns(key, plan, &plan::list_columns(input))?, &[])
                };
                union.inputs.iter().map(AsRef::as_ref).map(restrict_input).try_collect()?
            }
            LogicalPlan::Join(join) if !join.null_aware => {
                let mut pairs = join.filter.iter().flat_map(list_equalities).chain(join.on.clone()).collect_vec();
                pairs.extend(equalities.iter().filter(|_| join.join_type == JoinType::Inner).cloned());
                self.restrict_join([&join.left, &join.right], join.join_type, key, &pairs)?
            }
            LogicalPlan::AsOfJoin(join) => {
                self.restrict_join([&join.left, &join.right], JoinType::Left, key, &join.on)?
            }
            LogicalPlan::Limit(_) => return plan_err!("LIMIT and OFFSET count the rows of all"),
            _ => return plan_err!("{UNKNOWN_SOURCE}"),
        };
        replace_inputs(plan, inputs)
    }

    /// Restricts the input that `key` reads, and also the other one if `equalities` give it the same key.
    fn restrict_join(
        &mut self,
        mut sides: [&LogicalPlan; 2],
        join_type: JoinType,
        key: &Expr,
        equalities: &[(Expr, Expr)],
    ) -> Result<Vec<RestrictedPlan>> {
        use JoinType::{Inner, Left, LeftAnti, LeftMark, LeftSemi, Right};
        let is_left = reads_only(key, sides[0]) && matches!(join_type, Inner | Left | LeftSemi | LeftAnti | LeftMark);
        if !is_left {
            sides.reverse();
            if !reads_only(key, sides[0]) || !matches!(join_type, Inner | Right) {
                return plan_err!("the column must come from one input of a join, which an outer join must preserve");
            }
        }
        let [own_side, other_side] = sides;
        let get_type =
            |expr: &Expr, side: &LogicalPlan| expr.get_type(side.schema()).ok().filter(|_| reads_only(expr, side));
        let pairs =
            equalities.iter().flat_map(|(left, right)| [(left.clone(), right.clone()), (right.clone(), left.clone())]);
        let pairs = pairs
            .filter(|(own, other)| get_type(own, own_side).is_some_and(|own| Some(own) == get_type(other, other_side)));
        let other_key = translate_key(key, own_side, pairs);
        let equalities = if join_type == Inner { equalities } else { &[] };
        let own = self.restrict_plan(own_side, key, equalities);
        let other = other_key.and_then(|key| self.restrict_plan(other_side, &key, equalities).ok());
        let own = match own {
            Err(_) if join_type == Inner && other.is_some() => self.read_whole_plan(own_side)?,
            own => own?,
        };
        let other = other.map_or_else(|| self.read_whole_plan(other_side), Ok)?;
        Ok(if is_left { vec![own, other] } else { vec![other, own] })
    }

    fn find_shared_body(&self, id: MaterializedCteId) -> Result<&LogicalPlan> {
        self.binder.find_shared_body(id).ok_or_else(|| plan_datafusion_err!("a correlated subquery is read twice"))
    }

    fn restrict_shared_plan(&mut self, id: MaterializedCteId, key: &Expr) -> Result<RestrictedPlan> {
        if let Some(copy) = self.shared_copies.get(&(id, key.clone())) {
            return Ok(copy.clone());
        }
        let body = self.find_shared_body(id)?.clone();
        self.binder.charge_expansion(&body)?;
        let mut copy = self.restrict_plan(&body, key, &[])?;
        copy.plan = self.binder.add_shared_table("partitions", copy.plan)?;
        copy.inputs =
            copy.inputs.into_iter().unique_by(|input| (Arc::as_ptr(&input.table).addr(), input.key.clone())).collect();
        self.shared_copies.insert((id, key.clone()), copy.clone());
        Ok(copy)
    }

    fn read_whole_plan(&self, plan: &LogicalPlan) -> Result<RestrictedPlan> {
        let (mut plans, mut visited_ids, mut inputs) = (vec![plan], HashSet::new(), Vec::new());
        while let Some(plan) = plans.pop() {
            plan.apply(|node| {
                if let LogicalPlan::TableScan(scan) = node {
                    inputs.push(ViewInput { table: source_as_provider(&scan.source)?, key: None });
                }
                // The body of a recursive term's table is inside that term.
                let id = get_scanned_id(node).filter(|&id| visited_ids.insert(id));
                plans.extend(id.and_then(|id| self.binder.find_shared_body(id)));
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
        Ok(RestrictedPlan { plan: plan.clone(), inputs })
    }
}
