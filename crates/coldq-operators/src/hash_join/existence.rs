//! Lists the pairs that a semi or anti join has to test with its filter. A row that has a match needs no further pair.

use super::build_side::NO_MATCH;

/// The build rows that each probe row tests in the first round. Each further round doubles the total.
const FIRST_ROUND_LENGTH: usize = 8;
/// Fewer rows of a key keep their order, in which they are faster to gather.
const MIN_SHUFFLED_ROW_COUNT: usize = 64;

/// The next pair of one probe batch. The batch is finished when `row_index` is its row count.
#[derive(Default)]
pub(super) struct SearchPosition {
    pub row_index: usize,
    /// Counts from `round_start` among the build rows of the row's key.
    pub match_index: usize,
    round_start: usize,
    needs_next_round: bool,
}

/// The indices of the build rows and of the probe rows.
type PairIndices = (Vec<u32>, Vec<u32>);

pub(super) struct ExistenceSearch {
    /// Key `i` has `row_indices[starts[i]..ends[i]]`.
    starts: Vec<u32>,
    ends: Vec<u32>,
    row_indices: Vec<u32>,
}

impl ExistenceSearch {
    /// Takes the fields of [`super::build_side::RowsByKey::Repeated`].
    pub fn new(offsets: Vec<u32>, mut row_indices: Vec<u32>) -> Self {
        // In sorted input, the first match of a probe row could follow nearly all other rows of its key.
        for bounds in offsets.windows(2) {
            let rows = &mut row_indices[bounds[0] as usize..bounds[1] as usize];
            if rows.len() >= MIN_SHUFFLED_ROW_COUNT {
                rows.sort_unstable_by_key(|row_index| row_index.wrapping_mul(0x9E37_79B9));
            }
        }
        Self { ends: offsets[1..].to_vec(), starts: offsets, row_indices }
    }

    /// For a join that emits probe rows. Returns fewer than twice `batch_size` pairs.
    pub fn list_pairs_of_probe_rows(
        &self,
        key_ids: &[u32],
        position: &mut SearchPosition,
        are_probe_rows_matched: &[bool],
        batch_size: usize,
    ) -> PairIndices {
        let (mut build_indices, mut probe_indices) = (Vec::new(), Vec::new());
        let SearchPosition { row_index, match_index, round_start, needs_next_round } = position;
        let round_end = FIRST_ROUND_LENGTH.max(2 * *round_start);
        while *row_index < key_ids.len() && build_indices.len() < batch_size {
            let key_id = key_ids[*row_index];
            if key_id != NO_MATCH && !are_probe_rows_matched[*row_index] {
                let rows =
                    &self.row_indices[self.starts[key_id as usize] as usize..self.ends[key_id as usize] as usize];
                *needs_next_round |= rows.len() > round_end;
                let rows = rows.get(*round_start + *match_index..rows.len().min(round_end)).unwrap_or_default();
                build_indices.extend(rows.iter().take(batch_size));
                probe_indices.resize(build_indices.len(), *row_index as u32);
                if rows.len() > batch_size {
                    *match_index += batch_size;
                    continue;
                }
            }
            (*row_index, *match_index) = (*row_index + 1, 0);
        }
        if *row_index == key_ids.len() && *needs_next_round {
            *position = SearchPosition { round_start: round_end, ..SearchPosition::default() };
        }
        (build_indices, probe_indices)
    }

    /// For a join that emits build rows. Returns at most `batch_size` pairs, and removes the rows that have a match.
    pub fn list_pairs_of_build_rows(
        &mut self,
        key_ids: &[u32],
        SearchPosition { row_index, match_index, .. }: &mut SearchPosition,
        are_build_rows_matched: &[bool],
        batch_size: usize,
    ) -> PairIndices {
        let (mut build_indices, mut probe_indices) = (Vec::with_capacity(batch_size), Vec::with_capacity(batch_size));
        while let Some(&key_id) = key_ids.get(*row_index) {
            if key_id != NO_MATCH {
                let (start, end) = (self.starts[key_id as usize] as usize, &mut self.ends[key_id as usize]);
                while start + *match_index < *end as usize {
                    let build_index = self.row_indices[start + *match_index];
                    if are_build_rows_matched[build_index as usize] {
                        *end -= 1;
                        self.row_indices[start + *match_index] = self.row_indices[*end as usize];
                    } else if build_indices.len() < batch_size {
                        build_indices.push(build_index);
                        probe_indices.push(*row_index as u32);
                        *match_index += 1;
                    } else {
                        return (build_indices, probe_indices);
                    }
                }
            }
            (*row_index, *match_index) = (*row_index + 1, 0);
        }
        (build_indices, probe_indices)
    }
}
