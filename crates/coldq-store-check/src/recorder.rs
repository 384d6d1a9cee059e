//! Runs concurrent clients against a store and records their operations. No request is retried.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use coldq_aws::{CloudError, CloudErrorKind, GetOptions, ObjectLocation, ObjectStore, PutMode, S3Client};
use futures::StreamExt;
use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::history::{Action, Event, History, Value};

/// Nested directories make a listing span several shards of a store that shards by prefix.
const KEY_NAMES: [&str; 6] = ["a", "b/a", "c/a", "d/a", "d/e/a", "d/f/a"];
/// The clients move on to new keys after this many operations, which bounds the checker's search.
const OPERATIONS_PER_GENERATION: u64 = 1000;
/// Half of the bodies have at least this size, which is too large for a store to keep in its index.
const LARGE_BODY_SIZE: u64 = 70_000;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_THINK_TIME: Duration = Duration::from_millis(10);
const FAILURE_DELAY: Duration = Duration::from_millis(100);
const FINAL_READ_TIMEOUT: Duration = Duration::from_secs(60);

pub struct RecorderOptions {
    /// An empty prefix that ends with `/`.
    pub prefix: ObjectLocation,
    pub client_count: usize,
    /// Determines each client's sequence of operations. Their interleaving depends on timing.
    pub seed: u64,
}

/// Runs the clients, spread over `endpoints`, until `stop` is cancelled. Then reads every key once more, so that the
/// history shows any lost write.
pub async fn record_history(endpoints: &[S3Client], options: &RecorderOptions, stop: CancellationToken) -> History {
    let recorder =
        Recorder { endpoints, options, origin: Instant::now(), operation_count: 0.into(), history: Mutex::default() };
    join_all((0..options.client_count).map(|client_index| recorder.run_client(client_index, &stop))).await;
    let keys: Vec<String> = recorder.update_history(|history| history.events_by_key.keys().cloned().collect());
    let deadline = Instant::now() + FINAL_READ_TIMEOUT;
    futures::stream::iter(keys).for_each_concurrent(16, |key| recorder.read_final_value(key, deadline)).await;
    recorder.update_history(std::mem::take)
}

struct Recorder<'a> {
    endpoints: &'a [S3Client],
    options: &'a RecorderOptions,
    origin: Instant,
    operation_count: AtomicU64,
    history: Mutex<History>,
}

impl Recorder<'_> {
    fn update_history<T>(&self, update: impl FnOnce(&mut History) -> T) -> T {
        update(&mut self.history.lock().expect("no update panics"))
    }

    fn get_time_us(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64
    }

    fn add_event(&self, key: &str, event: Event) {
        self.update_history(|history| history.events_by_key.entry(key.to_owned()).or_default().push(event));
    }

    async fn run_client(&self, client_index: usize, stop: &CancellationToken) {
        let mut rng = StdRng::seed_from_u64(self.options.seed.wrapping_mul(1 << 20).wrapping_add(client_index as u64));
        let mut client = Client { recorder: self, client_index, endpoint: self.get_endpoint(client_index) };
        while !stop.is_cancelled() {
            let operation_index = self.operation_count.fetch_add(1, Ordering::Relaxed);
            let prefix = self.options.prefix.join(&format!("{}/", operation_index / OPERATIONS_PER_GENERATION));
            let location = prefix.join(KEY_NAMES[rng.random_range(0..KEY_NAMES.len())]);
            let value = operation_index % OPERATIONS_PER_GENERATION + if rng.random() { LARGE_BODY_SIZE } else { 0 };
            // A quarter of the clients only read, so that they keep going on a node that cannot commit writes.
            let choice = rng.random_range(0..if client_index % 4 == 3 { 4 } else { 10 });
            let is_success = match choice {
                0..3 => client.read_key(&location).await,
                3 => client.list_keys(&prefix).await,
                4..6 => client.write_key(&location, Action::Put(value)).await,
                6..8 => client.write_key(&location, Action::Create(value)).await,
                _ => client.write_key(&location, Action::Delete).await,
            };
            let think_time = MAX_THINK_TIME.mul_f64(rng.random());
            let next_endpoint = self.get_endpoint(rng.random::<u32>() as usize);
            if !is_success {
                self.update_history(|history| history.failed_request_count += 1);
                sleep(FAILURE_DELAY).await;
            }
            // The first clients stay on their endpoints, so that every endpoint is tested also while it fails.
            if client_index >= 4 * self.endpoints.len() {
                client.endpoint = next_endpoint;
            }
            sleep(think_time).await;
        }
    }

    /// Each run of four clients, one of which only reads, shares an endpoint.
    fn get_endpoint(&self, client_index: usize) -> &S3Client {
        &self.endpoints[client_index / 4 % self.endpoints.len()]
    }

    async fn read_final_value(&self, key: String, deadline: Instant) {
        let location = ObjectLocation::new(&self.options.prefix.bucket, key);
        for endpoint in self.endpoints.iter().cycle() {
            if (Client { recorder: self, client_index: self.options.client_count, endpoint }).read_key(&location).await
            {
                return;
            }
            if Instant::now() > deadline {
                break;
            }
            sleep(FAILURE_DELAY).await;
        }
        self.update_history(|history| history.unreadable_keys.push(location.key));
    }
}

/// Each operation returns whether its outcome is known.
struct Client<'a> {
    recorder: &'a Recorder<'a>,
    client_index: usize,
    endpoint: &'a S3Client,
}

impl Client<'_> {
    /// Returns the result of `request`, and an event with its times whose action the caller sets.
    async fn time_request<T>(
        &self,
        request: impl Future<Output = Result<T, CloudError>>,
    ) -> (Result<T, CloudErrorKind>, Event) {
        let start_us = self.recorder.get_time_us();
        let result = timeout(REQUEST_TIMEOUT, request).await;
        let result = result.map_or(Err(CloudErrorKind::Transient), |result| result.map_err(|error| error.kind));
        let end_us = Some(self.recorder.get_time_us());
        (result, Event { client_index: self.client_index, action: Action::Read(None), start_us, end_us })
    }

    fn report_invalid_response(&self, description: String) {
        self.recorder.update_history(|history| history.invalid_responses.push(description));
    }

    async fn read_key(&self, location: &ObjectLocation) -> bool {
        let (result, event) = self.time_request(self.endpoint.get_object(location, GetOptions::default())).await;
        let value = match result {
            Ok(output) if output.body != create_body(output.object_size) => {
                self.report_invalid_response(format!("GET {location} returned bytes that no client wrote"));
                return true;
            }
            Ok(output) => Some(output.object_size),
            Err(CloudErrorKind::NotFound) => None,
            Err(_) => return false,
        };
        self.recorder.add_event(&location.key, Event { action: Action::Read(value), ..event });
        true
    }

    async fn list_keys(&self, prefix: &ObjectLocation) -> bool {
        let (result, event) = self.time_request(self.endpoint.list_objects(prefix)).await;
        let Ok(objects) = result else { return false };
        let mut objects = objects.into_iter().peekable();
        for name in KEY_NAMES {
            let key = prefix.join(name).key;
            let value = objects.next_if(|object| object.key == key).map(|object| object.size);
            self.recorder.add_event(&key, Event { action: Action::Read(value), ..event });
        }
        if let Some(object) = objects.next() {
            self.report_invalid_response(format!("LIST {prefix} returned `{}` twice or out of order", object.key));
        }
        true
    }

    async fn write_key(&self, location: &ObjectLocation, action: Action) -> bool {
        let put_value = |value, mode| self.endpoint.put_object(location, vec![create_body(value)], mode);
        let request = async {
            match action {
                Action::Put(value) => put_value(value, PutMode::Overwrite).await.map(drop),
                Action::Create(value) => put_value(value, PutMode::Create).await.map(drop),
                _ => self.endpoint.delete_objects(&location.bucket, std::slice::from_ref(&location.key)).await,
            }
        };
        let (result, event) = self.time_request(request).await;
        let event = match result {
            Ok(()) => Event { action, ..event },
            Err(CloudErrorKind::PreconditionFailed) => Event { action: Action::RefusedCreate, ..event },
            Err(CloudErrorKind::Throttled | CloudErrorKind::Unreachable) => return false,
            Err(_) => Event { action, end_us: None, ..event },
        };
        self.recorder.add_event(&location.key, event);
        event.end_us.is_some()
    }
}

fn create_body(value: Value) -> Bytes {
    let mut body = vec![0_u8; value as usize];
    StdRng::seed_from_u64(value).fill(&mut body[..]);
    body.into()
}
