//! Binds the query of a `DELETE`, which returns the positions of the rows that its condition selects.

use std::sync::Arc;

use coldq_functions::aggregates::{ROW_SET_NAME, get_aggregate};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, plan_datafusion_err, plan_err};
use datafusion::logical_expr::{LogicalPlan, lit};
use datafusion::sql::sqlparser::ast;

use super::aggregation::Grouping;
use super::from::check_table_count;
use super::row_order::RowOrder;
use super::scope::Scope;
use super::sharing::calls_random;
use super::{Binder, Relation, ScopeColumn, plan};
use crate::overloads::Typed;
use crate::overloads::aggregate::PrimitiveCall;
use crate::{DeleteTarget, TableName};

/// Limits the bitmap in one result row to 512 KiB.
const POSITIONS_PER_BITMAP: i64 = 1 << 22;

impl Binder<'_> {
    /// `query` is `[WITH ...] SELECT * FROM table [alias] [, ...] WHERE (...)`.
    pub(super) fn bind_deletion(&mut self, query: &ast::Query, target: &DeleteTarget) -> Result<Relation> {
        let select = match &*query.body {
            ast::SetExpr::Select(select) if select.sort_by.is_empty() => select,
            _ => return plan_err!("USING in DELETE takes only tables and joins"),
        };
        check_table_count(&select.from)?;
        self.bind_common_tables(query, &query.body)?;
        let rows = self.select_positions(select, target);
        if let DeleteTarget::Sources(_) = target {
            // The same text was bound for the table, whose only further columns are the virtual ones.
            let plan = rows.as_ref().ok().map(|(plan, _)| self.attach_shared_bodies(plan.clone())).transpose()?;
            if plan.as_ref().is_none_or(calls_random) {
                return plan_err!(
                    "DELETE cannot find some rows of a part of `table optimize` in its sources by rowid, filename, \
                     file_row_number or random values; select them by their columns, or run `coldq table promote` first"
                );
            }
        }
        let (rows, position) = rows?;
        self.collect_positions(rows, position)
    }

    /// Returns the rows that pass the condition, and the column with their positions in the first table.
    fn select_positions(&mut self, select: &ast::Select, target: &DeleteTarget) -> Result<(LogicalPlan, Typed)> {
        let factor = select.from.first().filter(|table| table.joins.is_empty()).map(|table| &table.relation);
        let (Some(ast::TableFactor::Table { name, alias, args: None, sample: None, .. }), Some(condition)) =
            (factor, &select.selection)
        else {
            return plan_err!("DELETE takes the name of a table and an optional alias");
        };
        let table = match target {
            DeleteTarget::Table => self.bind_table(name)?,
            DeleteTarget::Sources(provider) => {
                let name = TableName::from_path(name);
                let attached_name = self.options.shared.attached.resolve_name(&name);
                let key = attached_name.map_or(name.shared_name.as_str(), |(key, _)| key);
                let mut sources = self.scan_table(key, provider)?;
                self.qualify_columns(&mut sources, key);
                sources.columns.iter_mut().for_each(|column| column.virtual_columns.clear());
                sources
            }
        };
        let position = table.order.keys.first().map(|key| key.value.clone());
        let position = position.ok_or_else(|| plan_datafusion_err!("`{name}` is not a table"))?;
        let input = self.join_listed_tables(table.apply_alias(alias.as_ref())?, &select.from[1..])?;
        let mut scope = Scope::new(self, input.columns);
        (scope.input_order, scope.is_before_aggregation) = (input.order, true);
        let condition = scope.bind_expanded_condition(condition)?;
        Ok((scope.plan_filter(input.plan, condition, "WHERE")?, position))
    }

    fn collect_positions(&mut self, rows: LogicalPlan, position: Typed) -> Result<Relation> {
        let (mut definitions, column) = (Vec::new(), self.create_column("positions"));
        let bitmap_index = Typed::new(position.expr.clone() / lit(POSITIONS_PER_BITMAP), DataType::Int64);
        let bitmap_index = self.define_column(&bitmap_index, "bitmap_index", &mut definitions);
        let call = PrimitiveCall {
            function: Arc::clone(get_aggregate(ROW_SET_NAME)?),
            arguments: vec![position.expr],
            is_distinct: false,
            filter: None,
            return_type: DataType::BinaryView,
        };
        let mut scope = Scope::new(self, Vec::new());
        scope.aggregates.push((column.clone(), call));
        let grouping = Grouping::from_keys(vec![bitmap_index]);
        let (plan, _) = scope.plan_aggregation(plan::extend(rows, definitions)?, &grouping)?;
        let columns = vec![ScopeColumn::new("positions", Typed::from_column(column, DataType::BinaryView))];
        Ok(Relation { plan, columns, order: RowOrder::default() })
    }
}
