//! Reads a local Parquet or CSV file as a table of one statement.

use std::fs::File;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{Array, ArrayRef, RecordBatch, RecordBatchReader, StringArray, StringBuilder};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, TimeUnit};
use coldq_client::{LocalTable, MAX_LOCAL_TABLE_BYTES};
use itertools::Itertools;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use regex::Regex;

use crate::text_file::read_text;

const MAX_CSV_BYTES: u64 = 512 << 20;
const BATCH_ROW_COUNT: usize = 65_536;
const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];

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
static DECIMAL_COMMA: LazyLock<Regex> = LazyLock::new(|| compile_pattern("[+-]?(0|[1-9][0-9]*)(,[0-9]+)?"));
static DIGIT_GROUPS: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"[+-]?(0|[1-9][0-9]{0,2}(,[0-9]{3})*)(\.[0-9]+)?"));
static REGIONAL_DATE: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern("([0-9]{1,2})([/.-])([0-9]{1,2})[/.-]([0-9]{4}|[0-9]{2})(?: ([0-9]{1,2})(:.*))?"));
static WITHOUT_SECONDS: LazyLock<Regex> = LazyLock::new(|| compile_pattern("(.{16})([Z+-].*)?"));

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(&format!("^(?:{pattern})$")).expect("the pattern is valid")
}

pub fn read_local_table(name: &str, path: &Path) -> Result<LocalTable> {
    let read_file = || {
        let file = File::open(path)?;
        match path.extension().unwrap_or_default().to_string_lossy().to_lowercase().as_str() {
            "parquet" | "parq" | "pq" => read_parquet(name, file),
            "csv" | "tsv" | "txt" | "" => {
                let batch = parse_csv(&read_text(file, MAX_CSV_BYTES)?)?;
                Ok(LocalTable { name: name.to_owned(), schema: batch.schema(), batches: vec![batch] })
            }
            extension => bail!("the extension `{extension}` is none of parquet, csv, tsv and txt"),
        }
    };
    read_file().with_context(|| format!("cannot read `{}`", path.display()))
}

fn read_parquet(name: &str, file: File) -> Result<LocalTable> {
    let reader = ParquetRecordBatchReader::try_new(file, BATCH_ROW_COUNT)?;
    let (mut table, mut byte_count) =
        (LocalTable { name: name.to_owned(), schema: reader.schema(), batches: Vec::new() }, 0);
    for batch in reader {
        let batch = batch?;
        byte_count += batch.get_array_memory_size();
        ensure!(
            byte_count <= MAX_LOCAL_TABLE_BYTES,
            "its rows have more than {MAX_LOCAL_TABLE_BYTES} bytes; upload it and name its URL"
        );
        table.batches.push(batch);
    }
    Ok(table)
}

fn read_records(text: &str, delimiter: u8) -> impl Iterator<Item = csv::Result<csv::StringRecord>> {
    let mut builder = csv::ReaderBuilder::new();
    let reader = builder
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .trim(csv::Trim::All)
        .from_reader(text.as_bytes());
    // Spreadsheets save their formatted empty rows.
    reader.into_records().filter_ok(|record| !record.as_slice().is_empty())
}

fn parse_csv(text: &str) -> Result<RecordBatch> {
    // Excel reads and writes a first line such as `sep=;`.
    let text = text
        .split_once('\n')
        .filter(|(line, _)| line.len() == 5 && line.starts_with("sep="))
        .map_or(text, |lines| lines.1);
    ensure!(text.matches('"').count().is_multiple_of(2), "it has a `\"` without its closing quote");
    let count_columns = |delimiter: &u8| read_records(text, *delimiter).flatten().next().map(|header| header.len());
    let delimiter = DELIMITERS.into_iter().rev().max_by_key(count_columns).expect("there are delimiters");
    let mut records = read_records(text, delimiter);
    let header = records.next().context("it is empty")??;
    if let Some(name) = header.iter().find(|name| TYPE_PATTERNS.iter().any(|(_, pattern)| pattern.is_match(name))) {
        bail!("its first line has the value `{name}`, but must name the columns");
    }
    let mut builders = header.iter().map(|_| StringBuilder::new()).collect_vec();
    for record in records {
        let record = record?;
        let line_number = record.position().map_or(0, csv::Position::line);
        let is_complete = record.len() >= header.len() && record.iter().skip(header.len()).all(str::is_empty);
        ensure!(is_complete, "line {line_number} has {} fields, but the first has {}", record.len(), header.len());
        for (builder, field) in builders.iter_mut().zip(&record) {
            builder.append_option(Some(field).filter(|field| !field.is_empty()));
        }
    }
    let mut columns = Vec::new();
    for (index, (name, texts)) in header.iter().zip(builders.iter_mut().map(StringBuilder::finish)).enumerate() {
        if !name.is_empty() || texts.null_count() < texts.len() {
            let name = if name.is_empty() { format!("column{index}") } else { name.to_owned() };
            let values = parse_column(texts, delimiter).with_context(|| format!("column `{name}`"))?;
            columns.push((name, values, true));
        }
    }
    Ok(RecordBatch::try_from_iter_with_nullable(columns)?)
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

fn parse_column(mut texts: StringArray, delimiter: u8) -> Result<ArrayRef> {
    if let Some(example) = texts.iter().flatten().find(|text| text.contains(',')) {
        match (matches_all(&DECIMAL_COMMA, &texts), matches_all(&DIGIT_GROUPS, &texts)) {
            (true, true) => {
                bail!("the comma of `{example}` may separate thousands or decimals; save numbers without it")
            }
            (true, false) if delimiter != b',' => texts = map_texts(&texts, |text| text.replace(',', ".")),
            (false, true) => texts = map_texts(&texts, |text| text.replace(',', "")),
            _ => {}
        }
    }
    if matches_all(&REGIONAL_DATE, &texts) {
        texts = convert_regional_dates(&texts)?;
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
