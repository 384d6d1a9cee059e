//! `equi_width_bins`: the upper bounds of a histogram's bins.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, ListArray};
use datafusion::arrow::datatypes::Float64Type;
use datafusion::common::{Result, exec_err};
use itertools::Itertools;

use super::cast::cast_array;
use super::{Arguments, Evaluate};
use crate::types::get_element_type;

const MAX_BIN_COUNT: i64 = 1_000_000;
/// Integer bounds are computed in thousandths, which must be exact in a double.
const INTEGER_SCALE: f64 = 1000.0;
const MAX_INTEGER_BOUND: f64 = 9e12;

pub(super) const KERNELS: &[(&str, Evaluate)] = &[("equi_width_bins", create_bins)];

/// Takes the minimum, the maximum, the bin count, and 1 if the bounds should be round numbers.
fn create_bins(arguments: &Arguments) -> Result<ArrayRef> {
    let (is_integer, mut lists) = (get_element_type(arguments.return_type)?.is_integer(), Vec::new());
    let limit = if is_integer { MAX_INTEGER_BOUND } else { f64::MAX / 2.0 };
    arguments.visit_rows(|row| {
        let list_row_bounds = |row: &super::arguments::Row| {
            let (minimum, maximum, bin_count) = (row.get_double(0), row.get_double(1), row.get_integer(2));
            if !([-limit, minimum, maximum, limit].is_sorted() && (1..=MAX_BIN_COUNT).contains(&bin_count)) {
                return exec_err!(
                    "equi_width_bins needs -{limit:e} <= min <= max <= {limit:e} and 1 to {MAX_BIN_COUNT} bins, \
                     but has min={minimum}, max={maximum}, bin_count={bin_count}"
                );
            }
            Ok(list_bounds(minimum, maximum, bin_count as usize, row.get_integer(3) != 0, is_integer)
                .into_iter()
                .map(Some))
        };
        lists.push(row.map(list_row_bounds).transpose()?);
        Ok(())
    })?;
    cast_array(
        &(Arc::new(ListArray::from_iter_primitive::<Float64Type, _, _>(lists)) as ArrayRef),
        arguments.return_type,
    )
}

/// Returns the largest power of ten below `step`, or up to it for a fraction.
fn find_magnitude(step: f64) -> f64 {
    10_f64.powf(if step < 1.0 { step.log10().floor() } else { step.log10().ceil() - 1.0 })
}

/// Rounds `step` to a multiple of one of the two round numbers next to it, whichever changes it less.
fn round_step(step: f64) -> f64 {
    let magnitude = find_magnitude(step);
    let units = [if step >= 3.0 * magnitude { 10.0 } else { 2.0 }, if step >= 2.0 * magnitude { 5.0 } else { 1.0 }];
    let [coarse, fine] = units.map(|unit| (step / (unit * magnitude)).round() * unit * magnitude);
    if (coarse - step).abs() < (fine - step).abs() { coarse } else { fine }
}

fn list_bounds(minimum: f64, maximum: f64, bin_count: usize, is_rounded: bool, is_integer: bool) -> Vec<f64> {
    let scale = if is_integer { INTEGER_SCALE } else { 1.0 };
    let truncate = |value: f64| if is_integer { value.trunc() } else { value };
    let (mut step, mut last) = (truncate((maximum - minimum) * scale / bin_count as f64), maximum * scale);
    let precision = 10.0 / find_magnitude(step);
    if is_rounded && step > 0.0 {
        let rounded_step = round_step(step);
        // DuckDB divides integers towards zero, which gives a negative maximum one more bin.
        let step_count = if is_integer {
            ((last + rounded_step - 1.0) / rounded_step).trunc()
        } else {
            (last / rounded_step).ceil()
        };
        (step, last) = (rounded_step, step_count * rounded_step);
    }
    let finish_bound = |bound: f64| {
        if is_rounded && !is_integer { (bound * precision).round() / precision } else { truncate(bound / scale) }
    };
    let bounds = std::iter::successors(Some(last), |&bound| Some(bound - step).filter(|&next| next < bound));
    let bounds = bounds.take_while(|&bound| bound > minimum * scale).map(finish_bound).dedup();
    let bounds = bounds.take_while(|&bound| is_integer || bound > minimum).take(bin_count << u8::from(is_rounded));
    let mut bounds = bounds.pad_using(1, |_| maximum).collect_vec();
    bounds[0] = bounds[0].max(maximum);
    bounds.reverse();
    bounds
}
