//! The plan node of the ASOF join.

use std::fmt;
use std::sync::Arc;

use coldq_fragment::{Expression, Plan, create_plan_properties};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Statistics, internal_err};
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::projection::{EmbeddedProjection, ProjectionExec, try_embed_projection};
use datafusion::physical_plan::statistics::{ChildStats, StatisticsArgs};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, apply_expression_roots};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};

use super::chunk::JoinedChunk;
use super::reader::{JoinInputs, is_repeatable, join_inputs};
use super::side_output::SharedRun;
use super::{AsofSpecification, OutputColumn};
use crate::cells::SelectPiece;
use crate::time_encoding::{WideTime, fits_in_i64};

#[derive(Debug, Clone)]
pub enum JoinMode {
    /// The right input has every row that a left row can match.
    Complete,
    /// The right input has the rows of one cell. The node emits only the left rows that it can resolve, and
    /// [`AsofSideOutputExec`](super::AsofSideOutputExec) emits what the others need.
    Cell {
        /// For each task and probe, the predicate that the left row's key and the probe's time are in the task's cell.
        /// A row belongs to the cell of its first probe, whose predicate must also accept the rows that are in no cell.
        /// The list is empty if all predicates are true. A decoded node has only its own task's entry.
        probe_filters: Arc<[Vec<Expression>]>,
        /// Narrows `probe_filters` to the running piece, if the inputs are divided among pieces. It has a shift for each probe.
        pieces: Option<SelectPiece>,
    },
    /// The node emits the right rows that some left row matches, not joined rows.
    Reduce,
}

#[derive(Debug)]
pub struct AsofJoinExec {
    left: Plan,
    right: Plan,
    history: Option<Plan>,
    specification: Arc<AsofSpecification>,
    mode: JoinMode,
    properties: Arc<PlanProperties>,
    pub(super) shared_run: SharedRun,
}

pub(super) type ChunkStream = BoxStream<'static, Result<JoinedChunk>>;

impl AsofJoinExec {
    pub fn new(left: Plan, right: Plan, specification: Arc<AsofSpecification>, mode: JoinMode) -> Self {
        let schema = match mode {
            JoinMode::Reduce => right.schema(),
            _ => Arc::clone(&specification.output_schema),
        };
        Self {
            left,
            right,
            history: None,
            specification,
            mode,
            properties: create_plan_properties(schema),
            shared_run: SharedRun::default(),
        }
    }

    /// Adds more right rows, which are all farther in time than every left row and every row of the right input.
    pub fn with_history(self, history: Option<Plan>) -> Self {
        Self { history, ..self }
    }

    pub fn get_history(&self) -> Option<&Plan> {
        self.history.as_ref()
    }

    pub fn get_left(&self) -> &Plan {
        &self.left
    }

    pub fn get_right(&self) -> &Plan {
        &self.right
    }

    pub fn get_specification(&self) -> &Arc<AsofSpecification> {
        &self.specification
    }

    pub fn get_mode(&self) -> &JoinMode {
        &self.mode
    }

    /// Joins the left input in chunks that fit in memory.
    pub(super) fn join_chunks(&self, context: Arc<TaskContext>) -> Result<ChunkStream> {
        let probe_filters = match &self.mode {
            JoinMode::Cell { probe_filters, .. } if probe_filters.len() > 1 => {
                return internal_err!("an ASOF join has the cells of {} tasks, expected one", probe_filters.len());
            }
            JoinMode::Cell { probe_filters, .. } => probe_filters.first().cloned().unwrap_or_default(),
            _ => Vec::new(),
        };
        let inputs = JoinInputs {
            left_batches: self.left.execute(0, Arc::clone(&context))?.boxed(),
            left_schema: self.left.schema(),
            right: Arc::clone(&self.right),
            history: self.history.clone(),
            specification: Arc::clone(&self.specification),
            probe_filters,
            needs_latest_rows: matches!(self.mode, JoinMode::Cell { .. }),
            may_index_right: self.history.is_none() && !matches!(self.mode, JoinMode::Reduce),
            may_left_hold_memory: !is_repeatable(&self.left)?,
            spill_depth: 0,
            context,
        };
        if inputs.needs_latest_rows {
            crate::early_scans::start_scans(&self.right, &inputs.context)?;
        }
        Ok(match fits_in_i64(&self.specification.right_time.data_type(&self.right.schema())?) {
            true => join_inputs::<i64>(inputs),
            false => join_inputs::<WideTime>(inputs),
        })
    }
}

impl DisplayAs for AsofJoinExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mode = match self.mode {
            JoinMode::Complete => "complete",
            JoinMode::Cell { .. } => "cell",
            JoinMode::Reduce => "reduce",
        };
        write!(formatter, "AsofJoinExec: mode={mode}, {}", self.specification)
    }
}

impl ExecutionPlan for AsofJoinExec {
    fn name(&self) -> &str {
        Self::static_name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        [&self.left, &self.right].into_iter().chain(&self.history).collect()
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Expression) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        apply_expression_roots(self.specification.iterate_expressions(), visit)
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        let (left, right) = (Arc::clone(&children[0]), Arc::clone(&children[1]));
        let join = Self::new(left, right, Arc::clone(&self.specification), self.mode.clone());
        Ok(Arc::new(join.with_history(children.get(2).cloned())))
    }

    fn try_swapping_with_projection(&self, projection: &ProjectionExec) -> Result<Option<Plan>> {
        try_embed_projection(projection, self)
    }

    fn child_stats_requests(&self, partition: Option<usize>) -> Vec<ChildStats> {
        self.children().iter().map(|_| ChildStats::At(partition)).collect()
    }

    fn statistics_from_inputs(&self, inputs: &[Arc<Statistics>], _: &StatisticsArgs) -> Result<Arc<Statistics>> {
        let mut statistics = Statistics::new_unknown(&self.schema());
        statistics.num_rows = inputs[0].num_rows;
        for (output, column) in statistics.column_statistics.iter_mut().zip(&self.specification.output_columns) {
            let source = match *column {
                OutputColumn::Left { column_index } => inputs[0].column_statistics.get(column_index),
                OutputColumn::Right { column_index, .. } => self.specification.right_outputs[column_index]
                    .downcast_ref::<Column>()
                    .and_then(|column| inputs[1].column_statistics.get(column.index())),
            };
            *output = source.cloned().unwrap_or_default();
        }
        Ok(Arc::new(statistics.to_inexact()))
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let emit_rows = |chunks: ChunkStream, is_cell: bool| {
            chunks
                .map(move |chunk| chunk?.into_output_batches(is_cell).map(futures::stream::iter))
                .try_flatten()
                .boxed()
        };
        let batches = match self.mode {
            JoinMode::Complete => emit_rows(self.join_chunks(context)?, false),
            JoinMode::Cell { .. } => emit_rows(self.shared_run.read_chunks(self, context)?, true),
            JoinMode::Reduce => self.join_chunks(context)?.map(|chunk| chunk?.collect_matched_rows()).boxed(),
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

impl EmbeddedProjection for AsofJoinExec {
    fn with_projection(&self, projection: Option<Vec<usize>>) -> Result<Self> {
        let mut specification = AsofSpecification::clone(&self.specification);
        if let Some(indices) = projection {
            let columns: Vec<OutputColumn> = indices.iter().map(|&index| specification.output_columns[index]).collect();
            specification.output_columns = columns;
            specification.output_schema = Arc::new(specification.output_schema.project(&indices)?);
        }
        let join =
            Self::new(Arc::clone(&self.left), Arc::clone(&self.right), Arc::new(specification), self.mode.clone());
        Ok(join.with_history(self.history.clone()))
    }
}
