//! The `coldq` command line.

mod demo;
mod doctor;
mod input_mode;
mod local_table;
mod maintenance;
mod optimize;
mod output;
mod promote;
mod query;
mod serve;
mod shell;
mod table;
mod terminal;
mod text_file;
mod versions;
mod views;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

use crate::terminal::{
    INTERRUPTED_EXIT_CODE, exit_if_terminated, is_broken_pipe, is_interruption, print_message, run_client_command,
};

#[global_allocator]
static ALLOCATOR: coldq_worker::CachingAllocator = coldq_worker::CachingAllocator;

/// Serverless SQL over Parquet in an object store.
#[derive(Parser)]
#[command(name = "coldq", version)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run SQL statements on workers.
    Query(query::QueryArgs),
    /// Run SQL interactively, or a script from stdin.
    Shell(shell::ShellArgs),
    /// Serve Arrow Flight SQL to this machine's JDBC and ADBC clients. Their password is COLDQ_SERVE_TOKEN.
    Serve(serve::ServeArgs),
    /// Wait for a query's outcome, then print or save its result.
    Result(query::ResultArgs),
    /// List the latest queries of all users.
    History(maintenance::HistoryArgs),
    /// Stop a running query.
    Cancel { query_id: coldq_client::QueryId },
    /// Delete what crashed workers and clients left behind. It is safe while queries run.
    Gc {
        /// Also delete all users' results that are older than this, such as 30d
        #[arg(long, value_name = "AGE", value_parser = humantime::parse_duration, conflicts_with = "catalog_url")]
        result_retention: Option<std::time::Duration>,
        /// Also expire the dataset versions that were superseded more than this long ago, and delete the files that coldq
        /// wrote for them alone
        #[arg(long, value_name = "AGE", value_parser = humantime::parse_duration)]
        version_retention: Option<std::time::Duration>,
        #[command(flatten)]
        catalog: versions::CatalogArgs,
    },
    /// Run, inspect or measure the stand-ins for S3 and Lambda.
    Cloud(coldq_cloud::CloudArgs),
    /// Start a local cloud, generate ticks, run example queries, and stop everything.
    Demo(demo::DemoArgs),
    /// Check the credentials, buckets, permissions, versions and quota of an installation, and say how to fix each.
    Doctor,
    /// Write synthetic trades, quotes and symbols as Parquet.
    Generate(coldq_generate::GenerateArgs),
    /// Add, refresh, optimize or remove tables, or list tables and dataset versions.
    Table(table::TableArgs),
    /// Serve Lambda invocations. The function platform starts this command.
    #[command(hide = true)]
    Worker,
}

/// Each command creates the async runtime that it needs: a worker must not pay for a thread pool.
fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Query(args) => run_client_command(query::run_query_command(args)),
        Command::Shell(args) => run_client_command(shell::run_shell_command(args)),
        Command::Serve(args) => run_client_command(serve::run_serve_command(args)),
        Command::Demo(args) => demo::run_demo_command(args),
        Command::Result(args) => run_client_command(query::run_result_command(args)),
        Command::History(args) => run_client_command(maintenance::run_history_command(args)),
        Command::Cancel { query_id } => run_client_command(maintenance::run_cancel_command(query_id)),
        Command::Gc { result_retention, version_retention, catalog } => {
            run_client_command(maintenance::run_gc_command(catalog, result_retention, version_retention))
        }
        Command::Cloud(args) => coldq_cloud::run_cloud_command(args),
        Command::Doctor => run_client_command(doctor::run_doctor_command()),
        Command::Generate(args) => coldq_generate::run_generate_command(args),
        Command::Table(args) => run_client_command(table::run_table_command(args)),
        Command::Worker => coldq_worker::run_worker(),
    }
}

fn main() -> ExitCode {
    let command_line = CommandLine::parse_from(std::env::args_os().map(query::indent_sql_comment));
    let exit_code = match run_command(command_line.command) {
        Ok(()) => ExitCode::SUCCESS,
        // The reader of stdout, such as `head`, has all that it needs.
        Err(error) if is_broken_pipe(&error) => ExitCode::SUCCESS,
        Err(error) => {
            print_message(&format!("error: {error:#}"));
            if is_interruption(&error) { INTERRUPTED_EXIT_CODE.into() } else { ExitCode::FAILURE }
        }
    };
    exit_if_terminated();
    exit_code
}
