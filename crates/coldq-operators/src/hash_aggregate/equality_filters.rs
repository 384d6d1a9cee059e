//! Evaluates many filters of the form `key = constant` with one look-up for each row. `PIVOT` has one for each column.

use coldq_fragment::{Expression, evaluate_expressions};
use coldq_functions::sort_by_group;
use datafusion::arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use datafusion::arrow::compute::take_arrays;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::logical_expr::{GroupsAccumulator, Operator};
use datafusion::physical_expr::expressions::{BinaryExpr, Literal};
use datafusion::physical_expr::split_conjunction;
use itertools::Itertools;
use parking_lot::Mutex;

use crate::key_table::{KeyTable, MISSING_KEY_ID};

/// Fewer comparisons are faster than a look-up.
const MIN_CONSTANT_COUNT: usize = 6;

/// Returns the keys and their constants, if `filter` is a conjunction of equalities.
fn parse_equalities(filter: &Expression) -> Option<(Vec<Expression>, Vec<ScalarValue>)> {
    let parse_equality = |conjunct: &Expression| {
        let comparison = conjunct.downcast_ref::<BinaryExpr>()?;
        let constant = comparison.right().downcast_ref::<Literal>()?.value();
        (matches!(comparison.op(), Operator::Eq | Operator::IsNotDistinctFrom) && !constant.is_null())
            .then(|| (Expression::clone(comparison.left()), constant.clone()))
    };
    split_conjunction(filter).into_iter().map(parse_equality).collect()
}

/// The functions whose filters compare the same keys.
pub(super) struct EqualityFilters {
    keys: Vec<Expression>,
    constants: Mutex<KeyTable>,
    argument_lists: Vec<Vec<Expression>>,
    /// For each such function, the identifier of its constants and the index of its arguments.
    members: Vec<Option<(usize, usize)>>,
    input_schema: SchemaRef,
}

impl EqualityFilters {
    /// Takes the arguments and the filter of each function.
    pub fn detect<'f>(
        functions: impl Iterator<Item = (&'f Vec<Expression>, Option<&'f Expression>)>,
        input_schema: SchemaRef,
    ) -> Result<Option<Self>> {
        let functions =
            functions.map(|(arguments, filter)| Some((arguments, parse_equalities(filter?)?))).collect_vec();
        let equalities = functions.iter().flatten().map(|(_, equalities)| equalities).unique();
        let candidates = equalities.map(|(keys, constants)| (keys, constants)).into_group_map().into_iter();
        let candidates = candidates.filter(|(_, rows)| rows.len() >= MIN_CONSTANT_COUNT);
        let Some((keys, rows)) = candidates.max_by_key(|(_, rows)| rows.len()) else { return Ok(None) };
        let mut table = KeyTable::try_new(&rows[0].iter().map(ScalarValue::data_type).collect_vec())?;
        let (mut argument_lists, mut members, mut key_ids) = (Vec::new(), Vec::new(), Vec::new());
        for function in &functions {
            let Some((arguments, (_, constants))) = function.as_ref().filter(|(_, equalities)| equalities.0 == *keys)
            else {
                members.push(None);
                continue;
            };
            table
                .insert_keys(&constants.iter().map(ScalarValue::to_array).collect::<Result<Vec<_>>>()?, &mut key_ids)?;
            if !argument_lists.contains(*arguments) {
                argument_lists.push(Vec::clone(arguments));
            }
            members.push(argument_lists.iter().position(|list| list == *arguments).map(|index| (key_ids[0], index)));
        }
        Ok(Some(Self { keys: keys.clone(), constants: Mutex::new(table), argument_lists, members, input_schema }))
    }

    pub fn has_function(&self, function_index: usize) -> bool {
        self.members[function_index].is_some()
    }

    /// Gives every accumulator all groups, whether or not it has had rows of them.
    pub fn resize_accumulators(
        &self,
        accumulators: &mut [Box<dyn GroupsAccumulator>],
        group_count: usize,
    ) -> Result<()> {
        let no_rows = RecordBatch::new_empty(SchemaRef::clone(&self.input_schema));
        for (accumulator, member) in std::iter::zip(accumulators, &self.members) {
            let Some((_, list_index)) = *member else { continue };
            accumulator.update_batch(
                &evaluate_expressions(&self.argument_lists[list_index], &no_rows)?,
                &[],
                None,
                group_count,
            )?;
        }
        Ok(())
    }

    /// Returns the bytes that [`Self::resize_accumulators`] adds for each group, if states are small.
    pub fn estimate_group_bytes(&self) -> usize {
        self.members.len() * size_of::<i128>()
    }

    pub fn update_accumulators(
        &self,
        accumulators: &mut [Box<dyn GroupsAccumulator>],
        batch: &RecordBatch,
        group_indices: &[usize],
        group_count: usize,
    ) -> Result<()> {
        let (mut constants, mut key_ids) = (self.constants.lock(), Vec::new());
        constants.find_keys(&evaluate_expressions(&self.keys, batch)?, &mut key_ids)?;
        let matches = key_ids.iter().zip(0..).filter(|&(&key_id, _)| key_id != MISSING_KEY_ID);
        let (matched_ids, rows): (Vec<_>, Vec<u32>) = matches.map(|(&key_id, row)| (key_id as u32, row)).unzip();
        let (rows, lengths) = sort_by_group(&matched_ids, rows, constants.get_key_count());
        let rows = UInt32Array::from(rows);
        let offsets = lengths.iter().scan(0, |end, length| Some(std::mem::replace(end, *end + length))).collect_vec();
        let groups = rows.values().iter().map(|&row| group_indices[row as usize]).collect_vec();
        let sort_arguments =
            |arguments: &Vec<_>| Ok(take_arrays(&evaluate_expressions(arguments, batch)?, &rows, None)?);
        let argument_lists = self.argument_lists.iter().map(sort_arguments).collect::<Result<Vec<Vec<ArrayRef>>>>()?;
        for (accumulator, member) in std::iter::zip(accumulators, &self.members) {
            let Some((key_id, list_index)) = member.filter(|&(key_id, _)| lengths[key_id] > 0) else { continue };
            let (offset, length) = (offsets[key_id], lengths[key_id]);
            let arguments = argument_lists[list_index].iter().map(|values| values.slice(offset, length)).collect_vec();
            accumulator.update_batch(&arguments, &groups[offset..offset + length], None, group_count)?;
        }
        Ok(())
    }
}
