//! Gives left rows the states of their bands, once all right rows are in their slots.

use std::ops::Range;
use std::sync::Arc;

use coldq_fragment::evaluate_to_array;
use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch, RecordBatchOptions, StringViewArray, UInt32Array,
};
use datafusion::arrow::compute::{concat, take_arrays, take_record_batch};
use datafusion::arrow::datatypes::{Int64Type, Schema};
use datafusion::common::exec_err;
use datafusion::error::Result;
use itertools::{Itertools, izip};

use super::bounds::Bands;
use super::cell_outputs::DEFERRED_COLUMN_COUNT;
use super::slots::{PADDING_SLOTS, Slots, list_functions};
use super::state_tree::{StateTree, States};
use super::{BandAggregate, BandCells, BandMode, CellOutput};

pub(super) type OutputBatch = (CellOutput, RecordBatch);

/// Ascending left rows, each with the slots that it merges.
#[derive(Default)]
struct Selection {
    row_indices: Vec<u32>,
    ranges: Vec<Range<u32>>,
    /// A column for each threshold.
    flags: Vec<ArrayRef>,
}

impl Selection {
    fn add_row(&mut self, row_index: u32, slots: Option<Range<u32>>) {
        if let Some(slots) = slots {
            self.row_indices.push(row_index);
            self.ranges.push(slots);
        }
    }
}

pub(super) struct Prober {
    operator: BandAggregate,
    slots: Slots,
    tree: StateTree,
    /// Entry `i` counts the slots before `i` that have rows.
    filled_counts: Vec<u32>,
    /// The same for the rows of earlier rounds.
    earlier_counts: Vec<u32>,
    /// False if more right rows follow, so that no left row is known to be unmatched.
    is_last_round: bool,
    hints: Vec<[u32; 2]>,
}

fn count_filled_slots(has_rows: &[bool]) -> Vec<u32> {
    let mut filled_count = 0;
    let count_slot = |&has_rows: &bool| {
        filled_count += u32::from(has_rows);
        filled_count
    };
    [0].into_iter().chain(has_rows.iter().map(count_slot)).collect()
}

impl Prober {
    pub fn new(operator: &BandAggregate, slots: Slots, states: States, is_last_round: bool) -> Self {
        Self {
            operator: operator.clone(),
            hints: vec![[0; 2]; slots.interner.get_key_count()],
            tree: StateTree::new(list_functions(operator), states, slots.has_rows.len()),
            filled_counts: count_filled_slots(&slots.has_rows),
            earlier_counts: count_filled_slots(&slots.has_earlier_rows),
            is_last_round,
            slots,
        }
    }

    pub fn into_slots(self) -> Slots {
        self.slots
    }

    /// Returns the slots of a band, unless they have no rows.
    #[inline]
    fn find_matches(&mut self, key_id: u32, band: [i64; 2]) -> Option<Range<u32>> {
        let slots = match self.operator.specification.right_bounds {
            None => self.slots.find_slots(key_id, band, &mut self.hints),
            Some(_) => self.slots.find_enclosing_slot(key_id, band, &mut self.hints),
        };
        (self.filled_counts[slots.start as usize] < self.filled_counts[slots.end as usize]).then_some(slots)
    }

    /// Takes a band without a match in this round. Returns [`PADDING_SLOTS`] if no round has one, and the join pads rows.
    fn find_padding(&mut self, key_id: u32, band: [i64; 2]) -> Option<Range<u32>> {
        let mut is_padded = self.operator.specification.pads_unmatched_rows && self.is_last_round;
        if is_padded && !self.slots.has_earlier_rows.is_empty() {
            let slots = self.slots.find_slots(key_id, band, &mut self.hints);
            // The slots of a key that is new in this round have no entry.
            let count_before = |slot: u32| self.earlier_counts.get(slot as usize).or(self.earlier_counts.last());
            is_padded = count_before(slots.start) == count_before(slots.end);
        }
        is_padded.then_some(PADDING_SLOTS)
    }

    fn find_matches_or_padding(&mut self, key_id: u32, band: [i64; 2]) -> Option<Range<u32>> {
        self.find_matches(key_id, band).or_else(|| self.find_padding(key_id, band))
    }

    pub fn probe_batch(&mut self, rows: &RecordBatch) -> Result<Vec<OutputBatch>> {
        let BandAggregate { specification, mode, .. } = self.operator.clone();
        let key_ids = self.slots.find_keys(0, &specification.left_keys, rows)?;
        let (bands, mut selection) = (specification.bounds.evaluate_bands(rows)?, Selection::default());
        match &mode {
            BandMode::Complete if !specification.thresholds.is_empty() => {
                selection = self.select_segments(rows, &key_ids, &bands)?
            }
            BandMode::Complete => {
                for (row_index, key_id, band) in izip!(0.., key_ids, bands.ends) {
                    selection.add_row(row_index, self.find_matches_or_padding(key_id, band));
                }
            }
            BandMode::Cell(cells) => return self.probe_cell(cells, rows, &key_ids, &bands),
            BandMode::Summaries => {
                let [.., firsts, lasts, flags] = rows.columns() else {
                    unreachable!("deferred rows have these columns")
                };
                let [firsts, lasts] = [firsts, lasts].map(|times| times.as_primitive::<Int64Type>().values());
                for (row_index, key_id, band, &first, &last, is_unmatched) in
                    izip!(0.., key_ids, bands.ends, firsts, lasts, flags.as_boolean().values())
                {
                    let is_padded =
                        is_unmatched && self.find_matches_or_padding(key_id, [first, band[1]]) == Some(PADDING_SLOTS);
                    let slots = if is_padded { Some(PADDING_SLOTS) } else { self.find_matches(key_id, [first, last]) };
                    selection.add_row(row_index, slots);
                }
                let left_rows = rows.project(&(0..rows.num_columns() - DEFERRED_COLUMN_COUNT).collect_vec())?;
                return Ok(vec![self.emit_states(CellOutput::InnerStates, &left_rows, selection)?]);
            }
        }
        Ok(vec![self.emit_states(CellOutput::InnerStates, rows, selection)?])
    }

    /// Selects each row once for every segment of its band that has right rows. The flags of a padded row are NULL.
    fn select_segments(&mut self, rows: &RecordBatch, key_ids: &[u32], bands: &Bands) -> Result<Selection> {
        // Most rows of a sparse band have no match, and must not pay for each threshold.
        let (mut row_indices, mut has_matches) = (Vec::<u32>::new(), Vec::<bool>::new());
        for (row_index, &key_id, &band) in izip!(0.., key_ids, &bands.ends) {
            let has_match = self.find_matches(key_id, band).is_some();
            if has_match || self.find_padding(key_id, band).is_some() {
                row_indices.push(row_index);
                has_matches.push(has_match);
            }
        }
        let matched_indices =
            izip!(&row_indices, &has_matches).filter_map(|(&index, has_match)| has_match.then_some(index));
        let matched_rows = take_record_batch(rows, &UInt32Array::from_iter_values(matched_indices))?;
        let thresholds = self.operator.specification.thresholds.iter();
        let thresholds: Vec<Vec<Option<i128>>> =
            thresholds.map(|bound| bound.evaluate_times(&matched_rows)).try_collect()?;
        // For each selected segment, its index in `matched_rows` and its first time.
        let (mut selection, mut segments) = (Selection::default(), Vec::<Option<(usize, i64)>>::new());
        let (mut matched_index, mut first_times) = (0_usize, Vec::<i64>::new());
        for (row_index, has_match) in izip!(row_indices, has_matches) {
            if !has_match {
                segments.push(None);
                selection.add_row(row_index, Some(PADDING_SLOTS));
                continue;
            }
            let (key_id, [band_first, band_last]) = (key_ids[row_index as usize], bands.ends[row_index as usize]);
            let times = thresholds.iter().filter_map(|times| i64::try_from(times[matched_index]?).ok());
            first_times.clear();
            first_times.push(band_first);
            first_times.extend(times.filter(|&time| band_first < time && time <= band_last));
            first_times.sort_unstable();
            first_times.dedup();
            for (index, &first) in first_times.iter().enumerate() {
                let last = first_times.get(index + 1).map_or(band_last, |time| time - 1);
                let slots = self.find_matches(key_id, [first, last]);
                segments.extend(slots.is_some().then_some(Some((matched_index, first))));
                selection.add_row(row_index, slots);
            }
            matched_index += 1;
        }
        let compare_segments = |times: &Vec<Option<i128>>| {
            let flags = segments
                .iter()
                .map(|segment| segment.and_then(|(index, first)| Some(i128::from(first) >= times[index]?)));
            Arc::new(flags.collect::<BooleanArray>()) as ArrayRef
        };
        selection.flags = thresholds.iter().map(compare_segments).collect();
        Ok(selection)
    }

    fn probe_cell(
        &mut self,
        cells: &BandCells,
        rows: &RecordBatch,
        key_ids: &[u32],
        bands: &Bands,
    ) -> Result<Vec<OutputBatch>> {
        let cell_index = self.operator.cell_index;
        let (mut inner, mut crossing, mut deferred) = (Selection::default(), Selection::default(), Vec::new());
        for (row_index, &key_id, &band, [first, last]) in
            izip!(0.., key_ids, &bands.ends, cells.locate_bands(rows, bands)?)
        {
            match (first.cell_index == cell_index, last.cell_index == cell_index) {
                (true, true) => inner.add_row(row_index, self.find_matches_or_padding(key_id, band)),
                (true, false) => {
                    let slots = self.find_matches(key_id, band);
                    let is_unmatched = slots.is_none() && self.find_padding(key_id, band).is_some();
                    if is_unmatched || (self.is_last_round && first.last + 1 < last.first) {
                        deferred.push((row_index, first.last + 1, last.first - 1, is_unmatched));
                    }
                    crossing.add_row(row_index, slots);
                }
                (false, true) => crossing.add_row(row_index, self.find_matches(key_id, band)),
                (false, false) => {}
            }
        }
        let (row_indices, firsts, lasts, flags): (Vec<_>, Vec<_>, Vec<_>, Vec<_>) = deferred.into_iter().multiunzip();
        let columns: Vec<ArrayRef> = vec![
            Arc::new(Int64Array::from(firsts)),
            Arc::new(Int64Array::from(lasts)),
            Arc::new(BooleanArray::from(flags)),
        ];
        Ok(vec![
            self.emit_states(CellOutput::InnerStates, rows, inner)?,
            self.emit_states(CellOutput::CrossingStates, rows, crossing)?,
            self.emit_rows(CellOutput::DeferredRows, rows, row_indices, columns)?,
        ])
    }

    fn emit_states(&mut self, output: CellOutput, rows: &RecordBatch, selection: Selection) -> Result<OutputBatch> {
        let Selection { row_indices, ranges, flags } = selection;
        let checked_ranges = (!self.slots.errors.is_empty()).then(|| ranges.clone());
        let columns = [flags, self.tree.merge_ranges(ranges)?.concat()].concat();
        let batch = self.emit_rows(output, rows, row_indices, columns)?;
        checked_ranges.map_or(Ok(()), |ranges| self.check_arguments(&batch.1, &ranges))?;
        Ok(batch)
    }

    /// Returns the error of an argument that one of `output_rows` needs from its range of slots.
    fn check_arguments(&self, output_rows: &RecordBatch, ranges: &[Range<u32>]) -> Result<()> {
        for (call_index, call) in self.operator.specification.calls.iter().enumerate() {
            let guards = call.guard.as_ref().map(|guard| evaluate_to_array(guard, output_rows)).transpose()?;
            let is_needed =
                |index| guards.as_ref().is_none_or(|guards| guards.is_valid(index) && guards.as_boolean().value(index));
            let mut needed_ranges = ranges.iter().enumerate().filter(|&(index, _)| is_needed(index));
            if let Some(message) = needed_ranges.find_map(|(_, slots)| self.slots.find_error(call_index, slots)) {
                return exec_err!("{message}");
            }
        }
        Ok(())
    }

    fn emit_rows(
        &self,
        output: CellOutput,
        rows: &RecordBatch,
        row_indices: Vec<u32>,
        added_columns: Vec<ArrayRef>,
    ) -> Result<OutputBatch> {
        let options = RecordBatchOptions::new().with_row_count(Some(row_indices.len()));
        let mut columns = match row_indices.iter().copied().eq(0..rows.num_rows() as u32) {
            true => rows.columns().to_vec(),
            false => take_arrays(rows.columns(), &UInt32Array::from(row_indices), None)?,
        };
        columns.extend(added_columns);
        let schema = self.operator.create_schema(output, rows.schema_ref())?;
        Ok((output, RecordBatch::try_new_with_options(schema, columns, &options)?))
    }

    pub fn compute_summaries(&mut self) -> Result<Option<OutputBatch>> {
        let (key_ids, keys): (Vec<_>, Vec<_>) = self.slots.summary_keys.iter().cloned().unzip();
        let (key_ids, Some(key_count)) = (key_ids.concat(), keys.first().map(Vec::len)) else { return Ok(None) };
        let concatenate_key =
            |index: usize| concat(&keys.iter().map(|columns| &*columns[index]).collect::<Vec<&dyn Array>>());
        let mut columns: Vec<ArrayRef> = (0..key_count).map(concatenate_key).try_collect()?;
        let ranges = key_ids.iter().map(|&key_id| self.slots.get_key_slots(key_id)).collect_vec();
        columns.push(Arc::new(Int64Array::from_iter_values(
            key_ids.iter().map(|&key_id| self.slots.get_earliest_time(key_id)),
        )));
        let call_count = self.operator.specification.calls.len();
        let find_error = |slots| (0..call_count).find_map(|call_index| self.slots.find_error(call_index, slots));
        columns.push(Arc::new(ranges.iter().map(find_error).collect::<StringViewArray>()));
        columns.extend(self.tree.merge_ranges(ranges)?.concat());
        let schema = self.operator.create_schema(CellOutput::Summaries, &Schema::empty())?;
        Ok(Some((CellOutput::Summaries, RecordBatch::try_new(schema, columns)?)))
    }
}
