//! Tests of the runtime on the simulated cloud. Times in them are simulated, and so the same on every machine.

mod admission;
mod client_links;
mod clocks;
mod commit_lists;
mod costs;
mod decisions;
mod detection;
mod diagnosis;
mod division;
mod downloads;
mod failures;
mod known_issues;
mod late_writes;
mod launches;
mod limits;
mod liveness;
mod memory;
mod overload;
mod recovery;
mod resources;
mod scenarios;
mod schedules;
mod stalled_writes;
mod suspension;
mod watchdog;
mod watchdog_calls;
mod waves;

use std::sync::Arc;

use coldq_profile::Profile;
use coldq_simulation::{GraphBuilder, Shape, Workload, World, run_seeds, run_simulation};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn build_workload(shape: Shape, worker_count: u32, cpu_seconds: f64) -> Workload {
    create_builder(cpu_seconds).build_shape(shape, worker_count, 2)
}

fn create_builder(cpu_seconds: f64) -> GraphBuilder {
    let mut builder = GraphBuilder::default();
    (builder.cpu_seconds, builder.duration_spread) = (cpu_seconds, 0.1);
    builder
}

/// Runs `test` under a built-in profile, once for each seed below `seed_count`.
fn run_with_seeds<T: Send>(
    profile_name: &str,
    seed_count: u64,
    test: impl AsyncFn(Arc<World>) -> anyhow::Result<T> + Sync,
) -> Vec<T> {
    run_seeds(0..seed_count, |seed| {
        let result = run_simulation(Profile::load(profile_name).unwrap(), seed, &test);
        result.unwrap_or_else(|error| panic!("profile={profile_name}, seed={seed}: {error:#}"))
    })
}
