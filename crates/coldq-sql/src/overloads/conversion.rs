//! Explicit and implicit casts.

use coldq_encoding::replace_leaf_types;
use coldq_functions::kernels::parsing::has_nonzero_offset;
use coldq_functions::types::{
    BIGINT, BOOLEAN, DOUBLE, TIME_NS, TIMESTAMP, TIMESTAMP_NS, UTC, VARCHAR, create_list_type, create_struct_type,
    find_common_type, find_result_type, format_type, has_interval, is_integer, is_tuple, is_zoned, parse_type,
    split_field, split_type_parameters,
};
use datafusion::arrow::datatypes::{DataType, Fields, TimeUnit};
use datafusion::common::{Result, ScalarValue, plan_datafusion_err, plan_err};
use datafusion::logical_expr::Operator;

use super::lambda::map_elements;
use super::markers::{has_offset_text, has_time_leaf, has_uuid_parameter, mark_explicit_cast, unmark_uuids};
use super::{Resolver, Typed};

impl Resolver {
    pub fn cast(&self, value: &Typed, target: &DataType) -> Result<Typed> {
        self.convert(value, target, false)
    }

    /// Casts an entry of `INSERT ... VALUES`. An instant becomes a time through its text, which shows the planner its offset.
    pub fn cast_inserted_value(&self, value: &Typed, target: &DataType) -> Result<Typed> {
        if is_zoned(&value.data_type) && matches!(target, DataType::Time64(_)) {
            let text = self.cast(value, &VARCHAR)?;
            if has_time_offset(&text) {
                return self.cast(&text, target);
            }
        }
        self.cast_to_unmarked_type(value, target)
    }

    /// Casts `value` so that its UUIDs do not change the text that it is merged with.
    pub fn cast_to_unmarked_type(&self, value: &Typed, target: &DataType) -> Result<Typed> {
        unmark_uuids(self.cast(value, target)?)
    }

    /// A timestamp type that is coarser than microseconds gives a rounded `TIMESTAMP`.
    pub fn cast_to_named_type(&self, value: &Typed, type_name: &str, is_try: bool) -> Result<Typed> {
        let unit_microseconds = match type_name.to_lowercase().as_str() {
            "timestamp_s" | "timestamp(0)" => 1_000_000_i64,
            "timestamp_ms" | "timestamp(3)" => 1000,
            _ => {
                let converted = self.convert(value, &parse_type(type_name)?, is_try)?;
                return self.check_array_lengths(mark_explicit_cast(converted)?, type_name, is_try);
            }
        };
        // DuckDB reads a TIMESTAMPTZ_NS as UTC here, whatever the session's zone.
        let time = match value.data_type {
            DataType::Timestamp(TimeUnit::Nanosecond, _) => drop_nanoseconds(&value.relabel(TIMESTAMP_NS)?)?,
            _ => self.convert(value, &TIMESTAMP, is_try)?,
        };
        time.apply("round_ticks", [Typed::from_value(unit_microseconds)], TIMESTAMP)
    }

    /// An array such as `DOUBLE[3]` is a list whose length the cast checks, at any depth.
    fn check_array_lengths(&self, value: Typed, type_name: &str, is_try: bool) -> Result<Typed> {
        if !has_array_length(type_name) {
            return Ok(value);
        }
        let check_elements = |list: Typed, element_name: &str| match has_array_length(element_name) {
            true => map_elements(&list, |element| self.check_array_lengths(element.clone(), element_name, is_try)),
            false => Ok(list),
        };
        if let Some((element_name, length)) = type_name.strip_suffix(']').and_then(|name| name.rsplit_once('[')) {
            let list = check_elements(value, element_name)?;
            let Ok(length) = length.parse::<i64>() else { return Ok(list) };
            let parameters = [Typed::from_value(length), Typed::from_value(is_try)];
            return list.apply("check_list_length", parameters, list.data_type.clone());
        }
        if let Some(&[key_name, value_name]) = split_type_parameters(type_name, "map").as_deref() {
            let check_list =
                |function, name| check_elements(self.call_function(function, std::slice::from_ref(&value))?, name);
            return self.create_map(check_list("map_keys", key_name)?, check_list("map_values", value_name)?, is_try);
        }
        let definitions = split_type_parameters(type_name, "struct").unwrap_or_default();
        let check_field = |((name, field), definition)| {
            Ok((name, self.check_array_lengths(field, split_field(definition)?.1, is_try)?))
        };
        let fields = std::iter::zip(self.list_fields(&value)?, definitions).map(check_field);
        self.keep_if(value.expr.is_not_null(), self.create_struct(fields.collect::<Result<_>>()?)?)
    }

    /// With `is_try`, a map whose `keys` repeat or are NULL is NULL.
    fn create_map(&self, keys: Typed, values: Typed, is_try: bool) -> Result<Typed> {
        if !is_try {
            return self.call_function("map", &[keys, values]);
        }
        let count_keys = |function| self.call_function(function, std::slice::from_ref(&keys));
        let is_valid = self.compare(&count_keys("list_unique")?, Operator::Eq, &count_keys("len")?)?.expr;
        self.call_function("map", &[self.keep_if(is_valid.clone(), keys)?, self.keep_if(is_valid, values)?])
    }

    fn convert(&self, value: &Typed, target: &DataType, is_try: bool) -> Result<Typed> {
        use DataType::{Date32, Time64, Timestamp};
        let source = &value.data_type;
        let convert_plainly = |value: &Typed, target: &DataType| self.convert_without_shift(value, target, is_try);
        match (source, target) {
            (DataType::Null, _) if value.expr.is_volatile() => value.apply("cast", [], target.clone()),
            (DataType::Null, DataType::Null) => Ok(value.clone()),
            (DataType::Null, _) => Typed::create_null_result(std::slice::from_ref(value), target),
            (DataType::Struct(_), DataType::Struct(fields)) if needs_nested_conversion(source, target) => {
                self.convert_fields(value, fields, is_try)
            }
            (DataType::List(_), DataType::List(field)) if needs_nested_conversion(source, target) => {
                map_elements(value, |element| self.convert(element, field.data_type(), is_try))
            }
            (DataType::Map(..), DataType::Map(entries, _))
                if source != target
                    && let DataType::Struct(fields) = entries.data_type() =>
            {
                let convert_list = |function, index: usize| {
                    let list = self.call_function(function, std::slice::from_ref(value))?;
                    self.convert(&list, &create_list_type(fields[index].data_type().clone()), is_try)
                };
                match is_try {
                    true => self.create_map(convert_list("map_keys", 0)?, convert_list("map_values", 1)?, true),
                    false => {
                        convert_list("map_keys", 0)?.apply("map", [convert_list("map_values", 1)?], target.clone())
                    }
                }
            }
            (&VARCHAR, DataType::List(_)) => {
                let texts = value.apply("split_list_text", [Typed::from_value(is_try)], create_list_type(VARCHAR))?;
                self.convert(&texts, target, is_try)
            }
            (&VARCHAR, DataType::Struct(fields)) => {
                let text_type = create_struct_type(fields.iter().map(|field| (field.name().clone(), VARCHAR)));
                let texts = value.apply("split_struct_text", [Typed::from_value(is_try)], text_type)?;
                self.convert(&texts, target, is_try)
            }
            (&VARCHAR, DataType::Map(..)) => {
                let split_text = |has_keys: bool| {
                    let parameters = [Typed::from_value(is_try), Typed::from_value(has_keys)];
                    value.apply("split_map_text", parameters, create_list_type(VARCHAR))
                };
                self.convert(&self.create_map(split_text(true)?, split_text(false)?, is_try)?, target, is_try)
            }
            (Timestamp(_, Some(_)), Time64(TimeUnit::Nanosecond)) => {
                convert_plainly(&self.convert(value, &TIMESTAMP_NS, is_try)?, &TIME_NS)
            }
            (Timestamp(_, Some(_)), Date32 | Time64(_)) => {
                convert_plainly(&self.get_local_microseconds(value)?, target)
            }
            (Timestamp(_, Some(_)), Timestamp(_, None)) => {
                convert_plainly(&shift_to_local(value, &Typed::from_text(self.time_zone))?, target)
            }
            (Date32 | Timestamp(_, None), Timestamp(unit, Some(_))) => {
                if self.zone_choices.choose_utc(value, *unit == TimeUnit::Nanosecond) {
                    return convert_plainly(value, target);
                }
                shift_to_utc(&convert_plainly(value, &Timestamp(*unit, None))?, &Typed::from_text(self.time_zone))
            }
            _ => convert_plainly(value, target),
        }
    }

    /// Named fields are matched by name, and one that `value` lacks is NULL. Those of a tuple are matched by position.
    fn convert_fields(&self, value: &Typed, fields: &Fields, is_try: bool) -> Result<Typed> {
        let source_fields = self.list_fields(value)?;
        let is_positional = is_tuple(fields) || matches!(&value.data_type, DataType::Struct(own) if is_tuple(own));
        let find_source = |index: usize, name: &str| match is_positional {
            true => source_fields.get(index).filter(|_| source_fields.len() == fields.len()),
            false => source_fields.iter().find(|(source_name, _)| source_name.eq_ignore_ascii_case(name)),
        };
        let (mut converted_fields, mut has_match) = (Vec::new(), false);
        for (index, field) in fields.iter().enumerate() {
            let source = find_source(index, field.name());
            has_match |= source.is_some();
            let converted = source.map(|(_, source)| self.convert(source, field.data_type(), is_try));
            converted_fields
                .push((field.name().clone(), converted.unwrap_or_else(|| Typed::create_null(field.data_type()))?));
        }
        if !has_match {
            let target = DataType::Struct(fields.clone());
            return plan_err!("no field of {} matches one of {}", format_type(&value.data_type), format_type(&target));
        }
        self.keep_if(value.expr.clone().is_not_null(), self.create_struct(converted_fields)?)
    }

    fn convert_without_shift(&self, value: &Typed, target: &DataType, is_try: bool) -> Result<Typed> {
        let source = &value.data_type;
        if source == target {
            return Ok(Typed::new(value.expr.clone(), target.clone()));
        }
        let is_point_in_time = |data_type: &DataType| matches!(data_type, DataType::Date32 | DataType::Timestamp(..));
        let is_monotonic =
            (source.is_numeric() && target.is_numeric()) || (is_point_in_time(source) && is_point_in_time(target));
        if is_monotonic && !is_try {
            return value.apply("monotonic_cast", [], target.clone());
        }
        let name = if is_try { "try_cast" } else { "cast" };
        // Casting a NULL reveals an unsupported pair of types before the query starts.
        Typed::create_null(source)?.apply(name, [], target.clone())?;
        let converted = value.apply(name, [Typed::from_text(self.time_zone)], target.clone())?;
        if has_time_leaf(target) && !is_try && has_offset_text(&value.expr) {
            // The planner checks the offset if this cast meets a time that is stored in UTC.
            return Typed::call_unevaluated(name, [value.clone(), Typed::from_text(self.time_zone)], target.clone());
        }
        Ok(converted)
    }

    /// Gives an untyped NULL the type `INTEGER`, for operators that need a type.
    pub fn cast_untyped_null(&self, value: &Typed) -> Result<Typed> {
        if value.data_type.is_null() { self.cast(value, &DataType::Int32) } else { Ok(value.clone()) }
    }

    /// Gives a result column the type that DuckDB exports: an instant is labeled with the session's zone.
    pub fn prepare_result(&self, value: &Typed) -> Result<Typed> {
        match value.data_type {
            DataType::Null => self.cast(value, &DataType::Int32),
            DataType::Timestamp(unit, Some(_)) => value.relabel(DataType::Timestamp(unit, Some(self.time_zone.into()))),
            _ if value.data_type.is_nested() && self.time_zone != UTC => {
                let replace_zone = |leaf: &DataType| match leaf {
                    DataType::Timestamp(unit, Some(_)) => DataType::Timestamp(*unit, Some(self.time_zone.into())),
                    _ => leaf.clone(),
                };
                self.cast(value, &replace_leaf_types(&value.data_type, replace_zone))
            }
            _ => Ok(value.clone()),
        }
    }

    /// Gives a column of a saved result or a local table the intervals and untyped NULLs of its `original` type.
    pub fn restore_original_type(&self, value: Typed, original: &DataType) -> Result<Typed> {
        match original {
            // A scan keeps nested untyped NULLs by itself.
            DataType::Null => Typed::create_null(original),
            _ if has_interval(original) => self.cast(&value, original),
            _ => Ok(value),
        }
    }

    /// Casts a function's argument, if DuckDB would do so without being asked.
    pub fn coerce(&self, value: &Typed, target: &DataType) -> Result<Typed> {
        let is_implicit = value.is_text_literal()
            || (is_integer(&value.data_type) && is_integer(target))
            || (value.data_type != BOOLEAN && find_common_type(&value.data_type, target).as_ref() == Some(target))
            || value.data_type == *target;
        if !is_implicit {
            let (expected, actual) = (format_type(target), format_type(&value.data_type));
            return plan_err!("expected a value of type {expected}, found {actual}; add an explicit cast");
        }
        self.cast(value, target)
    }

    pub fn coerce_to_double(&self, value: &Typed) -> Result<Typed> {
        self.coerce(value, &DOUBLE)
    }

    pub fn coerce_to_integer(&self, value: &Typed) -> Result<Typed> {
        self.coerce(value, &BIGINT)
    }

    pub fn coerce_to_text(&self, value: &Typed) -> Result<Typed> {
        self.coerce(value, &VARCHAR)
    }

    pub fn require_integer(&self, value: &Typed, purpose: &str) -> Result<i64> {
        match self.cast(value, &BIGINT)?.require_constant(purpose)? {
            ScalarValue::Int64(Some(integer)) => Ok(integer),
            _ => plan_err!("{purpose} must not be NULL"),
        }
    }

    /// Returns the type to which all values convert implicitly. Literals adapt to the other values.
    pub fn find_common_type<'a>(&self, values: impl IntoIterator<Item = &'a Typed>) -> Result<DataType> {
        self.combine_types(values, find_result_type)
    }

    /// Like [`Self::find_common_type`], but never drops fractional digits.
    pub fn find_comparison_type<'a>(&self, values: impl IntoIterator<Item = &'a Typed>) -> Result<DataType> {
        self.combine_types(values, find_common_type)
    }

    fn combine_types<'a>(
        &self,
        values: impl IntoIterator<Item = &'a Typed>,
        combine: fn(&DataType, &DataType) -> Option<DataType>,
    ) -> Result<DataType> {
        let (literals, others): (Vec<&Typed>, Vec<&Typed>) = values.into_iter().partition(|value| value.is_adaptable);
        let (texts, integers): (Vec<&Typed>, Vec<&Typed>) = literals.iter().partition(|value| value.is_text_literal());
        let mut common = DataType::Null;
        // The UUIDs of a parameter also match a `BLOB`.
        let (parameters, others): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|value| value.data_type.is_nested() && is_uuid_parameter(value));
        for value in others.into_iter().chain(parameters).chain(integers) {
            if !(value.is_adaptable && common.is_integer() && self.cast(value, &common).is_ok()) {
                let combine_as_blobs = || {
                    let replace_text =
                        |leaf: &DataType| if leaf.is_string() { DataType::BinaryView } else { leaf.clone() };
                    is_uuid_parameter(value)
                        .then(|| combine(&common, &replace_leaf_types(&value.data_type, replace_text)))?
                };
                common = combine(&common, &value.data_type).or_else(combine_as_blobs).ok_or_else(|| {
                    let (left, right) = (format_type(&common), format_type(&value.data_type));
                    plan_datafusion_err!("cannot mix values of types {left} and {right}; add an explicit cast")
                })?;
            }
        }
        Ok(if common == DataType::Null && !texts.is_empty() { VARCHAR } else { common })
    }

    /// Casts all values to their common type.
    pub fn unify(&self, values: &[Typed]) -> Result<Vec<Typed>> {
        let common = self.find_common_type(values)?;
        values.iter().map(|value| self.cast(value, &common)).collect()
    }

    /// Returns a date or timestamp as a `TIMESTAMP` on the session's clock. DuckDB drops the nanoseconds of an instant,
    /// but rounds those of a `TIMESTAMP_NS`.
    pub(super) fn get_local_microseconds(&self, value: &Typed) -> Result<Typed> {
        let value = &self.infer_timestamp(value)?;
        if !is_zoned(&value.data_type) {
            return self.cast(value, &TIMESTAMP);
        }
        shift_to_local(&drop_nanoseconds(value)?, &Typed::from_text(self.time_zone))
    }
}

/// Whether a cast shifts a time between zones, matches fields by name, converts a map or parses a nested value, at any depth.
/// The `cast` kernel does none of these.
fn needs_nested_conversion(source: &DataType, target: &DataType) -> bool {
    match (source, target) {
        (DataType::List(source), DataType::List(target)) => {
            needs_nested_conversion(source.data_type(), target.data_type())
        }
        (DataType::Struct(sources), DataType::Struct(targets)) => {
            let has_same_names = sources.iter().map(|field| field.name()).eq(targets.iter().map(|field| field.name()));
            !(has_same_names || is_tuple(sources) || is_tuple(targets))
                || sources
                    .iter()
                    .zip(targets)
                    .any(|(source, target)| needs_nested_conversion(source.data_type(), target.data_type()))
        }
        (DataType::Map(..), DataType::Map(..)) => source != target,
        (&VARCHAR, DataType::List(_) | DataType::Struct(_) | DataType::Map(..)) => true,
        _ => source.is_temporal() && target.is_temporal() && is_zoned(source) != is_zoned(target),
    }
}

/// Returns true if `type_name` has a suffix such as `[3]` outside quotes.
fn has_array_length(type_name: &str) -> bool {
    type_name.split('"').step_by(2).any(|text| text.split('[').skip(1).any(|suffix| !suffix.starts_with(']')))
}

fn is_uuid_parameter(value: &Typed) -> bool {
    has_uuid_parameter(&value.expr) && value.is_constant()
}

/// Returns true for a literal such as `'09:30:00+02'`, unless its offset is zero.
fn has_time_offset(value: &Typed) -> bool {
    value.expr.as_literal().and_then(|text| text.try_as_str().flatten()).is_some_and(has_nonzero_offset)
}

pub(super) fn drop_nanoseconds(value: &Typed) -> Result<Typed> {
    match &value.data_type {
        DataType::Timestamp(TimeUnit::Nanosecond, zone) => value.apply(
            "floor_divide",
            [Typed::from_value(1000_i64)],
            DataType::Timestamp(TimeUnit::Microsecond, zone.clone()),
        ),
        _ => Ok(value.clone()),
    }
}

/// Converts an instant to the local time of `zone`.
pub(super) fn shift_to_local(instant: &Typed, zone: &Typed) -> Result<Typed> {
    shift_zone("to_local", instant, zone, None)
}

/// Converts a local time of `zone` to an instant.
pub(super) fn shift_to_utc(local: &Typed, zone: &Typed) -> Result<Typed> {
    shift_zone("to_utc", local, zone, Some(UTC))
}

fn shift_zone(kernel: &str, value: &Typed, zone: &Typed, result_zone: Option<&str>) -> Result<Typed> {
    let DataType::Timestamp(unit, _) = value.data_type else {
        return plan_err!("expected a timestamp, found {}", format_type(&value.data_type));
    };
    let result_type = DataType::Timestamp(unit, result_zone.map(Into::into));
    match zone.expr.as_literal().and_then(|name| name.try_as_str()) {
        Some(Some(name)) if name.eq_ignore_ascii_case(UTC) => value.relabel(result_type),
        Some(Some(name)) => {
            coldq_functions::kernels::calendar::Zone::parse(name)?;
            value.apply(kernel, [zone.clone()], result_type)
        }
        _ => value.apply(kernel, [zone.clone()], result_type),
    }
}
