//! The names of a query's scratch objects. Each starts with the query's ID, unlike its [ticket](crate::admission).
//!
//! | Name | Written with | Contents |
//! |---|---|---|
//! | `running.N` | | Exists until the outcome does |
//! | `blobs.N` | | Programs and task parameters |
//! | `plan.PHASES` | | A plan with this many phases that is too large for a payload |
//! | `commit.STAGE.SHARD.TASK` | `If-None-Match` | A task's output |
//! | `list.STAGE.COORDINATOR` | | The sizes of the commits that a coordinator has seen |
//! | `segment.ATTEMPT.N` | | Output that a commit refers to |
//! | `claim.STAGE.TASK.N` | `If-None-Match` | A consumer is running the task |
//! | `heartbeat.GROUP.WORKER.GENERATION` | | A worker's state |
//! | `heartbeat.secondary.ID.WORKER.GENERATION` | | The usage of a watchdog or a duplicate |
//! | `heartbeat.task.CALL.WORKER.GENERATION` | | The state of a task call, until its parent has the response |
//! | `client` | | The lease of the client that has launched the query |
//! | `launch.WORKER` | `If-None-Match` | A launcher of a later phase is invoking its roots, from this one on |
//! | `throttled.STAGE` | `If-None-Match` | The first refused worker of the phase that starts with this stage |
//! | `queue.STAGE.WORKER.GENERATION[.LOST_RUN]` | `If-None-Match` | A parent is invoking its tasks of that phase |
//! | `permit.KIND.N` | `If-None-Match` | One of the query's permits for further invocations is used |
//! | `watchdog.GENERATION` | `If-None-Match` | A process is invoking this watchdog, or has done so if it is empty |
//! | `failure` | `If-None-Match` | A worker is about to commit a failure |
//! | `cleanup` | `If-None-Match` | A worker is about to delete all of these |

use std::fmt;

use coldq_aws::ObjectLocation;
use coldq_protocol::{Deployment, QueryId};

use super::{MAX_COORDINATOR_COUNT, Phase, Plan, TaskId};
use crate::admission::locate_ticket;
use crate::commit_object::SegmentId;
use crate::launch_limit::PermitKind;

pub const SECONDARY_GROUP: &str = "secondary";
pub const TASK_GROUP: &str = "task";
/// Workers that poll one copy of the running signal, each about once a second.
const WORKER_COUNT_PER_SIGNAL: u32 = 256;
/// Up to this many workers poll the outcome key itself.
const MAX_DIRECT_POLLER_COUNT: u32 = 128;

impl TaskId {
    pub fn parse_commit_key(key: &str) -> Option<Self> {
        let mut numbers = key.rsplit('.').map(|number| number.parse().ok());
        Some(Self { task_index: numbers.next()??, stage_index: numbers.nth(1)?? })
    }
}

/// Returns the prefix of a query's scratch objects in one of its buckets. The roots' heartbeats have `bucket_index` 0.
pub fn locate_query_scratch(deployment: &Deployment, query_id: QueryId, bucket_index: u32) -> ObjectLocation {
    let first_bucket_index = query_id.get_random_bits() % deployment.scratch_bucket_count;
    let mut location = deployment.locate_scratch_prefix(first_bucket_index + bucket_index);
    location.key = format!("{}{query_id}.", location.key);
    location
}

impl Plan {
    fn locate_scratch(&self, bucket_index: u32, name: fmt::Arguments) -> ObjectLocation {
        let mut location = locate_query_scratch(&self.deployment, self.query_id, bucket_index % self.bucket_count);
        location.key = format!("{}{name}", location.key);
        location
    }

    pub fn locate_plan(&self, phase_count: usize) -> ObjectLocation {
        self.locate_scratch(0, format_args!("plan.{phase_count}"))
    }

    /// Returns the prefixes that together hold all scratch objects of the query.
    pub fn list_scratch_prefixes(&self) -> impl Iterator<Item = ObjectLocation> {
        (0..self.bucket_count).map(|bucket_index| self.locate_scratch(bucket_index, format_args!("")))
    }

    pub fn list_heartbeat_prefixes(&self) -> impl Iterator<Item = ObjectLocation> {
        self.list_scratch_prefixes().map(|prefix| ObjectLocation::new(prefix.bucket, prefix.key + "heartbeat."))
    }

    /// Of a stage that exceeds any wave, these cover only the first shard.
    pub fn list_commit_prefixes(&self) -> Vec<ObjectLocation> {
        if !self.list_stages().any(|(_, stage)| stage.exceeds_any_wave()) {
            return (0..self.bucket_count).map(|index| self.locate_scratch(index, format_args!("commit."))).collect();
        }
        let mut prefixes = Vec::new();
        for (stage_index, stage) in self.list_stages().filter(|(_, stage)| !stage.is_decision()) {
            if stage.exceeds_any_wave() {
                prefixes.push(self.locate_shard(TaskId { stage_index, task_index: 0 }));
                continue;
            }
            let offsets = 0..stage.task_count.div_ceil(stage.shard_size).min(self.bucket_count);
            let locate_stage = |index| self.locate_scratch(index, format_args!("commit.{stage_index}."));
            prefixes.extend(offsets.map(|offset| locate_stage(stage.first_bucket_index + offset)));
        }
        prefixes
    }

    pub fn locate_failure_claim(&self) -> ObjectLocation {
        self.locate_scratch(0, format_args!("failure"))
    }

    pub fn locate_cleanup_claim(&self) -> ObjectLocation {
        self.locate_scratch(0, format_args!("cleanup"))
    }

    pub fn locate_launch_claim(&self, first_worker_index: u32) -> ObjectLocation {
        self.locate_scratch(first_worker_index, format_args!("launch.{first_worker_index}"))
    }

    pub fn locate_throttling_signal(&self, phase: &Phase) -> ObjectLocation {
        self.locate_scratch(self.bucket_count / 2, format_args!("throttled.{}", phase.first_stage_index))
    }

    /// `lost_start_ms` identifies the earlier run of which an invocation is the launcher's retry.
    pub fn locate_queue_claim(
        &self,
        phase: &Phase,
        worker_index: u32,
        generation: u32,
        lost_start_ms: Option<u32>,
    ) -> ObjectLocation {
        let (stage_index, run) =
            (phase.first_stage_index, lost_start_ms.map(|ms| format!(".{ms}")).unwrap_or_default());
        self.locate_scratch(worker_index, format_args!("queue.{stage_index}.{worker_index}.{generation}{run}"))
    }

    pub fn locate_task_heartbeat(&self, id: u32, worker_index: u32, generation: u32) -> ObjectLocation {
        self.locate_scratch(id, format_args!("heartbeat.{TASK_GROUP}.{id}.{worker_index}.{generation}"))
    }

    pub fn locate_client_lease(&self) -> ObjectLocation {
        self.locate_scratch(0, format_args!("client"))
    }

    pub fn locate_secondary_heartbeats(&self) -> ObjectLocation {
        self.locate_scratch(0, format_args!("heartbeat.{SECONDARY_GROUP}."))
    }

    pub fn locate_secondary_heartbeat(&self, id: u32, worker_index: u32, generation: u32) -> ObjectLocation {
        self.locate_scratch(0, format_args!("heartbeat.{SECONDARY_GROUP}.{id}.{worker_index}.{generation}"))
    }

    pub fn locate_watchdog_claim(&self, generation: u32) -> ObjectLocation {
        self.locate_scratch(0, format_args!("watchdog.{generation}"))
    }

    /// Returns a prefix, which the index of a permit follows.
    pub fn locate_permits(&self, kind: PermitKind) -> ObjectLocation {
        self.locate_scratch(self.bucket_count - 1, format_args!("permit.{}.", kind as u8))
    }

    pub fn locate_ticket(&self) -> Option<ObjectLocation> {
        self.ticket_id.map(|ticket_id| locate_ticket(&self.deployment, ticket_id))
    }

    pub fn list_running_signals(&self) -> Vec<ObjectLocation> {
        let is_wide = self.peak_worker_count > MAX_DIRECT_POLLER_COUNT;
        let signal_count = if is_wide { self.peak_worker_count.div_ceil(WORKER_COUNT_PER_SIGNAL) } else { 0 };
        // The last buckets of the query's range hold the fewest commits.
        let get_bucket_index = |index: u32| self.bucket_count - 1 - index % self.bucket_count;
        let locate_signal = |index| self.locate_scratch(get_bucket_index(index), format_args!("running.{index}"));
        (0..signal_count).map(locate_signal).collect()
    }

    pub fn locate_blob_part(&self, part_index: u32) -> ObjectLocation {
        self.locate_scratch(part_index, format_args!("blobs.{part_index}"))
    }

    pub fn get_shard_index(&self, task: TaskId) -> u32 {
        task.task_index / self.get_stage(task.stage_index).shard_size
    }

    fn get_bucket_index(&self, task: TaskId) -> u32 {
        self.get_stage(task.stage_index).first_bucket_index + self.get_shard_index(task)
    }

    /// Returns the prefix of the commits of `task`'s shard. The task index follows it.
    pub fn locate_shard(&self, task: TaskId) -> ObjectLocation {
        let name = format_args!("commit.{}.{}.", task.stage_index, self.get_shard_index(task));
        self.locate_scratch(self.get_bucket_index(task), name)
    }

    pub fn locate_commit(&self, task: TaskId) -> ObjectLocation {
        if self.get_stage(task.stage_index).is_decision() {
            return self.locate_scratch(self.get_bucket_index(task), format_args!("decision.{}", task.stage_index));
        }
        let mut location = self.locate_shard(task);
        location.key.push_str(&task.task_index.to_string());
        location
    }

    pub fn locate_commit_list(&self, stage_index: u32, coordinator_index: u32) -> ObjectLocation {
        let name = format_args!("list.{stage_index}.{coordinator_index}");
        self.locate_scratch((stage_index + 1) * MAX_COORDINATOR_COUNT + coordinator_index, name)
    }

    pub fn locate_claim(&self, task: TaskId, claim_index: u32) -> ObjectLocation {
        let name = format_args!("claim.{}.{}.{claim_index}", task.stage_index, task.task_index);
        self.locate_scratch(self.get_bucket_index(task), name)
    }

    pub fn locate_segment(&self, segment: SegmentId) -> ObjectLocation {
        let bucket_index = (segment.attempt_id as u32).wrapping_add(segment.index);
        self.locate_scratch(bucket_index, format_args!("segment.{:016x}.{}", segment.attempt_id, segment.index))
    }

    /// Returns the prefix of the heartbeats of one parent's children, where `None` is the client.
    pub fn locate_heartbeats(&self, parent_index: Option<u32>) -> ObjectLocation {
        let group_index = parent_index.map_or(0, |index| index + 1);
        self.locate_scratch(group_index, format_args!("heartbeat.{group_index}."))
    }
}
