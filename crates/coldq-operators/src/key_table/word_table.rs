//! A hash table from keys of a few words to consecutive identifiers.

use coldq_functions::prefetch_value;

use super::slots::Slots;

/// The identifier of a key that was looked up and not found.
pub(crate) const MISSING_KEY_ID: usize = usize::MAX;
pub(super) const MAX_WORD_COUNT: usize = 8;
/// Runs are searched in blocks of this many rows, without a branch for each row.
const BLOCK_ROW_COUNT: usize = 16;
/// The slots and keys that are prefetched for this many rows stay in the first-level cache.
const GUESSED_ROW_COUNT: usize = 128;
const CACHE_ENTRY_COUNT: usize = 4096;
const MAX_INITIAL_MISS_COUNT: usize = 96;
const CACHE_RETRY_CALL_COUNT: u32 = 8;

#[derive(Default)]
pub(super) struct WordTable {
    slots: Slots,
    /// The words of each identifier's key.
    keys: Vec<u64>,
    key_count: usize,
    /// True if most keys of the last call were in the table.
    expects_hits: bool,
    missed_rows: Vec<u32>,
    /// A direct-mapped cache of identifiers.
    cache: Vec<u32>,
    /// The calls until the cache is tried again.
    cache_delay: u32,
}

#[inline(always)]
fn hash_key<const WORD_COUNT: usize>(key: &[u64; WORD_COUNT]) -> u32 {
    let mix_word = |hash: u64, &word: &u64| {
        let product = u128::from(hash ^ word) * 0x9E37_79B9_7F4A_7C15;
        (product >> 64) as u64 ^ product as u64
    };
    (key.iter().fold(0x243F_6A88_85A3_08D3, mix_word).wrapping_mul(0xD6E8_FEB8_6659_FD93) >> 32) as u32
}

/// Comparing the arrays would call `memcmp`.
#[inline(always)]
fn are_equal<const WORD_COUNT: usize>(left: &[u64; WORD_COUNT], right: &[u64; WORD_COUNT]) -> bool {
    (0..WORD_COUNT).fold(0, |bits, index| bits | (left[index] ^ right[index])) == 0
}

/// The keys of a batch, with one slice for each word.
#[derive(Clone, Copy)]
struct KeyRows<'a, const WORD_COUNT: usize>([&'a [u64]; WORD_COUNT]);

impl<'a, const WORD_COUNT: usize> KeyRows<'a, WORD_COUNT> {
    /// Equal lengths let the compiler drop the bounds checks.
    #[inline(always)]
    fn new(mut columns: [&'a [u64]; WORD_COUNT], row_count: usize) -> Self {
        for column in &mut columns {
            *column = &column[..row_count];
        }
        Self(columns)
    }

    #[inline(always)]
    fn get_key(&self, row_index: usize) -> [u64; WORD_COUNT] {
        let mut key = [0; WORD_COUNT];
        for (word, column) in std::iter::zip(&mut key, &self.0) {
            *word = column[row_index];
        }
        key
    }
}

/// Returns the number of leading `words` that equal the first.
fn measure_run(words: &[u64]) -> usize {
    let is_in_run = |block: &&[u64; BLOCK_ROW_COUNT]| block.iter().fold(0, |bits, word| bits | (word ^ words[0])) == 0;
    let block_row_count = BLOCK_ROW_COUNT * words.as_chunks().0.iter().take_while(is_in_run).count();
    block_row_count + words[block_row_count..].iter().take_while(|&&word| word == words[0]).count()
}

impl WordTable {
    pub fn get_key_count(&self) -> usize {
        self.key_count
    }

    pub fn get_memory_size(&self) -> usize {
        self.slots.get_memory_size() + self.keys.capacity() * size_of::<u64>()
    }

    pub fn reserve_keys(&mut self, key_count: usize, word_count: usize) {
        assert_eq!(self.key_count, 0, "only an empty table can reserve keys");
        self.slots.reserve_ids(key_count, |_| 0);
        self.keys.reserve(key_count * word_count);
    }

    /// Returns the words of all keys, in the order of their identifiers.
    pub fn into_words(self) -> Vec<u64> {
        self.keys
    }

    /// Replaces `key_ids` by the identifier of each row of `columns`. If `SHOULD_INSERT`, a new key gets the next one.
    /// Every call must have the same number of columns.
    pub fn resolve_keys<const SHOULD_INSERT: bool>(&mut self, columns: &[Vec<u64>], key_ids: &mut Vec<usize>) {
        key_ids.resize(columns[0].len(), 0);
        let get_column = |index: usize| &columns[index][..];
        match columns.len() {
            1 => self.resolve_rows::<1, SHOULD_INSERT>(std::array::from_fn(get_column), key_ids),
            2 => self.resolve_rows::<2, SHOULD_INSERT>(std::array::from_fn(get_column), key_ids),
            3 => self.resolve_rows::<3, SHOULD_INSERT>(std::array::from_fn(get_column), key_ids),
            4 => self.resolve_rows::<4, SHOULD_INSERT>(std::array::from_fn(get_column), key_ids),
            5 => self.resolve_rows::<5, SHOULD_INSERT>(std::array::from_fn(get_column), key_ids),
            6 => self.resolve_rows::<6, SHOULD_INSERT>(std::array::from_fn(get_column), key_ids),
            7 => self.resolve_rows::<7, SHOULD_INSERT>(std::array::from_fn(get_column), key_ids),
            _ => self.resolve_rows::<MAX_WORD_COUNT, SHOULD_INSERT>(std::array::from_fn(get_column), key_ids),
        }
    }

    fn resolve_rows<const WORD_COUNT: usize, const SHOULD_INSERT: bool>(
        &mut self,
        columns: [&[u64]; WORD_COUNT],
        key_ids: &mut [usize],
    ) {
        let (rows, row_count) = (KeyRows::new(columns, key_ids.len()), key_ids.len());
        let sample_count = row_count.min(128);
        let run_count =
            (1..sample_count).filter(|&index| !are_equal(&rows.get_key(index), &rows.get_key(index - 1))).count();
        if run_count * 16 < sample_count {
            return self.resolve_runs::<WORD_COUNT, SHOULD_INSERT>(rows, key_ids);
        }
        self.cache_delay = self.cache_delay.saturating_sub(1);
        if self.cache_delay == 0 && self.key_count > 0 {
            if self.resolve_through_cache::<WORD_COUNT, SHOULD_INSERT>(rows, key_ids) {
                return;
            }
            self.cache_delay = CACHE_RETRY_CALL_COUNT;
        }
        let mut missed_rows = std::mem::take(&mut self.missed_rows);
        missed_rows.clear();
        match self.expects_hits || !SHOULD_INSERT && self.key_count > 0 {
            true => self.guess_ids::<WORD_COUNT, SHOULD_INSERT>(rows, key_ids, &mut missed_rows),
            false => missed_rows.extend(0..row_count as u32),
        }
        let hashes: Vec<u32> = missed_rows.iter().map(|&index| hash_key(&rows.get_key(index as usize))).collect();
        let (previous_key_count, mut absent_count) = (self.key_count, 0);
        for (index, (&row_index, &hash)) in std::iter::zip(&missed_rows, &hashes).enumerate() {
            self.slots.prefetch_ahead(&hashes, index);
            let key_id = self.resolve_key::<WORD_COUNT, SHOULD_INSERT>(rows.get_key(row_index as usize), hash);
            key_ids[row_index as usize] = key_id;
            absent_count += usize::from(key_id == MISSING_KEY_ID);
        }
        absent_count += self.key_count - previous_key_count;
        self.expects_hits = self.key_count > 0 && 2 * absent_count < row_count;
        self.missed_rows = missed_rows;
    }

    #[inline(never)]
    fn resolve_runs<const WORD_COUNT: usize, const SHOULD_INSERT: bool>(
        &mut self,
        rows: KeyRows<WORD_COUNT>,
        key_ids: &mut [usize],
    ) {
        let (mut run_start, mut run_ends) = (0, [0; WORD_COUNT]);
        while run_start < key_ids.len() {
            for (run_end, column) in run_ends.iter_mut().zip(rows.0).filter(|(end, _)| **end == run_start) {
                *run_end += measure_run(&column[run_start..]);
            }
            let (key, run_end) = (rows.get_key(run_start), run_ends.into_iter().fold(usize::MAX, usize::min));
            key_ids[run_start..run_end].fill(self.resolve_key::<WORD_COUNT, SHOULD_INSERT>(key, hash_key(&key)));
            run_start = run_end;
        }
    }

    /// Serves a few frequent keys with a weaker hash and no probing. Returns false once too many rows have missed.
    #[inline(never)]
    fn resolve_through_cache<const WORD_COUNT: usize, const SHOULD_INSERT: bool>(
        &mut self,
        rows: KeyRows<WORD_COUNT>,
        key_ids: &mut [usize],
    ) -> bool {
        let (rows, mut cache) = (KeyRows::new(rows.0, key_ids.len()), std::mem::take(&mut self.cache));
        // Every entry must be right, so unused ones have the first key.
        cache.resize(CACHE_ENTRY_COUNT, 0);
        let entries: &mut [u32; CACHE_ENTRY_COUNT] = cache.first_chunk_mut().expect("the cache has this size");
        let (mut row_index, mut miss_count) = (0, 0);
        while row_index < key_ids.len() && miss_count <= MAX_INITIAL_MISS_COUNT + row_index / 32 {
            let keys = self.keys.as_chunks::<WORD_COUNT>().0;
            while let Some(key_id) = key_ids.get_mut(row_index) {
                let key = rows.get_key(row_index);
                let hash = key.iter().fold(0, |hash: u64, word| (hash ^ word).wrapping_mul(0x9E37_79B9_7F4A_7C15));
                let entry = &mut entries[(hash >> (u64::BITS - CACHE_ENTRY_COUNT.ilog2())) as usize];
                (*key_id, row_index) = (*entry as usize, row_index + 1);
                if !are_equal(&keys[*key_id], &key) {
                    *key_id = self.resolve_key::<WORD_COUNT, SHOULD_INSERT>(key, hash_key(&key));
                    *entry = u32::try_from(*key_id).unwrap_or(0);
                    miss_count += 1;
                    break;
                }
            }
        }
        self.cache = cache;
        row_index == key_ids.len()
    }

    /// Resolves most rows that need no insertion, and appends the others to `missed_rows`. In each pass the rows are
    /// independent and no branch depends on the data, so a collision costs no misprediction and cache misses overlap.
    #[inline(never)]
    fn guess_ids<const WORD_COUNT: usize, const SHOULD_INSERT: bool>(
        &self,
        rows: KeyRows<WORD_COUNT>,
        key_ids: &mut [usize],
        missed_rows: &mut Vec<u32>,
    ) {
        let keys = self.keys.as_chunks::<WORD_COUNT>().0;
        let last_id = keys.len().checked_sub(1).expect("the table has a key");
        let absent_id = if SHOULD_INSERT { 0 } else { MISSING_KEY_ID };
        for (start, key_ids) in (0..).step_by(GUESSED_ROW_COUNT).zip(key_ids.chunks_mut(GUESSED_ROW_COUNT)) {
            let rows = KeyRows::new(rows.0.map(|column| &column[start..]), key_ids.len());
            let hashes = (0..key_ids.len()).map(|row_index| hash_key(&rows.get_key(row_index)));
            self.slots.guess_ids(hashes, key_ids, absent_id, |key_id| prefetch_value(&keys[key_id.min(last_id)]));
            let mut are_missed = [0; GUESSED_ROW_COUNT];
            for (row_index, (is_missed, &key_id)) in std::iter::zip(&mut are_missed, &*key_ids).enumerate() {
                let is_hit = are_equal(&rows.get_key(row_index), &keys[key_id.min(last_id)]);
                *is_missed = u8::from(!is_hit & (SHOULD_INSERT || key_id != MISSING_KEY_ID));
            }
            let pack_flags = |bits: u128, flags: &[u8; 8]| {
                // The product has the low bit of each of the 8 bytes in its top byte.
                bits << 8 | u128::from(u64::from_le_bytes(*flags).wrapping_mul(0x0102_0408_1020_4080) >> 56)
            };
            let mut missed_bits = are_missed.as_chunks().0.iter().rfold(0, pack_flags);
            while missed_bits != 0 {
                missed_rows.push(start as u32 + missed_bits.trailing_zeros());
                missed_bits &= missed_bits - 1;
            }
        }
    }

    #[inline(always)]
    fn resolve_key<const WORD_COUNT: usize, const SHOULD_INSERT: bool>(
        &mut self,
        key: [u64; WORD_COUNT],
        hash: u32,
    ) -> usize {
        match self.slots.find_id(hash, |key_id| are_equal(&self.keys.as_chunks().0[key_id], &key)) {
            Ok(key_id) => key_id,
            Err(slot_index) if SHOULD_INSERT => {
                self.keys.extend_from_slice(&key);
                self.key_count += 1;
                let key_id = self.slots.insert_next_id(slot_index, hash);
                let keys = self.keys.as_chunks::<WORD_COUNT>().0;
                self.slots.reserve_ids(self.key_count, |key_id| hash_key(&keys[key_id]));
                key_id
            }
            Err(_) => MISSING_KEY_ID,
        }
    }
}
