//! Recognizes a scan that would read far fewer bytes if `table optimize` sorted its table by a column of its filter.

use coldq_catalog::{TableColumn, TableOrder};
use coldq_fragment::Expression;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, InListExpr};

use crate::TableScanExec;
use crate::pruning::get_literal;

/// A smaller scan takes about a second in any order.
const MIN_ROW_COUNT: u64 = 50_000_000;
/// The most of a column's distinct values that a filter may select.
const MAX_VALUE_FRACTION: f64 = 0.1;

#[derive(Debug, Clone)]
pub struct SortAdvice {
    pub table_name: String,
    pub byte_count: u64,
    /// The column of which the scan needs few values.
    pub column_name: String,
    /// `None` if the table's stored order suits, so that only new files are unsorted.
    pub order: Option<TableOrder>,
}

/// Returns the index of the column that `condition` limits to some constants, and their number.
fn count_selected_values(condition: &Expression) -> Option<(usize, usize)> {
    let find_column = |operand: &Expression| Some(operand.downcast_ref::<Column>()?.index());
    if let Some(in_list) = condition.downcast_ref::<InListExpr>().filter(|in_list| !in_list.negated()) {
        return Some((find_column(in_list.expr())?, in_list.len()));
    }
    let binary = condition.downcast_ref::<BinaryExpr>()?;
    match binary.op() {
        Operator::Eq => get_literal(binary.right()).and(find_column(binary.left())).map(|index| (index, 1)),
        Operator::Or => {
            let (left, right) = (count_selected_values(binary.left())?, count_selected_values(binary.right())?);
            (left.0 == right.0).then_some((left.0, left.1 + right.1))
        }
        _ => None,
    }
}

impl TableScanExec {
    /// Returns `None` also if the user has chosen another order for the table.
    pub fn find_sort_advice(&self) -> Option<SortAdvice> {
        let (table, definition) = (self.get_table()?, &self.definition);
        let can_be_optimized = table.is_in_catalog && table.record.check_is_writable().is_ok();
        if self.get_row_count() < MIN_ROW_COUNT || definition.limit.is_some() || !can_be_optimized {
            return None;
        }
        let is_selective = |(column, value_count): &(&TableColumn, usize)| {
            column.distinct_count_hint.is_some_and(|count| *value_count as f64 <= MAX_VALUE_FRACTION * count as f64)
        };
        let (column, _) = (definition.conjuncts.iter())
            .filter_map(|conjunct| count_selected_values(&conjunct.expression))
            .map(|(index, value_count)| (&definition.columns[index], value_count))
            .filter(|(column, _)| !column.is_partition && !column.data_type.is_temporal())
            .filter(is_selective)
            .max_by_key(|(column, value_count)| {
                column.distinct_count_hint.unwrap_or(0) / *value_count.max(&1) as u64
            })?;
        let stored_order = table.record.settings.order.as_ref();
        if definition.sort_hint.first() == Some(&column.name)
            || stored_order.is_some_and(|order| order.sort_columns.first() != Some(&column.name))
        {
            return None;
        }
        let columns = table.record.columns.iter();
        let is_time =
            |other: &&TableColumn| other.data_type.is_temporal() && definition.sort_hint.contains(&other.name);
        let time = columns.clone().filter(|other| !other.is_partition).find(is_time);
        let partition = columns.filter(|other| other.is_partition).min_by_key(|other| !other.data_type.is_temporal());
        let order = TableOrder {
            partition_columns: Vec::from_iter(partition.or(time).map(|other| other.name.clone())),
            sort_columns: [column].into_iter().chain(time).map(|other| other.name.clone()).collect(),
        };
        Some(SortAdvice {
            table_name: table.name.clone(),
            byte_count: self.get_byte_count(),
            column_name: column.name.clone(),
            order: stored_order.is_none().then_some(order),
        })
    }
}
