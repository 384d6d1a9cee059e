//! Reads Iceberg's position delete files and deletion vectors.

use std::collections::HashMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use coldq_aws::GetOptions;
use futures::{StreamExt, TryStreamExt};
use iceberg::spec::{DataContentType, DataFile, DataFileFormat};
use itertools::Itertools;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use roaring::RoaringTreemap;
use tokio::task::spawn_blocking;

use crate::CONCURRENT_READ_COUNT;
use crate::iceberg_metadata::IcebergTable;

const VECTOR_MAGIC: [u8; 4] = [0xD1, 0xD3, 0x39, 0x64];

/// The deleted row numbers for the path of each data file.
type DeletedRows = Vec<(String, RoaringTreemap)>;

#[derive(Default)]
pub struct DeleteIndex {
    /// The index and the sequence number of each data file, by path.
    data_files: HashMap<String, (usize, i64)>,
    delete_files: Vec<(DataFile, i64)>,
}

impl DeleteIndex {
    pub fn add_data_file(&mut self, path: &str, file_index: usize, sequence_number: i64) {
        self.data_files.insert(path.to_owned(), (file_index, sequence_number));
    }

    pub fn add_delete_file(&mut self, file: DataFile, sequence_number: i64) {
        self.delete_files.push((file, sequence_number));
    }

    /// Returns the deleted row numbers by the index of their data file.
    pub async fn read_deleted_rows(self, table: &IcebergTable<'_>) -> Result<HashMap<usize, RoaringTreemap>> {
        let first_sequence_number = self.data_files.values().map(|file| file.1).min().unwrap_or(i64::MAX);
        let mut reads = Vec::new();
        for (file, sequence_number) in self.delete_files {
            if file.content_type() == DataContentType::PositionDeletes {
                reads.push(async move {
                    let rows = read_delete_file(table, &file).await;
                    rows.map(|rows| (rows, sequence_number))
                        .map_err(|error| anyhow!("delete file `{}`: {error}", file.file_path()))
                });
            // An equality delete applies only to older data files, so one that a compaction left has no effect.
            } else if sequence_number > first_sequence_number {
                bail!("equality delete files, such as `{}`, are not supported; compact the table", file.file_path());
            }
        }
        let mut reads = futures::stream::iter(reads).buffer_unordered(CONCURRENT_READ_COUNT);
        let mut rows_by_file: HashMap<usize, RoaringTreemap> = HashMap::new();
        while let Some((deleted_rows, sequence_number)) = reads.try_next().await? {
            for (path, rows) in deleted_rows {
                if let Some(&(file_index, _)) = self.data_files.get(&path).filter(|file| file.1 <= sequence_number) {
                    *rows_by_file.entry(file_index).or_default() |= rows;
                }
            }
        }
        Ok(rows_by_file)
    }
}

async fn read_delete_file(table: &IcebergTable<'_>, file: &DataFile) -> Result<DeletedRows> {
    match (file.file_format(), file.referenced_data_file(), file.content_offset(), file.content_size_in_bytes()) {
        (DataFileFormat::Parquet, ..) => {
            let bytes = table.read_file(file.file_path(), GetOptions::default()).await?;
            spawn_blocking(|| decode_positions(bytes)).await?
        }
        (DataFileFormat::Puffin, Some(path), Some(offset @ 0..), Some(length @ 1..)) => {
            let options = GetOptions::from_range(offset as u64..offset as u64 + length as u64);
            Ok(vec![(path, decode_vector(&table.read_file(file.file_path(), options).await?)?)])
        }
        (DataFileFormat::Puffin, ..) => bail!("its manifest entry lacks the data file or the byte range"),
        (format, ..) => bail!("position deletes in {format} files are not supported"),
    }
}

/// A blob is a length, the magic bytes, a portable 64-bit Roaring bitmap, and the CRC-32 of the last two.
fn decode_vector(blob: &[u8]) -> Result<RoaringTreemap> {
    let (checked, checksum) =
        blob.get(4..).and_then(<[u8]>::split_last_chunk).context("the deletion vector is truncated")?;
    ensure!(crc32fast::hash(checked) == u32::from_be_bytes(*checksum), "the deletion vector has an invalid checksum");
    Ok(RoaringTreemap::deserialize_from(
        checked.strip_prefix(&VECTOR_MAGIC).context("the blob is no deletion vector")?,
    )?)
}

fn decode_positions(bytes: Bytes) -> Result<DeletedRows> {
    let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
    let builder = ParquetRecordBatchReaderBuilder::try_new_with_options(bytes, options)?;
    let projection = ProjectionMask::columns(builder.parquet_schema(), ["file_path", "pos"]);
    let mut deleted_rows = Vec::new();
    for batch in builder.with_projection(projection).with_batch_size(1 << 16).build()? {
        let batch = batch?;
        let get_column = |name| batch.column_by_name(name).filter(|column| column.null_count() == 0);
        let paths = get_column("file_path").and_then(|column| column.as_string_opt::<i32>());
        let positions = get_column("pos").and_then(|column| column.as_primitive_opt::<Int64Type>());
        let (paths, positions) =
            paths.zip(positions).context("the column `file_path` or `pos` is missing or invalid")?;
        for (path, rows) in &paths.iter().flatten().zip(positions.values()).chunk_by(|(path, _)| *path) {
            deleted_rows.push((path.to_owned(), rows.map(|(_, &position)| position as u64).collect()));
        }
    }
    Ok(deleted_rows)
}
