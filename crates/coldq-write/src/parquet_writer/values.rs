//! The physical types that [`super::chunk_encoder`] writes, each as an integer that compares like Parquet's value.

use std::hash::Hash;

use arrow::array::{Array, AsArray};
use arrow::datatypes::{ArrowNativeType, DataType, Decimal128Type};
use coldq_pages::PageEncoder;

type EncodeValues<T> = fn(&mut PageEncoder, &[T]);

pub(super) trait PhysicalValue: Copy + Ord + Hash + Send + 'static {
    /// The bytes of the length that precedes a value in the `PLAIN` encoding.
    const LENGTH_BYTES: usize = 0;
    /// Is `Some` if the type has the encoding `DELTA_BINARY_PACKED`.
    const ENCODE_DELTAS: Option<EncodeValues<Self>> = None;

    /// Appends a value for each row of `array`. That of a NULL is arbitrary.
    fn append_values(array: &dyn Array, values: &mut Vec<Self>);
    fn encode_plain(self, output: &mut Vec<u8>);
}

fn append_integers<T: ArrowNativeType>(array: &dyn Array, values: &mut Vec<T>, narrow_decimal: impl Fn(i128) -> T) {
    match array.data_type() {
        DataType::Decimal128(..) => {
            values.extend(array.as_primitive::<Decimal128Type>().values().iter().copied().map(narrow_decimal));
        }
        _ => values.extend_from_slice(&array.to_data().buffer(0)[..array.len()]),
    }
}

impl PhysicalValue for i32 {
    fn append_values(array: &dyn Array, values: &mut Vec<Self>) {
        append_integers(array, values, |decimal| decimal as Self);
    }

    fn encode_plain(self, output: &mut Vec<u8>) {
        output.extend(self.to_le_bytes());
    }
}

impl PhysicalValue for i64 {
    const ENCODE_DELTAS: Option<EncodeValues<Self>> = Some(PageEncoder::append_deltas);

    fn append_values(array: &dyn Array, values: &mut Vec<Self>) {
        append_integers(array, values, |decimal| decimal as Self);
    }

    fn encode_plain(self, output: &mut Vec<u8>) {
        output.extend(self.to_le_bytes());
    }
}

/// A string of at most 12 bytes, which is inside its view. From the highest byte: the string, zeros, and its length.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct ShortString(u128);

impl ShortString {
    fn get_length(self) -> usize {
        self.0 as u32 as usize
    }
}

impl PhysicalValue for ShortString {
    const LENGTH_BYTES: usize = 4;

    fn append_values(array: &dyn Array, values: &mut Vec<Self>) {
        let views = array.as_string_view().views().iter();
        values.extend(views.map(|&view| Self(view.swap_bytes() << 32 | u128::from(view as u32))));
    }

    fn encode_plain(self, output: &mut Vec<u8>) {
        output.extend((self.0 as u32).to_le_bytes());
        output.extend_from_slice(&self.0.to_be_bytes()[..self.get_length()]);
    }
}
