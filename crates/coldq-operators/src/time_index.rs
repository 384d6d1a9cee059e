//! Orders rows by key and time, and searches the result near a previous position.

use crate::key_interner::NULL_KEY_ID;

/// Rows grouped by key identifier, and sorted by time within each key. Rows with equal times keep their order.
pub(crate) struct TimeIndex<T> {
    /// The entries of key `k` are `key_offsets[k]..key_offsets[k + 1]`.
    pub key_offsets: Vec<u32>,
    /// Each row's time and its index in the input.
    pub entries: Vec<(T, u32)>,
}

impl<T: Ord + Clone> TimeIndex<T> {
    /// Leaves out the rows with [`NULL_KEY_ID`]. Every other identifier must be below `key_count`.
    pub fn new(key_ids: &[u32], times: &[T], key_count: usize) -> Self {
        let key_offsets = compute_key_offsets(key_ids.iter(), key_count);
        let mut entries =
            times.first().map_or(Vec::new(), |time| vec![(time.clone(), 0); key_offsets[key_count] as usize]);
        let mut next_offsets = key_offsets[..key_count].to_vec();
        for (row_index, (&key_id, time)) in key_ids.iter().zip(times).enumerate() {
            if let Some(offset) = next_offsets.get_mut(key_id as usize) {
                entries[*offset as usize] = (time.clone(), row_index as u32);
                *offset += 1;
            }
        }
        for bounds in key_offsets.windows(2) {
            // The stable sort merges sorted runs, such as one for each file, in about linear time.
            entries[bounds[0] as usize..bounds[1] as usize].sort_by(|left, right| left.0.cmp(&right.0));
        }
        Self { key_offsets, entries }
    }

    pub fn iterate_keys(&self) -> impl Iterator<Item = &[(T, u32)]> {
        self.key_offsets.windows(2).map(|bounds| &self.entries[bounds[0] as usize..bounds[1] as usize])
    }
}

/// Returns, for each key and then for all, the number of rows with a lower key. It skips [`NULL_KEY_ID`].
pub(crate) fn compute_key_offsets<'a>(key_ids: impl Iterator<Item = &'a u32>, key_count: usize) -> Vec<u32> {
    let mut key_offsets = vec![0; key_count + 1];
    key_ids.filter(|&&key_id| key_id != NULL_KEY_ID).for_each(|&key_id| key_offsets[key_id as usize + 1] += 1);
    for key_id in 0..key_count {
        key_offsets[key_id + 1] += key_offsets[key_id];
    }
    key_offsets
}

/// Rows whose runs of one key are shorter than this on average have interleaved keys.
const MINIMUM_RUN_LENGTH: usize = 16;

pub(crate) fn has_interleaved_keys(key_ids: &[u32]) -> bool {
    let run_count = 1 + key_ids.windows(2).filter(|pair| pair[0] != pair[1]).count();
    run_count * MINIMUM_RUN_LENGTH > key_ids.len()
}

/// Up to this distance from its hint, a search steps through the values. Then its steps double.
const LINEAR_SEARCH_LENGTH: usize = 8;

/// Returns `values.partition_point(predicate)`, quickly if it is near `hint`.
#[inline(always)]
pub(crate) fn search_from<T>(values: &[T], hint: usize, predicate: impl Fn(&T) -> bool) -> usize {
    let (mut start, mut end, mut step) = (hint, hint, LINEAR_SEARCH_LENGTH);
    if hint > 0 && !predicate(&values[hint - 1]) {
        start = hint.saturating_sub(step);
        if let Some(index) = values[start..hint - 1].iter().rposition(&predicate) {
            return start + index + 1;
        }
        while start > 0 && !predicate(&values[start]) {
            (start, end, step) = (start.saturating_sub(2 * step), start, 2 * step);
        }
    } else {
        end = values.len().min(hint + step);
        if let Some(index) = values[hint..end].iter().position(|value| !predicate(value)) {
            return hint + index;
        }
        while end < values.len() && predicate(&values[end - 1]) {
            (start, end, step) = (end, values.len().min(end + 2 * step), 2 * step);
        }
    }
    start + values[start..end].partition_point(&predicate)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_from_any_hint_finds_the_partition_point() {
        for length in [0, 1, 3, 4, 9, 100] {
            let values: Vec<usize> = (0..length).collect();
            for (hint, expected_index) in itertools::iproduct!(0..=length, 0..=length) {
                assert_eq!(search_from(&values, hint, |&value| value < expected_index), expected_index, "hint={hint}");
            }
        }
    }
}
