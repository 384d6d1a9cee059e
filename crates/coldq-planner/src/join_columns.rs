//! What DataFusion's hash, nested loop and cross joins have in common.

use coldq_fragment::Plan;
use datafusion::common::JoinType;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};

pub(crate) const LEFT: usize = 0;
pub(crate) const RIGHT: usize = 1;

pub(crate) struct JoinColumns {
    pub join_type: JoinType,
    /// The side and the column from which each output column comes. `None` for a mark.
    pub sources: Vec<Option<(usize, usize)>>,
}

impl JoinColumns {
    pub fn detect(node: &Plan) -> Option<Self> {
        let (join_type, projection) = if let Some(join) = node.downcast_ref::<HashJoinExec>() {
            (*join.join_type(), join.projection.as_deref())
        } else if let Some(join) = node.downcast_ref::<NestedLoopJoinExec>() {
            (*join.join_type(), join.projection().as_deref())
        } else {
            node.is::<CrossJoinExec>().then_some((JoinType::Inner, None))?
        };
        // Traces call this at each join of a chain, so it builds no schema. A mark follows all other columns.
        let [left_count, right_count] = [LEFT, RIGHT].map(|side| node.children()[side].schema().fields().len());
        let (left_count, right_count) = match join_type {
            JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full => (left_count, right_count),
            JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => (left_count, 0),
            JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => (0, right_count),
        };
        let find_source = |index: usize| {
            let index = projection.map_or(index, |projection| projection[index]);
            match index.checked_sub(left_count) {
                None => Some((LEFT, index)),
                Some(index) => (index < right_count).then_some((RIGHT, index)),
            }
        };
        Some(Self { join_type, sources: (0..node.schema().fields().len()).map(find_source).collect() })
    }

    /// Whether the join emits a row of `side` depending on whether it has a match anywhere.
    pub fn is_preserved(&self, side: usize) -> bool {
        match self.join_type {
            JoinType::Inner => false,
            JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => side == LEFT,
            JoinType::Right | JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => side == RIGHT,
            JoinType::Full => true,
        }
    }

    pub fn drops_unmatched_rows(&self, side: usize) -> bool {
        !self.is_preserved(side) || matches!(self.join_type, JoinType::LeftSemi | JoinType::RightSemi)
    }

    /// Returns, for each output column, the column of `side` that it always equals. An outer join may pad it with NULL.
    pub fn list_source_columns(&self, side: usize) -> Vec<Option<usize>> {
        let is_copied = |source: &(usize, usize)| source.0 == side && !self.is_preserved(1 - side);
        self.sources.iter().map(|source| Some(source.filter(is_copied)?.1)).collect()
    }
}
