//! Plans one statement against a pinned dataset version, and launches it if its estimate is within the cost limit.

use std::sync::Arc;
use std::thread::ThreadId;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use arrow::array::AsArray;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, SchemaRef};
use coldq_catalog::{DatasetVersion, Deadline, PartitionRange, ReadSet};
use coldq_planner::{DistributedPlan, PlanOptions, plan_query_into};
use coldq_protocol::{Stage, Usage};
use coldq_runtime::{Platform, QueryRequest};
use coldq_sql::{PlannedStatement, SqlOptions, plan_sql};
use coldq_write::FileSink;
use datafusion::error::DataFusionError;
use futures::{TryFutureExt, TryStreamExt};
use serde_json::{Value, json};

use crate::explain::{describe_estimate, describe_run, describe_sort_advice};
use crate::extra_tables::{Snapshot, Uploads};
use crate::planning_thread::run_on_planning_thread;
use crate::query_context::describe_context;
use crate::report::{QueryCost, add_attached_versions};
use crate::units::format_dollars;
use crate::{Change, ClientError, Connection, LocalTable, QueryResult, QueryWatcher, Result, RunningQuery};

pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);
/// Five times the cost of an ASOF join over 10 billion rows.
pub const DEFAULT_MAX_COST_DOLLARS: f64 = 5.0;
const PLANNING_TIMEOUT_FRACTION: f64 = 0.95;
/// Keeps the history from showing that query's outcome as the statement's.
const PIVOT_QUERY_LABEL: &str = "-- only finds the PIVOT columns of:\n";

#[derive(Debug, Clone)]
pub struct QueryOptions {
    /// The latest version by default.
    pub dataset_version: Option<u64>,
    pub plan: PlanOptions,
    pub sql: SqlOptions,
    /// Covers a whole statement, with all its queries and its commit.
    pub timeout: Duration,
    /// When the statement began. The default is the start of planning.
    pub start_time: Option<Instant>,
    /// Covers all queries of a statement.
    pub max_cost_dollars: f64,
    /// What the statement's earlier queries cost, such as a failed run or the search for a `PIVOT`'s columns.
    pub earlier_cost: QueryCost,
    /// False if a statement may store its rows in any order, unless its query has `ORDER BY`.
    pub preserves_insertion_order: bool,
    /// Tables that take precedence over the catalog's.
    pub local_tables: Vec<LocalTable>,
    /// The client will not wait for the outcome.
    pub is_detached: bool,
    /// Records every attempt, as `EXPLAIN ANALYZE` always does.
    pub records_timeline: bool,
    /// True if `sql.time_zone` overrides a session's earlier `SET TimeZone`.
    pub has_own_time_zone: bool,
    /// Set if threads share the session. A transaction accepts only the statements of the thread that has begun it.
    pub caller: Option<ThreadId>,
    /// Set by a refresh: a materialized view then has only the partitions in this range, from its query.
    pub computed_partitions: Option<(String, PartitionRange)>,
}

impl Default for QueryOptions {
    fn default() -> Self {
        Self {
            dataset_version: None,
            plan: PlanOptions::default(),
            sql: SqlOptions::default(),
            timeout: DEFAULT_TIMEOUT,
            start_time: None,
            max_cost_dollars: DEFAULT_MAX_COST_DOLLARS,
            earlier_cost: QueryCost::default(),
            preserves_insertion_order: true,
            local_tables: Vec::new(),
            is_detached: false,
            records_timeline: false,
            has_own_time_zone: false,
            caller: None,
            computed_partitions: None,
        }
    }
}

impl QueryOptions {
    pub(crate) fn create_deadline(&self, watcher: &QueryWatcher) -> Deadline {
        let start_time = self.start_time.unwrap_or_else(Instant::now);
        Deadline { start_time, timeout: self.timeout, interrupt: watcher.interrupt.clone() }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum StatementKind {
    Query,
    Explain,
    ExplainAnalyze,
}

pub enum StatementOutput {
    Rows(QueryResult),
    Change(Change),
    /// The text of an `EXPLAIN`, and the query that `EXPLAIN ANALYZE` ran.
    Explanation {
        text: String,
        result: Option<QueryResult>,
    },
}

/// What planning reads. A statement with a `PIVOT` is planned from it once more for each key, and so is a rerun.
#[derive(Clone)]
pub(crate) struct PlanningInput {
    sql: String,
    pub options: QueryOptions,
    snapshot: Arc<Snapshot>,
    sink: Option<FileSink>,
    deadline: Deadline,
}

/// End it with `run_statement`, `launch_query` or `discard_statement`, which delete its uploaded tables in time.
pub struct PreparedStatement {
    kind: StatementKind,
    pub(crate) input: PlanningInput,
    /// True if `plan` only finds the columns of a `PIVOT`.
    is_for_pivot: bool,
    /// The time zone after any leading `SET TimeZone`.
    pub time_zone: String,
    /// See [`coldq_sql::PlannedQuery::narrow_types`].
    pub(crate) narrow_types: Option<Vec<DataType>>,
    pub(crate) deadline: Deadline,
    pub(crate) connection: Connection,
    plan: DistributedPlan,
    request: QueryRequest,
    pub(crate) uploads: Uploads,
}

/// Drops `planning` at an interruption, or once too little of the timeout is left for a launch.
async fn limit_planning<T>(planning: impl Future<Output = Result<T>>, deadline: &Deadline) -> Result<T> {
    let Deadline { start_time, timeout, interrupt } = deadline;
    let remaining_time = timeout.mul_f64(PLANNING_TIMEOUT_FRACTION).saturating_sub(start_time.elapsed());
    tokio::select! {
        biased;
        () = interrupt.cancelled() => Err(ClientError::PlanningInterrupted),
        planned = planning => planned,
        () = tokio::time::sleep(remaining_time) => Err(ClientError::PlanningTimeout(*timeout)),
    }
}

impl Connection {
    /// Reads only metadata, and launches nothing.
    pub async fn prepare_statement(
        &self,
        sql: &str,
        options: &QueryOptions,
        watcher: &QueryWatcher,
    ) -> Result<PreparedStatement> {
        self.prepare_query(sql, options, None, None, watcher).await
    }

    /// `version` replaces that of the catalog that the statement may change. With a `sink`, the query writes its rows as files.
    pub(crate) async fn prepare_query(
        &self,
        sql: &str,
        options: &QueryOptions,
        version: Option<&DatasetVersion>,
        sink: Option<&FileSink>,
        watcher: &QueryWatcher,
    ) -> Result<PreparedStatement> {
        let (deadline, mut connection) = (options.create_deadline(watcher), self.with_new_meter());
        if sink.is_some_and(|sink| !self.is_staging_directory(&sink.directory)) || options.sql.delete_target.is_some() {
            connection = connection.with_catalog_functions();
        }
        let (sql, mut uploads) = (sql.trim_start_matches('\u{feff}'), Uploads::new(deadline.clone()));
        let planning = async {
            let snapshot = Arc::new(Box::pin(connection.open_snapshot(sql, options, version, &mut uploads)).await?);
            let input = PlanningInput {
                sql: sql.to_owned(),
                options: options.clone(),
                snapshot,
                sink: sink.cloned(),
                deadline: deadline.clone(),
            };
            connection.plan_statement(input, Usage::default()).await
        };
        let planned = limit_planning(planning, &deadline).await;
        self.attach_uploads(planned, uploads).await
    }

    async fn attach_uploads(&self, planned: Result<PreparedStatement>, uploads: Uploads) -> Result<PreparedStatement> {
        if planned.is_err() {
            uploads.delete_objects(&*self.cloud.store).await;
        }
        Ok(PreparedStatement { uploads, ..planned? })
    }

    async fn plan_statement(self, mut input: PlanningInput, initial_usage: Usage) -> Result<PreparedStatement> {
        input.options.sql.original_schemas = input.snapshot.original_schemas.clone();
        input.options.sql.reads_uuids = input.snapshot.reads_uuids;
        input.options.sql.type_rules = coldq_planner::TYPE_RULES;
        input.options.sql.shared = input.snapshot.shared.clone();
        input.options.sql.now_microseconds.get_or_insert(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64);
        input.options.plan.cost_model = self.cost_model;
        run_on_planning_thread(async move || {
            let PlanningInput { sql, options, snapshot, .. } = &input;
            let planned = plan_sql(sql, &snapshot.tables, &options.sql)?;
            let is_for_pivot = matches!(planned, PlannedStatement::PivotValues(_));
            let (kind, query) = match planned {
                PlannedStatement::Query(query) | PlannedStatement::PivotValues(query) => (StatementKind::Query, query),
                PlannedStatement::Explain { query, is_analyze: false } => (StatementKind::Explain, query),
                PlannedStatement::Explain { query, is_analyze: true } => (StatementKind::ExplainAnalyze, query),
            };
            let plan = plan_query_into(&query, &options.plan, input.sink.clone().filter(|_| !is_for_pivot)).await?;
            let (mut request, deadline) = (self.create_statement_request(sql, &input.deadline), input.deadline.clone());
            if is_for_pivot {
                request.sql.insert_str(0, PIVOT_QUERY_LABEL);
            }
            request.context = describe_context(sql, &snapshot.definitions, &options.sql);
            request.dataset_version = snapshot.version_numbers.get(&None).copied();
            let version_numbers = snapshot.version_numbers.iter();
            request.context.attached_versions =
                version_numbers.filter_map(|(url, &number)| Some((url.clone()?, number))).collect();
            request.context.written_catalog_url = self.format_recorded_url(self.get_catalog_url());
            request.input_query_ids = snapshot.input_query_ids.clone();
            request.is_write = (input.sink.is_some() || options.sql.delete_target.is_some()) && !is_for_pivot;
            request.cost_limit_dollars = Some((options.max_cost_dollars - options.earlier_cost.dollars).max(0.0));
            request.is_detached = options.is_detached && !is_for_pivot;
            request.records_timeline = options.records_timeline || kind == StatementKind::ExplainAnalyze;
            request.planning_usage = self.get_usage().add_scaled(&initial_usage, -1.0);
            Ok(PreparedStatement {
                kind,
                input,
                is_for_pivot,
                time_zone: query.time_zone,
                narrow_types: query.narrow_types,
                deadline,
                connection: self,
                plan,
                request,
                uploads: Uploads::default(),
            })
        })
        .await
    }

    /// Plans a later query of the statement that this connection has planned. The result owns no uploaded tables.
    pub(crate) async fn plan_again(&self, input: PlanningInput) -> Result<PreparedStatement> {
        let deadline = input.deadline.clone();
        limit_planning(self.clone().plan_statement(input, self.get_usage()), &deadline).await
    }

    pub(crate) fn create_statement_request(&self, sql: &str, deadline: &Deadline) -> QueryRequest {
        QueryRequest {
            started_at: SystemTime::now() - deadline.start_time.elapsed(),
            interrupt: deadline.interrupt.clone(),
            ..self.create_request(sql, deadline.timeout)
        }
    }

    /// Returns a clone whose usage excludes the requests of other threads' statements.
    pub(crate) fn with_new_meter(&self) -> Self {
        let mut connection = self.clone();
        (connection.cloud, connection.s3_client) = self.cloud.with_new_meter(&self.s3_client);
        connection.queries = self.queries.with_platform(Platform::new(&connection.cloud));
        connection
    }

    pub(crate) fn get_usage(&self) -> Usage {
        self.cloud.meter.get_counts().into()
    }
}

impl PreparedStatement {
    /// Returns how the user can make this query much faster.
    pub fn describe_hint(&self) -> Option<String> {
        self.plan.sort_advice.as_ref().map(describe_sort_advice)
    }

    pub fn describe_estimate(&self) -> String {
        describe_estimate(&self.plan.estimate)
    }

    /// Has the keys of [`QueryResult::get_statistics`] that can be predicted.
    pub fn get_estimate(&self) -> Value {
        let estimate = &self.plan.estimate;
        let describe_stage = |stage: &Stage| {
            let total_task_ms = (stage.estimated_task_seconds * f64::from(stage.task_count) * 1e3) as u64;
            json!({"label": stage.label, "task_count": stage.task_count, "total_task_ms": total_task_ms})
        };
        let mut document = json!({
            "dataset_version": self.request.dataset_version,
            "elapsed_seconds": estimate.seconds,
            "worker_count": estimate.worker_count,
            "bytes_scanned": estimate.bytes_scanned,
            "bytes_exchanged": estimate.bytes_exchanged,
            "cost_dollars": estimate.usage.compute_cost_dollars(),
            "exchange_level_count": estimate.exchange_level_count,
            "usage": estimate.usage,
            "stages": self.plan.get_graph().stages.iter().map(describe_stage).collect::<Value>(),
        });
        add_attached_versions(&mut document, &self.request.context);
        document
    }

    pub(crate) fn estimate_seconds(&self) -> f64 {
        self.plan.estimate.seconds
    }

    pub fn estimate_cost_dollars(&self) -> f64 {
        self.plan.estimate.usage.compute_cost_dollars()
    }

    pub fn check_cost_limit(&self) -> Result<()> {
        let QueryOptions { max_cost_dollars, earlier_cost, .. } = self.input.options;
        if earlier_cost.dollars + self.plan.estimate.min_cost_dollars <= max_cost_dollars {
            return Ok(());
        }
        let mut estimate = self.describe_estimate();
        if earlier_cost.dollars > 0.0 {
            estimate +=
                &format!(", after {} for the statement's earlier queries", format_dollars(earlier_cost.dollars));
        }
        Err(ClientError::CostLimit { estimate, limit_dollars: max_cost_dollars })
    }

    pub async fn discard_statement(self) {
        self.uploads.delete_objects(&*self.connection.cloud.store).await;
    }

    /// Returns once the query's record is stored.
    pub async fn launch_query(self) -> Result<RunningQuery> {
        let watcher = QueryWatcher { interrupt: self.deadline.interrupt.clone(), ..QueryWatcher::default() };
        self.resolve_pivots(&watcher).await?.launch_plan().await
    }

    /// Runs the queries for the values of `PIVOT` keys, and returns the statement planned with them.
    pub(crate) async fn resolve_pivots(mut self, watcher: &QueryWatcher) -> Result<Self> {
        while self.is_for_pivot {
            let mut input = self.input.clone();
            let (connection, uploads) = (self.connection.clone(), std::mem::take(&mut self.uploads));
            let plan_with_values = async {
                // Its result is not the statement's, so its ID is not shown.
                let result = self.launch_plan().await?.wait_without_announcement(watcher).await?;
                let (mut values, mut batches) = (Vec::new(), result.read_batches()?.1);
                while let Some(batch) = input.deadline.run_step(batches.try_next().err_into::<ClientError>()).await? {
                    let cast_options = CastOptions { safe: false, ..CastOptions::default() };
                    let texts = cast_with_options(batch.column(0), &DataType::Utf8, &cast_options);
                    let texts = texts.map_err(DataFusionError::from)?;
                    values.extend(texts.as_string::<i32>().iter().flatten().map(str::to_owned));
                }
                input.options.sql.pivot_values.push(values);
                input.options.earlier_cost = result.report.get_cost();
                connection.plan_again(input).await
            };
            self = connection.attach_uploads(plan_with_values.await, uploads).await?;
        }
        Ok(self)
    }

    async fn launch_plan(self) -> Result<RunningQuery> {
        let submit_query = async {
            if self.request.is_detached && self.kind != StatementKind::Query {
                return Err(ClientError::Planning("EXPLAIN cannot be detached".into()));
            }
            self.check_cost_limit()?;
            if self.deadline.interrupt.is_cancelled() {
                return Err(ClientError::PlanningInterrupted);
            }
            Ok(self.connection.queries.submit_query(self.request.clone(), self.plan.get_graph()).await?)
        };
        match submit_query.await {
            Ok(handle) => Ok(RunningQuery::new(self.connection, handle)
                .with_uploads(self.uploads)
                .with_earlier_cost(self.input.options.earlier_cost)),
            Err(error) => {
                self.discard_statement().await;
                Err(error)
            }
        }
    }

    pub(crate) fn is_write(&self) -> bool {
        self.request.is_write
    }

    /// Returns those of the catalog that the statement may change.
    pub(crate) fn get_reads(&self) -> &ReadSet {
        &self.input.snapshot.reads[self.connection.get_catalog_url()]
    }

    pub(crate) fn get_snapshot(&self) -> &Arc<Snapshot> {
        &self.input.snapshot
    }

    pub(crate) fn get_matched_file_keys(&self) -> &[String] {
        &self.plan.matched_file_keys
    }

    pub(crate) fn list_task_counts(&self) -> Vec<u32> {
        self.plan.get_graph().stages.iter().map(|stage| stage.task_count).collect()
    }

    /// Returns `None` for an `EXPLAIN` and a `PIVOT`, whose rows are not those of the plan.
    pub(crate) fn find_output_schema(&self) -> Option<SchemaRef> {
        (self.kind == StatementKind::Query && !self.is_for_pivot).then(|| self.get_row_schema())
    }

    pub(crate) fn get_row_schema(&self) -> SchemaRef {
        self.plan.row_schema.clone()
    }

    pub(crate) async fn run_query(self, watcher: &QueryWatcher) -> Result<QueryResult> {
        if self.kind != StatementKind::Query {
            self.discard_statement().await;
            return Err(ClientError::Planning("EXPLAIN cannot give the rows of a table or of a file".into()));
        }
        let statement = self.resolve_pivots(watcher).await?;
        let hint = statement.describe_hint();
        let mut result = statement.launch_plan().await?.wait_for_result(watcher).await?;
        result.report.hint = hint;
        Ok(result)
    }

    pub async fn run_statement(self, watcher: &QueryWatcher) -> Result<StatementOutput> {
        if self.kind == StatementKind::Query {
            let statement = self.resolve_pivots(watcher).await?;
            watcher.on_plan.iter().for_each(|on_plan| on_plan(&statement.plan.row_schema));
            return Ok(StatementOutput::Rows(statement.run_query(watcher).await?));
        }
        let (stages, estimate) = (self.plan.describe_stages()?, self.describe_estimate());
        let mut version = self.request.dataset_version.unwrap_or_default().to_string();
        version
            .extend(self.request.context.attached_versions.iter().map(|(url, number)| format!("; {number} of {url}")));
        let text = format!("{stages}\nDataset version: {version}\nEstimate: {estimate}\n");
        let text = text + &self.describe_hint().map_or(String::new(), |hint| format!("Hint: {hint}\n"));
        if self.kind == StatementKind::Explain {
            self.discard_statement().await;
            return Ok(StatementOutput::Explanation { text, result: None });
        }
        let result = self.launch_query().await?.wait_for_result(watcher).await?;
        Ok(StatementOutput::Explanation { text: text + &describe_run(&result.report), result: Some(result) })
    }
}
