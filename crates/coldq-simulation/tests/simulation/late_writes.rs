//! A PUT that the store runs after the deletion of scratch is deleted by its writer.

use std::time::Duration;

use anyhow::ensure;
use coldq_runtime::Policy;
use coldq_simulation::{Shape, Workload, measure_query, run_seeds, run_simulation};

use crate::overload::create_profile;
use crate::{build_workload, run_with_seeds};

/// Delays the first PUT of each key of `kind`. Its hedge, if it gets one, is prompt.
pub fn check_late_writes(kind: &'static str, delay_ms: u64, workload: &Workload, is_detached: bool) {
    let write_counts = run_with_seeds("fault-free", 8, async |world| {
        world.change_faults(|faults| faults.late_write = Some((kind, Duration::from_millis(delay_ms))));
        let run = measure_query(&world, workload, Policy::default(), is_detached).await?;
        let locations = world.list_scratch_objects();
        ensure!(locations.is_empty(), "kind={kind}, delay_ms={delay_ms}, locations={locations:?}");
        Ok(run.counters.late_write_count)
    });
    assert!(write_counts.iter().any(|&count| count > 0), "no PUT was delayed: kind={kind}");
}

#[test]
fn late_claim_of_a_stolen_task_leaves_no_scratch() {
    let workload = build_workload(Shape::Shuffle, 25, 0.05);
    let write_counts = run_seeds(0..16, |seed| {
        let profile = create_profile(|profile| profile.launcher.faults.slow_probability = 0.2);
        run_simulation(profile, seed, async |world| {
            world.change_faults(|faults| faults.late_write = Some(("claim", Duration::from_millis(900))));
            let run = measure_query(&world, &workload, Policy::default(), false).await.unwrap();
            assert_eq!(world.list_scratch_objects(), [], "seed={seed}");
            run.counters.late_write_count
        })
    });
    assert!(write_counts.iter().any(|&count| count > 0), "no task was stolen");
}

#[test]
fn late_writes_of_workers_leave_no_scratch() {
    let workloads = [build_workload(Shape::Shuffle, 25, 0.1), build_workload(Shape::Aggregate, 4, 0.1)];
    for kind in ["heartbeat", "commit", "cleanup"] {
        workloads.iter().for_each(|workload| check_late_writes(kind, 900, workload, false));
    }
}

#[test]
fn late_writes_of_a_client_leave_no_scratch() {
    check_late_writes("client", 1800, &build_workload(Shape::Aggregate, 4, 0.6), false);
    check_late_writes("running", 1800, &build_workload(Shape::Aggregate, 130, 0.01), false);
    check_late_writes("watchdog", 1800, &build_workload(Shape::Aggregate, 4, 0.6), true);
}

/// Delays the first PUT of each key of `kind` by 5 s, which is longer than a worker waits after the outcome. Asserts that
/// only those keys are left, and returns the longest time from the outcome until a worker's exit.
fn measure_exit_delay(kind: &'static str) -> Duration {
    // Only a slow worker's task is claimed.
    let cases = match kind {
        "claim" => vec![(build_workload(Shape::Shuffle, 25, 0.05), 0.2, 16)],
        _ => {
            vec![(build_workload(Shape::Shuffle, 25, 0.1), 0.0, 8), (build_workload(Shape::Aggregate, 4, 0.1), 0.0, 8)]
        }
    };
    let exit_delays = cases.into_iter().flat_map(|(workload, slow_probability, seed_count)| {
        let runs = run_seeds(0..seed_count, |seed| {
            let profile = create_profile(|profile| profile.launcher.faults.slow_probability = slow_probability);
            run_simulation(profile, seed, async |world| {
                world.change_faults(|faults| faults.late_write = Some((kind, Duration::from_secs(5))));
                let run = measure_query(&world, &workload, Policy::default(), false).await.unwrap();
                let (mut locations, late_locations) = (world.list_scratch_objects(), world.list_late_locations());
                locations.retain(|location| !late_locations.contains(location));
                assert_eq!(locations, [], "keys without a delay are left: kind={kind}, seed={seed}");
                run
            })
        });
        assert!(runs.iter().any(|run| run.counters.late_write_count > 0), "no PUT was delayed: kind={kind}");
        runs.into_iter().map(|run| run.max_exit_delay)
    });
    exit_delays.max().unwrap()
}

#[test]
fn unanswered_write_delays_no_exit_and_leaves_only_its_key() {
    for kind in ["claim", "heartbeat", "commit", "cleanup"] {
        let exit_delay = measure_exit_delay(kind);
        assert!(exit_delay < Duration::from_secs(2), "kind={kind}, exit_delay={exit_delay:?}");
    }
}
