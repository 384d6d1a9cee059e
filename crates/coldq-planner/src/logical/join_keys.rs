//! Extraction of join keys from join conditions.

use coldq_functions::kernels::get_kernel;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::utils::{can_hash, find_valid_equijoin_key_pair, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Join, LogicalPlan, Operator, lit};
use datafusion::optimizer::extract_equijoin_predicate::ExtractEquijoinPredicate;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use crate::fallibility::can_kernel_fail;

/// DataFusion's `ExtractEquijoinPredicate`, except on a join whose keys come from `IS NOT DISTINCT FROM`.
///
/// `null_equality` applies to all keys of a join. A key from `a = b` that is added to such a join would match NULL
/// with NULL, so that condition stays in the join's filter.
#[derive(Debug)]
pub(super) struct ExtractJoinKeys;

impl OptimizerRule for ExtractJoinKeys {
    fn name(&self) -> &'static str {
        "extract_join_keys"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        match &plan {
            LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => Ok(Transformed::no(plan)),
            _ => ExtractEquijoinPredicate::new().rewrite(plan, config),
        }
    }
}

/// Gives a join with both `=` and `IS NOT DISTINCT FROM` a key for each condition of the kind that is in its filter.
///
/// The conditions stay in the filter, so a key only has to be equal for every pair that passes it.
pub(super) fn add_mixed_equality_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up(|node| match node {
        LogicalPlan::Join(mut join) if !join.on.is_empty() && !join.null_aware => {
            let conjuncts = join.filter.iter().flat_map(split_conjunction);
            let keys = conjuncts.filter_map(|conjunct| derive_key(&join, conjunct).transpose());
            let keys = keys.collect::<Result<Vec<_>>>()?;
            let has_new_key = !keys.is_empty();
            join.on.extend(keys);
            Ok(Transformed::new_transformed(LogicalPlan::Join(join), has_new_key))
        }
        other => Ok(Transformed::no(other)),
    })
    .data()
}

pub(super) fn has_fallible_call(key: &Expr, schema: &DFSchema) -> Result<bool> {
    key.exists(|node| {
        let Expr::ScalarFunction(call) = node else { return Ok(false) };
        let has_constant_parameters = call.args[1..].iter().all(|argument| argument.as_literal().is_some());
        let (source, target) = (call.args[0].get_type(schema)?, node.get_type(schema)?);
        Ok(can_kernel_fail(call.name(), &source, has_constant_parameters, &target))
    })
}

fn derive_key(join: &Join, conjunct: &Expr) -> Result<Option<(Expr, Expr)>> {
    let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Eq | Operator::IsNotDistinctFrom), right }) = conjunct
    else {
        return Ok(None);
    };
    let (left_schema, right_schema) = (join.left.schema(), join.right.schema());
    let Some((left, right)) = find_valid_equijoin_key_pair(left, right, left_schema, right_schema)? else {
        return Ok(None);
    };
    let data_type = left.get_type(left_schema)?;
    if conjunct.is_volatile() || !can_hash(&data_type) || data_type != right.get_type(right_schema)? {
        return Ok(None);
    }
    // A key is evaluated for all rows, including those that the other keys and conjuncts exclude.
    if has_fallible_call(&left, left_schema)? || has_fallible_call(&right, right_schema)? {
        return Ok(None);
    }
    if *op == Operator::Eq || join.null_equality == NullEquality::NullEqualsNull {
        return Ok(Some((left, right)));
    }
    let kernel = get_kernel("non_null_key")?;
    let encode_key = |key| kernel.call(vec![key, lit(ScalarValue::Binary(None))]);
    Ok(Some((encode_key(left), encode_key(right))))
}
