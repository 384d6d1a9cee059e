//! Joins probe rows to a build side in memory.
//!
//! Every join type lists the pairs with equal keys and tests them with the join's filter. It then emits the pairs, or
//! only records which rows have one, and skips their further pairs. Probe rows with or without a pair follow their batch, and build rows the last one.

use std::sync::Arc;

use coldq_fragment::{BatchStream, Expression, evaluate_expressions};
use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions, UInt32Array, new_null_array};
use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{JoinSide, JoinType};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter, build_join_schema};
use futures::{StreamExt, TryStreamExt, stream};

use super::build_side::{KeyIndex, NO_MATCH, RowsByKey};
use super::comparison_bounds::ComparisonBounds;
use super::existence::{ExistenceSearch, SearchPosition};
use super::extremes::{ComparedOperand, ExtremeProbeRows};
use super::nearest::{NearestHint, NearestSearch};
use super::passes::Pass;
use super::runtime_filters::RuntimeFilters;
use crate::batches::{coalesce_batches, concatenate_batches, limit_taken_rows, split_into_batches};
use crate::spill::MemoryBudget;

pub(super) struct BuildInput {
    pub batches: Vec<RecordBatch>,
    pub budget: MemoryBudget,
    /// True if the probe side has the same keys in the same order, so that they need no look-up.
    pub has_probe_keys: bool,
    /// Set if these are only some of the build rows.
    pub pass: Option<Pass>,
}

pub(super) fn join_in_memory(
    join: &HashJoinExec,
    input: BuildInput,
    runtime_filters: &RuntimeFilters,
    context: Arc<TaskContext>,
) -> Result<BatchStream> {
    let join_type = *join.join_type();
    let build_rows = concatenate_batches(join.left().schema(), input.batches)?;
    if build_rows.num_rows() == 0
        && input.pass.is_none()
        && !matches!(join_type, JoinType::Right | JoinType::RightAnti | JoinType::Full)
    {
        return Ok(stream::empty().boxed());
    }
    let (build_keys, probe_keys): (Vec<_>, Vec<_>) = join.on().iter().cloned().unzip();
    let build_keys = evaluate_expressions(&build_keys, &build_rows)?;
    let (index, build_key_ids) = KeyIndex::build(&build_keys, join.null_equality())?;
    runtime_filters.set_keys(&build_keys, index.get_bitmap());

    let (_, join_columns) = build_join_schema(&join.left().schema(), &join.right().schema(), &join_type);
    let batch_size = limit_taken_rows(&build_rows, context.session_config().batch_size())?;
    // All passes must see the same probe batches.
    let has_wide_rows = batch_size < context.session_config().batch_size() && input.pass.is_none();
    let emits_pairs = matches!(join_type, JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full);
    let key_count = index.get_key_count();
    let hint = NearestHint::detect(join).filter(|hint| hint.has_right_build_side);
    let nearest_search =
        hint.map(|hint| NearestSearch::try_new(hint, &build_rows, &build_key_ids, key_count)).transpose()?;
    let needs_pairs = (emits_pairs || join.filter().is_some()) && nearest_search.is_none();
    let (mut rows_by_key, mut extreme_probe_rows) =
        (needs_pairs.then(|| RowsByKey::new(&build_key_ids, key_count)), None);
    if let Some(RowsByKey::Repeated { offsets, .. }) = &rows_by_key {
        match ComparedOperand::detect(join, offsets) {
            Some((JoinSide::Left, operand)) => {
                if let Some(key_ids) = operand.keep_extreme_rows(&build_rows, &build_key_ids)? {
                    rows_by_key = Some(RowsByKey::new(&key_ids, key_count));
                }
            }
            other => extreme_probe_rows = other.map(|(_, operand)| ExtremeProbeRows::new(operand, offsets)),
        }
    }
    let comparison_bounds = match (join.filter(), &rows_by_key) {
        (Some(filter), Some(RowsByKey::Repeated { offsets, row_indices })) if extreme_probe_rows.is_none() => {
            ComparisonBounds::list_for_filter(filter, &build_rows, offsets, row_indices)?
        }
        _ => Vec::new(),
    };
    let (rows_by_key, existence_search) = match rows_by_key {
        Some(RowsByKey::Repeated { offsets, row_indices }) if !emits_pairs => {
            (None, Some(ExistenceSearch::new(offsets, row_indices)))
        }
        rows_by_key => (rows_by_key, None),
    };
    let prober = Prober {
        rows_by_key,
        existence_search,
        nearest_search,
        extreme_probe_rows,
        comparison_bounds,
        are_build_rows_matched: vec![false; build_rows.num_rows()],
        are_keys_matched: vec![false; key_count],
        key_source: if input.has_probe_keys {
            KeySource::BuildRows(0)
        } else {
            KeySource::Index(Box::new(index), probe_keys)
        },
        build_key_ids,
        build_rows,
        join_type,
        emits_pairs,
        filter: join.filter().cloned(),
        output_columns: match &join.projection {
            Some(projection) => projection.iter().map(|&index| join_columns[index].clone()).collect(),
            None => join_columns,
        },
        schema: join.schema(),
        batch_size,
        pass: input.pass,
        _budget: input.budget,
    };
    let mut probe_batches = join.right().execute(0, context)?.boxed();
    if has_wide_rows {
        probe_batches = probe_batches.map_ok(move |rows| split_into_batches(rows, batch_size)).try_flatten().boxed();
    }
    let no_probe_rows = RecordBatch::new_empty(join.right().schema());
    let state = (prober, probe_batches.fuse(), Step::ReadBatch);
    let batches = stream::try_unfold(state, move |(mut prober, mut probe_batches, step)| {
        let no_probe_rows = no_probe_rows.clone();
        async move {
            let (pairs, probe_rows, next_step) = match step {
                Step::ReadBatch if let Some((batch, key_ids)) = prober.take_due_rows()? => {
                    prober.join_next_rows(prober.create_cursor(batch, key_ids)?)?
                }
                Step::ReadBatch => match probe_batches.try_next().await? {
                    Some(batch) => {
                        let cursor = prober.start_batch(batch)?;
                        prober.join_next_rows(cursor)?
                    }
                    None => match prober.extreme_probe_rows.as_mut().map_or(Ok(None), ExtremeProbeRows::take_rows)? {
                        Some((batch, key_ids)) => prober.join_next_rows(prober.create_cursor(batch, key_ids)?)?,
                        None => (Pairs::default(), no_probe_rows, Step::EmitBuildRows(prober.select_build_rows())),
                    },
                },
                Step::Join(cursor) => prober.join_next_rows(cursor)?,
                Step::EmitProbeRows(cursor) => (prober.select_probe_rows(&cursor), cursor.batch, Step::ReadBatch),
                Step::EmitBuildRows(indices) if indices.is_empty() => return Ok(None),
                Step::EmitBuildRows(indices) => {
                    let row_count = indices.len().min(batch_size);
                    let pairs = Pairs { row_count, build: Rows::Some(indices.slice(0, row_count)), probe: Rows::Null };
                    (pairs, no_probe_rows, Step::EmitBuildRows(indices.slice(row_count, indices.len() - row_count)))
                }
            };
            let output = prober.take_columns(&pairs, &probe_rows, &prober.output_columns, &prober.schema)?;
            Ok(Some((output, (prober, probe_batches, next_step))))
        }
    });
    Ok(coalesce_batches(batches.boxed(), join.schema(), batch_size))
}

enum Step {
    ReadBatch,
    Join(Cursor),
    EmitProbeRows(Cursor),
    EmitBuildRows(UInt32Array),
}

enum KeySource {
    Index(Box<KeyIndex>, Vec<Expression>),
    /// The next probe row has the key of the build row with this index.
    BuildRows(usize),
}

/// The position in one probe batch. A row with many matches spans several output batches.
struct Cursor {
    batch: RecordBatch,
    key_ids: Vec<u32>,
    position: SearchPosition,
    /// For the output batches of `batch`.
    batch_size: usize,
    /// Empty unless the join has a filter and emits probe rows by whether they have a pair.
    are_rows_matched: Vec<bool>,
}

/// The rows that one side contributes to a batch.
#[derive(Default)]
enum Rows {
    /// Each row once, in order.
    All,
    Some(UInt32Array),
    #[default]
    Null,
}

impl Rows {
    fn from_selection(is_selected: &BooleanBuffer) -> Self {
        match is_selected.count_set_bits() == is_selected.len() {
            true => Self::All,
            false => Self::Some(list_set_indices(is_selected)),
        }
    }

    /// Maps each of `row_count` rows, given its index on its side.
    fn map_indices(&self, row_count: usize, map_index: impl FnMut(u32) -> u32) -> Vec<u32> {
        match self {
            Self::Some(indices) => indices.values().iter().copied().map(map_index).collect(),
            _ => (0..row_count as u32).map(map_index).collect(),
        }
    }

    fn mark_rows(&self, are_rows_matched: &mut [bool]) {
        match self {
            Self::All => are_rows_matched.fill(true),
            Self::Some(indices) => indices.values().iter().for_each(|&index| are_rows_matched[index as usize] = true),
            Self::Null => {}
        }
    }

    fn select_rows(&self, selected: &UInt32Array) -> Self {
        Self::Some(match self {
            Self::Some(indices) => selected.unary(|index| indices.values()[index as usize]),
            _ => selected.clone(),
        })
    }
}

fn list_set_indices(bits: &BooleanBuffer) -> UInt32Array {
    let mut indices = Vec::with_capacity(bits.count_set_bits());
    indices.extend(bits.set_indices_u32());
    indices.into()
}

#[derive(Default)]
struct Pairs {
    row_count: usize,
    build: Rows,
    probe: Rows,
}

impl Pairs {
    fn select_pairs(&self, selected: &UInt32Array) -> Self {
        Self {
            row_count: selected.len(),
            build: self.build.select_rows(selected),
            probe: self.probe.select_rows(selected),
        }
    }
}

struct Prober {
    build_rows: RecordBatch,
    build_key_ids: Vec<u32>,
    key_source: KeySource,
    /// `None` if the keys alone decide the output, as in a semi join without a filter.
    rows_by_key: Option<RowsByKey>,
    /// Replaces `rows_by_key` in a semi or anti join whose build side repeats a key.
    existence_search: Option<ExistenceSearch>,
    /// Replaces `rows_by_key` in a join that needs only the nearest pairs.
    nearest_search: Option<NearestSearch>,
    extreme_probe_rows: Option<ExtremeProbeRows>,
    comparison_bounds: Vec<ComparisonBounds>,
    are_build_rows_matched: Vec<bool>,
    /// Replaces `are_build_rows_matched` if there is no filter.
    are_keys_matched: Vec<bool>,
    join_type: JoinType,
    emits_pairs: bool,
    filter: Option<JoinFilter>,
    output_columns: Vec<ColumnIndex>,
    schema: SchemaRef,
    batch_size: usize,
    pass: Option<Pass>,
    _budget: MemoryBudget,
}

impl Prober {
    fn emits_build_rows(&self) -> bool {
        matches!(self.join_type, JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti | JoinType::Full)
    }

    /// Without a filter, an outer join pads its unmatched probe rows in place.
    fn pads_in_place(&self) -> bool {
        matches!(self.join_type, JoinType::Right | JoinType::Full) && self.filter.is_none() && self.pass.is_none()
    }

    fn emits_probe_rows(&self) -> bool {
        matches!(self.join_type, JoinType::Right | JoinType::RightSemi | JoinType::RightAnti | JoinType::Full)
            && !self.pads_in_place()
    }

    fn start_batch(&mut self, batch: RecordBatch) -> Result<Cursor> {
        let mut key_ids = match &mut self.key_source {
            KeySource::Index(index, keys) => index.find_key_ids(&evaluate_expressions(&*keys, &batch)?)?,
            KeySource::BuildRows(row_index) => {
                *row_index += batch.num_rows();
                self.build_key_ids[*row_index - batch.num_rows()..*row_index].to_vec()
            }
        };
        for bounds in &self.comparison_bounds {
            bounds.skip_failing_rows(&batch, &mut key_ids)?;
        }
        if let Some(rows) = &mut self.extreme_probe_rows {
            rows.defer_rows(&batch, &mut key_ids)?;
        }
        if self.emits_build_rows() && self.filter.is_none() {
            for &key_id in key_ids.iter().filter(|&&key_id| key_id != NO_MATCH) {
                self.are_keys_matched[key_id as usize] = true;
            }
        }
        if let Some(search) = &mut self.nearest_search {
            search.start_batch(&batch, &key_ids)?;
        }
        self.create_cursor(batch, key_ids)
    }

    /// Returns the deferred probe rows if their test is due. The call after that test updates the keys to defer.
    fn take_due_rows(&mut self) -> Result<Option<(RecordBatch, Vec<u32>)>> {
        let Some(extremes) = self.extreme_probe_rows.as_mut().filter(|rows| rows.is_test_due()) else {
            return Ok(None);
        };
        let rows = extremes.take_rows()?;
        if rows.is_none() {
            extremes.remove_matched_keys(&self.build_key_ids, &self.are_build_rows_matched);
        }
        Ok(rows)
    }

    fn create_cursor(&self, batch: RecordBatch, key_ids: Vec<u32>) -> Result<Cursor> {
        let has_flags = self.emits_probe_rows() && self.filter.is_some();
        let are_rows_matched = vec![false; if has_flags { key_ids.len() } else { 0 }];
        let batch_size = limit_taken_rows(&batch, self.batch_size)?;
        Ok(Cursor { batch, key_ids, batch_size, position: SearchPosition::default(), are_rows_matched })
    }

    fn join_next_rows(&mut self, mut cursor: Cursor) -> Result<(Pairs, RecordBatch, Step)> {
        let mut pairs = match &self.rows_by_key {
            None => self.list_undecided_pairs(&mut cursor),
            Some(RowsByKey::Identity) => self.list_single_matches(&mut cursor, |key_id| key_id),
            Some(RowsByKey::Unique(rows)) => self.list_single_matches(&mut cursor, |key_id| rows[key_id as usize]),
            Some(RowsByKey::Repeated { offsets, row_indices }) => self.list_matches(&mut cursor, offsets, row_indices),
        };
        if let Some(filter) = self.filter.as_ref().filter(|_| pairs.row_count > 0) {
            pairs = self.filter_pairs(pairs, &cursor.batch, filter)?;
            if let (Some(search), Rows::Some(build), Rows::Some(probe)) =
                (&mut self.nearest_search, &pairs.build, &pairs.probe)
            {
                let is_nearest = |index| search.record_match(build.value(index), probe.value(index));
                pairs =
                    pairs.select_pairs(&list_set_indices(&BooleanBuffer::collect_bool(pairs.row_count, is_nearest)));
            }
            if self.emits_build_rows() {
                pairs.build.mark_rows(&mut self.are_build_rows_matched);
            }
            if self.emits_probe_rows() {
                pairs.probe.mark_rows(&mut cursor.are_rows_matched);
            }
        }
        let probe_rows = cursor.batch.clone();
        let next_step = match cursor.position.row_index < cursor.key_ids.len() {
            true => Step::Join(cursor),
            false if self.emits_probe_rows() => Step::EmitProbeRows(cursor),
            false => Step::ReadBatch,
        };
        Ok((if self.emits_pairs { pairs } else { Pairs::default() }, probe_rows, next_step))
    }

    /// Returns the next pairs that may change the output of a semi or anti join, or be the nearest of their probe row.
    fn list_undecided_pairs(&mut self, cursor: &mut Cursor) -> Pairs {
        let Cursor { key_ids, position, batch_size, are_rows_matched, .. } = cursor;
        if let Some(search) = &mut self.nearest_search {
            let (build, probe) = search.list_pairs(*batch_size);
            position.row_index = if search.is_batch_finished() { key_ids.len() } else { 0 };
            return Pairs { row_count: build.len(), build: Rows::Some(build.into()), probe: Rows::Some(probe.into()) };
        }
        let emits_build_rows = self.emits_build_rows();
        let Some(search) = &mut self.existence_search else {
            position.row_index = key_ids.len();
            return Pairs::default();
        };
        let (build, probe) = match emits_build_rows {
            true => search.list_pairs_of_build_rows(key_ids, position, &self.are_build_rows_matched, *batch_size),
            false => search.list_pairs_of_probe_rows(key_ids, position, are_rows_matched, *batch_size),
        };
        Pairs { row_count: build.len(), build: Rows::Some(build.into()), probe: Rows::Some(probe.into()) }
    }

    /// Returns the pairs of a whole batch in which each row has at most one.
    fn list_single_matches(&self, cursor: &mut Cursor, get_build_row: impl Fn(u32) -> u32) -> Pairs {
        let key_ids = &cursor.key_ids;
        cursor.position.row_index = key_ids.len();
        let is_matched = BooleanBuffer::collect_bool(key_ids.len(), |index| key_ids[index] != NO_MATCH);
        if self.pads_in_place() {
            let indices = key_ids.iter().map(|&key_id| if key_id == NO_MATCH { 0 } else { get_build_row(key_id) });
            let nulls = Some(NullBuffer::new(is_matched)).filter(|nulls| nulls.null_count() > 0);
            let build = Rows::Some(UInt32Array::new(indices.collect(), nulls));
            return Pairs { row_count: key_ids.len(), build, probe: Rows::All };
        }
        let probe = Rows::from_selection(&is_matched);
        let indices = probe.map_indices(key_ids.len(), |row_index| get_build_row(key_ids[row_index as usize]));
        Pairs { row_count: indices.len(), build: Rows::Some(indices.into()), probe }
    }

    /// Returns the next pairs, fewer than twice the batch size.
    fn list_matches(&self, cursor: &mut Cursor, offsets: &[u32], row_indices: &[u32]) -> Pairs {
        let unmatched_rows = if self.pads_in_place() { &[NO_MATCH][..] } else { &[] };
        let (mut build_indices, mut probe_indices) =
            (Vec::with_capacity(cursor.batch_size + 64), Vec::with_capacity(cursor.batch_size + 64));
        let (mut row_index, mut match_index) = (cursor.position.row_index, cursor.position.match_index);
        while row_index < cursor.key_ids.len() && build_indices.len() < cursor.batch_size {
            let matches = match cursor.key_ids[row_index] {
                NO_MATCH => unmatched_rows,
                key_id => &row_indices[offsets[key_id as usize] as usize..offsets[key_id as usize + 1] as usize],
            };
            let end_index = matches.len().min(match_index + cursor.batch_size);
            for &build_index in &matches[match_index..end_index] {
                build_indices.push(build_index);
                probe_indices.push(row_index as u32);
            }
            (row_index, match_index) =
                if end_index == matches.len() { (row_index + 1, 0) } else { (row_index, end_index) };
        }
        (cursor.position.row_index, cursor.position.match_index) = (row_index, match_index);
        let row_count = build_indices.len();
        let build_indices = match self.pads_in_place() {
            true => build_indices.into_iter().map(|index| (index != NO_MATCH).then_some(index)).collect(),
            false => build_indices.into(),
        };
        Pairs { row_count, build: Rows::Some(build_indices), probe: Rows::Some(probe_indices.into()) }
    }

    fn filter_pairs(&self, pairs: Pairs, probe_rows: &RecordBatch, filter: &JoinFilter) -> Result<Pairs> {
        let candidates = self.take_columns(&pairs, probe_rows, filter.column_indices(), filter.schema())?;
        let results = filter.expression().evaluate(&candidates)?.into_array(pairs.row_count)?;
        let selected = match (results.as_boolean_opt(), results.logical_nulls()) {
            (Some(results), Some(nulls)) => list_set_indices(&(results.values() & nulls.inner())),
            (Some(results), None) => list_set_indices(results.values()),
            (None, _) => return Ok(Pairs::default()),
        };
        Ok(pairs.select_pairs(&selected))
    }

    /// Returns the probe rows that are emitted without a build row, once all their pairs are known.
    fn select_probe_rows(&self, cursor: &Cursor) -> Pairs {
        let row_count = cursor.key_ids.len();
        let is_matched = match self.filter {
            Some(_) => BooleanBuffer::collect_bool(row_count, |index| cursor.are_rows_matched[index]),
            None => BooleanBuffer::collect_bool(row_count, |index| cursor.key_ids[index] != NO_MATCH),
        };
        let Some(is_matched) =
            self.pass.iter().try_fold(is_matched, |is_matched, pass| pass.combine_matches(is_matched))
        else {
            return Pairs::default();
        };
        let is_selected = if self.join_type == JoinType::RightSemi { is_matched } else { !&is_matched };
        Pairs { row_count: is_selected.count_set_bits(), build: Rows::Null, probe: Rows::from_selection(&is_selected) }
    }

    /// Returns the build rows that are emitted without a probe row, after the last batch.
    fn select_build_rows(&self) -> UInt32Array {
        let is_matched = |row_index: usize| match self.filter {
            Some(_) => self.are_build_rows_matched[row_index],
            None => self.are_keys_matched.get(self.build_key_ids[row_index] as usize) == Some(&true),
        };
        let row_count = if self.emits_build_rows() { self.build_rows.num_rows() } else { 0 };
        let is_semi_join = self.join_type == JoinType::LeftSemi;
        list_set_indices(&BooleanBuffer::collect_bool(row_count, |row_index| is_matched(row_index) == is_semi_join))
    }

    fn take_columns(
        &self,
        pairs: &Pairs,
        probe_rows: &RecordBatch,
        columns: &[ColumnIndex],
        schema: &SchemaRef,
    ) -> Result<RecordBatch> {
        if pairs.row_count == 0 {
            return Ok(RecordBatch::new_empty(Arc::clone(schema)));
        }
        let take_column = |column: &ColumnIndex| -> Result<ArrayRef> {
            let (values, rows) = match column.side {
                JoinSide::Left => (self.build_rows.column(column.index), &pairs.build),
                _ => (probe_rows.column(column.index), &pairs.probe),
            };
            Ok(match rows {
                Rows::All => Arc::clone(values),
                Rows::Some(indices) if !values.is_empty() => take(values, indices, None)?,
                _ => new_null_array(values.data_type(), pairs.row_count),
            })
        };
        let columns = columns.iter().map(take_column).collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(pairs.row_count));
        Ok(RecordBatch::try_new_with_options(Arc::clone(schema), columns, &options)?)
    }
}
