//! Checks of the workers' permissions, which only a query can exercise.

use std::cell::Cell;

use coldq_aws::StorageClass;
use coldq_client::{ClientError, Connection, QueryOptions, QueryWatcher, Session, format_count, quote_name};

use super::finding::{CheckResult, Problem, combine_checks};

pub(super) async fn check_workers(connection: &Connection) -> CheckResult {
    let fix = "read the workers' log group, and check that no bucket policy or KMS key excludes the stack's WorkerRole";
    run_query(connection, "SELECT count(*) FROM range(1000)").await.map_err(|error| Problem::new(error, fix))?;
    Ok("a test query has committed its result".to_owned())
}

pub(super) async fn check_tables(connection: &Connection) -> CheckResult {
    let fix = "attach the stack's AnalystPolicyArns, and use a client as new as the one that wrote the catalog";
    let (catalog, read_count) = (connection.get_catalog(), Cell::new(0));
    let version = catalog.load_version(None).await.map_err(|error| Problem::new(error, fix))?;
    let starts_with_archived_file = async |name: &str| {
        let Ok(files) = catalog.load_files(&version.tables[name], &[]).await else { return false };
        let first_file = files.iterate_files().find(|file| file.row_count > 0);
        first_file.is_some_and(|file| file.storage_class == StorageClass::Archived)
    };
    let check_table = async |name: &str| {
        let fix = "if access is denied, add the table's bucket and objects to the stack's ArchiveArns. If its files have \
                   changed, run `coldq table refresh`";
        let result = run_query(connection, &format!("FROM {} LIMIT 1", quote_name(name))).await;
        read_count.update(|count| count + u64::from(result.is_ok()));
        match result {
            Err(ClientError::Planning(_)) if starts_with_archived_file(name).await => Ok(()),
            result => result.map_err(|error| Problem::new(format!("table `{name}`: {error}"), fix)),
        }
    };
    combine_checks(version.tables.keys().map(|name| check_table(name))).await?;
    let detail = format!("workers have read the first row of {}", format_count(read_count.get(), "table"));
    Ok(match version.tables.len() as u64 - read_count.get() {
        0 => detail,
        count => format!("{detail}; that of {} is archived", format_count(count, "other table")),
    })
}

async fn run_query(connection: &Connection, sql: &str) -> Result<(), ClientError> {
    let sql = format!("{sql} -- coldq doctor");
    Session::new(connection.clone()).run_text(&sql, &QueryOptions::default(), &QueryWatcher::default()).await.map(drop)
}
