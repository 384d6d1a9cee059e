//! Handles the file types that SQL sees as another type, where the substitution would change a value.

use std::collections::HashMap;

use coldq_scan::{ParquetTable, SubstitutedType, format_uuid};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, ScalarValue, plan_err};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, lit};

pub(super) fn apply_substituted_types(plan: LogicalPlan) -> Result<LogicalPlan> {
    // The binder's column names are unique in the whole plan.
    let mut types: HashMap<Column, SubstitutedType> = HashMap::new();
    let rewrite_node = |node: LogicalPlan| {
        if let LogicalPlan::TableScan(scan) = &node
            && let Ok(provider) = source_as_provider(&scan.source)
            && let Some(table) = provider.downcast_ref::<ParquetTable>()
        {
            let columns = table.get_record().list_substituted_types().into_iter();
            types
                .extend(columns.map(|(name, file_type)| (Column::new(Some(scan.table_name.clone()), name), file_type)));
        }
        if types.is_empty() {
            return Ok(Transformed::no(node));
        }
        let (input_schema, names) = (merge_schema(&node.inputs()), NamePreserver::new(&node));
        let mut rewrite_expression = |expression: Expr| {
            let mut operand = None;
            expression.apply_children(|child| {
                operand = operand.take().or_else(|| types.get_key_value(child.try_as_col()?));
                Ok(TreeNodeRecursion::Continue)
            })?;
            match (&expression, operand) {
                (Expr::Alias(alias), Some((_, &file_type))) => {
                    types.insert(Column::new(alias.relation.clone(), &alias.name), file_type);
                }
                (Expr::BinaryExpr(_) | Expr::InList(_), Some((_, SubstitutedType::Uuid))) => {
                    return expression
                        .map_children(|child| Ok(Transformed::yes(normalize_uuid(&child).unwrap_or(child))));
                }
                (_, Some((column, SubstitutedType::ZonedTime))) if expression.get_type(&input_schema)?.is_string() => {
                    return plan_err!(
                        "column `{0}` is stored as TIME WITH TIME ZONE, which cannot be converted to text; \
                         declare it as a plain time with `coldq table add --type '{0}=TIME'`",
                        column.name
                    );
                }
                _ => {}
            }
            Ok(Transformed::no(expression))
        };
        node.map_expressions(|expression| {
            let name = names.save(&expression);
            Ok(expression.transform_up(&mut rewrite_expression)?.update_data(|expression| name.restore(expression)))
        })
    };
    Ok(plan.transform_up(rewrite_node)?.data)
}

/// Returns a literal with the text that a scan gives the UUID, which may have any case, hyphens and braces.
fn normalize_uuid(literal: &Expr) -> Option<Expr> {
    let digits = literal.as_literal()?.try_as_str()??.replace(['-', '{', '}'], "");
    let value = u128::from_str_radix(&digits, 16).ok().filter(|_| digits.len() == 32)?;
    Some(lit(ScalarValue::Utf8View(Some(format_uuid(&value.to_be_bytes())))))
}
