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
mod watchdog;
mod waves;

use std::future::{pending, ready};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldq_protocol::{TaskExecutor, decode_invocation, encode_record};
use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::future::{FusedFuture, join_all};
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tracing::Instrument;

use self::attempt::TaskMode;
use self::context::{Worker, WorkerEnd};
use self::scope::Scope;
pub use self::stopwatch::Stopwatch;
use crate::heartbeat::WorkerState;
use crate::plan::{Invocation, Phase, Reply, Role, TaskId};
use crate::supervisor::{LaunchMode, SupervisionEnd, Supervisor};
use crate::{Platform, RuntimeError};

/// How often a worker without further tasks looks whether it waits only for children that the launcher refuses.
const REFUSAL_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A replacement with at most this many tasks in its first phase starts one while it looks for its commit.
const MAX_UNPROBED_TASK_COUNT: usize = 3;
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
    let (phase_sender, mut phase_receiver) = unbounded();
    let supervisors = Mutex::new(Vec::new());
    let children_done = CancellationToken::new();
    let supervise_children = async {
        let later_supervisors =
            follow_phases(worker, phase_sender).inspect(|supervisor| supervisors.lock().push(supervisor.clone()));
        let supervise_later_children = later_supervisors
            .for_each_concurrent(None, async |supervisor| supervise_workers(worker, &supervisor).await);
        futures::join!(supervise_workers(worker, &worker.children), supervise_later_children.boxed());
        children_done.cancel();
    };
    let ((queue_sender, queue_receiver), late_queue_lock) = (unbounded(), tokio::sync::RwLock::new(()));
    let run_phases = async {
        while let Some(phase) = phase_receiver.next().await {
            let has_run_queue = tokio::select! {
                biased;
                has_run_queue = run_phase(worker, phase) => has_run_queue,
                never = worker.watch_throttling(phase).then(|()| pending()) => never,
            };
            if let Some(slot) = phase.find_parent_slot(worker.index).filter(|_| !has_run_queue) {
                queue_sender.unbounded_send((phase, slot)).ok();
            }
        }
    };
    // Nobody steals the tasks of a parent that runs, so it answers for them even if it learns of the waves late.
    let run_late_queues = queue_receiver.for_each_concurrent(None, async |(phase, slot): (&Phase, u32)| {
        worker.watch_throttling(phase).await;
        if phase.has_waves() {
            let _running = late_queue_lock.read().await;
            worker.run_waves(phase, slot, ready(()).boxed()).await;
        }
    });
    let run_late_queues = run_late_queues.boxed();
    if let Some(roots) = &worker.roots {
        let plan = &worker.query.plan;
        let run_coordinator = async {
            run_phases.await;
            worker.watch_final_task(plan.phases.get_last_phase().get_last_task()).await
        };
        let supervise_roots = supervise_workers(worker, roots);
        let (.., never) = futures::join!(
            supervise_children,
            supervise_roots,
            run_late_queues,
            worker.publish_commit_lists(),
            worker.complete_query_locally(),
            run_coordinator
        );
        match never {}
    }
    let wait_until_refused = async {
        // A parent that only waited would hold one of the few concurrency slots for which its children wait.
        while worker.is_resident(worker.query.plan.phases.get_last_phase())
            || worker.children.has_admitted_child()
            || supervisors.lock().iter().any(|later| later.has_admitted_child())
        {
            sleep(REFUSAL_CHECK_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        () = supervise_children.then(|()| pending()) => {}
        () = run_late_queues.then(|()| pending()) => {}
        _ = run_phases
            .then(|()| children_done.run_until_cancelled(wait_until_refused))
            .then(|_| late_queue_lock.write()) => {}
    }
    WorkerEnd::WorkDone
}

/// Sends each phase in which the worker may have tasks as soon as it is known, and yields the supervisors of the workers
/// that a resident worker launches for it.
fn follow_phases<'a>(worker: &'a Worker, sender: UnboundedSender<&'a Phase>) -> BoxStream<'a, Arc<Supervisor>> {
    let plan = &worker.query.plan;
    let first_phase = plan.get_launch_phase(worker.index);
    sender.unbounded_send(first_phase).ok();
    let phases =
        stream::unfold(first_phase, async |previous_phase| match worker.wait_for_next_phase(previous_phase).await {
            Ok(phase) => phase.zip(phase),
            Err(error) => match worker.terminate_worker(WorkerEnd::Failed(error.into())).await {},
        });
    let supervisors = phases.map(move |phase| {
        sender.unbounded_send(phase).ok();
        let children = phase.list_launched_roots(worker.index);
        Arc::new(Supervisor::new(worker.query.clone(), Some(worker.index), children, LaunchMode::LaunchOnce))
    });
    supervisors.boxed()
}

async fn supervise_workers(worker: &Worker, supervisor: &Supervisor) {
    match supervisor.supervise_children().await {
        SupervisionEnd::ChildrenDone => {}
        SupervisionEnd::OutcomeReceived(_) => worker.query.ended.cancel(),
        SupervisionEnd::Failed(failure) => match worker.terminate_worker(WorkerEnd::Failed(failure)).await {},
    }
}

/// Returns false if the worker has ended its tasks before it knew of any waves.
async fn run_phase(worker: &Arc<Worker>, phase: &Phase) -> bool {
    let (last_task, mut planned_tasks) = (phase.get_last_task(), run_planned_tasks(worker, phase).boxed().fuse());
    let back_up_decision = async || {
        if worker.is_resident(phase) && !worker.is_coordinator() {
            worker.back_up_decision(last_task).await;
        }
    };
    if !phase.has_waves() {
        let run_one_wave = async {
            (&mut planned_tasks).await;
            // Consumers would run the queue of a parent that has exited, one task at a time.
            if !worker.is_coordinator() && !phase.is_optional_worker(worker.index) {
                worker.read_throttling_signal(phase).await;
            }
            back_up_decision().await;
        };
        phase.waves.throttled.run_until_cancelled(run_one_wave).await;
    }
    let planned_tasks = if planned_tasks.is_terminated() { ready(()).boxed() } else { planned_tasks.boxed() };
    match phase.find_parent_slot(worker.index) {
        _ if !phase.has_waves() => return false,
        None => planned_tasks.await,
        Some(slot) => {
            if !worker.run_waves(phase, slot, planned_tasks).await {
                worker.mark_superseded();
                return true;
            }
        }
    }
    if phase.list_tasks(worker.index).any(|task| task == last_task) {
        worker.run_task(last_task, TaskMode::Own).await;
    }
    back_up_decision().await;
    true
}

/// Runs the worker's tasks until the phase has waves. Each starts when the previous one sends its commit, which hides
/// that PUT.
async fn run_planned_tasks(worker: &Arc<Worker>, phase: &Phase) {
    let run_task = |task: TaskId| async move {
        tokio::select! {
            biased;
            () = worker.run_task(task, TaskMode::Own) => {}
            () = worker.wait_until_requeued(phase, task) => {}
        }
        worker.own_slices.lock().retain(|(consumer, ..), _| *consumer != task);
    };
    // A replacement that started each committed task in turn would wait for as many GETs, and look slow meanwhile.
    let earlier_tasks = Vec::from_iter(phase.list_tasks(worker.index).filter(|&task| task != phase.get_last_task()));
    let is_first_phase = phase.workers.contains(&worker.index);
    if worker.generation > 0 && (!is_first_phase || earlier_tasks.len() > MAX_UNPROBED_TASK_COUNT) {
        join_all(earlier_tasks.into_iter().map(|task| worker.probe_committer(task))).await;
    }
    let mut running_tasks = FuturesUnordered::new();
    let mut tasks = phase.list_tasks(worker.index);
    let mut latest_task = None;
    // Of two invocations of one worker, the one that loses a commit leaves the later tasks to the other.
    while !worker.is_superseded() || worker.is_coordinator() {
        let is_latest_committing = *worker.committing_task.lock() == latest_task;
        if (running_tasks.is_empty() || running_tasks.len() == 1 && is_latest_committing)
            && !phase.has_waves()
            && let Some(task) = tasks.next()
        {
            running_tasks.push(run_task(task));
            latest_task = Some(task);
        }
        tokio::select! {
            biased;
            finished = running_tasks.next() => if finished.is_none() { return },
            () = worker.commit_notify.notified() => {}
        }
    }
}
