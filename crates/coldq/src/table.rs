//! `coldq table`: adds and removes tables, and lists tables and dataset versions.

use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use arrow::datatypes::DataType;
use clap::{Args, Subcommand};
use coldq_catalog::{
    AddedTables, Catalog, Deadline, MissingFiles, RefreshChoices, SnapshotSelection, TableRecord, TableSelection,
    TableSource, remove_tables,
};
use coldq_client::{ClientError, Connection, format_bytes, format_count, order_materialized_views};
use coldq_functions::types::{format_type, parse_type};
use itertools::Itertools;

use crate::optimize::{OptimizeArgs, run_optimize_command};
use crate::promote::{PromoteArgs, run_promote_command};
use crate::terminal::{self, InterruptListener, print_line, print_message};
use crate::versions::{CatalogArgs, VersionCommand, run_version_command};
use crate::views::{ViewCostLimits, print_materialized_views, refresh_views};

#[derive(Args)]
pub struct TableArgs {
    #[command(subcommand)]
    command: TableCommand,
    #[command(flatten)]
    catalog: CatalogArgs,
}

#[derive(Subcommand)]
enum TableCommand {
    /// Index the Parquet files under each URL, and print the new dataset version.
    ///
    /// The directory of a Delta Lake or Iceberg table gives the files of one snapshot.
    /// Running it again picks up added, changed and removed files, and reads only the new footers.
    Add {
        /// Pairs of a table name and the s3:// URL of its directory, of its only file, or with wildcards.
        #[arg(value_names = ["NAME", "URL"], num_args = 2.., required = true)]
        tables: Vec<String>,
        /// Declare that no log and no unconfirmed export excludes a file, where coldq cannot tell. Refreshes keep it.
        #[arg(long = "plain-files")]
        has_plain_files: bool,
        #[command(flatten)]
        options: IndexOptions,
    },
    /// List the tables' URLs again, store the missing partitions of materialized views, and print the new dataset version.
    Refresh {
        /// [default: all tables and materialized views]
        #[arg(value_name = "NAME")]
        names: Vec<String>,
        #[command(flatten)]
        options: IndexOptions,
        #[command(flatten)]
        limits: ViewCostLimits,
    },
    /// Write sorted, compacted parts that queries read instead of a table's files, and print the new dataset version.
    Optimize(OptimizeArgs),
    /// Make parts the only copy of their rows, so that their sources can be deleted or archived.
    ///
    /// Without options, it takes the parts that have a missing or archived source.
    Promote(PromoteArgs),
    /// Read the columns that an earlier release may have misread as they are stored, and print the new dataset version.
    AcceptValues { name: String },
    /// Print a new dataset version that lacks these tables. Their files and earlier versions stay.
    Remove {
        #[arg(value_name = "NAME", required = true)]
        names: Vec<String>,
    },
    /// Print each table's name, size and URL, each view's and macro's definition, and the stored partitions.
    List {
        /// The version to describe, instead of the latest.
        #[arg(long)]
        dataset_version: Option<u64>,
    },
    #[command(flatten)]
    Version(VersionCommand),
}

#[derive(Args)]
struct IndexOptions {
    /// The type of a column whose files disagree, such as ts=TIMESTAMPTZ. The table keeps it until it is removed.
    #[arg(long = "type", value_name = "COLUMN=TYPE", value_parser = parse_declared_type)]
    declared_types: Vec<(String, DataType)>,
    /// The Delta Lake version or Iceberg snapshot ID to read instead of the latest. `table refresh` keeps it.
    #[arg(long = "snapshot", value_name = "ID", allow_negative_numbers = true)]
    snapshot_id: Option<i64>,
    /// What to do if a file that `table optimize` sorted is missing: fail, or drop its rows. `table add` stores the choice.
    #[arg(long, value_name = "ACTION", value_parser = parse_missing_files)]
    missing_files: Option<MissingFiles>,
    /// Skip this new or retired file, now and later. A key or URL that ends in / names those of a directory.
    #[arg(long = "retire", value_name = "KEY")]
    retired_names: Vec<String>,
    /// Add all rows of this file, although it is retired or may repeat rows. A directory names only its new files.
    #[arg(long = "accept", value_name = "KEY")]
    accepted_names: Vec<String>,
    /// The column that says to which day a file belongs, if several may, such as a time and an expiry. The table stores it.
    #[arg(long, value_name = "COLUMN")]
    day_column: Option<String>,
    /// The time allowed for the whole command [default: 10m for each query, and for retries after conflicts].
    #[arg(long, value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
}

impl IndexOptions {
    fn names_files(&self) -> bool {
        !self.retired_names.is_empty() || !self.accepted_names.is_empty()
    }

    fn create_deadline(&self, listener: &InterruptListener) -> Option<Deadline> {
        self.timeout.map(|timeout| Deadline { interrupt: listener.get_interrupt(), ..Deadline::from_timeout(timeout) })
    }

    fn get_choices(&self, table_count: usize) -> anyhow::Result<RefreshChoices> {
        ensure!(!self.names_files() || table_count == 1, "--retire and --accept need the name of exactly one table");
        ensure!(self.day_column.is_none() || table_count == 1, "--day-column needs the name of exactly one table");
        Ok(RefreshChoices {
            day_column: self.day_column.clone(),
            declared_types: self.declared_types.clone(),
            missing_files: self.missing_files,
            retired_names: self.retired_names.clone(),
            accepted_names: self.accepted_names.clone(),
        })
    }
}

pub async fn run_table_command(args: TableArgs) -> anyhow::Result<()> {
    let connection = args.catalog.open_connection().await?;
    let catalog = connection.get_catalog();
    match args.command {
        TableCommand::Add { tables, has_plain_files, options } => {
            let selection = TableSelection::Sources(parse_sources(&tables, has_plain_files, &options)?);
            let listener = InterruptListener::start()?;
            let (deadline, interrupt) = (options.create_deadline(&listener), listener.get_interrupt());
            let added = connection.add_tables(&selection, deadline, &interrupt).await.context("cannot add tables")?;
            print_added_tables(&added, &options);
            terminal::print_version(added.version_number);
        }
        TableCommand::Refresh { names, options, limits } => {
            run_refresh_command(&connection, names, &options, &limits).await?
        }
        TableCommand::Promote(args) => run_promote_command(catalog, args).await?,
        TableCommand::Optimize(args) => run_optimize_command(&connection, args).await?,
        TableCommand::AcceptValues { name } => match catalog.accept_stored_values(&name).await? {
            Some(number) => terminal::print_version(number),
            None => print_message(&format!("table `{name}` has no refused column")),
        },
        TableCommand::Remove { names } => {
            let listener = InterruptListener::start()?;
            let interrupt = listener.get_interrupt();
            let number = remove_tables(&catalog.clone().with_interrupt(interrupt.clone()), &names).await;
            let number = number.map_err(ClientError::from)?;
            terminal::print_version(number);
            // The tables are removed, also if their previous records cannot be read.
            interrupt.run_until_cancelled(print_exclusive_rows(&catalog, &names, number - 1)).await;
        }
        TableCommand::List { dataset_version } => {
            let mut version = catalog.load_version(dataset_version).await?;
            for (name, table) in &version.tables {
                print_line(&format!("{name}\t{}\t{}", describe_size(table), table.url))?;
            }
            print_materialized_views(&connection, &version).await?;
            version.views.retain(|name, _| !version.materializations.contains_key(name));
            for (kind, statements) in [("view", &version.views), ("macro", &version.macros)] {
                // A scalar macro and a table macro of one name share an entry.
                let statements = statements.iter().flat_map(|(name, entry)| {
                    coldq_client::split_statements(entry).into_iter().map(move |sql| (name, sql))
                });
                for (name, sql) in statements {
                    let sql = sql.trim_end().replacen("TEMP", "PERSISTENT", 1).replace('\n', "\n\t\t");
                    print_line(&format!("{name}\t{kind}\t{sql}"))?;
                }
            }
        }
        TableCommand::Version(command) => run_version_command(&catalog, command).await?,
    }
    Ok(())
}

/// Commits the tables first, and then stores the missing partitions of the materialized views.
async fn run_refresh_command(
    connection: &Connection,
    mut names: Vec<String>,
    options: &IndexOptions,
    limits: &ViewCostLimits,
) -> anyhow::Result<()> {
    let (start_time, selects_all) = (Instant::now(), names.is_empty());
    let listener = InterruptListener::start()?;
    let (deadline, interrupt) = (options.create_deadline(&listener), listener.get_interrupt());
    let catalog = match &deadline {
        Some(deadline) => connection.get_catalog().with_deadline(deadline.clone()),
        None => connection.get_catalog().with_interrupt(interrupt.clone()),
    };
    let version = catalog.load_version(None).await.map_err(ClientError::from).context("cannot refresh tables")?;
    let mut view_names = order_materialized_views(&version);
    view_names.retain(|view_name| selects_all || names.iter().any(|name| name.eq_ignore_ascii_case(view_name)));
    names.retain(|name| !view_names.contains(&name.to_ascii_lowercase()));
    let (choices, mut version_number, mut failures, mut table_count) =
        (options.get_choices(names.len())?, None, Vec::new(), 0);
    if selects_all || !names.is_empty() {
        let selection = TableSelection::Refresh { names, snapshot_id: options.snapshot_id, choices };
        let added = connection.add_tables(&selection, deadline, &interrupt).await.context("cannot refresh tables")?;
        if !added.tables.is_empty() || added.failures.is_empty() {
            print_added_tables(&added, options);
            version_number = Some(added.version_number);
        }
        (table_count, failures) = (added.tables.len() + added.failures.len(), added.failures);
    } else {
        let has_choice =
            options.snapshot_id.is_some() || choices.missing_files.is_some() || !choices.declared_types.is_empty();
        ensure!(!has_choice, "--snapshot, --missing-files and --type need the name of a table");
    }
    let views = refresh_views(connection, &view_names, limits, (start_time, options.timeout), &listener).await;
    // The tables stay committed if the refresh of a view is interrupted.
    let view_number = views.as_ref().ok().and_then(|views| views.version_number);
    view_number.or(version_number).into_iter().for_each(terminal::print_version);
    let views = views?;
    for (name, cause) in failures.iter().chain(&views.failures) {
        print_message(&format!("error: cannot refresh `{name}`: {cause}"));
    }
    ensure!(failures.is_empty(), "{} of {table_count} tables were left unchanged", failures.len());
    ensure!(
        views.failures.is_empty(),
        "{} of {} materialized views were not completed",
        views.failures.len(),
        view_names.len()
    );
    Ok(())
}

/// Warns of the tables that `table add` would not restore whole.
async fn print_exclusive_rows(catalog: &Catalog, names: &[String], version_number: u64) -> anyhow::Result<()> {
    let version = catalog.load_version(Some(version_number)).await?;
    for (name, table) in names.iter().filter_map(|name| Some((name, version.find_table(name)?))) {
        let table = catalog.convert_table(table).await?;
        if !table.is_created() && catalog.load_files(&table, &[]).await?.load_state().await?.has_written_base_files() {
            print_message(&format!(
                "warning: `{name}` had rows that no file under its URL holds; `--dataset-version {version_number}` \
                 reads them until `coldq gc --version-retention` expires that version"
            ));
        }
    }
    Ok(())
}

fn parse_declared_type(text: &str) -> Result<(String, DataType), String> {
    let (name, type_name) = text.rsplit_once('=').ok_or("expected COLUMN=TYPE")?;
    Ok((name.to_owned(), parse_type(type_name).map_err(|error| error.message().into_owned())?))
}

fn parse_missing_files(text: &str) -> Result<MissingFiles, &'static str> {
    match text {
        "fail" => Ok(MissingFiles::Fail),
        "drop" => Ok(MissingFiles::Drop),
        _ => Err("expected fail or drop"),
    }
}

fn parse_sources(
    arguments: &[String],
    has_plain_files: bool,
    options: &IndexOptions,
) -> anyhow::Result<Vec<TableSource>> {
    let (pairs, rest) = arguments.as_chunks();
    ensure!(rest.is_empty(), "table `{}` has no URL: the arguments are pairs of NAME and URL", rest[0]);
    let parse_source = |[name, url]: &[String; 2]| {
        let url =
            url.parse().map_err(|cause| anyhow!("table `{name}`: {cause}; upload local files with an S3 client"))?;
        let snapshot = SnapshotSelection { format: None, id: options.snapshot_id, has_plain_files };
        Ok(TableSource { name: name.clone(), url, snapshot, choices: options.get_choices(pairs.len())? })
    };
    pairs.iter().map(parse_source).collect()
}

fn describe_size(table: &TableRecord) -> String {
    let (files, rows) = (format_count(table.get_file_count(), "file"), format_count(table.get_row_count(), "row"));
    let snapshot = table.snapshot.map(|snapshot| format!(", {snapshot}")).unwrap_or_default();
    format!("{files}, {rows}, {}{snapshot}", format_bytes(table.byte_count))
}

fn print_column_changes(table_name: &str, previous: &TableRecord, current: &TableRecord) {
    for name in previous.columns.iter().chain(&current.columns).map(|column| &column.name).unique() {
        let find_type = |table: &TableRecord| {
            Some(format_type(&table.columns.iter().find(|column| column.name == *name)?.data_type))
        };
        match (find_type(previous), find_type(current)) {
            (None, Some(new_type)) => print_message(&format!("{table_name}: added column `{name}` {new_type}")),
            (Some(_), None) => print_message(&format!("{table_name}: removed column `{name}`")),
            (Some(old_type), Some(new_type)) if old_type != new_type => {
                print_message(&format!("{table_name}: changed column `{name}` from {old_type} to {new_type}"));
            }
            _ => {}
        }
    }
}

fn print_added_tables(added: &AddedTables, options: &IndexOptions) {
    for table in &added.tables {
        print_message(&format!("{}: {}", table.name, describe_size(&table.record)));
        if let Some(previous) = &table.changes.previous_record {
            print_column_changes(&table.name, previous, &table.record);
        }
        for (action, noun, keys, reason) in [
            ("skipped", "object", &table.skipped_keys, "without a Parquet footer"),
            ("ignored", "file", &table.ignored_keys, "under a name for metadata or temporary files"),
            ("removed", "file", &table.changes.removed_keys, "of the previous version"),
            ("changed", "file", &table.changes.changed_keys, "of the previous version"),
            ("added", "file", &table.changes.added_keys, "since the previous version"),
        ] {
            if let Some(key) = keys.first() {
                print_message(&format!(
                    "{}: {action} {} {reason}, such as `{key}`",
                    table.name,
                    format_count(keys.len() as u64, noun)
                ));
            }
        }
        if options.names_files() || options.missing_files == Some(MissingFiles::Drop) {
            let [added_rows, removed_rows] = [table.changes.added_row_count, table.changes.removed_row_count]
                .map(|count| format_count(count, "row"));
            print_message(&format!("{}: added {added_rows}, and removed {removed_rows}", table.name));
        }
        if table.changes.dropped_part_count > 0 {
            let parts = format_count(table.changes.dropped_part_count as u64, "sorted part");
            print_message(&format!(
                "{}: dropped {parts}, which changes the row order until `table optimize`",
                table.name
            ));
        }
    }
    let footers = format_count(added.read_footer_count as u64, "footer");
    print_message(&format!("read {footers} for dataset version {}", added.version_number));
}
