//! `count`: DataFusion's, with a grouped accumulator that adds whole runs of one group at once.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array};
use datafusion::arrow::datatypes::{DataType, FieldRef, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::count;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature};

use super::{convert_rows_to_states, has_long_runs, iterate_runs, prefetch_states, select_rows};

#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Count(count::Count);

impl AggregateUDFImpl for Count {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        self.0.return_type(argument_types)
    }

    fn is_nullable(&self) -> bool {
        false
    }

    fn default_value(&self, data_type: &DataType) -> Result<ScalarValue> {
        self.0.default_value(data_type)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(call)
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.accumulator(call)
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.create_sliding_accumulator(call)
    }

    fn groups_accumulator_supported(&self, call: AccumulatorArgs) -> bool {
        self.0.groups_accumulator_supported(call)
    }

    fn create_groups_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        if call.is_distinct { self.0.create_groups_accumulator(call) } else { Ok(Box::<GroupedCount>::default()) }
    }
}

#[derive(Default)]
struct GroupedCount {
    counts: Vec<i64>,
}

impl GroupsAccumulator for GroupedCount {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.counts.resize(group_count, 0);
        let counts = &mut self.counts[..];
        prefetch_states(counts, groups);
        match (select_rows(values, filter), has_long_runs(groups)) {
            (Some(selection), true) => iterate_runs(groups).for_each(|run| {
                counts[groups[run.start]] += selection.inner().slice(run.start, run.len()).count_set_bits() as i64
            }),
            (Some(selection), false) => selection.valid_indices().for_each(|row| counts[groups[row]] += 1),
            (None, true) => iterate_runs(groups).for_each(|run| counts[groups[run.start]] += run.len() as i64),
            (None, false) => groups.iter().for_each(|&group| counts[group] += 1),
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.counts.resize(group_count, 0);
        let counts = states[0].as_primitive::<Int64Type>();
        match counts.nulls() {
            Some(nulls) => nulls.valid_indices().for_each(|row| self.counts[groups[row]] += counts.value(row)),
            None => groups.iter().zip(counts.values()).for_each(|(&group, count)| self.counts[group] += count),
        }
        Ok(())
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.evaluate(emit_to)?])
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        Ok(Arc::new(Int64Array::from(emit_to.take_needed(&mut self.counts))))
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        convert_rows_to_states(Self::default(), values, filter)
    }

    fn size(&self) -> usize {
        self.counts.capacity() * size_of::<i64>()
    }
}
