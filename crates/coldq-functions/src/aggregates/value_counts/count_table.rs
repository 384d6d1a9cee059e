//! A hash table of counts. With linear probing at a low load, adding to a count takes one comparison.

use super::keys::Key;

const MIN_SLOT_COUNT: usize = 16;
/// Up to this many slots, at most a quarter are used. A larger table misses the cache anyway, and uses half.
const MAX_SPARSE_SLOT_COUNT: usize = 1 << 12;

pub(super) struct CountTable<K> {
    /// The count of a free slot is 0.
    slots: Vec<(K, usize)>,
    key_count: usize,
    heap_bytes: usize,
}

impl<K: Key> CountTable<K> {
    pub fn new() -> Self {
        Self { slots: vec![Default::default(); MIN_SLOT_COUNT], key_count: 0, heap_bytes: 0 }
    }

    pub fn get_key_count(&self) -> usize {
        self.key_count
    }

    pub fn get_memory_size(&self) -> usize {
        size_of_val(&self.slots[..]) + self.heap_bytes
    }

    /// Returns the slot of `key`, or the free one for it.
    #[inline(always)]
    fn find_slot(&mut self, key: &K) -> &mut (K, usize) {
        let mask = self.slots.len() - 1;
        let mut index = key.compute_hash() as usize & mask;
        while self.slots[index].0 != *key && self.slots[index].1 != 0 {
            index = (index + 1) & mask;
        }
        &mut self.slots[index]
    }

    /// `count` must be positive.
    #[inline(always)]
    pub fn add_count(&mut self, key: &K, count: usize) {
        match self.find_slot(key) {
            (_, 0) => self.insert_key(key, count),
            (_, total) => *total += count,
        }
    }

    #[inline(never)]
    fn insert_key(&mut self, key: &K, count: usize) {
        *self.find_slot(key) = (key.clone(), count);
        self.key_count += 1;
        self.heap_bytes += key.get_heap_size();
        let slot_count = self.slots.len();
        if self.key_count * if slot_count <= MAX_SPARSE_SLOT_COUNT { 4 } else { 2 } > slot_count {
            for entry in std::mem::replace(&mut self.slots, vec![Default::default(); 2 * slot_count]) {
                if entry.1 > 0 {
                    let slot = self.find_slot(&entry.0);
                    *slot = entry;
                }
            }
        }
    }

    pub fn into_counts(mut self) -> Vec<(K, usize)> {
        self.slots.retain(|&(_, count)| count > 0);
        self.slots
    }
}
