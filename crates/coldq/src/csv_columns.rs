//! Infers the types of a CSV file's columns, whose numbers and dates may have a regional format.

use std::sync::{Arc, LazyLock};

use anyhow::{Result, bail, ensure};
use arrow::array::{Array, ArrayRef, StringArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, TimeUnit};
use chrono::{Datelike, NaiveDate};
use itertools::Itertools;
use regex::Regex;

/// A column gets the first type whose pattern matches all its values. A number with a leading zero, or an integer that
/// a `DOUBLE` would round, is an identifier and stays text.
static TYPE_PATTERNS: LazyLock<Vec<(DataType, Regex)>> = LazyLock::new(|| {
    let date = "[0-9]{4}-[0-9]{2}-[0-9]{2}";
    let create_timestamps = |unit: TimeUnit, digit_count: u8| {
        let time = format!(r"[T ][0-9]{{2}}:[0-9]{{2}}(:[0-9]{{2}}(\.[0-9]{{1,{digit_count}}})?)?");
        [
            (DataType::Timestamp(unit, None), format!("{date}({time})?")),
            (DataType::Timestamp(unit, Some("UTC".into())), format!("{date}{time}(Z|[+-][0-9]{{2}}(:?[0-9]{{2}})?)")),
        ]
    };
    let patterns = [
        (DataType::Boolean, "(?i)true|false".to_owned()),
        (DataType::Int64, "[+-]?(0|[1-9][0-9]*)".to_owned()),
        (
            DataType::Float64,
            r"(?i)[+-]?((0|[1-9][0-9]{0,14}|(0|[1-9][0-9]*)\.[0-9]*|\.[0-9]+)(e[+-]?[0-9]{1,3})?|nan|inf|infinity)"
                .to_owned(),
        ),
        (DataType::Time64(TimeUnit::Microsecond), r"[0-9]{1,2}:[0-9]{2}(:[0-9]{2}(\.[0-9]{1,6})?)?".to_owned()),
        (DataType::Date32, date.to_owned()),
    ];
    itertools::chain!(patterns, create_timestamps(TimeUnit::Microsecond, 6), create_timestamps(TimeUnit::Nanosecond, 9))
        .map(|(data_type, pattern)| (data_type, compile_pattern(&pattern)))
        .collect()
});
static DECIMAL_COMMA: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"[+-]?(0|[1-9][0-9]*|[1-9][0-9]{0,2}([.\s][0-9]{3})+)(,[0-9]+)?"));
static DIGIT_GROUPS: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"[+-]?(0|[1-9][0-9]{0,2}(,[0-9]{3})*)(\.[0-9]+)?"));
static REGIONAL_DATE: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern("([0-9]{1,2})([/.-])([0-9]{1,2})[/.-]([0-9]{4}|[0-9]{2})(?: ([0-9]{1,2})(:.*))?"));
static WITHOUT_SECONDS: LazyLock<Regex> = LazyLock::new(|| compile_pattern("(.{16})([Z+-].*)?"));

const UNAMBIGUOUS_DATE_FORMATS: [&str; 5] = ["%Y/%m/%d", "%Y.%m.%d", "%d %B %Y", "%d-%B-%Y", "%B %d, %Y"];

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(&format!("^(?:{pattern})$")).expect("the pattern is valid")
}

fn matches_all(pattern: &Regex, texts: &StringArray) -> bool {
    texts.null_count() < texts.len() && texts.iter().flatten().all(|text| pattern.is_match(text))
}

fn map_texts(texts: &StringArray, convert_text: impl Fn(&str) -> String) -> StringArray {
    texts.iter().map(|text| text.map(&convert_text)).collect()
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
        let is_clear = has_known_order && date[4].len() == 4 && !date[0].contains(char::is_alphabetic);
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
        Some(format!("{date}{time}")).filter(|text| is_typed_value(text))
    };
    texts.iter().map(|text| text.map_or(Some(None), |text| convert_date(text).map(Some))).collect()
}

pub fn is_typed_value(text: &str) -> bool {
    TYPE_PATTERNS.iter().any(|(_, pattern)| pattern.is_match(text))
}

/// Whether `texts` are numbers with commas that cannot separate thousands.
pub fn has_decimal_commas(texts: &StringArray) -> bool {
    texts.value_data().contains(&b',') && matches_all(&DECIMAL_COMMA, texts) && !matches_all(&DIGIT_GROUPS, texts)
}

pub fn parse_column(mut texts: StringArray, delimiter: u8, uses_decimal_commas: bool) -> Result<ArrayRef> {
    // Spreadsheets delimit by semicolons where a point separates thousands.
    let has_separator = |text: &&str| text.contains(',') || (delimiter == b';' && text.contains('.'));
    if uses_decimal_commas && matches_all(&DECIMAL_COMMA, &texts) {
        let is_separator = |character: char| character == '.' || character.is_whitespace();
        texts = map_texts(&texts, |text| text.replace(is_separator, "").replace(',', "."));
    } else if let Some(example) = texts.iter().flatten().find(has_separator)
        && matches_all(&DIGIT_GROUPS, &texts)
    {
        if matches_all(&DECIMAL_COMMA, &texts) {
            bail!(
                "the separator of `{example}` may mean thousands or decimals; save numbers as 1234.5, with commas between fields"
            );
        }
        texts = map_texts(&texts, |text| text.replace(',', ""));
    }
    if matches_all(&REGIONAL_DATE, &texts) {
        texts = convert_regional_dates(&texts)?;
    } else if let Some(dates) = UNAMBIGUOUS_DATE_FORMATS.iter().find_map(|format| convert_dates(&texts, format)) {
        texts = dates;
    }
    // NAN and INF are also symbols.
    let has_digits = texts.value_data().iter().any(u8::is_ascii_digit);
    let mut patterns = TYPE_PATTERNS.iter().filter(|(data_type, _)| has_digits || !data_type.is_floating());
    let Some((data_type, _)) = patterns.find(|(_, pattern)| matches_all(pattern, &texts)) else {
        return Ok(Arc::new(texts));
    };
    if matches!(data_type, DataType::Timestamp(..)) {
        texts = map_texts(&texts, |text| WITHOUT_SECONDS.replace(text, "$1:00$2").into_owned());
    }
    match cast_with_options(&texts, data_type, &CastOptions { safe: false, ..CastOptions::default() }) {
        Err(_) if data_type.is_integer() => Ok(Arc::new(texts)),
        values => Ok(values?),
    }
}
