//! Divides a cell among the pieces of a split attempt.
//!
//! Each piece gets consecutive subcells. Those are a cell themselves, so the piece reads only its part of every input,
//! and any plan that is right for cells is right for it.

use std::ops::Range;
use std::sync::Arc;

use coldq_fragment::{
    BatchStream, DecodeContext, EncodeContext, Expression, NodeCodec, Operator, Plan, decode_record, encode_record,
};
use coldq_scan::{Split, TableScanExec, TaskAssignment};
use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::filter::FilterExec;
use futures::StreamExt;
use serde::{Deserialize, Serialize};

use super::predicate::unite_predicates;
use super::{CellColumns, CellTree, ShiftRange};

/// A set of subcells is a bit mask.
pub const SUBCELL_COUNT: u32 = u8::BITS;

#[derive(Debug, Serialize, Deserialize)]
pub struct Subcells {
    pub tree: CellTree,
    /// For each split that the cell scans, its first position and the subcells that it may have rows of. They ascend.
    pub split_masks: Vec<(u64, u8)>,
}

/// Keeps the rows of a cell that have a shifted time in the running piece. The first piece gets those with a null key or time.
#[derive(Debug, Clone)]
pub struct SelectPiece {
    /// One entry for each task.
    pub subcells: Arc<[Subcells]>,
    pub columns: CellColumns,
    pub shifts: Vec<ShiftRange>,
}

impl Operator for SelectPiece {
    const NAME: &'static str = "SelectPieceExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(children[0].schema())
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        Ok(children[0].execute(0, context)?.boxed())
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        let parameters = self.subcells.iter().map(|subcells| Ok(encode_record(subcells)?.into()));
        let slot = context.add_task_parameters(parameters.collect::<Result<_>>()?)?;
        encode_record(&(slot, self.columns.encode_columns(context)?, &self.shifts))
    }
}

/// A [`SelectPiece`] as one piece sees it.
pub(crate) struct PieceSelection {
    /// One for each shift.
    pub predicates: Vec<Expression>,
    subcell_indices: Range<usize>,
    split_masks: Vec<(u64, u8)>,
}

impl PieceSelection {
    /// Returns `None` if the attempt is not split.
    pub fn decode(bytes: &[u8], schema: &Schema, context: &DecodeContext<'_>) -> Result<Option<Self>> {
        let cursor = &context.environment.piece;
        let piece = cursor.get_piece();
        let Range { start, end } = piece.select_positions(0..SUBCELL_COUNT.into());
        let (start, end) = (start as usize, end as usize);
        cursor.limit_piece_count((end - start) as u32);
        if end - start == SUBCELL_COUNT as usize {
            return Ok(None);
        }
        let (slot, columns, shifts): (u32, Vec<Vec<u8>>, Vec<ShiftRange>) = decode_record(bytes)?;
        let columns = CellColumns::decode_columns(&columns, schema, context)?;
        let Subcells { tree, split_masks } = decode_record(context.get_task_parameter(slot)?)?;
        let is_first_piece = piece.list_row_cuts().all(|(_, cut)| cut.index == 0);
        let build_predicate = |shift: &ShiftRange| {
            let null_predicate = is_first_piece.then(|| columns.build_null_predicate());
            Ok(unite_predicates(
                tree.build_predicates(&columns, &[*shift], schema)?.drain(start..end).chain(null_predicate),
            ))
        };
        let predicates = shifts.iter().map(build_predicate).collect::<Result<_>>()?;
        Ok(Some(Self { predicates, subcell_indices: start..end, split_masks }))
    }

    fn may_have_rows(&self, split: &Split) -> bool {
        let position = split.file.first_position + split.first_row;
        let (_, mask) = self.split_masks[self.split_masks.partition_point(|&(first, _)| first <= position) - 1];
        self.subcell_indices.clone().any(|index| mask >> index & 1 == 1)
    }
}

/// Decodes a [`SelectPiece`] as a narrower scan or a filter.
#[derive(Debug)]
pub(crate) struct SelectPieceCodec;

impl NodeCodec for SelectPieceCodec {
    fn get_node_name(&self) -> &'static str {
        SelectPiece::NAME
    }

    fn encode_node(&self, node: &Plan, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        SelectPiece::find_in(node).expect("the codec is selected by the node's name").encode(context)
    }

    fn decode_node(&self, bytes: &[u8], children: &[Plan], context: &DecodeContext<'_>) -> Result<Plan> {
        let input = Arc::clone(&children[0]);
        let Some(selection) = PieceSelection::decode(bytes, &input.schema(), context)? else { return Ok(input) };
        let filter = unite_predicates(selection.predicates.iter().cloned());
        let Some(scan) = input.downcast_ref::<TableScanExec>() else {
            return Ok(Arc::new(FilterExec::try_new(filter, input)?));
        };
        let splits = scan.get_splits().iter().filter(|split| selection.may_have_rows(split)).cloned().collect();
        Ok(Arc::new(scan.select_assignment(&TaskAssignment { splits, filter: Some(filter) })?))
    }
}
