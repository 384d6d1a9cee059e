//! No single wrong clock ends a query early, or changes the length of its timeout.

use std::time::Duration;

use anyhow::ensure;
use coldq_protocol::FailureKind;
use coldq_runtime::QueryRequest;
use coldq_simulation::Shape;
use tokio::time::sleep;

use crate::{build_workload, run_with_seeds};

const TIMEOUT: Duration = Duration::from_secs(60);

#[test]
fn client_with_a_fast_clock_does_not_end_a_running_query() {
    let workload = build_workload(Shape::Aggregate, 4, 2.0);
    run_with_seeds("standard", 10, async |world| {
        let handle = world.start_client().submit_query(world.create_request(TIMEOUT), &workload.graph).await?;
        let report = world.start_skewed_client(70_000).collect_garbage().await?;
        ensure!(report.timed_out_query_count == 0 && report.deleted_object_count == 0, "report={report:?}");
        let other_handle = world.start_skewed_client(70_000).open_query(handle.get_record().query_id).await?;
        Ok(other_handle.wait_for_outcome().await?.result.map(drop)?)
    });
}

#[test]
fn timeout_keeps_its_length_on_a_client_with_a_wrong_clock() {
    let timeout = Duration::from_secs(10);
    for (skew_ms, task_seconds) in [(-120_000, 7.0), (120_000, 7.0), (-120_000, 100.0), (120_000, 100.0)] {
        let workload = build_workload(Shape::Scan, 1, task_seconds);
        run_with_seeds("fault-free", 5, async |world| {
            let (client, mut request) = (world.start_skewed_client(skew_ms), world.create_request(timeout));
            let skew = Duration::from_millis(skew_ms.unsigned_abs());
            request.started_at = if skew_ms < 0 { request.started_at - skew } else { request.started_at + skew };
            // A real client reads the catalog first.
            client.list_history(1).await?;
            let outcome = client.submit_query(request, &workload.graph).await?.wait_for_outcome().await?;
            ensure!(outcome.result.is_ok() == (task_seconds < 10.0), "result={:?}", outcome.result);
            ensure!(world.started_at.elapsed() < timeout);
            Ok(())
        });
    }
}

#[test]
fn timeout_of_a_detached_query_keeps_its_length_with_one_wrong_clock() {
    let timeout = Duration::from_secs(30);
    for (worker_skew_ms, date_skew_ms) in [(130_000, 0), (-130_000, 0), (25_000, 0), (0, -400_000), (0, 400_000)] {
        for task_seconds in [20.0, 100.0] {
            let workload = build_workload(Shape::Aggregate, 8, task_seconds);
            run_with_seeds("fault-free", 3, async |world| {
                world.change_faults(|faults| {
                    (faults.worker_clock_skew_ms, faults.client_date_skew_ms) = (worker_skew_ms, date_skew_ms)
                });
                let (client, request) = (world.start_client(), world.create_request(timeout));
                client.list_history(1).await?;
                let request = QueryRequest { is_detached: true, ..request };
                let query_id = client.submit_query(request, &workload.graph).await?.get_record().query_id;
                world.change_faults(|faults| faults.client_date_skew_ms = 0);
                ensure!(world.start_client().list_history(1).await?[0].outcome.is_none());
                world.wait_until_idle().await;
                let result = world.start_client().open_query(query_id).await?.wait_for_outcome().await?.result;
                let seconds = world.get_outcome_time(query_id).map(|time| (time - world.started_at).as_secs_f64());
                let (kind, counters) = (result.err().map(|failure| failure.kind), world.get_counters());
                // To a client whose store node is ahead, the roots' first heartbeats look old.
                let is_expected = match task_seconds < 30.0 {
                    true => kind.is_none() && (counters.replacement_count == 0 || date_skew_ms > 0),
                    false => {
                        kind == Some(FailureKind::Timeout) && seconds.is_some_and(|value| (27.0..31.0).contains(&value))
                    }
                };
                ensure!(
                    is_expected,
                    "skews_ms={:?}, kind={kind:?}, seconds={seconds:?}, {counters:?}",
                    (worker_skew_ms, date_skew_ms)
                );
                Ok(())
            });
        }
    }
}

/// The machine runs the client's store node, which sets `Date`, and the index leader, which sets the timestamps.
#[test]
fn machine_with_a_slow_clock_does_not_time_a_query_out() {
    let workload = build_workload(Shape::Aggregate, 4, 2.0);
    for is_detached in [false, true] {
        run_with_seeds("fault-free", 3, async |world| {
            world.change_faults(|faults| (faults.client_date_skew_ms, faults.timestamp_skew_ms) = (-120_000, -120_000));
            let (client, request) = (world.start_client(), world.create_request(TIMEOUT));
            client.list_history(1).await?;
            let handle = client.submit_query(QueryRequest { is_detached, ..request }, &workload.graph).await?;
            Ok(handle.wait_for_outcome().await?.result.map(drop)?)
        });
    }
}

#[test]
fn store_node_with_a_fast_clock_does_not_make_a_reader_end_a_running_query() {
    let workload = build_workload(Shape::Aggregate, 4, 10.0);
    run_with_seeds("fault-free", 3, async |world| {
        let handle = world.start_client().submit_query(world.create_request(TIMEOUT), &workload.graph).await?;
        world.change_faults(|faults| faults.client_date_skew_ms = 400_000);
        let reader = world.start_client();
        ensure!(reader.list_history(1).await?[0].outcome.is_none());
        ensure!(reader.collect_garbage().await?.timed_out_query_count == 0);
        ensure!(reader.list_running_records().await?.len() == 1);
        let other_handle = reader.open_query(handle.get_record().query_id).await?;
        Ok(other_handle.wait_for_outcome().await?.result.map(drop)?)
    });
}

#[test]
fn late_worker_of_a_client_with_a_fast_clock_exits_by_the_deadline() {
    let (timeout, skew) = (Duration::from_secs(30), Duration::from_secs(15));
    let workload = build_workload(Shape::Aggregate, 2, 100.0);
    run_with_seeds("fault-free", 3, async |world| {
        let (client, mut request) = (world.start_skewed_client(skew.as_millis() as i64), world.create_request(timeout));
        request.started_at += skew;
        client.list_history(1).await?;
        world.change_faults(|faults| faults.invoke_hold = Some((0, world.started_at + Duration::from_secs(20))));
        let handle = client.submit_query(request, &workload.graph).await?;
        sleep(Duration::from_secs(21)).await;
        drop(handle);
        world.wait_until_idle().await;
        let exit_age = world.list_workers().iter().map(|worker| worker.exited_at - world.started_at).max();
        ensure!(exit_age.is_some_and(|age| age <= timeout + Duration::from_secs(3)), "exit_age={exit_age:?}");
        Ok(())
    });
}
