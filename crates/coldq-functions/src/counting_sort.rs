//! Sorts values by a small integer.

/// Returns `values` in the order of their `groups`, and the size of each group. The sort is stable.
pub fn sort_by_group<T: Clone + Default>(
    groups: &[u32],
    values: impl IntoIterator<Item = T>,
    group_count: usize,
) -> (Vec<T>, Vec<usize>) {
    let mut lengths = vec![0; group_count];
    groups.iter().for_each(|&group| lengths[group as usize] += 1);
    let mut offsets: Vec<u32> =
        lengths.iter().scan(0, |end, &length| Some(std::mem::replace(end, *end + length as u32))).collect();
    let mut sorted = vec![T::default(); groups.len()];
    for (&group, value) in std::iter::zip(groups, values) {
        let offset = &mut offsets[group as usize];
        sorted[*offset as usize] = value;
        *offset += 1;
    }
    (sorted, lengths)
}
