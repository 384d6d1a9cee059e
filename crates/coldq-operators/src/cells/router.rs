//! Labels rows with their cells, for an exchange.

use std::sync::Arc;

use coldq_fragment::{
    BatchStream, DecodeContext, EncodeContext, Expression, Operator, Plan, decode_record, encode_record,
    evaluate_to_array,
};
use datafusion::arrow::array::{Array, RecordBatch, UInt32Array};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::take_arrays;
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryStreamExt};

use super::tree::{Region, convert_keys};
use super::{CellColumns, CellTree, ShiftRange};
use crate::batches::split_into_batches;
use crate::time_encoding::EncodedTime;

/// Bounds the copies that one input batch of [`RouteIntervalsToCells`] gives.
const MAX_ROUTED_ROW_COUNT: usize = 1 << 19;

/// Emits each row once for every cell that one of its shifted times is in, with the cell as a last `UInt32` column.
/// A row with a null key or time is emitted once, with an arbitrary cell.
#[derive(Debug, Clone)]
pub struct RouteToCells {
    pub tree: Arc<CellTree>,
    pub columns: CellColumns,
    /// At least one.
    pub shifts: Vec<ShiftRange>,
}

/// Like [`RouteToCells`], but a row stands for all times between its own and `other_time`. A row with a null key or time
/// is dropped.
#[derive(Debug, Clone)]
pub struct RouteIntervalsToCells {
    pub router: RouteToCells,
    pub other_time: Expression,
    /// Replaces a null `other_time`.
    pub default_time: i64,
}

impl RouteToCells {
    /// `other_times` has the other end of each row's interval.
    fn route_batch(&self, batch: &RecordBatch, other_times: Option<&[i64]>, schema: &SchemaRef) -> Result<RecordBatch> {
        let time_array = evaluate_to_array(&self.columns.time, batch)?;
        let key_array = self.columns.key.as_ref().map(|key| evaluate_to_array(key, batch)).transpose()?;
        let nulls = NullBuffer::union(time_array.nulls(), key_array.as_ref().and_then(Array::logical_nulls).as_ref());
        let key_rows = key_array.as_ref().filter(|_| !self.tree.keys.0.is_empty()).map(convert_keys).transpose()?;

        let (mut row_indices, mut cell_indices, mut row_cells) = (Vec::new(), Vec::new(), Vec::new());
        let (mut previous_key, mut position) = (None, 0);
        for (row_index, time) in i64::encode_array(&time_array, false)?.into_iter().enumerate() {
            let key = key_rows.as_ref().map(|rows| rows.row(row_index));
            if let Some(key) = key.filter(|_| key != previous_key) {
                (previous_key, position) = (Some(key), self.tree.keys.get_position(key.data()));
            }
            if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row_index)) {
                row_cells.clear();
                row_cells.extend(other_times.is_none().then(|| row_index as u32 % self.tree.get_cell_count()));
            } else {
                let other_time = other_times.map_or(time, |times| times[row_index]);
                let region = Region { keys: (position, position), times: (time.min(other_time), time.max(other_time)) };
                self.tree.find_shifted_cells(&region, &self.shifts, &mut row_cells);
            }
            cell_indices.extend_from_slice(&row_cells);
            row_indices.resize(cell_indices.len(), row_index as u32);
        }
        let mut columns = match other_times.is_none() && row_indices.len() == batch.num_rows() {
            true => batch.columns().to_vec(),
            false => take_arrays(batch.columns(), &UInt32Array::from(row_indices), None)?,
        };
        columns.push(Arc::new(UInt32Array::from(cell_indices)));
        Ok(RecordBatch::try_new(Arc::clone(schema), columns)?)
    }
}

impl Operator for RouteToCells {
    const NAME: &'static str = "RouteToCellsExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        let mut fields = children[0].schema().fields().to_vec();
        fields.push(Arc::new(Field::new("cell_index", DataType::UInt32, false)));
        Ok(Arc::new(Schema::new(fields)))
    }

    fn describe_parameters(&self) -> String {
        format!("cell_count={}, time={}", self.tree.get_cell_count(), self.columns.time)
    }

    fn execute(&self, children: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let router = self.clone();
        Ok(children[0].execute(0, context)?.map(move |batch| router.route_batch(&batch?, None, &schema)).boxed())
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&(&self.tree, self.columns.encode_columns(context)?, &self.shifts))
    }

    fn decode(bytes: &[u8], children: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        let (tree, columns, shifts): (_, Vec<Vec<u8>>, _) = decode_record(bytes)?;
        Ok(Self { tree, columns: CellColumns::decode_columns(&columns, &children[0].schema(), context)?, shifts })
    }
}

impl RouteIntervalsToCells {
    fn route_batch(&self, batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
        let time_array = evaluate_to_array(&self.other_time, batch)?;
        let mut times = i64::encode_array(&time_array, false)?;
        for (time, _) in
            times.iter_mut().zip(time_array.nulls().into_iter().flatten()).filter(|(_, is_valid)| !is_valid)
        {
            *time = self.default_time;
        }
        self.router.route_batch(batch, Some(&times), schema)
    }
}

impl Operator for RouteIntervalsToCells {
    const NAME: &'static str = "RouteIntervalsToCellsExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        self.router.get_schema(children)
    }

    fn describe_parameters(&self) -> String {
        format!("{}, other_time={}", self.router.describe_parameters(), self.other_time)
    }

    fn execute(&self, children: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        // Each row may be copied to every cell.
        let batch_size = (MAX_ROUTED_ROW_COUNT / self.router.tree.count_max_cells_per_key() as usize).max(1);
        let (operator, batches) = (self.clone(), children[0].execute(0, context)?);
        let batches = batches.map_ok(move |rows| split_into_batches(rows, batch_size)).try_flatten();
        Ok(batches.map(move |batch| operator.route_batch(&batch?, &schema)).boxed())
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&(self.router.encode(context)?, context.encode_expression(&self.other_time)?, self.default_time))
    }

    fn decode(bytes: &[u8], children: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        let (router, other_time, default_time): (Vec<u8>, Vec<u8>, i64) = decode_record(bytes)?;
        let other_time = context.decode_expression(&other_time, &children[0].schema())?;
        Ok(Self { router: RouteToCells::decode(&router, children, context)?, other_time, default_time })
    }
}
