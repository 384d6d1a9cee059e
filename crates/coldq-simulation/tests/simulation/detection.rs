//! A lost worker is noticed soon at any age of the query, and a live one is not replaced.

use std::time::Duration;

use coldq_runtime::Policy;
use coldq_simulation::{Shape, measure_query};
use tokio::time::sleep;

use crate::{build_workload, create_builder, run_with_seeds};

#[test]
fn pause_is_noticed_as_soon_in_an_old_query_as_in_a_young_one() {
    let mut builder = create_builder(1.5);
    builder.add_scan(40, 8);
    (0..24).for_each(|_| builder.add_direct_exchange(40));
    let workload = builder.build_workload();
    for pause_seconds in [3, 40] {
        let delays = run_with_seeds("fault-free", 4, async |world| {
            let paused_at = world.started_at + Duration::from_secs(pause_seconds);
            world.change_faults(|faults| faults.worker_pause = Some((20, paused_at)));
            measure_query(&world, &workload, Policy::default(), false).await?;
            let mut workers = world.list_workers().into_iter();
            let replacement =
                workers.find(|worker| worker.worker_index == 20 && !worker.is_helper && !worker.is_paused);
            Ok(replacement.map_or(Duration::MAX, |worker| worker.called_at - paused_at))
        });
        assert!(
            delays.iter().all(|&delay| delay < Duration::from_millis(2500)),
            "pause_seconds={pause_seconds}: {delays:?}"
        );
    }
}

/// Slow requests lengthen the workers' leases and the observers' margins. Then a third of the workers are lost at once.
#[test]
fn slow_requests_do_not_postpone_the_replacement_of_lost_workers_beyond_the_default_timeout() {
    let workload = build_workload(Shape::Aggregate, 58, 10.0);
    for (killed_indices, are_calls_broken) in [(0..20, true), (20..40, true), (0..20, false)] {
        let latencies = run_with_seeds("fault-free", 8, async |world| {
            let inject_faults = async {
                sleep(Duration::from_secs(1)).await;
                world.change_faults(|faults| faults.request_delay = Duration::from_secs(4));
                sleep(Duration::from_secs(3)).await;
                world.change_faults(|faults| faults.request_delay = Duration::ZERO);
                sleep(Duration::from_secs(5)).await;
                world.change_faults(|faults| faults.are_calls_of_killed_workers_broken = are_calls_broken);
                world.kill_workers(killed_indices.clone());
            };
            Ok(futures::join!(inject_faults, measure_query(&world, &workload, Policy::default(), false)).1?.latency)
        });
        assert!(
            latencies.iter().all(|&latency| latency < Duration::from_secs(45)),
            "killed_indices={killed_indices:?}, are_calls_broken={are_calls_broken}: {latencies:?}"
        );
    }
}

#[test]
fn roots_with_children_are_launched_first_if_concurrent_calls_overtake_each_other() {
    let workload = build_workload(Shape::Aggregate, 300, 0.1);
    let measure_mean_launch_time = |max_delay_ms| {
        let launch_times = run_with_seeds("fault-free", 12, async |world| {
            world.change_faults(|faults| faults.max_call_arrival_delay = Duration::from_millis(max_delay_ms));
            Ok(measure_query(&world, &workload, Policy::default(), false).await?.launch_time)
        });
        launch_times.iter().sum::<Duration>() / launch_times.len() as u32
    };
    let (ordered_time, shuffled_time) = (measure_mean_launch_time(0), measure_mean_launch_time(30));
    assert!(
        shuffled_time < ordered_time + Duration::from_millis(100),
        "{shuffled_time:?}, and {ordered_time:?} in order"
    );
}

#[test]
fn slow_launch_does_not_postpone_the_repetition_of_a_lost_call_beyond_the_default_timeout() {
    let workload = build_workload(Shape::Aggregate, 3, 4.0);
    for launch_seconds in [5, 15] {
        let latencies = run_with_seeds("fault-free", 4, async |world| {
            let hold_calls = |seconds: Option<u64>| {
                let end_time = seconds.map(|seconds| world.started_at + Duration::from_secs(seconds));
                world.change_faults(|faults| faults.invoke_hold = end_time.map(|time| (0, time)));
            };
            let inject_faults = async {
                hold_calls(Some(launch_seconds));
                sleep(Duration::from_secs(launch_seconds + 2)).await;
                hold_calls(Some(1000));
                world.kill_workers(0..u64::MAX);
                sleep(Duration::from_secs(2)).await;
                hold_calls(None);
            };
            Ok(futures::join!(inject_faults, measure_query(&world, &workload, Policy::default(), false)).1?.latency)
        });
        let max_latency = Duration::from_secs(2 * launch_seconds + 25);
        assert!(
            latencies.iter().all(|&latency| latency < max_latency),
            "launch_seconds={launch_seconds}: {latencies:?}"
        );
    }
}
