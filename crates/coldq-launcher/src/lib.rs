//! A Lambda-compatible function launcher: the Invoke API in front, the Runtime API behind, and one new process per
//! invocation.
//!
//! Every node has three parts. The front (`front`) accepts calls and owns them until they complete. It asks a
//! scheduler (`placement`) for the least loaded machine, and sends the payload directly to that machine's executor
//! (`worker`). Nodes call each other over authenticated HTTP/2 connections (`peer`).

mod front;
mod health;
mod http_server;
mod invocation;
mod node;
mod peer;
mod placement;
mod status;
mod worker;

pub use front::{FUNCTION_COUNT, STATUS_PATH, format_function_name};
pub use invocation::InvocationType;
pub use node::{LauncherArgs, StoreStatusSource, run_launcher_node};
pub use status::{ClusterStatus, Counters, ExitCause, InvocationRecord, LauncherStatus, NodeSummary};
