//! Handles the file types that SQL sees as another type, where the substitution would change a value.

use std::collections::HashMap;

use coldq_functions::get_kernel;
use coldq_scan::{ParquetTable, SubstitutedType};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, ScalarValue, plan_err};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, lit};

/// The substituted type of each column that has one, and the name of the stored column that it comes from.
type ColumnTypes = HashMap<Column, (String, SubstitutedType)>;

/// Returns the stored column and the type of `expression`, if its value is one of a column with a substituted type.
#[recursive::recursive]
fn find_type(expression: &Expr, types: &ColumnTypes, schema: &DFSchema) -> Option<(String, SubstitutedType)> {
    let sources = match expression {
        Expr::Column(column) => return types.get(column).cloned(),
        Expr::Alias(alias) => vec![&*alias.expr],
        Expr::AggregateFunction(call) => Vec::from_iter(call.params.args.first()),
        Expr::WindowFunction(call) => Vec::from_iter(call.params.args.first()),
        Expr::Case(case) => {
            case.when_then_expr.iter().map(|(_, result)| &**result).chain(case.else_expr.as_deref()).collect()
        }
        _ => Vec::new(),
    };
    sources.into_iter().find_map(|source| {
        find_type(source, types, schema).filter(|_| source.get_type(schema).ok() == expression.get_type(schema).ok())
    })
}

pub(super) fn apply_substituted_types(plan: LogicalPlan) -> Result<LogicalPlan> {
    // The binder's column names are unique in the whole plan.
    let mut types = ColumnTypes::new();
    let rewrite_node = |node: LogicalPlan| {
        if let LogicalPlan::TableScan(scan) = &node
            && let Ok(provider) = source_as_provider(&scan.source)
            && let Some(table) = provider.downcast_ref::<ParquetTable>()
        {
            for (name, file_type) in table.get_record().list_substituted_types() {
                types.insert(Column::new(Some(scan.table_name.clone()), name), (name.to_owned(), file_type));
            }
        }
        if types.is_empty() {
            return Ok(Transformed::no(node));
        }
        let (input_schema, names) = (merge_schema(&node.inputs()), NamePreserver::new(&node));
        let mut rewrite_expression = |expression: Expr| {
            let mut operand = None;
            expression.apply_children(|child| {
                operand = operand.take().or_else(|| find_type(child, &types, &input_schema));
                Ok(TreeNodeRecursion::Continue)
            })?;
            match (&expression, operand) {
                (Expr::Alias(alias), Some(source)) => {
                    types.insert(Column::new(alias.relation.clone(), &alias.name), source);
                }
                (Expr::BinaryExpr(_) | Expr::InList(_), Some((_, SubstitutedType::Uuid))) => {
                    return expression.map_children(|child| {
                        Ok(match find_type(&child, &types, &input_schema) {
                            Some(_) => Transformed::no(child),
                            None => Transformed::yes(
                                get_kernel("normalize_uuid")?.call(vec![child, lit(ScalarValue::Utf8View(None))]),
                            ),
                        })
                    });
                }
                (_, Some((name, SubstitutedType::ZonedTime))) if expression.get_type(&input_schema)?.is_string() => {
                    return plan_err!(
                        "column `{name}` is stored as TIME WITH TIME ZONE, which cannot be converted to text; \
                         declare it as a plain time with `coldq table add --type '{name}=TIME'`"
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
