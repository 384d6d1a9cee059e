//! `GROUP BY`, grouping sets and the aggregate node.

use std::collections::HashMap;

use coldq_functions::types::{BIGINT, DOUBLE, has_interval};
use datafusion::common::{Column, JoinType, Result, not_impl_err, plan_datafusion_err, plan_err};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, GroupingSet, LogicalPlan, lit};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;

use super::expression::remove_parentheses;
use super::function_call::{BoundCall, find_marked_arguments};
use super::grouping_keys::{KeyOrigin, is_name, normalize_spelling};
use super::key_columns::KeyColumns;
use super::redundant_aggregates::is_derived_key;
use super::row_order::RowOrder;
use super::scope::Scope;
use super::select_list::Position;
use super::{is_same_name, plan};
use crate::overloads::aggregate::PrimitiveCall;
use crate::overloads::{Arithmetic, Typed};

const MAX_GROUPING_SET_COUNT: usize = 4096;

/// The keys of a `GROUP BY`, and each grouping set as indices of keys. A plain `GROUP BY` has one set.
pub(super) struct Grouping {
    pub keys: Vec<Typed>,
    sets: Vec<Vec<usize>>,
    /// That of each key, if the text has a list of keys.
    pub origins: Vec<KeyOrigin>,
}

impl Grouping {
    pub fn from_keys(keys: Vec<Typed>) -> Self {
        Self { sets: vec![(0..keys.len()).collect()], keys, origins: Vec::new() }
    }

    pub fn has_several_sets(&self) -> bool {
        self.sets.len() > 1
    }
}

pub(super) fn create_call((column, call): (Column, PrimitiveCall)) -> Expr {
    let filter = call.filter.map(Box::new);
    let function = AggregateFunction::new_udf(call.function, call.arguments, call.is_distinct, filter, vec![], None);
    Expr::AggregateFunction(function).alias(column.name)
}

/// Returns an element of `GROUPING SETS` as one of `GROUP BY`. sqlparser takes `ROLLUP` and `CUBE` there for calls.
fn convert_grouping_set(list: &[ast::Expr]) -> ast::Expr {
    let find_lists = |name| {
        let list_keys = |argument: &ast::Expr| match argument {
            ast::Expr::Tuple(keys) => keys.clone(),
            key => vec![key.clone()],
        };
        Some(find_marked_arguments(list.iter().exactly_one().ok()?, name)?.into_iter().map(list_keys).collect())
    };
    let nested = find_lists("rollup").map(ast::Expr::Rollup).or_else(|| find_lists("cube").map(ast::Expr::Cube));
    nested.unwrap_or_else(|| ast::Expr::Tuple(list.to_vec()))
}

impl Scope<'_, '_> {
    /// Returns `None` without a `GROUP BY` clause.
    pub fn bind_group_by(&mut self, group_by: &ast::GroupByExpr) -> Result<Option<Grouping>> {
        let elements = match group_by {
            ast::GroupByExpr::All(_) => {
                let values = self.items.iter().map(|item| &item.value);
                let keys = values.filter(|value| self.reads_input_row(&value.expr) && !self.has_aggregate(&value.expr));
                let keys: Vec<Typed> = keys.filter(|value| !self.has_window(&value.expr)).cloned().collect();
                return Ok((!keys.is_empty()).then(|| Grouping::from_keys(keys)));
            }
            ast::GroupByExpr::Expressions(elements, _) => elements,
        };
        super::check_count("keys of GROUP BY", elements.len(), super::MAX_KEY_COUNT)?;
        let mut grouping = Grouping { keys: Vec::new(), sets: vec![Vec::new()], origins: Vec::new() };
        for element in elements {
            let sets = self.bind_grouping_element(element, &mut grouping)?;
            if grouping.sets.len() * sets.len() > MAX_GROUPING_SET_COUNT {
                return plan_err!("GROUP BY exceeds the limit of {MAX_GROUPING_SET_COUNT} grouping sets");
            }
            let combinations = grouping.sets.iter().cartesian_product(&sets);
            grouping.sets =
                combinations.map(|(left, right)| left.iter().chain(right).copied().unique().collect()).collect();
        }
        // Binding folds constants and drops casts that change nothing, so references to such keys would be ambiguous.
        for (index, (key, origin)) in grouping.keys.iter().zip(&grouping.origins).enumerate() {
            if grouping.sets.iter().all(|set| set.contains(&index)) {
                continue;
            }
            if key.expr.as_literal().is_some() {
                return not_impl_err!("a constant key that is not in every grouping set; define it in a subquery");
            }
            if !origin.syntax.iter().map(|expr| (!is_name(expr)).then(|| normalize_spelling(expr))).all_equal() {
                return not_impl_err!("grouping sets with both a key and an expression that equals it");
            }
            let is_merged = self.columns.iter().any(|column| column.needs_qualifier && column.value.expr == key.expr);
            let is_qualified = |expr| matches!(remove_parentheses(expr), ast::Expr::CompoundIdentifier(_));
            if is_merged && !origin.syntax.iter().map(is_qualified).all_equal() {
                return not_impl_err!("grouping sets with both a column of USING and the input that equals it");
            }
        }
        Ok((!elements.is_empty()).then_some(grouping))
    }

    /// Returns the index in `grouping` of the key `expr`, which it adds if it is new.
    fn bind_grouping_key(&mut self, expr: &ast::Expr, grouping: &mut Grouping) -> Result<usize> {
        let (key, referenced_index) = match self.bind_item_position(expr, "GROUP BY")? {
            Position::Item(index) => (self.items[index].value.clone(), Some(index)),
            Position::Literal | Position::Expression => {
                let key = self.bind_expr(expr)?;
                let alias_index = match remove_parentheses(expr) {
                    ast::Expr::Identifier(name)
                        if !self.iterate_inputs().any(|input| is_same_name(&input.name, &name.value)) =>
                    {
                        self.items
                            .iter()
                            .rposition(|item| is_same_name(&item.name, &name.value) && item.value.expr == key.expr)
                    }
                    _ => None,
                };
                (key, alias_index)
            }
        };
        let mut equal_items = self.items.iter().enumerate().filter(|(_, item)| item.value.expr == key.expr);
        let equal_item = equal_items.clone().rfind(|(_, item)| !item.is_alias).or_else(|| equal_items.next_back());
        let item_index = referenced_index.or(equal_item.map(|(index, _)| index));
        let mut existing_keys = grouping.keys.iter().zip(&grouping.origins);
        let index = existing_keys.position(|(other, origin)| other.expr == key.expr && origin.item_index == item_index);
        let index = index.unwrap_or_else(|| {
            grouping.keys.push(key);
            grouping.origins.push(KeyOrigin { item_index, is_item_reference: false, syntax: Vec::new() });
            grouping.keys.len() - 1
        });
        grouping.origins[index].is_item_reference |= referenced_index.is_some();
        grouping.origins[index].syntax.extend(referenced_index.is_none().then(|| expr.clone()));
        Ok(index)
    }

    fn bind_grouping_element(&mut self, element: &ast::Expr, grouping: &mut Grouping) -> Result<Vec<Vec<usize>>> {
        let mut bind_lists = |lists: &[Vec<ast::Expr>]| {
            let mut bind_key = |expr: &ast::Expr| self.bind_grouping_key(expr, grouping);
            lists.iter().map(|list| list.iter().map(&mut bind_key).collect()).collect::<Result<Vec<Vec<usize>>>>()
        };
        match remove_parentheses(element) {
            ast::Expr::GroupingSets(lists) => {
                let mut sets = Vec::new();
                for list in lists {
                    sets.extend(self.bind_grouping_element(&convert_grouping_set(list), grouping)?);
                    super::check_count("grouping sets", sets.len(), MAX_GROUPING_SET_COUNT)?;
                }
                Ok(sets)
            }
            ast::Expr::Rollup(lists) => {
                bind_lists(lists).map(|lists| (0..=lists.len()).map(|count| lists[..count].concat()).collect())
            }
            ast::Expr::Cube(lists) => {
                let subsets = bind_lists(lists)?.into_iter().powerset().take(MAX_GROUPING_SET_COUNT + 1);
                Ok(subsets.map(|subset| subset.concat()).collect())
            }
            ast::Expr::Tuple(list) => bind_lists(std::slice::from_ref(list)),
            key => bind_lists(&[vec![key.clone()]]),
        }
    }

    /// Returns the order of the groups: by their keys, and then by their grouping set, which tells a NULL key from a total.
    pub fn order_groups(&mut self, grouping: &Grouping) -> RowOrder {
        let mut values = grouping.keys.iter().filter(|key| key.expr.any_column_refs()).cloned().collect_vec();
        let is_optional = |(index, _): &(usize, &Typed)| grouping.sets.iter().any(|set| !set.contains(index));
        for (_, key) in grouping.keys.iter().enumerate().filter(is_optional) {
            let column = self.binder.create_column("grouping");
            self.groupings.push((column.clone(), vec![key.expr.clone()]));
            values.push(Typed::from_column(column, BIGINT));
        }
        RowOrder::from_values(values)
    }

    /// Computes the aggregates that have been bound.
    pub fn plan_aggregation(
        &mut self,
        mut input: LogicalPlan,
        grouping: &Grouping,
    ) -> Result<(LogicalPlan, KeyColumns)> {
        let (mut definitions, mut key_columns) = (Vec::new(), KeyColumns::default());
        for key in &grouping.keys {
            input = self.prepare_input(input, &key.expr, "GROUP BY")?;
            let hint = self.items.iter().find(|item| item.value == *key).map_or("key", |item| &item.name);
            key_columns.0.push((key.expr.clone(), self.binder.define_column(key, hint, &mut definitions).expr));
        }
        let derived_keys =
            grouping.keys.iter().filter(|key| !grouping.has_several_sets() && is_derived_key(key, &grouping.keys));
        let derived_exprs = derived_keys.map(|key| key.expr.clone()).collect_vec();
        let (derived_definitions, definitions): (Vec<_>, Vec<_>) = definitions
            .into_iter()
            .partition(|definition: &Expr| derived_exprs.contains(&definition.clone().unalias()));
        input = plan::extend(input, definitions)?;
        let mut keys: Vec<Expr> = key_columns.0.iter().map(|(_, column)| column.clone()).collect();
        // 24 hours and 1 day are one group, for which either value may stand.
        let (mut length_definitions, mut interval_definitions) = (Vec::new(), Vec::new());
        for (key, value) in keys.iter_mut().zip(&grouping.keys).filter(|(_, key)| has_interval(&key.data_type)) {
            let (Some(column), [_]) = (key.try_as_col().cloned(), grouping.sets.as_slice()) else {
                return not_impl_err!("an INTERVAL as a key of grouping sets");
            };
            let interval = Typed::from_column(column.clone(), value.data_type.clone());
            let length = self.resolver.get_comparison_key(&interval)?;
            *key = self.binder.define_column(&length, "length", &mut length_definitions).expr;
            let shortest = self.register_aggregate(BoundCall::new("min", vec![interval]))?;
            interval_definitions.push(shortest.expr.alias_qualified(column.relation, column.name));
        }
        let signed_keys = self.restore_zero_signs(&keys, &grouping.keys)?;
        keys.retain(|key| !key_columns.0.iter().any(|(expr, column)| column == key && derived_exprs.contains(expr)));
        let calls = self.aggregates.clone();
        for argument in calls.iter().flat_map(|(_, call)| call.arguments.iter().chain(&call.filter)) {
            input = self.prepare_input(input, argument, "an aggregate")?;
        }
        let input = plan::extend(input, length_definitions)?;
        let (calls, call_definitions) = self.count_values(calls, input.schema())?;
        let (calls, sum_definitions) = self.share_offset_sums(calls, input.schema())?;
        let mut output = if grouping.sets.len() > 1 && !keys.is_empty() {
            let sets = grouping.sets.iter().map(|set| set.iter().map(|&index| keys[index].clone()).collect());
            let sets = Expr::GroupingSet(GroupingSet::GroupingSets(sets.collect()));
            plan::aggregate(input, vec![sets], calls.into_iter().map(create_call).collect())?
        } else if keys.is_empty() && calls.is_empty() {
            plan::create_single_row()
        } else {
            self.aggregate_groups(input, keys, calls)?
        };
        if grouping.sets.len() > 1 && grouping.keys.is_empty() {
            let sets = plan::create_numbers(&self.binder.create_column("set"), grouping.sets.len())?;
            output = plan::join(output, sets, JoinType::Inner, [])?;
        }
        let output = plan::extend(
            output,
            [interval_definitions, call_definitions, sum_definitions, derived_definitions].concat(),
        )?;
        let mut output = self.plan_groupings(output, &key_columns)?;
        if !signed_keys.is_empty() {
            let columns = plan::list_columns(&output).into_iter();
            output = plan::project(output, columns.map(|column| signed_keys.get(&column).cloned().unwrap_or(column)))?;
        }
        Ok((output, key_columns))
    }

    /// An aggregation gives 0.0 as the key of the group of 0.0 and -0.0. Maps each float column among `columns` to a
    /// definition that is -0.0 if all rows of the group have that value.
    fn restore_zero_signs(&mut self, columns: &[Expr], keys: &[Typed]) -> Result<HashMap<Expr, Expr>> {
        let (resolver, mut definitions) = (self.resolver, HashMap::new());
        for (column, key) in columns.iter().zip(keys).filter(|(_, key)| key.data_type.is_floating()) {
            let key = Typed::new(column.clone(), key.data_type.clone());
            let filter = Some(resolver.cast(&key, &DOUBLE)?.read_bits()?.expr.eq(lit(0_i64)));
            let positive_count = self.register_aggregate(BoundCall { filter, ..BoundCall::new("count", vec![]) })?;
            let zero = resolver.cast(&Typed::from_value(0.0), &key.data_type)?;
            let is_negative = column.clone().eq(zero.expr).and(positive_count.expr.eq(lit(0_i64)));
            let branch = (is_negative, resolver.negate(&resolver.get_sort_key(&key)?)?);
            let (relation, name) = column.qualified_name();
            let signed_key = resolver.create_case(vec![branch], Some(key))?;
            definitions.insert(column.clone(), signed_key.expr.alias_qualified(relation, name));
        }
        Ok(definitions)
    }

    /// Computes each `grouping(..)` call from DataFusion's grouping ID, and drops that column.
    fn plan_groupings(&self, aggregation: LogicalPlan, key_columns: &KeyColumns) -> Result<LogicalPlan> {
        let (resolver, mut outputs) = (self.resolver, plan::list_columns(&aggregation));
        let id_column = Expr::Column(Column::from_name(Aggregate::INTERNAL_GROUPING_ID));
        // The keys precede the ID, whose lowest bit belongs to the last key.
        let id_index = outputs.iter().position(|column| *column == id_column);
        let mut definitions = Vec::new();
        for (column, arguments) in &self.groupings {
            let mut mask = Typed::from_value(0_i64);
            for argument in arguments {
                let key = key_columns.find_column(argument);
                let key_index = outputs.iter().position(|column| Some(column) == key.as_ref());
                let key_index =
                    key_index.ok_or_else(|| plan_datafusion_err!("the arguments of grouping must be GROUP BY keys"))?;
                let Some(id_index) = id_index else { continue };
                let id = resolver
                    .cast(&Typed::new(id_column.clone(), id_column.get_type(aggregation.schema())?), &BIGINT)?;
                let shifted = resolver.calculate_bits(
                    "shift_right",
                    &id,
                    &Typed::from_value((id_index - 1 - key_index) as i64),
                )?;
                let bit = resolver.calculate_bits("bitwise_and", &shifted, &Typed::from_value(1_i64))?;
                mask = resolver.calculate(
                    &resolver.calculate(&mask, Arithmetic::Multiply, &Typed::from_value(2))?,
                    Arithmetic::Add,
                    &bit,
                )?;
            }
            definitions.push(mask.expr.alias(&column.name));
        }
        match id_index {
            Some(index) => drop(outputs.remove(index)),
            None => return plan::extend(aggregation, definitions),
        }
        plan::project(aggregation, outputs.into_iter().chain(definitions))
    }
}
