//! Builds stage graphs for the mock executor. Every created row reaches the result exactly once.

use bytes::Bytes;
use coldq_protocol::cost::CostModel;
use coldq_protocol::{DataSize, Distribution, SizeCondition, Stage, StageGraph, StageInput, StageOutput};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};

use crate::TaskFailure;
use crate::executor::{InputRole, Parameters, Program, create_schema};

/// The partitions of an elastic stage for each of its estimated tasks.
const PARTITIONS_PER_TASK: u32 = 8;

pub struct Workload {
    pub graph: StageGraph,
    /// The result has the IDs `0..row_count`.
    pub row_count: u64,
    /// See [`Program::sorts_rows`].
    pub is_sorted: bool,
}

/// The graphs that benchmarks measure.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Shape {
    /// Scan tasks write the result.
    Scan,
    /// Scan, then one task that gathers.
    Aggregate,
    /// A one-task stage that all scan tasks read, then one task that gathers.
    Broadcast,
    /// Scan, an exchange, then one task that gathers.
    Shuffle,
    /// The same with an elastic consumer, whose work is proportional to its rows.
    ElasticShuffle,
}

/// Adds stages one after another. Each consumes all outputs that are still open.
#[derive(Default)]
pub struct GraphBuilder {
    stages: Vec<(Stage, Program)>,
    /// Stage indices and output indices.
    open_outputs: Vec<(u32, u32)>,
    row_count: u64,
    cost_model: CostModel,
    exchange_level_count: Option<u32>,
    /// The estimates of rows and bytes are 10 to this power times the true ones.
    pub size_error_exponent: i32,
    /// These apply to the stages that are added next.
    pub cpu_seconds: f64,
    pub duration_spread: f64,
    pub skew_seconds: f64,
    /// The planner's estimate is the true duration divided by this, unless it is 0.
    pub underestimate_factor: f64,
    pub padding_length: usize,
    pub parameter_length: usize,
    pub failure: Option<TaskFailure>,
}

impl GraphBuilder {
    fn push_stage(&mut self, task_count: u32) -> u32 {
        let stage = Stage {
            label: format!("stage {}", self.stages.len()),
            task_count,
            outputs: vec![create_output()],
            estimated_task_seconds: self.cpu_seconds / self.underestimate_factor.max(1.0),
            ..Stage::default()
        };
        let Self { cpu_seconds, duration_spread, skew_seconds, padding_length, failure, .. } = *self;
        let program =
            Program { cpu_seconds, duration_spread, skew_seconds, padding_length, failure, ..Default::default() };
        self.stages.push((stage, program));
        self.stages.len() as u32 - 1
    }

    fn push_source(&mut self, task_count: u32, first_id: u64, task_row_count: u64) -> u32 {
        let stage_index = self.push_stage(task_count);
        let mut rng = SmallRng::seed_from_u64(first_id);
        let parameters = (0..u64::from(task_count)).map(|index| {
            let mut padding = vec![0; self.parameter_length];
            rng.fill_bytes(&mut padding);
            let start = first_id + index * task_row_count;
            postcard::to_stdvec(&Parameters { row_ids: start..start + task_row_count, padding })
                .expect("it is serializable")
                .into()
        });
        self.stages[stage_index as usize].0.task_parameters = parameters.collect();
        stage_index
    }

    fn add_input(&mut self, stage_index: u32, input: StageInput, role: InputRole) {
        let (stage, program) = &mut self.stages[stage_index as usize];
        stage.inputs.push(input);
        program.input_roles.push(role);
    }

    fn get_task_count(&self, stage_index: u32) -> u32 {
        self.stages[stage_index as usize].0.task_count
    }

    /// Returns a stage whose output is for [`Self::add_broadcast_input`].
    pub fn add_token_stage(&mut self, task_count: u32) -> u32 {
        let stage_index = self.push_source(task_count, 0, 2);
        self.stages[stage_index as usize].1.creates_tokens = true;
        stage_index
    }

    fn add_broadcast_input(&mut self, token_stage_index: u32, role: InputRole) {
        let input = StageInput::new(token_stage_index, 0, Distribution::Broadcast);
        self.add_input(self.stages.len() as u32 - 1, input, role);
    }

    pub fn add_scan(&mut self, task_count: u32, task_row_count: u64) {
        let stage_index = self.push_source(task_count, self.row_count, task_row_count);
        self.stages[stage_index as usize].0.is_splittable = true;
        self.row_count += u64::from(task_count) * task_row_count;
        self.open_outputs.push((stage_index, 0));
    }

    /// Returns the index of the stage.
    fn add_consumer(&mut self, task_count: u32, role: InputRole, distribution: Distribution) -> usize {
        let consumer_index = self.push_stage(task_count);
        for (stage_index, output_index) in std::mem::replace(&mut self.open_outputs, vec![(consumer_index, 0)]) {
            self.add_input(consumer_index, StageInput::new(stage_index, output_index, distribution), role);
        }
        consumer_index as usize
    }

    fn partition_open_outputs(&mut self, partition_count: u32, relay_program: Option<Bytes>) {
        for &(stage_index, output_index) in &self.open_outputs {
            let output = &mut self.stages[stage_index as usize].0.outputs[output_index as usize];
            (output.partition_count, output.relay_program) = (partition_count, relay_program.clone());
        }
    }

    pub fn add_direct_exchange(&mut self, task_count: u32) {
        self.partition_open_outputs(task_count, None);
        self.add_consumer(task_count, InputRole::Rows, Distribution::Partitioned);
    }

    /// Adds an exchange that may have several levels. An elastic consumer has the work of `task_count` tasks.
    fn add_exchange(&mut self, task_count: u32, is_elastic: bool, role: InputRole) {
        let relay_program = Program {
            input_roles: vec![InputRole::Rows],
            output_count: 1,
            keeps_partitions: true,
            cpu_seconds: self.cpu_seconds / 4.0,
            duration_spread: self.duration_spread,
            padding_length: self.padding_length,
            failure: self.failure,
            ..Program::default()
        };
        let (work_seconds, error_factor) = (self.cpu_seconds * f64::from(task_count), self.get_size_error_factor());
        let estimated_count = self.cost_model.choose_task_count(work_seconds * error_factor).max(2);
        let partition_count = match is_elastic {
            true => estimated_count * (task_count.div_ceil(estimated_count) * PARTITIONS_PER_TASK).next_power_of_two(),
            false => task_count,
        };
        self.partition_open_outputs(partition_count, Some(encode_program(&relay_program)));
        let stage_index = self.add_consumer(task_count, role, Distribution::Partitioned);
        let (stage, program) = &mut self.stages[stage_index];
        if is_elastic {
            (stage.is_elastic, stage.task_count) = (true, estimated_count);
            stage.estimated_task_seconds = work_seconds * error_factor / f64::from(estimated_count);
            (program.cpu_seconds, program.seconds_per_row) = (0.0, work_seconds / self.row_count.max(1) as f64);
        }
    }

    /// Adds an elastic consumer with the work of `task_count` tasks.
    pub fn add_elastic_exchange(&mut self, task_count: u32) {
        self.add_exchange(task_count, true, InputRole::Rows);
    }

    fn get_size_error_factor(&self) -> f64 {
        10f64.powi(self.size_error_exponent)
    }

    pub fn build_workload(mut self) -> Workload {
        let keeps_order = |input: &StageInput| {
            !input.is_divisible && matches!(input.distribution, Distribution::Partitioned | Distribution::Broadcast)
        };
        let is_sorted = self.stages.last_mut().is_some_and(|(stage, program)| {
            program.sorts_rows = stage.inputs.iter().all(keeps_order);
            program.sorts_rows
        });
        let (row_count, error_factor) = (self.row_count, self.get_size_error_factor());
        let stages = self.stages.into_iter().map(|(mut stage, program)| {
            let size = DataSize { row_count, byte_count: row_count * (program.padding_length as u64 + 4) };
            stage.outputs.iter_mut().for_each(|output| output.estimated_size = size.scale_by(error_factor));
            Stage { program: encode_program(&Program { output_count: stage.outputs.len(), ..program }), ..stage }
        });
        let (cost_model, exchange_level_count) = (self.cost_model, self.exchange_level_count);
        Workload {
            graph: StageGraph { stages: stages.collect(), cost_model, exchange_level_count, ..StageGraph::default() },
            row_count,
            is_sorted,
        }
    }

    /// Scan tasks and an exchange's last level take `cpu_seconds`. `level_count` applies to [`Shape::Shuffle`].
    pub fn build_shape(mut self, shape: Shape, worker_count: u32, level_count: u32) -> Workload {
        let cpu_seconds = std::mem::replace(&mut self.cpu_seconds, 0.1);
        let token_stage_index = (shape == Shape::Broadcast).then(|| self.add_token_stage(1));
        self.cpu_seconds = cpu_seconds;
        self.add_scan(worker_count, if shape == Shape::ElasticShuffle { 200 } else { 8 });
        token_stage_index.into_iter().for_each(|index| self.add_broadcast_input(index, InputRole::Tokens));
        if shape == Shape::Shuffle {
            self.exchange_level_count = Some(level_count);
            self.add_exchange(worker_count, false, InputRole::Rows);
        } else if shape == Shape::ElasticShuffle {
            self.add_exchange(worker_count, true, InputRole::Rows);
        }
        if shape != Shape::Scan {
            self.cpu_seconds = 0.02;
            self.add_direct_exchange(1);
        }
        self.build_workload()
    }

    /// Draws a graph with every kind of edge, in which stages have 1 to `max_task_count` tasks.
    pub fn build_random_workload(seed: u64, max_task_count: u32) -> Workload {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let is_heavy = rng.random_bool(0.04);
        let max_task_count = if is_heavy { 2 } else { max_task_count };
        let draw_task_count =
            |rng: &mut SmallRng| if rng.random_bool(0.2) { 1 } else { rng.random_range(1..=max_task_count) };
        let draw_seconds = |rng: &mut SmallRng| *[0.0, 0.05, 0.2, 0.2, 1.2].choose(rng).expect("it is not empty");
        let mut builder = Self {
            duration_spread: *[0.0, 0.1, 0.9].choose(rng).expect("it is not empty"),
            underestimate_factor: if rng.random_bool(0.2) { 50.0 } else { 1.0 },
            skew_seconds: if rng.random_bool(0.1) { 2.0 } else { 0.0 },
            padding_length: if is_heavy { 1200 } else { 0 },
            parameter_length: if rng.random_bool(0.05) { 200_000 } else { 0 },
            failure: rng.random_bool(0.1).then_some(TaskFailure::Transient(0.1)),
            size_error_exponent: *[-3, 0, 0, 6].choose(rng).expect("it is not empty"),
            exchange_level_count: rng.random_bool(0.4).then(|| rng.random_range(2..=3)),
            cost_model: CostModel { max_task_count: max_task_count.max(20), ..CostModel::DEFAULT },
            ..Self::default()
        };
        let token_stage_index = rng.random_bool(0.5).then(|| builder.add_token_stage(draw_task_count(rng).min(3)));
        let scans_read_tokens = rng.random();
        let scan_count = rng.random_range(1..=2);
        for _ in 0..scan_count {
            builder.cpu_seconds = draw_seconds(rng);
            builder.add_scan(draw_task_count(rng), if is_heavy { 5000 } else { rng.random_range(0..40) });
            token_stage_index
                .filter(|_| scans_read_tokens)
                .inspect(|&index| builder.add_broadcast_input(index, InputRole::Tokens));
        }
        for _ in 0..rng.random_range(scan_count - 1..4) {
            if rng.random_bool(0.25) {
                let stage_index = builder.stages.len() - 1;
                builder.stages[stage_index].0.outputs.push(create_output());
                builder.open_outputs.push((stage_index as u32, 1));
            }
            builder.cpu_seconds = draw_seconds(rng);
            if rng.random_bool(0.1) {
                builder.add_alternatives([draw_task_count(rng), draw_task_count(rng)], rng);
                builder.add_direct_exchange(draw_task_count(rng));
            } else {
                builder.add_random_consumer(draw_task_count(rng), rng);
            }
            let role = if rng.random() { InputRole::Tokens } else { InputRole::Dropped };
            token_stage_index.filter(|_| rng.random()).inspect(|&index| builder.add_broadcast_input(index, role));
        }
        builder.build_workload()
    }

    /// Draws a chain of elastic stages of growing width, so that each phase launches further workers.
    pub fn build_phased_workload(seed: u64) -> Workload {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut builder = Self {
            cpu_seconds: rng.random_range(0.2..1.5),
            duration_spread: rng.random_range(0.0..0.9),
            size_error_exponent: rng.random_range(0..2),
            cost_model: CostModel { max_task_count: rng.random_range(18..34), ..CostModel::DEFAULT },
            ..Self::default()
        };
        let mut task_count = rng.random_range(4..14);
        builder.add_scan(task_count, 40);
        for _ in 0..rng.random_range(2..4) {
            task_count += rng.random_range(0..14);
            builder.add_elastic_exchange(task_count);
        }
        builder.add_direct_exchange(1);
        builder.build_workload()
    }

    /// Draws independent scans of `task_count` tasks that wait for one broadcast. Each has its own workers.
    pub fn build_branched_workload(seed: u64, task_count: u32) -> Workload {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut builder = Self { cpu_seconds: rng.random_range(0.1..3.0), ..Self::default() };
        let token_stage_index = builder.add_token_stage(task_count);
        builder.cpu_seconds = rng.random_range(0.1..1.0);
        for _ in 0..rng.random_range(5..12) {
            builder.add_scan(task_count, 4);
            builder.add_broadcast_input(token_stage_index, InputRole::Tokens);
        }
        builder.add_direct_exchange(1);
        builder.build_workload()
    }

    fn add_random_consumer(&mut self, task_count: u32, rng: &mut SmallRng) {
        let (producer_index, is_only_output) = (self.open_outputs[0].0, self.open_outputs.len() == 1);
        let has_one_producer = self.open_outputs.iter().all(|&(index, _)| index == producer_index);
        match rng.random_range(0..8) {
            0 if has_one_producer => {
                let index =
                    self.add_consumer(self.get_task_count(producer_index), InputRole::Rows, Distribution::Aligned);
                self.stages[index].0.is_elastic = self.stages[producer_index as usize].0.is_elastic;
            }
            1 => {
                let index = self.add_consumer(task_count, InputRole::Rows, Distribution::Unpartitioned);
                self.stages[index].0.is_elastic = rng.random();
            }
            2 => self.add_direct_exchange(task_count),
            3 => self.add_exchange(task_count, rng.random(), InputRole::RowsReadTwice),
            _ => self.add_exchange(task_count, rng.random_bool(0.7), InputRole::Rows),
        }
        let input = &mut self.stages.last_mut().expect("a stage was added").0.inputs[0];
        input.is_required = is_only_output && rng.random_bool(0.4);
        input.is_divisible = is_only_output && rng.random();
    }

    /// Adds two stages that read the open outputs, and of which the size of the first such output selects one.
    fn add_alternatives(&mut self, task_counts: [u32; 2], rng: &mut SmallRng) {
        let (inputs, max_bytes) = (self.open_outputs.clone(), rng.random_range(0..1000));
        let (stage_index, output_index) = inputs[0];
        self.partition_open_outputs(rng.random_range(1..100), None);
        let outputs = [false, true].map(|is_within| {
            self.open_outputs.clone_from(&inputs);
            let index =
                self.add_consumer(task_counts[usize::from(is_within)], InputRole::Rows, Distribution::Partitioned);
            self.stages[index].0.conditions = vec![SizeCondition { stage_index, output_index, max_bytes, is_within }];
            (index as u32, 0)
        });
        self.open_outputs = outputs.into();
    }
}

fn create_output() -> StageOutput {
    StageOutput {
        schema: create_schema(),
        partition_count: 1,
        estimated_size: DataSize::default(),
        relay_program: None,
    }
}

fn encode_program(program: &Program) -> Bytes {
    postcard::to_stdvec(program).expect("it is serializable").into()
}
