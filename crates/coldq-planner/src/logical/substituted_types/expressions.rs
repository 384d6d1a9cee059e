//! Derives the marks of an expression from those of its operands.

use std::collections::HashMap;

use coldq_encoding::{is_substitute, list_leaf_types, parse_uuid};
use coldq_functions::kernels::decode_body;
use coldq_functions::types::{BIGINT, get_element_type};
use coldq_functions::{count_wrapper_arguments, get_kernel};
use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, lit};
use datafusion_proto::bytes::Serializeable;
use itertools::Itertools;

use super::marks::{
    Mark, Marks, can_keep_marks, find_zoned_column, list_substitutes, mark_merged_text, merge_marks,
    remove_plain_marks, remove_uuid_marks,
};
use super::time_offsets::{OffsetChecks, drops_offset};

/// The kernels that return their first argument. The binder calls them only to inform this pass.
const MARKER_KERNELS: &[&str] =
    &["copy_marks", "explicit_cast", "mark_added_time", "mark_uuids", "mark_zoned_times", "unmark_uuids"];
/// The kernels whose first argument is an encoded body.
const BODY_KERNELS: &[&str] = &["list_transform", "list_reduce", "try"];

/// The columns that an expression may read.
pub(super) struct Scope<'a> {
    pub schema: DFSchema,
    pub marks: HashMap<Column, Marks>,
    pub offset_checks: &'a OffsetChecks,
}

pub(super) fn find_call<'a>(expression: &'a Expr, name: &str) -> Option<&'a ScalarFunction> {
    if let Expr::ScalarFunction(call) = expression { (call.name() == name).then_some(call) } else { None }
}

pub(super) fn is_marker(expression: &Expr) -> bool {
    matches!(expression, Expr::ScalarFunction(call) if MARKER_KERNELS.contains(&call.name()))
}

pub(super) fn is_uuid_or_null_literal(expression: &Expr) -> bool {
    let is_valid = |value: &ScalarValue| value.is_null() || value.try_as_str().flatten().and_then(parse_uuid).is_some();
    expression.as_literal().is_some_and(is_valid)
}

/// Returns the indices of the children that `expression` compares, or from which it takes its value.
fn list_unified_children(expression: &Expr) -> Vec<usize> {
    match expression {
        Expr::BinaryExpr(_) => vec![0, 1],
        Expr::InList(list) => (0..=list.list.len()).collect(),
        Expr::Case(case) => {
            let (first, branch_count) = (usize::from(case.expr.is_some()), case.when_then_expr.len());
            let results = (0..branch_count).map(|branch| first + 2 * branch + 1);
            results.chain(case.else_expr.as_ref().map(|_| first + 2 * branch_count)).collect()
        }
        // The last argument of a kernel only has its return type.
        Expr::ScalarFunction(call) => match call.name() {
            "greatest" | "least" | "list_value" | "list_concat" | "list_position" | "list_contains_each" => {
                (0..call.args.len() - 1).collect()
            }
            _ => Vec::new(),
        },
        // The third argument is the default.
        Expr::WindowFunction(call)
            if call.params.args.len() > 2 && ["lag", "lead"].iter().any(|name| call.fun.name().ends_with(name)) =>
        {
            vec![0, 2]
        }
        _ => Vec::new(),
    }
}

impl Scope<'_> {
    #[recursive::recursive]
    pub fn rewrite_expression(&self, expression: Expr) -> Result<(Expr, Marks)> {
        if let Expr::Column(column) = &expression {
            let marks = self.marks.get(column).cloned().unwrap_or_default();
            return Ok((expression, marks));
        }
        let (time_cast, mut child_marks) = (self.find_time_cast(&expression)?, Vec::new());
        let rewrite_child = |child| {
            let (child, marks) = self.rewrite_expression(child)?;
            child_marks.push(marks);
            Ok(Transformed::yes(child))
        };
        let expression = expression.map_children(rewrite_child)?.data;
        let unified_indices = list_unified_children(&expression);
        let (expression, marks) = match expression {
            Expr::ScalarFunction(call) if MARKER_KERNELS.contains(&call.name()) => {
                return self.remove_marker(call, &child_marks);
            }
            _ if drops_offset(&expression) => return Ok((expression, vec![Mark::DroppedOffset])),
            Expr::ScalarFunction(call) if let Some(cast) = time_cast => {
                let (source, target) =
                    (call.args[0].get_type(&self.schema)?, call.args[call.args.len() - 1].get_type(&self.schema)?);
                let (expression, marks) = self.rewrite_time_cast(call, cast, &child_marks[0])?;
                return Ok((parse_uuid_blobs(expression, (&source, &child_marks[0]), &target)?, marks));
            }
            // The body may convert text to a time.
            Expr::ScalarFunction(call) if self.offset_checks.is_enabled && BODY_KERNELS.contains(&call.name()) => {
                return self.rewrite_call(call, child_marks);
            }
            _ if child_marks.iter().all(Marks::is_empty) => return Ok((expression, Marks::new())),
            Expr::Alias(_) => return Ok((expression, child_marks.swap_remove(0))),
            _ if !unified_indices.is_empty() => self.unify_children(expression, &child_marks, &unified_indices)?,
            Expr::ScalarFunction(call) => return self.rewrite_call(call, child_marks),
            // The result of such a call consists of values of its first argument, unless it joins them to one text.
            Expr::AggregateFunction(ref call) if joins_text(&call.params.args) => (expression, Marks::new()),
            Expr::WindowFunction(ref call) => {
                let index = count_wrapper_arguments(call.fun.name(), &call.params.args);
                let marks = child_marks.get(index).filter(|_| !joins_text(&call.params.args[index..]));
                (expression, marks.cloned().unwrap_or_default())
            }
            Expr::AggregateFunction(_) | Expr::Cast(_) => (expression, child_marks.swap_remove(0)),
            _ => return Ok((expression, Marks::new())),
        };
        let is_kept = can_keep_marks(&marks, &expression.get_type(&self.schema)?);
        Ok((expression, if is_kept { marks } else { Marks::new() }))
    }

    /// Takes a call of one of `MARKER_KERNELS`, and the marks of its arguments.
    fn remove_marker(&self, mut call: ScalarFunction, argument_marks: &[Marks]) -> Result<(Expr, Marks)> {
        let marks = &argument_marks[0];
        let get_text = |index: usize| call.args.get(index)?.as_literal()?.try_as_str().flatten();
        let add_mark = |mark: Mark| {
            let flags = get_text(1).unwrap_or_default().chars();
            let parse_flag = |flag| match flag {
                '1' => mark.clone(),
                '2' => Mark::UuidOrText,
                _ => Mark::Plain,
            };
            merge_marks([marks, &flags.map(parse_flag).collect()])
        };
        let marks = match call.name() {
            "copy_marks" => argument_marks[1].clone(),
            "mark_uuids" => add_mark(Mark::Uuid),
            "mark_zoned_times" => add_mark(Mark::ZonedTime(get_text(2).unwrap_or_default().into())),
            "unmark_uuids" => remove_uuid_marks(marks),
            "mark_added_time" => self.offset_checks.check_added_time(&call, marks).map(|()| Marks::new())?,
            // After a written cast, `u::VARCHAR` is no longer a UUID.
            _ => Marks::new(),
        };
        Ok((call.args.swap_remove(0), marks))
    }

    /// Returns `expression` with its children at `indices` converted to their merged marks, and those marks.
    fn unify_children(&self, expression: Expr, child_marks: &[Marks], indices: &[usize]) -> Result<(Expr, Marks)> {
        let mut merged = merge_marks(indices.iter().map(|&index| &child_marks[index]));
        let mut children = child_marks.iter().enumerate();
        let unify_child = |child: Expr| {
            let (index, marks) = children.next().expect("each child has marks");
            if indices.binary_search(&index).is_err() {
                return Ok(Transformed::no(child));
            }
            let text = child.as_literal().and_then(|value| value.try_as_str().flatten());
            if matches!(merged[..], [Mark::Uuid | Mark::UncheckedUuid])
                && text.is_some_and(|text| parse_uuid(text).is_none())
            {
                merged = vec![Mark::UuidOrText];
            } else if !is_uuid_or_null_literal(&child) {
                mark_merged_text(&mut merged, marks);
            }
            self.convert_operand(child, marks, &merged).map(Transformed::yes)
        };
        let expression = expression.map_children(unify_child)?.data;
        Ok((expression, merged))
    }

    pub fn unify_keys(&self, left: &mut Expr, right: &mut Expr) -> Result<()> {
        let marks = [self.rewrite_expression(left.clone())?.1, self.rewrite_expression(right.clone())?.1];
        let merged = merge_marks(&marks);
        for (key, marks) in [left, right].into_iter().zip(&marks) {
            *key = self.convert_operand(std::mem::take(key), marks, &merged)?;
        }
        Ok(())
    }

    /// Normalizes the leaves of `operand` that are UUIDs in `merged`, but not in its own `marks`. Checks its times.
    pub fn convert_operand(&self, operand: Expr, marks: &Marks, merged: &Marks) -> Result<Expr> {
        let operand = match operand {
            Expr::ScalarFunction(mut call) if call.name() == "nested_key" => {
                call.args[0] = self.convert_operand(std::mem::take(&mut call.args[0]), marks, merged)?;
                return Ok(Expr::ScalarFunction(call));
            }
            _ => self.check_times(operand, marks, merged)?,
        };
        let is_text = |(index, mark): (usize, &Mark)| mark.is_uuid() && !marks.get(index).is_some_and(Mark::is_uuid);
        let mask: String = merged.iter().enumerate().map(|leaf| if is_text(leaf) { '1' } else { '0' }).collect();
        if !mask.contains('1') || operand.as_literal().is_some_and(ScalarValue::is_null) {
            return Ok(operand);
        }
        let data_type = operand.get_type(&self.schema)?;
        if !can_keep_marks(merged, &data_type) {
            return plan_err!("a nested UUID cannot be matched with text here; compare the fields or elements");
        }
        call_with_mask("normalize_uuids", operand, mask, &data_type)
    }

    fn rewrite_call(&self, mut call: ScalarFunction, mut argument_marks: Vec<Marks>) -> Result<(Expr, Marks)> {
        let types: Vec<DataType> = call.args.iter().map(|argument| argument.get_type(&self.schema)).try_collect()?;
        let return_type = call.func.return_type(&types).unwrap_or(DataType::Null);
        let count_marks = |data_type: &DataType| list_substitutes(data_type).len();
        let first_marks = argument_marks[0].clone();
        let take_marks =
            |start: usize| first_marks.iter().skip(start).take(count_marks(&return_type)).cloned().collect();
        let marks = match (call.name(), &types[0]) {
            ("struct_pack" | "map", _) => {
                for (marks, data_type) in argument_marks.iter_mut().zip(&types) {
                    marks.resize(count_marks(data_type), Mark::Plain);
                }
                argument_marks[..types.len() - 1].concat()
            }
            ("struct_extract", DataType::Struct(fields))
                if let Some(&ScalarValue::Int64(Some(index))) = call.args[1].as_literal() =>
            {
                take_marks(fields[..index as usize].iter().map(|field| count_marks(field.data_type())).sum())
            }
            ("map_keys", _) => take_marks(0),
            ("map_values", map_type) => take_marks(count_marks(map_type) - count_marks(&return_type)),
            (name, _) if BODY_KERNELS.contains(&name) => {
                rewrite_body(&mut call, &types, &argument_marks, self.offset_checks)?
            }
            ("hash", _) if argument_marks.iter().flatten().any(|mark| mark.get_stored_type().is_some()) => {
                let is_substituted =
                    |marks: &Marks| matches!(marks[..], [Mark::Uuid | Mark::UncheckedUuid | Mark::ZonedTime(_)]);
                let flags = argument_marks[..types.len() - 1].iter().map(is_substituted);
                let mask = flags.map(|flag| if flag { '1' } else { '0' }).collect();
                call.args.insert(0, lit(ScalarValue::Utf8View(Some(mask))));
                return Ok((get_kernel("hash_substitutes")?.call(call.args), Marks::new()));
            }
            // A key keeps the marks of the value that it encodes.
            ("nested_key" | "with_tie_breakers", _) => first_marks,
            (name, first_type) => {
                // Text that is computed from text is no UUID. Other kernels pass on elements, or shift a time.
                let creates_text = first_type.is_string() && name != "normalize_uuids"
                    || return_type.is_string() && ["list_join", "cast", "try_cast"].contains(&name);
                let (source_leaves, result_leaves) = (list_substitutes(first_type), list_substitutes(&return_type));
                let keeps_leaves =
                    source_leaves.iter().map(DataType::is_string).eq(result_leaves.iter().map(DataType::is_string));
                if keeps_leaves && !creates_text {
                    first_marks
                } else if let Some(name) = find_zoned_column(argument_marks.iter().flatten())
                    && result_leaves.iter().any(DataType::is_string)
                {
                    return plan_err!(
                        "column `{name}` is stored as TIME WITH TIME ZONE, which cannot be converted to text; cast it \
                         to TIME first, or declare it as a plain time with `coldq table add --type '{name}=TIME'`"
                    );
                } else {
                    Marks::new()
                }
            }
        };
        let is_cast = ["cast", "try_cast"].contains(&call.name());
        let mut expression = Expr::ScalarFunction(call);
        if is_cast {
            expression = parse_uuid_blobs(expression, (&types[0], &argument_marks[0]), &return_type)?;
        }
        Ok((expression, remove_plain_marks(marks)))
    }
}

/// Makes `cast` give the 16 bytes of each UUID that it converts to a `BLOB`, instead of the bytes of its text.
fn parse_uuid_blobs(cast: Expr, (source, marks): (&DataType, &Marks), target: &DataType) -> Result<Expr> {
    let mut marks = marks.iter();
    let get_flag = |(source, target): (DataType, DataType)| {
        let is_uuid = is_substitute(&source) && marks.next().is_some_and(Mark::is_uuid);
        if is_uuid && target == DataType::BinaryView { '1' } else { '0' }
    };
    let mask: String = std::iter::zip(list_leaf_types(source), list_leaf_types(target)).map(get_flag).collect();
    if mask.contains('1') { call_with_mask("parse_uuid_blobs", cast, mask, target) } else { Ok(cast) }
}

/// Calls a kernel that keeps the `data_type` of `operand`, and reads `mask` to select its leaves.
pub(super) fn call_with_mask(kernel_name: &str, operand: Expr, mask: String, data_type: &DataType) -> Result<Expr> {
    let (mask, marker) = (ScalarValue::Utf8View(Some(mask)), ScalarValue::try_new_null(data_type)?);
    Ok(get_kernel(kernel_name)?.call(vec![operand, lit(mask), lit(marker)]))
}

/// Returns true for the arguments of the aggregate `collect` in `string_agg`.
fn joins_text(arguments: &[Expr]) -> bool {
    let kernel_name = arguments.get(3).and_then(Expr::as_literal).and_then(|name| name.try_as_str().flatten());
    kernel_name == Some("list_join")
}

/// Rewrites the encoded body of a lambda or of `TRY`, which reads its parameters and then its captures as the columns
/// `0`, `1`, ... Returns the marks of its value.
fn rewrite_body(
    call: &mut ScalarFunction,
    types: &[DataType],
    argument_marks: &[Marks],
    offset_checks: &OffsetChecks,
) -> Result<Marks> {
    let get_argument = |index: usize| (types[index].clone(), argument_marks[index].clone());
    let get_element = || Result::<_>::Ok((get_element_type(&types[1])?, argument_marks[1].clone()));
    let position = (BIGINT, Marks::new());
    let (parameters, first_capture) = match call.name() {
        "list_transform" => (vec![get_element()?, position], 2),
        "list_reduce" => (vec![get_argument(2), get_element()?, position], 4),
        _ => (Vec::new(), 1),
    };
    let inputs = parameters.into_iter().chain((first_capture..types.len() - 1).map(get_argument));
    let (mut fields, mut marks) = (Vec::new(), HashMap::new());
    for (index, (data_type, input_marks)) in inputs.enumerate() {
        fields.push(Field::new(index.to_string(), data_type, true));
        marks.insert(Column::from_name(index.to_string()), input_marks);
    }
    let body = decode_body(call.args[0].as_literal().unwrap_or(&ScalarValue::Null))?;
    let scope = Scope { schema: Schema::new(fields).try_into()?, marks, offset_checks };
    let (body, marks) = scope.rewrite_expression(body)?;
    call.args[0] = lit(ScalarValue::Binary(Some(body.to_bytes()?.to_vec())));
    Ok(marks)
}
