//! Encodes one planned file as Parquet.

use coldq_encoding::finish_parquet_file;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::metadata::SortingColumn;
use parquet::file::properties::WriterProperties;

use crate::calendar::TradingDay;
use crate::files::{FileContent, GenerationUnitRange, TickTable, generate_rows};
use crate::market::{Market, Quote, Trade, VENUES};
use crate::options::Layout;
use crate::tables::{Dictionaries, TickRow, build_symbols_batch};
use crate::writer::RowWriter;

/// More than most files need, so that the buffer is not copied while it grows.
const RESERVED_BYTES_PER_ROW: usize = 16;

pub struct EncodedFile {
    pub bytes: Vec<u8>,
    pub row_count: u64,
}

pub fn encode_file(market: &Market, content: &FileContent) -> anyhow::Result<EncodedFile> {
    match content {
        FileContent::Symbols => encode_symbols(market),
        FileContent::Ticks { table: TickTable::Quotes, day, units } => encode_ticks::<Quote>(market, *day, units),
        FileContent::Ticks { table: TickTable::Trades, day, units } => encode_ticks::<Trade>(market, *day, units),
    }
}

fn encode_ticks<Row: TickRow>(
    market: &Market,
    day: TradingDay,
    units: &GenerationUnitRange,
) -> anyhow::Result<EncodedFile> {
    let dictionaries = Dictionaries {
        tickers: market.symbols.iter().map(|symbol| symbol.ticker.as_str()).collect(),
        venues: VENUES.map(|(venue, _)| venue).into(),
    };
    let columns = Row::create_columns(&dictionaries);
    let sort_columns: &[&str] = match market.options.layout {
        Layout::Sorted => &["symbol", "ts"],
        Layout::Arrival => &["ts"],
    };
    let max_row_count = market.options.file_row_count.min(market.options.quotes_per_day);
    let output = Vec::with_capacity(max_row_count as usize * RESERVED_BYTES_PER_ROW);
    let mut writer = RowWriter::new(output, &columns, sort_columns, market.options.row_group_row_count)?;
    let last_rows = generate_rows(market, day, units, |rows| Ok(writer.write_full_pages(rows)?))?;
    let (bytes, row_count) = writer.finish_file(last_rows)?;
    Ok(EncodedFile { bytes, row_count })
}

fn encode_symbols(market: &Market) -> anyhow::Result<EncodedFile> {
    let batch = build_symbols_batch(&market.symbols)?;
    let column_idx = batch.schema().index_of("symbol")? as i32;
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_max_row_group_row_count(Some(market.options.row_group_row_count))
        .set_sorting_columns(Some(vec![SortingColumn { column_idx, descending: false, nulls_first: false }]));
    let options = ArrowWriterOptions::new().with_properties(properties.build()).with_skip_arrow_metadata(true);
    let mut writer = ArrowWriter::try_new_with_options(Vec::new(), batch.schema(), options)?;
    writer.write(&batch)?;
    Ok(EncodedFile {
        bytes: finish_parquet_file(writer.into_serialized_writer()?.0)?,
        row_count: batch.num_rows() as u64,
    })
}
