//! Assigns consecutive identifiers to the distinct rows of key columns, in order of first appearance.
//!
//! Each row becomes a few 64-bit words, so that a look-up is a few multiplications and comparisons whatever the types
//! are. Narrow columns share a word. The first NULL that no word stands for adds a word with one bit for each column.
//! NULL equals NULL here; a join masks such rows itself.

mod interner;
mod slots;
mod word_table;
mod words;

use std::ops::Range;

use datafusion::arrow::array::{Array, ArrayRef};
use datafusion::arrow::buffer::{Buffer, NullBuffer};
use datafusion::arrow::datatypes::DataType;
use datafusion::error::Result;
pub(crate) use word_table::MISSING_KEY_ID;
use word_table::{MAX_WORD_COUNT, WordTable};
use words::WordEncoder;

/// [`KeyTable::into_keys`] needs a memory size of at most this, because a string view has a 32-bit offset.
pub(crate) const MAX_DECODED_BYTES: usize = 1 << 30;
/// Long columns are resolved in chunks, whose words stay in the cache.
const CHUNK_ROW_COUNT: usize = 8192;
/// One word is kept for the NULL bits, and one for the columns that do not fit.
const MAX_SINGLE_WORD_COUNT: usize = MAX_WORD_COUNT - 2;
/// Each field has a NULL bit.
const MAX_FIELD_COUNT: usize = 64;

/// The bits of a key that stand for one column, or for all remaining columns.
struct KeyField {
    encoder: WordEncoder,
    column_indices: Range<usize>,
    word_index: usize,
    shift: u32,
}

pub(crate) struct KeyTable {
    data_types: Vec<DataType>,
    fields: Vec<KeyField>,
    /// The words of the current batch, by their index in the key.
    words: Vec<Vec<u64>>,
    /// True once the last word holds the NULL bits.
    has_null_bits: bool,
    word_table: WordTable,
}

/// Returns true if all rows of `column` have equal bytes. Comparing them is faster than encoding them.
pub(crate) fn is_constant(column: &ArrayRef) -> bool {
    let width = if *column.data_type() == DataType::Utf8View { Some(16) } else { column.data_type().primitive_width() };
    let Some(width) = width.filter(|_| column.null_count() == 0 && column.len() > 1) else { return false };
    let data = column.to_data();
    let bytes = &data.buffers()[0][width * data.offset()..][..width * column.len()];
    let last_offset = bytes.len() - width;
    bytes[..width] == bytes[last_offset..] && bytes[..last_offset] == bytes[width..]
}

impl KeyTable {
    /// `data_types` must not be empty.
    pub fn try_new(data_types: &[DataType]) -> Result<Self> {
        let (mut fields, mut used_bit_counts) = (Vec::new(), Vec::<u32>::new());
        let mut column_index = 0;
        while column_index < data_types.len() {
            let mut column_indices = column_index..column_index + 1;
            let mut encoder = WordEncoder::try_new(&data_types[column_index])?;
            let word_count = encoder.get_bit_count().div_ceil(64) as usize;
            if used_bit_counts.len() + word_count > MAX_SINGLE_WORD_COUNT || fields.len() + 1 == MAX_FIELD_COUNT {
                column_indices.end = data_types.len();
                encoder = WordEncoder::try_new_for_rows(&data_types[column_indices.clone()])?;
            }
            let bit_count = encoder.get_bit_count();
            let shared_word = used_bit_counts.iter().position(|used_count| used_count + bit_count <= 64);
            let word_index = shared_word.unwrap_or(used_bit_counts.len());
            used_bit_counts.resize(used_bit_counts.len().max(word_index + bit_count.div_ceil(64) as usize), 64);
            let shift = shared_word.map_or(0, |word_index| used_bit_counts[word_index]);
            used_bit_counts[word_index] = shift + bit_count;
            column_index = column_indices.end;
            fields.push(KeyField { encoder, column_indices, word_index, shift });
        }
        Ok(Self {
            data_types: data_types.to_vec(),
            fields,
            words: vec![Vec::new(); used_bit_counts.len()],
            has_null_bits: false,
            word_table: WordTable::default(),
        })
    }

    pub fn get_key_count(&self) -> usize {
        self.word_table.get_key_count()
    }

    pub fn get_memory_size(&self) -> usize {
        let encoder_bytes: usize = self.fields.iter().map(|field| field.encoder.get_memory_size()).sum();
        encoder_bytes + self.word_table.get_memory_size()
    }

    /// Sizes an empty table for `key_count` keys, so that it need not grow.
    pub fn reserve_keys(&mut self, key_count: usize) {
        self.word_table.reserve_keys(key_count, self.words.len());
        for interner in self.fields.iter_mut().filter_map(|field| field.encoder.get_interner()) {
            interner.set_expected_count(key_count);
        }
    }

    /// Replaces `key_ids` by the identifier of each row, and adds the keys that are new.
    pub fn insert_keys(&mut self, columns: &[ArrayRef], key_ids: &mut Vec<usize>) -> Result<()> {
        self.resolve_keys::<true>(columns, key_ids)
    }

    /// Replaces `key_ids` by the identifier of each row, or [`MISSING_KEY_ID`].
    pub fn find_keys(&mut self, columns: &[ArrayRef], key_ids: &mut Vec<usize>) -> Result<()> {
        self.resolve_keys::<false>(columns, key_ids)
    }

    pub fn into_keys(mut self) -> StoredKeys {
        let take_bytes = |field: &mut KeyField| field.encoder.get_interner().map(|interner| interner.take_bytes());
        StoredKeys {
            interned_bytes: self.fields.iter_mut().map(|field| take_bytes(field).unwrap_or_default()).collect(),
            word_count: self.words.len(),
            words: self.word_table.into_words(),
            data_types: self.data_types,
            fields: self.fields,
            has_null_bits: self.has_null_bits,
        }
    }

    fn resolve_keys<const SHOULD_INSERT: bool>(
        &mut self,
        columns: &[ArrayRef],
        key_ids: &mut Vec<usize>,
    ) -> Result<()> {
        let row_count = columns[0].len();
        if row_count > 2 * CHUNK_ROW_COUNT {
            let mut chunk_ids = Vec::new();
            key_ids.clear();
            key_ids.reserve(row_count);
            for offset in (0..row_count).step_by(CHUNK_ROW_COUNT) {
                let slice_column = |column: &ArrayRef| column.slice(offset, CHUNK_ROW_COUNT.min(row_count - offset));
                self.resolve_keys::<SHOULD_INSERT>(
                    &columns.iter().map(slice_column).collect::<Vec<_>>(),
                    &mut chunk_ids,
                )?;
                key_ids.extend_from_slice(&chunk_ids);
            }
            return Ok(());
        }
        if columns.iter().all(is_constant) {
            let first_row: Vec<_> = columns.iter().map(|column| column.slice(0, 1)).collect();
            self.resolve_keys::<SHOULD_INSERT>(&first_row, key_ids)?;
            key_ids.resize(row_count, key_ids[0]);
            return Ok(());
        }
        let get_nulls = |field: &KeyField| {
            let nulls = columns[field.column_indices.start].nulls();
            nulls.filter(|nulls| nulls.null_count() > 0 && !field.encoder.has_null_word())
        };
        if !self.has_null_bits && self.fields.iter().any(|field| get_nulls(field).is_some()) {
            self.add_null_bits(key_ids);
        }
        let value_word_count = self.words.len() - usize::from(self.has_null_bits);
        let (value_words, null_words) = self.words.split_at_mut(value_word_count);
        for null_bits in &mut *null_words {
            null_bits.clear();
            null_bits.resize(row_count, 0);
        }
        for (field_index, field) in self.fields.iter_mut().enumerate() {
            let (words, bit_count) = (&mut value_words[field.word_index..], field.encoder.get_bit_count());
            field.encoder.encode_words(&columns[field.column_indices.clone()], SHOULD_INSERT, field.shift, words)?;
            let Some(nulls) = get_nulls(field) else { continue };
            let (null_rows, value_mask) = (!nulls.inner(), u64::MAX >> 64_u32.saturating_sub(bit_count) << field.shift);
            for words in &mut words[..bit_count.div_ceil(64) as usize] {
                null_rows.set_indices().for_each(|row_index| words[row_index] &= !value_mask);
            }
            null_rows.set_indices().for_each(|row_index| null_words[0][row_index] |= 1 << field_index);
        }
        self.word_table.resolve_keys::<SHOULD_INSERT>(&self.words, key_ids);
        Ok(())
    }

    /// Appends a word of zeros to every key. The identifiers stay the same.
    #[cold]
    fn add_null_bits(&mut self, scratch_ids: &mut Vec<usize>) {
        let word_count = self.words.len();
        self.words.push(Vec::new());
        self.has_null_bits = true;
        for keys in std::mem::take(&mut self.word_table).into_words().chunks(word_count * CHUNK_ROW_COUNT) {
            for (word_index, words) in self.words.iter_mut().enumerate() {
                words.clear();
                words.extend(keys.chunks(word_count).map(|key| key.get(word_index).unwrap_or(&0)));
            }
            self.word_table.resolve_keys::<true>(&self.words, scratch_ids);
        }
    }
}

/// The keys of a [`KeyTable`], by identifier.
pub(crate) struct StoredKeys {
    data_types: Vec<DataType>,
    fields: Vec<KeyField>,
    /// For each field.
    interned_bytes: Vec<Buffer>,
    words: Vec<u64>,
    word_count: usize,
    has_null_bits: bool,
}

impl StoredKeys {
    pub fn decode_keys(&self, key_ids: Range<usize>) -> Result<Vec<ArrayRef>> {
        let words = &self.words[key_ids.start * self.word_count..key_ids.end * self.word_count];
        let keys = words.chunks_exact(self.word_count);
        let mut columns = Vec::new();
        for (field_index, field) in self.fields.iter().enumerate() {
            let is_valid = |key: &[u64]| key[self.word_count - 1] >> field_index & 1 == 0;
            let nulls = self.has_null_bits.then(|| keys.clone().map(is_valid).collect::<NullBuffer>());
            columns.extend(field.encoder.decode_words(
                keys.clone().map(|key| &key[field.word_index..]),
                field.shift,
                nulls.filter(|nulls| nulls.null_count() > 0),
                &self.interned_bytes[field_index],
                &self.data_types[field.column_indices.clone()],
            )?);
        }
        Ok(columns)
    }
}

/// Returns the first row of each identifier from `first_new_id` on.
pub(crate) fn find_first_rows(key_ids: &[usize], first_new_id: usize) -> Vec<u32> {
    let mut row_indices = Vec::new();
    for (row_index, &key_id) in (0..).zip(key_ids) {
        if key_id == first_new_id + row_indices.len() {
            row_indices.push(row_index);
        }
    }
    row_indices
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;
    use std::sync::Arc;

    use datafusion::arrow::array::{Int64Array, StringViewArray};
    use datafusion::arrow::compute::cast;
    use datafusion::arrow::datatypes::Field;
    use datafusion::common::ScalarValue;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn create_column(random: &mut StdRng, data_type: &DataType, value_count: i64, run_length: usize) -> ArrayRef {
        let valid_probability = [1.0, 1.0, 0.9][random.random_range(0..3)];
        let values = (0..700).flat_map(|_| {
            vec![random.random_bool(valid_probability).then(|| random.random_range(0..value_count) - 1); run_length]
        });
        let values: Int64Array = values.take(700).collect();
        let column: ArrayRef = if data_type.is_string() {
            // Lengths on both sides of 7 and 12 bytes, and strings that differ only in trailing zero bytes.
            let create_string = |value: i64| {
                format!("{}{}", "a".repeat(value.max(0) as usize / 2 % 15), "\0".repeat(value as usize & 1))
            };
            Arc::new(values.iter().map(|value| value.map(create_string)).collect::<StringViewArray>())
        } else {
            Arc::new(values)
        };
        cast(&column, data_type).unwrap().slice(3, 690)
    }

    #[test]
    fn identifiers_and_decoded_keys_equal_those_of_a_map_of_values() {
        use DataType::*;
        let all_types = [
            Int8,
            Int16,
            Int32,
            Int64,
            Float32,
            Float64,
            Boolean,
            Utf8View,
            Utf8,
            Decimal128(12, 2),
            Decimal128(30, 2),
            Date32,
            List(Arc::new(Field::new_list_field(Int64, true))),
        ];
        for seed in 0..200 {
            let random = &mut StdRng::seed_from_u64(seed);
            let data_types: Vec<_> =
                (0..=seed % 11).map(|_| all_types[random.random_range(0..all_types.len())].clone()).collect();
            let (value_count, run_length) =
                ([2, 40, 1 << 20][seed as usize % 3], [1, 20, 700][random.random_range(0..3)]);
            let mut table = KeyTable::try_new(&data_types).unwrap();
            let (mut expected_ids, mut key_ids) = (HashMap::new(), Vec::new());
            for batch_index in 0..if seed < 3 { 150 } else { 4 } {
                let columns: Vec<_> = data_types
                    .iter()
                    .map(|data_type| create_column(random, data_type, value_count, run_length))
                    .collect();
                let should_insert = batch_index % 3 != 2;
                if should_insert {
                    table.insert_keys(&columns, &mut key_ids)
                } else {
                    table.find_keys(&columns, &mut key_ids)
                }
                .unwrap();
                assert_eq!(key_ids.len(), columns[0].len());
                for (row_index, &key_id) in key_ids.iter().enumerate() {
                    let key: Vec<_> =
                        columns.iter().map(|column| ScalarValue::try_from_array(column, row_index).unwrap()).collect();
                    let next_id = expected_ids.len();
                    let expected_id = match should_insert {
                        true => *expected_ids.entry(key).or_insert(next_id),
                        false => expected_ids.get(&key).copied().unwrap_or(MISSING_KEY_ID),
                    };
                    assert_eq!(key_id, expected_id, "seed={seed}, data_types={data_types:?}");
                }
            }
            let columns = table.into_keys().decode_keys(0..expected_ids.len()).unwrap();
            for (key, key_id) in expected_ids {
                let decoded_key = columns.iter().map(|column| ScalarValue::try_from_array(column, key_id).unwrap());
                assert_eq!(decoded_key.collect::<Vec<_>>(), key, "seed={seed}");
            }
        }
    }
}
