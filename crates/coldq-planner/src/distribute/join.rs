//! Distributes hash, nested loop and cross joins: one input is broadcast, or both are partitioned by the keys.

use std::sync::Arc;

use coldq_fragment::{ExchangeInput, Expression, Operator, Plan, replace_children};
use coldq_operators::band::BandJoin;
use coldq_protocol::StageInput;
use coldq_protocol::schedule::MAX_UNMEASURED_TASK_COUNT;
use datafusion::common::{NullEquality, internal_datafusion_err};
use datafusion::error::Result;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec, PartitionMode};

use crate::columns::get_column_index;
use crate::cost::{
    JOIN_BUILD_SECONDS_PER_ROW, JOIN_PROBE_SECONDS_PER_ROW, MAX_TASK_INPUT_BYTES, PAIR_SECONDS, estimate_row_bytes,
    estimate_transfer_seconds,
};
use crate::distribute::aggregate::find_raw_aggregate;
use crate::distribute::cell_join::choose_band_build_side;
use crate::distribute::join_inputs::{clear_unused_columns, remove_repeated_rows, replicate_plan};
use crate::distribute::partitioning::{Partitioning, list_copies};
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::self_join::SelfJoin;
use crate::distribute::shared_rows::SharedRows;
use crate::distribute::union::relabel_fragment;
use crate::distribute::{Distributor, RequiredProperties};
use crate::join_columns::{JoinColumns, LEFT, RIGHT};
use crate::physical::band::detect_band_join;
use crate::row_pipeline::RowPipeline;

/// The bytes in memory above which an input with join keys is not broadcast.
const MAX_BROADCAST_BYTES: f64 = MAX_TASK_INPUT_BYTES / 3.0;
/// With this many rows for each key on average, one key may overload its task.
pub(crate) const MIN_ROWS_PER_SKEWED_KEY: f64 = 100.0;

/// Of two inputs of similar expected size, the one whose filter may select outliers is likely the smaller. Its low
/// estimate counts down to this fraction of the expected one.
const MIN_LIKELY_FRACTION: f64 = 0.25;

/// The keys of an aggregate may be correlated, as a symbol and its prices are, so that it has this many times fewer groups
/// than its low estimate.
const MAX_GROUP_ESTIMATE_ERROR: f64 = 50.0;

/// What the three join nodes have in common. Arrays are indexed by side.
pub(crate) struct Join<'a> {
    pub node: &'a Plan,
    /// Set if the condition bounds a value of one side from both directions.
    pub band: Option<BandJoin>,
    pub columns: JoinColumns,
    /// Empty if the inputs cannot be partitioned.
    pub keys: [Vec<Expression>; 2],
    is_hashed: bool,
}

impl<'a> Join<'a> {
    pub fn try_new(node: &'a Plan) -> Result<Self> {
        let hash_join = node.downcast_ref::<HashJoinExec>();
        // The binder handles the NULLs of NOT IN itself.
        let columns = JoinColumns::detect(node).filter(|_| !hash_join.is_some_and(|join| join.null_aware));
        let columns = columns.ok_or_else(|| internal_datafusion_err!("{} is not a supported join", node.name()))?;
        let key_pairs = hash_join.map_or(&[][..], HashJoinExec::on);
        let keys = key_pairs.iter().filter(|(left, right)| !is_volatile(left) && !is_volatile(right)).cloned().unzip();
        let band = detect_band_join(node)?;
        Ok(Self { node, is_hashed: hash_join.is_some() || band.is_some(), band, columns, keys: keys.into() })
    }

    /// Returns true if every task may get all rows of `side`.
    pub fn can_broadcast(&self, side: usize) -> bool {
        !self.columns.is_preserved(side)
    }

    pub fn matches_nulls(&self) -> bool {
        self.node
            .downcast_ref::<HashJoinExec>()
            .is_some_and(|join| join.null_equality() == NullEquality::NullEqualsNull)
    }

    /// Returns the join over `children`, with the rows of `build_side` held in memory where the node allows it.
    pub fn create_plan(&self, children: Vec<Plan>, build_side: usize) -> Result<Plan> {
        if let Some(mut band) = self.band.clone() {
            band.build_side = choose_band_build_side(&band, &self.node.children(), build_side)?;
            return band.into_plan(children);
        }
        let plan = replace_children(self.node, children)?;
        if build_side == LEFT {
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
    pub fn distribute_join(&mut self, node: &Plan, required: RequiredProperties) -> Result<Relation> {
        let node = &self.filter_join_input(node)?;
        let join = Join::try_new(node)?;
        let children = [node.children()[LEFT], node.children()[RIGHT]];
        let row_counts =
            [self.estimator.estimate_row_count(children[LEFT])?, self.estimator.estimate_row_count(children[RIGHT])?];
        let byte_counts = [LEFT, RIGHT].map(|side| row_counts[side] * estimate_row_bytes(&children[side].schema()));
        let mut likely_bytes = byte_counts;
        for (bytes, child, row_count) in itertools::izip!(&mut likely_bytes, children, row_counts) {
            *bytes *=
                (self.estimator.estimate_row_range(child)?[0] / row_count.max(1.0)).clamp(MIN_LIKELY_FRACTION, 1.0);
        }
        let small_side = if likely_bytes[LEFT] <= likely_bytes[RIGHT] { LEFT } else { RIGHT };
        let output_row_count = self.estimator.estimate_row_count(node)?;
        let match_seconds = match join.is_hashed {
            true => (row_counts[1 - small_side] + output_row_count) * JOIN_PROBE_SECONDS_PER_ROW / 2.0,
            false => row_counts[LEFT] * row_counts[RIGHT] * PAIR_SECONDS,
        };
        let probe_seconds = match_seconds + output_row_count * required.seconds_per_row;

        if let Some(relation) = self.join_in_cells(&join, small_side, probe_seconds)? {
            return Ok(relation);
        }

        if let Some(plan) = self.reduce_large_side(&join, small_side)? {
            let relation = self.distribute(&plan, RequiredProperties::unordered(required.seconds_per_row))?;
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
            relations.push(self.distribute(children[side], RequiredProperties::unordered(seconds_per_row))?);
        }
        let mut relations: [Relation; 2] = relations.try_into().expect("a join has two inputs");

        let build_seconds = row_counts[small_side] * JOIN_BUILD_SECONDS_PER_ROW;
        let total_bytes = byte_counts[LEFT] + byte_counts[RIGHT];
        let task_count = match join.keys[LEFT].is_empty() {
            true => 1,
            false => self.cost_model.choose_consumer_count(total_bytes, build_seconds + probe_seconds),
        };
        let are_single_tasks = relations.iter().all(Relation::is_single_task);
        if let Some(side) = broadcast_side.filter(|_| !(are_single_tasks && task_count == 1)) {
            let reader_count = f64::from(relations[1 - side].get_task_count());
            let partition_seconds = estimate_transfer_seconds(byte_counts[1 - side]) / reader_count
                + (estimate_transfer_seconds(total_bytes) + build_seconds + probe_seconds) / f64::from(task_count)
                + self.cost_model.stage_latency_seconds;
            let row_bytes = estimate_row_bytes(&children[side].schema());
            let max_row_count = (partition_seconds - probe_seconds / reader_count)
                / (estimate_transfer_seconds(row_bytes) + JOIN_BUILD_SECONDS_PER_ROW);
            let max_bytes = (max_row_count * row_bytes).min(MAX_BROADCAST_BYTES);
            let [low_bytes, high_bytes] =
                self.estimator.estimate_row_range(children[side])?.map(|row_count| row_count * row_bytes);
            // The other input waits for the measurement, which pays only if the wrong choice would be far slower.
            let is_uncertain = match byte_counts[side] <= max_bytes {
                true => high_bytes > 4.0 * max_bytes,
                false => {
                    low_bytes <= max_bytes
                        && (byte_counts[1 - side] >= 4.0 * byte_counts[side]
                            || likely_bytes[1 - side] >= 3.0 * likely_bytes[side])
                }
            };
            let is_probe_unplaced = relations[1 - side].fragments.iter().all(|fragment| fragment.stage_index.is_none());
            if is_uncertain
                && task_count > MAX_UNMEASURED_TASK_COUNT
                && is_probe_unplaced
                && self.can_plan_alternatives()
            {
                let build = self.commit_join_input(&join, &mut relations, side)?;
                return self.plan_alternatives(&build, max_bytes, |distributor, is_small| match is_small {
                    true => distributor.broadcast_join(&join, relations.clone(), side, probe_seconds, max_bytes),
                    false => distributor.exchange_join_inputs(
                        &join,
                        relations.clone(),
                        task_count,
                        small_side,
                        probe_seconds,
                    ),
                });
            }
            if byte_counts[side] <= max_bytes || join.keys[LEFT].is_empty() {
                return self.broadcast_join(&join, relations, side, probe_seconds, f64::INFINITY);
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
        self.exchange_join_inputs(&join, relations, task_count, small_side, probe_seconds)
    }

    /// Commits the input `side`, so that its size can choose between two plans, and makes `relations` read it.
    fn commit_join_input(&mut self, join: &Join<'_>, relations: &mut [Relation; 2], side: usize) -> Result<SharedRows> {
        let rows = match SharedRows::find_in(join.node.children()[side]) {
            Some(shared) => shared.clone(),
            None => self.commit_relation(relations[side].clone())?,
        };
        relations[side] = rows.read_rows()?;
        Ok(rows)
    }

    /// Sends the small input to the cells of the large one, if that moves far fewer rows than partitioning both.
    fn exchange_join_inputs(
        &mut self,
        join: &Join<'_>,
        mut relations: [Relation; 2],
        task_count: u32,
        small_side: usize,
        probe_seconds: f64,
    ) -> Result<Relation> {
        let is_exchanged =
            task_count > 1 && relations[1 - small_side].fragments.iter().all(|rows| rows.stage_index.is_none());
        let cells = is_exchanged.then(|| self.plan_shared_cells(join, small_side, probe_seconds)).transpose()?;
        let Some(cells) = cells.flatten() else { return self.partition_join(join, relations, task_count, small_side) };
        let small_input = join.node.children()[small_side];
        let row_bytes = estimate_row_bytes(&small_input.schema());
        let [low_bytes, high_bytes] = self.estimator.estimate_row_range(small_input)?.map(|count| count * row_bytes);
        let has_groups = find_raw_aggregate(&RowPipeline::decompose(small_input)?.source).is_some();
        let may_be_small = low_bytes <= cells.max_small_bytes * if has_groups { MAX_GROUP_ESTIMATE_ERROR } else { 1.0 };
        let plan_join = |distributor: &mut Self, relations: [Relation; 2], is_small| match is_small {
            true => {
                distributor.broadcast_to_cells(join, &cells, relations[small_side].clone(), small_side, probe_seconds)
            }
            false => distributor.partition_join(join, relations, task_count, small_side),
        };
        let is_small = high_bytes <= 2.0 * cells.max_small_bytes;
        if is_small || !may_be_small || task_count <= MAX_UNMEASURED_TASK_COUNT || !self.can_plan_alternatives() {
            return plan_join(self, relations, is_small);
        }
        let rows = self.commit_join_input(join, &mut relations, small_side)?;
        self.plan_alternatives(&rows, cells.max_small_bytes, |distributor, is_small| {
            let mut relations = relations.clone();
            if is_small {
                relations[small_side] = rows.clone().limit_estimates(cells.max_small_bytes / row_bytes).read_rows()?;
            }
            plan_join(distributor, relations, is_small)
        })
    }

    fn broadcast_join(
        &mut self,
        join: &Join<'_>,
        relations: [Relation; 2],
        side: usize,
        probe_seconds: f64,
        max_build_bytes: f64,
    ) -> Result<Relation> {
        let [left, right] = relations;
        let (build, probe) = if side == LEFT { (left, right) } else { (right, left) };
        let build_bytes = build.get_byte_count().min(max_build_bytes);
        let build_row_count = build_bytes / estimate_row_bytes(&build.get_schema());
        let build_seconds = estimate_transfer_seconds(build_bytes) + build_row_count * JOIN_BUILD_SECONDS_PER_ROW;
        let is_build_smaller = build_bytes <= probe.get_byte_count().max(MAX_TASK_INPUT_BYTES / 10.0);
        let build_plan = match replicate_plan(join.node.children()[side])? {
            Some(plan) => plan,
            None => self.broadcast(build, probe.get_task_count())?,
        };
        let probe_row_count = probe.get_row_count().max(1.0);
        let row_fraction = self.estimator.estimate_row_count(join.node)? / probe_row_count;
        let source_columns = join.columns.list_source_columns(1 - side);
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
        let find_kept_partitioning = |side: usize| {
            existing_partitionings[side].as_ref().filter(|(_, existing_count)| 2 * existing_count >= task_count)
        };
        let probe_side = 1 - build_side;
        let filter = match task_count > 1 && find_kept_partitioning(probe_side).is_none() {
            true => self.plan_bloom_filter(join, probe_side, &relations[probe_side])?,
            false => None,
        };
        let kept_partitioning =
            [probe_side, build_side].into_iter().find_map(find_kept_partitioning).filter(|_| filter.is_none());
        if let Some(partitioning) = kept_partitioning {
            (key_indices, task_count) = partitioning.clone();
        } else if let Some(filter) = filter {
            let [build_bytes, probe_bytes] = [build_side, probe_side].map(|side| relations[side].get_byte_count());
            let share = (build_bytes + filter.pass_fraction * probe_bytes) / (build_bytes + probe_bytes);
            task_count = ((share * f64::from(task_count)) as u32).max(2);
        }
        let mut sides = Vec::from_iter(relations.into_iter().enumerate());
        // The filter of the probe side needs the committed build side.
        sides.rotate_left(if filter.is_some() { build_side } else { 0 });
        let (mut inputs, mut hashes) = (Vec::new(), None);
        for (side, mut relation) in sides {
            if kept_partitioning.is_some() && existing_partitionings[side].as_ref() == kept_partitioning {
                inputs.insert(side.min(inputs.len()), relation.fragments.remove(0));
                continue;
            }
            let keys = Vec::from_iter(key_indices.iter().map(|&index| Arc::clone(&join.keys[side][index])));
            if let Some((filter, hashes)) = filter.zip(hashes.take()) {
                relation = self.apply_bloom_filter(filter, hashes, relation, &keys)?;
            }
            if task_count > 1 {
                relation = relation.map_fragments(|fragment| clear_unused_columns(join, side, fragment))?;
            }
            let remove_duplicates = |fragment| remove_repeated_rows(join, side, fragment);
            relation = relation.map_fragments(remove_duplicates)?;
            if filter.is_some() && side == build_side {
                let captured = self.capture_key_hashes(relation, &keys)?;
                (relation, hashes) = (captured.0, Some(captured.1));
            }
            let input = self.partition_by_hash(relation, &keys, task_count, &remove_duplicates)?;
            inputs.insert(side.min(inputs.len()), input);
        }
        // Dividing a key among tasks loses the partitioning, which later operators need only if they have many groups.
        let probe = join.node.children()[probe_side];
        let key_count = self.estimator.estimate_distinct_count(&join.keys[probe_side], probe)?;
        let is_key =
            |&(side, column): &(usize, usize)| join.keys[side].iter().any(|key| get_column_index(key) == Some(column));
        let may_divide_keys = key_count * MIN_ROWS_PER_SKEWED_KEY <= inputs[probe_side].row_count
            || !join.columns.sources.iter().flatten().any(is_key);
        if may_divide_keys
            && task_count > 1
            && kept_partitioning.is_none()
            && join.can_broadcast(build_side)
            && let Some(&[source]) = ExchangeInput::find_in(&inputs[probe_side].plan).map(ExchangeInput::get_sources)
        {
            let reader =
                ExchangeInput::new(vec![StageInput { is_divisible: true, ..source }], inputs[probe_side].plan.schema());
            inputs[probe_side].plan = reader.into_plan(Vec::new())?;
            key_indices.clear();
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
            let source_columns = join.columns.list_source_columns(side);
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
