//! Kernels that evaluate an expression of their own: the body of a lambda, or the operand of `TRY`.
//!
//! The first argument is the encoded body. It reads its inputs as the columns `0`, `1`, ...: first its parameters,
//! then the values that it captures, which are the call's last arguments.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Int64Array, ListViewArray, RecordBatch, RecordBatchOptions, UInt32Array, new_empty_array,
    new_null_array,
};
use datafusion::arrow::compute::{concat, interleave, take};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue, exec_err, internal_err};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use datafusion::prelude::SessionConfig;
use datafusion_proto::bytes::Serializeable;
use itertools::Itertools;

use super::list::{LIST_VIEW_KERNELS, build_lists, iterate_ranges};
use super::{Arguments, Evaluate};
use crate::create_task_context;
use crate::types::{BIGINT, UTC, get_element_type};

/// Each evaluated element needs its own copy of a captured list. This bounds the bytes of those copies.
const MAX_CAPTURED_BYTES: usize = 32 << 20;

pub(super) const KERNELS: &[(&str, Evaluate)] =
    &[("list_transform", transform_lists), ("list_reduce", reduce_lists), ("try", evaluate_or_null)];

static FUNCTION_REGISTRY: LazyLock<Arc<TaskContext>> =
    LazyLock::new(|| create_task_context(SessionConfig::new(), Arc::default(), UTC));

struct Body {
    expr: Arc<dyn PhysicalExpr>,
    schema: SchemaRef,
    captures: Vec<ArrayRef>,
}

/// Whether `body` only indexes, searches and measures the list in column `name`.
fn accepts_list_view(body: &Expr, name: &str) -> Result<bool> {
    let is_list = |expr: &Expr| expr.try_as_col().is_some_and(|column| column.name == name);
    let mut other_use_count = 0;
    body.apply(|node| {
        let is_accepting = match node {
            Expr::ScalarFunction(call) => LIST_VIEW_KERNELS.contains(&call.name()) && is_list(&call.args[0]),
            Expr::IsNull(operand) | Expr::IsNotNull(operand) => is_list(operand),
            _ => false,
        };
        other_use_count += i32::from(is_list(node)) - i32::from(is_accepting);
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(other_use_count == 0)
}

/// Takes the first argument of one of these kernels.
pub fn decode_body(body: &ScalarValue) -> Result<Expr> {
    let ScalarValue::Binary(Some(bytes)) = body else {
        return internal_err!("argument 0 must be an encoded expression");
    };
    Expr::from_bytes_with_ctx(bytes, &FUNCTION_REGISTRY)
}

/// Returns an upper bound on the nested elements that taking one row of `array` copies.
fn count_copied_elements(array: &dyn Array) -> usize {
    let (offsets, elements): (_, &dyn Array) = match array.data_type() {
        DataType::List(_) => (array.as_list::<i32>().offsets(), array.as_list::<i32>().values()),
        DataType::Map(..) => (array.as_map().offsets(), array.as_map().entries()),
        DataType::Struct(_) => {
            return array.as_struct().columns().iter().map(|field| count_copied_elements(field)).sum();
        }
        _ => return 0,
    };
    let max_length = offsets.lengths().max().unwrap_or(0);
    max_length.saturating_mul(1 + count_copied_elements(elements)).min(array.get_buffer_memory_size())
}

impl Body {
    fn decode(arguments: &Arguments, parameter_types: &[DataType], first_capture: usize) -> Result<Self> {
        let expr = decode_body(arguments.get_constant(0)?)?;
        let read_capture = |index: usize| -> Result<ArrayRef> {
            let capture = arguments.get_array(index)?;
            let name = (parameter_types.len() + index - first_capture).to_string();
            // Rows of a list view can repeat without copying their elements.
            Ok(match capture.as_list_opt::<i32>() {
                Some(lists) if accepts_list_view(&expr, &name)? => Arc::new(ListViewArray::from(lists.clone())),
                _ => capture,
            })
        };
        let captures: Vec<_> = (first_capture..arguments.get_count()).map(read_capture).try_collect()?;
        let types = parameter_types.iter().chain(captures.iter().map(|capture| capture.data_type()));
        let fields = types.enumerate().map(|(index, data_type)| Field::new(index.to_string(), data_type.clone(), true));
        let schema = DFSchema::try_from(Schema::new(fields.collect_vec()))?;
        let expr = create_physical_expr(&expr, &schema, &ExecutionProps::new(), &Default::default())?;
        Ok(Self { expr, schema: Arc::clone(schema.inner()), captures })
    }

    /// `rows` has the row of the call to which each value of the parameters belongs.
    fn evaluate(&self, mut parameters: Vec<ArrayRef>, rows: &UInt32Array) -> Result<ArrayRef> {
        for capture in &self.captures {
            parameters.push(take(capture, rows, None)?);
        }
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        let batch = RecordBatch::try_new_with_options(Arc::clone(&self.schema), parameters, &options)?;
        self.expr.evaluate(&batch)?.into_array(rows.len())
    }

    /// Returns how many elements to evaluate at once.
    fn get_chunk_length(&self) -> usize {
        let element_count =
            self.captures.iter().map(|capture| count_copied_elements(capture)).fold(0, usize::saturating_add);
        (MAX_CAPTURED_BYTES / size_of::<i128>() / element_count.max(256)).max(1)
    }
}

/// Takes the body and the lists. The parameters are the element and its position.
fn transform_lists(arguments: &Arguments) -> Result<ArrayRef> {
    let lists = arguments.get_list(1)?;
    let body = Body::decode(arguments, &[lists.value_type(), BIGINT], 2)?;
    let elements = iterate_ranges(&lists)
        .enumerate()
        .flat_map(|(row, range)| range.zip(1_i64..).map(move |(index, position)| (row as u32, index as u32, position)));
    let mut results = vec![new_empty_array(&get_element_type(arguments.return_type)?)];
    for chunk in &elements.chunks(body.get_chunk_length()) {
        let (rows, indices, positions): (Vec<_>, Vec<_>, Vec<_>) = chunk.multiunzip();
        let values = take(lists.values(), &UInt32Array::from(indices), None)?;
        results.push(body.evaluate(vec![values, Arc::new(Int64Array::from(positions))], &rows.into())?);
    }
    let values = concat(&results.iter().map(AsRef::as_ref).collect_vec())?;
    build_lists(values, iterate_ranges(&lists).map(|range| range.len()).collect(), lists.nulls().cloned())
}

/// Takes the body, the lists, the initial values, and the number of leading elements that those stand for. The
/// parameters are the accumulator, the element and its position. Each step advances all lists that have not ended.
fn reduce_lists(arguments: &Arguments) -> Result<ArrayRef> {
    let (lists, skipped_count) = (arguments.get_list(1)?, arguments.get_constant_integer(3)? as usize);
    let body = Body::decode(arguments, &[arguments.return_type.clone(), lists.value_type(), BIGINT], 4)?;
    let ranges = iterate_ranges(&lists).collect_vec();
    let mut rows = (0..lists.len()).filter(|&row| lists.is_valid(row)).collect_vec();
    if rows.iter().any(|&row| ranges[row].len() < skipped_count) {
        return exec_err!("list_reduce needs an initial value for an empty list");
    }
    let create_indices =
        |indices: &mut dyn Iterator<Item = usize>| indices.map(|index| index as u32).collect::<UInt32Array>();
    let mut accumulators = take(&arguments.get_array(2)?, &create_indices(&mut rows.iter().copied()), None)?;
    let (mut results, mut sources) = (vec![new_null_array(arguments.return_type, 1)], vec![(0, 0); lists.len()]);
    for offset in skipped_count.. {
        let (open, ended): (Vec<_>, Vec<_>) = (0..rows.len()).partition(|&index| ranges[rows[index]].len() > offset);
        if !ended.is_empty() {
            ended.iter().for_each(|&index| sources[rows[index]] = (results.len(), index));
            results.push(Arc::clone(&accumulators));
            accumulators = take(&accumulators, &create_indices(&mut open.iter().copied()), None)?;
            rows = open.into_iter().map(|index| rows[index]).collect();
        }
        if rows.is_empty() {
            break;
        }
        let values =
            take(lists.values(), &create_indices(&mut rows.iter().map(|&row| ranges[row].start + offset)), None)?;
        let positions = Arc::new(Int64Array::from_value(offset as i64 + 1, rows.len()));
        accumulators =
            body.evaluate(vec![accumulators, values, positions], &create_indices(&mut rows.iter().copied()))?;
    }
    Ok(interleave(&results.iter().map(AsRef::as_ref).collect_vec(), &sources)?)
}

/// Takes a body without parameters. If it fails, the rows are evaluated one by one.
fn evaluate_or_null(arguments: &Arguments) -> Result<ArrayRef> {
    let body = Body::decode(arguments, &[], 1)?;
    let rows = UInt32Array::from_iter_values(0..arguments.row_count as u32);
    body.evaluate(Vec::new(), &rows).or_else(|_| {
        let evaluate_row = |row| body.evaluate(Vec::new(), &rows.slice(row, 1));
        let results =
            (0..rows.len()).map(|row| evaluate_row(row).unwrap_or_else(|_| new_null_array(arguments.return_type, 1)));
        Ok(concat(&results.collect_vec().iter().map(AsRef::as_ref).collect_vec())?)
    })
}
