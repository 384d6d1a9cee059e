//! A handle of a worker process.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::time::Duration;

use futures::FutureExt;
use nix::sys::signal::{Signal, killpg};
use nix::time::ClockId;
use nix::unistd::Pid;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// The leader of a process group. Its ID cannot be reused before `kill_and_reap`, so signals reach no other process.
pub(super) struct WorkerProcess {
    pub pid: Pid,
    pidfd: AsyncFd<OwnedFd>,
    cpu_clock: ClockId,
}

impl WorkerProcess {
    pub fn new(pid: Pid, pidfd: OwnedFd) -> io::Result<Self> {
        // SAFETY: an `OwnedFd` keeps its descriptor open until it is dropped.
        let pidfd = unsafe { AsyncFd::register_with_interest(pidfd, Interest::READABLE)? };
        Ok(Self { pid, pidfd, cpu_clock: ClockId::pid_cpu_clock_id(pid)? })
    }

    pub fn send_signal(&self, signal: Signal) {
        // The only possible error is that the group has no process left.
        let _ = killpg(self.pid, signal);
    }

    pub fn read_cpu_time(&self) -> Duration {
        self.cpu_clock.now().map(Duration::from).unwrap_or_default()
    }

    pub fn has_exited(&self) -> bool {
        self.wait_for_exit().now_or_never().is_some()
    }

    pub async fn wait_for_exit(&self) {
        // Readiness is never cleared, and an error means that the runtime is shutting down.
        let _ = self.pidfd.readable().await;
    }

    /// Ends the process group. Returns the exit status and the CPU time, including that of reaped children.
    pub async fn kill_and_reap(&self) -> (ExitStatus, Duration) {
        self.send_signal(Signal::SIGKILL);
        self.wait_for_exit().await;
        let mut status = 0;
        // SAFETY: all-zero bytes are a valid `rusage`, and both pointers are valid during the call.
        let usage = unsafe {
            let mut usage: libc::rusage = std::mem::zeroed();
            libc::wait4(self.pid.as_raw(), &mut status, 0, &mut usage);
            usage
        };
        let convert_time = |time: libc::timeval| Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000);
        (ExitStatus::from_raw(status), convert_time(usage.ru_utime) + convert_time(usage.ru_stime))
    }
}
