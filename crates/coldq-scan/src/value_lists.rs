//! Unites two scans whose filters differ only in the values that they accept in one column, such as `venue = 'XNAS'`.

use std::sync::Arc;

use coldq_catalog::Containers;
use coldq_fragment::Expression;
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, InListExpr, Literal, in_list};
use datafusion::physical_expr::utils::reassign_expr_columns;
use itertools::Itertools;

use crate::definition::{Conjunct, ScanDefinition, create_schema};
use crate::planning::SplitSet;
use crate::{Split, TableScanExec};

pub struct UnitedScan {
    /// Has the rows and the output columns of both scans, and the column `column_name`.
    pub scan: TableScanExec,
    pub column_name: String,
    /// The literals that each scan accepts in that column.
    pub value_lists: [Vec<Expression>; 2],
}

/// Parses `column = literal` or `column IN (literals)`.
fn parse_value_list(conjunct: &Expression) -> Option<(&Column, Vec<Expression>)> {
    let (operand, values) = match conjunct.downcast_ref::<InListExpr>() {
        Some(list) => (!list.negated()).then(|| (list.expr(), list.list().to_vec()))?,
        None => {
            let equality = conjunct.downcast_ref::<BinaryExpr>().filter(|binary| *binary.op() == Operator::Eq)?;
            (equality.left(), vec![Arc::clone(equality.right())])
        }
    };
    let are_literals = !values.is_empty() && values.iter().all(|value| value.is::<Literal>());
    operand.downcast_ref().zip(are_literals.then_some(values))
}

fn get_extent(split: &Split) -> (u64, u64) {
    (split.file.first_position + split.first_row, split.row_count)
}

/// Adds the splits of `other` that `splits` lacks, if both have statistics of the same columns.
fn add_missing_splits(definition: &ScanDefinition, splits: &mut SplitSet, other: &TableScanExec) -> Result<()> {
    let has_same_columns = create_schema(&definition.columns) == create_schema(&other.definition.columns);
    let Some(planning) = other.planning.as_ref().filter(|_| has_same_columns) else { return Ok(()) };
    let offset = splits.containers.get_container_count();
    splits.containers = Containers::concatenate(&[splits.containers.clone(), planning.containers.clone()])?;
    splits
        .splits
        .extend(other.splits.iter().map(|split| Split { bounds_index: offset + split.bounds_index, ..split.clone() }));
    splits.splits.sort_by_key(get_extent);
    splits.splits.dedup_by_key(|split| get_extent(split));
    Ok(())
}

impl TableScanExec {
    /// Returns `None` unless both scans read one table, and their filters differ in exactly one list of values.
    pub fn unite_value_lists(&self, other: &Self) -> Result<Option<UnitedScan>> {
        let (conjuncts, other_conjuncts) = (&self.definition.conjuncts, &other.definition.conjuncts);
        let schema = create_schema(&self.definition.columns);
        let is_different = |(own, other): (&Conjunct, &Conjunct)| {
            !reassign_expr_columns(Arc::clone(&other.expression), &schema).is_ok_and(|other| *other == *own.expression)
        };
        let has_same_table =
            self.get_table().zip(other.get_table()).is_some_and(|(own, other)| Arc::ptr_eq(&own.record, &other.record));
        let Ok(index) = std::iter::zip(conjuncts, other_conjuncts).positions(is_different).exactly_one() else {
            return Ok(None);
        };
        let [Some((column, values)), Some((other_column, other_values))] =
            [conjuncts, other_conjuncts].map(|conjuncts| parse_value_list(&conjuncts[index].expression))
        else {
            return Ok(None);
        };
        let (all_values, data_type) = (
            values.iter().chain(&other_values).unique().cloned().collect_vec(),
            schema.field(column.index()).data_type(),
        );
        let has_column_type =
            |value: &Expression| value.data_type(&schema).is_ok_and(|value_type| value_type == *data_type);
        if !has_same_table
            || conjuncts.len() != other_conjuncts.len()
            || column.name() != other_column.name()
            || !all_values.iter().all(has_column_type)
        {
            return Ok(None);
        }
        // A split that satisfies a conjunct also satisfies its replacement.
        let widen_scan = |scan: &Self, column: &Column, other: &Self| {
            scan.replan_scan(|definition, splits| {
                let list =
                    in_list(Arc::new(column.clone()), all_values.clone(), &false, &create_schema(&definition.columns))?;
                definition.conjuncts[index] = Conjunct::new(list);
                if !definition.projection.contains(&column.index()) {
                    definition.projection.push(column.index());
                }
                add_missing_splits(definition, splits, other)
            })
        };
        let scan = widen_scan(self, column, other)?.merge_columns(&widen_scan(other, other_column, self)?)?;
        // One scan may have a whole file, and the other its row groups.
        let has_disjoint_splits = |scan: &Self| {
            scan.splits
                .iter()
                .map(get_extent)
                .tuple_windows()
                .all(|((start, row_count), next)| start + row_count <= next.0)
        };
        let (column_name, value_lists) = (column.name().to_owned(), [values, other_values]);
        Ok(scan.filter(has_disjoint_splits).map(|scan| UnitedScan { scan, column_name, value_lists }))
    }
}
