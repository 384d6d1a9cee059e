//! Wide queries start in the order of their arrival while the cloud is overloaded, and at once otherwise.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use coldq_profile::Profile;
use coldq_runtime::{Policy, QueryRequest};
use coldq_simulation::{Shape, Workload, World, check_result, check_store_after_gc, run_seeds, run_simulation};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::{build_workload, run_with_seeds};

const TIMEOUT: Duration = Duration::from_secs(60);
const ARRIVAL_INTERVAL: Duration = Duration::from_millis(100);

fn create_request(world: &World) -> QueryRequest {
    QueryRequest { joins_queue: true, ..world.create_request(TIMEOUT) }
}

/// Returns the latency of a query whose result is right.
async fn run_query(world: &Arc<World>, workload: &Workload, policy: &Policy) -> Result<Duration> {
    let (client, start_time) = (world.start_client().with_policy(policy.clone()), Instant::now());
    let handle = client.submit_query(create_request(world), &workload.graph).await?;
    let (outcome, latency) = (handle.wait_for_outcome().await?, start_time.elapsed());
    check_result(world, workload, handle.get_record().query_id, &outcome).await.expect("the result is right");
    Ok(outcome.result.map(|_| latency)?)
}

async fn run_queries(world: &Arc<World>, workload: &Workload, policy: &Policy, count: u32) -> Vec<Result<Duration>> {
    join_all((0..count).map(async |index| {
        sleep(ARRIVAL_INTERVAL * index).await;
        run_query(world, workload, policy).await
    }))
    .await
}

/// The 30 queries need 90 s of the 32 cores.
#[test]
fn older_queries_end_and_the_newest_are_refused_if_the_cores_do_not_suffice() {
    let workload = build_workload(Shape::Aggregate, 32, 3.0);
    let run_with_policy = |policy: Policy| {
        run_with_seeds("fault-free", 2, async |world| {
            world.limit_machines(16, 1.0);
            let results = run_queries(&world, &workload, &policy, 30).await;
            check_store_after_gc(&world).await?;
            Ok(results)
        })
    };
    for results in run_with_policy(Policy { max_contended_query_count: 0, ..Policy::default() }) {
        assert!(results.iter().flatten().count() < 5, "control: results={results:?}");
    }
    for results in run_with_policy(Policy::default()) {
        assert!(results[..12].iter().all(Result::is_ok), "results={results:?}");
        let error = results[29].as_ref().unwrap_err().to_string();
        assert!(error.contains("was not started, because the cloud is overloaded"), "error={error}");
    }
}

#[test]
fn queries_with_cores_of_their_own_run_at_the_same_time_and_leave_no_ticket() {
    let workload = build_workload(Shape::Aggregate, 32, 25.0);
    run_with_seeds("fault-free", 2, async |world| {
        for latency in run_queries(&world, &workload, &Policy::default(), 12).await {
            ensure!(latency? < Duration::from_secs(38), "a query has waited for the end of another");
        }
        world.wait_until_idle().await;
        ensure!(world.list_scratch_objects().is_empty(), "objects={:?}", world.list_scratch_objects());
        Ok(())
    });
}

#[test]
fn lookup_gets_a_slot_beside_many_wide_queries() {
    let [wide_workload, lookup] =
        [(48, 1.0), (1, 0.1)].map(|(count, seconds)| build_workload(Shape::Aggregate, count, seconds));
    run_seeds(0..4, |seed| {
        let mut profile = Profile::load("fault-free").unwrap();
        profile.launcher.account_concurrency = 24;
        let latency = run_simulation(profile, seed, async |world| {
            let policy = Policy::default();
            let run_lookup = async {
                sleep(Duration::from_secs(10)).await;
                run_query(&world, &lookup, &policy).await
            };
            futures::join!(run_queries(&world, &wide_workload, &policy, 30), run_lookup).1.unwrap()
        });
        assert!(latency < Duration::from_secs(5), "seed={seed}, latency={latency:?}");
    });
}

#[test]
fn garbage_collection_keeps_the_inputs_of_a_waiting_query() {
    let [long_workload, short_workload] = [30.0, 0.1].map(|seconds| build_workload(Shape::Aggregate, 32, seconds));
    run_with_seeds("fault-free", 2, async |world| {
        let client = world.start_client().with_policy(Policy { max_contended_query_count: 1, ..Policy::default() });
        let input = client.submit_query(create_request(&world), &short_workload.graph).await?;
        input.wait_for_outcome().await?;
        world.wait_until_idle().await;
        // Without its client, this query's ticket keeps its full weight until it expires.
        drop(client.submit_query(create_request(&world), &long_workload.graph).await?);
        let input_query_ids = vec![input.get_record().query_id];
        let request = QueryRequest { input_query_ids, dataset_version: Some(7), ..create_request(&world) };
        let collect_garbage = async {
            sleep(ARRIVAL_INTERVAL * 5).await;
            client.collect_garbage().await?;
            anyhow::Ok((client.delete_old_results(Duration::ZERO).await?, client.list_running_records().await?))
        };

        let (deleted_count, records) = tokio::select! {
            biased;
            _ = client.submit_query(request, &short_workload.graph) => anyhow::bail!("the query has not waited"),
            result = collect_garbage => result?,
        };

        ensure!(deleted_count == 0 && records.iter().any(|record| record.dataset_version == Some(7)), "{records:?}");
        Ok(())
    });
}

#[test]
fn killed_and_interrupted_clients_leave_the_queue() {
    let [long_workload, short_workload] = [30.0, 0.1].map(|seconds| build_workload(Shape::Aggregate, 32, seconds));
    let policy = Policy { max_contended_query_count: 1, ..Policy::default() };
    run_with_seeds("fault-free", 4, async |world| {
        let client = world.start_client().with_policy(policy.clone());
        let first = client.submit_query(create_request(&world), &long_workload.graph).await?;
        let interrupted = create_request(&world);
        let interrupt = interrupted.interrupt.clone();
        let cancel_later = async {
            sleep(ARRIVAL_INTERVAL * 3).await;
            interrupt.cancel();
        };
        let result = futures::join!(client.submit_query(interrupted, &short_workload.graph), cancel_later).0;
        ensure!(result.is_err_and(|error| error.to_string().contains("cancelled")), "the query has not waited");
        let count_tickets =
            || world.list_scratch_objects().iter().filter(|object| object.key.contains("ticket")).count();
        ensure!(count_tickets() == 1, "the interrupted client has left its ticket");
        let killed = client.submit_query(create_request(&world), &short_workload.graph);
        ensure!(timeout(ARRIVAL_INTERVAL * 3, killed).await.is_err(), "the query has not waited");
        drop(first);

        let latency = run_query(&world, &short_workload, &policy).await?;

        ensure!(latency < Duration::from_secs(12), "latency={latency:?}");
        world.wait_until_idle().await;
        ensure!(count_tickets() == 0, "a killed client's ticket has remained");
        Ok(())
    });
}

#[test]
fn garbage_collection_keeps_the_inputs_of_a_paused_client_until_its_deadline() {
    let workload = build_workload(Shape::Aggregate, 32, 0.1);
    run_with_seeds("fault-free", 2, async |world| {
        let client = world.start_client();
        let request = QueryRequest { dataset_version: Some(7), ..create_request(&world) };
        let query_timeout = request.timeout;
        let count_tickets =
            || world.list_scratch_objects().iter().filter(|object| object.key.contains("ticket")).count();
        let mut paused = Box::pin(client.submit_query(request, &workload.graph));
        while count_tickets() == 0 {
            ensure!(timeout(Duration::from_micros(100), &mut paused).await.is_err(), "the query has started");
        }
        sleep(Duration::from_secs(10)).await;

        run_query(&world, &workload, &Policy::default()).await?;
        client.collect_garbage().await?;

        let records = client.list_running_records().await?;
        ensure!(records.iter().any(|record| record.dataset_version == Some(7)), "{records:?}");
        sleep(query_timeout).await;
        client.collect_garbage().await?;
        ensure!(count_tickets() == 0, "the ticket has outlived its deadline");
        Ok(())
    });
}

#[test]
fn garbage_collection_keeps_the_inputs_of_a_waiting_query_whose_client_pauses() {
    let [long_workload, short_workload] = [30.0, 0.1].map(|seconds| build_workload(Shape::Aggregate, 32, seconds));
    let count_deleted_results = |pause_seconds| {
        run_with_seeds("fault-free", 1, async |world| {
            let policy = Policy { max_contended_query_count: 1, ..Default::default() };
            let client = world.start_client().with_policy(policy);
            let input = client.submit_query(create_request(&world), &short_workload.graph).await?;
            input.wait_for_outcome().await?;
            world.wait_until_idle().await;
            drop(client.submit_query(create_request(&world), &long_workload.graph).await?);
            let request = QueryRequest { input_query_ids: vec![input.get_record().query_id], ..create_request(&world) };
            let mut submission = std::pin::pin!(client.submit_query(request, &short_workload.graph));
            assert!(timeout(Duration::from_millis(500), &mut submission).await.is_err(), "control");
            sleep(Duration::from_secs(pause_seconds)).await;
            client.collect_garbage().await?;
            Ok(client.delete_old_results(Duration::ZERO).await?)
        })
    };
    assert_eq!(count_deleted_results(1), [0], "control");
    assert_eq!(count_deleted_results(8), [0], "gc has deleted the input of a paused client");
}

/// Known issue: the queue does not know how long a query takes, so it starts one that has too little of its timeout left.
/// Each query needs 3 s of all cores.
#[test]
#[should_panic(expected = "a queued query was started and timed out")]
fn queued_query_is_answered_or_is_refused_before_its_start() {
    let workload = build_workload(Shape::Aggregate, 32, 3.0);
    let count_timeouts = |query_count| {
        run_with_seeds("fault-free", 1, async |world| {
            world.limit_machines(16, 1.0);
            let results = run_queries(&world, &workload, &Policy::default(), query_count).await;
            let messages = results.into_iter().filter_map(|result| Some(result.err()?.to_string()));
            Ok(messages.filter(|message| message.contains("did not finish within its timeout")).count())
        })
    };
    assert_eq!(count_timeouts(12), [0], "control");
    assert_eq!(count_timeouts(21), [0], "a queued query was started and timed out");
}
