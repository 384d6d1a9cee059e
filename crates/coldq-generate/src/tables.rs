//! The columns of the three tables.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Int32Array, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::{DataType, TimeUnit};
use arrow::error::ArrowError;

use crate::market::{GenerationUnit, PRICE_SCALE, QUOTE_CONDITIONS, Quote, TRADE_CONDITIONS, Trade};
use crate::symbols::Symbol;
use crate::writer::{Column, NULL_CODE};

const PRICE_TYPE: DataType = DataType::Decimal64(12, PRICE_SCALE);

/// The strings that rows refer to by index.
pub struct Dictionaries<'a> {
    pub tickers: Vec<&'a str>,
    pub venues: Vec<&'a str>,
}

/// A row of `quotes` or `trades`.
pub trait TickRow: Copy {
    fn append_unit(unit: &GenerationUnit<'_>, rows: &mut Vec<Self>);
    fn get_unix_ns(&self) -> i64;
    fn create_columns<'a>(dictionaries: &'a Dictionaries<'a>) -> Vec<Column<'a, Self>>;
}

impl TickRow for Quote {
    #[inline]
    fn append_unit(unit: &GenerationUnit<'_>, rows: &mut Vec<Self>) {
        unit.append_quotes(rows);
    }

    #[inline]
    fn get_unix_ns(&self) -> i64 {
        self.unix_ns
    }

    fn create_columns<'a>(dictionaries: &'a Dictionaries<'a>) -> Vec<Column<'a, Self>> {
        vec![
            Column::from_integers("ts", get_time_type(), Self::get_unix_ns),
            Column::from_strings("symbol", &dictionaries.tickers, |row: &Self| row.symbol_index.into()),
            Column::from_strings("venue", &dictionaries.venues, |row: &Self| row.venue_index.into()),
            Column::from_integers("bid", PRICE_TYPE, |row: &Self| row.bid.into()),
            Column::from_integers("ask", PRICE_TYPE, |row: &Self| row.ask.into()),
            Column::from_small_integers("bid_size", |row: &Self| row.bid_size.into()),
            Column::from_small_integers("ask_size", |row: &Self| row.ask_size.into()),
            Column::from_strings("condition", &QUOTE_CONDITIONS, |row: &Self| row.condition_index.into()),
            Column::from_integers("venue_ts", get_time_type(), |row: &Self| row.unix_ns - i64::from(row.latency_ns)),
        ]
    }
}

impl TickRow for Trade {
    #[inline]
    fn append_unit(unit: &GenerationUnit<'_>, rows: &mut Vec<Self>) {
        unit.append_trades(rows);
    }

    #[inline]
    fn get_unix_ns(&self) -> i64 {
        self.unix_ns
    }

    fn create_columns<'a>(dictionaries: &'a Dictionaries<'a>) -> Vec<Column<'a, Self>> {
        let get_condition_code = |row: &Self| row.condition_index.map_or(NULL_CODE, u32::from);
        vec![
            Column::from_integers("ts", get_time_type(), Self::get_unix_ns),
            Column::from_strings("symbol", &dictionaries.tickers, |row: &Self| row.symbol_index.into()),
            Column::from_strings("venue", &dictionaries.venues, |row: &Self| row.venue_index.into()),
            Column::from_integers("price", PRICE_TYPE, |row: &Self| row.price.into()),
            Column::from_small_integers("size", |row: &Self| row.size as u32),
            Column::from_strings("condition", &TRADE_CONDITIONS, get_condition_code),
            Column::from_integers("trade_id", DataType::Int64, |row: &Self| row.trade_id),
            Column::from_integers("venue_ts", get_time_type(), |row: &Self| row.unix_ns - i64::from(row.latency_ns)),
        ]
    }
}

fn get_time_type() -> DataType {
    DataType::Timestamp(TimeUnit::Nanosecond, Some("UTC".into()))
}

pub fn build_symbols_batch(symbols: &[Symbol]) -> Result<RecordBatch, ArrowError> {
    let shares_outstanding = Int64Array::from_iter_values(symbols.iter().map(|symbol| symbol.shares_outstanding));
    let liquidity_ranks = Int32Array::from_iter_values(symbols.iter().map(|symbol| symbol.liquidity_index as i32 + 1));
    let columns = [
        ("symbol", build_strings(symbols.iter().map(|symbol| symbol.ticker.as_str()))),
        ("name", build_strings(symbols.iter().map(|symbol| symbol.name.as_str()))),
        ("sector", Arc::new(symbols.iter().map(|symbol| symbol.sector).collect::<StringArray>())),
        ("listing_venue", build_strings(symbols.iter().map(|symbol| symbol.listing_venue))),
        ("is_etf", Arc::new(symbols.iter().map(|symbol| Some(symbol.sector.is_none())).collect::<BooleanArray>())),
        ("shares_outstanding", Arc::new(shares_outstanding)),
        ("liquidity_rank", Arc::new(liquidity_ranks)),
    ];
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, array)| (name, array, true)))
}

fn build_strings<'a>(values: impl IntoIterator<Item = &'a str>) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(values.into_iter().collect::<Vec<_>>()))
}
