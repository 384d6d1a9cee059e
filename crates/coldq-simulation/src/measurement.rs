//! Runs one query, and measures it from outside.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use coldq_protocol::{Outcome, QueryStatistics};
use coldq_runtime::{Policy, QueryRequest};

use crate::{Counters, Workload, World, check_result};

#[derive(Debug, Clone)]
pub struct Measurement {
    /// From the submission until the client has the outcome.
    pub latency: Duration,
    /// From the submission until 99% of the planned workers have started.
    pub launch_time: Duration,
    /// The longest time that an unpaused worker ran after the outcome, or after its start if that was later.
    pub max_exit_delay: Duration,
    /// Scratch objects after the last worker has exited.
    pub leaked_object_count: usize,
    pub statistics: QueryStatistics,
    pub counters: Counters,
}

impl Measurement {
    /// Returns the end of the first stage's last task, divided by the end of its median task.
    pub fn compute_tail_ratio(&self) -> f64 {
        let mut end_times = vec![0; self.statistics.stages[0].task_count as usize];
        for attempt in self.statistics.attempts.iter().filter(|attempt| attempt.stage_index == 0) {
            let end_ms = &mut end_times[attempt.task_index as usize];
            *end_ms = attempt.finish_ms.max(*end_ms);
        }
        end_times.sort_unstable();
        f64::from(end_times[end_times.len() - 1]) / f64::from(end_times[(end_times.len() - 1) / 2])
    }
}

/// The world must be new. Returns an error if the query fails or its result is wrong.
pub async fn measure_query(
    world: &Arc<World>,
    workload: &Workload,
    policy: Policy,
    is_detached: bool,
) -> Result<Measurement> {
    let request =
        QueryRequest { is_detached, records_timeline: true, ..world.create_request(Duration::from_secs(300)) };
    let handle = world.start_client().with_policy(policy).submit_query(request, &workload.graph).await?;
    let outcome: Outcome = handle.wait_for_outcome().await?;
    let (latency, query_id) = (world.started_at.elapsed(), handle.get_record().query_id);
    outcome.result.as_ref().map_err(Clone::clone)?;
    world.wait_until_idle().await;
    let counters = world.get_counters();
    check_result(world, workload, query_id, &outcome).await?;

    let workers = world.list_workers();
    let mut start_times = BTreeMap::new();
    for worker in &workers {
        let start_time = start_times.entry(worker.worker_index).or_insert(worker.started_at);
        *start_time = worker.started_at.min(*start_time);
    }
    let mut start_times = Vec::from_iter(start_times.into_values());
    start_times.sort_unstable();
    let outcome_time = world.get_outcome_time(query_id).expect("the result check has found it");
    let exit_delays = workers.iter().filter(|worker| !worker.is_paused);
    let exit_delays = exit_delays.map(|worker| worker.exited_at.duration_since(worker.started_at.max(outcome_time)));
    Ok(Measurement {
        latency,
        launch_time: start_times[(start_times.len() * 99).div_ceil(100) - 1] - world.started_at,
        max_exit_delay: exit_delays.max().unwrap_or_default(),
        leaked_object_count: world.list_scratch_objects().len(),
        statistics: outcome.statistics,
        counters,
    })
}
