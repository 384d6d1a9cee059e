//! Compares the writer's files with those that the `parquet` crate writes for the same rows.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array, Int64Array, RecordBatch, StringArray};
use arrow::compute::concat_batches;
use arrow::datatypes::DataType;
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder, RowSelector};
use parquet::file::metadata::PageIndexPolicy;
use parquet::file::properties::WriterProperties;

use super::{Column, NULL_CODE, PAGE_ROW_COUNT, RowWriter};
use crate::random::RandomKey;

const STRINGS: [&str; 4] = ["", "AB", "ABC", "Z"];

#[derive(Clone, Copy)]
struct TestRow {
    integer: i64,
    small_integer: u32,
    string_code: u32,
}

/// The bit widths and run lengths change every few hundred rows. The strings of the second page are all NULL.
fn create_rows(row_count: usize) -> Vec<TestRow> {
    let create_row = |row_index: usize| {
        let section_index = row_index as u64 / 300;
        let key = RandomKey::from_seed(row_index as u64 / (1 + section_index % 20));
        let has_only_nulls = row_index / PAGE_ROW_COUNT == 1;
        TestRow {
            integer: key.to_index(1 << (section_index % 55)) as i64 - 1000,
            small_integer: key.derive(0).to_index(1 << (section_index / 4 % 18)) as u32,
            string_code: Some(key.derive(1).to_index(5) as u32)
                .filter(|&code| code < 4 && !has_only_nulls)
                .unwrap_or(NULL_CODE),
        }
    };
    (0..row_count).map(create_row).collect()
}

fn write_rows(rows: &[TestRow], row_group_row_count: usize) -> anyhow::Result<Bytes> {
    let columns = [
        Column::from_integers("integer", DataType::Int64, |row: &TestRow| row.integer),
        Column::from_small_integers("small_integer", |row: &TestRow| row.small_integer),
        Column::from_strings("string", &STRINGS, |row: &TestRow| row.string_code),
    ];
    let mut writer = RowWriter::new(Vec::new(), &columns, &[], row_group_row_count)?;
    let mut pending_rows = Vec::new();
    for chunk in rows.chunks(7000) {
        writer.write_full_pages(&mut pending_rows)?;
        pending_rows.extend(chunk);
    }
    let (bytes, row_count) = writer.finish_file(pending_rows)?;
    assert_eq!(row_count, rows.len() as u64);
    Ok(bytes.into())
}

fn build_batch(rows: &[TestRow]) -> anyhow::Result<RecordBatch> {
    let strings = rows.iter().map(|row| STRINGS.get(row.string_code as usize).copied());
    let columns: [(&str, ArrayRef); 3] = [
        ("integer", Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.integer)))),
        ("small_integer", Arc::new(Int32Array::from_iter_values(rows.iter().map(|row| row.small_integer as i32)))),
        ("string", Arc::new(StringArray::from_iter(strings))),
    ];
    Ok(RecordBatch::try_from_iter_with_nullable(columns.map(|(name, array)| (name, array, true)))?)
}

fn open_file(bytes: Bytes) -> anyhow::Result<ParquetRecordBatchReaderBuilder<Bytes>> {
    let options = ArrowReaderOptions::new().with_page_index_policy(PageIndexPolicy::Required);
    Ok(ParquetRecordBatchReaderBuilder::try_new_with_options(bytes, options)?)
}

fn read_batch(reader: ParquetRecordBatchReaderBuilder<Bytes>) -> anyhow::Result<RecordBatch> {
    let schema = reader.schema().clone();
    Ok(concat_batches(&schema, &reader.build()?.collect::<Result<Vec<_>, _>>()?)?)
}

#[test]
fn rows_are_read_back_whole_and_through_the_offset_index() -> anyhow::Result<()> {
    for (row_count, row_group_row_count) in [(0, 9), (1, 9), (257, 257), (258, 1000), (40, 1), (90_001, 45_000)] {
        let rows = create_rows(row_count);
        let bytes = write_rows(&rows, row_group_row_count)?;
        let skipped_count = row_count * 3 / 4;
        let selection = vec![RowSelector::skip(skipped_count), RowSelector::select(row_count - skipped_count)];

        let all_rows = read_batch(open_file(bytes.clone())?)?;
        let last_rows = read_batch(open_file(bytes)?.with_row_selection(selection.into()))?;

        assert!(all_rows == build_batch(&rows)?, "row_count={row_count}");
        assert!(last_rows == build_batch(&rows[skipped_count..])?, "row_count={row_count}");
    }
    Ok(())
}

#[test]
fn statistics_and_page_bounds_equal_those_of_the_parquet_crate() -> anyhow::Result<()> {
    let rows = create_rows(3 * PAGE_ROW_COUNT + 17);
    let batch = build_batch(&rows)?;
    let properties = WriterProperties::builder().set_data_page_row_count_limit(PAGE_ROW_COUNT).build();
    let mut expected_writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties))?;
    for offset in (0..rows.len()).step_by(PAGE_ROW_COUNT) {
        expected_writer.write(&batch.slice(offset, PAGE_ROW_COUNT.min(rows.len() - offset)))?;
    }
    let describe_statistics = |bytes: Bytes| -> anyhow::Result<Vec<String>> {
        let reader = open_file(bytes)?;
        let metadata = reader.metadata();
        let mut descriptions = Vec::new();
        for (column_index, chunk) in metadata.row_group(0).columns().iter().enumerate() {
            let statistics = chunk.statistics().expect("the chunk has statistics");
            let bounds = (statistics.min_bytes_opt(), statistics.max_bytes_opt());
            let sizes = (statistics.null_count_opt(), chunk.unencoded_byte_array_data_bytes());
            descriptions.push(format!("{bounds:?} {sizes:?}"));
            let converter = parquet::arrow::arrow_reader::statistics::StatisticsConverter::try_new(
                batch.schema_ref().field(column_index).name(),
                batch.schema_ref(),
                reader.parquet_schema(),
            )?;
            let page_index = metadata.page_index().expect("the file has a page index");
            descriptions.push(format!("{:?}", converter.data_page_mins(page_index.as_ref(), &[0])?));
            descriptions.push(format!("{:?}", converter.data_page_maxes(page_index.as_ref(), &[0])?));
            descriptions.push(format!("{:?}", converter.data_page_null_counts(page_index.as_ref(), &[0])?));
        }
        Ok(descriptions)
    };

    let actual_statistics = describe_statistics(write_rows(&rows, rows.len())?)?;

    assert_eq!(actual_statistics, describe_statistics(expected_writer.into_inner()?.into())?);
    Ok(())
}
