//! Runs a [`coldq_protocol::StageGraph`] on function workers, with the object store as their only shared state.
//!
//! Correctness rests on two conditional writes: one commit key for each task, and one outcome key for each query.
//! Everything else (heartbeats, claims, backups) only decides who attempts a task and when. `docs/protocol.md` gives
//! the rules.

mod admission;
mod call_log;
mod client;
mod client_lease;
mod commit_object;
mod cost_limit;
mod diagnosis;
mod error;
mod failure_detector;
mod final_usage;
mod heartbeat;
mod launch_limit;
mod outcome;
mod plan;
mod platform;
mod policy;
mod query;
mod report;
mod result_files;
mod scratch;
mod supervisor;
mod usage_ledger;
mod worker;
mod worker_census;

pub use client::{
    GarbageReport, HistoryEntry, HistoryFilter, QueryClient, QueryHandle, QueryProgress, QueryRequest, ResultStream,
    StageProgress,
};
pub use error::RuntimeError;
pub use platform::Platform;
pub use policy::Policy;
pub use worker::{Stopwatch, run_invocation};
