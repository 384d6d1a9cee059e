//! Retries, hedging and metering over a store whose responses follow a script, on a paused clock.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldq_aws::CloudErrorKind::{NotFound, Throttled, Transient, Unreachable};
use coldq_aws::*;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

#[derive(Debug, Clone, Copy)]
enum Response {
    Succeed {
        delay_ms: u64,
    },
    Fail {
        delay_ms: u64,
        kind: CloudErrorKind,
    },
    /// The headers arrive at once, and then one byte after each of `gap_count` gaps.
    Stream {
        gap_ms: u64,
        gap_count: u32,
    },
    /// The store serves one request in this time, in the order of their arrival.
    Queue {
        service_us: u64,
    },
    /// 100 MB arrive each second, for 400 ms.
    Saturate,
    /// After the delay, 1 MiB arrives in each of 10 intervals of 100 ms.
    Download {
        delay_ms: u64,
    },
}

/// Repeats the last response for ever.
#[derive(Debug)]
struct ScriptedStore {
    responses: Mutex<VecDeque<Response>>,
    downloaded_mib: AtomicU64,
    /// When the last request of [`Response::Queue`] is served.
    idle_time: Mutex<Instant>,
}

impl ScriptedStore {
    async fn play_response(&self, progress: &TransferProgress) -> Result<(), CloudError> {
        let response = {
            let mut responses = self.responses.lock();
            if responses.len() > 1 { responses.pop_front().unwrap() } else { responses[0] }
        };
        match response {
            Response::Succeed { delay_ms } => sleep(Duration::from_millis(delay_ms)).await,
            Response::Fail { delay_ms, kind } => {
                sleep(Duration::from_millis(delay_ms)).await;
                return Err(CloudError::new(kind, "scripted"));
            }
            Response::Download { delay_ms } => {
                sleep(Duration::from_millis(delay_ms)).await;
                for _ in 0..10 {
                    progress.record_bytes(1 << 20);
                    self.downloaded_mib.fetch_add(1, Ordering::Relaxed);
                    sleep(Duration::from_millis(100)).await;
                }
            }
            Response::Queue { service_us } => {
                let end_time = Instant::now().max(*self.idle_time.lock()) + Duration::from_micros(service_us);
                *self.idle_time.lock() = end_time;
                tokio::time::sleep_until(end_time).await;
            }
            Response::Saturate => {
                for _ in 0..400 {
                    progress.record_bytes(100_000);
                    sleep(Duration::from_millis(1)).await;
                }
            }
            Response::Stream { gap_ms, gap_count } => {
                progress.record_bytes(0);
                for _ in 0..gap_count {
                    sleep(Duration::from_millis(gap_ms)).await;
                    progress.record_bytes(1);
                }
            }
        }
        Ok(())
    }
}

#[async_trait]
impl ObjectStore for ScriptedStore {
    async fn get_object(&self, _: &ObjectLocation, options: GetOptions) -> Result<GetOutput, CloudError> {
        self.play_response(&options.progress).await?;
        Ok(GetOutput { body: Bytes::from_static(b"body"), object_size: 4, ..GetOutput::default() })
    }

    async fn put_object(&self, _: &ObjectLocation, _: Vec<Bytes>, _: PutMode) -> Result<String, CloudError> {
        self.play_response(&TransferProgress::default()).await.map(|()| String::new())
    }

    async fn list_page(&self, _: &ObjectLocation, _: Option<&str>, _: usize) -> Result<ListPage, CloudError> {
        self.play_response(&TransferProgress::default()).await.map(|()| ListPage::default())
    }

    async fn delete_objects(&self, _: &str, _: &[String]) -> Result<(), CloudError> {
        self.play_response(&TransferProgress::default()).await
    }
}

const FAST: Response = Response::Succeed { delay_ms: 30 };

struct Fixture {
    store: Arc<dyn ObjectStore>,
    scripted_store: Arc<ScriptedStore>,
    meter: Arc<RequestMeter>,
    start_time: Instant,
}

impl Fixture {
    fn new(responses: &[Response]) -> Self {
        let meter = Arc::new(RequestMeter::default());
        let scripted_store = Arc::new(ScriptedStore {
            responses: Mutex::new(responses.iter().copied().collect()),
            downloaded_mib: 0.into(),
            idle_time: Mutex::new(Instant::now()),
        });
        Self {
            store: wrap_store(scripted_store.clone(), meter.clone(), 1),
            scripted_store,
            meter,
            start_time: Instant::now(),
        }
    }

    async fn get_object(&self) -> Result<GetOutput, CloudError> {
        self.store.get_object(&ObjectLocation::new("bucket", "key"), GetOptions::default()).await
    }

    async fn put_object(&self, mode: PutMode) -> Result<String, CloudError> {
        self.store.put_object(&ObjectLocation::new("bucket", "key"), vec!["body".into()], mode).await
    }

    fn get_elapsed_ms(&self) -> u128 {
        self.start_time.elapsed().as_millis()
    }
}

fn fail_at_once(kind: CloudErrorKind) -> Response {
    Response::Fail { delay_ms: 1, kind }
}

#[tokio::test(start_paused = true)]
async fn transient_errors_are_retried_and_throttled_requests_are_free() {
    let fixture = Fixture::new(&[fail_at_once(Transient), fail_at_once(Throttled), fail_at_once(Unreachable), FAST]);
    fixture.get_object().await.unwrap();
    let expected = RequestCounts { get_count: 2, throttled_count: 1, bytes_read: 4, ..RequestCounts::default() };
    assert_eq!(fixture.meter.get_counts(), expected);
}

#[tokio::test(start_paused = true)]
async fn throttled_requests_share_one_pace_and_resume_promptly() {
    let throttled_count = 50 + 25;
    let fixture = Fixture::new(&[vec![fail_at_once(Throttled); throttled_count], vec![FAST]].concat());
    let requests = futures::future::try_join_all((0..50).map(|_| fixture.get_object()));
    let measure_throttled_ms = async {
        while fixture.meter.get_counts().throttled_count < throttled_count as u64 {
            sleep(Duration::from_millis(1)).await;
        }
        fixture.get_elapsed_ms()
    };
    let (outputs, throttled_ms) = tokio::join!(requests, measure_throttled_ms);
    outputs.unwrap();
    assert!(throttled_ms > 6000, "25 retries took throttled_ms={throttled_ms}");
    let recovery_ms = fixture.get_elapsed_ms() - throttled_ms;
    assert!(recovery_ms < 2000, "50 requests took recovery_ms={recovery_ms}");
}

#[tokio::test(start_paused = true)]
async fn missing_key_is_not_retried() {
    let fixture = Fixture::new(&[fail_at_once(NotFound), FAST]);
    assert_eq!(fixture.get_object().await.unwrap_err().kind, NotFound);
}

#[tokio::test(start_paused = true)]
async fn unreachable_store_fails_within_two_seconds() {
    let fixture = Fixture::new(&[fail_at_once(Unreachable)]);
    assert_eq!(fixture.get_object().await.unwrap_err().kind, Unreachable);
    assert!((1000..2000).contains(&fixture.get_elapsed_ms()));
}

#[tokio::test(start_paused = true)]
async fn create_is_repeated_only_if_it_had_no_effect() {
    let responses = [fail_at_once(Throttled), fail_at_once(Transient), FAST];
    assert_eq!(Fixture::new(&responses).put_object(PutMode::Create).await.unwrap_err().kind, Transient);
    assert!(Fixture::new(&responses).put_object(PutMode::Overwrite).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn throttled_hedge_does_not_hide_that_a_create_may_have_taken_effect() {
    let responses =
        [Response::Fail { delay_ms: 150, kind: Transient }, Response::Fail { delay_ms: 50, kind: Throttled }, FAST];
    let fixture = Fixture::new(&responses);
    assert_eq!(fixture.put_object(PutMode::Create).await.unwrap_err().kind, Transient);
    assert_eq!(fixture.meter.get_counts().hedge_count, 1);
}

#[tokio::test(start_paused = true)]
async fn rejected_hedge_does_not_decide_a_create() {
    let rejection = Response::Fail { delay_ms: 10, kind: CloudErrorKind::Rejected };
    let fixture = Fixture::new(&[Response::Succeed { delay_ms: 1000 }, rejection]);
    fixture.put_object(PutMode::Create).await.unwrap();
    let fixture = Fixture::new(&[Response::Fail { delay_ms: 1000, kind: Transient }, rejection]);
    assert_eq!(fixture.put_object(PutMode::Create).await.unwrap_err().kind, Transient);
    assert!(fixture.meter.get_counts().hedge_count > 0);
}

#[tokio::test(start_paused = true)]
async fn late_first_byte_is_hedged() {
    let fixture = Fixture::new(&[Response::Succeed { delay_ms: 10_000 }, FAST]);
    fixture.get_object().await.unwrap();
    assert!(fixture.get_elapsed_ms() < 150);
    assert_eq!(fixture.meter.get_counts().get_count, 2);
}

#[tokio::test(start_paused = true)]
async fn stalled_body_is_hedged_and_a_long_body_is_not() {
    for (gap_ms, gap_count, expected_hedge_count) in [(10_000, 1, 1), (100, 100, 0)] {
        let fixture = Fixture::new(&[Response::Stream { gap_ms, gap_count }, FAST]);
        fixture.get_object().await.unwrap();
        assert_eq!(fixture.meter.get_counts().hedge_count, expected_hedge_count, "gap_ms={gap_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_first_of_two_long_bodies_is_downloaded() {
    let fixture = Fixture::new(&[Response::Download { delay_ms: 200 }, Response::Download { delay_ms: 30 }]);
    fixture.get_object().await.unwrap();
    assert_eq!(fixture.meter.get_counts().hedge_count, 1);
    assert_eq!(fixture.scripted_store.downloaded_mib.load(Ordering::Relaxed), 11);
}

#[tokio::test(start_paused = true)]
async fn requests_that_are_late_together_wait_longer_for_a_hedge() {
    for (delay_ms, expected_hedge_count) in [(300, 0), (10_000, 4)] {
        let fixture = Fixture::new(&[vec![Response::Succeed { delay_ms }; 4], vec![FAST]].concat());
        futures::future::try_join_all((0..4).map(|_| fixture.get_object())).await.unwrap();
        assert_eq!(fixture.meter.get_counts().hedge_count, expected_hedge_count, "delay_ms={delay_ms}");
        assert!(fixture.get_elapsed_ms() < 500, "delay_ms={delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn overload_adds_few_hedges() {
    let fixture = Fixture::new(&[Response::Succeed { delay_ms: 1000 }]);
    for _ in 0..10 {
        futures::future::try_join_all((0..100).map(|_| fixture.get_object())).await.unwrap();
    }
    assert!((1..=16).contains(&fixture.meter.get_counts().hedge_count));
}

#[tokio::test(start_paused = true)]
async fn a_hedge_waits_until_the_link_is_idle() {
    let fixture = Fixture::new(&[Response::Saturate, Response::Succeed { delay_ms: 10_000 }, FAST]);
    futures::try_join!(fixture.get_object(), fixture.get_object()).unwrap();
    assert!((430..470).contains(&fixture.get_elapsed_ms()), "elapsed_ms={}", fixture.get_elapsed_ms());
}

#[tokio::test(start_paused = true)]
async fn timeouts_do_not_double_the_load_of_the_store() {
    let fixture = Fixture::new(&[Response::Fail { delay_ms: 8000, kind: Transient }]);
    let requests = futures::future::join_all((0..100).map(|_| fixture.get_object()));
    tokio::time::timeout(Duration::from_secs(12), requests).await.ok();
    let get_count = fixture.meter.get_counts().get_count;
    assert!(get_count <= 150, "retries after timeouts have no budget: get_count={get_count}");
}

#[tokio::test(start_paused = true)]
async fn reads_that_timed_out_resume_promptly_once_the_store_answers() {
    // Some of the failures go to hedges.
    let fixture = Fixture::new(&[vec![Response::Fail { delay_ms: 8000, kind: Transient }; 114], vec![FAST]].concat());
    futures::future::try_join_all((0..100).map(|_| fixture.get_object())).await.unwrap();
    assert!(fixture.get_elapsed_ms() < 10_000, "elapsed_ms={}", fixture.get_elapsed_ms());
}

/// Starts 400 bulk reads as one of `worker_count` workers. Returns how many have been sent after `elapsed_ms`.
async fn count_sent_bulk_reads(worker_count: u32, delay_ms: u64, elapsed_ms: u64) -> u64 {
    let (fixture, location) = (Fixture::new(&[Response::Succeed { delay_ms }]), ObjectLocation::new("bucket", "key"));
    fixture.meter.read_limiter.reset_limit(worker_count);
    let read_object = |_| fixture.store.get_object(&location, GetOptions { is_bulk: true, ..GetOptions::default() });
    let reads = futures::future::join_all((0..400).map(read_object));
    tokio::time::timeout(Duration::from_millis(elapsed_ms), reads).await.ok();
    let counts = fixture.meter.get_counts();
    counts.get_count - counts.hedge_count
}

#[tokio::test(start_paused = true)]
async fn bulk_reads_in_flight_follow_the_latency() {
    assert_eq!(count_sent_bulk_reads(10, 30, 10).await, 400);
    assert_eq!(count_sent_bulk_reads(256, 30, 10).await, 16);
    assert_eq!(count_sent_bulk_reads(256, 30, 100).await, 400);
    // Five round trips would send 80 at the initial limit.
    let sent_count = count_sent_bulk_reads(256, 3000, 13_000).await;
    assert!(sent_count <= 40, "sent_count={sent_count}");
}

/// Sends one poll and then 20 times `initial_limit` bulk reads. Returns the milliseconds of the bulk reads.
async fn measure_bulk_reads_ms(worker_count: u32, initial_limit: u32, poll_delay_ms: u64, delay_ms: u64) -> u128 {
    let fixture = Fixture::new(&[Response::Succeed { delay_ms: poll_delay_ms }]);
    fixture.meter.read_limiter.reset_limit(worker_count);
    fixture.get_object().await.unwrap();
    *fixture.scripted_store.responses.lock() = [Response::Succeed { delay_ms }].into();
    let (start_time, location) = (Instant::now(), ObjectLocation::new("bucket", "key"));
    let read_object = |_| fixture.store.get_object(&location, GetOptions { is_bulk: true, ..GetOptions::default() });
    futures::future::try_join_all((0..20 * initial_limit).map(read_object)).await.unwrap();
    start_time.elapsed().as_millis()
}

#[tokio::test(start_paused = true)]
async fn slow_store_without_a_queue_keeps_the_initial_limit() {
    for (worker_count, initial_limit, poll_delay_ms) in [(2, 400, 2000), (2, 400, 30), (32, 128, 30), (256, 16, 2000)] {
        let elapsed_ms = measure_bulk_reads_ms(worker_count, initial_limit, poll_delay_ms, 2000).await;
        assert!((40_000..42_000).contains(&elapsed_ms), "worker_count={worker_count}, elapsed_ms={elapsed_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn latency_that_does_not_follow_the_limit_restores_the_initial_limit() {
    for (worker_count, initial_limit, poll_delay_ms, delay_ms) in
        [(256, 16, 30, 2000), (64, 64, 30, 2000), (256, 16, 1000, 4000), (256, 16, 7000, 7000), (2, 400, 7000, 7000)]
    {
        let elapsed_ms = measure_bulk_reads_ms(worker_count, initial_limit, poll_delay_ms, delay_ms).await;
        let round_trip_count = elapsed_ms / u128::from(delay_ms);
        assert!((20..=26).contains(&round_trip_count), "worker_count={worker_count}, count={round_trip_count}");
    }
}

/// Returns the mean length of a FIFO store's queue. The workers start within `launch_ms`, and have 4,096 reads in flight
/// at their initial limits.
async fn measure_queue_length(worker_count: u32, service_us: u64, launch_ms: u64) -> u64 {
    let (fixture, location) = (Fixture::new(&[Response::Queue { service_us }]), ObjectLocation::new("b", "key"));
    let run_worker = async |worker_index: u32| {
        let meter = Arc::new(RequestMeter::default());
        let store = wrap_store(fixture.scripted_store.clone(), meter.clone(), 1);
        sleep(Duration::from_millis(launch_ms) * worker_index / worker_count).await;
        meter.read_limiter.reset_limit(worker_count);
        store.get_object(&location, GetOptions::default()).await.unwrap();
        let read_objects = async |_| {
            while store.get_object(&location, GetOptions { is_bulk: true, ..GetOptions::default() }).await.is_ok() {}
        };
        futures::future::join_all((0..96).map(read_objects)).await;
    };
    let measure_queue = async {
        let mut queue_lengths = Vec::new();
        sleep(Duration::from_secs(30)).await;
        for _ in 0..90 {
            sleep(Duration::from_secs(1)).await;
            let queue_time = *fixture.scripted_store.idle_time.lock() - Instant::now();
            queue_lengths.push(queue_time.as_micros() as u64 / service_us);
        }
        queue_lengths.iter().sum::<u64>() / 90
    };
    tokio::select! {
        _ = futures::future::join_all((0..worker_count).map(run_worker)) => unreachable!("no read fails"),
        queue_length = measure_queue => queue_length,
    }
}

#[tokio::test(start_paused = true)]
async fn queue_of_the_workers_own_reads_keeps_the_limit_low() {
    for (worker_count, service_us, launch_ms, max_length) in
        [(256, 700, 0, 1600), (256, 2000, 2000, 2800), (64, 2000, 500, 2200)]
    {
        let length = measure_queue_length(worker_count, service_us, launch_ms).await;
        assert!(length < max_length, "worker_count={worker_count}, service_us={service_us}, length={length}");
    }
}

/// Known issue: a worker that starts late has its siblings' queue in its baseline. While they lower their limits, the
/// latency can also seem independent of its own limit.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the queue shrank by less than a quarter")]
async fn queue_of_workers_with_a_staggered_launch_shrinks_by_a_quarter() {
    let length = measure_queue_length(256, 700, 2000).await;
    assert!(length < 3700, "control: length={length}");
    assert!(length < 4096 * 3 / 4, "the queue shrank by less than a quarter: length={length}");
}
