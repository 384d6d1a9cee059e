//! Describes relations and statements without launching a worker.

use std::thread::ThreadId;

use arrow::datatypes::{Schema, SchemaRef};
use coldq_catalog::{DatasetVersion, ReadSet};
use coldq_sql::Command;
use datafusion::common::ScalarValue;

use super::{Session, parse_text};
use crate::attached_catalogs::PinnedVersions;
use crate::{ClientError, QueryOptions, QueryWatcher, Result};

/// Returns the number of values that the `?` and `$1` of `sql` need.
pub fn count_parameters(sql: &str) -> Result<usize> {
    Ok(coldq_sql::list_positional_parameters(sql)?.len())
}

impl Session {
    /// Returns the versions that the statements of `caller` read, to list their relations.
    async fn pin_listed_versions(&self, number: Option<u64>, caller: Option<ThreadId>) -> Result<PinnedVersions> {
        let mut connection = self.get_caller_connection(caller);
        connection.attached_catalogs = self.attached_catalogs.lock().clone();
        for url in connection.attached_catalogs.values().map(|catalog| &catalog.url).chain([&connection.catalog_url]) {
            connection.with_only_catalog(url.clone()).record_reads(ReadSet { has_listing: true, ..ReadSet::default() });
        }
        connection.pin_versions(number, None).await
    }

    /// Returns the tables and views of all catalogs. The name of an attached one starts with that of its catalog.
    pub async fn load_version(&self, number: Option<u64>, caller: Option<ThreadId>) -> Result<DatasetVersion> {
        Ok(self.pin_listed_versions(number, caller).await?.merge_catalogs().version)
    }

    /// Returns each name with `table`, `view` or `temporary`. With a `catalog_name`, those of that attached catalog, if any.
    pub async fn list_relations(
        &self,
        catalog_name: Option<&str>,
        dataset_version: Option<u64>,
        caller: Option<ThreadId>,
    ) -> Result<Vec<(String, &'static str)>> {
        let PinnedVersions { shared, mut attached } = self.pin_listed_versions(dataset_version, caller).await?;
        let version =
            catalog_name.map_or(shared, |name| attached.remove(&name.to_ascii_lowercase()).unwrap_or_default());
        let tables = version.tables.into_keys().map(|name| (name, "table"));
        let views = version.views.into_keys().map(|name| (name, "view"));
        let temporary_names = self.list_temporary_relations(caller).into_iter().filter(|_| catalog_name.is_none());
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
        let schema = statement.find_output_schema();
        statement.discard_statement().await;
        schema.ok_or_else(|| ClientError::Planning("the columns of the statement are unknown until it runs".into()))
    }
}
