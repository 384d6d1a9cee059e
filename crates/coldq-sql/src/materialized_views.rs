//! What the binder needs to read a materialized view, and what its partitions depend on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use coldq_catalog::{DatasetVersion, Materialization, PartitionRange};
use coldq_functions::kernels::calendar::get_zone_rules_version;
use coldq_functions::types::format_type;
use datafusion::arrow::datatypes::DataType;
use datafusion::catalog::TableProvider;
use datafusion::common::{Result, plan_datafusion_err, plan_err};
use datafusion::logical_expr::Expr;

use crate::binder::Binder;
use crate::definitions::Definitions;
use crate::overloads::Resolver;
use crate::parser::SAMPLE_MARKER;
use crate::{References, SqlOptions, Tables};

/// Raise it in each release that changes the rows that some query gives for the same files, or how a view's rows are
/// stored. All stored partitions are then computed again. The parts of `table optimize` stay valid.
const SEMANTICS_REVISION: u32 = 1;

#[derive(Debug, Clone)]
pub struct MaterializedView {
    pub materialization: Materialization,
    /// The tables and views that it reads, directly or not.
    pub(crate) input_names: BTreeSet<String>,
    /// The statements of the view, and of the views and macros that it uses.
    statements: Vec<String>,
    pub source: PartitionSource,
}

/// Where the rows of a materialized view come from.
#[derive(Debug, Clone)]
pub enum PartitionSource {
    /// The query gives all partitions.
    Query,
    /// The query gives the partitions in `computed_ranges`, which ascend. `stored_table` has the rows of the others.
    Mixed { stored_table: Option<Arc<dyn TableProvider>>, computed_ranges: Vec<PartitionRange> },
    /// A statement that reads the view fails with this message.
    Error(String),
}

/// One scan of a view's query.
#[derive(Debug, Clone)]
pub struct ViewInput {
    pub table: Arc<dyn TableProvider>,
    /// The only partition that a row can affect, as a function of the table's columns. With `None` it can affect any.
    /// A partition is empty unless it is the `key` of some row.
    pub key: Option<Expr>,
}

#[derive(Debug)]
pub struct ViewAnalysis {
    /// The texts that give the view its meaning, its column types, and the revisions of the dialect and the time zones.
    pub definitions: Vec<String>,
    pub inputs: Vec<ViewInput>,
    pub partition_column_index: usize,
    pub partition_type: DataType,
}

/// Fails if the rows may change although no table or definition does. The binder refuses `now()`, and finds no saved result.
fn check_references(references: &References) -> Result<()> {
    let input = if let Some(name) = references.file_sources.keys().next() {
        format!("the files `{name}`")
    } else if references.has_listing() {
        "a list of tables".into()
    } else if !references.variable_names.is_empty() {
        "a variable".into()
    } else if references.function_names.contains(SAMPLE_MARKER) {
        "a sample".into()
    } else if references.function_names.contains("random") {
        "random()".into()
    } else if references.has_open_pivot {
        "a PIVOT without a list of values".into()
    } else {
        return Ok(());
    };
    plan_err!("a materialized view cannot depend on {input}")
}

impl MaterializedView {
    /// Returns the materialized views of `version` among `names`, without stored partitions.
    pub fn select_views(version: &DatasetVersion, names: &BTreeSet<String>) -> BTreeMap<String, Self> {
        let create_view = |(name, materialization): (&String, &Materialization)| {
            let reader = References { table_names: [name.clone()].into(), ..References::default() };
            let selected = reader.select_definitions(version.views.clone(), version.macros.clone());
            let checked = selected.and_then(|selected| check_references(&selected.1).map(|()| selected));
            let ((statements, references), source) = match checked {
                Ok(selected) => (selected, PartitionSource::Query),
                Err(error) => (Default::default(), PartitionSource::Error(error.find_root().message().into_owned())),
            };
            let (materialization, input_names) = (materialization.clone(), references.table_names);
            (name.clone(), Self { materialization, input_names, statements, source })
        };
        version.materializations.iter().filter(|(name, _)| names.contains(*name)).map(create_view).collect()
    }

    pub fn get_input_names(&self) -> &BTreeSet<String> {
        &self.input_names
    }

    /// Binds the view `name`, which is `self`, down to `tables`. The result does not depend on any stored partition.
    pub fn analyze_view(&self, name: &str, version: &DatasetVersion, tables: Tables) -> Result<ViewAnalysis> {
        if let PartitionSource::Error(message) = &self.source {
            return plan_err!("{message}");
        }
        let mut options = SqlOptions::default();
        options.shared.materialized_views = Self::select_views(version, &self.input_names);
        let inner_views = options.shared.materialized_views.iter().map(|(name, view)| (name.as_str(), view));
        let describe_settings = |(name, view): (&str, &Self)| {
            [name.to_owned(), view.materialization.partition_column.clone(), view.materialization.time_zone.clone()]
        };
        let mut texts = self.statements.clone();
        texts.extend(inner_views.chain([(name, self)]).flat_map(describe_settings));
        let mut definitions = Definitions::default();
        definitions.add_shared_statements(&self.statements)?;
        let shared = definitions.shared.as_deref().ok_or_else(|| plan_datafusion_err!("the view has no statement"))?;
        let resolver = Resolver { time_zone: "UTC", now_microseconds: None };
        let bound = Binder::new(&resolver, &tables, &options, shared).bind_partitions(name, self, None)?;
        let types = bound.list_column_types();
        texts.extend(types.iter().map(format_type));
        texts.extend([SEMANTICS_REVISION.to_string(), get_zone_rules_version().to_owned()]);
        Ok(ViewAnalysis {
            definitions: texts,
            partition_column_index: bound.partition_column_index,
            partition_type: types[bound.partition_column_index].clone(),
            inputs: bound.inputs,
        })
    }
}
