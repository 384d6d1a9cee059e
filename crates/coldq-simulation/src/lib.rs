//! Runs the real client and worker code of `coldq-runtime` on a simulated clock, store and launcher.
//!
//! Everything runs on one thread under Tokio's paused clock, and every random choice comes from one seed, so a schedule
//! repeats exactly. The store and the launcher follow a profile's latencies, limits and faults.

mod bugs;
mod checks;
mod executor;
mod graphs;
mod launcher;
mod machine;
mod measurement;
mod process;
mod processor;
mod scaled;
mod scan_progress;
mod scenarios;
mod schedule;
mod store;
mod world;

pub use bugs::InjectedBug;
pub use checks::{check_liveness, check_result, check_store_after_gc};
pub use executor::TaskFailure;
pub use graphs::{GraphBuilder, Shape, Workload};
pub use machine::NetworkCosts;
pub use measurement::{Measurement, measure_query};
pub use scaled::{Division, QueryModel, ScaledWorkload, StageModel};
pub use scenarios::{Cluster, QueryRun, Scenario, ScenarioRun, StageEnds, Traffic, list_scenarios};
pub use schedule::{
    ScheduleSummary, run_schedule, run_schedule_in_waves, run_schedule_with_policy, run_schedule_with_refusals,
    run_seeds, run_seeds_on_threads,
};
pub use world::{Counters, Faults, WorkerRecord, World, run_simulation};
