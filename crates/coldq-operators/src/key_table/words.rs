//! Encodes the values of a key column as bits of 64-bit words, such that equal values, and only those, get equal bits.

use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BooleanArray, Decimal128Array, StringViewArray, make_array, make_view,
};
use datafusion::arrow::buffer::{Buffer, NullBuffer};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{ArrowNativeType, DECIMAL64_MAX_PRECISION, DataType, Decimal128Type};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::float_semantics::normalize_floats;
use datafusion::error::Result;

use super::interner::BytesInterner;

/// A string of up to this many bytes is its own word: the bytes, then the length in the lowest byte.
const MAX_SHORT_STRING_BYTES: u32 = 7;
/// The lowest byte of the word of an interned value. No short string has that length.
const INTERNED_TAG: u64 = 0xFF;
/// The word of a value that was looked up but never interned.
const UNKNOWN_WORD: u64 = 0xFE;
const NULL_STRING_WORD: u64 = 0xFD;
/// Equal views of a batch are found through a direct-mapped cache with `2^VIEW_CACHE_BIT_COUNT` entries.
const VIEW_CACHE_BIT_COUNT: u32 = 9;
/// The cache is abandoned once it has missed this often, and for half of the rows.
const MAX_INITIAL_MISS_COUNT: usize = 64;

pub(super) enum WordEncoder {
    /// Values of this many bytes.
    Fixed(usize),
    NarrowDecimal,
    /// Takes two words.
    WideDecimal,
    Boolean,
    Text(BytesInterner),
    /// Any other values, or several columns together, in Arrow's row format.
    Rows(RowConverter, BytesInterner),
}

impl WordEncoder {
    pub fn try_new(data_type: &DataType) -> Result<Self> {
        Ok(match data_type {
            DataType::Utf8View => Self::Text(BytesInterner::new()),
            DataType::Boolean => Self::Boolean,
            DataType::Decimal128(precision, _) if *precision <= DECIMAL64_MAX_PRECISION => Self::NarrowDecimal,
            DataType::Decimal128(..) => Self::WideDecimal,
            _ if let Some(width @ ..=8) = data_type.primitive_width() => Self::Fixed(width),
            _ => Self::try_new_for_rows(std::slice::from_ref(data_type))?,
        })
    }

    pub fn try_new_for_rows(data_types: &[DataType]) -> Result<Self> {
        let converter = RowConverter::new(data_types.iter().cloned().map(SortField::new).collect())?;
        Ok(Self::Rows(converter, BytesInterner::new()))
    }

    pub fn get_bit_count(&self) -> u32 {
        match self {
            Self::Fixed(width) => 8 * *width as u32,
            Self::Boolean => 1,
            Self::WideDecimal => 128,
            _ => 64,
        }
    }

    /// Returns false if the caller must tell NULL from the values.
    pub fn has_null_word(&self) -> bool {
        matches!(self, Self::Text(_) | Self::Rows(..))
    }

    pub fn get_interner(&mut self) -> Option<&mut BytesInterner> {
        match self {
            Self::Text(interner) | Self::Rows(_, interner) => Some(interner),
            _ => None,
        }
    }

    pub fn get_memory_size(&self) -> usize {
        match self {
            Self::Text(interner) | Self::Rows(_, interner) => interner.get_memory_size(),
            _ => 0,
        }
    }

    /// Fills `words[0]`, or with a `shift` above 0 adds to its bits from there on. Unless `should_intern`, a new long
    /// value gets a word that no interned value has.
    pub fn encode_words(
        &mut self,
        columns: &[ArrayRef],
        should_intern: bool,
        shift: u32,
        words: &mut [Vec<u64>],
    ) -> Result<()> {
        let column = &normalize_floats(&columns[0]);
        let get_decimals = || column.as_primitive::<Decimal128Type>().values().iter();
        match self {
            Self::Fixed(1) => write_buffer::<u8>(column, shift, &mut words[0]),
            Self::Fixed(2) => write_buffer::<u16>(column, shift, &mut words[0]),
            Self::Fixed(4) => write_buffer::<u32>(column, shift, &mut words[0]),
            Self::Fixed(_) => write_buffer::<u64>(column, shift, &mut words[0]),
            Self::NarrowDecimal => write_bits(get_decimals().map(|&value| value as u64), 0, &mut words[0]),
            Self::WideDecimal => {
                write_bits(get_decimals().map(|&value| value as u64), 0, &mut words[0]);
                write_bits(get_decimals().map(|&value| (value >> 64) as u64), 0, &mut words[1]);
            }
            Self::Boolean => write_bits(column.as_boolean().values().iter().map(u64::from), shift, &mut words[0]),
            Self::Text(interner) => encode_strings(column.as_string_view(), interner, should_intern, &mut words[0]),
            Self::Rows(converter, interner) => {
                let rows = converter.convert_columns(&columns.iter().map(normalize_floats).collect::<Vec<_>>())?;
                let values: Vec<_> = rows.iter().map(|row| row.data()).collect();
                write_bits(interner.resolve_values(&values, should_intern).map(create_interned_word), 0, &mut words[0]);
            }
        }
        Ok(())
    }

    /// Returns the columns of `data_types`. Each of `keys` starts with the word that has their bits from `shift` on.
    /// `interned_bytes` are those of the encoder's interner.
    pub fn decode_words<'a>(
        &self,
        keys: impl Iterator<Item = &'a [u64]> + Clone,
        shift: u32,
        nulls: Option<NullBuffer>,
        interned_bytes: &Buffer,
        data_types: &[DataType],
    ) -> Result<Vec<ArrayRef>> {
        let words = keys.clone().map(|key| key[0] >> shift);
        let create_fixed = |width: usize, values: Buffer, nulls| {
            let builder = ArrayData::builder(data_types[0].clone()).len(values.len() / width);
            builder.add_buffer(values).nulls(nulls).build().map(make_array)
        };
        let create_decimals = |values: Vec<i128>, nulls| -> ArrayRef {
            Arc::new(Decimal128Array::new(values.into(), nulls).with_data_type(data_types[0].clone()))
        };
        Ok(vec![match self {
            Self::Fixed(1) => create_fixed(1, words.map(|word| word as u8).collect::<Vec<_>>().into(), nulls)?,
            Self::Fixed(2) => create_fixed(2, words.map(|word| word as u16).collect::<Vec<_>>().into(), nulls)?,
            Self::Fixed(4) => create_fixed(4, words.map(|word| word as u32).collect::<Vec<_>>().into(), nulls)?,
            Self::Fixed(_) => create_fixed(8, words.collect::<Vec<_>>().into(), nulls)?,
            Self::NarrowDecimal => create_decimals(words.map(|word| i128::from(word as i64)).collect(), nulls),
            Self::WideDecimal => {
                create_decimals(keys.map(|key| i128::from(key[1] as i64) << 64 | i128::from(key[0])).collect(), nulls)
            }
            Self::Boolean => Arc::new(BooleanArray::new(words.map(|word| word & 1 == 1).collect(), nulls)),
            Self::Text(interner) => Arc::new(decode_strings(words, interner, interned_bytes)),
            Self::Rows(converter, interner) => {
                let parser = converter.parser();
                let rows = words.map(|word| parser.parse(&interned_bytes[interner.get_range((word >> 8) as usize)]));
                let columns = std::iter::zip(converter.convert_rows(rows)?, data_types);
                return columns.map(|(column, data_type)| Ok(cast(&column, data_type)?)).collect();
            }
        }])
    }
}

fn write_bits(values: impl Iterator<Item = u64>, shift: u32, words: &mut Vec<u64>) {
    if shift == 0 {
        words.clear();
        words.extend(values);
    } else {
        std::iter::zip(words, values).for_each(|(word, value)| *word |= value << shift);
    }
}

fn write_buffer<T: ArrowNativeType + Into<u64>>(column: &ArrayRef, shift: u32, words: &mut Vec<u64>) {
    write_bits(column.to_data().buffer::<T>(0)[..column.len()].iter().map(|&value| value.into()), shift, words);
}

fn create_interned_word(id: Option<usize>) -> u64 {
    id.map_or(UNKNOWN_WORD, |id| (id as u64) << 8 | INTERNED_TAG)
}

/// A view is a 32-bit length, followed by the bytes of a short string and zeros.
#[inline(always)]
fn encode_short_string(view: u128) -> u64 {
    ((view >> 32) as u64) << 8 | view as u64 & 0xFF
}

/// Writes the words of the leading rows while their views repeat, as do those from a dictionary or a join. Returns the
/// number of those rows.
fn encode_repeated_views(
    strings: &StringViewArray,
    interner: &mut BytesInterner,
    should_intern: bool,
    words: &mut [u64],
) -> usize {
    // The empty string has the view 0 and the word 0.
    let (mut cache, mut miss_count) = ([(0, 0); 1 << VIEW_CACHE_BIT_COUNT], 0);
    for (row_index, (&view, word)) in std::iter::zip(strings.views(), words).enumerate() {
        let hash = ((view >> 64) as u64 ^ (view as u64).rotate_left(13)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let entry = &mut cache[(hash >> (u64::BITS - VIEW_CACHE_BIT_COUNT)) as usize];
        if entry.0 != view {
            miss_count += 1;
            if miss_count > MAX_INITIAL_MISS_COUNT + row_index / 2 {
                return row_index;
            }
            *entry = (view, encode_short_string(view));
            if view as u32 > MAX_SHORT_STRING_BYTES {
                let value = [strings.value(row_index).as_bytes()];
                entry.1 = create_interned_word(interner.resolve_values(&value, should_intern).next().flatten());
            }
        }
        *word = entry.1;
    }
    strings.len()
}

fn encode_strings(strings: &StringViewArray, interner: &mut BytesInterner, should_intern: bool, words: &mut Vec<u64>) {
    let (views, mut length_bits) = (&strings.views()[..], 0);
    let encode_view = |&view: &u128| {
        length_bits |= view as u32;
        encode_short_string(view)
    };
    write_bits(views.iter().map(encode_view), 0, words);
    if length_bits > MAX_SHORT_STRING_BYTES {
        // A NULL row has a valid view too, which is interned like any other.
        let other_rows = encode_repeated_views(strings, interner, should_intern, words)..views.len();
        let long_rows: Vec<_> =
            other_rows.filter(|&row_index| views[row_index] as u32 > MAX_SHORT_STRING_BYTES).collect();
        let values: Vec<_> = long_rows.iter().map(|&row_index| strings.value(row_index).as_bytes()).collect();
        for (row_index, id) in std::iter::zip(long_rows, interner.resolve_values(&values, should_intern)) {
            words[row_index] = create_interned_word(id);
        }
    }
    if let Some(nulls) = strings.nulls().filter(|nulls| nulls.null_count() > 0) {
        (!nulls.inner()).set_indices().for_each(|row_index| words[row_index] = NULL_STRING_WORD);
    }
}

fn decode_strings(
    words: impl Iterator<Item = u64> + Clone,
    interner: &BytesInterner,
    interned_bytes: &Buffer,
) -> StringViewArray {
    let mut has_nulls = false;
    let create_view = |word: u64| match word & 0xFF {
        INTERNED_TAG => {
            let range = interner.get_range((word >> 8) as usize);
            let offset = u32::try_from(range.start).expect("the caller limits the table to MAX_DECODED_BYTES");
            make_view(&interned_bytes[range], 0, offset)
        }
        NULL_STRING_WORD => {
            has_nulls = true;
            0
        }
        length => u128::from(word >> 8) << 32 | u128::from(length),
    };
    let views: Vec<u128> = words.clone().map(create_view).collect();
    let nulls = has_nulls.then(|| words.map(|word| word != NULL_STRING_WORD).collect());
    let buffers = Vec::from_iter((!interned_bytes.is_empty()).then(|| interned_bytes.clone()));
    // SAFETY: each view is that of a whole string which `encode_strings` read from a valid array.
    unsafe { StringViewArray::new_unchecked(views.into(), buffers.into(), nulls) }
}
