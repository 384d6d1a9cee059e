//! The static division of the nodes into shards.

/// The nodes whose index modulo the shard count is `shard_index`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Shard {
    shard_index: usize,
    node_count: usize,
}

impl Shard {
    pub fn from_node_index(node_index: usize, node_count: usize) -> Self {
        Self { shard_index: node_index % node_count.isqrt(), node_count }
    }

    pub fn list_members(self) -> impl DoubleEndedIterator<Item = usize> + ExactSizeIterator {
        (self.shard_index..self.node_count).step_by(self.node_count.isqrt())
    }

    /// Lists every shard of the cluster, starting with this one.
    pub fn list_all_from_self(self) -> impl Iterator<Item = Self> {
        (0..self.node_count.isqrt())
            .map(move |offset| Self::from_node_index(self.shard_index + offset, self.node_count))
    }

    /// Returns this shard's fraction of the nodes.
    pub fn get_fraction(self) -> f64 {
        self.list_members().len() as f64 / self.node_count as f64
    }

    /// Returns this shard's integer share of `total`. The shares of all shards add up to `total`.
    pub fn get_share(self, total: usize) -> usize {
        let count_members = |shard_index| Self { shard_index, ..self }.list_members().len();
        let preceding_count: usize = (0..self.shard_index).map(count_members).sum();
        let end_count = preceding_count + count_members(self.shard_index);
        total * end_count / self.node_count - total * preceding_count / self.node_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_partition_the_nodes_and_the_limits() {
        for node_count in (1..70).chain([300, 976, 1000]) {
            let shards: Vec<_> = Shard::from_node_index(node_count - 1, node_count).list_all_from_self().collect();
            let mut members: Vec<_> = shards.iter().flat_map(|shard| shard.list_members()).collect();
            members.sort_unstable();
            assert_eq!(members, Vec::from_iter(0..node_count));
            for total in [1, 20, 10_000] {
                assert_eq!(shards.iter().map(|shard| shard.get_share(total)).sum::<usize>(), total);
            }
        }
    }
}
