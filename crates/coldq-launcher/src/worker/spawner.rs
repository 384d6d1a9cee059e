//! Starts worker processes from a few permanent threads.
//!
//! `PR_SET_PDEATHSIG` must be set in the child, which makes `std::process::Command` use `fork`. That copies the node's
//! page tables and then makes every page that the node writes fault again. This module uses `clone` with
//! `CLONE_VM | CLONE_VFORK` instead, as `posix_spawn` does; see `journal/worker-spawning.md`. The threads are permanent
//! because the death signal is sent when the spawning thread ends.

use std::convert::Infallible;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::fs::{DirBuilder, File};
use std::os::fd::{FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use anyhow::Context;
use coldq_profile::WorkerLimits;
use nix::errno::Errno;
use nix::sys::resource::{Resource, setrlimit};
use nix::sys::signal::{SigHandler, SigSet, Signal, signal};
use nix::unistd::{AccessFlags, Pid};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::process::WorkerProcess;

/// A thread is blocked until its child calls `execve`, which on a busy machine includes the child's wait for a core.
const THREAD_COUNT: usize = 4;
const CHILD_STACK_BYTES: usize = 64 << 10;
/// On a crowded node, a worker gets a tenth of the scheduling weight of the store and the launcher.
const MAX_NICE_INCREMENT: c_int = 10;
/// Linux divides a thread's weight by this for each nice level.
const WEIGHT_RATIO_PER_NICE_LEVEL: f64 = 1.25;

struct SpawnRequest {
    environment: Vec<String>,
    directory: PathBuf,
    nice_increment: c_int,
    reply: oneshot::Sender<anyhow::Result<(Pid, OwnedFd)>>,
}

/// What is equal for all workers.
struct WorkerTemplate {
    /// The absolute path of the executable, followed by its arguments.
    arguments: Vec<CString>,
    limits: WorkerLimits,
    input: File,
    output: OwnedFd,
    node_pid: Pid,
}

pub(super) struct Spawner {
    requests: mpsc::Sender<SpawnRequest>,
}

impl Spawner {
    pub fn start(command: &[String], limits: WorkerLimits, output: OwnedFd) -> anyhow::Result<Self> {
        let (executable, arguments) = command.split_first().context("the worker command is empty")?;
        let executable = std::path::absolute(executable)?;
        nix::unistd::access(&executable, AccessFlags::X_OK)
            .with_context(|| format!("cannot execute the worker `{}`", executable.display()))?;
        let arguments =
            std::iter::once(executable.as_os_str().as_bytes()).chain(arguments.iter().map(String::as_bytes));
        let template = Arc::new(WorkerTemplate {
            arguments: arguments.map(CString::new).collect::<Result<_, _>>()?,
            limits,
            input: File::open("/dev/null")?,
            output,
            node_pid: Pid::this(),
        });
        let (requests, receiver) = mpsc::channel();
        let receiver = Arc::new(Mutex::new(receiver));
        for _ in 0..THREAD_COUNT {
            let (template, receiver) = (template.clone(), receiver.clone());
            std::thread::Builder::new().name("spawner".into()).spawn(move || serve_requests(&template, &receiver))?;
        }
        Ok(Self { requests })
    }

    /// Creates `directory` and starts a worker in it. `environment` has `NAME=VALUE` entries. `node_load` is the
    /// node's workers per core.
    pub async fn spawn_worker(
        &self,
        environment: Vec<String>,
        directory: PathBuf,
        node_load: f64,
    ) -> anyhow::Result<WorkerProcess> {
        let (reply, receiver) = oneshot::channel();
        self.requests
            .send(SpawnRequest { environment, directory, nice_increment: choose_nice_increment(node_load), reply })
            .ok()
            .context("no spawner thread is left")?;
        let (pid, pidfd) = receiver.await??;
        WorkerProcess::new(pid, pidfd).context("cannot watch the worker process").inspect_err(|_| kill_and_wait(pid))
    }
}

fn serve_requests(template: &WorkerTemplate, receiver: &Mutex<mpsc::Receiver<SpawnRequest>>) {
    // A child shares the node's memory, so it must not run one of the node's signal handlers.
    SigSet::all().thread_block().expect("blocking signals cannot fail");
    let mut stack = vec![0u128; CHILD_STACK_BYTES / size_of::<u128>()];
    loop {
        let Ok(SpawnRequest { environment, directory, nice_increment, reply }) = receiver.lock().recv() else { return };
        let process = spawn_process(template, environment, &directory, &mut stack);
        let _ = reply.send(process.inspect(|&(pid, _)| lower_priority(pid, nice_increment)));
    }
}

/// Divides the weight of a process among the workers that share a core. Many workers then cannot starve the nodes, and
/// other programs cannot starve a few workers. A nice value cannot be lowered again without privileges.
fn choose_nice_increment(node_load: f64) -> c_int {
    (node_load.log(WEIGHT_RATIO_PER_NICE_LEVEL).round() as c_int).clamp(0, MAX_NICE_INCREMENT)
}

/// The memory through which the parent passes parameters to the child, and the child reports a failure.
struct ChildContext<'a> {
    template: &'a WorkerTemplate,
    directory: &'a CStr,
    argument_pointers: &'a [*const c_char],
    environment_pointers: &'a [*const c_char],
    error: Option<Errno>,
}

fn spawn_process(
    template: &WorkerTemplate,
    environment: Vec<String>,
    directory: &Path,
    stack: &mut [u128],
) -> anyhow::Result<(Pid, OwnedFd)> {
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory)
        .with_context(|| format!("cannot create `{}`", directory.display()))?;
    let environment: Vec<_> = environment.into_iter().map(CString::new).collect::<Result<_, _>>()?;
    let list_pointers = |strings: &[CString]| {
        strings.iter().map(|string| string.as_ptr()).chain([std::ptr::null()]).collect::<Vec<_>>()
    };
    let mut context = ChildContext {
        template,
        directory: &CString::new(directory.as_os_str().as_bytes())?,
        argument_pointers: &list_pointers(&template.arguments),
        environment_pointers: &list_pointers(&environment),
        error: None,
    };
    let flags = libc::CLONE_VM | libc::CLONE_VFORK | libc::CLONE_PIDFD | libc::SIGCHLD;
    let mut pidfd: c_int = -1;
    // SAFETY: `CLONE_VFORK` suspends this thread until the child calls `execve` or exits, so the child has exclusive
    // use of `stack`, `context` and this thread's `errno`. The child only makes system calls.
    let result = unsafe {
        libc::clone(run_child, stack.as_mut_ptr_range().end.cast(), flags, (&raw mut context).cast(), &raw mut pidfd)
    };
    let pid = Pid::from_raw(Errno::result(result).context("clone failed")?);
    // SAFETY: the successful `clone` stored a new descriptor that nothing else owns.
    let pidfd = unsafe { OwnedFd::from_raw_fd(pidfd) };
    if let Some(error) = context.error {
        kill_and_wait(pid);
        return Err(error).with_context(|| format!("cannot execute {:?}", template.arguments[0]));
    }
    Ok((pid, pidfd))
}

/// Makes the worker yield the CPU to the nodes, and be the kernel's first choice when the machine runs out of memory.
/// Doing this before `execve` would make the spawning thread wait behind all running workers.
fn lower_priority(pid: Pid, nice_increment: c_int) {
    // SAFETY: the calls take no pointers.
    unsafe {
        let nice_value = libc::getpriority(libc::PRIO_PROCESS, 0) + nice_increment;
        libc::setpriority(libc::PRIO_PGRP, pid.as_raw() as libc::id_t, nice_value);
    }
    // This fails only if the worker has already exited.
    let _ = std::fs::write(format!("/proc/{pid}/oom_score_adj"), "1000");
}

extern "C" fn run_child(context: *mut c_void) -> c_int {
    // SAFETY: `spawn_process` passes its `ChildContext` and is suspended while the child uses it.
    let context = unsafe { &mut *context.cast::<ChildContext>() };
    let Err(error) = execute_worker(context);
    context.error = Some(error);
    127
}

/// Runs in the child. It must not allocate, lock or panic.
fn execute_worker(context: &ChildContext) -> Result<Infallible, Errno> {
    let WorkerTemplate { limits, input, output, node_pid, .. } = context.template;
    nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
    if Pid::parent() != *node_pid {
        return Err(Errno::ESRCH);
    }
    nix::unistd::setpgid(Pid::from_raw(0), Pid::from_raw(0))?;
    nix::unistd::dup2_stdin(input)?;
    nix::unistd::dup2_stdout(output)?;
    nix::unistd::dup2_stderr(output)?;
    nix::unistd::chdir(context.directory)?;
    for (resource, limit) in [
        (Resource::RLIMIT_NOFILE, limits.file_descriptor_count),
        (Resource::RLIMIT_FSIZE, limits.temporary_disk_mb << 20),
        (Resource::RLIMIT_CORE, 0),
    ] {
        setrlimit(resource, limit, limit)?;
    }
    // With SIGXFSZ ignored, a write past the file size limit returns an error, as on a full disk.
    for (signal_number, handler) in [
        (Signal::SIGPIPE, SigHandler::SigDfl),
        (Signal::SIGINT, SigHandler::SigDfl),
        (Signal::SIGTERM, SigHandler::SigDfl),
        (Signal::SIGXFSZ, SigHandler::SigIgn),
    ] {
        // SAFETY: no handler function is installed, and the child has its own signal dispositions.
        unsafe { signal(signal_number, handler)? };
    }
    SigSet::empty().thread_set_mask()?;
    let (arguments, environment) = (context.argument_pointers.as_ptr(), context.environment_pointers.as_ptr());
    // SAFETY: both arrays are null-terminated lists of C strings, and the first argument is the executable's path.
    unsafe { libc::execve(*arguments, arguments, environment) };
    Err(Errno::last())
}

fn kill_and_wait(pid: Pid) {
    let _ = nix::sys::signal::kill(pid, Signal::SIGKILL);
    let _ = nix::sys::wait::waitpid(pid, None);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nice_increment_grows_with_the_workers_per_core() {
        assert_eq!([0.03, 1.0, 2.0, 4.0, 10.0, 60.0].map(choose_nice_increment), [0, 0, 3, 6, 10, 10]);
    }
}
