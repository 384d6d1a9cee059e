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
mod piece_calls;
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
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use coldq_aws::{CloudError, CloudErrorKind};
use coldq_protocol::{TaskExecutor, decode_invocation, encode_record};
use tokio::time::{Instant, sleep, timeout};
use tracing::Instrument;

use self::context::{Worker, WorkerEnd};
pub(crate) use self::helper_calls::estimate_pending_call_usage;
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
    let (mut invocation, invoked_at) = (decode_invocation::<Invocation>(payload)?, Instant::now());
    if let Some(location) = &invocation.plan_location {
        let download = platform.find_object(location, None);
        let stored = tokio::select! {
            biased;
            stored = download => stored?,
            error = platform.wait_for_outage(MAX_OUTAGE_SECONDS) => return Err(error.into()),
        };
        // The caller has stored it, so the query has ended if it is missing.
        let Some(stored) = stored else { return Ok(encode_record(&Reply::default())) };
        invocation.shared.plan = stored.body;
    }
    run_decoded_invocation(invocation, invoked_at, time_limit, platform, executor).await
}

async fn run_decoded_invocation(
    invocation: Invocation,
    invoked_at: Instant,
    time_limit: Duration,
    platform: Platform,
    executor: Arc<dyn TaskExecutor>,
) -> Result<Bytes, RuntimeError> {
    let (scope, background_futures) = Scope::new();
    let worker = Arc::new(Worker::new(invocation.clone(), platform, executor, scope)?);
    let query = &worker.query;
    query.time_limit.get_or_init(|| time_limit);
    if invocation.plan_location.is_some() {
        query.record_stored_plan();
    }
    let query_id = query.plan.query_id;
    let span = tracing::warn_span!("worker", %query_id, index = worker.index, generation = worker.generation);
    // The client and the coordinators commit the timeout. The other workers would only compete with them for its key.
    let wait_for_timeout = async {
        let get_remaining_time = || query.platform.get_time_until(query.plan.deadline_unix_ms);
        if timeout(get_remaining_time() + EXIT_GRACE_PERIOD, worker.clock_verified.cancelled()).await.is_err() {
            let message = "the deadline has passed by the worker's clock, and the store does not answer";
            return WorkerEnd::Disconnected(CloudError::new(CloudErrorKind::Unreachable, message));
        }
        match worker.roots {
            Some(_) => query.wait_for_timeout().await,
            None => sleep(get_remaining_time()).await,
        }
        WorkerEnd::TimedOut
    };
    let max_outage_seconds = if worker.is_coordinator() { COORDINATOR_MAX_OUTAGE_SECONDS } else { MAX_OUTAGE_SECONDS };
    let end = tokio::select! {
        biased;
        end = worker.wait_for_end() => end,
        () = query.ended.cancelled() => WorkerEnd::OutcomeSeen,
        end = wait_for_timeout => end,
        end = worker.wait_for_time_limit(invoked_at, time_limit) => end,
        error = query.platform.wait_for_outage(max_outage_seconds) => WorkerEnd::Disconnected(error),
        end = run_worker(&worker).instrument(span.clone()) => end,
        never = background_futures.instrument(span.clone()) => match never {},
    };
    if let WorkerEnd::ClockCorrected(platform) = end {
        let executor = worker.executor.clone();
        return Box::pin(run_decoded_invocation(invocation, invoked_at, time_limit, *platform, executor)).await;
    }
    let promotion = match end {
        WorkerEnd::Promoted { worker_index, generation } => Some((worker_index, generation)),
        _ => None,
    };
    let shutdown_timeout = query.platform.get_time_until(query.plan.deadline_unix_ms) + EXIT_GRACE_PERIOD;
    let reply = timeout(shutdown_timeout, worker.shut_down(end)).await.unwrap_or(Ok(Reply::default()))?;
    if let Some((worker_index, generation)) = promotion {
        let (platform, role) = (query.platform.clone(), Role::Worker);
        let issued_unix_ms = platform.get_unix_ms();
        let invocation = Invocation { worker_index, generation, role, issued_unix_ms, is_event: true, ..invocation };
        let executor = worker.executor.clone();
        return Box::pin(run_decoded_invocation(invocation, invoked_at, time_limit, platform, executor)).await;
    }
    // The invocation of one task has no heartbeat or report that could carry the usage of its helpers.
    let is_task_call = matches!(worker.role, Role::Task(_));
    let usage = if is_task_call { worker.measure_heartbeat_usage() } else { worker.measure_usage() };
    Ok(encode_record(&Reply { usage, has_heartbeat: worker.has_heartbeat.load(Ordering::Relaxed), ..reply }))
}

async fn run_worker(worker: &Arc<Worker>) -> WorkerEnd {
    // A duplicate or a retry must launch no subtree after the query has ended, nor displace a healthy first run.
    if worker.is_payload_stale || !worker.clock_verified.is_cancelled() {
        let (has_ended, is_duplicate) = futures::join!(worker.query.check_has_ended(), is_duplicate(worker));
        if matches!(has_ended, Ok(true)) {
            return WorkerEnd::OutcomeSeen;
        }
        if !worker.clock_verified.is_cancelled() {
            let platform =
                worker.query.platform.align_clock(worker.issued_unix_ms, worker.query.plan.client_clock_offset_ms);
            if platform.get_clock_offset_ms() != 0 {
                return WorkerEnd::ClockCorrected(platform.into());
            }
            worker.clock_verified.cancel();
        }
        if is_duplicate {
            worker.mark_superseded();
            return WorkerEnd::WorkDone;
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
/// Also sets [`Worker::lost_start_ms`].
async fn is_duplicate(worker: &Worker) -> bool {
    if worker.is_coordinator() && !worker.is_event || worker.role != Role::Worker {
        return false;
    }
    match worker.query.read_heartbeat(worker.index, worker.generation).await {
        Ok(Some((WorkerState::Running(progress), body)))
            if !worker.query.is_heartbeat_recent(progress, body.written_unix_ms) =>
        {
            if worker.is_event {
                worker.lost_start_ms.get_or_init(|| body.worker_start_ms);
            }
            false
        }
        Ok(Some((WorkerState::Finished | WorkerState::Running(_), _))) => !worker.is_coordinator(),
        _ => false,
    }
}

async fn run_role(worker: &Arc<Worker>) -> WorkerEnd {
    if let Role::Helper { task, piece, .. } = worker.role {
        return worker.run_helper(task, piece).await;
    } else if let Role::Task(call) = worker.role {
        return worker.run_task_call(call).await;
    } else if worker.role == Role::Watchdog {
        return worker.run_watchdog().await;
    }
    run_phases(worker).await
}
