//! Aggregates the right rows in each left row's band, without listing the pairs.
//!
//! The ends of a key's bands divide its time axis into slots. Each right row is added to the state of its one slot, and
//! a band's state merges a range of slots. The operator emits left rows with partial states, which an aggregate finishes.
//!
//! If instead a right row has an interval and a left row one time, the right row is added to the range of slots that start in
//! its interval, and the left row reads the one slot of its time.
//!
//! Thresholds divide a band into segments, and the operator emits the left row once for each segment that has rows.
//!
//! A band may be longer than a cell. Invariant: the emitted states of a left row cover each of its matches once. The cell
//! of the band's first time, which owns the row, and the cell of its last time each add their own right rows. Every cell
//! also emits a summary, with one state for each key. The owner defers the row to a second stage, which adds the
//! summaries of the cells in between. A summary has the time of its earliest row, so that stage can also tell whether a
//! deferred row has any match after its owner.

mod bounds;
mod cell_outputs;
mod interval_tree;
mod operator;
mod periods;
mod probe;
mod router;
mod run;
mod slots;
mod state_tree;

pub use bounds::{BandBound, BandBounds};
pub use cell_outputs::{CellOutput, ReadCellOutput};
pub use operator::{BandAggregate, BandCall, BandMode, BandSpecification};
pub use periods::BandCells;
pub use router::RouteBands;
