//! The position of a mock scan, which the runtime can read and stop.

use std::ops::Range;

use coldq_protocol::{Piece, TaskProgress};
use parking_lot::Mutex;

/// A task's rows and its CPU time are spread evenly over these positions.
pub const POSITION_COUNT: u64 = 1000;
/// A scan that cannot stop represents a cell, which has this many subcells.
const SUBCELL_COUNT: u64 = 8;

pub struct ScanProgress {
    pub positions: Range<u64>,
    /// The position, and whether the scan was stopped there.
    state: Mutex<(u64, bool)>,
    is_stoppable: bool,
    /// Of the rows that the attempt has read from its partitioned inputs.
    pub input_partitions: Mutex<Vec<u32>>,
}

impl ScanProgress {
    pub fn new(piece: Piece, is_stoppable: bool) -> Self {
        let positions = piece.select_positions(0..POSITION_COUNT);
        let state = Mutex::new((positions.start, false));
        Self { positions, state, is_stoppable, input_partitions: Mutex::default() }
    }

    /// Returns the position at which the scan was stopped, if it was.
    pub fn advance_unless_stopped(&self, new_position: u64) -> Option<u64> {
        let (position, is_stopped) = &mut *self.state.lock();
        if !*is_stopped {
            *position = new_position;
        }
        is_stopped.then_some(*position)
    }
}

impl TaskProgress for ScanProgress {
    fn compute_scan_fraction(&self) -> f64 {
        let Range { start, end } = self.positions;
        (self.state.lock().0 - start) as f64 / (end - start).max(1) as f64
    }

    fn get_max_piece_count(&self) -> u32 {
        let position_count = self.positions.end - self.positions.start;
        (if self.is_stoppable { position_count } else { position_count * SUBCELL_COUNT / POSITION_COUNT }) as u32
    }

    fn list_sampled_partitions(&self) -> Vec<u32> {
        self.input_partitions.lock().clone()
    }

    fn can_stop_scan(&self) -> bool {
        self.is_stoppable && (self.positions.start + 1..self.positions.end).contains(&self.state.lock().0)
    }

    fn stop_scan(&self) -> Option<u64> {
        let can_stop = self.can_stop_scan();
        let (position, is_stopped) = &mut *self.state.lock();
        *is_stopped = can_stop;
        can_stop.then_some(*position)
    }
}
