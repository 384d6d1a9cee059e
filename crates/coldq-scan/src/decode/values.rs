//! The decoded values of one column in one batch. Dictionary indices are resolved as late as possible.

use std::sync::{Arc, Mutex, OnceLock};

use arrow::array::{Array, ArrayRef, UInt32Array, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::compute::{concat, take};
use arrow::error::ArrowError;
use coldq_functions::{map_vectorized, run_vectorized};

use super::RowMask;
use super::mask::gather_array;

/// Moves each value to its row, and puts `filler` in the null rows.
pub(super) fn spread_values<V: Copy>(values: Vec<V>, validity: Option<&BooleanBuffer>, filler: V) -> Vec<V> {
    let Some(validity) = validity else { return values };
    let mut spread = vec![filler; validity.len()];
    validity.set_indices().zip(values).for_each(|(row, value)| spread[row] = value);
    spread
}

/// Values of the table's type. The index past the last one stands for null.
#[derive(Debug)]
pub(crate) struct Dictionary {
    values: ArrayRef,
    /// `values` and one null.
    entries: OnceLock<ArrayRef>,
    /// The last array that repeated one entry, with the entry's index. A long run reuses it for every batch.
    last_repetition: Mutex<Option<(u32, ArrayRef)>>,
}

impl Dictionary {
    pub fn new(values: ArrayRef) -> Self {
        Self { values, entries: OnceLock::new(), last_repetition: Mutex::new(None) }
    }

    pub fn get_null_index(&self) -> u32 {
        self.values.len() as u32
    }

    /// Returns the value of every index, the null index included.
    pub fn list_entries(&self) -> &ArrayRef {
        let append_null = || concat(&[&self.values, &new_null_array(self.values.data_type(), 1)]);
        self.entries.get_or_init(|| append_null().expect("the arrays have one type"))
    }

    fn check_indices(&self, indices: &[u32]) -> Result<(), ArrowError> {
        let length = self.get_null_index();
        // A fold without an early exit is vectorized.
        if !indices.is_empty()
            && run_vectorized(|| indices.iter().fold(0, |maximum, &index| index.max(maximum))) >= length
        {
            return Err(ArrowError::ParquetError(format!("an index exceeds the dictionary's {length} entries")));
        }
        Ok(())
    }

    fn repeat_entry(&self, index: u32, row_count: usize) -> Result<ArrayRef, ArrowError> {
        let mut last_repetition = self.last_repetition.lock().expect("the lock is never poisoned");
        match &*last_repetition {
            Some((last_index, array)) if *last_index == index && array.len() >= row_count => {
                Ok(array.slice(0, row_count))
            }
            _ => {
                let array = take(&self.values, &UInt32Array::from_value(index, row_count), None)?;
                Ok(Arc::clone(&last_repetition.insert((index, array)).1))
            }
        }
    }
}

/// Whether a conjunct is true for each entry of a dictionary.
#[derive(Debug, Clone)]
pub(crate) enum EntryResults {
    /// Only the entry at `index` has the result `is_true`, as for `=` and `<>`. Comparing indices is vectorized.
    Single {
        index: u32,
        is_true: bool,
    },
    Table(Vec<u8>),
}

impl EntryResults {
    pub fn new(entry_results: &BooleanBuffer) -> Self {
        let true_count = entry_results.count_set_bits();
        let is_true = true_count == 1;
        match entry_results.iter().position(|result| result == is_true) {
            Some(index) if is_true || true_count + 1 == entry_results.len() => {
                Self::Single { index: index as u32, is_true }
            }
            _ => Self::Table(entry_results.iter().map(u8::from).collect()),
        }
    }

    fn look_up_indices(&self, indices: &[u32]) -> BooleanBuffer {
        match self {
            &Self::Single { index, is_true } => {
                pack_results(indices, move |other| u8::from((other == index) == is_true))
            }
            Self::Table(table) => {
                // Clamping replaces the bounds check, so that the loop has no branch.
                let last_index = table.len().checked_sub(1).expect("the table has the null entry");
                pack_results(indices, |index| table[last_index.min(index as usize)])
            }
        }
    }
}

/// `get_result` returns 0 or 1. Writing bytes first lets the compiler vectorize it.
fn pack_results(indices: &[u32], get_result: impl Fn(u32) -> u8) -> BooleanBuffer {
    // The product has the low bit of each of the 8 bytes in its top byte.
    const GATHER_LOW_BITS: u64 = 0x0102_0408_1020_4080;
    let mut entry_results = map_vectorized(indices, get_result);
    entry_results.resize(indices.len().next_multiple_of(8), 0);
    let pack_byte =
        |entry_results: &[u8; 8]| (u64::from_le_bytes(*entry_results).wrapping_mul(GATHER_LOW_BITS) >> 56) as u8;
    BooleanBuffer::new(entry_results.as_chunks().0.iter().map(pack_byte).collect::<Vec<u8>>().into(), 0, indices.len())
}

#[derive(Debug, Clone)]
enum Indices {
    Repeated { index: u32, row_count: usize },
    Varying { indices: ScalarBuffer<u32>, may_have_nulls: bool },
}

#[derive(Debug, Clone)]
pub(crate) struct EncodedValues {
    dictionary: Arc<Dictionary>,
    indices: Indices,
}

impl EncodedValues {
    /// `indices` has one index for each valid row.
    pub(super) fn new(
        dictionary: Arc<Dictionary>,
        indices: Vec<u32>,
        validity: Option<&BooleanBuffer>,
    ) -> Result<Self, ArrowError> {
        dictionary.check_indices(&indices)?;
        let indices = spread_values(indices, validity, dictionary.get_null_index()).into();
        Ok(Self { dictionary, indices: Indices::Varying { indices, may_have_nulls: validity.is_some() } })
    }

    pub(super) fn repeat_index(dictionary: Arc<Dictionary>, index: u32, row_count: usize) -> Result<Self, ArrowError> {
        dictionary.check_indices(&[index])?;
        Ok(Self { dictionary, indices: Indices::Repeated { index, row_count } })
    }

    pub fn get_dictionary(&self) -> &Arc<Dictionary> {
        &self.dictionary
    }

    pub fn look_up_results(&self, entry_results: &EntryResults) -> BooleanBuffer {
        match &self.indices {
            Indices::Varying { indices, .. } => entry_results.look_up_indices(indices),
            Indices::Repeated { index, row_count } if entry_results.look_up_indices(&[*index]).value(0) => {
                BooleanBuffer::new_set(*row_count)
            }
            Indices::Repeated { row_count, .. } => BooleanBuffer::new_unset(*row_count),
        }
    }

    fn resolve_indices(&self) -> Result<ArrayRef, ArrowError> {
        match &self.indices {
            Indices::Repeated { index, row_count } => self.dictionary.repeat_entry(*index, *row_count),
            Indices::Varying { indices, may_have_nulls } => {
                let validity = EntryResults::Single { index: self.dictionary.get_null_index(), is_true: false };
                let nulls = may_have_nulls.then(|| NullBuffer::new(validity.look_up_indices(indices)));
                let entries = if nulls.is_some() { self.dictionary.list_entries() } else { &self.dictionary.values };
                // SAFETY: `new` has checked the indices, and adds the null index only with `may_have_nulls`.
                unsafe { gather_array(entries, indices, nulls) }
            }
        }
    }
}

#[derive(Debug, Clone)]
pub(crate) enum ColumnValues {
    Plain(ArrayRef),
    Encoded(EncodedValues),
}

impl ColumnValues {
    pub fn select_rows(mut self, mask: &RowMask) -> Result<Self, ArrowError> {
        match &mut self {
            Self::Plain(array) => *array = mask.filter_array(array)?,
            Self::Encoded(encoded) => match &mut encoded.indices {
                Indices::Repeated { row_count, .. } => *row_count = mask.get_selected_count(),
                Indices::Varying { indices, .. } => *indices = mask.gather_values(indices).into(),
            },
        }
        Ok(self)
    }

    pub fn materialize_array(&mut self) -> Result<ArrayRef, ArrowError> {
        let array = match self {
            Self::Plain(array) => return Ok(Arc::clone(array)),
            Self::Encoded(encoded) => encoded.resolve_indices()?,
        };
        *self = Self::Plain(Arc::clone(&array));
        Ok(array)
    }
}
