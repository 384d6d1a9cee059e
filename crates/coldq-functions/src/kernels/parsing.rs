//! Parses the text of values, as casts from `VARCHAR` do. Each parser returns `None` for invalid text.

use std::borrow::Cow;
use std::str::FromStr;

use chrono::NaiveDate;
use datafusion::arrow::datatypes::IntervalMonthDayNano;

use super::calendar::{DAYS_PER_MONTH, NANOSECONDS_PER_DAY, NANOSECONDS_PER_SECOND, Zone};
use super::cast::divide_rounding;
use super::date_part::DatePart;

pub(super) fn parse_boolean(text: &str) -> Option<bool> {
    match text.to_ascii_lowercase().as_str() {
        "true" | "t" | "yes" | "y" | "1" => Some(true),
        "false" | "f" | "no" | "n" | "0" => Some(false),
        _ => None,
    }
}

/// Removes the underscores of `1_000`. Each must be between two digits.
fn remove_underscores(text: &str, radix: u32) -> Option<Cow<'_, str>> {
    let is_digit = |character: char| character.is_digit(radix);
    let is_separator =
        |(index, _): (usize, &str)| text[..index].ends_with(is_digit) && text[index + 1..].starts_with(is_digit);
    match text.contains('_') {
        true => text.match_indices('_').all(is_separator).then(|| text.replace('_', "").into()),
        false => Some(text.into()),
    }
}

pub(super) fn parse_float<T: FromStr>(text: &str) -> Option<T> {
    remove_underscores(text, 10)?.parse().ok()
}

/// Parses `0x1F` or `0b11`.
pub(super) fn parse_prefixed_integer(text: &str) -> Option<i128> {
    let (radix, digits) = match text.split_at_checked(2)? {
        ("0x" | "0X", digits) => (16, digits),
        ("0b" | "0B", digits) => (2, digits),
        _ => return None,
    };
    i128::from_str_radix(&remove_underscores(digits, radix)?, radix).ok().filter(|_| !digits.starts_with(['+', '-']))
}

/// Parses ASCII text in which `\xNN` stands for a byte.
pub(super) fn parse_blob(text: &str) -> Option<Vec<u8>> {
    let mut parts = text.is_ascii().then(|| text.split('\\'))?;
    let mut bytes = parts.next()?.as_bytes().to_vec();
    for part in parts {
        let (digits, rest) = part.strip_prefix('x')?.split_at_checked(2)?;
        bytes.extend(hex::decode(digits).ok()?.into_iter().chain(rest.bytes()));
    }
    Some(bytes)
}

/// Returns the number times `10^scale`, rounded half away from zero.
pub fn parse_decimal(text: &str, scale: i8) -> Option<i128> {
    let text = &*remove_underscores(text, 10)?;
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let shift = i32::from(scale).checked_add(exponent.parse().ok()?)?;
    if !fraction.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    // Only the first digit past the scale decides the rounding.
    let fraction = &fraction[..fraction.len().min(shift.max(0) as usize + 1)];
    let digits: i128 = format!("{whole}{fraction}").parse().ok()?;
    let shift = shift.checked_sub(fraction.len() as i32)?;
    let factor = 10_i128.checked_pow(shift.unsigned_abs());
    if shift >= 0 { digits.checked_mul(factor?) } else { Some(factor.map_or(0, |f| divide_rounding(digits, f))) }
}

/// The text that remains to be parsed.
pub(super) struct Scanner<'a>(pub &'a str);

impl<'a> Scanner<'a> {
    pub fn take_while(&mut self, predicate: impl Fn(char) -> bool) -> &'a str {
        let (taken, rest) = self.0.split_at(self.0.find(|character| !predicate(character)).unwrap_or(self.0.len()));
        self.0 = rest;
        taken
    }

    fn take_number(&mut self, max_digit_count: usize) -> Option<i64> {
        let digits = self.take_while(|character| character.is_ascii_digit());
        digits.parse().ok().filter(|_| digits.len() <= max_digit_count)
    }

    pub fn skip(&mut self, character: char) -> bool {
        self.0.strip_prefix(character).map(|rest| self.0 = rest).is_some()
    }

    fn skip_spaces(&mut self) {
        self.0 = self.0.trim_start();
    }

    fn take_date(&mut self) -> Option<i32> {
        let mut year = if self.skip('-') { -self.take_number(6)? } else { self.take_number(6)? };
        let separator = ['-', '/', '\\', ' '].into_iter().find(|&separator| self.skip(separator))?;
        let month = self.take_number(2)?;
        let day = self.skip(separator).then(|| self.take_number(2))??;
        if let Some(rest) = self.0.strip_prefix(" (BC)") {
            (self.0, year) = (rest, 1 - year);
        }
        Some(NaiveDate::from_ymd_opt(year as i32, month as u32, day as u32)?.to_epoch_days())
    }

    /// Takes `H:MM[:SS[.fraction]]` and returns nanoseconds.
    fn take_time(&mut self) -> Option<i64> {
        let hours = self.take_number(6)?;
        let minutes = self.skip(':').then(|| if self.0.is_empty() { Some(0) } else { self.take_number(2) })??;
        let seconds = if self.skip(':') && !self.0.is_empty() { self.take_number(2)? } else { 0 };
        let fraction = if self.skip('.') { self.take_while(|character| character.is_ascii_digit()) } else { "" };
        let nanoseconds: i64 = format!("{fraction:0<9.9}").parse().ok()?;
        (minutes < 60 && seconds < 60)
            .then(|| ((hours * 60 + minutes) * 60 + seconds) * NANOSECONDS_PER_SECOND + nanoseconds)
    }

    fn take_time_of_day(&mut self) -> Option<i64> {
        self.take_time().filter(|&nanoseconds| nanoseconds <= NANOSECONDS_PER_DAY)
    }

    /// Takes `Z`, `+HH`, `+HHMM` or `+HH:MM[:SS]` and returns seconds.
    pub fn take_offset(&mut self) -> Option<i64> {
        if self.skip('Z') {
            return Some(0);
        }
        let sign = if self.skip('-') { -1 } else { self.skip('+').then_some(1)? };
        let digits = self.take_while(|character| character.is_ascii_digit() || character == ':').replace(':', "");
        let number: i64 = digits.parse().ok()?;
        match digits.len() {
            2 => Some(sign * number * 3600),
            4 => Some(sign * (number / 100 * 3600 + number % 100 * 60)),
            6 => Some(sign * (number / 10_000 * 3600 + number / 100 % 100 * 60 + number % 100)),
            _ => None,
        }
    }
}

pub(super) fn parse_date(text: &str) -> Option<i32> {
    parse_timestamp(text, None)?;
    Scanner(text).take_date().or(text.eq_ignore_ascii_case("epoch").then_some(0))
}

/// Returns true for a text such as `09:30:00+02` or `09:30:00Z`.
pub fn has_offset(text: &str) -> bool {
    text.rsplit_once(['+', '-', 'Z']).is_some_and(|(time, _)| time.contains(':'))
}

/// Returns true for a text such as `09:30:00+02`, unless its offset is zero.
pub fn has_nonzero_offset(text: &str) -> bool {
    let parts = text.rsplit_once(['+', '-']);
    parts.is_some_and(|(time, offset)| time.contains(':') && offset.contains(|digit| ('1'..='9').contains(&digit)))
}

/// Returns the nanoseconds since midnight of a time or timestamp.
pub(super) fn parse_time(text: &str) -> Option<i64> {
    let mut scanner = Scanner(text);
    match scanner.take_time_of_day() {
        Some(nanoseconds) => {
            (scanner.0.is_empty() || Scanner(scanner.0.trim_start()).take_offset().is_some()).then_some(nanoseconds)
        }
        None => Some(parse_timestamp(text, None)?.rem_euclid(NANOSECONDS_PER_DAY.into()) as i64),
    }
}

/// Returns nanoseconds since the epoch. With a `default_zone` the result is an instant; without one it is the local
/// time as written, and an offset in the text is ignored.
pub(super) fn parse_timestamp(text: &str, default_zone: Option<&Zone>) -> Option<i128> {
    let mut scanner = Scanner(if text.eq_ignore_ascii_case("epoch") { "1970-01-01 00:00:00Z" } else { text });
    let mut nanoseconds = i128::from(scanner.take_date()?) * i128::from(NANOSECONDS_PER_DAY);
    if scanner.skip(' ') || scanner.skip('T') {
        scanner.skip_spaces();
        nanoseconds += i128::from(scanner.take_time_of_day()?);
    } else if !scanner.0.is_empty() {
        return None;
    }
    let local_seconds = nanoseconds.div_euclid(NANOSECONDS_PER_SECOND.into()) as i64;
    let has_zone_name = scanner.0.strip_prefix(' ').is_some_and(|name| !name.contains(' '));
    scanner.skip_spaces();
    let offset = if scanner.0.is_empty() {
        default_zone.map_or(0, |zone| zone.get_local_offset(local_seconds))
    } else if scanner.0 == "Z" || scanner.0.starts_with(['+', '-']) {
        scanner.take_offset().filter(|_| scanner.0.is_empty())?
    } else if has_zone_name && default_zone.is_none() {
        0
    } else {
        Zone::parse(scanner.0).ok()?.get_local_offset(local_seconds)
    };
    Some(nanoseconds - default_zone.map_or(0, |_| i128::from(offset) * i128::from(NANOSECONDS_PER_SECOND)))
}

/// Parses a sequence such as `1 year 2.5 days 03:00:00 ago`. A lone number counts seconds.
pub(super) fn parse_interval(text: &str) -> Option<IntervalMonthDayNano> {
    const SCALE: i8 = 15;
    const ONE: i128 = 10_i128.pow(SCALE as u32);
    let mut scanner = Scanner(text.trim_start_matches('@').trim_start());
    let (mut months, mut days, mut nanoseconds) = (0_i128, 0_i128, 0_i128);
    let mut is_first_term = true;
    while !scanner.0.is_empty() {
        if scanner.0.eq_ignore_ascii_case("ago") && !is_first_term {
            (months, days, nanoseconds) = (-months, -days, -nanoseconds);
            break;
        }
        let sign = if scanner.skip('-') { -1 } else { 1 };
        if scanner.0.trim_start_matches(|character: char| character.is_ascii_digit()).starts_with(':') {
            nanoseconds += sign * i128::from(scanner.take_time()? / 1000 * 1000);
        } else {
            let number = scanner.take_while(|character| character.is_ascii_digit() || character == '.');
            let count = sign * parse_decimal(number, SCALE).filter(|&value| value / ONE <= i64::MAX.into())?;
            scanner.skip_spaces();
            let unit = match scanner.take_while(|character| character.is_ascii_alphabetic()) {
                "" if is_first_term && scanner.0.is_empty() => "second",
                unit => unit,
            };
            let length = DatePart::parse(unit).ok()?.get_length()?;
            // A fraction moves into the shorter fields. That of a year is rounded to months, and that of a quarter to days.
            let round_if =
                |condition: bool, value: i128| if condition { divide_rounding(value, ONE) * ONE } else { value };
            let month_count = round_if(length.months >= 12, count * i128::from(length.months));
            let day_count = month_count % ONE * i128::from(DAYS_PER_MONTH) + count * i128::from(length.days);
            let day_count = round_if(length.months == 3, day_count);
            (months, days) = (months + month_count / ONE, days + day_count / ONE);
            let time = (day_count % ONE * i128::from(NANOSECONDS_PER_DAY))
                .checked_add(count.checked_mul(length.nanoseconds.into())?)?;
            nanoseconds += match length.nanoseconds {
                1 | 1000 => count / ONE * i128::from(length.nanoseconds),
                _ => divide_rounding(time, ONE * 1000) * 1000,
            };
        }
        is_first_term = false;
        scanner.skip_spaces();
    }
    let interval =
        IntervalMonthDayNano::new(months.try_into().ok()?, days.try_into().ok()?, nanoseconds.try_into().ok()?);
    (!is_first_term).then_some(interval)
}
