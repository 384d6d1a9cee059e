//! `coldq table versions`, `coldq table restore` and `coldq table recover`.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use coldq_catalog::{Catalog, DatasetVersion, Restoration, format_day_hint};
use coldq_client::{Connection, format_count};
use itertools::Itertools;

use crate::terminal::{print_line, print_message, print_version};

#[derive(Args)]
pub struct CatalogArgs {
    /// Work on the catalog at this URL, as given to ATTACH, instead of the shared one
    #[arg(long = "catalog", value_name = "URL", global = true)]
    catalog_url: Option<String>,
}

impl CatalogArgs {
    /// The versions that the connection commits name the command line.
    pub async fn open_connection(&self) -> Result<Connection> {
        let connection = Connection::from_environment()?.with_statement(&format_command_line());
        let Some(url) = &self.catalog_url else { return Ok(connection) };
        let connection = connection.select_catalog(url)?;
        // The command reports an error itself, unless it repairs the catalog.
        if connection.get_catalog().load_version(None).await.is_ok_and(|version| version.number == 0) {
            print_message(&format!("warning: `{url}` has no catalog yet"));
        }
        Ok(connection)
    }
}

#[derive(Subcommand)]
pub enum VersionCommand {
    /// Print the dataset versions, newest first, with their tables, author and statement.
    Versions {
        /// The number of versions to print.
        #[arg(long, default_value_t = 20)]
        limit: u64,
    },
    /// Make a table what it was in an earlier dataset version, and print the new version. No data is copied.
    Restore {
        name: String,
        /// An unexpired version that has the table.
        #[arg(long, value_name = "N")]
        dataset_version: u64,
    },
    /// List the histories of a catalog over which another was copied, or continue one of them.
    Recover {
        /// The history to continue. The last version of each history stays readable, and all earlier ones expire.
        #[arg(long = "keep", value_name = "ID")]
        kept_id: Option<String>,
    },
}

pub async fn run_version_command(catalog: &Catalog, command: VersionCommand) -> Result<()> {
    match command {
        VersionCommand::Versions { limit } => {
            for version in catalog.list_versions(limit).await? {
                print_line(&format!("{}\t{}", version.number, describe_version(&version)))?;
            }
        }
        VersionCommand::Restore { name, dataset_version } => {
            let restoration = catalog.restore_table(&name, dataset_version).await;
            let restoration = restoration.with_context(|| format!("cannot restore table `{name}`"))?;
            print_message(&format!("restored table `{name}` from dataset version {dataset_version}"));
            print_orphaned_parts(&restoration);
            print_version(restoration.version_number);
        }
        VersionCommand::Recover { kept_id: None } => {
            for version in catalog.list_histories().await? {
                print_line(&format!("{}\t{}", version.format_id(), describe_version(&version)))?;
            }
            print_message("each line is the last version of a history; `coldq table recover --keep ID` continues one");
        }
        VersionCommand::Recover { kept_id: Some(kept_id) } => {
            let ids = catalog.recover_history(&kept_id).await?;
            ids.iter().for_each(|(number, id)| print_message(&format!("{id} is now dataset version {number}")));
            ids.into_keys().next_back().into_iter().for_each(print_version);
        }
    }
    Ok(())
}

fn print_orphaned_parts(restoration: &Restoration) {
    if let Some(key) = restoration.missing_keys.first() {
        let parts = format_count(restoration.promoted_part_count as u64, "part");
        let files = format_count(restoration.missing_keys.len() as u64, "deleted or overwritten source");
        print_message(&format!("promoted {parts} with {files}, such as `{key}`"));
    }
    if let Some((key, related_key)) = restoration.undecided_keys.first().zip(restoration.related_keys.first()) {
        let files = format_count(restoration.undecided_keys.len() as u64, "deleted source");
        print_message(&format!(
            "warning: the table has the rows of {files}, such as `{key}`, which files such as `{related_key}` may \
             repeat; keep those rows with `coldq table promote`. Only if those files replace them, remove them with \
             `coldq table refresh` and `--missing-files drop`{}",
            format_day_hint(restoration.day_columns.as_deref())
        ));
    }
    if let Some(key) = restoration.unpromoted_keys.first() {
        let files = format_count(restoration.unpromoted_keys.len() as u64, "file");
        print_message(&format!(
            "warning: the restore ends the promotion of {files}, such as `{key}`; do not delete, overwrite or archive \
             those before you run `coldq table promote` again. If one is already gone and the restored version lacks it, only \
             the versions before this restore have its rows"
        ));
    }
    if restoration.has_withdrawn_choice {
        print_message("warning: the table no longer stores `--missing-files drop`; `coldq table add` stores it again");
    }
}

/// Returns the statement of the versions that a command other than `query` commits.
fn format_command_line() -> String {
    let arguments = std::env::args_os().skip(1).map(|argument| argument.to_string_lossy().into_owned()).collect_vec();
    format!("coldq {}", shlex::try_join(arguments.iter().map(String::as_str)).expect("an argument has no NUL"))
}

/// Returns the fields of one line, separated by tabs.
fn describe_version(version: &DatasetVersion) -> String {
    let created_at = UNIX_EPOCH + Duration::from_millis(version.created_unix_ms as u64);
    let created_at = humantime::format_rfc3339_seconds(created_at).to_string();
    let tables =
        version.tables.iter().map(|(name, table)| format!("{name} ({} rows)", table.get_row_count())).join(", ");
    [&created_at, &tables, &version.author, &version.statement]
        .map(|text| text.replace(char::is_control, " "))
        .join("\t")
}
