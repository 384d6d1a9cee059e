//! Binds parameters that DuckDB takes for a `TIMESTAMP`, without dropping their nanoseconds.
//!
//! A `TIMESTAMPTZ_NS` reads a `TIMESTAMP` as UTC, and a `TIMESTAMP_NS` as local time. So the statement is bound with
//! microseconds first, and a binding with nanoseconds repeats the zones that the first one has chosen.
//! A variable or a temporary table remembers the types of that first binding, and later statements do the same with it.
//! Invariant: neither the unit nor the digits of such a parameter decide a zone within its session.

use std::cell::RefCell;
use std::rc::Rc;

use coldq_encoding::replace_leaf_types;
use coldq_functions::types::{TIMESTAMP, TIMESTAMP_NS, UTC, normalize_type};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result, plan_err};
use datafusion::logical_expr::Expr;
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
    /// True if stored values have their [`crate::SessionDefinitions::narrow_types`]. Such a binding never runs.
    pub narrows_stored_values: bool,
    /// Replaces the choice for a source.
    expected_conversions: Vec<Conversion>,
    conversions: RefCell<Vec<Conversion>>,
}

impl ZoneChoices {
    /// Call it before each binding.
    pub fn clear_choices(&self) {
        self.conversions.borrow_mut().clear();
    }

    /// Returns true if a conversion to an instant, in nanoseconds or not, reads `source` as UTC.
    pub fn choose_utc(&self, source: &Typed, has_nanosecond_target: bool) -> bool {
        // DuckDB reads a DATE or TIMESTAMP as UTC when it widens it to nanoseconds, whatever the session's zone.
        let is_widened = has_nanosecond_target && matches!(&source.data_type, &DataType::Date32 | &TIMESTAMP);
        let is_expected = |other: &Typed| other == source || *other == remove_name_numbers(source);
        let expected = self.expected_conversions.iter().find(|expected| is_expected(&expected.source));
        let is_utc = expected.map_or(is_widened, |expected| expected.is_utc);
        if self.is_recorded {
            self.conversions.borrow_mut().push(Conversion { source: source.clone(), is_utc });
        }
        is_utc
    }
}

/// Returns `source` without the numbers that make its column names unique. A cast that only one binding needs can
/// create a column, and so change all later numbers.
fn remove_name_numbers(source: &Typed) -> Typed {
    let rename_column = |column: &Column| Column::from_name(column.name.split('#').next().unwrap_or_default());
    let renamed = source.expr.clone().transform(|node| {
        Ok(match &node {
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => {
                Transformed::yes(Expr::Column(rename_column(column)))
            }
            _ => Transformed::no(node),
        })
    });
    Typed { expr: renamed.map_or_else(|_| source.expr.clone(), |renamed| renamed.data), ..source.clone() }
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
        let (mut choices, wide_choices) = (list_choices(narrow, source), list_choices(wide, source));
        if choices != wide_choices {
            if choices.len() < wide_choices.len() {
                choices.extend(&parameter_choices);
            }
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

fn list_result_types(query: &BoundQuery) -> Vec<DataType> {
    query.plan.schema().fields().iter().map(|field| normalize_type(field.data_type())).collect()
}

/// Calls `bind` once, unless `options` has a naive timestamp parameter in nanoseconds, or its session has stored one.
/// Also returns [`crate::PlannedQuery::narrow_types`].
pub(crate) fn bind_naive_timestamps(
    options: &SqlOptions,
    time_zone: &str,
    bind: impl Fn(&SqlOptions, &Rc<ZoneChoices>) -> Result<BoundQuery>,
) -> Result<(BoundQuery, Option<Vec<DataType>>)> {
    let has_parameter = !options.naive_timestamp_parameters.is_empty();
    let has_stored_value = !options.session.narrow_types.is_empty();
    if !has_parameter && !has_stored_value {
        return Ok((bind(options, &Rc::default())?, None));
    }
    let record_conversions = |options: &SqlOptions, narrows_stored_values: bool| -> Result<_> {
        let choices = Rc::new(ZoneChoices { is_recorded: true, narrows_stored_values, ..ZoneChoices::default() });
        Ok((bind(options, &choices)?, choices.conversions.take()))
    };
    let (narrow_options, is_exact) = narrow_parameters(options)?;
    let (mut options, mut binding) = (options, record_conversions(options, false));
    if has_parameter && is_exact {
        let (exact_query, conversions) = record_conversions(&narrow_options, false)?;
        // A stored value keeps its type, which must not depend on its digits.
        if !binding.as_ref().is_ok_and(|(query, _)| list_result_types(query) != list_result_types(&exact_query)) {
            if !has_stored_value {
                return Ok((exact_query, None));
            }
            (options, binding) = (&narrow_options, Ok((exact_query, conversions)));
        }
    }
    let (query, wide) = binding?;
    let narrow_binding = record_conversions(&narrow_options, true);
    let narrow_types = narrow_binding.as_ref().ok().map(|(narrow_query, _)| list_result_types(narrow_query));
    let narrow_types = narrow_types.filter(|narrow_types| *narrow_types != list_result_types(&query));
    if time_zone == UTC || wide.is_empty() {
        return Ok((query, narrow_types));
    }
    let (_, narrow) = narrow_binding?;
    if !narrow.iter().chain(&wide).any(|conversion| conversion.is_utc) {
        return Ok((query, narrow_types));
    }
    let rename_sources = |conversions: &[Conversion]| {
        let rename_source = |other: &Conversion| Conversion { source: remove_name_numbers(&other.source), ..*other };
        conversions.iter().map(rename_source).collect_vec()
    };
    let match_renamed = || match_conversions(&rename_sources(&narrow), &rename_sources(&wide));
    let Some(expected_conversions) = match_conversions(&narrow, &wide).or_else(match_renamed) else {
        return plan_err!(
            "a naive timestamp parameter with nanoseconds may be in UTC or in {time_zone} here; give it a time zone"
        );
    };
    if expected_conversions.is_empty() {
        return Ok((query, narrow_types));
    }
    Ok((bind(options, &Rc::new(ZoneChoices { expected_conversions, ..ZoneChoices::default() }))?, narrow_types))
}
