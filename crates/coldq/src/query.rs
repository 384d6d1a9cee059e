//! `coldq query` and `coldq result`.

use std::ffi::OsString;
use std::io::IsTerminal;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use coldq_client::{
    ClientError, Connection, DEFAULT_MAX_COST_DOLLARS, DEFAULT_TIMEOUT, QueryId, QueryOptions, QueryReport,
    QueryResult, Session, StatementOutput,
};
use datafusion::common::ScalarValue;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::local_table::read_local_table;
use crate::output::{OutputArgs, check_file_is_writable, write_file};
use crate::terminal::{InterruptListener, create_watcher, print_line, print_message, print_version};
use crate::text_file::{read_sql_file, read_sql_from_stdin};

#[derive(Debug, Args)]
pub struct QueryArgs {
    /// One or more statements in DuckDB's dialect [default: stdin]
    #[arg(value_parser = parse_sql_argument)]
    sql: Option<String>,
    /// Read the statements from this file
    #[arg(long, short, conflicts_with = "sql")]
    file: Option<PathBuf>,
    #[command(flatten)]
    settings: QuerySettings,
    #[command(flatten)]
    reports: ReportArgs,
    /// Print the query's ID once it is launched, and exit
    #[arg(long, conflicts_with_all = ["output", "stats", "timeline", "dry_run"])]
    detach: bool,
    /// Print the estimated bytes, workers, seconds and dollars, and launch nothing. A query that depends on the rows
    /// of another, such as a variable's or a PIVOT's columns, gets no estimate
    #[arg(long)]
    dry_run: bool,
}

#[derive(Debug, Clone, Args)]
pub struct QuerySettings {
    /// Read this dataset version [default: the latest]
    #[arg(long, value_name = "N")]
    pub dataset_version: Option<u64>,
    /// Most tasks of a stage that run at once [default: sized from the work]
    #[arg(long = "workers", value_name = "N")]
    worker_count: Option<u32>,
    /// Levels of every exchange, 1 to 3 [default: chosen by cost]
    #[arg(long, value_name = "N")]
    exchange_levels: Option<u32>,
    /// Fail if there is no result after this time, such as 90s or 5m [default: 60s]
    #[arg(long, value_parser = parse_timeout)]
    timeout: Option<Duration>,
    /// Refuse a query whose scans are estimated to cost more, and stop one that costs more
    #[arg(long = "max-cost", value_name = "DOLLARS", env = "COLDQ_MAX_COST")]
    #[arg(default_value_t = DEFAULT_MAX_COST_DOLLARS, value_parser = parse_dollars)]
    max_cost_dollars: f64,
    /// IANA time zone of the statement
    #[arg(long, value_name = "NAME", env = "COLDQ_TIME_ZONE", default_value = "UTC")]
    pub time_zone: String,
    /// Bind $NAME to a string, which converts like a string literal. The names 1, 2, ... bind `?`
    #[arg(long = "param", value_name = "NAME=VALUE", value_parser = parse_assignment)]
    parameters: Vec<(String, String)>,
    /// Make a local CSV or Parquet file a table
    #[arg(long = "table", value_name = "NAME=FILE", value_parser = parse_assignment)]
    local_tables: Vec<(String, String)>,
}

#[derive(Debug, Clone, Default, Args)]
pub struct ReportArgs {
    #[command(flatten)]
    pub rows: OutputArgs,
    /// Write the query's statistics to this file as JSON
    #[arg(long, value_name = "FILE")]
    pub stats: Option<PathBuf>,
    /// Write an HTML timeline of all workers to this file
    #[arg(long, value_name = "FILE")]
    pub timeline: Option<PathBuf>,
}

#[derive(Debug, Args)]
pub struct ResultArgs {
    query_id: QueryId,
    #[command(flatten)]
    reports: ReportArgs,
    /// Print the URLs of the result's Parquet files in row order, instead of the rows
    #[arg(long, conflicts_with_all = ["output", "format"])]
    urls: bool,
    /// Delete the result instead. The query stays in the history
    #[arg(long, conflicts_with_all = ["output", "format", "stats", "timeline", "urls"])]
    delete: bool,
}

/// Indents SQL that starts with a `--` comment, which the argument parser would read as an option. Such SQL has a line
/// break before its statement, and of the options only `--param=` has one.
pub fn indent_sql_comment(argument: OsString) -> OsString {
    match argument.to_str() {
        Some(text) if text.starts_with("--") && text.contains('\n') && !text.starts_with("--param=") => {
            format!(" {text}").into()
        }
        _ => argument,
    }
}

fn parse_sql_argument(text: &str) -> Result<String> {
    let is_file_name = text.ends_with(".sql") && !text.contains(char::is_whitespace);
    ensure!(!is_file_name, "expected a statement; to run a file, pass --file {text}");
    Ok(text.to_owned())
}

fn parse_assignment(text: &str) -> Result<(String, String)> {
    let assignment = text.trim_start_matches('$').split_once('=').filter(|(name, _)| !name.is_empty());
    assignment.map(|(name, value)| (name.to_owned(), value.to_owned())).context("expected a name, `=` and a value")
}

pub fn parse_timeout(text: &str) -> Result<Duration> {
    let timeout = match text.parse::<f64>() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds)?,
        Err(_) => humantime::parse_duration(text)?,
    };
    ensure!(!timeout.is_zero(), "the timeout must be positive");
    Ok(timeout)
}

pub fn parse_dollars(text: &str) -> Result<f64> {
    let dollars = text.trim_start_matches('$').parse::<f64>().ok();
    dollars.filter(|dollars| dollars.is_finite() && *dollars >= 0.0).context("expected a number of dollars, such as 20")
}

impl QuerySettings {
    /// Returns the given options that choose a statement's input, without their values.
    pub fn list_input_options(&self) -> Vec<String> {
        let version = self.dataset_version.map(|_| "--dataset-version".to_owned());
        let tables = self.local_tables.iter().map(|(name, _)| format!("--table {name}"));
        let parameters = self.parameters.iter().map(|(name, _)| format!("--param {name}"));
        itertools::chain!(version, tables, parameters).collect()
    }

    pub fn create_options(&self) -> Result<QueryOptions> {
        let mut options = QueryOptions {
            dataset_version: self.dataset_version,
            timeout: self.timeout.unwrap_or(DEFAULT_TIMEOUT),
            max_cost_dollars: self.max_cost_dollars,
            ..QueryOptions::default()
        };
        options.plan.worker_count = self.worker_count;
        options.plan.exchange_levels = self.exchange_levels;
        options.sql.time_zone = self.time_zone.clone();
        for (flag, assignments) in [("--param", &self.parameters), ("--table", &self.local_tables)] {
            if let Some(name) = assignments.iter().map(|(name, _)| name.to_lowercase()).duplicates().next() {
                bail!("{flag} {name} is given twice");
            }
        }
        for (name, text) in self.parameters.iter().sorted_by_key(|(name, _)| name.parse::<usize>().ok()) {
            let (value, expected_number) =
                (ScalarValue::from(text.as_str()), options.sql.positional_parameters.len() + 1);
            match name.parse::<usize>() {
                Ok(number) if number == expected_number => options.sql.positional_parameters.push(value),
                Ok(number) => bail!("--param {number} is given without --param {expected_number}"),
                Err(_) => drop(options.sql.named_parameters.insert(name.clone(), value)),
            }
        }
        options.local_tables =
            self.local_tables.iter().map(|(name, path)| read_local_table(name, path.as_ref())).try_collect()?;
        Ok(options)
    }

    /// Is [`Self::create_options`] for a statement that starts at `start_time`. Its timeout and `interrupt` cover the
    /// reading of the local tables, which may block, as on a FIFO.
    pub async fn load_options(&self, start_time: Instant, interrupt: CancellationToken) -> Result<QueryOptions> {
        /// An abandoned read and the next one must not each get a part of a FIFO's text.
        static READ_LOCK: Mutex<()> = Mutex::new(());
        if self.local_tables.is_empty() {
            return Ok(QueryOptions { start_time: Some(start_time), ..self.create_options()? });
        }
        let (settings, (sender, receiver)) = (self.clone(), oneshot::channel());
        // A runtime would wait for a blocking task when it shuts down.
        std::thread::Builder::new().spawn(move || {
            let _guard = READ_LOCK.lock();
            if !sender.is_closed() {
                drop(sender.send(settings.create_options()));
            }
        })?;
        let timeout = self.timeout.unwrap_or(DEFAULT_TIMEOUT);
        tokio::select! {
            options = receiver => Ok(QueryOptions { start_time: Some(start_time), ..options?? }),
            () = interrupt.cancelled() => Err(ClientError::PlanningInterrupted.into()),
            () = tokio::time::sleep(timeout.saturating_sub(start_time.elapsed())) => {
                Err(anyhow!(ClientError::PlanningTimeout(timeout)).context("cannot read the files of --table"))
            }
        }
    }
}

impl ReportArgs {
    fn check_files(&self) -> Result<()> {
        self.rows.check_output()?;
        self.stats.iter().chain(&self.timeline).try_for_each(|path| check_file_is_writable(path))
    }

    async fn write_reports(&self, report: &QueryReport) -> Result<()> {
        if let Some(path) = &self.stats {
            write_file(path, &format!("{:#}\n", report.get_statistics())).await?;
        }
        if let Some(path) = &self.timeline {
            write_file(path, &report.render_timeline()?).await?;
        }
        Ok(())
    }

    /// A failed query has statistics and a timeline too. Its own error matters more than one in writing them.
    async fn write_failure_reports<T>(&self, outcome: coldq_client::Result<T>) -> Result<T> {
        if let Err(ClientError::Failed { report, .. }) = &outcome
            && let Err(error) = self.write_reports(report).await
        {
            print_message(&format!("warning: {error:#}"));
        }
        Ok(outcome?)
    }

    /// The rows come last, so that a command that fails leaves no output file.
    async fn write_result(&self, result: &QueryResult, listener: &InterruptListener) -> Result<()> {
        self.write_reports(&result.report).await?;
        let hint = format!("; the result is saved: coldq result {}", result.report.record.query_id);
        listener.run_interruptible(self.rows.write_result(result), hint).await?;
        result.report.hint.iter().for_each(|hint| print_message(&format!("hint: {hint}")));
        print_message(&result.report.describe_summary());
        Ok(())
    }
}

impl QueryArgs {
    fn read_sql(&self) -> Result<String> {
        match (&self.sql, &self.file) {
            (Some(sql), _) => Ok(sql.clone()),
            (None, Some(path)) => read_sql_file(path),
            (None, None) if std::io::stdin().is_terminal() => {
                bail!("no statement: pass SQL or --file, or run `coldq shell`")
            }
            (None, None) => read_sql_from_stdin(),
        }
    }
}

const MAX_STARTUP_TIME: Duration = Duration::from_secs(1);

/// Returns how long the main thread has run or waited for a core. On a busy machine, that is a large part of a short timeout.
fn measure_startup_time() -> Option<Duration> {
    let statistics = std::fs::read_to_string("/proc/self/schedstat").ok()?;
    statistics.split(' ').take(2).map(|field| field.parse().ok().map(Duration::from_nanos)).sum()
}

pub async fn run_query_command(args: QueryArgs) -> Result<()> {
    let startup_time = measure_startup_time().unwrap_or_default();
    let sql = args.read_sql()?;
    // The kernel's figures include those of a program that has replaced itself with this one.
    let startup_time = startup_time.min(args.settings.timeout.unwrap_or(DEFAULT_TIMEOUT) / 3).min(MAX_STARTUP_TIME);
    let start_time = Instant::now().checked_sub(startup_time).unwrap_or_else(Instant::now);
    // Without a listener, Ctrl-C ends the process.
    let options = args.settings.load_options(start_time, CancellationToken::new()).await?;
    let options = QueryOptions { is_detached: args.detach, ..options };
    let session = Session::for_one_text(Connection::from_environment()?);
    if !args.detach && !args.dry_run {
        let listener = InterruptListener::start()?;
        run_statement(&session, &sql, options, &args.reports, &listener).await?.into_iter().for_each(print_version);
        return Ok(());
    }
    if args.detach {
        return launch_detached_query(&session, &sql, &options).await;
    }
    let statement = session.prepare_text(&sql, &options, &Default::default()).await?;
    let status = print_line(&statement.describe_estimate());
    statement.describe_hint().inspect(|hint| print_message(&format!("hint: {hint}")));
    if let Err(error) = statement.check_cost_limit() {
        print_message(&format!("without --dry-run: {error}"));
    }
    let estimate = statement.get_estimate();
    statement.discard_statement().await;
    if let Some(path) = &args.reports.stats {
        write_file(path, &format!("{estimate:#}\n")).await?;
    }
    status
}

/// Ctrl-C before the ID is printed cancels the query, unless it has already succeeded.
async fn launch_detached_query(session: &Session, sql: &str, options: &QueryOptions) -> Result<()> {
    let listener = InterruptListener::start()?;
    let watcher = coldq_client::QueryWatcher { interrupt: listener.get_interrupt(), ..Default::default() };
    let query = session.prepare_text(sql, options, &watcher).await?.launch_query().await?;
    let query_id = query.get_query_id();
    if watcher.interrupt.is_cancelled() {
        query.wait_for_result(&watcher).await?;
    }
    print_line(&query_id.to_string())
}

/// Runs a statement to its end, and returns the dataset version that it has committed. Ctrl-C cancels it.
pub async fn run_statement(
    session: &Session,
    sql: &str,
    options: QueryOptions,
    reports: &ReportArgs,
    listener: &InterruptListener,
) -> Result<Option<u64>> {
    reports.check_files()?;
    let options = QueryOptions { records_timeline: reports.timeline.is_some(), ..options };
    let watcher = create_watcher(listener.get_interrupt());
    let output = session.run_text(sql, &options, &watcher).await;
    drop(watcher);
    match reports.write_failure_reports(output).await? {
        StatementOutput::Change(change) => {
            if let Some(result) = &change.result
                && let Err(error) = reports.write_reports(&result.report).await
            {
                print_message(&format!("warning: {error:#}"));
            }
            return Ok(change.dataset_version);
        }
        StatementOutput::Rows(result) => reports.write_result(&result, listener).await?,
        StatementOutput::Explanation { text, result } => {
            if let Some(result) = result {
                reports.write_reports(&result.report).await?;
            }
            reports.rows.write_explanation(&text).await?;
        }
    }
    Ok(None)
}

/// Ctrl-C only stops waiting: the query may be someone else's.
pub async fn run_result_command(args: ResultArgs) -> Result<()> {
    args.reports.check_files()?;
    let connection = Connection::from_environment()?;
    if args.delete {
        ensure!(connection.delete_result(args.query_id).await?, "query {} has no result", args.query_id);
        print_message(&format!("deleted the result of query {}", args.query_id));
        return Ok(());
    }
    let listener = InterruptListener::start()?;
    let wait_for_result = async {
        let query = connection.open_query(args.query_id).await?;
        args.reports.write_failure_reports(query.wait_for_result(&create_watcher(Default::default())).await).await
    };
    let hint = format!("; to stop the query: coldq cancel {}", args.query_id);
    let result = listener.run_interruptible(wait_for_result, hint).await?;
    if let Some(change) = result.get_change() {
        args.reports.write_reports(&result.report).await?;
        print_message(&change.describe_summary());
        change.dataset_version.filter(|_| !args.urls).into_iter().for_each(print_version);
        return Ok(());
    }
    if !args.urls {
        return args.reports.write_result(&result, &listener).await;
    }
    args.reports.write_reports(&result.report).await?;
    result.materialize_files().await?.iter().try_for_each(|location| print_line(&location.to_string()))
}
