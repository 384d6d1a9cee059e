//! Binds parameters that DuckDB takes for a `TIMESTAMP`, without dropping their nanoseconds.
//!
//! A `TIMESTAMPTZ_NS` reads a `TIMESTAMP` as UTC, and a `TIMESTAMP_NS` as local time. So the statement is bound with
//! microseconds first, and a binding with nanoseconds repeats the zones that the first one has chosen.
//! Invariant: neither the unit nor the digits of such a parameter decide a zone within its statement.

use std::cell::RefCell;
use std::rc::Rc;

use coldq_encoding::replace_leaf_types;
use coldq_functions::types::{TIMESTAMP, TIMESTAMP_NS, UTC};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, plan_err};
use itertools::Itertools;

use crate::SqlOptions;
use crate::binder::BoundQuery;

/// For each conversion of a date or a naive timestamp to an instant, in binding order, whether it reads UTC.
#[derive(Debug, Default)]
pub(crate) struct ZoneChoices {
    expected_choices: Vec<bool>,
    choices: RefCell<Vec<bool>>,
}

impl ZoneChoices {
    /// Call it before each binding.
    pub fn clear_choices(&self) {
        self.choices.borrow_mut().clear();
    }

    fn count_utc_choices(&self) -> usize {
        self.choices.borrow().iter().filter(|&&is_utc| is_utc).count()
    }

    /// Returns true if the next conversion, to an instant in nanoseconds or not, reads its `source` as UTC.
    pub fn choose_utc(&self, source: &DataType, has_nanosecond_target: bool) -> bool {
        let mut choices = self.choices.borrow_mut();
        let is_expected = self.expected_choices.get(choices.len()) == Some(&true);
        // DuckDB reads a DATE or TIMESTAMP as UTC when it widens it to nanoseconds, whatever the session's zone.
        let is_utc = has_nanosecond_target && (matches!(source, &DataType::Date32 | &TIMESTAMP) || is_expected);
        choices.push(is_utc);
        is_utc
    }
}

/// Returns `options` with microseconds in its naive timestamp parameters, and whether that keeps their values.
fn narrow_parameters(options: &SqlOptions) -> Result<(SqlOptions, bool)> {
    let (mut narrow_options, mut is_exact) = (options.clone(), true);
    let positional_values =
        (1..).map(|number: usize| number.to_string()).zip(&mut narrow_options.positional_parameters);
    let named_values = narrow_options.named_parameters.iter_mut().map(|(name, value)| (name.clone(), value));
    let parameters = positional_values.chain(named_values);
    for (_, value) in parameters.filter(|(name, _)| options.naive_timestamp_parameters.contains(name)) {
        let (data_type, narrow_leaf) =
            (value.data_type(), |leaf: &DataType| if *leaf == TIMESTAMP_NS { TIMESTAMP } else { leaf.clone() });
        let narrow_value = value.cast_to(&replace_leaf_types(&data_type, narrow_leaf))?;
        is_exact &= narrow_value.cast_to(&data_type).is_ok_and(|restored_value| restored_value == *value);
        *value = narrow_value;
    }
    Ok((narrow_options, is_exact))
}

/// Calls `bind` once, unless `options` has a naive timestamp parameter in nanoseconds.
pub(crate) fn bind_naive_timestamps(
    options: &SqlOptions,
    time_zone: &str,
    bind: impl Fn(&SqlOptions, &Rc<ZoneChoices>) -> Result<BoundQuery>,
) -> Result<BoundQuery> {
    let narrow_choices = Rc::<ZoneChoices>::default();
    if options.naive_timestamp_parameters.is_empty() {
        return bind(options, &narrow_choices);
    }
    let (narrow_options, is_exact) = narrow_parameters(options)?;
    if time_zone == UTC && !is_exact {
        return bind(options, &narrow_choices);
    }
    let (narrow_query, plain_choices) = (bind(&narrow_options, &narrow_choices)?, Rc::<ZoneChoices>::default());
    let query = bind(options, &plain_choices);
    // A stored value keeps its type, which must not depend on its digits.
    let list_types =
        |query: &BoundQuery| query.plan.schema().fields().iter().map(|field| field.data_type().clone()).collect_vec();
    if is_exact && !query.as_ref().is_ok_and(|query| list_types(query) != list_types(&narrow_query)) {
        return Ok(narrow_query);
    }
    if time_zone == UTC || query.is_err() || plain_choices.count_utc_choices() == narrow_choices.count_utc_choices() {
        return query;
    }
    let choices = Rc::new(ZoneChoices { expected_choices: narrow_choices.choices.take(), ..ZoneChoices::default() });
    let query = bind(options, &choices)?;
    if choices.expected_choices.contains(&true) && choices.expected_choices != choices.choices.take() {
        return plan_err!(
            "a naive timestamp parameter with nanoseconds may be in UTC or in {time_zone} here; give it a time zone"
        );
    }
    Ok(query)
}
