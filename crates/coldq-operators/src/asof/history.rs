//! Right rows that are older than every left row, and are read only for the keys that still lack a match.
//!
//! For a forward join, "older" means later: times here are in the join's encoding, where the greatest is the nearest.

use std::sync::Arc;

use coldq_fragment::{BatchStream, DecodeContext, EncodeContext, Operator, Plan, decode_record, encode_record};
use datafusion::arrow::array::{Array, ArrayRef};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::internal_err;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use futures::StreamExt;
use serde::{Deserialize, Serialize};

use super::Direction;
use crate::cells::{Extents, convert_keys};

/// The bounds of one split. Keys are in Arrow's row format, and `None` if unknown.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct SplitBounds {
    pub nearest_time: i64,
    pub keys: [Option<Vec<u8>>; 2],
}

/// Tells a search to read the dictionaries of a row group's keys before its rows, because key bounds exclude little.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct DictionaryProbe {
    /// Output columns of the scan.
    pub key_column: usize,
    pub time_column: usize,
    /// The join's time is the column plus this.
    pub time_shift: i64,
}

/// Passes a table scan through, and tells an ASOF join the bounds of the scan's splits.
#[derive(Debug, Clone)]
pub struct HistoryScan {
    /// For each task, the bounds of its splits in the order of its assignment. A decoded node has one task.
    task_bounds: Arc<[Vec<SplitBounds>]>,
    pub(super) probe: Option<DictionaryProbe>,
}

impl HistoryScan {
    /// `assignments` has each task's splits as indices into `extents`. The scan must give its tasks exactly those.
    pub fn try_new(
        extents: &Extents,
        assignments: &[Vec<usize>],
        direction: Direction,
        probe: Option<DictionaryProbe>,
    ) -> Result<Self> {
        let convert_bounds = |bounds: Option<&ArrayRef>| -> Result<Vec<Option<Vec<u8>>>> {
            let Some(bounds) = bounds else { return Ok(vec![None; extents.time_bounds.len()]) };
            let rows = convert_keys(bounds)?;
            Ok((0..bounds.len()).map(|index| bounds.is_valid(index).then(|| rows.row(index).data().to_vec())).collect())
        };
        let minimums = convert_bounds(extents.key_bounds.as_ref().map(|bounds| &bounds.0))?;
        let maximums = convert_bounds(extents.key_bounds.as_ref().map(|bounds| &bounds.1))?;
        let get_bounds = |&index: &usize| SplitBounds {
            nearest_time: match direction {
                Direction::Backward => extents.time_bounds[index].1,
                Direction::Forward => !extents.time_bounds[index].0,
            },
            keys: [minimums[index].clone(), maximums[index].clone()],
        };
        Ok(Self {
            task_bounds: assignments.iter().map(|indices| indices.iter().map(get_bounds).collect()).collect(),
            probe,
        })
    }

    pub(super) fn get_split_bounds(&self, split_count: usize) -> Result<&[SplitBounds]> {
        match &*self.task_bounds {
            [bounds] if bounds.len() == split_count => Ok(bounds),
            _ => internal_err!("the history bounds of an ASOF join do not describe its scan's {split_count} splits"),
        }
    }
}

impl Operator for HistoryScan {
    const NAME: &'static str = "HistoryScanExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(children[0].schema())
    }

    fn describe_parameters(&self) -> String {
        format!("read on demand, probes_dictionaries={}", self.probe.is_some())
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        Ok(children[0].execute(0, context)?.boxed())
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        let parameters =
            self.task_bounds.iter().map(|bounds| Ok(encode_record(bounds)?.into())).collect::<Result<_>>()?;
        encode_record(&(context.add_task_parameters(parameters)?, self.probe))
    }

    fn decode(bytes: &[u8], _: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        let (slot, probe) = decode_record(bytes)?;
        Ok(Self { task_bounds: Arc::new([decode_record(context.get_task_parameter(slot)?)?]), probe })
    }
}
