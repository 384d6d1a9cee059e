//! `collect`: gathers the values of each group into a list, and finishes the list with a kernel.
//!
//! The arguments are `(value, is_keyed, is_distinct, kernel name, kernel parameters.., NULL of the return type)`, all
//! but the first constant. A keyed value is a struct of the value and its sort key.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, ListArray};
use datafusion::arrow::compute::{SortOptions, concat};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Field, Int32Type, Int64Type};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err, internal_err};
use datafusion::functions_aggregate::array_agg::array_agg_udaf;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, ColumnarValue, EmitTo, GroupsAccumulator};

use super::row_lists::RowLists;
use super::value_lists::ValueLists;
use super::{Definition, get_constant};
use crate::kernels::evaluate_kernel;
use crate::kernels::list::{deduplicate_elements, select_first_elements, sort_elements};
use crate::kernels::sliding_quantiles::{SlidingQuantiles, create_sliding_quantiles};
use crate::types::create_list_type;

/// Lists are finished in pieces that fit the cache.
const PIECE_VALUE_COUNT: usize = 1 << 15;

#[derive(Debug)]
pub(super) struct Collect;

impl Definition for Collect {
    fn get_return_type(&self, argument_types: &[DataType]) -> DataType {
        argument_types[argument_types.len() - 1].clone()
    }

    fn get_state_types(&self, argument_types: &[DataType]) -> Vec<DataType> {
        vec![create_list_type(argument_types[0].clone())]
    }

    fn create_grouped(&self, call: &AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        let (finalizer, value_type) = (Finalizer::from_call(call)?, call.expr_fields[0].data_type());
        // Only a list itself keeps NULLs.
        Ok(match value_type.primitive_width().filter(|_| finalizer.kernel_name != "identity") {
            Some(4) => Box::new(Collection { lists: Box::new(ValueLists::<Int32Type>::new(value_type)), finalizer }),
            Some(8) => Box::new(Collection { lists: Box::new(ValueLists::<Int64Type>::new(value_type)), finalizer }),
            Some(16) => {
                Box::new(Collection { lists: Box::new(ValueLists::<Decimal128Type>::new(value_type)), finalizer })
            }
            _ => Box::new(Collection { lists: Box::new(RowLists::new(value_type)), finalizer }),
        })
    }

    fn create_single(&self, call: &AccumulatorArgs, _is_sliding: bool) -> Result<Box<dyn Accumulator>> {
        let lists = array_agg_udaf().accumulator(describe_list_call(call))?;
        let collection = Box::new(Collection { lists, finalizer: Finalizer::from_call(call)? });
        Ok(match create_sliding_quantiles(call.expr_fields[0].data_type(), &list_constants(call)?) {
            Some(frame) => Box::new(QuantileAccumulator { collection: Some(collection), is_evaluated: false, frame }),
            None => collection,
        })
    }
}

fn list_constants(call: &AccumulatorArgs) -> Result<Vec<ScalarValue>> {
    call.exprs[1..].iter().map(|argument| get_constant(argument).cloned()).collect()
}

/// Describes the call of DataFusion's `array_agg` that gathers the first argument.
fn describe_list_call<'a>(call: &AccumulatorArgs<'a>) -> AccumulatorArgs<'a> {
    let list_type = create_list_type(call.expr_fields[0].data_type().clone());
    AccumulatorArgs {
        return_field: Arc::new(Field::new(call.name, list_type, true)),
        exprs: &call.exprs[..1],
        expr_fields: &call.expr_fields[..1],
        ..*call
    }
}

#[derive(Debug)]
struct Finalizer {
    is_keyed: bool,
    is_distinct: bool,
    kernel_name: String,
    parameters: Vec<ScalarValue>,
    return_type: DataType,
}

impl Finalizer {
    fn from_call(call: &AccumulatorArgs) -> Result<Self> {
        match list_constants(call)?.as_slice() {
            [is_keyed, is_distinct, kernel_name, parameters @ .., _] => Ok(Self {
                is_keyed: bool::try_from(is_keyed.clone())?,
                is_distinct: bool::try_from(is_distinct.clone())?,
                kernel_name: kernel_name.to_string(),
                parameters: parameters.to_vec(),
                return_type: call.return_type().clone(),
            }),
            _ => internal_err!("`{}` has too few arguments", call.name),
        }
    }

    /// Drops the values of partial lists that cannot affect the result: repetitions, and those past a top-n.
    fn shrink_lists(&self, lists: ArrayRef) -> Result<ArrayRef> {
        let (partial_lists, values) = (lists.as_list::<i32>(), lists.as_list::<i32>().values());
        match (self.kernel_name.as_str(), &self.parameters[..]) {
            _ if self.is_distinct => deduplicate_elements(partial_lists, values),
            ("list_slice", &[_, ScalarValue::Int64(Some(count))]) if self.is_keyed => select_first_elements(
                partial_lists,
                values.as_struct().column(1),
                SortOptions::default(),
                count as usize,
            ),
            _ => Ok(lists),
        }
    }

    fn apply(&self, lists: ArrayRef) -> Result<ArrayRef> {
        let mut lists = if self.is_keyed { self.shrink_lists(lists)? } else { lists };
        if self.is_keyed {
            let pairs = lists.as_list::<i32>();
            let (values, keys) = (pairs.values().as_struct().column(0), pairs.values().as_struct().column(1));
            let field = Arc::new(Field::new_list_field(values.data_type().clone(), true));
            let unsorted = ListArray::new(field, pairs.offsets().clone(), Arc::clone(values), pairs.nulls().cloned());
            lists = sort_elements(&unsorted, keys, SortOptions::default())?;
        }
        if self.is_distinct {
            lists = deduplicate_elements(lists.as_list(), lists.as_list::<i32>().values())?;
        }
        let list_count = lists.len();
        let mut arguments = vec![ColumnarValue::Array(lists)];
        arguments.extend(self.parameters.iter().cloned().map(ColumnarValue::Scalar));
        evaluate_kernel(&self.kernel_name, &arguments, &self.return_type)?.into_array(list_count)
    }
}

#[derive(Debug)]
struct Collection<A> {
    lists: A,
    finalizer: Finalizer,
}

pub(super) type Pieces = Box<dyn Iterator<Item = Result<ArrayRef>>>;

/// An accumulator whose results are lists.
pub(super) trait GroupedLists: GroupsAccumulator {
    /// Removes the lists of `emit_to`, and returns them in at least one piece of about `piece_value_count` values.
    fn drain_pieces(&mut self, emit_to: EmitTo, piece_value_count: usize) -> Pieces;
}

impl<A: GroupedLists> GroupsAccumulator for Collection<Box<A>> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        group_indices: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.lists.update_batch(&values[..1], group_indices, filter, group_count)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], group_indices: &[usize], group_count: usize) -> Result<()> {
        self.lists.merge_batch(states, group_indices, group_count)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        self.lists.state(emit_to)?.into_iter().map(|lists| self.finalizer.shrink_lists(lists)).collect()
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let pieces = self.lists.drain_pieces(emit_to, PIECE_VALUE_COUNT).map(|lists| self.finalizer.apply(lists?));
        let pieces = pieces.collect::<Result<Vec<_>>>()?;
        Ok(concat(&pieces.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        self.lists.convert_to_state(&values[..1], filter)
    }

    fn size(&self) -> usize {
        self.lists.size()
    }
}

impl Accumulator for Collection<Box<dyn Accumulator>> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.lists.update_batch(&values[..1])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.lists.merge_batch(states)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.lists.retract_batch(&values[..1])
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.lists.state()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.finalizer.apply(self.lists.evaluate()?.to_array()?)?, 0)
    }

    fn size(&self) -> usize {
        self.lists.size()
    }
}

/// Selects the first result from the collected values, in linear time. Only a window goes on after that, and the values then
/// move to `frame`, which keeps them in order.
#[derive(Debug)]
struct QuantileAccumulator {
    collection: Option<Box<Collection<Box<dyn Accumulator>>>>,
    is_evaluated: bool,
    frame: Box<dyn SlidingQuantiles>,
}

impl QuantileAccumulator {
    /// Returns `None` if the values are in `frame`.
    fn get_collection(&mut self) -> Result<Option<&mut Collection<Box<dyn Accumulator>>>> {
        if let Some(mut collection) = self.collection.take_if(|_| self.is_evaluated) {
            let lists = collection.lists.evaluate()?.to_array()?;
            lists.as_list::<i32>().iter().flatten().try_for_each(|values| self.frame.insert_values(&values))?;
        }
        Ok(self.collection.as_deref_mut())
    }

    fn require_collection(&mut self) -> Result<&mut Collection<Box<dyn Accumulator>>> {
        self.collection
            .as_deref_mut()
            .ok_or_else(|| internal_datafusion_err!("a sliding quantile has no partial state"))
    }
}

impl Accumulator for QuantileAccumulator {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        match self.get_collection()? {
            Some(collection) => collection.update_batch(values),
            None => self.frame.insert_values(&values[0]),
        }
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.require_collection()?.merge_batch(states)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        match self.get_collection()? {
            Some(collection) => collection.retract_batch(values),
            None => self.frame.remove_values(&values[0]),
        }
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.require_collection()?.state()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let result = match self.get_collection()? {
            Some(collection) => collection.evaluate(),
            None => self.frame.compute_result(),
        };
        self.is_evaluated = true;
        result
    }

    /// A window does not ask for the size, and estimates that of `frame` from its rows.
    fn size(&self) -> usize {
        size_of::<Self>() + self.collection.as_ref().map_or(0, |collection| collection.size())
    }
}
