//! Reads a local Parquet or CSV file as a table of one statement.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use coldq_client::{LocalTable, MAX_LOCAL_COLUMN_COUNT, MAX_LOCAL_TABLE_BYTES};
use coldq_csv::{Compression, has_csv_extension, read_local_csv};
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::FooterTail;

pub fn read_local_table(name: &str, path: &Path) -> Result<LocalTable> {
    let (file_name, extension) = (path.to_string_lossy(), path.extension().unwrap_or_default().to_string_lossy());
    if extension.is_empty()
        || has_csv_extension(&file_name)
        || Compression::from_file_name(&file_name).0 != Compression::None
    {
        let batch = read_local_csv(path, MAX_LOCAL_COLUMN_COUNT)?;
        return Ok(LocalTable::from_batches(name.to_owned(), batch.schema(), vec![batch]));
    }
    let read_file = || {
        let file = File::open(path)?;
        match extension.to_lowercase().as_str() {
            "parquet" | "parq" | "pq" => read_parquet(name, file),
            extension => bail!("the extension `{extension}` is none of parquet, csv, tsv, txt, gz and zst"),
        }
    };
    read_file().with_context(|| format!("cannot read `{file_name}`"))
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
