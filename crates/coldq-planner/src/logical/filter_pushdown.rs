//! DataFusion's filter pushdown, kept from the moves that change results or enlarge a plan exponentially.
//!
//! - It takes a condition without columns for a condition on the group keys. Below an aggregation that has a row even
//!   for no input, a false one then fails to remove that row; and a volatile one samples rows instead of groups.
//! - It assumes that a condition has one result for equal keys, but `signbit` distinguishes `0.0` from `-0.0`.
//! - It copies a column's definition to each reference, at each level of nested projections.
//!
//! It also cannot know that a condition on an ASOF join's left rows commutes with the ranking of each one's matches.

use std::sync::Arc;

use coldq_functions::row_order::ASOF_RANK_PREFIX;
use coldq_functions::types::has_interval;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, ExprSchemable, Filter, LogicalPlan, Operator, Window};
use datafusion::optimizer::eliminate_outer_join::EliminateOuterJoin;
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use super::disjunctions::can_fail;

/// The expression nodes that moving one conjunct below one projection may duplicate.
const MAX_REPEATED_NODE_COUNT: usize = 200;

#[derive(Debug)]
pub(super) struct PushDownSafeFilters;

impl OptimizerRule for PushDownSafeFilters {
    fn name(&self) -> &str {
        "push_down_safe_filters"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let (mut input, mut conjuncts) = (&plan, Vec::new());
        while let LogicalPlan::Filter(filter) = input {
            conjuncts.extend(split_conjunction(&filter.predicate));
            input = &filter.input;
        }
        if let LogicalPlan::Aggregate(aggregate) = input
            && matches!(aggregate.group_expr.as_slice(), [] | [Expr::GroupingSet(_)])
        {
            return Ok(Transformed::no(plan));
        }
        let add_filter = |input, predicate| Filter::try_new(predicate, Arc::new(input)).map(LogicalPlan::Filter);
        let combine_conjuncts = |conjuncts: Vec<&Expr>| conjunction(conjuncts.into_iter().cloned());
        let (movable, fixed): (Vec<_>, Vec<_>) = conjuncts.into_iter().partition(|conjunct| can_move(conjunct, input));
        if !fixed.is_empty() {
            // The traversal goes on to the movable conjuncts.
            let mut predicates = [movable, fixed].into_iter().filter_map(combine_conjuncts);
            return predicates.try_fold(input.clone(), add_filter).map(Transformed::yes);
        }
        if let LogicalPlan::Window(window) = input
            && let Some(left) = find_ranked_asof_input(window)
        {
            let is_left_column = |column: &Column| left.schema().has_column(column);
            let (left_conjuncts, others): (Vec<_>, Vec<_>) = movable.iter().partition(|conjunct| {
                conjunct.column_refs().into_iter().all(is_left_column) && !can_fail(conjunct, left.schema())
            });
            if let Some(predicate) = combine_conjuncts(left_conjuncts) {
                let input = Arc::new(add_filter((*window.input).clone(), predicate)?);
                let window = LogicalPlan::Window(Window { input, ..window.clone() });
                return combine_conjuncts(others).into_iter().try_fold(window, add_filter).map(Transformed::yes);
            }
        }
        if let LogicalPlan::Join(join) = input
            && join.on.iter().any(|(key, _)| has_distinguishable_equals(key, &join.left))
        {
            // DataFusion copies conditions only across keys that are bare columns.
            let mut join = join.clone();
            for (key, _) in join.on.iter_mut().filter(|(key, _)| has_distinguishable_equals(key, &join.left)) {
                *key = key.clone().alias("key");
            }
            let plan = combine_conjuncts(movable).into_iter().try_fold(LogicalPlan::Join(join), add_filter)?;
            return PushDownFilter::new().rewrite(plan, config)?.map_data(remove_key_aliases);
        }
        PushDownFilter::new().rewrite(plan, config)
    }
}

/// DataFusion's rule, only for a filter that has reached its join. It would inline all projections between the two.
#[derive(Debug)]
pub(super) struct EliminateFilteredOuterJoin;

impl OptimizerRule for EliminateFilteredOuterJoin {
    fn name(&self) -> &str {
        "eliminate_filtered_outer_join"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        match plan.inputs()[..] {
            [LogicalPlan::Join(_)] => EliminateOuterJoin::new().rewrite(plan, config),
            _ => Ok(Transformed::no(plan)),
        }
    }
}

/// Returns the left input of the ASOF join whose matches `window` ranks.
fn find_ranked_asof_input(window: &Window) -> Option<&LogicalPlan> {
    if !matches!(&window.window_expr[..], [Expr::Alias(rank)] if rank.name.starts_with(ASOF_RANK_PREFIX)) {
        return None;
    }
    let mut plan = &*window.input;
    while let LogicalPlan::Filter(_) | LogicalPlan::Projection(_) = plan {
        plan = plan.inputs()[0];
    }
    let LogicalPlan::AsOfJoin(join) = plan else { return None };
    Some(&join.left)
}

/// `plan` is a join, or a filter of one.
fn remove_key_aliases(plan: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Join(mut join) = plan else {
        return Ok(plan.map_children(|child| remove_key_aliases(child).map(Transformed::yes))?.data);
    };
    join.on.iter_mut().for_each(|(key, _)| *key = key.clone().unalias());
    Ok(LogicalPlan::Join(join))
}

/// Whether a function can distinguish two equal values of `key`, such as the two zeros, or a day and 24 hours.
pub(super) fn has_distinguishable_equals(key: &Expr, input: &LogicalPlan) -> bool {
    key.get_type(input.schema())
        .is_ok_and(|data_type| data_type.is_floating() || data_type.is_nested() || has_interval(&data_type))
}

/// Whether `condition` only compares columns and constants. It then fails for no row, and treats equal values alike.
pub(super) fn is_plain_comparison(condition: &Expr) -> bool {
    use Operator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
    let is_fallible_node = |node: &Expr| {
        Ok(match node {
            Expr::BinaryExpr(binary) => !matches!(binary.op, And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq),
            _ => !matches!(node, Expr::Column(_) | Expr::Literal(..) | Expr::InList(_) | Expr::Like(_) | Expr::Not(_)),
        })
    };
    condition.exists(is_fallible_node).is_ok_and(|is_fallible| !is_fallible)
}

fn can_move(conjunct: &Expr, input: &LogicalPlan) -> bool {
    let (definitions, keys): (&[Expr], Vec<Expr>) = match input {
        LogicalPlan::TableScan(_) => return true,
        LogicalPlan::Projection(projection) => (&projection.expr, Vec::new()),
        LogicalPlan::Aggregate(aggregate) => {
            let keys = input.schema().columns().into_iter().take(aggregate.group_expr.len());
            (&aggregate.group_expr, keys.map(Expr::Column).collect())
        }
        LogicalPlan::Window(_) => (&[], conjunct.column_refs().into_iter().cloned().map(Expr::Column).collect()),
        LogicalPlan::AsOfJoin(join) => (&[], join.on.iter().map(|(key, _)| key.clone()).collect()),
        _ => (&[], Vec::new()),
    };
    let reference_counts = conjunct.column_refs_counts();
    let is_distinguished = |key: &Expr| {
        key.try_as_col().is_some_and(|column| reference_counts.contains_key(column))
            && has_distinguishable_equals(key, input)
            && !is_plain_comparison(conjunct)
    };
    let count_repeated_nodes = |(column, reference_count): (&&Column, &usize)| {
        let definition = definitions.get(input.schema().maybe_index_of_column(column)?)?;
        let mut node_count = 0;
        let count_node = |node: &Expr| {
            node_count += usize::from(!matches!(node, Expr::Alias(_)));
            Ok(TreeNodeRecursion::Continue)
        };
        definition.apply(count_node).ok()?;
        Some((reference_count - 1) * (node_count - 1))
    };
    !conjunct.is_volatile()
        && !keys.iter().any(is_distinguished)
        && reference_counts.iter().filter_map(count_repeated_nodes).sum::<usize>() <= MAX_REPEATED_NODE_COUNT
}
