//! An open-addressing hash table of consecutive identifiers. Its users hash and store the keys.
//!
//! A slot has 32 bits, because a look-up mostly waits for the cache. In a table of `2^n` slots, the highest `n` bits of a
//! hash select the preferred slot. The lowest `n` bits of a slot are the identifier plus one, or zero if it is empty, and
//! the others are the remaining bits of the hash.

use std::hint::select_unpredictable;

use coldq_functions::prefetch_value;

const MIN_SLOT_COUNT: usize = 1024;
/// A collision is a second look-up, so a table below this many slots (512 KiB) is at most a quarter full.
const MAX_SPARSE_SLOT_COUNT: usize = 1 << 17;
const PREFETCH_DISTANCE: usize = 16;

pub(super) struct Slots {
    /// The length is a power of two.
    slots: Vec<u32>,
    index_bit_count: u32,
    used_count: usize,
}

impl Default for Slots {
    fn default() -> Self {
        Self { slots: vec![0; MIN_SLOT_COUNT], index_bit_count: MIN_SLOT_COUNT.ilog2(), used_count: 0 }
    }
}

impl Slots {
    pub fn get_memory_size(&self) -> usize {
        size_of_val(&self.slots[..])
    }

    /// Makes room for `id_count` identifiers in total. `get_hash` returns the hash of an identifier.
    #[inline]
    pub fn reserve_ids(&mut self, id_count: usize, get_hash: impl Fn(usize) -> u32) {
        let slots_per_id = if self.slots.len() < MAX_SPARSE_SLOT_COUNT { 4 } else { 2 };
        if id_count * slots_per_id > self.slots.len() {
            // An empty table knows its final size. One that grows is likely to grow further.
            let max_slot_count =
                if self.used_count == 0 { MAX_SPARSE_SLOT_COUNT.max(2 * id_count) } else { usize::MAX };
            self.resize_slots((4 * id_count).min(max_slot_count).next_power_of_two(), &get_hash);
        }
    }

    #[cold]
    fn resize_slots(&mut self, slot_count: usize, get_hash: &impl Fn(usize) -> u32) {
        let id_count = self.used_count;
        *self = Self { slots: vec![0; slot_count], index_bit_count: slot_count.ilog2(), used_count: 0 };
        // Frequent keys tend to have low identifiers, and so get their preferred slots.
        for start in (0..id_count).step_by(4096) {
            let hashes: Vec<u32> = (start..id_count.min(start + 4096)).map(get_hash).collect();
            for (index, &hash) in hashes.iter().enumerate() {
                self.prefetch_ahead(&hashes, index);
                self.insert_next_id(self.find_id(hash, |_| false).expect_err("no identifier is equal"), hash);
            }
        }
    }

    /// Returns the preferred index of `hash`, and its remaining bits as a slot has them.
    #[inline(always)]
    fn split_hash(&self, hash: u32) -> (usize, u32) {
        let bits = u64::from(hash) << self.index_bit_count;
        ((bits >> 32) as usize, bits as u32)
    }

    /// Starts to load the slot of a hash that follows `hashes[index]`.
    #[inline(always)]
    pub fn prefetch_ahead(&self, hashes: &[u32], index: usize) {
        if let Some(&hash) = hashes.get(index + PREFETCH_DISTANCE) {
            prefetch_value(&self.slots[self.split_hash(hash).0]);
        }
    }

    /// Writes for each of `hashes` the identifier that probably has it, from its first two slots, or else 0.
    /// It writes `absent_id` instead if those slots prove that no identifier has the hash.
    #[inline(always)]
    pub fn guess_ids(
        &self,
        hashes: impl Iterator<Item = u32>,
        ids: &mut [usize],
        absent_id: usize,
        prefetch_key: impl Fn(usize),
    ) {
        let (slots, index_bit_count, used_count) = (&self.slots[..], self.index_bit_count, self.used_count as u32);
        let mask = slots.len().checked_sub(1).expect("there are slots");
        for (bits, hash) in std::iter::zip(&mut *ids, hashes) {
            *bits = (hash as usize) << index_bit_count;
            prefetch_value(&slots[*bits >> 32 & mask]);
        }
        for id in ids {
            let (slot_index, tag) = (*id >> 32, *id as u32);
            // A slot with another tag gives a difference above every identifier, and so does an empty one.
            let [first_slot, second_slot] = [slot_index, slot_index + 1].map(|slot_index| slots[slot_index & mask]);
            let difference = first_slot.wrapping_sub(tag | 1).min(second_slot.wrapping_sub(tag | 1));
            let other_id = select_unpredictable(first_slot.min(second_slot) == 0, absent_id, 0);
            *id = select_unpredictable(difference < used_count, difference as usize, other_id);
            prefetch_key(*id);
        }
    }

    /// Returns the identifier that has `hash` and satisfies `is_equal`, or else the index of the slot to insert it at.
    #[inline(always)]
    pub fn find_id(&self, hash: u32, is_equal: impl Fn(usize) -> bool) -> Result<usize, usize> {
        let (mut slot_index, tag) = self.split_hash(hash);
        loop {
            let slot = self.slots[slot_index];
            if slot == 0 {
                return Err(slot_index);
            }
            let id = slot.wrapping_sub(tag | 1) as usize;
            if id < self.used_count && is_equal(id) {
                return Ok(id);
            }
            slot_index = (slot_index + 1) & (self.slots.len() - 1);
        }
    }

    /// Stores the next identifier in the slot that [`Self::find_id`] returned, and returns it. There must be room.
    #[inline(always)]
    pub fn insert_next_id(&mut self, slot_index: usize, hash: u32) -> usize {
        self.used_count += 1;
        self.slots[slot_index] = self.split_hash(hash).1 | self.used_count as u32;
        self.used_count - 1
    }
}
