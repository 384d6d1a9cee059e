//! Moves the rows of a relation between tasks: by hash, by range, to one task, or to every task.

use std::sync::Arc;

use coldq_fragment::{
    AssignRanges, ExchangeInput, Expression, Operator, Partitioner, Plan, RangeTies, ReadSamples, Routing, SampleKeys,
    SelectBoundaries,
};
use coldq_protocol::cost::{MAX_FAN_IN, MAX_WORKER_COUNT};
use coldq_protocol::schedule::MAX_UNMEASURED_TASK_COUNT;
use coldq_protocol::{Distribution, StageInput};
use datafusion::error::Result;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_plan::projection::ProjectionExec;

use crate::columns::{create_column, get_column_index};
use crate::cost::{EXPRESSION_SECONDS_PER_ROW, estimate_transfer_seconds};
use crate::distribute::Distributor;
use crate::distribute::partitioning::Partitioning;
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::sample_scan::sample_from_scan;

/// Shrinks the rows of an intermediate level without changing their schema or the final result.
pub(crate) type Combiner<'a> = &'a dyn Fn(Fragment) -> Result<Fragment>;

/// The combiner that changes nothing.
pub(crate) const KEEP_ROWS: Combiner<'static> = &Ok;

/// Above this many slice reads, a broadcast is first gathered into one object.
const MAX_DIRECT_BROADCAST_READS: u32 = 4096;
/// The size of a range then deviates from the mean by about 10%.
const SAMPLES_PER_RANGE: u32 = 100;
/// The ranges of an input that may be far larger than expected.
const MIN_UNCERTAIN_RANGE_COUNT: u32 = 64;
/// Lets a decision give each of 2,000 tasks a similar number of partitions.
const MIN_HASH_PARTITION_COUNT: u32 = 8192;
/// The same for wider stages. The rows of one scan task can fill several consumers.
const PARTITIONS_PER_TASK: u32 = 4;
/// An input is measured if its high estimate exceeds the expected one by this many rows for each second of a stage's
/// latency: by default 2 million rows, for which one task needs several times as long as a decision takes.
const UNCERTAIN_ROWS_PER_SECOND: f64 = 8e6;
/// A stage that is too narrow by less than this factor is left to divide its tasks.
const MIN_UNCERTAIN_GROWTH_FACTOR: f64 = 4.0;

impl Distributor {
    /// Sends each row of `relation` to the one of `task_count` tasks that `partitioner` selects.
    pub fn exchange(
        &mut self,
        relation: Relation,
        partitioner: &Partitioner,
        task_count: u32,
        combiner: Combiner<'_>,
    ) -> Result<Fragment> {
        let partition_count = match partitioner {
            // Inputs that are partitioned alike must get equal counts, so only `task_count` and constants may decide it.
            Partitioner::Hash(_) if task_count > 1 => {
                let min_count = PARTITIONS_PER_TASK * task_count.max(self.max_scan_task_count);
                refine_partition_count(task_count, min_count.max(MIN_HASH_PARTITION_COUNT))
            }
            _ => task_count,
        };
        self.route_rows(relation, &Routing { partitioner: partitioner.clone(), partition_count }, task_count, combiner)
    }

    /// Sends each row of `relation` to the task that reads its partition, of an estimated `task_count`.
    pub fn route_rows(
        &mut self,
        relation: Relation,
        routing: &Routing,
        task_count: u32,
        combiner: Combiner<'_>,
    ) -> Result<Fragment> {
        let (schema, row_count, byte_count) =
            (relation.get_schema(), relation.get_row_count(), relation.get_byte_count());
        let is_size_uncertain = routing.partition_count > 1 && self.is_size_uncertain(&relation);
        let mut sources = Vec::new();
        for fragment in relation.fragments {
            let output = self.stages.add_output(self.bound_output_size(fragment)?, routing.clone());
            let has_key_ranges = !matches!(routing.partitioner, Partitioner::Hash(_));
            let source =
                StageInput { has_key_ranges, is_size_uncertain, ..output.create_input(Distribution::Partitioned) };
            let fragment = &output.fragment;
            let relay_count = fragment.task_count.max(task_count);
            if relay_count > 1 {
                let input = ExchangeInput::new(vec![source], fragment.plan.schema());
                let relay = combiner(create_reader(input, relay_count, fragment.row_count, fragment.byte_count)?)?;
                self.stages.set_relay_plan(&output, relay.plan);
            }
            sources.push(source);
        }
        create_reader(ExchangeInput::new(sources, schema), task_count, row_count, byte_count)
    }

    pub fn is_size_uncertain(&self, relation: &Relation) -> bool {
        relation.get_high_row_count() - MIN_UNCERTAIN_GROWTH_FACTOR * relation.get_row_count()
            > UNCERTAIN_ROWS_PER_SECOND * self.cost_model.stage_latency_seconds
    }

    /// Returns `estimated_task_count`, or 2 if that is 1 and `inputs` follow a wide stage or may be far larger than
    /// expected. The consumer is then elastic, and gets its width from their committed sizes.
    pub fn choose_elastic_width(&self, estimated_task_count: u32, inputs: &[&Relation]) -> u32 {
        let producer_count = inputs.iter().map(|relation| relation.get_task_count()).max().unwrap_or(0);
        let may_be_large = producer_count > 1
            && producer_count.max(self.stages.get_max_task_count()) > MAX_UNMEASURED_TASK_COUNT
            || inputs.iter().any(|relation| self.is_size_uncertain(relation));
        estimated_task_count.max(self.cost_model.get_wave_width().min(1 + u32::from(may_be_large)))
    }

    /// Puts rows with equal `keys`, which must not be volatile, into the same one of `task_count` tasks.
    pub fn partition_by_hash(
        &mut self,
        relation: Relation,
        keys: &[Expression],
        task_count: u32,
        combiner: Combiner<'_>,
    ) -> Result<Fragment> {
        if task_count == 1 {
            return self.gather(relation, combiner);
        }
        let fragment = self.exchange(relation, &Partitioner::Hash(keys.to_vec()), task_count, combiner)?;
        let key_columns = keys.iter().map(|key| Vec::from_iter(get_column_index(key))).collect();
        Ok(Fragment { partitioning: Partitioning::from_hash_columns(key_columns), ..fragment })
    }

    /// Puts all rows into one task.
    pub fn gather(&mut self, mut relation: Relation, combiner: Combiner<'_>) -> Result<Fragment> {
        let committed = Relation {
            fragments: relation
                .fragments
                .extract_if(.., |fragment| {
                    fragment.task_count <= MAX_FAN_IN && get_committed_sources(fragment).is_some()
                })
                .collect(),
        };
        if !committed.fragments.is_empty() {
            let sources = committed.fragments.iter().filter_map(get_committed_sources).flatten().copied().collect();
            let input = ExchangeInput::new(sources, committed.get_schema());
            relation.fragments.push(create_reader(input, 1, committed.get_row_count(), committed.get_byte_count())?);
        }
        if relation.is_single_task() {
            return Ok(Fragment { is_splittable: false, ..relation.fragments.remove(0) });
        }
        // A task that waits for an exchange anyway, such as the late matches of an ASOF join, receives the other rows.
        let can_receive =
            |fragment: &Fragment| fragment.task_count == 1 && fragment.stage_index.is_none() && !fragment.is_splittable;
        let receiver = relation.fragments.iter().position(can_receive).map(|index| relation.fragments.remove(index));
        let received = self.exchange(relation, &Partitioner::Hash(Vec::new()), 1, combiner)?;
        let Some(receiver) = receiver else { return Ok(received) };
        received.append_rows(receiver)
    }

    /// Returns a plan that emits all rows of `relation`, the same ones in each of `reader_count` tasks.
    pub fn broadcast(&mut self, mut relation: Relation, reader_count: u32) -> Result<Plan> {
        if relation.get_task_count().saturating_mul(reader_count.clamp(32, MAX_WORKER_COUNT))
            > MAX_DIRECT_BROADCAST_READS
        {
            relation = self.gather(relation, KEEP_ROWS)?.into();
        }
        let schema = relation.get_schema();
        let list_sources = |fragment: Fragment| match get_committed_sources(&fragment) {
            Some(sources) => {
                sources.iter().map(|&source| StageInput { distribution: Distribution::Broadcast, ..source }).collect()
            }
            None => {
                vec![self.stages.add_output(fragment, Routing::SINGLE_PARTITION).create_input(Distribution::Broadcast)]
            }
        };
        ExchangeInput::new(relation.fragments.into_iter().flat_map(list_sources).collect(), schema)
            .into_plan(Vec::new())
    }

    /// Turns `relation` into one fragment that has no stage yet. The rows of an only fragment keep their task index.
    pub fn merge_fragments(&mut self, relation: Relation) -> Result<Fragment> {
        let task_count = relation.fragments.iter().map(|fragment| fragment.task_count).max().unwrap_or(1);
        let (schema, row_count, byte_count) =
            (relation.get_schema(), relation.get_row_count(), relation.get_byte_count());
        let distribution =
            if relation.fragments.len() == 1 { Distribution::Aligned } else { Distribution::Unpartitioned };
        let create_source =
            |fragment| self.stages.add_output(fragment, Routing::SINGLE_PARTITION).create_input(distribution);
        let input = ExchangeInput::new(relation.fragments.into_iter().map(create_source).collect(), schema);
        create_reader(input, task_count, row_count, byte_count)
    }

    /// Partitions several relations by the same ranges of their sort keys, whose types and options must agree. Task `i`
    /// gets keys that precede those of task `i + 1`. Equal keys share a task unless `ties`.
    pub fn partition_by_range(
        &mut self,
        inputs: Vec<(Relation, Vec<PhysicalSortExpr>)>,
        task_count: u32,
        ties: RangeTies,
    ) -> Result<Vec<Fragment>> {
        let producer_count: u32 = inputs.iter().map(|(relation, _)| relation.get_task_count()).sum();
        // Consuming the rows needs about as many tasks as producing them did, at most.
        let is_uncertain = inputs.iter().any(|(relation, _)| self.is_size_uncertain(relation));
        let sampled_count = task_count.max(if is_uncertain { MIN_UNCERTAIN_RANGE_COUNT } else { 0 });
        let range_count =
            refine_partition_count(task_count, producer_count.max(self.stages.get_max_task_count()).max(sampled_count));
        let sample_count = (SAMPLES_PER_RANGE * sampled_count).div_ceil(producer_count).max(SAMPLES_PER_RANGE);
        let selector = SelectBoundaries::new(&inputs[0].1, range_count);

        let mut samples = Vec::new();
        let mut sampled_inputs = Vec::new();
        for (relation, keys) in inputs {
            let sampled_relation = relation.map_fragments(|fragment| {
                let sample_row_count = f64::from(sample_count * fragment.task_count);
                if let Some(sample_scan) = sample_from_scan(&fragment, &keys, sample_count, task_count)? {
                    samples.push(sample_scan);
                    return Ok(fragment);
                }
                let sampler =
                    SampleKeys::new(keys.clone(), sample_count as usize).into_plan(vec![Arc::clone(&fragment.plan)])?;
                let mut fragment = fragment.extend_in_place(Arc::clone(&sampler), 1.0, 0.0);
                samples.push(self.stages.create_side_output(
                    &mut fragment,
                    ReadSamples { is_side_output: true }.into_plan(vec![sampler])?,
                    sample_row_count,
                ));
                self.stages.add_output(fragment, Routing::SINGLE_PARTITION).read_rows(Distribution::Unpartitioned)
            })?;
            sampled_inputs.push((sampled_relation, keys));
        }

        let samples = Relation { fragments: samples };
        let boundaries = if producer_count.saturating_mul(producer_count.max(32)) <= MAX_DIRECT_BROADCAST_READS {
            selector.into_plan(vec![self.broadcast(samples, producer_count)?])?
        } else {
            let samples = self.gather(samples, KEEP_ROWS)?;
            let plan = selector.into_plan(vec![Arc::clone(&samples.plan)])?;
            let row_fraction = f64::from(range_count) / samples.row_count;
            let boundaries = samples.extend_in_place(plan, row_fraction, crate::cost::SORT_SECONDS_PER_ROW);
            self.broadcast(boundaries.into(), producer_count)?
        };

        let partition_input = |(relation, keys): (Relation, Vec<PhysicalSortExpr>)| {
            let assigner = AssignRanges { keys, ties };
            let labelled_relation = relation.map_fragments(|fragment| {
                let plan = assigner.clone().into_plan(vec![Arc::clone(&fragment.plan), Arc::clone(&boundaries)])?;
                Ok(fragment.extend_in_place(plan, 1.0, 10.0 * EXPRESSION_SECONDS_PER_ROW))
            })?;
            self.route_by_last_column(labelled_relation, Partitioner::Range, range_count, task_count)
        };
        sampled_inputs.into_iter().map(partition_input).collect()
    }

    /// Sends each row to the task that its last column, a `UInt32`, names, and drops that column.
    pub fn partition_by_last_column(&mut self, relation: Relation, task_count: u32) -> Result<Fragment> {
        self.route_by_last_column(relation, Partitioner::Column, task_count, task_count)
    }

    /// Sends each row to the partition that its last column names, and drops that column.
    pub fn route_by_last_column(
        &mut self,
        relation: Relation,
        create_partitioner: fn(usize) -> Partitioner,
        partition_count: u32,
        task_count: u32,
    ) -> Result<Fragment> {
        let schema = relation.get_schema();
        let column_count = schema.fields().len() - 1;
        let routing = Routing { partitioner: create_partitioner(column_count), partition_count };
        let fragment = self.route_rows(relation, &routing, task_count, KEEP_ROWS)?;
        let columns =
            (0..column_count).map(|index| (create_column(&schema, index), schema.field(index).name().clone()));
        let plan = Arc::new(ProjectionExec::try_new(columns, Arc::clone(&fragment.plan))?);
        Ok(fragment.extend(plan, 1.0, 0.0, &[]))
    }
}

/// Returns the least product of `task_count` and a power of 2 that is at least `min_partition_count`.
fn refine_partition_count(task_count: u32, min_partition_count: u32) -> u32 {
    task_count * min_partition_count.div_ceil(task_count).next_power_of_two()
}

/// Returns the inputs of a fragment that only reads committed rows, which its consumer can read as well.
fn get_committed_sources(fragment: &Fragment) -> Option<&[StageInput]> {
    let sources = ExchangeInput::find_in(&fragment.plan).filter(|_| fragment.stage_index.is_none())?.get_sources();
    sources.iter().all(|source| source.distribution == Distribution::Unpartitioned).then_some(sources)
}

fn create_reader(input: ExchangeInput, task_count: u32, row_count: f64, byte_count: f64) -> Result<Fragment> {
    let fragment = Fragment::new(input.into_plan(Vec::new())?, task_count, row_count);
    Ok(Fragment { byte_count, work_seconds: estimate_transfer_seconds(byte_count), ..fragment })
}
