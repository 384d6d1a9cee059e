//! Stages with more tasks than may run at once, because of the query's concurrency limit or the account's.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use coldq_profile::Profile;
use coldq_protocol::FailureKind;
use coldq_runtime::{Policy, QueryRequest};
use coldq_simulation::{
    Measurement, Shape, Workload, World, measure_query, run_schedule_in_waves, run_seeds, run_simulation,
};
use tokio::time::{Instant, sleep};

use crate::{build_workload, run_with_seeds};

const TASK_COUNT: u32 = 400;
const CONCURRENCY_LIMIT: u32 = 64;
const PARENT_COUNT: u64 = 4;

fn build_limited_workload(shape: Shape, cpu_seconds: f64) -> Workload {
    let mut workload = build_workload(shape, TASK_COUNT, cpu_seconds);
    workload.graph.max_running_task_count = Some(CONCURRENCY_LIMIT);
    workload
}

async fn run_query(world: &Arc<World>, workload: &Workload) -> Result<Measurement> {
    measure_query(world, workload, Policy::default(), false).await
}

fn run_with_profile(change_profile: impl Fn(&mut Profile) + Sync, test: impl AsyncFn(Arc<World>) -> Result<()> + Sync) {
    run_seeds(0..3, |seed| {
        let mut profile = Profile::load("fault-free").unwrap();
        change_profile(&mut profile);
        run_simulation(profile, seed, &test).unwrap_or_else(|error| panic!("seed={seed}: {error:#}"));
    });
}

fn count_tasks(measurement: &Measurement) -> u64 {
    measurement.statistics.stages.iter().map(|stage| u64::from(stage.task_count)).sum()
}

#[test]
fn random_schedules_in_waves_keep_every_promise() {
    let runs = run_seeds(0..600, |seed| {
        run_schedule_in_waves(seed, &Policy::default()).unwrap_or_else(|error| panic!("{error:#}"))
    });
    let counters = runs.iter().map(|run| &run.counters).filter(|counters| counters.task_call_count > 0);
    assert!(counters.clone().filter(|counters| counters.crash_count > 0).count() > 100);
    assert!(counters.clone().filter(|counters| counters.pause_count > 0).count() > 100);
    assert!(counters.clone().filter(|counters| counters.duplicate_count > 0).count() > 100);
    assert!(counters.clone().filter(|counters| counters.replacement_count > 0).count() > 100);
    assert!(counters.filter(|counters| counters.refused_invocation_count > 0).count() > 30);
}

#[test]
fn waves_stay_within_the_concurrency_limit_and_repeat_no_task() {
    for shape in [Shape::Aggregate, Shape::Broadcast, Shape::Shuffle, Shape::ElasticShuffle] {
        let workload = build_limited_workload(shape, 2.0);
        run_with_seeds("fault-free", 2, async |world| {
            let policy = Policy { max_piece_count: 1, races_final_task: false, ..Policy::default() };
            let measurement = measure_query(&world, &workload, policy, false).await?;
            let counters = &measurement.counters;
            ensure!(counters.max_running_worker_count == CONCURRENCY_LIMIT, "shape={shape:?}, counters={counters:?}");
            ensure!(counters.attempt_count <= count_tasks(&measurement), "shape={shape:?}, counters={counters:?}");
            ensure!(measurement.leaked_object_count == 0);
            Ok(())
        });
    }
}

#[test]
fn replaced_parents_repeat_only_the_tasks_that_were_running() {
    let workload = build_limited_workload(Shape::Aggregate, 2.0);
    run_with_seeds("fault-free", 3, async |world| {
        world.change_faults(|faults| faults.kill_time = Some(world.started_at + Duration::from_secs(9)));
        let Measurement { counters, latency, .. } = run_query(&world, &workload).await?;
        ensure!(counters.crash_count > PARENT_COUNT && counters.replacement_count == PARENT_COUNT, "{counters:?}");
        ensure!(counters.task_call_count <= (TASK_COUNT + CONCURRENCY_LIMIT).into(), "counters={counters:?}");
        ensure!(latency < Duration::from_secs(25), "latency={latency:?}");
        Ok(())
    });
}

#[test]
fn payloads_and_requests_of_a_task_do_not_grow_with_its_stage() {
    let runs = run_seeds(0..2, |index| {
        let task_count = [5000, 15_000][index as usize];
        let mut workload = build_workload(Shape::Aggregate, task_count, 0.5);
        workload.graph.max_running_task_count = Some(256);
        let profile = Profile::load("standard").unwrap();
        let counters = run_simulation(profile, 0, async |world| run_query(&world, &workload).await).unwrap().counters;
        let request_count = counters.usage.read_request_count + counters.usage.write_request_count;
        (counters.max_payload_bytes, request_count as f64 / f64::from(task_count))
    });
    assert!(
        runs.iter().all(|&(payload_bytes, _)| payload_bytes < 4000) && runs[1].1 < runs[0].1 * 1.1,
        "runs={runs:?}"
    );
}

#[test]
fn slow_task_is_repeated_while_tasks_are_queued_behind_it() {
    let workload = build_limited_workload(Shape::Aggregate, 8.0);
    let slow_workers = |profile: &mut Profile| {
        (profile.launcher.faults.slow_probability, profile.launcher.faults.slow_factor) = (0.05, 10.0);
    };
    run_with_profile(slow_workers, async |world| {
        let latency = run_query(&world, &workload).await?.latency;
        let slow_workers = world.list_workers().into_iter().filter(|worker| worker.is_slow);
        let durations = Vec::from_iter(slow_workers.map(|worker| worker.exited_at - worker.started_at));
        let short_count = durations.iter().filter(|&&duration| duration < Duration::from_secs(8)).count();
        ensure!(short_count >= 10 && short_count * 4 >= durations.len() * 3, "durations={durations:?}");
        ensure!(latency < Duration::from_secs(70), "latency={latency:?}");
        Ok(())
    });
}

#[test]
fn parents_that_are_lost_repeatedly_are_replaced_each_time() {
    let mut workload = build_workload(Shape::Aggregate, 2000, 3.0);
    workload.graph.max_running_task_count = Some(256);
    run_with_seeds("fault-free", 1, async |world| {
        let kill_parents = async {
            for _ in 0..4 {
                sleep(Duration::from_secs(4)).await;
                world.kill_workers(3..16);
            }
        };
        let latency = futures::join!(run_query(&world, &workload), kill_parents).0?.latency;
        ensure!(latency < Duration::from_secs(50), "latency={latency:?}");
        Ok(())
    });
}

#[test]
fn duplicate_of_a_parent_makes_no_call() {
    let workload = build_limited_workload(Shape::Aggregate, 1.0);
    let duplicate_every_call = |profile: &mut Profile| profile.launcher.faults.duplicate_probability = 1.0;
    run_with_profile(duplicate_every_call, async |world| {
        run_query(&world, &workload).await?;
        let call_count = world.list_workers().iter().filter(|worker| !worker.is_duplicate && !worker.is_helper).count();
        ensure!(call_count as u64 <= u64::from(TASK_COUNT) + PARENT_COUNT, "call_count={call_count}");
        Ok(())
    });
}

#[test]
fn paused_task_does_not_delay_the_query_until_it_resumes() {
    let workload = build_limited_workload(Shape::Aggregate, 2.0);
    let pause_workers = |profile: &mut Profile| {
        let faults = &mut profile.launcher.faults;
        (faults.pause_probability, faults.pause_window_seconds) = (0.03, 2.0);
        (faults.pause_min_seconds, faults.pause_max_seconds) = (200.0, 201.0);
    };
    run_with_profile(pause_workers, async |world| {
        let Measurement { counters, latency, .. } = run_query(&world, &workload).await?;
        ensure!(counters.pause_count > 0 && latency < Duration::from_secs(30), "latency={latency:?}");
        Ok(())
    });
}

#[test]
fn task_calls_are_bounded_if_every_response_is_lost() {
    let workload = build_limited_workload(Shape::Aggregate, 0.5);
    run_with_seeds("fault-free", 2, async |world| {
        let lose_responses = async {
            sleep(Duration::from_millis(100)).await;
            world.change_faults(|faults| faults.are_invoke_responses_lost = true);
        };
        let counters = futures::join!(run_query(&world, &workload), lose_responses).0?.counters;
        let max_call_count = u64::from(TASK_COUNT) * 5 / 4 + 20 * PARENT_COUNT;
        ensure!((1..=max_call_count).contains(&counters.task_call_count), "counters={counters:?}");
        Ok(())
    });
}

#[test]
fn query_that_is_wider_than_the_account_continues_in_waves() {
    let workload = build_workload(Shape::Shuffle, TASK_COUNT, 2.0);
    let limit_account = |profile: &mut Profile| profile.launcher.account_concurrency = TASK_COUNT / 2;
    run_with_profile(limit_account, async |world| {
        let measurement = run_query(&world, &workload).await?;
        let Measurement { counters, latency, .. } = &measurement;
        ensure!(counters.attempt_count <= count_tasks(&measurement) * 21 / 20, "counters={counters:?}");
        ensure!(counters.task_call_count > 0 && *latency < Duration::from_secs(20), "latency={latency:?}");
        Ok(())
    });
}

#[test]
fn query_that_is_wider_than_the_account_leaves_slots_for_lookups() {
    let (workload, lookup) = (build_workload(Shape::Shuffle, 96, 1.0), build_workload(Shape::Scan, 1, 0.05));
    let limit_account = |profile: &mut Profile| profile.launcher.account_concurrency = 24;
    run_with_profile(limit_account, async |world| {
        let lookups = (1..=20).map(async |index| {
            sleep(Duration::from_millis(500) * index).await;
            let (started_at, request) = (Instant::now(), world.create_request(Duration::from_secs(60)));
            world.start_client().submit_query(request, &lookup.graph).await?.wait_for_outcome().await?.result?;
            ensure!(started_at.elapsed() < Duration::from_secs(2), "index={index}: {:?}", started_at.elapsed());
            Ok(())
        });
        futures::try_join!(run_query(&world, &workload), futures::future::try_join_all(lookups)).map(drop)
    });
}

#[test]
fn task_whose_commit_stalls_is_repeated() {
    let workload = build_limited_workload(Shape::Aggregate, 2.0);
    run_with_seeds("fault-free", 3, async |world| {
        world.change_faults(|faults| faults.stalled_task_call_count = 2);
        let Measurement { latency, leaked_object_count, .. } = run_query(&world, &workload).await?;
        ensure!(latency < Duration::from_secs(25) && leaked_object_count == 0, "latency={latency:?}");
        Ok(())
    });
}

#[test]
fn heartbeats_of_ended_task_calls_are_deleted() {
    let workload = build_limited_workload(Shape::Aggregate, 12.0);
    run_with_seeds("fault-free", 1, async |world| {
        let count_heartbeats = async {
            let mut max_count = 0;
            for _ in 0..70 {
                sleep(Duration::from_secs(1)).await;
                let locations = world.list_scratch_objects();
                max_count = max_count
                    .max(locations.iter().filter(|location| location.key.contains(".heartbeat.task.")).count());
            }
            max_count
        };
        let (run, max_count) = futures::join!(run_query(&world, &workload), count_heartbeats);
        ensure!((1..=CONCURRENCY_LIMIT as usize).contains(&max_count), "max_count={max_count}");
        run.map(drop)
    });
}

#[test]
fn cost_limit_and_reported_cost_include_the_task_calls_of_crashed_parents() {
    // The first wave spends the limit in about 40 s.
    let limit_dollars = 0.09;
    for (task_seconds, crash_count) in [(6.0, 0), (6.0, 2), (200.0, 0), (200.0, 1), (200.0, 2)] {
        let mut workload = build_workload(Shape::Aggregate, 1000, task_seconds);
        workload.graph.max_running_task_count = Some(CONCURRENCY_LIMIT);
        run_with_seeds("fault-free", 2, async |world| {
            world.change_faults(|faults| faults.are_task_calls_spared = true);
            let request = QueryRequest {
                cost_limit_dollars: Some(limit_dollars),
                ..world.create_request(Duration::from_secs(300))
            };
            let handle = world.start_client().submit_query(request, &workload.graph).await?;
            let kill_parents = async {
                for _ in 0..crash_count {
                    sleep(Duration::from_secs(4)).await;
                    world.kill_workers(0..u64::MAX);
                }
            };
            let outcome = futures::join!(handle.wait_for_outcome(), kill_parents).0?;
            world.wait_until_idle().await;
            ensure!(outcome.result.is_err_and(|failure| failure.kind == FailureKind::CostLimit));
            let counters = world.get_counters();
            let (dollars, running_count) = (counters.usage.compute_cost_dollars(), counters.max_running_worker_count);
            let excess_seconds =
                (1.0 - limit_dollars / dollars) * counters.usage.worker_seconds / f64::from(running_count);
            let (ratio, reported_ratio) = (dollars / limit_dollars, outcome.statistics.cost_dollars / dollars);
            ensure!(
                ratio >= 0.95 && excess_seconds <= 2.0 && (0.85..1.15).contains(&reported_ratio),
                "task_seconds={task_seconds}, crash_count={crash_count}: ratio={ratio}, excess_seconds={excess_seconds}, reported_ratio={reported_ratio}"
            );
            Ok(())
        });
    }
}

#[test]
fn cancellation_by_a_distant_client_reports_the_cost_of_task_calls() {
    let workload = build_limited_workload(Shape::Aggregate, 200.0);
    for delay_ms in [0, 300, 700] {
        run_with_seeds("fault-free", 2, async |world| {
            let request = QueryRequest { is_detached: true, ..world.create_request(Duration::from_secs(300)) };
            let query_id = world.start_client().submit_query(request, &workload.graph).await?.get_record().query_id;
            sleep(Duration::from_secs(10)).await;
            world.change_faults(|faults| faults.client_request_delay = Duration::from_millis(delay_ms));
            let outcome = world.start_client().cancel_query(query_id).await?;
            world.wait_until_idle().await;
            let ratio = outcome.statistics.cost_dollars / world.get_counters().usage.compute_cost_dollars();
            ensure!((0.85..1.15).contains(&ratio), "delay_ms={delay_ms}, ratio={ratio}");
            Ok(())
        });
    }
}

#[test]
fn parents_that_the_launcher_runs_again_make_calls() {
    let workload = build_limited_workload(Shape::Aggregate, 10.0);
    // The parents that replace the expired ones after about 35 s are `Event`s.
    let limit_time = |profile: &mut Profile| profile.launcher.worker.timeout_seconds = 40.0;
    run_with_profile(limit_time, async |world| {
        let request = QueryRequest { is_detached: true, ..world.create_request(Duration::from_secs(600)) };
        let query_id = world.start_client().submit_query(request, &workload.graph).await?.get_record().query_id;
        sleep(Duration::from_secs(42)).await;
        world.kill_workers(0..u64::MAX);
        // Lambda repeats an `Event` after a minute, and a first generation would make its first calls within a second.
        sleep(Duration::from_secs(64)).await;
        let running_count = world.get_counters().running_worker_count;
        ensure!(running_count >= CONCURRENCY_LIMIT * 3 / 4, "running_count={running_count}");
        Ok(world.start_client().open_query(query_id).await?.wait_for_outcome().await?.result.map(drop)?)
    });
}
