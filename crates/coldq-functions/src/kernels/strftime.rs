//! `strftime` and `strptime`, by translating DuckDB's format specifiers to chrono's.

use chrono::format::{Item, Parsed, StrftimeItems};
use chrono::{NaiveDate, NaiveTime};
use datafusion::arrow::array::{Array, ArrayRef};
use datafusion::arrow::datatypes::Int64Type;
use datafusion::common::{Result, exec_datafusion_err, exec_err};

use super::calendar::{MICROSECONDS_PER_SECOND, SECONDS_PER_DAY, Zone, convert_ticks_to_datetime, create_range_error};
use super::divisor::Divisor;
use super::formatting::format_offset;
use super::{Arguments, Evaluate};
use crate::DistinctRows;
use crate::types::{get_ticks_per_second, is_zoned};

pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("strftime", |arguments| arguments.map_distinct(group_equal_texts(arguments)?, format_timestamps)),
    ("strptime", |arguments| parse_timestamps(arguments, false)),
    ("try_strptime", |arguments| parse_timestamps(arguments, true)),
];

/// Returns chrono's items for `format`. `offset` and `zone_name` are the chrono formats that replace `%z` and `%Z`.
fn translate_format(format: &str, offset: &str, zone_name: &str, is_parsing: bool) -> Result<Vec<Item<'static>>> {
    let mut translated = String::new();
    let mut characters = format.chars();
    while let Some(character) = characters.next() {
        if character != '%' {
            translated.push(character);
            continue;
        }
        match characters.next() {
            // Only chrono's specifier that includes the period reads a fraction of any length.
            Some('f' | 'g' | 'n') if is_parsing && translated.ends_with('.') => {
                translated.pop();
                translated.push_str("%.f");
            }
            Some('f') => translated.push_str("%6f"),
            Some('g') => translated.push_str("%3f"),
            Some('n') => translated.push_str("%9f"),
            Some('c') => translated.push_str("%Y-%m-%d %H:%M:%S"),
            Some('x') => translated.push_str("%Y-%m-%d"),
            Some('X') => translated.push_str("%H:%M:%S"),
            Some('z') => translated.push_str(offset),
            Some('Z') if !is_parsing => translated.push_str(zone_name),
            Some('-') => match characters.next() {
                Some(specifier) if "dmyHIMSj".contains(specifier) => translated.extend(['%', '-', specifier]),
                _ => return exec_err!("format '{format}' has an unsupported specifier"),
            },
            Some(specifier) if "aAbBdGhHIjmMpSTuUVwWyY%".contains(specifier) => translated.extend(['%', specifier]),
            _ => return exec_err!("format '{format}' has an unsupported specifier"),
        }
    }
    let items = StrftimeItems::new(&translated).parse_to_owned();
    items.map_err(|error| exec_datafusion_err!("format '{format}' is invalid: {error}"))
}

/// Groups the timestamps that differ only in fields which the format does not show.
fn group_equal_texts(arguments: &Arguments) -> Result<Option<DistinctRows>> {
    let (format, zone) = (arguments.get_constant_string(1)?, Zone::parse(arguments.get_constant_string(2)?)?);
    let shows_any = |specifiers: &str| {
        format
            .split('%')
            .skip(1)
            .any(|rest| rest.trim_start_matches('-').starts_with(|first| specifiers.contains(first)))
    };
    let ticks = arguments.get_primitive::<Int64Type>(0)?;
    if shows_any("fgn") || ticks.null_count() > 0 {
        return Ok(None);
    }
    let units = [("ScXT", 1), ("M", 60), ("HIp", 3600)];
    let unit_seconds =
        units.iter().find(|(specifiers, _)| shows_any(specifiers)).map_or(SECONDS_PER_DAY, |unit| unit.1);
    let second = Divisor::try_new(get_ticks_per_second(&arguments.get_type(0))).expect("a second has many ticks");
    let unit = Divisor::try_new(unit_seconds);
    Ok(DistinctRows::find(ticks.values().iter().map(|&ticks| {
        let utc_seconds = second.divide_flooring(ticks);
        let offset = zone.get_offset(utc_seconds);
        let unit_count = unit.map_or(utc_seconds + offset, |unit| unit.divide_flooring(utc_seconds + offset));
        (offset as u128) << 64 | u128::from(unit_count as u64)
    })))
}

/// Takes a timestamp, the format and the name of the zone to show it in.
fn format_timestamps(arguments: &Arguments) -> Result<ArrayRef> {
    let (format, zone) = (arguments.get_constant_string(1)?, Zone::parse(arguments.get_constant_string(2)?)?);
    let ticks_per_second = get_ticks_per_second(&arguments.get_type(0));
    let zone_name = if is_zoned(&arguments.get_type(0)) { zone.get_name() } else { "" };
    let (mut items_offset, mut items) = (None, Vec::new());
    arguments.map_rows(|row| {
        let offset = zone.get_offset(row.get_integer(0).div_euclid(ticks_per_second));
        if items_offset != Some(offset) {
            (items_offset, items) = (Some(offset), translate_format(format, &format_offset(offset), zone_name, false)?);
        }
        let ticks = zone.convert_to_local(row.get_integer(0), ticks_per_second).ok_or_else(create_range_error)?;
        Ok(Some(convert_ticks_to_datetime(ticks, ticks_per_second)?.format_with_items(items.iter()).to_string()))
    })
}

fn parse_timestamps(arguments: &Arguments, is_try: bool) -> Result<ArrayRef> {
    let format = arguments.get_constant_string(1)?;
    let items = translate_format(format, "%#z", "", true)?;
    let is_microseconds = get_ticks_per_second(arguments.return_type) == MICROSECONDS_PER_SECOND;
    let parse = |text: &str| {
        let mut fields = Parsed::new();
        chrono::format::parse(&mut fields, text.trim(), items.iter()).ok()?;
        let year = fields.year().or(fields.year_mod_100().map(|year| year + if year < 69 { 2000 } else { 1900 }));
        let date = match (fields.ordinal(), fields.isoweek().or(fields.week_from_mon()).or(fields.week_from_sun())) {
            (None, None) => {
                NaiveDate::from_ymd_opt(year.unwrap_or(1900), fields.month().unwrap_or(1), fields.day().unwrap_or(1))?
            }
            _ => fields.to_naive_date().ok()?,
        };
        let hour = fields.hour_div_12().unwrap_or(0) * 12 + fields.hour_mod_12().unwrap_or(0);
        let [minute, second, nanosecond] =
            [fields.minute(), fields.second(), fields.nanosecond()].map(Option::unwrap_or_default);
        let local = date.and_time(NaiveTime::from_hms_nano_opt(hour, minute, second, nanosecond)?);
        let instant = local.and_utc() - chrono::TimeDelta::seconds(fields.offset().unwrap_or(0).into());
        if is_microseconds { Some(instant.timestamp_micros()) } else { instant.timestamp_nanos_opt() }
    };
    arguments.map_rows(|row| match parse(row.get_string(0)) {
        None if !is_try => exec_err!("could not parse '{}' with format '{format}'", row.get_string(0)),
        ticks => Ok(ticks),
    })
}
