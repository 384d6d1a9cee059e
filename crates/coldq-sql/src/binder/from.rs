//! The `FROM` clause: tables, table functions, subqueries and joins.

use std::sync::Arc;

use coldq_functions::row_order::VirtualColumn;
use coldq_functions::types::normalize_type;
use datafusion::arrow::datatypes::DataType;
use datafusion::catalog::TableProvider;
use datafusion::common::{Column, JoinType, Result, TableReference, not_impl_err, plan_datafusion_err, plan_err};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, Operator, cast};
use datafusion::sql::sqlparser::ast::{self, FunctionArg, FunctionArgExpr, JoinConstraint, JoinOperator, TableFactor};
use itertools::Itertools;

use super::function_call::split_function_name;
use super::random::{define_random_columns, inline_random_columns, reads_random_column};
use super::row_order::RowOrder;
use super::scope::{REFUSED_COLUMN, Scope, find_column};
use super::{Binder, Relation, ScopeColumn, is_same_name, plan};
use crate::file_tables::FileTable;
use crate::overloads::Typed;

const MAX_JOINED_TABLE_COUNT: usize = 64;

pub(super) fn check_table_count(from: &[ast::TableWithJoins]) -> Result<()> {
    if from.iter().map(|table| 1 + table.joins.len()).sum::<usize>() > MAX_JOINED_TABLE_COUNT {
        return plan_err!("FROM exceeds the limit of {MAX_JOINED_TABLE_COUNT} tables");
    }
    Ok(())
}

impl Relation {
    fn create_single_row() -> Self {
        Self { plan: plan::create_single_row(), columns: Vec::new(), order: RowOrder::default() }
    }

    /// Makes `column` of a table visible to `*`, as `name`.
    fn add_virtual_column(&mut self, column: VirtualColumn, name: &str) -> Result<()> {
        if find_column(&self.columns, None, name)?.is_some() {
            return plan_err!(
                "the option {} adds the column `{name}`, which the files have too",
                column.get_sql_name()
            );
        }
        let source = find_column(&self.columns[0].virtual_columns, None, column.get_sql_name())?;
        self.columns.extend(source.map(|source| ScopeColumn::new(name, source.value.clone())));
        Ok(())
    }

    /// Names the relation and its leading columns. A repeated column name gets a suffix: `a`, `a_1`.
    pub fn apply_alias(mut self, alias: Option<&ast::TableAlias>) -> Result<Self> {
        self.columns.retain(|column| !column.needs_qualifier);
        let new_names = alias.map_or(&[][..], |alias| &alias.columns);
        if new_names.len() > self.columns.len() {
            return plan_err!("an alias names {} columns, but its table has {}", new_names.len(), self.columns.len());
        }
        for index in 0..self.columns.len() {
            let base_name = new_names.get(index).map_or(&self.columns[index].name, |column| &column.name.value).clone();
            let mut candidates =
                [base_name.clone()].into_iter().chain((1..).map(|suffix| format!("{base_name}_{suffix}")));
            let name =
                candidates.find(|name| !self.columns[..index].iter().any(|earlier| is_same_name(&earlier.name, name)));
            let column = &mut self.columns[index];
            column.name = name.expect("the suffixes are unbounded");
            column.table_name = alias.map(|alias| alias.name.value.clone()).or(column.table_name.take());
            column.catalog_name.take_if(|_| alias.is_some());
        }
        Ok(self)
    }
}

/// A table function, which is bound as `unnest` of a list.
struct TableFunction<'t> {
    name: String,
    arguments: Vec<&'t ast::Expr>,
    alias: Option<&'t ast::TableAlias>,
    has_ordinality: bool,
}

impl<'t> TableFunction<'t> {
    fn from_factor(factor: &'t TableFactor) -> Option<Self> {
        let (name, arguments, alias, with_ordinality) = match factor {
            TableFactor::UNNEST { alias, array_exprs, with_offset: false, with_ordinality, .. } => {
                return Some(Self {
                    name: "unnest".to_owned(),
                    arguments: array_exprs.iter().collect(),
                    alias: alias.as_ref(),
                    has_ordinality: *with_ordinality,
                });
            }
            TableFactor::Table {
                name,
                alias,
                args: Some(ast::TableFunctionArgs { args, .. }),
                with_ordinality,
                sample: None,
                ..
            }
            | TableFactor::Function { name, args, alias, with_ordinality, .. } => (name, args, alias, with_ordinality),
            _ => return None,
        };
        let get_expr = |argument: &'t FunctionArg| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
            _ => None,
        };
        Some(Self {
            name: split_function_name(name).0,
            arguments: arguments.iter().map(get_expr).collect::<Option<_>>()?,
            alias: alias.as_ref(),
            has_ordinality: *with_ordinality,
        })
    }
}

impl Binder<'_> {
    pub(super) fn bind_from(&mut self, from: &[ast::TableWithJoins]) -> Result<Relation> {
        let Some((first, rest)) = from.split_first() else { return Ok(Relation::create_single_row()) };
        check_table_count(from)?;
        let relation = self.bind_joined_table(first)?;
        self.join_listed_tables(relation, rest)
    }

    /// Joins `relation` with the `tables` that follow it after commas.
    pub(super) fn join_listed_tables(
        &mut self,
        mut relation: Relation,
        tables: &[ast::TableWithJoins],
    ) -> Result<Relation> {
        for table in tables {
            relation = if table.joins.is_empty() {
                self.bind_join(relation, &table.relation, JoinType::Inner, &JoinConstraint::None, false)?
            } else {
                let right = self.bind_correlated(&relation.columns, |binder| binder.bind_joined_table(table))?;
                self.join_relations(relation, right, JoinType::Inner, &JoinConstraint::None, false)?
            };
        }
        Ok(relation)
    }

    fn bind_joined_table(&mut self, table: &ast::TableWithJoins) -> Result<Relation> {
        let mut relation = self.bind_table_factor(&table.relation)?;
        for join in &table.joins {
            let (join_type, constraint) = match &join.join_operator {
                JoinOperator::Join(on) | JoinOperator::Inner(on) | JoinOperator::CrossJoin(on) => (JoinType::Inner, on),
                JoinOperator::Left(on) | JoinOperator::LeftOuter(on) => (JoinType::Left, on),
                JoinOperator::Right(on) | JoinOperator::RightOuter(on) => (JoinType::Right, on),
                JoinOperator::FullOuter(on) => (JoinType::Full, on),
                JoinOperator::Semi(on) => (JoinType::LeftSemi, on),
                JoinOperator::Anti(on) => (JoinType::LeftAnti, on),
                _ => return not_impl_err!("`{join}`"),
            };
            if *constraint == JoinConstraint::None && !matches!(join.join_operator, JoinOperator::CrossJoin(_)) {
                return plan_err!("the join with {} needs ON or USING", join.relation);
            }
            // The token rewrite marks an ASOF join as global.
            relation = self.bind_join(relation, &join.relation, join_type, constraint, join.global)?;
        }
        Ok(relation)
    }

    pub(super) fn bind_table_factor(&mut self, factor: &TableFactor) -> Result<Relation> {
        if let TableFactor::Table { sample: Some(kind), .. } | TableFactor::Derived { sample: Some(kind), .. } = factor
            && let ast::TableSampleKind::AfterTableAlias(sample) = kind
            && let Some(quantity) = &sample.quantity
        {
            let mut whole_table = factor.clone();
            if let TableFactor::Table { sample, .. } | TableFactor::Derived { sample, .. } = &mut whole_table {
                *sample = None;
            }
            let relation = self.bind_table_factor(&whole_table)?;
            return self.sample_relation(relation, &quantity.value);
        }
        if let TableFactor::Table { name, alias, args: Some(arguments), with_ordinality: false, .. } = factor
            && let Some(relation) = self.call_table_macro(name, &arguments.args)?
        {
            return relation.apply_alias(alias.as_ref());
        }
        if let (Some(table), TableFactor::Table { alias, .. }) = (FileTable::from_factor(factor)?, factor) {
            let name = &table.source.table_name;
            let provider = self.tables.get(name);
            let provider = provider.ok_or_else(|| plan_datafusion_err!("the files `{name}` were not opened"))?;
            let mut relation = self.scan_table(name, provider)?;
            table.added_columns.iter().try_for_each(|(column, name)| relation.add_virtual_column(*column, name))?;
            if table.source.csv_options.is_some() {
                // The positions of CSV rows order them, but are not consecutive.
                relation.columns[0]
                    .virtual_columns
                    .retain(|column| column.name != VirtualColumn::Position.get_sql_name());
            }
            relation.columns.iter_mut().for_each(|column| column.table_name = Some(table.default_name.to_owned()));
            return relation.apply_alias(alias.as_ref());
        }
        if let Some(function) = TableFunction::from_factor(factor) {
            return self.bind_table_function(Relation::create_single_row(), &function);
        }
        match factor {
            TableFactor::Table { name, alias, args: None, version: None, sample: None, with_hints, .. }
                if with_hints.is_empty() =>
            {
                self.bind_table(name)?.apply_alias(alias.as_ref())
            }
            TableFactor::Derived { subquery, alias, sample: None, .. } => {
                self.bind_query(subquery)?.apply_alias(alias.as_ref())
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                let relation = self.bind_joined_table(table_with_joins)?;
                if alias.is_some() { relation.apply_alias(alias.as_ref()) } else { Ok(relation) }
            }
            TableFactor::Pivot { .. } | TableFactor::Unpivot { .. } => self.bind_pivot(factor),
            _ => not_impl_err!("the table expression `{factor}`"),
        }
    }

    pub(super) fn scan_table(&mut self, table_name: &str, provider: &Arc<dyn TableProvider>) -> Result<Relation> {
        let qualifier = TableReference::bare(self.create_column(table_name).name);
        let scan = LogicalPlanBuilder::scan(qualifier, provider_as_source(Arc::clone(provider)), None)?.build()?;
        let (mut columns, mut definitions) = (Vec::new(), Vec::new());
        let (mut virtual_columns, mut order) = (Vec::new(), RowOrder::default());
        // The schema of a local table says nothing about the shared table that it hides.
        let is_hidden = self.options.session.local_table_names.contains(&table_name.to_ascii_lowercase())
            && self.options.shared.tables.get(table_name).is_some_and(|shared| Arc::ptr_eq(shared, provider));
        let original_schema = self.options.original_schemas.get(table_name).filter(|_| !is_hidden);
        let mut original_fields = original_schema.into_iter().flat_map(|schema| schema.fields());
        let mut narrow_types = self.options.session.narrow_types.get(table_name).into_iter().flatten();
        for (column, field) in plan::list_columns(&scan).into_iter().zip(scan.schema().fields()) {
            if let Some(virtual_column) = VirtualColumn::from_field_name(field.name()) {
                let value = Typed::new(column, virtual_column.get_data_type());
                if virtual_column == VirtualColumn::Position {
                    order = RowOrder::from_values([value.clone()]);
                }
                // Other files than a partition's own decide these values, and so does the catalog's URL.
                let value = match self.resolver.is_in_materialized_view() {
                    true => Typed::from_column(Column::from_name(REFUSED_COLUMN), value.data_type),
                    false => value,
                };
                virtual_columns.push(ScopeColumn::new(virtual_column.get_sql_name(), value));
                continue;
            }
            let data_type = normalize_type(field.data_type());
            let expr = if data_type == *field.data_type() { column } else { cast(column, data_type.clone()) };
            let mut value = Typed::new(expr, data_type);
            if let Some(original) = original_fields.next() {
                value = self.resolver.restore_original_type(value, &normalize_type(original.data_type()))?;
            }
            if (self.options.type_rules.is_untyped_column)(provider.as_ref(), field.name()) {
                value = Typed::create_null(&DataType::Null)?;
            }
            let name = VirtualColumn::unescape_stored_name(field.name());
            let value = match narrow_types.next().filter(|narrow_type| **narrow_type != value.data_type) {
                Some(narrow_type) => self.define_narrowed_column(&value, narrow_type, name, &mut definitions)?,
                None => self.define_column(&value, name, &mut definitions),
            };
            columns.push(ScopeColumn { table_name: Some(table_name.to_owned()), ..ScopeColumn::new(name, value) });
        }
        if let Some(first) = columns.first_mut() {
            first.virtual_columns = virtual_columns;
        }
        Ok(Relation { plan: plan::extend(scan, definitions)?, columns, order })
    }

    /// Like `define_column`, for a column of a temporary table that holds a naive timestamp parameter. Every binding
    /// creates exactly one name, because conversions are matched by the names of their columns.
    fn define_narrowed_column(
        &mut self,
        value: &Typed,
        narrow_type: &DataType,
        name: &str,
        definitions: &mut Vec<Expr>,
    ) -> Result<Typed> {
        let is_narrowed = self.resolver.zone_choices.narrows_stored_values;
        let value = if is_narrowed { self.resolver.cast(value, narrow_type)? } else { value.clone() };
        let column = self.create_column(name);
        definitions.push(value.expr.alias(&column.name));
        Ok(Typed::from_column(column, value.data_type))
    }

    /// Adds the rows of `function` to each row of `input`, whose columns its arguments may read.
    fn bind_table_function(&mut self, mut input: Relation, function: &TableFunction) -> Result<Relation> {
        let mut scope = Scope::new(self, input.columns.clone());
        let mut arguments = scope.bind_all(function.arguments.iter().copied())?;
        let list = match function.name.as_str() {
            "unnest" if arguments.len() == 1 => arguments.remove(0),
            "range" | "generate_series" => scope.resolver.call_function(&function.name, &arguments)?,
            name => {
                return plan_err!("table function `{name}` is not supported; coldq reads only Parquet and CSV files");
            }
        };
        let is_alone = input.columns.is_empty() && !function.has_ordinality;
        let series = is_alone.then(|| scope.binder.generate_long_series(&function.name, &list)).transpose()?.flatten();
        let mut output = match series {
            Some(series) => series,
            None => {
                let mut columns = vec![ScopeColumn::new(&function.name, scope.register_unnest(&list)?)];
                if function.has_ordinality {
                    let position = scope.call_scalar_function("generate_subscripts", &[list, Typed::from_value(1)])?;
                    columns.push(ScopeColumn::new("ordinality", position));
                }
                let plan = scope.plan_unnesting(input.plan)?;
                Relation { plan, columns, order: input.order.break_ties(scope.input_order) }
            }
        };
        if let Some(alias) = function.alias.filter(|alias| alias.columns.is_empty()) {
            let column = &mut output.columns[0];
            column.second_name = Some(std::mem::replace(&mut column.name, alias.name.value.clone()));
        }
        output.columns.iter_mut().for_each(|column| column.table_name = Some(function.name.clone()));
        let mut output = output.apply_alias(function.alias)?;
        input.columns.append(&mut output.columns);
        Ok(Relation { columns: input.columns, ..output })
    }

    fn bind_join(
        &mut self,
        left: Relation,
        right: &TableFactor,
        join_type: JoinType,
        constraint: &JoinConstraint,
        is_asof: bool,
    ) -> Result<Relation> {
        let right_relation = self.bind_correlated(&left.columns, |binder| binder.bind_table_factor(right))?;
        if let Some(function) = TableFunction::from_factor(right)
            && *constraint == JoinConstraint::None
            && plan::list_outer_references(&right_relation.plan)
                .iter()
                .any(|column| plan::has_column(&left.plan, column))
        {
            return self.bind_table_function(left, &function);
        }
        self.join_relations(left, right_relation, join_type, constraint, is_asof)
    }

    fn join_relations(
        &mut self,
        left: Relation,
        right: Relation,
        join_type: JoinType,
        constraint: &JoinConstraint,
        is_asof: bool,
    ) -> Result<Relation> {
        let (mut left_plan, mut right_plan) = (left.plan, right.plan);
        let (mut left_columns, mut right_columns) = (left.columns, right.columns);
        let mut conditions = Vec::new();
        let shared_names: Vec<String> = match constraint {
            JoinConstraint::Using(names) => names.iter().map(|name| split_function_name(name).0).collect(),
            JoinConstraint::Natural => {
                let is_shared =
                    |column: &&ScopeColumn| right_columns.iter().any(|other| is_same_name(&other.name, &column.name));
                let names = left_columns.iter().filter(|column| !column.needs_qualifier).filter(is_shared);
                let names = names.map(|column| column.name.clone()).collect_vec();
                if names.is_empty() {
                    return plan_err!("the inputs of a NATURAL JOIN have no column name in common");
                }
                names
            }
            JoinConstraint::On(_) | JoinConstraint::None => Vec::new(),
        };
        for (index, name) in shared_names.iter().enumerate() {
            let operator = if is_asof && index + 1 == shared_names.len() { Operator::GtEq } else { Operator::Eq };
            conditions.push(self.merge_columns(name, operator, join_type, &mut left_columns, &mut right_columns)?);
        }
        let all_columns = [left_columns.as_slice(), &right_columns].concat();
        let mut scope = Scope::new(self, all_columns.clone());
        let (mut filter, mut pair_condition) = (None, None);
        if let JoinConstraint::On(condition) = constraint {
            let condition = scope.bind_condition(condition)?;
            if join_type == JoinType::Inner
                && !is_asof
                && (!scope.subqueries.is_empty() || reads_random_column(&condition))
            {
                filter = Some(condition);
            } else if !is_asof && scope.has_subquery_on_both_inputs(&condition, [&left_plan, &right_plan]) {
                pair_condition = Some(condition);
            } else {
                // The unread columns make decorrelation evaluate this join for each outer row.
                left_plan = define_random_columns(left_plan, &condition)?;
                (left_plan, right_plan) = scope.prepare_join_inputs(left_plan, right_plan, &condition)?;
                conditions.push(inline_random_columns(condition, [&left_plan, &right_plan])?);
            }
        }
        let mut plan = if is_asof {
            let condition = conditions.into_iter().reduce(Expr::and).unwrap_or_default();
            scope.binder.plan_asof_join((left_plan, &left.order), (right_plan, &right.order), condition, join_type)?
        } else if let Some(condition) = pair_condition {
            scope.join_through_pairs(left_plan, right_plan, join_type, condition)?
        } else {
            scope.binder.join_laterally(left_plan, right_plan, join_type, conditions)?
        };
        if let Some(filter) = filter {
            plan = scope.plan_filter(plan, filter, "ON")?;
        }
        Ok(match join_type {
            JoinType::LeftSemi | JoinType::LeftAnti => Relation { plan, columns: left_columns, order: left.order },
            _ if is_asof => Relation { plan, columns: all_columns, order: left.order },
            _ => Relation { plan, columns: all_columns, order: left.order.break_ties(right.order) },
        })
    }

    /// Replaces the two columns of `USING (name)` by one, at the position of the left one. Returns their comparison.
    fn merge_columns(
        &self,
        name: &str,
        operator: Operator,
        join_type: JoinType,
        left_columns: &mut Vec<ScopeColumn>,
        right_columns: &mut [ScopeColumn],
    ) -> Result<Expr> {
        let hide_column = |columns: &mut [ScopeColumn]| {
            let found = find_column(columns, None, name)?;
            let index = found.and_then(|column| columns.element_offset(column));
            let index = index
                .ok_or_else(|| plan_datafusion_err!("column `{name}` of USING is not in both inputs of the join"))?;
            columns[index].needs_qualifier = true;
            Result::<_>::Ok((index, columns[index].value.clone()))
        };
        let ((index, left), (_, right)) = (hide_column(left_columns)?, hide_column(right_columns)?);
        let condition = self.resolver.compare(&left, operator, &right)?.expr;
        let merged = match join_type {
            JoinType::Full => self.resolver.create_flat_coalesce(&[left, right])?,
            JoinType::Right => right,
            _ => left,
        };
        left_columns.insert(index, ScopeColumn::new(left_columns[index].name.clone(), merged));
        Ok(condition)
    }
}
