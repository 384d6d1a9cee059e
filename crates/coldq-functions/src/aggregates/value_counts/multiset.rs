//! The values of one group: counted if they repeat, and listed if they do not.

use itertools::Itertools;

use super::count_table::CountTable;
use super::keys::Key;

/// Values are counted a block at a time, while the group's table is in the cache.
const BLOCK_LENGTH: usize = 256;
/// The table takes further blocks while it has at most this many entries, and one more for each `VALUES_PER_ENTRY`
/// values. So unique values are rarely hashed, and a domain of `n` values stops the lists at `n * VALUES_PER_ENTRY`.
const FREE_ENTRY_COUNT: usize = 200;
const VALUES_PER_ENTRY: usize = 16;
/// A merged value with at most this count is listed that many times.
const MAX_LISTED_COUNT: usize = 4;

pub(super) struct Multiset<K> {
    tail: Vec<K>,
    rest: Option<Box<EarlierValues<K>>>,
}

struct EarlierValues<K> {
    counts: CountTable<K>,
    blocks: Vec<Vec<K>>,
    value_count: usize,
    heap_bytes: usize,
}

fn sum_heap_sizes<K: Key>(keys: &[K]) -> usize {
    keys.iter().map(Key::get_heap_size).sum()
}

impl<K: Key> EarlierValues<K> {
    fn can_count_block(&self) -> bool {
        self.counts.get_key_count() <= FREE_ENTRY_COUNT + self.value_count / VALUES_PER_ENTRY
    }

    fn count_keys(&mut self, keys: &[K]) {
        keys.iter().for_each(|key| self.counts.add_count(key, 1));
    }

    fn add_block(&mut self, block: &[K]) {
        self.value_count += BLOCK_LENGTH;
        if !self.can_count_block() {
            self.heap_bytes += sum_heap_sizes(block);
            return self.blocks.push(block.to_vec());
        }
        self.count_keys(block);
        while let Some(block) = self.can_count_block().then(|| self.blocks.pop()).flatten() {
            self.heap_bytes -= sum_heap_sizes(&block);
            self.count_keys(&block);
        }
    }
}

impl<K: Key> Multiset<K> {
    pub fn new() -> Self {
        Self { tail: Vec::new(), rest: None }
    }

    pub fn get_memory_size(&self) -> usize {
        // Counting the bytes of each key in the tail would slow `push_key`.
        let tail_bytes = self.tail.capacity() * (size_of::<K>() + self.tail.first().map_or(0, Key::get_heap_size));
        self.rest.as_ref().map_or(tail_bytes, |rest| {
            let block_bytes = rest.blocks.len() * BLOCK_LENGTH * size_of::<K>();
            tail_bytes + size_of_val(&**rest) + rest.counts.get_memory_size() + block_bytes + rest.heap_bytes
        })
    }

    pub fn get_value_count(&self) -> usize {
        self.tail.len() + self.rest.as_ref().map_or(0, |rest| rest.value_count)
    }

    /// Returns false, and does nothing, if that would change the memory size.
    #[inline(always)]
    pub fn push_key(&mut self, key: &K) -> bool {
        let has_capacity = self.tail.len() < self.tail.capacity();
        if has_capacity {
            self.tail.push(key.clone());
        }
        has_capacity
    }

    pub fn extend_keys(&mut self, mut keys: &[K]) {
        while !keys.is_empty() {
            if self.tail.len() == BLOCK_LENGTH {
                Self::get_rest(&mut self.rest).add_block(&self.tail);
                self.tail.clear();
            }
            if let Some(block) = self.tail.is_empty().then(|| keys.split_off(..BLOCK_LENGTH)).flatten() {
                Self::get_rest(&mut self.rest).add_block(block);
                continue;
            }
            let length = BLOCK_LENGTH.min(self.tail.len() + keys.len());
            self.tail.reserve_exact(length.max(4).next_power_of_two() - self.tail.len());
            self.tail.extend_from_slice(keys.split_off(..length - self.tail.len()).expect("`length` is within `keys`"));
        }
    }

    pub fn add_count(&mut self, key: &K, count: usize) {
        if count <= MAX_LISTED_COUNT && self.rest.is_none() {
            return (0..count).for_each(|_| self.extend_keys(std::slice::from_ref(key)));
        }
        let rest = Self::get_rest(&mut self.rest);
        rest.value_count += count;
        rest.counts.add_count(key, count);
    }

    fn get_rest(rest: &mut Option<Box<EarlierValues<K>>>) -> &mut EarlierValues<K> {
        rest.get_or_insert_with(|| {
            Box::new(EarlierValues { counts: CountTable::new(), blocks: Vec::new(), value_count: 0, heap_bytes: 0 })
        })
    }

    /// Appends the listed values to `keys`, and returns the counted ones. Counts that save little are listed too.
    fn into_counts(mut self, keys: &mut Vec<K>) -> Vec<(K, usize)> {
        keys.append(&mut self.tail);
        let Some(rest) = self.rest else { return Vec::new() };
        let counted_count = rest.value_count - rest.blocks.len() * BLOCK_LENGTH;
        let is_listed = counted_count <= 2 * (rest.value_count - counted_count + rest.counts.get_key_count());
        keys.reserve_exact(rest.value_count - if is_listed { 0 } else { counted_count });
        rest.blocks.into_iter().for_each(|mut block| keys.append(&mut block));
        let mut counts = rest.counts.into_counts();
        if is_listed {
            keys.extend(counts.drain(..).flat_map(|(key, count)| std::iter::repeat_n(key, count)));
        }
        counts
    }

    /// Calls `visit` with each distinct value and its count, in ascending order. Here and below, `keys` is a buffer with
    /// further values of the group.
    pub fn visit_counts(self, keys: &mut Vec<K>, visit: impl FnMut(K, usize)) {
        let counts = self.into_counts(keys);
        visit_sorted_counts(keys, counts, visit);
    }

    /// Appends every value to `keys` at least once.
    pub fn append_values(self, keys: &mut Vec<K>) {
        keys.extend(self.tail);
        if let Some(rest) = self.rest {
            keys.reserve(rest.blocks.len() * BLOCK_LENGTH + rest.counts.get_key_count());
            keys.extend(
                rest.blocks.into_iter().flatten().chain(rest.counts.into_counts().into_iter().map(|(key, _)| key)),
            );
        }
    }

    pub fn has_mostly_unique_values(&self) -> bool {
        self.rest.as_ref().is_some_and(|rest| {
            10 * rest.counts.get_key_count() > 9 * (rest.value_count - rest.blocks.len() * BLOCK_LENGTH)
        })
    }

    pub fn count_distinct_values(mut self, keys: &mut Vec<K>) -> usize {
        if let Some(rest) = self.rest.as_mut().filter(|rest| rest.blocks.is_empty()) {
            rest.count_keys(&self.tail);
            rest.count_keys(keys);
            return rest.counts.get_key_count();
        }
        if !K::IS_CHEAP_TO_SORT {
            self.append_values(keys);
            let mut hashes = keys.iter().map(|key| (key.compute_hash(), key)).collect_vec();
            hashes.sort_unstable_by_key(|&(hash, _)| hash);
            hashes.chunk_by_mut(|left, right| left.0 == right.0).for_each(<[_]>::sort_unstable);
            return hashes.into_iter().dedup().count();
        }
        let mut distinct_count = 0;
        self.visit_counts(keys, |_, _| distinct_count += 1);
        distinct_count
    }

    /// Appends the value at each of `ranks`, which ascend, to `selected`.
    pub fn select_ranks(self, keys: &mut Vec<K>, mut ranks: &[usize], selected: &mut Vec<K>) {
        let (counts, mut passed_count) = (self.into_counts(keys), 0);
        if counts.is_empty() {
            for &rank in ranks {
                if rank >= passed_count {
                    keys[passed_count..].select_nth_unstable(rank - passed_count);
                    passed_count = rank + 1;
                }
                selected.push(keys[rank].clone());
            }
            return;
        }
        visit_sorted_counts(keys, counts, |key, count| {
            passed_count += count;
            while ranks.first().is_some_and(|&rank| rank < passed_count) {
                selected.push(key.clone());
                ranks = &ranks[1..];
            }
        });
    }
}

fn visit_sorted_counts<K: Key>(keys: &mut [K], mut counts: Vec<(K, usize)>, mut visit: impl FnMut(K, usize)) {
    // The stable sort merges the parts that are sorted already: states, and the timestamps of a file.
    keys.sort();
    let listed_counts = keys
        .chunk_by_mut(|left, right| left == right)
        .map(|equal_keys| (std::mem::take(&mut equal_keys[0]), equal_keys.len()));
    if counts.is_empty() {
        return listed_counts.for_each(|(key, count)| visit(key, count));
    }
    counts.sort_unstable_by(|left, right| left.0.cmp(&right.0));
    for pair in listed_counts.merge_join_by(counts, |left, right| left.0.cmp(&right.0)) {
        let (key, count) = pair.reduce(|left, right| (left.0, left.1 + right.1));
        visit(key, count);
    }
}
