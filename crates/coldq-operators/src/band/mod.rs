//! The band join: equal keys, and intervals that overlap.
//!
//! `q.ts BETWEEN t.ts - a AND t.ts + b` gives each `t` the interval `[t.ts - a, t.ts + b]` and each `q` the interval
//! `[q.ts, q.ts]`. The build side is sorted by key and lower bound, with the running maximum of its upper bounds, so
//! two searches find a probe row's candidates. If the build intervals have equal widths, every candidate overlaps, and
//! the time is linear in the input and the output. Otherwise blocks of candidates that all end too early are skipped.

mod aggregate;
mod index;
mod operator;
mod run;
mod string_prefix;

pub use aggregate::{
    BandAggregate, BandBound, BandBounds, BandCall, BandCells, BandMode, BandSpecification, CellOutput, ReadCellOutput,
    RouteBands,
};
pub use operator::{BandJoin, BandSide, ColumnSource, Columns, RowOutput};
