//! Calls that take an expression and not a value: functions with a lambda, list comprehensions and `TRY`.

use coldq_functions::types::{BIGINT, BOOLEAN, create_list_type, get_element_type};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast::{self, LambdaFunction};

use super::scope::Scope;
use super::{Binder, ScopeColumn, check_count};
use crate::overloads::lambda::{call_with_body, call_with_captures};
use crate::overloads::{Typed, convert_null_to_list};
use crate::parser::{COMPREHENSION_MARKER, parse_expression};

/// Stops a macro that calls itself.
const MAX_EXPANSION_DEPTH: usize = 100;

impl Binder<'_> {
    /// The caller decrements `expansion_depth` when it has bound the body.
    pub(super) fn enter_expansion(&mut self) -> Result<()> {
        self.charge_operators(1)?;
        self.expansion_depth += 1;
        check_count("nested macros and lambdas", self.expansion_depth, MAX_EXPANSION_DEPTH)
    }
}

impl Scope<'_, '_> {
    /// Returns `None` if `name` is not such a function. `receiver` is the value before the period of a method call.
    pub fn bind_lambda_call(
        &mut self,
        name: &str,
        receiver: Option<&Typed>,
        arguments: &[&ast::Expr],
    ) -> Result<Option<Typed>> {
        let (list, lambda, rest) = match (receiver, arguments) {
            (None, [operand]) if name == "try" => return self.bind_try(operand).map(Some),
            (Some(list), [ast::Expr::Lambda(lambda), rest @ ..]) => (list.clone(), lambda, rest),
            (None, [list, ast::Expr::Lambda(lambda), rest @ ..]) => (self.bind_expr(list)?, lambda, rest),
            _ => return Ok(None),
        };
        let list = convert_null_to_list(&list)?;
        let element = self.create_parameter(get_element_type(&list.data_type)?, &[&list])?;
        let parameters = [element, self.create_parameter(BIGINT, &[])?];
        Ok(Some(match (name.trim_start_matches("list_").trim_start_matches("array_"), rest) {
            ("transform" | "apply" | COMPREHENSION_MARKER, []) => {
                let element = self.bind_lambda_body(lambda, &parameters)?;
                self.transform_list(&list, &element, &parameters)?
            }
            ("filter", []) => {
                let condition = self.resolver.cast(&self.bind_lambda_body(lambda, &parameters)?, &BOOLEAN)?;
                list.apply(
                    "list_where",
                    [self.transform_list(&list, &condition, &parameters)?],
                    list.data_type.clone(),
                )?
            }
            (COMPREHENSION_MARKER, [ast::Expr::Lambda(condition)]) => {
                let condition = self.resolver.cast(&self.bind_lambda_body(condition, &parameters)?, &BOOLEAN)?;
                let element =
                    self.resolver.keep_if(condition.expr.clone(), self.bind_lambda_body(lambda, &parameters)?)?;
                let elements = self.transform_list(&list, &element, &parameters)?;
                elements.apply(
                    "list_where",
                    [self.transform_list(&list, &condition, &parameters)?],
                    elements.data_type.clone(),
                )?
            }
            ("reduce", [] | [_]) => self.bind_reduction(list, lambda, parameters, rest.first().copied())?,
            _ => return plan_err!("function `{name}` does not take a lambda and these arguments"),
        }))
    }

    /// A built-in function evaluates each list among its arguments once, however often its definition indexes it.
    fn transform_list(&self, list: &Typed, body: &Typed, parameters: &[Typed]) -> Result<Typed> {
        let values = self.parameters.iter().filter(|_| self.is_in_built_in_function).map(|parameter| &parameter.value);
        let is_computed_list =
            |value: &&Typed| matches!(value.data_type, DataType::List(_)) && value.expr.as_literal().is_none();
        let shared_values = Vec::from_iter(values.filter(is_computed_list).map(|value| &value.expr));
        let result_type = create_list_type(body.data_type.clone());
        call_with_captures("list_transform", body, parameters, &shared_values, std::slice::from_ref(list), result_type)
    }

    fn bind_try(&mut self, operand: &ast::Expr) -> Result<Typed> {
        let value = self.defer_errors(|scope| scope.bind_expr(operand))?;
        call_with_body("try", &value, &[], &[], value.data_type.clone())
    }

    /// The accumulator has the type that the body gives for the initial value.
    fn bind_reduction(
        &mut self,
        list: Typed,
        lambda: &LambdaFunction,
        [element, position]: [Typed; 2],
        initial: Option<&ast::Expr>,
    ) -> Result<Typed> {
        let (resolver, skipped_count) = (self.resolver, Typed::from_value(i64::from(initial.is_none())));
        let initial = match initial {
            Some(initial) => self.bind_expr(initial)?,
            None => resolver.extract_element(&list, &Typed::from_value(1))?,
        };
        let mut parameters = [self.create_parameter(initial.data_type.clone(), &[&initial, &list])?, element, position];
        let mut body = self.bind_lambda_body(lambda, &parameters)?;
        let data_type = resolver.find_common_type([&parameters[0], &body])?;
        if data_type != parameters[0].data_type {
            parameters[0].data_type = data_type.clone();
            body = self.bind_lambda_body(lambda, &parameters)?;
        }
        let arguments = [list, resolver.cast(&initial, &data_type)?, skipped_count];
        call_with_body("list_reduce", &resolver.cast(&body, &data_type)?, &parameters, &arguments, data_type)
    }

    /// `sources` give the parameter its values.
    fn create_parameter(&mut self, data_type: DataType, sources: &[&Typed]) -> Result<Typed> {
        let column = self.binder.create_column("parameter");
        self.resolver.added_times.register_parameter(column.clone(), sources)?;
        Ok(Typed::from_column(column, data_type))
    }

    pub fn bind_lambda_body(&mut self, lambda: &LambdaFunction, values: &[Typed]) -> Result<Typed> {
        if lambda.params.len() > values.len() {
            return plan_err!("`{lambda}` has {} parameters, expected at most {}", lambda.params.len(), values.len());
        }
        let names = lambda.params.iter().map(|parameter| &*parameter.name.value);
        let random_call_count = self.random_columns.len();
        let body = self.bind_with_parameters(&lambda.body, names, values)?;
        if self.random_columns.len() > random_call_count {
            return plan_err!("a lambda cannot call random");
        }
        Ok(body)
    }

    /// Binds `sql`, the definition of a built-in function, with `names` standing for `values`.
    pub fn bind_built_in(&mut self, sql: &str, names: &[&str], values: &[Typed]) -> Result<Typed> {
        let body = parse_expression(sql)?;
        let was_in_built_in_function = std::mem::replace(&mut self.is_in_built_in_function, true);
        let result = self.bind_with_parameters(&body, names.iter().copied(), values);
        self.is_in_built_in_function = was_in_built_in_function;
        result
    }

    /// Binds `body` with `names` standing for `values`. They hide columns of the same name.
    pub fn bind_with_parameters<'n>(
        &mut self,
        body: &ast::Expr,
        names: impl Iterator<Item = &'n str>,
        values: &[Typed],
    ) -> Result<Typed> {
        self.binder.enter_expansion()?;
        let outer_count = self.parameters.len();
        self.parameters.extend(names.zip(values).map(|(name, value)| ScopeColumn::new(name, value.clone())));
        let result = self.bind_expr(body);
        self.parameters.truncate(outer_count);
        self.binder.expansion_depth -= 1;
        result
    }
}
