//! Switches for the mechanisms that trade requests and workers for latency. None of them affects a result.
//!
//! The defaults are the fastest under the `standard` profile. The switches exist to measure each mechanism's own gain:
//! see `journal/task-splitting.md`.

use coldq_protocol::cost::MAX_WORKER_COUNT;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// Parents replace children that are silent, stalled or slow.
    pub replaces_stragglers: bool,
    /// The most helpers that a lagging task gets. With 1, no task is split.
    pub max_piece_count: u32,
    /// A task that is far behind its peers is divided while most of them still run.
    pub divides_early: bool,
    /// Every task that can be divided is, at a random time, and so are some of its pieces. This gains nothing and
    /// multiplies the invocations. Tests turn it on to check the answers of pieces: see `journal/task-division.md`.
    pub forces_division: bool,
    /// A waiting consumer runs a producer that is later than its peers, even if its worker is alive.
    pub steals_overdue_tasks: bool,
    /// All coordinators run a cheap final task, or cheap remaining stages, and the first commit wins.
    pub races_final_task: bool,
    /// Each worker of a narrow query is invoked twice, and so waits for the shorter of two cold starts.
    pub invokes_twins: bool,
    /// The most workers that stay for the stages that decisions schedule. With fewer, a wide stage gets new workers when
    /// its inputs are nearly committed. See `journal/adaptive-execution.md`.
    pub max_resident_count: u32,
    /// Replaces the query's limit of running tasks, and leaves its plan as wide. This gains nothing. Tests set it to run
    /// small tables in waves: see `journal/waves.md`.
    pub max_running_task_count: Option<u32>,
    /// A wide query starts once at most this many older ones are contended. With 0, none waits. See `journal/admission.md`.
    pub max_contended_query_count: u32,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            replaces_stragglers: true,
            max_piece_count: 16,
            divides_early: true,
            forces_division: false,
            steals_overdue_tasks: true,
            races_final_task: true,
            invokes_twins: true,
            max_resident_count: MAX_WORKER_COUNT,
            max_running_task_count: None,
            max_contended_query_count: 8,
        }
    }
}
