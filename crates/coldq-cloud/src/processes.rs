//! The node processes of this machine. A node that exits stays down.

use std::fs::File;
use std::process::Stdio;
use std::sync::mpsc;

use anyhow::Context;
use nix::errno::Errno;
use nix::sys::signal::Signal;
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;
use tokio::process::{Child, Command};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::layout::NodeDescription;

/// The processes are killed when this value is dropped or this process dies. The drop returns when they have exited.
pub(crate) struct NodeProcesses {
    pub pids: Vec<u32>,
    /// Each task reaps one node and describes its exit.
    watchers: JoinSet<String>,
    stop_token: CancellationToken,
    /// Keeps the spawning thread alive. When it ends, the kernel sends its children their death signal.
    _thread_guard: mpsc::Sender<()>,
    /// It must be dropped after `_thread_guard`.
    _exit_guard: ExitGuard,
}

/// Its drop waits for the exit of the nodes with these IDs, which lock their directories until then.
struct ExitGuard(Vec<u32>);

impl Drop for ExitGuard {
    fn drop(&mut self) {
        // Tokio reaps the nodes. The call fails with `ECHILD` for one that it has reaped already.
        let flags = WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT;
        for &pid in &self.0 {
            while waitid(Id::Pid(Pid::from_raw(pid.cast_signed())), flags) == Err(Errno::EINTR) {}
        }
    }
}

impl NodeProcesses {
    /// Blocks, so that no cancellation can leave a node without an owner.
    pub fn spawn_nodes(nodes: &[NodeDescription]) -> anyhow::Result<Self> {
        let (thread_guard, guard_receiver) = mpsc::channel();
        let (children_sender, children_receiver) = mpsc::channel();
        let (runtime, thread_nodes) = (tokio::runtime::Handle::current(), nodes.to_vec());
        std::thread::Builder::new().name("node-parent".into()).spawn(move || {
            let _runtime_guard = runtime.enter();
            let _ = children_sender.send(thread_nodes.iter().map(spawn_node).collect::<anyhow::Result<Vec<_>>>());
            let _ = guard_receiver.recv();
        })?;
        let children = children_receiver.recv()??;
        let pids: Vec<_> = children.iter().filter_map(Child::id).collect();
        let stop_token = CancellationToken::new();
        let watch_child = |(child, node)| watch_node(child, node, stop_token.clone());
        let watchers = children.into_iter().zip(nodes.to_vec()).map(watch_child).collect();
        Ok(Self { pids: pids.clone(), watchers, stop_token, _thread_guard: thread_guard, _exit_guard: ExitGuard(pids) })
    }

    /// Describes the next node that exits.
    pub async fn wait_for_exit(&mut self) -> String {
        match self.watchers.join_next().await {
            Some(description) => description.unwrap_or_else(|error| error.to_string()),
            None => std::future::pending().await,
        }
    }

    /// Nodes keep no acknowledged state in memory only, so they need no orderly shutdown.
    pub async fn kill_nodes(self) {
        self.stop_token.cancel();
        self.watchers.join_all().await;
    }
}

fn spawn_node(node: &NodeDescription) -> anyhow::Result<Child> {
    let log = File::options().create(true).append(true).open(&node.log_file)?;
    let mut command = Command::new(&node.command[0]);
    // Its own process group keeps a terminal's SIGINT from the node.
    command.args(&node.command[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
    let parent_pid = Pid::this();
    // SAFETY: the closure only makes system calls.
    unsafe {
        command.pre_exec(move || {
            nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
            if Pid::parent() == parent_pid { Ok(()) } else { Err(Errno::ESRCH.into()) }
        });
    }
    command.spawn().with_context(|| format!("cannot start `{}`", node.command[0]))
}

async fn watch_node(mut child: Child, node: NodeDescription, stop_token: CancellationToken) -> String {
    let Some(status) = stop_token.run_until_cancelled(child.wait()).await else {
        let _ = child.kill().await;
        return format!("node {} was stopped", node.endpoint);
    };
    let status = status.map_or_else(|error| error.to_string(), |status| status.to_string());
    tracing::warn!(role = ?node.role, endpoint = node.endpoint, "node exited ({status}) and is not restarted");
    let log = std::fs::read_to_string(&node.log_file).unwrap_or_default();
    let last_line = log.lines().next_back().unwrap_or_default();
    format!("node {} exited ({status}); the last line of `{}` is: {last_line}", node.endpoint, node.log_file.display())
}
