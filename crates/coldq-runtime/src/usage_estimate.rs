//! Estimates a running query's usage from the heartbeats of a sample of its workers.

use coldq_aws::CloudError;
use coldq_protocol::Usage;
use futures::future::try_join_all;

use crate::heartbeat::WorkerState;
use crate::query::Query;

const MAX_SAMPLE_SIZE: u32 = 32;

#[derive(Debug, Clone, Default)]
pub struct UsageEstimate {
    pub running_worker_count: u32,
    pub usage: Usage,
}

pub async fn estimate_usage(query: &Query) -> Result<UsageEstimate, CloudError> {
    let worker_count = query.plan.worker_count;
    let sample_size = worker_count.min(MAX_SAMPLE_SIZE);
    // The midpoints of equal ranges, so that the finishers, which run longest, are not overrepresented.
    let sample = (0..sample_size).map(|index| (2 * index + 1) * worker_count / (2 * sample_size));
    let heartbeats = try_join_all(sample.map(|worker_index| query.read_heartbeat(worker_index, 0))).await?;
    let (mut usage, mut running_count) = (Usage::default(), 0);
    for (state, mut body) in heartbeats.into_iter().flatten() {
        if matches!(state, WorkerState::Running(_)) && query.is_heartbeat_recent(body.written_unix_ms) {
            running_count += 1;
            body.usage.worker_seconds += query.platform.get_time_since(body.written_unix_ms).as_secs_f64();
        }
        usage = usage.add_scaled(&body.usage, 1.0);
    }
    Ok(UsageEstimate {
        running_worker_count: running_count * worker_count / sample_size,
        usage: Usage::default().add_scaled(&usage, f64::from(worker_count) / f64::from(sample_size)),
    })
}
