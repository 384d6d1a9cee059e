//! Distributes hash, nested loop and cross joins: one input is broadcast, or both are partitioned by the keys.

use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Plan, Relabel, replace_children};
use coldq_operators::band::BandJoin;
use datafusion::common::{JoinSide, JoinType};
use datafusion::error::Result;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec, PartitionMode};

use crate::columns::get_column_index;
use crate::cost::{
    JOIN_BUILD_SECONDS_PER_ROW, JOIN_PROBE_SECONDS_PER_ROW, MAX_TASK_INPUT_BYTES, PAIR_SECONDS, estimate_row_bytes,
    estimate_transfer_seconds,
};
use crate::distribute::cell_join::choose_band_build_side;
use crate::distribute::exchange::KEEP_ROWS;
use crate::distribute::join_inputs::replicate_plan;
use crate::distribute::partitioning::{Partitioning, list_copies};
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::self_join::SelfJoin;
use crate::distribute::union::relabel_fragment;
use crate::distribute::{Demand, Distributor, list_projected_columns};
use crate::physical::band::detect_band_join;

const LEFT: usize = 0;
const RIGHT: usize = 1;

/// What the three join nodes have in common. Arrays are indexed by side.
pub(crate) struct Join<'a> {
    pub node: &'a Plan,
    /// Set if the condition bounds a value of one side from both directions.
    pub band: Option<BandJoin>,
    join_type: JoinType,
    /// Empty if the inputs cannot be partitioned.
    pub keys: [Vec<Expression>; 2],
    is_hashed: bool,
    is_null_aware: bool,
    /// For each output column, its index in the join's schema before the embedded projection.
    projected_columns: Vec<Option<usize>>,
}

impl<'a> Join<'a> {
    pub fn try_new(node: &'a Plan) -> Result<Self> {
        let hash_join = node.downcast_ref::<HashJoinExec>();
        let (join_type, projection) = match (hash_join, node.downcast_ref::<NestedLoopJoinExec>()) {
            (Some(join), _) => (*join.join_type(), join.projection.as_deref()),
            (_, Some(join)) => (*join.join_type(), join.projection().as_deref()),
            _ => (JoinType::Inner, None),
        };
        // For NOT IN, one NULL key anywhere in the subquery affects the rows of every partition.
        let is_null_aware = hash_join.is_some_and(|join| join.null_aware);
        let key_pairs = hash_join.filter(|_| !is_null_aware).map_or(&[][..], HashJoinExec::on);
        let keys = key_pairs.iter().filter(|(left, right)| !is_volatile(left) && !is_volatile(right)).cloned().unzip();
        let projected_columns = list_projected_columns(projection, node);
        let band = detect_band_join(node)?;
        let is_hashed = hash_join.is_some() || band.is_some();
        Ok(Self { node, band, join_type, keys: keys.into(), is_hashed, is_null_aware, projected_columns })
    }

    /// Returns true if every task may get all rows of `side`. That is wrong if the join emits one of its rows depending
    /// on whether it has a match anywhere.
    pub fn can_broadcast(&self, side: usize) -> bool {
        match self.join_type {
            JoinType::Inner => true,
            JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => side == RIGHT,
            JoinType::Right | JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => side == LEFT,
            JoinType::Full => false,
        }
    }

    /// Returns, for each output column, the column of `side` that it always equals.
    pub fn list_source_columns(&self, side: usize) -> Vec<Option<usize>> {
        // The columns of a side that an outer join pads with NULL do not keep their values.
        if !self.can_broadcast(1 - side) {
            return Vec::new();
        }
        let [left, right] = [LEFT, RIGHT].map(|side| self.node.children()[side].schema());
        let (_, column_indices) =
            datafusion::physical_plan::joins::utils::build_join_schema(&left, &right, &self.join_type);
        let join_side = [JoinSide::Left, JoinSide::Right][side];
        let find_source = |index: &Option<usize>| {
            let column = &column_indices[(*index)?];
            (column.side == join_side).then_some(column.index)
        };
        self.projected_columns.iter().map(find_source).collect()
    }

    /// Returns the join over `children`, with the rows of `build_side` held in memory where the node allows it.
    pub fn create_plan(&self, children: Vec<Plan>, build_side: usize) -> Result<Plan> {
        if let Some(mut band) = self.band.clone() {
            band.build_side = choose_band_build_side(&band, &children, build_side);
            return band.into_plan(children);
        }
        // DataFusion's join declares the order of its probe side, which ours loses.
        let hide_order = |child: Plan| match child.properties().output_ordering() {
            Some(_) => Relabel { schema: child.schema() }.into_plan(vec![child]),
            None => Ok(child),
        };
        let plan = replace_children(self.node, children.into_iter().map(hide_order).collect::<Result<_>>()?)?;
        if build_side == LEFT || self.is_null_aware {
            Ok(plan)
        } else if let Some(join) = plan.downcast_ref::<HashJoinExec>() {
            join.swap_inputs(PartitionMode::CollectLeft)
        } else if let Some(join) = plan.downcast_ref::<NestedLoopJoinExec>() {
            join.swap_inputs()
        } else {
            plan.downcast_ref::<CrossJoinExec>().expect("there are three join nodes").swap_inputs()
        }
    }
}

impl Distributor {
    pub fn distribute_join(&mut self, node: &Plan, demand: Demand) -> Result<Relation> {
        let join = Join::try_new(node)?;
        let children = [node.children()[LEFT], node.children()[RIGHT]];
        let row_counts =
            [self.estimator.estimate_row_count(children[LEFT])?, self.estimator.estimate_row_count(children[RIGHT])?];
        let byte_counts = [LEFT, RIGHT].map(|side| row_counts[side] * estimate_row_bytes(&children[side].schema()));
        let small_side = if byte_counts[LEFT] <= byte_counts[RIGHT] { LEFT } else { RIGHT };
        let output_row_count = self.estimator.estimate_row_count(node)?;
        let match_seconds = match join.is_hashed {
            true => (row_counts[1 - small_side] + output_row_count) * JOIN_PROBE_SECONDS_PER_ROW / 2.0,
            false => row_counts[LEFT] * row_counts[RIGHT] * PAIR_SECONDS,
        };
        let probe_seconds = match_seconds + output_row_count * demand.seconds_per_row;

        if let Some(relation) = self.join_in_cells(&join, small_side, probe_seconds)? {
            return Ok(relation);
        }

        if let Some(plan) = self.reduce_large_side(&join, small_side)? {
            let relation = self.distribute(&plan, Demand::unordered(demand.seconds_per_row))?;
            return relation.map_fragments(|fragment| relabel_fragment(fragment, node.schema()));
        }

        // Without keys the side that the join type allows is broadcast, whatever its size.
        let broadcast_side = [small_side, 1 - small_side].into_iter().find(|&side| join.can_broadcast(side));
        let mut relations = Vec::new();
        for side in [LEFT, RIGHT] {
            let is_probe = broadcast_side == Some(1 - side) && (side != small_side || join.keys[LEFT].is_empty());
            let seconds_per_row = match is_probe {
                true => probe_seconds / row_counts[side].max(1.0),
                false => estimate_transfer_seconds(estimate_row_bytes(&children[side].schema())),
            };
            relations.push(self.distribute(children[side], Demand::unordered(seconds_per_row))?);
        }
        let relations: [Relation; 2] = relations.try_into().expect("a join has two inputs");

        let build_seconds = row_counts[small_side] * JOIN_BUILD_SECONDS_PER_ROW;
        let total_bytes = byte_counts[LEFT] + byte_counts[RIGHT];
        let task_count = match join.keys[LEFT].is_empty() {
            true => 1,
            false => self.cost_model.choose_consumer_count(total_bytes, build_seconds + probe_seconds),
        };
        let are_single_tasks = relations.iter().all(Relation::is_single_task);
        if let Some(side) = broadcast_side.filter(|_| !(are_single_tasks && task_count == 1)) {
            let reader_count = f64::from(relations[1 - side].get_task_count());
            let broadcast_seconds = estimate_transfer_seconds(byte_counts[side])
                + row_counts[side] * JOIN_BUILD_SECONDS_PER_ROW
                + probe_seconds / reader_count;
            let partition_seconds = estimate_transfer_seconds(byte_counts[1 - side]) / reader_count
                + (estimate_transfer_seconds(total_bytes) + build_seconds + probe_seconds) / f64::from(task_count)
                + self.cost_model.stage_latency_seconds;
            let is_cheaper = byte_counts[side] <= MAX_TASK_INPUT_BYTES / 3.0 && broadcast_seconds <= partition_seconds;
            if is_cheaper || join.keys[LEFT].is_empty() {
                return self.broadcast_join(&join, relations, side, probe_seconds);
            }
        }
        if task_count > 1
            && let Some(self_join) = SelfJoin::detect(&join)?
        {
            let inputs = self.partition_self_join(&self_join, task_count)?;
            return self.join_partitioned_inputs(&join, inputs, join.keys[LEFT].len(), small_side);
        }
        let task_count =
            if join.keys[LEFT].is_empty() { 1 } else { self.choose_elastic_width(task_count, &relations.each_ref()) };
        self.partition_join(&join, relations, task_count, small_side)
    }

    fn broadcast_join(
        &mut self,
        join: &Join<'_>,
        relations: [Relation; 2],
        side: usize,
        probe_seconds: f64,
    ) -> Result<Relation> {
        let [left, right] = relations;
        let (build, probe) = if side == LEFT { (left, right) } else { (right, left) };
        let build_seconds =
            estimate_transfer_seconds(build.get_byte_count()) + build.get_row_count() * JOIN_BUILD_SECONDS_PER_ROW;
        let is_build_smaller = build.get_byte_count() <= probe.get_byte_count().max(MAX_TASK_INPUT_BYTES / 10.0);
        let build_plan = match replicate_plan(join.node.children()[side])? {
            Some(plan) => plan,
            None => self.broadcast(build, probe.get_task_count())?,
        };
        let probe_row_count = probe.get_row_count().max(1.0);
        let row_fraction = self.estimator.estimate_row_count(join.node)? / probe_row_count;
        let source_columns = join.list_source_columns(1 - side);
        probe.map_fragments(|mut fragment| {
            let mut children = vec![Arc::clone(&fragment.plan)];
            children.insert(side, Arc::clone(&build_plan));
            let plan = join.create_plan(children, if is_build_smaller { side } else { 1 - side })?;
            fragment.work_seconds += build_seconds * f64::from(fragment.task_count);
            Ok(fragment.extend(plan, row_fraction, probe_seconds / probe_row_count, &source_columns))
        })
    }

    fn partition_join(
        &mut self,
        join: &Join<'_>,
        relations: [Relation; 2],
        mut task_count: u32,
        build_side: usize,
    ) -> Result<Relation> {
        // An input that is partitioned by some of the keys already stays in its tasks, and the other one follows it.
        let mut key_indices: Vec<usize> = (0..join.keys[LEFT].len()).collect();
        let existing_partitionings = [LEFT, RIGHT].map(|side| find_partitioning(&relations[side], &join.keys[side]));
        let kept_partitioning = [1 - build_side, build_side].into_iter().find_map(|side| {
            existing_partitionings[side].as_ref().filter(|(_, existing_count)| 2 * existing_count >= task_count)
        });
        if let Some(partitioning) = kept_partitioning {
            (key_indices, task_count) = partitioning.clone();
        }
        let mut inputs = Vec::new();
        for (side, mut relation) in relations.into_iter().enumerate() {
            inputs.push(if kept_partitioning.is_some() && existing_partitionings[side].as_ref() == kept_partitioning {
                relation.fragments.remove(0)
            } else {
                let keys: Vec<Expression> =
                    key_indices.iter().map(|&index| Arc::clone(&join.keys[side][index])).collect();
                self.partition_by_hash(relation, &keys, task_count, KEEP_ROWS)?
            });
        }
        self.join_partitioned_inputs(join, inputs, key_indices.len(), build_side)
    }

    /// Joins `inputs`, which are partitioned alike by `key_count` keys.
    pub fn join_partitioned_inputs(
        &mut self,
        join: &Join<'_>,
        inputs: Vec<Fragment>,
        key_count: usize,
        build_side: usize,
    ) -> Result<Relation> {
        let task_count = inputs[LEFT].task_count;
        let mut hash_columns = vec![Vec::new(); key_count];
        for (side, input) in inputs.iter().enumerate().filter(|_| task_count > 1) {
            let source_columns = join.list_source_columns(side);
            for (key_columns, input_columns) in std::iter::zip(&mut hash_columns, input.partitioning.get_hash_columns())
            {
                key_columns.extend(list_copies(input_columns, &source_columns));
            }
        }

        let fragment = self.combine_fragments(join.node, inputs, JOIN_BUILD_SECONDS_PER_ROW)?;
        let plan = join.create_plan(fragment.plan.children().into_iter().cloned().collect(), build_side)?;
        Ok(Fragment { plan, partitioning: Partitioning::from_hash_columns(hash_columns), ..fragment }.into())
    }
}

/// If `relation` is hash partitioned by some of `keys`, returns their indices in hashing order and the task count.
fn find_partitioning(relation: &Relation, keys: &[Expression]) -> Option<(Vec<usize>, u32)> {
    let fragment =
        relation.get_only_fragment().filter(|fragment| !fragment.partitioning.get_hash_columns().is_empty())?;
    let find_key = |key_columns: &Vec<usize>| {
        keys.iter().position(|key| get_column_index(key).is_some_and(|index| key_columns.contains(&index)))
    };
    Some((fragment.partitioning.get_hash_columns().iter().map(find_key).collect::<Option<_>>()?, fragment.task_count))
}
