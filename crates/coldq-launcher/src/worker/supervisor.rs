//! Follows one execution from its start to its end, enforcing its limits and injecting its faults.

use std::path::Path;
use std::process::ExitStatus;
use std::sync::LazyLock;
use std::time::Duration;

use coldq_profile::get_unix_ms;
use nix::sys::signal::Signal;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::cpu_limit::CpuLimit;
use super::environment::Runtime;
use super::faults::ExecutionFaults;
use super::runtime_api::RuntimeEvent;
use super::{ExecutionRequest, usage};
use crate::front::format_function_name;
use crate::invocation::{Attempt, Invocation, Outcome};
use crate::node::NodeContext;
use crate::placement::WorkerSlot;
use crate::status::{ExitCause, InvocationRecord};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// For a worker that is slow or has exceeded its vCPU. It runs in slices of about this length.
const SHORT_SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
/// Memory and files grow only while a process runs, so they are measured after this much CPU time.
const MEMORY_CHECK_CPU_TIME: Duration = Duration::from_millis(5);
const DISK_CHECK_CPU_TIME: Duration = Duration::from_millis(100);
/// Below this, a worker may have only `FULL_DISK_LIMIT_BYTES` of temporary files. The store may share the disk, and needs
/// a part of its reserve of 256 MiB for the outcome of a query that fails.
const MIN_FREE_DISK_BYTES: u64 = 192 << 20;
const FULL_DISK_LIMIT_BYTES: u64 = 8 << 20;

/// The origin of the sampling grid. Sampling all workers at the same instants saves wake-ups.
static SAMPLE_EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(super) struct Supervisor<'a> {
    context: &'a NodeContext,
    faults: ExecutionFaults,
    runtime: Runtime,
    /// What earlier executions in the same process have used.
    initial_cpu_time: Duration,
    directory: &'a Path,
    record: InvocationRecord,
    /// `None` once the outcome is sent.
    outcome_sender: Option<oneshot::Sender<Outcome>>,
    spawn_time: Instant,
    start_time: Option<Instant>,
    cpu_limit: CpuLimit,
    sample_interval: Duration,
    /// `Some` while the process is stopped.
    resume_time: Option<Instant>,
    next_memory_check_cpu_time: Duration,
    next_disk_check_cpu_time: Duration,
    has_filled_disk: bool,
}

impl<'a> Supervisor<'a> {
    pub fn new(
        context: &'a NodeContext,
        request: &ExecutionRequest,
        runtime: Runtime,
        directory: &'a Path,
        outcome_sender: oneshot::Sender<Outcome>,
    ) -> Self {
        let ExecutionRequest { invocation, attempt, faults, .. } = request;
        let record = InvocationRecord {
            request_id: invocation.request_id.to_string(),
            function_name: format_function_name(invocation.function_index),
            invocation_type: invocation.invocation_type,
            is_invoked_by_worker: invocation.is_invoked_by_worker,
            node_index: context.node_index,
            pid: runtime.process.pid.as_raw(),
            spawn_unix_ms: get_unix_ms(),
            start_unix_ms: None,
            exit_unix_ms: None,
            exit_cause: None,
            is_slow: faults.is_slow,
            is_duplicate: *attempt == Attempt::Duplicate,
            is_retry: matches!(attempt, Attempt::Retry(_)),
            is_paused: false,
            is_crashed: false,
            cpu_seconds: 0.0,
            peak_memory_bytes: 0,
        };
        context.recorder.record_spawn(&record);
        let spawn_time = Instant::now();
        let is_reused = runtime.server.event_request.is_some();
        let initial_cpu_time = if is_reused { runtime.process.read_cpu_time() } else { Duration::ZERO };
        Self {
            context,
            faults: *faults,
            runtime,
            initial_cpu_time,
            directory,
            record,
            outcome_sender: Some(outcome_sender),
            spawn_time,
            start_time: None,
            cpu_limit: CpuLimit::new(1.0, initial_cpu_time, spawn_time),
            sample_interval: if faults.is_slow { SHORT_SAMPLE_INTERVAL } else { SAMPLE_INTERVAL },
            resume_time: None,
            next_memory_check_cpu_time: MEMORY_CHECK_CPU_TIME,
            next_disk_check_cpu_time: DISK_CHECK_CPU_TIME,
            has_filled_disk: false,
        }
    }

    /// Returns the runtime if it can serve another invocation. Otherwise its process has been reaped.
    pub async fn supervise_worker(
        mut self,
        invocation: &Invocation,
        earliest_start_time: Instant,
        slot: WorkerSlot,
    ) -> Option<Runtime> {
        let kill_cause = loop {
            let (is_waiting, check_time) = (self.runtime.server.event_request.is_some(), self.get_next_check_time());
            if is_waiting && self.outcome_sender.is_none() {
                break None;
            }
            let step = tokio::select! {
                biased;
                Some(event) = self.runtime.server.events.recv() => match event {
                    RuntimeEvent::EventRequested(request) => {
                        if self.start_time.is_none() && !is_waiting {
                            slot.record_start(self.runtime.process.read_cpu_time());
                        }
                        self.runtime.server.event_request = Some(request);
                        Ok(())
                    }
                    RuntimeEvent::Responded(outcome) => self.handle_response(outcome),
                    RuntimeEvent::InitializationFailed => break None,
                },
                () = tokio::time::sleep_until(earliest_start_time), if is_waiting => self.deliver_event(invocation),
                () = self.runtime.process.wait_for_exit() => break None,
                () = tokio::time::sleep_until(check_time) => self.check_worker(),
            };
            if let Err(cause) = step {
                break Some(cause);
            }
        };
        let billed_duration = self.start_time.map(|start_time| start_time.elapsed()).unwrap_or_default();
        drop(slot);
        self.finish_worker(kill_cause, billed_duration).await
    }

    fn deliver_event(&mut self, invocation: &Invocation) -> Result<(), ExitCause> {
        if self.start_time.is_none() {
            if self.outcome_sender.as_ref().is_some_and(oneshot::Sender::is_closed) {
                return Err(ExitCause::Cancelled);
            }
            let now = Instant::now();
            self.start_time = Some(now);
            if self.faults.is_slow {
                let slowdown = self.context.profile.launcher.faults.slow_factor;
                self.cpu_limit = CpuLimit::new(slowdown, self.runtime.process.read_cpu_time(), now);
            }
            self.record.start_unix_ms = Some(get_unix_ms());
            self.context.recorder.record_progress(&self.record);
        }
        if let Some(request) = self.runtime.server.event_request.take() {
            let _ = request.send(invocation.clone());
        }
        Ok(())
    }

    fn handle_response(&mut self, outcome: Outcome) -> Result<(), ExitCause> {
        self.check_memory()?;
        self.record.exit_cause =
            Some(if outcome.is_function_error { ExitCause::FunctionError } else { ExitCause::Success });
        if let Some(sender) = self.outcome_sender.take() {
            let _ = sender.send(outcome);
        }
        Ok(())
    }

    fn get_crash_time(&self) -> Option<Instant> {
        Some(self.start_time? + self.faults.crash_delay?)
    }

    fn get_pause_time(&self) -> Option<Instant> {
        Some(self.start_time? + self.faults.pause_delay.filter(|_| !self.record.is_paused)?)
    }

    fn get_timeout_time(&self) -> Instant {
        let timeout = Duration::from_secs_f64(self.context.profile.launcher.worker.timeout_seconds);
        self.start_time.unwrap_or(self.spawn_time + self.faults.cold_start + Duration::from_secs(10)) + timeout
    }

    fn get_next_check_time(&self) -> Instant {
        let next_sample_time = self.resume_time.unwrap_or_else(|| {
            let interval_count = SAMPLE_EPOCH.elapsed().as_nanos() / self.sample_interval.as_nanos() + 1;
            *SAMPLE_EPOCH + Duration::from_nanos_u128(interval_count * self.sample_interval.as_nanos())
        });
        let fault_times = [self.get_crash_time(), self.get_pause_time(), Some(self.get_timeout_time())];
        fault_times.into_iter().flatten().fold(next_sample_time, Instant::min)
    }

    /// Returns why the worker must be killed, if it must.
    fn check_worker(&mut self) -> Result<(), ExitCause> {
        let now = Instant::now();
        if self.get_crash_time().is_some_and(|time| time <= now) {
            return Err(ExitCause::InjectedCrash);
        }
        if self.get_timeout_time() <= now {
            return Err(ExitCause::Timeout);
        }
        let cpu_time = self.runtime.process.read_cpu_time();
        let cpu_resume_time = self.cpu_limit.add_sample(cpu_time, now);
        if cpu_resume_time.is_some() {
            self.sample_interval = SHORT_SAMPLE_INTERVAL;
        }
        let mut resume_time = cpu_resume_time.max(self.resume_time.filter(|&time| time > now));
        if self.get_pause_time().is_some_and(|time| time <= now) {
            resume_time = resume_time.max(Some(now + self.faults.pause_duration));
            self.record.is_paused = true;
            self.context.recorder.update_counters(|counters| counters.pause_count += 1);
            self.context.recorder.record_progress(&self.record);
        }
        if resume_time.is_some() != self.resume_time.is_some() {
            self.runtime.process.send_signal(if resume_time.is_some() { Signal::SIGSTOP } else { Signal::SIGCONT });
        }
        self.resume_time = resume_time;

        if cpu_time >= self.next_memory_check_cpu_time {
            self.next_memory_check_cpu_time = cpu_time + MEMORY_CHECK_CPU_TIME;
            self.check_memory()?;
        }
        if cpu_time >= self.next_disk_check_cpu_time {
            self.next_disk_check_cpu_time = cpu_time + DISK_CHECK_CPU_TIME;
            let limit_bytes = self.context.profile.launcher.worker.temporary_disk_mb << 20;
            let used_bytes = usage::measure_temporary_disk_bytes(self.runtime.process.pid, self.directory, limit_bytes);
            self.has_filled_disk = used_bytes > FULL_DISK_LIMIT_BYTES
                && usage::read_free_disk_bytes(self.directory).is_some_and(|bytes| bytes < MIN_FREE_DISK_BYTES);
            if used_bytes > limit_bytes || self.has_filled_disk {
                return Err(ExitCause::TemporaryDiskLimit);
            }
        }
        Ok(())
    }

    fn check_memory(&mut self) -> Result<(), ExitCause> {
        let memory_bytes = usage::read_memory_bytes(self.runtime.process.pid).unwrap_or_default();
        self.record.peak_memory_bytes = self.record.peak_memory_bytes.max(memory_bytes);
        let limit_bytes = self.context.profile.launcher.worker.memory_mb << 20;
        if memory_bytes > limit_bytes { Err(ExitCause::MemoryLimit) } else { Ok(()) }
    }

    async fn finish_worker(mut self, kill_cause: Option<ExitCause>, billed_duration: Duration) -> Option<Runtime> {
        let is_idle = self.runtime.server.event_request.is_some() && self.outcome_sender.is_none();
        let is_kept = is_idle && self.context.profile.launcher.environment_idle_seconds.is_some();
        let (exit_status, cpu_time) = match is_kept {
            true => (ExitStatus::default(), self.runtime.process.read_cpu_time()),
            false => self.runtime.process.kill_and_reap().await,
        };
        let exit_cause = kill_cause.or(self.record.exit_cause).unwrap_or(ExitCause::UnexpectedExit);
        let failure = self.outcome_sender.take().map(|sender| (sender, self.describe_failure(exit_cause, exit_status)));
        let record = InvocationRecord {
            exit_unix_ms: Some(get_unix_ms()),
            exit_cause: Some(exit_cause),
            is_crashed: exit_cause == ExitCause::InjectedCrash,
            cpu_seconds: cpu_time.saturating_sub(self.initial_cpu_time).as_secs_f64(),
            ..self.record
        };
        // Lambda bills whole milliseconds, and 1,024 MB as one GB.
        let billed_seconds = (billed_duration.as_secs_f64() * 1e3).ceil() / 1e3;
        let memory_gb = self.context.profile.launcher.worker.memory_mb as f64 / 1024.0;
        self.context.recorder.record_exit(record, billed_seconds * memory_gb);
        if let Some((sender, outcome)) = failure {
            let _ = sender.send(outcome);
        }
        is_kept.then_some(self.runtime)
    }

    /// An injected crash is reported like any other, so that the engine cannot recognize it.
    fn describe_failure(&self, exit_cause: ExitCause, exit_status: ExitStatus) -> Outcome {
        let limits = &self.context.profile.launcher.worker;
        let (error_type, message) = match exit_cause {
            ExitCause::Timeout => {
                ("Sandbox.Timedout", format!("Task timed out after {:.2} seconds", limits.timeout_seconds))
            }
            ExitCause::MemoryLimit => {
                ("Runtime.OutOfMemory", format!("Runtime exceeded its memory limit of {} MB", limits.memory_mb))
            }
            ExitCause::TemporaryDiskLimit if self.has_filled_disk => (
                "Runtime.ExitError",
                format!("Temporary files left less than {} MiB of the machine's disk free", MIN_FREE_DISK_BYTES >> 20),
            ),
            ExitCause::TemporaryDiskLimit => (
                "Runtime.ExitError",
                format!("Runtime exceeded its temporary disk limit of {} MB", limits.temporary_disk_mb),
            ),
            _ => ("Runtime.ExitError", format!("Runtime exited without a response: {exit_status}")),
        };
        Outcome::from_error(error_type, &format!("RequestId: {} Error: {message}", self.record.request_id))
    }
}
