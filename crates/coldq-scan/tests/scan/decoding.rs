//! Compares scans of random files with the Parquet crate's reader followed by DataFusion's filter.

use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::{ArrayRef, Int64Array, ListArray, RecordBatch, StringViewArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use bytes::Bytes;
use coldq_catalog::convert_to_table_type;
use coldq_functions::row_order::VirtualColumn;
use datafusion::datasource::MemTable;
use datafusion::prelude::SessionContext;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterVersion};
use rand::prelude::*;

use crate::fixture::{Fixture, create_session, encode_file, run_query};

const NUMBER_COLUMNS: [&str; 9] = ["i8", "i32", "u32", "i64", "f32", "f64", "d9", "d18", "d30"];

fn choose<T: Clone>(rng: &mut StdRng, values: &[T]) -> T {
    values.choose(rng).unwrap().clone()
}

/// Returns runs, trends and noise of random bit widths, with nulls that are absent, scattered or in runs.
fn generate_integers(rng: &mut StdRng, row_count: usize, max_bit_count: u32) -> Int64Array {
    let bit_count = if rng.random() { rng.random_range(1..=max_bit_count) } else { max_bit_count.min(7) };
    let (repeat_probability, null_probability) =
        (choose(rng, &[0.0, 0.0, 0.9, 0.999]), choose(rng, &[0.0, 0.0, 0.1, 0.6, 1.0]));
    let mut current = None;
    let mut values: Vec<Option<i64>> = (0..row_count)
        .map(|row| {
            if row == 0 || !rng.random_bool(repeat_probability) {
                current = (!rng.random_bool(null_probability)).then(|| rng.random::<i64>() >> (64 - bit_count));
            }
            current
        })
        .collect();
    if rng.random_bool(0.4) {
        values.sort_unstable();
    }
    values.into()
}

fn generate_batch(rng: &mut StdRng, row_count: usize) -> Result<RecordBatch> {
    let mut generate = |max_bit_count| generate_integers(rng, row_count, max_bit_count);
    let convert_to_float = |value: i64| match value % 23 {
        5 => f64::NAN,
        6 => -0.0,
        _ => value as f64 / 2.0,
    };
    let convert_to_text = |value: i64| format!("{value}{}", "é-".repeat(value.rem_euclid(7) as usize));
    let convert_to_list = |value: i64| vec![Some(value); value.rem_euclid(3) as usize];
    let floats: ArrayRef = Arc::new(generate(20).unary::<_, arrow::datatypes::Float64Type>(convert_to_float));
    let columns: Vec<(&str, ArrayRef)> = vec![
        ("i8", cast(&generate(8), &DataType::Int8)?),
        ("i32", cast(&generate(32), &DataType::Int32)?),
        ("u32", cast(&generate(33), &DataType::UInt32)?),
        ("i64", Arc::new(generate(64))),
        ("f32", cast(&floats, &DataType::Float32)?),
        ("f64", floats),
        ("d9", cast(&generate(20), &DataType::Decimal128(9, 2))?),
        ("d18", cast(&generate(44), &DataType::Decimal128(18, 4))?),
        ("d30", cast(&generate(64), &DataType::Decimal128(30, 4))?),
        ("ts", cast(&generate(50), &DataType::Timestamp(TimeUnit::Microsecond, None))?),
        ("flag", cast(&generate(1), &DataType::Boolean)?),
        ("text", Arc::new(generate(30).iter().map(|value| value.map(convert_to_text)).collect::<StringViewArray>())),
        (
            "items",
            Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(
                generate(9).iter().map(|value| value.map(convert_to_list)),
            )),
        ),
    ];
    // A column without nulls is written as required.
    Ok(RecordBatch::try_from_iter(columns)?)
}

fn generate_properties(rng: &mut StdRng) -> WriterProperties {
    let page_row_count = choose(rng, &[7, 100, 1000, 20_000]);
    let codecs = [
        Compression::UNCOMPRESSED,
        Compression::SNAPPY,
        Compression::SNAPPY,
        Compression::ZSTD(Default::default()),
        Compression::LZ4_RAW,
    ];
    let mut builder = WriterProperties::builder()
        .set_writer_version(choose(rng, &[WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0]))
        .set_compression(choose(rng, &codecs))
        .set_max_row_group_row_count(Some(choose(rng, &[500, 4000, 100_000])))
        .set_data_page_row_count_limit(page_row_count)
        .set_write_batch_size(page_row_count.min(1024))
        .set_dictionary_enabled(rng.random_bool(0.7))
        .set_dictionary_page_size_limit(choose(rng, &[300, 1 << 20]))
        .set_statistics_enabled(choose(
            rng,
            &[EnabledStatistics::None, EnabledStatistics::Chunk, EnabledStatistics::Page, EnabledStatistics::Page],
        ))
        .set_statistics_truncate_length(Some(choose(rng, &[2, 64])))
        .set_column_index_truncate_length(Some(choose(rng, &[2, 64])))
        .set_offset_index_disabled(rng.random_bool(0.2));
    for name in ["i8", "i32", "u32", "i64", "d9", "d18", "ts"] {
        let encoding = choose(
            rng,
            &[
                Encoding::PLAIN,
                Encoding::DELTA_BINARY_PACKED,
                Encoding::DELTA_BINARY_PACKED,
                Encoding::BYTE_STREAM_SPLIT,
            ],
        );
        builder = builder.set_column_encoding(name.into(), encoding);
    }
    builder.build()
}

fn generate_predicate(rng: &mut StdRng, depth: u32) -> String {
    let column = choose(rng, &NUMBER_COLUMNS);
    let operator = choose(rng, &["=", "<>", "<", "<=", ">", ">="]);
    let literals: Vec<String> =
        (0..7).map(|_| (rng.random::<i64>() >> choose(rng, &[63, 58, 57, 57, 45, 35])).to_string()).collect();
    let (literal, negation) = (&literals[0], choose(rng, &["", "", "NOT"]));
    match rng.random_range(if depth == 0 { 4..17 } else { 0..17 }) {
        0 | 1 => format!("({} AND {})", generate_predicate(rng, depth - 1), generate_predicate(rng, depth - 1)),
        2 => format!("({} OR {})", generate_predicate(rng, depth - 1), generate_predicate(rng, depth - 1)),
        3 => format!("({}) IS {negation} {}", generate_predicate(rng, depth - 1), choose(rng, &["TRUE", "NULL"])),
        4 => format!("{} IS {negation} NULL", choose(rng, &[column, "text", "items"])),
        5 => format!("{column} {negation} IN ({}{})", literals.join(", "), choose(rng, &["", "", ", NULL"])),
        6 => format!("text {negation} LIKE '{literal}%'"),
        7 => format!("text {operator} '{literal}é'"),
        8 => format!("{column} {operator} {}", choose(rng, &["i8", "i32"])),
        9 => format!("{negation} flag"),
        10 => format!("CAST(i32 AS BIGINT) + {} {operator} {literal}", literals[1]),
        11 => format!("date_trunc('day', ts) {operator} TIMESTAMP '1970-01-01'"),
        12 => format!("coalesce(i32, 3) % 5 {operator} 3"),
        13 => format!("f64 {operator} CAST('{}' AS DOUBLE)", choose(rng, &["NaN", "0.0", "-0.0"])),
        _ => format!("{column} {operator} {literal}"),
    }
}

async fn create_reference_session(files: &[Bytes], session: &SessionContext) -> Result<SessionContext> {
    let schema = session.table_provider("t").await?.schema();
    let stored_count = schema.fields().len() - VirtualColumn::ALL.len();
    let schema = Arc::new(schema.project(&Vec::from_iter(0..stored_count))?);
    let mut batches = Vec::new();
    for bytes in files {
        for batch in ParquetRecordBatchReaderBuilder::try_new(bytes.clone())?.build()? {
            let columns = batch?.columns().to_vec().into_iter().zip(schema.fields());
            let columns = columns.map(|(column, field)| convert_to_table_type(column, field.data_type()));
            batches.push(RecordBatch::try_new(Arc::clone(&schema), columns.collect::<Result<_, _>>()?)?);
        }
    }
    let reference = create_session(8192);
    reference.register_table("t", Arc::new(MemTable::try_new(schema, vec![batches])?))?;
    Ok(reference)
}

#[tokio::test]
async fn random_scans_match_the_library_reader() -> Result<()> {
    let seed_count = std::env::var("COLDQ_TEST_SEED_COUNT").map_or(Ok(100), |count| count.parse())?;
    for seed in 0..seed_count {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut files = Vec::new();
        for _ in 0..rng.random_range(1..=3) {
            let row_count = choose(rng, &[0, 1, 300, 5000, 20_000]);
            files.push(encode_file(&generate_batch(rng, row_count)?, generate_properties(rng)));
        }
        let (fixture, _) = Fixture::load_files(files.clone()).await?;
        let session = fixture.open_session(None, choose(rng, &[61, 1000, 8192])).await?;
        let reference = create_reference_session(&files, &session).await?;
        for query_index in 0..12 {
            let filter = if query_index == 0 { "true".into() } else { generate_predicate(rng, 2) };
            let sql = format!(
                "SELECT {} FROM t WHERE {filter}",
                if query_index < 6 {
                    "i8, i32, u32, i64, f32, f64, d9, d18, d30, ts, flag, text, items"
                } else {
                    choose(rng, &["text, i64", "count(*)", "d18"])
                }
            );
            let actual = run_query(&session, &sql).await.with_context(|| format!("seed={seed}: {sql}"))?;
            let expected = run_query(&reference, &sql).await?;
            assert_eq!(actual.num_rows(), expected.num_rows(), "seed={seed}: {sql}");
            assert_eq!(actual.columns(), expected.columns(), "seed={seed}: {sql}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn damaged_pages_give_rows_or_an_error_that_names_the_file() -> Result<()> {
    let mut error_count = 0;
    for seed in 0..300 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut bytes = encode_file(&generate_batch(rng, 400)?, generate_properties(rng)).to_vec();
        let footer_length = u32::from_le_bytes(bytes[bytes.len() - 8..][..4].try_into()?) as usize + 8;
        for _ in 0..5 {
            let offset = rng.random_range(4..bytes.len() - footer_length);
            bytes[offset] = rng.random();
        }
        let (_, session) = Fixture::load_files([bytes.into()]).await?;
        match run_query(&session, "SELECT * FROM t").await {
            Ok(batch) => batch.columns().iter().try_for_each(|column| column.to_data().validate_full())?,
            Err(error) => {
                assert!(error.to_string().contains("t/000000.parquet"), "seed={seed}: {error}");
                error_count += 1;
            }
        }
    }
    assert!(error_count > 50, "error_count={error_count}");
    Ok(())
}
