//! The plan node that scans a table.

use std::fmt;
use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use coldq_aws::{ObjectStore, StorageClass};
use coldq_catalog::{CatalogError, ChunkLocation, Containers};
use coldq_fragment::{Expression, PieceCursor, Plan, ScanCounters, create_plan_properties};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Statistics, internal_datafusion_err, internal_err};
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::conjunction_opt;
use datafusion::physical_expr::utils::reassign_expr_columns;
use datafusion::physical_plan::statistics::StatisticsArgs;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::stream::BoxStream;
use itertools::Itertools;

use crate::definition::{ScanDefinition, create_schema};
use crate::early_start::StartedBatches;
use crate::estimates::{Assumption, estimate_statistics};
use crate::planning::{SplitPlanner, SplitSet};
use crate::read::{ReadContext, RowGroupSummary, read_splits, summarize_row_groups};
use crate::{ColumnBounds, ParquetTable, Split, TopRows, convert_error, divide_splits};

pub(crate) const NODE_NAME: &str = "TableScanExec";

/// What one task reads.
#[derive(Debug, Clone, Default)]
pub struct TaskAssignment {
    /// Splits of the scan, or slices of them, in the order in which the task emits their rows.
    pub splits: Vec<Split>,
    /// Applies in addition to the scan's filter, and prunes pages. Its columns are matched by name.
    pub filter: Option<Expression>,
}

#[derive(Debug, Clone)]
pub(crate) enum Distribution {
    /// The splits are divided evenly among the tasks of the stage.
    Balanced,
    Replicated,
    /// Each task receives its splits at run time.
    Listed,
    Assigned(Arc<[TaskAssignment]>),
}

/// What only the planning process knows.
#[derive(Debug)]
pub(crate) struct PlanningState {
    table: ParquetTable,
    pub containers: Containers,
    statistics: Arc<Statistics>,
}

/// A single-partition leaf that emits the rows of its splits in order, and applies its filter exactly.
///
/// It declares no ordering: the files' sort order is only a hint.
#[derive(Clone)]
pub struct TableScanExec {
    pub(crate) definition: Arc<ScanDefinition>,
    pub(crate) splits: Arc<[Split]>,
    pub(crate) distribution: Distribution,
    /// False if every piece of a task reads the task's whole assignment.
    pub(crate) is_divided_among_pieces: bool,
    /// True while each split is a whole manifest. Such a scan has bounds and estimates, but cannot run.
    is_deferred: bool,
    /// Set on a worker if the scan is divided among pieces.
    pub(crate) cursor: Option<Arc<PieceCursor>>,
    pub(crate) started_batches: StartedBatches,
    pub(crate) planning: Option<Arc<PlanningState>>,
    store: Arc<dyn ObjectStore>,
    counters: Arc<ScanCounters>,
    properties: Arc<PlanProperties>,
}

impl TableScanExec {
    pub(crate) fn new(table: ParquetTable, definition: ScanDefinition, splits: SplitSet) -> Result<Self> {
        let SplitSet { splits, containers } = splits;
        let statistics = Arc::new(estimate_statistics(&definition, &splits, &containers, Assumption::Expected)?);
        let scan = Self::create_for_task(definition, splits, Arc::clone(&table.store), Arc::default());
        Ok(Self { planning: Some(Arc::new(PlanningState { table, containers, statistics })), ..scan })
    }

    pub(crate) fn create_deferred(table: ParquetTable, definition: ScanDefinition) -> Result<Self> {
        let splits = SplitPlanner::new(&table, Arc::new(definition.clone())).plan_manifest_splits()?;
        Ok(Self { is_deferred: true, ..Self::new(table, definition, splits)? })
    }

    /// Returns a scan whose splits are files or row groups.
    pub async fn read_manifests(&self) -> Result<Self> {
        let Some(table) = self.get_table().filter(|_| self.is_deferred) else { return Ok(self.clone()) };
        let splits = SplitPlanner::new(table, Arc::clone(&self.definition)).plan_splits(&self.splits).await?;
        Self::new(table.clone(), ScanDefinition::clone(&self.definition), splits)
    }

    pub(crate) fn check_has_files(&self) -> Result<()> {
        if self.is_deferred { internal_err!("a scan's manifests have not been read") } else { Ok(()) }
    }

    pub(crate) fn create_for_task(
        definition: ScanDefinition,
        splits: Vec<Split>,
        store: Arc<dyn ObjectStore>,
        counters: Arc<ScanCounters>,
    ) -> Self {
        Self {
            properties: create_plan_properties(definition.create_output_schema()),
            definition: Arc::new(definition),
            splits: splits.into(),
            distribution: Distribution::Balanced,
            is_divided_among_pieces: true,
            is_deferred: false,
            cursor: None,
            started_batches: StartedBatches::default(),
            planning: None,
            store,
            counters,
        }
    }

    /// Returns the splits that survived pruning, in dataset order. On a worker, those of the running task.
    pub fn get_splits(&self) -> &[Split] {
        &self.splits
    }

    /// Returns the rows to read, before the filter.
    pub fn get_row_count(&self) -> u64 {
        self.splits.iter().map(|split| split.row_count).sum()
    }

    /// Returns the number of output rows, if statistics prove that every row to read passes the filter.
    pub fn get_exact_output_row_count(&self) -> Option<u64> {
        let is_proven = |split: &Split| self.definition.list_open_conjuncts(split.satisfied).next().is_none();
        (self.definition.limit.is_none() && self.definition.top_rows.is_none() && self.splits.iter().all(is_proven))
            .then(|| self.get_row_count())
    }

    /// Returns the output rows under `assumption`. On a worker, the rows to read.
    pub fn estimate_row_count(&self, assumption: Assumption) -> Result<f64> {
        let Some(planning) = &self.planning else { return Ok(self.get_row_count() as f64) };
        let statistics = estimate_statistics(&self.definition, &self.splits, &planning.containers, assumption)?;
        Ok(statistics.num_rows.get_value().map_or(0.0, |&row_count| row_count as f64))
    }

    /// Returns the compressed bytes to fetch, before page pruning.
    pub fn get_byte_count(&self) -> u64 {
        self.splits.iter().map(|split| split.byte_count).sum()
    }

    /// Returns the fees that the files' storage classes add for reading each split once.
    pub fn estimate_retrieval_dollars(&self) -> f64 {
        let request_count = self.definition.columns.len() as u64;
        self.splits
            .iter()
            .map(|split| split.file.storage_class.compute_retrieval_dollars(request_count, split.byte_count))
            .sum()
    }

    pub fn refuse_archived_files(&self) -> Result<()> {
        let files = self.splits.iter().filter(|split| split.byte_count > 0).map(|split| &split.file);
        let archived = files.filter(|file| file.storage_class == StorageClass::Archived).dedup();
        CatalogError::refuse_archived_files(
            &self.definition.bucket,
            archived.map(|file| (file.key.as_str(), file.size)),
        )
        .map_err(convert_error)
    }

    /// Returns the statistics of an output column, with one row for each split. `None` on a worker.
    pub fn get_bounds(&self, output_index: usize) -> Option<&ColumnBounds> {
        Some(&self.planning.as_ref()?.containers.columns[self.definition.projection[output_index]])
    }

    /// Returns the names of the columns by which each file is declared, or appears, to ascend. Nothing has checked it.
    pub fn get_sort_hint(&self) -> Vec<&str> {
        self.definition.sort_hint.iter().map(String::as_str).collect()
    }

    /// `None` on a worker.
    pub fn get_table(&self) -> Option<&ParquetTable> {
        self.planning.as_ref().map(|planning| &planning.table)
    }

    /// Returns the filter. Its columns are identified by name, and need not be in the output.
    pub fn get_filter(&self) -> Option<Expression> {
        conjunction_opt(self.definition.conjuncts.iter().map(|conjunct| Arc::clone(&conjunct.expression)))
    }

    /// Returns the number of rows after which each task stops. The plan above the scan enforces the exact limit.
    pub fn get_limit(&self) -> Option<usize> {
        self.definition.limit
    }

    /// Returns the bytes and rows that executions of this node have read.
    /// Returns true if a limit or a top-k threshold may let a task skip most of its splits.
    pub fn may_stop_early(&self) -> bool {
        self.definition.limit.is_some() || self.definition.top_rows.is_some()
    }

    /// Returns true if the splits are divided evenly among any number of tasks.
    pub fn is_balanced(&self) -> bool {
        matches!(self.distribution, Distribution::Balanced)
    }

    pub fn is_replicated(&self) -> bool {
        matches!(self.distribution, Distribution::Replicated)
    }

    pub fn get_counters(&self) -> &ScanCounters {
        &self.counters
    }

    /// Divides the splits into runs of nearly equal cost. A large split is cut by row range, and a task may be empty.
    pub fn assign_tasks(&self, task_count: usize) -> Vec<TaskAssignment> {
        divide_splits(&self.splits, task_count)
            .into_iter()
            .map(|splits| TaskAssignment { splits, filter: None })
            .collect()
    }

    /// Fixes what each task of the stage reads. Without it, the scan is encoded with [`Self::assign_tasks`].
    pub fn with_task_assignments(&self, assignments: Vec<TaskAssignment>) -> Self {
        Self { distribution: Distribution::Assigned(assignments.into()), ..self.clone() }
    }

    /// Makes every task, and every piece of a task, read all splits.
    pub fn with_replicated_splits(&self) -> Self {
        Self { distribution: Distribution::Replicated, ..self.with_undivided_pieces() }
    }

    pub(crate) fn with_cursor(self, cursor: Option<Arc<PieceCursor>>) -> Self {
        Self { cursor, ..self }
    }

    /// Makes every piece of a task read the task's whole assignment.
    pub fn with_undivided_pieces(&self) -> Self {
        Self { is_divided_among_pieces: false, ..self.clone() }
    }

    /// Returns true if the output column has page bounds in `split`, so that a filter on it can prune pages.
    pub fn has_page_bounds(&self, split: &Split, output_index: usize) -> bool {
        let chunks =
            split.row_group.as_ref().map(|row_group| &row_group.chunks[self.definition.projection[output_index]]);
        let chunks = chunks.and_then(|bytes| coldq_fragment::decode_record::<Vec<ChunkLocation>>(bytes).ok());
        chunks.is_some_and(|chunks| chunks.iter().any(|chunk| chunk.column_index.is_some()))
    }

    /// Returns a scan of one assignment that can run in this process, on a worker too.
    pub fn select_assignment(&self, assignment: &TaskAssignment) -> Result<Self> {
        let mut definition = ScanDefinition::clone(&self.definition);
        if let Some(filter) = &assignment.filter {
            self.check_no_limit()?;
            definition.add_filter(filter)?;
        }
        Ok(Self::create_for_task(
            definition,
            assignment.splits.clone(),
            Arc::clone(&self.store),
            Arc::clone(&self.counters),
        ))
    }

    /// Describes each row group of `splits` without reading its rows: the values of the output column `listed_index`,
    /// and the bounds of the output column `bounded_index`. The scan's filter is not applied.
    pub fn summarize_row_groups(
        &self,
        splits: &[Split],
        [listed_index, bounded_index]: [usize; 2],
        context: &TaskContext,
    ) -> Result<BoxStream<'static, Result<RowGroupSummary>>> {
        let columns = [listed_index, bounded_index].map(|index| self.definition.projection[index]);
        summarize_row_groups(self.create_read_context(context)?, splits, columns)
    }

    pub(crate) fn create_read_context(&self, context: &TaskContext) -> Result<Arc<ReadContext>> {
        let (definition, store, counters) =
            (Arc::clone(&self.definition), Arc::clone(&self.store), Arc::clone(&self.counters));
        ReadContext::new(definition, store, counters, context).map(Arc::new)
    }

    /// Adds `filter`, whose columns are matched by name, and prunes again. On a worker it prunes only pages.
    pub fn with_filter(&self, filter: &Expression) -> Result<Self> {
        if self.planning.is_none() {
            return self
                .select_assignment(&TaskAssignment { splits: self.splits.to_vec(), filter: Some(Arc::clone(filter)) });
        }
        self.check_no_limit()?;
        self.replan_scan(|definition, _| definition.add_filter(filter))
    }

    /// Drops the splits that statistics prove to have no row of any of `selections`, whose columns are matched by name.
    pub fn keep_candidate_splits(&self, selections: &[TopRows]) -> Result<Self> {
        self.replan_scan(|definition, SplitSet { splits, containers }| {
            let mut is_candidate = BooleanBuffer::new_unset(splits.len());
            for top_rows in selections {
                is_candidate |=
                    &top_rows.bind_columns(definition)?.find_candidate_splits(definition, splits, containers)?;
            }
            splits.retain(|split| is_candidate.value(split.bounds_index));
            Ok(())
        })
    }

    /// Like [`Self::keep_candidate_splits`] for selections of one row each, but may drop ties. If every row of a split has
    /// the extreme value, as of a partition column, one of its rows suffices.
    pub fn keep_extreme_rows(&self, selections: &[TopRows]) -> Result<Self> {
        self.replan_scan(|definition, SplitSet { splits, containers }| {
            let (mut is_candidate, mut constant_indices) = (BooleanBuffer::new_unset(splits.len()), Vec::new());
            for top_rows in selections {
                let top_rows = top_rows.bind_columns(definition)?;
                match top_rows.find_constant_extreme(definition, splits, containers) {
                    Some(index) => constant_indices.push(index),
                    None => is_candidate |= &top_rows.find_candidate_splits(definition, splits, containers)?,
                }
            }
            for &index in constant_indices.iter().filter(|&&index| !is_candidate.value(index)) {
                splits[index] = splits[index].slice_rows(0..1);
            }
            splits.retain(|split| {
                is_candidate.value(split.bounds_index) || constant_indices.contains(&split.bounds_index)
            });
            Ok(())
        })
    }

    /// Returns a scan that may omit all rows but `top_rows` and their ties. The key's columns are matched by name.
    pub fn with_top_rows(&self, top_rows: TopRows) -> Result<Self> {
        let mut scan = self.keep_candidate_splits(std::slice::from_ref(&top_rows))?;
        let top_rows = top_rows.bind_columns(&self.definition)?;
        let best_keys = scan.planning.as_ref().and_then(|planning| top_rows.encode_best_keys(&planning.containers));
        for (split, best_key) in Arc::make_mut(&mut scan.splits).iter_mut().zip(best_keys.unwrap_or_default()) {
            split.best_key = best_key;
        }
        Arc::make_mut(&mut scan.definition).top_rows = Some(top_rows);
        Ok(scan)
    }

    /// Keeps only the given output columns. The tasks' assignments stay as they are.
    pub fn select_output_columns(&self, output_indices: &[usize]) -> Self {
        let projection = output_indices.iter().map(|&index| self.definition.projection[index]).collect();
        let definition = ScanDefinition { projection, ..ScanDefinition::clone(&self.definition) };
        let planning = self.planning.as_ref().map(|planning| {
            let statistics = Arc::new(Statistics::clone(&planning.statistics).project(Some(&output_indices)));
            Arc::new(PlanningState {
                table: planning.table.clone(),
                containers: planning.containers.clone(),
                statistics,
            })
        });
        let properties = create_plan_properties(definition.create_output_schema());
        Self { definition: Arc::new(definition), planning, properties, ..self.clone() }
    }

    /// Returns a scan with the output of `self`, followed by the further output columns of `other`, or `None` unless
    /// both return the same rows of the same table.
    pub fn merge_columns(&self, other: &Self) -> Result<Option<Self>> {
        let (Some(planning), Some(other_planning)) = (&self.planning, &other.planning) else { return Ok(None) };
        let schema = create_schema(&self.definition.columns);
        let other_filter = other.get_filter().map(|filter| reassign_expr_columns(filter, &schema)).transpose();
        let get_extent = |split: &Split| (split.file.first_position, split.get_rows());
        let has_same_rows = Arc::ptr_eq(&planning.table.record, &other_planning.table.record)
            && other_filter.is_ok_and(|filter| filter == self.get_filter())
            && self.get_limit() == other.get_limit()
            && self.splits.iter().map(get_extent).eq(other.splits.iter().map(get_extent));
        let append_columns = |definition: &mut ScanDefinition, splits: &mut SplitSet| {
            for &index in &other.definition.projection {
                let statistics = &other_planning.containers.columns[index];
                append_output_column(definition, splits, &other.definition.columns[index], statistics);
            }
            Ok(())
        };
        has_same_rows.then(|| self.replan_scan(append_columns)).transpose()
    }

    pub(crate) fn check_no_limit(&self) -> Result<()> {
        match self.definition.limit {
            Some(limit) => internal_err!("a filter cannot be added below a scan's limit={limit}"),
            None => Ok(()),
        }
    }

    pub(crate) fn replan_scan(
        &self,
        modify: impl FnOnce(&mut ScanDefinition, &mut SplitSet) -> Result<()>,
    ) -> Result<Self> {
        let planning = self.planning.as_ref().filter(|_| !matches!(self.distribution, Distribution::Assigned(_)));
        let planning =
            planning.ok_or_else(|| internal_datafusion_err!("a scan cannot change after its tasks are assigned"))?;
        let mut definition = ScanDefinition::clone(&self.definition);
        let mut splits = SplitSet { splits: self.splits.to_vec(), containers: planning.containers.clone() };
        modify(&mut definition, &mut splits)?;
        let ScanDefinition { conjuncts, join_keys, .. } = &*self.definition;
        let mut splits = splits.prune_by_later_filters(&definition, conjuncts.len(), join_keys.len())?;
        splits.attach_chunk_locations();
        let scan = Self::new(planning.table.clone(), definition, splits)?;
        Ok(Self {
            distribution: self.distribution.clone(),
            is_divided_among_pieces: self.is_divided_among_pieces,
            is_deferred: self.is_deferred,
            ..scan
        })
    }
}

fn append_output_column(
    definition: &mut ScanDefinition,
    splits: &mut SplitSet,
    column: &coldq_catalog::TableColumn,
    statistics: &ColumnBounds,
) {
    let index = definition.columns.iter().position(|existing| existing.name == column.name).unwrap_or_else(|| {
        definition.columns.push(column.clone());
        splits.containers.columns.push(statistics.clone());
        definition.columns.len() - 1
    });
    if !definition.projection.contains(&index) {
        definition.projection.push(index);
    }
}

impl fmt::Debug for TableScanExec {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, formatter)
    }
}

impl DisplayAs for TableScanExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{NODE_NAME}: ")?;
        if let Some(table) = self.get_table() {
            let file_count = self.splits.iter().map(|split| split.file.first_position).dedup().count();
            write!(formatter, "table={}, files={file_count}/{}, ", table.name, table.record.get_file_count())?;
            if self.splits.iter().all(|split| split.row_group.is_some()) {
                let total: u64 = table.record.manifests.iter().map(|manifest| manifest.row_group_count).sum();
                write!(formatter, "row_groups={}/{total}, ", self.splits.len())?;
            }
        }
        let names = self.definition.projection.iter().map(|&index| &self.definition.columns[index].name);
        write!(
            formatter,
            "rows={}, bytes={}, columns=[{}]",
            self.get_row_count(),
            self.get_byte_count(),
            names.format(", ")
        )?;
        if let Distribution::Assigned(assignments) = &self.distribution
            && assignments.iter().any(|assignment| assignment.filter.is_some())
        {
            write!(formatter, ", cell_count={}", assignments.len())?;
        }
        if let Some(filter) = self.get_filter() {
            write!(formatter, ", filter={filter}")?;
        }
        if let Some(TopRows { key, count }) = &self.definition.top_rows {
            write!(formatter, ", top={count} by {key}")?;
        }
        self.get_limit().map_or(Ok(()), |limit| write!(formatter, ", limit={limit}"))
    }
}

impl ExecutionPlan for TableScanExec {
    fn name(&self) -> &str {
        NODE_NAME
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Expression) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.get_filter().map_or(Ok(TreeNodeRecursion::Continue), |filter| visit(&filter))
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Plan>) -> Result<Plan> {
        Ok(self)
    }

    fn statistics_from_inputs(&self, _: &[Arc<Statistics>], _: &StatisticsArgs) -> Result<Arc<Statistics>> {
        let statistics = self.planning.as_ref().map(|planning| Arc::clone(&planning.statistics));
        Ok(statistics.unwrap_or_else(|| Arc::new(Statistics::new_unknown(&self.schema()))))
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        if matches!(self.distribution, Distribution::Assigned(_)) {
            return internal_err!("a scan with task assignments runs only as one task of a stage");
        }
        self.check_has_files()?;
        let start_reading = || read_splits(self.create_read_context(&context)?, &self.splits, self.cursor.clone());
        self.started_batches.take_batches().map_or_else(start_reading, Ok)
    }
}
