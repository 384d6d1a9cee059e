//! Labels left rows with the cells of their bands' ends, for an exchange.

use std::sync::Arc;

use coldq_fragment::{BatchStream, DecodeContext, EncodeContext, Operator, Plan, decode_record, encode_record};
use datafusion::arrow::array::{RecordBatch, UInt32Array};
use datafusion::arrow::compute::take_arrays;
use datafusion::arrow::datatypes::{DataType, Field, SchemaRef};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use futures::StreamExt;

use super::operator::append_fields;
use super::{BandBounds, BandCells};

/// Emits each row with the cell of its band's first time as a last `UInt32` column.
#[derive(Debug, Clone)]
pub struct RouteBands {
    pub cells: BandCells,
    pub bounds: BandBounds,
    /// True if a band that ends in another cell is emitted again, with that cell.
    pub copies_to_last_cell: bool,
}

impl Operator for RouteBands {
    const NAME: &'static str = "RouteBandsExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(append_fields(&children[0].schema(), [Field::new("cell_index", DataType::UInt32, false)]))
    }

    fn execute(&self, children: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let Self { cells, bounds, copies_to_last_cell } = self.clone();
        let route_batch = move |rows: Result<RecordBatch>| {
            let (rows, mut row_indices, mut cell_indices) = (rows?, Vec::new(), Vec::new());
            for (row_index, [first, last]) in (0..).zip(cells.locate_bands(&rows, &bounds.evaluate_bands(&rows)?)?) {
                let is_copied = copies_to_last_cell && last.cell_index != first.cell_index;
                cell_indices.extend([first.cell_index].into_iter().chain(is_copied.then_some(last.cell_index)));
                row_indices.resize(cell_indices.len(), row_index);
            }
            let mut columns = take_arrays(rows.columns(), &UInt32Array::from(row_indices), None)?;
            columns.push(Arc::new(UInt32Array::from(cell_indices)));
            Ok(RecordBatch::try_new(Arc::clone(&schema), columns)?)
        };
        Ok(children[0].execute(0, context)?.map(route_batch).boxed())
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&(
            self.cells.encode_cells(context)?,
            self.bounds.encode_bounds(context)?,
            self.copies_to_last_cell,
        ))
    }

    fn decode(bytes: &[u8], children: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        let (cells, bounds, copies_to_last_cell): (Vec<u8>, Vec<u8>, _) = decode_record(bytes)?;
        Ok(Self {
            cells: BandCells::decode_cells(&cells, &children[0].schema(), context)?,
            bounds: BandBounds::decode_bounds(&bounds, &children[0].schema(), context)?,
            copies_to_last_cell,
        })
    }
}
