//! DuckDB's operators and functions: overload resolution, implicit casts and result types.
//!
//! Everything here maps typed arguments to a typed expression over `coldq_functions::kernels` and DataFusion's own comparisons
//! and conditionals. A function that is not listed here cannot be called.

pub(crate) mod aggregate;
mod arithmetic;
mod comparison;
mod conversion;
mod date_part;
mod distinct_rows;
pub(crate) mod lambda;
mod list;
mod markers;
mod math;
mod moments;
mod pattern;
mod string;
mod text_literal;
mod time;
mod typed;

use std::rc::Rc;

use coldq_functions::types::format_type;
use datafusion::common::{DataFusionError, Result, plan_datafusion_err, plan_err};
use itertools::Itertools;

pub(crate) use arithmetic::Arithmetic;
pub(crate) use comparison::flatten_coalesce;
pub(crate) use list::convert_null_to_list;
pub(crate) use markers::{has_marked_constant, has_uuid_parameter, mark_explicit_cast};
pub(crate) use typed::Typed;

use crate::naive_timestamps::ZoneChoices;
use crate::type_rules::AddedTimes;

/// The settings on which the meaning of an expression depends.
#[derive(Debug, Clone)]
pub(crate) struct Resolver {
    /// The canonical name of the session's time zone.
    pub time_zone: &'static str,
    /// The value of `now()`. It is `None` in a materialized view.
    pub now_microseconds: Option<i64>,
    pub added_times: Rc<AddedTimes>,
    pub zone_choices: Rc<ZoneChoices>,
}

impl Resolver {
    pub fn is_in_materialized_view(&self) -> bool {
        self.now_microseconds.is_none()
    }

    /// Resolves a call of the scalar function `name`, which is in lowercase.
    pub fn call_function(&self, name: &str, arguments: &[Typed]) -> Result<Typed> {
        let families = [
            Self::call_conditional_function,
            Self::call_math_function,
            Self::call_date_part_function,
            Self::call_time_function,
            Self::call_list_function,
            Self::call_string_function,
        ];
        for call_family in families {
            if let Some(result) = call_family(self, name, arguments)? {
                return Ok(result);
            }
        }
        plan_err!("function {} does not exist or is not supported", format_call(name, arguments))
    }
}

fn format_call(name: &str, arguments: &[Typed]) -> String {
    format!("{name}({})", arguments.iter().map(|argument| format_type(&argument.data_type)).join(", "))
}

fn create_mismatch_error(name: &str, arguments: &[Typed]) -> DataFusionError {
    plan_datafusion_err!("no overload matches {}; add an explicit cast", format_call(name, arguments))
}
