//! Cells: disjoint regions that cover the (key, time) plane, one for each task.
//!
//! For any one key, the cells that it meets hold consecutive intervals of time. So the rows of a key that precede a
//! cell's rows are all in other cells, and all precede the cell's interval. Joins and windows rely on that.

mod buckets;
mod copies;
mod pieces;
mod predicate;
mod router;
mod selection;
mod tree;

pub use buckets::DivideCells;
pub use copies::CopyToTasks;
pub(crate) use pieces::{PieceSelection, SelectPieceCodec};
pub use pieces::{SUBCELL_COUNT, SelectPiece, Subcells};
pub use predicate::{CellColumns, create_time_literal};
pub use router::{RouteIntervalsToCells, RouteToCells};
pub use selection::SelectCell;
pub use tree::{
    CellTree, Cut, Extents, KeyPosition, KeyRange, Nodes, Region, ShiftRange, SortedKeys, convert_keys,
    is_cell_time_type,
};
