//! Reads a local Parquet or CSV file as a table of one statement.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{Array, RecordBatch, StringBuilder};
use coldq_client::{LocalTable, MAX_LOCAL_TABLE_BYTES};
use itertools::Itertools;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::FooterTail;

use crate::csv_columns::{has_decimal_commas, is_typed_value, parse_column};
use crate::text_file::read_text;

const MAX_CSV_BYTES: u64 = 512 << 20;
const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];

pub fn read_local_table(name: &str, path: &Path) -> Result<LocalTable> {
    let read_file = || {
        let file = File::open(path)?;
        match path.extension().unwrap_or_default().to_string_lossy().to_lowercase().as_str() {
            "parquet" | "parq" | "pq" => read_parquet(name, file),
            "csv" | "tsv" | "txt" | "" => {
                let batch = parse_csv(&read_text(file, MAX_CSV_BYTES)?)?;
                Ok(LocalTable::from_batches(name.to_owned(), batch.schema(), vec![batch]))
            }
            extension => bail!("the extension `{extension}` is none of parquet, csv, tsv and txt"),
        }
    };
    read_file().with_context(|| format!("cannot read `{}`", path.display()))
}

fn read_parquet(name: &str, file: File) -> Result<LocalTable> {
    let mut bytes = Vec::new();
    file.take(MAX_LOCAL_TABLE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() <= MAX_LOCAL_TABLE_BYTES,
        "it has more than {MAX_LOCAL_TABLE_BYTES} bytes; upload it and name its URL"
    );
    FooterTail::try_new(bytes.last_chunk::<FOOTER_SIZE>().context("it is too short for a Parquet file")?)?;
    Ok(LocalTable::from_parquet_file(name.to_owned(), bytes.into()))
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
    if let Some(name) = header.iter().find(|name| is_typed_value(name)) {
        bail!("its first line has the value `{name}`, but must name the columns");
    }
    let mut builders = header.iter().map(|_| StringBuilder::new()).collect_vec();
    for record in records {
        let record = record?;
        let line_number = record.position().map_or(0, csv::Position::line);
        let is_complete = record.len() >= header.len() && record.iter().skip(header.len()).all(str::is_empty);
        ensure!(is_complete, "line {line_number} has {} fields, but the first has {}", record.len(), header.len());
        let is_total = record[0].eq_ignore_ascii_case("total") && record.iter().take(header.len()).any(str::is_empty);
        ensure!(!is_total, "line {line_number} is a row of totals; delete it");
        for (builder, field) in builders.iter_mut().zip(&record) {
            builder.append_option(Some(field).filter(|field| !field.is_empty()));
        }
    }
    let all_texts = builders.iter_mut().map(StringBuilder::finish).collect_vec();
    let uses_decimal_commas = delimiter != b',' && all_texts.iter().any(has_decimal_commas);
    let mut columns = Vec::new();
    for (index, (name, texts)) in header.iter().zip(all_texts).enumerate() {
        if !name.is_empty() || texts.null_count() < texts.len() {
            // pandas writes its index as a first column without a name.
            ensure!(
                index == 0 || !name.is_empty(),
                "its first line does not name column {}; delete any title above the names",
                index + 1
            );
            let name = if name.is_empty() { format!("column{index}") } else { name.to_owned() };
            let values =
                parse_column(texts, delimiter, uses_decimal_commas).with_context(|| format!("column `{name}`"))?;
            columns.push((name, values, true));
        }
    }
    Ok(RecordBatch::try_from_iter_with_nullable(columns)?)
}
