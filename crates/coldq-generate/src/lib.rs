//! Synthetic market ticks as Parquet.
//!
//! Invariant: the bytes of a file depend only on its path and the [`DatasetOptions`]. Threads, shards and resumed
//! runs therefore produce identical datasets.

mod calendar;
mod command;
mod destination;
mod encoding;
mod files;
mod generator;
mod market;
mod options;
mod price_curve;
mod random;
mod symbols;
mod tables;
mod time_sort;
mod writer;

pub use command::{GenerateArgs, run_generate_command};
pub use destination::Destination;
pub use generator::{GenerateSummary, generate_ticks};
pub use options::{DatasetOptions, GenerateOptions, Layout, Shard, SymbolDistribution};
