//! Finds which partitions of a materialized view are stored for the inputs of a dataset version.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::DataType;
use coldq_catalog::{
    DatasetVersion, NULL_VALUE, PartitionRange, PartitionStates, StoredPartitions, VALUE_RANGE, ViewContext,
};
use coldq_planner::TYPE_RULES;
use coldq_scan::{ParquetTable, open_tables};
use coldq_sql::{MaterializedView, PartitionSource, ViewAnalysis, ViewInput};
use datafusion::common::ScalarValue;
use futures::future::try_join_all;
use itertools::Itertools;

use crate::planning_thread::run_on_planning_thread;
use crate::{ClientError, Connection, Result, format_count};

/// A view's status names at most this many ranges of missing partitions.
const MAX_LISTED_RANGE_COUNT: usize = 5;

pub(crate) struct ViewState {
    pub analysis: ViewAnalysis,
    pub stored: Arc<StoredPartitions>,
    pub partitions: PartitionStates,
}

/// Returns `None` for the work table of a recursive query.
fn get_input_table(input: &ViewInput) -> Option<&ParquetTable> {
    input.table.downcast_ref()
}

impl ViewState {
    pub fn format_partitions(&self, range: &PartitionRange) -> String {
        let format_value = |value: i128| {
            let number = ScalarValue::from(value as i64);
            let is_date = self.analysis.column_types[self.analysis.partition_column_index] == DataType::Date32;
            let date = is_date.then(|| number.cast_to(&DataType::Date32));
            date.and_then(std::result::Result::ok).unwrap_or(number).to_string()
        };
        let (first, last) = (range.start, range.end.min(NULL_VALUE) - 1);
        let values = match (first > VALUE_RANGE.start, last < VALUE_RANGE.end - 1) {
            _ if first > last => None,
            _ if first == last => Some(format_value(first)),
            (true, true) => Some(format!("{} to {}", format_value(first), format_value(last))),
            (true, false) => Some(format!("all from {}", format_value(first))),
            (false, true) => Some(format!("all up to {}", format_value(last))),
            (false, false) => Some("all values".into()),
        };
        values.into_iter().chain(range.contains(&NULL_VALUE).then(|| "NULL".into())).join(" and ")
    }

    /// Returns the names of the tables of which every partition reads all rows.
    pub fn list_whole_inputs(&self) -> Vec<&str> {
        let inputs = self.analysis.inputs.iter().filter(|input| input.key.is_none());
        inputs.filter_map(get_input_table).map(ParquetTable::get_name).unique().collect()
    }
}

impl Connection {
    /// `version` has the opened records of the view's tables. The inner error says why the view cannot be bound.
    async fn load_view_state(
        &self,
        version: &DatasetVersion,
        (name, view): (&str, &MaterializedView),
    ) -> Result<std::result::Result<ViewState, String>> {
        let analysis = {
            let (name, view, version) = (name.to_owned(), view.clone(), version.clone());
            let tables = open_tables(&self.cloud.store, &version);
            run_on_planning_thread(async move || Ok(view.analyze_view(&name, &version, tables, TYPE_RULES))).await?
        };
        let analysis = match analysis {
            Ok(analysis) => analysis,
            Err(error) => return Ok(Err(error.find_root().message().into_owned())),
        };
        let tables = view.get_input_names().iter().filter_map(|name| version.find_table(name)).cloned().collect();
        let context = ViewContext { definitions: analysis.definitions.clone(), tables };
        let stored = version.stored_partitions.get(name).cloned().unwrap_or_default();
        let partitions = match PartitionStates::from_complete(&stored, &context) {
            Some(partitions) => partitions,
            None => {
                let (catalog, mut loads) = (self.get_catalog(), Vec::new());
                for input in &analysis.inputs {
                    loads.extend(
                        get_input_table(input).map(|table| table.load_input_files(&catalog, input.key.as_ref())),
                    );
                }
                PartitionStates::new(&stored, &context, &try_join_all(loads).await?)
            }
        };
        Ok(Ok(ViewState { analysis, stored, partitions }))
    }

    /// `name` is in lowercase. Fails unless it is that of a materialized view that can be bound.
    pub(crate) async fn inspect_view(&self, version: &DatasetVersion, name: &str) -> Result<ViewState> {
        let views = MaterializedView::select_views(version, &[name.to_owned()].into());
        let view = (views.get(name))
            .ok_or_else(|| ClientError::Planning(format!("materialized view `{name}` does not exist")))?;
        let mut version = version.clone();
        self.open_catalog_tables(&mut version, view.get_input_names()).await?;
        let state = self.load_view_state(&version, (name, view)).await?;
        state.map_err(|cause| ClientError::Planning(format!("in view `{name}`: {cause}")))
    }

    /// Returns the materialized views among `names`, each with its valid partitions. Of the view in `step`, a query gets
    /// only the partitions in that range, and computes them.
    pub(crate) async fn open_materialized_views(
        &self,
        version: &DatasetVersion,
        names: &BTreeSet<String>,
        step: Option<&(String, PartitionRange)>,
    ) -> Result<BTreeMap<String, MaterializedView>> {
        let mut openings = Vec::new();
        for (name, mut view) in MaterializedView::select_views(version, names) {
            openings.push(async move {
                view.source = match step.filter(|(step_name, _)| *step_name == name) {
                    Some((_, range)) => {
                        PartitionSource::Mixed { stored_table: None, computed_ranges: vec![range.clone()] }
                    }
                    None => match self.load_view_state(version, (&name, &view)).await? {
                        Ok(ViewState { stored, partitions, .. }) => PartitionSource::Mixed {
                            stored_table: (stored.table.clone().filter(|_| partitions.has_valid_partition()))
                                .map(|table| ParquetTable::new(self.cloud.store.clone(), &name, table))
                                // The view's query decides the substituted types, and its files do not.
                                .map(|table| Arc::new(table.with_substitutions(Vec::new())) as _),
                            computed_ranges: partitions.list_invalid_ranges(),
                        },
                        Err(cause) => PartitionSource::Error(cause),
                    },
                };
                Result::Ok((name, view))
            });
        }
        Ok(try_join_all(openings).await?.into_iter().collect())
    }

    /// Says how many partitions of the materialized view `name` are stored, and which a query would compute.
    pub async fn describe_partitions(&self, version: &DatasetVersion, name: &str) -> Result<String> {
        let state = self.inspect_view(version, name).await?;
        let stored_count = self.get_catalog().count_stored_partitions(&state.stored, &state.partitions).await?;
        let ranges = state.partitions.list_missing_ranges();
        let texts = ranges.iter().take(MAX_LISTED_RANGE_COUNT).map(|range| state.format_partitions(range));
        let missing = texts.chain((ranges.len() > MAX_LISTED_RANGE_COUNT).then(|| "...".into())).join(", ");
        let missing = if missing.is_empty() { "none" } else { &missing };
        Ok(format!("{} stored; missing: {missing}", format_count(stored_count as u64, "partition")))
    }
}
