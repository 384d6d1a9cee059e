//! A worker's heartbeat never protects a task that no worker runs.

use coldq_runtime::Policy;
use coldq_simulation::{
    Counters, check_liveness, measure_query, run_schedule_with_refusals, run_seeds, run_simulation,
};

use crate::create_builder;
use crate::overload::create_profile;

#[test]
fn random_schedules_with_refusals_in_every_phase_keep_every_promise() {
    let runs = run_seeds(0..400, |seed| run_schedule_with_refusals(seed).unwrap_or_else(|error| panic!("{error:#}")));
    let count_schedules = |has_fault: fn(&Counters) -> bool| runs.iter().filter(|run| has_fault(&run.counters)).count();
    // Each phase has its own `throttled` key, which is written late.
    assert!(count_schedules(|counters| counters.late_write_count > 0) > 100);
    assert!(count_schedules(|counters| counters.late_write_count > 0 && counters.duplicate_count > 0) > 50);
}

/// Every call runs twice. A root that loses a commit to its duplicate leaves its later tasks to that, which may crash.
#[test]
fn superseded_worker_with_children_does_not_protect_its_later_tasks() {
    let mut builder = create_builder(3.0);
    builder.add_scan(130, 4);
    (0..2).for_each(|_| builder.add_direct_exchange(130));
    let workload = builder.build_workload();
    run_seeds(0..8, |seed| {
        let profile = create_profile(|profile| {
            let faults = &mut profile.launcher.faults;
            (faults.duplicate_probability, faults.duplicate_window_seconds) = (1.0, 0.0);
            // A short pause lets the invocation without the heartbeat commit first.
            (faults.pause_probability, faults.pause_window_seconds) = (0.5, 3.0);
            (faults.pause_min_seconds, faults.pause_max_seconds) = (0.2, 0.5);
            (faults.crash_probability, faults.crash_window_seconds) = (0.3, 8.0);
        });
        let result = run_simulation(profile, seed, async |world| {
            tokio::select! {
                biased;
                result = measure_query(&world, &workload, Policy::default(), false) => result.map(drop),
                error = check_liveness(&world) => Err(error),
            }
        });
        result.unwrap_or_else(|error| panic!("seed={seed}: {error:#}"));
    });
}
