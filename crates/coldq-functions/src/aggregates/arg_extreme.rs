//! `arg_min` and `arg_max`: the value of the row with the best key.
//!
//! The arguments are `(value, key)` or `(value, key, tie breakers.., sort options)`. The key is a `BIGINT`, and decides
//! nearly every comparison; tie breakers of any type are compared only between equal keys. Values and tie breakers stay
//! in their input arrays: a group holds only the position of its best row, and the arrays are compacted once they are
//! mostly unreferenced.

use std::cmp::Ordering;
use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, DynComparator, Int64Array, UInt32Array, make_comparator, new_null_array,
};
use datafusion::arrow::compute::{SortOptions, interleave, take_arrays};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};

use super::{
    Definition, compact_strings, convert_rows_to_states, convert_to_scalars, get_constant, get_types, has_long_runs,
    iterate_runs, prefetch_states, select_rows,
};
use crate::kernels::list::decode_sort_options;

const VALUE: usize = 0;
const KEY: usize = 1;
const FIRST_TIE_BREAKER: usize = 2;

/// Rows with a NULL key are skipped; the binder gives a key to NULLs that must take part. Among equal rows, `arg_min`
/// keeps the first that it sees and `arg_max` the last.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ArgExtreme {
    pub is_max: bool,
    pub skips_null_values: bool,
}

impl ArgExtreme {
    pub(super) const VARIANTS: [(&str, Self); 4] = [
        ("arg_min", Self { is_max: false, skips_null_values: true }),
        ("arg_max", Self { is_max: true, skips_null_values: true }),
        ("arg_min_null", Self { is_max: false, skips_null_values: false }),
        ("arg_max_null", Self { is_max: true, skips_null_values: false }),
    ];

    pub fn get_name(self) -> &'static str {
        Self::VARIANTS.iter().find(|(_, variant)| *variant == self).expect("every variant has a name").0
    }
}

impl Definition for ArgExtreme {
    fn get_return_type(&self, argument_types: &[DataType]) -> DataType {
        argument_types[VALUE].clone()
    }

    fn get_state_types(&self, argument_types: &[DataType]) -> Vec<DataType> {
        argument_types[..FIRST_TIE_BREAKER.max(argument_types.len() - 1)].to_vec()
    }

    fn create_grouped(&self, call: &AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(GroupedExtreme::new(Ranking::from_call(*self, call)?)))
    }

    fn create_single(&self, call: &AccumulatorArgs, is_sliding: bool) -> Result<Box<dyn Accumulator>> {
        let ranking = Ranking::from_call(*self, call)?;
        Ok(Box::new(SingleExtreme {
            ranking,
            is_sliding,
            candidates: VecDeque::new(),
            added_row_count: 0,
            retracted_row_count: 0,
        }))
    }
}

#[derive(Debug, Clone)]
struct Ranking {
    variant: ArgExtreme,
    tie_options: Vec<SortOptions>,
    /// One row of NULLs, with the columns of the state.
    empty_row: Vec<ArrayRef>,
}

impl Ranking {
    fn from_call(variant: ArgExtreme, call: &AccumulatorArgs) -> Result<Self> {
        let state_types = variant.get_state_types(&get_types(call.expr_fields));
        let mut tie_options = Vec::new();
        if let Some(flags) = call.exprs.get(state_types.len()) {
            tie_options.extend(
                get_constant(flags)?.to_string().bytes().map(|digit| decode_sort_options((digit - b'0').into())),
            );
        }
        Ok(Self {
            variant,
            tie_options,
            empty_row: state_types.iter().map(|data_type| new_null_array(data_type, 1)).collect(),
        })
    }

    /// Whether a later row replaces the best one so far, given how it compares with it.
    #[inline]
    fn is_better(&self, ordering: Ordering) -> bool {
        ordering.is_lt() != self.variant.is_max
    }

    fn create_tie_comparator(&self, left: &[ArrayRef], right: &[ArrayRef]) -> Result<DynComparator> {
        let columns = left[FIRST_TIE_BREAKER..].iter().zip(&right[FIRST_TIE_BREAKER..]).zip(&self.tie_options);
        let comparators: Vec<_> =
            columns.map(|((left, right), options)| make_comparator(left, right, *options)).collect::<Result<_, _>>()?;
        Ok(Box::new(move |left, right| {
            comparators
                .iter()
                .map(|compare| compare(left, right))
                .find(|ordering| ordering.is_ne())
                .unwrap_or(Ordering::Equal)
        }))
    }

    /// Returns the best of `rows`, which are in one batch.
    #[inline]
    fn find_best_row(
        &self,
        rows: impl Iterator<Item = usize>,
        keys: &[i64],
        compare_ties: &DynComparator,
    ) -> Option<usize> {
        let select = |best: (i64, usize), candidate: (i64, usize)| {
            let ordering =
                if candidate.0 == best.0 { compare_ties(candidate.1, best.1) } else { candidate.0.cmp(&best.0) };
            if self.is_better(ordering) { candidate } else { best }
        };
        rows.map(|row| (keys[row], row)).reduce(select).map(|(_, row)| row)
    }

    /// Like [`Self::find_best_row`], but most rows are compared in blocks, without a branch.
    fn find_best_in_run(&self, run: Range<usize>, keys: &[i64], compare_ties: &DynComparator) -> usize {
        // With inverted bits, the smallest key is the largest.
        let mask = if self.variant.is_max { 0 } else { -1 };
        let (blocks, _) = keys[run.clone()].as_chunks::<16>();
        let (mut best_key, mut best_rows) = (i64::MIN, run.start..run.start);
        for (start, block) in (run.start..).step_by(16).zip(blocks) {
            let key = block.iter().fold(i64::MIN, |best_key, key| best_key.max(key ^ mask));
            if key >= best_key {
                best_rows = if key > best_key { start } else { best_rows.start }..start + 16;
                best_key = key;
            }
        }
        let rows = best_rows.filter(|&row| keys[row] == best_key ^ mask).chain(run.start + 16 * blocks.len()..run.end);
        self.find_best_row(rows, keys, compare_ties).expect("a row has the best key")
    }

    /// Returns the arguments in which a NULL disqualifies the row.
    fn get_required_arguments<'a>(&self, arguments: &'a [ArrayRef]) -> &'a [ArrayRef] {
        &arguments[if self.variant.skips_null_values { VALUE } else { KEY }..=KEY]
    }
}

fn get_keys(arguments: &[ArrayRef]) -> &[i64] {
    arguments[KEY].as_primitive::<Int64Type>().values()
}

/// Batches are compacted once they hold this many rows, and four for each group.
const MIN_COMPACTION_ROW_COUNT: usize = 1 << 16;
/// Even a few retained strings keep the buffers of their batch alive.
const MAX_BATCH_COUNT: usize = 32;

/// The default, in the first batch, stands for no row.
#[derive(Debug, Clone, Copy, Default)]
struct BestRow {
    key: i64,
    batch_index: u32,
    row_index: u32,
}

/// The rows of one batch, and the best rows that they may replace.
struct CandidateRows<'a> {
    groups: &'a mut [BestRow],
    group_indices: &'a [usize],
    keys: &'a [i64],
    batch_index: u32,
    is_max: bool,
}

impl CandidateRows<'_> {
    /// Returns the groups whose best row is now one of `rows`.
    fn offer_rows(
        self,
        rows: impl ExactSizeIterator<Item = usize>,
        wins_tie: &mut dyn FnMut(usize, BestRow) -> bool,
    ) -> Vec<u32> {
        let Self { groups, group_indices, keys, batch_index, is_max } = self;
        let (mut changed_groups, mut changed_count) = (vec![0; rows.len()], 0);
        for row in rows {
            let (group, key) = (group_indices[row], keys[row]);
            let best = &mut groups[group];
            if best.batch_index == 0 || if key == best.key { wins_tie(row, *best) } else { (key > best.key) == is_max }
            {
                changed_groups[changed_count] = group as u32;
                changed_count += usize::from(best.batch_index != batch_index);
                *best = BestRow { key, batch_index, row_index: row as u32 };
            }
        }
        changed_groups.truncate(changed_count);
        changed_groups
    }
}

struct GroupedExtreme {
    ranking: Ranking,
    groups: Vec<BestRow>,
    /// The columns of the state, for each batch that a group may refer to. The first is the empty row.
    batches: Vec<Vec<ArrayRef>>,
    retained_row_count: usize,
    retained_bytes: usize,
}

impl GroupedExtreme {
    fn new(ranking: Ranking) -> Self {
        Self {
            batches: vec![ranking.empty_row.clone()],
            ranking,
            groups: Vec::new(),
            retained_row_count: 0,
            retained_bytes: 0,
        }
    }

    fn gather_rows(&self, groups: &[BestRow]) -> Result<Vec<ArrayRef>> {
        let positions: Vec<_> =
            groups.iter().map(|best| (best.batch_index as usize, best.row_index as usize)).collect();
        let gather_column = |column: usize| -> Result<ArrayRef> {
            if column == KEY {
                return Ok(Arc::new(
                    groups.iter().map(|best| (best.batch_index > 0).then_some(best.key)).collect::<Int64Array>(),
                ));
            }
            let arrays: Vec<&dyn Array> = self.batches.iter().map(|batch| batch[column].as_ref()).collect();
            Ok(compact_strings(interleave(&arrays, &positions)?))
        };
        (0..self.ranking.empty_row.len()).map(gather_column).collect()
    }

    fn retain_batch(&mut self, columns: Vec<ArrayRef>) -> Result<()> {
        self.retained_row_count += columns[KEY].len();
        for column in &columns {
            // Views of a dictionary's strings share one buffer, but compacting or emitting them copies each.
            let copied_bytes = match column.data_type() {
                DataType::Utf8View => column.as_string_view().total_buffer_bytes_used(),
                DataType::BinaryView => column.as_binary_view().total_buffer_bytes_used(),
                _ => 0,
            };
            self.retained_bytes += column.to_data().get_slice_memory_size()?.max(copied_bytes);
        }
        self.batches.push(columns);
        Ok(())
    }

    fn compact_batches(&mut self) -> Result<()> {
        let columns = self.gather_rows(&self.groups)?;
        self.batches.truncate(1);
        (self.retained_row_count, self.retained_bytes) = (0, 0);
        for (row_index, best) in self.groups.iter_mut().enumerate().filter(|(_, best)| best.batch_index > 0) {
            (best.batch_index, best.row_index) = (1, row_index as u32);
        }
        self.retain_batch(columns)
    }
}

impl GroupsAccumulator for GroupedExtreme {
    fn update_batch(
        &mut self,
        arguments: &[ArrayRef],
        group_indices: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.groups.resize(group_count, BestRow::default());
        prefetch_states(&self.groups, group_indices);
        let mut columns = arguments[..self.ranking.empty_row.len()].to_vec();
        let (ranking, groups, keys) = (&self.ranking, &mut self.groups[..], get_keys(arguments));
        let (batches, batch_index) = (&self.batches, self.batches.len() as u32);
        let own_comparator = ranking.create_tie_comparator(arguments, arguments)?;
        // Comparators with earlier batches are created at the first tie with one of their rows.
        let mut comparators: HashMap<u32, DynComparator> = HashMap::new();
        let mut wins_tie = |row: usize, best: BestRow| {
            if ranking.tie_options.is_empty() || best.batch_index == batch_index {
                return ranking.is_better(own_comparator(row, best.row_index as usize));
            }
            let create_comparator = || {
                ranking
                    .create_tie_comparator(arguments, &batches[best.batch_index as usize])
                    .expect("`own_comparator` has the same types")
            };
            let compare_ties = comparators.entry(best.batch_index).or_insert_with(create_comparator);
            ranking.is_better(compare_ties(row, best.row_index as usize))
        };
        let candidates: Option<Vec<usize>> = match select_rows(ranking.get_required_arguments(arguments), filter) {
            Some(selection) => Some(selection.valid_indices().collect()),
            None => has_long_runs(group_indices).then(|| {
                iterate_runs(group_indices).map(|run| ranking.find_best_in_run(run, keys, &own_comparator)).collect()
            }),
        };
        let offer = CandidateRows { groups, group_indices, keys, batch_index, is_max: ranking.variant.is_max };
        let changed_groups = match candidates {
            Some(rows) => offer.offer_rows(rows.into_iter(), &mut wins_tie),
            None => offer.offer_rows(0..keys.len(), &mut wins_tie),
        };
        if changed_groups.is_empty() {
            return Ok(());
        }
        // Retaining only the best rows lets the next batch reuse the memory of this one, which is in the cache.
        if 2 * changed_groups.len() < keys.len() {
            let renumber_row = |(new_index, &group): (u32, &u32)| {
                std::mem::replace(&mut self.groups[group as usize].row_index, new_index)
            };
            let row_indices = UInt32Array::from_iter_values((0..).zip(&changed_groups).map(renumber_row));
            columns = take_arrays(&columns, &row_indices, None)?;
        }
        self.retain_batch(columns)?;
        let is_sparse = self.retained_row_count > MIN_COMPACTION_ROW_COUNT.max(4 * group_count);
        if is_sparse || self.batches.len() > MAX_BATCH_COUNT + group_count / MAX_BATCH_COUNT {
            self.compact_batches()?;
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], group_indices: &[usize], group_count: usize) -> Result<()> {
        self.update_batch(states, group_indices, None, group_count)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let groups = emit_to.take_needed(&mut self.groups);
        let state = self.gather_rows(&groups)?;
        if self.groups.is_empty() {
            *self = Self::new(self.ranking.clone());
        }
        Ok(state)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        Ok(self.state(emit_to)?.swap_remove(VALUE))
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        convert_rows_to_states(Self::new(self.ranking.clone()), values, filter)
    }

    fn size(&self) -> usize {
        self.groups.capacity() * size_of::<BestRow>() + self.retained_bytes
    }
}

/// Finds the best row of one group. As a sliding window it keeps every row that no later row beats.
#[derive(Debug)]
struct SingleExtreme {
    ranking: Ranking,
    is_sliding: bool,
    /// The number and the columns of each candidate row, best first.
    candidates: VecDeque<(usize, Vec<ArrayRef>)>,
    added_row_count: usize,
    retracted_row_count: usize,
}

impl SingleExtreme {
    fn offer_row(&mut self, arguments: &[ArrayRef], row: usize) -> Result<()> {
        while let Some((_, last)) = self.candidates.back() {
            let ordering = match get_keys(arguments)[row].cmp(&get_keys(last)[0]) {
                Ordering::Equal => self.ranking.create_tie_comparator(arguments, last)?(row, 0),
                ordering => ordering,
            };
            if !self.ranking.is_better(ordering) {
                break;
            }
            self.candidates.pop_back();
        }
        if self.is_sliding || self.candidates.is_empty() {
            let columns = arguments[..self.ranking.empty_row.len()].iter().map(|column| column.slice(row, 1));
            self.candidates.push_back((self.added_row_count + row, columns.collect()));
        }
        Ok(())
    }

    fn get_best_row(&self) -> &[ArrayRef] {
        self.candidates.front().map_or(&self.ranking.empty_row, |(_, columns)| columns)
    }
}

impl Accumulator for SingleExtreme {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        let selection = select_rows(self.ranking.get_required_arguments(arguments), None);
        let mut rows =
            (0..arguments[KEY].len()).filter(|&row| selection.as_ref().is_none_or(|rows| rows.is_valid(row)));
        if self.is_sliding {
            rows.try_for_each(|row| self.offer_row(arguments, row))?;
        } else if let Some(row) = self.ranking.find_best_row(
            rows,
            get_keys(arguments),
            &self.ranking.create_tie_comparator(arguments, arguments)?,
        ) {
            self.offer_row(arguments, row)?;
        }
        self.added_row_count += arguments[KEY].len();
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn retract_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        self.retracted_row_count += arguments[KEY].len();
        while self.candidates.pop_front_if(|(number, _)| *number < self.retracted_row_count).is_some() {}
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        self.is_sliding
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        convert_to_scalars(self.get_best_row())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.get_best_row()[VALUE], 0)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.candidates.capacity() * size_of::<(usize, Vec<ArrayRef>)>()
    }
}
