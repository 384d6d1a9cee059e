//! Refuses ingestion before its client has emptied the table.
//!
//! `DataFrame.to_sql` of pandas looks a table up by its name, runs `DROP TABLE` or `DELETE FROM`, and only then ingests
//! its rows. No call can undo the statement once the ingestion is refused. The statement alone is an ordinary one, so
//! it is refused only as the first that its connection runs after the lookup.

use std::net::SocketAddr;
use std::time::Duration;

use coldq_client::quote_name;
use moka::sync::Cache;
use tonic::{Request, Status};

use crate::statements::Result;

const INGESTION_HINT: &str =
    "coldq serve does not support ingestion; in the Python package, run CREATE OR REPLACE TABLE .. AS with `tables`";
/// Ends the entries of closed connections.
const LOOKUP_LIFETIME: Duration = Duration::from_secs(86_400);

pub fn create_ingestion_error() -> Status {
    Status::unimplemented(INGESTION_HINT)
}

/// pandas quotes the name since version 3, and may qualify it.
fn empties_table(sql: &str, table_name: &str) -> bool {
    let Some(path) = sql.strip_prefix("DROP TABLE ").or_else(|| sql.strip_prefix("DELETE FROM ")) else { return false };
    let qualifier = path.strip_suffix(&quote_name(table_name)).or_else(|| path.strip_suffix(table_name));
    qualifier.is_some_and(|qualifier| qualifier.is_empty() || (qualifier.ends_with('.') && !qualifier.contains(' ')))
}

pub struct IngestionGuard {
    /// The name that each connection has looked up since its last statement.
    table_names_by_peer: Cache<Option<SocketAddr>, String>,
}

impl IngestionGuard {
    pub fn new() -> Self {
        Self { table_names_by_peer: Cache::builder().time_to_live(LOOKUP_LIFETIME).build() }
    }

    pub fn record_lookup<T>(&self, request: &Request<T>, table_name: &str) {
        self.table_names_by_peer.insert(request.remote_addr(), table_name.to_owned());
    }

    pub fn check_statement<T>(&self, request: &Request<T>, sql: &str) -> Result<()> {
        match self.table_names_by_peer.remove(&request.remote_addr()) {
            Some(table_name) if empties_table(sql, &table_name) => Err(Status::failed_precondition(format!(
                "table `{table_name}` was not changed, because `{sql}` after a lookup of the table is how \
                 DataFrame.to_sql starts an ingestion, and {INGESTION_HINT}. To only remove the table or its rows, \
                 write DROP TABLE IF EXISTS or DELETE .. WHERE true"
            ))),
            _ => Ok(()),
        }
    }
}
