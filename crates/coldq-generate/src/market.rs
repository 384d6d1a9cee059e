//! The model that produces quotes and trades.
//!
//! A unit is one symbol on one venue during one time slice. A unit's rows depend on nothing but the seed and the
//! unit's coordinates, and lie within its slice, so a layout is only an order in which to visit the units.

use std::cell::RefCell;
use std::hint::select_unpredictable;
use std::ops::Range;

use crate::calendar::{TradingDay, compute_slice_boundaries};
use crate::options::{DatasetOptions, MAX_SYMBOL_COUNT};
use crate::price_curve::PriceCurve;
use crate::random::RandomKey;
use crate::symbols::{Symbol, create_symbols};

/// Market identifier codes and shares of the activity. The codes are in file key order, so that both layouts put
/// rows of equal symbol and time in the same order, and ASOF joins break ties alike on them.
pub const VENUES: [(&str, f64); 8] = [
    ("ARCX", 0.15),
    ("BATS", 0.10),
    ("EDGX", 0.12),
    ("IEXG", 0.06),
    ("MEMX", 0.06),
    ("XBOS", 0.03),
    ("XNAS", 0.28),
    ("XNYS", 0.20),
];
pub const QUOTES_PER_TRADE: f64 = 20.0;
/// Prices are integers with this many decimal places.
pub const PRICE_SCALE: i8 = 4;
const UNITS_PER_CENT: i64 = 100;

const QUOTES_PER_BURST: u32 = 4;
/// How far a quote is from the inside price.
static DEPTHS_CENTS: [i64; 8] = [0, 0, 0, 0, 0, 1, 1, 2];
const ILLIQUID_QUOTED_DAY_FRACTION: f64 = 0.3;
const MAX_SLICE_COUNT: i64 = 1 << 13;
const MAX_TRADES_PER_UNIT: i64 = 1 << 18;

#[derive(Debug, Clone, Copy)]
pub struct Quote {
    pub unix_ns: i64,
    /// From the venue's own timestamp to the consolidated feed's.
    pub latency_ns: i32,
    pub bid: i32,
    pub ask: i32,
    pub symbol_index: u16,
    pub bid_size: u16,
    pub ask_size: u16,
    pub venue_index: u8,
    pub condition_index: u8,
}

/// Manual, non-firm, regular.
pub const QUOTE_CONDITIONS: [&str; 3] = ["H", "N", "R"];

#[derive(Debug, Clone, Copy)]
pub struct Trade {
    pub unix_ns: i64,
    pub latency_ns: i32,
    pub trade_id: i64,
    pub price: i32,
    pub size: i32,
    pub symbol_index: u16,
    pub venue_index: u8,
    /// `None` for a regular sale.
    pub condition_index: Option<u8>,
}

/// Intermarket sweep, odd lot, average price, reported out of sequence.
pub const TRADE_CONDITIONS: [&str; 4] = ["F", "I", "W", "Z"];

#[derive(Debug)]
pub struct Market {
    pub symbols: Vec<Symbol>,
    pub options: DatasetOptions,
    slice_boundaries: Vec<i64>,
}

impl Market {
    pub fn new(options: &DatasetOptions) -> Self {
        Self {
            symbols: create_symbols(options),
            options: options.clone(),
            slice_boundaries: compute_slice_boundaries(options.quotes_per_day),
        }
    }

    pub fn get_slice_count(&self) -> usize {
        self.slice_boundaries.len() - 1
    }

    #[inline]
    pub fn get_slice_times(&self, day: TradingDay, slice_index: usize) -> Range<i64> {
        day.open_unix_ns + self.slice_boundaries[slice_index]..day.open_unix_ns + self.slice_boundaries[slice_index + 1]
    }

    /// Returns the expected share of a day's rows, which is 0 for a symbol outside the symbol shard.
    pub fn get_activity_share(&self, symbol: &Symbol) -> f64 {
        if self.options.symbol_shard.contains(symbol.liquidity_index) { symbol.activity_share } else { 0.0 }
    }

    /// Returns `None` for a symbol outside the symbol shard.
    pub fn get_symbol_day(&self, symbol_index: usize, day: TradingDay) -> Option<SymbolDay<'_>> {
        let symbol = &self.symbols[symbol_index];
        let activity_share = self.get_activity_share(symbol);
        let key = symbol.tick_key.derive(0).derive(day.index as u64);
        // The most active symbols vary least from day to day.
        let variation = (0.1 + symbol.liquidity_index as f64 * 0.02).min(0.7);
        let activity = 1.0 + variation * (2.0 * key.derive(0).to_fraction() - 1.0);
        let quote_count = self.options.quotes_per_day as f64 * activity_share * activity;
        let is_quoted = !symbol.is_illiquid || key.derive(1).to_fraction() < ILLIQUID_QUOTED_DAY_FRACTION;
        let slice_count = self.get_slice_count() as f64;
        (activity_share > 0.0).then(|| SymbolDay {
            market: self,
            symbol,
            symbol_index: symbol_index as u16,
            day,
            key: key.derive(2),
            price_curve: PriceCurve::new(symbol).into(),
            quotes_per_slice: if is_quoted { quote_count / slice_count } else { 0.0 },
            trades_per_slice: quote_count / QUOTES_PER_TRADE / slice_count,
        })
    }
}

/// One symbol on one day.
#[derive(Debug)]
pub struct SymbolDay<'a> {
    market: &'a Market,
    symbol: &'a Symbol,
    symbol_index: u16,
    day: TradingDay,
    key: RandomKey,
    price_curve: RefCell<PriceCurve>,
    quotes_per_slice: f64,
    trades_per_slice: f64,
}

impl SymbolDay<'_> {
    #[inline]
    pub fn get_unit(&self, slice_index: usize, venue_index: usize) -> GenerationUnit<'_> {
        let slice_key = self.key.derive(slice_index as u64);
        let key = slice_key.derive(venue_index as u64);
        let activity = (0.5 + slice_key.to_fraction()) * VENUES[venue_index].1;
        GenerationUnit {
            symbol_day: self,
            slice_index,
            venue_index: venue_index as u8,
            key,
            unix_ns: self.market.get_slice_times(self.day, slice_index),
            quote_count: key.round_count(self.quotes_per_slice * activity),
            expected_trade_count: self.trades_per_slice * activity,
        }
    }
}

#[derive(Debug)]
pub struct GenerationUnit<'a> {
    symbol_day: &'a SymbolDay<'a>,
    slice_index: usize,
    venue_index: u8,
    key: RandomKey,
    unix_ns: Range<i64>,
    quote_count: u32,
    expected_trade_count: f64,
}

impl GenerationUnit<'_> {
    #[inline]
    pub fn append_quotes(&self, quotes: &mut Vec<Quote>) {
        let end = quotes.len() + self.quote_count as usize;
        let mut price_curve = self.symbol_day.price_curve.borrow_mut();
        for burst_index in 0..self.quote_count.div_ceil(QUOTES_PER_BURST) {
            // Dropping the surplus of the last burst costs less than a loop whose length the CPU cannot predict.
            quotes.extend(self.generate_burst(burst_index, &mut price_curve));
        }
        quotes.truncate(end);
    }

    /// Each trade executes against one quote of the unit. If the unit has none, that quote was never published.
    pub fn append_trades(&self, trades: &mut Vec<Trade>) {
        let trades_key = self.key.derive(1);
        let mut price_curve = self.symbol_day.price_curve.borrow_mut();
        for trade_index in 0..trades_key.round_count(self.expected_trade_count) {
            let key = trades_key.derive(trade_index.into());
            let quote_index = key.derive(0).to_index(self.quote_count.into()) as u32;
            let burst = self.generate_burst(quote_index / QUOTES_PER_BURST, &mut price_curve);
            let quote = burst.take((quote_index % QUOTES_PER_BURST) as usize + 1).last().expect("a burst is not empty");
            let [timing, side, size_class, size, condition, ..] = key.to_bytes();
            // A quarter of the trades have the timestamp of their quote.
            let delay_ns = if timing < 64 { 0 } else { key.derive(1).to_index(1 << (12 + timing % 20)) as i64 };
            let size = match size_class {
                0..150 => 1 + i32::from(size) % 99,
                150..225 => 100,
                225..255 => 100 * (2 + i32::from(size) % 19),
                255 => 100 * (20 + i32::from(size) * i32::from(size) / 64),
            };
            trades.push(Trade {
                unix_ns: (quote.unix_ns + delay_ns).min(self.unix_ns.end - 1),
                latency_ns: compute_latency_ns(self.venue_index, key.derive(2)),
                trade_id: self.compute_trade_id(trade_index),
                price: match side {
                    0..104 => quote.bid,
                    104..208 => quote.ask,
                    208..240 => (quote.bid + quote.ask) / 2,
                    // Sub-penny price improvement.
                    240..248 => quote.bid + i32::from(side) - 239,
                    248.. => quote.ask - i32::from(side) + 247,
                },
                size,
                symbol_index: quote.symbol_index,
                venue_index: self.venue_index,
                condition_index: match condition {
                    _ if size < 100 => Some(1),
                    0..64 => Some(0),
                    64..68 => Some(2),
                    68 => Some(3),
                    _ => None,
                },
            });
        }
    }

    /// Quotes come in bursts, microseconds apart. Each burst starts at a random time in its own part of the slice.
    #[inline(always)]
    fn generate_burst(&self, burst_index: u32, price_curve: &mut PriceCurve) -> impl Iterator<Item = Quote> + use<> {
        let key = self.key.derive(0).derive(burst_index.into());
        let burst_count = self.quote_count.div_ceil(QUOTES_PER_BURST).max(1);
        let position = (f64::from(burst_index) + key.to_fraction()) / f64::from(burst_count);
        let mut unix_ns = self.unix_ns.start + ((self.unix_ns.end - self.unix_ns.start) as f64 * position) as i64;
        let mid_price_cents = price_curve.compute_price_cents(unix_ns);
        let min_spread_cents = self.symbol_day.symbol.min_spread_cents;
        let inside_bid_cents = (mid_price_cents - min_spread_cents as f64 / 2.0).max(3.0) as i64;
        let (symbol_index, venue_index, last_unix_ns) =
            (self.symbol_day.symbol_index, self.venue_index, self.unix_ns.end - 1);
        (0..QUOTES_PER_BURST).map(move |quote_index| {
            let quote_key = key.derive(quote_index.into());
            let [timing, delay_low, delay_high, depth, bid_size, ask_size, condition, _] = quote_key.to_bytes();
            // 3% of the quotes repeat the timestamp of the previous one.
            let delay_ns = i64::from(u16::from_le_bytes([delay_low, delay_high])) << (timing % 8);
            unix_ns += select_unpredictable(timing >= 10, delay_ns, 0);
            let compute_depth_cents = |bits: u8| DEPTHS_CENTS[usize::from(bits % 8)];
            let compute_size = |bits: u8| 100 * (1 + u16::from(bits) * u16::from(bits) / 4096);
            Quote {
                unix_ns: unix_ns.min(last_unix_ns),
                latency_ns: compute_latency_ns(venue_index, quote_key.derive(0)),
                bid: ((inside_bid_cents - compute_depth_cents(depth)) * UNITS_PER_CENT) as i32,
                ask: ((inside_bid_cents + min_spread_cents + compute_depth_cents(depth >> 3)) * UNITS_PER_CENT) as i32,
                symbol_index,
                bid_size: compute_size(bid_size),
                ask_size: compute_size(ask_size),
                venue_index,
                condition_index: 2 * u8::from(condition >= 4) + u8::from(condition == 0),
            }
        })
    }

    /// Unique in the dataset: the unit's coordinates and the trade's index, as digits of a mixed-radix number.
    fn compute_trade_id(&self, trade_index: u32) -> i64 {
        let digits = [
            (i64::from(self.symbol_day.symbol_index), MAX_SYMBOL_COUNT as i64),
            (self.slice_index as i64, MAX_SLICE_COUNT),
            (i64::from(self.venue_index), VENUES.len() as i64),
            (i64::from(trade_index), MAX_TRADES_PER_UNIT),
        ];
        digits.iter().fold(self.symbol_day.day.index as i64, |id, (digit, radix)| id * radix + digit)
    }
}

/// A distance that depends on the venue, plus queueing with a long tail: 20 us to 1.5 ms.
#[inline(always)]
fn compute_latency_ns(venue_index: u8, key: RandomKey) -> i32 {
    let [low, high, tail, ..] = key.to_bytes();
    let queueing_ns = i32::from(u16::from_le_bytes([low, high])) << (tail.trailing_zeros() / 2);
    20_000 + 60_000 * i32::from(venue_index * 5 % 8) + queueing_ns
}
