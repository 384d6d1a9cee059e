//! Presents the files of one `read_csv` to DataFusion.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, bail, ensure};
use arrow::datatypes::{Field, Schema, SchemaRef};
use async_trait::async_trait;
use bytes::Bytes;
use coldq_aws::{ObjectLocation, ObjectStore, StorageClass};
use coldq_catalog::{CatalogError, infer_partitions};
use coldq_fragment::{Operator, Plan};
use coldq_functions::row_order::VirtualColumn;
use coldq_functions::types::VARCHAR;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::stats::Precision;
use datafusion::common::{Statistics, plan_err};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use futures::future::{join_all, try_join_all};
use futures::{TryStreamExt, stream};
use itertools::Itertools;

use crate::files::{CsvFile, fetch_chunks, list_files, refuse_archived_files};
use crate::format::{Format, Notation};
use crate::inference::{Sample, check_structure, infer_format, list_filled_fields};
use crate::partitions::{add_partition_columns, is_partition_filter, select_ranges};
use crate::ranges::{FileRange, TextStatistics};
use crate::text::{BLOCK_BYTES, TextReader, count_line_ends};
use crate::{Compression, CsvOptions, CsvScan};

/// The plan has about 150 bytes for each file.
const MAX_FILE_COUNT: usize = 100_000;
const MAX_SAMPLED_FILE_COUNT: usize = 8;
/// Of all sampled files together.
const SAMPLE_BYTES: usize = MAX_SAMPLED_FILE_COUNT * BLOCK_BYTES;
/// The precision with which the compressed size of a sample is measured.
const SLICE_BYTES: usize = 4 << 10;

#[derive(Debug)]
pub struct CsvTable {
    /// Of all columns.
    scan: CsvScan,
    /// The sampled files that inference has left out, each with the error of a scan that reads it.
    malformed_files: Vec<(Arc<CsvFile>, String)>,
}

/// Also returns the number of stored bytes that were decoded.
async fn read_sample(
    store: &Arc<dyn ObjectStore>,
    file: &Arc<CsvFile>,
    skipped_line_count: u64,
    sample_bytes: usize,
) -> Result<(TextReader, u64)> {
    let decoded_bytes = Arc::new(AtomicU64::new(0));
    let counter = Arc::clone(&decoded_bytes);
    let list_slices = |chunk: Bytes| {
        stream::iter(chunk.chunks(SLICE_BYTES).map(|slice| Ok::<_, CatalogError>(chunk.slice_ref(slice))).collect_vec())
    };
    let chunk_bytes = sample_bytes.next_multiple_of(BLOCK_BYTES) as u64;
    let slices = fetch_chunks(Arc::clone(store), vec![(Arc::clone(file), 0..file.size)], chunk_bytes, 1)
        .map_ok(list_slices)
        .try_flatten()
        .inspect_ok(move |slice| _ = counter.fetch_add(slice.len() as u64, Ordering::Relaxed));
    let mut reader = TextReader::new(slices.map_err(std::io::Error::other).into_async_read(), file.compression, 0);
    let read_text = async {
        reader.skip_lines(skipped_line_count).await?;
        reader.fill_text(sample_bytes - BLOCK_BYTES / 2).await
    };
    read_text.await.with_context(|| format!("cannot read `{}`", file.location))?;
    Ok((reader, decoded_bytes.load(Ordering::Relaxed)))
}

struct FileSample {
    file: Arc<CsvFile>,
    reader: TextReader,
    /// The number of stored bytes that were decoded.
    stored_bytes: u64,
}

fn is_store_error(error: &anyhow::Error) -> bool {
    let is_store_cause = |cause: &(dyn std::error::Error + 'static)| {
        cause.is::<CatalogError>()
            || cause
                .downcast_ref::<std::io::Error>()
                .and_then(|error| error.get_ref())
                .is_some_and(|source| source.is::<CatalogError>())
    };
    error.chain().any(is_store_cause)
}

fn infer_sampled_format(options: &CsvOptions, samples: &[FileSample]) -> Result<Format> {
    ensure!(!samples.is_empty(), "no file could be sampled");
    let names = samples.iter().map(|sample| sample.file.location.to_string()).collect_vec();
    infer_format(
        options,
        &names.iter().zip(samples).map(|(name, sample)| Sample::new(name, &sample.reader)).collect_vec(),
    )
}

/// Returns true if a column of `format` is inferred to be text, and has no value in `samples`.
fn has_empty_text_column(format: &Format, samples: &[FileSample]) -> Result<bool> {
    let mut filled_indices = HashSet::new();
    for FileSample { file, reader, .. } in samples {
        filled_indices.extend(list_filled_fields(&format.layout, Sample::new(&file.location.to_string(), reader))?);
    }
    let mut inferred_columns = format.columns.iter().filter(|column| column.notation != Notation::Declared);
    Ok(inferred_columns.any(|column| column.data_type == VARCHAR && !filled_indices.contains(&column.field_index)))
}

fn compute_statistics(samples: &[FileSample]) -> TextStatistics {
    let (mut text_bytes, mut line_count, mut compressed_bytes, mut decompressed_bytes) = (1, 1, 1, 1);
    for FileSample { file, reader, stored_bytes } in samples {
        let text = reader.get_lines().as_bytes();
        (text_bytes, line_count) = (text_bytes + text.len(), line_count + count_line_ends(text));
        if file.compression != Compression::None {
            compressed_bytes += stored_bytes;
            decompressed_bytes += reader.offset + text.len() as u64;
        }
    }
    TextStatistics {
        compression_ratio: decompressed_bytes as f64 / compressed_bytes as f64,
        bytes_per_row: text_bytes as f64 / line_count as f64,
    }
}

impl CsvTable {
    /// Pins the files that `urls`, which is not empty, name now, and infers what `options` leave open.
    pub async fn open(store: &Arc<dyn ObjectStore>, urls: &[ObjectLocation], options: &CsvOptions) -> Result<Self> {
        let listings = urls.iter().map(|url| list_files(store.as_ref(), url, options));
        let mut files = try_join_all(listings.collect_vec()).await?.concat();
        // Spark writes such a file for a partition without rows. It would be no use in the sample.
        let is_empty = |file: &Arc<CsvFile>| file.size == 0 && file.compression == Compression::None;
        if options.trailer.is_none() && !files.iter().all(is_empty) {
            files.retain(|file| !is_empty(file));
        }
        ensure!(
            files.len() <= MAX_FILE_COUNT,
            "read_csv reads at most {MAX_FILE_COUNT} files, but {} match",
            files.len()
        );
        // A filter may exclude the archived files.
        let readable_files = files.iter().filter(|file| file.storage_class != StorageClass::Archived).collect_vec();
        if readable_files.is_empty() {
            refuse_archived_files(files.iter().map(Arc::as_ref))?;
        }
        let sample_count = readable_files.len().min(MAX_SAMPLED_FILE_COUNT);
        let sampled_files = (0..sample_count)
            .map(|index| readable_files[index * (readable_files.len() - 1) / (sample_count - 1).max(1)])
            .collect_vec();
        let reads = (sampled_files.iter())
            .map(|file| read_sample(store, file, options.skipped_line_count, SAMPLE_BYTES / sample_count));
        let results = join_all(reads.collect_vec()).await;
        // Only a filter on directories can exclude a file.
        let may_exclude_files = !options.ignores_partitions
            && !infer_partitions(files.iter().map(|file| file.location.key.as_str())).is_empty();
        let (mut samples, mut malformed_files) = (Vec::new(), Vec::new());
        for (file, result) in std::iter::zip(sampled_files, results) {
            match result {
                Ok((reader, stored_bytes)) => samples.push(FileSample { file: Arc::clone(file), reader, stored_bytes }),
                Err(error) if may_exclude_files && !is_store_error(&error) => {
                    malformed_files.push((Arc::clone(file), format!("{error:#}")));
                }
                Err(error) => return Err(error),
            }
        }
        let mut result = infer_sampled_format(options, &samples);
        if may_exclude_files && result.is_err() {
            // A file with ambiguous values stays, since the others may lack what makes inference refuse them.
            samples.retain(|FileSample { file, reader, .. }| {
                let error = check_structure(options, Sample::new(&file.location.to_string(), reader)).err();
                error.map(|error| malformed_files.push((Arc::clone(file), format!("{error:#}")))).is_none()
            });
            result = infer_sampled_format(options, &samples).or(result);
        }
        if malformed_files.len() > samples.len() {
            bail!("{}", malformed_files[0].1);
        }
        let mut format = result?;
        // The malformed file may have had the values that show the column's type.
        if !malformed_files.is_empty() && has_empty_text_column(&format, &samples)? {
            bail!("{}", malformed_files[0].1);
        }
        rename_repeated_columns(&mut format);
        if !options.ignores_partitions {
            add_partition_columns(&mut format.columns, &files)?;
        }
        let statistics = compute_statistics(&samples);
        let fields = format.columns.iter().map(|column| Field::new(&column.name, column.data_type.clone(), true));
        let virtual_fields = [VirtualColumn::Position, VirtualColumn::FileName]
            .map(|column| Field::new(column.get_field_name(), column.get_data_type(), false));
        let schema = Arc::new(Schema::new(fields.chain(virtual_fields).collect_vec()));
        let ranges = (0..).zip(files).map(|(file_index, file)| FileRange { bytes: 0..file.size, file, file_index });
        let (format, store) = (Arc::new(format), Arc::clone(store));
        Ok(Self {
            scan: CsvScan {
                schema,
                format,
                ranges: ranges.collect(),
                limit: None,
                statistics,
                store,
                counters: Arc::default(),
            },
            malformed_files,
        })
    }
}

/// Gives a repeated or reserved name a suffix: `a`, `a_1`.
fn rename_repeated_columns(format: &mut Format) {
    let mut used_names = HashSet::new();
    for column in &mut format.columns {
        let candidates = (1..).map(|suffix| format!("{}_{suffix}", column.name));
        let is_free = |name: &String| {
            VirtualColumn::from_field_name(name).is_none() && used_names.insert(name.to_ascii_lowercase())
        };
        column.name =
            std::iter::once(column.name.clone()).chain(candidates).find(is_free).expect("the suffixes are unbounded");
    }
}

#[async_trait]
impl TableProvider for CsvTable {
    fn schema(&self) -> SchemaRef {
        Arc::clone(&self.scan.schema)
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn statistics(&self) -> Option<Statistics> {
        let row_count = Precision::Inexact(self.scan.estimate_row_count() as usize);
        Some(Statistics::new_unknown(&self.scan.schema).with_num_rows(row_count))
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> datafusion::error::Result<Vec<TableProviderFilterPushDown>> {
        let classify_filter = |filter: &&Expr| match is_partition_filter(filter, &self.scan.format.columns) {
            true => TableProviderFilterPushDown::Inexact,
            false => TableProviderFilterPushDown::Unsupported,
        };
        Ok(filters.iter().map(classify_filter).collect())
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> datafusion::error::Result<Plan> {
        let schema =
            projection.map_or_else(|| Ok(self.schema()), |indices| self.scan.schema.project(indices).map(Arc::new))?;
        let mut format = Format::clone(&self.scan.format);
        let indices = projection.map_or_else(|| (0..format.columns.len()).collect(), <[usize]>::to_vec);
        format.columns = indices.iter().filter_map(|&index| format.columns.get(index).cloned()).collect();
        let mut ranges = Arc::clone(&self.scan.ranges);
        for filter in filters {
            // A filter that fails for one file may be guarded by another. The plan above the scan has all of them.
            if let Ok(selected_ranges) = select_ranges(session, &ranges, &self.scan.format.columns, filter) {
                ranges = selected_ranges.into();
            }
        }
        let is_scanned = |file: &CsvFile| ranges.iter().any(|range| range.file.location == file.location);
        if let Some((_, message)) = self.malformed_files.iter().find(|(file, _)| is_scanned(file)) {
            return plan_err!("{message}");
        }
        let limit = limit.filter(|_| filters.is_empty());
        CsvScan { schema, format: Arc::new(format), ranges, limit, ..self.scan.clone() }.into_plan(Vec::new())
    }
}

#[cfg(test)]
mod tests {
    use coldq_aws::{InMemoryStore, PutMode};
    use coldq_fragment::classify_error;
    use coldq_protocol::TaskError;

    use super::*;

    #[tokio::test]
    async fn scan_reads_only_the_files_that_were_pinned() -> Result<()> {
        let store: Arc<dyn ObjectStore> = Arc::new(InMemoryStore::new());
        let put_file = async |key: &str, text: &str| {
            let chunks = vec![zstd::encode_all(text.as_bytes(), 1).unwrap().into()];
            store.put_object(&ObjectLocation::new("bucket", key), chunks, PutMode::Overwrite).await
        };
        put_file("a.zst", "k\n1\n").await?;
        let table = CsvTable::open(&store, &[ObjectLocation::new("bucket", "*")], &CsvOptions::default()).await?;
        let count_rows = async || {
            let batches = table.scan.execute(&[], table.schema(), Arc::default())?;
            batches.try_fold(0, async |row_count, batch| Ok(row_count + batch.num_rows())).await
        };

        put_file("b.zst", "k\n2\n").await?;
        assert_eq!(count_rows().await?, 1);

        put_file("a.zst", "k\n3\n").await?;
        let error = classify_error(&count_rows().await.unwrap_err());
        assert!(matches!(&error, TaskError::Deterministic(message) if message.contains("overwritten")), "{error}");
        Ok(())
    }
}
