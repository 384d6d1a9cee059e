//! The values of one group: counted if they repeat, and listed if they do not.

use super::count_table::CountTable;
use super::keys::Key;
use crate::prefetch_value;

/// Values are counted a block at a time, while the group's table is in the cache.
const BLOCK_LENGTH: usize = 256;
/// The table takes further blocks while it has at most this many entries, and one more for each `VALUES_PER_ENTRY`
/// values, or eight times as many while hardly any has repeated.
/// So unique values are rarely hashed, and a domain of `n` values stops the lists at `n * VALUES_PER_ENTRY`.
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
        let values_per_entry = VALUES_PER_ENTRY * if self.has_mostly_unique_values() { 8 } else { 1 };
        self.counts.get_key_count() <= FREE_ENTRY_COUNT + self.value_count / values_per_entry
    }

    fn has_mostly_unique_values(&self) -> bool {
        10 * self.counts.get_key_count() > 9 * (self.value_count - self.blocks.len() * BLOCK_LENGTH)
    }

    /// Whether the counts save so little that their values are better listed.
    fn should_list_counts(&self) -> bool {
        2 * self.value_count <= 3 * (self.blocks.len() * BLOCK_LENGTH + self.counts.get_key_count())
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

    /// Starts to load the memory that [`Self::extend_keys`] first uses for `key_count` keys.
    #[inline(always)]
    pub fn prefetch_capacity(&mut self, key_count: usize) {
        let slots = self.tail.spare_capacity_mut();
        [0, key_count.min(slots.len()).wrapping_sub(1)]
            .into_iter()
            .filter_map(|index| slots.get(index))
            .for_each(prefetch_value);
        self.rest.as_deref().into_iter().for_each(prefetch_value);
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
        if count <= MAX_LISTED_COUNT && self.rest.as_ref().is_none_or(|rest| !rest.blocks.is_empty()) {
            for _ in 0..count {
                if !self.push_key(key) {
                    self.extend_keys(std::slice::from_ref(key));
                }
            }
            return;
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
        keys.reserve(self.count_stored_values());
        keys.append(&mut self.tail);
        let Some(rest) = self.rest else { return Vec::new() };
        let is_listed = rest.should_list_counts();
        rest.blocks.into_iter().for_each(|mut block| keys.append(&mut block));
        let mut counts = rest.counts.into_counts();
        if is_listed {
            keys.extend(counts.drain(..).flat_map(|(key, count)| std::iter::repeat_n(key, count)));
        }
        counts
    }

    /// `keys[start..]` are further values of the group. Replaces them by all distinct values in ascending order, and
    /// appends the counts of those to `counts`.
    pub fn sort_values(self, keys: &mut Vec<K>, start: usize, counts: &mut Vec<i64>) {
        let counted_keys = self.into_counts(keys);
        sort_and_count(keys, start, counted_keys, counts);
    }

    /// Returns a bound on the values that any method here appends to a buffer.
    pub fn count_stored_values(&self) -> usize {
        let count_rest = |rest: &EarlierValues<K>| match rest.should_list_counts() {
            true => rest.value_count,
            false => rest.blocks.len() * BLOCK_LENGTH + rest.counts.get_key_count(),
        };
        self.tail.len() + self.rest.as_deref().map_or(0, count_rest)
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
        self.rest.as_ref().is_some_and(|rest| rest.has_mostly_unique_values())
    }

    /// Here and below, `keys` is a buffer with further values of the group.
    pub fn count_distinct_values(mut self, keys: &mut Vec<K>) -> usize {
        if let Some(rest) = self.rest.as_mut().filter(|rest| rest.blocks.is_empty()) {
            rest.count_keys(&self.tail);
            rest.count_keys(keys);
            return rest.counts.get_key_count();
        }
        self.append_values(keys);
        K::count_distinct_keys(keys)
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
        let mut sorted_counts = Vec::new();
        sort_and_count(keys, 0, counts, &mut sorted_counts);
        for (key, count) in std::iter::zip(keys, sorted_counts) {
            passed_count += count as usize;
            while ranks.first().is_some_and(|&rank| rank < passed_count) {
                selected.push(key.clone());
                ranks = &ranks[1..];
            }
        }
    }
}

fn sort_and_count<K: Key>(keys: &mut Vec<K>, start: usize, mut counted_keys: Vec<(K, usize)>, counts: &mut Vec<i64>) {
    counted_keys.sort_unstable_by(|left, right| left.0.cmp(&right.0));
    keys.extend(counted_keys.iter().map(|(key, _)| key.clone()));
    let (run_keys, count_start) = (&mut keys[start..], counts.len());
    K::sort_keys(run_keys);
    counts.resize(count_start + run_keys.len(), 1);
    let run_counts = &mut counts[count_start..];
    // Without a branch, whose outcome would be random if some values repeat.
    let (mut length, mut count) = (run_keys.len().min(1), 1);
    for index in 1..run_keys.len() {
        let is_repeated = run_keys[index] == run_keys[length - 1];
        (length, count) = (length + usize::from(!is_repeated), 1 + count * i64::from(is_repeated));
        run_keys[length - 1] = std::mem::take(&mut run_keys[index]);
        run_counts[length - 1] = count;
    }
    let mut entries = std::iter::zip(&*run_keys, run_counts);
    for (key, count) in counted_keys {
        *entries.find(|entry| *entry.0 == key).expect("the run has each counted key").1 += count as i64 - 1;
    }
    keys.truncate(start + length);
    counts.truncate(count_start + length);
}
