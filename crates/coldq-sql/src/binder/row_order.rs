//! The order of a relation's rows.
//!
//! Most operators preserve no physical order. Instead a plan carries the keys of the order as further columns, and whatever
//! can observe the order, such as `first`, `lag` or `LIMIT`, reads them. The planner removes the keys that nothing reads.

use std::sync::Arc;

use coldq_functions::row_order::ELEMENT_INDEX_PREFIX;
use coldq_functions::types::BIGINT;
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Sort, SortExpr};
use itertools::Itertools;

use super::{Binder, Relation, plan};
use crate::overloads::aggregate::SortKey;
use crate::overloads::{Resolver, Typed};

/// Rows that tie on all keys are equal.
#[derive(Debug, Clone, Default)]
pub(super) struct RowOrder {
    pub keys: Vec<SortKey>,
    /// The number of leading keys that an `ORDER BY` asked for. Without any, only a stored result is sorted.
    pub requested_key_count: usize,
}

impl RowOrder {
    pub fn from_request(keys: Vec<SortKey>) -> Self {
        Self { requested_key_count: keys.len(), keys }
    }

    /// Ascends by `values`. NULLs are last, so that a right join's unmatched rows are.
    pub fn from_values(values: impl IntoIterator<Item = Typed>) -> Self {
        let keys = values.into_iter().map(|value| SortKey { value, options: SortOptions::new(false, false) });
        Self { keys: keys.collect(), requested_key_count: 0 }
    }

    pub fn get_requested_keys(&self) -> &[SortKey] {
        &self.keys[..self.requested_key_count]
    }

    /// Orders the rows that tie on `self` by `other`.
    pub fn break_ties(mut self, other: Self) -> Self {
        if self.keys.is_empty() {
            return other;
        }
        let is_new = |key: &SortKey| self.keys.iter().all(|existing| existing.value.expr != key.value.expr);
        self.keys.extend(other.keys.into_iter().filter(is_new).collect_vec());
        self
    }

    /// Returns the keys that can differ between rows with equal values of `equal_keys`.
    pub fn list_tie_breakers(&self, resolver: &Resolver, equal_keys: &[&Expr]) -> Result<Vec<SortExpr>> {
        let keys = self.keys.iter().filter(|key| key.value.data_type != DataType::Null);
        let keys = keys.unique_by(|key| &key.value.expr).map(|key| resolver.create_sort_expr(key));
        keys.filter_ok(|key| !equal_keys.contains(&&key.expr)).collect()
    }
}

/// Returns the order of the concatenation of inputs with `orders`, and for each input the values of its keys. The first
/// key is the input's index. Inputs share each further key if its type and direction agree.
pub(super) fn concatenate_orders(orders: &[&RowOrder]) -> Result<(RowOrder, Vec<Vec<Typed>>)> {
    let mut united = RowOrder::from_values([Typed::from_value(0_i32)]);
    let mut rows = Vec::new();
    for (input_index, order) in (0_i32..).zip(orders) {
        let mut row = vec![Typed::from_value(input_index)];
        for key in &order.keys {
            let slot = SortKey { value: Typed::create_null(&key.value.data_type)?, options: key.options };
            let skipped_slots = united.keys[row.len()..].iter().take_while(|other| **other != slot);
            row.extend(skipped_slots.map(|other| other.value.clone()));
            row.push(key.value.clone());
            united.keys.resize(united.keys.len().max(row.len()), slot);
        }
        rows.push(row);
    }
    for row in &mut rows {
        row.extend(united.keys[row.len()..].iter().map(|slot| slot.value.clone()));
    }
    if orders.iter().any(|order| order.requested_key_count > 0) {
        united.requested_key_count = united.keys.len();
    }
    Ok((united, rows))
}

/// Returns true if `plan` runs as one stage that emits its rows in their implicit order, and so needs no sort. The tasks of
/// a scan, and the pieces of a task, read consecutive rows, and the result concatenates their outputs.
pub(super) fn is_streamed_in_order(plan: &LogicalPlan) -> bool {
    use LogicalPlan::{EmptyRelation, Filter, Projection, SubqueryAlias, TableScan, Unnest};
    let keeps_order = |node: &LogicalPlan| {
        matches!(node, EmptyRelation(_) | Filter(_) | Projection(_) | SubqueryAlias(_) | TableScan(_) | Unnest(_))
    };
    plan::list_nodes(plan).into_iter().all(keeps_order)
}

impl Binder<'_> {
    pub(super) fn sort_plan(&self, input: LogicalPlan, order: &RowOrder) -> Result<LogicalPlan> {
        let expr = order.list_tie_breakers(self.resolver, &[])?;
        Ok(if expr.is_empty() { input } else { LogicalPlan::Sort(Sort { expr, input: Arc::new(input), fetch: None }) })
    }

    /// Sorts the result of a statement.
    pub(super) fn sort_result(&self, Relation { plan, columns, mut order }: Relation) -> Result<Relation> {
        // Rows that tie on all columns need no further keys.
        if columns.iter().all(|column| order.get_requested_keys().iter().any(|key| key.value == column.value)) {
            order.keys.truncate(order.requested_key_count);
        }
        Ok(Relation { plan: self.sort_plan(plan, &order)?, columns, order })
    }

    /// Defines a list that numbers the elements of `lists`, which are columns of `input`. Returns its column, its
    /// definition, and the order of its elements once it is unnested.
    pub(super) fn number_elements(
        &mut self,
        input: &LogicalPlan,
        lists: &[Column],
    ) -> Result<(Column, Expr, RowOrder)> {
        let count_elements = |list: &Column| {
            let data_type = Expr::Column(list.clone()).get_type(input.schema())?;
            self.resolver.call_function("len", &[Typed::from_column(list.clone(), data_type)])
        };
        let lengths: Vec<Typed> = lists.iter().map(count_elements).try_collect()?;
        let indices = self.resolver.call_function("range", &[self.resolver.call_function("greatest", &lengths)?])?;
        let column = self.create_column(ELEMENT_INDEX_PREFIX);
        let order = RowOrder::from_values([Typed::from_column(column.clone(), BIGINT)]);
        Ok((column.clone(), indices.expr.alias(column.name), order))
    }
}
