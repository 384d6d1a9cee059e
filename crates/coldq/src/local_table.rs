//! Reads a local Parquet or CSV file as a table of one statement.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use coldq_client::{LocalTable, MAX_LOCAL_TABLE_BYTES};
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::FooterTail;

use crate::csv_table::parse_csv;
use crate::text_file::read_text;

const MAX_CSV_BYTES: u64 = 512 << 20;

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
