//! Running and whole-partition functions across cells.
//!
//! A first pass summarizes each cell's part of each partition. A small stage merges, for each part, the parts before it,
//! after it or all, and sends the result back to the cell, whose second pass starts from it or combines it with its own values.

use std::sync::Arc;

use coldq_fragment::{Expression, Operator as _, Plan};
use coldq_functions::AggregateId;
use coldq_operators::window::{AppendTaskIndex, MergeStates, ResumeWindows, RunningCall, SummarizeParts, WindowCall};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_window::nth_value::{first_value_udwf, last_value_udwf};
use datafusion::functions_window::rank::dense_rank_udwf;
use datafusion::logical_expr::WindowFrameBound::{self, Following, Preceding};
use datafusion::logical_expr::{Operator, WindowFrame, WindowFrameUnits, WindowFunctionDefinition};
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, CastExpr, Column, Literal, is_not_null, is_null, lit,
};
use datafusion::physical_expr::utils::{collect_columns, reassign_expr_columns};
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::windows::create_window_expr;
use itertools::{Itertools, izip};

use super::across_cells::{CellInput, CellWindows, Method, append_windows};
use super::name_columns;
use super::superseded_rows::find_deciding_rows;
use super::totals::{AggregateCall, group_rows, join_groups};
use crate::columns::create_column;
use crate::cost::{AGGREGATE_SECONDS_PER_ROW, SORT_SECONDS_PER_ROW};
use crate::distribute::Distributor;
use crate::distribute::exchange::KEEP_ROWS;
use crate::distribute::sort::add_sort;
use crate::row_pipeline::{list_columns, project_columns, substitute_all};

/// How the results of two consecutive parts of a partition give the result of both.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Merge {
    /// A sum that is never NULL.
    Count,
    Sum,
    Min,
    Max,
    /// The result of the earlier part, or if `is_last` of the later one.
    Edge {
        is_last: bool,
        ignores_nulls: bool,
    },
    /// The results do not suffice, so [`MergeStates`] merges the states.
    States,
}

/// The parts of its partition that a row's result depends on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Span {
    /// The earlier parts, and rows of its own.
    Earlier,
    Later,
    All,
}

/// A function of all rows of a part.
#[derive(Clone)]
struct PartFunction {
    definition: WindowFunctionDefinition,
    arguments: Vec<Expression>,
    filter: Option<Expression>,
}

#[derive(Clone)]
pub(super) struct Summary {
    span: Span,
    function: PartFunction,
    merge: Merge,
    /// True if the function starts from the merged value, so that its results are final.
    is_seed: bool,
}

/// Returns `None` unless `frame` has an unbounded side, and covers whole parts other than the current row's.
fn find_span(frame: &WindowFrame) -> Option<Span> {
    let is_adjacent =
        |offset: &ScalarValue| frame.units == WindowFrameUnits::Rows && *offset == ScalarValue::from(1_u64);
    match (&frame.start_bound, &frame.end_bound) {
        (start, end) if start.is_unbounded() && end.is_unbounded() => Some(Span::All),
        (start, WindowFrameBound::CurrentRow) if start.is_unbounded() => Some(Span::Earlier),
        (start, Preceding(offset)) if start.is_unbounded() && is_adjacent(offset) => Some(Span::Earlier),
        (WindowFrameBound::CurrentRow, end) if end.is_unbounded() => Some(Span::Later),
        (Following(offset), end) if end.is_unbounded() && is_adjacent(offset) => Some(Span::Later),
        _ => None,
    }
}

fn get_edge_function(is_last: bool) -> WindowFunctionDefinition {
    if is_last { last_value_udwf() } else { first_value_udwf() }.into()
}

impl Summary {
    pub fn find(window: &dyn WindowExpr) -> Option<Self> {
        Self::find_by_results(window).or_else(|| {
            let call = RunningCall::parse(window).filter(|call| !call.conditions.iter().any(is_volatile))?;
            let filter = match WindowCall::parse(window) {
                Some(WindowCall::Aggregate { filter, .. }) => filter.cloned(),
                _ => None,
            };
            let function = PartFunction { definition: call.definition, arguments: window.expressions(), filter };
            Some(Self { span: Span::Earlier, function, merge: Merge::States, is_seed: true })
        })
    }

    /// Returns `None` unless the results of the parts give that of their union.
    fn find_by_results(window: &dyn WindowExpr) -> Option<Self> {
        let frame = window.get_window_frame();
        let create_function = |definition, arguments| PartFunction { definition, arguments, filter: None };
        let (span, function, merge) = match WindowCall::parse(window)? {
            WindowCall::RowNumber | WindowCall::Rank => {
                (Span::Earlier, create_function(count_udaf().into(), vec![lit(1_i64)]), Merge::Count)
            }
            // Cells divide peers only by labels.
            WindowCall::DenseRank => {
                (Span::Earlier, create_function(dense_rank_udwf().into(), Vec::new()), Merge::Count)
            }
            WindowCall::FrameEdge { value, is_last, ignores_nulls } => {
                let has_current_row = [&frame.start_bound, &frame.end_bound].contains(&&WindowFrameBound::CurrentRow);
                let span = match find_span(frame)? {
                    span if ignores_nulls || span == Span::All => span,
                    Span::Earlier if has_current_row && !is_last => Span::All,
                    Span::Later if has_current_row && is_last => Span::All,
                    _ => return None,
                };
                let function = create_function(get_edge_function(is_last), vec![Arc::clone(value)]);
                (span, function, Merge::Edge { is_last, ignores_nulls })
            }
            WindowCall::Shift { value, offset: offset @ (-1 | 1), default: None, ignores_nulls: true } => {
                let (span, is_last) = if offset < 0 { (Span::Earlier, true) } else { (Span::Later, false) };
                (
                    span,
                    create_function(get_edge_function(is_last), vec![Arc::clone(value)]),
                    Merge::Edge { is_last, ignores_nulls: true },
                )
            }
            WindowCall::Aggregate { aggregate, filter } if !filter.is_some_and(is_volatile) => {
                let merge = match AggregateId::identify_function(aggregate.fun())? {
                    AggregateId::Count => Merge::Count,
                    AggregateId::Sum => Merge::Sum,
                    AggregateId::Min if !aggregate.field().data_type().is_nested() => Merge::Min,
                    AggregateId::Max if !aggregate.field().data_type().is_nested() => Merge::Max,
                    _ => return None,
                };
                let function = create_function(Arc::new(aggregate.fun().clone()).into(), aggregate.expressions());
                (find_span(frame)?, PartFunction { filter: filter.cloned(), ..function }, merge)
            }
            _ => return None,
        };
        let is_seed =
            span == Span::Earlier && RunningCall::parse(window).is_some_and(|call| call.kind.is_result_state());
        Some(Self { span, function, merge, is_seed })
    }

    /// True if all rows of a partition have one result, so that a cell computes nothing itself.
    pub fn is_total(&self) -> bool {
        self.span == Span::All
    }

    fn ignores_nulls(&self) -> bool {
        matches!(self.merge, Merge::Edge { ignores_nulls: true, .. })
    }

    /// `merged` is NULL if no other part has a value. `local` is `None` for a total.
    fn combine(&self, local: Option<Expression>, merged: Expression, data_type: &DataType) -> Result<Expression> {
        let create_case = |branches, default| -> Result<Expression> {
            Ok(Arc::new(CaseExpr::try_new(None, branches, Some(default))?))
        };
        let apply = |left: &Expression, operator, right: &Expression| -> Expression {
            Arc::new(BinaryExpr::new(Arc::clone(left), operator, Arc::clone(right)))
        };
        let Some(local) = local else { return Ok(merged) };
        let both = match self.merge {
            Merge::States => return Ok(local),
            Merge::Count => {
                let zero = lit(ScalarValue::new_zero(data_type)?);
                return Ok(apply(
                    &local,
                    Operator::Plus,
                    &create_case(vec![(is_not_null(Arc::clone(&merged))?, merged)], zero)?,
                ));
            }
            Merge::Edge { is_last, .. } => {
                let (preferred, other) =
                    if is_last == (self.span == Span::Earlier) { (local, merged) } else { (merged, local) };
                return create_case(vec![(is_not_null(Arc::clone(&preferred))?, preferred)], other);
            }
            // The sum of both infinities is a NaN with a sign bit, which Arrow orders below every number.
            Merge::Sum if data_type.is_floating() => {
                let sum = apply(&local, Operator::Plus, &merged);
                create_case(vec![(apply(&sum, Operator::Lt, &lit(f64::NEG_INFINITY)), lit(f64::NAN))], sum)?
            }
            // Arrow adds a digit to the precision of a sum of decimals.
            Merge::Sum => Arc::new(CastExpr::new(apply(&local, Operator::Plus, &merged), data_type.clone(), None)),
            Merge::Min => {
                create_case(vec![(apply(&local, Operator::Lt, &merged), Arc::clone(&local))], Arc::clone(&merged))?
            }
            Merge::Max => {
                create_case(vec![(apply(&local, Operator::Gt, &merged), Arc::clone(&local))], Arc::clone(&merged))?
            }
        };
        create_case(vec![(is_null(Arc::clone(&merged))?, Arc::clone(&local)), (is_null(local)?, merged)], both)
    }
}

fn list_summaries<'a>(windows: &'a CellWindows<'_>) -> Vec<(&'a Arc<dyn WindowExpr>, &'a Summary)> {
    let get_summary = |(window, method): &'a (&Arc<dyn WindowExpr>, Method)| match method {
        Method::Summarized(summary) => Some((*window, summary)),
        Method::Bounded(_) => None,
    };
    windows.functions.iter().filter_map(get_summary).collect()
}

/// Returns the partition keys, or one constant if there are none, so that grouping and joining need no special case.
fn list_group_keys(windows: &CellWindows<'_>) -> Vec<Expression> {
    if windows.keys.is_empty() { vec![lit(true)] } else { windows.keys.to_vec() }
}

/// Returns `expressions` of the input's rows, or at least of those that decide `calls`. A scan reads only the columns
/// that they use.
fn project_input(input: &CellInput, expressions: &[Expression], calls: &[Arc<dyn WindowExpr>]) -> Result<Plan> {
    let mut plan = Arc::clone(&input.rows.plan);
    let mut columns = list_columns(&plan.schema());
    if let Some(source) = &input.source {
        let used_indices = expressions.iter().flat_map(collect_columns).map(|column| column.index()).collect_vec();
        let indices = used_indices.iter().flat_map(|&index| collect_columns(&source.columns[index]));
        plan = Arc::new(
            source.scan.select_output_columns(&indices.map(|column| column.index()).sorted().dedup().collect_vec()),
        );
        for index in used_indices {
            columns[index] = reassign_expr_columns(Arc::clone(&source.columns[index]), &plan.schema())?;
        }
    }
    if let Some(operator) = find_deciding_rows(calls, &columns, &plan.schema())? {
        plan = operator.into_plan(vec![plan])?;
    }
    Ok(Arc::new(ProjectionExec::try_new(name_columns(substitute_all(expressions, &columns)?, "input"), plan)?))
}

/// Returns the keys and the summaries of each part, and then its task.
fn summarize_parts(windows: &CellWindows<'_>, input: &CellInput) -> Result<Plan> {
    let (summaries, keys) =
        (list_summaries(windows).into_iter().map(|(_, summary)| summary).collect_vec(), list_group_keys(windows));
    let get_aggregate = |summary: &&Summary| match &summary.function.definition {
        WindowFunctionDefinition::AggregateUDF(aggregate) if summary.merge != Merge::States => {
            Some(Arc::clone(aggregate))
        }
        _ => None,
    };
    let aggregates: Option<Vec<_>> = summaries.iter().map(get_aggregate).collect();
    let ordering = if aggregates.is_some() { Vec::new() } else { [windows.ordering, &windows.tie_breakers].concat() };
    let inputs = (keys.iter().chain(ordering.iter().map(|key| &key.expr)))
        .chain(summaries.iter().flat_map(|summary| summary.function.arguments.iter().chain(&summary.function.filter)));
    let inputs = inputs.cloned().unique().collect_vec();
    let mut unprojected = WindowBuilder {
        input: Arc::clone(&input.rows.plan),
        keys: windows.keys,
        ordering: windows.ordering,
        tie_breakers: &[],
        calls: Vec::new(),
    };
    for summary in summaries.iter().filter(|_| aggregates.is_none()) {
        unprojected.add_call(summary.function.clone(), summary.ignores_nulls(), WindowFrame::new(Some(true)))?;
    }
    let rows = project_input(input, &inputs, &unprojected.calls)?;
    let find_column = |expression: &Expression| {
        create_column(&rows.schema(), inputs.iter().position(|input| input == expression).expect("it was projected"))
    };
    let keys = keys.iter().map(find_column).collect_vec();
    // A constant argument is part of a function's definition, and must remain one.
    let find_argument =
        |argument: &Expression| if argument.is::<Literal>() { Arc::clone(argument) } else { find_column(argument) };
    let list_arguments = |summary: &Summary| summary.function.arguments.iter().map(find_argument).collect_vec();
    let filters = summaries.iter().map(|summary| summary.function.filter.as_ref().map(find_column)).collect_vec();

    let parts: Plan = if let Some(aggregates) = aggregates {
        let calls = izip!(aggregates, &summaries, filters).map(|(function, summary, filter)| AggregateCall {
            function,
            arguments: list_arguments(summary),
            filter,
        });
        group_rows(Arc::clone(&rows), keys, calls.collect())?
    } else {
        // The running results in a part's last row are those of the whole part.
        let ordering =
            ordering.iter().map(|key| PhysicalSortExpr::new(find_column(&key.expr), key.options)).collect_vec();
        let (ordering, tie_breakers) = ordering.split_at(windows.ordering.len());
        let mut window =
            WindowBuilder { input: Arc::clone(&rows), keys: &keys, ordering, tie_breakers, calls: Vec::new() };
        for (summary, filter) in std::iter::zip(&summaries, filters) {
            let function = PartFunction {
                definition: summary.function.definition.clone(),
                arguments: list_arguments(summary),
                filter,
            };
            window.add_call(function, summary.ignores_nulls(), WindowFrame::new(Some(true)))?;
        }
        let (plan, results) = window.build_plan()?;
        let emits_states = summaries.iter().map(|summary| summary.merge == Merge::States).collect();
        let last_rows = SummarizeParts { emits_states }.into_plan(vec![plan])?;
        Arc::new(ProjectionExec::try_new(name_columns(keys.iter().cloned().chain(results), "part"), last_rows)?)
    };
    AppendTaskIndex::default().into_plan(vec![parts])
}

struct WindowBuilder<'a> {
    input: Plan,
    keys: &'a [Expression],
    ordering: &'a [PhysicalSortExpr],
    tie_breakers: &'a [PhysicalSortExpr],
    calls: Vec<Arc<dyn WindowExpr>>,
}

impl WindowBuilder<'_> {
    /// Returns the call's column in the window node.
    fn add_call(&mut self, function: PartFunction, ignores_nulls: bool, frame: WindowFrame) -> Result<Expression> {
        let (PartFunction { definition, arguments, filter }, name) = (function, format!("result_{}", self.calls.len()));
        let (frame, schema) = (Arc::new(frame), self.input.schema());
        let column = Arc::new(Column::new(&name, schema.fields().len() + self.calls.len()));
        let call = create_window_expr(
            &definition,
            name,
            &arguments,
            self.keys,
            self.ordering,
            frame,
            schema,
            ignores_nulls,
            false,
            filter,
        );
        self.calls.push(call?);
        Ok(column)
    }

    /// Returns the window node, and the columns of its calls.
    fn build_plan(self) -> Result<(Plan, Vec<Expression>)> {
        let sort_keys = self
            .keys
            .iter()
            .cloned()
            .map(PhysicalSortExpr::new_default)
            .chain(self.ordering.iter().chain(self.tie_breakers).cloned());
        if self.calls.is_empty() {
            let ordering = LexOrdering::new(sort_keys).expect("a window across cells has an order");
            return Ok((add_sort(self.input, ordering)?, Vec::new()));
        }
        let input_column_count = self.input.schema().fields().len();
        let plan = append_windows(self.input, sort_keys.collect(), self.calls)?;
        let results = list_columns(&plan.schema()).split_off(input_column_count);
        Ok((plan, results))
    }
}

/// Adds the calls that merge the counts `value` of the parts before a label, and returns the seed of `call` from their results.
/// Several parts have one label only if all their rows are peers.
fn add_label_calls(window: &mut WindowBuilder<'_>, call: &dyn WindowExpr, value: Expression) -> Result<Expression> {
    let apply = |left, operator, right| Arc::new(BinaryExpr::new(left, operator, right)) as Expression;
    let mut add_call = |definition, arguments, end| {
        let frame = WindowFrame::new_bounds(WindowFrameUnits::Range, Preceding(ScalarValue::Int64(None)), end);
        let result = window.add_call(PartFunction { definition, arguments, filter: None }, false, frame)?;
        Result::<_>::Ok(Arc::new(CastExpr::new(result, DataType::Int64, None)) as Expression)
    };
    let (sum, last_peer) = (AggregateId::Sum.get_function().into(), WindowFrameBound::CurrentRow);
    let total = match WindowCall::parse(call) {
        Some(WindowCall::Rank) => return add_call(sum, vec![value], Preceding(1_i64.into())),
        // Each label counts once, and then each part with its further values.
        Some(WindowCall::DenseRank) => apply(
            add_call(dense_rank_udwf().into(), Vec::new(), last_peer.clone())?,
            Operator::Plus,
            add_call(sum, vec![apply(Arc::clone(&value), Operator::Minus, lit(1_i64))], last_peer)?,
        ),
        _ => add_call(sum, vec![Arc::clone(&value)], last_peer)?,
    };
    Ok(apply(total, Operator::Minus, value))
}

/// Replaces each part's summaries by those of the parts in their spans, without the part itself unless that is all.
fn merge_parts(windows: &CellWindows<'_>, parts: Plan, is_reversed: bool) -> Result<Plan> {
    let summaries = list_summaries(windows);
    let mut keys = list_columns(&parts.schema());
    let task_index = keys.pop().expect("the task index is the last column");
    let values = keys.split_off(keys.len() - summaries.len());
    let (partition_keys, label) = keys.split_at(keys.len() - usize::from(windows.has_label_key));
    let ordering = [match label {
        [label] => PhysicalSortExpr::new_default(Arc::new(CastExpr::new(Arc::clone(label), DataType::Int64, None))),
        _ => PhysicalSortExpr::new(Arc::clone(&task_index), SortOptions::new(is_reversed, false)),
    }];
    let mut window =
        WindowBuilder { input: parts, keys: partition_keys, ordering: &ordering, tie_breakers: &[], calls: Vec::new() };
    let (mut state_columns, mut merged_values) = (Vec::new(), Vec::new());
    for (column_index, (call, summary), value) in izip!(keys.len().., &summaries, values.clone()) {
        let definition = match summary.merge {
            Merge::States => {
                state_columns.extend(RunningCall::parse(call.as_ref()).map(|call| (column_index, call.kind)));
                continue;
            }
            Merge::Count => AggregateId::Sum.get_function().into(),
            _ => summary.function.definition.clone(),
        };
        let is_count = summary.merge == Merge::Count;
        let value = if is_count { Arc::new(CastExpr::new(value, DataType::Int64, None)) } else { value };
        let (start, end) = match summary.span {
            Span::Earlier if windows.has_label_key => {
                merged_values.push(add_label_calls(&mut window, call.as_ref(), value)?);
                continue;
            }
            Span::Earlier => (Preceding(ScalarValue::UInt64(None)), Preceding(1_u64.into())),
            Span::Later => (Following(1_u64.into()), Following(ScalarValue::UInt64(None))),
            Span::All => (Preceding(ScalarValue::UInt64(None)), Following(ScalarValue::UInt64(None))),
        };
        let function = PartFunction { definition, arguments: vec![value], filter: None };
        let frame = WindowFrame::new_bounds(WindowFrameUnits::Rows, start, end);
        merged_values.push(window.add_call(function, summary.ignores_nulls(), frame)?);
    }
    let (mut plan, _) = window.build_plan()?;
    if !state_columns.is_empty() {
        plan = MergeStates { key_count: keys.len(), state_columns }.into_plan(vec![plan])?;
    }

    let mut columns = [&keys[..], &values].concat();
    let results = std::iter::zip(&mut columns[keys.len()..], &summaries)
        .filter(|(_, (_, summary))| summary.merge != Merge::States);
    for ((column, (window, _)), merged) in results.zip(merged_values) {
        *column = Arc::new(CastExpr::new(merged, window.field()?.data_type().clone(), None));
    }
    columns.push(task_index);
    Ok(Arc::new(ProjectionExec::try_new(name_columns(columns, "summary"), plan)?))
}

impl Distributor {
    /// Returns a plan that gives each cell the keys of its partitions and their merged values, unless no function needs any.
    pub(super) fn summarize_cells(&mut self, windows: &CellWindows<'_>, input: &CellInput) -> Result<Option<Plan>> {
        if list_summaries(windows).is_empty() {
            return Ok(None);
        }
        let row_fraction = (input.part_count / input.rows.row_count.max(1.0)).min(1.0);
        let parts =
            input.rows.clone().extend(summarize_parts(windows, input)?, row_fraction, AGGREGATE_SECONDS_PER_ROW, &[]);
        let task_count =
            self.cost_model.choose_consumer_count(parts.byte_count, parts.row_count * SORT_SECONDS_PER_ROW);
        let keys = list_columns(&parts.plan.schema())
            .into_iter()
            .take(windows.keys.len() - usize::from(windows.has_label_key))
            .collect_vec();
        let parts =
            self.partition_by_hash(parts.into(), &keys, task_count.min(windows.key_count as u32).max(1), KEEP_ROWS)?;
        let plan = merge_parts(windows, Arc::clone(&parts.plan), input.is_reversed)?;
        let merged = parts.extend(plan, 1.0, SORT_SECONDS_PER_ROW, &[]);
        Ok(Some(self.partition_by_last_column(merged.into(), input.rows.task_count)?.plan))
    }
}

/// Gives the local functions in `rows` their seeds, and appends the other merged values of `summaries` to each row.
pub(super) fn attach_summaries(windows: &CellWindows<'_>, rows: Plan, summaries: &Plan) -> Result<Plan> {
    let keys = list_group_keys(windows);
    let mut operator = ResumeWindows { seed_columns: Vec::new(), appended_columns: Vec::new() };
    let mut column_indices = keys.len()..;
    for (_, method) in &windows.functions {
        let mut seed_column = None;
        match method {
            Method::Summarized(summary) if summary.is_seed => seed_column = column_indices.next(),
            Method::Summarized(_) => operator.appended_columns.extend(column_indices.next()),
            Method::Bounded(_) => {}
        }
        operator.seed_columns.extend(method.is_local().then_some(seed_column));
    }
    match operator.seed_columns.is_empty() {
        true => join_groups(rows, &keys, summaries),
        false => operator.into_plan(vec![rows, Arc::clone(summaries)]),
    }
}

/// Returns the window node's columns, and then the last `extra_count` of `rows`. The others are from [`attach_summaries`].
pub(super) fn combine_with_summaries(windows: &CellWindows<'_>, rows: Plan, extra_count: usize) -> Result<Plan> {
    if !windows.has_summaries() {
        return Ok(rows);
    }
    let (row_schema, output_schema) = (rows.schema(), windows.node.schema());
    let mut columns = list_columns(&row_schema);
    let input_count = output_schema.fields().len() - windows.functions.len();
    let local_count = windows.functions.iter().filter(|(_, method)| method.is_local()).count();
    let mut later_columns = columns.split_off(input_count + local_count).into_iter();
    let mut local_columns = columns.split_off(input_count).into_iter();
    for (window, method) in &windows.functions {
        let local = method.is_local().then(|| local_columns.next()).flatten();
        columns.extend(match method {
            Method::Summarized(summary) if !summary.is_seed => {
                let data_type = window.field()?.data_type().clone();
                later_columns.next().map(|merged| summary.combine(local, merged, &data_type)).transpose()?
            }
            _ => local,
        });
    }
    columns.extend(later_columns);
    let extra_fields = &row_schema.fields()[row_schema.fields().len() - extra_count..];
    project_columns(rows, &columns, &Schema::new([output_schema.fields().as_ref(), extra_fields].concat()))
}
