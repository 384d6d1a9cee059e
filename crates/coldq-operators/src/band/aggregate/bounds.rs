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

pub(super) type EncodedBound = (Vec<u8>, i64, i64);

impl BandBound {
    fn move_time(&self, time: i64, is_timestamp: bool) -> i128 {
        let is_infinite = is_timestamp && time.unsigned_abs() == i64::MAX as u64;
        i128::from(time) + i128::from(self.offset + if is_infinite { 0 } else { self.shift })
    }

    pub(super) fn evaluate_times(&self, rows: &RecordBatch) -> Result<Vec<Option<i128>>> {
        let values = evaluate_to_array(&self.value, rows)?;
        let (is_timestamp, nulls) = (matches!(values.data_type(), DataType::Timestamp(..)), values.logical_nulls());
        let move_time = |(row_index, time)| {
            nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row_index)).then(|| self.move_time(time, is_timestamp))
        };
        Ok(i64::encode_array(&values, false)?.into_iter().enumerate().map(move_time).collect())
    }

    pub(super) fn encode_bound(&self, context: &EncodeContext<'_>) -> Result<EncodedBound> {
        Ok((context.encode_expression(&self.value)?, self.shift, self.offset))
    }

    pub(super) fn decode_bound(
        (value, shift, offset): EncodedBound,
        schema: &Schema,
        context: &DecodeContext<'_>,
    ) -> Result<Self> {
        Ok(Self { value: context.decode_expression(&value, schema)?, shift, offset })
    }
}

impl BandBounds {
    pub(super) fn evaluate_bands(&self, rows: &RecordBatch) -> Result<Bands> {
        let [lower, upper] = &self.0;
        let (firsts, lasts) = (evaluate_to_array(&lower.value, rows)?, evaluate_to_array(&upper.value, rows)?);
        let is_timestamp = matches!(firsts.data_type(), DataType::Timestamp(..));
        let create_band =
            |(first, last)| match (lower.move_time(first, is_timestamp), upper.move_time(last, is_timestamp)) {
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
        encode_record(&[self.0[0].encode_bound(context)?, self.0[1].encode_bound(context)?])
    }

    pub(super) fn decode_bounds(bytes: &[u8], schema: &Schema, context: &DecodeContext<'_>) -> Result<Self> {
        let [lower, upper] =
            decode_record::<[EncodedBound; 2]>(bytes)?.map(|bound| BandBound::decode_bound(bound, schema, context));
        Ok(Self([lower?, upper?]))
    }
}
