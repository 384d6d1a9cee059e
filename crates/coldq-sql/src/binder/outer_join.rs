//! An outer, semi or anti join with a subquery in `ON` that reads both inputs.
//!
//! An inner join of the numbered inputs finds the matching pairs of row numbers. The join itself then compares only those.

use std::sync::Arc;

use datafusion::common::{JoinType, Result, not_impl_err};
use datafusion::logical_expr::{Expr, LogicalPlan, Window};

use super::recursion::reads_work_table;
use super::scope::Scope;
use super::window::create_row_number;
use super::{Binder, plan};

impl Binder<'_> {
    /// Returns `input` with a number that identifies each row in all copies of the plan, and the column of that number.
    fn share_numbered_rows(&mut self, input: LogicalPlan) -> Result<(LogicalPlan, Expr)> {
        let column = self.create_column("row_number");
        let call = create_row_number(Vec::new(), Vec::new()).alias(&column.name);
        let rows = self.share_plan("numbered", LogicalPlan::Window(Window::try_new(vec![call], Arc::new(input))?))?;
        self.charge_expansion(&rows)?;
        Ok((rows, Expr::Column(column)))
    }
}

impl Scope<'_, '_> {
    pub fn join_through_pairs(
        &mut self,
        left: LogicalPlan,
        right: LogicalPlan,
        join_type: JoinType,
        condition: Expr,
    ) -> Result<LogicalPlan> {
        let is_lateral = plan::list_outer_references(&right).iter().any(|column| plan::has_column(&left, column));
        if is_lateral || reads_work_table(&left) || reads_work_table(&right) {
            return not_impl_err!("a subquery in ON that reads both inputs of a lateral or recursive outer join");
        }
        let (left, left_number) = self.binder.share_numbered_rows(left)?;
        let (right, right_number) = self.binder.share_numbered_rows(right)?;
        let pairs = self.plan_filter(plan::join(left.clone(), right.clone(), JoinType::Inner, [])?, condition, "ON")?;
        let [left_match, right_match] = ["left_match", "right_match"].map(|hint| self.binder.create_column(hint));
        let numbers = [left_number.clone().alias(&left_match.name), right_number.clone().alias(&right_match.name)];
        let pairs = plan::project(pairs, numbers)?;
        let keeps_right_rows = matches!(join_type, JoinType::Right | JoinType::Full);
        let pair_join_type = if keeps_right_rows { JoinType::Left } else { JoinType::Inner };
        let right = plan::join(right, pairs, pair_join_type, [right_number.eq(Expr::Column(right_match))])?;
        plan::join(left, right, join_type, [left_number.eq(Expr::Column(left_match))])
    }
}
