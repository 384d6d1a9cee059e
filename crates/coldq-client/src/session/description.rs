//! Describes relations and statements without launching a worker.

use std::thread::ThreadId;

use arrow::datatypes::{Schema, SchemaRef};
use coldq_catalog::{DatasetVersion, ReadSet};
use coldq_sql::Command;
use datafusion::common::ScalarValue;

use super::{Session, parse_text};
use crate::{QueryOptions, QueryWatcher, Result};

/// Returns the number of values that the `?` and `$1` of `sql` need.
pub fn count_parameters(sql: &str) -> Result<usize> {
    Ok(coldq_sql::list_positional_parameters(sql)?.len())
}

impl Session {
    /// Returns the version that the statements of `caller` read, to list its relations.
    pub async fn load_version(&self, number: Option<u64>, caller: Option<ThreadId>) -> Result<DatasetVersion> {
        let connection = self.get_caller_connection(caller);
        connection.record_reads(ReadSet { has_listing: true, ..ReadSet::default() });
        Ok(connection.get_catalog().load_version(number).await?)
    }

    /// Returns each name with `table`, `view` or `temporary`.
    pub async fn list_relations(
        &self,
        dataset_version: Option<u64>,
        caller: Option<ThreadId>,
    ) -> Result<Vec<(String, &'static str)>> {
        let version = self.load_version(dataset_version, caller).await?;
        let tables = version.tables.into_keys().map(|name| (name, "table"));
        let views = version.views.into_keys().map(|name| (name, "view"));
        let temporary_names = self.list_temporary_relations().into_iter();
        Ok(tables.chain(views).chain(temporary_names.map(|name| (name, "temporary"))).collect())
    }

    /// Returns the columns that `sql` has if its positional parameters are NULL. Only a query has any.
    pub async fn describe_text(&self, sql: &str, options: &QueryOptions, watcher: &QueryWatcher) -> Result<SchemaRef> {
        if !matches!(parse_text(sql)?.back(), Some((_, Command::Query))) {
            return Ok(Schema::empty().into());
        }
        let mut options = options.clone();
        options.sql.positional_parameters = vec![ScalarValue::Null; count_parameters(sql)?];
        let statement = self.prepare_text(sql, &options, watcher).await?;
        let schema = statement.get_row_schema();
        statement.discard_statement().await;
        Ok(schema)
    }
}
