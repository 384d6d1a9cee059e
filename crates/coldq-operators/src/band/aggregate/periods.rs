//! Finds the cells in which bands start and end.

use std::sync::Arc;

use coldq_fragment::{DecodeContext, EncodeContext, Expression, decode_record, encode_record, evaluate_to_array};
use datafusion::arrow::array::{Array, RecordBatch};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::datatypes::Schema;
use datafusion::error::Result;

use super::bounds::Bands;
use crate::cells::{CellTree, Cut, KeyPosition, convert_keys};

#[derive(Debug, Clone)]
pub struct BandCells {
    pub tree: Arc<CellTree>,
    /// The left key by which `tree` is cut.
    pub key: Option<Expression>,
}

/// The times `first..=last` that one cell has of one key.
#[derive(Clone, Copy)]
pub(super) struct Period {
    pub cell_index: u32,
    pub first: i64,
    pub last: i64,
}

impl Period {
    const UNBOUNDED: Self = Self { cell_index: 0, first: i64::MIN, last: i64::MAX };
    const EMPTY: Self = Self { cell_index: 0, first: 1, last: 0 };
}

impl BandCells {
    fn find_period(&self, key: KeyPosition, time: i64) -> Period {
        let (mut period, mut nodes) = (Period::UNBOUNDED, &self.tree.nodes.0[..]);
        while let Some((&(cut, lower_count), descendants)) = nodes.split_first() {
            let (lower, upper) = descendants.split_at(lower_count as usize - 1);
            let cut_time = match cut {
                Cut::Time(time) => Some(time),
                Cut::Key(cut_key, time) => (cut_key == key).then_some(time),
            };
            if cut.is_above(key, time) {
                (nodes, period.last) = (lower, cut_time.map_or(period.last, |time| period.last.min(time - 1)));
            } else {
                (nodes, period.first) = (upper, cut_time.map_or(period.first, |time| period.first.max(time)));
                period.cell_index += lower_count;
            }
        }
        period
    }

    /// Returns the periods of each band's first and last time. An empty band has only that of its first time, and a row
    /// with a NULL key or bound is in cell 0.
    pub(super) fn locate_bands(&self, rows: &RecordBatch, bands: &Bands) -> Result<Vec<[Period; 2]>> {
        let keys = self.key.as_ref().map(|key| evaluate_to_array(key, rows)).transpose()?;
        let nulls = NullBuffer::union(bands.nulls.as_ref(), keys.as_ref().and_then(Array::logical_nulls).as_ref());
        let keys = keys.as_ref().filter(|_| !self.tree.keys.0.is_empty()).map(convert_keys).transpose()?;
        let (mut previous_key, mut position, mut periods) = (None, 0, [Period::EMPTY; 2]);
        let locate_band = |(row_index, &[first, last]): (usize, &[i64; 2])| {
            if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row_index)) {
                return [Period::UNBOUNDED; 2];
            }
            let key = keys.as_ref().map(|keys| keys.row(row_index));
            if let Some(key) = key.filter(|_| key != previous_key) {
                (previous_key, position) = (Some(key), self.tree.keys.get_position(key.data()));
                periods = [Period::EMPTY; 2];
            }
            for (period, time) in std::iter::zip(&mut periods, [first, last.max(first)]) {
                if time < period.first || time > period.last {
                    *period = self.find_period(position, time);
                }
            }
            periods
        };
        Ok(bands.ends.iter().enumerate().map(locate_band).collect())
    }

    pub(super) fn encode_cells(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&(&self.tree, context.encode_expressions(self.key.as_slice())?))
    }

    pub(super) fn decode_cells(bytes: &[u8], schema: &Schema, context: &DecodeContext<'_>) -> Result<Self> {
        let (tree, key): (_, Vec<Vec<u8>>) = decode_record(bytes)?;
        Ok(Self { tree, key: context.decode_expressions(&key, schema)?.pop() })
    }
}
