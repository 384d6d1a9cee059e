//! Binds expressions.

use coldq_functions::types::BOOLEAN;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DataFusionError, Result, not_impl_err, plan_err};
use datafusion::logical_expr::{Expr, Operator, lit};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, UnaryOperator};

use super::check_count;
use super::function_call::BoundCall;
use super::query::has_subquery;
use super::scope::Scope;
use crate::overloads::{Arithmetic, Typed};

/// Reusing an alias, or a function such as `nullif`, copies its operand, so nesting can double the size at each level.
const MAX_EXPRESSION_SIZE: usize = 100_000;
const MAX_COMPARED_FIELD_COUNT: usize = 100;
/// Arrow's IPC reader, with which workers decode plans and rows, refuses a deeper type.
const MAX_TYPE_DEPTH: usize = 60;
/// A struct of two copies of its input doubles at each level. This is twice the most columns of a `SELECT`.
const MAX_TYPE_FIELD_COUNT: usize = 10_000;

/// Returns the levels of nesting, and the number of fields at all levels.
fn measure_type(data_type: &DataType) -> (usize, usize) {
    let fields = match data_type {
        DataType::List(field) | DataType::Map(field, _) => std::slice::from_ref(field),
        DataType::Struct(fields) => &fields[..],
        _ => return (0, 0),
    };
    let sizes = fields.iter().map(|field| measure_type(field.data_type()));
    sizes.fold((1, fields.len()), |total, (depth, field_count)| (total.0.max(1 + depth), total.1 + field_count))
}

/// What happens when an operation on constants fails while it is bound.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ConstantFolding {
    /// The statement fails.
    Eager,
    /// The operation is bound again without folding, since `TRY` may catch its error or `CASE` may never evaluate it.
    Tentative,
    Disabled,
}

pub(super) fn remove_parentheses(expr: &ast::Expr) -> &ast::Expr {
    match expr {
        ast::Expr::Nested(inner) => remove_parentheses(inner),
        _ => expr,
    }
}

fn get_comparison(operator: &BinaryOperator) -> Option<Operator> {
    Some(match operator {
        BinaryOperator::Eq => Operator::Eq,
        BinaryOperator::NotEq => Operator::NotEq,
        BinaryOperator::Lt => Operator::Lt,
        BinaryOperator::LtEq => Operator::LtEq,
        BinaryOperator::Gt => Operator::Gt,
        BinaryOperator::GtEq => Operator::GtEq,
        _ => return None,
    })
}

fn negate_if(is_negated: bool, predicate: Typed) -> Typed {
    if is_negated { Typed::from_predicate(!predicate.expr) } else { predicate }
}

/// Combines conditions as a balanced tree, whose depth stays small however many there are.
fn combine_conditions(conditions: Vec<Expr>, combine: fn(Expr, Expr) -> Expr) -> Typed {
    Typed::from_predicate(
        itertools::Itertools::tree_reduce(conditions.into_iter(), combine).expect("there is a condition"),
    )
}

impl Scope<'_, '_> {
    pub fn bind_all<'e>(&mut self, exprs: impl IntoIterator<Item = &'e ast::Expr>) -> Result<Vec<Typed>> {
        exprs.into_iter().map(|expr| self.bind_expr(expr)).collect()
    }

    pub fn bind_condition(&mut self, expr: &ast::Expr) -> Result<Expr> {
        Ok(self.resolver.cast(&self.bind_expr(expr)?, &BOOLEAN)?.expr)
    }

    fn bind_call<'e>(&mut self, name: &str, arguments: impl IntoIterator<Item = &'e ast::Expr>) -> Result<Typed> {
        let arguments = self.bind_all(arguments)?;
        self.call_scalar_function(name, &arguments)
    }

    /// Calls a function for which sqlparser has a node of its own. A macro of its name replaces it, as in any other call.
    fn call_keyword_function(&mut self, name: &str, arguments: Vec<Typed>) -> Result<Typed> {
        let call = BoundCall::new(name, arguments);
        self.call_defined_macro(&call)?.map_or_else(|| self.call_scalar_function(name, &call.arguments), Ok)
    }

    fn bind_keyword_call<'e>(
        &mut self,
        name: &str,
        arguments: impl IntoIterator<Item = &'e ast::Expr>,
    ) -> Result<Typed> {
        let arguments = self.bind_all(arguments)?;
        self.call_keyword_function(name, arguments)
    }

    /// Binds the fields of `(a, b)`, or any other expression as a row of one field.
    pub fn bind_row(&mut self, expr: &ast::Expr) -> Result<Vec<Typed>> {
        match remove_parentheses(expr) {
            ast::Expr::Tuple(fields) => {
                check_count("fields in a compared tuple", fields.len(), MAX_COMPARED_FIELD_COUNT)?;
                self.bind_all(fields)
            }
            _ => self.bind_all([expr]),
        }
    }

    #[recursive::recursive]
    pub fn bind_expr(&mut self, expr: &ast::Expr) -> Result<Typed> {
        let mut value = match self.bind_node(expr) {
            Err(DataFusionError::Execution(_))
                if self.constant_folding == ConstantFolding::Tentative && !has_subquery(expr) =>
            {
                self.bind_with_folding(ConstantFolding::Disabled, |scope| scope.bind_node(expr))?
            }
            result => result?,
        };
        if self.constant_folding == ConstantFolding::Disabled
            && value.expr.as_literal().is_some_and(|constant| !constant.is_null())
        {
            value = Typed { is_adaptable: value.is_text_literal(), ..self.resolver.keep_if(lit(true), value)? };
        }
        let mut node_count = 0;
        value.expr.apply(|_| {
            node_count += 1;
            Ok(TreeNodeRecursion::Continue)
        })?;
        if node_count > MAX_EXPRESSION_SIZE {
            return plan_err!("an expression exceeds the limit of {MAX_EXPRESSION_SIZE} operations and values");
        }
        let (type_depth, field_count) = measure_type(&value.data_type);
        check_count("levels of nesting in a type", type_depth, MAX_TYPE_DEPTH)?;
        check_count("fields in a type", field_count, MAX_TYPE_FIELD_COUNT)?;
        self.replace_negated_key(expr, self.replace_computed_key(Some(expr), value)?)
    }

    /// Binds operands whose errors count only if they are raised for a row.
    pub fn defer_errors<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.bind_with_folding(self.constant_folding.max(ConstantFolding::Tentative), bind)
    }

    fn bind_with_folding<T>(&mut self, folding: ConstantFolding, bind: impl FnOnce(&mut Self) -> T) -> T {
        let outer_folding = std::mem::replace(&mut self.constant_folding, folding);
        let result = bind(self);
        self.constant_folding = outer_folding;
        result
    }

    fn bind_case(
        &mut self,
        operand: Option<&ast::Expr>,
        conditions: &[ast::CaseWhen],
        otherwise: Option<&ast::Expr>,
    ) -> Result<Typed> {
        let (resolver, operand) = (self.resolver, self.bind_all(operand)?.pop());
        let mut branches = Vec::new();
        for ast::CaseWhen { condition, result } in conditions {
            let condition = match &operand {
                Some(operand) => {
                    let is_equal = resolver.compare(operand, Operator::Eq, &self.bind_expr(condition)?)?;
                    self.replace_computed_key(None, is_equal)?.expr
                }
                None => self.bind_condition(condition)?,
            };
            branches.push((condition, self.defer_errors(|scope| scope.bind_expr(result))?));
        }
        resolver.create_written_case(branches, self.defer_errors(|scope| scope.bind_all(otherwise))?.pop())
    }

    fn bind_node(&mut self, expr: &ast::Expr) -> Result<Typed> {
        use ast::Expr as E;
        let resolver = self.resolver;
        match expr {
            E::Identifier(name) => self.require_path(std::slice::from_ref(name)),
            E::CompoundIdentifier(path) => self.require_path(path),
            E::CompoundFieldAccess { root, access_chain } => self.bind_access(root, access_chain),
            E::Value(value) => self.bind_literal(value),
            E::Interval(interval) => self.bind_interval(interval),
            E::TypedString(literal) => resolver.cast_to_named_type(
                &self.bind_expr(&E::Value(literal.value.clone()))?,
                &literal.data_type.to_string(),
                false,
            ),
            E::Nested(inner) => self.bind_expr(inner),
            E::Function(function) => self.bind_function(function, None),
            E::UnaryOp { op, expr: operand } => self.bind_unary_operator(op, operand),
            E::BinaryOp { left, op, right } => self.bind_binary_operator(left, op, right),
            E::Cast { expr: value, data_type, .. } if let Some(target) = self.binder.find_inserted_type(data_type) => {
                resolver.cast_inserted_value(&self.bind_expr(value)?, &target)
            }
            E::Cast { kind, expr: value, data_type, format: None } => resolver.cast_to_named_type(
                &self.bind_expr(value)?,
                &data_type.to_string(),
                *kind == ast::CastKind::TryCast,
            ),
            E::Overlay { expr: text, overlay_what, overlay_from, overlay_for } => self.bind_keyword_call(
                "overlay",
                [&**text, overlay_what, overlay_from].into_iter().chain(overlay_for.as_deref()),
            ),
            E::Case { operand, conditions, else_result, .. } => {
                self.bind_case(operand.as_deref(), conditions, else_result.as_deref())
            }
            E::Subquery(query) => self.bind_scalar_subquery(query),
            E::Array(array) => {
                let elements = array.elem.iter().map(|element| self.bind_unpacked(element));
                resolver.create_list(&elements.collect::<Result<Vec<_>>>()?.concat())
            }
            E::Dictionary(fields) => {
                let fields = fields.iter().map(|field| Ok((field.key.value.clone(), self.bind_expr(&field.value)?)));
                resolver.create_struct(fields.collect::<Result<_>>()?)
            }
            E::Tuple(fields) => self.bind_call("row", fields),
            E::Map(map) => {
                let keys = resolver.create_list(&self.bind_all(map.entries.iter().map(|entry| &*entry.key))?)?;
                let values = resolver.create_list(&self.bind_all(map.entries.iter().map(|entry| &*entry.value))?)?;
                resolver.call_function("map", &[keys, values])
            }
            E::AtTimeZone { timestamp, time_zone } => self.bind_call("timezone", [&**time_zone, timestamp]),
            E::Extract { field, expr: value, .. } => {
                resolver.extract_named_part(field.to_string().trim_matches(['\'', '"']), &self.bind_expr(value)?)
            }
            E::Ceil { expr: value, field: ast::CeilFloorKind::DateTimeField(ast::DateTimeField::NoDateTime) } => {
                self.bind_keyword_call("ceil", [&**value])
            }
            E::Floor { expr: value, field: ast::CeilFloorKind::DateTimeField(ast::DateTimeField::NoDateTime) } => {
                self.bind_keyword_call("floor", [&**value])
            }
            E::Position { expr: pattern, r#in: text } => self.bind_keyword_call("position", [&**text, pattern]),
            E::Substring { expr: text, substring_from, substring_for, special: _, shorthand } => {
                let start = self.bind_all(substring_from.as_deref())?.pop().unwrap_or(Typed::from_value(1));
                let arguments = [vec![self.bind_expr(text)?, start], self.bind_all(substring_for.as_deref())?];
                self.call_keyword_function(if *shorthand { "substr" } else { "substring" }, arguments.concat())
            }
            E::Trim { trim_where, trim_what, expr: text, trim_characters } => {
                let name = match trim_where {
                    Some(ast::TrimWhereField::Leading) => "ltrim",
                    Some(ast::TrimWhereField::Trailing) => "rtrim",
                    _ => "trim",
                };
                self.bind_keyword_call(
                    name,
                    [&**text].into_iter().chain(trim_what.as_deref()).chain(trim_characters.iter().flatten()),
                )
            }
            _ => self.bind_predicate(expr),
        }
    }

    fn bind_predicate(&mut self, expr: &ast::Expr) -> Result<Typed> {
        use ast::Expr as E;
        let resolver = self.resolver;
        Ok(match expr {
            E::IsNull(value) | E::IsUnknown(value) => Typed::from_predicate(self.bind_expr(value)?.expr.is_null()),
            E::IsNotNull(value) | E::IsNotUnknown(value) => {
                Typed::from_predicate(self.bind_expr(value)?.expr.is_not_null())
            }
            E::IsTrue(value) => Typed::from_predicate(self.bind_condition(value)?.is_true()),
            E::IsNotTrue(value) => Typed::from_predicate(self.bind_condition(value)?.is_not_true()),
            E::IsFalse(value) => Typed::from_predicate(self.bind_condition(value)?.is_false()),
            E::IsNotFalse(value) => Typed::from_predicate(self.bind_condition(value)?.is_not_false()),
            E::IsDistinctFrom(left, right) => self.bind_comparison(left, Operator::IsDistinctFrom, right)?,
            E::IsNotDistinctFrom(left, right) => self.bind_comparison(left, Operator::IsNotDistinctFrom, right)?,
            E::Between { expr: value, negated, low, high } => {
                let value = self.bind_row(value)?;
                let (mut low, mut high) = (self.bind_row(low)?, self.bind_row(high)?);
                for (value, low, high) in itertools::izip!(&value, &mut low, &mut high) {
                    resolver.unify_bounds(value, vec![low, high])?;
                }
                let is_within = self.compare_tuples(&value, Operator::GtEq, &low)?.and(self.compare_tuples(
                    &value,
                    Operator::LtEq,
                    &high,
                )?);
                negate_if(*negated, Typed::from_predicate(is_within))
            }
            E::InList { expr: value, list, negated } => match self.bind_row(value)?.as_slice() {
                [value] => resolver.test_membership(value, &self.bind_all(list)?, *negated)?,
                row => {
                    let mut rows = list.iter().map(|candidate| self.bind_row(candidate)).collect::<Result<Vec<_>>>()?;
                    self.check_text_fields(
                        &[row].into_iter().chain(rows.iter().map(Vec::as_slice)).collect::<Vec<_>>(),
                    )?;
                    for (index, field) in row.iter().enumerate() {
                        resolver.unify_bounds(field, rows.iter_mut().filter_map(|row| row.get_mut(index)).collect())?;
                    }
                    if let Some(is_member) = self.test_constant_tuples(row, &rows) {
                        return Ok(negate_if(*negated, is_member));
                    }
                    let matches = rows.iter().map(|candidate| self.compare_tuples(row, Operator::Eq, candidate));
                    negate_if(*negated, combine_conditions(matches.collect::<Result<_>>()?, Expr::or))
                }
            },
            E::InUnnest { expr: value, array_expr: container, negated } => {
                negate_if(*negated, self.bind_call("contains", [&**container, value])?)
            }
            E::InSubquery { expr: value, subquery, negated } => {
                negate_if(*negated, self.bind_any_subquery(value, Operator::Eq, subquery)?)
            }
            E::Exists { subquery, negated } => negate_if(*negated, self.bind_exists_subquery(subquery)?),
            E::AnyOp { left, compare_op, right, .. } | E::AllOp { left, compare_op, right } => {
                // `x < ALL (..)` is `NOT x >= ANY (..)`.
                let is_all = matches!(expr, E::AllOp { .. });
                let operator = get_comparison(compare_op)
                    .and_then(|operator| if is_all { operator.negate() } else { Some(operator) });
                let matches_any = match (operator, remove_parentheses(right)) {
                    (Some(operator), E::Subquery(query)) => self.bind_any_subquery(left, operator, query)?,
                    (Some(Operator::Eq), list) => {
                        resolver.test_list_membership(&self.bind_expr(left)?, &self.bind_expr(list)?)?
                    }
                    (Some(operator), list) => {
                        let sql = format!("list_transform(a, e -> x {operator} e)");
                        let operands = self.bind_all([&**left, list])?;
                        // A plain comparison treats a nested NULL as a value, and `ANY` as unknown.
                        if operands[0].data_type.is_nested() {
                            return not_impl_err!("{expr}");
                        }
                        let results = self.bind_built_in(&sql, &["x", "a"], &operands)?;
                        resolver.test_list_membership(&Typed::from_value(true), &results)?
                    }
                    (None, _) => return not_impl_err!("{expr}"),
                };
                negate_if(is_all, matches_any)
            }
            E::Like { negated, any: false, expr: text, pattern, escape_char }
            | E::ILike { negated, any: false, expr: text, pattern, escape_char } => {
                let (text, pattern) = (self.bind_expr(text)?, self.bind_expr(pattern)?);
                let escape = self.bind_all(escape_char.as_deref())?.pop();
                negate_if(
                    *negated,
                    resolver.match_like(&text, &pattern, escape.as_ref(), matches!(expr, E::ILike { .. }))?,
                )
            }
            E::SimilarTo { negated, expr: text, pattern, escape_char: None } => {
                negate_if(*negated, self.bind_call("regexp_full_match", [&**text, pattern])?)
            }
            _ => return not_impl_err!("the expression `{expr}`"),
        })
    }

    fn bind_unary_operator(&mut self, operator: &UnaryOperator, operand: &ast::Expr) -> Result<Typed> {
        match (operator, operand) {
            (
                UnaryOperator::Minus,
                ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }),
            ) => self.bind_number(&format!("-{digits}")),
            (UnaryOperator::Minus, _) => self.resolver.negate(&self.bind_expr(operand)?),
            (UnaryOperator::PGAbs, _) => self.bind_call("abs", [operand]),
            (UnaryOperator::Plus, _) => self.bind_expr(operand),
            (UnaryOperator::Not, _) => Ok(Typed::from_predicate(!self.bind_condition(operand)?)),
            (UnaryOperator::BitwiseNot, _) => {
                let value = self.bind_expr(operand)?;
                self.resolver.calculate_bits(
                    "bitwise_xor",
                    &value,
                    &self.resolver.cast(&Typed::from_value(-1), &value.data_type)?,
                )
            }
            _ => not_impl_err!("the operator {operator}"),
        }
    }

    fn bind_binary_operator(
        &mut self,
        left: &ast::Expr,
        operator: &BinaryOperator,
        right: &ast::Expr,
    ) -> Result<Typed> {
        if let Some(comparison) = get_comparison(operator) {
            return self.bind_comparison(left, comparison, right);
        }
        if matches!(operator, BinaryOperator::And | BinaryOperator::Or) {
            let (mut first, mut operands) = (left, vec![right]);
            while let ast::Expr::BinaryOp { left, op, right } = first
                && op == operator
            {
                operands.push(right);
                first = left;
            }
            operands.push(first);
            let conditions = operands.into_iter().rev().map(|operand| self.bind_condition(operand));
            let combine = if *operator == BinaryOperator::And { Expr::and } else { Expr::or };
            return Ok(combine_conditions(conditions.collect::<Result<_>>()?, combine));
        }
        let resolver = self.resolver;
        let operands = [self.bind_expr(left)?, self.bind_expr(right)?];
        let [left, right] = &operands;
        match operator {
            BinaryOperator::Plus => resolver.calculate(left, Arithmetic::Add, right),
            BinaryOperator::Minus => resolver.calculate(left, Arithmetic::Subtract, right),
            BinaryOperator::Multiply => resolver.calculate(left, Arithmetic::Multiply, right),
            BinaryOperator::Divide => resolver.calculate(left, Arithmetic::Divide, right),
            BinaryOperator::DuckIntegerDivide => resolver.calculate(left, Arithmetic::IntegerDivide, right),
            BinaryOperator::Modulo => resolver.calculate(left, Arithmetic::Modulo, right),
            // sqlparser names `^` after its meaning in other dialects.
            BinaryOperator::BitwiseXor => resolver.call_function("pow", &operands),
            BinaryOperator::BitwiseAnd => resolver.calculate_bits("bitwise_and", left, right),
            BinaryOperator::BitwiseOr => resolver.calculate_bits("bitwise_or", left, right),
            BinaryOperator::PGBitwiseShiftLeft => resolver.calculate_bits("shift_left", left, right),
            BinaryOperator::PGBitwiseShiftRight => resolver.calculate_bits("shift_right", left, right),
            BinaryOperator::StringConcat => resolver.concatenate(left, right),
            BinaryOperator::PGStartsWith => resolver.call_function("starts_with", &operands),
            BinaryOperator::PGRegexMatch | BinaryOperator::PGRegexNotMatch => Ok(negate_if(
                *operator != BinaryOperator::PGRegexMatch,
                resolver.call_function("regexp_matches", &operands)?,
            )),
            BinaryOperator::PGRegexIMatch | BinaryOperator::PGRegexNotIMatch => Ok(negate_if(
                *operator != BinaryOperator::PGRegexIMatch,
                resolver.call_function("regexp_matches", &[left.clone(), right.clone(), Typed::from_text("i")])?,
            )),
            BinaryOperator::PGLikeMatch | BinaryOperator::PGNotLikeMatch => {
                Ok(negate_if(*operator != BinaryOperator::PGLikeMatch, resolver.match_like(left, right, None, false)?))
            }
            BinaryOperator::PGILikeMatch | BinaryOperator::PGNotILikeMatch => {
                Ok(negate_if(*operator != BinaryOperator::PGILikeMatch, resolver.match_like(left, right, None, true)?))
            }
            BinaryOperator::Glob => resolver.match_glob(left, right),
            BinaryOperator::PGOverlap => self.call_scalar_function("list_has_any", &operands),
            BinaryOperator::AtArrow => self.call_scalar_function("list_has_all", &operands),
            BinaryOperator::ArrowAt => self.call_scalar_function("list_has_all", &[right.clone(), left.clone()]),
            _ => not_impl_err!("the operator {operator}"),
        }
    }

    fn bind_comparison(&mut self, left: &ast::Expr, operator: Operator, right: &ast::Expr) -> Result<Typed> {
        let (left, right) = (self.bind_row(left)?, self.bind_row(right)?);
        if matches!(operator, Operator::Eq | Operator::NotEq | Operator::IsDistinctFrom | Operator::IsNotDistinctFrom) {
            self.check_text_fields(&[&left, &right])?;
        }
        self.compare_tuples(&left, operator, &right).map(Typed::from_predicate)
    }

    /// Binds `root.field[index].function(..)`.
    fn bind_access(&mut self, root: &ast::Expr, mut chain: &[ast::AccessExpr]) -> Result<Typed> {
        let mut value = match root {
            ast::Expr::Identifier(first) => {
                let mut path = vec![first.clone()];
                while let [ast::AccessExpr::Dot(ast::Expr::Identifier(name)), rest @ ..] = chain {
                    path.push(name.clone());
                    chain = rest;
                }
                self.require_path(&path)?
            }
            _ => self.bind_expr(root)?,
        };
        for access in chain {
            value = match access {
                ast::AccessExpr::Dot(ast::Expr::Identifier(field))
                    if matches!(value.data_type, DataType::Struct(_) | DataType::Null) =>
                {
                    self.resolver.extract_element(&value, &Typed::from_text(&field.value))?
                }
                ast::AccessExpr::Dot(ast::Expr::Function(function)) => self.bind_function(function, Some(value))?,
                ast::AccessExpr::Subscript(ast::Subscript::Index { index }) => {
                    self.resolver.extract_element(&value, &self.bind_expr(index)?)?
                }
                ast::AccessExpr::Subscript(ast::Subscript::Slice { lower_bound, upper_bound, stride: None }) => {
                    let first = self.bind_all(lower_bound)?.pop().unwrap_or(Typed::from_value(1));
                    let last = self.bind_all(upper_bound)?.pop().unwrap_or(Typed::from_value(-1));
                    self.resolver.slice(&value, &first, &last)?
                }
                ast::AccessExpr::Subscript(ast::Subscript::Slice {
                    lower_bound: Some(first),
                    upper_bound: Some(last),
                    stride: Some(step),
                }) => {
                    let arguments = [vec![value], self.bind_all([first, last, step])?].concat();
                    self.call_scalar_function("list_slice", &arguments)?
                }
                _ => return not_impl_err!("the accessor `{access}`"),
            };
            value = self.replace_computed_key(None, value)?;
        }
        Ok(value)
    }
}
