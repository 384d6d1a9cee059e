//! The accounting rule as a property: under every fault, the cost limit and the reported cost agree with the meters.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coldq_aws::CloudErrorKind;
use coldq_profile::Profile;
use coldq_protocol::{FailureKind, Outcome};
use coldq_runtime::{Policy, QueryRequest};
use coldq_simulation::{Shape, Workload, World, measure_query, run_seeds, run_simulation};
use tokio::time::sleep;

use crate::launches::{fail_invocations, run_with_cost_limit};
use crate::overload::create_profile;
use crate::{build_workload, create_builder, run_with_seeds};

const TIMEOUT: Duration = Duration::from_secs(600);
const OUTAGE_DURATION: Duration = Duration::from_secs(14);
/// About 20 s of a worker's time and requests.
const DOLLARS_PER_WORKER: f64 = 0.0008;
/// The requests of the last checks and of the diagnosis.
const STOP_DOLLARS: f64 = 0.0001;
const SEED_COUNT: u64 = 4;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fault {
    None,
    /// From the submission on.
    InvokeError(CloudErrorKind),
    /// The calls of the workers from this index on are pending.
    InvokeHold(u64),
    Concurrency(u32),
    /// The platform runs every invocation twice.
    Duplicates,
    LostResponses,
    /// All workers crash, and cannot be replaced for a while.
    CrashDuringOutage,
    /// The workers other than the coordinators store no heartbeat.
    LostHeartbeats,
    /// They store nothing at all.
    LostWrites,
    /// They store only their first heartbeat.
    LostLaterHeartbeats,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum ClientMode {
    Attached,
    Detached,
    Killed,
}

#[derive(Debug, Clone, Copy)]
struct Case {
    fault: Fault,
    client_mode: ClientMode,
    worker_count: u32,
}

struct Run {
    outcome: Outcome,
    metered_dollars: f64,
    /// At the time of the outcome, from the mean cost of a worker's second.
    dollars_per_second: f64,
}

impl Case {
    fn create_profile(self) -> Profile {
        let mut profile = Profile::load("fault-free").unwrap();
        match self.fault {
            Fault::Concurrency(slot_count) => profile.launcher.account_concurrency = slot_count,
            Fault::Duplicates => profile.launcher.faults.duplicate_probability = 1.0,
            _ => {}
        }
        profile
    }

    /// The plan takes a one-worker query for cheap, and so races it.
    fn build_workload(self, task_seconds: f64) -> Workload {
        if self.worker_count > 1 {
            return build_workload(Shape::Aggregate, self.worker_count, task_seconds);
        }
        let mut builder = create_builder(task_seconds);
        builder.underestimate_factor = 10_000.0;
        builder.add_scan(1, 8);
        builder.build_workload()
    }

    async fn inject_fault(self, world: &World) {
        match self.fault {
            Fault::None | Fault::Concurrency(_) | Fault::Duplicates => {}
            Fault::InvokeError(kind) => fail_invocations(world, kind, OUTAGE_DURATION).await,
            Fault::InvokeHold(index) => {
                world.change_faults(|faults| faults.invoke_hold = Some((index, world.started_at + OUTAGE_DURATION)))
            }
            Fault::LostResponses => world.change_faults(|faults| faults.are_invoke_responses_lost = true),
            Fault::CrashDuringOutage => {
                sleep(Duration::from_secs(6)).await;
                world.kill_workers(0..u64::MAX);
                fail_invocations(world, CloudErrorKind::Conflict, OUTAGE_DURATION).await
            }
            Fault::LostHeartbeats | Fault::LostLaterHeartbeats => {
                world.change_faults(|faults| {
                    faults.is_first_heartbeat_stored = self.fault == Fault::LostLaterHeartbeats
                });
                world.change_faults(|faults| (faults.are_heartbeats_lost, faults.first_silent_worker_index) = (true, 3))
            }
            Fault::LostWrites => world.change_faults(|faults| faults.first_read_only_worker_index = Some(3)),
        }
    }

    async fn run_query(self, world: &Arc<World>, workload: &Workload, limit_dollars: Option<f64>) -> Result<Run> {
        let is_detached = self.client_mode == ClientMode::Detached;
        let request = QueryRequest { cost_limit_dollars: limit_dollars, is_detached, ..world.create_request(TIMEOUT) };
        let run_client = async {
            let handle = world.start_client().submit_query(request, &workload.graph).await?;
            if self.client_mode == ClientMode::Attached {
                handle.wait_for_outcome().await?;
            }
            while self.client_mode == ClientMode::Killed && world.get_counters().attempt_count == 0 {
                sleep(Duration::from_secs(1)).await;
            }
            anyhow::Ok(handle.get_record().query_id)
        };
        let query_id = futures::join!(self.inject_fault(world), run_client).1?;
        world.wait_until_idle().await;
        let end_time = world.get_outcome_time(query_id).context("the query has no outcome")?;
        let (usage, workers) = (world.get_counters().usage, world.list_workers());
        let running_count =
            workers.iter().filter(|worker| (worker.started_at..=worker.exited_at).contains(&end_time)).count();
        let metered_dollars = usage.compute_cost_dollars();
        let dollars_per_second = metered_dollars / usage.worker_seconds * running_count.max(1) as f64;
        let outcome = world.start_client().open_query(query_id).await?.wait_for_outcome().await?;
        Ok(Run { outcome, metered_dollars, dollars_per_second })
    }

    fn hides_workers(self) -> bool {
        matches!(self.fault, Fault::LostHeartbeats | Fault::LostWrites | Fault::LostLaterHeartbeats)
            && self.worker_count > 3
    }

    fn is_report_accurate(self, reported_dollars: f64, metered_dollars: f64) -> bool {
        let max_error_fraction = if self.hides_workers() { 0.3 } else { 0.15 };
        (reported_dollars - metered_dollars).abs() <= metered_dollars * max_error_fraction + STOP_DOLLARS
    }
}

fn list_cases() -> Vec<Case> {
    let faults = [
        Fault::None,
        Fault::InvokeError(CloudErrorKind::Throttled),
        Fault::InvokeError(CloudErrorKind::Conflict),
        Fault::InvokeError(CloudErrorKind::Transient),
        Fault::InvokeHold(0),
        Fault::InvokeHold(3),
        Fault::Concurrency(1),
        Fault::Concurrency(5),
        Fault::Duplicates,
        Fault::LostResponses,
        Fault::CrashDuringOutage,
        Fault::LostHeartbeats,
        Fault::LostWrites,
        Fault::LostLaterHeartbeats,
    ];
    let modes = [ClientMode::Attached, ClientMode::Detached, ClientMode::Killed];
    let mut cases = Vec::new();
    for (fault, client_mode) in faults.into_iter().flat_map(|fault| modes.map(|mode| (fault, mode))) {
        cases.extend([1, 8, 40].map(|worker_count| Case { fault, client_mode, worker_count }));
    }
    cases
}

/// Fails with all cases that violate the property.
fn check_cases(cases: &[Case], check_case: impl AsyncFn(Case, Arc<World>) -> Result<()> + Sync) {
    let errors = run_seeds(0..cases.len() as u64 * SEED_COUNT, |seed| {
        let case = cases[(seed / SEED_COUNT) as usize];
        let result = run_simulation(case.create_profile(), seed, async |world| check_case(case, world).await);
        result.err().map(|error| format!("{case:?}, seed={seed}: {error:#}"))
    });
    let errors = Vec::from_iter(errors.into_iter().flatten());
    assert!(errors.is_empty(), "{} runs failed:\n{}", errors.len(), errors.join("\n"));
}

#[test]
fn cost_limit_agrees_with_the_meters_under_every_fault() {
    check_cases(&list_cases(), async |case, world| {
        let slot_count = world.profile.launcher.account_concurrency;
        let limit_dollars = DOLLARS_PER_WORKER * f64::from(case.worker_count.max(4).min(slot_count));
        let Run { outcome, metered_dollars, dollars_per_second } =
            case.run_query(&world, &case.build_workload(500.0), Some(limit_dollars)).await?;
        let failure = outcome.result.err().context("the query succeeded")?;
        ensure!(failure.kind == FailureKind::CostLimit, "failure={failure}");
        let excess_seconds = (metered_dollars - limit_dollars) / dollars_per_second;
        let (ratio, reported_ratio) =
            (metered_dollars / limit_dollars, outcome.statistics.cost_dollars / metered_dollars);
        let (min_ratio, max_excess_seconds) = match case.fault {
            _ if case.hides_workers() => (0.8, 10.0),
            _ => (0.95, 2.0),
        };
        ensure!(
            ratio >= min_ratio
                && excess_seconds <= max_excess_seconds
                && case.is_report_accurate(outcome.statistics.cost_dollars, metered_dollars),
            "ratio={ratio:.2}, excess_seconds={excess_seconds:.1}, reported_ratio={reported_ratio:.2}"
        );
        Ok(())
    });
}

#[test]
fn reported_cost_of_a_result_agrees_with_the_meters_under_every_fault() {
    // Nothing tells a query whose client waits for it of a duplicate that commits nothing.
    let has_hidden_duplicates =
        |case: &Case| case.fault == Fault::Duplicates && case.client_mode == ClientMode::Attached;
    let cases =
        Vec::from_iter(list_cases().into_iter().filter(|case| !case.hides_workers() && !has_hidden_duplicates(case)));
    check_cases(&cases, async |case, world| {
        let Run { outcome, metered_dollars, .. } = case.run_query(&world, &case.build_workload(7.0), None).await?;
        outcome.result?;
        let ratio = outcome.statistics.cost_dollars / metered_dollars;
        ensure!(case.is_report_accurate(outcome.statistics.cost_dollars, metered_dollars), "reported_ratio={ratio:.2}");
        Ok(())
    });
}

#[test]
fn reported_cost_counts_each_expired_generation_once() {
    let workload = build_workload(Shape::Aggregate, 40, 2.0);
    for seed in 0..SEED_COUNT {
        let mut profile = Profile::load("fault-free").unwrap();
        (profile.launcher.account_concurrency, profile.launcher.worker.timeout_seconds) = (1, 20.0);
        let run = run_simulation(profile, seed, async |world| {
            measure_query(&world, &workload, Policy::default(), false).await.unwrap()
        });
        let ratio = run.statistics.cost_dollars / run.counters.usage.compute_cost_dollars();
        assert!(run.counters.replacement_count >= 3 && (0.85..1.15).contains(&ratio), "ratio={ratio}, run={run:?}");
    }
}

#[test]
fn query_that_is_cancelled_early_reports_its_cost() {
    for (worker_count, delay_ms) in
        [8, 40, 200].into_iter().flat_map(|count| [700, 1500, 3000, 20_000].map(|ms| (count, ms)))
    {
        let workload = build_workload(Shape::Aggregate, worker_count, 100.0);
        run_with_seeds("fault-free", SEED_COUNT, async |world| {
            let handle = world.start_client().submit_query(world.create_request(TIMEOUT), &workload.graph).await?;
            sleep(Duration::from_millis(delay_ms)).await;
            let outcome = handle.cancel_query().await?;
            world.wait_until_idle().await;
            let ratio = outcome.statistics.cost_dollars / world.get_counters().usage.compute_cost_dollars();
            ensure!((0.75..1.25).contains(&ratio), "worker_count={worker_count}, delay_ms={delay_ms}, ratio={ratio}");
            Ok(())
        });
    }
}

#[test]
fn cost_limit_does_not_count_workers_during_launcher_errors() {
    let workload = build_workload(Shape::Aggregate, 40, 0.5);
    for kind in [CloudErrorKind::Throttled, CloudErrorKind::Conflict, CloudErrorKind::Transient] {
        run_with_seeds("fault-free", SEED_COUNT, async |world| {
            let fail_invocations = fail_invocations(&world, kind, Duration::from_secs(20));
            let (is_ok, _) = futures::join!(fail_invocations, run_with_cost_limit(&world, &workload, 0.01, false)).1?;
            ensure!(is_ok, "the launcher outage was charged: kind={kind:?}");
            Ok(())
        });
    }
}

#[test]
fn cost_limit_of_a_killed_client_counts_workers_that_never_store_a_heartbeat() {
    let case = Case { fault: Fault::LostHeartbeats, client_mode: ClientMode::Killed, worker_count: 34 };
    let (limit_dollars, workload) = (0.025, case.build_workload(600.0));
    run_with_seeds("fault-free", SEED_COUNT, async |world| {
        case.run_query(&world, &workload, Some(limit_dollars)).await?;
        let ratio = world.get_counters().usage.compute_cost_dollars() / limit_dollars;
        ensure!((0.8..1.4).contains(&ratio), "ratio={ratio}");
        Ok(())
    });
}

#[test]
fn slow_first_census_does_not_charge_the_launcher_outage_before_it() {
    let workload = build_workload(Shape::Aggregate, 40, 0.5);
    run_with_seeds("fault-free", SEED_COUNT, async |world| {
        world.change_faults(|faults| faults.slow_connection_probability = 0.5);
        let fail_invocations = fail_invocations(&world, CloudErrorKind::Conflict, Duration::from_secs(30));
        let (is_ok, ratio) = futures::join!(fail_invocations, run_with_cost_limit(&world, &workload, 0.025, false)).1?;
        ensure!(is_ok, "ratio={ratio}");
        Ok(())
    });
}

#[test]
fn cost_limit_counts_workers_without_a_heartbeat_after_a_failed_call() {
    let workload = build_workload(Shape::Aggregate, 40, 600.0);
    for kind in [CloudErrorKind::Throttled, CloudErrorKind::Transient] {
        for is_detached in [false, true] {
            run_with_seeds("fault-free", SEED_COUNT, async |world| {
                world.change_faults(|faults| faults.first_read_only_worker_index = Some(3));
                let outage = fail_invocations(&world, kind, Duration::from_millis(100));
                let (_, ratio) = futures::join!(outage, run_with_cost_limit(&world, &workload, 0.025, is_detached)).1?;
                ensure!((0.8..1.4).contains(&ratio), "kind={kind:?}, is_detached={is_detached}, ratio={ratio}");
                Ok(())
            });
        }
    }
}

#[test]
fn reported_cost_of_short_detached_queries_agrees_with_the_meters() {
    for (worker_count, task_seconds) in [(1, 0.01), (1, 0.1), (2, 0.01), (8, 0.01)] {
        let case = Case { fault: Fault::None, client_mode: ClientMode::Detached, worker_count };
        let workload = case.build_workload(task_seconds);
        let runs = run_with_seeds("standard", 40, async |world| case.run_query(&world, &workload, None).await);
        let reported_dollars: f64 = runs.iter().map(|run| run.outcome.statistics.cost_dollars).sum();
        let ratio = reported_dollars / runs.iter().map(|run| run.metered_dollars).sum::<f64>();
        assert!((0.9..1.1).contains(&ratio), "{case:?}, task_seconds={task_seconds}, ratio={ratio}");
    }
}

#[test]
fn raced_query_with_short_tasks_reports_90_percent_of_its_cost() {
    let measure_ratio = |task_seconds| {
        let workload = build_workload(Shape::Aggregate, 8, task_seconds);
        let runs = run_with_seeds("standard", 40, async |world| {
            measure_query(&world, &workload, Policy::default(), false).await
        });
        let reported_dollars: f64 = runs.iter().map(|run| run.statistics.cost_dollars).sum();
        reported_dollars / runs.iter().map(|run| run.counters.usage.compute_cost_dollars()).sum::<f64>()
    };
    assert!(measure_ratio(0.1) >= 0.9, "control");
    let ratio = measure_ratio(0.01);
    assert!((0.9..1.1).contains(&ratio), "ratio={ratio}");
}

/// Runs a detached query of 40 tasks, and returns its metered cost over the cost limit, or `None` if it has succeeded.
pub fn measure_stop_ratio(
    profile: Profile,
    task_seconds: f64,
    limit_dollars: f64,
    inject_fault: impl AsyncFn(&World),
) -> Option<f64> {
    let workload = build_workload(Shape::Aggregate, 40, task_seconds);
    run_simulation(profile, 0, async |world| {
        let query = run_with_cost_limit(&world, &workload, limit_dollars, true);
        let (is_ok, ratio) = futures::join!(inject_fault(&world), query).1?;
        anyhow::Ok((!is_ok).then_some(ratio))
    })
    .unwrap()
}

#[test]
fn cost_limit_does_not_count_pending_helpers() {
    let measure_ratio = |hold_seconds| {
        let profile = create_profile(|profile| {
            (profile.launcher.faults.slow_probability, profile.launcher.faults.slow_factor) = (0.2, 2.0)
        });
        measure_stop_ratio(profile, 30.0, 0.06, async |world| {
            while world.get_counters().running_worker_count < 40 {
                sleep(Duration::from_millis(10)).await;
            }
            let end_time = world.started_at + Duration::from_secs(hold_seconds);
            world.change_faults(|faults| faults.invoke_hold = Some((0, end_time)));
        })
    };
    // Without the trigger, the query costs about 87% of its limit.
    assert_eq!(measure_ratio(0), None, "control");
    assert!(measure_ratio(200).is_none_or(|ratio| ratio >= 0.95), "the query was stopped early");
}

#[test]
fn cost_limit_of_a_throttled_detached_query_counts_workers_without_a_heartbeat() {
    let measure_ratio = |concurrency| {
        let profile = create_profile(|profile| profile.launcher.account_concurrency = concurrency);
        measure_stop_ratio(profile, 250.0, 0.025, async |world| {
            world.change_faults(|faults| faults.first_read_only_worker_index = Some(3));
        })
    };
    assert!(measure_ratio(1000).unwrap() < 1.4, "control");
    assert!(measure_ratio(35).unwrap() < 1.4, "the query was stopped late");
}

#[test]
fn cost_limit_of_a_throttled_query_without_a_client_bounds_workers_that_store_nothing() {
    let cases = [ClientMode::Detached, ClientMode::Killed].map(|client_mode| Case {
        fault: Fault::Concurrency(35),
        client_mode,
        worker_count: 40,
    });
    check_cases(&cases, async |case, world| {
        // The query spends this in about 100 s, so its first workers start far below the limit.
        let limit_dollars = 0.1;
        world.change_faults(|faults| faults.first_read_only_worker_index = Some(3));
        case.run_query(&world, &case.build_workload(500.0), Some(limit_dollars)).await?;
        let counters = world.get_counters();
        let ratio = counters.usage.compute_cost_dollars() / limit_dollars;
        let excess_seconds =
            (1.0 - 1.0 / ratio) * counters.usage.worker_seconds / f64::from(counters.max_running_worker_count);
        ensure!(ratio >= 0.8 && excess_seconds <= 10.0, "ratio={ratio:.2}, excess_seconds={excess_seconds:.1}");
        Ok(())
    });
}

#[test]
fn cost_limit_holds_if_helpers_start_just_before_it() {
    let (limit_dollars, mut builder) = (0.1, create_builder(40_000.0));
    builder.underestimate_factor = 200_000.0;
    let workload = builder.build_shape(Shape::Scan, 16, 1);
    let case = Case { fault: Fault::None, client_mode: ClientMode::Attached, worker_count: 16 };
    for outage_seconds in [135, 145, 150, 155, 160] {
        run_with_seeds("fault-free", 2, async |world| {
            let delay_helpers = async {
                sleep(Duration::from_millis(200)).await;
                fail_invocations(&world, CloudErrorKind::Unreachable, Duration::from_secs(outage_seconds)).await;
            };
            let run = futures::join!(case.run_query(&world, &workload, Some(limit_dollars)), delay_helpers).0?;
            let (ratio, helper_count) = (run.metered_dollars / limit_dollars, world.get_counters().helper_count);
            let excess_seconds = (run.metered_dollars - limit_dollars) / run.dollars_per_second;
            ensure!(
                ratio >= 0.95 && excess_seconds <= 2.0 && (helper_count > 0 || outage_seconds > 145),
                "outage_seconds={outage_seconds}: ratio={ratio}, excess_seconds={excess_seconds}, helper_count={helper_count}"
            );
            Ok(())
        });
    }
}

#[test]
fn throttled_query_that_cannot_reach_its_cost_limit_keeps_workers_without_a_heartbeat() {
    let workload = build_workload(Shape::Aggregate, 40, 20.0);
    let count_early_exits = |limit_dollars| {
        let profile = create_profile(|profile| profile.launcher.account_concurrency = 35);
        run_simulation(profile, 0, async |world| {
            world.change_faults(|faults| faults.first_read_only_worker_index = Some(3));
            let mut request = world.create_request(Duration::from_secs(300));
            request.cost_limit_dollars = Some(limit_dollars);
            let handle = world.start_client().submit_query(request, &workload.graph).await?;
            handle.wait_for_outcome().await?;
            world.wait_until_idle().await;
            let workers = world.list_workers();
            let exit_ages = workers.iter().map(|worker| (worker.exited_at - world.started_at).as_secs());
            anyhow::Ok(exit_ages.filter(|seconds| (7..15).contains(seconds)).count())
        })
        .unwrap()
    };
    assert!(count_early_exits(0.2) > 0, "control");
    assert_eq!(count_early_exits(5.0), 0);
}
