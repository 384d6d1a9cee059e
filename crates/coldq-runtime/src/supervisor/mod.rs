//! Launches one parent's children in the launch tree, and replaces those that crash, go silent, stall or run slowly.
//!
//! A replacement is the same worker with a higher generation. It skips committed tasks, and takes over the later tasks
//! and the children of the one that it replaces. Several processes may supervise the same children: each generation is
//! claimed by creating its heartbeat key. No result depends on a supervisor, since consumers run missing tasks too.
//! [`crate::launch_limit`] bounds the replacements of all supervisors together.

mod child;
mod exit;
mod refusal;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldq_aws::{CloudError, CloudErrorKind, InvokeOutput};
use coldq_protocol::{Outcome, QueryFailure, decode_record};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use self::child::{Child, ListConditions, Phase, find_stragglers};
use self::refusal::ADMISSION_CHECK_INTERVAL;
use crate::error::convert_to_failure;
use crate::failure_detector::{START_TIMEOUT, compute_congestion_margin, compute_overload_margin};
use crate::heartbeat::{FIRST_INTERVAL, Heartbeat, MIN_LEASE, WorkerState};
use crate::launch_limit::PermitKind;
use crate::plan::{CLIENT_CALL_INTERVAL, MAX_COORDINATOR_COUNT, Plan, Reply, Role, WORKER_CALL_INTERVAL};
use crate::query::Query;

/// With 10% of all workers crashing, this many in a row happen to one worker in a hundred million.
const MAX_CRASH_COUNT: u32 = 8;
/// A client that has never reached the launcher fails the query after this long.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(3);
/// No child can have written a heartbeat earlier.
const FIRST_LIST_DELAY: Duration = Duration::from_millis(350);
const TWIN_EXIT_DELAY: Duration = Duration::from_millis(100);
const STANDBY_DELAY: Duration = Duration::from_millis(500);
/// The shortest pause between two LISTs of the children's heartbeats.
pub const LIST_INTERVAL: Duration = Duration::from_millis(200);
const REJECTED_LIST_INTERVAL: Duration = Duration::from_secs(2);
/// The budget of replacements grows by one in this time.
const BUDGET_REFILL_INTERVAL: Duration = Duration::from_secs(2);

/// A lone worker writes its first heartbeat late, and a coordinator at once.
pub fn get_first_list_delay(plan: &Plan) -> Duration {
    match plan.worker_count {
        1 => FIRST_LIST_DELAY * 3,
        _ if plan.is_detached => FIRST_LIST_DELAY,
        _ => FIRST_LIST_DELAY + FIRST_INTERVAL,
    }
}

fn get_call_interval(parent_index: Option<u32>) -> Duration {
    if parent_index.is_none() { CLIENT_CALL_INTERVAL } else { WORKER_CALL_INTERVAL }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LaunchMode {
    /// The children have not been launched.
    LaunchAll,
    /// The parent started late, and may be the platform's duplicate of one that has launched them.
    LaunchMissing,
    /// An earlier generation of the parent may have launched them, or may still do so.
    ReplaceMissing,
    /// Several generations of the parent may reach a later phase. The first to claim the launch invokes the children.
    LaunchOnce,
    /// Another process is responsible for them. This one acts only if that one has not done so `delay` later.
    Standby { delay: Duration },
}

impl LaunchMode {
    /// A client that only waits for the outcome. If it may not invoke workers, it leaves them to the query's own processes.
    pub const READER: Self = Self::Standby { delay: Duration::ZERO };

    /// The client replaces a root first, and then each coordinator in turn.
    pub fn for_standby(rank: u32) -> Self {
        Self::Standby { delay: STANDBY_DELAY * (rank + 1) }
    }
}

#[derive(Clone)]
pub enum SupervisionEnd {
    ChildrenDone,
    /// A child committed this outcome.
    OutcomeReceived(Box<Outcome>),
    Failed(QueryFailure),
}

enum Event {
    Listed { listed_at: Instant, heartbeats: Result<Vec<Heartbeat>, CloudError> },
    Returned { child_index: usize, generation: u32, result: Result<InvokeOutput, CloudError> },
    RetryDue { child_index: usize, generation: u32, needs_next_generation: bool },
    PermitDrawn { child_index: usize, generation: u32, is_acquired: bool },
    Claimed { child_index: usize, generation: u32 },
    ExitChecked { child_index: usize, has_exited: bool },
    Released { child_index: usize },
    Ignored,
}

type PendingEvents<'a> = FuturesUnordered<BoxFuture<'a, Event>>;

pub struct Supervisor {
    query: Arc<Query>,
    parent_index: Option<u32>,
    mode: LaunchMode,
    created_at: Instant,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    children: Vec<Child>,
    /// True if another invocation of the parent may have launched the children.
    has_adopted_children: bool,
    list_count: u32,
    listed_at: Option<Instant>,
    replacement_count: u32,
    has_reached_launcher: bool,
    last_launch_error: Option<String>,
    /// While the query has no slot: when its coordinators are called again, and which have yet to be in this round.
    next_round_at: Option<Instant>,
    due_coordinators: [bool; MAX_COORDINATOR_COUNT as usize],
}

impl Supervisor {
    /// Supervises the children of `parent_index`, where `None` is the client, that have the ascending `indices`.
    pub fn new(
        query: Arc<Query>,
        parent_index: Option<u32>,
        indices: impl Iterator<Item = u32>,
        mode: LaunchMode,
    ) -> Self {
        let created_at = Instant::now();
        let call_interval = get_call_interval(parent_index);
        let children =
            (0..).zip(indices).map(|(child_index, index)| Child::new(index, created_at + call_interval * child_index));
        let state = Mutex::new(State { children: children.collect(), ..State::default() });
        Self { query, parent_index, mode, created_at, state }
    }

    /// Returns true if the launcher may still be about to start a child.
    pub fn is_child_starting(&self) -> bool {
        let is_starting = |child: &Child| matches!(child.phase, Phase::Starting { .. }) && child.refusal_count == 0;
        self.state.lock().children.iter().any(is_starting)
    }

    pub fn is_done(&self) -> bool {
        self.state.lock().children.iter().all(Child::is_done)
    }

    pub fn is_coordinator_running(&self) -> bool {
        let coordinator_count = self.query.plan.count_coordinators();
        self.state.lock().children.iter().any(|child| child.worker_index < coordinator_count && child.is_running())
    }

    pub fn get_last_launch_error(&self) -> Option<String> {
        self.state.lock().last_launch_error.clone()
    }

    /// Returns false if every child has ended, or is being refused repeatedly.
    pub fn has_admitted_child(&self) -> bool {
        let is_refused = |child: &Child| matches!(child.phase, Phase::Refused) && child.refusal_count >= 2;
        self.state.lock().children.iter().any(|child| !child.is_done() && !is_refused(child))
    }

    pub async fn supervise_children(&self) -> SupervisionEnd {
        let mut events = PendingEvents::new();
        let Some(first_index) = self.state.lock().children.first().map(|child| child.worker_index) else {
            return SupervisionEnd::ChildrenDone;
        };
        let (plan, child_count) = (&self.query.plan, self.state.lock().children.len());
        let launches_all = self.mode == LaunchMode::LaunchAll
            || self.mode == LaunchMode::LaunchOnce
                && self.query.scratch.acquire_key(&plan.locate_launch_claim(first_index)).await;
        self.state.lock().has_adopted_children = !launches_all && !matches!(self.mode, LaunchMode::Standby { .. });
        if launches_all {
            events.extend(self.list_call_delays().into_iter().enumerate().map(|(child_index, delay)| match delay {
                Duration::ZERO => self.invoke_child(child_index, 0),
                _ => sleep(delay).then(move |()| self.invoke_child(child_index, 0)).boxed(),
            }));
            if plan.is_launch_raced && self.parent_index.is_none() {
                events.extend((0..child_count).map(|child_index| self.invoke_twin(child_index)));
            }
        }
        let first_delay = match self.mode {
            _ if launches_all => get_first_list_delay(plan),
            // The holder of the claim may still be invoking them.
            LaunchMode::LaunchOnce => self
                .query
                .platform
                .get_time_until(plan.get_invocation_unix_ms(first_index) + START_TIMEOUT.as_millis() as u64),
            // A twin that is about to exit must not claim a replacement that it would never invoke.
            LaunchMode::Standby { delay } => delay.min(TWIN_EXIT_DELAY),
            _ => Duration::ZERO,
        };
        events.push(self.list_heartbeats(first_delay));
        while !self.is_done() {
            let event = events.next().await.expect("a LIST is always pending");
            if let Some(end) = self.handle_event(event, &events) {
                return end;
            }
        }
        SupervisionEnd::ChildrenDone
    }

    /// Returns the delay of each child's first call.
    ///
    /// The launcher admits calls at a limited rate, in the order of their arrival. Concurrent calls overtake each other,
    /// and one with a subtree has a larger payload. So each of those gets one interval before the next call is sent.
    fn list_call_delays(&self) -> Vec<Duration> {
        let (call_interval, mut next_delay) = (get_call_interval(self.parent_index), Duration::ZERO);
        let get_delay = |child: &Child| {
            let has_children = !self.query.plan.list_children(Some(child.worker_index)).is_empty();
            let delay = next_delay;
            next_delay += call_interval * u32::from(has_children);
            delay
        };
        self.state.lock().children.iter().map(get_delay).collect()
    }

    fn handle_event<'a>(&'a self, event: Event, events: &PendingEvents<'a>) -> Option<SupervisionEnd> {
        let mut state = self.state.lock();
        match event {
            Event::Listed { listed_at, heartbeats: Ok(heartbeats) } => {
                self.handle_heartbeats(&mut state, listed_at, heartbeats, events);
            }
            Event::Listed { heartbeats: Err(error), .. } if error.is_retryable() => {
                events.push(self.list_heartbeats(self.get_list_interval()));
            }
            // The error may be due to the reader's own credentials, so it is no failure of the query.
            Event::Listed { heartbeats: Err(_), .. } if self.mode == LaunchMode::READER => {
                events.push(self.list_heartbeats(REJECTED_LIST_INTERVAL));
            }
            Event::Listed { heartbeats: Err(error), .. } => {
                return Some(SupervisionEnd::Failed(convert_to_failure(error)));
            }
            Event::Returned { child_index, generation, result: Ok(output) } => {
                return self.handle_response(&mut state, child_index, generation, output, events);
            }
            Event::Returned { child_index, generation, result: Err(error) } => {
                return self.handle_refusal(&mut state, child_index, generation, error, events);
            }
            Event::RetryDue { child_index, generation, needs_next_generation } => {
                let child = &state.children[child_index];
                if child.generation == generation && matches!(child.phase, Phase::Refused) {
                    if !self.may_repeat_call(&mut state, child_index) {
                        events.push(sleep(ADMISSION_CHECK_INTERVAL).map(|()| event).boxed());
                        return None;
                    }
                    let child = &mut state.children[child_index];
                    child.start_generation(generation);
                    events.push(match needs_next_generation {
                        true => self.replace_child(child_index, child),
                        false => self.invoke_child(child_index, generation),
                    });
                }
            }
            Event::PermitDrawn { child_index, generation, is_acquired } => {
                let child = &mut state.children[child_index];
                child.has_pending_request = false;
                if is_acquired && child.generation == generation && !child.is_done() {
                    events.push(self.claim_next_generation(child_index, child));
                }
            }
            Event::Claimed { child_index, generation } => events.push(self.invoke_child(child_index, generation)),
            Event::ExitChecked { child_index, has_exited: true } => state.children[child_index].phase = Phase::Done,
            Event::ExitChecked { child_index, has_exited: false } => {
                state.children[child_index].has_pending_request = false
            }
            Event::Released { child_index } => state.children[child_index].phase = Phase::Done,
            Event::Ignored => {}
        }
        None
    }

    fn get_list_interval(&self) -> Duration {
        match self.mode {
            LaunchMode::Standby { delay } => LIST_INTERVAL + delay / 2,
            _ => LIST_INTERVAL,
        }
    }

    fn handle_heartbeats<'a>(
        &'a self,
        state: &mut State,
        listed_at: Instant,
        heartbeats: Vec<Heartbeat>,
        events: &PendingEvents<'a>,
    ) {
        let list_duration = listed_at.elapsed();
        let list_period = state.listed_at.replace(listed_at).unwrap_or(listed_at).elapsed();
        state.has_reached_launcher |= !heartbeats.is_empty();
        for heartbeat in heartbeats {
            if let Ok(child_index) =
                state.children.binary_search_by_key(&heartbeat.worker_index, |child| child.worker_index)
            {
                let age = self.query.platform.get_time_since(heartbeat.modified_unix_ms);
                state.children[child_index].observe_heartbeat(heartbeat, age, list_period);
            }
        }
        let replaced_count = state.children.iter().filter(|child| child.generation > 0).count();
        self.query.call_log.record_replacements(
            replaced_count,
            state.children.len(),
            self.query.plan.count_workers() as usize,
        );
        state.list_count += 1;
        if state.list_count == 1 && state.has_adopted_children {
            for (child_index, child) in state.children.iter_mut().enumerate() {
                if child.generation == 0 && matches!(child.phase, Phase::Starting { .. }) {
                    events.push(match self.mode {
                        LaunchMode::LaunchMissing => self.invoke_child(child_index, 0),
                        _ => self.replace_child(child_index, child),
                    });
                }
            }
        }
        let standby_delay = if let LaunchMode::Standby { delay } = self.mode { delay } else { Duration::ZERO };
        for (child_index, child) in state.children.iter_mut().enumerate() {
            if !child.is_response_awaited && !child.is_exit_checked && child.is_overdue(listed_at, standby_delay) {
                (child.is_exit_checked, child.has_pending_request) = (true, true);
                events.push(self.check_has_exited(child_index, child.worker_index));
            }
        }
        let single_worker_margin =
            if self.query.plan.worker_count == 1 { Duration::from_secs(1) } else { Duration::ZERO };
        let overload_margin =
            compute_overload_margin(list_duration).max(compute_congestion_margin(&self.query.platform));
        let extra_margin = overload_margin + single_worker_margin;
        let is_launch_throttled = self.query.is_launch_throttled.load(Ordering::Relaxed);
        // A client that detaches leaves only after its launch.
        let is_caller_lost = self.parent_index.is_none()
            && !self.query.plan.is_detached
            && self.query.is_client_lost.load(Ordering::Relaxed);
        let own_progress = *self.query.progress.lock();
        let is_standby = !standby_delay.is_zero() && !self.query.plan.is_detached && !is_caller_lost;
        let conditions =
            ListConditions { is_standby, listed_at, extra_margin, standby_delay, own_progress, is_caller_lost };
        let stragglers = find_stragglers(&state.children, &conditions);
        let refill_count = self.created_at.elapsed().div_duration_f64(BUDGET_REFILL_INTERVAL) as u32;
        let budget = 2 + state.children.len() as u32 / 8 + refill_count;
        let coordinator_count = self.query.plan.count_coordinators();
        // While the launcher refuses calls, a standby would only add to them. Consumers run the missing tasks.
        let is_throttled_standby = matches!(self.mode, LaunchMode::Standby { .. }) && is_launch_throttled;
        let replaces_any_worker = self.query.plan.policy.replaces_stragglers && !is_throttled_standby;
        for (child_index, is_certain) in stragglers {
            let child = &mut state.children[child_index];
            let is_coordinator = child.worker_index < coordinator_count;
            if replaces_any_worker && !is_certain && !is_coordinator {
                events.push(self.replace_suspected_child(child_index, child));
            } else if (replaces_any_worker || is_coordinator) && state.replacement_count < budget {
                state.replacement_count += 1;
                events.push(self.replace_child(child_index, child));
            }
        }
        let time_until_due = state.children.iter().map(Child::get_time_until_due).min().unwrap_or_default();
        let idle_time = time_until_due.min(MIN_LEASE * 2 + standby_delay);
        events.push(
            self.list_heartbeats(self.get_list_interval().max(list_duration).max(idle_time).max(overload_margin / 2)),
        );
    }

    fn handle_response<'a>(
        &'a self,
        state: &mut State,
        child_index: usize,
        generation: u32,
        output: InvokeOutput,
        events: &PendingEvents<'a>,
    ) -> Option<SupervisionEnd> {
        state.has_reached_launcher = true;
        let reply = (!output.is_function_error).then(|| decode_record::<Reply>(&output.payload).ok()).flatten();
        if let Some(Reply { outcome: Some(outcome), .. }) = reply {
            return Some(SupervisionEnd::OutcomeReceived(Box::new(outcome)));
        }
        let child = &mut state.children[child_index];
        let unrecorded_error = reply.as_ref().and_then(|reply| reply.unrecorded_error.clone());
        if reply.as_ref().is_none_or(|reply| !reply.is_superseded) {
            let now_unix_ms = self.query.platform.get_unix_ms();
            self.query.call_log.record_response(
                child.worker_index,
                generation,
                now_unix_ms,
                reply.as_ref().filter(|_| unrecorded_error.is_some()).map(|reply| reply.usage.worker_seconds),
            );
        }
        if child.generation != generation || child.is_done() {
            return None;
        }
        child.is_response_awaited = false;
        let error = output.is_function_error.then(|| String::from_utf8_lossy(&output.payload).into_owned());
        // Such a worker exits for the sake of the cost limit, which the query may be far from.
        let is_cost_exit = unrecorded_error.is_some()
            && child.worker_index >= self.query.plan.count_coordinators()
            && (self.query.find_unrecorded_exit_age(child.worker_index, generation))
                .is_some_and(|age| self.query.get_age() > age);
        if let Some(error) = error.or(unrecorded_error) {
            child.crash_count += u32::from(!is_cost_exit);
            if child.crash_count >= MAX_CRASH_COUNT {
                let worker_index = child.worker_index;
                let message =
                    format!("worker {worker_index} failed {MAX_CRASH_COUNT} times; the last error was: {error}");
                return Some(SupervisionEnd::Failed(convert_to_failure(message)));
            }
            events.push(self.replace_child(child_index, child));
        } else if reply.as_ref().is_some_and(|reply| reply.needs_replacement) {
            events.push(self.claim_next_generation(child_index, child));
        } else if reply.is_some_and(|reply| !reply.is_superseded) {
            child.phase = Phase::Done;
        }
        None
    }

    fn handle_refusal<'a>(
        &'a self,
        state: &mut State,
        child_index: usize,
        generation: u32,
        error: CloudError,
        events: &PendingEvents<'a>,
    ) -> Option<SupervisionEnd> {
        state.has_reached_launcher |= error.kind != CloudErrorKind::Unreachable;
        // A suspension of this process makes the one call that it interrupts time out.
        let is_repeated = state.children[child_index].refusal_count > 0;
        let is_launcher_missing =
            !state.has_reached_launcher && is_repeated && self.created_at.elapsed() > UNREACHABLE_TIMEOUT;
        if !error.is_retryable() && self.mode == LaunchMode::READER {
            state.last_launch_error = Some(error.message);
            return Some(SupervisionEnd::ChildrenDone);
        }
        if !error.is_retryable()
            || is_launcher_missing && self.parent_index.is_none() && self.mode == LaunchMode::LaunchAll
        {
            return Some(SupervisionEnd::Failed(convert_to_failure(format!("cannot launch a worker: {error}"))));
        }
        self.query.call_log.record_failed_call(self.query.platform.get_unix_ms());
        if error.kind == CloudErrorKind::Throttled {
            self.query.is_launch_throttled.store(true, Ordering::Relaxed);
        }
        // Lambda answers 409 while a function is being updated or is pending, and then starts nothing.
        let may_have_started = error.kind == CloudErrorKind::Transient;
        state.last_launch_error = Some(error.message);
        if error.kind == CloudErrorKind::Throttled && self.release_optional_child(state, child_index, events) {
            return None;
        }
        // A child whose connection broke after it started keeps running, and its heartbeats show whether it does.
        let child = &mut state.children[child_index];
        child.is_response_awaited &= child.generation != generation;
        child.is_call_broken |= may_have_started && child.generation == generation && child.is_running();
        if child.generation == generation && matches!(child.phase, Phase::Starting { .. }) {
            child.phase = Phase::Refused;
            let delay = self.query.platform.add_jitter(self.choose_retry_delay(child));
            child.refusal_count += 1;
            // Only generation 1 is free for every worker. An outage must not use up the others.
            let needs_next_generation = may_have_started && generation == 0;
            let worker_index = child.worker_index;
            events.push(Box::pin(async move {
                sleep(delay).await;
                if may_have_started && generation > 0 && self.check_has_started(worker_index, generation).await {
                    return Event::Ignored;
                }
                Event::RetryDue { child_index, generation, needs_next_generation }
            }));
        }
        None
    }

    /// Waits until the first heartbeat of a call that has just failed is due, and returns true if it or that of a later
    /// generation exists. The next LIST then finds it too.
    async fn check_has_started(&self, worker_index: u32, generation: u32) -> bool {
        loop {
            sleep(START_TIMEOUT).await;
            if let Ok(heartbeats) = self.query.list_worker_heartbeats(worker_index).await {
                let has_started = |heartbeat: &Heartbeat| {
                    heartbeat.generation >= generation && heartbeat.state != WorkerState::Claimed
                };
                return heartbeats.iter().any(has_started);
            }
        }
    }

    fn list_heartbeats(&self, delay: Duration) -> BoxFuture<'_, Event> {
        Box::pin(async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            let listed_at = Instant::now();
            Event::Listed { listed_at, heartbeats: self.query.list_heartbeats(self.parent_index, None).await }
        })
    }

    fn invoke_child(&self, child_index: usize, generation: u32) -> BoxFuture<'_, Event> {
        Box::pin(async move {
            let (worker_index, refusal_count) = {
                let child = &mut self.state.lock().children[child_index];
                child.is_response_awaited |= child.generation == generation;
                (child.worker_index, child.refusal_count)
            };
            let result = self.query.invoke_worker(worker_index, generation, Role::Worker, refusal_count);
            Event::Returned { child_index, generation, result: result.await }
        })
    }

    /// Invokes a child a second time. A refusal is not repeated, since the first call is.
    fn invoke_twin(&self, child_index: usize) -> BoxFuture<'_, Event> {
        let ignore_refusal = |event| match event {
            Event::Returned { result: Err(_), .. } => Event::Ignored,
            event => event,
        };
        self.invoke_child(child_index, 0).map(ignore_refusal).boxed()
    }

    /// A child that another process invoked sends its response there, and exits without a last heartbeat.
    fn check_has_exited(&self, child_index: usize, worker_index: u32) -> BoxFuture<'_, Event> {
        let (platform, plan) = (&self.query.platform, &self.query.plan);
        let find_commit = async move {
            platform.find_object(&plan.locate_commit(plan.find_exit_task(worker_index)?), Some(0..1)).await.ok()?
        };
        find_commit.map(move |commit| Event::ExitChecked { child_index, has_exited: commit.is_some() }).boxed()
    }

    fn replace_suspected_child(&self, child_index: usize, child: &mut Child) -> BoxFuture<'_, Event> {
        let (query, worker_index, generation) = (&self.query, child.worker_index, child.generation);
        child.has_pending_request = true;
        Box::pin(async move {
            let is_acquired = query.acquire_permit(PermitKind::Verdict).await
                && (!query.needs_permit(worker_index, generation + 1)
                    || query.acquire_permit(PermitKind::Replacement).await);
            Event::PermitDrawn { child_index, generation, is_acquired }
        })
    }

    fn replace_child(&self, child_index: usize, child: &mut Child) -> BoxFuture<'_, Event> {
        let generation = child.generation;
        if !self.query.needs_permit(child.worker_index, generation + 1) {
            return self.claim_next_generation(child_index, child);
        }
        child.has_pending_request = true;
        let permit = self.query.acquire_permit(PermitKind::Replacement);
        permit.map(move |is_acquired| Event::PermitDrawn { child_index, generation, is_acquired }).boxed()
    }

    fn claim_next_generation(&self, child_index: usize, child: &mut Child) -> BoxFuture<'_, Event> {
        let (worker_index, generation) = (child.worker_index, child.generation + 1);
        tracing::debug!(worker_index, generation, ?child, "replacing a worker");
        child.start_generation(generation);
        Box::pin(async move {
            let location = self.query.locate_heartbeat(worker_index, generation);
            match futures::join!(self.query.scratch.acquire_key(&location), self.query.check_has_ended()) {
                (false, _) | (_, Ok(true)) => Event::Ignored,
                (true, _) => Event::Claimed { child_index, generation },
            }
        })
    }
}
