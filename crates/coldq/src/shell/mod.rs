//! `coldq shell`: statements end with `;`, and lines that start with `.` are commands.

mod editing;
mod interactive;

use std::io::IsTerminal;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Parser, Subcommand};
use coldq_client::{ClientError, Connection, Session, is_complete_sql, split_statements, trim_leading_comments};

use self::editing::find_command;
use crate::maintenance::DEFAULT_HISTORY_LENGTH;
use crate::output::{OutputArgs, OutputFormat};
use crate::query::{QuerySettings, ReportArgs, run_statement};
use crate::terminal::{InterruptListener, Interrupted, is_broken_pipe, print_line, print_message};
use crate::text_file::{read_sql_file, read_sql_from_stdin};

/// The most scripts that `.read` nests, which ends a script that reads itself.
const MAX_SCRIPT_DEPTH: usize = 32;

#[derive(Debug, Args)]
pub struct ShellArgs {
    #[command(flatten)]
    settings: QuerySettings,
    /// Format of the rows [default: table on a terminal, otherwise csv]
    #[arg(long, value_enum)]
    format: Option<OutputFormat>,
}

#[derive(Debug, Parser)]
#[command(multicall = true, disable_help_subcommand = true, help_template = HELP_TEMPLATE)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

const HELP_TEMPLATE: &str =
    "End a statement with `;`. Tab completes names, and Ctrl-C cancels a query.\n\n{subcommands}";

#[derive(Debug, Subcommand)]
enum Command {
    /// Show this list
    #[command(name = ".help")]
    Help,
    /// List the tables and their columns, or one table's
    #[command(name = ".tables", alias = ".schema")]
    Tables { name: Option<String> },
    /// Set the format of the rows: table, csv, tsv, json or jsonl
    #[command(name = ".mode")]
    Mode { format: OutputFormat },
    /// Set the number of rows that a table shows
    #[command(name = ".maxrows")]
    MaxRows { row_count: u64 },
    /// Write the next statement's rows to a file, in the format of its extension
    #[command(name = ".once")]
    Once { file: PathBuf },
    /// Write the next statement's HTML timeline to a file
    #[command(name = ".timeline")]
    Timeline { file: PathBuf },
    /// Replace the options of the following statements, for example: .options --workers 8 --timeout 5m
    #[command(name = ".options")]
    Options(QuerySettings),
    /// Run the statements of a file
    #[command(name = ".read")]
    Read { file: PathBuf },
    /// Drop all variables, macros and temporary tables
    #[command(name = ".reset")]
    Reset,
    /// List the latest queries
    #[command(name = ".history")]
    History,
    /// Leave the shell, as Ctrl-D does
    #[command(name = ".quit", alias = ".exit")]
    Quit,
}

struct Shell {
    session: Session,
    settings: QuerySettings,
    stdout_rows: OutputArgs,
    /// The files that only the next statement writes.
    next_reports: ReportArgs,
    /// The number of `.read` commands that are running.
    script_depth: usize,
}

enum ScriptStep<'a> {
    Statement(&'a str),
    Command(String),
}

fn split_sql(sql: &str) -> impl Iterator<Item = ScriptStep<'_>> {
    split_statements(sql).into_iter().map(trim_leading_comments).map(ScriptStep::Statement)
}

/// Returns steps that include all commands of `script`, and the SQL after them, which may be incomplete.
fn split_leading_steps(script: &str) -> (Vec<ScriptStep<'_>>, &str) {
    let (mut steps, mut sql_start, mut line_start) = (Vec::new(), 0, 0);
    for line in script.split_inclusive('\n') {
        let (preceding_sql, sql_end) = (&script[sql_start..line_start], line_start);
        line_start += line.len();
        // Only a line that may be a command has the preceding text tokenized, and complete statements are then consumed.
        let Some(command) = find_command(line) else { continue };
        if is_complete_sql(preceding_sql) {
            steps.extend(split_sql(preceding_sql).chain([ScriptStep::Command(command)]));
            sql_start = line_start;
        } else if let Some(incomplete_sql) = split_statements(preceding_sql).pop() {
            let statement_start = sql_end - incomplete_sql.len();
            steps.extend(split_sql(&script[sql_start..statement_start]));
            sql_start = statement_start;
        }
    }
    (steps, &script[sql_start..])
}

fn split_script(script: &str) -> Vec<ScriptStep<'_>> {
    let (mut steps, remaining_sql) = split_leading_steps(script);
    steps.extend(split_sql(remaining_sql));
    steps
}

impl Shell {
    /// An error or interruption fails the open transaction, also one of a command or of printing rows.
    async fn run_script(&mut self, script: &str, listener: &InterruptListener) -> Result<ControlFlow<()>> {
        let result = self.run_steps(script, listener).await;
        if result.is_err() || listener.get_interrupt().is_cancelled() {
            self.session.fail_transaction(None);
        }
        result
    }

    /// Fails if a transaction was still open.
    async fn close_session(&self) -> Result<()> {
        ensure!(!self.session.discard_transaction().await, ClientError::UnfinishedTransaction);
        Ok(())
    }

    /// Runs commands and statements in order, and stops at the first error or interruption.
    async fn run_steps(&mut self, script: &str, listener: &InterruptListener) -> Result<ControlFlow<()>> {
        let mut steps = split_script(script).into_iter().peekable();
        while let Some(step) = steps.next() {
            ensure!(!listener.get_interrupt().is_cancelled(), Interrupted(String::new()));
            let result = match step {
                ScriptStep::Statement(sql) => self.run_sql(sql, listener).await.map(ControlFlow::Continue),
                ScriptStep::Command(line) => self.run_command(&line, listener).await,
            };
            let is_last = steps.peek().is_none_or(
                |next| matches!(next, ScriptStep::Command(line) if [".quit", ".exit"].contains(&line.as_str())),
            );
            match result {
                Ok(ControlFlow::Continue(())) => {}
                // A closed stdout counts as a success, which would hide that later statements did not run.
                Err(error) if is_broken_pipe(&error) && !is_last => {
                    bail!("stdout was closed, so the rest of the script did not run")
                }
                result => return result,
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    async fn run_script_file(&mut self, file: &Path, listener: &InterruptListener) -> Result<ControlFlow<()>> {
        let script = read_sql_file(file)?;
        ensure!(
            self.script_depth < MAX_SCRIPT_DEPTH,
            "cannot read `{}`: .read exceeds the limit of {MAX_SCRIPT_DEPTH} nested scripts",
            file.display()
        );
        let had_transaction = self.session.has_transaction(None)?;
        self.script_depth += 1;
        let result = Box::pin(self.run_script(&script, listener)).await;
        self.script_depth -= 1;
        ensure!(
            result.is_err() || had_transaction || !self.session.has_transaction(None)?,
            ClientError::UnfinishedTransaction
        );
        result
    }

    async fn run_sql(&mut self, sql: &str, listener: &InterruptListener) -> Result<()> {
        let mut reports = std::mem::take(&mut self.next_reports);
        if reports.rows.output.is_none() {
            reports.rows = self.stdout_rows.clone();
        }
        let options = self.settings.load_options(std::time::Instant::now(), listener.get_interrupt()).await?;
        // Otherwise each level of `.read` has this large future on the stack.
        Box::pin(run_statement(&self.session, sql, options, &reports, listener)).await.map(drop)
    }

    async fn run_command(&mut self, line: &str, listener: &InterruptListener) -> Result<ControlFlow<()>> {
        let words = shlex::split(line).context("the command has an unclosed quote")?;
        let command = match CommandLine::try_parse_from(&words) {
            Ok(command_line) => command_line.command,
            Err(error) if error.use_stderr() => {
                let message = error.to_string();
                let cause = message.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
                bail!("{cause}; see .help");
            }
            Err(help) => {
                eprint!("{help}");
                return Ok(ControlFlow::Continue(()));
            }
        };
        match command {
            Command::Help => eprintln!("{}", <CommandLine as clap::CommandFactory>::command().render_help()),
            Command::Tables { name } => {
                listener.run_interruptible(self.print_tables(name.as_deref()), String::new()).await?
            }
            Command::Mode { format } => self.stdout_rows.format = Some(format),
            Command::MaxRows { row_count } => self.stdout_rows.max_row_count = Some(row_count),
            Command::Once { file } => self.next_reports.rows.output = Some(file),
            Command::Timeline { file } => self.next_reports.timeline = Some(file),
            Command::Options(mut settings) => {
                // The default would silently undo SET TimeZone, and so change answers.
                if words.iter().any(|word| word.starts_with("--time-zone")) {
                    self.session.clear_time_zone();
                } else {
                    settings.time_zone = std::mem::take(&mut self.settings.time_zone);
                }
                let (mut dropped_options, kept_options) =
                    (self.settings.list_input_options(), settings.list_input_options());
                dropped_options.retain(|option| !kept_options.contains(option));
                if !dropped_options.is_empty() {
                    print_message(&format!("no longer set: {}", dropped_options.join(", ")));
                }
                self.settings = settings;
            }
            Command::Read { file } => return self.run_script_file(&file, listener).await,
            Command::Reset => self.session.clear_definitions(),
            Command::History => listener.run_interruptible(self.print_history(), String::new()).await?,
            Command::Quit => return Ok(ControlFlow::Break(())),
        }
        Ok(ControlFlow::Continue(()))
    }

    async fn print_history(&self) -> Result<()> {
        let history = self.session.get_connection().read_history(DEFAULT_HISTORY_LENGTH.into()).await?;
        self.stdout_rows.write_batch(history).await
    }

    async fn print_tables(&self, selected_name: Option<&str>) -> Result<()> {
        let catalog_tables = self
            .list_columns()
            .await?
            .into_iter()
            .map(|(name, columns)| (name, if columns.is_empty() { "(view)".into() } else { columns.join(", ") }));
        let temporary_tables =
            self.session.list_temporary_relations(None).into_iter().map(|name| (name, "(temporary)".into()));
        let mut tables: Vec<(String, String)> = catalog_tables.chain(temporary_tables).collect();
        if let Some(selected_name) = selected_name {
            tables.retain(|(name, _)| name.eq_ignore_ascii_case(selected_name));
            ensure!(!tables.is_empty(), "table `{selected_name}` does not exist");
        }
        tables.iter().try_for_each(|(name, description)| print_line(&format!("{name}: {description}")))
    }

    async fn list_columns(&self) -> Result<Vec<(String, Vec<String>)>> {
        let version = self.session.load_version(self.settings.dataset_version, None).await?;
        let tables = version.tables.into_iter();
        Ok(tables
            .map(|(name, table)| (name, table.columns.iter().map(|column| column.name.clone()).collect()))
            .chain(version.views.into_keys().map(|name| (name, Vec::new())))
            .collect())
    }
}

pub async fn run_shell_command(args: ShellArgs) -> Result<()> {
    let mut shell = Shell {
        session: Session::new(Connection::from_environment()?).with_open_transactions(),
        settings: args.settings,
        stdout_rows: OutputArgs { format: args.format, ..OutputArgs::default() },
        next_reports: ReportArgs::default(),
        script_depth: 0,
    };
    if std::io::stdin().is_terminal() {
        return shell.run_interactively().await;
    }
    let result = shell.run_script(&read_sql_from_stdin()?, &InterruptListener::start()?).await;
    match (result, shell.close_session().await) {
        // A closed stdout counts as a success.
        (Err(error), closing) if closing.is_ok() || !is_broken_pipe(&error) => Err(error),
        (_, closing) => closing,
    }
}
