//! A parent runs its tasks of a phase in waves: one at a time itself, and the others through a window of invocations.
//!
//! It starts a stage's tasks only when the producers of the first are nearly committed, so a consumer rarely holds a slot
//! for which a producer waits. It computes a consumer itself only after its earlier tasks are committed. So the parent of
//! the earliest missing task can always run it, even if the launcher refuses every call.

mod task_call;
mod throttling;
mod window;

use std::collections::{BTreeSet, VecDeque};
use std::future::pending;
use std::iter::Peekable;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldq_aws::{CloudError, CloudErrorKind};
use futures::channel::mpsc::unbounded;
use futures::future::{BoxFuture, Either, select, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use tokio::time::{Instant, sleep, timeout};

pub use self::task_call::TaskCalls;
use self::window::InvocationWindow;
use super::attempt::TaskMode;
use super::context::Worker;
use crate::failure_detector::START_TIMEOUT;
use crate::launch_limit::RetryBudget;
use crate::plan::{Phase, Reply, TaskCall, TaskId};

/// How often a parent looks whether its window has grown, or another worker has committed a task.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The polls of such a commit between two checks that its worker still runs.
const POLLS_PER_WORKER_CHECK: u32 = 8;
const SUCCESSOR_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MIN_LEASE_INTERVAL: Duration = Duration::from_millis(1500);
const MAX_LEASE_INTERVAL: Duration = Duration::from_secs(30);
/// A stage starts when at most one in this many producers of its first task is missing. Those belong to the last wave.
const PRODUCERS_PER_MISSING_COMMIT: usize = 16;

#[derive(Clone, Copy)]
struct QueuedTask {
    task: TaskId,
    /// The parent's tasks of the same stage that start later.
    successor_count: u32,
}

/// How the launcher or an invocation has answered a call.
type Response = Result<Box<Reply>, CloudError>;

enum AttemptEnd<'a> {
    Committed,
    /// Another worker has the task.
    Deferred,
    /// An earlier generation of the parent may have a call open for the task.
    Postponed,
    Returned(Response, Duration),
    /// The lease has expired, and the call is still open.
    Silent(BoxFuture<'a, Response>),
}

enum Event<'a> {
    /// The tasks that the parent had started before the phase changed to waves have ended.
    PlannedTasksEnded,
    StageReady(u32),
    AttemptEnded {
        queued: QueuedTask,
        is_local: bool,
        end: AttemptEnd<'a>,
    },
    /// A task that was deferred or silent is committed, or must be looked at again.
    Resolved {
        queued: QueuedTask,
        is_committed: bool,
    },
    Superseded,
}

struct Dispatcher<'a> {
    worker: &'a Arc<Worker>,
    phase: &'a Phase,
    new_tasks: Peekable<Box<dyn Iterator<Item = (TaskId, u32)> + Send>>,
    /// These precede `new_tasks`, in the order of their stages.
    requeued_tasks: VecDeque<QueuedTask>,
    /// These follow the new tasks of their stage, by when most are committed.
    postponed_tasks: Vec<QueuedTask>,
    /// How many further missing tasks an earlier generation may have started.
    inherited_call_count: u32,
    /// The tasks that have left `new_tasks`, and are not known to be committed.
    unfinished_tasks: BTreeSet<TaskId>,
    events: FuturesUnordered<BoxFuture<'a, Event<'a>>>,
    /// The stage of the next new task, and whether its inputs are ready.
    next_stage: Option<(u32, bool)>,
    window: InvocationWindow,
    retry_budget: RetryBudget,
    open_count: u32,
    refusal_count: u32,
    /// The planner's estimate, and then a moving average of the calls.
    task_duration: Duration,
    is_computing: bool,
    has_planned_tasks: bool,
    /// True if another invocation of the parent may have run any task.
    is_queue_shared: bool,
}

impl Worker {
    /// Returns true when all tasks of the parent in `slot` but the phase's last are committed, and false if another
    /// invocation continues them. `planned_tasks` are those that it runs already.
    pub async fn run_waves<'a>(
        self: &'a Arc<Self>,
        phase: &'a Phase,
        slot: u32,
        planned_tasks: BoxFuture<'a, ()>,
    ) -> bool {
        let tasks: Box<dyn Iterator<Item = _> + Send> = Box::new(phase.list_queued_tasks(slot));
        let mut dispatcher = Dispatcher {
            worker: self,
            phase,
            new_tasks: tasks.peekable(),
            requeued_tasks: VecDeque::new(),
            postponed_tasks: Vec::new(),
            inherited_call_count: if self.generation > 0 { phase.count_running_tasks(slot) } else { 0 },
            unfinished_tasks: BTreeSet::new(),
            events: FuturesUnordered::new(),
            next_stage: None,
            window: InvocationWindow::new(phase.count_running_tasks(slot) - 1),
            retry_budget: RetryBudget::default(),
            open_count: 0,
            refusal_count: 0,
            task_duration: Duration::ZERO,
            is_computing: true,
            has_planned_tasks: true,
            is_queue_shared: self.generation > 0 || self.is_payload_stale,
        };
        let location =
            self.query.plan.locate_queue_claim(phase, self.index, self.generation, self.lost_start_ms.get().copied());
        let is_claimed = dispatcher.window.get_size() == 0 || self.query.scratch.acquire_key(&location).await;
        dispatcher.events.push(planned_tasks.map(|()| Event::PlannedTasksEnded).boxed());
        dispatcher.events.push(self.wait_for_successor(SUCCESSOR_CHECK_INTERVAL).map(|()| Event::Superseded).boxed());
        let mut event =
            (!is_claimed).then_some(Event::Superseded).or_else(|| dispatcher.events.next().now_or_never()?);
        loop {
            match event {
                Some(Event::Superseded) if !self.is_coordinator() => return false,
                Some(event) => dispatcher.handle_event(event),
                None => {}
            }
            dispatcher.start_attempts();
            if dispatcher.unfinished_tasks.is_empty() && dispatcher.new_tasks.peek().is_none() {
                return true;
            }
            event = timeout(CHECK_INTERVAL, dispatcher.events.next()).await.ok().flatten();
        }
    }

    /// Returns once the next generation of this worker has started.
    async fn wait_for_successor(&self, interval: Duration) {
        sleep(interval).await;
        while !matches!(self.query.read_heartbeat(self.index, self.generation + 1).await, Ok(Some(_))) {
            sleep(interval).await;
        }
    }

    /// Meanwhile it runs the producers whose parents are lost.
    async fn wait_until_nearly_ready(self: &Arc<Self>, task: TaskId) {
        let sources = self.query.plan.list_inputs(task);
        let watches = sources.iter().map(async |source| {
            let (sender, receiver) = unbounded();
            let needed_count = source.producers.len() - source.producers.len() / PRODUCERS_PER_MISSING_COMMIT;
            tokio::select! {
                biased;
                result = self.watch_commits(source, None, sender) => result,
                // Dropping the watch would drop a task that it has claimed.
                _ = receiver.take(needed_count).count().then(|_| self.steal_lock.lock()) => Ok(()),
            }
        });
        self.terminate_on_error(try_join_all(Vec::from_iter(watches)).await.map(drop)).await;
    }

    /// Returns false if the task is still missing when its worker is due to be checked again.
    async fn poll_deferred_task(&self, task: TaskId) -> bool {
        for _ in 0..POLLS_PER_WORKER_CHECK {
            sleep(CHECK_INTERVAL + self.get_typical_duration(task.stage_index) / 16).await;
            if self.commits.get_commit_size(task).is_some() || self.probe_committer(task).await {
                return true;
            }
        }
        false
    }
}

impl<'a> Dispatcher<'a> {
    /// Returns the next task that may start.
    fn peek_task(&mut self) -> Option<QueuedTask> {
        let next_stage_index = self.new_tasks.peek().map(|(task, _)| task.stage_index);
        if self.postponed_tasks.iter().any(|queued| Some(queued.task.stage_index) != next_stage_index) {
            self.inherited_call_count = 0;
            std::mem::take(&mut self.postponed_tasks).into_iter().for_each(|queued| self.requeue_task(queued));
        }
        self.requeued_tasks.retain(|queued| self.unfinished_tasks.contains(&queued.task));
        if self.requeued_tasks.is_empty() {
            let (worker, &(task, successor_count)) = (self.worker, self.new_tasks.peek()?);
            if self.next_stage.is_none_or(|(stage_index, _)| stage_index != task.stage_index) {
                let stage = worker.query.plan.get_stage(task.stage_index);
                self.next_stage = Some((task.stage_index, stage.inputs.is_empty()));
                self.task_duration = stage.get_estimated_duration();
                let ready = worker.wait_until_nearly_ready(task).map(move |()| Event::StageReady(task.stage_index));
                self.events.extend((!stage.inputs.is_empty()).then(|| ready.boxed()));
            }
            self.new_tasks.next_if(|_| self.next_stage == Some((task.stage_index, true)))?;
            self.unfinished_tasks.insert(task);
            self.requeued_tasks.push_back(QueuedTask { task, successor_count });
        }
        self.requeued_tasks.front().copied()
    }

    fn requeue_task(&mut self, queued: QueuedTask) {
        let index = self.requeued_tasks.partition_point(|other| other.task.stage_index <= queued.task.stage_index);
        self.requeued_tasks.insert(index, queued);
    }

    fn start_attempts(&mut self) {
        while let Some(queued) = self.peek_task() {
            let stage_index = queued.task.stage_index;
            let may_wait_for_own_task = !self.worker.query.plan.get_stage(stage_index).inputs.is_empty()
                && self.unfinished_tasks.first().is_some_and(|task| task.stage_index < stage_index);
            let is_local = !self.is_computing && !may_wait_for_own_task;
            if !is_local && (self.open_count >= self.window.get_size() || self.retry_budget.is_exhausted()) {
                return;
            }
            self.requeued_tasks.pop_front();
            self.is_computing |= is_local;
            self.open_count += u32::from(!is_local);
            let attempt = self.attempt_task(queued, is_local);
            self.events.push(attempt.map(move |end| Event::AttemptEnded { queued, is_local, end }).boxed());
        }
    }

    fn attempt_task(&self, queued: QueuedTask, is_local: bool) -> BoxFuture<'a, AttemptEnd<'a>> {
        let Self { worker, phase, refusal_count, has_planned_tasks, is_queue_shared, .. } = *self;
        let task = queued.task;
        let queue_duration = self.task_duration * queued.successor_count / (self.window.get_size() + 1);
        let lease_interval = ((queue_duration + self.task_duration) / 3).clamp(MIN_LEASE_INTERVAL, MAX_LEASE_INTERVAL);
        let queue_duration = queue_duration.saturating_sub(self.task_duration);
        let max_slow_duration =
            self.retry_budget.may_repeat_slow_call().then(|| self.task_duration * 2 + START_TIMEOUT);
        let may_postpone = self.inherited_call_count > 0 && queued.successor_count > self.window.get_size();
        let planned_index = phase.find_planned_worker(task);
        let is_own_planned_task = planned_index == Some(worker.index);
        let other_index =
            planned_index.filter(|&index| !is_own_planned_task && phase.list_tasks(index).next() == Some(task));
        Box::pin(async move {
            if worker.commits.get_commit_size(task).is_some()
                || (is_queue_shared || other_index.is_some()) && worker.probe_committer(task).await
            {
                return AttemptEnd::Committed;
            } else if may_postpone {
                return AttemptEnd::Postponed;
            } else if is_own_planned_task && has_planned_tasks {
                return AttemptEnd::Deferred;
            } else if let Some(worker_index) = other_index
                && worker.is_planned_worker_running(phase, worker_index).await
            {
                return AttemptEnd::Deferred;
            } else if is_local {
                *worker.task_calls.queue_end_time.lock() = Some(Instant::now() + queue_duration);
                worker.run_task(task, TaskMode::Own).await;
                return AttemptEnd::Committed;
            }
            let (call_id, called_at) = (worker.query.platform.draw_random_bits(), Instant::now());
            let is_account_full = refusal_count > 0 || worker.query.is_launch_throttled.load(Ordering::Relaxed);
            let call = TaskCall { task, call_id, lease_interval, queue_duration, is_account_full, max_slow_duration };
            match select(
                worker.call_task(call, refusal_count).map_ok(Box::new).boxed(),
                worker.wait_for_silence(call).boxed(),
            )
            .await
            {
                Either::Left((response, _)) => AttemptEnd::Returned(response, called_at.elapsed()),
                Either::Right(((), response)) => AttemptEnd::Silent(response),
            }
        })
    }

    fn handle_event(&mut self, event: Event<'a>) {
        match event {
            Event::PlannedTasksEnded => (self.is_computing, self.has_planned_tasks) = (false, false),
            Event::StageReady(stage_index) => self.next_stage = Some((stage_index, true)),
            Event::AttemptEnded { queued, is_local, end } => {
                self.is_computing &= !is_local;
                self.open_count -= u32::from(!is_local);
                self.handle_attempt_end(queued, end);
            }
            Event::Resolved { queued, is_committed: true } => self.finish_task(queued.task),
            Event::Resolved { queued, is_committed: false } => self.requeue_task(queued),
            // The other invocation may be lost in turn, and no consumer steals from a coordinator that runs.
            Event::Superseded => (self.window, self.is_queue_shared) = (InvocationWindow::new(0), true),
        }
    }

    fn finish_task(&mut self, task: TaskId) {
        if self.unfinished_tasks.remove(&task) {
            self.retry_budget.record_commit();
        }
    }

    fn handle_attempt_end(&mut self, queued: QueuedTask, end: AttemptEnd<'a>) {
        let (worker, task) = (self.worker, queued.task);
        let resolve = move |is_committed| Event::Resolved { queued, is_committed };
        match end {
            AttemptEnd::Committed => self.finish_task(task),
            AttemptEnd::Postponed if self.inherited_call_count == 0 => self.requeue_task(queued),
            AttemptEnd::Postponed => {
                self.inherited_call_count -= 1;
                self.postponed_tasks.push(QueuedTask { successor_count: 0, ..queued });
            }
            AttemptEnd::Deferred => self.events.push(worker.poll_deferred_task(task).map(resolve).boxed()),
            AttemptEnd::Returned(Ok(reply), duration) if reply.is_task_committed => {
                self.task_duration = (self.task_duration * 3 + duration) / 4;
                if reply.is_contended {
                    self.window.record_contention(self.task_duration);
                }
                self.finish_task(task);
            }
            AttemptEnd::Returned(Ok(_), _) => {
                tracing::debug!(?task, "repeating a task whose invocation has failed");
                self.retry_budget.record_failure();
                self.requeue_task(queued);
            }
            // The invocation may have started.
            AttemptEnd::Returned(Err(error), _) if error.kind == CloudErrorKind::Transient => {
                self.retry_budget.record_failure();
                self.window.record_refusal(self.open_count, worker.query.get_age(), self.task_duration);
                self.handle_attempt_end(queued, AttemptEnd::Deferred);
            }
            AttemptEnd::Returned(Err(_), _) => {
                self.refusal_count += 1;
                self.window.record_refusal(self.open_count, worker.query.get_age(), self.task_duration);
                self.requeue_task(queued);
            }
            AttemptEnd::Silent(response) => {
                tracing::debug!(?task, "repeating a task whose lease has expired");
                self.retry_budget.record_failure();
                self.requeue_task(queued);
                self.events.push(Box::pin(async move {
                    if response.await.is_ok_and(|reply| reply.is_task_committed) {
                        resolve(true)
                    } else {
                        pending().await
                    }
                }));
            }
        }
    }
}
