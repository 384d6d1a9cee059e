//! The download of a saved result ends in bounded time.

use std::time::Duration;

use coldq_profile::Profile;
use coldq_simulation::{Shape, run_simulation};
use futures::TryStreamExt;
use tokio::time::timeout;

use crate::create_builder;

#[test]
fn download_that_trickles_fails_and_a_slow_one_succeeds() {
    let mut builder = create_builder(0.1);
    builder.padding_length = 1 << 20;
    let workload = builder.build_shape(Shape::Scan, 1, 1);
    for (kib_per_second, expected_error) in [(40.0, None), (1.0, Some("the download twice took over"))] {
        let mut profile = Profile::load("fault-free").unwrap();
        profile.store.bandwidth.as_mut().unwrap().client_mib_per_second = kib_per_second / 1024.0;
        let error = run_simulation(profile, 0, async |world| {
            let client = world.start_client();
            let handle =
                client.submit_query(world.create_request(Duration::from_secs(60)), &workload.graph).await.unwrap();
            let manifest = handle.wait_for_outcome().await.unwrap().result.unwrap();
            let files = client.fetch_result_files(handle.get_record().query_id, &manifest).try_collect::<Vec<_>>();
            let result = timeout(Duration::from_hours(1), files).await.expect("the download has no timeout");
            result.err().map(|error| error.to_string())
        });
        assert_eq!(error.is_some(), expected_error.is_some(), "error={error:?}");
        assert!(error.unwrap_or_default().contains(expected_error.unwrap_or_default()));
    }
}

#[test]
fn result_inside_its_outcome_has_the_timeout_of_a_download() {
    let mut builder = create_builder(0.1);
    builder.padding_length = 100_000;
    builder.add_scan(1, 4);
    let workload = builder.build_workload();
    for (kib_per_second, expected_error) in [(40.0, None), (1.0, Some("the download twice took over"))] {
        let mut profile = Profile::load("fault-free").unwrap();
        profile.store.bandwidth.as_mut().unwrap().client_mib_per_second = kib_per_second / 1024.0;
        let results = run_simulation(profile, 0, async |world| {
            // The simulated launcher's responses do not use the client's link.
            world.change_faults(|faults| faults.are_invoke_responses_lost = true);
            let request = world.create_request(Duration::from_secs(10));
            let handle = world.start_client().submit_query(request, &workload.graph).await.unwrap();
            let open_query =
                async { world.start_client().open_query(handle.get_record().query_id).await?.wait_for_outcome().await };
            [handle.wait_for_outcome().await, open_query.await]
        });
        for result in results {
            match (result, expected_error) {
                (Ok(outcome), None) => assert!(outcome.result.unwrap().parts[0].inline_body.len() > 300_000),
                (Err(error), Some(expected_error)) => assert!(error.to_string().contains(expected_error), "{error}"),
                (result, _) => panic!("kib_per_second={kib_per_second}, error={:?}", result.err()),
            }
        }
    }
}
