//! Infers the types of a CSV file's columns, whose numbers and dates may have a regional format.

use std::sync::{Arc, LazyLock};

use anyhow::{Result, bail, ensure};
use arrow::array::{Array, ArrayRef, AsArray, StringArray};
use arrow::compute::{CastOptions, cast, cast_with_options};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Float64Type, TimeUnit};
use chrono::{Datelike, NaiveDate};
use coldq_functions::canonicalize_nan;
use itertools::Itertools;
use regex::Regex;

use super::numbers::{NumberFormat, is_separator, normalize_numbers};
use crate::format::Notation;

const UTC_NAMES: &str = r"[Zz]|UTC|GMT|\+0000 UTC|Z\[UTC\]";

/// A column gets the first type whose pattern matches all its values. A number with a leading zero is an identifier
/// and stays text, as does a leap second, which no type holds.
static TYPE_PATTERNS: LazyLock<Vec<(DataType, Regex)>> = LazyLock::new(|| {
    let date = "[0-9]{4}-[0-9]{2}-[0-9]{2}";
    let create_timestamps = |unit: TimeUnit, digit_count: u8| {
        let time = format!(r"[T ][0-9]{{2}}:[0-9]{{2}}(:[0-5][0-9](\.[0-9]{{1,{digit_count}}})?)?");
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
        (DataType::Time64(TimeUnit::Microsecond), r"[0-9]{1,2}:[0-9]{2}(:[0-5][0-9](\.[0-9]{1,6})?)?".to_owned()),
        (DataType::Time64(TimeUnit::Nanosecond), r"[0-9]{1,2}:[0-9]{2}(:[0-5][0-9](\.[0-9]{1,9})?)?".to_owned()),
        (DataType::Date32, date.to_owned()),
    ];
    itertools::chain!(patterns, create_timestamps(TimeUnit::Microsecond, 6), create_timestamps(TimeUnit::Nanosecond, 9))
        .map(|(data_type, pattern)| (data_type, compile_pattern(&pattern)))
        .collect()
});
/// Such as the CUSIP `92343E102`. No program prints a number in that form.
static ALPHANUMERIC_CODE: LazyLock<Regex> = LazyLock::new(|| compile_pattern("[0-9]{3,}E[0-9]+"));
static PHONE_NUMBER: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"\+[0-9]{7,15}"));
/// An earlier end is rather the offset of an American zone.
static TIME_RANGE: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(".{10} ([0-9]{2}:[0-9]{2}) ?-((?:09|1[0-9]):[0-9]{2})"));
static UTC_IN_FORMAT: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(&format!(".*%[HMSfgnp] ?(?:{UTC_NAMES})(?: .*)?")));
static OFFSET_IN_FORMAT: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r".*(?::%[MS]|[.,]%[fgn]|%M%S) ?([+-][0-9]{2}(?::?[0-9]{2})?)(?: .*)?"));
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

pub fn map_texts<'a, T: AsRef<str>>(
    texts: &'a StringArray,
    convert_text: impl Fn(&'a str) -> Option<T>,
) -> StringArray {
    texts.iter().map(|text| convert_text(text?)).collect()
}

/// Whether a match of `REGIONAL_DATE` has a full year, and neither AM, PM nor an ambiguous zone.
fn is_clear_date(date: &regex::Captures<'_>) -> bool {
    date[4].len() == 4 && !UTC_SUFFIX.replace(&date[0], "").contains(char::is_alphabetic)
}

/// Fails unless dates such as `12/31/2025` and `31.12.2025 9:30` show whether the day comes first.
fn infer_date_order(texts: &StringArray) -> Result<Notation> {
    let dates = texts.iter().filter_map(|text| REGIONAL_DATE.captures(text?)).collect_vec();
    let has_day_at = |index: usize| dates.iter().any(|date| date[index].parse().is_ok_and(|number: u8| number > 12));
    let separators = dates.iter().map(|date| &date[2]).unique().join("");
    let is_day_first = has_day_at(1) || separators == ".";
    let has_known_order = is_day_first || has_day_at(3);
    if let Some(date) = dates.iter().find(|date| !has_known_order || !is_clear_date(date)) {
        bail!(
            "the date `{}` is ambiguous; save dates as YYYY-MM-DD, and times with 24 hours, or pass `dateformat` or \
             `timestampformat` to read_csv",
            &date[0]
        );
    }
    Ok(Notation::RegionalDate { is_day_first, separators })
}

/// Rewrites `texts` in the standard notation. One that does not have `notation` becomes NULL.
fn normalize_texts(texts: &StringArray, notation: &Notation) -> StringArray {
    match notation {
        Notation::RegionalNumber { decimal_separator, separators } => {
            normalize_numbers(texts, *decimal_separator, separators)
        }
        Notation::RegionalDate { is_day_first, separators } => map_texts(texts, |text| {
            let date =
                REGIONAL_DATE.captures(text).filter(|date| is_clear_date(date) && separators.contains(&date[2]))?;
            let (day_index, month_index) = if *is_day_first { (1, 3) } else { (3, 1) };
            let time = date.get(5).map(|hour| format!(" {:0>2}{}", hour.as_str(), &date[6])).unwrap_or_default();
            Some(format!("{}-{:0>2}-{:0>2}{time}", &date[4], &date[month_index], &date[day_index]))
        }),
        Notation::UnambiguousDate(format) => map_texts(texts, |text| normalize_date(text, format)),
        _ => texts.clone(),
    }
}

/// Rewrites a date such as `2025/12/31` or `31 Dec 2025 09:30` in ISO 8601.
fn normalize_date(text: &str, format: &str) -> Option<String> {
    let (date, time) = NaiveDate::parse_and_remainder(text, format).ok().filter(|(date, _)| date.year() >= 1000)?;
    Some(format!("{date}{}", UNPADDED_HOUR.replace(time, "${1}0$2"))).filter(|text| is_typed_value(text))
}

pub fn is_typed_value(text: &str) -> bool {
    TYPE_PATTERNS.iter().any(|(_, pattern)| pattern.is_match(text))
}

/// Arrow needs the seconds, and an offset or `Z` instead of a zone's name.
fn normalize_timestamp(text: &str) -> String {
    WITHOUT_SECONDS.replace(&UTC_SUFFIX.replace(text, "Z"), "$1:00$2").into_owned()
}

/// Returns the literal offset or name of UTC that follows the time in a format of `strptime`, in ISO 8601.
pub fn find_literal_offset(format: &str) -> Option<&str> {
    let offset = OFFSET_IN_FORMAT.captures(format).and_then(|captures| captures.get(1));
    offset.map(|offset| offset.as_str()).or(UTC_IN_FORMAT.is_match(format).then_some("Z"))
}

/// Whether `texts`, which match the pattern of `data_type`, may as well be codes, phone numbers or time ranges.
fn has_textual_reading(texts: &StringArray, data_type: &DataType) -> bool {
    let values = || texts.iter().flatten();
    match data_type {
        DataType::Int64 => {
            values().any(|text| PHONE_NUMBER.is_match(text)) && !values().any(|text| text.starts_with('-'))
        }
        DataType::Float64 => {
            values().any(|text| ALPHANUMERIC_CODE.is_match(text))
                && values().all(|text| text.bytes().all(|byte| byte.is_ascii_alphanumeric()))
        }
        DataType::Timestamp(_, Some(_)) => {
            values().all(|text| TIME_RANGE.captures(text).is_some_and(|range| range[1] < range[2]))
        }
        _ => false,
    }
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
    // NAN and INF are also symbols, and Nan is a name.
    let has_number = texts.value_data().iter().any(u8::is_ascii_digit)
        || texts.iter().flatten().any(|text| matches!(text.trim_start_matches('-'), "NaN" | "nan" | "inf"));
    let mut patterns = TYPE_PATTERNS.iter().filter(|(data_type, _)| has_number || !data_type.is_floating());
    let Some((data_type, _)) = patterns.find(|(_, pattern)| matches_all(pattern, texts)) else { return Ok(None) };
    if has_textual_reading(texts, data_type) {
        return Ok(None);
    }
    let texts = match data_type {
        DataType::Timestamp(..) => &map_texts(texts, |text| Some(normalize_timestamp(text))),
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
pub fn parse_column(texts: &StringArray, number_format: &NumberFormat) -> Result<Option<(ArrayRef, Notation)>> {
    let parse_texts = |notation: Notation| -> Result<_> {
        let normalized = normalize_texts(texts, &notation);
        let values = if normalized.null_count() == texts.null_count() { cast_texts(&normalized)? } else { None };
        Ok(values.map(|values| (values, notation)))
    };
    if let Some(decimal_separator) = number_format.find_decimal_separator(texts)? {
        let characters = texts.iter().flatten().flat_map(str::chars);
        let separators: String = characters.filter(|&character| is_separator(character)).dedup().unique().collect();
        let is_standard = decimal_separator == '.' && separators == ".";
        return parse_texts(if is_standard {
            Notation::Standard
        } else {
            Notation::RegionalNumber { decimal_separator, separators }
        });
    } else if let Some(parsed) = parse_texts(Notation::Standard)? {
        return Ok(Some(parsed));
    }
    let has_format = |format: &&str| texts.iter().flatten().all(|text| normalize_date(text, format).is_some());
    let notation = match matches_all(&REGIONAL_DATE, texts) {
        true => Some(infer_date_order(texts)?),
        false => {
            UNAMBIGUOUS_DATE_FORMATS.into_iter().find(has_format).map(|format| Notation::UnambiguousDate(format.into()))
        }
    };
    let values = notation.map_or(Ok(None), parse_texts)?;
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

/// Gives NULL for a text that does not have `notation`, or that `data_type` does not hold exactly. Both were inferred.
pub fn convert_inferred_texts(texts: &StringArray, notation: &Notation, data_type: &DataType) -> Result<ArrayRef> {
    let widest_type = match data_type {
        DataType::Decimal128(..) => DataType::Float64,
        DataType::Timestamp(_, zone) => DataType::Timestamp(TimeUnit::Nanosecond, zone.clone()),
        other => other.clone(),
    };
    let (_, pattern) = TYPE_PATTERNS.iter().find(|(other, _)| *other == widest_type).expect("the type was inferred");
    let is_exact = |text: &str| match *data_type {
        DataType::Float64 => !is_rounded_integer(text),
        DataType::Decimal128(_, scale) => {
            !text.contains(char::is_alphabetic) && text.split_once('.').unwrap_or_default().1.len() <= scale as usize
        }
        DataType::Timestamp(TimeUnit::Microsecond, _) => !NONZERO_NANOSECONDS.is_match(text),
        _ => true,
    };
    let texts = normalize_texts(texts, notation);
    let mut texts = map_texts(&texts, |text| (pattern.is_match(text) && is_exact(text)).then_some(text));
    if let DataType::Timestamp(..) = data_type {
        texts = map_texts(&texts, |text| Some(normalize_timestamp(text)));
    }
    let values = cast(&texts, data_type)?;
    Ok(match values.as_primitive_opt::<Float64Type>() {
        Some(numbers) => Arc::new(numbers.unary::<_, Float64Type>(canonicalize_nan)),
        None => values,
    })
}
