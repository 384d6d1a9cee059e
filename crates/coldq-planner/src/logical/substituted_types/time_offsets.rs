//! Keeps a time that is not in UTC from meeting a zoned time.
//!
//! A cast of text drops the offset, possibly far from where its result meets a zoned time. So a first pass over the plan
//! collects those casts, and a second one adds a check to each.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use coldq_encoding::{SubstitutedType, SubstitutedTypes, is_substitute, list_leaf_types};
use coldq_functions::kernels::calendar::Zone;
use coldq_functions::kernels::parsing::has_nonzero_offset;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, lit};

use super::expressions::{Scope, call_with_mask, find_call};
use super::list_scan_substitutions;
use super::marks::{Mark, Marks, can_keep_marks, find_zoned_column, remove_plain_marks};

pub(super) struct OffsetChecks {
    /// False if the statement neither reads nor writes a zoned time.
    pub is_enabled: bool,
    /// If false, a time without an offset is not in UTC.
    is_utc_session: bool,
    /// The [`Mark::ParsedText`] IDs that have met a zoned time.
    cast_ids: RefCell<BTreeSet<u64>>,
    /// Set if the pass only collects the result of [`coldq_sql::TypeRules::list_zoned_operands`].
    pub zoned_operand_ids: Option<RefCell<BTreeSet<u64>>>,
}

impl OffsetChecks {
    pub fn new(plan: &LogicalPlan, table_marks: &[Marks], time_zone: &str) -> Result<Self> {
        let is_zoned = |types: &SubstitutedTypes| types.contains(&Some(SubstitutedType::ZonedTime));
        let reads_zoned_time = |node: &LogicalPlan| match node {
            LogicalPlan::TableScan(scan) => {
                Ok(list_scan_substitutions(scan).iter().any(|column| is_zoned(&column.types)))
            }
            _ => super::has_expression(node, |expression| find_call(expression, "mark_zoned_times").is_some()),
        };
        let is_enabled = find_zoned_column(table_marks.iter().flatten()).is_some() || plan.exists(reads_zoned_time)?;
        let is_utc_session = Zone::parse(time_zone)?.is_always_utc();
        Ok(Self { is_enabled, is_utc_session, cast_ids: RefCell::default(), zoned_operand_ids: None })
    }

    pub fn has_checked_cast(&self) -> bool {
        !self.cast_ids.borrow().is_empty()
    }

    /// Takes a call of `mark_added_time`, and the marks of its time.
    pub fn check_added_time(&self, call: &ScalarFunction, marks: &Marks) -> Result<()> {
        let is_zoned = find_zoned_column(marks).is_some();
        match (&self.zoned_operand_ids, call.args[1].as_literal()) {
            (Some(ids), Some(&ScalarValue::UInt64(id))) => ids.borrow_mut().extend(id.filter(|_| is_zoned)),
            _ if call.args[2] == lit(is_zoned) => {}
            _ => {
                return plan_err!(
                    "a column that is stored as TIME WITH TIME ZONE cannot be added to a date here; the instant is \
                     `(day + time::TIME) AT TIME ZONE 'UTC'`"
                );
            }
        }
        Ok(())
    }
}

/// The last argument of a kernel has its return type.
fn get_return_type(call: &ScalarFunction) -> Option<DataType> {
    Some(call.args.last()?.as_literal()?.data_type())
}

/// Returns true for the cast to a time of a literal with a nonzero offset, or of an instant in a zone other than UTC.
pub(super) fn drops_offset(expression: &Expr) -> bool {
    find_call(expression, "cast").is_some_and(|cast| {
        let timestamp = find_call(&cast.args[0], "monotonic_cast").map_or(&cast.args[0], |call| &call.args[0]);
        let text = cast.args[0].as_literal().and_then(|text| text.try_as_str().flatten());
        matches!(get_return_type(cast), Some(DataType::Time64(_)))
            && (find_call(timestamp, "to_local").is_some() || text.is_some_and(has_nonzero_offset))
    })
}

/// A cast that converts some leaves from text to a time.
pub(super) struct TimeCast {
    source_type: DataType,
    /// Has an entry for each leaf: its type after the cast, and an ID if it is converted so.
    leaves: Vec<(DataType, Option<u64>)>,
}

impl Scope<'_> {
    /// `expression` must not be rewritten yet, so that it has the same IDs in both passes.
    pub fn find_time_cast(&self, expression: &Expr) -> Result<Option<TimeCast>> {
        let Some(cast) = find_call(expression, "cast").filter(|_| self.offset_checks.is_enabled) else {
            return Ok(None);
        };
        let source_type = cast.args[0].get_type(&self.schema)?;
        let target_leaves = get_return_type(cast).iter().flat_map(list_leaf_types).collect::<Vec<_>>();
        let describe_leaf = |(index, (source, target)): (usize, (DataType, DataType))| {
            let is_parsed = source.is_string() && matches!(target, DataType::Time64(_));
            (target, is_parsed.then(|| BuildHasherDefault::<DefaultHasher>::default().hash_one((expression, index))))
        };
        let leaves = std::iter::zip(list_leaf_types(&source_type), target_leaves).enumerate().map(describe_leaf);
        let leaves: Vec<_> = leaves.collect();
        Ok(leaves.iter().any(|(_, cast_id)| cast_id.is_some()).then_some(TimeCast { source_type, leaves }))
    }

    /// Takes `cast` after its rewrite, and the marks of its operand. Checks the text that has met a zoned time.
    pub fn rewrite_time_cast(&self, mut call: ScalarFunction, cast: TimeCast, marks: &Marks) -> Result<(Expr, Marks)> {
        let (mut source_marks, mut result_marks, mut mask) = (marks.iter(), Marks::new(), String::new());
        for (source, (target, cast_id)) in std::iter::zip(list_leaf_types(&cast.source_type), cast.leaves) {
            let mark = is_substitute(&source).then(|| source_marks.next()).flatten();
            let kept_mark = mark.filter(|_| source.is_string() == target.is_string()).cloned().unwrap_or_default();
            result_marks
                .extend(is_substitute(&target).then(|| cast_id.map_or(kept_mark, |id| Mark::ParsedText([id].into()))));
            mask.push(match cast_id.is_some_and(|id| self.offset_checks.cast_ids.borrow().contains(&id)) {
                true if self.offset_checks.is_utc_session => '1',
                true => '2',
                false => '0',
            });
        }
        call.args[0] = add_check(std::mem::take(&mut call.args[0]), mask, &cast.source_type)?;
        Ok((Expr::ScalarFunction(call), remove_plain_marks(result_marks)))
    }

    /// Makes `operand`, which has `marks`, fail for a time that is not in UTC in a leaf that is zoned in `merged`.
    pub fn check_times(&self, operand: Expr, marks: &Marks, merged: &Marks) -> Result<Expr> {
        let (checks, mut is_local) = (self.offset_checks, Vec::new());
        for (index, merged_mark) in merged.iter().enumerate() {
            is_local.push(match (marks.get(index).unwrap_or(&Mark::Plain), merged_mark) {
                (Mark::DroppedOffset, Mark::ZonedTime(name)) => {
                    return plan_err!(
                        "column `{name}` is stored as TIME WITH TIME ZONE and read in UTC, so it cannot be combined \
                         with a time that has another offset"
                    );
                }
                (Mark::ParsedText(cast_ids), Mark::ZonedTime(_)) => {
                    checks.cast_ids.borrow_mut().extend(cast_ids);
                    false
                }
                (Mark::Plain, Mark::ZonedTime(_)) => !checks.is_utc_session,
                // The merged value meets a zoned time later.
                (Mark::Plain, Mark::ParsedText(cast_ids)) => {
                    !checks.is_utc_session && !cast_ids.is_disjoint(&checks.cast_ids.borrow())
                }
                _ => false,
            });
        }
        if !is_local.contains(&true) || operand.as_literal().is_some_and(|value| value.is_null()) {
            return Ok(operand);
        }
        let (data_type, mut is_local) = (operand.get_type(&self.schema)?, is_local.into_iter());
        if !can_keep_marks(merged, &data_type) {
            return plan_err!(
                "a nested zoned time cannot be matched with a plain one here; compare the fields or elements"
            );
        }
        let get_flag = |leaf: &DataType| if is_substitute(leaf) && is_local.next() == Some(true) { '2' } else { '0' };
        add_check(operand, list_leaf_types(&data_type).iter().map(get_flag).collect(), &data_type)
    }
}

fn add_check(operand: Expr, mask: String, data_type: &DataType) -> Result<Expr> {
    match mask.contains(['1', '2']) {
        true => call_with_mask("check_time_offsets", operand, mask, data_type),
        false => Ok(operand),
    }
}
