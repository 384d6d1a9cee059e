//! Overload may slow a query down, but must neither multiply its workers nor defeat its cost limit.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coldq_profile::Profile;
use coldq_protocol::{FailureKind, Outcome};
use coldq_runtime::{Policy, QueryRequest};
use coldq_simulation::{Faults, GraphBuilder, Shape, Workload, World, measure_query, run_seeds, run_simulation};
use tokio::time::sleep;

use crate::{build_workload, create_builder, run_with_seeds};

const WORKER_COUNT: u32 = 140;

/// Ten workers share each core, and a store request then takes seconds.
fn congest_machines(world: &World, delay_ms: u64) {
    world.limit_machines(WORKER_COUNT as usize / 20, 1.0);
    world.change_faults(|faults| faults.congestion_delay = Duration::from_millis(delay_ms));
}

/// Runs a query that cannot finish, and waits for its last worker.
async fn run_endless_query(world: &Arc<World>, cost_limit_dollars: Option<f64>, is_detached: bool) -> Result<Outcome> {
    let request = QueryRequest { cost_limit_dollars, is_detached, ..world.create_request(Duration::from_secs(300)) };
    let graph = build_workload(Shape::Aggregate, WORKER_COUNT, 600.0).graph;
    let mut handle = world.start_client().submit_query(request, &graph).await?;
    if is_detached {
        let query_id = handle.get_record().query_id;
        drop(handle);
        world.wait_until_idle().await;
        handle = world.start_client().open_query(query_id).await?;
    }
    let outcome = handle.wait_for_outcome().await?;
    world.wait_until_idle().await;
    Ok(outcome)
}

#[test]
fn congestion_does_not_multiply_workers() {
    let workload = build_workload(Shape::Aggregate, WORKER_COUNT, 3.0);
    // At the longer delay, many requests time out, so some workers exit as in an outage and are replaced.
    for (delay_ms, max_invocation_count) in [(150, WORKER_COUNT * 3 / 2), (400, WORKER_COUNT * 5 / 2)] {
        run_with_seeds("standard", 2, async |world| {
            congest_machines(&world, delay_ms);
            let counters = measure_query(&world, &workload, Policy::default(), false).await?.counters;
            ensure!(counters.usage.invocation_count < max_invocation_count.into(), "counters={counters:?}");
            ensure!(counters.max_running_worker_count < WORKER_COUNT * 5 / 4, "counters={counters:?}");
            Ok(())
        });
    }
}

#[test]
fn invocations_are_bounded_if_every_worker_looks_lost() {
    check_invocation_bound(false);
}

#[test]
fn invocations_are_bounded_if_every_worker_looks_lost_after_its_first_heartbeat() {
    check_invocation_bound(true);
}

fn check_invocation_bound(is_first_heartbeat_stored: bool) {
    run_with_seeds("fault-free", 2, async |world| {
        world.change_faults(|faults| {
            (faults.are_heartbeats_lost, faults.is_first_heartbeat_stored) = (true, is_first_heartbeat_stored)
        });
        run_endless_query(&world, None, false).await?;
        let counters = world.get_counters();
        let worker_count = u64::from(WORKER_COUNT);
        ensure!(
            (worker_count..=worker_count * 5 / 4 + 61).contains(&counters.replacement_count),
            "counters={counters:?}"
        );
        ensure!(counters.usage.invocation_count == worker_count + counters.replacement_count, "counters={counters:?}");
        Ok(())
    });
}

#[test]
fn cost_limit_holds_while_heartbeats_are_late_or_lost() {
    check_cost_limits(&[(false, 0.2), (false, 0.5), (true, 0.1), (true, 0.3)], false);
}

#[test]
fn cost_limit_holds_while_heartbeats_after_the_first_are_lost() {
    check_cost_limits(&[(true, 0.1), (true, 0.3)], true);
}

fn check_cost_limits(cases: &[(bool, f64)], is_first_heartbeat_stored: bool) {
    for &(are_heartbeats_lost, limit_dollars) in cases {
        for is_detached in [false, true] {
            run_with_seeds("standard", 2, async |world| {
                congest_machines(&world, if are_heartbeats_lost { 0 } else { 400 });
                world.change_faults(|faults| faults.is_first_heartbeat_stored = is_first_heartbeat_stored);
                // A detached query is submitted once a coordinator has stored a heartbeat.
                let lose_heartbeats = async {
                    sleep(Duration::from_secs(is_detached.into())).await;
                    world.change_faults(|faults| faults.are_heartbeats_lost = are_heartbeats_lost);
                };
                let ((), outcome) =
                    futures::join!(lose_heartbeats, run_endless_query(&world, Some(limit_dollars), is_detached));
                let (result, ratio) =
                    (outcome?.result, world.get_counters().usage.compute_cost_dollars() / limit_dollars);
                ensure!(result.is_err_and(|failure| failure.kind == FailureKind::CostLimit));
                ensure!(
                    (0.8..1.4).contains(&ratio),
                    "ratio={ratio}, limit_dollars={limit_dollars}, is_detached={is_detached}"
                );
                Ok(())
            });
        }
    }
}

pub fn create_profile(change: impl FnOnce(&mut Profile)) -> Profile {
    let mut profile = Profile::load("fault-free").unwrap();
    change(&mut profile);
    profile
}

fn limit_worker_links(profile: &mut Profile, mib_per_second: f64) {
    let bandwidth = profile.store.bandwidth.as_mut().unwrap();
    (bandwidth.worker_mib_per_second, bandwidth.worker_burst_mib) = (mib_per_second, 0.1);
}

pub fn simulate<T>(profile: Profile, test: impl AsyncFnOnce(Arc<World>) -> Result<T>) -> T {
    run_simulation(profile, 0, test).unwrap()
}

#[test]
fn worker_that_waits_for_a_congested_store_is_not_replaced() {
    let count_replacements = |delay_ms| {
        simulate(create_profile(|_| {}), async |world| {
            world.limit_machines(2, 1.0);
            world.change_faults(|faults| faults.congestion_delay = Duration::from_millis(delay_ms));
            let workload = build_workload(Shape::Aggregate, 40, 1.0);
            Ok(measure_query(&world, &workload, Policy::default(), false).await?.counters.replacement_count)
        })
    };
    assert_eq!(count_replacements(0), 0, "control");
    assert_eq!(count_replacements(200), 0, "healthy workers were replaced");
}

/// Each scan task writes 128 rows of `row_bytes`. Consumer 0 reads 9/16 of that, and each of the other seven 1/16.
fn build_exchange_workload(scan_task_count: u32, row_bytes: usize) -> Workload {
    let mut builder: GraphBuilder = create_builder(0.1);
    builder.padding_length = row_bytes;
    builder.add_scan(scan_task_count, 128);
    builder.padding_length = 0;
    builder.add_direct_exchange(8);
    builder.add_direct_exchange(1);
    builder.build_workload()
}

#[test]
fn downloading_worker_exits_within_2_seconds_of_a_cancellation() {
    let workload = build_exchange_workload(8, 64 << 10);
    let measure_exit_delay = |cancellation_seconds| {
        simulate(create_profile(|profile| limit_worker_links(profile, 4.0)), async |world| {
            let handle = world
                .start_client()
                .submit_query(world.create_request(Duration::from_secs(100)), &workload.graph)
                .await?;
            sleep(Duration::from_secs(cancellation_seconds)).await;
            ensure!(handle.cancel_query().await?.result.is_err(), "the query ended before its cancellation");
            world.wait_until_idle().await;
            let exit_time = world.list_workers().iter().map(|worker| worker.exited_at).max().context("no worker")?;
            Ok(exit_time - world.get_outcome_time(handle.get_record().query_id).context("no outcome")?)
        })
    };
    // The scan tasks upload for 2 s, and then the downloads begin.
    assert!(measure_exit_delay(1) < Duration::from_secs(2), "control");
    let delay = measure_exit_delay(4);
    assert!(delay < Duration::from_secs(2), "a worker exited late: delay={delay:?}");
}

#[derive(Debug)]
pub struct ConsumerDelay {
    /// From the end of the median consumer.
    pub tail_ms: u32,
    /// The number of slow invocations of its worker.
    slow_count: u32,
    slow_helper_count: u32,
}

pub fn measure_consumers(slow_probability: f64, are_replacements_fast: bool, seed: u64) -> Vec<ConsumerDelay> {
    measure_consumers_with_faults(slow_probability, seed, Policy::default(), |faults| {
        faults.are_replacements_fast = are_replacements_fast
    })
}

/// Returns the longest tail in three runs, in which one consumer and its first `slow_backup_count` backups are slow.
pub fn measure_max_tail_ms(slow_backup_count: u32, replaces_stragglers: bool) -> u32 {
    let runs = run_seeds(0..3, |seed| {
        // A waiting coordinator would otherwise run the task before any backup ends.
        let policy = Policy { steals_overdue_tasks: false, replaces_stragglers, ..Policy::default() };
        measure_consumers_with_faults(0.0, seed, policy, |faults| {
            (faults.slow_worker_index, faults.slow_backup_count) = (Some(4), slow_backup_count)
        })
    });
    let consumers = || runs.iter().flatten();
    assert!(
        consumers().any(|consumer| consumer.slow_count + consumer.slow_helper_count == 1 + slow_backup_count),
        "no fault occurred: {runs:?}"
    );
    consumers().map(|consumer| consumer.tail_ms).max().unwrap()
}

/// A consumer reads its 7.7 MB in 1.2 s, and a slow one in 12 s. The uploads are too short to show a slow link.
fn measure_consumers_with_faults(
    slow_probability: f64,
    seed: u64,
    policy: Policy,
    change_faults: impl FnOnce(&mut Faults),
) -> Vec<ConsumerDelay> {
    let workload = build_exchange_workload(200, 3 << 10);
    let profile = create_profile(|profile| {
        limit_worker_links(profile, 6.0);
        profile.launcher.faults.slow_probability = slow_probability;
    });
    let policy = Policy { max_resident_count: 0, ..policy };
    let (run, workers) = run_simulation(profile, seed, async |world| {
        world.change_faults(change_faults);
        (measure_query(&world, &workload, policy, false).await, world.list_workers())
    });
    let attempts = run.unwrap().statistics.attempts;
    let consumers = attempts.iter().filter(|attempt| attempt.stage_index == 1 && attempt.task_index > 0);
    let mut finish_times = Vec::from_iter(consumers.clone().map(|attempt| attempt.finish_ms));
    finish_times.sort_unstable();
    let median_ms = finish_times[finish_times.len() / 2];
    Vec::from_iter(consumers.map(|attempt| {
        // A helper of stage 0 runs a piece of a scan, and no attempt of the consumer.
        let slow_workers = workers.iter().filter(|worker| {
            worker.worker_index == u64::from(attempt.task_index)
                && worker.is_slow
                && worker.helped_stage_index != Some(0)
        });
        let count_workers =
            |is_helper| slow_workers.clone().filter(|worker| worker.is_helper == is_helper).count() as u32;
        ConsumerDelay {
            tail_ms: attempt.finish_ms.saturating_sub(median_ms),
            slow_count: count_workers(false),
            slow_helper_count: count_workers(true),
        }
    }))
}

#[test]
fn exchange_task_on_a_slow_link_is_backed_up() {
    assert!(measure_consumers(0.0, false, 0).iter().all(|consumer| consumer.tail_ms < 1000), "control");
    let runs = Vec::from_iter((0..12).map(|seed| measure_consumers(0.15, true, seed)));
    // A consumer's input is ready within 1 s of its peers', so a longer tail shows that a slow worker ran it.
    let slow_run_count = runs.iter().filter(|run| run.iter().any(|consumer| consumer.tail_ms > 1000)).count();
    assert!(slow_run_count >= 3, "too few runs have a slow consumer: {runs:?}");
    assert!(
        runs.iter().flatten().all(|consumer| consumer.tail_ms < if consumer.slow_count > 0 { 5000 } else { 1000 }),
        "a slow consumer was not backed up in time: {runs:?}"
    );
}

#[test]
fn slow_backup_of_an_exchange_task_is_backed_up() {
    let runs = Vec::from_iter((0..12).map(|seed| measure_consumers(0.15, false, seed)));
    let is_delayed = |consumer: &ConsumerDelay| consumer.slow_count == 1 && consumer.tail_ms > 1000;
    assert!(runs.iter().filter(|run| run.iter().any(is_delayed)).count() >= 3, "too few slow consumers: {runs:?}");
    // A backup that is slow too gets more time before its own backup.
    let compute_max_tail_ms =
        |consumer: &ConsumerDelay| if consumer.slow_count > 0 { 5000 + 2000 * (consumer.slow_count - 1) } else { 1000 };
    assert!(
        runs.iter().flatten().all(|consumer| consumer.tail_ms < compute_max_tail_ms(consumer)),
        "a slow consumer was not backed up in time: {runs:?}"
    );
}

#[test]
fn exchange_task_with_slow_backups_ends_within_5_seconds_of_its_peers() {
    let measure_max_tail_ms = |are_replacements_fast| {
        let consumers = (0..12).flat_map(|seed| measure_consumers(0.15, are_replacements_fast, seed));
        consumers.map(|consumer| consumer.tail_ms).max().unwrap()
    };
    assert!(measure_max_tail_ms(true) < 5000, "control");
    assert!(measure_max_tail_ms(false) < 5000, "a slow consumer was not backed up in time");
}

#[test]
fn exchange_task_with_up_to_three_slow_backups_ends_within_5_seconds_of_its_peers() {
    for (slow_backup_count, replaces_stragglers) in [(0, true), (1, true), (2, true), (3, true), (1, false), (3, false)]
    {
        let tail_ms = measure_max_tail_ms(slow_backup_count, replaces_stragglers);
        assert!(
            tail_ms < 5000,
            "slow_backup_count={slow_backup_count}, replaces_stragglers={replaces_stragglers}: tail_ms={tail_ms}"
        );
    }
}

#[test]
fn only_task_of_a_stage_is_backed_up_on_a_slow_link() {
    let mut builder = create_builder(0.1);
    builder.padding_length = 3 << 10;
    builder.add_scan(200, 128);
    builder.padding_length = 0;
    builder.add_direct_exchange(1);
    let workload = builder.build_workload();
    // The last task reads its 79 MB in 4 s, and on a slow link in 38 s.
    let run_query = |slow_worker_index| {
        simulate(create_profile(|profile| limit_worker_links(profile, 20.0)), async |world| {
            world.change_faults(|faults| faults.slow_worker_index = slow_worker_index);
            measure_query(&world, &workload, Policy { races_final_task: false, ..Policy::default() }, false).await
        })
    };
    let control = run_query(None);
    assert!(
        control.latency < Duration::from_secs(6) && control.counters.replacement_count == 0,
        "{:?}",
        control.counters
    );
    let last_attempt = control.statistics.attempts.iter().find(|attempt| attempt.stage_index == 1).unwrap();
    let run = run_query(Some(last_attempt.worker_index.into()));
    assert!(run.latency < Duration::from_secs(20), "latency={:?}", run.latency);
}

#[test]
fn workers_that_exit_for_the_cost_limit_do_not_fail_the_query_far_below_it() {
    let limit_dollars = 0.5;
    run_with_seeds("standard", 12, async |world| {
        congest_machines(&world, 400);
        let failure =
            run_endless_query(&world, Some(limit_dollars), false).await?.result.err().context("no failure")?;
        let ratio = world.get_counters().usage.compute_cost_dollars() / limit_dollars;
        ensure!(failure.kind == FailureKind::CostLimit && (0.8..1.4).contains(&ratio), "ratio={ratio}: {failure}");
        Ok(())
    });
}
