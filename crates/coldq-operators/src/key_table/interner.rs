//! Assigns consecutive identifiers to distinct byte strings.

use std::hash::BuildHasher;
use std::ops::Range;

use datafusion::arrow::buffer::Buffer;
use datafusion::common::hash_utils::RandomState;

use super::slots::Slots;

pub(super) struct BytesInterner {
    hasher: RandomState,
    slots: Slots,
    /// Value `i` is `bytes[offsets[i]..offsets[i + 1]]`.
    offsets: Vec<usize>,
    bytes: Vec<u8>,
    hashes: Vec<u32>,
    /// The slots are sized for this many values once there is a first one.
    expected_count: usize,
}

impl BytesInterner {
    pub fn new() -> Self {
        let (hasher, slots) = (RandomState::default(), Slots::default());
        Self { hasher, slots, offsets: vec![0], bytes: Vec::new(), hashes: Vec::new(), expected_count: 0 }
    }

    pub fn get_memory_size(&self) -> usize {
        self.slots.get_memory_size()
            + size_of_val(&self.offsets[..])
            + size_of_val(&self.hashes[..])
            + self.bytes.capacity()
    }

    pub fn set_expected_count(&mut self, expected_count: usize) {
        self.expected_count = expected_count;
    }

    /// Returns the identifier of each of `values`. A new value gets the next one if `should_intern`, and else none.
    pub fn resolve_values(&mut self, values: &[&[u8]], should_intern: bool) -> impl Iterator<Item = Option<usize>> {
        if should_intern {
            self.slots.reserve_ids(self.expected_count, |id| self.hashes[id]);
            self.bytes.reserve(values.iter().map(|value| value.len()).sum());
        }
        let hashes: Vec<u32> = values.iter().map(|value| (self.hasher.hash_one(value) >> 32) as u32).collect();
        values.iter().enumerate().map(move |(index, &value)| {
            self.slots.prefetch_ahead(&hashes, index);
            match self.slots.find_id(hashes[index], |id| self.bytes[self.get_range(id)] == *value) {
                Ok(id) => Some(id),
                Err(slot_index) => should_intern.then(|| {
                    self.bytes.extend_from_slice(value);
                    self.offsets.push(self.bytes.len());
                    self.hashes.push(hashes[index]);
                    let id = self.slots.insert_next_id(slot_index, hashes[index]);
                    self.slots.reserve_ids(id + 1, |id| self.hashes[id]);
                    id
                }),
            }
        })
    }

    /// Returns the position of a value in the result of [`Self::take_bytes`].
    #[inline]
    pub fn get_range(&self, id: usize) -> Range<usize> {
        self.offsets[id]..self.offsets[id + 1]
    }

    /// Afterwards only [`Self::get_range`] may be called.
    pub fn take_bytes(&mut self) -> Buffer {
        (self.slots, self.hashes) = (Slots::default(), Vec::new());
        std::mem::take(&mut self.bytes).into()
    }
}
