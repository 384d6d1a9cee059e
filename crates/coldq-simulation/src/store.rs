//! The simulated S3. A request takes effect at a random time within its latency, even if its sender has crashed.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldq_aws::{CloudError, CloudErrorKind, GetOptions, GetOutput, ListPage, ObjectLocation, ObjectStore, PutMode};
use coldq_profile::{RateLimitScope, TokenBucket};
use rand::RngExt;
use tokio::time::{Instant, sleep};

use crate::World;
use crate::machine::Transfer;
use crate::process::Process;
use crate::scaled::{UNSTORED_BUCKET, is_padding};

/// See [`crate::Faults::table_throttling_end_time`]. It has no object.
pub const TABLE_BUCKET: &str = "tables";
/// That of the S3 client.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(8);
/// Of the key that claims a worker's generation, until its first heartbeat overwrites it.
const CLAIM_LENGTH: usize = 8;

#[derive(Debug, Clone, PartialEq, Eq)]
enum Operation {
    Get,
    Put(PutMode),
    List,
    Delete,
}

/// What will happen to a request.
struct RequestBehavior {
    latency: Duration,
    takes_effect: bool,
    error: Option<CloudErrorKind>,
}

/// Returns `commit` for `scratch/ID.commit.0.0.7`, and `outcomes` for `outcomes/ID`.
fn classify_object(location: &ObjectLocation) -> &str {
    let mut parts = location.key.split(['/', '.']).skip(1);
    match parts.next() {
        Some("scratch") => parts.nth(1).filter(|kind| !kind.is_empty()).unwrap_or("scratch"),
        kind => kind.unwrap_or_default(),
    }
}

/// Returns the stage index and the task index of `scratch/ID.commit.STAGE.SHARD.TASK`.
pub fn parse_commit_key(location: &ObjectLocation) -> Option<(u32, u32)> {
    let mut indices = location.key.split_once(".commit.")?.1.split('.');
    Some((indices.next()?.parse().ok()?, indices.nth(1)?.parse().ok()?))
}

impl World {
    fn find_write_delay(&self, location: &ObjectLocation) -> Option<Duration> {
        let state = &mut *self.lock_state();
        let (kind, delay) = state.faults.late_write?;
        let is_late = classify_object(location) == kind && state.late_locations.insert(location.clone());
        state.counters.late_write_count += u64::from(is_late);
        is_late.then_some(delay)
    }

    fn draw_request_behavior(
        &self,
        operation: Operation,
        location: &ObjectLocation,
        body_length: usize,
    ) -> RequestBehavior {
        let (profile, state) = (&self.profile.store, &mut *self.lock_state());
        if state.faults.is_store_unreachable {
            return RequestBehavior {
                latency: Duration::from_millis(1),
                takes_effect: false,
                error: Some(CloudErrorKind::Unreachable),
            };
        }
        if state.faults.are_heartbeats_lost
            && classify_object(location) == "heartbeat"
            && body_length > CLAIM_LENGTH
            && (!state.faults.is_first_heartbeat_stored || operation == Operation::Put(PutMode::Overwrite))
            && location.key.rsplit('.').nth(1).and_then(|index| index.parse().ok())
                >= Some(state.faults.first_silent_worker_index)
        {
            return RequestBehavior {
                latency: RESPONSE_TIMEOUT,
                takes_effect: false,
                error: Some(CloudErrorKind::Transient),
            };
        }
        let (name, latencies, billed_count) = match operation {
            Operation::Get => ("GET", &profile.read_latency_ms, Some(&mut state.counters.usage.read_request_count)),
            Operation::Put(_) => {
                ("PUT", &profile.write_latency_ms, Some(&mut state.counters.usage.write_request_count))
            }
            Operation::List => ("LIST", &profile.write_latency_ms, Some(&mut state.counters.usage.write_request_count)),
            Operation::Delete => ("DELETE", &profile.write_latency_ms, None),
        };
        *state.counters.request_counts.entry(format!("{name} {}", classify_object(location))).or_default() += 1;
        let latency = latencies.as_ref().map_or(Duration::ZERO, |latencies| latencies.sample_latency(&mut state.rng));
        let is_write = matches!(operation, Operation::Put(_) | Operation::Delete);
        if let Some(limit) = &profile.rate_limit {
            let prefix = match limit.scope {
                RateLimitScope::Bucket => "",
                RateLimitScope::Prefix => location.key.rsplit_once('/').map_or("", |(prefix, _)| prefix),
            };
            let (rate, now) = (if is_write { limit.writes_per_second } else { limit.reads_per_second }, Instant::now());
            let bucket = state.rate_limits.entry((format!("{}/{prefix}", location.bucket), is_write));
            let bucket = bucket.or_insert_with(|| TokenBucket::new(rate, rate * limit.burst_seconds, now));
            let is_table_throttled = location.bucket == TABLE_BUCKET
                && state.faults.table_throttling_end_time.is_some_and(|time| now < time);
            if state.faults.is_store_throttling || is_table_throttled || !bucket.try_take(1.0, now) {
                state.counters.usage.throttled_request_count += 1;
                return RequestBehavior { latency, takes_effect: false, error: Some(CloudErrorKind::Throttled) };
            }
        }
        billed_count.into_iter().for_each(|count| *count += 1);
        let (takes_effect, error) = if state.rng.random_bool(profile.error_probability) {
            (state.rng.random_bool(profile.failed_write_effect_probability), Some(CloudErrorKind::Transient))
        } else if operation == Operation::Put(PutMode::Create)
            && state.rng.random_bool(state.faults.conflict_probability)
        {
            (false, Some(CloudErrorKind::Conflict))
        } else {
            (true, None)
        };
        state.counters.store_error_count += u64::from(error.is_some());
        RequestBehavior { latency, takes_effect, error }
    }
}

impl Process {
    async fn send_request<T: Send + 'static, F: Future<Output = Result<T, CloudError>> + Send + 'static>(
        &self,
        operation: Operation,
        location: &ObjectLocation,
        body_length: usize,
        apply_request: impl FnOnce(Arc<World>, ObjectLocation) -> F,
    ) -> Result<T, CloudError> {
        if self.is_client && self.world.lock_state().faults.are_clients_disconnected {
            sleep(Duration::from_millis(1)).await;
            return Err(CloudError::new(
                CloudErrorKind::Unreachable,
                format!("{operation:?} {location}: no connection"),
            ));
        }
        self.charge_request().await;
        let RequestBehavior { latency, takes_effect, error } =
            self.world.draw_request_behavior(operation.clone(), location, body_length);
        let is_write = matches!(operation, Operation::Put(_) | Operation::Delete);
        let transfer = Transfer { is_write, byte_count: body_length, request_count: 1 };
        let latency = latency.max(self.reserve_network_time(transfer));
        let latency = (latency + self.draw_network_delay()).min(RESPONSE_TIMEOUT);
        let error = error.or((latency == RESPONSE_TIMEOUT).then_some(CloudErrorKind::Transient));
        let error = error.map(|kind| CloudError::new(kind, format!("{operation:?} {location}: simulated {kind:?}")));
        let write_delay =
            matches!(operation, Operation::Put(_)).then(|| self.world.find_write_delay(location)).flatten();
        let response_time = Instant::now() + write_delay.unwrap_or(latency);
        let effect_delay = write_delay.unwrap_or_else(|| self.world.draw_duration(0.0, latency.as_secs_f64()));
        let effect = apply_request(self.world.clone(), location.clone());
        let world = self.world.clone();
        world.lock_state().counters.pending_request_count += 1;
        let server = tokio::spawn(async move {
            sleep(effect_delay).await;
            let result = if takes_effect { Some(effect.await) } else { None };
            world.lock_state().counters.pending_request_count -= 1;
            tokio::time::sleep_until(response_time).await;
            error.map(Err).or(result).expect("a request without effect has an error")
        });
        let sent_unix_ms = self.get_unix_ms();
        let result = server.await.expect("the simulated store does not panic");
        let skew_ms = if self.is_client { self.world.lock_state().faults.client_date_skew_ms } else { 0 };
        let date_unix_ms = self.world.convert_to_unix_ms(response_time).saturating_add_signed(skew_ms) / 1000 * 1000;
        self.store_clock.record_date(date_unix_ms, sent_unix_ms..=self.get_unix_ms());
        tracing::trace!(?operation, key = location.key, error = ?result.as_ref().err().map(|error| error.kind));
        result
    }
}

#[async_trait]
impl ObjectStore for Process {
    async fn get_object(&self, location: &ObjectLocation, options: GetOptions) -> Result<GetOutput, CloudError> {
        if location.bucket == UNSTORED_BUCKET {
            return Ok(self.read_unstored_bytes(&location.key, options).await);
        }
        let progress = options.progress.clone();
        let read = |world: Arc<World>, location| async move { world.objects.get_object(&location, options).await };
        let mut output = self.send_request(Operation::Get, location, 0, read).await?;
        if self.is_partitioned
            && classify_object(location) == "commit"
            && location.key.ends_with(['1', '3', '5', '7', '9'])
        {
            sleep(RESPONSE_TIMEOUT).await;
            return Err(CloudError::new(CloudErrorKind::Transient, format!("GET {location}: no response within 8s")));
        }
        progress.record_bytes(0);
        self.transfer_bytes(output.body.len(), false).await;
        let state = &mut *self.world.lock_state();
        let is_corruptible = location.bucket != self.world.deployment.root.bucket && !output.body.is_empty();
        if is_corruptible && state.rng.random_bool(state.faults.corruption_probability) {
            let mut body = output.body.to_vec();
            body[state.rng.random_range(0..output.body.len())] ^= 1 << state.rng.random_range(0..8);
            output.body = body.into();
        }
        Ok(output)
    }

    async fn put_object(
        &self,
        location: &ObjectLocation,
        mut chunks: Vec<Bytes>,
        mode: PutMode,
    ) -> Result<String, CloudError> {
        let kind = classify_object(location);
        let is_stalled = self.is_read_only || self.are_commits_stalled && kind == "commit";
        if is_stalled || self.world.lock_state().faults.stalled_write_kind == Some(kind) {
            sleep(RESPONSE_TIMEOUT).await;
            return Err(CloudError::new(CloudErrorKind::Transient, format!("PUT {location}: no response within 8s")));
        }
        let body_length = chunks.iter().map(Bytes::len).sum();
        self.transfer_bytes(body_length, true).await;
        self.send_request(Operation::Put(mode.clone()), location, body_length, |world, location| async move {
            if location.bucket == UNSTORED_BUCKET {
                return Ok(String::new());
            }
            chunks.retain(|chunk| !is_padding(chunk));
            let etag = world.objects.put_object(&location, chunks, mode).await?;
            world.lock_state().modified_times.insert(location, Instant::now());
            Ok(etag)
        })
        .await
    }

    async fn list_page(
        &self,
        prefix: &ObjectLocation,
        start_after: Option<&str>,
        max_key_count: usize,
    ) -> Result<ListPage, CloudError> {
        if self.is_client && self.world.lock_state().faults.are_client_lists_rejected {
            return Err(CloudError::new(CloudErrorKind::Rejected, format!("LIST {prefix}: simulated rejection")));
        }
        let start_after = start_after.map(str::to_owned);
        self.send_request(Operation::List, prefix, 0, |world, mut location| async move {
            let mut page = world.objects.list_page(&location, start_after.as_deref(), max_key_count).await?;
            for object in &mut page.objects {
                location.key.clone_from(&object.key);
                // S3 reports whole seconds.
                let state = world.lock_state();
                let unix_ms = world.convert_to_unix_ms(state.modified_times[&location]);
                object.modified_unix_ms = unix_ms.saturating_add_signed(state.faults.timestamp_skew_ms) / 1000 * 1000;
            }
            Ok(page)
        })
        .await
    }

    async fn delete_objects(&self, bucket: &str, keys: &[String]) -> Result<(), CloudError> {
        if self.world.lock_state().faults.are_deletions_rejected {
            return Err(CloudError::new(CloudErrorKind::Rejected, format!("DELETE in {bucket}: simulated rejection")));
        }
        let (location, keys) = (ObjectLocation::new(bucket, keys.first().cloned().unwrap_or_default()), keys.to_vec());
        let delete = |world: Arc<World>, location: ObjectLocation| async move {
            world.objects.delete_objects(&location.bucket, &keys).await
        };
        self.send_request(Operation::Delete, &location, 0, delete).await
    }
}
