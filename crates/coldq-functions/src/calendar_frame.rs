//! `calendar_frame`: any function over a `RANGE` frame whose offsets are months, or days of a time zone.
//!
//! Such a bound can move backward from one row to the next: a month before July 30 at 20:00 is later than a month before
//! July 31 at 18:00, and a change of a zone's offset does the same to days. DataFusion's search only moves forward. So the
//! window has a wider frame of fixed durations, which includes the current row, and this function searches within it.
//!
//! The arguments are `(NULL of the return type, function name, is_distinct, ignores_nulls, zone, is_descending,
//! nulls_first, start offset, end offset, time, filter, arguments..)`, the first nine constant. An offset is the interval
//! to add to the current row's time, or NULL if that end is unbounded.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Int64Type, IntervalMonthDayNano};
use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::functions_window::all_default_window_functions;
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{Expr, PartitionEvaluator, Signature, Volatility, WindowUDF, WindowUDFImpl};

use crate::aggregates::{get_aggregate, get_constant};
use crate::kernels::calendar::{Zone, create_range_error};
use crate::kernels::{add_calendar_interval, relabel_array};
use crate::sliding_aggregate::{AggregateCall, SlidingAggregate};
use crate::{create_excluding_aggregate, create_variable_nth_value};

const TIME_INDEX: usize = 9;
const FILTER_INDEX: usize = 10;
/// The index of the function's first argument.
const ARGUMENT_OFFSET: usize = 11;

pub fn create_calendar_frame() -> WindowUDF {
    CalendarFrame(Signature::variadic_any(Volatility::Immutable)).into()
}

/// Takes a call of the window function `name`. Returns the number of `arguments` before those of the function that
/// `calendar_frame` or `excluding_aggregate` evaluates, or 0 if it is neither.
pub fn count_wrapper_arguments(name: &str, arguments: &[Expr]) -> usize {
    match name {
        "calendar_frame" => {
            let inner_name = arguments[1].as_literal().and_then(|name| name.try_as_str().flatten());
            ARGUMENT_OFFSET + count_wrapper_arguments(inner_name.unwrap_or_default(), &arguments[ARGUMENT_OFFSET..])
        }
        "excluding_aggregate" => crate::excluding_aggregate::ARGUMENT_OFFSET,
        _ => 0,
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct CalendarFrame(Signature);

impl WindowUDFImpl for CalendarFrame {
    fn name(&self) -> &str {
        "calendar_frame"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn partition_evaluator(&self, call: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        let (arguments, fields) = (call.input_exprs(), call.input_fields());
        let get_flag = |index: usize| bool::try_from(get_constant(&arguments[index])?.clone());
        let get_offset = |index: usize| match get_constant(&arguments[index])? {
            ScalarValue::IntervalMonthDayNano(offset) => Result::<_>::Ok(*offset),
            _ => Ok(None),
        };
        let (name, offsets) = (get_constant(&arguments[1])?.to_string(), [get_offset(7)?, get_offset(8)?]);
        let mut window_functions = all_default_window_functions()
            .into_iter()
            .chain([create_excluding_aggregate(), create_variable_nth_value()].map(Arc::new));
        let function = match window_functions.find(|function| function.name() == name) {
            Some(function) => Function::Window(function.partition_evaluator_factory(PartitionEvaluatorArgs::new(
                &arguments[ARGUMENT_OFFSET..],
                &fields[ARGUMENT_OFFSET..],
                false,
                get_flag(3)?,
            ))?),
            None => {
                let call = AggregateCall {
                    function: Arc::clone(get_aggregate(&name)?),
                    is_distinct: get_flag(2)?,
                    return_field: Arc::clone(&fields[0]),
                    arguments: arguments[ARGUMENT_OFFSET..].to_vec(),
                    fields: fields[ARGUMENT_OFFSET..].to_vec(),
                };
                Function::Aggregate(SlidingAggregate::new(call, offsets[0].is_none()))
            }
        };
        Ok(Box::new(Evaluator {
            function,
            argument_count: arguments.len(),
            zone_name: get_constant(&arguments[4])?.to_string(),
            options: SortOptions::new(get_flag(5)?, get_flag(6)?),
            offsets,
            row_count: 0,
            last_row: None,
        }))
    }

    fn field(&self, call: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Field::new(call.name(), call.input_fields()[0].data_type().clone(), true).into())
    }
}

#[derive(Debug)]
enum Function {
    Window(Box<dyn PartitionEvaluator>),
    Aggregate(SlidingAggregate),
}

#[derive(Debug)]
struct Evaluator {
    function: Function,
    argument_count: usize,
    zone_name: String,
    options: SortOptions,
    offsets: [Option<IntervalMonthDayNano>; 2],
    /// The rows that have their results.
    row_count: usize,
    /// The time of the last of them, and the number of its peers up to and including it.
    last_row: Option<(Option<i64>, usize)>,
}

impl Evaluator {
    /// Returns the first of `rows` that does not sort before `time`, or if `is_end` the first that sorts after it.
    fn find_bound(&self, times: &Int64Array, mut rows: Range<usize>, time: Option<i64>, is_end: bool) -> usize {
        let get_position = |time: Option<i64>| match time.map(i128::from) {
            Some(time) => {
                if self.options.descending {
                    -time
                } else {
                    time
                }
            }
            None => {
                if self.options.nulls_first {
                    i128::MIN
                } else {
                    i128::MAX - 1
                }
            }
        };
        let limit = get_position(time) + i128::from(is_end);
        while !rows.is_empty() {
            let middle = rows.start.midpoint(rows.end);
            if get_position(times.is_valid(middle).then(|| times.value(middle))) < limit {
                rows.start = middle + 1;
            } else {
                rows.end = middle;
            }
        }
        rows.start
    }
}

/// The binder takes an offset's direction from its first nonzero part. This fails if later parts of the other sign reverse
/// it at `time`, as those of `1 month -30 days` do in February.
fn shift_time(time: i64, offset: IntervalMonthDayNano, time_type: &DataType, zone: &Zone) -> Result<i64> {
    let bound = add_calendar_interval(time, offset, time_type, zone).ok_or_else(create_range_error)?;
    let signs = [offset.months.cmp(&0), offset.days.cmp(&0), offset.nanoseconds.cmp(&0)];
    let direction = bound.cmp(&time);
    if direction.is_ne() && signs.contains(&direction) && offset.cmp(&IntervalMonthDayNano::ZERO) != direction {
        return exec_err!(
            "the offset of a RANGE frame must not be negative, but its parts add up to that for some row"
        );
    }
    Ok(bound)
}

impl PartitionEvaluator for Evaluator {
    fn uses_window_frame(&self) -> bool {
        true
    }

    fn supports_bounded_execution(&self) -> bool {
        self.offsets[0].is_some()
            && match &self.function {
                Function::Window(evaluator) => evaluator.supports_bounded_execution(),
                Function::Aggregate(_) => true,
            }
    }

    /// A large partition arrives in several calls, and `values` then lacks the rows before the last call's last frame.
    fn evaluate_ranges(&mut self, values: &[ArrayRef], wide_frames: &[Range<usize>]) -> Result<ArrayRef> {
        let (zone, time_type) = (Zone::parse(&self.zone_name)?, values[TIME_INDEX].data_type());
        let times = relabel_array(&values[TIME_INDEX], &DataType::Int64)?;
        let times = times.as_primitive::<Int64Type>();
        let find_peers = |time| self.find_bound(times, 0..times.len(), time, false);
        let first_row = self.last_row.map_or(0, |(time, peer_count)| find_peers(time) + peer_count);
        let (mut frames, mut time) = (Vec::with_capacity(wide_frames.len()), None);
        for (row_index, wide_frame) in (first_row..).zip(wide_frames) {
            time = times.is_valid(row_index).then(|| times.value(row_index));
            let find_end = |is_end: bool| {
                let Some(offset) = self.offsets[usize::from(is_end)] else {
                    return Ok(if is_end { wide_frame.end } else { wide_frame.start });
                };
                let add_offset = |time: i64| match time.unsigned_abs() == i64::MAX as u64 {
                    true => Ok(time),
                    false => shift_time(time, offset, time_type, &zone),
                };
                Result::<_>::Ok(self.find_bound(times, wide_frame.clone(), time.map(add_offset).transpose()?, is_end))
            };
            let end = find_end(true)?;
            frames.push(find_end(false)?.min(end)..end);
        }
        let dropped_row_count = self.row_count - first_row;
        self.last_row = Some((time, first_row + frames.len() - find_peers(time)));
        self.row_count += frames.len();
        match &mut self.function {
            Function::Window(evaluator) => evaluator.evaluate_ranges(&values[ARGUMENT_OFFSET..], &frames),
            Function::Aggregate(aggregate) => {
                let values = &values[FILTER_INDEX..self.argument_count];
                let results =
                    frames.into_iter().map(|frame| aggregate.move_frame(values, frame, dropped_row_count)?.evaluate());
                itertools::process_results(results, |results| ScalarValue::iter_to_array(results))?
            }
        }
    }
}
