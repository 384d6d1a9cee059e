//! Evaluates the running functions of a window node one batch at a time, so that no partition is copied or held.

use std::ops::Range;
use std::sync::Arc;

use coldq_fragment::{Expression, Plan, evaluate_expressions, evaluate_to_array};
use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array, new_null_array};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::{concat, take, take_arrays};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::windows::WindowAggExec;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::call::FrameEnd;
use super::{KernelInput, KernelOutput, RunningCall, RunningKind};
use crate::batch_buffer::BatchBuffer;
use crate::window::frames::find_peer_starts;
use crate::window::partitions::{KeyedBatch, KeyedBatchStream, find_runs};
use crate::window::row_copies::copy_strings;
use crate::window::{compute_framed_batches, get_window_expressions, read_keyed_batches};

/// A batch with the columns of the window node.
pub(super) struct EvaluatedBatch {
    pub batch: KeyedBatch,
    /// By function, the final state of each partition.
    pub states: Vec<Option<ArrayRef>>,
    /// The number of leading rows that are peers of the previous batch's last row.
    continued_peer_count: usize,
    /// The first peer of the last row.
    last_peers_start: usize,
}

pub(in crate::window) struct RunningWindows {
    node: Plan,
    /// By function. `None` for one that needs its frames.
    calls: Vec<Option<RunningCall>>,
    /// The order keys, if a function reads peers.
    peer_keys: Option<Vec<Expression>>,
    /// The last output row, and the state of each function after it.
    previous: Option<(RecordBatch, Vec<Option<ArrayRef>>)>,
}

fn repeat_first_value(values: &ArrayRef, row_count: usize) -> Result<ArrayRef> {
    Ok(take(values, &UInt32Array::from_value(0, row_count), None)?)
}

impl RunningCall {
    fn reads_peer_runs(&self) -> bool {
        self.frame_end == FrameEnd::LastPeer || self.kind == RunningKind::Rank
    }

    fn select_rows(&self, rows: &RecordBatch, arguments: &[ArrayRef]) -> Result<BooleanBuffer> {
        let mut masks = Vec::new();
        for condition in &self.conditions {
            let (values, nulls) = evaluate_to_array(condition, rows)?.as_boolean().clone().into_parts();
            masks.extend([values].into_iter().chain(nulls.map(|nulls| nulls.into_inner())));
        }
        let nulls = arguments[self.get_required_indices()].iter().filter_map(Array::logical_nulls);
        let mask = masks.into_iter().chain(nulls.map(|nulls| nulls.into_inner())).reduce(|left, right| &left & &right);
        Ok(mask.unwrap_or_else(|| BooleanBuffer::new_set(rows.num_rows())))
    }

    fn compute_results(&self, input: KernelInput<'_>) -> Result<KernelOutput> {
        let output = self.kind.run_kernel(input)?;
        if self.frame_end != FrameEnd::PreviousRow {
            return Ok(output);
        }
        // The result of a seed is that of a row which is not selected.
        let first_rows = UInt32Array::from_iter_values(input.partitions.iter().map(|rows| rows.start as u32));
        let seed_output = self.kind.run_kernel(KernelInput {
            arguments: &take_arrays(input.arguments, &first_rows, None)?,
            selected_rows: &BooleanBuffer::new_unset(first_rows.len()),
            partitions: &(0..first_rows.len()).map(|index| index..index + 1).collect_vec(),
            ..input
        })?;
        let mut indices = Vec::with_capacity(output.results.len());
        for (seed_index, rows) in (output.results.len() as u32..).zip(input.partitions) {
            indices.push(seed_index);
            indices.extend(rows.start as u32..rows.end as u32 - 1);
        }
        let results = take(&concat(&[&output.results, &seed_output.results])?, &UInt32Array::from(indices), None)?;
        Ok(KernelOutput { results, ..output })
    }
}

impl RunningWindows {
    pub fn new(node: &Plan) -> Self {
        let windows = get_window_expressions(node).expect("the caller checked the type");
        let calls = windows.iter().map(|window| RunningCall::parse(window.as_ref())).collect_vec();
        let reads_peers =
            calls.iter().flatten().any(|call| call.reads_peer_runs() || call.kind == RunningKind::DenseRank);
        let peer_keys = reads_peers.then(|| windows[0].order_by().iter().map(|key| Arc::clone(&key.expr)).collect());
        Self { node: Arc::clone(node), calls, peer_keys, previous: None }
    }

    /// Returns the node's input, followed by the results of the functions that need their frames.
    pub(super) fn read_input(&self, context: Arc<TaskContext>) -> Result<KeyedBatchStream> {
        let (input, windows) = (self.node.children()[0], get_window_expressions(&self.node).unwrap_or_default());
        let framed_windows = std::iter::zip(windows, &self.calls).filter(|(_, call)| call.is_none());
        let framed_windows = framed_windows.map(|(window, _)| Arc::clone(window)).collect_vec();
        if framed_windows.is_empty() {
            return Ok(read_keyed_batches(input, windows[0].partition_by(), context));
        }
        Ok(compute_framed_batches(Arc::new(WindowAggExec::try_new(framed_windows, Arc::clone(input), false)?), context))
    }

    /// Takes the batches of [`Self::read_input`] in order. `seeds` may have, by function, a state for each partition.
    pub(super) fn evaluate_batch(&mut self, batch: KeyedBatch, seeds: &[Option<ArrayRef>]) -> Result<EvaluatedBatch> {
        let (rows, partitions, schema) = (&batch.rows, batch.list_partitions(), self.node.schema());
        let previous = self.previous.take().filter(|_| batch.starts.first() != Some(&0));
        let (mut peer_starts, mut continues_peers) = (BooleanBuffer::new_set(rows.num_rows()), false);
        if let Some(keys) = self.peer_keys.as_ref().filter(|_| rows.num_rows() > 0) {
            let columns = evaluate_expressions(keys, rows)?;
            peer_starts = find_peer_starts(&columns, &partitions)?;
            if let Some((last_row, _)) = &previous {
                let pairs = std::iter::zip(evaluate_expressions(keys, last_row)?, &columns);
                let pairs: Vec<_> = pairs.map(|(last, column)| concat(&[&last, &column.slice(0, 1)])).try_collect()?;
                continues_peers = find_runs(&pairs, 2)?.len() == 1;
            }
        }
        let peer_runs: Vec<Range<usize>> = (!&peer_starts).set_slices().map(|(second, end)| second - 1..end).collect();
        let first_peers_end = peer_runs.first().filter(|run| run.start == 0).map_or(1, |run| run.end);
        let last_run = peer_runs.last().filter(|run| run.end == rows.num_rows());
        let last_peers_start = last_run.map_or(rows.num_rows().saturating_sub(1), |run| run.start);
        let continued_peer_count = if continues_peers { first_peers_end } else { 0 };

        let mut columns = rows.columns().to_vec();
        let mut states = vec![None; self.calls.len()];
        for (index, call) in self.calls.iter().enumerate() {
            let Some(call) = call else { continue };
            let column_index = schema.fields().len() - self.calls.len() + index;
            let mut seeds = seeds.get(index).cloned().flatten();
            if let Some(state) = previous.as_ref().and_then(|(_, states)| states[index].as_ref()) {
                let others = seeds.unwrap_or_else(|| new_null_array(state.data_type(), partitions.len()));
                seeds = Some(concat(&[state, &others.slice(1, partitions.len() - 1)])?);
            }
            let arguments = evaluate_expressions(&call.arguments, rows)?;
            let selected_rows = match call.kind {
                RunningKind::DenseRank if continues_peers => {
                    BooleanBuffer::collect_bool(rows.num_rows(), |row| row > 0 && peer_starts.value(row))
                }
                RunningKind::DenseRank => peer_starts.clone(),
                _ => call.select_rows(rows, &arguments)?,
            };
            let mut output = call.compute_results(KernelInput {
                arguments: &arguments,
                selected_rows: &selected_rows,
                partitions: &partitions,
                seeds: seeds.as_ref(),
                peer_runs: if call.reads_peer_runs() { &peer_runs } else { &[] },
                result_type: schema.field(column_index).data_type(),
            })?;
            if let (RunningKind::Rank, true, Some((last_row, _))) = (&call.kind, continues_peers, &previous) {
                let later_ranks = output.results.slice(first_peers_end, rows.num_rows() - first_peers_end);
                output.results =
                    concat(&[&repeat_first_value(last_row.column(column_index), first_peers_end)?, &later_ranks])?;
            }
            columns.insert(column_index, output.results);
            states[index] = Some(output.states);
        }
        let rows = RecordBatch::try_new(schema, columns)?;
        if let Some(last_index) = partitions.len().checked_sub(1) {
            let last_index = UInt32Array::from_value(last_index as u32, 1);
            let copy_state = |states: &ArrayRef| copy_strings(take(states, &last_index, None)?);
            let last_states = states.iter().map(|states| states.as_ref().map(copy_state).transpose()).try_collect()?;
            self.previous = Some((rows.slice(rows.num_rows() - 1, 1), last_states));
        }
        Ok(EvaluatedBatch { batch: KeyedBatch { rows, ..batch }, states, continued_peer_count, last_peers_start })
    }

    /// Returns the node's output. `find_seeds` gives the `seeds` of [`Self::evaluate_batch`].
    pub fn compute_batches(
        mut self,
        mut find_seeds: impl FnMut(&KeyedBatch) -> Result<Vec<Option<ArrayRef>>> + Send + 'static,
        context: Arc<TaskContext>,
    ) -> KeyedBatchStream {
        let (batches, schema) =
            (stream::iter([self.read_input(Arc::clone(&context))]).try_flatten(), self.node.schema());
        let ends_at_peer =
            |call: &Option<RunningCall>| call.as_ref().is_some_and(|call| call.frame_end == FrameEnd::LastPeer);
        let first_column = schema.fields().len() - self.calls.len();
        let column_indices = self.calls.iter().positions(ends_at_peer).map(|index| first_column + index).collect();
        let mut peers = OpenPeers { schema, column_indices, context, whole_batch: None, rows: None };
        let process_batch = move |batch: Option<Result<KeyedBatch>>| {
            let Some(batch) = batch.transpose()? else { return Ok(peers.release_rows(None)) };
            let seeds = find_seeds(&batch)?;
            peers.push_batch(self.evaluate_batch(batch, &seeds)?)
        };
        batches.map(Some).chain(stream::iter([None])).map(process_batch).try_flatten().boxed()
    }
}

/// Holds the last rows back until their last peer, whose results they share, is known.
struct OpenPeers {
    schema: SchemaRef,
    /// The results of the functions whose frames end at the last peer.
    column_indices: Vec<usize>,
    context: Arc<TaskContext>,
    /// The last batch and the first peer of its last row. It is cut only if that row has a peer in the next batch.
    whole_batch: Option<(KeyedBatch, usize)>,
    /// `None` while `whole_batch` is set.
    rows: Option<PeerRows>,
}

struct PeerRows {
    /// The rows before those of `last_batch`, if there are any.
    earlier_rows: Option<BatchBuffer>,
    last_batch: RecordBatch,
    starts_partition: bool,
}

impl OpenPeers {
    /// Returns the rows that are held. The first row of `later_peers`, if any, has their results.
    fn release_rows(&mut self, later_peers: Option<&RecordBatch>) -> KeyedBatchStream {
        if let Some((batch, _)) = self.whole_batch.take() {
            return stream::iter([Ok(batch)]).boxed();
        }
        let Some(PeerRows { earlier_rows, last_batch, mut starts_partition }) = self.rows.take() else {
            return stream::empty().boxed();
        };
        let (results, column_indices) = (later_peers.unwrap_or(&last_batch).clone(), self.column_indices.clone());
        let finish_batch = move |rows: Result<RecordBatch>| {
            let (schema, mut columns, row_count) = rows?.into_parts();
            for &index in &column_indices {
                columns[index] = repeat_first_value(results.column(index), row_count)?;
            }
            let starts = Vec::from_iter(std::mem::take(&mut starts_partition).then_some(0));
            Ok(KeyedBatch { rows: RecordBatch::try_new(schema, columns)?, starts, is_closed: false })
        };
        let batches = stream::iter(earlier_rows.map(|rows| rows.read_batches())).flatten();
        batches.chain(stream::iter([Ok(last_batch)])).map(finish_batch).boxed()
    }

    /// Moves the last peers of `whole_batch` to `rows`, and returns the rows before them.
    fn cut_whole_batch(&mut self) -> Option<KeyedBatch> {
        let (mut batch, last_peers_start) = self.whole_batch.take()?;
        let last_batch = batch.rows.slice(last_peers_start, batch.rows.num_rows() - last_peers_start);
        let starts_partition = batch.starts.pop_if(|start| *start == last_peers_start).is_some();
        self.rows = Some(PeerRows { earlier_rows: None, last_batch, starts_partition });
        batch.rows = batch.rows.slice(0, last_peers_start);
        (last_peers_start > 0).then_some(batch)
    }

    /// Returns the rows whose results are now final.
    fn push_batch(&mut self, evaluated: EvaluatedBatch) -> Result<KeyedBatchStream> {
        let EvaluatedBatch { batch, continued_peer_count, last_peers_start, .. } = evaluated;
        if batch.rows.num_rows() == 0 {
            return Ok(stream::empty().boxed());
        }
        let final_rows = stream::iter((continued_peer_count > 0).then(|| self.cut_whole_batch()).flatten().map(Ok));
        if let Some(held) = self.rows.as_mut().filter(|_| continued_peer_count == batch.rows.num_rows()) {
            let buffer =
                held.earlier_rows.get_or_insert_with(|| BatchBuffer::new(Arc::clone(&self.schema), &self.context));
            buffer.push_batch(std::mem::replace(&mut held.last_batch, batch.rows))?;
            return Ok(final_rows.boxed());
        }
        let final_rows = final_rows.chain(self.release_rows((continued_peer_count > 0).then_some(&batch.rows)));
        if batch.is_closed || self.column_indices.is_empty() {
            return Ok(final_rows.chain(stream::iter([Ok(batch)])).boxed());
        }
        self.whole_batch = Some((batch, last_peers_start));
        Ok(final_rows.boxed())
    }
}
