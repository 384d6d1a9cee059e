//! The band of a left row, as a closed range of the right time.

use coldq_fragment::{DecodeContext, EncodeContext, Expression, decode_record, encode_record, evaluate_to_array};
use datafusion::arrow::array::{Array, RecordBatch};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::error::Result;

use crate::time_encoding::EncodedTime;

/// `value + shift + offset`, in the integers that encode the type of `value`.
#[derive(Debug, Clone)]
pub struct BandBound {
    pub value: Expression,
    /// It does not move an infinite timestamp.
    pub shift: i64,
    /// 1 or -1 makes the bound exclusive.
    pub offset: i64,
}

/// The lower and the upper bound.
#[derive(Debug, Clone)]
pub struct BandBounds(pub [BandBound; 2]);

pub(super) struct Bands {
    /// The first and the last time of each row. An empty band ends before it starts.
    pub ends: Vec<[i64; 2]>,
    /// The rows with a NULL bound, whose bands are empty.
    pub nulls: Option<NullBuffer>,
}

const EMPTY_BAND: [i64; 2] = [i64::MAX, i64::MIN];

impl BandBounds {
    pub(super) fn evaluate_bands(&self, rows: &RecordBatch) -> Result<Bands> {
        let [lower, upper] = &self.0;
        let (firsts, lasts) = (evaluate_to_array(&lower.value, rows)?, evaluate_to_array(&upper.value, rows)?);
        let is_timestamp = matches!(firsts.data_type(), DataType::Timestamp(..));
        let move_bound = |bound: &BandBound, time: i64| {
            let is_infinite = is_timestamp && time.unsigned_abs() == i64::MAX as u64;
            i128::from(time) + i128::from(bound.offset + if is_infinite { 0 } else { bound.shift })
        };
        let create_band = |(first, last)| match (move_bound(lower, first), move_bound(upper, last)) {
            (first, _) if first > i64::MAX.into() => EMPTY_BAND,
            (first, last) if last < i64::MIN.into() => [first.max(i128::from(i64::MIN + 1)) as i64, i64::MIN],
            (first, last) => [first.max(i64::MIN.into()) as i64, last.min(i64::MAX.into()) as i64],
        };
        let times = std::iter::zip(i64::encode_array(&firsts, false)?, i64::encode_array(&lasts, false)?);
        let mut ends: Vec<_> = times.map(create_band).collect();
        let nulls = NullBuffer::union(firsts.logical_nulls().as_ref(), lasts.logical_nulls().as_ref());
        if let Some(nulls) = &nulls {
            (!nulls.inner()).set_indices().for_each(|row_index| ends[row_index] = EMPTY_BAND);
        }
        Ok(Bands { ends, nulls })
    }

    pub(super) fn encode_bounds(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        let encode_bound = |bound: &BandBound| -> Result<_> {
            Ok((context.encode_expression(&bound.value)?, bound.shift, bound.offset))
        };
        encode_record(&[encode_bound(&self.0[0])?, encode_bound(&self.0[1])?])
    }

    pub(super) fn decode_bounds(bytes: &[u8], schema: &Schema, context: &DecodeContext<'_>) -> Result<Self> {
        let [lower, upper] = decode_record::<[(Vec<u8>, i64, i64); 2]>(bytes)?.map(|(value, shift, offset)| {
            context.decode_expression(&value, schema).map(|value| BandBound { value, shift, offset })
        });
        Ok(Self([lower?, upper?]))
    }
}
