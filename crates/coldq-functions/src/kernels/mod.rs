//! Scalar kernels: the functions that workers evaluate.
//!
//! A kernel does no overload resolution and no coercion; `coldq-sql` does both while binding. A call's last
//! argument is a literal of its return type, so a kernel is stateless and its name is all that a worker needs.
//!
//! Invariant: a kernel never returns a NaN with the sign bit set, which Arrow would order below every number.

mod arguments;
mod arithmetic;
mod bins;
mod blob;
pub mod calendar;
mod cast;
pub mod date_part;
mod divisor;
mod extremum;
mod formatting;
mod hash;
pub mod infinity;
mod integer_text;
mod interval;
mod lambda;
pub mod list;
pub(crate) mod list_statistics;
mod list_text;
mod map;
mod math;
pub mod parsing;
mod pattern;
mod printf;
pub mod sliding_quantiles;
mod strftime;
mod string;
mod string_writer;
mod strptime;
mod timestamp;
mod uuid;
pub(crate) mod value_runs;
pub mod wildcards;

use std::collections::HashMap;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, internal_datafusion_err, plan_err};
use datafusion::logical_expr::sort_properties::{ExprProperties, SortProperties};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use itertools::Itertools;

pub use self::cast::try_cast_array;
pub use self::strptime::TimestampFormat;
use crate::cancellation::check_thread_cancellation;
use crate::canonicalize_nan;
pub use arguments::{Arguments, relabel_array};
pub use formatting::format_time;
pub use formatting::quote_nested_text;
pub use lambda::decode_body;
pub use math::UNARY_FUNCTIONS;
pub(crate) use timestamp::add_calendar_interval;

use self::infinity::InfinityRule;

type Evaluate = fn(&Arguments) -> Result<ArrayRef>;

/// Kernels that never decrease as their first argument grows while the others are constant. Scans prune through
/// them, and sort orders survive them.
const MONOTONIC_KERNELS: &[&str] = &[
    "add_duration",
    "monotonic_cast",
    "monotonic_divide",
    "relabel",
    "finite_ticks",
    "floor_divide",
    "date_trunc",
    "time_bucket",
    "month_bucket",
    "floor",
    "ceil",
];
/// Kernels that need their second argument as a constant, but may be called with a column.
const ROUNDING_KERNELS: &[&str] = &["round", "round_even", "trunc"];
/// Besides those of strings, the kernels that take much longer than finding the distinct rows of their arguments.
const COSTLY_KERNELS: &[&str] = &[
    "add_interval",
    "age",
    "format",
    "glob",
    "interval_multiply",
    "list_extract",
    "list_position",
    "make_timestamp",
    "printf",
    "strptime",
    "try_strptime",
];
const VOLATILE_KERNELS: &[&str] = &["random", "error"];

/// Kernels whose arguments may have the type of a bare NULL.
const UNTYPED_KERNELS: &[&str] =
    &["cast", "hash", "hash_substitutes", "list_value", "list_position", "struct_pack", "sort_key"];

static KERNELS: LazyLock<HashMap<&'static str, Arc<ScalarUDF>>> = LazyLock::new(|| {
    let tables = [
        arithmetic::KERNELS,
        bins::KERNELS,
        blob::KERNELS,
        cast::KERNELS,
        date_part::KERNELS,
        extremum::KERNELS,
        hash::KERNELS,
        infinity::KERNELS,
        interval::KERNELS,
        lambda::KERNELS,
        list::KERNELS,
        list_statistics::KERNELS,
        list_text::KERNELS,
        map::KERNELS,
        math::KERNELS,
        pattern::KERNELS,
        printf::KERNELS,
        strftime::KERNELS,
        string::KERNELS,
        strptime::KERNELS,
        timestamp::KERNELS,
        uuid::KERNELS,
        value_runs::KERNELS,
        wildcards::KERNELS,
    ];
    let create_entry = |&(name, evaluate): &(&'static str, Evaluate)| {
        let volatility = if VOLATILE_KERNELS.contains(&name) { Volatility::Volatile } else { Volatility::Immutable };
        let is_string_function = string::KERNELS
            .iter()
            .chain(pattern::KERNELS)
            .chain(blob::KERNELS)
            .any(|(candidate, _)| *candidate == name);
        let is_costly = COSTLY_KERNELS.contains(&name) || (is_string_function && !string::VIEW_KERNELS.contains(&name));
        let kernel = Kernel {
            name,
            evaluate,
            is_costly,
            infinity_rule: InfinityRule::find(name),
            signature: Signature::variadic_any(volatility),
        };
        (name, Arc::new(ScalarUDF::new_from_impl(kernel)))
    };
    tables.into_iter().flatten().map(create_entry).collect()
});

pub fn list_kernels() -> impl Iterator<Item = &'static Arc<ScalarUDF>> {
    KERNELS.values()
}

pub fn get_kernel(name: &str) -> Result<&'static Arc<ScalarUDF>> {
    KERNELS.get(name).ok_or_else(|| internal_datafusion_err!("no kernel is named `{name}`"))
}

/// Whether a call with the constant `arguments` may be replaced by its value. A series may be far too large for a plan.
pub fn is_foldable(name: &str, arguments: &[&ScalarValue]) -> bool {
    /// The limit on the product of the byte lengths of the two texts.
    const MAX_DISTANCE_MATRIX_SIZE: usize = 1 << 22;
    match name {
        "series" => false,
        // It takes quadratic time and cannot be cancelled.
        "damerau_levenshtein" => {
            let lengths = arguments.iter().filter_map(|argument| argument.try_as_str().flatten()).map(str::len);
            lengths.fold(1, usize::saturating_mul) <= MAX_DISTANCE_MATRIX_SIZE
        }
        _ => !VOLATILE_KERNELS.contains(&name),
    }
}

/// Evaluates a kernel outside a plan. `values` excludes the argument that carries the return type.
pub fn evaluate_kernel(name: &str, values: &[ColumnarValue], return_type: &DataType) -> Result<ColumnarValue> {
    let kernel = get_kernel(name)?.inner().downcast_ref::<Kernel>().expect("KERNELS holds only kernels");
    let row_count = values.iter().find_map(|value| match value {
        ColumnarValue::Array(array) => Some(array.len()),
        ColumnarValue::Scalar(_) => None,
    });
    kernel.evaluate_values(values, row_count, return_type)
}

#[derive(Debug)]
struct Kernel {
    name: &'static str,
    evaluate: Evaluate,
    /// If so, a batch's repeated rows are evaluated once.
    is_costly: bool,
    infinity_rule: Option<InfinityRule>,
    signature: Signature,
}

impl Kernel {
    /// `row_count` is `None` when the result is one constant.
    fn evaluate_values(
        &self,
        values: &[ColumnarValue],
        row_count: Option<usize>,
        return_type: &DataType,
    ) -> Result<ColumnarValue> {
        let arguments = Arguments::new(values, row_count.unwrap_or(1), return_type);
        let is_text_cast =
            matches!(self.name, "cast" | "try_cast") && (return_type.is_string() || arguments.get_type(0).is_string());
        let evaluate = |arguments: &Arguments| {
            if self.is_costly || is_text_cast {
                arguments.map_distinct(arguments.find_distinct_rows(), self.evaluate)
            } else if ROUNDING_KERNELS.contains(&self.name) {
                arguments.map_parameter(1, self.evaluate)
            } else {
                (self.evaluate)(arguments)
            }
        };
        let result =
            self.infinity_rule.map_or_else(|| evaluate(&arguments), |rule| rule.evaluate(&arguments, evaluate));
        check_thread_cancellation()?;
        let result = relabel_array(&result?, return_type)?;
        Ok(match row_count {
            Some(_) => ColumnarValue::Array(result),
            None => ColumnarValue::Scalar(ScalarValue::try_from_array(&result, 0)?),
        })
    }
}

impl PartialEq for Kernel {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for Kernel {}

impl Hash for Kernel {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl ScalarUDFImpl for Kernel {
    fn name(&self) -> &str {
        self.name
    }

    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        let format_argument = |argument: &Expr| match argument {
            Expr::Literal(value, _) => format!("{value:?}"),
            other => other.schema_name().to_string(),
        };
        Ok(format!("{}({})", self.name, arguments.iter().map(format_argument).join(",")))
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        argument_types.last().cloned().ok_or_else(|| internal_datafusion_err!("`{}` has no return type", self.name))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let values = &call.args[..call.args.len() - 1];
        // DataFusion probes predicates with untyped NULLs in place of columns, and takes an error for "unknown".
        if !UNTYPED_KERNELS.contains(&self.name) && values.iter().any(|value| value.data_type().is_null()) {
            return plan_err!("`{}` cannot take an untyped NULL", self.name);
        }
        let is_constant = self.signature.volatility == Volatility::Immutable
            && values.iter().all(|value| matches!(value, ColumnarValue::Scalar(_)));
        self.evaluate_values(values, (!is_constant).then_some(call.number_rows), call.return_type())
    }

    fn should_evaluate_const(&self, arguments: &[&ScalarValue]) -> bool {
        is_foldable(self.name, arguments)
    }

    fn preserves_lex_ordering(&self, _inputs: &[ExprProperties]) -> Result<bool> {
        Ok(self.name == "add_duration")
    }

    fn output_ordering(&self, inputs: &[ExprProperties]) -> Result<SortProperties> {
        let is_monotonic = MONOTONIC_KERNELS.contains(&self.name)
            && inputs[1..].iter().all(|input| input.sort_properties == SortProperties::Singleton);
        Ok(if is_monotonic { inputs[0].sort_properties } else { SortProperties::Unordered })
    }
}
