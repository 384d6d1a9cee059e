//! Throttling, damaged records, the cost limit and the platform's time limit.

use std::time::Duration;

use anyhow::ensure;
use coldq_aws::{ObjectStore, PutMode};
use coldq_profile::Profile;
use coldq_protocol::FailureKind;
use coldq_runtime::{Policy, QueryRequest, RuntimeError};
use coldq_simulation::{Shape, WorkerRecord, check_result, measure_query, run_simulation};
use tokio::time::sleep;

use crate::{build_workload, create_builder, run_with_seeds};

const TIMEOUT: Duration = Duration::from_secs(60);

#[test]
fn throttled_worker_does_not_report_an_outage() {
    let workload = build_workload(Shape::Aggregate, 40, 20.0);
    run_with_seeds("fault-free", 3, async |world| {
        let _handle = world.start_client().submit_query(world.create_request(TIMEOUT), &workload.graph).await?;
        sleep(Duration::from_secs(2)).await;
        world.change_faults(|faults| faults.is_store_throttling = true);
        sleep(Duration::from_secs(15)).await;
        ensure!(world.list_workers().is_empty(), "workers exited: {:?}", world.list_workers());
        Ok(())
    });
}

#[test]
fn detached_query_outlasts_the_time_limit_of_its_workers() {
    let mut profile = Profile::load("fault-free").unwrap();
    profile.launcher.worker.timeout_seconds = 600.0;
    let mut builder = create_builder(80.0);
    builder.add_scan(4, 8);
    (0..16).for_each(|_| builder.add_direct_exchange(4));
    let (workload, timeout) = (builder.build_workload(), Duration::from_secs(3000));
    run_simulation(profile, 0, async |world| {
        let request = QueryRequest { is_detached: true, ..world.create_request(timeout) };
        let query_id = world.start_client().submit_query(request, &workload.graph).await?.get_record().query_id;
        world.wait_until_idle().await;
        ensure!(world.get_outcome_time(query_id).is_some() && world.get_counters().crash_count == 0);
        let outcome = world.start_client().open_query(query_id).await?.wait_for_outcome().await?;
        outcome.result.as_ref().map_err(Clone::clone)?;
        check_result(&world, &workload, query_id, &outcome).await
    })
    .unwrap();
}

#[test]
fn task_that_exceeds_the_time_limit_fails_the_query() {
    let mut profile = Profile::load("fault-free").unwrap();
    profile.launcher.worker.timeout_seconds = 20.0;
    let workload = build_workload(Shape::Aggregate, 4, 100.0);
    let error = run_simulation(profile, 0, async |world| {
        measure_query(&world, &workload, Policy::default(), false).await.unwrap_err()
    });
    assert!(error.to_string().ends_with("does not fit the function's time limit of 20 s"), "error={error}");
}

#[test]
fn short_stolen_tasks_do_not_fail_the_query_at_the_time_limit() {
    let workload = build_workload(Shape::ElasticShuffle, 40, 5.0);
    for seed in 0..2 {
        let mut profile = Profile::load("fault-free").unwrap();
        (profile.launcher.worker.timeout_seconds, profile.launcher.account_concurrency) = (60.0, 1);
        run_simulation(profile, seed, async |world| {
            // Worker 0 runs the tasks of all others, and its replacements have none of their own.
            let timeout = Duration::from_secs(3000);
            world.change_faults(|faults| faults.invoke_hold = Some((1, world.started_at + timeout)));
            let request = world.create_request(timeout);
            let outcome = world.start_client().submit_query(request, &workload.graph).await?.wait_for_outcome().await?;
            outcome.result?;
            ensure!(world.get_counters().replacement_count >= 3, "counters={:?}", world.get_counters());
            Ok(())
        })
        .unwrap_or_else(|error| panic!("seed={seed}: {error:#}"));
    }
}

#[test]
fn paused_worker_that_resumes_near_its_time_limit_does_not_fail_the_query() {
    let mut builder = create_builder(2.0);
    builder.add_scan(4, 8);
    (0..12).for_each(|_| builder.add_direct_exchange(4));
    let workload = builder.build_workload();
    for (worker_index, pause_seconds) in [(0, 17.5), (2, 16.0), (3, 18.0), (3, 18.8)] {
        let mut profile = Profile::load("fault-free").unwrap();
        profile.launcher.worker.timeout_seconds = 20.0;
        let faults = &mut profile.launcher.faults;
        (faults.pause_min_seconds, faults.pause_max_seconds) = (pause_seconds, pause_seconds);
        run_simulation(profile, 0, async |world| {
            let paused_at = world.started_at + Duration::from_secs(1);
            world.change_faults(|faults| faults.worker_pause = Some((worker_index, paused_at)));
            let run = measure_query(&world, &workload, Policy::default(), false).await?;
            ensure!(run.counters.pause_count > 0 && run.latency > Duration::from_secs(20), "latency={:?}", run.latency);
            Ok(())
        })
        .unwrap_or_else(|error| panic!("worker_index={worker_index}, pause_seconds={pause_seconds}: {error:#}"));
    }
}

#[test]
fn slow_reads_advance_the_timeout_by_at_most_2_seconds_or_a_twentieth() {
    let workload = build_workload(Shape::Aggregate, 2, 600.0);
    for (timeout_seconds, max_lead_seconds) in [(20, 2), (40, 2), (100, 5)] {
        let timeout = Duration::from_secs(timeout_seconds);
        run_with_seeds("fault-free", 2, async |world| {
            let handle = world.start_client().submit_query(world.create_request(timeout), &workload.graph).await?;
            let delay_requests = async {
                sleep(timeout - Duration::from_secs(max_lead_seconds + 5)).await;
                world.change_faults(|faults| faults.request_delay = Duration::from_millis(1500));
                sleep(Duration::from_secs(2)).await;
                world.change_faults(|faults| faults.request_delay = Duration::ZERO);
            };
            let outcome = futures::join!(handle.wait_for_outcome(), delay_requests).0?;
            ensure!(outcome.result.is_err_and(|failure| failure.kind == FailureKind::Timeout));
            let lead_ms = handle.get_record().deadline_unix_ms - outcome.finished_unix_ms;
            ensure!((1001..=max_lead_seconds * 1000).contains(&lead_ms), "timeout={timeout:?}, lead_ms={lead_ms}");
            Ok(())
        });
    }
}

#[test]
fn timeout_beyond_the_lifetime_of_scratch_is_refused() {
    let workload = build_workload(Shape::Scan, 1, 0.1);
    run_with_seeds("fault-free", 1, async |world| {
        let request = world.create_request(Duration::from_secs(3 * 24 * 3600));
        let error = world.start_client().submit_query(request, &workload.graph).await.err();
        ensure!(matches!(error, Some(RuntimeError::TimeoutTooLong(_))), "error={error:?}");
        Ok(())
    });
}

#[test]
fn cost_limit_counts_killed_workers_and_their_replacements() {
    for (worker_count, limit_dollars) in [(8, 0.004), (200, 0.1)] {
        let workload = build_workload(Shape::Aggregate, worker_count, 100.0);
        run_with_seeds("fault-free", 3, async |world| {
            world.change_faults(|faults| faults.kill_time = Some(world.started_at + Duration::from_secs(4)));
            let request = QueryRequest { cost_limit_dollars: Some(limit_dollars), ..world.create_request(TIMEOUT) };
            let outcome = world.start_client().submit_query(request, &workload.graph).await?.wait_for_outcome().await?;
            ensure!(outcome.result.is_err_and(|failure| failure.kind == FailureKind::CostLimit));
            world.wait_until_idle().await;
            let counters = world.get_counters();
            ensure!(counters.crash_count >= worker_count.into());
            for dollars in [counters.usage.compute_cost_dollars(), outcome.statistics.cost_dollars] {
                ensure!((limit_dollars..limit_dollars * 1.4).contains(&dollars), "dollars={dollars}");
            }
            Ok(())
        });
    }
}

#[test]
fn no_worker_starts_long_after_throttled_detached_queries_have_ended() {
    let workload = build_workload(Shape::Aggregate, 32, 0.3);
    run_with_seeds("throttled", 3, async |world| {
        let queries = (0..12).map(async |_| {
            let request = QueryRequest { is_detached: true, ..world.create_request(TIMEOUT * 5) };
            world.start_client().submit_query(request, &workload.graph).await?.wait_for_outcome().await
        });
        ensure!(futures::future::try_join_all(queries).await?.iter().all(|outcome| outcome.result.is_ok()));
        let end_time = tokio::time::Instant::now();
        world.wait_until_idle().await;
        ensure!(world.get_counters().refused_invocation_count > 0);
        // The profile's duplicates start up to 3 s and a cold start late.
        ensure!(world.list_workers().iter().all(|worker| worker.started_at < end_time + Duration::from_secs(5)));
        Ok(())
    });
}

#[test]
fn only_a_queued_watchdog_starts_after_throttled_detached_queries_have_ended() {
    let workload = build_workload(Shape::Aggregate, 32, 0.3);
    run_with_seeds("throttled", 8, async |world| {
        let queries = (0..12).map(async |_| {
            let request = QueryRequest { is_detached: true, ..world.create_request(TIMEOUT * 5) };
            world.start_client().submit_query(request, &workload.graph).await?.wait_for_outcome().await
        });
        ensure!(futures::future::try_join_all(queries).await?.iter().all(|outcome| outcome.result.is_ok()));
        let end_time = tokio::time::Instant::now();
        world.wait_until_idle().await;
        ensure!(world.get_counters().refused_invocation_count > 0);
        // The profile's duplicates start up to 3 s and a cold start late.
        let mut late_workers = world.list_workers();
        late_workers.retain(|worker| worker.started_at >= end_time + Duration::from_secs(5));
        // No API removes a query's watchdog from the launcher's queue.
        let is_brief_watchdog = |worker: &WorkerRecord| {
            let request_counts = worker.usage.map(|usage| (usage.read_request_count, usage.write_request_count));
            worker.is_watchdog
                && worker.called_at < end_time
                && worker.refusal_count > 0
                && request_counts == Some((1, 0))
                && worker.exited_at - worker.started_at < Duration::from_millis(500)
        };
        ensure!(late_workers.iter().all(is_brief_watchdog), "late_workers={late_workers:?}");
        late_workers.retain(|worker| !worker.is_duplicate);
        // Each query has its own client.
        let count_late_watchdogs = |seed| late_workers.iter().filter(|worker| worker.client_seed == seed).count();
        ensure!(
            late_workers.iter().all(|worker| count_late_watchdogs(worker.client_seed) == 1),
            "a query has several late watchdogs: late_workers={late_workers:?}"
        );
        Ok(())
    });
}

#[test]
fn damaged_outcome_stops_neither_history_nor_gc() {
    let mut builder = create_builder(0.1);
    builder.padding_length = 100_000;
    let workload = builder.build_shape(Shape::Scan, 1, 1);
    run_with_seeds("fault-free", 1, async |world| {
        let client = world.start_client();
        for _ in 0..2 {
            client.submit_query(world.create_request(TIMEOUT), &workload.graph).await?.wait_for_outcome().await?;
        }
        world.wait_until_idle().await;
        client.collect_garbage().await?;
        let location = world.deployment.locate_outcome(client.list_history(1).await?[0].record.query_id);
        world.objects.put_object(&location, vec!["{".into()], PutMode::Overwrite).await?;
        let history = client.list_history(10).await?;
        ensure!(history[0].read_error.is_some() && history[1].outcome.is_some(), "history={history:?}");
        let report = client.collect_garbage().await?;
        ensure!(report.read_errors.len() == 1 && report.deleted_object_count == 0, "report={report:?}");
        Ok(())
    });
}

#[test]
fn throttled_reads_of_table_files_are_repeated_until_the_deadline() {
    let workload = build_workload(Shape::Aggregate, 2, 1.0);
    // The first outlasts the time limit, and the second nine attempts within it.
    for time_limit_seconds in [900.0, 3000.0] {
        let mut profile = Profile::load("fault-free").unwrap();
        profile.launcher.worker.timeout_seconds = time_limit_seconds;
        run_simulation(profile, 0, async |world| {
            let duration = Duration::from_secs(1500);
            world.change_faults(|faults| faults.table_throttling_end_time = Some(world.started_at + duration));
            let request = world.create_request(duration * 2);
            let outcome = world.start_client().submit_query(request, &workload.graph).await?.wait_for_outcome().await?;
            ensure!(outcome.result.is_ok() && world.started_at.elapsed() > duration, "result={:?}", outcome.result);
            Ok(())
        })
        .unwrap();
    }
}
