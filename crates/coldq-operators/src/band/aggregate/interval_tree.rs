//! Adds a right row to a range of slots in logarithmic time. It is the transpose of [`super::state_tree`]: the row is added to
//! the nodes that cover the range, and at the end each node passes its state down to its children.
//!
//! The nodes are the groups of accumulators. Level 0, which has the slots, comes first.

use std::ops::Range;
use std::sync::Arc;

use datafusion::error::Result;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use itertools::Itertools;

use super::slots::Slots;
use super::state_tree::{Accumulators, States};

pub(super) struct IntervalTree {
    /// The nodes of level `i` are `level_offsets[i]..level_offsets[i + 1]`. Only the levels that some range needs exist.
    level_offsets: Vec<usize>,
}

impl IntervalTree {
    pub fn new(slot_count: usize) -> Self {
        Self { level_offsets: vec![0, slot_count] }
    }

    pub fn get_node_count(&self) -> usize {
        self.level_offsets[self.level_offsets.len() - 1]
    }

    /// Appends the disjoint nodes whose slots are `slots`.
    pub fn append_covering_nodes(&mut self, slots: Range<u32>, nodes: &mut Vec<usize>) {
        let (mut start, mut end, mut level) = (slots.start as usize, slots.end as usize, 0);
        while start < end {
            if level + 1 == self.level_offsets.len() {
                self.level_offsets.push(self.get_node_count() + (self.level_offsets[1] >> level));
            }
            let offset = self.level_offsets[level];
            nodes.extend((start % 2 == 1).then_some(offset + start));
            nodes.extend((end % 2 == 1).then_some(offset + end - 1));
            (start, end, level) = (start.div_ceil(2), end / 2, level + 1);
        }
    }

    /// Returns the states of the slots. `states`, `slots.has_rows` and `slots.errors` describe all nodes at first.
    pub fn push_down_states(
        self,
        functions: &[Arc<AggregateFunctionExpr>],
        states: &States,
        slots: &mut Slots,
    ) -> Result<States> {
        let levels = self.level_offsets.iter().copied().tuple_windows().collect_vec();
        let mut parents: Option<(States, Range<usize>)> = None;
        for (start, end) in levels.into_iter().rev() {
            let (mut accumulators, groups) = (Accumulators::try_new(functions)?, (0..end - start).collect_vec());
            accumulators.merge_rows(states, (start as u32..end as u32).collect(), &groups, groups.len())?;
            if let Some((parent_states, parent_nodes)) = parents {
                let children = &groups[..2 * parent_nodes.len()];
                let rows = children.iter().map(|&child| child as u32 / 2).collect();
                accumulators.merge_rows(&parent_states, rows, children, groups.len())?;
                children.iter().for_each(|child| slots.has_rows[start + child] |= slots.has_rows[end + child / 2]);
                for ((call_index, node), message) in std::mem::take(&mut slots.errors) {
                    let descendants = match (node as usize).checked_sub(end) {
                        Some(index) => start + 2 * index..start + 2 * index + 2,
                        None => node as usize..node as usize + 1,
                    };
                    slots.errors.extend(descendants.map(|node| ((call_index, node as u32), message.clone())));
                }
            }
            parents = Some((accumulators.into_states()?, start..end));
        }
        slots.has_rows.truncate(self.level_offsets[1]);
        Ok(parents.expect("level 0 exists").0)
    }
}
