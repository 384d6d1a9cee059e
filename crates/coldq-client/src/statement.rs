//! Plans one statement against a pinned dataset version, and launches it if its estimate is within the cost limit.

use std::time::Duration;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::DataType;
use coldq_planner::{DistributedPlan, PlanOptions, plan_query};
use coldq_protocol::{Stage, Usage};
use coldq_runtime::QueryRequest;
use coldq_scan::load_dataset;
use coldq_sql::{PlannedStatement, SqlOptions, plan_sql};
use datafusion::error::DataFusionError;
use futures::TryStreamExt;
use serde_json::{Value, json};

use crate::explain::{describe_estimate, describe_run};
use crate::extra_tables::Uploads;
use crate::{ClientError, Connection, LocalTable, QueryResult, QueryWatcher, Result, RunningQuery};

pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);
/// Five times the cost of an ASOF join over 10 billion rows.
pub const DEFAULT_MAX_COST_DOLLARS: f64 = 5.0;

#[derive(Debug, Clone)]
pub struct QueryOptions {
    /// The latest version by default.
    pub dataset_version: Option<u64>,
    pub plan: PlanOptions,
    pub sql: SqlOptions,
    /// Counts from the start of planning.
    pub timeout: Duration,
    pub max_cost_dollars: f64,
    /// Tables that take precedence over the catalog's.
    pub local_tables: Vec<LocalTable>,
    /// The client will not wait for the outcome.
    pub is_detached: bool,
    /// Records every attempt, as `EXPLAIN ANALYZE` always does.
    pub records_timeline: bool,
}

impl Default for QueryOptions {
    fn default() -> Self {
        Self {
            dataset_version: None,
            plan: PlanOptions::default(),
            sql: SqlOptions::default(),
            timeout: DEFAULT_TIMEOUT,
            max_cost_dollars: DEFAULT_MAX_COST_DOLLARS,
            local_tables: Vec::new(),
            is_detached: false,
            records_timeline: false,
        }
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
    /// The text of an `EXPLAIN`, and the query that `EXPLAIN ANALYZE` ran.
    Explanation {
        text: String,
        result: Option<QueryResult>,
    },
}

/// End it with `run_statement`, `launch_query` or `discard_statement`, which delete its uploaded tables in time.
pub struct PreparedStatement {
    kind: StatementKind,
    /// Set if `plan` only finds the columns of a `PIVOT`: the statement to plan again once they are known.
    pending_pivot: Option<(String, QueryOptions)>,
    /// The time zone after any leading `SET TimeZone`.
    pub time_zone: String,
    connection: Connection,
    plan: DistributedPlan,
    request: QueryRequest,
    uploads: Uploads,
}

impl Connection {
    /// Reads only metadata, and launches nothing.
    pub async fn prepare_statement(
        &self,
        sql: &str,
        options: &QueryOptions,
        watcher: &QueryWatcher,
    ) -> Result<PreparedStatement> {
        let mut uploads = Uploads::default();
        let planned = tokio::select! {
            planned = self.plan_statement(sql, options, &mut uploads) => planned,
            () = tokio::time::sleep(options.timeout.mul_f64(0.95)) => Err(ClientError::PlanningTimeout(options.timeout)),
            () = watcher.interrupt.notified() => Err(ClientError::PlanningInterrupted),
        };
        if planned.is_err() {
            uploads.delete_objects(self).await;
        }
        Ok(PreparedStatement { uploads, ..planned? })
    }

    async fn plan_statement(
        &self,
        sql: &str,
        options: &QueryOptions,
        uploads: &mut Uploads,
    ) -> Result<PreparedStatement> {
        let sql = sql.trim_start_matches('\u{feff}');
        let (mut request, initial_usage) = (self.create_request(sql, options.timeout), self.get_usage());
        let (mut dataset, file_tables, result_tables, local_tables) = tokio::try_join!(
            async { Ok(load_dataset(self.cloud.store.clone(), &self.deployment.root, options.dataset_version).await?) },
            self.open_file_tables(sql),
            self.open_result_tables(sql),
            self.open_local_tables(sql, &options.local_tables, uploads),
        )?;
        dataset.tables.extend(file_tables.into_iter().map(|(url, table)| (url, table as _)));
        let mut sql_options = options.sql.clone();
        for table in result_tables.into_iter().chain(local_tables) {
            dataset.tables.retain(|name, _| !name.eq_ignore_ascii_case(&table.name));
            dataset.tables.insert(table.name.clone(), table.files);
            sql_options.original_schemas.insert(table.name, table.original_schema);
        }
        let mut pending_pivot = None;
        let (kind, query) = match plan_sql(sql, &dataset.tables, &sql_options)? {
            PlannedStatement::Query(query) => (StatementKind::Query, query),
            PlannedStatement::PivotValues(query) => {
                pending_pivot =
                    Some((sql.to_owned(), QueryOptions { dataset_version: Some(dataset.version), ..options.clone() }));
                (StatementKind::Query, query)
            }
            PlannedStatement::Explain { query, is_analyze: false } => (StatementKind::Explain, query),
            PlannedStatement::Explain { query, is_analyze: true } => (StatementKind::ExplainAnalyze, query),
        };
        let plan = plan_query(&query, &options.plan).await?;
        request.dataset_version = Some(dataset.version);
        request.cost_limit_dollars = Some(options.max_cost_dollars);
        request.is_detached = options.is_detached;
        request.records_timeline = options.records_timeline || kind == StatementKind::ExplainAnalyze;
        request.planning_usage = self.get_usage().add_scaled(&initial_usage, -1.0);
        let (connection, time_zone) = (self.clone(), query.time_zone);
        Ok(PreparedStatement { kind, pending_pivot, time_zone, connection, plan, request, uploads: Uploads::default() })
    }

    fn get_usage(&self) -> Usage {
        self.cloud.meter.get_counts().into()
    }
}

impl PreparedStatement {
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
        json!({
            "dataset_version": self.request.dataset_version,
            "elapsed_seconds": estimate.seconds,
            "worker_count": estimate.worker_count,
            "bytes_scanned": estimate.bytes_scanned,
            "bytes_exchanged": estimate.bytes_exchanged,
            "cost_dollars": estimate.usage.compute_cost_dollars(),
            "exchange_level_count": estimate.exchange_level_count,
            "usage": estimate.usage,
            "stages": self.plan.get_graph().stages.iter().map(describe_stage).collect::<Value>(),
        })
    }

    pub fn check_cost_limit(&self) -> Result<()> {
        match self.request.cost_limit_dollars {
            Some(limit_dollars) if self.plan.estimate.usage.compute_cost_dollars() > limit_dollars => {
                Err(ClientError::CostLimit { estimate: self.describe_estimate(), limit_dollars })
            }
            _ => Ok(()),
        }
    }

    pub async fn discard_statement(self) {
        self.uploads.delete_objects(&self.connection).await;
    }

    /// Returns once the query's record is stored. It is not interruptible: a launch without a record cannot be cancelled.
    pub async fn launch_query(self) -> Result<RunningQuery> {
        self.resolve_pivots(&QueryWatcher::default()).await?.launch_plan().await
    }

    /// Runs the queries for the values of `PIVOT` keys, and returns the statement planned with them.
    async fn resolve_pivots(mut self, watcher: &QueryWatcher) -> Result<Self> {
        while let Some((sql, mut options)) = self.pending_pivot.take() {
            let connection = self.connection.clone();
            self.request.is_detached = false;
            let result = self.launch_plan().await?.wait_for_result(watcher).await?;
            let (mut values, mut batches) = (Vec::new(), result.read_batches()?.1);
            while let Some(batch) = batches.try_next().await? {
                let texts = cast(batch.column(0), &DataType::Utf8).map_err(DataFusionError::from)?;
                values.extend(texts.as_string::<i32>().iter().flatten().map(str::to_owned));
            }
            options.sql.pivot_values.push(values);
            options.timeout = options.timeout.saturating_sub(result.elapsed);
            self = connection.prepare_statement(&sql, &options, watcher).await?;
        }
        Ok(self)
    }

    async fn launch_plan(self) -> Result<RunningQuery> {
        let submit_query = async {
            if self.request.is_detached && self.kind != StatementKind::Query {
                return Err(ClientError::Planning("EXPLAIN cannot be detached".into()));
            }
            self.check_cost_limit()?;
            Ok(self.connection.queries.submit_query(self.request.clone(), self.plan.get_graph()).await?)
        };
        match submit_query.await {
            Ok(handle) => Ok(RunningQuery::new(self.connection, handle).with_uploads(self.uploads)),
            Err(error) => {
                self.discard_statement().await;
                Err(error)
            }
        }
    }

    pub async fn run_statement(self, watcher: &QueryWatcher) -> Result<StatementOutput> {
        if self.kind == StatementKind::Query {
            let query = self.resolve_pivots(watcher).await?.launch_plan().await?;
            return Ok(StatementOutput::Rows(query.wait_for_result(watcher).await?));
        }
        let (stages, estimate) = (self.plan.describe_stages()?, self.describe_estimate());
        let version = self.request.dataset_version.unwrap_or_default();
        let text = format!("{stages}\nDataset version: {version}\nEstimate: {estimate}\n");
        if self.kind == StatementKind::Explain {
            self.discard_statement().await;
            return Ok(StatementOutput::Explanation { text, result: None });
        }
        let result = self.launch_query().await?.wait_for_result(watcher).await?;
        Ok(StatementOutput::Explanation { text: text + &describe_run(&result), result: Some(result) })
    }
}
