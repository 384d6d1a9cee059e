//! `strftime`, by translating DuckDB's format specifiers to chrono's.

use chrono::format::{Item, StrftimeItems};
use datafusion::arrow::array::{Array, ArrayRef};
use datafusion::arrow::datatypes::Int64Type;
use datafusion::common::{Result, exec_datafusion_err, exec_err};

use super::calendar::{SECONDS_PER_DAY, Zone, convert_ticks_to_datetime, create_range_error};
use super::divisor::Divisor;
use super::formatting::format_offset;
use super::{Arguments, Evaluate};
use crate::DistinctRows;
use crate::types::{get_ticks_per_second, is_zoned};

pub(super) const KERNELS: &[(&str, Evaluate)] =
    &[("strftime", |arguments| arguments.map_distinct(group_equal_texts(arguments)?, format_timestamps))];

/// Returns chrono's items for `format`. `offset` and `zone_name` are the chrono formats that replace `%z` and `%Z`.
fn translate_format(format: &str, offset: &str, zone_name: &str) -> Result<Vec<Item<'static>>> {
    let mut translated = String::new();
    let mut characters = format.chars();
    while let Some(character) = characters.next() {
        if character != '%' {
            translated.push(character);
            continue;
        }
        match characters.next() {
            Some('f') => translated.push_str("%6f"),
            Some('g') => translated.push_str("%3f"),
            Some('n') => translated.push_str("%9f"),
            Some('c') => translated.push_str("%Y-%m-%d %H:%M:%S"),
            Some('x') => translated.push_str("%Y-%m-%d"),
            Some('X') => translated.push_str("%H:%M:%S"),
            Some('z') => translated.push_str(offset),
            Some('Z') => translated.push_str(zone_name),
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
            (items_offset, items) = (Some(offset), translate_format(format, &format_offset(offset), zone_name)?);
        }
        let ticks = zone.convert_to_local(row.get_integer(0), ticks_per_second).ok_or_else(create_range_error)?;
        Ok(Some(convert_ticks_to_datetime(ticks, ticks_per_second)?.format_with_items(items.iter()).to_string()))
    })
}
