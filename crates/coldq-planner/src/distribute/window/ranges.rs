//! Exchanges a window's rows in sampled ranges of its sort keys, so that even the rows that tie in its order are divided.
//!
//! | Functions | Ranges |
//! |---|---|
//! | Running ones that read no peers, such as `row_number` | their keys include the tie breakers |
//! | Ranks, and counts up to the last peer | the rows that equal a boundary are spread, and a label tells them from the others |
//! | Others, both kinds, or any before a sort that starts with their keys | peers stay together |
//!
//! Labels ascend with the sort keys. The rows with one label are either all in one task or all peers. A task treats them as a
//! partition, which starts from the counts of the earlier labels.

use std::sync::Arc;

use coldq_fragment::{Expression, RangeTies};
use coldq_functions::AggregateId;
use coldq_operators::window::WindowCall;
use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::functions_window::rank::{dense_rank_udwf, rank_udwf};
use datafusion::logical_expr::{WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition};
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_plan::windows::create_window_expr;
use itertools::Itertools;

use super::across_cells::{CellInput, CellWindows, Method, append_windows};
use crate::columns::get_column_index;
use crate::distribute::Distributor;
use crate::distribute::relation::{Fragment, Relation, list_sort_columns};
use crate::row_pipeline::{list_columns, project_columns};

/// True if a partition may be cut between any two rows in the order of the tie breakers.
fn ignores_peers((window, method): &(&Arc<dyn WindowExpr>, Method)) -> bool {
    match (method, WindowCall::parse(window.as_ref())) {
        (Method::Bounded(_), _) | (_, Some(WindowCall::Rank | WindowCall::DenseRank)) => false,
        (_, Some(WindowCall::RowNumber | WindowCall::Shift { .. })) => true,
        _ => window.get_window_frame().units == WindowFrameUnits::Rows,
    }
}

/// Returns the function and the filter of a window whose results follow from the labels, and not from the order of peers.
fn parse_labeled_call(
    (window, method): &(&Arc<dyn WindowExpr>, Method),
) -> Option<(WindowFunctionDefinition, Option<Expression>)> {
    match WindowCall::parse(window.as_ref())? {
        WindowCall::Rank => Some((rank_udwf().into(), None)),
        WindowCall::DenseRank => Some((dense_rank_udwf().into(), None)),
        WindowCall::Aggregate { aggregate, filter } => {
            let frame = window.get_window_frame();
            let counts_to_last_peer = AggregateId::identify_function(aggregate.fun()) == Some(AggregateId::Count)
                && frame.units != WindowFrameUnits::Rows
                && frame.start_bound.is_unbounded()
                && frame.end_bound == WindowFrameBound::CurrentRow;
            (counts_to_last_peer || !method.is_local())
                .then(|| (Arc::new(aggregate.fun().clone()).into(), filter.cloned()))
        }
        _ => None,
    }
}

impl Distributor {
    /// `sort_prefix` is that of the window's parent.
    pub(super) fn compute_in_ranges(
        &mut self,
        windows: &CellWindows<'_>,
        relation: Relation,
        task_count: u32,
        sort_prefix: &[Option<usize>],
    ) -> Result<Relation> {
        let mut range_keys = windows.get_sort_keys();
        // Such a sort needs no exchange if no two tasks have equal keys.
        let precedes_sort = std::iter::zip(&range_keys, sort_prefix)
            .all(|(key, &column_index)| column_index.is_some() && get_column_index(&key.expr) == column_index);
        let labeled_calls =
            windows.functions.iter().map(parse_labeled_call).collect::<Option<Vec<_>>>().filter(|_| !precedes_sort);
        if labeled_calls.is_none() && !precedes_sort && windows.functions.iter().all(ignores_peers) {
            range_keys.extend_from_slice(&windows.tie_breakers);
        }
        let ties = if labeled_calls.is_some() { RangeTies::Labeled } else { RangeTies::Together };
        let order = Some(list_sort_columns(&range_keys))
            .filter(|order| order.len() == range_keys.len() && ties == RangeTies::Together);
        let mut rows = self.partition_by_range(vec![(relation, range_keys)], task_count, ties)?.remove(0);
        rows.order = order.unwrap_or_default();
        match labeled_calls {
            Some(calls) => self.compute_by_labels(windows, calls, rows),
            None => self.compute_across_cells(windows, CellInput::from_exchange(rows, windows.key_count)),
        }
    }

    /// The last column of `rows` has their labels. `calls` are those of [`parse_labeled_call`].
    fn compute_by_labels(
        &mut self,
        windows: &CellWindows<'_>,
        calls: Vec<(WindowFunctionDefinition, Option<Expression>)>,
        rows: Fragment,
    ) -> Result<Relation> {
        let schema = rows.plan.schema();
        let label_index = schema.fields().len() - 1;
        let keys = [windows.keys, &list_columns(&schema)[label_index..]].concat();
        let create_call = |((window, _), (function, filter)): (&(&Arc<dyn WindowExpr>, Method), _)| {
            let (name, frame, schema) =
                (window.name().to_owned(), Arc::clone(window.get_window_frame()), Arc::clone(&schema));
            create_window_expr(
                &function,
                name,
                &window.expressions(),
                &keys,
                windows.ordering,
                frame,
                schema,
                false,
                false,
                filter,
            )
        };
        let calls: Vec<_> = std::iter::zip(&windows.functions, calls).map(create_call).try_collect()?;
        let sort_keys = keys.iter().cloned().map(PhysicalSortExpr::new_default).chain(windows.ordering.iter().cloned());
        let node = append_windows(Arc::clone(&rows.plan), sort_keys.collect(), calls.clone())?;
        let labeled_windows = CellWindows::classify(&node, &calls, windows.key_count)
            .ok_or_else(|| internal_datafusion_err!("a window has no method once its rows have labels"))?;
        let labeled_windows = CellWindows { has_label_key: true, ..labeled_windows };
        let input = CellInput::from_exchange(rows, windows.key_count);
        self.compute_across_cells(&labeled_windows, input)?.map_fragments(|rows| {
            let mut columns = list_columns(&rows.plan.schema());
            columns.remove(label_index);
            let plan = project_columns(Arc::clone(&rows.plan), &columns, &windows.node.schema())?;
            Ok(rows.extend(plan, 1.0, 0.0, &(0..label_index).map(Some).collect_vec()))
        })
    }
}
