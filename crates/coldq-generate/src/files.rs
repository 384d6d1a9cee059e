//! Divides a dataset into files, and lists a file's rows in the order of its layout.

use std::ops::Range;

use crate::calendar::{TradingDay, list_trading_days};
use crate::market::{Market, QUOTES_PER_TRADE, VENUES};
use crate::options::{GenerateOptions, Layout};
use crate::tables::TickRow;
use crate::time_sort::TimeSorter;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TickTable {
    Quotes,
    Trades,
}

/// The units of one file.
#[derive(Debug, Clone)]
pub enum GenerationUnitRange {
    /// All venues, for a range of `symbol_index * slice_count + slice_index`. A hot symbol spans several files.
    SymbolSlices(Range<usize>),
    /// All symbols.
    VenueSlices { venue_index: usize, slice_indexes: Range<usize> },
}

#[derive(Debug, Clone)]
pub enum FileContent {
    Symbols,
    Ticks { table: TickTable, day: TradingDay, units: GenerationUnitRange },
}

#[derive(Debug, Clone)]
pub struct PlannedFile {
    /// Relative to the destination, with `/` as the separator.
    pub path: String,
    pub content: FileContent,
}

/// Lists the files of `options.shard`.
pub fn plan_files(market: &Market, options: &GenerateOptions) -> Vec<PlannedFile> {
    let quote_count = options.dataset.quotes_per_day as f64;
    let mut files = vec![PlannedFile { path: "symbols/symbols.parquet".to_owned(), content: FileContent::Symbols }];
    for (table, table_name, row_count) in
        [(TickTable::Quotes, "quotes", quote_count), (TickTable::Trades, "trades", quote_count / QUOTES_PER_TRADE)]
    {
        let files_per_day = row_count / options.dataset.file_row_count as f64;
        let day_files = match options.dataset.layout {
            Layout::Sorted => divide_by_symbol(market, files_per_day),
            Layout::Arrival => divide_by_venue(market, files_per_day),
        };
        let days = list_trading_days(options.dataset.start_date).skip(options.skipped_day_count);
        for day in days.take(options.day_count) {
            files.extend(day_files.iter().map(|(name, units)| PlannedFile {
                path: format!("{table_name}/date={}/{name}.parquet", day.date),
                content: FileContent::Ticks { table, day, units: units.clone() },
            }));
        }
    }
    files.into_iter().enumerate().filter(|(index, _)| options.shard.contains(*index)).map(|(_, file)| file).collect()
}

/// `files_per_day` is the expected row count of all symbols divided by the rows per file.
fn divide_by_symbol(market: &Market, files_per_day: f64) -> Vec<(String, GenerationUnitRange)> {
    let slice_count = market.get_slice_count();
    let total_share: f64 = market.symbols.iter().map(|symbol| market.get_activity_share(symbol)).sum();
    let file_count = (files_per_day * total_share).ceil().max(1.0) as usize;
    let mut boundaries = vec![0];
    let mut earlier_share = 0.0;
    for (symbol_index, symbol) in market.symbols.iter().enumerate() {
        let share = market.get_activity_share(symbol);
        while boundaries.len() < file_count {
            let missing_share = boundaries.len() as f64 * total_share / file_count as f64 - earlier_share;
            if missing_share >= share {
                break;
            }
            boundaries.push(symbol_index * slice_count + (missing_share / share * slice_count as f64) as usize);
        }
        earlier_share += share;
    }
    boundaries.push(market.symbols.len() * slice_count);
    boundaries.dedup();
    let ranges = boundaries.windows(2).map(|pair| GenerationUnitRange::SymbolSlices(pair[0]..pair[1]));
    ranges.enumerate().map(|(file_index, units)| (format!("part-{file_index:05}"), units)).collect()
}

fn divide_by_venue(market: &Market, files_per_day: f64) -> Vec<(String, GenerationUnitRange)> {
    let slice_count = market.get_slice_count();
    let mut files = Vec::new();
    for (venue_index, (venue, share)) in VENUES.iter().enumerate() {
        let file_count = ((files_per_day * share).ceil() as usize).clamp(1, slice_count);
        files.extend((0..file_count).map(|file_index| {
            let slice_indexes = file_index * slice_count / file_count..(file_index + 1) * slice_count / file_count;
            (format!("{venue}-{file_index:05}"), GenerationUnitRange::VenueSlices { venue_index, slice_indexes })
        }));
    }
    files
}

/// Appends the file's rows in order to a buffer, from which `drain_rows` may remove some after each time slice.
/// Returns the rest.
pub fn generate_rows<Row: TickRow>(
    market: &Market,
    day: TradingDay,
    units: &GenerationUnitRange,
    mut drain_rows: impl FnMut(&mut Vec<Row>) -> anyhow::Result<()>,
) -> anyhow::Result<Vec<Row>> {
    let (mut sorter, mut slice_rows, mut rows) = (TimeSorter::default(), Vec::new(), Vec::new());
    // The sort is stable: rows of equal symbol and time stay in the order of venue and generation in both layouts.
    let mut finish_slice = |slice_rows: &mut Vec<Row>, slice_index| {
        if !slice_rows.is_empty() {
            sorter.append_sorted(slice_rows, market.get_slice_times(day, slice_index), &mut rows);
            slice_rows.clear();
            drain_rows(&mut rows)?;
        }
        anyhow::Ok(())
    };
    match units {
        GenerationUnitRange::SymbolSlices(range) => {
            let slice_count = market.get_slice_count();
            for symbol_index in range.start / slice_count..range.end.div_ceil(slice_count) {
                let Some(symbol_day) = market.get_symbol_day(symbol_index, day) else { continue };
                let offset = symbol_index * slice_count;
                for slice_index in range.start.saturating_sub(offset)..(range.end - offset).min(slice_count) {
                    for venue_index in 0..VENUES.len() {
                        Row::append_unit(&symbol_day.get_unit(slice_index, venue_index), &mut slice_rows);
                    }
                    finish_slice(&mut slice_rows, slice_index)?;
                }
            }
        }
        GenerationUnitRange::VenueSlices { venue_index, slice_indexes } => {
            let symbol_days: Vec<_> =
                (0..market.symbols.len()).filter_map(|symbol_index| market.get_symbol_day(symbol_index, day)).collect();
            for slice_index in slice_indexes.clone() {
                for symbol_day in &symbol_days {
                    Row::append_unit(&symbol_day.get_unit(slice_index, *venue_index), &mut slice_rows);
                }
                finish_slice(&mut slice_rows, slice_index)?;
            }
        }
    }
    Ok(rows)
}
