//! Refuses the clauses that sqlparser accepts and that the binder would not apply.
//!
//! Invariant: every parsed clause is applied or refused. No pattern here has `..`, so the compiler reports each field
//! that a new version of sqlparser adds. A field that is matched by `_` is read by the binder, or has no meaning.

use std::fmt::Display;
use std::ops::ControlFlow;

use datafusion::common::{DataFusionError, Result, not_impl_err, plan_err};
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, Expr, FunctionArg, FunctionArgExpr, FunctionArgumentClause, Statement, TableFactor, Visit,
    Visitor,
};
use itertools::Itertools;

pub(super) fn check_clauses(node: &impl Visit) -> Result<()> {
    node.visit(&mut ClauseChecker).break_value().map_or(Ok(()), Err)
}

struct ClauseChecker;

macro_rules! check_nodes {
    ($($method:ident: $node:ty => $check:ident),* $(,)?) => {$(
        fn $method(&mut self, node: &$node) -> ControlFlow<DataFusionError> {
            $check(node).map_or_else(ControlFlow::Break, ControlFlow::Continue)
        }
    )*};
}

impl Visitor for ClauseChecker {
    type Break = DataFusionError;

    check_nodes!(
        pre_visit_statement: Statement => check_statement,
        pre_visit_query: ast::Query => check_query,
        pre_visit_select: ast::Select => check_select,
        pre_visit_table_factor: TableFactor => check_table_factor,
        pre_visit_expr: Expr => check_expr,
    );
}

fn require_supported(is_supported: bool, node: &impl Display) -> Result<()> {
    if is_supported { Ok(()) } else { not_impl_err!("a clause or modifier of `{node}`") }
}

/// One of two definitions with the same name would be ignored.
pub(super) fn require_unique<'n>(kind: &str, names: impl IntoIterator<Item = &'n ast::Ident>) -> Result<()> {
    match names.into_iter().duplicates_by(|name| name.value.to_ascii_lowercase()).next() {
        Some(name) => plan_err!("the {kind} `{}` is given twice", name.value),
        None => Ok(()),
    }
}

fn check_statement(statement: &Statement) -> Result<()> {
    let is_supported = match statement {
        Statement::Explain {
            describe_alias: _,
            analyze: _,
            verbose,
            query_plan,
            estimate,
            statement: _,
            format,
            options,
        } => {
            let is_analyze = |ast::UtilityOption { name, arg }: &ast::UtilityOption| {
                name.value.eq_ignore_ascii_case("analyze") && arg.as_ref().is_none_or(|arg| arg.to_string() == "true")
            };
            !(*verbose || *query_plan || *estimate) && format.is_none() && options.iter().flatten().all(is_analyze)
        }
        Statement::ShowTables { show_options, .. } => {
            let qualifier = show_options.show_in.as_ref().and_then(|clause| clause.parent_name.as_ref());
            let source = qualifier.map(|name| format!(" FROM {name}")).unwrap_or_default();
            statement.to_string() == format!("SHOW TABLES{source}")
        }
        _ => true,
    };
    require_supported(is_supported, statement)
}

fn check_query(query: &ast::Query) -> Result<()> {
    let ast::Query {
        with,
        body: _,
        order_by,
        limit_clause,
        fetch,
        locks,
        for_clause,
        settings,
        format_clause,
        pipe_operators,
    } = query;
    let has_no_option = for_clause.is_none() && settings.is_none() && format_clause.is_none();
    require_supported(has_no_option && locks.is_empty() && pipe_operators.is_empty(), query)?;
    if fetch.is_some() && matches!(limit_clause, Some(ast::LimitClause::LimitOffset { limit: Some(_), .. })) {
        return plan_err!("a query cannot have both LIMIT and FETCH");
    }
    if let Some(ast::With { with_token: _, recursive: _, cte_tables }) = with {
        require_unique("WITH table", cte_tables.iter().map(|table| &table.alias.name))?;
        for table @ ast::Cte { alias, query: _, from, materialized: _, closing_paren_token: _ } in cte_tables {
            require_supported(from.is_none(), table)?;
            check_alias(alias)?;
        }
    }
    let Some(clause @ ast::OrderBy { kind, interpolate }) = order_by else { return Ok(()) };
    require_supported(interpolate.is_none(), clause)?;
    match kind {
        ast::OrderByKind::All(options) => require_supported(has_plain_direction(options), clause),
        ast::OrderByKind::Expressions(keys) => check_sort_keys(keys),
    }
}

fn has_plain_direction(ast::OrderByOptions { sort, nulls_first: _ }: &ast::OrderByOptions) -> bool {
    matches!(sort, None | Some(ast::OrderBySort::Asc | ast::OrderBySort::Desc))
}

fn check_sort_keys(keys: &[ast::OrderByExpr]) -> Result<()> {
    keys.iter().try_for_each(|key @ ast::OrderByExpr { expr: _, options, with_fill }| {
        require_supported(with_fill.is_none() && has_plain_direction(options), key)
    })
}

fn check_alias(alias @ ast::TableAlias { explicit: _, name: _, columns, at }: &ast::TableAlias) -> Result<()> {
    let is_untyped = |ast::TableAliasColumnDef { name: _, data_type }: &_| data_type.is_none();
    require_supported(at.is_none() && columns.iter().all(is_untyped), alias)
}

fn check_select(select: &ast::Select) -> Result<()> {
    let ast::Select {
        select_token: _,
        optimizer_hints: _,
        distinct: _,
        select_modifiers,
        top,
        top_before_distinct: _,
        projection,
        exclude,
        into,
        from,
        lateral_views,
        prewhere,
        selection: _,
        connect_by,
        group_by,
        cluster_by,
        distribute_by,
        sort_by,
        having: _,
        named_window,
        qualify: _,
        window_before_qualify: _,
        value_table_mode,
        flavor: _,
    } = select;
    let (ast::GroupByExpr::All(group_modifiers) | ast::GroupByExpr::Expressions(_, group_modifiers)) = group_by;
    // `sort_by` holds the call that stands for `USING SAMPLE`.
    let is_supported = sort_by.iter().all(|sample| sample.options == ast::OrderByOptions::default())
        && (select_modifiers.is_none() && top.is_none() && exclude.is_none() && into.is_none())
        && (prewhere.is_none() && value_table_mode.is_none() && lateral_views.is_empty() && connect_by.is_empty())
        && (cluster_by.is_empty() && distribute_by.is_empty() && group_modifiers.is_empty());
    require_supported(is_supported, select)?;
    for item in projection {
        match item {
            ast::SelectItem::Wildcard(options) | ast::SelectItem::QualifiedWildcard(_, options) => check_star(options)?,
            _ => {}
        }
    }
    require_unique("window", named_window.iter().map(|definition| &definition.0))?;
    for ast::NamedWindowDefinition(_, window) in named_window {
        if let ast::NamedWindowExpr::WindowSpec(window) = window {
            check_window(window)?;
        }
    }
    from.iter().try_for_each(check_joins)
}

fn check_star(options: &ast::WildcardAdditionalOptions) -> Result<()> {
    let ast::WildcardAdditionalOptions {
        wildcard_token: _,
        opt_ilike,
        opt_exclude: _,
        opt_except,
        opt_replace,
        opt_rename,
        opt_alias,
    } = options;
    if opt_ilike.is_some() || opt_except.is_some() || opt_alias.is_some() {
        return not_impl_err!("`*{options}`");
    }
    if let Some(ast::RenameSelectItem::Multiple(renames)) = opt_rename {
        require_unique("renamed column", renames.iter().map(|rename| &rename.ident))?;
    }
    let replacements = opt_replace.iter().flat_map(|replace| &replace.items);
    require_unique("replaced column", replacements.map(|replacement| &replacement.column_name))
}

fn check_window(window: &ast::WindowSpec) -> Result<()> {
    let ast::WindowSpec { window_name: _, partition_by: _, order_by, window_frame: _ } = window;
    check_sort_keys(order_by)
}

fn check_joins(ast::TableWithJoins { relation: _, joins }: &ast::TableWithJoins) -> Result<()> {
    use ast::JoinOperator::{Anti, FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter, Semi};
    for join @ ast::Join { relation: _, global: _, join_operator } in joins {
        if let Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on) | FullOuter(on) | Semi(on)
        | Anti(on) = join_operator
            && let ast::JoinConstraint::Using(names) = on
        {
            require_supported(names.iter().all(|name| name.0.len() == 1), join)?;
        }
    }
    Ok(())
}

/// The parser ends each sample with `OFFSET 0`, so that a following `OFFSET` belongs to the query.
fn is_rewritten_sample(kind: &ast::TableSampleKind) -> bool {
    let ast::TableSampleKind::AfterTableAlias(sample) = kind else { return false };
    let ast::TableSample { modifier, name, quantity, seed, bucket, offset } = &**sample;
    *modifier == ast::TableSampleModifier::TableSample
        && (name.is_none() && seed.is_none() && bucket.is_none())
        && matches!(quantity, Some(ast::TableSampleQuantity { parenthesized: _, value: _, unit: None }))
        && offset.as_ref().is_some_and(|offset| offset.to_string() == "0")
}

fn check_table_factor(factor: &TableFactor) -> Result<()> {
    let (is_supported, alias) = match factor {
        TableFactor::Table {
            name: _,
            alias,
            args,
            with_hints,
            version,
            with_ordinality,
            partitions,
            json_path,
            sample,
            index_hints,
        } => {
            let has_valid_arguments = match args {
                Some(ast::TableFunctionArgs { args, settings }) => {
                    check_arguments(args).map(|()| settings.is_none())?
                }
                None => !with_ordinality,
            };
            let has_no_hint = with_hints.is_empty() && partitions.is_empty() && index_hints.is_empty();
            let is_plain = has_no_hint && version.is_none() && json_path.is_none();
            (has_valid_arguments && is_plain && sample.iter().all(is_rewritten_sample), alias)
        }
        TableFactor::Derived { lateral: _, subquery: _, alias, sample } => {
            (sample.iter().all(is_rewritten_sample), alias)
        }
        TableFactor::Function { lateral: _, name: _, args, with_ordinality: _, alias } => {
            (check_arguments(args).map(|()| true)?, alias)
        }
        TableFactor::UNNEST { alias, array_exprs: _, with_offset, with_offset_alias, with_ordinality: _ } => {
            (!with_offset && with_offset_alias.is_none(), alias)
        }
        TableFactor::NestedJoin { table_with_joins, alias } => (check_joins(table_with_joins).map(|()| true)?, alias),
        TableFactor::Pivot {
            table: _,
            aggregate_functions: _,
            value_column: _,
            value_source: _,
            default_on_null,
            alias,
        } => (default_on_null.is_none(), alias),
        TableFactor::Unpivot { table: _, value: _, name: _, columns: _, null_inclusion: _, alias } => (true, alias),
        _ => return not_impl_err!("the table expression `{factor}`"),
    };
    require_supported(is_supported, factor)?;
    alias.iter().try_for_each(check_alias)
}

/// Returns the left operand of a comparison.
fn find_compared_operand(expr: &Expr) -> Option<&Expr> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    match expr {
        Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right: _ } => Some(left),
        _ => None,
    }
}

/// Whether `expr` compares the result of a comparison of the same precedence that is not in parentheses.
fn is_chained_comparison(expr: &Expr) -> bool {
    match expr {
        Expr::IsDistinctFrom(left, _) | Expr::IsNotDistinctFrom(left, _) => {
            matches!(**left, Expr::IsDistinctFrom(_, _) | Expr::IsNotDistinctFrom(_, _))
        }
        Expr::Between { expr: left, negated: _, low: _, high: _ } => matches!(**left, Expr::Between { .. }),
        _ => find_compared_operand(expr).and_then(find_compared_operand).is_some(),
    }
}

/// Whether an operator directly follows `ANY (list)` or `ALL (list)`, and DuckDB would apply it to the list.
fn continues_quantified_list(expr: &Expr) -> bool {
    let left = match expr {
        Expr::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. } => return false,
        Expr::BinaryOp { left, .. } if find_compared_operand(expr).is_none() => left,
        Expr::AnyOp { left, .. } | Expr::AllOp { left, .. } => left,
        Expr::Cast { kind: ast::CastKind::DoubleColon, expr: left, .. } => left,
        _ => return false,
    };
    matches!(&**left, Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } if !matches!(**right, Expr::Subquery(_)))
}

fn check_expr(expr: &Expr) -> Result<()> {
    let is_supported = match expr {
        _ if is_chained_comparison(expr) => {
            return plan_err!("`{expr}` chains comparisons; combine them with AND, or add parentheses");
        }
        _ if continues_quantified_list(expr) => {
            return plan_err!("`{expr}` has an operator after the list of ANY or ALL; add parentheses");
        }
        Expr::Function(function) => return check_function(function),
        Expr::Lambda(ast::LambdaFunction { params, body: _, syntax: _ }) => {
            require_unique("parameter", params.iter().map(|parameter| &parameter.name))?;
            params.iter().all(|ast::LambdaFunctionParameter { name: _, data_type }| data_type.is_none())
        }
        Expr::Interval(ast::Interval {
            value: _,
            leading_field: _,
            leading_precision,
            last_field,
            fractional_seconds_precision,
        }) => leading_precision.is_none() && last_field.is_none() && fractional_seconds_precision.is_none(),
        Expr::Cast { kind, expr: _, data_type: _, format } => *kind != ast::CastKind::SafeCast && format.is_none(),
        Expr::TypedString(ast::TypedString { data_type: _, value: _, uses_odbc_syntax }) => !uses_odbc_syntax,
        Expr::Substring { expr: _, substring_from, substring_for, special: _, shorthand: _ } => {
            substring_from.is_some() || substring_for.is_some()
        }
        _ => true,
    };
    require_supported(is_supported, expr)
}

fn check_arguments(arguments: &[FunctionArg]) -> Result<()> {
    let mut names = Vec::new();
    for argument in arguments {
        match argument {
            FunctionArg::Named { name, arg: _, operator: _ } => names.push(name),
            FunctionArg::Unnamed(FunctionArgExpr::WildcardWithOptions(options)) => check_star(options)?,
            FunctionArg::Unnamed(FunctionArgExpr::Wildcard) if arguments.len() > 1 => {
                return plan_err!("`*` must be the only argument of a call");
            }
            FunctionArg::Unnamed(_) => {}
            FunctionArg::ExprNamed { name: _, arg: _, operator: _ } => {
                return not_impl_err!("the argument `{argument}`");
            }
        }
    }
    require_unique("argument", names)
}

fn check_function(function: &ast::Function) -> Result<()> {
    let ast::Function { name: _, uses_odbc_syntax, parameters, args, within_group, filter, null_treatment, over } =
        function;
    let (mut order_count, mut null_treatment_count) =
        (usize::from(!within_group.is_empty()), usize::from(null_treatment.is_some()));
    match args {
        ast::FunctionArguments::List(ast::FunctionArgumentList { duplicate_treatment: _, args, clauses }) => {
            check_arguments(args)?;
            for clause in clauses {
                match clause {
                    FunctionArgumentClause::OrderBy(keys) => order_count += check_sort_keys(keys).map(|()| 1)?,
                    FunctionArgumentClause::IgnoreOrRespectNulls(_) => null_treatment_count += 1,
                    _ => return not_impl_err!("the clause `{clause}` in a call"),
                }
            }
        }
        ast::FunctionArguments::None | ast::FunctionArguments::Subquery(_) => {
            require_supported(order_count == 0 && filter.is_none() && over.is_none(), function)?;
        }
    }
    if order_count > 1 {
        return plan_err!("`{function}` has both ORDER BY and WITHIN GROUP");
    }
    if null_treatment_count > usize::from(over.is_some()) {
        return plan_err!("`{function}` takes no IGNORE NULLS or RESPECT NULLS; only a window function does");
    }
    if let Some(ast::WindowType::WindowSpec(window)) = over {
        check_window(window)?;
    }
    check_sort_keys(within_group)?;
    require_supported(!uses_odbc_syntax && *parameters == ast::FunctionArguments::None, function)
}
