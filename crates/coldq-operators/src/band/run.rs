//! Runs a band join. If the build side exceeds memory, each chunk of it takes one pass over the buffered probe side.

use std::collections::VecDeque;
use std::sync::Arc;

use coldq_fragment::{BatchStream, Operator, Plan, evaluate_to_array};
use datafusion::arrow::array::{
    ArrayRef, AsArray, BooleanArray, RecordBatch, RecordBatchOptions, UInt32Array, new_null_array,
};
use datafusion::arrow::compute::{concat_batches, filter, take};
use datafusion::arrow::datatypes::UInt32Type;
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;

use super::BandJoin;
use super::index::{Candidates, EncodedBound, IntervalIndex};
use super::operator::{ColumnSource, Columns, RowOutput};
use crate::batch_buffer::BatchBuffer;
use crate::spill::MemoryBudget;
use crate::{fits_in_i64, get_slice_memory_size};

/// Rows of one side, and which of them have a match so far.
struct SideRows {
    side: usize,
    rows: RecordBatch,
    is_matched: Vec<bool>,
}

impl SideRows {
    fn new(side: usize, rows: RecordBatch) -> Self {
        Self { side, is_matched: vec![false; rows.num_rows()], rows }
    }
}

pub(super) fn run_join(join: BandJoin, children: &[Plan], context: Arc<TaskContext>) -> Result<BatchStream> {
    let (side, schema) = (&join.sides[0], children[0].schema());
    let bound_types = [side.lower_bound.data_type(&schema)?, side.upper_bound.data_type(&schema)?];
    match bound_types.iter().all(fits_in_i64) {
        true => start_run::<i64>(join, children, context),
        false => start_run::<i128>(join, children, context),
    }
}

fn start_run<T: EncodedBound>(join: BandJoin, children: &[Plan], context: Arc<TaskContext>) -> Result<BatchStream> {
    let run = Run::<T> {
        build_batches: Some(children[join.build_side].execute(0, Arc::clone(&context))?),
        probe_plan: Arc::clone(&children[1 - join.build_side]),
        probe_rows: None,
        earlier_matches: VecDeque::new(),
        pass: None,
        budget: MemoryBudget::new(BandJoin::NAME, &context),
        join: Arc::new(join),
        context,
    };
    crate::early_scans::start_scans(&run.probe_plan, &run.context)?;
    Ok(futures::stream::try_unfold(run, Run::produce_batch).boxed())
}

struct Run<T> {
    join: Arc<BandJoin>,
    /// `None` from the last pass on.
    build_batches: Option<SendableRecordBatchStream>,
    probe_plan: Plan,
    /// Set if there are several passes.
    probe_rows: Option<BatchBuffer>,
    /// For each probe batch, in the order in which they come next, its rows with a match in an earlier pass.
    earlier_matches: VecDeque<Vec<bool>>,
    pass: Option<Pass<T>>,
    budget: MemoryBudget,
    context: Arc<TaskContext>,
}

/// The join of one chunk of the build side.
struct Pass<T> {
    join: Arc<BandJoin>,
    is_first: bool,
    index: IntervalIndex<T>,
    build: SideRows,
    /// `None` after its end.
    probe_batches: Option<BatchStream>,
    probe: Option<(SideRows, Candidates<T>)>,
    /// The build rows before this one have been emitted, if the join preserves them.
    next_build_row: usize,
}

impl<T: EncodedBound> Run<T> {
    async fn start_pass(&mut self) -> Result<Option<Pass<T>>> {
        let Some(mut build_batches) = self.build_batches.take() else { return Ok(None) };
        let (schema, mut batches, mut byte_count) = (build_batches.schema(), Vec::new(), 0);
        while let Some(batch) = build_batches.try_next().await? {
            // The concatenated copy and the temporary arrays of the index do not exist at the same time.
            let row_bytes = get_slice_memory_size(&batch)?;
            byte_count += row_bytes + row_bytes.max(batch.num_rows() * T::BYTES_PER_ROW);
            batches.push(batch);
            if !self.budget.try_resize(byte_count) {
                self.build_batches = Some(build_batches);
                break;
            }
        }
        let rows = concat_batches(&schema, &std::mem::take(&mut batches))?;
        let is_first = self.probe_rows.is_none();
        let execute_probe = || self.probe_plan.execute(0, Arc::clone(&self.context));
        if is_first && self.build_batches.is_some() {
            self.probe_rows = Some(BatchBuffer::collect_batches(execute_probe()?, &self.context).await?);
        }
        Ok(Some(Pass {
            join: Arc::clone(&self.join),
            is_first,
            index: IntervalIndex::try_new(&self.join.sides[self.join.build_side], &rows)?,
            build: SideRows::new(self.join.build_side, rows),
            probe_batches: Some(match &self.probe_rows {
                Some(rows) => rows.read_batches(),
                None => execute_probe()?.boxed(),
            }),
            probe: None,
            next_build_row: 0,
        }))
    }

    async fn produce_batch(mut self) -> Result<Option<(RecordBatch, Self)>> {
        let (batch_size, probe_side) = (self.context.session_config().batch_size(), 1 - self.join.build_side);
        loop {
            if self.pass.is_none() {
                self.pass = self.start_pass().await?;
            }
            let Some(pass) = &mut self.pass else { return Ok(None) };
            let batch = if let Some((mut probe, mut candidates)) = pass.probe.take() {
                let is_build_matched = self.join.needs_one_match(pass.build.side).then_some(&pass.build.is_matched[..]);
                if let Some(pairs) =
                    pass.index.take_pairs(&mut candidates, &probe.is_matched, is_build_matched, batch_size)
                {
                    let batch = pass.join_pairs(&mut probe, pairs)?;
                    pass.probe = Some((probe, candidates));
                    // One probe batch can have very many pairs, and the task must stay cancellable.
                    tokio::task::consume_budget().await;
                    batch
                } else if self.build_batches.is_some() {
                    self.earlier_matches.push_back(probe.is_matched);
                    None
                } else {
                    pass.emit_rows(&probe, 0..probe.rows.num_rows())?
                }
            } else if let Some(probe_batches) = &mut pass.probe_batches {
                match probe_batches.try_next().await? {
                    Some(rows) => {
                        let mut candidates = pass.index.find_candidates(&self.join.sides[probe_side], &rows)?;
                        if self.join.needs_one_match(probe_side) {
                            candidates.stop_at_first_matches();
                        }
                        let mut probe = SideRows::new(probe_side, rows);
                        if !pass.is_first {
                            probe.is_matched =
                                self.earlier_matches.pop_front().expect("every pass has the same batches");
                        }
                        pass.probe = Some((probe, candidates));
                    }
                    None => pass.probe_batches = None,
                }
                None
            } else if pass.next_build_row < pass.build.rows.num_rows() {
                let row_indices = pass.next_build_row..pass.build.rows.num_rows().min(pass.next_build_row + batch_size);
                pass.next_build_row = row_indices.end;
                pass.emit_rows(&pass.build, row_indices)?
            } else {
                self.pass = None;
                None
            };
            if let Some(batch) = batch.filter(|batch| batch.num_rows() > 0) {
                return Ok(Some((batch, self)));
            }
        }
    }
}

impl<T> Pass<T> {
    fn join_pairs(&mut self, probe: &mut SideRows, pairs: (Vec<u32>, Vec<u32>)) -> Result<Option<RecordBatch>> {
        let (mut build_indices, mut probe_indices) = (UInt32Array::from(pairs.0), UInt32Array::from(pairs.1));
        if let Some((predicate, columns)) = &self.join.filter {
            let batch = gather_columns(columns, &[(&self.build, &build_indices), (probe, &probe_indices)])?;
            let is_selected = evaluate_to_array(predicate, &batch)?;
            for indices in [&mut build_indices, &mut probe_indices] {
                *indices = filter(indices, is_selected.as_boolean())?.as_primitive::<UInt32Type>().clone();
            }
        }
        for (rows, indices) in [(&mut self.build, &build_indices), (&mut *probe, &probe_indices)] {
            if self.join.is_preserved(rows.side) {
                indices.values().iter().for_each(|&row_index| rows.is_matched[row_index as usize] = true);
            }
        }
        let gather_pairs =
            || gather_columns(&self.join.output, &[(&self.build, &build_indices), (probe, &probe_indices)]);
        self.join.has_pair_output.then(gather_pairs).transpose()
    }

    /// Returns what the join emits for rows whose matches are all known.
    fn emit_rows(&self, rows: &SideRows, row_indices: std::ops::Range<usize>) -> Result<Option<RecordBatch>> {
        let row_output = self.join.sides[rows.side].row_output;
        if row_output == RowOutput::None {
            return Ok(None);
        }
        let is_emitted = |&row_index: &usize| {
            row_output == RowOutput::Marked || rows.is_matched[row_index] == (row_output == RowOutput::Matched)
        };
        let indices = UInt32Array::from_iter_values(row_indices.filter(is_emitted).map(|row_index| row_index as u32));
        gather_columns(&self.join.output, &[(rows, &indices)]).map(Some)
    }
}

/// Takes the given rows of one or both sides. The columns of a missing side are null.
fn gather_columns(columns: &Columns, sides: &[(&SideRows, &UInt32Array)]) -> Result<RecordBatch> {
    let (first_rows, first_indices) = sides[0];
    let gather_column = |(column_index, source): (usize, &ColumnSource)| -> Result<ArrayRef> {
        let Some((side, source_index)) = *source else {
            let marks = first_indices.values().iter().map(|&row_index| first_rows.is_matched[row_index as usize]);
            return Ok(Arc::new(BooleanArray::from(marks.collect_vec())));
        };
        Ok(match sides.iter().find(|(rows, _)| rows.side == side) {
            Some((rows, indices)) => take(rows.rows.column(source_index), indices, None)?,
            None => new_null_array(columns.schema.field(column_index).data_type(), first_indices.len()),
        })
    };
    let arrays = columns.sources.iter().enumerate().map(gather_column).collect::<Result<_>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(first_indices.len()));
    Ok(RecordBatch::try_new_with_options(Arc::clone(&columns.schema), arrays, &options)?)
}
