//! Answers the metadata commands. None launches a worker.

use std::sync::Arc;

use anyhow::Result;
use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema};
use arrow_flight::sql::metadata::SqlInfoDataBuilder;
use arrow_flight::sql::{
    CommandGetCatalogs, CommandGetDbSchemas, CommandGetSqlInfo, CommandGetTableTypes, CommandGetTables, SqlInfo,
    SqlOuterJoinsSupportLevel, SqlSupportedGroupBy, SqlSupportedResultSetType, SqlSupportedSubqueries,
    SqlSupportedTransaction, SqlSupportedUnions,
};
use coldq_client::quote_name;
use futures::{StreamExt, stream};

use crate::statements::StatementRunner;

/// The names that `information_schema` shows, and that may qualify a table.
pub const SHARED_CATALOG: &str = "memory";
const TEMPORARY_CATALOG: &str = "temp";
const SCHEMA: &str = "main";
const CONCURRENT_PLAN_COUNT: usize = 16;

/// Returns the catalog and the JDBC table type for a kind of [`coldq_client::Session::list_relations`].
fn classify_relation(kind: &str) -> (&'static str, &'static str) {
    match kind {
        "table" => (SHARED_CATALOG, "TABLE"),
        "view" => (SHARED_CATALOG, "VIEW"),
        _ => (TEMPORARY_CATALOG, "LOCAL TEMPORARY"),
    }
}

pub fn list_catalogs(command: CommandGetCatalogs) -> Result<RecordBatch> {
    let mut builder = command.into_builder();
    [SHARED_CATALOG, TEMPORARY_CATALOG].into_iter().for_each(|catalog| builder.append(catalog));
    Ok(builder.build()?)
}

pub fn list_schemas(command: CommandGetDbSchemas) -> Result<RecordBatch> {
    let mut builder = command.into_builder();
    [SHARED_CATALOG, TEMPORARY_CATALOG].into_iter().for_each(|catalog| builder.append(catalog, SCHEMA));
    Ok(builder.build()?)
}

pub fn list_table_types(command: CommandGetTableTypes) -> Result<RecordBatch> {
    let mut builder = command.into_builder();
    ["table", "view", "temporary"].into_iter().for_each(|kind| builder.append(classify_relation(kind).1));
    Ok(builder.build()?)
}

/// A view that no longer binds is listed without columns, so that it does not hide the others.
pub async fn list_tables(runner: &Arc<StatementRunner>, command: CommandGetTables) -> Result<RecordBatch> {
    let (includes_schemas, mut builder) = (command.include_schema, command.into_builder());
    let describe_relation = async |(name, kind): (String, String)| {
        let description =
            runner.describe_statement(format!("FROM {}.{} LIMIT 0", classify_relation(&kind).0, quote_name(&name)));
        let schema = if includes_schemas { description.await.ok() } else { None };
        (name, kind, schema.unwrap_or_else(|| Schema::empty().into()))
    };
    let relations = runner.session.list_relations(None, runner.options.dataset_version, None).await?;
    let descriptions: Vec<_> =
        relations.into_iter().map(|(name, kind)| describe_relation((name, kind.into()))).collect();
    let mut descriptions = stream::iter(descriptions).buffered(CONCURRENT_PLAN_COUNT);
    while let Some((name, kind, schema)) = descriptions.next().await {
        let (catalog, table_type) = classify_relation(&kind);
        builder.append(catalog, SCHEMA, name, table_type, &schema)?;
    }
    Ok(builder.build()?)
}

fn create_bitmask<Flag: Into<i32>>(flags: impl IntoIterator<Item = Flag>) -> i32 {
    flags.into_iter().map(|flag| 1 << flag.into()).sum()
}

/// JDBC's `DatabaseMetaData` denies each capability that is missing here, and tools then do not generate such SQL.
fn append_capabilities(builder: &mut SqlInfoDataBuilder) {
    use SqlOuterJoinsSupportLevel::*;
    use SqlSupportedGroupBy::*;
    use SqlSupportedSubqueries::*;
    use SqlSupportedUnions::*;
    let subqueries =
        [SqlSubqueriesInComparisons, SqlSubqueriesInExists, SqlSubqueriesInIns, SqlSubqueriesInQuantifieds];
    let bitmasks = [
        (SqlInfo::SqlSupportedGroupBy, create_bitmask([SqlGroupByUnrelated, SqlGroupByBeyondSelect])),
        (SqlInfo::SqlOuterJoinsSupportLevel, create_bitmask([SqlLimitedOuterJoins, SqlFullOuterJoins])),
        (SqlInfo::SqlSupportedSubqueries, create_bitmask(subqueries)),
        (SqlInfo::SqlSupportedUnions, create_bitmask([SqlUnion, SqlUnionAll])),
        (SqlInfo::SqlSupportedResultSetTypes, create_bitmask([SqlSupportedResultSetType::SqlResultSetTypeForwardOnly])),
    ];
    bitmasks.into_iter().for_each(|(name, bitmask)| builder.append(name, bitmask));
    let capabilities = [
        SqlInfo::SqlCatalogAtStart,
        SqlInfo::SqlCorrelatedSubqueriesSupported,
        SqlInfo::SqlNullPlusNullIsNull,
        SqlInfo::SqlSupportsColumnAliasing,
        SqlInfo::SqlSupportsExpressionsInOrderBy,
        SqlInfo::SqlSupportsLikeEscapeClause,
        SqlInfo::SqlSupportsOrderByUnrelated,
        SqlInfo::SqlSupportsTableCorrelationNames,
    ];
    capabilities.into_iter().for_each(|name| builder.append(name, true));
    let terms = [
        (SqlInfo::SqlCatalogTerm, "catalog"),
        (SqlInfo::SqlSchemaTerm, "schema"),
        (SqlInfo::SqlSearchStringEscape, "\\"),
    ];
    terms.into_iter().for_each(|(name, text)| builder.append(name, text));
}

pub fn describe_server(command: CommandGetSqlInfo) -> Result<RecordBatch> {
    let mut builder = SqlInfoDataBuilder::new();
    builder.append(SqlInfo::FlightSqlServerName, "coldq");
    builder.append(SqlInfo::FlightSqlServerVersion, env!("CARGO_PKG_VERSION"));
    builder.append(SqlInfo::FlightSqlServerArrowVersion, arrow::ARROW_VERSION);
    builder.append(SqlInfo::FlightSqlServerReadOnly, false);
    builder.append(SqlInfo::FlightSqlServerSql, true);
    builder.append(SqlInfo::FlightSqlServerTransaction, SqlSupportedTransaction::None as i32);
    builder.append(SqlInfo::SqlIdentifierQuoteChar, "\"");
    append_capabilities(&mut builder);
    Ok(command.into_builder(&builder.build()?).build()?)
}

fn create_key_fields(prefix: &str) -> [Field; 4] {
    [("catalog", true), ("db_schema", true), ("table", false), ("column", false)]
        .map(|(part, is_nullable)| Field::new(format!("{prefix}{part}_name"), DataType::Utf8, is_nullable))
}

/// Tables have no keys.
pub fn list_primary_keys() -> RecordBatch {
    let mut fields = create_key_fields("").to_vec();
    fields.extend([Field::new("key_name", DataType::Utf8, true), Field::new("key_sequence", DataType::Int32, false)]);
    RecordBatch::new_empty(Schema::new(fields).into())
}

pub fn list_foreign_keys() -> RecordBatch {
    let mut fields = ["pk_", "fk_"].map(create_key_fields).concat();
    fields.push(Field::new("key_sequence", DataType::Int32, false));
    fields.extend(["fk_key_name", "pk_key_name"].map(|name| Field::new(name, DataType::Utf8, true)));
    fields.extend(["update_rule", "delete_rule"].map(|name| Field::new(name, DataType::UInt8, false)));
    RecordBatch::new_empty(Schema::new(fields).into())
}
