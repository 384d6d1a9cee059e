//! One invocation of a worker function.
//!
//! The invocation is a single future that spawns nothing on the async runtime, so dropping it stops all its work.

mod activity;
mod attempt;
mod background;
mod commit;
mod commit_list;
mod context;
mod decision;
mod forecast;
mod helper_calls;
mod input;
mod local_completion;
mod memory_sharing;
mod output;
mod own_slices;
mod phases;
mod readiness;
mod registration;
mod scope;
mod shutdown;
mod split;
mod split_peers;
mod split_policy;
mod steal_schedule;
mod stealing;
mod stopwatch;
mod time_limit;
mod watchdog;
mod waves;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldq_protocol::{TaskExecutor, decode_invocation, encode_record};
use tokio::time::{Instant, sleep, timeout};
use tracing::Instrument;

use self::context::{Worker, WorkerEnd};
use self::phases::run_phases;
use self::scope::Scope;
pub use self::stopwatch::Stopwatch;
use crate::heartbeat::WorkerState;
use crate::plan::{Invocation, Reply, Role};
use crate::{Platform, RuntimeError};

/// A worker fails after the store has not answered for this long. It could not see an outcome, and has probably been
/// replaced.
const MAX_OUTAGE_SECONDS: u32 = 10;
/// Coordinators wait longer, because they continue a query without a client after an outage of the whole store.
const COORDINATOR_MAX_OUTAGE_SECONDS: u32 = 30;
/// How long after the deadline a worker may still commit the timeout and delete scratch. `gc` completes what is left.
const EXIT_GRACE_PERIOD: Duration = Duration::from_secs(3);

/// Runs one invocation and returns the function's JSON response. `executor` may be called again while an earlier call
/// waits for an input. The platform kills the invocation after `time_limit`.
pub async fn run_invocation(
    payload: &[u8],
    time_limit: Duration,
    platform: Platform,
    executor: Arc<dyn TaskExecutor>,
) -> Result<Bytes, RuntimeError> {
    run_decoded_invocation(decode_invocation(payload)?, Instant::now(), time_limit, platform, executor).await
}

async fn run_decoded_invocation(
    invocation: Invocation,
    invoked_at: Instant,
    time_limit: Duration,
    platform: Platform,
    executor: Arc<dyn TaskExecutor>,
) -> Result<Bytes, RuntimeError> {
    let (scope, background_futures) = Scope::new();
    let worker = Arc::new(Worker::new(invocation, platform, executor, scope)?);
    let query = &worker.query;
    let query_id = query.plan.query_id;
    let span = tracing::warn_span!("worker", %query_id, index = worker.index, generation = worker.generation);
    // The client and the coordinators commit the timeout. The other workers would only compete with them for its key.
    let wait_for_timeout = async {
        match worker.roots {
            Some(_) => query.wait_for_timeout().await,
            None => sleep(query.platform.get_time_until(query.plan.deadline_unix_ms)).await,
        }
    };
    let max_outage_seconds = if worker.is_coordinator() { COORDINATOR_MAX_OUTAGE_SECONDS } else { MAX_OUTAGE_SECONDS };
    let end = tokio::select! {
        biased;
        end = worker.wait_for_end() => end,
        () = query.ended.cancelled() => WorkerEnd::OutcomeSeen,
        () = wait_for_timeout => WorkerEnd::TimedOut,
        end = worker.wait_for_time_limit(invoked_at, time_limit) => end,
        error = query.platform.wait_for_outage(max_outage_seconds) => WorkerEnd::Disconnected(error),
        end = run_worker(&worker).instrument(span.clone()) => end,
        never = background_futures.instrument(span.clone()) => match never {},
    };
    let promotion = match end {
        WorkerEnd::Promoted { worker_index, generation } => Some((worker_index, generation)),
        _ => None,
    };
    let shutdown_timeout = query.platform.get_time_until(query.plan.deadline_unix_ms) + EXIT_GRACE_PERIOD;
    let reply = timeout(shutdown_timeout, worker.shut_down(end)).await.unwrap_or(Ok(Reply::default()))?;
    if let Some((worker_index, generation)) = promotion {
        let (platform, shared) = (query.platform.clone(), query.payload.clone());
        let (role, issued_unix_ms) = (Role::Worker, platform.get_unix_ms());
        let invocation = Invocation { worker_index, generation, role, issued_unix_ms, is_event: true, shared };
        let executor = worker.executor.clone();
        return Box::pin(run_decoded_invocation(invocation, invoked_at, time_limit, platform, executor)).await;
    }
    // The invocation of one task has no heartbeat or report that could carry the usage of its helpers.
    let is_task_call = matches!(worker.role, Role::Task(_));
    let usage = if is_task_call { worker.measure_heartbeat_usage() } else { worker.measure_usage() };
    Ok(encode_record(&Reply { usage, ..reply }))
}

async fn run_worker(worker: &Arc<Worker>) -> WorkerEnd {
    // A duplicate or a retry must launch no subtree after the query has ended, nor displace a healthy first run.
    if worker.is_payload_stale {
        match futures::join!(worker.query.check_has_ended(), is_duplicate(worker)) {
            (Ok(true), _) => return WorkerEnd::OutcomeSeen,
            (_, true) => {
                worker.mark_superseded();
                return WorkerEnd::WorkDone;
            }
            (_, false) => {}
        }
    }
    tokio::select! {
        biased;
        end = run_role(worker) => end,
        end = worker.run_background_checks() => end,
        end = worker.wait_until_blocking_replacement(), if worker.role == Role::Worker => end,
    }
}

/// A coordinator never counts as one: its first run may have crashed a moment ago, and a query needs a coordinator.
async fn is_duplicate(worker: &Worker) -> bool {
    if worker.is_coordinator() || worker.role != Role::Worker {
        return false;
    }
    match worker.query.read_heartbeat(worker.index, worker.generation).await {
        Ok(Some((WorkerState::Finished, _))) => true,
        Ok(Some((WorkerState::Running(progress), body))) => {
            worker.query.is_heartbeat_recent(progress, body.written_unix_ms)
        }
        _ => false,
    }
}

async fn run_role(worker: &Arc<Worker>) -> WorkerEnd {
    if let Role::Helper { task, piece } = worker.role {
        return worker.run_helper(task, piece).await;
    } else if let Role::Task(call) = worker.role {
        return worker.run_task_call(call).await;
    } else if worker.role == Role::Watchdog {
        return worker.run_watchdog().await;
    }
    run_phases(worker).await
}
