//! The client side: launches queries, and reads what they leave in the store.

mod handle;
mod history;
mod maintenance;
mod progress;
mod result;
mod supervision;
mod unrecorded;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use coldq_aws::{CloudError, CloudErrorKind, convert_to_unix_ms};
use coldq_protocol::{
    Deployment, FunctionSet, INVOCATION_FORMAT_VERSION, Outcome, QueryContext, QueryFailure, QueryId, QueryRecord,
    StageGraph, Usage, decode_record, encode_record,
};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio_util::sync::CancellationToken;

use self::handle::HandleState;
pub use self::handle::QueryHandle;
pub(crate) use self::handle::create_cancellation;
use self::history::create_blank_record;
pub use self::history::{HistoryEntry, HistoryFilter};
pub use self::maintenance::GarbageReport;
pub use self::progress::{QueryProgress, StageProgress};
pub use self::result::ResultStream;
use self::supervision::SupervisedQuery;
pub(crate) use self::supervision::{FIRST_POLL_AGE, compute_poll_interval};
use crate::admission::wait_for_admission;
use crate::error::convert_to_failure;
use crate::outcome::{create_outcome, describe_timeout, read_outcome};
use crate::plan::{CompiledPlan, SharedPayload, compile_plan};
use crate::query::Query;
use crate::{Platform, Policy, RuntimeError};

/// How long a client repeats a request. Storing the record and waiting for the outcome last until the deadline.
const RETRY_TIMEOUT: Duration = Duration::from_secs(2);
const OTHER_VERSION_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Scratch objects expire after a day.
pub(crate) const MAX_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

#[derive(Debug, Clone)]
pub struct QueryRequest {
    pub sql: String,
    pub user: String,
    pub function_set: FunctionSet,
    pub dataset_version: Option<u64>,
    /// Before planning. The deadline is `started_at + timeout`.
    pub started_at: SystemTime,
    pub timeout: Duration,
    pub cost_limit_dollars: Option<f64>,
    /// The client will not wait for the outcome. `submit_query` then returns only once a coordinator runs or the query
    /// has ended.
    pub is_detached: bool,
    /// A wide query that is not detached waits for older ones while the cloud is overloaded. See `crate::admission`.
    pub joins_queue: bool,
    /// Fills [`coldq_protocol::QueryStatistics::attempts`].
    pub records_timeline: bool,
    /// The requests that planning made. They count toward the query's cost.
    pub planning_usage: Usage,
    /// The queries whose saved results this one reads. Retention keeps them while it runs.
    pub input_query_ids: Vec<QueryId>,
    /// See [`QueryRecord::is_write`].
    pub is_write: bool,
    pub context: QueryContext,
    /// Ends a submission that the store does not answer.
    pub interrupt: CancellationToken,
}

impl QueryRequest {
    pub fn new(sql: impl Into<String>, timeout: Duration) -> Self {
        Self {
            sql: sql.into(),
            user: String::new(),
            function_set: FunctionSet::Shared,
            dataset_version: None,
            started_at: SystemTime::now(),
            timeout,
            cost_limit_dollars: None,
            is_detached: false,
            joins_queue: false,
            records_timeline: false,
            planning_usage: Usage::default(),
            input_query_ids: Vec::new(),
            is_write: false,
            context: QueryContext::default(),
            interrupt: CancellationToken::new(),
        }
    }
}

/// The object at a query's record key. With the plan in it, any client can replace lost workers.
#[derive(Serialize, Deserialize)]
struct StoredQuery {
    record: QueryRecord,
    launch: SharedPayload,
    /// The version of `launch`.
    #[serde(default)]
    invocation_format_version: u32,
    #[serde(default)]
    input_query_ids: Vec<QueryId>,
}

#[derive(Clone)]
pub struct QueryClient {
    platform: Platform,
    deployment: Deployment,
    policy: Policy,
}

impl QueryClient {
    pub fn new(platform: Platform, deployment: Deployment) -> Self {
        Self { platform: platform.with_retry_timeout(RETRY_TIMEOUT), deployment, policy: Policy::default() }
    }

    pub fn with_platform(&self, platform: Platform) -> Self {
        Self::new(platform, self.deployment.clone()).with_policy(self.policy.clone())
    }

    pub fn with_policy(self, policy: Policy) -> Self {
        Self { policy, ..self }
    }

    /// Launches a query, and returns once its record is stored. The launch of an attached read does not wait for the
    /// record: see [`unrecorded`].
    pub async fn submit_query(
        &self,
        mut request: QueryRequest,
        graph: &StageGraph,
    ) -> Result<QueryHandle, RuntimeError> {
        if request.timeout > MAX_TIMEOUT {
            return Err(RuntimeError::TimeoutTooLong(request.timeout));
        }
        let platform = self.platform.synchronize_clock();
        let now_unix_ms = platform.get_unix_ms();
        let started_unix_ms = platform.convert_local_time(convert_to_unix_ms(request.started_at)).min(now_unix_ms);
        let (random_bits, function_set) = (self.platform.draw_random_bits(), request.function_set);
        let user_hash = hash_user_name(&request.user);
        let create_id =
            |unix_ms| QueryId::new(unix_ms, random_bits).with_function_set(function_set).with_user_hash(user_hash);
        let record = QueryRecord {
            query_id: create_id(now_unix_ms),
            sql: String::new(),
            user: request.user.clone(),
            dataset_version: request.dataset_version,
            started_unix_ms,
            deadline_unix_ms: started_unix_ms + request.timeout.as_millis() as u64,
            cost_limit_dollars: request.cost_limit_dollars,
            is_write: request.is_write,
            context: request.context.clone(),
        };
        let ticket_id =
            wait_for_admission(&platform, &self.deployment, &self.policy, &mut request, &record, graph).await?;
        // An ID holds the time of the launch.
        let record = QueryRecord { query_id: create_id(platform.get_unix_ms()), sql: request.sql.clone(), ..record };
        let CompiledPlan { plan, payload, blob_parts } = compile_plan(
            graph,
            &record,
            &request,
            &self.deployment,
            &self.policy,
            ticket_id,
            platform.get_clock_offset_ms(),
        )?;
        let query = Arc::new(Query::new(platform.clone(), plan, payload, None));
        // Once a worker is invoked, only a stored outcome can end the query.
        if query.is_timeout_due() {
            return Err(query.describe_timeout(None).into());
        }
        let roots =
            if request.is_detached { 0..query.plan.count_coordinators() } else { query.plan.list_children(None) };
        let store_record = || store_record(&query, &record, &request.input_query_ids);
        let is_record_first = request.is_detached || request.is_write;
        let store_record_if = async |condition: bool| if condition { store_record().await } else { Ok(()) };
        let prepare_launch =
            async { futures::try_join!(store_record_if(is_record_first), query.prepare_plan()).map(drop) };
        let mut stored = limit_submission(query.wait_until_timeout_due(), &request.interrupt, prepare_launch).await;
        let is_launched = stored.is_ok();
        let supervised = SupervisedQuery::launch(query.clone(), if is_launched { roots } else { 0..0 });
        if is_launched {
            let store_query = async {
                futures::try_join!(store_record_if(!is_record_first), store_scratch(&query, blob_parts)).map(drop)
            };
            stored = limit_submission(query.wait_until_timeout_due(), &request.interrupt, store_query).await;
        }
        let state = match stored {
            Err(error) => {
                let failure = if query.is_timeout_due() {
                    query.describe_timeout(None)
                } else if request.interrupt.is_cancelled() {
                    create_cancellation()
                } else {
                    convert_to_failure(&error)
                };
                // Workers may have started, or the record may be stored, so only the stored outcome tells whether the query has failed.
                let outcome = match supervised.retry_failure_commit(failure, &request.interrupt).await {
                    Err(RuntimeError::Cloud(_)) if !error.is_retryable() => return Err(error.into()),
                    // No worker has started, and a PUT that takes effect late stores this same failure.
                    Err(RuntimeError::OutcomeUnknown { cause, .. })
                        if !is_launched && !error.is_retryable() && !cause.is_retryable() =>
                    {
                        return Err(error.into());
                    }
                    outcome => outcome?,
                };
                // The outcome may be the other query's. If that still ran, it has now failed instead of mixing their tasks.
                if error.kind == CloudErrorKind::PreconditionFailed {
                    return Err(error.into());
                }
                outcome.result.as_ref().map_err(Clone::clone)?;
                // Only the record tells the history what the query was.
                let stored = limit_submission(
                    tokio::time::sleep(supervised.get_commit_timeout()),
                    &request.interrupt,
                    store_record(),
                )
                .await;
                stored.map_err(|cause| RuntimeError::OutcomeUnknown {
                    query_id: record.query_id,
                    cause: CloudError::new(cause.kind, format!("its record may be missing: {cause}")),
                })?;
                HandleState::Ended(outcome.into())
            }
            Ok(()) if request.is_detached => {
                let launch = request.interrupt.run_until_cancelled(supervised.complete_detached_launch()).await;
                match (launch.transpose()?, SupervisedQuery::attach(query)) {
                    (Some(Some(outcome)), _) => HandleState::Ended(outcome.into()),
                    (Some(None), attached) => HandleState::Running(attached.into()),
                    (None, attached) => {
                        HandleState::Ended(attached.commit_failure(create_cancellation()).await?.into())
                    }
                }
            }
            Ok(()) => HandleState::Running(supervised.into()),
        };
        Ok(QueryHandle { record, state })
    }

    /// Returns a handle on a query that any client has submitted. If another version or installation did, this one
    /// cannot supervise the workers, and returns only once the query has ended.
    pub async fn open_query(&self, query_id: QueryId) -> Result<QueryHandle, RuntimeError> {
        let find_outcome = || read_outcome(&self.platform, &self.deployment, query_id);
        let (stored, mut outcome) = loop {
            match self.find_query(query_id).await? {
                (Some(stored), outcome) => break (stored, outcome),
                (None, Some(outcome)) => {
                    let (record, state) = (create_blank_record(query_id), HandleState::Ended(outcome.into()));
                    return Ok(QueryHandle { record, state });
                }
                (None, None) => tokio::time::sleep(unrecorded::POLL_INTERVAL).await,
            }
        };
        let state = loop {
            if let Some(outcome) = outcome {
                break HandleState::Ended(outcome.into());
            } else if let Some(query) = self.attach_query(&stored) {
                break HandleState::Running(query.into());
            }
            tokio::time::sleep(OTHER_VERSION_POLL_INTERVAL).await;
            outcome = self.commit_overdue_timeout(&stored).await?.or(find_outcome().await?);
        };
        Ok(QueryHandle { record: stored.record, state })
    }

    /// Commits a cancellation. Returns the stored outcome, which is another one if the query had already ended.
    pub async fn cancel_query(&self, query_id: QueryId) -> Result<Outcome, RuntimeError> {
        match self.find_query(query_id).await? {
            (Some(stored), _) => self.commit_failure(&stored, create_cancellation()).await,
            (None, _) => self.commit_undiagnosed_failure(query_id, create_cancellation()).await,
        }
    }

    /// Returns `None` if the plan is damaged, has another version's format, or belongs to another installation, as in a
    /// copy of `COLDQ_URL`. A stored plan must not choose where this client writes, or what it invokes.
    fn attach_query(&self, stored: &StoredQuery) -> Option<SupervisedQuery> {
        let plan = (stored.invocation_format_version == INVOCATION_FORMAT_VERSION)
            .then(|| stored.launch.decode_plan())?
            .ok()?;
        let is_own = plan.deployment.locate_outcome(plan.query_id)
            == self.deployment.locate_outcome(stored.record.query_id)
            && plan.deployment.installation_name == self.deployment.installation_name;
        let platform = self.platform.align_clock(plan.launched_unix_ms, plan.client_clock_offset_ms);
        let create_query = || Query::new(platform, plan, stored.launch.clone(), None);
        is_own.then(|| SupervisedQuery::attach(Arc::new(create_query())))
    }

    async fn commit_failure(&self, stored: &StoredQuery, failure: QueryFailure) -> Result<Outcome, RuntimeError> {
        if let Some(query) = self.attach_query(stored) {
            return query.commit_failure(failure).await;
        }
        self.commit_undiagnosed_failure(stored.record.query_id, failure).await
    }

    async fn commit_undiagnosed_failure(
        &self,
        query_id: QueryId,
        failure: QueryFailure,
    ) -> Result<Outcome, RuntimeError> {
        let finished_unix_ms = self.platform.synchronize_clock().get_unix_ms();
        let outcome = Outcome { finished_unix_ms, result: Err(failure), statistics: Default::default() };
        match create_outcome(&self.platform, &self.deployment, query_id, outcome).await {
            Err(RuntimeError::Cloud(cause)) if cause.may_be_stored => {
                Err(RuntimeError::OutcomeUnknown { query_id, cause })
            }
            result => Ok(result?.outcome),
        }
    }

    /// Returns true if the deadline of `record` has passed by both this machine's clock and the store's.
    fn is_overdue(&self, record: &QueryRecord) -> bool {
        self.platform.align_clock(record.started_unix_ms, 0).get_unix_ms() >= record.deadline_unix_ms
    }

    /// Returns `None` before the deadline.
    async fn commit_overdue_timeout(&self, stored: &StoredQuery) -> Result<Option<Outcome>, RuntimeError> {
        let QueryRecord { started_unix_ms, deadline_unix_ms, .. } = stored.record;
        let is_running = |attached: SupervisedQuery| attached.query.platform.get_unix_ms() < deadline_unix_ms;
        if !self.is_overdue(&stored.record) || self.attach_query(stored).is_some_and(is_running) {
            return Ok(None);
        }
        let failure = describe_timeout(started_unix_ms..deadline_unix_ms);
        match self.commit_failure(stored, failure.clone()).await {
            Err(RuntimeError::Cloud(cause) | RuntimeError::OutcomeUnknown { cause, .. })
                if cause.is_access_denied() =>
            {
                let outcome = read_outcome(&self.platform, &self.deployment, stored.record.query_id).await?;
                outcome.map(Some).ok_or(RuntimeError::TimeoutNotStored(failure))
            }
            result => result.map(Some),
        }
    }

    async fn read_stored_query(&self, query_id: QueryId) -> Result<StoredQuery, RuntimeError> {
        let location = self.deployment.locate_record(query_id);
        let object = self.platform.download_object(&location).await?.ok_or(RuntimeError::UnknownQuery(query_id))?;
        let stored: StoredQuery =
            decode_record(&object.body).map_err(|error| RuntimeError::from_unreadable(&location, error))?;
        if stored.record.query_id != query_id {
            let cause = format!("it is the record of query_id={}", stored.record.query_id);
            return Err(RuntimeError::from_unreadable(&location, cause));
        }
        Ok(stored)
    }
}

/// An operator computes the same digits with `sha256sum`, for the principal tag `ColdqUserHash`.
fn hash_user_name(user_name: &str) -> u16 {
    let digest = Sha256::digest(user_name);
    u16::from_be_bytes([digest[0], digest[1]])
}

/// After an interruption the `requests` get a little longer, so that the cancelled query is in the history.
async fn limit_submission(
    timeout: impl Future<Output = ()>,
    interrupt: &CancellationToken,
    requests: impl Future<Output = Result<(), CloudError>>,
) -> Result<(), CloudError> {
    tokio::select! {
        biased;
        result = requests => result,
        () = timeout => Err(CloudError::new(CloudErrorKind::Transient, "no response within the timeout")),
        () = async { interrupt.cancelled().await; tokio::time::sleep(RETRY_TIMEOUT).await } => {
            Err(CloudError::new(CloudErrorKind::Transient, "no response after the interruption"))
        }
    }
}

/// The caller bounds the duration. The error is `PreconditionFailed` if another query has the same ID.
async fn store_record(query: &Query, record: &QueryRecord, input_query_ids: &[QueryId]) -> Result<(), CloudError> {
    let plan = &query.plan;
    let blobs = if plan.blob_layout.is_stored() { Default::default() } else { query.payload.blobs.clone() };
    let launch = SharedPayload { plan: query.payload.plan.clone(), blobs };
    let record_body = encode_record(&StoredQuery {
        record: record.clone(),
        launch,
        invocation_format_version: INVOCATION_FORMAT_VERSION,
        input_query_ids: input_query_ids.to_vec(),
    });
    let platform = query.platform.with_retry_timeout(Duration::MAX);
    let (location, chunks) = (plan.deployment.locate_record(plan.query_id), [record_body]);
    match platform.retry_request(|| platform.store.create_object(&location, chunks.to_vec(), None)).await? {
        Some(stored) if stored.body != chunks[0] => Err(CloudError::new(
            CloudErrorKind::PreconditionFailed,
            format!("{location} is the record of another query; submit this query again"),
        )),
        _ => Ok(()),
    }
}

async fn store_scratch(query: &Query, blob_parts: Vec<Vec<Bytes>>) -> Result<(), CloudError> {
    let plan = &query.plan;
    let signals = plan.list_running_signals().into_iter().map(|location| (location, Vec::new()));
    let parts = (0..).zip(blob_parts).map(|(part_index, chunks)| (plan.locate_blob_part(part_index), chunks));
    let writes =
        signals.chain(parts).map(async |(location, chunks)| query.scratch.write_object(&location, chunks).await);
    try_join_all(writes).await.map(drop)
}
