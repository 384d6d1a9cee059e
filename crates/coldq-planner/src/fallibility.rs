//! Which calls may be evaluated on rows that a condition excludes, because no row makes them fail.

use coldq_fragment::Expression;
use coldq_functions::types::find_common_type;
use datafusion::arrow::datatypes::{DataType, Schema, TimeUnit};
use datafusion::error::Result;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::Literal;

#[rustfmt::skip]
const INFALLIBLE_KERNELS: &[&str] = &[
    "concat", "concat_ws", "contains", "ends_with", "finite_or_null", "greatest", "interval_nanoseconds",
    "is_infinite", "least", "left", "length", "list_extract", "list_length", "list_value", "lower", "ltrim", "md5",
    "merge_float_max", "merge_float_min", "nested_key", "relabel", "replace", "reverse", "right", "rtrim", "sha256",
    "split_part", "starts_with", "string_slice", "string_split", "strlen", "strpos", "struct_extract", "struct_pack",
    "substring", "to_hex", "translate", "trim", "try", "try_cast", "upper",
];
/// Kernels that fail only for an invalid pattern, format, unit or zone, or for a time at the limit of its type.
#[rustfmt::skip]
const PARAMETERIZED_KERNELS: &[&str] = &[
    "date_part", "date_trunc", "floor_divide", "regexp_extract", "regexp_extract_all", "regexp_matches",
    "regexp_replace", "regexp_split", "strftime", "to_local", "to_utc", "try_strptime",
];

/// Returns true unless `kernel` is known to succeed for each row.
///
/// `source` is the type of the first argument, and `has_constant_parameters` tells whether all others are literals.
pub(crate) fn can_kernel_fail(
    kernel: &str,
    source: &DataType,
    has_constant_parameters: bool,
    target: &DataType,
) -> bool {
    let has_nanoseconds = |data_type: &DataType| matches!(data_type, DataType::Timestamp(TimeUnit::Nanosecond, _));
    match kernel {
        "cast" => !target.is_string(),
        // Nanoseconds end in the year 2262.
        "monotonic_cast" if has_nanoseconds(target) && !has_nanoseconds(source) => true,
        "monotonic_cast" => *target != DataType::Date32 && find_common_type(source, target).as_ref() != Some(target),
        _ if PARAMETERIZED_KERNELS.contains(&kernel) => !has_constant_parameters,
        _ => !INFALLIBLE_KERNELS.contains(&kernel),
    }
}

/// Returns true if `expression` itself, whatever its arguments do, is a call that can fail.
pub(crate) fn can_call_fail(expression: &Expression, schema: &Schema) -> Result<bool> {
    let Some(call) = expression.downcast_ref::<ScalarFunctionExpr>() else { return Ok(false) };
    let Some((value, parameters)) = call.args().split_first() else { return Ok(false) };
    let has_constant_parameters = parameters.iter().all(|parameter| parameter.is::<Literal>());
    Ok(can_kernel_fail(call.name(), &value.data_type(schema)?, has_constant_parameters, call.return_type()))
}
