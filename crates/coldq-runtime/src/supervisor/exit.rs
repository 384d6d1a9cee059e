//! How a supervisor that gets no response from a worker tells its exit from its loss.

use crate::plan::{Plan, TaskId};

impl Plan {
    /// A supervisor that does not get a worker's response looks for its last commit. Only the roots always have such a
    /// supervisor. Any other at worst launches a replacement that exits.
    pub fn needs_last_heartbeat(&self, worker_index: u32, generation: u32) -> bool {
        self.find_exit_task(worker_index).is_none() && (generation > 0 || self.find_parent(worker_index).is_none())
    }

    /// Returns the task after whose commit a worker exits, unless it may wait for children or for a decision. The answer
    /// does not depend on later phases, which a supervisor may not know.
    pub(super) fn find_exit_task(&self, worker_index: u32) -> Option<TaskId> {
        let phase = self.get_launch_phase(worker_index);
        let may_wait = phase.is_resident(worker_index) || !self.list_children(Some(worker_index)).is_empty();
        phase.list_tasks(worker_index).last().filter(|_| !may_wait && worker_index >= self.count_coordinators())
    }
}
