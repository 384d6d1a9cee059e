//! The left outer ASOF join. An inner join is a filter above it.
//!
//! The operator indexes the left rows by key and time, and streams the right rows past the index. It keeps only the
//! right rows that are the best match of some left row, so it never sorts or holds the right input. If the
//! left input is the larger one, it indexes the right rows instead.
//!
//! A distributed join divides the (key, time) plane into cells, and runs one [`JoinMode::Cell`] operator for each.
//! Invariant: the deferred left rows of all cells, joined to the candidate right rows of all cells, give exactly the
//! result rows that no cell emitted. A deferred row's match is either in the cell of the probe's time, which emits it
//! as a candidate, or it is the nearest row of its key in another cell, and every cell emits that row for every key.

mod chunk;
mod codec;
mod exec;
mod history;
mod history_search;
mod joiner;
mod matcher;
mod reader;
mod right_index;
mod row_store;
mod shared_scan;
mod side_output;
mod specification;
#[cfg(test)]
mod tests;
mod ties;

pub(crate) use codec::{AsofJoinCodec, AsofSideOutputCodec};
pub use exec::{AsofJoinExec, JoinMode};
pub use history::{DictionaryProbe, HistoryScan};
pub use reader::{INDEX_BYTES_PER_LOCAL_PROBE, INDEX_BYTES_PER_PROBE};
pub use right_index::INDEX_BYTES_PER_RIGHT_ROW;
pub use shared_scan::ShareRightScan;
pub use side_output::{AsofSideOutputExec, SideOutput};
pub use specification::{AsofSpecification, Deferral, Direction, OutputColumn, Probe};
