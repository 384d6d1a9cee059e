//! Literals and bound parameters.

use coldq_encoding::{format_uuids, is_substitute, list_leaf_types, replace_leaf_arrays};
use coldq_functions::kernels::date_part::DatePart;
use coldq_functions::types::{INTERVAL, create_list_type, create_map_type, create_struct_type, normalize_type};
use datafusion::arrow::compute::{CastOptions, cast_with_options};
use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::{Result, ScalarValue, not_impl_err};
use datafusion::sql::sqlparser::ast;

use super::scope::Scope;
use crate::overloads::Typed;

impl Scope<'_, '_> {
    pub fn bind_literal(&self, value: &ast::Value) -> Result<Typed> {
        match value {
            ast::Value::Number(digits, _) => self.bind_number(digits),
            ast::Value::Boolean(boolean) => Ok(Typed::from_value(*boolean)),
            ast::Value::Null => Typed::create_null(&DataType::Null),
            ast::Value::Placeholder(name) => self.bind_parameter(name),
            ast::Value::SingleQuotedString(text)
            | ast::Value::EscapedStringLiteral(text)
            | ast::Value::DollarQuotedString(ast::DollarQuotedString { value: text, .. }) => {
                Ok(Typed::from_text(text).into_adaptable())
            }
            _ => not_impl_err!("the literal {value}"),
        }
    }

    /// `text` may start with a minus sign.
    pub fn bind_number(&self, text: &str) -> Result<Typed> {
        self.resolver.parse_number(text)
    }

    fn bind_parameter(&self, placeholder: &str) -> Result<Typed> {
        let (value, uuid_mask) = format_uuid_leaves(self.binder.options.get_parameter(placeholder)?)?;
        let value = match normalize_parameter(&value)? {
            ScalarValue::Float64(Some(double)) => coldq_functions::canonicalize_nan(double).into(),
            ScalarValue::Int64(Some(integer)) => return self.bind_number(&integer.to_string()),
            other => other,
        };
        let is_text = value.data_type().is_string();
        let mut value = Typed::from_value(value);
        if let Some(mask) = uuid_mask {
            value = Typed::call_unevaluated("mark_uuids", [value.clone(), Typed::from_text(mask)], value.data_type)?;
        }
        if self.resolver.zone_choices.narrows_stored_values
            && let Some(narrow_types) =
                self.binder.options.session.narrow_types.get(placeholder.trim_start_matches('$'))
        {
            return self.resolver.cast(&value, &narrow_types[0]);
        }
        Ok(Typed { is_adaptable: is_text, ..value })
    }

    pub fn bind_interval(&mut self, interval: &ast::Interval) -> Result<Typed> {
        if interval.last_field.is_some() || interval.leading_precision.is_some() {
            return not_impl_err!("{interval}");
        }
        let value = self.bind_expr(&interval.value)?;
        match &interval.leading_field {
            Some(unit) => self.resolver.create_interval(&value, DatePart::parse(&unit.to_string())?),
            None => self.resolver.cast(&value, &INTERVAL),
        }
    }
}

/// Like `normalize_type`, but also inside maps.
fn normalize_parameter_type(data_type: &DataType) -> DataType {
    let normalize_field = |field: &Field| normalize_parameter_type(field.data_type());
    match normalize_type(data_type) {
        DataType::List(field) => create_list_type(normalize_field(&field)),
        DataType::Struct(fields) => {
            create_struct_type(fields.iter().map(|field| (field.name().clone(), normalize_field(field))))
        }
        DataType::Map(ref entries, _) if let DataType::Struct(fields) = entries.data_type() => {
            create_map_type(normalize_field(&fields[0]), normalize_field(&fields[1]))
        }
        other => other,
    }
}

fn normalize_parameter(parameter: &ScalarValue) -> Result<ScalarValue> {
    let parameter = parameter.cast_to(&normalize_type(&parameter.data_type()))?;
    let data_type = normalize_parameter_type(&parameter.data_type());
    if data_type == parameter.data_type() {
        return Ok(parameter);
    }
    // `cast_to` refuses to change the key type of a map.
    let options = CastOptions { safe: false, ..CastOptions::default() };
    ScalarValue::try_from_array(&cast_with_options(&parameter.to_array()?, &data_type, &options)?, 0)
}

/// Replaces the UUIDs of `parameter` by their text. If it has any, also returns the mask of the kernel `mark_uuids`.
fn format_uuid_leaves(parameter: &ScalarValue) -> Result<(ScalarValue, Option<String>)> {
    const UUID: DataType = DataType::FixedSizeBinary(16);
    if !list_leaf_types(&parameter.data_type()).contains(&UUID) {
        return Ok((parameter.clone(), None));
    }
    let mut mask = String::new();
    let values = replace_leaf_arrays(&parameter.to_array()?, &mut |leaf| -> Result<_> {
        if *leaf.data_type() == UUID {
            mask.push('1');
            return Ok(format_uuids(leaf));
        }
        let leaf_types = list_leaf_types(&normalize_type(leaf.data_type()));
        mask.extend(leaf_types.into_iter().filter(is_substitute).map(|_| '0'));
        Ok(leaf.clone())
    })?;
    Ok((ScalarValue::try_from_array(&values, 0)?, mask.contains('1').then_some(mask)))
}
