//! `UNION`, `INTERSECT` and `EXCEPT`.

use std::sync::Arc;

use coldq_functions::types::{TIME, TIMESTAMP_NS, UTC, VARCHAR, find_result_type, format_type, is_zoned};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{JoinType, Result, not_impl_err, plan_err};
use datafusion::logical_expr::{Expr, LogicalPlan, Union, Window, lit};
use datafusion::sql::sqlparser::ast::{SetExpr, SetOperator, SetQuantifier};

use super::row_order::{RowOrder, concatenate_orders};
use super::window::create_row_number;
use super::{Binder, Relation, ScopeColumn, is_same_name, plan};
use crate::overloads::Typed;

/// Sharing the types of times doubles a plan at each link of a chain. Above this size, a zoned time that follows a
/// plain one is refused instead.
const MAX_COPIED_OPERATOR_COUNT: usize = 200;

impl Binder<'_> {
    pub(super) fn bind_set_operation(&mut self, operation: &SetExpr) -> Result<Relation> {
        let SetExpr::SetOperation { left, op: operator, set_quantifier: quantifier, right } = operation else {
            unreachable!("the caller matched a set operation")
        };
        let is_all = matches!(quantifier, SetQuantifier::All | SetQuantifier::AllByName);
        let is_by_name =
            matches!(quantifier, SetQuantifier::ByName | SetQuantifier::AllByName | SetQuantifier::DistinctByName);
        // A chain of equal unions is one node.
        let (mut first, mut bodies) = (&**left, vec![&**right]);
        while let SetExpr::SetOperation { left, op: SetOperator::Union, set_quantifier, right } = first
            && (*operator, set_quantifier) == (SetOperator::Union, quantifier)
        {
            bodies.push(right);
            first = left;
        }
        bodies.push(first);
        let inputs = bodies.into_iter().rev().map(|body| self.bind_query_body(body)).collect::<Result<Vec<_>>>()?;
        let relation = match operator {
            SetOperator::Union => self.unite(inputs, is_by_name)?,
            SetOperator::Intersect if !is_by_name => self.match_rows(inputs, JoinType::LeftSemi, is_all)?,
            SetOperator::Except if !is_by_name => self.match_rows(inputs, JoinType::LeftAnti, is_all)?,
            _ => return not_impl_err!("{operator} {quantifier}"),
        };
        if is_all || *operator != SetOperator::Union { Ok(relation) } else { self.deduplicate_rows(relation) }
    }

    fn deduplicate_rows(&mut self, relation: Relation) -> Result<Relation> {
        let keys = relation.columns.iter().map(|column| column.value.clone()).collect();
        self.deduplicate(Relation { order: RowOrder::default(), ..relation }, keys)
    }

    /// Returns the name of each result column, and each input's values for them, all cast to common types.
    fn align_inputs(&self, inputs: &[Relation], is_by_name: bool) -> Result<(Vec<String>, Vec<Vec<Typed>>)> {
        let mut names: Vec<String> = inputs[0].columns.iter().map(|column| column.name.clone()).collect();
        for input in inputs {
            if is_by_name {
                let is_new = |column: &&ScopeColumn| !names.iter().any(|name| is_same_name(name, &column.name));
                let new_names: Vec<String> =
                    input.columns.iter().filter(is_new).map(|column| column.name.clone()).collect();
                names.extend(new_names);
            } else if input.columns.len() != names.len() {
                return plan_err!(
                    "the inputs of a set operation have {} and {} columns",
                    names.len(),
                    input.columns.len()
                );
            }
        }
        let mut rows = vec![Vec::new(); inputs.len()];
        for (index, name) in names.iter().enumerate() {
            let find_value = |input: &Relation| {
                let column = if is_by_name {
                    super::scope::find_column(&input.columns, None, name)?
                } else {
                    input.columns.get(index)
                };
                // The planner takes a result column's marks from the inputs that have no literal NULL for it.
                let column = column.filter(|column| !column.value.data_type.is_null());
                column.map_or_else(|| Typed::create_null(&DataType::Null), |column| Ok(column.value.clone()))
            };
            let values = inputs.iter().map(find_value).collect::<Result<Vec<_>>>()?;
            let mut common = DataType::Null;
            for Typed { data_type, .. } in &values {
                common = match find_result_type(&common, data_type) {
                    Some(common) => common,
                    None if [&common, data_type].contains(&&VARCHAR) => VARCHAR,
                    None => {
                        return plan_err!(
                            "column `{name}` mixes {} and {}",
                            format_type(&common),
                            format_type(data_type)
                        );
                    }
                };
            }
            // DuckDB's result type then depends on the order of the inputs, and may drop the zone.
            if is_zoned(&common) && values.iter().any(|value| value.data_type == TIMESTAMP_NS) {
                return plan_err!(
                    "column `{name}` mixes TIMESTAMP_NS and {}; add an explicit cast",
                    format_type(&common)
                );
            }
            for (row, value) in rows.iter_mut().zip(&values) {
                row.push(self.resolver.cast(value, &common)?);
            }
        }
        Ok((names, rows))
    }

    pub(super) fn unite(&mut self, inputs: Vec<Relation>, is_by_name: bool) -> Result<Relation> {
        let (names, mut rows) = self.align_inputs(&inputs, is_by_name)?;
        let mut outputs: Vec<_> = names.iter().map(|name| self.create_column(name)).collect();
        let columns = names.into_iter().zip(&outputs).zip(&rows[0]);
        let columns = columns.map(|((name, column), value)| {
            ScopeColumn::new(name, Typed::from_column(column.clone(), value.data_type.clone()))
        });
        let columns = columns.collect();
        let (mut order, key_rows) = concatenate_orders(&Vec::from_iter(inputs.iter().map(|input| &input.order)))?;
        rows.iter_mut().zip(key_rows).for_each(|(row, keys)| row.extend(keys));
        for key in &mut order.keys {
            let column = self.create_column("key");
            key.value = Typed::from_column(column.clone(), key.value.data_type.clone());
            outputs.push(column);
        }
        let project_input = |(input, row): (Relation, Vec<Typed>)| {
            plan::project(
                input.plan,
                row.into_iter().zip(&outputs).map(|(value, column)| value.expr.alias(&column.name)),
            )
            .map(Arc::new)
        };
        let mut plans = inputs.into_iter().zip(rows).map(project_input).collect::<Result<Vec<_>>>()?;
        let plan = if plans.len() == 1 {
            Arc::unwrap_or_clone(plans.remove(0))
        } else {
            LogicalPlan::Union(Union::try_new(plans)?)
        };
        Ok(Relation { plan, columns, order })
    }

    /// Unites each input with no rows of the others, where the planner normalizes the text that meets a UUID, and
    /// drops the zone of a time that follows a plain one.
    fn share_uuid_types(&mut self, inputs: Vec<Relation>) -> Result<Vec<Relation>> {
        let mut united_inputs = Vec::new();
        for kept_index in 0..inputs.len() {
            let mut copies = inputs.clone();
            for (_, copy) in copies.iter_mut().enumerate().filter(|(index, _)| *index != kept_index) {
                self.charge_expansion(&copy.plan)?;
                copy.plan = plan::filter(copy.plan.clone(), [lit(false)])?;
            }
            united_inputs.push(self.unite(copies, false)?);
        }
        Ok(united_inputs)
    }

    /// Keeps the left rows that are, or are not, among the right rows. With `ALL`, the n-th copy of a row matches only
    /// the n-th copy.
    fn match_rows(&mut self, inputs: Vec<Relation>, join_type: JoinType, is_all: bool) -> Result<Relation> {
        let has_times = std::iter::zip(&inputs[0].columns, &inputs[1].columns)
            .any(|(left, right)| left.value.data_type == TIME && right.value.data_type == TIME);
        let count_operators = || inputs.iter().map(|input| plan::list_nodes(&input.plan).len()).sum::<usize>();
        let has_local_times =
            has_times && self.resolver.time_zone != UTC && count_operators() <= MAX_COPIED_OPERATOR_COUNT;
        let inputs = if self.reads_uuids || has_local_times { self.share_uuid_types(inputs)? } else { inputs };
        let (names, rows) = self.align_inputs(&inputs, false)?;
        let mut sides = Vec::new();
        for (input, row) in inputs.into_iter().zip(rows) {
            let columns = names.iter().zip(row).map(|(name, value)| ScopeColumn::new(name, value)).collect();
            let mut side = self.rename_columns(Relation { columns, ..input })?;
            let typed_values = side.columns.iter().filter(|column| column.value.data_type != DataType::Null);
            let keys = typed_values.map(|column| Ok(self.resolver.get_sort_key(&column.value)?.expr));
            let mut keys = keys.collect::<Result<Vec<Expr>>>()?;
            if is_all {
                let copy_number = self.create_column("copy");
                let window = create_row_number(keys.clone(), Vec::new()).alias(&copy_number.name);
                side.plan = LogicalPlan::Window(Window::try_new(vec![window], Arc::new(side.plan))?);
                side.order = RowOrder::from_values(side.columns.iter().map(|column| column.value.clone()));
                keys.push(Expr::Column(copy_number));
            } else {
                side = self.deduplicate_rows(side)?;
            }
            sides.push((side, keys));
        }
        let [(left, left_keys), (right, right_keys)] = <[_; 2]>::try_from(sides).expect("the operation has two inputs");
        let conditions = left_keys.into_iter().zip(right_keys).map(|(left, right)| plan::match_with_nulls(left, right));
        Ok(Relation { plan: plan::join(left.plan, right.plan, join_type, conditions)?, ..left })
    }
}
