//! Encodes the bounds of a band of strings as integers, so that its index holds no string.
//!
//! Invariant: `a <= b` implies `encode(a) <= encode(b)`. Different strings may have one code, so the join's filter must repeat
//! the inequalities. The prefix affects only how many candidates that filter rejects.

use coldq_fragment::evaluate_to_array;
use datafusion::arrow::array::{AsArray, RecordBatch, UInt32Array};
use datafusion::arrow::compute::take_record_batch;
use datafusion::error::Result;

use super::BandSide;

const SAMPLE_ROW_COUNT: usize = 1024;

/// The bytes with which the sampled bounds of the build side all start.
pub(super) struct StringPrefix(Vec<u8>);

impl StringPrefix {
    /// The prefix is empty if the bounds of `side` are no strings.
    pub fn sample_bounds(side: &BandSide, rows: &RecordBatch) -> Result<Self> {
        if !side.lower_bound.data_type(rows.schema_ref())?.is_string() || rows.num_rows() == 0 {
            return Ok(Self(Vec::new()));
        }
        let indices = (0..rows.num_rows() as u32).step_by(rows.num_rows().div_ceil(SAMPLE_ROW_COUNT));
        let sample = take_record_batch(rows, &UInt32Array::from_iter_values(indices))?;
        // The index reports a bound's error, if its row has a match.
        let arrays = [&side.lower_bound, &side.upper_bound].map(|bound| evaluate_to_array(bound, &sample).ok());
        let strings = arrays.iter().flatten().flat_map(|array| array.as_string_view().iter().flatten());
        let prefix = strings.map(str::as_bytes).reduce(|prefix, bytes| {
            &prefix[..std::iter::zip(prefix, bytes).take_while(|(left, right)| left == right).count()]
        });
        Ok(Self(prefix.unwrap_or_default().to_vec()))
    }

    /// Returns the 16 bytes after the prefix, or an extreme value if `string` lacks the prefix.
    pub fn encode_string(&self, string: &str) -> i128 {
        // `memcmp` is slow on the dangling pointer of an empty vector, even for 0 bytes.
        let suffix =
            if self.0.is_empty() { Some(string.as_bytes()) } else { string.as_bytes().strip_prefix(&self.0[..]) };
        let Some(suffix) = suffix else {
            return if string.as_bytes() < &self.0[..] { i128::MIN } else { i128::MAX };
        };
        let mut bytes = [0; size_of::<i128>()];
        std::iter::zip(&mut bytes, suffix).for_each(|(target, &byte)| *target = byte);
        i128::from_be_bytes(bytes) ^ i128::MIN
    }
}
