//! Known issues. Each test states the promised behavior, and is expected to fail with the message that it names. Remove
//! `should_panic` when the issue is fixed. A control without the trigger runs first, and fails with another message.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coldq_aws::CloudErrorKind;
use coldq_profile::{LatencyQuantiles, Profile};
use coldq_protocol::{AttemptKind, FailureKind, Outcome};
use coldq_runtime::{Policy, QueryRequest};
use coldq_simulation::{GraphBuilder, Shape, Workload, World, measure_query, run_simulation};
use tokio::time::sleep;

use crate::launches::run_with_cost_limit;
use crate::{build_workload, create_builder};

const TIMEOUT: Duration = Duration::from_secs(20);

fn create_profile(change: impl FnOnce(&mut Profile)) -> Profile {
    let mut profile = Profile::load("fault-free").unwrap();
    change(&mut profile);
    profile
}

fn create_constant_latency(ms: f64) -> Option<LatencyQuantiles> {
    Some(LatencyQuantiles { min: ms, p50: ms, p95: ms, p99: ms, p99_9: ms, p99_99: ms, p99_999: ms, max: ms })
}

fn limit_worker_links(profile: &mut Profile, mib_per_second: f64) {
    let bandwidth = profile.store.bandwidth.as_mut().unwrap();
    (bandwidth.worker_mib_per_second, bandwidth.worker_burst_mib) = (mib_per_second, 0.1);
}

fn simulate<T>(profile: Profile, test: impl AsyncFnOnce(Arc<World>) -> Result<T>) -> T {
    run_simulation(profile, 0, test).unwrap()
}

/// Loses the client and, after 2 s, all workers of a query of 4 s. Returns true if the query succeeds nevertheless.
fn survives_loss_of_workers(is_detached: bool, concurrency: u32, timeout: Duration) -> bool {
    let workload = build_workload(Shape::Aggregate, 2, 4.0);
    simulate(create_profile(|profile| profile.launcher.account_concurrency = concurrency), async |world| {
        let request = QueryRequest { is_detached, ..world.create_request(timeout) };
        let query_id = world.start_client().submit_query(request, &workload.graph).await?.get_record().query_id;
        sleep(Duration::from_secs(2)).await;
        world.kill_workers(0..u64::MAX);
        sleep(timeout).await;
        Ok(world.start_client().open_query(query_id).await?.wait_for_outcome().await?.result.is_ok())
    })
}

/// Known issue: only `--detach` invokes a watchdog.
#[test]
#[should_panic(expected = "the query timed out without a worker")]
fn query_of_a_killed_client_survives_the_loss_of_all_workers() {
    assert!(survives_loss_of_workers(true, 100, TIMEOUT * 10), "control");
    assert!(survives_loss_of_workers(false, 100, TIMEOUT * 10), "the query timed out without a worker");
}

/// Known issue: a client invokes no watchdog after the launcher has refused a call.
#[test]
#[should_panic(expected = "the query timed out without a worker")]
fn throttled_detached_query_survives_the_loss_of_all_workers() {
    assert!(survives_loss_of_workers(true, 100, TIMEOUT * 10), "control");
    assert!(survives_loss_of_workers(true, 1, TIMEOUT * 10), "the query timed out without a worker");
}

/// Known issue: Lambda repeats a lost watchdog only after a minute.
#[test]
#[should_panic(expected = "the query timed out without a worker")]
fn detached_query_with_a_short_timeout_survives_the_loss_of_its_watchdog() {
    assert!(survives_loss_of_workers(true, 100, TIMEOUT * 10), "control");
    assert!(survives_loss_of_workers(true, 100, TIMEOUT), "the query timed out without a worker");
}

/// Known issue: heartbeats wait in the same queues as reads, and only the supervisor's own LIST extends their timeouts.
#[test]
#[should_panic(expected = "healthy workers were replaced")]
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

/// Each of 8 scan tasks writes 8 MiB. Consumer 0 reads 36 MiB, and each of the others 4 MiB.
fn build_exchange_workload() -> Workload {
    let mut builder: GraphBuilder = create_builder(0.1);
    builder.padding_length = 64 << 10;
    builder.add_scan(8, 128);
    builder.padding_length = 0;
    builder.add_direct_exchange(8);
    builder.add_direct_exchange(1);
    builder.build_workload()
}

/// Known issue: nothing compares the duration or the byte rate of a long exchange task with those of its peers.
#[test]
#[should_panic(expected = "the slow consumer was not backed up in time")]
fn exchange_task_on_a_slow_link_is_backed_up() {
    let workload = build_exchange_workload();
    let measure_tail_ratio = |slow_probability, seed| {
        let profile = create_profile(|profile| {
            limit_worker_links(profile, 3.0);
            profile.launcher.faults.slow_probability = slow_probability;
        });
        let policy = Policy { max_resident_count: 0, ..Policy::default() };
        let run = run_simulation(profile, seed, async |world| measure_query(&world, &workload, policy, false).await);
        let attempts = run.unwrap().statistics.attempts;
        let consumers =
            Vec::from_iter(attempts.iter().filter(|attempt| attempt.stage_index == 1 && attempt.task_index > 0));
        let ready_ms = consumers.iter().map(|attempt| attempt.inputs_committed_ms).min().unwrap();
        let mut durations = Vec::from_iter(consumers.iter().map(|attempt| attempt.finish_ms - ready_ms));
        durations.sort_unstable();
        f64::from(durations[durations.len() - 1]) / f64::from(durations[durations.len() / 2])
    };
    assert!(measure_tail_ratio(0.0, 0) < 4.0, "control");
    let ratios = Vec::from_iter((0..4).map(|seed| measure_tail_ratio(0.15, seed)));
    assert!(ratios.iter().all(|&ratio| ratio < 4.0), "the slow consumer was not backed up in time: {ratios:?}");
}

/// Runs a query whose scan tasks commit, and whose last task computes until the timeout.
async fn run_until_timeout(world: &Arc<World>, task_count: u32) -> Result<(String, Outcome)> {
    let mut builder = create_builder(0.1);
    builder.add_scan(task_count, 8);
    builder.cpu_seconds = 1000.0;
    builder.add_direct_exchange(1);
    let (request, graph) =
        (QueryRequest { records_timeline: true, ..world.create_request(TIMEOUT) }, builder.build_workload().graph);
    let query_id = world.start_client().submit_query(request, &graph).await?.get_record().query_id;
    sleep(TIMEOUT * 2).await;
    let outcome = world.start_client().open_query(query_id).await?.wait_for_outcome().await?;
    let failure = outcome.result.clone().err().context("the query succeeded")?;
    ensure!(failure.kind == FailureKind::Timeout, "failure={failure}");
    Ok((failure.message, outcome))
}

/// Known issue: the diagnosis has 500 ms for its LISTs and reads, and otherwise uses an empty listing.
#[test]
#[should_panic(expected = "the timeout names no stage")]
fn timeout_names_the_stage_if_listings_are_slow() {
    let get_message = |latency_ms| {
        let profile = create_profile(|profile| profile.store.write_latency_ms = create_constant_latency(latency_ms));
        simulate(profile, async |world| run_until_timeout(&world, 4).await).0
    };
    assert!(get_message(40.0).contains("had committed 0 of 1 tasks"), "control");
    assert!(get_message(700.0).contains("had committed 0 of 1 tasks"), "the timeout names no stage");
}

/// Known issue: the diagnosis reads at most 256 reports.
#[test]
#[should_panic(expected = "the timeline omits committed tasks")]
fn timeline_of_a_timeout_has_every_committed_task() {
    let count_recorded_tasks = |task_count| {
        let (_, outcome) = simulate(create_profile(|_| {}), async |world| run_until_timeout(&world, task_count).await);
        let attempts = outcome.statistics.attempts.iter();
        attempts.filter(|attempt| attempt.stage_index == 0 && attempt.kind != AttemptKind::Unfinished).count()
    };
    assert!(count_recorded_tasks(20) >= 20, "control");
    let task_count = count_recorded_tasks(300);
    assert!(task_count >= 300, "the timeline omits committed tasks: task_count={task_count}");
}

/// Known issue: a heartbeat has the last error since its worker's start, without its age.
#[test]
#[should_panic(expected = "the timeout names an unrelated error")]
fn timeout_does_not_name_an_error_that_a_retry_has_hidden() {
    let get_message = |is_store_unreachable| {
        simulate(create_profile(|_| {}), async |world| {
            let interrupt_store = async {
                sleep(Duration::from_secs(2)).await;
                world.change_faults(|faults| faults.is_store_unreachable = is_store_unreachable);
                sleep(Duration::from_millis(300)).await;
                world.change_faults(|faults| faults.is_store_unreachable = false);
            };
            Ok(futures::join!(interrupt_store, run_until_timeout(&world, 4)).1?.0)
        })
    };
    assert!(!get_message(false).contains("last error"), "control");
    let message = get_message(true);
    assert!(!message.contains("last error"), "the timeout names an unrelated error: {message}");
}

/// Known issue: the poll for the outcome is a GET, whose one byte waits behind the worker's downloads on a slow link.
#[test]
#[should_panic(expected = "a worker exited late")]
fn downloading_worker_exits_within_2_seconds_of_a_cancellation() {
    let workload = build_exchange_workload();
    let measure_exit_delay = |cancellation_seconds| {
        simulate(create_profile(|profile| limit_worker_links(profile, 4.0)), async |world| {
            let handle = world.start_client().submit_query(world.create_request(TIMEOUT * 5), &workload.graph).await?;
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

/// Known issue: a failure charges the workers until the diagnosis, although they run until their next poll.
#[test]
#[should_panic(expected = "the reported cost is too low")]
fn query_that_is_cancelled_early_reports_its_cost() {
    let workload = build_workload(Shape::Aggregate, 40, 100.0);
    let measure_reported_fraction = |delay| {
        simulate(create_profile(|_| {}), async |world| {
            let handle = world.start_client().submit_query(world.create_request(TIMEOUT * 5), &workload.graph).await?;
            sleep(delay).await;
            let outcome = handle.cancel_query().await?;
            world.wait_until_idle().await;
            Ok(outcome.statistics.cost_dollars / world.get_counters().usage.compute_cost_dollars())
        })
    };
    assert!(measure_reported_fraction(TIMEOUT) > 0.75, "control");
    let fraction = measure_reported_fraction(Duration::from_millis(700));
    assert!(fraction > 0.75, "the reported cost is too low: fraction={fraction}");
}

/// Known issue: only a 429 tells the census that the planned workers have not started.
#[test]
#[should_panic(expected = "the launcher outage was charged")]
fn cost_limit_does_not_count_workers_during_launcher_errors() {
    let workload = build_workload(Shape::Aggregate, 40, 0.5);
    let check_succeeds = |kind| {
        simulate(create_profile(|_| {}), async |world| {
            let fail_invocations = crate::launches::fail_invocations(&world, kind, Duration::from_secs(20));
            Ok(futures::join!(fail_invocations, run_with_cost_limit(&world, &workload, 0.01, false)).1?.0)
        })
    };
    assert!(check_succeeds(CloudErrorKind::Throttled), "control");
    assert!(check_succeeds(CloudErrorKind::Conflict), "the launcher outage was charged");
}

/// Known issue: a coordinator cannot tell a worker without a heartbeat from one whose launch by the client was refused.
#[test]
#[should_panic(expected = "workers without a heartbeat were not charged")]
fn cost_limit_of_a_killed_client_counts_workers_that_never_store_a_heartbeat() {
    let (limit_dollars, workload) = (0.025, build_workload(Shape::Aggregate, 34, 600.0));
    let measure_cost_ratio = |are_heartbeats_lost| {
        simulate(create_profile(|_| {}), async |world| {
            world.change_faults(|faults| {
                (faults.are_heartbeats_lost, faults.first_silent_worker_index) = (are_heartbeats_lost, 3)
            });
            let request = QueryRequest { cost_limit_dollars: Some(limit_dollars), ..world.create_request(TIMEOUT * 5) };
            let handle = world.start_client().submit_query(request, &workload.graph).await?;
            sleep(Duration::from_secs(1)).await;
            drop(handle);
            world.wait_until_idle().await;
            Ok(world.get_counters().usage.compute_cost_dollars() / limit_dollars)
        })
    };
    assert!(measure_cost_ratio(false) < 1.4, "control");
    let ratio = measure_cost_ratio(true);
    assert!(ratio < 1.4, "workers without a heartbeat were not charged: ratio={ratio}");
}
