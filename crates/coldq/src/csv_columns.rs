//! Infers the types of a CSV file's columns, whose numbers and dates may have a regional format.

use std::sync::LazyLock;

use anyhow::{Result, bail, ensure};
use arrow::array::{Array, ArrayRef, StringArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, TimeUnit};
use chrono::{Datelike, NaiveDate};
use itertools::Itertools;
use regex::Regex;

use crate::csv_numbers::NumberFormat;

const UTC_NAMES: &str = r"[Zz]|UTC|GMT|\+0000 UTC|Z\[UTC\]";

/// A column gets the first type whose pattern matches all its values. A number with a leading zero is an identifier
/// and stays text.
static TYPE_PATTERNS: LazyLock<Vec<(DataType, Regex)>> = LazyLock::new(|| {
    let date = "[0-9]{4}-[0-9]{2}-[0-9]{2}";
    let create_timestamps = |unit: TimeUnit, digit_count: u8| {
        let time = format!(r"[T ][0-9]{{2}}:[0-9]{{2}}(:[0-9]{{2}}(\.[0-9]{{1,{digit_count}}})?)?");
        [
            (DataType::Timestamp(unit, None), format!("{date}({time})?")),
            (
                DataType::Timestamp(unit, Some("UTC".into())),
                format!("{date}{time} ?({UTC_NAMES}|[+-](0[0-9]|1[0-4])(:?[0-5][0-9])?)"),
            ),
        ]
    };
    let patterns = [
        (DataType::Boolean, "(?i)true|false".to_owned()),
        (DataType::Int64, "[+-]?(0|[1-9][0-9]*)".to_owned()),
        (
            DataType::Float64,
            r"(?i)[+-]?(((0|[1-9][0-9]*)(\.[0-9]*)?|\.[0-9]+)(e[+-]?[0-9]{1,3})?|nan|inf|infinity)".to_owned(),
        ),
        (DataType::Time64(TimeUnit::Microsecond), r"[0-9]{1,2}:[0-9]{2}(:[0-9]{2}(\.[0-9]{1,6})?)?".to_owned()),
        (DataType::Time64(TimeUnit::Nanosecond), r"[0-9]{1,2}:[0-9]{2}(:[0-9]{2}(\.[0-9]{1,9})?)?".to_owned()),
        (DataType::Date32, date.to_owned()),
    ];
    itertools::chain!(patterns, create_timestamps(TimeUnit::Microsecond, 6), create_timestamps(TimeUnit::Nanosecond, 9))
        .map(|(data_type, pattern)| (data_type, compile_pattern(&pattern)))
        .collect()
});
static REGIONAL_DATE: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern("([0-9]{1,2})([/.-])([0-9]{1,2})[/.-]([0-9]{4}|[0-9]{2})(?: ([0-9]{1,2})(:.*))?"));
static WITHOUT_SECONDS: LazyLock<Regex> = LazyLock::new(|| compile_pattern("(.{16})( ?[Z+-].*)?"));
static NONZERO_NANOSECONDS: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r".*\.[0-9]{6}0*[1-9].*"));
static UNPADDED_HOUR: LazyLock<Regex> = LazyLock::new(|| Regex::new("^([T ])([0-9]:)").expect("the pattern is valid"));
/// As text, dates and times in this format sort correctly if they have the same `zone`.
static SORTABLE_DATE: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"[0-9]{4}-[0-9]{2}-[0-9]{2}([T ][0-9]{2}:[0-9:.,]*(?<zone>[^AaPp]+|Z?\.[a-z]{3,})?)?|[0-9]{2}:[0-9:.]+",
    )
});
static UTC_SUFFIX: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(&format!(" ?(?:{UTC_NAMES})$")).expect("the pattern is valid"));
/// Such as `CST`, `-0500 EST` and `GMT+1`.
static ZONE_NAME: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r" ?([+-][0-9:]+ ?)?\(?[A-Z]{2,5}\)?([+-][0-9:]+)?"));
static ANY_DATE_OR_CLOCK: LazyLock<Regex> = LazyLock::new(|| {
    let month = r"(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\.?";
    let (day, year) = ("[0-9]{1,2}(st|nd|rd|th)?", "([0-9]{4}|[0-9]{2})");
    let date = format!(
        "[0-9]{{4}}[/.-][0-9]{{1,2}}[/.-]{day}|{day}[/.-][0-9]{{1,2}}[/.-]{year}|{day}[ /.-]+{month}[ ,/.-]+{year}|\
         {month}[ /.-]+{day}[ ,/.-]+{year}"
    );
    let weekday = "((mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?";
    let clock = r"[0-9]{1,2}:([0-9:.]+ ?[ap]m|[0-9]{2}(:[0-9]{2}(\.[0-9]+)?)?)";
    compile_pattern(&format!("(?i){weekday}({date})([T, ]+[0-9]{{1,2}}:[0-9]{{2}}.*)?|{clock}"))
});

const UNAMBIGUOUS_DATE_FORMATS: [&str; 6] = ["%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%d %B %Y", "%d-%B-%Y", "%B %d, %Y"];

pub fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(&format!("^(?:{pattern})$")).expect("the pattern is valid")
}

pub fn matches_all(pattern: &Regex, texts: &StringArray) -> bool {
    texts.null_count() < texts.len() && texts.iter().flatten().all(|text| pattern.is_match(text))
}

/// An empty result becomes NULL.
pub fn map_texts(texts: &StringArray, convert_text: impl Fn(&str) -> String) -> StringArray {
    texts.iter().map(|text| text.map(&convert_text).filter(|text| !text.is_empty())).collect()
}

/// Rewrites dates such as `12/31/2025` and `31.12.2025 9:30` in ISO 8601, if they show whether the day comes first.
fn convert_regional_dates(texts: &StringArray) -> Result<StringArray> {
    let dates = texts.iter().map(|text| REGIONAL_DATE.captures(text?)).collect_vec();
    let has_day_at =
        |index: usize| dates.iter().flatten().any(|date| date[index].parse().is_ok_and(|number: u8| number > 12));
    let is_day_first = has_day_at(1) || dates.iter().flatten().all(|date| &date[2] == ".");
    let (day_index, month_index) = if is_day_first { (1, 3) } else { (3, 1) };
    let has_known_order = is_day_first || has_day_at(3);
    let convert_date = |date: &regex::Captures| {
        let has_letters = UTC_SUFFIX.replace(&date[0], "").contains(char::is_alphabetic);
        let is_clear = has_known_order && date[4].len() == 4 && !has_letters;
        ensure!(is_clear, "the date `{}` is ambiguous; save dates as YYYY-MM-DD, and times with 24 hours", &date[0]);
        let time = date.get(5).map(|hour| format!(" {:0>2}{}", hour.as_str(), &date[6])).unwrap_or_default();
        Ok(format!("{}-{:0>2}-{:0>2}{time}", &date[4], &date[month_index], &date[day_index]))
    };
    dates.iter().map(|date| date.as_ref().map(convert_date).transpose()).collect()
}

/// Rewrites dates such as `2025/12/31` and `31 Dec 2025 09:30` in ISO 8601. Returns `None` if a text is not such a date.
fn convert_dates(texts: &StringArray, format: &str) -> Option<StringArray> {
    let convert_date = |text| {
        let (date, time) = NaiveDate::parse_and_remainder(text, format).ok().filter(|(date, _)| date.year() >= 1000)?;
        Some(format!("{date}{}", UNPADDED_HOUR.replace(time, "${1}0$2"))).filter(|text| is_typed_value(text))
    };
    texts.iter().map(|text| text.map_or(Some(None), |text| convert_date(text).map(Some))).collect()
}

pub fn is_typed_value(text: &str) -> bool {
    TYPE_PATTERNS.iter().any(|(_, pattern)| pattern.is_match(text))
}

/// Arrow needs the seconds, and an offset or `Z` instead of a zone's name.
fn normalize_timestamp(text: &str) -> String {
    WITHOUT_SECONDS.replace(&UTC_SUFFIX.replace(text, "Z"), "$1:00$2").into_owned()
}

fn try_cast(texts: &StringArray, data_type: &DataType) -> Option<ArrayRef> {
    cast_with_options(texts, data_type, &CastOptions { safe: false, ..CastOptions::default() }).ok()
}

/// Whether `text` is an integer that has other digits as a `DOUBLE`, in its exact value or in its shortest text.
fn is_rounded_integer(text: &str) -> bool {
    let digits = text.trim_start_matches(['+', '-']);
    digits.len() > f64::DIGITS as usize
        && digits.bytes().all(|byte| byte.is_ascii_digit())
        && digits.parse().is_ok_and(|number: f64| format!("{number:.0}") != digits || number.to_string() != digits)
}

/// Returns the numbers as `HUGEINT` or `DECIMAL`, or `None` if that type does not hold all of them exactly.
fn cast_to_decimals(texts: &StringArray) -> Option<ArrayRef> {
    let (mut integer_digit_count, mut scale) = (0, 0);
    for text in texts.iter().flatten() {
        let digits = Some(text.trim_start_matches(['+', '-'])).filter(|text| !text.contains(char::is_alphabetic))?;
        let (integer, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        (integer_digit_count, scale) = (integer_digit_count.max(integer.len()), scale.max(fraction.len()));
    }
    let is_exact = integer_digit_count + scale <= DECIMAL128_MAX_PRECISION.into();
    is_exact.then(|| try_cast(texts, &DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale as i8)))?
}

/// Returns `None` unless all `texts` are valid values of one kind. Fails if no type holds them all.
fn cast_texts(texts: &StringArray) -> Result<Option<ArrayRef>> {
    // NAN and INF are also symbols.
    let has_digits = texts.value_data().iter().any(u8::is_ascii_digit);
    let mut patterns = TYPE_PATTERNS.iter().filter(|(data_type, _)| has_digits || !data_type.is_floating());
    let Some((data_type, _)) = patterns.find(|(_, pattern)| matches_all(pattern, texts)) else { return Ok(None) };
    let texts = match data_type {
        DataType::Timestamp(..) => &map_texts(texts, normalize_timestamp),
        _ => texts,
    };
    let find_text = |predicate: fn(&str) -> bool| texts.iter().flatten().find(|text| predicate(text));
    let long_integer = match data_type {
        DataType::Int64 => find_text(|text| text.parse::<i64>().is_err()),
        DataType::Float64 => find_text(is_rounded_integer),
        _ => None,
    };
    if let Some(example) = long_integer {
        let decimals = cast_to_decimals(texts);
        ensure!(
            decimals.is_some(),
            "no numeric type holds the integer `{example}` and the other values exactly; append `.0` to such \
             integers to round them, or use a Parquet file if they are identifiers"
        );
        return Ok(decimals);
    }
    let values = try_cast(texts, data_type);
    if let (None, DataType::Timestamp(TimeUnit::Nanosecond, zone)) = (&values, data_type)
        && let Some(values) = try_cast(texts, &DataType::Timestamp(TimeUnit::Microsecond, zone.clone()))
    {
        if let Some(example) = find_text(|text| NONZERO_NANOSECONDS.is_match(text)) {
            bail!(
                "`{example}` has nanoseconds, but a timestamp of the column is outside their range, 1677-09-22 to \
                 2262-04-11; leave that field empty, or save at most 6 decimals"
            );
        }
        return Ok(Some(values));
    }
    Ok(values)
}

fn find_unsortable_date(texts: &StringArray) -> Option<&str> {
    let mut first_zone = None;
    texts.iter().flatten().find(|&text| {
        SORTABLE_DATE.captures(text).is_none_or(|date| {
            // A placeholder such as `0000-00-00` has no zone to compare.
            let zone = date.name("zone").map_or("", |zone| zone.as_str());
            let is_ambiguous = ZONE_NAME.is_match(zone) && !UTC_SUFFIX.is_match(zone);
            is_ambiguous || !text.starts_with("0000") && *first_zone.get_or_insert(zone) != zone
        })
    })
}

/// Returns `None` for a column of text.
pub fn parse_column(texts: &StringArray, number_format: &NumberFormat) -> Result<Option<ArrayRef>> {
    if let Some(numbers) = number_format.normalize_numbers(texts)? {
        return cast_texts(&numbers);
    } else if let Some(values) = cast_texts(texts)? {
        return Ok(Some(values));
    }
    let dates = match matches_all(&REGIONAL_DATE, texts) {
        true => Some(convert_regional_dates(texts)?),
        false => UNAMBIGUOUS_DATE_FORMATS.iter().find_map(|format| convert_dates(texts, format)),
    };
    let values = dates.as_ref().map_or(Ok(None), cast_texts)?;
    if values.is_none()
        && matches_all(&ANY_DATE_OR_CLOCK, texts)
        && let Some(example) = find_unsortable_date(texts)
    {
        bail!(
            "dates or times such as `{example}` are ambiguous, invalid or of several formats; save dates as \
             YYYY-MM-DD, and times with 24 hours, all with an offset or all without"
        );
    }
    Ok(values)
}
