//! Estimates a running query's usage: it counts the heartbeats of all workers and generations, and reads a sample.

use coldq_aws::CloudError;
use coldq_protocol::Usage;
use futures::future::try_join_all;

use crate::heartbeat::{Heartbeat, HeartbeatBody, WorkerState};
use crate::query::Query;
use crate::usage_ledger::project_client_usage;

/// For each [`WorkerClass`].
const MAX_SAMPLE_SIZE: usize = 32;

/// Each class is sampled separately, so that a few workers that outlast all others are not missed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum WorkerClass {
    Stalled,
    Running,
    Ended,
}

#[derive(Debug, Clone, Default)]
pub struct WorkerCensus {
    pub running_worker_count: u32,
    pub usage: Usage,
    /// The sampled workers that are running.
    pub running_workers: Vec<(Heartbeat, HeartbeatBody)>,
}

pub async fn take_census(query: &Query) -> Result<WorkerCensus, CloudError> {
    let prefixes: Vec<_> = query.plan.list_heartbeat_prefixes().collect();
    let lists = try_join_all(prefixes.iter().map(|prefix| query.list_heartbeats_under(prefix)));
    let mut heartbeats = futures::join!(lists, query.update_plan()).0?.concat();
    heartbeats.retain(|heartbeat| {
        heartbeat.state != WorkerState::Claimed && heartbeat.worker_index < query.plan.count_workers()
    });
    let classify_heartbeat = |heartbeat: &Heartbeat| match heartbeat.state {
        WorkerState::Running(progress) if query.is_heartbeat_recent(progress, heartbeat.modified_unix_ms) => {
            if progress.is_stalled { WorkerClass::Stalled } else { WorkerClass::Running }
        }
        _ => WorkerClass::Ended,
    };
    let mut workers =
        Vec::from_iter(heartbeats.into_iter().map(|heartbeat| (classify_heartbeat(&heartbeat), heartbeat)));
    workers.sort_by_key(|(class, heartbeat)| (*class, heartbeat.generation, heartbeat.worker_index));
    let mut sample = Vec::new();
    for members in workers.chunk_by(|left, right| left.0 == right.0) {
        let sample_size = members.len().min(MAX_SAMPLE_SIZE);
        // The midpoints of equal ranges, so that the coordinators, which run longest, are not overrepresented.
        let indices = (0..sample_size).map(|index| (2 * index + 1) * members.len() / (2 * sample_size));
        sample.extend(indices.map(|index| (members[index].clone(), members.len() as f64 / sample_size as f64)));
    }
    let reads =
        sample.iter().map(|((_, heartbeat), _)| query.read_heartbeat(heartbeat.worker_index, heartbeat.generation));
    let bodies = try_join_all(reads.collect::<Vec<_>>()).await?;
    let (mut parts, mut running_workers) = (vec![(project_client_usage(query, query.get_age()), 1.0)], Vec::new());
    for (((class, heartbeat), weight), body) in sample.into_iter().zip(bodies) {
        let Some((state, body)) = body else { continue };
        let age = query.platform.get_time_since(body.written_unix_ms);
        let interval = query.compute_heartbeat_interval(query.get_age().saturating_sub(age));
        let unreported_time = match (state, class) {
            (WorkerState::Running(_), WorkerClass::Ended) => interval / 2,
            (WorkerState::Running(progress), _) => age.min(progress.scale_interval(interval)),
            _ => Default::default(),
        };
        let worker_seconds = body.usage.worker_seconds + unreported_time.as_secs_f64();
        parts.push((Usage { worker_seconds, ..body.usage }, weight));
        running_workers.extend((class != WorkerClass::Ended).then_some((heartbeat, body)));
    }
    let running_worker_count = workers.iter().filter(|(class, _)| *class != WorkerClass::Ended).count() as u32;
    Ok(WorkerCensus { running_worker_count, usage: Usage::sum_scaled(&parts), running_workers })
}
