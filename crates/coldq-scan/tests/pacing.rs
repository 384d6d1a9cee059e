//! How a task with a small share of the request rate trades requests for bytes, on a paused clock.
//!
//! All scans of a process share one read-ahead budget. So these tests have their own program, and run one at a time.

#[path = "scan/fixture.rs"]
#[expect(dead_code, reason = "the other test program uses the rest")]
mod fixture;
#[path = "scan/task_runner.rs"]
mod task_runner;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use coldq_aws::{CloudError, CloudErrorKind, GetOptions, GetOutput, ListPage, ObjectLocation, ObjectStore, PutMode};
use coldq_profile::TokenBucket;
use coldq_scan::TaskAssignment;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::fixture::{Fixture, encode_id_file, encode_wide_file, plan_scan, run_query};
use crate::task_runner::run_tasks;

static READ_AHEAD_BUDGET: Mutex<()> = Mutex::const_new(());

/// Delivers responses one after another.
#[derive(Debug)]
struct SlowLink {
    store: Arc<dyn ObjectStore>,
    bytes_per_second: f64,
    /// Added to the latency of every 25th request.
    tail_latency: Duration,
    idle_time: Mutex<Instant>,
    /// How long each request waited for the earlier ones.
    queue_times: Mutex<Vec<Duration>>,
    /// What other queries leave of the prefix's rate. A request beyond it gets a 503.
    rate_limit: Arc<Mutex<Option<TokenBucket>>>,
}

impl SlowLink {
    fn new(store: &Arc<dyn ObjectStore>, bytes_per_second: f64, tail_latency: Duration) -> Arc<Self> {
        let (idle_time, queue_times) = (Mutex::new(Instant::now()), Mutex::default());
        let rate_limit = Arc::default();
        Arc::new(Self { store: Arc::clone(store), bytes_per_second, tail_latency, idle_time, queue_times, rate_limit })
    }
}

#[async_trait]
impl ObjectStore for SlowLink {
    async fn get_object(&self, location: &ObjectLocation, options: GetOptions) -> Result<GetOutput, CloudError> {
        if self.rate_limit.lock().await.as_mut().is_some_and(|limit| !limit.try_take(1.0, Instant::now())) {
            sleep(Duration::from_millis(30)).await;
            return Err(CloudError::new(CloudErrorKind::Throttled, "SlowDown"));
        }
        let (discarded_bytes, progress) = (options.discarded_ranges.count_bytes(), Arc::clone(&options.progress));
        let output = self.store.get_object(location, options).await?;
        let (start_time, byte_count) =
            (Instant::now() + Duration::from_millis(30), output.body.len() as f64 + discarded_bytes as f64);
        let mut idle_time = self.idle_time.lock().await;
        let mut queue_times = self.queue_times.lock().await;
        queue_times.push(*idle_time - start_time);
        let tail_latency = if queue_times.len() % 25 == 0 { self.tail_latency } else { Duration::ZERO };
        *idle_time = start_time.max(*idle_time) + Duration::from_secs_f64(byte_count / self.bytes_per_second);
        let end_time = (start_time + Duration::from_secs_f64(byte_count / 55e6)).max(*idle_time) + tail_latency;
        drop((idle_time, queue_times));
        sleep_until(start_time).await;
        // Without progress, the request would be hedged.
        while Instant::now() < end_time {
            progress.record_bytes(1);
            sleep_until(end_time.min(Instant::now() + Duration::from_millis(100))).await;
        }
        Ok(output)
    }

    async fn put_object(&self, _: &ObjectLocation, _: Vec<Bytes>, _: PutMode) -> Result<String, CloudError> {
        unreachable!("a scan only reads")
    }

    async fn list_page(
        &self,
        prefix: &ObjectLocation,
        key: Option<&str>,
        count: usize,
    ) -> Result<ListPage, CloudError> {
        self.store.list_page(prefix, key, count).await
    }

    async fn delete_objects(&self, _: &str, _: &[String]) -> Result<(), CloudError> {
        unreachable!("a scan only reads")
    }
}

#[tokio::test(start_paused = true)]
async fn a_task_uses_both_its_request_rate_and_its_link() -> Result<()> {
    let _budget = READ_AHEAD_BUDGET.lock().await;
    let (mut fixture, session) = Fixture::load_files(vec![encode_wide_file(1_250_000, 25_000); 6]).await?;
    let (scan, store) = (plan_scan(&session, "SELECT id FROM t").await?, fixture.store.clone());
    for (task_count, bytes_per_second) in itertools::iproduct!([50, 165, 500, 2000], [20e6, 75e6, 130e6, 250e6]) {
        fixture.store =
            coldq_aws::wrap_store(SlowLink::new(&store, bytes_per_second, Duration::ZERO), Arc::default(), 0);
        let assignment = TaskAssignment { splits: scan.get_splits().to_vec(), filter: None };
        let (scan, start_time) = (scan.with_task_assignments(vec![assignment; task_count as usize]), Instant::now());

        let (_, request_count, byte_count) =
            fixture.measure_reads(run_tasks(&fixture, &session, scan, task_count, 0..1, 1)).await?;

        let best_seconds = compute_best_seconds(300, 0.2e6, 4950.0 / f64::from(task_count), bytes_per_second);
        let seconds = start_time.elapsed().as_secs_f64();
        assert!(
            seconds < 1.4 * best_seconds,
            "task_count={task_count}, bytes_per_second={bytes_per_second}: seconds={seconds}, \
             best_seconds={best_seconds}, request_count={request_count}, byte_count={byte_count}"
        );
    }
    Ok(())
}

/// Returns the least time for one column of `row_group_count` row groups of [`encode_wide_file`].
fn compute_best_seconds(
    row_group_count: u32,
    needed_bytes: f64,
    requests_per_second: f64,
    bytes_per_second: f64,
) -> f64 {
    let compute_seconds = |request_count: u32| {
        let byte_count = f64::from(row_group_count + 6 * (row_group_count - request_count)) * needed_bytes;
        (f64::from(request_count) / requests_per_second - 1.0).max(byte_count / bytes_per_second)
    };
    // Fewer requests would exceed 32 MiB each.
    (13..=row_group_count).map(compute_seconds).fold(f64::MAX, f64::min)
}

#[tokio::test(start_paused = true)]
async fn a_throttled_task_makes_larger_requests() -> Result<()> {
    let _budget = READ_AHEAD_BUDGET.lock().await;
    for row_count in [25_000, 500] {
        let (mut fixture, session) = Fixture::load_files(vec![encode_wide_file(row_count * 100, row_count); 6]).await?;
        let (scan, store) = (plan_scan(&session, "SELECT id FROM t").await?, fixture.store.clone());
        for rate in [10.0, 23.0, 100.0] {
            let link = SlowLink::new(&store, 75e6, Duration::ZERO);
            *link.rate_limit.lock().await = Some(TokenBucket::new(rate, rate, Instant::now()));
            fixture.store = coldq_aws::wrap_store(link, Arc::default(), 0);
            let assignment = TaskAssignment { splits: scan.get_splits().to_vec(), filter: None };
            let (scan, start_time) = (scan.with_task_assignments(vec![assignment; 6]), Instant::now());

            let rows = run_tasks(&fixture, &session, scan, 6, 0..1, 1).await?;

            let seconds = start_time.elapsed().as_secs_f64();
            let best_seconds = compute_best_seconds(600, 8.0 * row_count as f64, rate, 75e6);
            assert!(
                seconds < 1.3 * best_seconds + 2.0,
                "row_count={row_count}, rate={rate}: seconds={seconds}, best_seconds={best_seconds}"
            );
            assert!(rows.concat().into_iter().eq((0..6).flat_map(|_| 0..100 * row_count as i64)), "the rows differ");
        }
    }
    Ok(())
}

/// Runs one of the six tasks of each of `query_count` scans, which share a sixth of a prefix's rate. Returns the fraction
/// of their requests that got a 503.
async fn measure_throttled_fraction(query_count: u64) -> Result<f64> {
    let (fixture, session) = Fixture::load_files(vec![encode_wide_file(100_000, 1000); 5]).await?;
    let scan = plan_scan(&session, "SELECT id FROM t").await?;
    let assignment = TaskAssignment { splits: scan.get_splits().to_vec(), filter: None };
    let rate_limit = Arc::new(Mutex::new(Some(TokenBucket::new(5500.0 / 6.0, 5500.0 / 6.0, Instant::now()))));
    let run_scan = async |seed| {
        let (mut link, mut fixture) = (SlowLink::new(&fixture.store, 75e6, Duration::ZERO), fixture.clone());
        Arc::get_mut(&mut link).unwrap().rate_limit = rate_limit.clone();
        let meter = Arc::<coldq_aws::RequestMeter>::default();
        fixture.store = coldq_aws::wrap_store(link, meter.clone(), seed);
        run_tasks(&fixture, &session, scan.with_task_assignments(vec![assignment.clone(); 6]), 6, 0..1, 1).await?;
        anyhow::Ok(meter.get_counts().throttled_count)
    };
    let scans = futures::future::try_join_all((0..query_count).map(run_scan));
    let (throttled_counts, served_count, _) = fixture.measure_reads(scans).await?;
    let throttled_count: u64 = throttled_counts.iter().sum();
    Ok(throttled_count as f64 / (throttled_count + served_count) as f64)
}

/// Known issue: each query starts with the whole rate, and learns of the others only from its 503s.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "too many requests were throttled")]
async fn forty_scans_of_one_directory_are_seldom_throttled() {
    let _budget = READ_AHEAD_BUDGET.lock().await;
    assert!(measure_throttled_fraction(1).await.unwrap() < 0.2, "control");
    let fraction = measure_throttled_fraction(40).await.unwrap();
    assert!(fraction < 0.2, "too many requests were throttled: fraction={fraction}");
}

/// Returns the link through which a scan has read 640 MB without gaps, and the elapsed seconds.
async fn scan_through_link(bytes_per_second: f64, tail_latency: Duration) -> Result<(Arc<SlowLink>, f64)> {
    let (mut fixture, _) = Fixture::load_files(vec![encode_id_file(0..1_000_000, 100_000); 40]).await?;
    let link = SlowLink::new(&fixture.store, bytes_per_second, tail_latency);
    fixture.store = link.clone();
    let (session, start_time) = (fixture.open_session(None, 8192).await?, Instant::now());
    run_query(&session, "SELECT bit_xor(id), bit_xor(payload) FROM t").await?;
    Ok((link, start_time.elapsed().as_secs_f64()))
}

#[tokio::test(start_paused = true)]
async fn a_scan_keeps_a_congested_link_busy_with_a_short_queue() -> Result<()> {
    let _budget = READ_AHEAD_BUDGET.lock().await;
    let (link, seconds) = scan_through_link(4e6, Duration::ZERO).await?;
    let max_queue_time = link.queue_times.lock().await[50..].iter().copied().max().unwrap();
    assert!(seconds < 1.05 * 160.0 && max_queue_time.as_secs() < 2, "seconds={seconds}, {max_queue_time:?}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_scan_reads_further_ahead_behind_slow_requests() -> Result<()> {
    let _budget = READ_AHEAD_BUDGET.lock().await;
    let (_, seconds) = scan_through_link(64e6, Duration::from_secs(1)).await?;
    assert!(seconds < 1.3 * 10.0, "seconds={seconds}");
    Ok(())
}
