//! What the binder needs to read a materialized view, and what its partitions depend on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use coldq_catalog::{DatasetVersion, Materialization, PartitionRange};
use coldq_encoding::SubstitutedType;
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
use crate::type_rules::AddedTimes;
use crate::{References, SqlOptions, Tables, TypeRules};

/// Raise it in each release that changes the rows that some query gives for the same files, or how a view's rows are
/// stored. All stored partitions are then computed again. The parts of `table optimize` stay valid.
const SEMANTICS_REVISION: u32 = 1;

#[derive(Debug, Clone)]
pub struct MaterializedView {
    pub materialization: Materialization,
    /// The tables and views that it reads, directly or not.
    input_names: BTreeSet<String>,
    /// The same without those that it reads only through other materialized views.
    pub(crate) own_input_names: BTreeSet<String>,
    /// See [`SqlOptions::reads_uuids`].
    pub reads_uuids: bool,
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
    pub column_types: Vec<DataType>,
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

fn has_uuid_table(version: &DatasetVersion, names: &BTreeSet<String>) -> bool {
    let mut columns =
        names.iter().filter_map(|name| version.find_table(name)).flat_map(|table| table.list_substitutions());
    columns.any(|column| column.types.contains(&Some(SubstitutedType::Uuid)))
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
            let mut own_views = version.views.clone();
            own_views.retain(|other, _| other == name || !version.materializations.contains_key(other));
            let (_, own_references) = reader.select_definitions(own_views, version.macros.clone()).unwrap_or_default();
            let view = Self {
                materialization: materialization.clone(),
                reads_uuids: has_uuid_table(version, &references.table_names),
                input_names: references.table_names,
                own_input_names: own_references.table_names,
                statements,
                source,
            };
            (name.clone(), view)
        };
        version.materializations.iter().filter(|(name, _)| names.contains(*name)).map(create_view).collect()
    }

    pub fn get_input_names(&self) -> &BTreeSet<String> {
        &self.input_names
    }

    /// Binds the view `name`, which is `self`, down to `tables`. The result does not depend on any stored partition.
    pub fn analyze_view(
        &self,
        name: &str,
        version: &DatasetVersion,
        tables: Tables,
        type_rules: TypeRules,
    ) -> Result<ViewAnalysis> {
        if let PartitionSource::Error(message) = &self.source {
            return plan_err!("{message}");
        }
        let mut options = SqlOptions { type_rules, ..SqlOptions::default() };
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
        // `version` may have opened the tables since `self` was selected.
        let view = Self { reads_uuids: has_uuid_table(version, &self.input_names), ..self.clone() };
        let bound = AddedTimes::bind_until_settled(|added_times| {
            let resolver =
                Resolver { time_zone: "UTC", now_microseconds: None, added_times, zone_choices: Default::default() };
            Binder::new(&resolver, &tables, &options, shared).bind_partitions(name, &view, None)
        })?;
        let column_types = bound.list_column_types();
        texts.extend(column_types.iter().map(format_type));
        texts.extend([SEMANTICS_REVISION.to_string(), get_zone_rules_version().to_owned()]);
        Ok(ViewAnalysis {
            definitions: texts,
            partition_column_index: bound.partition_column_index,
            column_types,
            inputs: bound.inputs,
        })
    }
}
