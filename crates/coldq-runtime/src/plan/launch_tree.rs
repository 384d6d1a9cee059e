//! Who invokes whom. The client or the resident workers invoke the roots, and each root invokes its children.
//!
//! Every caller keeps invoking until all workers are launched, so early roots get many children and late ones few. For
//! 2,000 workers the last call starts after 0.8 s; a third level could not start before 0.7 s, and would gain little.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// 250 calls a second.
pub const CLIENT_CALL_INTERVAL: Duration = Duration::from_millis(4);
/// 80 calls a second.
pub const WORKER_CALL_INTERVAL: Duration = Duration::from_micros(12_500);
/// From a root's invocation to its first call. It exceeds the median (290 ms), because a late root delays a subtree.
const ROOT_START_DELAY: Duration = Duration::from_millis(360);
/// Leaves a root most of its 1,024 file descriptors.
const MAX_CHILD_COUNT: u32 = 100;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LaunchTree {
    /// Root `r` has the children `child_starts[r]..child_starts[r + 1]`. The first child follows the last root.
    child_starts: Vec<u32>,
    /// Between the invocations of two roots.
    call_interval: Duration,
}

impl LaunchTree {
    pub fn new(worker_count: u32, call_interval: Duration) -> Self {
        let count_children = |root_count: u32, root_index: u32| {
            let call_time = (call_interval * (root_count - root_index)).saturating_sub(ROOT_START_DELAY);
            (call_time.div_duration_f64(WORKER_CALL_INTERVAL) as u32).min(MAX_CHILD_COUNT)
        };
        // Each further root adds itself, and the children of a root that was invoked one interval earlier.
        let (mut root_count, mut capacity) = (0, 0);
        while capacity < worker_count {
            root_count += 1;
            capacity += 1 + count_children(root_count, 0);
        }
        let mut child_starts = vec![root_count];
        for root_index in 0..root_count {
            let end = child_starts[root_index as usize] + count_children(root_count, root_index);
            child_starts.push(end.min(worker_count));
        }
        Self { child_starts, call_interval }
    }

    /// Returns the workers that `parent_index` invokes, where `None` is the client.
    pub fn list_children(&self, parent_index: Option<u32>) -> Range<u32> {
        match parent_index.map(|index| self.child_starts.get(index as usize..index as usize + 2)) {
            None => 0..self.child_starts[0],
            Some(Some(bounds)) => bounds[0]..bounds[1],
            Some(None) => 0..0,
        }
    }

    pub fn find_parent(&self, worker_index: u32) -> Option<u32> {
        (self.child_starts.partition_point(|&start| start <= worker_index) as u32).checked_sub(1)
    }

    /// Returns the time after which the last worker's invocation starts.
    pub fn estimate_call_time(&self) -> Duration {
        self.call_interval * self.child_starts[0]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_worker_has_exactly_one_caller() {
        for worker_count in [1, 2, 64, 93, 94, 95, 200, 2000, 30_000] {
            let tree = LaunchTree::new(worker_count, CLIENT_CALL_INTERVAL);
            let callers = std::iter::once(None).chain((0..worker_count).map(Some));
            let mut next_index = 0;
            for caller in callers {
                for child_index in tree.list_children(caller) {
                    assert_eq!((child_index, tree.find_parent(child_index)), (next_index, caller));
                    next_index += 1;
                }
            }
            assert_eq!(next_index, worker_count);
        }
    }

    #[test]
    fn workers_launch_most_workers_of_a_wide_query() {
        assert!(LaunchTree::new(2000, CLIENT_CALL_INTERVAL).list_children(None).len() < 250);
    }
}
