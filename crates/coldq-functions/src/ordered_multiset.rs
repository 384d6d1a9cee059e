//! A multiset that finds the member with a given rank. Each operation takes logarithmic time, and equal members share one entry.

const MAX_ENTRY_COUNT: usize = 64;

/// A node of a B-tree. Nodes are split when they are full and dropped when they are empty, but never merged, so the height
/// is logarithmic in the number of insertions.
#[derive(Debug)]
pub(crate) struct OrderedMultiset<K> {
    /// Ascending keys with their counts. In an inner node, a key separates its child from the previous one, and the count
    /// is that of the child's members.
    entries: Vec<(K, usize)>,
    /// Empty in a leaf.
    children: Vec<Self>,
}

impl<K: Ord + Clone> OrderedMultiset<K> {
    pub fn new() -> Self {
        Self { entries: Vec::new(), children: Vec::new() }
    }

    pub fn insert_member(&mut self, key: &K) {
        if let Some(sibling) = self.insert_below(key) {
            let children = vec![std::mem::replace(self, Self::new()), sibling];
            *self = Self { entries: children.iter().map(Self::create_parent_entry).collect(), children };
        }
    }

    fn create_parent_entry(&self) -> (K, usize) {
        (self.entries[0].0.clone(), self.entries.iter().map(|entry| entry.1).sum())
    }

    /// Returns the last entry whose key is at most `key`, or else the first.
    fn find_entry(&self, key: &K) -> usize {
        self.entries[1..].partition_point(|entry| entry.0 <= *key)
    }

    /// Returns the upper half of the node if it was full.
    fn insert_below(&mut self, key: &K) -> Option<Self> {
        if self.children.is_empty() {
            let index = self.entries.partition_point(|entry| entry.0 < *key);
            match self.entries.get_mut(index) {
                Some(entry) if entry.0 == *key => entry.1 += 1,
                _ => self.entries.insert(index, (key.clone(), 1)),
            }
        } else {
            let index = self.find_entry(key);
            self.entries[index].1 += 1;
            let sibling = self.children[index].insert_below(key)?;
            let entry = sibling.create_parent_entry();
            self.entries[index].1 -= entry.1;
            self.entries.insert(index + 1, entry);
            self.children.insert(index + 1, sibling);
        }
        (self.entries.len() >= MAX_ENTRY_COUNT).then(|| {
            let children = self.children.split_off(self.children.len() / 2);
            let entries = self.entries.split_off(self.entries.len() / 2);
            self.entries.shrink_to_fit();
            Self { entries, children }
        })
    }

    /// `key` must be a member.
    pub fn remove_member(&mut self, key: &K) {
        let index = self.find_entry(key);
        self.entries[index].1 -= 1;
        if let Some(child) = self.children.get_mut(index) {
            child.remove_member(key);
        }
        if self.entries[index].1 == 0 {
            self.entries.remove(index);
            if !self.children.is_empty() {
                self.children.remove(index);
            }
        }
    }

    /// Returns the member that has `rank` members before it, and how many later members equal it.
    pub fn select_member(&self, mut rank: usize) -> (&K, usize) {
        let mut index = 0;
        while rank >= self.entries[index].1 {
            rank -= self.entries[index].1;
            index += 1;
        }
        match self.children.get(index) {
            Some(child) => child.select_member(rank),
            None => (&self.entries[index].0, self.entries[index].1 - rank - 1),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sliding_frame_has_the_ranks_of_its_sorted_values() {
        let sequences: [fn(u64) -> u64; 4] = [
            |index| index,
            |index| !index,
            |index| index * 7919 % 13,
            |index| index.wrapping_mul(0x9E37_79B9_7F4A_7C15),
        ];
        for (get_value, frame_length) in itertools::iproduct!(sequences, [1, 70, 9000]) {
            let mut members = OrderedMultiset::new();
            for end in 1..30_000_u64 {
                if end > frame_length {
                    members.remove_member(&get_value(end - 1 - frame_length));
                }
                members.insert_member(&get_value(end - 1));
                if end % 997 == 0 {
                    let mut expected: Vec<_> = (end.saturating_sub(frame_length)..end).map(get_value).collect();
                    expected.sort_unstable();
                    let actual: Vec<_> = (0..expected.len()).map(|rank| *members.select_member(rank).0).collect();
                    assert_eq!(actual, expected, "end={end}, frame_length={frame_length}");
                }
            }
        }
    }
}
