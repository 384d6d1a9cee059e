//! Runs a worker's tasks and supervises its children, phase by phase, until it may exit.
//!
//! Invariant: for as long as a worker writes heartbeats, it answers for every task that another process may attribute to
//! it. Those are its planned tasks and its queue as a parent, in every phase that a stored decision gives it. Processes
//! learn of waves at different times, so waves only let a worker exit sooner, and never release one that runs.

use std::future::{pending, ready};
use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::future::{FusedFuture, join_all};
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::RwLock;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::attempt::TaskMode;
use super::context::{Worker, WorkerEnd};
use crate::plan::{Phase, TaskId};
use crate::supervisor::{LaunchMode, SupervisionEnd, Supervisor};

/// How often a worker without further tasks looks whether it waits only for children that the launcher refuses.
const REFUSAL_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A replacement with at most this many tasks in its first phase starts one while it looks for its commit.
const MAX_UNPROBED_TASK_COUNT: usize = 3;

/// What a worker still answers for in a phase whose own tasks it has ended. It does not stay for them.
enum Remainder {
    /// Its queue as the parent in `slot`, if it learns that the phase has changed to waves.
    Queue { slot: u32 },
    /// The planned tasks that it has left to the parents.
    RequeuedTasks,
}

pub async fn run_phases(worker: &Arc<Worker>) -> WorkerEnd {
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
    let wait_until_unneeded = async |phase: &Phase| {
        // A worker that only waited would hold one of the few concurrency slots for which its children wait.
        let has_admitted_child = || {
            worker.children.has_admitted_child() || supervisors.lock().iter().any(|later| later.has_admitted_child())
        };
        while !worker.must_exit() && (has_admitted_child() || worker.is_needed_after(phase).await) {
            sleep(REFUSAL_CHECK_INTERVAL).await;
        }
    };
    let ((remainder_sender, remainder_receiver), late_queue_lock) = (unbounded(), RwLock::new(()));
    let run_own_tasks = async {
        let mut next_phase = phase_receiver.next().await;
        while let Some(phase) = next_phase.filter(|_| !worker.must_exit()) {
            let has_run_queue = tokio::select! {
                biased;
                has_run_queue = run_phase(worker, phase, &remainder_sender) => has_run_queue,
                never = worker.watch_throttling(phase).then(|()| pending()) => never,
            };
            if let Some(slot) = phase.find_parent_slot(worker.index).filter(|_| !has_run_queue) {
                remainder_sender.unbounded_send((phase, Remainder::Queue { slot })).ok();
            }
            next_phase = tokio::select! {
                biased;
                Some(phase) = phase_receiver.next() => Some(phase),
                _ = children_done.run_until_cancelled(wait_until_unneeded(phase)), if !worker.is_coordinator() => None,
                else => None,
            };
        }
    };
    let run_remaining_tasks =
        remainder_receiver.for_each_concurrent(None, async |(phase, remainder): (&Phase, Remainder)| {
            let Remainder::Queue { slot } = remainder else { return worker.back_up_requeued_tasks(phase).await };
            worker.watch_throttling(phase).await;
            if phase.has_waves() {
                let _running = late_queue_lock.read().await;
                if !worker.run_waves(phase, slot, ready(()).boxed()).await {
                    worker.mark_superseded();
                    match worker.terminate_worker(WorkerEnd::WorkDone).await {}
                }
            }
        });
    let run_remaining_tasks = run_remaining_tasks.boxed();
    if let Some(roots) = &worker.roots {
        let plan = &worker.query.plan;
        let run_coordinator = async {
            run_own_tasks.await;
            worker.watch_final_task(plan.phases.get_last_phase().get_last_task()).await
        };
        let supervise_roots = supervise_workers(worker, roots);
        let (.., never) = futures::join!(
            supervise_children,
            supervise_roots,
            run_remaining_tasks,
            worker.publish_commit_lists(),
            worker.complete_query_locally(),
            run_coordinator
        );
        match never {}
    }
    tokio::select! {
        biased;
        () = supervise_children.then(|()| pending()) => {}
        () = run_remaining_tasks.then(|()| pending()) => {}
        _ = run_own_tasks.then(|()| late_queue_lock.write()).then(|_| worker.steal_lock.lock()) => {}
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
async fn run_phase<'a>(
    worker: &Arc<Worker>,
    phase: &'a Phase,
    remainder_sender: &UnboundedSender<(&'a Phase, Remainder)>,
) -> bool {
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
        None => {
            planned_tasks.await;
            remainder_sender.unbounded_send((phase, Remainder::RequeuedTasks)).ok();
        }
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
            () = worker.wait_until_requeued(phase, task) => worker.own_slices.remove_records(task),
        }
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
    while !worker.must_exit() {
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
