//! Queries that share one prefix's request rate, on a paused clock.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldq_aws::*;
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

/// A tenth of S3's rate, so 50 tasks stand for 500.
const RATE: f64 = 550.0;

/// Serves `RATE` reads a second, with a burst of one second's worth.
#[derive(Debug)]
struct LimitedStore {
    next_token_time: Mutex<Instant>,
    meter: Arc<RequestMeter>,
}

#[async_trait]
impl ObjectStore for LimitedStore {
    async fn get_object(&self, _: &ObjectLocation, _: GetOptions) -> Result<GetOutput, CloudError> {
        let token_time = Instant::now().max(*self.next_token_time.lock());
        let is_served = token_time < Instant::now() + Duration::from_secs(1);
        if is_served {
            *self.next_token_time.lock() = token_time + Duration::from_secs_f64(1.0 / RATE);
        }
        sleep(Duration::from_millis(30)).await;
        is_served.then(GetOutput::default).ok_or_else(|| CloudError::new(CloudErrorKind::Throttled, "503"))
    }

    async fn put_object(&self, _: &ObjectLocation, _: Vec<Bytes>, _: PutMode) -> Result<String, CloudError> {
        unreachable!("the tests only read")
    }

    async fn list_page(&self, _: &ObjectLocation, _: Option<&str>, _: usize) -> Result<ListPage, CloudError> {
        unreachable!("the tests only read")
    }

    async fn delete_objects(&self, _: &str, _: &[String]) -> Result<(), CloudError> {
        unreachable!("the tests only read")
    }
}

impl LimitedStore {
    fn new() -> Arc<Self> {
        Arc::new(Self { next_token_time: Mutex::new(Instant::now()), meter: Arc::default() })
    }

    /// Returns the seconds that the tasks need for `request_count` requests in all, with `window` at once in each.
    async fn run_query(self: &Arc<Self>, task_count: u32, request_count: u32, planned_rate: f64, window: usize) -> f64 {
        let (start_time, mut tasks) = (Instant::now(), JoinSet::new());
        for task_index in 0..task_count {
            let store = wrap_store(self.clone(), self.meter.clone(), task_index.into());
            tasks.spawn(async move {
                sleep(Duration::from_millis(500) * task_index / task_count).await;
                let (share, location) =
                    (RateShare::new(planned_rate / f64::from(task_count)), ObjectLocation::new("b", "k"));
                let send_request = |_| {
                    store.get_object(&location, GetOptions { ticket: Some(share.take_ticket()), ..Default::default() })
                };
                let responses = futures::stream::iter(0..request_count / task_count).map(send_request).buffered(window);
                responses.for_each(async |response| drop(response.unwrap())).await;
            });
        }
        tasks.join_all().await;
        start_time.elapsed().as_secs_f64()
    }

    fn compute_throttled_fraction(&self) -> f64 {
        let counts = self.meter.get_counts();
        counts.throttled_count as f64 / (counts.get_count + counts.throttled_count) as f64
    }
}

#[tokio::test(start_paused = true)]
async fn a_query_alone_uses_the_rate_without_being_throttled() {
    let store = LimitedStore::new();
    let seconds = store.run_query(50, 5500, 0.9 * RATE, 4).await;
    assert!(seconds < 11.0, "seconds={seconds}");
    assert_eq!(store.compute_throttled_fraction(), 0.0);
}

#[tokio::test(start_paused = true)]
async fn a_small_query_is_not_starved_by_eight_large_ones() {
    let store = LimitedStore::new();
    let large_queries = futures::future::join_all((0..8).map(|_| store.run_query(50, 1500, 0.9 * RATE, 4)));
    let run_small_query = async {
        sleep(Duration::from_secs(5)).await;
        store.run_query(1, 100, 0.9 * RATE, 32).await
    };
    let (large_seconds, small_seconds) = tokio::join!(large_queries, run_small_query);
    let throttled_fraction = store.compute_throttled_fraction();
    println!(
        "large_seconds={large_seconds:.1?}, small_seconds={small_seconds}, throttled_fraction={throttled_fraction}"
    );
    assert!(large_seconds.iter().all(|&seconds| seconds < 1.15 * 8.0 * 1500.0 / RATE));
    assert!(small_seconds < 1.0 && throttled_fraction < 0.6);
}

#[tokio::test(start_paused = true)]
async fn a_plan_that_is_wrong_by_a_factor_of_twenty_is_corrected() {
    for planned_rate in [RATE / 20.0, RATE * 20.0] {
        let store = LimitedStore::new();
        let seconds = store.run_query(20, 5500, planned_rate, 32).await;
        println!("planned_rate={planned_rate}, seconds={seconds}, throttled={}", store.compute_throttled_fraction());
        assert!(seconds < 16.0 && store.compute_throttled_fraction() < 0.6);
    }
}

#[tokio::test(start_paused = true)]
async fn a_query_regains_the_rate_after_short_ones_have_ended() {
    let store = LimitedStore::new();
    let short_queries = futures::future::join_all((0..3).map(|_| store.run_query(25, 750, 0.9 * RATE, 4)));
    let (seconds, _) = tokio::join!(store.run_query(25, 4000, 0.9 * RATE, 4), short_queries);
    assert!(seconds < 1.3 * 6250.0 / RATE, "seconds={seconds}");
}
