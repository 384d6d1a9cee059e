//! `min` and `max`: DataFusion's, with smaller grouped states for values of up to 64 bits.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::functions_aggregate::min_max::{MaxAccumulator, MinAccumulator, max_udaf, min_udaf};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, GroupsAccumulator};
use datafusion::physical_expr::GroupsAccumulatorAdapter;

use super::Definition;
use super::word_states::{Extremes, WordAccumulator, has_word_extremes};

#[derive(Debug)]
pub(super) struct MinMax<const IS_MAX: bool>;

impl<const IS_MAX: bool> MinMax<IS_MAX> {
    fn get_library_function() -> Arc<AggregateUDF> {
        if IS_MAX { max_udaf() } else { min_udaf() }
    }
}

impl<const IS_MAX: bool> Definition for MinMax<IS_MAX> {
    fn get_return_type(&self, argument_types: &[DataType]) -> DataType {
        argument_types[0].clone()
    }

    fn get_state_types(&self, argument_types: &[DataType]) -> Vec<DataType> {
        argument_types.to_vec()
    }

    fn create_grouped(&self, call: &AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        let (function, data_type) = (Self::get_library_function(), call.return_type().clone());
        if has_word_extremes(&data_type) {
            return Ok(Box::new(WordAccumulator::<Extremes<IS_MAX>>::new(&data_type)));
        }
        if function.groups_accumulator_supported(call.clone()) {
            return function.create_groups_accumulator(call.clone());
        }
        Ok(Box::new(GroupsAccumulatorAdapter::new(move || {
            Ok(match IS_MAX {
                true => Box::new(MaxAccumulator::try_new(&data_type)?),
                false => Box::new(MinAccumulator::try_new(&data_type)?),
            })
        })))
    }

    fn create_single(&self, call: &AccumulatorArgs, is_sliding: bool) -> Result<Box<dyn Accumulator>> {
        match is_sliding {
            true => Self::get_library_function().create_sliding_accumulator(call.clone()),
            false => Self::get_library_function().accumulator(call.clone()),
        }
    }
}
