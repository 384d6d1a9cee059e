//! `strptime`. chrono's parser has other defaults for missing fields than DuckDB's, and accepts other texts.

use chrono::{DateTime, Month, NaiveDate, NaiveTime, TimeDelta, Utc, Weekday};
use datafusion::arrow::array::ArrayRef;
use datafusion::common::{Result, exec_err};

use super::calendar::{MICROSECONDS_PER_SECOND, Zone};
use super::infinity::parse_infinity;
use super::parsing::Scanner;
use super::{Arguments, Evaluate};
use crate::types::get_ticks_per_second;

pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("strptime", |arguments| parse_timestamps(arguments, false)),
    ("try_strptime", |arguments| parse_timestamps(arguments, true)),
];

const WEEKDAY_NAMES: [&str; 7] = ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];

enum FormatItem {
    Literal(char),
    Specifier(char),
    Spaces,
}

fn parse_format(format: &str) -> Result<Vec<FormatItem>> {
    let (mut items, mut characters) = (Vec::new(), format.trim().chars());
    while let Some(character) = characters.next() {
        match (character == '%').then(|| characters.find(|&character| character != '-')) {
            None if character.is_whitespace() && matches!(items.last(), Some(FormatItem::Spaces)) => {}
            None if character.is_whitespace() => items.push(FormatItem::Spaces),
            None | Some(Some('%')) => items.push(FormatItem::Literal(character)),
            Some(Some('c')) => items.extend(parse_format("%x %X")?),
            Some(Some('x')) => items.extend(parse_format("%Y-%m-%d")?),
            Some(Some('X' | 'T')) => items.extend(parse_format("%H:%M:%S")?),
            Some(Some(letter)) if "aAbBdfgGhHIjmMnpSuUVwWyYzZ".contains(letter) => {
                items.push(FormatItem::Specifier(letter))
            }
            _ => return exec_err!("format '{format}' has an unsupported specifier"),
        }
    }
    Ok(items)
}

impl Scanner<'_> {
    fn take_digits(&mut self, max_digit_count: usize) -> &str {
        let (digits, rest) =
            self.0.split_at(self.0.bytes().take(max_digit_count).take_while(u8::is_ascii_digit).count());
        self.0 = rest;
        digits
    }

    /// Takes a number from `minimum` to `maximum`, of at most as many digits as `maximum`.
    fn take_field(&mut self, minimum: u32, maximum: u32) -> Option<u32> {
        self.take_digits(maximum.ilog10() as usize + 1).parse().ok().filter(|value| (minimum..=maximum).contains(value))
    }

    /// Takes one of `names`, or with `is_short` its first three letters, and returns its index.
    fn take_name(&mut self, names: impl IntoIterator<Item = &'static str>, is_short: bool) -> Option<u32> {
        (0..).zip(names).find_map(|(index, name)| {
            let name = if is_short { &name[..3] } else { name };
            self.0 = self.0.split_at_checked(name.len()).filter(|(start, _)| start.eq_ignore_ascii_case(name))?.1;
            Some(index)
        })
    }
}

#[derive(Default)]
struct Fields {
    year: Option<u32>,
    iso_year: Option<u32>,
    month: Option<u32>,
    day: Option<u32>,
    day_of_year: Option<u32>,
    iso_week: Option<u32>,
    /// The week of the year, and the day on which weeks start.
    week: Option<(u32, Weekday)>,
    weekday: Option<Weekday>,
    hour: u32,
    is_afternoon: Option<bool>,
    minute: u32,
    second: u32,
    nanosecond: u32,
    offset_seconds: i64,
    zone: Option<Zone>,
}

impl Fields {
    fn read_field(&mut self, specifier: char, scanner: &mut Scanner) -> Option<()> {
        let get_weekday = |days_from_monday: u32| Weekday::try_from((days_from_monday % 7) as u8).ok();
        match specifier {
            'Y' => self.year = Some(scanner.take_field(0, 9999)?),
            'y' => self.year = Some(1969 + (scanner.take_field(0, 99)? + 31) % 100),
            'G' => self.iso_year = Some(scanner.take_field(0, 9999)?),
            'm' => self.month = Some(scanner.take_field(1, 12)?),
            'b' | 'h' | 'B' => {
                let names = std::iter::successors(Some(Month::January), |month| Some(month.succ())).take(12);
                self.month = Some(1 + scanner.take_name(names.map(|month| month.name()), specifier != 'B')?);
            }
            'd' => self.day = Some(scanner.take_field(1, 31)?),
            'j' => self.day_of_year = Some(scanner.take_field(1, 366)?),
            'V' => self.iso_week = Some(scanner.take_field(1, 53)?),
            'U' => self.week = Some((scanner.take_field(0, 53)?, Weekday::Sun)),
            'W' => self.week = Some((scanner.take_field(0, 53)?, Weekday::Mon)),
            'a' | 'A' => self.weekday = get_weekday(scanner.take_name(WEEKDAY_NAMES, specifier == 'a')?),
            'w' => self.weekday = get_weekday(scanner.take_field(0, 6)? + 6),
            'u' => self.weekday = get_weekday(scanner.take_field(1, 7)? + 6),
            'H' => self.hour = scanner.take_field(0, 23)?,
            'I' => self.hour = scanner.take_field(1, 12)?,
            'p' => self.is_afternoon = Some(scanner.take_name(["AM", "PM"], false)? == 1),
            'M' => self.minute = scanner.take_field(0, 59)?,
            'S' => self.second = scanner.take_field(0, 59)?,
            'z' => self.offset_seconds = scanner.0.starts_with(['+', '-']).then(|| scanner.take_offset())??,
            'Z' => {
                let name =
                    scanner.take_while(|character| character.is_ascii_alphanumeric() || "_/+-".contains(character));
                self.zone = Some(Zone::parse(name).ok()?);
            }
            _ => {
                let digits = scanner.take_digits(3 + 3 * "gfn".find(specifier)?);
                self.nanosecond = digits.parse::<u32>().ok()? * 10_u32.pow(9 - digits.len() as u32);
            }
        }
        Some(())
    }

    fn resolve_date(&self) -> Option<NaiveDate> {
        let year = self.year.unwrap_or(1900) as i32;
        match (self.month.or(self.day), self.day_of_year, self.week) {
            (None, Some(day), _) => NaiveDate::from_yo_opt(year, day),
            (None, _, Some((week, first_weekday))) => {
                let day_count = 7 * week + self.weekday.map_or(0, |weekday| weekday.days_since(first_weekday));
                let first_week_start = NaiveDate::from_weekday_of_month_opt(year, 1, first_weekday, 1)?;
                Some(first_week_start + TimeDelta::days(i64::from(day_count) - 7))
            }
            (None, ..) if self.year.is_none() && self.iso_year.or(self.iso_week).is_some() => {
                let (year, week) = (self.iso_year.unwrap_or(1900) as i32, self.iso_week.unwrap_or(1));
                let first_week_day = NaiveDate::from_isoywd_opt(year, 1, self.weekday.unwrap_or(Weekday::Mon))?;
                Some(first_week_day + TimeDelta::weeks(i64::from(week) - 1))
            }
            _ => NaiveDate::from_ymd_opt(year, self.month.unwrap_or(1), self.day.unwrap_or(1)),
        }
    }

    fn resolve_time(&self) -> Option<NaiveTime> {
        let hour = match self.is_afternoon {
            Some(is_afternoon) => (self.hour <= 12).then(|| self.hour % 12 + 12 * u32::from(is_afternoon))?,
            None => self.hour,
        };
        NaiveTime::from_hms_nano_opt(hour, self.minute, self.second, self.nanosecond)
    }
}

/// A format of `strptime`.
pub struct TimestampFormat(Vec<FormatItem>);

impl TimestampFormat {
    pub fn parse(format: &str) -> Result<Self> {
        parse_format(format).map(Self)
    }

    /// A text without a zone is in UTC.
    pub fn parse_instant(&self, text: &str) -> Option<DateTime<Utc>> {
        self.parse_local_time(text).map(|(local, offset)| local - offset)
    }

    /// Returns the date and time as they are written, and their offset from UTC.
    pub fn parse_local_time(&self, text: &str) -> Option<(DateTime<Utc>, TimeDelta)> {
        let (mut fields, mut scanner) = (Fields::default(), Scanner(text));
        for item in &self.0 {
            match *item {
                FormatItem::Spaces => (!scanner.take_while(char::is_whitespace).is_empty()).then_some(())?,
                FormatItem::Literal(character) => scanner.skip(character).then_some(())?,
                FormatItem::Specifier(specifier) => fields.read_field(specifier, &mut scanner)?,
            }
        }
        let local = fields.resolve_date().filter(|_| scanner.0.is_empty())?.and_time(fields.resolve_time()?).and_utc();
        let offset = fields.zone.map_or(fields.offset_seconds, |zone| zone.get_local_offset(local.timestamp()));
        Some((local, TimeDelta::seconds(offset)))
    }
}

fn parse_timestamps(arguments: &Arguments, is_try: bool) -> Result<ArrayRef> {
    let format = arguments.get_constant_string(1)?;
    let parsed_format = TimestampFormat::parse(format)?;
    let is_microseconds = get_ticks_per_second(arguments.return_type) == MICROSECONDS_PER_SECOND;
    let parse = |text: &str| {
        let instant = parsed_format.parse_instant(text)?;
        if is_microseconds { Some(instant.timestamp_micros()) } else { instant.timestamp_nanos_opt() }
    };
    arguments.map_rows(|row| {
        let text = row.get_string(0).trim();
        let infinity = parse_infinity(text).map(|sign| i64::from(sign) * i64::MAX);
        match infinity.or(text.eq_ignore_ascii_case("epoch").then_some(0)).or_else(|| parse(text)) {
            None if !is_try => exec_err!("could not parse '{}' with format '{format}'", row.get_string(0)),
            ticks => Ok(ticks),
        }
    })
}
