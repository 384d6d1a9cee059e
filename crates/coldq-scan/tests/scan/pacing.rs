//! How a task with a small share of the request rate trades requests for bytes, on a paused clock.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use coldq_aws::{CloudError, GetOptions, GetOutput, ListPage, ObjectLocation, ObjectStore, PutMode};
use coldq_scan::TaskAssignment;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::fixture::{Fixture, encode_id_file, encode_wide_file, plan_scan, run_query};
use crate::tasks::run_tasks;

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
}

impl SlowLink {
    fn new(store: &Arc<dyn ObjectStore>, bytes_per_second: f64, tail_latency: Duration) -> Arc<Self> {
        let (idle_time, queue_times) = (Mutex::new(Instant::now()), Mutex::default());
        Arc::new(Self { store: Arc::clone(store), bytes_per_second, tail_latency, idle_time, queue_times })
    }
}

#[async_trait]
impl ObjectStore for SlowLink {
    async fn get_object(&self, location: &ObjectLocation, options: GetOptions) -> Result<GetOutput, CloudError> {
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
    const ROW_GROUP_COUNT: f64 = 300.0;
    let (needed_bytes, gap_bytes) = (0.2e6, 1.2e6);
    let (mut fixture, session) = Fixture::load_files(vec![encode_wide_file(1_250_000, 25_000); 6]).await?;
    let (scan, store) = (plan_scan(&session, "SELECT id FROM t").await?, fixture.store.clone());
    for (task_count, bytes_per_second) in itertools::iproduct!([50, 165, 500, 2000], [20e6, 75e6, 130e6, 250e6]) {
        fixture.store =
            coldq_aws::wrap_store(SlowLink::new(&store, bytes_per_second, Duration::ZERO), Arc::default(), 0);
        let assignment = TaskAssignment { splits: scan.get_splits().to_vec(), filter: None };
        let (scan, start_time) = (scan.with_task_assignments(vec![assignment; task_count as usize]), Instant::now());

        let (_, request_count, byte_count) =
            fixture.measure_reads(run_tasks(&fixture, &session, scan, task_count, 0..1, 1)).await?;

        let compute_seconds = |request_count: f64| {
            let byte_count = ROW_GROUP_COUNT * needed_bytes + (ROW_GROUP_COUNT - request_count) * gap_bytes;
            (request_count * f64::from(task_count) / 4950.0 - 1.0).max(byte_count / bytes_per_second)
        };
        // Fewer requests would exceed 32 MiB each.
        let best_seconds =
            (13..=ROW_GROUP_COUNT as u32).map(|count| compute_seconds(count.into())).fold(f64::MAX, f64::min);
        let seconds = start_time.elapsed().as_secs_f64();
        assert!(
            seconds < 1.4 * best_seconds,
            "task_count={task_count}, bytes_per_second={bytes_per_second}: seconds={seconds}, \
             best_seconds={best_seconds}, request_count={request_count}, byte_count={byte_count}"
        );
    }
    Ok(())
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
    let (link, seconds) = scan_through_link(4e6, Duration::ZERO).await?;
    let max_queue_time = link.queue_times.lock().await[50..].iter().copied().max().unwrap();
    assert!(seconds < 1.05 * 160.0 && max_queue_time.as_secs() < 2, "seconds={seconds}, {max_queue_time:?}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_scan_reads_further_ahead_behind_slow_requests() -> Result<()> {
    let (_, seconds) = scan_through_link(64e6, Duration::from_secs(1)).await?;
    assert!(seconds < 1.3 * 10.0, "seconds={seconds}");
    Ok(())
}
