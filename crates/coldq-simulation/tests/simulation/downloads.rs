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
