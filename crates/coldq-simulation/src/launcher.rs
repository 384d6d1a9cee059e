//! The simulated Lambda. A worker is a future: a crash drops it, and a pause stops polling it.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldq_aws::{CloudError, CloudErrorKind, FunctionInvoker, InvocationType, InvokeOutput};
use coldq_profile::TokenBucket;
use coldq_protocol::Usage;
use coldq_runtime::run_invocation;
use serde::Deserialize;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::machine::Outage;
use crate::process::Process;
use crate::{InjectedBug, WorkerRecord, World};

const COORDINATOR_COUNT: u64 = 3;

#[derive(Deserialize)]
struct PayloadView<T> {
    content: T,
}

#[derive(Deserialize)]
struct WorkerName {
    worker_index: u64,
    generation: u64,
    role: serde_json::Value,
}

#[derive(Deserialize)]
struct ReplyView {
    piece: String,
    usage: Usage,
}

/// One request to run a function, which may run several times.
#[derive(Clone)]
struct Call {
    world: Arc<World>,
    function_name: String,
    payload: Bytes,
    client_seed: u64,
    is_event: bool,
    is_duplicate: bool,
    called_at: Instant,
    refusal_count: u32,
}

#[async_trait]
impl FunctionInvoker for Process {
    async fn invoke_function(
        &self,
        function_name: &str,
        invocation_type: InvocationType,
        payload: Bytes,
    ) -> Result<InvokeOutput, CloudError> {
        let (world, profile) = (&self.world, &self.world.profile.launcher);
        if world.lock_state().faults.is_launcher_unreachable {
            return Err(CloudError::new(CloudErrorKind::Unreachable, "the simulated launcher is unreachable"));
        }
        let is_event = invocation_type == InvocationType::Event;
        if payload.len() > if is_event { profile.event_payload_bytes } else { profile.request_response_payload_bytes } {
            return Err(CloudError::new(
                CloudErrorKind::Rejected,
                format!("413: the payload has {} bytes", payload.len()),
            ));
        }
        let max_payload_bytes = world.lock_state().counters.max_payload_bytes.max(payload.len());
        world.lock_state().counters.max_payload_bytes = max_payload_bytes;
        let max_arrival_delay = world.lock_state().faults.max_call_arrival_delay;
        if !max_arrival_delay.is_zero() {
            sleep(world.draw_duration(0.0, max_arrival_delay.as_secs_f64())).await;
        }
        let rate_delay = self.reserve_invocation();
        self.transfer_bytes(payload.len(), true).await;
        sleep(rate_delay + Duration::from_secs_f64(profile.invoke_latency_ms / 1e3)).await;
        world.lock_state().counters.client_invocation_count += u64::from(self.is_client);
        let hold = world.lock_state().faults.invoke_hold;
        if let Some((first_index, end_time)) = hold
            && serde_json::from_slice::<PayloadView<WorkerName>>(&payload)
                .is_ok_and(|payload| payload.content.worker_index >= first_index)
        {
            tokio::time::sleep_until(end_time).await;
        }
        let event_error = world.lock_state().faults.event_error.filter(|_| is_event);
        if let Some(kind) = world.lock_state().faults.invoke_error.or(event_error) {
            return Err(CloudError::new(kind, format!("invoke {function_name}: simulated {kind:?}")));
        }
        let call = Call {
            world: world.clone(),
            function_name: function_name.to_owned(),
            payload,
            client_seed: self.client_seed,
            is_event,
            is_duplicate: false,
            called_at: Instant::now(),
            refusal_count: 0,
        };
        if is_event {
            call.spawn_duplicate();
            world.spawn_invocation(call.deliver_event());
            let response_delay = world.lock_state().faults.client_event_response_delay;
            if self.is_client && !response_delay.is_zero() {
                sleep(response_delay).await;
            }
            if world.lock_state().faults.are_event_responses_lost {
                return Err(CloudError::new(CloudErrorKind::Transient, "the connection was closed"));
            }
            return Ok(InvokeOutput { payload: Bytes::new(), is_function_error: false });
        }
        if !call.admit_worker() {
            return Err(CloudError::new(CloudErrorKind::Throttled, "429 TooManyRequestsException"));
        }
        call.spawn_duplicate();
        let invocation = world.spawn_invocation(async move { call.run_worker().await });
        if world.lock_state().faults.are_invoke_responses_lost {
            return Err(CloudError::new(CloudErrorKind::Transient, "the connection was closed"));
        }
        let response = invocation.await.expect("a worker does not panic");
        let is_function_error = response.is_err();
        if is_function_error && world.lock_state().faults.are_calls_of_killed_workers_broken {
            return Err(CloudError::new(CloudErrorKind::Transient, "the launcher node was lost"));
        }
        Ok(InvokeOutput { payload: response.unwrap_or_else(Bytes::from), is_function_error })
    }
}

impl World {
    /// See [`crate::Faults::slow_backup_count`].
    fn take_slow_backup(&self, worker_index: u64) -> bool {
        let faults = &mut self.lock_state().faults;
        let is_slow = faults.slow_worker_index == Some(worker_index) && faults.slow_backup_count > 0;
        faults.slow_backup_count -= u32::from(is_slow);
        is_slow
    }

    /// See [`crate::Faults::stalled_task_call_count`].
    fn take_stalled_task_call(&self) -> bool {
        let count = &mut self.lock_state().faults.stalled_task_call_count;
        count.checked_sub(1).map(|remaining_count| *count = remaining_count).is_some()
    }

    fn spawn_invocation<T: Send + 'static>(
        self: &Arc<Self>,
        invocation: impl Future<Output = T> + Send + 'static,
    ) -> tokio::task::JoinHandle<T> {
        let world = self.clone();
        world.lock_state().counters.pending_invocation_count += 1;
        tokio::spawn(async move {
            let output = invocation.await;
            world.lock_state().counters.pending_invocation_count -= 1;
            output
        })
    }
}

impl Call {
    /// See [`crate::Faults::refused_worker_mask`].
    fn is_worker_refused(&self, mask: u64) -> bool {
        mask != 0
            && serde_json::from_slice::<PayloadView<WorkerName>>(&self.payload).is_ok_and(|PayloadView { content }| {
                let is_masked = (mask >> (content.worker_index % 64)) & 1 == 1;
                content.role == "Worker" && content.worker_index >= COORDINATOR_COUNT && is_masked
            })
    }

    /// Takes a concurrency slot and a new environment, if the limits allow it.
    fn admit_worker(&self) -> bool {
        let (profile, state, now) = (&self.world.profile.launcher, &mut *self.world.lock_state(), Instant::now());
        if state.saturated_functions.len() < state.faults.saturated_function_count {
            state.saturated_functions.insert(self.function_name.clone());
        }
        let is_admitted = state.counters.running_worker_count < profile.account_concurrency
            && !state.saturated_functions.contains(&self.function_name)
            && (self.is_event || !self.is_worker_refused(state.faults.refused_worker_mask))
            && profile.scaling.as_ref().is_none_or(|limit| {
                let bucket = state.rate_limits.entry((self.function_name.clone(), true));
                bucket
                    .or_insert_with(|| TokenBucket::new(limit.refill_per_second, limit.burst_count, now))
                    .try_take(1.0, now)
            });
        state.counters.running_worker_count += u32::from(is_admitted);
        state.counters.max_running_worker_count =
            state.counters.max_running_worker_count.max(state.counters.running_worker_count);
        state.counters.refused_invocation_count += u64::from(!is_admitted);
        is_admitted
    }

    fn spawn_duplicate(&self) {
        let faults = &self.world.profile.launcher.faults;
        if self.world.draw_bool(faults.duplicate_probability) {
            let (call, delay) = (
                Self { is_duplicate: true, ..self.clone() },
                self.world.draw_duration(0.0, faults.duplicate_window_seconds),
            );
            self.world.spawn_invocation(async move {
                sleep(delay).await;
                if call.admit_worker() {
                    call.world.lock_state().counters.duplicate_count += 1;
                    call.run_worker().await.ok();
                }
            });
        }
    }

    async fn deliver_event(mut self) {
        let profile = &self.world.profile.launcher;
        for &retry_seconds in [0.0].iter().chain(&profile.failure_retry_seconds) {
            sleep(Duration::from_secs_f64(retry_seconds)).await;
            let mut throttle_seconds = profile.throttle_retry_initial_seconds;
            while !self.admit_worker() {
                self.refusal_count += 1;
                sleep(Duration::from_secs_f64(throttle_seconds)).await;
                throttle_seconds = (throttle_seconds * 2.0).min(profile.throttle_retry_max_seconds);
            }
            if self.run_worker().await.is_ok() {
                return;
            }
        }
    }

    /// Returns the response, or the error document. The worker must have been admitted.
    async fn run_worker(&self) -> Result<Bytes, String> {
        let (world, profile) = (&self.world, &self.world.profile.launcher);
        let cold_start =
            profile.cold_start_ms.as_ref().map(|latency| latency.sample_latency(&mut world.lock_state().rng));
        sleep(cold_start.unwrap_or_default()).await;
        let (faults, started_at) = (&profile.faults, Instant::now());
        let draw_fault = |probability, window| world.draw_bool(probability).then(|| world.draw_duration(0.0, window));
        let crash_delay = draw_fault(faults.crash_probability, faults.crash_window_seconds);
        let kill_delay = world.lock_state().faults.kill_time.and_then(|time| time.checked_duration_since(started_at));
        let crash_delay = crash_delay.or(kill_delay);
        let pause_delay = draw_fault(faults.pause_probability, faults.pause_window_seconds);
        let WorkerName { worker_index, generation, role } =
            serde_json::from_slice::<PayloadView<_>>(&self.payload).map_err(|error| error.to_string())?.content;
        let planned_pause = world.lock_state().faults.worker_pause.filter(|&(index, _)| index == worker_index);
        let pause_delay = pause_delay.or_else(|| planned_pause?.1.checked_duration_since(started_at));
        let helped_stage_index = role["Helper"]["task"]["stage_index"].as_u64();
        let is_helper = helped_stage_index.is_some();
        let is_planned = generation == 0 && !is_helper;
        let is_slow = world.draw_bool(faults.slow_probability)
            && (is_planned || !world.lock_state().faults.are_replacements_fast)
            || is_planned && world.lock_state().faults.slow_worker_index == Some(worker_index)
            || !is_planned && helped_stage_index != Some(0) && world.take_slow_backup(worker_index);
        let slow_factor = if is_slow { faults.slow_factor } else { 1.0 };
        let span = tracing::info_span!("worker", worker_index, generation);
        span.in_scope(|| tracing::debug!(?crash_delay, ?pause_delay, slow_factor, "starting"));

        let mut process = Process::new_worker(world.clone(), slow_factor);
        process.client_seed = self.client_seed;
        process.is_read_only =
            world.lock_state().faults.first_read_only_worker_index.is_some_and(|index| worker_index >= index);
        let is_task_call = role.get("Task").is_some();
        process.are_commits_stalled = is_task_call && world.take_stalled_task_call();
        let has_payload_seed = world.lock_state().faults.injected_bug == Some(InjectedBug::AttemptIdFromPayload);
        let (platform, executor) =
            process.create_platform(if has_payload_seed { worker_index } else { world.draw_seed() });
        let time_limit = Duration::from_secs_f64(profile.worker.timeout_seconds);
        let invocation = async {
            process.charge_process_start().await;
            run_invocation(&self.payload, time_limit, platform, executor).await.map_err(|error| error.to_string())
        };
        let invocation = run_with_outages(invocation, process.outages.clone());
        let mut is_paused = false;
        let run_with_pause = async {
            let mut invocation = pin!(invocation);
            tokio::select! {
                biased;
                () = sleep_if_some(pause_delay) => {}
                response = &mut invocation => return response,
            }
            is_paused = true;
            world.lock_state().counters.pause_count += 1;
            let end_time = Instant::now() + world.draw_duration(faults.pause_min_seconds, faults.pause_max_seconds);
            let latest_end_time = world.lock_state().pause_end_time.max(end_time);
            world.lock_state().pause_end_time = latest_end_time;
            tokio::time::sleep_until(end_time).await;
            invocation.await
        };
        let wait_for_kill = async {
            let mut signal = world.kill_signal.subscribe();
            let is_spared = || is_task_call && world.lock_state().faults.are_task_calls_spared;
            while signal.changed().await.is_ok() && (!signal.borrow().contains(&worker_index) || is_spared()) {}
        };
        let response = tokio::select! {
            biased;
            _ = timeout(crash_delay.unwrap_or(time_limit), wait_for_kill) => {
                world.lock_state().counters.crash_count += 1;
                Err("the worker was killed".to_owned())
            }
            response = run_with_pause => response,
        };
        span.in_scope(|| tracing::debug!(error = response.as_ref().err(), "exited"));
        let mut state = world.lock_state();
        state.counters.running_worker_count -= 1;
        state.counters.usage.invocation_count += 1;
        let reply =
            response.as_ref().ok().and_then(|reply| serde_json::from_slice::<PayloadView<ReplyView>>(reply).ok());
        let usage = reply.as_ref().map(|reply| reply.content.usage);
        if is_helper {
            state.counters.helper_count += 1;
            state.counters.returned_piece_count +=
                u64::from(reply.is_some_and(|reply| !reply.content.piece.is_empty()));
        } else if is_task_call {
            state.counters.task_call_count += 1;
        } else {
            state.counters.replacement_count += u64::from(generation > 0);
        }
        state.counters.usage.worker_seconds += started_at.elapsed().as_secs_f64();
        let is_watchdog = role == "Watchdog";
        state.workers.push(WorkerRecord {
            client_seed: self.client_seed,
            worker_index,
            called_at: self.called_at,
            refusal_count: self.refusal_count,
            usage,
            started_at,
            exited_at: Instant::now(),
            is_paused,
            is_slow: slow_factor > 1.0,
            is_watchdog,
            is_helper,
            helped_stage_index,
            is_duplicate: self.is_duplicate,
        });
        response
    }
}

async fn run_with_outages(
    invocation: impl Future<Output = Result<Bytes, String>>,
    outages: Option<watch::Receiver<Outage>>,
) -> Result<Bytes, String> {
    let mut invocation = Box::pin(invocation);
    let Some(mut outages) = outages else { return invocation.await };
    loop {
        tokio::select! {
            biased;
            response = &mut invocation => return response,
            Ok(()) = outages.changed() => {}
        }
        let Outage { duration, is_permanent } = *outages.borrow();
        sleep(duration).await;
        if is_permanent {
            return Err("the worker's machine was lost".to_owned());
        }
    }
}

async fn sleep_if_some(delay: Option<Duration>) {
    match delay {
        Some(delay) => sleep(delay).await,
        None => pending().await,
    }
}
