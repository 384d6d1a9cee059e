//! A client's access to one installation.

use std::sync::Arc;
use std::time::Duration;

use coldq_aws::{Cloud, CloudConfig, ConfigError, ObjectLocation, S3Client};
use coldq_catalog::{Catalog, ReadLog, ReadSet};
use coldq_planner::CostModel;
use coldq_protocol::{
    Deployment, FailureKind, FunctionSet, Outcome, QueryFailure, QueryId, RerunDecision, SCRATCH_BUCKET_COUNT,
    WriteOutcome,
};
use coldq_runtime::{GarbageReport, Platform, Policy, QueryClient, QueryRequest};

use crate::attached_catalogs::AttachedCatalogs;
use crate::session::transaction::Transaction;
use crate::stored_order::create_write_cancellation;
use crate::{ClientError, Result, RunningQuery};

/// Holds no state of its own on any server. Use it from one Tokio runtime.
#[derive(Clone)]
pub struct Connection {
    pub(crate) cloud: Cloud,
    pub(crate) s3_client: Arc<S3Client>,
    pub(crate) deployment: Deployment,
    pub(crate) queries: QueryClient,
    pub(crate) cost_model: CostModel,
    /// The catalog of the names that have no other. It ends with `/`, unless its key is empty.
    pub(crate) catalog_url: ObjectLocation,
    pub(crate) attached_catalogs: AttachedCatalogs,
    /// Set if the current statement changes one of `attached_catalogs`.
    pub(crate) written_catalog_name: Option<String>,
    /// A label for the history, not an identity.
    pub(crate) user: String,
    /// The functions of the current statement's queries.
    pub(crate) function_set: FunctionSet,
    /// Stored in the dataset versions that this connection commits.
    pub(crate) statement: Arc<str>,
    /// The transaction that the statements of this connection read and change.
    pub(crate) transaction: Option<Arc<Transaction>>,
    /// Set while a session runs a text.
    pub(crate) read_log: Option<Arc<ReadLog>>,
}

fn parse_scratch_bucket_count(text: &str) -> std::result::Result<u32, String> {
    let count = text.parse().ok().filter(|count| (1..=SCRATCH_BUCKET_COUNT).contains(count));
    count.ok_or_else(|| format!("`{text}` is not a number from 1 to {SCRATCH_BUCKET_COUNT}"))
}

fn parse_function_set(text: &str) -> std::result::Result<FunctionSet, String> {
    match text {
        "shared" => Ok(FunctionSet::Shared),
        "writer" => Ok(FunctionSet::Writer),
        _ => Err(format!("`{text}` is neither `shared` nor `writer`")),
    }
}

/// Accepts what the template's `InstallationName` does.
fn parse_installation_name(text: &str) -> std::result::Result<String, String> {
    let is_valid =
        (1..=50).contains(&text.len()) && text.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'));
    is_valid
        .then(|| text.to_owned())
        .ok_or_else(|| format!("`{text}` is not 1 to 50 lowercase letters, digits and hyphens"))
}

impl Connection {
    /// Sends no request.
    pub fn from_environment() -> Result<Self> {
        Self::from_variables(&|name| std::env::var(name).ok())
    }

    /// Like `from_environment`, with the variables that `get_variable` returns.
    pub fn from_variables(get_variable: &dyn Fn(&str) -> Option<String>) -> Result<Self> {
        let mut config = CloudConfig::from_variables(get_variable)?;
        let root = parse_variable(get_variable, "COLDQ_URL", str::parse)?.ok_or(ConfigError::MissingColdqUrl)?;
        let bucket_count = parse_variable(get_variable, "COLDQ_SCRATCH_BUCKET_COUNT", parse_scratch_bucket_count)?;
        let policy = parse_variable(get_variable, "COLDQ_POLICY", |text| serde_json::from_str::<Policy>(text))?;
        let cost_model = parse_variable(get_variable, "COLDQ_COST_MODEL", |text| serde_json::from_str(text))?;
        let installation_name = parse_variable(get_variable, "COLDQ_INSTALLATION", parse_installation_name)?;
        let function_set = parse_variable(get_variable, "COLDQ_FUNCTIONS", parse_function_set)?;
        let defaults = Deployment::new(root);
        let deployment = Deployment {
            scratch_bucket_count: bucket_count.unwrap_or(defaults.scratch_bucket_count),
            installation_name: installation_name.unwrap_or(defaults.installation_name),
            ..defaults
        };
        config.owned_bucket_prefix = Some(deployment.format_scratch_bucket_prefix());
        let (cloud, s3_client) = Cloud::create_with_s3_client(&config);
        let queries =
            QueryClient::new(Platform::new(&cloud), deployment.clone()).with_policy(policy.unwrap_or_default());
        let user = ["COLDQ_USER", "USER", "LOGNAME"].into_iter().find_map(get_variable).unwrap_or_default();
        Ok(Self {
            cloud,
            s3_client,
            catalog_url: deployment.root.join(""),
            attached_catalogs: AttachedCatalogs::default(),
            written_catalog_name: None,
            deployment,
            queries,
            cost_model: cost_model.unwrap_or_default(),
            user,
            function_set: function_set.unwrap_or_default(),
            statement: Arc::default(),
            transaction: None,
            read_log: None,
        })
    }

    pub fn get_deployment(&self) -> &Deployment {
        &self.deployment
    }

    pub fn get_coldq_url(&self) -> &ObjectLocation {
        &self.deployment.root
    }

    pub(crate) fn create_request(&self, sql: &str, timeout: Duration) -> QueryRequest {
        QueryRequest {
            user: self.user.clone(),
            function_set: self.function_set,
            joins_queue: true,
            ..QueryRequest::new(sql, timeout)
        }
    }

    /// Call it before the queries whose output changes the catalog. No analyst may alter those of the shared catalog.
    pub(crate) fn with_catalog_functions(self) -> Self {
        let is_shared_catalog = self.format_recorded_url(self.get_catalog_url()).is_none();
        if is_shared_catalog { Self { function_set: FunctionSet::Writer, ..self } } else { self }
    }

    /// Returns a connection whose dataset versions name `statement`.
    pub fn with_statement(self, statement: &str) -> Self {
        Self { statement: statement.trim().into(), ..self }
    }

    pub(crate) fn with_transaction(self, transaction: Option<Arc<Transaction>>) -> Self {
        Self { transaction, ..self }
    }

    /// Has no effect outside a transaction.
    pub(crate) fn record_reads(&self, reads: ReadSet) {
        if let Some(transaction) = &self.transaction {
            transaction.get_version(self.get_catalog_url()).record_reads(reads);
        }
    }

    /// Returns the catalog that the current statement may change.
    pub fn get_catalog(&self) -> Catalog {
        self.open_catalog(self.get_catalog_url())
    }

    pub(crate) fn open_catalog(&self, url: &ObjectLocation) -> Catalog {
        Catalog::new(self.cloud.store.clone(), url)
            .with_installation(&self.deployment.root)
            .with_provenance(&self.user, &self.statement)
            .with_read_log(self.read_log.clone())
            .with_private_version(self.transaction.as_ref().map(|transaction| transaction.get_version(url)))
    }

    /// Returns a query that any client has submitted, whether it has ended or not.
    pub async fn open_query(&self, query_id: QueryId) -> Result<RunningQuery> {
        Ok(RunningQuery::from_opened_query(self.clone(), self.queries.open_query(query_id).await?))
    }

    /// Returns the stored outcome, which is not a cancellation if the query had already ended. That of a write
    /// includes its commit, and is [`ClientError::WriteUnknown`] until its client has reported on that.
    pub async fn cancel_query(&self, query_id: QueryId) -> Result<Outcome> {
        let mut outcome = self.queries.cancel_query(query_id).await?;
        let is_exhausted = outcome.result.as_ref().is_err_and(QueryFailure::is_resource_exhaustion);
        if !is_exhausted && outcome.result.as_ref().is_err_and(|failure| failure.kind != FailureKind::Deleted) {
            return Ok(outcome);
        }
        let handle = self.queries.open_query(query_id).await?;
        if handle.get_record().is_write {
            let cause = match self.read_verified_write_outcome(handle.get_record()).await? {
                Some(WriteOutcome::Committed { query_id: Some(rerun_id), .. }) if is_exhausted => {
                    return Ok(self.queries.cancel_query(rerun_id).await?);
                }
                Some(WriteOutcome::Committed { .. }) => return Ok(outcome),
                Some(WriteOutcome::Failed(failure)) => {
                    outcome.result = Err(failure);
                    return Ok(outcome);
                }
                Some(WriteOutcome::Unknown(cause)) => cause,
                None if is_exhausted => match self.cancel_rerun(query_id, outcome.clone()).await? {
                    Some(outcome) => return Ok(outcome),
                    None => "it has failed, and its client has not yet reported that".into(),
                },
                None => "its client has not yet reported whether it committed the write".into(),
            };
            return Err(ClientError::WriteUnknown(format!("query {query_id} can no longer be cancelled: {cause}")));
        }
        Ok(outcome)
    }

    /// Prevents or cancels the rerun of `query_id`, which has ended with `outcome`. Returns `None` if its client has
    /// decided that the write fails.
    async fn cancel_rerun(&self, query_id: QueryId, outcome: Outcome) -> Result<Option<Outcome>> {
        let outcome = match self.queries.decide_rerun(query_id, RerunDecision::Cancelled).await? {
            RerunDecision::Rerun(rerun_id) => Box::pin(self.cancel_query(rerun_id)).await?,
            RerunDecision::Cancelled => Outcome { result: Err(create_write_cancellation()), ..outcome },
            RerunDecision::Failed => return Ok(None),
        };
        if let Err(failure @ QueryFailure { kind: FailureKind::Cancelled, .. }) = &outcome.result {
            // The client may be lost.
            self.queries.store_write_outcome(query_id, &WriteOutcome::Failed(failure.clone())).await?;
        }
        Ok(Some(outcome))
    }

    /// After [`Self::select_catalog`], it deletes only written files of that catalog.
    pub async fn collect_garbage(&self) -> Result<GarbageReport> {
        let mut report = GarbageReport::default();
        if self.format_recorded_url(self.get_catalog_url()).is_none() {
            report = self.queries.collect_garbage().await?;
            report.add_deleted_objects(&self.delete_abandoned_staged_files().await?);
        }
        let (written_files, read_errors) =
            self.get_catalog().collect_garbage(&self.cloud.store_clock, self.find_replaced_version()).await?;
        report.add_deleted_objects(&written_files);
        report.read_errors.extend(read_errors);
        Ok(report)
    }

    /// The query stays in the history. Returns false if it has no result.
    pub async fn delete_result(&self, query_id: QueryId) -> Result<bool> {
        Ok(self.queries.delete_result(query_id).await?)
    }

    pub async fn delete_old_results(&self, retention: Duration) -> Result<u64> {
        Ok(self.queries.delete_old_results(retention).await?)
    }
}

fn parse_variable<T, E: ToString>(
    get_variable: &dyn Fn(&str) -> Option<String>,
    name: &str,
    parse: impl Fn(&str) -> std::result::Result<T, E>,
) -> std::result::Result<Option<T>, ConfigError> {
    let value = get_variable(name).map(|text| parse(text.trim())).transpose();
    value.map_err(|cause| ConfigError::InvalidValue { name: name.into(), cause: cause.to_string() })
}
