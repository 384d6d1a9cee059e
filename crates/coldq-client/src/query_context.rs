//! What the history stores of a query besides its text, so that the query can be understood and repeated.

use coldq_protocol::QueryContext;
use coldq_sql::SqlOptions;
use datafusion::arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::common::ScalarValue;

/// A list parameter can have megabytes, and `coldq history` reads every record.
const MAX_VALUE_BYTES: usize = 4096;

/// Starts the name of the parameter that holds the value of a session's variable.
pub(crate) const VARIABLE_PARAMETER_PREFIX: &str = "variable_";

/// Returns `None` for NULL.
fn format_value(value: &ScalarValue) -> Option<String> {
    let values = value.to_array().ok().filter(|_| !value.is_null())?;
    let formatter = ArrayFormatter::try_new(&values, &FormatOptions::default());
    let text = formatter.map_or_else(|_| value.to_string(), |formatter| formatter.value(0).to_string());
    let (start, rest) = text.split_at(text.floor_char_boundary(MAX_VALUE_BYTES));
    Some(if rest.is_empty() { text } else { format!("{start}...") })
}

pub(crate) fn describe_context(sql: &str, definitions: &[String], options: &SqlOptions) -> QueryContext {
    let positional = options.positional_parameters.iter().zip(1..).map(|(value, number)| (number.to_string(), value));
    // The named parameters include the values of the session's unused variables.
    let is_used = |name: &str| sql.contains(name) || definitions.iter().any(|statement| statement.contains(name));
    let named = options
        .named_parameters
        .iter()
        .filter(|(name, _)| !name.starts_with(VARIABLE_PARAMETER_PREFIX) || is_used(name));
    let parameters = positional.chain(named.map(|(name, value)| (name.clone(), value)));
    QueryContext {
        definitions: definitions.to_vec(),
        parameters: parameters.map(|(name, value)| (name, format_value(value))).collect(),
        ..QueryContext::default()
    }
}
