//! Chooses the nodes of a block.
//!
//! A coded block is lost with four of its nodes. Placed at random, the blocks of 14 TB would make 0.7% of all sets of
//! four among 1,000 nodes fatal, and most sets of ten. So the nodes form fixed groups of at least 24, and a block stays
//! in one group. Then 0.001% of the sets of four are fatal, and 0.2% of the sets of ten.

use rand::seq::{IteratorRandom, SliceRandom};

use crate::topology::NodeIndex;

/// Smaller groups would concentrate the reads that repair or replace a node.
const MIN_GROUP_SIZE: usize = 24;

/// Returns the node whose group gets a new block. A group's share is thus proportional to its healthy nodes.
pub fn choose_member(node_count: usize, stripe_position: usize, is_healthy: impl Fn(NodeIndex) -> bool) -> NodeIndex {
    let member = (stripe_position % node_count) as NodeIndex;
    if is_healthy(member) {
        return member;
    }
    (0..node_count as NodeIndex).filter(|&node| is_healthy(node)).choose(&mut rand::rng()).unwrap_or(member)
}

/// Returns all nodes in order of preference: the healthy ones in the group of `member`, then the other healthy ones.
pub fn rank_nodes(node_count: usize, member: NodeIndex, is_healthy: impl Fn(NodeIndex) -> bool) -> Vec<NodeIndex> {
    // Machines that are adjacent in the list often fail together, so they are in different groups.
    let get_group = |node: NodeIndex| usize::from(node) % (node_count / MIN_GROUP_SIZE).max(1);
    let mut nodes: Vec<NodeIndex> = (0..node_count as NodeIndex).collect();
    nodes.shuffle(&mut rand::rng());
    nodes.sort_by_cached_key(|&node| (!is_healthy(node), get_group(node) != get_group(member)));
    nodes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn healthy_members_of_the_group_come_first_and_unhealthy_nodes_last() {
        let mut nodes = rank_nodes(984, 46, |node| node != 5);

        nodes[..23].sort_unstable();

        assert_eq!(nodes[..23], Vec::from_iter((46..984).step_by(41)));
        assert_eq!((nodes.len(), nodes[983]), (984, 5));
    }

    #[test]
    fn group_with_half_of_its_nodes_gets_half_as_many_blocks() {
        let members = (0..48_000).map(|position| choose_member(48, position, |node| node % 4 != 0));

        let even_group_count = members.filter(|member| member % 2 == 0).count();

        assert!(even_group_count.abs_diff(16_000) < 500, "even_group_count={even_group_count}");
    }
}
