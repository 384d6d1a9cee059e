//! A hash table of counts. With linear probing at a low load, adding to a count takes one comparison.

use super::keys::HashedKey;
use crate::prefetch_value;

const MIN_SLOT_COUNT: usize = 16;
/// Up to this many slots, at most a quarter are used. A larger table misses the cache anyway, and uses half.
const MAX_SPARSE_SLOT_COUNT: usize = 1 << 12;

/// Each key has a count, and may have a further value `V`.
pub(super) struct CountTable<K, V = ()> {
    /// The count of a free slot is 0.
    slots: Vec<(K, usize, V)>,
    key_count: usize,
    heap_bytes: usize,
}

impl<K: HashedKey, V: Clone + Default> CountTable<K, V> {
    pub fn new() -> Self {
        Self { slots: vec![Default::default(); MIN_SLOT_COUNT], key_count: 0, heap_bytes: 0 }
    }

    pub fn get_key_count(&self) -> usize {
        self.key_count
    }

    pub fn get_memory_size(&self) -> usize {
        size_of_val(&self.slots[..]) + self.heap_bytes
    }

    #[inline(always)]
    pub fn prefetch_slot(&self, key: &K) {
        prefetch_value(&self.slots[key.compute_hash() as usize & (self.slots.len() - 1)]);
    }

    /// Returns the index of the slot of `key`, or of the free one for it.
    #[inline(always)]
    fn find_slot(&self, key: &K) -> usize {
        let mask = self.slots.len() - 1;
        let mut index = key.compute_hash() as usize & mask;
        while self.slots[index].0 != *key && self.slots[index].1 != 0 {
            index = (index + 1) & mask;
        }
        index
    }

    /// `count` must be positive. Returns the key's total count and its value.
    #[inline(always)]
    pub fn add_count(&mut self, key: &K, count: usize) -> (usize, &mut V) {
        let mut index = self.find_slot(key);
        if self.slots[index].1 == 0 {
            index = self.insert_key(key);
        }
        let (_, total, value) = &mut self.slots[index];
        *total += count;
        (*total, value)
    }

    #[inline(never)]
    fn insert_key(&mut self, key: &K) -> usize {
        self.key_count += 1;
        self.heap_bytes += key.get_heap_size();
        let slot_count = self.slots.len();
        if self.key_count * if slot_count <= MAX_SPARSE_SLOT_COUNT { 4 } else { 2 } > slot_count {
            for entry in std::mem::replace(&mut self.slots, vec![Default::default(); 2 * slot_count]) {
                if entry.1 > 0 {
                    let index = self.find_slot(&entry.0);
                    self.slots[index] = entry;
                }
            }
        }
        let index = self.find_slot(key);
        self.slots[index].0 = key.clone();
        index
    }

    pub fn into_counts(mut self) -> Vec<(K, usize, V)> {
        self.slots.retain(|&(_, count, _)| count > 0);
        self.slots
    }
}
