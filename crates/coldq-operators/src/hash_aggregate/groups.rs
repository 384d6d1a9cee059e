//! The groups of an aggregate in memory: a [`KeyTable`], and the aggregate functions' own accumulators.

use std::ops::Range;
use std::sync::Arc;

use coldq_fragment::{Expression, evaluate_expressions, evaluate_to_array, relabel_batch};
use coldq_functions::AggregateId;
use coldq_functions::aggregates::keep_modes;
use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch, new_null_array};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::is_null;
use datafusion::arrow::compute::kernels::numeric::sub;
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::float_semantics::normalize_floats;
use datafusion::error::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::GroupsAccumulatorAdapter;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{Column, Literal};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode, aggregate_expressions};
use parking_lot::Mutex;

use super::equality_filters::EqualityFilters;
use crate::batches::limit_batch_size;
use crate::key_table::{KeyTable, MAX_DECODED_BYTES};

pub(super) fn collects_values(function: &AggregateFunctionExpr) -> bool {
    AggregateId::identify_function(function.fun()).is_some_and(AggregateId::holds_values)
}

#[derive(Clone)]
struct Function {
    definition: Arc<AggregateFunctionExpr>,
    arguments: Vec<Expression>,
    filter: Option<Expression>,
    /// For each argument that is a constant, its longest array so far.
    constants: Arc<Mutex<Vec<Option<ArrayRef>>>>,
    /// True if other tasks may have values of this function's set too, so that it must not be replaced by its size.
    is_set_shared: bool,
}

impl Function {
    fn new(definition: &Arc<AggregateFunctionExpr>, arguments: Vec<Expression>, filter: Option<Expression>) -> Self {
        let constants = Arc::new(Mutex::new(vec![None; arguments.len()]));
        Self { definition: Arc::clone(definition), arguments, filter, constants, is_set_shared: false }
    }

    fn evaluate_arguments(&self, batch: &RecordBatch) -> Result<Vec<ArrayRef>> {
        let evaluate_argument = |(argument, constant): (&Expression, &mut Option<ArrayRef>)| {
            if let Some(constant) = constant.as_ref().filter(|constant| constant.len() >= batch.num_rows()) {
                return Ok(constant.slice(0, batch.num_rows()));
            }
            let values = evaluate_to_array(argument, batch)?;
            *constant = argument.is::<Literal>().then(|| Arc::clone(&values));
            Ok(values)
        };
        std::iter::zip(&self.arguments, &mut *self.constants.lock()).map(evaluate_argument).collect()
    }

    fn get_identifier(&self) -> Option<AggregateId> {
        AggregateId::identify_function(self.definition.fun())
    }

    fn is_plain_count(&self) -> bool {
        let is_count = self.get_identifier() == Some(AggregateId::Count) && !self.definition.is_distinct();
        is_count && self.arguments.len() == 1 && self.filter.is_none()
    }

    fn create_accumulator(&self) -> Result<Box<dyn GroupsAccumulator>> {
        if self.definition.groups_accumulator_supported() {
            return self.definition.create_groups_accumulator();
        }
        let definition = Arc::clone(&self.definition);
        Ok(Box::new(GroupsAccumulatorAdapter::new(move || definition.create_accumulator())))
    }
}

/// What to compute from rows, or from the states of partial aggregates.
pub(super) struct Aggregation {
    pub keys: Vec<Expression>,
    key_types: Vec<DataType>,
    functions: Vec<Function>,
    is_input_raw: bool,
    /// The keys, then the states.
    pub state_schema: SchemaRef,
    /// For each distinct count and mode, the column of `state_schema` that lists its values, and the parallel lists.
    pub set_columns: Vec<Range<usize>>,
    /// Whether sets can still be counted in buckets, or the runs of quantiles collapsed.
    pub can_shrink_states: bool,
    equality_filters: Option<EqualityFilters>,
}

impl Aggregation {
    /// Describes `aggregate` as if it had one grouping set of all keys.
    pub fn try_new(aggregate: &AggregateExec) -> Result<Self> {
        let keys = aggregate.group_expr().input_exprs();
        let key_types: Vec<_> =
            keys.iter().map(|key| key.data_type(&aggregate.input().schema())).collect::<Result<_>>()?;
        let arguments = aggregate_expressions(aggregate.aggr_expr(), aggregate.mode(), keys.len())?;
        let is_input_raw = aggregate.mode().input_mode() == AggregateInputMode::Raw;
        let functions = itertools::izip!(aggregate.aggr_expr(), aggregate.filter_expr(), arguments).map(
            |(definition, filter, arguments)| {
                Function::new(definition, arguments, filter.clone().filter(|_| is_input_raw))
            },
        );
        let functions: Vec<Function> = functions.collect();
        let filters = functions.iter().map(|function| (&function.arguments, function.filter.as_ref()));
        let equality_filters = EqualityFilters::detect(filters, aggregate.input().schema())?;
        Ok(Self { equality_filters, ..Self::from_parts(keys, key_types, functions, is_input_raw)? })
    }

    fn from_parts(
        keys: Vec<Expression>,
        key_types: Vec<DataType>,
        functions: Vec<Function>,
        is_input_raw: bool,
    ) -> Result<Self> {
        let mut fields: Vec<_> =
            key_types.iter().map(|data_type| Arc::new(Field::new("key", data_type.clone(), true))).collect();
        let (mut set_columns, mut has_quantiles) = (Vec::new(), false);
        for function @ Function { definition, .. } in &functions {
            match function.get_identifier().filter(|_| !function.is_set_shared) {
                Some(AggregateId::CountDistinct) => set_columns.push(fields.len()..fields.len() + 1),
                Some(AggregateId::Mode) => set_columns.push(fields.len()..fields.len() + 3),
                other => has_quantiles |= other == Some(AggregateId::Quantiles),
            }
            fields
                .extend(definition.state_fields()?.iter().map(|field| Arc::new((**field).clone().with_nullable(true))));
        }
        let state_schema = Arc::new(Schema::new(fields));
        Ok(Self {
            keys,
            key_types,
            functions,
            is_input_raw,
            state_schema,
            can_shrink_states: has_quantiles || !set_columns.is_empty(),
            set_columns,
            equality_filters: None,
        })
    }

    /// Lets counted states replace only the sets of the functions at `function_indices`.
    pub fn limit_counted_sets(mut self, function_indices: &[usize]) -> Result<Self> {
        for (index, function) in self.functions.iter_mut().enumerate() {
            function.is_set_shared = !function_indices.contains(&index);
        }
        let aggregation = Self::from_parts(self.keys, self.key_types, self.functions, self.is_input_raw)?;
        Ok(Self { equality_filters: self.equality_filters, ..aggregation })
    }

    pub fn list_functions(&self) -> Vec<&Arc<AggregateFunctionExpr>> {
        self.functions.iter().map(|function| &function.definition).collect()
    }

    /// Returns true if a state may hold every value of its group, so that merging states makes them no smaller.
    pub fn collects_values(&self) -> bool {
        self.functions.iter().any(|function| collects_values(&function.definition))
    }

    /// Returns the aggregation that merges the states of this one. They may have a further key, at some index.
    pub fn create_merge(&self, added_key: Option<(usize, &DataType)>) -> Result<Self> {
        let mut key_types = self.key_types.clone();
        if let Some((index, data_type)) = added_key {
            key_types.insert(index, data_type.clone());
        }
        let mut columns = (0..).map(|index| Arc::new(Column::new("state", index)) as Expression);
        let keys = columns.by_ref().take(key_types.len()).collect();
        let mut functions = Vec::new();
        for &Function { ref definition, is_set_shared, .. } in &self.functions {
            let arguments = columns.by_ref().take(definition.state_fields()?.len()).collect();
            functions.push(Function { is_set_shared, ..Function::new(definition, arguments, None) });
        }
        Ok(Self { can_shrink_states: self.can_shrink_states, ..Self::from_parts(keys, key_types, functions, false)? })
    }
}

#[derive(Clone, Copy)]
pub(super) enum OutputKind {
    Results,
    States,
    /// States in which each distinct count has only the size of its set, and each mode only its most frequent value.
    CountedStates,
}

#[derive(Clone)]
pub(super) struct Output {
    pub kind: OutputKind,
    pub schema: SchemaRef,
    pub batch_size: usize,
}

enum GroupKeys<T> {
    /// There is one group.
    None,
    Table(T),
    /// Each row of these columns is a group.
    Rows(Vec<ArrayRef>),
}

pub(super) struct Groups {
    aggregation: Arc<Aggregation>,
    keys: GroupKeys<KeyTable>,
    accumulators: Vec<Box<dyn GroupsAccumulator>>,
    /// Set if several functions count raw values, as `avg` does. It counts all rows, and those functions only NULLs.
    row_counter: Option<Box<dyn GroupsAccumulator>>,
    group_indices: Vec<usize>,
}

impl Groups {
    pub fn try_new(aggregation: &Arc<Aggregation>, expected_group_count: usize) -> Result<Self> {
        if aggregation.keys.is_empty() {
            return Self::from_keys(aggregation, GroupKeys::None);
        }
        let mut table = KeyTable::try_new(&aggregation.key_types)?;
        table.reserve_keys(expected_group_count);
        Self::from_keys(aggregation, GroupKeys::Table(table))
    }

    /// Each row of `states` must have its own key. The groups can take no further batch.
    pub fn from_unique_states(merge: &Arc<Aggregation>, states: &RecordBatch) -> Result<Self> {
        let keys = evaluate_expressions(&merge.keys, states)?.iter().map(normalize_floats).collect();
        let mut groups = Self::from_keys(merge, GroupKeys::Rows(keys))?;
        groups.consume_batch(states)?;
        Ok(groups)
    }

    fn from_keys(aggregation: &Arc<Aggregation>, keys: GroupKeys<KeyTable>) -> Result<Self> {
        let accumulators = aggregation.functions.iter().map(Function::create_accumulator).collect::<Result<_>>()?;
        let mut counts = aggregation.functions.iter().filter(|function| function.is_plain_count());
        let row_counter =
            counts.nth(1).filter(|_| aggregation.is_input_raw).map(Function::create_accumulator).transpose()?;
        Ok(Self { aggregation: Arc::clone(aggregation), keys, accumulators, row_counter, group_indices: Vec::new() })
    }

    pub fn get_group_count(&self) -> usize {
        match &self.keys {
            GroupKeys::None => 1,
            GroupKeys::Table(table) => table.get_key_count(),
            GroupKeys::Rows(columns) => columns[0].len(),
        }
    }

    /// Returns the group of each row of the last batch.
    pub fn get_group_indices(&self) -> &[usize] {
        &self.group_indices
    }

    /// Returns the bytes that are needed to emit the groups, which copies the states.
    pub fn get_memory_size(&self) -> usize {
        let state_bytes: usize =
            self.accumulators.iter().chain(&self.row_counter).map(|accumulator| accumulator.size()).sum();
        let group_bytes = self.aggregation.equality_filters.as_ref().map_or(0, EqualityFilters::estimate_group_bytes);
        let state_bytes = state_bytes.max(group_bytes * self.get_group_count());
        match &self.keys {
            GroupKeys::Table(table) if table.get_memory_size() > MAX_DECODED_BYTES => usize::MAX,
            GroupKeys::Table(table) => table.get_memory_size() + 2 * state_bytes,
            _ => 2 * state_bytes,
        }
    }

    pub fn consume_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        match &mut self.keys {
            GroupKeys::Table(table) => {
                table.insert_keys(&evaluate_expressions(&self.aggregation.keys, batch)?, &mut self.group_indices)?
            }
            GroupKeys::None => self.group_indices.resize(batch.num_rows(), 0),
            GroupKeys::Rows(_) => self.group_indices.extend(0..batch.num_rows()),
        }
        let group_count = self.get_group_count();
        let all_rows: [ArrayRef; 1] = [Arc::new(BooleanArray::new(BooleanBuffer::new_set(batch.num_rows()), None))];
        if let Some(row_counter) = &mut self.row_counter {
            row_counter.update_batch(&all_rows, &self.group_indices, None, group_count)?;
        }
        let equality_filters = self.aggregation.equality_filters.as_ref();
        if let Some(filters) = equality_filters {
            filters.update_accumulators(&mut self.accumulators, batch, &self.group_indices, group_count)?;
        }
        for (index, function, accumulator) in itertools::izip!(0.., &self.aggregation.functions, &mut self.accumulators)
        {
            if equality_filters.is_some_and(|filters| filters.has_function(index)) {
                continue;
            }
            let arguments = function.evaluate_arguments(batch)?;
            if self.row_counter.is_some() && function.is_plain_count() {
                match arguments[0].logical_null_count() {
                    0 => accumulator.update_batch(&[all_rows[0].slice(0, 0)], &[], None, group_count)?,
                    _ => {
                        let is_null = is_null(&arguments[0])?;
                        accumulator.update_batch(&all_rows, &self.group_indices, Some(&is_null), group_count)?
                    }
                }
            } else if self.aggregation.is_input_raw {
                let filter = evaluate_expressions(&function.filter, batch)?;
                let filter = filter.first().map(|filter| filter.as_boolean());
                accumulator.update_batch(&arguments, &self.group_indices, filter, group_count)?;
            } else {
                accumulator.merge_batch(&arguments, &self.group_indices, group_count)?;
            }
        }
        Ok(())
    }

    /// Makes each row of `batch` a state of its own.
    pub fn convert_to_states(&self, batch: RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
        if !self.aggregation.is_input_raw {
            return relabel_batch(batch, schema);
        }
        let mut columns = evaluate_expressions(&self.aggregation.keys, &batch)?;
        for (function, accumulator) in std::iter::zip(&self.aggregation.functions, &self.accumulators) {
            let (arguments, filter) =
                (function.evaluate_arguments(&batch)?, evaluate_expressions(&function.filter, &batch)?);
            columns.extend(accumulator.convert_to_state(&arguments, filter.first().map(|filter| filter.as_boolean()))?);
        }
        Ok(RecordBatch::try_new(Arc::clone(schema), columns)?)
    }

    /// Returns the groups in the order of their first rows.
    pub fn into_batches(mut self, output: &Output) -> Result<impl Iterator<Item = Result<RecordBatch>> + use<>> {
        let group_count = self.get_group_count();
        if let Some(filters) = &self.aggregation.equality_filters {
            filters.resize_accumulators(&mut self.accumulators, group_count)?;
        }
        let keys = match self.keys {
            GroupKeys::None => GroupKeys::None,
            GroupKeys::Table(table) => GroupKeys::Table(table.into_keys()),
            GroupKeys::Rows(columns) => GroupKeys::Rows(columns),
        };
        let mut value_columns: Vec<ArrayRef> = Vec::new();
        let row_counts = self.row_counter.map(|mut counter| counter.evaluate(EmitTo::All)).transpose()?;
        for (function, mut accumulator) in std::iter::zip(&self.aggregation.functions, self.accumulators) {
            match (row_counts.as_ref().filter(|_| function.is_plain_count()), output.kind) {
                (Some(row_counts), _) => value_columns.push(sub(row_counts, &accumulator.evaluate(EmitTo::All)?)?),
                (None, OutputKind::Results) => value_columns.push(accumulator.evaluate(EmitTo::All)?),
                (None, _) if function.is_set_shared => value_columns.extend(accumulator.state(EmitTo::All)?),
                (None, OutputKind::CountedStates) if function.get_identifier() == Some(AggregateId::Mode) => {
                    value_columns.extend(keep_modes(&accumulator.state(EmitTo::All)?)?)
                }
                (None, OutputKind::CountedStates) if function.get_identifier() == Some(AggregateId::CountDistinct) => {
                    let no_values = new_null_array(function.definition.state_fields()?[0].data_type(), group_count);
                    value_columns.extend([no_values, accumulator.evaluate(EmitTo::All)?]);
                }
                (None, _) => value_columns.extend(accumulator.state(EmitTo::All)?),
            }
        }
        let Output { schema, batch_size, .. } = output.clone();
        let byte_count: usize = value_columns.iter().map(|column| column.get_buffer_memory_size()).sum();
        let batch_size = limit_batch_size(batch_size, group_count, byte_count);
        Ok((0..group_count).step_by(batch_size).map(move |offset| {
            let row_count = batch_size.min(group_count - offset);
            let mut columns = match &keys {
                GroupKeys::None => Vec::new(),
                GroupKeys::Table(keys) => keys.decode_keys(offset..offset + row_count)?,
                GroupKeys::Rows(columns) => columns.iter().map(|column| column.slice(offset, row_count)).collect(),
            };
            columns.extend(value_columns.iter().map(|column| column.slice(offset, row_count)));
            Ok(RecordBatch::try_new(Arc::clone(&schema), columns)?)
        }))
    }
}
