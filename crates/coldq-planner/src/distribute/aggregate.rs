//! Distributes aggregates: partial states in each task, merged at each exchange level, finished by hash of the keys.

use std::sync::Arc;

use coldq_fragment::{ExchangeInput, Expression, Operator, Partitioner, Plan, Relabel, Routing, replace_children};
use coldq_functions::AggregateId;
use coldq_operators::hash_aggregate::{CountSets, SplitSets};
use coldq_protocol::StageInput;
use datafusion::arrow::datatypes::DataType;
use datafusion::error::Result;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::aggregates::{
    AggregateExec, AggregateInputMode, AggregateMode, AggregateOutputMode, PhysicalGroupBy,
};

use crate::columns::get_column_index;
use crate::cost::{
    AGGREGATE_SECONDS_PER_ROW, MAX_TASK_INPUT_BYTES, MERGE_SECONDS_PER_ROW, estimate_row_bytes,
    estimate_transfer_seconds,
};
use crate::distribute::cell_distinct::DistinctScan;
use crate::distribute::partitioning::Partitioning;
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::sort::add_required_sorts;
use crate::distribute::top_rows::answer_aggregate_from_statistics;
use crate::distribute::{Distributor, RequiredProperties};
use crate::row_pipeline::list_columns;

/// The estimates from which the stages of an aggregate get their widths.
#[derive(Clone)]
pub(crate) struct AggregateSize {
    pub group_count: f64,
    set_count: f64,
    /// The distinct values of the keys that are dates or timestamps. A group's rows are in the files of one such period.
    period_count: f64,
    seconds_per_row: f64,
    /// For each function whose state holds values, the most that one state holds.
    value_counts: Vec<(AggregateId, f64)>,
}

/// The size of a value in a state.
pub(crate) const VALUE_BYTES: f64 = 8.0;
pub(crate) const SORT_SECONDS_PER_VALUE: f64 = 20e-9;
/// A task's share of the distinct values is at least this many buckets of the largest group.
const BUCKETS_PER_TASK: f64 = 6.0;
const MIN_BUCKET_PARTITION_COUNT: u32 = 8192;
/// A receiver may be planned this many times narrower than the merge, since a decision gives it its real width.
const MAX_RECEIVER_WIDTH_RATIO: u32 = 16;
/// A subset of the keys in which one value has a larger share of the groups would limit the width that a decision can choose.
const MAX_KEY_SHARE: f64 = 0.01;

impl AggregateSize {
    /// For states of a fixed size that have been computed already.
    pub fn from_group_count(group_count: f64) -> Self {
        Self { group_count, set_count: 1.0, period_count: 1.0, seconds_per_row: 0.0, value_counts: Vec::new() }
    }

    /// Returns the number of values of `function` that the tasks of `input` hold for their largest group.
    pub fn count_largest_group(&self, function: AggregateId, input: &Relation) -> f64 {
        // Statistics do not show skew. By Zipf's law the largest of 8,000 groups has 10% of the rows.
        let row_count = input.get_row_count() / (1.0 + self.group_count.ln());
        let limits = self.value_counts.iter().filter(|(other, _)| *other == function);
        limits.map(|(_, value_count)| row_count.min(value_count * f64::from(input.get_task_count()))).sum()
    }
}

impl Distributor {
    pub fn distribute_aggregate(&mut self, node: &Plan, required: RequiredProperties) -> Result<Relation> {
        let Some(aggregate) = find_raw_aggregate(node) else { return self.run_in_one_task(node) };
        if let Some(plan) = answer_aggregate_from_statistics(node)? {
            return self.distribute(&plan, required);
        }
        if let Some(relation) = self.distribute_band_aggregate(aggregate, required)? {
            return Ok(relation);
        }
        let group_by = aggregate.group_expr();
        let input_row_count = self.estimator.estimate_row_count(aggregate.input())?.max(1.0);
        let group_count = self.estimator.estimate_row_count(node)?.max(1.0);
        let set_count = group_by.groups().len().max(1) as f64;
        // Many filters, as in a `PIVOT`, each select few rows.
        let filter_count = aggregate.filter_expr().iter().flatten().count() as f64;
        let function_count = aggregate.aggr_expr().len() as f64 - filter_count + filter_count.sqrt();
        let seconds_per_row = set_count * AGGREGATE_SECONDS_PER_ROW * (1.0 + function_count / 4.0);
        let group_seconds = MERGE_SECONDS_PER_ROW + estimate_transfer_seconds(estimate_row_bytes(&node.schema()));
        let source_columns = list_key_sources(aggregate);
        let inherited_keys = required.preferred_keys.map_to_input(&source_columns);
        let child_properties = RequiredProperties {
            preferred_keys: self.choose_preferred_keys(&group_by.input_exprs(), inherited_keys, aggregate.input())?,
            ..RequiredProperties::unordered(seconds_per_row + group_seconds * group_count / input_row_count)
        };
        let cells = self.scan_groups_in_cells(aggregate, group_count, child_properties)?;
        let is_in_cells = cells.is_some();
        let distinct_scans = match is_in_cells {
            true => Vec::new(),
            false => self.scan_distinct_cells(aggregate, child_properties.seconds_per_row)?,
        };
        let relation = cells.or_else(|| Some(distinct_scans.first()?.rows.clone())).map_or_else(
            || self.distribute_aggregate_input(aggregate, group_count, child_properties),
            |cells| Ok(cells.into()),
        )?;
        let disjoint_indices = Vec::from_iter(distinct_scans.iter().flat_map(|scan| scan.disjoint_indices.clone()));
        let size = AggregateSize {
            group_count,
            set_count,
            period_count: self.count_periods(aggregate)?,
            seconds_per_row,
            value_counts: self.count_state_values(aggregate, &disjoint_indices)?,
        };
        let has_large_quantiles = !relation.is_single_task()
            && VALUE_BYTES * size.count_largest_group(AggregateId::Quantiles, &relation) > MAX_TASK_INPUT_BYTES;
        let should_bracket = self.should_bracket_quantiles(&relation, &size);
        let is_partitioned = distinct_scans.is_empty()
            && relation.is_partitioned_by(&source_columns.iter().copied().flatten().collect::<Vec<_>>());
        if is_in_cells || (is_partitioned && !(has_large_quantiles && should_bracket)) {
            return relation.map_fragments(|fragment| {
                let plan = create_aggregate(aggregate, AggregateMode::Single, &fragment.plan)?;
                let fragment = fragment.extend(plan, group_count / input_row_count, seconds_per_row, &source_columns);
                Ok(Fragment { is_splittable: false, ..fragment })
            });
        }
        let row_count = relation.get_row_count();
        let set_size = size.count_largest_group(AggregateId::CountDistinct, &relation)
            + size.count_largest_group(AggregateId::Mode, &relation);
        let mut states = match distinct_scans.is_empty() {
            true => self.compute_partial_states(aggregate, relation, &size)?,
            false => self.count_disjoint_sets(aggregate, &distinct_scans, &size)?,
        };
        if should_bracket {
            states = self.collapse_runs(aggregate, states, row_count, &size)?;
        }
        if self.cost_model.choose_consumer_count(VALUE_BYTES * set_size, SORT_SECONDS_PER_VALUE * set_size) > 1 {
            states = self.count_sets(aggregate, states, VALUE_BYTES * set_size, &size)?.into();
        }
        Ok(self.merge_partial_states(aggregate, states, &size, required)?.into())
    }

    fn count_periods(&mut self, aggregate: &AggregateExec) -> Result<f64> {
        let (mut keys, schema) = (aggregate.group_expr().input_exprs(), aggregate.input().schema());
        keys.retain(|key| matches!(key.data_type(&schema), Ok(DataType::Date32 | DataType::Timestamp(..))));
        self.estimator.estimate_distinct_count(&keys, aggregate.input())
    }

    /// Returns the partial states of all `scans`, in which the disjoint sets are replaced by their sizes.
    fn count_disjoint_sets(
        &self,
        aggregate: &AggregateExec,
        scans: &[DistinctScan],
        size: &AggregateSize,
    ) -> Result<Relation> {
        let (mut fragments, mut size) = (Vec::new(), size.clone());
        for scan in scans {
            let states =
                self.compute_partial_states(&scan.select_functions(aggregate)?, scan.rows.clone().into(), &size)?;
            for states in states.fragments {
                fragments.push(Fragment { plan: scan.count_disjoint_sets(aggregate, states.plan)?, ..states });
            }
            // Only the first scan has other functions.
            size.value_counts.clear();
        }
        Ok(Relation { fragments })
    }

    /// The functions at `disjoint_indices` hold no values in their states.
    fn count_state_values(
        &mut self,
        aggregate: &AggregateExec,
        disjoint_indices: &[usize],
    ) -> Result<Vec<(AggregateId, f64)>> {
        let mut value_counts = Vec::new();
        for (_, function) in
            aggregate.aggr_expr().iter().enumerate().filter(|(index, _)| !disjoint_indices.contains(index))
        {
            let Some(identifier) = AggregateId::identify_function(function.fun()) else { continue };
            if identifier.counts_values() {
                value_counts.push((
                    identifier,
                    self.estimator.estimate_distinct_count(&function.expressions()[..1], aggregate.input())?,
                ));
            } else if identifier.holds_values() {
                value_counts.push((identifier, f64::MAX));
            }
        }
        Ok(value_counts)
    }

    /// Partitions the sets of distinct values in `states` by group and by bucket, and replaces them by their sizes.
    fn count_sets(
        &mut self,
        aggregate: &AggregateExec,
        states: Relation,
        largest_group_bytes: f64,
        size: &AggregateSize,
    ) -> Result<Fragment> {
        let merge = create_aggregate(aggregate, AggregateMode::Final, &states.fragments[0].plan)?;
        let byte_count = states.get_byte_count().max(largest_group_bytes);
        let task_count =
            self.cost_model.choose_consumer_count(byte_count, byte_count / VALUE_BYTES * SORT_SECONDS_PER_VALUE);
        let task_count = self.choose_elastic_width(task_count, &[&states]);
        let bucket_count = BUCKETS_PER_TASK * f64::from(task_count) * largest_group_bytes / byte_count;
        let bucket_count = (bucket_count.max(BUCKETS_PER_TASK) as u32).next_power_of_two();
        let partition_count = bucket_count.max(task_count.next_power_of_two()).max(MIN_BUCKET_PARTITION_COUNT);
        let merge = merge.downcast_ref().expect("`merge` is an aggregate");
        let splitter = SplitSets::try_new(merge, bucket_count, partition_count)?;
        let states = states.map_fragments(|fragment| {
            let (plan, byte_count) =
                (splitter.clone().into_plan(vec![Arc::clone(&fragment.plan)])?, fragment.byte_count);
            let row_fraction =
                (byte_count / VALUE_BYTES / fragment.row_count.max(1.0)).clamp(1.0, f64::from(bucket_count));
            Ok(Fragment { byte_count, ..fragment.extend(plan, row_fraction, MERGE_SECONDS_PER_ROW, &[]) })
        })?;
        let schema = states.get_schema();
        let names = schema.fields().iter().map(|field| field.name().clone());
        let keys = list_columns(&schema).into_iter().zip(names).take(1 + aggregate.group_expr().num_group_exprs());
        let group_by = PhysicalGroupBy::new_single(keys.collect());
        let merge_buckets = |input: Plan| -> Result<Plan> {
            let (functions, filters) = (aggregate.aggr_expr().to_vec(), vec![None; aggregate.aggr_expr().len()]);
            let (mode, schema) = (AggregateMode::PartialReduce, aggregate.input_schema());
            Ok(Arc::new(AggregateExec::try_new(mode, group_by.clone(), functions, filters, input, schema)?))
        };
        // Even if no value repeats, the gaps of a merged list take fewer bits.
        let combine_states = |fragment: Fragment| Ok(Fragment { plan: merge_buckets(fragment.plan)?, ..fragment });
        let routing = Routing { partitioner: Partitioner::Range(0), partition_count };
        let buckets = self.route_rows(states, &routing, task_count, &combine_states)?;
        // As under a hash, every producer has rows in all partitions.
        let sources = ExchangeInput::find_in(&buckets.plan).expect("route_rows returns a reader").get_sources();
        let sources = sources.iter().map(|&source| StageInput { has_key_ranges: false, ..source });
        let merge = merge_buckets(ExchangeInput::new(sources.collect(), schema).into_plan(Vec::new())?)?;
        let row_fraction = (size.group_count * f64::from(bucket_count) / buckets.row_count.max(1.0)).min(1.0);
        Ok(buckets.extend(CountSets.into_plan(vec![merge])?, row_fraction, MERGE_SECONDS_PER_ROW, &[]))
    }

    fn compute_partial_states(
        &self,
        aggregate: &AggregateExec,
        relation: Relation,
        &AggregateSize { group_count, set_count, period_count, seconds_per_row, ref value_counts }: &AggregateSize,
    ) -> Result<Relation> {
        let key_columns = list_key_sources(aggregate);
        relation.map_fragments(|fragment| {
            let plan = create_aggregate(aggregate, AggregateMode::Partial, &fragment.plan)?;
            let task_count = f64::from(fragment.task_count);
            let state_count =
                match fragment.clustering.filter(|clustering| key_columns.contains(&Some(clustering.column_index))) {
                    Some(clustering) => {
                        let runs_per_group = (clustering.run_count as f64 / period_count).max(1.0);
                        group_count * task_count.min(runs_per_group) + task_count
                    }
                    None => group_count * task_count,
                };
            let count_values =
                |(_, value_count): &(AggregateId, f64)| (set_count * fragment.row_count).min(state_count * value_count);
            let growing_byte_count = VALUE_BYTES * value_counts.iter().map(count_values).sum::<f64>();
            let row_fraction = (state_count / fragment.row_count.max(1.0)).min(set_count);
            let hash_columns = fragment.partitioning.map_columns(&key_columns).get_hash_columns().to_vec();
            let partitioning = Partitioning::from_hash_columns(hash_columns);
            let fragment = fragment.extend(plan, row_fraction, seconds_per_row, &[]);
            Ok(Fragment { byte_count: fragment.byte_count + growing_byte_count, partitioning, ..fragment })
        })
    }

    pub fn merge_partial_states(
        &mut self,
        aggregate: &AggregateExec,
        mut partial_states: Relation,
        size: &AggregateSize,
        required: RequiredProperties,
    ) -> Result<Fragment> {
        let (keys, group_count) = (aggregate.group_expr().output_exprs(), size.group_count);
        let compute_seconds =
            partial_states.get_row_count() * MERGE_SECONDS_PER_ROW + group_count * required.seconds_per_row;
        let task_count = match keys.is_empty() {
            true => 1,
            false => self.cost_model.choose_consumer_count(partial_states.get_byte_count(), compute_seconds),
        };
        let task_count = task_count.min(group_count.ceil() as u32);
        let task_count = if keys.is_empty() { 1 } else { self.choose_elastic_width(task_count, &[&partial_states]) };
        let merge_states = |mode: AggregateMode, row_count: f64, fragment: Fragment| -> Result<Fragment> {
            let plan = create_aggregate(aggregate, mode, &fragment.plan)?;
            let row_fraction = row_count / fragment.row_count.max(1.0);
            let key_columns: Vec<_> = (0..keys.len()).map(Some).collect();
            Ok(fragment.extend(plan, row_fraction, MERGE_SECONDS_PER_ROW, &key_columns))
        };
        let combine_states = |fragment: Fragment| {
            // About the square root of the producers remain as separate sources after the first of two levels.
            let merged_row_count = group_count * f64::from(fragment.task_count).sqrt();
            if merged_row_count > 0.5 * fragment.row_count && fragment.row_count > 1e5 * f64::from(fragment.task_count)
            {
                return Ok(fragment);
            }
            let growing_byte_count =
                fragment.byte_count - fragment.row_count * estimate_row_bytes(&fragment.plan.schema());
            let fragment =
                merge_states(AggregateMode::PartialReduce, merged_row_count.min(fragment.row_count), fragment)?;
            Ok(Fragment { byte_count: fragment.byte_count + growing_byte_count.max(0.0), ..fragment })
        };
        let select_keys = |indices: &[usize]| Vec::from_iter(indices.iter().map(|&index| Arc::clone(&keys[index])));
        let seconds = estimate_transfer_seconds(partial_states.get_byte_count()) + compute_seconds;
        if let Some((fragment_index, key_indices)) = find_receiver(&partial_states, task_count)
            && self.are_keys_balanced(aggregate, &key_indices, size, seconds, task_count)?
        {
            let receiver = partial_states.fragments.remove(fragment_index);
            let received = self.partition_by_hash(
                partial_states,
                &select_keys(&key_indices),
                receiver.task_count,
                &combine_states,
            )?;
            return merge_states(AggregateMode::Final, group_count, received.append_rows(receiver)?);
        }
        let mut key_indices =
            Vec::from_iter(required.preferred_keys.iterate_columns().filter(|&index| index < keys.len()));
        if !self.are_keys_balanced(aggregate, &key_indices, size, seconds, task_count)? {
            key_indices = Vec::from_iter(0..keys.len());
        }
        let states = self.partition_by_hash(partial_states, &select_keys(&key_indices), task_count, &combine_states)?;
        merge_states(AggregateMode::Final, group_count, states)
    }

    /// Returns true if `task_count` tasks that partition by the keys at `key_indices`, instead of all keys, lose less than
    /// a stage's latency on their `work_seconds`.
    fn are_keys_balanced(
        &mut self,
        aggregate: &AggregateExec,
        key_indices: &[usize],
        size: &AggregateSize,
        work_seconds: f64,
        task_count: u32,
    ) -> Result<bool> {
        if key_indices.len() == aggregate.group_expr().num_group_exprs() {
            return Ok(true);
        }
        // The states of a frequent key hold more values than others.
        if key_indices.is_empty() || !size.value_counts.is_empty() {
            return Ok(false);
        }
        let share = self.estimator.estimate_max_groups_per_key(aggregate, key_indices)? / size.group_count;
        Ok(share <= MAX_KEY_SHARE
            && (share - 1.0 / f64::from(task_count)) * work_seconds <= self.cost_model.stage_latency_seconds)
    }
}

/// Finds a fragment of partial states that waits for a hash exchange by some of the keys anyway, such as the deferred rows
/// of cells, and so can receive the other fragments. Returns its index, and those of its keys in hashing order.
fn find_receiver(states: &Relation, task_count: u32) -> Option<(usize, Vec<usize>)> {
    let can_receive = |fragment: &Fragment| {
        states.fragments.len() > 1
            && fragment.task_count > 1
            && MAX_RECEIVER_WIDTH_RATIO * fragment.task_count >= task_count
            && fragment.stage_index.is_none()
            && !fragment.partitioning.get_hash_columns().is_empty()
    };
    let index = states.fragments.iter().position(can_receive)?;
    Some((index, states.fragments[index].partitioning.get_hash_columns().iter().map(|columns| columns[0]).collect()))
}

/// Returns, for each key, the input column that it copies.
fn list_key_sources(aggregate: &AggregateExec) -> Vec<Option<usize>> {
    // A grouping set replaces keys by NULL, which moves rows to other partitions.
    match aggregate.group_expr().has_grouping_set() {
        true => Vec::new(),
        false => aggregate.group_expr().input_exprs().iter().map(get_column_index).collect(),
    }
}

/// Returns true for `count(*)` and its equivalents.
pub(crate) fn counts_all_rows(function: &AggregateFunctionExpr) -> bool {
    let is_value =
        |argument: &Expression| argument.downcast_ref().is_some_and(|value: &Literal| !value.value().is_null());
    AggregateId::identify_function(function.fun()) == Some(AggregateId::Count)
        && !function.is_distinct()
        && function.expressions().iter().all(is_value)
}

/// Returns the aggregate over raw rows whose final values `node` emits: `node` itself, or its partial child.
pub(crate) fn find_raw_aggregate(node: &Plan) -> Option<&AggregateExec> {
    let aggregate = node.downcast_ref::<AggregateExec>()?;
    match (aggregate.mode().input_mode(), aggregate.mode().output_mode()) {
        (AggregateInputMode::Raw, AggregateOutputMode::Final) => Some(aggregate),
        (AggregateInputMode::Partial, AggregateOutputMode::Final) => {
            aggregate.input().downcast_ref::<AggregateExec>().filter(|child| *child.mode() == AggregateMode::Partial)
        }
        _ => None,
    }
}

/// Creates the step `mode` of `aggregate` over `input`.
pub(crate) fn create_aggregate(aggregate: &AggregateExec, mode: AggregateMode, input: &Plan) -> Result<Plan> {
    let functions = aggregate.aggr_expr().to_vec();
    let (group_by, filters) = match mode.input_mode() {
        AggregateInputMode::Raw => (aggregate.group_expr().clone(), aggregate.filter_expr().to_vec()),
        AggregateInputMode::Partial => (aggregate.group_expr().as_final(), vec![None; functions.len()]),
    };
    // On an ordered input it would declare an ordering, which only DataFusion's slower implementation keeps.
    let child = match input.output_ordering() {
        Some(_) => Relabel { schema: input.schema() }.into_plan(vec![Arc::clone(input)])?,
        None => Arc::clone(input),
    };
    let plan: Plan = Arc::new(AggregateExec::try_new(
        mode,
        group_by,
        functions,
        filters,
        Arc::clone(&child),
        aggregate.input_schema(),
    )?);
    replace_children(&plan, add_required_sorts(&plan, vec![child])?)
}
