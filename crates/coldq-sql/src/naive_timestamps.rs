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
use crate::overloads::Typed;

/// A conversion of a date or a naive timestamp to an instant.
#[derive(Debug, Clone)]
struct Conversion {
    source: Typed,
    is_utc: bool,
}

/// The conversions of one binding.
#[derive(Debug, Default)]
pub(crate) struct ZoneChoices {
    is_recorded: bool,
    /// Replaces the choice for a source.
    expected_conversions: Vec<Conversion>,
    conversions: RefCell<Vec<Conversion>>,
}

impl ZoneChoices {
    fn start_recording(expected_conversions: Vec<Conversion>) -> Rc<Self> {
        Rc::new(Self { is_recorded: true, expected_conversions, conversions: RefCell::default() })
    }

    /// Call it before each binding.
    pub fn clear_choices(&self) {
        self.conversions.borrow_mut().clear();
    }

    /// Returns true if a conversion to an instant, in nanoseconds or not, reads `source` as UTC.
    pub fn choose_utc(&self, source: &Typed, has_nanosecond_target: bool) -> bool {
        // DuckDB reads a DATE or TIMESTAMP as UTC when it widens it to nanoseconds, whatever the session's zone.
        let is_widened = has_nanosecond_target && matches!(&source.data_type, &DataType::Date32 | &TIMESTAMP);
        let expected = self.expected_conversions.iter().find(|expected| expected.source == *source);
        let is_utc = expected.map_or(is_widened, |expected| expected.is_utc);
        if self.is_recorded {
            self.conversions.borrow_mut().push(Conversion { source: source.clone(), is_utc });
        }
        is_utc
    }
}

/// Returns the choice that each of the `wide` conversions needs to agree with the `narrow` ones, or `None` if that is
/// not known. The sources that only one binding has depend on a parameter.
fn match_conversions(narrow: &[Conversion], wide: &[Conversion]) -> Option<Vec<Conversion>> {
    let list_choices = |conversions: &[Conversion], source: &Typed| {
        conversions.iter().filter(|other| other.source == *source).map(|other| other.is_utc).collect_vec()
    };
    let has_parameter = |conversion: &&Conversion| {
        list_choices(narrow, &conversion.source).len() > list_choices(wide, &conversion.source).len()
    };
    let parameter_choices = narrow.iter().filter(has_parameter).map(|conversion| conversion.is_utc).collect_vec();
    let mut expected_conversions = Vec::new();
    for Conversion { source, .. } in wide {
        let own_choices = list_choices(narrow, source);
        if own_choices != list_choices(wide, source) {
            let choices = if own_choices.is_empty() { &parameter_choices } else { &own_choices };
            let is_utc = *choices.iter().all_equal_value().ok()?;
            expected_conversions.push(Conversion { source: source.clone(), is_utc });
        }
    }
    Some(expected_conversions)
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
    if options.naive_timestamp_parameters.is_empty() {
        return bind(options, &Rc::default());
    }
    let (narrow_options, is_exact) = narrow_parameters(options)?;
    if time_zone == UTC && !is_exact {
        return bind(options, &Rc::default());
    }
    let [narrow_choices, wide_choices] = [Vec::new(), Vec::new()].map(ZoneChoices::start_recording);
    let (narrow_query, query) = (bind(&narrow_options, &narrow_choices)?, bind(options, &wide_choices));
    // A stored value keeps its type, which must not depend on its digits.
    let list_types =
        |query: &BoundQuery| query.plan.schema().fields().iter().map(|field| field.data_type().clone()).collect_vec();
    if is_exact && !query.as_ref().is_ok_and(|query| list_types(query) != list_types(&narrow_query)) {
        return Ok(narrow_query);
    }
    let (narrow, wide) = (narrow_choices.conversions.take(), wide_choices.conversions.take());
    if time_zone == UTC || query.is_err() || !narrow.iter().chain(&wide).any(|conversion| conversion.is_utc) {
        return query;
    }
    match match_conversions(&narrow, &wide) {
        Some(expected_conversions) => bind(options, &ZoneChoices::start_recording(expected_conversions)),
        None => plan_err!(
            "a naive timestamp parameter with nanoseconds may be in UTC or in {time_zone} here; give it a time zone"
        ),
    }
}
