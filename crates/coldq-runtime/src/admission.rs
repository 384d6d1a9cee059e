//! Lets wide queries start in the order of their arrival while the cloud is overloaded.
//!
//! Queries that share cores, concurrency slots or a prefix's request rate all get slower, and then time out together.
//! So each wide query has a **ticket** in one scratch prefix, which its client renews with the query's [`Weight`]. A query
//! starts once the older tickets weigh little.
//!
//! A query that cannot read the queue starts. See `journal/admission.md`.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use coldq_aws::{CloudError, ObjectLocation, ObjectSummary, convert_to_unix_ms};
use coldq_protocol::{
    Deployment, FailureKind, QueryFailure, QueryId, QueryRecord, StageGraph, decode_record, encode_record,
};
use futures::future::{join, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::client::create_cancellation;
use crate::query::Query;
use crate::scratch::delete_locations;
use crate::worker_census::{list_query, take_census};
use crate::{Platform, Policy, QueryRequest};

/// Forty narrower queries have fewer workers than one of full width, and would notice the ticket's round trip.
const MIN_QUEUED_TASK_COUNT: u32 = 32;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// A measurement takes several round trips of a distant client, and the renewal after it must precede the expiry.
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// The client of an older ticket has gone. S3's timestamps are in whole seconds, and an overloaded store is slow.
const TICKET_LIFETIME: Duration = Duration::from_secs(6);
/// Longer queries, such as the steps of `table optimize`, would keep the others waiting for most of their timeout.
const MAX_BLOCKING_AGE: Duration = Duration::from_secs(20);
/// A query that has seen no queue starts without an answer after this time.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_millis(500);
/// For each query that must start before this one does.
const POLL_INTERVAL_STEP: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// After this part of its timeout, a query starts if it is near the head of the queue, and is otherwise refused. If all
/// started then, none would end.
const MAX_WAIT_FRACTION: f64 = 0.8;
const MAX_LATE_PREDECESSOR_COUNT: u32 = 4;
/// Workers that wait for their input are never contended, so this is less than half.
const MIN_CONTENDED_WORKER_FRACTION: f64 = 0.25;
const MIN_THROTTLED_REQUEST_FRACTION: f64 = 0.05;
const WEIGHT_COUNT: u64 = 3;

/// The size of a ticket modulo `WEIGHT_COUNT`, so that a LIST shows it.
#[derive(Clone, Copy)]
enum Weight {
    Uncontended = 0,
    /// Its workers wait for cores, or for a prefix's request rate.
    Contended = 1,
    /// It lacks concurrency slots, of which look-ups need some, or it has not run long enough to know.
    Full = 2,
}

impl Weight {
    fn encode_ticket(self, json: &[u8]) -> Bytes {
        let mut body = json.to_vec();
        body.resize(json.len().next_multiple_of(WEIGHT_COUNT as usize) + self as usize, b' ');
        body.into()
    }
}

/// What `gc` must keep for a query. A waiting one has no stored record, so its ticket holds this.
#[derive(Serialize, Deserialize)]
pub struct QueryInputs {
    pub record: QueryRecord,
    pub input_query_ids: Vec<QueryId>,
}

fn locate_queue(deployment: &Deployment) -> ObjectLocation {
    let prefix = deployment.locate_scratch_prefix(0);
    ObjectLocation::new(prefix.bucket, prefix.key + "ticket.")
}

/// The time in `ticket_id` is that of the query's arrival.
pub fn locate_ticket(deployment: &Deployment, ticket_id: QueryId) -> ObjectLocation {
    let queue = locate_queue(deployment);
    ObjectLocation::new(queue.bucket, format!("{}{ticket_id}", queue.key))
}

/// Returns true if `object`, of any scratch bucket, is a ticket that its client no longer renews.
pub fn is_expired_ticket(platform: &Platform, deployment: &Deployment, object: &ObjectSummary) -> bool {
    object.key.starts_with(&locate_queue(deployment).key)
        && platform.get_time_since(object.modified_unix_ms) > TICKET_LIFETIME
}

fn has_inputs(ticket: &ObjectSummary) -> bool {
    ticket.size >= WEIGHT_COUNT
}

/// Returns `None` unless the query of `ticket` waits, and reads a dataset version or a saved result.
pub async fn read_ticket_inputs(
    platform: &Platform,
    deployment: &Deployment,
    ticket: &ObjectSummary,
) -> Result<Option<QueryInputs>, CloudError> {
    if !has_inputs(ticket) {
        return Ok(None);
    }
    let object = platform.find_object(&ObjectLocation::new(locate_queue(deployment).bucket, &ticket.key), None).await?;
    Ok(object.and_then(|object| decode_record(&object.body).ok()))
}

/// Returns the inputs of the queries that wait. An installation without a readable queue has none.
pub async fn list_queued_inputs(platform: &Platform, deployment: &Deployment) -> Result<Vec<QueryInputs>, CloudError> {
    let queue = locate_queue(deployment);
    let tickets = match platform.list_objects(&queue).await {
        Err(error) if !error.is_retryable() => Vec::new(),
        tickets => tickets?,
    };
    let reads = tickets.iter().map(|ticket| read_ticket_inputs(platform, deployment, ticket));
    Ok(try_join_all(Vec::from_iter(reads)).await?.into_iter().flatten().collect())
}

/// Returns the tickets that are renewed, from the newest to the oldest, and deletes the others. One with inputs is left
/// to `gc`, since its client may only be paused.
async fn list_tickets(platform: &Platform, deployment: &Deployment) -> Result<Vec<ObjectSummary>, CloudError> {
    let queue = locate_queue(deployment);
    let mut tickets = platform.list_objects(&queue).await?;
    let expired_tickets = tickets.extract_if(.., |ticket| is_expired_ticket(platform, deployment, ticket));
    let expired_keys: Vec<String> =
        expired_tickets.filter(|ticket| !has_inputs(ticket)).map(|ticket| ticket.key).collect();
    if !expired_keys.is_empty() {
        platform.delete_objects(&queue.bucket, &expired_keys).await?;
    }
    Ok(tickets)
}

/// Stores the ticket, and keeps `predecessor_count` at the number of queries that must start before this one. Returns
/// once there is none.
async fn wait_for_predecessors(
    platform: &Platform,
    deployment: &Deployment,
    policy: &Policy,
    location: &ObjectLocation,
    ticket: Bytes,
    predecessor_count: &mut u32,
) {
    let count_predecessors = async || {
        let tickets = list_tickets(platform, deployment).await.ok()?;
        let older_weight: u64 =
            tickets.iter().filter(|ticket| ticket.key > location.key).map(|ticket| ticket.size % WEIGHT_COUNT).sum();
        Some(older_weight.saturating_sub(policy.max_contended_query_count.into()).div_ceil(Weight::Full as u64) as u32)
    };
    let renew_ticket = async || platform.write_object(location, std::slice::from_ref(&ticket)).await.ok();
    let first_count = async { *predecessor_count = count_predecessors().await.unwrap_or(0) };
    timeout(FIRST_REQUEST_TIMEOUT, join(first_count, renew_ticket())).await.ok();
    let mut renewal_time = Instant::now();
    while *predecessor_count > 0 {
        sleep((POLL_INTERVAL_STEP * *predecessor_count).min(MAX_POLL_INTERVAL)).await;
        if renewal_time.elapsed() > RENEWAL_INTERVAL {
            renewal_time = Instant::now();
            renew_ticket().await;
        }
        *predecessor_count = count_predecessors().await.unwrap_or(*predecessor_count);
    }
}

/// Returns the ID of the query's ticket, if it needs one, once it may start. Adds the requests to its planning usage.
pub async fn wait_for_admission(
    platform: &Platform,
    deployment: &Deployment,
    policy: &Policy,
    request: &mut QueryRequest,
    record: &QueryRecord,
    graph: &StageGraph,
) -> Result<Option<QueryId>, QueryFailure> {
    let last_start = convert_to_unix_ms(request.started_at + request.timeout.mul_f64(MAX_WAIT_FRACTION));
    let max_wait = platform.get_time_until(platform.convert_local_time(last_start));
    let is_wide = graph.stages.iter().any(|stage| stage.task_count >= MIN_QUEUED_TASK_COUNT);
    let is_exempt = !request.joins_queue || request.is_detached || policy.max_contended_query_count == 0;
    if is_exempt || !is_wide || max_wait.is_zero() {
        return Ok(None);
    }
    let platform = platform.clone().with_new_request_counts();
    let ticket_id = QueryId::new(platform.get_unix_ms(), platform.draw_random_bits());
    let (location, mut predecessor_count) = (locate_ticket(deployment, ticket_id), 0);
    let inputs = QueryInputs { record: record.clone(), input_query_ids: request.input_query_ids.clone() };
    let needs_inputs = record.dataset_version.is_some()
        || !request.input_query_ids.is_empty()
        || !record.context.attached_versions.is_empty();
    let ticket = Weight::Full.encode_ticket(&if needs_inputs { encode_record(&inputs) } else { Bytes::new() });
    let wait = wait_for_predecessors(&platform, deployment, policy, &location, ticket, &mut predecessor_count);
    let failure = if request.interrupt.run_until_cancelled(timeout(max_wait, wait)).await.is_none() {
        create_cancellation()
    } else if predecessor_count > MAX_LATE_PREDECESSOR_COUNT {
        let message = format!(
            "the query was not started, because the cloud is overloaded: after {max_wait:.1?}, {predecessor_count} \
             older queries still had to start or end; run it again, or raise the timeout"
        );
        QueryFailure::new(FailureKind::Timeout, message)
    } else {
        request.planning_usage = request.planning_usage.add_scaled(&platform.count_requests(), 1.0);
        return Ok(Some(ticket_id));
    };
    timeout(FIRST_REQUEST_TIMEOUT, delete_locations(&platform, vec![location])).await.ok();
    Err(failure)
}

impl Query {
    /// Returns `None` unless the query has waited for others.
    pub fn get_queue_time(&self) -> Option<Duration> {
        let queue_ms = self.plan.launched_unix_ms.saturating_sub(self.plan.ticket_id?.get_created_unix_ms());
        Some(Duration::from_millis(queue_ms)).filter(|&time| time > 2 * FIRST_REQUEST_TIMEOUT)
    }

    /// Renews the query's ticket, if it has one, until the query has ended. Scratch cleanup deletes it.
    pub async fn hold_ticket(&self) {
        let Some(location) = self.plan.locate_ticket() else { return };
        let mut weight = Weight::Full;
        let renew_ticket = async {
            while self.get_age() < MAX_BLOCKING_AGE {
                sleep(RENEWAL_INTERVAL).await;
                if let Ok(Ok(measured_weight)) = timeout(MEASUREMENT_TIMEOUT, self.measure_weight()).await {
                    weight = measured_weight;
                }
                self.scratch.write_object(&location, vec![weight.encode_ticket(&[])]).await.ok();
            }
        };
        self.ended.run_until_cancelled(renew_ticket).await;
    }

    /// Takes no census while too few queries run for the next one to wait.
    async fn measure_weight(&self) -> Result<Weight, CloudError> {
        let ticket_count = list_tickets(&self.platform, &self.plan.deployment).await?.len() as u32;
        if ticket_count * Weight::Full as u32 <= self.plan.policy.max_contended_query_count
            || self.is_launch_throttled.load(Ordering::Relaxed)
        {
            return Ok(Weight::Full);
        }
        let census = take_census(self, &list_query(self).await?).await?;
        let workers = &census.running_workers;
        if workers.iter().any(|(_, body)| body.is_launch_throttled) {
            return Ok(Weight::Full);
        }
        let is_contended =
            |heartbeat| self.find_recent_progress(heartbeat).is_none_or(|progress| progress.is_contended);
        let contended_count = workers.iter().filter(|(heartbeat, _)| is_contended(heartbeat)).count();
        let request_count = census.usage.read_request_count + census.usage.write_request_count;
        let is_contended = contended_count as f64 >= workers.len() as f64 * MIN_CONTENDED_WORKER_FRACTION
            || census.usage.throttled_request_count as f64 > request_count as f64 * MIN_THROTTLED_REQUEST_FRACTION;
        Ok(if is_contended { Weight::Contended } else { Weight::Uncontended })
    }
}
