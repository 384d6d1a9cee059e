//! Decodes the values of pages that use no dictionary, and of dictionary pages, for each physical type.

use std::marker::PhantomData;
use std::sync::Arc;

use arrow::array::{ArrayData, ArrayRef, BinaryViewArray, ByteView, Decimal128Array, StringViewArray, make_array};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::compute::cast;
use arrow::datatypes::{ArrowNativeType, DataType, TimeUnit};
use bytes::Bytes;
use coldq_catalog::has_nanoseconds;
use coldq_functions::map_vectorized;
use parquet::basic::Encoding;
use parquet::data_type::Int96;
use parquet::errors::{ParquetError, Result};

use super::bit_packing::create_truncation_error;
use super::delta::DeltaDecoder;

/// Skipped values that must be decoded go through a buffer of this length, which stays in the L1 cache.
const SKIP_BUFFER_LENGTH: usize = 2048;
const MAX_INLINE_BYTES: usize = 12;

/// Reads the non-null values of one page at a time.
pub(super) trait PhysicalDecoder: Send {
    type Value: ArrowNativeType;

    /// Returns false if the decoder does not implement `encoding`.
    fn start_page(&mut self, encoding: Encoding, bytes: Bytes) -> Result<bool>;

    fn append_values(&mut self, count: usize, output: &mut Vec<Self::Value>) -> Result<()>;

    fn skip_values(&mut self, count: usize) -> Result<()>;

    /// Creates an array of `stored_type` from values that were appended since the last call.
    fn create_array(
        &mut self,
        values: Vec<Self::Value>,
        nulls: Option<NullBuffer>,
        stored_type: &DataType,
    ) -> Result<ArrayRef>;
}

fn take_bytes(bytes: &mut Bytes, length: usize) -> Result<Bytes> {
    if length <= bytes.len() { Ok(bytes.split_to(length)) } else { Err(create_truncation_error()) }
}

pub(super) trait Word: ArrowNativeType + Into<i128> {
    const DATA_TYPE: DataType;

    fn append_plain(bytes: &[u8], output: &mut Vec<Self>);

    fn append_deltas(decoder: &mut DeltaDecoder, count: usize, output: &mut Vec<Self>) -> Result<()>;
}

impl Word for i32 {
    const DATA_TYPE: DataType = DataType::Int32;

    fn append_plain(bytes: &[u8], output: &mut Vec<Self>) {
        output.extend(bytes.as_chunks().0.iter().map(|bytes| Self::from_le_bytes(*bytes)));
    }

    fn append_deltas(decoder: &mut DeltaDecoder, count: usize, output: &mut Vec<Self>) -> Result<()> {
        let mut sums = Vec::with_capacity(count);
        decoder.append_values(count, &mut sums)?;
        output.extend(sums.iter().map(|&sum| sum as Self));
        Ok(())
    }
}

impl Word for i64 {
    const DATA_TYPE: DataType = DataType::Int64;

    fn append_plain(bytes: &[u8], output: &mut Vec<Self>) {
        output.extend(bytes.as_chunks().0.iter().map(|bytes| Self::from_le_bytes(*bytes)));
    }

    fn append_deltas(decoder: &mut DeltaDecoder, count: usize, output: &mut Vec<Self>) -> Result<()> {
        decoder.append_values(count, output)
    }
}

/// `INT32`, `INT64`, and the bits of `FLOAT` and `DOUBLE`.
pub(super) enum WordDecoder<T> {
    Plain(Bytes, PhantomData<T>),
    Delta(DeltaDecoder),
}

impl<T> Default for WordDecoder<T> {
    fn default() -> Self {
        Self::Plain(Bytes::new(), PhantomData)
    }
}

impl<T: Word> PhysicalDecoder for WordDecoder<T> {
    type Value = T;

    fn start_page(&mut self, encoding: Encoding, bytes: Bytes) -> Result<bool> {
        *self = match encoding {
            Encoding::PLAIN => Self::Plain(bytes, PhantomData),
            Encoding::DELTA_BINARY_PACKED => Self::Delta(DeltaDecoder::new(bytes)?),
            _ => return Ok(false),
        };
        Ok(true)
    }

    fn append_values(&mut self, count: usize, output: &mut Vec<T>) -> Result<()> {
        match self {
            Self::Plain(bytes, _) => {
                take_bytes(bytes, count * size_of::<T>()).map(|bytes| T::append_plain(&bytes, output))
            }
            Self::Delta(decoder) => T::append_deltas(decoder, count, output),
        }
    }

    fn skip_values(&mut self, count: usize) -> Result<()> {
        match self {
            Self::Plain(bytes, _) => take_bytes(bytes, count * size_of::<T>()).map(drop),
            Self::Delta(decoder) => {
                let mut skipped = Vec::with_capacity(SKIP_BUFFER_LENGTH.min(count));
                (0..count).step_by(SKIP_BUFFER_LENGTH).try_for_each(|start| {
                    skipped.clear();
                    decoder.append_values(SKIP_BUFFER_LENGTH.min(count - start), &mut skipped)
                })
            }
        }
    }

    fn create_array(&mut self, values: Vec<T>, nulls: Option<NullBuffer>, stored_type: &DataType) -> Result<ArrayRef> {
        if let DataType::Decimal128(..) = stored_type {
            let widened = map_vectorized(&values, T::into).into();
            return Ok(Arc::new(Decimal128Array::new(widened, nulls).with_data_type(stored_type.clone())));
        }
        let has_same_width = stored_type.primitive_width() == Some(size_of::<T>());
        let data_type = if has_same_width { stored_type.clone() } else { T::DATA_TYPE };
        let array =
            make_array(ArrayData::builder(data_type).len(values.len()).add_buffer(values.into()).nulls(nulls).build()?);
        if has_same_width {
            return Ok(array);
        }
        let narrowed = cast(&array, stored_type)?;
        if narrowed.null_count() > array.null_count() {
            return Err(ParquetError::General(format!("a value is outside the range of {stored_type}")));
        }
        Ok(narrowed)
    }
}

/// Spark's timestamps: 8 bytes of nanoseconds, then 4 bytes of the Julian day.
pub(super) struct Int96Decoder {
    bytes: Bytes,
    keeps_nanoseconds: bool,
    allows_rounding: bool,
}

impl Int96Decoder {
    pub const VALUE_BYTES: usize = 12;

    pub fn new(table_type: &DataType, allows_rounding: bool) -> Self {
        let keeps_nanoseconds = matches!(table_type, DataType::Timestamp(TimeUnit::Nanosecond, _));
        Self { bytes: Bytes::new(), keeps_nanoseconds, allows_rounding }
    }

    pub fn get_unit(&self) -> TimeUnit {
        if self.keeps_nanoseconds { TimeUnit::Nanosecond } else { TimeUnit::Microsecond }
    }

    /// Returns the ticks of the timestamp in `bytes`.
    #[inline]
    pub fn decode_value(&self, bytes: &[u8]) -> Result<i64> {
        let get_word = |index: usize| u32::from_le_bytes(bytes.as_chunks().0[index]);
        let mut value = Int96::new();
        value.set_data(get_word(0), get_word(1), get_word(2));
        let (ticks, is_valid, required_type) = match self.keeps_nanoseconds {
            true => (value.to_nanos(), value.to_micros().unsigned_abs() < i64::MAX as u64 / 1000, "TIMESTAMP"),
            false => (value.to_micros(), self.allows_rounding || !has_nanoseconds(&value), "TIMESTAMP_NS"),
        };
        if !is_valid {
            let message =
                format!("an INT96 value needs the type {required_type}; declare it with `coldq table add --type`");
            return Err(ParquetError::General(message));
        }
        Ok(ticks)
    }
}

impl PhysicalDecoder for Int96Decoder {
    type Value = i64;

    fn start_page(&mut self, encoding: Encoding, bytes: Bytes) -> Result<bool> {
        self.bytes = bytes;
        Ok(encoding == Encoding::PLAIN)
    }

    fn append_values(&mut self, count: usize, output: &mut Vec<i64>) -> Result<()> {
        for bytes in take_bytes(&mut self.bytes, count * Self::VALUE_BYTES)?.as_chunks::<{ Self::VALUE_BYTES }>().0 {
            output.push(self.decode_value(bytes)?);
        }
        Ok(())
    }

    fn skip_values(&mut self, count: usize) -> Result<()> {
        take_bytes(&mut self.bytes, count * Self::VALUE_BYTES).map(drop)
    }

    fn create_array(
        &mut self,
        values: Vec<i64>,
        nulls: Option<NullBuffer>,
        stored_type: &DataType,
    ) -> Result<ArrayRef> {
        WordDecoder::<i64>::default().create_array(values, nulls, stored_type)
    }
}

/// Decimals in `FIXED_LEN_BYTE_ARRAY`: big-endian, of 1 to 16 bytes.
pub(super) struct FixedDecimalDecoder {
    bytes: Bytes,
    width: usize,
}

impl FixedDecimalDecoder {
    pub fn new(width: usize) -> Self {
        Self { bytes: Bytes::new(), width }
    }
}

impl PhysicalDecoder for FixedDecimalDecoder {
    type Value = i128;

    fn start_page(&mut self, encoding: Encoding, bytes: Bytes) -> Result<bool> {
        self.bytes = bytes;
        Ok(encoding == Encoding::PLAIN)
    }

    fn append_values(&mut self, count: usize, output: &mut Vec<i128>) -> Result<()> {
        let (width, bytes) = (self.width, take_bytes(&mut self.bytes, count * self.width)?);
        // A load that starts at the value has the value in its high bits, so an arithmetic shift extends its sign.
        let load_wide = |start: usize| {
            let rest = &bytes[start..];
            let window = rest
                .first_chunk()
                .copied()
                .unwrap_or_else(|| std::array::from_fn(|index| *rest.get(index).unwrap_or(&0)));
            i128::from_be_bytes(window) >> (128 - 8 * width)
        };
        let narrow_count = if width <= 8 { (bytes.len() + width).saturating_sub(8) / width } else { 0 };
        let load_narrow =
            |start: usize| i64::from_be_bytes(*bytes[start..].first_chunk().expect("8 bytes")) >> (64 - 8 * width);
        output.extend((0..narrow_count).map(|index| i128::from(load_narrow(index * width))));
        output.extend((narrow_count..count).map(|index| load_wide(index * width)));
        Ok(())
    }

    fn skip_values(&mut self, count: usize) -> Result<()> {
        take_bytes(&mut self.bytes, count * self.width).map(drop)
    }

    fn create_array(
        &mut self,
        values: Vec<i128>,
        nulls: Option<NullBuffer>,
        stored_type: &DataType,
    ) -> Result<ArrayRef> {
        Ok(Arc::new(Decimal128Array::new(values.into(), nulls).with_data_type(stored_type.clone())))
    }
}

/// `BYTE_ARRAY` as views. A long value points into its page.
pub(super) struct ViewDecoder {
    is_string: bool,
    page: Bytes,
    offset: usize,
    /// The pages that the views since the last array point into. Without any, Arrow compares and hashes views faster.
    buffers: Vec<Buffer>,
    is_page_in_buffers: bool,
}

impl ViewDecoder {
    pub fn new(is_string: bool) -> Self {
        Self { is_string, page: Bytes::new(), offset: 0, buffers: Vec::new(), is_page_in_buffers: false }
    }
}

/// Returns the range of the value whose length prefix is at `offset`.
#[inline(always)]
fn locate_value(page: &[u8], offset: usize) -> Result<std::ops::Range<usize>> {
    let prefix = page.get(offset..).and_then(<[u8]>::first_chunk).ok_or_else(create_truncation_error)?;
    let range = offset + 4..offset + 4 + u32::from_le_bytes(*prefix) as usize;
    if range.end <= page.len() { Ok(range) } else { Err(create_truncation_error()) }
}

impl PhysicalDecoder for ViewDecoder {
    type Value = u128;

    fn start_page(&mut self, encoding: Encoding, bytes: Bytes) -> Result<bool> {
        (self.page, self.offset, self.is_page_in_buffers) = (bytes, 0, false);
        Ok(encoding == Encoding::PLAIN)
    }

    fn append_values(&mut self, count: usize, output: &mut Vec<u128>) -> Result<()> {
        const HIGH_BITS: u128 = u128::from_le_bytes([0x80; 16]);
        let page = &self.page[..];
        for _ in 0..count {
            let range = locate_value(page, self.offset)?;
            let value = &page[range.clone()];
            let (view, is_ascii) = match page[self.offset..].first_chunk() {
                // An inline view has the layout of a plain value: a 4-byte length, then the bytes.
                Some(window) if value.len() <= MAX_INLINE_BYTES => {
                    let view = u128::from_le_bytes(*window) & u128::MAX >> (8 * (MAX_INLINE_BYTES - value.len()));
                    (view, view & HIGH_BITS == 0)
                }
                _ if value.len() <= MAX_INLINE_BYTES => (arrow::array::make_view(value, 0, 0), false),
                _ => {
                    if !std::mem::replace(&mut self.is_page_in_buffers, true) {
                        self.buffers.push(self.page.clone().into());
                    }
                    let view = ByteView::new(value.len() as u32, &value[..4]).with_offset(range.start as u32);
                    (view.with_buffer_index(self.buffers.len() as u32 - 1).as_u128(), value.is_ascii())
                }
            };
            if self.is_string && !is_ascii {
                str::from_utf8(value)?;
            }
            output.push(view);
            self.offset = range.end;
        }
        Ok(())
    }

    fn skip_values(&mut self, count: usize) -> Result<()> {
        for _ in 0..count {
            self.offset = locate_value(&self.page, self.offset)?.end;
        }
        Ok(())
    }

    fn create_array(&mut self, views: Vec<u128>, nulls: Option<NullBuffer>, _: &DataType) -> Result<ArrayRef> {
        let buffers = std::mem::take(&mut self.buffers);
        self.is_page_in_buffers = false;
        // SAFETY: each view is zero, or was built by `append_values` for a value inside one of `buffers`, which it
        // checked to be UTF-8 if `is_string`.
        Ok(unsafe {
            if self.is_string {
                Arc::new(StringViewArray::new_unchecked(views.into(), buffers.into(), nulls))
            } else {
                Arc::new(BinaryViewArray::new_unchecked(views.into(), buffers.into(), nulls))
            }
        })
    }
}
