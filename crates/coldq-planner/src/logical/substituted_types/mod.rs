//! Handles the file types that SQL sees as another type, where the substitution would change a value.
//!
//! The binder knows only the substitutes. This pass follows each UUID and zoned time from its scan to the result.
//! Invariant: text that is compared or merged with a UUID is normalized first, so equal UUIDs have equal text.

mod expressions;
mod marks;
mod time_offsets;

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use coldq_encoding::SubstitutedTypes;
use coldq_scan::{ColumnSubstitution, ParquetTable};
use coldq_sql::{PlannedQuery, ResolvedPlan, TypeRules};
use datafusion::arrow::datatypes::DataType;
use datafusion::catalog::TableProvider;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, LogicalPlan, MaterializedCtePlan, Projection, TableScan, Values};
use itertools::Itertools;

use self::expressions::{Scope, is_marker, is_uuid_or_null_literal};
use self::marks::{Mark, Marks, format_masks, mark_merged_text, merge_marks, remove_uuid_marks};
use self::time_offsets::OffsetChecks;

/// The rows that a scan shares with the first input of an enclosing node.
#[derive(PartialEq, Eq, Hash)]
enum SharedRows {
    Materialized(u64),
    WorkTable(String),
}

/// The marks of each output column.
type ColumnMarks = Vec<Marks>;

struct PlanRewriter<'a> {
    offset_checks: &'a OffsetChecks,
    shared_marks: HashMap<SharedRows, ColumnMarks>,
}

/// Returns true if `test` holds for a subexpression of the node `plan`.
fn has_expression(plan: &LogicalPlan, test: impl Fn(&Expr) -> bool) -> Result<bool> {
    let mut is_found = false;
    plan.apply_expressions(|expression| {
        is_found |= expression.exists(|node| Ok(test(node)))?;
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(is_found)
}

/// Replaces the columns of `plan` by the results of `replace_column`, which gets the index of each.
fn replace_columns(
    plan: LogicalPlan,
    offset_checks: &OffsetChecks,
    replace_column: impl Fn(&Scope, usize, Expr) -> Result<Expr>,
) -> Result<LogicalPlan> {
    let scope = Scope { schema: plan.schema().as_ref().clone(), marks: HashMap::new(), offset_checks };
    let mut outputs = Vec::new();
    for (index, column) in plan.schema().columns().into_iter().enumerate() {
        outputs.push(match replace_column(&scope, index, Expr::Column(column.clone()))? {
            unchanged @ Expr::Column(_) => unchanged,
            replacement => replacement.alias_qualified(column.relation, column.name),
        });
    }
    if outputs.iter().all(|output| output.try_as_col().is_some()) {
        return Ok(plan);
    }
    Projection::try_new(outputs, Arc::new(plan)).map(LogicalPlan::Projection)
}

/// Normalizes the columns of each input of `plan` that have a UUID in `merged`.
fn unify_inputs(
    plan: LogicalPlan,
    input_marks: &[ColumnMarks],
    merged: &ColumnMarks,
    offset_checks: &OffsetChecks,
) -> Result<LogicalPlan> {
    let mut input_marks = input_marks.iter();
    let mut unify_input = |input| {
        let marks = input_marks.next().expect("each input has marks");
        replace_columns(input, offset_checks, |scope, index, column| {
            scope.convert_operand(column, &marks[index], &merged[index])
        })
    };
    Ok(plan.map_children(|input| unify_input(input).map(Transformed::yes))?.data)
}

/// Returns true if the column of `plan` at `index` is a constant NULL, which may have taken its type from another input.
#[recursive::recursive]
fn is_null_column(plan: &LogicalPlan, index: usize) -> bool {
    let is_null = |value: &Expr| value.as_literal().is_some_and(ScalarValue::is_null);
    let column = match plan {
        LogicalPlan::Union(union) => return union.inputs.iter().all(|input| is_null_column(input, index)),
        LogicalPlan::Values(rows) => return rows.values.iter().all(|row| is_null(&row[index])),
        LogicalPlan::Projection(projection) => projection.expr[index].clone().unalias(),
        _ => Expr::Column(Column::from(plan.schema().qualified_field(index))),
    };
    let is_null_in = |input: &LogicalPlan| {
        let index = column.try_as_col().and_then(|column| input.schema().maybe_index_of_column(column));
        index.is_some_and(|index| is_null_column(input, index))
    };
    is_null(&column) || plan.inputs().into_iter().any(is_null_in)
}

impl PlanRewriter<'_> {
    #[recursive::recursive]
    fn rewrite_plan(&mut self, plan: LogicalPlan) -> Result<(LogicalPlan, ColumnMarks)> {
        let mut shared_rows = match &plan {
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(table)) => {
                Some(SharedRows::Materialized(table.id().as_u64()))
            }
            LogicalPlan::RecursiveQuery(query) => Some(SharedRows::WorkTable(query.name.clone())),
            _ => None,
        };
        let mut input_marks = Vec::new();
        let rewrite_input = |input| {
            let (input, marks) = self.rewrite_plan(input)?;
            self.shared_marks.extend(shared_rows.take().map(|rows| (rows, marks.clone())));
            input_marks.push(marks);
            Ok(Transformed::yes(input))
        };
        let plan = plan.map_children(rewrite_input)?.data;
        let (column_count, offset_checks) = (plan.schema().fields().len(), self.offset_checks);
        let find_shared_marks = |rows| self.shared_marks.get(&rows).cloned();
        let marks = match &plan {
            LogicalPlan::TableScan(scan) => {
                match find_shared_marks(SharedRows::WorkTable(scan.table_name.table().into())) {
                    Some(marks) => marks,
                    None => return rewrite_scan(scan, offset_checks),
                }
            }
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) => {
                let marks = find_shared_marks(SharedRows::Materialized(scan.id().as_u64()));
                marks.unwrap_or_else(|| vec![Marks::new(); column_count])
            }
            LogicalPlan::Values(rows) => return rewrite_values(rows.clone(), offset_checks),
            LogicalPlan::Union(_) => {
                // As in DuckDB, a union that starts with a plain time is one, and drops the zone of later inputs.
                let merge_column = |index| {
                    let is_time = matches!(plan.schema().field(index).data_type(), DataType::Time64(_));
                    let marks = input_marks.iter().map(|marks: &ColumnMarks| &marks[index]).collect_vec();
                    let find_typed_input = || plan.inputs().into_iter().position(|input| !is_null_column(input, index));
                    let is_plain_time = is_time && find_typed_input().is_some_and(|first| marks[first].is_empty());
                    let mut merged = if is_plain_time { Marks::new() } else { merge_marks(marks.iter().copied()) };
                    for (input, marks) in plan.inputs().into_iter().zip(marks) {
                        if merged.contains(&Mark::Uuid) && !is_null_column(input, index) {
                            mark_merged_text(&mut merged, marks);
                        }
                    }
                    merged
                };
                let merged = (0..column_count).map(merge_column).collect();
                return Ok((unify_inputs(plan, &input_marks, &merged, offset_checks)?, merged));
            }
            // The first input fixes the types.
            LogicalPlan::RecursiveQuery(_) => {
                return Ok((
                    unify_inputs(plan, &input_marks, &input_marks[0], offset_checks)?,
                    input_marks.swap_remove(0),
                ));
            }
            _ => return rewrite_expressions(plan, input_marks, offset_checks),
        };
        Ok((plan, marks))
    }
}

fn rewrite_values(mut rows: Values, offset_checks: &OffsetChecks) -> Result<(LogicalPlan, ColumnMarks)> {
    let (scope, mut column_marks) =
        (Scope { schema: DFSchema::empty(), marks: HashMap::new(), offset_checks }, ColumnMarks::new());
    for index in 0..rows.schema.fields().len() {
        let entries = rows.values.iter_mut().map(|row| scope.rewrite_expression(std::mem::take(&mut row[index])));
        let entries: Vec<_> = entries.try_collect()?;
        let mut merged = merge_marks(entries.iter().map(|(_, marks)| marks));
        for (row, (entry, marks)) in rows.values.iter_mut().zip(entries) {
            if !is_uuid_or_null_literal(&entry) {
                mark_merged_text(&mut merged, &marks);
            }
            row[index] = scope.convert_operand(entry, &marks, &merged)?;
        }
        column_marks.push(merged);
    }
    Ok((LogicalPlan::Values(rows), column_marks))
}

fn list_scan_substitutions(scan: &TableScan) -> Vec<ColumnSubstitution> {
    let provider = source_as_provider(&scan.source).ok();
    let table = provider.as_ref().and_then(|provider| provider.downcast_ref::<ParquetTable>());
    table.map(ParquetTable::list_substitutions).unwrap_or_default()
}

fn rewrite_scan(scan: &TableScan, offset_checks: &OffsetChecks) -> Result<(LogicalPlan, ColumnMarks)> {
    let mut substitutions = list_scan_substitutions(scan);
    // The binder's scans have all columns, of which the virtual ones are last.
    substitutions.resize_with(scan.projected_schema.fields().len(), Default::default);
    let marks = std::iter::zip(&substitutions, scan.projected_schema.fields())
        .map(|(substitution, field)| {
            let mut marks = Mark::from_types(&substitution.types, field.name());
            if substitution.has_text_files {
                mark_merged_text(&mut marks, &Marks::new());
            }
            marks
        })
        .collect_vec();
    let normalize_column = |scope: &Scope, index: usize, column| match substitutions[index].has_text_files {
        true => scope.convert_operand(column, &remove_uuid_marks(&marks[index]), &marks[index]),
        false => Ok(column),
    };
    Ok((replace_columns(LogicalPlan::TableScan(scan.clone()), offset_checks, normalize_column)?, marks))
}

fn rewrite_expressions(
    plan: LogicalPlan,
    input_marks: Vec<ColumnMarks>,
    offset_checks: &OffsetChecks,
) -> Result<(LogicalPlan, ColumnMarks)> {
    let mut marks: HashMap<Column, Marks> = HashMap::new();
    for (input, input_marks) in plan.inputs().into_iter().zip(input_marks) {
        let marked_columns = input_marks.into_iter().enumerate().filter(|(_, marks)| !marks.is_empty());
        marks.extend(marked_columns.map(|(index, marks)| (input.schema().qualified_field(index).into(), marks)));
    }
    if marks.is_empty() && !offset_checks.is_enabled && !has_expression(&plan, is_marker)? {
        let column_count = plan.schema().fields().len();
        return Ok((plan, vec![Marks::new(); column_count]));
    }
    let mut scope = Scope { schema: merge_schema(&plan.inputs()), marks, offset_checks };
    let (names, mut defined_marks, mut plan) = (NamePreserver::new(&plan), Vec::new(), plan);
    if let LogicalPlan::AsOfJoin(join) = &mut plan {
        for (left, right) in &mut join.on {
            scope.unify_keys(left, right)?;
        }
    }
    let defines_columns =
        matches!(plan, LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_) | LogicalPlan::Window(_));
    let rewrite_expression = |expression: Expr| {
        let (name, column) = (names.save(&expression), defines_columns.then(|| expression.qualified_name()));
        let (expression, marks) = scope.rewrite_expression(expression)?;
        defined_marks.extend(column.map(|(relation, name)| (Column::new(relation, name), marks)));
        Ok(Transformed::yes(name.restore(expression)))
    };
    let plan = plan.map_expressions(rewrite_expression)?.data;
    scope.marks.extend(defined_marks);
    let marks =
        plan.schema().columns().iter().map(|column| scope.marks.get(column).cloned().unwrap_or_default()).collect();
    Ok((plan, marks))
}

/// Also returns the marks of each result column. `table_marks` are those of the table that the rows go into, if any.
fn rewrite_query(plan: &LogicalPlan, table_marks: &[Marks], time_zone: &str) -> Result<(LogicalPlan, ColumnMarks)> {
    let offset_checks = &OffsetChecks::new(plan, table_marks, time_zone)?;
    let run_pass = || {
        let (plan, marks) = PlanRewriter { offset_checks, shared_marks: HashMap::new() }.rewrite_plan(plan.clone())?;
        if table_marks.is_empty() {
            return Ok((plan, marks));
        }
        let check_column =
            |scope: &Scope, index: usize, column| scope.check_times(column, &marks[index], &table_marks[index]);
        Ok((replace_columns(plan, offset_checks, check_column)?, marks))
    };
    let result = run_pass();
    if result.is_ok() && offset_checks.has_checked_cast() { run_pass() } else { result }
}

/// Also returns the substituted types of each result column, which are `table_types` if the rows go into a table, and
/// whether its UUIDs may have other text.
pub(crate) fn apply_substituted_types(
    query: &PlannedQuery,
    table_types: Option<&[SubstitutedTypes]>,
) -> Result<(LogicalPlan, Vec<SubstitutedTypes>, Vec<bool>)> {
    let table_columns = table_types.unwrap_or_default().iter().zip(&query.column_names);
    let table_marks = table_columns.map(|(types, name)| Mark::from_types(types, name)).collect_vec();
    let (plan, marks) = rewrite_query(&query.plan, &table_marks, &query.time_zone)?;
    let list_stored_types = || marks.iter().map(|marks| marks.iter().map(Mark::get_stored_type).collect()).collect();
    let unchecked_flags = marks.iter().map(|marks| marks.contains(&Mark::UncheckedUuid)).collect();
    Ok((plan, table_types.map_or_else(list_stored_types, <[_]>::to_vec), unchecked_flags))
}

pub const TYPE_RULES: TypeRules = TypeRules { resolve_types, list_zoned_operands, is_untyped_column };

fn is_untyped_column(provider: &dyn TableProvider, name: &str) -> bool {
    provider.downcast_ref::<ParquetTable>().is_some_and(|table| table.get_record().is_untyped_column(name))
}

fn list_zoned_operands(plan: LogicalPlan) -> BTreeSet<u64> {
    let Some(mut offset_checks) = OffsetChecks::new(&plan, &[], "UTC").ok().filter(|checks| checks.is_enabled) else {
        return BTreeSet::new();
    };
    offset_checks.zoned_operand_ids = Some(RefCell::default());
    // The pass over the whole statement reports any error.
    let _ = PlanRewriter { offset_checks: &offset_checks, shared_marks: HashMap::new() }.rewrite_plan(plan);
    offset_checks.zoned_operand_ids.unwrap_or_default().into_inner()
}

/// The scans of the result show no substituted types, so a later pass leaves it as it is.
fn resolve_types(plan: LogicalPlan, time_zone: &str) -> Result<ResolvedPlan> {
    let (plan, marks) = rewrite_query(&plan, &[], time_zone)?;
    let hide_substitutions = |node: LogicalPlan| {
        let LogicalPlan::TableScan(scan) = &node else { return Ok(Transformed::no(node)) };
        let provider = source_as_provider(&scan.source).ok();
        let table = provider.as_ref().and_then(|provider| provider.downcast_ref::<ParquetTable>());
        let has_substitution = |table: &&ParquetTable| {
            table.list_substitutions().iter().flat_map(|column| &column.types).any(Option::is_some)
        };
        let Some(table) = table.filter(has_substitution) else { return Ok(Transformed::no(node)) };
        let source = provider_as_source(Arc::new(table.clone().with_substitutions(Vec::new())));
        Ok(Transformed::yes(LogicalPlan::TableScan(TableScan { source, ..scan.clone() })))
    };
    Ok((plan.transform_up(hide_substitutions)?.data, marks.iter().map(format_masks).collect()))
}
