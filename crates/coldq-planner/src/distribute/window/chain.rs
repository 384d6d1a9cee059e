//! Computes a bounded window in the tasks of the bounded window below it, so that the rows between them are not committed.
//!
//! The lower window defers rows at the edges of its parts. Its other rows get two further columns: their number in the
//! cell, and that of their part. Invariant: if the upper window has the same order and the same or finer partitions, the
//! rows of one such part and one upper partition are contiguous in that partition, also after a filter. They are a part
//! of the upper window, and so is each row that the lower one has deferred. The row numbers order the peers of all parts.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_operators::window::{SplitBoundaryRows, get_window_expressions};
use datafusion::arrow::datatypes::Schema;
use datafusion::error::Result;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use itertools::Itertools;

use super::across_cells::{CellWindows, MARKER_COLUMN_COUNT, project_results};
use super::{Window, name_columns, skip_sort};
use crate::columns::{create_column, get_column_index};
use crate::cost::EXPRESSION_SECONDS_PER_ROW;
use crate::distribute::partitioning::Partitioning;
use crate::distribute::preferred_keys::PreferredKeys;
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::{Distributor, RequiredProperties, list_relabeled_columns};
use crate::row_pipeline::{RowPipeline, list_columns, substitute_all};
use crate::time_bounds::split_shift;

pub(super) enum LowerWindow {
    /// The upper window's input is no window that it could continue, and has not been distributed.
    Unsuitable,
    /// The upper window's input. The lower window has deferred no rows at the edges of parts.
    Finished(Relation),
    /// The upper window's output.
    Continued(Relation),
}

/// Whether `upper`, whose input is `pipeline` above `lower`, meets the module's invariant.
fn can_continue(upper: &CellWindows<'_>, pipeline: &RowPipeline, lower: &CellWindows<'_>) -> Result<bool> {
    let schema = pipeline.source.schema();
    let lower_columns = list_columns(&schema);
    // A `RANGE` frame orders by a timestamp's ticks, which a projection below either window may compute.
    let input = RowPipeline::decompose(skip_sort(lower.node.children()[0]))?;
    let describe_keys = |keys: &[PhysicalSortExpr], columns: &[Expression]| {
        let describe_key = |(key, options): (Expression, _)| {
            let (base, shift) = split_shift(&key, &schema);
            let definition = get_column_index(&base).and_then(|index| input.columns.get(index));
            let origin = definition.map(|definition| split_shift(definition, &input.source.schema()));
            (origin.filter(|&(_, base_shift)| shift == 0 && base_shift == 0), options)
        };
        let expressions = substitute_all(&keys.iter().map(|key| Arc::clone(&key.expr)).collect_vec(), columns)?;
        Result::<_>::Ok(expressions.into_iter().zip(keys.iter().map(|key| key.options)).map(describe_key).collect_vec())
    };
    let have_same_order = |upper_keys, lower_keys| {
        let upper_keys = describe_keys(upper_keys, &pipeline.columns)?;
        let are_known = upper_keys.iter().all(|(origin, _)| origin.is_some());
        Result::<_>::Ok(are_known && upper_keys == describe_keys(lower_keys, &lower_columns)?)
    };
    let upper_keys = substitute_all(upper.keys, &pipeline.columns)?;
    Ok(lower.merge_extents().is_some()
        && substitute_all(lower.keys, &lower_columns)?.iter().all(|key| upper_keys.contains(key))
        && have_same_order(upper.ordering, lower.ordering)?
        && (upper.tie_breakers.is_empty() || have_same_order(&upper.tie_breakers, &lower.tie_breakers)?))
}

/// Applies `pipeline`, whose output has `schema`, to `rows`. It keeps any columns that follow those of its source.
fn apply_pipeline(pipeline: &RowPipeline, schema: &Schema, rows: Fragment, row_fraction: f64) -> Result<Fragment> {
    let (row_schema, column_count) = (rows.plan.schema(), pipeline.source.schema().fields().len());
    let row_columns = list_columns(&row_schema);
    let mut plan = Arc::clone(&rows.plan);
    for filter in substitute_all(&pipeline.filters, &row_columns)? {
        plan = Arc::new(FilterExec::try_new(filter, plan)?);
    }
    let columns = [&substitute_all(&pipeline.columns, &row_columns)?[..], &row_columns[column_count..]].concat();
    let names = schema.fields().iter().chain(&row_schema.fields()[column_count..]).map(|field| field.name().clone());
    let plan: Plan = Arc::new(ProjectionExec::try_new(columns.iter().cloned().zip(names), plan)?);
    let cells = rows.partitioning.get_cells().and_then(|cells| cells.map_columns(&list_relabeled_columns(&plan)));
    let source_columns = columns.iter().map(get_column_index).collect_vec();
    let rows = rows.extend(plan, row_fraction, estimate_pipeline_seconds(pipeline), &source_columns);
    Ok(Fragment { partitioning: cells.map_or(rows.partitioning, Partitioning::Cells), ..rows })
}

fn estimate_pipeline_seconds(pipeline: &RowPipeline) -> f64 {
    let computed_count = pipeline.columns.iter().filter(|column| get_column_index(column).is_none()).count();
    (pipeline.filters.len() + computed_count) as f64 * EXPRESSION_SECONDS_PER_ROW
}

impl Distributor {
    /// Distributes the input of `window`, and `window` too if it can stay in the same tasks.
    pub(super) fn distribute_lower_window(
        &mut self,
        window: &Window<'_>,
        preferred_keys: PreferredKeys,
    ) -> Result<LowerWindow> {
        let Some(upper) = window.cell_windows.as_ref().filter(|upper| !upper.has_summaries()) else {
            return Ok(LowerWindow::Unsuitable);
        };
        let input = skip_sort(window.node.children()[0]);
        let pipeline = RowPipeline::decompose(input)?;
        let node = &pipeline.source;
        let lower = get_window_expressions(node).and_then(|windows| CellWindows::classify(node, windows, 1.0));
        if !lower.map_or(Ok(false), |lower| can_continue(upper, &pipeline, &lower))? {
            return Ok(LowerWindow::Unsuitable);
        }
        let row_fraction = self.estimator.estimate_row_fraction(input, node)?;
        let required = RequiredProperties {
            preferred_keys: preferred_keys.map_to_input(&pipeline.columns.iter().map(get_column_index).collect_vec()),
            ..RequiredProperties::unordered(
                estimate_pipeline_seconds(&pipeline) + row_fraction * window.seconds_per_row,
            )
        };
        let relation = self.distribute_numbered_window(node, required, true)?;
        let is_numbered = relation.get_schema().fields().len() > node.schema().fields().len();
        let cells = &relation.fragments[0];
        let cells_per_key = cells.partitioning.get_cells().map_or(1.0, |cells| cells.tree.count_cells_per_key());
        let part_count = window.key_count * cells_per_key + f64::from(cells.task_count);
        let growth_factor = self.estimator.estimate_growth_factor(input)?;
        let relation = relation.map_fragments(|rows| {
            Ok(Fragment { growth_factor, ..apply_pipeline(&pipeline, &input.schema(), rows, row_fraction)? })
        })?;
        if !is_numbered {
            return Ok(LowerWindow::Finished(relation));
        }
        let fragments = relation.fragments.try_into().expect("numbered rows are those of cells, and deferred ones");
        self.continue_in_cells(upper, fragments, part_count).map(LowerWindow::Continued)
    }

    /// Both fragments have the input columns of `windows`, and then their row and part numbers.
    fn continue_in_cells(
        &mut self,
        windows: &CellWindows<'_>,
        [cells, late_rows]: [Fragment; 2],
        part_count: f64,
    ) -> Result<Relation> {
        let mut input_columns = list_columns(&cells.plan.schema());
        let input_count = input_columns.len() - MARKER_COLUMN_COUNT;
        let [row_number, part_number] = input_columns.split_off(input_count).try_into().expect("there are two markers");
        let tie_breakers = vec![PhysicalSortExpr::new(Arc::clone(&row_number), Default::default()).nulls_last()];
        let mut cells = CellWindows { tie_breakers, ..windows.clone() }.append_local_windows(cells)?;

        let mut extent = windows.merge_extents().expect("the window has a function, and none has a summary");
        // A row's peers may be in other parts.
        if extent.distances != [0, 0] {
            extent.distances = extent.distances.map(|distance| distance.max(1));
        }
        let (keys, time) = ([windows.keys, &[part_number]].concat(), Arc::clone(&windows.ordering[0].expr));
        let splitter = SplitBoundaryRows::new(keys, time, extent, windows.should_number_rows);
        let side = self.split_boundary_rows(&mut cells, splitter, extent, part_count)?;

        let select_inputs = |rows: Fragment, is_deferred: Expression| {
            let mut columns = name_columns([is_deferred], "is_deferred");
            let schema = rows.plan.schema();
            columns.splice(
                ..0,
                (0..=input_count).map(|index| (create_column(&schema, index), schema.field(index).name().clone())),
            );
            let plan = Arc::new(ProjectionExec::try_new(columns, Arc::clone(&rows.plan))?);
            Result::<_>::Ok(rows.extend(plan, 1.0, 0.0, &[]))
        };
        let is_deferred = list_columns(&side.plan.schema()).pop().expect("the side output has markers");
        let fragments = vec![select_inputs(side, is_deferred)?, select_inputs(late_rows, lit(true))?];
        let deferred_rows = self.recompute_deferred_rows(windows, Relation { fragments }, input_count..input_count)?;

        let columns = list_columns(&cells.plan.schema());
        let results = &columns[input_count + MARKER_COLUMN_COUNT..][..windows.functions.len()];
        let numbers = [&row_number, &columns[columns.len() - 1]];
        let plan = project_results(windows, Arc::clone(&cells.plan), [&input_columns, results].concat(), numbers)?;
        let cells = cells.extend(plan, 1.0, 0.0, &(0..input_count).map(Some).collect_vec());
        Ok(Relation { fragments: vec![cells, deferred_rows] })
    }
}
