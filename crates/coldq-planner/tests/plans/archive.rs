//! Days of 2.9 billion quotes, as Parquet files that have footers and no rows.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use coldq_scan::ParquetTable;
use coldq_sql::Tables;
use datafusion::arrow::datatypes::{DataType, Field, Schema};
use itertools::Itertools;
use parquet::arrow::ArrowSchemaConverter;
use parquet::basic::Type as PhysicalType;
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, ParquetMetaData, ParquetMetaDataWriter, RowGroupMetaData,
};
use parquet::file::statistics::Statistics;
use parquet::schema::types::ColumnDescriptor;

use crate::footer_store::FooterStore;

pub const DAYS: [&str; 3] = ["2026-01-05", "2026-01-06", "2026-01-07"];
const FIRST_EPOCH_DAY: i64 = 20_458;
pub const SYMBOL_COUNT: usize = 26_000;
const VENUES: [&str; 8] = ["ARCX", "BATS", "EDGX", "IEXG", "MEMX", "XASE", "XNAS", "XNYS"];
const ROWS_PER_FILE: usize = 8_000_000;

/// Each column's name, SQL type and compressed bytes per row.
type Columns = [(&'static str, &'static str, f64)];

const TICK_COLUMNS: &Columns = &[
    ("ts", "TIMESTAMPTZ", 2.6),
    ("symbol", "VARCHAR", 0.5),
    ("venue", "VARCHAR", 0.3),
    ("condition", "VARCHAR", 0.1),
    ("venue_ts", "TIMESTAMPTZ", 2.8),
    ("date", "DATE", 0.0),
];
const PRICE_TYPE: &str = "DECIMAL(12,4)";
const QUOTE_COLUMNS: &Columns =
    &[("bid", PRICE_TYPE, 1.2), ("ask", PRICE_TYPE, 1.2), ("bid_size", "INTEGER", 0.6), ("ask_size", "INTEGER", 0.6)];
const TRADE_COLUMNS: &Columns = &[("price", PRICE_TYPE, 1.4), ("size", "INTEGER", 1.0), ("trade_id", "BIGINT", 2.0)];
const SYMBOL_COLUMNS: &Columns = &[
    ("symbol", "VARCHAR", 3.0),
    ("name", "VARCHAR", 5.0),
    ("sector", "VARCHAR", 0.5),
    ("listing_venue", "VARCHAR", 0.3),
    ("is_etf", "BOOLEAN", 0.1),
    ("shares_outstanding", "BIGINT", 4.0),
    ("liquidity_rank", "INTEGER", 2.0),
];

#[derive(Debug, Clone, Copy)]
pub enum Layout {
    Sorted,
    Arrival,
}

/// The files have no page index.
#[derive(Debug, Clone, Copy)]
pub struct Archive {
    pub layout: Layout,
    pub day_count: usize,
    pub rows_per_row_group: usize,
    pub has_date_directories: bool,
}

struct RowGroup {
    row_count: usize,
    day_index: usize,
    /// Indices in alphabetical order.
    symbols: Range<usize>,
    venues: Range<usize>,
    /// Fractions of the session.
    times: Range<f64>,
}

fn get_symbol_index(activity_rank: usize) -> usize {
    (activity_rank * 7919 + 5000) % SYMBOL_COUNT
}

fn format_symbol(index: usize) -> String {
    [3, 2, 1, 0].map(|exponent| char::from(b'A' + (index * 17 / 26_usize.pow(exponent) % 26) as u8)).iter().collect()
}

pub fn get_symbol(activity_rank: usize) -> String {
    format_symbol(get_symbol_index(activity_rank))
}

/// Returns the row groups of one day, in runs that no file spans. The most active symbol has 9% of the rows.
fn list_row_groups(archive: Archive, day_index: usize, row_count: usize) -> Vec<Vec<RowGroup>> {
    let Archive { layout, rows_per_row_group, .. } = archive;
    let create_group =
        |symbols, venues, times| RowGroup { row_count: rows_per_row_group, day_index, symbols, venues, times };
    let divide_range = |count: usize| (0..=count).map(move |index| index as f64 / count as f64).tuple_windows();
    let group_count = row_count / rows_per_row_group;
    if let Layout::Arrival = layout {
        let list_venue = |venue| {
            let periods = divide_range(group_count / VENUES.len());
            periods.map(|(start, end)| create_group(0..SYMBOL_COUNT, venue..venue + 1, start..end)).collect()
        };
        return (0..VENUES.len()).map(list_venue).collect();
    }
    let mut starts = vec![0.0; SYMBOL_COUNT + 1];
    (0..SYMBOL_COUNT).for_each(|rank| starts[get_symbol_index(rank) + 1] = 1.0 / (rank + 1) as f64);
    (0..SYMBOL_COUNT).for_each(|index| starts[index + 1] += starts[index]);
    let locate_row = |fraction: f64| {
        let weight = fraction * starts[SYMBOL_COUNT];
        let index = starts[..SYMBOL_COUNT].partition_point(|&start| start <= weight) - 1;
        (index, (weight - starts[index]) / (starts[index + 1] - starts[index]))
    };
    let describe_group = |(start, end)| {
        let (first, last) = (locate_row(start), locate_row(end));
        create_group(first.0..last.0 + 1, 0..VENUES.len(), if first.0 == last.0 { first.1..last.1 } else { 0.0..1.0 })
    };
    vec![divide_range(group_count).map(describe_group).collect()]
}

fn describe_column(column: &ColumnDescriptor, group: &RowGroup) -> Statistics {
    let describe_strings = |first: &str, last: &str, count: usize| {
        Statistics::byte_array(Some(first.into()), Some(last.into()), Some(count as u64), Some(0), false)
    };
    let describe_integers = |first: i64, last: i64, count: usize| match column.physical_type() {
        PhysicalType::INT32 => {
            Statistics::int32(Some(first as i32), Some(last as i32), Some(count as u64), Some(0), false)
        }
        _ => Statistics::int64(Some(first), Some(last), Some(count as u64), Some(0), false),
    };
    let RowGroup { row_count, symbols, venues, times, .. } = group;
    let day = FIRST_EPOCH_DAY + group.day_index as i64;
    let get_time = |fraction: f64| day * 86_400_000_000_000 + ((14.5 + 6.5 * fraction) * 3.6e12) as i64;
    // A row group of ticks lacks most of the inactive symbols.
    let symbol_count = if *row_count == SYMBOL_COUNT { SYMBOL_COUNT } else { symbols.len().min(10_000) };
    match column.name() {
        "symbol" | "name" => {
            describe_strings(&format_symbol(symbols.start), &format_symbol(symbols.end - 1), symbol_count)
        }
        "venue" | "listing_venue" => describe_strings(VENUES[venues.start], VENUES[venues.end - 1], venues.len()),
        "condition" | "sector" => describe_strings("A", "Z", 8),
        "is_etf" => Statistics::boolean(Some(false), Some(true), Some(2), Some(0), false),
        "date" => describe_integers(day, day, 1),
        "ts" | "venue_ts" => describe_integers(get_time(times.start), get_time(times.end), *row_count),
        "bid" | "ask" | "price" => describe_integers(10_000, 9_000_000, (300 * symbol_count).min(40_000)),
        "bid_size" | "ask_size" => describe_integers(100, 10_000, 100),
        "size" => describe_integers(1, 100_000, 500),
        "liquidity_rank" => describe_integers(1, SYMBOL_COUNT as i64, SYMBOL_COUNT),
        _ => describe_integers(0, 1 << 50, *row_count),
    }
}

fn encode_footer(columns: &Columns, row_groups: &[RowGroup]) -> Result<Vec<u8>> {
    let create_field = |&(name, sql_type, _): &(&str, &str, f64)| {
        let data_type = match coldq_functions::types::parse_type(sql_type)? {
            DataType::Timestamp(_, zone) => {
                DataType::Timestamp(datafusion::arrow::datatypes::TimeUnit::Nanosecond, zone)
            }
            data_type => data_type,
        };
        Ok(Field::new(name, data_type, true))
    };
    let schema = Schema::new(columns.iter().map(create_field).collect::<Result<Vec<_>>>()?);
    let schema = Arc::new(ArrowSchemaConverter::new().convert(&schema)?);
    let mut metadata = Vec::new();
    for group in row_groups {
        let mut builder = RowGroupMetaData::builder(Arc::clone(&schema)).set_num_rows(group.row_count as i64);
        for (column, (.., bytes_per_row)) in schema.columns().iter().zip(columns) {
            let byte_count = 40 + (bytes_per_row * group.row_count as f64) as usize;
            let chunk = ColumnChunkMetaData::builder(Arc::clone(column))
                .set_data_page_offset(4)
                .set_num_values(group.row_count as i64)
                .set_total_compressed_size(byte_count as i64)
                .set_statistics(describe_column(column, group));
            builder = builder.add_column_metadata(chunk.build()?);
        }
        metadata.push(builder.build()?);
    }
    let row_count = metadata.iter().map(RowGroupMetaData::num_rows).sum();
    let metadata = ParquetMetaData::new(FileMetaData::new(2, row_count, None, None, schema, None), metadata);
    let mut bytes = Vec::new();
    ParquetMetaDataWriter::new(&mut bytes, &metadata).finish()?;
    Ok(bytes)
}

pub async fn create_tables(archive: Archive) -> Result<Tables> {
    let list_days =
        |row_count| (0..archive.day_count).flat_map(|day| list_row_groups(archive, day, row_count)).collect_vec();
    let symbols =
        RowGroup { row_count: SYMBOL_COUNT, day_index: 0, symbols: 0..SYMBOL_COUNT, venues: 0..8, times: 0.0..1.0 };
    let mut tables = Tables::new();
    for (name, columns, runs) in [
        ("quotes", [TICK_COLUMNS, QUOTE_COLUMNS].concat(), list_days(2_900_000_000)),
        ("trades", [TICK_COLUMNS, TRADE_COLUMNS].concat(), list_days(145_000_000)),
        ("symbols", SYMBOL_COLUMNS.to_vec(), vec![vec![symbols]]),
    ] {
        let mut footers = BTreeMap::new();
        for row_groups in runs.iter().flat_map(|run| run.chunks(ROWS_PER_FILE / archive.rows_per_row_group)) {
            let RowGroup { day_index, venues, .. } = &row_groups[0];
            let prefix = match archive.layout {
                _ if archive.has_date_directories => format!("{day_index:02}/"),
                Layout::Sorted => format!("{day_index:02}-"),
                Layout::Arrival => format!("{}/{day_index:02}-", VENUES[venues.start]),
            };
            footers
                .insert(format!("{name}/{prefix}{:05}.parquet", footers.len()), encode_footer(&columns, row_groups)?);
        }
        let keys = footers.keys().cloned().collect_vec();
        let table =
            ParquetTable::open_objects(Arc::new(FooterStore(footers)), name, "ticks", &keys, &Schema::empty()).await?;
        tables.insert(name.to_owned(), Arc::new(table));
    }
    Ok(tables)
}
