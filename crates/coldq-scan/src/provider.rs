//! Presents the tables of a dataset version to DataFusion.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use async_trait::async_trait;
use coldq_aws::{GetOptions, ObjectLocation, ObjectStore, ObjectSummary};
use coldq_catalog::{
    CatalogError, ColumnSubstitution, DatasetVersion, SchemaOptions, TableColumn, TableRecord, index_objects,
};
use coldq_encoding::{get_storage_schema, get_substituted_types, has_unchecked_uuids};
use coldq_fragment::Plan;
use coldq_functions::row_order::VirtualColumn;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::stats::Precision;
use datafusion::common::{DFSchema, Statistics};
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType, ident, lit};
use futures::future::try_join_all;
use itertools::Itertools;

use crate::TableScanExec;
use crate::definition::{ScanDefinition, create_schema};
use crate::virtual_columns::create_table_column;

/// Sends no request: a table's manifests are read when it is scanned.
pub fn open_tables(store: &Arc<dyn ObjectStore>, version: &DatasetVersion) -> BTreeMap<String, Arc<dyn TableProvider>> {
    let open_table = |(name, record): (&String, &Arc<TableRecord>)| {
        let table =
            ParquetTable { is_in_catalog: true, ..ParquetTable::new(Arc::clone(store), name, Arc::clone(record)) };
        (name.clone(), Arc::new(table) as _)
    };
    version.tables.iter().map(open_table).collect()
}

/// In a session with this extension, the caller must replace each scan by [`TableScanExec::read_manifests`].
#[derive(Debug)]
pub struct DeferManifestReads;

#[derive(Clone)]
pub struct ParquetTable {
    pub(crate) store: Arc<dyn ObjectStore>,
    pub(crate) name: String,
    pub(crate) record: Arc<TableRecord>,
    pub(crate) is_in_catalog: bool,
    /// The columns of `record`, then the virtual ones.
    columns: Vec<TableColumn>,
    schema: SchemaRef,
    /// Set if the files do not show the substituted types.
    substitutions: Option<Vec<ColumnSubstitution>>,
}

impl std::fmt::Debug for ParquetTable {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "ParquetTable({})", self.name)
    }
}

impl ParquetTable {
    pub fn new(store: Arc<dyn ObjectStore>, name: &str, mut record: Arc<TableRecord>) -> Self {
        for index in 0..record.columns.len() {
            if let Some(field_name) = VirtualColumn::escape_stored_name(&record.columns[index].name) {
                Arc::make_mut(&mut record).columns[index].name = field_name;
            }
        }
        let columns = record.columns.iter().cloned().chain(VirtualColumn::ALL.map(create_table_column)).collect_vec();
        Self {
            store,
            name: name.to_owned(),
            schema: create_schema(&columns),
            columns,
            record,
            is_in_catalog: false,
            substitutions: None,
        }
    }

    /// Opens objects of one bucket that are not in the catalog, such as a saved result. This process reads their
    /// footers, and the order of `keys` is the dataset order. `schema` is that of the rows before they were saved.
    pub async fn open_objects(
        store: Arc<dyn ObjectStore>,
        name: &str,
        bucket: &str,
        keys: &[String],
        schema: &Schema,
    ) -> Result<Self, CatalogError> {
        let probe_object = async |key: &String| {
            let probe = store.get_object(&ObjectLocation::new(bucket, key), GetOptions::from_range(0..1)).await?;
            Ok::<_, CatalogError>(ObjectSummary {
                key: key.clone(),
                size: probe.object_size,
                etag: probe.etag,
                ..Default::default()
            })
        };
        let objects = try_join_all(keys.iter().map(probe_object).collect_vec()).await?;
        let options = SchemaOptions::for_own_files(&get_storage_schema(schema));
        let record = index_objects(store.as_ref(), &ObjectLocation::new(bucket, ""), objects, &options).await?;
        let substitutions = (schema.fields().iter()).map(|field| ColumnSubstitution {
            types: get_substituted_types(field),
            has_text_files: has_unchecked_uuids(field),
        });
        Ok(Self::new(store, name, Arc::new(record)).with_substitutions(substitutions.collect()))
    }

    pub fn with_substitutions(self, substitutions: Vec<ColumnSubstitution>) -> Self {
        Self { substitutions: Some(substitutions), ..self }
    }

    /// Returns one entry for each column that is not virtual.
    pub fn list_substitutions(&self) -> Vec<ColumnSubstitution> {
        self.substitutions.clone().unwrap_or_else(|| self.record.list_substitutions())
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub fn get_record(&self) -> &TableRecord {
        &self.record
    }
}

#[async_trait]
impl TableProvider for ParquetTable {
    fn schema(&self) -> SchemaRef {
        Arc::clone(&self.schema)
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Exact; filters.len()])
    }

    fn statistics(&self) -> Option<Statistics> {
        let mut statistics = Statistics::new_unknown(&self.schema);
        statistics.num_rows = Precision::Inexact(self.record.get_row_count() as usize);
        for (statistics, column) in statistics.column_statistics.iter_mut().zip(&self.columns) {
            let hint = column.distinct_count_hint;
            statistics.distinct_count = hint.map_or(Precision::Absent, |count| Precision::Inexact(count as usize));
        }
        Some(statistics)
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Plan> {
        let output_indices = projection.map_or_else(|| (0..self.columns.len()).collect(), <[usize]>::to_vec);
        let mut column_indices = output_indices.clone();
        for column in filters.iter().flat_map(Expr::column_refs) {
            column_indices.push(self.schema.index_of(&column.name)?);
        }
        column_indices = column_indices.into_iter().sorted().dedup().collect();
        let mut definition = ScanDefinition {
            bucket: self.record.url.bucket.clone(),
            layouts: self.record.layouts.clone(),
            columns: column_indices.iter().map(|&index| self.columns[index].clone()).collect(),
            projection: output_indices
                .iter()
                .map(|index| column_indices.partition_point(|other| other < index))
                .collect(),
            conjuncts: Vec::new(),
            join_keys: Vec::new(),
            top_rows: None,
            only_readers: None,
            limit,
            request_budget: Arc::default(),
            fetch_offers: Arc::default(),
            sort_hint: self.record.sort_hint.iter().map(|&index| self.columns[index].name.clone()).collect(),
        };
        self.record.check_columns(&self.name, &definition.columns).map_err(crate::convert_error)?;
        // Deleted rows are a filter like any other, so row counts and bounds are trusted only in files without them.
        let has_deleted_rows = self.record.has_deleted_rows();
        // An inequality is estimated to keep nearly all rows.
        let deletion_filter =
            has_deleted_rows.then(|| ident(VirtualColumn::IsDeleted.get_field_name()).not_eq(lit(true)));
        definition.columns.extend(has_deleted_rows.then(|| create_table_column(VirtualColumn::IsDeleted)));
        let filter_schema = DFSchema::try_from(create_schema(&definition.columns))?;
        for filter in deletion_filter.iter().chain(filters) {
            let filter = datafusion::logical_expr::expr_rewriter::unnormalize_col(filter.clone());
            definition.add_filter(&session.create_physical_expr(filter, &filter_schema)?)?;
        }
        let scan = TableScanExec::create_deferred(self.clone(), definition)?;
        let is_deferred = session.config().get_extension::<DeferManifestReads>().is_some();
        Ok(Arc::new(if is_deferred { scan } else { scan.read_manifests().await? }))
    }
}
