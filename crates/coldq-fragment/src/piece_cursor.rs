//! The rows that one attempt scans. Another thread can end them at the scan's current position.
//!
//! Invariant: once [`PieceCursor::stop_scan`] has returned a position, every execution of the scan emits exactly its rows
//! before that position. The attempt's output is then that of a piece. This holds only if the scan is the one node that
//! depends on the piece, so every use of the piece is counted.

use std::sync::atomic::{AtomicU32, Ordering};

use coldq_protocol::Piece;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::partition_sample::PartitionSample;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum ScanState {
    NotStarted,
    /// The rows before this position have been emitted.
    Running(u64),
    Stopped(u64),
    /// It has ended, runs twice, or does not read in ascending order.
    Unstoppable,
}

#[derive(Debug)]
pub struct PieceCursor {
    pub(crate) piece: Piece,
    max_piece_count: AtomicU32,
    pub(crate) partition_sample: Mutex<PartitionSample>,
    use_count: AtomicU32,
    state: watch::Sender<ScanState>,
}

impl PieceCursor {
    pub fn new(piece: Piece) -> Self {
        Self {
            piece,
            max_piece_count: AtomicU32::new(u32::MAX),
            partition_sample: Mutex::default(),
            use_count: AtomicU32::new(0),
            state: watch::Sender::new(ScanState::NotStarted),
        }
    }

    /// Call it once for each node that depends on the piece, while the plan is decoded.
    pub fn get_piece(&self) -> Piece {
        self.use_count.fetch_add(1, Ordering::Relaxed);
        self.piece
    }

    /// Declares that the rows consist of `unit_count` indivisible parts.
    pub fn limit_piece_count(&self, unit_count: u32) {
        self.max_piece_count.fetch_min(unit_count, Ordering::Relaxed);
    }

    pub fn get_max_piece_count(&self) -> u32 {
        self.max_piece_count.load(Ordering::Relaxed)
    }

    pub fn list_sampled_partitions(&self) -> Vec<u32> {
        self.partition_sample.lock().partitions.clone()
    }

    /// Returns the position at which the scan was stopped, if it was.
    fn update_state(&self, update: impl FnOnce(ScanState) -> ScanState) -> Option<u64> {
        let mut stop_position = None;
        self.state.send_if_modified(|state| {
            if !matches!(state, ScanState::Stopped(_)) {
                *state = update(*state);
            }
            if let ScanState::Stopped(position) = *state {
                stop_position = Some(position);
            }
            stop_position.is_some()
        });
        stop_position
    }

    /// Returns the position at which this execution must end, if an earlier one was stopped.
    pub fn start_scan(&self, is_ascending: bool) -> Option<u64> {
        self.update_state(|state| match state {
            ScanState::NotStarted if is_ascending && self.use_count.load(Ordering::Relaxed) == 1 => {
                ScanState::Running(0)
            }
            _ => ScanState::Unstoppable,
        })
    }

    /// Returns false if the rows from the previous position to `position` must not be emitted.
    pub fn try_advance(&self, position: u64) -> bool {
        let advance = |state| if let ScanState::Running(_) = state { ScanState::Running(position) } else { state };
        self.update_state(advance).is_none()
    }

    pub fn finish_scan(&self) {
        self.update_state(|_| ScanState::Unstoppable);
    }

    pub fn can_stop_scan(&self) -> bool {
        matches!(*self.state.borrow(), ScanState::Running(1..))
    }

    /// See [`coldq_protocol::TaskProgress::stop_scan`].
    pub fn stop_scan(&self) -> Option<u64> {
        self.update_state(|state| {
            if let ScanState::Running(position @ 1..) = state { ScanState::Stopped(position) } else { state }
        })
    }

    pub fn is_stopped(&self) -> bool {
        matches!(*self.state.borrow(), ScanState::Stopped(_))
    }

    pub async fn wait_until_stopped(&self) {
        self.state.subscribe().wait_for(|state| matches!(state, ScanState::Stopped(_))).await.ok();
    }
}
