//! A worker's heartbeat never protects a task that no worker runs.

use coldq_simulation::{Counters, run_schedule_with_refusals, run_seeds};

#[test]
fn random_schedules_with_refusals_in_every_phase_keep_every_promise() {
    let runs = run_seeds(0..400, |seed| run_schedule_with_refusals(seed).unwrap_or_else(|error| panic!("{error:#}")));
    let count_schedules = |has_fault: fn(&Counters) -> bool| runs.iter().filter(|run| has_fault(&run.counters)).count();
    // Each phase has its own `throttled` key, which is written late.
    assert!(count_schedules(|counters| counters.late_write_count > 0) > 100);
    assert!(count_schedules(|counters| counters.late_write_count > 0 && counters.duplicate_count > 0) > 50);
}
