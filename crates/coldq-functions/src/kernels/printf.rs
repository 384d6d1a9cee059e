//! `printf` and `format`. The binder casts each value to `BIGINT`, `DOUBLE` or `VARCHAR`.

use std::sync::LazyLock;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, exec_err};
use regex::{Captures, Regex};

use super::arguments::Row;
use super::formatting::format_float;
use super::{Arguments, Evaluate};

pub(super) const KERNELS: &[(&str, Evaluate)] =
    &[("printf", |arguments| format_rows(arguments, &PRINTF)), ("format", |arguments| format_rows(arguments, &FORMAT))];

/// Each pattern matches an escape, a supported placeholder, or the first character of an unsupported one.
static PRINTF: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?<escape>%%)|%(?<align>-)?(?<sign>\+)?(?<zero>0)?(?<comma>,)?(?<width>[0-9]{1,3})?(\.(?<precision>[0-9]{1,2}))?(?<kind>[deEfgGiosxX])|(?<unsupported>%)",
    )
});
static FORMAT: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?<escape>\{\{|\}\})|\{(?<index>[0-9]{1,3})?(:((?<fill>[^{}])?(?<align>[<>^]))?(?<sign>\+)?(?<zero>0)?(?<width>[0-9]{1,3})?(?<comma>,)?(\.(?<precision>[0-9]{1,2}))?(?<kind>[bdeEfgGosxX])?)?\}|(?<unsupported>\{)",
    )
});

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is valid")
}

fn format_rows(arguments: &Arguments, placeholder_pattern: &Regex) -> Result<ArrayRef> {
    let template = arguments.get_constant_string(0)?;
    let placeholders: Vec<Captures> = placeholder_pattern.captures_iter(template).collect();
    arguments.map_rows(|row| {
        let (mut text, mut template_offset, mut next_index) = (String::new(), 0, 0);
        for placeholder in &placeholders {
            let range = placeholder.get_match().range();
            text.push_str(&template[template_offset..range.start]);
            template_offset = range.end;
            if let Some(escape) = placeholder.name("escape") {
                text.push_str(&escape.as_str()[1..]);
                continue;
            }
            let index = get_number(placeholder, "index").unwrap_or(next_index) + 1;
            next_index += 1;
            let is_supported = placeholder.name("unsupported").is_none() && index < arguments.get_count();
            match is_supported.then(|| format_value(placeholder, row, index, &arguments.get_type(index))).flatten() {
                Some(value) => text.push_str(&value),
                None => return exec_err!("placeholder {index} of '{template}' is unsupported or fits no argument"),
            }
        }
        Ok(Some(text + &template[template_offset..]))
    })
}

fn get_number(placeholder: &Captures, name: &str) -> Option<usize> {
    placeholder.name(name)?.as_str().parse().ok()
}

fn format_value(placeholder: &Captures, row: &Row, index: usize, data_type: &DataType) -> Option<String> {
    let get_text = |name| placeholder.name(name).map_or("", |found| found.as_str());
    let precision = get_number(placeholder, "precision");
    let mut text = match (data_type, get_text("kind"), precision) {
        (DataType::Boolean, "" | "s", _) => {
            row.get_boolean(index).to_string().chars().take(precision.unwrap_or(usize::MAX)).collect()
        }
        (DataType::Boolean, "b" | "d" | "i" | "o" | "x" | "X", None)
            if get_text("sign").is_empty() && get_text("zero").is_empty() =>
        {
            u8::from(row.get_boolean(index)).to_string()
        }
        (DataType::Int64, "" | "d" | "i", None) => row.get_integer(index).to_string(),
        (DataType::Int64, kind @ ("b" | "o" | "x" | "X"), None) => {
            // `printf` shows the bits of a negative number, and `format` its sign.
            let value = row.get_integer(index);
            let has_sign = value < 0 && placeholder[0].starts_with('{');
            let (sign, digits) = if has_sign { ("-", value.unsigned_abs()) } else { ("", value as u64) };
            match kind {
                "b" => format!("{sign}{digits:b}"),
                "o" => format!("{sign}{digits:o}"),
                "x" => format!("{sign}{digits:x}"),
                _ => format!("{sign}{digits:X}"),
            }
        }
        (DataType::Float64, kind @ ("e" | "E" | "g" | "G"), _) => {
            let format = if kind.eq_ignore_ascii_case("e") { format_scientific } else { format_significant };
            let text = format(row.get_double(index), precision.unwrap_or(6));
            if kind == "E" || kind == "G" { text.to_uppercase() } else { text }
        }
        (DataType::Float64, "f", _) => format!("{:.*}", precision.unwrap_or(6), row.get_double(index)).to_lowercase(),
        (DataType::Float64, "", None) => format_float(row.get_double(index)),
        (DataType::Utf8View, "" | "s", _) => {
            row.get_string(index).chars().take(precision.unwrap_or(usize::MAX)).collect()
        }
        _ => return None,
    };
    let width = get_number(placeholder, "width").unwrap_or(0);
    if data_type.is_numeric() {
        if !text.starts_with('-') {
            text.insert_str(0, get_text("sign"));
        }
        let digits_start = usize::from(text.starts_with(['-', '+']));
        if !get_text("comma").is_empty() && text[digits_start..].starts_with(|first: char| first.is_ascii_digit()) {
            let digits_end = text.find('.').unwrap_or(text.len());
            (digits_start + 1..digits_end).rev().skip(2).step_by(3).for_each(|offset| text.insert(offset, ','));
        }
        if !get_text("zero").is_empty() && get_text("align").is_empty() {
            text.insert_str(digits_start, &"0".repeat(width.saturating_sub(text.len())));
        }
    }
    let is_left_default = !data_type.is_numeric() && placeholder[0].starts_with('{');
    let padding_count = width.saturating_sub(text.chars().count());
    let left_count = match get_text("align") {
        "-" | "<" => 0,
        "" if is_left_default => 0,
        "^" => padding_count / 2,
        _ => padding_count,
    };
    let fill = placeholder.name("fill").map_or(" ", |found| found.as_str());
    Some(fill.repeat(left_count) + &text + &fill.repeat(padding_count - left_count))
}

/// `%e`: the exponent has a sign and at least two digits.
fn format_scientific(value: f64, precision: usize) -> String {
    let text = format!("{value:.precision$e}").to_lowercase();
    let Some((digits, exponent)) = text.split_once('e') else { return text };
    format!("{digits}e{:+03}", exponent.parse::<i32>().unwrap_or_default())
}

/// `%g`: `digit_count` significant digits without trailing zeros, with an exponent only for very large or small values.
fn format_significant(value: f64, digit_count: usize) -> String {
    let fraction_count = digit_count.saturating_sub(1);
    let text = format_scientific(value, fraction_count);
    let Some((digits, exponent)) = text.split_once('e') else { return text };
    let trim_zeros = |digits: &str| match digits.contains('.') {
        true => digits.trim_end_matches('0').trim_end_matches('.').to_owned(),
        false => digits.to_owned(),
    };
    match exponent
        .parse::<isize>()
        .ok()
        .filter(|&power| power >= -4)
        .and_then(|power| fraction_count.checked_add_signed(-power))
    {
        Some(precision) => trim_zeros(&format!("{value:.precision$}")),
        None => format!("{}e{exponent}", trim_zeros(digits)),
    }
}
