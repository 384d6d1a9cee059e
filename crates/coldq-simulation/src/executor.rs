//! A mock executor, in which every attempt of a task produces different bytes.
//!
//! Scan tasks create rows with distinct IDs. Every attempt sends each row to a partition that it draws at random, so a
//! result that mixes two attempts of one task loses or repeats IDs. A broadcast stage draws random tokens, which its
//! consumers add to every row, so a result whose rows differ in their tokens has seen two attempts of one broadcast
//! task.

use std::sync::{Arc, Weak};
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, BinaryArray, RecordBatch, UInt32Array, UInt64Array};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, UInt32Type, UInt64Type};
use async_trait::async_trait;
use coldq_aws::{GetOptions, ObjectLocation, ObjectStore};
use coldq_protocol::{Axis, TaskError, TaskExecutor, TaskIo, TaskMetrics, TaskRequest};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;

use crate::process::Process;
use crate::scan_progress::{POSITION_COUNT, ScanProgress};
use crate::store::TABLE_BUCKET;

/// A long task reports its progress this many times.
const MAX_STEP_COUNT: u64 = 50;
const BATCH_ROW_COUNT: usize = 2048;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputRole {
    Rows,
    RowsReadTwice,
    Tokens,
    /// Dropped after one batch, as under a `LIMIT`.
    Dropped,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum TaskFailure {
    /// Task 0 fails on every attempt.
    Deterministic,
    /// Each attempt of any task fails with this probability.
    Transient(f64),
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Program {
    pub input_roles: Vec<InputRole>,
    pub output_count: usize,
    /// True for a relay, which writes each row to the partition that it came from.
    pub keeps_partitions: bool,
    /// True for a result stage that sorts its rows by the partition that they came from, and then by ID.
    pub sorts_rows: bool,
    pub creates_tokens: bool,
    /// Each task takes this CPU time, times a factor within `duration_spread` of 1 that depends on its index.
    pub cpu_seconds: f64,
    pub duration_spread: f64,
    /// CPU time for each row that a task writes.
    pub seconds_per_row: f64,
    /// Task 0 takes this much more.
    pub skew_seconds: f64,
    /// Random bytes in each row.
    pub padding_length: usize,
    pub failure: Option<TaskFailure>,
}

/// The rows that a scan task creates.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Parameters {
    pub row_ids: std::ops::Range<u64>,
    pub padding: Vec<u8>,
}

/// An ID, a token, and the partition to which the row was last written.
pub type Row = (u64, u64, u32);

pub fn create_schema() -> SchemaRef {
    let fields = [
        ("id", DataType::UInt64),
        ("token", DataType::UInt64),
        ("partition", DataType::UInt32),
        ("padding", DataType::Binary),
    ];
    Arc::new(Schema::new(Vec::from(fields.map(|(name, data_type)| Field::new(name, data_type, false)))))
}

pub fn convert_to_rows(batches: &[RecordBatch]) -> Vec<Row> {
    let rows = batches.iter().flat_map(|batch| {
        let [ids, tokens] = [0, 1].map(|index| batch.column(index).as_primitive::<UInt64Type>().values());
        let partitions = batch.column(2).as_primitive::<UInt32Type>().values();
        (0..batch.num_rows()).map(|index| (ids[index], tokens[index], partitions[index]))
    });
    rows.collect()
}

pub struct ToyExecutor {
    process: Process,
    store: Arc<dyn ObjectStore>,
    /// The memory percentage of each attempt that computes.
    reservations: Mutex<Vec<Weak<u32>>>,
    halted: SetOnce<()>,
}

impl ToyExecutor {
    pub fn new(process: Process, store: Arc<dyn ObjectStore>) -> Self {
        Self { process, store, reservations: Mutex::default(), halted: SetOnce::new() }
    }

    /// Halts the executor if the attempts exceed its memory. Dropping the result frees the reservation.
    fn reserve_memory(&self, program: &Program, request: &TaskRequest) -> Option<Arc<u32>> {
        let state = &mut *self.process.world.lock_state();
        let reservation = Arc::new(state.faults.get_memory_percent?(program, request));
        let mut reservations = self.reservations.lock();
        reservations.push(Arc::downgrade(&reservation));
        if reservations.iter().filter_map(Weak::upgrade).map(|percent| *percent).sum::<u32>() > 100 {
            state.counters.halt_count += u64::from(self.halted.set(()).is_ok());
        }
        Some(reservation)
    }

    /// Returns the start and the end of the positions that it has scanned. `cpu_time` is that of the whole task.
    async fn scan_positions(&self, progress: &ScanProgress, cpu_time: Duration) -> [u64; 2] {
        let std::ops::Range { start, end } = progress.positions;
        let cpu_time = cpu_time.mul_f64((end - start) as f64 / POSITION_COUNT as f64);
        let step_count = if cpu_time < Duration::from_millis(500) { 1 } else { MAX_STEP_COUNT };
        for step_number in 1..=step_count {
            self.process.processor.consume_cpu_time(cpu_time / step_count as u32).await;
            if let Some(position) = progress.advance_unless_stopped(start + (end - start) * step_number / step_count) {
                return [start, position];
            }
        }
        [start, end]
    }
}

async fn read_rows(io: &dyn TaskIo, input_index: u32) -> Result<Vec<Row>, TaskError> {
    let mut rows = convert_to_rows(&io.read_input(input_index).try_collect::<Vec<_>>().await?);
    rows.sort_unstable();
    Ok(rows)
}

async fn write_rows(io: &dyn TaskIo, program: &Program, rows: &[Row], rng: &mut SmallRng) -> Result<(), TaskError> {
    let mut outputs = vec![Vec::new(); program.output_count];
    rows.iter().for_each(|&row| outputs[rng.random_range(0..program.output_count)].push(row));
    for (output_index, rows) in (0..).zip(outputs) {
        let partition_count = io.count_partitions(output_index);
        for rows in rows.chunks(BATCH_ROW_COUNT) {
            let mut padding = vec![0; rows.len() * program.padding_length];
            rng.fill_bytes(&mut padding);
            let paddings =
                (0..rows.len()).map(|index| &padding[index * program.padding_length..][..program.padding_length]);
            // With many bytes, half of the rows go to partition 0, which then overflows its slot.
            let choose_partition = |row: &Row| match program.keeps_partitions || program.sorts_rows {
                true => row.2,
                false if program.padding_length > 0 && rng.random() => 0,
                false => rng.random_range(0..partition_count),
            };
            let partitions: Vec<u32> = rows.iter().map(choose_partition).collect();
            let columns: Vec<ArrayRef> = vec![
                Arc::new(UInt64Array::from_iter_values(rows.iter().map(|row| row.0))),
                Arc::new(UInt64Array::from_iter_values(rows.iter().map(|row| row.1))),
                Arc::new(UInt32Array::from(partitions.clone())),
                Arc::new(BinaryArray::from_iter_values(paddings)),
            ];
            let batch = RecordBatch::try_new(create_schema(), columns).expect("the columns match the schema");
            io.write_output(output_index, batch, Some(&partitions)).await?;
        }
    }
    Ok(())
}

#[async_trait]
impl TaskExecutor for ToyExecutor {
    async fn execute_task(&self, request: TaskRequest, io: Arc<dyn TaskIo>) -> Result<TaskMetrics, TaskError> {
        tokio::select! {
            biased;
            _ = self.halted.wait() => Err(TaskError::ResourcesExhausted("simulated halt".into())),
            result = self.run_program(request, io) => result,
        }
    }

    fn get_active_time(&self) -> Duration {
        *self.process.processor.active_time.lock()
    }

    fn is_halted(&self) -> bool {
        self.halted.initialized()
    }
}

impl ToyExecutor {
    async fn run_program(&self, request: TaskRequest, io: Arc<dyn TaskIo>) -> Result<TaskMetrics, TaskError> {
        let world = &self.process.world;
        world.record_attempt(request.piece);
        let mut rng = SmallRng::seed_from_u64(world.draw_seed());
        let program: Program = postcard::from_bytes(&request.program).expect("the program arrives unchanged");
        let parameters: Parameters = match &request.parameters[..] {
            [] => Parameters::default(),
            bytes => postcard::from_bytes(bytes).expect("the parameters arrive unchanged"),
        };
        let progress = Arc::new(ScanProgress::new(request.piece, !world.lock_state().faults.are_scans_unstoppable));
        io.set_progress_meter(progress.clone());
        if !parameters.row_ids.is_empty() && world.lock_state().faults.table_throttling_end_time.is_some() {
            match self.store.get_object(&ObjectLocation::new(TABLE_BUCKET, "file"), GetOptions::default()).await {
                Err(error) if error.is_retryable() => return Err(TaskError::Transient(error.message)),
                _ => {}
            }
        }
        let partitions = request.piece.get_partitions().unwrap_or(0..u32::MAX);
        let mut rows: Vec<Row> = Vec::new();
        let mut token: u64 = 0;
        for (input_index, &role) in (0..).zip(&program.input_roles) {
            if role == InputRole::Dropped {
                io.read_input(input_index).next().await.transpose()?;
                continue;
            }
            let input_rows = read_rows(io.as_ref(), input_index).await?;
            if role == InputRole::RowsReadTwice && read_rows(io.as_ref(), input_index).await? != input_rows {
                return Err(TaskError::Deterministic(format!("input {input_index} changed between two reads")));
            }
            match role {
                InputRole::Tokens => token = input_rows.iter().fold(token, |sum, row| sum.wrapping_add(row.1)),
                _ => rows.extend(input_rows.into_iter().filter(|row| partitions.contains(&row.2))),
            }
        }
        *progress.input_partitions.lock() = rows.iter().map(|row| row.2).collect();
        let input_cuts = request.piece.list_cuts().filter(|cut| !matches!(cut.axis, Axis::Rows { .. }));
        let input_fraction = 1.0 / input_cuts.map(|cut| f64::from(cut.count)).product::<f64>();
        let skew_seconds = if request.task_index == 0 { program.skew_seconds } else { 0.0 };
        let spread =
            SmallRng::seed_from_u64(request.task_index.into()).random_range(-1.0..1.0) * program.duration_spread;
        let row_count = rows.len() + parameters.row_ids.clone().count();
        let cpu_time = Duration::from_secs_f64(
            program.cpu_seconds * (1.0 + spread) * input_fraction
                + skew_seconds
                + program.seconds_per_row * row_count as f64,
        );
        let _reservation = self.reserve_memory(&program, &request);
        let positions = self.scan_positions(&progress, cpu_time).await;
        let ids = parameters.row_ids;
        let [start_id, end_id] =
            positions.map(|position| ids.start + (ids.end - ids.start) * position / POSITION_COUNT);
        rows.extend((start_id..end_id).map(|id| (id, if program.creates_tokens { rng.random() } else { 0 }, 0)));
        let rows_scanned = end_id - start_id;
        rows.iter_mut().for_each(|row| row.1 = row.1.wrapping_add(token));
        if program.sorts_rows {
            rows.sort_unstable_by_key(|row| (row.2, row.0));
        }
        write_rows(io.as_ref(), &program, &rows, &mut rng).await?;
        match program.failure {
            Some(TaskFailure::Deterministic) if request.task_index == 0 => {
                Err(TaskError::Deterministic("integer overflow".into()))
            }
            Some(TaskFailure::Transient(probability)) if rng.random_bool(probability) => {
                Err(TaskError::Transient("connection reset".into()))
            }
            _ => Ok(TaskMetrics { bytes_scanned: rows_scanned * 16, rows_scanned }),
        }
    }
}
