//! List, struct and series functions.

use coldq_encoding::list_leaf_types;
use coldq_functions::kernels::list::encode_sort_options;
use coldq_functions::types::{
    BIGINT, BOOLEAN, DATE, DOUBLE, HUGEINT, INTERVAL, TIMESTAMP, VARCHAR, create_list_type, create_map_type,
    create_struct_type, format_type, get_element_type, get_tuple_field_name,
};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, ScalarValue, plan_err};

use itertools::Itertools;

use super::lambda::map_elements;
use super::{Arithmetic, Resolver, Typed, has_uuid_parameter};

/// A longer constant list is not expanded into `IN (..)`, which would exceed the limit on the size of an expression.
const MAX_EXPANDED_LENGTH: usize = 90_000;

impl Resolver {
    pub(super) fn call_list_function(&self, name: &str, arguments: &[Typed]) -> Result<Option<Typed>> {
        let name = name.strip_prefix("array_").map_or_else(|| name.to_owned(), |suffix| format!("list_{suffix}"));
        let is_list = |value: &Typed| matches!(value.data_type, DataType::List(_));
        Ok(Some(match (name.as_str(), arguments) {
            ("list_value" | "list_pack", _) => self.create_list(arguments)?,
            ("range" | "generate_series", [_, ..]) if arguments.len() <= 3 => self.create_series(&name, arguments)?,
            ("list_extract" | "list_element" | "struct_extract", [value, index]) => {
                self.extract_element(value, index)?
            }
            ("row", [_, ..]) => {
                self.create_struct((0..).map(get_tuple_field_name).zip(arguments.iter().cloned()).collect())?
            }
            ("struct_concat", [_, ..]) => {
                let fields =
                    arguments.iter().map(|value| self.list_fields(value)).collect::<Result<Vec<_>>>()?.concat();
                if let Some(name) = fields.iter().map(|(name, _)| name.to_lowercase()).duplicates().next() {
                    return plan_err!("the structs of struct_concat share the field `{name}`");
                }
                self.create_struct(fields)?
            }
            ("map", [null, _] | [_, null]) if null.data_type == DataType::Null => null.clone(),
            ("map", [keys, values]) => {
                let map_type =
                    create_map_type(get_element_type(&keys.data_type)?, get_element_type(&values.data_type)?);
                keys.apply("map", [values.clone()], map_type)?
            }
            ("map_keys" | "map_values", [map]) if map.data_type == DataType::Null => convert_null_to_list(map)?,
            ("map_keys" | "map_values", [map])
                if let DataType::Map(entries, _) = &map.data_type
                    && let DataType::Struct(fields) = entries.data_type() =>
            {
                map.apply(&name, [], create_list_type(fields[usize::from(name == "map_values")].data_type().clone()))?
            }
            ("list_slice", [value, first, last]) => self.slice(value, first, last)?,
            ("list_append", [list, element]) => {
                self.concatenate_lists(list, &self.create_list(std::slice::from_ref(element))?)?
            }
            ("list_prepend", [element, list]) => {
                self.concatenate_lists(&self.create_list(std::slice::from_ref(element))?, list)?
            }
            ("list_concat" | "list_cat" | "concat", [first, rest @ ..]) if arguments.iter().any(is_list) => {
                match rest {
                    [] => self.concatenate_lists(first, &self.create_list(&[])?)?,
                    _ => {
                        let lists = self.unify(arguments)?;
                        lists[1..]
                            .iter()
                            .try_fold(lists[0].clone(), |list, next| self.concatenate_lists(&list, next))?
                    }
                }
            }
            ("flatten", [lists]) if lists.data_type == DataType::Null => lists.clone(),
            ("contains", [list, _]) if list.data_type == DataType::Null => Typed::create_null(&DataType::Boolean)?,
            ("flatten", [lists]) => match get_element_type(&lists.data_type)? {
                DataType::Null => self.keep_if(lists.expr.clone().is_not_null(), self.create_list(&[])?)?,
                inner_type @ DataType::List(_) => lists.apply("list_flatten", [], inner_type)?,
                _ => return plan_err!("flatten takes a list of lists, not {}", format_type(&lists.data_type)),
            },
            ("#select_members", [list, members]) => {
                self.select_members(&convert_null_to_list(list)?, &convert_null_to_list(members)?)?
            }
            ("list_concat" | "list_cat", [first, ..]) if arguments.iter().all(|list| list.data_type.is_null()) => {
                first.clone()
            }
            ("#cast_to_element", [list, value]) if list.data_type == DataType::Null => value.clone(),
            (_, [list, rest @ ..]) if list.data_type == DataType::Null && name.starts_with("list_") => {
                return self.call_function_of_list(&name, &convert_null_to_list(list)?, rest);
            }
            (_, [list, rest @ ..]) if is_list(list) => return self.call_function_of_list(&name, list, rest),
            _ => return Ok(None),
        }))
    }

    fn call_function_of_list(&self, name: &str, list: &Typed, rest: &[Typed]) -> Result<Option<Typed>> {
        let apply = |list: &Typed, kernel| list.apply(kernel, [], list.data_type.clone());
        Ok(Some(match (name, rest) {
            ("len" | "length" | "list_length", []) => list.apply("list_length", [], BIGINT)?,
            ("#cast_to_element", [value]) => match get_element_type(&list.data_type)? {
                element_type if list_leaf_types(&element_type).contains(&DataType::Null) => value.clone(),
                element_type => self.cast(value, &element_type)?,
            },
            ("list_reverse", []) => apply(list, "list_reverse")?,
            ("list_distinct", []) => apply(&apply(list, "list_drop_nulls")?, "list_distinct")?,
            ("list_unique", []) => {
                let count = apply(list, "list_distinct")?.apply("list_count", [], BIGINT)?;
                self.cast(&count, &DataType::UInt64)?
            }
            ("list_position" | "list_indexof", [element]) => {
                self.cast(&self.find_element(list, element)?, &DataType::Int32)?
            }
            // `IN (..)` uses a hash set, and scans prune by it.
            ("list_contains" | "list_has" | "contains", [element]) if let Some(candidates) = list_candidates(list) => {
                self.test_membership(element, &candidates, false)?
            }
            ("list_contains" | "list_has" | "contains", [element]) => {
                let is_empty = list.apply("list_length", [], BIGINT)?.expr.eq(Typed::from_value(0_i64).expr);
                let are_present = list.expr.clone().is_not_null().and(element.expr.clone().is_not_null().or(is_empty));
                self.keep_if(are_present, Typed::from_predicate(self.find_element(list, element)?.expr.is_not_null()))?
            }
            ("list_sort" | "list_reverse_sort", [] | [_] | [_, _]) => {
                let mut options = SortOptions { descending: name != "list_sort", nulls_first: false };
                for option in rest {
                    match option.require_text("a sort order")?.to_uppercase().as_str() {
                        direction @ ("ASC" | "DESC") => options.descending = direction == "DESC",
                        nulls @ ("NULLS FIRST" | "NULLS LAST") => options.nulls_first = nulls == "NULLS FIRST",
                        other => return plan_err!("'{other}' is not a sort order"),
                    }
                }
                sort_list(list, options)?
            }
            ("list_to_string", [separator]) => {
                let joined = self.aggregate_list("string_agg", list, std::slice::from_ref(separator))?;
                let is_empty = list.apply("list_length", [], BIGINT)?.expr.eq(Typed::from_value(0_i64).expr);
                self.create_case(vec![(is_empty, Typed::from_text(""))], Some(joined))?
            }
            ("list_aggregate" | "list_aggr", [function, parameters @ ..]) => self.aggregate_list(
                &function.require_text("the name of the aggregate")?.to_lowercase(),
                list,
                parameters,
            )?,
            (_, []) if name.starts_with("list_") => self.aggregate_list(&name["list_".len()..], list, &[])?,
            _ => return Ok(None),
        }))
    }

    fn aggregate_list(&self, function: &str, list: &Typed, parameters: &[Typed]) -> Result<Typed> {
        let element_type = get_element_type(&list.data_type)?;
        let extract = |list: &Typed, position: i64| self.extract_element(list, &Typed::from_value(position));
        match (function, parameters) {
            ("sum", []) if element_type == DataType::Null => Typed::create_null(&HUGEINT),
            ("first", []) => extract(list, 1),
            ("last", []) => extract(list, -1),
            ("any_value", []) => extract(&list.apply("list_drop_nulls", [], list.data_type.clone())?, 1),
            ("min" | "max", []) => {
                extract(&sort_list(list, SortOptions { descending: function == "max", nulls_first: false })?, 1)
            }
            ("entropy", []) => self.keep_if(
                list.expr.clone().is_not_null(),
                self.aggregate_list("histogram", list, &[])?.apply("histogram_entropy", [], DOUBLE)?,
            ),
            ("median", []) if element_type == INTERVAL => self.interpolate_median_interval(list),
            ("avg" | "mean", []) => {
                let sum = self.cast(&self.aggregate_list("sum", list, &[])?, &DOUBLE)?;
                self.calculate(&sum, Arithmetic::Divide, &self.aggregate_list("count", list, &[])?)
            }
            _ => match self.describe_list_statistic(function, &element_type, parameters)? {
                Some(statistic) => {
                    let list = self.cast(list, &create_list_type(statistic.element_type))?;
                    list.apply(statistic.kernel, statistic.parameters, statistic.return_type)
                }
                None => plan_err!("function list_{function} does not exist or is not supported"),
            },
        }
    }

    /// As in DuckDB, an odd number of intervals gives the middle one with its own months and days.
    fn interpolate_median_interval(&self, list: &Typed) -> Result<Typed> {
        let lengths = map_elements(list, |interval| {
            let nanoseconds = self.get_comparison_key(interval)?;
            let microseconds = self.calculate(&nanoseconds, Arithmetic::IntegerDivide, &Typed::from_value(1000))?;
            self.cast(&microseconds, &BIGINT)?.relabel(TIMESTAMP)
        })?;
        let microseconds = self.cast(&self.aggregate_list("median", &lengths, &[])?.relabel(BIGINT)?, &HUGEINT)?;
        let nanoseconds = self.calculate(&microseconds, Arithmetic::Multiply, &Typed::from_value(1000))?;
        let count = self.aggregate_list("count", list, &[])?;
        let is_odd = self.calculate(&count, Arithmetic::Modulo, &Typed::from_value(2))?;
        let middle = self.aggregate_list("quantile_disc", list, &[Typed::from_value(0.5)])?;
        let interpolated = nanoseconds.apply("nanoseconds_interval", [], INTERVAL)?;
        self.create_case(vec![(self.cast(&is_odd, &BOOLEAN)?.expr, middle)], Some(interpolated))
    }

    pub fn create_list(&self, elements: &[Typed]) -> Result<Typed> {
        let elements = self.unify(elements)?;
        let element_type = elements.first().map_or(DataType::Null, |element| element.data_type.clone());
        Typed::call_kernel("list_value", elements, create_list_type(element_type))
    }

    pub fn create_struct(&self, fields: Vec<(String, Typed)>) -> Result<Typed> {
        if let Some((name, _)) = fields.iter().duplicates_by(|(name, _)| name.to_ascii_lowercase()).next() {
            return plan_err!("a struct has two fields named `{name}`");
        }
        let data_type = create_struct_type(fields.iter().map(|(name, value)| (name.clone(), value.data_type.clone())));
        Typed::call_kernel("struct_pack", fields.into_iter().map(|(_, value)| value), data_type)
    }

    /// Returns the name and the value of each field of a struct.
    pub fn list_fields(&self, value: &Typed) -> Result<Vec<(String, Typed)>> {
        let DataType::Struct(fields) = &value.data_type else {
            return plan_err!("expected a struct, found {}", format_type(&value.data_type));
        };
        let extract_field = |(index, field): (i64, &FieldRef)| {
            Ok((
                field.name().clone(),
                value.apply("struct_extract", [Typed::from_value(index)], field.data_type().clone())?,
            ))
        };
        (0..).zip(fields).map(extract_field).collect()
    }

    /// `value[index]` for a list, string, struct or map.
    pub fn extract_element(&self, value: &Typed, index: &Typed) -> Result<Typed> {
        match &value.data_type {
            DataType::List(field) => {
                value.apply("list_extract", [self.coerce_to_integer(index)?], field.data_type().clone())
            }
            DataType::Utf8View => {
                self.call_function("substring", &[value.clone(), index.clone(), Typed::from_value(1)])
            }
            DataType::Struct(_) => {
                let (mut fields, key) =
                    (self.list_fields(value)?.into_iter(), index.require_constant("a struct field")?);
                let field = match index.data_type.is_integer() {
                    true => fields.nth((self.require_integer(index, "a struct field")? as usize).wrapping_sub(1)),
                    false => fields.find(|(name, _)| name.eq_ignore_ascii_case(&key.to_string())),
                };
                field.map_or_else(
                    || plan_err!("{} has no field `{key}`", format_type(&value.data_type)),
                    |(_, field)| Ok(field),
                )
            }
            DataType::Map(..) => {
                let list_entries = |name| self.call_function(name, std::slice::from_ref(value));
                self.extract_element(
                    &list_entries("map_values")?,
                    &self.find_element(&list_entries("map_keys")?, index)?,
                )
            }
            DataType::Null => Ok(value.clone()),
            other => plan_err!("a value of type {} has no elements or fields", format_type(other)),
        }
    }

    /// `value[first:last]` for a list or string.
    pub fn slice(&self, value: &Typed, first: &Typed, last: &Typed) -> Result<Typed> {
        let bounds = [self.coerce_to_integer(first)?, self.coerce_to_integer(last)?];
        match &value.data_type {
            DataType::List(_) => value.apply("list_slice", bounds, value.data_type.clone()),
            DataType::Null => Ok(value.clone()),
            _ => self.coerce_to_text(value)?.apply("string_slice", bounds, VARCHAR),
        }
    }

    fn concatenate_lists(&self, left: &Typed, right: &Typed) -> Result<Typed> {
        let lists = self.unify(&[left.clone(), right.clone()])?;
        let list_type = create_list_type(get_element_type(&lists[0].data_type)?);
        Typed::call_kernel("list_concat", lists, list_type)
    }

    /// Returns the elements of `list` that `members` contains.
    fn select_members(&self, list: &Typed, members: &Typed) -> Result<Typed> {
        let mask = if list_candidates(members).is_some() {
            map_elements(list, |element| self.call_function("list_contains", &[members.clone(), element.clone()]))?
        } else {
            let element = Typed::create_null(&get_element_type(&list.data_type)?)?;
            let common = create_list_type(self.find_search_type(members, &element)?);
            let targets = self.cast(list, &common)?;
            self.cast(members, &common)?.apply("list_contains_each", [targets], create_list_type(BOOLEAN))?
        };
        list.apply("list_where", [mask], list.data_type.clone())
    }

    /// Returns the type in which `element` is compared with the elements of `list`.
    fn find_search_type(&self, list: &Typed, element: &Typed) -> Result<DataType> {
        let mut candidate = Typed::create_null(&get_element_type(&list.data_type)?)?;
        // The UUIDs of a parameter also match a `BLOB`.
        candidate.is_adaptable = element.data_type == DataType::BinaryView
            && has_uuid_parameter(&list.expr)
            && candidate.data_type == VARCHAR;
        self.find_common_type([&candidate, element])
    }

    fn find_element(&self, list: &Typed, element: &Typed) -> Result<Typed> {
        let common = self.find_search_type(list, element)?;
        self.cast(list, &create_list_type(common.clone()))?.apply(
            "list_position",
            [self.cast(element, &common)?],
            BIGINT,
        )
    }

    /// `range` excludes its stop, and `generate_series` includes it.
    fn create_series(&self, name: &str, arguments: &[Typed]) -> Result<Typed> {
        let [start, stop, step] = match arguments {
            [stop] => [Typed::from_value(0), stop.clone(), Typed::from_value(1)],
            [start, stop] => [start.clone(), stop.clone(), Typed::from_value(1)],
            _ => std::array::from_fn(|index| arguments[index].clone()),
        };
        let (start, stop) = match start.is_text_literal() && stop.is_text_literal() && step.data_type == INTERVAL {
            true => (self.infer_timestamp(&start)?, self.infer_timestamp(&stop)?),
            false => (start, stop),
        };
        let (element_type, step_type) = match self.find_common_type([&start, &stop])? {
            timestamp @ DataType::Timestamp(..) => (timestamp, INTERVAL),
            common if common == DATE || step.data_type == INTERVAL => (TIMESTAMP, INTERVAL),
            _ => (BIGINT, BIGINT),
        };
        let arguments = [
            self.coerce(&start, &element_type)?,
            self.coerce(&stop, &element_type)?,
            self.coerce(&step, &step_type)?,
            Typed::from_value(ScalarValue::Int64(Some((name != "range").into()))),
            self.get_calendar_zone(&element_type),
        ];
        Typed::call_kernel("series", arguments, create_list_type(element_type))
    }
}

/// Gives an untyped NULL the type of an empty list, and returns any other value as it is.
pub(crate) fn convert_null_to_list(value: &Typed) -> Result<Typed> {
    match value.data_type {
        DataType::Null if !value.expr.is_volatile() => Typed::create_null(&create_list_type(DataType::Null)),
        _ => Ok(value.clone()),
    }
}

/// Returns the elements of a constant list that `IN (..)` can test.
fn list_candidates(list: &Typed) -> Option<Vec<Typed>> {
    list.list_constant_elements().filter(|elements| (1..=MAX_EXPANDED_LENGTH).contains(&elements.len()))
}

fn sort_list(list: &Typed, options: SortOptions) -> Result<Typed> {
    list.apply("list_sort", [Typed::from_value(encode_sort_options(options))], list.data_type.clone())
}
