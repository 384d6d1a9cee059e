//! Numeric functions.

use coldq_functions::kernels::UNARY_FUNCTIONS;
use coldq_functions::types::{BIGINT, DOUBLE, create_decimal_type, create_list_type, get_decimal_shape, is_integer};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Operator;

use super::{Arithmetic, Resolver, Typed};

impl Resolver {
    pub(super) fn call_math_function(&self, name: &str, arguments: &[Typed]) -> Result<Option<Typed>> {
        let compare_double = |value, operator, constant: f64| {
            self.coerce_to_double(value).map(|value| value.compare_with(operator, Typed::from_value(constant)))
        };
        Ok(Some(match (name, arguments) {
            (_, [value]) if UNARY_FUNCTIONS.iter().any(|(candidate, _)| *candidate == name) => {
                self.coerce_to_double(value)?.apply("math", [Typed::from_text(name)], DOUBLE)?
            }
            ("log", [_]) => self.call_function("log10", arguments)?,
            ("log", [_, _]) => {
                let take_logarithm = |index: usize| self.call_function("log10", &arguments[index..=index]);
                self.calculate(&take_logarithm(1)?, Arithmetic::Divide, &take_logarithm(0)?)?
            }
            ("nextafter", [_, _]) if self.find_common_type(arguments)? == DataType::Float32 => {
                Typed::call_kernel(name, self.unify(arguments)?, DataType::Float32)?
            }
            ("equi_width_bins", [minimum, maximum, bin_count, is_rounded]) => {
                let [minimum, maximum] = &[minimum, maximum].map(|bound| self.infer_fractional_number(bound));
                let bound_type = if is_integer(&self.find_common_type([minimum, maximum])?) { BIGINT } else { DOUBLE };
                let rest = [
                    self.coerce_to_double(maximum)?,
                    self.coerce_to_integer(bin_count)?,
                    self.cast(&self.coerce(is_rounded, &DataType::Boolean)?, &BIGINT)?,
                ];
                self.coerce_to_double(minimum)?.apply(name, rest, create_list_type(bound_type))?
            }
            ("pow" | "power" | "atan2" | "nextafter", [left, right]) => {
                let kernel = if name == "power" { "pow" } else { name };
                self.coerce_to_double(left)?.apply(kernel, [self.coerce_to_double(right)?], DOUBLE)?
            }
            ("signbit", [value]) => {
                self.compare(&self.coerce_to_double(value)?.read_bits()?, Operator::Lt, &Typed::from_value(0_i64))?
            }
            ("bit_count", [value]) if value.data_type.is_null() => self.cast(value, &DataType::Int8)?,
            ("bit_count", [value]) if value.data_type.is_integer() => {
                let bit_count = 8 * value.data_type.primitive_width().unwrap_or_default() as i64;
                let word =
                    if value.data_type == DataType::UInt64 { value.read_bits()? } else { self.cast(value, &BIGINT)? };
                self.cast(&word.apply("bit_count", [Typed::from_value(bit_count)], BIGINT)?, &DataType::Int8)?
            }
            ("hash", [_, ..]) => {
                // Hashing NULLs reveals an unsupported type before the query starts.
                let nulls = arguments.iter().map(|value| Typed::create_null(&value.data_type));
                Typed::call_kernel(name, nulls.collect::<Result<Vec<_>>>()?, DataType::UInt64)?;
                Typed::call_kernel(name, arguments.iter().cloned(), DataType::UInt64)?
            }
            ("pi", []) => Typed::from_value(std::f64::consts::PI),
            ("random", []) => Typed::call_kernel("random", [], DOUBLE)?,
            ("abs", [value]) => {
                let value = self.coerce_to_number(value)?;
                value.apply("abs", [], value.data_type.clone())?
            }
            ("sign", [value]) => {
                let value = self.coerce_to_number(value)?;
                let zero = Typed::from_value(ScalarValue::new_zero(&value.data_type)?);
                let mut branches = vec![
                    (value.compare_with(Operator::Gt, zero.clone()), Typed::from_value(1_i8)),
                    (value.compare_with(Operator::Lt, zero), Typed::from_value(-1_i8)),
                    (value.expr.clone().is_not_null(), Typed::from_value(0_i8)),
                ];
                if value.data_type.is_floating() {
                    branches.insert(0, (compare_double(&value, Operator::Eq, f64::NAN)?, Typed::from_value(0_i8)));
                }
                self.create_case(branches, None)?
            }
            ("round" | "trunc", [value]) => self.round_number(name, value, 0)?,
            ("floor" | "ceil" | "ceiling", [value]) => {
                let value = if is_integer(&value.data_type) { self.cast(value, &DOUBLE)? } else { value.clone() };
                self.round_number(name.trim_end_matches("ing"), &value, 0)?
            }
            ("round" | "trunc" | "round_even" | "roundbankers", [value, digit_count]) => {
                let kernel = if name == "roundbankers" { "round_even" } else { name };
                let value = &self.coerce_to_number(value)?;
                // The digits decide the type of a rounded decimal.
                if !value.data_type.is_decimal() && digit_count.expr.as_literal().is_none_or(ScalarValue::is_null) {
                    return value
                        .apply(kernel, [self.coerce_to_integer(digit_count)?], value.data_type.clone())
                        .map(Some);
                }
                self.round_number(kernel, value, self.require_integer(digit_count, "the number of digits")?)?
            }
            ("isnan", [value]) => Typed::from_predicate(compare_double(value, Operator::Eq, f64::NAN)?),
            ("isinf" | "isfinite", [time]) if matches!(time.data_type, DataType::Date32 | DataType::Timestamp(..)) => {
                let is_infinite = time.apply("is_infinite", [], DataType::Boolean)?;
                if name == "isinf" { is_infinite } else { Typed::from_predicate(!is_infinite.expr) }
            }
            ("isinf" | "isfinite", [_]) => {
                let operator = if name == "isinf" { Operator::Eq } else { Operator::Lt };
                Typed::from_predicate(compare_double(&self.call_function("abs", arguments)?, operator, f64::INFINITY)?)
            }
            ("add", [left, right]) => self.calculate(left, Arithmetic::Add, right)?,
            ("subtract", [left, right]) => self.calculate(left, Arithmetic::Subtract, right)?,
            ("multiply", [left, right]) => self.calculate(left, Arithmetic::Multiply, right)?,
            ("divide", [left, right]) => self.calculate(left, Arithmetic::IntegerDivide, right)?,
            ("mod", [left, right]) => self.calculate(left, Arithmetic::Modulo, right)?,
            ("fdiv", [left, right]) => {
                self.round_number("floor", &self.calculate(left, Arithmetic::Divide, right)?, 0)?
            }
            ("fmod", [left, right]) => {
                let data_type = self.calculate(left, Arithmetic::Divide, right)?.data_type;
                self.coerce(left, &data_type)?.apply("floored_modulo", [self.coerce(right, &data_type)?], data_type)?
            }
            ("xor", [left, right]) => self.calculate_bits("bitwise_xor", left, right)?,
            ("gcd" | "greatest_common_divisor", [left, right]) => {
                self.coerce_to_integer(left)?.apply("gcd", [self.coerce_to_integer(right)?], BIGINT)?
            }
            _ => return Ok(None),
        }))
    }

    pub(super) fn coerce_to_number(&self, value: &Typed) -> Result<Typed> {
        match value.data_type {
            DataType::Null => self.cast(value, &BIGINT),
            _ if value.data_type.is_numeric() => self.cast(value, &value.data_type),
            _ => self.coerce_to_double(value),
        }
    }

    fn round_number(&self, kernel: &str, value: &Typed, digit_count: i64) -> Result<Typed> {
        let value = self.coerce_to_number(value)?;
        let result_type = match get_decimal_shape(&value.data_type) {
            Some((_, scale)) if digit_count >= scale.into() => return Ok(value),
            Some((precision, scale)) if !is_integer(&value.data_type) => {
                create_decimal_type(precision + u8::from(scale == 0 && kernel == "round"), digit_count.max(0) as u8)
            }
            _ => value.data_type.clone(),
        };
        value.apply(kernel, [Typed::from_value(digit_count)], result_type)
    }
}
