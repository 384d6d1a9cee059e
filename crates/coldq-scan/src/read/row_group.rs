//! Decodes and filters one row group, a batch at a time.
//!
//! A conjunct that may fail sees only the rows that passed the earlier ones, and a column is materialized only for the
//! rows that remain when it is first needed.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::buffer::BooleanBuffer;
use coldq_catalog::FetchedRanges;
use coldq_functions::row_order::VirtualColumn;
use datafusion::error::Result;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use parking_lot::Mutex;

use super::ReadContext;
use super::file_plan::{ChunkPlan, RowGroupPlan};
use super::filter_order::Predicate;
use super::prefetch::FetchedRowGroup;
use super::row_size::estimate_row_bytes;
use crate::convert_error;
use crate::decode::{
    ChunkSource, ColumnDecoder, ColumnValues, ConstantDecoder, Dictionary, EntryResults, RowMask, StoredColumn,
};
use crate::definition::{ConjunctSet, ScanDefinition};
use crate::pruning::{evaluate_on_arrays, select_true_rows};
use crate::virtual_columns::create_virtual_decoder;

/// While more than one row in this many passes, a simple conjunct on all rows costs less than dropping rows first.
const DEFERRAL_DENSITY_DIVISOR: usize = 4;

/// A conjunct's result for each entry of a dictionary. `None` if it must be evaluated on rows.
type DictionaryResults = (Arc<Dictionary>, Option<EntryResults>);

pub(super) struct RowGroupReader {
    context: Arc<ReadContext>,
    plan: RowGroupPlan,
    bytes: Arc<FetchedRanges>,
    /// Created on first use.
    decoders: Vec<Option<Box<dyn ColumnDecoder>>>,
    dictionary_results: Vec<Option<DictionaryResults>>,
    selection_index: usize,
    next_row: usize,
    batch_size: usize,
    /// An estimate for the columns whose values may be long, at most the bytes of a batch.
    pub row_bytes: usize,
    pub has_output_rows: bool,
}

/// The rows of one batch that have passed the conjuncts so far.
struct PartialBatch {
    rows: Range<usize>,
    /// `None` if all rows have passed.
    mask: Option<RowMask>,
    row_count: usize,
    /// The conjuncts that are proven or have been applied.
    evaluated: ConjunctSet,
    /// The columns that have been decoded, for the passing rows only.
    columns: Vec<Option<ColumnValues>>,
}

impl PartialBatch {
    fn drop_rejected_rows(&mut self, passing: BooleanBuffer, definition: &ScanDefinition) -> Result<()> {
        let passing = RowMask::new(passing);
        if [0, self.row_count].contains(&passing.get_selected_count()) {
            self.row_count = passing.get_selected_count();
            return Ok(());
        }
        for (index, column) in self.columns.iter_mut().enumerate() {
            let values = column.take().filter(|_| definition.is_column_needed(index, self.evaluated));
            *column = values.map(|values| values.select_rows(&passing)).transpose()?;
        }
        self.row_count = passing.get_selected_count();
        self.mask = Some(match &self.mask {
            Some(mask) => mask.narrow_selection(&passing),
            None => passing,
        });
        Ok(())
    }
}

impl RowGroupReader {
    pub fn new(context: Arc<ReadContext>, FetchedRowGroup { plan, bytes }: FetchedRowGroup) -> Self {
        let satisfied = plan.get_satisfied_conjuncts();
        let column_indices =
            (0..plan.chunks.len()).filter(|&index| context.definition.is_column_needed(index, satisfied));
        let row_bytes = estimate_row_bytes(&plan, column_indices, &bytes).clamp(1, context.max_batch_bytes);
        Self {
            batch_size: context.batch_size.min(context.max_batch_bytes / row_bytes),
            row_bytes,
            decoders: plan.chunks.iter().map(|_| None).collect(),
            dictionary_results: vec![None; context.predicates.len()],
            context,
            plan,
            bytes,
            selection_index: 0,
            next_row: 0,
            has_output_rows: false,
        }
    }

    /// Returns the position in dataset order of the first row that has not been passed.
    pub fn get_next_position(&self) -> u64 {
        self.plan.file.file.first_position + self.plan.first_row + self.next_row as u64
    }

    /// Returns a batch that may be empty, or `None` after the last selected row.
    pub fn read_batch(&mut self) -> Result<Option<RecordBatch>> {
        self.catch_panic(|reader| reader.filter_next_rows()?.map(|batch| reader.complete_batch(batch)).transpose())
    }

    /// Decodes only the columns of [`RowGroupPlan::list_filter_ranges`]. An error is left for `read_batch` to report.
    pub fn may_have_output_rows(mut self) -> bool {
        std::iter::from_fn(|| self.catch_panic(Self::filter_next_rows).transpose())
            .any(|batch| !batch.is_ok_and(|batch| batch.row_count == 0))
    }

    /// The Parquet crate panics on some malformed pages.
    fn catch_panic<T>(&mut self, decode: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        catch_unwind(AssertUnwindSafe(|| decode(self)))
            .unwrap_or_else(|_| Err(self.plan.file.report_corruption("a page could not be decoded")))
    }

    fn filter_next_rows(&mut self) -> Result<Option<PartialBatch>> {
        let Some((rows, evaluated)) = self.take_next_rows() else { return Ok(None) };
        let context = Arc::clone(&self.context);
        let definition = &context.definition;
        let columns = vec![None; definition.columns.len()];
        let mut batch = PartialBatch { row_count: rows.len(), rows, mask: None, evaluated, columns };
        // The threshold of a top-k soon rejects nearly every row, so only cheap conjuncts precede it.
        let is_cheap = |predicate: &&Predicate| {
            predicate.is_simple || definition.conjuncts[predicate.conjunct_index].column_indices.len() <= 1
        };
        let (cheap_predicates, costly_predicates) =
            context.predicates.split_at(context.predicates.iter().take_while(is_cheap).count());
        self.apply_predicates(cheap_predicates, &mut batch)?;
        if let Some(top_rows) = context
            .top_rows
            .as_ref()
            .map(Mutex::lock)
            .filter(|top_rows| top_rows.has_threshold() && batch.row_count > 0)
        {
            let key_columns = self.materialize_columns(&top_rows.column_indices, &mut batch)?;
            if let Some(candidates) = top_rows.select_candidates(key_columns, batch.row_count) {
                batch.drop_rejected_rows(candidates, definition)?;
            }
        }
        self.apply_predicates(costly_predicates, &mut batch)?;
        Ok(Some(batch))
    }

    fn complete_batch(&mut self, mut batch: PartialBatch) -> Result<RecordBatch> {
        let context = Arc::clone(&self.context);
        if batch.row_count == 0 {
            return Ok(context.empty_batch.clone());
        }
        self.has_output_rows = true;
        if let Some(mut top_rows) = context.top_rows.as_ref().map(Mutex::lock) {
            let key_columns = self.materialize_columns(&top_rows.column_indices, &mut batch)?;
            top_rows.record_emitted_rows(key_columns, batch.row_count)?;
        }
        let arrays = self.materialize_columns(&context.definition.projection, &mut batch)?;
        let options = RecordBatchOptions::new().with_row_count(Some(batch.row_count));
        Ok(RecordBatch::try_new_with_options(context.empty_batch.schema(), arrays, &options)?)
    }

    fn apply_predicates(&mut self, predicates: &[Predicate], batch: &mut PartialBatch) -> Result<()> {
        let satisfied = batch.evaluated;
        let mut predicates =
            predicates.iter().filter(|predicate| !satisfied.contains(predicate.conjunct_index)).peekable();
        let mut deferred: Option<BooleanBuffer> = None;
        while let Some(predicate) = predicates.next().filter(|_| batch.row_count > 0) {
            let results = self.evaluate_predicate(predicate, batch)?;
            let results = deferred.take().map_or_else(|| results.clone(), |deferred| &deferred & &results);
            batch.evaluated.insert(predicate.conjunct_index);
            let is_dense = || results.count_set_bits() * DEFERRAL_DENSITY_DIVISOR > batch.row_count;
            if predicates.peek().is_some_and(|next| next.is_simple) && is_dense() {
                deferred = Some(results);
            } else {
                batch.drop_rejected_rows(results, &self.context.definition)?;
            }
        }
        Ok(())
    }

    fn take_next_rows(&mut self) -> Option<(Range<usize>, ConjunctSet)> {
        let selected = self.plan.selection.get(self.selection_index)?;
        let start = self.next_row.max(selected.rows.start);
        self.next_row = selected.rows.end.min(start + self.batch_size);
        self.selection_index += usize::from(self.next_row == selected.rows.end);
        Some((start..self.next_row, selected.satisfied))
    }

    fn evaluate_predicate(&mut self, predicate: &Predicate, batch: &mut PartialBatch) -> Result<BooleanBuffer> {
        let context = Arc::clone(&self.context);
        let column_indices = &context.definition.conjuncts[predicate.conjunct_index].column_indices;
        if let [column_index] = column_indices[..]
            && let ColumnValues::Encoded(encoded) = self.decode_column(column_index, batch)?
            && let Some(entry_results) = self.evaluate_on_dictionary(predicate, encoded.get_dictionary())
        {
            return Ok(encoded.look_up_results(entry_results));
        }
        let arrays = self.materialize_columns(column_indices, batch)?;
        Ok(select_true_rows(&evaluate_on_arrays(&predicate.expression, arrays, batch.row_count)?))
    }

    fn evaluate_on_dictionary(&mut self, predicate: &Predicate, dictionary: &Arc<Dictionary>) -> Option<&EntryResults> {
        let cached = &mut self.dictionary_results[predicate.conjunct_index];
        if !cached.as_ref().is_some_and(|(known, _)| Arc::ptr_eq(known, dictionary)) {
            let predicate = &predicate.expression;
            let selected_row_count: usize = self.plan.selection.iter().map(|selected| selected.rows.len()).sum();
            let evaluate_entries = || {
                let entries = dictionary.list_entries();
                // An error may come from an entry that no remaining row uses, so only the rows can decide it.
                let results = evaluate_on_arrays(predicate, vec![Arc::clone(entries)], entries.len()).ok()?;
                Some(EntryResults::new(&select_true_rows(&results)))
            };
            let should_evaluate_entries =
                dictionary.get_null_index() as usize <= selected_row_count && !is_volatile(predicate);
            *cached = Some((Arc::clone(dictionary), should_evaluate_entries.then(evaluate_entries).flatten()));
        }
        cached.as_ref()?.1.as_ref()
    }

    fn materialize_columns(&mut self, column_indices: &[usize], batch: &mut PartialBatch) -> Result<Vec<ArrayRef>> {
        column_indices.iter().map(|&index| Ok(self.decode_column(index, batch)?.materialize_array()?)).collect()
    }

    fn decode_column<'a>(&mut self, column_index: usize, batch: &'a mut PartialBatch) -> Result<&'a mut ColumnValues> {
        let slot = &mut batch.columns[column_index];
        if let Some(values) = slot {
            return Ok(values);
        }
        let decoder = match self.decoders[column_index].take() {
            Some(decoder) => decoder,
            None => self.open_column(column_index)?,
        };
        let values = self.decoders[column_index].insert(decoder).decode_rows(batch.rows.clone(), batch.mask.as_ref());
        Ok(slot.insert(values.map_err(|error| self.report_column_error(column_index, error))?))
    }

    fn report_column_error(
        &self,
        column_index: usize,
        error: impl std::fmt::Display,
    ) -> datafusion::error::DataFusionError {
        let name = &self.context.definition.columns[column_index].name;
        self.plan
            .file
            .report_corruption(format!("column `{name}` of the row group at row {}: {error}", self.plan.first_row))
    }

    fn open_column(&self, column_index: usize) -> Result<Box<dyn ColumnDecoder>> {
        let column = &self.context.definition.columns[column_index];
        let (plan, file) = (&self.plan, &self.plan.file);
        if let Some((_, time)) = plan.constant_time.as_ref().filter(|(index, _)| *index == column_index) {
            return Ok(Box::new(ConstantDecoder::new(Arc::clone(time))));
        }
        let Some(stored_index) = file.stored_columns[column_index] else {
            return Ok(if let Some(column) = VirtualColumn::from_field_name(&column.name) {
                create_virtual_decoder(column, &self.context.definition.bucket, &file.file, plan.first_row)?
            } else {
                Box::new(ConstantDecoder::new(
                    column.parse_constant(file.file.get_partition_path()).map_err(convert_error)?,
                ))
            });
        };
        let create_source = |chunk: &ChunkPlan| ChunkSource {
            bytes: Arc::clone(&self.bytes),
            location: chunk.location.clone(),
            pages: chunk.pages.clone(),
            row_count: plan.row_count,
        };
        let stored = StoredColumn {
            layout: Arc::clone(&file.layout),
            column_index: stored_index,
            table_type: column.data_type.clone(),
            allows_rounding: column.is_declared,
            nested_constants: column.parse_nested_constants(file.file.get_partition_path()).map_err(convert_error)?,
            sources: plan.chunks[column_index].iter().map(create_source).collect(),
            selection: plan.selection.iter().map(|selected| selected.rows.clone()).collect(),
            batch_size: self.batch_size,
        };
        stored.create_decoder().map_err(|error| self.report_column_error(column_index, error))
    }
}
