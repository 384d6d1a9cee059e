//! Merges ranges of aggregate states. It never subtracts, so a float sum has no error from values outside its range.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, UInt32Array};
use datafusion::arrow::compute::take_arrays;
use datafusion::error::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use itertools::Itertools;

/// Equal adjacent ranges are merged once for all, if their runs have this mean length.
const MIN_SHARED_RUN_LENGTH: usize = 4;

/// The state columns of each function.
pub(super) type States = Vec<Vec<ArrayRef>>;

pub(super) struct Accumulators(pub Vec<Box<dyn GroupsAccumulator>>);

impl Accumulators {
    pub fn try_new(functions: &[Arc<AggregateFunctionExpr>]) -> Result<Self> {
        functions.iter().map(|function| function.create_groups_accumulator()).try_collect().map(Self)
    }

    pub fn merge_rows(&mut self, states: &States, rows: Vec<u32>, groups: &[usize], group_count: usize) -> Result<()> {
        let rows = UInt32Array::from(rows);
        std::iter::zip(&mut self.0, states).try_for_each(|(accumulator, columns)| {
            accumulator.merge_batch(&take_arrays(columns, &rows, None)?, groups, group_count)
        })
    }

    pub fn into_states(self) -> Result<States> {
        self.0.into_iter().map(|mut accumulator| accumulator.state(EmitTo::All)).collect()
    }
}

/// A segment tree, of which only the levels that some range needs are built.
pub(super) struct StateTree {
    functions: Vec<Arc<AggregateFunctionExpr>>,
    /// State `i` of a level merges states `2 * i` and `2 * i + 1` of the previous one.
    levels: Vec<States>,
    leaf_count: usize,
}

impl StateTree {
    pub fn new(functions: Vec<Arc<AggregateFunctionExpr>>, leaves: States, leaf_count: usize) -> Self {
        Self { functions, levels: vec![leaves], leaf_count }
    }

    /// Returns one state for each range of leaves. Ascending ranges take amortized constant time, because they share their
    /// upper nodes. Others take logarithmic time.
    pub fn merge_ranges(&mut self, ranges: Vec<Range<u32>>) -> Result<States> {
        if ranges.iter().all(|range| range.len() == 1) {
            let leaves = UInt32Array::from_iter_values(ranges.iter().map(|range| range.start));
            return self.levels[0].iter().map(|columns| Ok(take_arrays(columns, &leaves, None)?)).collect();
        }
        self.merge_level_ranges(0, ranges)
    }

    fn merge_level_ranges(&mut self, mut level: usize, mut ranges: Vec<Range<u32>>) -> Result<States> {
        let (group_count, mut accumulators) = (ranges.len(), Accumulators::try_new(&self.functions)?);
        let mut groups = (0..group_count).collect_vec();
        while !ranges.is_empty() {
            if ranges.iter().dedup().count() * MIN_SHARED_RUN_LENGTH <= ranges.len() {
                let mut run_indices = Vec::with_capacity(ranges.len());
                for (run_index, run) in (0..).zip(ranges.chunk_by(PartialEq::eq)) {
                    run_indices.resize(run_indices.len() + run.len(), run_index);
                }
                ranges.dedup();
                accumulators.merge_rows(&self.merge_level_ranges(level, ranges)?, run_indices, &groups, group_count)?;
                break;
            }
            // The parities are unpredictable, so every entry is written, and kept only if its counter advances.
            let (mut nodes, mut node_groups) = (vec![0; 2 * ranges.len()], vec![0; 2 * ranges.len()]);
            let (mut node_count, mut range_count) = (0, 0);
            for index in 0..ranges.len() {
                let (Range { start, end }, group) = (ranges[index].clone(), groups[index]);
                for (node, is_unpaired) in [(start, start % 2 == 1), (end.wrapping_sub(1), end % 2 == 1)] {
                    (nodes[node_count], node_groups[node_count]) = (node, group);
                    node_count += usize::from(is_unpaired & (start < end));
                }
                (ranges[range_count], groups[range_count]) = (start.div_ceil(2)..end / 2, group);
                range_count += usize::from(start.div_ceil(2) < end / 2);
            }
            nodes.truncate(node_count);
            ranges.truncate(range_count);
            groups.truncate(range_count);
            accumulators.merge_rows(self.build_level(level)?, nodes, &node_groups[..node_count], group_count)?;
            level += 1;
        }
        accumulators.into_states()
    }

    fn build_level(&mut self, level: usize) -> Result<&States> {
        while self.levels.len() <= level {
            let (children, node_count) = (&self.levels[self.levels.len() - 1], self.leaf_count >> self.levels.len());
            let groups = (0..2 * node_count).map(|index| index / 2).collect_vec();
            let mut accumulators = Accumulators::try_new(&self.functions)?;
            for (accumulator, columns) in std::iter::zip(&mut accumulators.0, children) {
                let columns = columns.iter().map(|column| column.slice(0, groups.len())).collect_vec();
                accumulator.merge_batch(&columns, &groups, node_count)?;
            }
            self.levels.push(accumulators.into_states()?);
        }
        Ok(&self.levels[level])
    }
}
