//! Builds strings from pieces directly in the buffer of their array.

use datafusion::arrow::array::{MAX_INLINE_VIEW_LEN, StringViewArray, make_view};
use datafusion::arrow::buffer::{Buffer, NullBuffer};

/// A view addresses its buffer with 32 bits.
pub(super) const MAX_BUFFER_BYTES: usize = 1 << 30;

pub(super) struct StringWriter {
    views: Vec<u128>,
    buffers: Vec<Buffer>,
    bytes: Vec<u8>,
    /// The offset in `bytes` of the unfinished string.
    start: usize,
}

impl StringWriter {
    pub fn new(string_count: usize) -> Self {
        let (views, bytes) = (Vec::with_capacity(string_count), Vec::with_capacity(32 * string_count));
        Self { views, buffers: Vec::new(), bytes, start: 0 }
    }

    #[inline(always)]
    pub fn append_text(&mut self, text: &str) {
        self.bytes.extend_from_slice(text.as_bytes());
    }

    /// Appends the string at `row` of `strings`, which has `view`.
    #[inline(always)]
    pub fn append_view(&mut self, view: u128, strings: &StringViewArray, row: usize) {
        if view as u32 > MAX_INLINE_VIEW_LEN {
            return self.append_text(strings.value(row));
        }
        // A copy of a fixed size needs no call and no branch on the length.
        let end = self.bytes.len() + view as u32 as usize;
        self.bytes.extend_from_slice(&(view >> 32).to_le_bytes());
        self.bytes.truncate(end);
    }

    #[inline(always)]
    pub fn finish_string(&mut self) {
        let view = make_view(&self.bytes[self.start..], self.buffers.len() as u32, self.start as u32);
        self.views.push(view);
        if view as u32 <= MAX_INLINE_VIEW_LEN {
            self.bytes.truncate(self.start);
        } else if self.bytes.len() > MAX_BUFFER_BYTES {
            self.buffers.push(std::mem::take(&mut self.bytes).into());
        }
        self.start = self.bytes.len();
    }

    pub fn into_array(mut self, nulls: Option<NullBuffer>) -> StringViewArray {
        self.buffers.extend((!self.bytes.is_empty()).then(|| Buffer::from(self.bytes)));
        assert!(nulls.as_ref().is_none_or(|nulls| nulls.len() == self.views.len()), "each string needs a NULL flag");
        // SAFETY: each view is inline or points into `buffers`, and holds whole UTF-8 strings.
        unsafe { StringViewArray::new_unchecked(self.views.into(), self.buffers.into(), nulls) }
    }
}
