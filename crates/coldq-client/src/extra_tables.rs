//! Tables outside the catalog: saved results, files named by URL, and rows in the client's memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use bytes::Bytes;
use coldq_aws::{ObjectLocation, ObjectStore, ObjectSummary, convert_to_unix_ms, draw_system_random};
use coldq_catalog::{
    CatalogError, DatasetVersion, Deadline, ReadSet, SchemaOptions, index_objects, index_urls, map_footers,
};
use coldq_csv::CsvTable;
use coldq_encoding::{
    ExchangeError, ResultFile, ResultFileWriter, SubstitutedType, convert_batch, get_table_schema, list_leaf_types,
};
use coldq_functions::kernels::calendar::Zone;
use coldq_protocol::QueryId;
use coldq_runtime::RuntimeError;
use coldq_scan::{ParquetTable, open_tables};
use coldq_sql::{
    Dependencies, FileSource, MergedCatalogs, References, SharedDefinitions, Tables, TextScope, find_time_zone,
};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use crate::footer_tables::describe_footer;
use crate::{ClientError, Connection, QueryOptions, QueryWatcher, Result};

pub(crate) const RESULT_TABLE_PREFIX: &str = "result_";
/// Larger data belongs in the catalog. At the client's link speed this is a few seconds of compressed rows.
pub const MAX_LOCAL_TABLE_BYTES: usize = 2 << 30;
/// The Parquet writer allocates 74 kB for each column, or for each leaf of a nested one.
pub const MAX_LOCAL_COLUMN_COUNT: usize = 16_384;
/// A timeout or an interruption takes effect between two slices of a local table.
const ENCODED_SLICE_ROW_COUNT: usize = 8192;
const DELETION_TIMEOUT: Duration = Duration::from_secs(2);
/// Concurrent uploads share the link. At the first file's rate they take this long, which is within any PUT's timeout.
const UPLOAD_WINDOW: Duration = Duration::from_secs(8);

/// Rows that are uploaded to scratch for one query.
#[derive(Debug, Clone)]
pub struct LocalTable {
    pub name: String,
    contents: LocalContents,
}

#[derive(Debug, Clone)]
enum LocalContents {
    Rows(SchemaRef, Vec<RecordBatch>),
    /// It is read like a file that a query names by URL.
    ParquetFile(Bytes),
}

/// Everything that one statement reads. It is opened once, also if the statement is planned several times.
pub(crate) struct Snapshot {
    /// See [`Connection::list_version_numbers`].
    pub version_numbers: BTreeMap<Option<String>, u64>,
    pub tables: Tables,
    /// By the URL of their catalog. They include what definitions read.
    pub reads: BTreeMap<ObjectLocation, ReadSet>,
    pub shared: SharedDefinitions,
    pub original_schemas: BTreeMap<String, SchemaRef>,
    pub reads_uuids: bool,
    /// The queries whose saved results it has as tables.
    pub input_query_ids: Vec<QueryId>,
    /// See [`coldq_protocol::QueryContext::definitions`].
    pub definitions: Vec<String>,
}

/// A table that was saved as result files.
struct ExtraTable {
    name: String,
    files: Arc<ParquetTable>,
    /// The schema before its conversion to the types of the files. It is empty if there was no conversion.
    original_schema: SchemaRef,
}

impl LocalTable {
    pub fn from_batches(name: String, schema: SchemaRef, batches: Vec<RecordBatch>) -> Self {
        Self { name, contents: LocalContents::Rows(schema, batches) }
    }

    pub fn from_parquet_file(name: String, file_bytes: Bytes) -> Self {
        Self { name, contents: LocalContents::ParquetFile(file_bytes) }
    }

    async fn encode_files(&self, schema: &SchemaRef, batches: &[RecordBatch]) -> Result<Vec<ResultFile>> {
        let create_error = |cause: String| ClientError::InvalidTable { name: self.name.clone(), cause };
        if let Some(field) =
            schema.flattened_fields().iter().find(|field| matches!(field.data_type(), DataType::Union(..)))
        {
            return Err(create_error(format!("column `{}` has a union type, which Parquet lacks", field.name())));
        }
        let column_count: usize = schema.fields().iter().map(|field| list_leaf_types(field.data_type()).len()).sum();
        if column_count > MAX_LOCAL_COLUMN_COUNT {
            return Err(create_error(format!(
                "it has {column_count} columns, and the limit is {MAX_LOCAL_COLUMN_COUNT}"
            )));
        }
        let columns = batches.iter().flat_map(RecordBatch::columns);
        let byte_count: usize = columns.map(|column| column.to_data().get_slice_memory_size().unwrap_or(0)).sum();
        if byte_count > MAX_LOCAL_TABLE_BYTES {
            return Err(create_error(format!("it has {byte_count} bytes, and the limit is {MAX_LOCAL_TABLE_BYTES}")));
        }
        let encode_batches = async {
            let (mut writer, mut files) = (ResultFileWriter::new(schema.clone()), Vec::new());
            for batch in batches {
                let batch = convert_batch(batch, schema)?;
                for offset in (0..batch.num_rows()).step_by(ENCODED_SLICE_ROW_COUNT) {
                    let row_count = ENCODED_SLICE_ROW_COUNT.min(batch.num_rows() - offset);
                    files.extend(writer.write_batch(&batch.slice(offset, row_count))?);
                    tokio::task::yield_now().await;
                }
            }
            files.extend(writer.finish()?);
            if files.is_empty() {
                files.push(ResultFileWriter::encode_empty_file(schema)?);
            }
            Ok(files)
        };
        encode_batches.await.map_err(|error: ExchangeError| create_error(error.to_string()))
    }
}

/// The scratch objects that hold a query's local tables.
///
/// Their names start with an ID of no query, so if the client could not delete them, `gc` does after an hour, once the
/// queries that were running at their upload have ended.
#[derive(Debug, Default)]
pub(crate) struct Uploads {
    locations: Vec<ObjectLocation>,
    /// The statement's deadline. It is `None` only for the empty default.
    deadline: Option<Deadline>,
}

impl Uploads {
    pub fn new(deadline: Deadline) -> Self {
        Self { locations: Vec::new(), deadline: Some(deadline) }
    }

    pub async fn delete_objects(&self, store: &dyn ObjectStore) {
        let Some(deadline) = &self.deadline else { return };
        let deletions = self
            .locations
            .iter()
            .map(|location| store.delete_objects(&location.bucket, std::slice::from_ref(&location.key)));
        deadline.run_final_step(tokio::time::timeout(DELETION_TIMEOUT, try_join_all(deletions))).await;
    }
}

fn parse_result_name(table_name: &str) -> Option<QueryId> {
    table_name.strip_prefix(RESULT_TABLE_PREFIX)?.parse().ok()
}

fn parse_urls(source: &FileSource, options: &QueryOptions) -> Result<Vec<ObjectLocation>> {
    source
        .urls
        .resolve_parameters(&options.sql)?
        .iter()
        .map(|url| url.parse())
        .try_collect()
        .map_err(ClientError::Planning)
}

impl Connection {
    pub(crate) async fn open_snapshot(
        &self,
        sql: &str,
        options: &QueryOptions,
        version: Option<&DatasetVersion>,
        uploads: &mut Uploads,
    ) -> Result<Snapshot> {
        let scope = TextScope::new(sql, &options.sql.session)?;
        let pin_versions = self.pin_versions(options.dataset_version, version);
        let open_referenced_tables = async |references: &References, uploads: &mut Uploads| {
            let is_referenced =
                |table: &&LocalTable| references.temporary_names.contains(&table.name.to_ascii_lowercase());
            let local_tables = options.local_tables.iter().filter(is_referenced).cloned().collect();
            tokio::try_join!(
                self.open_file_tables(references, sql, options),
                self.open_result_tables(&references.table_names),
                self.upload_tables(local_tables, uploads),
            )
        };
        // What the text reaches without the shared definitions is opened while they load.
        let early_references = scope.find_dependencies(&BTreeMap::new())?.references;
        let (versions, (mut file_tables, mut result_tables, mut local_tables)) =
            tokio::try_join!(pin_versions, open_referenced_tables(&early_references, uploads))?;
        let mut merged = versions.merge_catalogs();
        let version = &merged.version;
        let Dependencies { mut references, relation_statements, .. } = scope.find_dependencies(&version.macros)?;
        let (statements, mut shared_references) =
            references.select_definitions(version.views.clone(), version.macros.clone())?;
        shared_references.temporary_names.clear();
        references.add_references(shared_references);
        let late_tables =
            open_referenced_tables(&references.clone().subtract_tables(&early_references), uploads).await?;
        file_tables.extend(late_tables.0);
        result_tables.extend(late_tables.1);
        local_tables.extend(late_tables.2);
        let reads = ReadSet {
            relation_names: references.table_names.clone(),
            macro_names: references.function_names.clone(),
            has_listing: references.has_listing(),
        };
        let step = options.computed_partitions.as_ref();
        let (materialized_views, reads) = self.open_catalogs(&versions, &mut merged, &reads, step).await?;
        let MergedCatalogs { version, names: attached } = merged;
        let catalog_tables = references.table_names.iter().filter_map(|name| version.find_table(name));
        let other_tables = result_tables.iter().chain(&local_tables).map(|table| &table.files);
        let other_tables = other_tables.chain(file_tables.iter().map(|(_, table)| table));
        let reads_uuids = (catalog_tables.flat_map(|table| table.list_substitutions()))
            .chain(other_tables.flat_map(|table| table.list_substitutions()))
            .any(|column| column.types.into_iter().flatten().any(SubstitutedType::is_uuid));
        let (mut tables, mut original_schemas) = (open_tables(&self.cloud.store, &version), BTreeMap::new());
        tables.extend(file_tables.into_iter().map(|(url, table)| (url, table as _)));
        tables.extend(self.open_csv_tables(&references, options).await?);
        let footer_tables = self.upload_tables(self.read_footer_tables(&references, options).await?, uploads).await?;
        tables.extend(footer_tables.into_iter().map(|table| (table.name, table.files as _)));
        let session_statements = options.sql.session.iterate_used_statements(&references).chain(&relation_statements);
        let mut definitions = self.format_attach_statements(&versions);
        definitions.extend(statements.iter().chain(session_statements).cloned());
        let mut shared = SharedDefinitions {
            statements,
            view_names: version.views.keys().cloned().collect(),
            materialized_views,
            attached,
            tables: tables.clone(),
            session_relation_statements: relation_statements,
        };
        shared.tables.extend(result_tables.iter().map(|table| (table.name.clone(), table.files.clone() as _)));
        let input_query_ids = result_tables.iter().filter_map(|table| parse_result_name(&table.name)).collect();
        for table in result_tables.into_iter().chain(local_tables) {
            tables.retain(|name, _| !name.eq_ignore_ascii_case(&table.name));
            tables.insert(table.name.clone(), table.files);
            original_schemas.insert(table.name, table.original_schema);
        }
        Ok(Snapshot {
            version_numbers: self.list_version_numbers(&versions),
            tables,
            reads,
            shared,
            original_schemas,
            reads_uuids,
            input_query_ids,
            definitions,
        })
    }

    /// Replaces the record of each table in `names` by the one with which a query reads it.
    pub(crate) async fn open_catalog_tables(
        &self,
        version: &mut DatasetVersion,
        names: &BTreeSet<String>,
    ) -> Result<()> {
        let (catalog, accepted_names) = (self.get_catalog(), std::env::var("COLDQ_ACCEPT_VALUES").unwrap_or_default());
        let mut openings = Vec::new();
        for (name, record) in &mut version.tables {
            let is_accepted = accepted_names.split(',').any(|other| other.eq_ignore_ascii_case(name));
            let is_referenced = names.iter().any(|other| other.eq_ignore_ascii_case(name));
            openings.extend(
                is_referenced
                    .then(|| catalog.open_table(record, version.number, is_accepted, coldq_lake::resolve_snapshot)),
            );
        }
        Ok(try_join_all(openings).await.map(drop)?)
    }

    /// Adds the objects to `uploads` before it writes them. `files` is not empty.
    async fn upload_files(&self, files: Vec<Bytes>, uploads: &mut Uploads) -> Result<Vec<(ObjectLocation, String)>> {
        let upload_id = QueryId::new(convert_to_unix_ms(SystemTime::now()), draw_system_random())
            .with_function_set(self.function_set);
        let prefix = self.deployment.locate_scratch_prefix(upload_id.get_random_bits());
        let locations =
            (0..files.len()).map(|index| prefix.join(&format!("{upload_id}.{index}.parquet"))).collect_vec();
        uploads.locations.extend(locations.clone());
        let (first_size, max_size) = (files[0].len(), files.iter().map(Bytes::len).max().unwrap_or_default());
        let mut writes = std::iter::zip(&locations, files)
            .map(|(location, file)| self.cloud.store.create_unique_object(location, vec![file]))
            .collect_vec();
        let start_time = Instant::now();
        let mut etags = vec![writes.remove(0).await?];
        let window_bytes = first_size as f64 * UPLOAD_WINDOW.div_duration_f64(start_time.elapsed());
        let concurrency = (window_bytes as usize / max_size).clamp(1, locations.len());
        etags.extend(stream::iter(writes).buffered(concurrency).try_collect::<Vec<_>>().await?);
        Ok(locations.into_iter().zip(etags).collect())
    }

    async fn upload_parquet_file(&self, name: String, file_bytes: Bytes, uploads: &mut Uploads) -> Result<ExtraTable> {
        let size = file_bytes.len() as u64;
        let (location, etag) = self.upload_files(vec![file_bytes], uploads).await?.remove(0);
        let object = ObjectSummary { key: location.key.clone(), etag, size, ..ObjectSummary::default() };
        let options = SchemaOptions { ignores_partitions: true, ..SchemaOptions::default() };
        let record = index_objects(self.cloud.store.as_ref(), &location, vec![object], &options).await?;
        let files = Arc::new(ParquetTable::new(self.cloud.store.clone(), &name, Arc::new(record)));
        Ok(ExtraTable { name, files, original_schema: Arc::new(Schema::empty()) })
    }

    async fn upload_tables(&self, local_tables: Vec<LocalTable>, uploads: &mut Uploads) -> Result<Vec<ExtraTable>> {
        let mut tables = Vec::new();
        for table in local_tables {
            tables.push(match &table.contents {
                LocalContents::ParquetFile(file_bytes) => {
                    self.upload_parquet_file(table.name, file_bytes.clone(), uploads).await?
                }
                LocalContents::Rows(schema, batches) => {
                    let schema = get_table_schema(schema);
                    let files =
                        table.encode_files(&schema, batches).await?.into_iter().map(|file| file.bytes).collect();
                    let objects = self.upload_files(files, uploads).await?;
                    self.open_files(table.name, objects.into_iter().map(|(location, _)| location).collect(), schema)
                        .await?
                }
            });
        }
        Ok(tables)
    }

    /// Opens the results that `table_names` has as `result_QUERY_ID`, and waits for those that are still being computed.
    async fn open_result_tables(&self, table_names: &BTreeSet<String>) -> Result<Vec<ExtraTable>> {
        let query_ids: Vec<QueryId> = table_names.iter().filter_map(|name| parse_result_name(name)).collect();
        let mut tables = Vec::new();
        for query_id in query_ids {
            let result = match self.open_query(query_id).await {
                // The word may not be a table name. If it is, planning reports the missing table.
                Err(ClientError::Runtime(RuntimeError::UnknownQuery(_))) => continue,
                query => query?.wait_for_result(&QueryWatcher::default()).await?,
            };
            if result.report.record.is_write {
                let cause = "its query is a write, which returns no rows; read the table or the files that it wrote";
                return Err(ClientError::InvalidTable { name: result.get_table_name(), cause: cause.into() });
            }
            tables.push(
                self.open_files(result.get_table_name(), result.materialize_files().await?, result.get_schema()?)
                    .await?,
            );
            // The table has pinned each file's ETag, so a later change fails the scan.
            result.verify_files().await?;
        }
        Ok(tables)
    }

    /// Opens the files that `references` has by URL. The query reads the versions of them that exist now.
    async fn open_file_tables(
        &self,
        references: &References,
        sql: &str,
        options: &QueryOptions,
    ) -> Result<Vec<(String, Arc<ParquetTable>)>> {
        let open_source = async |source: FileSource| {
            let (urls, FileSource { table_name, declared_types, ignores_partitions, snapshot, .. }) =
                (parse_urls(&source, options)?, source);
            let text_zone = if declared_types.is_empty() { None } else { find_time_zone(sql)? };
            let zone = Zone::parse(text_zone.unwrap_or(&options.sql.time_zone))?;
            let options = SchemaOptions { declared_types, ignores_partitions };
            let get_local_offset = move |local_seconds| zone.get_local_offset(local_seconds);
            let record = index_urls(
                &self.cloud.store,
                &urls,
                &options,
                snapshot,
                coldq_lake::resolve_snapshot,
                get_local_offset,
            )
            .await?;
            let table = ParquetTable::new(self.cloud.store.clone(), &table_name, Arc::new(record));
            Ok((table_name, Arc::new(table)))
        };
        let sources = references
            .file_sources
            .values()
            .filter(|source| source.footer_view.is_none() && source.csv_options.is_none());
        try_join_all(sources.cloned().map(open_source).collect_vec()).await
    }

    async fn open_csv_tables(&self, references: &References, options: &QueryOptions) -> Result<Tables> {
        let mut openings = Vec::new();
        for source in references.file_sources.values() {
            let Some(csv_options) = &source.csv_options else { continue };
            openings.push(async move {
                let table = CsvTable::open(&self.cloud.store, &parse_urls(source, options)?, csv_options)
                    .await
                    .map_err(|error| {
                        error
                            .downcast::<CatalogError>()
                            .map_or_else(|error| ClientError::Planning(format!("{error:#}")), Into::into)
                    })?;
                Result::Ok((source.table_name.clone(), Arc::new(table) as _))
            });
        }
        Ok(try_join_all(openings).await?.into_iter().collect())
    }

    async fn read_footer_tables(&self, references: &References, options: &QueryOptions) -> Result<Vec<LocalTable>> {
        let mut tables = Vec::new();
        for source in references.file_sources.values() {
            let Some(view) = source.footer_view else { continue };
            let batches =
                map_footers(&self.cloud.store, &parse_urls(source, options)?, coldq_lake::resolve_snapshot, |footer| {
                    describe_footer(view, footer)
                })
                .await?;
            tables.push(LocalTable::from_batches(source.table_name.clone(), batches[0].schema(), batches));
        }
        Ok(tables)
    }

    /// `locations` is not empty, and has one bucket.
    async fn open_files(
        &self,
        name: String,
        locations: Vec<ObjectLocation>,
        original_schema: SchemaRef,
    ) -> Result<ExtraTable> {
        let keys = locations.iter().map(|location| location.key.clone()).collect_vec();
        let files =
            ParquetTable::open_objects(self.cloud.store.clone(), &name, &locations[0].bucket, &keys, &original_schema)
                .await?;
        Ok(ExtraTable { name, files: Arc::new(files), original_schema })
    }
}

#[cfg(test)]
mod tests {
    use coldq_aws::{CloudConfig, S3Client};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn deletion_of_uploads_ends_at_the_deadline_if_the_store_hangs() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let get_variable = |name: &str| match name {
            "AWS_ACCESS_KEY_ID" | "AWS_SECRET_ACCESS_KEY" | "AWS_REGION" => Some("test".to_owned()),
            "AWS_ENDPOINT_URL" => Some(format!("http://{}", listener.local_addr().unwrap())),
            _ => None,
        };
        let store = S3Client::new(&CloudConfig::from_variables(&get_variable).unwrap());
        let timeout = DELETION_TIMEOUT * 9 / 10;
        // The real clock, which the test cannot pause, never reaches `start_time`.
        let start_time = Instant::now() + Duration::from_secs(3600);
        let mut uploads = Uploads::new(Deadline { start_time, ..Deadline::from_timeout(timeout) });
        uploads.locations.push(ObjectLocation::new("scratch", "key"));
        let deletion_start_time = tokio::time::Instant::now();

        uploads.delete_objects(&store).await;

        assert_eq!(deletion_start_time.elapsed(), timeout);
    }
}
