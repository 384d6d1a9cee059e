//! Builds strings from pieces directly in the buffer of their array.

use datafusion::arrow::array::{Array, ByteView, MAX_INLINE_VIEW_LEN, StringViewArray};
use datafusion::arrow::buffer::{Buffer, NullBuffer};

/// A view addresses its buffer with 32 bits.
const MAX_BUFFER_BYTES: usize = 1 << 30;
/// A copy of a fixed size needs no call and no branch on the length.
const COPIED_BYTES: usize = 32;

/// One string for each row. An array of one string stands for all rows.
#[derive(Clone, Copy)]
pub(super) struct Pieces<'a> {
    views: &'a [u128],
    buffers: &'a [Buffer],
    nulls: Option<&'a NullBuffer>,
    row_mask: usize,
}

impl<'a> Pieces<'a> {
    pub fn new(strings: &'a StringViewArray) -> Self {
        let nulls = strings.nulls().filter(|nulls| nulls.null_count() > 0);
        let row_mask = if strings.len() == 1 { 0 } else { usize::MAX };
        Self { views: strings.views(), buffers: strings.data_buffers(), nulls, row_mask }
    }

    #[inline(always)]
    pub fn get_view(&self, row: usize) -> u128 {
        self.views[row & self.row_mask]
    }

    #[inline(always)]
    pub fn is_valid(&self, row: usize) -> bool {
        self.nulls.is_none_or(|nulls| nulls.is_valid(row & self.row_mask))
    }

    pub fn count_bytes(&self, row_count: usize) -> usize {
        let byte_count: usize = self.views.iter().map(|&view| view as u32 as usize).sum();
        if self.row_mask == 0 { byte_count * row_count } else { byte_count }
    }
}

/// Appends to the string of one row.
pub(super) struct StringWriter<'a> {
    bytes: &'a mut [u8],
    end: usize,
}

impl StringWriter<'_> {
    #[inline(always)]
    pub fn append_piece(&mut self, pieces: &Pieces, row: usize) {
        let (view, target) = (pieces.get_view(row), &mut self.bytes[self.end..]);
        let ByteView { length, buffer_index, offset, .. } = view.into();
        self.end += length as usize;
        if length <= MAX_INLINE_VIEW_LEN {
            return target[..16].copy_from_slice(&(view >> 32).to_le_bytes());
        }
        let source = &pieces.buffers[buffer_index as usize][offset as usize..];
        match source.first_chunk::<COPIED_BYTES>() {
            Some(chunk) if length as usize <= COPIED_BYTES => target[..COPIED_BYTES].copy_from_slice(chunk),
            _ => copy_bytes(&source[..length as usize], target),
        }
    }
}

/// Inlined, this would be merged with the copy of a fixed size.
#[inline(never)]
fn copy_bytes(source: &[u8], target: &mut [u8]) {
    target[..source.len()].copy_from_slice(source);
}

/// Calls `write_row` for each row. All strings together must have at most `max_byte_count` bytes.
pub(super) fn write_strings(
    row_count: usize,
    max_byte_count: usize,
    nulls: Option<NullBuffer>,
    write_row: impl Fn(&mut StringWriter, usize),
) -> StringViewArray {
    let (mut bytes, mut ends) = (vec![0; max_byte_count + COPIED_BYTES], vec![0; row_count]);
    let mut writer = StringWriter { bytes: &mut bytes, end: 0 };
    for (row, end) in ends.iter_mut().enumerate() {
        write_row(&mut writer, row);
        *end = writer.end;
    }
    // Reading a string's prefix directly after writing it would wait for the stores.
    let (bytes, mut buffers, mut buffer_start, mut next_start) = (Buffer::from(bytes), Vec::new(), 0, 0);
    let create_view = |end: usize| {
        let start = std::mem::replace(&mut next_start, end);
        let length = u32::try_from(end - start).expect("a string is shorter than 4 GiB");
        let prefix = u128::from_le_bytes(*bytes[start..].first_chunk().expect("the bytes are padded"));
        if length <= MAX_INLINE_VIEW_LEN {
            return (prefix & !(u128::MAX << (8 * length))) << 32 | u128::from(length);
        }
        if buffers.is_empty() || start - buffer_start > MAX_BUFFER_BYTES {
            buffers.push(bytes.slice(start));
            buffer_start = start;
        }
        let (buffer_index, offset) = (buffers.len() as u32 - 1, (start - buffer_start) as u32);
        ByteView { length, prefix: prefix as u32, buffer_index, offset }.as_u128()
    };
    let views: Vec<u128> = ends.iter().copied().map(create_view).collect();
    assert!(nulls.as_ref().is_none_or(|nulls| nulls.len() == row_count), "each string needs a NULL flag");
    // SAFETY: each view is inline or points into `buffers`, and holds whole UTF-8 strings.
    unsafe { StringViewArray::new_unchecked(views.into(), buffers.into(), nulls) }
}
