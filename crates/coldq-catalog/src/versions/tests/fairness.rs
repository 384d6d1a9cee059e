//! A slow writer commits beside a stream of fast ones, and a lost one delays others only for its lease.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use coldq_aws::{InMemoryStore, ObjectLocation};
use tokio::time::{Instant, sleep, timeout};

use super::delayed_store::DelayedStore;
use crate::{Catalog, DatasetVersion, ReadSet, Reservations, Result};

async fn define_view(catalog: &Catalog, name: &str) -> Result<Option<u64>> {
    let edit_version = async |mut version: DatasetVersion| {
        version.views.insert(name.to_owned(), version.number.to_string());
        Ok(Some(version))
    };
    catalog.update_version(catalog.load_version(None).await?, edit_version).await
}

#[tokio::test(start_paused = true)]
async fn slow_writer_commits_beside_a_stream_of_fast_commits() -> Result<()> {
    let (store, url, is_committed) = (Arc::new(InMemoryStore::new()), ObjectLocation::new("b", ""), Cell::new(false));
    let fast_catalog = Catalog::new(DelayedStore::new(&store, 0, |_| 5), &url);
    let slow_catalog = Catalog::new(DelayedStore::new(&store, 0, |_| 200), &url);
    let commit_repeatedly = async {
        while !is_committed.get() {
            define_view(&fast_catalog, "fast").await?;
            sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    };
    let commit_once = async {
        define_view(&slow_catalog, "slow").await?;
        is_committed.set(true);
        Ok(())
    };
    let commits = async { futures::try_join!(commit_repeatedly, commit_once) };
    let result: Result<_> = timeout(Duration::from_secs(20), commits).await.expect("the slow writer starves");
    result?;
    let version = fast_catalog.load_version(None).await?;
    assert_eq!(version.views.len(), 2);
    assert_eq!(version.listing_state.reservations, []);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn reservation_of_a_lost_writer_delays_only_its_names_and_only_for_its_lease() -> Result<()> {
    let catalog = Catalog::new(Arc::new(InMemoryStore::new()), &ObjectLocation::new("b", ""));
    define_view(&catalog, "reserved").await?;
    let names = ReadSet { relation_names: ["reserved".to_owned()].into(), ..ReadSet::default() };
    Reservations::default().reserve_attempt(&catalog, Some(&names), Duration::from_secs(10)).await;
    for (name, expected_seconds) in [("other", 0..1), ("reserved", 32..34)] {
        let start_time = Instant::now();
        define_view(&catalog, name).await?;
        assert!(expected_seconds.contains(&start_time.elapsed().as_secs()), "name={name}");
    }
    Ok(())
}
