//! Bounds the invocations of a query, whatever its processes conclude from late heartbeats.
//!
//! Invariant: generation 0 of a worker is invoked by one process: the client, generation 0 of its parent, or the holder
//! of the launch claim of a later phase. Every other invocation first creates a key, of which a query has a fixed number.
//! A budget in memory would be no bound, because each replacement would start with a new one.
//!
//! | Invocation | Key | At most, for W workers |
//! |---|---|---|
//! | Planned, with the twins and the watchdog | | W + 33 |
//! | First replacement of a worker | The heartbeat of generation 1 | W |
//! | Further replacement of a coordinator | The heartbeat of its generation | 3 x 15 |
//! | The same of a parent of planned waves | The same | W x 15 |
//! | Any other replacement | That, and a permit | W / 4 + 15 |
//! | Helper | A permit for every four calls, and one backup | 5 x (W / 4 + 8) |
//! | Helper of an underestimated task or a slow worker | The same | 5 x 128 |
//!
//! In a phase with waves, W counts only the parents. Each generation of a parent, and each of the launcher's
//! retries of one, claims its queue, and then makes one call
//! for each missing task, and those of its [`RetryBudget`].
//!
//! A worker that reaches the function's time limit has one more replacement. A call that fails is repeated with the same
//! generation, unless a heartbeat shows that it started the worker. Without a permit a query only gets slower: a lagging
//! worker keeps its rows, and consumers run the tasks of a lost one.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::IndexedRandom;

use crate::failure_detector::START_TIMEOUT;
use crate::plan::Phase;
use crate::query::Query;

pub const HELPERS_PER_PERMIT: u32 = 4;
/// A query cannot end without a coordinator, so other workers' faults must not use up their replacements. The same
/// holds for a parent of planned waves, whose queue consumers would run one task at a time.
const FREE_COORDINATOR_GENERATION_COUNT: u32 = 16;
/// A parent that loses a whole window at once, as when a launcher node fails, can fill it again.
const FREE_FAILURE_COUNT: u32 = 20;
/// Every worker needs a replacement at the function's time limit, also one whose response reaches nobody. So it gets a
/// free generation after each such fraction of that limit.
const FREE_GENERATION_FRACTION: f64 = 0.8;
/// A client does not know the function's limit.
const MAX_TIME_LIMIT: Duration = Duration::from_mins(15);

#[derive(Debug, Clone, Copy)]
pub enum PermitKind {
    Replacement,
    Helpers,
    /// For helpers whose need does not follow from W: those of underestimated tasks and of slow workers.
    ExtraHelpers,
    /// Lets a supervisor act promptly on a verdict. More verdicts than faults explain have a common cause: overload.
    Verdict,
}

/// For each [`PermitKind`], the permits that one process has drawn or listed.
pub type UsedPermits = [Mutex<BTreeSet<u32>>; 4];

/// The calls that one parent may still lose in one phase. Without any, it runs its tasks itself.
#[derive(Default)]
pub struct RetryBudget {
    commit_count: u32,
    failure_count: u32,
}

impl RetryBudget {
    pub fn record_commit(&mut self) {
        self.commit_count += 1;
    }

    pub fn record_failure(&mut self) {
        self.failure_count += 1;
    }

    /// Returns false once so many calls were lost that slow ones are probably the rule.
    pub fn may_repeat_slow_call(&self) -> bool {
        self.failure_count < self.commit_count / 8 + FREE_FAILURE_COUNT / 5
    }

    pub fn is_exhausted(&self) -> bool {
        self.failure_count >= self.commit_count / 4 + FREE_FAILURE_COUNT
    }
}

impl Query {
    pub fn needs_permit(&self, worker_index: u32, generation: u32) -> bool {
        let is_parent = |phase: &Phase| phase.waves.is_planned && phase.find_parent_slot(worker_index).is_some();
        let is_needed = worker_index < self.plan.count_coordinators() || self.plan.phases.list_phases().any(is_parent);
        let free_count = if is_needed { FREE_COORDINATOR_GENERATION_COUNT } else { 1 };
        let time_limit =
            self.time_limit.get().map_or(MAX_TIME_LIMIT, |&limit| limit.clamp(START_TIMEOUT, MAX_TIME_LIMIT));
        generation > free_count + self.get_age().div_duration_f64(time_limit.mul_f64(FREE_GENERATION_FRACTION)) as u32
    }

    fn list_unused_permits(&self, kind: PermitKind) -> Vec<u32> {
        let permit_count = match kind {
            PermitKind::Replacement => self.plan.count_workers() / 4 + 15,
            PermitKind::Helpers => self.plan.count_workers() / 4 + 8,
            PermitKind::ExtraHelpers => 128,
            PermitKind::Verdict => self.plan.count_workers() / 50 + 8,
        };
        let used_indices = self.used_permits[kind as usize].lock();
        (0..permit_count).filter(|index| !used_indices.contains(index)).collect()
    }

    /// Asks the store, unless all are known to be used.
    pub async fn count_unused_permits(&self, kind: PermitKind) -> u32 {
        if !self.list_unused_permits(kind).is_empty() {
            let prefix = self.plan.locate_permits(kind);
            let objects = self.platform.list_objects(&prefix).await.unwrap_or_default();
            let indices = objects.iter().filter_map(|object| object.key.strip_prefix(&prefix.key)?.parse::<u32>().ok());
            self.used_permits[kind as usize].lock().extend(indices);
        }
        self.list_unused_permits(kind).len() as u32
    }

    /// Returns false if all are used. Permits are drawn at random, so that concurrent callers rarely collide.
    pub async fn acquire_permit(&self, kind: PermitKind) -> bool {
        loop {
            let permit_index = self.list_unused_permits(kind).choose(&mut self.platform.rng.lock()).copied();
            let Some(permit_index) = permit_index else { return false };
            self.used_permits[kind as usize].lock().insert(permit_index);
            let mut location = self.plan.locate_permits(kind);
            location.key.push_str(&permit_index.to_string());
            if self.scratch.acquire_key(&location).await {
                return true;
            }
            self.count_unused_permits(kind).await;
        }
    }
}
